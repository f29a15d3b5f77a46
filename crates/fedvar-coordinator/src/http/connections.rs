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

/// The start of a connection's idle period, and its number.
type IdleKey = (Instant, u64);

pub struct ConnectionTable {
    permits: Arc<Semaphore>,
    opened_count: AtomicU64,
    idle_connections: Mutex<BTreeMap<IdleKey, Arc<Notify>>>,
}

/// Counts against the limit until it is dropped.
pub struct ConnectionSlot {
    table: Arc<ConnectionTable>,
    key: Mutex<IdleKey>,
    close_request: Arc<Notify>,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionTable {
    pub fn new(max_count: usize) -> Arc<Self> {
        let permits = Arc::new(Semaphore::new(max_count));
        Arc::new(Self { permits, opened_count: AtomicU64::new(0), idle_connections: Mutex::default() })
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
        let key = Mutex::new((Instant::now(), self.opened_count.fetch_add(1, Relaxed)));
        let slot = ConnectionSlot { table: self.clone(), key, close_request: Arc::default(), _permit: permit };
        slot.mark_idle();
        slot
    }

    pub fn close_oldest_idle_connection(&self) {
        let mut connections = self.idle_connections.lock();
        if let Some(entry) = connections.first_entry().filter(|entry| entry.key().0.elapsed() >= MIN_IDLE_TIME) {
            entry.remove().notify_one();
        }
    }
}

impl ConnectionSlot {
    pub fn mark_idle(&self) {
        let mut key = self.key.lock();
        key.0 = Instant::now();
        self.table.idle_connections.lock().insert(*key, self.close_request.clone());
    }

    pub fn mark_busy(&self) {
        let key = *self.key.lock();
        self.table.idle_connections.lock().remove(&key);
    }

    pub async fn wait_for_close_request(&self) {
        self.close_request.notified().await;
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.mark_busy();
    }
}
