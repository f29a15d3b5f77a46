//! The output directory: immutable versions `00000001.fvs` and so on, and `latest`, which names the newest.

use fedvar_process::sync_parent_directory;
use std::collections::HashSet;
use std::fs::{DirBuilder, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use fedvar_evaluate::SampleSet;
use fedvar_formats::description::{DatasetDescription, SummaryDescription};
use fedvar_formats::summary::{PageLocation, PagedSummary, TRAILER_SIZE, Version3File, decode_version_3_files};
use fedvar_genome::call_statistics::MIN_COHORT_SAMPLE_COUNT;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::Digest;
use fedvar_protocol::evidence_version::EvidenceVersion;
use itertools::Itertools;
use tempfile::{NamedTempFile, TempDir};

use crate::state::{FileState, decode_files};
use crate::storage::{Location, ObjectReader, RequestLimit, get_parent_directory};

/// A query that started before a registration can still read the version before the newest.
const KEPT_VERSION_COUNT: usize = 2;
const MAX_EARLIER_HEAD_COUNT: usize = 256;

pub struct Version {
    pub number: u64,
    pub location: Location,
    reader: ObjectReader,
    pub head: PagedSummary,
    pub description: DatasetDescription,
    /// Empty if this release would take other facts from the files.
    pub files: Vec<FileState>,
}

fn read_head_bytes(reader: &ObjectReader) -> Result<Bytes> {
    let size = reader.version.size;
    let trailer = reader.read_range(size.saturating_sub(TRAILER_SIZE as u64)..size)?;
    reader.read_range(PagedSummary::locate_head(&trailer, size)?)
}

pub fn read_head(reader: &ObjectReader) -> Result<PagedSummary> {
    Ok(PagedSummary::parse(&read_head_bytes(reader)?, reader.version.size)?)
}

fn describe_unreadable_version(location: &Location) -> String {
    format!("cannot read the previous version {location}; --rebuild reads all source files instead")
}

fn verify_page(content: Bytes, location: &PageLocation) -> Result<Bytes> {
    location.verify(&content)?;
    Ok(content)
}

impl Version {
    fn open(location: &Location, number: u64) -> Result<Self> {
        let reader = ObjectReader::open(location, None)?;
        let head = read_head(&reader)?;
        let read_page = |page: &PageLocation| verify_page(reader.read_range(page.range.clone())?, page);
        let SummaryDescription::Dataset(mut description) = SummaryDescription::decode(&read_page(&head.description)?)?
        else {
            bail!("it is the summary of one file");
        };
        let state = read_page(&head.update_state)?;
        if head.evidence_version == EvidenceVersion::BEFORE_0_3 {
            // Version 3 shows a withdrawal only as an excluded person who has a file.
            let files = decode_version_3_files(&state, head.number_count)?;
            let people: SampleSet = files.iter().flat_map(Version3File::iter_people).map(|person| person.0).collect();
            let excluded_people = description.excluded_people.iter().copied();
            description.withdrawn_people = Some(excluded_people.filter(|&person| people.contains(person)).collect());
        }
        let is_current = |call_set| head.evidence_version.get_outdated_types(call_set) == TypeSet::NONE;
        let is_reusable = head.evidence_version >= EvidenceVersion::RELEASE_0_4
            && description.call_sets.iter().all(is_current)
            && !description.needs_new_read(&head);
        let mut files = if is_reusable { decode_files(&state)? } else { Vec::new() };
        let lacks_singleton_count = |file: &FileState| file.column_count >= MIN_COHORT_SAMPLE_COUNT;
        if head.evidence_version == EvidenceVersion::RELEASE_0_4 && files.iter().any(lacks_singleton_count) {
            files.clear();
        }
        Ok(Self { number, location: location.clone(), reader, head, description, files })
    }

    pub fn compute_head_digest(&self) -> Result<Digest> {
        Ok(blake3::hash(&read_head_bytes(&self.reader)?).into())
    }

    /// Sets the head digests of `next`, the description of the following version, which has its `people`.
    pub fn link_next_version(&self, next: &mut DatasetDescription) -> Result<()> {
        let digest = self.compute_head_digest()?;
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
        let content = self.reader.read_sequentially(location.range.clone());
        let content = content.and_then(|content| verify_page(content, location));
        content.with_context(|| describe_unreadable_version(&self.location))
    }
}

/// The name of the file that names the newest version.
const POINTER_NAME: &str = "latest";

/// The directory of an invocation's runs and of its unfinished version.
pub struct WorkDirectory {
    pub path: PathBuf,
    /// The output is in a bucket, so this one is deleted also after a failure.
    _temporary_directory: Option<TempDir>,
    /// Excludes other writers of a local output.
    _lock: Option<File>,
}

impl WorkDirectory {
    pub fn create_temporary() -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("fedvar-").permissions(Permissions::from_mode(0o700)).tempdir();
        let directory = directory.context("cannot create a temporary directory; set TMPDIR")?;
        Ok(Self { path: directory.path().into(), _temporary_directory: Some(directory), _lock: None })
    }

    pub fn describe_write_error(&self) -> String {
        format!("cannot write to {}", self.path.display())
    }
}

/// Creates `path` with `mode`, and its missing parents. Each new name survives a power loss.
fn create_durable_directory(path: &Path, mode: u32) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    create_durable_directory(get_parent_directory(path), 0o777)?;
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    sync_parent_directory(path)
}

pub fn create_private_directory(path: &Path) -> Result<()> {
    let outcome = create_durable_directory(path, 0o700);
    outcome.with_context(|| format!("cannot write to {}", get_parent_directory(path).display()))
}

#[derive(Clone)]
pub struct VersionDirectory(pub Location);

impl VersionDirectory {
    /// Excludes other writers of a local directory until the returned file is closed.
    fn lock(&self) -> Result<Option<File>> {
        let Some(path) = self.0.as_local() else { return Ok(None) };
        let file = File::create(path.join(".lock")).with_context(|| self.0.describe_write_error())?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => bail!("another `fedvar summarize` is writing to {}", self.0),
            Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {}", self.0)),
        }
    }

    pub fn open_work_directory(&self) -> Result<WorkDirectory> {
        let Some(directory) = self.0.as_local() else { return WorkDirectory::create_temporary() };
        create_durable_directory(directory, 0o777).with_context(|| self.0.describe_write_error())?;
        let (lock, path) = (self.lock()?, directory.join(".work"));
        create_private_directory(&path)?;
        Ok(WorkDirectory { path, _temporary_directory: None, _lock: lock })
    }

    fn locate_version(&self, number: u64) -> Location {
        self.0.join(&format_version_name(number))
    }

    /// Returns the numbers of the versions in ascending order.
    fn list_numbers(&self) -> Result<Vec<u64>> {
        Ok(self.0.list_names()?.iter().filter_map(|name| parse_version_name(name)).sorted_unstable().collect())
    }

    pub fn open_newest(&self) -> Result<Option<Version>> {
        let open_version = |number| {
            let location = self.locate_version(number);
            Version::open(&location, number).with_context(|| describe_unreadable_version(&location))
        };
        self.list_numbers()?.pop().map(open_version).transpose()
    }

    /// Skips the versions that are damaged.
    pub fn open_newest_readable(&self) -> Option<Version> {
        let mut numbers = self.list_numbers().ok()?.into_iter().rev();
        numbers.find_map(|number| Version::open(&self.locate_version(number), number).ok())
    }

    /// Returns whether the second newest version has the data of a person whom the newest withdraws.
    fn has_earlier_withdrawn_data(&self) -> Result<bool> {
        let [.., earlier_number, number] = self.list_numbers()?[..] else { return Ok(false) };
        let open_version = |number| Version::open(&self.locate_version(number), number);
        let withdrawn_people: HashSet<_> = open_version(number)?.description.iter_withdrawn_people().copied().collect();
        if withdrawn_people.is_empty() {
            return Ok(false);
        }
        // An unreadable version can have anybody's data, and is of no use.
        let Ok(Version { description, .. }) = open_version(earlier_number) else { return Ok(true) };
        let earlier_withdrawals: HashSet<_> = description.iter_withdrawn_people().collect();
        let mut people = description.people.iter().chain(&description.ungenotyped_people);
        Ok(people.any(|person| withdrawn_people.contains(person) && !earlier_withdrawals.contains(person)))
    }

    pub fn find_next_number(&self) -> Result<u64> {
        Ok(self.list_numbers()?.pop().map_or(1, |number| number + 1))
    }

    /// Makes `file` the version with `number`, and then the newest. A local one gets the permissions of `source`.
    pub fn publish_version(&self, file: NamedTempFile, number: u64, source: &Location) -> Result<Location> {
        // A bucket has no lock. A version that ignored another writer's could undo its withdrawals.
        let require_unchanged = || {
            let is_next = self.find_next_number()? == number;
            ensure!(is_next, "another `fedvar summarize` has written a version meanwhile; run the command again");
            Ok(())
        };
        let location = self.locate_version(number);
        location.publish_file(file, source, require_unchanged)?;
        self.update_pointer()?;
        Ok(location)
    }

    fn read_pointer(&self) -> Result<Option<u64>> {
        let content = self.0.join(POINTER_NAME).read_content()?.unwrap_or_default();
        Ok(parse_version_name(String::from_utf8_lossy(&content).trim()))
    }

    /// Fails unless `latest`, which registration follows, names `version`.
    pub fn check_pointer(&self, version: &Version) -> Result<()> {
        ensure!(
            self.read_pointer()? == Some(version.number),
            "the file `latest` does not name the newest version {}; run `fedvar summarize` again",
            version.location,
        );
        Ok(())
    }

    /// Fails if `latest` names a deleted version that is newer than all others, and so can have had more withdrawals.
    /// A rebuild also fails if `latest` itself is missing.
    pub fn require_pointer_target(&self, rebuilds: bool) -> Result<()> {
        let Some(number) = self.read_pointer()? else {
            ensure!(
                !rebuilds || self.list_numbers()?.is_empty(),
                "the file `latest` is missing, so a newer version can have had more withdrawals; pass --samples",
            );
            return Ok(());
        };
        ensure!(
            number < self.find_next_number()?,
            "the previous version {} is missing, so its withdrawals are unknown; pass --samples, with only the \
             title sample if nobody has withdrawn",
            self.locate_version(number),
        );
        Ok(())
    }

    /// Makes `latest` name the newest version. A bucket has no lock, so that can be another writer's by now.
    pub fn update_pointer(&self) -> Result<()> {
        let mut named_number = self.read_pointer()?;
        while let Some(number) = self.list_numbers()?.pop().filter(|&number| Some(number) != named_number) {
            named_number = Some(number);
            let content = format!("{}\n", format_version_name(number));
            self.0.join(POINTER_NAME).publish_content(content.as_bytes(), &self.locate_version(number))?;
        }
        Ok(())
    }
}

fn format_version_name(number: u64) -> String {
    format!("{number:08}.fvs")
}

fn parse_version_name(name: &str) -> Option<u64> {
    name.strip_suffix(".fvs")?.parse().ok().filter(|&number| format_version_name(number) == name)
}

/// A version that the service reads.
pub struct RegisteredVersion {
    pub dataset: String,
    /// The hash of its head, in hexadecimal.
    pub digest: String,
    /// `None` if the dataset belongs to another steward.
    pub path: Option<PathBuf>,
}

/// Deletes all versions in `directory` but the newest two and the `registered` ones. The second newest goes too if
/// it has the data of a person whom the newest withdraws.
///
/// Returns the path of each older version, with the dataset for which it stays. The site can serve a copy of
/// `directory` under any path, so a version is identified by its content, and by its name if it cannot be read.
pub fn prune_versions(directory: &Path, registered: &[RegisteredVersion]) -> Result<Vec<(PathBuf, Option<String>)>> {
    let directory = VersionDirectory(Location::parse(directory, &RequestLimit::new(1))?);
    let _lock = directory.lock()?;
    let (mut versions, mut is_own_directory) = (Vec::new(), false);
    for location in directory.list_numbers()?.into_iter().map(|number| directory.locate_version(number)) {
        let head = ObjectReader::open(&location, None).and_then(|reader| read_head_bytes(&reader));
        // A failed request shows nothing about a version, which a dataset can use under another name.
        let head = if location.as_local().is_some() { head.ok() } else { Some(head?) };
        let (digest, path) = (head.map(|head| blake3::hash(&head).to_string()), location.to_path());
        let mut matches = registered.iter().filter(|version| match &digest {
            Some(digest) => version.digest == *digest,
            None => version.path.as_ref().is_some_and(|other| other.file_name() == path.file_name()),
        });
        is_own_directory |= digest.is_some() && matches.clone().any(|version| version.path.is_some());
        let dataset = matches.next().map(|version| version.dataset.clone());
        versions.push((location, dataset));
    }
    ensure!(
        is_own_directory,
        "this token sees no dataset with a version in {}; register it, and use its steward's token",
        directory.0,
    );
    let kept_count = if directory.has_earlier_withdrawn_data()? { 1 } else { KEPT_VERSION_COUNT };
    versions.truncate(versions.len().saturating_sub(kept_count));
    versions.iter().filter(|(_, dataset)| dataset.is_none()).try_for_each(|(location, _)| location.delete_file())?;
    Ok(versions.into_iter().map(|(location, dataset)| (location.to_path(), dataset)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pointer_names_a_version_that_another_writer_has_added() {
        let path = tempfile::tempdir().unwrap();
        let directory = VersionDirectory(Location::Local(path.path().into()));
        for number in [1, 2] {
            std::fs::write(path.path().join(format_version_name(number)), "").unwrap();
        }
        directory.update_pointer().unwrap();
        assert_eq!(directory.read_pointer().unwrap(), Some(2));
    }
}
