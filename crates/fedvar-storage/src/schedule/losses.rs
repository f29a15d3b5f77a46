//! The permits that were lost to requests without a complete response, and the pacing of further losses.
//!
//! A site that answers some requests is never silent, so `health` does not slow the loss of its permits.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::Instant;

use super::health::{MIN_SUSPECT_COUNT, compute_reserve_count, compute_turn_delay};
use crate::Allowance;

/// Added to `max_read_duration_s` for a request that is still in the network.
const WITHHOLDING_MARGIN: Duration = Duration::from_millis(500);

/// After a loss, requests start one at a time. Each `REQUEST_CREDIT` responses allow one more in flight.
const REQUEST_CREDIT: usize = 4;

/// What the schedule must know about a request when it ends.
#[derive(Clone, Copy)]
pub(crate) struct RequestStart {
    /// Unique among the requests of one schedule.
    pub number: u64,
    pub time: Instant,
    /// The site's value at `time`. A later, lower value does not apply to the request.
    pub max_read_duration_ms: u64,
    /// Until then, the site may count the previous request of the permit's connection.
    pub settled_time: Instant,
}

struct LostPermit {
    start: RequestStart,
    release_time: Instant,
}

/// Held during an attempt for an object, so that the attempts for a suspect one do not start together.
pub(crate) struct AttemptGuard(#[expect(dead_code, reason = "only its lifetime is observed")] Option<Arc<()>>);

/// The losses since an object's last complete response.
struct ObjectLosses {
    count: usize,
    /// Set once `count` has reached an eighth of the permits.
    suspect_since: Option<Instant>,
    /// The start of the latest lost request that was sent after `suspect_since`.
    lost_attempt_time: Option<Instant>,
    running_attempt: Option<(Weak<()>, Instant)>,
    expiry_time: Instant,
}

#[derive(Default)]
pub(crate) struct PermitLosses {
    permits: Vec<LostPermit>,
    latest_start_time: Option<Instant>,
    /// A request takes [`REQUEST_CREDIT`], and a response returns one more than that.
    credit: usize,
    has_response_after_loss: bool,
    last_request_time: Option<Instant>,
    /// By path.
    objects: BTreeMap<String, ObjectLosses>,
}

pub(crate) fn compute_withholding_time(max_read_duration_ms: u64) -> Duration {
    Duration::from_millis(max_read_duration_ms) + WITHHOLDING_MARGIN
}

impl PermitLosses {
    /// Returns the time at which the permit of the request for `path` is usable again.
    pub fn record_loss(&mut self, start: RequestStart, path: &str, permit_count: usize, now: Instant) -> Instant {
        let release_time = now + compute_withholding_time(start.max_read_duration_ms);
        self.permits.push(LostPermit { start, release_time });
        self.latest_start_time = self.latest_start_time.max(Some(start.time));
        (self.credit, self.has_response_after_loss) = (REQUEST_CREDIT, false);
        let object = self.objects.entry(path.into()).or_insert(ObjectLosses {
            count: 0,
            suspect_since: None,
            lost_attempt_time: None,
            running_attempt: None,
            expiry_time: release_time,
        });
        (object.count, object.expiry_time) = (object.count + 1, object.expiry_time.max(release_time));
        match object.suspect_since {
            Some(time) if start.time >= time => {
                object.lost_attempt_time = object.lost_attempt_time.max(Some(start.time));
            }
            None if object.count >= (permit_count / 8).max(2) => object.suspect_since = Some(now),
            _ => {}
        }
        release_time
    }

    /// Undoes the loss of a request that never arrived, and returns its release time if that is still ahead.
    pub fn cancel_loss(&mut self, start: RequestStart, path: &str) -> Option<Instant> {
        self.record_response(path);
        let index = self.permits.iter().position(|permit| permit.start.number == start.number)?;
        Some(self.permits.remove(index).release_time)
    }

    pub fn record_start(&mut self, now: Instant) {
        (self.credit, self.last_request_time) = (self.credit.saturating_sub(REQUEST_CREDIT), Some(now));
    }

    pub fn record_unsent_request(&mut self) {
        self.credit += REQUEST_CREDIT;
    }

    pub fn record_response(&mut self, path: &str) {
        (self.credit, self.has_response_after_loss) = (self.credit + REQUEST_CREDIT + 1, true);
        self.objects.remove(path);
    }

    pub fn expire_entries(&mut self, now: Instant) {
        self.permits.retain(|permit| permit.release_time > now);
        self.objects.retain(|_, object| object.expiry_time > now);
    }

    pub fn get_max_read_duration_ms(&self) -> u64 {
        self.permits.iter().map(|permit| permit.start.max_read_duration_ms).max().unwrap_or(0)
    }

    /// Returns `None` if `path` is suspect, and an attempt that started within `interval` was lost or still runs.
    ///
    /// While other objects answer and lose no permit, it also does if a loss `enters_reserve`, because their reads would then be paced.
    pub fn start_attempt(
        &mut self,
        path: &str,
        interval: Duration,
        enters_reserve: bool,
        now: Instant,
    ) -> Option<AttemptGuard> {
        let Some(object) = self.objects.get_mut(path).filter(|object| object.suspect_since.is_some()) else {
            return Some(AttemptGuard(None));
        };
        if enters_reserve && self.has_response_after_loss && self.permits.len() <= object.count {
            return None;
        }
        object.running_attempt.take_if(|(guard, _)| guard.strong_count() == 0);
        let attempt_time = object.lost_attempt_time.max(object.running_attempt.as_ref().map(|&(_, time)| time));
        attempt_time.is_none_or(|time| now >= time + interval).then(|| {
            let guard = Arc::new(());
            object.running_attempt = Some((Arc::downgrade(&guard), now));
            AttemptGuard(Some(guard))
        })
    }

    /// Once half of the permits are lost, returns the wait after a loss with which the last quarter lasts for
    /// `withholding_time`.
    pub fn compute_pause(
        &self,
        allowance: Allowance,
        free_count: usize,
        last_interval: Duration,
        withholding_time: Duration,
    ) -> Option<Duration> {
        let is_depleted = self.permits.len() >= (allowance.permit_count as usize / 2).max(MIN_SUSPECT_COUNT)
            && free_count <= compute_reserve_count(allowance);
        is_depleted.then(|| compute_turn_delay(allowance, free_count, last_interval, withholding_time))
    }

    pub fn is_paused(&self, pause: Duration, now: Instant) -> bool {
        self.latest_start_time.is_some_and(|time| now < time + pause)
    }

    /// Keeps the reads that have waited for a `pause` from risking all remaining permits together.
    pub fn lacks_credit(&self, pause: Duration, now: Instant) -> bool {
        self.credit < REQUEST_CREDIT && self.last_request_time.is_some_and(|time| now < time + pause)
    }
}
