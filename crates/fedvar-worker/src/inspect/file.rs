//! Pins one file with its index, and checks that the file is whole and that the index is its own.

use std::sync::Arc;

use fedvar_formats::bgzf::{EOF_MARKER, MAX_BLOCK_SIZE, has_no_data_after};
use fedvar_formats::{Header, Index, VirtualOffset};
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::file::{FileEntry, PinnedObject};
use fedvar_protocol::inspection::{
    FileDefinition, FileMeasurements, FileRequest, InspectedFile, InspectionOptions, NameHash, ReadPeople, SampleList,
};
use fedvar_protocol::task::TaskError;
use fedvar_storage::ReadError;

use super::Inspection;
use super::contigs::{ContigInspector, Evidence};
use super::summary::inspect_file_summary;
use crate::error::{FileError, retry_corruption};
use crate::schedule::memory_budget::MemoryPermit;
use crate::source::indexes::read_index;
use crate::source::site_access::SiteAccess;
use crate::worker::Worker;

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
    header: Header,
    definition: FileDefinition,
    /// Accounts for `header`.
    _permit: MemoryPermit,
}

impl FileReport {
    fn new(mut file: InspectedFile, header: Header, definition: FileDefinition, permit: MemoryPermit) -> Self {
        let people = (header.compute_sample_digest(), &definition.person, &definition.sample_prefix);
        file.entry.sample_list_digest = blake3::hash(&fedvar_protocol::codec::encode(&people)).into();
        Self { file, header, definition, _permit: permit }
    }

    pub fn list_people(&self) -> SampleList {
        let name_hashes = self.header.sample_names.iter().map(|name| self.definition.identify_person(name)).collect();
        SampleList {
            digest: self.file.entry.sample_list_digest,
            name_hashes,
            header_hash: Some(self.header.hash_sample_names()),
        }
    }
}

/// A whole file with its index. Its entry has no contigs yet.
struct OpenFile {
    entry: FileEntry,
    header: Header,
    index: Index,
    permit: MemoryPermit,
}

pub(super) async fn inspect_file(
    inspection: &Inspection,
    file_index: u32,
    request: FileRequest,
) -> Result<FileReport, TaskError> {
    let FileRequest { definition, previous } = request;
    if let Some(mut previous) = previous.filter(|previous| is_reusable(inspection, &definition, previous))
        && let Some((header, permit)) = read_unchanged_header(&inspection.access, &previous).await?
    {
        inspection.scan_sizes.lock().push((file_index, 0));
        // An earlier release can have read fewer keys of the header.
        (previous.entry.layout, previous.measurements.signature) = (header.layout.clone(), header.signature.clone());
        return Ok(FileReport::new(previous, header, definition, permit));
    }
    let OpenFile { mut entry, header, index, permit } = open_file(&inspection.access, &definition).await?;
    let mut evidence = if inspection.options.trusts_index { Evidence::Samples } else { Evidence::Scan };
    if let Some(path) = &definition.summary_path
        && let Some((pin, summary)) = inspect_file_summary(inspection, file_index, path, &entry).await?
    {
        entry.evidence_version = summary.head.evidence_version;
        (entry.summary, evidence) = (Some(pin), Evidence::Summary(summary));
    }
    match evidence {
        Evidence::Scan => inspection.scan_sizes.lock().push((file_index, entry.data.version.size)),
        Evidence::Samples => inspection.scan_sizes.lock().push((file_index, 0)),
        Evidence::Summary(_) => {}
    }
    let inspector = ContigInspector {
        inspection,
        object: &entry.data,
        index: &index,
        header: &header,
        sample_digest: header.compute_sample_digest(),
        evidence: &evidence,
    };
    let (contigs, survey) = match inspection.options.is_dry_run {
        true => Default::default(),
        false => inspector.inspect_contigs().await.map_err(|error| error.into_task_error(&definition.path))?,
    };
    let (is_verified, read_sizes);
    ((entry.contigs, read_sizes), is_verified) = (contigs.into_iter().unzip(), evidence.is_exhaustive());
    if is_verified {
        let reject_file = |cause: &str| FileError::Invalid(cause.into()).into_task_error(&definition.path);
        survey.kinds.check_genotyping(entry.sample_count).map_err(reject_file)?;
        (entry.content, entry.lacks_genotypes) = (survey.kinds.to_content(), survey.kinds.lacks_genotypes());
    }
    let header_size = header.compressed_size;
    let measurements = FileMeasurements {
        read_sizes,
        header_size,
        is_verified,
        survey,
        omits_clusters: false,
        signature: header.signature.clone(),
        is_erased: false,
    };
    Ok(FileReport::new(InspectedFile { entry, measurements, is_reused: false }, header, definition, permit))
}

/// Returns whether `previous` would be the result for `definition` if no object has changed.
fn is_reusable(inspection: &Inspection, definition: &FileDefinition, previous: &InspectedFile) -> bool {
    let entry = &previous.entry;
    entry.evidence_version == EvidenceVersion::CURRENT
        && is_thorough(&previous.measurements, entry.summary.is_some(), inspection.options)
        && definition.index_path.as_ref().is_none_or(|path| *path == entry.index.path)
        && definition.summary_path.as_ref() == entry.summary.as_ref().map(|summary| &summary.object.path)
}

/// Returns whether `measurements` have all that an inspection with `options` would measure.
fn is_thorough(measurements: &FileMeasurements, has_summary: bool, options: InspectionOptions) -> bool {
    if has_summary { !options.compares_content } else { measurements.is_verified != options.trusts_index }
}

/// Makes one request for each object of `file`, and returns `None` if one of them has changed or is gone.
async fn read_unchanged_header(
    access: &SiteAccess,
    file: &InspectedFile,
) -> Result<Option<(Header, MemoryPermit)>, TaskError> {
    let (entry, header_size) = (&file.entry, file.measurements.header_size);
    let budget = &access.worker.inspection_memory;
    let permit = budget.reserve_memory(&access.site.id, access.context.user, header_size * EXPANSION_FACTOR).await;
    let read_header = retry_corruption(|| async {
        let prefix = access.read_range(&entry.data, 0..header_size).await?;
        access.run_job(move || Ok(Header::parse(&prefix)?)).await
    });
    let verify_objects = async {
        access.reader.verify_object(&entry.index, access.context).await?;
        match &entry.summary {
            Some(summary) => Ok(access.reader.verify_object(&summary.object, access.context).await?),
            None => Ok(()),
        }
    };
    // A cancelled read would keep its permit, so both run to their end.
    let (header, verification) = tokio::join!(read_header, verify_objects);
    match verification.and(header).map_err(|error: FileError| error.into_task_error(&entry.data.path)) {
        Err(TaskError::InvalidData(_)) => Ok(None),
        header => Ok(header?.map(|header| (header, permit))),
    }
}

async fn open_file(access: &SiteAccess, paths: &FileDefinition) -> Result<OpenFile, TaskError> {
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
    let header_size = first_record.map(|offset| offset.block_offset() + MAX_BLOCK_SIZE as u64);
    let (header, is_first_record_indexed) =
        retry_corruption(|| read_header(access, &data, header_size, first_record)).await.map_err(describe_error)?;
    header.check_forced_names(paths).map_err(|cause| describe_error(FileError::Invalid(cause)))?;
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
    let entry = FileEntry {
        data,
        index: index_object,
        index_digest,
        summary: None,
        layout: header.layout.clone(),
        sample_count: header.sample_names.len() as u32,
        sample_list_digest: header.compute_sample_digest(),
        contigs: Vec::new(),
        content: Default::default(),
        call_set: None,
        is_one_person: false,
        lacks_genotypes: false,
        targets: None,
        evidence_version: EvidenceVersion::CURRENT,
    };
    Ok(OpenFile { entry, header, index, permit })
}

pub(super) fn describe_mismatch(reason: &str) -> FileError {
    FileError::Invalid(format!("the index is stale or belongs to another file: {reason}; rebuild the index"))
}

pub(super) fn describe_missed_record(position: u64) -> FileError {
    describe_mismatch(&format!("it does not find the record at position {position}"))
}

/// Unwraps a property of the records at an offset of the index.
pub(super) fn require_record<T>(property: Option<T>) -> Result<T, FileError> {
    property.ok_or_else(|| describe_mismatch("no record starts at one of its offsets"))
}

async fn pin_index(access: &SiteAccess, paths: &FileDefinition) -> Result<PinnedObject, TaskError> {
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

pub(crate) async fn read_people(worker: Arc<Worker>, request: ReadPeople) -> Result<Vec<NameHash>, TaskError> {
    let ReadPeople { site, object, header_size, definition } = request;
    let access = SiteAccess::for_registration(worker, &site)?;
    let memory_size = header_size.unwrap_or(FIRST_HEADER_READ_SIZE).saturating_mul(EXPANSION_FACTOR);
    let _permit = access.worker.inspection_memory.reserve_memory(&site, access.context.user, memory_size).await;
    let header = retry_corruption(|| read_header(&access, &object, header_size, None)).await;
    let (header, _) = header.map_err(|error| error.into_task_error(&object.path))?;
    Ok(header.sample_names.iter().map(|name| definition.identify_person(name)).collect())
}

/// Returns the header, and whether no record lies between it and `first_record`.
async fn read_header(
    access: &SiteAccess,
    object: &PinnedObject,
    expected_size: Option<u64>,
    first_record: Option<VirtualOffset>,
) -> Result<(Header, bool), FileError> {
    let size = object.version.size;
    let mut read_size = expected_size.filter(|&size| size <= MAX_HEADER_READ_SIZE).unwrap_or(FIRST_HEADER_READ_SIZE);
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
