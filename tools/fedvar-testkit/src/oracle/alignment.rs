//! The manual's relation of a variant to a composite, computed naively and without the service's code.

use std::cell::RefCell;
use std::collections::HashMap;

use fedvar_genome::variant::Variant;
use itertools::Itertools;

use crate::model::genome::Contig;

pub trait Reference {
    fn get_base(&self, position: u64) -> u8;

    fn iter_bases(&self, start: u64, length: u64) -> impl Iterator<Item = char> {
        (start..start + length).map(|position| self.get_base(position).into())
    }
}

impl Reference for Contig {
    fn get_base(&self, position: u64) -> u8 {
        self.get_base(position)
    }
}

/// Replaces `deleted_count` bases from `position` on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Edit {
    pub position: u64,
    pub deleted_count: u64,
    pub bases: Vec<u8>,
}

impl Edit {
    /// `variant` is an SNV, or an indel after its anchor.
    pub fn from_variant(variant: &Variant) -> Self {
        let anchor_length = usize::from(variant.reference.len() != variant.alternate.len());
        let deleted_count = (variant.reference.len() - anchor_length) as u64;
        Self {
            position: variant.position + anchor_length as u64,
            deleted_count,
            bases: variant.alternate.as_bytes()[anchor_length..].to_vec(),
        }
    }

    /// Returns the left-aligned variant.
    pub fn to_variant(&self, contig: &impl Reference) -> Variant {
        let Self { position, deleted_count, bases } = self.shift_fully(contig, false);
        let anchor_length = u64::from(self.is_indel());
        let reference = contig.iter_bases(position - anchor_length, anchor_length + deleted_count).collect();
        let alternate = contig
            .iter_bases(position - anchor_length, anchor_length)
            .chain(bases.into_iter().map(char::from))
            .collect();
        Variant { position: position - anchor_length, reference, alternate, end: position + deleted_count - 1 }
    }

    pub fn is_indel(&self) -> bool {
        self.deleted_count != self.bases.len() as u64
    }

    pub fn get_end(&self) -> u64 {
        self.position + self.deleted_count
    }

    /// Returns the rightmost or the leftmost edit that gives the same sequence.
    pub fn shift_fully(&self, contig: &impl Reference, is_rightward: bool) -> Self {
        let mut edit = self.clone();
        while edit.is_indel() && edit.position > 2 {
            let (start, end) = (edit.position - 1, edit.get_end() + 1);
            let sequence = apply_edits(contig, start, end, &[&edit]);
            let offset = if is_rightward { 2 } else { 0 };
            let next = Self {
                position: start + offset as u64,
                bases: sequence[offset..offset + edit.bases.len()].to_vec(),
                ..edit
            };
            if apply_edits(contig, start, end, &[&next]) != sequence {
                break;
            }
            edit = next;
        }
        edit
    }
}

/// Returns the bases from `start` to before `end`, after the ascending and disjoint `edits`.
pub fn apply_edits(contig: &impl Reference, start: u64, end: u64, edits: &[&Edit]) -> Vec<u8> {
    let mut bases = (start..end).map(|position| contig.get_base(position)).collect_vec();
    for edit in edits.iter().rev() {
        bases.splice((edit.position - start) as usize..(edit.get_end() - start) as usize, edit.bases.iter().copied());
    }
    bases
}

/// The costs of a mismatch, of opening a gap and of each of its bases, and the tolerance.
const COST_MODELS: [[usize; 4]; 5] = [[3, 3, 1, 2], [3, 2, 1, 1], [6, 4, 3, 3], [2, 3, 1, 1], [5, 5, 3, 2]];

fn compute_gap_cost(length: usize, [_, opening, extension, _]: [usize; 4]) -> usize {
    if length == 0 { 0 } else { opening + length * extension }
}

/// Equal ends change no distance. Without them, the candidates of one composite share most of their tables.
fn compute_distance(first: &[u8], second: &[u8], model: [usize; 4]) -> usize {
    const MAX_CACHED_COUNT: usize = 100_000;
    type DistanceKey = ([Vec<u8>; 2], [usize; 4]);
    thread_local! {
        static DISTANCES: RefCell<HashMap<DistanceKey, usize>> = RefCell::default();
    }
    let prefix_length = first.iter().zip(second).take_while(|(left, right)| left == right).count();
    let [first, second] = [first, second].map(|bases| &bases[prefix_length..]);
    let suffix_length = first.iter().rev().zip(second.iter().rev()).take_while(|(left, right)| left == right).count();
    let [first, second] = [first, second].map(|bases| &bases[..bases.len() - suffix_length]);
    DISTANCES.with_borrow_mut(|distances| {
        if distances.len() == MAX_CACHED_COUNT {
            distances.clear();
        }
        *distances.entry(([first, second].map(Vec::from), model)).or_insert_with(|| fill_table(first, second, model))
    })
}

fn fill_table(first: &[u8], second: &[u8], model @ [mismatch, opening, extension, _]: [usize; 4]) -> usize {
    let get_gap_cost = |length| compute_gap_cost(length, model);
    let mut costs = (0..=second.len()).map(get_gap_cost).collect_vec();
    let mut deletion_costs = vec![usize::MAX / 2; costs.len()];
    for (row, first_base) in first.iter().enumerate() {
        let (mut diagonal_cost, mut insertion_cost) =
            (std::mem::replace(&mut costs[0], get_gap_cost(row + 1)), usize::MAX / 2);
        for (column, second_base) in (1..).zip(second) {
            insertion_cost = extension + insertion_cost.min(costs[column - 1] + opening);
            deletion_costs[column] = extension + deletion_costs[column].min(costs[column] + opening);
            let pair_cost = diagonal_cost + if first_base == second_base { 0 } else { mismatch };
            diagonal_cost =
                std::mem::replace(&mut costs[column], pair_cost.min(insertion_cost).min(deletion_costs[column]));
        }
    }
    costs[second.len()]
}

/// Returns whether `query` is related to the composite of the ascending and disjoint `edits`.
pub fn is_related(contig: &impl Reference, query: &Edit, edits: &[&Edit]) -> bool {
    // The gaps that the lengths need can alone cost too much.
    let get_growth = |edit: &Edit| edit.bases.len() as isize - edit.deleted_count as isize;
    let is_possible = |model @ [mismatch, .., tolerance]: [usize; 4]| {
        let get_gap_cost = |growth: isize| compute_gap_cost(growth.unsigned_abs(), model);
        let growths = edits.iter().map(|edit| get_growth(edit));
        let min_cost =
            get_gap_cost(get_growth(query)) + get_gap_cost(growths.clone().sum::<isize>() - get_growth(query));
        min_cost
            <= growths.map(|growth| if growth == 0 { mismatch } else { get_gap_cost(growth) }).sum::<usize>()
                + tolerance
    };
    if !COST_MODELS.into_iter().any(is_possible) {
        return false;
    }
    let (start, end) = (query.position.min(edits[0].position), query.get_end().max(edits[edits.len() - 1].get_end()));
    let [reference, query, haplotype] = [&[][..], &[query], edits].map(|edits| apply_edits(contig, start, end, edits));
    let compute_detour = |measure: &dyn Fn(&[u8], &[u8]) -> usize| {
        (measure(&reference, &query) + measure(&query, &haplotype)).saturating_sub(measure(&reference, &haplotype))
    };
    let count_mismatches =
        |first: &[u8], second: &[u8]| first.iter().zip(second).filter(|(left, right)| left != right).count();
    let has_equal_lengths = reference.len() == query.len() && query.len() == haplotype.len();
    (has_equal_lengths && compute_detour(&count_mismatches) == 0)
        || COST_MODELS.into_iter().any(|model @ [.., tolerance]| {
            is_possible(model) && compute_detour(&|first, second| compute_distance(first, second, model)) <= tolerance
        })
}

/// Returns the SNVs and indels that start at `position`, and can be related to the composite of `edits`.
pub fn list_candidate_edits(contig: &impl Reference, position: u64, edits: &[&Edit]) -> Vec<Edit> {
    let max_length = edits.iter().map(|edit| edit.deleted_count.max(edit.bases.len() as u64)).sum::<u64>() + 2;
    let (start, end) = (position.min(edits[0].position), position.max(edits[edits.len() - 1].get_end()));
    let haplotype = apply_edits(contig, start.saturating_sub(max_length).max(1), end + 2 * max_length, edits);
    let insertions =
        (1..=max_length as usize).flat_map(|length| haplotype.windows(length)).unique().map(|bases| (0, bases));
    let substitutions = b"ACGT".chunks(1).filter(|bases| bases[0] != contig.get_base(position)).map(|bases| (1, bases));
    let changes = (1..=max_length).map(|length| (length, &[][..])).chain(substitutions).chain(insertions);
    changes.map(|(deleted_count, bases)| Edit { position, deleted_count, bases: bases.to_vec() }).collect()
}
