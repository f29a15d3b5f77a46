//! Merges the sorted rows of all datasets in lockstep, one batch of each at a time.
//!
//! A merged row is the sum of the datasets' rows and of every dataset's baseline.

use std::collections::VecDeque;
use std::ops::Range;

use fedvar_api::query::DatasetRow;
use fedvar_evaluate::{
    BaselineCursor, BaselineSum, EvaluateError, PREFETCHED_DATASET_COUNT, ROW_TABLE_LENGTH, RowCursor, RowKey,
    RowTable, RowTotals, VariantCounts,
};
use fedvar_genome::allele_spelling::format_alternate;
use fedvar_genome::interval::Interval;

use super::frequencies::{CarrierRow, CarrierRows, count_hidden_carriers};
use super::totals::VariantTotals;
use super::{Merger, TaskRows};
use crate::MAX_PAGE_ROW_COUNT;
use crate::plan::{CommonVariants, Locus, Plan};

/// The position of the merge in one dataset.
struct Cursor {
    dataset_index: usize,
    site_index: u32,
    /// The tasks on the current contig and later ones whose batches are not loaded.
    tasks: Range<usize>,
    rows: RowCursor,
    /// A lower bound for the position of the next row. `None` at the contig's end.
    next_position: Option<u64>,
    /// The last position and the baseline of each loaded task that the merge has not passed.
    baselines: VecDeque<(u64, BaselineCursor)>,
    variant_count: u64,
    first_rows: Vec<DatasetRow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MergeStep {
    /// The merge needs the rows of this task, which are on disk.
    NeedsRows(usize),
    /// The call's row budget is used.
    Paused,
    Finished,
}

/// Why the merged rows must be discarded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum BaselineError {
    /// A baseline lacks the start of a row that begins before its region. These are the contig index and the
    /// position of all rows that do.
    EarlyRows(Vec<(u32, u64)>),
    Malformed {
        site_index: usize,
    },
}

pub(crate) struct RowMerger<'a> {
    plan: &'a Plan,
    /// The datasets with row tasks, of the sites that had not failed at the start, grouped by site.
    cursors: Vec<Cursor>,
    table: RowTable,
    /// The existing variants of `table` in order, each with the index of its entry.
    window_rows: Vec<(u32, RowTotals)>,
    /// The first cursor whose rows are not all in the table.
    next_cursor_index: usize,
    /// `None` before the first contig.
    contig_index: Option<u32>,
    /// The regions that the merge has not passed.
    loci: &'a [Locus],
    early_positions: Vec<(u32, u64)>,
    lacks_early_baseline: bool,
    /// The rows that all datasets together can still keep for `dataset_limit`.
    dataset_row_budget: u32,
    /// The people of the datasets whose sites had not failed at the start.
    person_count: u64,
    /// Empty except in a frequency plan.
    carrier_rows: CarrierRows,
    /// A frequency plan collects these, and emits no row.
    pub common_variants: CommonVariants,
}

impl<'a> RowMerger<'a> {
    pub fn new(merger: &Merger<'a>) -> Self {
        let (plan, mut cursors, mut person_count) = (merger.plan, Vec::new(), 0);
        for (dataset_index, planned) in plan.datasets.iter().enumerate() {
            if plan.max_rare_frequency.is_some() && !merger.has_failed(dataset_index) {
                person_count += u64::from(planned.dataset.count_people());
            }
            if planned.adds_counts && !planned.tasks.is_empty() && !merger.has_failed(dataset_index) {
                cursors.push(Cursor {
                    dataset_index,
                    site_index: planned.site_index as u32,
                    tasks: planned.tasks.clone(),
                    rows: RowCursor::default(),
                    next_position: None,
                    baselines: VecDeque::new(),
                    variant_count: 0,
                    first_rows: Vec::new(),
                });
            }
        }
        Self {
            plan,
            cursors,
            person_count,
            table: RowTable::default(),
            window_rows: Vec::new(),
            next_cursor_index: 0,
            contig_index: None,
            loci: &plan.target.loci,
            early_positions: Vec::new(),
            lacks_early_baseline: false,
            dataset_row_budget: MAX_PAGE_ROW_COUNT,
            carrier_rows: CarrierRows::default(),
            common_variants: CommonVariants::default(),
        }
    }

    /// Takes batches from `merger`, and emits the contig index, the variant and the totals of each
    /// existing variant in order. Returns after about `row_budget` input rows.
    pub fn merge_rows(
        &mut self,
        merger: &mut Merger,
        row_budget: usize,
        mut emit: impl FnMut(u32, &RowKey<'_>, VariantTotals),
    ) -> Result<MergeStep, BaselineError> {
        let mut input_row_count = 0;
        while input_row_count < row_budget {
            while self.next_cursor_index < self.cursors.len() {
                let end = self.table.start + ROW_TABLE_LENGTH;
                let cursors = select_prefetched_cursors(&self.cursors, self.next_cursor_index).iter();
                cursors
                    .filter(|cursor| cursor.next_position < Some(end))
                    .for_each(|cursor| cursor.rows.prefetch_rows());
                let cursor = &mut self.cursors[self.next_cursor_index];
                let visit_hit =
                    |entry_index, counts| self.carrier_rows.add_row(entry_index, self.next_cursor_index, counts);
                let (table, budget) = (&mut self.table, &mut self.dataset_row_budget);
                match cursor.fill_table(table, merger, self.contig_index, budget, visit_hit) {
                    Ok(row_count) => input_row_count += 1 + row_count,
                    Err(task_index) => return Ok(MergeStep::NeedsRows(task_index)),
                }
                self.next_cursor_index += 1;
            }
            self.next_cursor_index = 0;
            if let Some((contig_index, positions)) = self.contig_index.zip(self.table.get_positions()) {
                self.emit_window(contig_index, positions, &mut emit)?;
            }
            let next_position = self.cursors.iter().filter_map(|cursor| cursor.next_position).min();
            self.table.reset(next_position.unwrap_or(0));
            self.carrier_rows.clear();
            if next_position.is_none() && !self.start_next_contig() {
                return self.finish(merger);
            }
        }
        Ok(MergeStep::Paused)
    }

    fn finish(&mut self, merger: &mut Merger) -> Result<MergeStep, BaselineError> {
        if self.lacks_early_baseline {
            self.early_positions.dedup();
            return Err(BaselineError::EarlyRows(std::mem::take(&mut self.early_positions)));
        }
        for cursor in &self.cursors {
            let totals = &mut merger.datasets[cursor.dataset_index].totals;
            (totals.variant_count, totals.first_rows) = (cursor.variant_count, cursor.first_rows.clone());
        }
        Ok(MergeStep::Finished)
    }

    /// Emits the existing variants of the table, which start in `positions`.
    fn emit_window(
        &mut self,
        contig_index: u32,
        positions: Interval,
        emit: &mut impl FnMut(u32, &RowKey<'_>, VariantTotals),
    ) -> Result<(), BaselineError> {
        let (rows, first_early_index) = (&mut self.window_rows, self.early_positions.len());
        rows.clear();
        self.table.visit_entries(|entry_index, totals| {
            let exists = totals.site_count > 0;
            if !exists && count_hidden_carriers(self.plan, &totals.counts) == 0 {
                return;
            }
            let position = (contig_index, self.table.get_key(entry_index).span.start);
            while self.loci.len() > 1 && (self.loci[0].contig_index, self.loci[0].interval.end) < position {
                self.loci = &self.loci[1..];
            }
            // Only an existing row gets a baseline before its region.
            let is_early = position.1 < self.loci[0].interval.start;
            self.early_positions.extend((is_early && exists).then_some(position));
            if exists || !is_early {
                rows.push((entry_index, totals));
            }
        });
        // The rows are discarded, and the merge goes on only to find all early ones.
        if self.lacks_early_baseline {
            return Ok(());
        }
        let mut sum = BaselineSum::new(rows.iter().map(|&(entry_index, _)| self.table.get_key(entry_index)));
        for index in 0..self.cursors.len() {
            let baselines =
                select_prefetched_cursors(&self.cursors, index).iter().filter_map(|cursor| cursor.baselines.front());
            baselines.for_each(|(_, baseline)| baseline.prefetch_baseline());
            let cursor = &mut self.cursors[index];
            let is_early = |position| self.early_positions[first_early_index..].contains(&(contig_index, position));
            match cursor.add_baselines(&mut sum, positions) {
                Ok(()) => {}
                Err(EvaluateError::MissingBlock { position })
                    if is_early(position) && !self.plan.has_early_positions() =>
                {
                    self.lacks_early_baseline = true;
                    return Ok(());
                }
                Err(_) => return Err(BaselineError::Malformed { site_index: cursor.site_index as usize }),
            }
        }
        sum.add_to_rows(rows, |(.., totals)| &mut totals.counts);
        let ploidy = self.plan.get_ploidy(contig_index);
        for (entry_index, RowTotals { counts, site_count }) in rows {
            let key = self.table.get_key(*entry_index);
            let totals = VariantTotals::new(counts, *site_count, ploidy.is_unknown(key.span.start));
            if self.plan.max_rare_frequency.is_none() {
                emit(contig_index, &key, totals);
                continue;
            }
            if *site_count == 0 {
                self.common_variants.add_hidden_row(self.plan, (contig_index, &key, counts), self.person_count);
                continue;
            }
            let iter_datasets = || {
                self.carrier_rows.iter_rows(*entry_index).map(|row| {
                    let cursor = &self.cursors[row.cursor_index];
                    (u64::from(self.plan.datasets[cursor.dataset_index].dataset.count_people()), cursor, row)
                })
            };
            let count_unexamined_people = |(person_count, cursor, row): (u64, &Cursor, &CarrierRow)| {
                let baseline_count = cursor.peek_baseline(&key).map_or(0, |counts| counts.count_genotyped_people());
                person_count.saturating_sub(baseline_count.wrapping_add(row.genotyped_count).max(0) as u64)
            };
            self.common_variants.add_row(
                self.plan,
                (contig_index, &key, &totals),
                || iter_datasets().map(|(person_count, ..)| person_count).sum(),
                || iter_datasets().map(count_unexamined_people).sum(),
            );
        }
        Ok(())
    }

    /// Returns false after the last contig.
    fn start_next_contig(&mut self) -> bool {
        let get_next_contig = |cursor: &Cursor| Some(self.plan.tasks[cursor.tasks.clone()].first()?.contig_index);
        let Some(contig_index) = self.cursors.iter().filter_map(get_next_contig).min() else { return false };
        self.contig_index = Some(contig_index);
        for cursor in &mut self.cursors {
            cursor.baselines.clear();
            cursor.next_position = (get_next_contig(cursor) == Some(contig_index)).then_some(0);
        }
        true
    }
}

/// Returns the cursors to prefetch for before a loop over all visits the one at `index`.
fn select_prefetched_cursors(cursors: &[Cursor], index: usize) -> &[Cursor] {
    let count = if index.is_multiple_of(PREFETCHED_DATASET_COUNT) { PREFETCHED_DATASET_COUNT } else { 0 };
    &cursors[index..cursors.len().min(index + count)]
}

#[cold]
fn build_dataset_row(
    plan: &Plan,
    contig_index: u32,
    (key, counts): (&RowKey, VariantCounts),
    baseline: Option<&BaselineCursor>,
) -> DatasetRow {
    let contig = plan.target.contigs[contig_index as usize].name.as_str();
    let compute_frequency = |mut totals: VariantCounts| {
        totals += counts;
        let has_unknown_ploidy = plan.get_ploidy(contig_index).is_unknown(key.span.start);
        VariantTotals::new(&totals, 0, has_unknown_ploidy).to_dataset_frequency(key.alternate)
    };
    let convert_count = |count: i32| (counts.carrier_count > 0).then_some(count.cast_unsigned().into());
    DatasetRow {
        contig: contig.into(),
        position: key.span.start,
        end: key.span.end,
        reference: key.reference.into(),
        alternate: format_alternate(contig, key.alternate).into(),
        carrier_count: convert_count(counts.carrier_count),
        allele_count: convert_count(counts.allele_count),
        frequency: baseline.and_then(|baseline| baseline.peek_variant(key).ok()).and_then(compute_frequency),
    }
}

impl Cursor {
    /// Adds to each row that starts in `starts` the baseline of the task that would list it. They ascend from call to call.
    fn add_baselines(&mut self, sum: &mut BaselineSum, mut starts: Interval) -> Result<(), EvaluateError> {
        while self.baselines.len() > 1 && self.baselines[0].0 < starts.start {
            self.baselines.pop_front();
        }
        let baseline_count = self.baselines.len();
        for (count, (end, baseline)) in (1..).zip(&mut self.baselines) {
            if count == baseline_count || *end >= starts.end {
                return sum.add_baseline(baseline, starts);
            }
            sum.add_baseline(baseline, Interval::new(starts.start, *end))?;
            starts.start = *end + 1;
        }
        Ok(())
    }

    /// Returns the baseline that the last [`Self::add_baselines`] has added to the row `key`.
    fn peek_baseline(&self, key: &RowKey<'_>) -> Option<VariantCounts> {
        let entry = self.baselines.iter().find(|(end, _)| key.span.start <= *end).or(self.baselines.back())?;
        entry.1.peek_variant(key).ok()
    }

    /// Adds the dataset's rows in `table`, and returns their number, or else the task whose rows are on disk.
    /// Only a frequency plan calls `visit_hit`.
    fn fill_table(
        &mut self,
        table: &mut RowTable,
        merger: &mut Merger,
        contig_index: Option<u32>,
        dataset_row_budget: &mut u32,
        mut visit_hit: impl FnMut(u32, VariantCounts),
    ) -> Result<usize, usize> {
        let (plan, end, mut row_count) = (merger.plan, table.start + ROW_TABLE_LENGTH, 0);
        let dataset_limit = u64::from(plan.echo.dataset_limit.unwrap_or(0));
        while self.next_position.is_some_and(|position| position < end) {
            let missing_row_count = dataset_limit.saturating_sub(self.variant_count).min((*dataset_row_budget).into());
            let rows = self.rows.iter().take_while(|(key, _)| key.span.start < end).filter(|row| row.1.exists());
            for (key, counts) in rows.take(missing_row_count as usize) {
                let baseline = self.baselines.back().map(|(_, baseline)| baseline);
                self.first_rows.push(build_dataset_row(plan, contig_index.unwrap_or(0), (&key, counts), baseline));
                *dataset_row_budget -= 1;
            }
            let added = table.add_rows(&mut self.rows, self.site_index);
            if plan.max_rare_frequency.is_some() {
                table.visit_last_hits(&self.rows, &mut visit_hit);
            }
            (row_count, self.variant_count) = (row_count + added.row_count, self.variant_count + added.variant_count);
            let next_position = added.next_position;
            let next_task =
                plan.tasks[self.tasks.clone()].first().filter(|task| Some(task.contig_index) == contig_index);
            match next_task.and_then(|task| task.work.get_selection()).filter(|_| next_position.is_none()) {
                None => self.next_position = next_position,
                Some(selection) => {
                    let TaskRows { rows, baseline, .. } = *merger.batches[self.tasks.start]
                        .take_if(|batch| batch.spilled.is_none())
                        .ok_or(self.tasks.start)?;
                    self.rows = RowCursor::new(rows);
                    self.baselines.push_back((selection.interval.end, BaselineCursor::new(baseline)));
                    self.tasks.start += 1;
                }
            }
        }
        Ok(row_count)
    }
}
