//! The region counts of whole blocks, with and without `pass_only`.

use fedvar_evaluate::sample_set::SampleSet;
use fedvar_genome::varint::{read_varint, write_varint};
use fedvar_protocol::task::RegionCounts;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub passing: RegionCounts,
    /// Its `carriers` can omit those of `passing`.
    pub unfiltered: RegionCounts,
}

impl Totals {
    /// Adds the totals of other variants.
    pub fn add(&mut self, other: &Self) {
        for (total, other) in [(&mut self.passing, &other.passing), (&mut self.unfiltered, &other.unfiltered)] {
            total.carriers.insert_all(&other.carriers);
            total.allele_count += other.allele_count;
            total.has_uncounted_evidence |= other.has_uncounted_evidence;
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        for counts in [&self.passing, &self.unfiltered] {
            write_varint(counts.allele_count << 1 | u64::from(counts.has_uncounted_evidence), &mut output);
        }
        let mut failing_carriers = self.unfiltered.carriers.clone();
        failing_carriers.remove_all(&self.passing.carriers);
        self.passing.carriers.encode(&mut output);
        failing_carriers.encode(&mut output);
        output
    }
}

/// Adds encoded totals to `region`, and their carriers to `columns`. Returns `None` if they are malformed.
pub(super) fn add_encoded_totals(
    mut input: &[u8],
    pass_only: bool,
    sample_count: u32,
    region: &mut RegionCounts,
    columns: &mut SampleSet,
) -> Option<()> {
    let (passing, unfiltered) = (read_varint(&mut input)?, read_varint(&mut input)?);
    let counts = if pass_only { passing } else { unfiltered };
    // Real totals are below 2^56, so that their sum over all files cannot overflow.
    region.allele_count = region.allele_count.checked_add(counts >> 1).filter(|&count| count < 1 << 56)?;
    region.has_uncounted_evidence |= counts & 1 == 1;
    columns.insert_encoded(&mut input, sample_count)?;
    if pass_only { Some(()) } else { columns.insert_encoded(&mut input, sample_count) }
}
