//! VCF encoding.

use std::io::Write;

use itertools::Itertools;

use super::line::{Line, LineEncoder};
use super::sample_fields::draw_sample_fields;
use crate::model::calls::Genotype;
use crate::model::cohort::Dataset;
use crate::model::genome::Contig;
use crate::model::random::Random;

pub const MULTI_FIELD_FORMAT: &[u8] = b"\tGT:AD:DP:GQ:PL";

pub struct VcfEncoder<'a> {
    dataset: &'a Dataset,
    contig_name: &'a str,
    default_genotypes: Vec<Genotype>,
    /// The sample columns of a GT-only line without calls.
    default_text: Vec<u8>,
    /// The offset of each sample in `default_text`, and then its length.
    sample_offsets: Vec<usize>,
}

impl<'a> VcfEncoder<'a> {
    pub fn new(dataset: &'a Dataset, contig: &'a Contig, default_genotypes: Vec<Genotype>) -> Self {
        let mut default_text = Vec::new();
        let mut sample_offsets = vec![0];
        for &genotype in &default_genotypes {
            encode_genotype(genotype, dataset.is_phased, &mut default_text);
            sample_offsets.push(default_text.len());
        }
        let contig_name = contig.get_name(dataset.has_contig_prefix);
        Self { dataset, contig_name, default_genotypes, default_text, sample_offsets }
    }

    fn write_fixed_columns(&self, line: &Line, output: &mut Vec<u8>) -> std::io::Result<()> {
        write!(output, "{}\t{}\t.\t", self.contig_name, line.span.start)?;
        write_allele_columns(line, output)?;
        if line.is_symbolic() {
            write!(output, ";END={}", line.span.end)?;
            if self.dataset.writes_svlen {
                write!(output, ";SVLEN={}", line.compute_svlen())?;
            }
        }
        output.write_all(if self.dataset.is_multi_field { MULTI_FIELD_FORMAT } else { b"\tGT" })
    }
}

impl LineEncoder for VcfEncoder<'_> {
    fn encode_line(&self, line: &Line, output: &mut Vec<u8>) {
        self.write_fixed_columns(line, output).expect("writing to a Vec cannot fail");
        if self.dataset.is_multi_field {
            let genotypes = line.expand_genotypes(&self.default_genotypes);
            encode_multi_field_samples(
                &genotypes,
                line.field_random,
                line.alternates.len(),
                self.dataset.is_phased,
                output,
            );
        } else {
            let mut copied_length = 0;
            for call in &line.calls {
                let sample_index = call.sample_index as usize;
                output.extend_from_slice(&self.default_text[copied_length..self.sample_offsets[sample_index]]);
                encode_genotype(call.genotype, self.dataset.is_phased, output);
                copied_length = self.sample_offsets[sample_index + 1];
            }
            output.extend_from_slice(&self.default_text[copied_length..]);
        }
        output.push(b'\n');
    }
}

/// Writes the columns from REF to INFO, without the INFO keys that hold a position or a length.
pub fn write_allele_columns(line: &Line, output: &mut Vec<u8>) -> std::io::Result<()> {
    let filter = if line.fails_filter { "LowQual" } else { "PASS" };
    write!(output, "{}\t{}\t{}\t{filter}\t", line.reference, line.alternates.iter().format(","), line.quality)?;
    write!(output, "AC={};AN={}", line.allele_counts.iter().format(","), line.allele_number)
}

pub fn encode_multi_field_samples(
    genotypes: &[Genotype],
    field_random: Random,
    alternate_count: usize,
    is_phased: bool,
    output: &mut Vec<u8>,
) {
    for (&genotype, fields) in genotypes.iter().zip(draw_sample_fields(field_random, alternate_count, genotypes)) {
        encode_genotype(genotype, is_phased, output);
        output.extend_from_slice(fields.text.as_bytes());
    }
}

#[inline]
pub fn encode_genotype(genotype: Genotype, is_phased: bool, output: &mut Vec<u8>) {
    let [first_symbol, second_symbol] = genotype.0.map(|code| b"012.."[usize::from(code)]);
    match genotype.0[1] {
        Genotype::ABSENT => output.extend_from_slice(&[b'\t', first_symbol]),
        _ => output.extend_from_slice(&[b'\t', first_symbol, if is_phased { b'|' } else { b'/' }, second_symbol]),
    }
}
