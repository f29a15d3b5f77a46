//! Helpers that look at the segments of a test cluster.

use std::collections::BTreeMap;

use fedvar_ledger::manifest::SegmentKind;
use fedvar_ledger::{LedgerConfig, LedgerError, LedgerResult, QueryId};
use fedvar_results::directory::Directory;
use fedvar_results::{AuditFilter, IdempotencyKey, QueryRecord};

pub use crate::cluster::*;

/// Starts a cluster that seals a segment after 16 KiB, and writes an index for every 10 queries.
pub async fn start_small_cluster(node_count: usize, config: LedgerConfig) -> Cluster {
    let mut cluster = Cluster::new(node_count, config);
    cluster.tuning.segment_kib = 16.try_into().unwrap();
    cluster.tuning.index_query_count = 10.try_into().unwrap();
    cluster.start_all().await;
    cluster
}

/// Commits queries without rows, with rows in their own segment, and with rows in row segments.
pub async fn commit_mixed_queries(member: &Member, query_count: usize) -> Vec<QueryRecord> {
    let mut records = Vec::new();
    for query_index in 0..query_count {
        records.push(commit_submission(member, create_submission(member, None), [0, 3, 12][query_index % 3]).await);
    }
    records
}

/// Commits queries of about 1 KiB each at node 0. Returns them, their segment's name, and its holders.
pub async fn fill_segment(cluster: &Cluster, query_count: usize) -> (Vec<QueryRecord>, String, Vec<usize>) {
    let (member, mut records) = (&cluster[0], Vec::new());
    for _ in 0..query_count {
        let outcome = Some(create_outcome(&"x".repeat(1_000)));
        records.push(member.results.submit_query(create_submission(member, None), outcome).await.unwrap());
    }
    let (name, holders) = list_holders(member, SegmentKind::Queries).await.pop_first().unwrap();
    (records, name, holders)
}

/// Returns the numbers of under-replicated and of lost segments.
pub fn get_segment_counts(member: &Member) -> (u64, u64) {
    let status = member.results.get_status();
    (status.under_replicated_count, status.lost_count)
}

pub async fn is_query_removed(member: &Member, record: &QueryRecord) -> bool {
    matches!(member.results.get_query(record.id).await, Err(LedgerError::QueryRemoved(_)))
}

pub async fn find_by_key(member: &Member, key: &str) -> LedgerResult<Option<QueryRecord>> {
    member.read_catalog().await?;
    member.results.find_query_by_key(&mut IdempotencyKey::new("alice", key)).await
}

pub async fn list_audited_ids(member: &Member, filter: &AuditFilter, page_size: usize) -> Vec<QueryId> {
    let (mut ids, mut cursor) = (Vec::new(), None);
    loop {
        let page = member.results.read_audit_page(filter, cursor, page_size).await.unwrap();
        assert_eq!(page.gaps, []);
        ids.extend(page.records.iter().map(|record| record.id));
        cursor = page.next_cursor;
        if cursor.is_none() {
            return ids;
        }
    }
}

/// Returns the node indexes of the holders of each segment of `kind`, by the start of its file's name.
pub async fn list_holders(member: &Member, kind: SegmentKind) -> BTreeMap<String, Vec<usize>> {
    member.read_catalog().await.unwrap();
    let segments = member.read_manifest().segments.clone().into_iter().filter(|(_, segment)| segment.kind == kind);
    segments
        .map(|(id, segment)| {
            (format!("{id:016x}"), (0..9).filter(|index| segment.copies.contains_key(&get_address(*index))).collect())
        })
        .collect()
}

/// Returns the size of `files` without one progress file, which a running process keeps.
pub fn measure_without_progress_file(files: impl IntoIterator<Item = (String, u64)>) -> u64 {
    let mut files = Vec::from_iter(files);
    if let Some(index) = files.iter().position(|(name, _)| name.starts_with("progress-")) {
        files.remove(index);
    }
    files.iter().map(|(_, size)| size).sum()
}

pub fn measure_files(cluster: &Cluster) -> u64 {
    cluster.segments.values().map(|directory| measure_without_progress_file(directory.list_files().unwrap())).sum()
}

pub fn contains_bytes(cluster: &Cluster, pattern: &[u8]) -> bool {
    cluster.segments.values().any(|directory| {
        directory.list_files().unwrap().into_iter().any(|(name, size)| {
            let content = directory.open_file(&name).unwrap().read_range(0, size as usize).unwrap();
            content.windows(pattern.len()).any(|window| window == pattern)
        })
    })
}
