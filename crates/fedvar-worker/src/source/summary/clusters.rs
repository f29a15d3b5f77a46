//! Reads the Calls pages from which the clusters follow that a dataset's summary of version 3 omits.

use std::sync::Arc;

use fedvar_formats::summary::{AnySummary, ClusterScan, PageRead, PagedContig};
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::task::TaskError;
use futures::{StreamExt, TryStreamExt, stream};

use super::pages::PageReader;
use crate::error::{FileError, retry_corruption};
use crate::source::versions::DatasetAccess;

const MAX_CONCURRENT_REQUEST_COUNT: usize = 16;

/// Returns contig `key` of the dataset's `summary`, with the gaps of the files that have no stored clusters.
pub(crate) async fn recover_clusters(
    access: &DatasetAccess,
    summary: &Arc<AnySummary>,
    key: &ContigKey,
) -> Result<PagedContig, TaskError> {
    let (site, object) = (&access.site, &access.dataset.get_summary(0).object);
    let convert_error = |error: FileError| error.into_task_error(&object.path);
    let attempt = || async {
        let metadata = site.read_range(object, summary.expect_paged().get_metadata_range()).await?;
        let (summary, dataset, key) = (summary.clone(), access.dataset.clone(), key.clone());
        let get_length = move |key: &ContigKey| dataset.get_reference_length(key);
        site.run_job(move || Ok(ClusterScan::new(summary.expect_paged(), &key, &metadata, get_length)?)).await
    };
    let mut scan = retry_corruption(attempt).await.map_err(convert_error)?;
    loop {
        let pages;
        (pages, scan) = site.run_job(move || Ok((scan.plan_round(), scan))).await.map_err(convert_error)?;
        if pages.is_empty() {
            return site.run_job(move || Ok(scan.finish())).await.map_err(convert_error);
        }
        let reads = Vec::from_iter(pages.iter().map(|page| PageRead::new(0, page.location.clone())));
        let reader = PageReader { access, reads: &reads, file_numbers: &[0] };
        let requests = stream::iter(reader.group_reads((0..reads.len()).collect()));
        let mut responses =
            requests.map(|indexes| reader.read_pages(indexes)).buffered(MAX_CONCURRENT_REQUEST_COUNT).boxed();
        // No read may wait for a job while it holds a permit of the site.
        let mut contents = Vec::new();
        while let Some(response) = responses.try_next().await? {
            contents.push(Vec::from_iter(response.into_iter().map(|(index, page)| (pages[index].interval, page))));
        }
        for response in contents {
            let add_pages = move || {
                response.into_iter().try_for_each(|(interval, page)| scan.add_page(interval, page))?;
                Ok(scan)
            };
            scan = site.run_job(add_pages).await.map_err(convert_error)?;
        }
    }
}
