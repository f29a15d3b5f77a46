//! The read barrier: one read-index round serves every caller that arrived before it began.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fedvar_rpc::Lane;
use openraft::ReadPolicy;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::node::{Node, Session};
use crate::peer::{LeaderMethod, PeerMethod};
use crate::{LedgerError, LedgerResult};

pub const BARRIER_TIMEOUT: Duration = Duration::from_secs(3);
const READY_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const UNREADY_PROBE_INTERVAL: Duration = Duration::from_millis(10);

pub type BarrierQueue = mpsc::UnboundedSender<oneshot::Sender<u64>>;

#[derive(Clone, Serialize, Deserialize)]
pub struct ConfirmReadIndex;

impl PeerMethod for ConfirmReadIndex {
    const NAME: &str = "ledger.confirm_read_index";
    /// The leader's term and the read index.
    type Output = (u64, u64);
}

impl LeaderMethod for ConfirmReadIndex {
    const LANE: Lane = Lane::Control;
    const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

    async fn handle(self, _: Arc<Node>, session: Arc<Session>) -> LedgerResult<(u64, u64)> {
        let linearizer = session.raft.get_read_linearizer(ReadPolicy::ReadIndex).await;
        let read_log_id = linearizer.map_err(LedgerError::from_unavailability)?.read_log_id();
        Ok((read_log_id.committed_leader_id().term, read_log_id.index()))
    }
}

impl Node {
    async fn wait_for_barrier(&self) -> LedgerResult<()> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.barriers.send(sender);
        self.published.wait_until_applied(receiver.await.map_err(LedgerError::from_unavailability)?).await;
        Ok(())
    }

    /// Returns when the local state includes every write that was acknowledged before the call.
    pub async fn pass_barrier(&self) -> LedgerResult<()> {
        let start_time = Instant::now();
        let result = self.limit_wait(BARRIER_TIMEOUT, self.wait_for_barrier()).await;
        self.metrics.barrier_duration.observe(start_time.elapsed().as_secs_f64());
        result
    }
}

pub async fn run_barrier_rounds(node: Arc<Node>, mut queue: mpsc::UnboundedReceiver<oneshot::Sender<u64>>) {
    let mut callers = Vec::new();
    while queue.recv_many(&mut callers, usize::MAX).await > 0 || !callers.is_empty() {
        loop {
            if let Ok(Ok((_, read_index))) = timeout(BARRIER_TIMEOUT, node.call_leader(ConfirmReadIndex)).await {
                for caller in callers.drain(..) {
                    let _ = caller.send(read_index);
                }
                break;
            }
            callers.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            callers.retain(|caller| !caller.is_closed());
        }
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
