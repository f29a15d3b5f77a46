//! Values from files that an operator replaces while the node runs.

use std::fmt::Display;
use std::sync::LazyLock;

use tokio::sync::watch;

use crate::metrics::record_reload_outcome;

static RELOAD_REQUESTS: LazyLock<watch::Sender<()>> = LazyLock::new(watch::Sender::default);

/// The latest value that was loaded without an error.
pub type Reloadable<T> = watch::Receiver<T>;

/// Makes this process read its certificates and credential files again.
pub fn request_reload() {
    RELOAD_REQUESTS.send_replace(());
}

/// Returns a receiver that changes at each later [`request_reload`].
pub fn subscribe_to_reloads() -> watch::Receiver<()> {
    RELOAD_REQUESTS.subscribe()
}

/// Calls `load` now and at each reload. `option` names the files in logs and metrics.
///
/// A failed reload keeps the previous value, so that a half-copied file causes no outage.
pub fn load_reloadable<T: Send + Sync + 'static, E: Display>(
    option: &'static str,
    load: impl Fn() -> Result<T, E> + Send + 'static,
) -> Result<Reloadable<T>, E> {
    let mut requests = subscribe_to_reloads();
    let (sender, receiver) = watch::channel(load()?);
    record_reload_outcome(option, true);
    tokio::spawn(crate::exit_on_panic("reload", async move {
        while requests.changed().await.is_ok() && !sender.is_closed() {
            let outcome = load().map(|value| sender.send_replace(value));
            record_reload_outcome(option, outcome.is_ok());
            match outcome {
                Ok(_) => tracing::info!(option, "reloaded"),
                Err(error) => {
                    tracing::error!(option, error = format!("{error:#}"), "cannot reload; the old files stay in use");
                }
            }
        }
    }));
    Ok(receiver)
}
