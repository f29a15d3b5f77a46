//! The requests that restore a backup's catalog. No request grows with the size of a dataset.

use bytes::Bytes;
use fedvar_protocol::catalog::{BackupIdentity, CatalogChange};
use fedvar_protocol::{Digest, Name, codec};
use serde::{Deserialize, Serialize};

use crate::backup::FORMAT_VERSION;
use crate::catalog_writer::stage_blob_parts;
use crate::disk::encode_value;
use crate::state::BLOB_PART_SIZE;
use crate::{Backup, Ledger, LedgerError, LedgerResult, RecordTransaction};

const PARTS_PER_CHUNK: usize = 16;
const RECORD_CHUNK_SIZE: usize = 1 << 20;

/// Everything in a backup's catalog but the content of its datasets.
#[derive(Default, Serialize, Deserialize)]
pub struct CatalogOutline {
    pub changes: Vec<CatalogChange>,
    pub dataset_ids: Vec<Name>,
    #[serde(default)]
    pub erased_sites: Vec<(Name, u64)>,
}

/// Consecutive parts of an encoded [`CatalogChange`].
#[derive(Serialize, Deserialize)]
pub struct ChangeChunk {
    digest: Digest,
    part_count: u32,
    first_part_index: u32,
    bytes: Bytes,
}

/// Each step can be repeated, and sent to any coordinator.
#[derive(Serialize, Deserialize)]
pub enum RestoreStep {
    Begin(CatalogOutline),
    AddDatasetChunk(ChangeChunk),
    AddRecords(RecordTransaction),
    FinishCatalog(CatalogOutline),
    /// Follows the last part of the audit log.
    FinishAuditLog,
    /// The first step, with the format version in which the command encodes the others. Before version 4, a coordinator
    /// cannot decode it.
    CheckFormat(u32),
}

impl RestoreStep {
    pub const CHECK_FORMAT: Self = Self::CheckFormat(FORMAT_VERSION);

    /// Fails if the steps of `format_version` can have fields that this release would drop.
    pub fn check_format(format_version: u32) -> LedgerResult<()> {
        match format_version <= FORMAT_VERSION {
            true => Ok(()),
            false => Err(LedgerError::InvalidRequest(format!(
                "the command sends backup format version {format_version}, and this coordinator reads 1 to {FORMAT_VERSION}"
            ))),
        }
    }
}

pub type RestoreRequest = (BackupIdentity, RestoreStep);

fn split_change(change: &CatalogChange) -> Vec<ChangeChunk> {
    let encoded = encode_value(change);
    let (digest, part_count) = (*blake3::hash(&encoded).as_bytes(), encoded.len().div_ceil(BLOB_PART_SIZE) as u32);
    let create_chunk = |(first_part_index, bytes)| ChangeChunk {
        digest,
        part_count,
        first_part_index,
        bytes: encoded.slice_ref(bytes),
    };
    (0..).step_by(PARTS_PER_CHUNK).zip(encoded.chunks(PARTS_PER_CHUNK * BLOB_PART_SIZE)).map(create_chunk).collect()
}

impl Backup {
    pub fn create_outline(&self) -> CatalogOutline {
        let mut outline = CatalogOutline { erased_sites: self.erased_sites.clone(), ..Default::default() };
        for change in &self.changes {
            match change {
                CatalogChange::PutDataset(dataset, _) => outline.dataset_ids.push(dataset.id.clone()),
                _ => outline.changes.push(change.clone()),
            }
        }
        outline
    }

    pub fn list_dataset_changes(&self) -> Vec<CatalogChange> {
        self.changes.iter().filter(|change| matches!(change, CatalogChange::PutDataset(..))).cloned().collect()
    }

    pub fn list_record_transactions(&self) -> impl Iterator<Item = RecordTransaction> {
        let mut records = self.records.iter().cloned().peekable();
        std::iter::from_fn(move || {
            records.peek()?;
            let mut size = 0;
            let take_record = || {
                let (key, value) = records.next_if(|_| size < RECORD_CHUNK_SIZE)?;
                size += key.len() + value.len();
                Some((key, value))
            };
            Some(std::iter::from_fn(take_record).collect())
        })
    }

    /// Returns the steps before the audit log.
    pub fn list_catalog_steps(&self) -> impl Iterator<Item = RestoreStep> {
        let chunks = self.list_dataset_changes().into_iter().flat_map(|change| split_change(&change));
        std::iter::once(RestoreStep::Begin(self.create_outline()))
            .chain(chunks.map(RestoreStep::AddDatasetChunk))
            .chain(self.list_record_transactions().map(RestoreStep::AddRecords))
            .chain([RestoreStep::FinishCatalog(self.create_outline())])
    }
}

impl Ledger {
    /// Replicates `chunk`, which must follow its predecessors. Returns the verified change after its last chunk.
    pub async fn stage_change_chunk(&self, chunk: ChangeChunk) -> LedgerResult<Option<CatalogChange>> {
        let ChangeChunk { digest, part_count, first_part_index, bytes } = chunk;
        let refuse =
            || LedgerError::InvalidRequest("a dataset's chunks are incomplete or damaged; repeat the restore".into());
        let end_index = first_part_index as usize + bytes.len().div_ceil(BLOB_PART_SIZE);
        let remaining_count = (part_count as usize).checked_sub(end_index).ok_or_else(refuse)?;
        if blake3::hash(&bytes) == digest {
            return codec::decode_named(&bytes).map(Some).map_err(|_| refuse());
        }
        stage_blob_parts(&self.node, digest, part_count, first_part_index, bytes).await?;
        if remaining_count > 0 {
            return Ok(None);
        }
        self.node.decoded_blobs.wait_for_change(&digest).await.map(Some).ok_or_else(refuse)
    }
}
