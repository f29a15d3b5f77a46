//! The formats in which an answer can be downloaded.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A request header whose value the coordinator echoes, and appends to an export only after its last byte.
pub const END_MARKER_HEADER: &str = "fedvar-end-marker";

/// With this `Accept` header, the submission of a query returns its complete or partial answer as [`ExportFormat::Arrow`].
pub const ARROW_MEDIA_TYPE: &str = "application/vnd.apache.arrow.file";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExportFormat {
    /// The query document, with every row.
    Json,
    Tsv,
    Parquet,
    /// An Arrow IPC file, also known as Feather.
    Arrow,
    /// Sites-only, for `records` and for variant targets.
    Vcf,
}

impl ExportFormat {
    /// Returns the value of the `format` parameter, which is also the file extension.
    pub fn name(self) -> &'static str {
        match self {
            Self::Json => "json",
            Self::Tsv => "tsv",
            Self::Parquet => "parquet",
            Self::Arrow => "arrow",
            Self::Vcf => "vcf",
        }
    }
}
