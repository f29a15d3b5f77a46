//! Rows that start before the queried region, beside a dataset with reference blocks.

use std::time::Duration;

use fedvar_cluster::ClusterOptions;
use fedvar_site::FaultKind;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite, format_vcf};
use crate::http_fixture::start_with_two_sites;

const SNV_LINE: &str = "chr1\t50100\t.\tA\tG\t.\tPASS\t.\tGT\t0/1\t0/0\n";

/// Returns a request for both sites, of which `s2` hangs and has `late_line`, and the rows of `s1`.
async fn start_with_hung_site(late_line: &str) -> (TestCluster, [TestSite; 2], Value, Value) {
    let options = ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() };
    let (test, sites) = start_with_two_sites(options).await;
    test.get_admin_session(0).fetch_document("PATCH /v1/sites/s1", json!({"cache_ttl_s": 0})).await;
    let header = format_vcf([]).replace("##FORMAT", "##INFO=<ID=END,Number=1,Type=Integer,Description=\"\">\n##FORMAT");
    for (name, line) in [
        ("blocks", "chr1\t1\t.\tA\t<NON_REF>\t.\t.\tEND=50099\tGT\t0/0\t0/0\n"),
        ("deletion", "chr1\t45000\t.\tA\t<DEL>\t.\tPASS\tEND=50050\tGT\t0/1\t0/0\n"),
    ] {
        let path = format!("{name}.vcf.gz");
        sites[0].write_file(
            &path,
            [&header.replace("A\tB", &format!("{name}1\t{name}2")), line, SNV_LINE].concat(),
            "vcf.gz+tbi",
        );
        test.add_dataset(name, "s1", "test", &[&path]).await.unwrap();
    }
    let mut request = json!({"kind": "records", "assembly": "test", "region": "chr1:50000-51000", "sites": ["s1"]});
    let expected_rows = test.fetch_result(request.clone()).await["records"].take();
    assert_eq!(expected_rows.as_array().unwrap().len(), 2);
    sites[1].write_file("late.vcf.gz", header + late_line + SNV_LINE, "vcf.gz+tbi");
    test.add_dataset("d2", "s2", "test", &["late.vcf.gz"]).await.unwrap();
    sites[1].server.set_fault(Some(FaultKind::Hang.into())).await;
    (request["sites"], request["timeout_s"]) = (json!(["s1", "s2"]), json!(10));
    (test, sites, request, expected_rows)
}

#[tokio::test(flavor = "multi_thread")]
async fn hung_site_leaves_time_for_rows_that_start_before_the_region() {
    let (test, _sites, request, expected_rows) = start_with_hung_site("").await;
    let document = json!(test.run_query(request).await.unwrap());
    assert_eq!((&document["incomplete_sites"], &document["result"]["records"]), (&json!(["s2"]), &expected_rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn site_keeps_its_whole_timeout_during_a_second_pass() {
    let (test, _sites, request, _) = start_with_hung_site("").await;
    let start_time = std::time::Instant::now();
    let document = json!(test.run_query(request).await.unwrap());
    assert!(start_time.elapsed() > Duration::from_secs(9), "{document}");
}

#[tokio::test(flavor = "multi_thread")]
async fn late_site_adds_a_row_that_starts_before_the_region() {
    let line = "chr1\t20000\t.\tA\t<DEL>\t.\tPASS\tEND=50060\tGT\t0/1\t0/0\n";
    let (test, sites, mut request, _) = start_with_hung_site(line).await;
    request["timeout_s"] = json!(100);
    let resume_site = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        sites[1].server.set_fault(None).await;
    };
    let (result, ()) = tokio::join!(test.fetch_result(request.clone()), resume_site);
    assert_eq!(result["records"].as_array().unwrap().len(), 3);
    assert_eq!(result["sample_count"], 8);
    assert_eq!(result["records"], test.fetch_result(request).await["records"]);
}
