//! Opens connections to a distant site before they are needed. A read on a new one takes three round trips, not one.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::sleep;

use crate::SiteReader;
use crate::permits::Permit;
use crate::round::SiteState;
use crate::schedule::Outcome;

const OPENING_INTERVAL: Duration = Duration::from_millis(100);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Runs until the site's reader is dropped.
pub(crate) async fn keep_spare_connections(state: Weak<SiteState>) {
    let mut interval = CHECK_INTERVAL;
    loop {
        sleep(interval).await;
        let Some(state) = state.upgrade() else { return };
        interval = CHECK_INTERVAL;
        if let Some(permit) = state.permits.try_acquire_spare_permit() {
            tokio::spawn(open_spare_connection(state, permit));
            interval = OPENING_INTERVAL;
        }
    }
}

async fn open_spare_connection(state: Arc<SiteState>, mut permit: Permit) {
    permit.outcome = Outcome::NoRequest;
    let Ok(endpoint) = SiteReader::new(state.clone()).get_endpoint().await else { return };
    permit.connection = state.dialer.open_connection(&endpoint, permit.epoch).await.ok();
    permit.finish_handshake(permit.connection.is_some());
}
