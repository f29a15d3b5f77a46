//! Hedges and their budget.

use std::time::Duration;

use fedvar_protocol::tuning::{HedgingPolicy, StorageTuning};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::harness::{INTERACTIVE, SCAN};
use crate::model::{Action, ModelSite, start_load, time_read, time_reads};

const POLICIES: [HedgingPolicy; 2] = [HedgingPolicy::Adaptive, HedgingPolicy::Fixed];

#[tokio::test(start_paused = true)]
async fn hedges_hide_stalls_from_both_classes() {
    for (hedging, context) in POLICIES.into_iter().flat_map(|policy| [(policy, INTERACTIVE), (policy, SCAN)]) {
        let site = ModelSite::with_random_latency(3, 30.0, 0.02);
        let reader = site.open_reader(90, &StorageTuning { hedging, ..StorageTuning::default() });
        let times = time_reads(&reader, 5000, 100, 1000, context).await;
        assert!(times[4999] < Duration::from_secs(1), "the slowest read took {:?}", times[4999]);
        assert!(site.get_request_count() < 5800 && site.0.lock().max_concurrency <= 90);
    }
}

#[tokio::test(start_paused = true)]
async fn uniformly_slow_site_gets_at_most_a_fifth_more_reads() {
    for (hedging, max_request_count) in POLICIES.into_iter().zip([560, 600]) {
        let site = ModelSite::with_latency(30);
        let reader = site.open_reader(90, &StorageTuning { hedging, ..StorageTuning::default() });
        time_reads(&reader, 500, 20, 1000, INTERACTIVE).await;
        site.set_action(Action::Respond(Duration::from_secs(2)));
        time_reads(&reader, 500, 20, 1000, INTERACTIVE).await;
        let request_count = site.get_request_count() - 500;
        assert!(request_count <= max_request_count, "{hedging:?}: {request_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_hedge_and_stalled_body_are_hedged_again() {
    let stall = Duration::from_secs(8);
    for stalls in [vec![Action::Respond(stall); 2], vec![Action::StallBody(stall)]] {
        let mut stalls = stalls.into_iter();
        let site = ModelSite::new(move || stalls.next().unwrap_or(Action::Respond(Duration::from_millis(30))));
        let reader = site.open_reader(10, &StorageTuning::default());
        assert!(time_read(reader, 1000, INTERACTIVE).await.unwrap() < Duration::from_secs(1));
    }
}

#[tokio::test(start_paused = true)]
async fn hedge_needs_its_own_permit() {
    let site = ModelSite::with_latency(8000);
    time_read(site.open_reader(1, &StorageTuning::default()), 1, INTERACTIVE).await.unwrap();
    assert_eq!(site.get_request_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn stalled_read_is_hedged_while_every_permit_is_in_use() {
    let site = ModelSite::with_latency(30);
    let reader = site.open_reader(8, &StorageTuning::default());
    site.set_action(Action::Respond(Duration::from_secs(8)));
    let read = tokio::spawn(time_read(reader.clone(), 1, INTERACTIVE));
    sleep(Duration::from_millis(5)).await;
    site.set_action(Action::Respond(Duration::from_millis(30)));
    let _load = start_load(&reader, 100, 1, INTERACTIVE);
    assert!(read.await.unwrap().unwrap() < Duration::from_millis(300));
}

#[tokio::test(start_paused = true)]
async fn spare_permits_shorten_the_tail_for_at_most_30_percent_more_requests() {
    const READ_COUNT: usize = 10_000;
    let measure_reads = async |rate| {
        let site = ModelSite::with_random_latency(1, 30.0, 0.0);
        let reader = site.open_reader(90, &StorageTuning::default());
        let times = time_reads(&reader, READ_COUNT as u32, rate, 1000, INTERACTIVE).await;
        (times[READ_COUNT - READ_COUNT / 200], site.get_request_count() as f64 / READ_COUNT as f64)
    };
    let ((eager_time, eager_ratio), (busy_time, busy_ratio)) = (measure_reads(20).await, measure_reads(400).await);
    assert!(eager_ratio <= 1.3 && busy_ratio <= 1.15, "{eager_ratio} and {busy_ratio} requests for each read");
    assert!(eager_time < busy_time.mul_f64(0.9), "{eager_time:?} with spare permits, and {busy_time:?} without");
}

/// Returns the 99th percentile of the time of queries that make two dependent rounds of `read_count` reads, and the
/// requests for each read.
async fn measure_wide_queries(site: ModelSite, permit_count: u32, read_count: usize) -> (Duration, f64) {
    const QUERY_COUNT: u32 = 1000;
    let reader = site.open_reader(permit_count, &StorageTuning::default());
    let run_query = |index: u32| {
        let reader = reader.clone();
        tokio::spawn(async move {
            sleep(Duration::from_millis(100) * index).await;
            let start_time = Instant::now();
            for _ in 0..2 {
                try_join_all((0..read_count).map(|_| time_read(reader.clone(), 1000, INTERACTIVE))).await.unwrap();
            }
            start_time.elapsed()
        })
    };
    let mut times = try_join_all((0..QUERY_COUNT).map(run_query)).await.unwrap();
    times.sort();
    (times[times.len() * 99 / 100], site.get_request_count() as f64 / (2 * read_count * times.len()) as f64)
}

#[tokio::test(start_paused = true)]
async fn wide_queries_wait_little_for_a_distant_site_or_for_stalled_hedges() {
    let distant = measure_wide_queries(ModelSite::with_random_latency(1, 150.0, 0.0), 140, 10).await;
    let stalling = measure_wide_queries(ModelSite::with_random_latency(1, 30.0, 0.02), 800, 50).await;
    assert!(distant.0 < Duration::from_millis(1250) && distant.1 <= 1.3, "{distant:?}");
    assert!(stalling.0 < Duration::from_millis(450) && stalling.1 <= 1.15, "{stalling:?}");
}
