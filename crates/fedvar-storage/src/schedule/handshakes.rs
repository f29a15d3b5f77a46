//! Paces the TLS handshakes with one site.
//!
//! A burst of reads would otherwise open a connection for every permit. A handshake costs more CPU than
//! a small read, so the burst ends sooner on fewer connections.

use fedvar_core::task::WorkClass;

/// One more handshake can be in progress for each of this many requests on open connections.
const REQUESTS_PER_HANDSHAKE: usize = 4;

#[derive(Default)]
pub(crate) struct Handshakes {
    /// Of interactive and of bulk reads. Bulk reads run on threads of low priority, so they must not block the others.
    counts: [usize; 2],
    /// The site closed the connection of its last response, so a read gains nothing by waiting for one.
    pub is_site_closing: bool,
}

impl Handshakes {
    fn get_index(class: WorkClass) -> usize {
        usize::from(class != WorkClass::Interactive)
    }

    /// `active_count` is the site's requests in progress, with those that are connecting.
    pub fn can_start(&self, class: WorkClass, active_count: usize, min_limit: usize) -> bool {
        let connected_count = active_count - self.counts.iter().sum::<usize>();
        self.is_site_closing
            || self.counts[Self::get_index(class)] < min_limit.max(connected_count / REQUESTS_PER_HANDSHAKE)
    }

    pub fn record_start(&mut self, class: WorkClass) {
        self.counts[Self::get_index(class)] += 1;
    }

    pub fn record_end(&mut self, class: WorkClass) {
        self.counts[Self::get_index(class)] -= 1;
    }
}
