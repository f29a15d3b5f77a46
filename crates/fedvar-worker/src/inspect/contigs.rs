//! Checks an index against the records of its file, and measures each contig.
//!
//! A small file is scanned. So is a file whose header or sampled records show that its index can hold short
//! spans, or that its indels can lie beyond a query's margin. A summary replaces that scan. Any other file is
//! sampled, at a cost that does not grow with its size.

use std::collections::HashMap;
use std::sync::Arc;

use fedvar_formats::summary::Summary;
use fedvar_formats::{Header, Index, IndexContig, RecordStatistics, Records, VirtualRange};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_protocol::file::{FileContig, PinnedObject};
use fedvar_protocol::inspection::ReadSizes;
use fedvar_reference::Reference;
use futures::{StreamExt, TryStreamExt, stream};

use super::assembly::{check_assembly, check_file_assembly, check_summary_assembly};
use super::offsets::{check_gap, check_position, require_record};
use super::samples::{sample_contig, sample_middle_record};
use crate::error::FileError;
use crate::source::file::range_decoder::{DecodeSpec, RangeDecoder};
use crate::source::site_access::SiteAccess;

/// A file of up to this many bytes is always scanned.
const MAX_SCANNED_FILE_SIZE: u64 = 4 << 20;
/// A scan checks the first and last record of each part of this size against the index.
const SCAN_PART_SIZE: u64 = 1 << 20;
/// The largest contigs are sampled. The others keep the index's extent.
const MAX_SAMPLED_CONTIG_COUNT: usize = 32;
const MAX_CONCURRENT_READ_COUNT: usize = 16;

pub(super) struct ContigInspector<'a> {
    pub access: &'a SiteAccess,
    pub object: &'a PinnedObject,
    pub index: &'a Index,
    pub header: &'a Header,
    pub reference: Option<Arc<Reference>>,
    /// Verified against the file.
    pub summary: Option<(&'a PinnedObject, &'a Summary)>,
}

struct ContigReport {
    entry: FileContig,
    sizes: ReadSizes,
    /// Describes the records or the summary rows that were read.
    statistics: RecordStatistics,
    needs_scan: bool,
}

impl ContigInspector<'_> {
    /// Describes each contig that has records.
    pub async fn inspect_contigs(&self, full_scan: bool) -> Result<Vec<(FileContig, ReadSizes)>, FileError> {
        let is_scanned = full_scan || self.header.can_have_svlen || self.object.version.size <= MAX_SCANNED_FILE_SIZE;
        let mut reports = self.run_pass(is_scanned).await?;
        check_file_assembly(reports.iter().map(|report| report.statistics))?;
        if reports.iter().any(|report| report.needs_scan) {
            reports = self.run_pass(true).await?;
        }
        Ok(reports.into_iter().map(|report| (report.entry, report.sizes)).collect())
    }

    async fn run_pass(&self, is_scanned: bool) -> Result<Vec<ContigReport>, FileError> {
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
            self.inspect_contig(name, contig, next_contig.map(|(_, contig)| contig.range), is_scanned, is_sampled)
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
        is_scanned: bool,
        is_sampled: bool,
    ) -> Result<ContigReport, FileError> {
        let (&Self { access, object, index, .. }, spec) = (self, &self.create_spec(name, contig.number));
        let decoder = RangeDecoder { access, object, index, spec, registration: None };
        if let Some(next_range) = next_range {
            check_gap(decoder, contig.range, next_range).await?;
        }
        let IndexContig { number: index_number, extent, compressed_size, point_read_size, .. } = *contig;
        let (key, name) = (spec.contig.clone(), name.to_owned());
        let mut entry = FileContig {
            key,
            name,
            index_number,
            extent,
            compressed_size,
            left_margin: 0,
            max_left_shift: None,
            moved_region: None,
        };
        let mut sizes =
            ReadSizes { source_point_size: point_read_size, point_size: point_read_size, scan_size: compressed_size };
        let (mut statistics, mut needs_scan) = (RecordStatistics::default(), false);
        if let Some((summary_object, summary)) = self.summary {
            let missing_error = || FileError::Invalid(format!("its summary lacks contig {:?}", entry.name));
            let summarized = summary.find_contig(&entry.name).ok_or_else(missing_error)?;
            let facts = &summarized.facts;
            (entry.extent, entry.left_margin, entry.max_left_shift) =
                (facts.extent, facts.left_margin, Some(facts.max_left_shift));
            (sizes.point_size, sizes.scan_size) = (summarized.point_read_size(), summarized.rows_size());
            if is_sampled {
                ((), statistics) = tokio::try_join!(
                    sample_middle_record(decoder, contig),
                    check_summary_assembly(decoder, summary_object, summarized)
                )?;
            }
        } else if is_scanned {
            statistics = scan_contig(decoder, contig.range).await?;
            let first_position = require_record(statistics.first_position)?;
            entry.extent = Interval::new(first_position, statistics.max_end.max(statistics.last_position));
            (entry.left_margin, entry.max_left_shift) = (statistics.left_margin, Some(statistics.max_left_shift));
        } else if is_sampled {
            let sample = sample_contig(decoder, contig).await?;
            (entry.extent, statistics, needs_scan) = (sample.extent, sample.statistics, sample.needs_scan);
        }
        Ok(ContigReport { entry, sizes, statistics, needs_scan })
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
            has_people: true,
            moved_region: None,
            keeps_spans: false,
            measures_spans: true,
        })
    }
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
