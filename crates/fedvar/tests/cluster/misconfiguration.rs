//! An operator's mistakes and routine changes cause no leak, wrong answer or outage.

use std::time::Duration;

use fedvar_api::query::QueryState;
use fedvar_client::{Method, Request};
use fedvar_cluster::ClusterOptions;
use serde_json::json;

use crate::harness::{TestCluster, run_script, wait_until};
use crate::http_fixture::{NO_BODY, start_with_two_sites};
use crate::servers::reserve_address;

fn create_options(coordinator_count: u16, worker_count: u16) -> ClusterOptions {
    ClusterOptions { coordinators: Some(coordinator_count), workers: Some(worker_count), ..Default::default() }
}

fn get_rpc_address(test: &TestCluster, node_index: usize) -> String {
    test.cluster.get_description().nodes[node_index].rpc_address.clone().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn monitor_reads_only_metrics_status_and_identity() {
    let test = TestCluster::start_with_options(create_options(1, 1)).await;
    let monitor = test.get_admin_session(0).create_session(json!({"user": "prometheus", "role": "monitor"})).await;
    for path in ["/metrics", "/metrics/workers", "/v1/identity"] {
        monitor.fetch_document(&format!("GET {path}"), NO_BODY).await;
    }
    assert_eq!(monitor.fetch_document("GET /v1/status", NO_BODY).await["coordinators"][0]["is_ready"], true);
    for route in ["GET /v1/sites", "GET /v1/queries", "GET /v1/backup", "GET /beacon/v2/datasets", "POST /v1/queries"] {
        let body = json!({"kind": "exists", "assembly": "test", "variant": "chr1:100:A:G"});
        monitor.assert_refusal(route, body, 403, "monitor").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn site_keeps_omitted_settings_and_its_credential_stays_at_its_origin() {
    let (test, sites) = start_with_two_sites(create_options(1, 1)).await;
    let (admin, urls) = (test.get_admin_session(0), sites.each_ref().map(|site| site.server.get_url()));
    let settings =
        json!({"cache_ttl_s": 7.0, "max_bytes_per_day": 5_000_000, "name": "North", "contact": "a@b.example"});
    admin.fetch_document("PATCH /v1/sites/s1", settings.clone()).await;
    admin.query_variant("count").await;
    let credentials = json!({"type": "bearer", "token": {"env": "NORTH_TOKEN"}});
    let mut body = json!({"url": urls[0], "max_concurrent_reads": 5, "credentials": credentials});
    let site = admin.fetch_document("PUT /v1/sites/s1", body.clone()).await;
    settings.as_object().unwrap().iter().for_each(|(field, value)| assert_eq!(&site[field], value, "{field}"));
    (body["cache_ttl_s"], body["name"]) = (json!(null), json!(null));
    let site = admin.fetch_document("PUT /v1/sites/s1", body.clone()).await;
    assert!(site["cache_ttl_s"] == 300.0 && site["name"].is_null(), "{site}");

    for route in ["DELETE /v1/datasets/d1", "DELETE /v1/sites/s1"] {
        admin.fetch_document(route, NO_BODY).await;
    }
    let mut other_body = json!({"url": urls[1], "max_concurrent_reads": 5, "credentials": credentials});
    admin.assert_refusal("PUT /v1/sites/s2", other_body.clone(), 409, "--force").await;
    other_body["force"] = json!(true);
    admin.fetch_document("PUT /v1/sites/s2", other_body).await;

    admin.fetch_document("PUT /v1/sites/s1", body).await;
    assert_eq!(admin.fetch_document("GET /v1/sites/s1/audit", NO_BODY).await["entries"], json!([]));
    assert_ne!(admin.fetch_document("GET /v1/sites/s2/audit", NO_BODY).await["entries"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn reused_name_reads_no_query_of_a_removed_user() {
    let (test, _sites) = start_with_two_sites(create_options(1, 1)).await;
    let admin = test.get_admin_session(0);
    let create_session = || admin.create_session(json!({"user": "alice"}));
    let former_sessions = [create_session().await, create_session().await];
    let route = format!("GET /v1/queries/{}", former_sessions[0].query_variant("count").await["id"].as_str().unwrap());
    assert_eq!(test.run_command(&["admin", "token", "revoke", "--user", "alice"]).await.0, 0);
    for session in former_sessions {
        session.assert_refusal(&route, NO_BODY, 401, "revoked").await;
    }
    let successor = create_session().await;
    successor.assert_refusal(&route, NO_BODY, 404, "").await;
    admin.fetch_document(&route, NO_BODY).await;
    let query = successor.query_variant("exists").await;
    let list = successor.fetch_document("GET /v1/queries", NO_BODY).await;
    assert!(list["queries"].as_array().unwrap().iter().map(|entry| &entry["id"]).eq([&query["id"]]), "{list}");
}

#[tokio::test(flavor = "multi_thread")]
async fn last_worker_is_not_drained_and_a_drain_can_be_undone() {
    let (test, _sites) = start_with_two_sites(create_options(1, 2)).await;
    let [first, second] = [1, 2].map(|node_index| get_rpc_address(&test, node_index));
    for (verb, address, is_allowed) in
        [("drain", &first, true), ("drain", &second, false), ("undrain", &first, true), ("drain", &second, true)]
    {
        let (exit_code, _, stderr) = test.run_command(&["admin", "worker", verb, address]).await;
        assert_eq!(exit_code == 0, is_allowed, "{verb} {address}: {stderr}");
    }
    assert_eq!(test.get_admin_session(0).query_variant("count").await["state"], "complete");
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_drains_leave_one_worker() {
    let (test, _sites) = start_with_two_sites(ClusterOptions { injects_faults: true, ..create_options(3, 3) }).await;
    let drain_worker = async |index| {
        let route = format!("POST /v1/workers/{}/drain", get_rpc_address(&test, 3 + index));
        test.get_admin_session(index).send_request(&route, NO_BODY).await.0
    };
    let set_sync_delay = |index, delay| test.cluster.update_faults(index, |faults| faults.sync_delay = delay).unwrap();
    // No drain commits before all of them have arrived.
    (0..3).for_each(|index| set_sync_delay(index, Duration::from_millis(100)));
    let mut statuses = futures::future::join_all((0..3).map(drain_worker)).await;
    (0..3).for_each(|index| set_sync_delay(index, Duration::ZERO));
    statuses.sort();
    assert_eq!(statuses, [204, 204, 409]);
    assert_eq!(test.get_admin_session(0).query_variant("count").await["state"], "complete");
}

/// Starts a copy of worker `node_index` that advertises `advertised_address`. Returns it and its probe address.
fn spawn_worker(test: &TestCluster, node_index: usize, advertised_address: &str) -> (tokio::process::Child, String) {
    let (mut command, probe_address) =
        (test.cluster.get_description().nodes[node_index].command.clone(), reserve_address().to_string());
    for (option, value) in [("--listen", "127.0.0.1:0"), ("--probe-listen", &probe_address)] {
        let option_index = command.iter().position(|argument| argument == option).unwrap();
        command[option_index + 1] = value.into();
    }
    let mut process = tokio::process::Command::new(&command[0]);
    process.args(&command[1..]).args(["--advertise", advertised_address]).kill_on_drop(true);
    (process.spawn().unwrap(), probe_address)
}

#[tokio::test(flavor = "multi_thread")]
async fn worker_of_another_cluster_answers_no_task() {
    let (test, _sites) = start_with_two_sites(create_options(1, 1)).await;
    let (other, _other_sites) = start_with_two_sites(create_options(1, 1)).await;
    other.add_dataset("d1", "s1", "test", &["two.vcf.gz"]).await.unwrap();
    let (admin, other_admin) = (test.get_admin_session(0), other.get_admin_session(0));
    let script = r#"cp cluster/certificates/* "$0"/cluster/certificates"#;
    run_script(test.directory.path(), script, other.directory.path().to_str().unwrap());
    for node_index in [1, 0] {
        other.cluster.stop_node(node_index).await;
        other.cluster.restart_node(node_index).unwrap();
    }
    other.cluster.wait_until_ready(1).await.unwrap();
    test.cluster.stop_node(1).await;
    let _worker = spawn_worker(&test, 1, &get_rpc_address(&other, 1));
    wait_until("the status names the other cluster", async || {
        admin.fetch_document("GET /v1/status", NO_BODY).await.to_string().contains("belongs to another cluster")
    })
    .await;
    let body = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G", "timeout_s": 2});
    assert_ne!(test.run_query(body).await.ok().map(|document| document.state), Some(QueryState::Complete));

    test.cluster.restart_node(1).unwrap();
    test.cluster.wait_until_ready(1).await.unwrap();
    assert_eq!(admin.query_variant("count").await["result"]["carrier_count"], 2);
    assert_eq!(other_admin.query_variant("count").await["result"]["carrier_count"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn worker_with_a_wrong_address_gets_no_permits_and_is_not_ready() {
    let (test, _sites) = start_with_two_sites(create_options(1, 1)).await;
    let admin = test.get_admin_session(0);
    let workers =
        [get_rpc_address(&test, 1), reserve_address().to_string()].map(|address| spawn_worker(&test, 1, &address));
    wait_until("the status names both wrong addresses", async || {
        let status = admin.fetch_document("GET /v1/status", NO_BODY).await.to_string();
        status.contains("another node answers") && status.contains("cannot connect")
    })
    .await;
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    for (_, probe_address) in &workers {
        assert_eq!(client.get(format!("http://{probe_address}/readyz")).send().await.unwrap().status(), 503);
    }
    assert_eq!(admin.query_variant("count").await["state"], "complete");
    assert_eq!(admin.fetch_document("GET /v1/status", NO_BODY).await["sites"][0]["reader_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn running_worker_does_not_answer_from_an_undone_registration() {
    let (test, _sites) = start_with_two_sites(create_options(1, 1)).await;
    let admin = test.get_admin_session(0);
    let directory = test.cluster.get_description().nodes[0].data_directory.to_str().unwrap();
    admin.fetch_document("DELETE /v1/datasets/d1", NO_BODY).await;
    for (script, path, expected_count) in
        [(r#"cp -a "$0" older"#, "one.vcf.gz", 2), (r#"rm -r "$0"; mv older "$0""#, "two.vcf.gz", 3)]
    {
        test.cluster.kill_node(0).await;
        run_script(test.directory.path(), script, directory);
        test.cluster.restart_node(0).unwrap();
        test.cluster.wait_until_ready(0).await.unwrap();
        // In the second round, the worker has seen a later catalog than the coordinator has.
        assert_eq!(admin.query_variant("count").await["result"]["carrier_count"], 1);
        test.add_dataset("d3", "s1", "test", &[path]).await.unwrap();
        assert_eq!(admin.query_variant("count").await["result"]["carrier_count"], expected_count);
        admin.fetch_document("PATCH /v1/sites/s2", json!({"paused": true})).await;
    }
    test.assert_nodes_are_healthy();
}

#[tokio::test(flavor = "multi_thread")]
async fn undone_pause_makes_no_site_incomplete_before_the_next_heartbeat() {
    let (test, _sites) = start_with_two_sites(ClusterOptions { injects_faults: true, ..create_options(1, 1) }).await;
    let (admin, coordinator) = (test.get_admin_session(0), test.cluster.get_description().nodes[0].clone());
    let restart_after = async |script| {
        test.cluster.kill_node(0).await;
        run_script(test.directory.path(), script, coordinator.data_directory.to_str().unwrap());
        test.cluster.restart_node(0).unwrap();
        test.cluster.wait_until_ready(0).await.unwrap();
    };
    restart_after(r#"cp -a "$0" older"#).await;
    admin.fetch_document("PATCH /v1/sites/s2", json!({"paused": true})).await;
    test.cluster.set_port_cut(1, coordinator.get_port().unwrap(), true).unwrap();
    restart_after(r#"rm -r "$0"; mv older "$0""#).await;
    let heal_link = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        test.cluster.set_port_cut(1, coordinator.get_port().unwrap(), false).unwrap();
    };
    let (document, ()) = tokio::join!(admin.query_variant("count"), heal_link);
    assert_eq!(document["state"], "complete", "{document}");
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_token_changes_nothing_without_a_quorum() {
    let test = TestCluster::start_with_options(create_options(3, 1)).await;
    let stored = test.get_admin_session(0).create_session(json!({"user": "rob", "role": "admin"})).await;
    for node_index in 1..3 {
        test.cluster.kill_node(node_index).await;
    }
    // A request that passes authentication gets 422, because the address is no member.
    let request = Request::new(Method::POST, &["v1", "coordinators", &get_rpc_address(&test, 3), "lost"]);
    let client = test.client.with_coordinator(0).with_retry_timeout(Duration::ZERO);
    for (client, expected_status) in [(client.clone(), 422), (client.with_token(&stored.token.unwrap()), 503)] {
        let get_status = async || client.fetch_bytes(&request).await.unwrap_err().get_status();
        wait_until("the leader's lease has ended", async || get_status().await == Some(expected_status)).await;
    }
}
