//! Rules out all composites of many alleles at once, by one alignment of the query to their variation graph.

use std::borrow::Cow;
use std::collections::HashSet;

use itertools::Itertools;

use super::allele::{Allele, Edit, Window};
use super::column::{Column, ColumnTarget, WILDCARD_LANE};
use super::distance::COST_MODELS;
use crate::normalize::ContigSequence;

/// Returns about the number of table cells that [`may_contain_allele`] computes for a window of `length` bases.
pub(super) fn count_graph_cells(length: usize, allele_count: usize) -> usize {
    length * (length + allele_count) * COST_MODELS.len()
}

/// Returns false only if `query` is related to no composite of any of `alleles`.
///
/// The costs of a composite's alleles add up to at least its distance from the reference. A related query is therefore
/// nearer to the composite than that sum, by its own cost less the tolerance.
pub(super) fn may_contain_allele(alleles: &[&Allele], query: &Allele, sequence: Option<&dyn ContigSequence>) -> bool {
    let window = Window::enclose_alleles(alleles.iter().copied().chain([query]), sequence);
    let Some(window) = window.filter(|_| query.can_be_aligned()) else {
        return true;
    };
    // Each tolerance is below a mismatch, so a related SNV is nearer to the composite than the reference is. Only a
    // match of its ALT makes it so. The costs below miss that in a dense run, whose sum far exceeds its distance.
    if query.is_snv() {
        let mut bases = window.bases.iter().chain(alleles.iter().flat_map(|allele| &allele.edit.bases));
        if !bases.contains(&query.edit.bases[0]) {
            return false;
        }
    }
    let placements = list_placements(alleles);
    if has_ambiguous_insertions(&placements) {
        return true;
    }
    let target = ColumnTarget::new(&window.apply_edits(&[&query.edit]), &window.bases);
    let costs = align_to_graph(&target, &window, &placements);
    let mut models = COST_MODELS.iter().zip(costs).zip(query.costs);
    models.any(|((model, cost), query_cost)| i32::from(cost) + query_cost as i32 <= model.tolerance as i32)
        // Without gaps, the composite must have each base that the query changes.
        || query.keeps_length() && costs[WILDCARD_LANE] == 0
}

type Placement<'a> = (Cow<'a, Edit>, &'a Allele);

/// Returns the ascending placements that a composite can have: the leftmost, and those at the end of another allele.
fn list_placements<'a>(alleles: &[&'a Allele]) -> Vec<Placement<'a>> {
    let mut starts = Vec::from_iter(alleles.iter().map(|allele| allele.edit.start).zip(0..));
    let (mut known_starts, mut placements) = (HashSet::new(), Vec::new());
    while let Some((start, index)) = starts.pop() {
        let edit = alleles[index].shift_edit(start);
        let fits_after_edit = |allele: &&Allele| (allele.edit.start + 1..=allele.get_max_start()).contains(&edit.end);
        let other_indexes = alleles.iter().positions(fits_after_edit).filter(|&other_index| other_index != index);
        starts.extend(other_indexes.map(|other_index| (edit.end, other_index)).filter(|&key| known_starts.insert(key)));
        placements.push((edit, alleles[index]));
    }
    placements.sort_by(|left, right| left.0.cmp(&right.0));
    placements
}

/// Returns whether the order of two insertions at one position matters. The graph has only one order.
fn has_ambiguous_insertions(placements: &[Placement<'_>]) -> bool {
    let insertions = placements.iter().map(|(edit, _)| edit).filter(|edit| edit.start == edit.end);
    insertions.tuple_windows().any(|(left, right)| {
        left.start == right.start && !left.bases.iter().chain(&right.bases).eq(right.bases.iter().chain(&left.bases))
    })
}

/// Returns the least distance of `target` from `window` after any disjoint `placements`, each of which
/// subtracts its allele's cost, except in [`WILDCARD_LANE`].
fn align_to_graph(target: &ColumnTarget, window: &Window, placements: &[Placement<'_>]) -> [i16; 8] {
    // Each branch is the column after an edit, with the position at which it rejoins the reference.
    let (mut edits, mut column, mut branches) = (placements.iter().peekable(), Column::new(target), Vec::new());
    for (position, base) in (window.start..).zip(window.bases.iter().map(Some).chain([None])) {
        for (_, branch) in branches.extract_if(.., |(end, _)| *end == position) {
            column.merge(&branch);
        }
        while let Some((edit, allele)) = edits.next_if(|(edit, _)| edit.start == position) {
            let mut branch = column.clone();
            edit.bases.iter().for_each(|&base| branch.push_base(base, target));
            branch.subtract_costs(allele.costs);
            if edit.end == position { column.merge(&branch) } else { branches.push((edit.end, branch)) }
        }
        if let Some(&base) = base {
            column.push_base(base, target);
        }
    }
    column.get_total_costs()
}
