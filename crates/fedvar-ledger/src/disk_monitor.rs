//! Watches the disk's free space, and withdraws a node whose disk hangs.
//!
//! Heartbeats need no disk, so such a leader would keep its term and complete no write. A withdrawn
//! node sends and accepts no Raft message, which the others handle as a partition.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use crate::node::Node;
use crate::raft::is_quorum;
use crate::{LedgerError, LedgerResult};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const MAX_WRITE_DURATION: Duration = Duration::from_secs(2);

impl Node {
    pub fn is_disk_hung(&self) -> bool {
        let log_write_age = self.stores.read().as_ref().and_then(|stores| stores.log.get_write_age());
        let state_write_age = self.state_write_start_time.lock().map(|time| time.elapsed());
        log_write_age.max(state_write_age) > Some(MAX_WRITE_DURATION)
    }

    /// Fails while this node is withdrawn.
    pub fn check_participation(&self) -> LedgerResult<()> {
        match self.is_withdrawn.load(Ordering::Relaxed) {
            true => Err(LedgerError::NoQuorum(format!("the disk of coordinator {} hangs", self.address))),
            false => Ok(()),
        }
    }

    /// If the other disks hang too, an election would not help.
    fn is_dispensable(&self) -> bool {
        let (membership, peers) = (self.get_membership(), self.peers.lock());
        let healthy_peers = peers.iter().filter(|(_, peer)| !peer.is_disk_hung);
        is_quorum(&membership, &healthy_peers.map(|(address, _)| address.clone()).collect())
    }
}

pub async fn run_hang_monitor(node: Arc<Node>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_withdrawn = node.is_disk_hung() && node.is_dispensable();
        if node.is_withdrawn.swap(is_withdrawn, Ordering::Relaxed) != is_withdrawn {
            tracing::warn!(is_withdrawn, "a write to the ledger's disk has taken over {MAX_WRITE_DURATION:?}");
        }
    }
}

pub async fn run_space_monitor(node: Arc<Node>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let disk = node.disk.clone();
        if let Ok(byte_count) = node.disk.run_blocking(move || disk.get_available_byte_count()).await {
            *node.available_byte_count.lock() = byte_count;
        }
    }
}
