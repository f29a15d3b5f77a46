//! The period of the genome: its gene, and the variants that anybody can have.

use compact_str::CompactString;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;

use crate::model::genome::{BASES, Contig, Gene, build_periodic_contigs};
pub use crate::model::pool::PERIOD;
use crate::model::random::{Random, Stream};

/// The genome is a twentieth of the human one, and so has about a twentieth of its genes.
const LENGTH_FACTOR: f64 = 0.05;
/// The bounds of a queried region are multiples of this, so that a table can hold the distinct carriers of any region.
pub const CELL_LENGTH: u64 = 256;
pub const CELL_COUNT: u64 = PERIOD / CELL_LENGTH;
/// The first bases of a period have no variant and no dropout, so that no page depends on another period.
pub const MARGIN_LENGTH: u64 = 128;
pub const ANCESTRY_COUNT: usize = 5;

const FIRST_EXON_POSITION: u64 = 35_001;
const EXON_COUNT: u64 = 12;
const EXON_LENGTH: u64 = 180;
const EXON_DISTANCE: u64 = 5000;

/// A base has this many variants, divided by the square root of `f`, with a frequency above `f`. Half of a cohort's
/// variants are then singletons, and 490,000 genomes have 1.5 billion.
const SPECTRUM_FACTOR: f64 = 2.76e-4;
/// Among the bases that are in no repeat.
const DELETION_PROBABILITY: f64 = 0.3;
const MEAN_ALLELE_COUNT: f64 = 3.17;
/// A rarer variant occurs in one ancestry group.
const MIN_SHARED_FREQUENCY: f64 = 0.01;
const COMMON_FREQUENCIES: (f64, f64) = (0.2, 0.9);

/// A base has three substitutions, and the deletion of the next base.
pub const SLOT_COUNT: u32 = 4;
const DELETION_SLOT: u32 = 3;

/// A variant of the period. The order is that of rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Allele(pub u32);

impl Allele {
    /// `position` is in any period.
    pub fn new(position: u64, slot: u32) -> Self {
        Self(((position - 1) % PERIOD) as u32 * SLOT_COUNT + slot)
    }

    /// Returns `None` if `variant` is no substitution or deletion of one base.
    pub fn from_variant(contig: &Contig, variant: &Variant) -> Option<Self> {
        let mut alleles = (0..SLOT_COUNT).map(|slot| Self::new(variant.position, slot));
        alleles.find(|allele| allele.build_variant(contig, (variant.position - 1) / PERIOD) == *variant)
    }

    pub fn is_deletion(self) -> bool {
        self.0 % SLOT_COUNT == DELETION_SLOT
    }

    /// Returns its span in the first period, whose end is its only affected base.
    pub fn get_span(self) -> Interval {
        let position = u64::from(self.0 / SLOT_COUNT) + 1;
        Interval::new(position, position + u64::from(self.is_deletion()))
    }

    pub fn build_variant(self, contig: &Contig, period_index: u64) -> Variant {
        let span = self.get_span();
        let position = period_index * PERIOD + span.start;
        let reference: CompactString = contig.iter_bases(position, span.base_count()).collect();
        let first_base = reference.as_bytes()[0];
        let mut other_bases = BASES.into_iter().filter(|&base| base != first_base);
        let alternate = other_bases.nth((self.0 % SLOT_COUNT) as usize).unwrap_or(first_base);
        let alternate = CompactString::from_iter([char::from(alternate)]);
        Variant { position, reference, alternate, end: position + span.base_count() - 1 }
    }
}

pub struct PopulationVariant {
    pub allele: Allele,
    /// Among the people who can have it.
    pub frequency: f64,
    pub ancestry_index: Option<usize>,
}

pub fn build_contigs(seed: u64, scale: f64) -> Vec<Contig> {
    let contigs = build_periodic_contigs(seed, LENGTH_FACTOR * scale, PERIOD).into_iter();
    contigs
        .map(|mut contig| {
            contig.length = contig.last_locus_position;
            contig
        })
        .collect()
}

/// Returns the exons of one period. They are the targets of exomes and panels.
pub fn iter_exons(period_index: u64) -> impl Iterator<Item = Interval> {
    let starts = (0..EXON_COUNT).map(move |index| period_index * PERIOD + FIRST_EXON_POSITION + index * EXON_DISTANCE);
    starts.map(|start| Interval::new(start, start + EXON_LENGTH - 1))
}

/// The first person of each dataset carries it, so that the dataset has a record in each of its periods.
pub fn get_shared_allele() -> Allele {
    Allele::new(FIRST_EXON_POSITION, 0)
}

pub fn is_exonic(position: u64) -> bool {
    let offset = ((position - 1) % PERIOD + 1).checked_sub(FIRST_EXON_POSITION);
    offset.is_some_and(|offset| offset / EXON_DISTANCE < EXON_COUNT && offset % EXON_DISTANCE < EXON_LENGTH)
}

pub fn build_genes(contigs: &[Contig]) -> Vec<Gene> {
    let periods = contigs.iter().flat_map(|contig| (0..contig.length / PERIOD).map(|index| (contig.index, index)));
    let build_gene = |((contig_index, period_index), number)| {
        let exons: Vec<_> = iter_exons(period_index).collect();
        Gene { name: format!("GENE{number}"), contig_index, span: exons[0].enclose(exons[exons.len() - 1]), exons }
    };
    periods.zip(1u32..).map(build_gene).collect()
}

/// Returns the smallest run of cells that contains `interval`.
pub fn align_to_cells(interval: Interval) -> Interval {
    Interval::new((interval.start - 1) / CELL_LENGTH * CELL_LENGTH + 1, interval.end.next_multiple_of(CELL_LENGTH))
}

/// Returns the variants of the period in ascending order.
pub fn list_population_variants(seed: u64, contig: &Contig) -> Vec<PopulationVariant> {
    let (mut random, mut variants) = (Random::new(seed, Stream::Frequency), Vec::new());
    for position in MARGIN_LENGTH + 1..=PERIOD {
        let [anchor, deleted_base, next_base] = [0, 1, 2].map(|offset| contig.get_base(position + offset));
        let is_unambiguous = deleted_base != anchor && deleted_base != next_base;
        let crosses_bound = position.is_multiple_of(CELL_LENGTH) || is_exonic(position) != is_exonic(position + 1);
        let has_deletion = is_unambiguous && !crosses_bound && random.draw_bool(DELETION_PROBABILITY);
        for slot in 0..DELETION_SLOT + u32::from(has_deletion) {
            let (frequency, ancestry_index) =
                match (SPECTRUM_FACTOR / MEAN_ALLELE_COUNT / random.draw_fraction()).powi(2) {
                    frequency if frequency < MIN_SHARED_FREQUENCY => {
                        (frequency * ANCESTRY_COUNT as f64, Some(random.draw_below(ANCESTRY_COUNT as u64) as usize))
                    }
                    frequency if frequency < COMMON_FREQUENCIES.1 => (frequency, None),
                    _ => (random.draw_log_uniform(COMMON_FREQUENCIES.0, COMMON_FREQUENCIES.1), None),
                };
            variants.push(PopulationVariant { allele: Allele::new(position, slot), frequency, ancestry_index });
        }
    }
    variants
}
