//! Keeps a site's endpoint, and loads it again when its settings or secrets may have changed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use fedvar_process::{record_reload_outcome, subscribe_to_reloads};
use fedvar_protocol::catalog::Site;
use fedvar_protocol::grants::PoolKey;
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::{Endpoint, has_equal_access};
use crate::credentials::{LoadError, SecretReader};

/// How often secrets that state no expiry are read.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);

/// After a failure, the next load waits this long, or for [`LOAD_DURATION_FACTOR`] times the last one's duration.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
const LOAD_DURATION_FACTOR: u32 = 10;

type LoadGuard = OwnedMutexGuard<()>;
type Outcome = Result<Arc<Endpoint>, LoadError>;

struct Entry {
    site: Arc<Site>,
    outcome: Outcome,
    /// The earliest time of a load that a failure causes.
    retry_time: Instant,
    /// From then on a load runs in the background.
    refresh_time: Instant,
    /// From then on reads wait for a load.
    expiry_time: Instant,
    reload_requests: watch::Receiver<()>,
}

pub(crate) struct EndpointCache {
    secrets: SecretReader,
    entry: Mutex<Option<Entry>>,
    load_lock: Arc<tokio::sync::Mutex<()>>,
}

/// Publishes whether the latest load has succeeded for every site that this process reads.
pub(crate) fn record_load_outcome(site: &Site, is_successful: bool) {
    static FAILED_SITES: Mutex<BTreeSet<PoolKey>> = Mutex::new(BTreeSet::new());
    let (mut sites, key) = (FAILED_SITES.lock(), PoolKey::for_site(site));
    match is_successful {
        true => sites.remove(&key),
        false => sites.insert(key),
    };
    record_reload_outcome("site_secrets", sites.is_empty());
}

impl EndpointCache {
    pub fn new(secrets: SecretReader) -> Arc<Self> {
        Arc::new(Self { secrets, entry: Mutex::default(), load_lock: Arc::default() })
    }

    pub async fn get_endpoint(self: &Arc<Self>, site: Arc<Site>) -> Outcome {
        if let Some((outcome, needs_refresh)) = self.find_outcome(&site) {
            if needs_refresh && let Ok(guard) = self.load_lock.clone().try_lock_owned() {
                self.spawn_load(site, guard);
            }
            return outcome;
        }
        let guard = self.load_lock.clone().lock_owned().await;
        if let Some((outcome, _)) = self.find_outcome(&site) {
            return outcome;
        }
        self.spawn_load(site, guard).await.map_err(|error| error.to_string())?.0
    }

    /// The load ends even if every read that waits for it times out. It returns `guard`, so that they stay in order.
    fn spawn_load(self: &Arc<Self>, site: Arc<Site>, guard: LoadGuard) -> JoinHandle<(Outcome, LoadGuard)> {
        let cache = self.clone();
        tokio::spawn(async move { (cache.load_entry(site).await, guard) })
    }

    /// Called after a failure that stale secrets can explain.
    pub fn invalidate_endpoint(&self) {
        if let Some(entry) = &mut *self.entry.lock() {
            entry.expiry_time = entry.expiry_time.min(entry.retry_time);
        }
    }

    pub fn has_reload_request(&self) -> bool {
        self.entry.lock().as_ref().is_some_and(|entry| entry.reload_requests.has_changed().unwrap_or(false))
    }

    /// Returns the endpoint that stays in use after a failed load: the previous one, until its keys expire.
    fn find_fallback(&self, site: &Site) -> Option<Arc<Endpoint>> {
        let endpoint = self.entry.lock().as_ref()?.outcome.clone().ok()?;
        let is_valid = endpoint.get_expiry().is_none_or(|expiry| expiry > SystemTime::now());
        (is_valid && has_equal_access(&endpoint.site, site)).then_some(endpoint)
    }

    /// Returns the usable outcome for `site`, and whether its refresh is due.
    fn find_outcome(&self, site: &Arc<Site>) -> Option<(Outcome, bool)> {
        let (entry, now) = (self.entry.lock(), Instant::now());
        let entry = entry.as_ref().filter(|entry| has_equal_access(&entry.site, site) && now < entry.expiry_time)?;
        let is_current = entry.reload_requests.has_changed().is_ok_and(|has_changed| !has_changed);
        is_current.then(|| (entry.outcome.clone(), now >= entry.refresh_time))
    }

    async fn load_entry(&self, site: Arc<Site>) -> Outcome {
        let (reload_requests, start_time) = (subscribe_to_reloads(), Instant::now());
        let outcome = Endpoint::load(site.clone(), &self.secrets).await.map(Arc::new);
        let now = Instant::now();
        let retry_time = now + ((now - start_time) * LOAD_DURATION_FACTOR).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let is_successful = outcome.is_ok();
        record_load_outcome(&site, is_successful);
        let outcome = outcome.or_else(|error| {
            let Some(previous) = self.find_fallback(&site) else { return Err(error) };
            tracing::warn!(site = %site.id, error = error.message, "cannot refresh the site's secrets; the old ones stay in use");
            Ok(previous)
        });
        let lifetime = match outcome.as_ref().map(|endpoint| endpoint.get_expiry()) {
            Ok(Some(expiry)) => expiry.duration_since(SystemTime::now()).unwrap_or_default(),
            Ok(None) => REFRESH_INTERVAL * 2,
            Err(_) => Duration::ZERO,
        };
        let refresh_delay = if is_successful { lifetime / 2 } else { MAX_RETRY_DELAY };
        let [refresh_time, expiry_time] = [refresh_delay, lifetime].map(|delay| retry_time.max(now + delay));
        *self.entry.lock() =
            Some(Entry { site, outcome: outcome.clone(), retry_time, refresh_time, expiry_time, reload_requests });
        outcome
    }
}
