//! Paces the TLS handshakes with one site.
//!
//! A burst of reads would otherwise open a connection for every permit. A handshake costs more CPU than
//! a small read, so the burst ends sooner on fewer connections.

use std::time::Duration;

use fedvar_protocol::task::WorkClass;

/// The handshakes that can always be in progress. More delay the first queries on a small worker (journal/scale-out.md).
const MIN_HANDSHAKE_LIMIT: usize = 2;
/// Interactive reads can have one more handshake in progress for each of this many requests on open connections.
const REQUESTS_PER_HANDSHAKE: usize = 4;
/// A longer handshake waits for the network, not for a CPU, so the limit is multiplied by the ratio.
const NEAR_HANDSHAKE_DURATION: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Handshakes {
    /// Of interactive and of bulk reads. Bulk reads run on threads of low priority, so they must not block the others.
    counts: [usize; 2],
    /// The site closed the connection of its last response, so a read gains nothing by waiting for one.
    pub is_site_closing: bool,
    /// The last handshake failed. Each read must then find out for itself, and should not wait for the others' timeouts.
    pub has_failed: bool,
    min_duration: Option<Duration>,
}

impl Handshakes {
    fn get_index(class: WorkClass) -> usize {
        usize::from(class != WorkClass::Interactive)
    }

    /// `active_count` is the site's requests in progress, with those that are connecting.
    pub fn can_start(&self, class: WorkClass, active_count: usize) -> bool {
        let connected_count =
            if class == WorkClass::Interactive { active_count - self.counts.iter().sum::<usize>() } else { 0 };
        let min_limit = MIN_HANDSHAKE_LIMIT * self.get_distance_factor();
        self.counts[Self::get_index(class)] < min_limit.max(connected_count / REQUESTS_PER_HANDSHAKE)
    }

    fn get_distance_factor(&self) -> usize {
        1 + self.min_duration.unwrap_or_default().div_duration_f64(NEAR_HANDSHAKE_DURATION) as usize
    }

    /// Returns whether a connection that is opened ahead of its first read shortens that read noticeably.
    pub fn favors_spare_connections(&self) -> bool {
        self.get_distance_factor() > 1 && !self.is_site_closing && !self.has_failed
    }

    /// `duration` is `None` if the handshake failed.
    pub fn record_duration(&mut self, duration: Option<Duration>) {
        self.has_failed = duration.is_none();
        self.min_duration = self.min_duration.into_iter().chain(duration).min();
    }

    pub fn record_start(&mut self, class: WorkClass) {
        self.counts[Self::get_index(class)] += 1;
    }

    pub fn record_end(&mut self, class: WorkClass) {
        self.counts[Self::get_index(class)] -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_is_separate_for_interactive_reads_and_grows_with_their_load() {
        let mut handshakes = Handshakes::default();
        [WorkClass::Batch, WorkClass::Scan].into_iter().for_each(|class| handshakes.record_start(class));
        assert!(!handshakes.can_start(WorkClass::Scan, 100));
        assert!(handshakes.can_start(WorkClass::Interactive, 2));
        (0..2).for_each(|_| handshakes.record_start(WorkClass::Interactive));
        assert_eq!([15, 16].map(|count| handshakes.can_start(WorkClass::Interactive, count)), [false, true]);
        handshakes.record_end(WorkClass::Batch);
        assert!(handshakes.can_start(WorkClass::Scan, 3));
    }
}
