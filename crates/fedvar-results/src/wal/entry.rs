//! The layout of a file of the write-ahead log, which tells damage from a torn write (`journal/write-ahead-log-damage.md`).
//!
//! Each sync adds one entry, which overwrites filler that an earlier sync has made durable. An interrupted write
//! therefore leaves a block of filler in its entry, and damage does not.
//!
//! | Part of an entry | Size |
//! | --- | --- |
//! | A frame with the entry's size, and zeros | One block |
//! | A frame for each batch, and zeros | Whole blocks |
//! | Zeros, so that a write that ends within a frame leaves a whole block of filler | One block |

use std::sync::Arc;

use fedvar_ledger::manifest::WalEpochId;
use fedvar_protocol::codec;

use super::record::Batch;
use crate::segment::frame::{FrameKind, HEADER_SIZE, encode_frame, measure_intact_frames};

/// It divides the size of a sector.
pub(super) const BLOCK_SIZE: usize = 16;
/// Arbitrary bytes, of which no four are the size of a frame.
const FILLER: [u8; BLOCK_SIZE] = *b"\xf9\xa3\xc6\x8d\xe1\xb7\x94\xda\xfb\x85\xce\xa9\xf2\x9c\xd3\xbe";

/// `size` must be a multiple of [`BLOCK_SIZE`].
pub(super) fn create_filler(size: usize) -> Vec<u8> {
    FILLER.repeat(size / BLOCK_SIZE)
}

/// Returns the entry that will be at `offset`.
pub(super) fn encode_entry(epoch_id: WalEpochId, offset: usize, batches: &[Arc<Batch>]) -> Vec<u8> {
    let (mut entry, mut header) = (vec![0; BLOCK_SIZE], Vec::new());
    for batch in batches {
        encode_frame(epoch_id, (offset + entry.len()) as u32, FrameKind::WalBatch, &codec::encode(batch), &mut entry);
    }
    entry.resize(entry.len().next_multiple_of(BLOCK_SIZE) + BLOCK_SIZE, 0);
    encode_frame(epoch_id, offset as u32, FrameKind::WalEntrySize, &(entry.len() as u32).to_le_bytes(), &mut header);
    entry[..header.len()].copy_from_slice(&header);
    entry
}

fn read_entry_size(epoch_id: WalEpochId, offset: usize, bytes: &[u8]) -> Option<usize> {
    let frame = bytes.get(offset..offset + HEADER_SIZE + size_of::<u32>())?;
    let size = u32::from_le_bytes(*frame.last_chunk()?) as usize;
    (measure_intact_frames(epoch_id, offset as u32, frame) == frame.len() && size > 2 * BLOCK_SIZE).then_some(size)
}

/// Returns whether a file whose first entry was synced may lack a synced batch.
pub(super) fn has_lost_entry(epoch_id: WalEpochId, bytes: &[u8]) -> bool {
    let has_filler = |range: &[u8]| range.chunks(BLOCK_SIZE).any(|block| block == FILLER);
    let mut offset = 0;
    // No entry follows one that was not synced, so the first one that is not intact decides.
    while let Some(size) = read_entry_size(epoch_id, offset, bytes) {
        let Some(body) = bytes.get(offset + BLOCK_SIZE..offset + size) else { return true };
        let intact_size = measure_intact_frames(epoch_id, (offset + BLOCK_SIZE) as u32, body);
        let has_every_frame = intact_size.next_multiple_of(BLOCK_SIZE) + BLOCK_SIZE == body.len()
            && body[intact_size..body.len() - BLOCK_SIZE].iter().all(|&byte| byte == 0);
        if !has_every_frame {
            return !has_filler(body);
        }
        offset += size;
    }
    !has_filler(&bytes[offset..bytes.len().min(offset + 2 * BLOCK_SIZE)])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wal::record::BatchId;

    const SECTOR_SIZE: usize = 512;
    const FILE_SIZE: usize = 16 * SECTOR_SIZE;

    fn append_entry(entries: &mut Vec<u8>, holder_counts: &[u32]) {
        let create_batch = |holder_count: &u32| {
            let (id, holder_indexes) = (BatchId { writer: 1, sequence_number: 0 }, (0..*holder_count).collect());
            Arc::new(Batch { epoch_id: 7, id, holder_indexes, records: Vec::new() })
        };
        entries.extend(encode_entry(7, entries.len(), &Vec::from_iter(holder_counts.iter().map(create_batch))));
    }

    /// Returns a file before and after its last entry, and the end of that, for many sizes and offsets of the entry.
    fn create_files() -> impl Iterator<Item = (Vec<u8>, Vec<u8>, usize)> {
        let add_filler = |entries: &[u8]| [entries, &create_filler(FILE_SIZE - entries.len())].concat();
        (0..64).map(move |index| {
            let mut entries = Vec::new();
            append_entry(&mut entries, &[1 + index * 67]);
            let earlier_file = add_filler(&entries);
            append_entry(&mut entries, &[1 + index * 131, 3]);
            (earlier_file, add_filler(&entries), entries.len())
        })
    }

    fn list_frame_offsets(file: &[u8]) -> Vec<usize> {
        Vec::from_iter((0..file.len()).filter(|&offset| measure_intact_frames(7, offset as u32, &file[offset..]) > 0))
    }

    #[test]
    fn damage_that_hits_a_frame_is_a_loss() {
        for (_, file, end) in create_files().step_by(7) {
            let frame_offsets = list_frame_offsets(&file);
            let assert_loss = |damaged: &[u8], description: String| {
                let is_intact = |&offset: &usize| {
                    damaged.get(offset..).is_some_and(|rest| measure_intact_frames(7, offset as u32, rest) > 0)
                };
                assert!(frame_offsets.iter().all(is_intact) || has_lost_entry(7, damaged), "{description} of {end}");
            };
            for bit_index in 0..8 * end {
                let mut damaged = file.clone();
                damaged[bit_index / 8] ^= 1 << (bit_index % 8);
                assert_loss(&damaged, format!("bit {bit_index}"));
            }
            for offset in 0..end {
                assert!(has_lost_entry(7, &file[..offset]), "truncation at {offset} of {end}");
                for (size, value) in [(SECTOR_SIZE, 0), (SECTOR_SIZE, 0xff), (FILE_SIZE, 0)] {
                    let mut damaged = file.clone();
                    damaged[offset..FILE_SIZE.min(offset + size)].fill(value);
                    assert_loss(&damaged, format!("{size} bytes of {value} at {offset}"));
                }
            }
        }
    }

    #[test]
    fn torn_write_is_no_loss() {
        for (earlier_file, file, end) in create_files() {
            for length in 0..=end {
                assert!(!has_lost_entry(7, &[&file[..length], &earlier_file[length..]].concat()), "{length} of {end}");
            }
            for sector_mask in 0..1 << end.div_ceil(SECTOR_SIZE) {
                let sectors = earlier_file.chunks(SECTOR_SIZE).zip(file.chunks(SECTOR_SIZE)).enumerate();
                let torn =
                    sectors.flat_map(|(index, (old, new))| if sector_mask >> index & 1 == 1 { new } else { old });
                assert!(!has_lost_entry(7, &Vec::from_iter(torn.copied())), "sectors {sector_mask:b} of {end}");
            }
        }
    }
}
