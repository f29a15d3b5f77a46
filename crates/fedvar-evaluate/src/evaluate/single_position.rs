//! Applies to a single position the rules by which a lookup treats the uncalled lines at its first base.

use std::ops::ControlFlow;

use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::{TypeSet, VariantClass};

use super::invariant_lines::SMALL_ALLELES;
use super::{Evaluator, visit_rows};
use crate::block::{Block, Row};
use crate::call::Call;
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::operation::Selection;
use crate::sample_set::{PersonNumber, SampleSet, SetDecoder};
use crate::strata::Group;
use crate::{EvaluateError, ListedVariant, Witnesses};

/// Stands for every kept small variant at the position.
const ALL_VARIANTS: ListedVariant = ListedVariant::Small(u64::MAX);

impl Evaluator<'_> {
    /// Adds the lines without an ALT at `base` to `witnesses`. Returns whether those and the lines of its small
    /// variants, kept or not, leave nobody with a genotype for `types`.
    pub(super) fn add_position_evidence(
        &self,
        blocks: &[Block],
        base: Interval,
        types: TypeSet,
        witnesses: &mut Witnesses,
    ) -> Result<bool, EvaluateError> {
        let (mut rows, mut has_call, mut has_kept_call) = (Vec::new(), false, false);
        let decoder = &mut SetDecoder::default();
        let is_kept = |key: &RowKey<'_>| self.options.keeps_variant(key) && !key.is_spanning_deletion();
        visit_rows(blocks, Selection::overlapping(base), |row| {
            if row.key.is_invariant() {
                rows.extend(self.find_call(&row, decoder)?.map(|_| row));
            } else if row.key.describes_base(base.start)
                && let Some(is_called) = self.find_call(&row, decoder)?
                && (row.key.starts_variant_at(base.start) || !is_called)
            {
                has_call |= is_called;
                has_kept_call |= is_called && is_kept(&row.key) && !self.may_lack_reads(&row)?;
                rows.extend((!is_called).then_some(row));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        let is_uncalled = |counts: VariantCounts| counts.missing_sample_count > 0 && !counts.has_genotypes();
        if !has_kept_call && rows.iter().any(|row| row.key.is_invariant()) {
            let mut kept_rows = rows.clone();
            kept_rows.retain(|row| row.key.is_invariant() || is_kept(&row.key));
            let counts = self.sum_small_classes(blocks, base, types, &kept_rows)?;
            let mut has_uncalled_class = is_uncalled(counts);
            // Overlapping lines without an ALT can leave only the SNVs, or only the other classes, uncalled.
            if kept_rows.iter().filter(|row| row.key.is_invariant()).count() > 1 {
                let snv_types = types.intersect(VariantClass::Snv.into());
                let (snv_counts, mut other_counts) =
                    (self.sum_small_classes(blocks, base, snv_types, &kept_rows)?, counts);
                other_counts -= snv_counts;
                has_uncalled_class |= is_uncalled(snv_counts) || is_uncalled(other_counts);
            }
            has_kept_call = counts.called_sample_count > 0 && !has_uncalled_class;
            if has_uncalled_class {
                witnesses.add_listed_variant(ALL_VARIANTS, false);
            }
        }
        if has_kept_call {
            witnesses.add_listed_variant(ALL_VARIANTS, true);
        }
        Ok(!has_call
            && !has_kept_call
            && !rows.is_empty()
            && is_uncalled(self.sum_small_classes(blocks, base, types, &rows)?)
            && !self.has_person_without_failed_call(base, types.intersect(TypeSet::SMALL), &rows)?)
    }

    /// Returns whether somebody would be unlisted for a variant with `span` and `types`, and is in `rows` only through
    /// lines without GT. Such a line does not show that a call failed.
    pub(super) fn has_person_without_failed_call(
        &self,
        span: Interval,
        types: TypeSet,
        rows: &[Row<'_>],
    ) -> Result<bool, EvaluateError> {
        let (pass_only, decoder) = (self.options.pass_only, &mut SetDecoder::default());
        let mut has_line_without_genotype = false;
        for row in rows {
            has_line_without_genotype |=
                row.has_uncounted_evidence(pass_only)? || self.has_withdrawn_evidence(row, decoder)?;
        }
        if !has_line_without_genotype {
            return Ok(false);
        }
        let (mut people, mut uncalled_people) = (SampleSet::default(), SampleSet::default());
        for row in rows {
            row.visit_people(self.strata, decoder, |PersonNumber(person), class| {
                let class = self.remove_uncovered_call(&row.key, class, span, types);
                if class.call.has_line_without_genotype(pass_only) {
                    let (coverage, mut counts) =
                        (self.coverage.cover_variant(class.stratum, span, types), VariantCounts::default());
                    counts.add_people(1, (&Call::default(), class.callability), coverage, pass_only);
                    if counts.unlisted_sample_count > 0 {
                        people.insert(person);
                    }
                } else if class.call.get_genotype(pass_only).is_some() {
                    uncalled_people.insert(person);
                }
            })?;
        }
        people.remove_all(&uncalled_people);
        let has_people = |group: &Group| people.overlaps(&group.people);
        Ok(self.groups.map_or(people.count_samples() > 0, |groups| groups.iter().any(has_people)))
    }

    /// Returns the summed counts of one variant at `base` for each small class in `types`, with `rows` as its lines.
    fn sum_small_classes(
        &self,
        blocks: &[Block],
        base: Interval,
        types: TypeSet,
        rows: &[Row<'_>],
    ) -> Result<VariantCounts, EvaluateError> {
        let (mut counts, decoder) = (VariantCounts::default(), &mut SetDecoder::default());
        for (reference, alternate) in SMALL_ALLELES {
            let key = RowKey { span: base, reference, alternate, attributes: Default::default() };
            if types.contains(key.classify()) {
                counts += self.sum_lines(&key, rows, decoder)?;
                self.count_baselines(&key, blocks)?.into_iter().for_each(|baseline| counts += baseline);
            }
        }
        Ok(counts)
    }
}
