//! Turns people's changes of callability into the steps of [`crate::track`].
//!
//! A variant counts each person with their lowest callability over several bases. The number of people at each base
//! does not give that, because it does not tell whether the same people are missing at two bases. *Corrections* do:
//! each is a change of the number that applies to the intervals that contain two given bases.

use crate::callability::Callability;

/// Counts use at most this many affected bases of a variant, so a block holds the callability of as many after it.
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

/// The bases from `start` to the person's last change, over which the lowest callability is `callability`.
#[derive(Clone, Copy, Default)]
struct Suffix {
    start: u64,
    callability: Callability,
    /// The index of the next longer suffix, whose callability is lower. Unused if `start` is 0.
    longer_index: u32,
}

/// Takes changes in ascending order of position.
pub(crate) struct StepCounter {
    /// By person, the index of the shortest suffix.
    suffix_indexes: Vec<u32>,
    /// The first is that of everybody without a change.
    suffixes: Vec<Suffix>,
    free_indexes: Vec<u32>,
    /// Those at the position of the last change.
    open_steps: Vec<TrackStep>,
}

impl StepCounter {
    pub fn new(number_count: usize) -> Self {
        let (suffix_indexes, suffixes) = (vec![0; number_count], vec![Suffix::default()]);
        Self { suffix_indexes, suffixes, free_indexes: Vec::new(), open_steps: Vec::new() }
    }

    /// Appends the steps of earlier positions to `steps`.
    #[inline]
    pub fn add_change(
        &mut self,
        position: u64,
        (person, stratum): (u32, u32),
        [old, new]: [Callability; 2],
        steps: &mut Vec<TrackStep>,
    ) {
        if self.open_steps.last().is_some_and(|step| step.position != position) {
            self.flush_steps(steps);
        }
        let step = TrackStep { position, stratum, callability: old, distance: 0, person_count: 0 };
        self.move_person(step, old, new);
        let (new, mut index) = (new.remove_structural_call(), self.suffix_indexes[person as usize]);
        // The intervals that start before `start` and end here have the callability `previous` so far.
        let (mut start, mut previous) = (position, new);
        while start > 0 {
            let suffix = self.suffixes[index as usize];
            let is_lowered = suffix.callability.exceeds(new);
            let current = if is_lowered { suffix.callability } else { new };
            if let Ok(distance) = u8::try_from(position - start + 1)
                && u64::from(distance) < MAX_COUNTED_BASE_COUNT
            {
                self.move_person(TrackStep { distance, ..step }, current, previous);
            }
            if !is_lowered && suffix.callability != new {
                break;
            }
            self.free_indexes.extend((index > 0).then_some(index));
            (start, previous, index) = (suffix.start, current, suffix.longer_index);
        }
        self.suffix_indexes[person as usize] =
            self.store_suffix(Suffix { start, callability: new, longer_index: index });
    }

    /// Appends the steps of all changes so far.
    pub fn flush_steps(&mut self, steps: &mut Vec<TrackStep>) {
        merge_steps(&mut self.open_steps);
        steps.append(&mut self.open_steps);
    }

    fn store_suffix(&mut self, suffix: Suffix) -> u32 {
        if suffix.start == 0 && suffix.callability == Callability::NONE {
            return 0;
        }
        let index = self.free_indexes.pop().unwrap_or(self.suffixes.len() as u32);
        match self.suffixes.get_mut(index as usize) {
            Some(entry) => *entry = suffix,
            None => self.suffixes.push(suffix),
        }
        index
    }

    #[inline]
    fn move_person(&mut self, step: TrackStep, old: Callability, new: Callability) {
        /// The people of one set follow each other, and most have the same steps.
        const SEARCHED_STEP_COUNT: usize = 6;
        for (callability, person_count) in [(old, -1), (new, 1)] {
            if old == new || callability == Callability::NONE {
                continue;
            }
            let step = TrackStep { callability, person_count, ..step };
            let mut recent_steps = self.open_steps.iter_mut().rev().take(SEARCHED_STEP_COUNT);
            match recent_steps.find(|other| other.get_key() == step.get_key()) {
                Some(other) => other.person_count += person_count,
                None => self.open_steps.push(step),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_give_the_lowest_callability_of_every_interval() {
        let [haploid, diploid] = [1, 2].map(Callability::from_reference_call);
        let levels = [Callability::NO_CALL, Callability::NONE, haploid, diploid];
        for code in 0..levels.len().pow(6) {
            // By position, from 0.
            let mut indexes = vec![1];
            indexes.extend((0..6).map(|digit| code >> (2 * digit) & 3));
            let (mut counter, mut steps) = (StepCounter::new(1), Vec::new());
            for (position, pair) in (1..).zip(indexes.windows(2)).filter(|(_, pair)| pair[0] != pair[1]) {
                counter.add_change(position, (0, 0), [levels[pair[0]], levels[pair[1]]], &mut steps);
            }
            counter.flush_steps(&mut steps);
            for (start, end) in (1..=6).flat_map(|start| (start..=6).map(move |end| (start, end))) {
                let applies = |step: &&TrackStep| match u64::from(step.distance) {
                    0 => step.position <= start,
                    distance => step.position >= start + distance && step.position <= end,
                };
                let lowest = levels[*indexes[start as usize..=end as usize].iter().min().unwrap()];
                for level in [Callability::NO_CALL, haploid, diploid] {
                    let steps = steps.iter().filter(applies).filter(|step| step.callability == level);
                    let person_count: i64 = steps.map(|step| step.person_count).sum();
                    assert_eq!(person_count, i64::from(level == lowest), "{indexes:?} from {start} to {end}");
                }
            }
        }
    }
}
