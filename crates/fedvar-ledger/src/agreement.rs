//! The wall-clock time and the cluster-wide settings, which no single node can change.
//!
//! Each node takes the median of the members' clocks and of the voters' settings, from their last statuses.
//! That of an unreachable member still counts, and its clock runs on with this node's monotonic clock.
//! Once any clock has stepped, the earlier samples count as the previous cluster time, so that only clocks that are off
//! simultaneously form a majority.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::node::Node;
use crate::raft::{find_node_id, list_voter_addresses};
use crate::{Ledger, LedgerConfig};

/// By how much a right clock can be behind a time that the cluster has logged. A larger change of a clock is a step.
const MAX_CLOCK_SKEW_MS: u64 = 5_000;

/// A node's own clock, in milliseconds since the Unix epoch. A simulation replaces it.
#[derive(Clone)]
pub struct WallClock(pub Arc<dyn Fn() -> u64 + Send + Sync>);

impl WallClock {
    /// Returns a clock that starts at the system's time and then advances with Tokio's, which a test can pause.
    pub fn follow_runtime() -> Self {
        let (start_unix_ms, start_time) = (fedvar_faults::read_unix_time_ms(), Instant::now());
        Self(Arc::new(move || extrapolate_time(start_unix_ms, start_time)))
    }
}

impl Default for WallClock {
    fn default() -> Self {
        Self(Arc::new(fedvar_faults::read_unix_time_ms))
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
    uptime_ms: u64,
    /// `None` from version 0.2.
    #[serde(default)]
    time_source: Option<TimeSource>,
    pub settings: Settings,
}

/// What a node's cluster time derives from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum TimeSource {
    /// It has reached no peer since its start. `logged_time_ms` is the last cluster time in its ledger, or 0.
    OwnClock {
        logged_time_ms: u64,
    },
    SeveralClocks,
}

#[derive(Clone, Copy)]
struct Sample {
    values: NodeValues,
    /// The node read its clock between `request_time` and `response_time`.
    request_time: Instant,
    response_time: Instant,
}

impl Sample {
    fn extrapolate_clock(&self) -> u64 {
        extrapolate_time(self.values.unix_time_ms, self.response_time)
    }
}

pub struct Samples {
    start_time: Instant,
    peers: BTreeMap<String, Sample>,
    /// The last reading of this node's wall clock.
    own_time: Option<(u64, Instant)>,
    /// When this node last noticed a step of its own or a peer's clock.
    last_step_time: Option<Instant>,
    /// The last cluster time that a peer had a part in.
    previous_time: Option<(u64, Instant)>,
}

impl Default for Samples {
    fn default() -> Self {
        Self {
            start_time: Instant::now(),
            peers: BTreeMap::new(),
            own_time: None,
            last_step_time: None,
            previous_time: None,
        }
    }
}

impl Samples {
    fn detect_step(&mut self, expected_ms: u64, actual_ms: u64) {
        if expected_ms.abs_diff(actual_ms) > MAX_CLOCK_SKEW_MS {
            self.last_step_time = Some(Instant::now());
        }
    }

    fn read_own_clock(&mut self, clock: &WallClock) -> u64 {
        let time_ms = clock.0();
        if let Some((last_ms, last_time)) = self.own_time.replace((time_ms, Instant::now())) {
            self.detect_step(extrapolate_time(last_ms, last_time), time_ms);
        }
        time_ms
    }

    /// Returns `None` if `sample` precedes the last step, because its clock can have been corrected before that step.
    fn estimate_peer_clock(&self, sample: &Sample) -> Option<u64> {
        self.last_step_time.is_none_or(|step_time| step_time < sample.request_time).then(|| sample.extrapolate_clock())
    }
}

/// Returns the two middle values of `values`, which are one value if their number is odd.
fn find_middle_values<T: Ord + Copy>(mut values: Vec<T>) -> [T; 2] {
    values.sort_unstable();
    [values[(values.len() - 1) / 2], values[values.len() / 2]]
}

fn extrapolate_time(time_ms: u64, sample_time: Instant) -> u64 {
    time_ms + sample_time.elapsed().as_millis() as u64
}

/// Returns the time that a starting node adopts at its first contact, unless nothing tells which clock is right.
fn select_initial_time(own: &NodeValues, peer: &NodeValues) -> Option<u64> {
    let logged_ms = match (own.time_source?, peer.time_source?) {
        (TimeSource::SeveralClocks, _) => return None,
        (_, TimeSource::SeveralClocks) => return Some(peer.cluster_time_ms),
        (TimeSource::OwnClock { logged_time_ms: own_ms }, TimeSource::OwnClock { logged_time_ms: peer_ms }) => {
            own_ms.max(peer_ms)
        }
    };
    // A clock before the logged time is wrong. Of two later ones, the earlier is off by at most the length of the outage.
    let rank_time = |time_ms: &u64| (time_ms + MAX_CLOCK_SKEW_MS < logged_ms, time_ms.abs_diff(logged_ms));
    (logged_ms > 0).then(|| std::cmp::min_by_key(own.unix_time_ms, peer.unix_time_ms, rank_time))
}

impl Node {
    fn get_time_source(&self) -> TimeSource {
        if self.samples.lock().previous_time.is_some() {
            return TimeSource::SeveralClocks;
        }
        let last_clock = self.get_stores().ok().and_then(|stores| stores.log.find_last_clock());
        TimeSource::OwnClock { logged_time_ms: last_clock.unwrap_or(self.published.get_progress().clock).unix_time_ms }
    }

    pub fn read_own_values(&self) -> NodeValues {
        let uptime_ms = extrapolate_time(0, self.samples.lock().start_time);
        NodeValues {
            unix_time_ms: self.config.wall_clock.0(),
            cluster_time_ms: self.get_unix_time_ms(),
            uptime_ms,
            time_source: Some(self.get_time_source()),
            settings: Settings::new(&self.config),
        }
    }

    pub fn record_peer_values(&self, address: &str, values: NodeValues, request_time: Instant) {
        let sample = Sample { values, request_time, response_time: Instant::now() };
        let own_sample = Sample { values: self.read_own_values(), ..sample };
        let mut samples = self.samples.lock();
        if let Some(last_sample) = samples.peers.insert(address.to_owned(), sample) {
            samples.detect_step(last_sample.extrapolate_clock(), values.unix_time_ms);
            return;
        }
        // The fallback is the median of all nodes' results, and of two that of the older process.
        let results = samples.peers.values().chain([&own_sample]).map(|&Sample { values, response_time, .. }| {
            (extrapolate_time(values.cluster_time_ms, response_time), extrapolate_time(values.uptime_ms, response_time))
        });
        let [earlier, later] = find_middle_values(results.collect());
        let (median_ms, _) = std::cmp::max_by_key(earlier, later, |(_, uptime_ms)| *uptime_ms);
        let mut time_ms = select_initial_time(&own_sample.values, &values).unwrap_or(median_ms);
        // Those results can all derive from one wrong clock, so a majority of the clocks overrules them.
        if samples.peers.len() >= 2 {
            let peer_clocks =
                samples.peers.values().map(|sample| samples.estimate_peer_clock(sample).unwrap_or(time_ms));
            let clocks = peer_clocks.chain([own_sample.extrapolate_clock()]);
            let [earlier_ms, later_ms] = find_middle_values(clocks.collect());
            time_ms = time_ms.clamp(earlier_ms, later_ms);
        }
        samples.previous_time = Some((time_ms, Instant::now()));
    }

    pub fn get_unix_time_ms(&self) -> u64 {
        let (membership, mut samples) = (self.get_membership(), self.samples.lock());
        let own_time_ms = samples.read_own_clock(&self.config.wall_clock);
        let Some(previous_ms) = samples.previous_time.map(|(time_ms, time)| extrapolate_time(time_ms, time)) else {
            return own_time_ms;
        };
        let is_member = |address| membership.nodes().next().is_none() || find_node_id(&membership, address).is_some();
        let peers = samples.peers.iter().filter(|(address, _)| is_member(address));
        let mut clocks =
            Vec::from_iter(peers.map(|(_, sample)| samples.estimate_peer_clock(sample).unwrap_or(previous_ms)));
        // A node that catches up can pass a membership without any peer that it has reached.
        if clocks.is_empty() && membership.nodes().count() > 1 {
            return previous_ms;
        }
        clocks.push(own_time_ms);
        // Of an even number of clocks, the middle one that has not stepped counts.
        let [earlier_ms, later_ms] = find_middle_values(clocks);
        let time_ms = std::cmp::min_by_key(earlier_ms, later_ms, |time_ms| time_ms.abs_diff(previous_ms));
        // Storing `previous_ms` again would drop a fraction of a millisecond in each call.
        if time_ms != previous_ms {
            samples.previous_time = Some((time_ms, Instant::now()));
        }
        time_ms
    }

    /// Each value is the lowest that a majority of the voters does not exceed. An unknown voter exceeds every value.
    pub fn get_settings(&self) -> Settings {
        let (voters, samples) = (list_voter_addresses(&self.get_membership()), self.samples.lock());
        let find_settings = |address: &String| match *address == self.address {
            true => Some(Settings::new(&self.config)),
            false => samples.peers.get(address).map(|sample| sample.values.settings),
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
