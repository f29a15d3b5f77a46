//! Answers a lookup from a list of variants without their counts, where that suffices.

use fedvar_genome::ambiguity::compute_affected_bases;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use smallvec::SmallVec;

use super::Evaluator;
use super::cursors::TrackWindow;
use super::segments::is_segment;
use crate::answer::{LookupDetails, LookupResult};
use crate::baseline::BaselineView;
use crate::block::Row;
use crate::call::Call;
use crate::callability::Callability;
use crate::composite_query::CompositeQuery;
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::keys::{BaseState, Cluster};
use crate::operation::Lookup;
use crate::sample_set::SetDecoder;
use crate::{EvaluateError, SitesOnlyEvidence};

/// What the lines of a variant show about all people of the strata.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct KeyBits(pub u8);

const HAS_CARRIER: u8 = 1;
const HAS_UNCOUNTED_EVIDENCE: u8 = 2;
/// Somebody is on a line of the variant.
const IS_LISTED: u8 = 4;
/// Somebody has a call on it that is no [`crate::Genotype::is_half_call`].
const HAS_CALL: u8 = 8;
/// A call without a line. It marks a variant that does not exist and has withdrawn evidence.
const WITHDRAWN_EVIDENCE_BITS: u8 = HAS_CALL;
/// The bits above are repeated from this one on, for the lines that pass FILTER.
const PASSING_SHIFT: u8 = 4;

impl KeyBits {
    /// A carrier on a line that passes FILTER, and on one that fails; only reference calls; and a line without GT.
    pub const FREQUENT: [Self; 4] = [
        Self::from_passing(HAS_CARRIER | IS_LISTED | HAS_CALL),
        Self(HAS_CARRIER | IS_LISTED | HAS_CALL),
        Self::from_passing(IS_LISTED | HAS_CALL),
        Self::from_passing(HAS_UNCOUNTED_EVIDENCE),
    ];

    const fn from_passing(bits: u8) -> Self {
        Self(bits | bits << PASSING_SHIFT)
    }

    pub fn from_row(row: &Row<'_>) -> Result<Self, EvaluateError> {
        let mut bits = 0;
        for (pass_only, shift) in [(false, 0), (true, PASSING_SHIFT)] {
            let mut own_bits = HAS_UNCOUNTED_EVIDENCE * u8::from(row.has_uncounted_evidence(pass_only)?);
            let mut has_withdrawn_evidence = false;
            own_bits |= IS_LISTED * u8::from(row.sites_only_evidence == SitesOnlyEvidence::Unconfirmed);
            row.visit_classes(|class, _| {
                if let Some(genotype) = class.call.get_genotype(pass_only) {
                    let carrier_bit = HAS_CARRIER * u8::from(genotype.copy_count > 0);
                    own_bits |= IS_LISTED
                        | carrier_bit
                        | (HAS_CALL * u8::from(genotype.called_count > 0 && !genotype.is_half_call));
                }
                has_withdrawn_evidence |= class.call.has_withdrawn_evidence(pass_only);
                Ok(())
            })?;
            let exists = own_bits & (HAS_CARRIER | HAS_UNCOUNTED_EVIDENCE) != 0;
            bits |= if has_withdrawn_evidence && !exists { WITHDRAWN_EVIDENCE_BITS } else { own_bits } << shift;
        }
        Ok(Self(bits))
    }

    fn select_bits(self, pass_only: bool) -> u8 {
        if pass_only { self.0 >> PASSING_SHIFT } else { self.0 & ((1 << PASSING_SHIFT) - 1) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ListedKey {
    pub variant: Variant,
    pub attributes: VariantAttributes,
    pub bits: KeyBits,
    /// Somebody can have a callability in its span, even without [`BaseState::has_unmarked_tracks`].
    pub may_have_tracks: bool,
}

/// What the Keys pages hold about one lookup.
#[derive(Default)]
pub(crate) struct KeyWindow {
    /// At least those that can match, overlap or be related, and the members of `clusters`.
    pub keys: SmallVec<[ListedKey; 4]>,
    /// At least those that can be related.
    pub clusters: SmallVec<[Cluster; 2]>,
    /// Of the bases whose callability counts.
    pub bases: BaseState,
    /// The result of [`Evaluator::may_have_composite`].
    pub may_have_composite: bool,
}

fn is_composite(variant: &Variant) -> bool {
    let class = VariantClass::from_variant(variant, VariantAttributes::default());
    class == VariantClass::Mnv || class.is_complex()
}

impl Evaluator<'_> {
    /// Returns how many of the first `lookups`, at least one, have the same result in a dataset without any variant
    /// in `empty_interval`: the spelled variants of one type, up to the next change of coverage.
    pub fn count_equal_lookups(&self, lookups: &[Lookup], empty_interval: Interval) -> usize {
        let [first, _, ..] = lookups else { return 1 };
        let classify = |lookup: &Lookup| RowKey::new(&lookup.variant, Default::default()).classify();
        let covered_interval =
            Interval::new(first.variant.position, self.coverage.find_next_edge(first.variant.position));
        let types = classify(first);
        let is_equal = |lookup: &&Lookup| {
            empty_interval.contains(lookup.interval)
                && covered_interval
                    .contains(lookup.variant.span().enclose(compute_affected_bases(&lookup.variant, self.sequence)))
                && lookup.breakend_contig.is_none()
                && classify_allele(&lookup.variant.alternate) == AlleleKind::Sequence
                && classify(lookup) == types
                && self.options.can_keep_query(&lookup.variant)
        };
        lookups.iter().take_while(is_equal).count().max(1)
    }

    /// Returns false only if nobody carries a composite of several keys that is related to `lookup`, or for a region,
    /// of any keys.
    pub(crate) fn may_have_composite(&self, lookup: &Lookup, window: &KeyWindow) -> bool {
        let is_region = lookup.composite_region.is_some();
        // For such a query, all variants are one cluster.
        let ignores_gaps = || !is_region && is_composite(&lookup.variant);
        if window.keys.is_empty() || (window.clusters.is_empty() && !is_region && !ignores_gaps()) {
            return false;
        }
        let matcher = lookup.create_matcher(self.contig, self.sequence);
        let region_query = lookup.composite_region.map(|region| self.create_region_query(region));
        let Some(query) = region_query.or_else(|| CompositeQuery::from_variant(&matcher, self.sequence)) else {
            return false;
        };
        let is_member = |key: &&ListedKey| {
            key.bits.select_bits(self.options.pass_only) != 0 && (is_region || !matcher.matches(&key.variant))
        };
        let needs_carriers = |is_selected: &dyn Fn(&Variant) -> bool| {
            let keys = window.keys.iter().filter(|key| is_selected(&key.variant)).filter(is_member);
            query.needs_carriers(keys.map(|key| RowKey::new(&key.variant, key.attributes)))
        };
        if ignores_gaps() || window.clusters.iter().any(Cluster::has_unknown_members) {
            return needs_carriers(&|_| true);
        }
        window.clusters.iter().any(|cluster| needs_carriers(&|variant| cluster.has_position(variant.position)))
            || (is_region && needs_carriers(&is_composite))
    }

    /// Returns `None` if the answer needs counts.
    ///
    /// For [`crate::EvaluationOptions::is_existence_test`], a count only tells whether it is positive.
    pub(crate) fn look_up_in_keys(&self, lookup: &Lookup, window: &KeyWindow) -> Option<LookupResult> {
        if lookup.breakend_contig.is_some() {
            return None;
        }
        if lookup.composite_region.is_some() {
            return (!window.may_have_composite).then(LookupResult::default);
        }
        let (keys, matcher) = (&window.keys, lookup.create_matcher(self.contig, self.sequence));
        let (mut result, mut matching_bits, mut has_related_variant) = (LookupResult::default(), 0, false);
        let (mut last_end, mut needs_blocks) = (0, window.bases.has_unmarked_tracks);
        let bases = compute_affected_bases(&lookup.variant, self.sequence);
        for ListedKey { variant, attributes, bits, may_have_tracks } in keys {
            let key = RowKey::new(variant, *attributes);
            if let Some(possible) = key.get_possible_interval(self.options.pass_only)
                && matcher.relates_possible(&possible)
            {
                return None;
            }
            if key.is_possible() {
                continue;
            }
            needs_blocks |= *may_have_tracks && key.span.overlaps(bases);
            let (unfiltered_bits, bits) = (bits.select_bits(false), bits.select_bits(self.options.pass_only));
            // Only its carriers show whether it is a part of the queried variant.
            if bits != 0
                && is_segment(&key)
                && key.span.overlaps(lookup.interval)
                && !lookup.is_small_variant()
                && !matcher.matches(variant)
            {
                return None;
            }
            let is_related = bits != 0 && matcher.relate(self.contig, variant, *attributes).is_some();
            if !is_related && !key.span.overlaps(lookup.search_interval.enclose(lookup.variant.span())) {
                continue;
            }
            // The bits are those of everybody, and do not tell who is missing or homozygous.
            if self.groups.is_some() || bits == WITHDRAWN_EVIDENCE_BITS {
                return None;
            }
            needs_blocks |= bits & HAS_CARRIER != 0 && key.deletes_bases(bases);
            if matcher.matches(variant) {
                let has_only_failing_hits =
                    bits != unfiltered_bits && bits & (HAS_CARRIER | HAS_UNCOUNTED_EVIDENCE) == 0;
                if has_only_failing_hits || !self.options.keeps_variant(&key, self.sequence) {
                    return None;
                }
                matching_bits |= bits;
                if bits & (HAS_CARRIER | HAS_UNCOUNTED_EVIDENCE) != 0 {
                    last_end = last_end.max(variant.end);
                }
                continue;
            }
            has_related_variant |= is_related;
            if bits & (HAS_CARRIER | HAS_UNCOUNTED_EVIDENCE) != 0 && key.span.overlaps(lookup.variant.span()) {
                result.overlapping_variants.push(key.compute_hash());
            }
        }
        if matching_bits & (HAS_CARRIER | HAS_UNCOUNTED_EVIDENCE) == 0 {
            has_related_variant |= window.may_have_composite;
        }
        let key = lookup.create_key(last_end, self.coverage, self.sequence);
        self.add_variant_coverage(&key, &mut result);
        if matching_bits == 0 && !has_related_variant {
            let mut details = LookupDetails::default();
            if needs_blocks {
                (result.counts, result.has_witness) = (self.count_certain_witness(&key, bases, &window.bases)?, true);
            } else {
                let baselines = TrackWindow::default().count_baselines(self, &key, &[], &[]).ok()?;
                self.count_matching_rows(lookup, (&key, &baselines), &[], &[], &mut result, &mut details).ok()?;
                result.has_witness = self.find_witness(&key, &result.counts, &[], &[], &[]).ok()?;
            }
            details.is_excluded = !self.options.can_keep_query(&lookup.variant);
            result.set_details(details);
            return Some(result);
        }
        let count_bit = |bit| i32::from(matching_bits & bit != 0);
        result.is_listed = matching_bits & IS_LISTED != 0;
        result.counts.carrier_count = count_bit(HAS_CARRIER);
        result.counts.called_sample_count = count_bit(HAS_CALL);
        result.counts.uncounted_evidence_count = count_bit(HAS_UNCOUNTED_EVIDENCE);
        if result.counts.exists() {
            result.overlapping_variants.clear();
        }
        result.has_witness = result.counts.has_genotypes();
        // A carrier stays one whatever their ploidy, but a female's reference call on Y is no call.
        let is_decided =
            result.counts.exists() || (result.has_witness && !has_related_variant && self.uses_stored_people());
        (self.options.is_existence_test && is_decided).then_some(result)
    }

    /// For an existence test of the unlisted `key`, returns the counts of one witness of its affected `bases`, if
    /// `state` shows that there is one.
    fn count_certain_witness(&self, key: &RowKey<'_>, bases: Interval, state: &BaseState) -> Option<VariantCounts> {
        let (types, span) = (key.classify(), key.get_certain_interval().enclose(bases));
        let needs_more = !self.options.is_existence_test || self.options.returns_carriers;
        let is_divided = !self.uses_stored_strata() || self.list_groups().count() > 1;
        if needs_more
            || is_divided
            || !TypeSet::SMALL.contains(types)
            || self.coverage.find_next_edge(span.start) < span.end
        {
            return None;
        }
        let group = self.list_groups().next()?;
        let witnesses = state.find_witnesses(|stratum| self.get_person_counts(group)[stratum as usize])?;
        let callability = if witnesses.are_called { Callability::from_reference_call(2) } else { Callability::NONE };
        let (coverage, mut counts) =
            (self.coverage.cover_variant(witnesses.stratum, span, types), VariantCounts::default());
        counts.add_people(1, (&Call::default(), callability), coverage, false);
        (counts.has_genotypes() && (counts.called_sample_count > 0) == witnesses.are_called).then_some(counts)
    }

    /// Adds to `sum` the counts of `own_rows`, which are at most one, and the baseline of the small variant `query`.
    /// `people` are as in [`Self::look_up_in_rows`].
    #[inline]
    pub(crate) fn add_variant_counts(
        &self,
        (query, types): (&RowKey<'_>, TypeSet),
        own_rows: &[Row<'_>],
        people: &[(u32, Callability, i32)],
        sum: &mut VariantCounts,
    ) -> Option<()> {
        match own_rows {
            [] => {}
            [row] => *sum += self.count_row(row, &mut SetDecoder::default()).ok()?.counts,
            _ => return None,
        }
        let baseline =
            BaselineView { coverage: self.coverage, person_counts: self.strata.person_counts(), tracks: &[] };
        baseline
            .count_strata(people.iter().copied(), query.get_certain_interval(), types)
            .for_each(|counts| *sum += counts);
        Some(())
    }

    /// Answers a lookup of the small variant `query` that has no related variant outside `rows`. `people` has the
    /// stratum, the lowest callability and the number of people of each track over its counted bases, in that order.
    ///
    /// Returns `None` unless the counts of the variant's own row and of the tracks are the whole answer.
    pub(crate) fn look_up_in_rows(
        &self,
        lookup: &Lookup,
        query: &RowKey<'_>,
        rows: &[Row<'_>],
        people: &[(u32, Callability, i32)],
    ) -> Option<LookupResult> {
        self.options.keeps_every_variant().then_some(())?;
        let (mut result, decoder) = (LookupResult::default(), &mut SetDecoder::default());
        let (span, mut needs_witness_search) =
            (query.get_certain_interval(), query.classify() != VariantClass::Snv.into());
        for row in rows {
            let counter = self.count_row(row, decoder).ok()?;
            if row.key == *query {
                (!self.has_withdrawn_evidence(row, decoder).ok()?).then_some(())?;
                (result.counts, result.is_listed, needs_witness_search) = (counter.counts, counter.is_listed, true);
                continue;
            }
            let (variant, matcher) = (row.key.to_variant(), lookup.create_matcher(self.contig, self.sequence));
            if matcher.matches(&variant) || matcher.relate(self.contig, &variant, row.key.attributes).is_some() {
                return None;
            }
            needs_witness_search |= row.key.deletes_bases(span);
            if counter.counts.exists() && row.key.span.overlaps(query.span) {
                result.overlapping_variants.push(row.key.compute_hash());
            }
        }
        self.add_variant_coverage(query, &mut result);
        self.add_variant_counts((query, query.classify()), &[], people, &mut result.counts)?;
        result.has_witness = result.counts.has_genotypes();
        if result.counts.exists() {
            result.overlapping_variants.clear();
        }
        (result.counts.exists() || !needs_witness_search).then_some(result)
    }
}
