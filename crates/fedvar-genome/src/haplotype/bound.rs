//! Rules out all composites of many alleles at once, by one alignment of the query to their variation graph.

use super::allele::{Allele, Window};
use super::distance::{COST_MODELS, Column, CostModel, WILDCARD};
use crate::normalize::ContigSequence;

/// Returns false only if `query` is related to no composite of any of `alleles`.
///
/// The costs of a composite's alleles add up to at least its distance from the reference. A related query is therefore
/// nearer to the composite than that sum, by its own cost less the tolerance.
pub(super) fn may_contain_allele(alleles: &[&Allele], query: &Allele, sequence: Option<&dyn ContigSequence>) -> bool {
    /// The time grows with the square of the window's length.
    const MAX_WINDOW_LENGTH: usize = 400;
    let window = Window::enclose_alleles(alleles.iter().copied().chain([query]), sequence);
    let Some(window) = window.filter(|window| window.bases.len() <= MAX_WINDOW_LENGTH && query.can_be_aligned()) else {
        return true;
    };
    let mut target = window.apply_edits(&[&query.placements[0]]);
    let may_be_aligned = |(index, model): (usize, CostModel)| {
        let cost = align_to_graph(&target, &window, alleles, model, |allele| allele.costs[index]);
        cost + query.costs[index] as i32 <= model.tolerance as i32
    };
    if COST_MODELS.into_iter().enumerate().any(may_be_aligned) {
        return true;
    }
    if !query.keeps_length() {
        return false;
    }
    // Without gaps, the composite must have each base that the query changes.
    target
        .iter_mut()
        .zip(&window.bases)
        .filter(|(base, reference)| base == reference)
        .for_each(|(base, _)| *base = WILDCARD);
    align_to_graph(&target, &window, alleles, COST_MODELS[0], |_| 0) == 0
}

/// Returns the least distance of `target` from `window` after any disjoint placements of `alleles`, each of which
/// subtracts the result of `get_discount`.
fn align_to_graph(
    target: &[u8],
    window: &Window,
    alleles: &[&Allele],
    model: CostModel,
    get_discount: impl Fn(&Allele) -> usize,
) -> i32 {
    let mut edits = Vec::new();
    for allele in alleles {
        edits.extend(allele.placements.iter().map(|edit| (edit, get_discount(allele))));
    }
    edits.sort();
    // Each branch is the column after an edit, with the position at which it rejoins the reference.
    let (mut edits, mut column, mut branches) = (edits.into_iter().peekable(), Column::new(target, model), Vec::new());
    for (position, base) in (window.start..).zip(window.bases.iter().map(Some).chain([None])) {
        for (_, branch) in branches.extract_if(.., |(end, _)| *end == position) {
            column.merge(&branch);
        }
        while let Some((edit, discount)) = edits.next_if(|(edit, _)| edit.start == position) {
            let mut branch = column.clone();
            edit.bases.iter().for_each(|&base| branch.push_base(base, target));
            branch.subtract_cost(discount);
            if edit.end == position { column.merge(&branch) } else { branches.push((edit.end, branch)) }
        }
        if let Some(&base) = base {
            column.push_base(base, target);
        }
    }
    column.costs[target.len()]
}
