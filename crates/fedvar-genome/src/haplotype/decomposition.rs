//! Lists the variants as which callers can report a composite.

use std::collections::HashSet;
use std::ops::Range;

use super::allele::Window;
use super::composite::Composite;
use super::distance::{COST_MODELS, CostModel, PrefixCosts, compute_distance};
use super::{MAX_CLUSTER_GAP, include_repeats};
use crate::interval::Interval;
use crate::normalize::{ContigSequence, SpanFields, normalize_allele};
use crate::variant::Variant;
use crate::variant_type::MIN_STRUCTURAL_LENGTH;

/// The time and the memory grow with the square of the window's length.
const MAX_WINDOW_LENGTH: usize = 400;
/// Finding the cost of more mismatches takes longer than a band saves.
const MAX_BANDED_MISMATCH_COUNT: usize = 20;

pub(super) struct Decomposition {
    /// The whole composite, unless it has an unknown base or changes nothing.
    pub whole: Option<Variant>,
    /// The SNVs and indels of its ungapped alignment, and of all that are nearly optimal in any cost model.
    pub parts: Vec<Variant>,
    /// The composite's interval, if it is too long to align with gaps.
    pub unaligned_interval: Option<Interval>,
    /// The cells of the alignment tables of one cost model.
    pub cell_count: usize,
}

pub(super) fn decompose_composite(
    composite: &Composite<'_>,
    sequence: Option<&dyn ContigSequence>,
) -> Option<Decomposition> {
    let mut window = Window::enclose_alleles(composite.alleles.iter().copied(), sequence)?;
    let interval = Interval::new(window.start, window.start + window.bases.len() as u64 - 1);
    if let Some(sequence) = sequence {
        // An indel moves the other changes by at most its length.
        let padded_interval = interval.extend_left(MAX_CLUSTER_GAP).extend_right(MAX_CLUSTER_GAP);
        let extent = include_repeats(padded_interval, MIN_STRUCTURAL_LENGTH, sequence);
        let start = extent.start.max(interval.start.saturating_sub(MIN_STRUCTURAL_LENGTH)).max(1);
        let end = extent.end.min(interval.end + MIN_STRUCTURAL_LENGTH).min(sequence.base_count());
        window = Window::read_sequence(start.min(interval.start)..end.max(interval.end) + 1, sequence);
    }
    let haplotype = window.apply_edits(&composite.edits);
    let create_variant = |start: usize, end: usize, bases: &[u8]| create_variant(&window, start, end, bases, sequence);
    let whole = create_variant(0, window.bases.len(), &haplotype);
    let mut parts = Vec::new();
    if haplotype.len() == window.bases.len() {
        let changed_offsets = (0..haplotype.len()).filter(|&offset| haplotype[offset] != window.bases[offset]);
        parts.extend(
            changed_offsets.filter_map(|offset| create_variant(offset, offset + 1, &haplotype[offset..=offset])),
        );
    }
    if window.bases.len().max(haplotype.len()) > MAX_WINDOW_LENGTH {
        return Some(Decomposition { whole, parts, unaligned_interval: Some(interval), cell_count: haplotype.len() });
    }
    // A repeat has many equivalent edits, and each normalization reads the whole repeat.
    let mut visited_edits = HashSet::new();
    let mut add_part = |start, end, bases: &[u8]| {
        let mut edit = (start..end, bases.to_vec());
        if sequence.is_some() {
            shift_edit_left(&window.bases, &mut edit);
        }
        if visited_edits.insert(edit) {
            parts.extend(create_variant(start, end, bases));
        }
    };
    for model in COST_MODELS {
        visit_aligned_edits(&window.bases, &haplotype, model, &mut add_part);
    }
    Some(Decomposition { whole, parts, unaligned_interval: None, cell_count: 2 * haplotype.len() * window.bases.len() })
}

/// Returns each SNV in `interval`, and at each of its bases indels with and without a frameshift or a stop codon.
pub fn list_short_changes(interval: Interval, sequence: &dyn ContigSequence) -> Vec<Variant> {
    // The last one has a stop codon in each frame of both strands.
    const CHANGES: [(usize, &[u8]); 9] =
        [(1, b"A"), (1, b"C"), (1, b"G"), (1, b"T"), (1, b""), (3, b""), (0, b"A"), (0, b"GCC"), (0, b"TTAATTAATTAA")];
    let start = interval.start.saturating_sub(1).max(1);
    let window = Window::read_sequence(start..interval.end + 3, sequence);
    let changes = (1..window.bases.len() - 2).flat_map(|offset| CHANGES.map(|change| (offset, change)));
    let create_change = |(offset, (length, bases)): (usize, (usize, &[u8]))| {
        (window.bases[offset..offset + length] != *bases)
            .then(|| create_variant(&window, offset, offset + length, bases, Some(sequence)))?
    };
    changes.filter_map(create_change).collect()
}

/// Moves an insertion or a deletion, given as offsets in `reference` and new bases, to its leftmost equivalent there.
fn shift_edit_left(reference: &[u8], (offsets, bases): &mut (Range<usize>, Vec<u8>)) {
    let is_deletion = bases.is_empty();
    while (is_deletion || offsets.start == offsets.end) && offsets.start > 1 {
        let last_base = bases.last().unwrap_or(&reference[offsets.end - 1]);
        if reference[offsets.start - 1] != *last_base || !b"ACGT".contains(last_base) {
            break;
        }
        bases.rotate_right(usize::from(!is_deletion));
        *offsets = offsets.start - 1..offsets.end - 1;
    }
}

/// Returns the normalized variant that replaces the bases of `window` from the offset `start` to before `end`.
fn create_variant(
    window: &Window,
    start: usize,
    end: usize,
    bases: &[u8],
    sequence: Option<&dyn ContigSequence>,
) -> Option<Variant> {
    let needs_anchor = start == end || bases.is_empty();
    let anchor = start.checked_sub(1).map(|offset| window.bases[offset]).filter(u8::is_ascii).unwrap_or(b'N');
    let format_allele = |bases: &[u8]| {
        let letters = needs_anchor.then_some(&anchor).into_iter().chain(bases);
        bases.is_ascii().then(|| letters.map(|&base| char::from(base)).collect::<String>())
    };
    let position = (window.start + start as u64).checked_sub(needs_anchor.into())?;
    let (reference, alternate) = (format_allele(&window.bases[start..end])?, format_allele(bases)?);
    Some(normalize_allele(position, &reference, &alternate, SpanFields::default(), sequence)?.variant)
}

/// Visits each mismatch and gap of a nearly optimal alignment, as its offsets in `reference` and its new bases.
fn visit_aligned_edits(
    reference: &[u8],
    haplotype: &[u8],
    model: CostModel,
    mut visit: impl FnMut(usize, usize, &[u8]),
) {
    let reverse_bases = |bases: &[u8]| Vec::from_iter(bases.iter().rev().copied());
    let least_cost = compute_distance(reference, haplotype, model, MAX_BANDED_MISMATCH_COUNT * model.mismatch);
    let cost_bound = least_cost.map(|cost| cost + model.tolerance);
    let prefix_costs = PrefixCosts::new(reference, haplotype, model, cost_bound);
    let suffix_costs = PrefixCosts::new(&reverse_bases(reference), &reverse_bases(haplotype), model, cost_bound);
    let get_suffix_cost =
        |row: usize, column: usize| suffix_costs.get_cost(reference.len() - row, haplotype.len() - column);
    let max_cost = get_suffix_cost(0, 0) + model.tolerance as i32;
    for row in 0..=reference.len() {
        for column in prefix_costs.get_columns(row) {
            let prefix_cost = prefix_costs.get_cost(row, column);
            if prefix_cost + get_suffix_cost(row, column) > max_cost {
                continue;
            }
            let is_mismatch = reference.get(row).zip(haplotype.get(column)).is_some_and(|(left, right)| left != right);
            let max_length =
                ((max_cost - prefix_cost) as usize).saturating_sub(model.gap_opening) / model.gap_extension;
            let deletions =
                (1..=max_length.min(reference.len() - row)).map(|length| (length, 0, model.compute_gap_cost(length)));
            let insertions = (1..=max_length.min(haplotype.len() - column))
                .map(|length| (0, length, model.compute_gap_cost(length)));
            for (deleted_count, inserted_count, cost) in
                deletions.chain(insertions).chain(is_mismatch.then_some((1, 1, model.mismatch)))
            {
                let (end_row, end_column) = (row + deleted_count, column + inserted_count);
                if prefix_cost + cost as i32 + get_suffix_cost(end_row, end_column) <= max_cost {
                    visit(row, end_row, &haplotype[column..end_column]);
                }
            }
        }
    }
}
