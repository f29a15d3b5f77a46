//! Decides when each waiting query of this executor runs its next round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fedvar_ledger::QueryId;
use fedvar_ledger::manifest::RunningQuery;
use fedvar_protocol::Name;
use fedvar_results::QueryRecord;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::{BlockedSites, QueryEngine, RoundEnd};
use crate::admission::PlanSize;
use crate::budget::BUDGET_EXCEEDED_CODE;
use crate::engine::takeover::{SCAN_INTERVAL_PER_QUERY, compute_age};
use crate::request::get_waiting_timeout;
use crate::{FailureClass, QueryError, SiteOutages, decode_request};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const ORPHAN_SEARCH_INTERVAL: Duration = Duration::from_secs(300);
const MAX_CONCURRENT_ROUND_COUNT: usize = 256;
/// The rounds of one user, so that slow ones leave room for those of others.
const MAX_USER_ROUND_COUNT: usize = 32;
/// The rounds of long lists, which wait for memory, leave room for those of small queries.
const MAX_LARGE_ROUND_COUNT: usize = 16;
/// A query whose commit has failed leaves its entry texts for this long.
const MAX_COMMIT_DURATION: Duration = Duration::from_secs(60);
const MAX_TIMEOUT_FACTOR: u32 = 64;
/// The interval between the rounds of a query that meets an unusable file or a used budget doubles up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 4;

/// What other tasks share with the scheduler.
#[derive(Default)]
pub(crate) struct Schedule {
    submitted_ids: Mutex<Vec<QueryId>>,
    submission: Notify,
    scheduled_ids: Mutex<BTreeSet<QueryId>>,
    /// An estimate of each user's running queries in the cluster.
    owner_counts: Mutex<BTreeMap<Name, usize>>,
    /// For the queries that were submitted here: that time, and the entries whose text the ledger must not have.
    entry_texts: Mutex<BTreeMap<QueryId, (Instant, EntryTexts)>>,
}

/// Each with its index in the list.
type EntryTexts = Vec<(usize, String)>;

impl Schedule {
    pub fn contains_query(&self, id: QueryId) -> bool {
        self.scheduled_ids.lock().contains(&id)
    }

    /// Call it once this node is the executor of query `id`.
    pub fn report_submission(&self, id: QueryId) {
        self.submitted_ids.lock().push(id);
        self.submission.notify_one();
    }

    pub(super) fn keep_entry_texts(&self, id: QueryId, texts: EntryTexts) {
        self.entry_texts.lock().extend((!texts.is_empty()).then(|| (id, (Instant::now(), texts))));
    }

    pub(super) fn get_entry_texts(&self, id: QueryId) -> EntryTexts {
        self.entry_texts.lock().get(&id).map(|(_, texts)| texts.clone()).unwrap_or_default()
    }

    /// Returns about how many running queries `owner` had before.
    pub(super) fn count_submission(&self, owner: &Name) -> usize {
        let mut counts = self.owner_counts.lock();
        let count = counts.entry(owner.clone()).or_default();
        std::mem::replace(count, *count + 1)
    }
}

/// A query is due at a time, either regardless of sites or once a site can be asked.
type Queue = BTreeSet<(Instant, QueryId)>;

struct Entry {
    owner: Name,
    deadline: Instant,
    is_large: bool,
    timeout_factor: u32,
    /// The previous round has used its whole timeout.
    has_timed_out: bool,
    backoff_exponent: u32,
    /// Its time in the queues of `awaited_sites`, or else in the general one. It is `None` during a round.
    due_time: Option<Instant>,
    awaited_sites: Box<[Name]>,
}

impl Entry {
    /// Returns its time in the general queue, where a query that waits for sites is due at its deadline.
    fn get_latest_time(&self, due_time: Instant) -> Instant {
        if self.awaited_sites.is_empty() { due_time } else { self.deadline }
    }

    fn list_blocked_sites(&self, outages: &SiteOutages) -> BlockedSites {
        let slow_sites = self.awaited_sites.iter().filter(|site| self.has_timed_out || outages.has_outage(site));
        BlockedSites {
            final_round: slow_sites.cloned().collect(),
            regular_round: outages.list_blocked_sites(&self.awaited_sites),
        }
    }
}

#[derive(Default)]
struct Queues {
    entries: BTreeMap<QueryId, Entry>,
    general: Queue,
    by_site: BTreeMap<Name, Queue>,
    round_counts: BTreeMap<Name, usize>,
    large_round_count: usize,
    min_round_interval: Duration,
}

impl Queues {
    fn enqueue_query(&mut self, id: QueryId, due_time: Instant) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.due_time = Some(due_time);
        self.general.insert((entry.get_latest_time(due_time), id));
        entry
            .awaited_sites
            .iter()
            .for_each(|site| _ = self.by_site.entry(site.clone()).or_default().insert((due_time, id)));
    }

    fn dequeue_query(&mut self, id: QueryId) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let Some(due_time) = entry.due_time.take() else { return };
        self.general.remove(&(entry.get_latest_time(due_time), id));
        for site in &entry.awaited_sites {
            let queue = self.by_site.get_mut(site).expect("the query is in the queue of each awaited site");
            queue.remove(&(due_time, id));
            if queue.is_empty() {
                self.by_site.remove(site);
            }
        }
    }

    fn add_query(&mut self, query: &RunningQuery, age: Duration) {
        let Some(request) = decode_request(&query.request).ok().filter(|request| request.wait_for_sites) else {
            return;
        };
        let deadline = Instant::now() + get_waiting_timeout(&request).saturating_sub(age);
        let entry = Entry {
            owner: query.owner.clone(),
            deadline,
            is_large: PlanSize::from_encoded_request(&query.request).is_large(),
            timeout_factor: 1,
            has_timed_out: false,
            backoff_exponent: 0,
            due_time: None,
            awaited_sites: Box::default(),
        };
        self.entries.insert(query.id, entry);
        self.enqueue_query(query.id, Instant::now());
    }

    /// Returns the query that has been due for the longest, among those of users with a free round.
    fn find_due_query(&self, outages: &SiteOutages) -> Option<QueryId> {
        let now = Instant::now();
        let has_free_round = |id| {
            let Entry { owner, is_large, .. } = &self.entries[id];
            self.round_counts.get(owner).is_none_or(|&count| count < MAX_USER_ROUND_COUNT)
                && (!is_large || self.large_round_count < MAX_LARGE_ROUND_COUNT)
        };
        let site_queues = self.by_site.iter().filter(|(site, _)| outages.can_ask(site)).map(|(_, queue)| queue);
        let queues = site_queues.chain([&self.general]);
        let candidates = queues
            .filter_map(|queue| queue.iter().take_while(|(time, _)| *time <= now).find(|(_, id)| has_free_round(id)));
        candidates.min().map(|(_, id)| *id)
    }

    fn finish_round(&mut self, id: QueryId, owner: &Name, result: Result<RoundEnd, QueryError>) {
        let round_count = self.round_counts.get_mut(owner).expect("the round was counted");
        *round_count -= 1;
        if *round_count == 0 {
            self.round_counts.remove(owner);
        }
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let is_over_budget = result.as_ref().is_err_and(|error| error.code == BUDGET_EXCEEDED_CODE);
        let end = result
            .inspect_err(|error| tracing::debug!(query_id = %id, %error, "a round will be repeated"))
            .unwrap_or_default();
        // A site that fails late, as at a corrupt block, is busy with this query for at most half of the time.
        let delay = (self.min_round_interval * (1 << entry.backoff_exponent)).max(end.failure_duration);
        let has_unusable_data = end.awaited_sites.values().any(|&class| class == FailureClass::UnusableData);
        entry.backoff_exponent =
            if has_unusable_data || is_over_budget { MAX_BACKOFF_EXPONENT.min(entry.backoff_exponent + 1) } else { 0 };
        entry.has_timed_out = end.has_timed_out;
        entry.timeout_factor = (entry.timeout_factor << u32::from(end.has_timed_out)).min(MAX_TIMEOUT_FACTOR);
        entry.awaited_sites = end.awaited_sites.into_keys().collect();
        self.dequeue_query(id);
        self.enqueue_query(id, Instant::now() + delay);
    }
}

impl QueryEngine {
    fn schedule_query(&self, queues: &mut Queues, query: &RunningQuery) {
        if !queues.entries.contains_key(&query.id) && query.executor == self.0.ledger.get_executor_id() {
            queues.add_query(query, compute_age(&self.0.ledger, &QueryRecord::from(query)));
            self.0.schedule.scheduled_ids.lock().extend(queues.entries.contains_key(&query.id).then_some(query.id));
        }
    }

    /// Makes `queues` hold this executor's waiting queries, and returns those that have ended.
    fn sync_queues(&self, queues: &mut Queues) -> Vec<(Name, QueryId)> {
        let (running_queries, mut owner_counts) =
            (self.0.results.list_running_queries(), BTreeMap::<Name, usize>::new());
        for query in &running_queries {
            *owner_counts.entry(query.owner.clone()).or_default() += 1;
            if !self.0.running_queries.lock().contains_key(&query.id) {
                self.schedule_query(queues, query);
            }
        }
        *self.0.schedule.owner_counts.lock() = owner_counts;
        let find_executor = |id: &QueryId| {
            running_queries.binary_search_by_key(id, |query| query.id).ok().map(|index| running_queries[index].executor)
        };
        let own_executor = Some(self.0.ledger.get_executor_id());
        let is_needed =
            |id: &QueryId, time: Instant| find_executor(id).is_some() || time.elapsed() < MAX_COMMIT_DURATION;
        self.0.schedule.entry_texts.lock().retain(|id, (time, _)| is_needed(id, *time));
        let departed_ids: Vec<_> =
            queues.entries.keys().filter(|id| find_executor(id) != own_executor).copied().collect();
        let remove_query = |id| {
            queues.dequeue_query(id);
            self.0.schedule.scheduled_ids.lock().remove(&id);
            let entry = queues.entries.remove(&id)?;
            find_executor(&id).is_none().then_some((entry.owner, id))
        };
        departed_ids.into_iter().filter_map(remove_query).collect()
    }

    /// Never returns.
    pub(in crate::engine) async fn run_waiting_queries(&self) {
        let min_round_interval = Duration::from_millis(self.0.tuning.min_round_interval_ms);
        let mut queues = Queues { min_round_interval, ..Queues::default() };
        let (mut rounds, mut removals) = (JoinSet::new(), JoinSet::new());
        let (mut sync_time, mut search_time) = (Instant::now(), Instant::now());
        loop {
            tokio::select! {
                biased;
                Some(result) = rounds.join_next() => {
                    let (id, owner, is_large, result) = result.expect("a round catches its panics");
                    queues.large_round_count -= usize::from(is_large);
                    queues.finish_round(id, &owner, result);
                }
                Some(_) = removals.join_next() => {}
                _ = timeout(CHECK_INTERVAL, self.0.schedule.submission.notified()) => {}
            }
            if !self.0.ledger.is_ready() {
                continue;
            }
            let submitted_ids = std::mem::take(&mut *self.0.schedule.submitted_ids.lock());
            for query in submitted_ids.into_iter().filter_map(|id| self.0.results.find_running_query(id)) {
                self.schedule_query(&mut queues, &query);
            }
            if Instant::now() >= sync_time {
                let query_count = self.0.ledger.read_manifest().running_queries.len() as u32;
                sync_time = Instant::now() + SYNC_INTERVAL.max(SCAN_INTERVAL_PER_QUERY * query_count);
                let (engine, ended_queries) = (self.clone(), self.sync_queues(&mut queues));
                if !ended_queries.is_empty() {
                    removals.spawn(async move { engine.remove_parts(ended_queries).await });
                }
            }
            if Instant::now() >= search_time && self.0.ledger.watch_leadership().borrow().is_some() {
                search_time = Instant::now() + ORPHAN_SEARCH_INTERVAL;
                let engine = self.clone();
                removals.spawn(async move { engine.remove_orphaned_parts().await });
            }
            while rounds.len() < MAX_CONCURRENT_ROUND_COUNT
                && let Some(id) = queues.find_due_query(&self.0.outages)
            {
                queues.dequeue_query(id);
                // The next sync removes a query that has ended.
                let Some(query) = self.0.results.find_running_query(id) else { continue };
                let (engine, record, entry) = (self.clone(), QueryRecord::from(&*query), &queues.entries[&id]);
                let (timeout_factor, blocked_sites) = (entry.timeout_factor, entry.list_blocked_sites(&self.0.outages));
                let is_large = entry.is_large;
                queues.large_round_count += usize::from(is_large);
                *queues.round_counts.entry(record.owner.clone()).or_default() += 1;
                rounds.spawn(async move {
                    let result = engine.run_round(&record, timeout_factor, blocked_sites).await;
                    (id, record.owner, is_large, result)
                });
            }
        }
    }
}
