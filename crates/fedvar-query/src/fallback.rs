//! Runs a plan a second time without a site that blocks its streaming merge, while the first run waits for that site.
//!
//! Merged rows hold the counts of every site, so a run that loses a site at the deadline loses all of them.

use std::pin::pin;
use std::sync::Arc;

use futures::future::{Either, select};
use tokio::sync::SetOnce;

use crate::admission::AdmissionPermit;
use crate::answer::Answer;
use crate::dispatch::{CallContext, ReaderDirectory};
use crate::execute::{ChunkSink, EarlierResults, ExecutionError, RunState, execute_plan};
use crate::progress::Progress;

fn count_failures(answer: &Answer) -> usize {
    answer.sites.iter().filter(|site| site.failure.is_some()).count()
}

/// Returns the answer of the run with more complete sites, at the latest shortly after `context.deadline`.
pub(crate) async fn execute_with_fallback<S: ChunkSink>(
    progress: &Progress,
    directory: &ReaderDirectory,
    context: &CallContext,
    permit: &AdmissionPermit,
    sink: &mut S,
    earlier_results: &mut Option<EarlierResults>,
) -> Result<Answer, ExecutionError> {
    let (trigger, mut fallback_sink) = (SetOnce::new(), sink.create_empty_sink());
    let answer = {
        let state = RunState { fallback_trigger: Some(&trigger), earlier_results };
        let first_run = pin!(execute_plan(progress, directory, context, permit, sink, state, Vec::new()));
        let fallback_run = pin!(async {
            let failures = trigger.wait().await.clone();
            // A run adds its early positions and its common variants to its plan.
            let progress = Progress::new(Arc::new(progress.plan.copy_initial_plan()));
            let state = RunState { fallback_trigger: None, earlier_results: &mut None };
            Box::pin(execute_plan(&progress, directory, context, permit, &mut fallback_sink, state, failures)).await
        });
        let is_best = |answer: &Answer| trigger.get().is_none_or(|failures| count_failures(answer) <= failures.len());
        let (first_answer, fallback_result) = match select(first_run, fallback_run).await {
            Either::Left((result, fallback_run)) => match result? {
                answer if is_best(&answer) => return Ok(answer),
                answer => (answer, fallback_run.await),
            },
            Either::Right((result @ Err(ExecutionError::DatasetRetired), _)) => return result,
            Either::Right((result, first_run)) => match first_run.await? {
                answer if is_best(&answer) => return Ok(answer),
                answer => (answer, result),
            },
        };
        match fallback_result? {
            answer if count_failures(&answer) < count_failures(&first_answer) => answer,
            _ => return Ok(first_answer),
        }
    };
    *sink = fallback_sink;
    Ok(answer)
}
