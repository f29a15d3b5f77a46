//! Requests of one byte that find out whether a failing site or object works again.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fedvar_protocol::task::{UserKey, WorkClass};
use tokio::time::{sleep, timeout};

use crate::attempt::Failure;
use crate::connection::Progress;
use crate::endpoint::Target;
use crate::permits::Permit;
use crate::round::SiteState;
use crate::schedule::ObjectRequest;
use crate::validation::{validate_range, validate_status};
use crate::{ReadContext, ReadError, SiteReader};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const PERMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A worker that has never read the site requests this. Any response is a success.
pub(crate) const ABSENT_PATH: &str = "fedvar-probe";

/// Runs until the site's reader is dropped.
pub(crate) async fn run_probes(state: Weak<SiteState>) {
    let context = ReadContext { class: WorkClass::Interactive, user: UserKey(0) }.for_follow_up();
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(state) = state.upgrade() else { return };
        // The outcome of a reload must show in the metrics, even if the site is idle.
        let reader = SiteReader::new(state.clone());
        if state.endpoints.has_reload_request() && reader.get_permit_count() > 0 {
            let _ = reader.get_endpoint().await;
        }
        let Some(path) = state.permits.take_probe() else { continue };
        let progress = Progress::default();
        let request = ObjectRequest { path: path.clone(), body_time: progress.body_time.clone(), read_time: None };
        if let Ok(Ok(admission)) =
            timeout(PERMIT_TIMEOUT, state.permits.acquire_permit(context, 1, Some(request))).await
        {
            tokio::spawn(send_probe(state, path, admission.permit, progress));
        }
    }
}

async fn send_probe(state: Arc<SiteState>, path: Arc<str>, permit: Permit, progress: Progress) {
    let target = Target::Range { path: path.to_string(), range: 0..1 };
    // The failures can be due to a secret file that has been replaced since.
    state.endpoints.invalidate_endpoint();
    let reader = SiteReader::new(state.clone());
    let Ok(endpoint) = reader.get_endpoint().await else { return };
    state.metrics.requests.inc();
    let response = state.dialer.run_attempt(&endpoint, &target, permit, &progress).await;
    let object = state.permits.lock_schedule().health.failed_objects.get(&*path).cloned();
    let result = response.and_then(|response| match &object {
        Some(object) => validate_range(response, object, &(0..1)).map(drop),
        None if &*path == ABSENT_PATH => Ok(()),
        None => validate_status(&response, &path),
    });
    match result {
        Err(Failure::Retryable(_, cause)) => reader.record_health(Some(cause)),
        Err(Failure::Final(
            error @ (ReadError::Changed { .. } | ReadError::NotFound { .. } | ReadError::Archived { .. }),
        )) => {
            object.inspect(|object| reader.record_object_result(object, Some(&error)));
            reader.record_health(None);
        }
        Err(Failure::Final(_)) => {}
        Ok(()) => reader.record_health(None),
    }
}
