//! The read barrier: one read-index round serves every caller that arrived before it began.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fedvar_rpc::Lane;
use openraft::ReadPolicy;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::node::{Node, Session};
use crate::peer::{LeaderMethod, PeerMethod};
use crate::raft::{LogId, is_quorum};
use crate::{LedgerError, LedgerResult};

pub const BARRIER_TIMEOUT: Duration = Duration::from_secs(3);
const ROUND_INTERVAL: Duration = Duration::from_millis(5);
const MAX_ROUND_COUNT: usize = 32;
const READY_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const UNREADY_PROBE_INTERVAL: Duration = Duration::from_millis(10);

pub type BarrierReceiver = mpsc::UnboundedReceiver<oneshot::Sender<()>>;
pub type BarrierQueue = mpsc::UnboundedSender<oneshot::Sender<()>>;

#[derive(Clone, Serialize, Deserialize)]
pub struct ConfirmReadIndex {
    /// The address of a caller that will compare its own vote with the leader's.
    pub confirming_follower: Option<String>,
}

impl PeerMethod for ConfirmReadIndex {
    const NAME: &str = "ledger.confirm_read_index";
    /// The last entry that a read must include. Its leader ID is that of the answering leader.
    type Output = LogId;
}

impl LeaderMethod for ConfirmReadIndex {
    const LANE: Lane = Lane::Control;
    const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

    /// If the leader and the follower are a quorum, and neither has voted for a later leader after
    /// the call began, then no later leader existed before it. That needs no heartbeat and no clock:
    /// the lease policy is only the way to get the index without heartbeats.
    async fn handle(self, node: Arc<Node>, session: Arc<Session>) -> LedgerResult<LogId> {
        if !session.initial_version_raise.initialized() && session.raft.is_leader() {
            // An earlier release must refuse the ledger from the first request on.
            session.initial_version_raise.get_or_try_init(|| node.raise_command_version()).await?;
        }
        let pair = self.confirming_follower.into_iter().chain([node.address.clone()]).collect();
        if is_quorum(&node.get_membership(), &pair)
            && let Ok(linearizer) = session.raft.get_read_linearizer(ReadPolicy::LeaseRead).await
        {
            // The published membership can lag behind the log.
            let (logged_membership, registry) =
                (session.stores.log.get_last_membership(), node.published.get_registry());
            if is_quorum(logged_membership.as_ref().unwrap_or(&registry.membership).membership(), &pair) {
                return Ok(*linearizer.read_log_id().log_id());
            }
        }
        let linearizer = session.raft.get_read_linearizer(ReadPolicy::ReadIndex).await;
        Ok(*linearizer.map_err(LedgerError::from_unavailability)?.read_log_id().log_id())
    }
}

async fn confirm_read_index(node: &Arc<Node>) -> LedgerResult<u64> {
    let log_id = node.call_leader(ConfirmReadIndex { confirming_follower: Some(node.address.clone()) }).await?;
    let vote = node.get_session()?.stores.log.get_vote();
    match vote.is_some_and(|vote| vote.leader_id <= log_id.leader_id) {
        true => Ok(log_id.index),
        false => Ok(node.call_leader(ConfirmReadIndex { confirming_follower: None }).await?.index),
    }
}

impl Node {
    async fn wait_for_barrier(&self) -> LedgerResult<()> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.barriers.send(sender);
        receiver.await.map_err(LedgerError::from_unavailability)
    }

    /// Returns when the local state includes every write that was acknowledged before the call.
    pub async fn pass_barrier(&self) -> LedgerResult<()> {
        let start_time = Instant::now();
        let result = self.limit_wait(BARRIER_TIMEOUT, self.wait_for_barrier()).await;
        self.metrics.barrier_duration.observe(start_time.elapsed().as_secs_f64());
        result
    }
}

/// With a distant leader, rounds overlap. A caller would otherwise wait for up to two round trips.
pub async fn run_barrier_rounds(node: Arc<Node>, mut queue: BarrierReceiver) {
    let (mut callers, mut rounds) = (Vec::new(), JoinSet::new());
    while queue.recv_many(&mut callers, usize::MAX).await > 0 {
        while rounds.try_join_next().is_some() {}
        let (start_time, caller_count) = (Instant::now(), callers.len());
        rounds.spawn(run_barrier_round(node.clone(), std::mem::take(&mut callers)));
        let max_wait = if rounds.len() < MAX_ROUND_COUNT { ROUND_INTERVAL } else { Duration::MAX };
        let _ = timeout(max_wait, rounds.join_next()).await;
        // A lone caller never waits. Under load, a round for each query would cost as much CPU as a cached answer.
        if caller_count + queue.len() > 1 {
            sleep_until(start_time + ROUND_INTERVAL).await;
        }
    }
}

async fn run_barrier_round(node: Arc<Node>, mut callers: Vec<oneshot::Sender<()>>) {
    while !callers.is_empty() {
        // If each caller waited for the index itself, every applied entry would wake them all.
        let reach_read_index = async {
            node.published.wait_until_applied(confirm_read_index(&node).await?).await;
            LedgerResult::Ok(())
        };
        if let Ok(Ok(())) = timeout(BARRIER_TIMEOUT, reach_read_index).await {
            for caller in callers.drain(..) {
                let _ = caller.send(());
            }
        }
        callers.retain(|caller| !caller.is_closed());
    }
}

/// Keeps `node.is_ready` true while the node has caught up and passes barriers.
pub async fn run_readiness_probe(node: Arc<Node>) {
    loop {
        let has_passed = matches!(timeout(BARRIER_TIMEOUT, node.wait_for_barrier()).await, Ok(Ok(())));
        let is_ready =
            has_passed && node.get_session().is_ok_and(|session| session.has_caught_up.load(Ordering::Relaxed));
        if node.is_ready.send_if_modified(|value| std::mem::replace(value, is_ready) != is_ready) {
            tracing::info!(is_ready, "the ledger's readiness changed");
        }
        sleep(if is_ready { READY_PROBE_INTERVAL } else { UNREADY_PROBE_INTERVAL }).await;
    }
}

#[cfg(test)]
mod tests {
    use fedvar_rpc::{Router, Transport};
    use rand::SeedableRng;

    use super::*;
    use crate::Ledger;
    use crate::disk::MemoryDisk;
    use crate::peer::Addressed;

    /// The former leader's clock has stopped, so only a round of heartbeats would show it that it is deposed.
    #[tokio::test(start_paused = true)]
    async fn follower_refuses_the_index_of_a_leader_below_its_vote() {
        let router = Router::new().add_unary(|call: Addressed<ConfirmReadIndex>| async move {
            let leader_id = openraft::vote::leader_id_adv::LeaderId { term: 0, node_id: 2 };
            call.request.confirming_follower.map(|_| LogId::new(leader_id, 0)).ok_or(LedgerError::NotLeader)
        });
        let transport = Transport::with_connector(move |_| {
            let ((client, server), router) = (tokio::io::duplex(1 << 16), router.clone());
            tokio::spawn(async move { router.serve_connection(server).await });
            async { Ok(client) }
        });
        let (config, disk, random) =
            (Default::default(), Arc::new(MemoryDisk::default()), SeedableRng::seed_from_u64(1));
        let ledger =
            Ledger::start_on_disk(&config, disk, random, "node:1", transport, &mut Default::default()).await.unwrap();
        ledger.wait_until_ready().await;
        ledger.node.leader.send_modify(|leader| leader.as_mut().unwrap().address = "former:1".into());
        assert!(ledger.read_catalog().await.is_err());
    }
}
