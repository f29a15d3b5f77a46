//! The entry points of the query engine.

mod annotation;
mod attempts;
mod documents;
mod failure;
mod hot_blocks;
mod isolation;
mod later_sites;
mod redaction;
mod references;
mod retained;
mod running;
mod submit;
mod takeover;
mod unstored;
mod waiting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::{QueryDocument, QueryRequest, RecordPage};
use fedvar_ledger::{Ledger, LedgerError, QueryId};
use fedvar_protocol::catalog::{Catalog, Principal, Role};
use fedvar_protocol::placement::FetchPlacement;
use fedvar_protocol::protocol::FetchDataset;
use fedvar_protocol::tuning::QueryTuning;
use fedvar_reference::ReferenceStore;
use fedvar_results::{QueryRecord, QueryState, ResultStore};
use fedvar_rpc::{Router, Transport};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;

use self::annotation::AnnotationLimits;
use self::attempts::Attempts;
pub use self::attempts::{
    CRASH_BACKOFF, MAX_CRASH_COUNT, MIN_DELAYED_CRASH_COUNT, MIN_SERIALIZED_CRASH_COUNT, TOO_MANY_ATTEMPTS_CODE,
};
use self::documents::GetProgress;
use self::hot_blocks::PurgeHotBlocks;
use self::isolation::CountUnreachableSites;
pub use self::later_sites::{LaterPlanRecord, split_later_plan_record};
use self::redaction::redact_reasons;
use self::running::RunningQuery;
use self::takeover::AdoptQueries;
pub use self::unstored::{ResolvedRequest, Subquery};
use self::waiting::Schedule;
use crate::admission::{Admission, PlanningQueues};
use crate::budget::Budget;
use crate::dataset_pages::fetch_dataset_page;
use crate::dispatch::ReaderDirectory;
use crate::hot::HotBlocks;
use crate::metrics::QueryMetrics;
use crate::plan::ScopeCache;
use crate::request::resolve_limit;
use crate::{ErrorKind, QueryConfig, QueryError, SiteOutages};

/// The pages of over 10,000 rows that are decoded at one time. The largest takes 25 MB.
const MAX_LARGE_PAGE_COUNT: usize = 4;
/// The documents of long lists that are rendered at one time. The largest takes about 400 MB.
const MAX_LARGE_DOCUMENT_COUNT: usize = 1;

#[derive(Clone)]
pub struct QuerySubmission {
    pub request: QueryRequest,
    pub principal: Principal,
    /// Unless the query is provisional, it is from [`Ledger::read_catalog`], called after the request arrived.
    pub catalog: Arc<Catalog>,
    pub idempotency_key: Option<String>,
    /// How long to wait for a terminal state.
    pub wait: Duration,
}

struct EngineState {
    ledger: Ledger,
    results: ResultStore,
    transport: Transport,
    references: Arc<ReferenceStore>,
    scopes: ScopeCache,
    tuning: QueryTuning,
    directory: ReaderDirectory,
    admission: Arc<Admission>,
    planning_queues: PlanningQueues,
    variant_budget: Arc<Budget>,
    row_budget: Arc<Budget>,
    annotation_limits: AnnotationLimits,
    large_page_permits: Semaphore,
    large_document_permits: Semaphore,
    metrics: QueryMetrics,
    /// The queries that this node runs and that are, or are being, committed as running.
    running_queries: Mutex<BTreeMap<QueryId, Arc<RunningQuery>>>,
    attempts: Attempts,
    schedule: Schedule,
    outages: SiteOutages,
    is_isolated: watch::Sender<bool>,
    /// Cancelled at shutdown, to end every wait of a client.
    draining: CancellationToken,
    /// Cancelled after `draining`, to stop the queries that are handed over.
    stopped: CancellationToken,
}

#[derive(Clone)]
pub struct QueryEngine(Arc<EngineState>);

impl QueryEngine {
    pub fn new(
        config: &QueryConfig,
        results: ResultStore,
        transport: Transport,
        references: Arc<ReferenceStore>,
        tuning: QueryTuning,
        registry: &mut Registry,
    ) -> Self {
        let ledger = results.get_ledger().clone();
        let hot_capacity = (config.hot_cache_mib * f64::from(1 << 20)) as usize;
        let hot_blocks = HotBlocks::new(hot_capacity, &tuning, registry);
        let directory = ReaderDirectory::new(transport.clone(), tuning.clone(), hot_blocks, ledger.clone());
        Self(Arc::new(EngineState {
            ledger,
            results,
            transport,
            references,
            scopes: ScopeCache::default(),
            admission: Admission::new(config.core_count, registry),
            planning_queues: PlanningQueues::default(),
            tuning,
            variant_budget: Budget::new("variants and regions", config.user_variants_per_hour).into(),
            row_budget: Budget::new("rows", config.user_rows_per_hour).into(),
            annotation_limits: AnnotationLimits::new(config.user_annotated_alleles_per_hour),
            large_page_permits: Semaphore::new(MAX_LARGE_PAGE_COUNT),
            large_document_permits: Semaphore::new(MAX_LARGE_DOCUMENT_COUNT),
            metrics: QueryMetrics::new(registry, directory.rerouted_tasks.clone()),
            directory,
            running_queries: Mutex::default(),
            attempts: Attempts::default(),
            schedule: Schedule::default(),
            outages: SiteOutages::default(),
            is_isolated: watch::Sender::default(),
            draining: CancellationToken::new(),
            stopped: CancellationToken::new(),
        }))
    }

    /// Returns the methods that workers and other coordinators call.
    pub fn build_router(&self) -> Router {
        let (ledger, progress_engine, adopting_engine) = (self.0.ledger.clone(), self.clone(), self.clone());
        let state = self.0.clone();
        let purged_engine = self.clone();
        let placement_state = self.0.clone();
        Router::new()
            .add_unary(move |PurgeHotBlocks| purged_engine.clone().purge_own_blocks())
            .add_unary(move |request: CountUnreachableSites| {
                std::future::ready(state.directory.count_unreachable_sites(request.duration))
            })
            .add_unary(move |FetchPlacement| std::future::ready(placement_state.directory.describe_placement()))
            .add_unary(move |request: FetchDataset| {
                let ledger = ledger.clone();
                async move { fetch_dataset_page(&ledger, request).await }
            })
            .add_unary(move |request: GetProgress| {
                let engine = progress_engine.clone();
                async move { engine.report_progress(request.id).await }
            })
            .add_unary(move |request: AdoptQueries| {
                adopting_engine.adopt_queries(request);
                std::future::ready(())
            })
    }

    /// Monitors workers and takes over lost queries until `shutdown`, and then hands over its own.
    pub async fn run(&self, shutdown: CancellationToken) {
        let _stop_on_drop = self.0.stopped.clone().drop_guard();
        let background_work = futures::future::join5(
            self.preload_references(),
            self.maintain_hot_blocks(),
            self.take_over_lost_queries(),
            self.monitor_isolation(),
            self.0.directory.monitor_workers(),
        );
        let run_until_shutdown = async {
            shutdown.run_until_cancelled(futures::future::join(background_work, self.run_waiting_queries())).await;
            self.hand_over_queries().await;
        };
        tokio::select! {
            biased;
            () = run_until_shutdown => {}
            () = self.0.admission.serve_waiters(&self.0.directory) => {}
        }
    }

    pub fn get_outages(&self) -> &SiteOutages {
        &self.0.outages
    }

    pub async fn get_query(
        &self,
        id: &str,
        principal: &Principal,
        wait: Duration,
    ) -> Result<QueryDocument, QueryError> {
        let record = self.read_record(id, principal).await?;
        self.check_provider_groups(principal, &record)?;
        Ok(redact_reasons(self.wait_for_document(record, wait).await?, &principal.role))
    }

    pub async fn get_records(
        &self,
        id: &str,
        principal: &Principal,
        cursor: Option<&str>,
        limit: Option<u32>,
    ) -> Result<RecordPage, QueryError> {
        let limit = resolve_limit(limit)?;
        if limit == 0 {
            return Err(QueryError::malformed("limit 0 is invalid for a page"));
        }
        let record = self.read_record(id, principal).await?;
        self.check_provider_groups(principal, &record)?;
        let QueryState::Finished(outcome) = &record.state else {
            return Err(QueryError::new(ErrorKind::Conflict, "running", "the query has no rows until it has ended"));
        };
        self.read_record_page(outcome, cursor, limit).await
    }

    /// Returns the terminal document, which is the earlier one if the query had ended.
    pub async fn cancel_query(&self, id: &str, principal: &Principal) -> Result<QueryDocument, QueryError> {
        let mut record = self.read_record(id, principal).await?;
        if let QueryState::Running { .. } = record.state {
            let error = QueryError::new(ErrorKind::Conflict, "cancelled", "the query was cancelled");
            record = self.fail_query(&record, error).await?;
        }
        self.check_provider_groups(principal, &record)?;
        Ok(redact_reasons(self.render_record(&record).await?, &principal.role))
    }

    /// A query from before the removal of a user belongs to the name's former holder.
    fn is_owner(&self, principal: &Principal, record: &QueryRecord) -> bool {
        record.owner == principal.user && self.is_after_removal(principal, record.id)
    }

    fn is_after_removal(&self, principal: &Principal, id: QueryId) -> bool {
        let removal_time_ms = self.0.ledger.get_local_catalog().user_removal_times_ms.get(&principal.user).copied();
        Some(id.get_ledger_time_ms()) > removal_time_ms
    }

    /// Another user's query is reported as unknown, so that its ID reveals nothing.
    async fn read_record(&self, id: &str, principal: &Principal) -> Result<QueryRecord, QueryError> {
        let read_own_record = async {
            let id = id.parse()?;
            let record = match self.0.results.get_query(id).await {
                Err(error @ LedgerError::QueryRemoved(_)) if principal.role != Role::Admin => {
                    let is_foreign = !self.is_after_removal(principal, id)
                        || Box::pin(self.0.results.has_other_owner(id, &principal.user)).await?;
                    return Err(if is_foreign { LedgerError::QueryNotFound } else { error });
                }
                result => result?,
            };
            let is_allowed = self.is_owner(principal, &record) || principal.role == Role::Admin;
            if is_allowed { Ok(record) } else { Err(LedgerError::QueryNotFound) }
        };
        read_own_record.await.map_err(|error| QueryError::from(error).in_field("id", id))
    }
}
