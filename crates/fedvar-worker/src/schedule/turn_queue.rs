//! A queue that serves users in rotation, and the items of the lowest rank between their turns.
//!
//! A rank can so favor any item, and still take only a bounded part of each user's share.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_protocol::task::UserKey;

/// An item's user, and its number in the order of arrival.
type ItemKey = (UserKey, u64);

pub(crate) struct TurnQueue<T> {
    items: BTreeMap<ItemKey, (Option<u128>, T)>,
    /// The rank, number and user of each item that has a rank.
    ranks: BTreeSet<(u128, u64, UserKey)>,
    pushed_count: u64,
    /// The rotation continues with the next higher user.
    last_user: UserKey,
    /// The turns that go by rank after each turn of the rotation, and how many of them remain.
    ranked_turn_count: u32,
    remaining_turn_count: u32,
}

impl<T> TurnQueue<T> {
    pub fn new(ranked_turn_count: u32) -> Self {
        Self {
            items: BTreeMap::new(),
            ranks: BTreeSet::new(),
            pushed_count: 0,
            last_user: UserKey(0),
            ranked_turn_count,
            remaining_turn_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// One user's items of one `rank` stay in order.
    pub fn push(&mut self, user: UserKey, rank: Option<u128>, item: T) {
        self.pushed_count += 1;
        self.ranks.extend(rank.map(|rank| (rank, self.pushed_count, user)));
        self.items.insert((user, self.pushed_count), (rank, item));
    }

    /// Returns `None` unless the turn goes by rank.
    fn find_ranked_key(&self) -> Option<ItemKey> {
        self.ranks.first().filter(|_| self.remaining_turn_count > 0).map(|&(_, number, user)| (user, number))
    }

    fn find_rotation_key(&self) -> Option<ItemKey> {
        self.items.range((self.last_user, u64::MAX)..).chain(&self.items).next().map(|(&key, _)| key)
    }

    /// Returns the item that [`Self::pop`] would remove.
    pub fn peek(&self) -> Option<&T> {
        Some(&self.items[&self.find_ranked_key().or_else(|| self.find_rotation_key())?].1)
    }

    /// Removes the next item. The turn continues until [`Self::end_turn`].
    pub fn pop(&mut self) -> Option<T> {
        let (user, number) =
            self.find_ranked_key().or_else(|| self.find_rotation_key().inspect(|&(user, _)| self.last_user = user))?;
        let (rank, item) = self.items.remove(&(user, number))?;
        if let Some(rank) = rank {
            self.ranks.remove(&(rank, number, user));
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
        assert!(queue.is_empty() && queue.ranks.is_empty());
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
