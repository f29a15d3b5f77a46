//! Nodes of different releases. An injected offset of its versions makes a process act as a later release.

use std::fs;

use fedvar_cluster::ClusterOptions;
use serde_json::json;

use crate::harness::{TestCluster, wait_until};
use crate::http_fixture::{NO_BODY, start_with_two_sites};

const NODE_COUNT: usize = 6;

async fn restart_with_version(test: &TestCluster, node_index: usize, version_offset: u32) {
    test.cluster.stop_node(node_index).await;
    test.cluster.update_faults(node_index, |faults| faults.version_offset = version_offset).unwrap();
    test.cluster.restart_node(node_index).unwrap();
}

fn has_logged(test: &TestCluster, node_index: usize, text: &str) -> bool {
    fs::read_to_string(&test.cluster.get_description().nodes[node_index].log_path).unwrap().contains(text)
}

async fn assert_count(test: &TestCluster) {
    let body = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G"});
    assert_eq!(test.fetch_result(body).await["carrier_count"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn upgrade_keeps_results_and_cannot_be_undone() {
    const RAISE_MESSAGE: &str = "the cluster uses command version 6";
    let (test, _sites) = start_with_two_sites(ClusterOptions { injects_faults: true, ..Default::default() }).await;
    let admin = test.get_admin_session(0);
    let first_query = admin.query_variant("records").await;
    for node_index in 0..NODE_COUNT {
        restart_with_version(&test, node_index, 1).await;
    }
    for node_index in 0..NODE_COUNT {
        test.cluster.wait_until_ready(node_index).await.unwrap();
    }
    assert_count(&test).await;
    wait_until("the version is raised", async || (0..3).all(|index| has_logged(&test, index, RAISE_MESSAGE))).await;
    let route = format!("GET /v1/queries/{}", first_query["id"].as_str().unwrap());
    assert_eq!(admin.fetch_document(&route, NO_BODY).await["result"], first_query["result"]);
    test.assert_nodes_are_healthy();

    restart_with_version(&test, 2, 0).await;
    wait_until("the downgraded coordinator exits", async || test.cluster.get_exit_status(2).is_some()).await;
    assert!(has_logged(&test, 2, "supports only command version 5"));
    assert_count(&test).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_of_different_releases_refuse_each_other_and_log_the_cause() {
    let (test, _sites) = start_with_two_sites(ClusterOptions { injects_faults: true, ..Default::default() }).await;
    for node_index in [5, 2] {
        restart_with_version(&test, node_index, 1).await;
        let message = "with protocol version 5, which is incompatible with protocol version 6; stop all nodes";
        wait_until("the newer node logs the cause", async || has_logged(&test, node_index, message)).await;
    }
    let message = "with protocol version 6, which is incompatible with protocol version 5; stop all nodes";
    wait_until("the older node logs and reports the cause", async || {
        let status = test.get_admin_session(0).fetch_document("GET /v1/status", NO_BODY).await;
        has_logged(&test, 0, message) && status.to_string().contains(message)
    })
    .await;
    assert_count(&test).await;
}
