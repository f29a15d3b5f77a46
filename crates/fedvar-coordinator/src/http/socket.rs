//! A client socket that fails when the client sends a request head or reads a response too slowly.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

/// The time from the first byte of a request to the end of its head.
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);

/// The longest time for which a client can accept no byte of a response.
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct HandlerEvents {
    /// The starts and the ends of the handlers of one connection, so it is odd while one runs.
    event_count: AtomicU64,
    has_written: AtomicBool,
}

impl HandlerEvents {
    pub fn record_event(&self) {
        self.event_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns after the first `interval` in which no byte of a response was written.
    pub async fn wait_until_writes_stop(&self, interval: Duration) {
        self.has_written.store(true, Ordering::Relaxed);
        while self.has_written.swap(false, Ordering::Relaxed) {
            sleep(interval).await;
        }
    }

    /// Returns a value that identifies the current pause between two handlers.
    pub fn get_idle_period(&self) -> Option<u64> {
        Some(self.event_count.load(Ordering::Relaxed)).filter(|count| count % 2 == 0)
    }
}

pub struct TimeoutSocket<S> {
    socket: S,
    events: Arc<HandlerEvents>,
    /// The idle period in which bytes last arrived, and the arrival of the first of them.
    head_start: Option<(u64, Instant)>,
    head_timer: Option<Pin<Box<Sleep>>>,
    write_timer: Option<Pin<Box<Sleep>>>,
}

impl<S> TimeoutSocket<S> {
    pub fn new(socket: S, events: Arc<HandlerEvents>) -> Self {
        Self { socket, events, head_start: None, head_timer: None, write_timer: None }
    }

    fn apply_write_timeout<T>(&mut self, context: &mut Context<'_>, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if poll.is_ready() {
            self.write_timer = None;
            return poll;
        }
        ready!(self.write_timer.get_or_insert_with(|| Box::pin(sleep(WRITE_TIMEOUT))).as_mut().poll(context));
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for TimeoutSocket<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let poll = Pin::new(&mut this.socket).poll_read(context, buffer);
        let Some(idle_period) = this.events.get_idle_period() else { return poll };
        match this.head_start.filter(|start| start.0 == idle_period) {
            None if poll.is_ready() => (this.head_start, this.head_timer) = (Some((idle_period, Instant::now())), None),
            Some((_, started_at)) if poll.is_pending() => {
                let timer = this.head_timer.get_or_insert_with(|| Box::pin(sleep_until(started_at + HEAD_TIMEOUT)));
                ready!(timer.as_mut().poll(context));
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            _ => {}
        }
        poll
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for TimeoutSocket<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write_vectored(context, buffers);
        self.events.has_written.fetch_or(poll.is_ready(), Ordering::Relaxed);
        self.apply_write_timeout(context, poll)
    }

    /// Makes hyper queue a body instead of copying it, so the body's reservation lasts until it is written.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.socket).poll_flush(context);
        self.apply_write_timeout(context, poll)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.socket).poll_shutdown(context);
        self.apply_write_timeout(context, poll)
    }
}
