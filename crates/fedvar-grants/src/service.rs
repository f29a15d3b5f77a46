//! The grant service of one coordinator, which passes requests on to the leader.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::Ledger;
use fedvar_protocol::method::Method;
use fedvar_protocol::tuning::StorageTuning;
use fedvar_rpc::{Lane, Router, Transport};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::GrantLedger;
use crate::controller::Controller;
use fedvar_lease::protocol::{Command, Heartbeat, HeartbeatReply};

const LEADER_CALL_TIMEOUT: Duration = Duration::from_millis(1200);
const RETRY_DELAY: Duration = Duration::from_millis(20);

pub struct GrantService<L = Ledger> {
    controller: Arc<Controller<L>>,
    transport: Transport,
    task: AbortHandle,
}

impl<L> Clone for GrantService<L> {
    fn clone(&self) -> Self {
        Self { controller: self.controller.clone(), transport: self.transport.clone(), task: self.task.clone() }
    }
}

impl<L: GrantLedger> GrantService<L> {
    pub fn start(ledger: L, transport: Transport, tuning: &StorageTuning) -> Self {
        let controller = Arc::new(Controller::new(ledger, tuning.clone()));
        let task = tokio::spawn({
            let controller = controller.clone();
            async move { controller.run().await }
        });
        Self { controller, transport, task: task.abort_handle() }
    }

    /// Returns the methods that every coordinator must serve.
    pub fn build_router(&self) -> Router {
        let (service, controller) = (self.clone(), self.controller.clone());
        Router::new()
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
    /// no grants again until it restarts. Returns false if the local table has no such worker.
    pub async fn drain_worker(&self, rpc_address: &str) -> bool {
        let is_known = self.controller.grants.borrow().workers.values().any(|entry| entry.rpc_address == rpc_address);
        if is_known {
            self.run_command(Command::Drain { rpc_address: rpc_address.into() }).await;
        }
        is_known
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

    async fn run_command(&self, command: Command) {
        while !match self.controller.is_leader() {
            true => self.controller.handle_command(command.clone()).await,
            false => self.call_leader(&command).await == Some(true),
        } {
            sleep(RETRY_DELAY).await;
        }
    }

    async fn call_leader<M: Method>(&self, request: &M) -> Option<M::Response> {
        let channel = self.transport.get_channel(&self.controller.ledger.get_leader_address()?, Lane::Control);
        timeout(LEADER_CALL_TIMEOUT, channel.call(request)).await.ok()?.ok()
    }
}
