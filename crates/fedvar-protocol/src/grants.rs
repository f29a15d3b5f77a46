//! The replicated division of each site's cap among workers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Name;
use crate::catalog::Site;
use crate::network::are_urls_overlapping;

/// One incarnation of a worker. Every start of the process draws a new value.
pub type WorkerId = u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerEntry {
    pub rpc_address: String,
    /// The table revision that last changed this worker's permits. Older reports release nothing.
    pub revision: u64,
    /// The table revision since which the worker's lease is not renewed.
    pub suspended_revision: Option<u64>,
    /// A draining worker keeps its lease and gets no permits.
    pub is_draining: bool,
    /// Each site's readers are spread over the domains.
    #[serde(default)]
    pub failure_domain: Name,
    /// No coordinator reaches the worker at `rpc_address`, so it gets no permits.
    #[serde(default)]
    pub is_unreachable: bool,
    /// The processes that have crashed in succession at `rpc_address`. It is 0 once this one has stayed up.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub crash_count: u32,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

impl WorkerEntry {
    /// Returns whether the worker can be given permits.
    pub fn is_eligible(&self) -> bool {
        self.suspended_revision.is_none() && !self.is_draining && !self.is_unreachable
    }
}

/// A site at one URL. Grants count against every site that has the same `site` or an overlapping `url`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PoolKey {
    pub site: Name,
    pub url: String,
}

impl PoolKey {
    pub fn for_site(site: &Site) -> Self {
        Self { site: site.id.clone(), url: site.url.clone() }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.site == other.site || are_urls_overlapping(&self.url, &other.url)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The worker belongs to the site's reader group, although it may still wait for permits. Another worker
    /// has a permit only to find out whether it reaches the site.
    pub is_member: bool,
    /// The permits that the worker may use.
    pub permit_count: u32,
    /// An upper bound on the worker's requests at the site. It is at least `permit_count`.
    pub held_count: u32,
    /// The quarantine has ended, and `held_count` covers one write that a pause may have delayed.
    pub is_reserve: bool,
    /// Under a daily limit, the value that the worker's byte counter for the pool may reach.
    pub byte_ceiling: Option<u64>,
}

/// The part of a site's daily byte limit that has been granted to workers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DailyBudget {
    /// Days since the Unix epoch, in UTC.
    pub day: u64,
    pub max_byte_count: u64,
    pub granted_byte_count: u64,
}

/// The grants for one [`PoolKey`]. A pool outlives its site until its grants have drained and the day of its budget has ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pool {
    /// 0 once the site is deleted or has another URL.
    pub cap: u32,
    pub max_read_duration_ms: u64,
    pub daily_budget: Option<DailyBudget>,
    pub grants: BTreeMap<WorkerId, Grant>,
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
    /// The next table must be planned from a catalog at this version or a later one.
    pub catalog_version: u64,
    pub workers: BTreeMap<WorkerId, WorkerEntry>,
    pub pools: BTreeMap<PoolKey, Pool>,
    /// The last entries of silent workers that hold no permit. One that was only paused returns with its drain state.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub expired_workers: BTreeMap<WorkerId, WorkerEntry>,
}

impl GrantTable {
    fn list_site_pools<'a>(&'a self, site: &'a str) -> impl Iterator<Item = (&'a PoolKey, &'a Pool)> {
        let pools = self.pools.range(PoolKey { site: site.into(), url: String::new() }..);
        pools.take_while(move |(key, _)| key.site == site)
    }

    /// Returns whether an undrained worker is at `rpc_address`, even a silent one, and no other can be given permits.
    pub fn is_last_worker(&self, rpc_address: &str) -> bool {
        let mut entries = self.workers.values().chain(self.expired_workers.values());
        entries.any(|entry| entry.rpc_address == rpc_address && !entry.is_draining)
            && !self.workers.values().any(|entry| entry.rpc_address != rpc_address && entry.is_eligible())
    }

    /// Returns the permits of `site` that silent workers hold.
    pub fn count_quarantined_permits(&self, site: &str) -> u32 {
        let is_suspended = |worker| self.workers.get(worker).is_some_and(|entry| entry.suspended_revision.is_some());
        let grants = self.list_site_pools(site).flat_map(|(_, pool)| &pool.grants);
        grants.filter(|(worker, _)| is_suspended(*worker)).map(|(_, grant)| grant.held_count).sum()
    }

    /// Returns the workers that hold usable permits for `site`.
    pub fn list_readers(&self, site: &str) -> Vec<Reader> {
        self.list_members(site, |_, grant| grant.permit_count > 0)
    }

    /// Returns the workers that will read `site` once others have released their permits.
    pub fn list_waiting_readers(&self, site: &str) -> Vec<Reader> {
        self.list_members(site, |pool, grant| pool.cap > 0 && grant.permit_count == 0)
    }

    fn list_members(&self, site: &str, is_selected: impl Fn(&Pool, &Grant) -> bool) -> Vec<Reader> {
        self.list_site_pools(site)
            .flat_map(|(_, pool)| pool.grants.iter().filter(|(_, grant)| grant.is_member && is_selected(pool, grant)))
            .filter_map(|(&worker, grant)| {
                let rpc_address = self.workers.get(&worker)?.rpc_address.clone();
                Some(Reader { worker, rpc_address, permit_count: grant.permit_count })
            })
            .collect()
    }

    /// Returns the keys of the pools that no registered site has.
    pub fn list_retired_keys(&self) -> Vec<PoolKey> {
        self.pools.iter().filter(|(_, pool)| pool.cap == 0).map(|(key, _)| key.clone()).collect()
    }

    /// Returns an upper bound on the concurrent requests at the site of `key`.
    pub fn count_held_permits(&self, key: &PoolKey) -> u32 {
        self.count_held_permits_with(key, &self.list_retired_keys())
    }

    /// As [`Self::count_held_permits`], with the result of [`Self::list_retired_keys`].
    pub fn count_held_permits_with(&self, key: &PoolKey, retired_keys: &[PoolKey]) -> u32 {
        let count_permits = |pool: &Pool| pool.grants.values().map(|grant| grant.held_count).sum::<u32>();
        match self.pools.get(key).filter(|pool| pool.cap > 0) {
            // No two registered sites overlap.
            Some(pool) => {
                let other_keys = retired_keys.iter().filter(|other| other.overlaps(key));
                count_permits(pool) + other_keys.map(|other| count_permits(&self.pools[other])).sum::<u32>()
            }
            None => {
                self.pools.iter().filter(|(other, _)| other.overlaps(key)).map(|(_, pool)| count_permits(pool)).sum()
            }
        }
    }
}
