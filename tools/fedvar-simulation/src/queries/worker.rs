//! A worker that answers from the model, and delays, reorders, repeats and fails its results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_evaluate::{
    BlockBuilder, BlockOptions, Call, ContigCoverage, Declarations, Detail, Evaluator, FileProfile, Genotype,
    PersonNumber, RowKey, Strata,
};
use fedvar_protocol::dataset::{Dataset, DatasetVersion};
use fedvar_protocol::protocol::{FetchDataset, FetchDatasetError, PingWorker, RunTasks, TaskResult, WorkerCapacity};
use fedvar_protocol::task::{Operation, SiteFailure, Task, TaskError, TaskOutput, WorkerFailure};
use fedvar_rpc::{Lane, ResponseSender, Router, Transport};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use tokio::time::{sleep, timeout};

use super::model::{CONTIG_LENGTH, create_variant, get_carriers};
use super::{SharedHistory, sleep_up_to};
use crate::Defect;
use crate::network::{create_transport, serve_router};

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

struct Worker {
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
    let worker = Arc::new(Worker {
        transport: create_transport(),
        coordinator_addresses,
        datasets: Mutex::default(),
        history,
        defect,
    });
    let router = Router::new()
        .add_unary(|PingWorker| async { WorkerCapacity { decode_thread_count: 1, ..WorkerCapacity::default() } })
        .add_streaming(move |request: RunTasks, sender| {
            let worker = worker.clone();
            async move {
                join_all((0..).zip(&request.tasks).map(|(index, task)| worker.serve_task(index, task, &sender))).await
            }
        });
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

    async fn serve_task(&self, task_index: u32, task: &Task, sender: &ResponseSender<RunTasks>) {
        let has_faults = !self.history.lock().is_healed;
        sleep_up_to(if has_faults && random_bool(0.1) { 2_000 } else { 50 }).await;
        let outcome = self.fetch_dataset(task.dataset).await.and_then(|dataset| match random_range(0..100) {
            0..3 if has_faults && self.defect == Some(Defect::EmptyOnError) => {
                Ok(run_task(task, dataset.sample_count, |_| 0))
            }
            0..3 if has_faults => Err(TaskError::SiteUnavailable(SiteFailure::Timeout { timeout_ms: 0 })),
            3..8 if has_faults => Err(TaskError::WorkerUnavailable(WorkerFailure::Overloaded)),
            _ => Ok(run_task(task, dataset.sample_count, |position| {
                get_carriers(&dataset.site, dataset.sample_count, position)
            })),
        });
        let results = vec![TaskResult { task_index, outcome }];
        while sender.send(&results).await.is_ok() && random_bool(0.2) {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

fn run_task(task: &Task, sample_count: u32, get_carriers: impl Fn(u64) -> u32) -> TaskOutput {
    let interval = match &task.operation {
        Operation::Lookup(lookups) => lookups[0].interval.enclose(lookups[lookups.len() - 1].interval),
        Operation::Exists(selection) | Operation::Count(selection) | Operation::Rows(selection) => selection.interval,
    };
    let strata = &Strata::from_file(FileProfile::COHORT, sample_count);
    let mut builder = BlockBuilder::new(strata, interval, Vec::new(), &[BlockOptions::undivided(Detail::Calls)]);
    for position in interval.start.max(1)..=interval.end.min(CONTIG_LENGTH) {
        let carriers = get_carriers(position);
        if carriers != 0 {
            for person in (0..32).filter(|number| carriers >> number & 1 == 1) {
                builder.add_call(PersonNumber(person), Call::new(Genotype::HETEROZYGOUS, true, 0));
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
    TaskOutput { answer, group_values: Vec::new(), max_left_shift: 0, has_read_site: true, data_age_ms: 0 }
}
