//! Catalog changes.
//!
//! A large change is staged as a blob, in parts that share the log with queries, and is decoded
//! in the background. The entry that commits it is small and quick to apply.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::{Digest, Name};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::transaction::Transaction;
use super::{Registry, State};
use crate::command::{CommandOutput, CommandResult, EncodedChange};
use crate::disk::{ALL_KEYS, Disk, Lookup, Store, Table, View, create_corruption_error, decode_value, read_value};
use crate::manifest::ManifestCommand;
use crate::migration::decode_change;
use crate::node::Node;
use crate::proposer::COMMIT_TIMEOUT;
use crate::{LedgerError, QueryId};

pub const BLOB_PART_SIZE: usize = 128 << 10;
const UNUSED_BLOB_RETENTION_MS: u64 = 300_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Blob {
    part_count: u32,
    /// Parts are staged in order.
    staged_part_count: u32,
    staged_at_ms: u64,
    /// A row of the catalog refers to the blob.
    is_used: bool,
    /// It was unused at the last request for a purge, which its removal repeats.
    #[serde(default)]
    needs_purge: bool,
}

impl Blob {
    pub(super) fn mark_for_purge(&mut self) {
        self.needs_purge = !self.is_used;
    }
}

#[derive(Serialize, Deserialize)]
struct CatalogRow {
    version: u64,
    change: EncodedChange,
}

pub struct ChangeRequest<'a> {
    pub id: QueryId,
    pub expected_version: Option<u64>,
    pub changes: &'a [EncodedChange],
}

type Decoding = Shared<BoxFuture<'static, Option<CatalogChange>>>;

/// Staged blobs that are being decoded before their commit.
#[derive(Default)]
pub struct DecodedBlobs(Mutex<BTreeMap<Digest, Decoding>>);

impl DecodedBlobs {
    pub(super) fn start_decoding(&self, disk: &Arc<dyn Disk>, store: Arc<dyn Store>, digest: Digest, part_count: u32) {
        let disk = disk.clone();
        self.0.lock().entry(digest).or_insert_with(|| {
            // The commit repeats a failed decoding, and reports the error.
            let decode = async move { disk.run_blocking(move || decode_blob(&*store, &digest, part_count)).await.ok() };
            tokio::spawn(decode).map(|result| result.ok().flatten()).boxed().shared()
        });
    }

    pub async fn wait_for_change(&self, digest: &Digest) -> Option<CatalogChange> {
        let decoding = self.0.lock().get(digest).cloned();
        decoding?.await
    }
}

fn encode_part_key(digest: &Digest, part_index: u32) -> Vec<u8> {
    [&digest[..], &part_index.to_be_bytes()].concat()
}

fn read_blob(view: &dyn Lookup, digest: &Digest, part_count: u32) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(part_count as usize * BLOB_PART_SIZE);
    for part_index in 0..part_count {
        bytes.extend_from_slice(&view.get(Table::BlobParts, &encode_part_key(digest, part_index))?.unwrap_or_default());
    }
    if blake3::hash(&bytes) != *digest {
        return Err(create_corruption_error("a staged entry does not match its digest"));
    }
    Ok(bytes)
}

fn decode_blob(view: &dyn Lookup, digest: &Digest, part_count: u32) -> io::Result<CatalogChange> {
    decode_change(&read_blob(view, digest, part_count)?)
}

pub fn is_blob_staged(registry: &Registry, digest: &Digest) -> bool {
    registry.blobs.get(digest).is_some_and(|blob| blob.staged_part_count == blob.part_count)
}

pub fn load_catalog(view: &dyn View, registry: &Registry) -> io::Result<Catalog> {
    let mut catalog = Catalog::default();
    for entry in view.scan(Table::Catalog, ALL_KEYS) {
        let row: CatalogRow = decode_value(&entry?.1)?;
        let change = match &row.change {
            EncodedChange::Inline(bytes) => decode_change(bytes)?,
            EncodedChange::Blob(digest) => {
                decode_blob(view, digest, registry.blobs.get(digest).map_or(0, |blob| blob.part_count))?
            }
            EncodedChange::NextVersion => return Err(create_corruption_error("a catalog row has no change")),
        };
        catalog.apply_change(row.version, change);
    }
    catalog.version = registry.catalog_version;
    catalog.recent_deletions.start_version = catalog.version;
    Ok(catalog)
}

impl State {
    pub(super) fn assign_site_number(&mut self, transaction: &mut Transaction, id: &Name, incarnation: u64) -> u32 {
        let site_numbers = &mut self.get_registry_mut(transaction).site_numbers;
        let next_number = site_numbers.len() as u32;
        *site_numbers.entry((id.clone(), incarnation)).or_insert(next_number)
    }

    /// Returns whether the part completes its blob.
    pub(super) fn stage_blob_part(
        &mut self,
        transaction: &mut Transaction,
        digest: Digest,
        part_index: u32,
        part_count: u32,
        bytes: &Bytes,
    ) -> bool {
        let staged_at_ms = self.progress.clock.time_ms;
        let new_blob = Blob { part_count, staged_part_count: 0, staged_at_ms, is_used: false, needs_purge: false };
        let blob = self.get_registry_mut(transaction).blobs.entry(digest).or_insert(new_blob);
        blob.staged_at_ms = staged_at_ms;
        if part_index == blob.staged_part_count {
            blob.staged_part_count += 1;
            transaction.put_bytes(Table::BlobParts, &encode_part_key(&digest, part_index), bytes.clone());
        }
        part_index + 1 == part_count && blob.staged_part_count == part_count
    }

    /// Decodes the blob `digest`, and keeps it only for as long as its proposer can retry the commit.
    pub(super) fn read_staged_command(
        &mut self,
        transaction: &mut Transaction,
        digest: &Digest,
    ) -> io::Result<Option<ManifestCommand>> {
        let expiry_time_ms = self.progress.clock.time_ms + 2 * COMMIT_TIMEOUT.as_millis() as u64;
        let blob = self.get_registry_mut(transaction).blobs.get_mut(digest);
        let Some(blob) = blob.filter(|blob| blob.staged_part_count == blob.part_count) else { return Ok(None) };
        blob.staged_at_ms = expiry_time_ms.saturating_sub(UNUSED_BLOB_RETENTION_MS);
        decode_value(&read_blob(transaction, digest, blob.part_count)?).map(Some)
    }

    pub(super) async fn change_catalog(
        &mut self,
        transaction: &mut Transaction,
        node: &Node,
        first_version: u64,
        request: ChangeRequest<'_>,
    ) -> io::Result<CommandResult> {
        if let Some(version) = read_value(transaction, Table::CatalogRequests, &request.id.0)? {
            return Ok(Ok(CommandOutput::CatalogVersion(version)));
        }
        let current_version = self.catalog.version;
        if let Some(expected_version) = request.expected_version.filter(|expected| *expected != current_version) {
            return Ok(Err(LedgerError::VersionConflict { expected_version, current_version }));
        }
        let is_missing =
            |change: &_| matches!(change, EncodedChange::Blob(digest) if !is_blob_staged(&self.registry, digest));
        if request.changes.iter().any(is_missing) || self.is_catalog_request_expired(request.id) {
            return Ok(Err(LedgerError::NoQuorum("the catalog change was prepared too long before its commit".into())));
        }
        let (mut version, mut needs_purge) = (first_version, false);
        for encoded in request.changes {
            let change = match encoded {
                EncodedChange::NextVersion => {
                    version += 1;
                    continue;
                }
                EncodedChange::Inline(bytes) => decode_change(bytes)?,
                EncodedChange::Blob(digest) => {
                    let change = node.decoded_blobs.wait_for_change(digest).await;
                    node.decoded_blobs.0.lock().remove(digest);
                    transaction.completed_blobs.retain(|(completed_digest, _)| completed_digest != digest);
                    change
                        .map_or_else(|| decode_blob(transaction, digest, self.registry.blobs[digest].part_count), Ok)?
                }
            };
            self.write_catalog_row(transaction, &change, CatalogRow { version, change: encoded.clone() })?;
            if let CatalogChange::PutSite(site) = &change {
                self.assign_site_number(transaction, &site.id, site.incarnation);
            }
            needs_purge |= matches!(change, CatalogChange::PurgeHistory);
            Arc::make_mut(&mut self.catalog).apply_change(version, change);
        }
        if needs_purge {
            self.request_purge(transaction);
        }
        Arc::make_mut(&mut self.catalog).version = version;
        self.get_registry_mut(transaction).catalog_version = version;
        transaction.put(Table::CatalogRequests, &request.id.0, &first_version);
        Ok(Ok(CommandOutput::CatalogVersion(first_version)))
    }

    fn write_catalog_row(
        &mut self,
        transaction: &mut Transaction,
        change: &CatalogChange,
        row: CatalogRow,
    ) -> io::Result<()> {
        let (key, is_deletion) = change.get_key();
        if let Some(previous) = read_value::<CatalogRow>(transaction, Table::Catalog, &key)? {
            self.set_blob_used(transaction, &previous.change, false);
        }
        if is_deletion {
            transaction.remove(Table::Catalog, &key);
        } else {
            self.set_blob_used(transaction, &row.change, true);
            transaction.put(Table::Catalog, &key, &row);
        }
        Ok(())
    }

    /// A blob holds its row's key, so at most one row refers to it.
    fn set_blob_used(&mut self, transaction: &mut Transaction, change: &EncodedChange, is_used: bool) {
        if let EncodedChange::Blob(digest) = change
            && let Some(blob) = self.get_registry_mut(transaction).blobs.get_mut(digest)
        {
            blob.is_used = is_used;
        }
    }

    pub(super) fn remove_unused_blobs(&mut self, transaction: &mut Transaction, decoded_blobs: &DecodedBlobs) {
        let time_ms = self.progress.clock.time_ms;
        let is_recent = |blob: &Blob| blob.staged_at_ms + UNUSED_BLOB_RETENTION_MS > time_ms;
        decoded_blobs.0.lock().retain(|digest, _| self.registry.blobs.get(digest).is_some_and(is_recent));
        if self.registry.blobs.values().all(|blob| blob.is_used || is_recent(blob)) {
            return;
        }
        let (blobs, mut needs_purge) = (&mut self.get_registry_mut(transaction).blobs, false);
        for (digest, blob) in blobs.extract_if(.., |_, blob| !blob.is_used && !is_recent(blob)) {
            needs_purge |= blob.needs_purge;
            for part_index in 0..blob.staged_part_count {
                transaction.remove(Table::BlobParts, &encode_part_key(&digest, part_index));
            }
        }
        if needs_purge {
            self.request_purge(transaction);
        }
    }
}
