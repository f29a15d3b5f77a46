//! Encoding, staging and committing catalog changes.

use std::sync::Arc;

use bytes::Bytes;
use fedvar_protocol::Digest;
use fedvar_protocol::catalog::CatalogChange;

use crate::LedgerResult;
use crate::command::{Command, CommandOutput, EncodedChange};
use crate::disk::encode_value;
use crate::node::Node;
use crate::state::{BLOB_PART_SIZE, is_blob_staged};

/// Changes beyond this many inline bytes in one commit are staged, even if they are small.
const MAX_INLINE_SIZE: usize = 4 << 20;
const MIN_BLOB_SIZE: usize = 1 << 10;

/// Changes whose large parts are already replicated, so that committing them takes one small entry.
/// They must be committed within a few minutes.
pub struct StagedChanges(Vec<EncodedChange>);

pub async fn stage_changes(node: &Arc<Node>, changes: Vec<CatalogChange>) -> LedgerResult<StagedChanges> {
    let encode = move || {
        let encoded = changes.iter().map(encode_value);
        Ok(encoded.map(|bytes| (*blake3::hash(&bytes).as_bytes(), bytes)).collect::<Vec<_>>())
    };
    let (mut changes, mut inline_size) = (Vec::new(), 0);
    for (digest, bytes) in node.disk.run_blocking(encode).await? {
        if bytes.len() > if inline_size < MAX_INLINE_SIZE { BLOB_PART_SIZE } else { MIN_BLOB_SIZE } {
            stage_blob(node, digest, bytes).await?;
            changes.push(EncodedChange::Blob(digest));
        } else {
            inline_size += bytes.len();
            changes.push(EncodedChange::Inline(bytes));
        }
    }
    Ok(StagedChanges(changes))
}

/// A version identifies a dataset to workers, so another history must not repeat it. Random steps
/// ensure that without a clock, and two million of them stay within the integers of JSON.
fn draw_next_version(node: &Node) -> u64 {
    node.published.catalog.borrow().version + 1 + u64::from(node.draw_random::<u32>())
}

pub async fn commit_changes(node: &Node, expected_version: Option<u64>, staged: &StagedChanges) -> LedgerResult<u64> {
    let changes = staged.0.clone();
    // The request ID holds the ledger time, which must be current.
    node.pass_barrier().await?;
    let min_version = Some(draw_next_version(node));
    match node
        .commit_and_apply(Command::ChangeCatalog {
            request_id: node.create_id(),
            expected_version,
            min_version,
            changes,
        })
        .await?
    {
        CommandOutput::CatalogVersion(version) => Ok(version),
        _ => unreachable!("the output of a catalog change is its version"),
    }
}

/// Commits one part at a time, so that queries wait for at most one.
async fn stage_blob(node: &Node, digest: Digest, blob: Bytes) -> LedgerResult<()> {
    let part_count = blob.len().div_ceil(BLOB_PART_SIZE) as u32;
    // After a version conflict the parts exist. The last one renews them and starts the decoding.
    let first_index = if is_blob_staged(&node.published.get_registry(), &digest) { part_count - 1 } else { 0 };
    for (part_index, part) in (0..).zip(blob.chunks(BLOB_PART_SIZE)).skip(first_index as usize) {
        node.check_local_disk()?;
        node.commit_and_apply(Command::StageBlobPart { digest, part_index, part_count, bytes: blob.slice_ref(part) })
            .await?;
    }
    // The other nodes decode at the same time, so they rarely wait when they apply the commit.
    node.decoded_blobs.wait_for_change(&digest).await;
    Ok(())
}
