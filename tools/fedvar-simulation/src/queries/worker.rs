//! A worker with the real scheduling of calls and reads, which answers from the model, and repeats and fails results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_evaluate::{
    BlockBuilder, BlockOptions, Call, CallSpans, ContigCoverage, Declarations, Detail, Evaluator, FileProfile,
    Genotype, PersonNumber, RowKey, Strata,
};
use fedvar_protocol::catalog::Site;
use fedvar_protocol::dataset::{Dataset, DatasetVersion};
use fedvar_protocol::protocol::{FetchDataset, FetchDatasetError, PingWorker, RunTasks, WorkerCapacity};
use fedvar_protocol::task::{Operation, SiteFailure, Task, TaskError, TaskOutput, WorkerFailure};
use fedvar_rpc::{Lane, ResponseSender, Router, Transport};
use fedvar_storage::{Allowance, ReadContext, Storage};
use fedvar_worker::CallScheduler;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use tokio::time::{Instant, timeout};

use super::model::{CONTIG_LENGTH, SITE_COUNT, create_variant, get_carriers, get_site_id};
use super::site::SiteConnector;
use super::{MAX_DURATION, SharedHistory};
use crate::Defect;
use crate::network::{create_transport, serve_router};

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// Few enough that reads queue.
const PERMIT_COUNT: u32 = 4;

struct Worker {
    calls: CallScheduler,
    storage: Storage,
    transport: Transport,
    coordinator_addresses: Vec<String>,
    datasets: Mutex<BTreeMap<DatasetVersion, Arc<Dataset>>>,
    history: SharedHistory,
    defect: Option<Defect>,
}

pub async fn run_worker(
    coordinator_addresses: Vec<String>,
    history: SharedHistory,
    defect: Option<Defect>,
) -> turmoil::Result {
    let storage = Storage::with_connector(&Default::default(), &mut Default::default(), SiteConnector(history.clone()));
    let create_grant = |site_index| {
        let (id, url) = (get_site_id(site_index).into(), format!("http://site{site_index}.invalid/"));
        (Arc::new(Site { id, url, ..Site::default() }), Allowance { permit_count: PERMIT_COUNT, ..Default::default() })
    };
    storage.apply_grants((0..SITE_COUNT).map(create_grant), Instant::now() + MAX_DURATION);
    let worker = Arc::new(Worker {
        calls: CallScheduler::new(Default::default()),
        storage,
        transport: create_transport(),
        coordinator_addresses,
        datasets: Mutex::default(),
        history,
        defect,
    });
    let storage = worker.storage.clone();
    let report_capacity =
        move || WorkerCapacity { decode_thread_count: 1, sites: storage.list_site_conditions(), ..Default::default() };
    let router = Router::new()
        .add_unary(move |PingWorker| std::future::ready(report_capacity()))
        .add_streaming(move |request, sender| worker.clone().serve_call(request, sender));
    Ok(serve_router(router).await?)
}

impl Worker {
    async fn fetch_dataset(&self, version: DatasetVersion) -> Result<Arc<Dataset>, TaskError> {
        if let Some(dataset) = self.datasets.lock().get(&version) {
            return Ok(dataset.clone());
        }
        let address = self.coordinator_addresses.choose(&mut rand::rng()).expect("there are coordinators");
        let channel = self.transport.get_channel(address, Lane::Bulk);
        match timeout(FETCH_TIMEOUT, channel.call(&FetchDataset { version, offset: 0 })).await {
            Ok(Ok(Ok(page))) => Ok(self.datasets.lock().entry(version).or_insert(page.dataset).clone()),
            Ok(Ok(Err(FetchDatasetError::Retired))) => Err(TaskError::DatasetRetired(version)),
            _ => Err(TaskError::WorkerUnavailable(WorkerFailure::Unreachable)),
        }
    }

    /// A fifth of the calls run twice, which repeats their results.
    async fn serve_call(self: Arc<Self>, request: RunTasks, sender: ResponseSender<RunTasks>) {
        let context = ReadContext { class: request.class, user: request.user };
        let run_call =
            |_| self.calls.run_call(request.clone(), sender.clone(), |task| self.execute_task(task, context));
        join_all((0..1 + usize::from(random_bool(0.2))).map(run_call)).await;
    }

    async fn execute_task(&self, task: Task, context: ReadContext) -> Result<TaskOutput, TaskError> {
        let (task, dataset) = (&task, self.fetch_dataset(task.dataset).await?);
        self.storage.get_reader(&dataset.site)?.pin_object("file", context).await?;
        let has_faults = !self.history.lock().is_healed;
        match random_range(0..100) {
            0..3 if has_faults && self.defect == Some(Defect::EmptyOnError) => {
                Ok(run_task(task, dataset.sample_count, |_| 0))
            }
            0..3 if has_faults => Err(TaskError::SiteUnavailable(SiteFailure::Timeout { timeout_ms: 0 })),
            3..8 if has_faults => Err(TaskError::WorkerUnavailable(WorkerFailure::Overloaded)),
            _ => Ok(run_task(task, dataset.sample_count, |position| {
                get_carriers(&dataset.site, dataset.sample_count, position)
            })),
        }
    }
}

fn run_task(task: &Task, sample_count: u32, get_carriers: impl Fn(u64) -> u32) -> TaskOutput {
    let interval = match &task.operation {
        Operation::Lookup(lookups) => lookups[0].interval.enclose(lookups[lookups.len() - 1].interval),
        Operation::Exists(selection) | Operation::Count(selection) | Operation::Rows(selection) => selection.interval,
    };
    let strata = &Strata::from_file(FileProfile::COHORT, sample_count);
    let spans = CallSpans::default();
    let mut builder = BlockBuilder::new(strata, interval, &spans, &[BlockOptions::undivided(Detail::Calls)]);
    for position in interval.start.max(1)..=interval.end.min(CONTIG_LENGTH) {
        let carriers = get_carriers(position);
        if carriers != 0 {
            for person in (0..32).filter(|number| carriers >> number & 1 == 1) {
                builder.add_call(PersonNumber(person), Call::new(Genotype::HETEROZYGOUS, true));
            }
            builder.end_row(RowKey::new(&create_variant(position), Default::default()));
        }
    }
    let coverage = ContigCoverage::new(strata, Declarations::default(), |_| &[]);
    let evaluator = Evaluator {
        contig: &task.contig,
        sequence: None,
        strata,
        coverage: &coverage,
        groups: None,
        options: &task.options,
    };
    let mut answer = evaluator.evaluate(&task.operation, &builder.finish()[0]).expect("the block has all calls");
    evaluator.finish_answer(&task.operation, &task.coverage_intervals, &mut answer);
    TaskOutput {
        answer,
        group_values: Vec::new(),
        max_left_shift: 0,
        has_read_site: true,
        data_age_ms: 0,
        combined_people: Vec::new(),
        unknown_value_indexes: Vec::new(),
    }
}
