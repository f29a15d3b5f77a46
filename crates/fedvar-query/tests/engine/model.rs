//! Datasets as lists of variants with dosages, and the answers that a worker gives from them.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use fedvar_evaluate::rows::RowBatch;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::{Variant, VariantCounts};
use fedvar_protocol::dataset::{Dataset, DatasetContig};
use fedvar_protocol::task::{Lookup, LookupResult, Operation, RegionCounts, Selection, Task, TaskAnswer, TaskOutput};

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
            carrier_count: self.list_carriers().count() as u32,
            allele_count: dosages.iter().map(|&dosage| u32::from(dosage)).sum(),
            homozygous_count: dosages.iter().filter(|&&dosage| dosage == 2).count() as u32,
            called_sample_count: dosages.len() as u32,
            allele_number: 2 * dosages.len() as u32,
            has_uncounted_evidence: self.dosages.is_none(),
            ..VariantCounts::default()
        }
    }
}

#[derive(Clone, Debug)]
pub struct ModelDataset {
    pub dataset: Dataset,
    /// Sorted by variant and distinct.
    pub records: Vec<Record>,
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
                is_targets_only: false,
            };
            contigs.insert(ContigKey::new(records[0].contig), contig);
        }
        let sample_count = records.iter().filter_map(|record| Some(record.dosages.as_ref()?.len() as u32)).max();
        let dataset = Dataset {
            id: id.into(),
            site: site.into(),
            assembly: "GRCh38".into(),
            sample_count: sample_count.unwrap_or(0),
            contigs,
            ..Dataset::default()
        };
        Self { dataset, records }
    }

    pub fn run_task(&self, task: &Task) -> TaskOutput {
        let records: Vec<_> =
            self.records.iter().filter(|record| ContigKey::new(record.contig) == task.contig).collect();
        let mut max_left_shift = 0;
        let mut select_records = |selection: &Selection| -> Vec<&Record> {
            let read_interval = Interval::new(selection.interval.start, selection.interval.end + task.right_margin);
            let read_records = records.iter().copied().filter(|record| {
                let Record { variant, left_shift, .. } = record;
                Interval::new(variant.position + left_shift, variant.end + left_shift).overlaps(read_interval)
            });
            max_left_shift = read_records.clone().map(|record| record.left_shift).max().unwrap_or(0);
            read_records.filter(|record| selection.selects(record.variant.span())).collect()
        };
        let answer = match &task.operation {
            Operation::Lookup(lookups) => {
                TaskAnswer::Lookup(lookups.iter().map(|lookup| look_up(&records, lookup)).collect())
            }
            Operation::Exists(selection) => {
                let counts = count_region(&select_records(selection));
                TaskAnswer::Exists {
                    has_carrier: counts.allele_count > 0,
                    has_uncounted_evidence: counts.has_uncounted_evidence,
                }
            }
            Operation::Count(selection) => TaskAnswer::Count(count_region(&select_records(selection))),
            Operation::Rows(selection) => {
                let mut batch = RowBatch::default();
                select_records(selection)
                    .iter()
                    .for_each(|record| batch.push_row(record.variant.clone(), record.compute_counts()));
                TaskAnswer::Rows(batch)
            }
        };
        TaskOutput { answer, max_left_shift, has_read_site: true }
    }
}

fn count_region(records: &[&Record]) -> RegionCounts {
    let mut counts = RegionCounts::default();
    for record in records {
        record.list_carriers().for_each(|number| counts.carriers.insert(number));
        counts.allele_count += u64::from(record.compute_counts().allele_count);
        counts.has_uncounted_evidence |= record.dosages.is_none();
    }
    counts
}

fn look_up(records: &[&Record], lookup: &Lookup) -> LookupResult {
    let is_match = |record: &&&Record| Variant { end: lookup.variant.end, ..record.variant.clone() } == lookup.variant;
    let matches: Vec<_> = records.iter().filter(is_match).collect();
    let merged_record = matches.iter().map(|record| Record::clone(record)).reduce(|merged, record| {
        let dosages = merged.dosages.iter().flatten().zip(record.dosages.iter().flatten());
        let dosages = dosages.map(|(left, right)| *left.max(right)).collect();
        Record { dosages: merged.dosages.and(Some(dosages)), ..record }
    });
    let counts = merged_record.map(|record| record.compute_counts());
    let by_end = matches.iter().filter(|record| record.variant.alternate.starts_with('<'));
    let overlapping = records.iter().filter(|record| {
        !counts.is_some_and(|counts| counts.exists())
            && record.variant.span().overlaps(lookup.variant.span())
            && record.compute_counts().exists()
    });
    let hash_variant = |record: &&Record| {
        let mut hasher = DefaultHasher::new();
        record.variant.hash(&mut hasher);
        hasher.finish()
    };
    LookupResult {
        counts,
        counts_by_end: by_end.map(|record| (record.variant.end, record.compute_counts())).collect(),
        overlapping_variants: overlapping.map(hash_variant).collect(),
    }
}
