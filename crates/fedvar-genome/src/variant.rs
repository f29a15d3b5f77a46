//! Variant identity and per-variant counts.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::interval::Interval;

/// One normalized ALT allele. The derived order is the order of rows in an answer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Variant {
    pub position: u64,
    pub reference: CompactString,
    pub alternate: CompactString,
    /// The last position of the span, at least `position`.
    pub end: u64,
}

impl Variant {
    pub fn span(&self) -> Interval {
        Interval::new(self.position, self.end)
    }
}

/// The counts of one variant in a dataset that lists it, possibly without a carrier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VariantCounts {
    pub carrier_count: u32,
    pub allele_count: u32,
    /// Carriers with two or more copies and no other called allele.
    pub homozygous_count: u32,
    /// Carriers with a haploid call.
    pub hemizygous_count: u32,
    /// Carriers in at least one record that fails FILTER.
    pub filtered_carrier_count: u32,
    /// Samples with at least one called allele.
    pub called_sample_count: u32,
    pub allele_number: u32,
    /// A record without GT lists the variant, and its INFO/AC is not 0.
    pub has_uncounted_evidence: bool,
}

impl VariantCounts {
    pub fn exists(&self) -> bool {
        self.carrier_count > 0 || self.has_uncounted_evidence
    }
}
