//! What a site serves.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};

/// A set of named objects. The methods run on the server's threads, so they must be quick.
pub trait ObjectSource: Send + Sync + 'static {
    /// Opens `path`, which is relative, percent-decoded and free of `..` segments.
    /// [`io::ErrorKind::NotFound`] gives 404.
    fn open_object(&self, path: &str) -> io::Result<Arc<dyn Object>>;
}

/// One version of an object.
pub trait Object: Send + Sync {
    fn get_size(&self) -> u64;
    /// Returns the ETag without quotes.
    fn get_etag(&self) -> String;
    /// Returns the time for `Last-Modified`, which is in the years 1970 to 9999.
    fn get_modification_time(&self) -> Option<SystemTime> {
        None
    }
    /// Fills `buffer` from `offset`. The range is inside the object.
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Returns the file that holds exactly this object, so that the kernel can send it without a copy.
    fn get_file(&self) -> Option<&File> {
        None
    }
}

/// The regular files below a directory. Symbolic links are followed.
pub struct DirectorySource(PathBuf);

impl DirectorySource {
    pub fn new(directory: impl Into<PathBuf>) -> Result<Self> {
        let directory = directory.into();
        ensure!(directory.is_dir(), "{} is not a directory", directory.display());
        Ok(Self(directory))
    }
}

impl ObjectSource for DirectorySource {
    fn open_object(&self, path: &str) -> io::Result<Arc<dyn Object>> {
        let file = File::open(self.0.join(path))?;
        let metadata = file.metadata()?;
        if !metadata.is_file() {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(Arc::new(FileObject { file, metadata }))
    }
}

struct FileObject {
    file: File,
    metadata: std::fs::Metadata,
}

impl Object for FileObject {
    fn get_size(&self) -> u64 {
        self.metadata.len()
    }

    fn get_etag(&self) -> String {
        format!("{:x}.{:x}-{:x}", self.metadata.mtime(), self.metadata.mtime_nsec(), self.metadata.len())
    }

    fn get_modification_time(&self) -> Option<SystemTime> {
        let seconds = u32::try_from(self.metadata.mtime()).ok()?;
        Some(SystemTime::UNIX_EPOCH + Duration::new(seconds.into(), self.metadata.mtime_nsec() as u32))
    }

    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn get_file(&self) -> Option<&File> {
        Some(&self.file)
    }
}
