//! Runs a plan a second time without a site that blocks its streaming merge, while the first run waits for that site.
//!
//! Merged rows hold the counts of every site, so a run that loses a site at the deadline loses all of them.
//! The first run is given up if the fallback run needs its storage, or while it is blocked, if another query needs its quota or row buffer.

use std::pin::pin;
use std::sync::Arc;

use fedvar_results::LeasedRows;
use futures::future::{Either, select};
use tokio::sync::{Notify, SetOnce};

use crate::admission::AdmissionPermit;
use crate::answer::Answer;
use crate::dispatch::{CallContext, ReaderDirectory};
use crate::execute::{ChunkSink, EarlierResults, ExecutionError, RunState, SiteFailures, execute_plan};
use crate::progress::Progress;
use crate::round::Round;

/// The signals of a first run whose merge has been blocked for half of the remaining time.
#[derive(Default)]
pub(crate) struct FallbackTrigger {
    /// Starts the fallback run without these sites.
    pub failures: SetOnce<SiteFailures>,
    /// Notified repeatedly while the merge is blocked and another query waits for its row buffer.
    pub buffer_contention: Notify,
    /// The rows of the first run, while its merge stays blocked.
    pub blocked_rows: LeasedRows,
}

type RunResult = Result<Answer, ExecutionError>;

fn count_failures(answer: &Answer) -> usize {
    answer.sites.iter().filter(|site| site.failure.is_some()).count()
}

/// Returns whether the other run's rows can be the cause of an error.
fn is_out_of_storage(result: &RunResult) -> bool {
    matches!(result, Err(ExecutionError::Failed(error)) if matches!(error.code, "quota_exceeded" | "disk_full"))
}

async fn run_fallback(
    progress: &Progress,
    directory: &ReaderDirectory,
    context: &CallContext,
    permit: &AdmissionPermit,
    sink: &mut impl ChunkSink,
    trigger: &FallbackTrigger,
) -> RunResult {
    let failures = trigger.failures.wait().await.clone();
    // A run adds its early positions and its common variants to its plan.
    let progress = Progress::new(Arc::new(progress.plan.copy_initial_plan()));
    let state = RunState { fallback_trigger: None, earlier_results: &mut None, round: None };
    Box::pin(execute_plan(&progress, directory, context, permit, sink, state, failures)).await
}

/// Returns the answer of the run with more complete sites, at the latest shortly after `context.deadline`.
pub(crate) async fn execute_with_fallback<S: ChunkSink>(
    progress: &Progress,
    directory: &ReaderDirectory,
    context: &CallContext,
    permit: &AdmissionPermit,
    sink: &mut S,
    earlier_results: &mut Option<EarlierResults>,
    round: Option<&Round>,
) -> RunResult {
    let (trigger, mut fallback_sink) = (FallbackTrigger::default(), sink.create_empty_sink());
    let (lease_source, mut row_lease, fallback_end) = (sink.create_empty_sink(), None, SetOnce::new());
    // `Left` is the result of the first run, and `Right` that of the fallback run.
    let selected_result = {
        let state = RunState { fallback_trigger: Some(&trigger), earlier_results, round };
        let is_final = |result: &RunResult| match (result, trigger.failures.get()) {
            (Ok(answer), Some(failures)) => count_failures(answer) <= failures.len(),
            _ => true,
        };
        // Gives `None` if the run has left its storage to other runs.
        let first_run = pin!(async {
            let compute_result = async {
                let result = execute_plan(progress, directory, context, permit, sink, state, Vec::new()).await;
                if !is_final(&result) {
                    fallback_end.wait().await;
                }
                Some(result).filter(|result| !trigger.failures.initialized() || !is_out_of_storage(result))
            };
            let wait_for_revocation = async {
                trigger.failures.wait().await;
                row_lease
                    .insert(lease_source.create_row_lease(trigger.blocked_rows.clone()))
                    .wait_for_revocation()
                    .await;
            };
            let result = tokio::select! {
                biased;
                () = wait_for_revocation => None,
                result = compute_result => result,
            };
            if result.is_none() {
                sink.release_chunks().await;
                row_lease = None;
            }
            result
        });
        let fallback_run = pin!(run_fallback(progress, directory, context, permit, &mut fallback_sink, &trigger));
        match select(first_run, fallback_run).await {
            Either::Left((Some(result), _)) => Either::Left(result),
            Either::Left((None, fallback_run)) => Either::Right(fallback_run.await),
            Either::Right((result @ Err(ExecutionError::DatasetRetired), _)) => return result,
            Either::Right((result, _)) if is_out_of_storage(&result) => Either::Right(result),
            Either::Right((result, first_run)) => {
                _ = fallback_end.set(());
                match select(first_run, pin!(trigger.buffer_contention.notified())).await {
                    Either::Left((Some(first_result), _)) if is_final(&first_result) => Either::Left(first_result),
                    Either::Left((first_result, _)) => select_result(first_result, result),
                    Either::Right(_) => Either::Right(result),
                }
            }
        }
    };
    let mut unused_sink = match selected_result {
        Either::Left(_) => fallback_sink,
        Either::Right(_) => std::mem::replace(sink, fallback_sink),
    };
    unused_sink.release_chunks().await;
    drop(row_lease);
    match selected_result {
        Either::Right(result) if is_out_of_storage(&result) => {}
        selected_result => return selected_result.into_inner(),
    }
    // The rows of a first run that was not revoked can have caused the error.
    sink.release_chunks().await;
    run_fallback(progress, directory, context, permit, sink, &trigger).await
}

fn select_result(first_result: Option<RunResult>, fallback_result: RunResult) -> Either<RunResult, RunResult> {
    let is_as_complete =
        |first: &Answer| fallback_result.as_ref().is_ok_and(|answer| count_failures(first) <= count_failures(answer));
    match first_result {
        Some(Ok(answer)) if is_as_complete(&answer) => Either::Left(Ok(answer)),
        _ => Either::Right(fallback_result),
    }
}
