//! The serving side of a connection.

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, OnceLock};

use bytes::{Buf, Bytes};
use fedvar_protocol::codec;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::frame::{
    EncodedFrame, Frame, FrameKind, FrameSender, STREAM_WINDOW_SIZE, compute_window_cost, create_frame_queue,
    decode_message, exchange_frames,
};
use crate::{LocalNode, Method, RpcError, Socket, repoll_when_woken};

/// Runs one call and returns its last frame.
type Handler = Arc<dyn Fn(Bytes, Arc<Call>) -> BoxFuture<'static, Result<EncodedFrame, RpcError>> + Send + Sync>;

struct Call {
    id: u64,
    sender: FrameSender,
    window: Semaphore,
    /// Set when a response could not be sent, so that the stream does not end normally.
    error: OnceLock<RpcError>,
}

/// Sends the responses of a streaming call. The stream ends when the handler returns.
pub struct ResponseSender<M> {
    call: Arc<Call>,
    method: PhantomData<fn(M)>,
}

impl<M> Clone for ResponseSender<M> {
    fn clone(&self) -> Self {
        Self { call: self.call.clone(), method: PhantomData }
    }
}

impl<M: Method> ResponseSender<M> {
    /// Waits while the caller is more than the stream window behind. Fails once the call has ended.
    pub async fn send(&self, response: &M::Response) -> Result<(), RpcError> {
        let frame = EncodedFrame::from_response::<M>(self.call.id, FrameKind::Item, response)
            .map_err(|error| self.call.error.get_or_init(|| error).clone())?;
        let credit = self.call.window.acquire_many(compute_window_cost(frame.body_size())).await;
        credit.map_err(|_| RpcError::Disconnected("the call has ended".into()))?.forget();
        self.call.sender.send_frame(frame).await;
        Ok(())
    }
}

/// A running handler, which is aborted on drop.
struct OpenCall {
    call: Arc<Call>,
    _task: AbortOnDropHandle<()>,
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.call.window.close();
    }
}

type OpenCalls = Mutex<BTreeMap<u64, OpenCall>>;

/// The handlers of a node, by method name. Each call runs in its own task.
#[derive(Clone, Default)]
pub struct Router(Arc<BTreeMap<&'static str, Handler>>);

impl Router {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn add_unary<M: Method, F>(self, handler: impl Fn(M) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = M::Response> + Send + 'static,
    {
        self.add_method(move |request, call| {
            handler(request).map(move |response| EncodedFrame::from_response::<M>(call.id, FrameKind::Reply, &response))
        })
    }

    /// The output of `handler` is discarded, so that it can return the result of `send`.
    pub fn add_streaming<M: Method, F>(
        self,
        handler: impl Fn(M, ResponseSender<M>) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future + Send + 'static,
    {
        self.add_method(move |request, call| {
            handler(request, ResponseSender { call: call.clone(), method: PhantomData }).map(move |_| {
                call.error.get().cloned().map_or_else(|| EncodedFrame::new(call.id, FrameKind::End, &()), Err)
            })
        })
    }

    fn add_method<M: Method, F>(self, handler: impl Fn(M, Arc<Call>) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<EncodedFrame, RpcError>> + Send + 'static,
    {
        let handler: Handler = Arc::new(move |body, call| match decode_message::<M, M>(&body) {
            Ok(request) => handler(request, call).boxed(),
            Err(error) => std::future::ready(Err(error)).boxed(),
        });
        self.merge(Self(Arc::new(BTreeMap::from([(M::NAME, handler)]))))
    }

    /// # Panics
    /// If both routers have a method of the same name.
    pub fn merge(mut self, other: Self) -> Self {
        for (name, handler) in other.0.iter() {
            let previous = Arc::make_mut(&mut self.0).insert(name, handler.clone());
            assert!(previous.is_none(), "method {name} has two handlers");
        }
        self
    }

    /// Serves calls until `socket` closes. Its end, or dropping the future, cancels the open calls.
    pub async fn serve_connection(&self, socket: impl Socket) {
        let _ = self.serve_connection_as(&LocalNode::default(), socket).await;
    }

    /// Fails if the handshake does, or if the peer is incompatible with `local_node`.
    pub(crate) async fn serve_connection_as(&self, local_node: &LocalNode, mut socket: impl Socket) -> io::Result<()> {
        let peer = local_node.exchange_greetings(&mut socket).await?;
        let _caller = local_node.register_caller(&peer);
        tokio::select! {
            biased;
            incompatibility = local_node.wait_until_incompatible(&peer, None) => Err(io::Error::other(incompatibility)),
            () = self.serve_calls( socket) => Ok(()),
        }
    }

    async fn serve_calls(&self, socket: impl Socket) {
        let (sender, queue) = create_frame_queue();
        let open_calls = Arc::new(OpenCalls::default());
        let error = exchange_frames(socket, queue, |frame| match frame.kind {
            FrameKind::Request => self.start_call(frame, sender.clone(), &open_calls),
            FrameKind::Credit => {
                if let (Some(open_call), Ok(size)) =
                    (open_calls.lock().get(&frame.call_id), codec::decode::<u32>(&frame.body))
                {
                    open_call.call.window.add_permits(size as usize);
                }
            }
            _ => drop(open_calls.lock().remove(&frame.call_id)),
        })
        .await;
        tracing::debug!(%error, "node connection closed");
    }

    fn start_call(&self, frame: Frame, sender: FrameSender, open_calls: &Arc<OpenCalls>) {
        let Frame { call_id, mut body, .. } = frame;
        let name_length = usize::from(body.try_get_u8().unwrap_or_default());
        let name = body.split_to(name_length.min(body.len()));
        let name = str::from_utf8(&name).unwrap_or_default();
        let Some(handler) = self.0.get(name).cloned() else {
            return sender.send_control(call_id, FrameKind::Error, &format!("unknown method {name:?}"));
        };
        let window = Semaphore::new(STREAM_WINDOW_SIZE as usize);
        let call = Arc::new(Call { id: call_id, sender, window, error: OnceLock::new() });
        let run_call = {
            let (call, open_calls) = (call.clone(), Arc::downgrade(open_calls));
            async move {
                match AssertUnwindSafe(async { repoll_when_woken(handler(body, call.clone())).await })
                    .catch_unwind()
                    .await
                {
                    Ok(Ok(frame)) => call.sender.send_frame(frame).await,
                    Ok(Err(error)) => call.sender.send_control(call_id, FrameKind::Error, &error.to_string()),
                    Err(_) => call.sender.send_control(call_id, FrameKind::Error, "the handler panicked"),
                }
                if let Some(open_calls) = open_calls.upgrade() {
                    open_calls.lock().remove(&call_id);
                }
            }
        };
        // The lock is held across the spawn, so that the task cannot remove its entry before it exists.
        let mut open_calls = open_calls.lock();
        open_calls.insert(call_id, OpenCall { call, _task: AbortOnDropHandle::new(tokio::spawn(run_call)) });
    }
}
