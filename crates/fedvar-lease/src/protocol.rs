//! The calls that the leader serves.

use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Site};
use fedvar_protocol::codec::Encoding;
use fedvar_protocol::dataset::DatasetVersion;
use fedvar_protocol::grants::{PoolKey, WorkerId};
use fedvar_protocol::method::Method;
use fedvar_storage::{Allowance, PermitUsage};
use serde::{Deserialize, Serialize};

/// The part of the catalog that every worker holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatalogView {
    pub version: u64,
    pub sites: BTreeMap<Name, Arc<Site>>,
    /// The version of each registered dataset, with its site.
    pub dataset_versions: BTreeMap<DatasetVersion, Name>,
}

impl From<&Catalog> for CatalogView {
    fn from(catalog: &Catalog) -> Self {
        let dataset_versions =
            catalog.datasets.values().map(|dataset| (dataset.version, dataset.site.clone())).collect();
        Self { version: catalog.version, sites: catalog.sites.clone(), dataset_versions }
    }
}

/// A worker's state. `usage` was taken after the worker had applied `revision` and `catalog_version`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerReport {
    pub rpc_address: String,
    pub failure_domain: Name,
    /// Increases with every heartbeat.
    pub sequence_number: u64,
    pub uptime: std::time::Duration,
    pub revision: u64,
    pub catalog_version: u64,
    /// The worker will start no further request, whatever it is granted.
    pub is_leaving: bool,
    /// No coordinator reaches this worker at `rpc_address`.
    pub is_unreachable: bool,
    /// The last [`HeartbeatReply::is_draining`], which restores a drain if the table has no record of the worker.
    #[serde(default)]
    pub is_draining: bool,
    pub usage: BTreeMap<PoolKey, PermitUsage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub worker: WorkerId,
    /// From the worker's first reply. Another cluster ignores the report.
    pub cluster_id: Option<u64>,
    pub report: WorkerReport,
    /// How long the leader may delay its reply while it has no change for this worker.
    pub max_delay_ms: u64,
    pub is_forwarded: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub cluster_id: u64,
    /// The worker has seen a table or a catalog that the coordinators no longer have.
    pub is_rolled_back: bool,
    pub revision: u64,
    /// `None`, which renews no lease, unless the table has the worker and does not suspend it.
    pub allowances: Option<BTreeMap<PoolKey, Allowance>>,
    /// Present if it is newer than the worker's.
    pub catalog: Option<CatalogView>,
    /// For the worker's pools, the least [`PermitUsage::denial_age`] of all workers.
    pub denial_ages: BTreeMap<PoolKey, std::time::Duration>,
    /// The sum of the worker's `held_count` over all pools.
    pub held_count: u32,
    /// `None` if the table lacks the worker.
    #[serde(default)]
    pub is_draining: Option<bool>,
    pub leader_address: Option<String>,
    pub coordinator_addresses: Vec<String>,
}

impl Method for Heartbeat {
    const NAME: &'static str = "grants.heartbeat";
    const ENCODING: Encoding = Encoding::Named;
    /// `None` if the coordinator reaches no confirmed leader.
    type Response = Option<HeartbeatReply>;
}

/// A request from another coordinator. The leader replies once it is fulfilled, or after a short wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    WaitUntilInForce { catalog_version: u64, site: Option<Name> },
    Drain { rpc_address: String },
    Undrain { rpc_address: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommandStatus {
    Pending,
    Fulfilled,
    /// A drain would leave no worker.
    Refused,
}

impl Method for Command {
    const NAME: &'static str = "grants.command";
    const ENCODING: Encoding = Encoding::Named;
    type Response = CommandStatus;
}

/// Asks a coordinator to call `rpc_address`, and to check that `worker` answers there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyAddress {
    pub worker: WorkerId,
    pub rpc_address: String,
}

impl Method for VerifyAddress {
    const NAME: &'static str = "grants.verify_address";
    const ENCODING: Encoding = Encoding::Named;
    type Response = Result<(), String>;
}
