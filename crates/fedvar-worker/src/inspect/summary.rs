//! Pins a summary, and checks that it was made from the registered file and reference.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use fedvar_coverage::survey::SurveyedContig;
use fedvar_formats::FormatError;
use fedvar_formats::description::{FileDescription, SummaryDescription};
use fedvar_formats::summary::{
    MAX_WHOLLY_SAMPLED_SIZE, MIN_FILE_SUMMARY_VERSION, PREFIX_SIZE, PagedSummary, SourceContent, SourceIdentity,
    TRAILER_SIZE, compute_sampled_digest, list_content_chunks, list_sampled_ranges, read_format_version,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::RecordKinds;
use fedvar_genome::genotype_sample::GenotypeSample;
use fedvar_protocol::Digest;
use fedvar_protocol::file::{FileEntry, PinnedObject, PinnedSummary};
use fedvar_protocol::inspection::InspectionOptions;
use fedvar_protocol::task::TaskError;
use fedvar_reference::Reference;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::Inspection;
use crate::error::{FileError, retry_corruption};
use crate::source::site_access::SiteAccess;

/// A file of up to this size is always hashed whole.
const MAX_HASHED_FILE_SIZE: u64 = 256 << 20;
const MAX_CONCURRENT_CHUNK_COUNT: usize = 16;

pub(super) struct FileSummary {
    pub head: Box<PagedSummary>,
    pub contigs: Vec<SurveyedContig>,
    pub classification: RecordKinds,
    pub genotypes: GenotypeSample,
}

/// Returns `None` if the file must be scanned, because the summary precedes [`MIN_FILE_SUMMARY_VERSION`], or has merged
/// contigs that the assembly keeps apart. `source` needs no `contigs` yet.
pub(super) async fn inspect_file_summary(
    inspection: &Inspection,
    file_index: u32,
    path: &str,
    source: &FileEntry,
) -> Result<Option<(PinnedSummary, FileSummary)>, TaskError> {
    let (access, describe_error) = (&inspection.access, |error: FileError| error.into_task_error(path));
    let object = access.reader.pin_object(path, access.context).await?;
    let prefix = access.read_range(&object, 0..object.version.size.min(PREFIX_SIZE as u64)).await;
    let prefix = prefix.map_err(describe_error)?.to_vec();
    if read_format_version(&prefix).map_err(|error| describe_error(error.into()))? < MIN_FILE_SUMMARY_VERSION {
        return Ok(None);
    }
    let identity = if inspection.options.is_dry_run { None } else { Some(compute_identity(inspection, source).await?) };
    let (pin, head, description) = read_paged_head(access, object, None).await.map_err(describe_error)?;
    let description = SummaryDescription::decode(&description).map_err(|error| describe_error(error.into()))?;
    let SummaryDescription::File(description) = description else {
        let reason = "it is the summary of a whole dataset; register it as summary_path, in place of files";
        return Err(describe_error(FileError::Invalid(reason.into())));
    };
    if let Some(property) = identity.and_then(|identity| description.identity.find_difference(&identity)) {
        return Err(describe_error(FormatError::SummaryMismatch(property).into()));
    }
    let (content, modification_time_s) = (description.content.as_ref(), description.modification_time_s);
    compare_content(inspection, file_index, &source.data, &pin.object, content, modification_time_s).await?;
    let is_resolved_equally =
        |contig: &SurveyedContig| inspection.assembly.resolve_alias(ContigKey::new(&contig.name)) == contig.key;
    let is_usable = description.contigs.iter().all(is_resolved_equally);
    let FileDescription { mut contigs, classification, genotypes, interval_links, .. } = description;
    contigs.iter_mut().zip(interval_links).for_each(|(contig, links)| contig.survey.interval_links = links);
    Ok(is_usable.then(|| (pin, FileSummary { head: head.into(), contigs, classification, genotypes })))
}

/// Returns the pin, the head and the verified description of a paged summary. If `tail_offset` is the
/// offset of the description, that takes one read.
pub(super) async fn read_paged_head(
    access: &SiteAccess,
    object: PinnedObject,
    tail_offset: Option<u64>,
) -> Result<(PinnedSummary, PagedSummary, Bytes), FileError> {
    let size = object.version.size;
    let read_parts = || async {
        let tail_offset = tail_offset.unwrap_or(size.saturating_sub(TRAILER_SIZE as u64));
        // The copy releases the read's memory permit, for which a further read may have to wait.
        let tail = Bytes::copy_from_slice(&access.read_range(&object, tail_offset..size).await?);
        let (tail, object) = (&tail, &object);
        let read_range = |range: Range<u64>| async move {
            match range.start.checked_sub(tail_offset) {
                Some(start) => Ok(tail.slice(start as usize..(range.end - tail_offset) as usize)),
                None => access.read_range(object, range).await,
            }
        };
        let range = PagedSummary::locate_head(tail, size)?;
        let bytes = read_range(range.clone()).await?;
        let parse_head = move || Ok((PagedSummary::parse(&bytes, size)?, blake3::hash(&bytes).into()));
        let (head, head_digest) = access.run_job(parse_head).await?;
        let description = Bytes::copy_from_slice(&read_range(head.description.range.clone()).await?);
        head.description.verify(&description)?;
        let pin = PinnedSummary {
            object: object.clone(),
            head_offset: range.start,
            head_size: size - range.start,
            head_digest,
        };
        Ok((pin, head, description))
    };
    retry_corruption(read_parts).await
}

async fn compute_identity(inspection: &Inspection, source: &FileEntry) -> Result<SourceIdentity, TaskError> {
    let read_sample = |range| async { inspection.access.spawn_read(&source.data, range).await.map(|(bytes, _)| bytes) };
    let samples = try_join_all(list_sampled_ranges(source.data.version.size).into_iter().map(read_sample)).await;
    Ok(SourceIdentity {
        size: source.data.version.size,
        index_digest: source.index_digest,
        sampled_digest: compute_sampled_digest(samples.map_err(|error| error.into_task_error(&source.data.path))?),
        sample_list_digest: source.sample_list_digest,
        sample_count: source.sample_count,
        reference_digest: inspection.reference.as_deref().map(Reference::digest),
    })
}

/// Compares the whole of `data` with the `content` that its `summary` states, where samples are not enough.
/// Reports the bytes that this reads as the scan of the file at `file_index`.
async fn compare_content(
    inspection: &Inspection,
    file_index: u32,
    data: &PinnedObject,
    summary: &PinnedObject,
    content: Option<&SourceContent>,
    modification_time_s: Option<i64>,
) -> Result<(), TaskError> {
    let content = select_hashed_content(data, summary, content, modification_time_s, inspection.options);
    let content = content.map_err(|error| error.into_task_error(&summary.path))?;
    // The samples of a small file are all of it.
    let read_count = u64::from(content.is_some()) + u64::from(data.version.size <= MAX_WHOLLY_SAMPLED_SIZE);
    inspection.scan_sizes.lock().push((file_index, read_count * data.version.size));
    let Some(content) = content.filter(|_| !inspection.options.is_dry_run) else { return Ok(()) };
    let digest = hash_content(inspection, data).await.map_err(|error| error.into_task_error(&data.path))?;
    if digest != content.digest {
        return Err(FileError::from(FormatError::SummaryMismatch("the file content")).into_task_error(&summary.path));
    }
    Ok(())
}

/// Returns `content` if the whole of `data` must be compared with it, because the samples are not enough.
/// `modification_time_s` is that of the summarized file.
fn select_hashed_content<'a>(
    data: &PinnedObject,
    summary: &PinnedObject,
    content: Option<&'a SourceContent>,
    modification_time_s: Option<i64>,
    options: InspectionOptions,
) -> Result<Option<&'a SourceContent>, FileError> {
    let Some(content) = content else {
        if options.compares_content && data.version.size > MAX_WHOLLY_SAMPLED_SIZE {
            let reason = "it has no hash of the whole file, which full_scan compares; run `fedvar summarize` again";
            return Err(FileError::Invalid(reason.into()));
        }
        return Ok(None);
    };
    if options.compares_content || data.version.size <= MAX_HASHED_FILE_SIZE {
        return Ok(Some(content));
    }
    let parse_time = |object: &PinnedObject| {
        let time = httpdate::parse_http_date(object.version.last_modified.as_ref()?).ok()?;
        Some(time.duration_since(UNIX_EPOCH).ok()?.as_secs().cast_signed())
    };
    let has_same_name = data.path.rsplit('/').next() == Some(&content.file_name);
    let is_newer = parse_time(summary).is_some_and(|summary_time| parse_time(data) > Some(summary_time));
    if modification_time_s.is_some() && !options.trusts_index {
        if has_same_name && parse_time(data) == modification_time_s {
            return Ok(None);
        }
        // A copy, as to a bucket, has a new time. A file that was touched since is refused without a read.
        if !is_newer {
            return Ok(Some(content));
        }
    }
    let discrepancy = if is_newer {
        "it is older than its file".to_owned()
    } else if !has_same_name {
        format!("it was made from a file named {:?}", content.file_name)
    } else {
        return Ok(None);
    };
    Err(FileError::Invalid(format!(
        "{discrepancy}, so it may not describe {:?}; run `fedvar summarize` again, copy the summary after the file and \
         keep the file's name, or register with full_scan to compare the whole file",
        data.path
    )))
}

async fn hash_content(inspection: &Inspection, object: &PinnedObject) -> Result<Digest, FileError> {
    let access = &inspection.access;
    let hash_chunk = |range| async move {
        let bytes = access.read_range(object, range).await?;
        inspection.read_size.fetch_add(bytes.len() as u64, Relaxed);
        access.run_job(move || Ok(Digest::from(blake3::hash(&bytes)))).await
    };
    let chunks = stream::iter(list_content_chunks(object.version.size));
    Ok(compute_sampled_digest(
        chunks.map(hash_chunk).buffered(MAX_CONCURRENT_CHUNK_COUNT).try_collect::<Vec<_>>().await?,
    ))
}

#[cfg(test)]
mod tests {
    use fedvar_protocol::file::ObjectVersion;

    use super::*;

    #[test]
    fn summary_with_discrepancy_is_compared_or_rejected_by_file_size() {
        let create_object = |path: &str, size, second: u32| {
            let last_modified = Some(format!("Wed, 01 Jan 2020 00:00:0{second} GMT"));
            PinnedObject { path: path.into(), version: ObjectVersion { size, etag: None, last_modified } }
        };
        let (summary, content) = (create_object("s", 1, 5), SourceContent { file_name: "a".into(), digest: [0; 32] });
        // The outcomes are for a small file, and for a large one by default, with `trust_index` and with `full_scan`.
        // `None` is a rejection.
        let (time_s, [compared, sampled]) = (Some(1_577_836_804), [Some(true), Some(false)]);
        for (path, second, content, time_s, expected) in [
            ("d/a", 4, Some(&content), time_s, [compared, sampled, sampled, compared]),
            ("d/a", 3, Some(&content), time_s, [compared, compared, sampled, compared]),
            ("d/a", 6, Some(&content), time_s, [compared, None, None, compared]),
            ("a/b", 4, Some(&content), time_s, [compared, compared, None, compared]),
            ("d/a", 5, Some(&content), None, [compared, sampled, sampled, compared]),
            ("d/a", 6, Some(&content), None, [compared, None, None, compared]),
            ("a/b", 4, Some(&content), None, [compared, None, None, compared]),
            ("a/b", 6, None, None, [sampled, sampled, sampled, None]),
        ] {
            let (small, large) = (MAX_HASHED_FILE_SIZE, 1 << 40);
            let cases = [(small, false, false), (large, false, false), (large, true, false), (large, false, true)];
            let outcomes = cases.map(|(size, trusts_index, compares_content)| {
                let (data, options) = (
                    create_object(path, size, second),
                    InspectionOptions { trusts_index, compares_content, is_dry_run: false },
                );
                select_hashed_content(&data, &summary, content, time_s, options).ok().map(|content| content.is_some())
            });
            assert_eq!(outcomes, expected, "{path} {second} {time_s:?}");
        }
    }
}
