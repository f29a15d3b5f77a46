//! Applies `max_carrier_frequency` to the results of a frequency plan.

use std::collections::BTreeMap;

use fedvar_api::query::Calls;
use fedvar_evaluate::{RowKey, VariantCounts};

use super::{Merger, VariantTotals, merge_lookups};
use crate::plan::{CommonVariants, Plan};

/// One dataset's row of a variant that has carriers on target there.
pub(super) struct CarrierRow {
    pub cursor_index: usize,
    /// Without the baseline.
    pub genotyped_count: i32,
    /// The index of the previous dataset's row of the variant.
    previous_index: Option<u32>,
}

/// The datasets with carriers of each variant of a [`fedvar_evaluate::RowTable`].
#[derive(Default)]
pub(super) struct CarrierRows {
    rows: Vec<CarrierRow>,
    /// By entry of the table, an index into `rows`.
    last_indexes: Vec<Option<u32>>,
}

impl CarrierRows {
    pub fn add_row(&mut self, entry_index: u32, cursor_index: usize, counts: VariantCounts) {
        if counts.carrier_count > counts.off_target_carrier_count {
            self.last_indexes.resize(self.last_indexes.len().max(entry_index as usize + 1), None);
            let previous_index = self.last_indexes[entry_index as usize].replace(self.rows.len() as u32);
            self.rows.push(CarrierRow {
                cursor_index,
                genotyped_count: counts.count_genotyped_people(),
                previous_index,
            });
        }
    }

    pub fn iter_rows(&self, entry_index: u32) -> impl Iterator<Item = &CarrierRow> {
        let get_row = |index: Option<u32>| Some(&self.rows[index? as usize]);
        let last_row = get_row(self.last_indexes.get(entry_index as usize).copied().flatten());
        std::iter::successors(last_row, move |row| get_row(row.previous_index))
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.last_indexes.clear();
    }
}

/// Returns whether a variant exceeds the limit of `plan` with `added_count` further people as reference.
fn exceeds_frequency(plan: &Plan, totals: &VariantTotals, added_count: u64) -> bool {
    let totals = VariantTotals { unlisted_sample_count: totals.unlisted_sample_count + added_count, ..*totals };
    totals.compute_carrier_frequency() > plan.max_rare_frequency
}

/// Returns the most carriers with whom a variant may be rare however few people are genotyped. If one carrier exceeds
/// a positive limit, no variant can pass it, so failing shows nothing.
fn get_singleton_count(plan: &Plan) -> u32 {
    (plan.max_rare_frequency > Some(0.0)).into()
}

/// Returns whether `carrier_count` is too many even among all `person_count` people.
fn is_common_among_all(plan: &Plan, carrier_count: u64, person_count: u64) -> bool {
    carrier_count > get_singleton_count(plan).into()
        && Some(carrier_count as f64 / person_count as f64) > plan.max_rare_frequency
}

/// Returns whether a variant fails `max_carrier_frequency`. In a call set without any reference call, a missing call
/// probably stands for one, so the variant must also fail with those.
fn fails_frequency(plan: &Plan, alternate: &str, totals: &VariantTotals) -> bool {
    let mut call_sets = plan.datasets.iter().flat_map(|planned| &planned.dataset.call_sets);
    !totals.lacks_denominator(alternate)
        && exceeds_frequency(plan, totals, 0)
        && (exceeds_frequency(plan, totals, totals.missing_sample_count.unwrap_or(0))
            || !call_sets.any(|call_set| call_set.may_be_merged()))
}

/// Returns the least number of carriers that the options of a frequency plan hide in a row without other carriers.
pub(super) fn count_hidden_carriers(plan: &Plan, counts: &VariantCounts) -> i32 {
    let filtered_count = if plan.echo.pass_only { counts.filtered_carrier_count } else { 0 };
    let low_quality_count =
        if plan.echo.calls == Some(Calls::HighQuality) { counts.low_quality_carrier_count } else { 0 };
    if plan.max_rare_frequency.is_some() { filtered_count.max(low_quality_count) } else { 0 }
}

impl CommonVariants {
    /// Adds a row of a region that has only hidden carriers, if those are common even among all `person_count` people.
    /// The evaluation of all calls, which a miss needs, then leaves it out.
    pub(super) fn add_hidden_row(
        &mut self,
        plan: &Plan,
        (contig_index, key, counts): (u32, &RowKey<'_>, &VariantCounts),
        person_count: u64,
    ) {
        // A hidden carrier who is not missing can be off target.
        let carrier_count = count_hidden_carriers(plan, counts).min(counts.missing_sample_count);
        if is_common_among_all(plan, carrier_count.max(0) as u64, person_count) {
            self.certain.push((contig_index, key.to_variant()));
        }
    }

    /// Adds a row of a region if it fails the limit of `plan`. It is possibly rare if it has one carrier, or would pass with the uncovered
    /// and missing people of its carriers' datasets as reference, whom `count_unexamined_people` returns. That is slow,
    /// so it is called only if `count_people`, all people of those datasets, would change the outcome.
    pub(super) fn add_row(
        &mut self,
        plan: &Plan,
        (contig_index, key, totals): (u32, &RowKey<'_>, &VariantTotals),
        count_people: impl FnOnce() -> u64,
        count_unexamined_people: impl FnOnce() -> u64,
    ) {
        if fails_frequency(plan, key.alternate, totals) {
            // In any dataset, a missing call can be a reference call that an option hides.
            let hides_calls = plan.echo.pass_only || plan.echo.calls == Some(Calls::HighQuality);
            let hidden_count = totals.missing_sample_count.filter(|_| hides_calls).unwrap_or(0);
            let carrier_count = totals.carrier_count.saturating_sub(totals.off_target_carrier_count);
            let is_common = carrier_count > get_singleton_count(plan).into()
                && (exceeds_frequency(plan, totals, hidden_count + count_people())
                    || exceeds_frequency(plan, totals, hidden_count + count_unexamined_people()));
            if is_common { &mut self.certain } else { &mut self.possibly_rare }.push((contig_index, key.to_variant()));
        }
    }
}

impl Merger<'_> {
    /// Completes `variants`, which have those of the row merge.
    pub fn finish_common_variants(&self, mut variants: CommonVariants) -> CommonVariants {
        // A queried variant that the filter leaves out is inconclusive, however common it is.
        if !self.plan.has_row_tasks() {
            let rows = merge_lookups(self).into_iter().flat_map(|variant| variant.rows);
            let rows = rows.filter(|row| fails_frequency(self.plan, &row.variant.alternate, &row.totals));
            variants.certain.extend(rows.map(|row| (row.contig_index, row.variant)));
        }
        // A structural possible interval is common if it is so even with every person of every dataset as covered.
        let (mut carrier_counts, mut person_count) = (BTreeMap::<_, u64>::new(), 0);
        for index in self.list_complete_datasets() {
            let (dataset, intervals) =
                (&self.plan.datasets[index].dataset, &self.datasets[index].totals.possible_intervals);
            for (&key, &carrier_count) in intervals.iter().filter(|((_, possible), _)| possible.is_structural()) {
                *carrier_counts.entry(key).or_default() += u64::from(carrier_count);
            }
            person_count += u64::from(dataset.count_people());
        }
        carrier_counts.retain(|_, &mut count| is_common_among_all(self.plan, count, person_count));
        let intervals = carrier_counts.into_keys();
        variants
            .certain
            .extend(intervals.map(|(contig_index, possible)| (contig_index, possible.to_excluded_variant())));
        let max_carrier_count = (self.plan.max_rare_frequency.unwrap_or(0.0) * person_count as f64) as u32;
        variants.max_rare_carrier_count = max_carrier_count.max(get_singleton_count(self.plan));
        variants.certain.sort_unstable();
        variants.possibly_rare.sort_unstable();
        variants
    }
}
