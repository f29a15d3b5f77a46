//! BCF 2.2 encoding.

use super::line::{Key, Line, LineEncoder};
use super::sample_fields::draw_sample_fields;
use crate::model::calls::Genotype;
use crate::model::cohort::Dataset;
use crate::model::genome::Contig;

const INT8_TYPE: u8 = 1;
const INT16_TYPE: u8 = 2;
const INT32_TYPE: u8 = 3;
const CHARACTER_TYPE: u8 = 7;
const INT8_END_OF_VECTOR: u8 = 0x81;

pub fn encode_header(text: &str) -> Vec<u8> {
    [b"BCF\x02\x02", &(text.len() as u32 + 1).to_le_bytes()[..], text.as_bytes(), b"\0"].concat()
}

pub struct BcfEncoder<'a> {
    dataset: &'a Dataset,
    contig_index: usize,
    default_genotypes: Vec<Genotype>,
    /// The GT values of a record without calls.
    default_values: Vec<u8>,
}

impl<'a> BcfEncoder<'a> {
    pub fn new(dataset: &'a Dataset, contig: &Contig, default_genotypes: Vec<Genotype>) -> Self {
        let default_values =
            default_genotypes.iter().flat_map(|&genotype| encode_genotype(genotype, dataset.is_phased)).collect();
        Self { dataset, contig_index: contig.index, default_genotypes, default_values }
    }

    fn encode_shared_fields(&self, line: &Line, output: &mut Vec<u8>) {
        let mut info = vec![
            (Key::AlleleCount, line.allele_counts.iter().map(|&count| count as i32).collect()),
            (Key::AlleleNumber, vec![line.allele_number as i32]),
        ];
        if line.is_symbolic() {
            info.push((Key::End, vec![line.span.end as i32]));
            info.extend(self.dataset.writes_svlen.then(|| (Key::Svlen, vec![line.compute_svlen()])));
        }
        let format_count = if self.dataset.is_multi_field { 5 } else { 1 };
        let fixed_fields = [
            self.contig_index as u32,
            line.span.start as u32 - 1,
            line.span.base_count() as u32,
            (line.quality as f32).to_bits(),
            (line.alternates.len() as u32 + 1) << 16 | info.len() as u32,
            format_count << 24 | self.dataset.sample_count(),
        ];
        output.extend(fixed_fields.into_iter().flat_map(u32::to_le_bytes));
        for text in ["", &line.reference].into_iter().chain(line.alternates.iter().map(|allele| allele.as_str())) {
            encode_type(text.len(), CHARACTER_TYPE, output);
            output.extend_from_slice(text.as_bytes());
        }
        encode_key(if line.fails_filter { Key::LowQuality } else { Key::Pass }, output);
        for (key, values) in info {
            encode_key(key, output);
            encode_integers(&values, output);
        }
    }

    fn encode_sample_fields(&self, line: &Line, output: &mut Vec<u8>) {
        let start_field = |key, value_count, value_type, output: &mut Vec<u8>| {
            encode_key(key, output);
            encode_type(value_count, value_type, output);
        };
        start_field(Key::Genotype, 2, INT8_TYPE, output);
        let values_offset = output.len();
        output.extend_from_slice(&self.default_values);
        for call in &line.calls {
            output[values_offset + 2 * call.sample_index as usize..][..2]
                .copy_from_slice(&encode_genotype(call.genotype, self.dataset.is_phased));
        }
        if !self.dataset.is_multi_field {
            return;
        }
        let genotypes = line.expand_genotypes(&self.default_genotypes);
        let samples: Vec<_> = draw_sample_fields(line.field_random, line.alternates.len(), &genotypes).collect();
        let allele_count = line.alternates.len() + 1;
        let likelihood_count = allele_count * (allele_count + 1) / 2;
        start_field(Key::AlleleDepths, allele_count, INT8_TYPE, output);
        output.extend(samples.iter().flat_map(|fields| &fields.allele_depths[..allele_count]));
        start_field(Key::Depth, 1, INT8_TYPE, output);
        output.extend(samples.iter().map(|fields| fields.depth));
        start_field(Key::Quality, 1, INT8_TYPE, output);
        output.extend(samples.iter().map(|fields| fields.quality));
        start_field(Key::Likelihoods, likelihood_count, INT16_TYPE, output);
        for likelihood in samples.iter().flat_map(|fields| &fields.likelihoods[..likelihood_count]) {
            output.extend_from_slice(&likelihood.to_le_bytes());
        }
    }
}

impl LineEncoder for BcfEncoder<'_> {
    fn encode_line(&self, line: &Line, output: &mut Vec<u8>) {
        let start = output.len();
        output.extend([0; 8]);
        self.encode_shared_fields(line, output);
        let shared_end = output.len();
        self.encode_sample_fields(line, output);
        let lengths = [shared_end - start - 8, output.len() - shared_end];
        output[start..start + 8].copy_from_slice(lengths.map(|length| (length as u32).to_le_bytes()).as_flattened());
    }
}

fn encode_genotype(genotype: Genotype, is_phased: bool) -> [u8; 2] {
    let encode_allele = |code, phase_bit| match code {
        Genotype::ABSENT => INT8_END_OF_VECTOR,
        Genotype::MISSING => phase_bit,
        _ => (code + 1) << 1 | phase_bit,
    };
    [encode_allele(genotype.0[0], 0), encode_allele(genotype.0[1], u8::from(is_phased))]
}

fn encode_type(value_count: usize, value_type: u8, output: &mut Vec<u8>) {
    output.push((value_count.min(15) as u8) << 4 | value_type);
    if value_count >= 15 {
        encode_integers(&[value_count as i32], output);
    }
}

fn encode_key(key: Key, output: &mut Vec<u8>) {
    encode_integers(&[key as i32], output);
}

/// Uses the narrowest type, whose eight lowest values are reserved.
fn encode_integers(values: &[i32], output: &mut Vec<u8>) {
    let (value_type, width) = match values.iter().map(|value| value.abs()).max() {
        Some(..=120) => (INT8_TYPE, 1),
        Some(..=32_760) => (INT16_TYPE, 2),
        _ => (INT32_TYPE, 4),
    };
    encode_type(values.len(), value_type, output);
    output.extend(values.iter().flat_map(|value| value.to_le_bytes().into_iter().take(width)));
}
