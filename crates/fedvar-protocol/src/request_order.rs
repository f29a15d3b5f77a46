//! What a slow request needs to tell whether a later one has changed its catalog entry.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::catalog::CatalogChange;

/// Bounds the difference between the ledger times of two coordinators.
pub const LEDGER_TIME_TOLERANCE_MS: u64 = 1_500;
const MAX_DELETION_COUNT: usize = 1_024;

/// When the head of a request arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestArrival {
    pub catalog_version: u64,
    pub ledger_time_ms: u64,
    /// The coordinator incarnation, and the request's number there.
    pub executor: u64,
    pub number: u64,
}

impl RequestArrival {
    /// Stands for a request that a coordinator of version 0.2 received. [`Self::is_before`] is false for it.
    pub const UNKNOWN: Self = Self { catalog_version: u64::MAX, ledger_time_ms: 0, executor: 0, number: u64::MAX };

    /// Returns false if the order is unknown.
    pub fn is_before(&self, other: &Self) -> bool {
        if self.executor == other.executor {
            return self.number < other.number;
        }
        (self.catalog_version, self.ledger_time_ms + LEDGER_TIME_TOLERANCE_MS)
            < (other.catalog_version, other.ledger_time_ms)
    }
}

/// The latest deletions and confirmed withdrawals that this node has applied. An entry that is added and deleted leaves no other trace.
#[derive(Clone, Debug, Default)]
pub struct RecentDeletions {
    /// Deletions up to this catalog version can be missing.
    pub start_version: u64,
    /// The version and the key of each.
    entries: VecDeque<(u64, Vec<u8>)>,
}

impl RecentDeletions {
    pub fn record_change(&mut self, version: u64, change: &CatalogChange) {
        use CatalogChange::{ConfirmWithdrawals, DeleteAssembly, DeleteColumn, DeleteDataset, DeleteSite};
        if matches!(
            change,
            DeleteSite(_) | DeleteAssembly(_) | DeleteColumn(_) | DeleteDataset(_) | ConfirmWithdrawals(_)
        ) {
            let key = change.get_key().0;
            self.entries.retain(|entry| entry.1 != key);
            self.entries.push_back((version, key));
        }
        if self.entries.len() > MAX_DELETION_COUNT {
            self.start_version = self.entries.pop_front().map_or(version, |(version, _)| version);
        }
    }

    /// Returns whether `deletion` may have been committed after `version`.
    pub fn may_contain(&self, deletion: &CatalogChange, version: u64) -> bool {
        let key = deletion.get_key().0;
        self.start_version > version || self.entries.iter().any(|entry| entry.0 > version && entry.1 == key)
    }
}
