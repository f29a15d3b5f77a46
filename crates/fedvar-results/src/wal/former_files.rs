//! Reads the files of the write-ahead log that a former process left, and finds out whether they lack a synced batch.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fedvar_ledger::disk::UNREADABLE_SECTOR_TIMEOUT;
use fedvar_ledger::manifest::{WalEpoch, WalEpochId};
use fedvar_ledger::{ExecutorId, LedgerError, LedgerResult};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::entry::has_lost_entry;
use super::files::parse_epoch_id;
use super::progress::{self, FileNames};
use super::record::{Batch, BatchId};
use crate::directory::Directory;
use crate::segment::frame::{FrameKind, HEADER_SIZE, Span, measure_intact_frames, read_frame_size, split_frames};
use crate::segment::sectors::{SectorFailures, SectorScan};
use crate::store::Store;

/// The smallest unit that a disk writes atomically.
const SECTOR_SIZE: usize = 512;

pub(super) type Batches = BTreeMap<BatchId, Arc<Batch>>;

/// What a restarted holder may have lost of one epoch. With the default value, it has lost nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Damage {
    /// A file is missing or lacks a synced entry, or has a sector that counts as lost.
    has_damaged_file: bool,
    /// The progress file is missing or damaged.
    lacks_progress_file: bool,
    /// Why a file cannot be read, as long as it may become readable.
    pub read_error: Option<String>,
    /// A file has been unreadable for less than [`UNREADABLE_SECTOR_TIMEOUT`].
    pub has_recent_read_error: bool,
}

impl Damage {
    /// Returns whether a batch above the checkpoints of `epoch` can be gone for good.
    pub fn is_permanent(&self, epoch: &WalEpoch) -> bool {
        self.has_damaged_file || self.lacks_progress_file && epoch.has_progress_files
    }
}

#[derive(Default)]
struct FileContent {
    batches: Batches,
    /// For a file that the progress file lists.
    has_lost_entry: bool,
    /// For a file of release 0.4, which has only frames: it has bytes that are neither a frame nor a torn write.
    has_damaged_frame: bool,
    has_lost_sector: bool,
    read_error: Option<String>,
}

#[derive(Default)]
pub(super) struct FormerFile {
    size: u64,
    sector_failures: SectorFailures,
    first_error_time: OnceLock<Instant>,
    /// Set by the first read that no later one can improve.
    content: OnceLock<Arc<FileContent>>,
}

/// Returns whether an interrupted append of release 0.4 can have left the invalid `range`: a short frame, or zeroed sectors.
fn is_torn_write(bytes: &[u8], range: Range<usize>) -> bool {
    let is_short = range.len() < HEADER_SIZE || read_frame_size(&bytes[range.start..]) > Some(range.len());
    let (head, tail) =
        bytes[range.clone()].split_at(range.start.next_multiple_of(SECTOR_SIZE).min(range.end) - range.start);
    let mut sectors = [head].into_iter().filter(|head| !head.is_empty()).chain(tail.chunks(SECTOR_SIZE));
    is_short && range.end == bytes.len() || sectors.any(|sector| sector.iter().all(|&byte| byte == 0))
}

fn decode_file(epoch_id: WalEpochId, bytes: Bytes) -> LedgerResult<FileContent> {
    let measure_frames = |offset: usize| measure_intact_frames(epoch_id, offset as u32, &bytes[offset..]);
    let (mut content, mut offset) = (FileContent::default(), 0);
    content.has_lost_entry = has_lost_entry(epoch_id, &bytes);
    while offset < bytes.len() {
        let end = offset + measure_frames(offset);
        for frame in split_frames(epoch_id, offset as u32, vec![Span::Frames(bytes.slice(offset..end))]) {
            if frame.has_kind(FrameKind::WalEntrySize) {
                continue;
            } else if !frame.has_kind(FrameKind::WalBatch) {
                return Err(LedgerError::Storage("a later release wrote a file of the write-ahead log".into()));
            }
            let batch: Batch = frame.decode_payload()?;
            content.batches.insert(batch.id, batch.into());
        }
        offset = (end..bytes.len()).find(|&offset| measure_frames(offset) > 0).unwrap_or(bytes.len());
        content.has_damaged_frame |= end < offset && !is_torn_write(&bytes, end..offset);
    }
    Ok(content)
}

impl FormerFile {
    pub fn new(size: u64) -> Self {
        Self { size, ..Default::default() }
    }

    /// Returns the bytes, with zeros for the unreadable ones. If there are any, it also returns whether they are lost.
    fn read_bytes(&self, directory: &dyn Directory, name: &str) -> (Bytes, Option<io::Result<()>>) {
        let scan = match SectorScan::read_file(directory, name, 0..self.size) {
            Ok(scan) => scan,
            Err(error) if error.kind() == io::ErrorKind::NotFound => return (Bytes::new(), Some(Ok(()))),
            Err(error) => return (Bytes::new(), Some(Err(error))),
        };
        let mut bytes = Vec::new();
        for (position, range) in &scan.readable_ranges {
            bytes.resize(*position as usize, 0);
            bytes.extend_from_slice(range);
        }
        let confirmation = self.sector_failures.confirm_scan(directory, name, &scan);
        (bytes.into(), scan.has_failed_sector().then_some(confirmation))
    }
}

impl Store {
    async fn read_former_file(&self, name: &str, file: Arc<FormerFile>) -> LedgerResult<Arc<FileContent>> {
        if let Some(content) = file.content.get() {
            return Ok(content.clone());
        }
        let epoch_id = parse_epoch_id(name).expect("the name is that of a file of the log");
        let (job_name, job_file) = (name.to_owned(), file.clone());
        let (bytes, loss) =
            self.local.run_write(move |directory| Ok(job_file.read_bytes(directory, &job_name))).await?;
        let mut content = self.local.run_computation(move || decode_file(epoch_id, bytes)).await??;
        if let Some(Err(error)) = loss {
            let read_error = Some(format!("cannot read {name}: {error}"));
            return Ok(FileContent { read_error, batches: content.batches, ..Default::default() }.into());
        }
        content.has_lost_sector = loss.is_some();
        Ok(file.content.get_or_init(|| content.into()).clone())
    }

    /// Returns the list of the former process `incarnation`, or `None` if it is lost. The inner error may end.
    async fn read_listed_names(&self, incarnation: ExecutorId) -> LedgerResult<Result<Option<FileNames>, String>> {
        let Some(file) = self.wal.files.find_former_progress_file(incarnation) else { return Ok(Ok(None)) };
        let name = progress::format_name(incarnation);
        let read = move |directory: &dyn Directory| match file.read_bytes(directory, &name) {
            (_, Some(Err(error))) => Ok(Err(format!("cannot read {name}: {error}"))),
            (bytes, _) => Ok(Ok(progress::decode_file_names(incarnation, bytes))),
        };
        Ok(self.local.run_write(read).await?)
    }

    /// Returns what the former process `incarnation` has left of epoch `epoch_id`.
    pub(super) async fn read_former_batches(
        &self,
        epoch_id: WalEpochId,
        incarnation: ExecutorId,
    ) -> LedgerResult<(Batches, Damage)> {
        let (mut batches, mut damage) = (Batches::new(), Damage::default());
        let listed_names = self.read_listed_names(incarnation).await?;
        damage.lacks_progress_file = listed_names == Ok(None);
        damage.read_error = listed_names.clone().err();
        let mut missing_names = listed_names.ok().flatten().unwrap_or_default();
        missing_names.retain(|name| parse_epoch_id(name) == Some(epoch_id));
        for (name, file) in self.wal.files.list_former_files(epoch_id) {
            let content = self.read_former_file(&name, file.clone()).await?;
            damage.has_recent_read_error |= content.read_error.is_some()
                && file.first_error_time.get_or_init(Instant::now).elapsed() < UNREADABLE_SECTOR_TIMEOUT;
            batches.extend(content.batches.clone());
            damage.read_error = damage.read_error.or(content.read_error.clone());
            // A file that is not listed has no acknowledged batch above the checkpoints.
            let is_damaged = match missing_names.remove(&name) {
                true => content.has_lost_entry,
                false => damage.lacks_progress_file && content.has_damaged_frame,
            };
            if is_damaged || content.has_lost_sector {
                damage.has_damaged_file = true;
                tracing::warn!(file = name, "a file of the write-ahead log is damaged");
            }
        }
        if !missing_names.is_empty() {
            damage.has_damaged_file = true;
            tracing::warn!(files = ?missing_names, "files of the write-ahead log are missing");
        }
        Ok((batches, damage))
    }
}

#[cfg(test)]
mod tests {
    use fedvar_protocol::codec;

    use super::*;
    use crate::segment::frame::encode_frame;
    use crate::wal::entry::{create_filler, encode_entry};

    /// Returns a file of release 0.4 with two frames of three sectors each.
    fn create_file() -> Vec<u8> {
        let mut bytes = Vec::new();
        for sequence_number in 0..2 {
            let (id, holder_indexes) = (BatchId { writer: 1, sequence_number }, (0..12_000).collect());
            let batch = Batch { epoch_id: 7, id, holder_indexes, records: Vec::new() };
            encode_frame(7, bytes.len() as u32, FrameKind::WalBatch, &codec::encode(&batch), &mut bytes);
        }
        bytes
    }

    #[test]
    fn flipped_bit_in_a_file_of_0_4_is_damage_unless_it_lengthens_the_last_frame() {
        let bytes = create_file();
        let last_size_field = bytes.len() / 2 + 4..bytes.len() / 2 + 8;
        for index in (0..bytes.len()).filter(|index| !last_size_field.contains(index)) {
            let mut damaged = bytes.clone();
            damaged[index] ^= 4;
            let content = decode_file(7, damaged.into()).unwrap();
            assert!(content.has_damaged_frame && content.batches.len() == 1, "{index}");
        }
    }

    #[test]
    fn torn_write_of_0_4_is_no_damage() {
        let bytes = create_file();
        for length in 0..=bytes.len() {
            assert!(!decode_file(7, bytes[..length].to_vec().into()).unwrap().has_damaged_frame, "{length}");
        }
        for start in (0..bytes.len()).step_by(SECTOR_SIZE) {
            let mut torn = bytes.clone();
            torn[start..bytes.len().min(start + SECTOR_SIZE)].fill(0);
            assert!(!decode_file(7, torn.into()).unwrap().has_damaged_frame, "{start}");
        }
    }

    #[test]
    fn batches_beside_a_damaged_byte_are_decoded() {
        let mut bytes = Vec::new();
        for sequence_number in 0..3 {
            let (id, holder_indexes) = (BatchId { writer: 1, sequence_number }, (0..100).collect());
            let batch = Batch { epoch_id: 7, id, holder_indexes, records: Vec::new() };
            bytes.extend(encode_entry(7, bytes.len(), &[batch.into()]));
        }
        bytes.extend(create_filler(SECTOR_SIZE));
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 4;
            let content = decode_file(7, damaged.into()).unwrap();
            assert!(content.batches.len() == 3 || content.batches.len() == 2 && content.has_lost_entry, "{index}");
        }
    }
}
