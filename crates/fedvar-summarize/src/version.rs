//! The output directory: immutable versions `00000001.fvs` and so on, and `latest`, which names the newest.

use std::fs::{self, DirBuilder, File, Metadata, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use fedvar_evaluate::SampleSet;
use fedvar_formats::description::{DatasetDescription, SummaryDescription};
use fedvar_formats::summary::{PageLocation, PagedSummary, TRAILER_SIZE, Version3File, decode_version_3_files};
use fedvar_protocol::Digest;
use fedvar_protocol::evidence_version::EvidenceVersion;
use tempfile::NamedTempFile;

use crate::local_file::read_range;
use crate::state::{FileState, decode_files};

/// A query that started before a registration can still read the version before the newest.
const KEPT_VERSION_COUNT: usize = 2;
const MAX_EARLIER_HEAD_COUNT: usize = 256;

pub struct Version {
    pub path: PathBuf,
    file: File,
    pub head: PagedSummary,
    pub description: DatasetDescription,
    /// Empty if the summary has another evidence version or [`crate::state::STATE_VERSION`].
    pub files: Vec<FileState>,
}

fn read_head_bytes(file: &File) -> Result<Bytes> {
    let size = file.metadata()?.len();
    let trailer = read_range(file, size.saturating_sub(TRAILER_SIZE as u64)..size)?;
    read_range(file, PagedSummary::locate_head(&trailer, size)?)
}

pub fn read_head(file: &File) -> Result<PagedSummary> {
    Ok(PagedSummary::parse(&read_head_bytes(file)?, file.metadata()?.len())?)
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
        let SummaryDescription::Dataset(mut description) =
            SummaryDescription::decode(&read_page(&file, &head.description)?)?
        else {
            bail!("it is the summary of one file");
        };
        let state = read_page(&file, &head.update_state)?;
        if head.evidence_version == EvidenceVersion::BEFORE_0_3 {
            // Version 3 shows a withdrawal only as an excluded person who has a file.
            let files = decode_version_3_files(&state, head.number_count)?;
            let people: SampleSet = files.iter().flat_map(Version3File::iter_people).map(|person| person.0).collect();
            let excluded_people = description.excluded_people.iter().copied();
            description.withdrawn_people = Some(excluded_people.filter(|&person| people.contains(person)).collect());
        }
        let files = if head.evidence_version == EvidenceVersion::CURRENT { decode_files(&state)? } else { Vec::new() };
        Ok(Self { path: path.into(), file, head, description, files })
    }

    /// Sets the head digests of `next`, the description of the following version, which has its `people`.
    pub fn link_next_version(&self, next: &mut DatasetDescription) -> Result<()> {
        let digest: Digest = blake3::hash(&read_head_bytes(&self.file)?).into();
        let prepend_digest = |digests: &[Digest]| {
            std::iter::once(&digest).chain(digests).copied().take(MAX_EARLIER_HEAD_COUNT).collect()
        };
        next.ancestor_head_digests = prepend_digest(&self.description.ancestor_head_digests);
        if next.people.len() == self.description.people.len() {
            next.earlier_head_digests = prepend_digest(&self.description.earlier_head_digests);
        }
        Ok(())
    }

    pub fn read_page(&self, location: &PageLocation) -> Result<Bytes> {
        read_page(&self.file, location).with_context(|| describe_unreadable_version(&self.path))
    }
}

/// Gives `file` its name in `directory`, durably, with the mode and the group of `source`.
pub fn persist_file(file: NamedTempFile, path: &Path, directory: &Path, source: &Metadata) -> io::Result<()> {
    // A setgid directory names the group that is to read its files, such as that of the web server.
    let parent = directory.metadata()?;
    let group = if parent.mode() & 0o2000 != 0 { parent.gid() } else { source.gid() };
    // Only a member can assign the group. Another group gets only what every user may do.
    let group_mask = if fchown(&file, None, Some(group)).is_ok() { 0o070 } else { (source.mode() & 0o007) << 3 };
    file.as_file().set_permissions(Permissions::from_mode(source.mode() & (!0o070 | group_mask)))?;
    fedvar_process::replace_file(file, path)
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

    /// Skips the versions that are damaged.
    pub fn open_newest_readable(self) -> Option<Version> {
        self.list_numbers().ok()?.into_iter().rev().find_map(|number| Version::open(&self.get_path(number)).ok())
    }

    /// Makes `file` the newest version, and returns its path.
    pub fn publish_version(self, file: NamedTempFile, source: &Metadata) -> io::Result<PathBuf> {
        let path = self.get_path(self.list_numbers()?.last().map_or(1, |number| number + 1));
        persist_file(file, &path, self.0, source)?;
        self.write_pointer(&path)?;
        Ok(path)
    }

    /// Fails unless `latest`, which registration follows, names `version_path`.
    pub fn check_pointer(self, version_path: &Path) -> Result<()> {
        let name = fs::read_to_string(self.0.join("latest")).unwrap_or_default();
        ensure!(
            self.0.join(name.trim()) == version_path,
            "the file `latest` does not name the newest version {}; run `fedvar summarize` again",
            version_path.display(),
        );
        Ok(())
    }

    /// Fails if `latest` names a deleted version that is newer than all others, and so can have had more withdrawals.
    pub fn require_pointer_target(self) -> Result<()> {
        let name = fs::read_to_string(self.0.join("latest")).unwrap_or_default();
        let latest_number = name.trim().strip_suffix(".fvs").and_then(|stem| stem.parse::<u64>().ok());
        let numbers = self.list_numbers().with_context(|| format!("cannot read {}", self.0.display()))?;
        ensure!(
            latest_number <= numbers.last().copied(),
            "the previous version {} is missing, so its withdrawals are unknown; pass --samples, or delete the file \
             `latest` if nobody has withdrawn",
            self.0.join(name.trim()).display(),
        );
        Ok(())
    }

    pub fn write_pointer(self, version_path: &Path) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(self.get_work_directory())?;
        writeln!(file, "{}", version_path.file_name().unwrap_or_default().display())?;
        persist_file(file, &self.0.join("latest"), self.0, &version_path.metadata()?)
    }
}

/// A version that the service reads.
pub struct RegisteredVersion {
    pub dataset: String,
    /// The hash of its head, in hexadecimal.
    pub digest: String,
    /// `None` if the dataset belongs to another steward.
    pub path: Option<PathBuf>,
}

/// Deletes all versions in `directory` but the newest two and the `registered` ones.
///
/// Returns the path of each older version, with the dataset for which it stays. The site can serve a copy of
/// `directory` under any path, so a version is identified by its content, and by its name if it cannot be read.
pub fn prune_versions(directory: &Path, registered: &[RegisteredVersion]) -> Result<Vec<(PathBuf, Option<String>)>> {
    let directory = VersionDirectory(directory);
    let _lock = directory.lock()?;
    let (mut versions, mut is_own_directory) = (Vec::new(), false);
    for path in directory.list_numbers()?.into_iter().map(|number| directory.get_path(number)) {
        let head = File::open(&path).ok().and_then(|file| read_head_bytes(&file).ok());
        let digest = head.map(|head| blake3::hash(&head).to_string());
        let mut matches = registered.iter().filter(|version| match &digest {
            Some(digest) => version.digest == *digest,
            None => version.path.as_ref().is_some_and(|other| other.file_name() == path.file_name()),
        });
        is_own_directory |= digest.is_some() && matches.clone().any(|version| version.path.is_some());
        let dataset = matches.next().map(|version| version.dataset.clone());
        versions.push((path, dataset));
    }
    ensure!(
        is_own_directory,
        "this token sees no dataset with a version in {}; register it, and use its steward's token and a service of \
         version 0.3 or later",
        directory.0.display(),
    );
    versions.truncate(versions.len().saturating_sub(KEPT_VERSION_COUNT));
    for (path, _) in versions.iter().filter(|(_, dataset)| dataset.is_none()) {
        fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))?;
    }
    Ok(versions)
}
