//! Datasets as lists of variants with dosages, and the answers that a worker gives from them.

use std::collections::BTreeMap;

use fedvar_evaluate::{
    BlockBuilder, BlockOptions, Call, ContigCoverage, Declarations, Detail, Evaluator, FileProfile, Genotype,
    PersonNumber, RowKey, SitesOnlyEvidence, Strata, VariantCounts,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::dataset::{Dataset, DatasetContig};
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::task::{Operation, Selection, Task, TaskOutput};

#[derive(Clone, Debug)]
pub struct Record {
    pub contig: &'static str,
    pub variant: Variant,
    /// The diploid dosage of each sample, or `None` for a record without genotypes.
    pub dosages: Option<Vec<u8>>,
    /// The record's POS minus the variant's position.
    pub left_shift: u64,
}

impl Record {
    /// `text` is `CONTIG:POS:REF:ALT`, and `dosages` has one digit for each sample or is `-`.
    pub fn parse(text: &'static str, dosages: &str) -> Self {
        let [contig, position, reference, alternate] = text.split(':').collect::<Vec<_>>().try_into().unwrap();
        let position: u64 = position.parse().unwrap();
        let end = position + reference.len() as u64 - 1;
        Self {
            contig,
            variant: Variant { position, reference: reference.into(), alternate: alternate.into(), end },
            dosages: (dosages != "-").then(|| dosages.bytes().map(|digit| digit - b'0').collect()),
            left_shift: 0,
        }
    }

    pub fn with_end(mut self, end: u64) -> Self {
        self.variant.end = end;
        self
    }

    pub fn list_carriers(&self) -> impl Iterator<Item = u32> {
        (0..).zip(self.dosages.iter().flatten()).filter(|(_, dosage)| **dosage > 0).map(|(number, _)| number)
    }

    pub fn compute_counts(&self) -> VariantCounts {
        let dosages = self.dosages.as_deref().unwrap_or_default();
        VariantCounts {
            carrier_count: self.list_carriers().count() as i32,
            allele_count: dosages.iter().map(|&dosage| i32::from(dosage)).sum(),
            homozygous_count: dosages.iter().filter(|&&dosage| dosage == 2).count() as i32,
            called_sample_count: dosages.len() as i32,
            allele_number: 2 * dosages.len() as i32,
            uncounted_evidence_count: self.dosages.is_none().into(),
            ..VariantCounts::default()
        }
    }
}

#[derive(Clone, Debug)]
pub struct ModelDataset {
    pub dataset: Dataset,
    /// Sorted by variant and distinct.
    pub records: Vec<Record>,
    /// As at a worker of version 0.2, a task with `early_positions` then lists earlier rows only at those.
    pub has_reference_blocks: bool,
}

impl ModelDataset {
    pub fn new(id: &str, site: &str, mut records: Vec<Record>) -> Self {
        records.sort_by(|left, right| (left.contig, &left.variant).cmp(&(right.contig, &right.variant)));
        records.dedup_by(|left, right| (left.contig, &left.variant) == (right.contig, &right.variant));
        let mut contigs = BTreeMap::new();
        for records in records.chunk_by(|left, right| left.contig == right.contig) {
            let start = records.iter().map(|record| record.variant.position + record.left_shift).min().unwrap();
            let end = records.iter().map(|record| record.variant.end + record.left_shift).max().unwrap();
            let contig = DatasetContig {
                name: records[0].contig.into(),
                extent: Interval::new(start, end),
                compressed_size: 1000 * records.len() as u64,
                point_read_size: 1000,
                shard_shift: 10,
                right_margin: 1000,
                is_summarized: false,
                gaps: Vec::new(),
                point_read_count: 0,
                is_targets_only: false,
            };
            contigs.insert(ContigKey::new(records[0].contig), contig);
        }
        let sample_count = records.iter().filter_map(|record| Some(record.dosages.as_ref()?.len() as u32)).max();
        let dataset = Dataset {
            is_verified: true,
            evidence_version: EvidenceVersion::CURRENT,
            id: id.into(),
            site: site.into(),
            assembly: "GRCh38".into(),
            sample_count: sample_count.unwrap_or(0),
            contigs,
            ..Dataset::default()
        };
        Self { dataset, records, has_reference_blocks: false }
    }

    pub fn run_task(&self, task: &Task) -> TaskOutput {
        let mut records: Vec<_> =
            self.records.iter().filter(|record| ContigKey::new(record.contig) == task.contig).collect();
        let mut max_left_shift = 0;
        if let Some(selection) = task.operation.get_selection() {
            records.retain(|Record { variant, left_shift, .. }| {
                let span = Interval::new(variant.position + left_shift, variant.end + left_shift);
                span.overlaps(selection.interval.extend_right(task.right_margin))
            });
            max_left_shift = records.iter().map(|record| record.left_shift).max().unwrap_or(0);
        }
        let mut profile = FileProfile::COHORT;
        profile.content.has_reference_blocks = self.has_reference_blocks;
        let (strata, options) =
            (&Strata::from_file(profile, self.dataset.sample_count), BlockOptions::undivided(Detail::Calls));
        let spans = Default::default();
        // As at a worker, the baseline of rows lacks the earlier positions that the task does not name.
        let start = match task.operation {
            fedvar_evaluate::Operation::Rows(selection) if self.has_reference_blocks => {
                task.early_positions.iter().copied().fold(selection.interval.start, u64::min)
            }
            _ => 0,
        };
        let mut builder = BlockBuilder::new(strata, Interval { start, ..Interval::WHOLE_CONTIG }, &spans, &[options]);
        for record in records.into_iter().filter(|record| record.variant.end >= start) {
            for (person, &dosage) in (0..).zip(record.dosages.iter().flatten()) {
                builder.add_call(PersonNumber(person), Call::new(Genotype::new(dosage, dosage == 2, 2), true));
            }
            builder.add_sites_only_evidence(SitesOnlyEvidence::new(record.dosages.is_none(), true));
            builder.end_row(RowKey::new(&record.variant, Default::default()));
        }
        let declarations = Declarations {
            call_sets: &[],
            has_only_carriers: false,
            is_mitochondrial: false,
            targets: self
                .dataset
                .targets
                .as_ref()
                .map(|targets| targets.get(&task.contig).map_or(&[][..], Vec::as_slice)),
            variant_types: self.dataset.variant_types.as_deref().map(TypeSet::from_declared_types),
            gaps: &[],
        };
        let coverage = ContigCoverage::new(strata, declarations, |_| &[]);
        let evaluator = Evaluator {
            contig: &task.contig,
            sequence: None,
            strata,
            coverage: &coverage,
            groups: None,
            options: &task.options,
        };
        let blocks = builder.finish();
        let evaluate =
            |operation: &Operation| evaluator.evaluate(operation, &blocks[0]).expect("the block has all calls");
        let mut answer = evaluate(&task.operation);
        if let (Operation::Rows(selection), [first, others @ ..], true) =
            (&task.operation, &*task.early_positions, self.has_reference_blocks)
        {
            let list_rows = |interval| evaluate(&Operation::Rows(Selection::starting_in(interval)));
            answer = list_rows(Interval::new(*first, *first));
            others.iter().for_each(|&position| answer.append(list_rows(Interval::new(position, position))));
            answer.append(list_rows(selection.interval));
        }
        evaluator.finish_answer(&task.operation, &task.coverage_intervals, &mut answer);
        TaskOutput {
            answer,
            group_values: Vec::new(),
            max_left_shift,
            has_read_site: true,
            data_age_ms: 0,
            combined_people: Vec::new(),
            unknown_value_indexes: Vec::new(),
        }
    }
}
