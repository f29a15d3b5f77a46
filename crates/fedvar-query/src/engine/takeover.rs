//! Moves running queries between coordinators.
//!
//! Safety does not depend on this module: two coordinators may run one query, and the first
//! committed outcome wins. It only ensures that some coordinator runs each query.

use std::collections::BTreeMap;
use std::time::Duration;

use fedvar_ledger::{ExecutorId, Ledger, QueryId};
use fedvar_protocol::method::Method;
use fedvar_results::{QueryRecord, QueryState};
use fedvar_rpc::Lane;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::QueryEngine;
use super::attempts::{AttemptHistory, CRASH_BACKOFF, MIN_DELAYED_CRASH_COUNT};
use super::waiting::is_waiting_request;
use crate::QueryError;
use crate::admission::PlanSize;
use crate::dispatch::mix_hash;
use crate::plan::Purpose;
use crate::request::{StoredRequest, decode_versioned};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// While no coordinator is lost, this keeps the scans of 100,000 waiting queries below 1% of a core.
pub(super) const SCAN_INTERVAL_PER_QUERY: Duration = Duration::from_micros(30);
/// After this time, any coordinator with disk space takes a lost query, because the assigned one may be unable to.
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// A peer that answers but is not ready, as during an election, keeps its queries for this long.
const UNREADY_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time, a query that cannot be planned, for example without its reference, fails.
const PLANNING_TIMEOUT: Duration = Duration::from_secs(60);
/// At shutdown, the time in which short queries can end here.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks a coordinator to take over queries from `executor`, which is shutting down.
#[derive(Serialize, Deserialize)]
pub(super) struct AdoptQueries {
    executor: ExecutorId,
    ids: Vec<QueryId>,
}

impl Method for AdoptQueries {
    const NAME: &'static str = "adopt_queries";
    type Response = ();
}

struct LostQuery {
    detection_time: Instant,
    takeover: Option<JoinHandle<()>>,
}

/// Returns the time since the submission of `record`.
pub(super) fn compute_age(ledger: &Ledger, record: &QueryRecord) -> Duration {
    Duration::from_millis(ledger.get_unix_time_ms().saturating_sub(record.submitted_at_unix_ms))
}

/// Spreads queries over `executors` by rendezvous hashing.
fn assign_executor(id: QueryId, executors: &[ExecutorId]) -> Option<ExecutorId> {
    executors.iter().copied().max_by_key(|&executor| mix_hash(id.to_u128() as u64, executor))
}

impl QueryEngine {
    pub(super) async fn take_over_lost_queries(&self) {
        let ledger = &self.0.ledger;
        let mut lost_queries = BTreeMap::<QueryId, LostQuery>::new();
        let (mut scanned_executors, mut next_scan_time) = (Vec::new(), Instant::now());
        loop {
            sleep(CHECK_INTERVAL).await;
            self.0.attempts.retain_histories(|id| self.0.results.find_running_query(id).is_some());
            let mut previous_queries = std::mem::take(&mut lost_queries);
            if !ledger.is_ready() {
                continue;
            }
            let (own_executor, live_executors) = (ledger.get_executor_id(), ledger.list_live_executors());
            if previous_queries.is_empty() && live_executors == scanned_executors && Instant::now() < next_scan_time {
                continue;
            }
            let (queries, candidates) =
                (self.0.results.list_running_queries(), ledger.prefer_writable_executors(&live_executors));
            next_scan_time = Instant::now() + SCAN_INTERVAL_PER_QUERY * queries.len() as u32;
            scanned_executors.clone_from(&live_executors);
            for query in queries {
                let is_own = query.executor == own_executor;
                if !is_own && live_executors.contains(&query.executor) {
                    continue;
                }
                if is_own && self.0.schedule.contains_query(query.id) {
                    continue;
                }
                let previous = previous_queries.remove(&query.id);
                let mut lost = previous.unwrap_or(LostQuery { detection_time: Instant::now(), takeover: None });
                let lost_duration = lost.detection_time.elapsed();
                let is_assigned = is_own
                    || (lost_duration >= ASSIGNMENT_TIMEOUT && candidates.contains(&own_executor))
                    || assign_executor(query.id, &candidates) == Some(own_executor);
                let is_recovering = lost_duration < UNREADY_TIMEOUT && ledger.is_reachable_peer(query.executor);
                let is_idle = lost.takeover.as_ref().is_none_or(JoinHandle::is_finished)
                    && !self.0.running_queries.lock().contains_key(&query.id);
                if is_assigned && is_idle && !is_recovering {
                    lost.takeover =
                        Some(self.spawn_takeover(query.id, query.executor, lost_duration >= PLANNING_TIMEOUT));
                }
                lost_queries.insert(query.id, lost);
            }
        }
    }

    pub(super) fn adopt_queries(&self, request: AdoptQueries) {
        for id in request.ids.into_iter().filter(|_| !self.0.draining.is_cancelled()) {
            self.spawn_takeover(id, request.executor, false);
        }
    }

    fn spawn_takeover(&self, id: QueryId, executor: ExecutorId, is_last_attempt: bool) -> JoinHandle<()> {
        let engine = self.clone();
        tokio::spawn(async move {
            if let Err(error) = engine.take_over_query(id, executor, is_last_attempt).await {
                tracing::debug!(query_id = %id, %error, "cannot take over a query yet");
            }
        })
    }

    /// Counts the executors that crashed during a takeover of query `id`, and its first executor.
    pub(super) fn count_crashes(&self, id: QueryId) -> u32 {
        let (ledger, query) = (&self.0.ledger, self.0.results.find_running_query(id));
        let has_crashed = |&&executor: &&_| executor != ledger.get_executor_id() && !ledger.is_reachable_peer(executor);
        1 + query.map_or(0, |query| query.open_attempts.iter().filter(has_crashed).count() as u32)
    }

    async fn take_over_query(
        &self,
        id: QueryId,
        executor: ExecutorId,
        is_last_attempt: bool,
    ) -> Result<(), QueryError> {
        let Some(mut history) = self.0.attempts.lock_history(id) else { return Ok(()) };
        let record = self.0.results.get_query(id).await?;
        if record.state != (QueryState::Running { executor }) {
            return Ok(());
        }
        // Its rounds are short and its parts are stored, so no number of takeovers ends it.
        if is_waiting_request(&record.request) {
            if self.0.results.claim_query(id, executor).await? {
                self.0.schedule.report_submission(id);
            }
            return Ok(());
        }
        let crash_count = self.count_crashes(id);
        if let Err(error) = history.check_limits(crash_count) {
            self.fail_query(&record, error.clone()).await?;
            tracing::error!(query_id = %id, %error, "gave up a query");
            return Ok(());
        }
        if crash_count >= MIN_DELAYED_CRASH_COUNT && crash_count > history.delayed_crash_count {
            // The next attempt counts the crashes again, because a peer can crash with the query meanwhile.
            sleep(CRASH_BACKOFF).await;
            history.delayed_crash_count = crash_count;
            return Ok(());
        }
        history.wait_before_rerun().await;
        let _turn = self.0.attempts.wait_for_turn(crash_count).await;
        if self.0.draining.is_cancelled()
            || self.0.results.find_running_query(id).is_none_or(|query| query.executor != executor)
        {
            return Ok(());
        }
        let result = self.run_attempt(&record, executor, &mut history, is_last_attempt).await;
        self.0.results.set_attempt(id, false).await?;
        result
    }

    /// Plans the query on the current catalog, and gives it its whole timeout again.
    async fn run_attempt(
        &self,
        record: &QueryRecord,
        executor: ExecutorId,
        history: &mut AttemptHistory,
        is_last_attempt: bool,
    ) -> Result<(), QueryError> {
        let (ledger, results, id) = (&self.0.ledger, &self.0.results, record.id);
        let (pool, size) = (&self.0.planning_queues.background_pool, PlanSize::from_encoded_request(&record.request));
        let permit = pool.acquire_permit(&record.owner, size).await?;
        let catalog = ledger.read_catalog().await?;
        if !history.was_planned {
            results.set_attempt(id, true).await?;
        }
        // A panic of the planner counts as a run.
        history.run_count += 1;
        let planned = async {
            let stored_request: StoredRequest = decode_versioned(&record.request)?;
            Ok::<_, QueryError>((
                self.plan_request(&stored_request, &catalog, Purpose::Repetition, &permit).await?,
                stored_request,
            ))
        }
        .await;
        (history.run_count, history.was_planned) = (history.run_count - 1, true);
        let (plan, stored_request) = match planned {
            Ok(planned) => planned,
            Err(error) if error.is_transient() && !is_last_attempt => return Err(error),
            Err(error) => return self.fail_query(record, error).await.map(drop),
        };
        let query = self.admit_query(id, stored_request, plan, compute_age(ledger, record));
        drop(permit);
        let query = query.inspect_err(|_| history.refusal_count += 1)?;
        let Some(registration) = self.register_query(&query) else { return Ok(()) };
        results.set_attempt(id, true).await?;
        self.add_query_sites(id, query.get_sites(), catalog.version).await?;
        if results.claim_query(id, executor).await? {
            tracing::info!(query_id = %id, "took over a query");
            self.0.metrics.takeovers.inc();
            history.run_count += 1;
            let error = self.finish_query(registration, self.clone().compute_outcome(query)).await;
            history.record_run_end(error, ledger.is_ready());
        }
        Ok(())
    }

    /// Ends every client's wait, lets short queries end, and offers the others to the live peers.
    pub(super) async fn hand_over_queries(&self) {
        let ledger = &self.0.ledger;
        self.0.draining.cancel();
        let drain_deadline = Instant::now() + DRAIN_TIMEOUT;
        loop {
            sleep(DRAIN_TIMEOUT / 20).await;
            if self.0.running_queries.lock().is_empty() || Instant::now() >= drain_deadline {
                break;
            }
        }
        let ids: Vec<_> = self.0.running_queries.lock().keys().copied().collect();
        self.0.stopped.cancel();
        let mut peers = ledger.list_live_executors();
        peers.retain(|&peer| peer != ledger.get_executor_id());
        // A query that no peer adopts is taken over once this node stops answering pings.
        let offer_queries = self.offer_queries(&ids, &peers);
        let attempted_ids = self.0.attempts.list_query_ids().into_iter();
        let close_attempts = futures::future::join_all(attempted_ids.map(|id| self.0.results.set_attempt(id, false)));
        let _ = tokio::join!(biased; offer_queries, timeout(HANDOVER_TIMEOUT, close_attempts));
    }

    pub(super) async fn offer_queries(&self, ids: &[QueryId], peers: &[ExecutorId]) {
        let (ledger, executor) = (&self.0.ledger, self.0.ledger.get_executor_id());
        let peers = &ledger.prefer_writable_executors(peers);
        let offers = peers.iter().map(|&peer| {
            let ids: Vec<_> = ids.iter().copied().filter(|&id| assign_executor(id, peers) == Some(peer)).collect();
            async move {
                let address = ledger.find_live_executor(peer).filter(|_| !ids.is_empty())?;
                self.0.transport.get_channel(&address, Lane::Control).call(&AdoptQueries { executor, ids }).await.ok()
            }
        });
        let _ = timeout(HANDOVER_TIMEOUT, futures::future::join_all(offers)).await;
    }
}
