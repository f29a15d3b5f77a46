//! Caps of 1, 2 and 300 under saturating load, while real processes are killed, paused and restarted.

use std::cell::Cell;
use std::time::{Duration, Instant};

use fedvar_api::admin::{SiteRequest, SiteUpdate};
use fedvar_api::query::QueryState;
use fedvar_api::status::ClusterStatus;
use fedvar_cluster::{Role, Signal};
use fedvar_site::Behavior;
use futures::future::join_all;
use serde_json::json;
use tokio::time::sleep;

use crate::harness::{TestCluster, TestSite, format_vcf, run_script, wait_until};

const CAPS: [u32; 3] = [1, 2, 300];

/// Each query reads every file of its site. With 4 files, all tasks would hash to one of two readers in 1 of 128 runs.
const FILE_COUNTS: [usize; 3] = [2, 8, 320];

/// Reads are slow, so that every fault finds some in flight.
const LATENCY_MS: [f64; 3] = [200.0, 200.0, 800.0];
const MAX_READ_DURATION_S: f64 = 1.0;

struct Fixture {
    test: TestCluster,
    sites: Vec<TestSite>,
    complete_counts: [Cell<u64>; 3],
}

impl Fixture {
    async fn start() -> Self {
        let test = TestCluster::start().await;
        test.add_assembly("test", None).await;
        let mut fixture = Self { test, sites: Vec::new(), complete_counts: Default::default() };
        for (index, cap) in CAPS.into_iter().enumerate() {
            let behavior =
                Behavior { max_concurrent_reads: cap, max_read_duration_s: MAX_READ_DURATION_S, ..Default::default() };
            let site = fixture.test.add_site(&format!("s{index}"), behavior).await;
            let records = ["chr1", "chr2"].map(|contig| (contig, 100, "A", "C", ["0/1", "0/0"]));
            site.write_file("a.vcf.gz", format_vcf(records), "vcf.gz+tbi");
            let script = r#"for n in $(seq 0 "$0"); do ln a.vcf.gz $n.vcf.gz; ln a.vcf.gz.tbi $n.vcf.gz.tbi; done"#;
            run_script(&site.directory, script, &FILE_COUNTS[index].to_string());
            fixture.sites.push(site);
            fixture.register_files(index).await;
            fixture.sites[index]
                .server
                .set_behavior(Behavior { latency_median_ms: LATENCY_MS[index], ..behavior })
                .unwrap();
            fixture.sites[index].server.reset_counters();
        }
        fixture
    }

    /// Each dataset can have its own reader, so there are several.
    async fn register_files(&self, index: usize) {
        let site_id = format!("s{index}");
        self.test
            .client
            .update_site(&site_id, &SiteUpdate { cache_ttl_s: Some(Some(0.0)), ..Default::default() })
            .await
            .unwrap();
        let paths: Vec<_> = (0..FILE_COUNTS[index]).map(|number| format!("{number}.vcf.gz")).collect();
        let paths: Vec<_> = paths.iter().map(String::as_str).collect();
        let register_dataset = async |(number, paths)| {
            register_copies(&self.test, &format!("{site_id}-{number}"), &site_id, paths).await;
        };
        join_all(paths.chunks(paths.len().div_ceil(40)).enumerate().map(register_dataset)).await;
    }

    async fn run_load(&self, index: usize, contig: &str) {
        let query = json!({"kind": "count", "assembly": "test", "variant": format!("{contig}:100:A:C"), "sites": [format!("s{index}")], "timeout_s": 20});
        loop {
            match self.test.run_query(query.clone()).await {
                Ok(document) if document.state == QueryState::Complete => {
                    assert_eq!(json!(document.result)["carrier_count"], document.sites[0].datasets.len());
                    self.complete_counts[index].update(|count| count + 1);
                }
                _ => sleep(Duration::from_millis(100)).await,
            }
        }
    }

    /// Runs `scenario` under load, between two rounds of complete answers from every site.
    async fn run_scenario(&self, scenario: impl Future<Output = ()>) {
        let load = join_all((0..3).flat_map(|index| ["chr1", "chr2"].map(|contig| self.run_load(index, contig))));
        let steps = async {
            self.wait_for_answers().await;
            scenario.await;
            let start_time = Instant::now();
            self.wait_for_answers().await;
            println!("every site had answered {:.1?} after the scenario", start_time.elapsed());
        };
        tokio::select! {
            _ = load => unreachable!(),
            () = steps => {}
        }
        for (site, cap) in self.sites.iter().zip(CAPS) {
            let counters = site.server.get_counters();
            println!("cap {cap}: {counters:?}");
            assert!(counters.over_cap_count == 0 && counters.max_concurrency > cap / 2, "cap {cap}: {counters:?}");
        }
    }

    /// Waits for more answers than there are queries in flight.
    async fn wait_for_answers(&self) {
        let initial_counts = self.complete_counts.clone();
        let has_answered = async || {
            self.complete_counts.iter().zip(&initial_counts).all(|(count, initial)| count.get() > initial.get() + 2)
        };
        wait_until("every site answers", has_answered).await;
    }

    async fn fetch_status(&self) -> ClusterStatus {
        self.test.client.get_collection("status").await.unwrap()
    }

    async fn fetch_reader_indexes(&self, site_id: &str) -> Vec<usize> {
        let site = self.fetch_status().await.sites.into_iter().find(|site| site.id == site_id).unwrap();
        site.readers.iter().map(|address| self.find_node(address)).collect()
    }

    fn find_node(&self, rpc_address: &str) -> usize {
        let nodes = &self.test.cluster.get_description().nodes;
        nodes.iter().position(|node| node.rpc_address.as_deref() == Some(rpc_address)).unwrap()
    }
}

/// Registers files that hold the same people.
async fn register_copies(test: &TestCluster, id: &str, site: &str, paths: &[&str]) {
    let files: Vec<_> = paths.iter().map(|path| json!({"path": path, "sample_prefix": "copy"})).collect();
    let request = json!({"site": site, "assembly": "test", "files": files, "allow_shared_names": true});
    let request = serde_json::from_value(request).unwrap();
    test.client.register_dataset(id, &request, |_| {}).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn cap_holds_when_every_node_is_killed_and_restarted() {
    let fixture = Fixture::start().await;
    let cluster = &fixture.test.cluster;
    let scenario = async {
        let node_indexes = [Role::Worker, Role::Coordinator].map(|role| cluster.get_node_indexes(role)).concat();
        join_all(node_indexes.iter().map(|&node_index| cluster.kill_node(node_index))).await;
        node_indexes.into_iter().for_each(|node_index| cluster.restart_node(node_index).unwrap());
    };
    fixture.run_scenario(scenario).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cap_holds_when_paused_workers_wake_after_their_permits_have_moved() {
    let fixture = Fixture::start().await;
    let cluster = &fixture.test.cluster;
    let scenario = async {
        let workers = cluster.get_node_indexes(Role::Worker);
        for fixed_workers in [None, Some(&workers[..2]), Some(&workers[2..])] {
            // With all readers of the site with a cap of 2 paused, its answers require a permit that has moved.
            let paused_workers = match fixed_workers {
                Some(node_indexes) => node_indexes.to_vec(),
                None => fixture.fetch_reader_indexes("s1").await,
            };
            assert!((1..workers.len()).contains(&paused_workers.len()), "{paused_workers:?}");
            paused_workers.iter().for_each(|&node_index| cluster.send_signal(node_index, Signal::SIGSTOP));
            sleep(Duration::from_secs(3)).await;
            let has_moved = async || {
                // A cap of 2 keeps one permit in reserve for a paused reader.
                let compute_min_count = |cap: u32| cap - cap / 8 - u32::from(cap == 2);
                let sites = fixture.fetch_status().await.sites;
                sites.iter().all(|site| site.permit_count >= compute_min_count(site.max_concurrent_reads))
            };
            wait_until("the permits have moved", has_moved).await;
            fixture.wait_for_answers().await;
            paused_workers.iter().for_each(|&node_index| cluster.send_signal(node_index, Signal::SIGCONT));
            fixture.wait_for_answers().await;
        }
    };
    fixture.run_scenario(scenario).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cap_holds_through_leader_changes_and_clean_worker_restarts() {
    let fixture = Fixture::start().await;
    let cluster = &fixture.test.cluster;
    let scenario = async {
        for node_index in cluster.get_node_indexes(Role::Worker) {
            let status = fixture.fetch_status().await;
            let leader = status.coordinators.iter().find(|coordinator| coordinator.is_leader);
            let leader_index = leader.map_or(0, |leader| fixture.find_node(&leader.rpc_address));
            cluster.kill_node(leader_index).await;
            assert!(cluster.stop_node(node_index).await.success());
            for index in [leader_index, node_index] {
                cluster.restart_node(index).unwrap();
                cluster.wait_until_ready(index).await.unwrap();
            }
        }
    };
    fixture.run_scenario(scenario).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lowered_cap_holds_from_its_acknowledgement() {
    let fixture = Fixture::start().await;
    let scenario = async {
        for (index, cap) in [(2, 200), (1, 1)] {
            let update = SiteUpdate { max_concurrent_reads: Some(cap), ..Default::default() };
            fixture.test.client.update_site(&format!("s{index}"), &update).await.unwrap();
            let server = &fixture.sites[index].server;
            server.set_behavior(Behavior { max_concurrent_reads: cap, ..server.get_behavior() }).unwrap();
        }
    };
    fixture.run_scenario(scenario).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lower_cap_of_a_site_that_is_added_again_holds_from_its_acknowledgement() {
    let test = TestCluster::start().await;
    test.add_assembly("test", None).await;
    let site = test.add_site("site", Behavior::default()).await;
    let paths = ["a.vcf.gz", "b.vcf.gz", "c.vcf.gz"];
    for path in paths {
        site.write_file(path, format_vcf([("chr1", 100, "A", "C", ["0/1", "0/0"])]), "vcf.gz+tbi");
    }
    register_copies(&test, "dataset", "site", &paths).await;
    test.client.update_site("site", &SiteUpdate { cache_ttl_s: Some(Some(0.0)), ..Default::default() }).await.unwrap();
    site.server.set_behavior(Behavior { latency_median_ms: 4000.0, ..Behavior::default() }).unwrap();

    let replace_site = async {
        wait_until("reads are in flight", async || site.server.get_counters().concurrency > 1).await;
        test.client.delete_resource("datasets", "dataset").await.unwrap();
        test.client.delete_resource("sites", "site").await.unwrap();
        let request = SiteRequest { url: site.server.get_url(), max_concurrent_reads: 1, ..Default::default() };
        test.client.put_site("site", &request).await.unwrap();
        assert!(site.server.get_counters().concurrency <= 1, "{:?}", site.server.get_counters());
    };
    let _ = tokio::join!(test.run_query(json!({"kind": "count", "assembly": "test", "region": "chr1"})), replace_site);
}
