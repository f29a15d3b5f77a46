//! The grant service of one coordinator, which passes requests on to the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::Ledger;
use fedvar_process::exit_on_panic;
use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::method::Method;
use fedvar_protocol::tuning::StorageTuning;
use fedvar_rpc::{FetchGreeting, Lane, Router, Transport};
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::GrantLedger;
use crate::controller::Controller;
use fedvar_lease::protocol::{Command, CommandStatus, Heartbeat, HeartbeatReply, VerifyAddress};

const LEADER_CALL_TIMEOUT: Duration = Duration::from_millis(1200);
const RETRY_DELAY: Duration = Duration::from_millis(20);
const GREETING_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than the interval of a worker's address checks.
const ADDRESS_ERROR_RETENTION: Duration = Duration::from_secs(8);

#[derive(Clone)]
pub struct AddressError {
    pub rpc_address: String,
    pub cause: String,
    time: Instant,
}

pub struct GrantService<L = Ledger> {
    controller: Arc<Controller<L>>,
    transport: Transport,
    task: AbortHandle,
    /// The advertised address and the error of each worker whose last address check failed.
    address_errors: Arc<Mutex<BTreeMap<WorkerId, AddressError>>>,
}

impl<L> Clone for GrantService<L> {
    fn clone(&self) -> Self {
        Self {
            controller: self.controller.clone(),
            transport: self.transport.clone(),
            task: self.task.clone(),
            address_errors: self.address_errors.clone(),
        }
    }
}

impl<L: GrantLedger> GrantService<L> {
    pub fn start(ledger: L, transport: Transport, tuning: &StorageTuning) -> Self {
        let controller = Arc::new(Controller::new(ledger, tuning.clone()));
        let task = tokio::spawn({
            let controller = controller.clone();
            exit_on_panic("grants", async move { controller.run().await })
        });
        Self { controller, transport, task: task.abort_handle(), address_errors: Arc::default() }
    }

    /// Returns the methods that every coordinator must serve.
    pub fn build_router(&self) -> Router {
        let (service, controller) = (self.clone(), self.controller.clone());
        let verifier = self.clone();
        Router::new()
            .add_unary(move |request| verifier.clone().verify_address(request))
            .add_unary(move |heartbeat| {
                let service = service.clone();
                async move { service.route_heartbeat(heartbeat).await }
            })
            .add_unary(move |command| {
                let controller = controller.clone();
                async move { controller.handle_command(command).await }
            })
    }

    /// Waits until every worker with a lease has applied `catalog_version`, and until no more than the
    /// cap of `site` can be in flight. After a worker's crash, a lower cap can take a quarantine.
    pub async fn wait_until_in_force(&self, catalog_version: u64, site: Option<&str>) {
        self.run_command(Command::WaitUntilInForce { catalog_version, site: site.map(Into::into) }).await;
    }

    /// Moves all grants away from the worker at `rpc_address`, and waits until it holds none. It gets
    /// no grants again until it restarts or is undrained. Returns false, and changes nothing, for the last worker.
    pub async fn drain_worker(&self, rpc_address: &str) -> bool {
        self.run_command(Command::Drain { rpc_address: rpc_address.into() }).await == CommandStatus::Fulfilled
    }

    pub async fn undrain_worker(&self, rpc_address: &str) {
        self.run_command(Command::Undrain { rpc_address: rpc_address.into() }).await;
    }

    /// Lists the running workers that this coordinator does not reach at their advertised addresses.
    pub fn list_address_errors(&self) -> Vec<AddressError> {
        let errors = self.address_errors.lock();
        errors.values().filter(|error| error.time.elapsed() < ADDRESS_ERROR_RETENTION).cloned().collect()
    }

    async fn verify_address(self, VerifyAddress { worker, rpc_address }: VerifyAddress) -> Result<(), String> {
        let channel = self.transport.get_channel(&rpc_address, Lane::Control);
        let result = match timeout(GREETING_TIMEOUT, channel.call(&FetchGreeting)).await {
            Ok(Ok(greeting)) if greeting.node_id == Some(worker) => Ok(()),
            Ok(Ok(_)) => Err(format!("another node answers at {rpc_address}")),
            Ok(Err(error)) => Err(error.to_string()),
            Err(_) => Err(format!("{rpc_address} did not answer within {GREETING_TIMEOUT:?}")),
        };
        let mut errors = self.address_errors.lock();
        errors.retain(|&id, error| id != worker && error.time.elapsed() < ADDRESS_ERROR_RETENTION);
        if let Err(cause) = result.clone() {
            errors.insert(worker, AddressError { rpc_address, cause, time: Instant::now() });
        }
        result
    }

    pub fn shut_down(&self) {
        self.task.abort();
    }

    async fn route_heartbeat(&self, heartbeat: Heartbeat) -> Option<HeartbeatReply> {
        if self.controller.is_leader() {
            self.controller.handle_heartbeat(heartbeat).await
        } else if heartbeat.is_forwarded {
            None
        } else {
            self.call_leader(&Heartbeat { is_forwarded: true, ..heartbeat }).await?
        }
    }

    async fn run_command(&self, command: Command) -> CommandStatus {
        loop {
            let status = match self.controller.is_leader() {
                true => self.controller.handle_command(command.clone()).await,
                false => self.call_leader(&command).await.unwrap_or(CommandStatus::Pending),
            };
            if status != CommandStatus::Pending {
                return status;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn call_leader<M: Method>(&self, request: &M) -> Option<M::Response> {
        let channel = self.transport.get_channel(&self.controller.ledger.get_leader_address()?, Lane::Control);
        timeout(LEADER_CALL_TIMEOUT, channel.call(request)).await.ok()?.ok()
    }
}
