//! Requests to S3 and to Azure Blob Storage. Each holds a permit of one [`RequestLimit`].

use std::fs::File;
use std::ops::Range;
use std::sync::{Arc, LazyLock, mpsc};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::path::Path;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::Runtime;

use super::{ObjectVersion, RequestLimit, read_range};

const MIN_UPLOAD_PART_SIZE: u64 = 16 << 20;
/// The limit of S3.
const MAX_UPLOAD_PART_COUNT: u64 = 10_000;
const MAX_PENDING_PART_COUNT: usize = 4;
/// The client times out a request as a whole. In this time, the pending parts of 16 MiB need 0.4 Mbit/s.
const UPLOAD_TIMEOUT: &str = "30m";

/// Each entry names variables that are needed together. Without one entry, the library would ask the machine's metadata service for credentials that nobody selected.
const AWS_CREDENTIAL_VARIABLES: &[&str] = &[
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE and AWS_ROLE_ARN",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE and AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_METADATA_ENDPOINT",
];
const AZURE_CREDENTIAL_VARIABLES: &[&str] = &[
    "AZURE_STORAGE_KEY",
    "AZURE_STORAGE_ACCOUNT_KEY",
    "AZURE_STORAGE_SAS_TOKEN",
    "AZURE_CLIENT_SECRET and AZURE_CLIENT_ID and AZURE_TENANT_ID",
    "AZURE_FEDERATED_TOKEN_FILE and AZURE_CLIENT_ID and AZURE_TENANT_ID",
    "AZURE_CREDENTIAL_TYPE",
];

/// The callers are threads that decode, and can belong to another runtime.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().expect("threads can be started"));

/// A request in progress. It also ends if this is dropped.
pub struct Request<T>(mpsc::Receiver<Result<T>>);

impl<T> Request<T> {
    pub fn wait(self) -> Result<T> {
        self.0.recv().context("a request failed with an internal error")?
    }
}

fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

fn require_credentials(scheme: &str, entries: &[&str]) -> Result<()> {
    let has_credentials = entries.iter().any(|entry| entry.split(" and ").all(|name| read_variable(name).is_some()));
    ensure!(has_credentials, "{scheme}:// needs credentials; set {}", entries.join(", or "));
    Ok(())
}

fn is_http_endpoint(names: &[&str]) -> bool {
    names.iter().filter_map(|name| read_variable(name)).any(|url| url.starts_with("http://"))
}

/// Returns one client for uploads, and one with the default timeout for all other requests.
fn connect_s3(bucket: &str) -> Result<[Arc<dyn ObjectStore>; 2]> {
    if read_variable("AWS_SKIP_SIGNATURE").as_deref() != Some("true") {
        require_credentials("s3", AWS_CREDENTIAL_VARIABLES)?;
    }
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    let builder = builder.with_allow_http(is_http_endpoint(&["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"]));
    let timeout = read_variable("AWS_TIMEOUT").unwrap_or(UPLOAD_TIMEOUT.into());
    let upload_builder = builder.clone().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout);
    Ok([Arc::new(upload_builder.build()?), Arc::new(builder.build()?)])
}

/// As [`connect_s3`].
fn connect_azure(container: &str) -> Result<[Arc<dyn ObjectStore>; 2]> {
    require_credentials("az", AZURE_CREDENTIAL_VARIABLES)?;
    let mut builder = MicrosoftAzureBuilder::from_env().with_container_name(container);
    // These are the names that Azure's command line reads.
    if let Some(account) = read_variable("AZURE_STORAGE_ACCOUNT") {
        builder = builder.with_account(account);
    }
    if let Some(key) = read_variable("AZURE_STORAGE_KEY") {
        builder = builder.with_access_key(key);
    }
    let builder = builder.with_allow_http(is_http_endpoint(&["AZURE_STORAGE_ENDPOINT"]));
    let timeout = read_variable("AZURE_TIMEOUT").unwrap_or(UPLOAD_TIMEOUT.into());
    let upload_builder = builder.clone().with_config(AzureConfigKey::Client(ClientConfigKey::Timeout), timeout);
    Ok([Arc::new(upload_builder.build()?), Arc::new(builder.build()?)])
}

#[derive(Clone)]
pub struct BucketPath {
    store: Arc<dyn ObjectStore>,
    upload_store: Arc<dyn ObjectStore>,
    limit: RequestLimit,
    bucket_url: Arc<str>,
    key: String,
}

impl std::fmt::Display for BucketPath {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.bucket_url, self.key)
    }
}

impl BucketPath {
    /// `remainder` follows `scheme` and `://`.
    pub fn new(scheme: &str, remainder: &str, limit: &RequestLimit) -> Result<Self> {
        let (bucket, key) = remainder.split_once('/').unwrap_or((remainder, ""));
        // The error omits the URL, which can hold a password or a signature.
        ensure!(
            !bucket.is_empty() && !bucket.contains(['@', ':']) && !remainder.contains('?'),
            "a URL must have the form {scheme}://BUCKET/PREFIX; credentials come from the environment"
        );
        let [upload_store, store] = if scheme == "s3" { connect_s3(bucket)? } else { connect_azure(bucket)? };
        let (bucket_url, key) = (format!("{scheme}://{bucket}").into(), key.trim_matches('/').into());
        Ok(Self { store, upload_store, limit: limit.clone(), bucket_url, key })
    }

    pub fn join(&self, relative_path: &str) -> Self {
        let segments = self.key.split('/').chain(relative_path.split('/'));
        let segments = Vec::from_iter(segments.filter(|segment| !["", "."].contains(segment)));
        Self { key: segments.join("/"), ..self.clone() }
    }

    pub fn append_extension(&self, extension: &str) -> Self {
        Self { key: format!("{}.{extension}", self.key), ..self.clone() }
    }

    /// Runs `request` once it has a permit.
    fn start_future<T: Send + 'static>(&self, request: impl Future<Output = Result<T>> + Send + 'static) -> Request<T> {
        let (permits, (sender, receiver)) = (self.limit.0.clone(), mpsc::sync_channel(1));
        RUNTIME.spawn(async move {
            let _permit = permits.acquire().await;
            let _ = sender.send(request.await);
        });
        Request(receiver)
    }

    fn start_request<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send>(
        &self,
        send: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F + Send + 'static,
    ) -> Request<T> {
        let (store, path) = (self.store.clone(), Path::parse(&self.key));
        self.start_future(async move { Ok(send(store, path?).await?) })
    }

    pub fn request_version(&self) -> Request<ObjectVersion> {
        self.start_request(|store, path| async move {
            let metadata = store.head(&path).await?;
            let time_s = if metadata.e_tag.is_some() { 0 } else { metadata.last_modified.timestamp() };
            let (size, etag) = (metadata.size, metadata.e_tag);
            Ok(ObjectVersion { size, modification_time: (time_s, 0), status_change_time: (0, 0), etag })
        })
    }

    /// Fails if the object no longer has `version`.
    pub fn request_range(&self, version: &ObjectVersion, range: Range<u64>) -> Request<Bytes> {
        let options = GetOptions { if_match: version.etag.clone(), range: Some(range.into()), ..GetOptions::default() };
        self.start_request(|store, path| async move { store.get_opts(&path, options).await?.bytes().await })
    }

    pub fn read_content(&self) -> Result<Option<Bytes>> {
        let request = self.start_request(|store, path| async move {
            match store.get(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                response => response?.bytes().await.map(Some),
            }
        });
        request.wait()
    }

    pub fn write_content(&self, content: Bytes) -> Result<()> {
        let store = self.upload_store.clone();
        self.start_request(|_, path| async move { store.put(&path, content.into()).await.map(drop) }).wait()
    }

    /// Does [`Self::write_content`], but fails if the object exists, as far as the store checks that or `check` can.
    fn create_object(&self, content: Bytes, check: impl Fn() -> Result<()>) -> Result<()> {
        check()?;
        let (store, payload) = (self.upload_store.clone(), content.clone().into());
        let request =
            self.start_request(|_, path| async move { store.put_opts(&path, payload, PutMode::Create.into()).await });
        // Some stores refuse every conditional request, so `check` tells whether the object exists.
        request.wait().map(drop).or_else(|_| check().and_then(|()| self.write_content(content)))
    }

    pub fn list_names(&self) -> Result<Vec<String>> {
        let listing = self.start_request(|store, path| async move { store.list_with_delimiter(Some(&path)).await });
        Ok(listing.wait()?.objects.iter().filter_map(|object| Some(object.location.filename()?.into())).collect())
    }

    /// The object appears only once it is whole, and only if `check` succeeds after its last part was sent. `check`
    /// must fail for an existing object that may not be replaced.
    pub fn upload_file(&self, file_path: &std::path::Path, check: impl Fn() -> Result<()>) -> Result<()> {
        let file = File::open(file_path)?;
        let size = file.metadata()?.len();
        if size <= MIN_UPLOAD_PART_SIZE {
            return self.create_object(read_range(&file, 0..size)?, check);
        }
        let part_size = MIN_UPLOAD_PART_SIZE.max(size.div_ceil(MAX_UPLOAD_PART_COUNT));
        let store = self.upload_store.clone();
        let mut upload = self.start_request(|_, path| async move { store.put_multipart(&path).await }).wait()?;
        let mut send_parts = || {
            let mut requests = std::collections::VecDeque::new();
            for start in (0..size).step_by(part_size as usize) {
                let request = upload.put_part(read_range(&file, start..size.min(start + part_size))?.into());
                requests.push_back(self.start_future(async move { Ok(request.await?) }));
                let excess_count = requests.len().saturating_sub(MAX_PENDING_PART_COUNT);
                requests.drain(..excess_count).try_for_each(Request::wait)?;
            }
            requests.into_iter().try_for_each(Request::wait)?;
            check()
        };
        let outcome = send_parts();
        let request = self.start_future(async move {
            match outcome {
                Ok(()) => Ok(upload.complete().await.map(drop)?),
                Err(error) => {
                    let _ = upload.abort().await;
                    Err(error)
                }
            }
        });
        request.wait()
    }

    pub fn delete_object(&self) -> Result<()> {
        self.start_request(|store, path| async move { store.delete(&path).await }).wait()
    }

    pub fn delete_prefix(&self) -> Result<()> {
        let listing = self.start_request(|store, path| store.list(Some(&path)).try_collect::<Vec<_>>());
        let delete_object = |object: object_store::ObjectMeta| {
            self.start_request(|store, _| async move { store.delete(&object.location).await })
        };
        Vec::from_iter(listing.wait()?.into_iter().map(delete_object)).into_iter().try_for_each(Request::wait)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::storage::{Location, ObjectReader};

    #[test]
    fn credentials_need_all_variables_of_an_entry() {
        assert!(require_credentials("s3", &["FEDVAR_UNSET", "PATH and FEDVAR_UNSET"]).is_err());
        assert!(require_credentials("s3", &["FEDVAR_UNSET", "PATH and PATH"]).is_ok());
    }

    fn create_path_in_memory() -> BucketPath {
        let (store, limit) = (Arc::new(object_store::memory::InMemory::new()), RequestLimit::new(1));
        BucketPath { upload_store: store.clone(), store, limit, bucket_url: "s3://test".into(), key: "object".into() }
    }

    #[test]
    fn small_object_does_not_replace_one_that_appears_after_the_check() {
        let (path, file) = (create_path_in_memory(), tempfile::NamedTempFile::new().unwrap());
        let check_and_write = || {
            ensure!(path.read_content()?.is_none(), "another writer was faster");
            path.write_content("other".into())
        };
        assert!(path.upload_file(file.path(), check_and_write).is_err());
        assert_eq!(path.read_content().unwrap(), Some("other".into()));
    }

    #[test]
    fn large_object_appears_whole_and_is_read_in_chunks() {
        let path = create_path_in_memory();
        let content = Vec::from_iter((0..2 * MIN_UPLOAD_PART_SIZE + 9).map(|index| (index % 251) as u8));
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(&content).unwrap();
        assert!(path.upload_file(file.path(), || anyhow::bail!("another writer was faster")).is_err());
        assert_eq!(path.read_content().unwrap(), None);
        path.upload_file(file.path(), || Ok(())).unwrap();

        let reader = ObjectReader::open(&Location::Bucket(path.clone()), None).unwrap();
        for start in (0..content.len()).step_by(3_000_001) {
            let end = content.len().min(start + 3_100_000);
            assert!(reader.read_sequentially(start as u64..end as u64).unwrap() == content[start..end], "{start}");
        }
        path.write_content(content.into()).unwrap();
        assert!(reader.read_range(0..1).is_err(), "the object has another ETag");
    }
}
