//! The reference sequence and its genes.

use fedvar_genome::interval::Interval;

use super::loci::{END_MARGIN, MAX_SYMBOLIC_DELETION_LENGTH};
use super::random::{Random, Stream};

pub const BASES: [u8; 4] = *b"ACGT";

/// Each aligned block of this many bases contains one tandem repeat.
pub const REPEAT_BLOCK_LENGTH: u64 = 512;

/// The lengths of chromosomes 1 to 22, X and Y of GRCh38, in megabases.
const HUMAN_CONTIG_MEGABASES: [f64; 24] = [
    249.0, 242.2, 198.3, 190.2, 181.5, 170.8, 159.3, 145.1, 138.4, 133.8, 135.1, 133.3, 114.4, 107.0, 102.0, 90.3,
    83.3, 80.4, 58.6, 64.4, 46.7, 50.8, 156.0, 57.2,
];
const MIN_CONTIG_LENGTH: u64 = 20_000;
const LONG_GENE_LENGTH: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inheritance {
    Autosomal,
    /// Haploid in males.
    X,
    /// Haploid in males and not called in females.
    Y,
}

#[derive(Clone, Debug)]
pub struct Contig {
    pub index: usize,
    /// The name with its `chr` prefix.
    pub name: String,
    pub length: u64,
    pub inheritance: Inheritance,
    /// The bases and the loci repeat after this many positions. It is a power of two.
    pub period: u64,
    /// No locus is after this position, so that every sequence deletion fits.
    pub last_locus_position: u64,
    pub(super) locus_random: Random,
    pub(super) dropout_random: Random,
    base_random: Random,
    repeat_random: Random,
}

/// A tandem repeat after `anchor`, whose base differs from the motif's last base.
#[derive(Clone, Copy, Debug)]
pub struct Repeat {
    pub anchor: u64,
    pub motif_length: u64,
    pub unit_count: u64,
    motif_bits: u64,
}

#[derive(Clone, Debug)]
pub struct Gene {
    pub name: String,
    pub contig_index: usize,
    pub span: Interval,
    pub exons: Vec<Interval>,
}

impl Gene {
    pub fn get_coding_exons(&self) -> &[Interval] {
        &self.exons[..self.exons.len() - 1]
    }
}

/// Returns the 24 human contigs with their lengths multiplied by `length_factor`.
pub fn build_contigs(seed: u64, length_factor: f64) -> Vec<Contig> {
    let build_contig = |(index, megabases): (usize, &f64)| {
        let (name, inheritance) = match index {
            22 => ("chrX".to_owned(), Inheritance::X),
            23 => ("chrY".to_owned(), Inheritance::Y),
            _ => (format!("chr{}", index + 1), Inheritance::Autosomal),
        };
        let length = ((megabases * 1e6 * length_factor) as u64).max(MIN_CONTIG_LENGTH);
        Contig {
            index,
            name,
            length,
            inheritance,
            period: 1 << 63,
            last_locus_position: length - END_MARGIN,
            locus_random: Random::new(seed, Stream::Loci).derive(index as u64),
            dropout_random: Random::new(seed, Stream::Dropouts).derive(index as u64),
            base_random: Random::new(seed, Stream::Bases).derive(index as u64),
            repeat_random: Random::new(seed, Stream::Repeats).derive(index as u64),
        }
    };
    HUMAN_CONTIG_MEGABASES.iter().enumerate().map(build_contig).collect()
}

/// Returns [`build_contigs`] as diploid contigs that all repeat the same `period` bases and loci.
pub fn build_periodic_contigs(seed: u64, length_factor: f64, period: u64) -> Vec<Contig> {
    let contigs = build_contigs(seed, length_factor);
    let build_contig = |contig: &Contig| {
        let last_locus_position = (contig.length / period).max(1) * period;
        let length = last_locus_position + MAX_SYMBOLIC_DELETION_LENGTH;
        Contig { index: contig.index, name: contig.name.clone(), length, period, last_locus_position, ..contigs[0] }
    };
    contigs.iter().map(build_contig).collect()
}

impl Contig {
    /// Returns the offset in its period of a 0-based `coordinate`.
    #[inline]
    pub fn reduce_coordinate(&self, coordinate: u64) -> u64 {
        coordinate & (self.period - 1)
    }

    pub fn get_name(&self, has_prefix: bool) -> &str {
        if has_prefix { &self.name } else { &self.name[3..] }
    }

    pub fn get_extent(&self) -> Interval {
        Interval::new(1, self.length)
    }

    /// Returns the repeat of the block that contains `position`.
    pub fn get_repeat(&self, position: u64) -> Repeat {
        let block_index = (position - 1) / REPEAT_BLOCK_LENGTH;
        let bits = self.repeat_random.derive(self.reduce_coordinate(position - 1) / REPEAT_BLOCK_LENGTH).draw_bits();
        Repeat {
            anchor: block_index * REPEAT_BLOCK_LENGTH + 1 + (bits & 0xffff) % (REPEAT_BLOCK_LENGTH - 64),
            motif_length: 1 + ((bits >> 16) & 3),
            unit_count: 6 + ((bits >> 18) & 7),
            motif_bits: bits >> 32,
        }
    }

    pub fn get_base(&self, position: u64) -> u8 {
        let repeat = self.get_repeat(position);
        let get_motif_code = |offset: u64| repeat.motif_bits >> (2 * (offset % repeat.motif_length));
        let code = match position.checked_sub(repeat.anchor) {
            Some(0) => get_motif_code(repeat.motif_length - 1) + 1,
            Some(offset) if offset <= repeat.motif_length * repeat.unit_count => get_motif_code(offset - 1),
            _ => self.base_random.derive(self.reduce_coordinate(position) / 32).draw_bits() >> (2 * (position % 32)),
        };
        BASES[(code & 3) as usize]
    }

    pub fn iter_bases(&self, start: u64, base_count: u64) -> impl Iterator<Item = char> {
        (start..start + base_count).map(|position| char::from(self.get_base(position)))
    }

    /// Returns a base other than the one at `position`; `offset` selects one of the three.
    pub fn get_other_base(&self, position: u64, offset: u64) -> char {
        let base = self.get_base(position);
        let code = BASES.iter().position(|&other| other == base).expect("a base is one of BASES");
        char::from(BASES[(code + 1 + (offset % 3) as usize) % 4])
    }
}

/// Places genes along each contig. One gene is over 2 Mb long on each contig that has room for it.
pub fn build_genes(seed: u64, contigs: &[Contig]) -> Vec<Gene> {
    let mut genes = Vec::new();
    for contig in contigs {
        let mut random = Random::new(seed, Stream::Genes).derive(contig.index as u64);
        let max_length = (contig.length as f64 / 8.0).min(250_000.0);
        let mut needs_long_gene = contig.length >= 3 * LONG_GENE_LENGTH;
        let mut position = 0;
        loop {
            let start = position + random.draw_log_uniform(max_length / 100.0, max_length) as u64;
            let length = if needs_long_gene && start > contig.length / 4 {
                needs_long_gene = false;
                random.draw_between(LONG_GENE_LENGTH + 1, LONG_GENE_LENGTH + 400_000)
            } else {
                random.draw_log_uniform(2000.0, max_length) as u64
            };
            position = start + length;
            if position > contig.length {
                break;
            }
            let span = Interval::new(start, position - 1);
            let exons = build_exons(&mut random, span);
            genes.push(Gene { name: format!("GENE{}", genes.len() + 1), contig_index: contig.index, span, exons });
        }
    }
    genes
}

fn build_exons(random: &mut Random, span: Interval) -> Vec<Interval> {
    const MAX_EXON_LENGTH: u64 = 300;
    let exon_count = random.draw_between(2, (span.base_count() / 1000).clamp(2, 24));
    let stride = (span.base_count() - MAX_EXON_LENGTH) / (exon_count - 1);
    let build_exon = |index| {
        let length = 3 * random.draw_between(30, MAX_EXON_LENGTH / 3);
        let start = if index + 1 == exon_count { span.end + 1 - length } else { span.start + index * stride };
        Interval::new(start, start + length - 1)
    };
    (0..exon_count).map(build_exon).collect()
}
