//! `/v1/assemblies`.

use std::collections::BTreeMap;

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
    /// A GFF3 or GTF file, for genes and transcript HGVS.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub annotation_url: Option<String>,
    /// A VCF file with rsIDs in ID or INFO/RS, such as ClinVar's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub identifiers_url: Option<String>,
    /// For each other assembly, a chain file that maps from this assembly to that one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub chain_urls: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssemblyDocument {
    pub id: String,
    pub matching: Matching,
    pub has_annotation: bool,
    #[serde(default)]
    pub has_identifiers: bool,
    /// The assemblies to which a chain maps.
    #[serde(default)]
    pub lifts_to: Vec<String>,
    /// The BLAKE3 hash of the sequences.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference_digest: Option<String>,
    /// For admins only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference_url: Option<String>,
    /// For admins only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub annotation_url: Option<String>,
    /// For admins only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub identifiers_url: Option<String>,
    /// For admins only.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub chain_urls: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssemblyList {
    pub assemblies: Vec<AssemblyDocument>,
}
