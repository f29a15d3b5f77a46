//! Rows that start before the queried region, beside a dataset with reference blocks.

use fedvar_cluster::ClusterOptions;
use fedvar_site::FaultKind;
use serde_json::json;

use crate::harness::format_vcf;
use crate::http_fixture::start_with_two_sites;

#[tokio::test(flavor = "multi_thread")]
async fn hung_site_leaves_time_for_rows_that_start_before_the_region() {
    let options = ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() };
    let (test, sites) = start_with_two_sites(options).await;
    test.get_admin_session(0).fetch_document("PATCH /v1/sites/s1", json!({"cache_ttl_s": 0})).await;
    let header = format_vcf([]).replace("##FORMAT", "##INFO=<ID=END,Number=1,Type=Integer,Description=\"\">\n##FORMAT");
    let snv = "chr1\t50100\t.\tA\tG\t.\tPASS\t.\tGT\t0/1\t0/0\n";
    for (name, line) in [
        ("blocks", "chr1\t1\t.\tA\t<NON_REF>\t.\t.\tEND=50099\tGT\t0/0\t0/0\n"),
        ("deletion", "chr1\t45000\t.\tA\t<DEL>\t.\tPASS\tEND=50050\tGT\t0/1\t0/0\n"),
    ] {
        let path = format!("{name}.vcf.gz");
        sites[0].write_file(
            &path,
            [&header.replace("A\tB", &format!("{name}1\t{name}2")), line, snv].concat(),
            "vcf.gz+tbi",
        );
        test.add_dataset(name, "s1", "test", &[&path]).await.unwrap();
    }
    let mut request = json!({"kind": "records", "assembly": "test", "region": "chr1:50000-51000", "sites": ["s1"]});
    let expected_rows = test.fetch_result(request.clone()).await["records"].take();
    assert_eq!(expected_rows.as_array().unwrap().len(), 2);
    sites[1].write_file("late.vcf.gz", header + snv, "vcf.gz+tbi");
    test.add_dataset("d2", "s2", "test", &["late.vcf.gz"]).await.unwrap();
    sites[1].server.set_fault(Some(FaultKind::Hang.into())).await;
    (request["sites"], request["timeout_s"]) = (json!(["s1", "s2"]), json!(10));
    let document = json!(test.run_query(request).await.unwrap());
    assert_eq!((&document["incomplete_sites"], &document["result"]["records"]), (&json!(["s2"]), &expected_rows));
}
