//! Busy responses, budgets and plans that cannot meet their timeout.

use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::{QueryDocument, QueryState};
use fedvar_protocol::catalog::{CatalogChange, Site, Token};
use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::task::Operation;
use fedvar_query::{QueryConfig, QueryError, QuerySubmission};
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use crate::answers::create_datasets;
use crate::cluster::{ANSWER, Cluster, LONG_WAIT, Reaction, WORKERS, create_user};
use crate::failures::create_many_datasets;
use crate::model::{ModelDataset, Record};

pub async fn submit_as(cluster: &Cluster, user: &str, request: Value) -> Result<QueryDocument, QueryError> {
    let submission = QuerySubmission { principal: create_user(user), ..cluster.build_submission(request).await };
    cluster.engine.submit_query(submission).await
}

fn build_variant_request() -> Value {
    json!({"kind": "count", "variant": "chr2:100:A:G"})
}

#[tokio::test(start_paused = true)]
async fn flooding_user_gets_the_busy_responses_and_a_burst_is_served() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::from_millis(300)));
    let submit_all = |user, query_count| {
        join_all((0..query_count).map(|_| submit_as(&cluster, user, build_variant_request())).collect::<Vec<_>>())
    };
    let later_burst = async {
        sleep(Duration::from_millis(100)).await;
        submit_all("bob", 500).await
    };
    let (flood, burst) = tokio::join!(submit_all("mallory", 10_000), later_burst);
    assert!(burst.iter().all(|result| result.as_ref().is_ok_and(|document| document.state == QueryState::Complete)));
    let refusals: Vec<_> = flood.into_iter().filter_map(Result::err).collect();
    assert!(refusals.len() > 5000);
    assert!(refusals.iter().all(|error| (error.get_http_status(), error.get_retry_after_s()) == (429, Some(1))));
}

/// Offers `query_count` queries at `load_factor` times the rate of workers that serve 100 a second in arrival order.
/// Returns the states of the admitted ones.
async fn offer_overload(user_count: u32, query_count: u32, load_factor: u32) -> Vec<QueryState> {
    let cluster = Arc::new(Cluster::start(create_datasets()).await);
    let mut idle_time = Instant::now();
    cluster.set_reaction(move |_, _, _| {
        idle_time = idle_time.max(Instant::now()) + Duration::from_millis(10);
        Reaction::AnswerAfter(idle_time - Instant::now())
    });
    let mut queries = Vec::new();
    for index in 0..query_count {
        let (cluster, user) = (cluster.clone(), format!("user{}", index % user_count));
        queries.push(tokio::spawn(async move {
            submit_as(&cluster, &user, build_variant_request()).await.ok().map(|document| document.state)
        }));
        if index % load_factor == 0 {
            sleep(Duration::from_millis(10)).await;
        }
    }
    join_all(queries).await.into_iter().filter_map(Result::unwrap).collect()
}

#[tokio::test(start_paused = true)]
async fn sudden_surge_gives_busy_responses_instead_of_timeouts() {
    for load_factor in [5, 12] {
        let states = offer_overload(2000, 1000 * load_factor, load_factor).await;
        assert!(states.len() > 1000, "{} queries were admitted", states.len());
        assert!(states.iter().all(|&state| state == QueryState::Complete), "at {load_factor} times the capacity");
    }
}

async fn check_overload(user_count: u32) {
    let states = offer_overload(user_count, 12_000, 3).await;
    assert!(states.len() > 3600, "{} queries were admitted", states.len());
    assert!(states.iter().all(|&state| state == QueryState::Complete));
}

#[tokio::test(start_paused = true)]
async fn overload_by_many_users_gives_busy_responses_instead_of_timeouts() {
    check_overload(2000).await;
}

#[tokio::test(start_paused = true)]
async fn overload_by_one_user_gives_busy_responses_instead_of_timeouts() {
    check_overload(1).await;
}

/// The workers serve the queries in arrival order, and report their queue as a wait for a thread.
async fn start_with_service_time(service_time: Duration) -> Arc<Cluster> {
    let cluster = Arc::new(Cluster::start(create_datasets()).await);
    cluster.run_query(build_variant_request()).await;
    let idle_time = Arc::new(Mutex::new(Instant::now()));
    let (task_idle_time, reporting_cluster) = (idle_time.clone(), cluster.clone());
    cluster.set_reaction(move |_, _, _| {
        let mut idle_time = task_idle_time.lock();
        *idle_time = Instant::now().max(*idle_time) + service_time;
        Reaction::AnswerAfter(*idle_time - Instant::now())
    });
    tokio::spawn(async move {
        loop {
            let queue_duration = idle_time.lock().saturating_duration_since(Instant::now());
            reporting_cluster.workers.lock().queue_delay = queue_duration / 4;
            sleep(Duration::from_millis(10)).await;
        }
    });
    cluster
}

#[tokio::test(start_paused = true)]
async fn surge_that_exhausts_the_cpu_does_not_delay_the_admitted_queries() {
    for load_factor in [3, 10] {
        let cluster = start_with_service_time(Duration::from_millis(1)).await;
        assert_undelayed(&offer_load(&cluster, "user", [2000, 200, 1]).await);
        let results = offer_load(&cluster, "user", [2000, 1000 * load_factor, 3]).await;
        let durations: Vec<_> = results.into_iter().flatten().sorted().collect();
        let p99 = durations[durations.len() * 99 / 100];
        assert!(durations.len() > 2700 && p99.as_millis() < 200, "{} admitted, p99 {p99:?}", durations.len());
        assert_undelayed(&offer_load(&cluster, "user", [2000, 200, 1]).await);
    }
}

/// What is not refused early costs the router, the parser and often a wait, which the admitted queries then lack.
#[tokio::test(start_paused = true)]
async fn most_of_a_surge_is_refused_early_but_no_repetition_and_nothing_after_it() {
    let cluster = start_with_service_time(Duration::from_millis(5)).await;
    let submission = cluster.build_submission(build_variant_request()).await;
    let (user, catalog) = (submission.principal.user.clone(), submission.catalog.clone());
    cluster.engine.submit_query(QuerySubmission { idempotency_key: Some("used".into()), ..submission }).await.unwrap();
    let find_refusal = async |key| cluster.engine.find_early_refusal(&user, &catalog, key).await;
    let sample_refusals = async {
        sleep(Duration::from_secs(2)).await;
        let mut refusal_count = 0;
        for _ in 0..300 {
            sleep(Duration::from_millis(3)).await;
            assert!(cluster.engine.was_overloaded() && find_refusal(Some("used")).await.is_none());
            refusal_count += u32::from(find_refusal(Some("new")).await.is_some_and(|error| error.code == "busy"));
        }
        refusal_count
    };
    let (results, refusal_count) = tokio::join!(offer_load(&cluster, "user", [2000, 2000, 4]), sample_refusals);
    assert!(refusal_count >= 180, "{refusal_count} of 300");
    assert!(results.iter().flatten().count() >= 780);
    sleep(Duration::from_secs(1)).await;
    assert!(find_refusal(None).await.is_none() && !cluster.engine.was_overloaded());
}

/// A known bug. The initial window of 128 queries holds 0.64 s of work here, as when several nodes share few cores.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "outage-22")]
async fn surge_on_shared_cores_does_not_delay_the_admitted_queries() {
    let cluster = start_with_service_time(Duration::from_millis(5)).await;
    let durations = Vec::from_iter(offer_load(&cluster, "user", [2000, 600, 10]).await.into_iter().flatten().sorted());
    let p99 = durations[durations.len() * 99 / 100];
    assert!(durations.len() > 1800, "{} queries were admitted", durations.len());
    assert!(p99.as_millis() < 200, "outage-22: p99 {p99:?}");
}

const CACHED_POSITION: u64 = 200;

/// The workers serve `capacity` reading queries a second in arrival order, from a queue that no ping reports, such as
/// that for decoding or for read memory. Without the queue, a read takes 50 ms.
async fn start_with_unreported_queue(capacity: u32) -> Arc<Cluster> {
    let (cluster, mut idle_time) = (Cluster::start(create_datasets()).await, Instant::now());
    cluster.set_reaction(move |_, _, task| match &task.operation {
        Operation::Lookup(lookups) if lookups[0].variant.position == CACHED_POSITION => {
            Reaction::AnswerAfter(Duration::ZERO)
        }
        _ => {
            idle_time = idle_time.max(Instant::now()) + Duration::from_secs(1) / capacity;
            Reaction::AnswerAfter(idle_time - Instant::now() + Duration::from_millis(50))
        }
    });
    Arc::new(cluster)
}

#[track_caller]
fn assert_admitted(results: &[Result<Duration, QueryError>], min_count: usize, max_duration_ms: u128) {
    let (count, duration) = (results.iter().flatten().count(), results.iter().flatten().max().unwrap());
    assert!(count >= min_count && duration.as_millis() <= max_duration_ms, "{count} admitted, up to {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn unreported_queue_is_bounded_at_every_rate_and_ends_with_the_load() {
    for rate in [600, 1500, 5000] {
        let cluster = start_with_unreported_queue(500).await;
        let results = offer_load(&cluster, "user", [2000, rate, 4]).await;
        assert_admitted(&results, 1900, 1000);
        assert_admitted(&results[2 * rate as usize..], 950, 350);
        assert_admitted(&offer_load(&cluster, "user", [2000, 450, 2]).await, 900, 100);
    }
}

/// The cached queries make their 64 kb window count as cached, as absent variants do in a cold start.
#[tokio::test(start_paused = true)]
async fn queries_that_are_wrongly_expected_to_be_cached_are_bounded() {
    for (capacity, max_duration_ms) in [(200, 500), (40, 2000)] {
        let cluster = start_with_unreported_queue(capacity).await;
        let cached_request = json!({"kind": "count", "variant": format!("chr2:{CACHED_POSITION}:A:G")});
        let (_, results) = tokio::join!(
            offer_requests(&cluster, "other", [2000, 1000, 12], cached_request, LONG_WAIT),
            offer_load(&cluster, "user", [2000, capacity * 3 / 2, 12])
        );
        assert_admitted(&results[results.len() * 3 / 4..], 2 * capacity as usize, max_duration_ms);
    }
}

#[tokio::test(start_paused = true)]
async fn unreported_queue_refuses_no_cached_query_after_its_onset() {
    let cluster = start_with_unreported_queue(200).await;
    let cached_request = json!({"kind": "count", "variant": format!("chr1:{CACHED_POSITION}:A:G")});
    let (cached, uncached) = tokio::join!(
        offer_requests(&cluster, "other", [2000, 200, 4], cached_request, LONG_WAIT),
        offer_load(&cluster, "user", [2000, 1000, 4])
    );
    assert_admitted(&cached[400..], 400, 20);
    assert_admitted(&uncached[2000..], 380, 350);
}

/// The workers serve 8 queries a second, so the 128 queries of the initial window would take 16 s.
#[tokio::test(start_paused = true)]
async fn surge_of_queries_with_many_tasks_gives_no_partial_answer() {
    let create_dataset = |index| {
        ModelDataset::new(&format!("d{index}"), &format!("s{}", index % 5), vec![Record::parse("2:100:A:G", "01")])
    };
    let (cluster, mut idle_time) = (Cluster::start((0..512).map(create_dataset).collect()).await, Instant::now());
    cluster.workers.lock().is_recording = false;
    cluster.set_reaction(move |_, _, _| {
        idle_time = idle_time.max(Instant::now()) + Duration::from_secs(1) / (8 * 512);
        Reaction::AnswerAfter(idle_time - Instant::now())
    });
    assert_admitted(&offer_load(&Arc::new(cluster), "user", [2000, 200, 4]).await, 32, 8000);
}

/// The excess lasts for 2 s, as while the caches fill.
#[tokio::test(start_paused = true)]
async fn short_excess_of_reads_waits_without_a_busy_response() {
    let cluster = start_with_unreported_queue(300).await;
    let (excess, steady) =
        tokio::join!(offer_load(&cluster, "other", [2000, 400, 2]), offer_load(&cluster, "user", [2000, 100, 6]));
    assert_admitted(&excess, 800, 3000);
    assert_admitted(&steady, 600, 3000);
}

#[tokio::test(start_paused = true)]
async fn burst_of_one_user_waits_for_the_read_window() {
    let cluster = start_with_unreported_queue(200).await;
    let results = join_all((0..500).map(|_| submit_as(&cluster, "bob", build_variant_request()))).await;
    assert!(results.into_iter().all(|result| result.unwrap().state == QueryState::Complete));
}

#[tokio::test(start_paused = true)]
async fn short_wait_does_not_bypass_the_read_window() {
    for wait in [Duration::ZERO, Duration::from_secs(1)] {
        let cluster = start_with_unreported_queue(200).await;
        let results = offer_requests(&cluster, "user", [1, 500, 6], build_variant_request(), wait).await;
        let admitted_count = results.iter().flatten().count();
        assert!((1200..2500).contains(&admitted_count), "{admitted_count} admitted with wait {wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_or_distant_sites_cause_no_busy_response() {
    for (slow_sites, latency_ms) in [(&["s0"][..], 3000), (&["s0", "s1", "s2"], 800)] {
        let cluster = Arc::new(Cluster::start(create_many_datasets()[..3].to_vec()).await);
        let condition = SiteCondition { is_slow: true, ..SiteCondition::default() };
        if latency_ms >= 1000 {
            cluster.workers.lock().site_conditions = WORKERS.map(|id| (id, [("s0".into(), condition)].into())).into();
        }
        cluster.set_reaction(move |_, site, _| match slow_sites.contains(&site) {
            true => Reaction::AnswerAfter(Duration::from_millis(latency_ms)),
            false => ANSWER,
        });
        let request = json!({"kind": "count", "variant": "1:100:A:G"});
        let results = offer_requests(&cluster, "user", [2000, 400, 6], request, LONG_WAIT).await;
        assert_admitted(&results, 2400, u128::from(latency_ms) + 1000);
        assert_admitted(&results[1200..], 1200, u128::from(latency_ms) + 50);
    }
}

/// The smallest window, of 32 queries, takes 0.8 s here.
#[tokio::test(start_paused = true)]
async fn queries_that_a_queue_delays_stay_in_the_window() {
    let cluster = start_with_service_time(Duration::from_millis(25)).await;
    let results = offer_load(&cluster, "user", [2000, 400, 12]).await;
    let durations: Vec<_> = results.into_iter().skip(400 * 9).flatten().collect();
    assert!(durations.len() > 100 && durations.iter().all(|duration| duration.as_millis() < 1000), "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn budgets_count_variants_and_rows_and_refill() {
    let mut cluster = Cluster::start(create_datasets()).await;
    cluster.config = QueryConfig { user_variants_per_hour: 10, user_rows_per_hour: 3, ..QueryConfig::default() };
    cluster.restart_engine();
    let build_list = |count: u32| json!({"kind": "exists", "variants": Vec::from_iter((1..=count).map(|position| format!("1:{position}:A:C")))});
    assert_eq!(cluster.try_query(build_list(11)).await.unwrap_err().get_http_status(), 413);
    cluster.try_query(build_list(8)).await.unwrap();
    let error = cluster.try_query(build_list(3)).await.unwrap_err();
    assert_eq!((error.code, error.get_retry_after_s()), ("budget_exceeded", Some(360)));

    let records_request = json!({"kind": "records", "region": "chr1"});
    for _ in 0..2 {
        submit_as(&cluster, "bob", records_request.clone()).await.unwrap();
    }
    assert!(submit_as(&cluster, "bob", records_request).await.unwrap_err().message.contains("3 rows an hour"));
    submit_as(&cluster, "bob", build_variant_request()).await.unwrap();
    sleep(Duration::from_secs(360)).await;
    cluster.try_query(build_list(3)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn waiting_query_waits_for_the_budget_of_rows_until_its_timeout() {
    let mut cluster = Cluster::start(create_datasets()).await;
    cluster.config.user_rows_per_hour = 1;
    cluster.restart_engine();
    let token = Token { principal: create_user("alice"), expires_at_unix_s: u64::MAX };
    cluster.change_catalog(CatalogChange::PutToken([0; 32], token.into())).await;
    let pause_site = |paused| CatalogChange::PutSite(Site { id: "s1".into(), paused, ..Site::default() }.into());
    cluster.change_catalog(pause_site(true)).await;
    let mut ids = Vec::new();
    for timeout_s in [100, 86_400] {
        let request = json!({"kind": "records", "region": "chr1", "wait_for_sites": true, "timeout_s": timeout_s});
        ids.push(cluster.start_query(request).await);
        sleep(Duration::from_millis(300)).await;
    }
    cluster.run_query(json!({"kind": "records", "region": "chr1"})).await;
    cluster.change_catalog(pause_site(false)).await;
    sleep(Duration::from_secs(130)).await;
    assert_eq!(cluster.get_document(&ids[0], Duration::ZERO).await["error"]["code"], "budget_exceeded");
    assert_eq!(cluster.get_document(&ids[1], Duration::ZERO).await["state"], "running");
}

#[tokio::test(start_paused = true)]
async fn plan_that_cannot_meet_its_timeout_names_the_dataset_and_the_remedy() {
    let mut datasets = create_datasets();
    datasets[0].dataset.contigs.values_mut().for_each(|contig| contig.compressed_size = 3 << 40);
    let cluster = Cluster::start(datasets).await;
    let error = cluster.try_query(json!({"kind": "count", "region": "chr1"})).await.unwrap_err();
    assert_eq!((error.get_http_status(), error.code), (422, "plan_too_large"));
    assert!(
        error.message.contains("datasets d1 (3298.535 GB);") && error.message.contains("fedvar summarize"),
        "{error}"
    );
    for remedy in [json!({"timeout_s": 3000}), json!({"datasets": ["d2", "d3"]}), json!({"kind": "exists"})] {
        let mut request = json!({"kind": "count", "region": "chr1"});
        request.as_object_mut().unwrap().extend(remedy.as_object().unwrap().clone());
        assert_eq!(cluster.run_query(request).await["state"], "complete");
    }

    let site = Site { id: "s3".into(), max_bytes_per_second: Some(10), ..Site::default() };
    cluster.change_catalog(CatalogChange::PutSite(site.into())).await;
    let error = cluster.try_query(json!({"kind": "count", "region": "chr2", "timeout_s": 20})).await.unwrap_err();
    assert!(error.message.contains("at least 100 s") && error.message.contains("d4"), "{error}");
}

/// Sends `rate` uncached queries a second from `user_count` users, and returns each one's duration or error.
async fn offer_load(cluster: &Arc<Cluster>, user_prefix: &str, load: [u32; 3]) -> Vec<Result<Duration, QueryError>> {
    offer_requests(cluster, user_prefix, load, build_variant_request(), LONG_WAIT).await
}

/// Asserts that each admitted query becomes complete.
pub async fn offer_requests(
    cluster: &Arc<Cluster>,
    user_prefix: &str,
    [user_count, rate, duration_s]: [u32; 3],
    request: Value,
    wait: Duration,
) -> Vec<Result<Duration, QueryError>> {
    let (start_time, mut queries) = (Instant::now(), Vec::new());
    for index in 0..rate * duration_s {
        sleep_until(start_time + Duration::from_secs(1) * index / rate).await;
        let (cluster, request, send_time) = (cluster.clone(), request.clone(), Instant::now());
        let user = create_user(&format!("{user_prefix}{}", index % user_count));
        queries.push(tokio::spawn(async move {
            let submission =
                QuerySubmission { principal: user.clone(), wait, ..cluster.build_submission(request).await };
            let mut document = cluster.engine.submit_query(submission).await?;
            if wait < LONG_WAIT {
                document = cluster.engine.get_query(&document.id, &user, LONG_WAIT).await.unwrap();
            }
            assert_eq!(document.state, QueryState::Complete);
            Ok(send_time.elapsed())
        }));
    }
    join_all(queries).await.into_iter().map(Result::unwrap).collect()
}

/// A query takes 300 ms.
async fn start_with_queue_delay(queue_delay_ms: u64) -> Arc<Cluster> {
    let cluster = Cluster::start(create_datasets()).await;
    cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::from_millis(300)));
    cluster.workers.lock().queue_delay = Duration::from_millis(queue_delay_ms);
    cluster.run_query(build_variant_request()).await;
    Arc::new(cluster)
}

fn assert_undelayed(results: &[Result<Duration, QueryError>]) {
    for (index, result) in results.iter().enumerate() {
        assert!(result.as_ref().is_ok_and(|duration| duration.as_millis() < 350), "query {index}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn queue_delay_limits_the_flooding_users_before_their_queries_are_planned() {
    for queue_delay_ms in [30, 200] {
        check_flood(queue_delay_ms).await;
    }
}

async fn check_flood(queue_delay_ms: u64) {
    let cluster = start_with_queue_delay(queue_delay_ms).await;
    let send_invalid_request = async {
        sleep(Duration::from_millis(3010)).await;
        submit_as(&cluster, "heavy0", json!({"kind": "count", "variant": "invalid"})).await.unwrap_err()
    };
    let (light, heavy, error) = tokio::join!(
        offer_load(&cluster, "light", [100, 100, 4]),
        offer_load(&cluster, "heavy", [5, 2000, 4]),
        send_invalid_request
    );
    assert_eq!(error.code, "busy");
    assert_undelayed(&light);
    let admitted_count = heavy.iter().flatten().count();
    assert!((400..1000).contains(&admitted_count), "{admitted_count} queries were admitted");
}

#[tokio::test(start_paused = true)]
async fn heavy_user_within_an_equal_share_is_served_beside_a_flood() {
    let cluster = start_with_queue_delay(0).await;
    let (light, script, flood) = tokio::join!(
        offer_load(&cluster, "light", [100, 50, 5]),
        offer_load(&cluster, "script", [1, 100, 5]),
        offer_load(&cluster, "flood", [1, 3000, 5])
    );
    assert_undelayed(&light);
    assert_undelayed(&script);
    assert!(flood.iter().flatten().count() < 3000);
    assert!(flood.iter().filter_map(|result| result.as_ref().err()).all(|error| error.message.contains("user flood0")));
}

#[tokio::test(start_paused = true)]
async fn heavy_user_gets_the_capacity_that_light_users_leave() {
    let cluster = start_with_queue_delay(0).await;
    let (light, heavy) =
        tokio::join!(offer_load(&cluster, "light", [100, 20, 14]), offer_load(&cluster, "heavy", [1, 600, 14]));
    assert_undelayed(&light);
    assert_undelayed(&heavy[12 * 600..]);
}

#[tokio::test(start_paused = true)]
async fn overload_spreads_the_retries_and_ends_with_the_load() {
    let cluster = start_with_queue_delay(200).await;
    let results = offer_load(&cluster, "user", [2000, 2000, 4]).await;
    let delays_s = results.iter().filter_map(|result| result.as_ref().err()?.get_retry_after_s());
    assert!(delays_s.clone().count() > 4000 && delays_s.filter(|&delay_s| delay_s <= 5).count() < 2500);
    cluster.workers.lock().queue_delay = Duration::ZERO;
    assert_undelayed(&offer_load(&cluster, "user", [2000, 400, 4]).await[1200..]);
}
