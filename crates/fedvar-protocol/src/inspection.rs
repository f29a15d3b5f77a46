//! The calls with which registration reads a site. Any reader of the site serves them.
//!
//! [`TaskError::WorkerUnavailable`] asks for another reader, and [`TaskError::InvalidData`] is a
//! reason to reject the registration.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::Assembly;
use crate::file::FileEntry;
use crate::method::Method;
use crate::task::TaskError;
use crate::{Digest, Name};

/// The paths of one variant file, relative to its site's URL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePaths {
    pub path: String,
    /// Defaults to `path` plus `.tbi`, and then `.csi`.
    pub index_path: Option<String>,
    pub summary_path: Option<String>,
}

/// An entry of a dataset's `files`, or a row of its manifest. It has no `Debug` implementation, which keeps
/// `person` out of logs.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDefinition {
    pub path: String,
    /// Defaults to `path` plus `.tbi`, and then `.csi`.
    pub index_path: Option<String>,
    pub summary_path: Option<String>,
    /// All samples of the file are this one person.
    pub person: Option<String>,
    /// Precedes each sample name.
    pub sample_prefix: Option<String>,
    pub targets_path: Option<String>,
}

/// Identifies a person within a dataset. Coordinators store it only under a key.
pub type NameHash = [u8; 16];

/// Hashes a name as a sample sheet spells it.
pub fn hash_person_name(name: &str) -> NameHash {
    *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a digest has 32 bytes")
}

impl FileDefinition {
    /// Returns the [`hash_person_name`] of the person whose column is `sample_name`.
    pub fn identify_person(&self, sample_name: &str) -> NameHash {
        match (&self.person, &self.sample_prefix) {
            (Some(person), _) => hash_person_name(person),
            (None, Some(prefix)) => hash_person_name(&format!("{prefix}{sample_name}")),
            (None, None) => hash_person_name(sample_name),
        }
    }
}

/// Validates and pins `files`, concurrently. Streaming.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InspectFiles {
    pub site: Name,
    pub assembly: Arc<Assembly>,
    pub files: Vec<FilePaths>,
    /// Reads each file whole instead of sampling it.
    pub full_scan: bool,
}

/// A call sends each distinct list once, before the first file that has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every item is the large variant")]
pub enum InspectionItem {
    SampleList(SampleList),
    /// The names and lengths of the contigs for which the header of `file_index` declares a length.
    ContigLengths {
        file_index: u32,
        lengths: Vec<(String, u64)>,
    },
    /// One for each file, in any order. An error names the file's path.
    File {
        file_index: u32,
        outcome: Result<InspectedFile, TaskError>,
    },
}

impl Method for InspectFiles {
    const NAME: &'static str = "inspect_files";
    type Response = InspectionItem;
}

/// The hashes of a file's ordered sample names. They stay in memory.
#[derive(Clone, Serialize, Deserialize)]
pub struct SampleList {
    /// Equals [`FileEntry::sample_list_digest`].
    pub digest: Digest,
    pub name_hashes: Vec<[u8; 16]>,
}

impl fmt::Debug for SampleList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SampleList({} samples)", self.name_hashes.len())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InspectedFile {
    pub entry: FileEntry,
    /// One for each of `entry.contigs`.
    pub read_sizes: Vec<ReadSizes>,
}

/// The bytes that queries of one contig of one file fetch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadSizes {
    /// For one position in the source file, on average.
    pub source_point_size: u64,
    /// For one position, from the summary if the file has one.
    pub point_size: u64,
    /// For all rows, from the summary if the file has one.
    pub scan_size: u64,
}

/// Reads a whole object of at most `max_size` bytes, such as a BED file or a manifest. Unary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadObject {
    pub site: Name,
    pub path: String,
    pub max_size: u64,
}

impl Method for ReadObject {
    const NAME: &'static str = "read_object";
    type Response = Result<Bytes, TaskError>;
}

/// Lists the paths at an S3 site that start with `prefix`, and fails above `max_count`. Unary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListObjects {
    pub site: Name,
    pub prefix: String,
    pub max_count: usize,
}

impl Method for ListObjects {
    const NAME: &'static str = "list_objects";
    type Response = Result<Vec<String>, TaskError>;
}
