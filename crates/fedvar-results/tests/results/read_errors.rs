//! Read errors, unreadable sectors, and files that cannot be opened or were removed.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::LedgerConfig;
use fedvar_results::directory::Directory;
use fedvar_results::{Outcome, QueryRecord, Submission};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::support::*;

const SECTOR_SIZE: u64 = 4096;

fn has_overlap(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start < right.end && right.start < left.end
}

fn set_bad_sector(cluster: &Cluster, file_name: &str, position: u64) -> Range<u64> {
    let (file_name, start) = (file_name.to_owned(), position / SECTOR_SIZE * SECTOR_SIZE);
    cluster.segments[&0].set_read_fault(move |name, positions| {
        name.ends_with(&file_name) && has_overlap(&positions, &(start..start + SECTOR_SIZE))
    });
    start..start + SECTOR_SIZE
}

#[tokio::test(start_paused = true)]
async fn read_errors_of_the_whole_disk_lose_nothing_however_long_they_last() {
    for error_probability in [0.1, 0.5, 0.9, 1.0] {
        let cluster = Cluster::start(1, LedgerConfig::default()).await;
        let (records, ..) = fill_segment(&cluster, 100).await;
        let mut random = StdRng::seed_from_u64(1);
        cluster.segments[&0]
            .set_read_fault(move |_, positions| !positions.is_empty() && random.random_bool(error_probability));
        for record in &records {
            assert!(!is_query_removed(&cluster[0], record).await);
            sleep(Duration::from_secs(1)).await;
        }
        cluster.segments[&0].set_read_fault(|_, _| false);
        wait_until(async || get_segment_counts(&cluster[0]) == (0, 0)).await;
        cluster.assert_records(&records).await;
        assert_eq!(list_audited_ids(&cluster[0], &Default::default(), 1_000).await.len(), records.len());
    }
}

#[tokio::test(start_paused = true)]
async fn bad_sector_costs_only_its_own_queries_after_a_minute_and_until_it_is_readable() {
    for is_last_sector in [false, true] {
        let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
        let ((records, name, _), member) = (fill_segment(&cluster, 50).await, &cluster[0]);
        let file_size = cluster.segments[&0].list_files().unwrap()[&name];
        let sector = set_bad_sector(&cluster, &name, if is_last_sector { file_size - 1 } else { 2 * SECTOR_SIZE });
        let (lost, intact): (Vec<_>, Vec<_>) = records.iter().cloned().partition(|record| {
            let location = member.read_manifest().find_entry(record.id).unwrap().location;
            has_overlap(&sector, &(location.offset.into()..(location.offset + location.size).into()))
        });
        for _ in 0..55 {
            assert!(!is_query_removed(member, &lost[0]).await);
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(get_segment_counts(member), (1, 0));
        wait_until(async || get_segment_counts(member) == (0, 1)).await;
        cluster.assert_records(&intact).await;
        assert!(is_query_removed(member, &lost[0]).await);
        assert!(!member.results.read_audit_page(&Default::default(), None, 100).await.unwrap().gaps.is_empty());
        // The restart ends the fault, and the old file still has the frames.
        cluster.stop_all().await;
        cluster.start_all().await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(get_segment_counts(&cluster[0]), (0, 0));
        cluster.assert_records(&records).await;
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_and_expiry_remove_the_old_file_of_a_damaged_copy() {
    for is_erasure in [false, true] {
        let retention_s = if is_erasure { 1_000 } else { 60 };
        let cluster = Cluster::start(1, LedgerConfig { retention_s, ..Default::default() }).await;
        let (_, name, _) = fill_segment(&cluster, 3).await;
        cluster.segments[&0].damage_file(&name, |content| content[0] ^= 1);
        wait_until(async || cluster.segments[&0].list_files().unwrap().contains_key(&format!("damaged-{name}"))).await;
        if is_erasure {
            cluster[0].results.erase_sites([0].into_iter().collect()).await.unwrap();
            wait_until(async || cluster[0].results.get_status().pending_rewrite_count == 0).await;
        } else {
            sleep(Duration::from_secs(100)).await;
        }
        assert!(!contains_bytes(&cluster, b"xxxxxxxx"));
    }
}

#[tokio::test(start_paused = true)]
async fn copy_that_cannot_be_opened_is_written_again() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (records, file_name, holders) = fill_segment(&cluster, 3).await;
    cluster.segments[&0].set_read_fault(move |name, _| name == file_name);
    sleep(Duration::from_secs(25)).await;
    assert_eq!(get_segment_counts(&cluster[0]), (0, 0));
    cluster.restart_on_disk(holders[1], Default::default()).await;
    cluster.wait_until_ready().await;
    cluster.assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn segment_is_lost_while_its_file_is_absent_at_every_running_holder() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (records, name, holders) = fill_segment(&cluster, 1).await;
    holders.iter().for_each(|index| cluster.segments[index].rename_file(&name, "moved").unwrap());
    wait_until(async || get_segment_counts(&cluster[0]) == (0, 1)).await;
    assert!(is_query_removed(&cluster[0], &records[0]).await);
    assert_eq!(cluster[0].results.read_audit_page(&Default::default(), None, 10).await.unwrap().gaps.len(), 1);
    cluster.segments[&0].rename_file("moved", &name).unwrap();
    wait_until(async || get_segment_counts(&cluster[0]) == (0, 0)).await;
    cluster.assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_copy_stays_damaged_after_a_restart() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (_, name, _) = fill_segment(&cluster, 1).await;
    // The scrub needs 1 s to reach the last frame.
    let mut records = Vec::new();
    for _ in 0..9 {
        let (submission, outcome) = (create_submission(&cluster[0], None), create_outcome(&"x".repeat(1 << 20)));
        records.push(cluster[0].results.submit_query(submission, Some(outcome)).await.unwrap());
    }
    cluster.segments[&0].set_full(true);
    cluster.segments[&0].damage_file(&name, |content| *content.last_mut().unwrap() ^= 1);
    cluster[0].assert_records(&records).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(get_segment_counts(&cluster[0]), (1, 0));
    cluster.stop_all().await;
    cluster.segments[&0].set_full(true);
    for node_index in 0..3 {
        cluster.start_node(node_index).await;
    }
    sleep(Duration::from_secs(8)).await;
    assert!(cluster[0].is_ready() && !cluster[0].results.is_ready());
}

#[tokio::test(start_paused = true)]
async fn only_copy_keeps_its_frames_without_its_list_of_erased_ranges() {
    let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
    let (mut records, prefix, _) = fill_segment(&cluster, 12).await;
    for index in [9, 5, 4, 2, 0] {
        cluster[0].results.release_query(records.remove(index).id).await.unwrap();
    }
    cluster.stop_all().await;
    cluster.start_all().await;
    wait_until(async || cluster[0].results.get_status().pending_rewrite_count == 0).await;
    cluster.stop_all().await;
    let name = cluster.segments[&0].list_files().unwrap().into_keys().find(|name| name.starts_with(&prefix)).unwrap();
    cluster.segments[&0].damage_file(&name, |content| {
        let size = content.len();
        [size / 2, size - 1].into_iter().for_each(|position| content[position] ^= 1);
    });
    cluster.start_all().await;
    let lost = records.remove(3);
    wait_until(async || is_query_removed(&cluster[0], &lost).await).await;
    cluster.assert_records(&records).await;
}

/// Commits a query of `site_number` with one shared chunk, and a frame that spans several sectors.
async fn commit_chunk(member: &Member, site_number: u32, chunk: &'static str) -> QueryRecord {
    let submission = Submission { sites: [site_number].into_iter().collect(), ..create_submission(member, None) };
    let mut writer = member.results.create_chunk_writer("alice", submission.sites.clone(), Bytes::clone);
    writer.append_chunk(chunk.into()).await.unwrap();
    let outcome = Outcome { chunks: writer.finish().await.unwrap(), ..create_outcome(&"x".repeat(20_000)) };
    let record = member.results.submit_query(submission, Some(outcome)).await.unwrap();
    member.read_catalog().await.unwrap();
    record
}

async fn read_first_chunk(member: &Member, record: &QueryRecord) -> Bytes {
    let state = member.results.get_query(record.id).await.unwrap().state;
    member.results.read_chunk(&state.get_outcome().unwrap().chunks, 0).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn frame_of_a_shrunk_segment_returns_with_its_shared_chunks() {
    for is_erasure in [false, true] {
        let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
        let kept = commit_chunk(&cluster[0], 0, "kept rows").await;
        let removed = commit_chunk(&cluster[0], 1, "removed rows").await;
        let (_, prefix, _) = fill_segment(&cluster, 3).await;
        match is_erasure {
            true => cluster[0].results.erase_sites([1].into_iter().collect()).await.unwrap(),
            false => cluster[0].results.release_query(removed.id).await.unwrap(),
        }
        cluster.stop_all().await;
        cluster.start_all().await;
        wait_until(async || cluster[0].results.get_status().pending_rewrite_count == 0).await;
        let mut names = cluster.segments[&0].list_files().unwrap().into_keys();
        set_bad_sector(&cluster, &names.find(|name| name.starts_with(&prefix)).unwrap(), SECTOR_SIZE);
        wait_until(async || get_segment_counts(&cluster[0]) == (0, 1)).await;
        wait_until(async || cluster[0].results.get_status().pending_rewrite_count == 0).await;
        cluster.segments[&0].set_read_fault(|_, _| false);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(get_segment_counts(&cluster[0]), (0, 0));
        assert_eq!(read_first_chunk(&cluster[0], &kept).await, "kept rows");
        assert!(!contains_bytes(&cluster, b"removed rows"));
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_removes_the_chunks_of_lost_frames_and_a_returning_holder_restores_those_of_other_sites() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let kept = commit_chunk(&cluster[0], 0, "kept rows").await;
    commit_chunk(&cluster[0], 1, "erased rows").await;
    let (_, name, holders) = fill_segment(&cluster, 3).await;
    cluster.stop_node(holders[1]).await;
    for position in [10_000, 30_000] {
        cluster.segments[&0].damage_file(&name, |content| content[position] ^= 1);
    }
    sleep(Duration::from_secs(8)).await;
    cluster[0].results.declare_member_lost(&get_address(holders[1])).await.unwrap();
    cluster[0].results.erase_sites([1].into_iter().collect()).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    let stopped_directory = cluster.segments.remove(&holders[1]).unwrap();
    assert_eq!(cluster[0].results.get_status().pending_rewrite_count, 0);
    assert!(!contains_bytes(&cluster, b"erased rows"));
    cluster.segments.insert(holders[1], stopped_directory);
    cluster.start_node(holders[1]).await;
    sleep(Duration::from_secs(200)).await;
    for node_index in 0..3 {
        assert_eq!(read_first_chunk(&cluster[node_index], &kept).await, "kept rows");
    }
    assert!(!contains_bytes(&cluster, b"erased rows"));
}

#[tokio::test(start_paused = true)]
async fn failing_reads_of_shared_chunks_do_not_end_a_segment_for_each_query() {
    let (cluster, mut records) = (Cluster::start(1, LedgerConfig::default()).await, Vec::new());
    cluster.segments[&0].set_read_fault(|_, positions| !positions.is_empty());
    for _ in 0..100 {
        records.push(commit_query(&cluster[0]).await);
        sleep(Duration::from_millis(100)).await;
    }
    let segment_count = cluster[0].results.get_status().segment_count;
    assert!(segment_count < 10, "{segment_count} segments");
    cluster.segments[&0].set_read_fault(|_, _| false);
    sleep(Duration::from_secs(60)).await;
    cluster.assert_records(&records).await;
    let mut added_sizes = Vec::new();
    for _ in 0..2 {
        let previous_size = measure_files(&cluster);
        commit_query(&cluster[0]).await;
        added_sizes.push(measure_files(&cluster) - previous_size);
    }
    assert!(added_sizes[1] < added_sizes[0] / 2, "chunks are not shared again: {added_sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn release_after_an_erasure_keeps_the_old_file_of_a_damaged_copy() {
    let cluster = Cluster::start(1, LedgerConfig::default()).await;
    let (member, directory) = (&cluster[0], &cluster.segments[&0]);
    let mut submission = create_submission(member, None);
    submission.sites = [1].into_iter().collect();
    commit_submission(member, submission.clone(), 0).await;
    let (records, ..) = fill_segment(&cluster, 12).await;
    member.results.erase_sites(submission.sites.clone()).await.unwrap();
    wait_until(async || member.results.get_status().pending_rewrite_count == 0).await;
    let location = member.read_manifest().find_entry(records[0].id).unwrap().location;
    let prefix = format!("{:016x}", location.segment);
    let name = directory.list_files().unwrap().into_keys().find(|name| name.starts_with(&prefix)).unwrap();
    directory.damage_file(&name, |content| content[location.size as usize / 2] ^= 1);
    let has_old_file = async || directory.list_files().unwrap().contains_key(&format!("damaged-{name}"));
    wait_until(has_old_file).await;
    for record in &records[4..] {
        member.results.release_query(record.id).await.unwrap();
    }
    member.results.erase_sites(submission.sites).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert!(has_old_file().await);
    member.results.erase_sites(records[0].sites.clone()).await.unwrap();
    wait_until(async || !has_old_file().await).await;
}

#[tokio::test(start_paused = true)]
async fn hung_local_copy_delays_a_large_result_briefly() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (member, outcome) = (&cluster[0], create_outcome(&"x".repeat(16 << 20)));
    let record = member.results.submit_query(create_submission(member, None), Some(outcome)).await.unwrap();
    cluster.segments[&0].set_latency(Duration::from_secs(3_600));
    let read = tokio::time::timeout(Duration::from_secs(1), member.results.get_query(record.id));
    assert!(read.await.unwrap().unwrap() == record);
}
