//! A coordinator's hot blocks give the workers' answers, and never a stale one.

use std::fmt::Write;

use fedvar_api::admin::SiteUpdate;
use fedvar_client::{Method, Request};
use fedvar_cluster::{ClusterOptions, Role};
use fedvar_site::Behavior;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite, format_vcf, wait_until};

/// The records surround the boundary between the first two blocks.
const POSITIONS: std::ops::Range<u64> = 32_600..32_950;

async fn start_cluster() -> (TestCluster, [TestSite; 2]) {
    let tuning = vec!["query.hot_block_query_count=1".into()];
    let options = ClusterOptions { workers: Some(1), coordinators: Some(1), tuning, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    cluster.add_assembly("test", None).await;
    let sites = [cluster.add_site("a", Behavior::default()).await, cluster.add_site("b", Behavior::default()).await];
    (cluster, sites)
}

async fn read_metric(cluster: &TestCluster, name: &str) -> u64 {
    let text = cluster.client.fetch_bytes(&Request::new(Method::GET, &["metrics"])).await.unwrap();
    let mut lines = str::from_utf8(&text).unwrap().lines();
    let line = lines.find(|line| !line.starts_with('#') && line.contains(name)).unwrap();
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

async fn register_dataset(cluster: &TestCluster, id: &str, site: &str, paths: &[&str], mut fields: Value) {
    (fields["site"], fields["assembly"]) = (json!(site), json!("test"));
    fields["whole_genome"] = json!(fields.get("targets_path").is_none());
    fields["files"] = paths.iter().map(|path| json!({"path": path})).collect();
    cluster.client.register_dataset(id, &serde_json::from_value(fields).unwrap(), |_| {}).await.unwrap();
}

async fn update_site(cluster: &TestCluster, id: &str, fields: Value) {
    cluster.client.update_site(id, &serde_json::from_value::<SiteUpdate>(fields).unwrap()).await.unwrap();
}

/// Returns the parts of the document that describe the data, and whether hot blocks alone answered.
async fn run_query(cluster: &TestCluster, request: &Value) -> (Value, bool) {
    let earlier_count = read_metric(cluster, "hot_block_answers").await;
    let document = json!(cluster.run_query(request.clone()).await.unwrap());
    let mut answer = json!({"state": document["state"], "result": document["result"], "sites": document["sites"]});
    for site in answer["sites"].as_array_mut().unwrap() {
        site.as_object_mut().unwrap().remove("data_age_s");
    }
    (answer, read_metric(cluster, "hot_block_answers").await > earlier_count)
}

async fn wait_until_hot(cluster: &TestCluster, request: &Value) {
    wait_until("hot blocks answer the query", async || run_query(cluster, request).await.1).await;
}

fn draw_alleles(random: &mut ChaCha8Rng) -> (&'static str, &'static str) {
    [("A", "C"), ("A", "G"), ("A", "C"), ("A", "AT"), ("ACGTACGTAC", "A"), ("AA", "CG")][random.random_range(0..6)]
}

/// A file with `has_blocks` is a gVCF.
fn draw_file(random: &mut ChaCha8Rng, sample_names: &[&str], has_blocks: bool) -> String {
    let mut text =
        String::from("##fileformat=VCFv4.2\n##contig=<ID=chr1>\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO");
    text.extend(sample_names.first().map(|_| format!("\tFORMAT\t{}", sample_names.join("\t"))));
    let mut position = POSITIONS.start;
    while position < POSITIONS.end {
        let (step, is_block) = (random.random_range(1..40), has_blocks && random.random_bool(0.5));
        let ((reference, alternate), info) = match random.random_range(0..20) {
            _ if is_block => (("A", "<NON_REF>"), format!("END={}", position + step - 1)),
            0 => (("A", "<DEL>"), format!("END={}", position + random.random_range(60..150))),
            _ => (draw_alleles(random), ".".into()),
        };
        let filter = if random.random_bool(0.2) { "LowQual" } else { "PASS" };
        write!(text, "\nchr1\t{position}\t.\t{reference}\t{alternate}\t.\t{filter}\t{info}").unwrap();
        text.extend(sample_names.first().map(|_| "\tGT"));
        for _ in sample_names {
            text += ["\t0/0", "\t./.", "\t0/0", "\t0/1", "\t1/1"][random.random_range(0..if is_block { 3 } else { 5 })];
        }
        position += step;
    }
    text + "\n"
}

fn draw_request(random: &mut ChaCha8Rng) -> Value {
    let (kind, position) = (["exists", "count", "records"][random.random_range(0..3)], random.random_range(POSITIONS));
    let mut request =
        json!({"kind": kind, "assembly": "test", "pass_only": random.random_bool(0.3), "include_datasets": true});
    if random.random_bool(0.5) {
        let (reference, alternate) = draw_alleles(random);
        request["variant"] = json!(format!("chr1:{position}:{reference}:{alternate}"));
    } else {
        let (start, length) = (position + random.random_range(0..200), 1 << random.random_range(0..9));
        request["region"] = json!(format!("chr1:{start}-{}", start + length));
    }
    if random.random_bool(0.4) {
        let ids = ["cohort", "gvcfs", "panel", "annotations", "restricted"].into_iter();
        request["datasets"] = ids.filter(|&id| id == "panel" || random.random_bool(0.4)).collect();
    }
    request
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_answers_equal_those_of_the_workers() {
    let ((cluster, [first_site, second_site]), mut random) = (start_cluster().await, ChaCha8Rng::seed_from_u64(1));
    first_site.write_file("cohort", draw_file(&mut random, &["A", "B", "C"], false), "vcf.gz+tbi");
    first_site.write_file("annotations", draw_file(&mut random, &[], false), "vcf.gz+tbi");
    for (name, has_blocks) in [("D", true), ("E", true), ("F", false), ("G", false), ("H", false)] {
        second_site.write_file(name, draw_file(&mut random, &[name], has_blocks), "vcf.gz+tbi");
    }
    std::fs::write(second_site.directory.join("bed"), "chr1\t32650\t32700\nchr1\t32750\t32800\nchr1\t32860\t32870\n")
        .unwrap();
    register_dataset(&cluster, "cohort", "a", &["cohort"], json!({})).await;
    register_dataset(&cluster, "annotations", "a", &["annotations"], json!({})).await;
    register_dataset(&cluster, "gvcfs", "b", &["D", "E"], json!({})).await;
    register_dataset(&cluster, "panel", "b", &["F", "G"], json!({"targets_path": "bed"})).await;
    let requests: Vec<_> = (0..400).map(|_| draw_request(&mut random)).collect();
    for max_detail in ["records", "exists"] {
        register_dataset(&cluster, "restricted", "b", &["H"], json!({"max_detail": max_detail})).await;
        let mut expected_answers = Vec::new();
        for id in ["a", "b"] {
            update_site(&cluster, id, json!({"cache_ttl_s": 0})).await;
        }
        for request in &requests {
            let (answer, is_hot) = run_query(&cluster, request).await;
            assert!(!is_hot);
            expected_answers.push(answer);
        }
        for id in ["a", "b"] {
            update_site(&cluster, id, json!({"cache_ttl_s": 300})).await;
        }
        for (position, pass_only) in [(100, false), (100, true), (40_000, false), (40_000, true)] {
            let mut request = json!({"kind": "count", "assembly": "test", "pass_only": pass_only});
            request["variant"] = json!(format!("chr1:{position}:A:C"));
            run_query(&cluster, &request).await;
            request["sites"] = json!(["a"]);
            wait_until_hot(&cluster, &request).await;
        }
        let mut hot_count = 0;
        for (request, expected) in requests.iter().zip(expected_answers) {
            let (answer, is_hot) = run_query(&cluster, request).await;
            assert!(answer == expected, "{request}: the answer is\n{answer}, expected\n{expected}");
            hot_count += usize::from(is_hot);
        }
        assert!(hot_count >= if max_detail == "records" { 150 } else { 30 }, "{hot_count} hot answers");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_leaves_a_stale_answer() {
    let (cluster, [first_site, second_site]) = start_cluster().await;
    let write_calls = |site: &TestSite, name, calls| {
        site.write_file(
            name,
            format_vcf([("chr1", 100, "A", "C", calls), ("chr1", 90_000, "A", "C", calls)]),
            "vcf.gz+tbi",
        );
    };
    let request = &json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:C"});
    let check_carriers = async |expected: u64| {
        assert_eq!(cluster.fetch_result(request.clone()).await["carrier_count"], expected);
        wait_until_hot(&cluster, request).await;
        assert_eq!(cluster.fetch_result(request.clone()).await["carrier_count"], expected);
    };
    let is_partial = async || run_query(&cluster, request).await.0["state"] == "partial";
    write_calls(&first_site, "none", ["0/0", "0/0"]);
    write_calls(&second_site, "one", ["0/1", "0/0"]);
    write_calls(&second_site, "two", ["0/1", "0/1"]);
    std::fs::write(second_site.directory.join("sheet"), "sample\twithdrawn\nA\tyes\n").unwrap();
    std::fs::write(second_site.directory.join("consent"), "sample\twithdrawn\nA\tno\n").unwrap();
    register_dataset(&cluster, "first", "a", &["none"], json!({})).await;
    check_carriers(0).await;
    for (path, fields, expected) in [
        ("one", json!({}), 1),
        ("two", json!({}), 2),
        ("two", json!({"samples_path": "sheet"}), 1),
        ("two", json!({"samples_path": "consent", "groups": ["others"]}), 0),
        ("two", json!({"groups": null}), 2),
    ] {
        register_dataset(&cluster, "second", "b", &[path], fields).await;
        check_carriers(expected).await;
    }

    update_site(&cluster, "b", json!({"paused": true})).await;
    assert_eq!(read_metric(&cluster, "hot_block_bytes").await, 0);
    assert!(is_partial().await);
    // This block lacks the paused site.
    wait_until("a block is loaded", async || is_partial().await && read_metric(&cluster, "hot_block_bytes").await > 0)
        .await;
    assert!(is_partial().await);
    update_site(&cluster, "b", json!({"paused": false})).await;
    check_carriers(2).await;

    let coordinator_index = cluster.cluster.get_node_indexes(Role::Coordinator)[0];
    cluster.cluster.kill_node(coordinator_index).await;
    cluster.cluster.restart_node(coordinator_index).unwrap();
    check_carriers(2).await;

    update_site(&cluster, "b", json!({"cache_ttl_s": 3})).await;
    check_carriers(2).await;
    write_calls(&second_site, "two", ["0/0", "./."]);
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert!(is_partial().await);

    register_dataset(&cluster, "second", "b", &["one"], json!({})).await;
    check_carriers(1).await;
    cluster.client.delete_resource("datasets", "second").await.unwrap();
    assert_eq!(read_metric(&cluster, "hot_block_bytes").await, 0);
    check_carriers(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn registration_loads_only_its_own_dataset() {
    let ((cluster, [first_site, second_site]), mut random) = (start_cluster().await, ChaCha8Rng::seed_from_u64(2));
    first_site.write_file("kept", draw_file(&mut random, &["A", "B"], true), "vcf.gz+tbi");
    register_dataset(&cluster, "kept", "a", &["kept"], json!({})).await;
    let request = &json!({"kind": "records", "assembly": "test", "region": "chr1:32600-32700"});
    let kept_request = &json!({"kind": "records", "assembly": "test", "region": "chr1:32600-32700", "sites": ["a"]});
    wait_until_hot(&cluster, request).await;
    for name in ["first", "second", "third"] {
        second_site.write_file(name, draw_file(&mut random, &["C", "D", "E"], false), "vcf.gz+tbi");
        register_dataset(&cluster, "replaced", "b", &[name], json!({})).await;
        assert!(run_query(&cluster, kept_request).await.1, "the other dataset's part stays");
        wait_until_hot(&cluster, request).await;
        // A filter that keeps every variant sends the query to the workers.
        let mut cold_request = request.clone();
        cold_request["filter"] = json!({"min_position": 1});
        let [(hot, _), (cold, is_hot)] = [run_query(&cluster, request).await, run_query(&cluster, &cold_request).await];
        assert_eq!((&hot["result"]["records"], is_hot), (&cold["result"]["records"], false));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn file_change_that_a_worker_finds_removes_the_blocks_of_its_dataset() {
    let (cluster, [site, _]) = start_cluster().await;
    let write_calls = |calls| {
        site.write_file(
            "data",
            format_vcf([("chr1", 100, "A", "C", calls), ("chr2", 100, "A", "C", calls)]),
            "vcf.gz+tbi",
        )
    };
    let [hot_request, cold_request] = ["chr1", "chr2"]
        .map(|contig| json!({"kind": "count", "assembly": "test", "variant": format!("{contig}:100:A:C")}));
    write_calls(["0/0", "0/0"]);
    register_dataset(&cluster, "first", "a", &["data"], json!({})).await;
    wait_until_hot(&cluster, &hot_request).await;
    write_calls(["0/1", "1/1"]);
    for request in [cold_request, hot_request] {
        assert_eq!(run_query(&cluster, &request).await.0["state"], "partial", "{request}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn trusted_index_is_uncounted_also_in_a_hot_region() {
    let (cluster, sites) = start_cluster().await;
    for (site, (name, site_id)) in sites.iter().zip([("trusted", "a"), ("verified", "b")]) {
        site.write_file(name, format_vcf([("chr1", 100, "A", "G", ["0/1", "0/0"])]), "vcf.gz+tbi");
        register_dataset(&cluster, name, site_id, &[name], json!({"trust_index": name == "trusted"})).await;
    }
    let request = json!({"kind": "records", "assembly": "test", "region": "chr1:1-200"});
    wait_until("a block is loaded", async || {
        let is_loaded = read_metric(&cluster, "hot_block_bytes").await > 0;
        let result = cluster.fetch_result(request.clone()).await;
        assert_eq!(result["uncounted_datasets"], json!(["trusted"]));
        assert_eq!(result["records"][0]["carrier_count"], 1);
        is_loaded
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_block_keeps_a_region_without_calls_inconclusive() {
    let (cluster, [site, _]) = start_cluster().await;
    let records = [(100, "G", "0/1"), (500, ".", "./."), (501, ".", "./.")];
    let records = records.map(|(position, alternate, call)| ("chr1", position, "A", alternate, [call; 2]));
    site.write_file("data", format_vcf(records), "vcf.gz+tbi");
    register_dataset(&cluster, "first", "a", &["data"], json!({})).await;
    let create_request = |region| json!({"kind": "count", "assembly": "test", "region": region});
    wait_until_hot(&cluster, &create_request("chr1:600-700")).await;
    assert_eq!(cluster.fetch_result(create_request("chr1:500-501")).await["verdict"], "inconclusive");
}
