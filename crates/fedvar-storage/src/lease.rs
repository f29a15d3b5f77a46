//! The worker's lease, and the socket that enforces it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use fedvar_rpc::Socket;
use parking_lot::{Mutex, RwLock};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep_until};

use crate::ReadError;

/// The kernel retransmits a request for at most this long, and a read in flight is aborted this long
/// after the end of the lease.
pub const MAX_DELIVERY_DELAY: Duration = Duration::from_secs(3);

/// Increases when the lease is renewed so late that the worker's grants may have moved meanwhile.
pub(crate) type Epoch = u64;

#[derive(Default)]
pub(crate) struct Lease(RwLock<Option<(Epoch, Instant)>>);

impl Lease {
    pub fn renew(&self, deadline: Instant) {
        let mut state = self.0.write();
        *state = Some(match *state {
            Some((epoch, previous)) if Instant::now() < previous + MAX_DELIVERY_DELAY => {
                (epoch, previous.max(deadline))
            }
            Some((epoch, _)) => (epoch + 1, deadline),
            None => (0, deadline),
        });
    }

    /// Returns `None` if the lease has ended.
    pub fn get_valid_epoch(&self) -> Option<Epoch> {
        let (epoch, deadline) = (*self.0.read())?;
        (Instant::now() < deadline).then_some(epoch)
    }

    /// Returns when the reads that started in `epoch` must be aborted.
    pub async fn wait_until_revoked(&self, epoch: Epoch) {
        loop {
            let state = *self.0.read();
            match state {
                Some((current, deadline)) if current == epoch && Instant::now() < deadline + MAX_DELIVERY_DELAY => {
                    sleep_until(deadline + MAX_DELIVERY_DELAY).await;
                }
                _ => return,
            }
        }
    }
}

/// Shared by a site's sockets, so that a pause of the process can delay at most one write past its check.
/// It holds the reason for which no request may be written, if there is one.
pub(crate) type WriteLock = Mutex<Option<ReadError>>;

/// Checks the lease at every write. It lies below TLS and HTTP, which both buffer.
pub(crate) struct LeasedSocket {
    pub socket: Box<dyn Socket>,
    pub lease: Arc<Lease>,
    pub epoch: Epoch,
    pub write_lock: Arc<WriteLock>,
    /// Set by each write that `socket` accepts.
    pub has_written: Arc<AtomicBool>,
    /// Shared by a site's sockets.
    pub received_byte_count: Arc<AtomicU64>,
}

impl AsyncWrite for LeasedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let refusal = this.write_lock.lock();
        if let Some(error) = &*refusal {
            return Poll::Ready(Err(io::Error::other(error.clone())));
        }
        if this.lease.get_valid_epoch() != Some(this.epoch) {
            return Poll::Ready(Err(io::Error::other("the worker's lease has ended")));
        }
        Pin::new(&mut this.socket).poll_write(context, bytes).map_ok(|byte_count| {
            this.has_written.store(true, Ordering::SeqCst);
            byte_count
        })
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

impl AsyncRead for LeasedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let earlier_size = buffer.filled().len();
        Pin::new(&mut self.socket).poll_read(context, buffer).map_ok(|()| {
            self.received_byte_count.fetch_add((buffer.filled().len() - earlier_size) as u64, Ordering::Relaxed);
        })
    }
}
