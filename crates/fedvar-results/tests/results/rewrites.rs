//! Appends that meet a rewritten copy.

use fedvar_ledger::LedgerConfig;
use fedvar_ledger::manifest::SegmentKind;
use fedvar_results::Submission;
use fedvar_results::directory::Directory;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn query_after_a_release_or_an_erasure_leaves_the_rewritten_segment_intact() {
    for is_erasure in [false, true] {
        let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
        let (member, results) = (&cluster[0], &cluster[0].results);
        let mut records = vec![commit_query(member).await];
        let submission = Submission { sites: [1].into_iter().collect(), ..create_submission(member, None) };
        let removed = results.submit_query(submission, Some(create_outcome(&"x".repeat(2 << 20)))).await.unwrap();
        member.read_catalog().await.unwrap();
        match is_erasure {
            true => results.erase_sites([1].into_iter().collect()).await.unwrap(),
            false => results.release_query(removed.id).await.unwrap(),
        }
        wait_until(async || results.get_status().pending_rewrite_count == 0).await;
        records.push(commit_query(member).await);
        cluster.stop_all().await;
        cluster.start_all().await;
        cluster.assert_records(&records).await;
    }
}

#[tokio::test(start_paused = true)]
async fn query_after_a_repair_leaves_the_repaired_segment_intact() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    let mut records = commit_mixed_queries(&cluster[0], 2).await;
    let (name, holders) = list_holders(&cluster[0], SegmentKind::Queries).await.pop_first().unwrap();
    for holder in holders {
        cluster.segments[&holder].damage_file(&name, |content| content[0] ^= 1);
        wait_until(async || !cluster.segments[&holder].list_files().unwrap().contains_key(&name)).await;
    }
    records.push(commit_query(&cluster[0]).await);
    cluster.stop_all().await;
    cluster.start_all().await;
    cluster.assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn start_keeps_a_repaired_file_beside_a_damaged_one_of_a_higher_revision() {
    let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
    let (records, prefix, _) = fill_segment(&cluster, 3).await;
    cluster[0].results.release_query(records[0].id).await.unwrap();
    cluster.stop_all().await;
    cluster.start_all().await;
    wait_until(async || cluster[0].results.get_status().pending_rewrite_count == 0).await;
    cluster.stop_all().await;
    // A power loss after a repair leaves these two files.
    let directory = &cluster.segments[&0];
    let (name, size) = directory.list_files().unwrap().into_iter().find(|(name, _)| name.starts_with(&prefix)).unwrap();
    let content = directory.open_file(&name).unwrap().read_range(0, size as usize).unwrap();
    directory.create_file(&name.replace("-1-", "-0-")).unwrap().write_range(0, &content).unwrap();
    directory.damage_file(&name, |content| content[20] ^= 1);
    cluster.start_all().await;
    cluster.assert_records(&records[1..]).await;
}

#[tokio::test(start_paused = true)]
async fn erasure_is_pending_until_the_replaced_file_is_removed() {
    let cluster = Cluster::start(1, LedgerConfig::default()).await;
    fill_segment(&cluster, 1).await;
    cluster.segments[&0].set_removal_failing(true);
    cluster[0].results.erase_sites([0].into_iter().collect()).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    assert_eq!(cluster[0].results.get_status().pending_rewrite_count, 1);
    cluster.segments[&0].set_removal_failing(false);
    wait_until(async || cluster[0].results.get_status().pending_rewrite_count == 0).await;
    assert!(!contains_bytes(&cluster, b"xxxxxxxx"));
}

#[tokio::test(start_paused = true)]
async fn erasure_removes_the_files_of_a_failed_rewrite() {
    for is_renamed in [false, true] {
        let mut cluster = Cluster::start(1, LedgerConfig::default()).await;
        let (records, ..) = fill_segment(&cluster, 3).await;
        cluster.stop_all().await;
        cluster.start_all().await;
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        let (directory, results) = (&cluster.segments[&0], &cluster[0].results);
        let set_faults = |is_failing: bool| {
            directory.set_removal_failing(is_failing);
            directory.set_name_sync_failing(is_failing && is_renamed);
            directory.set_read_fault(move |name, positions| {
                is_failing && !is_renamed && name.starts_with("partial-") && !positions.is_empty()
            });
        };
        let file_count = directory.list_files().unwrap().len();
        set_faults(true);
        results.release_query(records[0].id).await.unwrap();
        wait_until(async || directory.list_files().unwrap().len() > file_count).await;
        results.erase_sites([0].into_iter().collect()).await.unwrap();
        set_faults(false);
        wait_until(async || results.get_status().pending_rewrite_count == 0).await;
        assert!(!contains_bytes(&cluster, b"xxxxxxxx"), "is_renamed: {is_renamed}");
    }
}
