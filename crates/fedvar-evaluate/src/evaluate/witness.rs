//! Finds a *witness*: a person whose files would have shown the target, so that a miss is "absent".

use std::ops::ControlFlow;

use fedvar_genome::ambiguity::compute_affected_bases;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::TypeSet;

use super::copy_numbers::is_copy_number_change;
use super::{Evaluator, select_blocks};
use crate::EvaluateError;
use crate::answer::RegionAnswer;
use crate::baseline::BaselineView;
use crate::block::{Block, Row};
use crate::call::{Call, CallClass};
use crate::callability::Callability;
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::sample_set::{SampleSet, SetDecoder};
use crate::track::Tracks;

/// Selects people by their class in a row.
type ClassFilter<'a> = &'a dyn Fn(&CallClass) -> bool;

impl Evaluator<'_> {
    /// Returns whether the variant `key` has a witness. `counts` are those of its `own_rows`.
    ///
    /// A witness has a complete call on those rows. For a small variant, it suffices to be called or unlisted at each
    /// affected base, unless one of the `overlapping_rows` deletes every copy of those bases.
    pub(super) fn find_witness(
        &self,
        key: &RowKey<'_>,
        counts: &VariantCounts,
        blocks: &[Block],
        own_rows: &[Row<'_>],
        overlapping_rows: &[Row<'_>],
    ) -> Result<bool, EvaluateError> {
        let get_genotype = |class: &CallClass| class.call.get_genotype(self.options.pass_only).unwrap_or_default();
        let has_complete_call = |class: &CallClass| {
            let ploidy = self.coverage.find_ploidy(class.stratum, key.span.start);
            let genotype = class.call.get_genotype_for_ploidy(self.options.pass_only, ploidy);
            genotype.called_count > 0 && !genotype.is_half_call
        };
        if self.count_people(own_rows, &has_complete_call)? > 0 {
            return Ok(true);
        }
        let types = key.classify();
        if !TypeSet::SMALL.contains(types) {
            let half_call_count = self.count_distinct_people(own_rows, &|class| get_genotype(class).is_half_call)?;
            let has_genotype =
                counts.unlisted_sample_count > 0 || i64::from(counts.called_sample_count) > half_call_count;
            return Ok(has_genotype && (!is_copy_number_change(types) || self.has_copy_number_witness(key, blocks)?));
        }
        let bases = compute_affected_bases(&key.to_variant(), self.sequence);
        let deletions = Vec::from_iter(overlapping_rows.iter().copied().filter(|row| row.key.deletes_bases(bases)));
        if key.span.base_count() == 1 && bases == key.span && own_rows.is_empty() && deletions.is_empty() {
            return Ok(counts.has_genotypes());
        }
        let is_missing = |class: &CallClass| !self.has_genotype(class, key.get_certain_interval(), types);
        let is_deleted = |class: &CallClass| get_genotype(class).is_exclusive;
        let exclusions = [(own_rows, &is_missing as ClassFilter<'_>), (&deletions, &is_deleted)];
        let mut excluded_count = 0;
        for (rows, is_excluded) in exclusions {
            excluded_count += self.count_people(rows, is_excluded)?;
        }
        // Keys have no blocks, and answer only where there are no tracks.
        let blocks = if blocks.is_empty() { blocks } else { select_blocks(blocks, bases)? };
        let (person_counts, tracks) = (self.sum_person_counts(), self.list_tracks(blocks, bases)?);
        let baseline = BaselineView { coverage: self.coverage, person_counts: &person_counts, tracks: &tracks };
        if let Some(has_witness) = baseline.find_witness(bases, types, excluded_count)? {
            return Ok(has_witness);
        }
        let mut excluded_people = self.find_people_without_genotypes(blocks, bases, types)?;
        for (row, is_excluded) in
            exclusions.iter().flat_map(|&(rows, filter)| rows.iter().map(move |row| (row, filter)))
        {
            row.visit_people(self.strata, &mut SetDecoder::default(), |person, class| {
                if is_excluded(&class) {
                    excluded_people.insert(person.0);
                }
            })?;
        }
        let mut people = self.strata.select_people(|_| true);
        people.remove_all(&excluded_people);
        Ok(self.list_groups().any(|group| group.map_or(!people.is_empty(), |group| people.overlaps(&group.people))))
    }

    /// Returns the sum, over `rows`, of the selected people in the query's groups.
    pub(super) fn count_people(&self, rows: &[Row<'_>], is_selected: ClassFilter<'_>) -> Result<i64, EvaluateError> {
        let (mut total, decoder) = (0, &mut SetDecoder::default());
        for row in rows {
            for group in self.list_groups() {
                row.count_classes(group, self.strata, decoder, |class, person_count| {
                    total += if is_selected(&class) { i64::from(person_count) } else { 0 };
                })?;
            }
        }
        Ok(total)
    }

    /// As [`Self::count_people`], with one class for each person.
    fn count_distinct_people(&self, rows: &[Row<'_>], is_selected: ClassFilter<'_>) -> Result<i64, EvaluateError> {
        let total = self.count_people(rows, is_selected)?;
        if total == 0 || rows.len() == 1 {
            return Ok(total);
        }
        let is_counted = |person| self.list_groups().any(|group| group.is_none_or(|group| group.contains(person)));
        let people = self.merge_people(rows, &mut SetDecoder::default())?;
        Ok(people.iter().filter(|(person, class)| is_counted(person.0) && is_selected(class)).count() as i64)
    }

    /// Returns whether the people of `class` are called or unlisted for a variant with `span` and `types`.
    pub(super) fn has_genotype(&self, class: &CallClass, span: Interval, types: TypeSet) -> bool {
        let (coverage, mut counts) =
            (self.coverage.cover_variant(class.stratum, span, types), VariantCounts::default());
        counts.add_people(1, (&class.call, class.callability), coverage, self.options.pass_only);
        counts.has_genotypes()
    }

    /// Returns the people who are neither called nor unlisted for `types` at some of `bases`.
    fn find_people_without_genotypes(
        &self,
        blocks: &[Block],
        bases: Interval,
        types: TypeSet,
    ) -> Result<SampleSet, EvaluateError> {
        let (mut people, strata_by_person) = (SampleSet::default(), self.strata.get_strata_by_person());
        let mut examine_run = |person: u32, run: Interval, callability: Callability| {
            let class = CallClass { stratum: strata_by_person[person as usize], call: Call::default(), callability };
            let find_next_start = |&start: &u64| Some(self.coverage.find_next_edge(start) + 1);
            let mut starts =
                std::iter::successors(Some(run.start), find_next_start).take_while(|&start| start <= run.end);
            if !starts.all(|start| self.has_genotype(&class, Interval::new(start, start), types)) {
                people.insert(person);
            }
        };
        for (block, part) in Block::divide_interval(select_blocks(blocks, bases)?, bases) {
            block.visit_person_runs(part, self.strata.number_count(), &mut examine_run)?;
        }
        Ok(people)
    }

    /// Sets whether some base of `interval` has a witness, and whether everybody who covers some base is missing there.
    pub(super) fn find_region_witnesses(
        &self,
        interval: Interval,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        // A selection can start before the region, or before the filter's first position.
        let min_position = self.options.filter.as_ref().map_or(0, |filter| *filter.positions.start());
        if self.precedes_region(interval) || interval.end < min_position {
            return Ok(());
        }
        let interval = Interval::new(interval.start.max(min_position), interval.end);
        let (person_counts, types) = (self.sum_person_counts(), self.options.get_supporting_types());
        let max_length = self.options.filter.as_ref().and_then(|filter| filter.find_max_span_length());
        if max_length
            .is_some_and(|length| is_copy_number_change(types) && !self.resolves_length(interval, types, length))
        {
            return Ok(());
        }
        for (block, part) in Block::divide_interval(blocks, interval) {
            let tracks = [self.compute_tracks(block, part)?];
            let baseline = BaselineView { coverage: self.coverage, person_counts: &person_counts, tracks: &tracks };
            let has_witness = &mut answer.evidence.witnesses.has_witness;
            if baseline.scan_region(part, types, has_witness, &mut answer.has_missing_base)? == ControlFlow::Break(()) {
                break;
            }
        }
        Ok(())
    }

    /// Returns the tracks in `interval` of each of `blocks`.
    pub(super) fn list_tracks(&self, blocks: &[Block], interval: Interval) -> Result<Vec<Tracks>, EvaluateError> {
        blocks.iter().map(|block| self.compute_tracks(block, interval)).collect()
    }
}
