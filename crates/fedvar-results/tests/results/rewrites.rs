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
