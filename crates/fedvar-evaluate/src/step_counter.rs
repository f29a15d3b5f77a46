//! Counts the [`TrackStep`]s of changes of callability.
//!
//! People with the same stratum and the same recent changes have the same steps, and form a *cohort*. A change of a
//! set then costs one table lookup for each person, and the rule for corrections runs once for each cohort in it.

use smallvec::{SmallVec, smallvec};

use crate::callability::Callability;
use crate::sample_set::{Members, for_each_set_bit};
use crate::strata::{Group, NO_STRATUM};
use crate::track_steps::{MAX_COUNTED_BASE_COUNT, TrackStep, merge_steps};

/// The index of the cohort of the people who are not counted. It is one more than [`NO_STRATUM`].
const IGNORED_COHORT: u32 = 0;

/// The bases from `start` to the last change, over which the lowest callability for small variants is `callability`.
#[derive(Clone, Copy, Default)]
struct Suffix {
    start: u64,
    callability: Callability,
}

/// All that the steps of a person's next change depend on.
#[derive(Clone)]
struct History {
    stratum: u32,
    callability: Callability,
    /// From the longest, whose `start` is 0, in ascending order of callability.
    suffixes: SmallVec<[Suffix; 3]>,
}

impl History {
    fn new(stratum: u32, callability: Callability) -> Self {
        Self {
            stratum,
            callability,
            suffixes: smallvec![Suffix { start: 0, callability: callability.remove_structural_call() }],
        }
    }

    /// Returns whether no correction of a change at `position` reaches back to an earlier change.
    fn is_settled(&self, position: u64) -> bool {
        self.suffixes
            .last()
            .is_none_or(|suffix| suffix.start == 0 || position + 1 >= suffix.start + MAX_COUNTED_BASE_COUNT)
    }

    /// Appends the steps of `person_count` people whose callability becomes `new` at `position`.
    fn apply_change(&mut self, position: u64, new: Callability, person_count: u32, steps: &mut Vec<TrackStep>) {
        let stratum = self.stratum;
        let mut move_people = |distance, old: Callability, new: Callability| {
            for (callability, sign) in [(old, -1), (new, 1)] {
                if old != new && callability != Callability::NONE {
                    let person_count = sign * i64::from(person_count);
                    steps.push(TrackStep { position, stratum, callability, distance, person_count });
                }
            }
        };
        move_people(0, std::mem::replace(&mut self.callability, new), new);
        let new = new.remove_structural_call();
        // The intervals that start before `start` and end here have the callability `previous` so far.
        let (mut start, mut previous) = (position, new);
        while let Some(&suffix) = self.suffixes.last().filter(|_| start > 0) {
            let is_lowered = suffix.callability.exceeds(new);
            let current = if is_lowered { suffix.callability } else { new };
            if let Some(distance) = position.checked_sub(start).filter(|&offset| offset + 1 < MAX_COUNTED_BASE_COUNT) {
                move_people(distance as u8 + 1, current, previous);
            }
            if !is_lowered && suffix.callability != new {
                break;
            }
            self.suffixes.pop();
            (start, previous) = (suffix.start, current);
        }
        if start == 0 {
            self.suffixes.clear();
        }
        self.suffixes.push(Suffix { start, callability: new });
    }
}

#[derive(Clone, Copy, Default)]
struct Cohort {
    /// `None` for a first cohort of a stratum, which is never freed.
    person_count: Option<u32>,
    /// During a change: the number of its people who have moved to `successor`.
    moved_count: u32,
    successor: u32,
}

/// Takes changes in ascending order of position.
pub(crate) struct StepCounter {
    /// By person.
    cohort_indexes: Vec<u32>,
    cohorts: Vec<Cohort>,
    /// For each of `cohorts`.
    histories: Vec<History>,
    free_indexes: Vec<u32>,
    /// The cohorts that people have left in the current change, and those that they have joined.
    sources: Vec<u32>,
    successors: Vec<u32>,
    /// By stratum, the last successor of a settled cohort in the current change.
    settled_successors: Vec<Option<u32>>,
    /// Those at `position`, and at the base after it.
    open_steps: Vec<TrackStep>,
    position: u64,
}

impl StepCounter {
    /// Counts everybody with a stratum, or else the people of `groups`. The strata of a group's steps follow those of
    /// the previous group.
    pub fn new(strata_by_person: &[u32], stratum_count: u32, groups: Option<&[Group]>) -> Self {
        let find_first_cohort = |&stratum: &u32| stratum.wrapping_add(1);
        let mut cohort_indexes = Vec::from_iter(strata_by_person.iter().map(find_first_cohort));
        match groups {
            None => {}
            // One group usually has nearly everybody.
            Some([group]) => {
                let words = group.people.as_words().iter().copied().chain(std::iter::repeat(0));
                for (indexes, word) in cohort_indexes.chunks_mut(64).zip(words) {
                    let other_people = !word & u64::MAX >> (64 - indexes.len());
                    for_each_set_bit(&[other_people], |person| indexes[person as usize] = IGNORED_COHORT);
                }
            }
            Some(groups) => {
                cohort_indexes.fill(IGNORED_COHORT);
                for (first_stratum, group) in (0..).map(|index| index * stratum_count).zip(groups) {
                    group.people.as_members().for_each(|person| {
                        if let Some(stratum) =
                            strata_by_person.get(person as usize).filter(|&&stratum| stratum != NO_STRATUM)
                        {
                            cohort_indexes[person as usize] = first_stratum + find_first_cohort(stratum);
                        }
                    });
                }
            }
        }
        let stratum_count = stratum_count * groups.map_or(1, <[_]>::len) as u32;
        let strata = std::iter::once(NO_STRATUM).chain(0..stratum_count);
        let histories = Vec::from_iter(strata.map(|stratum| History::new(stratum, Callability::NONE)));
        Self {
            cohort_indexes,
            cohorts: vec![Cohort::default(); histories.len()],
            histories,
            free_indexes: Vec::new(),
            sources: Vec::new(),
            successors: Vec::new(),
            settled_successors: vec![None; stratum_count as usize],
            open_steps: Vec::new(),
            position: 0,
        }
    }

    /// Gives `people` the callability `new` from `position` on, or only at that base if the change `is_transient`.
    /// Appends the steps of earlier positions to `steps`.
    pub fn add_change(
        &mut self,
        position: u64,
        people: Members<'_>,
        (new, is_transient): (Callability, bool),
        steps: &mut Vec<TrackStep>,
    ) {
        if std::mem::replace(&mut self.position, position) < position {
            merge_steps(&mut self.open_steps);
            let step_count = self.open_steps.partition_point(|step| step.position < position);
            steps.extend(self.open_steps.drain(..step_count));
        }
        self.move_people(people);
        while let Some(index) = self.sources.pop() {
            let source = &mut self.cohorts[index as usize];
            let (moved_count, successor) = (std::mem::take(&mut source.moved_count), source.successor);
            source.person_count = source.person_count.map(|count| count - moved_count);
            self.free_indexes.extend((source.person_count == Some(0)).then_some(index));
            let successor = &mut self.cohorts[successor as usize];
            successor.person_count = successor.person_count.map(|count| count + moved_count);
        }
        while let Some(index) = self.successors.pop() {
            let (history, person_count) =
                (&mut self.histories[index as usize], self.cohorts[index as usize].person_count);
            let (old, person_count) = (history.callability, person_count.expect("a successor counts its people"));
            self.settled_successors[history.stratum as usize] = None;
            history.apply_change(position, new, person_count, &mut self.open_steps);
            if is_transient {
                history.apply_change(position + 1, old, person_count, &mut self.open_steps);
            }
        }
    }

    /// Appends the steps of all changes so far.
    pub fn flush_steps(&mut self, steps: &mut Vec<TrackStep>) {
        merge_steps(&mut self.open_steps);
        steps.append(&mut self.open_steps);
    }

    fn move_people(&mut self, people: Members<'_>) {
        let Members::Bitmap(words) = people else { return people.for_each(|person| self.move_person(person as usize)) };
        for (start, &word) in (0..).step_by(64).zip(words) {
            let indexes = if word == u64::MAX { &self.cohort_indexes[start..start + 64] } else { &[] };
            match indexes.first() {
                Some(&first) if indexes.iter().fold(0, |bits, index| bits | (index ^ first)) == 0 => {
                    let successor = self.leave_cohort(first, 64);
                    self.cohort_indexes[start..start + 64].fill(successor);
                }
                _ => for_each_set_bit(&[word], |offset| self.move_person(start + offset as usize)),
            }
        }
    }

    #[inline(always)]
    fn move_person(&mut self, person: usize) {
        self.cohort_indexes[person] = self.leave_cohort(self.cohort_indexes[person], 1);
    }

    /// Returns the successor of the cohort at `index`.
    #[inline(always)]
    fn leave_cohort(&mut self, index: u32, person_count: u32) -> u32 {
        let cohort = &mut self.cohorts[index as usize];
        cohort.moved_count += person_count;
        if cohort.moved_count > person_count { cohort.successor } else { self.assign_successor(index) }
    }

    /// Settled cohorts with one stratum and one callability share their successor, so cohorts do not only divide.
    #[inline(never)]
    fn assign_successor(&mut self, index: u32) -> u32 {
        let history = &self.histories[index as usize];
        let (stratum, callability) = (history.stratum, history.callability);
        let successor = if index == IGNORED_COHORT {
            IGNORED_COHORT
        } else if history.is_settled(self.position) {
            let shared_successor = self.settled_successors[stratum as usize];
            let successor = shared_successor
                .filter(|&successor| self.histories[successor as usize].callability == callability)
                .unwrap_or_else(|| self.create_successor(History::new(stratum, callability)));
            *self.settled_successors[stratum as usize].insert(successor)
        } else {
            self.create_successor(history.clone())
        };
        self.sources.push(index);
        self.cohorts[index as usize].successor = successor;
        successor
    }

    fn create_successor(&mut self, history: History) -> u32 {
        let cohort = Cohort { person_count: Some(0), ..Cohort::default() };
        let index = self.free_indexes.pop().unwrap_or(self.cohorts.len() as u32);
        if index as usize == self.cohorts.len() {
            self.cohorts.push(cohort);
            self.histories.push(history);
        } else {
            (self.cohorts[index as usize], self.histories[index as usize]) = (cohort, history);
        }
        self.successors.push(index);
        index
    }
}

#[cfg(test)]
mod tests {
    use fedvar_genome::interval::Interval;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::sample_set::SampleSet;

    fn list_levels() -> [Callability; 4] {
        let [haploid, diploid] = [1, 2].map(Callability::from_reference_call);
        [Callability::NO_CALL, Callability::NONE, haploid, diploid]
    }

    /// `level_indexes` are by person and position.
    fn check_interval(steps: &[TrackStep], level_indexes: &[Vec<usize>], interval: Interval) {
        let applies = |step: &&TrackStep| match u64::from(step.distance) {
            0 => step.position <= interval.start,
            distance => step.position >= interval.start + distance && step.position <= interval.end,
        };
        let bases = interval.start as usize..=interval.end as usize;
        for (index, level) in list_levels().into_iter().enumerate().filter(|&(_, level)| level != Callability::NONE) {
            let steps = steps.iter().filter(applies).filter(|step| step.callability == level);
            let people = level_indexes.iter().filter(|indexes| indexes[bases.clone()].iter().min() == Some(&index));
            assert_eq!(steps.map(|step| step.person_count).sum::<i64>(), people.count() as i64, "{interval:?}");
        }
    }

    #[test]
    fn steps_give_the_lowest_callability_of_every_interval() {
        let levels = list_levels();
        for code in 0..levels.len().pow(6) {
            // By position, from 0.
            let mut indexes = vec![1];
            indexes.extend((0..6).map(|digit| code >> (2 * digit) & 3));
            let (mut counter, mut steps) = (StepCounter::new(&[0], 1, None), Vec::new());
            for (position, pair) in (1..).zip(indexes.windows(2)).filter(|(_, pair)| pair[0] != pair[1]) {
                counter.add_change(position, Members::List(&[0]), (levels[pair[1]], false), &mut steps);
            }
            counter.flush_steps(&mut steps);
            for (start, end) in (1..=6).flat_map(|start| (start..=6).map(move |end| (start, end))) {
                check_interval(&steps, std::slice::from_ref(&indexes), Interval::new(start, end));
            }
        }
    }

    #[test]
    fn sets_and_transient_changes_count_each_person() {
        const PERSON_COUNT: u32 = 200;
        const LENGTH: usize = 2000;
        let (mut random, levels) = (StdRng::seed_from_u64(1), list_levels());
        let mut level_indexes = vec![vec![1; LENGTH + 1]; PERSON_COUNT as usize];
        let (mut counter, mut steps) = (StepCounter::new(&[0; PERSON_COUNT as usize], 1, None), Vec::new());
        let mut position = 1;
        while position < LENGTH {
            let (probability, index, is_transient) =
                ([0.01, 0.3, 1.0][random.random_range(0..3)], random.random_range(0..4), random.random_bool(0.5));
            let people: SampleSet = (0..PERSON_COUNT).filter(|_| random.random_bool(probability)).collect();
            let end = if is_transient { position } else { LENGTH };
            people.as_members().for_each(|person| level_indexes[person as usize][position..=end].fill(index));
            counter.add_change(position as u64, people.as_members(), (levels[index], is_transient), &mut steps);
            position += [2, 3, 20, 62, 63, 64, 65][random.random_range(0..7)];
        }
        counter.flush_steps(&mut steps);
        assert!(steps.is_sorted_by_key(|step| step.position));
        for start in 1..LENGTH as u64 - MAX_COUNTED_BASE_COUNT {
            for length in [1, 2, 30, MAX_COUNTED_BASE_COUNT] {
                check_interval(&steps, &level_indexes, Interval::new(start, start + length - 1));
            }
        }
    }
}
