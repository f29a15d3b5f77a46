//! Classes, fair shares, the bulk window and the byte rate.

use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::task::UserKey;
use fedvar_protocol::tuning::{HedgingPolicy, StorageTuning};
use fedvar_storage::{ReadContext, ReadError};
use tokio::time::{Instant, sleep};

use crate::harness::{INTERACTIVE, SCAN, create_storage, grant_permits};
use crate::model::{Action, ModelSite, build_model_site, measure_mixed_load, start_load, time_read, time_reads};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn scans_fill_the_link_without_delaying_interactive_reads() {
    for bytes_per_second in [30e6, 125e6, 500e6] {
        let site = ModelSite::with_random_latency(1, 30.0, 0.02);
        site.0.lock().bytes_per_second = bytes_per_second;
        let (times, throughput) = measure_mixed_load(&site, &StorageTuning::default(), 10).await;
        let p99 = times[times.len() * 99 / 100];
        assert!(
            p99 < Duration::from_millis(if bytes_per_second < 1e8 { 700 } else { 350 }),
            "p99 is {p99:?} at {bytes_per_second}"
        );
        assert!(throughput > 0.85 * bytes_per_second, "throughput is {throughput} of {bytes_per_second}");
    }
}

#[tokio::test(start_paused = true)]
async fn scans_leave_permits_for_interactive_reads() {
    for cap in [2, 3, 90] {
        let site = ModelSite::with_latency(100);
        let reader = site.open_reader(cap, &StorageTuning::default());
        let _scans = start_load(&reader, 1000, 100, SCAN);
        sleep(SECOND + SECOND / 20).await;
        assert!(time_read(reader, 100, INTERACTIVE).await.unwrap() < Duration::from_millis(110));
    }
}

#[tokio::test(start_paused = true)]
async fn scans_use_every_permit_only_without_priority() {
    for (priority, expected_count) in [(true, 60), (false, 90)] {
        let site = ModelSite::with_latency(100);
        let reader = site.open_reader(90, &StorageTuning { priority, ..Default::default() });
        let _scans = start_load(&reader, 1000, 100, SCAN);
        sleep(SECOND + SECOND / 20).await;
        let first_count = site.get_request_count();
        sleep(SECOND / 10).await;
        assert_eq!(site.get_request_count() - first_count, expected_count, "priority is {priority}");
    }
}

#[tokio::test(start_paused = true)]
async fn scans_delay_interactive_reads_without_the_bulk_window() {
    let measure_median = async |bulk_window| {
        let site = ModelSite::with_random_latency(1, 30.0, 0.0);
        site.0.lock().bytes_per_second = 30e6;
        let (times, _) = measure_mixed_load(&site, &StorageTuning { bulk_window, ..Default::default() }, 10).await;
        times[times.len() / 2]
    };
    let (limited_median, unlimited_median) = (measure_median(true).await, measure_median(false).await);
    assert!(unlimited_median > 2 * limited_median, "medians are {limited_median:?} and {unlimited_median:?}");
}

#[tokio::test(start_paused = true)]
async fn scan_progresses_while_interactive_reads_use_every_permit() {
    for cap in [1, 90] {
        let reader = ModelSite::with_latency(30).open_reader(cap, &StorageTuning::default());
        let _load = start_load(&reader, 500, 100, INTERACTIVE);
        sleep(SECOND).await;
        assert!(time_read(reader, 100, SCAN).await.unwrap() < SECOND / 2);
    }
}

#[tokio::test(start_paused = true)]
async fn scans_continue_while_abandoned_requests_hold_their_share() {
    let (site, tuning) =
        (ModelSite::with_latency(8000), StorageTuning { hedging: HedgingPolicy::Off, ..Default::default() });
    let reader = site.open_reader(90, &tuning);
    let stalled_load = start_load(&reader, 64, 100, INTERACTIVE);
    sleep(SECOND / 10).await;
    drop(stalled_load);
    site.set_action(Action::Respond(Duration::from_millis(30)));
    assert!(time_read(reader, 100, SCAN).await.unwrap() < SECOND / 10);
}

#[tokio::test(start_paused = true)]
async fn interactive_read_is_split_only_while_the_site_is_congested() {
    let (site, tuning) =
        (ModelSite::with_latency(30), StorageTuning { hedging: HedgingPolicy::Off, ..Default::default() });
    let reader = site.open_reader(90, &tuning);
    for (latency_ms, expected_count) in [(30, 1), (200, 4), (30, 1)] {
        site.set_action(Action::Respond(Duration::from_millis(latency_ms)));
        time_reads(&reader, 400, 50, 100, INTERACTIVE).await;
        let first_count = site.get_request_count();
        time_read(reader.clone(), 640 << 10, INTERACTIVE).await.unwrap();
        assert_eq!(site.get_request_count() - first_count, expected_count, "at {latency_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn follow_up_read_does_not_wait_for_other_users() {
    let reader = ModelSite::with_latency(30).open_reader(1, &StorageTuning::default());
    let read_as_user = |user| time_read(reader.clone(), 1, ReadContext { user: UserKey(user), ..INTERACTIVE });
    let _reads: tokio::task::JoinSet<_> = (0..100).map(read_as_user).collect();
    sleep(Duration::from_millis(1)).await;
    assert!(time_read(reader.clone(), 1, INTERACTIVE.for_follow_up()).await.unwrap() < SECOND / 10);
    assert!(time_reads(&reader, 10, 1000, 1, INTERACTIVE.for_follow_up()).await[9] < SECOND / 2);
}

#[tokio::test(start_paused = true)]
async fn flood_delays_and_refuses_only_its_own_user() {
    let reader = ModelSite::with_latency(30).open_reader(4, &StorageTuning::default());
    let _flood: tokio::task::JoinSet<_> = (0..9000).map(|_| time_read(reader.clone(), 1, INTERACTIVE)).collect();
    sleep(Duration::from_millis(1)).await;
    assert_eq!(time_read(reader.clone(), 1, INTERACTIVE).await, Err(ReadError::QueueFull));
    let other_user = ReadContext { user: UserKey(7), ..INTERACTIVE };
    assert!(time_read(reader, 1, other_user).await.unwrap() < SECOND / 10);
}

#[tokio::test(start_paused = true)]
async fn readers_share_max_bytes_per_second() {
    let model = ModelSite::with_random_latency(2, 30.0, 0.0);
    let site = Site { max_bytes_per_second: Some(3_000_000), ..build_model_site(30) };
    let readers = [(); 3]
        .map(|()| grant_permits(&create_storage(&StorageTuning::default(), model.clone()), &site, 10, 99 * SECOND));
    let _scans = readers.each_ref().map(|reader| start_load(reader, 20, 4 << 20, SCAN));
    sleep(SECOND).await;
    let (start_time, initial_byte_count) = (Instant::now(), model.0.lock().byte_count);
    let times = time_reads(&readers[0], 200, 5, 20_000, INTERACTIVE).await;
    let rate = (model.0.lock().byte_count - initial_byte_count) as f64 / start_time.elapsed().as_secs_f64();
    assert!((2.8e6..3.06e6).contains(&rate), "rate is {rate}");
    assert!(times[197] < SECOND, "p99 is {:?}", times[197]);
}

#[tokio::test(start_paused = true)]
async fn moving_shares_do_not_exceed_max_bytes_per_second() {
    let model = ModelSite::with_latency(1);
    let site = Site { max_bytes_per_second: Some(3_000_000), ..build_model_site(30) };
    let storages = [(); 2].map(|()| create_storage(&StorageTuning::default(), model.clone()));
    let start_time = Instant::now();
    for turn in 0..40 {
        grant_permits(&storages[1 - turn % 2], &site, 1, 99 * SECOND);
        let reader = grant_permits(&storages[turn % 2], &site, 29, 99 * SECOND);
        let _load = start_load(&reader, 4, 20_000, INTERACTIVE);
        sleep(SECOND).await;
    }
    let rate = model.0.lock().byte_count as f64 / start_time.elapsed().as_secs_f64();
    assert!((2.7e6..3.03e6).contains(&rate), "rate is {rate}");
}

#[tokio::test(start_paused = true)]
async fn reader_is_idle_half_a_second_after_its_last_read() {
    let storage = create_storage(&StorageTuning::default(), ModelSite::with_latency(10));
    let reader = grant_permits(&storage, &build_model_site(30), 10, 99 * SECOND);
    let get_usage = || storage.get_usage().pop_first().unwrap().1;
    time_read(reader, 1, INTERACTIVE).await.unwrap();
    sleep(SECOND * 4 / 10).await;
    assert!(!get_usage().is_idle);
    sleep(SECOND * 3 / 10).await;
    assert!(get_usage().is_idle && get_usage().demand > 0);
}
