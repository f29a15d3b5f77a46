//! Serves the calls of registration.

mod assembly;
mod contigs;
mod file;
mod offsets;
mod samples;
mod spans;
mod summary;

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_protocol::codec;
use fedvar_protocol::inspection::{InspectFiles, InspectionItem, ListObjects, ReadObject, SampleList};
use fedvar_protocol::task::TaskError;
use fedvar_rpc::{MAX_MESSAGE_SIZE, ResponseSender, RpcError};
use futures::{StreamExt, stream};

use self::file::{FileReport, inspect_file};
pub(crate) use self::spans::check_indexed_spans;
use crate::source::site_access::{BACKGROUND_CONTEXT, SiteAccess};
use crate::worker::Worker;

const MAX_CONCURRENT_FILE_COUNT: usize = 64;

pub(crate) async fn inspect_files(
    worker: Arc<Worker>,
    request: InspectFiles,
    sender: ResponseSender<InspectFiles>,
) -> Result<(), RpcError> {
    let reference = worker.datasets.open_reference(&request.assembly).await;
    let access = SiteAccess::new(worker, &request.site, BACKGROUND_CONTEXT);
    let full_scan = request.full_scan;
    let start_inspection = |(file_index, paths)| {
        let (access, reference) = (access.clone(), reference.clone());
        // A separate task keeps reading while the sender waits.
        let inspection = tokio::spawn(async move { inspect_file(&access?, &paths, reference?, full_scan).await });
        let inspection = tokio_util::task::AbortOnDropHandle::new(inspection);
        async move { (file_index, inspection.await.unwrap_or_else(|_| Err(crate::error::describe_panic()))) }
    };
    let mut reports =
        stream::iter((0..).zip(request.files)).map(start_inspection).buffer_unordered(MAX_CONCURRENT_FILE_COUNT);
    let (mut sent_sample_lists, mut sent_contig_lists) = (HashSet::new(), HashSet::new());
    while let Some((file_index, report)) = reports.next().await {
        if let Ok(FileReport { file, header, .. }) = &report {
            let digest = file.entry.sample_list_digest;
            if sent_sample_lists.insert(digest) {
                let name_hashes = header.sample_names.iter().map(hash_sample_name).collect();
                sender.send(&InspectionItem::SampleList(SampleList { digest, name_hashes })).await?;
            }
            let lengths: Vec<_> =
                header.contigs.iter().filter_map(|contig| Some((contig.name.clone(), contig.length?))).collect();
            if sent_contig_lists.insert(blake3::hash(&codec::encode(&lengths))) {
                sender.send(&InspectionItem::ContigLengths { file_index, lengths }).await?;
            }
        }
        sender.send(&InspectionItem::File { file_index, outcome: report.map(|report| report.file) }).await?;
    }
    Ok(())
}

fn hash_sample_name(name: &str) -> [u8; 16] {
    *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a digest has 32 bytes")
}

pub(crate) async fn read_object(worker: Arc<Worker>, request: ReadObject) -> Result<Bytes, TaskError> {
    let ReadObject { site, path, max_size } = request;
    let access = SiteAccess::new(worker, &site, BACKGROUND_CONTEXT)?;
    let object = access.reader.pin_object(&path, access.context).await?;
    let (size, max_size) = (object.version.size, max_size.min(MAX_MESSAGE_SIZE as u64 - 1024));
    if size > max_size {
        return Err(TaskError::InvalidData(format!("file {path:?} has {size} bytes, above the limit of {max_size}")));
    }
    access.read_range(&object, 0..size).await.map_err(|error| error.into_task_error(&path))
}

pub(crate) async fn list_objects(worker: Arc<Worker>, request: ListObjects) -> Result<Vec<String>, TaskError> {
    let access = SiteAccess::new(worker, &request.site, BACKGROUND_CONTEXT)?;
    Ok(access.reader.list_objects(&request.prefix, request.max_count, access.context).await?)
}
