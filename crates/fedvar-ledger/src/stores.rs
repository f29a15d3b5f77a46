//! A coordinator's open log and state.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use openraft::storage::RaftLogStorage;
use parking_lot::{Mutex, MutexGuard, RwLock};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::disk::{Batch, Disk, Store, Table, create_metadata_write, read_value};
use crate::raft::log::Log;
use crate::raft::snapshot::IncomingSnapshot;
use crate::raft::{Entry, LogId, StoredMembership, Vote};
use crate::repair::checkpoint::{Checkpoint, renew_checkpoint_before_purge};
use crate::repair::local::{DAMAGED_PREFIX, LOSS_KEY, Loss, open_stores, remove_stores};
use crate::repair::position::{LOST_LOG_ID_KEY, has_never_voted, recover_applied_log_id};
use crate::repair::salvage::open_salvage_store;
use crate::state::{STATE_TABLES, read_progress};

/// The version of the data directory. It increases with each release that writes anything which its predecessor cannot
/// decode, because a start checks nothing else before it takes such data for damage.
pub const FORMAT_VERSION: u32 = 3;

pub const STATE_PREFIX: &str = "state-";

pub const CLUSTER_KEY: &[u8] = b"cluster_id";
/// The RPC address with which this directory last ran Raft.
pub const ADDRESS_KEY: &[u8] = b"address";
pub const GENERATION_KEY: &[u8] = b"state_generation";
const PEER_PROGRESS_KEY: &[u8] = b"peer_progress";

/// What the other voters had when this node last saw them ready. One that has less since runs on an older disk.
#[derive(Default, Serialize, Deserialize)]
struct PeerProgress {
    cluster_id: Option<u64>,
    /// By address, a committed entry that was durable there.
    log_ids: BTreeMap<String, LogId>,
    /// By address, and for this node too, the highest bound of a restart. That disk has it, or a log beyond it.
    #[serde(default)]
    restart_log_ids: BTreeMap<String, LogId>,
}

pub struct Stores {
    pub log: Log,
    state: RwLock<Arc<dyn Store>>,
    cluster_id: Mutex<Option<u64>>,
    loss: Mutex<Option<Loss>>,
    /// The end of the log that this node has lost, if that is known.
    pub lost_log_id: Option<LogId>,
    /// An entry that this disk had applied when it was opened, whether or not the stores still have it.
    pub former_applied_log_id: Option<LogId>,
    peer_progress: Mutex<PeerProgress>,
    /// This node has committed a catalog change since it opened the stores.
    pub has_changed_catalog: AtomicBool,
    /// Locked while the checkpoint is written, and before `state_writes`.
    pub checkpoint: tokio::sync::Mutex<Checkpoint>,
    /// The last checkpoint was abandoned for a lack of space.
    pub lacks_checkpoint_space: AtomicBool,
    /// So was the last copy of the state for a purge of the history.
    pub lacks_purge_space: AtomicBool,
    /// Locked while the state is written or replaced. While the state is copied, it has the batches that the copy lacks.
    pub state_writes: tokio::sync::Mutex<Option<Vec<Batch>>>,
    pub incoming_snapshot: Mutex<Option<IncomingSnapshot>>,
    /// This node once had a log, so it must not create a cluster.
    pub has_damaged_store: bool,
    /// The intact entries of the logs that this node has lost, until it is ready.
    pub salvage_store: Mutex<Option<Arc<dyn Store>>>,
    pub salvage_retry_time: Mutex<Option<Instant>>,
}

pub fn get_state_name(generation: u64) -> String {
    format!("{STATE_PREFIX}{generation:016x}")
}

pub fn open_state_store(disk: &dyn Disk, generation: u64) -> io::Result<Arc<dyn Store>> {
    disk.open_store(&get_state_name(generation), STATE_TABLES)
}

impl Stores {
    /// Repairs what it can locally. The state can then still be missing.
    pub async fn open(disk: &Arc<dyn Disk>, new_generation: u64, is_state_damaged: bool) -> io::Result<Self> {
        let open = {
            let disk = disk.clone();
            move || {
                let stores = open_stores(&*disk, new_generation, is_state_damaged)
                    .inspect_err(|_| disk.report_failed_start())?;
                // A damaged store would prevent the creation of the cluster, which this node had only begun.
                if has_never_voted(&*disk) {
                    remove_stores(&*disk, |name| name.starts_with(DAMAGED_PREFIX))?;
                }
                Ok((stores, disk.list_stores()?, open_salvage_store(&*disk)))
            }
        };
        let (((log_store, log_index), state), names, salvage_store) = disk.run_blocking(open).await?;
        let cluster_id = read_value(&*log_store, Table::Metadata, CLUSTER_KEY)?;
        Ok(Self {
            loss: read_value::<Loss>(&*log_store, Table::Metadata, LOSS_KEY)?.into(),
            lost_log_id: read_value(&*log_store, Table::Metadata, LOST_LOG_ID_KEY)?,
            former_applied_log_id: recover_applied_log_id(&**disk, cluster_id),
            peer_progress: read_value(&*log_store, Table::Metadata, PEER_PROGRESS_KEY)?
                .map_or_else(Mutex::default, Mutex::new),
            log: Log::start(disk.clone(), log_store, log_index),
            has_changed_catalog: false.into(),
            checkpoint: Default::default(),
            lacks_checkpoint_space: false.into(),
            lacks_purge_space: false.into(),
            state_writes: Default::default(),
            state: RwLock::new(state),
            cluster_id: Mutex::new(cluster_id),
            incoming_snapshot: Mutex::default(),
            salvage_store: Mutex::new(salvage_store),
            salvage_retry_time: Mutex::default(),
            has_damaged_store: names.iter().any(|name| name.starts_with(DAMAGED_PREFIX)),
        })
    }

    pub fn get_state_store(&self) -> Arc<dyn Store> {
        self.state.read().clone()
    }

    /// Makes the durable `store` the state. The caller has locked `state_writes`.
    pub async fn replace_state_store(&self, generation: u64, store: Arc<dyn Store>) -> io::Result<()> {
        self.log.write_batch(vec![create_metadata_write(GENERATION_KEY, &generation)]).await?;
        std::mem::replace(&mut *self.state.write(), store).remove_on_drop();
        Ok(())
    }

    /// Makes the durable `store` the checkpoint and then the state, because the log cannot rebuild it from the former ones.
    pub async fn install_state_store(
        &self,
        disk: &Arc<dyn Disk>,
        generation: u64,
        store: Arc<dyn Store>,
    ) -> io::Result<()> {
        let (mut checkpoint, job_disk, state) = (self.checkpoint.lock().await, disk.clone(), store.clone());
        *checkpoint = disk.run_blocking(move || Ok(renew_checkpoint_before_purge(&*job_disk, &*state))).await?;
        let mut state_writes = self.state_writes.lock().await;
        *state_writes = None;
        self.replace_state_store(generation, store).await
    }

    /// Returns whether the state ends before the log starts, so that only another member can supply it.
    pub fn is_state_missing(&self) -> io::Result<bool> {
        // The state advances before the log is purged, so it is read second.
        let purged_log_id = self.log.get_purged_log_id();
        Ok(read_progress(&*self.get_state_store())?.0 < purged_log_id)
    }

    fn lock_peer_progress(&self) -> MutexGuard<'_, PeerProgress> {
        let cluster_id = self.get_cluster_id();
        let mut progress = self.peer_progress.lock();
        if progress.cluster_id != cluster_id {
            *progress = PeerProgress { cluster_id, ..Default::default() };
        }
        progress
    }

    pub fn list_peer_log_ids(&self) -> BTreeMap<String, LogId> {
        self.lock_peer_progress().log_ids.clone()
    }

    pub fn list_restart_log_ids(&self) -> BTreeMap<String, LogId> {
        self.lock_peer_progress().restart_log_ids.clone()
    }

    /// Records that `address` has `log_id` for good, if it is one of `voters`, and forgets the former voters.
    pub fn record_peer_log_id(&self, address: &str, log_id: LogId, voters: &BTreeSet<String>) {
        let mut progress = self.lock_peer_progress();
        if voters.contains(address) && progress.log_ids.insert(address.into(), log_id) != Some(log_id) {
            progress.log_ids.retain(|address, _| voters.contains(address));
            progress.restart_log_ids.retain(|address, _| voters.contains(address));
            self.log.defer_metadata_write(PEER_PROGRESS_KEY, &*progress);
        }
    }

    /// Records, with the next write of the log, that `address` has restarted with the bound `log_id`.
    pub fn record_restart(&self, address: &str, log_id: LogId) {
        let mut progress = self.lock_peer_progress();
        let stored_log_id = progress.restart_log_ids.entry(address.into()).or_insert(log_id);
        *stored_log_id = log_id.max(*stored_log_id);
        self.log.defer_metadata_write(PEER_PROGRESS_KEY, &*progress);
    }

    pub fn get_loss(&self) -> Option<Loss> {
        *self.loss.lock()
    }

    /// Records that this node holds everything that it has acknowledged.
    pub async fn mark_complete(&self) -> io::Result<()> {
        if self.get_loss().is_some() {
            self.log
                .write_batch([LOSS_KEY, LOST_LOG_ID_KEY].map(|key| (Table::Metadata, key.into(), None)).into())
                .await?;
            *self.loss.lock() = None;
        }
        Ok(())
    }

    /// Stores `vote` if it is higher than the stored vote.
    pub async fn raise_vote(&self, vote: Option<Vote>) -> io::Result<()> {
        match vote.filter(|vote| Some(*vote) > self.log.get_vote()) {
            Some(vote) => self.log.clone().save_vote(&vote).await,
            None => Ok(()),
        }
    }

    pub fn get_cluster_id(&self) -> Option<u64> {
        *self.cluster_id.lock()
    }

    /// Stores `cluster_id`, and with it the first log entry if this node creates the cluster.
    pub async fn save_cluster_id(&self, cluster_id: u64, first_entry: Option<Entry>) -> io::Result<()> {
        let batch = vec![create_metadata_write(CLUSTER_KEY, &cluster_id)];
        *self.cluster_id.lock() = Some(cluster_id);
        match first_entry {
            Some(entry) => self.log.write_first_entry(entry, batch).await,
            None => self.log.write_batch(batch).await,
        }
    }

    /// Returns the last log ID and the last membership, over the log and the state.
    pub fn read_position(&self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let (logged_id, logged_membership) = (self.log.get_last_log_id(), self.log.get_last_membership());
        let (applied_id, applied_membership) = read_progress(&*self.get_state_store())?;
        let logged_membership = logged_membership.filter(|logged| logged.log_id() > applied_membership.log_id());
        Ok((logged_id.max(applied_id), logged_membership.unwrap_or(applied_membership)))
    }
}
