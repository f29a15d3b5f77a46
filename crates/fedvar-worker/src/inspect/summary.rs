//! Pins a summary, and checks that it was made from the registered file and reference.

use fedvar_core::file::{FileEntry, PinnedSummary};
use fedvar_core::task::TaskError;
use fedvar_formats::summary::{SourceIdentity, Summary, compute_sampled_digest, list_sampled_ranges};
use fedvar_reference::Reference;
use futures::future::try_join_all;

use crate::error::FileError;
use crate::indexes::read_summary_head;
use crate::site_access::SiteAccess;

/// Holds the format version and the size of the head.
const PREFIX_SIZE: u64 = 16;

/// `source` needs no `contigs` yet.
pub(super) async fn inspect_summary(
    access: &SiteAccess,
    path: &str,
    source: &FileEntry,
    reference: Option<&Reference>,
) -> Result<(PinnedSummary, Summary), TaskError> {
    let describe_error = |error: FileError| error.into_task_error(path);
    let object = &access.reader.pin_object(path, access.context).await?;
    let read_head = async {
        let prefix =
            access.read_range(object, 0..PREFIX_SIZE.min(object.version.size)).await.map_err(describe_error)?;
        let head_size = Summary::read_head_size(&prefix).map_err(|error| describe_error(error.into()))? as u64;
        drop(prefix);
        let (summary, head_digest) = read_summary_head(access, object, head_size, None).await?;
        Ok((PinnedSummary { object: object.clone(), head_size, head_digest }, summary))
    };
    let read_samples = async {
        let read_sample = |range| async { access.spawn_read(&source.data, range).await.map(|(bytes, _)| bytes) };
        let samples = try_join_all(list_sampled_ranges(source.data.version.size).into_iter().map(read_sample)).await;
        samples.map(compute_sampled_digest).map_err(|error| error.into_task_error(&source.data.path))
    };
    let ((pin, summary), sampled_digest) = tokio::try_join!(read_head, read_samples)?;
    let identity = SourceIdentity {
        size: source.data.version.size,
        index_digest: source.index_digest,
        sampled_digest,
        sample_list_digest: source.sample_list_digest,
        sample_count: source.sample_count,
        reference_digest: reference.map(Reference::digest),
    };
    summary.verify_source(&identity).map_err(|error| describe_error(error.into()))?;
    Ok((pin, summary))
}
