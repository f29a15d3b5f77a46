//! Queries with `wait_for_sites`.
//!
//! Such a query is committed as running before its first read, and then runs in rounds. A round plans it on the current
//! catalog, restores the sites that have a valid part, asks the others, and stores the part of each that answers
//! before the query ends. Between rounds it holds only an entry of its executor's schedule. Any coordinator renders it from its parts.

mod access;
mod schedule;
mod storage;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::{QueryDocument, QueryKind, QueryRequest};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::task::WorkClass;
use fedvar_results::{QueryRecord, Submission};
use futures::FutureExt;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

pub(super) use self::schedule::Schedule;
use super::QueryEngine;
use super::takeover::compute_age;
use crate::admission::{PlanSize, PlanningPermit};
use crate::answer::render_running_document;
use crate::merge::Merger;
use crate::plan::{LARGE_PLAN_TIMEOUT, Plan, Purpose, SMALL_PLAN_TIMEOUT};
use crate::progress::Progress;
use crate::request::{
    StoredRequest, decode_request, decode_versioned, get_waiting_timeout, list_entries, replace_entries,
};
use crate::round::{AWAITED_SITES_CODE, PART_STORE_INTERVAL, Round, RoundState};
use crate::{FailureClass, QueryError};

/// A round just before the query's timeout must not take a healthy site for one that is down.
const MIN_ROUND_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_USER_QUERY_COUNT: usize = 1000;
/// Every coordinator has the requests of all running queries in memory. Smaller ones are bounded by their number.
const MIN_CHARGED_REQUEST_SIZE: usize = 16 << 10;
const MAX_USER_REQUEST_SIZE: usize = 64 << 20;
const MAX_TOTAL_REQUEST_SIZE: usize = 384 << 20;
/// A poll of a query with more rows takes a permit of the large pages.
const MIN_LARGE_ROW_SIZE: u64 = 1 << 20;

pub(super) fn is_waiting_request(encoded_request: &[u8]) -> bool {
    decode_request(encoded_request).is_ok_and(|request| request.wait_for_sites)
}

fn measure_rows(plan: &Plan) -> u64 {
    plan.frequency_plan.as_deref().into_iter().chain([plan]).map(Plan::estimate_row_bytes).max().unwrap_or(0)
}

/// The parts of a query are encoded in memory, and every voter stores them.
fn check_row_size(plan: &Plan) -> Result<(), QueryError> {
    let size = measure_rows(plan);
    if size <= plan.row_buffer_size {
        return Ok(());
    }
    Err(QueryError::too_large(format!(
        "with wait_for_sites, the rows of all sites can take {} bytes, and these take about {size}; query smaller regions",
        plan.row_buffer_size
    )))
}

/// The sites that the previous round of a query lacked, and that the next one does not ask.
struct BlockedSites {
    /// Those in an outage, unless the round is the probe.
    regular_round: BTreeSet<Name>,
    /// Those that would only delay the partial answer.
    final_round: BTreeSet<Name>,
}

/// How a round left a query that has not ended.
#[derive(Default)]
struct RoundEnd {
    awaited_sites: BTreeMap<Name, FailureClass>,
    has_timed_out: bool,
    /// The time that the last of those sites took to fail. A slow site that has answered does not add to it.
    failure_duration: Duration,
}

impl QueryEngine {
    /// Commits a planned query as running.
    pub(super) async fn commit_waiting_query(
        &self,
        submission: Submission,
        request: &QueryRequest,
        plan: Plan,
    ) -> Result<QueryRecord, QueryError> {
        check_row_size(&plan)?;
        let entry_texts = list_entries(request, plan.target.redacted_entries.iter().map(|&(index, _)| index));
        drop(plan);
        self.check_waiting_count(&submission.owner)?;
        self.check_request_size(&submission.owner, submission.request.len())?;
        self.0.schedule.keep_entry_texts(submission.id, entry_texts);
        let record = self.0.results.submit_query(submission, None).await?;
        self.0.schedule.report_submission(record.id);
        Ok(record)
    }

    fn check_waiting_count(&self, owner: &Name) -> Result<(), QueryError> {
        if self.0.schedule.count_submission(owner) < MAX_USER_QUERY_COUNT * 9 / 10 {
            return Ok(());
        }
        let manifest = self.0.ledger.read_manifest();
        let queries: Vec<_> =
            manifest.running_queries.values().filter(|query| query.owner == *owner).cloned().collect();
        drop(manifest);
        if queries.len() < MAX_USER_QUERY_COUNT
            || queries.iter().filter(|query| is_waiting_request(&query.request)).count() < MAX_USER_QUERY_COUNT
        {
            return Ok(());
        }
        let message =
            format!("the user has {MAX_USER_QUERY_COUNT} queries that wait for sites, which is the limit; cancel some");
        Err(QueryError::busy("too_many_waiting_queries", Duration::from_secs(60), message))
    }

    /// Refuses a further waiting query of `owner` whose encoded request has `request_size` bytes.
    pub(super) fn check_request_size(&self, owner: &Name, request_size: usize) -> Result<(), QueryError> {
        let (mut own_size, mut total_size) = (request_size, request_size);
        if own_size < MIN_CHARGED_REQUEST_SIZE {
            return Ok(());
        }
        for query in self.0.ledger.read_manifest().running_queries.values() {
            let size = if query.request.len() < MIN_CHARGED_REQUEST_SIZE { 0 } else { query.request.len() };
            total_size += size;
            own_size += if query.owner == *owner { size } else { 0 };
        }
        // A user's share shrinks with the free space, so that a few users cannot take all of it.
        let max_size = MAX_USER_REQUEST_SIZE.min((MAX_TOTAL_REQUEST_SIZE + request_size).saturating_sub(total_size));
        if own_size <= max_size {
            return Ok(());
        }
        let message = format!(
            "the user's running lists would take {own_size} bytes, and with wait_for_sites the limit is now {max_size}; \
             cancel some, or retry later"
        );
        Err(QueryError::busy("too_many_waiting_queries", Duration::from_secs(60), message))
    }

    async fn plan_waiting_query(
        &self,
        record: &QueryRecord,
        catalog: &Catalog,
        permit: &PlanningPermit,
    ) -> Result<(StoredRequest, Plan), QueryError> {
        let mut stored_request: StoredRequest = decode_versioned(&record.request)?;
        replace_entries(&mut stored_request.request, &self.0.schedule.get_entry_texts(record.id));
        self.narrow_access(&mut stored_request.principal, record.id, catalog)?;
        let plan = self.plan_request(&stored_request, catalog, Purpose::Repetition, permit).await?;
        check_row_size(&plan)?;
        Ok((stored_request, plan))
    }

    async fn load_round(&self, record: &QueryRecord) -> Result<Round, QueryError> {
        let state = RoundState { parts: self.load_parts(&record.owner, record.id).await?, ..RoundState::default() };
        let time_unix_ms = self.0.ledger.get_unix_time_ms();
        Ok(Round {
            timeout: Duration::ZERO,
            remaining_time: Duration::ZERO,
            time_unix_ms,
            is_final: false,
            blocked_sites: BTreeSet::new(),
            ends_from_stored_parts: self.0.tuning.ends_from_stored_parts,
            state: state.into(),
        })
    }

    /// Returns the running document, or `None` if the query has ended. It fails one that can no longer be planned.
    pub(super) async fn describe_waiting_query(
        &self,
        record: &QueryRecord,
        permit: &PlanningPermit,
    ) -> Result<Option<QueryDocument>, QueryError> {
        let plan = match self.plan_waiting_query(record, &self.0.ledger.get_local_catalog(), permit).await {
            Ok((_, plan)) => plan,
            Err(error) if error.is_transient() => return Err(error),
            Err(error) => return self.fail_query(record, error).await.map(|_| None),
        };
        // No round on an earlier catalog can end the query once its reader has seen this one.
        self.0.results.add_query_sites(record.id, record.sites.clone(), plan.catalog_version).await?;
        if self.0.results.find_running_query(record.id).is_none() {
            return Ok(None);
        }
        let has_large_rows = measure_rows(&plan) >= MIN_LARGE_ROW_SIZE;
        let _row_permit = if has_large_rows { self.0.large_page_permits.acquire().await.ok() } else { None };
        let (progress, round) = (Progress::new(Arc::new(plan)), self.load_round(record).await?);
        let mut merger = Merger::new(&progress.plan);
        round.restore_sites(&progress.plan, &mut merger);
        (0..progress.plan.sites.len()).for_each(|site_index| progress.update_site(&merger, site_index));
        progress.publish_snapshot(&merger);
        Ok(Some(render_running_document(record.id.to_string(), &progress).await))
    }

    /// Runs one round, with `timeout_factor` times the default timeout.
    async fn run_round(
        &self,
        record: &QueryRecord,
        timeout_factor: u32,
        blocked_sites: BlockedSites,
    ) -> Result<RoundEnd, QueryError> {
        let result =
            AssertUnwindSafe(self.run_planned_round(record, timeout_factor, blocked_sites)).catch_unwind().await;
        match result.unwrap_or_else(|_| Err(QueryError::internal("a round of the query has panicked"))) {
            Err(error) if !error.is_transient() => self.fail_query(record, error).await.map(|_| RoundEnd::default()),
            result => result,
        }
    }

    async fn run_planned_round(
        &self,
        record: &QueryRecord,
        timeout_factor: u32,
        blocked_sites: BlockedSites,
    ) -> Result<RoundEnd, QueryError> {
        let (pool, size) = (&self.0.planning_queues.background_pool, PlanSize::from_encoded_request(&record.request));
        let planning_permit = pool.acquire_permit(&record.owner, size).await?;
        let (results, catalog) = (&self.0.results, self.0.ledger.read_catalog().await?);
        results.check_not_erased(&record.sites)?;
        let (stored_request, plan) = self.plan_waiting_query(record, &catalog, &planning_permit).await?;
        let permit = self.0.admission.wait_for_admission(&record.owner, &plan, &self.0.directory).await?;
        drop(planning_permit);
        let (age, start_time) = (compute_age(&self.0.ledger, record), Instant::now());
        let remaining_time = get_waiting_timeout(&stored_request.request).saturating_sub(age);
        let timeout =
            timeout_factor * if plan.class == WorkClass::Interactive { SMALL_PLAN_TIMEOUT } else { LARGE_PLAN_TIMEOUT };
        let is_final = remaining_time.is_zero();
        let needed_time = Duration::from_secs_f64(2.0 * plan.estimate_min_duration_s(None));
        let timeout = match is_final {
            true => timeout / timeout_factor,
            false => timeout.max(needed_time).min(remaining_time.max(MIN_ROUND_TIMEOUT)),
        };
        let blocked_sites = if is_final { blocked_sites.final_round } else { blocked_sites.regular_round };
        let round = Round { timeout, remaining_time, is_final, blocked_sites, ..self.load_round(record).await? };
        // The submission has reserved no rows.
        if plan.echo.kind == QueryKind::Records
            && let Err(error) = self.0.row_budget.check_amount(&record.owner, 1)
        {
            return if is_final {
                self.fail_query(record, error).await.map(|_| RoundEnd::default())
            } else {
                Err(error)
            };
        }
        let query = self.create_running_query(record.id, stored_request, plan, age, permit);
        let round = query.round.get_or_init(|| round);
        let Some(registration) = self.register_query(&query) else { return Ok(RoundEnd::default()) };
        if query.get_sites().iter().any(|number| !record.sites.contains(number)) {
            self.add_query_sites(record.id, query.get_sites(), catalog.version).await?;
        }
        let (end, mut storage_error) = (CancellationToken::new(), None);
        let run_query = async {
            let _end_on_drop = end.drop_guard_ref();
            self.finish_query(registration, self.clone().compute_outcome(query.clone())).await
        };
        let store_parts = async {
            while storage_error.is_none() && end.run_until_cancelled(sleep(PART_STORE_INTERVAL)).await.is_some() {
                let changes = std::mem::take(&mut round.state.lock().changes);
                storage_error = self.store_parts(record, &query.get_sites(), changes).await.err();
            }
        };
        let (error, ()) = tokio::join!(biased; run_query, store_parts);
        let (state, sites) = (std::mem::take(&mut *round.state.lock()), query.get_sites());
        // The admission permit is not held during the commit.
        drop(query);
        self.0.metrics.restored_parts.inc_by(state.restored_part_count);
        state.answered_sites.iter().for_each(|site| self.0.outages.record_answer(site));
        state.awaited_sites.iter().for_each(|(site, &class)| self.0.outages.record_failure(site, class));
        let has_timed_out = start_time.elapsed() >= timeout * 9 / 10;
        let failure_duration = state.last_failure_time.map_or(Duration::ZERO, |time| time - start_time);
        // A poll can have excluded the outcome, and the next round then needs these parts.
        if results.find_running_query(record.id).is_some() {
            storage_error.map_or(Ok(()), Err)?;
            self.store_parts(record, &sites, state.changes).await?;
        }
        match error {
            Some(error) if error.code != AWAITED_SITES_CODE => Err(error),
            _ => Ok(RoundEnd { awaited_sites: state.awaited_sites, has_timed_out, failure_duration }),
        }
    }
}
