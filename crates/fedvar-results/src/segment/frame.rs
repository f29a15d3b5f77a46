//! A segment is a sequence of frames.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 4 | CRC-32 of the segment's ID, the frame's offset and the rest of the frame |
//! | 4 | Size of the frame |
//! | 1 | Format version |
//! | 1 | Kind |
//! | | Payload |

use bytes::Bytes;
use fedvar_ledger::manifest::{Location, SegmentId};
use fedvar_ledger::{LedgerError, LedgerResult};
use fedvar_protocol::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const HEADER_SIZE: usize = 10;
const FORMAT_VERSION: u8 = 1;
/// Of CRC-32, with its bits reversed.
const CRC_POLYNOMIAL: u32 = 0xedb8_8320;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    Query = 1,
    /// Rows that the queries of its segment share.
    SharedChunk = 2,
    /// The sites that a query consulted, and some of its rows.
    Chunk = 3,
    Event = 4,
    AuditBlock = 5,
    Index = 6,
    /// The last frame of a rewritten copy, which is no part of the segment.
    ErasedRanges = 7,
    /// The idempotency keys of one generation with their finish times, in a segment of rows.
    Keys = 8,
    /// In a file of the write-ahead log only.
    WalBatch = 9,
    /// In a progress file of the write-ahead log only.
    WalProgress = 10,
    /// In a file of the write-ahead log only.
    WalEntrySize = 11,
}

pub struct Frame {
    pub location: Location,
    /// With the header.
    pub bytes: Bytes,
}

impl Frame {
    pub fn has_kind(&self, kind: FrameKind) -> bool {
        self.bytes[9] == kind as u8
    }

    pub fn get_payload(&self) -> Bytes {
        self.bytes.slice(HEADER_SIZE..)
    }

    pub fn decode_payload<'a, T: Deserialize<'a>>(&'a self) -> LedgerResult<T> {
        codec::decode(&self.bytes[HEADER_SIZE..]).map_err(|error| LedgerError::Storage(error.to_string()))
    }
}

/// A part of a segment, as one copy has it.
#[derive(Serialize, Deserialize)]
pub enum Span {
    /// Whole, verified frames.
    Frames(Bytes),
    /// The size of frames that were left out when the copy was rewritten.
    Erased(u32),
}

impl Span {
    pub fn get_size(&self) -> u32 {
        match self {
            Self::Frames(bytes) => bytes.len() as u32,
            Self::Erased(size) => *size,
        }
    }
}

fn compute_checksum(segment: SegmentId, offset: u32, frame: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    [&segment.to_le_bytes()[..], &offset.to_le_bytes(), &frame[4..]].into_iter().for_each(|part| hasher.update(part));
    hasher.finalize().to_le_bytes()
}

/// Appends to `output` the frame that will be at `offset` of `segment`.
pub fn encode_frame(
    segment: SegmentId,
    offset: u32,
    kind: FrameKind,
    payload: &[u8],
    output: &mut Vec<u8>,
) -> Location {
    let (start, size) = (output.len(), (HEADER_SIZE + payload.len()) as u32);
    output.extend([0; 4].into_iter().chain(size.to_le_bytes()).chain([FORMAT_VERSION, kind as u8]));
    output.extend_from_slice(payload);
    let checksum = compute_checksum(segment, offset, &output[start..]);
    output[start..start + 4].copy_from_slice(&checksum);
    Location { segment, offset, size }
}

/// Returns the size that the header at the start of `bytes` states.
pub fn read_frame_size(bytes: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(4..)?.first_chunk()?) as usize).filter(|&size| size >= HEADER_SIZE)
}

/// Returns the size of the intact frames at the start of `bytes`, which are at `offset` of `segment`.
pub fn measure_intact_frames(segment: SegmentId, offset: u32, bytes: &[u8]) -> usize {
    let mut size = 0;
    while let Some(frame) = read_frame_size(&bytes[size..]).and_then(|frame_size| bytes[size..].get(..frame_size))
        && frame[8] == FORMAT_VERSION
        && frame[..4] == compute_checksum(segment, offset + size as u32, frame)
    {
        size += frame.len();
    }
    size
}

/// Returns the unverified frame at the start of `bytes`, if its header is valid.
pub fn find_candidate_frame(bytes: &[u8]) -> Option<&[u8]> {
    let is_valid_kind = |kind| {
        (FrameKind::Query as u8..=FrameKind::Keys as u8).contains(&kind) && kind != FrameKind::ErasedRanges as u8
    };
    bytes.get(..read_frame_size(bytes)?).filter(|frame| frame[8] == FORMAT_VERSION && is_valid_kind(frame[9]))
}

/// Returns the only offset of `segment` at which `frame` passes its checksum. It is arbitrary for a damaged frame.
pub fn recover_offset(segment: SegmentId, frame: &[u8]) -> u32 {
    // The CRC is linear, so the difference is the offset after one step of the register for each bit of the frame.
    let checksums = [*frame.first_chunk().expect("a frame has a header"), compute_checksum(segment, 0, frame)];
    let [stored, computed] = checksums.map(u32::from_le_bytes);
    (0..8 * frame.len()).fold(stored ^ computed, |value, _| match value >> 31 {
        0 => value << 1,
        _ => (value ^ CRC_POLYNOMIAL) << 1 | 1,
    })
}

/// Returns the frames of `spans`, which start at `offset` of `segment`.
pub fn split_frames(segment: SegmentId, mut offset: u32, spans: Vec<Span>) -> Vec<Frame> {
    let mut frames = Vec::new();
    for span in spans {
        let end = offset + span.get_size();
        if let Span::Frames(mut bytes) = span {
            while let Some(size) = read_frame_size(&bytes) {
                let location = Location { segment, offset: end - bytes.len() as u32, size: size as u32 };
                frames.push(Frame { location, bytes: bytes.split_to(size) });
            }
        }
        offset = end;
    }
    frames
}

pub fn compress_value(value: &impl Serialize) -> Bytes {
    zstd::bulk::compress(&codec::encode(value), COMPRESSION_LEVEL).expect("the level is valid").into()
}

pub fn decompress_value<T: DeserializeOwned>(compressed: &[u8]) -> LedgerResult<T> {
    let size = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten().unwrap_or(0);
    let bytes = zstd::bulk::decompress(compressed, size as usize)?;
    codec::decode(&bytes).map_err(|error| LedgerError::Storage(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flipped_bit_and_misplaced_frame_are_detected() {
        let mut bytes = Vec::new();
        let first = encode_frame(7, 100, FrameKind::Query, b"first", &mut bytes);
        encode_frame(7, 100 + first.size, FrameKind::Event, b"", &mut bytes);
        assert_eq!(measure_intact_frames(7, 100, &bytes), bytes.len());
        assert_eq!((measure_intact_frames(8, 100, &bytes), measure_intact_frames(7, 0, &bytes)), (0, 0));
        for bit_index in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            let expected_size = if bit_index / 8 < first.size as usize { 0 } else { first.size as usize };
            assert_eq!(measure_intact_frames(7, 100, &damaged), expected_size);
        }
    }
}
