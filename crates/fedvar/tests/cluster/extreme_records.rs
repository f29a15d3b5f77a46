//! One extreme record gives an answer, or affects only its own site.

use fedvar_cluster::ClusterOptions;
use itertools::Itertools;
use serde_json::{Value, json};

use crate::harness::format_vcf;
use crate::http_fixture::start_with_two_sites;

/// Registers `text` at site `s2`, and returns the document of a query of its contig or the registration's error.
async fn query_file(text: String, kind: &str) -> Result<Value, String> {
    let options = ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() };
    let (test, sites) = start_with_two_sites(options).await;
    sites[1].write_file("extreme.vcf.gz", text, "vcf.gz+tbi");
    test.add_dataset("d2", "s2", "test", &["extreme.vcf.gz"]).await.map_err(|error| error.to_string())?;
    Ok(json!(test.run_query(json!({"kind": kind, "assembly": "test", "region": "chr1"})).await.unwrap()))
}

#[tokio::test(flavor = "multi_thread")]
async fn allele_that_fits_no_row_chunk_makes_only_its_site_incomplete() {
    let text = format_vcf([("chr1", 200, "A", &*"AC".repeat(17 << 20), ["0/1", "0/0"])]);
    let document = query_file(text, "records").await.unwrap();
    assert_eq!((&document["incomplete_sites"], &document["result"]["variant_count"]), (&json!(["s2"]), &json!(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn record_with_a_distant_end_is_counted() {
    let text = format_vcf([]) + "chr1\t1000\t.\tA\t<DUP>\t.\tPASS\tEND=2.8e+14\tGT\t0/1\t0/1\n";
    let document = query_file(text, "count").await.unwrap();
    assert_eq!((&document["state"], &document["result"]["carrier_count"]), (&json!("complete"), &json!(3)));
}

#[tokio::test(flavor = "multi_thread")]
async fn alleles_times_copy_numbers_are_limited() {
    let names = (0..2000).map(|number| format!("\tP{number}")).join("");
    let alternates = (0..40_000).map(|number| format!("<DEL:{number}>")).join(",");
    let line = format!("chr1\t1000\t.\tA\t{alternates}\t.\tPASS\tEND=2000\tGT:CN{}\n", "\t./.:2".repeat(2002));
    let outcome = query_file(format_vcf([]).replace("A\tB", &format!("A\tB{names}")) + &line, "count").await;
    let message = outcome.map_or_else(|message| message, |document| document["sites"][1]["reason"].to_string());
    assert!(message.contains("alleles times copy numbers"), "{message}");
}
