//! Answers while sites and workers fail.

use std::time::Duration;

use fedvar_protocol::catalog::{CatalogChange, Site, Token};
use fedvar_protocol::task::{SiteFailure, TaskError, WorkerFailure};
use fedvar_protocol::tuning::QueryTuning;
use itertools::Itertools;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::answers::create_datasets;
use crate::cluster::{ANSWER, Cluster, HANG, LONG_WAIT, Reaction, assert_includes, create_user};
use crate::model::{ModelDataset, Record};

#[tokio::test(start_paused = true)]
async fn miss_with_an_unavailable_site_is_not_absent() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster.set_reaction(|_, site, _| {
        if site == "s1" {
            Reaction::Fail(TaskError::SiteUnavailable(SiteFailure::ReadFailed { cause: "refused".into() }))
        } else {
            ANSWER
        }
    });
    let start_time = Instant::now();
    let document = cluster.run_query(json!({"kind": "count", "variant": "chr1:100:A:G"})).await;
    assert!(start_time.elapsed() < Duration::from_millis(100));
    assert_includes(
        &document,
        json!({"state": "partial", "incomplete_sites": ["s1"],
            "result": {"exists": null, "carrier_count": 0, "sample_count": 3},
            "sites": [{"state": "incomplete", "reason": "refused", "exists": null}, {"state": "complete"}, {}]}),
    );
}

#[tokio::test(start_paused = true)]
async fn hung_site_is_incomplete_within_the_timeout() {
    let mut datasets = create_datasets();
    datasets[0]
        .dataset
        .contigs
        .values_mut()
        .for_each(|contig| (contig.shard_shift, contig.compressed_size) = (4, 1 << 20));
    for row_buffer_kib in [0, 1 << 20] {
        let tuning = QueryTuning { run_size_kib: 1, row_buffer_kib, ..QueryTuning::default() };
        let cluster = Cluster::start_with_tuning(datasets.clone(), tuning).await;
        cluster.set_reaction(|_, site, _| if site == "s2" { HANG } else { ANSWER });
        let start_time = Instant::now();
        let document = cluster.run_query(json!({"kind": "records", "region": "chr1", "timeout_s": 3})).await;
        assert!(start_time.elapsed() < Duration::from_secs(3));
        let expected_rows = json!([{"position": 100}, {"position": 200, "carrier_count": 2, "site_count": 1}]);
        assert_includes(
            &document,
            json!({"incomplete_sites": ["s2"], "result": {"exists": true, "records": expected_rows}}),
        );
    }
}

#[tokio::test(start_paused = true)]
async fn slow_site_beside_spilled_rows_has_the_whole_timeout() {
    let tuning = QueryTuning { row_buffer_kib: 0, ..QueryTuning::default() };
    let cluster = Cluster::start_with_tuning(create_datasets(), tuning).await;
    for (delays_ms, expected_sites) in
        [([18_000, 10], json!([])), ([18_000, 3000], json!([])), ([21_000, 3000], json!(["s2"]))]
    {
        cluster.set_reaction(move |_, site, _| {
            Reaction::AnswerAfter(Duration::from_millis(delays_ms[usize::from(site != "s2")]))
        });
        let document = cluster.run_query(json!({"kind": "records", "region": "chr1", "timeout_s": 20})).await;
        assert_eq!(document["incomplete_sites"], expected_sites, "{document}");
    }
}

#[tokio::test(start_paused = true)]
async fn hung_site_beside_spilled_rows_leaves_a_slowed_site_complete() {
    let tuning = QueryTuning { row_buffer_kib: 0, ..QueryTuning::default() };
    let cluster = Cluster::start_with_tuning(crate::balancing::create_wide_datasets(3), tuning).await;
    let request = json!({"kind": "records", "region": "chr1", "timeout_s": 300});
    let mut skipping_request = request.clone();
    skipping_request["skipped_sites"] = json!(["s0"]);
    let expected_result = cluster.run_query(skipping_request).await["result"].take();
    // The site hangs at its first task, or after the merge has begun.
    for mut answered_count in [0, 6] {
        let start_time = Instant::now();
        cluster.set_reaction(move |_, site, _| match site {
            "s0" if answered_count == 0 => HANG,
            "s0" => {
                answered_count -= 1;
                ANSWER
            }
            _ if start_time.elapsed() < Duration::from_secs(5) => ANSWER,
            _ => Reaction::AnswerAfter(Duration::from_millis(100)),
        });
        let document = cluster.run_query(request.clone()).await;
        assert_includes(&document, json!({"incomplete_sites": ["s0"], "result": expected_result}));
        assert!(start_time.elapsed() < Duration::from_secs(300), "{:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn paused_site_is_incomplete_and_gets_no_task() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster
        .change_catalog(CatalogChange::PutSite(Site { id: "s1".into(), paused: true, ..Site::default() }.into()))
        .await;
    let document = cluster.run_query(json!({"kind": "exists", "variant": "chr1:100:A:G"})).await;
    assert_includes(&document, json!({"state": "partial", "incomplete_sites": ["s1"], "result": {"exists": null}}));
    assert_eq!(cluster.workers.lock().received_tasks.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn reader_that_is_cut_off_from_a_site_is_replaced() {
    let cluster = Cluster::start(create_datasets()).await;
    for failing_worker in 1..=3 {
        cluster.set_reaction(move |worker, _, _| match worker == failing_worker {
            true => Reaction::Fail(TaskError::SiteUnavailable(SiteFailure::ReadFailed { cause: "unreachable".into() })),
            false => ANSWER,
        });
        assert_eq!(cluster.run_query(json!({"kind": "count", "region": "chr1"})).await["state"], "complete");
    }
}

#[tokio::test(start_paused = true)]
async fn query_waits_for_a_site_to_get_readers() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster.set_readers("s2", &[]).await;
    let document = cluster.run_query(json!({"kind": "count", "region": "chr1", "timeout_s": 1})).await;
    assert!(document["sites"][1]["reason"].as_str().unwrap().contains("no worker holds a read permit"), "{document}");
    let id = cluster.start_query(json!({"kind": "count", "region": "chr1"})).await;
    sleep(Duration::from_secs(5)).await;
    cluster.set_readers("s2", &[2]).await;
    assert_includes(
        &cluster.get_document(&id, LONG_WAIT).await,
        json!({"state": "complete", "result": {"carrier_count": 4}}),
    );
}

#[tokio::test(start_paused = true)]
async fn replaced_dataset_is_planned_again() {
    let cluster = Cluster::start(create_datasets()).await;
    let submission = cluster.build_submission(json!({"kind": "count", "variant": "chr1:200:CTT:C"})).await;
    cluster.register_dataset(ModelDataset::new("d3", "s2", vec![Record::parse("1:200:CTT:C", "1111111")])).await;
    let document = cluster.engine.submit_query(submission).await.unwrap();
    assert_eq!(document.catalog_version, cluster.ledger.get_local_catalog().version);
    assert_eq!(document.result.unwrap().carrier_count, Some(Some(9)));
}

/// Replaces `d1` after 8 of 10 s. Its site `s1` then answers after `delay`, and the other sites need 3 s throughout.
async fn run_query_with_late_replacement(cluster: &Cluster, request: Value, delay: Duration) -> Value {
    let start_time = Instant::now();
    cluster.set_reaction(move |_, site, _| match site {
        "s1" if start_time.elapsed() < Duration::from_secs(8) => {
            Reaction::Fail(TaskError::WorkerUnavailable(WorkerFailure::Overloaded))
        }
        "s1" => Reaction::AnswerAfter(delay),
        _ => Reaction::AnswerAfter(Duration::from_secs(3)),
    });
    let id = cluster.start_query(request).await;
    sleep(Duration::from_millis(7900)).await;
    // The second dataset moves the task indexes of the other sites.
    for id in ["added", "d1"] {
        cluster.register_dataset(ModelDataset::new(id, "s1", vec![Record::parse("1:200:CTT:C", "1111111")])).await;
    }
    let document = cluster.get_document(&id, LONG_WAIT).await;
    assert!(start_time.elapsed() < Duration::from_secs(10), "{:?}", start_time.elapsed());
    document
}

#[tokio::test(start_paused = true)]
async fn dataset_that_is_replaced_near_the_deadline_leaves_the_other_sites_complete_within_the_timeout() {
    let variants = json!(["chr1:100:A:G", "chr1:200:CTT:C"]);
    let targets = [("variant", &variants[1]), ("variants", &variants), ("region", &json!("chr1"))];
    for (kind, (field, target)) in ["exists", "count", "records"].into_iter().cartesian_product(targets) {
        for (delay_ms, expected_sites) in [(10, json!([])), (3000, json!(["s1"]))] {
            let cluster = Cluster::start(create_datasets()).await;
            let mut request = json!({"kind": kind, field: target, "timeout_s": 10});
            let delay = Duration::from_millis(delay_ms);
            let document = run_query_with_late_replacement(&cluster, request.clone(), delay).await;
            cluster.set_reaction(|_, _, _| ANSWER);
            request["skipped_sites"] = if delay_ms == 10 { Value::Null } else { expected_sites.clone() };
            let expected = cluster.run_query(request).await;
            assert_eq!(document["incomplete_sites"], expected_sites, "{document}");
            assert_eq!(document["result"], expected["result"]);
            assert_eq!(document["catalog_version"], expected["catalog_version"]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn late_replacement_at_a_failing_site_leaves_a_site_with_a_new_dataset_complete() {
    for waits_for_sites in [true, false] {
        let cluster = Cluster::start(create_many_datasets()).await;
        let token = Token { principal: create_user("alice"), expires_at_unix_s: u64::MAX };
        cluster.change_catalog(CatalogChange::PutToken([0; 32], token.into())).await;
        cluster.set_reaction(|_, site, _| match site {
            "s1" => Reaction::Fail(TaskError::WorkerUnavailable(WorkerFailure::Overloaded)),
            _ => Reaction::AnswerAfter(Duration::from_millis(900)),
        });
        let request =
            json!({"kind": "count", "variant": "1:100:A:G", "timeout_s": 10, "wait_for_sites": waits_for_sites});
        let id = cluster.start_query(request).await;
        // The retries of `s1` are 0.8 s apart, so one meets the replacement before the deadline of 9.75 s.
        for (delay_ms, id, site) in [(3000, "added", "s0"), (5900, "d1", "s1")] {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.register_dataset(ModelDataset::new(id, site, vec![Record::parse("1:100:A:G", "01")])).await;
        }
        let document = cluster.get_document(&id, LONG_WAIT).await;
        // Only the last round of a waiting query is planned after the registrations.
        let result = json!({"carrier_count": 29 + u32::from(waits_for_sites)});
        assert_includes(&document, json!({"incomplete_sites": ["s1"], "result": result}));
    }
}

/// Returns 30 datasets at 30 sites, so that every worker has tasks in every query.
pub fn create_many_datasets() -> Vec<ModelDataset> {
    let create_dataset =
        |index| ModelDataset::new(&format!("d{index}"), &format!("s{index}"), vec![Record::parse("1:100:A:G", "01")]);
    (0..30).map(create_dataset).collect()
}

async fn time_complete_query(cluster: &Cluster) -> Duration {
    let start_time = Instant::now();
    let document = cluster.run_query(json!({"kind": "count", "variant": "1:100:A:G"})).await;
    assert_includes(&document, json!({"state": "complete", "result": {"carrier_count": 30}}));
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn paused_worker_is_bypassed_and_used_again_after_it_resumes() {
    let tuning = QueryTuning { hedge_tasks: false, ..QueryTuning::default() };
    let cluster = Cluster::start_with_tuning(create_many_datasets(), tuning).await;
    cluster.workers.lock().paused_workers.push(2);
    assert!(time_complete_query(&cluster).await < Duration::from_millis(600));
    assert!(time_complete_query(&cluster).await < Duration::from_millis(50));
    cluster.workers.lock().paused_workers.clear();
    sleep(Duration::from_millis(300)).await;
    cluster.workers.lock().received_tasks.clear();
    time_complete_query(&cluster).await;
    assert!(cluster.workers.lock().received_tasks.iter().any(|(worker, _)| *worker == 2));
}

#[tokio::test(start_paused = true)]
async fn slow_worker_is_hedged_for_as_long_as_it_is_slow() {
    let cluster = Cluster::start(create_many_datasets()).await;
    cluster
        .set_reaction(|worker, _, _| if worker == 2 { Reaction::AnswerAfter(Duration::from_secs(5)) } else { ANSWER });
    for _ in 0..100 {
        assert!(time_complete_query(&cluster).await < Duration::from_millis(600));
    }
}

#[tokio::test(start_paused = true)]
async fn task_that_waits_for_the_byte_rate_is_not_hedged() {
    let cluster = Cluster::start(create_many_datasets()).await;
    let site = Site { id: "s7".into(), max_bytes_per_second: Some(1_000), ..Site::default() };
    cluster.change_catalog(CatalogChange::PutSite(site.into())).await;
    cluster
        .set_reaction(|_, site, _| if site == "s7" { Reaction::AnswerAfter(Duration::from_secs(2)) } else { ANSWER });
    time_complete_query(&cluster).await;
    assert_eq!(cluster.workers.lock().received_tasks.len(), 30);
}

#[tokio::test(start_paused = true)]
async fn slow_site_gets_few_hedges() {
    let cluster = Cluster::start(create_many_datasets()).await;
    cluster
        .set_reaction(|_, site, _| if site == "s7" { Reaction::AnswerAfter(Duration::from_secs(2)) } else { ANSWER });
    for _ in 0..100 {
        time_complete_query(&cluster).await;
    }
    assert!(cluster.workers.lock().received_tasks.len() <= 30 * 100 + 3);
}

#[tokio::test(start_paused = true)]
async fn run_is_spread_only_if_it_would_unbalance_its_reader() {
    for (site_count, query_count, expected_reader_count) in [(1, 50, 1), (1, 800, 3), (30, 800, 1)] {
        let cluster = Cluster::start(create_many_datasets()[..site_count].to_vec()).await;
        let run_query = |_| cluster.run_query(json!({"kind": "count", "variant": "1:100:A:G"}));
        futures::future::join_all((0..query_count).map(run_query)).await;
        let tasks = &cluster.workers.lock().received_tasks;
        let readers = tasks.iter().filter(|(_, task)| task.dataset == tasks[0].1.dataset).map(|(worker, _)| worker);
        assert_eq!(readers.unique().count(), expected_reader_count);
    }
}

#[tokio::test(start_paused = true)]
async fn stalls_of_all_workers_do_not_move_tasks() {
    let cluster = Cluster::start(create_many_datasets()).await;
    for round in 0..30 {
        // The first rounds show the coordinator that every worker stalls.
        if round == 6 {
            cluster.workers.lock().received_tasks.clear();
        }
        cluster.workers.lock().paused_workers.push(1 + round % 3);
        let resume_worker = async {
            sleep(Duration::from_millis(700)).await;
            cluster.workers.lock().paused_workers.clear();
            sleep(Duration::from_millis(200)).await;
        };
        tokio::join!(time_complete_query(&cluster), resume_worker);
    }
    assert_eq!(
        cluster.workers.lock().received_tasks.iter().map(|(worker, task)| (worker, task.dataset)).unique().count(),
        30
    );
}

#[tokio::test(start_paused = true)]
async fn successor_of_a_lost_reader_gets_tasks_only_after_its_warm_up() {
    let datasets = create_many_datasets();
    let cluster = Cluster::start(datasets.clone()).await;
    let set_readers = async |workers: [u64; 2]| {
        for model in &datasets {
            cluster.set_readers(&model.dataset.site, &workers).await;
        }
    };
    set_readers([1, 2]).await;
    cluster.workers.lock().paused_workers.push(2);
    sleep(Duration::from_secs(2)).await;
    set_readers([1, 3]).await;
    for is_used in [false, true] {
        cluster.run_query(json!({"kind": "count", "region": "chr1"})).await;
        assert_eq!(cluster.workers.lock().received_tasks.iter().any(|(worker, _)| *worker == 3), is_used);
        sleep(Duration::from_secs(5)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn frequency_filter_ignores_a_site_that_fails_after_the_frequency_pass() {
    let create_dataset = |site, [first, second]: [&str; 2]| {
        ModelDataset::new(site, site, vec![Record::parse("1:100:A:G", first), Record::parse("1:200:A:G", second)])
    };
    // The variant at 100 is rare only with s2, and the one at 200 only without it.
    let datasets = vec![create_dataset("s1", ["1100", "1000"]), create_dataset("s2", ["0000", "1111"])];
    let query =
        json!({"kind": "records", "region": "1:1-1000", "filter": {"max_carrier_frequency": 0.3}, "timeout_s": 8});
    for is_hung in [false, true] {
        let cluster = Cluster::start(datasets.clone()).await;
        assert_includes(&cluster.run_query(query.clone()).await, json!({"result": {"records": [{"position": 100}]}}));
        cluster.set_reaction(move |_, site, task| match site == "s2" && !task.options.excluded_variants.is_empty() {
            false => ANSWER,
            true if is_hung => HANG,
            true => Reaction::Fail(TaskError::SiteUnavailable(SiteFailure::ReadFailed { cause: "refused".into() })),
        });
        let start_time = Instant::now();
        assert_includes(
            &cluster.run_query(query.clone()).await,
            json!({"incomplete_sites": ["s2"], "result": {"records": [{"position": 200, "carrier_frequency": 0.25}]}}),
        );
        assert!(start_time.elapsed() < Duration::from_secs(8));
    }
}
