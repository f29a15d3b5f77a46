//! The cluster's command version, which keeps an earlier release from opening a ledger that it would misread.

use std::io;

use crate::LedgerResult;
use crate::command::Command;
use crate::node::Node;

/// Increases with each release that adds a command, or a stored field that an earlier release must not ignore.
const COMMAND_VERSION: u32 = 5;

fn get_supported_version() -> u32 {
    COMMAND_VERSION + fedvar_faults::get_version_offset()
}

/// Fails if this program cannot apply the log of a cluster at `cluster_version`.
pub fn check_support(cluster_version: u32) -> io::Result<()> {
    let supported_version = get_supported_version();
    if cluster_version <= supported_version {
        return Ok(());
    }
    let message = format!(
        "the ledger has command version {cluster_version}, and this program supports only command version \
         {supported_version}; run the release of the other coordinators"
    );
    Err(io::Error::new(io::ErrorKind::Unsupported, message))
}

impl Node {
    /// Marks the ledger as that of this release. Only nodes of the same release can receive the entry.
    pub async fn raise_command_version(&self) -> LedgerResult<()> {
        if self.published.get_registry().command_version < get_supported_version() {
            self.commit_and_apply(Command::RaiseVersion(get_supported_version())).await?;
        }
        Ok(())
    }
}
