//! The rows of one interval, merged across datasets once, so that later queries need no evaluation.
//!
//! A merged block holds counts and no people. It declines each question that counts cannot decide exactly, and the
//! caller then asks an [`crate::Evaluator`].

use std::borrow::Cow;
use std::ops::Range;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::TypeSet;
use fedvar_genome::varint::{read_varint, write_varint};

use crate::answer::{LookupResult, RegionAnswer};
use crate::baseline::{Baseline, BaselineCursor};
use crate::counts::VariantCounts;
use crate::coverage::Coverage;
use crate::key::RowKey;
use crate::row_batch::{decode_counts, encode_counts};
use crate::{EvaluateError, Selection};

/// A row with a longer span is found in a list, and a shorter one by its position.
const MAX_SHORT_LENGTH: u64 = 32;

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
    /// The indexes of the rows that exist in the dataset.
    row_indexes: Vec<u32>,
    /// For each of `row_indexes`, and for their end, the alleles of the earlier ones.
    allele_sums: Vec<u64>,
    uncounted_row_indexes: Vec<u32>,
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
    rows: Vec<MergedRow>,
    /// By row, over all parts.
    totals: Vec<RowTotals>,
    long_row_indexes: Vec<u32>,
    /// For each row and each part that lists it, the part's index and its counts minus its baseline.
    entries: Vec<u8>,
}

/// The rows of a block that a selection has.
pub struct RowSelection {
    /// The ascending indexes of those that start before its interval.
    earlier_indexes: Vec<u32>,
    indexes: Range<u32>,
}

impl RowSelection {
    fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        self.earlier_indexes.iter().copied().chain(self.indexes.clone()).map(|index| index as usize)
    }

    /// Returns the ranges of the sorted `row_indexes` that are selected.
    fn find_ranges(&self, row_indexes: &[u32]) -> impl Iterator<Item = Range<usize>> {
        let count_before = |bound: u32| row_indexes.partition_point(|&index| index < bound);
        let earlier_offsets = self.earlier_indexes.iter().filter_map(|index| row_indexes.binary_search(index).ok());
        let offsets = count_before(self.indexes.start)..count_before(self.indexes.end);
        earlier_offsets.map(|offset| offset..offset + 1).chain([offsets])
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
    /// Somebody is assumed to be reference, or a sites-only file covers the region. It ignores who is called.
    pub has_genotypes: bool,
}

impl MergedBlock {
    /// Fails with [`EvaluateError::MissingBlock`] if a baseline lacks the position of a row.
    pub fn new(interval: Interval, part_rows: Vec<PartRows>) -> Result<Self, EvaluateError> {
        let (mut parts, mut batches) = (Vec::new(), Vec::new());
        for PartRows { site_index, answer: RegionAnswer { rows, baseline, saturated_intervals, .. } } in part_rows {
            let (row_indexes, allele_sums, uncounted_row_indexes) = (Vec::new(), vec![0], Vec::new());
            parts.push(Part {
                site_index,
                baseline,
                saturated_intervals,
                row_indexes,
                allele_sums,
                uncounted_row_indexes,
            });
            batches.push(rows);
        }
        let mut entries = Vec::new();
        for (part_index, batch) in batches.iter().enumerate() {
            entries.extend(batch.iter().map(|(key, counts)| (key, part_index, counts)));
        }
        let mut entries: Vec<_> = entries.iter().collect();
        entries.sort_by_cached_key(|(key, ..)| key.span.start);
        for entries in entries.chunk_by_mut(|left, right| left.0.span.start == right.0.span.start) {
            entries.sort_by_key(|(key, ..)| key.sort_key());
        }
        let (rows, totals, long_row_indexes) = (Vec::new(), Vec::new(), Vec::new());
        let mut block = Self { interval, parts, rows, totals, long_row_indexes, entries: Vec::new() };
        entries.chunk_by(|left, right| left.0.sort_key() == right.0.sort_key()).for_each(|row| block.push_row(row));
        block.totals = block.sum_parts(0..block.rows.len(), &vec![true; block.parts.len()])?;
        Ok(block)
    }

    fn push_row(&mut self, entries: &[&(RowKey<'_>, usize, VariantCounts)]) {
        let (key, row_index, start) = (entries[0].0, self.rows.len() as u32, self.entries.len() as u32);
        let mut attributes = key.attributes;
        for &&(key, part_index, counts) in entries {
            attributes = attributes.merge(key.attributes);
            write_varint(part_index as u64, &mut self.entries);
            encode_counts(counts, &mut self.entries);
            let part = &mut self.parts[part_index];
            if counts.exists() {
                let earlier_sum = part.allele_sums[part.row_indexes.len()];
                part.allele_sums.push(earlier_sum + u64::from(counts.allele_count.cast_unsigned()));
                part.row_indexes.push(row_index);
                part.uncounted_row_indexes.extend(counts.has_uncounted_evidence().then_some(row_index));
            }
        }
        self.long_row_indexes.extend((key.span.base_count() > MAX_SHORT_LENGTH).then_some(row_index));
        self.rows.push(MergedRow { variant: key.to_variant(), attributes, entries: start..self.entries.len() as u32 });
    }

    pub fn memory_size(&self) -> usize {
        let measure_part = |part: &Part| {
            let list_size = 4 * part.row_indexes.capacity() + 8 * part.allele_sums.capacity();
            2 * size_of::<Part>() + list_size + part.baseline.byte_count()
        };
        let rows_size = size_of::<MergedRow>() * self.rows.capacity() + size_of_val(&*self.totals);
        let alleles_size: usize =
            self.rows.iter().map(|row| row.variant.reference.len() + row.variant.alternate.len()).sum();
        rows_size + alleles_size + self.entries.capacity() + self.parts.iter().map(measure_part).sum::<usize>()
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
        row_indexes: impl Iterator<Item = usize>,
        is_counted: &[bool],
    ) -> Result<Vec<RowTotals>, EvaluateError> {
        let counted_parts = self.parts.iter().zip(is_counted).filter(|(_, is_counted)| **is_counted);
        let mut cursors: Vec<_> = counted_parts.map(|(part, _)| BaselineCursor::new(part.baseline.clone())).collect();
        let (mut all_totals, mut uniform_counts) = (Vec::new(), Vec::new());
        let positions = self.rows.first().map_or(self.interval, |row| self.interval.enclose(row.variant.span()));
        cursors.retain(|cursor| !cursor.list_uniform_counts(positions, &mut uniform_counts));
        uniform_counts.dedup_by(|(types, person_count), (kept_types, kept_count)| {
            *kept_count += if types == kept_types { *person_count } else { 0 };
            types == kept_types
        });
        for row_index in row_indexes {
            let (mut totals, mut last_site_index) = (RowTotals::default(), None);
            for (part_index, counts) in self.iter_entries(row_index).filter(|entry| is_counted[entry.0]) {
                let site_index = self.parts[part_index].site_index;
                totals.counts += counts;
                totals.site_count +=
                    u32::from(counts.exists() && last_site_index.replace(site_index) != Some(site_index));
            }
            let key = RowKey::new(&self.rows[row_index].variant, VariantAttributes::default());
            let types = key.classify();
            for (_, person_count) in uniform_counts.iter().filter(|(covered_types, _)| covered_types.overlaps(types)) {
                totals.counts.unlisted_sample_count += person_count.cast_signed();
            }
            for cursor in &mut cursors {
                totals.counts += cursor.count_people(key.span, types)?;
            }
            all_totals.push(totals);
        }
        Ok(all_totals)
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
            earlier_indexes.retain(|&index: &u32| selection.selects(self.rows[index as usize].variant.span()));
        }
        RowSelection { earlier_indexes, indexes }
    }

    /// Counts the selected variants that exist in one part.
    pub fn count_variants(&self, selection: &RowSelection, part_index: usize) -> u64 {
        selection.find_ranges(&self.parts[part_index].row_indexes).map(|offsets| offsets.len() as u64).sum()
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
    /// block, without a related variant, another spelling or uncounted evidence.
    pub fn look_up(
        &self,
        contig: &ContigKey,
        sequence: Option<&dyn ContigSequence>,
        query: &Variant,
    ) -> Option<Vec<LookupResult>> {
        let key = RowKey::new(query, VariantAttributes::default());
        let (matcher, types) = (VariantMatcher::new(contig, query, None, sequence), key.classify());
        let is_small = TypeSet::SMALL.contains(types) && classify_allele(key.alternate) == AlleleKind::Sequence;
        if !is_small || !self.interval.contains(matcher.get_interval()) {
            return None;
        }
        let mut results = Vec::with_capacity(self.parts.len());
        for part in &self.parts {
            results.push(part.baseline.look_up(key.span, types)?);
        }
        let mut overlapping_indexes = Vec::new();
        for row_index in self.select_rows(matcher.get_interval()).iter_indexes() {
            let MergedRow { variant, attributes, .. } = &self.rows[row_index];
            if variant == query {
                for (part_index, counts) in self.iter_entries(row_index) {
                    results[part_index].counts += (!counts.has_uncounted_evidence()).then_some(counts)?;
                    results[part_index].is_listed = true;
                }
            } else if matcher.matches(variant) || matcher.relate(contig, variant, *attributes).is_some() {
                return None;
            } else if variant.span().overlaps(key.span) {
                overlapping_indexes.push(row_index);
            }
        }
        for row_index in overlapping_indexes {
            let hash = RowKey::new(&self.rows[row_index].variant, VariantAttributes::default()).compute_hash();
            for (part_index, counts) in self.iter_entries(row_index) {
                let result = &mut results[part_index];
                result.overlapping_variants.extend((counts.exists() && !result.counts.exists()).then_some(hash));
            }
        }
        Some(results)
    }
}

/// Returns one dataset's answer for the region `interval`, or `None` if it depends on individual people.
///
/// `parts` has each block that the region overlaps, in order, with the dataset's part and the region's rows in it.
pub fn count_region<'a>(
    interval: Interval,
    mut parts: impl Iterator<Item = (&'a MergedBlock, usize, &'a RowSelection)> + Clone,
) -> Option<RegionCounts> {
    let (mut counts, mut is_saturated) = (RegionCounts::default(), false);
    for (block, part_index, selection) in parts.clone() {
        let part = &block.parts[part_index];
        for offsets in selection.find_ranges(&part.row_indexes) {
            counts.variant_count += offsets.len() as u64;
            counts.allele_count += part.allele_sums[offsets.end] - part.allele_sums[offsets.start];
        }
        counts.has_uncounted_evidence |=
            selection.find_ranges(&part.uncounted_row_indexes).any(|rows| !rows.is_empty());
        is_saturated |= part.saturated_intervals.iter().any(|&saturated| interval.contains(saturated));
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
    counts.has_genotypes = coverage.is_covered_by_sites_only_file(interval, TypeSet::ALL);
    for (stratum, &person_count) in (0..).zip(&baseline.person_counts).filter(|(_, count)| **count > 0) {
        match coverage.cover_variant(stratum, interval, TypeSet::ALL).is_covered {
            true => counts.sample_count += person_count,
            false if counts.allele_count > 0 => return None,
            false => {}
        }
        counts.has_genotypes |= coverage.assumes_reference(stratum, interval, TypeSet::ALL);
    }
    counts.carrier_count =
        if is_saturated { Some(counts.sample_count) } else { (counts.allele_count == 0).then_some(0) };
    Some(counts)
}
