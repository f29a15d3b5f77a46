//! The order in which one worker's reads of one site get their permits.

mod breaker;
mod breakers;
mod demand;
mod handshakes;
mod health;
mod idle;
mod latency;
mod quota;
mod slowness;
mod throughput;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::fair_queue::FairQueue;
use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::task::{UserKey, WorkClass};
use fedvar_protocol::tuning::StorageTuning;
use tokio::sync::oneshot;
use tokio::time::Instant;

use self::breaker::Decision;
pub(crate) use self::breaker::RequestFailure;
pub(crate) use self::breakers::MAX_READ_RETRY_AFTER;
use self::breakers::{Breakers, MAX_WITHHOLDING_WAIT, ReaderState};
use self::demand::Demand;
use self::handshakes::Handshakes;
use self::health::SiteHealth;
use self::idle::IdleConnections;
pub(crate) use self::idle::SETTLING_TIME;
pub(crate) use self::latency::LatencyWindow;
use self::quota::ByteQuota;
use self::window::BulkWindow;
use crate::connection::{ArrivalTime, Connection};
use crate::permits::Admission;
use crate::probe::ABSENT_PATH;
use crate::{Allowance, PermitUsage, ReadContext, ReadError, SiteContact};

const CLASSES: [WorkClass; 3] = [WorkClass::Interactive, WorkClass::Batch, WorkClass::Scan];

/// By class, the reads that a user starts in one turn. The parts of a gene's read then wait for one rotation.
const TURN_LENGTHS: [usize; 3] = [4, 1, 1];

/// Added to `max_read_duration_s` for a request that is still in the network.
const WITHHOLDING_MARGIN: Duration = Duration::from_millis(500);

/// An interactive read of a slow site fails at once if it would wait longer for a permit.
const MAX_SLOW_SITE_WAIT: Duration = Duration::from_millis(1500);

/// A longer `Retry-After` is probably a mistake.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// A site with `stale_if_error_s` must be able to end the use of its stale data.
const MAX_STALE_RETRY_AFTER: Duration = Duration::from_secs(12);

/// Contact is lost after this time without a response, which then counts for [`LOST_CONTACT_LIFETIME`].
const LOST_CONTACT_SILENCE: Duration = Duration::from_secs(3);
const LOST_CONTACT_LIFETIME: Duration = Duration::from_secs(30);
/// The interval of the probes that a candidate sends, and that clear a reported error.
const STATUS_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A class that has waited this long without a turn gets the next permit.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(250);

/// A distant site that was read this recently has a connection for each permit, up to [`MAX_SPARE_CONNECTION_COUNT`].
const SPARE_CONNECTION_PERIOD: Duration = Duration::from_secs(300);
const MAX_SPARE_CONNECTION_COUNT: usize = 48;
/// A site that closes idle connections sooner would get too many handshakes.
const MIN_SPARE_CONNECTION_LIFETIME: Duration = Duration::from_secs(10);

const MAX_CLASS_QUEUE_LENGTH: usize = 32_768;
const MAX_USER_QUEUE_LENGTH: usize = 8_192;

/// What the circuit breakers know of a request.
#[derive(Clone)]
pub(crate) struct ObjectRequest {
    /// It is empty for a listing.
    pub path: Arc<str>,
    pub body_time: Arc<ArrivalTime>,
    /// The start of its read, or `None` for a probe, which no breaker delays.
    pub read_time: Option<Instant>,
}

pub(crate) struct Waiter {
    pub class: WorkClass,
    pub user: UserKey,
    pub size: u64,
    /// `None` for a request that the breakers ignore.
    pub request: Option<ObjectRequest>,
    /// Gets `Ok(None)` if the read must wait outside the queue.
    pub sender: oneshot::Sender<Result<Option<Admission>, ReadError>>,
}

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

/// What becomes of a request's permit.
pub(crate) enum Outcome {
    NotSent,
    /// The permit only opened a spare connection.
    NoRequest,
    /// The site may still be working on it.
    Outstanding,
    /// The site sent its whole response. The connection is present if it is still open.
    Finished(Option<Connection>),
}

/// What a request has shown about its object.
#[derive(Default)]
pub(crate) enum Observation {
    #[default]
    Nothing,
    Data,
    /// The site has answered that the object or the range does not exist.
    Absence,
    ErrorResponse(RequestFailure),
    NoResponse(RequestFailure),
}

/// A permit that is unusable until `release_time`.
pub(crate) struct Withholding {
    request_number: u64,
    release_time: Instant,
    /// 0 if only the permit's connection has closed.
    max_read_duration_ms: u64,
}

struct ClassQueue {
    waiters: FairQueue<Waiter>,
    /// The later of the last turn and the time at which the queue became non-empty.
    waiting_since: Option<Instant>,
}

pub(crate) struct Schedule {
    tuning: StorageTuning,
    pub site: Arc<Site>,
    pub permit_count: usize,
    pub active_count: usize,
    /// The active requests whose read has ended without them.
    pub abandoned_count: usize,
    pub withholdings: Vec<Withholding>,
    /// The number of active requests under each `max_read_duration_ms`.
    active_counts_by_duration: BTreeMap<u64, usize>,
    request_count: u64,
    breakers: Breakers,
    probe_time: Option<Instant>,
    /// When a task last found an outage. The status is `stale` from then until the next data.
    outage_time: Option<Instant>,
    pub idle_connections: IdleConnections,
    pub handshakes: Handshakes,
    pub window: BulkWindow,
    pub quota: ByteQuota,
    queues: [ClassQueue; 3],
    allowance: Allowance,
    demand: Demand,
    pub health: SiteHealth,
}

impl Schedule {
    pub fn new(site: Arc<Site>, tuning: StorageTuning) -> Self {
        Self {
            tuning,
            site,
            permit_count: 0,
            active_count: 0,
            abandoned_count: 0,
            withholdings: Vec::new(),
            active_counts_by_duration: BTreeMap::new(),
            request_count: 0,
            breakers: Breakers::new(),
            probe_time: None,
            outage_time: None,
            idle_connections: IdleConnections::default(),
            handshakes: Handshakes::default(),
            window: BulkWindow::default(),
            quota: ByteQuota::new(),
            queues: TURN_LENGTHS
                .map(|length| ClassQueue { waiters: FairQueue::with_turn_length(length), waiting_since: None }),
            allowance: Allowance::default(),
            demand: Demand::new(),
            health: SiteHealth::default(),
        }
    }

    pub fn configure(&mut self, site: Arc<Site>, allowance: Allowance) {
        self.quota.configure(&site, allowance);
        self.health.set_candidacy(allowance.is_candidate);
        (self.site, self.allowance, self.permit_count) = (site, allowance, allowance.permit_count as usize);
        self.expire_entries(Instant::now());
    }

    pub fn is_reader(&self) -> bool {
        self.permit_count > 0 && !self.allowance.is_candidate
    }

    pub fn count_queued_reads(&self) -> usize {
        self.queues.iter().map(|queue| queue.waiters.len()).sum()
    }

    /// A waiting bulk read needs a permit only if its window is open. The byte rate is a share of the permits.
    pub fn update_demand(&mut self, now: Instant) {
        let is_limited = |queue: &ClassQueue| {
            queue.waiters.peek().is_some_and(|waiter| {
                (!self.uses_window(waiter.class) || self.window.is_open(waiter.class))
                    && (self.count_free_permits() <= self.count_reserved_permits(waiter.class)
                        || self.site.max_bytes_per_second.is_some())
            })
        };
        let needed_count = match self.queues.iter().any(is_limited) {
            true => self.permit_count.max(self.count_busy_permits() + self.queues[0].waiters.len()),
            false => self.count_busy_permits(),
        };
        self.demand.record_need(needed_count.max(self.breakers.count_probe_permits(self.get_state(now))), now);
    }

    pub fn get_peak_demand(&self) -> u32 {
        self.demand.get_peak()
    }

    /// Returns false while no request, read or surplus connection waits for a timer.
    pub fn needs_timer(&self) -> bool {
        self.count_busy_permits() > 0
            || self.idle_connections.len() > self.permit_count
            || self.idle_connections.has_expiring_connection()
            || self.queues.iter().any(|queue| !queue.waiters.is_empty())
    }

    pub fn get_usage(&self) -> PermitUsage {
        let next_sizes = self.queues.iter().filter_map(|queue| Some(queue.waiters.peek()?.size));
        let active_durations = self.active_counts_by_duration.iter().filter(|(_, count)| **count > 0);
        let withheld_durations = self.withholdings.iter().map(|withholding| withholding.max_read_duration_ms);
        let (other_durations, now) = (withheld_durations.chain([self.site.max_read_duration_ms]), Instant::now());
        PermitUsage {
            max_read_duration_ms: active_durations.map(|(&duration_ms, _)| duration_ms).chain(other_durations).max(),
            occupied_count: (self.count_busy_permits() + self.idle_connections.len()) as u32,
            in_flight_count: self.active_counts_by_duration.values().map(|&count| count as u32).sum(),
            demand: self.demand.get_peak(),
            is_idle: self.demand.is_idle(now),
            contact: self.get_contact(now),
            denial_age: self.health.own_denial_time.map(|time| now - time),
            silence_ms: u32::try_from(self.get_unresponsive_duration(now).as_millis()).unwrap_or(u32::MAX),
            byte_count: self.quota.byte_count,
            blocked_byte_count: next_sizes.filter(|&size| !self.quota.is_within_daily_allowance(size)).sum(),
        }
    }

    /// Returns for how long the site has sent no response of any status, while one was overdue.
    pub fn get_unresponsive_duration(&self, now: Instant) -> Duration {
        let state = self.get_state(now);
        let is_unresponsive = self.health.is_unresponsive || self.breakers.has_open_request();
        if !is_unresponsive || !self.breakers.is_site_failing(state) {
            return Duration::ZERO;
        }
        self.breakers.get_site_silence(state).min(self.health.response_time.map_or(Duration::MAX, |time| now - time))
    }

    fn get_contact(&self, now: Instant) -> SiteContact {
        let is_recent = self.count_busy_permits() > 0
            || self.breakers.get_latest_start_time().is_some_and(|time| now < time + LOST_CONTACT_LIFETIME);
        if is_recent && self.get_unresponsive_duration(now) >= LOST_CONTACT_SILENCE {
            SiteContact::Lost
        } else if self.health.is_confirmed_candidate() {
            SiteContact::Confirmed
        } else {
            SiteContact::Unknown
        }
    }

    pub fn get_condition(&self, now: Instant) -> SiteCondition {
        let state = self.get_state(now);
        let is_withheld = self.withholdings.len() >= self.permit_count && !self.has_imminent_release(now);
        let is_failing = self.breakers.is_site_failing(state) || self.health.has_repeated_failures() || is_withheld;
        SiteCondition {
            is_failing,
            is_backlogged: !is_failing && self.health.is_backlogged(now),
            is_advancing: !is_failing && self.health.is_advancing(now),
            may_have_link_queue: !is_failing && self.health.slowness.may_have_link_queue(now),
            is_open: self.breakers.is_site_open(state),
            is_slow: self.health.get_slow_latency().is_some(),
            is_in_outage: self.breakers.is_in_outage(None, state),
            denial_age: self.health.get_denial_time().map(|time| now - time),
        }
    }

    /// Records a read of `path` that has waited long for a permit or for its body, unless a fault explains that.
    pub fn record_delayed_read(&mut self, path: &str, class: WorkClass, body_wait: Duration, now: Instant) {
        if !self.is_failing_object(path, now) {
            self.health.record_delayed_read(class, body_wait, now);
        }
    }

    /// Returns whether `stale_if_error_s` covers data that the site confirmed `age` ago, and has not denied since.
    pub fn can_keep_stale_data(&self, age: Duration, now: Instant) -> bool {
        age < Duration::from_millis(self.site.stale_if_error_ms) && !self.health.has_denial_within(age, now)
    }

    pub fn is_in_outage(&mut self, path: &str, now: Instant) -> bool {
        let is_in_outage = self.breakers.is_in_outage(Some(path), self.get_state(now));
        self.outage_time = self.outage_time.max(is_in_outage.then_some(now));
        is_in_outage
    }

    /// Returns whether the site is down, and its latest data may still answer.
    pub fn is_stale(&self, now: Instant) -> bool {
        self.breakers.get_data_time().is_some_and(|time| self.can_keep_stale_data(now - time, now))
            && (self.outage_time > self.breakers.get_data_time()
                || self.breakers.is_in_outage(None, self.get_state(now)))
    }

    /// Returns what is wrong with the site, as far as this worker can tell.
    pub fn describe_problem(&self, now: Instant) -> Option<String> {
        (self.breakers.describe_open_breaker(self.get_state(now)))
            .or_else(|| self.health.last_error.clone())
            .or_else(|| self.health.describe_data_error(now))
    }

    pub fn clear_data_errors(&mut self) {
        self.health.clear_data_errors();
        self.breakers.clear_objects();
    }

    /// Returns the error of an interactive read that would wait too long for a permit of a slow site.
    ///
    /// Without the bulk window, the readers' own scans can make a site slow.
    fn find_slowness_error(&self, context: ReadContext) -> Option<ReadError> {
        let is_new_read = context.class == WorkClass::Interactive && !context.is_follow_up();
        let latency = self.health.get_slow_latency().filter(|_| is_new_read && self.tuning.bulk_window)?;
        let waiting_count = (self.queues[0].waiters.len() + 1).saturating_sub(self.count_free_permits());
        let usable_count = self.permit_count.saturating_sub(self.withholdings.len());
        // The first read in the queue gets the next permit.
        let is_late = waiting_count > 1 && latency * waiting_count as u32 > MAX_SLOW_SITE_WAIT * usable_count as u32;
        is_late.then_some(ReadError::SiteSlow { latency })
    }

    pub fn push_waiter(&mut self, context: ReadContext, waiter: Waiter, now: Instant) {
        if let Some(ObjectRequest { path, read_time: Some(read_time), .. }) = &waiter.request {
            if self.breakers.requested_path.as_ref() != Some(path) {
                self.breakers.requested_path = Some(path.clone());
            }
            if self.is_usable() && self.breakers.decide_read(path, *read_time, self.get_state(now)) >= Decision::Defer {
                return drop(waiter.sender.send(Ok(None)));
            }
            if let Some(error) = self.find_slowness_error(context) {
                return drop(waiter.sender.send(Err(error)));
            }
        }
        let queue = &mut self.queues[if self.tuning.priority { context.class as usize } else { 0 }];
        let user = context.user;
        if queue.waiters.len() >= MAX_CLASS_QUEUE_LENGTH
            || queue.waiters.count_user_items(user) >= MAX_USER_QUEUE_LENGTH
        {
            return drop(waiter.sender.send(Err(ReadError::QueueFull)));
        }
        if queue.waiters.is_empty() {
            queue.waiting_since = Some(now);
        }
        if context.is_follow_up() { queue.waiters.push_urgent(waiter) } else { queue.waiters.push(user, waiter) }
    }

    /// Removes and returns the next read that may start, and fails the reads that cannot be served.
    pub fn pop_waiter(&mut self, has_lease: bool, now: Instant) -> Option<Waiter> {
        self.queues.iter().find(|queue| !queue.waiters.is_empty())?;
        if let Err(error) = self.check_availability(has_lease, now) {
            let waiters = self.queues.iter_mut().flat_map(|queue| std::iter::from_fn(|| queue.waiters.pop()));
            waiters.for_each(|waiter| drop(waiter.sender.send(Err(error.clone()))));
            return None;
        }
        if !self.has_free_permit(0) {
            return None;
        }
        self.quota.refill_balance(now);
        let is_starving = |queue: &ClassQueue| {
            !queue.waiters.is_empty() && queue.waiting_since.is_some_and(|time| now > time + STARVATION_TIMEOUT)
        };
        let mut order = CLASSES.map(|class| (class, is_starving(&self.queues[class as usize])));
        order.sort_by_key(|&(class, is_starving)| {
            (!is_starving, self.queues[class as usize].waiting_since.filter(|_| is_starving))
        });
        for (class, is_starving) in order {
            let reserve_count = if is_starving { 0 } else { self.count_reserved_permits(class) };
            while let Some(waiter) = self.queues[class as usize].waiters.peek() {
                let is_closed = waiter.sender.is_closed();
                let verdict = self.quota.check_request(waiter.size, waiter.user);
                let decision = match &waiter.request {
                    Some(ObjectRequest { path, read_time: Some(read_time), .. }) => {
                        self.breakers.decide_read(path, *read_time, self.get_state(now))
                    }
                    _ => Decision::Start,
                };
                let has_capacity = decision == Decision::Start
                    && self.has_free_permit(reserve_count)
                    && self.can_get_connection(waiter.class, false)
                    && (!self.uses_window(waiter.class) || self.window.is_open(waiter.class));
                let is_waiting = verdict.as_ref().is_ok_and(|&has_quota| !has_quota || !has_capacity);
                if is_waiting && !is_closed && decision < Decision::Defer {
                    break;
                }
                let queue = &mut self.queues[class as usize];
                let waiter = queue.waiters.pop()?;
                match verdict {
                    Ok(_) if is_closed || decision >= Decision::Defer => drop(waiter.sender.send(Ok(None))),
                    Ok(_) => {
                        queue.waiting_since = Some(now);
                        return Some(waiter);
                    }
                    Err(error) => drop(waiter.sender.send(Err(error))),
                }
            }
        }
        None
    }

    pub fn uses_window(&self, class: WorkClass) -> bool {
        self.tuning.bulk_window && class != WorkClass::Interactive
    }

    /// A hedge of a bulk read may use half of the interactive reserve.
    pub fn can_start_hedge(&mut self, ReadContext { class, user }: ReadContext, size: u64, now: Instant) -> bool {
        self.quota.refill_balance(now);
        !self.site.paused
            && self.has_free_permit(self.count_reserved_permits(class) / 2)
            && self.can_get_connection(class, true)
            && self.quota.check_request(size, user) == Ok(true)
    }

    fn is_usable(&self) -> bool {
        !self.site.paused && self.permit_count > 0
    }

    fn get_state(&self, now: Instant) -> ReaderState {
        ReaderState {
            allowance: self.allowance,
            withheld_count: self.withholdings.iter().filter(|entry| entry.max_read_duration_ms > 0).count(),
            withholding_time: compute_withholding_time(self.site.max_read_duration_ms),
            overdue_time: self.health.get_overdue_time(),
            now,
        }
    }

    /// Returns the path to probe now, if any.
    pub fn take_probe(&mut self, now: Instant) -> Option<Arc<str>> {
        if !self.is_usable() {
            return None;
        }
        let state = self.get_state(now);
        let path = self.breakers.take_probe(state).or_else(|| {
            let latest_time = self.probe_time.max(self.breakers.get_latest_start_time());
            let is_due =
                self.health.needs_probe() && latest_time.is_none_or(|time| now >= time + STATUS_PROBE_INTERVAL);
            let path = is_due.then(|| self.breakers.select_site_probe_path().unwrap_or_else(|| ABSENT_PATH.into()))?;
            (!self.breakers.is_failing_object(&path, state)).then_some(path)
        })?;
        self.probe_time = Some(now);
        Some(path)
    }

    pub fn allows_hedge(&self, path: &str, now: Instant) -> bool {
        self.breakers.allows_hedge(path, self.get_state(now))
    }

    pub fn is_failing_object(&self, path: &str, now: Instant) -> bool {
        self.breakers.is_failing_object(path, self.get_state(now))
    }

    pub fn find_suspect_silence(&self, path: &str, now: Instant) -> Option<Duration> {
        self.breakers.find_suspect_silence(path, self.get_state(now))
    }

    /// Returns the error of a read of `path` that began at `read_time`, or `None` if it can start or wait.
    pub fn find_read_error(&self, path: &str, read_time: Instant, now: Instant) -> Option<ReadError> {
        let error = self.breakers.find_read_error(path, read_time, self.get_state(now))?;
        let can_wait = error == ReadError::PermitsWithheld && self.has_imminent_release(now);
        (self.is_usable() && !can_wait).then_some(error)
    }

    pub fn record_refusal(&mut self, cause: String) {
        self.breakers.record_refusal(cause);
    }

    /// A hedge does not wait for the bulk window, which its own stalled read can keep congested.
    fn can_get_connection(&self, class: WorkClass, is_hedge: bool) -> bool {
        let follows_window = class != WorkClass::Interactive && !is_hedge;
        self.idle_connections.len() > 0
            || !self.site.url.starts_with("https:")
            || self.handshakes.is_site_closing
            || self.handshakes.has_failed
            || (self.handshakes.can_start(class, self.active_count) && !(follows_window && self.window.is_congested()))
    }

    pub fn start_request(
        &mut self,
        size: u64,
        request: Option<&ObjectRequest>,
        now: Instant,
    ) -> (RequestStart, Option<Connection>) {
        self.quota.charge_bytes(size);
        self.health.record_start();
        let (connection, idle_since) = self.idle_connections.pop_connection(size).unzip();
        let start = self.take_permit(idle_since.map_or(now, |time| time + SETTLING_TIME), now);
        if let Some(ObjectRequest { path, body_time, .. }) = request {
            self.breakers.record_start(path, start.number, body_time, self.get_state(now));
        }
        (start, connection)
    }

    fn take_permit(&mut self, settled_time: Instant, now: Instant) -> RequestStart {
        let max_read_duration_ms = self.site.max_read_duration_ms;
        self.active_count += 1;
        *self.active_counts_by_duration.entry(max_read_duration_ms).or_default() += 1;
        self.request_count += 1;
        RequestStart { number: self.request_count, time: now, max_read_duration_ms, settled_time }
    }

    /// Takes a permit that has no connection, if the site should have another one.
    pub fn start_spare_connection(&mut self, now: Instant) -> Option<RequestStart> {
        let is_needed = self.handshakes.favors_spare_connections()
            && self.is_reader()
            && !self.site.paused
            && !self.get_condition(now).is_failing
            && self.health.response_time.is_some_and(|time| now < time + SPARE_CONNECTION_PERIOD)
            && self.idle_connections.get_max_idle_time() >= MIN_SPARE_CONNECTION_LIFETIME
            && self.idle_connections.len() < self.count_free_permits().min(MAX_SPARE_CONNECTION_COUNT);
        is_needed.then(|| self.take_permit(now, now))
    }

    /// `path` is `None` for a request that the breakers ignore.
    pub fn finish_request(
        &mut self,
        start: RequestStart,
        path: Option<&Arc<str>>,
        outcome: Outcome,
        observation: Observation,
        now: Instant,
    ) {
        self.active_count -= 1;
        self.active_counts_by_duration.entry(start.max_read_duration_ms).and_modify(|count| *count -= 1);
        let max_read_duration_ms = start.max_read_duration_ms.max(self.site.max_read_duration_ms);
        let loss_end =
            matches!(outcome, Outcome::Outstanding).then(|| now + compute_withholding_time(max_read_duration_ms));
        self.record_observation(start, path, observation, loss_end, now);
        let release_time = match outcome {
            Outcome::NoRequest => None,
            Outcome::NotSent => Some(start.settled_time).filter(|&time| time > now),
            Outcome::Outstanding => loss_end,
            Outcome::Finished(connection) => {
                self.handshakes.is_site_closing = connection.is_none();
                connection.map_or(Some(now + SETTLING_TIME), |connection| {
                    self.idle_connections.push_connection(connection, now);
                    None
                })
            }
        };
        self.withholdings.extend(release_time.map(|release_time| Withholding {
            request_number: start.number,
            release_time,
            max_read_duration_ms: loss_end.map_or(0, |_| max_read_duration_ms.max(1)),
        }));
    }

    fn record_observation(
        &mut self,
        start: RequestStart,
        path: Option<&Arc<str>>,
        observation: Observation,
        loss_end: Option<Instant>,
        now: Instant,
    ) {
        match observation {
            Observation::Nothing => {}
            Observation::NoResponse(_) => self.health.is_unresponsive = true,
            _ => self.health.record_response(now),
        }
        let (Some(path), state) = (path, self.get_state(now)) else { return };
        match observation {
            Observation::Nothing => self.breakers.cancel_request(path, start.number),
            Observation::Data => {
                self.health.throughput.read_count += 1;
                self.breakers.record_data(path, start, true, state);
            }
            Observation::Absence => self.breakers.record_data(path, start, false, state),
            Observation::ErrorResponse(mut failure) | Observation::NoResponse(mut failure) => {
                let max_delay = if self.site.stale_if_error_ms > 0 { MAX_STALE_RETRY_AFTER } else { MAX_RETRY_AFTER };
                failure.retry_after = failure.retry_after.map(|delay| delay.min(max_delay));
                if failure.is_denial {
                    self.health.own_denial_time = Some(now);
                }
                self.breakers.record_failure(path, start, failure, loss_end, state);
            }
        }
    }

    /// Frees the withheld permit of a request that never arrived.
    pub fn cancel_withholding(&mut self, start: RequestStart, path: Option<&str>) {
        self.withholdings.retain(|withholding| withholding.request_number != start.number);
        path.inspect(|path| self.breakers.cancel_request(path, start.number));
    }

    pub fn expire_entries(&mut self, now: Instant) {
        self.withholdings.retain(|withholding| withholding.release_time > now);
        let state = self.get_state(now);
        self.breakers.advance_time(state);
        self.health.slowness.record_silence(self.breakers.get_site_silence(state));
        self.health.throughput.update_rates(now);
        self.health.slowness.record_throughput(&self.health.throughput, now);
        self.active_counts_by_duration.retain(|_, count| *count > 0);
        self.idle_connections.close_expired(self.count_free_permits(), now);
    }

    pub fn remove_closed_entries(&mut self, now: Instant) {
        self.queues.iter_mut().for_each(|queue| queue.waiters.retain(|waiter| !waiter.sender.is_closed()));
        self.idle_connections.remove_closed(now);
    }

    fn count_busy_permits(&self) -> usize {
        self.active_count + self.withholdings.len()
    }

    /// Returns the number of free permits that `class` must leave to the higher classes.
    ///
    /// Stalled requests reduce the reserve too. Otherwise they could fill the share of scans, and stop them.
    fn count_reserved_permits(&self, class: WorkClass) -> usize {
        let usable_count = self.permit_count.saturating_sub(self.withholdings.len() + self.abandoned_count);
        let reserve_count = match class {
            WorkClass::Batch if self.tuning.priority => usable_count.div_ceil(6),
            WorkClass::Scan if self.tuning.priority => usable_count.div_ceil(3),
            _ => 0,
        };
        reserve_count.min(usable_count.saturating_sub(1))
    }

    fn has_free_permit(&self, reserve_count: usize) -> bool {
        self.count_busy_permits() + reserve_count < self.permit_count
    }

    pub fn count_free_permits(&self) -> usize {
        self.permit_count.saturating_sub(self.count_busy_permits())
    }

    pub fn count_usable_permits(&self) -> usize {
        self.permit_count.saturating_sub(self.withholdings.len())
    }

    fn has_imminent_release(&self, now: Instant) -> bool {
        self.withholdings.iter().any(|withholding| withholding.release_time <= now + MAX_WITHHOLDING_WAIT)
    }

    fn check_availability(&self, has_lease: bool, now: Instant) -> Result<(), ReadError> {
        if self.site.paused {
            return Err(ReadError::SiteUnavailable("the site is paused".into()));
        }
        if !has_lease || self.permit_count == 0 {
            return Err(ReadError::NoPermits);
        }
        // With no request in flight, only the end of a withholding can help a waiter.
        if self.active_count == 0 && self.withholdings.len() >= self.permit_count && !self.has_imminent_release(now) {
            return Err(ReadError::PermitsWithheld);
        }
        Ok(())
    }
}

fn compute_withholding_time(max_read_duration_ms: u64) -> Duration {
    Duration::from_millis(max_read_duration_ms) + WITHHOLDING_MARGIN
}
