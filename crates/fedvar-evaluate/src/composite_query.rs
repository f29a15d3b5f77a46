//! Selects the variants that can form a composite near a query. Every source of answers starts with this.

use fedvar_genome::haplotype::{
    Allele, CompositeSearch, RegionTarget, Target, compute_neighborhood, compute_row_interval,
};
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant_type::TypeSet;

use crate::key::RowKey;

#[derive(Clone, Copy)]
pub(crate) struct CompositeQuery<'a> {
    target: Target<'a>,
    neighborhood: Interval,
    sequence: Option<&'a dyn ContigSequence>,
}

impl<'a> CompositeQuery<'a> {
    pub fn from_variant(matcher: &'a VariantMatcher<'_>, sequence: Option<&'a dyn ContigSequence>) -> Option<Self> {
        Some(Self {
            target: Target::Variant(matcher.get_query_allele()?),
            neighborhood: matcher.get_neighborhood(),
            sequence,
        })
    }

    pub fn from_region(region: RegionTarget<'a>, sequence: Option<&'a dyn ContigSequence>) -> Self {
        Self { target: Target::Region(region), neighborhood: compute_neighborhood(region.interval, sequence), sequence }
    }

    pub fn get_row_interval(&self) -> Interval {
        compute_row_interval(self.neighborhood, self.sequence)
    }

    pub fn select_allele(&self, key: &RowKey<'_>) -> Option<Allele> {
        let is_indel = key.reference.len() != key.alternate.len();
        let interval = if is_indel { self.get_row_interval() } else { self.neighborhood };
        if !key.span.overlaps(interval) || !TypeSet::SMALL.contains(key.classify()) {
            return None;
        }
        Allele::new(&key.to_variant(), self.sequence)
            .filter(|allele| allele.can_be_aligned() && allele.overlaps(self.neighborhood))
    }

    pub fn create_search(&self, alleles: &'a [Allele]) -> CompositeSearch<'a> {
        CompositeSearch::new(self.target, alleles, self.sequence)
    }

    /// Returns whether the answer depends on who carries which of `keys`.
    pub fn needs_carriers<'k>(&self, keys: impl IntoIterator<Item = RowKey<'k>>) -> bool {
        let alleles = Vec::from_iter(keys.into_iter().filter_map(|key| self.select_allele(&key)));
        self.create_search(&alleles).may_find_alleles()
    }
}

/// Returns the parts of a region without an existing variant that a composite from outside it can reach.
pub(crate) fn list_region_edges(region: Interval) -> Vec<Interval> {
    /// An indel moves the other changes of a composite by at most its length.
    const EDGE_LENGTH: u64 = fedvar_genome::variant_type::MIN_STRUCTURAL_LENGTH;
    if region.base_count() <= 4 * EDGE_LENGTH {
        return vec![region];
    }
    vec![Interval::new(region.start, region.start + EDGE_LENGTH), Interval::new(region.end - EDGE_LENGTH, region.end)]
}
