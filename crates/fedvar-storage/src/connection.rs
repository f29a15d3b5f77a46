//! One HTTP/1.1 connection. It has no background task, so dropping it closes the socket at once.

use std::error::Error;
use std::future::poll_fn;
use std::io;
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
use http::{Request, StatusCode};
use http_body_util::{BodyExt, Empty};
use hyper::body::Body;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::lease::Epoch;

/// The longest wait for the next bytes of a response.
pub(crate) const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(30);

/// An unexpected body up to this size is read to its end, so that its permit need not be withheld.
const MAX_DISCARDED_SIZE: usize = 16 << 20;

const MAX_ERROR_BODY_SIZE: usize = 4 << 10;
const MAX_BUFFER_SIZE: usize = 128 << 10;

type Driver = http1::Connection<TokioIo<Box<dyn Socket>>, Empty<Bytes>>;

/// Spares the idle connections, of which a worker has thousands, from being polled while nothing happens on them.
#[derive(Default)]
struct DriverWaker {
    /// The driver was last polled with this waker, and has not woken it since.
    is_waiting: AtomicBool,
}

impl Wake for DriverWaker {
    fn wake(self: Arc<Self>) {
        self.is_waiting.store(false, SeqCst);
    }
}

pub(crate) struct Connection {
    sender: http1::SendRequest<Empty<Bytes>>,
    /// `None` after the connection has closed.
    driver: Option<Box<Driver>>,
    driver_waker: Arc<DriverWaker>,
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
    Interrupted(String),
}

impl Connection {
    pub async fn open(
        socket: Box<dyn Socket>,
        has_written: Arc<AtomicBool>,
        epoch: Epoch,
        site: Arc<Site>,
    ) -> io::Result<Self> {
        let handshake = http1::Builder::new().max_buf_size(MAX_BUFFER_SIZE).handshake(TokioIo::new(socket));
        let (sender, driver) = handshake.await.map_err(io::Error::other)?;
        Ok(Self {
            sender,
            driver: Some(Box::new(driver)),
            driver_waker: Arc::default(),
            has_written,
            epoch,
            site,
            max_body_size: 0,
        })
    }

    /// Processes a pending close by the site, and returns whether the connection is still open.
    pub fn check_open(&mut self) -> bool {
        if !self.driver_waker.is_waiting.swap(true, SeqCst) {
            let waker = Waker::from(self.driver_waker.clone());
            self.driver.take_if(|driver| Pin::new(driver).poll(&mut Context::from_waker(&waker)).is_ready());
        }
        self.driver.is_some()
    }

    pub fn has_written_request(&self) -> bool {
        self.has_written.load(SeqCst)
    }

    /// Sends `request`, and keeps at most `max_body_size` bytes of the response.
    pub async fn exchange(
        &mut self,
        request: Request<Empty<Bytes>>,
        max_body_size: usize,
        progress: &Progress,
    ) -> Result<Response, ExchangeError> {
        self.has_written.store(false, SeqCst);
        let Some(driver) = &mut self.driver else { return Err(ExchangeError::NotSent) };
        self.driver_waker.is_waiting.store(false, SeqCst);
        let closed_driver = Mutex::new(None);
        let mut response = pin!(receive_response(&mut self.sender, &closed_driver, request, max_body_size, progress));
        tokio::select! {
            biased;
            // A shutdown would cause the reset that `free_if_undelivered` looks for.
            _ = poll_fn(|context| driver.poll_without_shutdown(context)) => *closed_driver.lock() = self.driver.take(),
            result = &mut response => return result,
        }
        response.await
    }
}

async fn receive_response(
    sender: &mut http1::SendRequest<Empty<Bytes>>,
    closed_driver: &Mutex<Option<Box<Driver>>>,
    request: Request<Empty<Bytes>>,
    max_body_size: usize,
    progress: &Progress,
) -> Result<Response, ExchangeError> {
    let describe_timeout = |_| ExchangeError::Interrupted(format!("no response bytes for {INACTIVITY_TIMEOUT:?}"));
    timeout(INACTIVITY_TIMEOUT, sender.ready()).await.ok().and_then(Result::ok).ok_or(ExchangeError::NotSent)?;
    let response = timeout(INACTIVITY_TIMEOUT, sender.try_send_request(request)).await.map_err(describe_timeout)?;
    let response = response.map_err(|mut error| match error.take_message() {
        Some(_) => ExchangeError::NotSent,
        None => match closed_driver.lock().take().filter(|_| is_orderly_close(error.error())) {
            Some(driver) => ExchangeError::Closed(driver.into_parts().io.into_inner()),
            None => describe_error(error.into_error()),
        },
    })?;
    let (head, mut incoming) = response.into_parts();
    let head_time = Instant::now();

    let declared_size = usize::try_from(incoming.size_hint().lower()).unwrap_or(usize::MAX);
    let max_size = max_body_size.saturating_add(MAX_DISCARDED_SIZE);
    let is_success = matches!(head.status, StatusCode::OK | StatusCode::PARTIAL_CONTENT);
    let mut body = Vec::with_capacity(if is_success { declared_size.min(max_body_size) } else { 0 });
    let (mut error_body, mut byte_count) = (Vec::new(), 0);
    while declared_size.max(byte_count) <= max_size {
        let now = Some(Instant::now());
        *progress.response_time.lock() = now;
        if !body.is_empty() {
            *progress.body_time.lock() = now;
        }
        let Some(frame) = timeout(INACTIVITY_TIMEOUT, incoming.frame()).await.map_err(describe_timeout)? else {
            let body = (byte_count <= max_body_size).then(|| body.into());
            return Ok(Response { head, body, error_body, is_complete: true, head_time });
        };
        let chunk = frame.map_err(describe_error)?.into_data().unwrap_or_default();
        byte_count += chunk.len();
        if is_success && byte_count <= max_body_size {
            body.extend_from_slice(&chunk);
        } else if !is_success {
            error_body.extend(chunk.iter().take(MAX_ERROR_BODY_SIZE - error_body.len()));
        }
    }
    Ok(Response { head, body: None, error_body, is_complete: false, head_time })
}

/// TLS reports a FIN without `close_notify` as an unexpected end.
fn is_orderly_close(error: &hyper::Error) -> bool {
    let cause = error.source().and_then(|source| source.downcast_ref::<io::Error>());
    error.is_incomplete_message() || cause.is_some_and(|cause| cause.kind() == io::ErrorKind::UnexpectedEof)
}

fn describe_error(error: hyper::Error) -> ExchangeError {
    ExchangeError::Interrupted(error.source().map_or_else(|| error.to_string(), |source| format!("{error}: {source}")))
}
