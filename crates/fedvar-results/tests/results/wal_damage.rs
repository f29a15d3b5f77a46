//! Damaged, unreadable and lost files of the write-ahead log, after a restart of every holder.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::LedgerError;
use fedvar_results::QueryRecord;
use fedvar_results::directory::{Directory, MemoryDirectory};
use tokio::time::{Instant, sleep};

use crate::support::*;
use crate::wal::{list_wal_holders, log_uncommitted_query, start_cluster};

#[derive(Clone, Copy, Debug)]
enum Fault {
    FlippedBit,
    Truncation,
    Removal,
    EmptyDisk,
}

const FAULTS: [Fault; 4] = [Fault::FlippedBit, Fault::Truncation, Fault::Removal, Fault::EmptyDisk];

/// Returns a cluster whose processes have crashed, a query that only the log has, and the holders of that.
async fn crash_after_query(node_count: usize) -> (Cluster, QueryRecord, Vec<usize>) {
    stop_after_query(start_cluster(node_count).await, |size| size).await
}

async fn stop_after_query(
    mut cluster: Cluster,
    choose_kept_size: fn(usize) -> usize,
) -> (Cluster, QueryRecord, Vec<usize>) {
    let node_count = cluster.segments.len();
    let record = log_uncommitted_query(&cluster, 0, Some("key")).await;
    let holder_indexes = list_wal_holders(&cluster);
    let copy_directory = |index| (index, Arc::new(cluster.segments[&index].copy_after_power_loss(choose_kept_size)));
    let directories = Vec::from_iter((0..node_count).map(copy_directory));
    (0..node_count).for_each(|index| cluster.isolate_node(index));
    cluster.stop_all().await;
    cluster.segments.extend(directories);
    (cluster, record, holder_indexes)
}

fn find_wal_name(directory: &MemoryDirectory) -> String {
    directory.list_files().unwrap().into_keys().find(|name| name.starts_with("wal-")).unwrap()
}

fn inject_fault(cluster: &mut Cluster, node_index: usize, fault: Fault) {
    let directory = cluster.segments[&node_index].clone();
    let name = find_wal_name(&directory);
    match fault {
        Fault::FlippedBit => directory.damage_file(&name, |content| content[40] ^= 1),
        Fault::Truncation => directory.damage_file(&name, |content| content.truncate(40)),
        Fault::Removal => directory.remove_file(&name).unwrap(),
        Fault::EmptyDisk => drop(cluster.segments.remove(&node_index)),
    }
}

async fn assert_loss_is_reported(cluster: &Cluster, record: &QueryRecord) {
    assert!(is_query_removed(&cluster[0], record).await);
    let page = cluster[0].results.read_audit_page(&Default::default(), None, 10).await.unwrap();
    let [(start_ms, end_ms)] = Vec::from_iter(page.gaps.iter().flat_map(|gap| gap.times_unix_ms))[..] else {
        panic!("expected one gap, but found {:?}", page.gaps);
    };
    assert!((start_ms..=end_ms).contains(&record.submitted_at_unix_ms));
    sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster[0].results.get_query(cluster[0].create_query_id()).await, Err(LedgerError::QueryNotFound));
}

#[tokio::test(start_paused = true)]
async fn loss_at_every_holder_gives_410_and_an_audit_gap() {
    for (node_count, faults) in
        FAULTS.into_iter().flat_map(|fault| [(1, [fault; 2]), (3, [fault; 2]), (3, [fault, FAULTS[0]])])
    {
        let (mut cluster, record, holder_indexes) = crash_after_query(node_count).await;
        holder_indexes.into_iter().zip(faults).for_each(|(index, fault)| inject_fault(&mut cluster, index, fault));
        cluster.start_all().await;
        println!("{node_count} nodes, {faults:?}");
        assert_loss_is_reported(&cluster, &record).await;
    }
}

/// Returns the end of the entries of a file. Each ends with a zero, and the filler has none.
fn find_entry_end(content: &[u8]) -> usize {
    content.iter().rposition(|&byte| byte == 0).unwrap() + 1
}

fn read_wal_file(directory: &MemoryDirectory) -> Vec<u8> {
    directory.open_file(&find_wal_name(directory)).unwrap().read_range(0, usize::MAX).unwrap().to_vec()
}

/// Logs a query, and then another before a power loss. Also returns the file of each holder from between the two.
async fn lose_power_after_second_query() -> (Cluster, QueryRecord, Vec<(usize, Vec<u8>)>) {
    let cluster = start_cluster(3).await;
    log_uncommitted_query(&cluster, 0, None).await;
    let read_file = |index| (index, read_wal_file(&cluster.segments[&index]));
    let earlier_files = Vec::from_iter(list_wal_holders(&cluster).into_iter().map(read_file));
    let (cluster, record, holder_indexes) = stop_after_query(cluster, |_| 0).await;
    assert_eq!(holder_indexes.len(), earlier_files.len());
    (cluster, record, earlier_files)
}

#[tokio::test(start_paused = true)]
async fn loss_at_one_holder_beside_a_torn_write_at_the_others_is_no_gap() {
    for fault in FAULTS {
        let (mut cluster, record, holder_indexes) = crash_after_query(3).await;
        add_torn_write(&cluster.segments[&holder_indexes[1]]);
        inject_fault(&mut cluster, holder_indexes[0], fault);
        cluster.start_all().await;
        assert_eq!(list_audited_ids(&cluster[2], &Default::default(), 10).await, [record.id]);
        cluster.assert_records(&[record]).await;
    }
}

/// Leaves a later sector of a write whose first sector did not persist.
fn add_torn_write(directory: &MemoryDirectory) {
    directory.damage_file(&find_wal_name(directory), |content| {
        let sector_offset = find_entry_end(content).next_multiple_of(512) + 512;
        content.copy_within(..30, sector_offset);
    });
}

#[tokio::test(start_paused = true)]
async fn brief_write_errors_at_a_start_are_no_lost_disk() {
    let mut cluster = start_cluster(3).await;
    cluster.stop_all().await;
    for node_index in 0..3 {
        cluster.segments[&node_index].set_full(true);
        cluster.start_node(node_index).await;
    }
    sleep(Duration::from_secs(3)).await;
    cluster.segments.values().for_each(|directory| directory.set_full(false));
    cluster.wait_until_ready().await;
    cluster.stop_all().await;
    cluster.start_all().await;
    assert_eq!(list_audited_ids(&cluster[0], &Default::default(), 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn torn_write_at_every_holder_is_no_gap() {
    for kept_size in [0, 5, 16, 40] {
        let (mut cluster, record, earlier_files) = lose_power_after_second_query().await;
        for (index, earlier_file) in earlier_files {
            let (directory, end) = (&cluster.segments[&index], find_entry_end(&earlier_file) + kept_size);
            directory
                .damage_file(&find_wal_name(directory), |content| content[end..].copy_from_slice(&earlier_file[end..]));
        }
        cluster.start_all().await;
        assert_eq!(list_audited_ids(&cluster[2], &Default::default(), 10).await.len(), 1);
        assert_eq!(cluster[0].results.get_query(record.id).await, Err(LedgerError::QueryNotFound));
    }
}

#[tokio::test(start_paused = true)]
async fn damage_to_the_last_write_at_every_holder_is_noticed_after_a_power_loss() {
    let damages: [fn(&mut Vec<u8>, usize); 4] = [
        |content, start| content.truncate(start),
        |content, start| content.truncate(start + 40),
        |content, start| content[start..].fill(0),
        // The size of the last frame grows.
        |content, start| content[start + 16 + 5] ^= 0x20,
    ];
    for damage in damages {
        let (mut cluster, record, earlier_files) = lose_power_after_second_query().await;
        for (index, earlier_file) in earlier_files {
            let directory = &cluster.segments[&index];
            directory.damage_file(&find_wal_name(directory), |content| damage(content, find_entry_end(&earlier_file)));
        }
        cluster.start_all().await;
        assert_loss_is_reported(&cluster, &record).await;
    }
}

#[tokio::test(start_paused = true)]
async fn truncation_of_every_file_is_noticed() {
    let (mut cluster, record, holder_indexes) = crash_after_query(3).await;
    for directory in holder_indexes.iter().map(|index| &cluster.segments[index]) {
        directory.list_files().unwrap().keys().for_each(|name| directory.damage_file(name, Vec::clear));
    }
    cluster.start_all().await;
    assert_loss_is_reported(&cluster, &record).await;
}

#[tokio::test(start_paused = true)]
async fn removed_file_whose_first_batch_is_committed_is_noticed_after_a_power_loss() {
    let cluster = start_cluster(3).await;
    log_uncommitted_query(&cluster, 0, None).await;
    sleep(Duration::from_secs(2)).await;
    let (mut cluster, record, holder_indexes) = stop_after_query(cluster, |_| 0).await;
    holder_indexes.into_iter().for_each(|index| inject_fault(&mut cluster, index, Fault::Removal));
    cluster.start_all().await;
    assert_loss_is_reported(&cluster, &record).await;
}

/// Returns the first holder's file to its earlier content, and returns the index of the other holder.
fn restore_first_file(cluster: &Cluster, earlier_files: &[(usize, Vec<u8>)]) -> usize {
    let [(restored_index, earlier_file), (other_index, _)] = earlier_files else { panic!("expected two holders") };
    let directory = &cluster.segments[restored_index];
    directory.damage_file(&find_wal_name(directory), |content| content.clone_from(earlier_file));
    *other_index
}

#[tokio::test(start_paused = true)]
async fn loss_beside_a_copy_of_a_running_holder_gives_410() {
    for fault in [Fault::Truncation, Fault::Removal, Fault::EmptyDisk] {
        let (mut cluster, record, earlier_files) = lose_power_after_second_query().await;
        let other_index = restore_first_file(&cluster, &earlier_files);
        inject_fault(&mut cluster, other_index, fault);
        cluster.start_all().await;
        assert!(is_query_removed(&cluster[0], &record).await, "{fault:?}");
    }
}

/// The third voter is down from the instant of the copy, so the ledger and its clock return to that instant too.
#[tokio::test(start_paused = true)]
async fn emptied_disk_beside_a_whole_copy_of_a_running_voter_gives_410() {
    let mut cluster = start_cluster(3).await;
    log_uncommitted_query(&cluster, 0, None).await;
    sleep(Duration::from_secs(2)).await;
    let (disk, directory) = (cluster.copy_disk(1), cluster.segments[&1].copy_after_power_loss(|size| size));
    cluster.stop_node(2).await;
    sleep(Duration::from_secs(20)).await;
    let record = log_uncommitted_query(&cluster, 0, None).await;
    cluster.stop_all().await;
    cluster.disks.extend([(0, Default::default()), (1, disk)]);
    cluster.segments.extend([(0, Default::default()), (1, Arc::new(directory))]);
    cluster.start_all().await;
    assert!(is_query_removed(&cluster[0], &record).await);
    sleep(Duration::from_secs(40)).await;
    assert!(is_query_removed(&cluster[0], &record).await);
    assert_eq!(cluster[0].results.get_query(cluster[0].create_query_id()).await, Err(LedgerError::QueryNotFound));
}

#[tokio::test(start_paused = true)]
async fn one_unreadable_file_is_awaited_for_a_minute_at_most() {
    let (mut cluster, record, holder_indexes) = crash_after_query(3).await;
    cluster.segments[&holder_indexes[0]].set_read_fault(|name, _| name.starts_with("wal-"));
    let start_time = Instant::now();
    cluster.start_all().await;
    assert!(start_time.elapsed() < Duration::from_secs(65));
    cluster.assert_records(&[record]).await;
}

#[tokio::test(start_paused = true)]
async fn brief_read_error_is_awaited_beside_a_copy_of_a_running_holder() {
    let (mut cluster, record, earlier_files) = lose_power_after_second_query().await;
    let unreadable = cluster.segments[&restore_first_file(&cluster, &earlier_files)].clone();
    let end_time = Instant::now() + Duration::from_secs(10);
    unreadable.set_read_fault(move |_, _| Instant::now() < end_time);
    cluster.start_all().await;
    cluster.assert_records(&[record]).await;
}

#[tokio::test(start_paused = true)]
async fn removed_files_are_noticed_after_a_power_loss() {
    let (mut cluster, record, holder_indexes) = stop_after_query(start_cluster(3).await, |_| 0).await;
    holder_indexes.into_iter().for_each(|index| inject_fault(&mut cluster, index, Fault::Removal));
    cluster.start_all().await;
    assert_loss_is_reported(&cluster, &record).await;
}

#[tokio::test(start_paused = true)]
async fn last_copy_that_is_unreadable_is_named_and_awaited() {
    for is_transient in [true, false] {
        let (mut cluster, record, holder_indexes) = crash_after_query(3).await;
        inject_fault(&mut cluster, holder_indexes[0], Fault::EmptyDisk);
        let directory = cluster.segments[&holder_indexes[1]].clone();
        directory.set_read_fault(|name, _| name.starts_with("wal-"));
        for node_index in 0..3 {
            cluster.start_node(node_index).await;
        }
        sleep(Duration::from_secs(30)).await;
        let name = find_wal_name(&directory);
        assert!(cluster[0].results.get_query(record.id).await.unwrap_err().to_string().contains(&name));
        assert!(cluster[0].list_members().await.iter().all(|member| member.message.as_ref().unwrap().contains(&name)));
        if is_transient {
            directory.set_read_fault(|_, _| false);
        }
        cluster.wait_until_ready().await;
        match is_transient {
            true => cluster.assert_records(&[record]).await,
            false => assert_loss_is_reported(&cluster, &record).await,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn clean_stop_leaves_no_query_in_the_log_alone() {
    let cluster = start_cluster(3).await;
    let record = log_uncommitted_query(&cluster, 0, None).await;
    cluster[0].results.commit_wal().await;
    assert!(cluster[0].read_manifest().find_entry(record.id).is_some());
}

#[tokio::test(start_paused = true)]
async fn cluster_serves_after_two_of_five_voters_are_declared_lost_in_turn() {
    let (mut cluster, record, _) = crash_after_query(5).await;
    for node_index in 0..3 {
        cluster.start_node(node_index).await;
    }
    sleep(Duration::from_secs(1)).await;
    cluster[0].results.declare_member_lost(&get_address(3)).await.unwrap_err();
    cluster[1].results.declare_member_lost(&get_address(4)).await.unwrap();
    cluster.wait_until_ready().await;
    cluster.assert_records(&[record]).await;
}
