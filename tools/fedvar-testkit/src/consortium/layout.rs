//! The datasets of the consortium, and the sites that hold them.

use std::ops::Range;

use fedvar_genome::interval::Interval;
use itertools::Itertools;

use super::genome::{ANCESTRY_COUNT, PERIOD, iter_exons};
use crate::model::ModelOptions;
use crate::model::cohort::format_site_id;
use crate::model::genome::{Contig, Gene};
use crate::model::random::{Random, Stream};

pub const DEFAULT_SITE_COUNT: usize = 300;
const ZIPF_EXPONENT: f64 = 1.2;
/// The ratio of the largest dataset of an assay to the smallest.
const SIZE_RATIO: f64 = 12.0;
const MIN_PERSON_COUNT: u32 = 3;
/// Each of the other ancestry groups has an equal part of the rest.
const MAIN_ANCESTRY_FRACTION: f64 = 0.7;
/// In a dataset with withdrawals, one in this many people has withdrawn.
const WITHDRAWAL_PERIOD: u32 = 500;

const PANEL_GENE_COUNTS: (f64, f64) = (10.0, 500.0);
const HUMAN_GENE_COUNT: f64 = 20_000.0;
/// The hot genes are among these. Each is on about one panel in eight.
const POPULAR_GENE_COUNT: usize = 20;
const POPULAR_GENE_WEIGHT: f64 = 20.0;

const MIN_CAP: u32 = 4;
/// A site with genomes or exomes has at least this cap.
const MIN_COHORT_CAP: u32 = 20;
const MEAN_LATENCY_S: f64 = 0.038;
pub const SLOW_LATENCY_FACTOR: f64 = 5.0;
pub const STALL_PROBABILITY: f64 = 0.02;
pub const STALL_DURATION_S: f64 = 8.0;
const REQUESTS_PER_READ: f64 = 1.3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Assay {
    Genome,
    Exome,
    Panel,
}

impl Assay {
    /// Returns the number of datasets and of their people at the default number of sites.
    fn get_totals(self) -> (usize, f64) {
        match self {
            Self::Genome => (100, 5e6),
            Self::Exome => (500, 13e6),
            Self::Panel => (2400, 2e6),
        }
    }

    /// Returns the reads a second of one dataset, at 1,000 queries/s with scans.
    fn estimate_read_rate(self) -> f64 {
        match self {
            Self::Genome => 200.0,
            Self::Exome => 90.0,
            Self::Panel => 5.0,
        }
    }
}

pub struct Cohort {
    pub index: usize,
    pub id: String,
    pub site_index: usize,
    pub assay: Assay,
    /// It has a gVCF for each person, and otherwise joint-called VCFs.
    pub has_reference_blocks: bool,
    pub person_count: u32,
    /// Makes the names of people differ between datasets.
    first_person_number: u32,
    has_withdrawals: bool,
    main_ancestry_index: usize,
    /// The sorted contig and period indexes of a panel's genes.
    panel_genes: Vec<(usize, u64)>,
}

impl Cohort {
    pub fn format_person_name(&self, person: u32) -> String {
        format!("P{:08}", self.first_person_number + person)
    }

    /// Returns whether the sheet withdraws `person`, whom the summary still holds.
    pub fn is_withdrawn(&self, person: u32) -> bool {
        self.has_withdrawals && person % WITHDRAWAL_PERIOD == 1
    }

    pub fn count_included_people(&self) -> u32 {
        self.person_count - if self.has_withdrawals { (self.person_count - 1).div_ceil(WITHDRAWAL_PERIOD) } else { 0 }
    }

    pub fn get_ancestry_people(&self, ancestry_index: usize) -> Range<u32> {
        let other_fraction = (1.0 - MAIN_ANCESTRY_FRACTION) / (ANCESTRY_COUNT - 1) as f64;
        let find_start = |index: usize| {
            let main_excess =
                if index > self.main_ancestry_index { MAIN_ANCESTRY_FRACTION - other_fraction } else { 0.0 };
            ((index as f64 * other_fraction + main_excess) * f64::from(self.person_count)).round() as u32
        };
        find_start(ancestry_index)..find_start(ancestry_index + 1)
    }

    pub fn has_period(&self, contig_index: usize, period_index: u64) -> bool {
        self.assay != Assay::Panel || self.panel_genes.binary_search(&(contig_index, period_index)).is_ok()
    }

    pub fn iter_periods(&self, contig: &Contig) -> impl Iterator<Item = u64> {
        (0..contig.length / PERIOD).filter(|&period_index| self.has_period(contig.index, period_index))
    }

    /// Returns the covered bases of a period that it has.
    pub fn list_targets(&self, period_index: u64) -> Vec<Interval> {
        match self.assay {
            Assay::Genome => vec![Interval::new(period_index * PERIOD + 1, (period_index + 1) * PERIOD)],
            Assay::Exome | Assay::Panel => iter_exons(period_index).collect(),
        }
    }
}

pub struct SiteLayout {
    pub is_slow: bool,
    pub is_stalling: bool,
    pub cap: u32,
}

pub struct Layout {
    /// In the order of their sites.
    pub cohorts: Vec<Cohort>,
    /// In descending size.
    pub sites: Vec<SiteLayout>,
    pub popular_gene_indexes: Vec<usize>,
}

impl Layout {
    pub fn new(options: &ModelOptions, genes: &[Gene]) -> Self {
        let mut random = Random::new(options.seed, Stream::Cohort);
        let popular_gene_indexes =
            (0..genes.len()).sorted_by_cached_key(|_| random.draw_bits()).take(POPULAR_GENE_COUNT).collect_vec();
        let (mut cohorts, mut first_person_number) = (Vec::new(), 0);
        for (site_index, datasets) in assign_datasets(options, &mut random).into_iter().enumerate() {
            let main_ancestry_index = random.draw_below(ANCESTRY_COUNT as u64) as usize;
            for ((assay, person_count), number) in datasets.into_iter().zip(1..) {
                let index = cohorts.len();
                cohorts.push(Cohort {
                    index,
                    id: format!("{}-{assay:?}{number}", format_site_id(site_index)).to_lowercase(),
                    site_index,
                    assay,
                    has_reference_blocks: index % 3 == 1,
                    person_count,
                    first_person_number,
                    has_withdrawals: index % 10 == 0 && !options.has_no_withdrawals,
                    main_ancestry_index,
                    panel_genes: match assay {
                        Assay::Panel => select_panel_genes(genes, &popular_gene_indexes, &mut random),
                        Assay::Genome | Assay::Exome => Vec::new(),
                    },
                });
                first_person_number += person_count;
            }
        }
        let sites = cohorts.chunk_by(|left, right| left.site_index == right.site_index).map(SiteLayout::new).collect();
        Self { cohorts, sites, popular_gene_indexes }
    }
}

impl SiteLayout {
    /// The expected reads need at most half of the cap.
    fn new(cohorts: &[Cohort]) -> Self {
        let site_index = cohorts[0].site_index;
        let (is_slow, is_stalling) = (site_index % 20 == 11, [0, 30].contains(&site_index));
        let latency_s = MEAN_LATENCY_S * if is_slow { SLOW_LATENCY_FACTOR } else { 1.0 }
            + if is_stalling { STALL_PROBABILITY * STALL_DURATION_S } else { 0.0 };
        let read_rate: f64 = cohorts.iter().map(|cohort| cohort.assay.estimate_read_rate()).sum();
        let min_cap = if cohorts.iter().all(|cohort| cohort.assay == Assay::Panel) { MIN_CAP } else { MIN_COHORT_CAP };
        Self { is_slow, is_stalling, cap: min_cap.max((2.0 * REQUESTS_PER_READ * read_rate * latency_s).ceil() as u32) }
    }
}

/// Returns the assay and the size of each dataset, by site. Each site gets a panel, and then each other dataset, from
/// the largest, goes to the site that lacks the most people.
fn assign_datasets(options: &ModelOptions, random: &mut Random) -> Vec<Vec<(Assay, u32)>> {
    let mut datasets = Vec::new();
    for assay in [Assay::Genome, Assay::Exome, Assay::Panel] {
        let (default_count, default_person_count) = assay.get_totals();
        let dataset_count = (default_count * options.site_count).div_ceil(DEFAULT_SITE_COUNT);
        let weights = (0..dataset_count).map(|_| random.draw_log_uniform(1.0, SIZE_RATIO)).collect_vec();
        let mean_size = default_person_count / default_count as f64 * options.people_scale.unwrap_or(1.0);
        let size_factor = mean_size * dataset_count as f64 / weights.iter().sum::<f64>();
        let sizes = weights.iter().map(|weight| ((weight * size_factor) as u32).max(MIN_PERSON_COUNT));
        datasets.extend(sizes.map(|size| (assay, size)));
    }
    let person_count: f64 = datasets.iter().map(|&(_, size)| f64::from(size)).sum();
    let mut sites =
        datasets.split_off(datasets.len() - options.site_count).into_iter().map(|panel| vec![panel]).collect_vec();
    let weights = (1..=sites.len()).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT)).collect_vec();
    let weight_sum: f64 = weights.iter().sum();
    let compute_deficit =
        |(weight, site): (&f64, &Vec<(Assay, u32)>)| person_count * weight / weight_sum - f64::from(site[0].1);
    let mut deficits = weights.iter().zip(&sites).map(compute_deficit).collect_vec();
    for dataset in datasets.into_iter().sorted_by_key(|&(_, size)| std::cmp::Reverse(size)) {
        let site_index = deficits.iter().position_max_by(|left, right| left.total_cmp(right)).expect("there is a site");
        deficits[site_index] -= f64::from(dataset.1);
        sites[site_index].push(dataset);
    }
    sites
}

/// A gene is as likely to be on a panel as one of the human genome is. No panel is empty.
fn select_panel_genes(genes: &[Gene], popular_indexes: &[usize], random: &mut Random) -> Vec<(usize, u64)> {
    let probability = random.draw_log_uniform(PANEL_GENE_COUNTS.0, PANEL_GENE_COUNTS.1) / HUMAN_GENE_COUNT;
    let first_index = random.draw_below(genes.len() as u64) as usize;
    let is_selected = |index: &usize| {
        let weight = if popular_indexes.contains(index) { POPULAR_GENE_WEIGHT } else { 1.0 };
        random.draw_bool(weight * probability) || *index == first_index
    };
    (0..genes.len())
        .filter(is_selected)
        .map(|index| (genes[index].contig_index, genes[index].span.start / PERIOD))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::{Model, Profile};

    #[test]
    fn default_size_is_that_of_the_target() {
        let options =
            ModelOptions { profile: Profile::Consortium, site_count: DEFAULT_SITE_COUNT, ..Default::default() };
        let layout = Model::new(options).unwrap().consortium.unwrap().layout;
        let count_people =
            |cohorts: &[Cohort]| cohorts.iter().map(|cohort| f64::from(cohort.person_count)).sum::<f64>();
        let site_sizes =
            layout.cohorts.chunk_by(|left, right| left.site_index == right.site_index).map(count_people).collect_vec();
        assert_eq!((layout.cohorts.len(), site_sizes.len()), (3000, 300));
        assert_eq!((count_people(&layout.cohorts) / 1e5).round(), 200.0);
        assert_eq!((site_sizes[0] / site_sizes[9]).round(), 16.0);
        assert_eq!(layout.sites.iter().filter(|site| site.is_slow).count(), 15);
        assert_eq!(layout.sites.iter().map(|site| site.cap).min(), Some(MIN_CAP));
        for cohort in &layout.cohorts {
            assert!(cohort.assay == Assay::Panel || layout.sites[cohort.site_index].cap >= MIN_COHORT_CAP);
            assert_eq!(cohort.get_ancestry_people(ANCESTRY_COUNT - 1).end, cohort.person_count);
        }
    }
}
