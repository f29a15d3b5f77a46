//! Selects the variants that can form a composite near a query. Every source of answers starts with this.

use fedvar_genome::haplotype::{
    Allele, CompositeSearch, MAX_CLUSTER_GAP, RegionTarget, Target, compute_neighborhood, compute_row_interval,
};
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant_type::{MIN_STRUCTURAL_LENGTH, TypeSet};

use crate::key::RowKey;

#[derive(Clone, Copy)]
pub(crate) struct CompositeQuery<'a> {
    target: Target<'a>,
    neighborhood: Interval,
    /// The bases on each side by which [`Self::include_long_alleles`] can extend `neighborhood`.
    max_extension: u64,
    sequence: Option<&'a dyn ContigSequence>,
}

impl<'a> CompositeQuery<'a> {
    pub fn from_variant(matcher: &'a VariantMatcher<'_>, sequence: Option<&'a dyn ContigSequence>) -> Option<Self> {
        Some(Self {
            target: Target::Variant(matcher.get_query_allele()?),
            neighborhood: matcher.get_neighborhood(),
            max_extension: 0,
            sequence,
        })
    }

    pub fn from_region(region: RegionTarget<'a>, sequence: Option<&'a dyn ContigSequence>) -> Self {
        let neighborhood = compute_neighborhood(region.interval, sequence);
        Self { target: Target::Region(region), neighborhood, max_extension: 0, sequence }
    }

    /// For a protein target, whose name depends on the whole composite: a variant beyond the far end of an in-frame
    /// deletion makes it a frameshift.
    pub fn allow_extension(self) -> Self {
        /// Seven further small variants, each with its gap.
        const MAX_EXTENSION: u64 = 7 * (MIN_STRUCTURAL_LENGTH + MAX_CLUSTER_GAP);
        Self { max_extension: MAX_EXTENSION, ..self }
    }

    /// Extends the neighborhood by each of `keys` that spans several bases, and is within a gap of the region or of
    /// another such key. A repeat beyond that gap stays out, because its alleles can exhaust the search.
    pub fn include_long_alleles<'k>(self, keys: impl IntoIterator<Item = RowKey<'k>>) -> Self {
        let (Target::Region(region), 1..) = (self.target, self.max_extension) else { return self };
        let keys = keys.into_iter().filter(|key| TypeSet::SMALL.contains(key.classify()));
        let mut intervals = Vec::from_iter(keys.map(|key| key.get_certain_interval()));
        intervals.retain(|interval| interval.base_count() > 2);
        let add_gaps = |interval: Interval| interval.extend_left(MAX_CLUSTER_GAP + 1).extend_right(MAX_CLUSTER_GAP + 1);
        let mut reach = region.interval.extend_left(MAX_CLUSTER_GAP).extend_right(MAX_CLUSTER_GAP);
        while let Some(index) = intervals.iter().position(|interval| interval.overlaps(reach)) {
            reach = reach.enclose(add_gaps(intervals.swap_remove(index)));
        }
        let reach = reach.intersect(self.get_max_neighborhood()).expect("both have the region");
        Self { neighborhood: self.neighborhood.enclose(reach), max_extension: 0, ..self }
    }

    fn get_max_neighborhood(&self) -> Interval {
        self.neighborhood.extend_left(self.max_extension).extend_right(self.max_extension)
    }

    pub fn get_row_interval(&self) -> Interval {
        compute_row_interval(self.get_max_neighborhood(), self.sequence)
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
    pub fn needs_carriers<'k>(&self, keys: impl IntoIterator<Item = RowKey<'k>> + Clone) -> bool {
        let query = self.include_long_alleles(keys.clone());
        let alleles = Vec::from_iter(keys.into_iter().filter_map(|key| query.select_allele(&key)));
        self.create_search(&alleles).may_find_alleles()
    }
}

/// Returns the parts of a region without an existing variant that a composite from outside it can reach.
pub(crate) fn list_region_edges(region: Interval) -> Vec<Interval> {
    /// An indel moves the other changes of a composite by at most its length.
    const EDGE_LENGTH: u64 = MIN_STRUCTURAL_LENGTH;
    if region.base_count() <= 4 * EDGE_LENGTH {
        return vec![region];
    }
    vec![Interval::new(region.start, region.start + EDGE_LENGTH), Interval::new(region.end - EDGE_LENGTH, region.end)]
}
