//! A fast path for the rows of everybody or of one group: counts are linear in the number of people in each class.

use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::{TypeSet, VariantClass};

use super::{Evaluator, RowCounter};
use crate::SitesOnlyEvidence;
use crate::block::{Block, Detail, REMAINDER_MARKER, Row};
use crate::call::{Call, CallClass, ClassCode};
use crate::callability::Callability;
use crate::counts::VariantCounts;
use crate::coverage::VariantCoverage;
use crate::row_counts::CountLanes;
use crate::sample_set::SetDecoder;
use crate::strata::Group;

/// A class, and an index into [`CallTable::coverages`].
type FactorKey = (ClassCode, u8);

/// What one person of a class adds to a row.
struct Factors {
    key: FactorKey,
    /// `counts`, if they `are_packed`.
    lanes: CountLanes,
    are_packed: bool,
    /// The person is on a line that the query sees.
    is_listed: bool,
    counts: VariantCounts,
}

/// Remembers what [`RowCounter`] adds for one person of each class that it has met.
pub(crate) struct CallTable<'a> {
    evaluator: &'a Evaluator<'a>,
    group: Option<&'a Group>,
    decoder: SetDecoder,
    /// The distinct coverages so far.
    coverages: Vec<VariantCoverage>,
    /// By stratum, the index into `coverages` for every SNV up to `coverage_end`.
    snv_coverage_indexes: Vec<Option<u8>>,
    /// The same for other types, each with its stratum.
    other_coverage_indexes: Vec<((u32, TypeSet), u8)>,
    coverage_end: u64,
    /// By a hash of the key, an index into `entries` plus 1. Equal hashes take the following slots.
    slots: [u8; 256],
    entries: Vec<Factors>,
    /// By an index into `coverages` and a callability, the counts of one person who is on no line.
    baseline_factors: Vec<((u8, Callability), VariantCounts)>,
}

impl<'a> CallTable<'a> {
    /// Returns `None` with several groups, or with one whose people `blocks` do not show.
    pub fn new(evaluator: &'a Evaluator<'a>, blocks: &[Block]) -> Option<Self> {
        let group = evaluator.find_only_group().filter(|_| blocks.iter().all(|block| block.detail == Detail::Calls));
        (evaluator.groups.is_none() || group.is_some()).then(|| Self {
            evaluator,
            group,
            decoder: SetDecoder::default(),
            coverages: Vec::new(),
            snv_coverage_indexes: vec![None; evaluator.strata.person_counts().len()],
            other_coverage_indexes: Vec::new(),
            coverage_end: 0,
            slots: [0; _],
            entries: Vec::with_capacity(16),
            baseline_factors: Vec::new(),
        })
    }

    /// Returns the counts and `is_listed` of [`Evaluator::count_row`], or `None` if those depend on more than the
    /// numbers of people.
    #[inline]
    pub fn count_row(&mut self, row: &Row<'_>) -> Option<(VariantCounts, bool)> {
        if row.sites_only_evidence != SitesOnlyEvidence::None {
            return None;
        }
        let (mut counts, mut is_listed) = (VariantCounts::default(), false);
        self.visit_factors(
            (row.classes, row.sets),
            row.key.get_certain_interval(),
            row.key.classify(),
            |factors, person_count| {
                counts.add_multiple(&factors.counts, person_count as i32);
                is_listed |= factors.is_listed && person_count > 0;
            },
        )?;
        Some((counts, is_listed))
    }

    /// Returns the baseline of a variant with the certain interval `span`. `people` has the stratum, the callability and
    /// the number of people of each track. Variants and rows come in ascending order.
    #[inline]
    pub fn count_baseline(
        &mut self,
        people: &[(u32, Callability, i32)],
        span: Interval,
        types: TypeSet,
    ) -> Option<VariantCounts> {
        if span.start > self.coverage_end {
            self.start_coverage_run(span.start);
        }
        let mut counts = VariantCounts::default();
        for (stratum, &person_count) in (0..).zip(self.evaluator.strata.person_counts()) {
            let (coverage_index, mut remaining_count) =
                (self.find_coverage(stratum, span, types)?, person_count as i32);
            for &(_, callability, person_count) in people.iter().filter(|entry| entry.0 == stratum && entry.2 != 0) {
                counts.add_multiple(self.find_baseline_factors((coverage_index, callability)), person_count);
                remaining_count = remaining_count.wrapping_sub(person_count);
            }
            counts.add_multiple(self.find_baseline_factors((coverage_index, Callability::NONE)), remaining_count);
        }
        Some(counts)
    }

    #[inline(always)]
    fn find_baseline_factors(&mut self, key: (u8, Callability)) -> &VariantCounts {
        let index = self.baseline_factors.iter().position(|entry| entry.0 == key);
        let index = index.unwrap_or_else(|| self.insert_baseline_factors(key));
        &self.baseline_factors[index].1
    }

    #[cold]
    fn insert_baseline_factors(&mut self, key: (u8, Callability)) -> usize {
        let mut counts = VariantCounts::default();
        counts.add_people(1, (&Call::default(), key.1), self.coverages[usize::from(key.0)], false);
        self.baseline_factors.push((key, counts));
        self.baseline_factors.len() - 1
    }

    /// Returns whether the counts of a row depend on its sets.
    pub fn has_group(&self) -> bool {
        self.group.is_some()
    }

    /// Returns the counts of [`Evaluator::count_row`] for a row without a line that lacks GT, if it is listed and they
    /// are packed.
    #[inline(always)]
    pub fn pack_classes(
        &mut self,
        classes_and_sets: (&[u8], &[u8]),
        span: Interval,
        types: TypeSet,
    ) -> Option<CountLanes> {
        let (mut sum, mut is_listed, mut are_packed) = (CountLanes::default(), false, true);
        self.visit_factors(
            classes_and_sets,
            span,
            types,
            #[inline(always)]
            |factors, person_count| {
                sum.add_multiple(factors.lanes, person_count as i32);
                are_packed &= factors.are_packed;
                is_listed |= factors.is_listed & (person_count > 0);
            },
        )?;
        (is_listed && are_packed).then_some(sum)
    }

    /// Visits the factors and the number of people in the group of each of the encoded `classes`. Rows come in ascending
    /// order.
    #[inline(always)]
    fn visit_factors(
        &mut self,
        (mut classes, mut sets): (&[u8], &[u8]),
        span: Interval,
        types: TypeSet,
        mut visit: impl FnMut(&Factors, u32),
    ) -> Option<()> {
        if span.start > self.coverage_end {
            self.start_coverage_run(span.start);
        }
        let (mut stratum, mut coverage, mut listed_count) = (0, None, 0u32);
        while !classes.is_empty() {
            let (class_bytes, previous_stratum) = (classes, stratum);
            let (code, mut person_count) = CallClass::decode_code(&mut classes, &mut stratum)?;
            if let Some(group) = self.group {
                listed_count = if stratum == previous_stratum { listed_count } else { 0 };
                person_count = match sets.strip_prefix(&[REMAINDER_MARKER]) {
                    Some(later_sets) => {
                        sets = later_sets;
                        group.person_counts.get(stratum as usize)?.checked_sub(listed_count)?
                    }
                    None => {
                        self.decoder.count_set_in(&mut sets, self.evaluator.strata.number_count(), &group.people)?
                    }
                };
                listed_count = listed_count.saturating_add(person_count);
                if person_count == 0 {
                    continue;
                }
            }
            let coverage_index = match coverage {
                Some((known_stratum, index)) if stratum == known_stratum => index,
                _ => coverage.insert((stratum, self.find_coverage(stratum, span, types)?)).1,
            };
            let entry_index = match self.find_entry((code, coverage_index)) {
                Ok(index) => index,
                Err(slot) => {
                    self.insert_entry(slot, (code, coverage_index), (class_bytes, previous_stratum), (span, types))?
                }
            };
            visit(&self.entries[entry_index], person_count);
        }
        Some(())
    }

    #[cold]
    fn start_coverage_run(&mut self, position: u64) {
        self.coverage_end = self.evaluator.coverage.find_next_edge(position);
        self.snv_coverage_indexes.fill(None);
        self.other_coverage_indexes.clear();
    }

    #[inline(always)]
    fn find_coverage(&mut self, stratum: u32, span: Interval, types: TypeSet) -> Option<u8> {
        let is_snv = types == VariantClass::Snv.into() && span.start == span.end;
        let index = self.snv_coverage_indexes.get(stratum as usize).copied().flatten();
        index.filter(|_| is_snv).or_else(|| self.compute_coverage(stratum, span, types))
    }

    /// Returns `None` if whether a call is on target depends on the row's other classes.
    #[inline(never)]
    fn compute_coverage(&mut self, stratum: u32, span: Interval, types: TypeSet) -> Option<u8> {
        /// A dataset with many strata would search longer than it computes.
        const MAX_OTHER_INDEX_COUNT: usize = 16;
        let is_in_run = span.end <= self.coverage_end;
        let mut known_indexes = self.other_coverage_indexes.iter().filter(|_| is_in_run);
        if let Some(&(_, index)) = known_indexes.find(|(key, _)| *key == (stratum, types)) {
            return Some(index);
        }
        let coverage = self.evaluator.coverage.cover_variant(stratum, span, types);
        let index = self.coverages.iter().position(|&other| other == coverage).unwrap_or_else(|| {
            self.coverages.push(coverage);
            self.coverages.len() - 1
        });
        let index = u8::try_from(index).ok().filter(|_| coverage.other_type_profiles == 0)?;
        if is_in_run && types == VariantClass::Snv.into() {
            *self.snv_coverage_indexes.get_mut(stratum as usize)? = Some(index);
        } else if is_in_run && self.other_coverage_indexes.len() < MAX_OTHER_INDEX_COUNT {
            self.other_coverage_indexes.push(((stratum, types), index));
        }
        Some(index)
    }

    /// Returns the index into `entries`, or else the free slot for `key`.
    #[inline(always)]
    fn find_entry(&self, key: FactorKey) -> Result<usize, u8> {
        let mut slot = key.0.compute_hash().wrapping_add(key.1.wrapping_mul(67));
        loop {
            match usize::from(self.slots[usize::from(slot)]).checked_sub(1) {
                Some(index) if self.entries[index].key == key => return Ok(index),
                Some(_) => slot = slot.wrapping_add(1),
                None => return Err(slot),
            }
        }
    }

    /// Returns `None` once half of the slots are used.
    #[cold]
    #[inline(never)]
    fn insert_entry(
        &mut self,
        slot: u8,
        key: FactorKey,
        (mut class_bytes, previous_stratum): (&[u8], u32),
        (span, types): (Interval, TypeSet),
    ) -> Option<usize> {
        if self.entries.len() == self.slots.len() / 2 {
            return None;
        }
        let mut counter = RowCounter::new(self.evaluator, span, types);
        counter.add_class(CallClass::decode(&mut class_bytes, previous_stratum)?.0, 1);
        let RowCounter { counts, is_listed, .. } = counter;
        let (lanes, are_packed) = CountLanes::pack(&counts).map_or_else(Default::default, |lanes| (lanes, true));
        self.entries.push(Factors { key, lanes, are_packed, is_listed, counts });
        self.slots[usize::from(slot)] = self.entries.len() as u8;
        Some(self.entries.len() - 1)
    }
}
