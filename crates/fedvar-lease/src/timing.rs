//! The durations on which the cap depends. Every node must use the same values.

use std::time::Duration;

use fedvar_storage::MAX_DELIVERY_DELAY;

/// Counted from the moment at which a worker sends a heartbeat. It outlasts a leader election.
pub const LEASE_DURATION: Duration = Duration::from_secs(8);

/// The longest time for which the leader delays a reply while nothing changes.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);

/// A worker that sends no heartbeat for this long is suspended. Safety does not depend on it.
pub const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(2);

/// How long one permit stays reserved for a worker that may only be paused.
pub const RESERVE_DURATION: Duration = Duration::from_secs(24 * 3600);

/// Returns the time from a worker's suspension until a site has stopped working on its requests.
///
/// The margin covers 1 s in the network and a difference of 1% between clock rates.
pub fn compute_quarantine(max_read_duration: Duration) -> Duration {
    let duration = LEASE_DURATION + MAX_DELIVERY_DELAY + max_read_duration;
    duration + duration / 100 + Duration::from_secs(1)
}
