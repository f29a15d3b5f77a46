//! Describes the contigs of one file: from a scan, from its summary, or from samples if its index is trusted.

use std::collections::BTreeSet;
use std::sync::Arc;

use fedvar_coverage::survey::{FileSurvey, SurveyedContig, keep_unpaired_links};
use fedvar_formats::summary::PagedSummary;
use fedvar_formats::{Header, Index, IndexContig, VirtualRange};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::RecordKinds;
use fedvar_genome::interval_link::IntervalLink;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::survey::{ContigDetails, ContigSurvey};
use fedvar_protocol::file::{FileContig, PinnedObject};
use fedvar_protocol::inspection::ReadSizes;
use futures::{StreamExt, TryStreamExt, stream};

use super::Inspection;
use super::file::{describe_mismatch, require_record};
use super::samples::sample_contig;
use super::scan::{SharedBytes, group_ranges, scan_contig};
use super::summary::FileSummary;
use crate::error::FileError;
use crate::source::file::range_decoder::{DecodeSpec, RangeDecoder};

/// The largest contigs of an unverified file are sampled. The others keep the index's extent.
const MAX_SAMPLED_CONTIG_COUNT: usize = 32;
const MAX_CONCURRENT_CONTIG_COUNT: usize = 16;
/// The most bytes without a record that can lie between two contigs.
const MAX_GAP_SIZE: u64 = 1 << 20;

/// The source of what is known about a file's records.
pub(super) enum Evidence {
    Scan,
    Summary(FileSummary),
    Samples,
}

pub(super) struct ContigInspector<'a> {
    pub inspection: &'a Inspection,
    pub object: &'a PinnedObject,
    pub index: &'a Index,
    pub header: &'a Header,
    pub sample_digest: fedvar_protocol::Digest,
    pub evidence: &'a Evidence,
}

#[derive(Clone)]
struct ContigReport {
    entry: FileContig,
    sizes: ReadSizes,
    survey: ContigSurvey,
}

impl ContigInspector<'_> {
    /// Describes each contig whose records count.
    pub async fn inspect_contigs(&self) -> Result<(Vec<(FileContig, ReadSizes)>, FileSurvey), FileError> {
        let mut contigs = self.index.name_contigs(self.header)?;
        contigs.sort_by_key(|(_, contig)| contig.range);
        let mut sizes: Vec<_> = (contigs.iter().map(|(_, contig)| contig.compressed_size)).zip(0..).collect();
        sizes.sort_unstable();
        let min_sampled_size = sizes.get(sizes.len().saturating_sub(MAX_SAMPLED_CONTIG_COUNT)).copied();
        let inspect_contig = |number: usize, shared_bytes: Option<Arc<SharedBytes>>| {
            let ((name, contig), next_range) =
                (&contigs[number], contigs.get(number + 1).map(|(_, contig)| contig.range));
            let is_large = Some((contig.compressed_size, number)) >= min_sampled_size;
            async move { self.inspect_contig(name, contig, next_range, is_large, shared_bytes.as_deref()).await }
        };
        let mut next_number = 0;
        let inspect_group = |ranges: Vec<VirtualRange>| {
            let numbers = next_number..next_number + ranges.len();
            next_number = numbers.end;
            async move {
                let shared_bytes = self.read_shared_bytes(&ranges).await?;
                let reports = stream::iter(numbers).map(|number| inspect_contig(number, shared_bytes.clone()));
                reports.buffered(MAX_CONCURRENT_CONTIG_COUNT).try_concat().await
            }
        };
        let groups = stream::iter(group_ranges(contigs.iter().map(|(_, contig)| contig.range).collect()));
        self.select_contigs(groups.map(inspect_group).buffered(MAX_CONCURRENT_CONTIG_COUNT).try_concat().await?)
    }

    /// Reads the consecutive `ranges` at once, if they are several contigs that will be scanned.
    async fn read_shared_bytes(&self, ranges: &[VirtualRange]) -> Result<Option<Arc<SharedBytes>>, FileError> {
        let (Evidence::Scan, [first, .., last]) = (self.evidence, ranges) else { return Ok(None) };
        let byte_range =
            self.index.get_byte_range(VirtualRange::new(first.start, last.end), self.object.version.size)?;
        let bytes = self.inspection.access.read_range(self.object, byte_range.clone()).await?;
        // The copy releases the read's memory permit, for which a further read may have to wait.
        Ok(Some(Arc::new(SharedBytes { offset: byte_range.start, bytes: bytes.to_vec().into() })))
    }

    /// Returns the report of the contig, followed by those of its parts that move from Y to X.
    async fn inspect_contig(
        &self,
        name: &str,
        contig: &IndexContig,
        next_range: Option<VirtualRange>,
        is_large: bool,
        shared_bytes: Option<&SharedBytes>,
    ) -> Result<Vec<ContigReport>, FileError> {
        let key =
            self.inspection.assembly.resolve_contig(name).map_err(|error| FileError::Invalid(error.to_string()))?;
        let mut report = describe_index_contig(self.index, key, name, contig);
        let ContigReport { entry, sizes, survey } = &mut report;
        let spec = self.create_spec(entry);
        let decoder = self.create_decoder(&spec);
        if let Some(next_range) = next_range {
            check_gap(decoder, contig.range, next_range).await?;
        }
        let describe_missing_contig = || FileError::Invalid(format!("its summary lacks contig {name:?}"));
        match self.evidence {
            Evidence::Scan => {
                let scan = scan_contig(decoder, contig.range, shared_bytes, &self.inspection.read_size).await?;
                (*survey, entry.left_margin) = (scan.survey, scan.left_margin);
                apply_survey(entry, survey)?;
            }
            Evidence::Summary(FileSummary { head, contigs, .. }) => {
                let described =
                    contigs.iter().find(|contig| contig.name == name).ok_or_else(describe_missing_contig)?;
                // The index was not checked, so it can store any part of a span.
                (*survey, entry.left_margin) = (described.survey.clone(), described.survey.max_span_length + 1);
                apply_survey(entry, survey)?;
                apply_summary_sizes(head, &entry.key, sizes);
            }
            Evidence::Samples if is_large => {
                (*survey, entry.extent) = sample_contig(decoder, contig).await?;
            }
            Evidence::Samples => {}
        }
        let mut reports = vec![report];
        for region in self.list_moved_regions(&reports[0]) {
            reports.extend(self.inspect_moved_region(&reports[0], region).await?);
        }
        Ok(reports)
    }

    /// Returns the pseudoautosomal regions in which `report` can have a variant, if it describes Y.
    fn list_moved_regions(&self, report: &ContigReport) -> Vec<PseudoautosomalRegion> {
        let assembly =
            HumanAssembly::from_name(&self.inspection.assembly.id).filter(|_| report.entry.key.as_str() == "Y");
        let is_occupied = |region: &PseudoautosomalRegion| match self.evidence.is_exhaustive() {
            true => report.survey.occupied_regions.contains(&region.on_y),
            false => report.entry.extent.overlaps(region.on_y),
        };
        assembly.into_iter().flat_map(PseudoautosomalRegion::list_regions).filter(is_occupied).collect()
    }

    /// Scans the records of Y in `region` as records of X.
    async fn inspect_moved_region(
        &self,
        y_report: &ContigReport,
        region: PseudoautosomalRegion,
    ) -> Result<Option<ContigReport>, FileError> {
        let mut entry = FileContig { key: ContigKey::new("X"), moved_region: Some(region), ..y_report.entry.clone() };
        let (spec, mut survey, mut size) = (self.create_spec(&entry), ContigSurvey::default(), 0);
        for range in self.index.query_ranges(entry.index_number, &[region.on_y.extend_left(1)]) {
            let scan = scan_contig(self.create_decoder(&spec), range, None, &Default::default()).await?;
            survey.merge(&scan.survey);
            size += range.block_distance();
        }
        if !survey.kinds.contains(RecordKinds::VARIANT) {
            return Ok(None);
        }
        apply_survey(&mut entry, &survey)?;
        let point_size = y_report.sizes.source_point_size;
        entry.compressed_size = size + point_size;
        let sizes = ReadSizes { source_point_size: point_size, point_size, scan_size: entry.compressed_size };
        Ok(Some(ContigReport { entry, sizes, survey }))
    }

    /// Drops the contigs that are not the assembly's, or fails if the whole file belongs to another assembly.
    fn select_contigs(
        &self,
        reports: Vec<ContigReport>,
    ) -> Result<(Vec<(FileContig, ReadSizes)>, FileSurvey), FileError> {
        let (mut entries, mut surveys, mut known_keys) = (Vec::new(), Vec::new(), BTreeSet::new());
        let declared_lengths = self.header.collect_contig_lengths();
        for ContigReport { entry, sizes, mut survey } in reports {
            // The survey of a summary of version 3 does not tell small and structural records apart.
            let create_details = || ContigDetails {
                small_distribution: survey.extract_own_distribution(true),
                exchanged_count: survey.get_exchanged_count(&entry.key),
                ..ContigDetails::default()
            };
            let details = survey.details.clone().unwrap_or_else(create_details);
            survey.details =
                Some(ContigDetails { declared_length: declared_lengths.get(&*entry.name).copied(), ..details });
            if self.is_in_assembly(&entry)? {
                known_keys.insert(entry.key.clone());
            }
            surveys.push(SurveyedContig { name: entry.name.clone(), key: entry.key.clone(), survey });
            entries.push((entry, sizes));
        }
        keep_unpaired_links(&mut surveys, self.header.sample_names.len());
        for ((entry, _), contig) in entries.iter_mut().zip(&mut surveys) {
            let resolve_contig = |link: IntervalLink| IntervalLink {
                contig: self.inspection.assembly.resolve_alias(link.contig),
                ..link
            };
            let links = std::mem::take(&mut contig.survey.interval_links).into_iter().map(resolve_contig);
            entry.interval_links =
                links.filter(|link| self.inspection.assembly.can_have_contig(&link.contig)).collect();
        }
        let survey = FileSurvey::new(
            surveys,
            |key| known_keys.contains(key),
            |key| self.inspection.assembly.get_expected_length(key),
        );
        let mut survey = survey.map_err(|error| FileError::Invalid(error.to_string()))?;
        if let Evidence::Summary(FileSummary { classification, genotypes, .. }) = self.evidence {
            survey.kinds.insert(*classification);
            survey.genotypes = genotypes.clone();
        }
        let ignored_names: BTreeSet<_> = survey.ignored_contigs.iter().collect();
        entries.retain(|(entry, _)| !ignored_names.contains(&entry.name));
        Ok((entries, survey))
    }

    /// Fails if the positions show that a nuclear contig is foreign.
    fn is_in_assembly(&self, FileContig { key, extent, .. }: &FileContig) -> Result<bool, FileError> {
        let assembly = &self.inspection.assembly;
        // VCF puts a telomere at the position after the last base.
        match assembly.get_reference_length(key).filter(|length| extent.start > length + 1) {
            Some(length) if !key.is_mitochondrial() => Err(FileError::Invalid(format!(
                "the records of contig {key} lie beyond its {length} bases in assembly {}",
                assembly.id
            ))),
            Some(_) => Ok(false),
            None => Ok(assembly.can_have_contig(key)),
        }
    }

    /// Returns a spec that keeps no allele and outlines every record.
    fn create_spec(&self, contig: &FileContig) -> Arc<DecodeSpec> {
        Arc::new(DecodeSpec {
            layout: self.header.layout.clone(),
            sample_count: self.header.sample_names.len() as u32,
            sample_digest: Some(self.sample_digest),
            has_people: true,
            contig: contig.key.clone(),
            moved_region: contig.moved_region,
            contig_name: contig.name.clone(),
            contig_number: contig.index_number,
            reference: self.inspection.reference.clone(),
            intervals: Vec::new(),
            last_position: u64::MAX,
            keeps_spans: false,
            measures_spans: true,
            judges_reference_calls: false,
        })
    }

    fn create_decoder<'a>(&'a self, spec: &'a Arc<DecodeSpec>) -> RangeDecoder<'a> {
        RangeDecoder {
            access: &self.inspection.access,
            object: self.object,
            index: self.index,
            spec,
            registration: None,
        }
    }
}

impl Evidence {
    /// Returns whether it describes every record of the file.
    pub fn is_exhaustive(&self) -> bool {
        matches!(self, Self::Scan | Self::Summary(FileSummary { .. }))
    }
}

fn describe_index_contig(index: &Index, key: ContigKey, name: &str, contig: &IndexContig) -> ContigReport {
    let IndexContig { number: index_number, extent, compressed_size, .. } = *contig;
    let point_read_size = index.estimate_point_read_size(index_number);
    let name = name.to_owned();
    ContigReport {
        entry: FileContig {
            key,
            name,
            index_number,
            extent,
            compressed_size,
            left_margin: 0,
            max_left_shift: None,
            moved_region: None,
            interval_links: Box::default(),
        },
        sizes: ReadSizes {
            source_point_size: point_read_size,
            point_size: point_read_size,
            scan_size: compressed_size,
        },
        survey: ContigSurvey::default(),
    }
}

fn apply_survey(entry: &mut FileContig, survey: &ContigSurvey) -> Result<(), FileError> {
    (entry.extent, entry.max_left_shift) = (require_record(survey.get_extent())?, Some(survey.max_left_shift));
    entry.extent.end += survey.max_right_extension;
    entry.left_margin += survey.max_right_extension;
    Ok(())
}

fn apply_summary_sizes(head: &PagedSummary, key: &ContigKey, sizes: &mut ReadSizes) {
    if let Some(contig) = head.contigs.get(key) {
        (sizes.point_size, sizes.scan_size) = (contig.point_read_size(), contig.rows_size());
    }
}

/// Requires that no record lies between two consecutive contigs, or in both.
async fn check_gap(decoder: RangeDecoder<'_>, range: VirtualRange, next_range: VirtualRange) -> Result<(), FileError> {
    let gap = VirtualRange::new(range.end.min(next_range.start), range.end.max(next_range.start));
    if gap.is_empty()
        || (gap.block_distance() <= MAX_GAP_SIZE && decoder.decode_range(gap).await?.statistics.record_count == 0)
    {
        return Ok(());
    }
    Err(describe_mismatch("its contigs do not follow each other"))
}
