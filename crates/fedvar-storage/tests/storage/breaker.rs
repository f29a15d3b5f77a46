//! A site that answers with errors, hangs or is slow, under load.

use std::time::Duration;

use fedvar_protocol::tuning::StorageTuning;
use fedvar_storage::{ReadError, SiteReader};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{INTERACTIVE, SCAN, create_storage, grant_permits};
use crate::model::{Action, ModelSite, build_model_site, time_path_read, time_read, time_reads};
use crate::withholding::open_reader_group;

const SECOND: Duration = Duration::from_secs(1);
const UNAVAILABLE: Action =
    Action::FailAtGateway { status: 503, latency: Duration::from_millis(30), duration: Duration::ZERO };

/// Returns the duration and the result of each of `rate` reads a second, which alternate among `readers` and two files.
async fn run_load(readers: &[SiteReader], rate: u32, duration_s: u32) -> Vec<(Duration, Result<Duration, ReadError>)> {
    let reads = (0..rate * duration_s).zip(readers.iter().cycle()).map(|(index, reader)| async move {
        sleep(index * SECOND / rate).await;
        let start_time = Instant::now();
        let result = time_path_read(reader.clone(), (index % 2).to_string(), 1, INTERACTIVE).await;
        (start_time.elapsed(), result)
    });
    join_all(reads).await
}

#[tokio::test(start_paused = true)]
async fn reads_fail_at_once_after_five_seconds_of_a_fault_and_succeed_five_seconds_after_it() {
    for (action, fault_duration_s) in
        [UNAVAILABLE, Action::Respond(60 * SECOND)].into_iter().flat_map(|action| [(action, 15), (action, 200)])
    {
        let site = ModelSite::with_latency(30);
        let readers = open_reader_group(&site, 300);
        run_load(&readers, 42, 5).await;
        site.set_action(action);
        let request_count = site.get_request_count();
        for (duration, result) in &run_load(&readers, 42, fault_duration_s).await[5 * 42..] {
            assert!(
                matches!(result, Err(ReadError::CircuitOpen { .. })) && *duration < SECOND / 4,
                "{duration:?} {result:?}"
            );
        }
        assert!(site.get_request_count() - request_count < 42 * u64::from(fault_duration_s));
        site.set_action(Action::Respond(SECOND / 100));
        assert!(run_load(&readers, 42, 10).await[5 * 42..].iter().all(|(_, result)| result.is_ok()));
    }
}

/// A query with `timeout_s` waits for the site only after [`ReadError::CircuitOpen`].
#[tokio::test(start_paused = true)]
async fn sole_read_reports_an_outage_before_and_after_the_breaker_opens() {
    let site = ModelSite::with_latency(1);
    let reader = site.open_reader(34, &StorageTuning::default());
    time_reads(&reader, 20, 20, 1, INTERACTIVE).await;
    site.set_action(Action::FailAtGateway { status: 503, latency: SECOND / 1000, duration: Duration::ZERO });
    for context in [INTERACTIVE, INTERACTIVE, INTERACTIVE, SCAN] {
        let result = time_read(reader.clone(), 1, context).await;
        assert!(matches!(result, Err(ReadError::CircuitOpen { .. })), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn short_fault_fails_no_read_and_a_scan_outlasts_a_longer_one() {
    for (context, fault_duration) in [(INTERACTIVE, 2 * SECOND), (SCAN, 20 * SECOND)] {
        let site = ModelSite::with_latency(30);
        let reader = site.open_reader(34, &StorageTuning::default());
        time_reads(&reader, 20, 20, 1, context).await;
        site.set_action(UNAVAILABLE);
        let recover = async {
            sleep(fault_duration).await;
            site.set_action(Action::Respond(SECOND / 100));
        };
        tokio::join!(time_reads(&reader, 100, 20, 1, context), recover);
    }
}

#[tokio::test(start_paused = true)]
async fn stalls_do_not_open_a_breaker() {
    for (seed, cap) in [(1, 40), (2, 300)] {
        let site = ModelSite::with_random_latency(seed, 30.0, 0.02);
        let results = run_load(&open_reader_group(&site, cap), 30, 600).await;
        assert!(results.iter().all(|(duration, result)| result.is_ok() && *duration < 2 * SECOND), "cap {cap}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_site_is_awaited_while_its_permits_keep_up() {
    for (rate, expected_success_percent) in [(42, 100..=100), (300, 25..=30)] {
        let site = ModelSite::with_latency(30);
        let readers = open_reader_group(&site, 300);
        run_load(&readers, rate, 5).await;
        site.set_action(Action::Respond(3 * SECOND));
        let results = &run_load(&readers, rate, 65).await[5 * rate as usize..];
        for (duration, result) in results {
            let max_duration = if result.is_ok() { 6 * SECOND } else { SECOND / 100 };
            assert!(
                *duration < max_duration && matches!(result, Ok(_) | Err(ReadError::SiteSlow { .. })),
                "{duration:?} {result:?}"
            );
        }
        let success_percent = 100 * results.iter().filter(|(_, result)| result.is_ok()).count() / results.len();
        assert!(expected_success_percent.contains(&success_percent), "{rate} reads/s: {success_percent}%");
    }
}

#[tokio::test(start_paused = true)]
async fn demand_above_the_permits_of_a_healthy_site_fails_no_read() {
    let site = ModelSite::with_latency(150);
    assert!(run_load(&open_reader_group(&site, 10), 200, 3).await.iter().all(|(_, result)| result.is_ok()));
}

#[tokio::test(start_paused = true)]
async fn retry_after_stops_all_requests_in_both_of_its_forms() {
    for response in [
        "HTTP/1.1 503 Busy\r\nRetry-After: 40\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.1 429 Busy\r\nDate: Sun, 06 Nov 1994 08:49:10 GMT\r\n\
         Retry-After: Sun, 06 Nov 1994 08:49:50 GMT\r\nContent-Length: 0\r\n\r\n",
    ] {
        let site = ModelSite::new(move || Action::SendAndClose(response, Duration::ZERO));
        let readers = [site.open_reader(10, &StorageTuning::default())];
        assert!(matches!(time_read(readers[0].clone(), 1, INTERACTIVE).await, Err(ReadError::CircuitOpen { .. })));
        site.set_action(Action::Respond(Duration::ZERO));
        assert!(
            run_load(&readers, 10, 35).await.iter().all(|(duration, result)| result.is_err() && *duration < SECOND / 4)
        );
        sleep(4 * SECOND).await;
        assert_eq!(site.get_request_count(), 1, "{response}");
        assert!(time_read(readers[0].clone(), 1, INTERACTIVE).await.unwrap() < 2 * SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn pause_of_the_worker_opens_no_breaker() {
    let site = ModelSite::with_latency(20_100);
    let storage = create_storage(&StorageTuning::default(), site.clone());
    let reader = grant_permits(&storage, &build_model_site(40), 12, 3600 * SECOND);
    let reads = tokio::spawn(join_all([(); 3].map(|()| time_read(reader.clone(), 1, INTERACTIVE))));
    sleep(SECOND / 100).await;
    tokio::time::advance(20 * SECOND).await;
    assert!(!storage.list_site_conditions()["site"].is_open);
    assert!(reads.await.unwrap().iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn archived_object_and_changed_azure_blob_fail_after_one_request_and_name_their_cause() {
    for (response, expected_text) in [
        ("HTTP/1.1 403 X\r\nContent-Length: 31\r\n\r\n<Code>InvalidObjectState</Code>", "archive tier"),
        ("HTTP/1.1 409 X\r\nx-ms-error-code: BlobArchived\r\nContent-Length: 0\r\n\r\n", "archive tier"),
        (
            "HTTP/1.1 206 X\r\nETag: \"2\"\r\nx-ms-request-id: 1\r\nContent-Range: bytes 0-0/1099511627776\r\n\
             Content-Length: 1\r\n\r\na",
            "a change of its metadata",
        ),
    ] {
        let site = ModelSite::new(move || Action::SendAndClose(response, Duration::ZERO));
        let error = time_read(site.open_reader(10, &StorageTuning::default()), 1, INTERACTIVE).await.unwrap_err();
        assert!(error.to_string().contains(expected_text) && site.get_request_count() == 1, "{error}");
    }
}

/// Stale data answers without a read, so only a probe can find the denial that ends its use.
#[tokio::test(start_paused = true)]
async fn reader_in_an_outage_finds_a_denial_without_a_further_read() {
    let respond = |status| Action::FailAtGateway { status, latency: Duration::ZERO, duration: Duration::ZERO };
    for (read_count, outage_ms) in [1, 2, 8].into_iter().flat_map(|count| [500, 2000, 20_000].map(|ms| (count, ms))) {
        let site = ModelSite::with_latency(10);
        let storage = create_storage(&StorageTuning::default(), site.clone());
        let reader = grant_permits(&storage, &build_model_site(40), 12, Duration::from_secs(3600));
        time_read(reader.clone(), 1, INTERACTIVE).await.unwrap();
        site.set_action(respond(503));
        let reads = join_all((0..read_count).map(|_| time_read(reader.clone(), 1, INTERACTIVE)));
        let _ = tokio::join!(timeout(Duration::from_millis(outage_ms), reads), sleep(Duration::from_millis(outage_ms)));
        let case = format!("{read_count} reads, {outage_ms} ms");
        assert!(storage.list_site_conditions()["site"].is_in_outage, "{case}");
        site.set_action(respond(403));
        sleep(Duration::from_secs(2)).await;
        assert!(storage.list_site_conditions()["site"].denial_age.is_some(), "{case}");
    }
}
