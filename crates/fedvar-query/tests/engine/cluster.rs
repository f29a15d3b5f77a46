//! One ledger, one engine and three model workers, connected by in-memory sockets.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::{QueryDocument, Row};
use fedvar_ledger::disk::MemoryDisk;
use fedvar_ledger::{Ledger, LedgerConfig, WallClock};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Assembly, CatalogChange, Principal, Role, Site};
use fedvar_protocol::grants::{Grant, Pool, PoolKey, WorkerEntry};
use fedvar_protocol::monitoring::SiteCondition;
use fedvar_protocol::protocol::{PingWorker, RunTasks, TaskReply, TaskResult, WorkerCapacity};
use fedvar_protocol::task::{Task, TaskError, TaskOutput, WorkerFailure};
use fedvar_protocol::tuning::QueryTuning;
use fedvar_query::{QueryConfig, QueryEngine, QueryError, QuerySubmission};
use fedvar_reference::ReferenceStore;
use fedvar_results::ResultStore;
use fedvar_results::directory::MemoryDirectory;
use fedvar_rpc::{ResponseSender, Router, Transport};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::model::ModelDataset;

pub const WORKERS: [u64; 3] = [1, 2, 3];
pub const LONG_WAIT: Duration = Duration::from_secs(3600);

pub enum Reaction {
    /// An answer without a delay counts as cached.
    AnswerAfter(Duration),
    Fail(TaskError),
    #[allow(dead_code, reason = "only the benchmark prepares its results")]
    Send(TaskOutput),
}

pub const ANSWER: Reaction = Reaction::AnswerAfter(Duration::from_millis(10));
pub const HANG: Reaction = Reaction::AnswerAfter(Duration::from_secs(100_000));

/// Decides from a worker's ID, a task's site and the task.
type React = Box<dyn FnMut(u64, &str, &Task) -> Reaction + Send>;

pub struct Workers {
    datasets: BTreeMap<u64, ModelDataset>,
    react: React,
    /// If set, results are delayed, reordered, repeated and lost at random.
    pub disorder: Option<StdRng>,
    /// These workers accept calls and answer none.
    pub paused_workers: Vec<u64>,
    pub ping_delays: BTreeMap<u64, Duration>,
    /// What every worker reports.
    pub queue_delay: Duration,
    /// By worker.
    pub site_conditions: BTreeMap<u64, BTreeMap<Name, SiteCondition>>,
    /// If set, a worker runs one task at a time, for this duration, and reports its backlog.
    pub task_durations: BTreeMap<u64, Duration>,
    /// By worker, the times at which its queued tasks end.
    task_end_times: BTreeMap<u64, Vec<Instant>>,
    /// Every task that a worker has received, with the worker's ID.
    pub received_tasks: Vec<(u64, Task)>,
    pub is_recording: bool,
}

impl Workers {
    /// Returns the time until the task ends, if `worker` has a task duration.
    fn queue_task(&mut self, worker: u64) -> Option<Duration> {
        let (duration, now) = (*self.task_durations.get(&worker)?, Instant::now());
        let end_times = self.task_end_times.entry(worker).or_default();
        let end_time = end_times.last().map_or(now, |&time| time.max(now)) + duration;
        end_times.push(end_time);
        Some(end_time - now)
    }

    fn report_capacity(&self, worker: u64) -> WorkerCapacity {
        let end_times = self.task_end_times.get(&worker).into_iter().flatten();
        let scan_task_count = end_times.filter(|&&time| time > Instant::now()).count() as u32;
        let decode_thread_count = if self.task_durations.contains_key(&worker) { 1 } else { 4 };
        WorkerCapacity {
            decode_thread_count,
            scan_task_count,
            has_scan_backlog: scan_task_count > 0,
            queue_delay: self.queue_delay,
            warming_sites: Vec::new(),
            sites: self.site_conditions.get(&worker).cloned().unwrap_or_default(),
        }
    }

    /// Returns each result with the time at which it is sent.
    fn run_tasks(&mut self, worker: u64, tasks: &[Task]) -> Vec<(Duration, TaskResult)> {
        let mut results = Vec::new();
        for (task_index, task) in (0..).zip(tasks) {
            self.received_tasks.extend(self.is_recording.then(|| (worker, task.clone())));
            let (delay, outcome) = match self.datasets.get(&task.dataset) {
                None => (Duration::ZERO, Err(TaskError::DatasetRetired(task.dataset))),
                Some(model) => match (self.react)(worker, &model.dataset.site, task) {
                    Reaction::AnswerAfter(delay) => {
                        (delay, Ok(TaskOutput { has_read_site: !delay.is_zero(), ..model.run_task(task) }))
                    }
                    Reaction::Send(output) => (Duration::ZERO, Ok(output)),
                    Reaction::Fail(error) => (Duration::ZERO, Err(error)),
                },
            };
            let (delay, result) = (self.queue_task(worker).unwrap_or(delay), TaskResult { task_index, outcome });
            let Some(random) = &mut self.disorder else {
                results.push((delay, result));
                continue;
            };
            if random.random_bool(0.1) {
                let outcome = Err(TaskError::WorkerUnavailable(WorkerFailure::Overloaded));
                results.push((Duration::ZERO, TaskResult { task_index, outcome }));
            }
            for _ in 0..[0, 1, 1, 1, 1, 1, 2, 3][random.random_range(0..8)] {
                results.push((delay + Duration::from_millis(random.random_range(0..5)), result.clone()));
            }
            results.shuffle(random);
        }
        results.sort_by_key(|result| result.0);
        results
    }
}

async fn wait_until_resumed(workers: &Mutex<Workers>, worker: u64) {
    while workers.lock().paused_workers.contains(&worker) {
        sleep(Duration::from_millis(100)).await;
    }
}

async fn serve_ping(workers: Arc<Mutex<Workers>>, worker: u64) -> WorkerCapacity {
    wait_until_resumed(&workers, worker).await;
    let delay = workers.lock().ping_delays.get(&worker).copied();
    if let Some(delay) = delay {
        sleep(delay).await;
    }
    workers.lock().report_capacity(worker)
}

async fn serve_tasks(workers: Arc<Mutex<Workers>>, worker: u64, request: RunTasks, sender: ResponseSender<RunTasks>) {
    wait_until_resumed(&workers, worker).await;
    let start_time = Instant::now();
    let results = workers.lock().run_tasks(worker, &request.tasks);
    for results in results.chunk_by(|left, right| left.0 == right.0) {
        if !results[0].0.is_zero() {
            tokio::time::sleep_until(start_time + results[0].0).await;
        }
        let results = results.iter().map(|result| result.1.clone()).collect();
        let _ = sender.send(&TaskReply { results }).await;
    }
}

pub struct Cluster {
    pub disk: Arc<MemoryDisk>,
    pub directory: Arc<MemoryDirectory>,
    pub ledger: Ledger,
    pub results: ResultStore,
    pub engine: QueryEngine,
    pub workers: Arc<Mutex<Workers>>,
    pub references: Arc<ReferenceStore>,
    pub config: QueryConfig,
    /// That of the current engine.
    registry: Registry,
    transport: Transport,
    tuning: QueryTuning,
    shutdown: CancellationToken,
}

pub fn create_user(name: &str) -> Principal {
    Principal { user: name.into(), role: Role::Researcher, groups: Vec::new() }
}

impl Cluster {
    pub async fn start(datasets: Vec<ModelDataset>) -> Self {
        Self::start_with_tuning(datasets, QueryTuning::default()).await
    }

    pub async fn start_with_tuning(datasets: Vec<ModelDataset>, tuning: QueryTuning) -> Self {
        Self::start_with_config(datasets, tuning, LedgerConfig::default()).await
    }

    pub async fn start_with_config(datasets: Vec<ModelDataset>, tuning: QueryTuning, config: LedgerConfig) -> Self {
        let config = LedgerConfig { wall_clock: WallClock::follow_runtime(), ..config };
        let workers = Arc::new(Mutex::new(Workers {
            datasets: BTreeMap::new(),
            react: Box::new(|_, _, _| ANSWER),
            disorder: None,
            paused_workers: Vec::new(),
            ping_delays: BTreeMap::new(),
            queue_delay: Duration::ZERO,
            site_conditions: BTreeMap::new(),
            task_durations: BTreeMap::new(),
            task_end_times: BTreeMap::new(),
            received_tasks: Vec::new(),
            is_recording: true,
        }));
        let served_workers = workers.clone();
        let transport = Transport::with_connector(move |address| {
            let (workers, worker) = (served_workers.clone(), address.parse().unwrap());
            let pinged_workers = workers.clone();
            let router = Router::new()
                .add_unary(move |PingWorker| serve_ping(pinged_workers.clone(), worker))
                .add_streaming(move |request, sender| serve_tasks(workers.clone(), worker, request, sender));
            let (client, server) = tokio::io::duplex(1 << 16);
            tokio::spawn(async move { router.serve_connection(server).await });
            std::future::ready(Ok(client))
        });
        let (disk, random, mut registry) =
            (Arc::new(MemoryDisk::default()), StdRng::seed_from_u64(1), Registry::default());
        let ledger =
            Ledger::start_on_disk(&config, disk.clone(), random, "0", transport.clone(), &mut registry).await.unwrap();
        let directory = Arc::new(MemoryDirectory::default());
        let results =
            ResultStore::start(ledger.clone(), directory.clone(), transport.clone(), Default::default(), &mut registry)
                .unwrap();
        while !results.is_ready() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let (references, config) = (Arc::new(ReferenceStore::new(std::env::temp_dir())), QueryConfig::default());
        let engine = QueryEngine::new(
            &config,
            results.clone(),
            transport.clone(),
            references.clone(),
            tuning.clone(),
            &mut registry,
        );
        let mut cluster = Self {
            disk,
            directory,
            ledger,
            results,
            engine,
            workers,
            references,
            config,
            registry,
            transport,
            tuning,
            shutdown: CancellationToken::new(),
        };
        cluster.restart_engine();
        for id in ["GRCh38", "GRCh37"] {
            let assembly = Assembly { id: id.into(), ..Assembly::default() };
            cluster.change_catalog(CatalogChange::PutAssembly(assembly.into())).await;
        }
        for model in datasets {
            cluster.register_dataset(model).await;
        }
        cluster
    }

    pub fn read_metric(&self, name: &str) -> u64 {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry).unwrap();
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')).unwrap().parse().unwrap()
    }

    /// Shuts the engine down, and starts another on the same ledger.
    pub fn restart_engine(&mut self) {
        std::mem::take(&mut self.shutdown).cancel();
        let (results, transport, references) = (self.results.clone(), self.transport.clone(), self.references.clone());
        self.registry = Registry::default();
        self.engine =
            QueryEngine::new(&self.config, results, transport, references, self.tuning.clone(), &mut self.registry);
        let (engine, shutdown) = (self.engine.clone(), self.shutdown.clone());
        tokio::spawn(async move { engine.run(shutdown).await });
    }

    pub async fn change_catalog(&self, change: CatalogChange) -> u64 {
        self.ledger.change_catalog(None, vec![change]).await.unwrap()
    }

    /// Registers the dataset and its site, and replaces a dataset with the same ID.
    pub async fn register_dataset(&self, model: ModelDataset) {
        let site = Site { id: model.dataset.site.clone(), ..Site::default() };
        self.set_readers(&site.id, &WORKERS).await;
        self.change_catalog(CatalogChange::PutSite(site.into())).await;
        self.replace_dataset(model).await;
    }

    /// Keeps the settings of its site.
    pub async fn replace_dataset(&self, model: ModelDataset) {
        let version =
            self.change_catalog(CatalogChange::PutDataset(model.dataset.clone().into(), Arc::default())).await;
        let datasets = &mut self.workers.lock().datasets;
        datasets.retain(|_, other| other.dataset.id != model.dataset.id);
        datasets.insert(version, model);
    }

    pub async fn set_readers(&self, site: &str, workers: &[u64]) {
        let mut table = (*self.ledger.get_local_grants()).clone();
        table.workers =
            WORKERS.map(|id| (id, WorkerEntry { rpc_address: id.to_string(), ..Default::default() })).into();
        let grants =
            workers.iter().map(|&id| (id, Grant { is_member: true, permit_count: 1, ..Grant::default() })).collect();
        table.pools.insert(PoolKey { site: site.into(), url: String::new() }, Pool { grants, ..Pool::default() });
        self.ledger.commit_grants(table).await.unwrap();
    }

    pub fn set_reaction(&self, react: impl FnMut(u64, &str, &Task) -> Reaction + Send + 'static) {
        self.workers.lock().react = Box::new(react);
    }

    /// `request` gets the assembly GRCh38 unless it has one.
    pub async fn build_submission(&self, mut request: Value) -> QuerySubmission {
        request.as_object_mut().unwrap().entry("assembly").or_insert("GRCh38".into());
        QuerySubmission {
            request: serde_json::from_value(request).unwrap(),
            principal: create_user("alice"),
            catalog: self.ledger.read_catalog().await.unwrap(),
            idempotency_key: None,
            wait: LONG_WAIT,
        }
    }

    pub async fn try_query(&self, request: Value) -> Result<QueryDocument, QueryError> {
        self.engine.submit_query(self.build_submission(request).await).await
    }

    /// Returns the terminal document as JSON.
    pub async fn run_query(&self, request: Value) -> Value {
        serde_json::to_value(self.try_query(request).await.unwrap()).unwrap()
    }

    /// Returns the ID of a query that is committed as running.
    pub async fn start_query(&self, request: Value) -> String {
        let submission = QuerySubmission { wait: Duration::ZERO, ..self.build_submission(request).await };
        self.engine.submit_query(submission).await.unwrap().id
    }

    pub async fn get_document(&self, id: &str, wait: Duration) -> Value {
        serde_json::to_value(self.engine.get_query(id, &create_user("alice"), wait).await.unwrap()).unwrap()
    }

    /// Returns the first page of `document` and all later pages.
    pub async fn read_rows(&self, document: &QueryDocument, page_row_count: u32) -> Vec<Row> {
        let result = document.result.clone().unwrap();
        let (mut rows, mut cursor) = (result.records.unwrap(), result.next_cursor.unwrap());
        while cursor.is_some() {
            let user = create_user("alice");
            let page =
                self.engine.get_records(&document.id, &user, cursor.as_deref(), Some(page_row_count)).await.unwrap();
            rows.extend(page.records);
            cursor = page.next_cursor;
        }
        rows
    }
}

/// Asserts that `actual` has every field of `expected`. Arrays must have the same length.
#[track_caller]
pub fn assert_includes(actual: &Value, expected: Value) {
    fn includes(actual: &Value, expected: &Value) -> bool {
        match (actual, expected) {
            (Value::Object(actual), Value::Object(expected)) => {
                expected.iter().all(|(key, expected)| actual.get(key).is_some_and(|actual| includes(actual, expected)))
            }
            (Value::Array(actual), Value::Array(expected)) => {
                actual.len() == expected.len()
                    && actual.iter().zip(expected).all(|(actual, expected)| includes(actual, expected))
            }
            _ => actual == expected,
        }
    }
    assert!(includes(actual, &expected), "expected {expected}\nin {actual}");
}
