//! Datasets of another assembly, together with other features of a query.

use std::fs;

use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use serde_json::json;

use crate::harness::{TestCluster, format_vcf};

#[tokio::test(flavor = "multi_thread")]
async fn partly_lifted_dataset_that_is_unconsulted_is_in_no_frequency() {
    let options = ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() };
    let test = TestCluster::start_with_options(options).await;
    let site = test.add_site("s1", Behavior::default()).await;
    let (reference_path, chain_path) = (site.write_reference(&"A".repeat(200)), site.directory.join("chain"));
    fs::write(&chain_path, "chain 1 chr1 200 + 0 100 chr1 200 + 0 100 1\n100\n").unwrap();
    test.add_assembly("old", Some(&reference_path)).await;
    let [reference_url, chain_url] = [reference_path, chain_path].map(|path| format!("file://{}", path.display()));
    let body = json!({"reference_url": reference_url, "chain_urls": {"old": chain_url}});
    test.get_admin_session(0).fetch_document("PUT /v1/assemblies/new", body).await;
    for (assembly, calls) in [("new", ["0/1", "0/0"]), ("old", ["0/1", "0/1"])] {
        let path = format!("{assembly}.vcf.gz");
        site.write_file(&path, format_vcf([50, 150].map(|position| ("chr1", position, "A", "G", calls))), "vcf.gz+tbi");
        test.add_dataset(assembly, "s1", assembly, &[&path]).await.unwrap();
    }
    let body = json!({
        "kind": "count", "assembly": "new", "variants": ["chr1:50:A:G", "chr1:150:A:G"], "combine": "all",
        "filter": {"max_carrier_frequency": 0.5},
    });
    let result = test.fetch_result(body).await;
    assert_eq!((&result["unconsulted_datasets"][0]["id"], &result["carrier_count"]), (&json!("old"), &json!(1)));
}
