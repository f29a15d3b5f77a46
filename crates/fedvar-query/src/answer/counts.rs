//! The public count fields and the frequencies of one variant.

use fedvar_api::annotation::Annotation;
use fedvar_api::query::{
    AlleleFraction, DatasetFrequency, GroupResult, Nullable, QueryResult, Row, SiteResult, ZygosityCounts,
};
use fedvar_evaluate::Reason;
use fedvar_genome::allele_spelling::format_alternate;
use fedvar_genome::variant_type::is_tandem_repeat;

use super::filtering_frequency::compute_min_allele_count;
use crate::merge::{GroupAnswer, VariantAnswer, VariantTotals};

/// The fields that version 0.1 lacked. All are `None` for an answer that it stored.
#[derive(Default)]
struct PeopleFields {
    sample_count: Option<u64>,
    off_target_carrier_count: Option<u64>,
    carrier_frequency: Nullable<f64>,
    allele_frequency: Nullable<f64>,
    on_target_alleles: Option<AlleleFraction>,
    /// The numerator and the denominator of `allele_frequency`.
    alleles: (u64, u64),
}

impl PeopleFields {
    /// `is_known` is false beside an uncounted hit, and for [`VariantTotals::lacks_denominator`].
    fn mask_frequencies(mut self, is_known: bool) -> Self {
        for frequency in [&mut self.carrier_frequency, &mut self.allele_frequency].into_iter().flatten() {
            *frequency = frequency.filter(|_| is_known);
        }
        self
    }

    fn compute_filtering_frequency(&self) -> Nullable<f64> {
        let (numerator, denominator) = self.alleles;
        Some(self.allele_frequency?.map(|_| compute_min_allele_count(numerator) / denominator as f64))
    }
}

fn divide(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

impl VariantTotals {
    /// Returns whether `text`, an ALT or a whole variant, names a repeat allele whose genotyped people are unknown.
    /// Its off-target carriers come from a repeat genotyper, and the covered people from callers that never report it.
    pub fn lacks_denominator(&self, text: &str) -> bool {
        self.off_target_carrier_count > 0 && text.split(['<', '>']).nth(1).is_some_and(is_tandem_repeat)
    }

    /// Off-target carriers are left out of both sides, because the other people of their files are not counted.
    pub fn compute_carrier_frequency(&self) -> Option<f64> {
        divide(
            self.carrier_count.saturating_sub(self.off_target_carrier_count),
            (self.called_sample_count + self.unlisted_sample_count).saturating_sub(self.off_target_carrier_count),
        )
    }

    fn count_on_target_alleles(&self) -> AlleleFraction {
        AlleleFraction {
            numerator: self.allele_count.saturating_sub(self.off_target_allele_count),
            denominator: (self.allele_number + 2 * self.unlisted_sample_count)
                .saturating_sub(self.off_target_allele_number + self.unlisted_haploid_count),
        }
    }

    /// Returns `None` unless these totals of one dataset have a carrier and an `allele_frequency` of `variant_text`.
    pub fn to_dataset_frequency(self, variant_text: &str) -> Option<DatasetFrequency> {
        let has_frequency = self.carrier_count > 0 && !self.lacks_denominator(variant_text);
        self.compute_people_fields().mask_frequencies(has_frequency).allele_frequency??;
        let zygosity = ZygosityCounts::new(self.carrier_count, self.homozygous_count, self.hemizygous_count);
        Some(DatasetFrequency {
            alleles: self.count_on_target_alleles(),
            zygosity: (self.off_target_carrier_count + self.unknown_zygosity_carrier_count == 0).then_some(zygosity),
        })
    }

    fn compute_people_fields(&self) -> PeopleFields {
        let Some(missing_sample_count) = self.missing_sample_count else { return PeopleFields::default() };
        let alleles = self.count_on_target_alleles();
        let is_known = !self.has_unknown_ploidy || self.unlisted_sample_count == 0;
        PeopleFields {
            sample_count: Some(self.called_sample_count + missing_sample_count + self.unlisted_sample_count),
            off_target_carrier_count: Some(self.off_target_carrier_count),
            carrier_frequency: Some(self.compute_carrier_frequency()),
            allele_frequency: Some(divide(alleles.numerator, alleles.denominator).filter(|_| is_known)),
            alleles: (alleles.numerator, alleles.denominator),
            on_target_alleles: (self.off_target_carrier_count + self.unlisted_haploid_count > 0).then_some(alleles),
        }
    }
}

/// Returns the number of one kind of carriers. Unless the carriers are known, 0 would read as "nobody".
fn mask_count(count: u64, is_known: bool) -> Option<u64> {
    (is_known || count > 0).then_some(count)
}

pub(crate) fn build_row(contig: &str, span: (u64, u64), alleles: (&str, &str), totals: &VariantTotals) -> Row {
    // A row exists, so without a carrier its only evidence is a record without genotypes.
    let is_counted = totals.carrier_count > 0;
    let fields = totals.compute_people_fields().mask_frequencies(is_counted && !totals.lacks_denominator(alleles.1));
    Row {
        contig: contig.into(),
        position: span.0,
        end: span.1,
        reference: alleles.0.into(),
        alternate: format_alternate(contig, alleles.1),
        carrier_count: is_counted.then_some(totals.carrier_count),
        allele_count: is_counted.then_some(totals.allele_count),
        homozygous_count: mask_count(totals.homozygous_count, is_counted),
        hemizygous_count: mask_count(totals.hemizygous_count, is_counted),
        filtered_carrier_count: mask_count(totals.filtered_carrier_count, is_counted),
        called_sample_count: totals.called_sample_count,
        allele_number: totals.allele_number,
        unlisted_sample_count: totals.unlisted_sample_count,
        site_count: totals.site_count,
        sample_count: fields.sample_count,
        missing_sample_count: totals.missing_sample_count,
        off_target_carrier_count: fields.off_target_carrier_count.map(|count| mask_count(count, is_counted)),
        carrier_frequency: fields.carrier_frequency,
        allele_frequency: fields.allele_frequency,
        on_target_alleles: fields.on_target_alleles,
        consequence: None,
    }
}

/// Returns whether the carriers of a variant are known, and its frequencies.
fn compute_variant_fields(totals: &VariantTotals, has_hit: bool, has_denominator: bool) -> (bool, PeopleFields) {
    let is_known = totals.carrier_count > 0 || !has_hit;
    (is_known, totals.compute_people_fields().mask_frequencies(is_known && has_denominator))
}

/// Returns the fields that an annotation has of the `count` of `variant_text`.
pub(super) fn build_annotation(variant: &VariantAnswer, variant_text: &str) -> Annotation {
    let totals = &variant.totals;
    let (is_known, fields) = compute_variant_fields(totals, variant.has_hit(), !totals.lacks_denominator(variant_text));
    let verdict = variant.decision.into();
    // A filter by frequency would take the zeros of an inconclusive variant for a novel one.
    let is_known = is_known && verdict != fedvar_api::query::Verdict::Inconclusive;
    Annotation {
        verdict,
        carrier_count: is_known.then_some(totals.carrier_count as u32),
        allele_count: is_known.then_some(totals.allele_count as u32),
        allele_frequency: fields.allele_frequency.flatten().filter(|_| is_known),
        homozygous_count: is_known.then_some(totals.homozygous_count as u32),
        sample_count: variant.sample_count as u32,
        is_partial: variant.reasons.contains(Reason::IncompleteSites),
        is_unlifted: !variant.lift_failures.is_empty(),
    }
}

/// Sets the fields of a variant's `count`.
pub(super) fn add_variant_counts(result: &mut QueryResult, variant: &VariantAnswer, has_denominator: bool) {
    let totals = &variant.totals;
    let (is_known, fields) = compute_variant_fields(totals, variant.has_hit(), has_denominator);
    result.carrier_count = Some(is_known.then_some(totals.carrier_count));
    result.allele_count = Some(is_known.then_some(totals.allele_count));
    let is_known = is_known && !variant.reasons.contains(Reason::WithheldCalls);
    result.homozygous_count = Some(mask_count(totals.homozygous_count, is_known));
    result.hemizygous_count = Some(mask_count(totals.hemizygous_count, is_known));
    result.unknown_zygosity_carrier_count = Some(totals.unknown_zygosity_carrier_count).filter(|&count| count > 0);
    result.filtered_carrier_count = Some(mask_count(totals.filtered_carrier_count, is_known));
    result.called_sample_count = Some(totals.called_sample_count);
    result.allele_number = Some(totals.allele_number);
    result.unlisted_sample_count = Some(totals.unlisted_sample_count);
    result.missing_sample_count = totals.missing_sample_count;
    result.off_target_carrier_count = fields.off_target_carrier_count.map(|count| mask_count(count, is_known));
    (result.low_quality_carrier_count, result.unknown_quality_carrier_count) =
        variant.quality_counts.map(|(low, unknown)| (mask_count(low, is_known), mask_count(unknown, is_known))).unzip();
    result.carrier_frequency = fields.carrier_frequency;
    result.allele_frequency = fields.allele_frequency;
    result.faf95 = fields.compute_filtering_frequency();
    result.on_target_alleles = fields.on_target_alleles;
}

/// Sets the fields that a site with a known `carrier_count` has for `variant_text`.
pub(super) fn add_site_counts(site: &mut SiteResult, totals: &VariantTotals, variant_text: &str) {
    if site.carrier_count.flatten().is_some() {
        let fields = totals.compute_people_fields().mask_frequencies(!totals.lacks_denominator(variant_text));
        (site.homozygous_count, site.allele_frequency) = (Some(totals.homozygous_count), fields.allele_frequency);
    }
}

/// Sets the fields of the `count` of a variant that the filter leaves out.
pub(super) fn add_unknown_counts(result: &mut QueryResult) {
    (result.carrier_count, result.allele_count) = (Some(None), Some(None));
    (result.carrier_frequency, result.allele_frequency, result.faf95) = (Some(None), Some(None), Some(None));
}

pub(super) fn build_group(columns: &[String], group: &GroupAnswer, has_denominator: bool) -> GroupResult {
    let (totals, mask_zero) = (&group.totals, |count| mask_count(count, !group.has_withheld_calls));
    let carrier_count = mask_zero(totals.carrier_count);
    let fields = totals.compute_people_fields().mask_frequencies(has_denominator && carrier_count.is_some());
    let select_for_variant = |count| totals.missing_sample_count.and(Some(count));
    GroupResult {
        values: columns.iter().cloned().zip(group.values.iter().cloned()).collect(),
        sample_count: group.sample_count,
        has_withheld_calls: group.has_withheld_calls,
        carrier_count,
        allele_count: mask_zero(totals.allele_count),
        homozygous_count: select_for_variant(totals.homozygous_count).map(mask_zero),
        hemizygous_count: select_for_variant(totals.hemizygous_count).map(mask_zero),
        filtered_carrier_count: select_for_variant(totals.filtered_carrier_count).map(mask_zero),
        called_sample_count: select_for_variant(totals.called_sample_count),
        allele_number: select_for_variant(totals.allele_number),
        unlisted_sample_count: select_for_variant(totals.unlisted_sample_count),
        missing_sample_count: totals.missing_sample_count,
        off_target_carrier_count: fields.off_target_carrier_count.map(mask_zero),
        carrier_frequency: fields.carrier_frequency,
        allele_frequency: fields.allele_frequency,
        faf95: fields.compute_filtering_frequency(),
    }
}
