//! The VCF files of new patients of a periodic model, with the density of variants that real genomes have.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use fedvar_formats::bgzf::{EOF_MARKER, MAX_DATA_SIZE, compress_block};
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use rayon::prelude::*;

use crate::consortium::genome::list_population_variants;
use crate::model::Model;
use crate::model::genome::Contig;
use crate::model::loci::SYMBOLIC_DELETION;
use crate::model::pool::PERIOD;
use crate::model::random::Random;

/// A genome of 3.1 billion bases has 5 million variants.
const BASES_PER_VARIANT: f64 = 620.0;
/// The share of substitutions at random positions, which few other people have.
const NEW_VARIANT_FRACTION: f64 = 0.01;
/// Rarer variants are drawn together, because a period has 400,000.
const MIN_FREQUENT_PROBABILITY: f64 = 0.01;
const HEADER: &str = "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tpatient\n";

pub(super) struct GenomeModel<'a> {
    model: &'a Model,
    /// The variants of the first period, each with the probability that a patient has it.
    frequent_variants: Vec<(Variant, f64)>,
    /// Each with the sum of the probabilities up to it.
    rare_variants: Vec<(Variant, f64)>,
}

/// Returns the variants of the first period, and their allele frequencies.
fn list_population(model: &Model) -> Result<Vec<(Variant, f64)>> {
    let contig = &model.contigs[0];
    if model.consortium.is_some() {
        let variants = list_population_variants(model.options.seed, contig).into_iter();
        return Ok(variants.map(|variant| (variant.allele.build_variant(contig, 0), variant.frequency)).collect());
    }
    let pool = model.pool.as_ref().context("annotation needs the profile `full` or `consortium`")?;
    let mut variants = Vec::new();
    for locus in model.get_loci(0).iter_within(Interval::new(1, PERIOD)) {
        let entry_indexes = model.datasets.iter().filter_map(|dataset| pool.select_entry(&locus, dataset));
        let frequencies = entry_indexes.fold([0.0; 2], |sums, index| {
            let frequencies = pool.compute_frequencies(index);
            [0, 1].map(|alternate_index| {
                sums[alternate_index] + frequencies[alternate_index] / model.datasets.len() as f64
            })
        });
        variants.extend(locus.build_variants().into_iter().zip(frequencies));
    }
    variants.retain(|(variant, _)| variant.alternate != SYMBOLIC_DELETION);
    Ok(variants)
}

impl<'a> GenomeModel<'a> {
    /// The models' people have fewer variants than real ones, so each frequency is multiplied by one factor.
    pub fn new(model: &'a Model) -> Result<Self> {
        let (variants, expected_count) =
            (list_population(model)?, (1.0 - NEW_VARIANT_FRACTION) * PERIOD as f64 / BASES_PER_VARIANT);
        let mut factor = 1.0;
        for _ in 0..100 {
            factor *= expected_count / variants.iter().map(|(_, frequency)| (factor * frequency).min(1.0)).sum::<f64>();
        }
        let variants = variants.into_iter().map(|(variant, frequency)| (variant, (factor * frequency).min(1.0)));
        let (frequent_variants, mut rare_variants): (Vec<_>, _) =
            variants.partition(|&(_, probability)| probability >= MIN_FREQUENT_PROBABILITY);
        let mut sum = 0.0;
        for (_, probability) in &mut rare_variants {
            sum += *probability;
            *probability = sum;
        }
        Ok(Self { model, frequent_variants, rare_variants })
    }

    fn draw_variants(&self, contig: &Contig, random: &mut Random) -> Vec<Variant> {
        let frequent_variants =
            self.frequent_variants.iter().filter(|&&(_, probability)| random.draw_bool(probability));
        let mut variants = Vec::from_iter(frequent_variants.map(|(variant, _)| variant.clone()));
        let rare_count = self.rare_variants.last().map_or(0.0, |&(_, sum)| sum);
        for _ in 0..(rare_count + random.draw_fraction()) as u64 {
            let threshold = rare_count * random.draw_fraction();
            variants
                .push(self.rare_variants[self.rare_variants.partition_point(|&(_, sum)| sum < threshold)].0.clone());
        }
        for _ in 0..(NEW_VARIANT_FRACTION * PERIOD as f64 / BASES_PER_VARIANT + random.draw_fraction()) as u64 {
            let position = random.draw_between(1, PERIOD);
            let alternate = [contig.get_other_base(position, random.draw_below(3))].into_iter().collect();
            variants.push(Variant {
                position,
                reference: contig.iter_bases(position, 1).collect(),
                alternate,
                end: position,
            });
        }
        variants.sort_unstable();
        variants.dedup();
        variants
    }

    /// Returns the BGZF blocks of the records of `contig`, with the fields of a usual caller, and their number.
    fn encode_contig(&self, contig: &Contig, mut random: Random) -> Result<(Vec<u8>, u64)> {
        let (mut text, mut blocks, mut variant_count) = (Vec::new(), Vec::new(), 0);
        for period_index in 0..contig.last_locus_position / PERIOD {
            for Variant { position, reference, alternate, .. } in self.draw_variants(contig, &mut random) {
                let [reference_depth, alternate_depth, quality] =
                    [25, 25, 900].map(|bound| random.draw_between(5, bound));
                let (position, depth) = (period_index * PERIOD + position, reference_depth + alternate_depth);
                writeln!(
                    text,
                    "{}\t{position}\t.\t{reference}\t{alternate}\t{quality}.64\tPASS\tAC=1;AF=0.5;AN=2;DP={depth};MQ=60\t\
                     GT:AD:DP:GQ:PL\t0/1:{reference_depth},{alternate_depth}:{depth}:99:{quality},0,{}",
                    contig.name,
                    quality + depth
                )?;
                variant_count += 1;
            }
        }
        text.chunks(MAX_DATA_SIZE).for_each(|data| compress_block(data, 1, &mut blocks));
        Ok((blocks, variant_count))
    }

    /// Writes a compressed VCF file with one ALT in each record, and returns their number.
    pub fn write_genome(&self, random: Random, path: &Path) -> Result<u64> {
        let contigs = self.model.contigs.par_iter();
        let contigs: Vec<_> = contigs
            .map(|contig| self.encode_contig(contig, random.derive(contig.index as u64)))
            .collect::<Result<_>>()?;
        let (mut file, mut header_block) = (File::create(path)?, Vec::new());
        compress_block(HEADER.as_bytes(), 1, &mut header_block);
        file.write_all(&header_block)?;
        contigs.iter().try_for_each(|(blocks, _)| file.write_all(blocks))?;
        file.write_all(&EOF_MARKER)?;
        Ok(contigs.iter().map(|&(_, variant_count)| variant_count).sum())
    }
}
