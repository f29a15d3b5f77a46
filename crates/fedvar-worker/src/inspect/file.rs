//! Pins one file with its index, and checks that the file is whole and that the index is its own.

use std::sync::Arc;

use fedvar_formats::bgzf::{EOF_MARKER, MAX_BLOCK_SIZE, has_no_data_after};
use fedvar_formats::{Header, VirtualOffset};
use fedvar_protocol::file::{FileEntry, PinnedObject};
use fedvar_protocol::inspection::{FilePaths, InspectedFile};
use fedvar_protocol::task::TaskError;
use fedvar_reference::Reference;
use fedvar_storage::ReadError;
use futures::future::OptionFuture;

use super::contigs::ContigInspector;
use super::summary::inspect_summary;
use crate::error::{FileError, retry_corruption};
use crate::schedule::memory_budget::MemoryPermit;
use crate::source::indexes::read_index;
use crate::source::site_access::SiteAccess;

/// Holds the header of 75,000 samples. Each further read is four times as large.
const FIRST_HEADER_READ_SIZE: u64 = 256 << 10;
const MAX_HEADER_READ_SIZE: u64 = 64 << 20;
/// The most bytes without a record that can follow the header or the last indexed record.
const MAX_PADDING_SIZE: u64 = 4 * MAX_BLOCK_SIZE as u64;
/// The assumed ratio of a parsed header or index to its compressed bytes.
const EXPANSION_FACTOR: u64 = 16;
/// The size of a parsed header of 75,000 samples.
const MAX_HEADER_MEMORY_SIZE: u64 = 4 << 20;

pub(super) struct FileReport {
    pub file: InspectedFile,
    pub header: Header,
    /// Accounts for `header`.
    _permit: MemoryPermit,
}

pub(super) async fn inspect_file(
    access: &SiteAccess,
    paths: &FilePaths,
    reference: Option<Arc<Reference>>,
    full_scan: bool,
) -> Result<FileReport, TaskError> {
    let describe_error = |error: FileError| error.into_task_error(&paths.path);
    let (data, index_object) =
        tokio::join!(access.reader.pin_object(&paths.path, access.context), pin_index(access, paths));
    let (data, index_size) = (data?, index_object.as_ref().map_or(0, |object| object.version.size));
    let size = data.version.size.min(MAX_HEADER_MEMORY_SIZE / EXPANSION_FACTOR).saturating_add(index_size);
    let budget = &access.worker.inspection_memory;
    let permit =
        budget.reserve_memory(&access.site.id, access.context.user, size.saturating_mul(EXPANSION_FACTOR)).await;
    let load_index = async {
        let object = index_object?;
        let (index, digest) = read_index(access, &object, None).await?;
        Ok::<_, TaskError>((object, index, digest))
    };
    let index = load_index.await;
    let indexed_ranges = index.iter().flat_map(|(_, index, _)| index.list_contigs()).map(|contig| contig.range);
    let (first_record, last_end) =
        (indexed_ranges.clone().map(|range| range.start).min(), indexed_ranges.map(|range| range.end).max());
    // The header's error comes first, because a plain gzip file has no index to find.
    let (header, is_first_record_indexed) =
        retry_corruption(|| read_header(access, &data, first_record)).await.map_err(describe_error)?;
    let (index_object, index, index_digest) = index?;
    let describe_end_error = |error| match error {
        FileError::Format(_) => describe_error(describe_mismatch("no valid block is at its last offset")),
        error => describe_error(error),
    };
    let check_end = || check_file_end(access, &data, last_end.unwrap_or(header.end));
    retry_corruption(check_end).await.map_err(describe_end_error)?;
    if !is_first_record_indexed {
        return Err(describe_error(describe_mismatch("its first offset does not follow the header")));
    }
    let mut entry = FileEntry {
        data,
        index: index_object,
        index_digest,
        summary: None,
        layout: header.layout.clone(),
        sample_count: header.sample_names.len() as u32,
        sample_list_digest: header.compute_sample_digest(),
        contigs: Vec::new(),
        content: Default::default(),
        is_one_person: false,
        lacks_genotypes: false,
        targets: None,
    };
    let summary =
        paths.summary_path.as_ref().map(|path| inspect_summary(access, path, &entry, reference.as_deref(), full_scan));
    let (pinned_summary, summary) = OptionFuture::from(summary).await.transpose()?.unzip();
    let (object, summary) = (&entry.data, pinned_summary.as_ref().map(|pin| &pin.object).zip(summary.as_ref()));
    let inspector = ContigInspector { access, object, index: &index, header: &header, reference, summary };
    let (contigs, read_sizes) = inspector.inspect_contigs(full_scan).await.map_err(describe_error)?.into_iter().unzip();
    (entry.contigs, entry.summary) = (contigs, pinned_summary);
    Ok(FileReport { file: InspectedFile { entry, read_sizes }, header, _permit: permit })
}

pub(super) fn describe_mismatch(reason: &str) -> FileError {
    FileError::Invalid(format!("the index is stale or belongs to another file: {reason}; rebuild the index"))
}

async fn pin_index(access: &SiteAccess, paths: &FilePaths) -> Result<PinnedObject, TaskError> {
    if let Some(index_path) = &paths.index_path {
        return Ok(access.reader.pin_object(index_path, access.context).await?);
    }
    let path = &paths.path;
    for extension in ["tbi", "csi"] {
        match access.reader.pin_object(&format!("{path}.{extension}"), access.context).await {
            Err(ReadError::NotFound { .. }) => {}
            outcome => return Ok(outcome?),
        }
    }
    let reason = format!("it has no index at \"{path}.tbi\" or \"{path}.csi\"; index it, or set index_path");
    Err(FileError::Invalid(reason).into_task_error(path))
}

/// Returns the header, and whether no record lies between it and `first_record`.
async fn read_header(
    access: &SiteAccess,
    object: &PinnedObject,
    first_record: Option<VirtualOffset>,
) -> Result<(Header, bool), FileError> {
    let size = object.version.size;
    let indexed_header_size = first_record.map(|offset| offset.block_offset() + MAX_BLOCK_SIZE as u64);
    let mut read_size =
        indexed_header_size.filter(|&size| size <= MAX_HEADER_READ_SIZE).unwrap_or(FIRST_HEADER_READ_SIZE);
    loop {
        let prefix = access.read_range(object, 0..read_size.min(size)).await?;
        let parse_header = move || {
            let Some(header) = Header::parse(&prefix)? else { return Ok(None) };
            let is_indexed = first_record.map_or(Ok(true), |offset| header.precedes(&prefix, offset))?;
            Ok(Some((header, is_indexed)))
        };
        match access.run_job(parse_header).await? {
            Some(outcome) => return Ok(outcome),
            None if read_size >= size => {
                return Err(FileError::Invalid("it is empty or truncated in its header".into()));
            }
            None if read_size >= MAX_HEADER_READ_SIZE => {
                return Err(FileError::Invalid(format!("its header exceeds {MAX_HEADER_READ_SIZE} compressed bytes")));
            }
            None => read_size = MAX_HEADER_READ_SIZE.min(4 * read_size),
        }
    }
}

/// Requires the end-of-file marker, and no record after `last_end`.
async fn check_file_end(access: &SiteAccess, object: &PinnedObject, last_end: VirtualOffset) -> Result<(), FileError> {
    let size = object.version.size;
    let marker_start = size.saturating_sub(EOF_MARKER.len() as u64);
    let is_near_end = (size.saturating_sub(MAX_PADDING_SIZE)..=size).contains(&last_end.block_offset());
    let start = if is_near_end { last_end.block_offset().min(marker_start) } else { marker_start };
    let tail = access.read_range(object, start..size).await?;
    let check_tail = move || {
        if !tail.ends_with(&EOF_MARKER) {
            return Err(FileError::MissingEndMarker);
        }
        if last_end.block_offset() > size {
            return Err(describe_mismatch("it points past the end of the file, which can be truncated"));
        }
        if !is_near_end || !has_no_data_after(&tail[(last_end.block_offset() - start) as usize..], last_end)? {
            return Err(describe_mismatch("records follow its last offset"));
        }
        Ok(())
    };
    access.run_job(check_tail).await
}
