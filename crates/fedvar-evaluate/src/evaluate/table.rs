//! A fast path for the rows of a dataset with one stratum: counts are linear in the number of people with each call.

use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::{TypeSet, VariantType};

use super::{Evaluator, RowCounter};
use crate::block::Row;
use crate::call::{Call, CallClass, FREQUENT_CALLS};
use crate::callability::Callability;
use crate::counts::{FIELD_COUNT, VariantCounts};
use crate::coverage::{ContigCoverage, VariantCoverage};
use crate::{CallQuality, SitesOnlyEvidence};

/// The counts of one person, padded to whole vectors. The last element is 1 if the person is on a visible line.
type Factors = [i32; (FIELD_COUNT + 1).next_multiple_of(4)];

const CALLABILITIES: [Callability; 2] = [Callability::NONE, Callability::NO_CALL];

pub(super) struct CallTable<'a> {
    contig_coverage: &'a ContigCoverage,
    /// The coverage for which `factors` hold.
    coverage: VariantCoverage,
    /// The type for which every row of the interval has that coverage, if there is one.
    uniform_type: Option<TypeSet>,
    /// For each of [`FREQUENT_CALLS`] and of [`CALLABILITIES`].
    factors: [[Factors; CALLABILITIES.len()]; FREQUENT_CALLS.len()],
}

impl<'a> CallTable<'a> {
    /// Returns a table for the rows that overlap `interval`, or `None` with groups or several strata.
    pub fn new(evaluator: &Evaluator<'a>, interval: Interval) -> Option<Self> {
        if evaluator.groups.is_some() || evaluator.strata.person_counts().len() != 1 {
            return None;
        }
        let (span, types) = (Interval::new(interval.start, interval.start), TypeSet::from_types(&[VariantType::Snv]));
        let compute_factors = |bits, callability| {
            let (mut counter, mut factors) = (RowCounter::new(evaluator, span, types), Factors::default());
            counter.add_class(CallClass { call: Call::from_bits(bits), stratum: 0, callability }, 1);
            factors[..FIELD_COUNT].copy_from_slice(&counter.counts.to_array());
            factors[factors.len() - 1] = counter.is_listed.into();
            factors
        };
        let factors = FREQUENT_CALLS.map(|bits| CALLABILITIES.map(|callability| compute_factors(bits, callability)));
        let contig_coverage = evaluator.coverage;
        let uniform_type = contig_coverage.get_uniform_types(0, interval).map(|_| types);
        Some(Self { contig_coverage, coverage: contig_coverage.cover_variant(0, span, types), uniform_type, factors })
    }

    /// Returns the counts and `is_listed` of [`Evaluator::count_row`], or `None` if the table lacks a class of `row`.
    #[inline(always)]
    pub fn count_row(&self, row: &Row<'_>) -> Option<(VariantCounts, bool)> {
        let (span, types) = (row.key.get_certain_interval(), row.key.classify());
        let has_same_coverage = (Some(types) == self.uniform_type && span.start == span.end)
            || self.contig_coverage.cover_variant(0, span, types) == self.coverage;
        if !has_same_coverage
            || self.coverage.other_type_profiles != 0
            || row.sites_only_evidence != SitesOnlyEvidence::None
        {
            return None;
        }
        let (mut input, mut sums, mut judged) = (row.classes, Factors::default(), VariantCounts::default());
        while !input.is_empty() {
            let (call_index, quality, callability, person_count) = CallClass::decode_frequent(&mut input)?;
            let factors = &self.factors[call_index][CALLABILITIES.iter().position(|&other| other == callability)?];
            for (sum, factor) in sums.iter_mut().zip(factors) {
                *sum = sum.wrapping_add(factor.wrapping_mul(person_count as i32));
            }
            // The factors are those of an unknown quality.
            if quality != CallQuality::Unknown {
                let carrier_count = VariantCounts::from_array(*factors.first_chunk()?).carrier_count;
                let carrier_count = (carrier_count > 0).then_some(person_count as i32)?;
                let low_quality_carrier_count = if quality == CallQuality::Low { carrier_count } else { 0 };
                let unknown_quality_carrier_count = carrier_count.wrapping_neg();
                judged += VariantCounts {
                    low_quality_carrier_count,
                    unknown_quality_carrier_count,
                    ..VariantCounts::default()
                };
            }
        }
        judged += VariantCounts::from_array(*sums.first_chunk()?);
        Some((judged, *sums.last()? != 0))
    }
}
