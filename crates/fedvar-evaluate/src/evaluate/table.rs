//! A fast path for rows without groups: counts are linear in the number of people in each class.

use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::{TypeSet, VariantClass};

use super::{Evaluator, RowCounter};
use crate::SitesOnlyEvidence;
use crate::block::Row;
use crate::call::{CallClass, ClassCode};
use crate::counts::{FIELD_COUNT, VariantCounts};
use crate::coverage::VariantCoverage;

/// The counts of one person, padded to whole vectors. The last element is 1 if the person is on a visible line.
type Factors = [i32; (FIELD_COUNT + 1).next_multiple_of(4)];

/// A class, and an index into [`CallTable::coverages`].
type FactorKey = (ClassCode, u8);

/// Remembers what [`RowCounter`] adds for one person of each class that it has met.
pub(super) struct CallTable<'a> {
    evaluator: &'a Evaluator<'a>,
    /// The distinct coverages so far.
    coverages: Vec<VariantCoverage>,
    /// By stratum, the index into `coverages` for every SNV up to `coverage_end`.
    snv_coverage_indexes: Vec<Option<u8>>,
    coverage_end: u64,
    /// By a hash of the key, an index into `entries` plus 1. Equal hashes take the following slots.
    slots: [u8; 256],
    entries: Vec<(FactorKey, Factors)>,
}

impl<'a> CallTable<'a> {
    /// Returns `None` with groups.
    pub fn new(evaluator: &'a Evaluator<'a>) -> Option<Self> {
        evaluator.groups.is_none().then(|| Self {
            evaluator,
            coverages: Vec::new(),
            snv_coverage_indexes: vec![None; evaluator.strata.person_counts().len()],
            coverage_end: 0,
            slots: [0; _],
            entries: Vec::new(),
        })
    }

    /// Returns the counts and `is_listed` of [`Evaluator::count_row`], or `None` if those depend on more than the
    /// numbers of people. Rows come in ascending order.
    #[inline(always)]
    pub fn count_row(&mut self, row: &Row<'_>) -> Option<(VariantCounts, bool)> {
        let (span, types) = (row.key.get_certain_interval(), row.key.classify());
        if row.sites_only_evidence != SitesOnlyEvidence::None {
            return None;
        }
        if span.start > self.coverage_end {
            self.coverage_end = self.evaluator.coverage.find_next_edge(span.start);
            self.snv_coverage_indexes.fill(None);
        }
        let (mut input, mut sums, mut stratum, mut coverage) = (row.classes, Factors::default(), 0, None);
        while !input.is_empty() {
            let (class_bytes, previous_stratum) = (input, stratum);
            let (code, person_count) = CallClass::decode_code(&mut input, &mut stratum)?;
            let coverage_index = match coverage {
                Some(index) if stratum == previous_stratum => index,
                _ => *coverage.insert(self.find_coverage(stratum, span, types)?),
            };
            let entry_index = match self.find_entry((code, coverage_index)) {
                Ok(index) => index,
                Err(slot) => {
                    let (class, _) = CallClass::decode(&mut { class_bytes }, previous_stratum)?;
                    self.insert_entry(slot, (code, coverage_index), class, (span, types))?
                }
            };
            for (sum, factor) in sums.iter_mut().zip(&self.entries[entry_index].1) {
                *sum = sum.wrapping_add(factor.wrapping_mul(person_count as i32));
            }
        }
        Some((VariantCounts::from_array(*sums.first_chunk()?), *sums.last()? != 0))
    }

    #[inline(always)]
    fn find_coverage(&mut self, stratum: u32, span: Interval, types: TypeSet) -> Option<u8> {
        if types != VariantClass::Snv.into() || span.start != span.end {
            return self.compute_coverage(stratum, span, types);
        }
        self.snv_coverage_indexes.get(stratum as usize)?.or_else(|| {
            self.snv_coverage_indexes[stratum as usize] = self.compute_coverage(stratum, span, types);
            self.snv_coverage_indexes[stratum as usize]
        })
    }

    /// Returns `None` if whether a call is on target depends on the row's other classes.
    #[inline(never)]
    fn compute_coverage(&mut self, stratum: u32, span: Interval, types: TypeSet) -> Option<u8> {
        let coverage = self.evaluator.coverage.cover_variant(stratum, span, types);
        let index = self.coverages.iter().position(|&other| other == coverage).unwrap_or_else(|| {
            self.coverages.push(coverage);
            self.coverages.len() - 1
        });
        index.try_into().ok().filter(|_| coverage.other_type_profiles == 0)
    }

    /// Returns the index into `entries`, or else the free slot for `key`.
    #[inline(always)]
    fn find_entry(&self, key: FactorKey) -> Result<usize, u8> {
        let mut slot = key.0.compute_hash().wrapping_add(key.1.wrapping_mul(67));
        loop {
            match usize::from(self.slots[usize::from(slot)]).checked_sub(1) {
                Some(index) if self.entries[index].0 == key => return Ok(index),
                Some(_) => slot = slot.wrapping_add(1),
                None => return Err(slot),
            }
        }
    }

    /// Returns `None` once half of the slots are used.
    #[cold]
    fn insert_entry(
        &mut self,
        slot: u8,
        key: FactorKey,
        class: CallClass,
        (span, types): (Interval, TypeSet),
    ) -> Option<usize> {
        if self.entries.len() == self.slots.len() / 2 {
            return None;
        }
        let (mut counter, mut factors) = (RowCounter::new(self.evaluator, span, types), Factors::default());
        counter.add_class(class, 1);
        factors[..FIELD_COUNT].copy_from_slice(&counter.counts.to_array());
        factors[factors.len() - 1] = counter.is_listed.into();
        self.entries.push((key, factors));
        self.slots[usize::from(slot)] = self.entries.len() as u8;
        Some(self.entries.len() - 1)
    }
}
