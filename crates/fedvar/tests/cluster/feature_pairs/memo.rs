//! Results of the model that a document needs again for its sites, its datasets and its groups.

use std::collections::BTreeMap;
use std::sync::Mutex;

pub struct Memo<K, V>(Mutex<BTreeMap<K, V>>);

impl<K: Ord, V: Clone> Memo<K, V> {
    pub const fn new() -> Self {
        Self(Mutex::new(BTreeMap::new()))
    }

    /// `key` has every input of `compute`, which runs without the lock.
    pub fn get_or_compute(&self, key: K, compute: impl FnOnce() -> V) -> V {
        let known_value = self.0.lock().unwrap().get(&key).cloned();
        known_value.unwrap_or_else(|| {
            let value = compute();
            self.0.lock().unwrap().insert(key, value.clone());
            value
        })
    }
}

impl<K: Ord, V: Clone> Default for Memo<K, V> {
    fn default() -> Self {
        Self::new()
    }
}
