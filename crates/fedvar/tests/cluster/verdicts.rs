//! Answers that must not be taken for "absent".

use std::fs;

use fedvar_cluster::ClusterOptions;
use serde_json::json;

use crate::harness::format_vcf;
use crate::http_fixture::start_with_two_sites;

#[tokio::test(flavor = "multi_thread")]
async fn dataset_keeps_its_rows_when_an_earlier_site_is_incomplete() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    fs::remove_file(sites[0].directory.join("one.vcf.gz")).unwrap();
    let query = json!({
        "kind": "records", "assembly": "test", "region": "chr1:90-110", "include_datasets": true, "dataset_limit": 5,
    });
    let document = json!(test.run_query(query).await.unwrap());
    assert_eq!(document["incomplete_sites"], json!(["s1"]));
    let dataset = &document["result"]["datasets"][0];
    assert_eq!(json!([dataset["id"], dataset["records"][0]["position"]]), json!(["d2", 100]));
}

#[tokio::test(flavor = "multi_thread")]
async fn combination_is_inconclusive_if_a_sites_only_file_lists_every_variant() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let records = [("chr1", 100, "A", "G", ["0/1", "0/0"]), ("chr1", 200, "A", "G", ["0/0", "0/1"])];
    sites[0].write_file("cohort", format_vcf(records), "vcf.gz+tbi");
    test.add_dataset("d1", "s1", "test", &["cohort"]).await.unwrap();
    let list_path = test.directory.path().join("variants.txt");
    fs::write(&list_path, "chr1:100:A:G\nchr1:200:A:G\n").unwrap();
    for (position, verdict, site_exists, exit_code) in [(300, "absent", Some(false), 0), (200, "inconclusive", None, 4)]
    {
        let header = "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n";
        let lines = [100, position].map(|position| format!("chr1\t{position}\t.\tA\tG\t.\tPASS\t.\n"));
        sites[1].write_file(verdict, header.to_owned() + &lines.concat(), "vcf.gz+tbi");
        test.add_dataset("listed", "s2", "test", &[verdict]).await.unwrap();
        let variants = ["chr1:100:A:G", "chr1:200:A:G"];
        let query = json!({"kind": "count", "assembly": "test", "variants": variants, "combine": "all"});
        let document = test.run_query(query).await.unwrap();
        assert_eq!(json!(document.result)["verdict"], verdict);
        assert_eq!(document.sites[1].exists, site_exists);
        let path = list_path.to_str().unwrap();
        let arguments = ["query", "count", "--assembly", "test", "--variants-file", path, "--combine", "all"];
        let (code, _, stderr) = test.run_command(&arguments).await;
        assert_eq!(code, exit_code, "{stderr}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn site_without_a_call_has_no_verdict() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    sites[0].write_file(
        "uncalled",
        format_vcf([("chr1", 100, "A", "G", ["./.", "./."]), ("chr1", 200, "A", "G", ["0/1", "0/0"])]),
        "vcf.gz+tbi",
    );
    test.add_dataset("d1", "s1", "test", &["uncalled"]).await.unwrap();
    let site = &test.get_admin_session(0).query_variant("count").await["sites"][0];
    assert_eq!(json!([site["state"], site["exists"]]), json!(["complete", null]));
}

#[tokio::test(flavor = "multi_thread")]
async fn uncounted_hit_is_printed_without_a_frequency() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let text = "##fileformat=VCFv4.2\n#CHROM POS ID REF ALT QUAL FILTER INFO\nchr1 777 . A G . PASS AC=50\n";
    sites[1].write_file("listed", text.replace(' ', "\t"), "vcf.gz+tbi");
    test.add_dataset("listed", "s2", "test", &["listed"]).await.unwrap();
    for kind in ["count", "records"] {
        let arguments = ["query", kind, "chr1:777:A:G", "--assembly", "test"];
        let (_, vcf, _) = test.run_command(&[&arguments[..], &["--format", "vcf"]].concat()).await;
        assert!(vcf.contains("VERDICT=present") && !vcf.contains(";AF="), "{vcf}");
        let (_, table, _) = test.run_command(&arguments).await;
        assert!(table.contains("present") && !table.contains(" frequency"), "{table}");
    }
}
