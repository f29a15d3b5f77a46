//! The scheduling priority of threads.

/// A `niceness` above 19 selects `SCHED_IDLE`. A failure leaves the priority as it is.
#[cfg(target_os = "linux")]
pub(crate) fn lower_thread_priority(niceness: i32) {
    if niceness > 0 {
        let policy = if niceness > 19 { libc::SCHED_IDLE } else { libc::SCHED_BATCH };
        // SAFETY: a zeroed `sched_param` is valid and outlives the call. Linux applies both calls to this thread.
        unsafe {
            libc::sched_setscheduler(0, policy, &std::mem::zeroed());
            libc::nice(niceness);
        }
    }
}

/// Other systems have one nice value for the whole process.
#[cfg(not(target_os = "linux"))]
pub(crate) fn lower_thread_priority(_niceness: i32) {}
