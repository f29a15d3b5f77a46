//! The simulated disk of one coordinator: its ledger and its result segments.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::disk::MemoryDisk;
use fedvar_results::directory::MemoryDirectory;

#[derive(Default)]
pub struct HostDisk {
    pub ledger: Arc<MemoryDisk>,
    pub segments: Arc<MemoryDirectory>,
}

impl HostDisk {
    /// `choose_kept_count` selects how many of some unsynced batches or bytes survive.
    pub fn copy_after_power_loss(&self, mut choose_kept_count: impl FnMut(usize) -> usize) -> Self {
        Self {
            ledger: self.ledger.copy_after_power_loss(&mut choose_kept_count).into(),
            segments: self.segments.copy_after_power_loss(choose_kept_count).into(),
        }
    }

    pub fn set_full(&self, is_full: bool) {
        self.ledger.set_full(is_full);
        self.segments.set_full(is_full);
    }

    pub fn set_hung(&self, is_hung: bool) {
        self.ledger.set_hung(is_hung);
        self.segments.set_hung(is_hung);
    }

    pub fn set_latency(&self, latency: Duration) {
        self.ledger.set_latency(latency);
        self.segments.set_latency(latency);
    }
}
