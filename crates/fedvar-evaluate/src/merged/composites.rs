//! Decides whether a merged block must leave a dataset to the workers, which know who carries which variants.

use fedvar_genome::haplotype::{Allele, CompositeSearch};

use super::MergedBlock;
use crate::composite_query::CompositeQuery;

/// The variants of a block that can be in a composite near one query.
#[derive(Default)]
pub(super) struct NearbyAlleles {
    pub alleles: Vec<Allele>,
    /// Each part's index with that of each allele that somebody there can have, in ascending order.
    entries: Vec<(u32, u32)>,
}

impl NearbyAlleles {
    /// Leaves out the row at `own_index`, whose carriers count as carriers and are in no composite.
    pub fn new(block: &MergedBlock, query: CompositeQuery<'_>, own_index: Option<usize>) -> Self {
        let mut nearby = Self::default();
        let selection = block.select_rows(query.get_row_interval());
        for row_index in selection.iter_indexes().filter(|&index| Some(index) != own_index) {
            let Some(allele) = query.select_allele(&block.keys.get_key(row_index)) else { continue };
            let allele_index = nearby.alleles.len() as u32;
            nearby.alleles.push(allele);
            block.visit_entries(row_index, |part_index, counts| {
                if counts.exists() || counts.to_counts().called_sample_count <= 0 {
                    nearby.entries.push((part_index as u32, allele_index));
                }
            });
        }
        nearby.entries.sort_unstable();
        nearby
    }

    pub fn list_part_indexes(&self) -> impl Iterator<Item = usize> {
        self.entries.iter().map(|entry| entry.0 as usize)
    }

    pub fn has_alleles(&self, part_index: usize) -> bool {
        self.entries.binary_search_by_key(&part_index, |entry| entry.0 as usize).is_ok()
    }

    /// Returns whether the alleles of a part can form a related composite. `search` is over [`Self::alleles`].
    pub fn may_have_composite(&self, search: &mut CompositeSearch<'_>, part_index: usize) -> bool {
        let entries = &self.entries[self.entries.partition_point(|entry| (entry.0 as usize) < part_index)..];
        let entries = &entries[..entries.iter().take_while(|entry| entry.0 as usize == part_index).count()];
        search.may_find_among(entries.iter().map(|entry| entry.1 as usize))
    }
}
