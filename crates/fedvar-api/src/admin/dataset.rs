//! `/v1/datasets`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::ErrorDetail;
use crate::query::{Nullable, QueryKind, deserialize_nullable};

/// The error code of a rejected registration that succeeds if its request is sent again.
pub const INTERRUPTED_REGISTRATION_CODE: &str = "registration_interrupted";

/// One data file. Paths are relative to the site's URL.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DatasetFile {
    #[schema(example = "cohort.vcf.gz")]
    pub path: String,
    /// The default is `path` with `.tbi`, and then with `.csi`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index_path: Option<String>,
    /// The output of `fedvar summarize`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub summary_path: Option<String>,
    /// All samples of the file are this one person. It is never returned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub person: Option<String>,
    /// Is put before each sample name of the file. It is never returned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sample_prefix: Option<String>,
    /// A BED file that replaces the dataset's targets for this file. It is never returned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub targets_path: Option<String>,
    /// That of this `targets_path`. It is never returned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub targets_format: Option<String>,
    /// Files with one value come from one pipeline, whatever their headers. The dataset's `call_sets` return it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub call_set: Option<String>,
    /// Replaces the dataset's `assay` for this file. The dataset's `call_sets` return it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assay: Option<String>,
}

/// A dataset. It has exactly one of `files`, `manifest_path`, `prefix` and `summary_path`.
///
/// A replacement keeps each of the fields from `targets_path` to `contact` that it omits, and `null` resets one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DatasetRequest {
    pub site: String,
    #[schema(example = "GRCh38")]
    pub assembly: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub files: Vec<DatasetFile>,
    /// A text file at the site. Each line has a path and, after tabs, an optional index path and summary path,
    /// or the fields of an entry of `files` that its first row names.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub manifest_path: Option<String>,
    /// For an S3 site: every VCF and BCF file whose path starts with this text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prefix: Option<String>,
    /// The `--output` of `fedvar summarize --manifest`. Its newest complete version becomes the data.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary_path: Option<String>,
    /// A BED file at the site with the loci that an exome or a panel covers.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub targets_path: Nullable<String>,
    /// `intervals`, or `depth:COLUMN` if a line of `targets_path` with 0 in that column is not covered. A change of
    /// `targets_path` resets it.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub targets_format: Nullable<String>,
    /// No call set covers a type that is not among these: SNV, MNV, INDEL, INS, DEL, DUP, INV, CNV, BND or SV.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub variant_types: Nullable<Vec<String>>,
    /// `sequenced`; `listed` if only the alleles in the files were examined; or `merged` if `./.` stands for a file
    /// without a line. By default, the files of each call set decide between the first two.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub assay: Nullable<String>,
    /// By the name of a call set, the classes that it covers although its files do not show them.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, Vec<String>>>)]
    pub call_set_classes: Nullable<BTreeMap<String, Vec<String>>>,
    /// Limits queries to the users in one of these groups.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub groups: Nullable<Vec<String>>,
    /// The most detailed kind of answer to which the dataset contributes. The default is `records`.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<QueryKind>)]
    pub max_detail: Nullable<QueryKind>,
    /// A TSV or CSV file at the site with the column `sample`, an optional column `withdrawn`, and any others.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub samples_path: Nullable<String>,
    /// The columns of the sample sheet that `people` and `group_by` can use.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub queryable_columns: Nullable<Vec<String>>,
    /// The column of the sample sheet with `male` and `female`, which gives the ploidy on X and Y.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub sex_column: Nullable<String>,
    /// Queries see a sheet in which at least this many people share each combination of values. The default is 5.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u32>)]
    pub min_cohort_size: Nullable<u32>,
    /// The users in these groups see the sheet's true values.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub trusted_groups: Nullable<Vec<String>>,
    /// A title for researchers.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub name: Nullable<String>,
    /// A text for researchers.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub description: Nullable<String>,
    /// Whom a researcher can ask about a hit.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub contact: Nullable<String>,
    /// Samples the files instead of reading them whole. Answers then name the dataset in `unverified_datasets`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_index: bool,
    /// Confirms that files without targets cover whole genomes, although their records are sparse or clustered, and that
    /// files cover their targets, although few records are in them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub whole_genome: bool,
    /// Refuses a replacement that removes more than a tenth of the dataset's people.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub limit_removals: bool,
    /// Accepts added people whose names are in another dataset of the site. If they are the same people, they count twice.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_shared_names: bool,
    /// Also reads each file that has a summary whole, to compare it with the summary.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub full_scan: bool,
}

/// The state of the latest registration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DatasetState {
    Validating,
    /// Every query that starts from now on includes the dataset.
    Active,
    Rejected,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RegistrationProgress {
    pub validated_file_count: u64,
    /// 0 until a manifest or a prefix has been read.
    pub file_count: u64,
    /// The bytes that have been scanned.
    #[serde(default)]
    pub read_byte_count: u64,
    /// The bytes that will have been scanned at the end, extrapolated from the files whose sizes are known.
    #[serde(default)]
    pub byte_count: u64,
}

/// What a registration changed against the one that it replaced. A withdrawal is no removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DatasetChanges {
    pub added_person_count: u32,
    pub removed_person_count: u32,
    pub added_file_count: u32,
    pub removed_file_count: u32,
}

/// The load of a dataset on its site.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DatasetCost {
    /// The size of the files that this registration read whole.
    pub scanned_byte_count: u64,
    /// For an uncached query of one variant.
    pub reads_per_query: u32,
    pub bytes_per_query: u64,
    /// The rate of such queries that the site's limits allow, if a read takes 25 ms.
    pub max_queries_per_second: f64,
}

/// What the files of one pipeline cover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CallSetProfile {
    pub name: String,
    pub file_count: u32,
    /// Any of `substitution`, `short_indel`, `cnv`, `other_sv` and `repeat`.
    pub classes: Vec<String>,
    pub has_reference_blocks: bool,
    pub assay: String,
}

/// The registration that queries use. Only admins and the site's steward see the fields from `targets_path` on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ActiveDataset {
    /// The catalog version that registered it.
    pub version: u64,
    /// The site and the assembly of this version. Those of a running or rejected replacement can differ.
    #[serde(default)]
    pub active_site: String,
    #[serde(default)]
    pub active_assembly: String,
    /// The people, without those who are withdrawn.
    pub sample_count: u32,
    pub file_count: u32,
    /// The contigs with at least one record.
    pub contigs: Vec<String>,
    /// Every file has a summary.
    pub is_summarized: bool,
    /// The number of covered bases, if the dataset declares targets.
    pub target_base_count: Option<u64>,
    pub variant_types: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assay: Option<String>,
    pub groups: Vec<String>,
    pub max_detail: QueryKind,
    /// Every file was read whole. Otherwise answers name the dataset in `unverified_datasets`.
    #[serde(default)]
    pub is_verified: bool,
    /// An earlier release read its files, so answers name the dataset in `unverified_datasets`.
    #[serde(default)]
    pub is_outdated: bool,
    /// The contigs whose records are not used, because the reference lacks or contradicts them.
    #[serde(default)]
    pub ignored_contigs: Vec<String>,
    /// The columns that `people` and `group_by` can use.
    #[serde(default)]
    pub queryable_columns: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sex_column: Option<String>,
    #[serde(default)]
    pub min_cohort_size: u32,
    #[serde(default)]
    pub trusted_groups: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub description: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contact: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub targets_path: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub targets_format: Option<String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub call_set_classes: BTreeMap<String, Vec<String>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub call_sets: Vec<CallSetProfile>,
    /// The sample sheet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub samples_path: Option<String>,
    /// By a queryable column, the people whose value `min_cohort_size` generalized at registration, if any.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub generalized_person_counts: BTreeMap<String, u32>,
    /// The dataset's summary, as it was requested.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary_path: Option<String>,
    /// The version of the summary that queries read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary_version_path: Option<String>,
    /// Identifies the content of that version: the BLAKE3 hash of its head, in hexadecimal. Every steward sees it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary_version_digest: Option<String>,
    /// The people whom the sample sheet withdraws.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withdrawn_count: Option<u32>,
    /// Names the targets that include no locus.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changes: Option<DatasetChanges>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cost: Option<DatasetCost>,
    /// Omitted in lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub files: Option<Vec<DatasetFile>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DatasetDocument {
    pub id: String,
    pub state: DatasetState,
    pub site: String,
    pub assembly: String,
    /// Identifies the `PUT` whose `state` this is. A poll with another ID than the 202 describes a later request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub registration_id: Option<String>,
    /// Also present while a replacement is `validating` or `rejected`.
    #[serde(flatten)]
    pub active: Option<ActiveDataset>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub progress: Option<RegistrationProgress>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ErrorDetail>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DatasetList {
    pub datasets: Vec<DatasetDocument>,
}

/// What a registration would read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RegistrationEstimate {
    /// The files of the request, or 1 for a dataset's summary.
    pub file_count: u64,
    /// The size of the files that it would read whole, or of the head and the description of a dataset's summary.
    pub byte_count: u64,
}
