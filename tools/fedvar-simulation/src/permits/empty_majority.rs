//! The only outage that may outlast the faults: one voter loses its log before another has first been ready.
//!
//! Two of three voters are then empty, and the ledger must refuse requests until an operator intervenes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use fedvar_rpc::Lane;
use parking_lot::Mutex;
use turmoil::Sim;

use super::admin::ReadLedgerError;
use crate::coordinators::CoordinatorHost;
use crate::network::{create_transport, get_rpc_address, run_for};

const LOG_LOSS_FAULTS: [&str; 3] = ["emptied disks", "older disks", "damaged logs"];
const REFUSAL_MESSAGE: &str = "a majority of the voters is damaged or empty";
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct EmptyMajorityCheck {
    never_ready_hosts: Vec<CoordinatorHost>,
    log_loss_hosts: Vec<String>,
}

impl EmptyMajorityCheck {
    pub fn new(coordinators: Vec<CoordinatorHost>) -> Self {
        Self { never_ready_hosts: coordinators, log_loss_hosts: Vec::new() }
    }

    pub fn record_readiness(&mut self) {
        self.never_ready_hosts.retain(|host| !host.is_ledger_ready());
    }

    pub fn record_fault(&mut self, fault_name: &str, host: &str) {
        if LOG_LOSS_FAULTS.contains(&fault_name) {
            self.log_loss_hosts.push(host.into());
        }
    }

    /// Returns whether a voter has never been ready, another has lost its log, and the first refuses with both addresses.
    pub fn is_refused(&self, simulation: &mut Sim) -> Result<bool> {
        let list_other_losses = |name: &String| Vec::from_iter(self.log_loss_hosts.iter().filter(|host| *host != name));
        let Some(host) = self.never_ready_hosts.iter().find(|host| !list_other_losses(&host.name).is_empty()) else {
            return Ok(false);
        };
        let response = Arc::new(Mutex::new(None));
        let (address, client_response) = (get_rpc_address(&host.name), response.clone());
        simulation.client("operator", async move {
            let transport = create_transport();
            let error = transport.get_channel(&address, Lane::Control).call(&ReadLedgerError).await?;
            *client_response.lock() = error;
            Ok(())
        });
        run_for(simulation, RESPONSE_TIMEOUT)?;
        let error = response.lock().take().unwrap_or_default();
        tracing::info!(host = host.name, error, "requested the catalog from a voter that has never been ready");
        let voters = error.split_once(REFUSAL_MESSAGE).map_or("", |(_, voters)| voters);
        let is_listed = |name: &String| voters.contains(&get_rpc_address(name));
        Ok(is_listed(&host.name) && list_other_losses(&host.name).into_iter().any(is_listed))
    }
}
