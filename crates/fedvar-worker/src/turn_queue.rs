//! A queue that serves users in rotation, and the oldest query between their turns.
//!
//! With rotation alone, each wave of scans slows the longest scans of the waves before it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use fedvar_core::fair_queue::FairQueue;
use fedvar_core::task::UserKey;

/// Query IDs ascend with the time of submission.
type QueryKey = (u128, UserKey);

pub(crate) struct TurnQueue<T> {
    items: FairQueue<(Option<QueryKey>, T)>,
    /// The number of items of each query that has any.
    item_counts: BTreeMap<QueryKey, usize>,
    /// The turns of the oldest query after each turn of the rotation, and how many of them remain.
    oldest_turn_count: u32,
    remaining_turn_count: u32,
}

impl<T> TurnQueue<T> {
    pub fn new(oldest_turn_count: u32) -> Self {
        Self { items: FairQueue::default(), item_counts: BTreeMap::new(), oldest_turn_count, remaining_turn_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// One user's items stay in order. An item without `query_id` gives its user no further turn.
    pub fn push(&mut self, user: UserKey, query_id: Option<u128>, item: T) {
        let key = query_id.filter(|_| self.oldest_turn_count > 0).map(|query_id| (query_id, user));
        key.into_iter().for_each(|key| *self.item_counts.entry(key).or_default() += 1);
        self.items.push(user, (key, item));
    }

    /// Returns the user of the oldest query, if the turn is that query's.
    fn find_oldest_user(&self) -> Option<UserKey> {
        self.item_counts.keys().next().filter(|_| self.remaining_turn_count > 0).map(|&(_, user)| user)
    }

    /// Returns the item that [`Self::pop`] would remove.
    pub fn peek(&self) -> Option<&T> {
        let entry = self.find_oldest_user().map_or_else(|| self.items.peek(), |user| self.items.peek_user_item(user));
        entry.map(|(_, item)| item)
    }

    /// Removes the next item. The turn continues until [`Self::end_turn`].
    pub fn pop(&mut self) -> Option<T> {
        let (key, item) = match self.find_oldest_user() {
            Some(user) => self.items.pop_user_item(user),
            None => self.items.pop(),
        }?;
        if let Some(Entry::Occupied(mut entry)) = key.map(|key| self.item_counts.entry(key)) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        Some(item)
    }

    pub fn end_turn(&mut self) {
        self.remaining_turn_count = self.remaining_turn_count.checked_sub(1).unwrap_or(self.oldest_turn_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tens of an item are its user. The user with the highest number has the oldest query.
    fn list_order(oldest_turn_count: u32) -> Vec<u64> {
        let mut queue = TurnQueue::new(oldest_turn_count);
        for item in [10, 11, 20, 21, 22, 30, 31, 32] {
            queue.push(UserKey(item / 10), Some(u128::from(9 - item / 10)), item);
        }
        let take_turn = || {
            let (expected_item, item) = (queue.peek().copied(), queue.pop());
            assert_eq!(item, expected_item);
            queue.end_turn();
            item
        };
        let items = std::iter::from_fn(take_turn).collect();
        assert!(queue.is_empty() && queue.item_counts.is_empty());
        items
    }

    #[test]
    fn oldest_query_alternates_with_the_rotation() {
        assert_eq!(list_order(0), [10, 20, 30, 11, 21, 31, 22, 32]);
        assert_eq!(list_order(1), [10, 30, 20, 31, 32, 21, 11, 22]);
        assert_eq!(list_order(2), [10, 30, 31, 20, 32, 21, 11, 22]);
    }
}
