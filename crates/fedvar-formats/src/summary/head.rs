//! The head of a summary: its strata, and the page index of each contig. It is the end of the file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fedvar_evaluate::{Evaluator, Operation, Strata, TaskAnswer};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_protocol::Digest;
use fedvar_protocol::evidence_version::EvidenceVersion;

use super::{ContigIndex, PageLocation, Section, container, version_4};
use crate::byte_reader::ByteReader;
use crate::{FormatError, Result};

pub(super) const MAGIC: [u8; 8] = *b"FEDVARS\n";
pub const FORMAT_VERSION: u32 = 5;
/// An earlier summary of one file is ignored, and the file is read instead.
pub const MIN_FILE_SUMMARY_VERSION: u32 = 4;
/// The magic, the version, and four bytes that hold the size of the head in earlier versions.
pub const PREFIX_SIZE: usize = 16;
/// The head's checksum, its size, and the magic.
pub const TRAILER_SIZE: usize = 16;
/// The head of 75,000 genomes has about 25 MB.
const MAX_HEAD_SIZE: u64 = 256 << 20;

/// The sorted, merged intervals of BED files, by the digest that identifies each.
pub type TargetSets = BTreeMap<Digest, BTreeMap<ContigKey, Vec<Interval>>>;

#[derive(Clone, Debug)]
pub struct PagedContig {
    pub strata: Arc<Strata>,
    /// Contains the span of every variant. `None` if there is none.
    pub extent: Option<Interval>,
    pub index: ContigIndex,
    /// `None` if no withdrawal can open a gap.
    pub files_page: Option<PageLocation>,
}

impl PagedContig {
    /// Returns a contig of the current version without pages.
    pub fn new(strata: Arc<Strata>) -> Self {
        Self { strata, extent: None, index: ContigIndex::default(), files_page: None }
    }

    /// Gives an `answer` with rows the intervals, ending among those, for which everybody carries a variant that starts there.
    pub(super) fn add_saturated_intervals(
        &self,
        evaluator: &Evaluator<'_>,
        operation: &Operation,
        answer: &mut TaskAnswer,
    ) {
        if let (Operation::Rows(selection), TaskAnswer::Region(answer), Ok(totals)) =
            (operation, answer, evaluator.select_shared_totals())
            && (0..self.strata.person_counts().len() as u32).all(|index| self.strata.has_records(index))
        {
            answer.saturated_intervals =
                self.index.list_saturated_intervals(selection.interval, totals.pass_only).collect();
        }
    }

    /// Returns the bytes that a list of all rows fetches.
    pub fn rows_size(&self) -> u64 {
        self.index.sum_sizes(Section::Counts)
    }

    /// Returns the bytes that a lookup of one variant fetches, on average.
    pub fn point_read_size(&self) -> u64 {
        self.rows_size() / self.index.count_pages(Section::Counts).max(1) as u64
    }
}

/// The head of a summary of version 3 or later. It holds each page's checksum, so its digest identifies the whole file.
#[derive(Clone, Debug, Default)]
pub struct PagedSummary {
    /// One more than the highest person number that the dataset has used.
    pub number_count: u32,
    /// The contigs with a record.
    pub contigs: BTreeMap<ContigKey, PagedContig>,
    /// Those of `contigs` that version 3 or 4 stores both with and without leading zeros. Only one entry is decoded.
    pub duplicate_contigs: Vec<ContigKey>,
    /// The strata of any other contig, which single-sample files with targets can cover.
    pub other_strata: Arc<Strata>,
    /// The targets that the files' profiles name.
    pub targets: TargetSets,
    /// In the summary of a dataset, the input of [`super::find_long_intervals`]. Its contig need not have a record.
    pub long_intervals: BTreeMap<ContigKey, PageLocation>,
    /// Some block can have a [`fedvar_evaluate::RepeatRow`].
    pub has_repeat_rows: bool,
    /// What registration needs. Queries never read it.
    pub description: PageLocation,
    /// What the next run of `fedvar summarize` needs.
    pub update_state: PageLocation,
    /// [`Self::parse`] sets it, and [`Self::encode`] writes the current one.
    pub evidence_version: EvidenceVersion,
    /// The last bytes of the file, with the head's checksum. [`Self::parse`] sets them.
    pub trailer: [u8; TRAILER_SIZE],
}

pub(super) fn describe_invalid_summary(reason: impl ToString) -> FormatError {
    FormatError::InvalidSummary(reason.to_string())
}

/// Returns the first bytes of a summary.
pub fn encode_prefix() -> Vec<u8> {
    [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &[0; 4]].concat()
}

/// Returns the version of a summary from at least its first [`PREFIX_SIZE`] bytes.
pub fn read_format_version(prefix: &[u8]) -> Result<u32> {
    let mut reader = ByteReader(prefix);
    match (reader.read_array(), reader.read_u32()) {
        (Some(MAGIC), Some(version @ 1..=FORMAT_VERSION)) => Ok(version),
        (Some(MAGIC), Some(version)) => Err(describe_invalid_summary(format!(
            "its format version is {version}, expected 1 to {FORMAT_VERSION}; run `fedvar summarize` again"
        ))),
        _ => Err(describe_invalid_summary("the file was not written by `fedvar summarize`")),
    }
}

impl PagedSummary {
    /// Returns the bytes that end the file.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [encode_prefix(), container::encode_head(self)].concat();
        let size = u32::try_from(bytes.len() + TRAILER_SIZE).unwrap_or(u32::MAX);
        bytes.extend(libdeflater::crc32(&bytes).to_le_bytes());
        bytes.extend(size.to_le_bytes());
        bytes.extend(MAGIC);
        bytes
    }

    /// Returns the range of the head, from at least the last [`TRAILER_SIZE`] bytes of a file of `file_size` bytes.
    pub fn locate_head(suffix: &[u8], file_size: u64) -> Result<Range<u64>> {
        let mut reader = ByteReader(suffix.last_chunk::<{ TRAILER_SIZE - 4 }>().map_or(&[], |trailer| trailer));
        match (reader.read_u32().map(u64::from), reader.read_array()) {
            (Some(size), Some(MAGIC)) if size > MAX_HEAD_SIZE => {
                Err(FormatError::LimitExceeded { subject: "the summary's head size in bytes", limit: MAX_HEAD_SIZE })
            }
            (Some(size), Some(MAGIC)) if size >= TRAILER_SIZE as u64 && size + PREFIX_SIZE as u64 <= file_size => {
                Ok(file_size - size..file_size)
            }
            _ => Err(describe_invalid_summary("it is truncated, because it does not end with its head")),
        }
    }

    /// Parses the head at the end of `suffix`, the last bytes of a file of `file_size` bytes.
    pub fn parse(suffix: &[u8], file_size: u64) -> Result<Self> {
        let range = Self::locate_head(suffix, file_size)?;
        let start = suffix.len().checked_sub((range.end - range.start) as usize);
        let head = &suffix[start.ok_or_else(|| describe_invalid_summary("its head is truncated"))?..];
        let (content, trailer) = head.split_at(head.len() - TRAILER_SIZE);
        if ByteReader(trailer).read_u32() != Some(libdeflater::crc32(content)) {
            return Err(FormatError::CorruptSummary { offset: range.start });
        }
        // No earlier head starts with the prefix, because its first contig's name would contain a line feed.
        let mut summary = match content.strip_prefix(&*encode_prefix()) {
            Some(map) => container::decode_head(map)?,
            None => version_4::decode_head(content)?,
        };
        summary.trailer.copy_from_slice(trailer);
        match summary.is_valid(range.start) {
            true => Ok(summary),
            false => Err(describe_invalid_summary("its page index is inconsistent, or a part of the file is missing")),
        }
    }

    fn is_valid(&self, head_offset: u64) -> bool {
        let is_bounded = |interval: &Interval| interval.start <= interval.end && interval.end <= 4 * MAX_POSITION;
        let is_contig_valid = |contig: &PagedContig| {
            contig.index.is_valid(head_offset)
                && contig.extent.iter().all(is_bounded)
                && contig.files_page.iter().all(|page| page.is_within(head_offset))
                && contig.strata.number_count() <= self.number_count
        };
        let are_targets_valid = |intervals: &Vec<Interval>| {
            intervals.iter().all(is_bounded) && intervals.is_sorted_by(|left, right| left.end < right.start)
        };
        self.number_count <= fedvar_evaluate::sample_set::MAX_SAMPLE_COUNT
            && self.other_strata.number_count() <= self.number_count
            && self.contigs.values().all(is_contig_valid)
            && self.targets.values().flat_map(BTreeMap::values).all(are_targets_valid)
            && self.long_intervals.values().all(|page| page.is_within(head_offset))
            && self.description.is_within(head_offset)
            && self.update_state.is_within(head_offset)
            && self.update_state.range.end.max(self.description.range.end) == head_offset
    }

    pub fn memory_size(&self) -> usize {
        let measure_contig =
            |contig: &PagedContig| size_of::<PagedContig>() + contig.index.memory_size() + contig.strata.memory_size();
        let targets = self.targets.values().flat_map(BTreeMap::values).map(|intervals| size_of_val(&**intervals));
        size_of::<Self>() + self.contigs.values().map(measure_contig).chain(targets).sum::<usize>()
    }
}
