//! The limit on client connections, at which the connection that has been idle for the longest is closed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// The descriptors that clients leave to the ledger, the stored results and the other nodes.
const RESERVED_DESCRIPTOR_COUNT: u64 = 2048;
/// A connection that is still writing a response takes longer to close, and another one is then closed too.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(20);
/// A younger connection is not closed, because its request may be in transit.
const MIN_IDLE_TIME: Duration = Duration::from_millis(100);

/// Lowers `max_count` to what the process's limit on open files allows.
pub fn fit_connection_count(max_count: usize) -> std::io::Result<usize> {
    let (descriptor_count, _) = rlimit::Resource::NOFILE.get()?;
    let available_count = descriptor_count - RESERVED_DESCRIPTOR_COUNT.min(descriptor_count / 2);
    if available_count >= max_count as u64 {
        return Ok(max_count);
    }
    tracing::warn!(
        "the limit of {descriptor_count} open files lowers --max-connections {max_count} to {available_count}"
    );
    Ok(available_count as usize)
}

/// A time that is at most the start of a connection's next idle period, and its number.
type IdleKey = (Instant, u64);

struct Connection {
    /// `None` while a handler runs.
    idle_start_time: Mutex<Option<Instant>>,
    /// Its entry in the table, which a request leaves alone.
    key: Mutex<IdleKey>,
    close_request: Notify,
}

pub struct ConnectionTable {
    permits: Arc<Semaphore>,
    opened_count: AtomicU64,
    connections: Mutex<BTreeMap<IdleKey, Arc<Connection>>>,
}

/// Counts against the limit until it is dropped.
pub struct ConnectionSlot {
    table: Arc<ConnectionTable>,
    connection: Arc<Connection>,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionTable {
    pub fn new(max_count: usize) -> Arc<Self> {
        let permits = Arc::new(Semaphore::new(max_count));
        Arc::new(Self { permits, opened_count: AtomicU64::new(0), connections: Mutex::default() })
    }

    pub async fn acquire_slot(self: &Arc<Self>) -> ConnectionSlot {
        let mut permit = self.permits.clone().try_acquire_owned().ok();
        let permit = loop {
            if let Some(permit) = permit {
                break permit;
            }
            self.close_oldest_idle_connection();
            permit = timeout(CLOSE_TIMEOUT, self.permits.clone().acquire_owned()).await.ok().and_then(Result::ok);
        };
        let key = (Instant::now(), self.opened_count.fetch_add(1, Relaxed));
        let connection =
            Arc::new(Connection { idle_start_time: Some(key.0).into(), key: key.into(), close_request: Notify::new() });
        self.connections.lock().insert(key, connection.clone());
        ConnectionSlot { table: self.clone(), connection, _permit: permit }
    }

    pub fn close_oldest_idle_connection(&self) {
        self.close_idle_connection(MIN_IDLE_TIME);
    }

    /// Closes the connection that has been idle for the longest, if that is at least `min_idle_time`.
    pub fn close_idle_connection(&self, min_idle_time: Duration) -> bool {
        let (mut connections, now) = (self.connections.lock(), Instant::now());
        while let Some(entry) = connections.first_entry().filter(|entry| entry.key().0 + min_idle_time <= now) {
            let ((time, number), connection) = entry.remove_entry();
            let idle_start_time = *connection.idle_start_time.lock();
            if idle_start_time.is_some_and(|start_time| start_time <= time) {
                connection.close_request.notify_one();
                return true;
            }
            let key = (idle_start_time.unwrap_or(now), number);
            *connection.key.lock() = key;
            connections.insert(key, connection);
        }
        false
    }

    /// Closes every connection once it has answered its request.
    pub fn close_all_connections(&self) {
        self.connections.lock().values().for_each(|connection| connection.close_request.notify_one());
    }
}

impl ConnectionSlot {
    pub fn mark_idle(&self) {
        *self.connection.idle_start_time.lock() = Some(Instant::now());
    }

    pub fn mark_busy(&self) {
        *self.connection.idle_start_time.lock() = None;
    }

    pub async fn wait_for_close_request(&self) {
        self.connection.close_request.notified().await;
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let mut connections = self.table.connections.lock();
        connections.remove(&*self.connection.key.lock());
    }
}

#[tokio::test(start_paused = true)]
async fn connection_that_is_idle_for_the_longest_is_closed_first() {
    use futures::FutureExt;

    let table = ConnectionTable::new(3);
    let slots = [table.acquire_slot().await, table.acquire_slot().await, table.acquire_slot().await];
    slots[0].mark_busy();
    for index in [2, 1] {
        tokio::time::advance(MIN_IDLE_TIME).await;
        slots[index].mark_idle();
    }
    tokio::time::advance(MIN_IDLE_TIME).await;
    for expected_index in [Some(2), Some(1), None] {
        table.close_oldest_idle_connection();
        assert_eq!(
            slots.iter().position(|slot| slot.wait_for_close_request().now_or_never().is_some()),
            expected_index
        );
    }
    drop(slots);
    assert!(table.connections.lock().is_empty());
}
