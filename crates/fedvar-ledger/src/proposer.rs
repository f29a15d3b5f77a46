//! Batching this node's commands into log entries, and sending them to the leader.

use std::sync::Arc;
use std::time::Duration;

use fedvar_rpc::Lane;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::command::{Command, CommandOutput, CommandResult, Proposal};
use crate::disk::encode_value;
use crate::manifest::ManifestCommand;
use crate::node::{Node, Session};
use crate::peer::{LeaderMethod, PeerMethod};
use crate::{LedgerError, LedgerResult};

pub const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_COMMAND_SIZE: usize = 32 << 20;
const MAX_QUEUE_SIZE: usize = 128 << 20;
/// Commands that arrive while this many log entries are in flight form the next entry (journal/commit-cost.md).
const MAX_ENTRIES_IN_FLIGHT: usize = 64;
const MAX_BATCH_SIZE: usize = 512 << 10;
/// A larger command is staged in parts of this size, because every later commit waits for the transfer of an entry.
const COMMAND_PART_SIZE: usize = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Propose(Proposal);

impl PeerMethod for Propose {
    const NAME: &str = "ledger.propose";
    /// The log index and the result of each command.
    type Output = (u64, Vec<CommandResult>);
}

impl LeaderMethod for Propose {
    const LANE: Lane = Lane::Interactive;
    const ATTEMPT_TIMEOUT: Duration = COMMIT_TIMEOUT;

    async fn handle(self, _: Arc<Node>, session: Arc<Session>) -> LedgerResult<Self::Output> {
        let response = session.raft.client_write(self.0).await.map_err(LedgerError::from_unavailability)?;
        Ok((response.log_id.index, response.data))
    }
}

pub struct Committed {
    pub log_index: u64,
    pub output: CommandOutput,
}

pub struct QueuedCommand {
    command: Command,
    reply: oneshot::Sender<LedgerResult<Committed>>,
    queue_space: OwnedSemaphorePermit,
}

pub type ProposalReceiver = mpsc::UnboundedReceiver<QueuedCommand>;

pub struct ProposalQueue {
    sender: mpsc::UnboundedSender<QueuedCommand>,
    space: Arc<Semaphore>,
    /// Concurrent large commands share one part in flight.
    staging_lock: Mutex<()>,
}

pub fn create_proposal_queue() -> (ProposalQueue, ProposalReceiver) {
    let (sender, receiver) = mpsc::unbounded_channel();
    (
        ProposalQueue { sender, space: Arc::new(Semaphore::new(MAX_QUEUE_SIZE)), staging_lock: Mutex::default() },
        receiver,
    )
}

impl Node {
    /// Returns when the leader has applied `command`. This node may apply it later.
    pub async fn commit_command(&self, command: Command) -> LedgerResult<Committed> {
        let size = command.estimate_size();
        if size > MAX_COMMAND_SIZE {
            let message = format!("ledger entry size {size} exceeds the limit of {MAX_COMMAND_SIZE} bytes");
            return Err(LedgerError::InvalidRequest(message));
        }
        match command {
            Command::ChangeManifest(change) if size > COMMAND_PART_SIZE => Box::pin(self.commit_in_parts(change)).await,
            command => self.commit_in_one_entry(command).await,
        }
    }

    async fn commit_in_parts(&self, change: ManifestCommand) -> LedgerResult<Committed> {
        let encode = move || {
            let encoded = encode_value(&change);
            Ok((*blake3::hash(&encoded).as_bytes(), encoded))
        };
        let (digest, encoded) = self.disk.run_blocking(encode).await?;
        let part_count = encoded.len().div_ceil(COMMAND_PART_SIZE) as u32;
        for (part_index, part) in (0..).zip(encoded.chunks(COMMAND_PART_SIZE)) {
            let _guard = self.proposals.staging_lock.lock().await;
            let bytes = encoded.slice_ref(part);
            self.commit_in_one_entry(Command::StageCommandPart { digest, part_index, part_count, bytes }).await?;
        }
        self.commit_in_one_entry(Command::CommitStagedParts(digest)).await
    }

    async fn commit_in_one_entry(&self, command: Command) -> LedgerResult<Committed> {
        let (size, start_time) = (command.estimate_size(), Instant::now());
        let queue_space =
            self.proposals.space.clone().try_acquire_many_owned(size as u32).map_err(|_| LedgerError::Busy)?;
        let (reply, receiver) = oneshot::channel();
        let _ = self.proposals.sender.send(QueuedCommand { command, reply, queue_space });
        let result =
            self.limit_wait(COMMIT_TIMEOUT, async { receiver.await.map_err(LedgerError::from_unavailability)? }).await;
        self.metrics.commit_duration.observe(start_time.elapsed().as_secs_f64());
        result
    }

    /// Returns when this node has applied `command`.
    pub async fn commit_and_apply(&self, command: Command) -> LedgerResult<CommandOutput> {
        let Committed { log_index, output } = self.commit_command(command).await?;
        let wait = async {
            self.published.wait_until_applied(log_index).await;
            Ok(output)
        };
        self.limit_wait(COMMIT_TIMEOUT, wait).await
    }
}

pub async fn run_proposer(node: Arc<Node>, mut queue: ProposalReceiver) {
    let in_flight = Arc::new(Semaphore::new(MAX_ENTRIES_IN_FLIGHT));
    while let Ok(permit) = in_flight.clone().acquire_owned().await {
        let (mut batch, mut batch_size) = (Vec::new(), 0);
        while batch_size < MAX_BATCH_SIZE && (batch.is_empty() || !queue.is_empty()) {
            let Some(queued) = queue.recv().await else { return };
            if !queued.reply.is_closed() {
                batch_size += queued.queue_space.num_permits();
                batch.push(queued);
            }
        }
        tokio::spawn(send_batch(node.clone(), batch, permit));
    }
}

/// Retries `batch` until it commits or none of its callers waits any longer.
async fn send_batch(node: Arc<Node>, batch: Vec<QueuedCommand>, _permit: OwnedSemaphorePermit) {
    let (commands, mut callers): (Vec<_>, Vec<_>) =
        batch.into_iter().map(|queued| (queued.command, (queued.reply, queued.queue_space))).unzip();
    let wait_until_abandoned = async {
        for (reply, _) in &mut callers {
            reply.closed().await;
        }
    };
    let (log_index, results) = tokio::select! {
        biased;
        Ok(response) = node.call_leader(Propose(Proposal(commands.into()))) => response,
        () = wait_until_abandoned => return,
    };
    for ((reply, _), result) in callers.into_iter().zip(results) {
        let _ = reply.send(result.map(|output| Committed { log_index, output }));
    }
}
