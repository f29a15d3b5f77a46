//! The people with a composite that is related to a target. The model has no MNV or complex allele.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::variant::Variant;
use itertools::Itertools;
use parking_lot::Mutex;

use super::Oracle;
use super::alignment::{Edit, Reference, is_related, list_candidate_edits};
use super::coverage::is_structural;
use crate::model::cohort::Dataset;
use crate::model::loci::Locus;

pub const MAX_CLUSTER_GAP: u64 = 10;
pub const MAX_COMPOSITE_SIZE: usize = 8;
/// Variants that are further from the target are ignored.
const MAX_DISTANCE: u64 = 30;
/// No repeat of the model, with a small deletion, is longer.
const MAX_VARIANT_LENGTH: u64 = 150;

#[derive(Default)]
pub struct RelatedComposites {
    /// The people who have one, and do not carry the query.
    pub people: BTreeSet<u32>,
    /// The variants that they consist of.
    pub variants: BTreeSet<Variant>,
}

pub struct NearbyVariant {
    pub variant: Variant,
    /// The leftmost and the rightmost.
    placements: [Edit; 2],
}

impl NearbyVariant {
    pub fn new(variant: Variant, contig: &impl Reference) -> Self {
        let edit = Edit::from_variant(&variant);
        Self { variant, placements: [edit.clone(), edit.shift_fully(contig, true)] }
    }

    /// Returns the number of bases between its fully justified interval, and the bases from `start` to before `end`.
    pub fn measure_gap(&self, start: u64, end: u64) -> u64 {
        self.placements[0].position.max(start).saturating_sub(self.placements[1].get_end().min(end))
    }
}

/// An index into the nearby variants, and the index of its haplotype if that is known.
type CarriedVariant = (usize, Option<usize>);

/// By the position in the period and the ALT index of each nearby variant, the combinations that people carry.
pub(super) type CombinationCache = Mutex<HashMap<Vec<(u64, usize)>, Arc<OnceLock<Arc<[Vec<CarriedVariant>]>>>>>;

impl Oracle<'_> {
    pub fn find_related_composites(&self, contig_index: usize, query: &Variant) -> RelatedComposites {
        let (contig, mut related) = (&self.model.contigs[contig_index], RelatedComposites::default());
        if query.alternate.starts_with('<') || query.reference.len() as u64 > MAX_VARIANT_LENGTH {
            return related;
        }
        let edit = Edit::from_variant(query);
        let (start, end) = (edit.position, edit.shift_fully(contig, true).get_end());
        let (variants, alleles) = self.list_nearby_variants(contig_index, start, end);
        let lacks_query =
            |carried: &[CarriedVariant]| carried.iter().all(|&(index, _)| variants[index].variant != *query);
        let combinations = self.list_carried_combinations(&alleles);
        let subsets = combinations.iter().filter(|carried| lacks_query(carried));
        let related_subsets = (subsets.flat_map(|carried| list_subsets(&variants, carried, start, end)).unique())
            .filter(|subset| has_placement(&variants, subset, |edits| is_related(contig, &edit, edits)))
            .collect_vec();
        if related_subsets.is_empty() {
            return related;
        }
        related.variants.extend(related_subsets.iter().flatten().map(|&index| variants[index].variant.clone()));
        for (carried, people) in self.group_carriers(&alleles, |_| true) {
            let mut subsets = list_subsets(&variants, &carried, start, end).into_iter();
            if lacks_query(&carried) && subsets.any(|subset| related_subsets.contains(&subset)) {
                related.people.extend(people);
            }
        }
        related
    }

    /// Returns whether a composite at the site `site_index` crosses an edge of the ascending `intervals`, and is related
    /// to a variant in them that `is_kept`.
    pub fn has_composite_at_edge(
        &self,
        contig_index: usize,
        site_index: usize,
        intervals: &[Interval],
        is_kept: impl Fn(&Variant) -> bool,
    ) -> bool {
        let contig = &self.model.contigs[contig_index];
        let is_inside = |edit: &Edit| {
            let end = edit.shift_fully(contig, true).get_end() - u64::from(edit.deleted_count > 0);
            overlaps_any(intervals, Interval::new(edit.to_variant(contig).position, end))
        };
        intervals.iter().flat_map(|interval| [interval.start, interval.end]).any(|edge| {
            let (variants, alleles) = self.list_nearby_variants(contig_index, edge, edge + 1);
            let people = self.group_carriers(&alleles, |dataset| dataset.site_index == site_index);
            let has_related_variant = |edits: &[&Edit]| {
                let positions = edits[0].position.saturating_sub(MAX_CLUSTER_GAP).max(2)
                    ..edits[edits.len() - 1].get_end() + MAX_CLUSTER_GAP;
                let mut candidates = positions.flat_map(|position| list_candidate_edits(contig, position, edits));
                candidates.any(|edit| {
                    is_inside(&edit) && is_related(contig, &edit, edits) && is_kept(&edit.to_variant(contig))
                })
            };
            let subsets = people.keys().flat_map(|carried| list_subsets(&variants, carried, edge, edge + 1)).unique();
            let mut subsets =
                subsets.filter(|subset| !subset.iter().all(|&index| is_inside(&variants[index].placements[0])));
            subsets.any(|subset| has_placement(&variants, &subset, has_related_variant))
        })
    }

    /// Returns the small variants near the bases from `start` to before `end`, and the locus and ALT index of each.
    fn list_nearby_variants(
        &self,
        contig_index: usize,
        start: u64,
        end: u64,
    ) -> (Vec<NearbyVariant>, Vec<(Locus<'_>, usize)>) {
        let contig = &self.model.contigs[contig_index];
        let interval = Interval::new(start.saturating_sub(MAX_DISTANCE + MAX_VARIANT_LENGTH), end + MAX_DISTANCE);
        let variants = self.model.get_loci(contig_index).iter_within(interval).flat_map(|locus| {
            let variants = locus.build_variants().into_iter().enumerate();
            let small_variants = variants.filter(|(_, variant)| !is_structural(variant));
            small_variants.map(move |(index, variant)| (NearbyVariant::new(variant, contig), (locus, index)))
        });
        variants.filter(|(nearby, _)| nearby.measure_gap(start, end) <= MAX_DISTANCE).unzip()
    }

    /// Returns each combination of several of `alleles` that some person carries.
    fn list_carried_combinations(&self, alleles: &[(Locus, usize)]) -> Arc<[Vec<CarriedVariant>]> {
        let compute_combinations = || Arc::from_iter(self.group_carriers(alleles, |_| true).into_keys());
        if self.model.pool.is_none() {
            return compute_combinations();
        }
        let key = alleles.iter().map(|(locus, index)| (locus.contig.reduce_coordinate(locus.position), *index));
        let entry = self.periodic_combinations.lock().entry(key.collect()).or_default().clone();
        entry.get_or_init(compute_combinations).clone()
    }

    /// Returns the people who carry several of `alleles`, by the alleles that they carry.
    fn group_carriers(
        &self,
        alleles: &[(Locus, usize)],
        is_selected: impl Fn(&Dataset) -> bool,
    ) -> HashMap<Vec<CarriedVariant>, Vec<u32>> {
        let mut calls = Vec::new();
        for (variant_index, &(locus, alternate_index)) in alleles.iter().enumerate() {
            self.visit_listings(&locus, alternate_index, |dataset, record| {
                for call in self.iter_included_calls(dataset, record).take_while(|_| is_selected(dataset)) {
                    if call.genotype.count_copies(alternate_index as u8 + 1) > 0 {
                        calls.push((dataset.people.start + call.sample_index, (variant_index, None)));
                    }
                }
            });
        }
        calls.sort();
        let calls_by_person = calls.chunk_by(|left, right| left.0 == right.0).filter(|calls| calls.len() > 1);
        calls_by_person.map(|calls| (calls.iter().map(|call| call.1).collect_vec(), calls[0].0)).into_group_map()
    }
}

pub fn split_clusters(variants: &[NearbyVariant], carried: &[CarriedVariant]) -> Vec<Vec<CarriedVariant>> {
    let mut clusters = Vec::<Vec<CarriedVariant>>::new();
    for &member in carried {
        let [first, last] = &variants[member.0].placements;
        let is_near =
            |other: &CarriedVariant| variants[other.0].measure_gap(first.position, last.get_end()) <= MAX_CLUSTER_GAP;
        match clusters.last_mut().filter(|cluster| cluster.iter().any(is_near)) {
            Some(cluster) => cluster.push(member),
            None => clusters.push(vec![member]),
        }
    }
    clusters
}

/// Returns the compatible subsets of the variants of each cluster that are nearest to the bases from `start` to `end`.
pub fn list_subsets(variants: &[NearbyVariant], carried: &[CarriedVariant], start: u64, end: u64) -> Vec<Vec<usize>> {
    let mut subsets = Vec::new();
    for cluster in split_clusters(variants, carried) {
        let nearest = cluster
            .into_iter()
            .sorted_by_key(|member| variants[member.0].measure_gap(start, end))
            .take(MAX_COMPOSITE_SIZE);
        let compatible = nearest
            .powerset()
            .filter(|subset| subset.len() > 1 && subset.iter().filter_map(|member| member.1).all_equal());
        subsets.extend(compatible.map(|subset| subset.iter().map(|member| member.0).collect_vec()));
    }
    subsets
}

/// Returns whether `condition` holds for some disjoint placements of the variants at `indexes`.
pub fn has_placement(variants: &[NearbyVariant], indexes: &[usize], condition: impl Fn(&[&Edit]) -> bool) -> bool {
    has_continuation(&[], &indexes.iter().map(|&index| &variants[index]).collect_vec(), &condition)
}

/// Places each of `variants` after `edits`: at either end of its repeat, or directly after the previous edit.
fn has_continuation(edits: &[&Edit], variants: &[&NearbyVariant], condition: &dyn Fn(&[&Edit]) -> bool) -> bool {
    let previous_end = edits.last().map_or(0, |edit| edit.get_end());
    let has_next_variant = |index: usize| {
        let (other_variants, [first, last]) =
            ([&variants[..index], &variants[index + 1..]].concat(), &variants[index].placements);
        let mut adjacent = Edit { position: previous_end.max(first.position), ..first.clone() };
        adjacent.bases.rotate_left((adjacent.position - first.position) as usize % first.bases.len().max(1));
        let mut placements = [&adjacent, last].into_iter().dedup();
        last.position >= previous_end
            && placements.any(|edit| has_continuation(&[edits, &[edit]].concat(), &other_variants, condition))
    };
    if variants.is_empty() { condition(edits) } else { (0..variants.len()).any(has_next_variant) }
}
