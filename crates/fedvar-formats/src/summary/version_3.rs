//! Derives the coverage of each file, which a dataset's summary of version 3 lacks, from its update state.

use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use fedvar_evaluate::{FileProfile, PersonNumber, SampleNumbering, SampleSet, Strata, StrataBuilder};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::RecordDistribution;
use fedvar_genome::gaps::FileGaps;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_protocol::codec;
use fedvar_protocol::file_coverage::{CoverageResolver, FileOutline};
use fedvar_protocol::inspection::NameHash;
use fedvar_protocol::survey::{DatasetSurvey, check_nuclear_contigs};
use flate2::read::DeflateDecoder;
use serde::Deserialize;

use super::contig_files::has_known_people;
use super::head::describe_invalid_summary;
use super::{ContigFile, FilesPage, PageLocation, PagedSummary, encode_files_page};
use crate::Result;
use crate::description::SummaryDescription;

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
    profile: FileProfile,
    column_count: u32,
    numbering: SampleNumbering,
    _ungenotyped_people: Vec<NameHash>,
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
        self.contigs.binary_search_by_key(&key, |contig| &contig.key).is_ok()
    }

    fn is_valid(&self, number_count: u32) -> bool {
        let is_bounded = |contig: &ContigRecords| {
            contig.record_count <= u32::MAX.into()
                && contig.clusters.iter().all(|cluster| cluster.start <= cluster.end && cluster.end <= 2 * MAX_POSITION)
        };
        has_known_people(&self.numbering, self.column_count, number_count) && self.contigs.iter().all(is_bounded)
    }

    /// Version 3 has the kinds of records only for all files together, in `survey`.
    fn create_outline(&self, survey: &DatasetSurvey) -> FileOutline {
        let find_survey = |key: &ContigKey| survey.contigs.get(key).map(|contig| &contig.survey);
        let list_surveys = || self.contigs.iter().map(|contig| find_survey(&contig.key));
        let convert_contig = |ContigRecords { key, record_count, clusters, .. }: &ContigRecords| {
            let positions = clusters.first()?.enclose(*clusters.last()?);
            Some((
                key.clone(),
                RecordDistribution { record_count: *record_count, positions, clusters: clusters.clone() },
            ))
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
    let decode_groups = || {
        let mut files = Vec::new();
        for group in codec::decode::<Vec<&[u8]>>(state.strip_prefix(&[STATE_VERSION])?).ok()? {
            let mut content = Vec::new();
            DeflateDecoder::new(group).take(MAX_GROUP_SIZE).read_to_end(&mut content).ok()?;
            let mut input = content.as_slice();
            while !input.is_empty() {
                let file: Version3File;
                (file, input) = codec::split_prefix(input).ok()?;
                files.push(file.is_valid(number_count).then_some(file)?);
            }
        }
        Some(files)
    };
    decode_groups().ok_or_else(|| describe_invalid_summary("its list of files is malformed"))
}

impl PagedSummary {
    /// Returns the range of the update state and the description.
    pub fn get_metadata_range(&self) -> Range<u64> {
        let (state, description) = (&self.update_state.range, &self.description.range);
        state.start.min(description.start)..state.end.max(description.end)
    }

    /// Adds the gaps of each file to the strata: see [`Strata::add_gaps`].
    ///
    /// `metadata` holds [`Self::get_metadata_range`], and `get_length` returns the length of a contig of the reference.
    pub fn derive_version_3_coverage(
        &mut self,
        metadata: &[u8],
        get_length: impl Fn(&ContigKey) -> Option<u64>,
    ) -> Result<()> {
        let offset = self.get_metadata_range().start;
        let get_page = |location: &PageLocation| {
            let page = metadata.get((location.range.start - offset) as usize..(location.range.end - offset) as usize);
            location.verify(page.unwrap_or_default()).map(|()| page.unwrap_or_default())
        };
        let SummaryDescription::Dataset(description) = SummaryDescription::decode(get_page(&self.description)?)? else {
            return Ok(());
        };
        let files = decode_version_3_files(get_page(&self.update_state)?, self.number_count)?;
        let excluded_people: SampleSet =
            description.excluded_people.into_iter().filter(|&person| person < self.number_count).collect();
        let (mut resolver, surveys) = (CoverageResolver::for_summary(), &description.survey.contigs);
        for (index, file) in files.iter().enumerate() {
            resolver
                .add_file(index, file.create_outline(&description.survey), |person| excluded_people.contains(person));
        }
        // The summary can have had a reference although its assembly has none.
        let assemblies = match get_length(&ContigKey::new("X")) {
            Some(length) => Vec::from_iter(HumanAssembly::from_x_length(length)),
            None => vec![HumanAssembly::Grch37, HumanAssembly::Grch38],
        };
        let coverage = resolver.resolve_coverage(&assemblies, get_length);
        let has_other_assembly = check_nuclear_contigs(surveys.values()).is_err();
        let restrict_strata = |key: Option<&ContigKey>, strata: &mut Arc<Strata>| {
            let is_contradicted = has_other_assembly
                || key.and_then(|key| surveys.get(key)).is_some_and(|contig| !contig.fits_reference());
            let mut builder = StrataBuilder::default();
            for (index, file) in files.iter().enumerate() {
                let profile = FileProfile { has_records: key.is_some_and(|key| file.has_records(key)), ..file.profile };
                // Version 3 takes every empty file for one of small variants.
                let gaps = match is_contradicted
                    || coverage.contents.get(&index).is_some_and(|content| !content.covers_small)
                {
                    true => &FileGaps::for_whole_contig(),
                    false => coverage.get_gaps(index, key),
                };
                match file.column_count {
                    0 => builder.add_sites_only_file_with_gaps(profile, gaps),
                    _ => builder.add_people_with_gaps(profile, gaps, file.iter_people()),
                }
            }
            let strata = Arc::make_mut(strata);
            strata.has_calls_without_reads = true;
            strata.add_gaps(&builder.finish(&excluded_people));
        };
        for (key, contig) in &mut self.contigs {
            restrict_strata(Some(key), &mut contig.strata);
            let files = files.iter().enumerate().filter(|(_, file)| file.has_records(key)).map(|(index, file)| {
                let profile = FileProfile { has_records: true, ..file.profile };
                (index, ContigFile { profile, column_count: file.column_count, numbering: file.numbering.clone() })
            });
            contig.files_page = encode_files_page(key, &coverage, files).map(FilesPage::Derived);
        }
        restrict_strata(None, &mut self.other_strata);
        Ok(())
    }
}
