//! The worker's side of the grant protocol.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_process::exit_on_panic;
use fedvar_protocol::Name;
use fedvar_protocol::grants::{PoolKey, WorkerId};
use fedvar_rpc::{Channel, Incompatibility, Lane, RpcError, Transport};
use fedvar_storage::{Allowance, PermitUsage, Storage};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::CatalogView;
use crate::protocol::{Heartbeat, HeartbeatReply, WorkerReport};
use crate::reachability::run_address_checks;
use crate::timing::{HEARTBEAT_INTERVAL, LEASE_DURATION};

/// The wait for a reply. It doubles after every coordinator has failed, in case they are only slow.
const MIN_REPLY_TIMEOUT: Duration = Duration::from_millis(1200);
const RETRY_DELAY: Duration = Duration::from_millis(25);

/// At a shutdown, the wait for the release of the permits after the last read. The rest go into quarantine.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(4);
/// A shutdown does not wait for the reads of a site that has been silent for longer.
const MAX_AWAITED_SILENCE_MS: u32 = 9000;
/// Less than `TimeoutStopSec` of deploy/fedvar-worker.service.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(80);

const DEMAND_CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub struct WorkerLocation {
    pub rpc_address: String,
    /// The workers of one domain can fail together.
    pub failure_domain: Name,
}

impl From<String> for WorkerLocation {
    /// The domain is the host of `rpc_address`.
    fn from(rpc_address: String) -> Self {
        Self { failure_domain: rpc_address.rsplit_once(':').unwrap_or_default().0.into(), rpc_address }
    }
}

/// Renews a worker's lease, and applies its grants to its [`Storage`].
#[derive(Clone)]
pub struct LeaseKeeper {
    worker: WorkerId,
    storage: Storage,
    catalog: watch::Sender<Arc<CatalogView>>,
    coordinator_addresses: Arc<Mutex<Vec<String>>>,
    is_reachable: watch::Receiver<bool>,
    cluster_replaced: CancellationToken,
    shutdown_requested: CancellationToken,
    shutdown_finished: CancellationToken,
}

impl LeaseKeeper {
    /// `on_catalog_change` runs before the worker acknowledges a catalog version or uses its grants.
    ///
    /// The worker gets permits only while a coordinator reaches `transport` at `rpc_address`.
    pub fn start(
        storage: Storage,
        transport: Transport,
        coordinator_addresses: Vec<String>,
        location: impl Into<WorkerLocation>,
        on_catalog_change: impl Fn(&CatalogView) + Send + Sync + 'static,
    ) -> Self {
        let (worker, (sender, is_reachable)) = (rand::random(), watch::channel(false));
        transport.get_local_node().set_node_id(worker);
        let keeper = Self::new(worker, storage, coordinator_addresses, is_reachable);
        let location: WorkerLocation = location.into();
        let checks = run_address_checks(keeper.clone(), transport.clone(), location.rpc_address.clone(), sender);
        tokio::spawn(exit_on_panic("lease", keeper.shutdown_requested.clone().run_until_cancelled_owned(checks)));
        keeper.spawn_session(transport, location, on_catalog_change)
    }

    /// As [`Self::start`], without address checks, for a simulation. No two starts may use the same `worker`.
    pub fn start_with_id(
        worker: WorkerId,
        storage: Storage,
        transport: Transport,
        coordinator_addresses: Vec<String>,
        location: impl Into<WorkerLocation>,
        on_catalog_change: impl Fn(&CatalogView) + Send + Sync + 'static,
    ) -> Self {
        let keeper = Self::new(worker, storage, coordinator_addresses, watch::channel(true).1);
        keeper.spawn_session(transport, location.into(), on_catalog_change)
    }

    fn new(
        worker: WorkerId,
        storage: Storage,
        coordinator_addresses: Vec<String>,
        is_reachable: watch::Receiver<bool>,
    ) -> Self {
        Self {
            worker,
            is_reachable,
            storage,
            catalog: watch::Sender::default(),
            coordinator_addresses: Arc::new(Mutex::new(coordinator_addresses)),
            cluster_replaced: CancellationToken::new(),
            shutdown_requested: CancellationToken::new(),
            shutdown_finished: CancellationToken::new(),
        }
    }

    fn spawn_session(
        self,
        transport: Transport,
        WorkerLocation { rpc_address, failure_domain }: WorkerLocation,
        on_catalog_change: impl Fn(&CatalogView) + Send + Sync + 'static,
    ) -> Self {
        let session = Session {
            keeper: self.clone(),
            transport,
            on_catalog_change: Box::new(on_catalog_change),
            report: WorkerReport { rpc_address, failure_domain, ..WorkerReport::default() },
            allowances: BTreeMap::new(),
            start_time: Instant::now(),
            change_time: Instant::now(),
            cluster_id: None,
            leader_address: None,
            failure_count: 0,
        };
        tokio::spawn(exit_on_panic("lease", session.run()));
        self
    }

    pub fn get_worker_id(&self) -> WorkerId {
        self.worker
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<CatalogView>> {
        self.catalog.subscribe()
    }

    /// Returns the RPC addresses of the coordinators, as last reported by the leader.
    pub fn list_coordinator_addresses(&self) -> Vec<String> {
        self.coordinator_addresses.lock().clone()
    }

    /// Returns whether the worker holds a lease, is reachable and is not shutting down.
    pub fn is_ready(&self) -> bool {
        self.storage.has_lease() && *self.is_reachable.borrow() && !self.shutdown_requested.is_cancelled()
    }

    /// Returns if the coordinators report a different cluster ID. The keeper has then stopped,
    /// and the worker must drop its caches, whose dataset versions mean nothing in the new cluster.
    pub async fn wait_until_cluster_replaced(&self) {
        self.cluster_replaced.cancelled().await;
    }

    /// Starts no further reads, and releases each grant as its requests end.
    pub async fn shut_down(&self) {
        self.shutdown_requested.cancel();
        self.shutdown_finished.cancelled().await;
    }
}

struct Session {
    keeper: LeaseKeeper,
    transport: Transport,
    on_catalog_change: Box<dyn Fn(&CatalogView) + Send + Sync>,
    report: WorkerReport,
    allowances: BTreeMap<PoolKey, Allowance>,
    start_time: Instant,
    /// When the allowances last changed.
    change_time: Instant,
    cluster_id: Option<u64>,
    leader_address: Option<String>,
    failure_count: usize,
}

impl Session {
    async fn run(mut self) {
        let keeper = self.keeper.clone();
        let _guard = keeper.shutdown_finished.drop_guard();
        let mut is_reachable = keeper.is_reachable.clone();
        if keeper.shutdown_requested.run_until_cancelled(is_reachable.wait_for(|value| *value)).await.is_none() {
            return;
        }
        while keeper.shutdown_requested.run_until_cancelled(self.exchange_heartbeat()).await.is_some() {}

        keeper.storage.revoke_grants();
        (self.report.is_leaving, self.change_time) = (true, Instant::now());
        if timeout(SHUTDOWN_TIMEOUT, self.release_permits()).await != Ok(true) {
            tracing::warn!("some permits could not be released; they stay in quarantine");
        }
    }

    /// Returns whether the table holds no permit for this worker.
    async fn release_permits(&mut self) -> bool {
        let mut deadline = Instant::now() + RELEASE_TIMEOUT;
        let is_reading = |usage: &PermitUsage| usage.in_flight_count > 0 && usage.silence_ms <= MAX_AWAITED_SILENCE_MS;
        while let Ok(held_count) = timeout_at(deadline, self.exchange_heartbeat()).await {
            match held_count {
                Some(0) => return true,
                Some(_) if self.report.usage.values().any(is_reading) => deadline = Instant::now() + RELEASE_TIMEOUT,
                _ => {}
            }
        }
        false
    }

    /// Returns the number of permits that the table holds for this worker.
    async fn exchange_heartbeat(&mut self) -> Option<u32> {
        let heartbeat = self.build_heartbeat();
        let addresses = self.keeper.list_coordinator_addresses();
        let (round_count, index) =
            (self.failure_count / addresses.len().max(1), self.failure_count % addresses.len().max(1));
        let address = self.leader_address.take().or_else(|| addresses.get(index).cloned()).unwrap_or_default();
        let channel = self.transport.get_channel(&address, Lane::Control);
        let send_time = Instant::now();
        let reply_timeout = MIN_REPLY_TIMEOUT * if round_count % 2 == 1 { 2 } else { 1 };
        let response = timeout(reply_timeout, self.send_heartbeat(&channel, heartbeat)).await;
        // While its own cluster renews the lease, one coordinator of another cluster does not stop the worker.
        if matches!(response, Ok(Err(RpcError::Incompatible { cause: Incompatibility::Cluster { .. }, .. })))
            && !self.keeper.storage.has_lease()
        {
            self.leave_replaced_cluster();
        }
        let Ok(Ok(Some(reply))) = response else {
            self.failure_count += 1;
            if self.failure_count % 400 == 200 {
                tracing::warn!(?addresses, "no coordinator renews this worker's lease");
            }
            sleep(RETRY_DELAY).await;
            return None;
        };
        // A worker that cannot reach the leader stays with the coordinator that forwards for it.
        self.leader_address = if self.failure_count > 0 { Some(address) } else { reply.leader_address.clone() };
        self.failure_count = 0;
        let held_count = reply.held_count;
        self.apply_reply(reply, send_time);
        Some(held_count)
    }

    /// The leader delays its reply, so a sudden demand meanwhile is reported by a second heartbeat. The
    /// larger grant then ends that delay.
    async fn send_heartbeat(
        &mut self,
        channel: &Channel,
        heartbeat: Heartbeat,
    ) -> Result<Option<HeartbeatReply>, RpcError> {
        let report_demand = async {
            loop {
                sleep(DEMAND_CHECK_INTERVAL).await;
                if self.has_unreported_demand() {
                    let _ = channel.call(&Heartbeat { max_delay_ms: 0, ..self.build_heartbeat() }).await;
                }
            }
        };
        tokio::select! {
            biased;
            reply = channel.call(&heartbeat) => reply,
            never = report_demand => never,
        }
    }

    fn has_unreported_demand(&self) -> bool {
        self.keeper.storage.has_demand(|key, demand| {
            self.allowances.get(key).is_some_and(|allowance| 3 * demand > 2 * allowance.permit_count)
                && 2 * demand > 3 * self.report.usage.get(key).map_or(0, |usage| usage.demand)
        })
    }

    fn build_heartbeat(&mut self) -> Heartbeat {
        self.report.sequence_number += 1;
        self.report.uptime = self.start_time.elapsed();
        self.report.is_unreachable = !*self.keeper.is_reachable.borrow();
        self.report.usage = self.keeper.storage.get_usage();
        let get_permit_count = |key| self.allowances.get(key).map_or(0, |allowance| allowance.permit_count);
        let is_releasing = self.report.is_leaving
            || self.report.usage.iter().any(|(key, usage)| usage.occupied_count > get_permit_count(key));
        let max_delay =
            if is_releasing { self.change_time.elapsed() / 4 + Duration::from_millis(5) } else { HEARTBEAT_INTERVAL };
        let max_delay_ms = max_delay.as_millis() as u64;
        Heartbeat {
            worker: self.keeper.worker,
            cluster_id: self.cluster_id,
            report: self.report.clone(),
            max_delay_ms,
            is_forwarded: false,
        }
    }

    fn leave_replaced_cluster(&self) {
        self.keeper.cluster_replaced.cancel();
        self.keeper.shutdown_requested.cancel();
    }

    fn discard_undone_state(&mut self) {
        tracing::warn!("the coordinators have returned to an earlier state; dropping all grants and datasets");
        self.keeper.storage.revoke_grants();
        self.allowances.clear();
        (self.on_catalog_change)(&CatalogView::default());
        self.keeper.catalog.send_replace(Arc::default());
        (self.report.revision, self.report.catalog_version) = (0, 0);
    }

    fn apply_reply(&mut self, reply: HeartbeatReply, send_time: Instant) {
        if *self.cluster_id.get_or_insert(reply.cluster_id) != reply.cluster_id {
            return self.leave_replaced_cluster();
        }
        self.transport.get_local_node().set_cluster_id(reply.cluster_id);
        if reply.is_rolled_back {
            return self.discard_undone_state();
        }
        // A report promises that the worker will never again use the allowances of an earlier table.
        if reply.revision < self.report.revision {
            return;
        }
        self.report.is_draining = reply.is_draining.unwrap_or(self.report.is_draining);
        if !reply.coordinator_addresses.is_empty() {
            *self.keeper.coordinator_addresses.lock() = reply.coordinator_addresses;
        }
        if let Some(catalog) = reply.catalog {
            // After the end of the lease, a pause of any site can have been acknowledged and undone unseen.
            if !self.keeper.storage.has_lease() {
                (self.on_catalog_change)(&CatalogView { sites: BTreeMap::new(), ..catalog.clone() });
            }
            (self.on_catalog_change)(&catalog);
            for (version, site) in &self.keeper.catalog.borrow().dataset_versions {
                if !catalog.dataset_versions.contains_key(version) {
                    self.keeper.storage.clear_invalid_objects(site);
                }
            }
            self.report.catalog_version = catalog.version;
            self.keeper.catalog.send_replace(Arc::new(catalog));
        }
        if self.report.is_leaving {
            self.report.revision = reply.revision;
            return;
        }
        let has_lease = reply.allowances.is_some();
        let allowances = reply.allowances.unwrap_or_default();
        if allowances != self.allowances {
            (self.allowances, self.change_time) = (allowances, Instant::now());
        }
        if has_lease {
            let catalog = self.keeper.catalog.borrow().clone();
            let allowances = self.allowances.iter().filter_map(|(key, &allowance)| {
                Some((catalog.sites.get(&key.site).filter(|site| site.url == key.url)?.clone(), allowance))
            });
            self.keeper.storage.apply_grants(allowances, send_time + LEASE_DURATION);
            self.keeper.storage.record_denials(&reply.denial_ages);
        } else {
            self.keeper.storage.revoke_grants();
        }
        self.report.revision = reply.revision;
    }
}
