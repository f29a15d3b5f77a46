//! The answers to operations, and how the answers of consecutive parts combine.

use fedvar_evidence::{Evidence, HitCounts, Reason, Reasons, Witnesses};
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::Relation;
use fedvar_genome::possible_interval::PossibleInterval;
use fedvar_genome::variant::Variant;
use serde::{Deserialize, Serialize};

use crate::baseline::Baseline;
use crate::combination::LookupPeople;
use crate::counts::VariantCounts;
use crate::coverage::Coverage;
use crate::dosages::RegionDosages;
use crate::evaluate::Segment;
use crate::lookup_results::LookupResults;
use crate::operation::Operation;
use crate::row_batch::RowBatch;
use crate::sample_set::SampleSet;

/// An answer names at most this many related variants: the first in row order.
pub const MAX_RELATED_VARIANT_COUNT: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelatedVariant {
    pub variant: Variant,
    /// It is on the contig of the queried breakend's mate, which is not the query's.
    pub is_on_mate_contig: bool,
    pub relation: Relation,
    pub carrier_count: u32,
    pub has_uncounted_evidence: bool,
}

/// One dataset's answer for one variant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupResult {
    pub counts: VariantCounts,
    pub covered_sample_count: u32,
    /// Somebody is on a line of the variant.
    pub is_listed: bool,
    pub is_covered_by_sites_only_file: bool,
    /// Somebody's files would have shown the variant.
    pub has_witness: bool,
    /// Those that do not follow from `details`.
    pub reasons: Reasons,
    /// Hashes of the other existing variants that overlap the span. Empty if the variant exists.
    pub overlapping_variants: Vec<u64>,
    pub details: Option<Box<LookupDetails>>,
}

impl LookupResult {
    pub(crate) fn set_details(&mut self, details: LookupDetails) {
        self.details = (details != LookupDetails::default()).then(|| details.into());
    }

    /// Returns the evidence without that of [`LookupDetails::related_variants`]. A variant that `is_structural` needs
    /// a call wherever somebody is on its lines.
    #[inline]
    pub fn to_evidence(&self, is_structural: bool) -> Evidence {
        let mut witnesses = Witnesses::new(self.has_witness || self.is_covered_by_sites_only_file);
        witnesses.needs_call = self.is_listed && (is_structural || !self.counts.has_genotypes());
        witnesses.has_call = self.counts.called_sample_count > 0;
        let counts = HitCounts {
            has_carrier: self.counts.carrier_count > 0,
            has_uncounted_evidence: self.counts.has_uncounted_evidence(),
            carrier_count: self.counts.carrier_count.cast_unsigned().into(),
            allele_count: self.counts.allele_count.cast_unsigned().into(),
        };
        let mut evidence = Evidence { counts, witnesses, reasons: self.reasons };
        evidence.add_reason_if(self.details.as_ref().is_some_and(|details| details.is_excluded), Reason::Filtered);
        evidence
    }

    /// Returns the evidence with that of [`LookupDetails::related_variants`].
    pub fn to_full_evidence(&self, is_structural: bool) -> Evidence {
        let mut evidence = self.to_evidence(is_structural);
        let has_related_variants = self.details.as_ref().is_some_and(|details| !details.related_variants.is_empty());
        evidence.add_reason_if(has_related_variants, Reason::RelatedVariants);
        evidence
    }

    /// Keeps a miss from being absent unless `unfiltered`, the result of the same people with
    /// [`crate::EvaluationOptions::show_all_calls`], is.
    pub fn add_unfiltered_result(&mut self, unfiltered: Self) {
        let (own_evidence, evidence) = (self.to_full_evidence(false), unfiltered.to_full_evidence(false));
        if !self.counts.exists() {
            self.reasons.extend(evidence.shows_more_than(&own_evidence).then_some(Reason::Filtered));
            if !evidence.counts.has_hit() {
                self.has_witness &= unfiltered.has_witness;
                self.is_listed |= unfiltered.is_listed && !evidence.witnesses.has_call;
            }
        }
        if let Some(carriers) = unfiltered.details.and_then(|details| details.carriers.into_iter().next()) {
            let details = self.details.get_or_insert_default();
            details.unfiltered_carriers = carriers;
            details.has_hidden_record = !evidence.reasons.is_subset(own_evidence.reasons)
                || evidence.counts.has_uncounted_evidence && !own_evidence.counts.has_uncounted_evidence;
        }
    }

    pub fn is_covered(&self) -> bool {
        self.covered_sample_count > 0 || self.is_covered_by_sites_only_file
    }

    /// Adds the related variants that the search at a breakend's mate found, and this result lacks.
    pub fn add_related_variants(&mut self, mate_result: Self) {
        self.reasons |= mate_result.reasons;
        for related in mate_result.details.into_iter().flat_map(|details| details.related_variants) {
            let variants = &mut self.details.get_or_insert_default().related_variants;
            if !variants.contains(&related) {
                variants.push(related);
            }
        }
    }
}

/// The parts of a [`LookupResult`] that most lookups lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupDetails {
    /// By group, if there are several.
    pub group_counts: Vec<VariantCounts>,
    /// The groups in which somebody's call is withheld.
    pub withheld_group_indexes: Vec<u32>,
    /// By group, for [`crate::EvaluationOptions::returns_carriers`].
    pub carriers: Vec<SampleSet>,
    /// Beside `carriers`: see [`RegionAnswer::unknown_quality_carriers`].
    pub unknown_quality_carriers: SampleSet,
    pub related_variants: Vec<RelatedVariant>,
    /// For an ALT that is not spelled out, each matching variant with its counts minus `baseline`.
    pub rows: Vec<(Variant, VariantCounts)>,
    pub baseline: VariantCounts,
    /// There is no hit, and the filter leaves out the variant or an existing match, whose people count as unlisted.
    pub is_excluded: bool,
    /// The carriers whom only unknown values keep out of the query's people.
    pub unknown_value_carrier_count: u32,
    /// Those people, for [`crate::EvaluationOptions::returns_carriers`].
    pub unknown_value_carriers: SampleSet,
    /// For an intersection with `pass_only` or `calls`: the carriers without those, also among the undecided people.
    pub unfiltered_carriers: SampleSet,
    /// For such an intersection: they hide a record that may be of a further carrier.
    pub has_hidden_record: bool,
    /// For [`crate::EvaluationOptions::returns_carriers`]. It stays on the worker, which combines those of a task.
    #[serde(skip)]
    pub(crate) people: Option<Box<LookupPeople>>,
}

impl LookupDetails {
    fn estimate_size(&self) -> usize {
        let variants =
            self.rows.iter().map(|row| &row.0).chain(self.related_variants.iter().map(|entry| &entry.variant));
        let variant_sizes =
            variants.map(|variant| size_of::<Variant>() + variant.reference.len() + variant.alternate.len());
        let other_sets = [&self.unknown_quality_carriers, &self.unknown_value_carriers, &self.unfiltered_carriers];
        let sets = self.carriers.iter().chain(other_sets);
        let set_sizes = sets.map(|carriers| size_of_val(carriers.as_words()));
        size_of_val(&*self.group_counts)
            + size_of_val(&*self.withheld_group_indexes)
            + variant_sizes.chain(set_sizes).sum::<usize>()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupTotals {
    /// For a count, all carriers. For rows, at least those who are not in `covered_people`.
    pub carriers: SampleSet,
    /// Set for a count.
    pub allele_count: u64,
    pub covered_people: SampleSet,
    /// The people whom [`Self::count_people`] has taken out of `carriers`.
    pub carrier_count: u64,
    /// The same for `covered_people`.
    pub sample_count: u64,
    pub has_withheld_call: bool,
}

impl GroupTotals {
    /// Replaces the sets, which must hold all of a dataset's parts, by their sizes. A carrier counts as covered,
    /// except in an existence test, which does not find all carriers.
    pub fn count_people(&mut self, is_existence_test: bool) {
        let (carriers, mut covered_people) =
            (std::mem::take(&mut self.carriers), std::mem::take(&mut self.covered_people));
        if !is_existence_test {
            covered_people.insert_all(&carriers);
        }
        self.carrier_count += carriers.count_samples();
        self.sample_count += covered_people.count_samples();
    }
}

/// The count of a dataset's whole selection for one group, without sets of people.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RegionTotals {
    /// By stratum.
    pub carrier_counts: Vec<u32>,
    pub allele_count: u64,
    pub has_uncounted_evidence: bool,
}

/// One dataset's answer for a selection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionAnswer {
    /// Its numbers of carriers and alleles are 0, because `groups` has them. The rest is complete only without a hit.
    pub evidence: Evidence,
    /// By group.
    pub groups: Vec<GroupTotals>,
    /// Set, like the covered people, by [`crate::Evaluator::finish_answer`].
    pub coverage: Option<Coverage>,
    pub rows: RowBatch,
    /// For [`crate::Evaluator::list_composite_searches`]. They stay on the worker.
    #[serde(skip)]
    pub cluster_tile_indexes: Vec<u64>,
    /// By stratum, in place of the set of carriers, until [`crate::Evaluator::finish_answer`] adds them to `groups`.
    #[serde(skip)]
    pub carrier_counts: Option<Vec<u32>>,
    /// For [`crate::Evaluator::list_segment_selections`]. They stay on the worker.
    #[serde(skip)]
    pub segment_seeds: Vec<Interval>,
    /// For [`crate::EvaluationOptions::lists_segments`]. They stay on the worker.
    #[serde(skip)]
    pub segments: Vec<Segment>,
    pub baseline: Baseline,
    /// With rows, some intervals for which everybody carries a variant that starts there.
    pub saturated_intervals: Vec<Interval>,
    /// At some base, everybody who covers it is missing. Complete only without a hit.
    pub has_missing_base: bool,
    /// A base of a protein target has no witness, so those of its other bases do not count.
    pub lacks_required_witness: bool,
    /// For [`crate::EvaluationOptions::min_dosage`]. The sets of carriers then have everybody with an allele.
    pub dosages: Option<Box<RegionDosages>>,
    /// The count, in one group, of the people whom only unknown values keep out of the query's. `None` if there are none.
    pub undecided: Option<Box<Self>>,
    /// The answer of the same people with [`crate::EvaluationOptions::show_all_calls`]. Complete only without a hit.
    pub unfiltered: Option<Box<Self>>,
    /// The carriers in `undecided`, once [`Self::count_people`] has taken that.
    pub unknown_value_carrier_count: u64,
    /// For a count with [`crate::CallFilter::HighQuality`]: who carries some variant with [`crate::CallQuality::Unknown`].
    /// It can have people who are in no group.
    pub unknown_quality_carriers: SampleSet,
    /// The carriers of `groups` among those, once [`Self::count_people`] has taken them.
    pub unknown_quality_carrier_count: u64,
    /// For [`crate::EvaluationOptions::lists_possible_intervals`], each with the carriers of its records.
    pub possible_intervals: Vec<(PossibleInterval, u32)>,
}

impl RegionAnswer {
    pub fn has_hit(&self) -> bool {
        self.evidence.counts.has_hit()
    }

    /// Applies `dosages`, `unfiltered` and `undecided`, and does [`GroupTotals::count_people`]. The answer must hold all
    /// of a dataset's parts, so that its reasons do not depend on how those were divided.
    pub fn count_people(&mut self, is_existence_test: bool) {
        if let Some(dosages) = self.dosages.take() {
            for totals in &mut self.groups {
                totals.covered_people.insert_all(&totals.carriers);
                totals.allele_count += dosages.retain_carriers(&mut totals.carriers);
                self.evidence.counts.has_carrier |= totals.allele_count > 0;
            }
            self.evidence.add_reason_if(dosages.has_possible_carrier(), Reason::RelatedVariants);
        }
        if let Some(mut unfiltered) = self.unfiltered.take().filter(|_| !self.has_hit()) {
            unfiltered.count_people(false);
            self.evidence.add_reason_if(unfiltered.evidence.shows_more_than(&self.evidence), Reason::Filtered);
            self.evidence.witnesses.require_calls(&unfiltered.evidence.witnesses);
        }
        if let Some(mut undecided) = self.undecided.take() {
            // They can meet the query's conditions, so whatever keeps their own miss from being absent applies.
            undecided.count_people(false);
            let Evidence { counts, reasons, .. } = undecided.evidence;
            self.unknown_value_carrier_count = undecided.groups.iter().map(|totals| totals.carrier_count).sum();
            let carrier_reasons = reasons & Reason::WithheldCalls | Reason::UnknownValues;
            self.evidence.reasons |= if counts.has_carrier { carrier_reasons } else { reasons };
            let has_other_record = counts.has_uncounted_evidence && !counts.has_carrier && !self.has_hit();
            self.evidence.add_reason_if(has_other_record, Reason::RelatedVariants);
        }
        self.evidence.witnesses.has_witness &= !self.lacks_required_witness;
        let unknown_quality_carriers = std::mem::take(&mut self.unknown_quality_carriers);
        for totals in &mut self.groups {
            self.unknown_quality_carrier_count += unknown_quality_carriers.intersect(&totals.carriers).count_samples();
            totals.count_people(is_existence_test);
        }
    }

    pub(crate) fn add_dosages(&mut self, dosages: Option<Box<RegionDosages>>) {
        dosages.into_iter().for_each(|dosages| self.dosages.get_or_insert_default().append(*dosages));
    }

    /// Adds the answer of the same people for a later selection.
    pub fn append(&mut self, other: Self) {
        let Self {
            evidence,
            groups,
            coverage,
            rows,
            cluster_tile_indexes,
            carrier_counts,
            segment_seeds,
            segments,
            baseline,
            saturated_intervals,
            has_missing_base,
            lacks_required_witness,
            dosages,
            undecided,
            unfiltered,
            unknown_value_carrier_count,
            unknown_quality_carriers,
            unknown_quality_carrier_count,
            possible_intervals,
        } = other;
        assert!(self.carrier_counts.is_none() && carrier_counts.is_none(), "numbers of carriers cannot be united");
        self.add_dosages(dosages);
        self.has_missing_base |= has_missing_base;
        self.lacks_required_witness |= lacks_required_witness;
        for (own_answer, answer) in [(&mut self.undecided, undecided), (&mut self.unfiltered, unfiltered)] {
            answer.into_iter().for_each(|answer| own_answer.get_or_insert_default().append(*answer));
        }
        self.unknown_value_carrier_count += unknown_value_carrier_count;
        self.unknown_quality_carriers.insert_all(&unknown_quality_carriers);
        self.unknown_quality_carrier_count += unknown_quality_carrier_count;
        self.evidence.merge(&evidence);
        let mut other_groups = groups.into_iter();
        for (totals, other_totals) in self.groups.iter_mut().zip(&mut other_groups) {
            let GroupTotals { carriers, allele_count, covered_people, carrier_count, sample_count, has_withheld_call } =
                other_totals;
            totals.has_withheld_call |= has_withheld_call;
            assert_eq!(carrier_count + sample_count, 0, "the people of several parts are counted together");
            totals.carriers.insert_all(&carriers);
            totals.allele_count = totals.allele_count.saturating_add(allele_count);
            totals.covered_people.insert_all(&covered_people);
        }
        self.groups.extend(other_groups);
        self.coverage = self.coverage.into_iter().chain(coverage).reduce(Coverage::combine);
        self.rows.append(&rows);
        self.cluster_tile_indexes.extend(cluster_tile_indexes);
        self.segment_seeds.extend(segment_seeds);
        self.possible_intervals.extend(possible_intervals);
        self.segments.extend(segments);
        self.saturated_intervals.extend(saturated_intervals);
        self.baseline.append(baseline);
    }

    /// Adds what has no row in `first_base`, the answer for the first base of this answer's selection, which also has
    /// the variants that start before it.
    pub fn add_earlier_evidence(&mut self, first_base: Self) {
        let Self {
            evidence,
            cluster_tile_indexes,
            segment_seeds,
            possible_intervals,
            // This answer has each row and each base of the selection.
            groups: _,
            rows: _,
            baseline: _,
            saturated_intervals: _,
            has_missing_base: _,
            lacks_required_witness: _,
            // Rows have none of these yet.
            coverage: _,
            carrier_counts: _,
            segments: _,
            dosages: _,
            undecided: _,
            unfiltered: _,
            unknown_value_carrier_count: _,
            unknown_quality_carriers: _,
            unknown_quality_carrier_count: _,
        } = first_base;
        self.evidence.witnesses.merge(&evidence.witnesses);
        self.evidence.reasons |= evidence.reasons;
        self.cluster_tile_indexes.extend(cluster_tile_indexes);
        self.segment_seeds.extend(segment_seeds);
        self.possible_intervals.extend(possible_intervals);
        self.possible_intervals.sort_unstable();
        self.possible_intervals.dedup();
    }

    fn estimate_size(&self) -> usize {
        let sets_size: usize = self.groups.iter().map(|totals| size_of_val(totals.carriers.as_words())).sum();
        let other_answers = [&self.undecided, &self.unfiltered].into_iter().flatten();
        size_of::<Self>()
            + self.dosages.as_ref().map_or(0, |dosages| dosages.memory_size())
            + sets_size
            + size_of_val(self.unknown_quality_carriers.as_words())
            + self.rows.byte_count()
            + self.baseline.byte_count()
            + other_answers.map(|answer| answer.estimate_size()).sum::<usize>()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskAnswer {
    /// One result for each lookup.
    Lookup(LookupResults),
    Region(Box<RegionAnswer>),
}

impl TaskAnswer {
    /// Adds the answer to the next part of the same operation.
    ///
    /// # Panics
    /// If the two are of different kinds.
    pub fn append(&mut self, other: Self) {
        match (self, other) {
            (Self::Lookup(results), Self::Lookup(other_results)) => results.append(other_results),
            (Self::Region(answer), Self::Region(other_answer)) => answer.append(*other_answer),
            _ => panic!("the parts of an operation have one kind"),
        }
    }

    /// Returns whether the later parts of `operation` cannot change the answer.
    pub fn decides(&self, operation: &Operation) -> bool {
        matches!((operation, self), (Operation::Exists(_), Self::Region(answer)) if answer.evidence.counts.has_carrier)
    }

    /// Estimates the size of the encoded answer.
    pub fn estimate_size(&self) -> usize {
        match self {
            Self::Lookup(results) => {
                let details = results.runs().iter().filter_map(|(_, result)| result.details.as_deref());
                size_of_val(results.runs()) + details.map(LookupDetails::estimate_size).sum::<usize>()
            }
            Self::Region(answer) => answer.estimate_size(),
        }
    }
}
