//! The cluster's command version, which keeps a new Raft command out of the log until every member can apply it.

use std::io;

use crate::command::Command;
use crate::node::{Node, Session};
use crate::raft::list_addresses;
use crate::{Ledger, LedgerError, LedgerResult};

/// The highest [`Command::get_version`] that this release can apply.
const COMMAND_VERSION: u32 = 3;
/// The version of a cluster that has not raised it.
const FIRST_COMMAND_VERSION: u32 = 2;

pub fn get_supported_version() -> u32 {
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
    pub fn get_command_version(&self) -> u32 {
        self.published.get_registry().command_version.max(FIRST_COMMAND_VERSION)
    }

    /// Fails if a member may be unable to apply a command of `version`.
    pub fn check_command_version(&self, version: u32) -> LedgerResult<()> {
        if version <= FIRST_COMMAND_VERSION || version <= self.get_command_version() {
            return Ok(());
        }
        Err(LedgerError::InvalidRequest(format!(
            "the request needs command version {version}; upgrade and start every coordinator first"
        )))
    }

    /// At the leader, raises the cluster's version once every member reports a higher one.
    pub async fn raise_command_version(&self, session: &Session) -> LedgerResult<()> {
        if get_supported_version() <= self.get_command_version() || !session.raft.is_leader() {
            return Ok(());
        }
        // No member is added between the reports and the commit.
        let _guard = session.membership_lock.lock().await;
        let addresses = list_addresses(session.stores.read_position()?.1.membership());
        let statuses = self.fetch_statuses(&addresses).await;
        let version = statuses.values().map(|status| status.command_version).fold(get_supported_version(), u32::min);
        if statuses.len() == addresses.len() && version > self.get_command_version() {
            self.commit_and_apply(Command::RaiseVersion(version)).await?;
        }
        Ok(())
    }

    /// Fails unless the coordinator at `address` can apply the cluster's log.
    pub async fn check_member_version(&self, address: &str) -> LedgerResult<()> {
        let (version, required_version) =
            (self.fetch_status(address).await?.command_version, self.get_command_version());
        if version >= required_version {
            return Ok(());
        }
        Err(LedgerError::InvalidRequest(format!(
            "coordinator {address} supports command version {version}, and the cluster needs {required_version}; \
             upgrade it first"
        )))
    }
}

impl Ledger {
    /// Returns whether every present and future member can apply the commands of `version`.
    ///
    /// The result can be stale only as `false`. A new cluster has the latest version after its first barrier.
    pub fn has_command_version(&self, version: u32) -> bool {
        self.node.check_command_version(version).is_ok()
    }
}

#[tokio::test(start_paused = true)]
async fn new_command_is_refused_until_the_version_is_raised() {
    let (disk, transport) = (std::sync::Arc::new(crate::disk::MemoryDisk::default()), fedvar_rpc::Transport::plain());
    let random = rand::SeedableRng::seed_from_u64(1);
    let (node, ..) =
        Node::new(&Default::default(), disk, random, "node:1", transport, &mut Default::default()).unwrap();
    node.check_command_version(FIRST_COMMAND_VERSION).unwrap();
    let error = node.check_command_version(FIRST_COMMAND_VERSION + 1).unwrap_err();
    assert!(error.to_string().contains("upgrade and start every coordinator"), "{error}");
}
