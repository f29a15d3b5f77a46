//! The calls through which the result store uses the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fedvar_protocol::Name;
use fedvar_protocol::catalog::Site;
use parking_lot::RwLockReadGuard;
use serde::{Deserialize, Serialize};

use super::apply::{encode_tombstone_key, get_tombstone_range};
use super::{BitSet, Clock, Location, Manifest, ManifestCommand, SegmentId, Tombstone, Verdict};
use crate::command::{Command, CommandOutput};
use crate::disk::{Table, decode_value, read_value};
use crate::raft::{Membership, is_quorum, list_addresses, list_voter_addresses};
use crate::{Ledger, LedgerError, LedgerResult, QueryId};

/// The leader updates the clock every second.
const MAX_CLOCK_AGE_MS: u64 = 1_500;

/// What a coordinator's process knows about its copies, beyond the manifest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct HolderStatus {
    /// The manifest describes the disk with which this process started.
    pub has_reported_copies: bool,
    pub is_directory_unreadable: bool,
    /// The segments whose copies were written without frames that no holder could read.
    pub incomplete_segments: BTreeSet<SegmentId>,
    /// No unreported extra copy has a frame of these sites. `None` before the first inventory.
    pub checked_erased_sites: Option<BitSet>,
    /// The files of its Raft log can hold results of format 1.
    pub has_format_1_log: bool,
    /// The log index of the last request for a purge that its ledger has fulfilled.
    pub history_purge_index: Option<u64>,
    /// Why the write-ahead log of its former process is not committed yet.
    pub wal_wait_cause: Option<String>,
    /// The size of its copies of the segments that count against the quota.
    pub result_byte_count: u64,
}

/// The coordinators, as this node sees them.
pub struct Topology {
    membership: Arc<Membership>,
    pub members: BTreeSet<String>,
    pub voters: BTreeSet<String>,
    /// This node, and the members that answered their last ping.
    pub live_members: BTreeSet<String>,
    /// The live members whose disks are not full.
    pub writable_members: BTreeSet<String>,
    /// The live members that have reported their copies since their start, and whose disks respond.
    pub reporting_members: BTreeMap<String, HolderStatus>,
    /// The live members that have had all of their copies since their start.
    pub restored_members: BTreeSet<String>,
    /// To each other live member.
    pub round_trips: BTreeMap<String, Duration>,
}

impl Topology {
    pub fn is_quorum<'a>(&self, addresses: impl IntoIterator<Item = &'a String>) -> bool {
        is_quorum(&self.membership, &addresses.into_iter().cloned().collect())
    }
}

fn extract_verdict(output: CommandOutput) -> Verdict {
    match output {
        CommandOutput::Manifest(verdict) => verdict,
        _ => unreachable!("the output of a change to the manifest is a verdict"),
    }
}

impl Ledger {
    /// Returns the local manifest, which may be stale. The guard delays every commit, so drop it soon.
    pub fn read_manifest(&self) -> RwLockReadGuard<'_, Manifest> {
        self.node.published.manifest.read()
    }

    /// Returns when the leader has applied `command`. This node may apply it later.
    pub async fn propose_manifest_change(&self, command: ManifestCommand) -> LedgerResult<Verdict> {
        Ok(extract_verdict(self.node.commit_command(Command::ChangeManifest(command)).await?.output))
    }

    /// Returns when this node has applied `command`.
    pub async fn change_manifest(&self, command: ManifestCommand) -> LedgerResult<Verdict> {
        self.node.commit_and_apply(Command::ChangeManifest(command)).await.map(extract_verdict)
    }

    pub fn find_tombstone(&self, location: Location) -> LedgerResult<Option<Tombstone>> {
        let key = encode_tombstone_key(location.segment, location.offset);
        self.node.read_state(|store| read_value(store, Table::Tombstones, &key))
    }

    /// Reads the tombstones of `segment` linearizably. The key is the frame's offset.
    pub async fn list_tombstones(&self, segment: SegmentId) -> LedgerResult<BTreeMap<u32, Tombstone>> {
        self.node.pass_barrier().await?;
        self.node.read_state(|store| {
            let mut tombstones = BTreeMap::new();
            for row in store.scan(Table::Tombstones, get_tombstone_range(segment)) {
                let (key, value) = row?;
                tombstones.insert(key.last_chunk().copied().map_or(0, u32::from_be_bytes), decode_value(&value)?);
            }
            Ok(tombstones)
        })
    }

    pub fn get_topology(&self) -> Topology {
        let (node, membership) = (&self.node, self.node.get_membership());
        let mut live_members = BTreeSet::from([node.address.clone()]);
        let mut writable_members = BTreeSet::from_iter(node.check_local_disk().ok().map(|()| node.address.clone()));
        let mut reporting_members = BTreeMap::from_iter(
            (!node.is_disk_hung()).then(|| (node.address.clone(), node.holder_status.lock().clone())),
        );
        let mut restored_members = BTreeSet::from_iter(self.has_restored_copies().then(|| node.address.clone()));
        for (address, peer) in node.peers.lock().iter() {
            if !peer.is_disk_hung {
                reporting_members.insert(address.clone(), peer.holder_status.clone());
            }
            restored_members.extend(peer.has_restored_copies.then(|| address.clone()));
            live_members.insert(address.clone());
            writable_members.extend((!peer.is_disk_full && !peer.is_disk_hung).then(|| address.clone()));
        }
        reporting_members.retain(|_, status| status.has_reported_copies && !status.is_directory_unreadable);
        let (members, voters) = (list_addresses(&membership), list_voter_addresses(&membership));
        Topology {
            membership,
            members,
            voters,
            live_members,
            writable_members,
            reporting_members,
            restored_members,
            round_trips: node.round_trips.lock().clone(),
        }
    }

    /// Returns the error for an ID that no stored query has.
    pub fn explain_absence(&self, id: QueryId) -> LedgerError {
        match id.get_ledger_time_ms() < self.get_clock().query_horizon_ms {
            true => LedgerError::QueryExpired,
            false if self.node.published.get_registry().is_recovered => {
                LedgerError::QueryRemoved("the cluster was recovered without it".into())
            }
            false if Some(id.get_ledger_time_ms()) <= self.read_manifest().header.wal_loss_time_ms => {
                LedgerError::QueryRemoved("the write-ahead log of its time was damaged or lost".into())
            }
            false => LedgerError::QueryNotFound,
        }
    }

    pub fn get_rpc_address(&self) -> &String {
        &self.node.address
    }

    pub fn get_clock(&self) -> Clock {
        self.read_manifest().clock
    }

    /// Returns the ledger time, interpolated between the leader's updates.
    pub fn estimate_time_ms(&self) -> u64 {
        self.node.published.estimate_time_ms()
    }

    /// Returns whether this replica has applied a recent update of the clock. Otherwise a new ID can precede older ones.
    pub fn has_current_clock(&self) -> bool {
        let update_time_unix_ms = self.node.published.get_progress().clock.unix_time_ms;
        self.get_unix_time_ms().saturating_sub(update_time_unix_ms) <= MAX_CLOCK_AGE_MS
    }

    pub fn draw_random_number(&self) -> u64 {
        self.node.draw_random()
    }

    /// Returns the numbers of `sites`, which come from a catalog of this node.
    pub fn number_sites<'a>(&self, sites: impl IntoIterator<Item = &'a Site>) -> BitSet {
        let registry = self.node.published.get_registry();
        sites
            .into_iter()
            .filter_map(|site| registry.site_numbers.get(&(site.id.clone(), site.incarnation)).copied())
            .collect()
    }

    /// Returns the number of each present and former site, by its ID and incarnation.
    pub fn list_site_numbers(&self) -> BTreeMap<(Name, u64), u32> {
        self.node.published.get_registry().site_numbers.clone()
    }

    /// Like [`Self::list_site_numbers`], after each of `sites` has been given a number.
    pub async fn assign_site_numbers(&self, sites: Vec<(Name, u64)>) -> LedgerResult<BTreeMap<(Name, u64), u32>> {
        self.node.commit_and_apply(Command::NumberSites(sites)).await?;
        Ok(self.list_site_numbers())
    }

    /// Returns whether this node has had all of its copies of segments at some time since its start.
    pub fn has_restored_copies(&self) -> bool {
        self.node.has_restored_copies.load(Ordering::Relaxed)
    }

    /// Returns the free bytes of this node's disk beyond `min_free_disk_mib`.
    pub fn count_spare_disk_bytes(&self) -> u64 {
        self.node.get_available_byte_count().saturating_sub(self.node.config.min_free_disk_mib.saturating_mul(1 << 20))
    }

    /// Returns the number of bytes to free, so that `reserve_mib` are free beyond `min_free_disk_mib`.
    pub fn compute_disk_shortage(&self, reserve_mib: u64) -> u64 {
        let required_mib = self.node.config.min_free_disk_mib.saturating_add(reserve_mib);
        required_mib.saturating_sub(self.node.get_available_byte_count() >> 20).saturating_mul(1 << 20)
    }

    /// Returns `query_quota_mib` in bytes, or the size that the disk of each of a majority of the voters can hold, if
    /// that is less. While one of three voters is down, the other two need every segment.
    pub fn compute_quota_byte_count(&self) -> u64 {
        let (node, voters) = (&self.node, list_voter_addresses(&self.node.get_membership()));
        let compute_capacity = |status: &HolderStatus, available_byte_count: u64| {
            let size = status.result_byte_count.saturating_add(available_byte_count);
            status.has_reported_copies.then(|| size.saturating_sub(node.config.min_free_disk_mib << 20))
        };
        let own_capacity = compute_capacity(&node.holder_status.lock(), node.get_available_byte_count());
        let find_capacity = |address: &String| match node.peers.lock().get(address) {
            Some(peer) => compute_capacity(&peer.holder_status, peer.available_byte_count),
            None => own_capacity.filter(|_| *address == node.address),
        };
        let mut capacities = Vec::from_iter(voters.iter().filter_map(find_capacity));
        capacities.sort_unstable_by(|left, right| right.cmp(left));
        let capacity = capacities.get(voters.len() / 2).copied().unwrap_or(u64::MAX);
        capacity.min(node.get_settings().query_quota_mib.saturating_mul(1 << 20))
    }

    pub fn get_holder_status(&self) -> HolderStatus {
        self.node.holder_status.lock().clone()
    }

    pub fn update_holder_status(&self, update: impl FnOnce(&mut HolderStatus)) {
        update(&mut self.node.holder_status.lock());
    }

    pub fn report_restored_copies(&self) {
        self.node.has_restored_copies.store(true, Ordering::Relaxed);
    }
}
