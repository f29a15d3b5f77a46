//! Admits the tasks of a call, runs them concurrently and batches their results. It also runs in a simulation.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use fedvar_protocol::protocol::{RunTasks, TaskReply, TaskResult};
use fedvar_protocol::redaction::redact_quoted_values;
use fedvar_protocol::task::{
    DataFailure, Operation, SiteFailure, Task, TaskError, TaskOutput, UserKey, WorkClass, WorkerFailure,
};
use fedvar_rpc::{ResponseSender, RpcError};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, poll};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::mpsc;
use tokio::task::coop::has_budget_remaining;
use tokio::time::{Instant, timeout, timeout_at};

use crate::error::describe_panic;

/// The results of an interactive call wait this long for its other results, which saves messages (journal/query-cost.md).
const RESULT_DELAY: Duration = Duration::from_millis(100);
/// A response takes no further result once it has this many bytes.
const RESPONSE_SIZE: usize = 1 << 20;
/// The tasks that a call of a lower class starts before it yields its thread.
const TASKS_PER_TURN: u32 = 8;
/// For each work class. A waiting task holds 1 or 2 KiB.
const MAX_PENDING_TASK_COUNT: i64 = 131_072;
const USER_BUCKET_COUNT: usize = 256;

/// Each array is indexed by work class.
#[derive(Default)]
pub struct CallMetrics {
    pub tasks: [Counter; 3],
    pub pending_tasks: [Gauge; 3],
    pub failed_tasks: [Counter; 3],
}

pub struct CallScheduler {
    metrics: CallMetrics,
    /// The pending tasks by work class, of the users whose keys fall into each bucket.
    user_task_counts: Vec<[Gauge; 3]>,
}

/// Counts the tasks of one call as pending, for their class and for their user, until the call ends.
struct PendingTasks<'a> {
    gauges: [&'a Gauge; 2],
    task_count: i64,
}

impl Drop for PendingTasks<'_> {
    fn drop(&mut self) {
        for gauge in self.gauges {
            gauge.dec_by(self.task_count);
        }
    }
}

impl CallScheduler {
    pub fn new(metrics: CallMetrics) -> Self {
        let user_task_counts = std::iter::repeat_with(Default::default).take(USER_BUCKET_COUNT).collect();
        Self { metrics, user_task_counts }
    }

    /// Returns `None` if `user` already has as many tasks as the class has room for.
    fn admit_tasks(&self, class: WorkClass, user: UserKey, task_count: usize) -> Option<PendingTasks<'_>> {
        let user_task_counts = &self.user_task_counts[user.0 as usize % USER_BUCKET_COUNT];
        let gauges = [&self.metrics.pending_tasks[class as usize], &user_task_counts[class as usize]];
        let pending_tasks = PendingTasks { gauges, task_count: task_count as i64 };
        let [total_count, own_count] = gauges.map(|gauge| gauge.inc_by(pending_tasks.task_count));
        (total_count + own_count < MAX_PENDING_TASK_COUNT).then_some(pending_tasks)
    }

    pub async fn run_call<F>(
        &self,
        request: RunTasks,
        sender: ResponseSender<RunTasks>,
        execute_task: impl Fn(Task) -> F,
    ) where
        F: Future<Output = Result<TaskOutput, TaskError>>,
    {
        let RunTasks { query_id, class, user, timeout_ms, tasks } = request;
        let metrics = &self.metrics;
        metrics.tasks[class as usize].inc_by(tasks.len() as u64);
        let Some(_pending_tasks) = self.admit_tasks(class, user, tasks.len()) else {
            let error = TaskError::WorkerUnavailable(WorkerFailure::Overloaded);
            let refuse_task = |task_index| TaskResult { task_index, outcome: Err(error.clone()) };
            let results = (0..tasks.len() as u32).map(refuse_task).collect();
            return drop(sender.send(&TaskReply { results }).await);
        };
        // A coordinator sends further tasks, or cancels some, as the results of an existence test or a large plan arrive.
        let is_awaited_whole =
            class != WorkClass::Scan && !tasks.iter().any(|task| matches!(task.operation, Operation::Exists(_)));
        let result_delay = if is_awaited_whole { RESULT_DELAY } else { Duration::ZERO };
        let flush_time = Instant::now() + result_delay;
        // The tasks keep running while a slow coordinator blocks the sender, so that they release their memory.
        let (result_sender, mut result_receiver) = mpsc::unbounded_channel();
        let execute_tasks = async move {
            let mut is_pending = vec![true; tasks.len()];
            let mut report_results = |results: Vec<TaskResult>| {
                for result in &results {
                    if let Err(error) = &result.outcome {
                        metrics.failed_tasks[class as usize].inc();
                        tracing::debug!(
                            query_id = format_args!("{query_id:032x}"),
                            error = redact_quoted_values(&error.to_string()),
                            "task failed"
                        );
                    }
                    is_pending[result.task_index as usize] = false;
                }
                let _ = result_sender.send(results);
            };
            let _ =
                timeout(Duration::from_millis(timeout_ms), run_tasks(tasks, class, execute_task, &mut report_results))
                    .await;
            let error = TaskError::SiteUnavailable(SiteFailure::Timeout { timeout_ms });
            for (task_index, _) in (0..).zip(is_pending).filter(|(_, is_pending)| *is_pending) {
                let _ = result_sender.send(vec![TaskResult { task_index, outcome: Err(error.clone()) }]);
            }
        };
        let send_results = async {
            while let Some(mut results) = result_receiver.recv().await {
                let mut size: usize = results.iter().map(estimate_size).sum();
                // A failed task is retried at once.
                let mut has_failure = results.iter().any(|result| result.outcome.is_err());
                while size < RESPONSE_SIZE
                    && let Some(more_results) = match !has_failure && Instant::now() < flush_time {
                        true => timeout_at(flush_time, result_receiver.recv()).await.ok().flatten(),
                        false => result_receiver.try_recv().ok(),
                    }
                {
                    size += more_results.iter().map(estimate_size).sum::<usize>();
                    has_failure |= more_results.iter().any(|result| result.outcome.is_err());
                    results.extend(more_results);
                }
                if send_reply(&sender, results).await.is_err() {
                    break;
                }
            }
        };
        tokio::join!(biased; execute_tasks, send_results);
    }
}

/// Polls each of `tasks` once in place. Only one that has to wait, such as for a read, gets its own allocation and waker.
async fn run_tasks<F: Future<Output = Result<TaskOutput, TaskError>>>(
    tasks: Vec<Task>,
    class: WorkClass,
    execute_task: impl Fn(Task) -> F,
    mut report_results: impl FnMut(Vec<TaskResult>),
) {
    let create_result = |task_index, outcome: std::thread::Result<_>| TaskResult {
        task_index,
        outcome: outcome.unwrap_or_else(|_| Err(describe_panic())),
    };
    let (mut waiting_tasks, mut spare_allocation) = (FuturesUnordered::new(), None);
    let (mut results, mut size) = (Vec::new(), 0);
    for (task_index, task) in (0u32..).zip(tasks) {
        // A burst of scans starts thousands of tasks, which must not delay the interactive work on this thread.
        let ends_turn = class != WorkClass::Interactive && task_index.is_multiple_of(TASKS_PER_TURN);
        if ends_turn || size >= RESPONSE_SIZE || !has_budget_remaining() {
            if !results.is_empty() {
                report_results(std::mem::take(&mut results));
                size = 0;
            }
            tokio::task::yield_now().await;
            while let Poll::Ready(Some(result)) = poll!(waiting_tasks.next()) {
                report_results(vec![result]);
            }
        }
        let execution = AssertUnwindSafe(execute_task(task)).catch_unwind();
        let mut execution = match spare_allocation.take() {
            Some(mut allocation) => {
                Pin::set(&mut allocation, execution);
                allocation
            }
            None => Box::pin(execution),
        };
        match poll!(execution.as_mut()) {
            Poll::Ready(outcome) => {
                results.push(create_result(task_index, outcome));
                size += results.last().map_or(0, estimate_size);
                spare_allocation = Some(execution);
            }
            Poll::Pending => waiting_tasks
                .push(yield_without_budget(execution).map(move |outcome| create_result(task_index, outcome))),
        }
    }
    if !results.is_empty() {
        report_results(results);
    }
    while let Some(result) = waiting_tasks.next().await {
        report_results(vec![result]);
    }
}

/// If `results` do not fit into a message, the largest fails for good, and the coordinator repeats the others.
async fn send_reply(sender: &ResponseSender<RunTasks>, results: Vec<TaskResult>) -> Result<(), RpcError> {
    let largest_index = results.iter().max_by_key(|result| estimate_size(result)).map(|result| result.task_index);
    let mut reply = TaskReply { results };
    let error = match sender.send(&reply).await {
        Err(error @ RpcError::TooLarge(_)) => error,
        result => return result,
    };
    for result in &mut reply.results {
        result.outcome = Err(if Some(result.task_index) == largest_index {
            let cause = format!("cannot send the result of a task: {error}; query fewer variants or a smaller region");
            DataFailure::InvalidRead { cause }.into()
        } else {
            WorkerFailure::CallFailed { cause: error.to_string() }.into()
        });
    }
    sender.send(&reply).await
}

/// Once Tokio's budget is used, every ready task of a call would be polled in vain, again and again. `FuturesUnordered`
/// stops early only for futures that wake themselves at once.
fn yield_without_budget<F: Future + Unpin>(mut future: F) -> impl Future<Output = F::Output> {
    poll_fn(move |context| {
        if has_budget_remaining() {
            return future.poll_unpin(context);
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}

fn estimate_size(result: &TaskResult) -> usize {
    result.outcome.as_ref().map_or(size_of::<TaskResult>(), |output| output.answer.estimate_size())
}
