//! Answers for a dataset with unsummarized withdrawals by subtracting those people. The cache keeps masked pages and
//! withdrawn pages in place of the far larger pages that they derive from.
//!
//! A new withdrawal is a new version of the dataset, which has none of the previous one's entries in the cache.

use std::sync::Arc;

use bytes::Bytes;
use fedvar_formats::summary::{MaskedPlan, Page, PagePlan, PageRead, PagedContig, WithdrawnCount};
use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Operation, TaskAnswer, TaskError};

use super::pages::{PageReader, load_pages};
use super::{SummarySet, answer_from_pages, describe_invalid_summary};
use crate::cache::{Cache, CacheKey, measure_page};
use crate::dataset::LoadedDataset;
use crate::source::versions::ObjectKind;
use crate::task::context::TaskContext;

pub(super) fn find_withdrawn_page(cache: &Cache, dataset: &LoadedDataset, read: &PageRead) -> Option<Bytes> {
    cache.get_value(dataset, CacheKey::WithdrawnPage { offset: read.range.start }).as_deref().cloned()
}

/// One operation on a dataset's summary.
#[derive(Clone)]
pub(super) struct MaskedOperation {
    pub set: Arc<SummarySet>,
    pub operation: Operation,
    /// The derived pages are put in the cache.
    pub is_cached: bool,
}

impl MaskedOperation {
    /// Returns `None` if `plan`, the operation's first, must be answered by itself.
    pub async fn answer(self, context: &TaskContext, plan: &Arc<PagePlan>) -> Result<Option<TaskAnswer>, TaskError> {
        match self.operation {
            _ if self.find_contig(context).is_none() => Ok(None),
            Operation::Count(_) => self.count_region(context, plan).await,
            _ => self.answer_from_masked_pages(context).await,
        }
    }

    fn find_contig(&self, context: &TaskContext) -> Option<&PagedContig> {
        let [(None, summary)] = &self.set.summaries[..] else { return None };
        summary.contigs.get(&context.get_contig().key)
    }

    fn get_contig(&self, context: &TaskContext) -> &PagedContig {
        self.find_contig(context).expect("`answer` has checked it")
    }

    async fn answer_from_masked_pages(self, context: &TaskContext) -> Result<Option<TaskAnswer>, TaskError> {
        let (cache, contig_number) = (&context.get_worker().cache, context.contig_number);
        let create_key = move |interval: Interval| CacheKey::MaskedPage { contig_number, start: interval.start };
        let find_page = |interval| cache.get_value(&context.access.dataset, create_key(interval)).as_deref().cloned();
        let plan = MaskedPlan::new(self.get_contig(context), &context.create_evaluator(), &self.operation, find_page);
        let Some(plan) = plan else { return Ok(None) };
        let load_counts = self.load_pages(context, &plan.counts_reads, self.is_cached);
        let pages = tokio::try_join!(load_counts, self.load_pages(context, &plan.calls_reads, false))?.into();
        let answer = context.run_computation(plan.measure_size() as usize, move |context| {
            let keep_pages = |page: &Page, masked_page, withdrawn_page| {
                self.keep_page(context, create_key(page.interval), masked_page);
                self.keep_page(context, CacheKey::WithdrawnPage { offset: page.location.range.start }, withdrawn_page);
            };
            plan.answer(self.get_contig(context), &context.create_evaluator(), &self.operation, pages, keep_pages)
        });
        answer.await?.map_err(|error| describe_invalid_summary(context, &error))
    }

    async fn count_region(self, context: &TaskContext, plan: &Arc<PagePlan>) -> Result<Option<TaskAnswer>, TaskError> {
        let evaluator = context.create_evaluator();
        let Some(count) = WithdrawnCount::new(plan, self.get_contig(context), &evaluator, &self.operation) else {
            return Ok(None);
        };
        let unmasked_context = TaskContext { groups: None, ..context.clone() };
        let count_everybody = answer_from_pages(&unmasked_context, &self.set, &self.operation);
        let (everybody, pages) = tokio::try_join!(count_everybody, self.load_withdrawn_pages(context, plan))?;
        count.subtract_from(everybody, &pages).map_err(|error| describe_invalid_summary(context, &error))
    }

    /// Returns one for each read of `plan`.
    async fn load_withdrawn_pages(&self, context: &TaskContext, plan: &Arc<PagePlan>) -> Result<Vec<Bytes>, TaskError> {
        let (cache, dataset) = (&context.get_worker().cache, &context.access.dataset);
        let mut pages = Vec::from_iter(plan.reads.iter().map(|read| find_withdrawn_page(cache, dataset, read)));
        let indexes = Vec::from_iter((0..pages.len()).filter(|&index| pages[index].is_none()));
        let reads = Vec::from_iter(indexes.iter().map(|&index| plan.reads[index].clone()));
        let stored_pages = Vec::from_iter(indexes.iter().copied().zip(self.load_pages(context, &reads, false).await?));
        if !stored_pages.is_empty() {
            let (size, this, own_plan) =
                (stored_pages.iter().map(|page| page.1.len()).sum(), self.clone(), plan.clone());
            let new_pages = context.run_computation(size, move |context| {
                let evaluator = context.create_evaluator();
                let count = WithdrawnCount::new(&own_plan, this.get_contig(context), &evaluator, &this.operation);
                count.expect("the caller has checked it").extract_pages(&stored_pages)
            });
            let new_pages = new_pages.await?.map_err(|error| describe_invalid_summary(context, &error))?;
            for (index, page) in indexes.into_iter().zip(new_pages) {
                let key = CacheKey::WithdrawnPage { offset: plan.reads[index].range.start };
                self.keep_page(context, key, pages[index].insert(page).clone());
            }
        }
        Ok(pages.into_iter().flatten().collect())
    }

    /// Also confirms the version of the cached pages that derive from other pages than `reads`.
    async fn load_pages(
        &self,
        context: &TaskContext,
        reads: &[PageRead],
        is_cached: bool,
    ) -> Result<Vec<Bytes>, TaskError> {
        let reader = PageReader { access: &context.access, reads, file_numbers: &[0] };
        let confirmation = context.confirm_versions(context.may_cache().then_some(ObjectKind::Summary.identify(0)));
        let (pages, ()) = tokio::try_join!(load_pages(context, &reader, self.set.has_permit, is_cached), confirmation)?;
        Ok(pages.into_iter().map(|page| page.into_content(context)).collect())
    }

    fn keep_page(&self, context: &TaskContext, key: CacheKey, page: Bytes) {
        let (worker, size) = (context.get_worker(), measure_page(&page));
        worker.metrics.masked_pages.inc_by(matches!(key, CacheKey::WithdrawnPage { .. }).into());
        if self.is_cached {
            // It saves a read of many times its size, so it does not wait for a second use.
            let class = context.access.site.context.class;
            worker.cache.insert_value(&context.access.dataset, key, class, Arc::new(page), size);
        }
    }
}
