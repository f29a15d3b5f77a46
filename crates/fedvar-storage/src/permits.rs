//! The permits that one worker holds for one site. Dropping a guard serves the next waiting reads.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fedvar_process::exit_on_panic;
use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::task::WorkClass;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use crate::connection::{Connection, Response};
use crate::endpoint::{Endpoint, has_equal_access};
use crate::lease::{Epoch, Lease};
use crate::metrics::SiteMetrics;
use crate::schedule::{ObjectRequest, Observation, Outcome, RequestStart, Schedule, Waiter};
use crate::{ReadContext, ReadError, TimerGrid};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
/// That of a pool in which nothing waits for a timer, which only sweeps. A worker can have hundreds.
const DORMANT_INTERVAL: Duration = MAINTENANCE_INTERVAL.saturating_mul(SWEEP_PERIOD as u32);

/// Closed connections and cancelled reads are looked for in one of this many maintenance passes.
const SWEEP_PERIOD: u64 = 4;

/// How often a read that a circuit breaker has deferred tries again, at first and at last.
const MIN_DEFERRAL_INTERVAL: Duration = Duration::from_millis(15);
const MAX_DEFERRAL_INTERVAL: Duration = Duration::from_millis(400);

/// A scan or a registration would lose much work, so it waits for an open circuit breaker until this silence.
const MAX_SCAN_SILENCE: Duration = Duration::from_secs(30);

pub(crate) struct PermitPool {
    lease: Arc<Lease>,
    schedule: Mutex<Schedule>,
    /// It changes under the lock of `schedule`.
    is_dormant: AtomicBool,
    /// Ends the dormancy of the maintenance.
    activity: Arc<Notify>,
}

/// What a read gets at the end of its wait.
pub(crate) struct Admission {
    pub permit: Permit,
    pub window_charge: Option<WindowCharge>,
}

impl PermitPool {
    pub fn start(schedule: Schedule, lease: Arc<Lease>, timer_grid: TimerGrid, metrics: SiteMetrics) -> Arc<Self> {
        let pool = Arc::new(Self {
            lease,
            schedule: Mutex::new(schedule),
            is_dormant: false.into(),
            activity: Arc::default(),
        });
        tokio::spawn(exit_on_panic("storage", run_maintenance(Arc::downgrade(&pool), timer_grid, metrics)));
        pool
    }

    /// Returns true only if the pool has no request and no waiting read.
    pub fn is_dormant(&self) -> bool {
        self.is_dormant.load(Relaxed)
    }

    /// A change that can let a read start must go through [`Self::update_schedule`].
    pub fn lock_schedule(&self) -> MutexGuard<'_, Schedule> {
        self.schedule.lock()
    }

    /// Waits for the circuit breakers of `request`, and then for a permit.
    pub async fn acquire_permit(
        self: &Arc<Self>,
        context: ReadContext,
        size: u64,
        request: Option<ObjectRequest>,
    ) -> Result<Admission, ReadError> {
        let mut delay = MIN_DEFERRAL_INTERVAL;
        loop {
            let (sender, receiver) = oneshot::channel();
            let waiter = Waiter { class: context.class, user: context.user, size, request: request.clone(), sender };
            self.update_schedule(|schedule, now| schedule.push_waiter(context, waiter, now));
            if let Some(admission) = receiver.await.unwrap_or(Err(ReadError::NoPermits))? {
                return Ok(admission);
            }
            if let Some(error) = request.as_ref().and_then(|request| self.find_read_error(context.class, request)) {
                return Err(error);
            }
            sleep(delay).await;
            delay = (delay * 5 / 4).min(MAX_DEFERRAL_INTERVAL);
        }
    }

    /// Returns the error with which a circuit breaker ends a read.
    pub fn find_read_error(&self, class: WorkClass, request: &ObjectRequest) -> Option<ReadError> {
        match self.schedule.lock().find_read_error(&request.path, request.read_time?, Instant::now())? {
            ReadError::CircuitOpen { silence, .. } if class == WorkClass::Scan && silence < MAX_SCAN_SILENCE => None,
            error => Some(error),
        }
    }

    pub fn try_acquire_hedge_permit(
        self: &Arc<Self>,
        context: ReadContext,
        size: u64,
        request: &ObjectRequest,
    ) -> Option<Permit> {
        let schedule = &mut *self.schedule.lock();
        let (epoch, now) = (self.lease.get_valid_epoch()?, Instant::now());
        let can_start = schedule.can_start_hedge(context, size, now);
        can_start.then(|| self.create_permit(schedule, epoch, context.class, size, Some(request), now))
    }

    /// Returns the path to probe now, if any.
    pub fn take_probe(&self) -> Option<Arc<str>> {
        self.lease.get_valid_epoch()?;
        self.schedule.lock().take_probe(Instant::now())
    }

    /// Returns a permit under which to open a connection, if the site should have another one.
    pub fn try_acquire_spare_permit(self: &Arc<Self>) -> Option<Permit> {
        let schedule = &mut *self.schedule.lock();
        let (epoch, now) = (self.lease.get_valid_epoch()?, Instant::now());
        let start = schedule.start_spare_connection(now)?;
        Some(self.wrap_connection(schedule, epoch, WorkClass::Scan, None, start))
    }

    /// Runs the rest of a `request` whose result nobody waits for. The caller must poll this future to its end.
    pub async fn count_as_abandoned<T>(self: &Arc<Self>, request: impl Future<Output = T>) -> T {
        self.update_schedule(|schedule, _| schedule.abandoned_count += 1);
        let result = request.await;
        self.schedule.lock().abandoned_count -= 1;
        result
    }

    /// Applies `change`, and then serves the queue.
    pub fn update_schedule(self: &Arc<Self>, change: impl FnOnce(&mut Schedule, Instant)) {
        let mut schedule = self.schedule.lock();
        // Read under the lock: a new epoch begins only after its allowance has been applied.
        let (epoch, now) = (self.lease.get_valid_epoch(), Instant::now());
        change(&mut schedule, now);
        let mut admissions = Vec::new();
        while let Some(Waiter { class, size, request, sender, .. }) = schedule.pop_waiter(epoch.is_some(), now)
            && let Some(epoch) = epoch
        {
            let permit = self.create_permit(&mut schedule, epoch, class, size, request.as_ref(), now);
            schedule.health.throughput.requested_byte_count += if class == WorkClass::Interactive { size } else { 0 };
            let window_charge = schedule.uses_window(class).then(|| {
                schedule.window.start_read(size, now);
                WindowCharge { pool: self.clone(), size, duration: None }
            });
            admissions.push((sender, Admission { permit, window_charge }));
        }
        schedule.update_demand(now);
        if self.is_dormant() && schedule.needs_timer() {
            self.is_dormant.store(false, Relaxed);
            self.activity.notify_one();
        }
        // An admission that nobody receives locks the schedule when it is dropped.
        drop(schedule);
        admissions.into_iter().for_each(|(sender, admission)| drop(sender.send(Ok(Some(admission)))));
    }

    fn create_permit(
        self: &Arc<Self>,
        schedule: &mut Schedule,
        epoch: Epoch,
        class: WorkClass,
        size: u64,
        request: Option<&ObjectRequest>,
        now: Instant,
    ) -> Permit {
        let (start, connection) = schedule.start_request(size, request, now);
        let mut permit = self.wrap_connection(schedule, epoch, class, connection, start);
        (permit.unused_byte_count, permit.path) = (size, request.map(|request| request.path.clone()));
        permit
    }

    fn wrap_connection(
        self: &Arc<Self>,
        schedule: &mut Schedule,
        epoch: Epoch,
        class: WorkClass,
        connection: Option<Connection>,
        start: RequestStart,
    ) -> Permit {
        let handshake_class =
            connection.is_none().then_some(class).inspect(|&class| schedule.handshakes.record_start(class));
        Permit {
            pool: self.clone(),
            epoch,
            start,
            path: None,
            unused_byte_count: 0,
            connection,
            handshake_class,
            latency: None,
            outcome: Outcome::NotSent,
            observation: Observation::Nothing,
            withholding_sender: None,
        }
    }
}

async fn run_maintenance(pool: Weak<PermitPool>, timer_grid: TimerGrid, metrics: SiteMetrics) {
    for pass in 0.. {
        let Some(pool) = pool.upgrade() else { return };
        pool.update_schedule(|schedule, now| {
            schedule.expire_entries(now);
            let is_dormant = !schedule.needs_timer() && schedule.get_condition(now) == SiteCondition::default();
            pool.is_dormant.store(is_dormant, Relaxed);
            if is_dormant || pass % SWEEP_PERIOD == 0 {
                schedule.remove_closed_entries(now);
                metrics.granted_permits.set(schedule.permit_count as i64);
                metrics.active_permits.set(schedule.active_count as i64);
                metrics.withheld_permits.set(schedule.withholdings.len() as i64);
                let is_healthy = schedule.permit_count == 0 || schedule.describe_problem(now).is_none();
                metrics.is_healthy.set(is_healthy.into());
                metrics.is_slow.set((schedule.is_reader() && schedule.health.get_slow_latency().is_some()).into());
                metrics.is_stale.set((schedule.is_reader() && schedule.is_stale(now)).into());
                metrics.queued_reads.set(schedule.count_queued_reads() as i64);
            }
        });
        let activity = pool.is_dormant().then(|| pool.activity.clone());
        drop(pool);
        if let Some(activity) = activity {
            tokio::select! {
                biased;
                () = activity.notified() => {}
                () = timer_grid.sleep_until_tick(DORMANT_INTERVAL) => continue,
            }
        }
        timer_grid.sleep_until_tick(MAINTENANCE_INTERVAL).await;
    }
}

/// The right to one request. If it is dropped with its request outstanding, it is withheld.
pub(crate) struct Permit {
    pool: Arc<PermitPool>,
    pub epoch: Epoch,
    pub start: RequestStart,
    /// The requested object, unless the circuit breakers ignore the request.
    path: Option<Arc<str>>,
    /// The bytes that were charged to the site's limits, and that it will not send.
    pub unused_byte_count: u64,
    pub connection: Option<Connection>,
    /// The class of the read, while it opens its connection.
    handshake_class: Option<WorkClass>,
    /// The time to the head of a successful response.
    latency: Option<Duration>,
    pub outcome: Outcome,
    pub observation: Observation,
    withholding_sender: Option<oneshot::Sender<bool>>,
}

impl Permit {
    /// The result tells whether this permit was dropped with its request outstanding.
    pub fn watch_withholding(&mut self) -> oneshot::Receiver<bool> {
        let (sender, receiver) = oneshot::channel();
        self.withholding_sender = Some(sender);
        receiver
    }

    /// Returns whether the site's access settings have changed since `endpoint` was loaded.
    pub fn is_endpoint_outdated(&self, endpoint: &Endpoint) -> bool {
        !endpoint.is_trial && !has_equal_access(&endpoint.site, &self.pool.lock_schedule().site)
    }

    /// Returns the permit's earlier connection if it can carry another request.
    pub fn take_connection(&mut self) -> Option<Connection> {
        let mut connection = self.connection.take()?;
        (connection.epoch == self.epoch && connection.check_open()).then_some(connection)
    }

    pub fn finish_handshake(&mut self, has_succeeded: bool) {
        if let Some(class) = self.handshake_class.take() {
            self.pool.update_schedule(|schedule, now| {
                schedule.handshakes.record_end(class);
                schedule.handshakes.record_duration(has_succeeded.then(|| now - self.start.time));
            });
        }
    }

    /// Returns whether all other permits of the pool are withheld.
    pub fn is_last_usable(&self) -> bool {
        self.pool.lock_schedule().count_usable_permits() <= 1
    }

    /// Withholds this outstanding permit. The result frees it, and is called only on proof that its request never arrived.
    pub fn withhold(self) -> impl FnOnce() {
        let (pool, start, path) = (self.pool.clone(), self.start, self.path.clone());
        move || pool.update_schedule(|schedule, _| schedule.cancel_withholding(start, path.as_deref()))
    }

    /// Records that the site has sent all of `response` on `connection`.
    pub fn finish_request(&mut self, mut connection: Connection, response: &Response) {
        self.latency = response.head.status.is_success().then(|| response.head_time - self.start.time);
        connection.max_body_size = connection.max_body_size.max(response.body.as_ref().map_or(0, |body| body.len()));
        self.outcome = Outcome::Finished(connection.check_open().then_some(connection));
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(sender) = self.withholding_sender.take() {
            let _ = sender.send(matches!(self.outcome, Outcome::Outstanding));
        }
        self.pool.update_schedule(|schedule, now| {
            if let Some(connection) = self.connection.take() {
                schedule.idle_connections.push_connection(connection, now);
                self.start.settled_time = now;
            }
            schedule.quota.refund_bytes(self.unused_byte_count);
            if let Some(class) = self.handshake_class {
                schedule.handshakes.record_end(class);
            }
            if let Some(latency) =
                self.latency.filter(|&latency| schedule.health.admit_latency(self.start.number, latency))
            {
                schedule.window.record_latency(latency, now);
                schedule.health.record_latency(latency, schedule.window.get_median_latency(), now);
            }
            let outcome = std::mem::replace(&mut self.outcome, Outcome::NotSent);
            schedule.finish_request(
                self.start,
                self.path.as_ref(),
                outcome,
                std::mem::take(&mut self.observation),
                now,
            );
        });
    }
}

/// A bulk read's bytes in the window. The read holds it, not its attempts, so that a stalled request
/// stops counting when its hedge wins.
pub(crate) struct WindowCharge {
    pool: Arc<PermitPool>,
    size: u64,
    /// Set if the read succeeded.
    pub duration: Option<Duration>,
}

impl Drop for WindowCharge {
    fn drop(&mut self) {
        self.pool.update_schedule(|schedule, _| schedule.window.finish_read(self.size, self.duration));
    }
}
