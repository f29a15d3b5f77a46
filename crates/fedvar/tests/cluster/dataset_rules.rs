//! The rules of registration that need more than the files of a rule case.

use std::fs;

use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::harness::{EXECUTABLE, TestCluster, TestSite, run_script, wait_until};
use crate::http_fixture::{NO_BODY, Session, build_dataset_body};
use crate::worker_cache::sum_worker_metric;

const PUT_DATASET: &str = "PUT /v1/datasets/lab?wait=100";

async fn start_cluster(coordinator_count: u16) -> (TestCluster, TestSite, Session) {
    start_tuned_cluster(coordinator_count, Vec::new()).await
}

async fn start_tuned_cluster(coordinator_count: u16, tuning: Vec<String>) -> (TestCluster, TestSite, Session) {
    let options =
        ClusterOptions { coordinators: Some(coordinator_count), workers: Some(1), tuning, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    cluster.add_assembly("test", None).await;
    let (site, admin) = (cluster.add_site("s1", Behavior::default()).await, cluster.get_admin_session(0));
    (cluster, site, admin)
}

/// Writes an indexed file. Each record is `CHROM POS REF ALT INFO` and one GT for each of `samples`.
fn write_records(site: &TestSite, path: &str, header: &str, samples: &str, records: &[impl AsRef<str>]) {
    let mut text = format!("##fileformat=VCFv4.2\n{header}#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT {samples}\n");
    for record in records {
        let fields: Vec<_> = record.as_ref().splitn(6, ' ').collect();
        let [contig, position, reference, alternate, info, calls] = fields[..] else { panic!("{fields:?}") };
        text += &format!("{contig} {position} . {reference} {alternate} . PASS {info} GT {calls}\n");
    }
    site.write_file(path, text.replace(' ', "\t"), "vcf.gz+tbi");
}

/// Writes the files `patient0`, `patient1` and so on, whose one sample has the file's name.
fn write_patients(site: &TestSite, count: usize) -> Vec<String> {
    let paths: Vec<_> = (0..count).map(|number| format!("patient{number}")).collect();
    paths.iter().for_each(|path| write_records(site, path, "", path, &["chr1 100 A G . 0/1"]));
    paths
}

/// Writes the file `chunks`, which has 19 gaps of equal length.
fn write_chunks(site: &TestSite) {
    let positions = (0..20).flat_map(|chunk| (1..=2000).map(move |offset| chunk * 100_000 + offset));
    let records: Vec<_> = positions.map(|position| format!("chr1 {position} C T . 0/1")).collect();
    write_records(site, "chunks", "", "first", &records);
}

fn summarize_files(site: &TestSite, paths: &str, options: &str) {
    fs::write(site.directory.join("files.tsv"), paths.replace(' ', "\n")).unwrap();
    run_script(
        &site.directory,
        &format!(r#""$0" summarize --manifest files.tsv --output summary {options}"#),
        EXECUTABLE,
    );
}

async fn count_target(cluster: &TestCluster, assembly: &str, target: &str) -> Value {
    let result = cluster.fetch_result(json!({"kind": "count", "assembly": assembly, "target": target})).await;
    json!([result["verdict"], result["carrier_count"], result["sample_count"]])
}

#[tokio::test(flavor = "multi_thread")]
async fn dataset_add_keeps_restrictions_and_people_unless_told_otherwise() {
    let (cluster, site, admin) = start_cluster(1).await;
    let paths = write_patients(&site, 11);
    fs::write(site.directory.join("panel.bed"), "chr1\t0\t500\n").unwrap();
    fs::write(site.directory.join("samples.csv"), "sample,withdrawn,sex\npatient0,yes,f\n").unwrap();
    let add_dataset = async |paths: &[String], options: &str| {
        let command = format!("dataset add lab --site s1 {} {options}", paths.join(" "));
        let (exit_code, _, stderr) = cluster.run_command(&command.split_whitespace().collect::<Vec<_>>()).await;
        let document = admin.fetch_document("GET /v1/datasets/lab", NO_BODY).await;
        let fields =
            ["groups", "max_detail", "targets_path", "variant_types", "samples_path", "queryable_columns", "name"];
        (exit_code, stderr, json!(fields.map(|field| &document[field])), document["sample_count"].clone())
    };
    let options = "--groups a --max-detail count --targets panel.bed --variant-types SNV --samples samples.csv \
                   --queryable-columns sex --name Lab";
    let restrictions = json!([["a"], "count", "panel.bed", ["SNV"], "samples.csv", ["sex"], "Lab"]);
    let resets = "--groups none --max-detail none --targets none --variant-types none --samples none --name none";
    let defaults = json!([[], "records", null, null, null, [], null]);
    for (file_count, options, expected_code, expected_text, expected_settings, expected_count) in [
        (11, options, 0, "Added 10 people and 11 files; removed 0 people", &restrictions, 10),
        (11, "", 0, "costs 10 reads", &restrictions, 10),
        (9, "", 1, "remove 2 of the dataset's 10 people", &restrictions, 10),
        (10, "", 0, "removed 1 person and 1 file", &restrictions, 9),
        (2, "--replace", 0, "removed 8 people and 8 files", &restrictions, 1),
        (2, resets, 0, "Withdrawn people: 1", &defaults, 1),
    ] {
        let (exit_code, stderr, settings, sample_count) = add_dataset(&paths[..file_count], options).await;
        assert!(exit_code == expected_code && stderr.contains(expected_text), "{options}: {stderr}");
        assert_eq!((&settings, sample_count), (expected_settings, json!(expected_count)), "{options}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn registering_again_costs_one_request_for_each_unchanged_object_and_keeps_the_gaps() {
    let (cluster, site, admin) = start_cluster(1).await;
    write_chunks(&site);
    write_patients(&site, 2);
    let body = build_dataset_body("s1", &["chunks", "patient0", "patient1"]);
    admin.fetch_document(PUT_DATASET, body.clone()).await;
    wait_until("the indexes are prefetched", async || sum_worker_metric(&cluster, "index_loads").await == 3).await;

    let read_count = site.server.get_counters().read_count;
    assert_eq!(admin.fetch_document(PUT_DATASET, body.clone()).await["cost"]["scanned_byte_count"], 0);
    assert_eq!(site.server.get_counters().read_count - read_count, 6);
    assert_eq!(count_target(&cluster, "test", "chr1:100:A:G").await, json!(["present", 2, 3]));
    assert_eq!(sum_worker_metric(&cluster, "index_loads").await, 3);

    write_records(&site, "patient1", "", "patient1", &["chr1 101 A <DEL> END=99000 1/1"]);
    let size = fs::metadata(site.directory.join("patient1")).unwrap().len();
    assert_eq!(admin.fetch_document(PUT_DATASET, body).await["cost"]["scanned_byte_count"], size);
    assert_eq!(count_target(&cluster, "test", "chr1:50000:A:T").await, json!(["absent", 0, 1]));
    for chunk in 1..20 {
        assert_eq!(
            count_target(&cluster, "test", &format!("chr1:{chunk}50000:A:T")).await,
            json!(["inconclusive", 0, 0])
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rejection_names_every_invalid_file_up_to_100() {
    let (_cluster, site, admin) = start_cluster(1).await;
    write_patients(&site, 4);
    run_script(&site.directory, "truncate -s -28 patient1; rm patient2.tbi; echo text > patient3.tbi", "");
    let (status, document) = admin
        .send_request(
            PUT_DATASET,
            build_dataset_body("s1", &["patient0", "patient1", "patient2", "patient3", "patient4"]),
        )
        .await;
    let is_named = [0, 1, 2, 3, 4].map(|number| document.to_string().contains(&format!("patient{number}")));
    assert_eq!((status, is_named), (422, [false, true, true, true, true]), "{document}");

    let paths: Vec<_> = (0..300).map(|number| format!("missing{number}")).collect();
    let body = build_dataset_body("s1", &paths.iter().map(String::as_str).collect::<Vec<_>>());
    assert_eq!(admin.send_request(PUT_DATASET, body).await.1.to_string().matches("missing").count(), 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn researcher_sees_no_path_in_the_reason_of_an_incomplete_site() {
    let (_cluster, site, admin) = start_cluster(1).await;
    write_patients(&site, 1);
    fs::write(site.directory.join("patients.csv"), "sample\npatient0\n").unwrap();
    let mut body = build_dataset_body("s1", &["patient0"]);
    body["samples_path"] = json!("patients.csv");
    admin.fetch_document(PUT_DATASET, body).await;
    fs::remove_file(site.directory.join("patient0")).unwrap();
    let researcher = admin.create_session(json!({"user": "alice"})).await;
    let document = researcher.query_variant("count").await;
    assert!(
        document["sites"][0]["reason"].to_string().contains("does not exist")
            && !document.to_string().contains("patient")
    );
    let route = format!("GET /v1/queries/{}", document["id"].as_str().unwrap());
    assert!(admin.fetch_document(&route, NO_BODY).await.to_string().contains("patient0"));
    let beacon_route =
        "GET /beacon/v2/g_variants?assemblyId=test&referenceName=1&start=99&referenceBases=A&alternateBases=G";
    let exports = ["tsv", "vcf", "json"].map(|format| format!("{route}/export?format={format}"));
    for route in
        exports.iter().map(String::as_str).chain([&route, beacon_route, "GET /v1/datasets/lab", "GET /v1/sites"])
    {
        let (_, response) = researcher.send_request(route, NO_BODY).await;
        assert!(!response.to_string().contains("patient"), "{route}: {response}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn request_that_names_a_person_is_not_stored_and_survives_its_coordinator() {
    let (cluster, site, _) = start_cluster(3).await;
    write_patients(&site, 2);
    let files = json!([{"path": "patient0", "person": "q7Zx9Kw2"}, {"path": "patient1", "sample_prefix": "q7Zx9Kw2"}]);
    let request = serde_json::from_value(json!({"site": "s1", "assembly": "test", "files": files})).unwrap();
    // The validation then outlasts the request's wait.
    site.server
        .set_behavior(Behavior { latency_median_ms: 4000.0, latency_p99_ms: 4000.0, ..Behavior::default() })
        .unwrap();
    let kill_coordinators = async {
        let is_committed = async || cluster.client.get_resource::<Value>("datasets", "lab").await.is_ok();
        wait_until("the registration is committed", is_committed).await;
        for node_index in 0..3 {
            cluster.cluster.kill_node(node_index).await;
            cluster.cluster.restart_node(node_index).unwrap();
        }
        site.server.set_behavior(Behavior::default()).unwrap();
    };
    let (document, ()) = tokio::join!(cluster.client.register_dataset("lab", &request, |_| {}), kill_coordinators);
    assert_eq!(document.unwrap().active.unwrap().sample_count, 2);
    let search_disks =
        |text| !run_script(cluster.directory.path(), r#"grep -rl "$0" cluster || true"#, text).is_empty();
    assert_eq!(["patient0", "q7Zx9Kw2"].map(search_disks), [true, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_removes_a_line_without_genotype_from_the_file_of_one_person() {
    let (cluster, site, admin) = start_cluster(1).await;
    write_patients(&site, 2);
    let text =
        [run_script(&site.directory, "zcat < $0", "patient0"), b"chr1\t200\t.\tC\tT\t.\tPASS\t.\tDP\t9\n".into()];
    site.write_file("patient0", text.concat(), "vcf.gz+tbi");
    summarize_files(&site, "patient0 patient1", "");
    fs::write(site.directory.join("samples.csv"), "sample,withdrawn\npatient0,yes\n").unwrap();
    fs::write(site.directory.join("consent.csv"), "sample,withdrawn\npatient0,no\n").unwrap();
    let summary_body = json!({"site": "s1", "assembly": "test", "summary_path": "summary"});
    for mut body in [build_dataset_body("s1", &["patient0", "patient1"]), summary_body] {
        for (samples_path, expected) in
            [(json!(null), json!(["present", null, 2])), (json!("samples.csv"), json!(["absent", 0, 1]))]
        {
            body["samples_path"] = samples_path;
            admin.fetch_document(PUT_DATASET, body.clone()).await;
            for target in ["chr1:200:C:T", "chr1:150-250"] {
                assert_eq!(count_target(&cluster, "test", target).await, expected, "{target} in {body}");
            }
        }
        // A withdrawal would outlast the removal.
        body["samples_path"] = json!("consent.csv");
        admin.fetch_document(PUT_DATASET, body).await;
        cluster.client.delete_resource("datasets", "lab").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sheet_withdraws_a_file_without_genotypes_and_limits_its_queryable_columns() {
    let (cluster, site, admin) = start_cluster(1).await;
    write_patients(&site, 2);
    write_records(&site, "structural", "", "patient0", &["chr1 5000 A <DEL> END=9000 ./."]);
    let rows: String = (1..=65).map(|number| format!("patient{number},,{number}\n")).collect();
    fs::write(site.directory.join("samples.csv"), format!("sample,withdrawn,birth\npatient0,1\n{rows}")).unwrap();
    fs::write(site.directory.join("consent.csv"), "sample,withdrawn\npatient0,no\n").unwrap();
    let mut body = build_dataset_body("s1", &["patient0", "patient1", "structural"]);
    for (samples_path, expected) in
        [(json!("samples.csv"), json!(["absent", 0, 1])), (json!("consent.csv"), json!(["present", null, 2]))]
    {
        body["samples_path"] = samples_path;
        admin.fetch_document(PUT_DATASET, body.clone()).await;
        assert_eq!(count_target(&cluster, "test", "chr1:6000-7000").await, expected);
    }
    body["samples_path"] = json!("samples.csv");
    for (column, expected_text) in [("birth", "65 values"), ("sample", "cannot be in"), ("sex", "lacks the column")] {
        body["queryable_columns"] = json!([column]);
        admin.assert_refusal(PUT_DATASET, body.clone(), 422, expected_text).await;
    }
    summarize_files(&site, "patient0 patient1 structural", "");
    let body = json!({"site": "s1", "assembly": "test", "summary_path": "summary", "samples_path": "samples.csv"});
    admin.assert_refusal(PUT_DATASET, body, 422, "does not genotype").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pseudoautosomal_records_of_y_move_to_x_whatever_unused_contigs_the_header_has() {
    let (cluster, site, admin) = start_cluster(1).await;
    cluster.add_assembly("GRCh37", None).await;
    let header = "##contig=<ID=chrM,length=16571>\n##contig=<ID=X,length=2147483647>\n";
    let records = [
        "X 70000 C T . 0/1 0/0",
        "X 9000000 C T . 0/0 0/0",
        "Y 20000 C T . 0/1 0/1",
        "Y 7000000 G A . 1 0",
        "Y 59035050 A <DEL> END=59075050 0/1 0/0",
    ];
    write_records(&site, "array", header, "first second", &records);
    let (exit_code, _, stderr) =
        cluster.run_command(&["summarize", site.directory.join("array").to_str().unwrap()]).await;
    assert_eq!(exit_code, 0, "{stderr}");
    for file in [json!({"path": "array"}), json!({"path": "array", "summary_path": "array.fvs"})] {
        admin
            .fetch_document(
                PUT_DATASET,
                json!({"site": "s1", "assembly": "GRCh37", "files": [file], "whole_genome": true}),
            )
            .await;
        for (target, expected) in [
            ("X:70000:C:T", json!(["present", 2, 2])),
            ("Y:20000:C:T", json!(["present", 2, 2])),
            ("X:20000:C:T", json!(["absent", 0, 2])),
            ("X:154972044-154972044", json!(["present", 1, 2])),
            ("X:154972045-154972045", json!(["absent", 0, 2])),
            ("X:7000000-7100000", json!(["absent", 0, 2])),
            ("Y:7000000:G:A", json!(["present", 1, 2])),
        ] {
            assert_eq!(count_target(&cluster, "GRCh37", target).await, expected, "{target} in {file}");
        }
        let result =
            cluster.fetch_result(json!({"kind": "records", "assembly": "GRCh37", "regions": ["X", "Y"]})).await;
        assert_eq!(result["variant_count"], 3, "{file}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn small_contigs_of_a_file_are_scanned_with_one_read() {
    let (cluster, site, admin) = start_cluster(1).await;
    let records: Vec<_> = (0..300).map(|number| format!("scaffold{number} 5 C T . 0/1")).collect();
    write_records(&site, "scaffolds", "", "first", &records);
    admin.fetch_document(PUT_DATASET, build_dataset_body("s1", &["scaffolds"])).await;
    assert!(site.server.get_counters().read_count < 20);
    assert_eq!(count_target(&cluster, "test", "scaffold299:5:C:T").await, json!(["present", 1, 1]));
}

#[tokio::test(flavor = "multi_thread")]
async fn targets_do_not_cover_a_contig_whose_records_are_ignored() {
    let (cluster, site, admin) = start_cluster(1).await;
    let reference_path = site.write_reference(&"A".repeat(100));
    let script = r"sed -i s/chr2/chrM/ reference.fa reference.fa.fai; printf 'chr1 0 99\nchrM 0 99\n' > panel.bed";
    run_script(&site.directory, script, "");
    cluster.add_assembly("example", Some(&reference_path)).await;
    write_records(&site, "fitting", "", "first", &["chrM 10 A G . 1"]);
    cluster.add_dataset("fitting", "s1", "example", &["fitting"]).await.unwrap();
    write_records(&site, "shifted", "", "second", &["chr1 10 A G . 0/1", "chrM 20 C T . 1", "chrM 30 C T . 1"]);
    summarize_files(&site, "shifted", "--reference reference.fa");
    for (field, path) in [("manifest_path", "files.tsv"), ("summary_path", "summary")] {
        let body = json!({"site": "s1", "assembly": "example", field: path, "targets_path": "panel.bed"});
        assert_eq!(admin.fetch_document(PUT_DATASET, body).await["ignored_contigs"], json!(["chrM"]));
        assert_eq!(count_target(&cluster, "example", "chrM:19:A:T").await, json!(["absent", 0, 1]), "{field}");
    }

    write_records(&site, "third", "", "third", &["chr1 10 A G . 0/1", "chrM 10 A G . 1"]);
    write_records(&site, "renamed", "", "fourth", &["Scaffold1 19 A T . 0/1"]);
    write_records(&site, "mixed", "", "fifth", &["Scaffold1 19 A T . 0/1", "chrM 10 A G . 1"]);
    summarize_files(&site, "third mixed", "--reference reference.fa");
    for (field, path) in [("manifest_path", "files.tsv"), ("summary_path", "summary")] {
        admin.fetch_document(PUT_DATASET, json!({"site": "s1", "assembly": "example", field: path})).await;
        assert_eq!(count_target(&cluster, "example", "chr1:19:A:T").await, json!(["absent", 0, 1]), "{field}");
    }
    for (paths, ignored_contigs, nuclear_count) in
        [("shifted third renamed", json!(["Scaffold1", "chrM"]), 2), ("third", json!([]), 1)]
    {
        summarize_files(&site, paths, "--reference reference.fa");
        let body = json!({"site": "s1", "assembly": "example", "summary_path": "summary"});
        assert_eq!(admin.fetch_document(PUT_DATASET, body).await["ignored_contigs"], ignored_contigs);
        assert_eq!(count_target(&cluster, "example", "chrM:19:A:T").await, json!(["absent", 0, 2]), "{paths}");
        assert_eq!(count_target(&cluster, "example", "chr1:19:A:T").await, json!(["absent", 0, nuclear_count]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_file_leaves_each_gap_that_it_filled() {
    let (cluster, site, admin) = start_cluster(1).await;
    write_chunks(&site);
    let records: Vec<_> = (1..400).map(|number| format!("chr1 {} C T . 0/1", number * 5000)).collect();
    write_records(&site, "uniform", "", "second", &records);
    admin.fetch_document(PUT_DATASET, build_dataset_body("s1", &["uniform", "chunks"])).await;
    assert_eq!(count_target(&cluster, "test", "chr1:150001:A:T").await, json!(["absent", 0, 1]));
    let document = admin.fetch_document(PUT_DATASET, build_dataset_body("s1", &["chunks"])).await;
    assert_eq!(document["cost"]["scanned_byte_count"], 0);
    for chunk in 1..19 {
        assert_eq!(count_target(&cluster, "test", &format!("chr1:{chunk}50001:A:T")).await[0], "inconclusive");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn file_is_scanned_again_only_if_the_gaps_depend_on_its_omitted_clusters() {
    let (cluster, site, admin) = start_cluster(1).await;
    // Each record is a cluster, and the last two files exceed the number that a registration stores unfiltered.
    let records: Vec<_> = (1..=14_000).map(|number| format!("chr1 {} C T . 0/1", number * 11_000)).collect();
    let paths = ["a", "b", "c", "d", "e", "f"];
    paths.iter().for_each(|path| write_records(&site, path, "", path, &records));
    for (first_index, expects_scan) in [(0, true), (3, false), (5, true)] {
        let document = admin.fetch_document(PUT_DATASET, build_dataset_body("s1", &paths[first_index..])).await;
        assert_eq!(document["cost"]["scanned_byte_count"] != 0, expects_scan, "{first_index}");
        assert_eq!(count_target(&cluster, "test", "chr1:70000001:A:T").await, json!(["absent", 0, 6 - first_index]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unchanged_file_is_checked_against_a_later_annotation() {
    let (_cluster, site, admin) = start_cluster(1).await;
    write_chunks(&site);
    let mut body = build_dataset_body("s1", &["chunks"]);
    body["whole_genome"] = json!(false);
    admin.fetch_document(PUT_DATASET, body.clone()).await;
    let path = site.directory.join("genes.gtf");
    fs::write(&path, "chr1\tx\texon\t1\t1500000\t.\t+\t.\tgene_id \"G\"; transcript_id \"T\"; gene_name \"G\";\n")
        .unwrap();
    let assembly = json!({"allow_missing_reference": true, "annotation_url": format!("file://{}", path.display())});
    admin.fetch_document("PUT /v1/assemblies/test", assembly).await;
    admin.assert_refusal(PUT_DATASET, body, 422, "seems to be a panel or an exome").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn registering_a_summary_again_costs_one_request_for_each_unchanged_object() {
    // A worker would load the resident keys in the background after each registration.
    let tuning = vec!["worker.keeps_resident_keys=false".into(), "storage.hedging=off".into()];
    let (cluster, site, admin) = start_tuned_cluster(1, tuning).await;
    write_patients(&site, 2);
    summarize_files(&site, "patient0", "");
    let mut body = json!({"site": "s1", "assembly": "test", "summary_path": "summary"});
    admin.fetch_document(PUT_DATASET, body.clone()).await;
    assert_eq!(count_target(&cluster, "test", "chr1:100:A:G").await, json!(["present", 1, 1]));
    for (path, expected_count) in [("summary", 2), ("summary/00000001.fvs", 1)] {
        body["summary_path"] = json!(path);
        let read_count = site.server.get_counters().read_count;
        admin.fetch_document(PUT_DATASET, body.clone()).await;
        assert_eq!(site.server.get_counters().read_count - read_count, expected_count, "{path}");
    }
    fs::remove_dir_all(site.directory.join("summary")).unwrap();
    summarize_files(&site, "patient0 patient1", "");
    admin.fetch_document(PUT_DATASET, body).await;
    assert_eq!(count_target(&cluster, "test", "chr1:100:A:G").await, json!(["present", 2, 2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn summarize_refuses_an_empty_index_of_records_and_a_partly_withdrawn_file_without_genotypes() {
    let (_cluster, site, admin) = start_cluster(1).await;
    write_patients(&site, 2);
    write_records(&site, "empty", "", "empty", &[""; 0]);
    fs::copy(site.directory.join("empty.tbi"), site.directory.join("patient1.tbi")).unwrap();
    write_records(&site, "structural", "", "other remaining", &["chr1 5000 A <DEL> END=9000 ./. ./."]);
    fs::write(site.directory.join("samples.csv"), "sample,withdrawn\nother,yes\n").unwrap();
    for (path, expected_text) in [("patient1", "rebuild it"), ("structural", "remove it from the manifest")] {
        summarize_files(&site, "patient0 empty structural", "");
        let script = format!(
            r#"echo {path} > files.tsv; ! "$0" summarize --manifest files.tsv -o summary --samples samples.csv 2>&1"#
        );
        let output = String::from_utf8(run_script(&site.directory, &script, EXECUTABLE)).unwrap();
        assert!(output.contains(expected_text), "{output}");
    }
    summarize_files(&site, "patient0", "--samples samples.csv");
    let body = json!({"site": "s1", "assembly": "test", "summary_path": "summary", "samples_path": "samples.csv"});
    assert_eq!(admin.fetch_document(PUT_DATASET, body).await["sample_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn summarize_needs_the_reference_only_to_read_a_file() {
    let (cluster, site, admin) = start_cluster(1).await;
    cluster.add_assembly("example", Some(&site.write_reference(&"A".repeat(200)))).await;
    write_patients(&site, 2);
    summarize_files(&site, "patient0 patient1", "--reference reference.fa");
    summarize_files(&site, "patient0 patient1", "--check");
    summarize_files(&site, "patient0", "");
    summarize_files(&site, "patient0 patient1", "2>&1 | grep 'pass it as --reference'");
    let body = json!({"site": "s1", "assembly": "example", "summary_path": "summary"});
    assert_eq!(admin.fetch_document(PUT_DATASET, body).await["sample_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn sheet_withdraws_a_name_that_ends_with_a_space() {
    let (cluster, site, admin) = start_cluster(1).await;
    write_patients(&site, 2);
    fs::write(site.directory.join("samples.csv"), "sample,withdrawn\nfirst ,yes\n").unwrap();
    let files = json!([{"path": "patient0", "person": "first "}, {"path": "patient1"}]);
    let body = json!({"site": "s1", "assembly": "test", "files": files, "samples_path": "samples.csv"});
    admin.fetch_document(PUT_DATASET, body).await;
    assert_eq!(count_target(&cluster, "test", "chr1:100:A:G").await, json!(["present", 1, 1]));
}
