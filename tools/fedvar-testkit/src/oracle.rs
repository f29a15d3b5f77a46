//! Expected answers, computed from the model and never from the files.

use std::ops::AddAssign;
use std::sync::OnceLock;

use compact_str::CompactString;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use rayon::prelude::*;
use smallvec::SmallVec;

use crate::model::Model;
use crate::model::calls::{Genotype, Record};
use crate::model::cohort::Dataset;
use crate::model::loci::{Locus, MAX_ALTERNATE_COUNT};

/// The totals of each aligned window of this many bases are computed once.
const WINDOW_LENGTH: u64 = 1 << 15;
/// A periodic model has few distinct windows, and far more calls at each locus.
const PERIODIC_WINDOW_LENGTH: u64 = 1 << 10;

/// The counts of one variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub carrier_count: u64,
    pub allele_count: u64,
    pub homozygous_count: u64,
    pub hemizygous_count: u64,
    pub filtered_carrier_count: u64,
    pub called_sample_count: u64,
    pub allele_number: u64,
    pub unlisted_sample_count: u64,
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
}

impl AddAssign<&Self> for RegionTotals {
    fn add_assign(&mut self, other: &Self) {
        self.carriers.union_with(&other.carriers);
        self.allele_count += other.allele_count;
        self.variant_count += other.variant_count;
    }
}

/// Answers queries over the sites that are not excluded.
pub struct Oracle<'a> {
    pub model: &'a Model,
    is_site_included: Vec<bool>,
    /// By site of the model, the site that serves its datasets, which `site_count` counts.
    serving_site_indexes: Vec<usize>,
    /// By contig, whether each dataset has a record on it.
    coverage: Vec<OnceLock<Vec<bool>>>,
    /// By contig and window, the totals of the variants whose position is in the window.
    window_totals: Vec<Vec<OnceLock<RegionTotals>>>,
    window_length: u64,
}

impl<'a> Oracle<'a> {
    pub fn new(model: &'a Model, excluded_site_indexes: &[usize]) -> Self {
        let window_length = if model.pool.is_some() { PERIODIC_WINDOW_LENGTH } else { WINDOW_LENGTH };
        let create_windows = |length: u64| vec![OnceLock::new(); length.div_ceil(window_length) as usize];
        Self {
            model,
            is_site_included: (0..model.options.site_count)
                .map(|index| !excluded_site_indexes.contains(&index))
                .collect(),
            serving_site_indexes: (0..model.options.site_count).collect(),
            coverage: vec![OnceLock::new(); model.contigs.len()],
            window_totals: model
                .contigs
                .iter()
                .map(|contig| create_windows(contig.length.min(contig.period)))
                .collect(),
            window_length,
        }
    }

    pub fn with_serving_sites(self, serving_site_indexes: Vec<usize>) -> Self {
        Self { serving_site_indexes, ..self }
    }

    /// Returns the number of people in the datasets that cover `interval`.
    pub fn count_covered_samples(&self, contig_index: usize, interval: Interval) -> u64 {
        let has_record = |dataset| {
            let mut record = Record::default();
            let mut loci = self.model.get_loci(contig_index).iter_within(Interval::WHOLE_CONTIG);
            loci.any(|locus| self.model.build_record(&locus, dataset, &mut record))
        };
        let coverage = self.coverage[contig_index].get_or_init(|| self.model.datasets.iter().map(has_record).collect());
        (self.model.datasets.iter())
            .filter(|dataset| coverage[dataset.index] && self.is_site_included[dataset.site_index])
            .filter(|dataset| !dataset.is_exome || self.model.iter_exons(contig_index, interval).next().is_some())
            .map(|dataset| u64::from(dataset.sample_count()))
            .sum()
    }

    /// Returns the counts of the normalized `variant` and the set of its carriers.
    pub fn look_up_variant(&self, contig_index: usize, variant: &Variant) -> (Counts, FixedBitSet) {
        let mut carriers = FixedBitSet::with_capacity(self.model.person_count as usize);
        let loci = self.model.get_loci(contig_index).iter_within(Interval::new(variant.position, variant.position));
        let is_queried = |other: &Variant| other.reference == variant.reference && other.alternate == variant.alternate;
        let row =
            loci.flat_map(|locus| self.build_rows(&locus, variant.span(), is_queried, Some(&mut carriers))).next();
        let build_unlisted_counts = || Counts {
            unlisted_sample_count: self.count_covered_samples(contig_index, variant.span()),
            ..Counts::default()
        };
        (row.map_or_else(build_unlisted_counts, |row| row.counts), carriers)
    }

    /// Returns the existing variants that overlap `interval`, in the order of an answer.
    pub fn iter_rows(&self, contig_index: usize, interval: Interval) -> impl Iterator<Item = Row> {
        self.iter_part_rows(contig_index, interval, interval)
    }

    /// Returns the rows of a query of `region` that overlap its part `interval`.
    fn iter_part_rows(&self, contig_index: usize, region: Interval, interval: Interval) -> impl Iterator<Item = Row> {
        let loci = self.model.get_loci(contig_index);
        (loci.iter_spanning(interval.start).chain(loci.iter_within(interval)))
            .flat_map(move |locus| self.build_rows(&locus, region, |variant| variant.end >= interval.start, None))
            .filter(|row| row.counts.carrier_count > 0)
    }

    /// Returns the same rows as [`Self::iter_rows`], computed in parallel.
    pub fn list_rows(&self, contig_index: usize, interval: Interval) -> Vec<Row> {
        let mut windows = self.split_interval(contig_index, interval);
        // After the last locus, only variants that start earlier can overlap the interval.
        windows.extend(windows.is_empty().then_some(interval));
        let list_window_rows = |window: Interval| {
            let is_owned = move |row: &Row| row.position >= window.start || window.start == interval.start.max(1);
            self.iter_part_rows(contig_index, interval, window).filter(is_owned)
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
        let partial_totals: Vec<_> =
            windows.into_par_iter().with_min_len(4).fold(RegionTotals::default, add_window).collect();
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

    /// Totals the variants of `loci` whose span ends at or after the start of `region`.
    fn total_loci(&self, loci: impl Iterator<Item = Locus<'a>>, region: Interval) -> RegionTotals {
        let carriers = FixedBitSet::with_capacity(self.model.person_count as usize);
        let mut totals = RegionTotals { carriers, ..RegionTotals::default() };
        for locus in loci {
            for row in
                self.build_rows(&locus, region, |variant| variant.end >= region.start, Some(&mut totals.carriers))
            {
                totals.allele_count += row.counts.allele_count;
                totals.variant_count += u64::from(row.counts.carrier_count > 0);
            }
        }
        totals
    }

    /// Returns the sorted rows of the selected variants of `locus`, and adds their carriers to `carriers`.
    ///
    /// An exome dataset that does not cover the queried `region` is not read, so its people are not known to be unlisted.
    fn build_rows(
        &self,
        locus: &Locus,
        region: Interval,
        is_selected: impl Fn(&Variant) -> bool,
        mut carriers: Option<&mut FixedBitSet>,
    ) -> SmallVec<[Row; MAX_ALTERNATE_COUNT]> {
        let mut rows = SmallVec::<[Row; MAX_ALTERNATE_COUNT]>::new();
        let mut record = Record::default();
        let datasets = self.model.list_candidate_datasets(locus);
        let has_exon = self.model.iter_exons(locus.contig.index, region).next().is_some();
        for (alternate_index, variant) in locus.build_variants().into_iter().enumerate() {
            if !is_selected(&variant) {
                continue;
            }
            let unlisted_sample_count =
                self.count_covered_samples(locus.contig.index, if has_exon { variant.span() } else { region });
            let mut counts = Counts { unlisted_sample_count, ..Counts::default() };
            let mut carrier_sites = SmallVec::<[usize; 64]>::new();
            for dataset in datasets.iter().map(|&index| &self.model.datasets[index]) {
                if !self.is_site_included[dataset.site_index]
                    || !self.model.build_record(locus, dataset, &mut record)
                    || !record.is_listed[alternate_index]
                {
                    continue;
                }
                let code = alternate_index as u8 + 1;
                let has_carrier = add_record(&mut counts, locus, dataset, &record, code, carriers.as_deref_mut());
                carrier_sites.extend(has_carrier.then(|| self.serving_site_indexes[dataset.site_index]));
            }
            carrier_sites.sort_unstable();
            carrier_sites.dedup();
            let site_count = carrier_sites.len() as u64;
            let Variant { position, reference, alternate, end } = variant;
            rows.push(Row { position, reference, alternate, end, site_count, counts });
        }
        rows.sort_by(|left, right| (&left.reference, &left.alternate).cmp(&(&right.reference, &right.alternate)));
        rows
    }
}

/// Adds the calls of the allele `code` to `counts` and `carriers`, and returns whether it has a carrier.
pub(crate) fn add_record(
    counts: &mut Counts,
    locus: &Locus,
    dataset: &Dataset,
    record: &Record,
    code: u8,
    mut carriers: Option<&mut FixedBitSet>,
) -> bool {
    let (called_sample_count, allele_number) = dataset.count_default_calls(locus.contig.inheritance);
    counts.called_sample_count += u64::from(called_sample_count);
    counts.allele_number += u64::from(allele_number);
    counts.unlisted_sample_count -= u64::from(dataset.sample_count());
    let mut carrier_count = 0;
    for call in &record.calls {
        let copy_count = call.genotype.count_copies(code);
        counts.called_sample_count -= u64::from(call.genotype.count_called_alleles() == 0);
        counts.allele_number -= u64::from(call.genotype.count_copies(Genotype::MISSING));
        if copy_count > 0 {
            carrier_count += 1;
            counts.allele_count += u64::from(copy_count);
            counts.homozygous_count += u64::from(copy_count == 2);
            counts.hemizygous_count += u64::from(call.genotype.0[1] == Genotype::ABSENT);
            if let Some(carriers) = &mut carriers {
                carriers.insert((dataset.people.start + call.sample_index) as usize);
            }
        }
    }
    counts.carrier_count += carrier_count;
    counts.filtered_carrier_count += if record.fails_filter { carrier_count } else { 0 };
    carrier_count > 0
}
