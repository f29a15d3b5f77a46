//! When a reader reports its site as slow.

use std::time::Duration;

use fedvar_protocol::tuning::StorageTuning;
use fedvar_storage::{SiteReader, Storage};
use tokio::time::sleep;

use crate::harness::{INTERACTIVE, create_storage, grant_permits};
use crate::model::{Action, ModelSite, build_model_site, start_load, time_read, time_reads};

fn open_reader(site: ModelSite) -> (Storage, SiteReader) {
    let storage = create_storage(&StorageTuning::default(), site);
    let reader = grant_permits(&storage, &build_model_site(300), 200, Duration::from_secs(3_600));
    (storage, reader)
}

fn create_cyclic_site(latencies_ms: &'static [u64]) -> ModelSite {
    let mut latencies = latencies_ms.iter().copied().map(Duration::from_millis).cycle();
    ModelSite::new(move || Action::Respond(latencies.next().unwrap()))
}

/// Returns whether the site is slow, and whether its reported median is at least 1 s.
async fn fetch_slowness(storage: &Storage) -> (bool, bool) {
    let report = storage.list_site_reports().await.remove(0);
    (report.is_slow, report.latency_p50_ms.unwrap() >= 1e3)
}

#[tokio::test(start_paused = true)]
async fn stalls_that_outlast_a_load_do_not_make_a_site_slow() {
    for seed in 0..5 {
        let (storage, reader) = open_reader(ModelSite::with_random_latency(seed, 30.0, 0.05));
        time_reads(&reader, 2_000, 100, 1, INTERACTIVE).await;
        sleep(Duration::from_secs(20)).await;
        assert_eq!(fetch_slowness(&storage).await, (false, false), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn stall_of_the_first_read_does_not_make_a_site_slow() {
    let (storage, reader) = open_reader(create_cyclic_site(&[8_000, 30]));
    time_read(reader, 1, INTERACTIVE).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    assert_eq!(fetch_slowness(&storage).await, (false, false));
}

#[tokio::test(start_paused = true)]
async fn site_that_answers_a_quarter_of_its_requests_quickly_is_slow() {
    let (storage, reader) = open_reader(create_cyclic_site(&[2_000, 2_100, 2_200, 30]));
    let _load = start_load(&reader, 20, 1, INTERACTIVE);
    sleep(Duration::from_secs(20)).await;
    assert_eq!(fetch_slowness(&storage).await, (true, true));
}
