//! The datasets of the `hospitals` profile: labs with a file for each patient, batches of exomes, and cohorts.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::cohort::{Dataset, Encoding, FileLayout, format_site_id};
use super::random::{Random, Stream};

/// The patients of each lab. The first two labs sequence genomes, and every third lab keeps gVCFs.
const LAB_SIZES: [u32; 20] =
    [500, 2000, 20_000, 5000, 6000, 4000, 2000, 2500, 1800, 1200, 1000, 900, 700, 600, 500, 400, 300, 200, 200, 200];
const GENOME_LAB_COUNT: usize = 2;
const CAPTURE_KIT_COUNT: usize = 4;
const WITHDRAWN_FRACTION: f64 = 0.005;

/// Every second site is a lab. Each batch of exomes is a [`Dataset`], and the batches of a site share an ID.
pub fn append_datasets(datasets: &mut Vec<Dataset>, seed: u64, site_indexes: Range<usize>, people_scale: f64) {
    let mut random = Random::new(seed, Stream::Cohort);
    for (hospital_index, site_index) in site_indexes.enumerate() {
        let (is_lab, has_batches, lab_index) = (hospital_index % 2 == 0, hospital_index % 4 == 1, hospital_index / 2);
        for batch_index in 0..if has_batches { CAPTURE_KIT_COUNT } else { 1 } {
            let index = datasets.len();
            let (suffix, file_layout, size) = match (is_lab, has_batches) {
                (true, _) => ("patients", FileLayout::FilePerPerson, LAB_SIZES[lab_index % LAB_SIZES.len()]),
                (_, true) => ("exomes", FileLayout::SingleFile, 150 + 100 * (index as u32 % 5)),
                _ => ("genomes", FileLayout::FilePerContig, 1000 + 500 * (hospital_index as u32 / 4 % 5)),
            };
            let sample_count = ((f64::from(size) * people_scale).round() as u32).max(8);
            let first_person = datasets.last().map_or(0, |dataset| dataset.people.end);
            let is_male: Vec<bool> = (0..sample_count).map(|_| random.draw_bool(0.5)).collect();
            datasets.push(Dataset {
                index,
                id: format!("{}-{suffix}", format_site_id(site_index)),
                site_index,
                people: first_person..first_person + sample_count,
                encoding: if hospital_index % 8 == 7 { Encoding::BcfWithCsi } else { Encoding::VcfWithTbi },
                file_layout,
                is_multi_field: is_lab || has_batches,
                has_contig_prefix: hospital_index % 3 != 1,
                is_phased: false,
                shifts_right: hospital_index % 12 == 3,
                writes_svlen: false,
                is_exome: has_batches || is_lab && lab_index >= GENOME_LAB_COUNT,
                capture_kit: Some(((lab_index + batch_index) % CAPTURE_KIT_COUNT) as u64),
                has_reference_blocks: is_lab && lab_index % 3 == 0,
                male_count: is_male.iter().filter(|&&is_male| is_male).count() as u32,
                is_male,
            });
        }
    }
}

/// One site in four has withdrawn people. These sites include the stalling one, the largest lab, and every kind.
pub fn select_withdrawn_people(seed: u64, datasets: &[Dataset], first_site_index: usize) -> FixedBitSet {
    let (mut people, mut random) = (FixedBitSet::new(), Random::new(seed, Stream::Cohort).derive(1));
    let has_withdrawals = |hospital_index: usize| [0, 4, 9, 14, 19].contains(&(hospital_index % 20));
    for dataset in
        datasets.iter().filter(|dataset| dataset.site_index.checked_sub(first_site_index).is_some_and(has_withdrawals))
    {
        let (first_person, last_person) = (dataset.people.start.into(), u64::from(dataset.people.end) - 1);
        let person_count = (f64::from(dataset.sample_count()) * WITHDRAWN_FRACTION).ceil() as u32;
        people.extend((0..person_count).map(|_| random.draw_between(first_person, last_person) as usize));
    }
    people
}
