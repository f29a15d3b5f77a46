//! The workers that can read each site.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_core::Name;
use fedvar_core::grants::{GrantTable, WorkerId};
use fedvar_core::tuning::QueryTuning;
use fedvar_rpc::Transport;
use itertools::Itertools;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::health::{Health, HedgeBudget, PING_INTERVAL, RunRates, Worker};

#[derive(Default)]
pub(super) struct ReaderGroup {
    pub workers: Vec<Arc<Worker>>,
    pub hedge_budget: Arc<HedgeBudget>,
}

/// The readers of every site under one grant table.
#[derive(Default)]
pub(super) struct ReaderTable {
    grants: Arc<GrantTable>,
    workers: BTreeMap<WorkerId, Arc<Worker>>,
    groups: foldhash::HashMap<Name, ReaderGroup>,
}

impl ReaderTable {
    pub fn get_group(&self, site: &str) -> Option<&ReaderGroup> {
        self.groups.get(site)
    }

    pub fn list_readers(&self, site: &str) -> &[Arc<Worker>] {
        self.get_group(site).map_or(&[], |group| &group.workers)
    }
}

pub(crate) struct ReaderDirectory {
    transport: Transport,
    get_grants: Box<dyn Fn() -> Arc<GrantTable> + Send + Sync>,
    table: RwLock<Arc<ReaderTable>>,
    pub(super) run_rates: RunRates,
    pub(super) tuning: QueryTuning,
}

impl ReaderDirectory {
    pub fn new(
        transport: Transport,
        tuning: QueryTuning,
        get_grants: impl Fn() -> Arc<GrantTable> + Send + Sync + 'static,
    ) -> Self {
        Self {
            transport,
            get_grants: Box::new(get_grants),
            table: RwLock::default(),
            run_rates: RunRates::default(),
            tuning,
        }
    }

    pub(super) fn get_table(&self) -> Arc<ReaderTable> {
        let table = self.table.read().clone();
        if Arc::ptr_eq(&table.grants, &(self.get_grants)()) {
            return table;
        }
        let mut table = self.table.write();
        let grants = (self.get_grants)();
        if !Arc::ptr_eq(&table.grants, &grants) {
            *table = Arc::new(self.build_table(grants, &table));
        }
        table.clone()
    }

    fn build_table(&self, grants: Arc<GrantTable>, previous: &ReaderTable) -> ReaderTable {
        let mut table = ReaderTable { grants: grants.clone(), ..ReaderTable::default() };
        for site in grants.pools.keys().map(|key| &key.site).dedup() {
            let workers = grants.list_readers(site).into_iter().map(|reader| {
                let known_worker = previous.workers.get(&reader.worker).cloned();
                let get_worker = || known_worker.unwrap_or_else(|| Worker::new(&reader, &self.transport));
                table.workers.entry(reader.worker).or_insert_with(get_worker).clone()
            });
            let hedge_budget = previous.get_group(site).map(|group| group.hedge_budget.clone()).unwrap_or_default();
            table.groups.insert(site.clone(), ReaderGroup { workers: workers.collect(), hedge_budget });
        }
        table
    }

    /// Returns the decoding threads of all readers, unless a reader has not reported its own.
    pub fn count_decode_threads(&self) -> Option<u32> {
        let table = self.get_table();
        table
            .workers
            .values()
            .map(|worker| worker.get_decode_thread_count())
            .sum::<Option<u32>>()
            .filter(|&count| count > 0)
    }

    /// Keeps one monitor for each reader, and ages the rates of runs. Never returns.
    pub async fn monitor_workers(&self) {
        let mut monitors = BTreeMap::<WorkerId, (Arc<Worker>, AbortOnDropHandle<()>)>::new();
        let mut last_decay_time = Instant::now();
        loop {
            let table = self.get_table();
            let is_removed = |id: &WorkerId, (worker, _): &mut (Arc<Worker>, _)| {
                table.workers.get(id).is_none_or(|current| !Arc::ptr_eq(current, worker))
            };
            // The tasks that are still at a worker without grants move to other readers.
            for (_, (worker, monitor)) in monitors.extract_if(.., is_removed).collect::<Vec<_>>() {
                monitor.abort();
                let _ = monitor.await;
                worker.set_health(Health::Lost);
            }
            for worker in table.workers.values() {
                monitors.entry(worker.id).or_insert_with(|| {
                    let monitor = tokio::spawn(worker.clone().monitor_health(self.tuning.avoid_silent_workers));
                    (worker.clone(), AbortOnDropHandle::new(monitor))
                });
            }
            if last_decay_time.elapsed() >= Duration::from_secs(1) {
                self.run_rates.halve_counters();
                last_decay_time = Instant::now();
            }
            sleep(PING_INTERVAL).await;
        }
    }
}
