//! Query requests, documents and rows.

use std::collections::BTreeMap;

use compact_str::CompactString;
pub use fedvar_evidence::{Decision, Evidence, Reason as VerdictReason};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::filter::RowFilter;

/// The most entries of `variants`, `regions`, `sites` or `datasets`.
pub const MAX_LIST_LENGTH: usize = 250_000;
/// The most entries of `variants` with `group_by`, because each entry has every group.
pub const MAX_GROUPED_LIST_LENGTH: usize = 10_000;

/// A field that is omitted (`None`), `null` (`Some(None)`) or set. Read it with `flatten()`.
pub type Nullable<T> = Option<Option<T>>;

/// Keeps `null` distinct from an omitted field.
pub(crate) fn deserialize_nullable<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    input: D,
) -> Result<Nullable<T>, D::Error> {
    Option::deserialize(input).map(Some)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum QueryKind {
    #[default]
    Exists,
    Count,
    Records,
}

/// The part of a gene that a query covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GeneFeature {
    #[default]
    Gene,
    Exon,
    Cds,
}

/// How the people who carry the entries of `variants` are combined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Combine {
    Any,
    All,
}

/// Which calls a query counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Calls {
    #[default]
    All,
    /// A call is missing unless GQ is at least 20, DP at least 10 (5 if haploid), and each ALT of a heterozygous call
    /// has at least 0.2 of DP. A field that the call lacks is not tested.
    HighQuality,
}

/// Which sites and datasets a document names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SiteDetail {
    #[default]
    All,
    /// `sites` has only the sites with a hit, and each `X_datasets` becomes `X_dataset_count`.
    Hits,
    /// As `hits`, and `sites` is empty.
    None,
}

/// A query. It has exactly one of `variant`, `region`, `regions`, `gene`, `variants` and `target`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryRequest {
    pub kind: QueryKind,
    #[schema(example = "GRCh38")]
    pub assembly: String,
    /// `CONTIG:POS:REF:ALT`, `CONTIG-POS-REF-ALT`, HGVS, SPDI, an rsID, or a protein target such as `BRAF p.Val600Glu`.
    #[schema(example = "chr17:43045712:G:A")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub variant: Option<String>,
    /// The transcript of a `c.`, `n.` or `p.` change, and of the consequences. The response has the one that was taken.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transcript: Option<String>,
    /// `CONTIG:START-END` (1-based, inclusive), `CONTIG:POS` or `CONTIG`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// The union of these regions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub regions: Option<Vec<String>>,
    /// A gene name or ID in the assembly's annotation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gene: Option<String>,
    /// Only with `gene`. The default is `gene`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub feature: Option<GeneFeature>,
    /// Only with `gene`: the bases that are added at both ends of each interval of `feature`. 2 adds the splice sites.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub padding: Option<u32>,
    /// Adds `gene`, `transcript`, `consequence`, `hgvs_c` and `hgvs_p` to each row and to each variant's result.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_consequences: bool,
    /// Up to 250,000 variants, answered in order in `result.variants`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub variants: Option<Vec<String>>,
    /// Free text that is a variant, a region or a gene. The echo has it in the field of that name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target: Option<String>,
    /// Consults only the datasets of these sites.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sites: Option<Vec<String>>,
    /// Does not consult the datasets of these sites.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub exclude_sites: Option<Vec<String>>,
    /// The default is `all`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site_detail: Option<SiteDetail>,
    /// Reports these sites as incomplete without reading them, so that the parts of a long list count the same sites.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub skipped_sites: Option<Vec<String>>,
    /// Consults only these datasets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub datasets: Option<Vec<String>>,
    /// Counts only records whose FILTER is `PASS` or `.`.
    #[serde(default)]
    pub pass_only: bool,
    /// The default is `all`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub calls: Option<Calls>,
    /// For the `count` of a region or a gene: a carrier needs this many alleles over its kept variants. A hemizygous
    /// call counts as two.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_dosage: Option<u32>,
    /// The number of rows in the first page. The default is 1,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
    /// The default is 600, or 10 for an interactive query, plus 0.001 for each entry of its list.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_s: Option<f64>,
    /// Keeps the query running until each site has answered, or `timeout_s` (default 86,400) has passed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wait_for_sites: bool,
    /// Adds `result.datasets`, the answer of each dataset.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_datasets: bool,
    /// For the `records` of regions: adds up to this many of each dataset's own rows, and 100,000 in all, to `result.datasets`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dataset_limit: Option<u32>,
    /// The answer describes only the variants that it keeps.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filter: Option<RowFilter>,
    /// Counts only the people who meet the condition on every listed column of the sample sheet.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub people: Option<BTreeMap<String, crate::people::PeopleCondition>>,
    /// Only for `count`: columns of the sample sheet by which `result.groups` divides the people.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group_by: Option<Vec<String>>,
    /// Only for a `count` of `variants`: `result.carrier_count` is the people who carry any, or all, of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub combine: Option<Combine>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum QueryState {
    Running,
    /// Every range at every consulted site was read. Only here can `exists` be `false`.
    Complete,
    /// The result holds nothing from the sites in `incomplete_sites`.
    Partial,
    Failed,
}

/// How spellings of a variant are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Matching {
    /// Indels are left-aligned against the reference sequence.
    Normalized,
    /// The assembly has no reference sequence, so spellings of an indel in a repeat differ.
    Trimmed,
}

/// Why a query, or one row of `variants`, has no result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QueryFailure {
    pub code: String,
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StaleSite {
    pub id: String,
    /// The time since the site last confirmed the oldest of its data in the answer.
    pub data_age_s: u64,
}

/// The state and the answer of a query. A terminal document never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryDocument {
    pub id: String,
    pub state: QueryState,
    pub catalog_version: u64,
    pub matching: Matching,
    /// The request with its target normalized. For a gene, `regions` holds the resolved intervals.
    pub query: QueryRequest,
    /// Omitted if `state` is `failed`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub result: Option<QueryResult>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<QueryFailure>,
    /// The consulted sites that `site_detail` selects.
    pub sites: Vec<SiteResult>,
    /// The number of consulted sites, unless `site_detail` is `all`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site_count: Option<u32>,
    pub incomplete_sites: Vec<String>,
    /// Why each of `incomplete_sites` is incomplete.
    #[serde(default)]
    pub incomplete_reasons: BTreeMap<String, String>,
    /// The sites that were down, and whose data in memory has answered under their `stale_if_error_s`.
    #[serde(default)]
    pub stale_sites: Vec<StaleSite>,
    /// False if the workers answered from memory alone.
    #[serde(default)]
    pub has_read_site: bool,
    /// While the query is running: the result, without rows, over the sites that are complete so far.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub interim: Option<QueryResult>,
    /// In a terminal state: the time from the submission to the end.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub duration_ms: Option<u64>,
    /// In a terminal state: up to three sites that the query waited for, slowest first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slowest_sites: Option<Vec<SiteDuration>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteDuration {
    pub id: String,
    pub duration_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Present,
    Absent,
    /// There is no hit, and `verdict_reasons` says why that does not show absence.
    #[default]
    Inconclusive,
}

impl From<Decision> for Verdict {
    fn from(decision: Decision) -> Self {
        match decision {
            Decision::Present => Self::Present,
            Decision::Absent => Self::Absent,
            Decision::Inconclusive(_) => Self::Inconclusive,
        }
    }
}

/// An existing variant that may be the same allele as the queried one. It adds to no count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelatedVariant {
    /// `CONTIG:POS:REF:ALT`.
    pub variant: String,
    /// `null` if records without genotypes are the only evidence.
    pub carrier_count: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UnconsultedReason {
    OtherAssembly,
    /// Left out by the query's `sites`, `exclude_sites` or `datasets`.
    NotSelected,
    /// Limited to groups that the user is not in.
    AccessDenied,
    /// Limited to kinds of answer with less detail than this query's.
    KindNotAllowed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnconsultedDataset {
    pub id: String,
    pub reason: UnconsultedReason,
    /// A more specific cause than `reason`, such as a column that is not queryable.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
}

/// The answer over the complete sites. The kind and the target determine which fields are present.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryResult {
    /// `true`, `false` or `null` for the verdicts `present`, `absent` and `inconclusive`.
    pub exists: Option<bool>,
    #[serde(default)]
    pub verdict: Verdict,
    /// Only for an inconclusive result.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub verdict_reasons: Vec<VerdictReason>,
    /// For a variant, with `include_consequences`.
    #[serde(flatten)]
    pub consequence: Option<Box<VariantConsequence>>,
    /// Up to 20, in a variant's `count` result and in any inconclusive result for a variant.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub related_variants: Option<Vec<RelatedVariant>>,
    /// Distinct people. `null` if records without genotypes are the only evidence.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub carrier_count: Nullable<u64>,
    /// `null` if records without genotypes are the only evidence.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub allele_count: Nullable<u64>,
    /// Carriers with two or more copies and no other allele. Each count of a kind of carriers is `null` instead of 0 if
    /// `carrier_count` is `null`, or if calls are withheld.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub homozygous_count: Nullable<u64>,
    /// Carriers with a haploid call.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub hemizygous_count: Nullable<u64>,
    /// Carriers whose other allele is missing, as in `./1`. Only if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unknown_zygosity_carrier_count: Option<u64>,
    /// Carriers in records that fail FILTER.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub filtered_carrier_count: Nullable<u64>,
    /// People whose every call with the variant fails the rule of `calls: high_quality`, whatever `calls` is.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub low_quality_carrier_count: Nullable<u64>,
    /// The other carriers who lack a field that the rule needs. For a region or `combine` with `calls: high_quality`,
    /// the carriers who lack one for any of their variants.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub unknown_quality_carrier_count: Nullable<u64>,
    /// People with a called allele on a line of the variant, or a reference call at each affected base.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub called_sample_count: Option<u64>,
    /// The alleles of the called people.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub allele_number: Option<u64>,
    /// Covered people who are neither called nor missing, and are assumed to be reference.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlisted_sample_count: Option<u64>,
    /// Covered people whose files state that they have no call.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missing_sample_count: Option<u64>,
    /// Carriers whose calls all lie outside their file's coverage. They are in neither frequency.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub off_target_carrier_count: Nullable<u64>,
    /// With `people`: the carriers whom only unknown values keep out. They are in no other count.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unknown_value_carrier_count: Option<u64>,
    /// Carriers over the called and the unlisted people.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub carrier_frequency: Nullable<f64>,
    /// `allele_count` over `allele_number` plus two alleles for each unlisted person. `null` if their ploidy is unknown.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub allele_frequency: Nullable<f64>,
    /// The filtering allele frequency: the lower bound of `allele_frequency` at 95% confidence.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub faf95: Nullable<f64>,
    /// The numerator and the denominator of `allele_frequency`, only if there are off-target carriers or unlisted
    /// people with one copy of the contig.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub on_target_alleles: Option<AlleleFraction>,
    /// For a variant without a hit: the other existing variants that overlap its span.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub overlapping_variant_count: Option<u64>,
    /// Distinct existing variants, which is the number of rows over all pages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub variant_count: Option<u64>,
    /// People whom a file covers in some part of the target, and its carriers.
    pub sample_count: u64,
    /// Datasets with withheld calls, or with evidence in records without genotypes, which add nothing to any count.
    ///
    /// Unless `site_detail` is `all`, each `X_datasets` is omitted, and `X_dataset_count` has its length.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uncounted_datasets: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uncounted_dataset_count: Option<u32>,
    /// Consulted datasets that cover no part of the target.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uncovered_datasets: Option<Vec<String>>,
    /// Also in an entry of a long list whose `uncovered_datasets` names just the first of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uncovered_dataset_count: Option<u32>,
    /// Consulted datasets that cover only a part of the target. They are in `sample_count`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub partly_covered_datasets: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partly_covered_dataset_count: Option<u32>,
    /// In an entry of `variants`: only those that the list as a whole does not name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unconsulted_datasets: Option<Vec<UnconsultedDataset>>,
    /// Also in an entry of a long list whose `unconsulted_datasets` names just the first of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unconsulted_dataset_count: Option<u32>,
    /// Consulted datasets whose indexes were not checked against every record.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unverified_datasets: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unverified_dataset_count: Option<u32>,
    /// Datasets of another assembly that were consulted through a chain file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lifted_datasets: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lifted_dataset_count: Option<u32>,
    /// The counts for each combination of values of the `group_by` columns. They add up to the totals.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub groups: Option<Vec<GroupResult>>,
    /// The answer of each covered dataset at a complete site, if `include_datasets` is set.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub datasets: Option<Vec<DatasetResult>>,
    /// One entry for each entry of the request's `variants`, in order.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(no_recursion)]
    pub variants: Option<Vec<VariantResult>>,
    /// The first page of rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub records: Option<Vec<Row>>,
    /// `null` on the last page.
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub next_cursor: Nullable<String>,
}

impl QueryResult {
    /// Sets `verdict`, `verdict_reasons` and `exists`, which must agree.
    pub fn set_decision(&mut self, decision: Decision) {
        self.verdict = decision.into();
        self.exists = decision.to_exists();
        let mut reasons = decision.get_reasons();
        // The carriers with unknown values or withheld calls are genotyped, even if nobody else is selected.
        if !reasons.is_disjoint(VerdictReason::UnknownValues | VerdictReason::WithheldCalls) {
            reasons -= VerdictReason::NoGenotypes;
        }
        self.verdict_reasons = reasons.iter().collect();
    }

    pub fn get_decision(&self) -> Decision {
        match self.verdict {
            Verdict::Present => Decision::Present,
            Verdict::Absent => Decision::Absent,
            Verdict::Inconclusive => Decision::Inconclusive(self.verdict_reasons.iter().collect()),
        }
    }
}

/// What a variant does to one transcript. Each field is `null` where it does not apply or is unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VariantConsequence {
    // Required, so that a document without these fields has no consequence.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(value_type = Option<String>)]
    pub gene: Option<CompactString>,
    #[schema(value_type = Option<String>)]
    pub transcript: Option<CompactString>,
    /// The most severe Sequence Ontology term, as VEP names it.
    #[schema(value_type = Option<String>, example = "missense_variant")]
    pub consequence: Option<CompactString>,
    /// Shifted 3', as is `hgvs_p`.
    #[schema(value_type = Option<String>, example = "c.1799T>A")]
    pub hgvs_c: Option<CompactString>,
    #[schema(value_type = Option<String>, example = "p.Val600Glu")]
    pub hgvs_p: Option<CompactString>,
}

impl VariantConsequence {
    pub const FIELD_NAMES: [&str; 5] = ["gene", "transcript", "consequence", "hgvs_c", "hgvs_p"];

    /// Takes the values of [`Self::FIELD_NAMES`].
    pub fn from_values([gene, transcript, consequence, hgvs_c, hgvs_p]: [Option<CompactString>; 5]) -> Self {
        Self { gene, transcript, consequence, hgvs_c, hgvs_p }
    }

    /// Returns the values of [`Self::FIELD_NAMES`].
    pub fn list_values(&self) -> [Option<&str>; 5] {
        [&self.gene, &self.transcript, &self.consequence, &self.hgvs_c, &self.hgvs_p].map(Option::as_deref)
    }
}

/// The numerator and the denominator of an allele frequency.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AlleleFraction {
    pub numerator: u64,
    pub denominator: u64,
}

/// The counts of the people with one combination of values. The fields are as in a result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GroupResult {
    /// The value of each `group_by` column, or `null` for people without one.
    pub values: BTreeMap<String, Option<String>>,
    pub sample_count: u64,
    /// Only if true: some of these people's calls are withheld, so each count of carriers or of their alleles is a lower
    /// bound, and `null` instead of 0.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_withheld_calls: bool,
    pub carrier_count: Option<u64>,
    pub allele_count: Option<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub homozygous_count: Nullable<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub hemizygous_count: Nullable<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub filtered_carrier_count: Nullable<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub called_sample_count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub allele_number: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlisted_sample_count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missing_sample_count: Option<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub off_target_carrier_count: Nullable<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub carrier_frequency: Nullable<f64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub allele_frequency: Nullable<f64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub faf95: Nullable<f64>,
}

/// The answer for one entry of `variants`: the fields of a single-variant result, or `error`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VariantResult {
    pub input: String,
    /// The normalized spelling.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub variant: Option<String>,
    #[serde(flatten)]
    pub result: Option<QueryResult>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<QueryFailure>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DatasetResult {
    pub id: String,
    pub site: String,
    pub exists: bool,
    pub sample_count: u64,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub carrier_count: Nullable<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub allele_count: Nullable<u64>,
    /// For `records`: the variants that exist in this dataset.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub variant_count: Option<u64>,
    /// In the `count` of a variant that the dataset has, if its `allele_frequency` there is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frequency: Option<DatasetFrequency>,
    /// With `dataset_limit`: the first of these variants.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub records: Vec<DatasetRow>,
}

/// One variant with its counts in one dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DatasetRow {
    pub contig: String,
    pub position: u64,
    pub end: u64,
    #[serde(rename = "ref")]
    pub reference: String,
    #[serde(rename = "alt")]
    pub alternate: String,
    pub carrier_count: Option<u64>,
    pub allele_count: Option<u64>,
    /// `null` if the variant's `allele_frequency` in the dataset is unknown.
    #[serde(default)]
    pub frequency: Option<DatasetFrequency>,
}

/// A variant's allele frequency in one dataset, and the people behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DatasetFrequency {
    pub alleles: AlleleFraction,
    /// `null` if off-target carriers, who are not in `alleles`, would be among them, or if a carrier's zygosity is unknown.
    pub zygosity: Option<ZygosityCounts>,
}

/// The carriers of a variant whose zygosity is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ZygosityCounts {
    pub homozygous_count: u64,
    pub hemizygous_count: u64,
    pub heterozygous_count: u64,
}

impl ZygosityCounts {
    pub fn new(carrier_count: u64, homozygous_count: u64, hemizygous_count: u64) -> Self {
        let heterozygous_count = carrier_count.saturating_sub(homozygous_count + hemizygous_count);
        Self { homozygous_count, hemizygous_count, heterozygous_count }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SiteState {
    Running,
    Complete,
    Incomplete,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteProgress {
    pub completed_task_count: u64,
    pub task_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteResult {
    pub id: String,
    pub state: SiteState,
    /// Every consulted dataset of the site, uncovered ones included.
    #[schema(value_type = Vec<String>)]
    pub datasets: Vec<CompactString>,
    /// `null` if it is not known, or if no dataset of the site covers the target.
    pub exists: Option<bool>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub carrier_count: Nullable<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub allele_count: Nullable<u64>,
    /// In a variant's `count` with `include_datasets`, as is `allele_frequency`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub homozygous_count: Option<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub allele_frequency: Nullable<f64>,
    /// People in the site's datasets that cover the target.
    pub sample_count: u64,
    /// The part of `sample_count` in each of `datasets`, if there are several, for `variants` without `combine`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dataset_sample_counts: Vec<u64>,
    /// Why the site is incomplete.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The seconds since the site last confirmed the data that came from memory. Omitted below 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_age_s: Option<u64>,
    /// Only while the query is running.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub progress: Option<SiteProgress>,
}

/// One distinct existing variant, totalled over the complete sites. The counts are as in a result.
///
/// Rows that version 0.1 stored end with `site_count`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Row {
    #[schema(value_type = String)]
    pub contig: CompactString,
    pub position: u64,
    pub end: u64,
    #[serde(rename = "ref")]
    #[schema(value_type = String)]
    pub reference: CompactString,
    #[serde(rename = "alt")]
    #[schema(value_type = String)]
    pub alternate: CompactString,
    pub carrier_count: Option<u64>,
    pub allele_count: Option<u64>,
    pub homozygous_count: Option<u64>,
    pub hemizygous_count: Option<u64>,
    pub filtered_carrier_count: Option<u64>,
    pub called_sample_count: u64,
    pub allele_number: u64,
    pub unlisted_sample_count: u64,
    /// The number of sites where the variant exists.
    pub site_count: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sample_count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missing_sample_count: Option<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub off_target_carrier_count: Nullable<u64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub carrier_frequency: Nullable<f64>,
    #[serde(default, deserialize_with = "deserialize_nullable", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub allele_frequency: Nullable<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub on_target_alleles: Option<AlleleFraction>,
    /// With `include_consequences`.
    #[serde(flatten)]
    pub consequence: Option<Box<VariantConsequence>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecordPage {
    pub records: Vec<Row>,
    /// `null` on the last page.
    pub next_cursor: Option<String>,
}
