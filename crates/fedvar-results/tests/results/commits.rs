//! The conditions under which a batch or a query must not commit.

use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::manifest::{Batch, ManifestCommand, SegmentKind, SegmentOrigin, Verdict};
use fedvar_ledger::{ExecutorId, LedgerConfig, LedgerError, LedgerResult};
use fedvar_results::Outcome;
use fedvar_rpc::{Lane, Method, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::support::*;

/// Returns a cluster of one node, and that node's previous incarnation.
async fn start_restarted_cluster() -> (Cluster, ExecutorId) {
    let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
    let previous_incarnation = cluster[0].get_executor_id();
    cluster.stop_all().await;
    cluster.start_all().await;
    (cluster, previous_incarnation)
}

#[tokio::test(start_paused = true)]
async fn manifest_rejects_late_batches_and_former_incarnations() {
    let (cluster, previous) = start_restarted_cluster().await;
    let (member, early_time_ms) = (&cluster[0], cluster[0].estimate_time_ms());
    sleep(Duration::from_secs(70)).await;
    let (current, time_ms) = (member.get_executor_id(), member.estimate_time_ms());
    for (incarnation, time_ms, expected) in [
        (previous, time_ms, Verdict::Rejected),
        (current, early_time_ms, Verdict::Rejected),
        (current, time_ms, Verdict::Accepted),
    ] {
        let origin = SegmentOrigin {
            kind: SegmentKind::Rows,
            writer: get_address(0),
            holders: vec![(get_address(0), incarnation)],
        };
        let batch = Batch { segment: 7, origin: Some(origin), time_ms, ..Batch::default() };
        assert_eq!(member.change_manifest(ManifestCommand::from_batch(&batch)).await, Ok(expected));
    }
    let report = ManifestCommand::ReportCopies { address: get_address(0), incarnation: previous, reports: Vec::new() };
    assert_eq!(member.change_manifest(report).await, Ok(Verdict::Rejected));
}

/// The incarnation, the segment, the offset, the time and the frames.
#[derive(Serialize, Deserialize)]
struct AppendFrames(ExecutorId, u64, u32, u64, Bytes);

impl Method for AppendFrames {
    const NAME: &str = "results.append_frames";
    type Response = LedgerResult<()>;
}

#[tokio::test(start_paused = true)]
async fn holder_refuses_an_append_for_its_former_incarnation() {
    let (cluster, previous) = start_restarted_cluster().await;
    let router = cluster[0].results.build_router();
    let transport = Transport::with_connector(move |_| {
        let ((client, server), router) = (tokio::io::duplex(1 << 16), router.clone());
        tokio::spawn(async move { router.serve_connection(server).await });
        async { Ok(client) }
    });
    let channel = transport.get_channel(&get_address(0), Lane::Bulk);
    for incarnation in [previous, cluster[0].get_executor_id()] {
        let result = channel.call(&AppendFrames(incarnation, 7, 0, 0, "frames".into())).await.unwrap();
        assert_eq!(result.is_err(), incarnation == previous, "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn batch_after_a_failed_append_goes_to_another_segment() {
    let cluster = Cluster::start(1, LedgerConfig::default()).await;
    let (member, directory) = (&cluster[0], &cluster.segments[&0]);
    directory.set_latency(Duration::from_millis(50));
    let submit_query = async |delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        member.results.submit_query(create_submission(member, None), Some(create_outcome("complete"))).await
    };
    let fail_first_append = async {
        directory.set_full(true);
        sleep(Duration::from_millis(60)).await;
        directory.set_full(false);
    };
    let (first, second, ()) = tokio::join!(submit_query(0), submit_query(20), fail_first_append);
    let records: Vec<_> = first.into_iter().chain([second.unwrap()]).collect();
    cluster.assert_records(&records).await;
    // A hole in the segment would be a gap in the audit log.
    assert_eq!(list_audited_ids(member, &Default::default(), 10).await.len(), records.len());
}

#[tokio::test(start_paused = true)]
async fn query_whose_rows_have_expired_does_not_finish_with_them() {
    let mut cluster = start_small_cluster(3, LedgerConfig { retention_s: 10, ..Default::default() }).await;
    let running = cluster[0].results.submit_query(create_submission(&cluster[0], None), None).await.unwrap();
    let mut writer = cluster[1].results.create_chunk_writer("alice", Default::default(), Bytes::clone);
    for chunk_index in 0..12 {
        writer.append_chunk(create_chunk(chunk_index)).await.unwrap();
    }
    let outcome = Outcome { chunks: writer.finish().await.unwrap(), ..create_outcome("complete") };
    cluster.stop_node(1).await;
    sleep(Duration::from_secs(40)).await;
    let (results, sites, limit) = (&cluster[0].results, Default::default(), Duration::from_secs(5));
    let finished = timeout(limit, results.finish_query(running.id, outcome.clone(), &sites)).await;
    let submitted = timeout(limit, results.submit_query(create_submission(&cluster[0], None), Some(outcome))).await;
    for result in [finished, submitted] {
        assert!(matches!(result, Ok(Err(LedgerError::Unavailable(_)))), "{result:?}");
    }
    assert_eq!(results.get_query(running.id).await, Ok(running));
}
