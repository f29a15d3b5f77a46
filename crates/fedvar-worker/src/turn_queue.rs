//! A queue that serves users in rotation, and the items of the lowest rank between their turns.
//!
//! A rank can so favor any item, and still take only a bounded part of each user's share.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use fedvar_core::fair_queue::FairQueue;
use fedvar_core::task::UserKey;

type RankKey = (u128, UserKey);

pub(crate) struct TurnQueue<T> {
    items: FairQueue<(Option<RankKey>, T)>,
    /// No count is 0.
    item_counts: BTreeMap<RankKey, usize>,
    /// The turns that go by rank after each turn of the rotation, and how many of them remain.
    ranked_turn_count: u32,
    remaining_turn_count: u32,
}

impl<T> TurnQueue<T> {
    pub fn new(ranked_turn_count: u32) -> Self {
        Self { items: FairQueue::default(), item_counts: BTreeMap::new(), ranked_turn_count, remaining_turn_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// One user's items of one `rank` stay in order.
    pub fn push(&mut self, user: UserKey, rank: Option<u128>, item: T) {
        let key = rank.filter(|_| self.ranked_turn_count > 0).map(|rank| (rank, user));
        key.into_iter().for_each(|key| *self.item_counts.entry(key).or_default() += 1);
        self.items.push(user, (key, item));
    }

    /// Returns the user of the next item and its index among that user's items, if the turn goes by rank.
    fn find_ranked_item(&self) -> Option<(UserKey, usize)> {
        let key @ (_, user) = *self.item_counts.keys().next().filter(|_| self.remaining_turn_count > 0)?;
        Some((user, self.items.iter_user_items(user).position(|(item_key, _)| *item_key == Some(key))?))
    }

    /// Returns the item that [`Self::pop`] would remove.
    pub fn peek(&self) -> Option<&T> {
        let (_, item) = match self.find_ranked_item() {
            Some((user, index)) => self.items.iter_user_items(user).nth(index),
            None => self.items.peek(),
        }?;
        Some(item)
    }

    /// Removes the next item. The turn continues until [`Self::end_turn`].
    pub fn pop(&mut self) -> Option<T> {
        let (key, item) = match self.find_ranked_item() {
            Some((user, index)) => self.items.remove_user_item(user, index),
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
        self.remaining_turn_count = self.remaining_turn_count.checked_sub(1).unwrap_or(self.ranked_turn_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tens of an item are its user.
    fn list_order(ranked_turn_count: u32, get_rank: fn(u64) -> u64) -> Vec<u64> {
        let mut queue = TurnQueue::new(ranked_turn_count);
        for item in [10, 11, 20, 21, 22, 30, 31, 32] {
            queue.push(UserKey(item / 10), Some(get_rank(item).into()), item);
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
    fn lowest_rank_alternates_with_the_rotation() {
        assert_eq!(list_order(0, |item| 9 - item / 10), [10, 20, 30, 11, 21, 31, 22, 32]);
        assert_eq!(list_order(1, |item| 9 - item / 10), [10, 30, 20, 31, 32, 21, 11, 22]);
        assert_eq!(list_order(2, |item| 9 - item / 10), [10, 30, 31, 20, 32, 21, 11, 22]);
    }

    #[test]
    fn lower_rank_passes_earlier_items_of_its_user() {
        assert_eq!(list_order(1, |item| 9 - item % 10), [10, 22, 20, 32, 30, 11, 21, 31]);
    }
}
