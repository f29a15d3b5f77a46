//! Reads the rows of a block.

use fedvar_genome::varint::{read_byte_string, read_varint, write_byte_string};

use super::{Detail, Totals};
use crate::EvaluateError;
use crate::call::{Call, CallClass, SitesOnlyEvidence};
use crate::callability::Callability;
use crate::key::{Bases, RowKey};
use crate::line_facts::LineFact;
use crate::sample_set::{Members, PersonNumber, SampleSet, SetDecoder};
use crate::strata::{Group, NO_STRATUM, Strata};

/// In place of a set, the people of the class's stratum who are in no earlier class.
pub(crate) const REMAINDER_MARKER: u8 = 0;

#[derive(Clone, Copy)]
pub struct RowReader<'a> {
    pub(super) input: &'a [u8],
    pub(super) position: u64,
    pub(super) detail: Detail,
}

/// The row of an SNV that has no attributes, and no line without GT.
pub(crate) struct SnvRow<'a> {
    pub position: u64,
    pub bases: Bases,
    pub classes: &'a [u8],
    /// The block's rows from the first byte of `classes` on.
    pub classes_onward: &'a [u8],
    pub sets: &'a [u8],
}

impl<'a> RowReader<'a> {
    /// Returns the next row and a reader of the later ones, or `None` unless it is a valid [`SnvRow`].
    #[inline(always)]
    pub(crate) fn split_snv(mut self) -> Option<(SnvRow<'a>, Self)> {
        let bases = Bases::decode_plain_key(&mut self.input, &mut self.position)?;
        let (size, classes_onward) = (read_varint(&mut self.input)?, self.input);
        let classes = self.input.split_off(..usize::try_from(size).ok()?)?;
        let sets = if self.detail == Detail::Counts { &[] } else { read_byte_string(&mut self.input)? };
        Some((SnvRow { position: self.position, bases, classes, classes_onward, sets }, self))
    }

    /// Skips the next rows, as long as they are [`SnvRow`]s before `position`.
    #[inline(always)]
    pub(crate) fn skip_snvs_before(&mut self, position: u64) {
        while self.position < position
            && let Some((_, later_rows)) = self.split_snv().filter(|(row, _)| row.position < position)
        {
            *self = later_rows;
        }
    }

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
        let sites_only_evidence = SitesOnlyEvidence::from_code(flags);
        let classes = read_byte_string(&mut self.input)?;
        let sets = if self.detail == Detail::Counts { &[] } else { read_byte_string(&mut self.input)? };
        Some(Row { key, sites_only_evidence, detail: self.detail, classes, sets })
    }
}

/// Who the people of a class are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClassMembers<'a> {
    Known(Members<'a>),
    /// All others of the stratum or the file. Such a class has no carriers, and follows the other classes.
    Remainder,
    /// Only the callability that they share is known.
    Unknown(Callability),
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

    /// Appends the row, and sets `position`, the previous row's, to its own.
    #[inline]
    pub(crate) fn encode(&self, position: &mut u64, output: &mut Vec<u8>) {
        self.key.encode(self.sites_only_evidence.to_code(), position, output);
        write_byte_string(self.classes, output);
        if self.detail > Detail::Counts {
            write_byte_string(self.sets, output);
        }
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
                Some(ClassMembers::Unknown(class.callability))
            } else if detail < class_detail {
                read_byte_string(&mut sets).map(|_| ClassMembers::Unknown(class.callability))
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

    /// Adds the row to the `totals` of everybody. Its carriers are added only with the dataset's `number_count`.
    #[inline(always)]
    pub(crate) fn add_to_totals(
        &self,
        pass_only: bool,
        number_count: Option<u32>,
        totals: &mut Totals,
    ) -> Result<(), EvaluateError> {
        let (mut sets, mut has_evidence) = (self.sets, self.sites_only_evidence.is_visible(pass_only));
        self.visit_classes(
            #[inline(always)]
            |CallClass { call, .. }, person_count| {
                let genotype = call.get_genotype(pass_only).unwrap_or_default();
                let allele_count = u64::from(genotype.copy_count) * u64::from(person_count);
                totals.allele_count = totals.allele_count.saturating_add(allele_count);
                has_evidence |= genotype.is_uncounted_evidence && person_count > 0;
                let Some(number_count) = number_count else { return Ok(()) };
                let outcome = match (self.detail, call.is_carrier()) {
                    (Detail::Counts, true) => return Err(EvaluateError::NeedsDetail(Detail::Carriers)),
                    (Detail::Counts | Detail::Carriers, false) => Some(()),
                    (_, true) if genotype.copy_count > 0 => totals.carriers.insert_encoded(&mut sets, number_count),
                    // The remainder's marker is an empty string.
                    _ => read_byte_string(&mut sets).map(drop),
                };
                outcome.ok_or_else(|| self.describe_malformed())
            },
        )?;
        totals.uncounted_row_count += u64::from(has_evidence);
        Ok(())
    }

    /// Inserts all carriers of the row into `carriers`, and returns the alleles of those in `group`. Returns `None`,
    /// possibly after some insertions, if the row has uncounted evidence, lacks sets or is malformed.
    #[inline(always)]
    pub(crate) fn sum_group_alleles(
        &self,
        pass_only: bool,
        (group, number_count): (&Group, u32),
        decoder: &mut SetDecoder,
        carriers: &mut SampleSet,
    ) -> Option<u64> {
        if self.detail != Detail::Calls || self.sites_only_evidence.is_visible(pass_only) {
            return None;
        }
        let (mut classes, mut sets, mut allele_count) = (self.classes, self.sets, 0u64);
        while !classes.is_empty() {
            let genotype = CallClass::decode(&mut classes, 0)?.0.call.get_genotype(pass_only).unwrap_or_default();
            if genotype.is_uncounted_evidence {
                return None;
            } else if genotype.copy_count == 0 {
                read_byte_string(&mut sets)?;
            } else {
                let people = decoder.decode_set(&mut sets, number_count)?;
                allele_count += u64::from(genotype.copy_count) * u64::from(people.count_in(&group.people));
                carriers.insert_members(people);
            }
        }
        Some(allele_count)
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
        let withdrawn_files = self.list_withdrawn_files(group.withdrawn.as_deref(), strata, decoder)?;
        self.visit_members(Detail::Calls, strata.number_count(), decoder, |mut class, _, members| {
            class.call.withdraw_evidence(&withdrawn_files);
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

    /// Returns the sorted `people_hash` of each [`LineFact::SharedEvidence`] that one of the `withdrawn` people has.
    pub fn list_withdrawn_files(
        &self,
        withdrawn: Option<&Group>,
        strata: &Strata,
        decoder: &mut SetDecoder,
    ) -> Result<Vec<u64>, EvaluateError> {
        let mut people_hashes = Vec::new();
        if withdrawn.is_none() || !self.has_facts()? {
            return Ok(people_hashes);
        }
        self.count_classes(withdrawn, strata, decoder, |class, person_count| {
            for fact in class.call.iter_facts(false).filter(|_| person_count > 0) {
                if let LineFact::SharedEvidence { people_hash } = fact {
                    people_hashes.push(people_hash);
                }
            }
        })?;
        people_hashes.sort_unstable();
        Ok(people_hashes)
    }

    /// Returns whether the call of some class has a [`LineFact`].
    pub(crate) fn has_facts(&self) -> Result<bool, EvaluateError> {
        let mut has_facts = false;
        self.visit_classes(|class, _| {
            has_facts |= class.call.iter_facts(false).next().is_some();
            Ok(())
        })?;
        Ok(has_facts)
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
                    people.for_each(|person| visit(PersonNumber(person), class.clone()));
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
                visit(PersonNumber(person), remainders[index].clone());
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
