//! Notices that this node is cut off from the voters, so that its clients need not wait for a timeout.
//!
//! Raft cannot tell a cut from an election, which is worth waiting for. Safety never depends on the result.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fedvar_rpc::{Lane, Method};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::raft::{is_quorum, list_voter_addresses};
use crate::{Ledger, LedgerResult};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Intervals are counted, not timed, so that a pause of this process is no silence of the others.
const MAX_SILENT_INTERVAL_COUNT: u32 = 5;

#[derive(Serialize, Deserialize)]
pub struct Ping;

impl Method for Ping {
    const NAME: &str = "ledger.ping";
    type Response = ();
}

pub async fn run_contact_monitor(node: Arc<Node>) {
    loop {
        let wait_for_silence = async {
            for _ in 0..MAX_SILENT_INTERVAL_COUNT {
                sleep(CHECK_INTERVAL).await;
            }
        };
        let is_cut_off = tokio::select! {
            biased;
            () = wait_for_contact(&node) => false,
            () = wait_for_silence => true,
        };
        node.is_cut_off.store(is_cut_off, Relaxed);
        sleep(if is_cut_off { Duration::ZERO } else { CHECK_INTERVAL }).await;
    }
}

/// Returns once the leader, or a quorum with this node, has answered a ping.
async fn wait_for_contact(node: &Node) {
    let membership = node.get_membership();
    let ping_until_answered = |address: String| async move {
        while node.transport.get_channel(&address, Lane::Control).call(&Ping).await.is_err() {
            sleep(CHECK_INTERVAL / 2).await;
        }
        address
    };
    let other_voters = list_voter_addresses(&membership).into_iter().filter(|address| *address != node.address);
    let mut answers: FuturesUnordered<_> = other_voters.map(ping_until_answered).collect();
    let mut addresses = BTreeSet::from([node.address.clone()]);
    while !is_quorum(&membership, &addresses)
        && let Some(address) = answers.next().await
        && node.leader.borrow().as_ref().is_none_or(|leader| leader.address != address)
    {
        addresses.insert(address);
    }
}

impl Node {
    pub async fn require_contact<T>(&self, call: impl Future<Output = LedgerResult<T>>) -> LedgerResult<T> {
        let mut call = pin!(call);
        loop {
            if let Ok(result) = timeout(CHECK_INTERVAL, &mut call).await {
                return result;
            }
            self.check_participation()?;
            if self.is_cut_off.load(Relaxed) {
                return Err(self.create_no_quorum_error());
            }
        }
    }
}

impl Ledger {
    /// Waits for `call`, unless this node is cut off from the voters.
    pub fn require_contact<T>(
        &self,
        call: impl Future<Output = LedgerResult<T>>,
    ) -> impl Future<Output = LedgerResult<T>> {
        self.node.require_contact(call)
    }
}
