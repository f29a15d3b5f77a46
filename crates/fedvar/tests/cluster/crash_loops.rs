//! A query or a registration survives restarts, and ends if its coordinator crashes again and again.

use fedvar_cluster::ClusterOptions;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite, wait_until};
use crate::http_fixture::{NO_BODY, build_dataset_body, start_with_two_sites};

const MAX_CRASH_COUNT: usize = 10;
/// From this count on, a takeover waits for 30 s.
const MIN_DELAYED_CRASH_COUNT: usize = 8;

/// Coordinators with a query and a registration that wait for a worker.
struct BlockedJobs {
    test: TestCluster,
    _sites: [TestSite; 2],
    query_route: String,
    coordinator_count: usize,
}

impl BlockedJobs {
    async fn start(coordinator_count: usize) -> Self {
        let options = ClusterOptions {
            coordinators: Some(coordinator_count as _),
            workers: Some(1),
            ..ClusterOptions::default()
        };
        let (test, sites) = start_with_two_sites(options).await;
        let session = test.get_admin_session(0);
        test.cluster.kill_node(coordinator_count).await;
        let body = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G", "timeout_s": 3600});
        let document = session.fetch_document("POST /v1/queries?wait=0", body).await;
        session.fetch_document("PUT /v1/datasets/d3?wait=0", build_dataset_body("s1", &["two.vcf.gz"])).await;
        Self {
            test,
            _sites: sites,
            coordinator_count,
            query_route: format!("GET /v1/queries/{}?wait=100", document["id"].as_str().unwrap()),
        }
    }

    fn count_takeovers(&self, node_index: usize) -> [usize; 2] {
        let log = std::fs::read_to_string(&self.test.cluster.get_description().nodes[node_index].log_path).unwrap();
        ["took over a query", "took over a registration"].map(|text| log.matches(text).count())
    }

    async fn restart_and_take_over(&self) {
        let expected_counts = self.count_takeovers(0).map(|count| count + 1);
        self.test.cluster.restart_node(0).unwrap();
        wait_until("both jobs are taken over", async || self.count_takeovers(0) == expected_counts).await;
    }

    /// Returns the terminal documents of the query and of the dataset.
    async fn finish_jobs(&self) -> (Value, Value) {
        self.test.cluster.restart_node(self.coordinator_count).unwrap();
        self.test.cluster.wait_until_ready(0).await.unwrap();
        let session = self.test.get_admin_session(0);
        let fetch_dataset = async || session.fetch_document("GET /v1/datasets/d3", NO_BODY).await;
        wait_until("the registration ends", async || fetch_dataset().await["state"] != "validating").await;
        (session.fetch_document(&self.query_route, NO_BODY).await, fetch_dataset().await)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_fail_at_the_crash_limit() {
    let jobs = BlockedJobs::start(1).await;
    for _ in 1..MAX_CRASH_COUNT {
        jobs.test.cluster.kill_node(0).await;
        jobs.restart_and_take_over().await;
    }
    jobs.test.cluster.kill_node(0).await;
    jobs.test.cluster.restart_node(0).unwrap();
    let (query, dataset) = jobs.finish_jobs().await;
    assert_eq!([&query["error"]["code"], &dataset["error"]["code"]], ["too_many_attempts"; 2], "{query} {dataset}");
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_survive_a_longer_series_of_unrelated_crashes() {
    let jobs = BlockedJobs::start(1).await;
    for crash_count in 1..=MAX_CRASH_COUNT + 1 {
        jobs.test.cluster.kill_node(0).await;
        if crash_count < MIN_DELAYED_CRASH_COUNT {
            jobs.restart_and_take_over().await;
        } else {
            jobs.test.cluster.restart_node(0).unwrap();
            jobs.test.cluster.wait_until_ready(0).await.unwrap();
            // It exceeds the usual delay of a takeover.
            tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        }
    }
    let (query, dataset) = jobs.finish_jobs().await;
    assert_eq!([&query["state"], &dataset["state"]], ["complete", "active"], "{query} {dataset}");
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_survive_fewer_crashes_and_any_shutdowns() {
    let jobs = BlockedJobs::start(1).await;
    for _ in 1..MAX_CRASH_COUNT {
        jobs.test.cluster.kill_node(0).await;
        jobs.restart_and_take_over().await;
    }
    for _ in 0..2 {
        assert!(jobs.test.cluster.stop_node(0).await.success());
        jobs.restart_and_take_over().await;
    }
    let (query, dataset) = jobs.finish_jobs().await;
    assert_eq!([&query["state"], &dataset["state"]], ["complete", "active"], "{query} {dataset}");
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_survive_shutdowns_without_a_quorum() {
    let jobs = BlockedJobs::start(3).await;
    let mut executor_index = 0;
    for _ in 0..=MAX_CRASH_COUNT {
        for offset in 1..=3 {
            assert!(jobs.test.cluster.stop_node((executor_index + offset) % 3).await.success());
        }
        let counts = [0, 1, 2].map(|index| jobs.count_takeovers(index)[1]);
        (0..3).for_each(|index| {
            jobs.test.cluster.restart_node(index).unwrap();
        });
        let find_executor = || (0..3).find(|&index| jobs.count_takeovers(index)[1] > counts[index]);
        wait_until("the registration is taken over", async || find_executor().is_some()).await;
        executor_index = find_executor().unwrap();
    }
    let (query, dataset) = jobs.finish_jobs().await;
    assert_eq!([&query["state"], &dataset["state"]], ["complete", "active"], "{query} {dataset}");
}
