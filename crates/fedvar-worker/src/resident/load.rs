//! Loads pages from the other readers of their site, and from the site only if none has them.

use std::time::Duration;

use bytes::Bytes;
use fedvar_protocol::catalog::Residency;
use fedvar_protocol::resident::{FetchPages, FetchedPages, PageId, ResidentSection};
use fedvar_protocol::task::{TaskError, WorkClass};
use fedvar_rpc::Lane;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::time::{sleep, timeout};

use super::assignment::{PlannedPage, RunAssignment, list_page_starts};
use super::store::Priority;
use crate::source::summary::pages::PageReader;
use crate::source::versions::DatasetAccess;
use crate::worker::Worker;

const MAX_BATCH_SIZE: u64 = 2 << 20;
const MAX_CONCURRENT_BATCH_COUNT: usize = 4;
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(5);
const PEOPLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The first delay until a peer that is still loading is asked again, and the longest.
const PEER_RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(3));

/// Serves another reader's request from memory.
pub(crate) fn send_pages(worker: &Worker, request: &FetchPages) -> FetchedPages {
    let Some(dataset) = worker.datasets.find_loaded_dataset(request.version) else { return FetchedPages::default() };
    // It is read first, so that no page can arrive between a miss and the end of the load.
    let (has_ended_load, pages) = (dataset.resident.has_ended_load(), dataset.resident.read_pages());
    FetchedPages { pages: request.ids.iter().map(|&id| pages.get_content(id).cloned()).collect(), has_ended_load }
}

/// Counts with withdrawn people need carriers, which are never resident.
fn list_sections(access: &DatasetAccess) -> &'static [ResidentSection] {
    match access.site.site.resident == Residency::Counts && access.dataset.files.withdrawn.is_empty() {
        true => &[ResidentSection::Keys, ResidentSection::Counts],
        false => &[ResidentSection::Keys],
    }
}

/// Removes the pages of other workers' runs, and loads the missing ones as far as they fit.
/// It calls `on_first_copies_loaded` before it starts the second copies.
pub(super) async fn load_dataset(
    access: &DatasetAccess,
    assignment: &RunAssignment,
    on_first_copies_loaded: impl FnOnce(),
) -> Result<(), TaskError> {
    let (cache, dataset) = (&access.site.worker.cache, &access.dataset);
    let (summary, mut pages) = (access.get_summary_head(0).await?, Vec::new());
    cache.resident.create_directory(&dataset.resident, || list_page_starts(dataset, &summary));
    for &section in list_sections(access) {
        pages.extend(assignment.plan_pages(dataset, &summary, section));
        tokio::task::yield_now().await;
    }
    let get_priority = |id| Some(pages[pages.binary_search_by_key(&id, |page| page.id).ok()?].priority);
    let assigned_size = pages.iter().filter(|page| page.priority.is_first_copy()).map(PlannedPage::get_size).sum();
    cache.update_resident(|store| store.assign_pages(&dataset.resident, assigned_size, get_priority));
    {
        let resident_pages = dataset.resident.read_pages();
        pages.retain(|page| resident_pages.get_content(page.id).is_none());
    }
    // A batch is read with few requests if its pages ascend in the file.
    pages.sort_by_key(|page| page.read.range.start);

    let loader = Loader { access, assignment, pages: &pages };
    loader.load_pages(Priority::FirstKeys).await?;
    loader.load_pages(Priority::FirstCounts).await?;
    // A probe needs the people of its contig. Few contigs need a read for them, which a task repeats after a failure.
    let has_records = |&number: &u32| summary.contigs.contains_key(&dataset.contigs[number as usize].key);
    let contig_numbers = Vec::from_iter((0..dataset.contigs.len() as u32).filter(has_records));
    let derive_people = stream::iter(contig_numbers).for_each(|number| access.get_people(number).map(drop));
    let _ = timeout(PEOPLE_TIMEOUT, derive_people).await;
    on_first_copies_loaded();
    loader.load_pages(Priority::SecondKeys).await?;
    loader.load_pages(Priority::SecondCounts).await
}

/// Pages of one priority, in the order of the file.
type Batch<'a> = Vec<&'a PlannedPage>;

struct Loader<'a> {
    access: &'a DatasetAccess,
    assignment: &'a RunAssignment,
    pages: &'a [PlannedPage],
}

impl Loader<'_> {
    async fn load_pages(&self, priority: Priority) -> Result<(), TaskError> {
        let (mut batches, mut batch_size) = (Vec::<Batch>::new(), 0);
        for page in self.pages.iter().filter(|page| page.priority == priority) {
            if batches.is_empty() || batch_size + page.get_size() > MAX_BATCH_SIZE {
                batches.push(Vec::new());
                batch_size = 0;
            }
            batch_size += page.get_size();
            batches.last_mut().expect("there is a batch").push(page);
        }
        let loads = Vec::from_iter(batches.into_iter().map(|batch| self.load_batch(batch, priority)));
        stream::iter(loads).buffer_unordered(MAX_CONCURRENT_BATCH_COUNT).try_collect().await
    }

    async fn load_batch(&self, mut batch: Batch<'_>, priority: Priority) -> Result<(), TaskError> {
        let (site, dataset) = (&self.access.site, &self.access.dataset);
        let (budget, mut retry_delay) = (&site.worker.job_memory[WorkClass::Scan as usize], PEER_RETRY_DELAYS.0);
        loop {
            let batch_size = batch.iter().map(|page| page.get_size()).sum();
            let permit =
                budget.reserve_ranked_memory(&site.site.id, site.context.user, priority as u128, batch_size).await;
            if dataset.is_unloaded() || !site.worker.cache.resident.admit_page(dataset, priority, batch[0].get_size()) {
                return Ok(());
            }
            let have_peers_ended = self.copy_from_peers(&mut batch, priority).await;
            if batch.is_empty() {
                return Ok(());
            }
            // The holder of the first copy reads it from the site.
            if have_peers_ended || priority.is_first_copy() {
                return self.read_from_site(&batch, priority).await;
            }
            drop(permit);
            sleep(retry_delay).await;
            retry_delay = PEER_RETRY_DELAYS.1.min(2 * retry_delay);
        }
    }

    /// Removes from `batch` what another reader has. Returns false if one of them is still loading.
    async fn copy_from_peers(&self, batch: &mut Batch<'_>, priority: Priority) -> bool {
        let (worker, mut have_peers_ended) = (&self.access.site.worker, true);
        for (id, address) in self.assignment.iter_other_readers() {
            if batch.is_empty() {
                break;
            }
            let ids = batch.iter().map(|page| page.id).collect();
            let request = FetchPages { version: self.access.dataset.definition.version, ids };
            let channel = worker.transport.get_node_channel(address, *id, Lane::Bulk);
            let Ok(Ok(response)) = timeout(PEER_TIMEOUT, channel.call(&request)).await else { continue };
            have_peers_ended &= response.has_ended_load;
            let (mut contents, mut copies) = (response.pages.into_iter(), Vec::new());
            batch.retain(|page| {
                let content = contents.next().flatten().filter(|content| page.read.verify(content).is_ok());
                content.map(|content| copies.push((page.id, content))).is_none()
            });
            self.insert_pages(priority, copies);
        }
        have_peers_ended
    }

    async fn read_from_site(&self, batch: &Batch<'_>, priority: Priority) -> Result<(), TaskError> {
        let reads = batch.iter().map(|page| page.read.clone()).collect_vec();
        let reader = PageReader { access: self.access, reads: &reads, file_numbers: &[0] };
        let requests =
            reader.group_reads((0..reads.len()).collect()).into_iter().map(|indexes| reader.read_pages(indexes));
        let pages = try_join_all(requests).await?.into_iter().flatten();
        self.insert_pages(priority, pages.map(|(index, content)| (batch[index].id, content)).collect());
        Ok(())
    }

    fn insert_pages(&self, priority: Priority, pages: Vec<(PageId, Bytes)>) {
        let DatasetAccess { site, dataset } = self.access;
        if !pages.is_empty() {
            site.worker.cache.update_resident(|store| store.insert_pages(dataset, priority, pages));
        }
    }
}
