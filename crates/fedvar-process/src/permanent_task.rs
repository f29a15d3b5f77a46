//! A node must not go on without one of its permanent tasks, while its probes succeed.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;

/// `EX_SOFTWARE` of `sysexits.h`.
pub const PANIC_EXIT_CODE: i32 = 70;

/// Runs `task`, and ends the process if it panics. Tokio would end only the task.
pub async fn exit_on_panic<F: Future>(task_name: &'static str, task: F) -> F::Output {
    let mut task = pin!(task);
    poll_fn(|context| {
        let poll = || {
            fedvar_faults::inject_panic(task_name);
            task.as_mut().poll(context)
        };
        catch_unwind(AssertUnwindSafe(poll)).unwrap_or_else(|_| {
            tracing::error!(task = task_name, "a permanent task has panicked, so the process exits");
            std::process::exit(PANIC_EXIT_CODE)
        })
    })
    .await
}
