//! Shares one execution of a load among concurrent callers.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;

pub(crate) type Flight<V> = Shared<BoxFuture<'static, V>>;

struct Flights<K, V> {
    /// Each flight has a number, so that a flight that ends does not remove its successor.
    by_key: HashMap<K, (u64, WeakShared<BoxFuture<'static, V>>)>,
    started_count: u64,
}

pub(crate) struct SingleFlight<K, V>(Arc<Mutex<Flights<K, V>>>);

impl<K, V> Default for SingleFlight<K, V> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Flights { by_key: HashMap::default(), started_count: 0 })))
    }
}

/// Removes a flight's entry when the flight ends or is cancelled.
struct FlightGuard<K: Hash + Eq + Clone, V> {
    flights: Arc<Mutex<Flights<K, V>>>,
    key: K,
    number: u64,
}

impl<K: Hash + Eq + Clone, V> Drop for FlightGuard<K, V> {
    fn drop(&mut self) {
        if let Entry::Occupied(entry) = self.flights.lock().by_key.entry(self.key.clone())
            && entry.get().0 == self.number
        {
            entry.remove();
        }
    }
}

impl<K: Hash + Eq + Clone + Send + 'static, V: Clone + Send + Sync + 'static> SingleFlight<K, V> {
    /// Joins the load of `key`, or starts one. The load is cancelled when its last caller is.
    pub fn join_load<F>(&self, key: K, create_load: impl FnOnce() -> F) -> Flight<V>
    where
        F: Future<Output = V> + Send + 'static,
    {
        self.join_or_start(key, create_load).0
    }

    /// Joins the load of `key`, or starts one that continues without callers.
    pub fn join_detached_load<F>(&self, key: K, create_load: impl FnOnce() -> F) -> Flight<V>
    where
        F: Future<Output = V> + Send + 'static,
    {
        let (flight, is_new) = self.join_or_start(key, create_load);
        if is_new {
            tokio::spawn(flight.clone().map(drop));
        }
        flight
    }

    pub fn is_loading(&self, key: &K) -> bool {
        self.0.lock().by_key.contains_key(key)
    }

    fn join_or_start<F>(&self, key: K, create_load: impl FnOnce() -> F) -> (Flight<V>, bool)
    where
        F: Future<Output = V> + Send + 'static,
    {
        let mut flights = self.0.lock();
        if let Some(flight) = flights.by_key.get(&key).and_then(|(_, flight)| flight.upgrade()) {
            return (flight, false);
        }
        flights.started_count += 1;
        let (load, number) = (create_load(), flights.started_count);
        let guard = FlightGuard { flights: self.0.clone(), key: key.clone(), number };
        let flight = load.inspect(move |_| drop(guard)).boxed().shared();
        flights.by_key.insert(key, (number, flight.downgrade().expect("the flight was not polled")));
        (flight, true)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn concurrent_callers_share_one_load() {
        let flights = SingleFlight::default();
        let (first, second) = (flights.join_load("key", || ready(1)), flights.join_load("key", || ready(2)));
        assert_eq!(second.await, 1);
        assert_eq!(flights.join_load("key", || ready(3)).await, 3);
        assert_eq!(first.await, 1);
    }

    #[tokio::test]
    async fn load_without_callers_is_cancelled() {
        let flights = SingleFlight::default();
        drop(flights.join_load("key", pending));
        assert!(flights.0.lock().by_key.is_empty());
        assert_eq!(flights.join_load("key", || ready(2)).await, 2);
    }
}
