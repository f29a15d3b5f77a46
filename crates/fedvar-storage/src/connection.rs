//! One HTTP/1.1 connection. It has no background task, so dropping it closes the socket at once.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use bytes::Bytes;
use fedvar_protocol::catalog::Site;
use fedvar_rpc::Socket;
use http::response::Parts;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::time::{Instant, sleep};

use crate::lease::Epoch;
use crate::response_reader::{ResponseError, ResponseReader};

/// The longest wait for the next bytes of a response.
pub(crate) const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(30);

/// Spares the idle connections, of which a worker has thousands, from being polled while nothing happens on them.
#[derive(Default)]
struct IdleWaker {
    /// The socket was last polled with this waker, and has not woken it since.
    is_waiting: AtomicBool,
}

impl Wake for IdleWaker {
    fn wake(self: Arc<Self>) {
        self.is_waiting.store(false, SeqCst);
    }
}

pub(crate) struct Connection {
    /// `None` once the connection can take no further request.
    socket: Option<Box<dyn Socket>>,
    idle_waker: Arc<IdleWaker>,
    /// Whether a byte has reached the socket since the start of the latest exchange.
    has_written: Arc<AtomicBool>,
    pub epoch: Epoch,
    /// The settings with which the connection was opened.
    pub site: Arc<Site>,
    /// Of the responses so far.
    pub max_body_size: usize,
}

pub(crate) struct Response {
    pub head: Parts,
    /// `None` if the body is longer than the request allows.
    pub body: Option<Bytes>,
    /// The start of the body of an error response.
    pub error_body: Vec<u8>,
    /// False if the site may still be sending the body.
    pub is_complete: bool,
    pub head_time: Instant,
}

/// The last time at which bytes of a response arrived.
pub(crate) type ArrivalTime = Mutex<Option<Instant>>;

/// Over the attempts of one read.
#[derive(Default)]
pub(crate) struct Progress {
    pub response_time: ArrivalTime,
    /// Only of the body of a successful response.
    pub body_time: Arc<ArrivalTime>,
}

pub(crate) enum ExchangeError {
    /// The connection had closed, and no byte of the request was written.
    NotSent,
    /// The site closed the connection in order, without a response. It may or may not have read the request.
    Closed(Box<dyn Socket>),
    /// The site may still be working on the request.
    Interrupted(ResponseError),
}

impl Connection {
    pub fn new(socket: Box<dyn Socket>, has_written: Arc<AtomicBool>, epoch: Epoch, site: Arc<Site>) -> Self {
        Self { socket: Some(socket), idle_waker: Arc::default(), has_written, epoch, site, max_body_size: 0 }
    }

    /// Returns whether the connection is still open. A close by the site, or any byte without a request, ends it.
    pub fn check_open(&mut self) -> bool {
        if !self.idle_waker.is_waiting.swap(true, SeqCst) {
            let waker = Waker::from(self.idle_waker.clone());
            let context = &mut Context::from_waker(&waker);
            self.socket.take_if(|socket| Pin::new(socket).poll_read(context, &mut ReadBuf::new(&mut [0])).is_ready());
        }
        self.socket.is_some()
    }

    pub fn has_written_request(&self) -> bool {
        self.has_written.load(SeqCst)
    }

    /// Sends the GET `request`, and keeps at most `max_body_size` bytes of the response.
    pub async fn exchange(
        &mut self,
        request: &[u8],
        max_body_size: usize,
        progress: &Progress,
    ) -> Result<Response, ExchangeError> {
        self.has_written.store(false, SeqCst);
        let mut socket = self.check_open().then(|| self.socket.take()).flatten().ok_or(ExchangeError::NotSent)?;
        self.idle_waker.is_waiting.store(false, SeqCst);
        let mut timer = pin!(sleep(INACTIVITY_TIMEOUT));
        let write_request = async {
            socket.write_all(request).await?;
            socket.flush().await
        };
        tokio::select! {
            biased;
            result = write_request => result.map_err(|error| ExchangeError::Interrupted(ResponseError::Io(error)))?,
            () = &mut timer => return Err(ExchangeError::Interrupted(ResponseError::Timeout)),
        }
        let mut reader = ResponseReader::new(&mut socket, timer, max_body_size);
        let head = match reader.read_head().await {
            Ok(head) => head,
            // A shutdown would cause the reset that `free_if_undelivered` looks for.
            Err(ResponseError::Closed) => return Err(ExchangeError::Closed(socket)),
            Err(error) => return Err(ExchangeError::Interrupted(error)),
        };
        let (response, is_reusable) = reader.read_body(head, progress).await.map_err(ExchangeError::Interrupted)?;
        self.socket = is_reusable.then_some(socket);
        Ok(response)
    }
}
