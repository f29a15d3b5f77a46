//! Copies the state of another member, for a node whose log is intact. It needs no leader.

use std::sync::Arc;
use std::time::Duration;

use fedvar_rpc::{Lane, Method, ResponseSender, Router};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::disk::{Batch, View, get_range_after, read_page};
use crate::node::Node;
use crate::raft::snapshot::ReceivedStore;
use crate::recovery::Survey;
use crate::state::{STATE_TABLES, read_progress};
use crate::stores::Stores;
use crate::{LedgerError, LedgerResult};

pub const PAGE_SIZE: usize = 1 << 20;
pub const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

/// Streams the rows of every state table.
#[derive(Serialize, Deserialize)]
struct FetchState;

impl Method for FetchState {
    const NAME: &str = "ledger.fetch_state";
    type Response = LedgerResult<Batch>;
}

pub fn add_routes(router: Router, node: &Arc<Node>) -> Router {
    let node = node.clone();
    router.add_streaming(move |FetchState, sender| {
        let node = node.clone();
        async move {
            if let Err(error) = send_state(&node, &sender).await {
                let _ = sender.send(&Err(error)).await;
            }
        }
    })
}

async fn send_state(node: &Node, sender: &ResponseSender<FetchState>) -> LedgerResult<()> {
    let view: Arc<dyn View> = node.get_stores()?.get_state_store().create_snapshot().into();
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
    Ok(())
}

async fn copy_state(node: &Node, stores: &Stores, address: &str) -> LedgerResult<()> {
    let (disk, generation) = (node.disk.clone(), node.draw_random());
    let received = node.disk.run_blocking(move || ReceivedStore::create(&*disk, generation)).await?;
    let pages = node.transport.get_channel(address, Lane::Bulk).open_stream(&FetchState).await;
    let mut pages = pages.map_err(LedgerError::from_unavailability)?;
    while let Some(page) = timeout(PAGE_TIMEOUT, pages.next()).await.map_err(LedgerError::from_unavailability)? {
        node.disk.write_durably(received.get_store(), page.map_err(LedgerError::from_unavailability)??).await?;
    }
    if read_progress(&**received.get_store())?.0 < stores.log.get_purged_log_id() {
        return Err(LedgerError::NoQuorum(format!("the state of {address} ends before this node's log starts")));
    }
    Ok(stores.replace_state_store(generation, received.into_store()).await?)
}

/// Replaces the state by that of any member whose state reaches the start of this node's log.
pub async fn fetch_state(node: &Node, stores: &Stores) -> LedgerResult<()> {
    for address in Survey::collect(node).await?.list_state_holders(stores) {
        match copy_state(node, stores, &address).await {
            Ok(()) => return Ok(()),
            Err(error) => tracing::warn!(%error, address, "cannot copy the ledger's state"),
        }
    }
    Err(LedgerError::NoQuorum("its state is damaged, and no reachable member has one that its log continues".into()))
}
