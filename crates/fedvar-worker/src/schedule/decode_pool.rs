//! The threads that inflate and decode, apart from the threads that serve sockets.
//!
//! Each work class has its own threads. Those of the lower classes have a lower scheduling priority,
//! so the kernel interrupts a scan's job for interactive work, in this process or in another.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use fedvar_protocol::task::WorkClass;
use fedvar_protocol::tuning::WorkerTuning;
use fedvar_storage::ReadContext;
use futures::FutureExt;
use parking_lot::{Condvar, Mutex};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;

use crate::error::FileError;
use crate::schedule::thread_priority::lower_thread_priority;
use crate::schedule::turn_queue::TurnQueue;

/// The jobs of the sites with the longest queues that start after each turn of the users' rotation (journal/scan-order.md).
const BACKLOG_TURN_COUNT: u32 = 1;
const THREAD_NAMES: [&str; 3] = ["decode", "decode-batch", "decode-scan"];
const BATCH_NICENESS: i32 = 10;
/// The first thread of each class has at most this nice value, so that the class advances on a busy host.
const MAX_FIRST_THREAD_NICENESS: i32 = 10;

type Job = Box<dyn FnOnce() + Send>;

struct QueueState {
    jobs: TurnQueue<Job>,
    is_closed: bool,
}

struct JobQueue {
    state: Mutex<QueueState>,
    job_added: Condvar,
    busy_microseconds: Counter,
}

impl JobQueue {
    /// Returns `None` once the queue is closed.
    fn wait_for_job(&self) -> Option<Job> {
        let mut state = self.state.lock();
        while !state.is_closed {
            match state.jobs.pop() {
                Some(job) => {
                    state.jobs.end_turn();
                    return Some(job);
                }
                None => self.job_added.wait(&mut state),
            }
        }
        None
    }
}

pub(crate) struct DecodePool {
    /// By work class, or one for all classes.
    queues: Vec<Arc<JobQueue>>,
    /// The threads of each queue.
    pub thread_count: usize,
}

impl DecodePool {
    pub fn start(thread_count: usize, tuning: &WorkerTuning, busy_microseconds: [Counter; 3]) -> std::io::Result<Self> {
        let mut pool = Self { queues: Vec::new(), thread_count };
        let classes = THREAD_NAMES.into_iter().zip([0, BATCH_NICENESS, tuning.scan_niceness]).zip(busy_microseconds);
        for ((name, niceness), busy_microseconds) in classes.take(if tuning.reserves_decode_threads { 3 } else { 1 }) {
            let state = Mutex::new(QueueState { jobs: TurnQueue::new(BACKLOG_TURN_COUNT), is_closed: false });
            let queue = Arc::new(JobQueue { state, job_added: Condvar::new(), busy_microseconds });
            pool.queues.push(queue.clone());
            spawn_thread(queue.clone(), name, niceness.min(MAX_FIRST_THREAD_NICENESS))?;
            (1..thread_count).try_for_each(|_| spawn_thread(queue.clone(), name, niceness))?;
        }
        Ok(pool)
    }

    fn get_queue(&self, class: WorkClass) -> &JobQueue {
        self.queues.get(class as usize).unwrap_or(&self.queues[0])
    }

    pub fn has_queued_job(&self, class: WorkClass) -> bool {
        !self.get_queue(class).state.lock().jobs.is_empty()
    }

    /// Queues `job` at once. It is skipped if the future is dropped before its turn.
    ///
    /// Jobs with a `backlog_size`, the bytes that wait for their site, get further turns, the largest first.
    /// The sites that need longest then fill their links while decoding is the limit.
    pub fn run_job<T, F>(
        &self,
        context: ReadContext,
        backlog_size: Option<u64>,
        job: F,
    ) -> impl Future<Output = Result<T, FileError>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> Result<T, FileError> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let job = Box::new(move || {
            if !sender.is_closed() {
                drop(sender.send(job()));
            }
        });
        let queue = self.get_queue(context.class);
        queue.state.lock().jobs.push(context.user, backlog_size.map(|size| (u64::MAX - size).into()), job);
        queue.job_added.notify_one();
        receiver.map(|outcome| outcome.unwrap_or(Err(FileError::Panicked)))
    }
}

impl Drop for DecodePool {
    fn drop(&mut self) {
        for queue in &self.queues {
            queue.state.lock().is_closed = true;
            queue.job_added.notify_all();
        }
    }
}

fn spawn_thread(queue: Arc<JobQueue>, name: &'static str, niceness: i32) -> std::io::Result<()> {
    let run_jobs = move || {
        lower_thread_priority(niceness);
        while let Some(job) = queue.wait_for_job() {
            let start_time = Instant::now();
            // A panic can leave the decoder's thread-local buffers inconsistent, so the thread is replaced.
            if catch_unwind(AssertUnwindSafe(job)).is_err() {
                // The new thread inherits this thread's priority.
                return spawn_thread(queue, name, 0).unwrap_or_else(|error| tracing::error!(%error, "lost a thread"));
            }
            queue.busy_microseconds.inc_by(start_time.elapsed().as_micros() as u64);
        }
    };
    std::thread::Builder::new().name(name.into()).spawn(run_jobs).map(drop)
}

#[cfg(test)]
mod tests {
    use fedvar_protocol::task::UserKey;

    use super::*;

    fn start_pool() -> DecodePool {
        DecodePool::start(1, &WorkerTuning::default(), Default::default()).unwrap()
    }

    fn create_context(class: WorkClass) -> ReadContext {
        ReadContext { class, user: UserKey(0) }
    }

    #[tokio::test]
    async fn panic_fails_only_its_job() {
        let (pool, context) = (start_pool(), create_context(WorkClass::Interactive));
        let (first, second) =
            (pool.run_job::<(), _>(context, None, || panic!("expected")), pool.run_job(context, None, || Ok(7)));
        assert!(matches!(first.await, Err(FileError::Panicked)));
        assert_eq!(second.await.unwrap(), 7);
    }

    #[tokio::test]
    async fn job_with_the_largest_backlog_passes_earlier_jobs() {
        let (pool, context) = (start_pool(), create_context(WorkClass::Scan));
        let ((sender, receiver), order) = (std::sync::mpsc::channel::<()>(), Arc::new(Mutex::new(Vec::new())));
        let _blocking_job = pool.run_job(context, Some(u64::MAX), move || Ok(receiver.recv()));
        let jobs = [1, 2, 3, 4].map(|backlog_size| {
            let order = order.clone();
            pool.run_job(context, Some(backlog_size), move || {
                order.lock().push(backlog_size);
                Ok(())
            })
        });
        drop(sender);
        futures::future::try_join_all(jobs).await.unwrap();
        assert_eq!(*order.lock(), [4, 1, 3, 2]);
    }

    #[tokio::test]
    async fn interactive_job_does_not_wait_for_scan() {
        let (pool, (sender, receiver)) = (start_pool(), std::sync::mpsc::channel());
        let scan = pool.run_job(create_context(WorkClass::Scan), None, move || Ok(receiver.recv()));
        pool.run_job(create_context(WorkClass::Interactive), None, move || Ok(sender.send(7))).await.unwrap().unwrap();
        assert_eq!(scan.await.unwrap(), Ok(7));
    }
}
