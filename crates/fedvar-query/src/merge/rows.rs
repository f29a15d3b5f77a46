//! Merges the sorted rows of all datasets in lockstep, one batch of each at a time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use fedvar_core::rows::RowBatch;
use fedvar_core::variant::{Variant, VariantCounts};

use super::totals::{MergedRow, TotalsBuilder};
use super::{Evidence, Merger};
use crate::plan::{ContigCoverage, Plan};

/// The position of the merge in one dataset.
struct Cursor<'a> {
    dataset_index: usize,
    site_index: u32,
    sample_count: u64,
    /// The tasks on the current contig and later ones whose batches are not loaded.
    tasks: Range<usize>,
    rows: <RowBatch as IntoIterator>::IntoIter,
    head: Option<(Variant, VariantCounts)>,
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
    /// The position of each loaded cursor's head, and the cursor's index.
    heap: BinaryHeap<Reverse<(u64, u32)>>,
    unloaded_cursors: Vec<u32>,
    /// `None` before the first contig.
    contig_index: Option<u32>,
    /// People in the datasets that cover all of the current contig.
    unrestricted_sample_count: u64,
    restrictions: Vec<(ContigCoverage<'a>, u64)>,
    /// The variants at the current position, sorted.
    group: Vec<(Variant, TotalsBuilder)>,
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
            head: None,
            restriction: None,
            evidence: Evidence::default(),
        });
        Self {
            plan,
            cursors: cursors.collect(),
            heap: BinaryHeap::new(),
            unloaded_cursors: Vec::new(),
            contig_index: None,
            unrestricted_sample_count: 0,
            restrictions: Vec::new(),
            group: Vec::new(),
        }
    }

    /// Lists each dataset with the first task whose batch has not been taken.
    pub fn list_next_tasks(&self) -> impl Iterator<Item = (usize, usize)> {
        self.cursors.iter().map(|cursor| (cursor.dataset_index, cursor.tasks.start))
    }

    /// Takes batches from `merger` and emits existing variants in order, for about `row_budget` input rows.
    pub fn merge_rows(
        &mut self,
        merger: &mut Merger,
        row_budget: usize,
        mut emit: impl FnMut(&MergedRow),
    ) -> MergeStep {
        let mut input_row_count = 0;
        while input_row_count < row_budget {
            if let Err(task_index) = self.load_cursors(merger) {
                return MergeStep::Blocked(task_index);
            }
            let (Some(&Reverse((position, _))), Some(contig_index)) = (self.heap.peek(), self.contig_index) else {
                if self.start_next_contig() {
                    continue;
                }
                self.cursors.iter().for_each(|cursor| merger.datasets[cursor.dataset_index].evidence = cursor.evidence);
                return MergeStep::Finished;
            };
            input_row_count += self.collect_group(position);
            for (variant, totals) in self.group.drain(..).filter(|(_, totals)| totals.exists()) {
                let covering = self.restrictions.iter().filter(|(coverage, _)| coverage.covers_variant(&variant));
                let sample_count = self.unrestricted_sample_count + covering.map(|entry| entry.1).sum::<u64>();
                emit(&MergedRow { contig_index, variant, totals: totals.finish(sample_count) });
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
        for (cursor_index, cursor) in (0..).zip(&mut self.cursors) {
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
            self.unloaded_cursors.push(cursor_index);
        }
        true
    }

    /// Gives every cursor that has rows left on the contig a head, or returns the missing task.
    fn load_cursors(&mut self, merger: &mut Merger) -> Result<(), usize> {
        while let Some(&cursor_index) = self.unloaded_cursors.last() {
            let cursor = &mut self.cursors[cursor_index as usize];
            while cursor.head.is_none()
                && let Some(task) = self.plan.tasks[cursor.tasks.clone()].first()
                && Some(task.contig_index) == self.contig_index
            {
                cursor.rows = merger.batches[cursor.tasks.start].take().ok_or(cursor.tasks.start)?.into_iter();
                cursor.tasks.start += 1;
                cursor.head = cursor.rows.next();
            }
            self.heap.extend(cursor.head.as_ref().map(|(variant, _)| Reverse((variant.position, cursor_index))));
            self.unloaded_cursors.pop();
        }
        Ok(())
    }

    /// Moves every row at `position` into the group, and returns their number.
    ///
    /// A dataset's rows at one position are in one batch, because tasks own variants by position.
    fn collect_group(&mut self, position: u64) -> usize {
        let mut row_count = 0;
        while let Some(mut top) = self.heap.peek_mut().filter(|top| top.0.0 == position) {
            let cursor_index = top.0.1;
            let cursor = &mut self.cursors[cursor_index as usize];
            while let Some((variant, counts)) = cursor.head.take_if(|(variant, _)| variant.position == position) {
                cursor.head = cursor.rows.next();
                row_count += 1;
                if self.plan.matcher.as_ref().is_some_and(|matcher| !matcher.matches(&variant)) {
                    continue;
                }
                cursor.evidence.has_carrier |= counts.carrier_count > 0;
                cursor.evidence.has_uncounted_evidence |= counts.has_uncounted_evidence;
                cursor.evidence.variant_count += u64::from(counts.exists());
                let is_covered = cursor.restriction.is_none_or(|coverage| coverage.covers_variant(&variant));
                let index = self.group.binary_search_by(|entry| entry.0.cmp(&variant)).unwrap_or_else(|index| {
                    self.group.insert(index, (variant, TotalsBuilder::default()));
                    index
                });
                let covered_sample_count = if is_covered { cursor.sample_count } else { 0 };
                self.group[index].1.add_counts(&counts, cursor.site_index, covered_sample_count);
            }
            match &cursor.head {
                Some((variant, _)) => top.0.0 = variant.position,
                None => self.unloaded_cursors.push(PeekMut::pop(top).0.1),
            }
        }
        row_count
    }
}
