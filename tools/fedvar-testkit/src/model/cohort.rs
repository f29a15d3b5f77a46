//! The datasets: their people and the way in which each one stores its files.

use std::ops::Range;

use super::calls::Genotype;
use super::genome::Inheritance;
use super::random::{Random, Stream};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    VcfWithTbi,
    VcfWithCsi,
    BcfWithCsi,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileLayout {
    SingleFile,
    FilePerContig,
    FilePerInterval,
    /// A file lists only the variants that its person carries, and has no symbolic ones.
    FilePerPerson,
}

#[derive(Clone, Debug)]
pub struct Dataset {
    pub index: usize,
    pub id: String,
    pub site_index: usize,
    /// The numbers of its people in the whole population.
    pub people: Range<u32>,
    pub encoding: Encoding,
    pub file_layout: FileLayout,
    /// FORMAT is `GT:AD:DP:GQ:PL` instead of `GT`.
    pub is_multi_field: bool,
    pub has_contig_prefix: bool,
    pub is_phased: bool,
    /// Writes the indels in repeats right-shifted.
    pub shifts_right: bool,
    /// Writes SVLEN as well as END for symbolic deletions.
    pub writes_svlen: bool,
    /// Has records only at the loci in exons.
    pub is_exome: bool,
    /// Each kit omits another tenth of the exons. Without one, an exome has all.
    pub capture_kit: Option<u64>,
    /// Its files are gVCFs.
    pub has_reference_blocks: bool,
    pub is_male: Vec<bool>,
    pub(super) male_count: u32,
}

impl Dataset {
    pub fn sample_count(&self) -> u32 {
        self.people.end - self.people.start
    }

    pub fn get_person_indexes(&self) -> Range<usize> {
        self.people.start as usize..self.people.end as usize
    }

    /// Returns the genotype of a sample that has neither an ALT allele nor a missing call.
    #[inline]
    pub fn get_default_genotype(&self, inheritance: Inheritance, sample_index: u32) -> Genotype {
        match inheritance {
            Inheritance::Autosomal => Genotype::DIPLOID_REFERENCE,
            _ if self.is_male[sample_index as usize] => Genotype::HAPLOID_REFERENCE,
            Inheritance::X => Genotype::DIPLOID_REFERENCE,
            Inheritance::Y => Genotype::HAPLOID_MISSING,
        }
    }

    /// Returns the numbers of called samples and of called alleles among the default genotypes.
    pub fn count_default_calls(&self, inheritance: Inheritance) -> (u32, u32) {
        let sample_count = self.sample_count();
        match inheritance {
            Inheritance::Autosomal => (sample_count, 2 * sample_count),
            Inheritance::X => (sample_count, 2 * sample_count - self.male_count),
            Inheritance::Y => (self.male_count, self.male_count),
        }
    }
}

pub struct CohortOptions {
    pub site_count: usize,
    pub person_count: u32,
    pub max_datasets_per_site: usize,
    /// The last site also has an exome dataset.
    pub has_exome: bool,
    /// Biobanks have multi-field files too.
    pub is_multi_field: bool,
    /// The sites have equal sizes, and unphased VCF files without SVLEN that each hold one interval.
    pub is_uniform: bool,
}

/// Divides the people among the sites. Three in ten sites are hospitals, which have few people
/// and multi-field files; the others are biobanks with GT-only files.
pub fn build_datasets(seed: u64, options: &CohortOptions) -> Vec<Dataset> {
    let is_hospital = |site_index: usize| [2, 5, 8].contains(&(site_index % 10));
    // The weights do not depend on the seed, so that every seed gives about the same size.
    let mut weight_random = Random::new(0, Stream::Cohort);
    let mut shares = Vec::new();
    for site_index in 0..options.site_count {
        let (min_weight, max_weight) = if is_hospital(site_index) { (340.0, 980.0) } else { (900.0, 9000.0) };
        let site_weight = if options.is_uniform { 1.0 } else { weight_random.draw_log_uniform(min_weight, max_weight) };
        let dataset_count = 1 + site_index % options.max_datasets_per_site;
        shares.extend((0..dataset_count).map(|_| (site_index, site_weight / dataset_count as f64, false)));
    }
    if options.has_exome {
        shares.push((options.site_count - 1, 4000.0, true));
    }
    let total_weight: f64 = shares.iter().map(|share| share.1).sum();
    let mut random = Random::new(seed, Stream::Cohort);
    let mut datasets: Vec<Dataset> = Vec::new();
    for (index, (site_index, weight, is_exome)) in shares.into_iter().enumerate() {
        let first_person = datasets.last().map_or(0, |dataset| dataset.people.end);
        let sample_count = ((weight / total_weight * f64::from(options.person_count)).round() as u32).max(2);
        let is_male: Vec<bool> = (0..sample_count).map(|_| random.draw_bool(0.5)).collect();
        let sibling_count = datasets.iter().filter(|dataset| dataset.site_index == site_index).count();
        let suffix = if is_exome { "exomes".to_owned() } else { format!("genomes{}", sibling_count + 1) };
        datasets.push(Dataset {
            index,
            id: format!("{}-{suffix}", format_site_id(site_index)),
            site_index,
            people: first_person..first_person + sample_count,
            encoding: [Encoding::VcfWithTbi, Encoding::BcfWithCsi, Encoding::VcfWithTbi, Encoding::VcfWithCsi]
                [if options.is_uniform { 0 } else { index % 4 }],
            file_layout: match index % 7 {
                _ if options.is_uniform => FileLayout::FilePerInterval,
                _ if is_exome => FileLayout::SingleFile,
                0 | 2 | 5 => FileLayout::SingleFile,
                3 => FileLayout::FilePerInterval,
                _ => FileLayout::FilePerContig,
            },
            is_multi_field: options.is_multi_field || is_hospital(site_index),
            has_contig_prefix: index % 3 != 1,
            is_phased: !options.is_uniform && !is_hospital(site_index) && index % 5 == 1,
            shifts_right: index % 6 == 3,
            writes_svlen: !options.is_uniform && index % 10 == 4,
            is_exome,
            capture_kit: None,
            has_reference_blocks: false,
            male_count: is_male.iter().filter(|&&is_male| is_male).count() as u32,
            is_male,
        });
    }
    datasets
}

pub fn format_site_id(site_index: usize) -> String {
    format!("site{:02}", site_index + 1)
}

/// The inverse of [`format_site_id`].
pub fn parse_site_id(id: &str) -> Option<usize> {
    id.strip_prefix("site")?.parse::<usize>().ok()?.checked_sub(1)
}
