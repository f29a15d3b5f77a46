//! Refuses files whose people would count as reference where they were not sequenced.

use std::collections::HashMap;

use fedvar_formats::description::DatasetDescription;
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::coverage::RecordKinds;
use fedvar_genome::interval::merge_intervals;
use fedvar_protocol::coverage_check::{CoverageFindings, DensityCounter, DensityFault, PositionSamples, shows_density};
use fedvar_protocol::dataset::Targets;
use fedvar_protocol::file_coverage::ResolvedCoverage;
use fedvar_protocol::survey::SurveyedContig;
use fedvar_reference::{Annotation, Feature};

use super::draft::DatasetDraft;
use super::validation::reject_dataset;
use crate::error::ApiResult;

const MIN_EXOME_RECORD_COUNT: u64 = 1000;
const MAX_EXON_DISTANCE: u64 = 100;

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

impl DatasetDraft {
    /// `coverage` is that of the draft's files.
    pub fn check_file_coverage(&self, coverage: &ResolvedCoverage) -> Result<(), String> {
        let files = self.files.files.iter().zip(&self.record.measurements);
        let (mut samples, mut exome_index) = (HashMap::<_, PositionSamples>::new(), None);
        let mut untargeted_contigs = Vec::new();
        for (index, (entry, file)) in files.enumerate() {
            let Some(survey) = file.as_ref().filter(|file| file.is_verified).map(|file| &file.survey) else { continue };
            let samples = samples.entry(entry.targets).or_default();
            survey.contigs.iter().for_each(|contig| samples.add_sample(&contig.key, &contig.survey.sample));
            if entry.targets.is_none() && survey.contigs.iter().any(has_plain_small_records) {
                exome_index.get_or_insert(index);
                untargeted_contigs.extend(&survey.contigs);
            }
        }
        let mut findings = coverage.collect_findings(&samples, &self.files.targets, |index| index);
        findings.add_partial_file(exome_index.zip(self.coverage_checker.find_exome(untargeted_contigs.into_iter())));
        let describe_file = |index: usize| format!("file {:?}", self.files.files[index].data.path);
        self.check_findings(&findings, &samples.remove(&None).unwrap_or_default(), describe_file)
    }

    pub fn check_summary_coverage(&self, description: &DatasetDescription) -> Result<(), String> {
        let (contigs, mut samples) = (description.survey.contigs.values(), PositionSamples::default());
        contigs.clone().for_each(|contig| samples.add_sample(&contig.key, &contig.survey.sample));
        let exome_fault = self.coverage_checker.find_exome(contigs.clone());
        if let Some(mut findings) = description.coverage_findings.clone() {
            let dataset_index = description.file_hashes.len();
            findings.add_partial_file(exome_fault.map(|fault| (dataset_index, fault)));
            let describe_file = |index: usize| match index < dataset_index {
                true => format!("file {} of the summary's manifest", index + 1),
                false => "the dataset".into(),
            };
            return self.check_findings(&findings, &samples, describe_file);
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
        self.check_findings(&findings, &samples, |_| "the dataset".into())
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

    /// Fails with `coverage_fault`, unless `whole_genome` is or was declared for the files, or somebody is withdrawn.
    pub fn check_coverage_fault(&mut self) -> ApiResult<()> {
        let Some(fault) = self.coverage_fault.take() else { return Ok(()) };
        let digest = Some(self.record.hash_with_key(b"coverage fault"));
        let was_declared = self.previous_record.as_ref().is_some_and(|record| record.coverage_fault_digest == digest);
        self.record.coverage_fault_digest = digest.filter(|_| self.coverage_checker.is_whole_genome || was_declared);
        if self.coverage_checker.is_whole_genome || self.keeps_previous_coverage(was_declared) {
            Ok(())
        } else {
            Err(reject_dataset(fault))
        }
    }

    /// Returns whether the active dataset has each file of the draft, with the same targets and assembly, and either
    /// `whole_genome` `was_declared` for it or the draft withdraws somebody.
    fn keeps_previous_coverage(&self, was_declared: bool) -> bool {
        let Some((dataset, files)) = &self.previous else { return false };
        let changes = &self.dataset.changes;
        if changes.added_file_count > 0
            || (&dataset.assembly, &dataset.targets) != (&self.dataset.assembly, &self.dataset.targets)
        {
            return false;
        }
        // A withdrawal can rewrite a multi-sample file or the summary.
        let is_withdrawal = self.dataset.count_people() < dataset.count_people();
        if !is_withdrawal && !was_declared {
            return false;
        }
        if let Some(summary) = &self.files.summary {
            // The catalog lacks the own targets of a summary's files.
            return is_withdrawal
                || files.summary.as_ref().is_some_and(|previous| previous.object == summary.object)
                || self.sources.adds_no_file;
        }
        let previous_files: HashMap<_, _> = files.files.iter().map(|file| (&file.data.path, file)).collect();
        self.files.files.iter().all(|file| {
            previous_files.get(&file.data.path).is_some_and(|previous| {
                previous.targets == file.targets && (is_withdrawal || previous.data == file.data)
            })
        })
    }
}
