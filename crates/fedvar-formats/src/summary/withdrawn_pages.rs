//! Counts a region for the people who remain after a withdrawal, as the count of everybody minus that of the withdrawn.
//!
//! A *withdrawn page* is a Calls or a Dosages page with only the alleles of the withdrawn people. It has a tiny part of
//! the page's size, so a cache can keep it in place of that.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{Block, BlockMasker, Detail, EvaluateError, Evaluator, Operation, TaskAnswer, visit_rows};

use super::head::describe_invalid_summary;
use super::plan::{InnerTotals, SourcePlan};
use super::{Dosages, PagePlan, PagedContig};
use crate::Result;

const MALFORMED: EvaluateError = EvaluateError::Malformed { position: 0 };

/// The withdrawn people's part of a [`PagePlan`].
pub struct WithdrawnCount<'a> {
    plan: &'a PagePlan,
    evaluator: &'a Evaluator<'a>,
    source_plan: &'a SourcePlan,
}

impl<'a> WithdrawnCount<'a> {
    /// `plan` is the first one for `operation` on `contig` of a dataset's summary. Returns `None` if it must be answered
    /// by itself.
    pub fn new(
        plan: &'a PagePlan,
        contig: &PagedContig,
        evaluator: &'a Evaluator<'a>,
        operation: &Operation,
    ) -> Option<Self> {
        evaluator.select_subtracted_people().ok()?;
        let [source_plan] = &plan.source_plans[..] else { return None };
        let is_supported = matches!(operation, Operation::Count(_)) && !contig.strata.has_version_4_blocks;
        is_supported.then_some(Self { plan, evaluator, source_plan })
    }

    /// Returns the withdrawn page of each of `pages`, which are the index of one of the plan's reads and its content.
    pub fn extract_pages(&self, pages: &[(usize, Bytes)]) -> Result<Vec<Bytes>> {
        let (strata, mut people) = (self.evaluator.strata, Vec::new());
        let withdrawn = self.evaluator.select_withdrawn_people().expect("`new` has checked it");
        withdrawn.get_people().as_members().for_each(|person| people.push(person));
        let mut masker = BlockMasker::new(strata, withdrawn);
        let extract_page = |(index, content): &(usize, Bytes)| match self
            .source_plan
            .pages
            .iter()
            .find(|page| page.location.range == self.plan.reads[*index].range)
        {
            Some(page) => {
                Ok(masker.extract_carriers(&Block::new(page.interval, Detail::Calls, content.clone()))?.content)
            }
            None => {
                let dosages = Dosages::decode_people(content, strata.number_count(), people.iter().copied());
                Ok(dosages.ok_or(MALFORMED)?.encode(0).into())
            }
        };
        pages.iter().map(extract_page).collect::<Result<_, EvaluateError>>().map_err(describe_invalid_summary)
    }

    /// Returns the answer from that of `everybody`, or `None` if the plan must be answered by itself. `pages[n]` is the
    /// withdrawn page of the plan's read `n`.
    pub fn subtract_from(&self, everybody: TaskAnswer, pages: &[Bytes]) -> Result<Option<TaskAnswer>> {
        let TaskAnswer::Region(everybody) = everybody else { unreachable!("a count has a region answer") };
        let dosages = self.sum_dosages(pages).map_err(describe_invalid_summary)?;
        Ok(self.evaluator.subtract_withdrawn_people(*everybody, &dosages).map(TaskAnswer::Region))
    }

    /// Returns the alleles of each withdrawn person.
    fn sum_dosages(&self, pages: &[Bytes]) -> Result<Vec<u32>, EvaluateError> {
        let get_page = |range: &Range<u64>| {
            &pages[self.plan.reads.binary_search_by_key(&range.start, |read| read.range.start).expect("it was planned")]
        };
        let withdrawn = self.evaluator.select_withdrawn_people().expect("`new` has checked it");
        let (rank_count, pass_only) = (withdrawn.get_people().count_samples() as u32, self.evaluator.options.pass_only);
        let (mut sums, decoder) = (vec![0u32; rank_count as usize], &mut SetDecoder::default());
        for totals in &self.source_plan.totals {
            let InnerTotals::Dosages(reads) = totals else { unreachable!("only dosages tell people apart") };
            let [start, end] = reads.each_ref().map(|read| Dosages::decode(get_page(&read.range), rank_count));
            let (start, end) = start.zip(end).ok_or(MALFORMED)?;
            for (sum, (start_sum, end_sum)) in sums.iter_mut().zip(start.sums.into_iter().zip(end.sums)) {
                *sum = sum.wrapping_add(end_sum.wrapping_sub(start_sum));
            }
        }
        for &selection in &self.source_plan.selections {
            let pages = self.source_plan.pages.iter().filter(|page| page.interval.overlaps(selection.interval));
            let blocks =
                pages.map(|page| Block::new(page.interval, Detail::Carriers, get_page(&page.location.range).clone()));
            visit_rows(&Vec::from_iter(blocks), selection, |row| {
                row.visit_carriers(rank_count, decoder, |call, ranks| {
                    let copy_count = u32::from(call.get_copy_count(pass_only));
                    ranks.for_each(|rank| sums[rank as usize] = sums[rank as usize].wrapping_add(copy_count));
                })
                .map(ControlFlow::Continue)
            })?;
        }
        Ok(sums)
    }
}
