//! The header and the records of a dataset as its files spell them, before VCF or BCF encoding.

use std::fmt::Write;
use std::ops::Range;

use compact_str::{CompactString, format_compact};
use fedvar_genome::interval::Interval;
use smallvec::SmallVec;

use crate::model::Model;
use crate::model::calls::{Call, Genotype, Record};
use crate::model::cohort::Dataset;
use crate::model::loci::{Locus, MAX_ALTERNATE_COUNT, SYMBOLIC_DELETION};
use crate::model::random::{Random, Stream};

/// The header's keys. A discriminant is the key's index in the BCF dictionary.
#[derive(Clone, Copy)]
pub enum Key {
    Pass,
    LowQuality,
    AlleleCount,
    AlleleNumber,
    End,
    Genotype,
    AlleleDepths,
    Depth,
    Quality,
    Likelihoods,
    Svlen,
}

/// The declarations of all keys but [`Key::Svlen`], in the order of [`Key`].
const KEY_DECLARATIONS: &str = r#"##FILTER=<ID=PASS,Description="All filters passed">
##FILTER=<ID=LowQual,Description="Low quality">
##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">
##INFO=<ID=AN,Number=1,Type=Integer,Description="Number of called alleles">
##INFO=<ID=END,Number=1,Type=Integer,Description="End position">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=AD,Number=R,Type=Integer,Description="Allele depths">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Read depth">
##FORMAT=<ID=GQ,Number=1,Type=Integer,Description="Genotype quality">
##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Phred-scaled genotype likelihoods">
"#;

pub fn format_header(model: &Model, dataset: &Dataset) -> String {
    format_header_for_people(model, dataset, dataset.people.clone())
}

pub fn format_header_for_people(model: &Model, dataset: &Dataset, people: Range<u32>) -> String {
    let mut text = format!("##fileformat=VCFv4.2\n{KEY_DECLARATIONS}");
    if dataset.writes_svlen {
        text += "##INFO=<ID=SVLEN,Number=.,Type=Integer,Description=\"Length difference of ALT and REF\">\n";
    }
    if dataset.has_reference_blocks {
        text += "##FORMAT=<ID=MIN_DP,Number=1,Type=Integer,Description=\"Lowest read depth in the block\">\n";
        text += "##ALT=<ID=NON_REF,Description=\"Any other allele\">\n";
    }
    text += "##ALT=<ID=DEL,Description=\"Deletion\">\n";
    for contig in &model.contigs {
        let _ = writeln!(text, "##contig=<ID={},length={}>", contig.get_name(dataset.has_contig_prefix), contig.length);
    }
    text += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT";
    for person in people {
        let _ = write!(text, "\tPERSON{person:07}");
    }
    text + "\n"
}

pub struct Line {
    pub span: Interval,
    pub reference: CompactString,
    pub alternates: SmallVec<[CompactString; MAX_ALTERNATE_COUNT]>,
    pub quality: u32,
    pub fails_filter: bool,
    pub allele_counts: SmallVec<[u32; MAX_ALTERNATE_COUNT]>,
    pub allele_number: u32,
    /// The allele codes are indexes into this line's alleles.
    pub calls: Vec<Call>,
    /// The source of the other FORMAT fields.
    pub field_random: Random,
}

impl Line {
    pub fn new(locus: &Locus, dataset: &Dataset, record: &Record) -> Self {
        let mut variants = locus.build_variants();
        let mut is_listed = record.is_listed.iter();
        variants.retain(|_| is_listed.next() == Some(&true));
        if let [variant] = variants.as_mut_slice()
            && dataset.shifts_right
            && let Some(shifted_variant) = locus.shift_right(variant)
        {
            *variant = shifted_variant;
        }
        let longest_variant = variants.iter().max_by_key(|variant| variant.end).expect("a record lists an ALT");
        let reference = longest_variant.reference.clone();
        let code_offset = u8::from(!record.is_listed[0]);
        let renumber = |code| if code == 2 { code - code_offset } else { code };
        let calls: Vec<Call> = record
            .calls
            .iter()
            .map(|call| Call { genotype: Genotype(call.genotype.0.map(renumber)), ..*call })
            .collect();
        let count_copies = |code| calls.iter().map(|call| call.genotype.count_copies(code)).sum::<u32>();
        let mut field_random = Random::new(locus.seed, Stream::SampleFields).derive(dataset.index as u64);
        Self {
            span: longest_variant.span(),
            alternates: variants
                .iter()
                .map(|variant| format_compact!("{}{}", variant.alternate, &reference[variant.reference.len()..]))
                .collect(),
            reference,
            quality: field_random.draw_between(30, 3000) as u32,
            fails_filter: record.fails_filter,
            allele_counts: (1..=variants.len() as u8).map(count_copies).collect(),
            allele_number: dataset.count_default_calls(locus.contig.inheritance).1 - count_copies(Genotype::MISSING),
            calls,
            field_random,
        }
    }

    pub fn is_symbolic(&self) -> bool {
        self.alternates[0] == SYMBOLIC_DELETION
    }

    pub fn compute_svlen(&self) -> i32 {
        1 - self.span.base_count() as i32
    }

    pub fn expand_genotypes(&self, default_genotypes: &[Genotype]) -> Vec<Genotype> {
        let mut genotypes = default_genotypes.to_vec();
        for call in &self.calls {
            genotypes[call.sample_index as usize] = call.genotype;
        }
        genotypes
    }
}

/// Encodes the lines of one dataset on one contig.
pub trait LineEncoder {
    fn encode_line(&self, line: &Line, output: &mut Vec<u8>);
}
