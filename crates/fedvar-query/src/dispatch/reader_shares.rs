//! Counts the running queries that each reader of a congested site has got a task from.
//!
//! Hashing gives the readers unequal shares, so one can have a long queue while the others have free permits.

use std::sync::Arc;

use fedvar_protocol::grants::WorkerId;
use parking_lot::Mutex;

/// A reader keeps its own tasks until it has this many more than another reader.
const MAX_EXCESS_COUNT: usize = 4;

/// Counts for its reader until it is dropped.
pub(super) type ShareToken = Arc<()>;

#[derive(Default)]
pub(super) struct ReaderShares(Mutex<foldhash::HashMap<WorkerId, ShareToken>>);

impl ReaderShares {
    /// Returns the first of `readers` that has about the least share, and adds a task to that share.
    pub fn select_reader<'a, T>(
        &self,
        readers: &'a [T],
        get_id: impl Fn(&T) -> WorkerId,
    ) -> Option<(&'a T, ShareToken)> {
        let mut tokens = self.0.lock();
        tokens.retain(|_, token| Arc::strong_count(token) > 1);
        let count_tasks = |reader: &T| tokens.get(&get_id(reader)).map_or(0, |token| Arc::strong_count(token) - 1);
        let min_count = readers.iter().map(count_tasks).min()?;
        let reader = readers.iter().find(|reader| count_tasks(reader) <= min_count + MAX_EXCESS_COUNT)?;
        Some((reader, tokens.entry(get_id(reader)).or_default().clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_reader_is_passed_only_while_it_has_too_many_tasks() {
        let (shares, readers) = (ReaderShares::default(), [7, 8]);
        let select_reader = || shares.select_reader(&readers, |&id| id).unwrap();
        let selections: Vec<_> = (0..8).map(|_| select_reader()).collect();
        assert_eq!(selections.iter().map(|(id, _)| **id).collect::<Vec<_>>(), [7, 7, 7, 7, 7, 8, 7, 8]);
        drop(selections);
        assert_eq!([(); 8].map(|()| *select_reader().0), [7; 8]);
    }
}
