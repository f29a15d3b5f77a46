//! Answers an operation from the pages of its plan.
//!
//! The pages of a dataset's summary are blocks. The rows of files' summaries are lines, which are merged into blocks.

use std::cell::RefCell;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{
    Block, BlockBuilder, BlockOptions, Call, CallSpans, ClassMembers, Detail, EvaluateError, Evaluator, FileColumns,
    HaploidPeople, Line, Operation, RegionAnswer, RepeatRow, Row, RowKey, SitesOnlyEvidence, StrataMapping, TaskAnswer,
    Totals, visit_all_rows,
};
use fedvar_genome::interval::{Interval, merge_intervals};

use super::head::describe_invalid_summary;
use super::plan::{InnerTotals, SourcePlan};
use super::{Dosages, Page, PagePlan, PageRead, PageSource, Precision};
use crate::Result;

pub enum PlanOutcome {
    Answer(TaskAnswer),
    /// The pages did not suffice. A plan with this precision reads more.
    Replan(Precision),
}

impl PagePlan {
    /// Answers the `operation` that was planned over `sources`. `pages[n]` holds the verified bytes of `reads[n]`.
    ///
    /// # Panics
    /// If `pages` and `reads` differ in length.
    pub fn answer(
        &self,
        sources: &[PageSource<'_>],
        evaluator: &Evaluator<'_>,
        operation: &Operation,
        pages: &[Bytes],
    ) -> Result<PlanOutcome> {
        assert_eq!(pages.len(), self.reads.len(), "each read has one page");
        let (precision, haploid_people) = (self.precision, evaluator.find_haploid_people());
        match (LoadedPlan { plan: self, sources, evaluator, pages, haploid_people }).evaluate(operation) {
            Ok(Some(answer)) => Ok(PlanOutcome::Answer(answer)),
            // Nobody is a carrier, so the rows need no sets.
            Ok(None) if self.region_counts.is_some() => {
                Ok(PlanOutcome::Replan(Precision { detail: Detail::Counts, uses_totals: false, counts_people: false }))
            }
            Ok(None) => Ok(PlanOutcome::Replan(Precision { uses_totals: false, ..precision })),
            Err(EvaluateError::NeedsDetail(_)) if precision.detail < Detail::Calls => {
                Ok(PlanOutcome::Replan(Precision { detail: Detail::Calls, ..precision }))
            }
            Err(error) => Err(describe_invalid_summary(error)),
        }
    }
}

struct LoadedPlan<'a> {
    plan: &'a PagePlan,
    sources: &'a [PageSource<'a>],
    evaluator: &'a Evaluator<'a>,
    pages: &'a [Bytes],
    haploid_people: Option<HaploidPeople>,
}

impl<'a> LoadedPlan<'a> {
    /// Returns `None` if the answer needs the rows that totals stand for.
    fn evaluate(&self, operation: &Operation) -> Result<Option<TaskAnswer>, EvaluateError> {
        let (evaluator, source_plans) = (self.evaluator, &self.plan.source_plans);
        if let Some(plan) = &self.plan.region_counts {
            let totals = plan.count_region(|location| self.get_page(0, &location.range));
            let answer = evaluator.create_counted_answer(totals.ok_or(EvaluateError::Malformed { position: 0 })?);
            return Ok(answer.has_hit().then_some(TaskAnswer::Region(answer)));
        }
        let dataset_plan = source_plans.first().filter(|_| self.sources[0].file.is_none());
        let mut blocks = match dataset_plan {
            None => self.merge_files(operation)?,
            Some(_) => self.open_blocks(0, operation)?,
        };
        for (block, totals) in blocks.iter_mut().zip(&self.plan.slice_totals).filter(|_| dataset_plan.is_some()) {
            block.slice_totals.clone_from(totals);
        }
        if let (Some(plan), [PageSource { contig, .. }]) = (dataset_plan, self.sources)
            && evaluator.strata.is_refined
        {
            let intervals = merge_intervals(plan.selections.iter().map(|selection| selection.interval).collect());
            let mapping = StrataMapping::new(&contig.strata, evaluator.strata);
            let refine_block = |block: &Block| block.refine_strata(&mapping, &intervals);
            blocks = blocks.iter().map(refine_block).collect::<Result<_, _>>()?;
        }
        if !self.plan.has_totals() {
            let mut answer = evaluator.evaluate(operation, &blocks)?;
            if let [PageSource { contig, file: None }] = self.sources {
                contig.add_saturated_intervals(evaluator, operation, &mut answer);
            }
            return Ok(Some(answer));
        }
        let mut answer = evaluator.create_region_answer();
        for (&source, plan) in self.sources.iter().zip(source_plans) {
            for totals in &plan.totals {
                if !self.add_totals(source, totals, &mut answer).ok_or(EvaluateError::Malformed { position: 0 })? {
                    return Ok(None);
                }
            }
        }
        match dataset_plan {
            Some(SourcePlan { selections, has_all_carriers, .. }) => {
                for &selection in selections {
                    evaluator.add_blocks(
                        &operation.with_selection(selection),
                        &blocks,
                        *has_all_carriers,
                        &mut answer,
                    )?;
                }
            }
            None => evaluator.add_blocks(operation, &blocks, false, &mut answer)?,
        }
        Ok(answer.has_hit().then_some(TaskAnswer::Region(answer)))
    }

    fn get_page(&self, source_index: usize, range: &Range<u64>) -> &'a Bytes {
        let get_key = |read: &PageRead| (read.source_index, read.range.start, read.range.end);
        let index = self.plan.reads.binary_search_by_key(&(source_index, range.start, range.end), get_key);
        &self.pages[index.expect("the page was planned")]
    }

    fn open_blocks(&self, source_index: usize, operation: &Operation) -> Result<Vec<Block>, EvaluateError> {
        let (plan, strata) = (&self.plan.source_plans[source_index], &self.sources[source_index].contig.strata);
        let detail = if plan.detail == Detail::Counts { Detail::Counts } else { Detail::Calls };
        let open_page =
            |page: &Page| Block::new(page.interval, detail, self.get_page(source_index, &page.location.range).clone());
        let blocks = plan.pages.iter().map(open_page);
        if !plan.haploid_pages.is_empty()
            && let Some(mut haploid) = self.haploid_people.clone()
        {
            if let Some(file) = self.sources[source_index].file {
                let is_haploid = |&column: &u32| haploid.people.contains(file.numbering.get_person(column).0);
                haploid.people = (0..file.column_count).filter(is_haploid).collect();
            }
            let intervals = merge_intervals(plan.selections.iter().map(|selection| selection.interval).collect());
            let haploid_blocks = Vec::from_iter(plan.haploid_pages.iter().map(open_page));
            return haploid.join_blocks([&Vec::from_iter(blocks), &haploid_blocks], strata, &intervals);
        }
        if !strata.has_version_4_blocks {
            return Ok(blocks.collect());
        }
        let blocks = blocks.map(|block| block.convert_version_4_keys(self.evaluator.sequence));
        // The carriers of a region do not depend on tracks, and a miss in an outdated summary proves nothing.
        if matches!(operation, Operation::Exists(_) | Operation::Count(_)) && !strata.has_version_3_blocks {
            return blocks.collect();
        }
        let intervals =
            merge_intervals(plan.selections.iter().map(|selection| selection.interval.extend_right(1)).collect());
        blocks.map(|block| block?.convert_version_4_rows(strata, &intervals)).collect()
    }

    /// Merges the selected rows of all files into one block.
    fn merge_files(&self, operation: &Operation) -> Result<Vec<Block>, EvaluateError> {
        let intervals = self.evaluator.list_intervals(operation);
        let Some(interval) = intervals.into_iter().reduce(Interval::enclose) else { return Ok(Vec::new()) };
        let mut files = Vec::new();
        for (source_index, source) in self.sources.iter().enumerate() {
            files.push((
                source.file.expect("only a sole source has no file"),
                self.open_blocks(source_index, operation)?,
            ));
        }
        let (decoder, mut lines) = (RefCell::default(), Vec::new());
        for ((file, blocks), plan) in files.iter().zip(&self.plan.source_plans) {
            for &selection in &plan.selections {
                let blocks = &blocks[blocks.partition_point(|block| block.interval.end < selection.interval.start)..];
                let blocks = &blocks[..blocks.partition_point(|block| block.interval.start <= selection.interval.end)];
                visit_all_rows(blocks, selection, |row| {
                    lines.push(StoredLine { row, file, decoder: &decoder });
                    Ok(ControlFlow::Continue(()))
                })?;
            }
        }
        lines.sort_by(|left, right| left.key().sort_key().cmp(&right.key().sort_key()));
        let (counted_files, mut spans) = (select_counted_files(&files), CallSpans::default());
        // Totals answer only a region with a hit, which needs no tracks.
        for (file, blocks) in files.iter().filter(|_| counted_files.is_none() && !self.plan.has_totals()) {
            let bases = interval.extend_right(self.plan.repeat_overhang);
            spans.add_blocks(blocks, bases, file.column_count, |column| Some(file.numbering.get_person(column)))?;
        }
        // The builder derives the callability of every row from the spans, and so the repeat rows too.
        if counted_files.is_none() {
            lines.retain(|line| RepeatRow::from_key(&line.row.key).is_none());
            spans.find_long_repeats(self.evaluator.sequence.filter(|_| !self.evaluator.strata.has_version_4_blocks));
        }
        let options = BlockOptions::undivided(self.plan.precision.detail);
        let mut builder = BlockBuilder::new(self.evaluator.strata, interval, &spans, &[options]);
        for lines in lines.chunk_by(|left, right| left.key().sort_key() == right.key().sort_key()) {
            builder.push_row(lines)?;
        }
        let mut blocks = builder.finish().swap_remove(0);
        blocks[0].sum_tracks(counted_files.into_iter().flatten())?;
        Ok(blocks)
    }

    /// Returns whether the totals are exact for the query's people, or `None` if they are malformed.
    fn add_totals(&self, source: PageSource<'_>, totals: &InnerTotals, answer: &mut RegionAnswer) -> Option<bool> {
        let (evaluator, get_page) = (self.evaluator, |read: &PageRead| self.get_page(read.source_index, &read.range));
        let mut add_columns = |totals: &Totals| match source.file {
            Some(file) => {
                evaluator.add_totals(&Totals { carriers: file.map_columns(&totals.carriers), ..*totals }, answer)
            }
            None => evaluator.add_totals(totals, answer),
        };
        match totals {
            InnerTotals::Known(totals) => add_columns(totals),
            InnerTotals::Dosages(reads) => {
                let [start, end] =
                    reads.each_ref().map(|read| Dosages::decode(get_page(read), source.contig.strata.number_count()));
                return Some(self.add_dosages(source, &start?, &end?, answer));
            }
        }
        Some(true)
    }

    fn add_dosages(&self, source: PageSource<'_>, start: &Dosages, end: &Dosages, answer: &mut RegionAnswer) -> bool {
        let evaluator = self.evaluator;
        let dosages = start.sums.iter().zip(&end.sums).map(|(start_sum, end_sum)| end_sum.wrapping_sub(*start_sum));
        match source.file {
            None => evaluator.add_dosages(&dosages.collect::<Vec<_>>(), answer),
            Some(file) => {
                for (column, dosage) in (0..).zip(dosages) {
                    if let Some(person) = file.find_person(column, evaluator.strata) {
                        evaluator.add_dosage(person, dosage, answer);
                    }
                }
            }
        }
        // The evidence of a copy number can be that of a person who does not count.
        let is_masked = evaluator.groups.is_some() || source.file.is_some_and(FileColumns::has_excluded_people);
        answer.evidence.counts.has_uncounted_evidence |= end.uncounted_row_count != start.uncounted_row_count;
        !is_masked || end.uncounted_row_count == start.uncounted_row_count
    }
}

/// Returns the stratum and the blocks of each of `files` with people, if their tracks can be added without knowing
/// who is in them.
fn select_counted_files<'a>(files: &'a [(&FileColumns, Vec<Block>)]) -> Option<Vec<(u32, &'a [Block])>> {
    let has_counts = files.iter().flat_map(|(_, blocks)| blocks).all(|block| block.detail == Detail::Counts);
    if !has_counts || !FileColumns::are_disjoint(files.iter().map(|&(file, _)| file)) {
        return None;
    }
    let files = files.iter().filter(|(file, _)| file.column_count > 0);
    files.map(|(file, blocks)| Some((file.find_only_stratum()?, &blocks[..]))).collect()
}

/// A row of one file's summary.
struct StoredLine<'a> {
    row: Row<'a>,
    file: &'a FileColumns,
    decoder: &'a RefCell<SetDecoder>,
}

impl Line for StoredLine<'_> {
    fn key(&self) -> RowKey<'_> {
        self.row.key
    }

    fn file(&self) -> &FileColumns {
        self.file
    }

    fn sites_only_evidence(&self) -> SitesOnlyEvidence {
        self.row.sites_only_evidence
    }

    fn visit_calls(
        &self,
        detail: Detail,
        mut visit: impl FnMut(Call, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        let (column_count, decoder) = (self.file.column_count, &mut self.decoder.borrow_mut());
        self.row.visit_members(detail, column_count, decoder, |class, count, members| visit(class.call, count, members))
    }
}
