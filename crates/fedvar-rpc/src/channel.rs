//! The calling side of a connection.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fedvar_protocol::codec;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::frame::{
    EncodedFrame, Frame, FrameKind, FrameSender, STREAM_WINDOW_SIZE, compute_window_cost, create_frame_queue,
    exchange_frames,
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
}

impl Session {
    fn start(channel: &ChannelState) -> Arc<Self> {
        let (sender, queue) = create_frame_queue();
        let calls = Arc::new(Mutex::new(Ok(BTreeMap::new())));
        let session = Arc::new(Self { sender, calls: calls.clone(), next_call_id: AtomicU64::new(0) });
        let (address, lane, connector) = (channel.address.clone(), channel.lane, channel.connector.clone());
        let local_node = channel.local_node.clone();
        channel.runtime.clone().unwrap_or_else(Handle::current).spawn(async move {
            let connect = async {
                let mut socket = connector(address.clone(), lane).await?;
                let peer = local_node.exchange_greetings(&mut socket).await?;
                std::io::Result::Ok(local_node.check_peer(&peer).map(|()| socket))
            };
            let error = match connect.await {
                Ok(Ok(socket)) => {
                    let error = exchange_frames(socket, queue, |frame| deliver_frame(&calls, frame)).await;
                    RpcError::Disconnected(format!("{address}: {error}"))
                }
                Ok(Err(cause)) => RpcError::Incompatible { address, cause },
                Err(error) => RpcError::Connect { address, cause: error.to_string() },
            };
            *calls.lock() = Err(error);
        });
        session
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
    address: String,
    lane: Lane,
    connector: Connector,
    local_node: LocalNode,
    /// Runs the connection. Without it, the runtime of the first call does.
    runtime: Option<Handle>,
    session: Mutex<Option<Arc<Session>>>,
}

/// A connection to one node. A call connects if no connection is open.
#[derive(Clone)]
pub struct Channel(Arc<ChannelState>);

impl Channel {
    pub(crate) fn new(
        address: &str,
        lane: Lane,
        connector: Connector,
        local_node: LocalNode,
        runtime: Option<Handle>,
    ) -> Self {
        Self(Arc::new(ChannelState {
            address: address.to_owned(),
            lane,
            connector,
            local_node,
            runtime,
            session: Mutex::new(None),
        }))
    }

    pub fn address(&self) -> &str {
        &self.0.address
    }

    pub async fn call<M: Method>(&self, request: &M) -> Result<M::Response, RpcError> {
        let response = self.open_stream(request).await?.next().await;
        response.unwrap_or_else(|| Err(RpcError::Remote(format!("method {} sent no response", M::NAME))))
    }

    /// Queues `request`. A failure to connect is the first item of the stream.
    pub async fn open_stream<M: Method>(&self, request: &M) -> Result<ResponseStream<M>, RpcError> {
        let session = self.get_session();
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
            let error = self.session.calls.lock().as_ref().err().cloned();
            return Some(Err(error.unwrap_or_else(|| RpcError::Disconnected("the call was removed".into()))));
        };
        self.has_ended = frame.kind != FrameKind::Item;
        match frame.kind {
            FrameKind::End => return None,
            FrameKind::Item => self.return_credit(frame.body.len()),
            FrameKind::Reply => {}
            _ => return Some(Err(codec::decode(&frame.body).map_or_else(RpcError::from, RpcError::Remote))),
        }
        Some(M::ENCODING.decode(&frame.body).map_err(RpcError::from))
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
