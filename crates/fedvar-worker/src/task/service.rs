//! The worker's RPC methods.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use fedvar_protocol::Name;
use fedvar_protocol::inspection::{InspectFiles, InspectSummary, ListObjects, ReadObject, ReadPeople};
use fedvar_protocol::list_sums::SumCounts;
use fedvar_protocol::monitoring::{FetchMetrics, FetchWorkerReport, SiteCondition, WorkerReport};
use fedvar_protocol::probe::ProbeDatasets;
use fedvar_protocol::protocol::{PingWorker, RunTasks, WorkerCapacity};
use fedvar_protocol::resident::{FetchHead, FetchPages, ResidentReport, ResidentSection};
use fedvar_protocol::task::{Operation, WorkClass};
use fedvar_rpc::{ResponseSender, Router};
use fedvar_storage::ReadContext;
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::inspect::{inspect_files, inspect_summary, list_objects, read_object, read_people};
use crate::resident::{send_head, send_pages};
use crate::task::execute::execute_task;
use crate::task::list_sums::sum_counts;
use crate::task::probe::probe_datasets;
use crate::worker::Worker;

pub(crate) fn build_router(worker: Arc<Worker>, shutdown: CancellationToken, registry: Registry) -> Router {
    let [task_worker, inspection_worker, object_worker, listing_worker] = [(); 4].map(|()| worker.clone());
    let [pinged_worker, summary_worker, header_worker] = [(); 3].map(|()| worker.clone());
    let [reporting_worker, copied_worker, probed_worker, summing_worker] = [(); 4].map(|()| worker.clone());
    let head_worker = worker.clone();
    let create_report = move || {
        let (worker, is_draining) = (reporting_worker.clone(), shutdown.is_cancelled());
        async move {
            WorkerReport {
                is_draining,
                sites: worker.storage.list_site_reports().await,
                resident: report_resident_data(&worker),
            }
        }
    };
    Router::new()
        .add_unary(move |FetchWorkerReport| create_report())
        .add_unary(move |PingWorker| ready(report_capacity(&pinged_worker)))
        .add_unary(move |request: ProbeDatasets| ready(probe_datasets(&probed_worker, &request)))
        .add_unary(move |request: SumCounts| sum_counts(summing_worker.clone(), request))
        .add_streaming(move |request: RunTasks, sender| route_tasks(task_worker.clone(), request, sender))
        .add_streaming(move |request: InspectFiles, sender| inspect_files(inspection_worker.clone(), request, sender))
        .add_unary(move |request: InspectSummary| inspect_summary(summary_worker.clone(), request))
        .add_unary(move |request: FetchHead| send_head(head_worker.clone(), request))
        .add_unary(move |request: FetchPages| ready(send_pages(&copied_worker, &request)))
        .add_unary(move |request: ReadObject| read_object(object_worker.clone(), request))
        .add_unary(move |request: ReadPeople| read_people(header_worker.clone(), request))
        .add_unary(move |request: ListObjects| list_objects(listing_worker.clone(), request))
        .add_unary(move |_: FetchMetrics| ready(encode_metrics(&worker, &registry)))
}

fn report_capacity(worker: &Worker) -> WorkerCapacity {
    let mut sites = worker.storage.list_site_conditions();
    sites.retain(|_, condition| *condition != SiteCondition::default());
    WorkerCapacity {
        decode_thread_count: worker.pool.thread_count as u32,
        scan_task_count: worker.metrics.pending_tasks[WorkClass::Scan as usize].get() as u32,
        has_scan_backlog: worker.pool.has_queued_job(WorkClass::Scan),
        queue_delay: worker.transport.get_queue_delay(),
        sites,
        warming_sites: worker.loading_datasets.list_new_sites(),
    }
}

fn report_resident_data(worker: &Worker) -> BTreeMap<Name, ResidentReport> {
    let mut reports = BTreeMap::<_, ResidentReport>::new();
    for (site, dataset_count) in worker.loading_datasets.list_dataset_counts() {
        reports.entry(site).or_default().loading_dataset_count += dataset_count;
    }
    for (dataset, _) in worker.datasets.list_datasets_with_ttl().values() {
        dataset.resident.add_to_report(reports.entry(dataset.definition.site.clone()).or_default());
    }
    reports
}

fn encode_metrics(worker: &Worker, registry: &Registry) -> String {
    worker.metrics.cache_bytes.set(worker.cache.get_size() as i64);
    worker.metrics.key_bytes.set(worker.cache.resident.get_section_size(ResidentSection::Keys) as i64);
    worker.metrics.resident_count_bytes.set(worker.cache.resident.get_section_size(ResidentSection::Counts) as i64);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry).expect("writing to a string cannot fail");
    text
}

async fn route_tasks(worker: Arc<Worker>, request: RunTasks, sender: ResponseSender<RunTasks>) {
    // A burst of long regions loads the network threads like a wave of scans. A panel's lookups must not wait for one.
    let has_lookups = request.tasks.iter().any(|task| matches!(task.operation, Operation::Lookup(_)));
    let is_bulk = request.class == WorkClass::Scan || (request.class == WorkClass::Batch && !has_lookups);
    match worker.scan_runtime.clone().filter(|_| is_bulk) {
        // After a panic the call ends without some results, which the coordinator counts as failures.
        Some(runtime) => drop(AbortOnDropHandle::new(runtime.spawn(run_tasks(worker, request, sender))).await),
        None => run_tasks(worker, request, sender).await,
    }
}

async fn run_tasks(worker: Arc<Worker>, mut request: RunTasks, sender: ResponseSender<RunTasks>) {
    let (query_id, context) = (request.query_id, ReadContext { class: request.class, user: request.user });
    worker.datasets.check_references(request.tasks.iter().map(|task| task.dataset), usize::MAX);
    worker.shared_specs.share_specs(query_id, &mut request.tasks);
    let run_task = |task| execute_task(worker.clone(), query_id, task, context);
    worker.calls.run_call(request, sender, run_task).await;
}
