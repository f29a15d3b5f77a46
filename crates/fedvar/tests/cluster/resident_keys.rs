//! What a dataset's summary costs its site, and that neither resident data nor damage cause a wrong answer.

use std::fs;
use std::time::Instant;

use fedvar_api::admin::{Resident, SiteUpdate};
use fedvar_api::query::QueryState;
use fedvar_api::status::{ClusterStatus, ResidentStatus};
use fedvar_cluster::{ClusterOptions, Role};
use fedvar_site::{Behavior, FaultKind};
use serde_json::{Value, json};

use crate::harness::{EXECUTABLE, TestCluster, TestSite, format_vcf, run_script, wait_until};
use crate::worker_cache::sum_worker_metric;

/// Their keys are several pages.
const RECORD_COUNT: u64 = 100_000;

struct Lab {
    cluster: TestCluster,
    site: TestSite,
}

impl Lab {
    async fn start(worker_count: usize, cache_mib: f64) -> Self {
        let (workers, tuning) =
            (Some(worker_count.try_into().unwrap()), vec!["storage.hedging=off".into(), "query.run_size_kib=1".into()]);
        let options =
            ClusterOptions { workers, coordinators: Some(1), cache_mib: Some(cache_mib), tuning, ..Default::default() };
        let cluster = TestCluster::start_with_options(options).await;
        let lab = Self { site: cluster.add_site("site", Behavior::default()).await, cluster };
        lab.cluster.add_assembly("test", None).await;
        lab.summarize("C");
        lab.register(json!({})).await;
        lab
    }

    /// Every hundredth position has `alternate`, carried in turn by sample `A` and by sample `B`.
    fn summarize(&self, alternate: &str) {
        let calls = [["0/1", "0/0"], ["0/0", "0/1"]];
        let records = (1..=RECORD_COUNT).map(|index| ("chr1", 100 * index, "A", alternate, calls[index as usize % 2]));
        self.summarize_text(alternate, &format_vcf(records));
    }

    fn summarize_text(&self, name: &str, text: &str) {
        self.site.write_file(&format!("{name}.vcf.gz"), text, "vcf.gz+tbi");
        let script = format!(
            r#"echo "$0.vcf.gz" > files.tsv; "{EXECUTABLE}" summarize --manifest files.tsv --output summary --root ."#
        );
        run_script(&self.site.directory, &script, name);
    }

    async fn register(&self, mut request: Value) {
        (request["site"], request["assembly"], request["summary_path"]) =
            (json!("site"), json!("test"), json!("summary"));
        self.cluster.client.register_dataset("lab", &serde_json::from_value(request).unwrap(), |_| {}).await.unwrap();
    }

    async fn measure_keys(&self) -> u64 {
        sum_worker_metric(&self.cluster, "key_bytes").await
    }

    /// Returns the result and the reads that it took.
    async fn run_query(&self, kind: &str, target: &str) -> (Value, u64) {
        self.site.server.reset_counters();
        let result = self.cluster.fetch_result(json!({"kind": kind, "assembly": "test", "target": target})).await;
        (result, self.site.server.get_counters().read_count)
    }

    /// Returns how many of 100 variants over the whole contig exist, and whether the site was read.
    async fn count_existing_variants(&self, alternate: &str) -> (usize, bool) {
        let variants: Vec<_> = (0..100).map(|index| format!("chr1:{}:A:{alternate}", 99_900 * index + 100)).collect();
        let document =
            self.cluster.run_query(json!({"kind": "exists", "assembly": "test", "variants": variants})).await.unwrap();
        assert_eq!(document.state, QueryState::Complete);
        let entries = document.result.unwrap().variants.unwrap();
        (entries.iter().filter(|entry| entry.result.as_ref().unwrap().exists.unwrap()).count(), document.has_read_site)
    }

    async fn wait_for_all_keys(&self, alternate: &str) {
        wait_until("the keys answer every variant", async || {
            let (existing_count, has_read_site) = self.count_existing_variants(alternate).await;
            assert_eq!(existing_count, 100);
            let hit_count = sum_worker_metric(&self.cluster, "key_hits").await;
            self.count_existing_variants(alternate).await;
            !has_read_site && sum_worker_metric(&self.cluster, "key_hits").await >= hit_count + 100
        })
        .await;
    }

    async fn update_site(&self, update: SiteUpdate) {
        self.cluster.client.update_site("site", &update).await.unwrap();
    }

    async fn fetch_resident_status(&self) -> ResidentStatus {
        self.cluster.client.get_collection::<ClusterStatus>("status").await.unwrap().sites[0].resident
    }

    async fn measure_counts(&self) -> u64 {
        sum_worker_metric(&self.cluster, "resident_count_bytes").await
    }

    /// Sets `resident: counts`, and waits until each of `copy_count` workers has a copy of every page.
    async fn load_counts(&self, update: SiteUpdate, copy_count: u64) {
        self.update_site(SiteUpdate { resident: Some(Some(Resident::Counts)), ..update }).await;
        self.wait_for_counts(copy_count).await;
    }

    async fn wait_for_counts(&self, copy_count: u64) {
        wait_until("the counts are loaded", async || {
            let status: ClusterStatus = self.cluster.client.get_collection("status").await.unwrap();
            let sizes = status.workers.iter().map(|worker| worker.resident.byte_count).filter(|&size| size > 0);
            let resident = status.sites[0].resident;
            let has_copies = sizes.clone().count() as u64 == copy_count && sizes.clone().min() == sizes.max();
            has_copies && !resident.is_loading && resident.fraction == Some(1.0) && self.measure_counts().await > 0
        })
        .await;
    }

    /// Returns the carriers of 100 variants over the whole contig, and whether the site was read.
    async fn count_carriers(&self) -> (u64, bool) {
        let variants: Vec<_> = (0..100).map(|index| format!("chr1:{}:A:C", 99_900 * index + 100)).collect();
        let document =
            self.cluster.run_query(json!({"kind": "count", "assembly": "test", "variants": variants})).await.unwrap();
        assert_eq!(document.state, QueryState::Complete);
        let entries = document.result.unwrap().variants.unwrap().into_iter();
        (entries.map(|entry| entry.result.unwrap().carrier_count.flatten().unwrap()).sum(), document.has_read_site)
    }

    async fn fetch_state(&self, kind: &str, target: &str) -> QueryState {
        self.cluster.run_query(json!({"kind": kind, "assembly": "test", "target": target})).await.unwrap().state
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn variant_costs_at_most_one_read_and_a_region_two() {
    let lab = Lab::start(1, 64.0).await;
    lab.wait_for_all_keys("C").await;
    // A change of the TTL empties the cache, and only the keys return.
    lab.update_site(SiteUpdate { cache_ttl_s: Some(Some(1000.0)), ..SiteUpdate::default() }).await;
    wait_until("the keys are loaded again", async || lab.measure_keys().await > RECORD_COUNT * 5 / 4).await;
    for (kind, target, expected_exists, expected_read_count) in [
        ("exists", "chr1:1000000:A:C", true, 0),
        ("exists", "chr1:2000000:A:G", false, 0),
        ("count", "chr1:3000001:A:C", false, 0),
        ("count", "chr1:4000000:A:C", true, 1),
        ("count", "chr1:5000000-9000000", true, 2),
    ] {
        let (result, read_count) = lab.run_query(kind, target).await;
        assert_eq!((&result["exists"], read_count), (&json!(expected_exists), expected_read_count), "{kind} {target}");
    }
    assert_eq!(lab.run_query("count", "chr1:2000000:A:G").await.0["overlapping_variant_count"], 1);
    assert_eq!(lab.run_query("count", "chr1:5000000-9000000").await.0["allele_count"], 40_001);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_follow_replacement_withdrawal_access_and_pause() {
    let lab = Lab::start(3, 64.0).await;
    lab.wait_for_all_keys("C").await;
    lab.summarize("G");
    lab.register(json!({})).await;
    assert_eq!([lab.count_existing_variants("C").await.0, lab.count_existing_variants("G").await.0], [0, 100]);
    lab.wait_for_all_keys("G").await;

    fs::write(lab.site.directory.join("samples.tsv"), "sample\twithdrawn\nA\tyes\n").unwrap();
    lab.register(json!({"samples_path": "samples.tsv"})).await;
    wait_until("the keys are loaded under the withdrawal", async || lab.measure_keys().await > RECORD_COUNT).await;
    assert_eq!(lab.count_existing_variants("G").await.0, 50);

    lab.update_site(SiteUpdate { paused: Some(true), ..SiteUpdate::default() }).await;
    assert_eq!((lab.measure_keys().await, lab.fetch_state("exists", "chr1:5:A:T").await), (0, QueryState::Partial));
    lab.update_site(SiteUpdate { paused: Some(false), cache_ttl_s: Some(Some(0.0)), ..SiteUpdate::default() }).await;
    for _ in 0..3 {
        assert!(lab.run_query("exists", "chr1:5:A:T").await.1 > 0);
    }
    assert_eq!(lab.measure_keys().await, 0);

    lab.register(json!({"groups": ["oncology"]})).await;
    assert!(
        lab.cluster.run_query(json!({"kind": "exists", "assembly": "test", "target": "chr1:100:A:G"})).await.is_err()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_do_not_fit_are_read() {
    let lab = Lab::start(1, 0.08).await;
    wait_until("some keys are loaded", async || lab.measure_keys().await > 0).await;
    assert_eq!(
        [lab.count_existing_variants("C").await, lab.count_existing_variants("T").await],
        [(100, true), (0, true)]
    );
    assert!(lab.measure_keys().await < RECORD_COUNT && sum_worker_metric(&lab.cluster, "key_hits").await > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_foreign_or_truncated_summary_makes_its_site_incomplete() {
    let lab = Lab::start(1, 64.0).await;
    lab.summarize("G");
    let [path, other_path] = ["00000001.fvs", "00000002.fvs"].map(|name| lab.site.directory.join("summary").join(name));
    let (bytes, mut foreign_bytes) = (fs::read(&path).unwrap(), fs::read(other_path).unwrap());
    foreign_bytes.resize(bytes.len(), 0);
    let damaged_bytes = bytes.iter().enumerate().map(|(offset, byte)| byte ^ u8::from(offset % 500 == 0)).collect();
    lab.update_site(SiteUpdate { cache_ttl_s: Some(Some(0.0)), ..SiteUpdate::default() }).await;
    for content in [damaged_bytes, foreign_bytes, bytes[..bytes.len() / 2].to_vec()] {
        fs::write(&path, content).unwrap();
        for (kind, target) in [("exists", "chr1:100:A:G"), ("count", "chr1:900-5000000"), ("records", "chr1:1-5000")] {
            assert_eq!(lab.fetch_state(kind, target).await, QueryState::Partial, "{kind} {target}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_expire_once_their_summary_is_gone() {
    let lab = Lab::start(1, 64.0).await;
    lab.update_site(SiteUpdate { cache_ttl_s: Some(Some(6.0)), ..SiteUpdate::default() }).await;
    lab.wait_for_all_keys("C").await;
    fs::remove_dir_all(lab.site.directory.join("summary")).unwrap();
    wait_until("the keys have expired", async || lab.measure_keys().await == 0).await;
    assert_eq!(lab.fetch_state("exists", "chr1:5:A:T").await, QueryState::Partial);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_counts_of_cached_pages_follow_pass_only_and_replacement() {
    let lab = Lab::start(1, 64.0).await;
    for (call, copy_count) in [("0/1", 1), ("1/1", 2)] {
        // Sample B carries nothing, so each count needs sets. The records with ALT T fail FILTER.
        let records = (1..=3000).map(|index| ("chr1", index, "A", ["G", "T"][index as usize % 2], [call, "0/0"]));
        lab.summarize_text(&copy_count.to_string(), &format_vcf(records).replace("T\t.\tPASS", "T\t.\tLowQual"));
        lab.register(json!({})).await;
        for (start, pass_only) in (1000..1008).zip([false, true].into_iter().cycle()) {
            let region = format!("chr1:{start}-{}", start + 599);
            let request = json!({"kind": "count", "assembly": "test", "region": region, "pass_only": pass_only});
            let result = lab.cluster.fetch_result(request).await;
            let expected_allele_count = copy_count * if pass_only { 300 } else { 600 };
            assert_eq!([&result["carrier_count"], &result["allele_count"]], [1, expected_allele_count], "{region}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resident_counts_answer_without_a_read_until_the_steward_ends_them() {
    let lab = Lab::start(1, 64.0).await;
    lab.load_counts(SiteUpdate::default(), 1).await;
    assert_eq!(lab.count_carriers().await, (100, false));
    let (result, read_count) = lab.run_query("records", "chr1:5000000-6000000").await;
    assert_eq!((&result["variant_count"], read_count), (&json!(10_001), 0));

    lab.update_site(SiteUpdate { resident: Some(None), ..SiteUpdate::default() }).await;
    assert_eq!((lab.measure_counts().await, lab.count_carriers().await), (0, (100, true)));
    lab.load_counts(SiteUpdate::default(), 1).await;
    lab.update_site(SiteUpdate { paused: Some(true), ..SiteUpdate::default() }).await;
    assert_eq!(lab.fetch_resident_status().await.byte_count, 0);
    assert_eq!(lab.fetch_state("count", "chr1:100:A:C").await, QueryState::Partial);

    lab.load_counts(SiteUpdate { paused: Some(false), ..SiteUpdate::default() }, 1).await;
    fs::write(lab.site.directory.join("samples.tsv"), "sample\twithdrawn\nA\tyes\n").unwrap();
    lab.register(json!({"samples_path": "samples.tsv"})).await;
    assert_eq!(lab.count_carriers().await, (50, true));
    wait_until("only the keys are loaded under the withdrawal", async || {
        let status = lab.fetch_resident_status().await;
        !status.is_loading && status.fraction == Some(1.0) && lab.measure_counts().await == 0
    })
    .await;

    lab.cluster.client.delete_resource("datasets", "lab").await.unwrap();
    assert_eq!(lab.fetch_resident_status().await.byte_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_counts_are_confirmed_and_answer_during_an_outage() {
    let lab = Lab::start(1, 64.0).await;
    let (cache_ttl_s, stale_if_error_s) = (Some(Some(6.0)), Some(Some(3600.0)));
    lab.load_counts(SiteUpdate { cache_ttl_s, stale_if_error_s, ..SiteUpdate::default() }, 1).await;
    lab.site.server.reset_counters();
    wait_until("the TTL has passed", async || lab.site.server.get_counters().read_count >= 3).await;
    assert!(lab.site.server.get_counters().byte_count < 1000, "the pages were loaded again");
    lab.site.server.set_fault(Some(FaultKind::Unavailable.into())).await;
    wait_until("the counts are stale", async || {
        let request = json!({"kind": "count", "assembly": "test", "variant": "chr1:500000:A:C"});
        let document = lab.cluster.run_query(request).await.unwrap();
        assert_eq!(document.state, QueryState::Complete);
        !document.stale_sites.is_empty()
    })
    .await;
    assert_eq!(lab.count_carriers().await.0, 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_that_do_not_fit_are_read() {
    let lab = Lab::start(1, 0.25).await;
    // The keys fit. Rows with equal classes would add almost nothing to them.
    let calls = [["0/1", "0/0"], ["1/1", "0/0"], ["0/1", "./."], ["1/1", "./."]];
    let records = (1..=RECORD_COUNT).map(|index| ("chr1", 100 * index, "A", "C", calls[index as usize % 4]));
    lab.summarize_text("varied", &format_vcf(records));
    lab.register(json!({})).await;
    lab.update_site(SiteUpdate { resident: Some(Some(Resident::Counts)), ..SiteUpdate::default() }).await;
    wait_until("the load has ended", async || {
        let status = lab.fetch_resident_status().await;
        !status.is_loading && status.fraction.is_some_and(|fraction| fraction > 0.0 && fraction < 1.0)
    })
    .await;
    assert_eq!(lab.count_carriers().await, (100, true));
}

#[tokio::test(flavor = "multi_thread")]
async fn second_copy_replaces_a_lost_worker_and_loads_its_successor() {
    let lab = Lab::start(2, 64.0).await;
    lab.load_counts(SiteUpdate::default(), 2).await;
    lab.site.server.reset_counters();
    let worker_index = lab.cluster.cluster.get_node_indexes(Role::Worker)[0];
    lab.cluster.cluster.stop_node(worker_index).await;
    assert_eq!(lab.count_carriers().await, (100, false));
    lab.cluster.cluster.restart_node(worker_index).unwrap();
    lab.wait_for_counts(2).await;
    assert_eq!(lab.count_carriers().await, (100, false));
    // The new worker has read at most the head, and the keys alone have over a byte for each record.
    assert!(lab.site.server.get_counters().byte_count < RECORD_COUNT, "{:?}", lab.site.server.get_counters());
}

#[tokio::test(flavor = "multi_thread")]
async fn successors_inherit_data_and_its_age_during_an_outage() {
    let lab = Lab::start(2, 64.0).await;
    let (cache_ttl_s, stale_if_error_s) = (Some(Some(6.0)), Some(Some(3600.0)));
    lab.load_counts(SiteUpdate { cache_ttl_s, stale_if_error_s, ..SiteUpdate::default() }, 2).await;
    lab.site.server.set_fault(Some(FaultKind::Unavailable.into())).await;
    let outage_start_time = Instant::now();
    for worker_index in lab.cluster.cluster.get_node_indexes(Role::Worker) {
        lab.cluster.cluster.stop_node(worker_index).await;
        lab.cluster.cluster.restart_node(worker_index).unwrap();
        lab.wait_for_counts(2).await;
    }
    wait_until("the counts are stale", async || {
        let min_age_s = outage_start_time.elapsed().as_secs_f64().floor();
        let request = json!({"kind": "count", "assembly": "test", "variant": "chr1:500000:A:C"});
        let document = lab.cluster.run_query(request).await.unwrap();
        assert_eq!(document.state, QueryState::Complete);
        assert!(
            document.stale_sites.iter().all(|site| site.data_age_s as f64 >= min_age_s),
            "{:?}",
            document.stale_sites
        );
        !document.stale_sites.is_empty()
    })
    .await;
    assert_eq!(lab.count_carriers().await.0, 100);
}
