//! Bounds the queries that a coordinator runs at one time, and shares the bound among users.
//!
//! A user can hold as much of a class's limit as remains free. One user alone gets half of it, `n`
//! flooding users get `1 / (n + 1)` each, and a user with few queries is admitted meanwhile.

use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::Name;
use fedvar_protocol::task::WorkClass;
use fedvar_protocol::tuning::QueryTuning;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::QueryError;
use crate::dispatch::ReaderDirectory;
use crate::plan::Plan;

/// The memory that one unit stands for.
const UNIT_SIZE: u64 = 64 << 10;
/// By [`WorkClass`], the units at most (1 GiB in total) and the least units of one query.
const CLASS_UNITS: [(u64, u64); 3] = [(8192, 1), (4096, 8), (4096, 8)];
/// The row buffers of all batch and scan queries. A query waits for its buffer after admission.
const ROW_BUFFER_UNITS: u32 = 8192;

/// An interactive query is late if half of its datasets have not ended after this time. A slow or
/// hung site does not make queries late, whereas a queue at the workers does.
pub(crate) const LATENESS_THRESHOLD: Duration = Duration::from_secs(2);
const ADAPTATION_INTERVAL: Duration = Duration::from_millis(250);
const MIN_CLASS_LIMIT: u64 = 128;
/// While a site is congested, the uncached queries for each of its permits. With fewer, a site that
/// is merely slow would cause busy responses at normal load.
const UNCACHED_QUERIES_PER_PERMIT: u64 = 2;
const MIN_USER_LIMIT: u64 = 32;
/// The latency of a user with more queries than this is due to that user's own queue.
const MAX_LIGHT_QUERY_COUNT: u64 = 16;

/// The units in use, and a limit that follows the lateness of queries.
struct Usage {
    unit_count: u64,
    limit: u64,
    interval_start: Instant,
    /// The queries of the current interval that were on time, and that were late.
    sample_counts: [u32; 2],
}

impl Usage {
    fn new(limit: u64) -> Self {
        Self { unit_count: 0, limit, interval_start: Instant::now(), sample_counts: [0; 2] }
    }

    /// Lowers the limit to below the usage after an interval in which over a quarter of the queries
    /// were late, and otherwise raises it by a fifth for each interval that has passed.
    fn adapt_limit(&mut self, min_limit: u64, max_limit: u64) {
        let interval_count = self.interval_start.elapsed().div_duration_f64(ADAPTATION_INTERVAL);
        if interval_count < 1.0 {
            return;
        }
        let [timely_count, late_count] = std::mem::take(&mut self.sample_counts);
        self.interval_start = Instant::now();
        let is_limiting = 2 * self.unit_count >= self.limit;
        if 3 * late_count > timely_count && self.unit_count > min_limit {
            self.limit = (self.limit.min(self.unit_count) * 9 / 10).max(min_limit);
        } else if 3 * late_count <= timely_count && (timely_count > 0 || !is_limiting) {
            self.limit = ((self.limit as f64 * 1.2f64.powf(interval_count)) as u64).min(max_limit);
        }
    }
}

struct UserUsage {
    usage: Usage,
    query_count: u64,
    uncached_query_count: u64,
    /// Half of the row buffers, so that one user's queries cannot occupy the whole queue.
    row_buffers: Arc<Semaphore>,
}

struct ClassUsage {
    usage: Usage,
    /// The interactive queries that are expected to read from the sites.
    uncached_query_count: u64,
    users: foldhash::HashMap<Name, UserUsage>,
}

pub(crate) struct Admission {
    classes: [Mutex<ClassUsage>; 3],
    row_buffers: Arc<Semaphore>,
    has_fair_shares: bool,
    is_adaptive: bool,
}

/// Returns its units on drop.
pub(crate) struct AdmissionPermit {
    admission: Arc<Admission>,
    class: WorkClass,
    user: Name,
    unit_count: u64,
    is_light: bool,
    is_uncached: bool,
    user_row_buffers: Arc<Semaphore>,
}

impl Admission {
    pub fn new(tuning: &QueryTuning) -> Arc<Self> {
        Arc::new(Self {
            classes: CLASS_UNITS.map(|(limit, _)| {
                Mutex::new(ClassUsage { usage: Usage::new(limit), uncached_query_count: 0, users: Default::default() })
            }),
            row_buffers: Arc::new(Semaphore::new(ROW_BUFFER_UNITS as usize)),
            has_fair_shares: tuning.fair_admission,
            is_adaptive: tuning.adaptive_admission,
        })
    }

    pub fn admit_query(
        self: &Arc<Self>,
        user: &Name,
        plan: &Plan,
        directory: &ReaderDirectory,
    ) -> Result<AdmissionPermit, QueryError> {
        let (class, (max_limit, min_unit_count)) = (plan.class, CLASS_UNITS[plan.class as usize]);
        let row_size = if class == WorkClass::Interactive { plan.estimate_row_buffer_size() } else { 0 };
        let unit_count =
            (plan.estimate_task_memory() + row_size).div_ceil(UNIT_SIZE).clamp(min_unit_count, max_limit / 2);
        let is_uncached =
            self.is_adaptive && class == WorkClass::Interactive && !directory.cached_windows.is_cached(plan);
        let congested_site = is_uncached.then(|| directory.find_congested_site(plan)).flatten();
        let ClassUsage { usage, uncached_query_count, users } = &mut *self.classes[class as usize].lock();
        usage.adapt_limit(MIN_CLASS_LIMIT, max_limit);
        let free_count = usage.limit.saturating_sub(usage.unit_count);
        let mut own_usage = users.get_mut(user).filter(|_| self.has_fair_shares).map(|user| &mut user.usage);
        own_usage.iter_mut().for_each(|own| own.adapt_limit(MIN_USER_LIMIT, max_limit));
        let refuse = |message: String| Err(QueryError::busy("busy", Duration::from_secs(1), message));
        let exceeds_share = own_usage.is_some_and(|own| own.unit_count + unit_count > free_count.min(own.limit));
        if exceeds_share {
            return refuse(format!(
                "user {user} runs {} {class:?} queries at this coordinator, which is the user's share; retry later",
                users[user].query_count
            ));
        }
        if free_count == 0 || usage.unit_count + unit_count > max_limit {
            return refuse(format!("this coordinator runs its maximum of {class:?} queries; retry later"));
        }
        if let Some(site) = congested_site {
            let limit = MIN_CLASS_LIMIT.max(UNCACHED_QUERIES_PER_PERMIT * u64::from(site.max_concurrent_reads));
            let own_count = users.get(user).filter(|_| self.has_fair_shares).map_or(0, |own| own.uncached_query_count);
            if *uncached_query_count + own_count >= limit {
                return refuse(format!(
                    "site {} has a long queue of reads; retry later, or leave it out with the field sites",
                    site.id
                ));
            }
        }
        let own = users.entry(user.clone()).or_insert_with(|| UserUsage {
            usage: Usage::new(max_limit),
            query_count: 0,
            uncached_query_count: 0,
            row_buffers: Arc::new(Semaphore::new(ROW_BUFFER_UNITS as usize / 2)),
        });
        usage.unit_count += unit_count;
        own.usage.unit_count += unit_count;
        own.query_count += 1;
        own.uncached_query_count += u64::from(is_uncached);
        *uncached_query_count += u64::from(is_uncached);
        let (is_light, user_row_buffers) = (own.query_count <= MAX_LIGHT_QUERY_COUNT, own.row_buffers.clone());
        Ok(AdmissionPermit {
            admission: self.clone(),
            class,
            user: user.clone(),
            unit_count,
            is_light,
            is_uncached,
            user_row_buffers,
        })
    }
}

impl AdmissionPermit {
    /// Waits for the memory in which a batch or scan query buffers its rows.
    pub async fn reserve_row_buffer(&self, plan: &Plan) -> Option<[OwnedSemaphorePermit; 2]> {
        let unit_count =
            plan.estimate_row_buffer_size().div_ceil(UNIT_SIZE).min(u64::from(ROW_BUFFER_UNITS / 2)) as u32;
        if self.class == WorkClass::Interactive || unit_count == 0 {
            return None;
        }
        let user_permit = self.user_row_buffers.clone().acquire_many_owned(unit_count).await.ok()?;
        Some([user_permit, self.admission.row_buffers.clone().acquire_many_owned(unit_count).await.ok()?])
    }

    /// Call it once, when half of the query's datasets have ended or the query becomes late.
    pub fn record_lateness(&self, is_late: bool) {
        if self.class == WorkClass::Interactive && self.admission.is_adaptive {
            let ClassUsage { usage, users, .. } = &mut *self.admission.classes[self.class as usize].lock();
            let own_usage = users.get_mut(&self.user).filter(|_| !self.is_light).map(|user| &mut user.usage);
            own_usage.unwrap_or(usage).sample_counts[usize::from(is_late)] += 1;
        }
    }
}

impl Drop for AdmissionPermit {
    fn drop(&mut self) {
        let ClassUsage { usage, uncached_query_count, users } =
            &mut *self.admission.classes[self.class as usize].lock();
        usage.unit_count -= self.unit_count;
        *uncached_query_count -= u64::from(self.is_uncached);
        let Some(own) = users.get_mut(&self.user) else { return };
        own.usage.unit_count -= self.unit_count;
        own.query_count -= 1;
        own.uncached_query_count -= u64::from(self.is_uncached);
        if own.query_count == 0 {
            users.remove(&self.user);
        }
    }
}
