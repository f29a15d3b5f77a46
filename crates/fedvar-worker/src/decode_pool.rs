//! The threads that inflate and decode, apart from the threads that serve sockets.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use fedvar_storage::ReadContext;
use futures::FutureExt;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::error::FileError;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct QueueState {
    /// By work class.
    jobs: [VecDeque<Job>; 3],
    is_closed: bool,
}

#[derive(Default)]
struct JobQueue {
    state: Mutex<QueueState>,
    job_added: Condvar,
}

impl JobQueue {
    /// Returns `None` once the queue is closed.
    fn wait_for_job(&self) -> Option<Job> {
        let mut state = self.state.lock();
        while !state.is_closed {
            match state.jobs.iter_mut().find_map(VecDeque::pop_front) {
                Some(job) => return Some(job),
                None => self.job_added.wait(&mut state),
            }
        }
        None
    }
}

pub(crate) struct DecodePool {
    queue: Arc<JobQueue>,
    pub thread_count: usize,
}

impl DecodePool {
    pub fn start(thread_count: usize) -> std::io::Result<Self> {
        let pool = Self { queue: Arc::default(), thread_count };
        (0..thread_count).try_for_each(|_| spawn_thread(pool.queue.clone()))?;
        Ok(pool)
    }

    /// Queues `job` at once. It is skipped if the future is dropped before its turn.
    pub fn run_job<T, F>(&self, context: ReadContext, job: F) -> impl Future<Output = Result<T, FileError>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> Result<T, FileError> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.queue.state.lock().jobs[context.class as usize].push_back(Box::new(move || {
            if !sender.is_closed() {
                drop(sender.send(job()));
            }
        }));
        self.queue.job_added.notify_one();
        receiver.map(|outcome| outcome.unwrap_or(Err(FileError::Panicked)))
    }
}

impl Drop for DecodePool {
    fn drop(&mut self) {
        self.queue.state.lock().is_closed = true;
        self.queue.job_added.notify_all();
    }
}

fn spawn_thread(queue: Arc<JobQueue>) -> std::io::Result<()> {
    let run_jobs = move || {
        while let Some(job) = queue.wait_for_job() {
            // A panic can leave the decoder's thread-local buffers inconsistent, so the thread is replaced.
            if catch_unwind(AssertUnwindSafe(job)).is_err() {
                return spawn_thread(queue).unwrap_or_else(|error| tracing::error!(%error, "lost a decoding thread"));
            }
        }
    };
    std::thread::Builder::new().name("decode".into()).spawn(run_jobs).map(drop)
}

#[cfg(test)]
mod tests {
    use fedvar_core::task::{UserKey, WorkClass};

    use super::*;

    #[tokio::test]
    async fn panic_fails_only_its_job() {
        let pool = DecodePool::start(1).unwrap();
        let context = ReadContext { class: WorkClass::Interactive, user: UserKey(0) };
        let (first, second) = (pool.run_job::<(), _>(context, || panic!("expected")), pool.run_job(context, || Ok(7)));
        assert!(matches!(first.await, Err(FileError::Panicked)));
        assert_eq!(second.await.unwrap(), 7);
    }
}
