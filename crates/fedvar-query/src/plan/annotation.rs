//! The two plans of an annotation (journal/annotating-files.md).
//!
//! A hit decides the verdict, so the first plan only counts the small variants. The second looks up all others.

use std::ops::Range;
use std::sync::Arc;

use fedvar_evaluate::{KeyList, KeySums, RowKey, Surroundings};
use fedvar_protocol::dataset::DatasetVersion;
use fedvar_protocol::placement::find_range_index;
use fedvar_protocol::task::WorkClass;
use fedvar_protocol::tuning::QueryTuning;

use super::compiled::CompiledContig;
use super::cost::classify_cost;
use super::dataset::DatasetPlanner;
use super::{Locus, Plan, Target};
use crate::QueryError;

/// Consecutive loci of a target whose resident counts are at the same readers.
pub(crate) struct LocusRange {
    pub indexes: Range<u32>,
    pub keys: KeyList,
}

/// What workers have summed of a target's loci.
#[derive(Default)]
pub(crate) struct SummedLoci {
    /// By locus index.
    pub sums: KeySums,
    /// For each [`LocusRange`], its indexes, and by scope index whether the dataset is in its sums.
    pub ranges: Vec<(Range<u32>, Vec<bool>)>,
    /// By index into the scope's sites, the age of the oldest confirmation on which a sum rests.
    pub data_ages_ms: Vec<u64>,
}

impl Plan {
    /// Returns the indexes of the loci that a [`KeyList`] can have, and their ranges in a target of only them.
    pub fn list_counted_loci(&self) -> (Vec<u32>, Vec<LocusRange>) {
        let (mut indexes, mut ranges, mut last_range) = (Vec::new(), Vec::<LocusRange>::new(), None);
        let sequences = self.target.contigs.iter().map(|contig| self.reference.as_ref()?.get_contig(&contig.key));
        let sequences = Vec::from_iter(sequences);
        for (index, Locus { contig_index, variant, .. }) in (0..).zip(&self.target.loci) {
            let sequence = sequences[*contig_index as usize];
            let Some(variant) = variant.as_ref().filter(|variant| KeyList::accepts_variant(variant, sequence)) else {
                continue;
            };
            let (range, start) = ((contig_index, find_range_index(variant.position)), indexes.len() as u32);
            if last_range.replace(range) != Some(range) {
                ranges.push(LocusRange { indexes: start..start, keys: KeyList::default() });
            }
            let range = ranges.last_mut().expect("the first locus has started a range");
            range.keys.push_key(&RowKey::from_query(variant, sequence));
            range.indexes.end += 1;
            indexes.push(index);
        }
        (indexes, ranges)
    }

    pub fn compile_contig(&self, locus: &Locus) -> &CompiledContig {
        self.scope.compile_contig(&self.target.contigs[locus.contig_index as usize].key)
    }

    /// Returns the scope index and the version of each dataset of a site of the scope that a worker can sum on `contig`.
    pub fn list_summable_datasets<'a>(
        &'a self,
        contig: &'a CompiledContig,
        site_index: usize,
    ) -> impl Iterator<Item = (u32, DatasetVersion)> + 'a {
        let datasets = contig.sites[site_index].probed_range.clone();
        datasets.map(|index| (contig.probed_indexes[index], contig.versions[index])).filter(|&(scope_index, _)| {
            let dataset = &self.scope.datasets[scope_index as usize];
            self.adds_counts(dataset) && dataset.assembly == self.scope.assembly.id
        })
    }

    /// Returns the plan of `target`, which has some loci of this annotation, with every site of the scope.
    /// With `summed`, it only counts, and has no task for what that has.
    pub fn plan_loci(
        &self,
        mut target: Target,
        summed: Option<SummedLoci>,
        tuning: &QueryTuning,
    ) -> Result<Self, QueryError> {
        for locus in target.loci.iter_mut().filter(|_| summed.is_none()) {
            let key = &target.contigs[locus.contig_index as usize].key;
            let sequence = self.reference.as_ref().and_then(|reference| reference.get_contig(key));
            locus.surroundings = locus.variant.as_ref().map(|variant| Surroundings::new(key, variant, sequence));
        }
        let (target, scope) = (Arc::new(target), &self.scope);
        let mut plan = Self { target: target.clone(), ..self.copy_without_datasets() };
        let (planner, mut open_ranges) = (DatasetPlanner::new(scope, &target, None, tuning), Vec::new());
        for (site_index, (site, scope_indexes)) in scope.sites.iter().enumerate() {
            let start = plan.get_site_start();
            for scope_index in scope_indexes.clone() {
                open_ranges.clear();
                match &summed {
                    Some(summed) => open_ranges.extend(summed.list_ranges(|is_summed| !is_summed[scope_index])),
                    None => open_ranges.push(0..target.loci.len() as u32),
                }
                if !open_ranges.is_empty() {
                    planner.push_dataset_loci(&mut plan, scope_index, &open_ranges)?;
                    plan.datasets.pop_if(|planned| planned.tasks.is_empty() && !planned.may_hide_target());
                }
            }
            let mut site = plan.finish_site(site, start);
            site.unplanned.data_age_ms = summed.as_ref().map_or(0, |summed| summed.data_ages_ms[site_index]);
            plan.sites.push(site);
        }
        // The few lookups of a second plan are hedged, because the whole batch waits for them.
        plan.class = self.class.min(classify_cost(plan.sites.iter().map(|site| &site.cost), 0).max(match summed {
            Some(_) => WorkClass::Scan,
            None => WorkClass::Interactive,
        }));
        plan.summed_loci = summed.map(Arc::new);
        Ok(plan)
    }
}

impl SummedLoci {
    /// Returns the locus indexes of the ranges that `is_selected` accepts, given the datasets in their sums.
    pub fn list_ranges(&self, is_selected: impl Fn(&[bool]) -> bool) -> impl Iterator<Item = Range<u32>> {
        self.ranges.iter().filter(move |(_, is_summed)| is_selected(is_summed)).map(|(indexes, _)| indexes.clone())
    }
}
