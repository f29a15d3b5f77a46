//! Admits a new query and commits it.
//!
//! A query that ends within its `wait` and [`MAX_UNCOMMITTED_DURATION`] is committed once, together with its outcome.
//! Any other query is committed as running before its ID is returned. Either has an audit record before its first task.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fedvar_api::query::{QueryDocument, QueryKind};
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_results::{AuditPosition, CatalogCheck, IdempotencyKey, Submission};
use futures::future::maybe_done;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use super::redaction::redact_reasons;
use super::running::RunningQuery;
use super::{QueryEngine, QuerySubmission};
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

/// An admitted query. Dropping it before its commit stores its audit record, unless it has one or is provisional.
struct UncommittedQuery {
    engine: QueryEngine,
    query: Arc<RunningQuery>,
    is_committed: bool,
}

impl UncommittedQuery {
    fn build_submission(&self) -> Submission {
        self.engine.build_submission(&self.query).expect("start_query has set the submission")
    }

    fn confirm_commit(mut self) {
        self.is_committed = true;
    }
}

impl Drop for UncommittedQuery {
    fn drop(&mut self) {
        let is_confirmed = || self.query.run.get().is_some_and(|run| run.check.is_confirmed());
        if !self.is_committed && is_confirmed() && !self.query.has_early_record() {
            self.engine.0.results.record_abandoned_query(self.build_submission());
        }
    }
}

fn hash_idempotency_key(submission: &QuerySubmission) -> Option<IdempotencyKey> {
    let (key, user) = (submission.idempotency_key.as_ref()?, &submission.principal.user);
    Some(match submission.catalog.user_removal_times_ms.get(user) {
        // A header has no line break, so no former holder of the name has used this key.
        Some(time_ms) => IdempotencyKey::new(user, &format!("{time_ms}\n{key}")),
        None => IdempotencyKey::new(user, key),
    })
}

impl QueryEngine {
    /// Returns a document whose ID is committed.
    pub async fn submit_query(&self, submission: QuerySubmission) -> Result<QueryDocument, QueryError> {
        let (key, run) =
            (hash_idempotency_key(&submission), SubmissionRun::new_confirmed(&submission.catalog, OnceLock::new()));
        self.answer_submission(submission, key, &run).await.inspect_err(|error| self.0.metrics.record_refusal(error))
    }

    /// As [`Self::submit_query`], on a local catalog that has passed no barrier. The query's first append confirms it.
    ///
    /// If it is outdated, the query starts again, for the caller that `authenticate` finds in the current catalog.
    pub async fn submit_provisional_query<E: From<QueryError>, F: Future<Output = Result<Principal, E>>>(
        &self,
        submission: QuerySubmission,
        authenticate: impl FnOnce(Arc<Catalog>) -> F,
    ) -> Result<QueryDocument, E> {
        let key = hash_idempotency_key(&submission);
        let check = CatalogCheck::new(&submission.catalog, key.as_ref());
        let run = Arc::new(SubmissionRun { check, audit_position: OnceLock::new() });
        let mut error = match self.answer_submission(submission.clone(), key, &run).await {
            Ok(document) => return Ok(document),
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
            let submission = QuerySubmission { principal: authenticate(catalog.clone()).await?, catalog, ..submission };
            let key = hash_idempotency_key(&submission);
            let result = self.answer_submission(submission, key, &run).await;
            Ok(result.inspect_err(|error| self.0.metrics.record_refusal(error))?)
        };
        Box::pin(run_again).await
    }

    async fn answer_submission(
        &self,
        submission: QuerySubmission,
        idempotency_key: Option<IdempotencyKey>,
        run: &Arc<SubmissionRun>,
    ) -> Result<QueryDocument, QueryError> {
        let role = submission.principal.role.clone();
        Ok(redact_reasons(self.start_query(submission, idempotency_key, run).await?, &role))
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

    async fn start_query(
        &self,
        submission: QuerySubmission,
        mut idempotency_key: Option<IdempotencyKey>,
        run: &Arc<SubmissionRun>,
    ) -> Result<QueryDocument, QueryError> {
        let QuerySubmission { request, principal, catalog, wait, .. } = submission;
        let (submission_time, submitted_at_unix_ms) = (Instant::now(), self.0.ledger.get_unix_time_ms());
        let (results, wait_deadline) = (&self.0.results, submission_time + wait);
        let check = &run.check;
        // The ID holds this replica's ledger time, by which the owner's queries are listed.
        if !check.is_confirmed() && (!self.0.ledger.has_current_clock() || results.knows_key(check)) {
            results.confirm_catalog(check).await?;
        }
        if let Some(key) = &mut idempotency_key {
            let mut lookup = results.find_query_by_key(key).await;
            // The manifest can lack an ending or a release. The commit checks an unused key again.
            if !matches!(lookup, Ok(None)) {
                results.confirm_catalog(check).await?;
                Box::pin(self.0.ledger.read_catalog()).await?;
                lookup = results.find_query_by_key(key).await;
            }
            if let Some(record) = lookup? {
                check_repeated_request(&record.request, &request)?;
                self.check_provider_groups(&principal, &record)?;
                return self.wait_for_document(record, wait).await;
            }
        }
        let slot = self.0.admission.acquire_slot(&principal.user, &self.0.directory).await?;
        results.request_admission(&principal.user).await?;
        let stored_request = StoredRequest { principal, request };
        let planning_permit = self.0.planning_queues.acquire_permit(&stored_request).await?;
        let plan = self.plan_query(&stored_request, &catalog).await?;
        drop(planning_permit);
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
            let sites = self.0.ledger.number_sites(plan.list_queried_sites());
            let submission =
                Submission { id, owner: user, idempotency_key, submitted_at_unix_ms, request: encoded_request, sites };
            results.confirm_catalog(check).await?;
            let record = Box::pin(self.commit_waiting_query(submission, plan)).await?;
            self.0.variant_budget.charge_amount(&record.owner, locus_count);
            check_repeated_request(&record.request, &stored_request.request)?;
            return self.wait_for_document(record, wait_deadline.saturating_duration_since(Instant::now())).await;
        }
        let query = self.admit_query_without_reads(id, stored_request, plan, submission_time.elapsed())?;
        if wait < MIN_REFUSAL_WAIT {
            self.admit_reads(&query)?;
        }
        let _slot = query.permit.needs_slot().then_some(slot);
        self.0.variant_budget.charge_amount(&user, locus_count);
        query.run.get_or_init(|| run.clone());
        let (request, sites) = (encoded_request, Default::default());
        let submission = Submission { id, owner: user, idempotency_key, submitted_at_unix_ms, request, sites };
        query.submission.get_or_init(|| submission);
        let uncommitted = UncommittedQuery { engine: self.clone(), query: query.clone(), is_committed: false };

        let mut outcome = Box::pin(self.clone().compute_outcome(query.clone()));
        let early_outcome = tokio::select! {
            biased;
            outcome = &mut outcome => Some(outcome?),
            () = sleep_until(wait_deadline.min(Instant::now() + MAX_UNCOMMITTED_DURATION)) => None,
            () = self.0.draining.cancelled() => None,
            () = self.wait_until_isolated() => None,
        };
        // A provisional result can be committed although its append fails, so it must not have an ID that a later run keeps.
        if early_outcome.is_none() || query.size_error.get().is_some() || run.audit_position.get().is_some() {
            results.confirm_catalog(check).await?;
        }
        if let Some(error) = query.size_error.get() {
            // The query has read sites, so it needs an audit record. As a refused query, it keeps no ID and no key.
            let submission = Submission { idempotency_key: None, ..uncommitted.build_submission() };
            self.0.ledger.require_contact(Box::pin(results.submit_query(submission, early_outcome))).await?;
            uncommitted.confirm_commit();
            Box::pin(self.release_query(&query.id.to_string(), &query.stored_request.principal)).await?;
            return Err(error.clone());
        }
        let record = if let Some(outcome) = early_outcome {
            let commit = results.log_query(uncommitted.build_submission(), outcome, check);
            let commit = self.0.admission.observe_commit(commit);
            self.0.ledger.require_contact(commit).await.inspect(|_| uncommitted.confirm_commit())?
        } else {
            let registration = self.register_query(&query).ok_or_else(|| QueryError::internal("duplicate query ID"))?;
            let (engine, mut submission) = (self.clone(), uncommitted.build_submission());
            submission.request = append_catalog_version(&submission.request, catalog.version);
            let (record_sender, record_receiver) = oneshot::channel();
            // The task outlives the request, so a client that disconnects cannot orphan a committed query.
            tokio::spawn(async move {
                let id = submission.id;
                let mut outcome = std::pin::pin!(maybe_done(outcome));
                let run_query = async {
                    outcome.as_mut().await;
                    std::future::pending().await
                };
                let result = tokio::select! {
                    biased;
                    result = engine.0.results.submit_query(submission, None) => result,
                    never = run_query => never,
                };
                let result = result.inspect(|_| uncommitted.confirm_commit());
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
            record_receiver.await.map_err(QueryError::internal)??
        };
        if record.id != query.id {
            check_repeated_request(&record.request, &query.stored_request.request)?;
        }
        // A later run needs the admission permit.
        drop(query);
        self.wait_for_document(record, wait_deadline.saturating_duration_since(Instant::now())).await
    }
}
