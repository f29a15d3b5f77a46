//! The worker's RPC methods.

use std::future::ready;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::inspection::{InspectFiles, InspectSummary, ListObjects, ReadObject};
use fedvar_protocol::monitoring::{FetchMetrics, FetchWorkerReport, WorkerReport};
use fedvar_protocol::protocol::{PingWorker, RunTasks, TaskResult, WorkerCapacity};
use fedvar_protocol::task::{Operation, SiteFailure, TaskError, WorkClass, WorkerFailure};
use fedvar_rpc::{ResponseSender, Router};
use fedvar_storage::ReadContext;
use futures::{FutureExt, StreamExt, stream};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::error::describe_panic;
use crate::inspect::{inspect_files, inspect_summary, list_objects, read_object};
use crate::task::execute::execute_task;
use crate::worker::Worker;

/// A response takes no further result once it has this many bytes.
const RESPONSE_SIZE: usize = 1 << 20;
/// The tasks that a call of a lower class starts before it yields its thread.
const TASKS_PER_TURN: u32 = 8;
/// For each work class. A waiting task holds 1 or 2 KiB.
const MAX_PENDING_TASK_COUNT: i64 = 131_072;

pub(crate) fn build_router(worker: Arc<Worker>, shutdown: CancellationToken, registry: Registry) -> Router {
    let [task_worker, inspection_worker, object_worker, listing_worker] = [(); 4].map(|()| worker.clone());
    let [pinged_worker, summary_worker] = [(); 2].map(|()| worker.clone());
    let storage = worker.storage.clone();
    let create_report = move || {
        let (storage, is_draining) = (storage.clone(), shutdown.is_cancelled());
        async move { WorkerReport { is_draining, sites: storage.list_site_reports().await } }
    };
    Router::new()
        .add_unary(move |FetchWorkerReport| create_report())
        .add_unary(move |PingWorker| ready(report_capacity(&pinged_worker)))
        .add_streaming(move |request: RunTasks, sender| route_tasks(task_worker.clone(), request, sender))
        .add_streaming(move |request: InspectFiles, sender| inspect_files(inspection_worker.clone(), request, sender))
        .add_unary(move |request: InspectSummary| inspect_summary(summary_worker.clone(), request))
        .add_unary(move |request: ReadObject| read_object(object_worker.clone(), request))
        .add_unary(move |request: ListObjects| list_objects(listing_worker.clone(), request))
        .add_unary(move |_: FetchMetrics| ready(encode_metrics(&worker, &registry)))
}

fn report_capacity(worker: &Worker) -> WorkerCapacity {
    WorkerCapacity {
        decode_thread_count: worker.pool.thread_count as u32,
        scan_task_count: worker.metrics.pending_tasks[WorkClass::Scan as usize].get() as u32,
        has_scan_backlog: worker.pool.has_queued_job(WorkClass::Scan),
        queue_delay: worker.transport.get_queue_delay(),
        sites: worker.storage.list_site_conditions(),
    }
}

fn encode_metrics(worker: &Worker, registry: &Registry) -> String {
    worker.metrics.cache_bytes.set(worker.cache.get_size() as i64);
    worker.metrics.key_bytes.set(worker.cache.get_keys_size() as i64);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry).expect("writing to a string cannot fail");
    text
}

/// Counts the tasks of one call as pending until the call ends.
struct PendingTasks<'a> {
    gauge: &'a Gauge,
    task_count: i64,
}

impl<'a> PendingTasks<'a> {
    /// Returns `None` if the class has too many.
    fn admit(gauge: &'a Gauge, task_count: usize) -> Option<Self> {
        let pending_tasks = Self { gauge, task_count: task_count as i64 };
        (gauge.inc_by(pending_tasks.task_count) < MAX_PENDING_TASK_COUNT).then_some(pending_tasks)
    }
}

impl Drop for PendingTasks<'_> {
    fn drop(&mut self) {
        self.gauge.dec_by(self.task_count);
    }
}

async fn route_tasks(worker: Arc<Worker>, request: RunTasks, sender: ResponseSender<RunTasks>) {
    // A burst of long regions loads the network threads like a wave of scans. A panel's lookups must not wait for one.
    let has_lookups = request.tasks.iter().any(|task| matches!(task.operation, Operation::Lookup(_)));
    let is_bulk = request.class == WorkClass::Scan || (request.class == WorkClass::Batch && !has_lookups);
    match worker.scan_runtime.clone().filter(|_| is_bulk) {
        // After a panic the call ends without some results, which the coordinator counts as failures.
        Some(runtime) => drop(AbortOnDropHandle::new(runtime.spawn(run_tasks(worker, request, sender))).await),
        None => run_tasks(worker, request, sender).await,
    }
}

async fn run_tasks(worker: Arc<Worker>, request: RunTasks, sender: ResponseSender<RunTasks>) {
    let RunTasks { query_id, class, user, timeout_ms, tasks } = request;
    let (worker, metrics) = (&worker, &worker.metrics);
    metrics.tasks[class as usize].inc_by(tasks.len() as u64);
    let Some(_pending_tasks) = PendingTasks::admit(&metrics.pending_tasks[class as usize], tasks.len()) else {
        let error = TaskError::WorkerUnavailable(WorkerFailure::Overloaded);
        let refuse_task = |task_index| TaskResult { task_index, outcome: Err(error.clone()) };
        return drop(sender.send(&(0..tasks.len() as u32).map(refuse_task).collect()).await);
    };
    // A coordinator sends further tasks, or cancels some, as the results of an existence test or a large plan arrive.
    let is_awaited_whole =
        class == WorkClass::Interactive && !tasks.iter().any(|task| matches!(task.operation, Operation::Exists(_)));
    let result_delay = Duration::from_millis(if is_awaited_whole { worker.tuning.result_delay_ms } else { 0 });
    let flush_time = Instant::now() + result_delay;
    // The tasks keep running while a slow coordinator blocks the sender, so that they release their memory.
    let (result_sender, mut result_receiver) = mpsc::unbounded_channel();
    let execute_tasks = async move {
        let mut is_pending = vec![true; tasks.len()];
        let start_task = |(task_index, task)| {
            let execution = AssertUnwindSafe(execute_task(worker.clone(), query_id, task, ReadContext { class, user }));
            execution.catch_unwind().map(move |outcome| TaskResult {
                task_index,
                outcome: outcome.unwrap_or_else(|_| Err(describe_panic())),
            })
        };
        // A burst of scans starts thousands of tasks, which must not delay the interactive work on this thread.
        let pace_task = |task: (u32, _)| async move {
            if class != WorkClass::Interactive && task.0.is_multiple_of(TASKS_PER_TURN) {
                tokio::task::yield_now().await;
            }
            task
        };
        let executions = stream::iter((0..).zip(tasks)).then(pace_task).map(start_task).buffer_unordered(usize::MAX);
        let report_results = executions.for_each(|result| {
            if let Err(error) = &result.outcome {
                metrics.failed_tasks[class as usize].inc();
                tracing::debug!(query_id = format_args!("{query_id:032x}"), %error, "task failed");
            }
            is_pending[result.task_index as usize] = false;
            let _ = result_sender.send(result);
            ready(())
        });
        let _ = timeout(Duration::from_millis(timeout_ms), report_results).await;
        for (task_index, _) in (0..).zip(is_pending).filter(|(_, is_pending)| *is_pending) {
            let error = TaskError::SiteUnavailable(SiteFailure::Timeout { timeout_ms });
            let _ = result_sender.send(TaskResult { task_index, outcome: Err(error) });
        }
    };
    let send_results = async {
        while let Some(result) = result_receiver.recv().await {
            let (mut size, mut results) = (estimate_size(&result), vec![result]);
            while size < RESPONSE_SIZE
                && let Some(result) = match results.last() {
                    // A failed task is retried at once.
                    Some(TaskResult { outcome: Ok(_), .. }) if Instant::now() < flush_time => {
                        timeout_at(flush_time, result_receiver.recv()).await.ok().flatten()
                    }
                    _ => result_receiver.try_recv().ok(),
                }
            {
                size += estimate_size(&result);
                results.push(result);
            }
            if sender.send(&results).await.is_err() {
                break;
            }
        }
    };
    tokio::join!(biased; execute_tasks, send_results);
}

fn estimate_size(result: &TaskResult) -> usize {
    result.outcome.as_ref().map_or(size_of::<TaskResult>(), |output| output.answer.estimate_size())
}
