//! A worker that answers from the model, and delays, reorders, repeats and fails its results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_evaluate::rows::RowBatch;
use fedvar_genome::variant::VariantCounts;
use fedvar_protocol::dataset::{Dataset, DatasetVersion};
use fedvar_protocol::protocol::{FetchDataset, FetchDatasetError, PingWorker, RunTasks, TaskResult, WorkerCapacity};
use fedvar_protocol::task::{
    LookupResult, Operation, RegionCounts, Selection, Task, TaskAnswer, TaskError, TaskOutput,
};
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
            _ => Err(TaskError::WorkerUnavailable("cannot fetch the dataset".into())),
        }
    }

    async fn serve_task(&self, task_index: u32, task: &Task, sender: &ResponseSender<RunTasks>) {
        let has_faults = !self.history.lock().is_healed;
        sleep_up_to(if has_faults && random_bool(0.1) { 2_000 } else { 50 }).await;
        let outcome = self.fetch_dataset(task.dataset).await.and_then(|dataset| match random_range(0..100) {
            0..3 if has_faults && self.defect == Some(Defect::EmptyOnError) => Ok(run_task(task, |_| 0)),
            0..3 if has_faults => Err(TaskError::SiteUnavailable("the site timed out".into())),
            3..8 if has_faults => Err(TaskError::WorkerUnavailable("the worker is overloaded".into())),
            _ => Ok(run_task(task, |position| get_carriers(&dataset.site, dataset.sample_count, position))),
        });
        let results = vec![TaskResult { task_index, outcome }];
        while sender.send(&results).await.is_ok() && random_bool(0.2) {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

fn count_carriers(carriers: u32) -> VariantCounts {
    VariantCounts { carrier_count: carriers.count_ones(), allele_count: carriers.count_ones(), ..Default::default() }
}

fn run_task(task: &Task, get_carriers: impl Fn(u64) -> u32) -> TaskOutput {
    let list_variants = |selection: &Selection| -> Vec<(u64, u32)> {
        let positions =
            selection.interval.start.max(selection.min_position).max(1)..=selection.interval.end.min(CONTIG_LENGTH);
        positions.map(|position| (position, get_carriers(position))).filter(|(_, carriers)| *carriers != 0).collect()
    };
    let answer = match &task.operation {
        Operation::Lookup(lookups) => {
            let carrier_sets = lookups.iter().map(|lookup| get_carriers(lookup.variant.position));
            let look_up = |carriers| LookupResult {
                counts: (carriers != 0).then(|| count_carriers(carriers)),
                ..Default::default()
            };
            TaskAnswer::Lookup(carrier_sets.map(look_up).collect())
        }
        Operation::Exists(selection) => {
            TaskAnswer::Exists { has_carrier: !list_variants(selection).is_empty(), has_uncounted_evidence: false }
        }
        Operation::Count(selection) => {
            let mut counts = RegionCounts::default();
            for (_, carriers) in list_variants(selection) {
                (0..32).filter(|number| carriers >> number & 1 == 1).for_each(|number| counts.carriers.insert(number));
                counts.allele_count += u64::from(carriers.count_ones());
            }
            TaskAnswer::Count(counts)
        }
        Operation::Rows(selection) => {
            let mut batch = RowBatch::default();
            for (position, carriers) in list_variants(selection) {
                batch.push_row(create_variant(position), count_carriers(carriers));
            }
            TaskAnswer::Rows(batch)
        }
    };
    TaskOutput { answer, max_left_shift: 0, has_read_site: true }
}
