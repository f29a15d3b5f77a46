//! A query from its submission to its one terminal state.

use std::time::Duration;

use fedvar_protocol::catalog::{Principal, Role};
use fedvar_query::{QuerySubmission, decode_request};
use fedvar_results::{AuditFilter, AuditSubject};
use serde_json::json;
use tokio::time::sleep;

use crate::answers::create_datasets;
use crate::cluster::{ANSWER, Cluster, HANG, LONG_WAIT, Reaction, assert_includes, create_user};

#[tokio::test(start_paused = true)]
async fn running_document_shows_progress_and_an_early_hit() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster
        .set_reaction(|_, site, _| if site == "s1" { Reaction::AnswerAfter(Duration::from_secs(5)) } else { ANSWER });
    for (variant, expected_exists) in [("chr1:200:CTT:C", json!(true)), ("chr1:100:A:G", json!(null))] {
        let id = cluster.start_query(json!({"kind": "count", "variant": variant})).await;
        let expected_sites = json!([{"state": "running", "exists": null, "progress": {"completed_task_count": 0, "task_count": 2}},
            {"state": "complete", "exists": expected_exists}, {}]);
        let document = cluster.get_document(&id, Duration::from_secs(1)).await;
        assert_includes(
            &document,
            json!({"state": "running", "result": {"exists": expected_exists}, "sites": expected_sites}),
        );
        assert_eq!(cluster.get_document(&id, LONG_WAIT).await["state"], "complete");
    }
}

#[tokio::test(start_paused = true)]
async fn query_that_lost_its_plan_is_never_shown_without_its_sites() {
    let mut cluster = Cluster::start(create_datasets()).await;
    cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::from_secs(8)));
    let id = cluster.start_query(json!({"kind": "count", "region": "chr1", "datasets": ["d1", "d2"]})).await;
    cluster.change_catalog(fedvar_protocol::catalog::CatalogChange::DeleteDataset("d1".into())).await;
    cluster.restart_engine();
    let document = loop {
        match cluster.engine.get_query(&id, &create_user("alice"), Duration::ZERO).await {
            Ok(document) => break serde_json::to_value(document).unwrap(),
            Err(error) => assert_eq!(error.get_http_status(), 503),
        }
    };
    assert_includes(&document, json!({"state": "failed", "error": {"code": "unknown_dataset"}}));
}

#[tokio::test(start_paused = true)]
async fn cancelled_query_stays_failed() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster.set_reaction(|_, _, _| Reaction::AnswerAfter(Duration::from_secs(1)));
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1"})).await;
    assert_eq!(cluster.engine.get_records(&id, &create_user("alice"), None, None).await.unwrap_err().code, "running");
    let cancelled =
        serde_json::to_value(cluster.engine.cancel_query(&id, &create_user("alice")).await.unwrap()).unwrap();
    assert_includes(&cancelled, json!({"state": "failed", "error": {"code": "cancelled"}}));
    assert!(cancelled.get("result").is_none());
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.get_document(&id, LONG_WAIT).await, cancelled);
}

#[tokio::test(start_paused = true)]
async fn terminal_document_outlives_catalog_changes_and_cancellation() {
    let cluster = Cluster::start(create_datasets()).await;
    let document = cluster.run_query(json!({"kind": "records", "region": "chr1"})).await;
    let id = document["id"].as_str().unwrap();
    cluster.change_catalog(fedvar_protocol::catalog::CatalogChange::DeleteDataset("d1".into())).await;
    cluster.engine.cancel_query(id, &create_user("alice")).await.unwrap();
    assert_eq!(cluster.get_document(id, LONG_WAIT).await, document);
}

#[tokio::test(start_paused = true)]
async fn only_the_owner_and_an_admin_see_a_query() {
    let cluster = Cluster::start(create_datasets()).await;
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1"})).await;
    let (engine, other_user) = (&cluster.engine, create_user("bob"));
    assert_eq!(engine.cancel_query(&id, &other_user).await.unwrap_err().get_http_status(), 404);
    assert_eq!(engine.get_query(&id, &other_user, LONG_WAIT).await.unwrap_err().get_http_status(), 404);
    assert_eq!(engine.get_records(&id, &other_user, None, None).await.unwrap_err().get_http_status(), 404);
    let admin = Principal { role: Role::Admin, ..other_user };
    assert!(engine.get_query(&id, &admin, LONG_WAIT).await.unwrap().result.is_some());
    assert_eq!(engine.get_records(&id, &admin, Some("3"), None).await.unwrap_err().get_http_status(), 400);
}

#[tokio::test(start_paused = true)]
async fn concurrent_submissions_with_one_key_get_one_query() {
    let cluster = &Cluster::start(create_datasets()).await;
    let submit = async |user: &str, wait| {
        let submission = cluster.build_submission(json!({"kind": "count", "region": "chr1"})).await;
        let submission =
            QuerySubmission { idempotency_key: Some("k".into()), principal: create_user(user), wait, ..submission };
        cluster.engine.submit_query(submission).await.unwrap().id
    };
    let ids =
        tokio::join!(submit("alice", LONG_WAIT), submit("alice", Duration::ZERO), submit("alice", Duration::ZERO));
    assert_eq!([&ids.1, &ids.2, &submit("alice", LONG_WAIT).await], [&ids.0; 3]);
    assert_ne!(submit("bob", LONG_WAIT).await, ids.0);
}

#[tokio::test(start_paused = true)]
async fn query_of_a_stopped_engine_is_run_again() {
    let mut cluster = Cluster::start(create_datasets()).await;
    cluster.set_reaction(|_, _, _| HANG);
    let id = cluster.start_query(json!({"kind": "count", "region": "chr1", "timeout_s": 100})).await;
    sleep(Duration::from_secs(1)).await;
    cluster.set_reaction(|_, _, _| ANSWER);
    cluster.restart_engine();
    let document = cluster.get_document(&id, Duration::from_secs(5)).await;
    assert_includes(&document, json!({"state": "complete", "result": {"carrier_count": 4}}));
}

#[tokio::test(start_paused = true)]
async fn audit_log_names_the_sites_that_were_queried() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster.run_query(json!({"kind": "count", "region": "chr2"})).await;
    let read_records = async |site: &str| {
        let sites = Some(cluster.ledger.number_sites([&*cluster.ledger.get_local_catalog().sites[site]]));
        cluster.results.read_audit_page(&AuditFilter { sites, ..Default::default() }, None, 10).await.unwrap().records
    };
    assert!(read_records("s1").await.is_empty());
    let records = read_records("s3").await;
    let AuditSubject::Query(stored_request) = &records[0].subject else { panic!("expected a query") };
    assert_eq!(decode_request(stored_request).unwrap().region.as_deref(), Some("chr2"));
}
