//! The related composites of some people of a dataset, by docs/reference/verdicts.md.

use std::collections::BTreeMap;
use std::sync::Mutex;

use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::variant::Variant;
use fedvar_testkit::oracle::alignment::{Edit, Reference, is_related, list_candidate_edits};
use fedvar_testkit::oracle::composites::{MAX_COMPOSITE_SIZE, NearbyVariant, has_placement, list_subsets};
use itertools::Itertools;

use super::people_model::{Model, Predicate, is_structural};

/// No composite here changes a base that is further from its variants.
const MAX_REACH: u64 = 12;
/// The length of a run of eight variants that are as far apart as possible.
const MAX_RUN_LENGTH: u64 = 8 * 12;

pub struct RepeatReference;

impl Reference for RepeatReference {
    fn get_base(&self, position: u64) -> u8 {
        if position > 1000 { b'N' } else { b"TATT"[position as usize % 4] }
    }
}

/// Returns whether `condition` holds for the variants and the edits of a composite near `interval`, in one of `people`
/// who does not carry `query`.
fn has_composite(
    model: &Model,
    people: &[u32],
    interval: Interval,
    query: Option<&Variant>,
    condition: impl Fn(&[&Variant], &[&Edit]) -> bool,
) -> bool {
    let count_people =
        |people: &[u32], variant: &Variant| model.count_people(people, variant, &|other| other == variant);
    let neighborhood = interval.extend_left(2 * MAX_REACH).extend_right(2 * MAX_REACH);
    let run_interval = neighborhood.extend_left(MAX_RUN_LENGTH).extend_right(MAX_RUN_LENGTH);
    let variants = model
        .list_variants()
        .into_iter()
        .filter(|variant| !is_structural(variant) && variant.span().overlaps(run_interval));
    let variants = variants.map(|variant| NearbyVariant::new(variant, &RepeatReference)).collect_vec();
    let has_hit = query.is_some_and(|query| count_people(people, query).exists());
    let is_uncounted = |NearbyVariant { variant, .. }: &NearbyVariant| {
        count_people(people, variant).has_uncounted_evidence()
            || model.has_withdrawn_evidence(people, &|other| other == variant)
    };
    let uncounted_indexes = variants.iter().positions(|variant| !has_hit && is_uncounted(variant)).collect_vec();
    let mut index_lists = vec![uncounted_indexes.clone()];
    for &person in people {
        let is_carried = |variant: &Variant| count_people(&[person], variant).carrier_count > 0;
        if !query.is_some_and(is_carried) {
            let indexes = variants.iter().positions(|nearby| is_carried(&nearby.variant)).collect_vec();
            index_lists.extend([indexes.iter().merge(&uncounted_indexes).copied().dedup().collect(), indexes]);
        }
    }
    if query.is_none() {
        // A region has no nearest variants, so each run of consecutive ones is searched.
        let runs = index_lists.iter().flat_map(|indexes| indexes.windows(indexes.len().clamp(1, MAX_COMPOSITE_SIZE)));
        index_lists = runs.map(<[_]>::to_vec).collect();
    }
    let list_compatible = |indexes: Vec<usize>| {
        list_subsets(
            &variants,
            &indexes.into_iter().map(|index| (index, None)).collect_vec(),
            interval.start,
            interval.end + 1,
        )
    };
    index_lists.into_iter().unique().flat_map(list_compatible).unique().any(|subset| {
        let members = subset.iter().map(|&index| &variants[index].variant).collect_vec();
        members.iter().any(|variant| variant.span().overlaps(neighborhood))
            && has_placement(&variants, &subset, |edits| condition(&members, edits))
    })
}

pub fn has_variant_composite(model: &Model, people: &[u32], query: &Variant) -> bool {
    !is_structural(query)
        && has_composite(model, people, query.span(), Some(query), |_, edits| {
            is_related(&RepeatReference, &Edit::from_variant(query), edits)
        })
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

/// The whole contig is one repeat, so a composite anywhere can have an indel that is in `regions`.
pub fn has_region_composite(
    model: &Model,
    people: &[u32],
    regions: &[Interval],
    is_kept: Predicate,
    is_common: Predicate,
) -> bool {
    type PartsByEdits = BTreeMap<Vec<Edit>, Vec<(Variant, Interval)>>;
    static PARTS_BY_EDITS: Mutex<PartsByEdits> = Mutex::new(BTreeMap::new());
    has_composite(model, people, Interval::WHOLE_CONTIG, None, |members, edits| {
        let mut parts_by_edits = PARTS_BY_EDITS.lock().unwrap();
        let parts = parts_by_edits.entry(edits.iter().copied().cloned().collect()).or_insert_with(|| list_parts(edits));
        !members.iter().all(|variant| is_common(variant))
            && parts.iter().any(|(variant, interval)| overlaps_any(regions, *interval) && is_kept(variant))
    })
}
