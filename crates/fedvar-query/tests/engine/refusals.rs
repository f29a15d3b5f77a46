//! Requests that get an error and no ID.

use serde_json::json;

use crate::answers::create_datasets;
use crate::cluster::Cluster;

#[tokio::test(start_paused = true)]
async fn invalid_request_is_refused_with_its_cause() {
    let cluster = Cluster::start(create_datasets()).await;
    for (mut request, expected_status, expected_code, expected_text) in [
        (json!({}), 400, "invalid_request", "exactly one"),
        (json!({"region": "chr1", "gene": "BRCA1"}), 400, "invalid_request", "\"gene\""),
        (json!({"region": "chr1", "feature": "exon"}), 400, "invalid_request", "feature"),
        (json!({"region": "chr1", "combine": "any"}), 400, "invalid_request", "combine"),
        (json!({"region": "chr1", "timeout_s": 0}), 400, "invalid_request", "timeout_s 0"),
        (json!({"region": "chr1", "limit": 100_001}), 400, "invalid_request", "limit 100001"),
        (json!({"region": "chr1", "sites": []}), 400, "invalid_request", "sites"),
        (json!({"region": "chr1:200-100"}), 400, "invalid_target", "region \"chr1:200-100\""),
        (json!({"variants": vec!["1:1:A:C"; 250_001]}), 413, "too_large", "250001"),
        (json!({"region": "chr1", "assembly": "mm10"}), 422, "unknown_assembly", "mm10"),
        (json!({"region": "chr1", "assembly": "GRCh37"}), 422, "no_coverage", "4 not consulted"),
        (json!({"region": "chr1", "sites": ["s9"]}), 422, "unknown_site", "s9"),
        (json!({"region": "chr1", "datasets": ["d9"]}), 422, "unknown_dataset", "d9"),
        (json!({"region": "chr1", "datasets": ["d4"]}), 422, "no_coverage", "chr1"),
        (json!({"regions": ["chr1", "chr3:1-5"]}), 422, "no_coverage", "chr3:1-5"),
        (json!({"variant": "NC_000001.10:g.100A>G"}), 422, "unknown_contig", "NC_000001.11"),
        (json!({"variant": "chr1:300000000:A:G"}), 422, "beyond_reference_end", "248956422"),
        (json!({"region": "chr1:300000000-300000001"}), 422, "beyond_reference_end", "248956422"),
        (json!({"variant": "rs334"}), 422, "unsupported_target", "rsID"),
        (json!({"gene": "BRCA1"}), 422, "no_annotation", "annotation_url"),
    ] {
        request["kind"] = "count".into();
        let error = cluster.try_query(request).await.unwrap_err();
        assert_eq!((error.get_http_status(), error.code), (expected_status, expected_code), "{error}");
        assert!(error.message.contains(expected_text), "{error}");
    }
    assert!(cluster.workers.lock().received_tasks.is_empty());
}
