//! Finds what the lines without an ALT add to the rows of a region, so that these have the counts of lookups.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::TypeSet;

use super::{Evaluator, visit_rows};
use crate::EvaluateError;
use crate::baseline::InvariantChange;
use crate::block::{Block, Row};
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::operation::Selection;
use crate::sample_set::SetDecoder;

/// A REF and an ALT of each small class.
const SMALL_ALLELES: [(&str, &str); 5] = [("A", "C"), ("AA", "CC"), ("A", "AC"), ("AC", "A"), ("AC", "G")];

impl Evaluator<'_> {
    /// Returns the changes at the positions of `interval`, which `invariant_rows` overlap.
    pub(super) fn list_invariant_changes<'a>(
        &self,
        interval: Interval,
        blocks: &'a [Block],
        invariant_rows: &[Row<'a>],
    ) -> Result<Vec<InvariantChange>, EvaluateError> {
        let (mut rows_by_position, mut changes) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for &row in invariant_rows {
            for position in row.key.span.start.max(interval.start)..=row.key.span.end.min(interval.end) {
                rows_by_position.entry(position).or_default().push(row);
            }
        }
        let decoder = &mut SetDecoder::default();
        visit_rows(blocks, Selection::starting_in(interval), |row| {
            let (position, types) = (row.key.span.start, row.key.classify());
            if let Some(rows) = rows_by_position.get(&position)
                && TypeSet::SMALL.contains(types)
                && !row.key.is_invariant()
            {
                let (own_counts, mut counts) = (self.count_row(&row, decoder)?.counts, VariantCounts::default());
                if !own_counts.exists() {
                    counts = self.sum_lines(&row.key, &[&[row], &rows[..]].concat(), decoder)?;
                    counts -= own_counts;
                }
                changes.push(InvariantChange { position, types, variant_hash: Some(row.key.compute_hash()), counts });
            }
            Ok(ControlFlow::Continue(()))
        })?;
        let is_uniform = self.coverage.has_uniform_small_types();
        let alleles = if is_uniform { &SMALL_ALLELES[..1] } else { &SMALL_ALLELES };
        for (position, rows) in rows_by_position {
            let first_index = changes.len();
            for &(reference, alternate) in alleles {
                let key = RowKey { span: Interval::new(position, position), reference, alternate, ..rows[0].key };
                let types = if is_uniform { TypeSet::SMALL } else { key.classify() };
                let counts = self.sum_lines(&key, &rows, decoder)?;
                match changes[first_index..].iter_mut().find(|change| change.counts == counts) {
                    Some(change) => change.types = change.types.union(types),
                    None if counts == VariantCounts::default() => {}
                    None => changes.push(InvariantChange { position, types, variant_hash: None, counts }),
                }
            }
        }
        changes.sort_by_key(|change| change.position);
        Ok(changes)
    }

    /// Returns the counts of `rows` as the lines of the variant `key`, over all groups and minus their baseline.
    fn sum_lines(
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
