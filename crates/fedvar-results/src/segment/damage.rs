//! Finds the intact frames of a damaged copy.

use std::io;
use std::ops::Range;

use fedvar_ledger::manifest::SegmentId;

use super::copy::{ErasedRange, Extent, LocalCopy, Rewrite};
use super::frame::{find_candidate_frame, measure_intact_frames, recover_offset};
use super::sectors::SectorScan;
use crate::directory::Directory;

/// Consecutive frames of a rewritten file, whose offsets exceed their positions by `shift`.
struct FrameGroup {
    positions: Range<u32>,
    shift: u32,
}

/// Derives the list of a rewritten copy from the checksums of its frames. `length` is that of the segment.
///
/// The frames do not show why a range was left out, so each counts as lost, and readers ask the other holders.
fn rebuild_erased_ranges(id: SegmentId, length: u32, data_size: u32, scan: &SectorScan) -> Vec<ErasedRange> {
    let (mut groups, mut min_shift, max_shift) = (Vec::<FrameGroup>::new(), 0, length.saturating_sub(data_size));
    for (start, bytes) in &scan.readable_ranges {
        let (start, mut index) = (*start as u32, 0);
        let bytes = &bytes[..bytes.len().min(data_size.saturating_sub(start) as usize)];
        while index < bytes.len() {
            let position = start + index as u32;
            let candidate = find_candidate_frame(&bytes[index..])
                .map(|frame| (frame.len(), recover_offset(id, frame).wrapping_sub(position)));
            let Some((size, shift)) = candidate.filter(|(_, shift)| (min_shift..=max_shift).contains(shift)) else {
                index += 1;
                continue;
            };
            index += size;
            // Shifts never decrease. A damaged frame yields an arbitrary one, which no second frame confirms.
            while groups.pop_if(|group| group.shift > shift).is_some() {}
            let positions = position..position + size as u32;
            match groups.last_mut().filter(|group| group.shift == shift && group.positions.end == position) {
                Some(group) => (group.positions.end, min_shift) = (positions.end, shift),
                None => groups.push(FrameGroup { positions, shift }),
            }
        }
    }
    groups.push(FrameGroup { positions: data_size..data_size, shift: max_shift });
    let (mut ranges, mut end_offset) = (Vec::new(), 0);
    for FrameGroup { positions, shift } in groups {
        let offsets = end_offset..positions.start + shift;
        if !offsets.is_empty() {
            ranges.push(ErasedRange { offsets, next_position: positions.start, is_lost: true });
        }
        end_offset = positions.end + shift;
    }
    ranges
}

impl LocalCopy {
    /// Fails if a sector of `positions` is unreadable but not lost. No decision depends on a quarantined copy.
    fn scan_sectors(&self, directory: &dyn Directory, positions: Range<u64>) -> io::Result<SectorScan> {
        let scan = SectorScan::read_file(directory, &self.get_name(), positions)?;
        if !self.is_quarantined {
            self.sector_failures.confirm_scan(directory, &self.get_name(), &scan)?;
        }
        Ok(scan)
    }

    /// Loads the list of erased ranges, or rebuilds it if it is lost.
    fn recover_erased_ranges(&self, directory: &dyn Directory, length: u32) -> io::Result<()> {
        let (Some(Rewrite { data_size, .. }), None) = (self.rewrite, self.erased_ranges.get()) else { return Ok(()) };
        let scan = self.scan_sectors(directory, 0..self.get_file_size().max(data_size.into()))?;
        let mut ranges = scan.readable_ranges.iter();
        let tail = ranges.find_map(|(start, bytes)| bytes.get(u64::from(data_size).checked_sub(*start)? as usize..));
        let ranges = self.decode_erased_ranges(data_size, tail.unwrap_or_default()).unwrap_or_else(|error| {
            self.mark_damaged(&error);
            rebuild_erased_ranges(self.id, length, data_size, &scan)
        });
        self.erased_ranges.get_or_init(|| ranges);
        Ok(())
    }

    /// Returns the number of bytes at the start of `offsets` in which this copy has no intact frame.
    /// `length` is the segment's committed length.
    pub(super) fn measure_damage(
        &self,
        directory: &dyn Directory,
        offsets: Range<u32>,
        length: u32,
    ) -> io::Result<u32> {
        self.recover_erased_ranges(directory, length)?;
        let (offsets, position) = match self.find_extent(offsets) {
            (offsets, Extent::Stored { position }) => (offsets, u64::from(position)),
            (_, Extent::Erased) => return Ok(0),
            (offsets, Extent::Lost) => return Ok(offsets.len() as u32),
        };
        let scan = self.scan_sectors(directory, position..position + offsets.len() as u64)?;
        let damage_size = scan.readable_ranges.iter().find_map(|(start, bytes)| {
            let mut distances = (0..bytes.len()).zip((start - position) as u32..);
            distances.find(|(index, distance)| {
                measure_intact_frames(self.id, offsets.start + distance, &bytes[*index..]) > 0
            })
        });
        Ok(damage_size.map_or(offsets.len() as u32, |(_, distance)| distance))
    }
}
