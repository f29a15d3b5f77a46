//! The leader's side of the grant protocol.
//!
//! Safety rests on committed state alone. A lease is renewed only after a linearizable read shows that
//! its worker is not suspended, and a quarantine starts when this node sees the committed suspension.
//! A former leader that commits late is therefore harmless.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::LeaderTerm;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::grants::{GrantTable, PoolKey, WorkerId};
use fedvar_protocol::tuning::StorageTuning;
use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::GrantLedger;
use crate::daily_budget::build_allowance;
use crate::planner::{Observations, plan_table};
use fedvar_lease::protocol::{Command, CommandStatus, Heartbeat, HeartbeatReply, WorkerReport};
use fedvar_lease::timing::{HEARTBEAT_INTERVAL, LEASE_DURATION, SUSPENSION_TIMEOUT};

const PLANNING_INTERVAL: Duration = Duration::from_millis(200);

/// Changes that arrive within this time share one commit.
const MIN_PLANNING_INTERVAL: Duration = Duration::from_millis(2);
/// With hundreds of sites a table takes milliseconds to plan and to store, so the next one waits this many times as long.
const PLANNING_PAUSE_FACTOR: u32 = 8;

/// A running worker reports at least twice in this time.
const MAX_RUNNING_REPORT_AGE: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);

/// A report is kept this long, so that a delayed earlier one is recognized.
const REPORT_RETENTION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct State {
    reports: BTreeMap<WorkerId, (WorkerReport, Instant)>,
    /// When this node first saw each suspension, keyed by worker and `suspended_revision`.
    suspension_times: BTreeMap<(WorkerId, u64), Instant>,
    /// The latest 401, 403, 404 or changed version of each pool's site. It ends the stale data of all its readers.
    denial_times: BTreeMap<PoolKey, Instant>,
    /// By address.
    drain_requests: BTreeMap<String, DrainRequest>,
}

/// Its sender repeats it until it is fulfilled.
struct DrainRequest {
    /// Otherwise the worker is to be undrained.
    is_drain: bool,
    first_time: Instant,
    latest_time: Instant,
}

impl State {
    /// Returns the workers that have reported recently, and after the start of each successor of a crashed worker, because
    /// workers often crash together.
    fn list_running_workers(&self, table: &GrantTable, now: Instant) -> BTreeSet<WorkerId> {
        let has_predecessor = |worker: &WorkerId, report: &WorkerReport| {
            table.workers.iter().any(|(other, entry)| other != worker && entry.rpc_address == report.rpc_address)
        };
        let successors = self.reports.iter().filter(|(worker, (report, _))| has_predecessor(worker, report));
        let start_times = successors.map(|(_, (report, time))| time.checked_sub(report.uptime));
        let min_time = start_times.fold(now.checked_sub(MAX_RUNNING_REPORT_AGE), Option::max);
        self.reports.iter().filter(|(_, (_, time))| Some(*time) >= min_time).map(|(&worker, _)| worker).collect()
    }

    /// Returns whether the workers that would take over from the one at `address` can all have crashed before `time`.
    fn awaits_other_worker(&self, table: &GrantTable, address: &str, time: Instant) -> bool {
        let others = table.workers.iter().filter(|(_, entry)| entry.rpc_address != address && entry.is_eligible());
        let has_reported = |worker| self.reports.get(worker).is_some_and(|(_, report_time)| *report_time >= time);
        others.map(|(worker, _)| has_reported(worker)).max() == Some(false)
    }
}

pub(crate) struct Controller<L> {
    pub ledger: L,
    tuning: StorageTuning,
    pub catalog: watch::Receiver<Arc<Catalog>>,
    pub grants: watch::Receiver<Arc<GrantTable>>,
    leadership: watch::Receiver<Option<LeaderTerm>>,
    state: Mutex<State>,
    planning_trigger: Notify,
}

impl<L: GrantLedger> Controller<L> {
    pub fn new(ledger: L, tuning: StorageTuning) -> Self {
        let (catalog, grants, leadership) = (ledger.watch_catalog(), ledger.watch_grants(), ledger.watch_leadership());
        Self { ledger, tuning, catalog, grants, leadership, state: Mutex::default(), planning_trigger: Notify::new() }
    }

    pub fn is_leader(&self) -> bool {
        self.leadership.borrow().is_some()
    }

    /// Runs at every coordinator, so that a quarantine continues across a change of leader.
    pub async fn run(&self) {
        let (mut catalog, mut grants) = (self.catalog.clone(), self.grants.clone());
        let (mut listening_since, mut previous_time) = (Instant::now(), Instant::now());
        loop {
            // Silence proves nothing about the time in which this node was a follower, or paused.
            if !self.is_leader() || previous_time.elapsed() > SUSPENSION_TIMEOUT / 2 {
                listening_since = Instant::now();
            }
            previous_time = Instant::now();
            let table = grants.borrow_and_update().clone();
            let current_catalog = catalog.borrow_and_update().clone();
            let next_table = self.plan_next_table(&table, &current_catalog, listening_since);
            let planning_duration = previous_time.elapsed();
            if let Some(next_table) = next_table {
                match self.commit_table(next_table).await {
                    Ok(committed_table) => log_suspensions(&table, &committed_table),
                    Err(error) => tracing::debug!(%error, "cannot commit the grant table"),
                }
            }
            sleep((PLANNING_PAUSE_FACTOR * planning_duration).clamp(MIN_PLANNING_INTERVAL, PLANNING_INTERVAL)).await;
            let has_other_sites = |catalog: &Arc<Catalog>| !have_equal_sites(catalog, &current_catalog);
            tokio::select! {
                biased;
                () = self.planning_trigger.notified() => {}
                Ok(()) = catalog.wait_for(has_other_sites).map_ok(drop) => {}
                Ok(()) = grants.changed() => {}
                () = sleep(PLANNING_INTERVAL) => {}
            }
        }
    }

    async fn commit_table(&self, table: GrantTable) -> fedvar_ledger::LedgerResult<Arc<GrantTable>> {
        self.ledger.confirm_leadership().await?;
        self.ledger.commit_grants(table).await
    }

    fn plan_next_table(&self, table: &GrantTable, catalog: &Catalog, listening_since: Instant) -> Option<GrantTable> {
        let now = Instant::now();
        let state = &mut *self.state.lock();
        state.reports.retain(|_, (_, time)| now < *time + REPORT_RETENTION);
        state.denial_times.retain(|key, _| table.pools.contains_key(key));
        state.drain_requests.retain(|_, request| now < request.latest_time + SUSPENSION_TIMEOUT);
        state.suspension_times = (table.workers.iter())
            .filter_map(|(&worker, entry)| Some((worker, entry.suspended_revision?)))
            .map(|key| (key, state.suspension_times.get(&key).copied().unwrap_or(now)))
            .collect();
        if !self.is_leader() {
            return None;
        }
        let reports: BTreeMap<_, _> = (state.reports.iter())
            .filter(|(_, (_, time))| now < *time + SUSPENSION_TIMEOUT)
            .map(|(&worker, (report, _))| (worker, report))
            .collect();
        // A worker can need one timeout to abandon its call to the former leader.
        let has_listened = now > listening_since + SUSPENSION_TIMEOUT * 3 / 2;
        let is_replaced =
            |worker| reports.values().any(|report| report.rpc_address == table.workers[worker].rpc_address);
        let silent_workers = table
            .workers
            .keys()
            .filter(|&worker| !reports.contains_key(worker) && (has_listened || is_replaced(worker)));
        let list_addresses = |is_drain| -> BTreeSet<_> {
            let requests = state.drain_requests.iter().filter(|(address, request)| {
                request.is_drain == is_drain
                    && !(is_drain && state.awaits_other_worker(table, address, request.first_time))
            });
            requests.map(|(address, _)| address.clone()).collect()
        };
        let observations = Observations {
            catalog,
            tuning: &self.tuning,
            silent_workers: silent_workers.copied().collect(),
            running_workers: state.list_running_workers(table, now),
            reports,
            suspension_ages: state.suspension_times.iter().map(|(&(worker, _), &time)| (worker, now - time)).collect(),
            day: self.ledger.get_unix_time_ms() / 86_400_000,
            drained_addresses: &list_addresses(true),
            undrained_addresses: &list_addresses(false),
        };
        plan_table(table, &observations)
    }

    pub async fn handle_heartbeat(&self, heartbeat: Heartbeat) -> Option<HeartbeatReply> {
        let cluster_id = self.ledger.get_cluster_id()?;
        if heartbeat.cluster_id.is_some_and(|id| id != cluster_id) {
            return Some(HeartbeatReply { cluster_id, ..HeartbeatReply::default() });
        }
        let Heartbeat { worker, report, max_delay_ms, .. } = heartbeat;
        let (revision, catalog_version) = (report.revision, report.catalog_version);
        self.record_report(worker, report);
        self.ledger.confirm_leadership().await.ok()?;
        if revision > self.grants.borrow().revision || catalog_version > self.catalog.borrow().version {
            self.state.lock().reports.remove(&worker);
            return Some(HeartbeatReply { cluster_id, is_rolled_back: true, ..HeartbeatReply::default() });
        }

        let (mut catalog, mut grants) = (self.catalog.clone(), self.grants.clone());
        tokio::select! {
            biased;
            _ = grants.wait_for(|table| table.workers.get(&worker).is_some_and(|entry| entry.revision > revision)) => {}
            _ = catalog.wait_for(|catalog| catalog.version > catalog_version) => {}
            () = sleep(HEARTBEAT_INTERVAL.min(Duration::from_millis(max_delay_ms))) => {}
        }
        let table = grants.borrow().clone();
        let catalog = catalog.borrow().clone();
        let worker_grants =
            || table.pools.iter().filter_map(|(key, pool)| Some((key, pool, pool.grants.get(&worker)?)));
        let is_active = table.workers.get(&worker).is_some_and(|entry| entry.suspended_revision.is_none());
        let allowances = worker_grants().map(|(key, pool, _)| (key.clone(), build_allowance(pool, worker)));
        let state = self.state.lock();
        let denials = state
            .denial_times
            .iter()
            .filter(|(key, _)| table.pools.get(key).is_some_and(|pool| pool.grants.contains_key(&worker)));
        let denial_ages = denials.map(|(key, time)| (key.clone(), time.elapsed())).collect();
        drop(state);
        Some(HeartbeatReply {
            cluster_id,
            is_rolled_back: false,
            denial_ages,
            revision: table.revision,
            allowances: is_active.then(|| allowances.collect()),
            catalog: (catalog.version > catalog_version).then(|| catalog.as_ref().into()),
            held_count: worker_grants().map(|(.., grant)| grant.held_count).sum(),
            is_draining: table.workers.get(&worker).map(|entry| entry.is_draining),
            leader_address: self.ledger.get_leader_address(),
            coordinator_addresses: self.ledger.list_member_addresses(),
        })
    }

    fn record_report(&self, worker: WorkerId, report: WorkerReport) {
        let table = self.grants.borrow().clone();
        let is_active = table.workers.get(&worker).is_some_and(|entry| entry.suspended_revision.is_none());
        let mut grants = table.pools.values().filter_map(|pool| pool.grants.get(&worker));
        let needs_planning = !is_active
            || report.is_leaving
            || report.usage.values().any(|usage| usage.blocked_byte_count > 0)
            || grants.any(|grant| grant.held_count > grant.permit_count);
        let State { reports, denial_times, .. } = &mut *self.state.lock();
        for (key, usage) in &report.usage {
            if let Some(time) = usage.denial_age.and_then(|age| Instant::now().checked_sub(age)) {
                denial_times.entry(key.clone()).and_modify(|latest| *latest = time.max(*latest)).or_insert(time);
            }
        }
        let has_new_demand = report.usage.iter().any(|(key, usage)| {
            let previous_usage = reports.get(&worker).and_then(|(previous, _)| previous.usage.get(key));
            let grant = table.pools.get(key).and_then(|pool| pool.grants.get(&worker));
            previous_usage.is_none_or(|previous| usage.demand > previous.demand)
                && grant.is_some_and(|grant| 2 * usage.demand > grant.permit_count)
        });
        if reports.get(&worker).is_none_or(|(previous, _)| previous.sequence_number < report.sequence_number) {
            reports.insert(worker, (report, Instant::now()));
        }
        if needs_planning || has_new_demand {
            self.planning_trigger.notify_one();
        }
    }

    pub async fn handle_command(&self, command: Command) -> CommandStatus {
        if self.ledger.confirm_leadership().await.is_err() {
            return CommandStatus::Pending;
        }
        if let Command::Drain { rpc_address } = &command
            && self.grants.borrow().is_last_worker(rpc_address)
        {
            self.state.lock().drain_requests.remove(rpc_address);
            return CommandStatus::Refused;
        }
        if let Command::Drain { rpc_address } | Command::Undrain { rpc_address } = &command {
            let is_drain = matches!(command, Command::Drain { .. });
            let (requests, latest_time) = (&mut self.state.lock().drain_requests, Instant::now());
            let earlier_request = requests.get(rpc_address).filter(|request| request.is_drain == is_drain);
            let first_time = earlier_request.map_or(latest_time, |request| request.first_time);
            requests.insert(rpc_address.clone(), DrainRequest { is_drain, first_time, latest_time });
            self.planning_trigger.notify_one();
        }
        let fulfillment = async {
            while !self.is_fulfilled(&command) {
                sleep(MIN_PLANNING_INTERVAL).await;
            }
        };
        if timeout(HEARTBEAT_INTERVAL, fulfillment).await.is_err() {
            return CommandStatus::Pending;
        }
        // The request must not apply to the next process at the address.
        if let Command::Drain { rpc_address } = &command {
            self.state.lock().drain_requests.retain(|address, request| address != rpc_address || !request.is_drain);
        }
        CommandStatus::Fulfilled
    }

    fn is_fulfilled(&self, command: &Command) -> bool {
        let table = self.grants.borrow().clone();
        let list_entries = |address| {
            table.workers.iter().chain(&table.expired_workers).filter(move |(_, entry)| &entry.rpc_address == address)
        };
        match command {
            Command::Drain { rpc_address } => list_entries(rpc_address).all(|(worker, entry)| {
                entry.is_draining && table.pools.values().all(|pool| !pool.grants.contains_key(worker))
            }),
            Command::Undrain { rpc_address } => {
                let reports = &self.state.lock().reports;
                let is_leaving = |worker| reports.get(worker).is_some_and(|(report, _)| report.is_leaving);
                list_entries(rpc_address).all(|(worker, entry)| !entry.is_draining || is_leaving(worker))
            }
            Command::WaitUntilInForce { catalog_version, site } => {
                let catalog = self.catalog.borrow().clone();
                let is_cap_in_force = site.as_ref().and_then(|site| catalog.sites.get(site)).is_none_or(|site| {
                    let (key, cap) = (PoolKey::for_site(site), catalog.get_effective_cap(site));
                    // A pool without a cap is removed once it is empty.
                    table.pools.get(&key).map_or(0, |pool| pool.cap) == cap && table.count_held_permits(&key) <= cap
                });
                let state = self.state.lock();
                let is_applied = table.workers.iter().all(|(&worker, entry)| {
                    let suspension_time =
                        entry.suspended_revision.and_then(|revision| state.suspension_times.get(&(worker, revision)));
                    suspension_time.is_some_and(|time| time.elapsed() > LEASE_DURATION)
                        || state
                            .reports
                            .get(&worker)
                            .is_some_and(|(report, _)| report.is_leaving || report.catalog_version >= *catalog_version)
                });
                catalog.version >= *catalog_version && is_cap_in_force && is_applied
            }
        }
    }
}

/// Returns whether the grants of both are planned alike.
fn have_equal_sites(left: &Catalog, right: &Catalog) -> bool {
    (&left.sites, &left.url_reservations, left.is_recovery_pending, left.site_or_recovery_version)
        == (&right.sites, &right.url_reservations, right.is_recovery_pending, right.site_or_recovery_version)
}

fn log_suspensions(previous: &GrantTable, table: &GrantTable) {
    for (worker, entry) in &table.workers {
        let was_active = previous.workers.get(worker).is_some_and(|entry| entry.suspended_revision.is_none());
        match (was_active, entry.suspended_revision.is_none()) {
            (false, true) => tracing::info!(worker, address = entry.rpc_address, "worker joined"),
            (true, false) => {
                tracing::warn!(worker, address = entry.rpc_address, "worker is silent; its permits are in quarantine")
            }
            _ => {}
        }
    }
}
