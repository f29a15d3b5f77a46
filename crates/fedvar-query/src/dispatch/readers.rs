//! The workers that can read each site.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use fedvar_core::Name;
use fedvar_core::grants::{GrantTable, WorkerId};
use fedvar_rpc::{Channel, Lane, Transport};
use itertools::Itertools;
use parking_lot::RwLock;

pub(crate) struct Worker {
    pub id: WorkerId,
    pub interactive_channel: Channel,
    pub bulk_channel: Channel,
    /// A suspected worker gets a task only if the site has no other reader.
    is_suspected: AtomicBool,
}

impl Worker {
    pub fn is_suspected(&self) -> bool {
        self.is_suspected.load(Ordering::Relaxed)
    }

    pub fn set_suspected(&self, is_suspected: bool) {
        self.is_suspected.store(is_suspected, Ordering::Relaxed);
    }
}

/// The readers of every site under one grant table.
#[derive(Default)]
pub(crate) struct ReaderTable {
    grants: Arc<GrantTable>,
    workers: BTreeMap<WorkerId, Arc<Worker>>,
    readers: foldhash::HashMap<Name, Vec<Arc<Worker>>>,
}

impl ReaderTable {
    pub fn list_readers(&self, site: &str) -> &[Arc<Worker>] {
        self.readers.get(site).map_or(&[], Vec::as_slice)
    }
}

pub(crate) struct ReaderDirectory {
    transport: Transport,
    get_grants: Box<dyn Fn() -> Arc<GrantTable> + Send + Sync>,
    table: RwLock<Arc<ReaderTable>>,
}

impl ReaderDirectory {
    pub fn new(transport: Transport, get_grants: impl Fn() -> Arc<GrantTable> + Send + Sync + 'static) -> Self {
        Self { transport, get_grants: Box::new(get_grants), table: RwLock::default() }
    }

    pub fn get_table(&self) -> Arc<ReaderTable> {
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
            for reader in grants.list_readers(site) {
                let create_worker = || {
                    Arc::new(Worker {
                        id: reader.worker,
                        interactive_channel: self.transport.get_channel(&reader.rpc_address, Lane::Interactive),
                        bulk_channel: self.transport.get_channel(&reader.rpc_address, Lane::Bulk),
                        is_suspected: AtomicBool::new(false),
                    })
                };
                let known_worker = previous.workers.get(&reader.worker).cloned();
                let worker =
                    table.workers.entry(reader.worker).or_insert_with(|| known_worker.unwrap_or_else(create_worker));
                table.readers.entry(site.clone()).or_default().push(worker.clone());
            }
        }
        // The tasks that are still at a worker without grants move to other readers.
        let removed_workers = previous.workers.values().filter(|worker| !table.workers.contains_key(&worker.id));
        removed_workers.for_each(|worker| worker.set_suspected(true));
        table
    }
}

/// Combines two values into a hash that is the same in every process (the SplitMix64 finalizer).
pub(crate) fn mix_hash(left: u64, right: u64) -> u64 {
    let mut hash = (left.rotate_left(27) ^ right).wrapping_add(0x9e37_79b9_7f4a_7c15);
    hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ (hash >> 31)
}

pub(crate) fn hash_text(text: &str) -> u64 {
    text.bytes().fold(0, |hash, byte| mix_hash(hash, byte.into()))
}
