//! A probe leaves datasets out of a plan, and the document equals that of a plan with all of them.

use std::fmt::Write;
use std::fs;
use std::time::{Duration, Instant};

use fedvar_annotate::fetch_batch;
use fedvar_api::admin::{Resident, SiteUpdate};
use fedvar_api::annotation::{Annotation, AnnotationOptions};
use fedvar_api::query::{QueryState, Verdict};
use fedvar_cluster::{ClusterOptions, Role, Signal};
use fedvar_site::Behavior;
use itertools::{Itertools, iproduct};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::harness::{EXECUTABLE, TestCluster, TestSite, format_vcf, run_script, wait_until};
use crate::worker_cache::sum_worker_metric;

const SILENT_DATASETS: &str = "probed_datasets_total{outcome=\"silent\"";
const CONTIG_LENGTH: usize = 100_000;
/// The first and the last position of a run of `T`.
const REPEAT: (usize, usize) = (60_001, 66_000);

struct Network {
    cluster: TestCluster,
    sites: [TestSite; 2],
    sequence: String,
}

impl Network {
    async fn start(tuning: &[&str]) -> Self {
        let tuning = tuning.iter().map(|&assignment| assignment.into()).collect();
        let options = ClusterOptions { workers: Some(2), coordinators: Some(1), tuning, ..Default::default() };
        let cluster = TestCluster::start_with_options(options).await;
        let sites =
            [cluster.add_site("a", Behavior::default()).await, cluster.add_site("b", Behavior::default()).await];
        let mut random = StdRng::seed_from_u64(1);
        let draw_base = |position| match position {
            _ if (REPEAT.0..=REPEAT.1).contains(&position) => 'T',
            _ if position % 100 == 0 => 'A',
            _ => ['A', 'C', 'G', 'T'][random.random_range(0..4)],
        };
        let sequence: String = (1..=CONTIG_LENGTH).map(draw_base).collect();
        let reference_paths = sites.each_ref().map(|site| site.write_reference(&sequence));
        cluster.add_assembly("test", Some(&reference_paths[0])).await;
        let network = Self { cluster, sites, sequence };
        network.register_datasets().await;
        network
    }

    async fn register_datasets(&self) {
        let format_snv = |position: u64, call: &str| format!("chr1\t{position}\t.\tA\tC\t.\tPASS\t.\tGT\t{call}\n");
        let format_deletion = |start: u64, end: u64, call: &str| {
            format!("chr1\t{start}\t.\tA\t<DEL>\t.\tPASS\tSVTYPE=DEL;END={end}\tGT\t{call}\n")
        };
        let format_block = |start: u64, end: u64| format!("chr1\t{start}\t.\tA\t<NON_REF>\t.\t.\tEND={end}\tGT\t0/0\n");
        let genome = [
            format_snv(10_100, "0/1\t0/0"),
            format_deletion(20_000, 50_500, "0/1\t0/0"),
            format_snv(30_000, "1/1\t0/1"),
            format_snv(40_100, "0/1\t./."),
            format!("chr1\t{}\t.\tAT\tA\t.\tPASS\t.\tGT\t0/1\t0/0\n", REPEAT.0 - 1),
            format_snv(90_000, "0/1\t0/0"),
        ];
        self.register("a", "genome", &genome.concat(), None, json!({"whole_genome": true})).await;
        let off_target_carrier = format_snv(30_000, "0/1\t0/0");
        let panel = format_snv(10_100, "0/0\t0/1") + &format_snv(10_200, "0/0\t0/0") + &off_target_carrier;
        self.register("a", "panel", &panel, Some("chr1\t10000\t11000"), json!({})).await;
        let off_target_block = format_block(40_000, 40_500);
        let gvcf = format_block(10_000, 10_500) + &off_target_block;
        self.register("b", "gvcf", &gvcf, Some("chr1\t10000\t11000"), json!({})).await;
        let structural_panel = format_deletion(50_100, 50_900, "0/1\t0/0");
        self.register("b", "structural", &structural_panel, Some("chr1\t50000\t51000"), json!({})).await;
        let repeat_panel = format_snv(66_100, "0/1\t0/0");
        self.register("b", "repeat", &repeat_panel, Some("chr1\t65900\t66200"), json!({})).await;
        let restricted = format_snv(10_300, "0/1\t0/0");
        self.register("b", "restricted", &restricted, Some("chr1\t10000\t11000"), json!({"max_detail": "exists"}))
            .await;
        let other_contig = format_snv(10_100, "0/1\t0/0").replace("chr1", "chr2");
        self.register("b", "other", &other_contig, Some("chr2\t10000\t11000"), json!({})).await;
    }

    async fn register(&self, site_id: &str, id: &str, records: &str, targets: Option<&str>, mut request: Value) {
        let mut text = String::from("##fileformat=VCFv4.2\n");
        ["chr1", "chr2"].iter().for_each(|name| writeln!(text, "##contig=<ID={name},length={CONTIG_LENGTH}>").unwrap());
        text += "##INFO=<ID=END,Number=1,Type=Integer,Description=\"End\">\n";
        text += "##INFO=<ID=SVTYPE,Number=1,Type=String,Description=\"Type\">\n";
        text += "##FORMAT=<ID=GT,Number=1,Type=String,Description=\"Genotype\">\n";
        text += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT";
        (9..records.lines().next().unwrap().split('\t').count())
            .for_each(|index| write!(text, "\t{id}{index}").unwrap());
        let site = &self.sites[usize::from(site_id == "b")];
        site.write_file(&format!("{id}.vcf.gz"), format!("{text}\n{records}"), "vcf.gz+tbi");
        let script = format!(
            r#"echo "$0.vcf.gz" > files.tsv
            "{EXECUTABLE}" summarize --manifest files.tsv --output "$0" --root . --reference reference.fa"#
        );
        run_script(&site.directory, &script, id);
        if let Some(targets) = targets {
            fs::write(site.directory.join(format!("{id}.bed")), format!("{targets}\n")).unwrap();
            request["targets_path"] = json!(format!("{id}.bed"));
        }
        (request["site"], request["assembly"], request["summary_path"]) = (json!(site_id), json!("test"), json!(id));
        self.cluster.client.register_dataset(id, &serde_json::from_value(request).unwrap(), |_| {}).await.unwrap();
    }

    async fn count_tasks(&self) -> u64 {
        sum_worker_metric(&self.cluster, "tasks_total").await
    }

    /// Waits until a variant that only the genomes cover needs no task.
    async fn wait_for_probes(&self) {
        wait_until("a probe answers every dataset", async || {
            let task_count = self.count_tasks().await;
            let request = json!({"kind": "exists", "assembly": "test", "variant": "chr1:80000:A:G"});
            assert_eq!(self.cluster.fetch_result(request).await["exists"], false);
            self.count_tasks().await == task_count
        })
        .await;
    }

    /// Returns the document without the fields that differ between two runs.
    async fn fetch_document(&self, request: Value) -> Value {
        let mut document = json!(self.cluster.run_query(request).await.unwrap());
        for field in ["id", "query", "duration_ms", "slowest_sites", "has_read_site"] {
            document.as_object_mut().unwrap().remove(field);
        }
        for site in document["sites"].as_array_mut().unwrap() {
            site.as_object_mut().unwrap().remove("data_age_s");
        }
        document
    }

    async fn compare_with_whole_plans(&self) {
        assert_eq!(&self.sequence[REPEAT.0 - 2..REPEAT.0], "AT");
        let variants = [10_100, 10_200, 10_300, 10_400, 30_000, 40_100, 40_200, 80_000, 90_000];
        let variants = variants.map(|position| format!("chr1:{position}:A:C"));
        let regions = ["10001-10500", "25000-26000", "29000-31000", "39000-41000", "59900-60010", "80000-81000"];
        // For a panel, these differ from one another only in silent bases.
        let regions = regions.into_iter().chain(["5000-15000", "9000-20000", "10001-11000", "10001-20000", "1-100000"]);
        let targets = variants.into_iter().chain(regions.map(|region| format!("chr1:{region}")));
        let options = [
            json!({}),
            json!({"site_detail": "hits"}),
            json!({"site_detail": "none"}),
            json!({"include_datasets": true}),
        ];
        for (target, kind, options) in iproduct!(targets, ["exists", "count", "records"], &options) {
            let mut request = options.clone();
            (request["kind"], request["assembly"], request["target"]) = (json!(kind), json!("test"), json!(target));
            // The tasks of the first query can leave sums for the probe of the second.
            let actual = [self.fetch_document(request.clone()).await, self.fetch_document(request.clone()).await];
            // Such a query has no probe.
            request["wait_for_sites"] = json!(true);
            let expected = self.fetch_document(request.clone()).await;
            actual.iter().for_each(|actual| assert_eq!(*actual, expected, "{request}"));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn documents_equal_those_of_whole_plans() {
    let network = Network::start(&["query.hot_block_query_count=1000000"]).await;
    network.wait_for_probes().await;
    network.compare_with_whole_plans().await;
    let (task_count, silent_count) =
        (network.count_tasks().await, sum_worker_metric(&network.cluster, SILENT_DATASETS).await);
    network.cluster.fetch_result(json!({"kind": "count", "assembly": "test", "region": "chr1:80000-91000"})).await;
    assert_eq!(network.count_tasks().await, task_count + 1);
    assert_eq!(sum_worker_metric(&network.cluster, SILENT_DATASETS).await, silent_count + 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn count_with_the_same_targets_as_an_earlier_one_needs_no_task() {
    let network = Network::start(&["query.hot_block_query_count=1000000"]).await;
    network.wait_for_probes().await;
    let count_carriers = async |region: &str| {
        let task_count = network.count_tasks().await;
        let request = json!({"kind": "count", "assembly": "test", "region": region, "datasets": ["panel"], "site_detail": "hits"});
        let carrier_count = network.cluster.fetch_result(request).await["carrier_count"].as_u64().unwrap();
        (carrier_count, network.count_tasks().await - task_count)
    };
    assert_eq!(count_carriers("chr1:5000-15000").await, (1, 1));
    // Cached pages would need no task either.
    let hit_count = sum_worker_metric(&network.cluster, "region_sum_hits_total").await;
    assert_eq!(count_carriers("chr1:6000-25000").await, (1, 0));
    assert!(sum_worker_metric(&network.cluster, "region_sum_hits_total").await > hit_count);
    assert_eq!(count_carriers("chr1:6000-35000").await.0, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn count_with_any_bounds_in_cached_pages_needs_no_task() {
    let network = Network::start(&["query.hot_block_query_count=1000000", "worker.caches_region_sums=false"]).await;
    let mut random = StdRng::seed_from_u64(2);
    let format_line = |position: u64| {
        let calls = (0..30).map(|_| ["0/1", "1/1", "./.", "0/0"][random.random_range(0..40usize).min(3)]).join("\t");
        let filter = if position.is_multiple_of(700) { "LowQual" } else { "PASS" };
        format!("chr1\t{position}\t.\tA\tC\t.\t{filter}\t.\tGT\t{calls}\n")
    };
    let records: String = (70_000..80_000).step_by(100).map(format_line).collect();
    network.register("a", "cohort", &records, Some("chr1\t71000\t79000"), json!({})).await;
    network.wait_for_probes().await;
    let (query_count, mut probed_count) = (100, 0);
    for _ in 0..query_count {
        let start = random.random_range(69_000..79_000);
        let mut request = json!({
            "kind": if random.random_bool(0.8) { "count" } else { "exists" }, "assembly": "test", "site_detail": "hits",
            "region": format!("chr1:{start}-{}", start + random.random_range(0..4000)),
            "datasets": ["cohort"], "pass_only": random.random_bool(0.5),
        });
        let task_count = network.count_tasks().await;
        let actual = network.fetch_document(request.clone()).await;
        probed_count += usize::from(network.count_tasks().await == task_count);
        request["wait_for_sites"] = json!(true);
        assert_eq!(actual, network.fetch_document(request.clone()).await, "{request}");
    }
    assert!(probed_count > query_count / 2, "{probed_count} of {query_count} queries had no task");
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_blocks_answer_the_datasets_that_a_probe_leaves() {
    let tuning = [
        "query.hot_block_query_count=1",
        "query.hot_block_load_interval_ms=0",
        "query.max_small_scope_dataset_count=0",
    ];
    let network = Network::start(&tuning).await;
    network.wait_for_probes().await;
    network.compare_with_whole_plans().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_block_is_confirmed_without_tasks_until_its_summary_is_removed() {
    let network = Network::start(&["query.hot_block_query_count=1", "query.hot_block_load_interval_ms=0"]).await;
    let cluster = &network.cluster;
    for site in ["a", "b"] {
        let update = SiteUpdate { cache_ttl_s: Some(Some(6.0)), ..SiteUpdate::default() };
        cluster.client.update_site(site, &update).await.unwrap();
    }
    let request =
        json!({"kind": "records", "assembly": "test", "region": "chr1:10001-10500", "datasets": ["panel", "gvcf"]});
    let expected = network.fetch_document(request.clone()).await;
    let (mut task_count, mut last_task_time) = (0, Instant::now());
    wait_until("the block has outlived the TTL without a task", async || {
        assert_eq!(network.fetch_document(request.clone()).await, expected);
        if std::mem::replace(&mut task_count, network.count_tasks().await) != task_count {
            last_task_time = Instant::now();
        }
        last_task_time.elapsed() > Duration::from_secs(7)
    })
    .await;
    fs::remove_dir_all(network.sites[1].directory.join("gvcf")).unwrap();
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert_eq!(cluster.run_query(request).await.unwrap().incomplete_sites, ["b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn site_without_caching_does_not_get_the_age_of_a_hot_block() {
    let network = Network::start(&["query.hot_block_query_count=1"]).await;
    let update = SiteUpdate { cache_ttl_s: Some(Some(0.0)), ..SiteUpdate::default() };
    network.cluster.client.update_site("b", &update).await.unwrap();
    let request = json!({"kind": "count", "assembly": "test", "variant": "chr1:10100:A:C"});
    for _ in 0..4 {
        let document = network.cluster.run_query(request.clone()).await.unwrap();
        assert_eq!((document.sites[1].data_age_s, document.stale_sites.len()), (None, 0));
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn site_of_silent_datasets_is_incomplete_once_it_is_paused_or_unconfirmed() {
    let network = Network::start(&["query.hot_block_query_count=1000000"]).await;
    let (cluster, request) =
        (&network.cluster, json!({"kind": "exists", "assembly": "test", "variant": "chr1:80000:A:G"}));
    network.wait_for_probes().await;
    cluster.client.update_site("b", &SiteUpdate { paused: Some(true), ..SiteUpdate::default() }).await.unwrap();
    assert_eq!(cluster.run_query(request.clone()).await.unwrap().incomplete_sites, ["b"]);
    let update = SiteUpdate { paused: Some(false), cache_ttl_s: Some(Some(2.0)), ..SiteUpdate::default() };
    cluster.client.update_site("b", &update).await.unwrap();
    network.wait_for_probes().await;
    fs::remove_dir_all(network.sites[1].directory.join("repeat")).unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.run_query(request).await.unwrap().incomplete_sites, ["b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn probe_of_a_lost_worker_goes_to_another_reader() {
    let network = Network::start(&["query.hot_block_query_count=1000000"]).await;
    network.wait_for_probes().await;
    let cluster = &network.cluster;
    for node_index in cluster.cluster.get_node_indexes(Role::Worker) {
        cluster.cluster.send_signal(node_index, Signal::SIGSTOP);
        let request = json!({"kind": "count", "assembly": "test", "variant": "chr1:30000:A:C"});
        let document = cluster.run_query(request).await.unwrap();
        assert_eq!((document.state, document.result.unwrap().carrier_count), (QueryState::Complete, Some(Some(3))));
        cluster.cluster.send_signal(node_index, Signal::SIGCONT);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn annotation_sums_resident_counts_and_has_no_part_of_an_incomplete_site() {
    let network = Network::start(&["query.hot_block_query_count=1000000"]).await;
    let (cluster, options) = (&network.cluster, AnnotationOptions { assembly: "test".into(), ..Default::default() });
    let annotate = async |options: &AnnotationOptions, positions: &[u64]| -> Vec<Annotation> {
        let lines = positions.iter().map(|position| format!("chr1:{position}:A:C\n"));
        let batch = fetch_batch(&cluster.client, options, lines.collect()).await.unwrap();
        batch.rows.into_iter().map(Result::unwrap).collect()
    };
    let positions = [10_100, 10_200, 10_300, 10_400, 30_000, 40_100, 40_200, 66_100, 80_000, 90_000];
    let expected = annotate(&options, &positions).await;
    assert_eq!(sum_worker_metric(cluster, "summed_lookups_total").await, 0);
    for site in ["a", "b"] {
        let update = SiteUpdate { resident: Some(Some(Resident::Counts)), ..SiteUpdate::default() };
        cluster.client.update_site(site, &update).await.unwrap();
    }
    // The dataset that allows only `exists` is not summed.
    wait_until("the hits need one task", async || {
        let task_count = network.count_tasks().await;
        annotate(&options, &[10_100, 30_000, 40_100, 66_100]).await;
        network.count_tasks().await == task_count + 1
    })
    .await;
    assert_eq!(annotate(&options, &positions).await, expected);
    assert_eq!(sum_worker_metric(cluster, "common_sum_hits_total").await, 0);

    // Site a keeps two summed datasets, and gets one that fails.
    let expected = annotate(&AnnotationOptions { sites: Some("b".into()), ..options.clone() }, &[66_100]).await;
    let site = &network.sites[0];
    site.write_file("lost.vcf.gz", format_vcf([("chr1", 66_100, "A", "C", ["0/1", "0/0"])]), "vcf.gz+tbi");
    cluster.add_dataset("lost", "a", "test", &["lost.vcf.gz"]).await.unwrap();
    fs::remove_file(site.directory.join("lost.vcf.gz")).unwrap();
    assert_eq!(expected[0].verdict, Verdict::Present);
    assert_eq!(annotate(&options, &[66_100]).await, [Annotation { is_partial: true, ..expected[0] }]);
}

#[tokio::test(flavor = "multi_thread")]
async fn sum_of_a_common_variant_is_kept_only_for_the_same_datasets() {
    let network = Network::start(&["query.hot_block_query_count=1000000"]).await;
    let (cluster, options) = (&network.cluster, AnnotationOptions { assembly: "test".into(), ..Default::default() });
    let update = SiteUpdate { resident: Some(Some(Resident::Counts)), ..SiteUpdate::default() };
    cluster.client.update_site("a", &update).await.unwrap();
    for (id, carrier_count, expected) in [("common", 30, 31), ("second", 25, 56), ("common", 20, 46)] {
        let format_snv = |position, calls: String| format!("chr1\t{position}\t.\tA\tC\t.\tPASS\t.\tGT{calls}\n");
        let failing_snv = format_snv(90_000, "\t0/1".repeat(carrier_count)).replace("PASS", "LowQual");
        let records = format_snv(80_000, "\t1/1".repeat(carrier_count)) + &failing_snv;
        network.register("a", id, &records, None, json!({"whole_genome": true})).await;
        wait_until("both sums are cached", async || {
            let hit_count = sum_worker_metric(cluster, "common_sum_hits_total").await;
            for (pass_only, expected) in [(false, [expected - 1, expected]), (true, [expected - 1, 1])] {
                let options = AnnotationOptions { pass_only, ..options.clone() };
                let batch =
                    fetch_batch(&cluster.client, &options, "chr1:80000:A:C\nchr1:90000:A:C\n".into()).await.unwrap();
                assert!(batch.rows.into_iter().map(|row| row.unwrap().carrier_count.unwrap()).eq(expected));
            }
            sum_worker_metric(cluster, "common_sum_hits_total").await == hit_count + 3
        })
        .await;
    }
}
