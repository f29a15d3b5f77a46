//! Serves the calls of registration.

mod contigs;
mod dataset_summary;
mod file;
mod samples;
mod scan;
mod summary;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use fedvar_protocol::catalog::Assembly;
use fedvar_protocol::file::is_data_path;
use fedvar_protocol::inspection::{InspectFiles, InspectionItem, InspectionOptions, ListObjects, ReadObject};
use fedvar_protocol::task::{DataFailure, TaskError};
use fedvar_reference::Reference;
use fedvar_rpc::{MAX_MESSAGE_SIZE, ResponseSender, RpcError};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

pub(crate) use self::dataset_summary::inspect_summary;
use self::file::inspect_file;
pub(crate) use self::file::read_people;
use crate::source::site_access::SiteAccess;
use crate::worker::Worker;

const MAX_CONCURRENT_FILE_COUNT: usize = 64;
const MAX_OBJECT_READ_COUNT: usize = 4;
const MAX_LISTING_SIZE: usize = MAX_MESSAGE_SIZE - (1 << 20);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// What the files of one call share.
struct Inspection {
    access: SiteAccess,
    assembly: Arc<Assembly>,
    reference: Option<Arc<Reference>>,
    options: InspectionOptions,
    /// The next [`InspectionItem::Progress`].
    scan_sizes: Mutex<Vec<(u32, u64)>>,
    read_size: AtomicU64,
}

impl Inspection {
    async fn new(worker: Arc<Worker>, request: &InspectFiles) -> Result<Arc<Self>, TaskError> {
        Ok(Arc::new(Self {
            reference: worker.datasets.open_reference(&request.assembly).await?,
            access: SiteAccess::for_registration(worker, &request.site)?,
            assembly: request.assembly.clone(),
            options: request.options,
            scan_sizes: Mutex::default(),
            read_size: AtomicU64::default(),
        }))
    }

    fn take_progress(&self) -> InspectionItem {
        let scan_sizes = std::mem::take(&mut *self.scan_sizes.lock());
        InspectionItem::Progress { scan_sizes, read_size: self.read_size.swap(0, Relaxed) }
    }
}

pub(crate) async fn inspect_files(
    worker: Arc<Worker>,
    request: InspectFiles,
    sender: ResponseSender<InspectFiles>,
) -> Result<(), RpcError> {
    let inspection = Inspection::new(worker, &request).await;
    let start_inspection = |(file_index, request)| {
        let inspection = inspection.clone();
        // A separate task keeps reading while the sender waits.
        let task = tokio::spawn(async move { inspect_file(&*inspection?, file_index, request).await });
        let task = tokio_util::task::AbortOnDropHandle::new(task);
        async move { (file_index, task.await.unwrap_or_else(|_| Err(crate::error::describe_panic()))) }
    };
    let mut reports =
        stream::iter((0..).zip(request.files)).map(start_inspection).buffer_unordered(MAX_CONCURRENT_FILE_COUNT);
    let mut sent_sample_lists = HashSet::new();
    loop {
        let next_report = tokio::time::timeout(PROGRESS_INTERVAL, reports.next()).await;
        if let Ok(inspection) = &inspection {
            sender.send(&inspection.take_progress()).await?;
        }
        let Ok(next_report) = next_report else { continue };
        let Some((file_index, report)) = next_report else { return Ok(()) };
        if let Ok(report) = &report
            && sent_sample_lists.insert(report.file.entry.sample_list_digest)
        {
            sender.send(&InspectionItem::SampleList(report.list_people())).await?;
        }
        sender.send(&InspectionItem::File { file_index, outcome: report.map(|report| report.file) }).await?;
    }
}

/// Reads the object until two consecutive reads agree. It has no checksum and needs no validator, so only that detects
/// damage in transit, or a replacement between the requests of one read.
pub(crate) async fn read_object(worker: Arc<Worker>, request: ReadObject) -> Result<Bytes, TaskError> {
    let ReadObject { site, path, max_size } = request;
    let access = SiteAccess::for_registration(worker, &site)?;
    let object = access.reader.pin_size(&path, access.context).await?;
    let (size, max_size) = (object.version.size, max_size.min(MAX_MESSAGE_SIZE as u64 - 1024));
    if size > max_size {
        return Err(DataFailure::FileTooLarge { path, size, max_size }.into());
    }
    let mut previous_digest = None;
    for _ in 0..MAX_OBJECT_READ_COUNT {
        let bytes = access.read_range(&object, 0..size).await.map_err(|error| error.into_task_error(&path))?;
        let digest = blake3::hash(&bytes);
        if previous_digest.replace(digest) == Some(digest) {
            return Ok(bytes);
        }
    }
    let cause =
        format!("its content differed in each of {MAX_OBJECT_READ_COUNT} reads; register it when it is written");
    Err(DataFailure::InvalidFile { path, cause }.into())
}

/// Returns only the variant files, and the objects whose paths add one extension to theirs.
pub(crate) async fn list_objects(worker: Arc<Worker>, request: ListObjects) -> Result<Vec<String>, TaskError> {
    let access = SiteAccess::for_registration(worker, &request.site)?;
    let mut paths = access.reader.list_objects(&request.prefix, request.max_count, access.context).await?;
    paths.retain(|path| is_data_path(path) || path.rsplit_once('.').is_some_and(|(stem, _)| is_data_path(stem)));
    if paths.iter().map(|path| path.len() + 2).sum::<usize>() > MAX_LISTING_SIZE {
        let cause = format!(
            "the paths of the variant files and indexes under this prefix exceed {} MiB; use a longer prefix, a \
             manifest or a dataset summary",
            MAX_LISTING_SIZE >> 20
        );
        return Err(DataFailure::InvalidFile { path: request.prefix, cause }.into());
    }
    Ok(paths)
}
