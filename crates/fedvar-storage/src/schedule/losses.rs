//! The permits that were lost to requests without a complete response, and the pacing of further losses.
//!
//! A site that answers some requests is never silent, so `health` does not slow the loss of its permits.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::Instant;

use super::health::{MIN_SUSPECT_COUNT, compute_reserve_count};
use crate::Allowance;

/// Added to `max_read_duration_s` for a request that is still in the network.
const WITHHOLDING_MARGIN: Duration = Duration::from_millis(500);

/// After a loss, requests start one at a time. Each `REQUEST_CREDIT` responses allow one more in flight.
const REQUEST_CREDIT: usize = 4;

/// With fewer permits, a few concurrent requests for one faulty object would lose all of them.
pub(crate) const SMALL_SHARE_SIZE: u32 = 8;

/// How long an object's losses are remembered after their release.
const OBJECT_RETENTION: Duration = Duration::from_secs(60);

/// Permits that are released at shorter intervals need no pacing.
const MIN_PACED_INTERVAL: Duration = Duration::from_secs(1);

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
pub(crate) struct AttemptGuard(Option<Arc<()>>);

impl AttemptGuard {
    pub fn is_paced(&self) -> bool {
        self.0.is_some()
    }
}

/// The lost requests of one object or of the whole site.
#[derive(Default)]
struct LostAttempts {
    latest_start_time: Option<Instant>,
    /// The time between the starts of the latest two.
    latest_interval: Duration,
    /// The first loss since the last complete response.
    first_loss_time: Option<Instant>,
    /// A request that started after `first_loss_time` was lost too.
    has_lost_retry: bool,
}

impl LostAttempts {
    fn record_loss(&mut self, start_time: Instant, now: Instant) {
        self.latest_interval = self.latest_start_time.map_or(Duration::ZERO, |time| start_time - time);
        self.latest_start_time = self.latest_start_time.max(Some(start_time));
        self.has_lost_retry |= self.first_loss_time.is_some_and(|time| start_time >= time);
        self.first_loss_time.get_or_insert(now);
    }

    fn is_paused(&self, pause: Duration, now: Instant) -> bool {
        self.latest_start_time.is_some_and(|time| now < time + pause)
    }
}

/// The losses since an object's last complete response.
struct ObjectLosses {
    count: usize,
    attempts: LostAttempts,
    /// Set once `count` has reached an eighth of the permits.
    suspect_since: Option<Instant>,
    running_attempt: Option<(Weak<()>, Instant)>,
    /// The release of its last lost permit.
    release_time: Instant,
    /// It is false after `release_time`. The entry then only keeps the next attempts from starting together.
    is_failing: bool,
}

/// The state of the reader on which the pacing depends.
#[derive(Clone, Copy)]
pub(crate) struct PacingInput {
    pub allowance: Allowance,
    /// The permits that are neither lost nor in use.
    pub free_count: usize,
    pub withholding_time: Duration,
    /// The longest time between two attempts with which a recovery is noticed as promised.
    pub max_interval: Duration,
    pub now: Instant,
}

#[derive(Default)]
pub(crate) struct PermitLosses {
    /// In the order of their release.
    permits: Vec<LostPermit>,
    attempts: LostAttempts,
    /// No other object was failing at the latest loss.
    is_latest_loss_isolated: bool,
    /// A request takes [`REQUEST_CREDIT`], and a response returns one more than that.
    credit: usize,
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
        let index = self.permits.partition_point(|permit| permit.release_time <= release_time);
        self.permits.insert(index, LostPermit { start, release_time });
        self.attempts.record_loss(start.time, now);
        self.credit = REQUEST_CREDIT;
        let object = self.objects.entry(path.into()).or_insert(ObjectLosses {
            count: 0,
            attempts: LostAttempts::default(),
            suspect_since: None,
            running_attempt: None,
            release_time,
            is_failing: true,
        });
        (object.count, object.is_failing) = (object.count + 1, true);
        object.release_time = object.release_time.max(release_time);
        object.attempts.record_loss(start.time, now);
        if object.count >= (permit_count / 8).max(2) {
            object.suspect_since.get_or_insert(now);
        }
        self.is_latest_loss_isolated = self.count_failing_objects() == 1;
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
        self.credit += REQUEST_CREDIT + 1;
        (self.attempts.first_loss_time, self.attempts.has_lost_retry) = (None, false);
        self.objects.remove(path);
    }

    pub fn expire_entries(&mut self, now: Instant) {
        self.permits.retain(|permit| permit.release_time > now);
        self.objects.retain(|_, object| {
            object.is_failing = now < object.release_time;
            now < object.release_time + OBJECT_RETENTION
        });
    }

    pub fn get_max_read_duration_ms(&self) -> u64 {
        self.permits.iter().map(|permit| permit.start.max_read_duration_ms).max().unwrap_or(0)
    }

    /// Returns whether the latest request for `path` that has ended was lost.
    pub fn is_failing_object(&self, path: &str) -> bool {
        self.objects.get(path).is_some_and(|object| object.is_failing)
    }

    pub fn count_failing_objects(&self) -> usize {
        self.list_failing_paths().count()
    }

    pub fn list_failing_paths(&self) -> impl Iterator<Item = &String> {
        self.objects.iter().filter(|(_, object)| object.is_failing).map(|(path, _)| path)
    }

    /// Returns `None` if an attempt for `path` must wait for an earlier one, or because of earlier losses.
    ///
    /// The attempts for a suspect object use at most half of the permits. If no other object fails, they leave the
    /// last permit to the others, which are not paced.
    pub fn start_attempt(&mut self, path: &str, input: PacingInput) -> Option<AttemptGuard> {
        let PacingInput { allowance, withholding_time, max_interval, now, .. } = input;
        let usable_count = self.count_usable_permits(allowance);
        let has_few_permits = allowance.permit_count < SMALL_SHARE_SIZE && usable_count > 0;
        let Some(object) = self.objects.get(path).filter(|object| has_few_permits || object.suspect_since.is_some())
        else {
            return Some(AttemptGuard(None));
        };
        let interval = max_interval.min(withholding_time * 2 / allowance.permit_count.max(2));
        let has_lost_attempt = object.suspect_since.is_some_and(|time| object.attempts.latest_start_time >= Some(time));
        let is_running = |(guard, time): &(Weak<()>, Instant)| guard.strong_count() > 0 && now < *time + interval;
        if (has_lost_attempt && object.attempts.is_paused(interval, now))
            || object.running_attempt.as_ref().is_some_and(is_running)
        {
            return None;
        }
        // No other reader could repeat a sole reader's one lost request.
        let is_needed_retry = allowance.reader_count <= 1 && object.count == 1;
        if self.is_latest_loss_isolated && object.is_failing && usable_count > 0 && !is_needed_retry {
            let pause = self.compute_pause(&object.attempts, usable_count, 1, input);
            if usable_count == 1 || pause.is_some_and(|pause| object.attempts.is_paused(pause, now)) {
                return None;
            }
        }
        let guard = Arc::new(());
        self.objects.get_mut(path)?.running_attempt = Some((Arc::downgrade(&guard), now));
        Some(AttemptGuard(Some(guard)))
    }

    /// Returns the wait of all requests after a loss, if the permits would not last otherwise.
    pub fn compute_site_pause(&self, input: PacingInput) -> Option<Duration> {
        // Until the next response, the requests in flight are probably lost too.
        let remaining_count = match self.attempts.first_loss_time {
            Some(_) => input.free_count,
            None => self.count_usable_permits(input.allowance),
        };
        self.compute_pause(&self.attempts, remaining_count, 0, input)
    }

    fn count_usable_permits(&self, allowance: Allowance) -> usize {
        (allowance.permit_count as usize).saturating_sub(self.permits.len())
    }

    /// Returns the shortest interval at which attempts can be lost from `start_time` on, with `spare_count` permits
    /// and those that are released meanwhile.
    fn compute_min_interval(&self, spare_count: usize, start_time: Instant) -> Duration {
        let intervals = (self.permits.iter().zip(spare_count as u32 + 1..))
            .map(|(permit, attempt_count)| (permit.release_time - start_time) / attempt_count);
        intervals.max().unwrap_or_default()
    }

    /// Returns the wait after the latest of `attempts`, or `None` if one of `remaining_count` permits can be risked now.
    /// `kept_count` of them are not for these attempts.
    fn compute_pause(
        &self,
        attempts: &LostAttempts,
        remaining_count: usize,
        kept_count: usize,
        PacingInput { allowance, withholding_time, max_interval, now, .. }: PacingInput,
    ) -> Option<Duration> {
        let reserve_count = compute_reserve_count(allowance);
        // A quarter of the permits is left for the load after the recovery.
        let max_interval = max_interval.min(withholding_time / reserve_count.max(1) as u32).max(MIN_PACED_INTERVAL);
        let count_after_loss = remaining_count.checked_sub(kept_count + 1)?;
        // Most losses are isolated, so the first retry does not wait. One reader saves its last attempt for later.
        let is_last_attempt = count_after_loss == 0 && allowance.reader_count > 1 && allowance.reader_index == 0;
        let allows_retry = remaining_count > reserve_count || self.permits.len() < MIN_SUSPECT_COUNT;
        if (allows_retry && !attempts.has_lost_retry && !is_last_attempt)
            || self.compute_min_interval(count_after_loss, now) <= max_interval
        {
            return None;
        }
        let spare_count = self.count_usable_permits(allowance).saturating_sub(kept_count);
        let interval = self.compute_min_interval(spare_count, attempts.latest_start_time?);
        if interval <= max_interval {
            return Some(interval);
        }
        // A burst has left too few permits for this reader alone, so the readers take turns.
        let (spare_count, reader_count) = (spare_count as u32, allowance.reader_count.max(1));
        let remaining_time = interval * (spare_count + 1);
        let turn_duration = remaining_time / (spare_count * reader_count + 1);
        Some(match attempts.latest_interval < turn_duration / 2 {
            true => turn_duration * (allowance.reader_index + 1),
            false => {
                let turn_count = ((spare_count + 1) * reader_count).saturating_sub(allowance.reader_index);
                remaining_time * reader_count / turn_count.max(1)
            }
        })
    }

    pub fn is_paused(&self, pause: Duration, now: Instant) -> bool {
        self.attempts.is_paused(pause, now)
    }

    /// Keeps the reads that have waited for a `pause` from risking all remaining permits together.
    pub fn lacks_credit(&self, pause: Duration, now: Instant) -> bool {
        self.credit < REQUEST_CREDIT && self.last_request_time.is_some_and(|time| now < time + pause)
    }
}
