//! The order in which one worker's reads of one site get their permits.

mod demand;
mod handshakes;
mod health;
mod idle;
mod latency;
mod losses;
mod quota;
mod stalls;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::fair_queue::FairQueue;
use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::task::WorkClass;
use fedvar_protocol::tuning::StorageTuning;
use tokio::sync::oneshot;
use tokio::time::Instant;

use self::demand::Demand;
use self::handshakes::Handshakes;
use self::health::{SiteHealth, compute_reserve_count, convert_duration};
use self::idle::IdleConnections;
pub(crate) use self::idle::SETTLING_TIME;
pub(crate) use self::latency::LatencyWindow;
pub(crate) use self::losses::{AttemptGuard, RequestStart};
use self::losses::{PacingInput, PermitLosses, SMALL_SHARE_SIZE, compute_withholding_time};
use self::quota::ByteQuota;
use self::window::BulkWindow;
use crate::connection::{Connection, INACTIVITY_TIMEOUT, Progress};
use crate::permits::Admission;
use crate::{Allowance, PermitUsage, ReadContext, ReadError};

const CLASSES: [WorkClass; 3] = [WorkClass::Interactive, WorkClass::Batch, WorkClass::Scan];

/// By class, the reads that a user starts in one turn. The parts of a gene's read then wait for one rotation.
const TURN_LENGTHS: [usize; 3] = [4, 1, 1];

/// A read waits this long for a withheld permit, rather than fail.
const MAX_WITHHOLDING_WAIT: Duration = Duration::from_secs(2);

/// A recovery may take this long at any cap.
const MIN_RECOVERY_TIME: Duration = Duration::from_secs(5);

/// A request that is lost within this time was not left unanswered by a hung site.
const MAX_PROMPT_LOSS_TIME: Duration = Duration::from_secs(3);

/// A class that has waited this long without a turn gets the next permit.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(250);

/// A distant site that was read this recently has a connection for each permit, up to [`MAX_SPARE_CONNECTION_COUNT`].
const SPARE_CONNECTION_PERIOD: Duration = Duration::from_secs(300);
const MAX_SPARE_CONNECTION_COUNT: usize = 48;
/// A site that closes idle connections sooner would get too many handshakes.
const MIN_SPARE_CONNECTION_LIFETIME: Duration = Duration::from_secs(10);

const MAX_CLASS_QUEUE_LENGTH: usize = 32_768;
const MAX_USER_QUEUE_LENGTH: usize = 8_192;

pub(crate) struct Waiter {
    pub class: WorkClass,
    pub size: u64,
    pub sender: oneshot::Sender<Result<Admission, ReadError>>,
}

/// How a request ended.
pub(crate) enum Outcome {
    NotSent,
    /// Its object is paced, so the next read gets its turn.
    Withdrawn,
    /// The permit only opened a spare connection.
    NoRequest,
    /// It was not sent, because no connection could be opened.
    Unreachable,
    /// The site may still be working on it.
    Outstanding,
    /// The site sent its whole response. The connection is present if it is still open.
    Finished(Option<Connection>),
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
    /// The times at which withheld permits become usable.
    pub release_times: Vec<Instant>,
    /// The number of active requests under each `max_read_duration_ms`.
    active_counts_by_duration: BTreeMap<u64, usize>,
    request_count: u64,
    losses: PermitLosses,
    is_latest_loss_prompt: bool,
    /// The site has been overdue since its last complete response.
    was_site_overdue: bool,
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
            release_times: Vec::new(),
            active_counts_by_duration: BTreeMap::new(),
            request_count: 0,
            losses: PermitLosses::default(),
            is_latest_loss_prompt: false,
            was_site_overdue: false,
            idle_connections: IdleConnections::default(),
            handshakes: Handshakes::default(),
            window: BulkWindow::default(),
            quota: ByteQuota::new(),
            queues: TURN_LENGTHS
                .map(|length| ClassQueue { waiters: FairQueue::with_turn_length(length), waiting_since: None }),
            allowance: Allowance::default(),
            demand: Demand::new(),
            health: SiteHealth::new(),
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
        // Paced attempts need a permit for each interval of the withholding time.
        let paced_count = (self.losses.count_failing_objects() > 0).then(|| {
            let input = self.build_pacing_input(now);
            self.count_busy_permits() + input.withholding_time.div_duration_f64(input.max_interval) as usize / 2
        });
        self.demand.record_need(needed_count.max(paced_count.unwrap_or(0)), now);
    }

    pub fn get_usage(&self) -> PermitUsage {
        let next_sizes = self.queues.iter().filter_map(|queue| Some(queue.waiters.peek()?.size));
        let active_durations = self.active_counts_by_duration.iter().filter(|(_, count)| **count > 0);
        let other_durations = [self.site.max_read_duration_ms, self.losses.get_max_read_duration_ms()];
        PermitUsage {
            max_read_duration_ms: active_durations.map(|(&duration_ms, _)| duration_ms).chain(other_durations).max(),
            occupied_count: (self.count_busy_permits() + self.idle_connections.len()) as u32,
            in_flight_count: self.active_counts_by_duration.values().map(|&count| count as u32).sum(),
            demand: self.demand.get_peak(),
            is_idle: self.demand.is_idle(Instant::now()),
            contact: self.health.get_contact(self.count_busy_permits() > 0, Instant::now()),
            silence_ms: convert_duration(self.health.get_silence(Instant::now())),
            byte_count: self.quota.byte_count,
            blocked_byte_count: next_sizes.filter(|&size| !self.quota.is_within_daily_allowance(size)).sum(),
        }
    }

    pub fn get_condition(&self, now: Instant) -> SiteCondition {
        let condition = self.health.get_condition(now);
        let is_withheld = self.release_times.len() >= self.permit_count && !self.has_imminent_release(now);
        SiteCondition { is_failing: condition.is_failing || is_withheld || self.is_pacing_losses(now), ..condition }
    }

    pub fn push_waiter(&mut self, context: ReadContext, waiter: Waiter, now: Instant) {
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
        if !self.has_free_permit(0, now) {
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
                let verdict = self.quota.check_request(waiter.size);
                let has_capacity = self.has_free_permit(reserve_count, now)
                    && self.can_get_connection(waiter.class, false)
                    && (!self.uses_window(waiter.class) || self.window.is_open(waiter.class));
                if !is_closed && verdict.as_ref().is_ok_and(|&has_quota| !has_quota || !has_capacity) {
                    break;
                }
                let queue = &mut self.queues[class as usize];
                let waiter = queue.waiters.pop()?;
                match verdict {
                    Ok(_) if is_closed => {}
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
    pub fn can_start_hedge(&mut self, class: WorkClass, size: u64, now: Instant) -> bool {
        self.quota.refill_balance(now);
        !self.site.paused
            && self.has_free_permit(self.count_reserved_permits(class) / 2, now)
            && !self.health.is_saving_from_hedges(self.allowance, self.count_free_permits())
            && self.can_get_connection(class, true)
            && self.quota.check_request(size) == Ok(true)
    }

    /// Returns `None` if no probe is due. The probe of a control path leaves half of the permits free.
    pub fn select_probe_path(&self, last_path: &str, now: Instant) -> Option<String> {
        if self.health.needs_probe(now) {
            return Some(self.health.stalls.select_probe_path(last_path, self.permit_count).into());
        }
        let is_allowed = !self.health.is_failing(now) && 2 * self.count_free_permits() > self.permit_count + 1;
        self.health.stalls.find_control_path().filter(|_| is_allowed).cloned()
    }

    pub fn can_start_probe(&mut self, path: &str, now: Instant) -> bool {
        self.quota.refill_balance(now);
        !self.site.paused
            && self.has_free_permit(0, now)
            && self.quota.check_request(1) == Ok(true)
            && self.start_object_attempt(path, now).is_some()
    }

    /// Returns `None` if an attempt for `path` must wait, because earlier ones have lost too many permits.
    pub fn start_object_attempt(&mut self, path: &str, now: Instant) -> Option<AttemptGuard> {
        self.losses.start_attempt(path, self.build_pacing_input(now))
    }

    /// Returns whether a hedge for `path` would probably lose another permit.
    pub fn is_failing_object(&self, path: &str, progress: &Progress) -> bool {
        self.losses.is_failing_object(path) || !self.health.stalls.allows_hedge(path, progress, self.permit_count)
    }

    /// Returns whether a read of `path` must wait, because too many requests for it are unanswered.
    pub fn is_stalled_object(&self, path: &str, now: Instant) -> bool {
        !self.site.paused
            && self.permit_count > 0
            && !self.health.stalls.allows_read(path, self.health.is_overdue(now), self.build_pacing_input(now))
    }

    /// A request for an object that is known to hang is no part of the site's silence, unless it takes a turn of
    /// a site that is already silent. Otherwise the next read would get a second permit in that turn.
    pub fn record_object_request(&mut self, path: &str, start: RequestStart, progress: &Progress) {
        let is_silent = self.health.is_overdue(start.time) || self.health.stalls.is_site_hung(self.permit_count);
        let takes_turn = is_silent && self.count_free_permits() < compute_reserve_count(self.allowance);
        if !takes_turn && self.health.stalls.get_isolated_silence(path, start.time).is_some() {
            self.health.undo_start(start.time);
        }
        self.health.stalls.record_start(path, start, progress);
    }

    /// Returns whether the site's cap gives this reader several permits, but so few that one burst can lose them all.
    pub fn has_small_share(&self) -> bool {
        self.permit_count > 1 && self.site.max_concurrent_reads < SMALL_SHARE_SIZE * self.allowance.reader_count
    }

    fn build_pacing_input(&self, now: Instant) -> PacingInput {
        let withholding_time = self.get_withholding_time();
        // 90% of the recovery time that docs/overload.md promises.
        let max_interval = (INACTIVITY_TIMEOUT + withholding_time) * 9 / (2 * self.site.max_concurrent_reads.max(1));
        PacingInput {
            allowance: self.allowance,
            free_count: self.count_free_permits(),
            withholding_time,
            max_interval: max_interval.max(MIN_RECOVERY_TIME),
            now,
        }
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

    pub fn start_request(&mut self, size: u64, now: Instant) -> (RequestStart, Option<Connection>) {
        self.health.record_start(now);
        self.losses.record_start(now);
        self.quota.charge_bytes(size);
        let (connection, idle_since) = self.idle_connections.pop_connection(size).unzip();
        (self.take_permit(idle_since.map_or(now, |time| time + SETTLING_TIME), now), connection)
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
            && !self.health.is_failing(now)
            && self.health.arrival_time.lock().is_some_and(|time| now < time + SPARE_CONNECTION_PERIOD)
            && self.idle_connections.get_max_idle_time() >= MIN_SPARE_CONNECTION_LIFETIME
            && self.idle_connections.len() < self.count_free_permits().min(MAX_SPARE_CONNECTION_COUNT);
        is_needed.then(|| self.take_permit(now, now))
    }

    pub fn finish_request(&mut self, mut start: RequestStart, path: &str, outcome: Outcome, now: Instant) {
        self.active_count -= 1;
        self.active_counts_by_duration.entry(start.max_read_duration_ms).and_modify(|count| *count -= 1);
        if matches!(outcome, Outcome::NotSent | Outcome::Withdrawn | Outcome::Unreachable) {
            self.losses.record_unsent_request();
            self.health.stalls.record_end(path, start, None);
            self.release_times.extend(Some(start.settled_time).filter(|&time| time > now));
        }
        match outcome {
            Outcome::NoRequest => {}
            Outcome::NotSent => self.health.record_unsent_request(false),
            Outcome::Withdrawn => self.health.undo_start(start.time),
            Outcome::Unreachable => self.health.record_unsent_request(true),
            Outcome::Outstanding => {
                start.max_read_duration_ms = start.max_read_duration_ms.max(self.site.max_read_duration_ms);
                let release_time = self.losses.record_loss(start, path, self.permit_count, now);
                self.release_times.push(release_time);
                self.is_latest_loss_prompt = now < start.time + MAX_PROMPT_LOSS_TIME;
                self.health.stalls.record_end(path, start, (!self.is_latest_loss_prompt).then_some(release_time));
                if self.is_latest_loss_prompt && *self.health.arrival_time.lock() >= Some(start.time) {
                    self.health.end_silence();
                }
            }
            Outcome::Finished(connection) => {
                self.losses.record_response(path);
                self.health.stalls.record_response(path, start, std::mem::take(&mut self.was_site_overdue), now);
                self.health.record_response();
                self.handshakes.is_site_closing = connection.is_none();
                match connection {
                    Some(connection) => self.idle_connections.push_connection(connection, now),
                    None => self.release_times.push(now + SETTLING_TIME),
                }
            }
        }
    }

    /// Frees the withheld permit of a request that never arrived.
    pub fn cancel_withholding(&mut self, start: RequestStart, path: &str) {
        let release_time = self.losses.cancel_loss(start, path);
        if let Some(index) = self.release_times.iter().position(|&time| Some(time) == release_time) {
            self.release_times.swap_remove(index);
            self.health.record_unsent_request(false);
        }
    }

    pub fn expire_entries(&mut self, now: Instant) {
        self.release_times.retain(|&time| time > now);
        self.losses.expire_entries(now);
        self.health.stalls.update_objects(self.health.get_overdue_time(), now);
        self.was_site_overdue |= self.health.is_overdue(now);
        self.active_counts_by_duration.retain(|_, count| *count > 0);
        self.idle_connections.close_expired(self.count_free_permits(), now);
    }

    pub fn remove_closed_entries(&mut self, now: Instant) {
        self.queues.iter_mut().for_each(|queue| queue.waiters.retain(|waiter| !waiter.sender.is_closed()));
        self.idle_connections.remove_closed(now);
    }

    fn count_busy_permits(&self) -> usize {
        self.active_count + self.release_times.len()
    }

    fn get_withholding_time(&self) -> Duration {
        compute_withholding_time(self.site.max_read_duration_ms)
    }

    /// Returns the number of free permits that `class` must leave to the higher classes.
    ///
    /// Stalled requests reduce the reserve too. Otherwise they could fill the share of scans, and stop them.
    fn count_reserved_permits(&self, class: WorkClass) -> usize {
        let usable_count = self.permit_count.saturating_sub(self.release_times.len() + self.abandoned_count);
        let reserve_count = match class {
            WorkClass::Batch if self.tuning.priority => usable_count.div_ceil(6),
            WorkClass::Scan if self.tuning.priority => usable_count.div_ceil(3),
            _ => 0,
        };
        reserve_count.min(usable_count.saturating_sub(1))
    }

    fn has_free_permit(&self, reserve_count: usize, now: Instant) -> bool {
        self.count_busy_permits() + reserve_count < self.permit_count
            && !self.is_saving_permits(now)
            && !self
                .compute_loss_pause(now)
                .is_some_and(|pause| self.losses.is_paused(pause, now) || self.losses.lacks_credit(pause, now))
    }

    fn count_free_permits(&self) -> usize {
        self.permit_count.saturating_sub(self.count_busy_permits())
    }

    fn has_imminent_release(&self, now: Instant) -> bool {
        self.release_times.iter().any(|&time| time <= now + MAX_WITHHOLDING_WAIT)
    }

    fn is_saving_permits(&self, now: Instant) -> bool {
        let loss_duration = INACTIVITY_TIMEOUT + self.get_withholding_time();
        let is_object_fault =
            self.is_latest_loss_prompt && self.active_count == 0 && self.losses.count_failing_objects() == 1;
        !is_object_fault && self.health.is_saving_permits(self.allowance, self.count_free_permits(), loss_duration, now)
    }

    fn is_pacing_losses(&self, now: Instant) -> bool {
        self.compute_loss_pause(now).is_some_and(|pause| self.losses.is_paused(pause, now))
    }

    /// The losses of a single object, or of two isolated ones, pace only those objects.
    fn compute_loss_pause(&self, now: Instant) -> Option<Duration> {
        (self.losses.count_failing_objects() > 1
            && !self.health.stalls.paces_objects(self.losses.list_failing_paths(), self.permit_count))
        .then(|| self.losses.compute_site_pause(self.build_pacing_input(now)))?
    }

    fn check_availability(&self, has_lease: bool, now: Instant) -> Result<(), ReadError> {
        if self.site.paused {
            return Err(ReadError::SiteUnavailable("the site is paused".into()));
        }
        if !has_lease || self.permit_count == 0 {
            return Err(ReadError::NoPermits);
        }
        // With no request in flight, only the end of a withholding or the next probe can help a waiter.
        if self.active_count == 0 && !self.has_imminent_release(now) {
            if self.release_times.len() >= self.permit_count {
                return Err(ReadError::PermitsWithheld);
            }
            if self.is_saving_permits(now) && self.is_saving_permits(now + MAX_WITHHOLDING_WAIT) {
                let cause = self.health.last_error.as_deref().unwrap_or("no response");
                return Err(ReadError::SiteUnavailable(format!("the site has stopped answering: {cause}")));
            }
            if self.is_pacing_losses(now + MAX_WITHHOLDING_WAIT) {
                return Err(ReadError::PermitsWithheld);
            }
        }
        Ok(())
    }
}
