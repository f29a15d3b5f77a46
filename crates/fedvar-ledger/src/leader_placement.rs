//! Moves the leadership to the most central voter, because every query waits for a commit there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_rpc::{Lane, Method};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::contact::Ping;
use crate::node::Node;
use crate::peer::STATUS_TIMEOUT;
use crate::raft::{find_node_id, list_voter_addresses};
use crate::{LedgerError, LedgerResult};

const SAMPLING_INTERVAL: Duration = Duration::from_secs(2);
const MIN_SAMPLE_COUNT: u32 = 5;
const MIN_GAIN: Duration = Duration::from_millis(20);

/// Asks how long the commit of the farthest voter would be in the network if the receiver were the leader.
#[derive(Serialize, Deserialize)]
pub struct MeasureCommitDistance;

impl Method for MeasureCommitDistance {
    const NAME: &str = "ledger.measure_commit_distance";
    type Response = LedgerResult<Duration>;
}

pub async fn measure_commit_distance(node: Arc<Node>, _: MeasureCommitDistance) -> LedgerResult<Duration> {
    let (start_time, voters) = (Instant::now(), list_voter_addresses(&node.get_membership()));
    let pings = voters.iter().filter(|address| **address != node.address).map(|address| {
        let channel = node.transport.get_channel(address, Lane::Control);
        async move { channel.call(&Ping).await.map(|()| start_time.elapsed()) }
    });
    let round_trips = timeout(STATUS_TIMEOUT, try_join_all(pings)).await.map_err(LedgerError::from_unavailability)?;
    let mut round_trips = round_trips.map_err(LedgerError::from_unavailability)?;
    round_trips.push(Duration::ZERO);
    round_trips.sort_unstable();
    Ok(round_trips[round_trips.len() / 2] + round_trips[round_trips.len() - 1])
}

pub async fn run_leader_placement(node: Arc<Node>) {
    let (mut leadership, mut membership) = (node.leadership.subscribe(), node.membership.subscribe());
    loop {
        let is_leader = leadership.borrow_and_update().is_some();
        tokio::select! {
            biased;
            _ = leadership.changed() => {}
            _ = membership.changed() => {}
            () = seek_central_voter(&node), if is_leader => {}
        }
    }
}

/// The leader's own distance is the least of its whole term, so that load on its link moves nothing.
async fn seek_central_voter(node: &Arc<Node>) {
    let (mut own_distance, mut sample_count) = (Duration::MAX, 0);
    loop {
        sleep(SAMPLING_INTERVAL).await;
        let Ok(distance) = measure_commit_distance(node.clone(), MeasureCommitDistance).await else { continue };
        (own_distance, sample_count) = (own_distance.min(distance), MIN_SAMPLE_COUNT.min(sample_count + 1));
        if sample_count == MIN_SAMPLE_COUNT && own_distance > MIN_GAIN {
            transfer_to_central_voter(node, own_distance - MIN_GAIN).await;
        }
    }
}

async fn transfer_to_central_voter(node: &Node, max_distance: Duration) -> Option<()> {
    let (membership, mut candidates) = (node.get_membership(), BTreeMap::new());
    for address in list_voter_addresses(&membership) {
        let is_ready = node.peers.lock().get(&address).is_some_and(|peer| peer.is_ready && !peer.is_disk_full);
        if is_ready
            && let Ok(distance) = node.call_peer(&address, Lane::Control, STATUS_TIMEOUT, &MeasureCommitDistance).await
        {
            candidates.insert(distance, address);
        }
    }
    let (_, address) = candidates.range(..max_distance).next()?;
    tracing::info!(address, "transferring the leadership to a more central voter");
    node.get_session().ok()?.raft.trigger().transfer_leader(find_node_id(&membership, address)?).await.ok()
}
