//! Merges the sorted rows of all datasets in lockstep, one batch of each at a time.

use std::ops::Range;

use fedvar_evaluate::rows::{OwnedRows, RowBatch, RowView};
use fedvar_genome::variant::Variant;

use super::totals::VariantTotals;
use super::window::{RowWindow, WINDOW_LENGTH};
use super::{Evidence, Merger};
use crate::plan::{ContigCoverage, Plan};

/// The position of the merge in one dataset.
struct Cursor<'a> {
    dataset_index: usize,
    site_index: u32,
    sample_count: u64,
    /// The tasks on the current contig and later ones whose batches are not loaded.
    tasks: Range<usize>,
    rows: OwnedRows,
    /// A lower bound for the position of the next row. `None` at the contig's end.
    next_position: Option<u64>,
    /// Set if the dataset covers only some loci or types of the current contig.
    restriction: Option<ContigCoverage<'a>>,
    evidence: Evidence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MergeStep {
    /// The merge needs the result of this task.
    Blocked(usize),
    /// The call's row budget is used.
    Paused,
    Finished,
}

pub(crate) struct RowMerger<'a> {
    plan: &'a Plan,
    /// The covered datasets of the sites that had not failed at the start, grouped by site.
    cursors: Vec<Cursor<'a>>,
    window: RowWindow,
    /// The first cursor whose rows are not all in the window.
    next_cursor_index: usize,
    /// `None` before the first contig.
    contig_index: Option<u32>,
    /// People in the datasets that cover all of the current contig.
    unrestricted_sample_count: u64,
    restrictions: Vec<(ContigCoverage<'a>, u64)>,
}

impl<'a> RowMerger<'a> {
    pub fn new(merger: &Merger<'a>) -> Self {
        let plan = merger.plan;
        let datasets = plan.datasets.iter().enumerate();
        let cursors = datasets.filter(|(index, planned)| !planned.tasks.is_empty() && !merger.has_failed(*index));
        let cursors = cursors.map(|(dataset_index, planned)| Cursor {
            dataset_index,
            site_index: planned.site_index as u32,
            sample_count: planned.dataset.sample_count.into(),
            tasks: planned.tasks.clone(),
            rows: RowBatch::default().into_iter(),
            next_position: None,
            restriction: None,
            evidence: Evidence::default(),
        });
        Self {
            plan,
            cursors: cursors.collect(),
            window: RowWindow::new(),
            next_cursor_index: 0,
            contig_index: None,
            unrestricted_sample_count: 0,
            restrictions: Vec::new(),
        }
    }

    /// Lists each dataset with the first task whose batch has not been taken.
    pub fn list_next_tasks(&self) -> impl Iterator<Item = (usize, usize)> {
        self.cursors.iter().map(|cursor| (cursor.dataset_index, cursor.tasks.start))
    }

    /// Takes batches from `merger`, and emits the contig index, the variant and the totals of each
    /// existing variant in order. Returns after about `row_budget` input rows.
    pub fn merge_rows(
        &mut self,
        merger: &mut Merger,
        row_budget: usize,
        mut emit: impl FnMut(u32, &Variant, VariantTotals),
    ) -> MergeStep {
        let mut input_row_count = 0;
        while input_row_count < row_budget {
            while let Some(cursor) = self.cursors.get_mut(self.next_cursor_index) {
                match cursor.fill_window(&mut self.window, merger, self.contig_index) {
                    Ok(row_count) => input_row_count += 1 + row_count,
                    Err(task_index) => return MergeStep::Blocked(task_index),
                }
                self.next_cursor_index += 1;
            }
            self.next_cursor_index = 0;
            self.window.drain_entries(|variant, totals| {
                if let Some(contig_index) = self.contig_index.filter(|_| totals.exists()) {
                    let covering = self.restrictions.iter().filter(|(coverage, _)| coverage.covers_variant(variant));
                    let sample_count = self.unrestricted_sample_count + covering.map(|entry| entry.1).sum::<u64>();
                    emit(contig_index, variant, totals.finish(sample_count));
                }
            });
            let next_position = self.cursors.iter().filter_map(|cursor| cursor.next_position).min();
            self.window.start = next_position.unwrap_or(0);
            if next_position.is_none() && !self.start_next_contig() {
                self.cursors.iter().for_each(|cursor| merger.datasets[cursor.dataset_index].evidence = cursor.evidence);
                return MergeStep::Finished;
            }
        }
        MergeStep::Paused
    }

    /// Returns false after the last contig.
    fn start_next_contig(&mut self) -> bool {
        let plan = self.plan;
        let get_next_contig = |cursor: &Cursor| Some(plan.tasks[cursor.tasks.clone()].first()?.contig_index);
        let Some(contig_index) = self.cursors.iter().filter_map(get_next_contig).min() else { return false };
        self.contig_index = Some(contig_index);
        self.unrestricted_sample_count = 0;
        self.restrictions.clear();
        for cursor in &mut self.cursors {
            if get_next_contig(cursor) != Some(contig_index) {
                continue;
            }
            let key = &plan.target.contigs[contig_index as usize].key;
            let coverage = ContigCoverage::find(&plan.datasets[cursor.dataset_index].dataset, key);
            cursor.restriction = coverage.filter(|coverage| !coverage.is_unrestricted());
            match cursor.restriction {
                Some(coverage) => self.restrictions.push((coverage, cursor.sample_count)),
                None => self.unrestricted_sample_count += cursor.sample_count,
            }
            cursor.next_position = Some(0);
        }
        true
    }
}

impl Cursor<'_> {
    /// Adds the dataset's rows in `window`, and returns their number, or else the task that is missing.
    fn fill_window(
        &mut self,
        window: &mut RowWindow,
        merger: &mut Merger,
        contig_index: Option<u32>,
    ) -> Result<usize, usize> {
        let (plan, end) = (merger.plan, window.start + WINDOW_LENGTH);
        let mut row_count = 0;
        while self.next_position.is_some_and(|position| position < end) {
            let mut evidence = self.evidence;
            let next_position = self.rows.visit_rows_before(end, |row: RowView| {
                row_count += 1;
                if plan.matcher.as_ref().is_some_and(|matcher| !matcher.matches(&row.to_variant(), Default::default()))
                {
                    return;
                }
                evidence.has_carrier |= row.counts.carrier_count > 0;
                evidence.has_uncounted_evidence |= row.counts.has_uncounted_evidence;
                evidence.variant_count += u64::from(row.counts.exists());
                let is_covered = self.restriction.is_none_or(|coverage| coverage.covers_variant(&row.to_variant()));
                let covered_sample_count = if is_covered { self.sample_count } else { 0 };
                window.find_totals(&row).add_counts(&row.counts, self.site_index, covered_sample_count);
            });
            self.evidence = evidence;
            let next_task =
                plan.tasks[self.tasks.clone()].first().filter(|task| Some(task.contig_index) == contig_index);
            if next_position.is_some() || next_task.is_none() {
                self.next_position = next_position;
            } else {
                self.rows = merger.batches[self.tasks.start].take().ok_or(self.tasks.start)?.into_iter();
                self.tasks.start += 1;
            }
        }
        Ok(row_count)
    }
}
