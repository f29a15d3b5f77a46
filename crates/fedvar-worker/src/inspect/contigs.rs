//! Checks an index against the records of its file, and measures each contig.
//!
//! A small file is scanned. So is a file that declares SVLEN, because its index can hold short spans.
//! Any other file is sampled, at a cost that does not grow with its size.

use std::collections::HashMap;
use std::sync::Arc;

use fedvar_core::contig::ContigKey;
use fedvar_core::file::{FileContig, PinnedObject, RecordLayout};
use fedvar_core::interval::{Interval, MAX_POSITION};
use fedvar_formats::bgzf::MAX_BLOCK_SIZE;
use fedvar_formats::{
    FormatError, Header, Index, IndexContig, PieceSplitter, RangeAssembler, RecordStatistics, Records, VirtualRange,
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

pub(super) struct ContigInspector<'a> {
    pub access: &'a SiteAccess,
    pub object: &'a PinnedObject,
    pub index: &'a Index,
    pub header: &'a Header,
    pub reference: Option<Arc<Reference>>,
}

impl ContigInspector<'_> {
    /// Returns each contig that has records, with its point read size.
    pub async fn inspect_contigs(&self) -> Result<Vec<(FileContig, u64)>, FileError> {
        let mut contigs = self.index.list_contigs();
        contigs.sort_by_key(|contig| contig.range);
        let specs = self.create_specs(&contigs)?;
        let is_scanned = self.header.declares_svlen || self.object.version.size <= MAX_SCANNED_FILE_SIZE;
        let mut sizes: Vec<_> = (contigs.iter().map(|contig| contig.compressed_size)).zip(0..).collect();
        sizes.sort_unstable();
        let min_sampled_size = sizes.get(sizes.len().saturating_sub(MAX_SAMPLED_CONTIG_COUNT)).copied();
        let (contigs, specs) = (&contigs, &specs);
        let inspect_contig = |number: usize| async move {
            let (contig, spec) = (&contigs[number], &specs[number]);
            let decoder = RangeDecoder { access: self.access, object: self.object, index: self.index, spec };
            if let Some(next_contig) = contigs.get(number + 1) {
                check_gap(decoder, contig.range, next_contig.range).await?;
            }
            let mut entry = FileContig {
                key: spec.contig.clone(),
                name: spec.contig_name.clone(),
                index_number: contig.number,
                extent: contig.extent,
                compressed_size: contig.compressed_size,
                left_margin: 0,
                max_left_shift: None,
            };
            if is_scanned {
                let statistics = scan_contig(decoder, contig.range).await?;
                entry.extent =
                    Interval::new(require_record(statistics)?, statistics.max_end.max(statistics.last_position));
                (entry.left_margin, entry.max_left_shift) = (statistics.left_margin, Some(statistics.max_left_shift));
            } else if Some((contig.compressed_size, number)) >= min_sampled_size {
                entry.extent = sample_contig(decoder, contig).await?;
            }
            Ok((entry, contig.point_read_size))
        };
        stream::iter(0..contigs.len())
            .map(inspect_contig)
            .buffer_unordered(MAX_CONCURRENT_READ_COUNT)
            .try_collect()
            .await
    }

    fn create_specs(&self, contigs: &[IndexContig]) -> Result<Vec<Arc<DecodeSpec>>, FileError> {
        let names: HashMap<u32, &String> = match (&self.header.layout, self.index.contig_names()) {
            (RecordLayout::Vcf, Some(names)) => (0..).zip(names).collect(),
            (RecordLayout::Bcf { .. }, None) => {
                self.header.contigs.iter().map(|contig| (contig.number, &contig.name)).collect()
            }
            (RecordLayout::Vcf, None) => return Err(describe_mismatch("it is a BCF index, and the file is VCF")),
            (_, Some(_)) => return Err(describe_mismatch("it is a VCF index, and the file is BCF")),
        };
        let mut names_by_key = HashMap::new();
        let create_spec = |contig: &IndexContig| {
            let &name =
                names.get(&contig.number).ok_or_else(|| describe_mismatch("it has a contig that the header lacks"))?;
            let key = ContigKey::new(name);
            if let Some(other_name) = names_by_key.insert(key.clone(), name) {
                let reason = format!("it has records on contigs {other_name:?} and {name:?}, which are one contig");
                return Err(FileError::Invalid(reason));
            }
            Ok(Arc::new(DecodeSpec {
                layout: self.header.layout.clone(),
                sample_count: self.header.sample_names.len() as u32,
                contig: key,
                contig_name: name.clone(),
                contig_number: contig.number,
                reference: self.reference.clone(),
                intervals: Vec::new(),
                last_position: u64::MAX,
                pass_only: false,
                measures_spans: true,
            }))
        };
        contigs.iter().map(create_spec).collect()
    }
}

fn require_record(statistics: RecordStatistics) -> Result<u64, FileError> {
    statistics.first_position.ok_or_else(|| describe_mismatch("no record starts at one of its offsets"))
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
    let sample_offset = |offset: Option<&_>| {
        let range = VirtualRange::new(*offset.unwrap_or(&contig.range.start), contig.range.end);
        retry_corruption(move || sample_record(decoder, range))
    };
    let (first_position, _, last_position) = tokio::try_join!(
        sample_offset(None),
        sample_offset(points.get(points.len() / 2)),
        sample_offset(points.last())
    )?;
    let first_position = first_position.ok_or_else(|| describe_mismatch("no record starts at one of its offsets"))?;
    let last_position = last_position.unwrap_or(first_position);
    // The index's own extent is as coarse as its outermost bin.
    let ranges = decoder.index.query_ranges(contig.number, &[Interval::new(last_position, MAX_POSITION)]);
    if ranges.len() > MAX_CONCURRENT_READ_COUNT
        || ranges.iter().map(|range| range.block_distance()).sum::<u64>() > MAX_TAIL_SIZE
    {
        return Ok(Interval::new(first_position, contig.extent.end.max(last_position)));
    }
    let tails = futures::future::try_join_all(ranges.into_iter().map(|range| decoder.decode_range(range))).await?;
    Ok(Interval::new(
        first_position,
        tails.iter().map(|records| records.statistics.max_end).fold(last_position, u64::max),
    ))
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
        if let Some(position) = assembler.take_records().statistics.first_position {
            let next_point = *decoder.index.get_split_points(range).first().unwrap_or(&range.end);
            return check_position(decoder, position, VirtualRange::new(range.start, next_point))
                .map(|()| Some(position));
        }
        (start, read_size) = (end, SCAN_PART_SIZE.min(4 * read_size));
    }
    Ok(None)
}
