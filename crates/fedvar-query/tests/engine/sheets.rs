//! The first query with `people` waits for the workers to generalize the sample sheets, and no query waits longer.

use std::time::Duration;

use fedvar_genome::interval::Interval;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Reaction};
use crate::model::{ModelDataset, Record};

/// Each of `sample_counts` is that of one dataset with a sheet, and each task takes `duration`.
async fn get_final_state(sample_counts: &[u32], fields: &Value, duration: Duration) -> Value {
    let create_dataset = |(index, &sample_count): (usize, &u32)| {
        let mut model = ModelDataset::new(&format!("d{index}"), "s1", vec![Record::parse("chr1:100:A:G", "11")]);
        (model.dataset.sample_count, model.dataset.queryable_columns) = (sample_count, vec!["status".into()]);
        model
    };
    let cluster = Cluster::start(sample_counts.iter().enumerate().map(create_dataset).collect()).await;
    // The workers report their decoding threads meanwhile.
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.set_reaction(move |_, _, _| Reaction::AnswerAfter(duration));
    let mut request = fields.clone();
    (request["kind"], request["variant"]) = (json!("count"), json!("chr1:100:A:G"));
    cluster.run_query(request).await["state"].take()
}

#[tokio::test(start_paused = true)]
async fn default_timeout_grows_by_exactly_the_time_to_generalize_the_sheets() {
    let people = json!({"people": {"status": ["case"]}});
    for (sample_counts, fields, expected_timeout_s) in [
        (&[200_000][..], &people, 30),
        (&[200_000], &json!({"group_by": ["status"]}), 30),
        // Each of the three workers generalizes one sheet at a time.
        (&[200_000, 2], &people, 30),
        (&[100_000; 9], &people, 40),
        (&[2], &people, 10),
        (&[200_000], &json!({}), 10),
        (&[200_000], &json!({"people": {"status": ["case"]}, "timeout_s": 15}), 15),
    ] {
        for (duration_s, expected_state) in [(expected_timeout_s - 1, "complete"), (expected_timeout_s + 1, "partial")]
        {
            let state = get_final_state(sample_counts, fields, Duration::from_secs(duration_s)).await;
            assert_eq!(state, expected_state, "{sample_counts:?} {fields} after {duration_s} s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn long_count_gets_the_timeout_of_a_scan_only_if_calls_can_be_withheld() {
    for (min_cohort_size, expected_state) in [(5, "complete"), (1, "partial")] {
        let mut model = ModelDataset::new("d", "s1", vec![Record::parse("chr1:100:A:G", "11")]);
        model.dataset.queryable_columns = vec!["status".into()];
        model.dataset.min_cohort_size = Some(min_cohort_size);
        for contig in model.dataset.contigs.values_mut() {
            (contig.is_summarized, contig.compressed_size, contig.point_read_size) = (true, 1 << 30, 1 << 16);
            (contig.extent, contig.shard_shift) = (Interval::new(1, 10_000_000), 20);
        }
        let cluster = Cluster::start(vec![model]).await;
        cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::from_secs(20)));
        let request = json!({"kind": "count", "region": "chr1:1-10000000", "people": {"status": ["case"]}});
        assert_eq!(cluster.run_query(request).await["state"], expected_state);
    }
}
