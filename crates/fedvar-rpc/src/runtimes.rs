//! The two sets of threads of a node.
//!
//! A runtime runs its tasks in order of arrival. Raft, leases and probes therefore have their own
//! runtime, on which no amount of queries can delay them.

use std::future::poll_fn;
use std::io;
use std::panic::resume_unwind;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use fedvar_process::exit_on_panic;
use tokio::runtime::{Builder, Handle};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

/// One thread can apply log entries while the other sends heartbeats.
const CONTROL_THREAD_COUNT: usize = 2;
const SAMPLING_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Runtimes {
    pub(crate) control: Handle,
    pub(crate) data: Handle,
    queue_delay_us: Arc<AtomicU64>,
}

impl Runtimes {
    /// Starts a control runtime, which runs until the process ends. The current runtime is the data runtime.
    pub fn start() -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let control = builder.worker_threads(CONTROL_THREAD_COUNT).thread_name("control").enable_all().build()?;
        let control = Box::leak(Box::new(control)).handle().clone();
        let runtimes = Self { control, data: Handle::current(), queue_delay_us: Arc::default() };
        runtimes.control.spawn(exit_on_panic("rpc", runtimes.clone().measure_queue_delay()));
        Ok(runtimes)
    }

    /// Returns the time for which a task of the data runtime has recently waited for a thread.
    pub(crate) fn get_queue_delay(&self) -> Duration {
        Duration::from_micros(self.queue_delay_us.load(Relaxed))
    }

    /// Publishes a median, which one pause of the process does not raise.
    async fn measure_queue_delay(self) {
        let mut samples_us = [0; 5];
        loop {
            sleep(SAMPLING_INTERVAL).await;
            let start_time = Instant::now();
            // The task passes the runtime's shared queue, and then the queue of one thread.
            let mut has_yielded = false;
            let probe = poll_fn(move |context| {
                if std::mem::replace(&mut has_yielded, true) {
                    return Poll::Ready(start_time.elapsed());
                }
                context.waker().wake_by_ref();
                Poll::Pending
            });
            let Ok(delay) = self.data.spawn(probe).await else { return };
            samples_us.rotate_right(1);
            samples_us[0] = delay.as_micros() as u64;
            self.queue_delay_us.store(*samples_us.clone().select_nth_unstable(samples_us.len() / 2).1, Relaxed);
        }
    }

    /// Runs `future`, and the tasks that it spawns, on the control runtime. Dropping the result cancels `future`.
    pub async fn run_control<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> T {
        let task = AbortOnDropHandle::new(self.control.spawn(future));
        task.await.unwrap_or_else(|error| resume_unwind(error.into_panic()))
    }

    /// Calls `start` so that the tasks and sockets that it creates belong to the control runtime.
    pub fn enter_control<T>(&self, start: impl FnOnce() -> T) -> T {
        let _guard = self.control.enter();
        start()
    }

    /// As [`Self::enter_control`], for a `future` that borrows from its caller.
    pub async fn poll_in_control<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| self.enter_control(|| future.as_mut().poll(context))).await
    }
}
