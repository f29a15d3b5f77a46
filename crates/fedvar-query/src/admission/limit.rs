//! The two parts of every limit: its size, which follows a delay, and the count that it applies to.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;

const DOUBLING_TIME: Duration = Duration::from_millis(950);
/// The part of the usage that a reduction keeps.
const REDUCTION_FACTOR: f64 = 0.9;

/// A limit on running queries that shrinks while they are delayed.
pub(super) struct AdaptiveLimit {
    value: u64,
    range: RangeInclusive<u64>,
    interval: Duration,
    interval_start: Instant,
    /// The samples of the current interval that were on time, and that were late.
    sample_counts: [u32; 2],
}

impl AdaptiveLimit {
    pub fn new(range: RangeInclusive<u64>, interval: Duration) -> Self {
        Self { value: *range.end(), range, interval, interval_start: Instant::now(), sample_counts: [0; 2] }
    }

    pub fn record_sample(&mut self, is_late: bool) {
        self.sample_counts[usize::from(is_late)] += 1;
    }

    /// Lowers the limit to below `used_count` after an interval in which over a quarter of the samples
    /// were late, and otherwise raises it.
    pub fn update_value(&mut self, used_count: u64) -> u64 {
        let elapsed = self.interval_start.elapsed();
        if elapsed < self.interval {
            return self.value;
        }
        let [timely_count, late_count] = std::mem::take(&mut self.sample_counts);
        self.interval_start = Instant::now();
        let (is_late, is_limiting) = (3 * late_count > timely_count, 2 * used_count >= self.value);
        let (min_value, max_value) = (*self.range.start(), *self.range.end());
        if is_late && used_count > min_value {
            self.value = ((used_count as f64 * REDUCTION_FACTOR) as u64).clamp(min_value, self.value);
        } else if !is_late && (timely_count > 0 || !is_limiting) {
            self.value = ((self.value as f64 * elapsed.div_duration_f64(DOUBLING_TIME).exp2()) as u64).min(max_value);
        }
        self.value
    }
}

/// The running queries of all users, as the rounds in which a rotation of the users would serve them.
#[derive(Default)]
pub(super) struct RoundCounts {
    /// At index `i`, the users with more than `i` queries. No entry is 0.
    user_counts: Vec<u32>,
    pub query_count: u64,
}

impl RoundCounts {
    /// Adds a query of a user, and increments that user's `own_count`.
    pub fn add_query(&mut self, own_count: &mut u64) {
        self.user_counts.resize(self.user_counts.len().max(*own_count as usize + 1), 0);
        self.user_counts[*own_count as usize] += 1;
        *own_count += 1;
        self.query_count += 1;
    }

    pub fn remove_query(&mut self, own_count: &mut u64) {
        *own_count -= 1;
        self.query_count -= 1;
        self.user_counts[*own_count as usize] -= 1;
        self.user_counts.pop_if(|user_count| *user_count == 0);
    }

    /// Returns the queries that precede the next one of a user who has `own_count`. However many
    /// queries another user has, at most `own_count + 1` of them count.
    pub fn count_preceding_queries(&self, own_count: u64) -> u64 {
        self.user_counts.iter().take(own_count as usize + 1).sum::<u32>().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_counts_only_up_to_the_round_of_the_next_query() {
        let (mut rounds, mut own_counts) = (RoundCounts::default(), [0; 3]);
        for (own_count, query_count) in own_counts.iter_mut().zip([100, 3, 1]) {
            (0..query_count).for_each(|_| rounds.add_query(own_count));
        }
        assert_eq!([0, 1, 3, 100].map(|own_count| rounds.count_preceding_queries(own_count)), [3, 5, 8, 104]);
        (0..100).for_each(|_| rounds.remove_query(&mut own_counts[0]));
        assert_eq!((rounds.query_count, rounds.user_counts.len()), (4, 3));
    }
}
