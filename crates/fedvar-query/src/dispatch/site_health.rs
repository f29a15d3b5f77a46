//! Which readers cannot read a site, and whether it answers any of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::task::WorkClass;
use parking_lot::RwLock;
use tokio::time::Instant;

use super::health::Worker;

/// A site is silent only if this many readers, or all, find it so, because some can be cut off from it.
pub(super) const MIN_CONFIRMING_READER_COUNT: usize = 3;
/// Repeating a reader's tasks costs reads, so a short stall moves only new tasks and hedges.
const FAILURE_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct SiteHealth {
    /// Spares the placement of a task the lock of `failing_readers`.
    has_failing_reader: AtomicBool,
    /// With the time since which each fails.
    failing_readers: RwLock<BTreeMap<WorkerId, Instant>>,
    silence_ms: AtomicU32,
}

impl SiteHealth {
    pub fn has_failing_reader(&self) -> bool {
        self.has_failing_reader.load(Relaxed)
    }

    /// Returns whether `worker` fails to read the site while another reader does not.
    pub fn is_failing(&self, worker: WorkerId) -> bool {
        self.has_failing_reader() && self.failing_readers.read().contains_key(&worker)
    }

    /// Returns whether the tasks that `worker` has for the site should go to another reader too.
    pub fn has_failed_for_long(&self, worker: WorkerId) -> bool {
        self.has_failing_reader()
            && self.failing_readers.read().get(&worker).is_some_and(|time| time.elapsed() >= FAILURE_TIMEOUT)
    }

    /// Returns the time for which the site has left the requests of all readers unanswered.
    pub fn get_silence(&self) -> Duration {
        Duration::from_millis(self.silence_ms.load(Relaxed).into())
    }

    pub fn update_from_readers(&self, site: &str, readers: &[Arc<Worker>]) {
        let reachable_readers = readers.iter().filter(|worker| !worker.is_avoided(WorkClass::Interactive));
        let conditions: Vec<_> = reachable_readers.map(|worker| (worker.id, worker.get_site_condition(site))).collect();
        let mut failing_readers = self.failing_readers.write();
        *failing_readers = (conditions.iter().filter(|(_, condition)| condition.is_failing))
            .map(|(id, _)| (*id, failing_readers.get(id).copied().unwrap_or_else(Instant::now)))
            .collect();
        // Moving a task among readers that all fail would only lose their caches.
        if failing_readers.len() == conditions.len() {
            failing_readers.clear();
        }
        self.has_failing_reader.store(!failing_readers.is_empty(), Relaxed);
        let conditions: Vec<_> = conditions.into_iter().map(|(_, condition)| condition).collect();
        self.silence_ms.store(compute_silence_ms(&conditions), Relaxed);
    }
}

fn compute_silence_ms(conditions: &[SiteCondition]) -> u32 {
    let silences_ms = conditions.iter().filter(|condition| condition.is_failing).map(|condition| condition.silence_ms);
    if silences_ms.clone().count() < MIN_CONFIRMING_READER_COUNT.min(conditions.len()) {
        return 0;
    }
    let response_ages_ms = conditions.iter().filter_map(|condition| condition.response_age_ms);
    response_ages_ms.fold(silences_ms.max().unwrap_or(0), u32::min)
}
