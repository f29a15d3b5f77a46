//! What the accepted results of one dataset contribute to an answer.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_api::query::{DatasetRow, QueryKind};
use fedvar_evaluate::{CombinedPeople, Coverage, Evidence, HitCounts, Reason, RegionCounts, SetOperation, Witnesses};
use fedvar_genome::possible_interval::PossibleInterval;
use fedvar_genome::variant::Variant;
use fedvar_protocol::codec;
use fedvar_protocol::task::{GroupValues, LookupResult, LookupResults, RegionAnswer};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::combination::Combination;
use crate::plan::Locus;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct GroupCounts {
    pub sample_count: u64,
    pub carrier_count: u64,
    pub allele_count: u64,
}

#[derive(Serialize, Deserialize)]
enum StoredResults {
    Single(LookupResult),
    /// The encoding of [`LookupResults`], which has a quarter of their size.
    Encoded(Box<[u8]>),
}

/// A waiting query stores it once the dataset is finished, so a field with sets of people must be skipped.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DatasetTotals {
    /// For regions, it is set when the dataset is finished. For variants, it holds the decision of each.
    pub(super) evidence: Evidence,
    pub variant_count: u64,
    /// For a list without `combine`, the most of any variant.
    pub sample_count: u32,
    pub coverage: Option<Coverage>,
    /// It lists a related or an uncalled variant, which makes its site inconclusive even if it covers nothing.
    pub(super) has_possible_hit: bool,
    pub(super) group_values: Vec<GroupValues>,
    pub(super) unknown_value_indexes: Vec<Vec<usize>>,
    /// For regions and for `combine`, once the dataset is finished.
    pub(super) unknown_value_carrier_count: u64,
    /// The same, and only with `calls: high_quality`.
    pub(super) unknown_quality_carrier_count: u64,
    /// By group, for regions and for `combine`, once the dataset is finished.
    pub(super) group_counts: Vec<GroupCounts>,
    /// The groups with a withheld call in any region or entry.
    pub(super) withheld_group_indexes: BTreeSet<u32>,
    /// By contig index, for [`crate::plan::Plan::lists_possible_intervals`]. A count can lack some carriers.
    pub(super) possible_intervals: BTreeMap<(u32, PossibleInterval), u32>,
    /// Without rows. Its sets are dropped when the dataset is finished. Variants and hot blocks need none.
    #[serde(skip)]
    region: Option<Box<RegionAnswer>>,
    /// The age of the oldest confirmation by the site on which a result rests.
    pub data_age_ms: u64,
    /// The time since a waiting query stored these results. It adds to their age, and does not make them stale.
    #[serde(skip)]
    pub stored_age_ms: u64,
    /// For `dataset_limit`.
    pub first_rows: Vec<DatasetRow>,
    /// The index and the results of each task.
    lookups: SmallVec<[(usize, StoredResults); 1]>,
    lookup_count: usize,
    /// The contig index and the variant of each row that is not spelled out. Several entries of a list can match one.
    counted_rows: BTreeSet<(u32, Variant)>,
    /// The lookups whose variant exists.
    hit_count: usize,
    /// With `combine: all`: every variant exists, and uncounted evidence may belong to a carrier of all.
    pub(super) has_unknown_carriers: bool,
    /// With `combine: all`: somebody may carry every variant in calls that `pass_only` or `calls` hides.
    pub(super) may_hide_carrier: bool,
    /// With `combine: all`: see [`Combination::is_genotyped`].
    pub(super) can_show_combination: bool,
    /// It is dropped when the dataset is finished.
    #[serde(skip)]
    combination: Option<Box<Combination>>,
}

/// Returns the `sample_count` of a variant in one dataset.
pub(super) fn count_samples(result: &LookupResult, kind: QueryKind) -> u32 {
    result.count_samples(kind == QueryKind::Exists)
}

impl DatasetTotals {
    pub(super) fn add_region(&mut self, contig_index: u32, mut answer: RegionAnswer) {
        for (possible, carrier_count) in answer.possible_intervals.drain(..) {
            let max_count = self.possible_intervals.entry((contig_index, possible)).or_default();
            *max_count = carrier_count.max(*max_count);
        }
        let region = self.region.get_or_insert_default();
        region.append(answer);
        self.evidence.counts = region.evidence.counts;
    }

    pub(super) fn finish_region(&mut self, kind: QueryKind) {
        let region = self.region.get_or_insert_default();
        region.count_people(kind == QueryKind::Exists);
        (self.coverage, self.evidence) = (region.coverage, std::mem::take(&mut region.evidence));
        self.has_possible_hit = self.evidence.has_possible_hit();
        if region.has_missing_base && !self.evidence.counts.has_hit() {
            self.coverage = self.coverage.min(Some(Coverage::Part));
        }
        self.unknown_value_carrier_count = region.unknown_value_carrier_count;
        self.unknown_quality_carrier_count = region.unknown_quality_carrier_count;
        for (index, totals) in (0..).zip(std::mem::take(&mut region.groups)) {
            self.withheld_group_indexes.extend(totals.has_withheld_call.then_some(index));
            let mut counts = GroupCounts { sample_count: totals.sample_count, ..GroupCounts::default() };
            if kind == QueryKind::Count {
                (counts.carrier_count, counts.allele_count) = (totals.carrier_count, totals.allele_count);
            }
            self.sample_count += counts.sample_count as u32;
            self.evidence.counts.carrier_count += counts.carrier_count;
            self.evidence.counts.allele_count += counts.allele_count;
            self.group_counts.push(counts);
        }
    }

    pub(super) fn set_region_counts(&mut self, counts: RegionCounts, kind: QueryKind) {
        let select_count = |count: u64| if kind == QueryKind::Count { count } else { 0 };
        self.evidence.counts = HitCounts {
            has_carrier: counts.allele_count > 0,
            has_uncounted_evidence: counts.has_uncounted_evidence,
            carrier_count: select_count(counts.carrier_count.unwrap_or(0).into()),
            allele_count: select_count(counts.allele_count),
        };
        let max_coverage = if counts.has_missing_base { Coverage::Part } else { Coverage::Whole };
        (self.coverage, self.sample_count) = (Some(counts.coverage.min(max_coverage)), counts.sample_count);
        self.evidence.witnesses = Witnesses::new(counts.has_genotypes);
    }

    /// `result` is that of a small variant that is spelled out.
    pub(super) fn add_single_lookup(&mut self, task_index: usize, result: LookupResult, kind: QueryKind) {
        self.add_run(1, &result, false, kind);
        self.lookups.push((task_index, StoredResults::Single(result)));
    }

    /// `results` are those of the target's `loci` from `locus_index` on.
    pub(super) fn add_lookups(
        &mut self,
        (task_index, contig_index): (usize, u32),
        (loci, mut locus_index): (&[Locus], usize),
        mut results: LookupResults,
        kind: QueryKind,
    ) {
        for (length, result) in results.runs() {
            let indexes = locus_index..locus_index + *length as usize;
            let is_structural = result.is_listed && loci[indexes.clone()].iter().any(Locus::is_structural);
            self.add_run(*length, result, is_structural, kind);
            locus_index = indexes.end;
            let is_spelled = result.details.as_ref().is_none_or(|details| details.rows.is_empty());
            if result.counts.exists() && is_spelled {
                // One variant has two loci if an entry's text also has another reading.
                let identify_variant = |index: usize| (loci[index].contig_index, &loci[index].variant);
                let is_repeated = |&index: &usize| index > 0 && identify_variant(index - 1) == identify_variant(index);
                self.variant_count -= indexes.filter(is_repeated).count() as u64;
            }
            for (variant, counts) in result.details.iter().flat_map(|details| &details.rows) {
                let is_new_hit = kind == QueryKind::Records
                    && counts.exists()
                    && self.counted_rows.insert((contig_index, variant.clone()));
                self.variant_count += u64::from(is_new_hit);
            }
        }
        let results = match results.runs_mut() {
            [(1, result)] => StoredResults::Single(std::mem::take(result)),
            _ => StoredResults::Encoded(codec::encode(&results).into()),
        };
        self.lookups.push((task_index, results));
    }

    /// Adds `length` lookups with the same `result`.
    fn add_run(&mut self, length: u32, result: &LookupResult, is_structural: bool, kind: QueryKind) {
        let (mut evidence, details) = (result.to_full_evidence(is_structural), result.details.as_deref());
        self.withheld_group_indexes.extend(details.iter().flat_map(|details| &details.withheld_group_indexes));
        if evidence.counts.has_hit() {
            evidence.counts.carrier_count *= u64::from(length);
            evidence.counts.allele_count *= u64::from(length);
            self.evidence.counts += evidence.counts;
            self.evidence.reasons |= evidence.reasons & Reason::WithheldCalls;
            self.hit_count += length as usize;
            self.variant_count += u64::from(length) * u64::from(details.is_none_or(|details| details.rows.is_empty()));
        } else {
            self.has_possible_hit |= evidence.has_possible_hit();
            self.evidence.add_decision(evidence.decide_verdict());
        }
        self.sample_count = self.sample_count.max(count_samples(result, kind));
        let coverage = if result.is_covered() { Coverage::Whole } else { Coverage::None };
        self.coverage = Some(self.coverage.map_or(coverage, |other| other.combine(coverage)));
        self.lookup_count += length as usize;
    }

    /// Takes the carriers out of the `results` of one task.
    pub(super) fn add_combination(
        &mut self,
        results: &mut LookupResults,
        people: Vec<CombinedPeople>,
        operation: SetOperation,
    ) {
        self.combination.get_or_insert_default().add_task(results, people, self.group_values.len().max(1), operation);
    }

    /// Replaces the evidence of the single variants by that of the people who carry any, or all, of `variant_count`.
    pub(super) fn finish_combination(&mut self, operation: SetOperation, variant_count: usize) {
        let combination = self.combination.take().unwrap_or_default();
        self.group_counts = combination.count_groups(operation, variant_count);
        self.sample_count = self.group_counts.iter().map(|counts| counts.sample_count as u32).sum();
        self.evidence.counts.carrier_count = self.group_counts.iter().map(|counts| counts.carrier_count).sum();
        self.evidence.counts.allele_count = self.group_counts.iter().map(|counts| counts.allele_count).sum();
        self.evidence.counts.has_carrier = self.evidence.counts.carrier_count > 0;
        self.can_show_combination = combination.is_genotyped(variant_count);
        self.unknown_value_carrier_count = combination.count_unknown_value_carriers(operation, variant_count);
        self.unknown_quality_carrier_count = combination.count_unknown_quality_carriers(operation, variant_count);
        self.evidence.reasons -= Reason::UnknownValues;
        self.evidence.add_reason_if(self.unknown_value_carrier_count > 0, Reason::UnknownValues);
        if operation == SetOperation::Intersection && variant_count != 1 {
            let has_uncounted_evidence = std::mem::take(&mut self.evidence.counts.has_uncounted_evidence);
            self.has_unknown_carriers = has_uncounted_evidence && self.hit_count >= variant_count;
            self.evidence.witnesses.has_witness = self.can_show_combination;
            self.evidence.add_reason_if(self.has_unknown_carriers, Reason::NoGenotypes);
            if combination.carried_count >= variant_count {
                self.evidence.reasons |= combination.reasons;
                self.has_possible_hit = self.evidence.has_possible_hit();
            }
            self.may_hide_carrier = combination.may_hide_carrier(variant_count);
            self.evidence.add_reason_if(self.may_hide_carrier, Reason::Filtered);
            self.has_possible_hit |= self.may_hide_carrier;
        }
    }

    /// Adapts the results to a plan in which the dataset's first task is `start`, instead of `earlier_start`.
    pub(super) fn move_task_indexes(&mut self, earlier_start: usize, start: usize) {
        self.lookups.iter_mut().for_each(|(task_index, _)| *task_index = *task_index - earlier_start + start);
    }

    /// Visits each run of equal results, with the index of its task and its offsets within that task.
    pub(super) fn visit_lookups(&self, mut visit: impl FnMut(usize, std::ops::Range<usize>, &LookupResult)) {
        for (task_index, results) in &self.lookups {
            match results {
                StoredResults::Single(result) => visit(*task_index, 0..1, result),
                StoredResults::Encoded(bytes) => {
                    let mut offset = 0;
                    for (length, result) in codec::decode::<LookupResults>(bytes).expect("it was encoded here").runs() {
                        visit(*task_index, offset..offset + *length as usize, result);
                        offset += *length as usize;
                    }
                }
            }
        }
    }
}
