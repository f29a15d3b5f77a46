//! The history file: one JSON entry on each line, compressed with Zstandard.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use fedvar_api::admin::DatasetState;
use fedvar_api::annotation::AnnotationStatus;
use fedvar_api::query::{QueryDocument, QueryRequest, QueryState, Row, Verdict};
use fedvar_api::watch::WatchEvent;
use fedvar_client::ClientError;
use fedvar_site::{Counters, Fault};
use serde::{Deserialize, Serialize};

use crate::scenario::Scenario;

pub const HISTORY_FILE_NAME: &str = "history.jsonl.zst";
const HISTORY_VERSION: u32 = 2;

/// An event that took place between two times, in microseconds since the start of the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub start_us: u64,
    pub end_us: u64,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The first entry.
    Start {
        version: u32,
        seed: u64,
        /// Set if queries can expire during the run.
        #[serde(default)]
        retention_s: Option<u64>,
        scenarios: Vec<Scenario>,
    },
    /// Precedes every request for this query. All of its submissions carry the same idempotency key.
    Query {
        query_index: usize,
        request: Box<QueryRequest>,
    },
    Submit {
        query_index: usize,
        coordinator_index: usize,
        outcome: Outcome<Observation>,
    },
    Read {
        query_index: usize,
        coordinator_index: usize,
        outcome: Outcome<Observation>,
    },
    /// A read of all pages. The rows are omitted if an earlier entry of the query has the same digest.
    ReadRows {
        query_index: usize,
        outcome: Outcome<(String, Option<Vec<Row>>)>,
    },
    Cancel {
        query_index: usize,
    },
    /// A submission of another body under the idempotency key of an acknowledged query.
    ReuseKey {
        query_index: usize,
        outcome: Outcome<()>,
    },
    /// One attempt to release a query.
    Release {
        query_index: usize,
        outcome: Outcome<()>,
    },
    /// A read of a large query and its rows at one coordinator, after the load.
    ReadLargeQuery {
        id: String,
        expected: LargeResult,
        outcome: Outcome<LargeResult>,
    },
    /// An acknowledged erasure. The entry spans all attempts, during which `site` stays deleted.
    EraseResults {
        site: String,
    },
    /// A registration whose validation began before a later change of `dataset`, and was blocked until its acknowledgement.
    SupersededRegistration {
        dataset: String,
        outcome: Outcome<DatasetState>,
    },
    /// Sets a dataset, or deletes it if `registration` is `None`. The entry spans all attempts.
    ChangeDataset {
        dataset: String,
        registration: Option<Registration>,
        is_acknowledged: bool,
    },
    /// Sets a cap, or deletes the site if `cap` is `None`.
    ChangeSite {
        site: String,
        cap: Option<u32>,
    },
    /// What a site counted during the entry. `cap` is the highest declared cap that could be in force.
    SiteCounters {
        site: String,
        cap: u32,
        counters: Counters,
    },
    /// `None` is a period of high latency.
    SiteFault {
        site: String,
        fault: Option<Fault>,
    },
    /// Consecutive faults, during which `site` confirmed no data.
    SiteOutage {
        site: String,
    },
    /// `site` answered a request with 403 or 404.
    SiteDenial {
        site: String,
    },
    /// From the acknowledgement of a pause to the first request to end it.
    SitePause {
        site: String,
    },
    /// A power loss took back `count` writes.
    LostWrites {
        count: u64,
    },
    NodeFault {
        kind: String,
        nodes: Vec<String>,
    },
    /// `count` reads of result segments failed.
    ReadErrors {
        count: u64,
    },
    /// A hospital's registration was refused, which can leave the withdrawals of its `week` in force.
    RefusedUpdate {
        dataset: String,
        week: u32,
    },
    Annotate {
        batch_index: usize,
        sites: Option<Vec<String>>,
        outcome: Outcome<(AnnotationStatus, Vec<Result<AnnotationRecord, String>>)>,
    },
    Watch(WatchRecord),
    /// A submission with a token whose creation, or else whose revocation, was acknowledged before it.
    UseToken {
        is_revoked: bool,
        outcome: Outcome<()>,
    },
    /// The whole audit log, after the load.
    ReadAuditLog {
        records: Vec<AuditRecord>,
        gap_count: usize,
    },
    /// Unrecorded clients send more queries than the cluster can answer.
    Overload,
    /// A node exited by itself, or the cluster did not serve again after the faults.
    RecoveryFailure {
        message: String,
    },
    /// The last entry.
    End,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WatchRecord {
    /// The IDs that the acknowledged requests with one idempotency key returned.
    Create { owner: String, ids: Vec<String> },
    /// An acknowledged deletion.
    Delete { id: String },
    /// An acknowledged replacement of a dataset of the watched assembly by its other cohort.
    SwitchCohort { dataset_index: usize },
    /// The events after the last one of the owner's previous poll.
    Poll { owner: String, events: Vec<WatchEvent> },
    /// All watches and events of `owner` at one coordinator, after the load.
    List { owner: String, ids: Vec<String>, events: Vec<WatchEvent> },
    /// A site's answer to a watch's query, or to one entry of it, after the last change of the catalog.
    Count { watch_id: String, variant: Option<String>, site: String, carrier_count: u64 },
    /// A request that the webhook answered with 200.
    Notify { event_id: String, owner: String },
}

/// The fields of one annotated variant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnotationRecord {
    pub verdict: Verdict,
    pub carrier_count: Option<u32>,
    pub allele_count: Option<u32>,
    pub allele_frequency: Option<f64>,
    pub homozygous_count: Option<u32>,
    pub sample_count: u32,
    pub is_partial: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditRecord {
    pub query_id: String,
    pub user: String,
    pub sites: Vec<String>,
    pub variant_digest: Option<String>,
    pub has_variants: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub site: String,
    pub cohort: usize,
    /// For a hospital, the week whose patients and withdrawals are registered.
    #[serde(default)]
    pub week: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LargeResult {
    Complete {
        row_digest: String,
    },
    Cancelled,
    /// Status 410.
    Released,
    /// Any other document.
    Incomplete,
}

/// A query document in a response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Observation {
    pub id: String,
    pub state: QueryState,
    pub digest: String,
    /// Omitted if an earlier entry of the query has the same digest.
    pub document: Option<Box<QueryDocument>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome<T> {
    Success(T),
    Error { status: u16, code: String, message: String },
    NoResponse,
}

impl<T> From<&ClientError> for Outcome<T> {
    fn from(error: &ClientError) -> Self {
        match error {
            ClientError::Transport { .. } => Self::NoResponse,
            ClientError::Api { status, error, .. } => {
                Self::Error { status: *status, code: error.code.clone(), message: error.message.clone() }
            }
            _ => Self::Error { status: 0, code: "invalid_response".into(), message: format!("{error:?}") },
        }
    }
}

#[derive(Clone)]
pub struct History {
    pub seed: u64,
    pub entries: Vec<Entry>,
}

impl History {
    pub fn read_file(path: &Path) -> Result<Self> {
        let read_entries = || -> Result<Vec<Entry>> {
            let lines = BufReader::new(zstd::Decoder::new(File::open(path)?)?).lines();
            lines.map(|line| Ok(serde_json::from_str(&line?)?)).collect()
        };
        let entries = read_entries().with_context(|| format!("cannot read {}", path.display()))?;
        match entries.first().zip(entries.last()).map(|(first, last)| (&first.event, &last.event)) {
            Some((&Event::Start { version: HISTORY_VERSION, seed, .. }, Event::End)) => Ok(Self { seed, entries }),
            _ => bail!("{} is not a whole history of version {HISTORY_VERSION}", path.display()),
        }
    }
}

/// Appends entries to a history file from any task.
pub(crate) struct HistoryWriter {
    start_time: Instant,
    sender: mpsc::Sender<Entry>,
    thread: JoinHandle<Result<()>>,
}

impl HistoryWriter {
    pub(crate) fn create(path: &Path, seed: u64, retention_s: Option<u64>, scenarios: Vec<Scenario>) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let (sender, receiver) = mpsc::channel::<Entry>();
        let thread = std::thread::spawn(move || {
            let mut encoder = zstd::Encoder::new(file, 1)?;
            for entry in receiver {
                encoder.write_all((serde_json::to_string(&entry)? + "\n").as_bytes())?;
            }
            Ok(encoder.finish()?.sync_all()?)
        });
        let writer = Self { start_time: Instant::now(), sender, thread };
        writer.append_event(0, Event::Start { version: HISTORY_VERSION, seed, retention_s, scenarios });
        Ok(writer)
    }

    pub(crate) fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    /// Appends an event that ends now. A write error is reported by [`Self::finish`].
    pub(crate) fn append_event(&self, start_us: u64, event: Event) {
        let _ = self.sender.send(Entry { start_us, end_us: self.get_time_us(), event });
    }

    pub(crate) fn finish(self) -> Result<()> {
        self.append_event(self.get_time_us(), Event::End);
        drop(self.sender);
        self.thread.join().map_err(|_| anyhow!("the history writer panicked"))?.context("cannot write the history")
    }
}
