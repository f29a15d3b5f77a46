//! The inputs on which the stored counts of each watch rest.
//!
//! The leader knows them for each watch and site. The ledger has one fingerprint for each owner and site, which every
//! transaction with a count also updates, and which is empty unless all of the owner's watches share it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::RecordVersion;
use fedvar_protocol::Name;
use tokio::time::Instant;

use crate::evaluation::BackgroundRead;
use crate::format::{SiteProgress, WatchId};
use crate::sites::{SiteVersion, compute_fingerprint};

/// An error can have a cause besides the inputs, so its watch also runs again after this time.
const FAILED_WATCH_RETRY_DELAY: Duration = Duration::from_secs(600);

/// Everything that the counts at one site depend on, besides the request.
#[derive(Clone)]
pub struct SiteInputs {
    pub version: Arc<SiteVersion>,
    /// Of `version` and the groups.
    pub fingerprint: u64,
    pub groups_fingerprint: u64,
}

impl SiteInputs {
    pub fn new(version: Arc<SiteVersion>, groups: &[Name]) -> Self {
        Self {
            fingerprint: version.compute_fingerprint(groups),
            groups_fingerprint: compute_fingerprint(&groups),
            version,
        }
    }

    /// Returns the inputs of counts that are current except for the datasets with `ids`.
    pub fn without_datasets(&self, ids: &BTreeSet<Name>, reduced_ids: &BTreeSet<Name>, groups: &[Name]) -> Self {
        match ids.iter().any(|id| self.version.has_dataset(id)) {
            true => Self::new(self.version.with_unknown_versions(ids, reduced_ids).into(), groups),
            false => self.clone(),
        }
    }
}

impl PartialEq for SiteInputs {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}

impl Eq for SiteInputs {}

impl Hash for SiteInputs {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.fingerprint.hash(hasher);
    }
}

/// By site number. A site without inputs is read whole. Watches with the same history share one value.
pub type WatchInputs = Arc<[Option<SiteInputs>]>;

pub fn get_site_inputs(inputs: &WatchInputs, site_number: usize) -> Option<&SiteInputs> {
    inputs.get(site_number)?.as_ref()
}

#[derive(Default)]
pub struct InputsPool(HashSet<WatchInputs>);

impl InputsPool {
    pub fn share_inputs(&mut self, inputs: impl Iterator<Item = Option<SiteInputs>>) -> WatchInputs {
        let inputs = WatchInputs::from_iter(inputs);
        if let Some(shared_inputs) = self.0.get(&inputs) {
            return shared_inputs.clone();
        }
        self.0.insert(inputs.clone());
        inputs
    }
}

/// A site that has not answered a watch since it failed it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct SiteFailure {
    /// That of the site's inputs at the latest failure.
    pub fingerprint: u64,
    /// The queries for which it lacked time.
    pub unfinished_count: u32,
}

#[derive(Clone)]
pub struct WatchProgress {
    pub inputs: WatchInputs,
    /// By site number.
    pub failed_sites: BTreeMap<usize, SiteFailure>,
    /// The numbers of the sites that a [`BackgroundRead`] is reading for it.
    pub reserved_sites: BTreeSet<usize>,
    /// Those at which the watch's query has failed.
    pub failed_inputs: Option<WatchInputs>,
    /// The end of its last turn. The watch that has waited for the longest is evaluated first.
    pub turn_time: Instant,
}

/// What one evaluation passes to the next one at this leader.
#[derive(Default)]
pub struct Progress {
    pub counters_version: RecordVersion,
    /// As stored.
    pub sites: Vec<SiteProgress>,
    pub watches: BTreeMap<WatchId, WatchProgress>,
    /// The sites that a watch has yet to be evaluated at, without the paused ones.
    pub pending_sites: BTreeSet<Name>,
    /// The sites whose answer some watch awaits, and can get without a repair of their data.
    pub unanswered_sites: BTreeSet<Name>,
    /// The numbers of the sites whose latest response was an outage or a timeout.
    pub failing_sites: BTreeSet<usize>,
    pub background_reads: Vec<BackgroundRead>,
    /// When the next evaluation is due without any change.
    pub retry_time: Option<Instant>,
}

impl WatchProgress {
    pub fn get_unfinished_count(&self, site_number: usize) -> u32 {
        self.failed_sites.get(&site_number).map_or(0, |failure| failure.unfinished_count)
    }

    pub fn get_retry_time(&self) -> Option<Instant> {
        self.failed_inputs.as_ref().map(|_| self.turn_time + FAILED_WATCH_RETRY_DELAY)
    }
}

/// Returns for each of `site_count` sites the fingerprint that all of `watches` have there.
pub fn find_common_fingerprints<'a>(
    watches: impl Iterator<Item = &'a WatchInputs>,
    site_count: usize,
) -> Vec<Option<u64>> {
    let distinct_inputs = BTreeMap::from_iter(watches.map(|inputs| (inputs.as_ptr(), inputs)));
    let find_fingerprint = |site_number| {
        let mut fingerprints =
            distinct_inputs.values().map(|inputs| Some(get_site_inputs(inputs, site_number)?.fingerprint));
        let first = fingerprints.next()?;
        first.filter(|_| fingerprints.all(|other| other == first))
    };
    (0..site_count).map(find_fingerprint).collect()
}
