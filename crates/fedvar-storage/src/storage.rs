//! All sites of one worker.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use fedvar_process::exit_on_panic;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::Site;
use fedvar_protocol::grants::PoolKey;
use fedvar_protocol::monitoring::{SiteCondition, SiteReport};
use fedvar_protocol::tuning::StorageTuning;
use futures::future::join_all;
use parking_lot::RwLock;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use crate::attempt::Dialer;
use crate::credentials::SecretReader;
use crate::endpoint::{EndpointCache, record_load_outcome};
use crate::hedging::Hedging;
use crate::lease::Lease;
use crate::metrics::Metrics;
use crate::permits::PermitPool;
use crate::probe::run_probes;
use crate::round::SiteState;
use crate::schedule::Schedule;
use crate::spare_connections::keep_spare_connections;
use crate::timer_grid::TimerGrid;
use crate::{Allowance, Connector, PermitUsage, ReadError, SiteReader, TcpConnector};

#[derive(Default)]
struct Readers {
    current: foldhash::HashMap<Name, SiteReader>,
    /// Includes deleted sites, whose requests still count if they are added again.
    all: BTreeMap<PoolKey, SiteReader>,
}

#[derive(Clone)]
pub struct Storage {
    tuning: StorageTuning,
    metrics: Arc<Metrics>,
    connector: Arc<dyn Connector>,
    lease: Arc<Lease>,
    pub timer_grid: TimerGrid,
    pub(crate) secrets: SecretReader,
    readers: Arc<RwLock<Readers>>,
}

impl Storage {
    pub fn new(tuning: &StorageTuning, registry: &mut Registry) -> Self {
        Self::with_connector(tuning, registry, TcpConnector)
    }

    pub fn with_connector(tuning: &StorageTuning, registry: &mut Registry, connector: impl Connector) -> Self {
        Self {
            tuning: tuning.clone(),
            metrics: Arc::new(Metrics::register(registry)),
            connector: Arc::new(connector),
            lease: Arc::default(),
            timer_grid: TimerGrid::default(),
            secrets: SecretReader::default(),
            readers: Arc::default(),
        }
    }

    /// Allows the programs in `command_directory` as sources of secrets.
    pub fn with_command_directory(self, command_directory: Option<PathBuf>) -> Self {
        Self { secrets: SecretReader { command_directory }, ..self }
    }

    /// Fails with [`ReadError::NoPermits`] unless this worker has a lease and a grant for `site`. Without
    /// them its copy of the site's settings can be stale, so it must not answer from a cache either.
    pub fn get_reader(&self, site: &str) -> Result<SiteReader, ReadError> {
        Ok(self.open_site(site)?.0)
    }

    /// As [`Self::get_reader`], with the site's settings.
    pub fn open_site(&self, site: &str) -> Result<(SiteReader, Arc<Site>), ReadError> {
        let readers = self.readers.read();
        let reader = readers.current.get(site).filter(|_| self.has_lease()).ok_or(ReadError::NoPermits)?;
        let schedule = reader.0.permits.lock_schedule();
        schedule.is_reader().then(|| (reader.clone(), schedule.site.clone())).ok_or(ReadError::NoPermits)
    }

    /// As [`Self::get_reader`], but the grant can still wait for its permits. It has the site's settings all the same.
    pub(crate) fn get_granted_reader(&self, site: &str) -> Result<SiteReader, ReadError> {
        let reader = self.readers.read().current.get(site).cloned();
        let is_granted = |reader: &SiteReader| *reader.0.dialer.write_lock.lock() != Some(ReadError::NoPermits);
        reader.filter(|reader| self.has_lease() && is_granted(reader)).ok_or(ReadError::NoPermits)
    }

    /// Replaces all allowances, and then extends the lease to `lease_deadline`.
    ///
    /// A site that is not in `allowances` gets no further requests.
    pub fn apply_grants(&self, allowances: impl IntoIterator<Item = (Arc<Site>, Allowance)>, lease_deadline: Instant) {
        let allowances: BTreeMap<_, _> =
            allowances.into_iter().map(|entry| (PoolKey::for_site(&entry.0), entry)).collect();
        let Readers { current, all } = &mut *self.readers.write();
        for (_, reader) in all.iter().filter(|(key, _)| !allowances.contains_key(key)) {
            revoke_allowance(reader);
        }
        for (key, (site, allowance)) in allowances {
            let reader = all.entry(key).or_insert_with(|| self.create_reader(site.clone()));
            *reader.0.dialer.write_lock.lock() =
                site.paused.then(|| ReadError::SiteUnavailable("the site is paused".into()));
            current.insert(site.id.clone(), reader.clone());
            reader.0.permits.update_schedule(|schedule, _| schedule.configure(site, allowance));
        }
        self.lease.renew(lease_deadline);
    }

    /// See [`SiteReader::can_keep_stale_data`]. It needs no lease, so that an election loses no data.
    pub fn can_keep_stale_data(&self, site: &str, age: std::time::Duration) -> bool {
        let reader = self.readers.read().current.get(site).cloned();
        reader.is_some_and(|reader| reader.0.permits.lock_schedule().is_reader() && reader.can_keep_stale_data(age))
    }

    /// Takes the time since any worker was last denied access by each site, or got another version.
    pub fn record_denials(&self, ages: &BTreeMap<PoolKey, std::time::Duration>) {
        let (readers, now) = (self.readers.read(), Instant::now());
        for (reader, &age) in ages.iter().filter_map(|(key, age)| readers.all.get(key).zip(Some(age))) {
            let health = &mut reader.0.permits.lock_schedule().health;
            health.reported_denial_time = health.reported_denial_time.max(now.checked_sub(age));
        }
    }

    /// Sets every allowance to zero. Requests in flight run to their end.
    pub fn revoke_grants(&self) {
        for reader in self.readers.read().all.values() {
            revoke_allowance(reader);
        }
    }

    pub fn has_lease(&self) -> bool {
        self.lease.get_valid_epoch().is_some()
    }

    pub fn get_usage(&self) -> BTreeMap<PoolKey, PermitUsage> {
        self.readers
            .read()
            .all
            .iter()
            .map(|(key, reader)| (key.clone(), reader.0.permits.lock_schedule().get_usage()))
            .collect()
    }

    /// Returns whether `is_selected` holds for the key and the [`PermitUsage::demand`] of some pool that is in use.
    pub fn has_demand(&self, mut is_selected: impl FnMut(&PoolKey, u32) -> bool) -> bool {
        let readers = self.readers.read();
        let mut active_readers = readers.all.iter().filter(|(_, reader)| !reader.0.permits.is_dormant());
        active_readers.any(|(key, reader)| is_selected(key, reader.0.permits.lock_schedule().get_peak_demand()))
    }

    /// Describes the sites for which this worker holds or uses permits.
    pub async fn list_site_reports(&self) -> Vec<SiteReport> {
        let readers = BTreeMap::from_iter(self.readers.read().current.clone());
        join_all(readers.values().map(SiteReader::build_report)).await.into_iter().flatten().collect()
    }

    pub fn list_site_conditions(&self) -> BTreeMap<Name, SiteCondition> {
        let (readers, now) = (self.readers.read(), Instant::now());
        let get_condition = |reader: &SiteReader| reader.0.permits.lock_schedule().get_condition(now);
        readers.current.iter().map(|(site, reader)| (site.clone(), get_condition(reader))).collect()
    }

    /// Call it when a dataset of `site` is replaced or deleted, so that its changed files are no longer reported.
    pub fn clear_invalid_objects(&self, site: &str) {
        if let Some(reader) = self.readers.read().current.get(site) {
            reader.0.permits.lock_schedule().clear_data_errors();
        }
    }

    /// Returns a pool with one permit and no byte limits, for a request that a coordinator has reserved at `site`.
    pub(crate) fn create_reserved_pool(&self, site: &Site) -> Arc<PermitPool> {
        let site = Arc::new(Site { max_bytes_per_second: None, max_bytes_per_day: None, ..site.clone() });
        let unpublished_metrics = Metrics::register(&mut Registry::default()).select_site(&site.id);
        let mut schedule = Schedule::new(site.clone(), self.tuning.clone());
        schedule.configure(site, Allowance { permit_count: 1, reader_count: 1, ..Allowance::default() });
        PermitPool::start(schedule, self.lease.clone(), self.timer_grid, unpublished_metrics)
    }

    fn create_reader(&self, site: Arc<Site>) -> SiteReader {
        let metrics = self.metrics.select_site(&site.id);
        let schedule = Schedule::new(site, self.tuning.clone());
        let dialer = Dialer {
            connector: self.connector.clone(),
            lease: self.lease.clone(),
            write_lock: Arc::default(),
            received_byte_count: schedule.health.throughput.received_byte_count.clone(),
        };
        let permits = PermitPool::start(schedule, self.lease.clone(), self.timer_grid, metrics.clone());
        let hedging = Hedging::new(self.tuning.clone()).into();
        let endpoints = EndpointCache::new(self.secrets.clone());
        let state = Arc::new(SiteState { permits, dialer, hedging, metrics, endpoints });
        tokio::spawn(exit_on_panic("storage", run_probes(Arc::downgrade(&state))));
        tokio::spawn(exit_on_panic("storage", keep_spare_connections(Arc::downgrade(&state))));
        SiteReader::new(state)
    }
}

fn revoke_allowance(reader: &SiteReader) {
    record_load_outcome(&reader.get_site(), true);
    *reader.0.dialer.write_lock.lock() = Some(ReadError::NoPermits);
    reader.0.permits.update_schedule(|schedule, _| schedule.configure(schedule.site.clone(), Allowance::default()));
}
