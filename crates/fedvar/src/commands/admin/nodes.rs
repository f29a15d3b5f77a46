//! `fedvar admin coordinator` and `fedvar admin worker`.

use anyhow::{Context, Result};
use fedvar_api::admin::{CoordinatorRequest, CoordinatorRole};
use fedvar_api::status::{ClusterStatus, CoordinatorStatus};
use fedvar_client::{Client, Method, Request};

/// A coordinator is named by its RPC address, as `fedvar admin status` shows it.
#[derive(clap::Subcommand)]
pub enum CoordinatorAction {
    /// Adds a running coordinator or changes its role, and waits until it has caught up.
    Add {
        address: String,
        /// The coordinator serves every request, and does not count toward a quorum.
        #[arg(long)]
        non_voter: bool,
    },
    /// Removes a coordinator, which can be down.
    Remove { address: String },
    /// Adds a running coordinator as a voter, and then removes another voter.
    Replace { old_address: String, new_address: String },
    /// Lets restarted coordinators go on without one that is gone for good.
    ///
    /// If another coordinator's disk is an older copy, the writes that only those two held are lost.
    DeclareLost { address: String },
}

#[derive(clap::Subcommand)]
pub enum WorkerAction {
    /// Moves a worker's permits to the others, and waits until it holds none. A restart ends the drain.
    Drain {
        /// The address that `fedvar admin status` shows.
        address: String,
    },
    /// Gives a drained worker permits again.
    Undrain { address: String },
}

async fn add_coordinator(client: &Client, address: &str, role: CoordinatorRole, is_replacement: bool) -> Result<()> {
    let mut request = Request::build_change(Method::PUT, &["v1", "coordinators", address]);
    request.parameters.extend(is_replacement.then(|| ("is_replacement", "true".into())));
    client.fetch_bytes(&request.with_json(&CoordinatorRequest { role })).await?;
    Ok(())
}

pub async fn run_coordinator_action(client: &Client, action: CoordinatorAction) -> Result<()> {
    match action {
        CoordinatorAction::Add { address, non_voter } => {
            let role = if non_voter { CoordinatorRole::NonVoter } else { CoordinatorRole::Voter };
            add_coordinator(client, &address, role, false).await?;
        }
        CoordinatorAction::Remove { address } => client.delete_resource("coordinators", &address).await?,
        CoordinatorAction::Replace { old_address, new_address } => {
            anyhow::ensure!(
                old_address != new_address,
                "an empty coordinator at the same address catches up by itself"
            );
            let status: ClusterStatus = client.get_collection("status").await?;
            let is_voter = |node: &CoordinatorStatus| node.role != Some(CoordinatorRole::NonVoter);
            let find_node = |address: &str| status.coordinators.iter().find(|node| node.rpc_address == address);
            let Some(old_node) = find_node(&old_address) else {
                // Only a finished replacement can be repeated, and the removal fails for an address that never was a member.
                let message = format!("coordinator {old_address} is not in the cluster; see `fedvar admin status`");
                anyhow::ensure!(find_node(&new_address).is_some_and(is_voter), message);
                return client.delete_resource("coordinators", &old_address).await.context(message);
            };
            // An interrupted replacement of a voter has made the new one a voter before it demoted the old one.
            anyhow::ensure!(
                is_voter(old_node) || find_node(&new_address).is_some_and(is_voter),
                "coordinator {old_address} is a non-voter, possibly after an unfinished removal; run `fedvar admin \
                 coordinator add` for {new_address} with the role that it should have, and then `remove`"
            );
            add_coordinator(client, &new_address, CoordinatorRole::Voter, true).await?;
            client.delete_resource("coordinators", &old_address).await?;
        }
        CoordinatorAction::DeclareLost { address } => {
            client.fetch_bytes(&Request::build_change(Method::POST, &["v1", "coordinators", &address, "lost"])).await?;
        }
    }
    Ok(())
}

pub async fn run_worker_action(client: &Client, action: WorkerAction) -> Result<()> {
    let (address, verb) = match &action {
        WorkerAction::Drain { address } => (address, "drain"),
        WorkerAction::Undrain { address } => (address, "undrain"),
    };
    client.fetch_bytes(&Request::build_change(Method::POST, &["v1", "workers", address, verb])).await?;
    Ok(())
}
