//! Which precomputed data answers a query exactly.
//!
//! Each function destructures the options without `..`, so a new option does not compile until it is decided here.
//! An option that changes a count must give [`Unsupported`], or become a part of [`TotalsKey`].

use crate::evaluate::Evaluator;
use crate::operation::EvaluationOptions;
use crate::quality::CallFilter;
use crate::strata::Group;

/// A source has no exact answer for the query's options, so a source with more detail must answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unsupported;

/// All options on which precomputed totals depend. A cache of totals has it in its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TotalsKey {
    pub pass_only: bool,
}

impl EvaluationOptions {
    /// Selects the sums over all variants of an interval: those of a page index, of a block or of a shard, the
    /// dosages of each person, the saturated intervals, and the rows of a hot block.
    pub fn select_totals(&self) -> Result<TotalsKey, Unsupported> {
        // No total has a possible row, and the last four change only a lookup or the evidence of a miss.
        let Self {
            pass_only,
            calls,
            min_dosage,
            filter,
            consequences,
            excluded_variants,
            possibly_rare_variants,
            max_rare_carrier_count: _,
            min_end,
            lists_possible_intervals: _,
            returns_carriers: _,
            is_existence_test: _,
            is_count_only: _,
            skips_witnesses: _,
            counts_crossing_alleles: _,
            lists_segments: _,
            searches_breakends: _,
        } = self;
        if *calls != CallFilter::All || *min_dosage > 1 {
            return Err(Unsupported);
        }
        let excludes_variants = !excluded_variants.is_empty() || !possibly_rare_variants.is_empty();
        if filter.is_some() || consequences.is_some() || excludes_variants || *min_end > 0 {
            return Err(Unsupported);
        }
        Ok(TotalsKey { pass_only: *pass_only })
    }

    /// Checks that the bits of keys describe the calls that the query counts.
    pub fn check_keys(&self) -> Result<(), Unsupported> {
        // The bits exist for both values of `pass_only`, and a key has its whole variant for the conditions on it.
        // Keys answer a count only if nobody is listed, so there are no carriers to return.
        let Self {
            pass_only: _,
            calls,
            min_dosage: _,
            filter: _,
            consequences: _,
            excluded_variants: _,
            possibly_rare_variants: _,
            max_rare_carrier_count: _,
            min_end: _,
            lists_possible_intervals: _,
            returns_carriers: _,
            is_existence_test: _,
            is_count_only: _,
            skips_witnesses: _,
            counts_crossing_alleles: _,
            lists_segments: _,
            searches_breakends: _,
        } = self;
        if *calls == CallFilter::All { Ok(()) } else { Err(Unsupported) }
    }
}

impl Evaluator<'_> {
    /// Returns whether the query divides people, and reads their calls, as stored data does.
    #[inline]
    pub fn uses_stored_strata(&self) -> bool {
        let Self { contig: _, sequence: _, strata, coverage, groups: _, options: _ } = self;
        !strata.is_refined && !coverage.has_ploidies()
    }

    /// Returns whether stored counts, totals and keys, which do not tell people apart, stand for the query's people.
    #[inline]
    pub fn uses_stored_people(&self) -> bool {
        self.groups.is_none() && self.uses_stored_strata()
    }

    /// Returns the withdrawn people if the query counts exactly all others. Its counts are then the stored ones minus theirs.
    pub fn select_withdrawn_people(&self) -> Result<&Group, Unsupported> {
        let Some([Group { person_counts, withdrawn: Some(withdrawn), people: _, cohorts: None }]) = self.groups else {
            return Err(Unsupported);
        };
        let mut counts = person_counts.iter().zip(&withdrawn.person_counts).zip(self.strata.person_counts());
        let is_remainder = counts.all(|((&count, withdrawn_count), &total)| count + withdrawn_count == total);
        if is_remainder && self.uses_stored_strata() { Ok(withdrawn) } else { Err(Unsupported) }
    }

    /// Checks that the counts beside the keys are the query's.
    pub fn check_key_counts(&self) -> Result<(), Unsupported> {
        if self.uses_stored_people() && !self.options.returns_carriers {
            self.options.check_keys()
        } else {
            Err(Unsupported)
        }
    }

    /// Checks that the result of a small variant is the default where a dataset has no row, track or coverage.
    pub fn check_footprint(&self) -> Result<(), Unsupported> {
        // A footprint has the coverage of both the stored and the refined strata.
        let Self { contig: _, sequence: _, strata: _, coverage: _, groups, options } = self;
        if groups.is_some_and(|groups| groups.len() > 1) || options.returns_carriers || !options.keeps_every_variant() {
            return Err(Unsupported);
        }
        options.check_keys()
    }

    /// Selects the [`crate::RegionTotals`] that are the whole answer of a count with a hit, so that no row is read.
    pub fn select_region_totals(&self) -> Result<TotalsKey, Unsupported> {
        if self.options.lists_possible_intervals { Err(Unsupported) } else { self.select_shared_totals() }
    }

    /// As [`EvaluationOptions::select_totals`], for the totals that do not tell people apart.
    pub fn select_shared_totals(&self) -> Result<TotalsKey, Unsupported> {
        if self.uses_stored_people() { self.options.select_totals() } else { Err(Unsupported) }
    }
}
