//! Encoding, staging and committing catalog changes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fedvar_protocol::Digest;
use fedvar_protocol::catalog::CatalogChange;

use crate::command::{Command, CommandOutput, EncodedChange};
use crate::disk::encode_value;
use crate::node::Node;
use crate::space::SpaceLimit;
use crate::state::{BLOB_PART_SIZE, is_blob_staged};
use crate::stores::Stores;
use crate::{Ledger, LedgerError, LedgerResult};

/// Changes beyond this many inline bytes in one commit are staged, even if they are small.
const MAX_INLINE_SIZE: usize = 4 << 20;
const MAX_BATCH_SIZE: usize = 1 << 20;
const MIN_BLOB_SIZE: usize = 1 << 10;

/// Changes whose large parts are already replicated, so that committing them takes one small entry.
/// They must be committed within a few minutes.
#[derive(Clone)]
pub struct StagedChanges {
    changes: Vec<EncodedChange>,
    is_restore_step: bool,
}

impl StagedChanges {
    /// Adds the changes of another request. They get the next catalog version, in the same atomic commit.
    pub fn append_version(&mut self, next: &Self) {
        self.changes.push(EncodedChange::NextVersion);
        self.changes.extend_from_slice(&next.changes);
        self.is_restore_step &= next.is_restore_step;
    }

    /// Returns whether a commit with further changes would delay the other entries of the log.
    pub fn is_full(&self) -> bool {
        self.changes.iter().map(EncodedChange::estimate_size).sum::<usize>() >= MAX_BATCH_SIZE
    }
}

impl Ledger {
    /// Like [`Self::stage_changes`], but it can use the disk space below `--min-free-disk-mib`.
    pub async fn stage_urgent_changes(&self, changes: Vec<CatalogChange>) -> LedgerResult<StagedChanges> {
        stage_changes_within(&self.node, changes, SpaceLimit::Reserve).await
    }
}

pub async fn stage_changes(node: &Arc<Node>, changes: Vec<CatalogChange>) -> LedgerResult<StagedChanges> {
    stage_changes_within(node, changes, SpaceLimit::Minimum).await
}

async fn stage_changes_within(
    node: &Node,
    changes: Vec<CatalogChange>,
    limit: SpaceLimit,
) -> LedgerResult<StagedChanges> {
    let is_restore_step = changes.iter().any(|change| matches!(change, CatalogChange::SetRestoreStage(..)));
    let encode = move || {
        let encoded = changes.iter().map(encode_value);
        Ok(encoded.map(|bytes| (*blake3::hash(&bytes).as_bytes(), bytes)).collect::<Vec<_>>())
    };
    let (mut changes, mut inline_size) = (Vec::new(), 0);
    for (digest, bytes) in node.disk.run_blocking(encode).await? {
        if bytes.len() > if inline_size < MAX_INLINE_SIZE { BLOB_PART_SIZE } else { MIN_BLOB_SIZE } {
            stage_blob(node, digest, bytes, limit).await?;
            changes.push(EncodedChange::Blob(digest));
        } else {
            inline_size += bytes.len();
            changes.push(EncodedChange::Inline(bytes));
        }
    }
    Ok(StagedChanges { changes, is_restore_step })
}

/// A version identifies a dataset to workers, so another history must not repeat it. Histories diverge only
/// when stores are reopened, so the first change after that takes a random step, which needs no clock.
/// Later steps are 1, which keeps versions within the exact integers of JSON.
fn draw_next_version(node: &Node, stores: &Stores) -> u64 {
    let random_step: u32 = if stores.has_changed_catalog.load(Relaxed) { 0 } else { node.draw_random() };
    node.published.catalog.borrow().version + 1 + u64::from(random_step)
}

pub async fn commit_changes(node: &Node, expected_version: Option<u64>, staged: &StagedChanges) -> LedgerResult<u64> {
    // The request ID holds the ledger time, which must be current.
    node.pass_barrier().await?;
    // The rest of the restore could undo the change.
    if !staged.is_restore_step && node.published.catalog.borrow().is_partially_restored() {
        let message = "the catalog cannot change before its restore has finished; repeat `fedvar admin restore`";
        return Err(LedgerError::InvalidRequest(message.into()));
    }
    let stores = node.get_stores()?;
    let (min_version, changes) = (Some(draw_next_version(node, &stores)), staged.changes.clone());
    let command = Command::ChangeCatalog { request_id: node.create_id(), expected_version, min_version, changes };
    let CommandOutput::CatalogVersion(version) = node.commit_and_apply(command).await? else {
        unreachable!("the output of a catalog change is its version");
    };
    stores.has_changed_catalog.store(true, Relaxed);
    Ok(version)
}

/// Commits one part of `bytes` at a time, so that queries wait for at most one.
pub async fn stage_blob_parts(
    node: &Node,
    digest: Digest,
    part_count: u32,
    first_index: u32,
    bytes: Bytes,
) -> LedgerResult<()> {
    commit_blob_parts(node, digest, part_count, first_index, bytes, Some(SpaceLimit::Minimum)).await
}

async fn commit_blob_parts(
    node: &Node,
    digest: Digest,
    part_count: u32,
    first_index: u32,
    bytes: Bytes,
    limit: Option<SpaceLimit>,
) -> LedgerResult<()> {
    let get_size = |part_count| u64::from(part_count) * BLOB_PART_SIZE as u64;
    for (part_index, part) in (first_index..part_count).zip(bytes.chunks(BLOB_PART_SIZE)) {
        limit.map_or(Ok(()), |limit| node.check_change_space(get_size(part_count), get_size(part_index), limit))?;
        node.commit_and_apply(Command::StageBlobPart { digest, part_index, part_count, bytes: bytes.slice_ref(part) })
            .await?;
    }
    Ok(())
}

async fn stage_blob(node: &Node, digest: Digest, blob: Bytes, limit: SpaceLimit) -> LedgerResult<()> {
    let part_count = blob.len().div_ceil(BLOB_PART_SIZE) as u32;
    // After a version conflict the parts exist. The last one renews them and starts the decoding.
    let is_staged = is_blob_staged(&node.published.get_registry(), &digest);
    let (first_index, limit) = if is_staged { (part_count - 1, None) } else { (0, Some(limit)) };
    commit_blob_parts(
        node,
        digest,
        part_count,
        first_index,
        blob.slice(first_index as usize * BLOB_PART_SIZE..),
        limit,
    )
    .await?;
    // The other nodes decode at the same time, so they rarely wait when they apply the commit.
    node.decoded_blobs.wait_for_change(&digest).await;
    Ok(())
}
