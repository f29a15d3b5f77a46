//! The worker's RPC methods.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use fedvar_core::inspection::{InspectFiles, ListObjects, ReadObject};
use fedvar_core::protocol::{PingWorker, RunTasks, TaskResult, WorkerCapacity};
use fedvar_core::task::{TaskAnswer, TaskError};
use fedvar_rpc::{ResponseSender, Router};
use fedvar_storage::ReadContext;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;

use crate::error::describe_panic;
use crate::execute::execute_task;
use crate::inspect;
use crate::worker::Worker;

/// A response takes no further result once it has this many bytes.
const RESPONSE_SIZE: usize = 1 << 20;

pub(crate) fn build_router(worker: Arc<Worker>) -> Router {
    let [task_worker, inspection_worker, object_worker] = [(); 3].map(|()| worker.clone());
    let capacity = WorkerCapacity { decode_thread_count: worker.pool.thread_count as u32 };
    Router::new()
        .add_unary(move |PingWorker| std::future::ready(capacity.clone()))
        .add_streaming(move |request: RunTasks, sender| run_tasks(task_worker.clone(), request, sender))
        .add_streaming(move |request: InspectFiles, sender| {
            inspect::inspect_files(inspection_worker.clone(), request, sender)
        })
        .add_unary(move |request: ReadObject| inspect::read_object(object_worker.clone(), request))
        .add_unary(move |request: ListObjects| inspect::list_objects(worker.clone(), request))
}

async fn run_tasks(worker: Arc<Worker>, request: RunTasks, sender: ResponseSender<RunTasks>) {
    let RunTasks { query_id, class, user, timeout_ms, tasks } = request;
    // The tasks keep running while a slow coordinator blocks the sender, so that they release their memory.
    let (result_sender, mut result_receiver) = mpsc::unbounded_channel();
    let execute_tasks = async move {
        let mut is_pending = vec![true; tasks.len()];
        let start_task = |(task_index, task)| {
            let execution = AssertUnwindSafe(execute_task(worker.clone(), task, ReadContext { class, user }));
            execution.catch_unwind().map(move |outcome| TaskResult {
                task_index,
                outcome: outcome.unwrap_or_else(|_| Err(describe_panic())),
            })
        };
        let executions: FuturesUnordered<_> = (0..).zip(tasks).map(start_task).collect();
        let report_results = executions.for_each(|result| {
            if let Err(error) = &result.outcome {
                tracing::debug!(query_id = format_args!("{query_id:032x}"), %error, "task failed");
            }
            is_pending[result.task_index as usize] = false;
            let _ = result_sender.send(result);
            std::future::ready(())
        });
        let _ = tokio::time::timeout(Duration::from_millis(timeout_ms), report_results).await;
        for (task_index, _) in (0..).zip(is_pending).filter(|(_, is_pending)| *is_pending) {
            let error = TaskError::SiteUnavailable(format!("the site's data was not read within {timeout_ms} ms"));
            let _ = result_sender.send(TaskResult { task_index, outcome: Err(error) });
        }
    };
    let send_results = async {
        while let Some(result) = result_receiver.recv().await {
            let (mut size, mut results) = (estimate_size(&result), vec![result]);
            while size < RESPONSE_SIZE
                && let Ok(result) = result_receiver.try_recv()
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
    match result.outcome.as_ref().map(|output| &output.answer) {
        Ok(TaskAnswer::Rows(rows)) => rows.byte_count(),
        Ok(TaskAnswer::Count(counts)) => size_of_val(counts.carriers.as_words()),
        Ok(TaskAnswer::Lookup(results)) => size_of_val(&**results),
        _ => size_of::<TaskResult>(),
    }
}
