//! Keeps the resident data of one dataset loaded and confirmed. An idle dataset wakes twice in its site's TTL.

use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::placement::ReaderPlacement;
use fedvar_protocol::redaction::redact_quoted_values;
use fedvar_protocol::task::{TaskError, WorkClass};
use futures::TryFutureExt;
use tokio::sync::watch;
use tokio::time::sleep;

use super::assignment::RunAssignment;
use super::load::load_dataset;
use super::store::Priority;
use crate::source::site_access::SiteAccess;
use crate::source::versions::{DatasetAccess, ObjectKind};

/// With a shorter `cache_ttl`, resident data would expire between two confirmations.
const MIN_RESIDENT_TTL: Duration = Duration::from_secs(6);
/// How often a dataset checks whether the memory that it lacks is free, and the longest delay after a failure.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// Lets other datasets evict the data once this worker no longer reads the site.
struct Reservation<'a>(&'a DatasetAccess);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let DatasetAccess { site, dataset } = self.0;
        site.worker.cache.resident.assign_pages(&dataset.resident, 0, |_| Some(Priority::Unassigned));
    }
}

/// Returns whether the summaries of `site` are confirmed without any query.
#[inline]
pub(crate) fn has_background_confirmations(site: &SiteAccess) -> bool {
    site.worker.tuning.keeps_resident_keys && Duration::from_millis(site.site.cache_ttl_ms) >= MIN_RESIDENT_TTL
}

/// Returns when the dataset is unloaded. It calls `on_loaded` whenever the first copies are loaded, as far as the
/// memory and the site allow.
pub(crate) async fn maintain_resident_data(
    access: &DatasetAccess,
    placements: watch::Receiver<Arc<ReaderPlacement>>,
    mut on_loaded: impl FnMut(),
) {
    let resident = &access.dataset.resident;
    let mut end_load = || {
        resident.set_load_ended(true);
        on_loaded();
    };
    if !has_background_confirmations(&access.site) {
        end_load();
        while !access.dataset.is_unloaded() {
            resident.removal.notified().await;
        }
        return;
    }
    let _reservation = Reservation(access);
    let (confirmation_sender, confirmations) = watch::channel(());
    tokio::select! {
        () = repeat_confirmations(access, confirmation_sender) => {}
        () = repeat_loads(access, placements, confirmations, end_load) => {}
    }
}

/// Returns whether the last confirmation of the summary is within `cache_ttl_s` or `stale_if_error_s`.
fn may_hold_data(access: &DatasetAccess) -> bool {
    let age = access.dataset.versions.get_age(ObjectKind::Summary.identify(0));
    age < access.get_cache_ttl() || access.site.reader.can_keep_stale_data(age)
}

/// Signals the end of each attempt. Never returns.
async fn repeat_confirmations(access: &DatasetAccess, sender: watch::Sender<()>) {
    // A confirmation must not wait behind the loads.
    let (access, id) = (access.with_class(WorkClass::Batch), ObjectKind::Summary.identify(0));
    let period = access.get_cache_ttl() / 2;
    loop {
        let mut delay = period.saturating_sub(access.dataset.versions.get_age(id));
        if delay.is_zero() && access.check_version(id).await.is_err() {
            delay = RETRY_DELAY.min(period / 4);
        }
        sender.send_replace(());
        sleep(delay).await;
    }
}

async fn repeat_loads(
    access: &DatasetAccess,
    mut placements: watch::Receiver<Arc<ReaderPlacement>>,
    mut confirmations: watch::Receiver<()>,
    mut end_load: impl FnMut(),
) {
    let (DatasetAccess { site, dataset }, mut loaded_assignment) = (access, None);
    if !may_hold_data(access) {
        let _ = confirmations.changed().await;
    }
    while !dataset.is_unloaded() {
        let assignment =
            RunAssignment::new(&placements.borrow_and_update(), &site.site.id, site.worker.datasets.get_worker_id());
        confirmations.mark_unchanged();
        let is_confirmed = may_hold_data(access);
        let is_due = assignment != loaded_assignment || site.worker.cache.resident.needs_load(dataset);
        match assignment.as_ref().filter(|_| is_due) {
            Some(current) if is_confirmed => {
                dataset.resident.set_load_ended(false);
                let load = load_dataset(access, current, &mut end_load);
                let is_changed = |placement: &Arc<_>| {
                    RunAssignment::new(placement, &site.site.id, site.worker.datasets.get_worker_id()) != assignment
                };
                let outcome: Result<(), TaskError> = tokio::select! {
                    outcome = load => outcome,
                    Ok(()) = placements.wait_for(is_changed).map_ok(drop) => {
                        loaded_assignment = None;
                        continue;
                    }
                };
                if let Err(error) = &outcome {
                    tracing::debug!(
                        version = dataset.definition.version,
                        error = redact_quoted_values(&error.to_string()),
                        "cannot load resident data"
                    );
                    end_load();
                }
                loaded_assignment = assignment.filter(|_| outcome.is_ok());
            }
            Some(_) => end_load(),
            None => {}
        }
        tokio::select! {
            Ok(()) = placements.changed() => {}
            Ok(()) = confirmations.changed(), if !is_confirmed => {}
            () = dataset.resident.removal.notified() => {}
            () = site.worker.storage.timer_grid.sleep_until_tick(RETRY_DELAY) => {}
        }
    }
}
