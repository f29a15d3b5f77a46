//! Indels that a file writes further from their normalized position than the default margin.

use std::fs;

use fedvar_site::Behavior;
use serde_json::json;

use crate::harness::{TestCluster, format_vcf, run_script};

#[tokio::test(flavor = "multi_thread")]
async fn region_finds_a_deletion_at_the_far_end_of_a_tandem_repeat() {
    let cluster = TestCluster::start().await;
    let site = cluster.add_site("site", Behavior::default()).await;
    let sequence = format!("{}{}C", "A".repeat(200_000), "GT".repeat(20_000));
    let (reference_path, length) = (site.directory.join("reference.fa"), sequence.len());
    fs::write(&reference_path, format!(">chr1\n{sequence}\n")).unwrap();
    fs::write(site.directory.join("reference.fa.fai"), format!("chr1\t{length}\t6\t{length}\t{}\n", length + 1))
        .unwrap();
    cluster.add_assembly("test", Some(&reference_path)).await;
    // The SNVs make the file exceed 4 MiB, so that registration does not measure its largest shift.
    let snvs = (1..=150_000).map(|position| ("chr1", position, "A", "C", ["0/1", "0/0"]));
    let text = format_vcf(snvs.chain([("chr1", 239_998, "TGT", "T", ["0/1", "1/1"])]));
    fs::write(site.directory.join("input"), text).unwrap();
    run_script(&site.directory, r#"bgzip -l 0 -c input > "$0"; tabix -p vcf "$0""#, "data");
    cluster.add_dataset("dataset", "site", "test", &["data"]).await.unwrap();
    let query = json!({"kind": "count", "assembly": "test", "region": "chr1:199990-200001"});
    assert_eq!(cluster.fetch_result(query).await["allele_count"], 3);
}
