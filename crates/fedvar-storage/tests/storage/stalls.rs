//! A file whose requests hang, at a site that answers all others.

use std::time::Duration;

use fedvar_protocol::tuning::StorageTuning;
use fedvar_storage::{ReadError, SiteReader, Storage};
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{INTERACTIVE, SCAN, create_storage, grant_permits};
use crate::model::{Action, ModelSite, build_model_site, start_load, time_path_read, time_read, time_reads};
use crate::withholding::open_reader_group;

const SECOND: Duration = Duration::from_secs(1);
const HANG: Action = Action::Respond(Duration::from_secs(60));

/// Returns one of three readers, which has measured the site's latency.
async fn open_warm_reader(permit_count: u32, faulty_path_action: Action) -> (ModelSite, Storage, SiteReader) {
    let site = ModelSite::with_latency(10);
    site.0.lock().faulty_path_action = Some(faulty_path_action);
    let storage = create_storage(&StorageTuning::default(), site.clone());
    let reader = grant_permits(&storage, &build_model_site(permit_count * 10 / 3), permit_count, 3600 * SECOND);
    time_reads(&reader, 100, 50, 1, INTERACTIVE).await;
    (site, storage, reader)
}

#[tokio::test(start_paused = true)]
async fn hung_file_leaves_other_files_readable_and_the_site_responsive() {
    for (permit_count, burst_size) in [(8, 1), (12, 1), (12, 5), (34, 1), (34, 30), (90, 1)] {
        for (action, idle_duration_s) in [(HANG, 3), (HANG, 14), (Action::StallBody(60 * SECOND), 14)] {
            let (site, storage, reader) = open_warm_reader(permit_count, action).await;
            for second in 0..130 {
                let case =
                    format!("{permit_count} permits, bursts of {burst_size}, idle {idle_duration_s} s, at {second} s");
                for _ in 0..burst_size {
                    tokio::spawn(time_path_read(reader.clone(), "faulty".into(), 1, INTERACTIVE));
                }
                sleep(SECOND).await;
                if second >= idle_duration_s {
                    let result = time_read(reader.clone(), 1, INTERACTIVE).await;
                    assert!(result.as_ref().is_ok_and(|&time| time < SECOND), "{case}: {result:?}");
                }
                assert!(!storage.list_site_conditions()["site"].is_open, "{case}");
            }
            assert!(site.0.lock().max_concurrency <= permit_count);
        }
    }
}

/// Reads `file_count` hung files in turn for `duration_s`, and returns the silence of an open site, or else 0.
async fn measure_silence_ms(storage: &Storage, reader: &SiteReader, file_count: u32, duration_s: u32) -> u32 {
    for second in 0..duration_s {
        tokio::spawn(time_path_read(reader.clone(), format!("faulty{}", second % file_count), 1, INTERACTIVE));
        sleep(SECOND).await;
    }
    let silence_ms = storage.get_usage().pop_first().unwrap().1.silence_ms;
    if storage.list_site_conditions()["site"].is_open { silence_ms } else { 0 }
}

/// Returns whether a read of `path` fails at once, because a circuit breaker is open.
async fn is_rejected(reader: &SiteReader, path: &str) -> bool {
    let read = timeout(SECOND / 4, time_path_read(reader.clone(), path.into(), 1, INTERACTIVE));
    matches!(read.await, Ok(Err(ReadError::CircuitOpen { .. })))
}

#[tokio::test(start_paused = true)]
async fn hung_files_fail_their_reads_at_once_and_leave_another_file_readable() {
    for (permit_count, file_count) in [(12, 2), (34, 8), (90, 2), (90, 8)] {
        for duration_s in [14, 35, 100] {
            let case = format!("{permit_count} permits, {file_count} files, after {duration_s} s");
            let (_site, storage, reader) = open_warm_reader(permit_count, HANG).await;
            measure_silence_ms(&storage, &reader, file_count, duration_s).await;
            // Further files share the turns, so each takes longer to show its hang.
            for file_index in 0..if duration_s < 30 { file_count.min(4) } else { file_count } {
                assert!(is_rejected(&reader, &format!("faulty{file_index}")).await, "{case}: file {file_index}");
            }
            let error = storage.list_site_reports().await[0].error.clone().unwrap();
            assert!(error.contains("has returned no data"), "{case}: {error}");
            if file_count == 2 {
                assert!(time_read(reader.clone(), 1, INTERACTIVE).await.unwrap() < SECOND, "{case}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn site_whose_only_requested_file_hangs_is_silent_if_an_earlier_file_hangs_too() {
    for permit_count in [12, 34, 90] {
        for (earlier_path, duration_s) in [("faulty-index", 14), ("faulty-index", 35), ("index", 14), ("index", 35)] {
            let (site, storage, reader) = open_warm_reader(permit_count, Action::Respond(SECOND / 100)).await;
            for path in [earlier_path, "faulty0"] {
                time_path_read(reader.clone(), path.into(), 1, INTERACTIVE).await.unwrap();
            }
            sleep(SECOND).await;
            site.0.lock().faulty_path_action = Some(HANG);
            let silence_ms = measure_silence_ms(&storage, &reader, 1, duration_s).await;
            let expected_ms = if earlier_path == "index" { 0..1 } else { (duration_s - 3) * 1000..u32::MAX };
            assert!(expected_ms.contains(&silence_ms), "{permit_count}, {earlier_path}, {duration_s} s: {silence_ms}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn site_whose_only_file_hangs_is_silent() {
    let site = ModelSite::with_latency(10);
    let storage = create_storage(&StorageTuning::default(), site.clone());
    let reader = grant_permits(&storage, &build_model_site(300), 90, 3600 * SECOND);
    time_path_read(reader.clone(), "faulty0".into(), 1, INTERACTIVE).await.unwrap();
    sleep(SECOND).await;
    site.0.lock().faulty_path_action = Some(HANG);
    let silence_ms = measure_silence_ms(&storage, &reader, 1, 14).await;
    assert!(silence_ms >= 11_000, "{silence_ms}");
    assert!(time_read(reader.clone(), 1, INTERACTIVE).await.unwrap() < SECOND);
    assert_eq!(measure_silence_ms(&storage, &reader, 1, 14).await, 0);
}

#[tokio::test(start_paused = true)]
async fn burst_for_a_hung_file_leaves_permits_to_a_busy_one() {
    let (_site, _storage, reader) = open_warm_reader(12, HANG).await;
    let healthy_reader = reader.clone();
    let healthy_reads = tokio::spawn(async move { time_reads(&healthy_reader, 20_000, 100, 1, INTERACTIVE).await });
    for _ in 0..200 {
        sleep(SECOND).await;
        for _ in 0..20 {
            tokio::spawn(time_path_read(reader.clone(), "faulty".into(), 1, INTERACTIVE));
        }
    }
    let max_time = *healthy_reads.await.unwrap().last().unwrap();
    assert!(max_time < 2 * SECOND, "{max_time:?}");
}

#[tokio::test(start_paused = true)]
async fn scan_of_a_hung_file_does_not_close_the_bulk_window() {
    let (_site, _storage, reader) = open_warm_reader(34, HANG).await;
    tokio::spawn(time_path_read(reader.clone(), "faulty".into(), 64 << 20, SCAN));
    sleep(SECOND).await;
    assert!(time_read(reader, 16 << 20, SCAN).await.unwrap() < 10 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn hung_file_is_reported_and_fails_its_reads_until_it_recovers() {
    let (site, storage, reader) = open_warm_reader(34, HANG).await;
    let read_faulty_file = || time_path_read(reader.clone(), "faulty".into(), 1, INTERACTIVE);
    let reads = tokio::spawn(join_all((0..5).map(|_| read_faulty_file())));
    sleep(5 * SECOND).await;
    tokio::spawn(read_faulty_file());
    sleep(11 * SECOND).await;
    let error = storage.list_site_reports().await.remove(0).error.unwrap();
    assert!(error.starts_with("file \"faulty\" has returned no data for 1"), "{error}");
    assert!(reads.await.unwrap().iter().all(Result::is_err));
    site.0.lock().faulty_path_action = None;
    sleep(10 * SECOND).await;
    assert!(read_faulty_file().await.unwrap() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn slow_file_is_awaited_after_its_first_responses() {
    let (_site, _storage, reader) = open_warm_reader(12, Action::Respond(8 * SECOND)).await;
    // As a coordinator does for a query with `timeout_s`.
    let read_with_retries = async |reader: SiteReader| {
        let start_time = Instant::now();
        while let Err(error) = time_path_read(reader.clone(), "faulty".into(), 1, INTERACTIVE).await {
            assert!(matches!(error, ReadError::CircuitOpen { .. } | ReadError::SiteSlow { .. }), "{error}");
            sleep(SECOND / 10).await;
        }
        start_time.elapsed()
    };
    let mut reads = Vec::new();
    for _ in 0..30 {
        reads.push(tokio::spawn(read_with_retries(reader.clone())));
        sleep(2 * SECOND).await;
    }
    let times: Vec<_> = join_all(reads).await.into_iter().map(Result::unwrap).collect();
    assert!(times[0] < 17 * SECOND && times[1..].iter().all(|&time| time < 16 * SECOND), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn every_file_is_read_within_the_promised_time_after_a_hang_of_the_site() {
    for (cap, file_count) in [40, 300].into_iter().flat_map(|cap| [(cap, 1), (cap, 2), (cap, 6)]) {
        for fault_duration_s in [1, 3, 8, 20, 45, 80, 100] {
            let site = ModelSite::with_latency(10);
            let readers = open_reader_group(&site, cap);
            let start_read = |index: usize| {
                let path = (index / 3 % file_count).to_string();
                tokio::spawn(time_path_read(readers[index % 3].clone(), path, 1, INTERACTIVE))
            };
            join_all((0..60).map(start_read)).await;
            site.set_action(HANG);
            for index in 0..6 * fault_duration_s {
                start_read(index);
                sleep(SECOND / 6).await;
            }
            site.set_action(Action::Respond(SECOND / 100));
            sleep((5 * 91 * SECOND / cap).max(10 * SECOND) - SECOND / 2).await;
            let results = join_all((0..3 * file_count).map(|index| timeout(SECOND / 2, start_read(index)))).await;
            let is_read = results.chunks(3).all(|results| results.iter().any(|result| matches!(result, Ok(Ok(Ok(_))))));
            assert!(is_read, "cap {cap}, {file_count} files, a fault of {fault_duration_s} s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn site_is_reported_as_healthy_after_its_hang_without_a_read() {
    let late_failure = Action::FailAtGateway { status: 504, latency: 5 * SECOND / 2, duration: SECOND };
    for (action, fault_duration_s) in (1..15).flat_map(|duration_s| [(HANG, duration_s), (late_failure, duration_s)]) {
        let (site, storage, reader) = open_warm_reader(90, HANG).await;
        site.set_action(action);
        let load = start_load(&reader, 1, 1, INTERACTIVE);
        sleep(fault_duration_s * SECOND).await;
        drop(load);
        site.set_action(Action::Respond(SECOND / 100));
        for delay in [20 * SECOND, 20 * SECOND] {
            sleep(delay).await;
            assert_eq!(storage.list_site_reports().await[0].error, None, "after {fault_duration_s} s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn hung_file_leaves_other_files_readable_at_a_cap_of_ten() {
    let (_site, _storage, reader) = open_warm_reader(3, HANG).await;
    tokio::spawn(time_path_read(reader.clone(), "faulty".into(), 1, INTERACTIVE));
    sleep(5 * SECOND).await;
    let result = time_read(reader, 1, INTERACTIVE).await;
    assert!(result.as_ref().is_ok_and(|&time| time < SECOND), "{result:?}");
}

/// Returns three readers at a cap of 40 whose `file_count` faulty files hang from now on, and a load of 3 reads/s on those.
async fn start_hung_file_load(
    file_count: u32,
    seed: u64,
) -> (ModelSite, [SiteReader; 3], tokio::task::JoinSet<Instant>) {
    let site = ModelSite::with_latency(10);
    let readers = open_reader_group(&site, 40);
    for index in 0..180 {
        let path = format!("faulty{}", index / 3 % file_count);
        time_path_read(readers[index as usize % 3].clone(), path, 1, INTERACTIVE).await.unwrap();
    }
    site.0.lock().faulty_path_action = Some(HANG);
    let mut random = StdRng::seed_from_u64(seed);
    // A task ends only if its read succeeds, and returns the time of that.
    let load = (0..600).map(|_| {
        let (reader, delay) =
            (readers[random.random_range(0..3)].clone(), random.random_range(0..200_000) * SECOND / 1000);
        let read = time_path_read(reader, format!("faulty{}", random.random_range(0..file_count)), 1, INTERACTIVE);
        async move {
            sleep(delay).await;
            match timeout(10 * SECOND, read).await {
                Ok(Ok(_)) => Instant::now(),
                _ => std::future::pending().await,
            }
        }
    });
    let load = load.collect();
    (site, readers, load)
}

/// Returns the time from the end of a hang of all files to the first successful read.
async fn measure_recovery_time(file_count: u32, fault_duration_s: u32) -> Duration {
    let (site, _readers, mut load) = start_hung_file_load(file_count, fault_duration_s.into()).await;
    sleep(fault_duration_s * SECOND).await;
    site.0.lock().faulty_path_action = None;
    let end_time = Instant::now();
    let read_time = timeout(100 * SECOND, load.join_next()).await.unwrap().unwrap().unwrap();
    assert!(site.0.lock().max_concurrency <= 40);
    read_time - end_time
}

#[tokio::test(start_paused = true)]
async fn site_whose_files_all_hung_is_read_within_the_promised_time() {
    for file_count in [3, 8] {
        for fault_duration_s in (10..100).step_by(2) {
            let time = measure_recovery_time(file_count, fault_duration_s).await;
            assert!(time < 5 * 91 * SECOND / 40, "{file_count} files, a fault of {fault_duration_s} s: {time:?}");
        }
    }
}

/// Reads a healthy file 360 times in 120 s while two files hang, and counts the reads that fail or take over 1 s.
async fn count_failed_healthy_reads(seed: u64) -> usize {
    let (site, readers, _load) = start_hung_file_load(2, seed).await;
    let reads = (0..360).zip(readers.iter().cycle()).map(|(index, reader)| async move {
        sleep(index * SECOND / 3).await;
        timeout(SECOND, time_read(reader.clone(), 1, INTERACTIVE)).await
    });
    let results = join_all(reads).await;
    assert!(site.0.lock().max_concurrency <= 40);
    results.iter().filter(|result| !matches!(result, Ok(Ok(_)))).count()
}

#[tokio::test(start_paused = true)]
async fn two_hung_files_leave_other_files_readable_under_every_load() {
    for seed in 0..12 {
        assert_eq!(count_failed_healthy_reads(seed).await, 0, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn site_whose_only_file_hangs_is_silent_after_a_burst() {
    let (site, storage, reader) = open_warm_reader(90, Action::Respond(SECOND / 100)).await;
    for path in ["faulty-index", "faulty0"] {
        time_path_read(reader.clone(), path.into(), 1, INTERACTIVE).await.unwrap();
    }
    sleep(SECOND).await;
    site.0.lock().faulty_path_action = Some(HANG);
    for _ in 0..50 {
        tokio::spawn(time_path_read(reader.clone(), "faulty0".into(), 1, INTERACTIVE));
    }
    let silence_ms = measure_silence_ms(&storage, &reader, 1, 14).await;
    assert!(silence_ms >= 11_000, "{silence_ms}");
}

#[tokio::test(start_paused = true)]
async fn two_hung_files_fail_their_reads_at_once_between_their_probes() {
    let (_site, storage, reader) = open_warm_reader(12, HANG).await;
    measure_silence_ms(&storage, &reader, 2, 14).await;
    for second in (14..300).step_by(2) {
        assert!(is_rejected(&reader, "faulty0").await && is_rejected(&reader, "faulty1").await, "at {second} s");
        sleep(2 * SECOND).await;
    }
}

/// Returns a reader with 12 permits, 5 s after `read_count` reads of each of two hung files.
async fn open_reader_with_two_hung_files(read_count: u32) -> (ModelSite, Storage, SiteReader) {
    let (site, storage, reader) = open_warm_reader(12, HANG).await;
    sleep(SECOND).await;
    for index in 0..2 * read_count {
        tokio::spawn(time_path_read(reader.clone(), format!("faulty{}", index % 2), 1, INTERACTIVE));
    }
    sleep(5 * SECOND).await;
    (site, storage, reader)
}

fn count_open_requests(storage: &Storage) -> u32 {
    storage.get_usage().values().map(|usage| usage.in_flight_count).sum()
}

#[tokio::test(start_paused = true)]
async fn no_read_is_hedged_while_hung_files_hold_half_of_the_permits() {
    let (_site, storage, reader) = open_reader_with_two_hung_files(3).await;
    assert_eq!(count_open_requests(&storage), 6);
    tokio::spawn(time_path_read(reader, "faulty2".into(), 1, INTERACTIVE));
    sleep(SECOND / 2).await;
    assert_eq!(count_open_requests(&storage), 7);
}

#[tokio::test(start_paused = true)]
async fn answered_probe_does_not_free_the_last_quarter_of_the_permits_beside_three_hung_files() {
    let (_site, storage, reader) = open_reader_with_two_hung_files(4).await;
    assert_eq!(count_open_requests(&storage), 8);
    for index in 2..5 {
        tokio::spawn(time_path_read(reader.clone(), format!("faulty{index}"), 1, INTERACTIVE));
        sleep(SECOND / 10).await;
    }
    assert_eq!(count_open_requests(&storage), 9);
}

#[tokio::test(start_paused = true)]
async fn healthy_file_is_read_while_hung_files_hold_two_thirds_of_the_permits() {
    let (_site, _storage, reader) = open_reader_with_two_hung_files(4).await;
    assert!(*time_reads(&reader, 1000, 20, 1, INTERACTIVE).await.last().unwrap() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn five_hung_files_leave_a_permit_to_another_file() {
    let (_site, storage, reader) = open_warm_reader(12, HANG).await;
    for index in 0..200 {
        tokio::spawn(time_path_read(reader.clone(), format!("faulty{}", index % 5), 1, INTERACTIVE));
        sleep(SECOND / 40).await;
        assert!(storage.get_usage().pop_first().unwrap().1.in_flight_count < 12, "after {index} reads");
    }
    sleep(10 * SECOND).await;
    assert!(time_read(reader, 1, INTERACTIVE).await.unwrap() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn recovery_of_one_file_gives_each_hung_file_a_retry() {
    let (site, storage, reader) = open_warm_reader(12, HANG).await;
    measure_silence_ms(&storage, &reader, 2, 10).await;
    site.0.lock().faulty_path_action = None;
    let read_hung_files =
        || join_all(["faulty0", "faulty1"].map(|path| time_path_read(reader.clone(), path.into(), 1, INTERACTIVE)));
    while read_hung_files().await.iter().all(Result::is_err) {
        sleep(SECOND / 10).await;
    }
    let results = read_hung_files().await;
    assert!(results.iter().all(|result| result.as_ref().is_ok_and(|&time| time < SECOND)), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn file_of_a_removed_dataset_is_not_probed() {
    let (_site, storage, reader) = open_warm_reader(90, HANG).await;
    sleep(SECOND).await;
    storage.clear_invalid_objects("site");
    let silence_ms = measure_silence_ms(&storage, &reader, 1, 14).await;
    assert!(silence_ms >= 11_000, "{silence_ms}");
}

#[tokio::test(start_paused = true)]
async fn short_hang_of_the_only_file_is_no_silence() {
    let (site, storage, reader) = open_warm_reader(90, HANG).await;
    sleep(SECOND).await;
    storage.clear_invalid_objects("site");
    tokio::spawn(time_path_read(reader.clone(), "faulty0".into(), 1, INTERACTIVE));
    sleep(2 * SECOND).await;
    site.0.lock().faulty_path_action = None;
    for _ in 0..1000 {
        sleep(SECOND / 100).await;
        let silence_ms = measure_silence_ms(&storage, &reader, 1, 0).await;
        assert!(silence_ms < 3000, "{silence_ms}");
    }
}
