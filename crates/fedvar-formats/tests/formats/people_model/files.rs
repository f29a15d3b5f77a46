//! Random single-sample VCFs, gVCFs and multi-sample files, and the rules about their calls.

use std::fmt::Write;

use fedvar_genome::coverage::FileContent;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

pub const BASE_COUNT: u64 = 600;
/// Values of DP, GQ and MIN_DP that pass and that fail `calls: high_quality`, with any ploidy.
const HIGH_QUALITY: u32 = 20;
const LOW_QUALITY: u32 = 4;
const SYMBOLIC_ALTERNATES: [&[&str]; 9] = [
    &["<DEL>"],
    &["<DUP>"],
    &["<DUP:TANDEM>"],
    &["<CNV>"],
    &["<DUP>", "<DUP:TANDEM>"],
    &["<DUP:A>", "<DEL>", "<DUP:TANDEM>"],
    &["<DUP:A>", "<DUP>", "<DUP:TANDEM>"],
    &["<CN0>", "<CN2>", "<CN3>"],
    &["<DEL>", "<CN0>"],
];

pub fn is_structural(variant: &Variant) -> bool {
    variant.alternate.starts_with('<')
}

pub fn get_symbolic_type(alternate: &str) -> Option<&'static str> {
    match alternate {
        "<CNV>" => Some("CNV"),
        "<DEL>" | "<CN0>" => Some("DEL"),
        _ => alternate.starts_with('<').then_some("DUP"),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    Line,
    /// A line with the ALT `.`.
    InvariantLine,
    Block,
    CopyNumberBlock,
}

/// The values of one sample on one record. Those whose key the record lacks are missing.
#[derive(Debug)]
struct SampleValues {
    genotype: Vec<Option<usize>>,
    /// Of DP, GQ or MIN_DP.
    quality: Option<u32>,
    copy_number: Option<usize>,
}

impl SampleValues {
    fn generate(random: &mut ChaCha8Rng, keys: &[&str], alternate_count: usize) -> Self {
        let ploidy = *[2, 2, 2, 2, 2, 2, 1, 3, 4, 6].choose(random).unwrap();
        let missing_rate = *[0.0, 0.0, 0.0, 0.0, 0.7, 1.0].choose(random).unwrap();
        let reference_rate = *[0.0, 0.0, 1.0].choose(random).unwrap();
        let max_index = if random.random_bool(reference_rate) { 0 } else { alternate_count };
        let generate_allele = |_| (!random.random_bool(missing_rate)).then(|| random.random_range(0..=max_index));
        let genotype = if keys.contains(&"GT") { (0..ploidy).map(generate_allele).collect() } else { vec![None] };
        let has_quality = keys.iter().any(|key| ["DP", "GQ", "MIN_DP"].contains(key));
        let quality = [None, Some(0), Some(HIGH_QUALITY)].choose(random).unwrap().filter(|_| has_quality);
        let number = random.random_range(0..7);
        Self {
            genotype,
            quality: quality.map(|quality| if number < 3 { quality.min(LOW_QUALITY) } else { quality }),
            copy_number: Some(number).filter(|&number| number < 6 && keys.contains(&"CN")),
        }
    }

    fn format_value(&self, key: &str, span: Interval) -> String {
        let format_number = |number: Option<usize>| number.map_or(".".into(), |number| number.to_string());
        match key {
            "GT" => Vec::from_iter(self.genotype.iter().copied().map(format_number)).join("/"),
            "CN" => format_number(self.copy_number),
            "LEN" => (span.end - span.start + 1).to_string(),
            _ => format_number(self.quality.map(|quality| quality as usize)),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Call {
    pub alleles: Vec<Option<usize>>,
    /// The ALTs that the sample makes present without a count.
    pub uncounted_indexes: Vec<usize>,
    /// The ALTs that an uncalled sample may have.
    pub possible_indexes: Vec<usize>,
    /// One copy of a loss or a gain can be two.
    pub has_open_dosage: bool,
    has_low_quality: bool,
}

impl Call {
    pub fn count_called_alleles(&self) -> i32 {
        self.alleles.iter().flatten().count() as i32
    }

    /// Returns whether it has a missing and a called allele, and no ALT.
    pub fn is_half_call(&self) -> bool {
        self.alleles.contains(&None) && self.alleles.iter().max() == Some(&Some(0))
    }

    fn from_alleles(alleles: &[Option<usize>]) -> Self {
        Self { alleles: alleles.into(), ..Self::default() }
    }

    fn from_genotype(values: &SampleValues) -> Self {
        let has_low_quality = values.quality.is_some_and(|quality| quality < HIGH_QUALITY);
        Self { has_low_quality, ..Self::from_alleles(&values.genotype) }
    }

    /// A haploid call with CN stands for both copies.
    fn widen(mut self, copy_number: Option<usize>) -> Self {
        if let (&[Some(index)], Some(copy_number)) = (&self.alleles[..], copy_number) {
            self.alleles = [Some(if copy_number == 0 { index } else { 0 }), Some(index)].into();
        }
        self
    }

    fn from_block(values: &SampleValues) -> Self {
        match values {
            SampleValues { quality: Some(0), .. } => Self::default(),
            SampleValues { copy_number: Some(2), .. } if values.genotype[0].is_none() => {
                Self::from_alleles(&[Some(0); 2])
            }
            _ => Self::from_genotype(values).widen(values.copy_number),
        }
    }

    /// CN 2 is no call on a line of a tandem duplication, unless an uncalled sample has another CN.
    fn list_line_calls(values: &[SampleValues], alternates: &[&str]) -> Vec<Self> {
        let get_number =
            |values: &SampleValues| values.copy_number.filter(|_| values.genotype.iter().all(Option::is_none));
        let indexes = Vec::from_iter((1..=alternates.len()).filter(|index| alternates[index - 1] == "<DUP:TANDEM>"));
        let is_ambiguous = !indexes.is_empty() && values.iter().filter_map(get_number).all(|number| number == 2);
        let create_call = |values| match get_number(values) {
            Some(_) if is_ambiguous => Self { possible_indexes: indexes.clone(), ..Self::default() },
            _ => Self::from_line(values, alternates),
        };
        values.iter().map(create_call).collect()
    }

    fn from_line(values: &SampleValues, alternates: &[&str]) -> Self {
        let lacks_reads = values.quality == Some(0);
        let mut called_indexes = values.genotype.iter().flatten();
        match values.copy_number {
            _ if called_indexes.clone().any(|&index| index > 0 || !lacks_reads) => {
                let call =
                    Self::from_genotype(values).widen(values.copy_number.filter(|_| alternates[0].starts_with('<')));
                let changes_copy_number =
                    |alternate: &&str| matches!(get_symbolic_type(alternate), Some("DEL" | "DUP" | "CNV"));
                Self { has_open_dosage: call.alleles.len() == 1 && alternates.iter().any(changes_copy_number), ..call }
            }
            _ if called_indexes.next().is_some() => Self::default(),
            Some(copy_number) if alternates[0].starts_with('<') => Self::from_copy_number(copy_number, alternates),
            _ => Self::default(),
        }
    }

    fn from_copy_number(copy_number: usize, alternates: &[&str]) -> Self {
        let direction = if copy_number < 2 { "DEL" } else { "DUP" };
        let has_direction = |&index: &usize| {
            copy_number != 2 && [Some(direction), Some("CNV")].contains(&get_symbolic_type(alternates[index - 1]))
        };
        let indexes: Vec<_> = (1..=alternates.len()).filter(has_direction).collect();
        let find_allele = |n| indexes.iter().copied().find(|&index| alternates[index - 1] == format!("<CN{n}>"));
        let index = match indexes[..] {
            [] => Some(0),
            [index] => Some(index),
            _ => find_allele(copy_number.saturating_sub(1)).or(find_allele(copy_number)),
        };
        match index {
            Some(_) => Self {
                has_open_dosage: copy_number > 3,
                ..Self::from_alleles(&[if copy_number == 0 { index } else { Some(0) }, index])
            },
            None => Self { uncounted_indexes: indexes, ..Self::default() },
        }
    }
}

#[derive(Clone, Debug)]
pub struct Record {
    pub kind: RecordKind,
    pub span: Interval,
    pub is_passing: bool,
    /// Each with its index in ALT.
    pub variants: Vec<(usize, Variant)>,
    /// It has no genotypes, and shows its variants without a count.
    pub is_uncounted_evidence: bool,
    /// By column.
    pub calls: Vec<Call>,
    pub is_structural: bool,
    text: String,
}

impl Record {
    fn generate_line(random: &mut ChaCha8Rng, position: u64, is_structural: bool, column_count: usize) -> Self {
        let (reference, alternates, length): (_, &[&str], _) = if is_structural {
            ("A", SYMBOLIC_ALTERNATES.choose(random).unwrap(), *[30, 31, 300].choose(random).unwrap())
        } else {
            *[("A", &["C"][..], 1), ("A", &["G", "C"], 1), ("ATTT", &["A"], 4)].choose(random).unwrap()
        };
        let keys: &[&str] = match random.random_range(0..30) {
            0 => &["DP"],
            1 | 2 if is_structural => &["CN"],
            3..6 => &["GT", "CN"],
            6 | 7 => &["GT", "DP", "CN"],
            8..15 => &["GT", "DP"],
            15 => &["GT", "GQ"],
            _ => &["GT"],
        };
        let (span, is_passing) = (Interval::new(position, position + length - 1), random.random_bool(0.8));
        let mut info = Vec::from_iter(is_structural.then(|| format!("END={}", span.end)));
        // INFO/AN of a record whose INFO/AC is 0.
        let allele_number = random.random_bool(0.2).then(|| *[0, 10].choose(random).unwrap());
        info.extend(allele_number.map(|number| format!("AC={};AN={number}", vec!["0"; alternates.len()].join(","))));
        let info = if info.is_empty() { ".".into() } else { info.join(";") };
        let values = Vec::from_iter((0..column_count).map(|_| SampleValues::generate(random, keys, alternates.len())));
        let create_variant = |&alternate: &&str| Variant {
            position,
            reference: reference.into(),
            alternate: alternate.into(),
            end: span.end,
        };
        let (filter, samples) = (if is_passing { "PASS" } else { "Low" }, format_samples(keys, &values, span));
        let lacks_genotypes =
            column_count == 0 || !keys.contains(&"GT") && values.iter().all(|values| values.copy_number.is_none());
        let is_ignored = lacks_genotypes && allele_number == Some(10);
        Self {
            kind: RecordKind::Line,
            is_structural,
            span,
            is_passing,
            variants: (1..).zip(alternates.iter().map(create_variant)).filter(|_| !is_ignored).collect(),
            is_uncounted_evidence: lacks_genotypes,
            calls: Call::list_line_calls(&values, alternates),
            text: format!("{reference}\t{}\t.\t{filter}\t{info}{samples}", alternates.join(",")),
        }
    }

    fn generate_line_without_variant(random: &mut ChaCha8Rng, position: u64, column_count: usize) -> Self {
        let (kind, alternate) =
            if random.random_bool(0.8) { (RecordKind::InvariantLine, ".") } else { (RecordKind::Line, "*") };
        let (reference, keys) =
            (*["A", "A", "A", "ATT"].choose(random).unwrap(), &["GT", "DP"][..random.random_range(1..=2)]);
        let span = Interval::new(position, position + reference.len() as u64 - 1);
        let values = Vec::from_iter((0..column_count).map(|_| SampleValues::generate(random, keys, 0)));
        Self {
            kind,
            span,
            is_structural: false,
            is_passing: false,
            variants: Vec::new(),
            is_uncounted_evidence: false,
            calls: values.iter().map(|values| Call::from_line(values, &[alternate])).collect(),
            text: format!("{reference}\t{alternate}\t.\tLow\t.{}", format_samples(keys, &values, span)),
        }
    }

    fn generate_block(random: &mut ChaCha8Rng, kind: RecordKind, span: Interval, column_count: usize) -> Self {
        let keys: &[&str] = match kind {
            RecordKind::CopyNumberBlock => &["GT", "CN"],
            _ => [&["GT"][..], &["GT", "DP"], &["GT", "GQ"], &["GT", "MIN_DP"], &["GT", "LEN"]].choose(random).unwrap(),
        };
        let mut values = Vec::from_iter((0..column_count).map(|_| SampleValues::generate(random, keys, 0)));
        values
            .iter_mut()
            .filter(|values| values.genotype.contains(&None))
            .for_each(|values| values.genotype.fill(None));
        let is_single_base = kind == RecordKind::Block && span.start == span.end && span.start > 1 && random.random();
        let info = if keys.contains(&"LEN") || is_single_base { ".".into() } else { format!("END={}", span.end) };
        Self {
            kind,
            span,
            is_structural: kind == RecordKind::CopyNumberBlock,
            is_passing: true,
            variants: Vec::new(),
            is_uncounted_evidence: false,
            calls: values.iter().map(Call::from_block).collect(),
            text: format!("N\t<*>\t.\tPASS\t{info}{}", format_samples(keys, &values, span)),
        }
    }
}

fn format_samples(keys: &[&str], samples: &[SampleValues], span: Interval) -> String {
    let mut text = if samples.is_empty() { String::new() } else { format!("\t{}", keys.join(":")) };
    for values in samples {
        write!(text, "\t{}", Vec::from_iter(keys.iter().map(|key| values.format_value(key, span))).join(":")).unwrap();
    }
    text
}

#[derive(Clone, Debug)]
pub struct File {
    /// By column. Empty for a sites-only file.
    pub people: Vec<u32>,
    /// An index into the target sets of its dataset.
    pub targets: Option<usize>,
    pub records: Vec<Record>,
    pub content: FileContent,
    /// Whether its call set has the small classes, and whether it has CNVs.
    pub covered_classes: [bool; 2],
    /// The header declares the ALT `DEL`, and so has another signature.
    pub has_structural_key: bool,
}

impl File {
    pub fn generate(random: &mut ChaCha8Rng, loci: &[u64], people: Vec<u32>, targets: Option<usize>) -> Self {
        let (mut records, record_count) = (Vec::new(), *[0, 3, 30, 100].choose(random).unwrap());
        let structural_rate = *[0.0, 0.0, 0.2, 1.0].choose(random).unwrap();
        for _ in 0..record_count {
            let (position, is_structural) = (*loci.choose(random).unwrap(), random.random_bool(structural_rate));
            records.push(Record::generate_line(random, position, is_structural, people.len()));
        }
        for (kind, rate) in [(RecordKind::Block, 0.3), (RecordKind::CopyNumberBlock, 0.1)] {
            let mut start = if !people.is_empty() && random.random_bool(rate) { 1 } else { BASE_COUNT };
            while start < BASE_COUNT {
                let span = Interval::new(start, start + [0, 0, 5, 60].choose(random).unwrap());
                records.push(Record::generate_block(random, kind, span, people.len()));
                start = span.end + [1, 1, 2, 30].choose(random).unwrap();
            }
        }
        records.sort_by_key(|record| record.span.start);
        let has_kind = |kind| records.iter().any(|record| record.kind == kind);
        let content = FileContent {
            covers_small: records.is_empty() || !records.iter().all(|record| record.is_structural),
            covers_structural: records.iter().any(|record| record.is_structural),
            has_reference_blocks: has_kind(RecordKind::Block),
            has_copy_number_blocks: has_kind(RecordKind::CopyNumberBlock),
        };
        let has_structural_key = random.random_bool(0.1 + 0.8 * structural_rate);
        Self {
            people,
            targets,
            records,
            covered_classes: [content.covers_small, content.covers_structural],
            content,
            has_structural_key,
        }
    }

    /// Adds lines with the ALT `.` or `*` at and after its small variants.
    pub fn add_lines_without_variants(&mut self, random: &mut ChaCha8Rng) {
        let lines = self.records.iter().filter(|record| !record.is_structural && record.kind == RecordKind::Line);
        for start in Vec::from_iter(lines.map(|record| record.span.start)) {
            for position in start..start + random.random_range(0..4) {
                self.records.push(Record::generate_line_without_variant(random, position, self.people.len()));
            }
        }
        self.records.sort_by_key(|record| record.span.start);
    }

    /// Applies `calls: high_quality`.
    #[allow(dead_code, reason = "shared with the cluster's tests")]
    pub fn hide_low_quality_calls(&mut self) {
        let calls = self.records.iter_mut().filter(|record| !record.is_structural).flat_map(|record| &mut record.calls);
        calls.filter(|call| call.has_low_quality).for_each(|call| *call = Call::default());
    }

    pub fn is_single_sample(&self) -> bool {
        self.people.first().is_some_and(|first| self.people.iter().all(|person| person == first))
    }

    /// Registration can read such a file as sites-only.
    pub fn lacks_calls(&self) -> bool {
        let mut calls = self.records.iter().flat_map(|record| &record.calls).peekable();
        calls.peek().is_some() && calls.all(|call| call.count_called_alleles() == 0) && !self.content.has_blocks()
    }

    pub fn format_vcf(&self) -> String {
        let mut text = "##fileformat=VCFv4.3\n##INFO=<ID=END,Number=1,Type=Integer,Description=\"End\">\n".to_owned();
        if self.has_structural_key {
            text += "##ALT=<ID=DEL,Description=\"Deletion\">\n";
        }
        text += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO";
        text += if self.people.is_empty() { "" } else { "\tFORMAT" };
        for (column, person) in self.people.iter().enumerate() {
            write!(text, "\tp{person}{}", if self.people[..column].contains(person) { "-again" } else { "" }).unwrap();
        }
        for record in &self.records {
            write!(text, "\n1\t{}\t.\t{}", record.span.start, record.text).unwrap();
        }
        text + "\n"
    }

    pub fn has_blocks_for(&self, is_structural: bool) -> bool {
        self.content.has_reference_blocks || (is_structural && self.content.has_copy_number_blocks)
    }

    pub fn list_columns(&self, person: u32) -> impl Iterator<Item = usize> {
        (0..self.people.len()).filter(move |&column| self.people[column] == person)
    }

    pub fn has_person(&self, people: &[u32]) -> bool {
        self.people.iter().any(|person| people.contains(person))
    }
}
