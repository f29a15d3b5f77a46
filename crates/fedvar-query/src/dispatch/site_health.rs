//! Which readers cannot read a site, and whether it answers any of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::task::WorkClass;
use parking_lot::RwLock;
use tokio::time::Instant;

use super::health::Worker;

/// A site has failed only if this many readers, or all, find it so, because some can be cut off from it.
pub(super) const MIN_CONFIRMING_READER_COUNT: usize = 3;
/// Repeating a reader's tasks costs reads, so a short stall moves only new tasks and hedges.
const FAILURE_TIMEOUT: Duration = Duration::from_millis(1500);

struct Outage {
    /// The time since the latest 401, 403, 404 or changed version.
    denial_age: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct SiteHealth {
    /// Spares the placement of a task the lock of `failing_readers`.
    has_failing_reader: AtomicBool,
    /// With the time since which each fails.
    failing_readers: RwLock<BTreeMap<WorkerId, Instant>>,
    is_open: AtomicBool,
    is_slow: AtomicBool,
    is_backlogged: AtomicBool,
    is_advancing: AtomicBool,
    may_have_link_queue: AtomicBool,
    /// Present while the site is down.
    outage: RwLock<Option<Outage>>,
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

    /// Returns whether the site's circuit breaker is open at every reader.
    pub fn is_open(&self) -> bool {
        self.is_open.load(Relaxed)
    }

    /// Returns whether a reader finds the site slow and none backlogged, or none can read it. Its queue then shows no excess demand.
    pub fn is_degraded(&self) -> bool {
        self.is_slow.load(Relaxed) || self.is_open()
    }

    /// Returns whether reads wait for the site's permits or its link at a reader.
    pub fn is_backlogged(&self) -> bool {
        self.is_backlogged.load(Relaxed)
    }

    pub fn is_advancing(&self) -> bool {
        self.is_advancing.load(Relaxed)
    }

    pub fn may_have_link_queue(&self) -> bool {
        self.may_have_link_queue.load(Relaxed)
    }

    /// Returns whether the site is down, and has not denied the data that it confirmed `age` ago.
    pub fn allows_stale_data(&self, age: Duration) -> bool {
        self.outage.read().as_ref().is_some_and(|outage| outage.denial_age.is_none_or(|denial_age| denial_age > age))
    }

    pub(super) fn update_from_readers(&self, site: &str, readers: &[Arc<Worker>]) {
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
        let is_open = !conditions.is_empty() && conditions.iter().all(|(_, condition)| condition.is_open);
        let denial_age = conditions.iter().filter_map(|(_, condition)| condition.denial_age).min();
        let is_in_outage = conditions.iter().any(|(_, condition)| condition.is_in_outage);
        *self.outage.write() = is_in_outage.then_some(Outage { denial_age });
        self.is_open.store(is_open, Relaxed);
        // A reader with few requests sees the queue that the others have on the link as slowness.
        let is_backlogged = conditions.iter().any(|(_, condition)| condition.is_backlogged);
        self.is_slow.store(!is_backlogged && conditions.iter().any(|(_, condition)| condition.is_slow), Relaxed);
        self.is_backlogged.store(is_backlogged, Relaxed);
        self.is_advancing.store(conditions.iter().any(|(_, condition)| condition.is_advancing), Relaxed);
        self.may_have_link_queue.store(conditions.iter().any(|(_, condition)| condition.may_have_link_queue), Relaxed);
    }
}
