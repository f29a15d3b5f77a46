//! The JSON fields that follow from counts and from evidence.

use fedvar_evaluate::VariantCounts;
use serde_json::{Value, json};

/// What the datasets show about one target.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    pub has_hit: bool,
    /// A hit with a genotype, and one without.
    pub has_carrier: bool,
    pub has_uncounted_evidence: bool,
    pub lacks_genotypes: bool,
    /// A dataset lists a variant of the target that nobody is called for.
    pub is_uncalled: bool,
    pub has_related_variants: bool,
    pub is_filtered: bool,
    /// The cause is `filter`, which makes counts null, and not `pass_only`.
    pub is_excluded: bool,
    /// Somebody without a status is a carrier.
    pub has_unknown_values: bool,
    pub has_invalid_entry: bool,
}

impl Evidence {
    pub fn is_absent(&self) -> bool {
        !(self.has_hit || self.lacks_genotypes || self.has_possible_hit())
    }

    pub fn has_possible_hit(&self) -> bool {
        !self.has_hit && (self.is_uncalled || self.has_related_variants || self.is_filtered || self.has_unknown_values)
    }

    /// Returns whether a hit, or a reason other than the lack of genotypes, is missing from `other`.
    pub fn shows_more_than(&self, other: &Self) -> bool {
        self.has_hit
            || self.has_related_variants && !other.has_related_variants
            || self.is_filtered && !other.is_filtered
    }

    /// Adds the related variants of people without a status, who may be among the selected ones.
    pub fn add_undecided_related(&mut self, undecided: Self) {
        self.has_related_variants |= undecided.has_related_variants || undecided.has_uncounted_evidence;
    }
}

pub fn merge_fields(mut fields: Value, other_fields: Value) -> Value {
    fields.as_object_mut().unwrap().extend(other_fields.as_object().unwrap().clone());
    fields
}

fn compute_fraction(numerator: i32, denominator: i32) -> Option<f64> {
    (denominator > 0).then(|| f64::from(numerator) / f64::from(denominator))
}

pub fn compute_carrier_frequency(counts: &VariantCounts) -> Option<f64> {
    let sample_count = counts.called_sample_count + counts.unlisted_sample_count;
    compute_fraction(
        counts.carrier_count - counts.off_target_carrier_count,
        sample_count - counts.off_target_carrier_count,
    )
}

/// Returns the fields that a variant's count and its row share.
pub fn build_count_fields(counts: &VariantCounts) -> Value {
    let is_known = counts.carrier_count > 0 || !counts.exists();
    let mask_count = |count: i32| (is_known || count > 0).then_some(count);
    let allele_number = counts.allele_number + 2 * counts.unlisted_sample_count - counts.off_target_allele_number;
    json!({
        "carrier_count": is_known.then_some(counts.carrier_count),
        "allele_count": is_known.then_some(counts.allele_count),
        "homozygous_count": mask_count(counts.homozygous_count),
        "hemizygous_count": mask_count(counts.hemizygous_count),
        "filtered_carrier_count": mask_count(counts.filtered_carrier_count),
        "sample_count": counts.count_samples(),
        "called_sample_count": counts.called_sample_count,
        "missing_sample_count": counts.missing_sample_count,
        "unlisted_sample_count": counts.unlisted_sample_count,
        "allele_number": counts.allele_number,
        "off_target_carrier_count": mask_count(counts.off_target_carrier_count),
        "carrier_frequency": compute_carrier_frequency(counts).filter(|_| is_known),
        "allele_frequency": compute_fraction(counts.allele_count - counts.off_target_allele_count, allele_number).filter(|_| is_known),
    })
}

pub fn build_verdict_fields(evidence: Evidence, is_complete: bool) -> Value {
    let mut reasons = Vec::new();
    if !evidence.has_hit {
        reasons.extend((!is_complete).then_some("incomplete_sites"));
        let lacks_genotypes = (evidence.lacks_genotypes || evidence.is_uncalled) && !evidence.has_unknown_values;
        reasons.extend((lacks_genotypes && is_complete).then_some("no_genotypes"));
        reasons.extend(evidence.has_related_variants.then_some("related_variants"));
        reasons.extend(evidence.is_filtered.then_some("filtered"));
        reasons.extend(evidence.has_unknown_values.then_some("unknown_values"));
        reasons.extend(evidence.has_invalid_entry.then_some("invalid_variants"));
    }
    json!({"exists": reasons.is_empty().then_some(evidence.has_hit), "verdict_reasons": reasons})
}
