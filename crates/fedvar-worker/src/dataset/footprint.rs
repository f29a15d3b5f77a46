//! Where on one contig a dataset has anything to say.

use fedvar_formats::summary::PagedSummary;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, merge_intervals, overlaps_any};
use fedvar_genome::possible_interval::IntervalSource;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::probe::ProbeTarget;

use super::people::ContigPeople;

pub(crate) struct ContigFootprint {
    /// Sorted and disjoint. They contain every row and track, and every base that somebody covers.
    pub intervals: Box<[Interval]>,
    covers_structural_variants: bool,
    /// An answer anywhere on the contig can depend on the summary's table of long intervals.
    pub has_long_intervals: bool,
}

impl ContigFootprint {
    pub fn new(assembly: &str, contig: &ContigKey, summary: &PagedSummary, people: &ContigPeople) -> Self {
        let sources = IntervalSource::list_sources(assembly, contig);
        let refined_people = people.refinement.iter().map(|(people, _)| &**people);
        let coverages = refined_people.chain([people]).map(|people| &people.coverage);
        let mut intervals =
            summary.contigs.get(contig).map(|contig| contig.index.list_occupied_intervals()).unwrap_or_default();
        intervals.extend(coverages.clone().flat_map(|coverage| coverage.list_covered_intervals()));
        let covered_types = coverages.map(|coverage| coverage.get_covered_types());
        Self {
            intervals: merge_intervals(intervals).into(),
            covers_structural_variants: covered_types.fold(TypeSet::NONE, TypeSet::union).overlaps(TypeSet::STRUCTURAL),
            has_long_intervals: sources.iter().any(|source| summary.long_intervals.contains_key(&source.contig)),
        }
    }

    /// See [`ProbeTarget::interval`].
    #[inline]
    pub fn is_silent(&self, target: &ProbeTarget) -> bool {
        let counts_distant_rows = target.lists_rows && self.covers_structural_variants;
        !(self.has_long_intervals || counts_distant_rows || overlaps_any(&self.intervals, target.interval))
    }
}
