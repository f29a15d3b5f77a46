//! The file of one copy of a segment.
//!
//! A copy that received the appends is named `ID`. A rewritten one is named `ID-REVISION-SIZE`: its first
//! `SIZE` bytes are the remaining frames, and one more frame lists the ranges that were left out.
//! A quarantined copy has the prefix `damaged-`. It was replaced by a copy that lacks some frames.

use std::io;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};

use bytes::Bytes;
use fedvar_ledger::manifest::{CopyState, SegmentId};
use fedvar_protocol::codec;
use serde::{Deserialize, Serialize};

use super::frame::{FrameKind, HEADER_SIZE, Span, measure_intact_frames, read_frame_size};
use super::sectors::{SectorFailures, is_resource_error};
use crate::directory::{Directory, File};

const QUARANTINE_PREFIX: &str = "damaged-";

#[derive(Clone, Serialize, Deserialize)]
pub struct ErasedRange {
    pub offsets: Range<u32>,
    /// The position in the file of the frame that follows the range.
    pub next_position: u32,
    /// No holder could read these frames when the copy was written.
    pub is_lost: bool,
}

pub(super) enum Extent {
    Stored { position: u32 },
    Erased,
    Lost,
}

#[derive(Clone, Copy)]
pub struct Rewrite {
    pub revision: u32,
    pub data_size: u32,
}

#[derive(Default)]
pub struct LocalCopy {
    pub id: SegmentId,
    pub(super) rewrite: Option<Rewrite>,
    pub(super) is_quarantined: bool,
    pub(super) file_size: AtomicU64,
    /// The end of the frames that this process has appended.
    pub(super) appended_length: AtomicU32,
    pub(super) erased_ranges: OnceLock<Vec<ErasedRange>>,
    is_damaged: AtomicBool,
    /// The last listing of the directory lacked the file.
    pub(super) is_missing: AtomicBool,
    pub(super) sector_failures: SectorFailures,
    pub(super) has_durable_name: AtomicBool,
    /// The ledger time at which this process last wrote the file, or 0.
    pub(super) last_write_time_ms: AtomicU64,
}

impl LocalCopy {
    pub fn new(id: SegmentId, rewrite: Option<Rewrite>, file_size: u64, time_ms: u64) -> Self {
        Self { id, rewrite, file_size: file_size.into(), last_write_time_ms: time_ms.into(), ..Default::default() }
    }

    pub(super) fn from_file(name: &str, file_size: u64) -> Option<Self> {
        let is_quarantined = name.starts_with(QUARANTINE_PREFIX);
        let (id, rewrite) = match name.trim_start_matches(QUARANTINE_PREFIX).split('-').collect::<Vec<_>>()[..] {
            [id] => (id, None),
            [id, revision, size] => {
                (id, Some(Rewrite { revision: revision.parse().ok()?, data_size: size.parse().ok()? }))
            }
            _ => return None,
        };
        let copy = Self::new(SegmentId::from_str_radix(id, 16).ok()?, rewrite, file_size, 0);
        Some(if is_quarantined { copy.to_quarantined(0) } else { copy }).filter(|copy| copy.get_name() == name)
    }

    pub(super) fn to_quarantined(&self, time_ms: u64) -> Self {
        let copy = Self::new(self.id, self.rewrite, self.get_file_size(), time_ms);
        Self { is_quarantined: true, is_damaged: true.into(), ..copy }
    }

    pub fn get_name(&self) -> String {
        let prefix = if self.is_quarantined { QUARANTINE_PREFIX } else { "" };
        match self.rewrite {
            None => format!("{prefix}{:016x}", self.id),
            Some(Rewrite { revision, data_size }) => format!("{prefix}{:016x}-{revision}-{data_size}", self.id),
        }
    }

    pub fn get_revision(&self) -> u32 {
        self.rewrite.map_or(0, |rewrite| rewrite.revision)
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Returns nothing until the list of erased ranges is loaded.
    pub fn list_lost_ranges(&self) -> Vec<Range<u32>> {
        let ranges = self.erased_ranges.get().into_iter().flatten();
        ranges.filter(|range| range.is_lost).map(|range| range.offsets.clone()).collect()
    }

    pub fn get_file_size(&self) -> u64 {
        self.file_size.load(Ordering::Relaxed)
    }

    pub fn get_appended_length(&self) -> u32 {
        self.appended_length.load(Ordering::Relaxed)
    }

    pub fn accepts_appends(&self) -> bool {
        self.rewrite.is_none() && !self.is_damaged()
    }

    pub fn get_last_write_time_ms(&self) -> u64 {
        self.last_write_time_ms.load(Ordering::Relaxed)
    }

    /// `length` is the segment's committed length.
    pub fn get_state(&self, length: u32) -> CopyState {
        let min_size = self.rewrite.map_or(length, |rewrite| rewrite.data_size + HEADER_SIZE as u32);
        match self.is_damaged() || self.get_file_size() < min_size.into() {
            true => CopyState::Damaged,
            false => CopyState::Intact { revision: self.get_revision() },
        }
    }

    pub fn mark_damaged(&self, error: &io::Error) {
        if !is_resource_error(error) && !self.is_damaged.swap(true, Ordering::Relaxed) {
            tracing::error!(file = self.get_name(), %error, "a segment is damaged; it will be copied from its other holders");
        }
    }

    /// Decodes the list at the start of `tail`, which follows the `data_size` bytes of frames.
    pub(super) fn decode_erased_ranges(&self, data_size: u32, tail: &[u8]) -> io::Result<Vec<ErasedRange>> {
        // Version 0.2 wrote uncommitted batches after the list, or over a list without ranges.
        let frame = read_frame_size(tail)
            .and_then(|size| tail.get(..size))
            .filter(|frame| frame[HEADER_SIZE - 1] == FrameKind::ErasedRanges as u8)
            .filter(|frame| measure_intact_frames(self.id, data_size, frame) > 0)
            .ok_or_else(|| io::Error::other("the list of erased ranges fails its checksum"))?;
        if frame.len() < tail.len() {
            self.mark_damaged(&io::Error::other("uncommitted bytes follow the list of erased ranges"));
        }
        codec::decode(&frame[HEADER_SIZE..]).map_err(io::Error::other)
    }

    /// Reads the list from `file`, even if it is in memory.
    pub(super) fn load_erased_ranges(&self, file: &dyn File) -> io::Result<&[ErasedRange]> {
        let Some(Rewrite { data_size, .. }) = self.rewrite else { return Ok(&[]) };
        let tail = file.read_range(data_size.into(), self.get_file_size().saturating_sub(data_size.into()) as usize)?;
        let ranges = self.decode_erased_ranges(data_size, &tail)?;
        Ok(self.erased_ranges.get_or_init(|| ranges))
    }

    /// Reads at least one frame of `offsets`, which start at `position` of the file.
    fn read_frames(&self, file: &dyn File, position: u32, offsets: Range<u32>, max_size: u32) -> io::Result<Bytes> {
        let mut page_size = offsets.len().min(HEADER_SIZE.max(max_size as usize));
        let mut bytes = loop {
            match file.read_range(position.into(), page_size) {
                // An unreadable sector fails the whole page, but may be in a later frame.
                Err(_) if page_size > HEADER_SIZE => page_size = HEADER_SIZE.max(page_size / 8),
                page => break page?,
            }
        };
        if let Some(size) = read_frame_size(&bytes).filter(|size| (bytes.len() + 1..=offsets.len()).contains(size)) {
            bytes = file.read_range(position.into(), size)?;
        }
        bytes.truncate(measure_intact_frames(self.id, offsets.start, &bytes));
        match bytes.is_empty() {
            true => Err(io::Error::other(format!("the frame at offset {} fails its checksum", offsets.start))),
            false => Ok(bytes),
        }
    }

    /// Returns the first part of `offsets` that is of one kind in this copy.
    pub(super) fn find_extent(&self, offsets: Range<u32>) -> (Range<u32>, Extent) {
        // Without the list, the frames before the first erased range are in place. Their checksums reject the others.
        let erased_ranges = self.erased_ranges.get().map_or(&[][..], Vec::as_slice);
        let (earlier, later) =
            erased_ranges.split_at(erased_ranges.partition_point(|range| range.offsets.end <= offsets.start));
        let (end, extent) = match later.first() {
            Some(range) if range.offsets.start <= offsets.start => {
                (range.offsets.end, if range.is_lost { Extent::Lost } else { Extent::Erased })
            }
            next_range => {
                let position = earlier
                    .last()
                    .map_or(offsets.start, |range| range.next_position + offsets.start - range.offsets.end);
                (next_range.map_or(u32::MAX, |range| range.offsets.start), Extent::Stored { position })
            }
        };
        (offsets.start..offsets.end.min(end), extent)
    }

    /// Returns `None` if the first frame is lost.
    fn read_span(&self, file: &dyn File, offsets: Range<u32>, max_size: u32) -> io::Result<Option<Span>> {
        Ok(match self.find_extent(offsets) {
            (offsets, Extent::Stored { position }) => {
                Some(Span::Frames(self.read_frames(file, position, offsets, max_size)?))
            }
            (offsets, Extent::Erased) => Some(Span::Erased(offsets.len() as u32)),
            (_, Extent::Lost) if self.is_damaged() => return Err(io::Error::other("the copy is being repaired")),
            (_, Extent::Lost) => None,
        })
    }

    pub(super) fn read_spans(
        &self,
        directory: &dyn Directory,
        offsets: Range<u32>,
        max_size: u32,
    ) -> io::Result<Vec<Span>> {
        // An extra copy can lag. `get_state` shows whether a file is too short.
        let end =
            if self.accepts_appends() { self.get_file_size().min(offsets.end.into()) as u32 } else { offsets.end };
        let offsets = offsets.start..end;
        if offsets.is_empty() {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, format!("the copy ends at offset {end}")));
        }
        let file = directory.open_file(&self.get_name())?;
        if self.erased_ranges.get().is_none()
            && let Err(error) = self.load_erased_ranges(&*file)
        {
            self.mark_damaged(&error);
        }
        let (mut spans, mut size) = (Vec::new(), 0);
        while size < max_size.min(offsets.len() as u32) {
            match self.read_span(&*file, offsets.start + size..offsets.end, max_size - size) {
                Ok(None) => break,
                Ok(Some(span)) => {
                    size += span.get_size();
                    spans.push(span);
                }
                Err(error) => {
                    self.mark_damaged(&error);
                    return if spans.is_empty() { Err(error) } else { Ok(spans) };
                }
            }
        }
        Ok(spans)
    }

    /// Reads this rewritten copy, and fails if a frame is damaged or lost.
    pub(super) fn verify_frames(&self, directory: &dyn Directory) -> io::Result<()> {
        let file = directory.open_file(&self.get_name())?;
        let erased_size: usize = self.load_erased_ranges(&*file)?.iter().map(|range| range.offsets.len()).sum();
        let mut offsets = 0..self.rewrite.map_or(0, |rewrite| rewrite.data_size) + erased_size as u32;
        while !offsets.is_empty() {
            let span = self.read_span(&*file, offsets.clone(), 1 << 20)?;
            offsets.start += span.ok_or_else(|| io::Error::other("the copy has a lost range"))?.get_size();
        }
        Ok(())
    }
}
