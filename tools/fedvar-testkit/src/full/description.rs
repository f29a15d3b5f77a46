//! What a computed summary tells registration about its sources.

use fedvar_coverage::survey::SurveyedContig;
use fedvar_coverage::{CallSet, CallSetAssignment, FileFacts, Signature};
use fedvar_formats::description::{DatasetDescription, hash_path};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{MIN_STRUCTURAL_CALLER_LENGTH, RecordDistribution, RecordKinds};
use fedvar_genome::interval::Interval;
use fedvar_genome::survey::ContigSurvey;
use fedvar_protocol::Digest;
use fedvar_protocol::inspection::hash_person_name;

use super::template::{TemplateFile, TemplateRecord};
use crate::model::Model;
use crate::model::cohort::Dataset;
use crate::model::pool::PERIOD;

/// Returns the kinds of record that decide the coverage of a file of whole periods.
pub(super) fn classify_records(records: &[TemplateRecord]) -> RecordKinds {
    let mut kinds = RecordKinds::VARIANT;
    kinds.insert(RecordKinds::SMALL);
    kinds.insert(RecordKinds::CALL);
    if records.iter().any(|record| record.is_symbolic || record.span.base_count() > MIN_STRUCTURAL_CALLER_LENGTH) {
        kinds.insert(RecordKinds::STRUCTURAL_CALLER);
        kinds.insert(RecordKinds::COPY_NUMBER_VARIANT);
        kinds.insert(RecordKinds::TYPED_STRUCTURAL_VARIANT);
    }
    kinds
}

pub(super) const CALL_SET_NAME: &str = "cohort";

fn infer_call_sets(records: &[TemplateRecord], file_count: usize, person_count: u32) -> Vec<CallSet> {
    let facts = FileFacts {
        call_set: Some(CALL_SET_NAME),
        assay: None,
        signature: &Signature::default(),
        kinds: classify_records(records),
        record_count: records.len() as u64,
        calls: Some(Default::default()),
        person_count,
        identity: Default::default(),
    };
    CallSetAssignment::infer(&vec![facts; file_count]).expect("the files are one call set").call_sets
}

/// `records` are those of the first period, and `header` is the text of a file's header.
pub(super) fn describe_dataset(
    model: &Model,
    dataset: &Dataset,
    header: &str,
    records: &[TemplateRecord],
    files: &[TemplateFile],
    reference_digest: Digest,
) -> DatasetDescription {
    let sample_names = header.lines().next_back().unwrap_or_default().split('\t').skip(9);
    let mut description = DatasetDescription {
        reference_digest: Some(reference_digest),
        people: sample_names.clone().map(hash_person_name).collect(),
        call_sets: infer_call_sets(records, files.len(), sample_names.count() as u32),
        file_hashes: files.iter().map(|file| hash_path(&file.path)).collect(),
        ..DatasetDescription::default()
    };
    let Some(extent) = records.iter().map(|record| record.span).reduce(Interval::enclose) else { return description };
    for contig in &model.contigs {
        let shift = contig.last_locus_position - PERIOD;
        let distribution = RecordDistribution {
            record_count: records.len() as u64 * contig.last_locus_position / PERIOD,
            positions: Interval::new(extent.start, records[records.len() - 1].span.start + shift),
            clusters: vec![Interval::new(extent.start, extent.end + shift)],
        };
        let survey =
            ContigSurvey { kinds: classify_records(records), distribution: Some(distribution), ..Default::default() };
        let (name, key) = (contig.get_name(dataset.has_contig_prefix).into(), ContigKey::new(&contig.name));
        description.survey.contigs.insert(key.clone(), SurveyedContig { name, key, survey });
    }
    description
}
