//! Leaves evidence of each restart at the other voters, before the restarted node acknowledges anything.
//!
//! A copy of a stopped node's directory lacks the restart that follows it, so they can tell that copy from the current disk.

use std::sync::Arc;
use std::time::Duration;

use fedvar_rpc::{Lane, Method, Router};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::LedgerResult;
use crate::node::Node;
use crate::peer::{STATUS_TIMEOUT, add_node_method};
use crate::raft::LogId;
use crate::stores::Stores;

/// A slow disk must not keep the others from forming a quorum without it. Its write goes on.
const WRITE_TIMEOUT: Duration = Duration::from_millis(500);

/// The voter at `address` has durably stored `log_id` as the bound of its restart.
#[derive(Serialize, Deserialize)]
struct RecordRestart {
    cluster_id: u64,
    address: String,
    log_id: LogId,
}

impl Method for RecordRestart {
    const NAME: &str = "ledger.record_restart";
    type Response = LedgerResult<()>;
}

pub fn add_routes(router: Router, node: &Arc<Node>) -> Router {
    add_node_method(router, node, |node, RecordRestart { cluster_id, address, log_id }| async move {
        // A node with a loss is no witness, and a failed write would reopen its stores.
        let is_witness =
            |stores: &Arc<Stores>| stores.get_cluster_id() == Some(cluster_id) && stores.get_loss().is_none();
        if let Some(stores) = node.get_stores().ok().filter(is_witness) {
            stores.record_restart(&address, log_id);
            if node.check_local_disk().is_ok() {
                let _ = timeout(WRITE_TIMEOUT, stores.log.write_batch(Vec::new())).await;
            }
        }
        Ok(())
    })
}

/// Stores `log_id` as the bound of this restart, and then at each of `voters`.
pub async fn record_restart(
    node: &Node,
    stores: &Stores,
    cluster_id: u64,
    log_id: LogId,
    voters: &[&String],
) -> LedgerResult<()> {
    stores.record_restart(&node.address, log_id);
    stores.log.write_batch(Vec::new()).await?;
    let request = RecordRestart { cluster_id, address: node.address.clone(), log_id };
    let others = voters.iter().filter(|address| ***address != node.address);
    let calls = others.map(|address| node.call_peer(address, Lane::Control, WRITE_TIMEOUT + STATUS_TIMEOUT, &request));
    try_join_all(calls).await.map(drop)
}
