//! The related composites of some people of a dataset, by docs/reference/verdicts.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use fedvar_genome::ambiguity::compute_certain_interval;
use fedvar_genome::haplotype::{Allele, CarriedAllele, CompositeSearch, Owner, Target, list_short_changes};
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::normalize::{SpanFields, normalize_allele};
use fedvar_genome::variant::Variant;
use fedvar_testkit::oracle::alignment::{Edit, Reference, apply_edits, is_related, list_candidate_edits};
use fedvar_testkit::oracle::composites::{
    MAX_CLUSTER_GAP, MAX_COMPOSITE_SIZE, NearbyVariant, has_placement, list_subsets, split_clusters,
};
use itertools::Itertools;

use super::memo::Memo;
use super::people_model::{Model, Predicate, is_structural};

/// No composite here changes a base that is further from its variants.
const MAX_REACH: u64 = 12;
/// The length of a run of nine variants that are as far apart as possible.
const MAX_RUN_LENGTH: u64 = 9 * 12;
/// A region combines this many consecutive variants of a longer run than [`MAX_COMPOSITE_SIZE`].
const MAX_WINDOW_SIZE: usize = 6;

pub struct RepeatReference;

impl Reference for RepeatReference {
    fn get_base(&self, position: u64) -> u8 {
        if position > 1000 { b'N' } else { b"TATT"[position as usize % 4] }
    }
}

pub static SEQUENCE: LazyLock<Vec<u8>> = LazyLock::new(|| b"ATTT".repeat(250));

/// Indexes into some nearby variants.
struct Cluster {
    indexes: Vec<usize>,
    /// `None` if it can have variants without genotypes.
    person: Option<u32>,
}

/// The people who carry each small variant.
struct Carriers(BTreeMap<Variant, BTreeSet<u32>>);

impl Carriers {
    fn new(model: &Model) -> Self {
        let mut carriers = BTreeMap::<_, BTreeSet<_>>::new();
        for (file, record) in model.list_lines(&|variant| !is_structural(variant)) {
            for (index, variant) in &record.variants {
                let calls =
                    file.people.iter().zip(&record.calls).filter(|(_, call)| call.alleles.contains(&Some(*index)));
                carriers.entry(variant.clone()).or_default().extend(calls.map(|(&person, _)| person));
            }
        }
        Self(carriers)
    }

    fn is_carried(&self, person: u32, variant: &Variant) -> bool {
        self.0.get(variant).is_some_and(|people| people.contains(&person))
    }
}

/// Returns the small variants in `interval`, and their clusters in those of `people` who do not carry `query`.
fn list_clusters(
    (model, carriers): (&Model, &Carriers),
    people: &[u32],
    interval: Interval,
    query: Option<&Variant>,
) -> (Vec<NearbyVariant>, Vec<Cluster>) {
    let variants = carriers.0.keys().filter(|variant| variant.span().overlaps(interval));
    let variants = variants.map(|variant| NearbyVariant::new(variant.clone(), &RepeatReference)).collect_vec();
    let has_hit = query.is_some_and(|query| model.count_people(people, query, &|other| other == query).exists());
    let is_uncounted = |NearbyVariant { variant, .. }: &NearbyVariant| {
        let is_match = |other: &Variant| other == variant;
        let mut lines = model.list_lines(&is_match);
        lines.any(|(file, record)| record.is_uncounted_evidence && (file.people.is_empty() || file.has_person(people)))
    };
    let uncounted_indexes = variants.iter().positions(|variant| !has_hit && is_uncounted(variant)).collect_vec();
    let mut index_lists = vec![(uncounted_indexes.clone(), None)];
    for &person in people.iter().filter(|&&person| !query.is_some_and(|query| carriers.is_carried(person, query))) {
        let indexes = variants.iter().positions(|nearby| carriers.is_carried(person, &nearby.variant)).collect_vec();
        if !uncounted_indexes.is_empty() {
            index_lists.push((indexes.iter().merge(&uncounted_indexes).copied().dedup().collect(), None));
        }
        index_lists.push((indexes, Some(person)));
    }
    let mut clusters = Vec::new();
    for (indexes, person) in index_lists {
        for members in split_clusters(&variants, &indexes.into_iter().map(|index| (index, None)).collect_vec()) {
            clusters.push(Cluster { indexes: members.into_iter().map(|member| member.0).collect(), person });
        }
    }
    (variants, clusters)
}

/// Returns the distinct subsets of the members of each of `runs` that are nearest to `interval`.
fn list_run_subsets<'a>(
    variants: &[NearbyVariant],
    runs: impl Iterator<Item = &'a [usize]>,
    interval: Interval,
) -> Vec<Vec<usize>> {
    let list_own = |indexes: &[usize]| {
        let members = indexes.iter().map(|&index| (index, None)).collect_vec();
        list_subsets(variants, &members, interval.start, interval.end + 1)
    };
    runs.unique().flat_map(list_own).unique().collect()
}

/// No naive model equals the graph that decides for a long run, so this uses the service's own.
fn may_be_related_to_run(carriers: &Carriers, person: u32, query: &Variant) -> bool {
    let variants = carriers.0.keys().filter(|variant| carriers.is_carried(person, variant));
    let create_allele = |variant: &Variant| Allele::new(variant, Some(&*SEQUENCE)).unwrap();
    let (query, alleles) = (create_allele(query), variants.map(create_allele).collect_vec());
    let mut search = CompositeSearch::new(Target::Variant(&query), &alleles, Some(&*SEQUENCE));
    let members = (0..alleles.len()).map(|allele_index| CarriedAllele { allele_index, phase: None });
    search.find_related_alleles(members.collect(), Owner::Person);
    search.has_reached_bound()
}

/// Returns whether the clusters of `people` need more than the budget of a search. Only the service's own counts its work.
pub fn exhausts_search(model: &Model, people: &[u32], query: &Variant) -> bool {
    let create_allele = |variant: &Variant| Allele::new(variant, Some(&*SEQUENCE));
    let Some(query_allele) = create_allele(query).filter(|_| !is_structural(query)) else { return false };
    let (variants, clusters) =
        list_clusters((model, &Carriers::new(model)), people, Interval::WHOLE_CONTIG, Some(query));
    let variants = variants.into_iter().map(|nearby| nearby.variant).collect_vec();
    let alleles = variants.iter().map(|variant| create_allele(variant).unwrap()).collect_vec();
    let mut search = CompositeSearch::new(Target::Variant(&query_allele), &alleles, Some(&*SEQUENCE));
    clusters.iter().any(|Cluster { indexes, person }| {
        let members = indexes.iter().map(|&allele_index| CarriedAllele { allele_index, phase: None });
        search.find_related_alleles(members.collect(), person.map_or(Owner::Unknown, |_| Owner::Person));
        search.is_exhausted()
    })
}

pub fn has_variant_composite(model: &Model, people: &[u32], query: &Variant) -> bool {
    if is_structural(query) {
        return false;
    }
    let (edit, neighborhood) =
        (Edit::from_variant(query), query.span().extend_left(2 * MAX_REACH).extend_right(2 * MAX_REACH));
    let interval = neighborhood.extend_left(MAX_RUN_LENGTH).extend_right(MAX_RUN_LENGTH);
    let carriers = &Carriers::new(model);
    let (variants, clusters) = list_clusters((model, carriers), people, interval, Some(query));
    let is_related_subset = |subset: &Vec<usize>| {
        subset.iter().any(|&index| variants[index].variant.span().overlaps(neighborhood))
            && has_placement(&variants, subset, |edits| is_related(&RepeatReference, &edit, edits))
    };
    let is_related_run = |Cluster { indexes, person }: &Cluster| {
        indexes.len() > MAX_COMPOSITE_SIZE
            && indexes
                .iter()
                .any(|&index| variants[index].measure_gap(edit.position, edit.get_end()) <= MAX_CLUSTER_GAP)
            && person.is_some_and(|person| may_be_related_to_run(carriers, person, query))
    };
    let runs = clusters.iter().map(|cluster| &cluster.indexes[..]);
    list_run_subsets(&variants, runs, query.span()).iter().any(is_related_subset) || clusters.iter().any(is_related_run)
}

/// Returns the SNVs and indels that are related to the composite of `edits`, each with its certain interval.
fn list_parts(edits: &[&Edit]) -> Vec<(Variant, Interval)> {
    let positions = edits[0].position.saturating_sub(MAX_REACH).max(2)..=edits[edits.len() - 1].get_end() + MAX_REACH;
    let candidates = positions.flat_map(|position| list_candidate_edits(&RepeatReference, position, edits));
    let describe_part = |edit: Edit| {
        let variant = edit.to_variant(&RepeatReference);
        let end = edit.shift_fully(&RepeatReference, true).get_end() - u64::from(edit.deleted_count > 0);
        let interval = Interval::new(variant.position, end);
        (variant, interval)
    };
    candidates.filter(|edit| is_related(&RepeatReference, edit, edits)).map(describe_part).collect()
}

/// Returns the one variant that has all `edits`.
fn join_edits(edits: &[&Edit]) -> Option<Variant> {
    let (start, end) = (edits[0].position.saturating_sub(1).max(1), edits[edits.len() - 1].get_end() + 1);
    let [reference, alternate] =
        [&[][..], edits].map(|edits| String::from_utf8(apply_edits(&RepeatReference, start, end, edits)).unwrap());
    Some(normalize_allele(start, &reference, &alternate, SpanFields::default(), Some(&*SEQUENCE))?.variant)
}

/// The conditions of a query of regions.
pub struct RegionConditions<'a> {
    pub regions: &'a [Interval],
    /// Whether the filter, apart from its frequency, can keep any spelled variant.
    pub may_keep: Predicate<'a>,
    /// The same for its consequences alone.
    pub may_have_consequence: Predicate<'a>,
    pub is_common: Predicate<'a>,
    pub max_rare_carrier_count: usize,
}

/// The whole contig is one repeat, so a composite anywhere can have an indel that is in the regions. `all_people` are
/// those of the dataset.
pub fn has_region_composite(model: &Model, [people, all_people]: [&[u32]; 2], conditions: &RegionConditions) -> bool {
    static PARTS_BY_EDITS: Memo<Vec<Edit>, Vec<(Variant, Interval)>> = Memo::new();
    let &RegionConditions { regions, may_keep, may_have_consequence, is_common, max_rare_carrier_count } = conditions;
    let carriers = &Carriers::new(model);
    let (variants, clusters) = list_clusters((model, carriers), people, Interval::WHOLE_CONTIG, None);
    let is_all_common = |indexes: &[usize]| indexes.iter().all(|&index| is_common(&variants[index].variant));
    let (long_runs, clusters): (Vec<_>, Vec<_>) = clusters.iter().partition(|Cluster { indexes, person }| {
        indexes.len() > MAX_COMPOSITE_SIZE && person.is_some() && !is_all_common(indexes)
    });
    let is_related_run = |Cluster { indexes, .. }: &Cluster| {
        let edits = indexes.iter().map(|&index| Edit::from_variant(&variants[index].variant));
        let bases = edits.map(|edit| Interval::new(edit.position, edit.get_end())).reduce(Interval::enclose).unwrap();
        let bases = bases.extend_left(MAX_CLUSTER_GAP).extend_right(MAX_CLUSTER_GAP);
        let mut parts = regions.iter().filter_map(|region| region.intersect(bases));
        parts.any(|part| list_short_changes(part, &*SEQUENCE).iter().any(may_have_consequence))
    };
    let is_rare = |subset: &[usize]| {
        let has_all =
            |&&person: &&u32| subset.iter().all(|&index| carriers.is_carried(person, &variants[index].variant));
        people.iter().any(|person| has_all(&person))
            && all_people.iter().filter(has_all).count() <= max_rare_carrier_count
    };
    let is_related_composite = |subset: &[usize], edits: &[&Edit]| {
        let is_whole_kept = || {
            join_edits(edits).is_some_and(|whole| {
                let interval = compute_certain_interval(&whole, Some(&*SEQUENCE));
                overlaps_any(regions, interval) && may_keep(&whole) && !is_common(&whole)
            })
        };
        if is_all_common(subset) {
            let is_adjacent = edits.iter().tuple_windows().all(|(left, right)| right.position <= left.get_end() + 1);
            return is_adjacent && is_whole_kept() && is_rare(subset);
        }
        let mut parts = PARTS_BY_EDITS.get_or_compute(edits.iter().copied().cloned().collect(), || list_parts(edits));
        parts.retain(|(variant, interval)| overlaps_any(regions, *interval) && !is_common(variant));
        parts.iter().any(|(variant, _)| may_keep(variant)) || !parts.is_empty() && is_whole_kept()
    };
    // A region has no nearest variants, so each run of consecutive ones is searched.
    let runs = clusters.iter().flat_map(|Cluster { indexes, .. }| {
        indexes.windows(if indexes.len() > MAX_COMPOSITE_SIZE { MAX_WINDOW_SIZE } else { indexes.len() })
    });
    long_runs.into_iter().any(is_related_run)
        || (list_run_subsets(&variants, runs, Interval::WHOLE_CONTIG).iter())
            .any(|subset| has_placement(&variants, subset, |edits| is_related_composite(subset, edits)))
}
