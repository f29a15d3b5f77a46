//! Runs an annotation: sums resident counts, counts in the other datasets, and looks up the variants without a hit.

use std::sync::Arc;

use tokio::time::Instant;

use crate::admission::AdmissionPermit;
use crate::answer::{Answer, TargetAnswer};
use crate::dispatch::{CallContext, ReaderDirectory, sum_resident_counts};
use crate::execute::{ChunkSink, ExecutionError, RunState, SiteFailures, execute_plan};
use crate::merge::VariantAnswer;
use crate::plan::Plan;
use crate::progress::Progress;

/// Returns an answer of which only [`Answer::to_annotations`] may be used.
pub(crate) async fn execute_annotation(
    plan: &Plan,
    directory: &ReaderDirectory,
    context: &CallContext,
    permit: &AdmissionPermit,
    sink: &mut impl ChunkSink,
) -> Result<Answer, ExecutionError> {
    let (counted_indexes, ranges) = plan.list_counted_loci();
    let target = plan.target.select_loci(&counted_indexes);
    // A site that does not answer must leave time for the lookups at the others.
    let deadline = context.deadline - context.deadline.saturating_duration_since(Instant::now()) / 4;
    let count_context = CallContext { deadline, ..*context };
    let summed = sum_resident_counts(plan, (&target, ranges), directory, &count_context).await;
    let count_plan = Arc::new(plan.plan_loci(target, Some(summed), &directory.tuning)?);
    let mut answer = run_plan(count_plan.clone(), directory, &count_context, permit, sink, Vec::new()).await?;

    let failures = answer.list_failures();
    let mut variants = vec![VariantAnswer::default(); plan.target.loci.len()];
    let (is_exact, counted_variants) = (count_plan.find_exact_sums(&failures), take_variants(&mut answer));
    for ((index, variant), _) in counted_indexes.into_iter().zip(counted_variants).zip(is_exact).filter(|entry| entry.1)
    {
        variants[index as usize] = variant;
    }
    let open_indexes = Vec::from_iter((0..).zip(&variants).filter(|entry| !entry.1.has_hit()).map(|entry| entry.0));
    if !open_indexes.is_empty() {
        let lookup_plan = plan.plan_loci(plan.target.select_loci(&open_indexes), None, &directory.tuning)?;
        let mut lookup_answer = run_plan(lookup_plan.into(), directory, context, permit, sink, failures).await?;
        for (index, variant) in open_indexes.into_iter().zip(take_variants(&mut lookup_answer)) {
            variants[index as usize] = variant;
        }
        for (site, other) in answer.sites.iter_mut().zip(lookup_answer.sites) {
            (site.failure, site.is_stale) = (other.failure, site.is_stale || other.is_stale);
            site.data_age_s = site.data_age_s.max(other.data_age_s);
        }
    }
    Ok(Answer { target: TargetAnswer::VariantList { entries: Vec::new(), variants }, ..answer })
}

async fn run_plan(
    plan: Arc<Plan>,
    directory: &ReaderDirectory,
    context: &CallContext,
    permit: &AdmissionPermit,
    sink: &mut impl ChunkSink,
    failures: SiteFailures,
) -> Result<Answer, ExecutionError> {
    let state = RunState { earlier_results: &mut None, round: None };
    Box::pin(execute_plan(&Progress::new(plan), directory, context, permit, sink, state, failures)).await
}

fn take_variants(answer: &mut Answer) -> Vec<VariantAnswer> {
    match &mut answer.target {
        TargetAnswer::VariantList { variants, .. } => std::mem::take(variants),
        _ => unreachable!("the target of an annotation is a list"),
    }
}

impl Plan {
    /// Returns by locus whether its sum is known, and has no part of a site of `failures` whose tasks count the rest.
    fn find_exact_sums(&self, failures: &SiteFailures) -> Vec<bool> {
        let summed = self.summed_loci.as_ref().expect("the plan only counts");
        let mut is_exact = Vec::from_iter(summed.sums.iter().map(Option::is_some));
        for &(site_index, _) in failures {
            let has_site = |is_summed: &[bool]| is_summed[self.scope.sites[site_index].1.clone()].contains(&true);
            for indexes in summed.list_ranges(has_site) {
                let mut task_loci =
                    self.tasks[self.sites[site_index].tasks.clone()].iter().map(|task| task.work.get_loci());
                if task_loci.any(|loci| loci.start < indexes.end as usize && loci.end > indexes.start as usize) {
                    is_exact[indexes.start as usize..indexes.end as usize].fill(false);
                }
            }
        }
        is_exact
    }
}
