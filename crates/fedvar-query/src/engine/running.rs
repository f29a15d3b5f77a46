//! Runs an admitted query to its outcome, and commits the outcome.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use fedvar_api::query::QueryKind;
use fedvar_ledger::manifest::BitSet;
use fedvar_ledger::{LedgerError, QueryId};
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::task::UserKey;
use fedvar_results::{AuditPosition, ChunkSet, ChunkWriter, Outcome, QueryState, SpillFile, Submission};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::QueryEngine;
use super::failure::encode_within_limit;
use super::submit::SubmissionRun;
use crate::admission::{AdmissionPermit, PlanningPermit};
use crate::answer::{Answer, StoredDocument, compress_chunk};
use crate::budget::Reservation;
use crate::dispatch::{CallContext, hash_text};
use crate::execute::{ChunkSink, ExecutionError, RunState, execute_plan, probe_outline};
use crate::execute_annotation::execute_annotation;
use crate::plan::{Plan, Planner, Purpose};
use crate::progress::{Progress, Timing};
use crate::request::{StoredRequest, encode_versioned, validate_request};
use crate::round::{AWAITED_SITES_CODE, Round};
use crate::{ErrorKind, QueryError};

/// The end of a timeout that is kept for the commit, so that the answer arrives within the timeout.
const MAX_COMMIT_RESERVE: Duration = Duration::from_millis(250);
/// The service's own load adds at most this many times a default timeout to it.
const TIMEOUT_EXTENSION_FACTOR: u32 = 11;
/// A query with a longer default timeout gives up a site that has returned no data for this long, and others at once.
const MAX_SITE_SILENCE: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const WATCH_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct RunningQuery {
    pub id: QueryId,
    pub stored_request: StoredRequest,
    /// Replaced when the query is planned again. `None` once a query that was never registered has its outcome.
    progress: Mutex<Option<Arc<Progress>>>,
    /// The sites of all its plans.
    sites: Mutex<BitSet>,
    /// Without sites. Set unless the query was committed before this run.
    pub submission: OnceLock<Submission>,
    /// Set if a client's request waits for this run.
    pub run: OnceLock<Arc<SubmissionRun>>,
    /// The sites of the audit record that precedes its commit.
    recorded_sites: Mutex<BitSet>,
    /// All audit records of the query have one time, by which readers merge them.
    pub recorded_time_unix_ms: OnceLock<u64>,
    start_time: Instant,
    /// The time from the submission to `start_time`.
    earlier_duration: Duration,
    pub permit: AdmissionPermit,
    row_reservation: Option<Reservation>,
    /// Cancelled when a peer has accepted the offer of the query.
    pub adopted: CancellationToken,
    /// Set if the outcome is a failure because the result exceeds a limit.
    pub size_error: OnceLock<QueryError>,
    /// Set for a query with `wait_for_sites`.
    pub round: OnceLock<Round>,
}

impl RunningQuery {
    pub fn get_sites(&self) -> BitSet {
        self.sites.lock().clone()
    }

    /// Returns whether an audit record has all of its sites, and there are any.
    pub fn has_early_record(&self) -> bool {
        let sites = self.get_sites();
        sites != BitSet::default() && sites == *self.recorded_sites.lock()
    }

    pub fn get_progress(&self) -> Arc<Progress> {
        self.progress.lock().clone().expect("the query is registered or has no outcome")
    }

    /// Frees the plan while it is in this core's cache, so that the next query reuses its memory.
    pub fn release_progress(&self) {
        *self.progress.lock() = None;
    }
}

/// Keeps a query in the engine's table of running queries until it is dropped.
pub(super) struct Registration {
    engine: QueryEngine,
    id: QueryId,
    adopted: CancellationToken,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.engine.0.running_queries.lock().remove(&self.id);
    }
}

/// Creates its writer with the first chunk, because most results have none.
struct ResultSink<'a> {
    engine: &'a QueryEngine,
    query: &'a RunningQuery,
    writer: Option<ChunkWriter>,
}

impl ChunkSink for ResultSink<'_> {
    async fn append_chunk(&mut self, chunk: Bytes) -> Result<(), QueryError> {
        let writer = self.writer.get_or_insert_with(|| {
            let (owner, sites) = (&self.query.stored_request.principal.user, self.query.get_sites());
            self.engine.0.results.create_chunk_writer(owner, sites, compress_chunk).with_query_id(self.query.id)
        });
        Ok(writer.append_chunk(chunk).await?)
    }

    async fn record_reads(&mut self) -> Result<(), QueryError> {
        let (engine, query) = (self.engine, self.query);
        // A query that has an ID is not refused.
        let can_refuse = || !engine.0.running_queries.lock().contains_key(&query.id);
        if can_refuse() {
            let plan = query.get_progress().plan.clone();
            let admission = Box::pin(query.permit.acquire_read_slot(&plan, &engine.0.directory)).await;
            if admission.is_err() && can_refuse() {
                return admission;
            }
        }
        match self.query.has_early_record() {
            true => Ok(()),
            false => Box::pin(self.engine.write_early_record(self.query)).await,
        }
    }

    fn restart(&mut self) {
        self.writer = None;
    }

    async fn create_spill_file(&self) -> Result<Arc<SpillFile>, QueryError> {
        self.engine.0.metrics.spill_files.inc();
        Ok(self.engine.0.results.create_spill_file().await?)
    }
}

impl QueryEngine {
    /// Stores the audit record of `query`, unless it is committed as running first.
    async fn write_early_record(&self, query: &RunningQuery) -> Result<(), QueryError> {
        let Some(submission) = self.build_submission(query) else { return Ok(()) };
        let (results, sites) = (&self.0.results, submission.sites.clone());
        let position = AuditPosition { time_unix_ms: submission.submitted_at_unix_ms, id: submission.id };
        let check = query.run.get().inspect(|run| _ = run.audit_position.set(position)).map(|run| &run.check);
        let wait_until_running = async {
            while results.find_running_query(query.id).is_none() {
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            // `record_sites` adds those of a later plan.
            () = wait_until_running => {}
            result = self.0.ledger.require_contact(results.record_provisional_query(submission, check)) => {
                result?;
                *query.recorded_sites.lock() = sites;
            }
        }
        Ok(())
    }

    /// Adds the sites of a new `plan` to the audit record of `query`, which a cancellation can end at any time.
    async fn record_sites(&self, query: &RunningQuery, plan: &Plan) -> Result<(), QueryError> {
        query.sites.lock().insert_all(&plan.number_queried_sites(&self.0.ledger));
        if !self.0.running_queries.lock().contains_key(&query.id) {
            // The query's first commit will have the sites.
            return Ok(());
        }
        // That commit can be in flight. If it fails or the query has ended, this future is dropped.
        while self.0.results.find_running_query(query.id).is_none() {
            sleep(RETRY_DELAY).await;
        }
        self.add_query_sites(query.id, query.get_sites(), plan.catalog_version).await
    }

    /// The caller keeps its permit until the plan is admitted or dropped.
    pub(super) async fn plan_request(
        &self,
        stored: &StoredRequest,
        catalog: &Catalog,
        purpose: Purpose,
        _permit: &PlanningPermit,
    ) -> Result<Plan, QueryError> {
        validate_request(&stored.request)?;
        let mut principal = Cow::Borrowed(&stored.principal);
        if purpose == Purpose::Repetition && !principal.groups.is_empty() {
            self.remove_lost_groups(principal.to_mut(), catalog);
        }
        let scope = self.0.scopes.resolve_scope(&stored.request, &principal, catalog, purpose)?;
        let decode_thread_count = self.0.directory.count_decode_threads();
        let planner = Planner {
            catalog,
            references: &self.0.references,
            tuning: &self.0.tuning,
            decode_thread_count,
            long_range_lock: &self.0.planning_queues.long_range_lock,
            purpose,
        };
        planner.build_plan(&stored.request, &scope).await
    }

    /// The query can still be refused before its first task, so one that needs none is never refused for its reads.
    pub(super) fn admit_query(
        &self,
        id: QueryId,
        stored_request: StoredRequest,
        plan: Plan,
        earlier_duration: Duration,
    ) -> Result<Arc<RunningQuery>, QueryError> {
        let permit = self.0.admission.admit_query(&stored_request.principal.user, &plan, &self.0.directory)?;
        Ok(self.create_running_query(id, stored_request, plan, earlier_duration, permit))
    }

    pub(super) fn create_running_query(
        &self,
        id: QueryId,
        stored_request: StoredRequest,
        plan: Plan,
        earlier_duration: Duration,
        permit: AdmissionPermit,
    ) -> Arc<RunningQuery> {
        let row_reservation = (plan.echo.kind == QueryKind::Records)
            .then(|| self.0.row_budget.reserve_amount(&stored_request.principal.user, plan.estimate_row_count()));
        let sites = Mutex::new(plan.number_queried_sites(&self.0.ledger));
        let progress = Mutex::new(Some(Progress::new(Arc::new(plan))));
        Arc::new(RunningQuery {
            id,
            stored_request,
            progress,
            sites,
            submission: OnceLock::new(),
            run: OnceLock::new(),
            recorded_sites: Mutex::default(),
            recorded_time_unix_ms: OnceLock::new(),
            start_time: Instant::now(),
            earlier_duration,
            permit,
            row_reservation,
            adopted: CancellationToken::new(),
            size_error: OnceLock::new(),
            round: OnceLock::new(),
        })
    }

    /// Returns `None` if this node already runs the query.
    pub(super) fn register_query(&self, query: &Arc<RunningQuery>) -> Option<Registration> {
        let mut running_queries = self.0.running_queries.lock();
        let std::collections::btree_map::Entry::Vacant(entry) = running_queries.entry(query.id) else { return None };
        entry.insert(query.clone());
        Some(Registration { engine: self.clone(), id: query.id, adopted: query.adopted.clone() })
    }

    /// Fails only if a later attempt can succeed. Every other error is a `failed` outcome.
    pub(super) async fn compute_outcome(self, query: Arc<RunningQuery>) -> Result<Outcome, QueryError> {
        let mut sink = ResultSink { engine: &self, query: &query, writer: None };
        let mut chunks = ChunkSet::default();
        let mut answer = self.compute_answer(&query, &mut sink).await;
        if let Some(writer) = sink.writer.take_if(|_| answer.is_ok()) {
            match Box::pin(writer.finish()).await {
                Ok(stored_chunks) => chunks = stored_chunks,
                Err(error) => answer = Err(error.into()),
            }
        }
        let answer = match answer {
            Err(error) if matches!(error.code, "no_quorum" | "busy" | AWAITED_SITES_CODE) => return Err(error),
            Err(error) if error.kind == ErrorKind::TooLarge => {
                Err(query.size_error.get_or_init(|| error).clone().into())
            }
            answer => answer.map_err(Into::into),
        };
        if let Some(reservation) = &query.row_reservation {
            reservation.settle_amount(answer.as_ref().map_or(0, |answer| answer.rows.row_count()));
        }
        let (progress, duration) = (query.get_progress(), query.start_time.elapsed());
        let timing = Timing::new(query.earlier_duration + duration, progress.list_slowest_sites());
        let mut document = StoredDocument { timing: Some(timing), ..StoredDocument::new(&progress.plan, answer) };
        let encoded = encode_within_limit(&mut document, || match query.submission.get() {
            Some(submission) => submission.request.len(),
            None => encode_versioned(&query.stored_request).len(),
        });
        self.0.metrics.record_outcome(query.id, &progress.plan, &document, duration);
        Ok(Outcome { document: encoded, chunks: if document.answer.is_ok() { chunks } else { ChunkSet::default() } })
    }

    /// Returns the answer of a query without rows, which is not encoded or stored.
    pub(super) async fn compute_unstored_answer(&self, query: &RunningQuery) -> Result<Answer, QueryError> {
        self.compute_answer(query, &mut ResultSink { engine: self, query, writer: None }).await
    }

    async fn compute_answer(&self, query: &RunningQuery, sink: &mut ResultSink<'_>) -> Result<Answer, QueryError> {
        let mut progress = query.get_progress();
        let round = query.round.get();
        let timeout = round.map_or(progress.plan.timeout, |round| round.timeout);
        let max_duration = timeout - (timeout / 20).min(MAX_COMMIT_RESERVE);
        let mut earlier_pauses = self.0.directory.pauses.get_total_duration();
        let user = UserKey(hash_text(&query.stored_request.principal.user));
        let mut context = CallContext {
            query_id: query.id.to_u128(),
            user: if progress.plan.is_annotation { user.for_annotation() } else { user },
            deadline: query.start_time + max_duration,
            max_timeout_extension: match round {
                Some(round) => round.remaining_time.saturating_sub(timeout).min(TIMEOUT_EXTENSION_FACTOR * timeout),
                None if query.stored_request.request.timeout_s.is_some() || progress.plan.is_annotation => {
                    Duration::ZERO
                }
                None => TIMEOUT_EXTENSION_FACTOR * timeout,
            },
            task_class: query.permit.task_class,
            max_site_silence: match query.stored_request.request.timeout_s.filter(|_| round.is_none()) {
                Some(_) => Duration::MAX,
                None if timeout > MAX_SITE_SILENCE => MAX_SITE_SILENCE,
                None => Duration::ZERO,
            },
        };
        query.permit.wait_for_turn(timeout, &self.0.directory).await;
        let (directory, mut earlier_results) = (&self.0.directory, None);
        loop {
            if progress.plan.is_outline() {
                progress = Progress::new(Arc::new(probe_outline(&progress.plan, directory, &context).await?));
                *query.progress.lock() = Some(progress.clone());
            }
            let permit = &query.permit;
            let outcome = if progress.plan.is_annotation {
                Box::pin(execute_annotation(&progress.plan, directory, &context, permit, sink)).await
            } else {
                let state = RunState { earlier_results: &mut earlier_results, round };
                execute_plan(&progress, directory, &context, permit, sink, state, Vec::new()).await
            };
            match outcome {
                // A default timeout does not count a pause of this process, so the query runs again for that long.
                Ok(answer) if Instant::now() >= context.deadline && answer.has_incomplete_site() => {
                    let pauses = directory.pauses.get_total_duration();
                    context.deadline += pauses - std::mem::replace(&mut earlier_pauses, pauses);
                    if query.stored_request.request.timeout_s.is_some()
                        || Instant::now() + timeout / 4 > context.deadline
                    {
                        return Ok(answer);
                    }
                    sink.restart();
                }
                Ok(answer) => return Ok(answer),
                Err(ExecutionError::Failed(error)) => return Err(error),
                Err(ExecutionError::DatasetRetired) => sink.restart(),
            }
            let catalog = Box::pin(self.0.ledger.read_catalog()).await?;
            if catalog.version == progress.plan.catalog_version {
                sleep(RETRY_DELAY).await;
            }
            let purpose = match progress.plan.purpose {
                Purpose::Query => Purpose::Repetition,
                purpose => purpose,
            };
            let mut plan =
                Box::pin(self.plan_request(&query.stored_request, &catalog, purpose, &PlanningPermit::UNRESERVED))
                    .await?;
            plan.checks_people_values = progress.plan.checks_people_values;
            Box::pin(self.record_sites(query, &plan)).await?;
            progress = Progress::new(Arc::new(plan));
            *query.progress.lock() = Some(progress.clone());
        }
    }

    /// Commits the outcome of a query that is committed as running, unless another outcome is first.
    ///
    /// If this returns without a terminal state, the takeover loop starts the query again.
    /// Returns the error, if one prevented the commit.
    pub(super) async fn finish_query(
        &self,
        registration: Registration,
        outcome: impl Future<Output = Result<Outcome, QueryError>>,
    ) -> Option<QueryError> {
        let (results, id) = (&self.0.results, registration.id);
        let commit_outcome = async |outcome: Outcome| {
            let query = self.0.running_queries.lock().get(&id).cloned();
            let query = query.expect("the registration keeps the query");
            let (sites, catalog_version) = (query.get_sites(), query.get_progress().plan.catalog_version);
            loop {
                match results.finish_planned_query(id, outcome.clone(), &sites, catalog_version).await {
                    Err(LedgerError::NoQuorum(_) | LedgerError::Busy) => sleep(RETRY_DELAY).await,
                    result => return Ok::<_, QueryError>(result?),
                }
            }
        };
        let wait_for_other_outcome = async {
            loop {
                match results.wait_for_query(id, WATCH_TIMEOUT).await.map(|record| record.state) {
                    Ok(QueryState::Finished(_)) | Err(LedgerError::QueryExpired | LedgerError::QueryRemoved(_)) => {
                        return;
                    }
                    _ => sleep(RETRY_DELAY).await,
                }
            }
        };
        // The commit finds an earlier outcome by itself, and must not be dropped, because it then frees its own rows.
        let run_and_commit = async {
            tokio::select! {
                biased;
                outcome = outcome => commit_outcome(outcome?).await.map(drop),
                () = wait_for_other_outcome => Ok(()),
            }
        };
        let error = tokio::select! {
            biased;
            () = self.0.stopped.cancelled() => return None,
            () = registration.adopted.cancelled() => return None,
            result = run_and_commit => result.err()?,
        };
        if error.code != AWAITED_SITES_CODE {
            tracing::warn!(query_id = %id, %error, "cannot store the outcome of a query; it will run again");
        }
        Some(error)
    }
}
