//! The sets of people whom a contig without records or a gap leaves at some locus. `min_cohort_size` holds in each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fedvar_evaluate::{ContigCoverage, Declarations, SampleSet, Strata};
use fedvar_formats::summary::PagedSummary;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage_class::CoverageClass;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use itertools::Itertools;

use crate::dataset::people::ContigPeople;

/// The human chromosomes. On a further contig, nearly each person's file has records or none by chance.
const MAX_CONTIG_COUNT: usize = 25;

/// Returns the distinct sets of people who cover some locus for some class of variants, as if targets had every base.
/// `summary` is the dataset's, if it has one. The order does not depend on that of the files.
pub(crate) fn list_covered_sets(
    dataset: &Dataset,
    files: &DatasetFiles,
    summary: Option<&PagedSummary>,
) -> Vec<SampleSet> {
    let mut sets = BTreeMap::new();
    for contig in dataset.contigs.keys().sorted_by_key(|contig| contig.compute_rank()).take(MAX_CONTIG_COUNT) {
        let strata = match summary {
            Some(summary) => {
                Arc::clone(summary.contigs.get(contig).map_or(&summary.other_strata, |entry| &entry.strata))
            }
            None => ContigPeople::from_files(dataset, files, contig, &Vec::new()).strata,
        };
        let strata = strata.refinement.as_ref().map_or(&strata, |refinement| &refinement.strata);
        let mut flag_lists = list_covered_strata(dataset, contig, strata, dataset.targets.is_some());
        // Targets cover Y for everybody, but only the males' files have records there, and haploid calls on X.
        if contig.as_str() == "Y" && dataset.targets.is_some() {
            flag_lists.extend(list_covered_strata(dataset, contig, strata, false));
        }
        for flags in flag_lists {
            let people = strata.select_people(|stratum| flags[stratum as usize]);
            sets.entry(people.as_words().to_vec()).or_insert(people);
        }
    }
    sets.into_values().filter(|people| !people.is_empty()).collect()
}

/// Returns for each distinct locus of `contig` whether each stratum covers it.
fn list_covered_strata(
    dataset: &Dataset,
    contig: &ContigKey,
    strata: &Strata,
    has_targets: bool,
) -> BTreeSet<Vec<bool>> {
    const ALL_BASES: &[Interval] = &[Interval::WHOLE_CONTIG];
    let declarations = Declarations {
        targets: has_targets.then_some(ALL_BASES),
        variant_types: dataset.variant_types.as_deref().map(TypeSet::from_declared_types),
        call_sets: &dataset.call_sets,
        gaps: &dataset.contigs[contig].gaps,
        has_only_carriers: false,
        is_mitochondrial: contig.is_mitochondrial(),
    };
    let (coverage, mut flag_lists) = (ContigCoverage::new(strata, declarations, |_| ALL_BASES), BTreeSet::new());
    for class in CoverageClass::ALL {
        let list_intervals = |stratum| coverage.list_stratum_intervals(Some(stratum), class.get_types());
        let lists = (0..strata.person_counts().len() as u32).map(list_intervals).collect_vec();
        let edges = lists.iter().flatten().flat_map(|interval| [interval.start, interval.end + 1]);
        for position in BTreeSet::from_iter(edges) {
            flag_lists.insert(lists.iter().map(|list| overlaps_any(list, Interval::new(position, position))).collect());
        }
    }
    flag_lists
}
