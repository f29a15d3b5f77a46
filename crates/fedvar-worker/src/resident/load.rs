//! Loads segments from the other readers of their site, and from the site only if none has them.

use std::sync::Arc;
use std::time::Duration;

use fedvar_formats::summary::PagedSummary;
use fedvar_protocol::catalog::Residency;
use fedvar_protocol::resident::{FetchSegments, FetchedSegments, ResidentSection, Segment};
use fedvar_protocol::task::{TaskError, WorkClass};
use fedvar_rpc::Lane;
use foldhash::HashMap;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::time::{sleep, timeout};

use super::assignment::{PlannedSegment, RunAssignment};
use super::segment::build_segment;
use super::store::Priority;
use crate::error::describe_panic;
use crate::source::summary::pages::PageReader;
use crate::source::versions::DatasetAccess;
use crate::worker::Worker;

const MAX_BATCH_SIZE: u64 = 2 << 20;
const MAX_CONCURRENT_BATCH_COUNT: usize = 4;
const PEER_TIMEOUT: Duration = Duration::from_secs(5);
/// The first delay until a peer that is still loading is asked again, and the longest.
const PEER_RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(3));

/// Serves another reader's request from memory.
pub(crate) fn send_segments(worker: &Worker, request: &FetchSegments) -> FetchedSegments {
    let dataset = worker.datasets.find_loaded_dataset(request.version);
    let resident = dataset.as_ref().map(|dataset| &dataset.resident);
    // It is read first, so that no segment can arrive between a miss and the end of the load.
    let has_ended_load = resident.is_some_and(|resident| resident.has_ended_load());
    FetchedSegments { segments: request.ids.iter().map(|&id| resident?.get_segment(id)).collect(), has_ended_load }
}

/// Counts with withdrawn people need carriers, which are never resident.
fn list_sections(access: &DatasetAccess) -> &'static [ResidentSection] {
    match access.site.site.resident == Residency::Counts && access.dataset.files.withdrawn.is_empty() {
        true => &[ResidentSection::Keys, ResidentSection::Counts],
        false => &[ResidentSection::Keys],
    }
}

/// Removes the segments of other workers' runs, and loads the missing ones as far as they fit.
/// It calls `on_first_copies_loaded` before it starts the second copies.
pub(super) async fn load_dataset(
    access: &DatasetAccess,
    assignment: &RunAssignment,
    on_first_copies_loaded: impl FnOnce(),
) -> Result<(), TaskError> {
    let (cache, dataset) = (&access.site.worker.cache, &access.dataset);
    let (summary, mut segments) = (access.get_summary_head(0).await?, Vec::new());
    for &section in list_sections(access) {
        segments.extend(assignment.plan_segments(&dataset.definition, &summary, section));
        tokio::task::yield_now().await;
    }
    let priorities: HashMap<_, _> = segments.iter().map(|segment| (segment.id, segment.priority)).collect();
    let assigned_size =
        segments.iter().filter(|segment| segment.priority.is_first_copy()).map(|segment| segment.size).sum();
    cache.update_resident(|store| {
        store.assign_segments(&dataset.resident, assigned_size, |id| priorities.get(&id).copied())
    });
    segments.retain(|segment| dataset.resident.get_segment(segment.id).is_none());

    let loader = Loader { access, assignment, summary: &summary };
    loader.load_segments(&segments, Priority::FirstKeys).await?;
    loader.load_segments(&segments, Priority::FirstCounts).await?;
    on_first_copies_loaded();
    loader.load_segments(&segments, Priority::SecondKeys).await?;
    loader.load_segments(&segments, Priority::SecondCounts).await
}

/// Segments of one priority, in ascending order.
type Batch<'a> = Vec<&'a PlannedSegment<'a>>;

struct Loader<'a> {
    access: &'a DatasetAccess,
    assignment: &'a RunAssignment,
    summary: &'a PagedSummary,
}

impl Loader<'_> {
    async fn load_segments(&self, segments: &[PlannedSegment<'_>], priority: Priority) -> Result<(), TaskError> {
        let (mut batches, mut batch_size) = (Vec::<Batch>::new(), 0);
        for segment in segments.iter().filter(|segment| segment.priority == priority) {
            if batches.is_empty() || batch_size + segment.size > MAX_BATCH_SIZE {
                batches.push(Vec::new());
                batch_size = 0;
            }
            batch_size += segment.size;
            batches.last_mut().expect("there is a batch").push(segment);
        }
        let loads = Vec::from_iter(batches.into_iter().map(|batch| self.load_batch(batch, priority)));
        stream::iter(loads).buffer_unordered(MAX_CONCURRENT_BATCH_COUNT).try_collect().await
    }

    async fn load_batch(&self, mut batch: Batch<'_>, priority: Priority) -> Result<(), TaskError> {
        let (site, dataset) = (&self.access.site, &self.access.dataset);
        let (budget, mut retry_delay) = (&site.worker.job_memory[WorkClass::Scan as usize], PEER_RETRY_DELAYS.0);
        loop {
            let batch_size = batch.iter().map(|segment| segment.size).sum();
            let permit =
                budget.reserve_ranked_memory(&site.site.id, site.context.user, priority as u128, batch_size).await;
            if dataset.is_unloaded() || !site.worker.cache.resident.admit_segment(dataset, priority, batch[0].size) {
                return Ok(());
            }
            let have_peers_ended = self.copy_from_peers(&mut batch).await;
            if batch.is_empty() {
                return Ok(());
            }
            // The holder of the first copy reads it from the site.
            if have_peers_ended || priority.is_first_copy() {
                return self.read_from_site(&batch).await;
            }
            drop(permit);
            sleep(retry_delay).await;
            retry_delay = PEER_RETRY_DELAYS.1.min(2 * retry_delay);
        }
    }

    /// Removes from `batch` what another reader has. Returns false if one of them is still loading.
    async fn copy_from_peers(&self, batch: &mut Batch<'_>) -> bool {
        let (worker, mut have_peers_ended) = (&self.access.site.worker, true);
        for (id, address) in self.assignment.iter_other_readers() {
            if batch.is_empty() {
                break;
            }
            let ids = batch.iter().map(|segment| segment.id).collect();
            let request = FetchSegments { version: self.access.dataset.definition.version, ids };
            let channel = worker.transport.get_node_channel(address, *id, Lane::Bulk);
            let Ok(Ok(response)) = timeout(PEER_TIMEOUT, channel.call(&request)).await else { continue };
            have_peers_ended &= response.has_ended_load;
            let mut copies = response.segments.into_iter();
            batch.retain(|planned| {
                copies.next().flatten().map(|segment| self.insert_segment(planned, segment)).is_none()
            });
        }
        have_peers_ended
    }

    async fn read_from_site(&self, batch: &Batch<'_>) -> Result<(), TaskError> {
        let segment_reads = batch.iter().map(|segment| segment.iter_reads(self.summary).collect_vec()).collect_vec();
        let reads = segment_reads.concat();
        let reader = PageReader { access: self.access, reads: &reads, file_numbers: &[0] };
        let requests =
            reader.group_reads((0..reads.len()).collect()).into_iter().map(|indexes| reader.read_pages(indexes));
        let pages = try_join_all(requests).await?.into_iter().flatten();
        let mut pages = pages.map(|(index, page)| (reads[index].range.start, page));
        let segment_pages =
            segment_reads.iter().map(|reads| pages.by_ref().take(reads.len()).collect_vec()).collect_vec();
        let section = batch[0].id.section;
        let build_segments = move || Ok(segment_pages.iter().map(|pages| build_segment(section, pages)).collect_vec());
        let segments = self.access.site.run_job(build_segments).await.map_err(|_| describe_panic())?;
        batch.iter().zip(segments).for_each(|(planned, segment)| self.insert_segment(planned, segment.into()));
        Ok(())
    }

    fn insert_segment(&self, planned: &PlannedSegment, segment: Arc<Segment>) {
        let DatasetAccess { site, dataset } = self.access;
        site.worker.cache.update_resident(|store| store.insert_segment(dataset, planned.id, planned.priority, segment));
    }
}
