//! The latest reads of a dataset that bypassed the cache.
//!
//! Their number is fixed and their age is not, so the share of admitted misses does not grow with load.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use fedvar_core::task::UserKey;
use parking_lot::Mutex;

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Miss {
    pub contig_number: u32,
    pub windows: RangeInclusive<u64>,
    /// The user of a read that has not succeeded yet. That user's next read may be a retry, and not a second miss.
    pub pending_user: Option<UserKey>,
}

#[derive(Default)]
pub(crate) struct RecentMisses(Mutex<VecDeque<Miss>>);

impl RecentMisses {
    /// Returns whether a read of `window` for `user` would repeat a recent miss.
    pub fn is_repeated(&self, contig_number: u32, window: u64, user: UserKey) -> bool {
        let is_match = |miss: &Miss| miss.contig_number == contig_number && miss.windows.contains(&window);
        self.0.lock().iter().any(|miss| is_match(miss) && miss.pending_user != Some(user))
    }

    /// Makes `miss` the latest of at most `capacity` misses, in place of an earlier one of the same windows.
    pub fn record_miss(&self, miss: Miss, capacity: usize) {
        let mut misses = self.0.lock();
        misses.retain(|earlier| (earlier.contig_number, &earlier.windows) != (miss.contig_number, &miss.windows));
        misses.push_front(miss);
        misses.truncate(capacity);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pending_miss_counts_for_other_users_only() {
        let (misses, [first_user, second_user]) = (RecentMisses::default(), [1, 2].map(UserKey));
        let miss = Miss { contig_number: 0, windows: 4..=5, pending_user: Some(first_user) };
        misses.record_miss(miss.clone(), 2);
        assert_eq!([first_user, second_user].map(|user| misses.is_repeated(0, 5, user)), [false, true]);
        misses.record_miss(Miss { pending_user: None, ..miss }, 2);
        assert_eq!([3, 4].map(|window| misses.is_repeated(0, window, first_user)), [false, true]);
    }
}
