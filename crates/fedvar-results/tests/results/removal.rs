//! Expiry, release, erasure and the quota.

use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::disk::Table;
use fedvar_ledger::manifest::{Batch, Location, ManifestCommand, SegmentKind, UploadedRows, Verdict};
use fedvar_ledger::{LedgerConfig, LedgerError, QueryId};
use fedvar_results::directory::Directory;
use fedvar_results::{AuditFilter, Outcome, Submission};
use tokio::time::{sleep, timeout};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn expired_query_differs_from_an_unknown_one_and_leaves_only_its_audit_record() {
    let cluster = start_small_cluster(3, LedgerConfig { retention_s: 20, ..Default::default() }).await;
    let (member, results) = (&cluster[0], &cluster[0].results);
    let finished = commit_mixed_queries(member, 3).await;
    let running = results.submit_query(create_submission(member, Some("key")), None).await.unwrap();
    let mut writer = results.create_chunk_writer("alice", Default::default(), Bytes::clone);
    for chunk_index in 0..12 {
        writer.append_chunk(create_chunk(chunk_index)).await.unwrap();
    }
    sleep(Duration::from_secs(18)).await;
    cluster.assert_records(&finished).await;
    sleep(Duration::from_secs(42)).await;
    assert_eq!(results.get_query(finished[0].id).await, Err(LedgerError::QueryExpired));
    assert_eq!(results.get_query(member.create_query_id()).await, Err(LedgerError::QueryNotFound));
    assert_eq!(running.id.to_string().parse(), Ok(running.id));
    assert_eq!("0".repeat(40).parse::<QueryId>(), Err(LedgerError::QueryNotFound));

    // The first rows of this query are three retention periods old.
    let outcome = Outcome { chunks: writer.finish().await.unwrap(), ..create_outcome("complete") };
    let late = results.finish_query(running.id, outcome, &[1].into_iter().collect()).await.unwrap();
    sleep(Duration::from_secs(18)).await;
    cluster.assert_records(&[late]).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(find_by_key(member, "key").await, Ok(None));
    assert_ne!(commit_submission(member, create_submission(member, Some("key")), 0).await.id, running.id);
    wait_until(async || results.get_status().byte_count == 0 && !contains_bytes(&cluster, b"complete")).await;
    wait_until(async || cluster.disks[&1].count_keys(Table::Batches) == 0 && measure_files(&cluster) < 2_500).await;
    assert_eq!(list_audited_ids(member, &Default::default(), 10).await.len(), 5);
    let filter = AuditFilter { sites: Some([1].into_iter().collect()), ..Default::default() };
    assert_eq!(list_audited_ids(member, &filter, 10).await, [running.id]);
}

#[tokio::test(start_paused = true)]
async fn audit_segments_expire_too() {
    let config = LedgerConfig { retention_s: 10, audit_retention_days: 0, ..Default::default() };
    let cluster = start_small_cluster(3, config).await;
    commit_mixed_queries(&cluster[0], 12).await;
    assert_eq!(list_audited_ids(&cluster[1], &Default::default(), 100).await.len(), 12);
    wait_until(async || measure_files(&cluster) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn release_counts_at_once_and_frees_the_disk_but_not_shared_chunks() {
    let mut cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let mut released = commit_mixed_queries(&cluster[0], 30).await;
    // Its chunks were written by an earlier query.
    let kept = [released.remove(28)];
    cluster[1].read_catalog().await.unwrap();
    let (byte_count, file_size) = (cluster[1].results.get_status().byte_count, measure_files(&cluster));
    for record in &released {
        cluster[1].results.release_query(record.id).await.unwrap();
    }
    assert!(cluster[1].results.get_status().byte_count < byte_count / 10);
    for _ in 0..2 {
        cluster[2].read_catalog().await.unwrap();
        for record in &released {
            assert!(matches!(cluster[2].results.get_query(record.id).await, Err(LedgerError::QueryRemoved(_))));
        }
        cluster.stop_all().await;
        cluster.segments.remove(&0);
        cluster.start_all().await;
        wait_until(async || cluster[0].results.get_status().pending_rewrite_count == 0).await;
        assert!(measure_files(&cluster) < file_size / 10);
        cluster.assert_records(&kept).await;
    }
    assert_eq!(list_audited_ids(&cluster[0], &Default::default(), 100).await.len(), 30);
}

#[tokio::test(start_paused = true)]
async fn rows_of_an_abandoned_or_losing_attempt_are_freed() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let mut writer = cluster[1].results.create_chunk_writer("alice", Default::default(), Bytes::clone);
    for chunk_index in 0..30 {
        writer.append_chunk(create_chunk(chunk_index)).await.unwrap();
    }
    let first = commit_submission(&cluster[0], create_submission(&cluster[0], Some("key")), 0).await;
    assert_eq!(commit_submission(&cluster[2], create_submission(&cluster[2], Some("key")), 30).await, first);
    assert!(measure_files(&cluster) > 100_000);
    drop(writer);
    wait_until(async || measure_files(&cluster) < 3_000).await;
}

#[tokio::test(start_paused = true)]
async fn erasure_removes_every_result_that_consulted_the_site_from_every_disk() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let (member, results) = (&cluster[0], &cluster[0].results);
    let other = Submission { sites: [1].into_iter().collect(), ..create_submission(member, None) };
    let kept = results.submit_query(other, Some(create_outcome("other"))).await.unwrap();
    let mut erased = commit_mixed_queries(member, 6).await;
    let running = results.submit_query(create_submission(member, None), None).await.unwrap();
    results.erase_sites([0].into_iter().collect()).await.unwrap();
    erased.push(results.finish_query(running.id, create_outcome("complete"), &Default::default()).await.unwrap());
    for _ in 0..2 {
        for record in &erased {
            assert!(matches!(results.get_query(record.id).await, Err(LedgerError::QueryRemoved(_))));
        }
        wait_until(async || results.get_status().pending_rewrite_count == 0).await;
    }
    assert!(!contains_bytes(&cluster, b"complete") && !contains_bytes(&cluster, &create_chunk(1)));
    cluster.assert_records(&[kept]).await;
    assert_eq!(list_audited_ids(member, &Default::default(), 100).await.len(), 8);
}

#[tokio::test(start_paused = true)]
async fn one_user_can_take_only_half_of_the_quota() {
    let cluster = Cluster::start(3, LedgerConfig { retention_s: 20, query_quota_mib: 1, ..Default::default() }).await;
    let (member, results) = (&cluster[0], &cluster[0].results);
    let running = results.submit_query(create_submission(member, None), None).await.unwrap();
    let mut query_count = 0;
    while results.check_admission("alice").is_ok() {
        results
            .submit_query(create_submission(member, None), Some(create_outcome(&"x".repeat(100_000))))
            .await
            .unwrap();
        member.read_catalog().await.unwrap();
        query_count += 1;
    }
    assert_eq!((query_count, results.check_admission("bob")), (6, Ok(())));
    let refused = results
        .create_chunk_writer("alice", Default::default(), Bytes::clone)
        .append_chunk(vec![0; 2 << 20].into())
        .await;
    assert!(matches!(refused, Err(LedgerError::QuotaExceeded { .. })));
    let finished = results.finish_query(running.id, create_outcome("complete"), &Default::default()).await.unwrap();
    cluster.assert_records(&[finished]).await;
    wait_until(async || results.check_admission("alice").is_ok()).await;
}

#[tokio::test(start_paused = true)]
async fn frame_that_is_unreadable_during_a_part_of_a_rewrite_is_not_erased() {
    let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
    let member = &cluster[0];
    let released =
        member.results.submit_query(create_submission(member, None), Some(create_outcome(&"x".repeat(9_000))));
    let (released, kept) = (released.await.unwrap(), commit_query(member).await);
    let name = list_holders(member, SegmentKind::Queries).await.pop_first().unwrap().0;
    cluster.stop_all().await;
    cluster.start_all().await;
    sleep(Duration::from_secs(2)).await;
    let (results, directory) = (&cluster[0].results, &cluster.segments[&0]);
    let flip_last_bit = || directory.damage_file(&name, |content| *content.last_mut().unwrap() ^= 1);
    flip_last_bit();
    directory.set_latency(Duration::from_millis(100));
    results.release_query(released.id).await.unwrap();
    wait_until(async || directory.list_files().unwrap().keys().any(|name| name.starts_with("partial-"))).await;
    flip_last_bit();
    wait_until(async || results.get_status().pending_rewrite_count == 0).await;
    cluster.assert_records(&[kept]).await;
    wait_until(async || !contains_bytes(&cluster, b"xxxxxxxx")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn quota_counts_the_bytes_of_the_files_on_a_real_disk() {
    let (directory, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::new(1, LedgerConfig::default()));
    cluster.directory = Some(directory.path().into());
    (cluster.tuning.segment_kib, cluster.tuning.index_query_count) = (16.try_into().unwrap(), 10.try_into().unwrap());
    cluster.start_all().await;
    let wait_until_equal = async |member: &Member| {
        let measure_disk = async || {
            let audit_prefixes = list_holders(member, SegmentKind::Audit).await;
            let files = std::fs::read_dir(directory.path().join("0/results")).unwrap().flatten();
            let files = files.filter(|file| !audit_prefixes.contains_key(&file.file_name().to_string_lossy()[..16]));
            let describe_file =
                |file: std::fs::DirEntry| Some((file.file_name().into_string().ok()?, file.metadata().ok()?.len()));
            measure_without_progress_file(files.filter_map(describe_file))
        };
        wait_until(async || measure_disk().await == member.results.get_status().byte_count).await;
        member.results.get_status().byte_count
    };
    let records = commit_mixed_queries(&cluster[0], 60).await;
    wait_until(async || !cluster[0].read_manifest().index_files.is_empty()).await;
    let byte_count = wait_until_equal(&cluster[0]).await;
    for record in &records {
        cluster[0].results.release_query(record.id).await.unwrap();
    }
    // A restart seals the open segments, which are then rewritten too.
    cluster.stop_all().await;
    cluster.start_all().await;
    assert!(byte_count > 20 * 12 * 3_000 && wait_until_equal(&cluster[0]).await < byte_count / 10);
}

#[tokio::test(start_paused = true)]
async fn owner_of_a_released_query_is_known_from_the_manifest_and_from_an_index() {
    let cluster = start_small_cluster(1, LedgerConfig::default()).await;
    let (records, results) = (commit_mixed_queries(&cluster[0], 12).await, &cluster[0].results);
    wait_until(async || !cluster[0].read_manifest().index_files.is_empty()).await;
    for record in records.into_iter().chain([commit_query(&cluster[0]).await]) {
        results.release_query(record.id).await.unwrap();
        assert_eq!(results.has_other_owner(record.id, "alice").await, Ok(false));
        assert_eq!(results.has_other_owner(record.id, "bob").await, Ok(true));
    }
}

/// Runs each query twice and releases the first, until the quota refuses the user.
async fn assert_share_after_releases(cluster: Cluster, interval: Duration) {
    let (member, results) = (&cluster[0], &cluster[0].results);
    while results.check_admission("alice").is_ok() {
        let create_chunk = || (0..375).flat_map(|_| member.draw_random_number().to_le_bytes()).collect::<Bytes>();
        let (chunks, mut ids) = ([(); 3].map(|()| create_chunk()), Vec::new());
        for _ in 0..2 {
            let mut writer = results.create_chunk_writer("alice", Default::default(), Bytes::clone);
            for chunk in &chunks {
                writer.append_chunk(chunk.clone()).await.unwrap();
            }
            let outcome = Outcome { chunks: writer.finish().await.unwrap(), ..create_outcome("complete") };
            ids.push(results.submit_query(create_submission(member, None), Some(outcome)).await.unwrap().id);
        }
        member.read_catalog().await.unwrap();
        results.release_query(ids[0]).await.unwrap();
        sleep(interval).await;
    }
    sleep(Duration::from_secs(5)).await;
    assert!(results.get_status().byte_count < results.get_status().quota_byte_count * 3 / 4);
    assert_eq!(results.check_admission("bob"), Ok(()));
}

#[tokio::test(start_paused = true)]
async fn released_chunks_that_another_query_uses_stay_in_the_share_of_their_user() {
    let mut cluster = Cluster::new(3, LedgerConfig { query_quota_mib: 1, ..Default::default() });
    // Most pairs of queries are in one segment, and so share their chunks.
    cluster.tuning.segment_kib = 96.try_into().unwrap();
    cluster.tuning.index_query_count = 10.try_into().unwrap();
    cluster.start_all().await;
    assert_share_after_releases(cluster, Duration::from_millis(200)).await;
}

#[tokio::test(start_paused = true)]
async fn releases_that_are_faster_than_the_rewrites_stay_in_the_share_of_their_user() {
    let cluster = Cluster::start(1, LedgerConfig { query_quota_mib: 8, ..Default::default() }).await;
    assert_share_after_releases(cluster, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn erasure_removes_a_batch_that_did_not_commit() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (member, (kept, _, holders)) = (&cluster[0], fill_segment(&cluster, 3).await);
    let slow_directory = &cluster.segments[holders.last().unwrap()];
    slow_directory.set_latency(Duration::from_secs(5));
    let submission = Submission { sites: [1].into_iter().collect(), ..create_submission(member, None) };
    member.results.submit_query(submission, Some(create_outcome("erased rows"))).await.unwrap();
    slow_directory.set_latency(Duration::ZERO);
    sleep(Duration::from_secs(20)).await;
    member.results.erase_sites([1].into_iter().collect()).await.unwrap();
    wait_until(async || !contains_bytes(&cluster, b"erased rows")).await;
    cluster.assert_records(&kept).await;
}

/// Returns an outcome with `size_kib` of rows, which `member` has written for query `id`.
async fn erase_site_1_and_assert_absence(cluster: &Cluster, pattern: &[u8]) {
    assert!(contains_bytes(cluster, pattern));
    cluster[0].results.erase_sites([1].into_iter().collect()).await.unwrap();
    wait_until(async || !cluster[0].results.get_status().erasing_sites.contains(1)).await;
    assert!(!contains_bytes(cluster, pattern));
}

#[tokio::test(start_paused = true)]
async fn erasure_waits_for_the_removal_of_a_batch_that_did_not_commit() {
    for earlier_query_count in [0, 3] {
        let cluster = Cluster::start(3, LedgerConfig::default()).await;
        for _ in 0..earlier_query_count {
            commit_query(&cluster[0]).await;
        }
        cluster.segments.values().skip(1).for_each(|directory| directory.set_full(true));
        let submission = Submission { sites: [1].into_iter().collect(), ..create_submission(&cluster[0], None) };
        cluster[0].results.submit_query(submission, Some(create_outcome("erased rows"))).await.unwrap_err();
        cluster.segments.values().for_each(|directory| directory.set_full(false));
        erase_site_1_and_assert_absence(&cluster, b"erased rows").await;
    }
}

/// The commit of the first batch times out, and that of the second succeeds when the ledger's disks respond again.
#[tokio::test(start_paused = true)]
async fn erasure_removes_a_batch_that_a_later_one_has_overtaken() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader_index = cluster.find_leader().await;
    let [writer_index, other_index] = [1, 2].map(|offset| (leader_index + offset) % 3);
    let member = &cluster[writer_index];
    commit_query(member).await;
    cluster.isolate_node(leader_index);
    cluster.disks[&other_index].set_hung(true);
    let submission = Submission { sites: [1].into_iter().collect(), ..create_submission(member, None) };
    let first =
        timeout(Duration::from_secs(1), member.results.submit_query(submission, Some(create_outcome("erased rows"))));
    let _ = first.await;
    let resume_disk = async {
        sleep(Duration::from_millis(4_100)).await;
        cluster.disks[&other_index].set_hung(false);
    };
    let submit_second = async {
        sleep(Duration::from_secs(1)).await;
        member.results.submit_query(create_submission(member, None), Some(create_outcome("kept"))).await
    };
    let (second, ()) = tokio::join!(submit_second, resume_disk);
    cluster.connect_node(leader_index);
    cluster.wait_until_ready().await;
    erase_site_1_and_assert_absence(&cluster, b"erased rows").await;
    cluster.assert_records(&[second.unwrap()]).await;
}

async fn upload_rows(member: &Member, id: QueryId, size_kib: usize) -> Outcome {
    let mut writer = member.results.create_chunk_writer("alice", Default::default(), Clone::clone).with_query_id(id);
    for _ in 0..size_kib / 32 {
        writer.append_chunk(vec![7; 32 << 10].into()).await.unwrap();
    }
    Outcome { chunks: writer.finish().await.unwrap(), ..create_outcome("complete") }
}

/// A rewritten file keeps a trailer of 17 bytes, which belongs to no user.
fn assert_no_rows_count(member: &Member) {
    let manifest = member.read_manifest();
    assert_eq!(manifest.byte_counts_by_owner.values().sum::<u64>(), 0);
    assert!(manifest.byte_count <= 17 * manifest.segments.len() as u64, "{}", manifest.byte_count);
}

async fn assert_rows_are_kept(cluster: &Cluster, id: QueryId, size_kib: u64) {
    sleep(Duration::from_secs(30)).await;
    let record = cluster[2].results.get_query(id).await.unwrap();
    let chunks = &record.state.get_outcome().unwrap().chunks;
    for chunk_index in 0..size_kib as usize / 32 {
        assert_eq!(cluster[2].results.read_chunk(chunks, chunk_index).await.unwrap(), vec![7; 32 << 10]);
    }
    assert!((size_kib << 10..(size_kib + 6) << 10).contains(&cluster[2].results.get_status().byte_count));
}

#[tokio::test(start_paused = true)]
async fn rows_of_a_crashed_executor_are_freed_when_its_query_ends() {
    let mut cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let id = cluster[0].results.submit_query(create_submission(&cluster[0], None), None).await.unwrap().id;
    std::mem::forget(upload_rows(&cluster[0], id, 512).await);
    cluster.stop_all().await;
    cluster.start_all().await;
    let outcome = upload_rows(&cluster[1], id, 64).await;
    let record = cluster[1].results.finish_query(id, outcome, &Default::default()).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert!((64 << 10..70 << 10).contains(&cluster[1].results.get_status().byte_count));
    let chunks = &record.state.get_outcome().unwrap().chunks;
    assert_eq!(cluster[2].results.read_chunk(chunks, 1).await.unwrap(), vec![7; 32 << 10]);
}

#[tokio::test(start_paused = true)]
async fn successor_that_needs_the_quota_discards_the_rows_and_the_outcome_of_a_former_executor() {
    let cluster = start_small_cluster(3, LedgerConfig { query_quota_mib: 1, ..Default::default() }).await;
    let id = cluster[0].results.submit_query(create_submission(&cluster[0], None), None).await.unwrap().id;
    let (former_outcome, sites) = (upload_rows(&cluster[0], id, 384).await, Default::default());
    assert!(cluster[1].results.claim_query(id, cluster[0].get_executor_id()).await.unwrap());
    let outcome = upload_rows(&cluster[1], id, 384).await;
    assert_eq!(cluster[0].results.finish_query(id, former_outcome, &sites).await.unwrap().state.get_outcome(), None);
    let record = cluster[1].results.finish_query(id, outcome, &sites).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    let chunks = &record.state.get_outcome().unwrap().chunks;
    assert_eq!(cluster[2].results.read_chunk(chunks, 11).await.unwrap(), vec![7; 32 << 10]);
}

#[tokio::test(start_paused = true)]
async fn rows_of_an_uncommitted_query_are_freed_after_a_crash() {
    let mut cluster = start_small_cluster(3, LedgerConfig::default()).await;
    std::mem::forget(upload_rows(&cluster[0], create_submission(&cluster[0], None).id, 512).await);
    sleep(Duration::from_secs(1)).await;
    assert!(cluster[1].results.get_status().byte_count >= 512 << 10);
    cluster.stop_all().await;
    cluster.start_all().await;
    sleep(Duration::from_secs(120)).await;
    assert_no_rows_count(&cluster[1]);
}

#[tokio::test(start_paused = true)]
async fn rows_of_a_crashed_executor_are_freed_before_its_successor_ends_the_query() {
    let mut cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let (submission, executor) = (create_submission(&cluster[0], None), cluster[0].get_executor_id());
    std::mem::forget(upload_rows(&cluster[0], submission.id, 256).await);
    let id = cluster[0].results.submit_query(submission, None).await.unwrap().id;
    std::mem::forget(upload_rows(&cluster[0], id, 256).await);
    cluster.stop_all().await;
    cluster.start_all().await;
    assert!(cluster[1].results.claim_query(id, executor).await.unwrap());
    let outcome = upload_rows(&cluster[1], id, 64).await;
    sleep(Duration::from_secs(10)).await;
    assert!(cluster[1].results.get_status().byte_count < 70 << 10);
    cluster[1].results.finish_query(id, outcome, &Default::default()).await.unwrap();
    assert_rows_are_kept(&cluster, id, 64).await;
}

#[tokio::test(start_paused = true)]
async fn discarded_rows_of_an_uncommitted_query_are_in_no_outcome() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    for is_started in [false, true] {
        let (member, submission) = (&cluster[0], create_submission(&cluster[0], None));
        let (id, outcome) = (submission.id, upload_rows(member, submission.id, 64).await);
        member.change_manifest(ManifestCommand::RemoveUncommittedRows { id, is_discarded: true }).await.unwrap();
        if is_started {
            member.results.submit_query(submission, None).await.unwrap();
            let record = member.results.finish_query(id, outcome, &Default::default()).await.unwrap();
            assert_eq!(record.state.get_outcome(), None);
        } else {
            let result = member.results.submit_query(submission, Some(outcome)).await;
            assert!(matches!(result, Err(LedgerError::Unavailable(_))), "{result:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rows_of_a_committed_outcome_survive_a_repeated_batch_and_a_crash() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (member, submission) = (&cluster[0], create_submission(&cluster[0], None));
    let (id, outcome) = (submission.id, upload_rows(member, submission.id, 2048).await);
    sleep(Duration::from_secs(5)).await;
    member.results.submit_query(submission, Some(outcome)).await.unwrap();
    let segments = member.read_manifest().segments.clone();
    let (&segment, row_segment) = segments.iter().find(|(_, segment)| segment.kind == SegmentKind::Rows).unwrap();
    let batch = Batch { segment, length: row_segment.length, time_ms: member.estimate_time_ms(), ..Default::default() };
    let locations = vec![Location { segment, offset: 0, size: 32 << 10 }];
    let uploads = vec![(id, UploadedRows { executor: 0, owner: 0, locations })];
    assert_eq!(member.change_manifest(ManifestCommand::from_row_batch(&batch, uploads)).await, Ok(Verdict::Accepted));
    cluster.stop_all().await;
    cluster.start_all().await;
    assert_rows_are_kept(&cluster, id, 2048).await;
}

#[tokio::test(start_paused = true)]
async fn dropped_rows_of_an_uncommitted_query_leave_no_record() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    drop(upload_rows(&cluster[0], create_submission(&cluster[0], None).id, 64).await);
    sleep(Duration::from_secs(5)).await;
    assert!(cluster[1].read_manifest().header.uncommitted_row_writers.is_empty());
    assert_no_rows_count(&cluster[1]);
}

#[tokio::test(start_paused = true)]
async fn rows_that_follow_a_discard_are_freed_when_their_outcome_is_rejected() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let (member, submission) = (&cluster[0], create_submission(&cluster[0], None));
    let id = submission.id;
    let mut writer = member.results.create_chunk_writer("alice", Default::default(), Bytes::clone).with_query_id(id);
    for chunk_index in 0..16 {
        writer.append_chunk(vec![7; 32 << 10].into()).await.unwrap();
        if chunk_index == 7 {
            sleep(Duration::from_secs(1)).await;
            member.change_manifest(ManifestCommand::RemoveUncommittedRows { id, is_discarded: true }).await.unwrap();
        }
    }
    let outcome = Outcome { chunks: writer.finish().await.unwrap(), ..create_outcome("complete") };
    let result = member.results.submit_query(submission, Some(outcome)).await;
    assert!(matches!(result, Err(LedgerError::Unavailable(_))), "{result:?}");
    sleep(Duration::from_secs(30)).await;
    assert_eq!(member.read_manifest().byte_counts_by_owner.values().sum::<u64>(), 0);
}

#[tokio::test(start_paused = true)]
async fn rows_of_a_cancelled_commit_are_kept_only_with_their_outcome() {
    for is_committed in [false, true] {
        let cluster = start_small_cluster(3, LedgerConfig::default()).await;
        let (member, submission) = (&cluster[0], create_submission(&cluster[0], None));
        let (id, outcome) = (submission.id, upload_rows(member, submission.id, 512).await);
        let mut commit = Box::pin(member.results.submit_query(submission, Some(outcome)));
        assert!(futures::poll!(&mut commit).is_pending());
        if is_committed {
            sleep(Duration::from_secs(1)).await;
        }
        drop(commit);
        if is_committed {
            assert_rows_are_kept(&cluster, id, 512).await;
        } else {
            sleep(Duration::from_secs(30)).await;
            assert!(member.results.get_status().byte_count < 4 << 10, "{}", member.results.get_status().byte_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_are_dropped_without_a_quorum_are_freed_after_the_recovery() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let outcome = upload_rows(&cluster[0], create_submission(&cluster[0], None).id, 512).await;
    (1..3).for_each(|node_index| cluster.isolate_node(node_index));
    sleep(Duration::from_secs(15)).await;
    drop(outcome);
    sleep(Duration::from_secs(30)).await;
    // The quorum includes the writer, so no leader discards its rows as those of a lost coordinator.
    cluster.connect_node(1);
    sleep(Duration::from_secs(60)).await;
    assert!(cluster[0].read_manifest().header.uncommitted_row_writers.is_empty());
    let byte_count = cluster[0].read_manifest().byte_counts_by_owner.values().sum::<u64>();
    assert_eq!(byte_count, 0, "dropped rows count in the quota");
}

#[tokio::test(start_paused = true)]
async fn rows_that_are_uploaded_during_an_election_are_freed_after_a_crash() {
    let mut cluster = Cluster::new(5, LedgerConfig::default());
    cluster.start_all().await;
    for round in 0..8 {
        let leader_index = cluster.find_leader().await;
        let member = cluster[(leader_index + 1 + round % 4) % 5].clone();
        cluster.isolate_node(leader_index);
        // Their commits are retried, and reach the next leader in another order.
        let uploads = (0..8).map(async |index| {
            sleep(Duration::from_millis(37 * index)).await;
            std::mem::forget(upload_rows(&member, create_submission(&member, None).id, 1056).await);
        });
        futures::future::join_all(uploads).await;
        drop(member);
        cluster.stop_all().await;
        cluster.start_all().await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(cluster[0].read_manifest().byte_counts_by_owner.values().sum::<u64>(), 0, "round {round}");
    }
}
