//! Bounds how often a query is started again.
//!
//! The ledger records each takeover before the query is planned, so a crash counts whatever its cause. Runs that end
//! without a crash and without an outcome are counted in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::QueryId;
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, MutexGuard, OwnedMutexGuard};
use tokio::time::sleep;

use crate::{ErrorKind, QueryError};

/// A query or a registration fails once this many coordinators have crashed while they ran it.
pub const MAX_CRASH_COUNT: u32 = 10;
/// From this count on, a coordinator starts the job only after it has run for [`CRASH_BACKOFF`] without it. A series of
/// unrelated crashes then passes without reaching [`MAX_CRASH_COUNT`].
pub const MIN_DELAYED_CRASH_COUNT: u32 = 8;
pub const CRASH_BACKOFF: Duration = Duration::from_secs(30);
/// From this count on, such jobs run one at a time, so that the cause of the crashes fails no other job.
pub const MIN_SERIALIZED_CRASH_COUNT: u32 = 6;
pub const TOO_MANY_ATTEMPTS_CODE: &str = "too_many_attempts";
/// The most runs of one query after a takeover, in one process.
const MAX_RUN_COUNT: u32 = 8;
/// The same for runs that met overload or a lost quorum, which together last over an hour.
const MAX_INTERRUPTED_RUN_COUNT: u32 = 500;
/// The most takeovers of one query that admission refuses in one process, which together last over an hour.
const MAX_REFUSAL_COUNT: u32 = 18_000;
const MAX_INTERRUPTED_DELAY_EXPONENT: u32 = 5;
/// It doubles with each run.
const RERUN_DELAY: Duration = Duration::from_millis(250);

/// What this process has done with one query.
#[derive(Default)]
pub(super) struct AttemptHistory {
    /// Planning has returned, so repeating it while the query waits for admission needs no record.
    pub was_planned: bool,
    pub run_count: u32,
    interrupted_run_count: u32,
    pub refusal_count: u32,
    /// The crash count for which this process has waited.
    pub delayed_crash_count: u32,
    last_error: Option<QueryError>,
}

impl AttemptHistory {
    /// Records the end of a run that `run_count` includes.
    ///
    /// With `is_ledger_ready`, `no_quorum` means that the disks refused the rows, which can be permanent.
    pub fn record_run_end(&mut self, error: Option<QueryError>, is_ledger_ready: bool) {
        let code = error.as_ref().map(|error| error.code);
        self.interrupted_run_count += u32::from(code == Some("busy") || code == Some("no_quorum") && !is_ledger_ready);
        self.last_error = error;
    }

    fn count_failed_runs(&self) -> u32 {
        self.run_count - self.interrupted_run_count
    }

    pub fn check_limits(&self, crash_count: u32) -> Result<(), QueryError> {
        let message = if crash_count >= MAX_CRASH_COUNT {
            format!("a coordinator crashed {crash_count} times while it ran this query; tell the operator")
        } else if self.count_failed_runs() >= MAX_RUN_COUNT || self.interrupted_run_count >= MAX_INTERRUPTED_RUN_COUNT {
            let cause = self.last_error.as_ref().map_or("see the coordinator's log", |error| &error.message);
            format!("the query ran {} more times without a stored result: {cause}", self.run_count)
        } else if self.refusal_count >= MAX_REFUSAL_COUNT {
            "the query lost its coordinator, and another was too busy to start it for an hour; submit it again".into()
        } else {
            return Ok(());
        };
        Err(QueryError::new(ErrorKind::Internal, TOO_MANY_ATTEMPTS_CODE, message))
    }

    pub async fn wait_before_rerun(&self) {
        if self.run_count > 0 {
            let exponent = self.count_failed_runs().max(self.interrupted_run_count.min(MAX_INTERRUPTED_DELAY_EXPONENT));
            sleep(RERUN_DELAY * (1 << exponent)).await;
        }
    }
}

#[derive(Default)]
pub(super) struct Attempts {
    histories: Mutex<BTreeMap<QueryId, Arc<AsyncMutex<AttemptHistory>>>>,
    serialized_run: AsyncMutex<()>,
}

impl Attempts {
    /// Returns `None` while this process makes another attempt at query `id`.
    pub fn lock_history(&self, id: QueryId) -> Option<OwnedMutexGuard<AttemptHistory>> {
        self.histories.lock().entry(id).or_default().clone().try_lock_owned().ok()
    }

    pub fn retain_histories(&self, is_running: impl Fn(QueryId) -> bool) {
        self.histories.lock().retain(|&id, _| is_running(id));
    }

    pub fn list_query_ids(&self) -> Vec<QueryId> {
        self.histories.lock().keys().copied().collect()
    }

    pub async fn wait_for_turn(&self, crash_count: u32) -> Option<MutexGuard<'_, ()>> {
        if crash_count >= MIN_SERIALIZED_CRASH_COUNT { Some(self.serialized_run.lock().await) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interrupted_runs_have_their_own_limit() {
        for (code, is_ledger_ready, expected_count) in
            [("no_quorum", true, 8), ("busy", true, 500), ("no_quorum", false, 500)]
        {
            let mut history = AttemptHistory::default();
            while history.check_limits(1).is_ok() {
                history.run_count += 1;
                history.record_run_end(Some(QueryError::new(ErrorKind::Unavailable, code, "")), is_ledger_ready);
            }
            assert_eq!(history.run_count, expected_count, "{code}");
        }
    }
}
