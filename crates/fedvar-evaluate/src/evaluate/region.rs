//! Answers an existence test, a count or a list of rows for a selection.

use std::ops::ControlFlow;

use fedvar_genome::interval::{Interval, intersect_intervals};

use super::{Evaluator, select_blocks, visit_rows};
use crate::answer::{GroupTotals, RegionAnswer, RegionTotals, TaskAnswer};
use crate::block::{Block, ClassMembers, Detail, Row, Totals};
use crate::coverage::Coverage;
use crate::dosages::{RegionDosages, StructuralEvent};
use crate::key::RowKey;
use crate::operation::{Operation, Selection};
use crate::quality::{CallFilter, CallQuality, has_call_quality};
use crate::sample_set::{PersonNumber, SampleSet, SetDecoder, for_each_set_bit};
use crate::strata::Group;
use crate::track::Tracks;
use crate::{EvaluateError, LineFact, ListedVariant, Reason};

impl Evaluator<'_> {
    /// Returns the answer for no variants.
    pub fn create_region_answer(&self) -> Box<RegionAnswer> {
        let groups = self.list_groups().map(|_| GroupTotals::default()).collect();
        Box::new(RegionAnswer { groups, ..RegionAnswer::default() })
    }

    /// Returns the answer of a count with `totals`, which is complete only if it has a hit.
    pub fn create_counted_answer(&self, totals: RegionTotals) -> Box<RegionAnswer> {
        assert!(self.list_groups().count() == 1, "the totals are those of one group");
        let mut answer = self.create_region_answer();
        answer.groups[0].allele_count = totals.allele_count;
        answer.evidence.counts.has_carrier = totals.allele_count > 0;
        answer.evidence.counts.has_uncounted_evidence = totals.has_uncounted_evidence;
        answer.carrier_counts = Some(totals.carrier_counts);
        answer
    }

    /// Adds the selection of `operation`, which follows those in `answer`. If `answer` already `has_all_carriers`,
    /// a count needs no sets.
    pub fn add_blocks(
        &self,
        operation: &Operation,
        blocks: &[Block],
        has_all_carriers: bool,
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let selection = operation.get_selection().expect("a lookup has no region");
        let is_kept = |key: &RowKey<'_>| {
            let (options, sequence) = (self.options, self.sequence);
            !key.is_possible()
                && selection.selects(key.get_certain_interval())
                && (options.lists_segments || options.keeps_variant(key, sequence))
        };
        let visible = self.withhold_calls(blocks, &[selection.interval], &is_kept)?;
        if !visible.withheld_people.is_empty() {
            for (group, totals) in self.groups.into_iter().flatten().zip(&mut answer.groups) {
                totals.has_withheld_call |= !visible.withheld_people.intersect(&group.people).is_empty();
                answer.evidence.add_reason_if(totals.has_withheld_call, Reason::WithheldCalls);
            }
        }
        let selected_blocks = select_blocks(&visible.blocks, selection.interval)?;
        match operation {
            Operation::Count(_) if self.options.min_dosage > 1 => {
                self.sum_dosages(selection, selected_blocks, answer)?
            }
            Operation::Count(_) => self.count_blocks(selection, selected_blocks, has_all_carriers, answer)?,
            Operation::Rows(_) => self.list_rows(selection, &visible.blocks, answer)?,
            _ if self.options.lists_segments => return self.list_segments(selection, selected_blocks, answer),
            _ if self.options.searches_breakends => return self.add_breakends(selection, selected_blocks, answer),
            _ => self.find_carrier(selection, selected_blocks, answer)?,
        }
        if answer.has_hit() {
            return self.add_possible_rows(selection, selected_blocks, answer);
        }
        // A miss also depends on the rows that are not kept.
        let visible = self.withhold_calls(blocks, &[selection.interval], &|_| true)?;
        let selected_blocks = select_blocks(&visible.blocks, selection.interval)?;
        if !self.options.is_count_only {
            match &self.options.consequences {
                _ if self.options.skips_witnesses => {}
                Some(filter) => intersect_intervals(&[selection.interval], filter.get_required_intervals())
                    .into_iter()
                    .try_for_each(|interval| self.find_region_witnesses(interval, selected_blocks, answer))?,
                None => self.find_region_witnesses(selection.interval, selected_blocks, answer)?,
            }
            self.find_possible_variants(selection, selected_blocks, answer)?;
            self.find_segment_seeds(selection, selected_blocks, answer)?;
            if self.options.is_protein_target() {
                self.examine_protein_variants(selection, selected_blocks, answer)?;
            }
            self.find_cluster_tiles(selection, selected_blocks, &mut answer.cluster_tile_indexes)?;
        }
        self.add_possible_rows(selection, selected_blocks, answer)
    }

    /// Adds stored totals, which [`Self::select_shared_totals`] has selected.
    pub fn add_totals(&self, totals: &Totals, answer: &mut RegionAnswer) {
        assert!(self.select_shared_totals().is_ok(), "the totals are those of everybody");
        let group = &mut answer.groups[0];
        group.carriers.insert_all(&totals.carriers);
        group.allele_count = group.allele_count.saturating_add(totals.allele_count);
        answer.evidence.counts.has_carrier |= totals.allele_count > 0;
        answer.evidence.counts.has_uncounted_evidence |= totals.uncounted_row_count > 0;
    }

    /// Adds the sum of one person's dosages over some variants.
    #[inline]
    pub fn add_dosage(&self, PersonNumber(person): PersonNumber, dosage: u32, answer: &mut RegionAnswer) {
        let is_member = |group: Option<&Group>| group.is_none_or(|group| group.people.contains(person));
        if let Some(index) = self.list_groups().position(is_member).filter(|_| dosage > 0) {
            answer.groups[index].carriers.insert(person);
            answer.groups[index].allele_count += u64::from(dosage);
            answer.evidence.counts.has_carrier = true;
        }
    }

    /// Does [`Self::add_dosage`] for each person number, 64 people at a time.
    pub fn add_dosages(&self, dosages: &[u32], answer: &mut RegionAnswer) {
        for (group, totals) in self.list_groups().zip(&mut answer.groups) {
            let mut words = Vec::with_capacity(dosages.len().div_ceil(64));
            for (word_index, dosages) in dosages.chunks(64).enumerate() {
                let members = group.map_or(Some(&u64::MAX), |group| group.people.as_words().get(word_index));
                let carriers = dosages.iter().rev().fold(0, |word, &dosage| word << 1 | u64::from(dosage > 0));
                let (word, mut sum) =
                    (carriers & members.unwrap_or(&0), dosages.iter().copied().map(u64::from).sum::<u64>());
                for_each_set_bit(&[carriers & !word], |index| sum -= u64::from(dosages[index as usize]));
                totals.allele_count += sum;
                answer.evidence.counts.has_carrier |= word != 0;
                words.push(word);
            }
            totals.carriers.insert_bitmap(&words, 0);
        }
    }

    /// Returns whether some file covers a part of `interval`.
    pub fn covers_any_base(&self, interval: Interval) -> bool {
        self.coverage.measure_coverage(interval, self.options.get_types(), |_| true) != Coverage::None
    }

    /// Sets how much of `intervals` the dataset covers.
    fn add_coverage(&self, intervals: &[Interval], answer: &mut RegionAnswer) {
        let (coverage, types) = (self.coverage, self.options.get_types());
        let has_people = |stratum: usize| {
            self.groups.is_none_or(|groups| groups.iter().any(|group| group.person_counts.get(stratum) > Some(&0)))
        };
        let coverages = intervals.iter().map(|&interval| coverage.measure_coverage(interval, types, has_people));
        answer.coverage = coverages.reduce(Coverage::combine);
        if self.options.is_protein_target() {
            let types = self.options.get_supporting_types();
            let is_whole =
                |&interval: &Interval| coverage.measure_coverage(interval, types, has_people) == Coverage::Whole;
            answer.lacks_required_witness |= !intervals.iter().all(is_whole);
        }
    }

    /// Sets who is covered in some part of `intervals`.
    fn add_covered_people(&self, intervals: &[Interval], answer: &mut RegionAnswer) {
        let types = self.options.get_types();
        let is_covered = |stratum| {
            intervals.iter().any(|&interval| self.coverage.cover_variant(stratum, interval, types).is_covered)
        };
        if let Some(carrier_counts) = answer.carrier_counts.take() {
            let (totals, person_counts) = (&mut answer.groups[0], self.get_person_counts(self.find_only_group()));
            for (stratum, (carrier_count, &person_count)) in (0..).zip(carrier_counts.into_iter().zip(person_counts)) {
                totals.carrier_count += u64::from(carrier_count);
                // A carrier counts as covered, as in `GroupTotals::count_people`.
                totals.sample_count += u64::from(if is_covered(stratum) { person_count } else { carrier_count });
            }
            return;
        }
        if intervals.is_empty() {
            return;
        }
        let covered_people = self.strata.select_people(is_covered);
        match self.groups {
            None => answer.groups[0].covered_people = covered_people,
            Some(groups) => {
                for (group, totals) in groups.iter().zip(&mut answer.groups) {
                    totals.covered_people = covered_people.intersect(&group.people);
                }
            }
        }
    }

    /// Completes the combined answer to all parts of `operation`: the baseline of its rows, and its coverage of
    /// `coverage_intervals`, if there are any.
    pub fn finish_answer(&self, operation: &Operation, coverage_intervals: &[Interval], answer: &mut TaskAnswer) {
        let TaskAnswer::Region(answer) = answer else { return };
        if !coverage_intervals.is_empty() {
            self.add_coverage(coverage_intervals, answer);
        }
        self.add_covered_people(coverage_intervals, answer);
        if let Operation::Rows(selection) = operation {
            answer.baseline.coverage = self.coverage.clip(selection.interval);
            answer.baseline.person_counts = self.sum_person_counts();
        }
    }

    /// Returns, by stratum, the people in all groups.
    pub(super) fn sum_person_counts(&self) -> Vec<u32> {
        let sum_stratum = |index| self.list_groups().map(|group| self.get_person_counts(group)[index]).sum();
        (0..self.strata.person_counts().len()).map(|index: usize| sum_stratum(index)).collect()
    }

    /// Returns the people in all groups, or `None` for everybody.
    pub(super) fn unite_groups(&self) -> Option<SampleSet> {
        let mut people = SampleSet::default();
        self.groups?.iter().for_each(|group| people.insert_all(&group.people));
        Some(people)
    }

    /// Returns the tracks of the people in all groups.
    pub(super) fn compute_tracks(&self, block: &Block, interval: Interval) -> Result<Tracks, EvaluateError> {
        let united_group = self
            .unite_groups()
            .map(|people| [Group { people, person_counts: Vec::new(), withdrawn: None, cohorts: None }]);
        let groups = united_group.as_ref().map(<[Group; 1]>::as_slice);
        Ok(block.compute_tracks(interval, self.strata, groups)?.swap_remove(0))
    }

    /// Such an `interval` holds variants that reach into a later region, whose coverage is unknown here.
    pub(super) fn precedes_region(&self, interval: Interval) -> bool {
        interval.end < self.options.min_end
    }

    /// Returns whether some stratum can have carriers in `interval` although no file of it covers any part.
    pub(super) fn has_uncovered_stratum(&self, interval: Interval) -> bool {
        let is_uncovered = |stratum| {
            self.strata.has_records(stratum)
                && (self.precedes_region(interval)
                    || !self.coverage.cover_variant(stratum, interval, self.options.get_types()).is_covered)
        };
        (0..self.strata.person_counts().len() as u32).any(is_uncovered)
    }

    fn find_carrier(
        &self,
        selection: Selection,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let mut decoder = SetDecoder::default();
        visit_rows(blocks, selection, |row| {
            if self.options.keeps_variant(&row.key, self.sequence) {
                let counts = self.count_row(&row, &mut decoder)?.counts;
                answer.evidence.counts.has_carrier |= counts.carrier_count > 0;
                answer.evidence.counts.has_uncounted_evidence |= counts.has_uncounted_evidence();
            }
            Ok(if answer.evidence.counts.has_carrier { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })
    }

    fn count_blocks(
        &self,
        mut selection: Selection,
        blocks: &[Block],
        has_all_carriers: bool,
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let uses_totals = self.select_shared_totals().is_ok();
        let (mut carriers, mut decoder) = (SampleSet::default(), SetDecoder::default());
        let has_plain_options = self.options.select_totals().is_ok() && self.uses_stored_strata();
        let only_group =
            self.find_only_group().filter(|_| has_plain_options).map(|group| (group, self.strata.number_count()));
        for block in blocks {
            let is_whole =
                selection.interval.contains(block.interval) && selection.min_position == block.interval.start;
            match block.totals.as_ref().filter(|_| uses_totals && is_whole) {
                Some(totals) => self.add_totals(&totals[usize::from(self.options.pass_only)], answer),
                None if uses_totals => {
                    let number_count = (!has_all_carriers).then(|| self.strata.number_count());
                    self.add_totals(&block.sum_rows(selection, self.options.pass_only, number_count)?, answer)
                }
                None => visit_rows(std::slice::from_ref(block), selection, |row| {
                    let sum_alleles =
                        |group| row.sum_group_alleles(self.options.pass_only, group, &mut decoder, &mut carriers);
                    if let Some(allele_count) = only_group.and_then(sum_alleles) {
                        answer.groups[0].allele_count = answer.groups[0].allele_count.saturating_add(allele_count);
                        answer.evidence.counts.has_carrier |= allele_count > 0;
                    } else if self.options.keeps_variant(&row.key, self.sequence) {
                        self.add_alleles(&row, &mut decoder, answer)?;
                        if !has_all_carriers {
                            let sets = [&mut carriers, &mut answer.unknown_quality_carriers];
                            self.insert_judged_carriers(&row, &mut decoder, sets)?;
                        }
                    }
                    Ok(ControlFlow::Continue(()))
                })?,
            }
            selection.min_position = selection.min_position.max(block.interval.end + 1);
        }
        self.distribute_carriers(&carriers, answer);
        Ok(())
    }

    /// A person's other alleles can be in another part, so this finds no hit.
    fn sum_dosages(
        &self,
        selection: Selection,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let (mut dosages, mut carriers) = (RegionDosages::new(self.options.min_dosage), SampleSet::default());
        let decoder = &mut SetDecoder::default();
        visit_rows(blocks, selection, |row| {
            if !self.options.keeps_variant(&row.key, self.sequence) {
                return Ok(ControlFlow::Continue(()));
            }
            // A record without a genotype can be anybody's, in any number of copies.
            let has_uncounted_evidence = self.count_row(&row, decoder)?.counts.has_uncounted_evidence();
            answer.evidence.add_reason_if(has_uncounted_evidence, Reason::RelatedVariants);
            self.insert_judged_carriers(&row, decoder, [&mut carriers, &mut answer.unknown_quality_carriers])?;
            let event = StructuralEvent::from_key(self.contig, &row.key);
            row.visit_members(Detail::Carriers, self.strata.number_count(), decoder, |class, _, members| {
                let ploidy = self.coverage.find_ploidy(class.stratum, row.key.span.start);
                let mut genotype = class.call.get_genotype_for_ploidy(self.options.pass_only, ploidy);
                if genotype.copy_count == 1
                    && class.call.iter_facts(self.options.pass_only).any(|fact| fact == LineFact::UnknownZygosity)
                {
                    (genotype.is_exclusive, genotype.called_count) = (false, 1);
                }
                if let (1.., ClassMembers::Known(people)) = (genotype.copy_count, members) {
                    dosages.add_carriers((&class.call, genotype, self.options.pass_only), event, people);
                }
                Ok(())
            })?;
            Ok(ControlFlow::Continue(()))
        })?;
        self.distribute_carriers(&carriers, answer);
        if let Some(people) = self.unite_groups() {
            dosages.retain_people(&people);
        }
        answer.add_dosages(Some(dosages.into()));
        Ok(())
    }

    #[inline]
    fn add_alleles(
        &self,
        row: &Row<'_>,
        decoder: &mut SetDecoder,
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let pass_only = self.options.pass_only;
        answer.evidence.counts.has_uncounted_evidence |= row.sites_only_evidence.is_visible(pass_only);
        for (group, totals) in self.list_groups().zip(&mut answer.groups) {
            row.count_classes(group, self.strata, decoder, |class, person_count| {
                let ploidy = self.coverage.find_ploidy(class.stratum, row.key.span.start);
                let genotype = class.call.get_genotype_for_ploidy(pass_only, ploidy);
                let allele_count = u64::from(genotype.copy_count) * u64::from(person_count as u32);
                totals.allele_count = totals.allele_count.saturating_add(allele_count);
                answer.evidence.counts.has_carrier |= allele_count > 0;
                answer.evidence.counts.has_uncounted_evidence |= genotype.is_uncounted_evidence && person_count > 0;
            })?;
        }
        Ok(())
    }

    #[inline]
    pub(super) fn insert_carriers(
        &self,
        row: &Row<'_>,
        decoder: &mut SetDecoder,
        carriers: &mut SampleSet,
    ) -> Result<(), EvaluateError> {
        row.visit_carriers(self.strata.number_count(), decoder, |call, people| {
            if call.get_copy_count(self.options.pass_only) > 0 {
                carriers.insert_members(people);
            }
        })
    }

    /// Does [`Self::insert_carriers`], and also finds the [`RegionAnswer::unknown_quality_carriers`].
    #[inline]
    pub(super) fn insert_judged_carriers(
        &self,
        row: &Row<'_>,
        decoder: &mut SetDecoder,
        [carriers, unknown_quality_carriers]: [&mut SampleSet; 2],
    ) -> Result<(), EvaluateError> {
        if self.options.calls == CallFilter::All || !has_call_quality(self.contig, row.key.classify()) {
            return self.insert_carriers(row, decoder, carriers);
        }
        row.visit_carriers(self.strata.number_count(), decoder, |call, people| {
            if call.get_copy_count(self.options.pass_only) > 0 {
                carriers.insert_members(people);
                if call.get_quality(self.options.pass_only) == Some(CallQuality::Unknown) {
                    unknown_quality_carriers.insert_members(people);
                }
            }
        })
    }

    pub(super) fn distribute_carriers(&self, carriers: &SampleSet, answer: &mut RegionAnswer) {
        for (group, totals) in self.list_groups().zip(&mut answer.groups) {
            match group {
                Some(group) => totals.carriers.insert_all(&carriers.intersect(&group.people)),
                None => totals.carriers.insert_all(carriers),
            }
        }
    }

    /// Applies the rules of a variant without a hit to the variants of a protein target: each base of its codons needs a
    /// witness, a line on which everybody is missing needs a call, and a filter that hides a carrier gives a reason.
    fn examine_protein_variants(
        &self,
        selection: Selection,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        answer.lacks_required_witness |= answer.has_missing_base;
        let decoder = &mut SetDecoder::default();
        visit_rows(blocks, selection, |row| {
            if !self.options.has_protein_change(&row.key, self.sequence) {
                return Ok(ControlFlow::Continue(()));
            }
            let may_exist =
                self.count_row(&row, decoder)?.counts.exists() || !self.list_withheld_people(&row)?.is_empty();
            let is_filtered = may_exist && !self.options.keeps_variant(&row.key, self.sequence);
            answer.evidence.add_reason_if(is_filtered, Reason::Filtered);
            if let Some(is_called) =
                self.find_call(&row, decoder)?.filter(|&is_called| is_called || answer.has_missing_base)
            {
                answer.evidence.witnesses.add_listed_variant(ListedVariant::Small(row.key.compute_hash()), is_called);
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    /// Looks for uncalled structural variants, for withdrawn evidence, and for a variant that the filter leaves out and
    /// that may be one that it keeps.
    fn find_possible_variants(
        &self,
        selection: Selection,
        blocks: &[Block],
        answer: &mut RegionAnswer,
    ) -> Result<(), EvaluateError> {
        let (evidence, mut decoder) = (&mut answer.evidence, SetDecoder::default());
        visit_rows(blocks, selection, |row| {
            let is_kept = self.options.keeps_variant(&row.key, self.sequence);
            let is_related = !is_kept && self.options.may_keep_variant(&row.key, self.sequence);
            let may_exist = is_related && self.count_row(&row, &mut decoder)?.counts.exists();
            if may_exist || (is_kept || is_related) && self.has_withdrawn_evidence(&row, &mut decoder)? {
                evidence.reasons |= Reason::RelatedVariants;
                return Ok(ControlFlow::Break(()));
            }
            if (is_kept || is_related)
                && let Some(is_called) = self.find_structural_call(&row, &mut decoder)?
            {
                evidence.witnesses.add_listed_variant(ListedVariant::Structural(row.key.compute_hash()), is_called);
            }
            Ok(ControlFlow::Continue(()))
        })
    }
}
