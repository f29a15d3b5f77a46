//! The audit log has every change, whatever happens to its request, its coordinator or the disks.

use fedvar_cluster::{Role, Signal};
use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until};
use crate::http_fixture::{NO_BODY, Session, build_dataset_body, start_with_two_sites};
use crate::limits::build_options;

/// Returns the events whose `request` starts with `prefix`, newest first.
async fn list_events(admin: &Session, prefix: &str) -> Vec<Value> {
    let page = admin.fetch_document("GET /v1/audit?events_only=true", NO_BODY).await;
    let has_prefix = |event: &&Value| event["request"].as_str().unwrap().starts_with(prefix);
    page["events"].as_array().into_iter().flatten().filter(has_prefix).cloned().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn change_keeps_its_event_when_its_coordinator_crashes() {
    let (test, _sites) = start_with_two_sites(build_options(&[])).await;
    let (admin, worker_index) = (&test.get_admin_session(0), test.cluster.get_node_indexes(Role::Worker)[0]);
    // The response to a pause waits for the worker.
    test.cluster.send_signal(worker_index, Signal::SIGSTOP);
    let client = test.client.with_retry_timeout(std::time::Duration::ZERO);
    let update = serde_json::from_value(json!({"paused": true})).unwrap();
    let crash = async {
        let is_paused = async || admin.fetch_document("GET /v1/sites/s1", NO_BODY).await["paused"] == true;
        wait_until("the pause is committed", is_paused).await;
        test.cluster.kill_node(0).await;
    };
    let _ = tokio::join!(client.update_site("s1", &update), crash);
    test.cluster.restart_node(0).unwrap();
    test.cluster.wait_until_ready(0).await.unwrap();
    let events = list_events(admin, "PATCH /v1/sites/s1").await;
    assert!(events.iter().any(|event| event["user"] == "admin"), "{events:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn change_has_its_event_while_the_disks_are_full() {
    let test = TestCluster::start_with_options(build_options(&["--min-free-disk-mib=2000000000"])).await;
    let admin = &test.get_admin_session(0);
    admin.create_session(json!({"user": "second", "role": "admin"})).await;
    let events = list_events(admin, "POST /v1/tokens").await;
    assert!(events.first().is_some_and(|event| event["resource"]["user"] == "second"), "{events:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn admin_has_an_event_for_a_query_of_another_user_only() {
    let (test, _sites) = start_with_two_sites(build_options(&[])).await;
    let admin = &test.get_admin_session(0);
    for (owner, expected_count) in [(&admin.create_session(json!({"user": "alice"})).await, 2), (admin, 0)] {
        let route = format!("DELETE /v1/queries/{}", owner.query_variant("count").await["id"].as_str().unwrap());
        admin.fetch_document(&route, NO_BODY).await;
        admin.fetch_document(&format!("{route}/records"), NO_BODY).await;
        let has_events = async || list_events(admin, &route).await.len() == expected_count;
        wait_until("the cancellation and the release have the expected events", has_events).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn background_registration_has_events_with_its_settings_and_its_outcome() {
    let (test, _sites) = start_with_two_sites(build_options(&[])).await;
    let admin = &test.get_admin_session(0);
    for (id, path, expected_state) in [("d1", "one.vcf.gz", "active"), ("d3", "missing.vcf.gz", "rejected")] {
        let (route, mut body) = (format!("PUT /v1/datasets/{id}"), build_dataset_body("s1", &[path]));
        body["groups"] = json!(["cardiology"]);
        let document = admin.fetch_document(&format!("{route}?wait=0"), body).await;
        let events = list_events(admin, &format!("{route}?wait=0")).await;
        assert_eq!(events[0]["resource"]["requested"]["groups"], json!(["cardiology"]), "{events:?}");
        let is_outcome = |event: &Value| {
            event["resource"]["registration_id"] == document["registration_id"]
                && event["resource"]["state"] == expected_state
        };
        wait_until("the outcome has an event", async || list_events(admin, &route).await.iter().any(is_outcome)).await;
    }
}
