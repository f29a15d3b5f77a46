//! The requests that each object has left unanswered, and a limit on the permits that one hung object takes.
//!
//! `losses` learns of a hung request only at its timeout, and `health` only if the whole site is silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::health::{MIN_SUSPECT_COUNT, compute_reserve_count};
use super::losses::{PacingInput, RequestStart};
use crate::connection::{ArrivalTime, INACTIVITY_TIMEOUT, Progress};
use crate::probe::ABSENT_PATH;

/// The time in which a probe shows that the rest of the site answers. Without that, `health` paces the whole site.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(3);

const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);

/// With more overdue objects, and half of the permits held by them, the site counts as hung whatever else it answers.
const MAX_ISOLATED_OBJECT_COUNT: usize = 2;

/// An object counts towards the site's data silence once a request for it is overdue and at least this old.
const MIN_DATA_SILENCE: Duration = Duration::from_secs(3);

/// The key of a probe for an absent path.
const ABSENT_PATH_KEY: &str = "";

struct UnansweredRequest {
    number: u64,
    start_time: Instant,
    arrival_time: Arc<ArrivalTime>,
    /// Present once the request has ended, and its permit is withheld.
    release_time: Option<Instant>,
}

struct UnansweredObject {
    /// Those that started after the object's last complete response, and still hold a permit.
    requests: Vec<UnansweredRequest>,
    /// The start of the first request, or else the latest arrival of bytes.
    silence_start: Instant,
    latest_start_time: Instant,
    overdue_since: Option<Instant>,
    /// A response for another object has ended the site's silence, during which `health` limits a burst.
    has_other_response: bool,
    /// The site has answered a request for another object that started after `overdue_since`.
    is_isolated: bool,
    /// The start of the first request since `is_isolated`. Earlier ones may have met a hang of the whole site.
    isolated_start_time: Option<Instant>,
    /// The site may have recovered since the latest request, so the next one is not paced.
    is_retry_due: bool,
}

#[derive(Default)]
pub(crate) struct ObjectStalls {
    /// By path.
    objects: BTreeMap<String, UnansweredObject>,
    /// The latest arrival of bytes for any path but the absent one.
    pub data_arrival_time: Option<Instant>,
    /// The start of the first request after `data_arrival_time`, while two objects or the only known one leave such
    /// requests unanswered.
    pub data_silence_start: Option<Instant>,
    /// Only one object was requested after `data_arrival_time`, and it is silent.
    has_single_silent_object: bool,
    /// The last two objects that were read, the latest first.
    readable_paths: [String; 2],
}

/// Returns the number of unanswered requests at which an object gets no hedge, and no further read once it is overdue.
fn compute_stall_limit(permit_count: usize) -> usize {
    (permit_count / 4).max(MIN_SUSPECT_COUNT)
}

impl ObjectStalls {
    pub fn record_start(&mut self, path: &str, start: RequestStart, progress: &Progress) {
        let arrival_time = progress.read.clone();
        let object = self.objects.entry(path.into()).or_insert(UnansweredObject {
            requests: Vec::new(),
            silence_start: start.time,
            latest_start_time: start.time,
            overdue_since: None,
            has_other_response: false,
            is_isolated: false,
            isolated_start_time: None,
            is_retry_due: false,
        });
        let (number, start_time) = (start.number, start.time);
        object.requests.push(UnansweredRequest { number, start_time, arrival_time, release_time: None });
        (object.latest_start_time, object.is_retry_due) = (start.time, false);
        object.isolated_start_time = object.isolated_start_time.or(object.is_isolated.then_some(start.time));
    }

    /// A request without a response counts until `release_time`, or no longer if that is `None`.
    pub fn record_end(&mut self, path: &str, start: RequestStart, release_time: Option<Instant>) {
        let Some(object) = self.objects.get_mut(path) else { return };
        object.requests.retain_mut(|request| {
            if request.number == start.number {
                request.release_time = release_time;
            }
            request.number != start.number || release_time.is_some()
        });
        if object.requests.is_empty() {
            self.objects.remove(path);
        }
    }

    pub fn record_response(&mut self, path: &str, start: RequestStart, was_site_overdue: bool, now: Instant) {
        let mut was_data_silent = false;
        // A request that was sent ends under the path of its target, not under its key.
        if path != ABSENT_PATH {
            (self.data_arrival_time, self.has_single_silent_object) = (Some(now), false);
            was_data_silent = self.data_silence_start.take().is_some();
        }
        self.objects.remove(path);
        self.objects.remove(ABSENT_PATH_KEY);
        for object in self.objects.values_mut() {
            let is_isolated = object.overdue_since.is_some_and(|time| start.time >= time);
            object.is_retry_due |= was_site_overdue || was_data_silent || (is_isolated && !object.is_isolated);
            object.is_isolated |= is_isolated;
            object.has_other_response = true;
        }
    }

    /// An object becomes overdue after a silence of `overdue_time`.
    pub fn update_objects(&mut self, overdue_time: Duration, now: Instant) {
        self.objects.retain(|_, object| {
            object.requests.retain(|request| request.release_time.is_none_or(|time| time > now));
            let open_requests = object.requests.iter().filter(|request| request.release_time.is_none());
            let arrival_times = open_requests.filter_map(|request| *request.arrival_time.lock());
            object.silence_start = arrival_times.fold(object.silence_start, Instant::max);
            if now > object.silence_start + overdue_time {
                object.overdue_since.get_or_insert(now);
            }
            !object.requests.is_empty()
        });
        self.update_data_silence(overdue_time.max(MIN_DATA_SILENCE), now);
    }

    /// A site can answer for an absent path while all of its objects hang. One hung object is no evidence of that,
    /// unless no other is known.
    fn update_data_silence(&mut self, min_age: Duration, now: Instant) {
        let objects = self.objects.iter().filter(|(path, _)| *path != ABSENT_PATH_KEY).map(|(_, object)| object);
        let requests = objects.clone().flat_map(|object| &object.requests);
        let arrival_times = requests.clone().map(|request| *request.arrival_time.lock());
        self.data_arrival_time = arrival_times.fold(self.data_arrival_time, Option::max);
        let is_after_arrival = |time: &Instant| Some(*time) > self.data_arrival_time;
        let is_silent =
            |request: &&UnansweredRequest| is_after_arrival(&request.start_time) && now > request.start_time + min_age;
        let is_requested = |object: &&UnansweredObject| is_after_arrival(&object.latest_start_time);
        let requested_count = objects.clone().filter(is_requested).count();
        let silent_count = objects.filter(|object| object.requests.iter().any(|request| is_silent(&request))).count();
        // Withheld permits alone are no evidence that the site still hangs.
        let has_open_request = requests.clone().filter(is_silent).any(|request| request.release_time.is_none());
        let first_start = requests.filter(is_silent).map(|request| request.start_time).min();
        self.has_single_silent_object = requested_count == 1 && has_open_request;
        let is_only_known_object = self.has_single_silent_object
            && self.find_other_readable_path().is_none()
            && self.find_silent_path(min_age, now).is_some();
        let first_start = first_start.filter(|_| silent_count > 1 && has_open_request || is_only_known_object);
        let previous_start = self.data_silence_start.filter(is_after_arrival);
        self.data_silence_start = first_start.map(|time| previous_start.unwrap_or(time));
    }

    pub fn record_readable_path(&mut self, path: &str) {
        if self.readable_paths[0] != path {
            self.readable_paths.swap(0, 1);
            path.clone_into(&mut self.readable_paths[0]);
        }
    }

    pub fn clear_readable_paths(&mut self) {
        self.readable_paths = Default::default();
    }

    /// Returns the path of an object whose probe shows whether the only silent object hangs alone.
    /// If no other object is known, that is one retry of the silent one.
    pub fn find_control_path(&self) -> Option<&String> {
        let needs_retry = |object: &UnansweredObject| object.is_isolated && object.isolated_start_time.is_none();
        match self.find_other_readable_path() {
            _ if !self.has_single_silent_object => None,
            Some(path) => Some(path).filter(|path| !self.objects.contains_key(*path)),
            None => self.objects.iter().find(|(_, object)| needs_retry(object)).map(|(path, _)| path),
        }
    }

    fn find_other_readable_path(&self) -> Option<&String> {
        self.readable_paths.iter().find(|path| !path.is_empty() && !self.is_overdue(path))
    }

    pub fn has_overdue_object(&self) -> bool {
        self.list_overdue_objects().next().is_some()
    }

    /// Returns for how long the object has been silent while the site answers for other ones, or `None` unless it does.
    pub fn get_isolated_silence(&self, path: &str, now: Instant) -> Option<Duration> {
        let object = self.objects.get(path).filter(|object| object.is_isolated)?;
        Some(now - object.isolated_start_time.unwrap_or(now).max(object.silence_start))
    }

    /// Returns the path of an object that has been silent for over `duration`, while the site answers for other ones.
    pub fn find_silent_path(&self, duration: Duration, now: Instant) -> Option<&String> {
        self.objects.keys().find(|path| self.get_isolated_silence(path, now) > Some(duration))
    }

    /// Returns whether `path` has few unanswered requests, or none of the read with `progress` among them.
    /// No object gets a hedge while silent requests hold half of the permits.
    pub fn allows_hedge(&self, path: &str, progress: &Progress, permit_count: usize) -> bool {
        if self.has_many_silent_requests(permit_count) {
            return false;
        }
        self.objects.get(path).is_none_or(|object| {
            object.requests.len() < compute_stall_limit(permit_count)
                || !object.requests.iter().any(|request| Arc::ptr_eq(&request.arrival_time, &progress.read))
        })
    }

    /// Returns whether a read of `path` may start now.
    ///
    /// An object without a response leaves the last quarter of the permits. Once it is overdue, its
    /// attempts are paced so that they hold as many permits as remain to the others, and never the last one.
    pub fn allows_read(&self, path: &str, is_site_overdue: bool, input: PacingInput) -> bool {
        let PacingInput { allowance, withholding_time, now, .. } = input;
        let permit_count = allowance.permit_count as usize;
        let Some(object) = self.objects.get(path) else { return true };
        // The next turn of a silent site belongs to the probe.
        let awaits_probe = object.overdue_since.is_some()
            && !object.is_isolated
            && is_site_overdue
            && self.needs_absent_probe(permit_count);
        if object.requests.len() < if awaits_probe { MIN_SUSPECT_COUNT } else { compute_stall_limit(permit_count) } {
            return true;
        }
        let Some(overdue_since) = object.overdue_since else {
            return !object.has_other_response
                || object.requests.len() + compute_reserve_count(allowance) < permit_count;
        };
        if !object.is_isolated {
            let timeout = if awaits_probe { INACTIVITY_TIMEOUT } else { ISOLATION_TIMEOUT };
            return object.is_retry_due || now > overdue_since + timeout;
        }
        let remaining_count = permit_count.saturating_sub(self.count_held_permits()) as u32;
        let interval = ((INACTIVITY_TIMEOUT + withholding_time) / remaining_count.max(1)).max(MIN_ATTEMPT_INTERVAL);
        object.is_retry_due || (remaining_count > 1 && now >= object.latest_start_time + interval)
    }

    /// Returns whether `paths` are at most [`MAX_ISOLATED_OBJECT_COUNT`] objects, which [`Self::allows_read`] paces.
    pub fn paces_objects<'a>(&self, paths: impl Iterator<Item = &'a String>, permit_count: usize) -> bool {
        let is_paced = |object: &UnansweredObject| {
            object.is_isolated && object.requests.len() >= compute_stall_limit(permit_count)
        };
        paths
            .enumerate()
            .all(|(index, path)| index < MAX_ISOLATED_OBJECT_COUNT && self.objects.get(path).is_some_and(is_paced))
    }

    /// Returns `last_path`, or the empty path if an absent one can show that only the overdue objects hang.
    pub fn select_probe_path<'a>(&self, last_path: &'a str, permit_count: usize) -> &'a str {
        if self.is_overdue(last_path) && self.needs_absent_probe(permit_count) { ABSENT_PATH_KEY } else { last_path }
    }

    fn needs_absent_probe(&self, permit_count: usize) -> bool {
        let is_isolable = self.list_overdue_objects().count() <= MAX_ISOLATED_OBJECT_COUNT
            || 2 * self.count_held_permits() < permit_count;
        is_isolable && !self.is_overdue(ABSENT_PATH_KEY)
    }

    fn is_overdue(&self, path: &str) -> bool {
        self.objects.get(path).is_some_and(|object| object.overdue_since.is_some())
    }

    fn list_overdue_objects(&self) -> impl Iterator<Item = &UnansweredObject> {
        self.objects.values().filter(|object| object.overdue_since.is_some())
    }

    /// Returns whether too many objects are unanswered to be paced alone, and silent requests hold half of the permits.
    pub fn is_site_hung(&self, permit_count: usize) -> bool {
        self.objects.keys().filter(|path| *path != ABSENT_PATH_KEY).nth(MAX_ISOLATED_OBJECT_COUNT).is_some()
            && self.has_many_silent_requests(permit_count)
    }

    /// Returns whether requests for overdue objects that started after `data_arrival_time` hold half of the permits.
    fn has_many_silent_requests(&self, permit_count: usize) -> bool {
        let requests = self.list_overdue_objects().flat_map(|object| &object.requests);
        requests.filter(|request| Some(request.start_time) > self.data_arrival_time).count()
            >= permit_count.div_ceil(2).max(MIN_SUSPECT_COUNT)
    }

    fn count_held_permits(&self) -> usize {
        self.list_overdue_objects().map(|object| object.requests.len()).sum()
    }
}
