//! Certificates are replaced and revoked while the cluster serves queries, by the steps of `docs/reference/certificates.md`.

use std::fs;
use std::path::Path;
use std::time::Duration;

use fedvar_api::status::ClusterStatus;
use fedvar_client::Client;
use fedvar_cluster::{ClusterOptions, Role, Signal};
use serde_json::json;
use tokio_util::sync::CancellationToken;

use crate::harness::{EXECUTABLE, TestCluster, run_script, wait_until};
use crate::http_fixture::start_with_two_sites;
use crate::servers::reserve_ports;

/// Runs `script` in the cluster's directory, sends SIGHUP to each node, and waits until it has logged `message`.
async fn reload_nodes(test: &TestCluster, script: &str, message: &str) {
    run_script(test.cluster.get_directory(), script, EXECUTABLE);
    for (node_index, node) in test.cluster.get_description().nodes.iter().enumerate() {
        let line = format!("{message} option=\"certificate_directory\"");
        let count_lines = || fs::read_to_string(&node.log_path).unwrap().matches(&line).count();
        let line_count = count_lines();
        test.cluster.send_signal(node_index, Signal::SIGHUP);
        wait_until("the node has read its files", async || count_lines() > line_count).await;
    }
}

fn create_client(test: &TestCluster, ca_file: &Path) -> Client {
    let mut config = test.cluster.get_description().build_client_config();
    config.ca_file = Some(ca_file.into());
    Client::new(&config).unwrap().with_retry_timeout(Duration::ZERO)
}

#[tokio::test(flavor = "multi_thread")]
async fn authority_is_rotated_under_load_without_a_failed_query() {
    let (test, _sites) = start_with_two_sites(ClusterOptions { tls: true, ..ClusterOptions::default() }).await;
    let (directory, end) = (test.cluster.get_directory(), CancellationToken::new());
    let script = "cp -r certificates old; $0 certificates --directory new; cat old/ca.pem new/ca.pem > both.pem";
    run_script(directory, script, EXECUTABLE);
    let client = create_client(&test, &directory.join("both.pem"));
    let send_queries = async || {
        let body = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G", "timeout_s": 60});
        let request = fedvar_client::Request::new(fedvar_client::Method::POST, &["v1", "queries"]);
        let request = request.with_parameter("wait", 60).with_json(&body);
        while !end.is_cancelled() {
            let document: serde_json::Value = client.fetch_json(&request).await.unwrap();
            assert_eq!((&document["state"], &document["result"]["carrier_count"]), (&json!("complete"), &json!(2)));
        }
    };
    let rotate_authority = async {
        reload_nodes(&test, "cp new/node.* certificates", "the old files stay in use").await;
        reload_nodes(&test, "cp old/node.* certificates; cp both.pem certificates/ca.pem", "reloaded").await;
        let issue = "$0 certificates --authority new --directory issued --hosts 127.0.0.1";
        reload_nodes(&test, &format!("{issue}; cp issued/node.* issued/server.* certificates"), "reloaded").await;
        reload_nodes(&test, "cp new/ca.pem certificates", "reloaded").await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        end.cancel();
    };
    tokio::join!(futures::future::join_all((0..8).map(|_| send_queries())), rotate_authority);

    for (authority, is_accepted) in [("old/ca.pem", false), ("new/ca.pem", true)] {
        let status = create_client(&test, &directory.join(authority)).get_collection::<ClusterStatus>("status").await;
        assert_eq!(status.is_ok(), is_accepted, "{authority}");
    }
    test.assert_nodes_are_healthy();
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_worker_loses_its_open_connections() {
    let (test, _sites) = start_with_two_sites(ClusterOptions { tls: true, ..ClusterOptions::default() }).await;
    let (directory, [port, probe_port]) = (test.cluster.get_directory(), reserve_ports());
    run_script(directory, "$0 certificates --authority certificates --name worker4 --directory worker4", EXECUTABLE);
    let command = &test.cluster.get_description().nodes[test.cluster.get_node_indexes(Role::Worker)[0]].command;
    let coordinators = &command[command.iter().position(|argument| argument == "--coordinators").unwrap() + 1];
    let address = format!("127.0.0.1:{port}");
    let mut worker = tokio::process::Command::new(EXECUTABLE);
    worker.args([
        "worker",
        "--coordinators",
        coordinators,
        "--listen",
        &address,
        "--probe-listen",
        &format!("127.0.0.1:{probe_port}"),
    ]);
    worker.args(["--certificate-directory=worker4", "--data-directory=worker4"]).current_dir(directory);
    let _worker = worker.kill_on_drop(true).spawn().unwrap();
    let wait_for_connections = async |is_connected: bool| {
        wait_until(&format!("the worker's connections are open: {is_connected}"), async || {
            let status: ClusterStatus = test.client.get_collection("status").await.unwrap();
            let is_reachable = status.workers.iter().any(|worker| worker.rpc_address == address && worker.is_reachable);
            let readiness = reqwest::get(format!("http://127.0.0.1:{probe_port}/readyz")).await;
            [is_reachable, readiness.is_ok_and(|response| response.status().is_success())] == [is_connected; 2]
        })
        .await;
    };
    wait_for_connections(true).await;
    reload_nodes(&test, "cat worker4/node.pem >> certificates/revoked.pem", "reloaded").await;
    wait_for_connections(false).await;
    let query = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G"});
    assert_eq!(test.fetch_result(query).await["carrier_count"], 2);
}
