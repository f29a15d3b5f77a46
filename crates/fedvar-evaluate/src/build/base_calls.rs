//! The callability of everybody at the bases of one row, by which the classes of its lines are divided.

use super::line::{FileColumns, SampleNumbering};
use crate::EvaluateError;
use crate::block::{ClassMembers, Detail};
use crate::callability::Callability;
use crate::sample_set::{Members, SampleSet};

#[derive(Default)]
pub(super) struct BaseCalls {
    /// By person. Empty if there are no changes.
    pub callabilities: Vec<Callability>,
    /// Those with another one than [`Callability::NONE`].
    marked_people: SampleSet,
    marked_count: u32,
}

impl BaseCalls {
    pub fn new(person_count: usize) -> Self {
        Self { callabilities: vec![Callability::NONE; person_count], ..Self::default() }
    }

    #[inline]
    pub fn set_callability(&mut self, person: u32, callability: Callability) {
        let was_marked = std::mem::replace(&mut self.callabilities[person as usize], callability) != Callability::NONE;
        let is_marked = callability != Callability::NONE;
        self.marked_people.set_member(person, is_marked);
        self.marked_count = self.marked_count + u32::from(is_marked) - u32::from(was_marked);
    }

    fn get_callability(&self, file: &FileColumns, column: u32) -> Callability {
        self.callabilities.get(file.numbering.get_person(column).0 as usize).copied().unwrap_or_default()
    }
}

/// The columns of one line whose people have a callability, and are in none of the classes that were divided so far.
#[derive(Default)]
pub(super) struct MarkedColumns {
    columns: SampleSet,
    column_count: u32,
    /// Those of the current class.
    entries: Vec<(Callability, u32)>,
    list: Vec<u32>,
    other_columns: SampleSet,
}

impl MarkedColumns {
    /// Starts a line of `file`.
    #[inline]
    pub fn assign(&mut self, base: &BaseCalls, file: &FileColumns) {
        self.columns.clear();
        self.column_count = 0;
        let mut add_column = |column| {
            self.columns.insert(column);
            self.column_count += 1;
        };
        match &file.numbering {
            _ if base.marked_count == 0 => {}
            SampleNumbering::Consecutive { first_number } => base.marked_people.as_members().for_each(|person| {
                if file.numbers.contains(&person) {
                    add_column(person - first_number);
                }
            }),
            SampleNumbering::Explicit(numbers) => {
                let marked_columns = (0..).zip(numbers).filter(|&(_, &person)| base.marked_people.contains(person));
                marked_columns.for_each(|(column, _)| add_column(column));
            }
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.column_count == 0
    }

    /// Visits the columns with each callability among `members`, of which there are `column_count`.
    #[inline(never)]
    pub fn divide_class(
        &mut self,
        (base, file): (&BaseCalls, &FileColumns),
        (column_count, members): (u32, ClassMembers<'_>),
        visit: &mut dyn FnMut(Callability, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        self.entries.clear();
        let add_entry = |column| self.entries.push((base.get_callability(file, column), column));
        match members {
            ClassMembers::Unknown(_) => return Err(EvaluateError::NeedsDetail(Detail::Calls)),
            ClassMembers::Known(columns) => columns.for_each_in(&self.columns, add_entry),
            ClassMembers::Remainder => self.columns.as_members().for_each(add_entry),
        }
        self.entries.iter().for_each(|&(_, column)| self.columns.remove(column));
        self.column_count -= self.entries.len() as u32;
        self.entries.sort_unstable();
        for entries in self.entries.chunk_by(|left, right| left.0 == right.0) {
            self.list.clear();
            self.list.extend(entries.iter().map(|&(_, column)| column));
            visit(entries[0].0, entries.len() as u32, ClassMembers::Known(Members::List(&self.list)))?;
        }
        let other_count = column_count.saturating_sub(self.entries.len() as u32);
        match members {
            ClassMembers::Known(_) if other_count == 0 => Ok(()),
            ClassMembers::Known(columns) if other_count < column_count => {
                self.other_columns.clear();
                self.other_columns.insert_members(columns);
                self.entries.iter().for_each(|&(_, column)| self.other_columns.remove(column));
                visit(Callability::NONE, other_count, ClassMembers::Known(self.other_columns.as_members()))
            }
            _ => visit(Callability::NONE, other_count, members),
        }
    }
}
