//! Replaces the calls of some people in the rows of a block by [`Call::withhold`].

use fedvar_genome::varint::{write_byte_string, write_varint};

use super::callability::copy_changes;
use super::{Block, ClassMembers, Detail, Row};
use crate::EvaluateError;
use crate::build::RowDraft;
use crate::call::{Call, CallClass};
use crate::callability::Callability;
use crate::sample_set::{PersonNumber, SampleSet, SetDecoder};
use crate::strata::Strata;

/// The people whose calls of one row are withheld.
pub(crate) struct WithheldRow {
    /// Among the rows of the block.
    pub row_index: usize,
    /// Each with the callability that applies if they are on no line of the row.
    pub people: Vec<(u32, Callability)>,
}

impl Block {
    /// `withheld_rows` are in ascending order. The block has [`Detail::Calls`].
    pub(crate) fn withhold_calls(&self, withheld_rows: &[WithheldRow], strata: &Strata) -> Result<Self, EvaluateError> {
        let (mut reader, callability) = self.split_content()?;
        let (stored_rows, mut withheld_rows) = (reader.input, withheld_rows.iter().peekable());
        let (mut position, mut content, mut encoded_rows) = (reader.position, Vec::new(), Vec::new());
        write_varint(self.interval.start - position, &mut content);
        let mut draft = RowDraft::default();
        for row_index in 0.. {
            let Some(mut row) = reader.read_row()? else { break };
            if let Some(withheld_row) = withheld_rows.next_if(|other| other.row_index == row_index) {
                self.draft_row(&row, &withheld_row.people, strata, &mut draft)?;
                row = Row { classes: &draft.encoded_classes, sets: &draft.encoded_sets, ..row };
            }
            row.encode(&mut position, &mut encoded_rows);
        }
        write_byte_string(&encoded_rows, &mut content);
        copy_changes(callability, stored_rows, &mut content).ok_or_else(|| self.describe_malformed())?;
        Ok(Self::new(self.interval, self.detail, content.into()))
    }

    fn draft_row(
        &self,
        row: &Row<'_>,
        withheld_people: &[(u32, Callability)],
        strata: &Strata,
        draft: &mut RowDraft,
    ) -> Result<(), EvaluateError> {
        let add_withheld_person = |draft: &mut RowDraft, person, stratum, callability| {
            let entry = draft.find_class(CallClass { stratum, call: Call::withhold(), callability });
            entry.person_count += 1;
            entry.list.push(person);
        };
        let mut remaining_people = SampleSet::from_iter(withheld_people.iter().map(|entry| entry.0));
        draft.clear();
        row.visit_members(
            Detail::Calls,
            strata.number_count(),
            &mut SetDecoder::default(),
            |class, count, members| {
                let mut people = match members {
                    ClassMembers::Known(people) => people.to_set(),
                    _ => strata.select_people(|stratum| stratum == class.stratum),
                };
                let own_people = people.take_shared(&mut remaining_people);
                own_people.as_members().for_each(|person| {
                    add_withheld_person(draft, person, class.stratum, class.callability);
                });
                let other_count =
                    count.checked_sub(own_people.count_samples() as u32).ok_or(self.describe_malformed())?;
                if other_count > 0 {
                    let entry = draft.find_class(class);
                    entry.person_count += other_count;
                    match members {
                        ClassMembers::Known(_) => entry.bitmap.insert_all(&people),
                        _ => entry.is_remainder = true,
                    }
                }
                Ok(())
            },
        )?;
        for &(person, callability) in withheld_people.iter().filter(|entry| remaining_people.contains(entry.0)) {
            let stratum = strata.find_stratum(PersonNumber(person)).ok_or(self.describe_malformed())?;
            add_withheld_person(draft, person, stratum, callability);
        }
        draft.encode(Detail::Calls, strata);
        Ok(())
    }
}
