//! Raft's messages between coordinators.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use fedvar_rpc::{Lane, Router};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::pipeline::{estimate_append_size, stream_appends};
use super::snapshot::{Snapshot, SnapshotData, send_snapshot};
use super::{LogId, NodeId, Types, Vote};
use crate::node::{Identity, Node, Session};
use crate::peer::{Addressed, PeerMethod, add_session_method, estimate_max_transfer_time};
use crate::{LedgerError, LedgerResult};

const CONTROL_TIMEOUT: Duration = Duration::from_secs(2);
const APPEND_TIMEOUT: Duration = Duration::from_secs(5);
const PREDECESSOR_TIMEOUT: Duration = Duration::from_millis(100);

impl PeerMethod for AppendEntriesRequest<Types> {
    const NAME: &str = "ledger.append";
    type Output = Result<Option<LogId>, AppendRefusal>;
}

/// An append that was sent before the previous one was answered.
#[derive(Serialize, Deserialize)]
struct OverlappedAppend(AppendEntriesRequest<Types>);

impl PeerMethod for OverlappedAppend {
    const NAME: &str = "ledger.overlapped_append";
    type Output = Result<Option<LogId>, AppendRefusal>;
}

/// The encoding of [`AppendError`], which does not implement `Serialize`.
#[derive(Serialize, Deserialize)]
pub enum AppendRefusal {
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendError<Types>> for AppendRefusal {
    fn from(error: AppendError<Types>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) },
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendRefusal> for AppendError<Types> {
    fn from(refusal: AppendRefusal) -> Self {
        match refusal {
            AppendRefusal::Conflict { log_id, hint } => Self::Conflict { log_id, hint: hint.map(ConflictHint::new) },
            AppendRefusal::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct RequestVote {
    request: VoteRequest<Types>,
    is_pre_vote: bool,
}

impl PeerMethod for RequestVote {
    const NAME: &str = "ledger.vote";
    type Output = VoteResponse<Types>;
}

impl PeerMethod for TransferLeaderRequest<Types> {
    const NAME: &str = "ledger.transfer_leader";
    type Output = TransferLeaderResponse<Types>;
}

async fn handle_append(
    session: Arc<Session>,
    request: AppendEntriesRequest<Types>,
) -> LedgerResult<Result<Option<LogId>, AppendRefusal>> {
    Ok(session.raft.append_entries(request).await.map_err(LedgerError::from_unavailability)?.map_err(Into::into))
}

pub fn add_routes(router: Router, node: &Arc<Node>) -> Router {
    let router = add_session_method(router, node, |_, session, request| handle_append(session, request));
    let router = add_session_method(router, node, |_, session, OverlappedAppend(request)| async move {
        // Calls that arrive together run in any order. Raft refuses an early append, which costs round trips.
        let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
        while session.stores.log.get_last_log_id() < request.prev_log_id && Instant::now() < deadline {
            sleep(Duration::from_millis(1)).await;
        }
        handle_append(session, request).await
    });
    let router = add_session_method(router, node, |_, session, vote: RequestVote| async move {
        session.check_vote(vote.request.last_log_id)?;
        let response = match vote.is_pre_vote {
            true => session.raft.pre_vote(vote.request).await,
            false => session.raft.vote(vote.request).await,
        };
        response.map_err(LedgerError::from_unavailability)
    });
    add_session_method(router, node, |_, session, request: TransferLeaderRequest<Types>| async move {
        if *request.to_node_id() == session.identity.node_id {
            session.check_vote(session.stores.log.get_last_log_id())?;
        }
        session.raft.handle_transfer_leader(request).await.map_err(LedgerError::from_unavailability)
    })
}

pub struct NetworkFactory {
    pub node: Arc<Node>,
    pub cluster_id: u64,
}

impl RaftNetworkFactory<Types> for NetworkFactory {
    type Network = Network;

    async fn new_client(&mut self, node_id: NodeId, peer: &BasicNode) -> Network {
        let target = Identity { cluster_id: self.cluster_id, node_id };
        Network { node: self.node.clone(), address: peer.addr.clone(), target }
    }
}

pub struct Network {
    pub node: Arc<Node>,
    address: String,
    target: Identity,
}

impl Network {
    pub async fn call<M: PeerMethod>(&self, lane: Lane, timeout: Duration, request: M) -> LedgerResult<M::Output> {
        self.node.check_participation()?;
        self.node.call_peer(&self.address, lane, timeout, &Addressed { target: self.target, request }).await
    }

    /// `in_flight_size` is that of `request` and of the unanswered appends before it.
    pub(super) async fn send_append(
        &self,
        request: AppendEntriesRequest<Types>,
        is_overlapped: bool,
        in_flight_size: usize,
    ) -> RpcResult<AppendResult<Types>> {
        let timeout = APPEND_TIMEOUT + estimate_max_transfer_time(in_flight_size);
        let response = if is_overlapped {
            self.call(Lane::Replication, timeout, OverlappedAppend(request)).await
        } else if request.entries.is_empty() {
            self.call(Lane::Control, CONTROL_TIMEOUT, request).await
        } else {
            self.call(Lane::Replication, timeout, request).await
        };
        Ok(response.map_err(convert_error)?.map_err(Into::into))
    }
}

fn convert_error(error: LedgerError) -> Unreachable<Types> {
    Unreachable::new(&io::Error::other(error))
}

pub(super) type RpcResult<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Network {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        let size = estimate_append_size(&request);
        self.send_append(request, false, size).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        std::future::ready(Ok(stream_appends(self, requests).boxed())).boxed()
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> RpcResult<VoteResponse<Types>> {
        let request = RequestVote { request, is_pre_vote: false };
        Ok(self.call(Lane::Control, CONTROL_TIMEOUT, request).await.map_err(convert_error)?)
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> RpcResult<VoteResponse<Types>> {
        let request = RequestVote { request, is_pre_vote: true };
        Ok(self.call(Lane::Control, CONTROL_TIMEOUT, request).await.map_err(convert_error)?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        Ok(self.call(Lane::Control, CONTROL_TIMEOUT, request).await.map_err(convert_error)?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            result = send_snapshot(self, vote, snapshot) => Ok(result.map_err(convert_error)?),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::Ledger;
    use crate::disk::MemoryDisk;

    #[tokio::test(start_paused = true)]
    async fn node_below_its_log_bound_refuses_a_leadership_transfer() {
        let router = Arc::new(std::sync::OnceLock::<Router>::new());
        let server_router = router.clone();
        let transport = fedvar_rpc::Transport::with_connector(move |_| {
            let ((client, server), router) = (tokio::io::duplex(1 << 16), server_router.get().cloned());
            tokio::spawn(async move { router.unwrap_or_default().serve_connection(server).await });
            async { Ok(client) }
        });
        let channel = transport.get_channel("target:1", Lane::Control);
        let (config, disk, random) =
            (Default::default(), Arc::new(MemoryDisk::default()), SeedableRng::seed_from_u64(1));
        let ledger =
            Ledger::start_on_disk(&config, disk, random, "node:1", transport, &mut Default::default()).await.unwrap();
        router.get_or_init(|| ledger.build_router());
        ledger.wait_until_ready().await;

        let session = ledger.node.get_session().unwrap();
        let (target, log) = (session.identity, &session.stores.log);
        let log_id = log.get_last_log_id().unwrap();
        *session.required_log_id.lock() = Some(LogId::new(log_id.leader_id, log_id.index + 100));
        let request = TransferLeaderRequest::new(log.get_vote().unwrap(), target.node_id, Some(log_id));
        let error = channel.call(&Addressed { target, request }).await.unwrap().unwrap_err();
        assert!(error.to_string().contains("behind the restart point"), "{error}");
    }
}
