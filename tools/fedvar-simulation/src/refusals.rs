//! The only outage that a run may end with: no disk has a committed entry, and every coordinator says so.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use fedvar_ledger::Ledger;
use fedvar_ledger::disk::{ALL_KEYS, Disk, MemoryDisk, Table};
use fedvar_protocol::codec::decode_named;
use fedvar_rpc::{Lane, Method, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use turmoil::Sim;

use crate::coordinators::CoordinatorHost;
use crate::network::{create_transport, get_rpc_address, run_for};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
const CAUSES: [&str; 3] = ["its state is damaged", "the damaged state of", "a majority of the voters is damaged"];
const REMEDY: &str = "--force-new-cluster";

// The stored values are decoded here, so that the check does not rely on the coordinators' own account.
#[derive(Clone, Copy, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct LeaderId {
    term: u64,
    node_id: u64,
}

#[derive(Clone, Copy, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct LogId {
    leader_id: LeaderId,
    index: u64,
}

#[derive(Deserialize)]
struct Entry {
    log_id: LogId,
}

#[derive(Deserialize)]
struct Progress {
    applied_log_id: Option<LogId>,
}

/// The last entry that a disk has purged from its log, that its log has, and that a state or a checkpoint has applied.
struct DiskContent {
    purged_log_id: Option<LogId>,
    last_log_id: Option<LogId>,
    applied_log_id: Option<LogId>,
}

fn read_disk_content(disk: &MemoryDisk) -> Result<DiskContent> {
    let log = disk.open_store("log", &[])?;
    let purged_log_id = log.get(Table::Metadata, b"purged")?.map(|value| decode_named(&value)).transpose()?;
    let last_row = log.scan(Table::Log, ALL_KEYS).flatten().last();
    let last_log_id = last_row.map(|(_, value)| decode_named::<Entry>(&value)).transpose()?.map(|entry| entry.log_id);
    let mut applied_log_id = None;
    for name in disk.list_stores()?.iter().filter(|name| name.starts_with("state") || *name == "checkpoint") {
        if let Some(value) = disk.open_store(name, &[])?.get(Table::Metadata, b"progress")? {
            applied_log_id = applied_log_id.max(decode_named::<Progress>(&value)?.applied_log_id);
        }
    }
    Ok(DiskContent { purged_log_id, last_log_id, applied_log_id })
}

/// Returns whether coordinator `damaged_index` has purged an entry that is in no state, checkpoint or other log.
pub fn is_purged_entry_lost(hosts: &[CoordinatorHost], damaged_index: usize) -> Result<bool> {
    let contents = hosts.iter().map(|host| read_disk_content(&host.get_disk().ledger)).collect::<Result<Vec<_>>>()?;
    let purged_log_id = contents[damaged_index].purged_log_id;
    let has_entry = |(index, content): (usize, &DiskContent)| {
        content.applied_log_id >= purged_log_id || index != damaged_index && content.last_log_id >= purged_log_id
    };
    Ok(!contents.iter().enumerate().any(has_entry))
}

/// Returns the error of a read of the catalog.
#[derive(Serialize, Deserialize)]
struct GetRefusal;

impl Method for GetRefusal {
    const NAME: &str = "get_refusal";
    type Response = Option<String>;
}

pub fn add_route(router: Router, ledger: Ledger) -> Router {
    router.add_unary(move |GetRefusal| {
        let ledger = ledger.clone();
        async move { ledger.read_catalog().await.err().map(|error| error.to_string()) }
    })
}

/// Fails unless each of `hosts` refuses a read with a message that names the damage and the remedy.
pub fn check_refusals(simulation: &mut Sim, hosts: &[CoordinatorHost]) -> Result<()> {
    let messages = Arc::new(Mutex::new(Vec::new()));
    for host in hosts {
        let (address, messages) = (get_rpc_address(&host.name), messages.clone());
        simulation.client(format!("reader-of-{}", host.name), async move {
            let message = create_transport().get_channel(&address, Lane::Interactive).call(&GetRefusal).await?;
            messages.lock().extend(message);
            Ok(())
        });
    }
    run_for(simulation, RESPONSE_TIMEOUT)?;
    let messages = messages.lock();
    let is_explained =
        |message: &String| CAUSES.iter().any(|cause| message.contains(cause)) && message.contains(REMEDY);
    ensure!(
        messages.len() == hosts.len() && messages.iter().all(is_explained),
        "a committed entry is lost, and not every coordinator names the cause and the remedy: {messages:?}"
    );
    Ok(())
}
