//! Refuses files whose people would count as reference where they were not sequenced.

use std::collections::{HashMap, HashSet};

use fedvar_coverage::density::{CoverageFindings, DensityCounter, DensityFault, PositionSamples, shows_density};
use fedvar_coverage::file_gaps::ResolvedCoverage;
use fedvar_coverage::survey::SurveyedContig;
use fedvar_formats::description::{DatasetDescription, FaultyFile, mark_targeted_identity};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::coverage::RecordKinds;
use fedvar_genome::interval::merge_intervals;
use fedvar_protocol::dataset::Targets;
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::inspection::NameHash;
use fedvar_reference::{Annotation, Feature};
use itertools::Itertools;

use super::draft::DatasetDraft;
use super::record::RegistrationRecord;
use super::validation::reject_dataset;
use crate::error::ApiResult;

const MIN_EXOME_RECORD_COUNT: u64 = 1000;
const MAX_EXON_DISTANCE: u64 = 100;
/// The constants of [`RegistrationRecord::coverage_fault_digest`].
const DECLARED_FAULT: &[u8] = b"coverage fault";
const INHERITED_FAULT: &[u8] = b"inherited coverage fault";

/// Why the files seem not to cover what the dataset declares.
pub struct CoverageFault {
    message: String,
    /// The fault of the files that the active dataset lacks, or has with other content or targets.
    new_files_message: Option<String>,
    /// The other files are known only by their paths, so each can have replaced a genome.
    has_unknown_history: bool,
}

pub struct CoverageChecker {
    /// Empty if the assembly has no annotation.
    exonic_loci: Targets,
    is_whole_genome: bool,
}

impl CoverageChecker {
    pub fn new(annotation: Option<&Annotation>, is_whole_genome: bool) -> Self {
        let mut loci = Targets::new();
        for gene in annotation.into_iter().flat_map(Annotation::list_loci) {
            let exons = gene.get_intervals(Feature::Exon).iter();
            let intervals = exons.map(|exon| exon.extend_left(MAX_EXON_DISTANCE).extend_right(MAX_EXON_DISTANCE));
            loci.entry(gene.contig.clone()).or_default().extend(intervals);
        }
        let exonic_loci = loci.into_iter().map(|(key, intervals)| (key, merge_intervals(intervals))).collect();
        Self { exonic_loci, is_whole_genome }
    }

    /// Returns a fault if over half of the records of `contigs` are near an exon.
    fn find_exome<'a>(&self, contigs: impl Iterator<Item = &'a SurveyedContig>) -> Option<DensityFault> {
        let (mut record_count, mut exonic_count) = (0, 0);
        for contig in contigs.filter(|contig| has_plain_small_records(contig)) {
            let counts =
                contig.survey.sample.estimate_counts(self.exonic_loci.get(&contig.key).map_or(&[], Vec::as_slice));
            (record_count, exonic_count) = (record_count + counts.0, exonic_count + counts.1);
        }
        (record_count >= MIN_EXOME_RECORD_COUNT && 2 * exonic_count > record_count).then_some(DensityFault::Clustered)
    }
}

fn has_plain_small_records(contig: &SurveyedContig) -> bool {
    contig.survey.kinds.contains(RecordKinds::SMALL) && !contig.survey.kinds.contains(RecordKinds::REFERENCE_BLOCK)
}

fn describe_manifest_file(index: usize) -> String {
    format!("file {} of the summary's manifest", index + 1)
}

impl DatasetDraft {
    /// `coverage` is that of the draft's files.
    pub fn find_file_coverage_fault(&self, coverage: &ResolvedCoverage) -> Option<CoverageFault> {
        let message = self.check_file_coverage(coverage, |_| true).err()?;
        let previous_files = self.previous.iter().flat_map(|(_, files)| &files.files);
        let previous_files: HashMap<_, _> = previous_files.map(|file| (&file.data.path, file)).collect();
        let had_fault = self.can_have_previous_fault();
        let affected_paths = if had_fault { HashSet::new() } else { self.collect_affected_paths() };
        let is_new = |index: usize| {
            let file = &self.files.files[index];
            !previous_files.get(&file.data.path).is_some_and(|previous| {
                // A withdrawal can drop a column of a multi-sample file.
                let is_rewritten = had_fault && (1..previous.sample_count).contains(&file.sample_count);
                previous.targets == file.targets
                    && (previous.data == file.data || is_rewritten)
                    && !affected_paths.contains(&file.data.path)
            })
        };
        Some(CoverageFault {
            message,
            new_files_message: self.check_file_coverage(coverage, is_new).err(),
            has_unknown_history: false,
        })
    }

    /// Returns the active dataset's paths whose people lose a file, or its content or targets. A fault is that of all their files.
    fn collect_affected_paths(&self) -> HashSet<&String> {
        let Some((_, previous)) = &self.previous else { return HashSet::new() };
        let kept_files: HashSet<_> = self.files.files.iter().map(|file| (&file.data, file.targets)).collect();
        let iter_people = |file: &FileEntry| {
            let (numbering, column_count) = (
                previous.sample_numberings.get(&file.sample_list_digest).filter(|_| file.has_people()),
                file.sample_count,
            );
            numbering
                .into_iter()
                .flat_map(move |numbering| (0..column_count).map(|column| numbering.get_person(column).0))
        };
        let lost_files = previous.files.iter().filter(|file| !kept_files.contains(&(&file.data, file.targets)));
        let people: HashSet<_> = lost_files.unique_by(|file| file.sample_list_digest).flat_map(iter_people).collect();
        let affected_files =
            previous.files.iter().filter(|file| iter_people(file).all(|person| people.contains(&person)));
        affected_files.filter(|file| file.has_people()).map(|file| &file.data.path).collect()
    }

    /// `is_checked` selects files by index.
    fn check_file_coverage(
        &self,
        coverage: &ResolvedCoverage,
        is_checked: impl Fn(usize) -> bool,
    ) -> Result<(), String> {
        let is_checked = |index: usize| is_checked(index) && !self.is_listed(self.files.files[index].call_set);
        let files = self.files.files.iter().zip(&self.record.measurements);
        let (mut samples, mut exome_index) = (HashMap::<_, PositionSamples>::new(), None);
        let mut untargeted_contigs = Vec::new();
        for (index, (entry, file)) in files.enumerate().filter(|&(index, _)| is_checked(index)) {
            let Some(survey) = file.as_ref().filter(|file| file.is_verified).map(|file| &file.survey) else { continue };
            let samples = samples.entry(entry.targets).or_default();
            survey.contigs.iter().for_each(|contig| samples.add_sample(&contig.key, &contig.survey.sample));
            if entry.targets.is_none() && survey.contigs.iter().any(has_plain_small_records) {
                exome_index.get_or_insert(index);
                untargeted_contigs.extend(&survey.contigs);
            }
        }
        let faults = coverage.collect_faults(&samples, &self.files.targets);
        let mut findings: CoverageFindings = faults.into_iter().filter(|&(index, _)| is_checked(index)).collect();
        findings.add_partial_file(exome_index.zip(self.coverage_checker.find_exome(untargeted_contigs.into_iter())));
        let describe_file = |index: usize| format!("file {:?}", self.files.files[index].data.path);
        self.check_findings(&findings, &samples.remove(&None).unwrap_or_default(), describe_file)
    }

    pub fn find_summary_coverage_fault(&self, description: &DatasetDescription) -> Option<CoverageFault> {
        let mut samples = PositionSamples::default();
        description.survey.contigs.values().for_each(|contig| samples.add_sample(&contig.key, &contig.survey.sample));
        let message = self.check_summary_coverage(description, &samples).err()?;
        let Some(record) = &self.previous_record else {
            return Some(CoverageFault {
                new_files_message: Some(message.clone()),
                message,
                has_unknown_history: false,
            });
        };
        let paths: HashSet<_> = record.paths.iter().collect();
        let is_known_path = |hash: &NameHash| paths.contains(&record.create_pseudonym(hash));
        let Some(faulty_files) = &description.faulty_files else {
            let has_new_file = !description.file_hashes.iter().all(is_known_path);
            return Some(CoverageFault {
                new_files_message: has_new_file.then(|| message.clone()),
                message,
                has_unknown_history: false,
            });
        };
        let identities: Option<HashSet<_>> = record.file_identities.as_ref().map(|list| list.iter().collect());
        let is_known_identity =
            |hash: &NameHash| identities.as_ref().map(|list| list.contains(&record.create_pseudonym(hash)));
        // A withdrawal can drop columns of a multi-sample file.
        let max_dropped_count = match self.withdraws_somebody() {
            true => description.people.len() as u32,
            false => 0,
        };
        let is_rewritten = |path: &NameHash, column_count: u32| {
            let mut previous_counts = (1..=max_dropped_count).map(|count| column_count.saturating_add(count));
            let has_count =
                |count| identities.as_ref().is_some_and(|list| list.contains(&record.identify_columns(path, count)));
            column_count > 0 && previous_counts.any(has_count)
        };
        let is_new = |file: &&FaultyFile| {
            let FaultyFile { manifest_index, identity, column_count, faults, .. } = file;
            let had_targets = is_known_identity(&mark_targeted_identity(*identity)) == Some(true);
            let is_unchanged = match faults.is_mistargeted {
                true => had_targets && self.can_have_previous_fault(),
                // A known file that had no fault gets one if its people lose another file.
                false => is_known_identity(identity).is_none_or(|is_known| is_known && self.can_have_previous_fault()),
            };
            let has_lost_targets = had_targets && !faults.is_mistargeted;
            let known_path = description.file_hashes.get(*manifest_index).filter(|path| is_known_path(path));
            has_lost_targets || !known_path.is_some_and(|path| is_unchanged || is_rewritten(path, *column_count))
        };
        // `is_rewritten` costs a hash for each person if it fails, so each search ends at its first new fault.
        let find_fault = |kind: usize| {
            let has_kind = |FaultyFile { faults, .. }: &&FaultyFile| {
                faults.density_faults.get(kind).map_or(faults.is_mistargeted, Option::is_some)
            };
            self.iter_remaining_faults(faulty_files).filter(has_kind).find(is_new)
        };
        let findings = (0..3).filter_map(find_fault).map(|file| (file.manifest_index, file.faults)).collect();
        let new_files_message = self.check_findings(&findings, &samples, describe_manifest_file).err();
        let lacks_predecessor = identities.is_none();
        let has_unknown_history = self
            .previous
            .as_ref()
            .is_some_and(|(dataset, files)| files.summary.is_some() && (lacks_predecessor || !dataset.is_verified));
        Some(CoverageFault { message, new_files_message, has_unknown_history })
    }

    /// Leaves out the `files` that have the people of a whole genome after the sheet's withdrawals.
    fn iter_remaining_faults<'a>(&self, files: &'a [FaultyFile]) -> impl Iterator<Item = &'a FaultyFile> {
        files.iter().filter(|file| !self.is_listed(file.call_set)).filter(|file| {
            let is_withdrawn = |person| self.files.withdrawn.binary_search(person).is_ok();
            !file.differing_people.as_ref().is_some_and(|people| people.iter().all(is_withdrawn))
        })
    }

    fn check_summary_coverage(
        &self,
        description: &DatasetDescription,
        samples: &PositionSamples,
    ) -> Result<(), String> {
        let contigs = description.survey.contigs.values();
        let exome_fault =
            self.coverage_checker.find_exome(contigs.clone()).filter(|_| !self.has_only_listed_call_sets());
        if let Some(mut findings) = description.coverage_findings.clone() {
            if let Some(files) = &description.faulty_files {
                findings = self.iter_remaining_faults(files).map(|file| (file.manifest_index, file.faults)).collect();
            }
            let dataset_index = description.file_hashes.len();
            findings.add_partial_file(exome_fault.map(|fault| (dataset_index, fault)));
            let describe_file = |index: usize| match index < dataset_index {
                true => describe_manifest_file(index),
                false => "the dataset".into(),
            };
            return self.check_findings(&findings, samples, describe_file);
        }
        // The files of an earlier summary are known only together. Those with their own targets are in no sample.
        let has_sample = |contig: &&SurveyedContig| contig.survey.sample.iter_positions(0).next().is_some();
        let contigs = contigs.filter(has_sample).filter(|contig| has_plain_small_records(contig));
        let (mut counter, mut findings) = (DensityCounter::default(), CoverageFindings::default());
        for SurveyedContig { key, survey, .. } in contigs.clone().filter(|contig| shows_density(&contig.key)) {
            let base_count = self.assembly.get_expected_length(key);
            survey.distribution.iter().for_each(|records| counter.add_contig(records, 0, base_count));
        }
        let has_only_indels = contigs.clone().all(|contig| contig.survey.snv_extent.is_none());
        let fault = counter.find_fault(has_only_indels).or(exome_fault);
        findings.add_partial_file(fault.map(|fault| (0, fault)));
        self.check_findings(&findings, samples, |_| "the dataset".into())
    }

    fn check_findings(
        &self,
        findings: &CoverageFindings,
        samples: &PositionSamples,
        describe_file: impl Fn(usize) -> String,
    ) -> Result<(), String> {
        let is_human = HumanAssembly::from_name(&self.assembly.id).is_some();
        findings
            .check_files(is_human, self.dataset.targets.as_ref(), samples, describe_file)
            .map_err(|error| error.to_string())
    }

    /// Fails with `coverage_fault` unless `whole_genome` is set. The files of the active dataset are exempt if
    /// `whole_genome` was set for them, or if somebody is withdrawn. If only the latter exempts files with an unknown
    /// history, the dataset is unverified.
    pub fn check_coverage_fault(&mut self) -> ApiResult<()> {
        let Some(CoverageFault { message, new_files_message, has_unknown_history }) = self.coverage_fault.take() else {
            return Ok(());
        };
        let is_declared = self.coverage_checker.is_whole_genome || self.has_previous_fault(DECLARED_FAULT);
        let constant = if is_declared { DECLARED_FAULT } else { INHERITED_FAULT };
        self.record.coverage_fault_digest = Some(self.record.hash_with_key(constant));
        if self.coverage_checker.is_whole_genome {
            return Ok(());
        }
        let has_same_scope = self.previous.as_ref().is_some_and(|(dataset, _)| {
            dataset.assembly == self.dataset.assembly
                && (dataset.targets == self.dataset.targets
                    || self.dataset.targets.as_ref().is_some_and(Targets::is_empty))
        });
        if !has_same_scope || !(is_declared || self.withdraws_somebody()) {
            return Err(reject_dataset(message));
        }
        self.dataset.is_verified &= is_declared || !has_unknown_history;
        let note = match self.previous.as_ref().and_then(|(dataset, _)| dataset.summary_version_path.as_ref()) {
            _ if !self.withdraws_somebody() => String::new(),
            Some(path) => format!(
                ". Nobody was withdrawn; to withdraw now, register the active version {path:?} as summary_path \
                 (--summary) with the sheet"
            ),
            None => ". Nobody was withdrawn; to withdraw now, register only the active dataset's unchanged files with the sheet".into(),
        };
        new_files_message.map_or(Ok(()), |message| Err(reject_dataset(format!("{message}{note}"))))
    }

    fn has_previous_fault(&self, constant: &[u8]) -> bool {
        let has_digest =
            |record: &RegistrationRecord| record.coverage_fault_digest == Some(record.hash_with_key(constant));
        self.previous_record.as_ref().is_some_and(has_digest)
    }

    /// Returns false if the active dataset has passed the check.
    fn can_have_previous_fault(&self) -> bool {
        self.has_previous_fault(DECLARED_FAULT)
            || self.has_previous_fault(INHERITED_FAULT)
            || self
                .previous
                .as_ref()
                .is_some_and(|(dataset, _)| dataset.evidence_version == EvidenceVersion::BEFORE_0_3)
    }
}
