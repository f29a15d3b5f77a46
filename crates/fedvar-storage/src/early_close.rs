//! Recognizes a request that crossed the site's close of an idle connection, as in a graceful reload.
//!
//! A close acknowledges every byte that has arrived before it. A request that is still unacknowledged after an orderly
//! close and a reset has therefore met a closed socket. See `journal/bugs/guard-1-permit-freed-early.md`.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::Duration;

use fedvar_rpc::Socket;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// The reset follows the close within one round trip.
const RESET_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
#[error("the site reset the connection before it acknowledged the request")]
struct UnacknowledgedRequest;

/// Marks the `error` of a write to `stream` if it is a reset, and earlier bytes are unacknowledged.
pub(crate) fn classify_write_error(stream: &TcpStream, error: io::Error) -> io::Error {
    let is_reset = matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset);
    if is_reset && has_unacknowledged_bytes(stream) {
        io::Error::new(error.kind(), UnacknowledgedRequest)
    } else {
        error
    }
}

#[expect(unsafe_code, reason = "socket2 and nix have no safe form of SIOCOUTQ")]
fn has_unacknowledged_bytes(stream: &TcpStream) -> bool {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: The descriptor is open, and SIOCOUTQ, which equals TIOCOUTQ (tcp(7)), writes one int to the pointer.
    let status = unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
    status == 0 && byte_count > 0
}

/// Calls `free_permit` if the request never arrived. The site has closed `socket` in order, without a response.
pub(crate) async fn free_if_undelivered(free_permit: impl FnOnce(), mut socket: Box<dyn Socket>) {
    sleep(RESET_DELAY).await;
    // Only a write reports a reset after a close. It causes one too, so a second write would prove nothing.
    let write_empty_line = async {
        socket.write_all(b"\r\n").await?;
        socket.flush().await
    };
    if let Ok(Err(error)) = timeout(RESET_DELAY, write_empty_line).await
        && error.get_ref().is_some_and(|cause| cause.is::<UnacknowledgedRequest>())
    {
        free_permit();
    }
}
