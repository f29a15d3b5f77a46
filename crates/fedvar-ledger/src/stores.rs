//! Opening a coordinator's two stores, and setting damaged ones aside.

use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use crate::disk::{Disk, Store, Table, create_corruption_error, create_metadata_write, read_value};
use crate::migration::{migrate_log, migrate_state};
use crate::raft::log::Log;
use crate::raft::snapshot::IncomingSnapshot;
use crate::raft::{Entry, LogId, StoredMembership};
use crate::state::{STATE_TABLES, read_progress};

/// The version of the encoding of the log, the state and the catalog.
pub const FORMAT_VERSION: u32 = 2;

const LOG_STORE: &str = "log";
const STATE_PREFIX: &str = "state-";
const PARTIAL_PREFIX: &str = "partial-";
const DAMAGED_PREFIX: &str = "damaged-";

const FORMAT_KEY: &[u8] = b"format_version";
const CLUSTER_KEY: &[u8] = b"cluster_id";
const GENERATION_KEY: &[u8] = b"state_generation";

pub struct Stores {
    pub log: Log,
    state: RwLock<Arc<dyn Store>>,
    cluster_id: Mutex<Option<u64>>,
    pub incoming_snapshot: Mutex<Option<IncomingSnapshot>>,
    /// This node once had a log, so it must not create a cluster.
    pub has_damaged_store: bool,
}

fn get_state_name(generation: u64) -> String {
    format!("{STATE_PREFIX}{generation:016x}")
}

pub fn open_state_store(disk: &dyn Disk, generation: u64) -> io::Result<Arc<dyn Store>> {
    disk.open_store(&get_state_name(generation), STATE_TABLES)
}

fn set_store_aside(disk: &dyn Disk, name: &str) -> io::Result<()> {
    let damaged_name = format!("{DAMAGED_PREFIX}{name}");
    disk.remove_store(&damaged_name)?;
    disk.rename_store(name, &damaged_name)
}

/// Renames the log and the state, so that the node catches up as an empty one.
pub fn set_replica_aside(disk: &dyn Disk) -> io::Result<()> {
    let mut names = disk.list_stores()?;
    names.retain(|name| name.starts_with(STATE_PREFIX) || name == LOG_STORE);
    // A state without its log would be removed as unused, so the log goes last.
    names.sort_by_key(|name| name == LOG_STORE);
    names.iter().try_for_each(|name| set_store_aside(disk, name))
}

pub fn remove_damaged_stores(disk: &dyn Disk) -> io::Result<()> {
    disk.list_stores()?
        .iter()
        .filter(|name| name.starts_with(DAMAGED_PREFIX))
        .try_for_each(|name| disk.remove_store(name))
}

/// Returns the log store and the state store that it names.
fn open_replica(disk: &dyn Disk, new_generation: u64) -> io::Result<(Arc<dyn Store>, Arc<dyn Store>)> {
    let log = disk.open_store(LOG_STORE, &[Table::Metadata, Table::Log])?;
    migrate_log(&*log)?;
    let names = disk.list_stores()?;
    match read_value::<u32>(&*log, Table::Metadata, FORMAT_KEY)? {
        Some(FORMAT_VERSION) => {}
        Some(version) => {
            let message = format!("the ledger has format version {version}, and this program reads {FORMAT_VERSION}");
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        None if names.iter().any(|name| name.starts_with(STATE_PREFIX)) => {
            return Err(create_corruption_error("the log is empty, but a state store exists"));
        }
        None => {
            let format = create_metadata_write(FORMAT_KEY, &FORMAT_VERSION);
            log.write(vec![format, create_metadata_write(GENERATION_KEY, &new_generation)])?;
        }
    }
    log.sync()?;
    let generation = read_value(&*log, Table::Metadata, GENERATION_KEY)?;
    let generation = generation.ok_or_else(|| create_corruption_error("the log names no state store"))?;
    let is_unused = |name: &&String| {
        name.starts_with(PARTIAL_PREFIX) || name.starts_with(STATE_PREFIX) && **name != get_state_name(generation)
    };
    names.iter().filter(is_unused).try_for_each(|name| disk.remove_store(name))?;
    let state = open_state_store(disk, generation)?;
    migrate_state(&*log, &*state)?;
    Ok((log, state))
}

impl Stores {
    /// Fails with [`io::ErrorKind::InvalidData`] if the log or the state is damaged.
    pub async fn open(disk: &Arc<dyn Disk>, new_generation: u64) -> io::Result<Self> {
        let open = {
            let disk = disk.clone();
            move || Ok((open_replica(&*disk, new_generation)?, disk.list_stores()?))
        };
        let ((log_store, state), names) = disk.run_blocking(open).await?;
        let cluster_id = read_value(&*log_store, Table::Metadata, CLUSTER_KEY)?;
        let log = Log::open(disk.clone(), log_store).await?;
        let (applied_log_id, _) = read_progress(&*state)?;
        let is_inverted = |(last, applied): (LogId, LogId)| last < applied && last.index >= applied.index;
        if applied_log_id < log.get_purged_log_id()
            || log.get_last_log_id().zip(applied_log_id).is_some_and(is_inverted)
        {
            return Err(create_corruption_error(format!("the state at {applied_log_id:?} does not match the log")));
        }
        Ok(Self {
            log,
            state: RwLock::new(state),
            cluster_id: Mutex::new(cluster_id),
            incoming_snapshot: Mutex::default(),
            has_damaged_store: names.iter().any(|name| name.starts_with(DAMAGED_PREFIX)),
        })
    }

    pub fn get_state_store(&self) -> Arc<dyn Store> {
        self.state.read().clone()
    }

    /// Makes the durable `store` the state.
    pub async fn replace_state_store(&self, generation: u64, store: Arc<dyn Store>) -> io::Result<()> {
        self.log.write_batch(vec![create_metadata_write(GENERATION_KEY, &generation)]).await?;
        std::mem::replace(&mut *self.state.write(), store).remove_on_drop();
        Ok(())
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
