//! Requests of one byte that find out whether a failing site works again.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::sleep;

use crate::SiteReader;
use crate::attempt::Failure;
use crate::connection::Progress;
use crate::endpoint::Target;
use crate::permits::Permit;
use crate::round::SiteState;
use crate::validation::validate_status;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A worker that has never read the site, or whose latest object hangs, requests this. Any response is a success.
pub(crate) const ABSENT_PATH: &str = "fedvar-probe";

/// Runs until the site's reader is dropped.
pub(crate) async fn run_probes(state: Weak<SiteState>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(state) = state.upgrade() else { return };
        // The outcome of a reload must show in the metrics, even if the site is idle.
        let reader = SiteReader::new(state.clone());
        if state.endpoints.has_reload_request() && reader.get_permit_count() > 0 {
            let _ = reader.get_endpoint().await;
        }
        let (last_path, progress) = (state.last_path.lock().clone(), state.create_progress());
        if let Some(permit) = state.permits.try_acquire_probe_permit(&last_path, &progress) {
            tokio::spawn(send_probe(state, permit, progress));
        }
    }
}

async fn send_probe(state: Arc<SiteState>, permit: Permit, progress: Progress) {
    let path = Some(permit.path.clone()).filter(|path| !path.is_empty());
    let has_path = path.is_some();
    let target = Target::Range { path: path.unwrap_or_else(|| ABSENT_PATH.into()), range: 0..1 };
    // The failures can be due to a secret file that has been replaced since.
    state.endpoints.invalidate_endpoint();
    let reader = SiteReader::new(state.clone());
    let Ok(endpoint) = reader.get_endpoint().await else { return };
    state.metrics.requests.inc();
    let response = state.dialer.run_attempt(&endpoint, &target, permit, &progress).await;
    match response.map(|response| if has_path { validate_status(&response, "") } else { Ok(()) }) {
        Err(Failure::Retryable(_, cause)) | Ok(Err(Failure::Retryable(_, cause))) => reader.record_health(Some(cause)),
        Err(Failure::Final(_)) => {}
        Ok(_) => reader.record_health(None),
    }
}
