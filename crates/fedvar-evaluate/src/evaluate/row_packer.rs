//! Moves the rows whose counts are packed from blocks to a batch.

use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::{TypeSet, VariantClass};

use super::Evaluator;
use super::class_cache::{ClassCache, ClassKey};
use super::table::CallTable;
use crate::SitesOnlyEvidence;
use crate::block::{Block, Row, RowReader};
use crate::coverage::ContigCoverage;
use crate::row_batch::RowBatch;
use crate::row_counts::RowCounts;

/// It takes rows in ascending order, and always the same batch.
pub(super) struct RowPacker<'a> {
    pub table: CallTable<'a>,
    coverage: &'a ContigCoverage,
    cache: ClassCache,
    /// One of the rows that it has packed has a carrier.
    pub has_carrier: bool,
}

impl<'a> RowPacker<'a> {
    /// Returns `None` if [`CallTable::new`] does.
    pub fn new(evaluator: &'a Evaluator<'a>, blocks: &[Block]) -> Option<Self> {
        let table = CallTable::new(evaluator, blocks)?;
        Some(Self { table, coverage: evaluator.coverage, cache: ClassCache::new(), has_carrier: false })
    }

    /// Moves the next rows of `reader` to `batch`, as long as they are SNVs that start in `starts` and have packed counts.
    #[inline(never)]
    pub fn pack_snvs(&mut self, reader: &mut RowReader<'_>, starts: Interval, batch: &mut RowBatch) {
        let (mut unread_rows, types) = (*reader, VariantClass::Snv.into());
        while let Some((row, later_rows)) = unread_rows.split_snv() {
            let span = Interval::new(row.position, row.position);
            if !starts.contains(span) {
                break;
            }
            let key = ClassKey::from_prefix(row.classes_onward, row.classes.len(), types);
            let Some(offset) = self.find_counts(key, (row.classes, row.sets), (span, types), batch) else { break };
            batch.push_snv(row.position, row.bases, offset);
            unread_rows = later_rows;
        }
        *reader = unread_rows;
    }

    /// Appends `row` to `batch` and returns true, if it is listed and has packed counts.
    pub fn pack_row(&mut self, row: &Row<'_>, batch: &mut RowBatch) -> bool {
        let (span, types) = (row.key.get_certain_interval(), row.key.classify());
        let key = ClassKey::new(row.classes, types);
        row.sites_only_evidence == SitesOnlyEvidence::None
            && (self.find_counts(key, (row.classes, row.sets), (span, types), batch))
                .map(|offset| batch.push_key(&row.key, offset))
                .is_some()
    }

    /// Returns the offset in `batch` of the counts of a row with the certain interval `span`.
    #[inline(always)]
    fn find_counts(
        &mut self,
        key: Option<ClassKey>,
        (classes, sets): (&[u8], &[u8]),
        (span, types): (Interval, TypeSet),
        batch: &mut RowBatch,
    ) -> Option<usize> {
        if let Some(key) = key.filter(|_| span.end <= self.cache.last_position)
            && let Some(offset) = self.cache.get_offset(key)
            && batch.can_share_counts(offset)
        {
            return Some(offset);
        }
        self.push_counts(key, (classes, sets), (span, types), batch)
    }

    #[inline(never)]
    fn push_counts(
        &mut self,
        key: Option<ClassKey>,
        classes_and_sets: (&[u8], &[u8]),
        (span, types): (Interval, TypeSet),
        batch: &mut RowBatch,
    ) -> Option<usize> {
        let lanes = self.table.pack_classes(classes_and_sets, span, types)?;
        let offset = batch.push_counts(RowCounts::Packed(lanes));
        self.has_carrier |= lanes.get_carrier_count() > 0;
        if let Some(key) = key.filter(|_| !self.table.has_group()) {
            if span.start > self.cache.last_position {
                self.cache.start_run(self.coverage, span.start);
            }
            if span.end <= self.cache.last_position {
                self.cache.insert_offset(key, offset);
            }
        }
        Some(offset)
    }
}
