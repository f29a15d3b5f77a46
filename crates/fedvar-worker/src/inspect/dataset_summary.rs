//! Pins one version of a dataset's summary.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{Block, Detail, Selection, visit_rows};
use fedvar_formats::description::SummaryDescription;
use fedvar_formats::summary::{FORMAT_VERSION, PagedContig, PagedSummary, Section};
use fedvar_genome::call_statistics::{CallStatistics, MIN_CARRIED_RECORD_COUNT, MIN_COHORT_SAMPLE_COUNT};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::file::{ObjectVersion, PinnedObject};
use fedvar_protocol::inspection::{InspectSummary, InspectedSummary, ReadObject, ReadSizes};
use fedvar_protocol::task::{DataFailure, TaskError};

use super::read_object;
use super::summary::read_paged_head;
use crate::error::{FileError, retry_corruption};
use crate::source::site_access::SiteAccess;
use crate::worker::Worker;

const USUAL_POINTER_SIZE: u64 = "00000001.fvs\n".len() as u64;
const MAX_POINTER_SIZE: u64 = 256;
const MAX_SAMPLED_PAGE_COUNT: usize = 1000;
const SAMPLED_RECORD_COUNT: u64 = 5 * MIN_CARRIED_RECORD_COUNT;

pub(crate) async fn inspect_summary(
    worker: Arc<Worker>,
    request: InspectSummary,
) -> Result<InspectedSummary, TaskError> {
    let access = SiteAccess::for_registration(worker, &request.site)?;
    let path = match InspectSummary::get_directory(&request.path) == request.path {
        true => find_newest_version(&access, &request).await?,
        false => request.path,
    };
    if let Some((object, offset)) = request.previous.filter(|(object, _)| object.path == path) {
        match inspect_version(&access, object, Some(offset)).await {
            Err(TaskError::InvalidData(_)) => {}
            outcome => return outcome,
        }
    }
    inspect_version(&access, access.reader.pin_size(&path, access.context).await?, None).await
}

async fn inspect_version(
    access: &SiteAccess,
    object: PinnedObject,
    tail_offset: Option<u64>,
) -> Result<InspectedSummary, TaskError> {
    let path = object.path.clone();
    let (pin, head, description) =
        read_paged_head(access, object, tail_offset).await.map_err(|error| error.into_task_error(&path))?;
    let measure_contig = |(key, contig): (&ContigKey, &PagedContig)| {
        let point_size = contig.point_read_size();
        (
            key.clone(),
            (contig.extent, ReadSizes { source_point_size: point_size, point_size, scan_size: contig.rows_size() }),
        )
    };
    let contigs = head.contigs.iter().map(measure_contig).collect();
    let mut sampled_calls = None;
    if head.evidence_version == EvidenceVersion::RELEASE_0_4 && head.number_count >= MIN_COHORT_SAMPLE_COUNT {
        sampled_calls =
            Some(sample_calls(access, &pin.object, &head).await.map_err(|error| error.into_task_error(&path))?);
    }
    let needs_new_read = head.evidence_version == EvidenceVersion::RELEASE_0_4
        && matches!(SummaryDescription::decode(&description), Ok(SummaryDescription::Dataset(dataset)) if dataset.needs_new_read(&head));
    Ok(InspectedSummary {
        needs_new_read,
        sampled_calls,
        pin,
        description,
        description_offset: head.description.range.start,
        person_count: head.number_count,
        evidence_version: head.evidence_version,
        contigs,
    })
}

/// Counts the carriers of the variants in the first pages, in turn from each contig, until they show singletons.
async fn sample_calls(
    access: &SiteAccess,
    object: &PinnedObject,
    head: &PagedSummary,
) -> Result<CallStatistics, FileError> {
    let mut total = CallStatistics::default();
    let mut pages = Vec::new();
    for contig in head.contigs.values() {
        pages.extend(
            contig.index.list_pages(Section::Calls, Interval::WHOLE_CONTIG).take(MAX_SAMPLED_PAGE_COUNT).enumerate(),
        );
    }
    pages.sort_by_key(|&(index, _)| index);
    for (_, page) in pages {
        if total.carried_record_count >= SAMPLED_RECORD_COUNT || total.shows_many_singletons() {
            break;
        }
        let count_page = || async {
            let bytes = access.read_range(object, page.location.range.clone()).await?;
            page.location.verify(&bytes)?;
            let (block, number_count) = (Block::new(page.interval, Detail::Calls, bytes), head.number_count);
            access.run_job(move || count_singletons(block, number_count)).await
        };
        total = total.merge(retry_corruption(count_page).await?);
    }
    Ok(total)
}

fn count_singletons(block: Block, number_count: u32) -> Result<CallStatistics, FileError> {
    let (mut total, mut decoder) = (CallStatistics::default(), SetDecoder::default());
    let selection = Selection::starting_in(block.interval);
    let outcome = visit_rows(&[block], selection, |row| {
        let mut carrier_count = 0;
        row.visit_carriers(number_count, &mut decoder, |_, people| people.for_each(|_| carrier_count += 1))?;
        total.carried_record_count += u64::from(carrier_count > 0);
        total.singleton_count += u64::from(carrier_count == 1);
        Ok(ControlFlow::Continue(()))
    });
    outcome.map(|()| total).map_err(|error| FileError::Invalid(error.to_string()))
}

/// Takes one request if the object has [`USUAL_POINTER_SIZE`].
async fn read_pointer(access: &SiteAccess, path: &str) -> Result<Bytes, TaskError> {
    let version = ObjectVersion { size: USUAL_POINTER_SIZE, etag: None, last_modified: None };
    let outcome = access.read_range(&PinnedObject { path: path.into(), version }, 0..USUAL_POINTER_SIZE).await;
    match outcome.map_err(|error| error.into_task_error(path)) {
        Err(TaskError::InvalidData(_)) => {
            let request = ReadObject { site: access.site.id.clone(), path: path.into(), max_size: MAX_POINTER_SIZE };
            read_object(access.worker.clone(), request).await
        }
        outcome => outcome,
    }
}

/// Reads the file `latest`, which `fedvar summarize` replaces once a version is complete.
async fn find_newest_version(access: &SiteAccess, request: &InspectSummary) -> Result<String, TaskError> {
    let directory = &request.path;
    let path = format!("{directory}/latest");
    let pointer = match read_pointer(access, &path).await {
        Err(TaskError::InvalidData(cause)) => return Err(DataFailure::InvalidSummaryPath(cause.into()).into()),
        outcome => outcome?,
    };
    let version_path = format!("{directory}/{}", String::from_utf8_lossy(&pointer).trim());
    if InspectSummary::get_directory(&version_path) != directory {
        let cause = format!("it does not name a summary of version {FORMAT_VERSION}");
        return Err(DataFailure::InvalidSummaryPath(DataFailure::InvalidFile { path, cause }.into()).into());
    }
    Ok(version_path)
}
