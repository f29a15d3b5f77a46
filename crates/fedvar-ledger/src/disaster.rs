//! Recovery from the loss of a majority: from one survivor's directory, or from a backup.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use fedvar_protocol::catalog::BackupIdentity;
use openraft::storage::RaftLogStorage;
use openraft::vote::leader_id_adv::LeaderId;
use openraft::{BasicNode, EntryPayload};
use serde::{Deserialize, Serialize};

use crate::command::{Command, Proposal};
use crate::disk::{Disk, FjallDisk};
use crate::raft::{Entry, LogId, Membership, Vote, list_addresses, list_voter_addresses};
use crate::repair::reinstatement::disable_reinstatement;
use crate::state::State;
use crate::stores::{ADDRESS_KEY, Stores};
use crate::{Ledger, LedgerError, LedgerResult, WallClock};

/// The most time by which a query's `submitted_at` precedes the commit of its audit record.
pub const MAX_COMMIT_DELAY_MS: u64 = 12_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Recovery {
    /// The ledger time continues from at least this value.
    pub time_ms: u64,
    /// Where the gap in the audit log starts. `None` stands for the last update of the ledger clock.
    pub gap_start_unix_ms: Option<u64>,
    pub gap_end_unix_ms: u64,
}

/// Fails if `stores` may be those of a non-voter. Before release 0.5, a directory did not store its address.
fn check_voter(stores: &Stores, rpc_address: &str) -> LedgerResult<()> {
    let stored = stores.read_position()?.1;
    let (members, voters) = (list_addresses(stored.membership()), list_voter_addresses(stored.membership()));
    let addresses = stores.log.read_metadata::<String>(ADDRESS_KEY)?.into_iter().chain([rpc_address.into()]);
    let cause = match addresses.into_iter().find(|address| members.contains(address)) {
        Some(address) if !voters.contains(&address) => format!("coordinator {address} is a non-voter"),
        None if members != voters => format!("this directory may be that of a non-voter of {:?}", &members - &voters),
        _ => return Ok(()),
    };
    Err(LedgerError::InvalidRequest(format!(
        "{cause}, which holds no results and no audit log; use a voter's directory, or if none has survived, repeat \
         this with --allow-non-voter"
    )))
}

impl Ledger {
    /// Makes the stopped coordinator of `data_directory` the only voter of a new cluster, at `rpc_address`.
    ///
    /// The directory of a non-voter, which has no results and no audit log, is refused unless `allows_non_voter`.
    pub async fn force_new_cluster(
        data_directory: &Path,
        rpc_address: &str,
        allows_non_voter: bool,
    ) -> LedgerResult<()> {
        let directory = data_directory.join("ledger");
        if !directory.is_dir() {
            return Err(LedgerError::InvalidRequest(format!("{} holds no ledger", data_directory.display())));
        }
        Self::force_new_cluster_on_disk(Arc::new(FjallDisk::new(&directory)?), rpc_address, allows_non_voter).await
    }

    /// Only appends to the log, so the call can be repeated if it is interrupted.
    pub async fn force_new_cluster_on_disk(
        disk: Arc<dyn Disk>,
        rpc_address: &str,
        allows_non_voter: bool,
    ) -> LedgerResult<()> {
        let stores = Stores::open(&disk, rand::random(), false).await?;
        if stores.is_state_missing()? {
            let message = "this coordinator's state is beyond repair; use another one, or a backup";
            return Err(LedgerError::InvalidRequest(message.into()));
        }
        State::load(&*stores.get_state_store())?;
        if !allows_non_voter {
            check_voter(&stores, rpc_address)?;
        }
        let refuse = || LedgerError::InvalidRequest("this coordinator has no log; use another one, or a backup".into());
        let (last_log_id, mut log) = (stores.read_position()?.0.ok_or_else(refuse)?, stores.log.clone());
        disable_reinstatement(&disk).await?;
        if log.get_last_log_id() < Some(last_log_id) {
            log.purge(last_log_id).await?;
        }
        let term = 1 + last_log_id.leader_id.term.max(log.get_vote().map_or(0, |vote| vote.leader_id.term));
        let (node_id, cluster_id) = ((term << 40) + last_log_id.index + 2, rand::random());
        // The new ID comes first, because the former cluster must never receive the entries below.
        stores.save_cluster_id(cluster_id, None).await?;
        log.save_vote(&Vote::new(term, node_id)).await?;
        let recovery = Recovery { time_ms: 0, gap_start_unix_ms: None, gap_end_unix_ms: WallClock::default().0() };
        let membership =
            Membership::new(vec![[node_id].into()], BTreeMap::from([(node_id, BasicNode::new(rpc_address))]));
        let payloads = [
            EntryPayload::Normal(Proposal([Command::BeginRecovery(recovery)].into())),
            EntryPayload::Membership(membership.expect("the voter is a node")),
        ];
        for (index, payload) in (last_log_id.index + 1..).zip(payloads) {
            let log_id = LogId::new(LeaderId { term, node_id }, index);
            stores.save_cluster_id(cluster_id, Some(Entry { log_id, payload })).await?;
        }
        Ok(stores.mark_complete().await?)
    }

    /// Continues the ledger time of `backup`, and records that what followed it is lost.
    pub async fn begin_restore(&self, backup: BackupIdentity) -> LedgerResult<()> {
        let recovery = Recovery {
            time_ms: backup.ledger_time_ms,
            gap_start_unix_ms: Some(backup.audit_end_unix_ms),
            gap_end_unix_ms: self.get_unix_time_ms(),
        };
        self.node.commit_and_apply(Command::BeginRecovery(recovery)).await.map(drop)
    }
}
