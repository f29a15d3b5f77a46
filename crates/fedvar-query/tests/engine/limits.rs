//! A query whose result is too large, or cannot be stored, still ends.

use std::time::Duration;

use fedvar_protocol::task::{TaskAnswer, TaskOutput};
use fedvar_query::QuerySubmission;
use futures::stream::{FuturesUnordered, StreamExt};
use rand::distr::{SampleString, Uniform};
use rand::{SeedableRng, rngs::StdRng};
use serde_json::json;
use tokio::time::sleep;

use crate::answers::create_datasets;
use crate::cluster::{Cluster, HANG, Reaction, assert_includes, create_user};
use crate::model::{ModelDataset, Record};

#[tokio::test(start_paused = true)]
async fn long_conditions_are_refused() {
    let cluster = Cluster::start(create_datasets()).await;
    for (field, value, expected_text) in [
        ("filter", json!({"ref": "N".repeat(10_001)}), "filter.ref"),
        ("filter", json!({"alt": "N".repeat(10_001)}), "filter.alt"),
        ("people", json!({"status": vec!["x".repeat(256); 256]}), "in total"),
    ] {
        let error = cluster.try_query(json!({"kind": "count", "region": "chr1", field: value})).await.err().unwrap();
        assert!(error.code == "too_large" && error.message.contains(expected_text), "{error}");
    }
    let request = json!({"kind": "count", "region": "chr1", "filter": {"ref": "N".repeat(10_000)}});
    assert_eq!(cluster.run_query(request).await["state"], "complete");
}

#[tokio::test(start_paused = true)]
async fn rows_of_repeated_entries_are_limited() {
    let records = (0..100).map(|index| Record::parse("chr1:1000:N:<DEL>", "1").with_end(20_000 + index));
    let cluster = Cluster::start(vec![ModelDataset::new("d1", "s1", records.collect())]).await;
    let build_request = |entry_count| json!({"kind": "records", "variants": vec!["chr1:1000:N:<DEL>"; entry_count]});
    assert_eq!(cluster.try_query(build_request(5_001)).await.err().map(|error| error.code), Some("too_large"));
    let document = cluster.run_query(build_request(2)).await;
    assert_includes(&document["result"], json!({"variants": vec![json!({"variant_count": 100}); 2]}));
}

#[tokio::test(start_paused = true)]
async fn query_with_an_oversized_document_ends_and_can_be_cancelled() {
    let cluster = Cluster::start(create_datasets()).await;
    // An entry without letters is stored whole.
    let (mut random, characters) = (StdRng::seed_from_u64(1), Uniform::new('!', 'A').unwrap());
    let mut variants: Vec<_> = (0..300).map(|_| characters.sample_string(&mut random, 100_000)).collect();
    variants.push("chr1:100:A:G".into());
    let request = json!({"kind": "exists", "variants": variants});
    let id = cluster.start_query(request.clone()).await;
    assert_eq!(cluster.get_document(&id, Duration::from_secs(1)).await["error"]["code"], "too_large");
    cluster.set_reaction(|_, _, _| HANG);
    let id = cluster.start_query(request).await;
    let document = cluster.engine.cancel_query(&id, &create_user("alice")).await.unwrap();
    assert_eq!(document.error.unwrap().code, "cancelled");
}

#[tokio::test(start_paused = true)]
async fn running_queries_end_below_the_minimum_of_free_disk_space() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster.set_reaction(|_, _, _| HANG);
    let request = json!({"kind": "count", "region": "chr1", "timeout_s": 20});
    let ids = [cluster.start_query(request.clone()).await, cluster.start_query(request.clone()).await];
    cluster.disk.set_available_byte_count(0);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.try_query(request).await.unwrap_err().code, "disk_full");
    cluster.engine.cancel_query(&ids[0], &create_user("alice")).await.unwrap();
    assert_eq!(cluster.get_document(&ids[1], Duration::from_secs(20)).await["state"], "partial");
}

#[tokio::test(start_paused = true)]
async fn query_whose_rows_are_never_stored_stops_running_again() {
    let records = (0..8).map(|index| {
        let mut record = Record::parse("chr1:100:A:AC", "1");
        record.variant.alternate = format!("A{}", "C".repeat(200_000 + index)).into();
        record
    });
    let cluster = Cluster::start(vec![ModelDataset::new("d1", "s1", records.collect())]).await;
    cluster.directory.set_full(true);
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1"})).await;
    sleep(Duration::from_secs(400)).await;
    cluster.directory.set_full(false);
    assert_eq!(cluster.get_document(&id, Duration::from_secs(60)).await["error"]["code"], "too_many_attempts");
}

#[tokio::test(start_paused = true)]
async fn long_lists_of_one_user_are_planned_one_at_a_time() {
    let cluster = Cluster::start(create_datasets()).await;
    // The invalid last entry ends each submission with its planning.
    let regions = [vec!["chr1:1-2"; 3000], vec!["chr1:2-1"]].concat();
    let submission = cluster.build_submission(json!({"kind": "count", "regions": regions})).await;
    let submit = async |user| {
        let submission = QuerySubmission { principal: create_user(user), ..submission.clone() };
        (user, cluster.engine.submit_query(submission).await.unwrap_err().code)
    };
    let submissions: FuturesUnordered<_> = ["alice"; 65].into_iter().chain(["bob"]).map(submit).collect();
    let endings: Vec<_> = submissions.collect().await;
    assert_eq!(endings[0], ("alice", "busy"));
    assert!(endings[..4].contains(&("bob", "invalid_target")), "{endings:?}");
}

#[tokio::test(start_paused = true)]
async fn groups_of_a_failed_site_do_not_count_against_the_limit() {
    let create_dataset = |id, site| ModelDataset::new(id, site, vec![Record::parse("chr1:100:A:G", "1")]);
    let datasets = [("d1", "failing"), ("d2", "failing"), ("d3", "slow")].map(|(id, site)| create_dataset(id, site));
    let (model, mut has_answered) = (datasets[0].clone(), false);
    let cluster = Cluster::start(datasets.into()).await;
    cluster.set_reaction(move |_, site, task| {
        let group_values = (0..130_000).map(|index| vec![Some(format!("{site}{index}"))]).collect();
        let mut output = TaskOutput { group_values, ..model.run_task(task) };
        if site == "failing" && std::mem::replace(&mut has_answered, true) {
            output.answer = TaskAnswer::Lookup(Default::default());
        }
        Reaction::Send(output)
    });
    cluster.set_readers("failing", &[1]).await;
    cluster.set_readers("slow", &[2]).await;
    cluster.workers.lock().task_durations.insert(2, Duration::from_millis(100));
    sleep(Duration::from_secs(1)).await;
    let document = cluster.run_query(json!({"kind": "count", "region": "chr1:100-101"})).await;
    assert_eq!(document["incomplete_sites"], json!(["failing"]));
}

#[tokio::test(start_paused = true)]
async fn takeover_that_admission_keeps_refusing_ends_the_query() {
    let mut model =
        ModelDataset::new("d1", "s1", vec![Record::parse("chr1:100:A:G", "1"), Record::parse("chr1:200:A:G", "1")]);
    // Few scans fill a user's share.
    model.dataset.contigs.values_mut().for_each(|contig| contig.compressed_size = 10 << 30);
    let cluster = Cluster::start(vec![model]).await;
    cluster.set_reaction(|_, _, _| HANG);
    let request = json!({"kind": "count", "region": "chr1", "timeout_s": 86_400});
    let first_id = cluster.start_query(request.clone()).await;
    let submission = QuerySubmission { wait: Duration::ZERO, ..cluster.build_submission(request).await };
    while cluster.engine.submit_query(submission.clone()).await.is_ok() {}
    let first = cluster.results.get_query(first_id.parse().unwrap()).await.unwrap();
    let lost = fedvar_results::Submission {
        id: cluster.ledger.create_query_id(),
        owner: first.owner,
        idempotency_key: None,
        submitted_at_unix_ms: first.submitted_at_unix_ms,
        request: first.request,
        sites: first.sites,
    };
    let id = cluster.results.submit_query(lost, None).await.unwrap().id.to_string();
    assert_eq!(cluster.get_document(&id, Duration::from_secs(3_500)).await["state"], "running");
    assert_eq!(cluster.get_document(&id, Duration::from_secs(1_000)).await["error"]["code"], "too_many_attempts");
}
