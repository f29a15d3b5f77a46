//! The writes of a batch of log entries, which later commands of the batch can read.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_protocol::Digest;
use serde::Serialize;

use crate::disk::{Batch, Disk, KeyRange, Lookup, Store, Table, encode_value};

pub struct Transaction {
    pub store: Arc<dyn Store>,
    disk: Arc<dyn Disk>,
    writes: BTreeMap<Table, BTreeMap<Bytes, Option<Bytes>>>,
    pub has_changed_registry: bool,
    /// The digest and part count of each blob whose last part was staged.
    pub completed_blobs: Vec<(Digest, u32)>,
}

impl Transaction {
    pub fn new(store: Arc<dyn Store>, disk: Arc<dyn Disk>) -> Self {
        Self { store, disk, writes: BTreeMap::new(), has_changed_registry: false, completed_blobs: Vec::new() }
    }

    pub fn put_bytes(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.writes.entry(table).or_default().insert(Bytes::copy_from_slice(key), Some(value));
    }

    pub fn put(&mut self, table: Table, key: &[u8], value: &impl Serialize) {
        self.put_bytes(table, key, encode_value(value));
    }

    pub fn remove(&mut self, table: Table, key: &[u8]) {
        self.writes.entry(table).or_default().insert(Bytes::copy_from_slice(key), None);
    }

    /// Writes the batch and `applied_position`, and adds the batch to `recorded_batches`.
    pub async fn flush(
        &mut self,
        applied_position: Bytes,
        recorded_batches: Option<&mut Vec<Batch>>,
    ) -> io::Result<()> {
        let tables = std::mem::take(&mut self.writes).into_iter();
        let batch = tables.flat_map(|(table, writes)| writes.into_iter().map(move |(key, value)| (table, key, value)));
        let (store, disk, batch) = (self.store.clone(), self.disk.clone(), Batch::from_iter(batch));
        recorded_batches.into_iter().for_each(|batches| batches.push(batch.clone()));
        let write = move || {
            // An older position is still a lower bound.
            let _ = disk.write_applied_position(applied_position);
            store.write(batch)
        };
        self.disk.run_blocking(write).await
    }

    /// Returns the first `max_count` entries in `range`.
    ///
    /// The result includes this transaction's writes, so that it does not depend on how a node
    /// groups entries into transactions.
    pub fn list_entries(&self, table: Table, range: KeyRange, max_count: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        let writes: Vec<_> =
            self.writes.get(&table).into_iter().flat_map(|writes| writes.range(range.clone())).collect();
        let stored = self.store.scan(table, range).take(max_count.saturating_add(writes.len()));
        let mut entries = stored.collect::<io::Result<BTreeMap<_, _>>>()?;
        for (key, value) in writes {
            match value {
                Some(value) => entries.insert(key.clone(), value.clone()),
                None => entries.remove(key),
            };
        }
        Ok(entries.into_iter().take(max_count).collect())
    }
}

impl Lookup for Transaction {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        match self.writes.get(&table).and_then(|writes| writes.get(key)) {
            Some(value) => Ok(value.clone()),
            None => self.store.get(table, key),
        }
    }
}
