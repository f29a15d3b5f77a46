//! Finds the composites of a person's alleles that are related to a query.

use std::collections::HashMap;

use itertools::Itertools;

use super::allele::Allele;
use super::bound::may_contain_allele;
use super::composite::{CarriedAllele, Composite, split_clusters};
use super::decomposition::decompose_composite;
use super::distance::COST_MODELS;
use crate::ambiguity::compute_certain_interval;
use crate::filter::VariantFilter;
use crate::interval::Interval;
use crate::normalize::ContigSequence;
use crate::variant::{Variant, VariantAttributes};

/// The most alleles of one composite.
const MAX_COMPOSITE_SIZE: usize = 6;
/// The nearest alleles of a cluster from which the composites of a variant are chosen. They can be on two haplotypes.
const MAX_CANDIDATE_COUNT: usize = 8;
/// After about this many cells of alignment tables in one cost model, each further composite of a search counts as related.
const MAX_CELL_COUNT: usize = 200_000_000;

#[derive(Clone, Copy)]
pub enum Target<'a> {
    Variant(&'a Allele),
    Region(RegionTarget<'a>),
}

/// A condition on variants that depends on the reference.
pub trait VariantCondition {
    fn may_match(&self, variant: &Variant, sequence: &dyn ContigSequence) -> bool;
}

/// Each variant that overlaps `interval` and is kept.
#[derive(Clone, Copy)]
pub struct RegionTarget<'a> {
    pub interval: Interval,
    pub filter: Option<&'a VariantFilter>,
    pub condition: Option<&'a dyn VariantCondition>,
    /// The sorted variants that are too frequent. A composite counts as being as frequent as its rarest allele.
    pub frequent_variants: &'a [Variant],
}

impl RegionTarget<'_> {
    fn is_frequent(&self, variant: &Variant) -> bool {
        self.frequent_variants.binary_search(variant).is_ok()
    }

    fn keeps_variant(&self, variant: &Variant, sequence: Option<&dyn ContigSequence>) -> bool {
        !self.is_frequent(variant)
            && self.filter.is_none_or(|filter| filter.matches(variant, VariantAttributes::default()))
            && self.condition.zip(sequence).is_none_or(|(condition, sequence)| condition.may_match(variant, sequence))
    }
}

/// Compares the haplotypes of many people with one target.
///
/// ```
/// use fedvar_genome::haplotype::{Allele, CarriedAllele, CompositeSearch, Target};
/// use fedvar_genome::variant::Variant;
///
/// let create_allele = |position, reference: &str, alternate: &str| {
///     let end = position + reference.len() as u64 - 1;
///     Allele::new(&Variant { position, reference: reference.into(), alternate: alternate.into(), end }, None).unwrap()
/// };
/// let (query, alleles) = (create_allele(7, "GG", "AT"), [create_allele(7, "G", "A"), create_allele(8, "G", "T")]);
/// let mut search = CompositeSearch::new(Target::Variant(&query), &alleles, None);
/// let [first, second] = [0, 1].map(|allele_index| CarriedAllele { allele_index, phase: None });
/// assert_eq!(search.find_related_alleles(vec![first, second]), [0, 1]);
/// assert!(search.find_related_alleles(vec![second]).is_empty());
/// ```
pub struct CompositeSearch<'a> {
    target: Target<'a>,
    alleles: &'a [Allele],
    sequence: Option<&'a dyn ContigSequence>,
    /// The results of [`Self::search_cluster`].
    cluster_results: HashMap<Vec<CarriedAllele>, Vec<usize>>,
    /// Whether some placement of these alleles is related.
    subset_results: HashMap<Vec<usize>, bool>,
    cell_count: usize,
}

impl<'a> CompositeSearch<'a> {
    /// `alleles` are the small variants in the [`super::compute_neighborhood`] of `target` that can be aligned.
    pub fn new(target: Target<'a>, alleles: &'a [Allele], sequence: Option<&'a dyn ContigSequence>) -> Self {
        Self {
            target,
            alleles,
            sequence,
            cluster_results: HashMap::new(),
            subset_results: HashMap::new(),
            cell_count: 0,
        }
    }

    /// Returns false only if [`Self::find_related_alleles`] finds nothing for anybody, so that it does not matter who
    /// carries which allele.
    pub fn may_find_alleles(&mut self) -> bool {
        self.may_find_among(0..self.alleles.len())
    }

    /// Does [`Self::may_find_alleles`] for people who have no alleles but those at `allele_indexes`.
    pub fn may_find_among(&mut self, allele_indexes: impl ExactSizeIterator<Item = usize>) -> bool {
        if allele_indexes.len() < self.get_min_size() {
            return false;
        }
        let members = allele_indexes.map(|allele_index| CarriedAllele { allele_index, phase: None });
        self.list_clusters(members.collect()).into_iter().any(|cluster| match cluster.len() {
            0..=MAX_COMPOSITE_SIZE => !self.search_cluster(&cluster).is_empty(),
            _ => self.may_be_related(&cluster),
        })
    }

    /// Returns the indexes of the alleles of the smallest related composite of one person's `carried_alleles`, or none.
    pub fn find_related_alleles(&mut self, carried_alleles: Vec<CarriedAllele>) -> Vec<usize> {
        for mut cluster in self.list_clusters(carried_alleles) {
            renumber_phase_sets(&mut cluster);
            let indexes = self.cluster_results.get(&cluster).cloned().unwrap_or_else(|| self.search_cluster(&cluster));
            self.cluster_results.insert(cluster, indexes.clone());
            if !indexes.is_empty() {
                return indexes;
            }
        }
        Vec::new()
    }

    /// The relation of a variant to a single allele needs no search; see [`Allele::contains_allele`].
    fn get_min_size(&self) -> usize {
        match self.target {
            Target::Variant(_) => 2,
            Target::Region(_) => 1,
        }
    }

    fn list_clusters(&self, members: Vec<CarriedAllele>) -> Vec<Vec<CarriedAllele>> {
        let mut clusters = split_clusters(members, self.alleles);
        if matches!(self.target, Target::Variant(query) if query.is_composite()) {
            clusters = vec![clusters.concat()];
        }
        clusters.retain(|cluster| cluster.len() >= self.get_min_size());
        clusters
    }

    fn select_alleles(&self, members: &[CarriedAllele]) -> Vec<&'a Allele> {
        members.iter().map(|member| &self.alleles[member.allele_index]).collect()
    }

    fn may_be_related(&self, members: &[CarriedAllele]) -> bool {
        match self.target {
            // Two gaps cost more than two mismatches and the tolerance, less the query's own mismatch.
            Target::Variant(query) if members.len() <= 2 && self.has_only_other_snvs(members, query) => false,
            // The subsets of fewer alleles are compared sooner than their graph.
            Target::Variant(query) if members.len() > 3 => {
                may_contain_allele(&self.select_alleles(members), query, self.sequence)
            }
            _ => true,
        }
    }

    /// Returns whether `query` and all `members` are SNVs, and none of those is the query.
    fn has_only_other_snvs(&self, members: &[CarriedAllele], query: &Allele) -> bool {
        let mut alleles = members.iter().map(|member| &self.alleles[member.allele_index]);
        query.is_snv() && alleles.all(|allele| allele.is_snv() && allele.edit != query.edit)
    }

    fn search_cluster(&mut self, cluster: &[CarriedAllele]) -> Vec<usize> {
        let query = match self.target {
            Target::Variant(query) => query,
            Target::Region(_) => {
                let mut runs = cluster.windows(cluster.len().min(MAX_COMPOSITE_SIZE));
                return runs.find_map(|run| self.search_subsets(run)).unwrap_or_default();
            }
        };
        let (alleles, mut members) = (self.alleles, cluster.to_vec());
        let measure_gap = |member: &CarriedAllele| alleles[member.allele_index].measure_gap(query);
        members.sort_by_key(measure_gap);
        if let Some(indexes) = self.search_subsets(&members[..members.len().min(MAX_CANDIDATE_COUNT)]) {
            return indexes;
        }
        // The query can consist of more alleles than a composite has.
        members.retain(|member| measure_gap(member) == 0);
        let has_enough_changes = || {
            COST_MODELS.iter().enumerate().any(|(index, model)| {
                let total_cost: usize = members.iter().map(|member| alleles[member.allele_index].costs[index]).sum();
                total_cost + model.tolerance >= query.costs[index]
            })
        };
        let is_crowded = query.is_composite() && members.len() > MAX_COMPOSITE_SIZE;
        let is_related = is_crowded && has_enough_changes() && self.may_be_related(&members);
        members.iter().filter(|_| is_related).map(|member| member.allele_index).collect()
    }

    /// Returns the allele indexes of the first of the smallest related subsets of `members`.
    fn search_subsets(&mut self, members: &[CarriedAllele]) -> Option<Vec<usize>> {
        if !self.may_be_related(members) {
            return None;
        }
        let subsets = (self.get_min_size()..=members.len().min(MAX_COMPOSITE_SIZE))
            .flat_map(|size| members.iter().combinations(size));
        let is_compatible = |subset: &Vec<&CarriedAllele>| {
            !subset.iter().array_combinations().any(|[left, right]| left.is_in_trans(**right))
        };
        let mut subsets = subsets
            .filter(is_compatible)
            .map(|subset| subset.iter().map(|member| member.allele_index).sorted().collect_vec());
        subsets.find(|indexes| self.is_subset_related(indexes))
    }

    fn is_subset_related(&mut self, indexes: &[usize]) -> bool {
        if let Some(&is_related) = self.subset_results.get(indexes) {
            return is_related;
        }
        let alleles = indexes.iter().map(|&index| &self.alleles[index]).collect_vec();
        let is_composite = alleles.len() > 1 || alleles[0].is_composite();
        let is_related = is_composite
            && Composite::list_haplotypes(&alleles, self.sequence).iter().any(|composite| self.is_related(composite));
        self.subset_results.insert(indexes.to_vec(), is_related);
        is_related
    }

    fn is_related(&mut self, composite: &Composite<'_>) -> bool {
        let region = match self.target {
            _ if self.cell_count > MAX_CELL_COUNT => return true,
            Target::Variant(query) => {
                self.cell_count += 2 * composite.sum_costs(0).pow(2) + query.variant.reference.len();
                return composite.contains_allele(query, self.sequence);
            }
            Target::Region(region) => region,
        };
        if composite.alleles.iter().all(|allele| region.is_frequent(&allele.variant)) {
            return false;
        }
        let Some(decomposition) = decompose_composite(composite, self.sequence) else { return false };
        self.cell_count += decomposition.cell_count;
        let is_in_region =
            |variant: &&Variant| compute_certain_interval(variant, self.sequence).overlaps(region.interval);
        // The whole composite also spans bases that it does not change.
        let is_whole_kept =
            decomposition.whole.iter().filter(is_in_region).any(|whole| region.keeps_variant(whole, self.sequence));
        let mut rare_parts = decomposition.parts.iter().filter(is_in_region).filter(|part| !region.is_frequent(part));
        decomposition.unaligned_interval.is_some_and(|interval| interval.overlaps(region.interval))
            || rare_parts.any(|part| is_whole_kept || region.keeps_variant(part, self.sequence))
    }
}

/// Numbers the phase sets of `cluster` by their first members, so that people with equal haplotypes share a result.
fn renumber_phase_sets(cluster: &mut [CarriedAllele]) {
    let phase_sets = cluster.iter().filter_map(|member| Some(member.phase?.phase_set)).collect_vec();
    for phase in cluster.iter_mut().filter_map(|member| member.phase.as_mut()) {
        phase.phase_set = phase_sets.iter().take_while(|&&phase_set| phase_set != phase.phase_set).count() as u32;
    }
}
