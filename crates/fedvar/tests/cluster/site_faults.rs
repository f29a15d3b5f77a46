//! No site fault gives a wrong answer or a read above the cap.

use std::iter::repeat_with;

use fedvar_api::query::{QueryKind, QueryState};
use fedvar_cluster::ClusterOptions;
use fedvar_site::{Fault, FaultKind};
use fedvar_testkit::bench::check::{AnswerChecker, Checker};
use fedvar_testkit::bench::workload::{Query, Target, VariantTarget, Workload};
use futures::future::join_all;
use serde_json::json;

use crate::harness::{TIMEOUT, TestCluster, wait_until};

const CAP: u32 = 6;

/// Switches each fault on for every read of one site and for a third of the reads of another.
async fn check_faults(kinds: &[FaultKind]) {
    let (cluster, federation, model) = TestCluster::start_with_federation(3, ClusterOptions::default(), |federation| {
        for site in &mut federation.sites {
            (site.max_concurrent_reads, site.max_read_duration_s, site.cache_ttl_s) = (CAP, 1, 0);
            (site.latency_median_ms, site.latency_p99_ms) = (2.0, 10.0);
        }
    })
    .await;
    let site_ids: Vec<_> = federation.sites.iter().map(|site| site.id.clone()).collect();
    let controls: Vec<_> = site_ids.iter().map(|id| cluster.cluster.get_site_control(id).unwrap()).collect();
    let (checker, mut workload) = (Checker::new(&model), Workload::new(&model, 1));
    let run_query = async |query: &Query, timeout_s: u64| {
        let mut body = json!(query.build_request(&model));
        body["timeout_s"] = json!(timeout_s);
        let document = cluster.run_query(body.clone()).await.unwrap();
        checker.check_document(query, &document).unwrap_or_else(|error| panic!("{body}: {error:#}: {document:?}"));
        document
    };

    for (kind_index, &kind) in kinds.iter().enumerate() {
        println!("{kind:?}");
        controls[0].set_fault(Some(kind.into())).await.unwrap();
        controls[1].set_fault(Some(Fault { probability: Some(0.3), ..kind.into() })).await.unwrap();
        let mut queries = vec![workload.draw_contig_scan(QueryKind::Count, kind_index, true)];
        // The contigs of later scans stay uncached, because a cached answer needs no valid body.
        let is_on_unscanned_contig = |query: &Query| match &query.target {
            Target::Variant(VariantTarget { contig_index, .. }) | Target::Region { contig_index, .. } => {
                *contig_index >= kinds.len()
            }
            Target::Panel(_) => false,
        };
        queries.extend(repeat_with(|| workload.draw_interactive_query(0.0)).filter(is_on_unscanned_contig).take(20));
        let documents = join_all(queries.iter().map(|query| run_query(query, 3))).await;
        assert_eq!(documents[0].state, QueryState::Partial);
        assert!(documents[0].incomplete_sites.contains(&site_ids[0]), "{:?}", documents[0]);

        for control in &controls {
            control.set_fault(None).await.unwrap();
        }
        // A changed ETag marks the file as changed until its dataset is registered again.
        if matches!(kind, FaultKind::ChangedEtag | FaultKind::ChangedEtagUnconditional) {
            let (description, directory) = (cluster.cluster.get_description(), cluster.directory.path());
            let progress = indicatif::ProgressBar::hidden();
            let path = directory.join("federation");
            fedvar_cluster::register_federation(description, &path, &federation, &progress).await.unwrap();
        }
        let is_recovered = async || run_query(&queries[0], TIMEOUT.as_secs()).await.state == QueryState::Complete;
        wait_until("the sites have recovered", is_recovered).await;
        for (control, site_id) in controls.iter().zip(&site_ids) {
            let counters = control.reset_counters().await.unwrap();
            assert!(counters.over_cap_count == 0 && counters.max_concurrency <= CAP, "{site_id}: {counters:?}");
        }
    }
    cluster.assert_nodes_are_healthy();
}

#[tokio::test(flavor = "multi_thread")]
async fn error_responses_give_exact_or_partial_answers() {
    check_faults(&FaultKind::ALL[..6]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_responses_give_exact_or_partial_answers() {
    check_faults(&FaultKind::ALL[6..13]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_failures_give_exact_or_partial_answers() {
    check_faults(&FaultKind::ALL[13..]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transient_faults_are_retried() {
    let (cluster, federation, model) = TestCluster::start_with_federation(2, ClusterOptions::default(), |_| {}).await;
    let control = cluster.cluster.get_site_control(&federation.sites[0].id).unwrap();
    let (checker, mut workload) = (Checker::new(&model), Workload::new(&model, 2));
    let kinds = [
        FaultKind::Throttle,
        FaultKind::Unavailable,
        FaultKind::ServerError,
        FaultKind::TruncatedBody,
        FaultKind::ShortBody,
        FaultKind::CorruptBody,
        FaultKind::Reset,
    ];
    for (contig_index, kind) in kinds.into_iter().enumerate() {
        control.set_fault(Some(Fault { remaining_count: Some(1), ..kind.into() })).await.unwrap();
        let query = workload.draw_contig_scan(QueryKind::Count, contig_index, true);
        let document = cluster.run_query(json!(query.build_request(&model))).await.unwrap();
        assert_eq!(document.state, QueryState::Complete, "{kind:?}: {document:?}");
        checker.check_document(&query, &document).unwrap();
        assert_eq!(control.reset_counters().await.unwrap().fault_count, 1, "{kind:?}");
    }
}
