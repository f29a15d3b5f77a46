//! The connections that wait for a request.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::connection::Connection;

/// A site can count a request for a moment after its last byte. A request on the same connection is
/// ordered after that moment, but one on a new connection must wait this long.
pub(crate) const SETTLING_TIME: Duration = Duration::from_millis(100);

const MAX_IDLE_TIME: Duration = Duration::from_secs(50);
const MIN_IDLE_TIME: Duration = Duration::from_millis(250);
const MAX_SMALL_BODY_SIZE: usize = 32 << 10;

/// How long an observed idle timeout is used. A site's restart also looks like one.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(600);

/// A request that crosses the site's idle close looks like a reset, which withholds its permit. So the
/// pool learns the site's timeout, and closes its connections earlier.
#[derive(Default)]
pub(crate) struct IdleConnections {
    /// With the end of their last request, in ascending order.
    connections: VecDeque<(Connection, Instant)>,
    /// The site's idle timeout, and when it was observed.
    observed_timeout: Option<(Duration, Instant)>,
}

impl IdleConnections {
    pub fn len(&self) -> usize {
        self.connections.len()
    }

    /// Returns whether a connection must be closed before the site's observed timeout.
    pub fn has_expiring_connection(&self) -> bool {
        self.observed_timeout.is_some() && !self.connections.is_empty()
    }

    pub fn push_connection(&mut self, connection: Connection, now: Instant) {
        self.connections.push_back((connection, now));
    }

    /// Keeps large and small responses on different connections, so that a large one finds a grown TCP window.
    ///
    /// Also returns the end of the connection's last request.
    pub fn pop_connection(&mut self, size: u64) -> Option<(Connection, Instant)> {
        let is_large = size as usize > MAX_SMALL_BODY_SIZE;
        let is_suited =
            |(connection, _): &(Connection, _)| (connection.max_body_size > MAX_SMALL_BODY_SIZE) == is_large;
        let index = self.connections.iter().rposition(is_suited).unwrap_or(self.len().saturating_sub(1));
        self.connections.remove(index)
    }

    pub fn get_max_idle_time(&self) -> Duration {
        self.observed_timeout.map_or(MAX_IDLE_TIME, |(timeout, _)| timeout * 2 / 3).max(MIN_IDLE_TIME)
    }

    /// Closes the connections that the site will soon close, and those in excess of `max_count`.
    pub fn close_expired(&mut self, max_count: usize, now: Instant) {
        self.observed_timeout.take_if(|(_, time)| now > *time + OBSERVATION_LIFETIME);
        let max_idle_time = self.get_max_idle_time();
        while let Some((_, idle_since)) = self.connections.front()
            && now >= *idle_since + if self.len() > max_count { SETTLING_TIME } else { max_idle_time }
        {
            self.connections.pop_front();
        }
    }

    /// Removes the connections that the site has closed.
    pub fn remove_closed(&mut self, now: Instant) {
        self.connections.retain_mut(|(connection, idle_since)| {
            let is_kept = now < *idle_since + SETTLING_TIME || connection.check_open();
            if !is_kept {
                self.observed_timeout = Some((now - *idle_since, now));
            }
            is_kept
        });
    }
}
