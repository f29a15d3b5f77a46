//! The stored documents of format 2. Postcard depends on the order of fields, so never edit these types.
//!
//! They hold the conditions of a verdict, and a terminal document never changes. The rules of that format therefore
//! fill in the decisions here, before the document is converted to the current types by its field names.

use bytes::Bytes;
use fedvar_evaluate::{Decision, Reason, Reasons};
use fedvar_protocol::codec::{self, DecodeError};
use serde::{Deserialize, Serialize};

use crate::format_1::{Coverage, Evidence, Matching, QueryFailure, UnconsultedReason, Variant};

/// RFC 8878, section 3.1.2.
const SKIPPABLE_FRAME_MAGIC: [u8; 4] = 0x184D_2A50_u32.to_le_bytes();

#[derive(Serialize, Deserialize)]
pub(super) struct StoredDocument {
    catalog_version: u64,
    matching: Matching,
    echo: String,
    answer: Result<Answer, QueryFailure>,
    #[serde(default)]
    timing: Option<Timing>,
}

#[derive(Serialize, Deserialize)]
struct Timing {
    duration_ms: u64,
    slowest_sites: Vec<SiteDuration>,
}

#[derive(Serialize, Deserialize)]
struct SiteDuration {
    id: String,
    duration_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Answer {
    sites: Vec<SiteAnswer>,
    unconsulted_datasets: Vec<(String, UnconsultedReason)>,
    unconsulted_details: Vec<Option<String>>,
    target: TargetAnswer,
    contig_names: Vec<String>,
    rows: RowIndex,
    has_read_site: bool,
    lacks_genotypes: bool,
    groups: Vec<GroupAnswer>,
    dataset_rows: Vec<Vec<DatasetRow>>,
    #[serde(skip_deserializing)]
    decision: Decision,
    #[serde(skip_deserializing)]
    may_name_restricted_variants: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct RowIndex {
    chunk_ends: Vec<u64>,
    inline_chunk: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
struct DatasetRow {
    contig: String,
    position: u64,
    end: u64,
    r#ref: String,
    alt: String,
    carrier_count: Option<u64>,
    allele_count: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct SiteAnswer {
    id: String,
    failure: Option<String>,
    datasets: Vec<DatasetAnswer>,
    data_age_s: u64,
}

#[derive(Serialize, Deserialize)]
struct DatasetAnswer {
    id: String,
    coverage: Coverage,
    sample_count: u32,
    #[serde(skip_serializing)]
    evidence: Option<Evidence>,
    #[serde(default)]
    is_inconclusive: bool,
    #[serde(default)]
    is_unverified: bool,
    #[serde(default)]
    lift_index: Option<usize>,
    #[serde(skip_deserializing)]
    hits: Option<DatasetHits>,
    #[serde(skip_deserializing)]
    decision: Option<Decision>,
}

#[derive(Serialize)]
struct DatasetHits {
    variant_count: u64,
    counts: Evidence,
}

#[derive(Default, Serialize, Deserialize)]
enum TargetAnswer {
    #[default]
    Regions,
    Variant(Box<VariantAnswer>),
    VariantList {
        entries: Vec<(String, Result<u32, QueryFailure>)>,
        variants: Vec<VariantAnswer>,
    },
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct VariantAnswer {
    totals: VariantTotals,
    sample_count: u64,
    overlapping_variant_count: u64,
    uncounted_datasets: Vec<u32>,
    uncovered_datasets: Vec<u32>,
    rows: Vec<MergedRow>,
    lacks_genotypes: bool,
    has_related_variants: bool,
    related_variants: Vec<(String, Option<u64>)>,
    groups: Vec<GroupAnswer>,
    uncovered_dataset_count: u32,
    lift_failures: Vec<(usize, String)>,
    #[serde(skip_deserializing)]
    is_excluded: bool,
    #[serde(skip)]
    is_unverified: bool,
    #[serde(skip_deserializing)]
    decision: Decision,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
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
    missing_sample_count: Option<u64>,
    off_target_carrier_count: u64,
    off_target_allele_count: u64,
    off_target_allele_number: u64,
    has_unknown_ploidy: bool,
}

#[derive(Serialize, Deserialize)]
struct MergedRow {
    contig_index: u32,
    variant: Variant,
    totals: VariantTotals,
}

#[derive(Serialize, Deserialize)]
struct GroupAnswer {
    values: Vec<Option<String>>,
    sample_count: u64,
    totals: VariantTotals,
}

/// The fields that version 0.3 stored in a skippable frame before the compressed document.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Extension {
    has_related_variants: bool,
    /// Ascending, like `unverified_indexes`.
    filtered_indexes: Vec<usize>,
    is_unverified: bool,
    unverified_indexes: Vec<usize>,
    has_permitted_other_variants: bool,
}

impl Extension {
    /// Reads the frame at the start of `frames`, if there is one.
    fn decode_frame(frames: &[u8]) -> Result<Self, DecodeError> {
        let content = frames.strip_prefix(&SKIPPABLE_FRAME_MAGIC).and_then(|bytes| {
            let (size, content) = bytes.split_first_chunk()?;
            content.get(..u32::from_le_bytes(*size) as usize)
        });
        content.map_or(Ok(Self::default()), codec::decode_named)
    }
}

#[derive(Deserialize)]
struct Request {
    combine: Option<String>,
}

#[derive(Clone, Copy, Default)]
struct Conditions {
    has_hit: bool,
    is_partial: bool,
    lacks_genotypes: bool,
    has_related_variants: bool,
    is_unverified: bool,
    is_excluded: bool,
    has_invalid_entry: bool,
}

impl Conditions {
    fn to_decision(self) -> Decision {
        let reasons = [
            (self.is_partial, Reason::IncompleteSites),
            (self.lacks_genotypes && !self.is_partial && !self.is_unverified, Reason::NoGenotypes),
            (self.has_related_variants, Reason::RelatedVariants),
            (self.is_unverified, Reason::UnverifiedDatasets),
            (self.is_excluded, Reason::Filtered),
            (self.has_invalid_entry, Reason::InvalidVariants),
        ];
        let reasons: Reasons = reasons.into_iter().filter_map(|(applies, reason)| applies.then_some(reason)).collect();
        match (self.has_hit, reasons.is_empty()) {
            (true, _) => Decision::Present,
            (false, true) => Decision::Absent,
            (false, false) => Decision::Inconclusive(reasons),
        }
    }

    /// Turns the conditions of a list's answer into those of the list as a whole.
    fn add_entries(mut self, variants: &[VariantAnswer], is_intersection: bool) -> Self {
        self.is_excluded = variants.iter().any(|variant| variant.is_excluded);
        let is_one_absent_entry_enough = is_intersection && !self.lacks_genotypes && !self.is_excluded;
        self.lacks_genotypes &= !self.is_excluded;
        self.lacks_genotypes |= !variants.is_empty() && variants.iter().all(|variant| variant.is_unverified);
        for variant in variants {
            let entry = variant.to_conditions(self.is_partial);
            let has_unknown_carriers = variant.totals.carrier_count == 0 && (entry.lacks_genotypes || entry.has_hit);
            let is_ambiguous = entry.has_related_variants && !entry.has_hit;
            if is_one_absent_entry_enough && !entry.has_hit && !has_unknown_carriers && !is_ambiguous {
                return Self { has_hit: self.has_hit, is_partial: self.is_partial, ..Self::default() };
            }
            self.lacks_genotypes |= has_unknown_carriers;
            self.has_related_variants |= is_ambiguous;
        }
        self.is_unverified = self.lacks_genotypes && variants.iter().any(|variant| variant.is_unverified);
        self
    }
}

impl VariantAnswer {
    fn to_conditions(&self, is_partial: bool) -> Conditions {
        Conditions {
            has_hit: self.totals.site_count > 0 || !self.uncounted_datasets.is_empty(),
            is_partial,
            lacks_genotypes: self.lacks_genotypes && !self.is_excluded,
            has_related_variants: self.has_related_variants,
            is_unverified: self.is_unverified,
            is_excluded: self.is_excluded,
            has_invalid_entry: false,
        }
    }
}

impl Answer {
    fn add_decisions(&mut self, extension: &Extension, is_intersection: bool) {
        let mut conditions = Conditions {
            is_partial: self.sites.iter().any(|site| site.failure.is_some()),
            lacks_genotypes: self.lacks_genotypes,
            has_related_variants: extension.has_related_variants,
            is_unverified: extension.is_unverified,
            has_hit: self.sites.iter().flat_map(|site| &site.datasets).any(|dataset| dataset.evidence.is_some()),
            ..Conditions::default()
        };
        let is_partial = conditions.is_partial;
        let decide_variant = |(index, variant): (usize, &mut VariantAnswer)| {
            variant.is_unverified = extension.unverified_indexes.binary_search(&index).is_ok();
            variant.is_excluded = extension.filtered_indexes.binary_search(&index).is_ok();
            variant.decision = variant.to_conditions(is_partial).to_decision();
        };
        match &mut self.target {
            TargetAnswer::Regions => conditions.lacks_genotypes &= !conditions.has_related_variants,
            TargetAnswer::Variant(variant) => {
                decide_variant((0, variant));
                conditions = variant.to_conditions(is_partial);
            }
            TargetAnswer::VariantList { entries, variants } => {
                variants.iter_mut().enumerate().for_each(decide_variant);
                conditions.has_invalid_entry = entries.iter().any(|(_, index)| index.is_err());
                conditions = conditions.add_entries(variants, is_intersection);
            }
        }
        self.decision = conditions.to_decision();
        for dataset in self.sites.iter_mut().filter(|site| site.failure.is_none()).flat_map(|site| &mut site.datasets) {
            dataset.hits =
                dataset.evidence.take().map(|counts| DatasetHits { variant_count: counts.variant_count, counts });
            let (has_hit, lacks_genotypes) = (dataset.hits.is_some(), dataset.is_inconclusive);
            let has_verdict = has_hit || lacks_genotypes || !matches!(dataset.coverage, Coverage::None);
            let has_invalid_entry = conditions.has_invalid_entry;
            let own_conditions = Conditions { has_hit, lacks_genotypes, has_invalid_entry, ..Conditions::default() };
            dataset.decision = has_verdict.then(|| own_conditions.to_decision());
        }
    }
}

impl StoredDocument {
    /// `frames` are the Zstandard frames from which the document was decoded.
    pub fn convert_to_current(mut self, frames: &[u8]) -> Result<super::StoredDocument, DecodeError> {
        if let Ok(answer) = &mut self.answer {
            let extension = Extension::decode_frame(frames)?;
            let request = serde_json::from_str::<Request>(&self.echo);
            answer.add_decisions(&extension, request.is_ok_and(|request| request.combine.as_deref() == Some("all")));
            answer.may_name_restricted_variants = !extension.has_permitted_other_variants;
        }
        codec::decode_named(&codec::encode_named(&self))
    }
}
