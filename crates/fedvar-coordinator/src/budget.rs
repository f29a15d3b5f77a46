//! A limit on memory or requests, which no single holder can exhaust with many uses.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::error::{ApiError, ApiResult};

pub struct Budget<H> {
    /// What the budget is spent on, for messages.
    subject: &'static str,
    size: usize,
    /// The most that one holder can have in more than one reservation. It never gets more than twice what is free.
    share_size: usize,
    usage: Mutex<Usage<H>>,
}

struct Usage<H> {
    total_size: usize,
    sizes_by_holder: HashMap<H, usize>,
}

impl<H: Clone + Eq + Hash> Budget<H> {
    pub fn new(subject: &'static str, size: usize, share_size: usize) -> Arc<Self> {
        let usage = Mutex::new(Usage { total_size: 0, sizes_by_holder: HashMap::new() });
        Arc::new(Self { subject, size, share_size, usage })
    }

    pub fn reserve(self: &Arc<Self>, holder: H, size: usize) -> ApiResult<Reservation<H>> {
        let mut reservation = Reservation { budget: self.clone(), holder, size: 0 };
        reservation.grow(size).map(|()| reservation)
    }
}

/// A part of a budget, which is returned when this is dropped.
pub struct Reservation<H: Clone + Eq + Hash> {
    budget: Arc<Budget<H>>,
    holder: H,
    size: usize,
}

impl<H: Clone + Eq + Hash> Reservation<H> {
    pub fn grow(&mut self, added_size: usize) -> ApiResult<()> {
        let Budget { subject, size, share_size, usage } = &*self.budget;
        let mut usage = usage.lock();
        let held_size = usage.sizes_by_holder.get(&self.holder).copied().unwrap_or(0);
        if held_size > self.size
            && held_size + added_size > (*share_size).min(2 * size.saturating_sub(usage.total_size))
        {
            return Err(ApiError::busy(format!("you have too many {subject}")));
        }
        // A reservation above the whole budget would never fit, so it needs only half of the budget to be free.
        let is_oversized = self.size == 0 && added_size > *size;
        if usage.total_size + if is_oversized { size / 2 } else { added_size } > *size {
            return Err(ApiError::busy(format!("this coordinator has too many {subject}")));
        }
        usage.total_size += added_size;
        usage.sizes_by_holder.insert(self.holder.clone(), held_size + added_size);
        self.size += added_size;
        Ok(())
    }
}

impl<H: Clone + Eq + Hash> Drop for Reservation<H> {
    fn drop(&mut self) {
        let mut usage = self.budget.usage.lock();
        usage.total_size -= self.size;
        match usage.sizes_by_holder.get_mut(&self.holder) {
            Some(held_size) if *held_size > self.size => *held_size -= self.size,
            _ => drop(usage.sizes_by_holder.remove(&self.holder)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservation_above_the_budget_is_admitted_one_at_a_time() {
        let budget = Budget::new("bodies", 100, 25);
        let reservations =
            [("a", 10), ("b", 150), ("c", 150), ("a", 1)].map(|(holder, size)| budget.reserve(holder, size));
        assert_eq!(reservations.each_ref().map(Result::is_ok), [true, true, false, false]);
    }

    #[test]
    fn holder_exceeds_its_share_only_with_a_single_reservation() {
        let budget = Budget::new("bodies", 100, 25);
        let requests = [("a", 20), ("a", 5), ("a", 1), ("b", 70), ("c", 6)];
        let reservations = requests.map(|(holder, size)| budget.reserve(holder, size));
        assert_eq!(reservations.each_ref().map(Result::is_ok), [true, true, false, true, false]);
        drop(reservations);
        let usage = budget.usage.lock();
        assert_eq!((usage.total_size, usage.sizes_by_holder.len()), (0, 0));
    }
}
