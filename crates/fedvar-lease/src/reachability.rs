//! Checks that the coordinators reach a worker at the address that it advertises.

use std::time::Duration;

use fedvar_rpc::{Lane, Transport};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::LeaseKeeper;
use crate::protocol::VerifyAddress;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// A worker that was reachable keeps its permits until this many consecutive checks have failed.
const MAX_FAILURE_COUNT: u32 = 3;

/// Returns success if any coordinator reaches the worker, and `None` if no coordinator answers.
async fn verify_address(
    keeper: &LeaseKeeper,
    transport: &Transport,
    request: &VerifyAddress,
) -> Option<Result<(), String>> {
    let mut calls = JoinSet::new();
    for address in keeper.list_coordinator_addresses() {
        let (channel, request) = (transport.get_channel(&address, Lane::Control), request.clone());
        calls.spawn(async move { timeout(CHECK_TIMEOUT, channel.call(&request)).await.ok()?.ok() });
    }
    let mut result = None;
    while result != Some(Ok(()))
        && let Some(response) = calls.join_next().await
    {
        result = response.ok().flatten().or(result);
    }
    result
}

pub(crate) async fn run_address_checks(
    keeper: LeaseKeeper,
    transport: Transport,
    rpc_address: String,
    is_reachable: watch::Sender<bool>,
) {
    let request = VerifyAddress { worker: keeper.get_worker_id(), rpc_address };
    let mut failure_count = 0;
    loop {
        match verify_address(&keeper, &transport, &request).await {
            Some(Ok(())) => {
                failure_count = 0;
                is_reachable.send_replace(true);
            }
            Some(Err(cause)) => {
                failure_count += 1;
                if failure_count == MAX_FAILURE_COUNT {
                    tracing::error!(
                        request.rpc_address,
                        cause,
                        "no coordinator reaches this worker; check --advertise"
                    );
                    is_reachable.send_replace(false);
                }
            }
            None => {}
        }
        let is_settled = *is_reachable.borrow() || failure_count >= MAX_FAILURE_COUNT;
        sleep(if is_settled { CHECK_INTERVAL } else { RETRY_INTERVAL }).await;
    }
}
