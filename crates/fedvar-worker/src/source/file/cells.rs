//! The cached blocks of a cell: a window or a shard.

use std::sync::Arc;

use fedvar_evaluate::{Block, Detail, EvaluateError};
use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Operation, TaskError};

use crate::cache::CellKey;
use crate::source::versions::ObjectKind;
use crate::task::context::{PartAnswer, TaskContext};

pub(crate) struct CellBlocks {
    pub blocks: Vec<Block>,
    /// The largest left shift among the records that were read.
    pub max_left_shift: u64,
}

impl CellBlocks {
    /// Returns the blocks of the consecutive `cells`, unless there is none.
    pub fn join_cells(mut cells: Vec<Arc<Self>>) -> Option<Arc<Self>> {
        if cells.len() <= 1 {
            return cells.pop();
        }
        let blocks = cells.iter().flat_map(|cell| &cell.blocks).cloned().collect();
        Some(Self { blocks, max_left_shift: cells.iter().map(|cell| cell.max_left_shift).max()? }.into())
    }

    pub fn memory_size(&self) -> usize {
        size_of::<Self>() + self.blocks.iter().map(Block::memory_size).sum::<usize>()
    }

    /// Answers `operation`, or returns the detail that the blocks lack for it.
    ///
    /// # Panics
    /// If the blocks do not hold the operation's intervals.
    pub fn answer_operation(&self, context: &TaskContext, operation: &Operation) -> Result<PartAnswer, Detail> {
        match context.create_evaluator().evaluate(operation, &self.blocks) {
            Ok(value) => Ok(PartAnswer { value, max_left_shift: self.max_left_shift }),
            Err(EvaluateError::NeedsDetail(detail)) => Err(detail),
            Err(error) => panic!("blocks that were built from records are unusable: {error}"),
        }
    }
}

/// Tasks with less than the contig's own margin share the work that is done with that margin.
/// Blocks also hold the callability of the bases after them.
pub(super) fn create_cell_key(context: &TaskContext, cell: u64) -> CellKey {
    let right_margin =
        context.right_margin.max(context.get_contig().right_margin) + fedvar_evaluate::MAX_COUNTED_BASE_COUNT;
    CellKey { contig_number: context.contig_number, cell, right_margin, calls: context.options.calls }
}

/// Returns the bases that the blocks for the lookups of `operation` must hold, and those in which their records can be.
/// A cell can lack an earlier variant that ends on its first base, so the former start one base earlier.
pub(super) fn enclose_lookups(operation: &Operation) -> Option<(Interval, Interval)> {
    let Operation::Lookup(lookups) = operation else { return None };
    let intervals = lookups.iter().map(|lookup| (lookup.interval.extend_left(1), lookup.search_interval));
    intervals.reduce(|left, right| (left.0.enclose(right.0), left.1.enclose(right.1)))
}

/// Returns whether the cell of `key`, which spans `interval`, was decoded from every record that the lookups of
/// `operation` need.
pub(super) fn holds_lookups(interval: Interval, key: CellKey, operation: &Operation) -> bool {
    enclose_lookups(operation).is_none_or(|(bases, searched_interval)| {
        interval.contains(bases) && interval.extend_right(key.right_margin).contains(searched_interval)
    })
}

/// Confirms the data files from which the cell of `key`, which spans `interval`, derives.
pub(super) async fn confirm_sources(context: &TaskContext, interval: Interval, key: CellKey) -> Result<(), TaskError> {
    let margin = key.right_margin + context.measure_repeat_overhang(interval.end);
    let parts = context.get_contig().find_parts(interval.extend_right(margin));
    context.confirm_versions(parts.into_iter().map(|part| ObjectKind::Data.identify(part.file_number))).await
}
