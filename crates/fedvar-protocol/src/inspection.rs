//! The calls with which registration reads a site. Any reader of the site serves them.
//!
//! [`TaskError::WorkerUnavailable`] asks for another reader, and [`TaskError::InvalidData`] is a
//! reason to reject the registration.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
pub use fedvar_coverage::sample_names::{NameHash, hash_person_name};
use fedvar_coverage::survey::FileSurvey;
use fedvar_coverage::{Assay, Signature, check_call_set_name};
use fedvar_genome::call_statistics::CallStatistics;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::targets_format::TargetsFormat;
use fedvar_people::withdrawal::AGGREGATE_OWNER;
use serde::{Deserialize, Serialize};

use crate::catalog::Assembly;
use crate::evidence_version::EvidenceVersion;
use crate::file::{FileEntry, PinnedObject, PinnedSummary};
use crate::method::Method;
use crate::task::TaskError;
use crate::{Digest, Name};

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
    /// That of `targets_path`.
    pub targets_format: Option<TargetsFormat>,
    /// Replaces the name that the signature gives.
    pub call_set: Option<String>,
    pub assay: Option<Assay>,
}

/// A `targets_path` and its `targets_format`.
pub type TargetsSource = (String, Option<TargetsFormat>);

impl FileDefinition {
    /// Returns what identifies the file's own targets before they are read.
    pub fn get_targets_source(&self) -> Option<TargetsSource> {
        Some((self.targets_path.clone()?, self.targets_format.clone()))
    }

    /// Parses and sets the fields with these names. The error names the invalid one.
    pub fn declare_coverage(
        &mut self,
        targets_format: Option<&str>,
        call_set: Option<String>,
        assay: Option<&str>,
    ) -> Result<(), Box<dyn std::error::Error>> {
        if targets_format.is_some() && self.targets_path.is_none() {
            return Err("targets_format requires targets_path".into());
        }
        call_set.as_deref().map(check_call_set_name).transpose()?;
        self.targets_format = targets_format.map(str::parse).transpose()?;
        (self.call_set, self.assay) = (call_set, assay.map(str::parse).transpose()?);
        Ok(())
    }

    /// Returns the [`hash_person_name`] of the person whose column is `sample_name`. The name is trimmed like the
    /// cells of a sample sheet, which could otherwise not withdraw it.
    pub fn identify_person(&self, sample_name: &str) -> NameHash {
        match (&self.person, &self.sample_prefix) {
            (Some(person), _) => hash_person_name(person.trim()),
            (None, Some(prefix)) => hash_person_name(format!("{prefix}{sample_name}").trim()),
            (None, None) => hash_person_name(sample_name.trim()),
        }
    }

    /// Fails if `person` would make the people of a file with genotypes one person named `aggregate`.
    pub fn check_genotyped_person(&self) -> Result<(), String> {
        match self.person.is_some() && self.identify_owner().is_none() {
            true => Err(format!("it has genotypes, so its person cannot be {AGGREGATE_OWNER}; leave that empty")),
            false => Ok(()),
        }
    }

    /// Returns the [`hash_person_name`] of `person`, who owns the file even if it has no sample column.
    pub fn identify_owner(&self) -> Option<NameHash> {
        let owner = self.person.as_ref().filter(|person| !person.trim().eq_ignore_ascii_case(AGGREGATE_OWNER));
        owner.map(|person| self.identify_person(person))
    }
}

/// Validates and pins `files`, concurrently. Streaming.
#[derive(Clone, Serialize, Deserialize)]
pub struct InspectFiles {
    pub site: Name,
    pub assembly: Arc<Assembly>,
    pub files: Vec<FileRequest>,
    pub options: InspectionOptions,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InspectionOptions {
    /// A file without a summary is sampled, and not read whole.
    pub trusts_index: bool,
    /// A file with a summary is hashed whole.
    pub compares_content: bool,
    /// Nothing is read whole. Only the scan sizes of the result are valid.
    pub is_dry_run: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct FileRequest {
    pub definition: FileDefinition,
    /// It is returned if the file, its index and its summary have not changed.
    pub previous: Option<InspectedFile>,
}

/// A call sends each distinct list once, before the first file that has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every item is the large variant")]
pub enum InspectionItem {
    SampleList(SampleList),
    /// What has happened since the previous item of this kind.
    Progress {
        /// The indexes of the files that were opened, each with the bytes that will be scanned.
        scan_sizes: Vec<(u32, u64)>,
        read_size: u64,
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

/// The person of each column of a file. The list stays in memory.
#[derive(Clone, Serialize, Deserialize)]
pub struct SampleList {
    /// Equals [`FileEntry::sample_list_digest`].
    pub digest: Digest,
    pub name_hashes: Vec<NameHash>,
    /// A hash of the sample names in the header, which `person` and `sample_prefix` do not change.
    pub header_hash: Option<NameHash>,
}

impl fmt::Debug for SampleList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SampleList({} samples)", self.name_hashes.len())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InspectedFile {
    pub entry: FileEntry,
    pub measurements: FileMeasurements,
    /// It comes from the record of an earlier registration.
    pub is_reused: bool,
}

/// What registration needs of a file beyond its entry. A registration record stores it with its field
/// names, so a new field of any type in it needs `#[serde(default)]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileMeasurements {
    /// One for each of the entry's contigs.
    pub read_sizes: Vec<ReadSizes>,
    /// A prefix of this size holds the header.
    pub header_size: u64,
    /// `survey` describes every record.
    pub is_verified: bool,
    pub survey: FileSurvey,
    /// `survey` lacks clusters of records that other files of the dataset made redundant.
    pub omits_clusters: bool,
    #[serde(default)]
    pub signature: Signature,
    /// All people of the file are withdrawn, so neither `survey` nor the file's entry has a contig.
    #[serde(default)]
    pub is_erased: bool,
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

/// Pins the summary of a dataset. Unary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InspectSummary {
    pub site: Name,
    /// One version, or the directory whose newest version is meant.
    pub path: String,
    /// The registered version and its [`InspectedSummary::description_offset`], which save requests if it is unchanged.
    pub previous: Option<(PinnedObject, u64)>,
}

impl InspectSummary {
    /// Returns `path` without the name of a version, such as `00000001.fvs`.
    pub fn get_directory(path: &str) -> &str {
        let is_version = |name: &str| {
            name.strip_suffix(".fvs").is_some_and(|number| number.len() >= 8 && number.parse::<u64>().is_ok())
        };
        path.rsplit_once('/').filter(|(_, name)| is_version(name)).map_or(path, |(directory, _)| directory)
    }
}

impl Method for InspectSummary {
    const NAME: &'static str = "inspect_summary";
    type Response = Result<InspectedSummary, TaskError>;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct InspectedSummary {
    pub pin: PinnedSummary,
    pub description: Bytes,
    /// The bytes from this offset to the end hold the description and the head.
    pub description_offset: u64,
    pub person_count: u32,
    pub evidence_version: EvidenceVersion,
    /// For [`EvidenceVersion::RELEASE_0_4`], whose description has no such counts, those of a sample of its variants.
    pub sampled_calls: Option<CallStatistics>,
    /// See [`fedvar_coverage::CallSet::needs_new_read`].
    pub needs_new_read: bool,
    /// The extent of each contig's variants, and the sizes of its reads.
    pub contigs: BTreeMap<ContigKey, (Option<Interval>, ReadSizes)>,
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

/// Returns the person of each column of a registered file, from its header. It fails if the file has changed. Unary.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadPeople {
    pub site: Name,
    pub object: PinnedObject,
    /// [`FileMeasurements::header_size`], if it is known.
    pub header_size: Option<u64>,
    pub definition: FileDefinition,
}

impl Method for ReadPeople {
    const NAME: &'static str = "read_people";
    type Response = Result<Vec<NameHash>, TaskError>;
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
