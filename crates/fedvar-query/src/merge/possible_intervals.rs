//! Applies `max_carrier_frequency` to structural possible intervals.

use std::collections::BTreeMap;

use super::Merger;
use crate::plan::CommonVariants;

impl Merger<'_> {
    /// Returns those that are common even if every person of every dataset with structural calls is covered for them.
    pub fn list_common_possible_variants(&self) -> CommonVariants {
        let (mut carrier_counts, mut person_count) = (BTreeMap::<_, u64>::new(), 0);
        for index in self.list_complete_datasets() {
            let (dataset, intervals) =
                (&self.plan.datasets[index].dataset, &self.datasets[index].totals.possible_intervals);
            for (&key, &carrier_count) in intervals.iter().filter(|((_, possible), _)| possible.is_structural()) {
                *carrier_counts.entry(key).or_default() += u64::from(carrier_count);
            }
            person_count += u64::from(dataset.count_people());
        }
        carrier_counts.retain(|_, &mut count| Some(count as f64 / person_count as f64) > self.plan.max_rare_frequency);
        carrier_counts
            .into_keys()
            .map(|(contig_index, possible)| (contig_index, possible.to_excluded_variant()))
            .collect()
    }
}
