//! The least cost of a global alignment with affine gaps.

use std::ops::Range;

/// The costs by which an aligner chooses among the alignments of a haplotype.
#[derive(Clone, Copy, Debug)]
pub(super) struct CostModel {
    pub mismatch: usize,
    pub gap_opening: usize,
    /// The cost of each base of a gap, including the first.
    pub gap_extension: usize,
    /// The extra cost of a nearly optimal alignment. It is below `gap_opening`, so that a part of an indel is not
    /// related to the indel.
    pub tolerance: usize,
}

/// In units of a mismatch, aligners open a gap for 2/3 to 3/2, and extend it for 3/10 to 1/2. Their differences add up
/// over the edits of a haplotype, so no tolerance makes one model enough. These are at the corners of that range,
/// and in the middle of its side with the dearest extension.
pub(super) const COST_MODELS: [CostModel; 5] = [
    CostModel { mismatch: 3, gap_opening: 3, gap_extension: 1, tolerance: 2 },
    CostModel { mismatch: 3, gap_opening: 2, gap_extension: 1, tolerance: 1 },
    CostModel { mismatch: 6, gap_opening: 4, gap_extension: 3, tolerance: 3 },
    CostModel { mismatch: 2, gap_opening: 3, gap_extension: 1, tolerance: 1 },
    CostModel { mismatch: 5, gap_opening: 5, gap_extension: 3, tolerance: 2 },
];

impl CostModel {
    pub const fn compute_gap_cost(self, length: usize) -> usize {
        if length == 0 { 0 } else { self.gap_opening + length * self.gap_extension }
    }

    fn get_signed_costs(self) -> [i32; 3] {
        [self.mismatch as i32, self.gap_opening as i32, self.gap_extension as i32]
    }
}

/// Returns the length of the common prefix, and both sequences without it and without their common suffix.
pub(super) fn trim_sequences<'a>(first: &'a [u8], second: &'a [u8]) -> (usize, &'a [u8], &'a [u8]) {
    let is_equal = |(left, right): &(&u8, &u8)| left == right;
    let prefix_length = first.iter().zip(second).take_while(is_equal).count();
    let (first, second) = (&first[prefix_length..], &second[prefix_length..]);
    let suffix_length = first.iter().rev().zip(second.iter().rev()).take_while(is_equal).count();
    (prefix_length, &first[..first.len() - suffix_length], &second[..second.len() - suffix_length])
}

/// The most bases of the first sequence that alignments of one cost consume on one diagonal, by their last column.
#[derive(Clone, Copy)]
struct Offsets {
    any: i32,
    insertion: i32,
    deletion: i32,
}

const UNREACHED: i32 = i32::MIN / 2;
/// One diagonal of a wavefront, with the equal bases that it skips, takes as long as this many cells of a table.
const WAVEFRONT_CELL_COUNT: usize = 3;

/// Returns `None` if the cost exceeds `max_cost`. This is the wavefront algorithm (Marco-Sola et al., 2021), whose time
/// grows with the square of the cost, and not of the lengths.
pub(super) fn compute_distance(first: &[u8], second: &[u8], model: CostModel, max_cost: usize) -> Option<usize> {
    compute_counted_distance(first, second, model, max_cost, &mut 0)
}

/// Does [`compute_distance`], and adds its work to `cell_count`.
pub(super) fn compute_counted_distance(
    first: &[u8],
    second: &[u8],
    model: CostModel,
    max_cost: usize,
    cell_count: &mut usize,
) -> Option<usize> {
    let (_, first, second) = trim_sequences(first, second);
    let cost = match (first.len(), second.len()) {
        (1, 1) => model.mismatch,
        (0, length) | (length, 0) => model.compute_gap_cost(length),
        _ if model.compute_gap_cost(first.len().abs_diff(second.len())) > max_cost => return None,
        _ => return search_wavefronts([first, second], model, max_cost, cell_count),
    };
    (cost <= max_cost).then_some(cost)
}

fn search_wavefronts(
    [first, second]: [&[u8]; 2],
    model: CostModel,
    max_cost: usize,
    cell_count: &mut usize,
) -> Option<usize> {
    let (first_length, second_length) = (first.len() as i32, second.len() as i32);
    // For each cost, the index that its main diagonal would have in `wavefronts`, and its first and last diagonal.
    let (mut wavefronts, mut extents) = (Vec::<Offsets>::with_capacity(64), Vec::<(i32, i32, i32)>::with_capacity(32));
    for cost in 0..=max_cost {
        // The cost limits the gaps that lead to a diagonal, and the remaining cost those that lead on to the last one.
        let radius = (cost.saturating_sub(model.gap_opening) / model.gap_extension) as i32;
        let (end_diagonal, end_radius) =
            (second_length - first_length, ((max_cost - cost) / model.gap_extension) as i32);
        let (min_diagonal, max_diagonal) =
            ((-radius).max(end_diagonal - end_radius), radius.min(end_diagonal + end_radius));
        let get_extent = |step_cost: usize| cost.checked_sub(step_cost).map_or((0, 0, -1), |cost| extents[cost]);
        let [before_mismatch, before_opening, before_extension] =
            [model.mismatch, model.compute_gap_cost(1), model.gap_extension].map(get_extent);
        extents.push((wavefronts.len() as i32 - min_diagonal, min_diagonal, max_diagonal));
        *cell_count += WAVEFRONT_CELL_COUNT * (1 + (min_diagonal..=max_diagonal).count());
        for diagonal in min_diagonal..=max_diagonal {
            let get_earlier =
                |(main_index, min, max): (i32, i32, i32), diagonal: i32| match (min..=max).contains(&diagonal) {
                    true => wavefronts[(main_index + diagonal) as usize],
                    false => Offsets { any: UNREACHED, insertion: UNREACHED, deletion: UNREACHED },
                };
            let max_offset = first_length.min(second_length - diagonal);
            let check_offset = |offset| if (0..=max_offset).contains(&offset) { offset } else { UNREACHED };
            let open_gap = |diagonal| get_earlier(before_opening, diagonal).any;
            let insertion =
                check_offset(open_gap(diagonal - 1).max(get_earlier(before_extension, diagonal - 1).insertion));
            let deletion =
                check_offset(open_gap(diagonal + 1).max(get_earlier(before_extension, diagonal + 1).deletion) + 1);
            let mismatch = check_offset(get_earlier(before_mismatch, diagonal).any + 1);
            let mut any = if cost == 0 { 0 } else { mismatch.max(insertion).max(deletion) };
            while (0..max_offset).contains(&any) && first[any as usize] == second[(any + diagonal) as usize] {
                any += 1;
            }
            if (any, any + diagonal) == (first_length, second_length) {
                return Some(cost);
            }
            wavefronts.push(Offsets { any, insertion, deletion });
        }
    }
    None
}

/// Two of them can be added.
const OUT_OF_BAND_COST: i32 = i32::MAX / 4;

/// The costs of aligning each prefix of one sequence, a row, to each prefix of a target, in a band of diagonals.
pub(super) struct PrefixCosts {
    /// The first column of the band in a row is the row minus this.
    left_width: usize,
    width: usize,
    column_count: usize,
    costs: Vec<i32>,
}

impl PrefixCosts {
    /// The costs are exact on each whole alignment of at most `max_cost`, and too high elsewhere.
    pub fn new(bases: &[u8], target: &[u8], model: CostModel, max_cost: Option<usize>) -> Self {
        let [mismatch, opening, extension] = model.get_signed_costs();
        let length_difference = bases.len().abs_diff(target.len());
        // An alignment needs two gaps to leave the diagonals between its ends.
        let compute_margin = |cost: usize| {
            (cost.saturating_sub(2 * model.gap_opening) / model.gap_extension).saturating_sub(length_difference) / 2
        };
        let margin = max_cost.map_or(bases.len().min(target.len()), compute_margin);
        let (left_width, width) =
            (margin + bases.len().saturating_sub(target.len()), 2 * margin + length_difference + 1);
        let (costs, column_count) = (vec![OUT_OF_BAND_COST; (bases.len() + 1) * width], target.len() + 1);
        let (mut table, mut gap_costs) =
            (Self { left_width, width, column_count, costs }, vec![OUT_OF_BAND_COST; column_count]);
        for row in 0..=bases.len() {
            let mut target_gap_cost = OUT_OF_BAND_COST;
            for column in table.get_columns(row) {
                let mut cost = if row + column == 0 { 0 } else { target_gap_cost };
                if row > 0 {
                    let opening_cost = table.get_cost(row - 1, column) + opening;
                    gap_costs[column] = gap_costs[column].min(opening_cost) + extension;
                    cost = cost.min(gap_costs[column]);
                }
                if row > 0 && column > 0 {
                    let is_match = target[column - 1] == bases[row - 1];
                    cost = cost.min(table.get_cost(row - 1, column - 1) + if is_match { 0 } else { mismatch });
                }
                table.costs[row * width + column + left_width - row] = cost;
                target_gap_cost = target_gap_cost.min(cost + opening) + extension;
            }
        }
        table
    }

    pub fn get_columns(&self, row: usize) -> Range<usize> {
        row.saturating_sub(self.left_width)..self.column_count.min(row + self.width - self.left_width)
    }

    #[inline]
    pub fn get_cost(&self, row: usize, column: usize) -> i32 {
        let offset = (column + self.left_width).wrapping_sub(row);
        if offset < self.width { self.costs[row * self.width + offset] } else { OUT_OF_BAND_COST }
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::super::column::{Column, ColumnTarget};
    use super::*;

    #[test]
    fn band_has_every_cell_of_a_nearly_optimal_alignment() {
        let decode_sequence =
            |code: u32| Vec::from_iter((0..code.ilog2()).map(|bit| b"AC"[(code >> bit & 1) as usize]));
        let sequences = Vec::from_iter((1..8192).step_by(47).map(decode_sequence));
        let list_cells = |first: &[u8], second: &[u8], model: CostModel, max_cost: usize, bound: Option<usize>| {
            let reverse_bases = |bases: &[u8]| Vec::from_iter(bases.iter().rev().copied());
            let prefixes = PrefixCosts::new(first, second, model, bound);
            let suffixes = PrefixCosts::new(&reverse_bases(first), &reverse_bases(second), model, bound);
            assert_eq!(prefixes.get_cost(first.len(), second.len()) as usize + model.tolerance, max_cost);
            let cells = (0..=first.len()).flat_map(|row| (0..=second.len()).map(move |column| (row, column)));
            let get_costs = |(row, column)| {
                let costs =
                    [prefixes.get_cost(row, column), suffixes.get_cost(first.len() - row, second.len() - column)];
                (costs[0] + costs[1] <= max_cost as i32).then_some(costs)
            };
            Vec::from_iter(cells.map(get_costs))
        };
        for (model, first) in iproduct!(COST_MODELS, &sequences) {
            for second in &sequences {
                let max_cost = compute_distance(first, second, model, 99).unwrap() + model.tolerance;
                let [actual, expected] =
                    [Some(max_cost), None].map(|bound| list_cells(first, second, model, max_cost, bound));
                assert_eq!(actual, expected, "{first:?} {second:?}");
            }
        }
    }

    #[test]
    fn wavefronts_agree_with_the_full_table() {
        let decode_sequence =
            |code: u32| Vec::from_iter((0..code.ilog2()).map(|bit| b"AC"[(code >> bit & 1) as usize]));
        let sequences = Vec::from_iter((1..256).map(decode_sequence));
        for ((model_index, model), first) in iproduct!(COST_MODELS.into_iter().enumerate(), &sequences) {
            for second in &sequences {
                let expected =
                    PrefixCosts::new(first, second, model, None).get_cost(first.len(), second.len()) as usize;
                let target = ColumnTarget::new(second, second);
                let mut column = Column::new(&target);
                first.iter().for_each(|&base| column.push_base(base, &target));
                assert_eq!(column.get_total_costs()[model_index] as usize, expected, "{first:?} {second:?}");
                assert_eq!(compute_distance(first, second, model, expected), Some(expected), "{first:?} {second:?}");
                assert!(expected == 0 || compute_distance(first, second, model, expected - 1).is_none());
            }
        }
        assert_eq!(compute_distance(b"ACGT", b"CGTA", COST_MODELS[0], 20), Some(8));
    }

    #[test]
    fn work_beside_a_long_gap_is_counted_and_linear_in_its_length() {
        let count_cells = |gap_length: usize| {
            let (first, second) =
                (format!("T{}T", "CAGG".repeat(30)), format!("A{}A", "CAGG".repeat(30 + gap_length / 4)));
            let (model, mut cell_count) = (COST_MODELS[0], 0);
            let cost = model.compute_gap_cost(gap_length) + 2 * model.mismatch;
            assert_eq!(
                compute_counted_distance(first.as_bytes(), second.as_bytes(), model, cost, &mut cell_count),
                Some(cost)
            );
            cell_count
        };
        assert!(
            count_cells(48) > 48 && count_cells(96) < 2 * count_cells(48),
            "{} {}",
            count_cells(48),
            count_cells(96)
        );
    }
}
