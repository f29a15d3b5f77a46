//! The keys of consecutive finished queries, in memory until an index file replaces them.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::{KeyHash, Location, OwnerHash};
use crate::QueryId;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IndexEntry {
    pub id: QueryId,
    pub key_hash: Option<KeyHash>,
    pub owner: OwnerHash,
    /// The ledger time from which the retention period counts.
    pub finished_at_ms: u64,
    pub location: Location,
}

#[derive(Default)]
pub struct Generation {
    pub entries: Vec<IndexEntry>,
    indexes_by_id: HashMap<QueryId, u32>,
    indexes_by_key: HashMap<KeyHash, u32>,
    indexes_by_owner: HashMap<OwnerHash, Vec<u32>>,
}

impl Generation {
    pub(super) fn push_entry(&mut self, entry: IndexEntry) {
        let index = self.entries.len() as u32;
        self.indexes_by_id.insert(entry.id, index);
        self.indexes_by_key.extend(entry.key_hash.map(|key_hash| (key_hash, index)));
        self.indexes_by_owner.entry(entry.owner).or_default().push(index);
        self.entries.push(entry);
    }

    pub fn find_entry(&self, id: QueryId) -> Option<&IndexEntry> {
        self.indexes_by_id.get(&id).map(|&index| &self.entries[index as usize])
    }

    pub fn find_entry_by_key(&self, key_hash: &KeyHash) -> Option<&IndexEntry> {
        self.indexes_by_key.get(key_hash).map(|&index| &self.entries[index as usize])
    }

    pub fn list_owned_entries(&self, owner: OwnerHash) -> impl Iterator<Item = &IndexEntry> {
        self.indexes_by_owner.get(&owner).into_iter().flatten().map(|&index| &self.entries[index as usize])
    }
}
