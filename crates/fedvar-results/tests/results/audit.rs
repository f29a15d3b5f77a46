//! Pages and filters of the audit log.

use std::time::Duration;

use fedvar_ledger::LedgerConfig;
use fedvar_results::{AuditFilter, AuditSubject, EventDraft, QueryRecord, Submission};
use tokio::time::{sleep, timeout};

use crate::support::*;

fn create_draft(content: &'static str) -> EventDraft {
    EventDraft { actor: "admin".into(), content: content.into(), replaced_id: None, max_pending_size: 10 }
}

#[tokio::test(start_paused = true)]
async fn manifest_keeps_events_through_a_restart_until_a_segment_takes_them() {
    let mut cluster = Cluster::start(3, LedgerConfig::default()).await;
    cluster.segments.values().for_each(|directory| directory.set_full(true));
    let results = &cluster[0].results;
    let replaced_id = Some(results.record_provisional_event(&create_draft("started")).await.unwrap());
    results.record_event(&EventDraft { replaced_id, ..create_draft("ended") }).await.unwrap();
    results.record_provisional_event(&create_draft("interrupted")).await.unwrap();
    results.record_provisional_event(&create_draft("above max_pending_size")).await.unwrap_err();
    let assert_events = async |member: &Member| {
        let records = member.results.read_audit_page(&Default::default(), None, 10).await.unwrap().records;
        let expected = ["interrupted", "ended"].map(|content| AuditSubject::Event(content.into()));
        assert_eq!(Vec::from_iter(records.into_iter().map(|record| record.subject)), expected);
    };
    assert_events(&cluster[1]).await;
    cluster.kill_all().await;
    cluster.segments.values().for_each(|directory| directory.set_full(false));
    cluster.start_all().await;
    wait_until(async || cluster[1].read_manifest().pending_events.len() == 1).await;
    assert_events(&cluster[1]).await;
}

#[tokio::test(start_paused = true)]
async fn pages_hold_each_matching_query_once_wherever_its_record_is() {
    let cluster = start_small_cluster(3, LedgerConfig::default()).await;
    let mut queries = Vec::new();
    for index in 0..150u32 {
        let member = &cluster[index as usize % 3];
        let (owner, sites) = (format!("user{}", index % 4).into(), [0, 1 + index % 7].into_iter().collect());
        let outcome = (index % 10 != 0).then(|| create_outcome(&"x".repeat(1_000)));
        let submission = Submission { owner, sites, ..create_submission(member, None) };
        queries.push((1 + index % 7, member.results.submit_query(submission, outcome).await.unwrap()));
        sleep(Duration::from_millis(20)).await;
    }
    assert!(cluster[0].results.get_status().audit_byte_count > 0);
    queries.sort_by_key(|(_, record)| std::cmp::Reverse((record.submitted_at_unix_ms, record.id)));
    let (since, until) = (queries[120].1.submitted_at_unix_ms, queries[30].1.submitted_at_unix_ms);
    let assert_pages = async |filter: AuditFilter, is_expected: &dyn Fn(u32, &QueryRecord) -> bool| {
        let expected: Vec<_> =
            queries.iter().filter(|(site, record)| is_expected(*site, record)).map(|(_, record)| record.id).collect();
        for (node_index, page_size) in [(0, 1), (1, 7), (2, 1_000)] {
            assert_eq!(list_audited_ids(&cluster[node_index], &filter, page_size).await, expected, "{filter:?}");
        }
    };
    assert_pages(AuditFilter::default(), &|_, _| true).await;
    assert_pages(AuditFilter { sites: Some([3].into_iter().collect()), ..Default::default() }, &|site, _| site == 3)
        .await;
    assert_pages(AuditFilter { owner: Some("user1".into()), ..Default::default() }, &|_, record| {
        record.owner == "user1"
    })
    .await;
    let filter = AuditFilter { since_unix_ms: Some(since), until_unix_ms: Some(until), ..Default::default() };
    assert_pages(filter, &|_, record| (since..until).contains(&record.submitted_at_unix_ms)).await;
}

#[tokio::test(start_paused = true)]
async fn search_for_a_rare_site_reads_only_its_segments() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    commit_query(&cluster[0]).await;
    cluster.segments.values().for_each(|directory| directory.set_latency(Duration::from_secs(3_600)));
    let filter = AuditFilter { sites: Some([9].into_iter().collect()), ..Default::default() };
    assert_eq!(list_audited_ids(&cluster[0], &filter, 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn event_outlives_its_first_segment() {
    let cluster = Cluster::start(3, LedgerConfig { retention_s: 10, ..Default::default() }).await;
    cluster[0].results.record_event(&create_draft("paused")).await.unwrap();
    for _ in 0..2 {
        let records = cluster[1].results.read_audit_page(&Default::default(), None, 10).await.unwrap().records;
        assert_eq!(
            Vec::from_iter(records.into_iter().map(|record| record.subject)),
            [AuditSubject::Event("paused".into())]
        );
        sleep(Duration::from_secs(30)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn long_search_ends_with_a_cursor_that_skips_no_record() {
    let cluster = start_small_cluster(1, LedgerConfig::default()).await;
    let (member, mut ids) = (&cluster[0], Vec::new());
    for _ in 0..40 {
        // The request does not compress, so it fills a segment before and after it is archived.
        let request = (0..2_000).flat_map(|_| member.draw_random_number().to_le_bytes()).collect();
        ids.insert(0, commit_submission(member, Submission { request, ..create_submission(member, None) }, 0).await.id);
        sleep(Duration::from_secs(1)).await;
    }
    let page = member.results.read_audit_page(&Default::default(), None, 100).await.unwrap();
    assert!(page.records.len() < 20 && page.next_cursor.is_some());
    assert_eq!(list_audited_ids(member, &Default::default(), 100).await, ids);
}

#[tokio::test(start_paused = true)]
async fn page_of_a_lagging_node_has_the_records_that_were_archived_during_its_search() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader_index = cluster.find_leader().await;
    let (leader, lagging_index) = (&cluster[leader_index], (leader_index + 1) % 3);
    cluster.segments[&lagging_index].set_full(true);
    let outcome = Some(create_outcome(&"x".repeat(2 << 20)));
    let released = leader.results.submit_query(create_submission(leader, None), outcome).await.unwrap();
    let newer = commit_query(&cluster[(leader_index + 2) % 3]).await;
    // The page is suspended while it searches the segment of the newer query.
    cluster.segments.values().for_each(|directory| directory.set_latency(Duration::from_millis(20)));
    let filter = AuditFilter::default();
    let mut page = Box::pin(async {
        loop {
            match cluster[lagging_index].results.read_audit_page(&filter, None, 10).await {
                Ok(page) => break Vec::from_iter(page.records.iter().map(|record| record.id)),
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    });
    timeout(Duration::from_millis(10), &mut page).await.unwrap_err();
    cluster.disks[&lagging_index].set_hung(true);
    leader.results.release_query(released.id).await.unwrap();
    wait_until(async || leader.results.get_status().pending_rewrite_count == 0).await;
    let resume_disk = async {
        sleep(Duration::from_secs(1)).await;
        cluster.disks[&lagging_index].set_hung(false);
    };
    assert_eq!(tokio::join!(timeout(Duration::from_secs(60), page), resume_disk).0.unwrap(), [newer.id, released.id]);
}

#[tokio::test(start_paused = true)]
async fn user_whose_audit_records_exceed_the_free_space_is_refused() {
    let config = LedgerConfig::default();
    let mut cluster = start_small_cluster(1, config.clone()).await;
    let mut request = vec![0; 5 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut request);
    for (owner, request) in [("alice", request.into()), ("bob", "request".into())] {
        let submission = Submission { owner: owner.into(), request, ..create_submission(&cluster[0], None) };
        let record = cluster[0].results.submit_query(submission, Some(create_outcome("complete"))).await.unwrap();
        cluster[0].results.release_query(record.id).await.unwrap();
    }
    cluster.stop_all().await;
    cluster.start_all().await;
    for (free_mib, is_refused) in [(8, false), (3, true), (8, false)] {
        cluster.disks[&0].set_available_byte_count((config.min_free_disk_mib + free_mib) << 20);
        sleep(Duration::from_secs(10)).await;
        let [alice, bob] = ["alice", "bob"].map(|owner| cluster[0].results.check_admission(owner));
        assert_eq!((alice.is_err(), bob), (is_refused, Ok(())), "{alice:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn query_of_a_lagging_follower_is_audited_before_older_queries() {
    let cluster = Cluster::start(3, LedgerConfig::default()).await;
    let leader_index = cluster.find_leader().await;
    let follower_index = (leader_index + 1) % 3;
    let follower = &cluster[follower_index];
    cluster.isolate_node(follower_index);
    sleep(Duration::from_secs(5)).await;
    let older_id = commit_query(&cluster[leader_index]).await.id;
    sleep(Duration::from_secs(5)).await;
    cluster.connect_node(follower_index);
    // The engine therefore draws an ID only after the barrier, which keeps the owner's listing in order too.
    assert!(!follower.has_current_clock() && cluster[leader_index].has_current_clock());
    let submission = create_submission(follower, None);
    wait_until(async || follower.read_catalog().await.is_ok()).await;
    let newer_id = commit_submission(follower, submission, 0).await.id;
    assert!(newer_id < older_id);
    for page_size in [1, 10] {
        assert_eq!(list_audited_ids(follower, &Default::default(), page_size).await, [newer_id, older_id]);
    }
    assert!(follower.has_current_clock() && follower.create_query_id() > older_id);
}
