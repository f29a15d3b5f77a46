//! Keeps one user's audit records, which are outside the quota, from filling the disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{OwnerHash, SegmentKind};
use fedvar_ledger::{LedgerError, LedgerResult};
use tokio::time::sleep;

use crate::store::Store;

const COUNT_INTERVAL: Duration = Duration::from_secs(2);

pub async fn run_share_count(store: Arc<Store>) {
    loop {
        let mut byte_counts = BTreeMap::<OwnerHash, u64>::new();
        for segment in store.list_segments().values().filter(|segment| segment.kind == SegmentKind::Audit) {
            for (owner, byte_count) in &segment.byte_counts_by_owner {
                *byte_counts.entry(*owner).or_default() += byte_count;
            }
        }
        *store.audit_byte_counts.lock() = byte_counts;
        sleep(COUNT_INTERVAL).await;
    }
}

impl Store {
    /// Refuses a user whose audit records are larger than the free space, so that no user can take over half of it.
    pub fn check_audit_share(&self, owner: OwnerHash) -> LedgerResult<()> {
        let owned_byte_count = self.audit_byte_counts.lock().get(&owner).copied().unwrap_or(0);
        let owned_mib = owned_byte_count >> 20;
        match owned_mib > 0 && self.ledger.compute_disk_shortage(owned_mib) > 0 {
            true => Err(LedgerError::AuditShareExceeded { owned_byte_count }),
            false => Ok(()),
        }
    }
}
