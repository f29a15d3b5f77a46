//! Bounds the queries that a coordinator runs at one time, and shares the bound among users.
//!
//! A query takes a slot of the CPU's window before it is planned, memory with its plan, and room at each saturated site
//! and a slot of the read window before its first task. Every coordinator observes the same queues, so a user who floods several of them is limited at each.

mod delay;
mod load;
mod pacing;
mod planning;
mod retry;
mod rounds;
mod scans;
mod window;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fedvar_protocol::Name;
use fedvar_protocol::task::WorkClass;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::{Mutex as AsyncMutex, OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::Instant;

use self::delay::StandingDelay;
use self::load::{ReadLoad, ReadRequest};
use self::pacing::{Pacer, Ticket, estimate_cost};
pub(crate) use self::planning::{PlanSize, PlanningPermit, PlanningQueues};
use self::scans::{ScanPacer, estimate_scan_cost};
pub(crate) use self::window::Slot;
use self::window::{Delays, SlotRequest, Window};
use crate::QueryError;
use crate::dispatch::{MAX_SLOW_SITE_READ_DELAY, OpenTasks, ReaderDirectory};
use crate::plan::Plan;

/// The memory that one unit stands for.
const UNIT_SIZE: u64 = 64 << 10;
/// By [`WorkClass`], the units at most (1 GiB in total) and the least units of one query.
const CLASS_UNITS: [(u64, u64); 3] = [(8192, 1), (4096, 8), (4096, 8)];
/// The row buffers of all queries. One that gets none keeps its rows on disk.
const ROW_BUFFER_UNITS: usize = 8192;
/// The groups and the rows of entries of all queries, whose size no plan can predict.
const RESULT_UNITS: usize = 10_240;
/// One user's part of [`RESULT_UNITS`]. It fits one query of the largest size.
const USER_RESULT_UNITS: usize = 8192;
/// The merged groups of all queries. A query waits for them after its last output.
const MERGE_UNITS: u32 = 2048;
/// Each query has these without a reservation.
const FREE_RESULT_UNITS: u64 = 16;

/// A paced query is late at the latest if half of its datasets have not ended after this time.
pub(crate) const LATENESS_THRESHOLD: Duration = Duration::from_secs(2);

/// The further queries of a user yield to those of other users.
const MAX_LIGHT_QUERY_COUNT: u64 = 16;
/// The wait for a thread to which the CPU's window converges in an overload.
const TARGET_THREAD_DELAY: Duration = Duration::from_millis(8);
/// The same for the read window and [`ReaderDirectory::get_read_delay`].
const TARGET_READ_DELAY: Duration = Duration::from_millis(200);
/// A light user's wait for the CPU's window that begins an overload.
const MAX_CPU_WAIT: Duration = Duration::from_secs(1);
/// The same for the read window, in which empty caches can fill.
const MAX_READ_WAIT: Duration = Duration::from_secs(2);
/// Scans yield above this many times [`TARGET_THREAD_DELAY`].
const SCAN_THREAD_DELAY_RATIO: f64 = 2.0;
/// A query that is expected to be cached starts until the read window holds this many times its size. It needs a
/// limit, because the expectation is often wrong in a cold start.
const CACHED_SIZE_FACTOR: u64 = 2;
/// A query counts once in the read window for each this many tasks. With thousands of datasets, an initial window of
/// whole queries would be more work than their timeout allows.
const TASKS_PER_WEIGHT: u64 = 64;
const MAX_WEIGHT: u64 = 32;
/// Before its commit, a query waits about this often for a thread.
const QUEUES_PER_QUERY: u32 = 3;
/// A query that waits for a saturated site checks it after a quarter of its wait so far, so the latest tends to be first.
const MIN_SITE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_SITE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_ADMISSION_WAIT: Duration = Duration::from_secs(60);
const ADMISSION_RETRY_INTERVAL: Duration = Duration::from_millis(100);

struct UserUsage {
    /// By [`WorkClass`].
    unit_counts: [u64; 3],
    /// The interactive queries that are expected to read from the sites.
    uncached_count: u64,
    /// Half of the row buffers.
    row_buffers: Arc<Semaphore>,
    result_memory: Arc<Semaphore>,
    scan_turn: Arc<AsyncMutex<()>>,
}

impl UserUsage {
    fn new() -> Self {
        Self {
            unit_counts: [0; 3],
            uncached_count: 0,
            row_buffers: Arc::new(Semaphore::new(ROW_BUFFER_UNITS / 2)),
            result_memory: Arc::new(Semaphore::new(USER_RESULT_UNITS)),
            scan_turn: Arc::default(),
        }
    }
}

struct Usage {
    /// By [`WorkClass`].
    unit_counts: [u64; 3],
    reads: ReadLoad,
    users: foldhash::HashMap<Name, UserUsage>,
}

impl Usage {
    /// With the fraction `f` of a class free, a user can hold `2 * f * f` of it. One user alone gets
    /// half, and five flooding users leave a quarter to the others.
    fn check_memory(&self, user: &Name, class: WorkClass, unit_count: u64) -> Result<(), String> {
        let max_count = CLASS_UNITS[class as usize].0;
        let free_count = max_count - self.unit_counts[class as usize];
        let own_count = self.users.get(user).map_or(0, |own| own.unit_counts[class as usize]);
        if own_count > 0 && own_count + unit_count > 2 * free_count * free_count / max_count {
            return Err(format!(
                "user {user} runs the user's share of {class:?} queries at this coordinator; retry later"
            ));
        }
        if unit_count > free_count {
            return Err(format!("this coordinator runs its maximum of {class:?} queries; retry later"));
        }
        Ok(())
    }
}

pub(crate) struct Admission {
    usage: Mutex<Usage>,
    cpu_window: Arc<Window>,
    /// Holds only the interactive queries that send tasks, so that it refuses none that a probe or a hot block answers.
    read_window: Arc<Window>,
    commit_delay: Mutex<StandingDelay>,
    pacer: Arc<Pacer>,
    scan_pacer: ScanPacer,
    row_buffers: Arc<Semaphore>,
    result_memory: Semaphore,
    merge_memory: Semaphore,
    delay_gauge: Gauge<f64, AtomicU64>,
    read_delay_gauge: Gauge<f64, AtomicU64>,
}

/// Returns its units on drop.
pub(crate) struct AdmissionPermit {
    admission: Arc<Admission>,
    class: WorkClass,
    /// The class of the query's tasks at the workers. A heavy user's reads yield to those of light users.
    pub task_class: WorkClass,
    user: Name,
    unit_count: u64,
    /// Set once the query counts among those that read from the sites.
    is_reading: AtomicBool,
    is_uncached: bool,
    /// Locked while the query waits for it.
    read_slot: AsyncMutex<Option<Slot>>,
    /// Its tasks at saturated sites, from its admission until the dispatcher counts them.
    reserved_tasks: Mutex<Vec<OpenTasks>>,
    /// The time that the service's own load has added to its timeout.
    timeout_extension: Mutex<Duration>,
    user_row_buffers: Arc<Semaphore>,
    user_result_memory: Arc<Semaphore>,
    is_paced: bool,
    ticket: Mutex<Option<Ticket>>,
    turn_time: OnceLock<Instant>,
    /// The cost of a paced scan, and its user's turn.
    scan_turn: Option<(u64, Arc<AsyncMutex<()>>)>,
}

/// One execution's part of [`RESULT_UNITS`], which it returns on drop.
pub(crate) struct ResultMemory<'a> {
    /// The user's and the coordinator's.
    semaphores: [&'a Semaphore; 2],
    merge_memory: &'a Semaphore,
    unit_count: u32,
}

fn count_reserved_units(size: u64) -> u32 {
    size.div_ceil(UNIT_SIZE).saturating_sub(FREE_RESULT_UNITS) as u32
}

impl<'a> ResultMemory<'a> {
    /// It does not wait, because two queries that each hold a part would deadlock.
    pub fn grow_to(&mut self, size: u64) -> Result<(), QueryError> {
        let added_count = count_reserved_units(size).saturating_sub(self.unit_count);
        if added_count > 0 {
            let [Ok(user_permit), Ok(permit)] =
                self.semaphores.map(|semaphore| semaphore.try_acquire_many(added_count))
            else {
                return Err(create_busy_error("this coordinator merges too many large results; retry later".into()));
            };
            user_permit.forget();
            permit.forget();
            self.unit_count += added_count;
        }
        Ok(())
    }

    pub fn shrink_to(&mut self, size: u64) {
        let removed_count = self.unit_count.saturating_sub(count_reserved_units(size));
        self.semaphores.iter().for_each(|semaphore| semaphore.add_permits(removed_count as usize));
        self.unit_count -= removed_count;
    }

    /// It can wait, because a merge needs no site and no further memory.
    pub async fn reserve_merge(&self, size: u64) -> Option<SemaphorePermit<'a>> {
        match count_reserved_units(size).min(MERGE_UNITS) {
            0 => None,
            unit_count => self.merge_memory.acquire_many(unit_count).await.ok(),
        }
    }
}

impl Drop for ResultMemory<'_> {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

fn create_busy_error(message: String) -> QueryError {
    QueryError::busy("busy", Duration::from_secs(1), message)
}

impl Admission {
    pub fn new(core_count: usize, registry: &mut Registry) -> Arc<Self> {
        let (delay_gauge, window_gauge) = (Gauge::default(), Gauge::<i64>::default());
        let help = "Time that the queues for threads, links and disks added to a query, at the last submission";
        registry.register("query_queue_delay_seconds", help, delay_gauge.clone());
        registry.register("query_window_size", "Queries that can start without a wait", window_gauge.clone());
        let (read_delay_gauge, read_window_gauge) = (Gauge::default(), Gauge::<i64>::default());
        let help = "Time that queues added to the reads of the median site, at the last query that read";
        registry.register("query_read_delay_seconds", help, read_delay_gauge.clone());
        let help = "Queries that can read from the sites without a wait";
        registry.register("query_read_window_size", help, read_window_gauge.clone());
        Arc::new(Self {
            usage: Mutex::new(Usage { unit_counts: [0; 3], reads: ReadLoad::new(), users: Default::default() }),
            cpu_window: Window::new(core_count, MAX_CPU_WAIT, window_gauge),
            read_window: Window::new(core_count, MAX_READ_WAIT, read_window_gauge),
            commit_delay: Mutex::new(StandingDelay::new()),
            pacer: Pacer::new(),
            scan_pacer: ScanPacer::new(),
            delay_gauge,
            read_delay_gauge,
            row_buffers: Arc::new(Semaphore::new(ROW_BUFFER_UNITS)),
            result_memory: Semaphore::new(RESULT_UNITS),
            merge_memory: Semaphore::new(MERGE_UNITS as usize),
        })
    }

    fn measure_delays(&self, directory: &ReaderDirectory) -> Delays {
        let thread = directory.get_queue_delay();
        let total = self.commit_delay.lock().get_delay() + QUEUES_PER_QUERY * thread + directory.get_link_delay();
        self.delay_gauge.set(total.as_secs_f64());
        Delays { target_ratio: thread.div_duration_f64(TARGET_THREAD_DELAY), total, is_own_load: false }
    }

    fn measure_read_delays(&self, directory: &ReaderDirectory) -> Delays {
        let (read, thread) = (directory.get_read_delay(), directory.get_queue_delay());
        self.read_delay_gauge.set(read.as_secs_f64());
        // A wait for threads shows before the first slow read has ended, so it stops the growth.
        let thread_ratio = thread.div_duration_f64(TARGET_THREAD_DELAY).min(1.0);
        Delays {
            target_ratio: read.div_duration_f64(TARGET_READ_DELAY).max(thread_ratio),
            total: read.max(QUEUES_PER_QUERY * thread),
            is_own_load: read > MAX_SLOW_SITE_READ_DELAY,
        }
    }

    /// Returns whether interactive queries wait for threads, reads or a site, so that further scans would delay them.
    fn is_overloaded(&self, directory: &ReaderDirectory) -> bool {
        self.measure_delays(directory).target_ratio > SCAN_THREAD_DELAY_RATIO
            || directory.get_read_delay() > TARGET_READ_DELAY / 2
            || directory.has_long_backlog()
    }

    /// Delays or refuses a query of `user` before it has cost anything.
    pub async fn acquire_slot(&self, user: &Name, directory: &ReaderDirectory) -> Result<Slot, QueryError> {
        let delays = self.measure_delays(directory);
        self.pacer.check_user(user, delays.total).map_err(create_busy_error)?;
        self.cpu_window.acquire_slot(user, delays, SlotRequest { weight: 1, size_factor: 1 }).await
    }

    pub fn was_overloaded(&self) -> bool {
        self.cpu_window.was_overloaded()
    }

    /// Returns the error with which [`Self::acquire_slot`] would refuse a query of `user` without a wait.
    pub fn find_refusal(&self, user: &Name, directory: &ReaderDirectory) -> Option<QueryError> {
        self.cpu_window.find_refusal(user, self.measure_delays(directory))
    }

    /// Never returns.
    pub async fn serve_waiters(&self, directory: &ReaderDirectory) {
        tokio::join!(
            self.cpu_window.serve_waiters(|| self.measure_delays(directory)),
            self.read_window.serve_waiters(|| self.measure_read_delays(directory))
        );
    }

    /// A `commit` passes the threads, links and disks of a majority, so its duration shows a queue at any of them.
    pub async fn observe_commit<T, E>(&self, commit: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let start_time = Instant::now();
        commit.await.inspect(|_| self.commit_delay.lock().record_latency(start_time.elapsed()))
    }

    /// As [`Self::admit_query`], for work without a client that could try again.
    pub async fn wait_for_admission(
        self: &Arc<Self>,
        user: &Name,
        plan: &Plan,
        directory: &ReaderDirectory,
    ) -> Result<AdmissionPermit, QueryError> {
        let deadline = Instant::now() + MAX_ADMISSION_WAIT;
        loop {
            match self.admit_query(user, plan, directory) {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(ADMISSION_RETRY_INTERVAL).await,
                result => return result,
            }
        }
    }

    pub fn admit_query(
        self: &Arc<Self>,
        user: &Name,
        plan: &Plan,
        directory: &ReaderDirectory,
    ) -> Result<AdmissionPermit, QueryError> {
        let (class, (max_unit_count, min_unit_count)) = (plan.class, CLASS_UNITS[plan.class as usize]);
        let is_interactive = class == WorkClass::Interactive;
        let row_size = plan.estimate_row_bytes().min(plan.get_min_row_buffer_size());
        let unit_count =
            (plan.estimate_task_memory() + row_size).div_ceil(UNIT_SIZE).clamp(min_unit_count, max_unit_count / 2);
        let is_uncached = is_interactive && !directory.cached_windows.is_cached(plan);
        if is_interactive {
            self.scan_pacer.record_interactive_query();
        }
        let usage = &mut *self.usage.lock();
        usage.check_memory(user, class, unit_count).map_err(create_busy_error)?;
        let ticket = self.pacer.add_query(user, plan, estimate_cost(plan, is_uncached)).map_err(create_busy_error)?;
        let own = usage.users.entry(user.clone()).or_insert_with(UserUsage::new);
        usage.unit_counts[class as usize] += unit_count;
        own.unit_counts[class as usize] += unit_count;
        let is_demoted = is_uncached && ticket.as_ref().is_some_and(|ticket| ticket.has_backlog);
        Ok(AdmissionPermit {
            admission: self.clone(),
            class,
            task_class: if is_demoted { WorkClass::Batch } else { class },
            user: user.clone(),
            unit_count,
            is_reading: AtomicBool::new(false),
            is_uncached,
            read_slot: AsyncMutex::new(None),
            reserved_tasks: Mutex::default(),
            timeout_extension: Mutex::default(),
            user_row_buffers: own.row_buffers.clone(),
            user_result_memory: own.result_memory.clone(),
            is_paced: ticket.is_some(),
            ticket: Mutex::new(ticket),
            turn_time: OnceLock::new(),
            scan_turn: estimate_scan_cost(plan).map(|cost| (cost, own.scan_turn.clone())),
        })
    }
}

impl AdmissionPermit {
    /// Returns whether the query is interactive and starts at once.
    pub fn needs_slot(&self) -> bool {
        self.class == WorkClass::Interactive && !self.is_paced
    }

    /// Returns false if the query must wait for a saturated site.
    fn try_admit_reads(
        &self,
        plan: &Plan,
        directory: &ReaderDirectory,
        wait_duration: Duration,
    ) -> Result<bool, QueryError> {
        let sites = directory.list_saturated_sites(plan);
        let Usage { reads, users, .. } = &mut *self.admission.usage.lock();
        let own = users.get_mut(&self.user).expect("a user with a permit has a usage");
        let request = ReadRequest { own_count: own.uncached_count, is_uncached: self.is_uncached, wait_duration };
        let Some(tasks) = reads.reserve_tasks(&sites, &request)? else { return Ok(false) };
        *self.reserved_tasks.lock() = tasks;
        if self.is_uncached && !self.is_reading.swap(true, Relaxed) {
            reads.add_query(&mut own.uncached_count);
        }
        Ok(true)
    }

    /// Call it once the query's first tasks are queued.
    pub fn release_reserved_tasks(&self) {
        self.reserved_tasks.lock().clear();
    }

    pub fn get_timeout_extension(&self) -> Duration {
        *self.timeout_extension.lock()
    }

    pub fn extend_timeout(&self, duration: Duration) {
        *self.timeout_extension.lock() += duration;
    }

    /// Delays or refuses an interactive query, unless it has a slot of the read window.
    pub async fn acquire_read_slot(&self, plan: &Plan, directory: &ReaderDirectory) -> Result<(), QueryError> {
        let (admission, mut slot) = (&self.admission, self.read_slot.lock().await);
        if self.class == WorkClass::Interactive && slot.is_none() {
            let start_time = Instant::now();
            while !self.try_admit_reads(plan, directory, start_time.elapsed())? {
                let interval = (start_time.elapsed() / 4).clamp(MIN_SITE_CHECK_INTERVAL, MAX_SITE_CHECK_INTERVAL);
                tokio::time::sleep(interval).await;
            }
            let delays = admission.measure_read_delays(directory);
            let task_count = (plan.tasks.len() - plan.probed_results.len()) as u64;
            let request = SlotRequest {
                weight: (task_count / TASKS_PER_WEIGHT).clamp(1, MAX_WEIGHT),
                size_factor: if self.is_uncached { 1 } else { CACHED_SIZE_FACTOR },
            };
            *slot = Some(admission.read_window.acquire_slot(&self.user, delays, request).await?);
        }
        Ok(())
    }

    /// Returns once no call of [`Self::acquire_read_slot`] is waiting.
    pub async fn wait_for_read_admission(&self) {
        drop(self.read_slot.lock().await);
    }

    /// Returns at once, unless the query is a wide scan, or one of a heavy user while a light one is active.
    ///
    /// It returns within half of `timeout`.
    pub async fn wait_for_turn(&self, timeout: Duration, directory: &ReaderDirectory) {
        let deadline = self.scan_turn.as_ref().map(|_| Instant::now() + timeout / 2);
        let ticket = self.ticket.lock().take();
        if let Some(ticket) = ticket {
            Box::pin(ticket.wait_for_turn()).await;
            self.turn_time.get_or_init(Instant::now);
        }
        if let Some(((cost, user_turn), deadline)) = self.scan_turn.as_ref().zip(deadline) {
            let turn =
                self.admission.scan_pacer.wait_for_turn(*cost, user_turn, || self.admission.is_overloaded(directory));
            let _ = Box::pin(tokio::time::timeout_at(deadline, turn)).await;
        }
    }

    pub fn create_result_memory(&self) -> ResultMemory<'_> {
        ResultMemory {
            semaphores: [&self.user_result_memory, &self.admission.result_memory],
            merge_memory: &self.admission.merge_memory,
            unit_count: 0,
        }
    }

    /// Returns `None` unless `size` bytes of the row buffers are free.
    pub fn reserve_row_buffer(&self, size: u64) -> Option<[OwnedSemaphorePermit; 2]> {
        let unit_count = u32::try_from(size.div_ceil(UNIT_SIZE)).ok()?;
        let reserve_units = |semaphore: &Arc<Semaphore>| semaphore.clone().try_acquire_many_owned(unit_count).ok();
        Some([reserve_units(&self.user_row_buffers)?, reserve_units(&self.admission.row_buffers)?])
    }

    /// Call it once, when half of the query's datasets have ended or the query becomes late.
    pub fn record_progress(&self) {
        if let Some(turn_time) = self.turn_time.get().filter(|_| self.is_reading.load(Relaxed)) {
            self.admission.pacer.record_duration(turn_time.elapsed());
        }
    }
}

impl Drop for AdmissionPermit {
    fn drop(&mut self) {
        self.admission.pacer.record_finished_query(&self.user);
        let Usage { unit_counts, reads, users, .. } = &mut *self.admission.usage.lock();
        unit_counts[self.class as usize] -= self.unit_count;
        let Some(own) = users.get_mut(&self.user) else { return };
        own.unit_counts[self.class as usize] -= self.unit_count;
        if *self.is_reading.get_mut() {
            reads.remove_query(&mut own.uncached_count);
        }
        if own.unit_counts == [0; 3] {
            users.remove(&self.user);
        }
    }
}
