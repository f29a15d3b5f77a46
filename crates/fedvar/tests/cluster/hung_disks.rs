//! A coordinator whose ledger and result segments complete no write.

use std::time::{Duration, Instant};

use fedvar_client::{Method, Request};
use fedvar_cluster::ClusterOptions;
use fedvar_site::FaultKind;
use serde_json::json;

use crate::harness::wait_until;
use crate::http_fixture::{NO_BODY, start_with_two_sites};

/// The ledger's tests assert the bound of 5 s in simulated time, which a loaded machine does not change.
#[tokio::test(flavor = "multi_thread")]
async fn others_serve_while_the_disk_of_the_leader_or_a_follower_hangs() {
    let (test, _sites) =
        start_with_two_sites(ClusterOptions { workers: Some(1), injects_faults: true, ..Default::default() }).await;
    let mut queries = Vec::new();
    for leader_offset in [0, 1] {
        let hung_index = (test.cluster.find_leader_index().await.unwrap() + leader_offset) % 3;
        let sessions = [1, 2].map(|offset| test.get_admin_session((hung_index + offset) % 3));
        let set_hung =
            |is_hung| test.cluster.update_faults(hung_index, |faults| faults.is_disk_hung = is_hung).unwrap();
        set_hung(true);
        let start_time = Instant::now();
        for session in &sessions {
            queries.push(session.query_variant("records").await);
            session.create_session(json!({"user": "alice"})).await;
        }
        println!("coordinator {leader_offset} after the leader: the others served after {:?}", start_time.elapsed());
        for query in &queries {
            let route = format!("GET /v1/queries/{}", query["id"].as_str().unwrap());
            assert_eq!(query["state"], "complete");
            assert_eq!(sessions[0].fetch_document(&route, NO_BODY).await["result"], query["result"]);
        }
        let client = test.client.with_coordinator(hung_index).with_retry_timeout(Duration::ZERO);
        let request = Request::new(Method::GET, &["readyz"]);
        wait_until("the coordinator is not ready", async || {
            client.fetch_bytes(&request).await.is_err_and(|error| error.get_status() == Some(503))
        })
        .await;
        set_hung(false);
        assert_eq!(test.get_admin_session(hung_index).query_variant("count").await["state"], "complete");
    }
    test.assert_nodes_are_healthy();
}

#[tokio::test(flavor = "multi_thread")]
async fn unready_coordinator_keeps_its_queries_for_two_seconds() {
    let (test, sites) =
        start_with_two_sites(ClusterOptions { workers: Some(1), injects_faults: true, ..Default::default() }).await;
    let hung_index = (test.cluster.find_leader_index().await.unwrap() + 1) % 3;
    let admin = test.get_admin_session(hung_index);
    admin.fetch_document("PATCH /v1/sites/s1", json!({"cache_ttl_s": 0})).await;
    sites[0].server.set_fault(Some(FaultKind::Hang.into())).await;
    let query = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G", "timeout_s": 100});
    assert_eq!(admin.send_request("POST /v1/queries?wait=0", query).await.0, 202);

    let mut ready_time = Instant::now();
    test.cluster.update_faults(hung_index, |faults| faults.is_disk_hung = true).unwrap();
    let is_taken_over = async || {
        let probe_time = Instant::now();
        if admin.send_request_once("GET /readyz", &NO_BODY).await.0 == 200 {
            ready_time = probe_time;
        }
        let mut nodes = test.cluster.get_description().nodes.iter();
        nodes.any(|node| std::fs::read_to_string(&node.log_path).unwrap().contains("took over a query"))
    };
    wait_until("a peer has taken over the query", is_taken_over).await;
    assert!(ready_time.elapsed().as_secs() >= 2, "{:?}", ready_time.elapsed());
}
