//! The division of a contig into aligned cells: shards, or the smaller windows inside them.

use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_protocol::task::Selection;

/// The first and the last cell of `extent` also hold all positions outside it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Grid {
    pub extent: Interval,
    pub shift: u8,
}

impl Grid {
    pub fn find_cell(self, position: u64) -> u64 {
        (position.clamp(self.extent.start, self.extent.end).max(1) - 1) >> self.shift
    }

    pub fn get_interval(self, cell: u64) -> Interval {
        let start = if cell == self.find_cell(0) { 0 } else { (cell << self.shift) + 1 };
        let end = if cell == self.find_cell(MAX_POSITION) { MAX_POSITION } else { (cell + 1) << self.shift };
        Interval::new(start, end)
    }

    /// Returns whether `position` is the first base of a cell that follows another cell.
    pub fn is_cell_start(self, position: u64) -> bool {
        position > 0 && self.get_interval(self.find_cell(position)).start == position
    }

    /// Returns the selection of the variants whose position is in `cell`.
    pub fn select_cell(self, cell: u64) -> Selection {
        let interval = self.get_interval(cell);
        Selection { interval, min_position: interval.start }
    }

    /// Returns an equivalent selection whose bounds past the extent are those of [`Self::select_cell`].
    pub fn widen_selection(self, mut selection: Selection) -> Selection {
        if (selection.interval.start..=selection.interval.end).contains(&self.extent.end) {
            selection.interval.end = MAX_POSITION;
        }
        // Left-alignment moves no variant below position 1.
        if selection.interval.start.max(selection.min_position) <= 1 && self.extent.start >= 1 {
            (selection.interval.start, selection.min_position) = (0, 0);
        }
        selection
    }

    /// Returns at least one part. Each variant of `selection` is in exactly one.
    pub fn split_selection(self, selection: Selection) -> impl Iterator<Item = (u64, Selection)> + Clone {
        let Selection { interval, min_position } = selection;
        let (first_cell, last_cell) = (self.find_cell(interval.start), self.find_cell(interval.end));
        (first_cell..=last_cell).map(move |cell| {
            let start = if cell == first_cell { interval.start } else { (cell << self.shift) + 1 };
            let end = if cell == last_cell { interval.end } else { (cell + 1) << self.shift };
            let min_position = if cell == first_cell { min_position } else { min_position.max(start) };
            (cell, Selection { interval: Interval::new(start, end), min_position })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_selected_span_is_in_one_part() {
        let grid = Grid { extent: Interval::new(11, 29), shift: 2 };
        let intervals =
            |last| (1..=last).flat_map(move |start| (start..=last).map(move |end| Interval::new(start, end)));
        for (interval, min_position) in intervals(34).flat_map(|interval| [(interval, 0), (interval, interval.start)]) {
            let selection = Selection { interval, min_position };
            let parts: Vec<_> = grid.split_selection(grid.widen_selection(selection)).collect();
            assert!(parts.iter().all(|&(cell, part)| grid.get_interval(cell).contains(part.interval)));
            for span in intervals(grid.extent.end) {
                let part_count = parts.iter().filter(|(_, part)| part.selects(span)).count();
                assert_eq!(part_count, usize::from(selection.selects(span)), "{selection:?} {span:?}");
            }
        }
    }
}
