//! Bounds the queries that compete for one resource, so that each one that ends lets another start.
//!
//! A limit that begins high and follows a delay has admitted seconds of work before it learns of a surge. This one
//! begins at a size that the cores finish quickly. Further queries wait, which serves a burst, and are refused only once
//! the measured rate of completion shows that they cannot be served.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fedvar_protocol::Name;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use super::retry::RetrySchedule;
use super::rounds::RoundCounts;
use super::{MAX_LIGHT_QUERY_COUNT, create_busy_error};
use crate::QueryError;

const INITIAL_SIZE_PER_CORE: usize = 16;
const MIN_SIZE_PER_CORE: usize = 4;
const MIN_SIZE: usize = 32;
/// A query that runs for longer than queues explain waits for a site or a disk, so it leaves the window.
const SLOT_DURATIONS: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_secs(4);
/// A query with many tasks passes the queues this often.
const QUEUE_PASS_COUNT: u32 = 8;

const UPDATE_INTERVAL: Duration = Duration::from_millis(20);
/// The window also shrinks while all queues add more to a query. A slow disk looks the same, so that ends at a larger size.
const MAX_TOTAL_DELAY: (Duration, f64) = (Duration::from_millis(200), 256.0);
const HALVING_TIME: Duration = Duration::from_millis(300);
/// Without and with an overload, in which the window is near the right size.
const DOUBLING_TIMES: [Duration; 2] = [Duration::from_millis(300), Duration::from_millis(600)];
/// After an overload, the window doubles in this time up to its initial size, whatever the delay.
const REGAINING_TIME: Duration = Duration::from_secs(1);

/// One user gets half.
const MAX_WAITER_COUNT: usize = 4096;
pub(super) const MAX_WAIT: Duration = Duration::from_secs(5);
/// An overload begins when this many queries of light users wait, and they would need half of the window's
/// `max_standing_wait` to start. As in CoDel, it also begins when one of them has waited for all of it, because a small
/// excess fills the backlog slowly.
const MIN_OVERLOAD_BACKLOG: usize = 192;
/// A backlog below this share of its peak is draining. It begins no overload, and its oldest queries start first.
const DRAINING_SHARE: f64 = 0.75;
/// Both need this [`Delays::target_ratio`]. It is below 1, because a full window approaches its target from below.
const MIN_OVERLOAD_RATIO: f64 = 0.75;
/// It ends this long after the last refusal of a light user.
const OVERLOAD_DURATION: Duration = Duration::from_millis(500);
pub(super) const MAX_OVERLOAD_WAIT: Duration = Duration::from_millis(40);

/// The waits that queues now add to a query.
#[derive(Clone, Copy, Default)]
pub(super) struct Delays {
    /// The wait for the window's own resource, divided by its target.
    pub target_ratio: f64,
    pub total: Duration,
    /// The service's own queries are known to cause the delay.
    pub is_own_load: bool,
}

#[derive(Clone, Copy)]
pub(super) struct SlotRequest {
    /// The query counts as this many.
    pub weight: u64,
    /// It starts at once while less than this many times the window's size precedes it.
    pub size_factor: u64,
}

/// The waiters start in ascending order. Among light users the latest is first, because the others can still be refused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SlotKey {
    /// The user's earlier queries beyond those of a light user.
    excess_count: u64,
    number: Reverse<u64>,
}

struct Waiter {
    user: Name,
    weight: u64,
    arrival_time: Instant,
    sender: oneshot::Sender<Result<(), QueryError>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct UserCounts {
    running_count: u64,
    waiting_count: u64,
}

struct WindowState {
    size: f64,
    min_size: f64,
    initial_size: f64,
    slot_duration: Duration,
    update_time: Instant,
    slot_count: u64,
    rounds: RoundCounts,
    users: foldhash::HashMap<Name, UserCounts>,
    /// The user, the start and the weight of each running query.
    running: foldhash::HashMap<u64, (Name, Instant, u64)>,
    running_weight: u64,
    waiters: BTreeMap<SlotKey, Waiter>,
    light_waiter_count: usize,
    /// Since `light_waiter_count` was last 0.
    peak_waiter_count: usize,
    max_standing_wait: Duration,
    overload_end: Instant,
    retries: RetrySchedule,
    size_gauge: Gauge,
}

impl WindowState {
    fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overload_end
    }

    fn has_free_slot(&self, user: &Name, size_factor: u64) -> bool {
        let own_count = self.users.get(user).map_or(0, |own| own.running_count);
        // Each preceding query counts with the mean weight.
        let preceding_weight =
            self.rounds.count_preceding_queries(own_count) * self.running_weight / self.running.len().max(1) as u64;
        preceding_weight < size_factor * self.size as u64
    }

    fn start_query(&mut self, key: SlotKey, user: Name, weight: u64, now: Instant) {
        self.rounds.add_query(&mut self.users.entry(user.clone()).or_default().running_count);
        self.running.insert(key.number.0, (user, now, weight));
        self.running_weight += weight;
    }

    fn update_user(&mut self, user: &Name, update: impl FnOnce(&mut UserCounts, &mut RoundCounts)) {
        let own = self.users.get_mut(user).expect("a user with a query has counts");
        update(own, &mut self.rounds);
        if *own == UserCounts::default() {
            self.users.remove(user);
        }
    }

    fn end_query(&mut self, number: u64) {
        if let Some((user, _, weight)) = self.running.remove(&number) {
            self.running_weight -= weight;
            self.update_user(&user, |own, rounds| rounds.remove_query(&mut own.running_count));
            self.retries.record_finished_query();
        }
    }

    fn remove_waiter(&mut self, key: SlotKey) -> Option<Waiter> {
        let waiter = self.waiters.remove(&key)?;
        self.light_waiter_count -= usize::from(key.excess_count == 0);
        self.update_user(&waiter.user, |own, _| own.waiting_count -= 1);
        Some(waiter)
    }

    fn is_draining(&self) -> bool {
        (self.light_waiter_count as f64) < DRAINING_SHARE * self.peak_waiter_count as f64
    }

    fn find_oldest_light_waiter(&self) -> Option<(&SlotKey, &Waiter)> {
        self.waiters.range(..=SlotKey { excess_count: 0, number: Reverse(0) }).next_back()
    }

    fn select_next_waiter(&self, now: Instant) -> Option<(&SlotKey, &Waiter)> {
        let oldest = (self.is_draining() && !self.is_overloaded(now)).then(|| self.find_oldest_light_waiter());
        oldest.flatten().or_else(|| self.waiters.first_key_value())
    }

    fn start_waiters(&mut self, now: Instant) {
        while let Some((&key, _)) =
            self.select_next_waiter(now).filter(|(_, waiter)| self.has_free_slot(&waiter.user, 1))
        {
            let Waiter { user, weight, sender, .. } = self.remove_waiter(key).expect("the key is that of a waiter");
            self.start_query(key, user, weight, now);
            let _ = sender.send(Ok(()));
        }
    }

    fn refuse_query(&mut self, key: SlotKey, user: &Name, now: Instant) -> QueryError {
        if key.excess_count > 0 {
            return create_busy_error(format!(
                "user {user} has more queries than the service can start in time; retry later"
            ));
        }
        self.overload_end = now + OVERLOAD_DURATION;
        QueryError::busy(
            "busy",
            self.retries.assign_turn(),
            "the service has more queries than it can answer in time; retry later",
        )
    }

    fn update_window(&mut self, delays: Delays, now: Instant) {
        let elapsed = now - self.update_time;
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        self.update_time = now;
        self.update_size(delays, elapsed, now);
        self.size_gauge.set(self.size as i64);
        // It falls gradually, or one low sample would free every slot of a standing queue.
        let explained_duration = (*SLOT_DURATIONS.start() + QUEUE_PASS_COUNT * delays.total).min(*SLOT_DURATIONS.end());
        self.slot_duration = self.slot_duration.saturating_sub(elapsed).max(explained_duration);
        let expired_slots =
            self.running.iter().filter(|(_, (_, start_time, _))| now - *start_time >= self.slot_duration);
        for number in expired_slots.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.end_query(number);
        }
        let has_queue = delays.target_ratio > MIN_OVERLOAD_RATIO || delays.total > MAX_TOTAL_DELAY.0;
        let servable_count =
            (self.retries.get_completion_rate() * self.max_standing_wait.as_secs_f64() / 2.0).max(self.size) as usize;
        let oldest_wait = self.find_oldest_light_waiter().map(|(_, waiter)| now - waiter.arrival_time);
        self.peak_waiter_count = oldest_wait.map_or(0, |_| self.peak_waiter_count.max(self.light_waiter_count));
        let is_standing = oldest_wait >= Some(self.max_standing_wait) && !self.is_draining();
        if has_queue && (is_standing || self.light_waiter_count > servable_count.max(MIN_OVERLOAD_BACKLOG)) {
            self.overload_end = now + OVERLOAD_DURATION;
        }
        self.refuse_late_waiters(now);
        self.start_waiters(now);
    }

    fn update_size(&mut self, delays: Delays, elapsed: Duration, now: Instant) {
        let is_overloaded = self.is_overloaded(now);
        // Other processes can cause a delay too, and a smaller window would then only lower the throughput.
        let regained_size = self.initial_size.min(self.size * elapsed.div_duration_f64(REGAINING_TIME).exp2());
        let min_size = if is_overloaded || delays.is_own_load { self.min_size } else { regained_size };
        // As in LEDBAT (RFC 6817), the size changes in proportion to the distance from the target, so it does not oscillate.
        let gain = (1.0 - delays.target_ratio).max(-1.0);
        let growth_factor = (gain * elapsed.div_duration_f64(DOUBLING_TIMES[usize::from(is_overloaded)])).exp2();
        let reduce_size = |gain: f64| {
            self.size.min(self.running_weight as f64) * (gain * elapsed.div_duration_f64(HALVING_TIME)).exp2()
        };
        let size = if gain < 0.0 {
            reduce_size(gain)
        } else if delays.total > MAX_TOTAL_DELAY.0 && self.size >= MAX_TOTAL_DELAY.1 {
            reduce_size(-1.0).max(MAX_TOTAL_DELAY.1)
        } else {
            // A size that is not used is not known to be safe.
            (self.size * growth_factor).min(self.initial_size.max(2.0 * self.running_weight as f64))
        };
        self.size = size.max(min_size);
    }

    fn refuse_late_waiters(&mut self, now: Instant) {
        let max_light_wait = if self.is_overloaded(now) { MAX_OVERLOAD_WAIT } else { MAX_WAIT };
        let late_waiters = self.waiters.iter().filter(|(key, waiter)| {
            now - waiter.arrival_time >= if key.excess_count == 0 { max_light_wait } else { MAX_WAIT }
        });
        for key in late_waiters.map(|(&key, _)| key).collect::<Vec<_>>() {
            let Waiter { user, sender, .. } = self.remove_waiter(key).expect("the key is that of a waiter");
            let _ = sender.send(Err(self.refuse_query(key, &user, now)));
        }
    }

    fn can_wait(&self, key: SlotKey, own: UserCounts, now: Instant) -> bool {
        match key.excess_count {
            0 if self.is_overloaded(now) => self.light_waiter_count < self.size as usize / 2,
            0 => self.light_waiter_count < MAX_WAITER_COUNT,
            _ => !self.is_overloaded(now) && self.waiters.len() + (own.waiting_count as usize) < MAX_WAITER_COUNT,
        }
    }
}

pub(super) struct Window {
    state: Mutex<WindowState>,
    new_waiter: Notify,
    /// At the last arrival.
    was_overloaded: AtomicBool,
}

/// Counts a query as running or waiting until it is dropped.
pub(crate) struct Slot {
    window: Arc<Window>,
    key: SlotKey,
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        if state.remove_waiter(self.key).is_none() {
            state.end_query(self.key.number.0);
            state.start_waiters(Instant::now());
        }
    }
}

impl Window {
    pub fn new(core_count: usize, max_standing_wait: Duration, size_gauge: Gauge) -> Arc<Self> {
        let [min_size, initial_size] =
            [MIN_SIZE_PER_CORE, INITIAL_SIZE_PER_CORE].map(|size| (size * core_count).max(MIN_SIZE) as f64);
        let state = WindowState {
            size: initial_size,
            min_size,
            initial_size,
            slot_duration: *SLOT_DURATIONS.start(),
            update_time: Instant::now(),
            slot_count: 0,
            rounds: RoundCounts::default(),
            users: Default::default(),
            running: Default::default(),
            running_weight: 0,
            waiters: BTreeMap::new(),
            light_waiter_count: 0,
            peak_waiter_count: 0,
            max_standing_wait,
            overload_end: Instant::now(),
            retries: RetrySchedule::new(),
            size_gauge,
        };
        Arc::new(Self { state: Mutex::new(state), new_waiter: Notify::new(), was_overloaded: false.into() })
    }

    pub fn was_overloaded(&self) -> bool {
        self.was_overloaded.load(Relaxed)
    }

    /// Returns the key of a new query and whether it can start, or its refusal if it can neither start nor wait.
    fn check_arrival(
        &self,
        state: &mut WindowState,
        (user, size_factor): (&Name, u64),
        delays: Delays,
        now: Instant,
    ) -> Result<(SlotKey, bool), QueryError> {
        state.update_window(delays, now);
        if self.was_overloaded() != state.is_overloaded(now) {
            self.was_overloaded.store(state.is_overloaded(now), Relaxed);
        }
        state.slot_count += 1;
        let own = state.users.get(user).copied().unwrap_or_default();
        let excess_count = (own.running_count + own.waiting_count).saturating_sub(MAX_LIGHT_QUERY_COUNT);
        let key = SlotKey { excess_count, number: Reverse(state.slot_count) };
        let can_start = state.has_free_slot(user, size_factor);
        if can_start || state.can_wait(key, own, now) {
            Ok((key, can_start))
        } else {
            Err(state.refuse_query(key, user, now))
        }
    }

    pub fn find_refusal(&self, user: &Name, delays: Delays) -> Option<QueryError> {
        self.check_arrival(&mut self.state.lock(), (user, 1), delays, Instant::now()).err()
    }

    /// Cancel safe. A query waits only while [`Self::serve_waiters`] runs.
    pub async fn acquire_slot(
        self: &Arc<Self>,
        user: &Name,
        delays: Delays,
        SlotRequest { weight, size_factor }: SlotRequest,
    ) -> Result<Slot, QueryError> {
        let (key, receiver) = {
            let (state, now) = (&mut *self.state.lock(), Instant::now());
            let (key, can_start) = self.check_arrival(state, (user, size_factor), delays, now)?;
            if can_start {
                state.start_query(key, user.clone(), weight, now);
                return Ok(Slot { window: self.clone(), key });
            }
            let (sender, receiver) = oneshot::channel();
            state.waiters.insert(key, Waiter { user: user.clone(), weight, arrival_time: now, sender });
            state.users.entry(user.clone()).or_default().waiting_count += 1;
            state.light_waiter_count += usize::from(key.excess_count == 0);
            (key, receiver)
        };
        let slot = Slot { window: self.clone(), key };
        self.new_waiter.notify_one();
        receiver.await.expect("a waiter is removed only with a reply, or by its own slot").map(|()| slot)
    }

    /// Updates the window while queries wait, also if none arrives. Never returns.
    pub async fn serve_waiters(&self, get_delays: impl Fn() -> Delays) {
        loop {
            self.new_waiter.notified().await;
            while !self.state.lock().waiters.is_empty() {
                sleep(UPDATE_INTERVAL).await;
                let delays = get_delays();
                self.state.lock().update_window(delays, Instant::now());
            }
        }
    }
}
