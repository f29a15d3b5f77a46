//! Checks an index against the records of its file, and measures each contig.
//!
//! A small file is scanned. So is a file that declares SVLEN, because its index can hold short spans.
//! A summary replaces that scan. Any other file is sampled, at a cost that does not grow with its size.

use std::collections::HashMap;
use std::sync::Arc;

use fedvar_core::contig::ContigKey;
use fedvar_core::file::{FileContig, PinnedObject};
use fedvar_core::inspection::ReadSizes;
use fedvar_core::interval::{Interval, MAX_POSITION};
use fedvar_formats::bgzf::MAX_BLOCK_SIZE;
use fedvar_formats::summary::Summary;
use fedvar_formats::{
    FormatError, Header, Index, IndexContig, PieceSplitter, RangeAssembler, RecordStatistics, Records, VirtualOffset,
    VirtualRange,
};
use fedvar_reference::Reference;
use futures::{StreamExt, TryStreamExt, stream};

use super::file::describe_mismatch;
use crate::error::{FileError, retry_corruption};
use crate::range_decoder::{DecodeSpec, RangeDecoder};
use crate::site_access::SiteAccess;

/// A file of up to this many bytes is always scanned.
const MAX_SCANNED_FILE_SIZE: u64 = 4 << 20;
/// A scan checks the first and last record of each part of this size against the index.
const SCAN_PART_SIZE: u64 = 1 << 20;
/// The largest contigs are sampled. The others keep the index's extent.
const MAX_SAMPLED_CONTIG_COUNT: usize = 32;
/// The most bytes that are decoded to find the last span end of a sampled contig.
const MAX_TAIL_SIZE: u64 = 1 << 20;
const MAX_CONCURRENT_READ_COUNT: usize = 16;
/// The fewest records from which a file can be rejected for its assembly.
const MIN_COMPARED_RECORD_COUNT: u64 = 8;

pub(super) struct ContigInspector<'a> {
    pub access: &'a SiteAccess,
    pub object: &'a PinnedObject,
    pub index: &'a Index,
    pub header: &'a Header,
    pub reference: Option<Arc<Reference>>,
    /// Verified against the file.
    pub summary: Option<&'a Summary>,
}

impl ContigInspector<'_> {
    /// Describes each contig that has records.
    pub async fn inspect_contigs(&self) -> Result<Vec<(FileContig, ReadSizes)>, FileError> {
        let mut contigs = self.index.name_contigs(self.header)?;
        contigs.sort_by_key(|(_, contig)| contig.range);
        let mut names_by_key = HashMap::new();
        for (name, _) in &contigs {
            if let Some(other_name) = names_by_key.insert(ContigKey::new(name), name) {
                let reason = format!("it has records on contigs {other_name:?} and {name:?}, which are one contig");
                return Err(FileError::Invalid(reason));
            }
        }
        let mut sizes: Vec<_> = (contigs.iter().map(|(_, contig)| contig.compressed_size)).zip(0..).collect();
        sizes.sort_unstable();
        let min_sampled_size = sizes.get(sizes.len().saturating_sub(MAX_SAMPLED_CONTIG_COUNT)).copied();
        let inspect_contig = |number: usize| {
            let ((name, contig), next_contig) = (&contigs[number], contigs.get(number + 1));
            let is_sampled = Some((contig.compressed_size, number)) >= min_sampled_size;
            self.inspect_contig(name, contig, next_contig.map(|(_, contig)| contig.range), is_sampled)
        };
        stream::iter(0..contigs.len())
            .map(inspect_contig)
            .buffer_unordered(MAX_CONCURRENT_READ_COUNT)
            .try_collect()
            .await
    }

    async fn inspect_contig(
        &self,
        name: &str,
        contig: &IndexContig,
        next_range: Option<VirtualRange>,
        is_sampled: bool,
    ) -> Result<(FileContig, ReadSizes), FileError> {
        let (&Self { access, object, index, .. }, spec) = (self, &self.create_spec(name, contig.number));
        let decoder = RangeDecoder { access, object, index, spec, registration: None };
        if let Some(next_range) = next_range {
            check_gap(decoder, contig.range, next_range).await?;
        }
        let IndexContig { number: index_number, extent, compressed_size, point_read_size, .. } = *contig;
        let (key, name) = (spec.contig.clone(), name.to_owned());
        let mut entry =
            FileContig { key, name, index_number, extent, compressed_size, left_margin: 0, max_left_shift: None };
        let mut sizes =
            ReadSizes { source_point_size: point_read_size, point_size: point_read_size, scan_size: compressed_size };
        if let Some(summary) = self.summary {
            let missing_error = || FileError::Invalid(format!("its summary lacks contig {:?}", entry.name));
            let summarized = summary.find_contig(&entry.name).ok_or_else(missing_error)?;
            let facts = &summarized.facts;
            (entry.extent, entry.left_margin, entry.max_left_shift) =
                (facts.extent, facts.left_margin, Some(facts.max_left_shift));
            (sizes.point_size, sizes.scan_size) = (summarized.point_read_size(), summarized.rows_size());
            if is_sampled {
                let points = index.get_split_points(contig.range);
                sample_offset(decoder, contig, points.get(points.len() / 2)).await?;
            }
        } else if self.header.declares_svlen || object.version.size <= MAX_SCANNED_FILE_SIZE {
            let statistics = scan_contig(decoder, contig.range).await?;
            let first_position = require_record(statistics.first_position)?;
            entry.extent = Interval::new(first_position, statistics.max_end.max(statistics.last_position));
            (entry.left_margin, entry.max_left_shift) = (statistics.left_margin, Some(statistics.max_left_shift));
        } else if is_sampled {
            entry.extent = sample_contig(decoder, contig).await?;
        }
        Ok((entry, sizes))
    }

    /// Returns a spec that keeps no allele and measures every record.
    fn create_spec(&self, name: &str, contig_number: u32) -> Arc<DecodeSpec> {
        Arc::new(DecodeSpec {
            layout: self.header.layout.clone(),
            sample_count: self.header.sample_names.len() as u32,
            contig: ContigKey::new(name),
            contig_name: name.to_owned(),
            contig_number,
            reference: self.reference.clone(),
            intervals: Vec::new(),
            last_position: u64::MAX,
            pass_only: false,
            measures_spans: true,
        })
    }
}

fn require_record(position: Option<u64>) -> Result<u64, FileError> {
    position.ok_or_else(|| describe_mismatch("no record starts at one of its offsets"))
}

/// Requires that at least half of the REF bases match the reference. In another assembly, about a quarter do.
fn check_assembly(decoder: RangeDecoder<'_>, statistics: RecordStatistics) -> Result<(), FileError> {
    let RecordStatistics { compared_record_count, mismatched_record_count, .. } = statistics;
    if compared_record_count < MIN_COMPARED_RECORD_COUNT || 2 * mismatched_record_count <= compared_record_count {
        return Ok(());
    }
    Err(FileError::Invalid(format!(
        "REF contradicts the reference in {mismatched_record_count} of {compared_record_count} checked records on \
         contig {:?}; check the dataset's assembly",
        decoder.spec.contig_name
    )))
}

/// Requires that no record lies between two consecutive contigs, or in both.
async fn check_gap(decoder: RangeDecoder<'_>, range: VirtualRange, next_range: VirtualRange) -> Result<(), FileError> {
    let gap = VirtualRange::new(range.end.min(next_range.start), range.end.max(next_range.start));
    if gap.is_empty()
        || (gap.block_distance() <= MAX_TAIL_SIZE && decoder.decode_range(gap).await?.statistics.record_count == 0)
    {
        return Ok(());
    }
    Err(describe_mismatch("its contigs do not follow each other"))
}

/// Requires that a query of `position` reads a part of `range`.
fn check_position(decoder: RangeDecoder<'_>, position: u64, range: VirtualRange) -> Result<(), FileError> {
    let query = Interval::new(position.saturating_sub(1), position);
    let ranges = decoder.index.query_ranges(decoder.spec.contig_number, &[query]);
    if ranges.iter().any(|found| found.start < range.end && range.start < found.end) {
        return Ok(());
    }
    Err(describe_mismatch(&format!("it does not find the record at position {position}")))
}

async fn scan_contig(decoder: RangeDecoder<'_>, range: VirtualRange) -> Result<RecordStatistics, FileError> {
    let parts = stream::iter(decoder.index.split_range(range, SCAN_PART_SIZE));
    let mut parts = parts
        .map(|part| scan_part(decoder, part))
        .buffer_unordered(MAX_CONCURRENT_READ_COUNT)
        .try_collect::<Vec<_>>()
        .await?;
    parts.sort_by_key(|(part, _)| *part);
    let mut total = Records::default();
    parts.into_iter().try_for_each(|(_, records)| total.append(records))?;
    check_assembly(decoder, total.statistics)?;
    Ok(total.statistics)
}

async fn scan_part(decoder: RangeDecoder<'_>, part: VirtualRange) -> Result<(VirtualRange, Records), FileError> {
    let records = decoder.decode_range(part).await?;
    if let Some(first_position) = records.statistics.first_position {
        let inner_points = decoder.index.get_split_points(part);
        check_position(
            decoder,
            first_position,
            VirtualRange::new(part.start, *inner_points.first().unwrap_or(&part.end)),
        )?;
        let last_range = VirtualRange::new(*inner_points.last().unwrap_or(&part.start), part.end);
        check_position(decoder, records.statistics.last_position, last_range)?;
    }
    Ok((part, records))
}

/// Checks the records at the contig's first, middle and last offset, and returns its extent.
async fn sample_contig(decoder: RangeDecoder<'_>, contig: &IndexContig) -> Result<Interval, FileError> {
    let points = decoder.index.get_split_points(contig.range);
    let (first_position, _, last_position) = tokio::try_join!(
        sample_offset(decoder, contig, None),
        sample_offset(decoder, contig, points.get(points.len() / 2)),
        sample_offset(decoder, contig, points.last())
    )?;
    let first_position = require_record(first_position)?;
    let last_position = last_position.unwrap_or(first_position);
    // The index's own extent is as coarse as its outermost bin.
    let ranges = decoder.index.query_ranges(contig.number, &[Interval::new(last_position, MAX_POSITION)]);
    if ranges.len() > MAX_CONCURRENT_READ_COUNT
        || ranges.iter().map(|range| range.block_distance()).sum::<u64>() > MAX_TAIL_SIZE
    {
        return Ok(Interval::new(first_position, contig.extent.end.max(last_position)));
    }
    let tails = futures::future::try_join_all(ranges.into_iter().map(|range| decoder.decode_range(range))).await?;
    tails.iter().try_for_each(|records| check_assembly(decoder, records.statistics))?;
    Ok(Interval::new(
        first_position,
        tails.iter().map(|records| records.statistics.max_end).fold(last_position, u64::max),
    ))
}

/// Samples the record at `offset`, or else the contig's first.
async fn sample_offset(
    decoder: RangeDecoder<'_>,
    contig: &IndexContig,
    offset: Option<&VirtualOffset>,
) -> Result<Option<u64>, FileError> {
    let range = VirtualRange::new(*offset.unwrap_or(&contig.range.start), contig.range.end);
    retry_corruption(|| sample_record(decoder, range)).await
}

/// Returns the position of the first record of `range`, and checks it against the index.
async fn sample_record(decoder: RangeDecoder<'_>, range: VirtualRange) -> Result<Option<u64>, FileError> {
    let byte_range = decoder.index.get_byte_range(range, decoder.object.version.size)?;
    let (mut splitter, mut assembler) = (PieceSplitter::new(range), RangeAssembler::default());
    let (mut start, mut read_size) = (byte_range.start, MAX_BLOCK_SIZE as u64);
    while !assembler.is_complete() {
        if start == byte_range.end {
            return Err(FormatError::Truncated { block_offset: start }.into());
        }
        let end = byte_range.end.min(start + read_size);
        let pieces = splitter.push_bytes(decoder.access.read_range(decoder.object, start..end).await?)?;
        let spec = decoder.spec.clone();
        let decode_pieces = move || {
            let decoder = spec.create_decoder();
            pieces.into_iter().try_for_each(|piece| assembler.push_piece(&decoder, decoder.decode_piece(piece)))?;
            Ok(assembler)
        };
        assembler = decoder.access.run_job(decode_pieces).await?;
        let statistics = assembler.take_records().statistics;
        if let Some(position) = statistics.first_position {
            check_assembly(decoder, statistics)?;
            let next_point = *decoder.index.get_split_points(range).first().unwrap_or(&range.end);
            return check_position(decoder, position, VirtualRange::new(range.start, next_point))
                .map(|()| Some(position));
        }
        (start, read_size) = (end, SCAN_PART_SIZE.min(4 * read_size));
    }
    Ok(None)
}
