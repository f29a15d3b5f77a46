//! A panic in a request fails only that request, and one in a permanent task ends its process.

use fedvar_client::{Method, Request};
use fedvar_cluster::{ClusterOptions, Role};
use fedvar_process::PANIC_EXIT_CODE;

use crate::harness::{TestCluster, wait_until};
use crate::http_fixture::start_with_two_sites;

fn set_panic_point(test: &TestCluster, node_index: usize, point: Option<&str>) {
    let panic_points = point.into_iter().map(String::from).collect();
    test.cluster.update_faults(node_index, |faults| faults.panic_points = panic_points).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn panic_of_a_handler_gives_500() {
    let (test, _sites) = start_with_two_sites(ClusterOptions { injects_faults: true, ..Default::default() }).await;
    let (client, request) =
        (test.cluster.get_client().with_coordinator(0), Request::new(Method::GET, &["v1", "sites"]));
    set_panic_point(&test, 0, Some("handler"));
    wait_until("the handler panics", async || client.fetch_bytes(&request).await.is_err()).await;
    let error = client.fetch_bytes(&request).await.unwrap_err();
    assert_eq!((error.get_status(), error.get_detail().map(|detail| &*detail.code)), (Some(500), Some("internal")));
    set_panic_point(&test, 0, None);
    wait_until("the coordinator serves", async || client.fetch_bytes(&request).await.is_ok()).await;
    assert_eq!(test.cluster.get_exit_status(0), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn panic_of_a_permanent_task_ends_its_process() {
    let (test, _sites) = start_with_two_sites(ClusterOptions { injects_faults: true, ..Default::default() }).await;
    let worker_index = test.cluster.get_node_indexes(Role::Worker)[0];
    let coordinator_tasks = ["ledger", "results", "grants"].map(|name| (0, name));
    for (node_index, name) in
        coordinator_tasks.into_iter().chain(["worker", "storage", "lease"].map(|name| (worker_index, name)))
    {
        set_panic_point(&test, node_index, Some(name));
        // An idle task runs again at the next start.
        test.cluster.kill_node(node_index).await;
        test.cluster.restart_node(node_index).unwrap();
        wait_until(name, async || test.cluster.get_exit_status(node_index).is_some()).await;
        assert_eq!(test.cluster.get_exit_status(node_index).unwrap().code(), Some(PANIC_EXIT_CODE), "{name}");
    }
}
