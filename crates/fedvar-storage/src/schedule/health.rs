//! Whether a site answers this worker, and how permits are spent while it does not.
//!
//! An unanswered request costs its permit for the inactivity timeout plus `max_read_duration_s`. A site
//! that hangs would so lose every permit, and could not be read for that long after its recovery.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::monitoring::SiteCondition;
use tokio::time::Instant;

use super::stalls::ObjectStalls;
use crate::connection::ArrivalTime;
use crate::{Allowance, SiteContact};

/// After this many failures in succession, or requests without any response, the site is suspect.
pub(super) const MIN_SUSPECT_COUNT: usize = 3;
/// A response is overdue after this time plus [`OVERDUE_FACTOR`] times the site's median latency.
const MIN_OVERDUE_TIME: Duration = Duration::from_millis(500);
const OVERDUE_FACTOR: u32 = 4;
/// The assumed median latency before the first response.
const INITIAL_LATENCY: Duration = Duration::from_millis(250);
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// A site that answers nothing for this long is reported as failing.
const REPORTED_SILENCE: Duration = Duration::from_secs(10);
/// Contact is lost after this silence, which then counts for [`LOST_CONTACT_LIFETIME`] after the last request.
const LOST_CONTACT_SILENCE: Duration = Duration::from_secs(3);
const LOST_CONTACT_LIFETIME: Duration = Duration::from_secs(30);
/// So many probes take long enough for the readers to notice the recovery of a site that was down.
const CONFIRMING_RESPONSE_COUNT: u32 = 5;
const MAX_INVALID_OBJECT_COUNT: usize = 16;
/// Probes do not decode content, and this reader may get no further task that shows a repair.
const CONTENT_ERROR_LIFETIME: Duration = Duration::from_secs(600);

pub(crate) struct SiteHealth {
    /// The requests that started after the site's last whole response.
    unanswered_count: usize,
    /// When the first of them started.
    unanswered_since: Option<Instant>,
    last_start_time: Instant,
    /// The time between the starts of the last two requests.
    last_interval: Duration,
    /// `last_start_time` and `last_interval` before the last start.
    previous_start: (Instant, Duration),
    pub arrival_time: Arc<ArrivalTime>,
    pub median_latency: Option<Duration>,
    pub stalls: ObjectStalls,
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
    pub fn new() -> Self {
        Self {
            unanswered_count: 0,
            unanswered_since: None,
            last_start_time: Instant::now(),
            last_interval: Duration::ZERO,
            previous_start: (Instant::now(), Duration::ZERO),
            arrival_time: Arc::default(),
            median_latency: None,
            stalls: ObjectStalls::default(),
            failure_count: 0,
            last_error: None,
            candidate_response_count: None,
            invalid_objects: BTreeMap::new(),
            content_errors: BTreeMap::new(),
        }
    }

    pub fn record_start(&mut self, now: Instant) {
        self.unanswered_count += 1;
        self.unanswered_since.get_or_insert(now);
        self.previous_start = (self.last_start_time, self.last_interval);
        (self.last_interval, self.last_start_time) = (now - self.last_start_time, now);
    }

    pub fn undo_start(&mut self, start_time: Instant) {
        self.record_unsent_request(false);
        self.unanswered_since.take_if(|time| *time == start_time && self.unanswered_count == 0);
        if self.last_start_time == start_time {
            (self.last_start_time, self.last_interval) = self.previous_start;
        }
    }

    /// A request that could not connect stays a part of the silence, but holds no permit.
    pub fn record_unsent_request(&mut self, is_unreachable: bool) {
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
        if self.unanswered_count == 0 && self.failure_count == 0 && !is_unreachable {
            self.unanswered_since = None;
        }
    }

    /// A site that sends a 502 or a part of a body is not silent.
    pub fn end_silence(&mut self) {
        (self.unanswered_count, self.unanswered_since) = (0, None);
    }

    pub fn record_response(&mut self) {
        self.end_silence();
        self.candidate_response_count.iter_mut().for_each(|count| *count += 1);
    }

    pub fn set_candidacy(&mut self, is_candidate: bool) {
        self.candidate_response_count = is_candidate.then(|| self.candidate_response_count.unwrap_or(0));
    }

    pub fn get_contact(&self, has_busy_permit: bool, now: Instant) -> SiteContact {
        let is_recent = has_busy_permit || now < self.last_start_time + LOST_CONTACT_LIFETIME;
        if is_recent && self.is_overdue(now) && self.get_silence(now) >= LOST_CONTACT_SILENCE {
            SiteContact::Lost
        } else if self.candidate_response_count >= Some(CONFIRMING_RESPONSE_COUNT) {
            SiteContact::Confirmed
        } else {
            SiteContact::Unknown
        }
    }

    pub fn record_result(&mut self, error: Option<String>) {
        self.failure_count = if error.is_some() { self.failure_count + 1 } else { 0 };
        self.last_error = error;
    }

    pub fn record_invalid_object(&mut self, path: &str, cause: String) {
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
        self.content_errors.clear();
        // They can belong to a removed dataset.
        self.stalls.clear_readable_paths();
    }

    pub(super) fn get_silence(&self, now: Instant) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |time| now - self.arrival_time.lock().unwrap_or(time).max(time))
    }

    /// Returns for how long several objects have been silent while none has answered. It is reported, and paces nothing.
    fn get_data_silence(&self, now: Instant) -> Option<Duration> {
        self.stalls.data_silence_start.map(|time| now - time)
    }

    pub(super) fn get_overdue_time(&self) -> Duration {
        MIN_OVERDUE_TIME + OVERDUE_FACTOR * self.median_latency.unwrap_or(INITIAL_LATENCY)
    }

    pub(super) fn is_overdue(&self, now: Instant) -> bool {
        self.get_silence(now) > self.get_overdue_time()
    }

    pub fn is_failing(&self, now: Instant) -> bool {
        self.failure_count >= MIN_SUSPECT_COUNT || self.is_overdue(now)
    }

    pub fn get_condition(&self, now: Instant) -> SiteCondition {
        // While an object is overdue, a response for the absent path does not show that the site serves data.
        let arrival_time =
            if self.stalls.has_overdue_object() { self.stalls.data_arrival_time } else { *self.arrival_time.lock() };
        let data_silence = self.get_data_silence(now);
        SiteCondition {
            is_failing: self.is_failing(now) || data_silence.is_some(),
            silence_ms: convert_duration(self.get_silence(now).max(data_silence.unwrap_or_default())),
            response_age_ms: arrival_time.map(|time| convert_duration(now - time)),
        }
    }

    /// Returns what is wrong with the site, as far as this worker can tell.
    pub fn describe_problem(&self, now: Instant) -> Option<String> {
        let silence = self.get_silence(now);
        let describe_silence = || format!("no response for {} s", silence.as_secs());
        (self.last_error.clone())
            .or_else(|| (silence > REPORTED_SILENCE && self.is_overdue(now)).then(describe_silence))
            .or_else(|| {
                let silence = self.get_data_silence(now).filter(|&silence| silence > REPORTED_SILENCE)?;
                Some(format!("no response for any file for {} s", silence.as_secs()))
            })
            .or_else(|| Some(format!("no response for {:?}", self.stalls.find_silent_path(REPORTED_SILENCE, now)?)))
            .or_else(|| self.invalid_objects.values().next().cloned())
            .or_else(|| {
                let recent_error = self.content_errors.values().find(|(_, time)| now < *time + CONTENT_ERROR_LIFETIME);
                recent_error.map(|(error, _)| error.clone())
            })
    }

    /// Coordinators send no tasks to a failing reader, so it must notice the recovery by itself. Only a response
    /// clears `last_error`, which a request from before the recovery can set after it.
    pub fn needs_probe(&self, now: Instant) -> bool {
        let interval = MIN_PROBE_INTERVAL.mul_f64(1.0 + self.failure_count as f64 / 30.0).min(MAX_PROBE_INTERVAL);
        (self.is_failing(now) || self.last_error.is_some() || self.candidate_response_count.is_some())
            && now >= self.last_start_time + interval
    }

    /// Returns whether a hedge must leave the `free_count` permits to probes.
    pub fn is_saving_from_hedges(&self, allowance: Allowance, free_count: usize) -> bool {
        let permit_count = allowance.permit_count as usize;
        self.unanswered_count >= (permit_count / 8).max(2) && 2 * free_count <= permit_count
    }

    /// While the site is silent, requests start at growing intervals. The last quarter of the permits is
    /// spread evenly over the `loss_duration` of a permit, and the site's readers take turns.
    pub fn is_saving_permits(
        &self,
        allowance: Allowance,
        free_count: usize,
        loss_duration: Duration,
        now: Instant,
    ) -> bool {
        let permit_count = allowance.permit_count as usize;
        let reserve_count = compute_reserve_count(allowance);
        let elapsed_time = now - self.last_start_time;
        let is_overdue = self.unanswered_count > 0 && self.is_overdue(now);
        if free_count > reserve_count {
            let is_suspect = is_overdue && self.unanswered_count >= MIN_SUSPECT_COUNT && free_count < permit_count;
            return is_suspect && elapsed_time < MAX_PROBE_INTERVAL.min(self.get_silence(now) / 3);
        }
        (is_overdue
            || self.stalls.is_site_hung(permit_count)
            || self.unanswered_count >= (permit_count / 8).max(MIN_SUSPECT_COUNT))
            && elapsed_time < compute_turn_delay(allowance, free_count, self.last_interval, loss_duration)
    }
}

/// Returns `duration` in milliseconds.
pub(super) fn convert_duration(duration: Duration) -> u32 {
    u32::try_from(duration.as_millis()).unwrap_or(u32::MAX)
}

/// Returns the size of the last quarter of the permits.
pub(super) fn compute_reserve_count(allowance: Allowance) -> usize {
    let permit_count = allowance.permit_count as usize;
    permit_count.div_ceil(4).min(permit_count.saturating_sub(1))
}

/// Returns the time between two requests with which the last quarter of the permits lasts for `loss_duration`.
fn compute_turn_delay(
    allowance: Allowance,
    free_count: usize,
    last_interval: Duration,
    loss_duration: Duration,
) -> Duration {
    let (reserve_count, reader_count) = (compute_reserve_count(allowance), allowance.reader_count.max(1));
    let turn_duration = loss_duration / (reserve_count as u32 * reader_count + 1);
    // A burst can take a part of the last quarter before the first wait.
    let is_first_turn = free_count == reserve_count || last_interval < turn_duration;
    turn_duration * if is_first_turn { allowance.reader_index + 1 } else { reader_count }
}
