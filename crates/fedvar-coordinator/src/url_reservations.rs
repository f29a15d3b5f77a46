//! Keeps the check of a site's new URL within the cap there, although the site has no permits for that URL yet.
//!
//! A reservation is committed only if the requests of former sites leave room for it, and lowers the cap of any
//! site that is registered at the URL meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::http::StatusCode;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, CatalogChange, Site, UrlReservation};
use fedvar_protocol::grants::{GrantTable, PoolKey};
use fedvar_protocol::network::{are_urls_overlapping, have_same_server};
use tokio::time::{Instant, sleep};

use crate::catalog::resolve_site;
use crate::error::{ApiError, ApiResult};
use crate::state::Coordinator;

const CAPACITY_TIMEOUT: Duration = Duration::from_secs(10);
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(50);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether the cap of `site` allows one more request at its new URL.
fn has_capacity(catalog: &Catalog, grants: &GrantTable, site: &Site) -> bool {
    let origin = catalog.sites.get(&site.id).map(|site| PoolKey::for_site(site));
    let mut request_count = 0;
    for (key, pool) in &grants.pools {
        if Some(key) != origin.as_ref() && are_urls_overlapping(&key.url, &site.url) {
            request_count += pool.cap.max(pool.grants.values().map(|grant| grant.held_count).sum());
        }
    }
    let is_registered =
        catalog.sites.values().any(|other| other.id != site.id && are_urls_overlapping(&other.url, &site.url));
    !is_registered && request_count < catalog.get_effective_cap(site)
}

impl Coordinator {
    /// Reserves one request at the new URL of `site` for at most `duration`. Returns the reservation's ID, and whether
    /// the request must also hold a permit of the site, because the site's URL at the commit is on the same server.
    pub async fn reserve_url(&self, site: &Site, duration: Duration) -> ApiResult<(Name, bool)> {
        let is_available = |catalog: &Catalog| has_capacity(catalog, &self.ledger.get_local_grants(), site);
        let (id, deadline) = (Name::from(format!("{:016x}", rand::random::<u64>())), Instant::now() + CAPACITY_TIMEOUT);
        let build_changes = |catalog: &Catalog| {
            if !is_available(catalog) {
                return Err(ApiError::busy(format!("earlier reads may still use the whole cap at url {:?}", site.url)));
            }
            let origin = PoolKey::for_site(resolve_site(catalog, &site.id)?);
            let reservation =
                UrlReservation { url: site.url.clone(), origin, duration_ms: duration.as_millis() as u64 };
            Ok(vec![CatalogChange::PutUrlReservation(id.clone(), reservation)])
        };
        loop {
            match self.update_catalog(build_changes).await {
                Ok(commit) => return Ok((id, have_same_server(&commit.previous.sites[&site.id].url, &site.url))),
                Err(error) if error.status != StatusCode::TOO_MANY_REQUESTS || Instant::now() > deadline => {
                    return Err(error);
                }
                Err(_) => sleep(CAPACITY_POLL_INTERVAL).await,
            }
        }
    }

    pub async fn release_url(&self, reservation_id: Name) -> ApiResult<()> {
        self.commit_changes(vec![CatalogChange::DeleteUrlReservation(reservation_id)]).await.map(drop)
    }

    /// Releases each reservation that this coordinator has seen for its whole duration.
    pub async fn expire_url_reservations(&self) {
        let mut start_times = BTreeMap::new();
        loop {
            sleep(EXPIRY_INTERVAL).await;
            let reservations = self.ledger.get_local_catalog().url_reservations.clone();
            start_times.retain(|id, _| reservations.contains_key(id));
            for (id, reservation) in reservations {
                let age = start_times.entry(id.clone()).or_insert_with(Instant::now).elapsed();
                if age > Duration::from_millis(reservation.duration_ms) {
                    let _ = self.release_url(id).await;
                }
            }
        }
    }
}
