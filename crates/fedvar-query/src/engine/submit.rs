//! Admits a new query and commits it.
//!
//! A query that ends within its `wait` and [`MAX_UNCOMMITTED_DURATION`] is committed once, together with its outcome.
//! Any other query is committed as running before its ID is returned. Either has an audit record before its first task.
//!
//! Each `await` copies its whole future, and each future holds the largest that it awaits. So rare branches are boxed.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fedvar_api::query::{QueryDocument, QueryKind};
use fedvar_ledger::LedgerResult;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal, Role};
use fedvar_results::{AuditPosition, CatalogCheck, IdempotencyKey, Outcome, QueryRecord, Submission};
use futures::future::maybe_done;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use super::redaction::redact_reasons;
use super::running::RunningQuery;
use super::{QueryEngine, QuerySubmission};
use crate::admission::{PlanSize, Slot};
use crate::budget::Reservation;
use crate::plan::Purpose;
use crate::request::{
    StoredRequest, append_catalog_version, check_repeated_request, encode_redacted, encode_versioned,
};
use crate::{ErrorKind, QueryError};

/// The audit log keeps a whole request, so its bytes beyond this size count against the budget of variants.
const FREE_REQUEST_SIZE: usize = 1 << 10;
const REQUEST_BYTES_PER_LOCUS: usize = 64;
/// A query that has run for this long is committed as running, whatever its `wait`.
const MAX_UNCOMMITTED_DURATION: Duration = Duration::from_secs(10);
/// With a shorter `wait`, a query can have an ID before it is known to need a read.
const MIN_REFUSAL_WAIT: Duration = Duration::from_secs(1);
/// The most time by which `submitted_at` precedes the start of a query's first commit.
const MAX_RECORD_DELAY_MS: u64 = fedvar_ledger::MAX_COMMIT_DELAY_MS - COMMIT_MARGIN_MS;
const COMMIT_MARGIN_MS: u64 = 1000;

/// One run of a submission.
pub(super) struct SubmissionRun {
    pub check: CatalogCheck,
    /// Set once its audit record is sent. A run on a later catalog keeps the ID and the time, so that the two have one.
    pub audit_position: OnceLock<AuditPosition>,
}

impl SubmissionRun {
    /// `catalog` has passed a barrier.
    pub fn new_confirmed(catalog: &Catalog, audit_position: OnceLock<AuditPosition>) -> Arc<Self> {
        Arc::new(Self { check: CatalogCheck::new_confirmed(catalog), audit_position })
    }
}

/// An admitted query. Unless it is provisional, dropping it before its commit charges it, and gives it an audit record.
struct UncommittedQuery {
    engine: QueryEngine,
    query: Arc<RunningQuery>,
    /// Of its first plan.
    catalog_version: u64,
    is_committed: bool,
    /// Of the user's budget of variants.
    reservation: Reservation,
}

enum Admitted {
    /// An earlier query with the submission's key, or a query that waits for its sites.
    Stored(QueryRecord),
    New(UncommittedQuery, Option<Slot>),
}

/// It no longer holds the parsed request, because its wait can take an hour.
struct CommittedSubmission {
    record: QueryRecord,
    role: Role,
    wait_deadline: Instant,
    _slot: Option<Slot>,
}

impl UncommittedQuery {
    fn build_submission(&self) -> Submission {
        self.engine.build_submission(&self.query).expect("admit_submission has set the submission")
    }

    /// `record` is that of another query if a concurrent request with the same idempotency key was first.
    fn confirm_commit(mut self, record: &QueryRecord) {
        self.is_committed = true;
        if record.id == self.query.id {
            self.reservation.settle_whole();
        }
    }
}

impl Drop for UncommittedQuery {
    fn drop(&mut self) {
        let is_confirmed = || self.query.run.get().is_some_and(|run| run.check.is_confirmed());
        if !self.is_committed && is_confirmed() {
            self.reservation.settle_whole();
            if !self.query.has_early_record() {
                self.engine.0.results.record_abandoned_query(self.build_submission());
            }
        }
    }
}

fn hash_idempotency_key(submission: &QuerySubmission) -> Option<IdempotencyKey> {
    Some(hash_user_key(&submission.principal.user, &submission.catalog, submission.idempotency_key.as_ref()?))
}

fn hash_user_key(user: &Name, catalog: &Catalog, key: &str) -> IdempotencyKey {
    match catalog.user_removal_times_ms.get(user) {
        // A header has no line break, so no former holder of the name has used this key.
        Some(time_ms) => IdempotencyKey::new(user, &format!("{time_ms}\n{key}")),
        None => IdempotencyKey::new(user, key),
    }
}

impl QueryEngine {
    /// Returns false unless [`Self::find_early_refusal`] is likely to find one. It takes no lock.
    pub fn was_overloaded(&self) -> bool {
        self.0.admission.was_overloaded()
    }

    /// Returns the busy response that a submission of `user` with the idempotency key `key` would get at once.
    pub async fn find_early_refusal(&self, user: &Name, catalog: &Catalog, key: Option<&str>) -> Option<QueryError> {
        // A repetition gets its query.
        if let Some(mut key) = key.map(|key| hash_user_key(user, catalog, key)) {
            let results = &self.0.results;
            if results.knows_key(&CatalogCheck::new(catalog, Some(&key)))
                || !matches!(results.find_query_by_key(&mut key).await, Ok(None))
            {
                return None;
            }
        }
        self.0.admission.find_refusal(user, &self.0.directory).inspect(|error| self.0.metrics.record_refusal(error))
    }

    /// Returns a document whose ID is committed.
    pub async fn submit_query(&self, submission: QuerySubmission) -> Result<QueryDocument, QueryError> {
        let (key, run) =
            (hash_idempotency_key(&submission), SubmissionRun::new_confirmed(&submission.catalog, OnceLock::new()));
        let result =
            async { self.answer_submission(self.commit_submission(submission.into(), key, &run).await?).await };
        result.await.inspect_err(|error| self.0.metrics.record_refusal(error))
    }

    /// As [`Self::submit_query`], on a local catalog that has passed no barrier. The query's first append confirms it.
    ///
    /// If it is outdated, the query starts again, for the caller that `authenticate` finds in the current catalog.
    pub async fn submit_provisional_query<E: From<QueryError>, F: Future<Output = Result<Principal, E>>>(
        &self,
        submission: Box<QuerySubmission>,
        authenticate: impl FnOnce(Arc<Catalog>) -> F,
    ) -> Result<QueryDocument, E> {
        let key = hash_idempotency_key(&submission);
        let check = CatalogCheck::new(&submission.catalog, key.as_ref());
        let run = Arc::new(SubmissionRun { check, audit_position: OnceLock::new() });
        let mut error = match self.commit_submission(submission.clone(), key, &run).await {
            Ok(committed) => {
                drop(submission);
                return Ok(self
                    .answer_submission(committed)
                    .await
                    .inspect_err(|error| self.0.metrics.record_refusal(error))?);
            }
            Err(error) => error,
        };
        // These two show nothing of the catalog, and the barrier would be slow.
        if !matches!(error.code, "busy" | "no_quorum") {
            error = self.0.results.confirm_catalog(&run.check).await.map_or_else(Into::into, |()| error);
        }
        if !run.check.is_outdated() {
            self.0.metrics.record_refusal(&error);
            return Err(error.into());
        }
        let run_again = async {
            let catalog = self.0.ledger.get_local_catalog();
            let run = SubmissionRun::new_confirmed(&catalog, run.audit_position.clone());
            let principal = authenticate(catalog.clone()).await?;
            let submission = Box::new(QuerySubmission { principal, catalog, ..*submission });
            let key = hash_idempotency_key(&submission);
            let result =
                async { self.answer_submission(self.commit_submission(submission, key, &run).await?).await }.await;
            Ok(result.inspect_err(|error| self.0.metrics.record_refusal(error))?)
        };
        Box::pin(run_again).await
    }

    async fn commit_submission(
        &self,
        submission: Box<QuerySubmission>,
        idempotency_key: Option<IdempotencyKey>,
        run: &Arc<SubmissionRun>,
    ) -> Result<CommittedSubmission, QueryError> {
        let (role, wait_deadline) = (submission.principal.role.clone(), Instant::now() + submission.wait);
        let (record, slot) = match Box::pin(self.admit_submission(submission, idempotency_key, run)).await? {
            Admitted::Stored(record) => (record, None),
            Admitted::New(query, slot) => (self.run_until_commit(query, run, wait_deadline).await?, slot),
        };
        Ok(CommittedSubmission { record, role, wait_deadline, _slot: slot })
    }

    async fn answer_submission(&self, committed: CommittedSubmission) -> Result<QueryDocument, QueryError> {
        let CommittedSubmission { record, role, wait_deadline, _slot } = committed;
        let document = self.wait_for_document(record, wait_deadline.saturating_duration_since(Instant::now())).await?;
        Ok(redact_reasons(document, &role))
    }

    /// Returns `None` for a query that was taken over.
    pub(super) fn build_submission(&self, query: &RunningQuery) -> Option<Submission> {
        let submission = query.submission.get()?;
        let submitted_at_unix_ms = *query.recorded_time_unix_ms.get_or_init(|| {
            submission.submitted_at_unix_ms.max(self.0.ledger.get_unix_time_ms().saturating_sub(MAX_RECORD_DELAY_MS))
        });
        Some(Submission { submitted_at_unix_ms, sites: query.get_sites(), ..submission.clone() })
    }

    /// Waits until the queries from before `until_unix_ms` have their audit records, unless that time is in the future.
    pub async fn wait_for_audit_records(&self, until_unix_ms: u64) {
        if let Some(age_ms) = self.0.ledger.get_unix_time_ms().checked_sub(until_unix_ms) {
            sleep(Duration::from_millis((MAX_RECORD_DELAY_MS + COMMIT_MARGIN_MS).saturating_sub(age_ms))).await;
        }
    }

    /// Returns the query that has `key`, after a lookup in the local manifest has not shown it to be unused.
    async fn find_repeated_query(
        &self,
        submission: &QuerySubmission,
        key: &mut IdempotencyKey,
        check: &CatalogCheck,
    ) -> Result<Option<QueryRecord>, QueryError> {
        self.0.results.confirm_catalog(check).await?;
        // The manifest can lack an ending or a release.
        self.0.ledger.read_catalog().await?;
        let Some(record) = self.0.results.find_query_by_key(key).await? else { return Ok(None) };
        check_repeated_request(&record.request, &submission.request)?;
        self.check_provider_groups(&submission.principal, &record)?;
        Ok(Some(record))
    }

    async fn admit_submission(
        &self,
        submission: Box<QuerySubmission>,
        mut idempotency_key: Option<IdempotencyKey>,
        run: &Arc<SubmissionRun>,
    ) -> Result<Admitted, QueryError> {
        let (submission_time, submitted_at_unix_ms) = (Instant::now(), self.0.ledger.get_unix_time_ms());
        let (results, check) = (&self.0.results, &run.check);
        let (queues, size) = (&self.0.planning_queues, PlanSize::from_request(&submission.request));
        let _queued_request = queues.queue_request(&submission.principal.user, size)?;
        // The ID holds this replica's ledger time, by which the owner's queries are listed.
        if !check.is_confirmed() && (!self.0.ledger.has_current_clock() || results.knows_key(check)) {
            results.confirm_catalog(check).await?;
        }
        // The commit checks an unused key again.
        if let Some(key) = &mut idempotency_key
            && !matches!(results.find_query_by_key(key).await, Ok(None))
            && let Some(record) = Box::pin(self.find_repeated_query(&submission, key, check)).await?
        {
            return Ok(Admitted::Stored(record));
        }
        let QuerySubmission { request, principal, catalog, wait, .. } = *submission;
        let slot = self.0.admission.acquire_slot(&principal.user, &self.0.directory).await?;
        results.request_admission(&principal.user).await?;
        let stored_request = StoredRequest { principal, request };
        if size.is_large() && stored_request.request.wait_for_sites {
            self.check_request_size(&stored_request.principal.user, encode_versioned(&stored_request).len())?;
        }
        let planning_permit = queues.client_pool.acquire_permit(&stored_request.principal.user, size).await?;
        let plan = self.plan_request(&stored_request, &catalog, Purpose::Query, &planning_permit).await?;
        let redacted_entries = &plan.target.redacted_entries;
        let user = stored_request.principal.user.clone();
        let encoded_request = encode_redacted(&stored_request, redacted_entries);
        // The result keeps the text of redacted entries.
        let original_size = if redacted_entries.is_empty() { 0 } else { encode_versioned(&stored_request).len() };
        let charged_size = encoded_request.len().max(original_size).saturating_sub(FREE_REQUEST_SIZE);
        let locus_count = plan.target.loci.len().max(charged_size / REQUEST_BYTES_PER_LOCUS) as u64;
        self.0.variant_budget.check_amount(&user, locus_count)?;
        if plan.echo.kind == QueryKind::Records {
            self.0.row_budget.check_amount(&user, 1)?;
        }
        let reservation = self.0.variant_budget.reserve_amount(&user, locus_count);
        // An ID from after the user's removal would belong to the name's next holder.
        let earlier_position = run.audit_position.get().copied();
        let position = earlier_position
            .filter(|position| self.is_after_removal(&stored_request.principal, position.id))
            .unwrap_or_else(|| AuditPosition {
                time_unix_ms: submitted_at_unix_ms,
                id: self.0.ledger.create_query_id(),
            });
        let AuditPosition { time_unix_ms: submitted_at_unix_ms, id } = position;
        if self.0.ledger.get_local_catalog().user_removal_times_ms.get(&user)
            != catalog.user_removal_times_ms.get(&user)
        {
            return Err(QueryError::new(
                ErrorKind::Unauthenticated,
                "invalid_token",
                format!("user {user} was removed"),
            ));
        }
        if stored_request.request.wait_for_sites {
            let sites = plan.number_queried_sites(&self.0.ledger);
            let submission =
                Submission { id, owner: user, idempotency_key, submitted_at_unix_ms, request: encoded_request, sites };
            results.confirm_catalog(check).await?;
            let record = Box::pin(self.commit_waiting_query(submission, &stored_request.request, plan)).await?;
            if record.id == id {
                reservation.settle_whole();
            }
            check_repeated_request(&record.request, &stored_request.request)?;
            return Ok(Admitted::Stored(record));
        }
        let query = self.admit_query(id, stored_request, plan, submission_time.elapsed())?;
        drop(planning_permit);
        if wait < MIN_REFUSAL_WAIT {
            query.permit.acquire_read_slot(&query.get_progress().plan, &self.0.directory).await?;
        }
        let slot = query.permit.needs_slot().then_some(slot);
        query.run.get_or_init(|| run.clone());
        let (request, sites) = (encoded_request, Default::default());
        let submission = Submission { id, owner: user, idempotency_key, submitted_at_unix_ms, request, sites };
        query.submission.get_or_init(|| submission);
        let (engine, catalog_version) = (self.clone(), catalog.version);
        Ok(Admitted::New(UncommittedQuery { engine, query, catalog_version, is_committed: false, reservation }, slot))
    }

    /// Returns the record of `uncommitted`, or of a concurrent query with its key.
    async fn run_until_commit(
        &self,
        uncommitted: UncommittedQuery,
        run: &SubmissionRun,
        wait_deadline: Instant,
    ) -> Result<QueryRecord, QueryError> {
        let (results, query) = (&self.0.results, uncommitted.query.clone());
        let mut outcome = Box::pin(self.clone().compute_outcome(query.clone()));
        let wait_for_deadline = async {
            sleep_until(wait_deadline.min(Instant::now() + MAX_UNCOMMITTED_DURATION)).await;
            // With an ID, a query that waits for the read window could no longer be refused.
            query.permit.wait_for_read_admission().await;
        };
        let early_outcome = tokio::select! {
            biased;
            outcome = &mut outcome => Some(outcome?),
            () = wait_for_deadline => None,
            () = self.0.draining.cancelled() => None,
            () = self.wait_until_isolated() => None,
        };
        // A provisional result can be committed although its append fails, so it must not have an ID that a later run keeps.
        if early_outcome.is_none() || query.size_error.get().is_some() || run.audit_position.get().is_some() {
            results.confirm_catalog(&run.check).await?;
        }
        if let Some(error) = query.size_error.get() {
            Box::pin(self.commit_refused_query(uncommitted, early_outcome)).await?;
            return Err(error.clone());
        }
        let record = match early_outcome {
            Some(early_outcome) => {
                drop(outcome);
                query.release_progress();
                let commit = pin!(results.log_query(uncommitted.build_submission(), early_outcome, &run.check));
                let record = self.0.ledger.require_contact(self.0.admission.observe_commit(commit)).await?;
                uncommitted.confirm_commit(&record);
                record
            }
            None => self.commit_running_query(uncommitted, outcome)?.await.map_err(QueryError::internal)??,
        };
        if record.id != query.id {
            check_repeated_request(&record.request, &query.stored_request.request)?;
        }
        Ok(record)
    }

    /// The query has read sites, so it needs an audit record. As a refused query, it keeps no ID and no key.
    async fn commit_refused_query(
        &self,
        uncommitted: UncommittedQuery,
        outcome: Option<Outcome>,
    ) -> Result<(), QueryError> {
        let (query, submission) = (uncommitted.query.clone(), uncommitted.build_submission());
        let commit = self.0.results.submit_query(Submission { idempotency_key: None, ..submission }, outcome);
        uncommitted.confirm_commit(&self.0.ledger.require_contact(commit).await?);
        self.release_query(&query.id.to_string(), &query.stored_request.principal).await
    }

    /// Commits the query as running, and then its `outcome`. Returns the channel of the first commit's record.
    ///
    /// The task outlives the request, so a client that disconnects cannot orphan a committed query.
    #[inline(never)]
    fn commit_running_query(
        &self,
        uncommitted: UncommittedQuery,
        outcome: impl Future<Output = Result<Outcome, QueryError>> + Send + 'static,
    ) -> Result<oneshot::Receiver<LedgerResult<QueryRecord>>, QueryError> {
        let registration =
            self.register_query(&uncommitted.query).ok_or_else(|| QueryError::internal("duplicate query ID"))?;
        let (engine, mut submission) = (self.clone(), uncommitted.build_submission());
        submission.request = append_catalog_version(&submission.request, uncommitted.catalog_version);
        let (record_sender, record_receiver) = oneshot::channel();
        tokio::spawn(async move {
            let id = submission.id;
            let mut outcome = pin!(maybe_done(outcome));
            let run_query = async {
                outcome.as_mut().await;
                std::future::pending().await
            };
            let result = tokio::select! {
                biased;
                result = engine.0.results.submit_query(submission, None) => result,
                never = run_query => never,
            };
            let result = result.inspect(|record| uncommitted.confirm_commit(record));
            // Another ID means that a concurrent request with the same idempotency key was first.
            let is_committed = result.as_ref().is_ok_and(|record| record.id == id);
            let _ = record_sender.send(result);
            if is_committed {
                let take_outcome = async {
                    outcome.as_mut().await;
                    outcome.take_output().expect("the future has ended")
                };
                engine.finish_query(registration, take_outcome).await;
            }
        });
        Ok(record_receiver)
    }
}
