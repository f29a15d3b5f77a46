//! A query or a registration survives restarts, and ends if its coordinator crashes again and again.

use std::time::Duration;

use fedvar_cluster::ClusterOptions;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite, wait_until};
use crate::http_fixture::{NO_BODY, build_dataset_body, start_with_two_sites};

const MAX_CRASH_COUNT: usize = 8;
/// Slightly above the age from which crashes can fail a query.
const MIN_FAILURE_AGE: Duration = Duration::from_secs(62);

/// One coordinator with a query and a registration that wait for a worker.
struct BlockedJobs {
    test: TestCluster,
    _sites: [TestSite; 2],
    query_route: String,
}

impl BlockedJobs {
    async fn start() -> Self {
        let options = ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() };
        let (test, sites) = start_with_two_sites(options).await;
        let session = test.get_admin_session(0);
        test.cluster.kill_node(1).await;
        let body = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G", "timeout_s": 3600});
        let document = session.fetch_document("POST /v1/queries?wait=0", body).await;
        session.fetch_document("PUT /v1/datasets/d3?wait=0", build_dataset_body("s1", &["two.vcf.gz"])).await;
        Self {
            test,
            _sites: sites,
            query_route: format!("GET /v1/queries/{}?wait=100", document["id"].as_str().unwrap()),
        }
    }

    fn count_takeovers(&self) -> [usize; 2] {
        let log = std::fs::read_to_string(&self.test.cluster.get_description().nodes[0].log_path).unwrap();
        ["took over a query", "took over a registration"].map(|text| log.matches(text).count())
    }

    async fn restart_and_take_over(&self) {
        let expected_counts = self.count_takeovers().map(|count| count + 1);
        self.test.cluster.restart_node(0).unwrap();
        wait_until("both jobs are taken over", async || self.count_takeovers() == expected_counts).await;
    }

    /// Returns the terminal documents of the query and of the dataset.
    async fn finish_jobs(&self) -> (Value, Value) {
        self.test.cluster.restart_node(1).unwrap();
        self.test.cluster.wait_until_ready(0).await.unwrap();
        let session = self.test.get_admin_session(0);
        let fetch_dataset = async || session.fetch_document("GET /v1/datasets/d3", NO_BODY).await;
        wait_until("the registration ends", async || fetch_dataset().await["state"] != "validating").await;
        (session.fetch_document(&self.query_route, NO_BODY).await, fetch_dataset().await)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_fail_at_the_crash_limit() {
    let jobs = BlockedJobs::start().await;
    let min_age = tokio::time::sleep(MIN_FAILURE_AGE);
    for _ in 1..MAX_CRASH_COUNT {
        jobs.test.cluster.kill_node(0).await;
        jobs.restart_and_take_over().await;
    }
    min_age.await;
    jobs.test.cluster.kill_node(0).await;
    jobs.test.cluster.restart_node(0).unwrap();
    let (query, dataset) = jobs.finish_jobs().await;
    assert_eq!([&query["error"]["code"], &dataset["error"]["code"]], ["too_many_attempts"; 2], "{query} {dataset}");
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_survive_fewer_crashes_and_any_shutdowns() {
    let jobs = BlockedJobs::start().await;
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
