//! A queue that serves users in rotation.

use std::collections::{BTreeMap, VecDeque};

use crate::task::UserKey;

/// Items of one user keep their order. Each user with an item gets one turn in each rotation.
#[derive(Debug)]
pub struct FairQueue<T> {
    /// No entry is empty.
    items: BTreeMap<UserKey, VecDeque<T>>,
    rotation: VecDeque<UserKey>,
    urgent_items: VecDeque<T>,
    /// The number of `items`.
    length: usize,
    /// The most items of one turn, and those that the current turn has had.
    turn_length: usize,
    served_count: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self::with_turn_length(1)
    }
}

impl<T> FairQueue<T> {
    pub fn with_turn_length(turn_length: usize) -> Self {
        Self {
            items: BTreeMap::new(),
            rotation: VecDeque::new(),
            urgent_items: VecDeque::new(),
            length: 0,
            turn_length,
            served_count: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.length + self.urgent_items.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn count_user_items(&self, user: UserKey) -> usize {
        self.items.get(&user).map_or(0, VecDeque::len)
    }

    pub fn push(&mut self, user: UserKey, item: T) {
        let items = self.items.entry(user).or_default();
        if items.is_empty() {
            self.rotation.push_back(user);
        }
        items.push_back(item);
        self.length += 1;
    }

    /// Queues `item` before all users' items. The caller bounds the rate of such items.
    pub fn push_urgent(&mut self, item: T) {
        self.urgent_items.push_back(item);
    }

    /// Returns the item that [`Self::pop`] would remove.
    pub fn peek(&self) -> Option<&T> {
        self.urgent_items.front().or_else(|| self.items.get(self.rotation.front()?)?.front())
    }

    pub fn pop(&mut self) -> Option<T> {
        if !self.urgent_items.is_empty() {
            return self.urgent_items.pop_front();
        }
        let user = self.rotation.pop_front()?;
        let items = self.items.get_mut(&user)?;
        let item = items.pop_front();
        self.served_count = if items.is_empty() { 0 } else { (self.served_count + 1) % self.turn_length };
        if items.is_empty() {
            self.items.remove(&user);
        } else if self.served_count > 0 {
            self.rotation.push_front(user);
        } else {
            self.rotation.push_back(user);
        }
        self.length -= 1;
        item
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&T) -> bool) {
        self.urgent_items.retain(&mut is_kept);
        self.items.retain(|_, items| {
            items.retain(&mut is_kept);
            !items.is_empty()
        });
        if self.rotation.front().is_some_and(|user| !self.items.contains_key(user)) {
            self.served_count = 0;
        }
        self.rotation.retain(|user| self.items.contains_key(user));
        self.length = self.items.values().map(VecDeque::len).sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_items_are_next() {
        let mut queue = FairQueue::default();
        [10, 20].into_iter().for_each(|item| queue.push(UserKey(item / 10), item));
        [30, 31].into_iter().for_each(|item| queue.push_urgent(item));
        assert_eq!(std::iter::from_fn(|| queue.pop()).collect::<Vec<_>>(), [30, 31, 10, 20]);
    }

    #[test]
    fn turn_has_at_most_its_length() {
        let mut queue = FairQueue::with_turn_length(2);
        for item in [10, 11, 12, 20, 30, 31, 32] {
            queue.push(UserKey(item / 10), item);
        }
        assert_eq!(std::iter::from_fn(|| queue.pop()).collect::<Vec<_>>(), [10, 11, 20, 30, 31, 12, 32]);
    }

    #[test]
    fn serves_users_in_rotation() {
        let mut queue = FairQueue::default();
        for item in [10, 11, 12, 13, 20, 30, 31, 40] {
            queue.push(UserKey(item / 10), item);
        }
        queue.retain(|&item| item != 11 && item != 40);
        assert_eq!((queue.len(), queue.count_user_items(UserKey(1)), queue.peek()), (6, 3, Some(&10)));
        assert_eq!(std::iter::from_fn(|| queue.pop()).collect::<Vec<_>>(), [10, 20, 30, 12, 31, 13]);
        assert!(queue.is_empty());
    }
}
