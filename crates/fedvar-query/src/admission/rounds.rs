//! The count that every limit on running queries applies to.

/// The running queries of all users, as the rounds in which a rotation of the users would serve them.
#[derive(Default)]
pub(super) struct RoundCounts {
    /// At index `i`, the users with more than `i` queries. No entry is 0.
    user_counts: Vec<u32>,
}

impl RoundCounts {
    /// Adds a query of a user, and increments that user's `own_count`.
    pub fn add_query(&mut self, own_count: &mut u64) {
        self.user_counts.resize(self.user_counts.len().max(*own_count as usize + 1), 0);
        self.user_counts[*own_count as usize] += 1;
        *own_count += 1;
    }

    pub fn remove_query(&mut self, own_count: &mut u64) {
        *own_count -= 1;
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
        assert_eq!(rounds.user_counts, [2, 1, 1]);
    }
}
