//! Answers for the people who remain after a withdrawal, from Calls pages whose withdrawn people have been subtracted.
//!
//! Such a *masked page* has the size and the detail of a Counts page, so a cache can keep it in place of its Calls page.

use bytes::Bytes;
use fedvar_evaluate::{Block, BlockMasker, Detail, EvaluateError, Evaluator, Operation, TaskAnswer};
use fedvar_genome::interval::Interval;

use super::head::describe_invalid_summary;
use super::{Page, PageRead, PagedContig, Section};
use crate::Result;

pub struct MaskedPlan {
    /// Those of `counts_pages`, and of the `calls_pages` whose masked page is unknown, in the same order.
    pub counts_reads: Vec<PageRead>,
    pub calls_reads: Vec<PageRead>,
    /// Each Calls page, with its masked page if that is known.
    calls_pages: Vec<(Page, Option<Bytes>)>,
    /// Those that overlap a Calls page whose masked page is unknown.
    counts_pages: Vec<Page>,
}

impl MaskedPlan {
    /// Plans `operation` on a dataset's summary, or returns `None` if a [`super::PagePlan`] is necessary or cheaper.
    /// `find_page` returns the known masked page with an interval.
    pub fn new(
        contig: &PagedContig,
        evaluator: &Evaluator<'_>,
        operation: &Operation,
        mut find_page: impl FnMut(Interval) -> Option<Bytes>,
    ) -> Option<Self> {
        evaluator.select_withdrawn_people().ok()?;
        let is_supported = contig.index.select_calls_section(evaluator.options.calls) == Section::Calls
            && !contig.strata.has_version_4_blocks
            && matches!(operation, Operation::Rows(_) | Operation::Lookup(_))
            && Evaluator { groups: None, ..*evaluator }.predict_detail(operation) == Detail::Counts;
        is_supported.then_some(())?;
        let (counts_reads, calls_reads, calls_pages, counts_pages) = Default::default();
        let mut plan = Self { counts_reads, calls_reads, calls_pages, counts_pages };
        for interval in evaluator.list_intervals(operation) {
            for page in contig.index.list_pages(Section::Calls, interval) {
                if plan.calls_pages.last().is_some_and(|(last_page, _)| *last_page == page) {
                    continue;
                }
                let content = find_page(page.interval);
                if content.is_none() {
                    // A lookup needs too little of its page to pay for a second read.
                    matches!(operation, Operation::Rows(_)).then_some(())?;
                    plan.counts_pages.extend(contig.index.list_pages(Section::Counts, page.interval));
                    plan.calls_reads.push(PageRead::new(0, page.location.clone()));
                }
                plan.calls_pages.push((page, content));
            }
        }
        plan.counts_pages.dedup();
        plan.counts_reads.extend(plan.counts_pages.iter().map(|page| PageRead::from_page(0, Section::Counts, page)));
        Some(plan)
    }

    /// Returns the bytes of all reads and known pages.
    pub fn measure_size(&self) -> u64 {
        let known_sizes = self.calls_pages.iter().flat_map(|(_, content)| content).map(|content| content.len() as u64);
        self.counts_reads
            .iter()
            .chain(&self.calls_reads)
            .map(|read| read.range.end - read.range.start)
            .chain(known_sizes)
            .sum()
    }

    /// Answers the planned `operation` from the verified content of each read, or returns `None` if it needs sets of people.
    /// `keep_pages` gets each Calls page that was read, its masked page, and its page for [`super::WithdrawnCount`].
    pub fn answer(
        &self,
        contig: &PagedContig,
        evaluator: &Evaluator<'_>,
        operation: &Operation,
        [counts, calls]: [Vec<Bytes>; 2],
        mut keep_pages: impl FnMut(&Page, Bytes, Bytes),
    ) -> Result<Option<TaskAnswer>> {
        let withdrawn = evaluator.select_withdrawn_people().expect("the plan is for this evaluator");
        let (counts, mut calls) = (self.counts_pages.iter().zip(counts), calls.into_iter());
        let counts = Vec::from_iter(counts.map(|(page, content)| Block::new(page.interval, Detail::Counts, content)));
        let (mut masker, mut blocks) = (None, Vec::with_capacity(self.calls_pages.len()));
        for (page, content) in &self.calls_pages {
            if let Some(content) = content {
                blocks.push(Block::new(page.interval, Detail::Counts, content.clone()));
                continue;
            }
            let counts = &counts[counts.partition_point(|block| block.interval.end < page.interval.start)..];
            let counts = &counts[..counts.partition_point(|block| block.interval.start <= page.interval.end)];
            let calls = Block::new(page.interval, Detail::Calls, calls.next().expect("each read has one page"));
            let masker = masker.get_or_insert_with(|| BlockMasker::new(evaluator.strata, withdrawn));
            let [block, carriers] = masker.mask_block(&calls, counts).map_err(describe_invalid_summary)?;
            keep_pages(page, block.content.clone(), carriers.content);
            blocks.push(block);
        }
        let evaluator = Evaluator { strata: &evaluator.strata.remove_people(withdrawn), groups: None, ..*evaluator };
        match evaluator.evaluate(operation, &blocks) {
            Ok(mut answer) => {
                contig.add_saturated_intervals(&evaluator, operation, &mut answer);
                Ok(Some(answer))
            }
            Err(EvaluateError::NeedsDetail(_)) => Ok(None),
            Err(error) => Err(describe_invalid_summary(error)),
        }
    }
}
