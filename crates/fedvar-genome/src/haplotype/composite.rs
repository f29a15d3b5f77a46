//! The composites of one person's alleles.

use std::borrow::Cow;

use itertools::Itertools;

use super::MAX_CLUSTER_GAP;
use super::allele::{Allele, Edit, Window};
use super::distance::{COST_MODELS, compute_counted_distance};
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
    /// Returns whether no phase puts two of `alleles` on different haplotypes.
    pub fn may_be_in_cis(alleles: &[Self]) -> bool {
        !alleles.iter().array_combinations().any(|[left, right]| left.is_in_trans(*right))
    }

    fn is_in_trans(self, other: Self) -> bool {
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
    pub edits: Vec<Cow<'a, Edit>>,
}

impl<'a> Composite<'a> {
    /// Returns a composite for each haplotype that disjoint placements of `alleles` give.
    ///
    /// An indel gives the same haplotype anywhere between its two neighbors, so only the order of the alleles matters.
    pub fn list_haplotypes(alleles: &'a [&'a Allele], sequence: Option<&dyn ContigSequence>) -> Vec<Self> {
        let mut composites = Vec::new();
        visit_orders(&mut alleles.to_vec(), &mut Vec::new(), &mut |edits| {
            composites.push(Self { alleles, edits: edits.to_vec() });
        });
        if composites.len() > 1
            && let Some(window) = Window::enclose_alleles(alleles.iter().copied(), sequence)
        {
            composites = composites.into_iter().unique_by(|composite| window.apply_edits(&composite.edits)).collect();
        }
        composites
    }

    /// Returns an upper bound of the length of [`Self::list_haplotypes`], which is 0 only if that is.
    pub fn count_orders(alleles: &[&'a Allele]) -> usize {
        let mut order_count = 0;
        visit_orders(&mut alleles.to_vec(), &mut Vec::new(), &mut |_| order_count += 1);
        order_count
    }

    /// Returns an upper bound of its distance from the reference, in the cost model at `model_index`.
    pub fn sum_costs(&self, model_index: usize) -> usize {
        self.alleles.iter().map(|allele| allele.costs[model_index]).sum()
    }

    /// Returns whether `query` is a part of its ungapped alignment to the reference, or of one that is nearly
    /// optimal in any cost model.
    pub fn contains_allele(&self, query: &Allele, sequence: Option<&dyn ContigSequence>) -> bool {
        self.align_allele(query, sequence, &mut 0)
    }

    /// Does [`Self::contains_allele`], and adds the work of its alignments to `cell_count`.
    pub(super) fn align_allele(
        &self,
        query: &Allele,
        sequence: Option<&dyn ContigSequence>,
        cell_count: &mut usize,
    ) -> bool {
        let alleles = self.alleles.iter().copied().chain([query]);
        let Some(window) = Window::enclose_alleles(alleles.clone(), sequence) else { return false };
        let (haplotype, query_bases) = (window.apply_edits(&self.edits), window.apply_edits(&[&query.edit]));
        let has_query_base = |(index, &base): (usize, &u8)| base == window.bases[index] || base == haplotype[index];
        let is_ungapped = query.keeps_length() && haplotype.len() == query_bases.len();
        if haplotype == query_bases || (is_ungapped && query_bases.iter().enumerate().all(has_query_base)) {
            return true;
        }
        if !alleles.clone().all(Allele::can_be_aligned) {
            return false;
        }
        COST_MODELS.into_iter().enumerate().any(|(index, model)| {
            let mut compute_distance =
                |bases: &[u8], max_cost| compute_counted_distance(bases, &haplotype, model, max_cost, cell_count);
            let mut compute_excess_cost = || {
                let (max_cost, query_cost) = (self.sum_costs(index), query.costs[index]);
                let max_remaining_cost = (max_cost + model.tolerance).checked_sub(query_cost)?;
                let remaining_cost = compute_distance(&query_bases, max_remaining_cost)?;
                let least_cost = compute_distance(&window.bases, max_cost).unwrap_or(max_cost);
                Some((query_cost + remaining_cost).saturating_sub(least_cost))
            };
            compute_excess_cost().is_some_and(|cost| cost <= model.tolerance)
        })
    }
}

/// Visits `edits` followed by each possible order of `alleles`, with each of those as far left as it fits.
fn visit_orders<'a>(
    alleles: &mut [&'a Allele],
    edits: &mut Vec<Cow<'a, Edit>>,
    visit: &mut impl FnMut(&[Cow<'a, Edit>]),
) {
    if alleles.is_empty() {
        return visit(edits);
    }
    for index in 0..alleles.len() {
        alleles.swap(0, index);
        let edit = alleles[0].shift_edit(edits.last().map_or(0, |edit| edit.end));
        if alleles[1..].iter().all(|allele| allele.get_max_start() >= edit.end) {
            edits.push(edit);
            visit_orders(&mut alleles[1..], edits, visit);
            edits.pop();
        }
        alleles.swap(0, index);
    }
}

impl Allele {
    /// Returns whether it is a composite to which `query` is related.
    pub fn contains_allele(&self, query: &Self, sequence: Option<&dyn ContigSequence>) -> bool {
        self.is_composite()
            && Composite { alleles: &[self], edits: vec![Cow::Borrowed(&self.edit)] }.contains_allele(query, sequence)
    }

    /// Returns whether a caller can have written `part` for some of its edits, and nothing for the others.
    pub fn may_be_called_as(&self, part: &Self, sequence: Option<&dyn ContigSequence>) -> bool {
        self.may_be_partly_called() && self.contains_allele(part, sequence)
    }
}
