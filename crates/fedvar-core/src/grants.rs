//! The replicated division of each site's cap among workers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Name;

/// One incarnation of a worker. Every start of the process draws a new value.
pub type WorkerId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerEntry {
    pub rpc_address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub worker: WorkerId,
    pub permit_count: u32,
}

/// A worker to which a site's tasks can be sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reader {
    pub worker: WorkerId,
    pub rpc_address: String,
    pub permit_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantTable {
    /// Increases with every committed table.
    pub revision: u64,
    pub workers: BTreeMap<WorkerId, WorkerEntry>,
    pub grants: BTreeMap<Name, Vec<Grant>>,
}

impl GrantTable {
    /// Returns the workers that hold usable permits for `site`.
    pub fn list_readers(&self, site: &str) -> Vec<Reader> {
        let grants = self.grants.get(site).into_iter().flatten();
        grants
            .filter_map(|grant| {
                let rpc_address = self.workers.get(&grant.worker)?.rpc_address.clone();
                Some(Reader { worker: grant.worker, rpc_address, permit_count: grant.permit_count })
            })
            .collect()
    }
}
