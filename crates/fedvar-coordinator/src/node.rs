//! The assembly of a coordinator from its parts.

use fedvar_core::tuning::Tuning;
use tokio_util::sync::CancellationToken;

use crate::CoordinatorConfig;

/// Runs a coordinator until `shutdown` is cancelled.
pub async fn run_coordinator(_: CoordinatorConfig, _: Tuning, _shutdown: CancellationToken) -> anyhow::Result<()> {
    todo!()
}
