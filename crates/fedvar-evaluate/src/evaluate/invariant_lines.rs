//! Finds what the lines without an ALT add to the rows of a region, so that these have the counts of lookups.

use std::ops::ControlFlow;

use fedvar_genome::coverage::MIN_STRUCTURAL_CALLER_LENGTH;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::variant_type::TypeSet;

use super::{Evaluator, visit_rows};
use crate::EvaluateError;
use crate::answer::LookupResult;
use crate::baseline::InvariantChange;
use crate::block::{Block, Row};
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::operation::Selection;
use crate::sample_set::SetDecoder;

/// A REF and an ALT of each small class.
pub(super) const SMALL_ALLELES: [(&str, &str); 5] = [("A", "C"), ("AA", "CC"), ("A", "AC"), ("AC", "A"), ("AC", "G")];

impl Evaluator<'_> {
    /// Returns whether the lines without an ALT at the first base of `key` count as its lines: it is small, and
    /// somebody is covered.
    pub(super) fn uses_invariant_lines(&self, key: &RowKey<'_>) -> bool {
        let mut result = LookupResult::default();
        self.add_variant_coverage(key, &mut result);
        result.covered_sample_count > 0 && TypeSet::SMALL.contains(key.classify())
    }

    /// Returns the changes at the positions of `interval`, which `invariant_rows` overlap. Equal neighbors are joined.
    pub(super) fn list_invariant_changes<'a>(
        &self,
        interval: Interval,
        blocks: &'a [Block],
        invariant_rows: &[Row<'a>],
    ) -> Result<Vec<InvariantChange>, EvaluateError> {
        if invariant_rows.is_empty() || !self.options.get_types().overlaps(TypeSet::SMALL) {
            return Ok(Vec::new());
        }
        // Each position with the index of a row that overlaps it.
        let mut bases = Vec::with_capacity(invariant_rows.len());
        for (index, row) in invariant_rows.iter().enumerate() {
            let positions = row.key.span.start.max(interval.start)..=row.key.span.end.min(interval.end);
            bases.extend(positions.map(|position| (position, index)));
        }
        bases.sort_unstable();
        let (decoder, mut variant_changes) = (&mut SetDecoder::default(), Vec::new());
        visit_rows(blocks, Selection::starting_in(interval), |row| {
            if row.key.is_invariant() || !TypeSet::SMALL.contains(row.key.classify()) {
                return Ok(ControlFlow::Continue(()));
            }
            let (position, mut rows) = (row.key.span.start, vec![row]);
            let later_bases = bases[bases.partition_point(|base| base.0 < position)..].iter();
            rows.extend(later_bases.take_while(|base| base.0 == position).map(|base| invariant_rows[base.1]));
            if rows.len() > 1 {
                let mut counts = VariantCounts::default();
                if self.uses_invariant_lines(&row.key) {
                    counts = self.sum_lines(&row.key, &rows, decoder)?;
                    counts -= self.count_row(&row, decoder)?.counts;
                }
                let (positions, variant_hash) = (Interval::new(position, position), Some(row.key.compute_hash()));
                variant_changes.push(InvariantChange {
                    positions,
                    types: row.key.classify(),
                    variant_hash,
                    min_end: 0,
                    counts,
                });
            }
            Ok(ControlFlow::Continue(()))
        })?;
        variant_changes.sort_by_key(|change| change.positions.start);
        let mut variant_changes = variant_changes.into_iter().peekable();
        let has_uniform_types = self.coverage.has_uniform_small_types();
        // The changes from `run_index` on are those of the previous position.
        let (mut changes, mut run_index, mut rows) = (Vec::<InvariantChange>::new(), 0, Vec::new());
        for bases in bases.chunk_by(|left, right| left.0 == right.0) {
            let (positions, first_index) = (Interval::new(bases[0].0, bases[0].0), changes.len());
            changes.extend(std::iter::from_fn(|| variant_changes.next_if(|change| change.positions == positions)));
            let first_class_index = changes.len();
            rows.clear();
            rows.extend(bases.iter().map(|base| invariant_rows[base.1]));
            // The result of `merge_people` depends on the variant's class.
            let is_uniform = has_uniform_types && rows.len() == 1;
            let alleles = if is_uniform { &SMALL_ALLELES[..1] } else { &SMALL_ALLELES };
            for &(reference, alternate) in alleles {
                let mut shorter_counts = VariantCounts::default();
                for span in self.iter_coverage_spans(positions.start) {
                    let key = RowKey { span, reference, alternate, ..rows[0].key };
                    let counts = self.sum_lines(&key, &rows, decoder)?;
                    if counts == std::mem::replace(&mut shorter_counts, counts) {
                        continue;
                    }
                    let types = if is_uniform { TypeSet::SMALL } else { key.classify() };
                    let min_end = if span == positions { 0 } else { span.end };
                    let mut class_changes = changes[first_class_index..].iter_mut();
                    match class_changes.find(|change| change.min_end == min_end && change.counts == counts) {
                        Some(change) => change.types = change.types.union(types),
                        None => changes.push(InvariantChange { positions, types, variant_hash: None, min_end, counts }),
                    }
                }
            }
            changes[first_class_index..].sort_by_key(|change| std::cmp::Reverse(change.min_end));
            let (run, own_changes) = changes[run_index..].split_at_mut(first_index - run_index);
            let continues = |(last, next): (&InvariantChange, &InvariantChange)| {
                last.positions.end + 1 == positions.start && InvariantChange { positions, ..*last } == *next
            };
            if run.len() == own_changes.len() && run.iter().zip(&*own_changes).all(continues) {
                run.iter_mut().for_each(|change| change.positions.end = positions.end);
                changes.truncate(first_index);
            } else {
                run_index = first_index;
            }
        }
        Ok(changes)
    }

    /// Returns, in ascending order, the shortest span with each coverage that a small variant at `position` can have.
    fn iter_coverage_spans(&self, position: u64) -> impl Iterator<Item = Interval> {
        let max_end = MAX_POSITION.min(position + MIN_STRUCTURAL_CALLER_LENGTH);
        let find_next_end = move |&end: &u64| Some(self.coverage.find_next_edge(end) + 1).filter(|&end| end <= max_end);
        std::iter::successors(Some(position), find_next_end).map(move |end| Interval::new(position, end))
    }

    /// Returns the counts of `rows` as the lines of the variant `key`, over all groups and minus their baseline.
    pub(super) fn sum_lines(
        &self,
        key: &RowKey<'_>,
        rows: &[Row<'_>],
        decoder: &mut SetDecoder,
    ) -> Result<VariantCounts, EvaluateError> {
        let mut counts = VariantCounts::default();
        self.count_lines(key, rows, decoder)?.into_iter().for_each(|counter| counts += counter.counts);
        Ok(counts)
    }
}
