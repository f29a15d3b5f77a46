//! The wall-clock time and the cluster-wide settings, which no single node can change.
//!
//! Each node takes the median over the voters, from their last statuses. That of an unreachable
//! voter still counts, and its clock runs on with this node's monotonic clock.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::node::Node;
use crate::raft::list_voter_addresses;
use crate::{Ledger, LedgerConfig};

/// A node's own clock, in milliseconds since the Unix epoch. A simulation replaces it.
#[derive(Clone)]
pub struct WallClock(pub Arc<dyn Fn() -> u64 + Send + Sync>);

impl Default for WallClock {
    fn default() -> Self {
        Self(Arc::new(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64))
    }
}

impl fmt::Debug for WallClock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WallClock")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub retention_s: u64,
    pub audit_retention_days: u64,
    pub query_quota_mib: u64,
}

impl Settings {
    fn new(&LedgerConfig { retention_s, audit_retention_days, query_quota_mib, .. }: &LedgerConfig) -> Self {
        Self { retention_s, audit_retention_days, query_quota_mib }
    }

    pub fn list_values(self) -> [(&'static str, u64); 3] {
        [
            ("retention_s", self.retention_s),
            ("audit_retention_days", self.audit_retention_days),
            ("query_quota_mib", self.query_quota_mib),
        ]
    }
}

/// One node's own clock and settings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeValues {
    unix_time_ms: u64,
    cluster_time_ms: u64,
    pub settings: Settings,
}

#[derive(Default)]
pub struct Samples {
    peers: BTreeMap<String, (NodeValues, Instant)>,
    /// The last cluster time that a peer had a part in.
    previous_time: Option<(u64, Instant)>,
}

fn extrapolate_time(time_ms: u64, sample_time: Instant) -> u64 {
    time_ms + sample_time.elapsed().as_millis() as u64
}

impl Node {
    pub fn read_own_values(&self) -> NodeValues {
        NodeValues {
            unix_time_ms: self.config.wall_clock.0(),
            cluster_time_ms: self.get_unix_time_ms(),
            settings: Settings::new(&self.config),
        }
    }

    pub fn record_peer_values(&self, address: &str, values: NodeValues) {
        let mut samples = self.samples.lock();
        samples.previous_time.get_or_insert((values.cluster_time_ms, Instant::now()));
        samples.peers.insert(address.to_owned(), (values, Instant::now()));
    }

    pub fn get_unix_time_ms(&self) -> u64 {
        let (voters, own_time_ms) = (list_voter_addresses(&self.get_membership()), self.config.wall_clock.0());
        let mut samples = self.samples.lock();
        let clocks = samples
            .peers
            .iter()
            .map(|(address, (values, time))| (address, extrapolate_time(values.unix_time_ms, *time)));
        let clocks = clocks
            .chain([(&self.address, own_time_ms)])
            .filter(|(address, _)| voters.is_empty() || voters.contains(*address));
        let mut times_ms: Vec<_> = clocks.map(|(_, time_ms)| time_ms).collect();
        times_ms.sort_unstable();
        let Some((previous_ms, time)) = samples.previous_time.filter(|_| !times_ms.is_empty()) else {
            return own_time_ms;
        };
        // Of an even number of clocks, the middle one that has not stepped counts.
        let middle_times_ms = [times_ms[(times_ms.len() - 1) / 2], times_ms[times_ms.len() / 2]];
        let time_ms = std::cmp::min_by_key(middle_times_ms[0], middle_times_ms[1], |time_ms| {
            time_ms.abs_diff(extrapolate_time(previous_ms, time))
        });
        samples.previous_time = Some((time_ms, Instant::now()));
        time_ms
    }

    /// Each value is the lowest that a majority of the voters does not exceed. An unknown voter exceeds every value.
    pub fn get_settings(&self) -> Settings {
        let (voters, samples) = (list_voter_addresses(&self.get_membership()), self.samples.lock());
        let find_settings = |address: &String| match *address == self.address {
            true => Some(Settings::new(&self.config)),
            false => samples.peers.get(address).map(|(values, _)| values.settings),
        };
        let mut known_settings: Vec<_> = voters.iter().filter_map(find_settings).collect();
        let mut find_median = |get_value: fn(&Settings) -> u64| {
            known_settings.sort_by_key(get_value);
            known_settings.get(voters.len() / 2).map_or(u32::MAX.into(), get_value)
        };
        Settings {
            retention_s: find_median(|settings| settings.retention_s),
            audit_retention_days: find_median(|settings| settings.audit_retention_days),
            query_quota_mib: find_median(|settings| settings.query_quota_mib),
        }
    }
}

impl Ledger {
    /// Returns the cluster's wall-clock time. Use it instead of this node's clock.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.node.get_unix_time_ms()
    }

    pub fn get_settings(&self) -> Settings {
        self.node.get_settings()
    }
}
