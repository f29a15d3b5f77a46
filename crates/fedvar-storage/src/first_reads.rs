//! Lets one read of an idle object end before the next ones start, so that a faulty object loses only one permit.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};

/// An object is idle after this time without a new read.
const IDLE_TIME: Duration = Duration::from_secs(2);
/// The longest wait for the first read, from its start.
const FIRST_READ_TIMEOUT: Duration = Duration::from_secs(1);

struct ActiveObject {
    first_read_end: CancellationToken,
    first_read_deadline: Instant,
    latest_read_time: Instant,
}

/// By path.
#[derive(Default)]
pub(crate) struct FirstReads(Mutex<BTreeMap<String, ActiveObject>>);

impl FirstReads {
    /// The first read of `path` gets a guard at once, and drops it after its first round. Other reads wait for that.
    pub async fn wait_for_first_read(&self, path: &str) -> Option<DropGuard> {
        let (first_read_end, deadline) = {
            let (objects, now) = (&mut *self.0.lock(), Instant::now());
            objects.retain(|_, object| now < object.latest_read_time + IDLE_TIME);
            let Some(object) = objects.get_mut(path) else {
                let first_read_end = CancellationToken::new();
                let (guard, first_read_deadline) = (first_read_end.clone().drop_guard(), now + FIRST_READ_TIMEOUT);
                objects
                    .insert(path.into(), ActiveObject { first_read_end, first_read_deadline, latest_read_time: now });
                return Some(guard);
            };
            object.latest_read_time = now;
            (object.first_read_end.clone(), object.first_read_deadline)
        };
        let _ = timeout_at(deadline, first_read_end.cancelled()).await;
        None
    }
}
