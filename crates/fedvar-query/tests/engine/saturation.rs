//! One healthy site that cannot carry the demand.

use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::QueryState;
use fedvar_protocol::catalog::{CatalogChange, Token};
use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::task::{Operation, TaskError, WorkerFailure};
use fedvar_query::QueryError;
use futures::future::join_all;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::admission::{offer_requests, submit_as};
use crate::cluster::{ANSWER, Cluster, HANG, LONG_WAIT, Reaction, WORKERS, assert_includes, create_user};
use crate::failures::create_many_datasets;
use crate::model::{ModelDataset, Record};
use crate::site_health::report_condition;

const CACHED_POSITION: u64 = 100;

fn build_request() -> Value {
    json!({"kind": "count", "variant": "1:1000000:A:G"})
}

/// Of three sites, `s0` has `dataset_count` datasets, and serves `capacity` queries a second in arrival order.
/// Like a real reader, each reports a backlog 200 ms after a read that waits for so long has begun, and for 3 s.
async fn start_with_small_site(capacity: u32, dataset_count: u32) -> Arc<Cluster> {
    let mut datasets = create_many_datasets()[..3].to_vec();
    let create_dataset = |index| ModelDataset::new(&format!("e{index}"), "s0", vec![Record::parse("1:100:A:G", "01")]);
    datasets.extend((1..dataset_count).map(create_dataset));
    let (cluster, idle_time) = (Arc::new(Cluster::start(datasets).await), Arc::new(Mutex::new(Instant::now())));
    cluster.workers.lock().is_recording = false;
    let (task_idle_time, workers) = (idle_time.clone(), cluster.workers.clone());
    cluster.set_reaction(move |_, site, task| match &task.operation {
        Operation::Lookup(lookups) if lookups[0].variant.position == CACHED_POSITION => {
            Reaction::AnswerAfter(Duration::ZERO)
        }
        _ if site != "s0" => ANSWER,
        _ => {
            let mut idle_time = task_idle_time.lock();
            *idle_time = Instant::now().max(*idle_time) + Duration::from_secs(1) / (capacity * dataset_count);
            Reaction::AnswerAfter(*idle_time - Instant::now())
        }
    });
    tokio::spawn(async move {
        let mut backlog_end = Instant::now();
        loop {
            let previous_idle_time = *idle_time.lock();
            sleep(Duration::from_millis(200)).await;
            if previous_idle_time > Instant::now() {
                backlog_end = Instant::now() + Duration::from_secs(3);
            }
            let condition = SiteCondition { is_backlogged: Instant::now() < backlog_end, ..SiteCondition::default() };
            workers.lock().site_conditions = WORKERS.map(|id| (id, [("s0".into(), condition)].into())).into();
        }
    });
    cluster
}

/// Returns the duration of each of `rate` queries a second, and whether it was admitted. An admitted one is complete.
async fn offer_load(cluster: &Arc<Cluster>, rate: u32, duration_s: u32) -> Vec<(Duration, bool)> {
    let run_query = |index: u32| {
        let cluster = cluster.clone();
        tokio::spawn(async move {
            sleep(Duration::from_secs(1) * index / rate).await;
            let start_time = Instant::now();
            match submit_as(&cluster, &format!("user{}", index % 2000), build_request()).await {
                Ok(document) => assert_eq!(document.state, QueryState::Complete),
                Err(error) => {
                    assert_eq!(error.code, "busy");
                    return (start_time.elapsed(), false);
                }
            }
            (start_time.elapsed(), true)
        })
    };
    join_all((0..rate * duration_s).map(run_query)).await.into_iter().map(Result::unwrap).collect()
}

#[tokio::test(start_paused = true)]
async fn excess_at_a_saturated_site_is_refused_quickly_and_the_rest_is_complete() {
    for ((capacity, dataset_count), load_percent) in itertools::iproduct!([(10, 20), (50, 1)], [120, 300, 1000]) {
        let (cluster, rate) = (start_with_small_site(capacity, dataset_count).await, capacity * load_percent / 100);
        let results = offer_load(&cluster, rate, 30).await;
        let case = format!("{rate} queries/s at a capacity of {capacity}");
        let later_results = &results[15 * rate as usize..];
        let admitted_count = later_results.iter().filter(|(_, is_admitted)| *is_admitted).count() as u32;
        assert!((14 * capacity..=16 * capacity).contains(&admitted_count), "{case}: {admitted_count} admitted");
        for &(duration, is_admitted) in later_results {
            assert!(duration.as_millis() < if is_admitted { 2000 } else { 100 }, "{case}: {duration:?}, {is_admitted}");
        }
        let results = offer_load(&cluster, capacity / 2, 6).await;
        let is_normal = |&(duration, is_admitted): &(Duration, bool)| is_admitted && duration.as_millis() < 200;
        assert!(results.iter().all(is_normal), "{case}: {results:?}");
    }
}

/// Offers 200 uncached and 100 cached queries/s for 30 s, while one site of three serves 60 reads a second.
#[tokio::test(start_paused = true)]
async fn congested_site_causes_busy_responses_for_uncached_queries_only() {
    let (cluster, mut queries) = (start_with_small_site(60, 1).await, Vec::new());
    for index in 0..9000 {
        let position = if index % 3 == 0 { CACHED_POSITION } else { 1_000_000 + index };
        let (cluster, request) = (cluster.clone(), json!({"kind": "count", "variant": format!("1:{position}:A:G")}));
        queries.push(tokio::spawn(async move {
            submit_as(&cluster, &format!("user{index}"), request).await.ok().map(|document| document.state)
        }));
        if index % 3 == 0 {
            sleep(Duration::from_millis(10)).await;
        }
    }
    let states: Vec<_> = join_all(queries).await.into_iter().map(Result::unwrap).collect();
    assert!(states.iter().step_by(3).all(Option::is_some));
    assert!(states.iter().flatten().all(|&state| state == QueryState::Complete));
    let admitted_count = states.iter().flatten().count();
    assert!(admitted_count > 3000 + 1700, "{admitted_count} queries were admitted");
}

#[track_caller]
fn assert_all_admitted(results: &[Result<Duration, QueryError>], max_duration_ms: u128) {
    for result in results {
        assert!(result.as_ref().is_ok_and(|duration| duration.as_millis() <= max_duration_ms), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn saturated_site_refuses_neither_a_light_user_beside_a_flood_nor_a_query_without_it() {
    let cluster = start_with_small_site(50, 1).await;
    let other_request = json!({"kind": "count", "variant": "1:1000000:A:G", "sites": ["s1", "s2"]});
    let (flood, light, other) = tokio::join!(
        offer_requests(&cluster, "flood", [1, 300, 15], build_request(), LONG_WAIT),
        offer_requests(&cluster, "light", [100, 10, 15], build_request(), LONG_WAIT),
        offer_requests(&cluster, "other", [100, 50, 15], other_request, LONG_WAIT)
    );
    assert!(flood.iter().any(Result::is_err));
    assert_all_admitted(&light, 5000);
    assert_all_admitted(&other, 50);
}

/// The burst is admitted before any reader has reported the queue, which takes 25 s.
#[tokio::test(start_paused = true)]
async fn queue_at_a_healthy_site_extends_only_a_default_timeout() {
    let cluster = start_with_small_site(4, 1).await;
    let submit_with_timeout = async {
        sleep(Duration::from_millis(50)).await;
        cluster.run_query(json!({"kind": "count", "variant": "1:1000000:A:G", "timeout_s": 10})).await
    };
    let burst =
        join_all((0..100).map(async |index| submit_as(&cluster, &format!("user{index}"), build_request()).await));
    let (results, document) = tokio::join!(burst, submit_with_timeout);
    assert!(results.into_iter().all(|result| result.unwrap().state == QueryState::Complete));
    assert_includes(&document, json!({"state": "partial", "incomplete_sites": ["s0"]}));
}

/// Readers rotate among the users, so no task ends before all do.
#[tokio::test(start_paused = true)]
async fn site_that_advances_all_tasks_at_once_is_limited_and_awaited() {
    let cluster = Arc::new(Cluster::start(create_many_datasets()[..3].to_vec()).await);
    let end_time = Instant::now() + Duration::from_secs(22);
    cluster.set_reaction(move |_, site, _| match site {
        "s0" => Reaction::AnswerAfter(end_time.saturating_duration_since(Instant::now())),
        _ => ANSWER,
    });
    let report_backlog = async {
        sleep(Duration::from_millis(200)).await;
        let condition = SiteCondition { is_backlogged: true, is_advancing: true, ..SiteCondition::default() };
        report_condition(&cluster, &WORKERS, condition).await;
    };
    let (results, ()) = tokio::join!(offer_load(&cluster, 40, 15), report_backlog);
    let admitted_count = results.iter().filter(|(_, is_admitted)| *is_admitted).count();
    assert!((8..40).contains(&admitted_count), "{admitted_count} queries were admitted");
}

/// Of three sites, `s0` ends each task after `duration_s`, and its readers report `condition`.
async fn start_with_long_tasks(duration_s: u64, condition: SiteCondition) -> Cluster {
    let mut datasets = create_many_datasets()[..3].to_vec();
    datasets[0].dataset.contigs.values_mut().for_each(|contig| contig.compressed_size = 100 << 20);
    let cluster = Cluster::start(datasets).await;
    let duration = Duration::from_secs(duration_s);
    cluster.set_reaction(move |_, site, _| if site == "s0" { Reaction::AnswerAfter(duration) } else { ANSWER });
    report_condition(&cluster, &WORKERS, condition).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn queue_of_bulk_reads_extends_only_the_timeout_of_a_large_query() {
    for is_slow in [false, true] {
        let condition = SiteCondition { is_advancing: true, is_slow, ..SiteCondition::default() };
        let cluster = start_with_long_tasks(700, condition).await;
        assert_eq!(cluster.run_query(build_request()).await["state"], "partial");
        let id = cluster.start_query(json!({"kind": "count", "region": "chr1"})).await;
        assert_eq!(cluster.get_document(&id, Duration::from_secs(800)).await["state"], "complete");
    }
}

#[tokio::test(start_paused = true)]
async fn replacement_during_an_extended_timeout_is_planned_again() {
    let condition = SiteCondition { is_backlogged: true, is_advancing: true, ..SiteCondition::default() };
    let (cluster, start_time) = (start_with_long_tasks(0, condition).await, Instant::now());
    cluster.set_reaction(move |_, site, _| match site {
        "s0" if start_time.elapsed() < Duration::from_secs(18) => {
            Reaction::Fail(TaskError::WorkerUnavailable(WorkerFailure::Overloaded))
        }
        _ => ANSWER,
    });
    let id = cluster.start_query(json!({"kind": "count", "variant": "1:100:A:G"})).await;
    sleep(Duration::from_secs(15)).await;
    for (id, site) in [("added", "s1"), ("d0", "s0")] {
        cluster.register_dataset(ModelDataset::new(id, site, vec![Record::parse("1:100:A:G", "01")])).await;
    }
    let expected = json!({"state": "complete", "result": {"carrier_count": 4}});
    assert_includes(&cluster.get_document(&id, LONG_WAIT).await, expected);
}

#[tokio::test(start_paused = true)]
async fn round_of_a_waiting_query_awaits_a_site_that_advances_until_its_timeout() {
    let condition = SiteCondition { is_backlogged: true, is_advancing: true, ..SiteCondition::default() };
    for (timeout_s, state, max_duration_s) in [(60, "complete", 26), (15, "partial", 16)] {
        let cluster = start_with_long_tasks(25, condition).await;
        let token = Token { principal: create_user("alice"), expires_at_unix_s: u64::MAX };
        cluster.change_catalog(CatalogChange::PutToken([0; 32], token.into())).await;
        let request = json!({"kind": "count", "variant": "1:100:A:G", "timeout_s": timeout_s, "wait_for_sites": true});
        let (start_time, id) = (Instant::now(), cluster.start_query(request).await);
        assert_eq!(cluster.get_document(&id, LONG_WAIT).await["state"], state);
        assert!(start_time.elapsed().as_secs() <= max_duration_s, "{:?}", start_time.elapsed());
    }
}

/// A heavy user's reads are of a lower class, so the readers report no backlog for them.
#[tokio::test(start_paused = true)]
async fn flood_of_demoted_queries_is_limited_at_its_site() {
    let cluster = Arc::new(Cluster::start(create_many_datasets()[..3].to_vec()).await);
    let mut idle_time = Instant::now();
    cluster.set_reaction(move |_, site, _| {
        if site != "s0" {
            return ANSWER;
        }
        idle_time = idle_time.max(Instant::now()) + Duration::from_millis(50);
        Reaction::AnswerAfter(idle_time - Instant::now())
    });
    report_condition(&cluster, &WORKERS, SiteCondition { is_advancing: true, ..SiteCondition::default() }).await;
    let (flood, light) = tokio::join!(
        offer_requests(&cluster, "flood", [1, 100, 90], build_request(), LONG_WAIT),
        offer_requests(&cluster, "light", [100, 1, 90], build_request(), LONG_WAIT)
    );
    assert!(flood.iter().flatten().count() >= 1500);
    assert_all_admitted(&light[45..], 5000);
}

/// Its readers report a backlog, because the bodies of its responses trickle.
#[tokio::test(start_paused = true)]
async fn site_that_ends_no_task_refuses_no_query_and_extends_no_timeout() {
    let cluster = Arc::new(Cluster::start(create_many_datasets()[..3].to_vec()).await);
    cluster.set_reaction(|_, site, _| if site == "s0" { HANG } else { ANSWER });
    report_condition(&cluster, &WORKERS, SiteCondition { is_backlogged: true, ..SiteCondition::default() }).await;
    sleep(Duration::from_secs(6)).await;
    let start_time = Instant::now();
    let run_query = async |index: u32| {
        sleep(Duration::from_millis(20) * index).await;
        submit_as(&cluster, &format!("user{index}"), build_request()).await.unwrap().state
    };
    assert_eq!(join_all((0..100).map(run_query)).await, [QueryState::Partial; 100]);
    assert!(start_time.elapsed() < Duration::from_secs(12), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn backlogs_that_a_lack_of_cpu_causes_at_many_sites_limit_no_site() {
    let cluster = Arc::new(Cluster::start(create_many_datasets()).await);
    cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::from_secs(2)));
    let condition = SiteCondition { is_backlogged: true, ..SiteCondition::default() };
    let list_conditions = || (0..30).map(|index| (format!("s{index}").into(), condition)).collect();
    cluster.workers.lock().site_conditions = WORKERS.map(|id| (id, list_conditions())).into();
    cluster.workers.lock().queue_delay = Duration::from_millis(20);
    cluster.run_query(build_request()).await;
    assert_all_admitted(&offer_requests(&cluster, "user", [2000, 30, 2], build_request(), LONG_WAIT).await, 2100);
}
