//! Copies the state of another member, for a node whose log is intact. It needs no leader.
//!
//! If that state ends before this log starts, the member also sends the entries between the two.

use std::sync::Arc;
use std::time::Duration;

use fedvar_rpc::{Lane, Method, ResponseSender, Router};
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::disk::{Batch, Table, View, get_range_after, read_page};
use crate::node::Node;
use crate::raft::LogId;
use crate::raft::snapshot::ReceivedStore;
use crate::recovery::Survey;
use crate::state::{STATE_TABLES, read_progress};
use crate::stores::Stores;
use crate::{LedgerError, LedgerResult};

pub const PAGE_SIZE: usize = 1 << 20;
pub const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

/// Streams the rows of every state table, and then those of the later log entries up to this committed one.
#[derive(Serialize, Deserialize)]
struct FetchState(LogId);

impl Method for FetchState {
    const NAME: &str = "ledger.fetch_state";
    type Response = LedgerResult<Batch>;
}

pub fn add_routes(router: Router, node: &Arc<Node>) -> Router {
    let node = node.clone();
    router.add_streaming(move |FetchState(log_id), sender| {
        let node = node.clone();
        async move {
            if let Err(error) = send_state(&node, log_id, &sender).await {
                let _ = sender.send(&Err(error)).await;
            }
        }
    })
}

async fn send_state(node: &Node, log_id: LogId, sender: &ResponseSender<FetchState>) -> LedgerResult<()> {
    // A log that has a committed entry has only committed entries before it.
    let has_entry = node.get_stores()?.log.contains_entry(log_id);
    let view: Arc<dyn View> = node.get_stores()?.get_state_store().create_snapshot().into();
    let mut next_index = read_progress(&*view)?.0.next_index();
    if next_index <= log_id.index && !has_entry {
        return Err(LedgerError::NoQuorum(format!("neither the state nor the log of {} has {log_id}", node.address)));
    }
    for &table in STATE_TABLES {
        let mut last_key = None;
        loop {
            let (view, range) = (view.clone(), get_range_after(last_key));
            let page = node.disk.run_blocking(move || read_page(&*view, table, range, PAGE_SIZE)).await;
            let page = page.map_err(|error| node.report_storage_error(error))?;
            let Some((key, _)) = page.last() else { break };
            last_key = Some(key.clone());
            let batch = page.into_iter().map(|(key, value)| (table, key, Some(value))).collect();
            sender.send(&Ok(batch)).await.map_err(LedgerError::from_unavailability)?;
        }
    }
    while next_index <= log_id.index {
        let rows = node.get_stores()?.log.read_rows(next_index..log_id.index + 1)?;
        // The receiver refuses a gap, which a concurrent purge leaves.
        next_index += rows.len().max(1) as u64;
        sender.send(&Ok(rows)).await.map_err(LedgerError::from_unavailability)?;
    }
    Ok(())
}

async fn copy_state(node: &Node, stores: &Stores, address: &str) -> LedgerResult<()> {
    let Some(purged_log_id) = stores.log.get_purged_log_id() else { return Ok(()) };
    let (disk, generation) = (node.disk.clone(), node.draw_random());
    let received = node.disk.run_blocking(move || ReceivedStore::create(&*disk, generation)).await?;
    let pages = node.transport.get_channel(address, Lane::Bulk).open_stream(&FetchState(purged_log_id)).await;
    let (mut pages, mut log_rows) = (pages.map_err(LedgerError::from_unavailability)?, Batch::new());
    while let Some(page) = timeout(PAGE_TIMEOUT, pages.next()).await.map_err(LedgerError::from_unavailability)? {
        let mut rows = page.map_err(LedgerError::from_unavailability)??;
        log_rows.extend(rows.extract_if(.., |(table, ..)| *table == Table::Log));
        node.disk.write_durably(received.get_store(), rows).await?;
    }
    let (applied_log_id, _) = read_progress(&**received.get_store())?;
    if applied_log_id < Some(purged_log_id) {
        stores.log.prepend_entries(&*node.disk, applied_log_id, log_rows).await?;
    }
    Ok(stores.install_state_store(&node.disk, generation, received.into_store()).await?)
}

/// Replaces the state by that of any member whose state or log reaches the start of this node's log.
pub async fn fetch_state(node: &Node, stores: &Stores) -> LedgerResult<()> {
    for address in Survey::collect(node).await?.list_state_holders(stores) {
        match copy_state(node, stores, &address).await {
            Ok(()) => return Ok(()),
            Err(error) => tracing::warn!(%error, address, "cannot copy the ledger's state"),
        }
    }
    Err(LedgerError::NoQuorum(
        "its state is damaged, and no reachable member has one that its log continues; start every voter, and if this \
         lasts, restore its directory or run `fedvar coordinator --force-new-cluster` on the best survivor"
            .into(),
    ))
}
