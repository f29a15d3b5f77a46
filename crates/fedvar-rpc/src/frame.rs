//! Frames on a connection: a u32 length, a u64 call ID, a kind byte and a body.

use std::io;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use fedvar_protocol::codec;
use futures::StreamExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncWriteExt, BufWriter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use crate::{Method, RpcError, Socket};

pub const MAX_MESSAGE_SIZE: usize = 64 << 20;
const LENGTH_SIZE: usize = 4;
const HEADER_SIZE: usize = 9;
const BUFFER_SIZE: usize = 64 << 10;

/// The bytes that a stream can send ahead of its reader.
pub(crate) const STREAM_WINDOW_SIZE: u32 = 16 << 20;

/// Returns the part of the stream window that a response of `body_size` bytes uses.
///
/// A reader returns credit once it has consumed half of the window, so no response may need more.
pub(crate) fn compute_window_cost(body_size: usize) -> u32 {
    (body_size + HEADER_SIZE).min(STREAM_WINDOW_SIZE as usize / 2) as u32
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    /// The length of the method name in one byte, the name, and the request.
    Request,
    Cancel,
    /// The number of window bytes that the reader has consumed.
    Credit,
    /// One response of a stream.
    Item,
    /// The end of a stream.
    End,
    /// The only response of a unary call.
    Reply,
    /// A message that ends the call.
    Error,
}

impl FrameKind {
    const ALL: [Self; 7] = [Self::Request, Self::Cancel, Self::Credit, Self::Item, Self::End, Self::Reply, Self::Error];
}

pub(crate) struct Frame {
    pub call_id: u64,
    pub kind: FrameKind,
    pub body: Bytes,
}

pub(crate) fn decode_message<M: Method, T: DeserializeOwned>(body: &[u8]) -> Result<T, RpcError> {
    Ok(M::ENCODING.decode(body)?)
}

pub(crate) struct EncodedFrame(Vec<u8>);

impl EncodedFrame {
    pub fn new(call_id: u64, kind: FrameKind, body: &(impl Serialize + ?Sized)) -> Result<Self, RpcError> {
        Self::build(call_id, kind, |header| codec::encode_after(header, body))
    }

    pub fn from_request<M: Method>(call_id: u64, request: &M) -> Result<Self, RpcError> {
        Self::build(call_id, FrameKind::Request, |mut header| {
            header.push(M::NAME.len() as u8);
            header.extend(M::NAME.as_bytes());
            M::ENCODING.encode_after(header, request)
        })
    }

    pub fn from_response<M: Method>(call_id: u64, kind: FrameKind, response: &M::Response) -> Result<Self, RpcError> {
        Self::build(call_id, kind, |header| M::ENCODING.encode_after(header, response))
    }

    fn build(call_id: u64, kind: FrameKind, append_body: impl FnOnce(Vec<u8>) -> Vec<u8>) -> Result<Self, RpcError> {
        let mut header = Vec::with_capacity(256);
        header.extend([0; LENGTH_SIZE]);
        header.extend(call_id.to_be_bytes());
        header.push(kind as u8);
        let mut frame = Self(append_body(header));
        let body_size = frame.body_size();
        if body_size > MAX_MESSAGE_SIZE {
            return Err(RpcError::TooLarge(body_size));
        }
        frame.0[..LENGTH_SIZE].copy_from_slice(&((HEADER_SIZE + body_size) as u32).to_be_bytes());
        Ok(frame)
    }

    pub fn body_size(&self) -> usize {
        self.0.len() - LENGTH_SIZE - HEADER_SIZE
    }
}

type QueuedFrame = (EncodedFrame, Option<OwnedSemaphorePermit>);

/// The queue of a connection's outgoing frames, bounded in bytes.
#[derive(Clone)]
pub(crate) struct FrameSender {
    queue: mpsc::UnboundedSender<QueuedFrame>,
    capacity: Arc<Semaphore>,
}

pub(crate) struct FrameQueue(mpsc::UnboundedReceiver<QueuedFrame>);

pub(crate) fn create_frame_queue() -> (FrameSender, FrameQueue) {
    let (queue, receiver) = mpsc::unbounded_channel();
    (FrameSender { queue, capacity: Arc::new(Semaphore::new(MAX_MESSAGE_SIZE)) }, FrameQueue(receiver))
}

impl FrameSender {
    /// Waits for space in the queue. A closed connection discards the frame and fails its calls.
    pub async fn send_frame(&self, frame: EncodedFrame) {
        let permit = self.capacity.clone().acquire_many_owned(frame.body_size() as u32).await.ok();
        let _ = self.queue.send((frame, permit));
    }

    /// Queues a frame with a short body without waiting.
    pub fn send_control(&self, call_id: u64, kind: FrameKind, body: &(impl Serialize + ?Sized)) {
        if let Ok(frame) = EncodedFrame::new(call_id, kind, body) {
            let _ = self.queue.send((frame, None));
        }
    }
}

/// Writes `queue` to `socket` and passes incoming frames to `handle_frame`, until either side closes.
pub(crate) async fn exchange_frames(
    socket: impl Socket,
    FrameQueue(mut queue): FrameQueue,
    mut handle_frame: impl FnMut(Frame),
) -> io::Error {
    let (reader, writer) = tokio::io::split(socket);
    let read_frames = async {
        let codec = LengthDelimitedCodec::builder().max_frame_length(HEADER_SIZE + MAX_MESSAGE_SIZE).new_codec();
        let mut frames = FramedRead::with_capacity(reader, codec, BUFFER_SIZE);
        while let Some(bytes) = frames.next().await {
            let mut body = bytes?.freeze();
            let call_id = body.try_get_u64()?;
            let kind = *FrameKind::ALL.get(usize::from(body.try_get_u8()?)).ok_or(io::ErrorKind::InvalidData)?;
            handle_frame(Frame { call_id, kind, body });
        }
        io::Result::Ok(())
    };
    let write_frames = async {
        let mut writer = BufWriter::with_capacity(BUFFER_SIZE, writer);
        while let Some((frame, _permit)) = queue.recv().await {
            writer.write_all(&frame.0).await?;
            if queue.is_empty() {
                // Tasks that are already runnable add their frames to the same system call.
                tokio::task::yield_now().await;
            }
            if queue.is_empty() {
                writer.flush().await?;
            }
        }
        io::Result::Ok(())
    };
    let result = tokio::select! {
        biased;
        result = write_frames => result,
        result = read_frames => result,
    };
    result.err().unwrap_or_else(|| io::ErrorKind::UnexpectedEof.into())
}
