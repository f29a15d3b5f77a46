//! `/v1/datasets`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::ErrorDetail;
use crate::query::QueryKind;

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
}

/// A dataset. It has exactly one of `files`, `manifest_path` and `prefix`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DatasetRequest {
    pub site: String,
    #[schema(example = "GRCh38")]
    pub assembly: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub files: Vec<DatasetFile>,
    /// A text file at the site. Each line has a path and, after tabs, an optional index path and summary path.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub manifest_path: Option<String>,
    /// For an S3 site: every VCF and BCF file whose path starts with this text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prefix: Option<String>,
    /// A BED file at the site with the loci that an exome or a panel covers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub targets_path: Option<String>,
    /// The types that were called: SNV, MNV, INDEL, INS, DEL, DUP, INV, CNV, BND or SV. The default is all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub variant_types: Option<Vec<String>>,
    /// Limits queries to the users in one of these groups.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    /// The most detailed kind of query that consults the dataset. The default is `records`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_detail: Option<QueryKind>,
    /// Reads every file whole instead of sampling it, to measure its records or to compare it with its summary.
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
}

/// The registration that queries use. Paths are shown only to admins and to the site's steward.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActiveDataset {
    /// The catalog version that registered it.
    pub version: u64,
    pub sample_count: u32,
    pub file_count: u32,
    /// The contigs with at least one record.
    pub contigs: Vec<String>,
    /// Every file has a summary.
    pub is_summarized: bool,
    /// The number of covered bases, if the dataset declares targets.
    pub target_base_count: Option<u64>,
    pub variant_types: Option<Vec<String>>,
    pub groups: Vec<String>,
    pub max_detail: QueryKind,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub targets_path: Option<String>,
    /// Omitted in lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub files: Option<Vec<DatasetFile>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DatasetDocument {
    pub id: String,
    pub state: DatasetState,
    pub site: String,
    pub assembly: String,
    /// Also present while a replacement is `validating` or `rejected`.
    #[serde(flatten)]
    pub active: Option<ActiveDataset>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub progress: Option<RegistrationProgress>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ErrorDetail>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DatasetList {
    pub datasets: Vec<DatasetDocument>,
}
