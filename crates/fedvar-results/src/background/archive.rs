//! Moves keys from the manifest to index files, and audit records from sealed segments to audit segments.

use std::sync::Arc;

use fedvar_ledger::manifest::{CopyState, ManifestCommand, Segment, SegmentId, SegmentKind};
use fedvar_ledger::{LedgerError, LedgerResult};

use super::{Passes, rank_addresses};
use crate::audit::extract_records;
use crate::index::IndexContent;
use crate::queries::encode_key_list;
use crate::segment::reader::FrameCursor;
use crate::store::Store;

pub async fn run_indexer(store: Arc<Store>) {
    let mut passes = Passes::start(&store, "write or load an index").await;
    loop {
        let mut result = store.load_indexes().await;
        if store.is_leader() {
            result = result.and(store.seal_abandoned_segments().await).and(store.index_generations().await);
        }
        passes.wait_for_next(result).await;
    }
}

pub async fn run_archiver(store: Arc<Store>) {
    let mut passes = Passes::start(&store, "move audit records").await;
    loop {
        let (topology, mut result) = (store.ledger.get_topology(), Ok(()));
        if store.is_leader() {
            result = store.move_pending_events().await;
        }
        for (id, segment) in store.list_segments() {
            if segment.kind != SegmentKind::Queries || segment.is_archived || segment.writer.is_some() {
                continue;
            }
            let holders = segment.copies.iter().filter(|(_, state)| **state != CopyState::Missing);
            let live_holders = holders.filter_map(|(address, _)| topology.live_members.get(address));
            let mut ranked_holders = rank_addresses(id, live_holders);
            // A holder whose disk hangs still answers pings.
            ranked_holders.sort_by_key(|address| !topology.reporting_members.contains_key(*address));
            if ranked_holders.first() == Some(&store.ledger.get_rpc_address()) {
                result = result.and(store.archive_segment(id, &segment).await);
            }
        }
        passes.wait_for_next(result).await;
    }
}

impl Store {
    /// Loads the heads before a query needs them, and the keys of lost indexes.
    async fn load_indexes(&self) -> LedgerResult<()> {
        let indexes = self.index_cache.get_indexes(&self.ledger.read_manifest().index_files);
        for index in indexes.iter() {
            match index.load_head(self).await {
                Err(LedgerError::QueryRemoved(_)) => index.recovered_keys.request_scan(),
                result => result?,
            }
            index.recovered_keys.run_requested_scan(self, index.file).await?;
        }
        Ok(())
    }

    /// Seals the segments whose writer is gone or late, or whose working holders are no majority.
    async fn seal_abandoned_segments(&self) -> LedgerResult<()> {
        let (topology, time_ms) = (self.ledger.get_topology(), self.ledger.get_clock().time_ms);
        for (id, segment) in self.list_segments() {
            let Some(writer) = &segment.writer else { continue };
            let is_overdue =
                segment.last_time_ms + 2 * (self.get_segment_limits(segment.kind).1.as_millis() as u64) < time_ms;
            // A restored member stops reporting only if its disk fails.
            let is_working = |address: &&String| match topology.restored_members.contains(*address) {
                true => topology.reporting_members.contains_key(*address),
                false => topology.live_members.contains(*address),
            };
            let has_quorum = topology.is_quorum(segment.copies.keys().filter(is_working));
            if is_overdue || !has_quorum || !topology.live_members.contains(writer) {
                self.ledger.change_manifest(ManifestCommand::SealSegment(id)).await?;
            }
        }
        Ok(())
    }

    async fn index_generations(&self) -> LedgerResult<()> {
        let is_due = {
            let manifest = self.ledger.read_manifest();
            let entries = &manifest.open_generation.entries;
            entries.len() >= self.tuning.index_query_count.get()
                || entries.first().is_some_and(|entry| entry.finished_at_ms < manifest.clock.query_horizon_ms)
        };
        if is_due {
            self.ledger.change_manifest(ManifestCommand::CloseGeneration).await?;
        }
        let closed_generations = self.ledger.read_manifest().closed_generations.clone();
        for (batch_count, generation) in closed_generations {
            let encode = move || (IndexContent::new(&generation), encode_key_list(&generation));
            let (content, key_list) = self.local.run_computation(encode).await?;
            if let Some(frames) = key_list {
                self.get_writer(SegmentKind::Rows).write_frames(frames).await?;
            }
            let head = self.get_writer(SegmentKind::Index).write_frames(content).await?[0];
            self.wait_for_index_copies(head.segment).await?;
            self.ledger.change_manifest(ManifestCommand::AdoptIndex { batch_count, head }).await?;
        }
        Ok(())
    }

    /// Gives the live members a moment to copy a new index, so that no lookup waits for the network.
    async fn wait_for_index_copies(&self, id: SegmentId) -> LedgerResult<()> {
        self.pass_barrier().await?;
        for _ in 0..6 {
            let live_members = self.ledger.get_topology().live_members;
            if self
                .find_segment(id)
                .is_none_or(|segment| live_members.iter().all(|address| segment.copies.contains_key(address)))
            {
                break;
            }
            tokio::time::sleep(super::PASS_INTERVAL).await;
        }
        Ok(())
    }

    /// An interrupted call leaves some records twice, which readers merge.
    async fn archive_segment(&self, id: SegmentId, segment: &Segment) -> LedgerResult<()> {
        let tombstones = Arc::new(self.ledger.list_tombstones(id).await?);
        let (mut cursor, mut pages) = (FrameCursor::new(self, id, segment.length), Vec::new());
        while let Some(frames) = cursor.read_page().await? {
            let tombstones = tombstones.clone();
            pages.push(self.local.run_computation(move || extract_records(&frames, &tombstones)).await??);
        }
        for records in pages {
            self.append_audit_records(records).await?;
        }
        if !cursor.lost_ranges.is_empty() {
            self.ledger.change_manifest(ManifestCommand::AddAuditGap(segment.summary.clone())).await?;
        }
        self.ledger.change_manifest(ManifestCommand::MarkArchived(id)).await.map(drop)
    }
}
