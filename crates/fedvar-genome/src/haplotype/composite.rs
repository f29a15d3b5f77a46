//! The composites of one person's alleles.

use itertools::Itertools;

use super::MAX_CLUSTER_GAP;
use super::allele::{Allele, Edit, Window};
use super::distance::{COST_MODELS, compute_distance};
use crate::normalize::ContigSequence;

/// The haplotype of a phased call with one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Phase {
    pub phase_set: u32,
    /// The index of the allele in GT.
    pub haplotype_index: u8,
}

/// An allele of one person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CarriedAllele {
    /// An index into the alleles of a [`super::CompositeSearch`].
    pub allele_index: usize,
    pub phase: Option<Phase>,
}

impl CarriedAllele {
    pub(super) fn is_in_trans(self, other: Self) -> bool {
        self.phase.zip(other.phase).is_some_and(|(own, other)| own.phase_set == other.phase_set && own != other)
    }
}

/// Divides `members`, which are indexes into `alleles`, into clusters. Each ascends by position.
pub(super) fn split_clusters(mut members: Vec<CarriedAllele>, alleles: &[Allele]) -> Vec<Vec<CarriedAllele>> {
    members.sort_by_key(|member| (alleles[member.allele_index].get_positions().start, member.allele_index));
    let (mut clusters, mut cluster_end) = (Vec::<Vec<_>>::new(), 0);
    for member in members {
        let positions = alleles[member.allele_index].get_positions();
        match clusters.last_mut().filter(|_| positions.start <= cluster_end + MAX_CLUSTER_GAP) {
            Some(cluster) => cluster.push(member),
            None => clusters.push(vec![member]),
        }
        cluster_end = cluster_end.max(positions.end);
    }
    clusters
}

/// Some alleles on one haplotype, each at one of its placements.
pub(super) struct Composite<'a> {
    pub alleles: &'a [&'a Allele],
    /// Ascending and disjoint.
    pub edits: Vec<&'a Edit>,
}

impl<'a> Composite<'a> {
    /// Returns a composite for each choice of placements of `alleles` in which none overlap.
    pub fn list_placements(alleles: &'a [&'a Allele]) -> impl Iterator<Item = Self> {
        alleles.iter().map(|allele| &allele.placements).multi_cartesian_product().filter_map(move |mut edits| {
            edits.sort();
            edits.is_sorted_by(|left, right| left.end <= right.start).then_some(Self { alleles, edits })
        })
    }

    /// Returns an upper bound of its distance from the reference, in the cost model at `model_index`.
    pub fn sum_costs(&self, model_index: usize) -> usize {
        self.alleles.iter().map(|allele| allele.costs[model_index]).sum()
    }

    /// Returns whether `query` is a part of its ungapped alignment to the reference, or of one that is nearly
    /// optimal in any cost model.
    pub fn contains_allele(&self, query: &Allele, sequence: Option<&dyn ContigSequence>) -> bool {
        let alleles = self.alleles.iter().copied().chain([query]);
        let Some(window) = Window::enclose_alleles(alleles.clone(), sequence) else { return false };
        let (haplotype, query_bases) = (window.apply_edits(&self.edits), window.apply_edits(&[&query.placements[0]]));
        let has_query_base = |(index, &base): (usize, &u8)| base == window.bases[index] || base == haplotype[index];
        let is_ungapped = query.keeps_length() && haplotype.len() == query_bases.len();
        if haplotype == query_bases || (is_ungapped && query_bases.iter().enumerate().all(has_query_base)) {
            return true;
        }
        if !alleles.clone().all(Allele::can_be_aligned) {
            return false;
        }
        COST_MODELS.into_iter().enumerate().any(|(index, model)| {
            let compute_excess_cost = || {
                let (max_cost, query_cost) = (self.sum_costs(index), query.costs[index]);
                let max_remaining_cost = (max_cost + model.tolerance).checked_sub(query_cost)?;
                let remaining_cost = compute_distance(&query_bases, &haplotype, model, max_remaining_cost)?;
                let least_cost = compute_distance(&window.bases, &haplotype, model, max_cost).unwrap_or(max_cost);
                Some((query_cost + remaining_cost).saturating_sub(least_cost))
            };
            compute_excess_cost().is_some_and(|cost| cost <= model.tolerance)
        })
    }
}

impl Allele {
    /// Returns whether it is a composite to which `query` is related.
    pub fn contains_allele(&self, query: &Self, sequence: Option<&dyn ContigSequence>) -> bool {
        self.is_composite()
            && Composite { alleles: &[self], edits: vec![&self.placements[0]] }.contains_allele(query, sequence)
    }
}
