//! Random datasets of single-sample VCFs, gVCFs and multi-sample files, and the rules about people, person by person.

use std::collections::BTreeSet;
use std::fmt::Write;

use fedvar_evaluate::VariantCounts;
use fedvar_genome::coverage::FileContent;
use fedvar_genome::interval::{Interval, merge_intervals, overlaps_any};
use fedvar_genome::variant::Variant;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

pub const BASE_COUNT: u64 = 600;
pub const PERSON_COUNT: u32 = 90;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    Line,
    Block,
    CopyNumberBlock,
}

#[derive(Debug)]
pub struct Record {
    pub kind: RecordKind,
    span: Interval,
    reference: &'static str,
    alternates: Vec<&'static str>,
    is_passing: bool,
    /// The line has no GT, so each of `genotypes` is missing.
    lacks_genotypes: bool,
    /// By column.
    genotypes: Vec<Vec<Option<usize>>>,
}

impl Record {
    fn list_variants(&self) -> impl Iterator<Item = (usize, Variant)> {
        let create_variant = |alternate: &&str| Variant {
            position: self.span.start,
            reference: self.reference.into(),
            alternate: (*alternate).into(),
            end: self.span.end,
        };
        (1..).zip(self.alternates.iter().map(create_variant)).filter(|_| self.kind == RecordKind::Line)
    }

    fn is_structural(&self) -> bool {
        self.kind == RecordKind::CopyNumberBlock || self.list_variants().any(|(_, variant)| is_structural(&variant))
    }
}

pub fn is_structural(variant: &Variant) -> bool {
    variant.alternate.starts_with('<')
}

#[derive(Debug)]
pub struct File {
    /// By column. Empty for a sites-only file.
    pub people: Vec<u32>,
    /// An index into [`Model::target_sets`].
    pub targets: Option<usize>,
    pub records: Vec<Record>,
    pub content: FileContent,
}

impl File {
    fn generate(random: &mut ChaCha8Rng, loci: &[u64]) -> Self {
        let first_person = random.random_range(0..20);
        let people: Vec<u32> = match random.random_range(0..12) {
            0 => Vec::new(),
            1 => vec![first_person; 2],
            2 => (first_person..first_person + 70).collect(),
            3 => (first_person..first_person + 4).rev().collect(),
            _ => vec![first_person],
        };
        let (mut records, record_count) = (Vec::new(), *[0, 3, 30, 100].choose(random).unwrap());
        let structural_rate = *[0.0, 0.0, 0.2, 1.0].choose(random).unwrap();
        for _ in 0..record_count {
            let position = *loci.choose(random).unwrap();
            let (reference, alternates, length): (_, &[&str], _) = if random.random_bool(structural_rate) {
                let alternates = [
                    &["<DEL>"][..],
                    &["<DUP>"],
                    &["<DUP:TANDEM>"],
                    &["<DUP>", "<DUP:TANDEM>"],
                    &["<DUP:A>", "<DEL>", "<DUP:TANDEM>"],
                ];
                ("A", alternates.choose(random).unwrap(), *[30, 31, 300].choose(random).unwrap())
            } else {
                *[("A", &["C"][..], 1), ("A", &["G", "C"], 1), ("ATTT", &["A"], 4)].choose(random).unwrap()
            };
            let (span, is_passing) = (Interval::new(position, position + length - 1), random.random_bool(0.8));
            let lacks_genotypes = random.random_bool(0.03);
            let generate_call =
                |_| if lacks_genotypes { vec![None] } else { generate_genotype(random, alternates.len()) };
            let genotypes = people.iter().map(generate_call).collect();
            records.push(Record {
                kind: RecordKind::Line,
                span,
                reference,
                alternates: alternates.into(),
                is_passing,
                lacks_genotypes,
                genotypes,
            });
        }
        for (kind, rate) in [(RecordKind::Block, 0.35), (RecordKind::CopyNumberBlock, 0.1)] {
            let mut start = if !people.is_empty() && random.random_bool(rate) { 1 } else { BASE_COUNT };
            while start < BASE_COUNT {
                let span = Interval::new(start, start + [0, 0, 5, 60].choose(random).unwrap());
                let mut genotypes: Vec<_> = people.iter().map(|_| generate_genotype(random, 0)).collect();
                genotypes.iter_mut().filter(|alleles| alleles.contains(&None)).for_each(|alleles| alleles.fill(None));
                records.push(Record {
                    kind,
                    span,
                    reference: "N",
                    alternates: vec!["<*>"],
                    is_passing: true,
                    lacks_genotypes: false,
                    genotypes,
                });
                start = span.end + [1, 1, 2, 30].choose(random).unwrap();
            }
        }
        records.sort_by_key(|record| record.span.start);
        let has_kind = |kind| records.iter().any(|record| record.kind == kind);
        let content = FileContent {
            covers_small: records.is_empty() || !records.iter().all(Record::is_structural),
            covers_structural: records.iter().any(Record::is_structural),
            has_reference_blocks: has_kind(RecordKind::Block),
            has_copy_number_blocks: has_kind(RecordKind::CopyNumberBlock),
        };
        Self { people, targets: *[None, None, None, Some(0), Some(1)].choose(random).unwrap(), records, content }
    }

    pub fn is_single_sample(&self) -> bool {
        self.people.iter().collect::<BTreeSet<_>>().len() == 1
    }

    /// Registration reads such a file as sites-only, which the model does not.
    pub fn lacks_calls(&self) -> bool {
        let mut alleles = self.records.iter().flat_map(|record| record.genotypes.iter().flatten()).peekable();
        alleles.peek().is_some() && alleles.all(Option::is_none) && !self.content.has_blocks()
    }

    pub fn format_vcf(&self) -> String {
        let mut text = "##fileformat=VCFv4.3\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO".to_owned();
        text += if self.people.is_empty() { "" } else { "\tFORMAT" };
        for (column, person) in self.people.iter().enumerate() {
            write!(text, "\tp{person}{}", if self.people[..column].contains(person) { "-again" } else { "" }).unwrap();
        }
        for Record { kind, span, reference, alternates, is_passing, lacks_genotypes, genotypes } in &self.records {
            let (alternates, filter) = (alternates.join(","), if *is_passing { "PASS" } else { "Low" });
            let info = if alternates.starts_with('<') { format!("END={}", span.end) } else { ".".into() };
            write!(text, "\n1\t{}\t.\t{reference}\t{alternates}\t.\t{filter}\t{info}", span.start).unwrap();
            // A copy number other than 2 does not stand for a missing GT.
            let (keys, suffix) = match kind {
                RecordKind::CopyNumberBlock => ("\tGT:CN", ":3"),
                _ if *lacks_genotypes => ("\tDP", ""),
                _ => ("\tGT", ""),
            };
            text += if genotypes.is_empty() { "" } else { keys };
            for alleles in genotypes {
                let alleles = alleles.iter().map(|allele| allele.map_or(".".into(), |index| index.to_string()));
                write!(text, "\t{}{suffix}", alleles.collect::<Vec<_>>().join("/")).unwrap();
            }
        }
        text + "\n"
    }

    fn has_blocks_for(&self, is_structural: bool) -> bool {
        self.content.has_reference_blocks || (is_structural && self.content.has_copy_number_blocks)
    }

    fn list_columns(&self, person: u32) -> impl Iterator<Item = usize> {
        (0..self.people.len()).filter(move |&column| self.people[column] == person)
    }
}

fn generate_genotype(random: &mut ChaCha8Rng, alternate_count: usize) -> Vec<Option<usize>> {
    let (ploidy, missing_rate) =
        (*[2, 2, 2, 2, 2, 1, 3].choose(random).unwrap(), *[0.0, 0.0, 0.0, 0.7].choose(random).unwrap());
    (0..ploidy).map(|_| (!random.random_bool(missing_rate)).then(|| random.random_range(0..=alternate_count))).collect()
}

fn generate_intervals(random: &mut ChaCha8Rng) -> Vec<Interval> {
    let starts: Vec<u64> = (0..random.random_range(0..6)).map(|_| random.random_range(2..BASE_COUNT)).collect();
    merge_intervals(starts.into_iter().map(|start| Interval::new(start, start + random.random_range(0..120))).collect())
}

#[derive(Debug)]
pub struct Model {
    pub files: Vec<File>,
    pub target_sets: [Vec<Interval>; 2],
    pub dataset_targets: Option<Vec<Interval>>,
    /// The dataset declares only structural types, or only small ones.
    pub declares_structural: Option<bool>,
    pub gaps: Vec<Interval>,
    pub pass_only: bool,
    pub withdrawn_people: Vec<u32>,
}

impl Model {
    pub fn generate(random: &mut ChaCha8Rng) -> Self {
        let loci: Vec<u64> =
            (0..*[4, 40, 200].choose(random).unwrap()).map(|_| random.random_range(1..BASE_COUNT)).collect();
        Self::generate_at_loci(random, &loci)
    }

    pub fn generate_at_loci(random: &mut ChaCha8Rng, loci: &[u64]) -> Self {
        Self {
            files: (0..*[1, 2, 5, 14].choose(random).unwrap()).map(|_| File::generate(random, loci)).collect(),
            target_sets: [(); 2].map(|()| generate_intervals(random)),
            dataset_targets: random.random_bool(0.3).then(|| generate_intervals(random)),
            declares_structural: *[None, None, None, Some(false), Some(true)].choose(random).unwrap(),
            gaps: if random.random_bool(0.3) { generate_intervals(random) } else { Vec::new() },
            pass_only: random.random_bool(0.3),
            withdrawn_people: Vec::new(),
        }
    }

    pub fn list_variants(&self) -> BTreeSet<Variant> {
        let records = self.files.iter().flat_map(|file| &file.records);
        records.flat_map(Record::list_variants).map(|(_, variant)| variant).collect()
    }

    pub fn covers_type(&self, file: &File, is_structural: bool) -> bool {
        match self.declares_structural {
            Some(declares_structural) => declares_structural == is_structural,
            None if is_structural => file.content.covers_structural,
            None => file.content.covers_small,
        }
    }

    pub fn covers_interval(&self, file: &File, interval: Interval) -> bool {
        match file.targets.map(|index| &self.target_sets[index]).or(self.dataset_targets.as_ref()) {
            Some(targets) => (file.is_single_sample() || !file.records.is_empty()) && overlaps_any(targets, interval),
            None => !file.records.is_empty() && !self.gaps.iter().any(|gap| gap.contains(interval)),
        }
    }

    pub fn list_covering_files(&self, interval: Interval, types: &[bool]) -> impl Iterator<Item = &File> {
        let files = self.files.iter().filter(move |file| self.covers_interval(file, interval));
        files.filter(|file| types.iter().any(|&is_structural| self.covers_type(file, is_structural)))
    }

    /// Returns whether one of `people` is on a line of a variant for which `is_match` holds.
    pub fn is_listed(&self, people: &[u32], is_match: &dyn Fn(&Variant) -> bool) -> bool {
        let files = self.files.iter().filter(|file| file.people.iter().any(|person| people.contains(person)));
        let records = files.flat_map(|file| &file.records).filter(|record| record.is_passing || !self.pass_only);
        records.flat_map(Record::list_variants).any(|(_, variant)| is_match(&variant))
    }

    fn has_withdrawn_person(&self, file: &File) -> bool {
        file.people.iter().any(|person| self.withdrawn_people.contains(person))
    }

    /// As [`Self::is_listed`], for the lines without GT in the files with a withdrawn person.
    pub fn has_withdrawn_evidence(&self, people: &[u32], is_match: &dyn Fn(&Variant) -> bool) -> bool {
        let files = self.files.iter().filter(|file| file.people.iter().any(|person| people.contains(person)));
        let records = files.filter(|file| self.has_withdrawn_person(file)).flat_map(|file| &file.records);
        let records = records.filter(|record| record.lacks_genotypes && (record.is_passing || !self.pass_only));
        records.flat_map(Record::list_variants).any(|(_, variant)| is_match(&variant))
    }

    pub fn has_line_call(&self, people: &[u32], interval: Interval, is_kept: &dyn Fn(&Variant) -> bool) -> bool {
        let has_call = |file: &File, record: &Record| {
            let mut columns = people.iter().flat_map(|&person| file.list_columns(person));
            (record.list_variants().any(|(_, variant)| is_kept(&variant))
                && record.span.overlaps(interval)
                && (record.is_passing || !self.pass_only))
                && columns.any(|column| record.genotypes[column].iter().any(Option::is_some))
        };
        self.files.iter().any(|file| file.records.iter().any(|record| has_call(file, record)))
    }

    pub fn has_sites_only_evidence(&self, is_match: &dyn Fn(&Variant) -> bool) -> bool {
        let records = self.files.iter().filter(|file| file.people.is_empty()).flat_map(|file| &file.records);
        let records = records.filter(|record| record.is_passing || !self.pass_only);
        records.flat_map(Record::list_variants).any(|(_, variant)| is_match(&variant))
    }

    /// Returns the counts of `person` for `variant`, whose lines are those for which `is_match` holds, and whether
    /// the person is covered.
    pub fn count_person(
        &self,
        person: u32,
        variant: &Variant,
        is_match: &dyn Fn(&Variant) -> bool,
    ) -> (VariantCounts, bool) {
        let (is_structural, first_base) = (is_structural(variant), Interval::new(variant.position, variant.position));
        let (mut dosage, mut line_ploidy, mut block_ploidy) = ((0, false), 0, 0);
        let [mut is_covered, mut is_missing, mut is_filtered, mut is_on_target] = [false; 4];
        let [mut requires_call, mut has_line_call, mut has_evidence] = [false; 3];
        for file in &self.files {
            let covers_type = self.covers_type(file, is_structural);
            let (covers, has_blocks) = (self.covers_interval(file, variant.span()), file.has_blocks_for(is_structural));
            for column in file.list_columns(person) {
                is_covered |= covers_type && covers;
                requires_call |= covers_type && covers && has_blocks;
                for record in file.records.iter().filter(|record| record.span.overlaps(first_base)) {
                    let alleles = &record.genotypes[column];
                    let called_count = alleles.iter().flatten().count() as i32;
                    match record.kind {
                        RecordKind::Line => has_line_call |= called_count > 0 && covers_type && has_blocks,
                        RecordKind::CopyNumberBlock if !is_structural => {}
                        _ if covers_type => block_ploidy = block_ploidy.max(called_count),
                        _ => {}
                    }
                    let matches = record.list_variants().filter(|(_, other)| is_match(other));
                    let indexes: Vec<_> = matches.map(|(index, _)| Some(index)).collect();
                    if indexes.is_empty() || (self.pass_only && !record.is_passing) {
                        continue;
                    }
                    let copy_count = alleles.iter().filter(|allele| indexes.contains(allele)).count() as i32;
                    let is_exclusive = if copy_count == 1 { alleles.len() == 1 } else { copy_count == called_count };
                    (dosage, line_ploidy) = (dosage.max((copy_count, is_exclusive)), line_ploidy.max(called_count));
                    is_missing = true;
                    has_evidence |= record.lacks_genotypes && !self.has_withdrawn_person(file);
                    is_filtered |= copy_count > 0 && !record.is_passing;
                    is_on_target |=
                        called_count > 0 && (!file.is_single_sample() || covers_type && (covers || has_blocks));
                }
            }
        }
        let ((allele_count, is_exclusive), allele_number) =
            (dosage, if line_ploidy > 0 { line_ploidy } else { block_ploidy });
        let (is_missing, is_uncalled) =
            (is_missing || requires_call && !has_line_call, is_covered && allele_number == 0);
        let off_target_count = i32::from(allele_count > 0 && !is_on_target && block_ploidy == 0);
        let counts = VariantCounts {
            carrier_count: (allele_count > 0).into(),
            called_sample_count: (allele_number > 0).into(),
            missing_sample_count: (is_uncalled && is_missing).into(),
            unlisted_sample_count: (is_uncalled && !is_missing).into(),
            homozygous_count: (allele_count > 1 && is_exclusive).into(),
            hemizygous_count: (allele_count == 1 && is_exclusive).into(),
            filtered_carrier_count: is_filtered.into(),
            allele_number,
            allele_count,
            uncounted_evidence_count: has_evidence.into(),
            off_target_carrier_count: off_target_count,
            off_target_allele_count: off_target_count * allele_count,
            off_target_allele_number: off_target_count * allele_number,
        };
        (counts, is_covered)
    }

    pub fn count_people(
        &self,
        people: &[u32],
        variant: &Variant,
        is_match: &dyn Fn(&Variant) -> bool,
    ) -> VariantCounts {
        let uncounted_evidence_count = self.has_sites_only_evidence(is_match).into();
        let mut counts = VariantCounts { uncounted_evidence_count, ..VariantCounts::default() };
        people.iter().for_each(|&person| counts += self.count_person(person, variant, is_match).0);
        counts
    }

    /// Returns whether one of `people` is called or assumed to be reference in `interval`, or a sites-only file covers it.
    pub fn has_genotypes(&self, people: &[u32], interval: Interval) -> bool {
        self.has_filtered_genotypes(people, interval, &[false, true], &|_| true)
    }

    /// `types` are the values of [`is_structural`] that the filter `is_kept` allows.
    pub fn has_filtered_genotypes(
        &self,
        people: &[u32],
        interval: Interval,
        types: &[bool],
        is_kept: &dyn Fn(&Variant) -> bool,
    ) -> bool {
        let has_genotypes_at = |position, is_structural| {
            let alternate = if is_structural { "<INV>" } else { "T" };
            let variant = Variant { position, reference: "A".into(), alternate: alternate.into(), end: position };
            people.iter().any(|&person| self.count_person(person, &variant, &|_| false).0.has_genotypes())
        };
        self.list_covering_files(interval, types).any(|file| file.people.is_empty())
            || self.has_line_call(people, interval, is_kept)
            || (interval.start..=interval.end)
                .any(|position| types.iter().any(|&is_structural| has_genotypes_at(position, is_structural)))
    }
}
