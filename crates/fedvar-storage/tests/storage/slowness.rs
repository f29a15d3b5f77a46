//! When a reader reports its site as slow or as backlogged.

use std::time::Duration;

use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::tuning::StorageTuning;
use fedvar_storage::{ReadContext, SiteReader, Storage};
use tokio::time::{Instant, sleep};

use crate::harness::{INTERACTIVE, SCAN, create_storage, grant_permits};
use crate::model::{Action, ModelSite, build_model_site, start_load, time_path_read, time_read, time_reads};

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

/// Returns whether the site is backlogged, every 100 ms for 8 s of a load that begins with `action`.
async fn sample_backlog(action: Action, read_count: usize, context: ReadContext) -> Vec<bool> {
    let site = ModelSite::with_latency(30);
    let (storage, reader) = open_reader(site.clone());
    time_reads(&reader, 100, 100, 1, INTERACTIVE).await;
    site.set_action(action);
    let (_load, mut samples) = (start_load(&reader, read_count, 1, context), Vec::new());
    for _ in 0..80 {
        sleep(Duration::from_millis(100)).await;
        samples.push(get_condition(&storage).is_backlogged);
    }
    samples
}

#[tokio::test(start_paused = true)]
async fn site_is_backlogged_only_while_interactive_reads_wait_for_its_permits_or_its_link() {
    let respond = |latency_ms| Action::Respond(Duration::from_millis(latency_ms));
    for (action, read_count) in [(respond(30), 4000), (Action::StallBody(Duration::from_millis(250)), 10)] {
        assert_eq!(sample_backlog(action, read_count, INTERACTIVE).await[2..], [true; 78]);
        assert_eq!(sample_backlog(action, read_count, SCAN).await, [false; 80]);
    }
    assert_eq!(sample_backlog(respond(300), 100, INTERACTIVE).await, [false; 80]);
    for latency_ms in [3_000, 60_000] {
        assert_eq!(sample_backlog(respond(latency_ms), 4000, INTERACTIVE).await[7..], [false; 73]);
    }
}

/// On a first-in, first-out link, the last heads of a surge are late too.
#[tokio::test(start_paused = true)]
async fn one_late_head_does_not_hide_a_wait_for_bodies() {
    let site = ModelSite::with_latency(30);
    let (storage, reader) = open_reader(site.clone());
    time_reads(&reader, 100, 100, 1, INTERACTIVE).await;
    site.0.lock().faulty_path_action = Some(Action::Respond(Duration::from_secs(1)));
    site.set_action(Action::StallBody(Duration::from_secs(5)));
    let _load = start_load(&reader, 1, 1, INTERACTIVE);
    for _ in 0..4 {
        time_path_read(reader.clone(), "faulty".into(), 1, INTERACTIVE).await.unwrap();
    }
    assert!(get_condition(&storage).is_backlogged);
}

/// All responses of the surge share the link, so the site is silent until they end.
#[tokio::test(start_paused = true)]
async fn silence_after_a_surge_does_not_make_a_site_slow() {
    for (read_size, is_slow) in [(100_000, false), (1, true)] {
        let site = ModelSite::with_latency(30);
        let (storage, reader) = open_reader(site.clone());
        time_reads(&reader, 100, 50, 1, INTERACTIVE).await;
        site.set_action(Action::Respond(Duration::from_secs(2)));
        let _load = start_load(&reader, 100, read_size, INTERACTIVE);
        sleep(Duration::from_secs(5)).await;
        let condition = get_condition(&storage);
        assert_eq!((condition.is_slow, condition.may_have_link_queue), (is_slow, !is_slow));
    }
}

fn get_condition(storage: &Storage) -> SiteCondition {
    storage.list_site_conditions().into_values().next().unwrap()
}

#[tokio::test(start_paused = true)]
async fn full_link_makes_a_site_backlogged_instead_of_slow() {
    let site = ModelSite::with_latency(30);
    site.0.lock().bytes_per_second = 1e6;
    let (storage, reader) = open_reader(site);
    time_reads(&reader, 100, 50, 10_000, INTERACTIVE).await;
    for _ in 0..3 {
        let load = start_load(&reader, 150, 10_000, INTERACTIVE);
        sleep(Duration::from_secs(3)).await;
        let condition = get_condition(&storage);
        assert!(condition.is_backlogged && condition.may_have_link_queue && !condition.is_slow, "{condition:?}");
        drop(load);
        time_reads(&reader, 200, 50, 10_000, INTERACTIVE).await;
        let condition = get_condition(&storage);
        assert!(!condition.may_have_link_queue && !condition.is_slow, "{condition:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn site_is_not_slow_while_earlier_tasks_keep_its_link_full() {
    let site = ModelSite::with_latency(30);
    site.0.lock().bytes_per_second = 1e6;
    let (storage, reader) = open_reader(site);
    time_reads(&reader, 100, 50, 10_000, INTERACTIVE).await;
    let _load = start_load(&reader, 150, 10_000, INTERACTIVE);
    sleep(Duration::from_secs(3)).await;
    for second in 3..60 {
        let condition = get_condition(&storage);
        assert!(condition.is_backlogged && condition.is_advancing && !condition.is_slow, "{second} s: {condition:?}");
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn queue_advances_with_short_reads_but_not_with_trickling_ones() {
    let (short, trickling) = (Duration::from_millis(150), Duration::from_secs(20));
    let actions = [(Action::Respond(short), true), (Action::StallBody(trickling), false)];
    for ((action, is_advancing), context) in actions.into_iter().flat_map(|case| [(case, INTERACTIVE), (case, SCAN)]) {
        let site = ModelSite::with_latency(150);
        let storage = create_storage(&StorageTuning::default(), site.clone());
        let reader = grant_permits(&storage, &build_model_site(10), 3, Duration::from_secs(3_600));
        time_reads(&reader, 20, 5, 1, INTERACTIVE).await;
        site.set_action(action);
        let _load = start_load(&reader, 100, 1, context);
        sleep(Duration::from_secs(3)).await;
        assert_eq!(get_condition(&storage).is_advancing, is_advancing);
    }
}

/// The load falls to a tenth once the reader reports the queue, as the coordinators' limit would make it.
#[tokio::test(start_paused = true)]
async fn site_whose_throughput_falls_with_the_load_is_slow() {
    let start_time = Instant::now();
    let site = ModelSite::new(move || Action::Respond((start_time.elapsed() / 10).min(Duration::from_millis(500))));
    let (storage, reader) = open_reader(site);
    let sample_conditions = async {
        sleep(Duration::from_secs(6)).await;
        assert!(get_condition(&storage).may_have_link_queue);
        sleep(Duration::from_secs(7)).await;
        assert_eq!(get_condition(&storage), SiteCondition { is_slow: true, ..SiteCondition::default() });
    };
    let offer_reads = |read_count, rate| time_reads(&reader, read_count, rate, 10_000, INTERACTIVE);
    tokio::join!(offer_reads(200, 10), offer_reads(540, 90), sample_conditions);
}

#[tokio::test(start_paused = true)]
async fn site_whose_latency_rises_gradually_is_slow_once_that_has_lasted() {
    let start_time = Instant::now();
    let site = ModelSite::new(move || Action::Respond((start_time.elapsed() / 10).min(Duration::from_secs(1))));
    let (storage, reader) = open_reader(site);
    let sample_conditions = async {
        sleep(Duration::from_secs(6)).await;
        assert!(get_condition(&storage).may_have_link_queue);
        sleep(Duration::from_secs(12)).await;
        assert_eq!(get_condition(&storage), SiteCondition { is_slow: true, ..SiteCondition::default() });
    };
    tokio::join!(time_reads(&reader, 2000, 100, 1, INTERACTIVE), sample_conditions);
}

/// The reads that the silence has deferred start together, and hedges add to them, but that is no surge.
#[tokio::test(start_paused = true)]
async fn site_that_becomes_slow_under_a_steady_load_gets_no_limit() {
    for read_size in [20_000, 100_000] {
        let site = ModelSite::with_random_latency(1, 30.0, 0.0);
        let (storage, reader) = open_reader(site.clone());
        let sample_conditions = async {
            sleep(Duration::from_secs(20)).await;
            site.set_action(Action::Respond(Duration::from_secs(3)));
            for _ in 0..150 {
                sleep(Duration::from_millis(100)).await;
                assert!(!get_condition(&storage).may_have_link_queue, "reads of {read_size} bytes");
            }
            assert!(get_condition(&storage).is_slow);
        };
        tokio::join!(time_reads(&reader, 1800, 50, read_size, INTERACTIVE), sample_conditions);
    }
}

#[tokio::test(start_paused = true)]
async fn silence_soon_after_a_full_link_does_not_make_a_site_slow() {
    let site = ModelSite::with_latency(30);
    site.0.lock().bytes_per_second = 1e6;
    let (storage, reader) = open_reader(site.clone());
    time_reads(&reader, 100, 50, 10_000, INTERACTIVE).await;
    time_reads(&reader, 450, 150, 10_000, INTERACTIVE).await;
    time_reads(&reader, 200, 50, 10_000, INTERACTIVE).await;
    site.set_action(Action::Respond(Duration::from_secs(2)));
    let _load = start_load(&reader, 50, 1, INTERACTIVE);
    sleep(Duration::from_secs(5)).await;
    assert!(get_condition(&storage).may_have_link_queue);
}

#[tokio::test(start_paused = true)]
async fn bodies_that_take_long_are_a_backlog_although_the_site_counts_as_slow() {
    let site = ModelSite::with_latency(2000);
    let (storage, reader) = open_reader(site.clone());
    let _load = start_load(&reader, 50, 10_000, INTERACTIVE);
    sleep(Duration::from_secs(9)).await;
    assert_eq!(get_condition(&storage), SiteCondition { is_slow: true, ..SiteCondition::default() });
    site.0.lock().faulty_path_action = Some(Action::StallBody(Duration::from_secs(2)));
    tokio::spawn(time_path_read(reader, "faulty".into(), 1, INTERACTIVE));
    sleep(Duration::from_secs(1)).await;
    assert!(get_condition(&storage).is_backlogged);
}
