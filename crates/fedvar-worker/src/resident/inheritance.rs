//! Gives a new reader the head of a summary and the age of its confirmation, so that it warms up without the site.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fedvar_formats::summary::PagedSummary;
use fedvar_protocol::placement::ReaderPlacement;
use fedvar_protocol::resident::{ConfirmedHead, FetchHead};
use fedvar_rpc::Lane;
use tokio::time::timeout;

use super::load::PEER_TIMEOUT;
use crate::cache::CacheKey;
use crate::source::versions::{DatasetAccess, ObjectKind};
use crate::worker::Worker;

/// Serves another reader's request from memory.
pub(crate) async fn send_head(worker: Arc<Worker>, FetchHead { version }: FetchHead) -> Option<ConfirmedHead> {
    // Without a lease, this worker can have missed a pause or a move of the site.
    let dataset = worker.datasets.find_loaded_dataset(version).filter(|_| worker.storage.has_lease())?;
    let summary = worker.cache.get_value::<PagedSummary>(&dataset, CacheKey::SummaryHead { file_number: 0 })?;
    let head = tokio::task::spawn_blocking(move || summary.encode().into()).await.ok()?;
    let confirmation_age = dataset.versions.get_age(ObjectKind::Summary.identify(0));
    // The new reader may never learn of a denial, so it gets no confirmation from before one.
    let is_denied = worker.storage.get_reader(&dataset.definition.site).ok()?.has_denial_within(confirmation_age);
    let is_confirmed = confirmation_age < Duration::MAX && !is_denied && !dataset.versions.has_changed_object();
    (is_confirmed && !dataset.is_unloaded()).then_some(ConfirmedHead { head, confirmation_age })
}

/// Takes both from the first other reader that has them. Otherwise they are read from the site when they are needed.
pub(crate) async fn inherit_head(access: &DatasetAccess, placement: &ReaderPlacement) {
    let (worker, dataset) = (&access.site.worker, &access.dataset);
    let readers = placement.readers_by_site.get(&dataset.definition.site).into_iter().flatten();
    for &id in readers.filter(|&&id| id != worker.datasets.get_worker_id()) {
        let Some(address) = placement.addresses.get(&id) else { continue };
        let (channel, start_time) = (worker.transport.get_node_channel(address, id, Lane::Bulk), Instant::now());
        let response = timeout(PEER_TIMEOUT, channel.call(&FetchHead { version: dataset.definition.version })).await;
        let Ok(Ok(Some(ConfirmedHead { head, confirmation_age }))) = response else { continue };
        // The age was measured after `start_time`, so this is no later than the confirmation.
        if let Some(time) = start_time.checked_sub(confirmation_age)
            && access.store_copied_head(head).await
        {
            return dataset.versions.inherit_confirmation(ObjectKind::Summary.identify(0), time);
        }
    }
}
