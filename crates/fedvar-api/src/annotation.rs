//! `/v1/annotations`: the totals of many variants, of which nothing is stored.

use std::collections::BTreeMap;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::query::{Calls, Matching, QueryKind, QueryRequest, SiteDetail, StaleSite, UnconsultedDataset, Verdict};

/// The most variants of one request.
pub const MAX_BATCH_LENGTH: usize = 25_000;
/// The most bytes of one request's body.
pub const MAX_BATCH_SIZE: usize = 4 << 20;

/// The URL parameters. Each has the meaning of the query's field, and commas separate the IDs of a list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AnnotationOptions {
    pub assembly: String,
    pub sites: Option<String>,
    pub exclude_sites: Option<String>,
    pub datasets: Option<String>,
    #[serde(default)]
    pub pass_only: bool,
    #[param(inline)]
    pub calls: Option<Calls>,
    pub timeout_s: Option<f64>,
}

impl AnnotationOptions {
    /// Returns the `count` query that an annotation answers, without its `variants`.
    pub fn to_query(&self) -> QueryRequest {
        let split_ids = |ids: &Option<String>| Some(ids.as_ref()?.split(',').map(|id| id.trim().to_owned()).collect());
        QueryRequest {
            kind: QueryKind::Count,
            assembly: self.assembly.clone(),
            sites: split_ids(&self.sites),
            exclude_sites: split_ids(&self.exclude_sites),
            datasets: split_ids(&self.datasets),
            pass_only: self.pass_only,
            calls: self.calls,
            timeout_s: self.timeout_s,
            site_detail: Some(SiteDetail::None),
            ..QueryRequest::default()
        }
    }

    /// Returns the name and the value of each parameter that is set.
    pub fn list_parameters(&self) -> Vec<(&'static str, String)> {
        let Self { assembly, sites, exclude_sites, datasets, pass_only, calls, timeout_s } = self.clone();
        let parameters = [
            ("assembly", Some(assembly)),
            ("sites", sites),
            ("exclude_sites", exclude_sites),
            ("datasets", datasets),
            ("pass_only", pass_only.then(|| "true".into())),
            ("calls", (calls == Some(Calls::HighQuality)).then(|| "high_quality".into())),
            ("timeout_s", timeout_s.map(|seconds| seconds.to_string())),
        ];
        parameters.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
    }
}

/// What a client knows about all of its batches before it sends the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AnnotationCheck {
    /// The variants of all batches.
    pub allele_count: u64,
    /// The lengths that the file declares for its contigs.
    #[serde(default)]
    pub contig_lengths: BTreeMap<String, u64>,
    /// The assembly that the file's header states, such as `GRCh37`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stated_assembly: Option<String>,
}

/// The fields of these names in a variant's `count`. An inconclusive variant has only `sample_count`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Annotation {
    pub verdict: Verdict,
    pub carrier_count: Option<u32>,
    pub allele_count: Option<u32>,
    pub allele_frequency: Option<f64>,
    pub homozygous_count: Option<u32>,
    pub sample_count: u32,
    /// An incomplete site has the variant's contig, and is in no count.
    pub is_partial: bool,
    /// The variant does not lift to the assembly of some datasets, which are therefore in no count.
    pub is_unlifted: bool,
}

/// The fields of these names in a query's document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnnotationStatus {
    pub matching: Matching,
    pub incomplete_reasons: BTreeMap<String, String>,
    pub stale_sites: Vec<StaleSite>,
    #[serde(default)]
    pub unconsulted_datasets: Vec<UnconsultedDataset>,
}

/// The response to one request.
#[derive(Clone, Debug, PartialEq)]
pub struct AnnotationBatch {
    /// For each line of the request, its annotation or its error code, such as `reference_mismatch`.
    pub rows: Vec<Result<Annotation, CompactString>>,
    pub status: AnnotationStatus,
}
