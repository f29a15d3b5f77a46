//! The steps of [`crate::track`], which [`crate::step_counter`] derives from people's changes of callability.
//!
//! A variant counts each person with their lowest callability over several bases. The number of people at each base
//! does not give that, because it does not tell whether the same people are missing at two bases. *Corrections* do:
//! each is a change of the number that applies to the intervals that contain two given bases.

use fedvar_genome::interval::Interval;

use crate::callability::Callability;

/// Tracks count at most this many affected bases of a variant, so a block holds the callability of as many after it.
/// See [`crate::RepeatRow`] for an indel with more.
pub const MAX_COUNTED_BASE_COUNT: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TrackStep {
    pub position: u64,
    pub stratum: u32,
    pub callability: Callability,
    /// If it is 0, the step applies from `position` on. Otherwise it is a correction for the intervals that contain
    /// `position` and the base this far before it.
    pub distance: u8,
    /// It is negative if it removes people.
    pub person_count: i64,
}

impl TrackStep {
    /// Returns whether it changes the number of people whose lowest callability over `bases` is that of its track.
    #[inline]
    pub fn applies_to(&self, bases: Interval) -> bool {
        match u64::from(self.distance) {
            0 => self.position <= bases.start,
            distance => (bases.start + distance..=bases.end).contains(&self.position),
        }
    }

    #[inline]
    fn get_key(&self) -> (u64, u32, Callability, u8) {
        (self.position, self.stratum, self.callability, self.distance)
    }
}

/// Sorts `steps`, and adds up those that differ only in their number of people.
pub(crate) fn merge_steps(steps: &mut Vec<TrackStep>) {
    steps.sort_unstable();
    steps.dedup_by(|step, kept| {
        let is_equal = step.get_key() == kept.get_key();
        kept.person_count += if is_equal { step.person_count } else { 0 };
        is_equal
    });
    steps.retain(|step| step.person_count != 0);
}
