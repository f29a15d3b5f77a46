//! The first query with `people` waits for the workers to generalize the sample sheets.

use std::time::Duration;

use serde_json::json;

use crate::cluster::{Cluster, Reaction, assert_includes};
use crate::model::{ModelDataset, Record};

#[tokio::test(start_paused = true)]
async fn default_timeout_lasts_until_a_large_sheet_is_generalized() {
    let people = json!({"status": ["case"]});
    for (sample_count, people, expected_state) in
        [(200_000, &people, "complete"), (200_000, &json!(null), "partial"), (2, &people, "partial")]
    {
        let mut model = ModelDataset::new("d1", "s1", vec![Record::parse("chr1:100:A:G", "11")]);
        (model.dataset.sample_count, model.dataset.queryable_columns) = (sample_count, vec!["status".into()]);
        let cluster = Cluster::start(vec![model]).await;
        cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::from_secs(20)));
        let document = cluster.run_query(json!({"kind": "count", "variant": "chr1:100:A:G", "people": people})).await;
        assert_includes(&document, json!({"state": expected_state}));
    }
}
