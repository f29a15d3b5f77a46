//! The circuit breaker of one key, which is an object or a whole site. See `journal/circuit-breaker.md`.
//!
//! A request without a complete response costs its permit for up to 30 s plus `max_read_duration_s`. So a breaker limits
//! the requests that its key has left without data, before it knows whether they are lost. Only data closes it.

use std::sync::Arc;
use std::time::Duration;

use http::StatusCode;
use tokio::time::Instant;

use crate::connection::{ArrivalTime, INACTIVITY_TIMEOUT};

/// Fewer requests without data can be isolated stalls.
pub(super) const MIN_SUSPECT_COUNT: usize = 3;
/// Reads wait out a shorter fault.
pub(super) const OPENING_DELAY: Duration = Duration::from_millis(3500);
/// The same, if so few requests are unanswered that they can be stalls.
const STALL_OPENING_DELAY: Duration = Duration::from_secs(10);
/// A request that ends within this time did not meet a hang.
pub(super) const PROMPT_FAILURE_TIME: Duration = Duration::from_secs(3);
/// A key with data this recently may have two unanswered requests, without which its concurrency could not grow.
pub(super) const ACTIVITY_PERIOD: Duration = Duration::from_secs(2);
/// A body with a shorter gap is arriving.
const MAX_BODY_GAP: Duration = Duration::from_millis(500);

/// While failures cost no permit, one read is a trial in every such fraction of the outage so far.
const TRIALS_PER_OUTAGE: u32 = 50;
const MIN_TRIAL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_TRIAL_INTERVAL: Duration = Duration::from_secs(1);
/// Reads of an open key wait this long for the start of the next trial, and for its response.
const MAX_TRIAL_WAIT: Duration = Duration::from_millis(100);
/// The wait for the response, if the read's failure would end its query whatever the timeout.
const MAX_DECISIVE_TRIAL_WAIT: Duration = Duration::from_secs(1);

/// What a read may do. A later variant overrides an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Decision {
    Start,
    /// It keeps its position in the queue until the next response.
    Queue,
    /// It waits outside the queue.
    Defer,
    /// It fails, because the key is open.
    Reject,
}

/// Why a request returned no data.
#[derive(Clone, Debug)]
pub(crate) struct RequestFailure {
    pub cause: String,
    /// The site refuses connections or requests, so a retry soon is pointless.
    pub is_refusal: bool,
    /// The site's server is up and has rejected this client, which ends the use of stale data.
    pub is_denial: bool,
    /// The status of the response, if there was one.
    pub status: Option<StatusCode>,
    pub retry_after: Option<Duration>,
}

impl RequestFailure {
    pub fn new(cause: &str) -> Self {
        Self { cause: cause.into(), is_refusal: false, is_denial: false, status: None, retry_after: None }
    }
}

/// The state of the reader on which a decision depends.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// The requests without data at which reads wait.
    pub max_request_count: usize,
    /// The silence after which a response is overdue.
    pub overdue_time: Duration,
    /// The time that the key has recently needed for data.
    pub latency: Duration,
    pub now: Instant,
}

/// A request that started after the key's latest data, and still holds its permit.
struct UnansweredRequest {
    number: u64,
    body_time: Arc<ArrivalTime>,
    /// Present once the request has ended, and its permit is withheld.
    release_time: Option<Instant>,
}

#[derive(Clone, Copy)]
pub(super) struct LatestRequest {
    number: u64,
    pub start_time: Instant,
    /// It has ended within [`PROMPT_FAILURE_TIME`].
    has_failed_promptly: bool,
}

#[derive(Default)]
pub(super) struct Breaker {
    requests: Vec<UnansweredRequest>,
    /// The requests since the latest data that have failed, and hold no permit.
    failure_count: usize,
    pub failure: Option<RequestFailure>,
    /// The start of the first request without data, or else the latest arrival of a part of a body.
    silence_start: Option<Instant>,
    /// The permits that other keys had lost at `silence_start`.
    unusable_count: usize,
    pub latest_request: Option<LatestRequest>,
    pub data_time: Option<Instant>,
    /// Of the last two responses with data.
    latencies: [Duration; 2],
    /// Something else has recovered, so the next request needs no turn.
    pub is_retry_due: bool,
}

impl Breaker {
    pub fn record_start(&mut self, number: u64, body_time: &Arc<ArrivalTime>, unusable_count: usize, now: Instant) {
        self.begin_silence(unusable_count, now);
        self.requests.push(UnansweredRequest { number, body_time: body_time.clone(), release_time: None });
        self.latest_request = Some(LatestRequest { number, start_time: now, has_failed_promptly: false });
        self.is_retry_due = false;
    }

    fn begin_silence(&mut self, unusable_count: usize, now: Instant) {
        if self.silence_start.is_none() {
            (self.silence_start, self.unusable_count) = (Some(now), unusable_count);
        }
    }

    pub fn record_data(&mut self, latency: Duration, now: Instant) {
        self.requests.clear();
        (self.failure_count, self.failure, self.silence_start, self.is_retry_due) = (0, None, None, false);
        (self.data_time, self.latencies) = (Some(now), [latency, self.latencies[0]]);
    }

    /// The request's permit is withheld until `release_time`, or is free.
    pub fn record_failure(
        &mut self,
        (number, start_time): (u64, Instant),
        failure: RequestFailure,
        release_time: Option<Instant>,
        unusable_count: usize,
        now: Instant,
    ) {
        let is_prompt = now < start_time + PROMPT_FAILURE_TIME;
        // A request from before the latest data can have met a hang that has ended.
        if !self.remove_request(number) && !is_prompt {
            return;
        }
        self.begin_silence(unusable_count, now);
        match release_time {
            Some(_) => self.requests.push(UnansweredRequest { number, body_time: Arc::default(), release_time }),
            None => self.failure_count += 1,
        }
        self.failure = Some(failure);
        if let Some(latest) = self.latest_request.as_mut().filter(|latest| latest.number == number) {
            latest.has_failed_promptly = is_prompt;
        }
    }

    /// Forgets a request that never reached the site.
    pub fn cancel_request(&mut self, number: u64) {
        if self.remove_request(number) && self.count_requests_without_data() == 0 {
            (self.silence_start, self.failure) = (None, None);
        }
    }

    pub fn has_request(&self, number: u64) -> bool {
        self.requests.iter().any(|request| request.number == number)
    }

    fn remove_request(&mut self, number: u64) -> bool {
        let index = self.requests.iter().position(|request| request.number == number);
        index.map(|index| self.requests.swap_remove(index)).is_some()
    }

    /// `pause` is the time for which this process has not run, which is no silence of the key.
    pub fn advance_time(&mut self, pause: Duration, now: Instant) {
        let Some(silence_start) = &mut self.silence_start else { return };
        let released_requests =
            self.requests.extract_if(.., |request| request.release_time.is_some_and(|end| end <= now));
        self.failure_count += released_requests.count();
        let body_times = self.requests.iter().filter_map(|request| *request.body_time.lock());
        *silence_start = body_times.fold((*silence_start + pause).min(now), Instant::max);
    }

    pub fn get_silence(&self, now: Instant) -> Duration {
        self.silence_start.map_or(Duration::ZERO, |start| now - start)
    }

    pub fn is_silent(&self) -> bool {
        self.silence_start.is_some()
    }

    /// One stall does not raise it.
    pub fn get_latency(&self) -> Duration {
        self.latencies[0].min(self.latencies[1])
    }

    pub fn get_max_latency(&self) -> Duration {
        self.latencies[0].max(self.latencies[1])
    }

    pub fn count_held_permits(&self) -> usize {
        self.requests.len()
    }

    fn count_requests_without_data(&self) -> usize {
        self.requests.len() + self.failure_count
    }

    pub fn count_open_requests(&self) -> usize {
        self.requests.iter().filter(|request| request.release_time.is_none()).count()
    }

    pub fn has_lost_request(&self) -> bool {
        self.count_open_requests() < self.requests.len()
    }

    /// Returns whether the key loses its permits to errors, not to a hang.
    pub fn has_prompt_loss(&self) -> bool {
        self.has_lost_request() && self.latest_request.is_some_and(|latest| latest.has_failed_promptly)
    }

    /// Returns the limit on requests without data, which leaves a quarter of the permits that other keys have left.
    ///
    /// A hedge, or a request after a loss, is more likely to be lost. It may take a quarter of the permits, or 3.
    pub fn compute_max_request_count(&self, permit_count: usize, is_hedge: bool, now: Instant) -> usize {
        let usable_count = permit_count.saturating_sub(self.unusable_count);
        let cautious_count = (permit_count / 4).max(MIN_SUSPECT_COUNT).min(usable_count / 2);
        let is_active = self.data_time.is_some_and(|time| now < time + ACTIVITY_PERIOD);
        if self.has_lost_request() {
            // Most losses are isolated, so one retry is worth a permit if earlier losses will return theirs first.
            let allows_retry = is_active && self.unusable_count > 0 && usable_count > 2;
            return cautious_count.max(if allows_retry { 2 } else { 1 });
        }
        let count = if is_hedge { cautious_count } else { usable_count * 3 / 4 };
        count.max(if usable_count > 2 || is_active { 2 } else { 1 })
    }

    fn is_at_limit(&self, limits: Limits) -> bool {
        let is_arriving = |request: &&UnansweredRequest| {
            request.body_time.lock().is_some_and(|time| limits.now < time + MAX_BODY_GAP)
        };
        self.requests.len() >= limits.max_request_count
            && self.requests.len() - self.requests.iter().filter(is_arriving).count() >= limits.max_request_count
    }

    pub fn is_overdue(&self, limits: Limits) -> bool {
        self.get_silence(limits.now) > limits.overdue_time.max(2 * limits.latency)
    }

    /// A suspect key gets only trials and probes.
    pub fn is_suspect(&self, limits: Limits) -> bool {
        match self.is_overdue(limits) {
            true => self.count_requests_without_data() >= MIN_SUSPECT_COUNT || self.is_at_limit(limits),
            false => self.is_at_limit(limits) && self.has_lost_request(),
        }
    }

    /// Returns whether the key is unreachable, times out, or answers 408, 429 or 5xx.
    pub fn is_in_outage(&self, limits: Limits) -> bool {
        let is_rejected = self.failure.as_ref().is_some_and(|failure| failure.is_refusal && failure.status.is_some());
        // A larger grant raises the limit, so lost requests alone do not keep a key suspect.
        let failed_count = self.count_requests_without_data() - self.count_open_requests();
        !is_rejected && (failed_count >= MIN_SUSPECT_COUNT || self.is_suspect(limits))
    }

    pub fn is_open(&self, limits: Limits) -> bool {
        let has_evidence = self.count_requests_without_data() >= MIN_SUSPECT_COUNT || self.failure.is_some();
        let delay = match self.is_refused(limits.now) {
            true => Duration::ZERO,
            false if has_evidence => OPENING_DELAY + 2 * limits.latency,
            false => STALL_OPENING_DELAY + 2 * limits.latency,
        };
        self.get_silence(limits.now) > delay && self.is_suspect(limits)
    }

    /// Returns whether the latest failure was a refusal, and no later request has been unanswered for long.
    pub fn is_refused(&self, now: Instant) -> bool {
        let is_hanging = self.get_open_request_age(now).is_some_and(|age| age > MAX_DECISIVE_TRIAL_WAIT);
        self.failure.as_ref().is_some_and(|failure| failure.is_refusal) && !is_hanging
    }

    fn find_latest_request(&self) -> Option<&UnansweredRequest> {
        self.requests.iter().find(|request| Some(request.number) == self.latest_request.map(|latest| latest.number))
    }

    /// Returns the age of the latest request if it is in flight.
    fn get_open_request_age(&self, now: Instant) -> Option<Duration> {
        self.find_latest_request().filter(|request| request.release_time.is_none())?;
        Some(now - self.latest_request?.start_time)
    }

    /// Returns when a read may try a suspect key, or `None` if the latest request still holds its permit.
    pub fn get_trial_time(&self, now: Instant) -> Option<Instant> {
        let interval = (self.get_silence(now) / TRIALS_PER_OUTAGE).clamp(MIN_TRIAL_INTERVAL, MAX_TRIAL_INTERVAL);
        let trial_time = self.latest_request.map_or(now, |latest| latest.start_time + interval);
        self.find_latest_request().is_none().then_some(trial_time)
    }

    /// Returns for how long a probe would probably cost its permit.
    pub fn estimate_loss_duration(&self, withholding_time: Duration) -> Duration {
        match self.latest_request.is_some_and(|latest| latest.has_failed_promptly) {
            true => withholding_time,
            false => withholding_time + INACTIVITY_TIMEOUT,
        }
    }

    /// Decides for a read that began at `read_time`.
    pub fn decide_read(&self, read_time: Instant, limits: Limits) -> Decision {
        let now = limits.now;
        if !self.is_silent() {
            return Decision::Start;
        }
        if !self.is_suspect(limits) {
            return if self.is_at_limit(limits) { Decision::Queue } else { Decision::Start };
        }
        let trial_time = self.get_trial_time(now);
        if self.is_retry_due || trial_time.is_some_and(|time| time <= now) {
            return Decision::Start;
        }
        // A read that began after a recovery then succeeds, unless the outage was long.
        let max_wait = if self.is_refused(now) { MAX_DECISIVE_TRIAL_WAIT } else { MAX_TRIAL_WAIT };
        let has_seen_trial = self.latest_request.is_some_and(|latest| latest.start_time > read_time);
        let awaits_trial = match self.get_open_request_age(now) {
            Some(age) => age < max_wait,
            None => !has_seen_trial && trial_time.is_some_and(|time| time <= now + MAX_TRIAL_WAIT),
        };
        let is_waiting = awaits_trial && now < read_time + MAX_TRIAL_WAIT + max_wait / 2;
        if self.is_open(limits) && !is_waiting { Decision::Reject } else { Decision::Defer }
    }
}
