//! Answers for a dataset with unsummarized withdrawals from masked pages, and caches those.
//!
//! A new withdrawal is a new version of the dataset, which has none of the previous one's entries in the cache.

use std::sync::Arc;

use bytes::Bytes;
use fedvar_formats::summary::MaskedPlan;
use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Operation, TaskAnswer, TaskError};

use super::pages::{PageReader, load_pages};
use super::{SummarySet, describe_invalid_summary};
use crate::cache::CacheKey;
use crate::source::versions::ObjectKind;
use crate::task::context::TaskContext;

fn create_cache_key(context: &TaskContext, interval: Interval) -> CacheKey {
    CacheKey::MaskedPage { contig_number: context.contig_number, start: interval.start }
}

/// Returns `None` if `operation` needs a [`fedvar_formats::summary::PagePlan`].
pub(super) async fn answer_from_masked_pages(
    context: &TaskContext,
    set: &Arc<SummarySet>,
    operation: &Operation,
    is_cached: bool,
) -> Result<Option<TaskAnswer>, TaskError> {
    let [(None, summary)] = &set.summaries[..] else { return Ok(None) };
    let Some(contig) = summary.contigs.get(&context.get_contig().key) else { return Ok(None) };
    let (cache, dataset) = (&context.get_worker().cache, &context.access.dataset);
    let find_page = |interval| cache.get_value(dataset, create_cache_key(context, interval)).as_deref().cloned();
    let Some(plan) = MaskedPlan::new(contig, &context.create_evaluator(), operation, find_page) else {
        return Ok(None);
    };
    let reader = PageReader { access: &context.access, reads: &plan.reads, file_numbers: &[0] };
    let pages = load_pages(context, &reader, set.has_permit, is_cached).await?;
    // No read confirms a cached masked page.
    context.confirm_versions([ObjectKind::Summary.identify(0)]).await?;
    let (summary, operation) = (summary.clone(), operation.clone());
    let answer = context.run_computation(plan.measure_size() as usize, move |context| {
        let pages = Vec::from_iter(pages.into_iter().map(|page| page.into_content(context)));
        let (worker, class) = (context.get_worker(), context.access.site.context.class);
        let keep_page = |interval, content: &Bytes| {
            worker.metrics.masked_pages.inc();
            if is_cached {
                let key = create_cache_key(context, interval);
                worker.cache.insert_page(&context.access.dataset, key, class, content.clone(), content.len() as u64);
            }
        };
        let contig = &summary.contigs[&context.get_contig().key];
        plan.answer(contig, &context.create_evaluator(), &operation, &pages, keep_page)
    });
    answer.await?.map_err(|error| describe_invalid_summary(context, &error))
}
