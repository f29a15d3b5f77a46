//! The checks that keep a query's answer right and bounded.

use fedvar_cluster::ClusterOptions;
use fedvar_site::{Fault, FaultKind};
use serde_json::json;

use crate::harness::format_vcf;
use crate::http_fixture::start_with_two_sites;

fn create_options() -> ClusterOptions {
    ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn site_that_is_in_no_frequency_stays_incomplete() {
    let (test, sites) = start_with_two_sites(create_options()).await;
    test.get_admin_session(0).fetch_document("PATCH /v1/sites/s2", json!({"cache_ttl_s": 0})).await;
    test.add_dataset("d2", "s2", "test", &["two.vcf.gz"]).await.unwrap();
    // The frequency is 0.5 at `s1`, and 0.75 over both sites.
    let filter = json!({"max_carrier_frequency": 0.6});
    let request = json!({"kind": "count", "assembly": "test", "region": "chr1:1-200", "filter": filter});
    assert_eq!(test.fetch_result(request.clone()).await["carrier_count"], 0);
    sites[1].server.set_fault(Some(Fault { remaining_count: Some(1), ..FaultKind::NotFound.into() })).await;
    let document = json!(test.run_query(request).await.unwrap());
    assert_eq!((&document["incomplete_sites"], &document["result"]["carrier_count"]), (&json!(["s2"]), &json!(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn all_datasets_together_list_at_most_100_000_rows() {
    let (test, sites) = start_with_two_sites(create_options()).await;
    let text = format_vcf((1..=60_000).map(|position| ("chr1", position, "A", "G", ["0/1", "0/0"])));
    for (site, number) in sites.iter().zip(1..) {
        site.write_file("large.vcf.gz", &text, "vcf.gz+tbi");
        test.add_dataset(&format!("d{number}"), &format!("s{number}"), "test", &["large.vcf.gz"]).await.unwrap();
    }
    let request = json!({
        "kind": "records", "assembly": "test", "region": "chr1", "include_datasets": true, "dataset_limit": 60_000,
    });
    let datasets = test.run_query(request).await.unwrap().result.unwrap().datasets.unwrap();
    assert_eq!(datasets.iter().map(|dataset| dataset.records.len()).sum::<usize>(), 100_000);
    assert!(datasets.iter().all(|dataset| dataset.variant_count == Some(60_000)));
}
