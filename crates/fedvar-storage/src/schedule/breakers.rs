//! The circuit breakers of one site and of its objects, and the schedule of their probes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::RequestStart;
use super::breaker::{ACTIVITY_PERIOD, Breaker, Decision, Limits, MIN_SUSPECT_COUNT, OPENING_DELAY, RequestFailure};
use crate::connection::ArrivalTime;
use crate::{Allowance, ReadError};

/// The probes of objects leave one permit in this many to the other objects.
const KEPT_SHARE_DIVISOR: usize = 8;
/// The least time between two probes of one reader, and between the turns of two readers.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A longer gap between two calls of [`Breakers::advance_time`] is a pause of this process.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A failing object, which may have been deleted, or the latency of a slow one is then forgotten.
const OBJECT_RETENTION: Duration = Duration::from_secs(600);
const MIN_RETAINED_LATENCY: Duration = Duration::from_secs(1);
/// A shorter `Retry-After` delays only its own read.
pub(crate) const MAX_READ_RETRY_AFTER: Duration = Duration::from_secs(2);
/// A read waits this long for a withheld permit or a probe's turn, rather than fail.
pub(super) const MAX_WITHHOLDING_WAIT: Duration = Duration::from_secs(2);

/// Bounds the reads that wait for a key that is suspect, but does not open.
const MAX_DEFERRAL: Duration = Duration::from_secs(15);

/// The state of the reader.
#[derive(Clone, Copy)]
pub(super) struct ReaderState {
    pub allowance: Allowance,
    pub withheld_count: usize,
    pub withholding_time: Duration,
    pub overdue_time: Duration,
    pub now: Instant,
}

impl ReaderState {
    fn get_permit_count(&self) -> usize {
        self.allowance.permit_count as usize
    }
}

#[derive(Default)]
struct ObjectBreaker {
    breaker: Breaker,
    /// When it was first seen to be overdue, or to have lost a request.
    fault_time: Option<Instant>,
    /// The site has returned data since `fault_time`, so the object's requests no longer count against the site.
    is_isolated: bool,
}

/// The objects that have left the site's current requests without data.
#[derive(Default, PartialEq, Eq)]
enum SilentObjects {
    #[default]
    None,
    One(Arc<str>),
    Several,
}

/// The times at which this reader may lose a permit to a probe.
#[derive(Clone, Copy)]
struct Turns {
    /// The start of the fault, or else the latest turn.
    origin: Instant,
    has_probed: bool,
    /// The permits that the fault had taken before the first turn.
    lost_count: usize,
}

pub(super) struct Breakers {
    site: Breaker,
    silent_objects: SilentObjects,
    /// By path. An object has an entry while it is read, fails or is slow.
    objects: BTreeMap<Arc<str>, ObjectBreaker>,
    /// The last two objects that returned data, the latest first.
    readable_paths: [Option<Arc<str>>; 2],
    /// The object of the latest read.
    pub requested_path: Option<Arc<str>>,
    /// The end of the site's `Retry-After`, and when it was received.
    retry_times: Option<(Instant, Instant)>,
    /// Present while a key is suspect.
    turns: Option<Turns>,
    /// Another object has been probed in the site's current silence.
    has_control_probe: bool,
    /// The requests in flight for overdue objects.
    overdue_count: usize,
    /// Many objects lose permits although the site returns data.
    is_depleted: bool,
    tick_time: Instant,
}

impl Breakers {
    pub fn new() -> Self {
        Self {
            site: Breaker::default(),
            silent_objects: SilentObjects::None,
            objects: BTreeMap::new(),
            readable_paths: [None, None],
            requested_path: None,
            retry_times: None,
            turns: None,
            has_control_probe: false,
            overdue_count: 0,
            is_depleted: false,
            tick_time: Instant::now(),
        }
    }

    /// After a pause of this process, no time has passed until [`Self::advance_time`] has accounted for it.
    fn get_time(&self, state: ReaderState) -> Instant {
        state.now.min(self.tick_time + MAX_TICK_INTERVAL)
    }

    fn build_limits(&self, breaker: &Breaker, state: ReaderState) -> Limits {
        let (permit_count, now) = (state.get_permit_count(), self.get_time(state));
        let count = breaker.compute_max_request_count(permit_count, false, now);
        // No other reader could repeat a sole reader's lost request.
        let min_count = if state.allowance.reader_count <= 1 && breaker.has_lost_request() { 2 } else { 1 };
        Limits {
            max_request_count: count.max(min_count),
            overdue_time: state.overdue_time,
            latency: breaker.get_latency().max(self.site.get_latency()),
            now,
        }
    }

    fn build_site_limits(&self, state: ReaderState) -> Limits {
        let limits = self.build_limits(&self.site, state);
        Limits { max_request_count: if self.is_depleted { 1 } else { limits.max_request_count }, ..limits }
    }

    fn build_object_limits(&self, object: &ObjectBreaker, state: ReaderState) -> Limits {
        let limits = self.build_limits(&object.breaker, state);
        let lacks_permits = object.is_isolated && !self.has_spare_permit(state);
        Limits { max_request_count: if lacks_permits { 1 } else { limits.max_request_count }, ..limits }
    }

    fn count_unusable_permits(&self, state: ReaderState) -> usize {
        state.withheld_count + self.overdue_count
    }

    fn count_usable_permits(&self, state: ReaderState) -> usize {
        state.get_permit_count().saturating_sub(self.count_unusable_permits(state))
    }

    /// Returns whether overdue objects hold half of the permits.
    fn is_half_hung(&self, state: ReaderState) -> bool {
        self.overdue_count >= state.get_permit_count().div_ceil(2).max(MIN_SUSPECT_COUNT)
    }

    /// Returns whether the permits suffice for another request for an object that fails, and for the other objects.
    fn has_spare_permit(&self, state: ReaderState) -> bool {
        self.count_usable_permits(state) > state.get_permit_count().div_ceil(KEPT_SHARE_DIVISOR)
    }

    pub fn record_start(&mut self, path: &Arc<str>, number: u64, body_time: &Arc<ArrivalTime>, state: ReaderState) {
        let unusable_count = self.count_unusable_permits(state);
        let is_site_suspect = self.site.is_silent() && self.site.is_suspect(self.build_site_limits(state));
        let object = self.objects.entry(path.clone()).or_default();
        object.breaker.record_start(number, body_time, unusable_count, state.now);
        self.overdue_count += usize::from(object.is_isolated);
        if !object.is_isolated || is_site_suspect {
            self.add_silent_object(path);
            self.site.record_start(number, body_time, unusable_count, state.now);
        }
    }

    fn add_silent_object(&mut self, path: &Arc<str>) {
        self.silent_objects = match &self.silent_objects {
            _ if !self.site.is_silent() => SilentObjects::One(path.clone()),
            SilentObjects::One(silent_path) if silent_path == path => return,
            _ => SilentObjects::Several,
        };
    }

    /// `is_readable` is false for a response that shows that the object does not exist.
    pub fn record_data(&mut self, path: &Arc<str>, start: RequestStart, is_readable: bool, state: ReaderState) {
        let (now, latency) = (state.now, state.now - start.time);
        let has_site_recovered =
            self.silent_objects == SilentObjects::Several && self.site.is_suspect(self.build_site_limits(state));
        let can_retry = has_site_recovered && self.can_retry_object(state);
        let object = self.objects.entry(path.clone()).or_default();
        let has_object_recovered = object.is_isolated || (has_site_recovered && object.fault_time.is_some());
        (object.fault_time, object.is_isolated) = (None, false);
        object.breaker.record_data(latency, now);
        // If an object without a failure has ended the site's silence, one retry shows whether the others still fail.
        let retry_count = if has_object_recovered { usize::MAX } else { can_retry.into() };
        let silent_objects = self.objects.values_mut().filter(|object| object.breaker.is_silent());
        let retried_objects = silent_objects.filter(|object| has_object_recovered || !object.is_isolated);
        retried_objects.take(retry_count).for_each(|object| object.breaker.is_retry_due = true);
        if has_site_recovered {
            self.objects.values_mut().for_each(|object| object.is_isolated |= object.fault_time.is_some());
        }
        self.site.record_data(latency, now);
        (self.silent_objects, self.has_control_probe) = (SilentObjects::None, false);
        self.retry_times.take_if(|(_, receipt_time)| start.time > *receipt_time);
        if is_readable && self.readable_paths[0].as_ref() != Some(path) {
            self.readable_paths = [Some(path.clone()), self.readable_paths[0].take()];
        }
    }

    /// The last permit is risked only after a long fault of several objects, which was probably the site's.
    fn can_retry_object(&self, state: ReaderState) -> bool {
        let failing_objects = self.objects.values().filter(|object| object.fault_time.is_some() && !object.is_isolated);
        let was_site_fault = self.site.get_silence(state.now) > OPENING_DELAY && failing_objects.count() > 1;
        !self.is_depleted && (was_site_fault || (self.count_usable_permits(state) > 1 && !self.is_half_hung(state)))
    }

    /// The request's permit is withheld until `release_time`, or is free.
    pub fn record_failure(
        &mut self,
        path: &Arc<str>,
        start: RequestStart,
        failure: RequestFailure,
        release_time: Option<Instant>,
        state: ReaderState,
    ) {
        let (request, now) = ((start.number, start.time), state.now);
        if let Some(delay) = failure.retry_after.filter(|&delay| delay > MAX_READ_RETRY_AFTER) {
            self.retry_times = Some((now + delay, now));
        }
        let unusable_count = self.count_unusable_permits(state);
        let object = self.objects.entry(path.clone()).or_default();
        object.breaker.record_failure(request, failure.clone(), release_time, unusable_count, now);
        if !object.is_isolated || self.site.has_request(start.number) {
            self.add_silent_object(path);
            self.site.record_failure(request, failure, release_time, unusable_count, now);
        }
    }

    /// Records that the site refuses connections, which a reader can find out without a request.
    pub fn record_refusal(&mut self, cause: String) {
        if self.site.is_silent() {
            self.site.failure = Some(RequestFailure { is_refusal: true, ..RequestFailure::new(&cause) });
        }
    }

    pub fn cancel_request(&mut self, path: &str, number: u64) {
        self.site.cancel_request(number);
        if let Some(object) = self.objects.get_mut(path) {
            object.breaker.cancel_request(number);
        }
    }

    /// Call it when a dataset is replaced or deleted, so that its objects are no longer probed.
    pub fn clear_objects(&mut self) {
        (self.readable_paths, self.requested_path) = ([None, None], None);
        self.objects.retain(|_, object| !object.is_isolated);
    }

    pub fn advance_time(&mut self, state: ReaderState) {
        let now = state.now;
        let pause = (now - std::mem::replace(&mut self.tick_time, now)).saturating_sub(MAX_TICK_INTERVAL);
        self.site.advance_time(pause, now);
        self.retry_times.take_if(|(end_time, _)| now >= *end_time);
        let site_limits = self.build_site_limits(state);
        let (mut overdue_count, mut isolated_count) = (0, 0);
        let mut fault_duration = self.site.is_suspect(site_limits).then(|| self.site.get_silence(now));
        let mut objects = std::mem::take(&mut self.objects);
        objects.retain(|_, object| {
            object.breaker.advance_time(pause, now);
            if !object.breaker.is_silent() {
                (object.fault_time, object.is_isolated) = (None, false);
                let is_slow = object.breaker.get_max_latency() >= MIN_RETAINED_LATENCY;
                let retention = if is_slow { OBJECT_RETENTION } else { ACTIVITY_PERIOD };
                return object.breaker.data_time.is_some_and(|time| now < time + retention);
            }
            let limits = self.build_object_limits(object, state);
            let is_overdue = object.breaker.is_overdue(limits);
            if is_overdue || object.breaker.has_lost_request() {
                object.is_isolated |= self.site.data_time > Some(*object.fault_time.get_or_insert(now));
            }
            if object.breaker.is_suspect(limits) {
                fault_duration = fault_duration.max(Some(object.breaker.get_silence(now)));
            }
            overdue_count += if is_overdue { object.breaker.count_open_requests() } else { 0 };
            isolated_count += usize::from(object.is_isolated && !object.breaker.is_retry_due);
            !object.is_isolated || object.breaker.get_silence(now) < OBJECT_RETENTION
        });
        (self.objects, self.overdue_count) = (objects, overdue_count);
        self.is_depleted = match isolated_count {
            MIN_SUSPECT_COUNT.. => 2 * self.count_usable_permits(state) <= state.get_permit_count(),
            2 => 3 * overdue_count >= 2 * state.get_permit_count(),
            _ => false,
        };
        // All readers see the start of a fault at about the same time, so their turns interleave.
        let lost_count = self.count_unusable_permits(state);
        self.turns = fault_duration.map(|duration| match self.turns {
            Some(turns) if turns.has_probed => turns,
            _ => Turns { origin: now - duration, has_probed: false, lost_count },
        });
    }

    /// Returns the breakers that decide for a read of `path`, with their limits.
    fn list_breakers(&self, path: &str, state: ReaderState) -> impl Iterator<Item = (&Breaker, Limits)> {
        // One object's silence is no evidence against another.
        let is_other_object = matches!(&self.silent_objects, SilentObjects::One(silent_path) if **silent_path != *path);
        let is_exempt = is_other_object && !self.is_depleted && !self.site.is_refused(state.now);
        let site = (self.site.is_silent() && !is_exempt).then(|| (&self.site, self.build_site_limits(state)));
        let object = self.objects.get(path).filter(|object| object.breaker.is_silent());
        site.into_iter().chain(object.map(|object| (&object.breaker, self.build_object_limits(object, state))))
    }

    /// Decides for a read of `path` that began at `read_time`.
    pub fn decide_read(&self, path: &str, read_time: Instant, state: ReaderState) -> Decision {
        if let Some((end_time, _)) = self.retry_times {
            return if end_time > state.now + OPENING_DELAY { Decision::Reject } else { Decision::Defer };
        }
        let decisions = self.list_breakers(path, state).map(|(breaker, limits)| breaker.decide_read(read_time, limits));
        decisions.max().unwrap_or(Decision::Start)
    }

    pub fn allows_hedge(&self, path: &str, state: ReaderState) -> bool {
        let is_below_limit = |(breaker, limits): (&Breaker, Limits)| {
            breaker.count_held_permits() < breaker.compute_max_request_count(state.get_permit_count(), true, limits.now)
        };
        // Hedges also show a hang sooner, which is worth a third of the remaining permits.
        let lacks_permits = self.is_half_hung(state) && self.count_usable_permits(state) < 3 * MIN_SUSPECT_COUNT;
        !lacks_permits && !self.is_failing_object(path, state) && self.list_breakers(path, state).all(is_below_limit)
    }

    /// Returns whether a request for `path` would probably lose its permit.
    pub fn is_failing_object(&self, path: &str, state: ReaderState) -> bool {
        self.decide_read(path, state.now, state) != Decision::Start
            || self.list_breakers(path, state).any(|(breaker, limits)| breaker.is_suspect(limits))
            || self.objects.get(path).is_some_and(|object| object.breaker.has_lost_request())
    }

    /// Returns for how long the site, or the object at `path`, has returned no data, if that has made it suspect.
    pub fn find_suspect_silence(&self, path: &str, state: ReaderState) -> Option<Duration> {
        let suspect_breakers = self.list_breakers(path, state).filter(|(breaker, limits)| breaker.is_suspect(*limits));
        suspect_breakers.map(|(breaker, limits)| breaker.get_silence(limits.now)).max()
    }

    /// Returns the error of a read of `path` that began at `read_time`, or `None` if it can start or wait.
    pub fn find_read_error(&self, path: &str, read_time: Instant, state: ReaderState) -> Option<ReadError> {
        let now = self.get_time(state);
        let mut breakers = self.list_breakers(path, state);
        match self.decide_read(path, read_time, state) {
            Decision::Start | Decision::Queue => None,
            Decision::Defer if now > read_time + MAX_DEFERRAL => Some(ReadError::PermitsWithheld),
            Decision::Defer => {
                let needs_turn = |(breaker, limits): &(&Breaker, Limits)| {
                    breaker.is_suspect(*limits)
                        && breaker.count_open_requests() == 0
                        && breaker.get_trial_time(now).is_none()
                };
                let (breaker, _) = breakers.find(needs_turn)?;
                let turn_time = self.get_turn_time(breaker, state);
                turn_time.is_some_and(|time| time > now + MAX_WITHHOLDING_WAIT).then_some(ReadError::PermitsWithheld)
            }
            Decision::Reject => {
                let breaker = breakers.find(|(breaker, limits)| breaker.is_open(*limits)).map(|(breaker, _)| breaker);
                let breaker = breaker.unwrap_or(&self.site);
                let silence = breaker.get_silence(now);
                let cause = match &breaker.failure {
                    Some(failure) if breaker.is_refused(now) => {
                        return Some(ReadError::SiteUnavailable(failure.cause.clone()));
                    }
                    Some(failure) => failure.cause.clone(),
                    None => "no response".into(),
                };
                Some(ReadError::CircuitOpen { silence, cause })
            }
        }
    }

    /// Returns the time of this reader's next probe that can lose its permit.
    ///
    /// The probes take the permits that the fault has left, and at most half of all, until the first ones return.
    fn get_turn_time(&self, breaker: &Breaker, state: ReaderState) -> Option<Instant> {
        let Turns { origin, has_probed, lost_count } = self.turns?;
        let (permit_count, reader_count) = (state.get_permit_count(), state.allowance.reader_count.max(1));
        let kept_count = usize::from(breaker.has_prompt_loss());
        let spare_count = permit_count.saturating_sub(lost_count + kept_count).max(1);
        let probe_count = spare_count.min(permit_count / 2) as u32;
        let turn_duration = breaker.estimate_loss_duration(state.withholding_time) / (probe_count * reader_count + 1);
        let turn_count = if has_probed { reader_count } else { state.allowance.reader_index + 1 };
        Some(origin + turn_duration.max(MIN_PROBE_INTERVAL) * turn_count)
    }

    /// Returns the registered object that has not been tried for longest. One without a failure comes first.
    pub fn select_site_probe_path(&self) -> Option<Arc<str>> {
        let failing_paths = self.objects.iter().filter(|(_, object)| object.breaker.is_silent()).map(|(path, _)| path);
        let paths = self.readable_paths.iter().chain([&self.requested_path]).flatten().chain(failing_paths);
        let get_start_time = |path: &&Arc<str>| {
            let object = self.objects.get(*path).filter(|object| object.breaker.is_silent())?;
            Some(object.breaker.latest_request?.start_time)
        };
        paths.filter(|path| !path.is_empty()).min_by_key(get_start_time).cloned()
    }

    /// Returns the object to probe now, if any, and uses up the probe's turn.
    pub fn take_probe(&mut self, state: ReaderState) -> Option<Arc<str>> {
        if self.retry_times.is_some() || self.count_usable_permits(state) == 0 {
            return None;
        }
        let (now, site_limits) = (state.now, self.build_site_limits(state));
        let (path, breaker, limits) = if self.site.is_overdue(site_limits) || self.site.is_suspect(site_limits) {
            let path = self.select_site_probe_path()?;
            let is_control = self.objects.get(&path).is_none_or(|object| !object.breaker.is_silent());
            let can_spare_permit = self.count_usable_permits(state) > 1;
            if is_control
                && can_spare_permit
                && !self.is_depleted
                && !std::mem::replace(&mut self.has_control_probe, true)
            {
                return Some(path);
            }
            // One object's errors are no reason to risk the last permit, which another object may need.
            let has_errors = self.site.has_prompt_loss();
            if has_errors && !is_control && !can_spare_permit && matches!(self.silent_objects, SilentObjects::One(_)) {
                return None;
            }
            (path, &self.site, site_limits)
        } else {
            let objects = self.objects.iter().filter(|(path, object)| object.fault_time.is_some() && !path.is_empty());
            let get_order = |(_, object): &(_, &ObjectBreaker)| {
                (!object.breaker.is_retry_due, object.breaker.latest_request.map(|latest| latest.start_time))
            };
            let (path, object) = objects.min_by_key(get_order)?;
            if !object.breaker.is_retry_due && !self.has_spare_permit(state) {
                return None;
            }
            (path.clone(), &object.breaker, self.build_object_limits(object, state))
        };
        let is_due = breaker.latest_request.is_none_or(|latest| now >= latest.start_time + MIN_PROBE_INTERVAL);
        if breaker.is_retry_due || breaker.decide_read(now, limits) == Decision::Start {
            return (is_due || breaker.is_retry_due).then_some(path);
        }
        let turn_time = self.get_turn_time(breaker, state).filter(|&time| time <= now)?;
        // A late timer does not shift the later turns.
        let origin = if now < turn_time + MIN_PROBE_INTERVAL { turn_time } else { now };
        self.turns = self.turns.map(|turns| Turns { origin, has_probed: true, ..turns });
        Some(path)
    }

    /// Returns the permits with which the probes of a suspect key would be as frequent as is useful.
    pub fn count_probe_permits(&self, state: ReaderState) -> usize {
        let needs_turns = self.turns.is_some() && self.count_unusable_permits(state) > 0;
        let interval = MIN_PROBE_INTERVAL * state.allowance.reader_count.max(1);
        let duration = self.site.estimate_loss_duration(state.withholding_time);
        if needs_turns { duration.div_duration_f64(interval) as usize } else { 0 }
    }

    /// Returns for how long the site has returned no data for any request.
    pub fn get_site_silence(&self, state: ReaderState) -> Duration {
        self.site.get_silence(self.get_time(state))
    }

    pub fn get_latest_start_time(&self) -> Option<Instant> {
        self.site.latest_request.map(|latest| latest.start_time)
    }

    pub fn is_site_failing(&self, state: ReaderState) -> bool {
        let limits = self.build_site_limits(state);
        self.retry_times.is_some() || self.site.is_overdue(limits) || self.site.is_suspect(limits)
    }

    pub fn is_site_open(&self, state: ReaderState) -> bool {
        self.retry_times.is_some() || self.site.is_open(self.build_site_limits(state))
    }

    /// Returns whether the site, or else the object at `path`, has an error under which stale data may answer.
    pub fn is_in_outage(&self, path: Option<&str>, state: ReaderState) -> bool {
        let object = path.and_then(|path| self.objects.get(path));
        self.retry_times.is_some()
            || self.site.is_in_outage(self.build_site_limits(state))
            || object.is_some_and(|object| object.breaker.is_in_outage(self.build_object_limits(object, state)))
    }

    pub fn get_data_time(&self) -> Option<Instant> {
        self.site.data_time
    }

    pub fn has_open_request(&self) -> bool {
        self.site.count_open_requests() > 0
    }

    /// Describes the site's breaker if it is open, or else that of an object.
    pub fn describe_open_breaker(&self, state: ReaderState) -> Option<String> {
        let describe = |subject: &str, breaker: &Breaker| {
            let cause = breaker.failure.as_ref().map_or("no response", |failure| &failure.cause);
            format!("{subject} has returned no data for {} s: {cause}", breaker.get_silence(state.now).as_secs())
        };
        if self.is_site_open(state) {
            return Some(describe("the site", &self.site));
        }
        let is_open = |object: &ObjectBreaker| object.breaker.is_open(self.build_object_limits(object, state));
        let (path, object) = self.objects.iter().find(|(_, object)| object.is_isolated && is_open(object))?;
        Some(describe(&format!("file {path:?}"), &object.breaker))
    }
}
