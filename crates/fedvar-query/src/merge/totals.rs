//! The counts of one variant over several datasets.

use fedvar_genome::variant::{Variant, VariantCounts};
use serde::{Deserialize, Serialize};

/// Datasets hold different people, so their counts add.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MergedRow {
    pub contig_index: u32,
    pub variant: Variant,
    pub totals: VariantTotals,
}

/// Adds the counts of datasets, which must arrive grouped by site.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TotalsBuilder {
    totals: VariantTotals,
    listed_sample_count: u64,
    last_site_index: Option<u32>,
}

impl TotalsBuilder {
    /// `covered_sample_count` is the dataset's sample count if it covers the variant, and otherwise 0.
    #[inline]
    pub fn add_counts(&mut self, counts: &VariantCounts, site_index: u32, covered_sample_count: u64) {
        let totals = &mut self.totals;
        totals.carrier_count += u64::from(counts.carrier_count);
        totals.allele_count += u64::from(counts.allele_count);
        totals.homozygous_count += u64::from(counts.homozygous_count);
        totals.hemizygous_count += u64::from(counts.hemizygous_count);
        totals.filtered_carrier_count += u64::from(counts.filtered_carrier_count);
        totals.called_sample_count += u64::from(counts.called_sample_count);
        totals.allele_number += u64::from(counts.allele_number);
        self.listed_sample_count += covered_sample_count;
        if counts.exists() && self.last_site_index.replace(site_index) != Some(site_index) {
            totals.site_count += 1;
        }
    }

    pub fn exists(&self) -> bool {
        self.totals.site_count > 0
    }

    /// `sample_count` is the number of people in all datasets that cover the variant.
    pub fn finish(self, sample_count: u64) -> VariantTotals {
        VariantTotals { unlisted_sample_count: sample_count - self.listed_sample_count, ..self.totals }
    }
}
