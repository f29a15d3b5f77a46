//! Recognizes a request that crossed the site's close of an idle connection, as in a graceful reload.
//!
//! After an orderly close, the site's kernel resets the connection if it has bytes that the server has not read
//! (RFC 9293, section 3.6.1). A server that has read the request closes without a reset, and one that aborts resets
//! without an orderly close. See `journal/graceful-reload.md`.

use std::io::ErrorKind;
use std::time::Duration;

use fedvar_rpc::Socket;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::permits::Permit;
use crate::schedule::Outcome;

/// The reset follows the close within one round trip.
const RESET_DELAY: Duration = Duration::from_millis(500);

/// Frees `permit` if the site has not read its request. The site has closed `socket` in order, without a response.
pub(crate) async fn free_if_unread(mut permit: Permit, mut socket: Box<dyn Socket>) {
    sleep(RESET_DELAY).await;
    // Only a write reports a reset after a close. It causes one too, so a second write would prove nothing.
    let write_empty_line = async {
        socket.write_all(b"\r\n").await?;
        socket.flush().await
    };
    if let Ok(Err(error)) = timeout(RESET_DELAY, write_empty_line).await
        && error.raw_os_error().is_some()
        && matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset)
    {
        permit.outcome = Outcome::NotSent;
    }
}
