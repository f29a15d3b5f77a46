//! Decides whether a merged block must leave a query to the workers, which know who carries which variants.

use fedvar_genome::haplotype::RegionTarget;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;

use super::MergedBlock;
use crate::composite_query::{CompositeQuery, list_region_edges};
use crate::key::RowKey;

impl MergedBlock {
    pub(super) fn get_key(&self, row_index: usize) -> RowKey<'_> {
        RowKey::new(&self.rows[row_index].variant, self.rows[row_index].attributes)
    }

    /// Returns whether the rows of some part that `is_selected` can form a composite that is related to `query`.
    pub(super) fn may_have_composite(&self, query: CompositeQuery<'_>, is_selected: impl Fn(usize) -> bool) -> bool {
        let (mut entries, mut keys) = (Vec::new(), Vec::new());
        for row_index in self.select_rows(query.get_row_interval()).iter_indexes() {
            let possible_entries =
                self.iter_entries(row_index).filter(|(_, counts)| counts.exists() || counts.called_sample_count <= 0);
            let (earlier_count, part_indexes) = (entries.len(), possible_entries.map(|entry| entry.0));
            entries.extend(part_indexes.filter(|&index| is_selected(index)).map(|index| (index, row_index)));
            keys.extend((entries.len() > earlier_count).then(|| self.get_key(row_index)));
        }
        // One test of all rows usually spares that of each part.
        if !query.needs_carriers(keys) {
            return false;
        }
        entries.sort_unstable();
        let mut parts = entries.chunk_by(|left, right| left.0 == right.0);
        parts.any(|entries| query.needs_carriers(entries.iter().map(|entry| self.get_key(entry.1))))
    }
}

/// Returns false only if no composite is related to `region`, in which a dataset has no existing variant. `parts` has
/// each block that the region overlaps, with the index of the dataset's part.
pub fn may_have_composite_at_edge<'a>(
    region: Interval,
    parts: impl Iterator<Item = (&'a MergedBlock, usize)> + Clone,
    sequence: Option<&dyn ContigSequence>,
) -> bool {
    list_region_edges(region).into_iter().any(|interval| {
        let query = CompositeQuery::from_region(
            RegionTarget { interval, filter: None, condition: None, frequent_variants: &[] },
            sequence,
        );
        let part = parts.clone().find(|(block, _)| block.interval.contains(query.get_row_interval()));
        part.is_none_or(|(block, part_index)| block.may_have_composite(query, |index| index == part_index))
    })
}
