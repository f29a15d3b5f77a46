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
use fedvar_protocol::inspection::NameHash;
use fedvar_reference::{Annotation, Feature};

use super::draft::DatasetDraft;
use super::validation::reject_dataset;
use crate::error::ApiResult;

const MIN_EXOME_RECORD_COUNT: u64 = 1000;
const MAX_EXON_DISTANCE: u64 = 100;
/// The constant of [`super::record::RegistrationRecord::coverage_fault_digest`].
const DECLARED_FAULT: &[u8] = b"coverage fault";

/// Why the files seem not to cover what the dataset declares.
pub struct CoverageFault {
    message: String,
    /// The fault of the files that the active dataset lacks, or has with other content or targets.
    new_files_message: Option<String>,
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
        let previous_files: HashSet<_> = previous_files.map(|file| (&file.data, file.targets)).collect();
        let is_new = |index: usize| {
            let file = &self.files.files[index];
            !previous_files.contains(&(&file.data, file.targets))
        };
        Some(CoverageFault { message, new_files_message: self.check_file_coverage(coverage, is_new).err() })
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
        let (Some(record), Some(faulty_files)) = (&self.previous_record, &description.faulty_files) else {
            return Some(CoverageFault { new_files_message: Some(message.clone()), message });
        };
        let identities: HashSet<_> = record.file_identities.iter().flatten().collect();
        let is_known = |identity: NameHash| identities.contains(&record.encode_identity(&identity));
        let is_new = |file: &&FaultyFile| {
            let had_targets = is_known(mark_targeted_identity(file.identity));
            !is_known(file.identity) || had_targets != file.faults.is_mistargeted
        };
        let findings = self.collect_findings(faulty_files.iter().filter(is_new));
        let new_files_message = self.check_findings(&findings, &samples, describe_manifest_file).err();
        Some(CoverageFault { message, new_files_message })
    }

    fn collect_findings<'a>(&self, files: impl Iterator<Item = &'a FaultyFile>) -> CoverageFindings {
        files.filter(|file| !self.is_listed(file.call_set)).map(|file| (file.manifest_index, file.faults)).collect()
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
                findings = self.collect_findings(files.iter());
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

    /// Fails with `coverage_fault` unless `whole_genome` is set, or was set for the same files in the active dataset.
    pub fn check_coverage_fault(&mut self) -> ApiResult<()> {
        let Some(CoverageFault { message, new_files_message }) = self.coverage_fault.take() else { return Ok(()) };
        self.record.coverage_fault_digest = Some(self.record.hash_with_key(DECLARED_FAULT));
        if self.coverage_checker.is_whole_genome {
            return Ok(());
        }
        let previous_digest = self.previous_record.as_ref().and_then(|record| record.coverage_fault_digest);
        let has_same_scope = self.previous.as_ref().is_some_and(|(dataset, _)| {
            (&dataset.assembly, &dataset.targets) == (&self.dataset.assembly, &self.dataset.targets)
        });
        let was_declared = has_same_scope && previous_digest == self.record.coverage_fault_digest;
        let message = if was_declared { new_files_message } else { Some(message) };
        message.map_or(Ok(()), |message| Err(reject_dataset(message)))
    }
}
