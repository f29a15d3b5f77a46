//! The region counts of whole blocks, with and without `pass_only`.

use fedvar_evaluate::sample_set::SampleSet;
use fedvar_genome::varint::write_varint;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RegionCounts {
    pub carriers: SampleSet,
    pub allele_count: u64,
    pub has_uncounted_evidence: bool,
}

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
