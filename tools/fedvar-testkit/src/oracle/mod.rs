//! Expected answers, computed from the model and never from the files.

pub mod alignment;
mod bases;
pub mod composites;
mod counts;
mod coverage;
mod groups;
mod periodic;
mod quality;
mod sites;

use std::ops::AddAssign;
use std::sync::OnceLock;

use compact_str::CompactString;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use rayon::prelude::*;
use smallvec::SmallVec;

use self::composites::CombinationCache;
pub use self::composites::RelatedComposites;
pub use self::counts::Counts;
pub(crate) use self::coverage::CoverageCache;
use self::coverage::is_structural;
pub use self::groups::GROUP_COLUMNS;
use self::groups::GroupOracles;
use self::periodic::PeriodicVariant;
pub use self::sites::AbsenceSupport;
use crate::model::Model;
use crate::model::calls::{Call, Record};
use crate::model::cohort::Dataset;
use crate::model::loci::{Locus, MAX_ALTERNATE_COUNT, find_certain_end};

/// The totals of each aligned window of this many bases are computed once.
const WINDOW_LENGTH: u64 = 1 << 15;
/// A periodic model has few distinct windows, and far more calls at each locus.
const PERIODIC_WINDOW_LENGTH: u64 = 1 << 10;

/// The people of one dataset who count on one contig.
#[derive(Clone, Copy, Default)]
struct IncludedPeople {
    covered_count: u64,
    /// The called people and alleles among their default genotypes.
    default_calls: (u64, u64),
}

/// One variant totalled over the sites.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub position: u64,
    pub reference: CompactString,
    pub alternate: CompactString,
    pub end: u64,
    pub site_count: u64,
    pub counts: Counts,
}

#[derive(Clone, Debug, Default)]
pub struct RegionTotals {
    /// Indexed by person.
    pub carriers: FixedBitSet,
    pub allele_count: u64,
    pub variant_count: u64,
    /// Everybody is a carrier, so no union can add one.
    is_saturated: bool,
}

impl AddAssign<&Self> for RegionTotals {
    fn add_assign(&mut self, other: &Self) {
        if !self.is_saturated {
            self.carriers.union_with(&other.carriers);
            self.is_saturated = !self.carriers.is_empty() && self.carriers.is_full();
        }
        self.allele_count += other.allele_count;
        self.variant_count += other.variant_count;
    }
}

/// Answers queries over the sites that are not excluded.
pub struct Oracle<'a> {
    pub model: &'a Model,
    /// Every dataset is registered with `trust_index`, so that none supports an "absent".
    pub is_unverified: bool,
    is_site_included: Vec<bool>,
    /// By site of the model, the site that serves its datasets, which `site_count` counts.
    serving_site_indexes: Vec<usize>,
    /// The people who have withdrawn, or whose files are not registered.
    excluded_people: FixedBitSet,
    /// By contig and dataset.
    people: Vec<OnceLock<Vec<IncludedPeople>>>,
    /// By contig and window, the totals of the variants whose position is in the window.
    window_totals: Vec<Vec<OnceLock<RegionTotals>>>,
    window_length: u64,
    /// By position in the period and ALT. Empty unless the model is periodic and every site is included.
    periodic_variants: Vec<OnceLock<Box<PeriodicVariant>>>,
    periodic_combinations: CombinationCache,
    groups: OnceLock<GroupOracles<'a>>,
}

impl<'a> Oracle<'a> {
    pub fn new(model: &'a Model, excluded_site_indexes: &[usize]) -> Self {
        let window_length = if model.pool.is_some() { PERIODIC_WINDOW_LENGTH } else { WINDOW_LENGTH };
        let create_windows = |length: u64| vec![OnceLock::new(); length.div_ceil(window_length) as usize];
        let period = if model.pool.is_some() && excluded_site_indexes.is_empty() { model.contigs[0].period } else { 0 };
        Self {
            model,
            is_unverified: false,
            periodic_variants: (0..period as usize * MAX_ALTERNATE_COUNT).map(|_| OnceLock::new()).collect(),
            is_site_included: (0..model.options.site_count)
                .map(|index| !excluded_site_indexes.contains(&index))
                .collect(),
            serving_site_indexes: (0..model.options.site_count).collect(),
            excluded_people: model.withdrawn_people.clone(),
            people: vec![OnceLock::new(); model.contigs.len()],
            window_totals: model
                .contigs
                .iter()
                .map(|contig| create_windows(contig.length.min(contig.period)))
                .collect(),
            window_length,
            periodic_combinations: CombinationCache::default(),
            groups: OnceLock::new(),
        }
    }

    pub fn with_serving_sites(self, serving_site_indexes: Vec<usize>) -> Self {
        Self { serving_site_indexes, ..self }
    }

    /// Replaces the model's withdrawn people.
    pub fn with_excluded_people(self, excluded_people: FixedBitSet) -> Self {
        Self { excluded_people, ..self }
    }

    /// Returns the number of people who are covered in some part of `interval`, or are among `carriers`.
    pub fn count_region_samples(&self, contig_index: usize, interval: Interval, carriers: Option<&FixedBitSet>) -> u64 {
        self.count_union_samples(contig_index, &[interval], carriers)
    }

    /// Does what [`Self::count_region_samples`] does, for the union of `intervals`.
    pub fn count_union_samples(
        &self,
        contig_index: usize,
        intervals: &[Interval],
        carriers: Option<&FixedBitSet>,
    ) -> u64 {
        let count_samples = |dataset: &Dataset| {
            if intervals.iter().any(|&interval| self.is_covered(contig_index, dataset, interval, false)) {
                return self.get_people(contig_index)[dataset.index].covered_count;
            }
            carriers.map_or(0, |carriers| carriers.count_ones(dataset.get_person_indexes()) as u64)
        };
        self.iter_datasets().map(count_samples).sum()
    }

    /// Returns the number of people whose files cover `variant`.
    pub fn count_covered_samples(&self, contig_index: usize, variant: &Variant) -> u64 {
        (self.iter_datasets())
            .filter(|dataset| self.covers_variant(contig_index, dataset, variant))
            .map(|dataset| self.get_people(contig_index)[dataset.index].covered_count)
            .sum()
    }

    /// Returns the counts of the normalized `variant` and the set of its carriers.
    pub fn look_up_variant(&self, contig_index: usize, variant: &Variant) -> (Counts, FixedBitSet) {
        let mut carriers = FixedBitSet::with_capacity(self.model.person_count as usize);
        let allele = self.find_allele(contig_index, variant);
        (self.build_row(contig_index, variant.clone(), allele, Some(&mut carriers)).counts, carriers)
    }

    /// Returns the locus of `variant` and the index of its ALT.
    fn find_allele(&self, contig_index: usize, variant: &Variant) -> Option<(Locus<'a>, usize)> {
        let locus = self.model.get_loci(contig_index).find_locus(variant.position)?;
        let is_queried = |other: &Variant| other.reference == variant.reference && other.alternate == variant.alternate;
        Some((locus, locus.build_variants().iter().position(is_queried)?))
    }

    /// Returns the people who are neither called nor unlisted for `variant`, in the datasets with a carrier on target.
    pub fn count_unexamined_people(&self, contig_index: usize, variant: &Variant) -> u64 {
        let (bases, mut counts_by_index) =
            (self.list_affected_bases(contig_index, variant), std::collections::BTreeMap::new());
        if let Some((locus, alternate_index)) = self.find_allele(contig_index, variant) {
            self.visit_listings(&locus, alternate_index, |dataset, record| {
                let (counts, listing) =
                    (counts_by_index.entry(dataset.index).or_default(), Some((record, alternate_index as u8 + 1)));
                self.add_dataset(counts, contig_index, &bases, variant, dataset, listing);
            });
        }
        // Consecutive datasets of the model with one ID are registered as one.
        let count_people = |datasets: &[Dataset]| {
            let list_counts = || datasets.iter().filter_map(|dataset| counts_by_index.get(&dataset.index));
            if !list_counts().any(|counts: &Counts| counts.carrier_count > counts.off_target_carrier_count) {
                return 0;
            }
            let count_own_people = |dataset: &Dataset| {
                let counts = counts_by_index.get(&dataset.index).copied().unwrap_or_else(|| {
                    let mut counts = Counts::default();
                    self.add_dataset(&mut counts, contig_index, &bases, variant, dataset, None);
                    counts
                });
                let people = dataset.people.clone().filter(|&person| !self.excluded_people.contains(person as usize));
                people.count() as u64 - counts.called_sample_count - counts.unlisted_sample_count
            };
            datasets.iter().map(count_own_people).sum()
        };
        self.model.datasets.chunk_by(|left, right| left.id == right.id).map(count_people).sum()
    }

    /// Totals the distinct, normalized `variants`.
    pub fn count_variants(&self, contig_index: usize, variants: &[Variant]) -> RegionTotals {
        self.total_alleles(variants.iter().filter_map(|variant| self.find_allele(contig_index, variant)))
    }

    /// Returns the existing variants that may be the same allele as `variant`.
    ///
    /// In the model, apart from composites, these are only the structural deletions that overlap a deletion reciprocally.
    pub fn list_related_rows(&self, contig_index: usize, variant: &Variant) -> Vec<Row> {
        if variant.end == variant.position {
            return Vec::new();
        }
        let is_related = |row: &Row| {
            let other = row.to_variant();
            let shared_length = (other.end.min(variant.end) + 1).saturating_sub(other.position.max(variant.position));
            let max_length = other.span().base_count().max(variant.span().base_count());
            other != *variant && is_structural(&other) && 2 * shared_length >= max_length
        };
        self.iter_rows(contig_index, variant.span()).filter(is_related).collect()
    }

    /// Returns the existing variants whose certain intervals overlap `interval`, in the order of an answer.
    pub fn iter_rows(&self, contig_index: usize, interval: Interval) -> impl Iterator<Item = Row> {
        let loci = self.model.get_loci(contig_index);
        (loci.iter_spanning(interval.start).chain(loci.iter_within(interval)))
            .flat_map(move |locus| self.build_rows(locus, interval.start))
    }

    /// Returns the same rows as [`Self::iter_rows`], computed in parallel.
    pub fn list_rows(&self, contig_index: usize, interval: Interval) -> Vec<Row> {
        let mut windows = self.split_interval(contig_index, interval);
        // After the last locus, only variants that start earlier can overlap the interval.
        windows.extend(windows.is_empty().then_some(interval));
        let list_window_rows = |window: Interval| {
            let is_owned = move |row: &Row| row.position >= window.start || window.start == interval.start.max(1);
            self.iter_rows(contig_index, window).filter(is_owned)
        };
        windows.into_par_iter().flat_map_iter(list_window_rows).collect()
    }

    pub fn count_region(&self, contig_index: usize, interval: Interval) -> RegionTotals {
        let loci = self.model.get_loci(contig_index);
        let contig = &self.model.contigs[contig_index];
        // The contigs of a periodic model are equal, so they share the first one's totals.
        let window_totals = &self.window_totals[if self.model.pool.is_some() { 0 } else { contig_index }];
        let add_window = |mut totals: RegionTotals, (window, repeat_count): (Interval, u64)| {
            let compute_totals = || self.total_loci(loci.iter_within(window), Interval::WHOLE_CONTIG);
            if window.base_count() == self.window_length {
                let window_index = (contig.reduce_coordinate(window.start) / self.window_length) as usize;
                let window_totals = window_totals[window_index].get_or_init(compute_totals);
                totals += window_totals;
                totals.allele_count += (repeat_count - 1) * window_totals.allele_count;
                totals.variant_count += (repeat_count - 1) * window_totals.variant_count;
            } else {
                totals += &compute_totals();
            }
            totals
        };
        let windows = self.split_interval(contig_index, interval).into_iter();
        let repeat_counts = windows.counts_by(|window| {
            let start = contig.reduce_coordinate(window.start - 1) + 1;
            Interval::new(start, start + (window.end - window.start))
        });
        let windows = repeat_counts.into_iter().map(|(window, count)| (window, count as u64)).collect_vec();
        let partial_totals: Vec<_> = windows
            .into_par_iter()
            .with_min_len((4 * WINDOW_LENGTH / self.window_length) as usize)
            .fold(RegionTotals::default, add_window)
            .collect();
        let mut totals = self.total_loci(loci.iter_spanning(interval.start), interval);
        partial_totals.iter().for_each(|other| totals += other);
        totals
    }

    /// Returns how many of `carriers` are at each site.
    pub fn count_carriers_by_site(&self, carriers: &FixedBitSet) -> Vec<u64> {
        let mut carrier_counts = vec![0; self.model.options.site_count];
        for dataset in &self.model.datasets {
            let people = dataset.people.start as usize..dataset.people.end as usize;
            carrier_counts[dataset.site_index] += carriers.count_ones(people) as u64;
        }
        carrier_counts
    }

    /// Returns the intersections of `interval` with the contig's aligned windows.
    fn split_interval(&self, contig_index: usize, interval: Interval) -> Vec<Interval> {
        let end = interval.end.min(self.model.contigs[contig_index].last_locus_position);
        ((interval.start.max(1) - 1) / self.window_length..end.div_ceil(self.window_length))
            .filter_map(|index| {
                Interval::new(index * self.window_length + 1, (index + 1) * self.window_length).intersect(interval)
            })
            .collect()
    }

    /// Totals the variants of `loci` whose certain interval ends at or after the start of `region`.
    fn total_loci(&self, loci: impl Iterator<Item = Locus<'a>>, region: Interval) -> RegionTotals {
        self.total_alleles(loci.flat_map(|locus| {
            let indexes = locus
                .build_variants()
                .into_iter()
                .positions(move |variant| locus.find_certain_end(&variant) >= region.start);
            indexes.map(move |index| (locus, index))
        }))
    }

    fn total_alleles(&self, alleles: impl Iterator<Item = (Locus<'a>, usize)>) -> RegionTotals {
        let carriers = FixedBitSet::with_capacity(self.model.person_count as usize);
        let mut totals = RegionTotals { carriers, ..RegionTotals::default() };
        for (locus, alternate_index) in alleles {
            let mut allele_count = 0;
            if let Some(variant) = self.find_periodic_variant(locus, alternate_index) {
                variant.insert_carriers(&mut totals.carriers);
                allele_count = variant.row.counts.allele_count;
            } else {
                self.visit_listings(&locus, alternate_index, |dataset, record| {
                    allele_count += self.add_carriers(dataset, record, alternate_index, Some(&mut totals.carriers));
                });
            }
            totals.allele_count += allele_count;
            totals.variant_count += u64::from(allele_count > 0);
        }
        totals
    }

    /// Returns the sorted rows of the existing variants of `locus` whose certain intervals reach `min_end`.
    fn build_rows(&self, locus: Locus, min_end: u64) -> SmallVec<[Row; MAX_ALTERNATE_COUNT]> {
        let mut rows = SmallVec::<[Row; MAX_ALTERNATE_COUNT]>::new();
        for (alternate_index, variant) in locus.build_variants().into_iter().enumerate() {
            if locus.find_certain_end(&variant) >= min_end {
                rows.push(self.build_row(locus.contig.index, variant, Some((locus, alternate_index)), None));
            }
        }
        rows.retain(|row| row.counts.carrier_count > 0);
        rows.sort_by(|left, right| (&left.reference, &left.alternate).cmp(&(&right.reference, &right.alternate)));
        rows
    }

    /// `allele` is the locus of `variant` and the index of its ALT, if the model has it.
    fn build_row(
        &self,
        contig_index: usize,
        variant: Variant,
        allele: Option<(Locus, usize)>,
        carriers: Option<&mut FixedBitSet>,
    ) -> Row {
        let Some(periodic) = allele.and_then(|(locus, index)| self.find_periodic_variant(locus, index)) else {
            return self.compute_row(contig_index, variant, allele, carriers);
        };
        carriers.into_iter().for_each(|carriers| periodic.insert_carriers(carriers));
        let Variant { position, reference, alternate, end } = variant;
        Row { position, reference, alternate, end, site_count: periodic.row.site_count, counts: periodic.row.counts }
    }

    fn compute_row(
        &self,
        contig_index: usize,
        variant: Variant,
        allele: Option<(Locus, usize)>,
        mut carriers: Option<&mut FixedBitSet>,
    ) -> Row {
        let (mut counts, mut carrier_sites) = (Counts::default(), SmallVec::<[usize; 64]>::new());
        let bases = self.list_affected_bases(contig_index, &variant);
        let mut listing_datasets = FixedBitSet::with_capacity(self.model.datasets.len());
        if let Some((locus, alternate_index)) = allele {
            self.visit_listings(&locus, alternate_index, |dataset, record| {
                listing_datasets.insert(dataset.index);
                self.add_dataset(
                    &mut counts,
                    contig_index,
                    &bases,
                    &variant,
                    dataset,
                    Some((record, alternate_index as u8 + 1)),
                );
                if self.add_carriers(dataset, record, alternate_index, carriers.as_deref_mut()) > 0 {
                    carrier_sites.push(self.serving_site_indexes[dataset.site_index]);
                }
            });
        }
        for dataset in self.iter_datasets().filter(|dataset| !listing_datasets[dataset.index]) {
            self.add_dataset(&mut counts, contig_index, &bases, &variant, dataset, None);
        }
        carrier_sites.sort_unstable();
        carrier_sites.dedup();
        let Variant { position, reference, alternate, end } = variant;
        Row { position, reference, alternate, end, site_count: carrier_sites.len() as u64, counts }
    }

    /// Visits the record of each included dataset that lists one ALT of `locus`.
    fn visit_listings(&self, locus: &Locus, alternate_index: usize, mut visit: impl FnMut(&Dataset, &Record)) {
        let mut record = Record::default();
        for dataset_index in self.model.list_candidate_datasets(locus) {
            let dataset = &self.model.datasets[dataset_index];
            if self.is_site_included[dataset.site_index]
                && self.model.build_record(locus, dataset, &mut record)
                && record.is_listed[alternate_index]
            {
                visit(dataset, &record);
            }
        }
    }

    /// Adds the included carriers of one ALT to `carriers`, and returns the number of their copies.
    fn add_carriers(
        &self,
        dataset: &Dataset,
        record: &Record,
        alternate_index: usize,
        mut carriers: Option<&mut FixedBitSet>,
    ) -> u64 {
        let mut allele_count = 0;
        for call in self.iter_included_calls(dataset, record) {
            let copy_count = call.genotype.count_copies(alternate_index as u8 + 1);
            allele_count += u64::from(copy_count);
            if let Some(carriers) = carriers.as_mut().filter(|_| copy_count > 0) {
                carriers.insert((dataset.people.start + call.sample_index) as usize);
            }
        }
        allele_count
    }

    fn iter_datasets(&self) -> impl Iterator<Item = &'a Dataset> {
        self.model.datasets.iter().filter(|dataset| self.is_site_included[dataset.site_index])
    }

    #[inline]
    fn is_included(&self, dataset: &Dataset, sample_index: u32) -> bool {
        !self.excluded_people.contains((dataset.people.start + sample_index) as usize)
    }

    fn iter_included_calls(&self, dataset: &Dataset, record: &Record) -> impl Iterator<Item = Call> {
        record.calls.iter().copied().filter(|call| self.is_included(dataset, call.sample_index))
    }

    fn covers_variant(&self, contig_index: usize, dataset: &Dataset, variant: &Variant) -> bool {
        let certain_end = find_certain_end(&self.model.contigs[contig_index], variant);
        self.is_covered(contig_index, dataset, Interval::new(variant.position, certain_end), is_structural(variant))
    }

    fn is_covered(&self, contig_index: usize, dataset: &Dataset, span: Interval, is_structural: bool) -> bool {
        let coverage = &self.model.get_coverage(contig_index)[dataset.index];
        (coverage.covers_structural || !is_structural)
            && span.start <= coverage.last_position
            && self.model.is_targeted(contig_index, dataset, span)
    }

    fn get_people(&self, contig_index: usize) -> &[IncludedPeople] {
        let count_people = |dataset: &Dataset| {
            let (inheritance, mut people) = (self.model.contigs[contig_index].inheritance, IncludedPeople::default());
            let samples = self.model.get_coverage(contig_index)[dataset.index].samples.ones();
            for sample_index in samples.map(|index| index as u32).filter(|&index| self.is_included(dataset, index)) {
                let ploidy = dataset.get_default_genotype(inheritance, sample_index).count_called_alleles();
                people.covered_count += 1;
                people.default_calls.0 += u64::from(ploidy > 0);
                people.default_calls.1 += u64::from(ploidy);
            }
            people
        };
        self.people[contig_index].get_or_init(|| self.model.datasets.iter().map(count_people).collect())
    }
}

impl Row {
    pub fn to_variant(&self) -> Variant {
        let Self { position, reference, alternate, end, .. } = self.clone();
        Variant { position, reference, alternate, end }
    }
}
