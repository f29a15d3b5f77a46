//! A line of a file with several samples, as sets of its columns.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::EvaluateError;
use crate::block::{ClassMembers, Detail};
use crate::call::{Call, SitesOnlyEvidence};
use crate::key::RowKey;
use crate::line_facts::compute_hash;
use crate::sample_set::{PersonNumber, SampleSet};
use crate::strata::{FileProfile, Strata};

/// Above this, intersecting each set with each stratum is slower than handling each person.
const MAX_STRATUM_COUNT: usize = 16;

/// Maps a file's sample columns to the dataset's person numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SampleNumbering {
    Consecutive { first_number: u32 },
    Explicit(Vec<u32>),
}

impl SampleNumbering {
    #[inline]
    pub fn get_person(&self, column: u32) -> PersonNumber {
        PersonNumber(match self {
            Self::Consecutive { first_number } => first_number + column,
            Self::Explicit(numbers) => numbers[column as usize],
        })
    }
}

/// The columns of a file whose people are in one stratum.
#[derive(Debug)]
pub(super) struct StratumColumns {
    pub stratum: u32,
    pub profile_index: usize,
    pub columns: SampleSet,
    pub column_count: u32,
}

/// How the columns of a file belong to the people and the strata of one contig. Files with the same samples
/// and profile can share one.
#[derive(Debug)]
pub struct FileColumns {
    pub numbering: SampleNumbering,
    pub column_count: u32,
    pub profile: FileProfile,
    /// `None` if the file's calls must be handled person by person.
    pub(super) strata: Option<Vec<StratumColumns>>,
    /// Contains the number of each of its people.
    pub(super) numbers: std::ops::Range<u32>,
    pub(super) has_repeated_person: bool,
    has_excluded_people: bool,
    people_hash: OnceLock<u64>,
}

impl FileColumns {
    /// `strata` were built with this file. A file without people has a `column_count` of 0.
    pub fn new(numbering: SampleNumbering, column_count: u32, profile: FileProfile, strata: &Strata) -> Self {
        let mut people: Vec<u32> = (0..column_count).map(|column| numbering.get_person(column).0).collect();
        let (mut parts, mut has_excluded_people) = (Vec::<StratumColumns>::new(), false);
        for (column, &person) in (0..).zip(&people) {
            let stratum = strata.find_stratum(PersonNumber(person));
            has_excluded_people |= stratum.is_none();
            let Some(stratum) = stratum.filter(|_| parts.len() <= MAX_STRATUM_COUNT) else { continue };
            let index = parts.iter().position(|part| part.stratum == stratum).unwrap_or_else(|| {
                let profile_index = strata.find_profile_index(stratum, &profile);
                parts.push(StratumColumns { stratum, profile_index, columns: SampleSet::default(), column_count: 0 });
                parts.len() - 1
            });
            parts[index].columns.insert(column);
            parts[index].column_count += 1;
        }
        people.sort_unstable();
        let has_repeated_person = !people.is_sorted_by(|left, right| left < right);
        let has_blocks = parts.iter().flat_map(|part| strata.get_profiles(part.stratum)).any(FileProfile::has_blocks);
        let needs_people = has_repeated_person || has_blocks || parts.len() > MAX_STRATUM_COUNT;
        let numbers = people.first().copied().unwrap_or(0)..people.last().map_or(0, |person| person + 1);
        Self {
            numbering,
            column_count,
            profile,
            strata: (!needs_people).then_some(parts),
            numbers,
            has_repeated_person,
            has_excluded_people,
            people_hash: OnceLock::new(),
        }
    }

    /// Returns whether one of the file's people is in no stratum.
    pub fn has_excluded_people(&self) -> bool {
        self.has_excluded_people
    }

    /// Attributes `call` to this file, whose profile has `profile_index` in the person's stratum.
    #[inline(always)]
    pub(super) fn attribute_call(&self, mut call: Call, profile_index: usize) -> Call {
        let hash_people =
            || compute_hash((0..self.column_count).map(|column| self.numbering.get_person(column).0.to_le_bytes()));
        call.replace_shared_evidence(|_| {
            (!self.has_excluded_people).then(|| *self.people_hash.get_or_init(hash_people))
        });
        call.set_profile(profile_index);
        call
    }

    /// Returns whether even counts need the call and the callability of each column.
    pub fn needs_calls(&self) -> bool {
        self.profile.has_blocks() || (self.column_count > 1 && self.find_only_stratum().is_none())
    }

    /// Returns the stratum that has all of its people, unless they must be handled person by person.
    pub fn find_only_stratum(&self) -> Option<u32> {
        let [part] = self.strata.as_deref()? else { return None };
        (!self.has_excluded_people).then_some(part.stratum)
    }

    /// In such a file, a missing GT can mean that the sample's block from an earlier record continues (VCF 4.5).
    pub(super) fn has_shared_blocks(&self) -> bool {
        self.profile.content.has_reference_blocks && self.column_count > 1
    }

    /// Returns the person of `column`, unless that person is excluded from `strata`.
    pub fn find_person(&self, column: u32, strata: &Strata) -> Option<PersonNumber> {
        let person = (column < self.column_count).then(|| self.numbering.get_person(column))?;
        strata.find_stratum(person).map(|_| person)
    }

    /// Returns the people of `columns`.
    pub fn map_columns(&self, columns: &SampleSet) -> SampleSet {
        let mut people = SampleSet::default();
        match &self.numbering {
            SampleNumbering::Consecutive { first_number } => people.insert_bitmap(columns.as_words(), *first_number),
            SampleNumbering::Explicit(numbers) => {
                let selected = (0..).zip(numbers).filter(|&(column, _)| columns.contains(column));
                selected.for_each(|(_, &person)| people.insert(person));
            }
        }
        people
    }

    /// Returns false if two columns of `files` can be the same person.
    pub fn are_disjoint<'a>(files: impl Iterator<Item = &'a Self> + Clone) -> bool {
        if files.clone().any(|file| file.has_repeated_person) {
            return false;
        }
        let ranges = files.filter(|file| file.column_count > 0).map(|file| &file.numbers);
        if ranges.clone().is_sorted_by(|left, right| left.end <= right.start) {
            return true;
        }
        let mut ranges: Vec<_> = ranges.collect();
        ranges.sort_unstable_by_key(|numbers| numbers.start);
        ranges.is_sorted_by(|left, right| left.end <= right.start)
    }
}

/// What one file states about one variant: one ALT of a record, or a row of the file's summary.
pub trait Line {
    fn key(&self) -> RowKey<'_>;

    fn file(&self) -> &FileColumns;

    fn sites_only_evidence(&self) -> SitesOnlyEvidence;

    /// Returns false if it is known to add nothing to [`super::CallSpans`].
    fn may_have_spans(&self) -> bool {
        true
    }

    /// Visits disjoint sets of columns, each with its call and its size. Their members are needed up to `detail`.
    fn visit_calls(
        &self,
        detail: Detail,
        visit: impl FnMut(Call, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError>;

    /// Visits each column that the line lists, with its call.
    fn visit_columns(&self, mut visit: impl FnMut(u32, Call)) -> Result<(), EvaluateError> {
        let (column_count, mut visited_columns) = (self.file().column_count, SampleSet::default());
        if column_count == 1 {
            return self.visit_calls(Detail::Counts, |call, count, _| {
                (0..count.min(1)).for_each(|column| visit(column, call.clone()));
                Ok(())
            });
        }
        self.visit_calls(Detail::Calls, |call, _, members| {
            match members {
                ClassMembers::Known(columns) => {
                    columns.for_each(|column| visit(column, call.clone()));
                    visited_columns.insert_members(columns);
                }
                ClassMembers::Remainder => {
                    let columns = (0..column_count).filter(|&column| !visited_columns.contains(column));
                    columns.for_each(|column| visit(column, call.clone()));
                }
                ClassMembers::Unknown(_) => return Err(EvaluateError::NeedsDetail(Detail::Calls)),
            }
            Ok(())
        })
    }
}
