//! The AD, DP, GQ and PL values of multi-field files.
//!
//! Each sample of each record draws one entry from a table, which keeps generation fast and gives
//! the files about the entropy of real ones.

use std::fmt::Write;
use std::sync::LazyLock;

use itertools::Itertools;

use crate::model::calls::Genotype;
use crate::model::random::{Random, Stream};

const CHOICE_COUNT: usize = 4096;
const CODE_COUNT: u8 = Genotype::ABSENT + 1;

pub struct SampleFields {
    pub allele_depths: [u8; 3],
    pub depth: u8,
    pub quality: u8,
    /// Padded with the BCF end-of-vector value for a haploid call.
    pub likelihoods: [i16; 6],
    /// `:AD:DP:GQ:PL` as VCF text.
    pub text: String,
}

impl SampleFields {
    /// Applies gnomAD's rule to a called `genotype`. Every depth passes it.
    pub fn is_high_quality(&self, genotype: Genotype) -> bool {
        let has_reads = |code: u8| 5 * u32::from(self.allele_depths[usize::from(code)]) >= self.depth.into();
        self.quality >= 20 && (1..=2).all(|code| genotype.count_copies(code) == 0 || has_reads(code))
    }
}

/// Indexed by the record's ALT count minus 1, then by the two allele codes.
static TABLES: LazyLock<Vec<Vec<SampleFields>>> = LazyLock::new(|| {
    let mut random = Random::new(0, Stream::SampleFields);
    itertools::iproduct!(2..=3, 0..CODE_COUNT, 0..CODE_COUNT)
        .map(|(allele_count, first_code, second_code)| {
            let genotype = Genotype([first_code, second_code]);
            let choice_count = if genotype == Genotype::DIPLOID_REFERENCE { CHOICE_COUNT } else { CHOICE_COUNT / 16 };
            (0..choice_count).map(|_| draw_fields(&mut random, allele_count, genotype)).collect()
        })
        .collect()
});

/// Returns the fields of each of `genotypes` in a record with `alternate_count` ALTs.
pub fn draw_sample_fields(
    mut random: Random,
    alternate_count: usize,
    genotypes: &[Genotype],
) -> impl Iterator<Item = &'static SampleFields> {
    let code_count = usize::from(CODE_COUNT);
    let tables = &TABLES[(alternate_count - 1) * code_count * code_count..];
    genotypes.iter().map(move |genotype| {
        random.draw_item(&tables[usize::from(genotype.0[0]) * code_count + usize::from(genotype.0[1])])
    })
}

fn draw_fields(random: &mut Random, allele_count: u8, genotype: Genotype) -> SampleFields {
    let called_alleles = genotype.0.into_iter().filter(|&code| code < allele_count).collect_vec();
    let depth =
        if called_alleles.is_empty() { 0 } else { 12 + (0..3).map(|_| random.draw_below(14) as u8).sum::<u8>() };
    let mut allele_depths = [0; 3];
    for _ in 0..depth {
        let allele = if random.draw_bool(0.003) {
            random.draw_below(allele_count.into()) as u8
        } else {
            *random.draw_item(&called_alleles)
        };
        allele_depths[usize::from(allele)] += 1;
    }
    let quality = (i16::from(depth) * 3 - 3 * random.draw_log_uniform(1.0, 8.0) as i16).max(0);
    let worst_likelihood =
        if random.draw_bool(0.5) { quality * 15 } else { i16::from(depth) * random.draw_between(28, 42) as i16 };
    let candidates = match genotype.0[1] {
        Genotype::ABSENT => (0..allele_count).map(|allele| [allele, Genotype::ABSENT]).collect_vec(),
        _ => (0..allele_count).flat_map(|second| (0..=second).map(move |first| [first, second])).collect_vec(),
    };
    let mut likelihoods = [i16::MIN + 1; 6];
    for (likelihood, candidate) in likelihoods.iter_mut().zip(&candidates) {
        let shared_count: u32 = (0..allele_count)
            .map(|allele| genotype.count_copies(allele).min(Genotype(*candidate).count_copies(allele)))
            .sum();
        *likelihood = [0, quality, worst_likelihood][called_alleles.len() - shared_count as usize];
    }
    let quality = quality.min(99) as u8;
    let mut text = format!(":{}:{depth}:{quality}", allele_depths[..allele_count.into()].iter().format(","));
    write!(text, ":{}", likelihoods[..candidates.len()].iter().format(",")).expect("writing to a String cannot fail");
    SampleFields { allele_depths, depth, quality, likelihoods, text }
}
