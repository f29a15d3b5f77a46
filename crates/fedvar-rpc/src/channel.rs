//! The calling side of a connection.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fedvar_protocol::codec;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::frame::{
    EncodedFrame, Frame, FrameKind, FrameQueue, FrameSender, STREAM_WINDOW_SIZE, compute_window_cost,
    create_frame_queue, decode_message, exchange_frames,
};
use crate::transport::Connector;
use crate::{Lane, LocalNode, Method, RpcError};

/// The receivers of a connection's open calls, or the reason why the connection closed.
type CallTable = Mutex<Result<BTreeMap<u64, mpsc::UnboundedSender<Frame>>, RpcError>>;

/// One connection. It closes when the last reference is dropped.
struct Session {
    sender: FrameSender,
    calls: Arc<CallTable>,
    next_call_id: AtomicU64,
    /// Resolves when the handshake has succeeded.
    handshake: Shared<oneshot::Receiver<()>>,
}

impl Session {
    fn start(channel: &ChannelState) -> Arc<Self> {
        let ((sender, queue), (handshake_sender, handshake)) = (create_frame_queue(), oneshot::channel());
        let calls = Arc::new(Mutex::new(Ok(BTreeMap::new())));
        let session =
            Self { sender, calls: calls.clone(), next_call_id: AtomicU64::new(0), handshake: handshake.shared() };
        let destination = channel.destination.clone();
        channel.runtime.clone().unwrap_or_else(Handle::current).spawn(async move {
            // The sender outlives the connection, so that a call that waits for the handshake finds the error.
            let mut handshake_sender = Some(handshake_sender);
            let error = destination.run_connection(queue, &calls, &mut handshake_sender).await;
            *calls.lock() = Err(error);
        });
        Arc::new(session)
    }

    async fn wait_for_handshake(&self) -> Result<(), RpcError> {
        match self.handshake.peek() {
            Some(Ok(())) => Ok(()),
            _ => self.handshake.clone().await.map_err(|_| self.get_error()),
        }
    }

    fn get_error(&self) -> RpcError {
        let error = self.calls.lock().as_ref().err().cloned();
        error.unwrap_or_else(|| RpcError::Disconnected("the call was removed".into()))
    }
}

/// The node that a channel calls, and the means to reach it.
#[derive(Clone)]
pub(crate) struct Destination {
    pub address: String,
    /// If set, the handshake refuses any other node at `address`.
    pub node_id: Option<u64>,
    pub lane: Lane,
    pub connector: Connector,
    pub local_node: LocalNode,
}

impl Destination {
    /// Returns the reason why the connection failed or closed.
    async fn run_connection(
        self,
        queue: FrameQueue,
        calls: &CallTable,
        handshake_sender: &mut Option<oneshot::Sender<()>>,
    ) -> RpcError {
        let Self { address, node_id, lane, connector, local_node } = self;
        let connect = async {
            let mut socket = connector(address.clone(), lane).await?;
            std::io::Result::Ok((local_node.exchange_greetings(&mut socket).await?, socket))
        };
        let (peer, socket) = match connect.await {
            Ok(connection) => connection,
            Err(error) => return RpcError::Connect { address, cause: error.to_string() },
        };
        let exchange = async {
            let _ = handshake_sender.take().map(|sender| sender.send(()));
            exchange_frames(socket, queue, |frame| deliver_frame(calls, frame)).await
        };
        tokio::select! {
            biased;
            cause = local_node.wait_until_incompatible(&peer, node_id) => {
                local_node.log_refusal(&address, cause.to_string());
                RpcError::Incompatible { address, cause }
            }
            error = exchange => RpcError::Disconnected(format!("{address}: {error}")),
        }
    }
}

fn deliver_frame(calls: &CallTable, frame: Frame) {
    let Ok(calls) = &mut *calls.lock() else { return };
    let receiver = match frame.kind {
        FrameKind::Item => calls.get(&frame.call_id).cloned(),
        _ => calls.remove(&frame.call_id),
    };
    if let Some(receiver) = receiver {
        let _ = receiver.send(frame);
    }
}

struct ChannelState {
    destination: Destination,
    /// Runs the connection. Without it, the runtime of the first call does.
    runtime: Option<Handle>,
    session: Mutex<Option<Arc<Session>>>,
}

/// A connection to one node. A call connects if no connection is open.
#[derive(Clone)]
pub struct Channel(Arc<ChannelState>);

impl Channel {
    pub(crate) fn new(destination: Destination, runtime: Option<Handle>) -> Self {
        Self(Arc::new(ChannelState { destination, runtime, session: Mutex::new(None) }))
    }

    pub fn address(&self) -> &str {
        &self.0.destination.address
    }

    pub(crate) fn get_node_id(&self) -> Option<u64> {
        self.0.destination.node_id
    }

    pub async fn call<M: Method>(&self, request: &M) -> Result<M::Response, RpcError> {
        let response = self.open_stream(request).await?.next().await;
        response.unwrap_or_else(|| Err(RpcError::Remote(format!("method {} sent no response", M::NAME))))
    }

    /// Queues `request`, after connecting if necessary.
    pub async fn open_stream<M: Method>(&self, request: &M) -> Result<ResponseStream<M>, RpcError> {
        let session = self.get_session();
        session.wait_for_handshake().await?;
        let call_id = session.next_call_id.fetch_add(1, Ordering::Relaxed);
        let frame = EncodedFrame::from_request(call_id, request)?;
        let (sender, receiver) = mpsc::unbounded_channel();
        session.calls.lock().as_mut().map_err(|error| error.clone())?.insert(call_id, sender);
        let stream =
            ResponseStream { session, call_id, receiver, consumed_size: 0, has_ended: false, method: PhantomData };
        stream.session.sender.send_frame(frame).await;
        Ok(stream)
    }

    fn get_session(&self) -> Arc<Session> {
        let mut session = self.0.session.lock();
        session.take_if(|session| session.calls.lock().is_err());
        session.get_or_insert_with(|| Session::start(&self.0)).clone()
    }
}

/// The responses of one call. Dropping the stream before its end cancels the handler.
pub struct ResponseStream<M> {
    session: Arc<Session>,
    call_id: u64,
    receiver: mpsc::UnboundedReceiver<Frame>,
    consumed_size: u32,
    has_ended: bool,
    method: PhantomData<fn() -> M>,
}

impl<M: Method> ResponseStream<M> {
    /// Returns `None` after the handler's normal end, and after an error was returned. Cancel safe.
    pub async fn next(&mut self) -> Option<Result<M::Response, RpcError>> {
        if self.has_ended {
            return None;
        }
        let Some(frame) = self.receiver.recv().await else {
            self.has_ended = true;
            return Some(Err(self.session.get_error()));
        };
        self.has_ended = frame.kind != FrameKind::Item;
        match frame.kind {
            FrameKind::End => return None,
            FrameKind::Item => self.return_credit(frame.body.len()),
            FrameKind::Reply => {}
            _ => return Some(Err(codec::decode(&frame.body).map_or_else(RpcError::from, RpcError::Remote))),
        }
        Some(decode_message::<M, _>(&frame.body))
    }

    fn return_credit(&mut self, body_size: usize) {
        self.consumed_size += compute_window_cost(body_size);
        if self.consumed_size >= STREAM_WINDOW_SIZE / 2 {
            self.session.sender.send_control(self.call_id, FrameKind::Credit, &std::mem::take(&mut self.consumed_size));
        }
    }
}

impl<M> Drop for ResponseStream<M> {
    fn drop(&mut self) {
        let is_open = !self.has_ended
            && self.session.calls.lock().as_mut().is_ok_and(|calls| calls.remove(&self.call_id).is_some());
        if is_open {
            self.session.sender.send_control(self.call_id, FrameKind::Cancel, &());
        }
    }
}
