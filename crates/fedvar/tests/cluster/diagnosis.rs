//! What the status and the log show of a fault.

use std::fs;

use fedvar_cluster::{ClusterOptions, Role};
use fedvar_site::FaultKind;
use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until};
use crate::http_fixture::{NO_BODY, build_dataset_body, start_with_two_sites};

fn get_rpc_address(test: &TestCluster, node_index: usize) -> &str {
    test.cluster.get_description().nodes[node_index].rpc_address.as_ref().unwrap()
}

fn build_query(position: u32, timeout_s: u32) -> Value {
    json!({"kind": "count", "assembly": "test", "variant": format!("chr1:{position}:A:G"), "timeout_s": timeout_s})
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_query_is_logged_with_its_slowest_site_and_without_its_variant() {
    let (test, sites) = start_with_two_sites(ClusterOptions { coordinators: Some(1), ..Default::default() }).await;
    let admin = test.get_admin_session(0);
    admin.fetch_document("PATCH /v1/sites/s1", json!({"cache_ttl_s": 0})).await;
    sites[0].server.set_fault(Some(FaultKind::Hang.into())).await;
    let document = admin.fetch_document("POST /v1/queries?wait=60", build_query(100, 3)).await;
    let log = fs::read_to_string(&test.cluster.get_description().nodes[0].log_path).unwrap();
    let line = log.lines().find(|line| line.contains("slow query")).unwrap();
    assert!(line.contains(document["id"].as_str().unwrap()) && line.contains("slowest_sites=\"s1="), "{line}");
    assert!(!log.contains("100:A:G"));
}

#[tokio::test(flavor = "multi_thread")]
async fn status_reports_reads_that_wait_for_quarantined_permits() {
    let options = ClusterOptions { coordinators: Some(1), workers: Some(1), ..Default::default() };
    let (test, sites) = start_with_two_sites(options).await;
    let (admin, worker_index) = (test.get_admin_session(0), test.cluster.get_node_indexes(Role::Worker)[0]);
    let get_site = async || admin.fetch_document("GET /v1/status", NO_BODY).await["sites"][0].clone();
    let settings = json!({"cache_ttl_s": 0, "max_concurrent_reads": 5, "max_read_duration_s": 600});
    admin.fetch_document("PATCH /v1/sites/s1", settings).await;
    wait_until("the idle worker leaves one permit", async || get_site().await["permit_count"] == 4).await;
    test.cluster.kill_node(worker_index).await;
    test.cluster.restart_node(worker_index).unwrap();
    wait_until("the new worker has that permit", async || get_site().await["permit_count"] == 1).await;
    assert_eq!(get_site().await["quarantined_permit_count"], 4);

    sites[0].server.set_fault(Some(FaultKind::Hang.into())).await;
    let is_reported = async || {
        for region in ["chr1:1-200", "chr1"] {
            let query = json!({"kind": "count", "assembly": "test", "region": region, "timeout_s": 60});
            admin.send_request("POST /v1/queries?wait=0", query).await;
        }
        admin.send_request("PUT /v1/datasets/d3?wait=0", build_dataset_body("s1", &["other.vcf.gz"])).await;
        let site = get_site().await;
        site["health"] == "failing" && site["error"].as_str().unwrap().contains("4 permits in quarantine")
    };
    wait_until("the status names the quarantine", is_reported).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_coordinator_shows_the_current_members() {
    let test = TestCluster::start_with_options(ClusterOptions { workers: Some(1), ..Default::default() }).await;
    let (code, _, stderr) = test.run_command(&["admin", "coordinator", "remove", get_rpc_address(&test, 2)]).await;
    assert_eq!(code, 0, "{stderr}");
    let mut expected_addresses = [0, 1].map(|node_index| get_rpc_address(&test, node_index));
    expected_addresses.sort_unstable();
    let is_current = async || {
        let status = test.get_admin_session(2).fetch_document("GET /v1/status", NO_BODY).await;
        let members = status["coordinators"].as_array().unwrap().iter();
        members.map(|member| member["rpc_address"].as_str().unwrap()).eq(expected_addresses)
    };
    wait_until("the status lists the other two", is_current).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn worker_that_becomes_unreachable_loses_its_sites_until_it_is_reachable_again() {
    let (test, _sites) = start_with_two_sites(ClusterOptions { injects_faults: true, ..Default::default() }).await;
    let admin = test.get_admin_session(0);
    let address = get_rpc_address(&test, test.cluster.get_node_indexes(Role::Worker)[0]);
    let port = address.rsplit_once(':').unwrap().1.parse().unwrap();
    for is_cut in [true, false] {
        for node_index in test.cluster.get_node_indexes(Role::Coordinator) {
            test.cluster.set_port_cut(node_index, port, is_cut).unwrap();
        }
        let has_expected_readers = async || {
            let site = &admin.fetch_document("GET /v1/status", NO_BODY).await["sites"][0];
            site["readers"].as_array().unwrap().contains(&json!(address)) != is_cut
                && site["quarantined_permit_count"] == 0
        };
        wait_until("the readers have changed", has_expected_readers).await;
        assert_eq!(admin.query_variant("count").await["state"], "complete");
    }
}
