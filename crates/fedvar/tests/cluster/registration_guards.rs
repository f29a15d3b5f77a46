//! The checks that keep a registration from activating other data than the steward's.

use std::fs;

use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite, format_vcf, wait_until};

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
