//! The mapping of HGVS `c.` and `n.` positions to the genome.

use serde::{Deserialize, Serialize};

use crate::interval::{Interval, MAX_POSITION};
use crate::normalize::ContigSequence;
use crate::strand::reverse_complement;

const STOP_CODONS: [&[u8]; 3] = [b"TAA", b"TAG", b"TGA"];

/// The base from which a position counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// `n.1`.
    TranscriptStart,
    /// `c.1`.
    StartCodon,
    /// `c.-1`, counting upstream.
    BeforeStartCodon,
    /// `c.*1`.
    AfterStopCodon,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TranscriptPosition {
    pub origin: Origin,
    pub number: u64,
    /// The bases into the next intron if positive, and into the previous one if negative.
    pub intron_offset: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MappingError {
    #[error("the transcript has no coding sequence in its exons; use n. positions")]
    NotCoding,
    #[error("the annotation does not state the transcript's stop codon, from which c.* positions count")]
    UnknownStopCodon,
    #[error("position {number} is outside the coding sequence of {base_count} bases")]
    OutsideCodingSequence { number: u64, base_count: u64 },
    #[error("position {0} is outside the transcript; use genomic coordinates")]
    OutsideTranscript(u64),
    #[error("offset {offset:+} from position {number} does not lead from an exon's edge into its intron")]
    NotInIntron { number: u64, offset: i64 },
}

/// The exons of a transcript on its contig.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transcript {
    /// Sorted, disjoint and not empty.
    pub exons: Vec<Interval>,
    pub is_reverse: bool,
    /// From the first base of the coding sequence to its last, in the genome.
    pub coding_span: Option<Interval>,
    /// False if `coding_span` may end before the stop codon.
    pub has_stop_codon: bool,
    /// The annotation states that the end of the coding sequence is unknown.
    pub has_incomplete_end: bool,
    /// The annotation states that a stop codon is translated.
    pub has_recoded_stop: bool,
    /// That stop codon is a selenocysteine.
    pub has_selenocysteine: bool,
    /// The transcript is incomplete or aligns with gaps, so its frame can be wrong. It only shows what a variant may do.
    pub is_approximate: bool,
}

impl Transcript {
    /// Returns the bases from the first exon to the last.
    pub fn get_span(&self) -> Interval {
        self.exons[0].enclose(self.exons[self.exons.len() - 1])
    }

    /// Returns the genomic position of `position`. `sequence` is the transcript's contig.
    pub fn map_position(
        &self,
        position: TranscriptPosition,
        sequence: Option<&dyn ContigSequence>,
    ) -> Result<u64, MappingError> {
        let TranscriptPosition { number, intron_offset: offset, .. } = position;
        let index = self.resolve_index(position, sequence)?.filter(|_| number > 0);
        let located = index.and_then(|index| Some((index, self.locate_index(index)?)));
        let (index, exon_position) = located.ok_or(MappingError::OutsideTranscript(number))?;
        if offset == 0 {
            return Ok(exon_position);
        }
        let neighbor = index.checked_add_signed(offset.signum()).and_then(|index| self.locate_index(index));
        if neighbor.is_none_or(|neighbor| neighbor.abs_diff(exon_position) <= offset.unsigned_abs()) {
            return Err(MappingError::NotInIntron { number, offset });
        }
        Ok(exon_position.saturating_add_signed(if self.is_reverse { -offset } else { offset }))
    }

    /// Returns the 0-based index in the spliced transcript, or `None` before its start.
    fn resolve_index(
        &self,
        TranscriptPosition { origin, number, .. }: TranscriptPosition,
        sequence: Option<&dyn ContigSequence>,
    ) -> Result<Option<u64>, MappingError> {
        if origin == Origin::TranscriptStart {
            return Ok(number.checked_sub(1));
        }
        let coding = self.find_coding_indexes().ok_or(MappingError::NotCoding)?;
        match origin {
            Origin::BeforeStartCodon => Ok(coding.start.checked_sub(number)),
            Origin::AfterStopCodon if self.has_stop_codon || self.ends_stop_codon(coding.end, sequence) => {
                Ok(Some(coding.end + number))
            }
            Origin::AfterStopCodon => Err(MappingError::UnknownStopCodon),
            _ if (1..=coding.base_count()).contains(&number) => Ok(Some(coding.start + number - 1)),
            _ => Err(MappingError::OutsideCodingSequence { number, base_count: coding.base_count() }),
        }
    }

    fn ends_stop_codon(&self, last_index: u64, sequence: Option<&dyn ContigSequence>) -> bool {
        let indexes = Interval::new(last_index.saturating_sub(2), last_index);
        sequence.is_some_and(|sequence| STOP_CODONS.contains(&&self.read_bases(indexes, sequence)[..]))
    }

    /// Returns the 0-based indexes of the coding sequence in the spliced transcript.
    pub fn find_coding_indexes(&self) -> Option<Interval> {
        let span = self.coding_span?;
        let (left, right) = (self.find_index(span.start)?, self.find_index(span.end)?);
        Some(Interval::new(left.min(right), left.max(right)))
    }

    /// Starts the coding sequence `base_count` bases later, if it is longer than that.
    pub fn skip_coding_bases(&mut self, base_count: u64) {
        let Some(indexes) = self.find_coding_indexes().filter(|indexes| indexes.base_count() > base_count) else {
            return;
        };
        let ends = self.locate_index(indexes.start + base_count).zip(self.locate_index(indexes.end));
        self.coding_span = ends.map(|(first, last)| Interval::new(first.min(last), first.max(last)));
    }

    /// Returns the bases at `indexes` of the spliced transcript, on its strand, or fewer at its end.
    pub fn read_bases(&self, indexes: Interval, sequence: &dyn ContigSequence) -> Vec<u8> {
        let Some(first) = self.locate_index(indexes.start) else { return Vec::new() };
        let last = self.locate_index(indexes.end).unwrap_or(if self.is_reverse { 1 } else { MAX_POSITION });
        let parts =
            self.exons.iter().filter_map(|exon| exon.intersect(Interval::new(first.min(last), first.max(last))));
        let read_part = |part: Interval| sequence.read_bases_after(part.start - 1, part.base_count() as usize);
        let bases: String = parts.flat_map(read_part).map(char::from).collect();
        if self.is_reverse { reverse_complement(&bases) } else { bases }.into_bytes()
    }

    /// Converts between indexes from the transcript's leftmost base and from its first.
    fn orient_index(&self, index: u64) -> Option<u64> {
        let base_count: u64 = self.exons.iter().map(|exon| exon.base_count()).sum();
        let opposite_index = base_count.checked_sub(index + 1)?;
        Some(if self.is_reverse { opposite_index } else { index })
    }

    /// Returns the 0-based index of the genomic `position` in the spliced transcript.
    pub fn find_index(&self, position: u64) -> Option<u64> {
        let exon_index = self.exons.iter().position(|exon| (exon.start..=exon.end).contains(&position))?;
        let earlier_count: u64 = self.exons[..exon_index].iter().map(|exon| exon.base_count()).sum();
        self.orient_index(earlier_count + position - self.exons[exon_index].start)
    }

    fn locate_index(&self, index: u64) -> Option<u64> {
        let mut remaining_count = self.orient_index(index)?;
        for exon in &self.exons {
            if remaining_count < exon.base_count() {
                return Some(exon.start + remaining_count);
            }
            remaining_count -= exon.base_count();
        }
        None
    }
}
