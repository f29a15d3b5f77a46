//! Blocks that are larger than a worker's first read allows for.

use fedvar_site::Behavior;
use serde_json::json;

use crate::harness::{TestCluster, format_vcf, run_script};

#[tokio::test(flavor = "multi_thread")]
async fn file_with_uncompressed_blocks_is_counted_exactly() {
    let cluster = TestCluster::start().await;
    let site = cluster.add_site("site", Behavior::default()).await;
    cluster.add_assembly("test", None).await;
    let text = format_vcf((1..=20_000).map(|index| ("chr1", 10 * index, "A", "C", ["0/1", "0/0"])));
    std::fs::write(site.directory.join("input"), text).unwrap();
    run_script(&site.directory, r#"bgzip -l 0 -c input > "$0"; tabix -p vcf "$0""#, "data");
    cluster.add_dataset("dataset", "site", "test", &["data"]).await.unwrap();
    for end in [15_000, 48_000, 130_000] {
        let query = json!({"kind": "count", "assembly": "test", "region": format!("chr1:{}-{end}", end - 999)});
        assert_eq!(cluster.fetch_result(query).await["allele_count"], 100);
    }
}
