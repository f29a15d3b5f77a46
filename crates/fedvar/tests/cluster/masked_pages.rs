//! What the cache keeps of a summary with withdrawn people, and that a further withdrawal uses none of it.

use std::fs;

use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::harness::{EXECUTABLE, TestCluster, format_vcf, run_script};
use crate::worker_cache::sum_worker_metric;

/// Returns the result, and whether the site was read.
async fn run_query(cluster: &TestCluster, kind: &str, target: &str) -> (Value, bool) {
    let document = cluster.run_query(json!({"kind": kind, "assembly": "test", "target": target})).await.unwrap();
    (json!(document.result), document.has_read_site)
}

#[tokio::test(flavor = "multi_thread")]
async fn masked_pages_answer_without_a_read_until_the_next_withdrawal() {
    let tuning = vec!["query.hot_block_query_count=1000000".into(), "worker.keeps_resident_keys=false".into()];
    let (workers, coordinators) = (Some(1.try_into().unwrap()), Some(1));
    let options = ClusterOptions { workers, coordinators, cache_mib: Some(64.0), tuning, ..Default::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let site = cluster.add_site("site", Behavior::default()).await;
    cluster.add_assembly("test", None).await;
    // The samples A, B and C in turn carry a variant at every hundredth position.
    let calls = [["0/0", "0/0\t0/1"], ["0/1", "0/0\t0/0"], ["0/0", "0/1\t0/0"]];
    let records = (1..=6000).map(|index| ("chr1", 100 * index, "A", "C", calls[index as usize % 3]));
    site.write_file("data.vcf.gz", format_vcf(records).replace("\tA\tB\n", "\tA\tB\tC\n"), "vcf.gz+tbi");
    let script =
        format!(r#"echo "$0" > files.tsv; "{EXECUTABLE}" summarize --manifest files.tsv --output summary --root ."#);
    run_script(&site.directory, &script, "data.vcf.gz");

    for (withdrawals, remaining_count) in [("A\tyes\n", 2), ("A\tyes\nB\tyes\n", 1)] {
        fs::write(site.directory.join("samples.tsv"), format!("sample\twithdrawn\n{withdrawals}")).unwrap();
        let request =
            json!({"site": "site", "assembly": "test", "summary_path": "summary", "samples_path": "samples.tsv"});
        cluster.client.register_dataset("lab", &serde_json::from_value(request).unwrap(), |_| {}).await.unwrap();
        let page_count = sum_worker_metric(&cluster, "masked_pages").await;
        for (start, is_first) in [(1, true), (301, false)] {
            let (result, has_read_site) = run_query(&cluster, "records", &format!("chr1:{start}-{}", 60_000)).await;
            let variant_count = remaining_count * if is_first { 200 } else { 199 };
            assert_eq!((&result["variant_count"], has_read_site), (&json!(variant_count), is_first), "{result}");
        }
        assert!(sum_worker_metric(&cluster, "masked_pages").await > page_count);
        for (position, carrier_count) in [(400, 0), (500, remaining_count - 1), (600, 1)] {
            let (result, has_read_site) = run_query(&cluster, "count", &format!("chr1:{position}:A:C")).await;
            let actual = (&result["carrier_count"], &result["sample_count"], has_read_site);
            assert_eq!(actual, (&json!(carrier_count), &json!(remaining_count), false), "{result}");
        }
        // Both edges of the second region are in the pages of the first.
        for (start, end, is_first) in [(90_001, 540_000, true), (90_002, 540_001, false)] {
            let (result, has_read_site) = run_query(&cluster, "count", &format!("chr1:{start}-{end}")).await;
            let actual = (&result["carrier_count"], &result["allele_count"], has_read_site);
            assert_eq!(actual, (&json!(remaining_count), &json!(1500 * remaining_count), is_first), "{result}");
        }
    }
}
