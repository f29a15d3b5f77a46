//! Keeps large writes of the ledger from using the disk space that queries need.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::disk::Disk;
use crate::node::Node;
use crate::raft::{is_quorum, list_voter_addresses};
use crate::{ExecutorId, Ledger, LedgerError, LedgerResult};

/// The part of `--min-free-disk-mib` that no large write uses, so that the log can go on.
const RESERVED_SPACE_MIB: u64 = 32;
/// A store's journal holds up to this much of its latest writes a second time.
const MAX_JOURNAL_SIZE: u64 = 64 << 20;
/// The writes that a store has accepted, and that the reported free space does not reflect yet.
const MAX_UNFLUSHED_SIZE: u64 = 24 << 20;

/// The free space that a large write leaves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SpaceLimit {
    /// `--min-free-disk-mib`, so that queries go on.
    Minimum,
    /// Only the reserve. For a write that protects people, or without which no space is freed.
    Reserve,
}

/// Fails unless the next page of a store's copy leaves `min_free_size` bytes on `disk`.
pub fn check_copy_space(disk: &dyn Disk, min_free_size: u64) -> io::Result<()> {
    if disk.get_available_byte_count()? <= min_free_size.saturating_add(MAX_UNFLUSHED_SIZE) {
        let message = format!("a copy of the ledger's state would leave less than {} MiB free", min_free_size >> 20);
        return Err(io::Error::new(io::ErrorKind::StorageFull, message));
    }
    Ok(())
}

/// Sets `lacks_space` to whether a copy has ended with `result` for a lack of space.
pub fn record_space_shortage<T>(lacks_space: &AtomicBool, result: &io::Result<T>) {
    let error = result.as_ref().err().filter(|error| error.kind() == io::ErrorKind::StorageFull);
    if let (false, Some(error)) = (lacks_space.swap(error.is_some(), Relaxed), error) {
        tracing::warn!(%error, "postponed a copy of the ledger's state until the disk has room");
    }
}

impl Node {
    pub fn get_min_free_size(&self, limit: SpaceLimit) -> u64 {
        let min_free_mib = match limit {
            SpaceLimit::Minimum => self.config.min_free_disk_mib,
            SpaceLimit::Reserve => self.config.min_free_disk_mib.min(RESERVED_SPACE_MIB),
        };
        min_free_mib.saturating_mul(1 << 20)
    }

    /// Checks that a majority of the voters has room for a catalog change of `size` bytes, of which `staged_size` are
    /// written. The check of a started change is lower, so that only other writes can make it fail.
    pub fn check_change_space(&self, size: u64, staged_size: u64, limit: SpaceLimit) -> LedgerResult<()> {
        // The log, the state and the checkpoint. The last one is postponed if it does not fit.
        let store_count = if limit == SpaceLimit::Minimum { 3 } else { 2 };
        let required_size = match staged_size {
            0 => store_count * (size + size.min(MAX_JOURNAL_SIZE)),
            _ => 2 * (size - staged_size) + size.min(MAX_UNFLUSHED_SIZE),
        };
        self.check_quorum_space(required_size.saturating_add(self.get_min_free_size(limit)))
    }

    fn check_quorum_space(&self, required_byte_count: u64) -> LedgerResult<()> {
        let mut free_sizes = BTreeMap::from([(self.address.clone(), self.get_available_byte_count())]);
        free_sizes.extend(self.peers.lock().iter().map(|(address, peer)| (address.clone(), peer.available_byte_count)));
        let (sufficient, lacking): (BTreeMap<_, _>, BTreeMap<_, _>) =
            free_sizes.into_iter().partition(|(_, size)| *size >= required_byte_count);
        let membership = self.get_membership();
        let mut voters = list_voter_addresses(&membership);
        let lacking_voters = lacking.into_iter().filter(|(address, _)| voters.remove(address));
        let Some((address, available_byte_count)) = lacking_voters.max_by_key(|(_, size)| *size) else { return Ok(()) };
        let error = LedgerError::InsufficientSpace { address, available_byte_count, required_byte_count };
        if is_quorum(&membership, &BTreeSet::from_iter(sufficient.into_keys())) {
            Ok(())
        } else if is_quorum(&membership, &voters) {
            Err(LedgerError::NoQuorum(format!("a voter is unreachable, and {error}")))
        } else {
            Err(error)
        }
    }

    pub fn lacks_copy_space(&self) -> bool {
        self.get_stores()
            .is_ok_and(|stores| stores.lacks_checkpoint_space.load(Relaxed) || stores.lacks_purge_space.load(Relaxed))
    }
}

impl Ledger {
    /// Returns those of `executors` whose disks are above `--min-free-disk-mib`, or all of them if none is.
    pub fn prefer_writable_executors(&self, executors: &[ExecutorId]) -> Vec<ExecutorId> {
        let peers = self.node.peers.lock();
        let is_writable = |executor: &ExecutorId| match *executor == self.node.executor_id {
            true => self.node.check_local_disk().is_ok(),
            false => peers.values().any(|peer| peer.executor_id == *executor && !peer.is_disk_full),
        };
        let writable_executors: Vec<_> = executors.iter().copied().filter(is_writable).collect();
        if writable_executors.is_empty() { executors.to_vec() } else { writable_executors }
    }

    /// Returns what an operator must know about the disk of the coordinator at `address`, as of its last ping.
    pub fn find_disk_warning(&self, address: &str) -> Option<&'static str> {
        let (is_disk_full, lacks_copy_space) = match address == self.node.address {
            true => (self.node.check_local_disk().is_err(), self.node.lacks_copy_space()),
            false => self.node.peers.lock().get(address).map(|peer| (peer.is_disk_full, peer.lacks_copy_space))?,
        };
        if is_disk_full {
            Some("free disk space is below --min-free-disk-mib, so it refuses new queries")
        } else {
            lacks_copy_space
                .then_some("its disk has no room for a copy of the ledger's state, so its log grows and erasures wait")
        }
    }
}
