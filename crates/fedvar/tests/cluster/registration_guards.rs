//! The checks that keep a registration from activating other data than the steward's.

use std::fs;

use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::harness::{EXECUTABLE, TestCluster, TestSite, format_vcf, run_script, wait_until};

/// Site `s1` has `a.vcf.gz`, in which `A` carries `chr1:100:A:G` and `B` does not.
async fn start_with_site(behavior: Behavior) -> (TestCluster, TestSite) {
    let options = ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() };
    let test = TestCluster::start_with_options(options).await;
    test.add_assembly("test", None).await;
    let site = test.add_site("s1", behavior).await;
    site.write_file("a.vcf.gz", format_vcf([("chr1", 100, "A", "G", ["0/1", "0/0"])]), "vcf.gz+tbi");
    (test, site)
}

/// Registers dataset `d1`. The defaults of `fields` are site `s1` and assembly `test`.
async fn register_dataset(test: &TestCluster, fields: Value) -> Result<Value, String> {
    let mut body = json!({"site": "s1", "assembly": "test"});
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    let outcome = test.client.register_dataset("d1", &serde_json::from_value(body).unwrap(), |_| {}).await;
    outcome.map(|document| json!(document)).map_err(|error| error.to_string())
}

#[tokio::test(flavor = "multi_thread")]
async fn sheet_that_is_replaced_between_its_parts_is_not_spliced() {
    let behavior = Behavior { max_concurrent_reads: 1, latency_median_ms: 300.0, ..Behavior::default() };
    let (test, site) = start_with_site(behavior).await;
    let padding: String = (0..3_000).map(|index| format!("other{index}\tno\t{}\n", "x".repeat(1_000))).collect();
    let write_sheet = |first_row: &str, last_row: &str| {
        let text = format!("sample\twithdrawn\tnote\n{first_row}\tx\n{padding}{last_row}\tx\n");
        fs::write(site.directory.join("new"), text).unwrap();
        fs::rename(site.directory.join("new"), site.directory.join("samples.tsv")).unwrap();
    };
    // Both versions withdraw A. The start of the first with the end of the second does not.
    write_sheet("B\t0", "A\t1");
    let replace_sheet = async {
        wait_until("a part is read", async || site.server.get_counters().byte_count > 1 << 20).await;
        write_sheet("A\t1", "C\t0");
    };
    let body = json!({"files": [{"path": "a.vcf.gz"}], "samples_path": "samples.tsv"});
    let (outcome, ()) = tokio::join!(register_dataset(&test, body), replace_sheet);
    assert_eq!(outcome.unwrap()["withdrawn_count"], 1);
}

async fn assert_refusal(test: &TestCluster, fields: Value, expected: &str) {
    let message = register_dataset(test, fields).await.unwrap_err();
    assert!(message.contains(expected), "{message}");
}

/// Writes `records` as a file, and returns the fields that register its new dataset summary.
fn summarize_records(site: &TestSite, record: (&str, u64, &str, &str, [&str; 2]), options: &str) -> Value {
    site.write_file("b.vcf.gz", format_vcf([record]), "vcf.gz+tbi");
    let script =
        format!(r#"rm -rf out; echo b.vcf.gz > files; "$0" summarize --manifest files --output out {options}"#);
    run_script(&site.directory, &script, EXECUTABLE);
    json!({"summary_path": "out"})
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_removes_a_file_without_genotypes_or_is_refused() {
    let (test, site) = start_with_site(Behavior::default()).await;
    let mut summary_fields = summarize_records(&site, ("chr1", 200, "A", "G", ["./.", "./."]), "");
    summary_fields["samples_path"] = json!("sheet");
    let fields = json!({"files": [{"path": "a.vcf.gz", "sample_prefix": "other"}, {"path": "b.vcf.gz"}], "samples_path": "sheet"});
    let write_sheet =
        |rows: &str| fs::write(site.directory.join("sheet"), format!("sample,withdrawn\n{rows}")).unwrap();
    write_sheet("A,no\nC,yes");
    assert_refusal(&test, fields.clone(), "line 3 is not in the dataset").await;
    write_sheet("A,yes");
    assert_refusal(&test, fields.clone(), "no genotypes that show whose").await;
    assert_refusal(&test, summary_fields, "caller does not genotype").await;
    for (rows, expected) in [("A,yes\nB,yes", "absent"), ("A,no\nB,no", "present")] {
        write_sheet(rows);
        register_dataset(&test, fields.clone()).await.unwrap();
        let result = test.fetch_result(json!({"kind": "exists", "assembly": "test", "variant": "chr1:200:A:G"})).await;
        assert_eq!(result["verdict"], expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn path_that_a_manifest_repeats_is_refused() {
    let (test, site) = start_with_site(Behavior::default()).await;
    fs::write(site.directory.join("files"), "path\tperson\na.vcf.gz\tX\na.vcf.gz\tY\n").unwrap();
    assert_refusal(&test, json!({"manifest_path": "files"}), "twice").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn summary_that_was_not_made_for_the_assembly_is_refused() {
    let (test, site) = start_with_site(Behavior::default()).await;
    test.add_assembly("GRCh37", None).await;
    test.add_assembly("aligned", Some(&site.write_reference(&"A".repeat(20_000)))).await;
    for (contig, assembly, expected) in [
        ("chr1", "aligned", "not made for the reference"),
        ("23", "test", "contig 23 as X"),
        ("Y", "GRCh37", "pseudoautosomal"),
    ] {
        let mut fields = summarize_records(&site, (contig, 15_000, "A", "G", ["0/1", "0/0"]), "");
        fields["assembly"] = json!(assembly);
        assert_refusal(&test, fields, expected).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn summary_moves_pseudoautosomal_records_to_x() {
    let (test, site) = start_with_site(Behavior::default()).await;
    // `fedvar summarize` recognizes GRCh37 by the length of X.
    let (x_length, y_length, path) = (155_270_560, 20_000, site.directory.join("xy.fa"));
    fs::write(&path, format!(">Y\n{}\n>X\n{}\n", "A".repeat(y_length), "A".repeat(x_length))).unwrap();
    let format_line = |(name, length, offset)| format!("{name}\t{length}\t{offset}\t{length}\t{}\n", length + 1);
    fs::write(
        path.with_added_extension("fai"),
        [("Y", y_length, 3), ("X", x_length, y_length + 7)].map(format_line).concat(),
    )
    .unwrap();
    test.add_assembly("GRCh37", Some(&path)).await;
    let mut fields = summarize_records(&site, ("Y", 15_000, "A", "G", ["0/1", "0/0"]), "--reference xy.fa");
    (fields["assembly"], fields["whole_genome"]) = (json!("GRCh37"), json!(true));
    register_dataset(&test, fields).await.unwrap();
    let result = test.fetch_result(json!({"kind": "count", "assembly": "GRCh37", "variant": "X:65000:A:G"})).await;
    assert_eq!(result["carrier_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn change_of_the_catalog_during_validation_is_a_conflict() {
    let (test, site) = start_with_site(Behavior::default()).await;
    let admin = test.get_admin_session(0);
    let reference_url = format!("file://{}", site.write_reference(&"A".repeat(200)).display());
    let restricted = json!({"site": "s1", "assembly": "test", "files": [{"path": "a.vcf.gz"}], "groups": ["g1"]});
    fs::write(site.directory.join("files"), format!("# {}\na.vcf.gz", "x".repeat(1 << 20))).unwrap();
    for (route, change, expected) in [
        ("PUT /v1/assemblies/test", json!({"reference_url": reference_url}), "reference changed during validation"),
        ("PUT /v1/datasets/d1?wait=60", restricted, "settings or sample sheet changed during validation"),
    ] {
        // The manifest takes minutes to read until the change is committed.
        site.server.set_behavior(Behavior { bandwidth_mbit_s: Some(0.1), ..Behavior::default() }).unwrap();
        site.server.reset_counters();
        let change_catalog = async {
            wait_until("the manifest is being read", async || site.server.get_counters().read_count > 1).await;
            admin.fetch_document(route, change).await;
            site.server.set_behavior(Behavior::default()).unwrap();
        };
        let body = json!({"site": "s1", "assembly": "test", "manifest_path": "files"});
        tokio::join!(admin.assert_refusal("PUT /v1/datasets/d1?wait=60", body, 409, expected), change_catalog);
    }
}
