//! What a worker reports about a site besides its circuit breakers: its response time, and invalid data.

use std::collections::BTreeMap;
use std::time::Duration;

use fedvar_protocol::file::PinnedObject;
use fedvar_protocol::task::WorkClass;
use tokio::time::Instant;

use super::breaker::MIN_SUSPECT_COUNT;
use super::slowness::{MIN_SLOW_LATENCY, Slowness};
use super::throughput::Throughput;

/// A response is overdue after this time plus [`OVERDUE_FACTOR`] times the site's median latency.
const MIN_OVERDUE_TIME: Duration = Duration::from_millis(500);
const OVERDUE_FACTOR: u32 = 4;
/// The assumed median latency before the first response.
const INITIAL_LATENCY: Duration = Duration::from_millis(250);
/// A response is a straggler if it took this many times as long as that of a later request, and [`MIN_SLOW_LATENCY`].
const STRAGGLER_FACTOR: u32 = 4;
/// The most stragglers that count after the last start of a request. It is a quarter of the median's samples.
const MAX_STRAGGLER_CREDIT: u32 = 8;
/// A backlog counts for this long after its last delayed read, so that a short gap in it admits no surge.
const BACKLOG_LIFETIME: Duration = Duration::from_secs(3);
/// A slow site delays the heads of its responses. A body that takes this long shows a full link.
const MIN_SLOW_BODY_WAIT: Duration = Duration::from_millis(600);
/// So many probes take long enough for the readers to notice the recovery of a site that was down.
const CONFIRMING_RESPONSE_COUNT: u32 = 5;
const MAX_INVALID_OBJECT_COUNT: usize = 16;
const MAX_FAILED_OBJECT_COUNT: usize = 1024;
/// Probes do not decode content, and this reader may get no further task that shows a repair.
const CONTENT_ERROR_LIFETIME: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct SiteHealth {
    /// The latest response of any status.
    pub response_time: Option<Instant>,
    /// No response has arrived since the latest failure without one.
    pub is_unresponsive: bool,
    /// The latest rejection of a request, a certificate or credentials, or missing or changed object, at this worker.
    pub own_denial_time: Option<Instant>,
    /// The latest one that any worker has received.
    pub reported_denial_time: Option<Instant>,
    /// By path, the registered objects whose reads have failed. A probe of one checks its version.
    pub failed_objects: BTreeMap<String, PinnedObject>,
    pub(super) slowness: Slowness,
    pub throughput: Throughput,
    /// The highest number of an answered request, and its latency.
    latest_answer: (u64, Duration),
    straggler_credit: u32,
    /// The latest time at which an interactive read had waited long for a permit or for the link.
    delayed_read_time: Option<Instant>,
    /// The same for [`MIN_SLOW_BODY_WAIT`].
    slow_body_time: Option<Instant>,
    /// The same for the other classes.
    delayed_bulk_read_time: Option<Instant>,
    /// The failures since the last valid response, and the latest of them.
    failure_count: usize,
    pub last_error: Option<String>,
    /// Present while this worker is a candidate.
    candidate_response_count: Option<u32>,
    /// By path, why registered objects cannot be read.
    pub invalid_objects: BTreeMap<String, String>,
    /// By dataset, why its latest read bytes could not be decoded, and when.
    content_errors: BTreeMap<String, (String, Instant)>,
}

impl SiteHealth {
    pub fn record_response(&mut self, now: Instant) {
        (self.response_time, self.is_unresponsive) = (Some(now), false);
        self.candidate_response_count.iter_mut().for_each(|count| *count += 1);
    }

    pub fn record_start(&mut self) {
        self.straggler_credit = MAX_STRAGGLER_CREDIT.min(self.straggler_credit + 1);
    }

    /// Returns whether the response of request `number` counts for the median.
    ///
    /// When a load ends, only its stalled requests remain, and their responses would be all of the latest samples.
    pub fn admit_latency(&mut self, number: u64, latency: Duration) -> bool {
        self.latest_answer = self.latest_answer.max((number, latency));
        if latency < MIN_SLOW_LATENCY.max(STRAGGLER_FACTOR * self.latest_answer.1) || number == self.latest_answer.0 {
            return true;
        }
        self.straggler_credit.checked_sub(1).inspect(|credit| self.straggler_credit = *credit).is_some()
    }

    /// `median` includes `latency`.
    pub fn record_latency(&mut self, latency: Duration, median: Option<Duration>, now: Instant) {
        if self.slowness.may_have_link_queue(now) {
            self.delayed_read_time = Some(now);
        }
        self.slowness.record_latency(latency, median.unwrap_or(latency), now);
    }

    /// Returns the median latency if the site is slow.
    pub fn get_slow_latency(&self) -> Option<Duration> {
        self.slowness.get_slow_latency(Instant::now())
    }

    /// The latest response shows that a site has become slow before the median does. That explains only a wait for a permit.
    pub fn record_delayed_read(&mut self, class: WorkClass, body_wait: Duration, now: Instant) {
        if class != WorkClass::Interactive {
            self.delayed_bulk_read_time = Some(now);
        } else if !body_wait.is_zero() || !self.slowness.is_raised(self.latest_answer.1) {
            self.delayed_read_time = Some(now);
            self.slow_body_time = self.slow_body_time.max((body_wait >= MIN_SLOW_BODY_WAIT).then_some(now));
        }
    }

    /// Returns whether the demand exceeds the permits or the link of a site that is not slow.
    pub fn is_backlogged(&self, now: Instant) -> bool {
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| now < time + BACKLOG_LIFETIME);
        self.slowness.may_have_link_queue(now)
            || (is_recent(self.delayed_read_time) && self.get_slow_latency().is_none())
            || (is_recent(self.slow_body_time) && self.throughput.is_advancing())
    }

    /// Returns whether reads of any class wait for the site, while it sends data.
    pub fn is_advancing(&self, now: Instant) -> bool {
        let has_bulk_queue = self.delayed_bulk_read_time.is_some_and(|time| now < time + BACKLOG_LIFETIME);
        (has_bulk_queue || self.is_backlogged(now)) && self.throughput.is_advancing()
    }

    pub fn get_overdue_time(&self) -> Duration {
        MIN_OVERDUE_TIME + OVERDUE_FACTOR * self.slowness.get_median_latency().unwrap_or(INITIAL_LATENCY)
    }

    pub fn set_candidacy(&mut self, is_candidate: bool) {
        self.candidate_response_count = is_candidate.then(|| self.candidate_response_count.unwrap_or(0));
    }

    pub fn is_confirmed_candidate(&self) -> bool {
        self.candidate_response_count >= Some(CONFIRMING_RESPONSE_COUNT)
    }

    /// Only a response clears `last_error`, which a request from before the recovery can set after it.
    pub fn needs_probe(&self) -> bool {
        self.last_error.is_some() || self.candidate_response_count.is_some()
    }

    pub fn record_result(&mut self, error: Option<String>) {
        self.failure_count = if error.is_some() { self.failure_count + 1 } else { 0 };
        self.last_error = error;
    }

    pub fn has_repeated_failures(&self) -> bool {
        self.failure_count >= MIN_SUSPECT_COUNT
    }

    pub fn get_denial_time(&self) -> Option<Instant> {
        self.own_denial_time.max(self.reported_denial_time)
    }

    pub fn has_denial_within(&self, age: Duration, now: Instant) -> bool {
        self.get_denial_time().is_some_and(|time| now - time <= age)
    }

    pub fn record_failed_object(&mut self, object: &PinnedObject) {
        if self.failed_objects.len() < MAX_FAILED_OBJECT_COUNT && !self.failed_objects.contains_key(&object.path) {
            self.failed_objects.insert(object.path.clone(), object.clone());
        }
    }

    pub fn record_invalid_object(&mut self, path: &str, cause: String) {
        self.own_denial_time = Some(Instant::now());
        if self.invalid_objects.len() < MAX_INVALID_OBJECT_COUNT {
            self.invalid_objects.insert(path.into(), cause);
        }
    }

    pub fn record_content_error(&mut self, dataset: &str, error: Option<String>, now: Instant) {
        match error {
            Some(error) => self.content_errors.insert(dataset.into(), (error, now)),
            None => self.content_errors.remove(dataset),
        };
    }

    pub fn clear_data_errors(&mut self) {
        self.invalid_objects.clear();
        self.failed_objects.clear();
        self.content_errors.clear();
    }

    /// Returns why a registered object is missing, has changed or cannot be decoded.
    pub fn describe_data_error(&self, now: Instant) -> Option<String> {
        let recent_errors = self.content_errors.values().filter(|(_, time)| now < *time + CONTENT_ERROR_LIFETIME);
        self.invalid_objects.values().chain(recent_errors.map(|(error, _)| error)).next().cloned()
    }
}
