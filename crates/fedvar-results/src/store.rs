//! The state that the result store's calls and tasks share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fedvar_ledger::manifest::{OwnerHash, Segment, SegmentId, SegmentKind};
use fedvar_ledger::{Ledger, LedgerResult, QueryId};
use fedvar_process::exit_on_panic;
use fedvar_protocol::tuning::ResultTuning;
use fedvar_rpc::{Router, Transport};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::audit::{MAX_ABANDONED_RECORDS_SIZE, SearchAudit};
use crate::directory::Directory;
use crate::index::IndexCache;
use crate::metrics::Metrics;
use crate::queries::UploadedChunks;
use crate::segment::local::LocalCopies;
use crate::segment::placement::HolderLatencies;
use crate::segment::remote::{AppendFrames, MeasureDamage, ReadSpans, add_holder_method};
use crate::segment::writer::{Writer, run_writer};
use crate::wal::Wal;
use crate::{background, wal};

const SEGMENT_KINDS: [SegmentKind; 4] =
    [SegmentKind::Queries, SegmentKind::Rows, SegmentKind::Index, SegmentKind::Audit];
/// A segment stays open for at most this part of its retention period, because it expires as a whole.
const SEGMENTS_PER_RETENTION_PERIOD: u32 = 8;
/// Each upload has about 1 MiB of rows before compression.
const MAX_UPLOAD_COUNT: usize = 16;
/// A search can hold one audit segment in memory.
const MAX_AUDIT_SEARCH_COUNT: usize = 2;

pub(crate) struct Store {
    pub ledger: Ledger,
    pub transport: Transport,
    pub tuning: ResultTuning,
    pub local: LocalCopies,
    pub wal: Wal,
    /// As of the last update of the metrics.
    pub recent_quota_byte_count: AtomicU64,
    pub latencies: HolderLatencies,
    pub index_cache: IndexCache,
    /// The rows of the queries that have not ended.
    pub uploads: Mutex<Vec<Weak<UploadedChunks>>>,
    /// By query, the time of an upload or a first commit whose result is unknown. No drop releases such rows.
    pub unconfirmed_query_ids: Mutex<BTreeMap<QueryId, Instant>>,
    pub upload_permits: Arc<Semaphore>,
    pub audit_search_permits: Semaphore,
    /// A lower bound on the bytes of each heavy user in the audit segments.
    pub audit_byte_counts: Mutex<BTreeMap<OwnerHash, u64>>,
    /// One for each byte of the records of abandoned queries that are not stored yet.
    pub abandoned_record_permits: Arc<Semaphore>,
    /// As of the last inventory.
    pub has_repairable_copy: AtomicBool,
    pub metrics: Metrics,
    writers: Vec<Writer>,
    runtime: tokio::runtime::Handle,
    shutdown: CancellationToken,
}

impl Store {
    /// Runs `task` until it ends or the store stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(exit_on_panic("results", self.shutdown.clone().run_until_cancelled_owned(task)));
    }

    pub fn get_writer(&self, kind: SegmentKind) -> &Writer {
        &self.writers[kind as usize]
    }

    /// Returns when the local manifest includes every commit that was acknowledged before the call.
    pub async fn pass_barrier(&self) -> LedgerResult<()> {
        self.ledger.read_catalog().await.map(drop)
    }

    pub fn find_segment(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.ledger.read_manifest().segments.get(&id).cloned()
    }

    pub fn list_segments(&self) -> BTreeMap<SegmentId, Arc<Segment>> {
        self.ledger.read_manifest().segments.clone()
    }

    /// Returns the size and the age at which a segment is sealed.
    pub fn get_segment_limits(&self, kind: SegmentKind) -> (u32, Duration) {
        let (settings, size) = (self.ledger.get_settings(), self.tuning.segment_kib.get().min(1 << 20) << 10);
        let (size, retention_s, max_age_s) = match kind {
            SegmentKind::Queries | SegmentKind::Rows => (size, settings.retention_s, 600),
            SegmentKind::Index => (1, settings.retention_s, 600),
            SegmentKind::Audit => (size / 2, settings.audit_retention_days.saturating_mul(86_400), 86_400),
        };
        let age = Duration::from_secs(retention_s) / SEGMENTS_PER_RETENTION_PERIOD;
        (size, age.clamp(Duration::from_secs(1), Duration::from_secs(max_age_s)))
    }
}

/// Every call works at any coordinator. One that needs a segment without a reachable copy fails with
/// [`fedvar_ledger::LedgerError::Unavailable`].
#[derive(Clone)]
pub struct ResultStore {
    pub(crate) store: Arc<Store>,
    /// Dropping the last handle stops the store.
    _shutdown: Arc<DropGuard>,
}

impl ResultStore {
    /// Lists the files of `directory`, and starts the store's tasks on the current runtime.
    pub fn start(
        ledger: Ledger,
        directory: Arc<dyn Directory>,
        transport: Transport,
        tuning: ResultTuning,
        registry: &mut Registry,
    ) -> LedgerResult<Self> {
        let (writers, queues): (Vec<_>, Vec<_>) = SEGMENT_KINDS.iter().map(|_| Writer::new()).unzip();
        let store = Arc::new(Store {
            ledger,
            transport,
            tuning,
            wal: Wal::open(&*directory)?,
            recent_quota_byte_count: 0.into(),
            local: LocalCopies::open(directory)?,
            latencies: Default::default(),
            index_cache: Default::default(),
            uploads: Default::default(),
            unconfirmed_query_ids: Default::default(),
            upload_permits: Arc::new(Semaphore::new(MAX_UPLOAD_COUNT)),
            audit_search_permits: Semaphore::new(MAX_AUDIT_SEARCH_COUNT),
            audit_byte_counts: Default::default(),
            abandoned_record_permits: Arc::new(Semaphore::new(MAX_ABANDONED_RECORDS_SIZE)),
            has_repairable_copy: false.into(),
            metrics: Metrics::new(registry),
            writers,
            runtime: tokio::runtime::Handle::current(),
            shutdown: CancellationToken::new(),
        });
        for (kind, queue) in SEGMENT_KINDS.into_iter().zip(queues) {
            store.spawn(run_writer(store.clone(), kind, queue));
        }
        background::start_tasks(&store);
        wal::start_tasks(&store);
        Ok(Self { _shutdown: Arc::new(store.shutdown.clone().drop_guard()), store })
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.store.ledger
    }

    pub fn build_router(&self) -> Router {
        let router = wal::add_methods(Router::new(), &self.store);
        let router = add_holder_method::<AppendFrames>(router, &self.store);
        let router = add_holder_method::<MeasureDamage>(router, &self.store);
        add_holder_method::<SearchAudit>(add_holder_method::<ReadSpans>(router, &self.store), &self.store)
    }

    /// Returns whether the ledger is ready and this node has its copies, so that another disk can be replaced.
    pub fn is_ready(&self) -> bool {
        self.store.ledger.is_ready()
            && self.store.ledger.has_restored_copies()
            && !self.store.has_repairable_copy.load(Ordering::Relaxed)
    }
}
