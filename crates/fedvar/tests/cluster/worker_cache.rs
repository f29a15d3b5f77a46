//! What workers keep in memory, for how long, and what it saves a site.

use std::fs;

use fedvar_api::admin::{DatasetFile, DatasetRequest, SiteUpdate};
use fedvar_api::query::QueryState;
use fedvar_client::{ClientError, Method, Request};
use fedvar_cluster::ClusterOptions;
use fedvar_formats::summary::{PREFIX_SIZE, PagedSummary};
use fedvar_site::Behavior;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::{EXECUTABLE, TestCluster, TestSite, format_vcf, run_script, wait_until};

const RECORD_COUNT: u64 = 3000;

/// Sums the series that start with `fedvar_worker_` and `prefix` over all workers.
pub async fn sum_worker_metric(cluster: &TestCluster, prefix: &str) -> u64 {
    let text = cluster.client.fetch_bytes(&Request::new(Method::GET, &["metrics", "workers"])).await.unwrap();
    let (name, label) = prefix.split_once('{').unwrap_or((prefix, ""));
    let lines = str::from_utf8(&text).unwrap().lines();
    let lines = lines.filter(|line| line.starts_with(&format!("fedvar_worker_{name}")) && line.contains(label));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

/// Sample `A` has `call` at every 1,000th position of `contig`.
fn write_contig(site: &TestSite, contig: &str, call: &str) {
    let records = (1..=RECORD_COUNT).map(|index| (contig, 1000 * index, "A", "C", [call, "0/0"]));
    site.write_file(contig, format_vcf(records), "vcf.gz+tbi");
}

/// Starts one worker, and registers one file for each of two contigs.
async fn start_cluster(tuning: &[&str]) -> (TestCluster, TestSite) {
    let common_tuning = ["query.negligible_plan_kib=0", "storage.hedging=off", "worker.max_shard_shift=19"];
    let tuning = tuning.iter().chain(&common_tuning).map(|&assignment| assignment.into()).collect();
    let options = ClusterOptions { workers: Some(1), coordinators: Some(1), tuning, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let site = cluster.add_site("site", Behavior::default()).await;
    cluster.add_assembly("test", None).await;
    ["chr1", "chr2"].iter().for_each(|contig| write_contig(&site, contig, "0/1"));
    cluster.add_dataset("cohort", "site", "test", &["chr1", "chr2"]).await.unwrap();
    // The first queries leave no index to prefetch.
    for region in ["chr1:2900000-2900000", "chr2:2900000-2900000"] {
        count_alleles(&cluster, region).await;
    }
    wait_until("the indexes are loaded", async || sum_worker_metric(&cluster, "index_loads").await >= 2).await;
    (cluster, site)
}

fn create_request(region: &str) -> Value {
    json!({"kind": "count", "assembly": "test", "region": region})
}

async fn count_alleles(cluster: &TestCluster, region: &str) -> u64 {
    cluster.fetch_result(create_request(region)).await["allele_count"].as_u64().unwrap()
}

/// Returns the reason for which the site is incomplete, if it is.
async fn find_failure(cluster: &TestCluster, region: &str) -> Option<String> {
    let document = cluster.run_query(create_request(region)).await.unwrap();
    (document.state == QueryState::Partial).then(|| json!(document)["sites"][0]["reason"].to_string())
}

async fn set_cache_ttl(cluster: &TestCluster, cache_ttl_s: f64) {
    let update = SiteUpdate { cache_ttl_s: Some(Some(cache_ttl_s)), ..SiteUpdate::default() };
    cluster.client.update_site("site", &update).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_region_and_repeated_scan_need_no_read() {
    let (cluster, site) = start_cluster(&[]).await;
    for region in ["chr1:1-100000", "chr1:500-99000", "chr2"] {
        count_alleles(&cluster, region).await;
    }
    site.server.reset_counters();
    for start in (1..50_000).step_by(7000) {
        assert_eq!(count_alleles(&cluster, &format!("chr1:{start}-{}", start + 29_999)).await, 30);
    }
    assert_eq!(count_alleles(&cluster, "chr2").await, RECORD_COUNT);
    assert_eq!(site.server.get_counters().read_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn zero_ttl_makes_every_query_ask_the_site() {
    let (cluster, site) = start_cluster(&[]).await;
    set_cache_ttl(&cluster, 0.0).await;
    // The last region lies past every record.
    for region in ["chr1:1-100000", "chr1", "chr1:9000000-9000001"].repeat(3) {
        site.server.reset_counters();
        count_alleles(&cluster, region).await;
        assert!(site.server.get_counters().read_count > 0, "{region}");
    }
    assert_eq!(sum_worker_metric(&cluster, "windows_total{source=\"load\"").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_data_leaves_memory_and_reveals_a_change() {
    let (cluster, site) = start_cluster(&[]).await;
    set_cache_ttl(&cluster, 2.0).await;
    count_alleles(&cluster, "chr1:2900000-2900000").await;
    let index_size = sum_worker_metric(&cluster, "cache_bytes").await;
    let has_cached_data = async || sum_worker_metric(&cluster, "cache_bytes").await > index_size;
    wait_until("a window is cached", async || {
        count_alleles(&cluster, "chr1:1-5000").await == 5 && has_cached_data().await
    })
    .await;
    wait_until("the window has expired", async || !has_cached_data().await).await;

    for _ in 0..3 {
        count_alleles(&cluster, "chr1:1-5000").await;
    }
    write_contig(&site, "chr1", "1/1");
    wait_until("the change is noticed", async || find_failure(&cluster, "chr1:1-5000").await.is_some()).await;
    cluster.add_dataset("cohort", "site", "test", &["chr1", "chr2"]).await.unwrap();
    assert_eq!(count_alleles(&cluster, "chr1:1-5000").await, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn change_to_an_untouched_file_makes_the_site_incomplete() {
    let (cluster, site) = start_cluster(&["worker.recheck_period_s=0.2"]).await;
    write_contig(&site, "chr2", "1/1");
    wait_until("the change is noticed", async || find_failure(&cluster, "chr1:1-5000").await.is_some()).await;
    let reason = find_failure(&cluster, "chr1:1-5000").await.unwrap();
    assert!(reason.contains("register its dataset again"), "{reason}");
}

#[tokio::test(flavor = "multi_thread")]
async fn pause_and_deletion_empty_the_cache() {
    let (cluster, _site) = start_cluster(&[]).await;
    for paused in [true, false] {
        assert_eq!(sum_worker_metric(&cluster, "cache_bytes").await > 0, paused);
        cluster
            .client
            .update_site("site", &SiteUpdate { paused: Some(paused), ..SiteUpdate::default() })
            .await
            .unwrap();
    }
    assert_eq!(count_alleles(&cluster, "chr1").await, RECORD_COUNT);
    assert!(sum_worker_metric(&cluster, "cache_bytes").await > 0);
    cluster.client.delete_resource("datasets", "cohort").await.unwrap();
    assert_eq!(sum_worker_metric(&cluster, "cache_bytes").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_scans_with_different_bounds_share_reads() {
    const SCAN_COUNT: u64 = 20;
    let (cluster, site) = start_cluster(&[]).await;
    set_cache_ttl(&cluster, 0.0).await;
    count_alleles(&cluster, "chr1").await;
    let job_count = async || sum_worker_metric(&cluster, "shards_total{source=\"job\"").await;
    let single_scan_job_count = job_count().await;
    site.server
        .set_behavior(Behavior { latency_median_ms: 2000.0, latency_p99_ms: 2000.0, ..Behavior::default() })
        .unwrap();
    let regions: Vec<_> = (0..SCAN_COUNT).map(|index| format!("chr1:{}-3000000", 1000 * index + 1)).collect();
    let allele_counts = join_all(regions.iter().map(|region| count_alleles(&cluster, region))).await;
    assert_eq!(allele_counts, (0..SCAN_COUNT).map(|index| RECORD_COUNT - index).collect::<Vec<_>>());
    assert!(job_count().await < SCAN_COUNT / 2 * single_scan_job_count);
}

async fn register_summary(cluster: &TestCluster, path: &str, summary_path: &str) -> Result<(), ClientError> {
    let file = DatasetFile { path: path.into(), summary_path: Some(summary_path.into()), ..DatasetFile::default() };
    let request =
        DatasetRequest { site: "site".into(), assembly: "test".into(), files: vec![file], ..Default::default() };
    cluster.client.register_dataset("cohort", &request, |_| {}).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn foreign_stale_or_corrupt_summary_gives_no_answer() {
    let (cluster, site) = start_cluster(&[]).await;
    set_cache_ttl(&cluster, 0.0).await;
    let summarize_file = |path| run_script(&site.directory, &format!(r#""{EXECUTABLE}" summarize "$0""#), path);
    let assert_rejected = async |path, summary_path, cause: &str| {
        let message = register_summary(&cluster, path, summary_path).await.unwrap_err().to_string();
        assert!(message.contains(cause), "{message}");
    };
    summarize_file("chr1");
    assert_rejected("chr2", "chr1.fvs", "summary").await;
    assert_rejected("chr1", "chr2", "not written by `fedvar summarize`").await;
    assert_rejected("chr1", "absent.fvs", "does not exist").await;

    let summary = fs::read(site.directory.join("chr1.fvs")).unwrap();
    fs::write(site.directory.join("truncated.fvs"), &summary[..summary.len() - 1]).unwrap();
    assert_rejected("chr1", "truncated.fvs", "it is truncated").await;
    let mut corrupt_summary = summary.clone();
    let pages_end = PagedSummary::parse(&summary, summary.len() as u64).unwrap().description.range.start;
    corrupt_summary[PREFIX_SIZE..pages_end as usize].iter_mut().for_each(|byte| *byte ^= 1);
    fs::write(site.directory.join("corrupt.fvs"), corrupt_summary).unwrap();
    register_summary(&cluster, "chr1", "corrupt.fvs").await.unwrap();
    assert!(find_failure(&cluster, "chr1:1500-9000").await.unwrap().contains("corrupt"));

    register_summary(&cluster, "chr1", "chr1.fvs").await.unwrap();
    assert_eq!(count_alleles(&cluster, "chr1").await, RECORD_COUNT);
    write_contig(&site, "chr1", "1/1");
    assert!(find_failure(&cluster, "chr1").await.unwrap().contains("changed"));
    assert_rejected("chr1", "chr1.fvs", "summary").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_variant_at_the_edge_of_a_window_needs_no_read() {
    let (cluster, site) = start_cluster(&[]).await;
    // Each is asked too rarely for a hot block.
    for position in [(1 << 19) - 5, (2 << 19) + 1, (3 << 19) + 10] {
        let request = json!({"kind": "count", "assembly": "test", "variant": format!("chr1:{position}:A:C")});
        for _ in 0..3 {
            site.server.reset_counters();
            assert_eq!(cluster.fetch_result(request.clone()).await["verdict"], "absent");
        }
        assert_eq!(site.server.get_counters().read_count, 0, "{position}");
    }
}
