//! The latest reads of a dataset that bypassed the cache.
//!
//! Their number is fixed and their age is not, so the share of admitted misses does not grow with load.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use fedvar_protocol::task::UserKey;
use parking_lot::Mutex;

/// A window is hot if one of this many latest misses was in it (journal/worker-cache.md).
const RECENT_MISS_COUNT: usize = 16;
/// A window is in a hot zone if [`MIN_ZONE_MISS_COUNT`] of this many misses were within [`ZONE_RADIUS`] windows.
const ZONE_HISTORY_LENGTH: usize = 128;
const MIN_ZONE_MISS_COUNT: usize = 6;
const ZONE_RADIUS: u64 = 8;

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
    /// Returns whether `window`, which `user` asks for, will probably be asked for again soon.
    pub fn is_hot(&self, contig_number: u32, window: u64, user: UserKey) -> bool {
        let is_near = |miss: &Miss, radius: u64| {
            miss.contig_number == contig_number
                && (miss.windows.start().saturating_sub(radius)..=miss.windows.end() + radius).contains(&window)
                && miss.pending_user != Some(user)
        };
        let misses = self.0.lock();
        let zone_misses = misses.iter().take(ZONE_HISTORY_LENGTH).filter(|miss| is_near(miss, ZONE_RADIUS));
        misses.iter().take(RECENT_MISS_COUNT).any(|miss| is_near(miss, 0)) || zone_misses.count() >= MIN_ZONE_MISS_COUNT
    }

    /// Makes `miss` the latest one, in place of an earlier one of the same windows.
    pub fn record_miss(&self, miss: Miss) {
        let mut misses = self.0.lock();
        misses.retain(|earlier| (earlier.contig_number, &earlier.windows) != (miss.contig_number, &miss.windows));
        misses.push_front(miss);
        misses.truncate(ZONE_HISTORY_LENGTH);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pending_miss_counts_for_other_users_only() {
        let (misses, users) = (RecentMisses::default(), [1, 2].map(UserKey));
        let miss = Miss { contig_number: 0, windows: 4..=5, pending_user: Some(users[0]) };
        misses.record_miss(miss.clone());
        assert_eq!(users.map(|user| misses.is_hot(0, 5, user)), [false, true]);
        misses.record_miss(Miss { pending_user: None, ..miss });
        assert_eq!([3, 4].map(|window| misses.is_hot(0, window, users[0])), [false, true]);
    }

    #[test]
    fn window_among_many_misses_is_hot_at_its_first_miss() {
        let misses = RecentMisses::default();
        for window in [100, 102, 104, 106, 108, 110] {
            assert!(!misses.is_hot(0, 105, UserKey(0)));
            misses.record_miss(Miss { contig_number: 0, windows: window..=window, pending_user: None });
        }
        let is_hot = |(contig_number, window)| misses.is_hot(contig_number, window, UserKey(0));
        assert_eq!([(0, 105), (0, 120), (1, 105)].map(is_hot), [true, false, false]);
    }
}
