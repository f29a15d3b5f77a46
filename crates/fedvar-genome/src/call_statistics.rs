//! The counts of a file's calls that show which variants its pipeline reports.

use serde::{Deserialize, Serialize};

use crate::coverage::RecordKinds;
use crate::survey::RecordOutline;

/// The fewest samples of a file whose share of singletons shows how it was made.
pub const MIN_COHORT_SAMPLE_COUNT: u32 = 50;
/// The fewest carried records that show a lack of singletons.
pub const MIN_CARRIED_RECORD_COUNT: u64 = 1000;
/// In a sequenced cohort, tens of percent of the records are singletons.
const MIN_SINGLETON_PERCENTAGE: u64 = 1;
const MIN_SAMPLED_SINGLETON_COUNT: u64 = 4;
const MIN_SAMPLED_SINGLETON_PERCENTAGE: u64 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CallStatistics {
    /// The records with a carrier, in files with at least [`MIN_COHORT_SAMPLE_COUNT`] samples.
    pub carried_record_count: u64,
    /// Those of them with exactly one carrier.
    pub singleton_count: u64,
    /// The records that are [`RecordKinds::STRUCTURAL_CALLER`].
    pub long_indel_count: u64,
    /// The records of a structural deletion, duplication or `<CNV>` with a length.
    pub copy_number_record_count: u64,
    /// The length of the shortest of them.
    pub min_copy_number_length: Option<u64>,
}

impl CallStatistics {
    #[inline]
    pub fn add_record(&mut self, record: &RecordOutline) {
        self.carried_record_count += u64::from(record.carrier_count > 0);
        self.singleton_count += u64::from(record.carrier_count == 1);
        self.long_indel_count += u64::from(record.kinds.contains(RecordKinds::STRUCTURAL_CALLER));
        if record.changes_copy_number {
            let min_copy_number_length = Some(record.span.end - record.span.start);
            *self = self.merge(Self { copy_number_record_count: 1, min_copy_number_length, ..Self::default() });
        }
    }

    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        Self {
            carried_record_count: self.carried_record_count + other.carried_record_count,
            singleton_count: self.singleton_count + other.singleton_count,
            long_indel_count: self.long_indel_count + other.long_indel_count,
            copy_number_record_count: self.copy_number_record_count + other.copy_number_record_count,
            min_copy_number_length: self.min_copy_number_length.into_iter().chain(other.min_copy_number_length).min(),
        }
    }

    /// Returns whether even a small sample of records with these counts rules out [`Self::lacks_singletons`].
    pub fn shows_many_singletons(self) -> bool {
        self.singleton_count >= MIN_SAMPLED_SINGLETON_COUNT
            && 100 * self.singleton_count >= MIN_SAMPLED_SINGLETON_PERCENTAGE * self.carried_record_count
    }

    /// Returns whether the records are those of an array, of imputation, or of a release without rare variants.
    pub fn lacks_singletons(self) -> bool {
        self.carried_record_count >= MIN_CARRIED_RECORD_COUNT
            && 100 * self.singleton_count < MIN_SINGLETON_PERCENTAGE * self.carried_record_count
    }
}
