//! The counts of one variant over several datasets.

use fedvar_api::query::VariantConsequence;
use fedvar_evaluate::VariantCounts;
use fedvar_genome::variant::Variant;
use fedvar_protocol::task::GroupValues;
use serde::{Deserialize, Serialize};

/// The stored form of [`VariantCounts`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct VariantTotals {
    pub carrier_count: u64,
    pub allele_count: u64,
    pub homozygous_count: u64,
    pub hemizygous_count: u64,
    pub filtered_carrier_count: u64,
    pub called_sample_count: u64,
    pub allele_number: u64,
    pub unlisted_sample_count: u64,
    /// The sites where the variant exists, with or without known carriers.
    pub site_count: u32,
    /// `None` in the answers that version 0.1 stored, which have none of the later fields.
    pub missing_sample_count: Option<u64>,
    pub off_target_carrier_count: u64,
    pub off_target_allele_count: u64,
    pub off_target_allele_number: u64,
    /// The unlisted people whose sex gives them one allele.
    pub unlisted_haploid_count: u64,
    pub unknown_zygosity_carrier_count: u64,
    /// The variant is outside the autosomes and the pseudoautosomal regions, and an unlisted person has no known sex.
    pub has_unknown_ploidy: bool,
}

impl VariantTotals {
    #[inline]
    pub fn new(counts: &VariantCounts, site_count: u32, has_unknown_ploidy: bool) -> Self {
        let convert = |count: i32| u64::from(count.cast_unsigned());
        Self {
            carrier_count: convert(counts.carrier_count),
            allele_count: convert(counts.allele_count),
            homozygous_count: convert(counts.homozygous_count),
            hemizygous_count: convert(counts.hemizygous_count),
            filtered_carrier_count: convert(counts.filtered_carrier_count),
            called_sample_count: convert(counts.called_sample_count),
            allele_number: convert(counts.allele_number),
            unlisted_sample_count: convert(counts.unlisted_sample_count),
            site_count,
            missing_sample_count: Some(convert(counts.missing_sample_count)),
            off_target_carrier_count: convert(counts.off_target_carrier_count),
            off_target_allele_count: convert(counts.off_target_allele_count),
            off_target_allele_number: convert(counts.off_target_allele_number),
            unlisted_haploid_count: convert(counts.unlisted_haploid_count),
            unknown_zygosity_carrier_count: convert(counts.unknown_zygosity_carrier_count),
            has_unknown_ploidy: has_unknown_ploidy
                && counts.unlisted_haploid_count.wrapping_add(counts.unlisted_diploid_count)
                    != counts.unlisted_sample_count,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MergedRow {
    pub contig_index: u32,
    pub variant: Variant,
    pub totals: VariantTotals,
    /// With `include_consequences`, for a symbolic allele, whose end can differ from its entry's.
    #[serde(default)]
    pub consequence: Option<Box<VariantConsequence>>,
}

/// The counts of the people with one value in each column of `group_by`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupAnswer {
    pub values: GroupValues,
    pub sample_count: u64,
    /// Unless the target is one variant, only the carriers and the alleles are set.
    pub totals: VariantTotals,
    /// It is stored after the document.
    #[serde(skip)]
    pub has_withheld_calls: bool,
}

/// Adds the counts of datasets, which hold different people and must arrive grouped by site.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TotalsBuilder {
    pub counts: VariantCounts,
    pub site_count: u32,
    last_site_index: Option<u32>,
}

impl TotalsBuilder {
    #[inline]
    pub fn add_counts(&mut self, counts: VariantCounts, site_index: u32) {
        self.counts += counts;
        if counts.exists() && self.last_site_index.replace(site_index) != Some(site_index) {
            self.site_count += 1;
        }
    }

    pub fn exists(&self) -> bool {
        self.site_count > 0
    }

    #[inline]
    pub fn finish(&self, has_unknown_ploidy: bool) -> VariantTotals {
        VariantTotals::new(&self.counts, self.site_count, has_unknown_ploidy)
    }
}
