//! A simulated disk with latency, power loss, copies, damage, and switches that make it full or hung.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{
    Batch, Disk, Entries, KeyRange, Lookup, SalvageJob, Store, StoredPosition, Table, View, create_corruption_error,
};

/// Stands for a value whose checksum fails.
const DAMAGED_VALUE: &[u8] = b"\xc1damaged";
const HANG_POLL_INTERVAL: Duration = Duration::from_millis(20);

fn verify_value(value: &Bytes) -> io::Result<Bytes> {
    if value == DAMAGED_VALUE { Err(create_corruption_error("checksum mismatch")) } else { Ok(value.clone()) }
}

#[derive(Clone, Default)]
struct Tables(BTreeMap<Table, BTreeMap<Bytes, Bytes>>);

impl Tables {
    fn apply_batch(&mut self, batch: &Batch) {
        for (table, key, value) in batch {
            let table = self.0.entry(*table).or_default();
            match value {
                Some(value) => table.insert(key.clone(), value.clone()),
                None => table.remove(key),
            };
        }
    }
}

impl Lookup for Tables {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.0.get(&table).and_then(|table| table.get(key)).map(verify_value).transpose()
    }
}

impl View for Tables {
    fn scan(&self, table: Table, range: KeyRange) -> Entries<'_> {
        let entries = self.0.get(&table).map(|table| table.range(range)).into_iter().flatten();
        Box::new(entries.map(|(key, value)| Ok((key.clone(), verify_value(value)?))))
    }
}

#[derive(Clone, Default)]
struct Content {
    current: Tables,
    durable: Tables,
    unsynced_batches: Vec<Batch>,
    /// Set by a power loss, until the next write.
    has_lost_batches: bool,
    is_obsolete: bool,
}

#[derive(Default)]
struct Conditions {
    is_full: AtomicBool,
    used_byte_count: AtomicU64,
    is_hung: AtomicBool,
    latency_us: AtomicU64,
}

struct MemoryStore {
    content: Mutex<Content>,
    conditions: Arc<Conditions>,
}

impl Lookup for MemoryStore {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.content.lock().current.get(table, key)
    }
}

impl View for MemoryStore {
    fn scan(&self, table: Table, range: KeyRange) -> Entries<'_> {
        Box::new(self.content.lock().current.scan(table, range).collect::<Vec<_>>().into_iter())
    }
}

impl Store for MemoryStore {
    fn create_snapshot(&self) -> Box<dyn View> {
        Box::new(self.content.lock().current.clone())
    }

    fn write(&self, batch: Batch) -> io::Result<()> {
        if self.conditions.is_full.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut content = self.content.lock();
        content.current.apply_batch(&batch);
        content.unsynced_batches.push(batch);
        content.has_lost_batches = false;
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let content = &mut *self.content.lock();
        content.unsynced_batches.drain(..).for_each(|batch| content.durable.apply_batch(&batch));
        Ok(())
    }

    fn has_all_writes(&self) -> bool {
        !self.content.lock().has_lost_batches
    }

    fn remove_on_drop(&self) {
        self.content.lock().is_obsolete = true;
    }
}

#[derive(Default)]
pub struct MemoryDisk {
    stores: Mutex<BTreeMap<String, Arc<MemoryStore>>>,
    position: Mutex<Option<Bytes>>,
    applied_position: Mutex<Option<Bytes>>,
    conditions: Arc<Conditions>,
}

impl MemoryDisk {
    /// Returns the disk as a power loss would leave it now. Of each store's unsynced batches,
    /// the first `choose_kept_count(batch_count)` survive. The applied position counts as one batch.
    pub fn copy_after_power_loss(&self, mut choose_kept_count: impl FnMut(usize) -> usize) -> Self {
        let copy = Self::default();
        for (name, store) in self.stores.lock().iter() {
            let Content { mut durable, unsynced_batches, mut has_lost_batches, .. } = store.content.lock().clone();
            let kept_count = choose_kept_count(unsynced_batches.len());
            unsynced_batches.iter().take(kept_count).for_each(|batch| durable.apply_batch(batch));
            has_lost_batches |= kept_count < unsynced_batches.len();
            let content = Mutex::new(Content {
                current: durable.clone(),
                durable,
                unsynced_batches: Vec::new(),
                has_lost_batches,
                is_obsolete: false,
            });
            copy.stores
                .lock()
                .insert(name.clone(), Arc::new(MemoryStore { content, conditions: copy.conditions.clone() }));
        }
        *copy.position.lock() = self.position.lock().clone();
        *copy.applied_position.lock() = self.applied_position.lock().clone().filter(|_| choose_kept_count(1) == 1);
        copy
    }

    pub fn set_full(&self, is_full: bool) {
        self.conditions.is_full.store(is_full, Ordering::Relaxed);
    }

    /// Changes only the reported space. Writes still succeed.
    pub fn set_available_byte_count(&self, byte_count: u64) {
        self.conditions.used_byte_count.store(u64::MAX - byte_count, Ordering::Relaxed);
    }

    pub fn set_hung(&self, is_hung: bool) {
        self.conditions.is_hung.store(is_hung, Ordering::Relaxed);
    }

    /// Damages value `choose_index(value_count)` of `table` in each store whose name starts with `name_prefix`.
    pub fn damage_value(&self, name_prefix: &str, table: Table, mut choose_index: impl FnMut(usize) -> usize) {
        for (_, store) in self.stores.lock().iter().filter(|(name, _)| name.starts_with(name_prefix)) {
            let content = &mut *store.content.lock();
            let Some(rows) = content.current.0.get(&table).filter(|rows| !rows.is_empty()) else { continue };
            let key = rows.keys().nth(choose_index(rows.len())).expect("the index is below the count").clone();
            let damage = vec![(table, key, Some(DAMAGED_VALUE.into()))];
            content.unsynced_batches.drain(..).for_each(|batch| content.durable.apply_batch(&batch));
            content.durable.apply_batch(&damage);
            content.current.apply_batch(&damage);
        }
    }

    pub fn set_latency(&self, latency: Duration) {
        self.conditions.latency_us.store(latency.as_micros() as u64, Ordering::Relaxed);
    }

    /// Returns the number of keys in `table` over all stores.
    pub fn count_keys(&self, table: Table) -> usize {
        self.stores
            .lock()
            .values()
            .map(|store| store.content.lock().current.0.get(&table).map_or(0, BTreeMap::len))
            .sum()
    }
}

impl Disk for MemoryDisk {
    fn open_store(&self, name: &str, _: &[Table]) -> io::Result<Arc<dyn Store>> {
        let create_store = || Arc::new(MemoryStore { content: Mutex::default(), conditions: self.conditions.clone() });
        Ok(self.stores.lock().entry(name.to_owned()).or_insert_with(create_store).clone())
    }

    fn prepare_salvage(&self, name: &str, table: Table) -> SalvageJob<'_> {
        let store = self.stores.lock().get(name).cloned();
        Box::new(move || {
            let rows = store.iter().flat_map(|store| store.scan(table, super::ALL_KEYS).flatten());
            vec![rows.map(|(key, value)| (key, Some(value))).collect()]
        })
    }

    fn list_stores(&self) -> io::Result<Vec<String>> {
        let mut stores = self.stores.lock();
        stores.retain(|_, store| Arc::strong_count(store) > 1 || !store.content.lock().is_obsolete);
        Ok(stores.keys().cloned().collect())
    }

    fn rename_store(&self, name: &str, new_name: &str) -> io::Result<()> {
        let mut stores = self.stores.lock();
        let store = stores.remove(name).ok_or(io::ErrorKind::NotFound)?;
        stores.insert(new_name.to_owned(), store);
        Ok(())
    }

    fn remove_store(&self, name: &str) -> io::Result<()> {
        self.stores.lock().remove(name);
        Ok(())
    }

    fn sync_with_position(&self, log: &dyn Store, position: Bytes) -> io::Result<()> {
        *self.position.lock() = Some(position);
        log.sync()
    }

    fn read_position(&self) -> Option<StoredPosition> {
        self.position.lock().clone().map(|bytes| StoredPosition { bytes, is_latest: true })
    }

    fn write_applied_position(&self, position: Bytes) -> io::Result<()> {
        *self.applied_position.lock() = Some(position);
        Ok(())
    }

    fn read_applied_position(&self) -> Option<Bytes> {
        self.applied_position.lock().clone()
    }

    fn get_available_byte_count(&self) -> io::Result<u64> {
        let used_byte_count = self.conditions.used_byte_count.load(Ordering::Relaxed);
        Ok(if self.conditions.is_full.load(Ordering::Relaxed) { 0 } else { u64::MAX - used_byte_count })
    }

    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let latency = Duration::from_micros(self.conditions.latency_us.load(Ordering::Relaxed));
        let conditions = self.conditions.clone();
        async move {
            while conditions.is_hung.load(Ordering::Relaxed) {
                tokio::time::sleep(HANG_POLL_INTERVAL).await;
            }
            if !latency.is_zero() {
                tokio::time::sleep(latency).await;
            }
            job();
        }
        .boxed()
    }
}
