//! Derives the coverage of each file, which a dataset's summary of version 3 lacks, from its update state.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use fedvar_evaluate::{FileProfile, PersonNumber, SampleNumbering, SampleSet, Strata, StrataBuilder};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{MIN_GAP_LENGTH, MIN_GAP_RECORD_COUNT, RecordDistribution};
use fedvar_genome::gaps::FileGaps;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_protocol::codec;
use fedvar_protocol::file_coverage::{CoverageResolver, FileOutline, ResolvedCoverage};
use fedvar_protocol::inspection::NameHash;
use fedvar_protocol::survey::{DatasetSurvey, check_nuclear_contigs};
use flate2::read::DeflateDecoder;
use serde::Deserialize;

use super::contig_files::has_known_people;
use super::head::describe_invalid_summary;
use super::{ContigFile, FilesPage, PageLocation, PagedContig, PagedSummary, encode_files_page};
use crate::Result;
use crate::description::{DatasetDescription, SummaryDescription};

const STATE_VERSION: u8 = 2;
/// The limit of the decompressed states of one group of 512 files.
const MAX_GROUP_SIZE: u64 = 1 << 30;

#[derive(Deserialize)]
struct ContigRecords {
    key: ContigKey,
    record_count: u64,
    /// Empty for a file with many clusters for its number of records.
    clusters: Vec<Interval>,
    _snv_extent: Option<Interval>,
}

/// The state of one source file. Postcard depends on the order of fields, so never edit this type.
#[derive(Deserialize)]
pub struct Version3File {
    _fingerprint: [u8; 16],
    pub(super) profile: FileProfile,
    column_count: u32,
    numbering: SampleNumbering,
    pub ungenotyped_people: Vec<NameHash>,
    _has_sites_only_evidence: bool,
    /// Sorted by key.
    contigs: Vec<ContigRecords>,
    ignored_contigs: Vec<String>,
    _contradicted_keys: Vec<ContigKey>,
}

impl Version3File {
    pub fn iter_people(&self) -> impl Iterator<Item = PersonNumber> {
        (0..self.column_count).map(|column| self.numbering.get_person(column))
    }

    fn has_records(&self, key: &ContigKey) -> bool {
        !self.get_records(key).is_empty()
    }

    fn get_records(&self, key: &ContigKey) -> &[ContigRecords] {
        let contigs = &self.contigs[self.contigs.partition_point(|contig| contig.key < *key)..];
        &contigs[..contigs.partition_point(|contig| contig.key == *key)]
    }

    pub(super) fn count_records(&self, key: &ContigKey) -> u64 {
        self.get_records(key).iter().map(|contig| contig.record_count).sum()
    }

    pub(super) fn iter_clusters(&self, key: &ContigKey) -> impl Iterator<Item = Interval> {
        self.get_records(key).iter().flat_map(|contig| &contig.clusters).copied()
    }

    pub(super) fn has_targets(&self) -> bool {
        self.profile.targets.is_some()
    }

    /// Joins the clusters on which the gaps of contig `key` do not depend.
    fn join_other_clusters(&mut self, key: &ContigKey) {
        for contig in self.contigs.iter_mut().filter(|contig| contig.key != *key && contig.key.as_str() != "Y") {
            contig.clusters = Vec::from_iter(contig.clusters.iter().copied().reduce(Interval::enclose));
        }
    }

    fn is_valid(&self, number_count: u32) -> bool {
        let is_bounded = |contig: &ContigRecords| {
            contig.record_count <= u32::MAX.into()
                && contig.clusters.iter().all(|cluster| cluster.start <= cluster.end && cluster.end <= 2 * MAX_POSITION)
        };
        has_known_people(&self.numbering, self.column_count, number_count) && self.contigs.iter().all(is_bounded)
    }

    /// Version 3 has the kinds of records only for all files together, in `survey`. A file without clusters gets the
    /// extent of all files.
    fn create_outline(&self, survey: &DatasetSurvey) -> FileOutline {
        let find_survey = |key: &ContigKey| survey.contigs.get(key).map(|contig| &contig.survey);
        let list_surveys = || self.contigs.iter().map(|contig| find_survey(&contig.key));
        let convert_contig = |ContigRecords { key, record_count, clusters, .. }: &ContigRecords| {
            let clusters = if clusters.is_empty() { vec![find_survey(key)?.get_extent()?] } else { clusters.clone() };
            let positions = clusters.first()?.enclose(*clusters.last()?);
            let mut distribution = RecordDistribution { record_count: *record_count, positions, clusters };
            distribution.simplify_clusters();
            Some((key.clone(), distribution))
        };
        let covers_small = self.profile.content.covers_small;
        let (mixed_distributions, distributions) =
            self.contigs.iter().filter_map(convert_contig).partition(|(key, _)| {
                covers_small && find_survey(key).is_some_and(|survey| survey.kinds.has_only_structural_calls())
            });
        FileOutline {
            people: self.iter_people().collect(),
            content: self.profile.content,
            is_empty: self.contigs.is_empty() && self.ignored_contigs.is_empty(),
            targets: self.profile.targets,
            caller: Default::default(),
            shows_structural_caller: list_surveys()
                .any(|survey| survey.is_none_or(|survey| survey.kinds.shows_structural_caller())),
            has_snvs: list_surveys().any(|survey| survey.is_none_or(|survey| survey.snv_extent.is_some())),
            classification: Default::default(),
            mixed_distributions,
            distributions,
        }
    }
}

/// Decodes the update state of a summary with `number_count` person numbers.
pub fn decode_version_3_files(state: &[u8], number_count: u32) -> Result<Vec<Version3File>> {
    decode_files(state, number_count, None)
}

/// With `only_key`, the result takes less memory, and gives the right gaps only on that contig.
fn decode_files(state: &[u8], number_count: u32, only_key: Option<&ContigKey>) -> Result<Vec<Version3File>> {
    let decode_groups = || {
        let mut files = Vec::new();
        for group in codec::decode::<Vec<&[u8]>>(state.strip_prefix(&[STATE_VERSION])?).ok()? {
            let mut content = Vec::new();
            DeflateDecoder::new(group).take(MAX_GROUP_SIZE).read_to_end(&mut content).ok()?;
            let mut input = content.as_slice();
            while !input.is_empty() {
                let mut file: Version3File;
                (file, input) = codec::split_prefix(input).ok()?;
                only_key.into_iter().for_each(|key| file.join_other_clusters(key));
                files.push(file.is_valid(number_count).then_some(file)?);
            }
        }
        Some(files)
    };
    decode_groups().ok_or_else(|| describe_invalid_summary("its list of files is malformed"))
}

/// What the update state and the description of a dataset's summary show about its files.
pub(super) struct Version3State {
    pub files: Vec<Version3File>,
    pub excluded_people: SampleSet,
    survey: DatasetSurvey,
    has_other_assembly: bool,
    /// Those of X and of the contigs of `survey`.
    pub reference_lengths: BTreeMap<ContigKey, u64>,
}

impl Version3State {
    /// Returns `None` for the summary of one file. See [`decode_files`] for `only_key`.
    pub fn decode(
        summary: &PagedSummary,
        metadata: &[u8],
        only_key: Option<&ContigKey>,
        get_length: impl Fn(&ContigKey) -> Option<u64>,
    ) -> Result<Option<Self>> {
        let offset = summary.get_metadata_range().start;
        let get_page = |location: &PageLocation| {
            let page = metadata.get((location.range.start - offset) as usize..(location.range.end - offset) as usize);
            location.verify(page.unwrap_or_default()).map(|()| page.unwrap_or_default())
        };
        let SummaryDescription::Dataset(DatasetDescription { survey, excluded_people, .. }) =
            SummaryDescription::decode(get_page(&summary.description)?)?
        else {
            return Ok(None);
        };
        let keys = survey.contigs.keys().cloned().chain([ContigKey::new("X")]);
        Ok(Some(Self {
            files: decode_files(get_page(&summary.update_state)?, summary.number_count, only_key)?,
            excluded_people: excluded_people.into_iter().filter(|&person| person < summary.number_count).collect(),
            has_other_assembly: check_nuclear_contigs(survey.contigs.values()).is_err(),
            reference_lengths: keys.filter_map(|key| get_length(&key).map(|length| (key, length))).collect(),
            survey,
        }))
    }

    /// Returns the indexes of the files that can have gaps on contig `key`, and whose clusters are not stored.
    pub fn iter_files_without_clusters(&self, key: &ContigKey) -> impl Iterator<Item = usize> {
        (0..self.files.len()).filter(move |&index| {
            let file = &self.files[index];
            let is_included = |person: PersonNumber| !self.excluded_people.contains(person.0);
            file.get_records(key).iter().any(|contig| contig.clusters.is_empty())
                && (file.column_count == 0
                    || !file.profile.content.has_reference_blocks && file.iter_people().any(is_included))
        })
    }

    /// Returns the indexes of the files of small variants that have records on contig `key`, no targets, no reference
    /// blocks, and the same people, unless all of those are excluded.
    pub fn list_small_file_groups(&self, key: &ContigKey) -> Vec<Vec<usize>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (index, file) in self.files.iter().enumerate() {
            let content = file.profile.content;
            if content.covers_small
                && !content.has_reference_blocks
                && !file.has_targets()
                && file.count_records(key) > 0
            {
                let people = BTreeSet::from_iter(file.iter_people().map(|person| person.0));
                if people.is_empty() || !people.iter().all(|&person| self.excluded_people.contains(person)) {
                    groups.entry(people).or_default().push(index);
                }
            }
        }
        groups.into_values().collect()
    }

    /// Returns whether the files at `indexes` have enough records on contig `key` for gaps, and two of them can overlap.
    pub fn can_be_split(&self, indexes: &[usize], key: &ContigKey) -> bool {
        let files = indexes.iter().map(|&index| &self.files[index]);
        let get_extent =
            |file: &Version3File| file.iter_clusters(key).reduce(Interval::enclose).unwrap_or(Interval::WHOLE_CONTIG);
        let mut extents = Vec::from_iter(files.clone().map(get_extent));
        extents.sort_by_key(|extent| extent.start);
        files.map(|file| file.count_records(key)).sum::<u64>() >= MIN_GAP_RECORD_COUNT
            && extents.windows(2).any(|pair| pair[1].start + MIN_GAP_LENGTH <= pair[0].end)
    }

    /// `correct_outline` receives each file's index.
    pub fn resolve_coverage(&self, correct_outline: impl Fn(usize, &mut FileOutline)) -> ResolvedCoverage {
        let mut resolver = CoverageResolver::for_summary();
        for (index, file) in self.files.iter().enumerate() {
            let mut outline = file.create_outline(&self.survey);
            correct_outline(index, &mut outline);
            resolver.add_file(index, outline, |person| self.excluded_people.contains(person));
        }
        // The summary can have had a reference although its assembly has none.
        let assemblies = match self.reference_lengths.get(&ContigKey::new("X")) {
            Some(&length) => Vec::from_iter(HumanAssembly::from_x_length(length)),
            None => vec![HumanAssembly::Grch37, HumanAssembly::Grch38],
        };
        resolver.resolve_coverage(&assemblies, |key| self.reference_lengths.get(key).copied())
    }

    /// Replaces the gaps and the Files page of `contig`, which has `key`.
    pub fn apply_coverage(&self, coverage: &ResolvedCoverage, key: &ContigKey, contig: &mut PagedContig) {
        self.replace_gaps(coverage, Some(key), Arc::make_mut(&mut contig.strata));
        let files = self.files.iter().enumerate().filter(|(_, file)| file.has_records(key)).map(|(index, file)| {
            let profile = FileProfile { has_records: true, ..file.profile };
            (index, ContigFile { profile, column_count: file.column_count, numbering: file.numbering.clone() })
        });
        contig.files_page = encode_files_page(key, coverage, files).map(FilesPage::Derived);
    }

    /// `key` is `None` for a contig on which no file has a record.
    fn replace_gaps(&self, coverage: &ResolvedCoverage, key: Option<&ContigKey>, strata: &mut Strata) {
        let is_contradicted = self.has_other_assembly
            || key.and_then(|key| self.survey.contigs.get(key)).is_some_and(|contig| !contig.fits_reference());
        let mut builder = StrataBuilder::default();
        for (index, file) in self.files.iter().enumerate() {
            let profile = FileProfile { has_records: key.is_some_and(|key| file.has_records(key)), ..file.profile };
            // Version 3 takes every empty file for one of small variants without reference blocks.
            let gaps = match is_contradicted
                || coverage
                    .contents
                    .get(&index)
                    .is_some_and(|content| !content.covers_small || content.has_reference_blocks)
            {
                true => &FileGaps::for_whole_contig(),
                false => coverage.get_gaps(index, key),
            };
            match file.column_count {
                0 => builder.add_sites_only_file_with_gaps(profile, gaps),
                _ => builder.add_people_with_gaps(profile, gaps, file.iter_people()),
            }
        }
        (strata.gaps, strata.refinement) = Default::default();
        strata.has_calls_without_reads = true;
        strata.add_gaps(&builder.finish(&self.excluded_people));
    }
}

impl PagedSummary {
    /// Returns the range of the update state and the description.
    pub fn get_metadata_range(&self) -> Range<u64> {
        let (state, description) = (&self.update_state.range, &self.description.range);
        state.start.min(description.start)..state.end.max(description.end)
    }

    /// Sets [`DatasetDescription::version_3_record_counts`] and [`DatasetDescription::version_3_file_counts`].
    /// `metadata` holds [`Self::get_metadata_range`].
    pub fn count_version_3_records(&self, metadata: &[u8], description: &mut DatasetDescription) -> Result<()> {
        let Some(state) = Version3State::decode(self, metadata, None, |_| None)? else { return Ok(()) };
        let faults = state.resolve_coverage(|_, _| {}).collect_faults(&Default::default(), &self.targets);
        // By person, the records in files without targets, and whether a file has targets or a fault.
        let mut totals = vec![(0u64, false, false); self.number_count as usize + 1];
        description.version_3_file_counts = vec![(0, 0); totals.len()];
        for (index, file) in state.files.iter().enumerate() {
            let record_count: u64 = file.contigs.iter().map(|contig| contig.record_count).sum();
            let people = file.iter_people().map(|person| person.0);
            for person in people.chain((file.column_count == 0).then_some(self.number_count)) {
                let (total_count, has_targets, has_fault) = &mut totals[person as usize];
                if !file.has_targets() {
                    let (file_count, column_count) = &mut description.version_3_file_counts[person as usize];
                    *file_count += 1;
                    *column_count += u64::from(file.column_count);
                    *total_count += record_count;
                }
                *has_targets |= file.has_targets();
                *has_fault |= faults.contains_key(&index);
            }
        }
        let convert_total = |total| match total {
            (_, _, true) => 0,
            (0, true, _) => u32::MAX,
            (record_count, ..) => u32::try_from(record_count).unwrap_or(u32::MAX),
        };
        description.version_3_record_counts = totals.into_iter().map(convert_total).collect();
        Ok(())
    }

    /// Adds the gaps of each file to the strata: see [`Strata::add_gaps`].
    ///
    /// `metadata` holds [`Self::get_metadata_range`], and `get_length` returns the length of a contig of the reference.
    pub fn derive_version_3_coverage(
        &mut self,
        metadata: &[u8],
        get_length: impl Fn(&ContigKey) -> Option<u64>,
    ) -> Result<()> {
        let Some(state) = Version3State::decode(self, metadata, None, get_length)? else { return Ok(()) };
        let coverage = state.resolve_coverage(|_, _| {});
        for (key, contig) in &mut self.contigs {
            state.apply_coverage(&coverage, key, contig);
            contig.needs_cluster_scan =
                state.iter_files_without_clusters(key).any(|index| !state.files[index].has_targets())
                    && state.files.iter().map(|file| file.count_records(key)).sum::<u64>() >= MIN_GAP_RECORD_COUNT
                    || state.list_small_file_groups(key).iter().any(|indexes| state.can_be_split(indexes, key));
        }
        state.replace_gaps(&coverage, None, Arc::make_mut(&mut self.other_strata));
        Ok(())
    }
}
