//! Readers that are cut off from a site, and sites that answer no reader.

use std::time::Duration;

use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::task::SiteFailure;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::cluster::{ANSWER, Cluster, HANG, LONG_WAIT, Reaction, WORKERS, assert_includes};
use crate::failures::create_many_datasets;

const OPEN: SiteCondition = SiteCondition {
    is_failing: true,
    is_open: true,
    is_slow: false,
    is_backlogged: false,
    is_advancing: false,
    may_have_link_queue: false,
    is_in_outage: true,
    denial_age: None,
};

fn fail_as_open(silence_s: u64) -> Reaction {
    Reaction::Fail(SiteFailure::CircuitOpen { silence: Duration::from_secs(silence_s), cause: "hang".into() }.into())
}

pub async fn report_condition(cluster: &Cluster, workers: &[u64], condition: SiteCondition) {
    cluster.workers.lock().site_conditions =
        workers.iter().map(|&id| (id, [("s0".into(), condition)].into())).collect();
    sleep(Duration::from_millis(300)).await;
}

async fn time_query(cluster: &Cluster, request: Value) -> (Value, Duration) {
    let start_time = Instant::now();
    (cluster.run_query(request).await, start_time.elapsed())
}

#[tokio::test(start_paused = true)]
async fn open_or_slow_site_ends_only_the_queries_that_need_a_read_and_have_the_default_timeout() {
    let failures: [fn() -> Reaction; 2] =
        [|| fail_as_open(4), || Reaction::Fail(SiteFailure::Slow { latency: Duration::from_secs(3) }.into())];
    for (create_failure, reports_open) in [(failures[0], true), (failures[0], false), (failures[1], false)] {
        let cluster = Cluster::start(create_many_datasets()).await;
        let request = json!({"kind": "count", "variant": "1:100:A:G"});
        let recovery_time = Instant::now() + Duration::from_secs(20);
        let is_failing = move |site: &str| site == "s0" && Instant::now() < recovery_time;
        cluster.set_reaction(move |_, site, _| if is_failing(site) { create_failure() } else { ANSWER });
        report_condition(&cluster, if reports_open { &WORKERS } else { &[] }, OPEN).await;
        let (document, duration) = time_query(&cluster, request.clone()).await;
        assert_includes(
            &document,
            json!({"state": "partial", "incomplete_sites": ["s0"], "slowest_sites": [{}, {}, {}]}),
        );
        assert!(duration < Duration::from_millis(300), "{duration:?}");
        assert!(document["duration_ms"].as_u64().unwrap().abs_diff(duration.as_millis() as u64) < 10);
        let long_request = json!({"kind": "count", "variant": "1:100:A:G", "timeout_s": 30});
        assert_eq!(cluster.run_query(long_request).await["state"], "complete");
        assert_eq!(cluster.run_query(request).await["state"], "complete");
    }
}

#[tokio::test(start_paused = true)]
async fn site_is_kept_while_one_reader_is_not_open() {
    let cluster = Cluster::start(create_many_datasets()).await;
    cluster.set_reaction(|worker, site, _| if site == "s0" && worker != 3 { fail_as_open(40) } else { ANSWER });
    for open_workers in [&[][..], &[1, 2]] {
        report_condition(&cluster, open_workers, OPEN).await;
        for position in 1..20 {
            let request = json!({"kind": "count", "variant": format!("1:{position}00:A:G")});
            assert_eq!(cluster.run_query(request).await["state"], "complete");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reader_with_stale_data_is_asked_although_it_reports_the_outage() {
    // If `reporter` is another reader, the third one gets the first two attempts.
    for (holder, reporter) in WORKERS.into_iter().flat_map(|holder| WORKERS.map(|reporter| (holder, reporter))) {
        let cluster = Cluster::start(create_many_datasets()).await;
        let site = Site { id: "s0".into(), stale_if_error_ms: 3_600_000, ..Site::default() };
        cluster.change_catalog(CatalogChange::PutSite(site.into())).await;
        cluster.set_reaction(
            move |worker, site, _| if site == "s0" && worker != holder { fail_as_open(4) } else { ANSWER },
        );
        report_condition(&cluster, &[holder, reporter], OPEN).await;
        let document = cluster.run_query(json!({"kind": "count", "variant": "1:100:A:G"})).await;
        assert_eq!(document["state"], "complete", "holder {holder}, reporter {reporter}: {document}");
    }
}

#[tokio::test(start_paused = true)]
async fn silent_site_is_kept_while_its_readers_answer_from_memory() {
    let cluster = Cluster::start(crate::balancing::create_wide_datasets(1)).await;
    cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::ZERO));
    cluster.workers.lock().task_durations = WORKERS.map(|worker| (worker, Duration::from_millis(250))).into();
    report_condition(&cluster, &WORKERS, OPEN).await;
    let (document, duration) = time_query(&cluster, json!({"kind": "count", "region": "chr1"})).await;
    assert_eq!(document["state"], "complete", "{document}");
    assert!(duration > Duration::from_secs(1), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn long_list_has_more_time_for_its_first_result_from_a_silent_site() {
    let cluster = Cluster::start(create_many_datasets()).await;
    cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::from_secs(1)));
    report_condition(&cluster, &WORKERS, OPEN).await;
    let variants: Vec<_> = (1..=10_000).map(|position| format!("1:{position}:A:G")).collect();
    assert_eq!(cluster.run_query(json!({"kind": "exists", "variants": variants})).await["state"], "complete");
}

#[tokio::test(start_paused = true)]
async fn scan_moves_from_readers_that_are_cut_off_and_gives_up_a_silent_site() {
    let cluster = Cluster::start(crate::balancing::create_wide_datasets(2)).await;
    cluster.set_reaction(|worker, site, _| if site == "s0" && worker != 3 { HANG } else { ANSWER });
    let (request, start_time) = (json!({"kind": "count", "region": "chr1"}), Instant::now());
    let id = cluster.start_query(request.clone()).await;
    report_condition(&cluster, &[1, 2], OPEN).await;
    assert_eq!(cluster.get_document(&id, LONG_WAIT).await["state"], "complete");
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
    let fault_time = Instant::now();
    cluster.set_reaction(
        move |_, site, _| if site == "s0" { fail_as_open(fault_time.elapsed().as_secs()) } else { ANSWER },
    );
    report_condition(&cluster, &WORKERS, OPEN).await;
    let (document, duration) = time_query(&cluster, request.clone()).await;
    assert_includes(&document, json!({"incomplete_sites": ["s0"]}));
    assert!((30..34).contains(&duration.as_secs()), "{duration:?}");
    let (document, duration) = time_query(&cluster, request).await;
    assert_includes(&document, json!({"incomplete_sites": ["s0"]}));
    assert!(duration < Duration::from_secs(5), "{duration:?}");
}
