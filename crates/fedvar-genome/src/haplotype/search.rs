//! Finds the composites of a person's alleles that are related to a query.

use std::collections::HashMap;

use itertools::Itertools;

use super::MAX_CLUSTER_GAP;
use super::allele::{Allele, enclose_positions};
use super::bound::{count_graph_cells, may_contain_allele};
use super::composite::{CarriedAllele, Composite, split_clusters};
use super::decomposition::{decompose_composite, list_short_changes};
use super::distance::COST_MODELS;
use crate::ambiguity::compute_certain_interval;
use crate::filter::VariantFilter;
use crate::interval::Interval;
use crate::normalize::ContigSequence;
use crate::variant::{Variant, VariantAttributes};

/// Every subset of this many alleles of a cluster is compared. They can be on two haplotypes.
const MAX_COMPOSITE_SIZE: usize = 8;
/// Subsets of this many alleles are cheap enough for each window of a long cluster, and for the alleles of all people.
const MAX_WINDOW_SIZE: usize = 6;
/// Alleles with at most this many bases between them can be in one codon.
const MAX_CODON_GAP: u64 = 1;

/// The budgets of a search, in cells of an alignment table. They count work and not time, so that equal data gives
/// equal answers.
const MAX_VARIANT_CELL_COUNT: usize = 100_000_000;
const MAX_REGION_CELL_COUNT: usize = 300_000_000;
/// The time of a graph grows with the square of its window's length.
const MAX_GRAPH_LENGTH: usize = 400;
/// A longer run of only substitutions is compared this near the query. Unlike indels, they cannot move in their repeat.
const MAX_SUBSTITUTION_GAP: u64 = 50;
/// What it costs to list a subset, and to read and copy one base of a haplotype.
const SUBSET_CELL_COUNT: usize = 100;
const BASE_CELL_COUNT: usize = 40;

#[derive(Clone, Copy)]
pub enum Target<'a> {
    Variant(&'a Allele),
    Region(RegionTarget<'a>),
}

/// A condition on variants that depends on the reference.
pub trait VariantCondition {
    fn may_match(&self, variant: &Variant, sequence: &dyn ContigSequence) -> bool;

    /// Returns whether it names a change, which [`list_short_changes`] need not have.
    fn is_specific(&self) -> bool;
}

/// Each variant that overlaps `interval` and is kept.
#[derive(Clone, Copy)]
pub struct RegionTarget<'a> {
    pub interval: Interval,
    pub filter: Option<&'a VariantFilter>,
    pub condition: Option<&'a dyn VariantCondition>,
    /// The sorted variants that are too frequent. A composite of only these is not found.
    pub frequent_variants: &'a [Variant],
    /// See [`CompositeSearch::list_frequent_composites`].
    pub lists_frequent_composites: bool,
}

impl RegionTarget<'_> {
    pub fn unfiltered(interval: Interval) -> Self {
        Self { interval, filter: None, condition: None, frequent_variants: &[], lists_frequent_composites: false }
    }

    /// Returns whether a change of the bases near `alleles` can be in the region, and meet its condition.
    fn may_keep_change(&self, alleles: &[&Allele], sequence: Option<&dyn ContigSequence>) -> bool {
        let positions = enclose_positions(alleles.iter().copied());
        let bases = Interval::new(positions.start, positions.end);
        let bases = bases.extend_left(MAX_CLUSTER_GAP).extend_right(MAX_CLUSTER_GAP).intersect(self.interval);
        bases.is_some_and(|bases| {
            self.condition.filter(|condition| !condition.is_specific()).zip(sequence).is_none_or(
                |(condition, sequence)| {
                    list_short_changes(bases, sequence).iter().any(|variant| condition.may_match(variant, sequence))
                },
            )
        })
    }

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
/// use fedvar_genome::haplotype::{Allele, CarriedAllele, CompositeSearch, Owner, Target};
/// use fedvar_genome::variant::Variant;
///
/// let create_allele = |position, reference: &str, alternate: &str| {
///     let end = position + reference.len() as u64 - 1;
///     Allele::new(&Variant { position, reference: reference.into(), alternate: alternate.into(), end }, None).unwrap()
/// };
/// let (query, alleles) = (create_allele(7, "GG", "AT"), [create_allele(7, "G", "A"), create_allele(8, "G", "T")]);
/// let mut search = CompositeSearch::new(Target::Variant(&query), &alleles, None);
/// let [first, second] = [0, 1].map(|allele_index| CarriedAllele { allele_index, phase: None });
/// assert_eq!(search.find_related_alleles(vec![first, second], Owner::Person), [0, 1]);
/// assert!(search.find_related_alleles(vec![second], Owner::Person).is_empty());
/// ```
pub struct CompositeSearch<'a> {
    target: Target<'a>,
    alleles: &'a [Allele],
    sequence: Option<&'a dyn ContigSequence>,
    /// The results of [`Self::search_cluster`].
    cluster_results: HashMap<(Vec<CarriedAllele>, Owner), Vec<usize>>,
    /// Whether some placement of these alleles is related.
    subset_results: HashMap<Vec<usize>, bool>,
    /// By allele, the results of [`Allele::may_be_called_as`].
    part_results: HashMap<usize, bool>,
    frequent_composites: Vec<Vec<usize>>,
    has_long_run: bool,
    cell_count: usize,
}

/// Who has the alleles of a cluster.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Owner {
    Person,
    /// Some are of records without genotypes. Those of a large cohort are dense everywhere, so their number shows nothing.
    Unknown,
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
            part_results: HashMap::new(),
            frequent_composites: Vec::new(),
            has_long_run: false,
            cell_count: 0,
        }
    }

    /// Returns whether a miss proves nothing, because the search is exhausted, or because a person near the queried
    /// variant has more alleles than it can combine.
    pub fn has_reached_bound(&self) -> bool {
        self.has_long_run || self.is_exhausted()
    }

    /// Returns whether the search has used its budget. It then finds nothing more.
    pub fn is_exhausted(&self) -> bool {
        self.cell_count
            > match self.target {
                Target::Variant(_) => MAX_VARIANT_CELL_COUNT,
                Target::Region(_) => MAX_REGION_CELL_COUNT,
            }
    }

    /// Returns the allele indexes of the searched composites of frequent variants that can be in one codon, and that
    /// the region keeps as a whole. Such a composite is related only if it is rare itself.
    pub fn list_frequent_composites(&self) -> &[Vec<usize>] {
        &self.frequent_composites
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
        let may_find = self.list_clusters(members.collect()).into_iter().any(|cluster| match cluster.len() {
            0..=MAX_WINDOW_SIZE => !self.search_cluster(&cluster, Owner::Person).is_empty(),
            _ => self.may_be_related(&cluster) || self.find_called_parts(&cluster).is_some(),
        });
        may_find || self.is_exhausted() || !self.frequent_composites.is_empty()
    }

    /// Returns the indexes of the alleles of the smallest related composite of one person's `carried_alleles`, or none.
    pub fn find_related_alleles(&mut self, carried_alleles: Vec<CarriedAllele>, owner: Owner) -> Vec<usize> {
        for mut cluster in self.list_clusters(carried_alleles) {
            renumber_phase_sets(&mut cluster);
            let key = (cluster, owner);
            let indexes = self.cluster_results.get(&key).cloned().unwrap_or_else(|| self.search_cluster(&key.0, owner));
            self.cluster_results.insert(key, indexes.clone());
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

    fn may_be_related(&mut self, members: &[CarriedAllele]) -> bool {
        match self.target {
            // Two gaps cost more than two mismatches and the tolerance, less the query's own mismatch.
            Target::Variant(query) if members.len() <= 2 && self.has_only_other_snvs(members, query) => false,
            // The subsets of fewer alleles are compared sooner than their graph.
            Target::Variant(query) if members.len() > 3 => {
                let alleles = self.select_alleles(members);
                let length = measure_window(&alleles, query);
                let is_too_long = length > MAX_GRAPH_LENGTH;
                self.cell_count += if is_too_long { length } else { count_graph_cells(length, alleles.len()) };
                is_too_long || self.is_exhausted() || may_contain_allele(&alleles, query, self.sequence)
            }
            _ => true,
        }
    }

    /// Does [`Self::may_be_related`] for a run whose `members` ascend by their gap to `query`.
    fn may_be_related_to_run(&mut self, mut members: &[CarriedAllele], query: &Allele) -> bool {
        let alleles = self.select_alleles(members);
        if measure_window(&alleles, query) > MAX_GRAPH_LENGTH && alleles.iter().all(|allele| allele.keeps_length()) {
            members = &members[..alleles.partition_point(|allele| allele.measure_gap(query) <= MAX_SUBSTITUTION_GAP)];
        }
        members.len() > MAX_COMPOSITE_SIZE && self.may_be_related(members)
    }

    /// Returns whether `query` and all `members` are SNVs, and none of those is the query.
    fn has_only_other_snvs(&self, members: &[CarriedAllele], query: &Allele) -> bool {
        let mut alleles = members.iter().map(|member| &self.alleles[member.allele_index]);
        query.is_snv() && alleles.all(|allele| allele.is_snv() && allele.edit != query.edit)
    }

    fn search_cluster(&mut self, cluster: &[CarriedAllele], owner: Owner) -> Vec<usize> {
        let indexes = match self.target {
            _ if self.is_exhausted() => None,
            Target::Variant(query) => self.search_near_variant(query, cluster, owner),
            Target::Region(region) => self.search_in_region(region, cluster, owner),
        };
        indexes.filter(|_| !self.is_exhausted()).unwrap_or_default()
    }

    fn search_near_variant(&mut self, query: &Allele, cluster: &[CarriedAllele], owner: Owner) -> Option<Vec<usize>> {
        let (alleles, mut members) = (self.alleles, cluster.to_vec());
        let measure_gap = |member: &CarriedAllele| alleles[member.allele_index].measure_gap(query);
        members.sort_by_key(measure_gap);
        let indexes = self.search_subsets(&members[..members.len().min(MAX_COMPOSITE_SIZE)]);
        if let Some(indexes) = indexes.or_else(|| self.find_called_parts(cluster).filter(|_| owner == Owner::Person)) {
            return Some(indexes);
        }
        let has_enough_changes = |members: &[CarriedAllele]| {
            COST_MODELS.iter().enumerate().any(|(index, model)| {
                let total_cost: usize = members.iter().map(|member| alleles[member.allele_index].costs[index]).sum();
                total_cost + model.tolerance >= query.costs[index]
            })
        };
        // The graph decides for more alleles than a subset has.
        let mut may_be_long_run = |members: &[CarriedAllele]| {
            members.len() > MAX_COMPOSITE_SIZE
                && has_enough_changes(members)
                && self.may_be_related_to_run(members, query)
        };
        let inner_members = &members[..members.partition_point(|member| measure_gap(member) == 0)];
        if query.is_composite() && may_be_long_run(inner_members) {
            return Some(inner_members.iter().map(|member| member.allele_index).collect());
        }
        let is_near = measure_gap(&members[0]) <= MAX_CLUSTER_GAP;
        self.has_long_run |= owner == Owner::Person && is_near && may_be_long_run(&members);
        None
    }

    fn search_in_region(
        &mut self,
        region: RegionTarget<'_>,
        cluster: &[CarriedAllele],
        owner: Owner,
    ) -> Option<Vec<usize>> {
        if cluster.len() <= MAX_COMPOSITE_SIZE {
            return self.search_subsets(cluster);
        }
        let alleles = self.select_alleles(cluster);
        if owner == Owner::Person && !alleles.iter().all(|allele| region.is_frequent(&allele.variant)) {
            self.cell_count += count_bases(alleles.iter().copied()) * SUBSET_CELL_COUNT;
            let is_related = region.may_keep_change(&alleles, self.sequence);
            return is_related.then(|| cluster.iter().map(|member| member.allele_index).collect());
        }
        cluster.windows(MAX_WINDOW_SIZE).find_map(|run| self.search_subsets(run))
    }

    /// Returns two of `members` that can be on one haplotype, and that a caller can have written for a part of the query.
    fn find_called_parts(&mut self, members: &[CarriedAllele]) -> Option<Vec<usize>> {
        let Target::Variant(query) = self.target else { return None };
        if !query.may_be_partly_called() {
            return None;
        }
        let (alleles, sequence) = (self.alleles, self.sequence);
        let is_part = |member: &&CarriedAllele| {
            let index = member.allele_index;
            *self.part_results.entry(index).or_insert_with(|| query.may_be_called_as(&alleles[index], sequence))
        };
        let parts = members.iter().filter(is_part).copied().collect_vec();
        let pairs = parts.into_iter().array_combinations().filter(|pair: &[_; 2]| CarriedAllele::may_be_in_cis(pair));
        let mut pairs = pairs.map(|pair| pair.map(|member| member.allele_index));
        let pair = pairs.find(|pair| Composite::count_orders(&pair.map(|index| &alleles[index])) > 0)?;
        Some(pair.into_iter().sorted().collect())
    }

    /// Returns the allele indexes of the first of the smallest related subsets of `members`.
    fn search_subsets(&mut self, members: &[CarriedAllele]) -> Option<Vec<usize>> {
        if !self.may_be_related(members) {
            return None;
        }
        self.cell_count += SUBSET_CELL_COUNT << members.len();
        let subsets = (self.get_min_size()..=members.len()).flat_map(|size| members.iter().copied().combinations(size));
        let mut subsets = subsets
            .filter(|subset| CarriedAllele::may_be_in_cis(subset))
            .map(|subset| subset.iter().map(|member| member.allele_index).sorted().collect_vec());
        subsets.find(|indexes| self.is_subset_related(indexes))
    }

    /// Also returns true once the search is exhausted, which ends it.
    fn is_subset_related(&mut self, indexes: &[usize]) -> bool {
        if let Some(&is_related) = self.subset_results.get(indexes) {
            return is_related;
        }
        let alleles = indexes.iter().map(|&index| &self.alleles[index]).collect_vec();
        if alleles.len() == 1 && !alleles[0].is_composite() {
            return false;
        }
        self.cell_count += Composite::count_orders(&alleles) * count_bases(alleles.iter().copied()) * BASE_CELL_COUNT;
        let is_related = self.is_exhausted()
            || (Composite::list_haplotypes(&alleles, self.sequence).iter())
                .any(|composite| self.is_related(composite, indexes));
        self.subset_results.insert(indexes.to_vec(), is_related);
        is_related
    }

    /// `indexes` are those of the alleles of `composite`.
    fn is_related(&mut self, composite: &Composite<'_>, indexes: &[usize]) -> bool {
        let region = match self.target {
            _ if self.is_exhausted() => return true,
            Target::Variant(query) => {
                self.cell_count += query.variant.reference.len();
                return composite.align_allele(query, self.sequence, &mut self.cell_count);
            }
            Target::Region(region) => region,
        };
        let is_frequent = composite.alleles.iter().all(|allele| region.is_frequent(&allele.variant));
        let is_adjacent = || {
            let mut pairs = composite.edits.iter().tuple_windows();
            indexes.len() > 1 && pairs.all(|(left, right)| right.start <= left.end + MAX_CODON_GAP)
        };
        if is_frequent && !(region.lists_frequent_composites && is_adjacent()) {
            return false;
        }
        let Some(decomposition) = decompose_composite(composite, self.sequence) else { return false };
        self.cell_count += decomposition.cell_count;
        let is_in_region =
            |variant: &&Variant| compute_certain_interval(variant, self.sequence).overlaps(region.interval);
        // The whole composite also spans bases that it does not change.
        let is_whole_kept =
            decomposition.whole.iter().filter(is_in_region).any(|whole| region.keeps_variant(whole, self.sequence));
        if is_frequent {
            self.frequent_composites.extend(is_whole_kept.then(|| indexes.to_vec()));
            return false;
        }
        let mut rare_parts = decomposition.parts.iter().filter(is_in_region).filter(|part| !region.is_frequent(part));
        decomposition.unaligned_interval.is_some_and(|interval| interval.overlaps(region.interval))
            || rare_parts.any(|part| is_whole_kept || region.keeps_variant(part, self.sequence))
    }
}

fn measure_window(alleles: &[&Allele], query: &Allele) -> usize {
    enclose_positions(alleles.iter().copied().chain([query])).count()
}

fn count_bases<'a>(alleles: impl Iterator<Item = &'a Allele>) -> usize {
    enclose_positions(alleles).count() + 1
}

/// Numbers the phase sets of `cluster` by their first members, so that people with equal haplotypes share a result.
fn renumber_phase_sets(cluster: &mut [CarriedAllele]) {
    let phase_sets = cluster.iter().filter_map(|member| Some(member.phase?.phase_set)).collect_vec();
    for phase in cluster.iter_mut().filter_map(|member| member.phase.as_mut()) {
        phase.phase_set = phase_sets.iter().take_while(|&&phase_set| phase_set != phase.phase_set).count() as u32;
    }
}
