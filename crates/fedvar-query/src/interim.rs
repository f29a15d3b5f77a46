//! The answer of a running query over the sites that are complete so far. It is built only on request.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::answer::{Answer, RowIndex, TargetAnswer};
use crate::merge::{Merger, merge_lookups};
use crate::plan::{Plan, TargetForm};
use crate::progress::{Progress, SiteStatus};
use crate::result_size::ListSize;

/// Clients poll every second, so the entries of a longer list are left out.
const MAX_ENTRY_COUNT: usize = 10_000;
/// An execution that is storing rows, or has just ended, does not answer. Its last snapshot is used then.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(100);

/// The state of an execution at one instant.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub statuses: Vec<SiteStatus>,
    pub answer: Arc<Answer>,
}

#[derive(Default)]
pub(crate) struct SnapshotExchange {
    request: Notify,
    response: Notify,
    latest: Mutex<Option<Snapshot>>,
}

fn build_answer(plan: &Plan, merger: &Merger) -> Arc<Answer> {
    let has_entries = !matches!(plan.target.form, TargetForm::Regions)
        && plan.echo.variants.as_ref().is_none_or(|entries| entries.len() <= MAX_ENTRY_COUNT);
    let mut variants = if has_entries { merge_lookups(merger) } else { Vec::new() };
    variants.iter_mut().for_each(|variant| variant.rows.clear());
    let mut answer = Answer::new(plan, merger, variants, RowIndex::default(), false);
    answer.dataset_rows.iter_mut().for_each(Vec::clear);
    if !has_entries || ListSize::new(&plan.echo, &answer).is_large() {
        answer.target = TargetAnswer::Regions;
    }
    Arc::new(answer)
}

fn have_same_complete_sites(left: &[SiteStatus], right: &[SiteStatus]) -> bool {
    left.iter().map(SiteStatus::is_complete).eq(right.iter().map(SiteStatus::is_complete))
}

impl Progress {
    /// Answers the requests for a snapshot while the execution waits for results. Never returns.
    pub async fn serve_snapshots(&self, merger: &Merger<'_>) {
        loop {
            self.snapshots.request.notified().await;
            self.publish_snapshot(merger);
        }
    }

    pub fn publish_snapshot(&self, merger: &Merger<'_>) {
        let snapshot = Snapshot { statuses: self.list_statuses(), answer: build_answer(&self.plan, merger) };
        *self.snapshots.latest.lock() = Some(snapshot);
        self.snapshots.response.notify_waiters();
    }

    pub async fn take_snapshot(&self) -> Snapshot {
        let response = self.snapshots.response.notified();
        let (latest, statuses) = (self.get_latest_snapshot(), self.list_statuses());
        if have_same_complete_sites(&latest.statuses, &statuses) {
            return Snapshot { statuses, ..latest };
        }
        self.snapshots.request.notify_one();
        let _ = timeout(REQUEST_TIMEOUT, response).await;
        self.get_latest_snapshot()
    }

    fn get_latest_snapshot(&self) -> Snapshot {
        let create_first_snapshot = || Snapshot {
            statuses: Self::new(self.plan.clone()).list_statuses(),
            answer: build_answer(&self.plan, &Merger::new(&self.plan)),
        };
        self.snapshots.latest.lock().get_or_insert_with(create_first_snapshot).clone()
    }
}
