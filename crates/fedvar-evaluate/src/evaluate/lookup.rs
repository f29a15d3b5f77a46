//! Answers a lookup of one variant.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_genome::interval::Interval;
use fedvar_genome::matching::Relation;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::variant::Variant;
use smallvec::SmallVec;

use super::cursors::{RowWindow, TrackWindow};
use super::withholding::BaselineCursor;
use super::{Evaluator, RowCounter, select_blocks};
use crate::answer::{LookupDetails, LookupResult, MAX_RELATED_VARIANT_COUNT, RelatedVariant};
use crate::block::{Block, Row};
use crate::call::CallClass;
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::long_repeats::{RepeatIndels, RepeatRow};
use crate::lookup_results::LookupResults;
use crate::operation::Lookup;
use crate::sample_set::{PersonNumber, SampleSet, SetDecoder};
use crate::strata::Group;
use crate::{EvaluateError, Reason};

/// What the lookups of one task share.
#[derive(Default)]
struct LookupState<'a> {
    rows: RowWindow<'a>,
    tracks: TrackWindow,
    baseline_cursor: BaselineCursor<'a>,
    /// In a combination, those that earlier symbolic lookups have matched.
    counted_variants: BTreeSet<Variant>,
}

impl Evaluator<'_> {
    pub(super) fn look_up_all(&self, mut lookups: &[Lookup], blocks: &[Block]) -> Result<LookupResults, EvaluateError> {
        let (mut results, mut state) = (LookupResults::default(), LookupState::default());
        while let [lookup, later_lookups @ ..] = lookups {
            let own_blocks = select_blocks(blocks, lookup.interval)?;
            let empty_interval = self.find_empty_interval(lookups, own_blocks, &mut state.rows)?;
            let length = empty_interval.map_or(1, |interval| self.count_equal_lookups(lookups, interval));
            results.push_run(length as u32, self.look_up((lookup, later_lookups), own_blocks, &mut state)?);
            lookups = &lookups[length..];
        }
        Ok(results)
    }

    /// Returns an interval without rows that starts with the first of `lookups`, if the second is in the same block
    /// and counts do not depend on callability. `blocks` are those of the first.
    fn find_empty_interval<'b>(
        &self,
        lookups: &[Lookup],
        blocks: &'b [Block],
        rows: &mut RowWindow<'b>,
    ) -> Result<Option<Interval>, EvaluateError> {
        let ([first, second, ..], [block]) = (lookups, blocks) else { return Ok(None) };
        if !block.interval.contains(second.interval) || block.has_tracks() || self.coverage.has_blocks() {
            return Ok(None);
        }
        if rows.select_rows(blocks, first.interval)?.next().is_some() {
            return Ok(None);
        }
        let end = rows.get_first_position().map_or(block.interval.end, |position| position - 1);
        Ok(Some(Interval::new(first.interval.start, end)))
    }

    pub(crate) fn look_up_in_blocks(&self, lookup: &Lookup, blocks: &[Block]) -> Result<LookupResult, EvaluateError> {
        self.look_up((lookup, &[]), select_blocks(blocks, lookup.interval)?, &mut LookupState::default())
    }

    /// `blocks` are those of `lookup`.
    fn look_up<'b>(
        &self,
        (lookup, later_lookups): (&Lookup, &[Lookup]),
        blocks: &'b [Block],
        LookupState { rows, tracks, baseline_cursor, counted_variants }: &mut LookupState<'b>,
    ) -> Result<LookupResult, EvaluateError> {
        if let Some(region) = lookup.composite_region {
            return self.search_region_composites(region, blocks);
        }
        let mut nearby_rows = Vec::new();
        let query_contig = lookup.breakend_contig.as_ref().unwrap_or(self.contig);
        let matcher = lookup.create_matcher(query_contig, self.sequence);
        let (is_mate_search, span) = (lookup.breakend_contig.is_some(), lookup.variant.span());
        let (mut result, mut details) = (LookupResult::default(), LookupDetails::default());
        let (mut matching_rows, mut overlapping_rows, mut decoder) = (Vec::new(), Vec::new(), SetDecoder::default());
        let mut is_filtered = !self.options.can_keep_query(&lookup.variant);
        let mut has_withdrawn_evidence = false;
        let mut last_end = if lookup.is_spelled_structural() { 0 } else { span.end };
        let is_count_only = self.options.is_count_only;
        let (mut repeat_rows, mut withheld_people) = (Vec::new(), Vec::new());
        for row in rows.select_rows(blocks, lookup.interval)? {
            if let Some(repeat) = RepeatRow::from_key(&row.key) {
                repeat_rows.push((repeat, row));
                continue;
            }
            if is_count_only && (row.key.span.start != span.start || row.key.is_possible()) {
                continue;
            }
            if row.key.is_possible() {
                if !is_mate_search && self.is_possible_match(&matcher, &row, blocks)? {
                    result.reasons |= Reason::RelatedVariants;
                }
                continue;
            }
            nearby_rows.extend((!is_mate_search && !is_count_only).then_some(row));
            let (variant, attributes) = (row.key.to_variant(), row.key.attributes);
            if query_contig == self.contig && matcher.matches(&variant) {
                has_withdrawn_evidence |= !is_count_only && self.has_withdrawn_evidence(&row, &mut decoder)?;
                withheld_people.extend(self.list_withheld_people(&row)?);
                if variant.end > last_end && self.count_row(&row, &mut decoder)?.counts.exists() {
                    last_end = variant.end;
                }
                if self.options.keeps_variant(&row.key, self.sequence) {
                    matching_rows.push(row);
                } else if !is_filtered {
                    is_filtered = self.count_row(&row, &mut decoder)?.counts.exists();
                }
                continue;
            }
            if is_count_only {
                continue;
            }
            if row.key.span.overlaps(span) {
                overlapping_rows.push(row);
            }
            if let Some(relation) = matcher.relate(self.contig, &variant, attributes) {
                let RowCounter { counts, is_listed, .. } = self.count_row(&row, &mut decoder)?;
                let is_uncalled = self.find_structural_call(&row, &mut decoder)? == Some(false);
                if !counts.exists() && self.has_withdrawn_evidence(&row, &mut decoder)? {
                    has_withdrawn_evidence = true;
                } else if counts.exists() || is_uncalled || (is_listed && relation == Relation::Exchanged) {
                    details.related_variants.push(RelatedVariant {
                        variant,
                        is_on_mate_contig: query_contig != self.contig,
                        relation,
                        carrier_count: counts.carrier_count as u32,
                        has_uncounted_evidence: counts.has_uncounted_evidence() || is_uncalled,
                    });
                }
            }
        }
        let has_unlisted_composite =
            self.relate_composites(lookup, &matcher, &nearby_rows, &mut details.related_variants)?;
        details.related_variants.truncate(MAX_RELATED_VARIANT_COUNT);
        if has_withdrawn_evidence || has_unlisted_composite {
            result.reasons |= Reason::RelatedVariants;
        }
        let mut key = lookup.create_key(last_end, self.coverage, self.sequence);
        // The baseline must be over the same bases as the classes of the row.
        if let Some(row) = matching_rows.iter().find(|row| row.key.attributes.has_repeat()) {
            key.attributes = row.key.attributes;
        }
        if !is_mate_search {
            self.add_variant_coverage(&key, &mut result);
            let mut baselines = tracks.count_baselines(self, &key, blocks, later_lookups)?;
            for repeat_row in
                repeat_rows.iter().filter(|(repeat, _)| Some(repeat.indels) == RepeatIndels::from_key(&key))
            {
                for (baseline, group) in baselines.iter_mut().zip(self.list_groups()) {
                    *baseline += self.count_repeat_row(repeat_row, group)?;
                }
            }
            if matching_rows.is_empty() {
                withheld_people.extend(self.withhold_baselines(
                    (&key, &mut baselines),
                    (blocks, &repeat_rows),
                    baseline_cursor,
                )?);
            }
            self.count_matching_rows(lookup, (&key, &baselines), blocks, &matching_rows, &mut result, &mut details)?;
        }
        if !withheld_people.is_empty() {
            details.withheld_group_indexes = self.list_group_indexes(&withheld_people);
            result.reasons.extend(details.withheld_group_indexes.first().map(|_| Reason::WithheldCalls));
        }
        if let Some(people) = &mut details.people
            && classify_allele(&lookup.variant.alternate) == AlleleKind::Symbolic
        {
            people.repeated_copies = self.list_repeated_copies(&matching_rows, counted_variants, &people.dosages)?;
        }
        if !is_mate_search && !is_count_only && !result.counts.exists() {
            details.is_excluded = is_filtered;
            // A match that the filter leaves out can extend the key beyond the lookup's blocks.
            let mut witness_key = key;
            witness_key.span.end = key.span.end.min(lookup.interval.end);
            result.has_witness =
                self.find_witness(&witness_key, &result.counts, blocks, &matching_rows, &overlapping_rows)?;
            for row in &overlapping_rows {
                if self.count_row(row, &mut decoder)?.counts.exists() {
                    result.overlapping_variants.push(row.key.compute_hash());
                }
            }
        }
        // In a combination, the further carriers of an entry with a hit can carry the other entries.
        if lookup.has_extent() && !is_mate_search && (!result.counts.exists() || self.options.returns_carriers) {
            nearby_rows.retain(|row| !result.counts.exists() || !matcher.matches(&row.key.to_variant()));
            if self.has_divided_variant(&key, &matcher, &nearby_rows)? {
                result.reasons |= Reason::RelatedVariants;
            }
        }
        result.set_details(details);
        Ok(result)
    }

    pub(super) fn add_variant_coverage(&self, key: &RowKey<'_>, result: &mut LookupResult) {
        let (span, types) = (key.get_certain_interval(), key.classify());
        for group in self.list_groups() {
            for (stratum, &person_count) in (0..).zip(self.get_person_counts(group)) {
                if self.coverage.cover_variant(stratum, span, types).is_covered {
                    result.covered_sample_count += person_count;
                }
            }
        }
        result.is_covered_by_sites_only_file = self.coverage.is_covered_by_sites_only_file(key.span, types);
    }

    /// Counts `rows` as the lines of one variant, which is the `key` of `lookup`.
    pub(super) fn count_matching_rows(
        &self,
        lookup: &Lookup,
        (key, group_baselines): (&RowKey<'_>, &[VariantCounts]),
        blocks: &[Block],
        rows: &[Row<'_>],
        result: &mut LookupResult,
        details: &mut LookupDetails,
    ) -> Result<(), EvaluateError> {
        let (span, types, decoder) = (key.get_certain_interval(), key.classify(), &mut SetDecoder::default());
        let counters = self.count_lines(key, rows, decoder)?;
        let mut baseline = VariantCounts::default();
        for (mut counter, &group_baseline) in counters.into_iter().zip(group_baselines) {
            counter.counts += group_baseline;
            baseline += group_baseline;
            result.counts += counter.counts;
            result.is_listed |= counter.is_listed;
            if group_baselines.len() > 1 {
                details.group_counts.push(counter.counts);
            }
        }
        result.has_witness = result.counts.has_genotypes();
        if classify_allele(key.alternate) != AlleleKind::Sequence {
            details.baseline = baseline;
            for row in rows {
                let mut counter = RowCounter::new(self, span, types);
                counter.add_whole_row(row, decoder)?;
                if counter.counts != VariantCounts::default() {
                    details.rows.push((row.key.to_variant(), counter.counts));
                }
            }
        }
        if self.options.returns_carriers {
            details.carriers = self.collect_carriers(rows, decoder, &mut details.unknown_quality_carriers)?;
            if result.counts.exists() || self.options.can_keep_query(&lookup.variant) {
                details.people = Some(self.identify_people(key, blocks, rows, result)?.into());
            }
        }
        Ok(())
    }

    /// Counts `rows` as the lines of the variant `key` for each group, minus its baseline.
    fn count_lines(
        &self,
        key: &RowKey<'_>,
        rows: &[Row<'_>],
        decoder: &mut SetDecoder,
    ) -> Result<SmallVec<[RowCounter<'_>; 1]>, EvaluateError> {
        let merged_people = if rows.len() > 1 { self.merge_people(rows, decoder)? } else { Vec::new() };
        let count_group = |group: Option<&Group>| {
            let mut counter = RowCounter::new(self, key.get_certain_interval(), key.classify());
            if let [row] = rows {
                counter.add_classes(row, group, decoder)?;
            }
            for (person, class) in &merged_people {
                counter.add_class(class.clone(), group.is_none_or(|group| group.people.contains(person.0)).into());
            }
            rows.iter().for_each(|row| counter.add_evidence(row.sites_only_evidence));
            Ok(counter)
        };
        self.list_groups().map(count_group).collect()
    }

    /// Returns each person of `rows` once. Dosages add up within a record, and the highest record counts.
    pub(super) fn merge_people(
        &self,
        rows: &[Row<'_>],
        decoder: &mut SetDecoder,
    ) -> Result<Vec<(PersonNumber, CallClass)>, EvaluateError> {
        let (pass_only, mut entries, mut people) = (self.options.pass_only, Vec::new(), Vec::new());
        let withdrawn = self.groups.and_then(|groups| groups.first()?.withdrawn.as_deref());
        for row in rows {
            let withdrawn_files = row.list_withdrawn_files(withdrawn, self.strata, decoder)?;
            row.visit_people(self.strata, decoder, |person, mut class| {
                class.call.withdraw_evidence(&withdrawn_files);
                entries.push((person, class));
            })?;
        }
        entries.sort_by_key(|&(person, _)| person);
        for entries in entries.chunk_by(|left, right| left.0 == right.0) {
            let (person, mut merged) = entries[0].clone();
            for (_, class) in &entries[1..] {
                merged.call = merged.call.merge(&class.call);
            }
            if let Some(dosage) = sum_record_copies(entries.iter().map(|(_, class)| class), pass_only) {
                merged.call.raise_dosage(pass_only, dosage);
            }
            people.push((person, merged));
        }
        Ok(people)
    }

    /// Returns the carriers in each group.
    fn collect_carriers(
        &self,
        rows: &[Row<'_>],
        decoder: &mut SetDecoder,
        unknown_quality_carriers: &mut SampleSet,
    ) -> Result<Vec<SampleSet>, EvaluateError> {
        let mut carriers = SampleSet::default();
        for row in rows {
            self.insert_judged_carriers(row, decoder, [&mut carriers, unknown_quality_carriers])?;
        }
        let Some(groups) = self.groups else { return Ok(vec![carriers]) };
        Ok(groups.iter().map(|group| carriers.intersect(&group.people)).collect())
    }
}

/// Returns the highest dosage that the ALTs of one record add up to in the `classes` of one person.
fn sum_record_copies<'a>(classes: impl Iterator<Item = &'a CallClass>, pass_only: bool) -> Option<(u8, bool)> {
    let mut sums = BTreeMap::<_, u8>::new();
    for (record, copy_count) in classes.flat_map(|class| class.call.list_record_copies(pass_only)) {
        let sum = sums.entry(record).or_default();
        *sum = sum.saturating_add(copy_count);
    }
    sums.into_iter().map(|((_, called_count), sum)| (sum, sum == called_count)).max()
}
