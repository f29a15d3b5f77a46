//! A dataset discloses no more than its `max_detail` allows.

use std::time::Duration;

use bytes::Bytes;
use fedvar_protocol::codec;
use fedvar_protocol::dataset::AnswerDetail;
use fedvar_results::{Outcome, Submission};
use serde_json::{Value, json};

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
    let open = ModelDataset::new("open", "s2", vec![Record::parse("chr1:100:ACG:GTA", "10")]);
    let slow = ModelDataset::new("slow", "s3", vec![Record::parse("chr1:900:A:G", "1")]);
    let cluster = Cluster::start(vec![restricted, open, slow]).await;
    cluster
        .set_reaction(|_, site, _| if site == "s3" { Reaction::AnswerAfter(Duration::from_secs(5)) } else { ANSWER });
    let expected = json!({"verdict": "inconclusive", "overlapping_variant_count": 1,
        "related_variants": [{"variant": "chr1:100:ACG:GTA", "carrier_count": 1}]});
    for kind in ["count", "exists"] {
        let id = cluster.start_query(json!({"kind": kind, "variant": "chr1:100:AC:GT"})).await;
        assert_includes(&cluster.get_document(&id, Duration::from_secs(1)).await, json!({"interim": expected}));
        assert_includes(&cluster.get_document(&id, LONG_WAIT).await["result"], expected.clone());
        let document = cluster.run_query(json!({"kind": kind, "variants": ["chr1:100:AC:GT"]})).await;
        assert_includes(&document["result"]["variants"][0], expected.clone());
    }
}

/// Returns the document of `request` as version 0.2 stored it: in format 2, without the skippable frame.
fn encode_old_document(request: &Value) -> Vec<u8> {
    // An empty list, `None`, `Ok` and `false` are all encoded as 0.
    let dataset = ("d1", 2u8, 3u32, 0u8, true, [0u8; 2]);
    let sites = vec![("s1", 0u8, vec![dataset], 0u64)];
    let totals = ([0u64; 7], 3u64, 0u32, Some(0u64), [0u8; 4]);
    let related_variants = vec![("chr1:100:A:G", Some(3u64)), ("chr1:101:C:T", Some(2))];
    let target = (1u8, totals, 3u64, 2u64, [0u8; 4], true, related_variants, [0u8; 3]);
    let answer = (0u8, sites, [0u8; 2], target, [0u8; 7]);
    let body = codec::encode(&(1u64, 1u8, request.to_string(), answer, 0u8));
    codec::encode(&(2u8, body.len(), Bytes::from(zstd::bulk::compress(&body, 1).unwrap())))
}

/// Stores query `id` again, with the document of version 0.2.
async fn copy_as_old_query(cluster: &Cluster, id: &str) -> String {
    let document = encode_old_document(&cluster.get_document(id, Duration::ZERO).await["query"]);
    let record = cluster.results.get_query(id.parse().unwrap()).await.unwrap();
    let submission = Submission {
        id: cluster.ledger.create_query_id(),
        owner: record.owner,
        idempotency_key: None,
        submitted_at_unix_ms: record.submitted_at_unix_ms,
        request: record.request,
        sites: record.sites,
    };
    let outcome = Outcome { document: document.into(), chunks: Default::default() };
    cluster.results.submit_query(submission, Some(outcome)).await.unwrap().id.to_string()
}

#[tokio::test(start_paused = true)]
async fn document_of_version_0_2_names_no_variant_of_a_dataset_that_allows_only_exists() {
    let mut model =
        ModelDataset::new("d1", "s1", vec![Record::parse("chr1:100:A:G", "111"), Record::parse("chr1:101:C:T", "110")]);
    let cluster = Cluster::start(vec![model.clone()]).await;
    let id = cluster.try_query(json!({"kind": "exists", "variant": "chr1:100:AC:GT"})).await.unwrap().id;
    let id = copy_as_old_query(&cluster, &id).await;
    let expected = json!({"related_variants": [{"variant": "chr1:100:A:G", "carrier_count": 3}, {"variant": "chr1:101:C:T", "carrier_count": 2}]});
    assert_includes(&cluster.get_document(&id, Duration::ZERO).await["result"], expected);
    model.dataset.max_detail = AnswerDetail::Exists;
    cluster.register_dataset(model).await;
    let result = &cluster.get_document(&id, Duration::ZERO).await["result"];
    assert_includes(result, json!({"verdict": "inconclusive", "overlapping_variant_count": 0}));
    assert_eq!(result["related_variants"], json!([]));
}
