//! The two sets of threads of a node.
//!
//! A runtime runs its tasks in order of arrival. Raft, leases and probes therefore have their own
//! runtime, on which no amount of queries can delay them.

use std::future::poll_fn;
use std::io;
use std::panic::resume_unwind;
use std::pin::pin;

use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

/// One thread can apply log entries while the other sends heartbeats.
const CONTROL_THREAD_COUNT: usize = 2;

#[derive(Clone)]
pub struct Runtimes {
    pub(crate) control: Handle,
    pub(crate) data: Handle,
}

impl Runtimes {
    /// Starts a control runtime, which runs until the process ends. The current runtime is the data runtime.
    pub fn start() -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let control = builder.worker_threads(CONTROL_THREAD_COUNT).thread_name("control").enable_all().build()?;
        Ok(Self { control: Box::leak(Box::new(control)).handle().clone(), data: Handle::current() })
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
