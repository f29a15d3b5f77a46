//! The files of a local directory and the objects of a bucket, behind one blocking interface.

mod bucket;
mod reader;

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use rayon::prelude::*;
use serde::Serialize;
use tempfile::NamedTempFile;
use tokio::sync::Semaphore;

use self::bucket::BucketPath;
pub use self::reader::{ObjectReader, read_range};

pub const DEFAULT_MAX_REQUEST_COUNT: usize = 16;
/// The mode of a local output whose sources are in a bucket.
const DEFAULT_MODE: u32 = 0o640;

/// Bounds the requests in progress, over all buckets.
#[derive(Clone)]
pub struct RequestLimit(Arc<Semaphore>);

impl RequestLimit {
    pub fn new(max_request_count: usize) -> Self {
        assert!(max_request_count > 0, "no request could start");
        Self(Arc::new(Semaphore::new(max_request_count)))
    }
}

/// It changes whenever the content does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ObjectVersion {
    pub size: u64,
    /// In seconds and nanoseconds. 0 for an object with an ETag.
    modification_time: (i64, i64),
    /// The ctime of a file, which a program cannot set back after a write.
    status_change_time: (i64, i64),
    etag: Option<String>,
}

impl ObjectVersion {
    fn from_metadata(metadata: &Metadata) -> Self {
        Self {
            size: metadata.len(),
            modification_time: (metadata.mtime(), metadata.mtime_nsec()),
            status_change_time: (metadata.ctime(), metadata.ctime_nsec()),
            etag: None,
        }
    }

    /// Returns whether there was no write between the two, although the mode or the owner can have changed.
    pub fn has_same_content(&self, other: &Self) -> bool {
        (self.size, self.modification_time, &self.etag) == (other.size, other.modification_time, &other.etag)
    }
}

#[derive(Clone)]
pub enum Location {
    Local(PathBuf),
    Bucket(BucketPath),
}

impl std::fmt::Display for Location {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Local(path) => path.display().fmt(formatter),
            Self::Bucket(path) => path.fmt(formatter),
        }
    }
}

fn split_scheme(path: &str) -> Option<(&str, &str)> {
    path.split_once("://").filter(|(scheme, _)| !scheme.contains('/'))
}

/// Refuses a URL, which the file system would read as a relative path: `s3://bucket` as the directory `s3:`.
pub fn require_local_path(path: &str) -> Result<()> {
    match split_scheme(path) {
        // The rest of a URL can hold a password or a signature.
        Some((scheme, _)) => bail!(
            "a path starts with {scheme}://, but it must name a local file; only --root and --output of a manifest \
             take a URL, with s3:// or az://"
        ),
        None => Ok(()),
    }
}

fn ignore_not_found<T>(outcome: io::Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

impl Location {
    /// `path` is local, or a URL with `s3://` or `az://`. It makes no request.
    pub fn parse(path: &Path, limit: &RequestLimit) -> Result<Self> {
        let text = path.to_string_lossy();
        match split_scheme(&text) {
            Some((scheme @ ("s3" | "az"), remainder)) => BucketPath::new(scheme, remainder, limit).map(Self::Bucket),
            _ => require_local_path(&text).map(|()| Self::Local(path.into())),
        }
    }

    pub fn join(&self, relative_path: &str) -> Self {
        match self {
            Self::Local(path) => Self::Local(path.join(relative_path)),
            Self::Bucket(path) => Self::Bucket(path.join(relative_path)),
        }
    }

    pub fn append_extension(&self, extension: &str) -> Self {
        match self {
            Self::Local(path) => Self::Local(path.with_added_extension(extension)),
            Self::Bucket(path) => Self::Bucket(path.append_extension(extension)),
        }
    }

    /// Returns the path, or the URL as a path.
    pub fn to_path(&self) -> PathBuf {
        match self {
            Self::Local(path) => path.clone(),
            Self::Bucket(path) => path.to_string().into(),
        }
    }

    pub fn as_local(&self) -> Option<&Path> {
        match self {
            Self::Local(path) => Some(path),
            Self::Bucket(_) => None,
        }
    }

    pub fn describe_read_error(&self) -> String {
        format!("cannot read {self}")
    }

    pub fn describe_write_error(&self) -> String {
        format!("cannot write to {self}")
    }

    pub fn fetch_version(&self) -> Result<ObjectVersion> {
        let version = match self {
            Self::Local(path) => path.metadata().map(|metadata| ObjectVersion::from_metadata(&metadata))?,
            Self::Bucket(path) => path.request_version().wait()?,
        };
        Ok(version)
    }

    /// Does [`Self::fetch_version`] for each of `locations`, concurrently.
    pub fn fetch_versions(locations: &[Self]) -> Vec<Result<ObjectVersion>> {
        let start_request = |location: &Self| match location {
            Self::Local(_) => None,
            Self::Bucket(path) => Some(path.request_version()),
        };
        let requests = Vec::from_iter(locations.iter().map(start_request));
        let entries = locations.par_iter().zip(requests);
        entries.map(|(location, request)| request.map_or_else(|| location.fetch_version(), |r| r.wait())).collect()
    }

    /// Returns `None` if it does not exist.
    pub fn read_content(&self) -> Result<Option<Bytes>> {
        let content = match self {
            Self::Local(path) => ignore_not_found(fs::read(path).map(Bytes::from)),
            Self::Bucket(path) => path.read_content(),
        };
        content.with_context(|| self.describe_read_error())
    }

    /// Returns the names of the files in this directory.
    pub fn list_names(&self) -> Result<Vec<String>> {
        let names = match self {
            Self::Local(path) => fs::read_dir(path)
                .and_then(|entries| entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect())
                .map_err(Into::into),
            Self::Bucket(path) => path.list_names(),
        };
        names.with_context(|| self.describe_read_error())
    }

    /// Moves the local `file` here, atomically and durably, unless `check` fails at the last moment.
    ///
    /// A local file gets the mode and the group of `source`.
    pub fn publish_file(&self, file: NamedTempFile, source: &Self, check: impl Fn() -> Result<()>) -> Result<()> {
        match self {
            Self::Local(path) => {
                let metadata = source.as_local().map(Path::metadata).transpose()?;
                check()?;
                Ok(persist_file(file, path, metadata.as_ref())?)
            }
            Self::Bucket(path) => path.upload_file(file.path(), check),
        }
    }

    /// Does [`Self::publish_file`] for `content`.
    pub fn publish_content(&self, content: &[u8], source: &Self) -> Result<()> {
        match self {
            Self::Local(path) => {
                let mut file = NamedTempFile::new_in(get_parent_directory(path))?;
                file.write_all(content)?;
                self.publish_file(file, source, || Ok(()))
            }
            Self::Bucket(path) => path.write_content(Bytes::copy_from_slice(content)),
        }
    }

    /// Copies the file at `path` to this object. A local file must already be here.
    pub fn upload_file(&self, path: &Path) -> Result<()> {
        match self {
            Self::Local(own_path) => Ok(own_path.metadata().map(drop)?),
            Self::Bucket(own_path) => own_path.upload_file(path, || Ok(())),
        }
    }

    /// Returns the path of a local file, or else copies the object to `download_path` and returns that.
    pub fn fetch_file(&self, download_path: &Path) -> Result<PathBuf> {
        if let Some(path) = self.as_local() {
            return Ok(path.into());
        }
        let (reader, mut file) = (ObjectReader::open(self, None)?, File::create(download_path)?);
        reader.visit_content(0..reader.version.size, |bytes| Ok(file.write_all(bytes)?))?;
        Ok(download_path.into())
    }

    pub fn delete_file(&self) -> Result<()> {
        let outcome = match self {
            Self::Local(path) => fs::remove_file(path).map_err(Into::into),
            Self::Bucket(path) => path.delete_object(),
        };
        outcome.with_context(|| format!("cannot delete {self}"))
    }

    /// Deletes this directory with its content, if it exists.
    pub fn delete_directory(&self) -> Result<()> {
        let outcome = match self {
            Self::Local(path) => ignore_not_found(fs::remove_dir_all(path)).map(drop),
            Self::Bucket(path) => path.delete_prefix(),
        };
        outcome.with_context(|| format!("cannot delete {self}"))
    }
}

pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(".".as_ref())
}

/// Gives `file` its name, durably, with the mode and the group of `source`.
pub fn persist_file(file: NamedTempFile, path: &Path, source: Option<&Metadata>) -> io::Result<()> {
    let mut mode = DEFAULT_MODE;
    if let Some(source) = source {
        // A setgid directory names the group that is to read its files, such as that of the web server.
        let parent = get_parent_directory(path).metadata()?;
        let group = if parent.mode() & 0o2000 != 0 { parent.gid() } else { source.gid() };
        // Only a member can assign the group. Another group gets only what every user may do.
        let group_mask = if fchown(&file, None, Some(group)).is_ok() { 0o070 } else { (source.mode() & 0o007) << 3 };
        mode = source.mode() & (!0o070 | group_mask);
    }
    file.as_file().set_permissions(Permissions::from_mode(mode))?;
    fedvar_process::replace_file(file, path)
}
