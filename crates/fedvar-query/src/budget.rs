//! Each user's hourly budgets of variants and rows at this coordinator.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fedvar_protocol::Name;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::QueryError;

pub(crate) const BUDGET_EXCEEDED_CODE: &str = "budget_exceeded";
const PERIOD: Duration = Duration::from_secs(3600);
const MIN_CLEANUP_SIZE: usize = 1024;

/// A token bucket for each user, which holds one hour's amount and refills continuously.
pub(crate) struct Budget {
    unit_name: &'static str,
    hourly_amount: u64,
    state: Mutex<BudgetState>,
}

struct BudgetState {
    /// The time at which each user's bucket is full again.
    refill_times: foldhash::HashMap<Name, Instant>,
    /// Full buckets are removed when the map reaches this size.
    cleanup_size: usize,
}

impl Budget {
    pub fn new(unit_name: &'static str, hourly_amount: u64) -> Self {
        let state = BudgetState { refill_times: Default::default(), cleanup_size: MIN_CLEANUP_SIZE };
        Self { unit_name, hourly_amount, state: Mutex::new(state) }
    }

    fn compute_refill_duration(&self, amount: u64) -> Duration {
        PERIOD.mul_f64((amount as f64 / self.hourly_amount.max(1) as f64).min(1e5))
    }

    /// Refuses `amount` unless the user's bucket holds it.
    pub fn check_amount(&self, user: &Name, amount: u64) -> Result<(), QueryError> {
        let (unit_name, hourly_amount) = (self.unit_name, self.hourly_amount);
        if amount > hourly_amount {
            let message =
                format!("the query needs {amount} {unit_name}, and a user's budget is {hourly_amount} an hour");
            return Err(QueryError::too_large(message));
        }
        let refill_time = self.state.lock().refill_times.get(user).copied();
        let debt = refill_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(Instant::now()));
        match (debt + self.compute_refill_duration(amount)).checked_sub(PERIOD).filter(|delay| !delay.is_zero()) {
            None => Ok(()),
            Some(delay) => {
                let message = format!("user {user} has used the budget of {hourly_amount} {unit_name} an hour");
                Err(QueryError::busy(BUDGET_EXCEEDED_CODE, delay, message))
            }
        }
    }

    /// Takes an estimate of what a query will use, so that concurrent queries cannot all spend the same rest.
    pub fn reserve_amount(self: &Arc<Self>, user: &Name, estimate: u64) -> Reservation {
        let amount = estimate.min(self.hourly_amount.saturating_mul(2));
        self.charge_amount(user, amount);
        Reservation { budget: self.clone(), user: user.clone(), amount: amount.into() }
    }

    /// Takes `amount` even if that overdraws the bucket.
    pub fn charge_amount(&self, user: &Name, amount: u64) {
        let (now, state) = (Instant::now(), &mut *self.state.lock());
        let refill_time = state.refill_times.entry(user.clone()).or_insert(now);
        *refill_time = now.max(*refill_time) + self.compute_refill_duration(amount);
        if state.refill_times.len() >= state.cleanup_size {
            state.refill_times.retain(|_, refill_time| *refill_time > now);
            state.cleanup_size = MIN_CLEANUP_SIZE.max(2 * state.refill_times.len());
        }
    }
}

/// Dropping it returns the reserved amount.
pub struct Reservation {
    budget: Arc<Budget>,
    user: Name,
    amount: AtomicU64,
}

impl Reservation {
    /// The query has used its whole estimate.
    pub fn settle_whole(&self) {
        self.amount.store(0, Ordering::Relaxed);
    }

    /// Replaces the estimate by what the query has used.
    pub fn settle_amount(&self, used_amount: u64) {
        let refund = self.budget.compute_refill_duration(self.amount.swap(0, Ordering::Relaxed));
        let (charge, now) = (self.budget.compute_refill_duration(used_amount), Instant::now());
        let mut state = self.budget.state.lock();
        let refill_time = state.refill_times.entry(self.user.clone()).or_insert(now);
        *refill_time = now + (refill_time.saturating_duration_since(now) + charge).saturating_sub(refund);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if *self.amount.get_mut() > 0 {
            self.settle_amount(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reservation_counts_until_it_is_settled_or_dropped() {
        let (budget, user) = (Arc::new(Budget::new("rows", 1_000)), Name::from("alice"));
        let [first, second] = [(); 2].map(|()| budget.reserve_amount(&user, 600));
        assert!(budget.check_amount(&user, 1).is_err() && budget.check_amount(&"bob".into(), 1).is_ok());
        first.settle_amount(100);
        drop((first, second));
        assert!(budget.check_amount(&user, 899).is_ok() && budget.check_amount(&user, 901).is_err());
    }
}
