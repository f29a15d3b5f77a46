//! The block: all that one dataset holds about one interval, in the form that is cached, stored and evaluated.
//!
//! `docs/formats.md` describes the encoding. Positions are relative to the interval's start, so a block can be moved.

use bytes::Bytes;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, read_varint, read_varint_u32};
use serde::{Deserialize, Serialize};

use crate::EvaluateError;
use crate::build::PersonSpan;
use crate::call::{Call, CallClass, Callability, SitesOnlyEvidence};
use crate::key::RowKey;
use crate::sample_set::{Members, PersonNumber, SampleSet, SetDecoder};
use crate::strata::{Group, NO_STRATUM, Strata};
use crate::track::{TrackWriter, Tracks};

/// How much a block holds about individual people.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Detail {
    /// The number of people in each class of each row, and tracks.
    Counts,
    /// Also who the carriers of each row are.
    Carriers,
    /// The people of every class, and each person's callability.
    Calls,
}

/// The sum over some rows, for one value of `pass_only`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub carriers: SampleSet,
    pub allele_count: u64,
    /// The rows with uncounted evidence.
    pub uncounted_row_count: u64,
}

/// The totals of the rows that start in a block, without and with `pass_only`.
pub type BlockTotals = [Totals; 2];

/// The flags of a change of callability, below the distance from the previous change and above the callability's code.
pub(crate) const IS_TRANSIENT: u64 = 1 << 2;
pub(crate) const IS_ONE_PERSON: u64 = 1 << 3;
pub(crate) const DISTANCE_SHIFT: u32 = 4;

/// In place of a set, the people of the class's stratum who are in no earlier class.
pub(crate) const REMAINDER_MARKER: u8 = 0;

/// The rows that overlap `interval`, in ascending order, and the callability of its bases.
///
/// A row that starts before `interval` is *repeated*. Its classes need not have the right callability.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub interval: Interval,
    pub detail: Detail,
    /// Unvalidated. Reading it fails with [`EvaluateError::Malformed`] where it is not a block.
    pub content: Bytes,
    /// Never stored.
    pub totals: Option<Box<BlockTotals>>,
}

impl Block {
    pub fn new(interval: Interval, detail: Detail, content: Bytes) -> Self {
        Self { interval, detail, content, totals: None }
    }

    pub fn memory_size(&self) -> usize {
        let measure_totals = |totals: &Totals| size_of::<Totals>() + size_of_val(totals.carriers.as_words());
        let totals_size: usize = self.totals.iter().flat_map(|totals| totals.iter()).map(measure_totals).sum();
        size_of::<Self>() + self.content.len() + totals_size
    }

    pub(crate) fn describe_malformed(&self) -> EvaluateError {
        EvaluateError::Malformed { position: self.interval.start }
    }

    /// Returns a reader of the rows, and the encoded callability.
    fn split_content(&self) -> Result<(RowReader<'_>, &[u8]), EvaluateError> {
        let split = || {
            let mut input = &*self.content;
            let position = self.interval.start.checked_sub(read_varint(&mut input)?)?;
            Some((RowReader { input: read_byte_string(&mut input)?, position, detail: self.detail }, input))
        };
        split().ok_or_else(|| self.describe_malformed())
    }

    pub fn read_rows(&self) -> Result<RowReader<'_>, EvaluateError> {
        Ok(self.split_content()?.0)
    }

    /// Returns the size of the encoded rows.
    pub fn measure_rows(&self) -> usize {
        self.read_rows().map_or(0, |rows| rows.input.len())
    }

    /// Returns tracks for each of `groups`, or for everybody, that hold at least the block's part of `interval`.
    pub(crate) fn compute_tracks(
        &self,
        interval: Interval,
        strata: &Strata,
        groups: Option<&[Group]>,
    ) -> Result<Vec<Tracks>, EvaluateError> {
        if self.detail < Detail::Calls && groups.is_none() {
            let bytes = self.content.slice_ref(self.split_content()?.1);
            return Ok(vec![Tracks { interval: self.interval, bytes }]);
        }
        let interval = interval.intersect(self.interval).expect("the caller selected an overlapping block");
        let mut writers: Vec<_> = (0..groups.map_or(1, <[_]>::len)).map(|_| TrackWriter::new(interval.start)).collect();
        let strata_by_person = strata.get_strata_by_person();
        self.visit_changes(interval, strata.number_count(), |position, person, old, new| {
            let find_group = |groups: &[Group]| groups.iter().position(|group| group.people.contains(person));
            let stratum = strata_by_person[person as usize];
            if let Some(group_index) = groups.map_or(Some(0), find_group).filter(|_| stratum != NO_STRATUM) {
                writers[group_index].add_change(position, stratum, old, new);
            }
        })?;
        let finish_tracks = |mut writer: TrackWriter| {
            let mut bytes = Vec::new();
            writer.flush(interval.end, &mut bytes);
            Tracks { interval, bytes: bytes.into() }
        };
        Ok(writers.into_iter().map(finish_tracks).collect())
    }

    /// Returns each person's callability in the block. Person numbers are below `number_count`.
    pub fn list_spans(&self, number_count: u32) -> Result<Vec<PersonSpan>, EvaluateError> {
        let (mut spans, mut open_indexes) = (Vec::<PersonSpan>::new(), Vec::new());
        self.visit_changes(self.interval, number_count, |position, person, old, callability| {
            open_indexes.resize(number_count as usize, 0usize);
            if old != Callability::NONE {
                spans[open_indexes[person as usize]].span.end = position.saturating_sub(1);
            }
            if callability != Callability::NONE {
                open_indexes[person as usize] = spans.len();
                let span = Interval::new(position, self.interval.end);
                spans.push(PersonSpan { person: PersonNumber(person), span, callability });
            }
        })?;
        Ok(spans)
    }

    /// Visits the position, the person, and the old and the new callability of each change in `interval`, in
    /// ascending order of position. Everybody has [`Callability::NONE`] before `interval`.
    fn visit_changes(
        &self,
        interval: Interval,
        number_count: u32,
        visit: impl FnMut(u64, u32, Callability, Callability),
    ) -> Result<(), EvaluateError> {
        let input = self.split_content()?.1;
        if input.is_empty() {
            return Ok(());
        }
        if self.detail < Detail::Calls {
            return Err(EvaluateError::NeedsDetail(Detail::Calls));
        }
        let states = vec![Callability::NONE; number_count as usize];
        let reader = ChangeReader { interval, states, is_started: false, visit };
        reader.read_changes(input, self.interval.start).ok_or_else(|| self.describe_malformed())
    }
}

/// Follows each person's callability, and reports it only inside `interval`.
struct ChangeReader<F> {
    interval: Interval,
    states: Vec<Callability>,
    is_started: bool,
    visit: F,
}

impl<F: FnMut(u64, u32, Callability, Callability)> ChangeReader<F> {
    fn read_changes(mut self, mut input: &[u8], mut position: u64) -> Option<()> {
        let (mut decoder, number_count) = (SetDecoder::default(), self.states.len() as u32);
        // The people whose callability at `position` is transient, with the one that they return to.
        let mut reversions = Vec::new();
        while !input.is_empty() {
            let code = read_varint(&mut input)?;
            let next_position = position.checked_add(code >> DISTANCE_SHIFT)?;
            if next_position > self.interval.end {
                break;
            }
            if next_position > position {
                self.revert_people(position + 1, &mut reversions);
                position = next_position;
            }
            let (callability, person);
            callability = Callability::decode(code as u8, &mut input)?;
            let people = if code & IS_ONE_PERSON == 0 {
                decoder.decode_set(&mut input, number_count)?
            } else {
                person = [read_varint_u32(&mut input).filter(|&person| person < number_count)?];
                Members::List(&person)
            };
            self.start_if_after(position);
            people.for_each(|person| {
                if code & IS_TRANSIENT != 0 {
                    reversions.push((person, self.states[person as usize]));
                }
                self.change_person(position, person, callability);
            });
            if reversions.len() > self.states.len() {
                return None;
            }
        }
        if position < self.interval.end {
            self.revert_people(position + 1, &mut reversions);
        }
        self.start_if_after(u64::MAX);
        Some(())
    }

    fn revert_people(&mut self, position: u64, reversions: &mut Vec<(u32, Callability)>) {
        self.start_if_after(position);
        for (person, callability) in reversions.drain(..) {
            self.change_person(position, person, callability);
        }
    }

    /// Reports everybody's callability at the interval's start, before the first change after it.
    fn start_if_after(&mut self, position: u64) {
        if position > self.interval.start && !std::mem::replace(&mut self.is_started, true) {
            for (person, &callability) in (0..).zip(&self.states) {
                if callability != Callability::NONE {
                    (self.visit)(self.interval.start, person, Callability::NONE, callability);
                }
            }
        }
    }

    #[inline]
    fn change_person(&mut self, position: u64, person: u32, callability: Callability) {
        let old = std::mem::replace(&mut self.states[person as usize], callability);
        if self.is_started {
            (self.visit)(position, person, old, callability);
        }
    }
}

pub struct RowReader<'a> {
    input: &'a [u8],
    position: u64,
    detail: Detail,
}

impl<'a> RowReader<'a> {
    /// Returns `None` after the last row.
    #[inline(always)]
    pub fn read_row(&mut self) -> Result<Option<Row<'a>>, EvaluateError> {
        if self.input.is_empty() {
            return Ok(None);
        }
        match self.decode_row() {
            None => Err(EvaluateError::Malformed { position: self.position }),
            row => Ok(row),
        }
    }

    #[inline(always)]
    fn decode_row(&mut self) -> Option<Row<'a>> {
        let (key, flags) = RowKey::decode(&mut self.input, &mut self.position)?;
        let sites_only_evidence = SitesOnlyEvidence::new(flags > 0, flags == SitesOnlyEvidence::Passing as u8);
        let classes = read_byte_string(&mut self.input)?;
        let sets = if self.detail == Detail::Counts { &[] } else { read_byte_string(&mut self.input)? };
        Some(Row { key, sites_only_evidence, detail: self.detail, classes, sets })
    }
}

/// Who the people of a class are.
#[derive(Clone, Copy)]
pub enum ClassMembers<'a> {
    Known(Members<'a>),
    /// All others of the stratum or the file. Such a class has no carriers, and follows the other classes.
    Remainder,
    Unknown,
}

/// One variant, with the people who are on its lines.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub key: RowKey<'a>,
    pub sites_only_evidence: SitesOnlyEvidence,
    pub(crate) detail: Detail,
    /// In ascending order of stratum.
    pub(crate) classes: &'a [u8],
    /// One for each class that `detail` includes.
    pub(crate) sets: &'a [u8],
}

impl Row<'_> {
    fn describe_malformed(&self) -> EvaluateError {
        EvaluateError::Malformed { position: self.key.span.start }
    }

    /// Visits each class with its number of people.
    #[inline(always)]
    pub fn visit_classes(
        &self,
        mut visit: impl FnMut(CallClass, u32) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        let (mut input, mut stratum) = (self.classes, 0);
        while !input.is_empty() {
            let (class, count) = CallClass::decode(&mut input, stratum).ok_or_else(|| self.describe_malformed())?;
            stratum = class.stratum;
            visit(class, count)?;
        }
        Ok(())
    }

    /// Visits each class with its number of people, and who they are as far as `detail` and the block tell.
    #[inline]
    pub fn visit_members(
        &self,
        detail: Detail,
        number_count: u32,
        decoder: &mut SetDecoder,
        mut visit: impl FnMut(CallClass, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        let mut sets = self.sets;
        self.visit_classes(|class, person_count| {
            let class_detail = if class.call.is_carrier() { Detail::Carriers } else { Detail::Calls };
            let members = if self.detail < class_detail {
                Some(ClassMembers::Unknown)
            } else if detail < class_detail {
                read_byte_string(&mut sets).map(|_| ClassMembers::Unknown)
            } else if class_detail == Detail::Calls && sets.first() == Some(&REMAINDER_MARKER) {
                sets.split_off_first().map(|_| ClassMembers::Remainder)
            } else {
                decoder.decode_set(&mut sets, number_count).map(ClassMembers::Known)
            };
            visit(class, person_count, members.ok_or_else(|| self.describe_malformed())?)
        })
    }

    /// Visits the call and the people of each class of carriers.
    #[inline]
    pub fn visit_carriers(
        &self,
        number_count: u32,
        decoder: &mut SetDecoder,
        mut visit: impl FnMut(Call, Members<'_>),
    ) -> Result<(), EvaluateError> {
        self.visit_members(Detail::Carriers, number_count, decoder, |class, _, members| {
            match members {
                ClassMembers::Known(people) => visit(class.call, people),
                _ if class.call.is_carrier() => return Err(EvaluateError::NeedsDetail(Detail::Carriers)),
                _ => {}
            }
            Ok(())
        })
    }

    /// Visits each class with the number of its people who are in `group`, or of all its people.
    #[inline(always)]
    pub(crate) fn count_classes(
        &self,
        group: Option<&Group>,
        strata: &Strata,
        decoder: &mut SetDecoder,
        mut visit: impl FnMut(CallClass, i32),
    ) -> Result<(), EvaluateError> {
        let Some(group) = group else {
            return self.visit_classes(
                #[inline(always)]
                |class, person_count| {
                    visit(class, person_count as i32);
                    Ok(())
                },
            );
        };
        let (mut stratum, mut listed_count) = (NO_STRATUM, 0u32);
        self.visit_members(Detail::Calls, strata.number_count(), decoder, |class, _, members| {
            if std::mem::replace(&mut stratum, class.stratum) != class.stratum {
                listed_count = 0;
            }
            let person_count = match members {
                ClassMembers::Known(people) if self.detail == Detail::Calls => people.count_in(&group.people),
                ClassMembers::Remainder => (group.person_counts.get(stratum as usize))
                    .and_then(|count| count.checked_sub(listed_count))
                    .ok_or_else(|| self.describe_malformed())?,
                _ => return Err(EvaluateError::NeedsDetail(Detail::Calls)),
            };
            listed_count = listed_count.saturating_add(person_count);
            visit(class, person_count as i32);
            Ok(())
        })
    }

    /// Visits each person who is on a line of the variant, with that person's class.
    #[inline]
    pub fn visit_people(
        &self,
        strata: &Strata,
        decoder: &mut SetDecoder,
        mut visit: impl FnMut(PersonNumber, CallClass),
    ) -> Result<(), EvaluateError> {
        let mut remainders = Vec::new();
        self.visit_members(Detail::Calls, strata.number_count(), decoder, |class, _, members| {
            match members {
                ClassMembers::Known(people) if self.detail == Detail::Calls => {
                    people.for_each(|person| visit(PersonNumber(person), class));
                }
                ClassMembers::Remainder => remainders.push(class),
                _ => return Err(EvaluateError::NeedsDetail(Detail::Calls)),
            }
            Ok(())
        })?;
        if remainders.is_empty() {
            return Ok(());
        }
        let mut visited_people = SampleSet::default();
        self.visit_members(Detail::Calls, strata.number_count(), decoder, |_, _, members| {
            if let ClassMembers::Known(people) = members {
                visited_people.insert_members(people);
            }
            Ok(())
        })?;
        for (person, stratum) in (0..).zip(strata.get_strata_by_person()) {
            if let Ok(index) = remainders.binary_search_by_key(stratum, |class| class.stratum)
                && !visited_people.contains(person)
            {
                visit(PersonNumber(person), remainders[index]);
            }
        }
        Ok(())
    }

    /// Returns whether a line without GT, or an uncalled person, shows the variant.
    pub fn has_uncounted_evidence(&self, pass_only: bool) -> Result<bool, EvaluateError> {
        let mut has_evidence = self.sites_only_evidence.is_visible(pass_only);
        self.visit_classes(|class, _| {
            has_evidence |= class.call.get_genotype(pass_only).is_some_and(|genotype| genotype.is_uncounted_evidence);
            Ok(())
        })?;
        Ok(has_evidence)
    }
}
