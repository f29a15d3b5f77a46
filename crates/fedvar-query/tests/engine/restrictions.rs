//! A dataset discloses no more than its `max_detail` allows.

use std::time::Duration;

use fedvar_protocol::dataset::AnswerDetail;
use serde_json::json;

use crate::cluster::{ANSWER, Cluster, LONG_WAIT, Reaction, assert_includes};
use crate::model::{ModelDataset, Record};

#[tokio::test(start_paused = true)]
async fn dataset_that_allows_only_exists_names_and_counts_no_variant() {
    let mut restricted = ModelDataset::new(
        "restricted",
        "s1",
        vec![Record::parse("chr1:100:A:G", "111"), Record::parse("chr1:101:C:T", "110")],
    );
    restricted.dataset.max_detail = AnswerDetail::Exists;
    let open = ModelDataset::new("open", "s2", vec![Record::parse("chr1:100:A:G", "10")]);
    let slow = ModelDataset::new("slow", "s3", vec![Record::parse("chr1:900:A:G", "1")]);
    let cluster = Cluster::start(vec![restricted, open, slow]).await;
    cluster
        .set_reaction(|_, site, _| if site == "s3" { Reaction::AnswerAfter(Duration::from_secs(5)) } else { ANSWER });
    let expected = json!({"verdict": "inconclusive", "overlapping_variant_count": 1,
        "related_variants": [{"variant": "chr1:100:A:G", "carrier_count": 1}]});
    for kind in ["count", "exists"] {
        let id = cluster.start_query(json!({"kind": kind, "variant": "chr1:100:AC:GT"})).await;
        assert_includes(&cluster.get_document(&id, Duration::from_secs(1)).await, json!({"interim": expected}));
        assert_includes(&cluster.get_document(&id, LONG_WAIT).await["result"], expected.clone());
        let document = cluster.run_query(json!({"kind": kind, "variants": ["chr1:100:AC:GT"]})).await;
        assert_includes(&document["result"]["variants"][0], expected.clone());
    }
}
