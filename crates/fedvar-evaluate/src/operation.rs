//! The questions that an evaluator answers about one contig of one dataset.

use fedvar_consequence::{ConsequenceFilter, Match};
use fedvar_genome::ambiguity::compute_affected_bases;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage_class::CoverageClass;
use fedvar_genome::filter::VariantFilter;
use fedvar_genome::haplotype::list_short_changes;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::{VariantMatcher, find_stated_end};
use fedvar_genome::misreading::Misreading;
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};
use fedvar_genome::possible_interval::{Placement, PossibleInterval};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use serde::{Deserialize, Serialize};

use crate::coverage::ContigCoverage;
use crate::key::RowKey;
use crate::quality::CallFilter;

pub(crate) const SEQUENCE_INVARIANT: &str = "a consequence filter is planned only on a contig of the reference";

/// The variants whose certain interval overlaps `interval` and whose position is at least `min_position`.
///
/// A plan splits a region, or a union of regions, into ascending selections, and sets each
/// `min_position` to one past the previous selection's end (0 for the first). Every variant then
/// belongs to exactly one selection, and the rows of consecutive selections are in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Selection {
    pub interval: Interval,
    pub min_position: u64,
}

impl Selection {
    /// The variants that overlap `interval`.
    pub fn overlapping(interval: Interval) -> Self {
        Self { interval, min_position: 0 }
    }

    /// The variants that start in `interval`.
    pub fn starting_in(interval: Interval) -> Self {
        Self { interval, min_position: interval.start }
    }

    #[inline]
    pub fn selects(self, certain_interval: Interval) -> bool {
        certain_interval.overlaps(self.interval) && certain_interval.start >= self.min_position
    }

    /// Returns whether a variant that starts before `interval` can be selected.
    pub fn has_earlier_variants(self) -> bool {
        self.min_position < self.interval.start
    }
}

/// What the reference around a variant implies for its lookups. It is the same for all datasets of an assembly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Surroundings {
    /// Every matching, overlapping or related variant overlaps it, wherever in a repeat it is written.
    pub interval: Interval,
    /// See [`fedvar_genome::haplotype::compute_neighborhood`].
    pub neighborhood: Interval,
}

impl Surroundings {
    /// Returns those that suffice with [`EvaluationOptions::is_count_only`].
    pub fn for_counts(variant: &Variant, sequence: Option<&dyn ContigSequence>) -> Self {
        let interval = variant.span().enclose(compute_affected_bases(variant, sequence));
        Self { interval, neighborhood: interval }
    }

    pub fn new(contig: &ContigKey, variant: &Variant, sequence: Option<&dyn ContigSequence>) -> Self {
        let matcher = VariantMatcher::new(contig, variant, None, sequence);
        let interval = matcher.get_interval().enclose(compute_affected_bases(variant, sequence));
        Self { interval, neighborhood: matcher.get_neighborhood() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lookup {
    /// A normalized variant. A symbolic ALT matches every `end`.
    pub variant: Variant,
    /// What the query's text means if it is read as VCF fields and not as SPDI.
    pub other_reading: Option<Box<Variant>>,
    /// Every matching, overlapping or related variant overlaps it.
    pub interval: Interval,
    /// Every record with a spelling of `variant` overlaps it.
    pub search_interval: Interval,
    /// See [`Surroundings::neighborhood`]. Without it, each dataset's evaluator computes it.
    pub neighborhood: Option<Interval>,
    /// Set to the contig of the breakend `variant` if the intervals are those of its mate, where nothing matches.
    pub breakend_contig: Option<ContigKey>,
    /// Set if the lookup only searches for the composites that are related to this part of a region, and not for `variant`.
    pub composite_region: Option<Interval>,
    /// The keys of the evaluated dataset have shown that nobody carries a related cluster.
    #[serde(skip)]
    pub has_no_composite: bool,
}

impl Lookup {
    /// `search_interval` is the result of [`fedvar_genome::normalize::compute_search_interval`].
    pub fn new(
        contig: &ContigKey,
        variant: Variant,
        other_reading: Option<Variant>,
        search_interval: Interval,
    ) -> Self {
        let interval = VariantMatcher::new(contig, &variant, other_reading.as_ref(), None).get_aligned_interval();
        let interval = interval.enclose(compute_affected_bases(&variant, None));
        Self {
            variant,
            other_reading: other_reading.map(Box::new),
            interval,
            search_interval,
            neighborhood: None,
            breakend_contig: None,
            composite_region: None,
            has_no_composite: false,
        }
    }

    /// Returns the lookup with an `interval` that includes the related variants elsewhere in a repeat.
    pub fn with_surroundings(self, Surroundings { interval, neighborhood }: Surroundings) -> Self {
        Self { interval: self.interval.enclose(interval), neighborhood: Some(neighborhood), ..self }
    }

    pub(crate) fn create_matcher<'a>(
        &'a self,
        contig: &'a ContigKey,
        sequence: Option<&'a dyn ContigSequence>,
    ) -> VariantMatcher<'a> {
        VariantMatcher::new(contig, &self.variant, self.other_reading.as_deref(), sequence)
            .with_neighborhood(self.neighborhood)
    }

    /// Returns the variant with the span that decides who is covered. For a symbolic ALT, that includes the stated
    /// end, and `last_end`, the last end of the dataset's existing variants that match. A record whose POS is in a
    /// gap would be missing whatever its end, so the stated end does not apply there unless a variant matches.
    /// Nor does the end of a spelled structural variant, for which `last_end` is 0 without a match.
    pub(crate) fn create_key(
        &self,
        last_end: u64,
        coverage: &ContigCoverage,
        sequence: Option<&dyn ContigSequence>,
    ) -> RowKey<'_> {
        let key = RowKey::from_query(&self.variant, sequence);
        if classify_allele(key.alternate) != AlleleKind::Symbolic {
            let position = key.span.start;
            let is_unread = last_end == 0 && self.is_spelled_structural() && coverage.is_in_structural_gap(position);
            return if is_unread {
                RowKey { span: Interval::new(position, position), attributes: Default::default(), ..key }
            } else {
                key
            };
        }
        let is_unread = last_end <= key.span.end && coverage.is_in_structural_gap(key.span.start);
        let stated_end = find_stated_end(&self.variant, self.other_reading.as_deref()).filter(|_| !is_unread);
        let end = stated_end.unwrap_or(last_end);
        RowKey { span: Interval::new(key.span.start, key.span.end.max(end)), ..key }
    }

    /// Returns whether it looks up a structural variant whose end the query gives.
    pub(crate) fn has_extent(&self) -> bool {
        let end = find_stated_end(&self.variant, self.other_reading.as_deref()).unwrap_or(self.variant.end);
        end > self.variant.position && !self.is_small_variant()
    }

    pub(crate) fn is_spelled_structural(&self) -> bool {
        let key = RowKey::new(&self.variant, Default::default());
        !TypeSet::SMALL.contains(key.classify()) && classify_allele(key.alternate) == AlleleKind::Sequence
    }

    /// Returns whether it looks up a small variant that is spelled out.
    #[inline]
    pub fn is_small_variant(&self) -> bool {
        let types = RowKey::new(&self.variant, Default::default()).classify();
        self.composite_region.is_none()
            && TypeSet::SMALL.contains(types)
            && classify_allele(&self.variant.alternate) == AlleleKind::Sequence
    }

    /// Returns an interval that contains every base on which the result for a small variant depends.
    #[inline]
    pub fn enclose_intervals(&self) -> Interval {
        self.interval.enclose(self.search_interval).enclose(self.variant.span())
    }

    #[inline]
    pub fn is_breakend(&self) -> bool {
        classify_allele(&self.variant.alternate) == AlleleKind::Breakend
    }

    /// Returns the contig of the mate of a breakend on `contig`, and the lookup of the related variants there.
    pub fn create_mate_search(&self, contig: &ContigKey) -> Option<(ContigKey, Self)> {
        let (mate_contig, interval) = VariantMatcher::new(contig, &self.variant, None, None).get_mate_interval()?;
        let breakend_contig = Some(contig.clone());
        Some((
            mate_contig,
            Self { interval, search_interval: interval, neighborhood: None, breakend_contig, ..self.clone() },
        ))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    Lookup(Vec<Lookup>),
    /// Can stop at the first variant with a carrier.
    Exists(Selection),
    Count(Selection),
    Rows(Selection),
}

impl Operation {
    pub fn get_selection(&self) -> Option<Selection> {
        match *self {
            Self::Lookup(_) => None,
            Self::Exists(selection) | Self::Count(selection) | Self::Rows(selection) => Some(selection),
        }
    }

    /// Returns the same operation on `selection`. A lookup has no selection, and is returned as it is.
    pub fn with_selection(&self, selection: Selection) -> Self {
        match self {
            Self::Lookup(_) => self.clone(),
            Self::Exists(_) => Self::Exists(selection),
            Self::Count(_) => Self::Count(selection),
            Self::Rows(_) => Self::Rows(selection),
        }
    }
}

/// The parts of a query that apply to each of its operations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EvaluationOptions {
    pub pass_only: bool,
    /// The blocks must have been built for it.
    pub calls: CallFilter,
    /// Above 1, a count returns [`crate::RegionAnswer::dosages`], and has no hit before [`crate::RegionAnswer::count_people`].
    pub min_dosage: u32,
    pub filter: Option<Box<VariantFilter>>,
    /// Only for a region, and only beside `filter`, which has the variant types that it can keep.
    pub consequences: Option<Box<ConsequenceFilter>>,
    /// Sorted variants that the query leaves out, such as the common ones.
    pub excluded_variants: Vec<Variant>,
    /// Only for a region: other sorted variants that it leaves out, and that may meet `max_carrier_frequency`.
    pub possibly_rare_variants: Vec<Variant>,
    /// A composite of `excluded_variants` meets `max_carrier_frequency` if it has at most this many carriers.
    pub max_rare_carrier_count: u32,
    /// Variants whose certain or possible interval ends before this position are left out.
    pub min_end: u64,
    /// A region returns [`crate::RegionAnswer::possible_intervals`], also beside a hit, in place of their reason.
    /// Those that `pass_only` hides have no carriers.
    pub lists_possible_intervals: bool,
    /// A lookup returns who its carriers are.
    pub returns_carriers: bool,
    /// Only the verdict of a lookup is used, and the people who are covered.
    pub is_existence_test: bool,
    /// Only counts and rows are used, so a miss searches for no related variant and no witness.
    pub is_count_only: bool,
    /// The people of a region cannot make it absent, so a miss searches only for the reasons against that.
    pub skips_witnesses: bool,
    /// For a region on X: the query also has the bases of Y at which the alleles that leave its pseudoautosomal part count.
    pub counts_crossing_alleles: bool,
    /// Only beside `filter`: an existence test returns only [`crate::RegionAnswer::segments`]. A worker sets it.
    #[serde(skip)]
    pub lists_segments: bool,
    /// Only beside `filter`: an existence test returns only the breakends that can be translocations, as possible
    /// intervals or as their reason. A worker sets it.
    #[serde(skip)]
    pub searches_breakends: bool,
}

impl EvaluationOptions {
    /// Returns the options of the second evaluation that a miss needs, because it is absent only if it is absent without
    /// `pass_only` and `calls`. Returns `None` if those hide nothing, or if the verdict is not used.
    pub fn show_all_calls(&self) -> Option<Self> {
        let hides_calls = self.pass_only || self.calls != CallFilter::All;
        (hides_calls && !self.is_count_only && !self.lists_possible_intervals).then(|| Self {
            pass_only: false,
            calls: CallFilter::All,
            returns_carriers: false,
            is_existence_test: true,
            skips_witnesses: true,
            ..self.clone()
        })
    }

    /// Returns whether no option is a condition on variants. [`Self::select_totals`] tells whether totals apply.
    #[inline]
    pub(crate) fn keeps_every_variant(&self) -> bool {
        let Self {
            filter,
            consequences,
            excluded_variants,
            possibly_rare_variants,
            max_rare_carrier_count: _,
            min_end,
            pass_only: _,
            calls: _,
            min_dosage: _,
            lists_possible_intervals: _,
            returns_carriers: _,
            is_existence_test: _,
            is_count_only: _,
            skips_witnesses: _,
            counts_crossing_alleles: _,
            lists_segments: _,
            searches_breakends: _,
        } = self;
        filter.is_none()
            && consequences.is_none()
            && excluded_variants.is_empty()
            && possibly_rare_variants.is_empty()
            && *min_end == 0
    }

    #[inline]
    pub(crate) fn keeps_variant(&self, key: &RowKey<'_>, sequence: Option<&dyn ContigSequence>) -> bool {
        if self.keeps_every_variant() {
            return true;
        }
        let variant = key.to_variant();
        key.get_certain_interval().end >= self.min_end
            && self.filter.as_ref().is_none_or(|filter| filter.matches(&variant, key.attributes))
            && self.excluded_variants.binary_search(&variant).is_err()
            && self.possibly_rare_variants.binary_search(&variant).is_err()
            && self.consequences.as_ref().is_none_or(|filter| {
                let sequence = sequence.expect(SEQUENCE_INVARIANT);
                filter.matches(&variant, key.attributes, sequence) && Misreading::find(&variant, sequence).is_none()
            })
    }

    /// Returns whether a variant that the invalid `key` can stand for may be kept.
    pub(crate) fn may_keep_misreading(
        &self,
        key: &RowKey<'_>,
        misreading: Misreading,
        sequence: &dyn ContigSequence,
    ) -> bool {
        let may_keep = |variant: &Variant| {
            let key = RowKey::from_query(variant, Some(sequence));
            self.keeps_variant(&key, Some(sequence)) || self.may_keep_variant(&key, Some(sequence))
        };
        let may_have_consequence = |variant: &Variant| {
            let attributes = Default::default();
            self.consequences.as_ref().is_none_or(|filter| filter.classify(variant, attributes, sequence) != Match::No)
        };
        let list_changes = || list_short_changes(key.span, sequence).into_iter();
        match misreading {
            Misreading::Exchanged(variant) => may_keep(&variant),
            // Its other readings have the same carriers, and so its frequency.
            _ if key.span.end < self.min_end || self.excluded_variants.binary_search(&key.to_variant()).is_ok() => {
                false
            }
            Misreading::Substitution => {
                list_changes().any(|change| change.reference.len() == change.alternate.len() && may_keep(&change))
            }
            Misreading::Unknown => {
                self.get_types().overlaps(TypeSet::SMALL.union(key.classify()))
                    && list_changes().any(|change| may_have_consequence(&change))
            }
        }
    }

    /// Returns whether `key` fails the filter, and may be another spelling of a variant that passes, or may have the
    /// consequence in another way, or may be rare.
    pub(crate) fn may_keep_variant(&self, key: &RowKey<'_>, sequence: Option<&dyn ContigSequence>) -> bool {
        let Some(filter) = self.filter.as_ref().filter(|_| key.get_certain_interval().end >= self.min_end) else {
            return false;
        };
        let variant = key.to_variant();
        let classify_consequence = || {
            self.consequences.as_ref().map_or(Match::Certain, |filter| {
                filter.classify(&variant, key.attributes, sequence.expect(SEQUENCE_INVARIANT))
            })
        };
        match filter.matches(&variant, key.attributes) {
            true if self.possibly_rare_variants.binary_search(&variant).is_ok() => classify_consequence() != Match::No,
            true => classify_consequence() == Match::Possible,
            false => filter.may_match(&variant, key.attributes) && classify_consequence() != Match::No,
        }
    }

    pub(crate) fn is_protein_target(&self) -> bool {
        self.consequences.as_ref().is_some_and(|filter| filter.is_protein_target())
    }

    /// Returns whether `key` has the change of a protein target, whatever the other conditions say.
    pub(crate) fn has_protein_change(&self, key: &RowKey<'_>, sequence: Option<&dyn ContigSequence>) -> bool {
        let filter = self.consequences.as_ref().filter(|filter| filter.is_protein_target());
        filter.is_some_and(|filter| {
            filter.matches(&key.to_variant(), key.attributes, sequence.expect(SEQUENCE_INVARIANT))
        })
    }

    /// Returns whether a region can keep the variant of `possible`.
    pub(crate) fn keeps_possible(&self, possible: &PossibleInterval) -> bool {
        // A symbolic insertion is after its only base.
        let reach =
            possible.interval.extend_right(possible.types.contains(VariantClass::SymbolicInsertion.into()).into());
        possible.interval.end >= self.min_end
            && (!self.searches_breakends || matches!(possible.placement, Placement::Mate(_)))
            && self.consequences.as_ref().is_none_or(|filter| filter.overlaps_target(reach))
            && self.filter.as_ref().is_none_or(|filter| filter.keeps_possible(possible))
            && (self.excluded_variants.is_empty()
                || self.excluded_variants.binary_search(&possible.to_excluded_variant()).is_err())
    }

    /// Returns false if every variant that matches `query` is left out, whatever a dataset holds.
    pub(crate) fn can_keep_query(&self, query: &Variant) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.can_keep_query(query))
            && (classify_allele(&query.alternate) != AlleleKind::Sequence
                || self.excluded_variants.binary_search(query).is_err())
    }

    /// Returns the variant types that a region is queried for.
    pub fn get_types(&self) -> TypeSet {
        self.filter.as_ref().map_or(TypeSet::ALL, |filter| filter.compute_queried_types())
    }

    /// Returns the types whose genotypes support "absent" in a region. Structural calls show nothing about small variants.
    pub(crate) fn get_supporting_types(&self) -> TypeSet {
        let types = self.get_types();
        if self.consequences.as_ref().is_some_and(|filter| filter.get_condition().requires_copy_number_change()) {
            // Another type can only be related, so a caller of insertions shows nothing either.
            let change_types = types.intersect(CoverageClass::CopyNumber.get_types());
            return if change_types == TypeSet::NONE { types } else { change_types };
        }
        if types.overlaps(TypeSet::SMALL) { types.intersect(TypeSet::SMALL) } else { types }
    }
}
