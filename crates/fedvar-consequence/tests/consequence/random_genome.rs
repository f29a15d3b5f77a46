//! A contig of random protein-coding genes on both strands, and random variants in them.

use fedvar_consequence::{GeneticCode, TranscriptModel};
use fedvar_genome::interval::Interval;
use fedvar_genome::strand::reverse_complement;
use fedvar_genome::target::parse_variant;
use fedvar_genome::transcript::Transcript;
use fedvar_genome::variant::Variant;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STOP_CODONS: [&str; 3] = ["TAA", "TAG", "TGA"];

pub struct RandomGenome {
    pub sequence: Vec<u8>,
    pub models: Vec<TranscriptModel>,
    random: ChaCha8Rng,
}

fn draw_bases(random: &mut ChaCha8Rng, lengths: std::ops::Range<usize>) -> String {
    (0..random.random_range(lengths)).map(|_| ['A', 'C', 'G', 'T'][random.random_range(0..4)]).collect()
}

/// Returns the bases of a gene on the forward strand, and its transcript on them.
fn draw_gene(random: &mut ChaCha8Rng) -> (String, Transcript) {
    let mut spliced = draw_bases(random, 20..120);
    let coding_start = spliced.len();
    spliced += "ATG";
    for _ in 0..random.random_range(60..400) {
        let codon = draw_bases(random, 3..4);
        if !STOP_CODONS.contains(&codon.as_str()) {
            spliced += &codon.repeat(if random.random_ratio(1, 30) { 4 } else { 1 });
        }
    }
    spliced += STOP_CODONS.choose(random).unwrap();
    let coding_end = spliced.len();
    spliced += &draw_bases(random, 60..300);
    let (mut bases, mut exons, mut positions) = (String::new(), Vec::new(), Vec::new());
    while positions.len() < spliced.len() {
        if !exons.is_empty() {
            bases += &["GT", &draw_bases(random, 40..120), "AG"].concat();
        }
        let remainder = &spliced[positions.len()..];
        let length = Some(random.random_range(30..200)).filter(|length| length + 30 < remainder.len());
        let exon = Interval::new(bases.len() as u64 + 1, (bases.len() + length.unwrap_or(remainder.len())) as u64);
        bases += &remainder[..exon.base_count() as usize];
        positions.extend(exon.start..=exon.end);
        exons.push(exon);
    }
    let coding_span = Some(Interval::new(positions[coding_start], positions[coding_end - 1]));
    (bases, Transcript { exons, coding_span, has_stop_codon: true, ..Transcript::default() })
}

impl RandomGenome {
    pub fn new(seed: u64, gene_count: usize) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut sequence, mut transcripts) = (draw_bases(&mut random, 200..300), Vec::new());
        for is_reverse in [false, true].into_iter().cycle().take(gene_count) {
            let (bases, transcript) = draw_gene(&mut random);
            let (offset, mirror) = (sequence.len() as u64, (sequence.len() + bases.len() + 1) as u64);
            let move_interval = |Interval { start, end }| match is_reverse {
                true => Interval::new(mirror - end, mirror - start),
                false => Interval::new(offset + start, offset + end),
            };
            let mut exons: Vec<_> = transcript.exons.iter().copied().map(move_interval).collect();
            exons.sort();
            let coding_span = transcript.coding_span.map(move_interval);
            transcripts.push(Transcript { exons, is_reverse, coding_span, ..transcript });
            sequence += &if is_reverse { reverse_complement(&bases) } else { bases };
            sequence += &draw_bases(&mut random, 200..300);
        }
        let sequence = sequence.into_bytes();
        let translate = |transcript| TranscriptModel::new(transcript, &sequence, GeneticCode::Standard).unwrap();
        Self { models: transcripts.into_iter().map(translate).collect(), sequence, random }
    }

    /// Returns sorted and distinct variants with the indexes of their genes. SNVs and indels are drawn equally often.
    pub fn draw_variants(&mut self, count: usize) -> Vec<(Variant, usize)> {
        let (random, mut variants) = (&mut self.random, std::collections::BTreeSet::new());
        while variants.len() < count {
            let gene_index = random.random_range(0..self.models.len());
            let span = self.models[gene_index].get_transcript().get_span();
            let position = random.random_range(span.start..span.end) as usize;
            let read_bases = |length: usize| String::from_utf8_lossy(&self.sequence[position - 1..][..length]);
            let length = random.random_range(1..=9);
            let (reference, alternate) = match random.random_range(0..8) {
                0..4 => (read_bases(1), draw_bases(random, 1..2)),
                4..6 => (read_bases(1 + length), read_bases(1).into()),
                6 => (read_bases(1), read_bases(1 + length).into()),
                _ => (read_bases(1), read_bases(1).into_owned() + &draw_bases(random, length..length + 1)),
            };
            if reference != alternate {
                let text = format!("chr1:{position}:{reference}:{alternate}");
                variants.insert((parse_variant(&text).unwrap().normalize(Some(&self.sequence)).unwrap(), gene_index));
            }
        }
        variants.into_iter().collect()
    }
}
