//! The stored requests and documents of format 1. Postcard depends on the order of fields, so never edit these types.
//!
//! They are converted to the current types by their field names.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Role {
    Researcher,
    Steward { site: String },
    Admin,
}

#[derive(Serialize, Deserialize)]
struct Principal {
    user: String,
    role: Role,
    groups: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredRequest {
    principal: Principal,
    request: String,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Matching {
    Normalized,
    Trimmed,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueryFailure {
    code: String,
    message: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredDocument {
    catalog_version: u64,
    matching: Matching,
    echo: String,
    answer: Result<Answer, QueryFailure>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum UnconsultedReason {
    OtherAssembly,
    NotSelected,
    AccessDenied,
    KindNotAllowed,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    sites: Vec<SiteAnswer>,
    unconsulted_datasets: Vec<(String, UnconsultedReason)>,
    target: TargetAnswer,
    contig_names: Vec<String>,
    rows: RowIndex,
    has_read_site: bool,
}

#[derive(Serialize, Deserialize)]
struct SiteAnswer {
    id: String,
    failure: Option<String>,
    datasets: Vec<DatasetAnswer>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Coverage {
    None,
    Part,
    Whole,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Evidence {
    has_carrier: bool,
    has_uncounted_evidence: bool,
    carrier_count: u64,
    allele_count: u64,
    pub variant_count: u64,
}

#[derive(Serialize, Deserialize)]
struct DatasetAnswer {
    id: String,
    coverage: Coverage,
    sample_count: u32,
    evidence: Option<Evidence>,
}

#[derive(Serialize, Deserialize)]
enum TargetAnswer {
    Regions,
    Variant(VariantAnswer),
    VariantList { entries: Vec<(String, Result<u32, QueryFailure>)>, variants: Vec<VariantAnswer> },
}

#[derive(Serialize, Deserialize)]
struct VariantAnswer {
    totals: VariantTotals,
    sample_count: u64,
    overlapping_variant_count: u64,
    uncounted_datasets: Vec<u32>,
    uncovered_datasets: Vec<u32>,
    rows: Vec<MergedRow>,
}

#[derive(Serialize, Deserialize)]
struct VariantTotals {
    carrier_count: u64,
    allele_count: u64,
    homozygous_count: u64,
    hemizygous_count: u64,
    filtered_carrier_count: u64,
    called_sample_count: u64,
    allele_number: u64,
    unlisted_sample_count: u64,
    site_count: u32,
}

#[derive(Serialize, Deserialize)]
struct MergedRow {
    contig_index: u32,
    variant: Variant,
    totals: VariantTotals,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Variant {
    position: u64,
    reference: String,
    alternate: String,
    end: u64,
}

#[derive(Serialize, Deserialize)]
struct RowIndex {
    chunk_ends: Vec<u64>,
    inline_chunk: Option<Bytes>,
}
