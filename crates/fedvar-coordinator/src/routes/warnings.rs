//! The warnings of each node in `/v1/status`.

use std::collections::BTreeMap;
use std::time::Duration;

use fedvar_api::status::{ClusterStatus, WorkerStatus};
use fedvar_ledger::Settings;
use fedvar_rpc::{FetchGreeting, Lane};
use futures::future::join_all;
use tokio::time::timeout;

use crate::state::Coordinator;

const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CLOCK_OFFSET_S: f64 = 5.0;

pub fn compare_settings(own: Settings, agreed: Settings) -> Vec<String> {
    let pairs = own.list_values().into_iter().zip(agreed.list_values()).filter(|(own, agreed)| own != agreed);
    pairs
        .map(|((name, value), (_, agreed_value))| format!("{name} is {value}, but the cluster uses {agreed_value}"))
        .collect()
}

/// Returns the node's version, and by how many seconds its clock is ahead of the cluster's.
async fn inspect_node(state: &Coordinator, address: &str) -> Option<(String, f64)> {
    let channel = state.transport.get_channel(address, Lane::Control);
    let greeting = timeout(GREETING_TIMEOUT, channel.call(&FetchGreeting)).await.ok()?.ok()?;
    Some((greeting.program_version, (greeting.unix_time_ms as f64 - state.ledger.get_unix_time_ms() as f64) / 1e3))
}

/// Adds the warnings about disks, clocks and versions, and the workers that advertise a wrong address.
pub async fn add_warnings(state: &Coordinator, status: &mut ClusterStatus) {
    for node in &mut status.coordinators {
        node.warnings.extend(state.ledger.find_disk_warning(&node.rpc_address).map(String::from));
    }
    let coordinators = status
        .coordinators
        .iter_mut()
        .filter(|node| node.is_reachable)
        .map(|node| (&node.rpc_address, &mut node.warnings));
    let workers =
        status.workers.iter_mut().filter(|node| node.is_reachable).map(|node| (&node.rpc_address, &mut node.warnings));
    let (addresses, warning_lists): (Vec<_>, Vec<_>) = coordinators.chain(workers).unzip();
    let inspections = join_all(addresses.into_iter().map(|address| inspect_node(state, address))).await;
    let mut node_counts = BTreeMap::<&String, usize>::new();
    inspections.iter().flatten().for_each(|(version, _)| *node_counts.entry(version).or_default() += 1);
    let usual_version = node_counts.into_iter().max_by_key(|(_, count)| *count).map_or("", |(version, _)| version);
    for (warnings, inspection) in warning_lists.into_iter().zip(&inspections) {
        let Some((version, offset_s)) = inspection else { continue };
        if offset_s.abs() > MAX_CLOCK_OFFSET_S {
            let direction = if *offset_s > 0.0 { "ahead of" } else { "behind" };
            warnings.push(format!("clock is {:.0} s {direction} the cluster's", offset_s.abs()));
        }
        if version != usual_version {
            warnings.push(format!("version is {version}, but most nodes have {usual_version}"));
        }
    }
    for error in state.grants.list_address_errors() {
        let warnings = vec![format!("a worker advertises this address, but {}", error.cause)];
        status.workers.push(WorkerStatus { rpc_address: error.rpc_address, warnings, ..Default::default() });
    }
}
