//! Starts the queries of heavy users at the highest rate that does not delay light users.
//!
//! The rate starts low and rises while there is no queue, so the first second of a flood harms nobody either.

use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::Name;
use fedvar_protocol::task::WorkClass;
use parking_lot::Mutex;
use tokio::sync::Mutex as FifoMutex;
use tokio::time::{Instant, sleep_until};

use crate::plan::{Plan, TargetForm};

/// A user is light within this burst and this rate of cost.
const MAX_LIGHT_COST: f64 = 128.0;
const LIGHT_COST_PER_SECOND: f64 = 20.0;
/// Heavy users are paced for this long after the last query of a light one.
const LIGHT_USER_LIFETIME: Duration = Duration::from_secs(5);

/// The cost that all heavy users together can start in a second, in each queue.
const INITIAL_RATE: f64 = 500.0;
const MIN_RATE: f64 = 100.0;
const ADAPTATION_INTERVAL: Duration = Duration::from_millis(100);
/// The time that heavy users may add to a query of a light one.
const MAX_SHARED_DELAY: Duration = Duration::from_millis(20);
/// The same, while the rate is at most [`INITIAL_RATE`].
const MAX_INITIAL_DELAY: Duration = Duration::from_millis(60);
/// Paced tasks yield at the workers, so their own queue shows only in the time until half of their datasets have ended.
const MAX_PACED_DURATION: Duration = Duration::from_millis(400);
/// A late timer does not lower the rate, because this much unused time is kept.
const MAX_SAVED_TIME: Duration = Duration::from_millis(10);

/// Bounds the connections that waiting interactive queries hold. One user gets half.
const MAX_WAITING_COST: f64 = 3072.0;
/// The tasks of a user with more waiting cost yield at the workers.
const MAX_PRIORITY_COST: u32 = 64;
/// A user whose queue is full is refused for this long without a plan.
const REFUSAL_DURATION: Duration = Duration::from_millis(50);

/// Returns the CPU time of a query, in about that of a cached one. For a large query, it is that of its start.
pub(super) fn estimate_cost(plan: &Plan, is_uncached: bool) -> u32 {
    match (plan.class, &plan.target.form) {
        (WorkClass::Interactive, _) if !is_uncached => 1,
        (WorkClass::Interactive, TargetForm::Regions | TargetForm::VariantList(_)) => 8,
        (WorkClass::Interactive, _) => 2,
        _ => 32,
    }
}

/// Each array has one entry for interactive queries and one for the others.
struct UserPace {
    /// The level of a leaky bucket at `update_time`.
    recent_cost: f64,
    update_time: Instant,
    refusal_end: Instant,
    waiting_costs: [u32; 2],
    /// Only its holder waits for [`Pacer::next_start_times`], so the users take turns there.
    turns: Arc<[FifoMutex<()>; 2]>,
}

impl UserPace {
    fn new() -> Self {
        let now = Instant::now();
        Self { recent_cost: 0.0, update_time: now, refusal_end: now, waiting_costs: [0; 2], turns: Arc::default() }
    }

    fn compute_recent_cost(&self, now: Instant) -> f64 {
        (self.recent_cost - LIGHT_COST_PER_SECOND * (now - self.update_time).as_secs_f64()).max(0.0)
    }
}

struct PacerState {
    users: foldhash::HashMap<Name, UserPace>,
    waiting_costs: [u32; 2],
    last_light_user: Option<(Name, Instant)>,
    rate: f64,
    interval_start: Instant,
    /// Of the heavy users' queries that have started at once in this interval.
    unpaced_cost: f64,
    /// The paced queries of this interval that were on time, and that were late.
    sample_counts: [u32; 2],
}

impl PacerState {
    fn update_rate(&mut self, delay: Duration, now: Instant) {
        let elapsed = now - self.interval_start;
        if elapsed < ADAPTATION_INTERVAL {
            return;
        }
        self.interval_start = now;
        self.users.retain(|_, own| own.compute_recent_cost(now) > 0.0 || own.waiting_costs != [0; 2]);
        let [timely_count, late_count] = std::mem::take(&mut self.sample_counts);
        let rate = if delay > MAX_INITIAL_DELAY || 3 * late_count > timely_count {
            self.rate * 0.8
        } else if delay > MAX_SHARED_DELAY && self.rate > INITIAL_RATE {
            INITIAL_RATE.max(self.rate * 0.8)
        } else if self.waiting_costs != [0; 2] {
            self.rate * 1.02
        } else {
            // A rate that is not used is not known to be safe.
            INITIAL_RATE + (self.rate - INITIAL_RATE) * 0.98f64.powf(elapsed.div_duration_f64(ADAPTATION_INTERVAL))
        };
        self.rate = rate.max(MIN_RATE).max(std::mem::take(&mut self.unpaced_cost) / elapsed.as_secs_f64());
    }
}

pub(super) struct Pacer {
    state: Mutex<PacerState>,
    next_start_times: [FifoMutex<Instant>; 2],
}

fn describe_refusal(user: &Name) -> String {
    format!("user {user} sends more queries than the user's share of the service; retry later")
}

impl Pacer {
    pub fn new() -> Arc<Self> {
        let state = PacerState {
            users: Default::default(),
            waiting_costs: [0; 2],
            last_light_user: None,
            rate: INITIAL_RATE,
            interval_start: Instant::now(),
            unpaced_cost: 0.0,
            sample_counts: [0; 2],
        };
        Arc::new(Self { state: Mutex::new(state), next_start_times: [Instant::now(); 2].map(FifoMutex::new) })
    }

    /// Returns the cause of a refusal. `delay` is the time that queues now add to a query.
    pub fn check_user(&self, user: &Name, delay: Duration) -> Result<(), String> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.update_rate(delay, now);
        match state.users.get(user) {
            Some(own) if now < own.refusal_end => Err(describe_refusal(user)),
            _ => Ok(()),
        }
    }

    /// Returns a ticket if the query must wait for its turn, or the cause of a refusal.
    pub fn add_query(self: &Arc<Self>, user: &Name, plan: &Plan, cost: u32) -> Result<Option<Ticket>, String> {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let own = state.users.entry(user.clone()).or_insert_with(UserPace::new);
        own.recent_cost = (own.compute_recent_cost(now) + f64::from(cost)).min(2.0 * MAX_LIGHT_COST);
        own.update_time = now;
        if own.recent_cost <= MAX_LIGHT_COST {
            return Ok(None);
        }
        if state.last_light_user.as_ref().is_none_or(|(other, time)| other == user || now > *time + LIGHT_USER_LIFETIME)
        {
            state.unpaced_cost += f64::from(cost);
            return Ok(None);
        }
        let (is_interactive, max_wait) = (plan.class == WorkClass::Interactive, plan.timeout / 2);
        let queue_index = usize::from(!is_interactive);
        let counted_cost = f64::from(own.waiting_costs[queue_index] + state.waiting_costs[queue_index]);
        if counted_cost > state.rate * max_wait.as_secs_f64() || (is_interactive && counted_cost > MAX_WAITING_COST) {
            own.refusal_end = now + REFUSAL_DURATION;
            return Err(describe_refusal(user));
        }
        own.waiting_costs[queue_index] += cost;
        state.waiting_costs[queue_index] += cost;
        let (pacer, turns) = (self.clone(), own.turns.clone());
        let has_backlog = own.waiting_costs[queue_index] > MAX_PRIORITY_COST;
        Ok(Some(Ticket { has_backlog, pacer, user: user.clone(), turns, queue_index, cost, deadline: now + max_wait }))
    }

    /// A user counts as light only at the end of a query, because every flood is light at its start.
    pub fn record_finished_query(&self, user: &Name) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.users.get(user).is_none_or(|own| own.compute_recent_cost(now) <= MAX_LIGHT_COST) {
            state.last_light_user = Some((user.clone(), now));
        }
    }

    /// Call it when half of the datasets of a paced query have ended.
    pub fn record_duration(&self, duration: Duration) {
        self.state.lock().sample_counts[usize::from(duration > MAX_PACED_DURATION)] += 1;
    }

    fn get_rate(&self) -> f64 {
        self.state.lock().rate
    }
}

/// Counts as waiting until it is dropped.
pub(super) struct Ticket {
    pub has_backlog: bool,
    pacer: Arc<Pacer>,
    user: Name,
    turns: Arc<[FifoMutex<()>; 2]>,
    queue_index: usize,
    cost: u32,
    deadline: Instant,
}

impl Ticket {
    /// Returns after half of the query's timeout at the latest, because the rate can have fallen since its admission.
    pub async fn wait_for_turn(self) {
        let wait = async {
            let _user_turn = self.turns[self.queue_index].lock().await;
            let mut next_start_time = self.pacer.next_start_times[self.queue_index].lock().await;
            if *next_start_time > Instant::now() {
                sleep_until(*next_start_time).await;
            }
            let unused_time = next_start_time.elapsed().saturating_sub(MAX_SAVED_TIME);
            *next_start_time += unused_time + Duration::from_secs_f64(f64::from(self.cost) / self.pacer.get_rate());
        };
        let _ = tokio::time::timeout_at(self.deadline, wait).await;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut state = self.pacer.state.lock();
        state.waiting_costs[self.queue_index] -= self.cost;
        state.users.get_mut(&self.user).expect("a waiting user is kept").waiting_costs[self.queue_index] -= self.cost;
    }
}
