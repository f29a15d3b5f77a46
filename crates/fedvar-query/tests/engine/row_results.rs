//! The rows of each dataset count exactly once.

use std::time::Duration;

use fedvar_protocol::task::{TaskError, WorkerFailure};
use fedvar_protocol::tuning::QueryTuning;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::cluster::{ANSWER, Cluster, HANG, LONG_WAIT, Reaction};
use crate::model::{ModelDataset, Record};

const SITE_COUNT: usize = 12;

/// A record of site s3 lies `left_shift` bases after its variant.
async fn start_cluster(left_shift: u64) -> Cluster {
    let create_dataset = |index: usize| {
        let records = vec![
            Record::parse("chr1:100:A:G", ["120", "000", "-"][index % 3]),
            Record::parse(["chr1:200:CTT:C", "chr1:200:C:T"][index % 2], "010"),
            Record { left_shift: if index == 3 { left_shift } else { 0 }, ..Record::parse("chr1:8900:G:GT", "002") },
        ];
        ModelDataset::new(&format!("d{index}"), &format!("s{index}"), records)
    };
    let tuning = QueryTuning { hot_block_query_count: u32::MAX, ..QueryTuning::default() };
    Cluster::start_with_tuning((0..SITE_COUNT).map(create_dataset).collect(), tuning).await
}

async fn fetch_answer(cluster: &Cluster) -> [Value; 2] {
    let mut document = cluster.run_query(json!({"kind": "records", "region": "chr1:1-9000", "timeout_s": 600})).await;
    assert_eq!(document["state"], "complete");
    [document["result"].take(), document["sites"].take()]
}

async fn assert_answer_equals_undisturbed_one(cluster: &Cluster) {
    let undisturbed_cluster = start_cluster(0).await;
    let expected = fetch_answer(&undisturbed_cluster).await;
    assert_eq!((&expected[0]["records"][0]["site_count"], &expected[0]["variant_count"]), (&json!(8), &json!(4)));
    for _ in 0..10 {
        assert_eq!(fetch_answer(cluster).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn rows_need_no_further_task() {
    let cluster = start_cluster(0).await;
    assert_answer_equals_undisturbed_one(&cluster).await;
    assert_eq!(cluster.workers.lock().received_tasks.len(), 10 * SITE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn late_rows_of_a_site_that_a_hedge_has_answered_count_once() {
    let cluster = start_cluster(0).await;
    let mut late_time = Instant::now();
    cluster.set_reaction(move |_, site, _| {
        let (now, delay) = (Instant::now(), Duration::from_secs(2));
        // The first attempts of a query start together, and after the end of the previous query.
        if now >= late_time || now + delay == late_time {
            late_time = now + delay;
            return Reaction::AnswerAfter(delay);
        }
        // Only some hedges win before the first replies arrive.
        if ["s1", "s2", "s7"].contains(&site) { ANSWER } else { HANG }
    });
    assert_answer_equals_undisturbed_one(&cluster).await;
    assert!(cluster.workers.lock().received_tasks.len() > 11 * SITE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn rows_with_an_exceeded_margin_are_discarded() {
    let cluster = start_cluster(1050).await;
    assert_answer_equals_undisturbed_one(&cluster).await;
    assert_eq!(cluster.workers.lock().received_tasks.len(), 10 * (SITE_COUNT + 1));
}

#[tokio::test(start_paused = true)]
async fn retried_repeated_and_lost_results_count_once() {
    let cluster = start_cluster(0).await;
    cluster.workers.lock().disorder = Some(StdRng::seed_from_u64(1));
    let mut attempt_numbers = 0..;
    cluster.set_reaction(move |_, site, _| match site == "s5" && attempt_numbers.next().unwrap() % 2 == 0 {
        true => Reaction::Fail(TaskError::WorkerUnavailable(WorkerFailure::Overloaded)),
        false => ANSWER,
    });
    assert_answer_equals_undisturbed_one(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn rows_in_the_reply_with_a_retired_dataset_are_kept() {
    let cluster = start_cluster(0).await;
    cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::ZERO));
    let request = json!({"kind": "records", "region": "chr1:1-9000"});
    for index in 0..10 {
        let submission = cluster.build_submission(request.clone()).await;
        let records = vec![Record::parse("1:100:A:G", "1111111")];
        cluster.register_dataset(ModelDataset::new(&format!("d{index}"), &format!("s{index}"), records)).await;
        let result = serde_json::to_value(cluster.engine.submit_query(submission).await.unwrap().result).unwrap();
        assert_eq!(result, cluster.run_query(request.clone()).await["result"]);
    }
}

#[tokio::test(start_paused = true)]
async fn rows_with_a_replaced_dataset_are_read_again() {
    let cluster = start_cluster(0).await;
    let start_time = Instant::now();
    cluster.set_reaction(move |_, site, _| match site == "s0" && start_time.elapsed() < Duration::from_secs(2) {
        true => Reaction::Fail(TaskError::WorkerUnavailable(WorkerFailure::Overloaded)),
        false => ANSWER,
    });
    let request = json!({"kind": "records", "region": "chr1:1-9000"});
    let id = cluster.start_query(request.clone()).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    for (id, site) in [("d7", "s7"), ("d0", "s0")] {
        cluster.register_dataset(ModelDataset::new(id, site, vec![Record::parse("1:100:A:G", "1111111")])).await;
    }
    let document = cluster.get_document(&id, LONG_WAIT).await;
    assert_eq!(document["result"], cluster.run_query(request).await["result"]);
}
