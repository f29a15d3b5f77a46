//! Answers a lookup from a list of variants without their counts, where that suffices.

use fedvar_genome::ambiguity::compute_affected_bases;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::{TypeSet, VariantClass};

use super::Evaluator;
use crate::answer::{LookupDetails, LookupResult};
use crate::block::Row;
use crate::composite_query::CompositeQuery;
use crate::key::RowKey;
use crate::operation::Lookup;
use crate::{EvaluateError, SitesOnlyEvidence};

/// What the lines of a variant show about all people of the strata.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyBits(pub u8);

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

    /// Those of a key that [`RowKey::is_invariant`]. It spans bases with tracks outside the small variants with people.
    pub const TRACKS: Self = Self::FREQUENT[2];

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

    /// Returns whether somebody can have a callability in the span of `key`, in a dataset without blocks.
    pub fn may_have_tracks(self, key: &RowKey<'_>) -> bool {
        self.0 & (IS_LISTED | WITHDRAWN_EVIDENCE_BITS) != 0 && TypeSet::SMALL.contains(key.classify())
    }

    fn select_bits(self, pass_only: bool) -> u8 {
        if pass_only { self.0 >> PASSING_SHIFT } else { self.0 & ((1 << PASSING_SHIFT) - 1) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedKey {
    pub variant: Variant,
    pub attributes: VariantAttributes,
    pub bits: KeyBits,
    /// See [`crate::mark_clustered_rows`].
    pub may_be_clustered: bool,
    /// If false, another key spans each of its bases at which somebody has a callability.
    pub may_have_tracks: bool,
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

    fn may_have_composite(&self, matcher: &VariantMatcher<'_>, lookup: &Lookup, keys: &[ListedKey]) -> bool {
        let keys = self.select_composite_keys(keys, is_composite(&lookup.variant));
        keys.len() > 1
            && CompositeQuery::from_variant(matcher, self.sequence).is_some_and(|query| query.needs_carriers(keys))
    }

    /// Returns the `keys` that can be in a composite. For a query that `ignores_gaps`, all variants are one cluster.
    fn select_composite_keys<'k>(&self, keys: &'k [ListedKey], ignores_gaps: bool) -> Vec<RowKey<'k>> {
        let get_bits = |key: &ListedKey| key.bits.select_bits(self.options.pass_only);
        let possible_keys = keys.iter().filter(|key| ![0, IS_LISTED | HAS_CALL].contains(&get_bits(key)));
        // The marks are those of carriers, and other evidence can be anybody's.
        let has_only_carriers = |key| get_bits(key) & (HAS_CARRIER | HAS_UNCOUNTED_EVIDENCE) == HAS_CARRIER;
        let uses_marks = !ignores_gaps && possible_keys.clone().all(has_only_carriers);
        let keys = possible_keys.filter(|key| !uses_marks || key.may_be_clustered || is_composite(&key.variant));
        keys.map(|key| RowKey::new(&key.variant, key.attributes)).collect()
    }

    /// `keys` are all variants that overlap the lookup's interval. Returns `None` if the answer needs blocks.
    ///
    /// For [`crate::EvaluationOptions::is_existence_test`], the counts of a listed variant are at most 1.
    pub fn look_up_in_keys(&self, lookup: &Lookup, keys: &[ListedKey]) -> Option<LookupResult> {
        // The keys of summaries 3 and 4 are not converted.
        let needs_conversion =
            self.strata.has_version_4_blocks && classify_allele(&lookup.variant.alternate) != AlleleKind::Sequence;
        if lookup.breakend_contig.is_some() || needs_conversion {
            return None;
        }
        if let Some(region) = lookup.composite_region {
            let query = self.create_region_query(region);
            return (!query.needs_carriers(self.select_composite_keys(keys, false))).then(LookupResult::default);
        }
        let matcher = lookup.create_matcher(self.contig, self.sequence);
        let (mut result, mut matching_bits, mut has_related_variant) = (LookupResult::default(), 0, false);
        let (mut last_end, mut needs_blocks) = (0, self.strata.has_blocks());
        let bases = compute_affected_bases(&lookup.variant, self.sequence);
        for ListedKey { variant, attributes, bits, may_have_tracks, .. } in keys {
            let key = RowKey::new(variant, *attributes);
            if let Some(possible) = key.get_possible_interval(self.options.pass_only)
                && matcher.relates_possible(&possible)
            {
                return None;
            }
            if key.is_possible() {
                continue;
            }
            needs_blocks |= *may_have_tracks && key.span.overlaps(bases) && bits.may_have_tracks(&key);
            let (unfiltered_bits, bits) = (bits.select_bits(false), bits.select_bits(self.options.pass_only));
            if key.has_no_variant() {
                continue;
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
            has_related_variant = has_related_variant || self.may_have_composite(&matcher, lookup, keys);
        }
        let key = lookup.create_key(last_end, self.coverage, self.sequence);
        self.add_variant_coverage(&key, &mut result);
        if matching_bits == 0 && !has_related_variant && !needs_blocks {
            let mut details = LookupDetails::default();
            self.count_matching_rows(lookup, &key, &[], &[], &mut result, &mut details).ok()?;
            result.has_witness = self.find_witness(&key, &result.counts, &[], &[], &[]).ok()?;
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
        let is_decided = result.counts.exists() || (result.has_witness && !has_related_variant);
        (self.options.is_existence_test && is_decided).then_some(result)
    }
}
