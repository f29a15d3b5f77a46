//! Power loss, and lost, slow and damaged copies.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::SegmentKind;
use fedvar_ledger::{LedgerConfig, LedgerError};
use fedvar_results::directory::Directory;
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

/// Fails if the content or the name of a file is not synced, by an append or by a repair.
#[tokio::test(start_paused = true)]
async fn power_loss_after_an_acknowledgement_loses_no_copy() {
    let mut cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let records = commit_mixed_queries(&cluster[0], 7).await;
    for emptied_index in 0..3 {
        cluster.stop_all().await;
        cluster.segments.remove(&emptied_index);
        cluster.start_all().await;
        cluster.assert_records(&records).await;
    }
}

#[tokio::test(start_paused = true)]
async fn query_is_not_acknowledged_with_one_copy() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    commit_query(&cluster[0]).await;
    [1, 2].iter().for_each(|index| cluster.segments[index].set_latency(Duration::from_secs(3_600)));
    let result = cluster[0].results.submit_query(create_submission(&cluster[0], None), Some(create_outcome("x"))).await;
    assert!(matches!(result, Err(LedgerError::NoQuorum(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn hung_holder_delays_one_query_briefly() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let mut records = vec![commit_query(&cluster[0]).await];
    let holders = list_holders(&cluster[0], SegmentKind::Queries).await.pop_first().unwrap().1;
    cluster.segments[&holders[1]].set_latency(Duration::from_secs(3_600));
    let start_time = Instant::now();
    records.extend(commit_mixed_queries(&cluster[0], 10).await);
    assert!(start_time.elapsed() < Duration::from_millis(300));
    cluster.assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn copies_that_are_damaged_in_different_frames_repair_each_other() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let records = commit_mixed_queries(&cluster[0], 9).await;
    let (name, holders) = list_holders(&cluster[0], SegmentKind::Queries).await.pop_first().unwrap();
    cluster.segments[&holders[0]].damage_file(&name, |content| content[5] ^= 1);
    cluster.segments[&holders[1]].damage_file(&name, |content| content.truncate(content.len() / 2));
    // No client reads the files, so the scrub has to find the damage.
    wait_until(async || holders.iter().all(|index| !cluster.segments[index].list_files().unwrap().contains_key(&name)))
        .await;
    wait_until(async || cluster[0].results.get_status().under_replicated_count == 0).await;
    for holder in holders {
        cluster.stop_node(holder).await;
        cluster.wait_until_ready().await;
        cluster.assert_records(&records).await;
        cluster.start_node(holder).await;
        cluster.wait_until_ready().await;
    }
}

#[tokio::test(start_paused = true)]
async fn unreadable_index_makes_an_id_unavailable_and_never_unknown() {
    let mut cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let first = commit_submission(&cluster[0], create_submission(&cluster[0], Some("key")), 0).await;
    commit_mixed_queries(&cluster[0], 12).await;
    wait_until(async || (0..3).all(|index| !cluster[index].read_manifest().index_files.is_empty())).await;
    let (prefix, holders) = list_holders(&cluster[0], SegmentKind::Index).await.pop_first().unwrap();
    assert_eq!(holders, [0, 1, 2]);
    cluster.stop_all().await;
    for directory in cluster.segments.values() {
        let name = directory.list_files().unwrap().into_keys().find(|name| name.starts_with(&prefix)).unwrap();
        directory.damage_file(&name, |content| content.fill(7));
        // Otherwise the repair would record that the index is lost.
        directory.set_full(true);
    }
    for node_index in 0..3 {
        cluster.start_node(node_index).await;
    }
    wait_until(async || (0..3).all(|index| cluster[index].is_ready())).await;
    assert!(matches!(cluster[0].results.get_query(first.id).await, Err(LedgerError::Unavailable(_))));
    assert!(matches!(find_by_key(&cluster[1], "key").await, Err(LedgerError::Unavailable(_))));
    assert!(matches!(cluster[2].results.list_queries("alice", 100).await, Err(LedgerError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn key_of_a_lost_index_stays_used_until_its_query_expires() {
    let damage_pages: fn(&mut Vec<u8>) = |content| content.iter_mut().rev().skip(200).for_each(|byte| *byte = 7);
    for damage in [damage_pages, Vec::clear] {
        let mut cluster = start_small_cluster(3, LedgerConfig { retention_s: 100, ..Default::default() }).await;
        let first = commit_submission(&cluster[0], create_submission(&cluster[0], Some("key")), 0).await;
        commit_mixed_queries(&cluster[0], 12).await;
        wait_until(async || (0..3).all(|index| !cluster[index].read_manifest().index_files.is_empty())).await;
        let prefix = list_holders(&cluster[0], SegmentKind::Index).await.pop_first().unwrap().0;
        cluster.stop_all().await;
        for directory in cluster.segments.values() {
            let name = directory.list_files().unwrap().into_keys().find(|name| name.starts_with(&prefix)).unwrap();
            directory.damage_file(&name, damage);
        }
        cluster.start_all().await;
        let find_key = async |key| {
            wait_until(async || !matches!(find_by_key(&cluster[1], key).await, Err(LedgerError::Unavailable(_)))).await;
            find_by_key(&cluster[1], key).await
        };
        assert!(matches!(find_key("key").await, Err(LedgerError::QueryRemoved(_))));
        assert!(matches!(cluster[1].results.get_query(first.id).await, Err(LedgerError::QueryRemoved(_))));
        assert_eq!(find_key("unused").await, Ok(None));
        wait_until(async || find_key("key").await == Ok(None)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_with_an_older_disk_is_not_ready_until_it_has_its_copies() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    commit_query(&cluster[0]).await;
    let older_segments = Arc::new(cluster.segments[&0].copy_after_power_loss(|_| 0));
    let record = commit_query(&cluster[0]).await;
    let other_holder = list_holders(&cluster[0], SegmentKind::Queries).await.pop_first().unwrap().1[1];
    cluster.segments[&other_holder].set_latency(Duration::from_secs(3_600));
    cluster.stop_node(0).await;
    cluster.segments.insert(0, older_segments);
    cluster.start_node(0).await;
    sleep(Duration::from_secs(30)).await;
    assert!(cluster[0].is_ready() && !cluster[0].results.is_ready());
    assert_eq!(cluster[0].results.get_status().under_replicated_count, 1);
    assert!(matches!(cluster[0].results.get_query(record.id).await, Err(LedgerError::Unavailable(_))));
    let page = cluster[0].results.read_audit_page(&Default::default(), None, 10).await;
    assert!(matches!(page, Err(LedgerError::Unavailable(_))));
    cluster.segments[&other_holder].set_latency(Duration::ZERO);
    cluster.wait_until_ready().await;
    cluster.restart_on_disk(other_holder, Default::default()).await;
    cluster.wait_until_ready().await;
    cluster.assert_records(&[record]).await;
}

#[tokio::test(start_paused = true)]
async fn query_without_any_copy_is_gone_and_the_audit_log_names_the_gap() {
    for uses_wal in [false, true] {
        let mut cluster = Cluster::new(3, LedgerConfig::default());
        cluster.tuning.uses_wal = uses_wal;
        cluster.start_all().await;
        wait_until(async || !uses_wal || cluster[0].read_manifest().header.wal_epoch.holders.len() == 3).await;
        let lost = commit_query(&cluster[0]).await;
        // Otherwise the last two nodes can copy the audit record to a second segment.
        (0..3).for_each(|node_index| cluster.isolate_node(node_index));
        cluster.stop_all().await;
        let saved_segments = std::mem::take(&mut cluster.segments);
        cluster.start_all().await;
        assert!(matches!(cluster[2].results.get_query(lost.id).await, Err(LedgerError::QueryRemoved(_))));
        let page = cluster[1].results.read_audit_page(&Default::default(), None, 10).await.unwrap();
        // The lost files of an open epoch of the write-ahead log have a gap of their own.
        let (segment_gap, wal_gaps) = page.gaps.split_last().unwrap();
        assert_eq!((page.records.len(), wal_gaps.len()), (0, uses_wal.into()));
        assert_eq!(segment_gap.times_unix_ms, Some((lost.submitted_at_unix_ms, lost.submitted_at_unix_ms)));
        assert_eq!(cluster[1].results.get_status().lost_count, 1);
        // The volumes were only unmounted.
        cluster.stop_all().await;
        cluster.segments = saved_segments;
        cluster.start_all().await;
        cluster.assert_records(&[lost]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn other_voters_replace_the_copies_of_a_holder_that_stays_away() {
    let mut cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let records = commit_mixed_queries(&cluster[0], 6).await;
    cluster.stop_node(0).await;
    sleep(Duration::from_secs(850)).await;
    assert!(cluster[1].results.get_status().under_replicated_count > 0);
    wait_until(async || cluster[1].results.get_status().under_replicated_count == 0).await;
    cluster.assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn frame_that_no_holder_has_costs_only_its_own_query() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let mut records = commit_mixed_queries(&cluster[0], 9).await;
    let (name, holders) = list_holders(&cluster[0], SegmentKind::Queries).await.pop_first().unwrap();
    cluster.segments[&holders[0]].damage_file(&name, |content| content[5] ^= 1);
    let lost = records.remove(0);
    for holder in holders.into_iter().rev() {
        cluster.restart_on_disk(holder, Default::default()).await;
        cluster.wait_until_ready().await;
        cluster.assert_records(&records).await;
    }
    sleep(Duration::from_secs(60)).await;
    assert!(matches!(cluster[2].results.get_query(lost.id).await, Err(LedgerError::QueryRemoved(_))));
    let page = cluster[1].results.read_audit_page(&Default::default(), None, 100).await.unwrap();
    let status = cluster[1].results.get_status();
    assert_eq!((page.records.len(), page.gaps.len(), status.under_replicated_count), (8, 1, 0));
    assert!(status.audit_byte_count < 2_000);
}

#[tokio::test(start_paused = true)]
async fn only_copy_keeps_its_frames_when_it_is_truncated_again_after_its_repair() {
    let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
    let records = commit_mixed_queries(&cluster[0], 2).await;
    let prefix = list_holders(&cluster[0], SegmentKind::Queries).await.pop_first().unwrap().0;
    for _ in 0..2 {
        cluster.stop_all().await;
        let name =
            cluster.segments[&0].list_files().unwrap().into_keys().find(|name| name.starts_with(&prefix)).unwrap();
        cluster.segments[&0].damage_file(&name, |content| content.truncate(content.len() - 1));
        cluster.start_all().await;
        cluster.assert_records(&records[..1]).await;
        assert!(matches!(cluster[0].results.get_query(records[1].id).await, Err(LedgerError::QueryRemoved(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn new_query_does_not_share_a_damaged_chunk() {
    let cluster = Cluster::start(1, LedgerConfig::default()).await;
    commit_query(&cluster[0]).await;
    let name = list_holders(&cluster[0], SegmentKind::Queries).await.pop_first().unwrap().0;
    cluster.segments[&0].damage_file(&name, |content| content[20] ^= 1);
    cluster.assert_records(&[commit_query(&cluster[0]).await]).await;
}

#[tokio::test(start_paused = true)]
async fn coordinator_whose_results_directory_hangs_stores_rows_at_the_others() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (records, name, _) = fill_segment(&cluster, 60).await;
    cluster.segments[&0].set_hung(true);
    cluster[0].assert_records(&records).await;
    let commit = commit_submission(&cluster[0], create_submission(&cluster[0], None), 400);
    cluster[1].assert_records(&[timeout(Duration::from_secs(5), commit).await.unwrap()]).await;
    // The hung copy stops counting, so the third voter makes another.
    wait_until(async || list_holders(&cluster[1], SegmentKind::Queries).await[&name].len() == 3).await;
}

#[tokio::test(start_paused = true)]
async fn query_ends_although_every_disk_is_slower_than_the_usual_timeout() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let results = &cluster[0].results;
    let running = results.submit_query(create_submission(&cluster[0], None), None).await.unwrap();
    cluster.segments.values().for_each(|directory| directory.set_latency(Duration::from_secs(6)));
    wait_until(async || {
        // The ending can commit after this call has timed out.
        let _ = results.finish_query(running.id, create_outcome("complete"), &Default::default()).await;
        results.list_running_queries().is_empty()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn key_of_a_released_query_stays_used_without_its_index() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let first = commit_submission(&cluster[0], create_submission(&cluster[0], Some("key")), 3).await;
    fill_segment(&cluster, 12).await;
    wait_until(async || (0..3).all(|index| !cluster[index].read_manifest().index_files.is_empty())).await;
    cluster[0].results.release_query(first.id).await.unwrap();
    wait_until(async || !contains_bytes(&cluster, b"complete")).await;
    assert_key_outlives_index(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn key_of_an_erased_query_stays_used_without_its_index() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    commit_submission(&cluster[0], create_submission(&cluster[0], Some("key")), 3).await;
    fill_segment(&cluster, 12).await;
    wait_until(async || (0..3).all(|index| !cluster[index].read_manifest().index_files.is_empty())).await;
    cluster[0].results.erase_sites([0].into_iter().collect()).await.unwrap();
    wait_until(async || !contains_bytes(&cluster, b"complete")).await;
    assert_key_outlives_index(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn key_of_a_lost_query_stays_used_without_its_index() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let first = commit_submission(&cluster[0], create_submission(&cluster[0], Some("key")), 0).await;
    let location = cluster[0].read_manifest().find_entry(first.id).unwrap().location;
    let holders = list_holders(&cluster[0], SegmentKind::Queries).await;
    fill_segment(&cluster, 12).await;
    wait_until(async || (0..3).all(|index| !cluster[index].read_manifest().index_files.is_empty())).await;
    let name = format!("{:016x}", location.segment);
    for index in &holders[&name] {
        cluster.segments[index].damage_file(&name, |content| content[..location.size as usize].fill(0));
    }
    assert_key_outlives_index(cluster).await;
}

async fn assert_key_outlives_index(mut cluster: Cluster) {
    let prefix = list_holders(&cluster[0], SegmentKind::Index).await.pop_first().unwrap().0;
    cluster.stop_all().await;
    for directory in cluster.segments.values() {
        let name = directory.list_files().unwrap().into_keys().find(|name| name.starts_with(&prefix)).unwrap();
        directory.damage_file(&name, Vec::clear);
    }
    cluster.start_all().await;
    wait_until(async || find_by_key(&cluster[1], "unused").await == Ok(None)).await;
    assert!(matches!(find_by_key(&cluster[1], "key").await, Err(LedgerError::QueryRemoved(_))), "the key is forgotten");
}

#[tokio::test(start_paused = true)]
async fn segments_are_archived_while_the_ledger_disk_of_a_holder_hangs() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    fill_segment(&cluster, 200).await;
    cluster.disks[&0].set_hung(true);
    wait_until(async || {
        let manifest = cluster[1].read_manifest();
        let mut segments = manifest.segments.values().filter(|segment| segment.kind == SegmentKind::Queries);
        segments.all(|segment| segment.is_archived || segment.writer.is_some())
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn holder_is_unready_until_it_has_repaired_later_damage() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let (_, name, holders) = fill_segment(&cluster, 3).await;
    wait_until(async || (0..3).all(|index| cluster[index].results.is_ready())).await;
    let directory = &cluster.segments[&holders[0]];
    directory.damage_file(&name, Vec::clear);
    directory.set_full(true);
    wait_until(async || !cluster[holders[0]].results.is_ready()).await;
    assert!(cluster[holders[1]].results.is_ready());
    directory.set_full(false);
    wait_until(async || cluster[holders[0]].results.is_ready()).await;
}
