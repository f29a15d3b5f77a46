//! Pins one version of a dataset's summary.

use std::sync::Arc;

use fedvar_formats::summary::{FORMAT_VERSION, PagedContig};
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::inspection::{InspectSummary, InspectedSummary, ReadObject, ReadSizes};
use fedvar_protocol::task::{DataFailure, TaskError};

use super::read_object;
use super::summary::read_paged_head;
use crate::source::site_access::{BACKGROUND_CONTEXT, SiteAccess};
use crate::worker::Worker;

const MAX_POINTER_SIZE: u64 = 256;

pub(crate) async fn inspect_summary(
    worker: Arc<Worker>,
    request: InspectSummary,
) -> Result<InspectedSummary, TaskError> {
    let access = SiteAccess::new(worker.clone(), &request.site, BACKGROUND_CONTEXT)?;
    let path = match InspectSummary::get_directory(&request.path) == request.path {
        true => find_newest_version(worker, &request).await?,
        false => request.path,
    };
    let object = access.reader.pin_size(&path, access.context).await?;
    let (pin, head, description) =
        read_paged_head(&access, object).await.map_err(|error| error.into_task_error(&path))?;
    let measure_contig = |(key, contig): (&ContigKey, &PagedContig)| {
        let point_size = contig.point_read_size();
        (
            key.clone(),
            (contig.extent, ReadSizes { source_point_size: point_size, point_size, scan_size: contig.rows_size() }),
        )
    };
    let contigs = head.contigs.iter().map(measure_contig).collect();
    Ok(InspectedSummary { pin, description, person_count: head.number_count, contigs })
}

/// Reads the file `latest`, which `fedvar summarize` replaces once a version is complete.
async fn find_newest_version(worker: Arc<Worker>, request: &InspectSummary) -> Result<String, TaskError> {
    let (directory, site) = (&request.path, request.site.clone());
    let path = format!("{directory}/latest");
    let pointer = match read_object(worker, ReadObject { site, path: path.clone(), max_size: MAX_POINTER_SIZE }).await {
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
