//! Moves the people of a stored block to the strata of a [`crate::strata::StrataRefinement`].

use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::varint::{write_byte_string, write_varint};

use super::callability::copy_changes;
use super::{Block, ClassMembers, Detail, Row};
use crate::EvaluateError;
use crate::build::RowDraft;
use crate::call::CallClass;
use crate::sample_set::{Members, PersonNumber, SampleSet, SetDecoder};
use crate::strata::Strata;

/// What [`Block::refine_strata`] needs of the stored and the refined strata.
pub struct StrataMapping<'a> {
    refined_strata: &'a Strata,
    /// By stored stratum, each of its refined strata with the people of that.
    parts: Vec<Vec<(u32, SampleSet)>>,
}

impl<'a> StrataMapping<'a> {
    pub fn new(stored_strata: &Strata, refined_strata: &'a Strata) -> Self {
        let mut parts = vec![Vec::new(); stored_strata.person_counts().len()];
        for stratum in 0..refined_strata.person_counts().len() as u32 {
            let people = refined_strata.select_people(|other| other == stratum);
            let first_word = (0..).step_by(64).zip(people.as_words()).find(|(_, word)| **word != 0);
            let first_person = first_word.map(|(start, word): (u32, _)| PersonNumber(start + word.trailing_zeros()));
            if let Some(stored_stratum) = first_person.and_then(|person| stored_strata.find_stratum(person)) {
                parts[stored_stratum as usize].push((stratum, people));
            }
        }
        Self { refined_strata, parts }
    }

    /// Adds a stored class to `draft`, and returns `None` if it is malformed. `listed_counts` has, by refined stratum,
    /// the people of the row's earlier classes.
    fn divide_class(
        &self,
        class: &CallClass,
        members: ClassMembers<'_>,
        listed_counts: &mut [u32],
        draft: &mut RowDraft,
    ) -> Option<()> {
        if let ClassMembers::Known(Members::List(people)) = members {
            for &person in people {
                let stratum = self.refined_strata.find_stratum(PersonNumber(person))?;
                let entry = draft.find_class(CallClass { stratum, ..class.clone() });
                entry.person_count += 1;
                entry.list.push(person);
                listed_counts[stratum as usize] += 1;
            }
            return Some(());
        }
        for (stratum, part_people) in self.parts.get(class.stratum as usize)? {
            let listed_count = &mut listed_counts[*stratum as usize];
            let person_count = match members {
                ClassMembers::Known(people) => people.count_in(part_people),
                _ => self.refined_strata.person_counts()[*stratum as usize].checked_sub(*listed_count)?,
            };
            if person_count == 0 {
                continue;
            }
            *listed_count = listed_count.checked_add(person_count)?;
            let entry = draft.find_class(CallClass { stratum: *stratum, ..class.clone() });
            entry.person_count += person_count;
            if let ClassMembers::Known(people) = members {
                entry.bitmap.insert_members(people);
                entry.bitmap = entry.bitmap.intersect(part_people);
            } else {
                entry.is_remainder = true;
            }
        }
        Some(())
    }
}

impl Block {
    /// Returns the block for the refined strata, with only the rows that overlap the sorted, disjoint `intervals`.
    pub fn refine_strata(&self, mapping: &StrataMapping<'_>, intervals: &[Interval]) -> Result<Self, EvaluateError> {
        if self.detail < Detail::Calls {
            return Err(EvaluateError::NeedsDetail(Detail::Calls));
        }
        let ((mut reader, callability), refined_strata) = (self.split_content()?, mapping.refined_strata);
        let stored_rows = reader.input;
        let mut listed_counts = vec![0; refined_strata.person_counts().len()];
        let (mut position, mut content, mut encoded_rows) = (reader.position, Vec::new(), Vec::new());
        write_varint(self.interval.start - position, &mut content);
        let (mut draft, mut decoder) = (RowDraft::default(), SetDecoder::default());
        while let Some(row) = reader.read_row()? {
            if !overlaps_any(intervals, row.key.get_certain_interval()) {
                continue;
            }
            draft.clear();
            listed_counts.fill(0);
            row.visit_members(Detail::Calls, refined_strata.number_count(), &mut decoder, |class, _, members| {
                mapping.divide_class(&class, members, &mut listed_counts, &mut draft).ok_or(self.describe_malformed())
            })?;
            draft.encode(Detail::Calls, refined_strata);
            Row { classes: &draft.encoded_classes, sets: &draft.encoded_sets, ..row }
                .encode(&mut position, &mut encoded_rows);
        }
        write_byte_string(&encoded_rows, &mut content);
        copy_changes(callability, stored_rows, &mut content).ok_or_else(|| self.describe_malformed())?;
        Ok(Self::new(self.interval, self.detail, content.into()))
    }
}
