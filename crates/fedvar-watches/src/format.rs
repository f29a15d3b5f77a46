//! The keys and the values of the ledger's records, which backups also hold.
//!
//! Values are encoded with their field names, so a new field needs `#[serde(default)]`.

use std::collections::BTreeSet;

use bytes::Bytes;
use fedvar_api::query::{QueryFailure, QueryRequest};
use fedvar_api::watch::WatchEvent;
use fedvar_ledger::QueryId;
use fedvar_ledger::manifest::BitSet;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::{Digest, Name};
use serde::{Deserialize, Serialize};

use crate::counts::HidingCause;
use crate::migration::repair_echo;
use crate::rights::Credential;

/// Every key of this crate starts with it.
pub const KEY_PREFIX: &[u8] = b"watch/";

pub type WatchId = QueryId;

/// A key, or a prefix of keys.
pub struct Key(Vec<u8>);

impl Key {
    pub fn new(kind: Kind) -> Self {
        Self([KEY_PREFIX, &[kind as u8]].concat())
    }

    /// A user's name has no control character.
    pub fn with_owner(self, owner: &str) -> Self {
        self.with_bytes(owner.as_bytes()).with_bytes(&[0])
    }

    pub fn with_watch(self, id: WatchId) -> Self {
        self.with_bytes(&id.to_u128().to_be_bytes())
    }

    pub fn with_number(self, number: impl Into<u64>) -> Self {
        self.with_bytes(&number.into().to_be_bytes())
    }

    pub fn with_bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    pub fn build(self) -> Bytes {
        self.0.into()
    }
}

/// The second part of a key. Each comment names the further parts, and the value.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Kind {
    /// None: a value that changes with each [`Owner`].
    Generation = 1,
    /// Owner: [`Owner`].
    Owner = 2,
    /// Owner: [`EvaluationCounters`].
    Counters = 3,
    /// Owner: a list of [`SiteProgress`], whose index is a site's number in the owner's other records.
    Progress = 4,
    /// Owner and watch: [`Definition`].
    Definition = 5,
    /// Owner and watch: [`Status`].
    Status = 6,
    /// Watch: its owner.
    WatchOwner = 7,
    /// Watch and site number: [`crate::counts::SiteCounts`], unless they are empty.
    Counts = 8,
    /// Owner and event number: [`StoredEvent`].
    Event = 9,
    /// Watch and event number: that number.
    WatchEvent = 10,
    /// Owner and event number: [`Notification`].
    Outbox = 11,
    /// Owner and the hash of an idempotency key: the watch.
    IdempotencyKey = 12,
    /// A catalog version that the leader has yet to evaluate: that version.
    Checkpoint = 13,
    /// Owner: an entry of [`crate::delay::DelayStartTimes`], while the owner's evaluation is late.
    Delay = 14,
}

impl Kind {
    pub fn for_owner(self, owner: &str) -> Key {
        Key::new(self).with_owner(owner)
    }

    pub fn for_watch(self, id: WatchId) -> Key {
        Key::new(self).with_watch(id)
    }
}

/// It is never removed, so that a repeated proposal cannot bring a deleted watch back.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Owner {
    pub name: Name,
    /// Increases with each change of this record.
    pub revision: u64,
    pub target_count: usize,
    /// The sum of [`Definition::charged_size`].
    #[serde(default)]
    pub size: usize,
    pub credential: Credential,
}

/// Each commit of an evaluation expects and changes it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct EvaluationCounters {
    pub commit_count: u64,
    /// The least number of the next event.
    pub event_count: u64,
}

/// A site's ID and incarnation.
pub type SiteKey = (Name, u64);

/// The site, and the fingerprint of its version and the owner's groups for which the counts of all watches hold.
#[derive(Clone, Serialize, Deserialize)]
pub struct SiteProgress(pub SiteKey, pub Option<u64>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Definition {
    pub id: WatchId,
    pub label: Option<String>,
    pub created_at: String,
    /// With its target normalized, for documents and events. A gene has no `regions`.
    pub query: QueryRequest,
    /// As submitted, with the redactions of the audit log and with pinned alleles. Version 0.4 stored only `query`.
    #[serde(default)]
    pub request: Option<Box<QueryRequest>>,
    #[serde(default)]
    pub charged_size: usize,
    pub is_single_variant: bool,
    pub request_digest: Digest,
    pub key_digest: Option<Digest>,
}

impl Definition {
    pub fn count_targets(&self) -> usize {
        self.query.variants.as_ref().map_or(1, Vec::len)
    }

    pub fn measure_size(&self) -> usize {
        match self.charged_size {
            0 => serde_json::to_vec(&(&self.query, &self.request)).expect("a request is JSON").len(),
            size => size,
        }
    }

    /// Returns the request that each evaluation runs.
    pub fn build_request(&self) -> QueryRequest {
        self.request.as_deref().cloned().unwrap_or_else(|| repair_echo(self.query.clone()))
    }
}

/// The data whose carriers the owner can have seen at the creation of a watch, and which therefore give no event.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Baseline {
    pub catalog_version: u64,
    /// The last one before `catalog_version`. The versions after a later restore cannot be compared with it.
    pub restored_backup: Option<Digest>,
    pub groups: Vec<Name>,
    pub incomplete_sites: Vec<Name>,
    /// It is that of the upgrade from version 0.4, after which the service reads datasets again by itself.
    #[serde(default)]
    pub is_migrated: bool,
}

impl Baseline {
    /// It has all datasets of `catalog` that are open to `groups`.
    pub fn new(catalog: &Catalog, groups: Vec<Name>) -> Self {
        let restored_backup = catalog.restore.map(|(backup, _)| backup.digest);
        Self {
            catalog_version: catalog.version,
            restored_backup,
            groups,
            incomplete_sites: Vec::new(),
            is_migrated: false,
        }
    }

    pub fn includes_dataset(&self, catalog: &Catalog, id: &Name) -> bool {
        let (dataset, arrival) = (&catalog.datasets[id], catalog.dataset_files[id].arrival);
        let has_earlier_request = arrival.is_none_or(|arrival| arrival.catalog_version < self.catalog_version);
        self.restored_backup == catalog.restore.map(|(backup, _)| backup.digest)
            && (dataset.get_content_version() <= self.catalog_version || (self.is_migrated && has_earlier_request))
            && dataset.is_open_to(&self.groups)
            && !self.incomplete_sites.contains(&dataset.site)
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The [`EvaluationCounters::commit_count`] of the last commit that changed a record of the watch.
    pub revision: u64,
    /// The numbers of the sites that have given a first answer.
    pub answered_sites: BitSet,
    /// Those of them whose counts also have the uncounted and the possible hits, which version 0.4 did not store.
    #[serde(default)]
    pub inspected_sites: BitSet,
    /// For the first answer of each site. A watch of version 0.4 gets it at its next evaluation.
    #[serde(default)]
    pub baseline: Option<Baseline>,
    /// The datasets that were unusable at their site's first answer, and have given none since.
    #[serde(default)]
    pub unread_datasets: BTreeSet<Name>,
    /// No query that all sites have answered has checked the values of its `people`.
    #[serde(default)]
    pub has_unchecked_values: bool,
    pub is_active: bool,
    pub error: Option<QueryFailure>,
    /// Why the watch misses events although its query does not fail. A document has it as its `error`.
    #[serde(default)]
    pub warning: Option<QueryFailure>,
    #[serde(default)]
    pub hidden_rise: Option<HiddenRise>,
    /// The Unix time since which a change can be unevaluated, if its owner's evaluation has ended without it.
    #[serde(default)]
    pub delay_start_ms: Option<u64>,
}

/// The latest change that can have added a carrier without an event.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct HiddenRise {
    pub site: Name,
    pub time_ms: u64,
    pub cause: HidingCause,
}

impl HiddenRise {
    /// It cannot be resolved, so a document has it as its `error` for this long.
    const REPORT_DURATION_MS: u64 = 7 * 86_400_000;

    pub fn build_failure(self, now_ms: u64) -> Option<QueryFailure> {
        let (site, time) = (self.site, format_time(self.time_ms));
        let (code, message) = match self.cause {
            HidingCause::Withdrawal => (
                "unseen_withdrawal",
                format!(
                    "site {site} had both withdrawals and new data at {time}, so a new carrier can have replaced a \
                     withdrawn one without an event"
                ),
            ),
            HidingCause::WithheldCalls => (
                "withheld_calls",
                format!(
                    "site {site} had new data at {time} in a dataset that withholds calls of the target, so a new \
                     carrier's call can be withheld without an event; ask its steward, or watch without people"
                ),
            ),
        };
        (now_ms < self.time_ms + Self::REPORT_DURATION_MS).then(|| QueryFailure { code: code.into(), message })
    }
}

impl Status {
    pub fn has_answer(&self) -> bool {
        self.answered_sites != BitSet::default()
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoredEvent {
    pub event: WatchEvent,
    pub watch_id: WatchId,
    pub number: u64,
    pub site_incarnation: u64,
    /// The owner's groups that opened a dataset of the site. A reader must still be in them.
    pub groups: Vec<Name>,
}

/// The body of a request to the webhook.
#[derive(Serialize, Deserialize)]
pub struct Notification {
    pub id: String,
    pub watch_id: String,
    pub owner: Name,
}

pub fn format_time(unix_ms: u64) -> String {
    jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or(jiff::Timestamp::MAX).to_string()
}
