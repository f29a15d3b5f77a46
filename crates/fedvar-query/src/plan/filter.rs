//! The conditions of `filter` that depend on more than the variant itself.
//!
//! A frequency is known only once every site has answered. A query with `max_carrier_frequency` therefore has a
//! frequency plan, which lists the target's variants for all people. Its own tasks then leave out the common ones.

use fedvar_api::query::QueryRequest;
use fedvar_consequence::ConsequenceFilter;
use fedvar_genome::filter::{ReciprocalOverlap, VariantFilter};
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::task::Selection;

use super::target::Target;
use super::{Locus, Plan, TargetForm, Work};
use crate::QueryError;

/// A file with a change of this length covers structural variants, and a file without one may not.
const MIN_STRUCTURAL_OVERLAP: f64 = 1000.0;

/// The variants this near a selection can be in a composite at its edge, whose frequency is theirs.
const COMPOSITE_MARGIN: u64 = 100;

/// The variants that fail `max_carrier_frequency`. Each list has the contig index and the variant, in ascending order.
#[derive(Default)]
pub(crate) struct CommonVariants {
    pub certain: Vec<(u32, Variant)>,
    /// They would pass with the uncovered and missing people of their carriers' datasets as reference.
    pub possibly_rare: Vec<(u32, Variant)>,
    /// The limit times all people of the consulted datasets.
    pub max_rare_carrier_count: u32,
}

fn select_variants(
    variants: &[(u32, Variant)],
    contig_index: u32,
    positions: Interval,
) -> impl Iterator<Item = Variant> {
    let [start, end] = [positions.start, positions.end + 1]
        .map(|bound| variants.partition_point(|(index, variant)| (*index, variant.position) < (contig_index, bound)));
    variants[start..end].iter().map(|(_, variant)| variant.clone())
}

fn compute_excluded_positions(selection: Selection) -> Interval {
    let positions = Interval::new(selection.min_position, selection.interval.end);
    positions.extend_left(COMPOSITE_MARGIN).extend_right(COMPOSITE_MARGIN)
}

pub(super) fn build_matcher(request: &QueryRequest, target: &Target) -> Result<Option<VariantFilter>, QueryError> {
    let Some(filter) = &request.filter else { return Ok(None) };
    let mut matcher = filter.build_matcher().map_err(QueryError::malformed)?;
    if matches!(target.form, TargetForm::Regions) {
        bound_by_regions(&mut matcher, target);
    }
    let Some(min_fraction) = filter.min_reciprocal_overlap else { return Ok(Some(matcher)) };
    let region = match target.loci[..] {
        [Locus { variant: None, interval, .. }] if interval != Interval::WHOLE_CONTIG => interval,
        _ => {
            return Err(QueryError::malformed(
                "filter.min_reciprocal_overlap requires one region with a start and an end",
            ));
        }
    };
    // A worker of protocol 2 derives the coverage from the types alone.
    if min_fraction * region.base_count() as f64 > MIN_STRUCTURAL_OVERLAP {
        matcher.variant_types = matcher.variant_types.intersect(TypeSet::STRUCTURAL);
    }
    Ok(Some(VariantFilter { overlap: Some(ReciprocalOverlap { region, min_fraction }), ..matcher }))
}

/// Adds the bounds that every variant in the regions meets, so that `min_end` or `max_position` alone implies a length.
fn bound_by_regions(matcher: &mut VariantFilter, target: &Target) {
    let Some(extent) = target.loci.iter().map(|locus| locus.interval).reduce(Interval::enclose) else { return };
    let intervals =
        target.loci.iter().flat_map(|locus| target.list_breakend_intervals(locus.contig_index, locus.interval));
    let end = intervals.fold(extent, Interval::enclose).end;
    // A pattern also matches an indel without its anchor base, one position further right.
    let max_position = end + u64::from(matcher.has_pattern());
    matcher.positions = *matcher.positions.start()..=max_position.min(*matcher.positions.end());
    matcher.region_start = extent.start;
}

impl Plan {
    /// Starts an execution without `variants`. Its rows can start at other positions than those of an earlier one.
    pub fn set_common_variants(&self, variants: CommonVariants) {
        *self.common_variants.write() = variants;
        *self.early_positions.write() = None;
    }

    fn select_excluded_variants(&self, contig_index: u32, positions: Interval) -> Vec<Variant> {
        let mut selected = Vec::new();
        for variants in [&self.common_variants.read().certain, &self.target.consequences.excluded_variants] {
            selected.extend(select_variants(variants, contig_index, positions));
        }
        selected.sort();
        selected
    }

    /// See [`fedvar_protocol::task::EvaluationOptions::possibly_rare_variants`].
    pub(super) fn select_possibly_rare_variants(&self, task_index: usize) -> Vec<Variant> {
        let (task, variants) = (&self.tasks[task_index], &self.common_variants.read().possibly_rare);
        let positions = task.work.get_selection().map(compute_excluded_positions);
        positions.into_iter().flat_map(|positions| select_variants(variants, task.contig_index, positions)).collect()
    }

    /// Returns the filter and the sorted excluded variants of a task.
    pub(super) fn build_task_filter(&self, task_index: usize) -> (Option<Box<VariantFilter>>, Vec<Variant>) {
        let Some(matcher) = &self.matcher else { return (None, Vec::new()) };
        let (task, lift_index) = (&self.tasks[task_index], self.get_task_dataset(task_index).lift_index);
        let positions = match &task.work {
            Work::Selection(selection) => {
                let intervals = self.target.list_breakend_intervals(task.contig_index, selection.interval);
                intervals.fold(compute_excluded_positions(*selection), Interval::enclose)
            }
            Work::Lookups(indexes) if lift_index.is_none() => {
                let [first, last] = [indexes.start, indexes.end - 1].map(|index| &self.target.loci[index as usize]);
                Interval::new(first.interval.start, last.interval.start)
            }
            // The conditions are about the spelling in the query's assembly.
            Work::Lookups(indexes) => {
                let excluded_indexes = indexes.clone().filter(|&index| !self.keeps_locus(index));
                let lifted_loci = excluded_indexes.filter_map(|index| self.target.get_locus(lift_index, index));
                let mut variants: Vec<_> = lifted_loci.filter_map(|locus| locus.variant.clone()).collect();
                variants.sort_unstable();
                return (None, variants);
            }
        };
        (Some(matcher.clone().into()), self.select_excluded_variants(task.contig_index, positions))
    }

    /// Returns the consequence filter for the region of a task. It does not depend on how a dataset splits that region.
    pub(super) fn build_consequence_filter(&self, task_index: usize) -> Option<Box<ConsequenceFilter>> {
        let task = &self.tasks[task_index];
        let filter = self.target.consequences.filters.get(task.contig_index as usize)?;
        let Work::Selection(selection) = &task.work else { return None };
        let start = (task.contig_index, selection.interval.start);
        let locus_index = self.target.loci.partition_point(|locus| (locus.contig_index, locus.interval.end) < start);
        Some(filter.select_interval(self.target.loci[locus_index].interval).into())
    }

    /// Returns false if the filter leaves out every variant that matches the locus, whatever a dataset holds.
    pub fn keeps_locus(&self, locus_index: u32) -> bool {
        let locus = &self.target.loci[locus_index as usize];
        self.matcher.as_ref().zip(locus.variant.as_ref()).is_none_or(|(matcher, variant)| {
            matcher.can_keep_query(variant)
                && (classify_allele(&variant.alternate) != AlleleKind::Sequence
                    || !self.select_excluded_variants(locus.contig_index, variant.span()).contains(variant))
        })
    }
}
