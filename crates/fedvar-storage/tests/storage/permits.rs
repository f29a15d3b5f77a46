//! Permits, leases and the recovery of a site.

use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::file::ObjectVersion;
use fedvar_protocol::site_access::check::CheckSite;
use fedvar_protocol::tuning::StorageTuning;
use fedvar_storage::{MAX_DELIVERY_DELAY, ReadError};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{INTERACTIVE, create_storage, grant_permits};
use crate::model::{Action, ModelSite, OBJECT_SIZE, build_model_site, start_load, time_read, time_reads};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn cancelled_read_keeps_its_permit_until_the_site_has_answered() {
    for cap in [1, 2, 300] {
        let site = ModelSite::with_latency(500);
        let reader = site.open_reader(cap, &StorageTuning::default());
        for _ in 0..40 {
            let reads = start_load(&reader, 2 * cap as usize, 100, INTERACTIVE);
            sleep(Duration::from_millis(50)).await;
            drop(reads);
        }
        assert_eq!(site.0.lock().max_concurrency, cap);
    }
}

#[tokio::test(start_paused = true)]
async fn reset_withholds_the_permit_for_max_read_duration() {
    let site = ModelSite::new(|| Action::Reset(60 * SECOND));
    let reader = site.open_reader(1, &StorageTuning::default());
    assert_eq!(time_read(reader.clone(), 1, INTERACTIVE).await, Err(ReadError::PermitsWithheld));
    site.set_action(Action::Respond(Duration::ZERO));
    site.0.lock().refuses_connections = true;
    assert!(matches!(time_read(reader.clone(), 1, INTERACTIVE).await, Err(ReadError::SiteUnavailable(_))));
    site.0.lock().refuses_connections = false;
    sleep(55 * SECOND).await;
    assert!(time_read(reader.clone(), 1, INTERACTIVE).await.is_err());
    assert_eq!(site.get_request_count(), 1);
    sleep(6 * SECOND).await;
    time_read(reader, 1, INTERACTIVE).await.unwrap();
    // The lost request, a probe and the read.
    assert_eq!((site.get_request_count(), site.0.lock().max_concurrency), (3, 1));
}

#[tokio::test(start_paused = true)]
async fn refused_connection_fails_promptly_and_withholds_nothing() {
    let site = ModelSite::with_latency(30);
    let reader = site.open_reader(1, &StorageTuning::default());
    site.0.lock().refuses_connections = true;
    let result = timeout(SECOND / 2, time_read(reader.clone(), 1, INTERACTIVE)).await.unwrap();
    assert!(result.unwrap_err().to_string().contains("cannot connect"));
    site.0.lock().refuses_connections = false;
    assert!(time_read(reader, 1, INTERACTIVE).await.unwrap() < SECOND / 20);
}

#[tokio::test(start_paused = true)]
async fn site_that_hung_or_reset_every_read_is_usable_soon_after_it_recovers() {
    for action in [Action::Respond(60 * SECOND), Action::Reset(60 * SECOND)] {
        for outage in [3 * SECOND, 45 * SECOND, 200 * SECOND] {
            let site = ModelSite::new(move || action);
            let reader = site.open_reader(90, &StorageTuning::default());
            let load = start_load(&reader, 100, 1, INTERACTIVE);
            sleep(outage).await;
            site.set_action(Action::Respond(Duration::from_millis(30)));
            sleep(5 * SECOND).await;
            drop(load);
            let time = time_read(reader, 1, INTERACTIVE).await.unwrap();
            assert!(time < SECOND / 5, "{time:?} after an outage of {outage:?}");
            assert!(site.0.lock().max_concurrency <= 90);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn request_is_not_sent_if_the_lease_ends_while_it_connects() {
    let site = ModelSite::with_latency(0);
    site.0.lock().connect_delay = 2 * SECOND;
    let storage = create_storage(&StorageTuning::default(), site.clone());
    let reader = grant_permits(&storage, &build_model_site(1), 1, SECOND);
    assert_eq!(time_read(reader.clone(), 1, INTERACTIVE).await, Err(ReadError::NoPermits));
    assert_eq!((site.get_request_count(), reader.get_permit_count()), (0, 0));
    assert!(storage.get_reader("site").is_err());
}

#[tokio::test(start_paused = true)]
async fn permit_from_a_lapsed_lease_is_void_under_the_next_lease() {
    let site = ModelSite::with_latency(0);
    site.0.lock().connect_delay = MAX_DELIVERY_DELAY + SECOND;
    let storage = create_storage(&StorageTuning::default(), site.clone());
    let reader = grant_permits(&storage, &build_model_site(1), 1, SECOND / 10);
    let read = tokio::spawn(time_read(reader, 1, INTERACTIVE));
    sleep(MAX_DELIVERY_DELAY + SECOND / 2).await;
    storage.apply_grants([], Instant::now() + 60 * SECOND);
    assert_eq!(read.await.unwrap(), Err(ReadError::NoPermits));
    assert_eq!(site.get_request_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn read_in_flight_is_aborted_after_the_lease_and_its_permit_is_reported() {
    let site = ModelSite::with_latency(20_000);
    let storage = create_storage(&StorageTuning::default(), site.clone());
    let (reader, start_time) = (grant_permits(&storage, &build_model_site(1), 1, SECOND), Instant::now());
    assert_eq!(time_read(reader, 1, INTERACTIVE).await, Err(ReadError::NoPermits));
    assert_eq!(start_time.elapsed().as_secs(), (SECOND + MAX_DELIVERY_DELAY).as_secs());
    assert_eq!(storage.get_usage().values().map(|usage| usage.occupied_count).sum::<u32>(), 1);
}

#[tokio::test(start_paused = true)]
async fn site_check_outlasts_a_grant_that_ends_between_its_reads() {
    let (storage, site) =
        (create_storage(&StorageTuning::default(), ModelSite::with_latency(100)), build_model_site(1));
    grant_permits(&storage, &site, 1, 60 * SECOND);
    let version = ObjectVersion { size: OBJECT_SIZE, etag: Some("\"1\"".into()), last_modified: None };
    let request =
        CheckSite { site: site.clone().into(), objects: vec![("file".into(), Some(version))], is_reserved: false };
    let check = tokio::spawn(storage.clone().check_site(request));
    sleep(SECOND / 20).await;
    storage.apply_grants([], Instant::now() + 60 * SECOND);
    sleep(SECOND).await;
    grant_permits(&storage, &site, 1, 60 * SECOND);
    assert_eq!(check.await.unwrap().problem, None);
}

#[tokio::test(start_paused = true)]
async fn reader_learns_the_idle_timeout_and_closes_first() {
    let site = ModelSite::with_latency(1);
    site.0.lock().idle_timeout = 2 * SECOND;
    let reader = site.open_reader(1, &StorageTuning::default());
    for idle_time_ms in [3000, 1990, 2000, 2010, 5000] {
        time_read(reader.clone(), 1, INTERACTIVE).await.unwrap();
        sleep(Duration::from_millis(idle_time_ms)).await;
    }
    assert_eq!((site.get_request_count(), site.0.lock().idle_close_count), (5, 1));
}

#[tokio::test(start_paused = true)]
async fn paused_site_gets_no_further_request() {
    let site = ModelSite::with_latency(100);
    let storage = create_storage(&StorageTuning::default(), site.clone());
    let reader = grant_permits(&storage, &build_model_site(1), 1, 60 * SECOND);
    let reads = [(); 2].map(|()| tokio::spawn(time_read(reader.clone(), 1, INTERACTIVE)));
    sleep(SECOND / 20).await;
    grant_permits(&storage, &Site { paused: true, ..build_model_site(1) }, 1, 60 * SECOND);
    let [_, queued_read] = reads;
    assert_eq!(queued_read.await.unwrap(), Err(ReadError::SiteUnavailable("the site is paused".into())));
    assert_eq!(site.get_request_count(), 1);
    grant_permits(&storage, &build_model_site(1), 1, 60 * SECOND);
    time_reads(&reader, 1, 1, 1, INTERACTIVE).await;
}

#[tokio::test(start_paused = true)]
async fn request_that_is_connecting_is_not_sent_after_a_pause_or_a_deletion() {
    for is_deleted in [false, true] {
        let site = ModelSite::with_latency(0);
        site.0.lock().connect_delay = 2 * SECOND;
        let storage = create_storage(&StorageTuning::default(), site.clone());
        let reader = grant_permits(&storage, &build_model_site(1), 1, 60 * SECOND);
        let read = tokio::spawn(time_read(reader, 1, INTERACTIVE));
        sleep(SECOND).await;
        match is_deleted {
            true => storage.apply_grants([], Instant::now() + 60 * SECOND),
            false => drop(grant_permits(&storage, &Site { paused: true, ..build_model_site(1) }, 1, 60 * SECOND)),
        }
        assert!(read.await.unwrap().is_err());
        assert_eq!(site.get_request_count(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn gateway_error_withholds_the_permit_and_throttling_does_not() {
    for (status, latency_ms, duration, expected_withheld_count) in [
        (504, 10, 30 * SECOND, 2),
        (502, 1000, 30 * SECOND, 2),
        (502, 10, 30 * SECOND, 2),
        (503, 10, Duration::ZERO, 0),
        (429, 10, Duration::ZERO, 0),
    ] {
        let latency = Duration::from_millis(latency_ms);
        let site = ModelSite::new(move || Action::FailAtGateway { status, latency, duration });
        let storage = create_storage(&StorageTuning::default(), site.clone());
        let reader = grant_permits(&storage, &build_model_site(2), 2, 3600 * SECOND);
        assert!(time_read(reader.clone(), 1, INTERACTIVE).await.is_err());
        let withheld_count = storage.list_site_reports().await[0].permits_in_use;
        assert_eq!(withheld_count, expected_withheld_count, "status {status} after {latency:?}");
        let (request_count, expected_counts) =
            (site.get_request_count(), if withheld_count > 0 { 2..=2 } else { 8..=12 });
        assert!(expected_counts.contains(&request_count), "status {status}: {request_count}");
        assert!(site.0.lock().max_concurrency <= 2);
    }
}

#[tokio::test(start_paused = true)]
async fn reader_reports_a_silence_and_notices_the_recovery_without_a_read() {
    for (cap, max_recovery_time) in [(300, 10 * SECOND), (30, 15 * SECOND), (10, 45 * SECOND)] {
        for outage in [13, 40, 85, 200].map(Duration::from_secs) {
            let site = ModelSite::with_latency(90_000);
            let storage = create_storage(&StorageTuning::default(), site.clone());
            let reader = grant_permits(&storage, &build_model_site(cap), cap, 3600 * SECOND);
            let load = start_load(&reader, 100, 1, INTERACTIVE);
            sleep(outage).await;
            drop(load);
            let condition = storage.list_site_conditions()["site"];
            let silence_ms = storage.get_usage().pop_first().unwrap().1.silence_ms;
            assert!(
                condition.is_open && u128::from(silence_ms) >= outage.as_millis(),
                "{condition:?}, {silence_ms} ms"
            );
            site.set_action(Action::Respond(Duration::from_millis(30)));
            sleep(max_recovery_time).await;
            assert!(!storage.list_site_conditions()["site"].is_failing, "cap {cap} after {outage:?}");
            assert!(site.0.lock().max_concurrency <= cap);
        }
    }
}
