//! The output directory: immutable versions `00000001.fvs` and so on, and `latest`, which names the newest.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use fedvar_formats::description::{DatasetDescription, SummaryDescription};
use fedvar_formats::summary::{PageLocation, PagedSummary, TRAILER_SIZE};
use tempfile::NamedTempFile;

use crate::local_file::read_range;
use crate::state::{FileState, decode_files};

/// A query that started before a registration can still read the version before the newest.
const KEPT_VERSION_COUNT: usize = 2;

pub struct Version {
    pub path: PathBuf,
    file: File,
    pub head: PagedSummary,
    pub description: DatasetDescription,
    pub files: Vec<FileState>,
}

pub fn read_head(file: &File) -> Result<PagedSummary> {
    let size = file.metadata()?.len();
    let trailer = read_range(file, size.saturating_sub(TRAILER_SIZE as u64)..size)?;
    Ok(PagedSummary::parse(&read_range(file, PagedSummary::locate_head(&trailer, size)?.start..size)?, size)?)
}

fn describe_unreadable_version(path: &Path) -> String {
    format!("cannot read the previous version {}; --rebuild reads all source files instead", path.display())
}

fn read_page(file: &File, location: &PageLocation) -> Result<Bytes> {
    let content = read_range(file, location.range.clone())?;
    location.verify(&content)?;
    Ok(content)
}

impl Version {
    fn open(path: &Path) -> Result<Self> {
        let file = File::open(path)?;
        let head = read_head(&file)?;
        let SummaryDescription::Dataset(description) =
            SummaryDescription::decode(&read_page(&file, &head.description)?)?
        else {
            bail!("it is the summary of one file");
        };
        let files = decode_files(&read_page(&file, &head.update_state)?)?;
        Ok(Self { path: path.into(), file, head, description, files })
    }

    pub fn read_page(&self, location: &PageLocation) -> Result<Bytes> {
        read_page(&self.file, location).with_context(|| describe_unreadable_version(&self.path))
    }
}

/// Gives `file` its name in `directory`, durably.
pub fn persist_file(file: NamedTempFile, path: &Path, directory: &Path, permissions: Permissions) -> io::Result<()> {
    file.as_file().set_permissions(permissions)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}

#[derive(Clone, Copy)]
pub struct VersionDirectory<'a>(pub &'a Path);

impl VersionDirectory<'_> {
    /// Excludes other writers until the returned file is closed.
    pub fn lock(self) -> Result<File> {
        let file = File::create(self.0.join(".lock")).with_context(|| self.describe_write_error())?;
        match file.try_lock() {
            Ok(()) => Ok(file),
            Err(TryLockError::WouldBlock) => bail!("another `fedvar summarize` is writing to {}", self.0.display()),
            Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {}", self.0.display())),
        }
    }

    pub fn describe_write_error(self) -> String {
        format!("cannot write to {}", self.0.display())
    }

    /// Returns the directory of the runs and of the unfinished version.
    pub fn get_work_directory(self) -> PathBuf {
        self.0.join(".work")
    }

    pub fn create_work_directory(self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(self.get_work_directory())
    }

    fn get_path(self, number: u64) -> PathBuf {
        self.0.join(format!("{number:08}.fvs"))
    }

    /// Returns the numbers of the versions in ascending order.
    fn list_numbers(self) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(self.0)? {
            let path = entry?.path();
            let number = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            numbers.extend(number.filter(|&number| self.get_path(number) == path));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn open_newest(self) -> Result<Option<Version>> {
        let numbers = self.list_numbers().with_context(|| format!("cannot read {}", self.0.display()))?;
        let open_version = |path: PathBuf| Version::open(&path).with_context(|| describe_unreadable_version(&path));
        numbers.last().map(|&number| open_version(self.get_path(number))).transpose()
    }

    /// Makes `file` the newest version, and returns its path.
    pub fn publish_version(self, file: NamedTempFile, permissions: Permissions) -> io::Result<PathBuf> {
        let path = self.get_path(self.list_numbers()?.last().map_or(1, |number| number + 1));
        persist_file(file, &path, self.0, permissions)?;
        self.write_pointer(&path)?;
        Ok(path)
    }

    pub fn write_pointer(self, version_path: &Path) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(self.get_work_directory())?;
        writeln!(file, "{}", version_path.file_name().unwrap_or_default().display())?;
        persist_file(file, &self.0.join("latest"), self.0, version_path.metadata()?.permissions())
    }
}

/// Deletes all versions in `directory` but the newest two and those for which `is_registered`, and returns their paths.
pub fn prune_versions(directory: &Path, is_registered: impl Fn(&Path) -> bool) -> Result<Vec<PathBuf>> {
    let directory = VersionDirectory(directory);
    let _lock = directory.lock()?;
    let old_numbers = directory.list_numbers()?.into_iter().rev().skip(KEPT_VERSION_COUNT).rev();
    let paths: Vec<_> =
        old_numbers.map(|number| directory.get_path(number)).filter(|path| !is_registered(path)).collect();
    for path in &paths {
        fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))?;
    }
    Ok(paths)
}
