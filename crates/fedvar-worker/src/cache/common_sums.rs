//! The sums of the common variants of one range. Most of a genome's variants are in most other genomes.
//!
//! A rare variant is never kept, because it can identify the patient whose file had it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fedvar_evaluate::{RowKey, VariantCounts};

use crate::dataset::LoadId;

pub(crate) const MAX_SUM_LIFETIME: Duration = Duration::from_secs(600);
/// At least one in this many people carries a common variant.
const MAX_PEOPLE_PER_CARRIER: i32 = 1000;

/// The position, and [`RowKey::compute_code`].
type VariantCode = (u64, u64);

pub(crate) struct CommonSums {
    /// The datasets that each sum is over.
    pub load_ids: Vec<LoadId>,
    /// The confirmation of one of them expires at this time, or later.
    pub expiry_time: Instant,
    /// Sorted.
    entries: Vec<(VariantCode, VariantCounts)>,
}

fn encode_key(key: &RowKey<'_>) -> Option<VariantCode> {
    Some((key.span.start, key.compute_code())).filter(|&(_, code)| code != 0)
}

impl CommonSums {
    /// Returns the sum of each of the ascending `keys` that it has.
    pub fn find_sums<'k>(&self, keys: impl Iterator<Item = &'k RowKey<'k>>) -> Vec<Option<VariantCounts>> {
        let mut entries = &self.entries[..];
        let find_sum = |key: &RowKey<'_>| {
            entries = &entries[entries.iter().take_while(|((position, _), _)| *position < key.span.start).count()..];
            let code = encode_key(key)?;
            entries.iter().take_while(|entry| entry.0 <= code).find(|entry| entry.0 == code).map(|entry| entry.1)
        };
        keys.map(find_sum).collect()
    }

    /// Returns `earlier` with the common variants of `sums`, or `None` if there is none. Both are over `load_ids`.
    pub fn merge<'k>(
        earlier: Option<&Self>,
        sums: impl Iterator<Item = (&'k RowKey<'k>, VariantCounts)>,
        load_ids: &[LoadId],
        expiry_time: Instant,
        min_carrier_count: i32,
    ) -> Option<Arc<Self>> {
        let is_common = |counts: &VariantCounts| {
            counts.carrier_count >= min_carrier_count.max(counts.count_samples() / MAX_PEOPLE_PER_CARRIER)
        };
        let sums = sums.filter(|(_, counts)| is_common(counts));
        let mut added = Vec::from_iter(sums.filter_map(|(key, counts)| Some((encode_key(key)?, counts))));
        added.sort_by_key(|entry| entry.0);
        let earlier_entries = earlier.map_or(&[][..], |earlier| &earlier.entries);
        let mut entries = Vec::with_capacity(earlier_entries.len() + added.len());
        entries.extend(
            itertools::merge_join_by(earlier_entries, &added, |left, right| left.0 <= right.0)
                .map(|entry| *entry.into_inner()),
        );
        (!added.is_empty()).then(|| Self { load_ids: load_ids.into(), expiry_time, entries }.into())
    }

    pub fn memory_size(&self) -> usize {
        size_of_val(&*self.load_ids) + size_of_val(&*self.entries)
    }
}
