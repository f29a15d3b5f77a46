//! Loads the indexes and summary heads of registered files. They hold no variant, and outlive the TTL.

use std::sync::Arc;

use bytes::Bytes;
use fedvar_formats::Index;
use fedvar_formats::summary::Summary;
use fedvar_protocol::Digest;
use fedvar_protocol::file::PinnedObject;
use fedvar_protocol::task::{TaskError, WorkClass};

use crate::cache::CacheKey;
use crate::cache::single_flight::SingleFlight;
use crate::dataset::LoadId;
use crate::error::{FileError, retry_corruption};
use crate::source::site_access::SiteAccess;
use crate::source::versions::DatasetAccess;

/// Above the compressed size of any index that [`Index::parse`] accepts in practice.
const MAX_INDEX_SIZE: u64 = 128 << 20;

/// The key holds the class, so that a load never waits at a lower priority than its caller's.
type Loads<T> = SingleFlight<(LoadId, u32, WorkClass), Result<Arc<T>, TaskError>>;

/// A load continues after its callers' timeouts, so that a later query finds even a large index.
#[derive(Default)]
pub(crate) struct IndexLoads {
    indexes: Loads<Index>,
    summary_heads: Loads<Summary>,
}

impl DatasetAccess {
    pub async fn get_index(&self, file_number: u32) -> Result<Arc<Index>, TaskError> {
        let (worker, dataset) = (&self.site.worker, &self.dataset);
        let index = worker.cache.get_value(dataset, CacheKey::Index { file_number });
        if let Some(index) = index.or_else(|| dataset.get_shared_index(file_number)) {
            return Ok(index);
        }
        let key = (dataset.load_id, file_number, self.site.context.class);
        worker.index_loads.indexes.join_detached_load(key, || self.clone().load_index(file_number)).await
    }

    pub async fn get_summary_head(&self, file_number: u32) -> Result<Arc<Summary>, TaskError> {
        let (worker, dataset) = (&self.site.worker, &self.dataset);
        if let Some(summary) = worker.cache.get_value(dataset, CacheKey::SummaryHead { file_number }) {
            return Ok(summary);
        }
        let key = (dataset.load_id, file_number, self.site.context.class);
        worker.index_loads.summary_heads.join_detached_load(key, || self.clone().load_summary_head(file_number)).await
    }

    async fn load_index(self, file_number: u32) -> Result<Arc<Index>, TaskError> {
        let (Self { site, dataset }, key) = (&self, CacheKey::Index { file_number });
        let file = dataset.get_file(file_number);
        site.worker.metrics.index_loads.inc();
        let index = Arc::new(read_index(site, &file.index, Some(file.index_digest)).await?.0);
        dataset.share_index(file_number, &index);
        site.worker.cache.insert_value(dataset, key, site.context.class, index.clone(), index.memory_size());
        Ok(index)
    }

    async fn load_summary_head(self, file_number: u32) -> Result<Arc<Summary>, TaskError> {
        let (Self { site, dataset }, key) = (&self, CacheKey::SummaryHead { file_number });
        let pin = dataset.get_file(file_number).summary.as_ref().expect("the caller found a summary");
        site.worker.metrics.index_loads.inc();
        let summary = Arc::new(read_summary_head(site, &pin.object, pin.head_size, Some(pin.head_digest)).await?.0);
        site.worker.cache.insert_value(dataset, key, site.context.class, summary.clone(), summary.memory_size());
        Ok(summary)
    }
}

/// Returns the parsed index and the digest of its bytes.
pub(crate) async fn read_index(
    access: &SiteAccess,
    object: &PinnedObject,
    expected_digest: Option<Digest>,
) -> Result<(Index, Digest), TaskError> {
    let size = object.version.size;
    if size > MAX_INDEX_SIZE {
        let reason = format!("the index has {size} bytes, above the limit of {MAX_INDEX_SIZE}");
        return Err(FileError::Invalid(reason).into_task_error(&object.path));
    }
    parse_prefix(access, object, size, expected_digest, |bytes| Index::parse(bytes)).await
}

/// Returns the parsed head and the digest of its bytes.
pub(crate) async fn read_summary_head(
    access: &SiteAccess,
    object: &PinnedObject,
    head_size: u64,
    expected_digest: Option<Digest>,
) -> Result<(Summary, Digest), TaskError> {
    let size = object.version.size;
    parse_prefix(access, object, head_size.min(size), expected_digest, move |bytes| Summary::parse(bytes, size)).await
}

async fn parse_prefix<T: Send + 'static>(
    access: &SiteAccess,
    object: &PinnedObject,
    prefix_size: u64,
    expected_digest: Option<Digest>,
    parse: impl Fn(&Bytes) -> fedvar_formats::Result<T> + Copy + Send + 'static,
) -> Result<(T, Digest), TaskError> {
    let attempt = move || async move {
        let bytes = access.read_range(object, 0..prefix_size).await?;
        let verify_and_parse = move || {
            let digest = blake3::hash(&bytes).into();
            if expected_digest.is_some_and(|expected_digest| expected_digest != digest) {
                return Err(FileError::DigestMismatch);
            }
            Ok((parse(&bytes)?, digest))
        };
        access.run_job(verify_and_parse).await
    };
    retry_corruption(attempt).await.map_err(|error| error.into_task_error(&object.path))
}
