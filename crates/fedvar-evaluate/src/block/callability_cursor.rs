//! Follows each person's callability through a block, as sets of people.

use fedvar_genome::interval::Interval;

use super::Block;
use super::callability::{ChangedSet, EncodedPeople};
use crate::EvaluateError;
use crate::callability::Callability;
use crate::sample_set::{Members, SampleSet, SetDecoder};

/// Each callability with its people. Every person number is in one set.
#[derive(Clone)]
pub(crate) struct CallabilitySets(Vec<(Callability, SampleSet)>);

impl CallabilitySets {
    pub fn iter_sets(&self) -> impl Iterator<Item = &(Callability, SampleSet)> {
        self.0.iter()
    }

    pub fn find_callability(&self, person: u32) -> Callability {
        self.0.iter().find(|(_, people)| people.contains(person)).map_or(Callability::NONE, |entry| entry.0)
    }

    pub fn move_people(&mut self, people: Members<'_>, callability: Callability) {
        if self.0.iter().all(|entry| entry.0 != callability) {
            self.0.push((callability, SampleSet::default()));
        }
        for (other, set) in &mut self.0 {
            if *other == callability { set.insert_members(people) } else { set.remove_members(people) }
        }
    }

    /// Does [`Callability::combine_bases`] for each person.
    fn combine_bases(&mut self, next: &Self) {
        for (callability, people) in self.0.clone() {
            for (next_callability, next_people) in next.0.iter().filter(|entry| callability.exceeds(entry.0)) {
                let combined = callability.combine_bases(*next_callability);
                self.move_people(people.intersect(next_people).as_members(), combined);
            }
        }
    }
}

pub(crate) struct CallabilityCursor<'a> {
    block: &'a Block,
    number_count: u32,
    changes: Vec<ChangedSet<EncodedPeople<'a>>>,
    /// `sets` have the permanent ones of this many `changes`.
    applied_count: usize,
    sets: CallabilitySets,
    decoder: SetDecoder,
}

impl<'a> CallabilityCursor<'a> {
    /// The cursor answers for bases up to `end`.
    pub fn new(block: &'a Block, end: u64, number_count: u32) -> Result<Self, EvaluateError> {
        let (mut changes, mut everybody) = (Vec::new(), SampleSet::default());
        block.visit_encoded_changes(Interval::new(0, end), number_count, |change| {
            changes.push(change);
            Some(())
        })?;
        everybody.insert_range(0..number_count);
        let sets = CallabilitySets(vec![(Callability::NONE, everybody)]);
        Ok(Self { block, number_count, changes, applied_count: 0, sets, decoder: SetDecoder::default() })
    }

    /// Returns each person's lowest callability over `bases`. Neither they nor later calls start before `min_position`.
    pub fn partition_people(&mut self, min_position: u64, bases: Interval) -> Result<CallabilitySets, EvaluateError> {
        self.combine_bases(min_position, bases).ok_or_else(|| self.block.describe_malformed())
    }

    fn combine_bases(&mut self, min_position: u64, bases: Interval) -> Option<CallabilitySets> {
        let Self { number_count, changes, applied_count, sets, decoder, .. } = self;
        let mut apply_changes =
            |sets: &mut CallabilitySets, changes: &[ChangedSet<EncodedPeople<'_>>], is_transient| {
                for change in changes.iter().filter(|change| change.is_transient == is_transient) {
                    sets.move_people(change.people.decode(decoder, *number_count)?, change.callability);
                }
                Some(())
            };
        let find_index = |position: u64| changes.partition_point(|change| change.position < position);
        let mut index = find_index(min_position).max(*applied_count);
        apply_changes(sets, &changes[std::mem::replace(applied_count, index)..index], false)?;
        let (mut permanent_sets, mut lowest_sets) = (sets.clone(), None::<CallabilitySets>);
        let mut may_differ = true;
        for position in bases.start..=bases.end {
            let own_changes = find_index(position)..find_index(position + 1);
            if !std::mem::replace(&mut may_differ, !own_changes.is_empty()) && own_changes.is_empty() {
                continue;
            }
            let start = std::mem::replace(&mut index, own_changes.end);
            apply_changes(&mut permanent_sets, changes.get(start..own_changes.end)?, false)?;
            let mut base_sets = permanent_sets.clone();
            apply_changes(&mut base_sets, &changes[own_changes], true)?;
            match &mut lowest_sets {
                Some(sets) => sets.combine_bases(&base_sets),
                None => lowest_sets = Some(base_sets),
            }
        }
        lowest_sets
    }
}
