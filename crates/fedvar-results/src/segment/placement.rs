//! Chooses the holders of a new segment: a majority of the voters, healthy and near.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fedvar_ledger::manifest::{SegmentKind, Topology};
use fedvar_ledger::{ExecutorId, LedgerError, LedgerResult};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::store::Store;

/// After this time, plus twice the holder's recent worst latency, a batch moves to other holders.
const MIN_APPEND_TIMEOUT: Duration = Duration::from_millis(150);
/// A hung disk may cost the other coordinators at most 5 s, however slow it was before.
const MAX_APPEND_TIMEOUT: Duration = Duration::from_secs(4);
/// The limit while every majority has a holder that timed out. It is half of the commit window.
const MAX_EXTENDED_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: f64 = 2e6;
const PEAK_HALF_LIFE: Duration = Duration::from_secs(10);
/// Latencies that differ by less count as equal, so that the voters of one region share the segments.
const DISTANCE_UNIT: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
struct HolderLatency {
    minimum: Duration,
    peak: Duration,
    peak_time: Instant,
}

impl HolderLatency {
    fn get_recent_peak(&self) -> Duration {
        self.peak.mul_f64(0.5f64.powf(self.peak_time.elapsed().div_duration_f64(PEAK_HALF_LIFE)))
    }
}

#[derive(Default)]
struct Backoff {
    /// The holders whose appends have timed out since the last synced batch.
    late_holders: BTreeSet<String>,
    /// A lower bound on every timeout, and the time at which it was last needed.
    min_timeout: Option<(Duration, Instant)>,
}

#[derive(Default)]
pub struct HolderLatencies {
    holders: Mutex<BTreeMap<String, HolderLatency>>,
    /// For ordinary batches, and for large items, whose transfer time the former say nothing about.
    backoffs: [Mutex<Backoff>; 2],
}

pub fn estimate_transfer_time(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}

impl HolderLatencies {
    pub fn compute_timeout(&self, address: &str, byte_count: usize, is_large: bool) -> Duration {
        let peak = self.holders.lock().get(address).map_or(MIN_APPEND_TIMEOUT, HolderLatency::get_recent_peak);
        let timeout = (MIN_APPEND_TIMEOUT + 2 * peak).min(MAX_APPEND_TIMEOUT) + estimate_transfer_time(byte_count);
        let extension = self.backoffs[usize::from(is_large)]
            .lock()
            .min_timeout
            .filter(|(_, time)| time.elapsed() < MAX_EXTENDED_TIMEOUT);
        extension.map_or(timeout, |(min_timeout, _)| timeout.max(min_timeout))
    }

    /// Doubles `timeout` if no majority is left without a late holder, because moving the batch then gains nothing.
    pub fn record_timeout(&self, address: &str, timeout: Duration, topology: &Topology, is_large: bool) {
        let mut backoff = self.backoffs[usize::from(is_large)].lock();
        backoff.late_holders.insert(address.to_owned());
        let candidates = &topology.writable_members;
        if topology.is_quorum(candidates) && !topology.is_quorum(candidates.difference(&backoff.late_holders)) {
            backoff.min_timeout = Some(((2 * timeout).min(MAX_EXTENDED_TIMEOUT), Instant::now()));
        }
    }

    /// Records that every holder has synced a batch within `duration`.
    pub fn record_batch(&self, duration: Duration, is_large: bool) {
        let mut backoff = self.backoffs[usize::from(is_large)].lock();
        backoff.late_holders.clear();
        backoff.min_timeout = backoff.min_timeout.map(|(timeout, _)| (timeout.min(2 * duration), Instant::now()));
    }

    pub fn record_append(&self, address: &str, byte_count: usize, duration: Duration) {
        let sample = HolderLatency {
            minimum: duration,
            peak: duration.saturating_sub(estimate_transfer_time(byte_count)),
            peak_time: Instant::now(),
        };
        let mut latencies = self.holders.lock();
        match latencies.get_mut(address) {
            Some(latency) => {
                let (minimum, peak) = (latency.minimum.min(duration), latency.get_recent_peak().max(sample.peak));
                *latency = HolderLatency { minimum, peak, ..sample };
            }
            None => drop(latencies.insert(address.to_owned(), sample)),
        }
    }

    /// Returns how slow `address` has been lately. A long unused holder gets another trial.
    pub fn rank_holder(&self, address: &str) -> u32 {
        let latency = self.holders.lock().get(address).copied();
        latency.filter(|latency| latency.peak_time.elapsed() < 360 * PEAK_HALF_LIFE).map_or(0, |latency| {
            let delay = latency.get_recent_peak().saturating_sub(latency.minimum.min(MIN_APPEND_TIMEOUT / 2));
            delay.div_duration_f64(MIN_APPEND_TIMEOUT / 2) as u32
        })
    }
}

impl Store {
    /// Returns a key that is lower for a better holder.
    pub fn rank_candidate(&self, address: &String, topology: &Topology) -> impl Ord + use<> {
        let is_remote = address != self.ledger.get_rpc_address();
        let round_trip = topology.round_trips.get(address).copied().unwrap_or_default();
        let distance = round_trip.div_duration_f64(DISTANCE_UNIT) as u32;
        let is_unwritable = !topology.writable_members.contains(address);
        (is_unwritable, self.latencies.rank_holder(address), distance, is_remote, self.ledger.draw_random_number())
    }

    pub fn choose_holders(&self, kind: SegmentKind) -> LedgerResult<Vec<(String, ExecutorId)>> {
        let topology = self.ledger.get_topology();
        let mut candidates: Vec<_> = self.ledger.read_manifest().header.holders.clone().into_iter().collect();
        // New queries are refused then, and the running ones end in the space below the minimum.
        let uses_reserve = kind == SegmentKind::Queries && self.ledger.check_disks().is_err();
        let members = if uses_reserve { &topology.live_members } else { &topology.writable_members };
        candidates.retain(|(address, _)| topology.voters.contains(address) && members.contains(address));
        candidates.sort_by_cached_key(|(address, _)| self.rank_candidate(address, &topology));
        for count in 1..=candidates.len() {
            if topology.is_quorum(candidates[..count].iter().map(|(address, _)| address)) {
                return Ok(candidates[..count].to_vec());
            }
        }
        self.ledger.check_disks()?;
        let (count, voter_count) = (candidates.len(), topology.voters.len());
        Err(LedgerError::NoQuorum(format!("{count} of {voter_count} voters can store results")))
    }
}
