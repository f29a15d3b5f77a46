//! `/v1/assemblies`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::query::Matching;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AssemblyRequest {
    /// A FASTA file with a `.fai` index beside it, as a `file:` or `https:` URL.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference_url: Option<String>,
    /// Permits an assembly without `reference_url`, whose indels are not left-aligned.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_missing_reference: bool,
    /// A GFF3 or GTF file, for `gene` queries.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub annotation_url: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssemblyDocument {
    pub id: String,
    pub matching: Matching,
    pub has_annotation: bool,
    /// The BLAKE3 hash of the sequences.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference_digest: Option<String>,
    /// For admins only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference_url: Option<String>,
    /// For admins only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub annotation_url: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssemblyList {
    pub assemblies: Vec<AssemblyDocument>,
}
