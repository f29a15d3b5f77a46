//! A registered dataset: what coordinators plan from, and what workers read.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::evidence_version::EvidenceVersion;
use crate::file::{FileEntry, PinnedObject, PinnedSummary};
use crate::person_directory::PersonDirectory;
use crate::request_order::RequestArrival;
use crate::{Digest, Name};
use fedvar_coverage::{Assay, CallSet};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage_class::ClassSet;
use fedvar_genome::interval::Interval;
use fedvar_genome::targets_format::TargetsFormat;
use fedvar_genome::variant_type::{TypeSet, VariantClass, VariantType};

/// The first byte of [`DatasetFiles::registration_record`]. MessagePack with field names follows it.
pub const REGISTRATION_RECORD_VERSION: u8 = 4;

/// The values of [`Dataset::sex_column`], in any letter case.
pub const SEXES: [&str; 2] = ["male", "female"];

/// The fewest people whom the values of a sample sheet can single out.
pub const DEFAULT_MIN_COHORT_SIZE: u32 = 5;

/// The catalog version that registered a dataset. It identifies immutable content.
pub type DatasetVersion = u64;

/// The layout of one contig over all files of a dataset, derived from their indexes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetContig {
    /// The spelling in the dataset's first file on this contig.
    pub name: String,
    pub extent: Interval,
    /// The bytes that a scan of `extent` fetches.
    pub compressed_size: u64,
    /// The bytes that an uncached query of one position fetches, on average.
    pub point_read_size: u64,
    /// The requests of that query. 0 in a dataset that version 0.1 registered.
    #[serde(default)]
    pub point_read_count: u32,
    /// Shard `n` is the positions `p` with `(p.max(1) - 1) >> shard_shift == n`.
    pub shard_shift: u8,
    /// The initial [`crate::task::Task::right_margin`].
    pub right_margin: u64,
    /// Every file on this contig has a summary.
    pub is_summarized: bool,
    /// The sorted intervals in which a shard or a chunk seems to be missing. They apply to files without targets.
    #[serde(default)]
    pub gaps: Vec<Interval>,
    /// No file has a record on this contig, but a single-sample file has targets on it, or a record has a possible interval there.
    #[serde(default)]
    pub is_targets_only: bool,
}

/// The part of a dataset that planning needs. Its size does not depend on the number of files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dataset {
    pub id: Name,
    /// Set by the catalog when the registration commits.
    pub version: DatasetVersion,
    pub site: Name,
    pub assembly: Name,
    /// The number of person numbers, which includes those of withdrawn and removed people.
    pub sample_count: u32,
    pub file_count: u32,
    /// The contigs on which some file has a record, or covers its targets without one.
    pub contigs: BTreeMap<ContigKey, DatasetContig>,
    /// `None` if the dataset covers whole contigs.
    pub targets: Option<Targets>,
    /// The BED file from which `targets` were read.
    pub targets_path: Option<String>,
    #[serde(default)]
    pub targets_format: Option<TargetsFormat>,
    /// The file of `targets` states no other assembly. Version 0.4 did not check that.
    #[serde(default)]
    pub has_checked_targets: bool,
    /// No file covers another type; `None` for no restriction.
    pub variant_types: Option<Vec<VariantType>>,
    /// Applies to the files whose entries have none.
    #[serde(default)]
    pub assay: Option<Assay>,
    /// By the name of a call set, its declared classes.
    #[serde(default)]
    pub call_set_classes: BTreeMap<String, ClassSet>,
    /// Sorted by name. Empty for the data of fedvar 0.3.
    #[serde(default)]
    pub call_sets: Vec<CallSet>,
    /// Only users in one of these groups can query the dataset; empty for all users.
    pub groups: Vec<Name>,
    pub max_detail: AnswerDetail,
    /// The person numbers whose people are withdrawn, or were removed from the summary.
    #[serde(default)]
    pub excluded_count: u32,
    /// Every file was read whole, by registration or for its summary.
    #[serde(default)]
    pub is_verified: bool,
    /// That of the dataset's summary, or the lowest of its files.
    #[serde(default)]
    pub evidence_version: EvidenceVersion,
    /// The contigs with records that the reference lacks or contradicts, as the files spell them.
    #[serde(default)]
    pub ignored_contigs: Vec<String>,
    /// The directory of the dataset's summary, which replaces its files.
    #[serde(default)]
    pub summary_path: Option<String>,
    /// The path of [`DatasetFiles::summary`].
    #[serde(default)]
    pub summary_version_path: Option<String>,
    #[serde(default)]
    pub samples_path: Option<String>,
    /// The columns of the sample sheet that queries can use.
    #[serde(default)]
    pub queryable_columns: Vec<Name>,
    /// The column of the sample sheet whose [`SEXES`] give the ploidy on X and Y.
    #[serde(default)]
    pub sex_column: Option<Name>,
    /// `None` for [`DEFAULT_MIN_COHORT_SIZE`].
    #[serde(default)]
    pub min_cohort_size: Option<u32>,
    /// The users in these groups see the sheet's true values.
    #[serde(default)]
    pub trusted_groups: Vec<Name>,
    /// By a queryable column, the people whose value [`Self::min_cohort_size`] generalized at registration, if any.
    #[serde(default)]
    pub generalized_person_counts: BTreeMap<String, u32>,
    /// The people whom the sample sheet withdraws.
    #[serde(default)]
    pub withdrawn_count: u32,
    /// The records of a file without genotypes can be a withdrawn person's, and cannot be told from the others.
    #[serde(default)]
    pub has_withdrawn_owner: bool,
    /// A withdrawal could not be applied, so the dataset answers nothing until a registration is accepted.
    #[serde(default)]
    pub is_withheld: bool,
    /// A worker has seen a file change since the registration. Each worker confirms all files before it answers.
    #[serde(default)]
    pub has_changed_file: bool,
    /// The build that the contig lengths in the files' headers identify, if the assembly has no reference. With
    /// one, see [`crate::catalog::Assembly::find_unnamed_reference_build`].
    #[serde(default)]
    pub declared_build: Option<fedvar_genome::assembly::HumanAssembly>,
    /// The size of the files that this registration read whole.
    #[serde(default)]
    pub scanned_size: u64,
    #[serde(default)]
    pub name: Option<String>,
    #[serde(default)]
    pub description: Option<String>,
    #[serde(default)]
    pub contact: Option<String>,
    #[serde(default)]
    pub changes: DatasetChanges,
    /// By another dataset of the site, how many of the people whom this registration added have a name in it.
    #[serde(default)]
    pub shared_person_counts: BTreeMap<Name, u32>,
    #[serde(default)]
    pub name_comparison: NameComparison,
    #[serde(default)]
    pub lineage: Lineage,
}

/// What separates a version of a dataset from the earlier ones, for those who compare their answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// An earlier version since which the dataset has gained no person, record, value or setting.
    pub content_version: Option<DatasetVersion>,
    /// The commits that have withdrawn somebody, from an arbitrary start.
    pub withdrawal_commit_count: u32,
}

/// How the names of a dataset's people were compared with those in the other datasets of its site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NameComparison {
    /// Version 0.4 or an earlier one has registered it.
    #[default]
    Pending,
    /// The service has set [`Dataset::shared_person_counts`]. The next registration takes everybody as added.
    Reported,
    /// A registration has refused the shared names, or its request has allowed them.
    Enforced,
}

impl Dataset {
    /// Returns false if its call sets show that no file has a breakend.
    pub fn may_have_breakends(&self) -> bool {
        let has_breakends = |call_set: &CallSet| {
            let classes = call_set.inferred_classes.subtract(call_set.spelled_classes).union(call_set.declared_classes);
            classes.get_types().overlaps(VariantClass::Breakend.into())
        };
        self.call_sets.is_empty() || self.call_sets.iter().any(has_breakends)
    }

    pub fn is_open_to(&self, user_groups: &[Name]) -> bool {
        self.groups.is_empty() || self.groups.iter().any(|group| user_groups.contains(group))
    }

    /// Returns the latest version that can have added a hit. A restore numbers the versions anew.
    pub fn get_content_version(&self) -> DatasetVersion {
        self.lineage.content_version.map_or(self.version, |version| version.min(self.version))
    }

    /// Returns the lineage of a next version that adds nothing to this one.
    pub fn continue_lineage(&self) -> Lineage {
        Lineage { content_version: Some(self.get_content_version()), ..self.lineage }
    }

    /// Returns whether queries can read the sample sheet.
    pub fn has_sheet_columns(&self) -> bool {
        !self.queryable_columns.is_empty() || self.sex_column.is_some()
    }

    /// Returns the fewest people who share their values in the sheet that a user in `user_groups` sees.
    pub fn get_min_cohort_size(&self, user_groups: &[Name]) -> u32 {
        let is_trusted = self.trusted_groups.iter().any(|group| user_groups.contains(group));
        if is_trusted { 1 } else { self.min_cohort_size.unwrap_or(DEFAULT_MIN_COHORT_SIZE) }
    }

    /// Returns the types of the variants that the dataset can hold on its contigs without a hit.
    pub fn get_unverified_types(&self) -> TypeSet {
        if self.is_verified && !self.hides_uncounted_evidence() { self.get_outdated_types() } else { TypeSet::ALL }
    }

    /// Returns whether evidence without genotypes can be that of a withdrawn person, so that answers must omit it.
    pub fn hides_uncounted_evidence(&self) -> bool {
        let lacks_owners = self.summary_path.is_some() && self.evidence_version == EvidenceVersion::BEFORE_0_3;
        (lacks_owners && self.excluded_count > 0) || self.has_withdrawn_owner
    }

    /// Returns whether the dataset has `trust_index`. Its index can hide a record from a region.
    pub fn trusts_index(&self) -> bool {
        // Version 0.1 had no such setting, and stored neither `is_verified` nor `point_read_count`.
        let has_read_counts = || self.contigs.values().any(|contig| contig.point_read_count > 0);
        !self.is_verified && self.summary_path.is_none() && has_read_counts()
    }

    /// Returns whether the people who carry no variant are unknown, so that the dataset is in no frequency.
    pub fn has_only_carriers(&self) -> bool {
        self.trusts_index() || self.evidence_version == EvidenceVersion::BEFORE_0_3
    }

    /// Returns whether the dataset is unverified for some type.
    pub fn is_unverified(&self) -> bool {
        self.get_unverified_types() != TypeSet::NONE
    }

    /// Returns the number of people who can be in an answer.
    pub fn count_people(&self) -> u32 {
        self.sample_count - self.excluded_count
    }
}

/// What a registration changed against the one that it replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetChanges {
    pub added_person_count: u32,
    pub removed_person_count: u32,
    pub added_file_count: u32,
    pub removed_file_count: u32,
}

pub use fedvar_coverage::Targets;

/// A sample sheet at the site. Only a query with `people` or `group_by`, or one that needs the sexes, reads it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedSheet {
    pub object: PinnedObject,
    /// The BLAKE3 hash of the object.
    pub digest: Digest,
    /// For each row of the sheet, the number of its person, if the dataset has them.
    pub person_numbers: Vec<Option<u32>>,
    /// Set with [`Dataset::sex_column`].
    #[serde(default)]
    pub sexes: Option<crate::pinned_sexes::PinnedSexes>,
    /// The hash of all columns but `withdrawn`, if [`Dataset::has_sheet_columns`].
    #[serde(default)]
    pub values_digest: Option<Digest>,
}

/// The kinds of answer, in order of increasing disclosure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AnswerDetail {
    Exists,
    Count,
    #[default]
    Records,
}

/// A registration whose validation outlasted its request. It is removed when it succeeds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// Drawn at random for each request and each takeover. Only this attempt can end the registration.
    pub attempt: u64,
    pub site: Name,
    pub assembly: Name,
    pub state: RegistrationState,
    /// The crashes that the registration has met if its current executor disappears. A shutdown is none.
    #[serde(default)]
    pub open_attempt_count: u32,
    /// `None` from version 0.2.
    #[serde(default)]
    pub arrival: Option<RequestArrival>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegistrationState {
    Validating {
        /// The coordinator incarnation that runs the validation.
        executor: u64,
        /// The request's JSON body, from which another coordinator can start again.
        request: String,
    },
    Rejected {
        code: String,
        message: String,
    },
}

pub use fedvar_evaluate::SampleNumbering;

/// The part of a dataset that planning does not need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetFiles {
    pub files: Vec<FileEntry>,
    /// Keyed by [`FileEntry::sample_list_digest`].
    pub sample_numberings: BTreeMap<Digest, SampleNumbering>,
    /// The files' own targets, keyed by [`FileEntry::targets`], and their own gaps, keyed by
    /// [`FileEntry::compute_gaps_key`]. Version 0.2 stores and serves the gaps too, whereas it would drop a new field.
    #[serde(default)]
    pub targets: BTreeMap<Digest, Targets>,
    /// The pinned version of [`Dataset::summary_path`]. With it, `files` is empty.
    #[serde(default)]
    pub summary: Option<PinnedSummary>,
    /// The sorted numbers of the withdrawn people.
    #[serde(default)]
    pub withdrawn: Vec<u32>,
    #[serde(default)]
    pub sheet: Option<PinnedSheet>,
    /// What the next registration needs to skip unchanged files and to count its changes. Workers do not get it.
    #[serde(default)]
    pub registration_record: Bytes,
    /// False if version 0.4 or an earlier one stored the exact positions of the records of `files`.
    #[serde(default)]
    pub has_rounded_positions: bool,
    /// `None` if version 0.3 registered the dataset. Workers do not get it.
    #[serde(default)]
    pub person_directory: Option<PersonDirectory>,
    /// Of the request that registered the dataset. Workers do not get it.
    #[serde(default)]
    pub arrival: Option<RequestArrival>,
}

impl DatasetFiles {
    /// Adds the next page of the same dataset.
    pub fn append(&mut self, page: Self) {
        self.files.extend(page.files);
        self.sample_numberings.extend(page.sample_numberings);
        self.targets.extend(page.targets);
        self.withdrawn.extend(page.withdrawn);
        self.summary = self.summary.take().or(page.summary);
        self.sheet = self.sheet.take().or(page.sheet);
    }
}
