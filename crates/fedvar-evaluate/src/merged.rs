//! The rows of one interval, merged across datasets once, so that later queries need no evaluation.
//!
//! A merged block holds counts and no people. It declines each question that counts cannot decide exactly, and the
//! caller then asks an [`crate::Evaluator`].

pub(crate) mod composites;

use std::borrow::Cow;
use std::ops::Range;

use fedvar_genome::ambiguity::compute_affected_bases;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};
use fedvar_genome::possible_interval::PossibleInterval;
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use fedvar_genome::varint::{read_varint, write_varint};

use crate::answer::{LookupResult, RegionAnswer};
use crate::baseline::{Baseline, BaselineCursor, create_unlisted_result};
use crate::baseline_sum::sum_baselines;
use crate::composite_query::CompositeQuery;
use crate::counts::VariantCounts;
use crate::coverage::Coverage;
use crate::key::RowKey;
use crate::row_batch::{RowBatch, decode_counts, encode_counts};
use crate::{EvaluateError, Selection};

/// A row with a longer certain interval is found in a list, and a shorter one by its position.
const MAX_SHORT_LENGTH: u64 = 32;
/// The rows of this many positions are merged at a time, so that they stay in the L2 cache.
const WINDOW_LENGTH: u64 = 1024;
/// A checkpoint follows this many entries for each part, and so adds 2 bytes to an entry.
const CHECKPOINT_PERIOD: usize = 8;

/// One dataset's answer to [`crate::Operation::Rows`] for all variants that overlap the block, without a filter.
pub struct PartRows {
    /// The parts of one site are consecutive.
    pub site_index: u32,
    pub answer: RegionAnswer,
}

struct Part {
    site_index: u32,
    baseline: Baseline,
    saturated_intervals: Vec<Interval>,
    possible_intervals: Vec<(PossibleInterval, u32)>,
}

impl Part {
    fn find_possible_intervals(&self, interval: Interval) -> impl Iterator<Item = &PossibleInterval> {
        self.possible_intervals
            .iter()
            .map(|(possible, _)| possible)
            .filter(move |possible| possible.interval.overlaps(interval))
    }
}

/// The totals of some rows in one part.
#[derive(Clone, Copy, Default)]
pub struct PartSums {
    /// The variants that exist in the part.
    pub variant_count: u32,
    uncounted_row_count: u32,
    allele_count: u64,
    /// Set by [`MergedBlock::sum_rows`].
    needs_calls: bool,
}

impl PartSums {
    #[inline]
    fn add_row(&mut self, counts: &VariantCounts) {
        if counts.exists() {
            self.variant_count += 1;
            self.uncounted_row_count += u32::from(counts.has_uncounted_evidence());
            self.allele_count += u64::from(counts.allele_count.cast_unsigned());
        }
    }
}

struct Checkpoint {
    row_index: u32,
    /// By part, over the rows before `row_index`.
    sums: Vec<PartSums>,
}

/// One part's row, with the part's index.
type Entry<'a> = (RowKey<'a>, usize, VariantCounts);

/// Visits the entries of each variant, in ascending order. They start in the window from `start_position`.
fn group_entries(entries: &[Entry<'_>], start_position: u64, mut visit: impl FnMut(&[&Entry<'_>])) {
    // A code is the offset, the two bases of an SNV or else 0, and the index. Only other variants are compared as text.
    let create_code = |(index, (key, ..)): (u64, &Entry<'_>)| {
        let bases = match (key.reference.as_bytes(), key.alternate.as_bytes()) {
            (&[reference], &[alternate]) if key.span.start == key.span.end => [reference, alternate],
            _ => [0; 2],
        };
        (key.span.start - start_position) << 48 | u64::from(u16::from_be_bytes(bases)) << 32 | index
    };
    let (get_entry, is_snv) = (|code: u64| &entries[code as u32 as usize], |code: u64| (code >> 32) as u16 != 0);
    let (mut codes, mut row_entries) = (Vec::from_iter((0..).zip(entries).map(create_code)), Vec::new());
    codes.sort_unstable();
    for codes in codes.chunk_by_mut(|left, right| left >> 48 == right >> 48) {
        if !is_snv(codes[0]) {
            codes.sort_by_key(|&code| get_entry(code).0.sort_key());
        }
        let is_same_variant = |&left: &u64, &right: &u64| {
            left >> 32 == right >> 32 && (is_snv(left) || get_entry(left).0.sort_key() == get_entry(right).0.sort_key())
        };
        for codes in codes.chunk_by(is_same_variant) {
            row_entries.clear();
            row_entries.extend(codes.iter().map(|&code| get_entry(code)));
            visit(&row_entries);
        }
    }
}

/// The counts of one variant over several datasets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowTotals {
    pub counts: VariantCounts,
    /// The sites where the variant exists.
    pub site_count: u32,
}

struct MergedRow {
    variant: Variant,
    attributes: VariantAttributes,
    /// In [`MergedBlock::entries`].
    entries: Range<u32>,
}

pub struct MergedBlock {
    interval: Interval,
    parts: Vec<Part>,
    /// By part, [`Baseline::count_unlisted_people`], which spares a lookup five cache misses in each baseline.
    unlisted_counts: Vec<Option<u32>>,
    rows: Vec<MergedRow>,
    /// By row, over all parts.
    totals: Vec<RowTotals>,
    long_row_indexes: Vec<u32>,
    /// The structural rows.
    evidence_row_indexes: Vec<u32>,
    /// For each row and each part that lists it, the part's index and its counts minus its baseline.
    entries: Vec<u8>,
    /// The first is at row 0, and the last after all rows.
    checkpoints: Vec<Checkpoint>,
}

/// The rows of a block that a selection has.
pub struct RowSelection {
    /// The ascending indexes of those that start before its interval.
    earlier_indexes: Vec<u32>,
    indexes: Range<u32>,
}

impl RowSelection {
    fn iter_indexes(&self) -> impl Iterator<Item = usize> + Clone {
        self.earlier_indexes.iter().copied().chain(self.indexes.clone()).map(|index| index as usize)
    }
}

/// One dataset's answer for a region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RegionCounts {
    pub coverage: Coverage,
    /// The covered people. They include every carrier.
    pub sample_count: u32,
    /// `None` if it depends on who the carriers are.
    pub carrier_count: Option<u32>,
    pub allele_count: u64,
    pub variant_count: u64,
    pub has_uncounted_evidence: bool,
    /// Some base has a witness. Like `has_missing_base`, it is set only without a hit.
    pub has_genotypes: bool,
    /// See [`RegionAnswer::has_missing_base`].
    pub has_missing_base: bool,
}

impl MergedBlock {
    /// Fails with [`EvaluateError::MissingBlock`] if a baseline lacks the position of a row.
    pub fn new(interval: Interval, part_rows: Vec<PartRows>) -> Result<Self, EvaluateError> {
        let (mut parts, mut batches) = (Vec::new(), Vec::new());
        for PartRows {
            site_index,
            answer: RegionAnswer { rows, baseline, saturated_intervals, possible_intervals, .. },
        } in part_rows
        {
            parts.push(Part { site_index, baseline, saturated_intervals, possible_intervals });
            batches.push(rows);
        }
        let (rows, totals, long_row_indexes, evidence_row_indexes, entries, checkpoints) = Default::default();
        let unlisted_counts = parts.iter().map(|part| part.baseline.count_unlisted_people(interval)).collect();
        let mut block = Self {
            interval,
            parts,
            unlisted_counts,
            rows,
            totals,
            long_row_indexes,
            evidence_row_indexes,
            entries,
            checkpoints,
        };
        block.merge_batches(&batches);
        block.totals = block.sum_parts(0..block.rows.len(), &vec![true; block.parts.len()])?;
        block.rows.shrink_to_fit();
        block.entries.shrink_to_fit();
        Ok(block)
    }

    /// Returns the parts that were merged. A variant has the attributes that all of them give it.
    pub fn split_parts(&self) -> Vec<RegionAnswer> {
        let copy_part = |part: &Part| RegionAnswer {
            baseline: part.baseline.clone(),
            saturated_intervals: part.saturated_intervals.clone(),
            possible_intervals: part.possible_intervals.clone(),
            ..RegionAnswer::default()
        };
        let mut answers = Vec::from_iter(self.parts.iter().map(copy_part));
        for row_index in 0..self.rows.len() {
            let key = self.get_key(row_index);
            self.iter_entries(row_index)
                .for_each(|(part_index, counts)| answers[part_index].rows.push_row(&key, counts));
        }
        answers
    }

    /// Returns the variants that start before the block.
    pub fn list_early_keys(&self) -> impl Iterator<Item = RowKey<'_>> {
        (0..self.rows.len()).map(|index| self.get_key(index)).take_while(|key| key.span.start < self.interval.start)
    }

    fn merge_batches(&mut self, batches: &[RowBatch]) {
        let mut inputs: Vec<_> = batches.iter().map(|batch| batch.iter().peekable()).collect();
        let (mut entries, mut sums, mut entry_count) = (Vec::new(), vec![PartSums::default(); batches.len()], 0);
        self.entries.reserve(batches.iter().map(RowBatch::byte_count).sum());
        self.push_checkpoint(&sums);
        while let Some(start) = inputs.iter_mut().filter_map(|input| Some(input.peek()?.0.span.start)).min() {
            entries.clear();
            for (part_index, input) in inputs.iter_mut().enumerate() {
                while let Some((key, counts)) = input.next_if(|(key, _)| key.span.start < start + WINDOW_LENGTH) {
                    entries.push((key, part_index, counts));
                }
            }
            group_entries(&entries, start, |row_entries| {
                self.push_row(row_entries, &mut sums);
                entry_count += row_entries.len();
                if entry_count >= CHECKPOINT_PERIOD * sums.len() * self.checkpoints.len() {
                    self.push_checkpoint(&sums);
                }
            });
        }
        self.push_checkpoint(&sums);
    }

    fn push_checkpoint(&mut self, sums: &[PartSums]) {
        self.checkpoints.push(Checkpoint { row_index: self.rows.len() as u32, sums: sums.to_vec() });
    }

    fn push_row(&mut self, entries: &[&Entry<'_>], sums: &mut [PartSums]) {
        let (key, row_index, start) = (entries[0].0, self.rows.len() as u32, self.entries.len() as u32);
        let mut attributes = key.attributes;
        for (key, part_index, counts) in entries {
            attributes = attributes.merge(key.attributes);
            write_varint(*part_index as u64, &mut self.entries);
            encode_counts(*counts, &mut self.entries);
            sums[*part_index].add_row(counts);
        }
        self.long_row_indexes.extend((key.get_certain_interval().base_count() > MAX_SHORT_LENGTH).then_some(row_index));
        let is_evidence = TypeSet::STRUCTURAL.contains(key.classify());
        self.evidence_row_indexes.extend(is_evidence.then_some(row_index));
        self.rows.push(MergedRow { variant: key.to_variant(), attributes, entries: start..self.entries.len() as u32 });
    }

    pub fn memory_size(&self) -> usize {
        let measure_part = |part: &Part| {
            2 * size_of::<Part>() + size_of::<PartSums>() * self.checkpoints.len() + part.baseline.byte_count()
        };
        let rows_size = size_of_val(&*self.rows) + size_of_val(&*self.totals);
        let alleles_size: usize =
            self.rows.iter().map(|row| row.variant.reference.len() + row.variant.alternate.len()).sum();
        rows_size + alleles_size + self.entries.len() + self.parts.iter().map(measure_part).sum::<usize>()
    }

    /// Returns the index and the counts, minus its baseline, of each part that lists the row.
    fn iter_entries(&self, row_index: usize) -> impl Iterator<Item = (usize, VariantCounts)> {
        let Range { start, end } = self.rows[row_index].entries;
        let mut input = &self.entries[start as usize..end as usize];
        std::iter::from_fn(move || Some((read_varint(&mut input)? as usize, decode_counts(&mut input)?)))
    }

    /// `row_indexes` ascend, and `is_counted` is by part.
    fn sum_parts(
        &self,
        row_indexes: impl Iterator<Item = usize> + Clone,
        is_counted: &[bool],
    ) -> Result<Vec<RowTotals>, EvaluateError> {
        let counted_parts = self.parts.iter().zip(is_counted).filter(|(_, is_counted)| **is_counted);
        let mut cursors: Vec<_> = counted_parts.map(|(part, _)| BaselineCursor::new(part.baseline.clone())).collect();
        let keys = Vec::from_iter(row_indexes.clone().map(|row_index| self.get_key(row_index)));
        let add_entries = |(row_index, counts)| {
            let (mut totals, mut last_site_index) = (RowTotals { counts, site_count: 0 }, None);
            for (part_index, counts) in self.iter_entries(row_index).filter(|entry| is_counted[entry.0]) {
                let site_index = self.parts[part_index].site_index;
                totals.counts += counts;
                totals.site_count +=
                    u32::from(counts.exists() && last_site_index.replace(site_index) != Some(site_index));
            }
            totals
        };
        Ok(row_indexes.zip(sum_baselines(&keys, &mut cursors)?).map(add_entries).collect())
    }

    /// Returns the rows of the region `interval` that belong to this block, and not to an earlier one that the
    /// region overlaps.
    pub fn select_rows(&self, interval: Interval) -> RowSelection {
        let count_before = |position: u64| self.rows.partition_point(|row| row.variant.position < position) as u32;
        let indexes = count_before(interval.start.max(self.interval.start))..count_before(interval.end + 1);
        let mut earlier_indexes = Vec::new();
        if interval.start >= self.interval.start {
            let first_near_index = count_before(interval.start.saturating_sub(MAX_SHORT_LENGTH));
            earlier_indexes.extend(self.long_row_indexes.iter().take_while(|&&index| index < first_near_index));
            earlier_indexes.extend(first_near_index..indexes.start);
            let selection = Selection::overlapping(interval);
            let is_selected = |row: &MergedRow| selection.selects(row.attributes.extend_span(row.variant.span()));
            earlier_indexes.retain(|&index: &u32| is_selected(&self.rows[index as usize]));
        }
        RowSelection { earlier_indexes, indexes }
    }

    fn add_rows(&self, row_indexes: impl Iterator<Item = u32>, sums: &mut [PartSums]) {
        for row_index in row_indexes {
            self.iter_entries(row_index as usize).for_each(|(part_index, counts)| sums[part_index].add_row(&counts));
        }
    }

    fn sum_rows_before(&self, row_index: u32) -> Vec<PartSums> {
        let checkpoint_count = self.checkpoints.partition_point(|checkpoint| checkpoint.row_index <= row_index);
        let checkpoint = &self.checkpoints[checkpoint_count - 1];
        let mut sums = checkpoint.sums.clone();
        self.add_rows(checkpoint.row_index..row_index, &mut sums);
        sums
    }

    /// Returns, by part, the totals of the selected rows.
    pub fn sum_rows(&self, selection: &RowSelection) -> Vec<PartSums> {
        let Range { start, end } = selection.indexes;
        let mut sums = self.sum_rows_before(end.max(start));
        for (sums, earlier) in sums.iter_mut().zip(self.sum_rows_before(start)) {
            sums.variant_count -= earlier.variant_count;
            sums.uncounted_row_count -= earlier.uncounted_row_count;
            sums.allele_count -= earlier.allele_count;
        }
        self.add_rows(selection.earlier_indexes.iter().copied(), &mut sums);
        let is_selected =
            |index: &&u32| selection.indexes.contains(index) || selection.earlier_indexes.binary_search(index).is_ok();
        for &row_index in self.evidence_row_indexes.iter().filter(is_selected) {
            self.iter_entries(row_index as usize).for_each(|(part_index, _)| sums[part_index].needs_calls = true);
        }
        sums
    }

    /// Visits the selected variants that exist in a part for which `is_counted` is true, with their totals over those.
    #[inline]
    pub fn visit_rows(
        &self,
        selection: &RowSelection,
        is_counted: &[bool],
        mut visit: impl FnMut(&Variant, &RowTotals),
    ) {
        let sum_parts = || self.sum_parts(selection.iter_indexes(), is_counted).expect("`new` has summed every row");
        let partial_totals = is_counted.contains(&false).then(sum_parts);
        for (offset, row_index) in selection.iter_indexes().enumerate() {
            let totals = partial_totals.as_ref().map_or(&self.totals[row_index], |totals| &totals[offset]);
            if totals.site_count > 0 {
                visit(&self.rows[row_index].variant, totals);
            }
        }
    }

    /// Returns each part's result for `query`. Returns `None` unless it is a small, spelled variant inside the
    /// block, without a related variant, another spelling or uncounted evidence, and counts show who has a witness.
    pub fn look_up(
        &self,
        contig: &ContigKey,
        sequence: Option<&dyn ContigSequence>,
        query: &Variant,
        pass_only: bool,
    ) -> Option<Vec<LookupResult>> {
        let key = RowKey::from_query(query, sequence);
        let (matcher, types) = (VariantMatcher::new(contig, query, None, sequence), key.classify());
        let is_small = TypeSet::SMALL.contains(types) && classify_allele(key.alternate) == AlleleKind::Sequence;
        if !is_small || !self.interval.contains(matcher.get_interval().extend_right(1)) {
            return None;
        }
        if CompositeQuery::from_variant(&matcher, sequence)
            .is_some_and(|query| self.may_have_composite(query, |_| true))
        {
            return None;
        }
        let interval = matcher.get_interval();
        let mut possible_intervals = self.parts.iter().flat_map(|part| part.find_possible_intervals(interval));
        if possible_intervals.any(|possible| matcher.relates_possible(possible)) {
            return None;
        }
        let mut results = Vec::with_capacity(self.parts.len());
        let is_snv = types == VariantClass::Snv.into() && self.interval.contains(key.span);
        for (part, unlisted_count) in self.parts.iter().zip(&self.unlisted_counts) {
            results.push(match unlisted_count.filter(|_| is_snv) {
                Some(person_count) => create_unlisted_result(person_count),
                None => part.baseline.look_up(&key, types)?,
            });
        }
        let mut overlapping_indexes = Vec::new();
        for row_index in self.select_rows(matcher.get_interval()).iter_indexes() {
            let MergedRow { variant, attributes, .. } = &self.rows[row_index];
            if variant == query {
                for (part_index, counts) in self.iter_entries(row_index) {
                    // Counts do not show every hit on a line that fails FILTER.
                    if pass_only && !counts.exists() {
                        return None;
                    }
                    results[part_index].counts += (!counts.has_uncounted_evidence()).then_some(counts)?;
                    results[part_index].is_listed = true;
                    results[part_index].has_witness = results[part_index].counts.has_genotypes();
                }
            } else if matcher.matches(variant) || matcher.relate(contig, variant, *attributes).is_some() {
                return None;
            } else if variant.span().overlaps(key.span) {
                overlapping_indexes.push(row_index);
            }
        }
        let (bases, mut deleted_counts) = (compute_affected_bases(query, sequence), vec![0; results.len()]);
        for row_index in overlapping_indexes {
            let other_key = self.get_key(row_index);
            let (hash, is_deletion) = (other_key.compute_hash(), other_key.deletes_bases(bases));
            for (part_index, counts) in self.iter_entries(row_index) {
                let result = &mut results[part_index];
                result.overlapping_variants.extend((counts.exists() && !result.counts.exists()).then_some(hash));
                if is_deletion {
                    deleted_counts[part_index] +=
                        i64::from(counts.homozygous_count) + i64::from(counts.hemizygous_count);
                }
            }
        }
        for ((result, part), deleted_count) in results.iter_mut().zip(&self.parts).zip(deleted_counts) {
            result.has_witness = result.counts.has_genotypes();
            if result.counts.exists() || is_snv && !result.is_listed && deleted_count == 0 {
                continue;
            }
            let missing_count = if result.is_listed { result.counts.missing_sample_count.into() } else { 0 };
            result.has_witness =
                part.baseline.as_view().find_witness(bases, types, deleted_count + missing_count).ok()??;
            // Counts do not tell a complete call on the variant's line from a half call.
            if !result.has_witness && result.is_listed && result.counts.called_sample_count > 0 {
                return None;
            }
        }
        Some(results)
    }
}

/// Returns one dataset's answer for the region `interval`, or `None` if it depends on individual people.
///
/// `parts` has each block that the region overlaps, in order, with the dataset's part and its sums in the region.
pub fn count_region<'a>(
    interval: Interval,
    mut parts: impl Iterator<Item = (&'a MergedBlock, usize, PartSums)> + Clone,
) -> Option<RegionCounts> {
    let (mut counts, mut is_saturated) = (RegionCounts::default(), false);
    for (block, part_index, sums) in parts.clone() {
        let part = &block.parts[part_index];
        counts.variant_count += u64::from(sums.variant_count);
        counts.allele_count += sums.allele_count;
        counts.has_uncounted_evidence |= sums.uncounted_row_count > 0;
        is_saturated |= part.saturated_intervals.iter().any(|&saturated| interval.contains(saturated));
    }
    // Without a hit, the verdict depends on whether anybody has a call on a row of `evidence_row_indexes`.
    if counts.variant_count == 0 && parts.clone().any(|(.., sums)| sums.needs_calls) {
        return None;
    }
    let mut possible_intervals =
        parts.clone().flat_map(|(block, index, _)| block.parts[index].find_possible_intervals(interval));
    if counts.variant_count == 0 && possible_intervals.next().is_some() {
        return None;
    }
    for (block, part_index, _) in parts.clone().take_while(|_| counts.variant_count == 0) {
        let (baseline, bases) = (block.parts[part_index].baseline.as_view(), block.interval.intersect(interval)?);
        _ = baseline
            .scan_region(bases, TypeSet::SMALL, &mut counts.has_genotypes, &mut counts.has_missing_base)
            .ok()?;
    }
    let baseline = parts.next().map(|(block, part_index, _)| &block.parts[part_index].baseline)?;
    let mut coverage = Cow::Borrowed(&baseline.coverage);
    for (block, part_index, _) in parts {
        let next_coverage = &block.parts[part_index].baseline.coverage;
        if !coverage.ends_like(next_coverage) {
            coverage.to_mut().append(next_coverage);
        }
    }
    let has_people = |stratum: usize| baseline.person_counts.get(stratum) > Some(&0);
    counts.coverage = coverage.measure_coverage(interval, TypeSet::ALL, has_people);
    for (stratum, &person_count) in (0..).zip(&baseline.person_counts).filter(|(_, count)| **count > 0) {
        match coverage.cover_variant(stratum, interval, TypeSet::ALL).is_covered {
            true => counts.sample_count += person_count,
            false if counts.allele_count > 0 => return None,
            false => {}
        }
    }
    counts.carrier_count =
        if is_saturated { Some(counts.sample_count) } else { (counts.allele_count == 0).then_some(0) };
    Some(counts)
}
