//! Loads the indexes of registered files.

use std::sync::Arc;

use fedvar_core::Digest;
use fedvar_core::file::PinnedObject;
use fedvar_core::task::{TaskError, WorkClass};
use fedvar_formats::Index;

use crate::dataset::{LoadId, LoadedDataset};
use crate::error::{FileError, retry_corruption};
use crate::single_flight::SingleFlight;
use crate::site_access::SiteAccess;

/// Above the compressed size of any index that [`Index::parse`] accepts in practice.
const MAX_INDEX_SIZE: u64 = 128 << 20;

/// The key holds the class, so that a load never waits at a lower priority than its caller's.
pub(crate) type IndexLoads = SingleFlight<(LoadId, u32, WorkClass), Result<Arc<Index>, TaskError>>;

pub(crate) async fn get_index(
    access: &SiteAccess,
    dataset: &Arc<LoadedDataset>,
    file_number: u32,
) -> Result<Arc<Index>, TaskError> {
    let worker = &access.worker;
    if let Some(index) = worker.cache.get_index(dataset, file_number).or_else(|| dataset.get_shared_index(file_number))
    {
        return Ok(index);
    }
    let key = (dataset.load_id, file_number, access.context.class);
    worker.index_loads.join_detached_load(key, || load_index(access.clone(), dataset.clone(), file_number)).await
}

async fn load_index(
    access: SiteAccess,
    dataset: Arc<LoadedDataset>,
    file_number: u32,
) -> Result<Arc<Index>, TaskError> {
    let file = dataset.get_file(file_number);
    let (index, _) = read_index(&access, &file.index, Some(file.index_digest)).await?;
    let index = Arc::new(index);
    dataset.share_index(file_number, &index);
    access.worker.cache.insert_index(&dataset, file_number, index.clone());
    Ok(index)
}

/// Returns the parsed index and the digest of its bytes.
pub(crate) async fn read_index(
    access: &SiteAccess,
    object: &PinnedObject,
    expected_digest: Option<Digest>,
) -> Result<(Index, Digest), TaskError> {
    let size = object.version.size;
    let attempt = || async {
        if size > MAX_INDEX_SIZE {
            return Err(FileError::Invalid(format!("the index has {size} bytes, above the limit of {MAX_INDEX_SIZE}")));
        }
        let bytes = access.read_range(object, 0..size).await?;
        let parse_index = move || {
            let digest = blake3::hash(&bytes).into();
            if expected_digest.is_some_and(|expected_digest| expected_digest != digest) {
                return Err(FileError::DigestMismatch);
            }
            Ok((Index::parse(&bytes)?, digest))
        };
        access.run_job(parse_index).await
    };
    retry_corruption(attempt).await.map_err(|error| error.into_task_error(&object.path))
}
