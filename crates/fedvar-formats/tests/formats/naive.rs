//! A slow reader of VCF text that shares only allele normalization with the decoder.

use std::collections::{BTreeMap, HashMap, HashSet};

use fedvar_evaluate::VariantCounts;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{ContigSequence, SpanFields, normalize_allele};
use fedvar_genome::variant::Variant;
use fedvar_protocol::task::Selection;

#[derive(Clone, Copy, Default)]
struct SampleCall {
    /// The number of copies, and whether the call is homozygous or hemizygous.
    dosage: (u32, bool),
    called_count: u32,
    is_filtered: bool,
}

#[derive(Clone, Default)]
pub struct NaiveVariant {
    calls: BTreeMap<u32, SampleCall>,
    has_uncounted_evidence: bool,
    /// The last end among the variant's representations.
    certain_end: u64,
}

impl NaiveVariant {
    fn add_call(&mut self, sample_number: u32, call: SampleCall) {
        let merged = self.calls.entry(sample_number).or_default();
        merged.dosage = merged.dosage.max(call.dosage);
        merged.called_count = merged.called_count.max(call.called_count);
        merged.is_filtered |= call.is_filtered;
    }

    pub fn merge(mut self, other: &Self) -> Self {
        other.calls.iter().for_each(|(&sample_number, &call)| self.add_call(sample_number, call));
        self.has_uncounted_evidence |= other.has_uncounted_evidence;
        self
    }

    /// Adds the calls of the people in `other` who are on none of the variant's own lines.
    pub fn add_unlisted_calls(mut self, other: Self) -> Self {
        self.calls = other.calls.into_iter().chain(self.calls).collect();
        self
    }

    /// Gives each person who is uncalled on one of `lines` only their calls on `lines`.
    pub fn keep_missing_calls(mut self, lines: &[&Self]) -> Self {
        let merged = lines.iter().fold(Self::default(), |merged, next| merged.merge(next));
        for (number, _) in lines.iter().flat_map(|line| &line.calls).filter(|(_, call)| call.called_count == 0) {
            self.calls.insert(*number, merged.calls[number]);
        }
        self
    }

    /// Returns whether each of `person_count` people is on a line without a call.
    pub fn is_uncalled(&self, person_count: usize) -> bool {
        person_count > 0 && self.calls.values().filter(|call| call.called_count == 0).count() == person_count
    }

    pub fn list_carriers(&self) -> impl Iterator<Item = u32> {
        self.calls.iter().filter(|(_, call)| call.dosage.0 > 0).map(|(&sample_number, _)| sample_number)
    }

    pub fn compute_counts(&self) -> VariantCounts {
        let sum = |get_value: fn(&SampleCall) -> u32| self.calls.values().map(get_value).sum::<u32>() as i32;
        VariantCounts {
            carrier_count: sum(|call| (call.dosage.0 > 0).into()),
            allele_count: sum(|call| call.dosage.0),
            homozygous_count: sum(|call| (call.dosage.0 > 1 && call.dosage.1).into()),
            hemizygous_count: sum(|call| (call.dosage == (1, true)).into()),
            filtered_carrier_count: sum(|call| call.is_filtered.into()),
            called_sample_count: sum(|call| (call.called_count > 0).into()),
            allele_number: sum(|call| call.called_count),
            uncounted_evidence_count: self.has_uncounted_evidence.into(),
            ..VariantCounts::default()
        }
    }
}

#[derive(Default)]
pub struct NaiveScan {
    /// Each after its contig, and before the ALT that has it.
    pub possible_intervals: Vec<(String, Interval, String)>,
    pub contigs: HashMap<String, BTreeMap<Variant, NaiveVariant>>,
    /// By contig, the lines that a record with the ALT `.` or `*` implies.
    pub implied_lines: HashMap<String, BTreeMap<Variant, NaiveVariant>>,
}

impl NaiveScan {
    /// Adds a file whose sample column `n` has the number `sample_numbers[n]`.
    pub fn add_file(
        &mut self,
        text: &str,
        sample_numbers: &[u32],
        sequence: Option<&dyn ContigSequence>,
        pass_only: bool,
    ) {
        let (mut uncalled_bases, mut called_bases) = (HashSet::new(), Vec::new());
        for line in text.lines().filter(|line| !line.starts_with('#') && !line.is_empty()) {
            let columns: Vec<&str> = line.split('\t').collect();
            let variants = self.contigs.entry(columns[0].into()).or_default();
            let is_passing = matches!(columns[6], "PASS" | ".");
            let get_info = |key: &str| -> Vec<Option<i64>> {
                let entry =
                    columns[7].split(';').filter_map(|entry| entry.split_once('=')).find(|entry| entry.0 == key);
                entry.map_or(Vec::new(), |entry| entry.1.split(',').map(parse_number).collect())
            };
            let key_index = columns.get(8).and_then(|keys| keys.split(':').position(|key| key == "GT"));
            let (alternates, lengths) = (columns[4].split(',').collect::<Vec<_>>(), get_info("SVLEN"));
            let (mut indexes_by_variant, mut small_spans) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
            for (index, alternate) in alternates.iter().enumerate() {
                let length = lengths.get(if lengths.len() == 1 { 0 } else { index }).copied().flatten();
                let span_fields = SpanFields {
                    end: get_info("END").first().copied().flatten().and_then(|end| end.try_into().ok()),
                    length: length.map(i64::unsigned_abs),
                    is_length_per_allele: alternates.len() > 1 && lengths.len() == alternates.len(),
                    ..SpanFields::default()
                };
                let position = columns[1].parse().unwrap();
                let Some(mut allele) = normalize_allele(position, columns[3], alternate, span_fields, sequence) else {
                    continue;
                };
                allele.variant.alternate = respell_alternate(&allele.variant.alternate).into();
                if alternate.chars().all(char::is_alphabetic) && alternate.len().abs_diff(columns[3].len()) < 50 {
                    small_spans.push(allele.variant.span());
                }
                if is_passing || !pass_only {
                    indexes_by_variant.entry(allele.variant).or_default().push(index + 1);
                }
            }
            let genotypes = Vec::from_iter(columns.iter().skip(9).map(|fields| parse_genotype(columns[8], fields)));
            let is_block = !get_info("END").is_empty() || columns.get(8).is_some_and(|keys| keys.contains(":LEN"));
            let implied_lines = self.implied_lines.entry(columns[0].into()).or_default();
            let mut add_implied_line = |variant, get_genotype: &dyn Fn(&str) -> String| {
                let line = implied_lines.entry(variant).or_default();
                for (genotype, &sample_number) in genotypes.iter().zip(sample_numbers) {
                    line.add_call(sample_number, parse_call(&get_genotype(genotype), &[], true));
                }
            };
            let is_called = |genotype: &&str| genotype.contains(|letter: char| letter.is_ascii_digit());
            let (position, reference): (u64, _) = (columns[1].parse().unwrap(), columns[3].to_uppercase());
            let line = create_variant(position, &reference, &reference);
            let implied_variant = match columns[4] {
                _ if is_block || key_index.is_none() || reference.len() >= 50 => None,
                "." => Some(line.clone()),
                _ => alternates.iter().all(|&text| text == "*").then(|| create_variant(position, &reference[..1], "*")),
            };
            if key_index.is_some() && !genotypes.iter().all(is_called) {
                if columns[4] != "." || reference.len() > 1 {
                    small_spans.extend(implied_variant.as_ref().map(Variant::span));
                }
                for span in small_spans.iter().filter_map(|span| span.intersect(line.span())) {
                    uncalled_bases.extend((span.start..=span.end).map(|position| (columns[0], position)));
                }
                implied_variant.into_iter().for_each(|variant| add_implied_line(variant, &str::to_owned));
            } else if implied_variant.as_ref() == Some(&line) && reference.len() == 1 {
                called_bases.push((columns[0], line, genotypes.clone()));
            }
            let has_genotypes = key_index.is_some() && !sample_numbers.is_empty();
            let is_carried = |indexes: &[usize]| {
                has_genotypes && genotypes.iter().any(|call| parse_call(call, indexes, true).dosage.0 > 0)
            };
            let (mut intervals, mut end) = (Vec::new(), position + columns[3].len() as u64 - 1);
            for (variant, indexes) in &indexes_by_variant {
                end = end.max(variant.end);
                let may_exist = match has_genotypes {
                    true => {
                        is_carried(indexes)
                            || genotypes.iter().any(|call| parse_call(call, &[], true).called_count == 0)
                    }
                    false => indexes.iter().any(|index| get_info("AC").get(index - 1) != Some(&Some(0))),
                };
                if !may_exist || !variant.alternate.starts_with('<') {
                    continue;
                }
                if let [Some(low), Some(high)] = get_info("CIEND")[..] {
                    intervals.push((
                        variant.end.saturating_add_signed(low),
                        variant.end.saturating_add_signed(high),
                        &*variant.alternate,
                    ));
                }
                let lengths =
                    indexes.iter().filter_map(|index| *lengths.get(if lengths.len() == 1 { 0 } else { index - 1 })?);
                for length in lengths.map(i64::unsigned_abs).filter(|_| variant.alternate == "<INS>") {
                    intervals.push((position.checked_sub(length).unwrap_or(position), position + length, "<INS>"));
                }
            }
            for (index, &alternate) in alternates.iter().enumerate().filter(|_| is_passing || !pass_only) {
                if ["*", "<NON_REF>"].contains(&alternate) && is_carried(&[index + 1]) {
                    intervals.push((position, if alternate == "*" { position } else { end }, alternate));
                }
            }
            self.possible_intervals.extend(
                intervals
                    .into_iter()
                    .map(|(start, end, alternate)| (columns[0].into(), Interval::new(start, end), alternate.into())),
            );
            for (variant, indexes) in indexes_by_variant {
                let alternate = variant.alternate.clone();
                let certain_end = sequence.map_or(variant.end, |sequence| find_certain_end(&variant, sequence));
                let variant = variants.entry(variant).or_default();
                variant.certain_end = certain_end;
                let has_copy_numbers = columns.get(8).is_some_and(|keys| keys.split(':').any(|key| key == "CN"))
                    && convert_copy_number(Some(2), &alternate).is_some();
                if sample_numbers.is_empty() || (key_index.is_none() && !has_copy_numbers) {
                    variant.has_uncounted_evidence |=
                        indexes.iter().any(|index| get_info("AC").get(index - 1) != Some(&Some(0)))
                            || get_info("AN") == [Some(0)];
                    continue;
                }
                for (fields, &sample_number) in columns[9..].iter().zip(sample_numbers) {
                    let call = key_index.and_then(|index| fields.split(':').nth(index)).unwrap_or(".");
                    let has_called_allele = parse_call(call, &indexes, is_passing).called_count > 0;
                    let mut call = parse_call(parse_genotype(columns[8], fields), &indexes, is_passing);
                    let mut values = columns[8].split(':').zip(fields.split(':'));
                    let copy_number = values.find(|value| value.0 == "CN").and_then(|value| parse_number(value.1));
                    if let Some(genotype) = convert_copy_number(copy_number, &alternate).filter(|_| !has_called_allele)
                    {
                        match columns[0].trim_start_matches("chr") {
                            "X" | "Y" => variant.has_uncounted_evidence |= genotype != "0/0" && copy_number != Some(1),
                            _ => call = parse_call(genotype, &[1], is_passing),
                        }
                    }
                    variant.add_call(sample_number, call);
                }
            }
        }
        called_bases.retain(|(contig, base, _)| uncalled_bases.contains(&(contig, base.position)));
        for (contig, base, genotypes) in called_bases {
            let line = self.implied_lines.entry(contig.into()).or_default().entry(base).or_default();
            for (genotype, &sample_number) in genotypes.iter().zip(sample_numbers) {
                line.add_call(sample_number, parse_call(genotype, &[], true));
            }
        }
    }

    pub fn select_variants(
        &self,
        contig: &str,
        selection: Selection,
    ) -> impl Iterator<Item = (&Variant, &NaiveVariant)> {
        let variants = self.contigs.get(contig).into_iter().flatten();
        variants.filter(move |(key, variant)| selection.selects(Interval::new(key.position, variant.certain_end)))
    }
}

/// Moves an indel that agrees with `sequence` right for as long as it gives the same haplotype.
fn find_certain_end(variant: &Variant, sequence: &dyn ContigSequence) -> u64 {
    let Variant { position, reference, alternate, end } = variant;
    let is_insertion = alternate.len() > reference.len();
    let (long, anchor) = if is_insertion { (alternate, reference) } else { (reference, alternate) };
    let is_at = |(base, position)| sequence.get_base(position).is_some_and(|actual| [base, b'N'].contains(&actual));
    if anchor.len() > 1 || !alternate.chars().all(char::is_alphabetic) || !reference.bytes().zip(*position..).all(is_at)
    {
        return *end;
    }
    let (bases, mut next_position) = match (long.strip_prefix(&**anchor), long.strip_suffix(&**anchor)) {
        (_, Some(bases)) if *position == 1 => (bases, *end),
        (Some(bases), _) => (bases, end + 1),
        _ => return *end,
    };
    let mut bases = bases.as_bytes().to_vec();
    while bases[0] != b'N' && sequence.get_base(next_position) == Some(bases[0]) {
        bases.rotate_left(1);
        next_position += 1;
    }
    (next_position - u64::from(!is_insertion)).max(*end)
}

fn create_variant(position: u64, reference: &str, alternate: &str) -> Variant {
    let end = position + reference.len() as u64 - 1;
    Variant { position, reference: reference.into(), alternate: alternate.into(), end }
}

/// Returns the GT among a sample's `fields`. One without an ALT is missing if its DP, GQ or MIN_DP is 0.
fn parse_genotype<'a>(keys: &str, fields: &'a str) -> &'a str {
    let get_value = |key| keys.split(':').zip(fields.split(':')).find(|value| value.0 == key).map(|value| value.1);
    let genotype = get_value("GT").unwrap_or(".");
    let has_alternate = genotype.split(['/', '|']).any(|allele| !["", ".", "0"].contains(&allele));
    if ["DP", "GQ", "MIN_DP"].map(get_value).contains(&Some("0")) && !has_alternate { "." } else { genotype }
}

/// Returns `<DUP>` for `G<DUP>`, and gives the chromosome of a breakend's mate the prefix `chr`.
fn respell_alternate(alternate: &str) -> String {
    let is_chromosome = |name: &str| ["X", "Y"].contains(&name) || name.parse::<u8>().is_ok();
    let types = ["DEL", "DUP", "INS", "INV", "CNV"];
    match (alternate.split_once('<'), alternate.find(['[', ']'])) {
        (Some((_, id)), None) if types.iter().any(|name| id.starts_with(name)) && id.ends_with('>') => format!("<{id}"),
        (_, Some(index)) => match alternate[index + 1..].rsplit_once(':') {
            Some((name, suffix)) if is_chromosome(name) => format!("{}chr{name}:{suffix}", &alternate[..=index]),
            Some(("M" | "MT" | "chrMT", suffix)) => format!("{}chrM:{suffix}", &alternate[..=index]),
            _ => alternate.into(),
        },
        _ => alternate.into(),
    }
}

fn parse_number(text: &str) -> Option<i64> {
    text.parse::<f64>().ok().filter(|number| number.is_finite()).map(|number| number.round() as i64)
}

/// Returns the GT that `copy_number` stands for on an autosome.
fn convert_copy_number(copy_number: Option<i64>, alternate: &str) -> Option<&'static str> {
    match (alternate.get(..4)?, copy_number?) {
        ("<DEL" | "<CNV", 0) => Some("1/1"),
        ("<DEL" | "<CNV", 1) | ("<DUP" | "<CNV", 3..) => Some("0/1"),
        ("<DEL" | "<DUP" | "<CNV", _) => Some("0/0"),
        _ => None,
    }
}

fn parse_call(call: &str, allele_indexes: &[usize], is_passing: bool) -> SampleCall {
    let alleles: Vec<Option<usize>> =
        call.trim_start_matches(['/', '|']).split(['/', '|']).map(|allele| allele.parse().ok()).collect();
    let copy_count = alleles.iter().flatten().filter(|allele| allele_indexes.contains(allele)).count() as u32;
    let called_count = alleles.iter().flatten().count() as u32;
    let is_exclusive = (copy_count == 1 && alleles.len() == 1) || (copy_count > 1 && copy_count == called_count);
    SampleCall { dosage: (copy_count, is_exclusive), called_count, is_filtered: copy_count > 0 && !is_passing }
}
