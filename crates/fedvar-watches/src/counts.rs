//! The stored counts of one watch at one site. They are kept by dataset, so that a registration replaces only its own.

use std::collections::BTreeMap;

use fedvar_protocol::Name;
use serde::{Deserialize, Serialize};

/// By the index of each entry that has carriers, their number. A single target has index 0.
pub type EntryCounts = BTreeMap<u32, u64>;

/// An entry whose count at a site has risen.
#[derive(Debug, PartialEq, Eq)]
pub struct Rise {
    pub entry_index: u32,
    pub previous_carrier_count: u64,
    pub carrier_count: u64,
}

/// The datasets that have carriers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteCounts(BTreeMap<Name, EntryCounts>);

impl SiteCounts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert_count(&mut self, dataset_id: &Name, entry_index: u32, carrier_count: u64) {
        if carrier_count > 0 {
            self.0.entry(dataset_id.clone()).or_default().insert(entry_index, carrier_count);
        }
    }

    /// Returns the counts of one entry, as those of a single target.
    pub fn select_entry(&self, entry_index: u32) -> Self {
        let select_count =
            |(id, counts): (&Name, &EntryCounts)| Some((id.clone(), [(0, *counts.get(&entry_index)?)].into()));
        Self(self.0.iter().filter_map(select_count).collect())
    }

    /// Adds the datasets of `previous` whose count `is_current`.
    pub fn with_unchanged(mut self, previous: &Self, is_current: impl Fn(&Name) -> bool) -> Self {
        self.0.extend(
            previous.0.iter().filter(|(id, _)| is_current(id)).map(|(id, counts)| (id.clone(), counts.clone())),
        );
        self
    }

    fn sum_datasets(&self) -> EntryCounts {
        let mut totals = EntryCounts::new();
        self.0.values().flatten().for_each(|(&index, count)| *totals.entry(index).or_default() += count);
        totals
    }

    /// Returns each entry whose sum over the datasets is higher than in `previous`.
    pub fn find_rises(&self, previous: &Self) -> Vec<Rise> {
        let previous_totals = previous.sum_datasets();
        let changes = self.sum_datasets().into_iter().map(|(entry_index, carrier_count)| Rise {
            entry_index,
            previous_carrier_count: previous_totals.get(&entry_index).copied().unwrap_or(0),
            carrier_count,
        });
        changes.filter(|rise| rise.carrier_count > rise.previous_carrier_count).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_counts(entries: &[(&str, u32, u64)]) -> SiteCounts {
        let mut counts = SiteCounts::default();
        entries.iter().for_each(|&(id, entry_index, count)| counts.insert_count(&id.into(), entry_index, count));
        counts
    }

    #[test]
    fn only_a_higher_sum_is_a_rise() {
        let previous = create_counts(&[("a", 0, 2), ("a", 1, 2), ("a", 2, 1), ("b", 2, 1), ("a", 5, 1)]);
        let current = create_counts(&[("a", 0, 1), ("c", 1, 2), ("a", 2, 2), ("a", 4, 1)]);
        let rises = current.with_unchanged(&previous, |id| id == "b").find_rises(&previous);
        let rises = rises.iter().map(|rise| (rise.entry_index, rise.previous_carrier_count, rise.carrier_count));
        assert_eq!(Vec::from_iter(rises), [(2, 2, 3), (4, 0, 1)]);
    }
}
