//! A query's record has its owner, its time and every site that it read, and an erasure applies while it runs.

use std::time::Duration;

use fedvar_ledger::manifest::BitSet;
use fedvar_protocol::catalog::CatalogChange;
use fedvar_protocol::task::TaskError;
use fedvar_query::{QueryError, split_later_plan_record};
use fedvar_results::{AuditRecord, AuditSubject};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::cluster::{ANSWER, Cluster, HANG, Reaction, create_user};
use crate::model::{ModelDataset, Record};

const SLOW_ANSWER: Reaction = Reaction::AnswerAfter(Duration::from_secs(5));

fn create_dataset(id: &str) -> ModelDataset {
    ModelDataset::new(id, id, vec![Record::parse("chr1:100:A:G", "11")])
}

fn build_request() -> Value {
    json!({"kind": "count", "variant": "chr1:100:A:G", "timeout_s": 600})
}

fn number_site(cluster: &Cluster, id: &str) -> BitSet {
    cluster.ledger.number_sites([&*cluster.ledger.get_local_catalog().sites[id]])
}

/// Returns the newest records of queries, and those of later plans.
async fn read_audit_records(cluster: &Cluster) -> (Vec<AuditRecord>, Vec<AuditRecord>) {
    let records = cluster.results.read_audit_page(&Default::default(), None, 10).await.unwrap().records;
    records.into_iter().partition(|record| {
        matches!(&record.subject, AuditSubject::Query(request) if split_later_plan_record(request).unwrap().0.is_none())
    })
}

async fn read_audit_record(cluster: &Cluster) -> AuditRecord {
    read_audit_records(cluster).await.0.remove(0)
}

#[tokio::test(start_paused = true)]
async fn query_of_a_user_who_was_removed_after_the_authentication_is_refused() {
    let cluster = Cluster::start(vec![create_dataset("s1")]).await;
    let submission = cluster.build_submission(build_request()).await;
    cluster.change_catalog(CatalogChange::RemoveUser("alice".into(), cluster.ledger.estimate_time_ms())).await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.engine.submit_query(submission).await.unwrap_err().get_http_status(), 401);
    assert_eq!(cluster.engine.list_queries(&create_user("alice"), None, 10).await.unwrap().queries, []);
    cluster.run_query(build_request()).await;
}

#[tokio::test(start_paused = true)]
async fn record_has_the_time_of_the_submission() {
    let cluster = Cluster::start(vec![create_dataset("s1")]).await;
    cluster.set_reaction(|_, _, _| SLOW_ANSWER);
    let read_time = async {
        sleep(Duration::from_secs(1)).await;
        let time_unix_ms = cluster.ledger.get_unix_time_ms();
        // The wall clock is not paused.
        std::thread::sleep(Duration::from_millis(5));
        time_unix_ms
    };
    let (_, time_unix_ms) = tokio::join!(cluster.run_query(build_request()), read_time);
    assert!(read_audit_record(&cluster).await.time_unix_ms <= time_unix_ms);
}

#[tokio::test(start_paused = true)]
async fn cancelled_query_has_the_sites_of_its_later_plan() {
    for is_takeover in [true, false] {
        let mut cluster = Cluster::start(vec![create_dataset("s1")]).await;
        cluster.set_reaction(
            move |_, _, task| if is_takeover { HANG } else { Reaction::Fail(TaskError::DatasetRetired(task.dataset)) },
        );
        let id = cluster.start_query(build_request()).await;
        cluster.register_dataset(create_dataset("s2")).await;
        if is_takeover {
            cluster.restart_engine();
        }
        sleep(Duration::from_secs(10)).await;
        cluster.engine.cancel_query(&id, &create_user("alice")).await.unwrap();
        assert!(read_audit_record(&cluster).await.sites.intersects(&number_site(&cluster, "s2")), "{is_takeover}");
        let later_sites = Vec::from_iter(read_audit_records(&cluster).await.1.into_iter().map(|record| record.sites));
        assert_eq!(later_sites, [number_site(&cluster, "s2")], "{is_takeover}");
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_applies_to_running_queries() {
    let cluster = Cluster::start(vec![create_dataset("erased"), create_dataset("slow")]).await;
    cluster.set_reaction(|_, site, _| if site == "slow" { SLOW_ANSWER } else { ANSWER });
    let id = cluster.start_query(build_request()).await;
    let read_after_erasure = async {
        sleep(Duration::from_secs(1)).await;
        cluster.results.erase_sites(number_site(&cluster, "erased")).await.unwrap();
        cluster.engine.get_query(&id, &create_user("alice"), Duration::ZERO).await
    };
    let results: [_; 2] = tokio::join!(cluster.try_query(build_request()), read_after_erasure).into();
    assert_eq!(results.map(|result| result.err().map(|error| error.get_http_status())), [Some(410); 2]);
    sleep(Duration::from_secs(5)).await;
    assert!(cluster.results.list_running_queries().is_empty());
}

#[tokio::test(start_paused = true)]
async fn invalid_entries_count_against_the_budget_by_their_size() {
    let mut cluster = Cluster::start(vec![create_dataset("s1")]).await;
    cluster.config.user_variants_per_hour = 200;
    cluster.restart_engine();
    let request = json!({"kind": "exists", "variants": ["chr1:100:A:G", "x".repeat(10_000)]});
    cluster.run_query(request.clone()).await;
    assert_eq!(cluster.try_query(request).await.unwrap_err().code, "budget_exceeded");
}

#[tokio::test(start_paused = true)]
async fn released_query_is_unknown_to_other_users() {
    let cluster = Cluster::start(vec![create_dataset("s1")]).await;
    let id = cluster.try_query(build_request()).await.unwrap().id;
    cluster.engine.release_query(&id, &create_user("alice")).await.unwrap();
    for (user, expected_status) in [("alice", 410), ("bob", 404)] {
        let error = cluster.engine.get_query(&id, &create_user(user), Duration::ZERO).await.unwrap_err();
        assert_eq!(error.get_http_status(), expected_status);
    }
}

#[tokio::test(start_paused = true)]
async fn query_within_a_long_wait_has_a_record() {
    let cluster = Cluster::start(vec![create_dataset("s1")]).await;
    cluster.set_reaction(|_, _, _| HANG);
    let read_record = async {
        sleep(Duration::from_secs(1)).await;
        cluster.engine.wait_for_audit_records(cluster.ledger.get_unix_time_ms()).await;
        read_audit_record(&cluster).await
    };
    let (document, record) = tokio::join!(cluster.run_query(build_request()), read_record);
    assert_eq!([&document["id"], &document["state"]], [record.id.to_string().as_str(), "partial"]);
}

#[tokio::test(start_paused = true)]
async fn query_whose_client_disconnects_has_a_record() {
    let cluster = Cluster::start(vec![create_dataset("s1")]).await;
    cluster.set_reaction(|_, _, _| HANG);
    timeout(Duration::from_secs(1), cluster.try_query(build_request())).await.unwrap_err();
    sleep(Duration::from_secs(1)).await;
    let record = read_audit_record(&cluster).await;
    assert_eq!((&*record.owner, record.sites), ("alice", number_site(&cluster, "s1")));
    assert_eq!(cluster.engine.list_queries(&create_user("alice"), None, 10).await.unwrap().queries, []);
}

#[tokio::test(start_paused = true)]
async fn query_on_an_outdated_catalog_has_only_the_record_of_its_second_run() {
    for is_revoked in [false, true] {
        let cluster = Cluster::start(vec![create_dataset("s1"), create_dataset("s2")]).await;
        // The first update of the ledger clock lets a query start before its confirmation.
        sleep(Duration::from_secs(2)).await;
        let submission = cluster.build_submission(build_request()).await;
        cluster.change_catalog(CatalogChange::DeleteDataset(create_dataset("s1").dataset.id)).await;
        let principal =
            if is_revoked { Err(QueryError::from(fedvar_ledger::LedgerError::Busy)) } else { Ok(create_user("alice")) };
        let result =
            cluster.engine.submit_provisional_query(submission.into(), |_| std::future::ready(principal)).await;
        sleep(Duration::from_secs(1)).await;
        let records = cluster.results.read_audit_page(&Default::default(), None, 10).await.unwrap().records;
        assert_eq!(result.is_err(), is_revoked);
        // The first run has no record, so it must not have read a site.
        assert_eq!(cluster.workers.lock().received_tasks.len(), usize::from(!is_revoked));
        assert_eq!(
            Vec::from_iter(records.into_iter().map(|record| (record.id.to_string(), record.sites))),
            Vec::from_iter(result.map(|document| (document.id, number_site(&cluster, "s2"))))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn site_gets_no_task_before_the_record_is_stored() {
    let cluster = Cluster::start(vec![create_dataset("s1")]).await;
    cluster.directory.set_latency(Duration::from_millis(100));
    cluster.set_reaction(|_, _, _| SLOW_ANSWER);
    let read_record = async {
        while cluster.workers.lock().received_tasks.is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        read_audit_record(&cluster).await
    };
    let (document, record) = tokio::join!(cluster.run_query(build_request()), read_record);
    assert_eq!((json!(record.id.to_string()), record.sites), (document["id"].clone(), number_site(&cluster, "s1")));
    assert_eq!(cluster.results.read_audit_page(&Default::default(), None, 10).await.unwrap().records.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn release_frees_the_quota_of_the_request() {
    let cluster = Cluster::start(vec![create_dataset("s1")]).await;
    let variants = Vec::from_iter((1..=100).map(|index| format!("chr1:{index}:A:A{}", "C".repeat(1000))));
    let document = cluster.run_query(json!({"kind": "exists", "variants": variants})).await;
    let user = crate::cluster::create_user("alice");
    cluster.engine.release_query(document["id"].as_str().unwrap(), &user).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let byte_count: u64 = cluster.ledger.read_manifest().byte_counts_by_owner.values().sum();
    assert!(byte_count < 10_000, "the early audit record keeps the request in the quota: {byte_count} bytes");
}

#[tokio::test(start_paused = true)]
async fn request_of_a_disconnected_client_does_not_count_in_the_quota() {
    let cluster = Cluster::start(vec![create_dataset("s1")]).await;
    cluster.set_reaction(|_, _, _| HANG);
    timeout(Duration::from_secs(1), cluster.try_query(build_request())).await.unwrap_err();
    sleep(Duration::from_secs(15)).await;
    assert_eq!(cluster.engine.list_queries(&create_user("alice"), None, 10).await.unwrap().queries, []);
    assert_eq!(cluster.ledger.read_manifest().byte_counts_by_owner.values().sum::<u64>(), 0);
    assert_eq!(cluster.results.get_status().byte_count, 0);
}

#[tokio::test(start_paused = true)]
async fn listing_says_whether_older_queries_follow() {
    let cluster = Cluster::start(vec![create_dataset("s1")]).await;
    let (user, mut expected_ids) = (create_user("alice"), Vec::new());
    for _ in 0..4 {
        expected_ids.insert(0, cluster.run_query(build_request()).await["id"].as_str().unwrap().to_owned());
    }
    let first = cluster.engine.list_queries(&user, None, 2).await.unwrap();
    let second = cluster.engine.list_queries(&user, Some(&first.queries[1].id), 2).await.unwrap();
    assert_eq!((first.has_more, first.next_cursor, second.has_more), (true, None, false));
    assert!(first.queries.iter().chain(&second.queries).map(|query| &query.id).eq(&expected_ids));
}
