//! A slow reader of VCF text that shares only allele normalization with the decoder.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use fedvar_evaluate::VariantCounts;
use fedvar_genome::ambiguity::{compute_affected_bases, compute_certain_interval};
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
    /// It is on a line that `pass_only` keeps.
    is_visible: bool,
    is_complete: bool,
}

/// A line with GT that has a small variant or none.
struct SmallLine {
    file_index: usize,
    has_alternate: bool,
    /// Where a missing call on it applies.
    bases: Interval,
    certain_interval: Interval,
    /// The number and the GT of each sample, and whether it carries the variant.
    genotypes: Vec<(u32, String, bool)>,
}

#[derive(Clone, Default)]
pub struct NaiveVariant {
    calls: BTreeMap<u32, SampleCall>,
    has_uncounted_evidence: bool,
    /// It counts the lines that `pass_only` leaves out too.
    pub has_any_uncounted_evidence: bool,
    /// The last end among the variant's representations.
    certain_end: u64,
}

impl NaiveVariant {
    fn add_call(&mut self, sample_number: u32, call: SampleCall) {
        let merged = self.calls.entry(sample_number).or_default();
        merged.dosage = merged.dosage.max(call.dosage);
        merged.called_count = merged.called_count.max(call.called_count);
        merged.is_filtered |= call.is_filtered;
        merged.is_complete |= call.is_complete;
        merged.is_visible |= call.is_visible;
    }

    pub fn merge(mut self, other: &Self) -> Self {
        other.calls.iter().for_each(|(&sample_number, &call)| self.add_call(sample_number, call));
        self.has_uncounted_evidence |= other.has_uncounted_evidence;
        self
    }

    /// Gives their call in `base_calls` to the people who have none, unless `pass_only` has removed it.
    pub fn add_base_calls(mut self, base_calls: &Self) -> Self {
        for (&sample_number, base_call) in &base_calls.calls {
            let call = self.calls.entry(sample_number).or_insert(*base_call);
            if call.called_count == 0 && call.is_visible && !call.is_filtered {
                call.called_count = base_call.called_count;
            }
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
            unknown_zygosity_carrier_count: sum(|call| (call.dosage == (1, false) && call.called_count == 1).into()),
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
    /// The contig, the position and the carriers of each ALT `*`.
    pub asterisks: Vec<(String, u64, Vec<u32>)>,
    pub contigs: HashMap<String, BTreeMap<Variant, NaiveVariant>>,
    /// By contig, and by each position of the certain interval divided by [`LINE_BIN_LENGTH`].
    small_lines: HashMap<String, HashMap<u64, Vec<Arc<SmallLine>>>>,
    sites_only_contigs: std::collections::HashSet<String>,
    file_count: usize,
}

const LINE_BIN_LENGTH: u64 = 64;

fn is_small(variant: &Variant) -> bool {
    variant.alternate.chars().all(char::is_alphabetic) && variant.alternate.len().abs_diff(variant.reference.len()) < 50
}

impl NaiveScan {
    /// Returns the people who have a reference call at every affected base of a small `variant`, or are missing at one.
    pub fn find_base_calls(
        &self,
        contig: &str,
        variant: &Variant,
        sequence: Option<&dyn ContigSequence>,
    ) -> NaiveVariant {
        let (Interval { start, end }, mut calls) = (compute_affected_bases(variant, sequence), NaiveVariant::default());
        let positions = (start.max(variant.position)..=end).take(if is_small(variant) { 64 } else { 0 });
        let bases = Vec::from_iter(positions.map(|position| self.find_position_calls(contig, position).calls));
        for &sample_number in bases.iter().flat_map(BTreeMap::keys) {
            let sample_calls = bases.iter().map(|calls| calls.get(&sample_number));
            let lowest_call = sample_calls.clone().flatten().min_by_key(|call| call.called_count).unwrap();
            if lowest_call.called_count == 0 || sample_calls.clone().all(|call| call.is_some()) {
                calls.add_call(sample_number, *lowest_call);
            }
        }
        calls
    }

    /// Returns whether there are people, and none of the `person_count` is a witness of the listed, small `variant`.
    pub fn lacks_witness(
        &self,
        contig: &str,
        variant: &Variant,
        sequence: &dyn ContigSequence,
        person_count: usize,
    ) -> bool {
        let (own_line, bases) = (&self.contigs[contig][variant], compute_affected_bases(variant, Some(sequence)));
        let calls = own_line.clone().add_base_calls(&self.find_base_calls(contig, variant, Some(sequence)));
        // A sites-only file is a witness, unless the variant is listed and nobody has a genotype.
        if self.sites_only_contigs.contains(contig) {
            return own_line.calls.values().any(|call| call.is_visible) && calls.is_uncalled(person_count);
        }
        let lines = (bases.start..=bases.end).map(|position| self.find_position_calls(contig, position));
        let lines = lines.chain([calls]);
        let mut excluded_people =
            BTreeMap::from_iter(lines.flat_map(|line| line.calls).filter(|(_, call)| call.called_count == 0));
        for (other, line) in &self.contigs[contig] {
            let is_deletion = other.reference.get(..1) == Some(&other.alternate) || other.alternate == "<DEL>";
            if is_deletion && other.position < bases.start && bases.end <= other.end {
                excluded_people.extend(line.calls.iter().filter(|(_, call)| call.dosage.1));
            }
        }
        person_count > 0
            && excluded_people.len() == person_count
            && !own_line.calls.values().any(|call| call.is_complete)
    }

    pub fn find_position_calls(&self, contig: &str, position: u64) -> NaiveVariant {
        let (base, mut states) = (Interval::new(position, position), BTreeMap::<_, (u32, [bool; 3])>::new());
        let lines = self.small_lines.get(contig).and_then(|bins| bins.get(&(position / LINE_BIN_LENGTH)));
        for line in lines.into_iter().flatten().filter(|line| line.certain_interval.contains(base)) {
            for (sample_number, genotype, is_carrier) in &line.genotypes {
                let (ploidy, [is_uncalled, is_half_called, carries_variant]) =
                    states.entry((line.file_index, *sample_number)).or_default();
                *carries_variant |= is_carrier;
                if line.bases.contains(base) {
                    let called_count = parse_call(genotype, &[], true).called_count;
                    *is_uncalled |= called_count == 0;
                    let is_half_call =
                        genotype.contains('.') && !genotype.contains(|digit| ('1'..='9').contains(&digit));
                    *is_half_called |= is_half_call;
                    *ploidy = if line.has_alternate || is_half_call { *ploidy } else { called_count.max(*ploidy) };
                }
            }
        }
        let mut calls = NaiveVariant::default();
        for ((_, sample_number), (ploidy, [is_uncalled, is_half_called, carries_variant])) in states {
            let is_missing = is_uncalled || is_half_called && !carries_variant;
            if is_missing || ploidy > 0 {
                let called_count = if is_missing { 0 } else { ploidy };
                calls.add_call(sample_number, SampleCall { called_count, is_visible: true, ..SampleCall::default() });
            }
        }
        calls
    }

    /// Adds a file whose sample column `n` has the number `sample_numbers[n]`.
    pub fn add_file(
        &mut self,
        text: &str,
        sample_numbers: &[u32],
        sequence: Option<&dyn ContigSequence>,
        pass_only: bool,
    ) {
        self.file_count += 1;
        for line in text.lines().filter(|line| !line.starts_with('#') && !line.is_empty()) {
            let columns: Vec<&str> = line.split('\t').collect();
            let variants = self.contigs.entry(columns[0].into()).or_default();
            self.sites_only_contigs.extend(sample_numbers.is_empty().then(|| columns[0].into()));
            let is_passing = matches!(columns[6], "PASS" | ".");
            let get_info = |key: &str| -> Vec<Option<i64>> {
                let entry =
                    columns[7].split(';').filter_map(|entry| entry.split_once('=')).find(|entry| entry.0 == key);
                entry.map_or(Vec::new(), |entry| entry.1.split(',').map(parse_number).collect())
            };
            let key_index = columns.get(8).and_then(|keys| keys.split(':').position(|key| key == "GT"));
            let (alternates, lengths) = (columns[4].split(',').collect::<Vec<_>>(), get_info("SVLEN"));
            let (mut indexes_by_variant, is_visible) = (BTreeMap::<_, Vec<_>>::new(), is_passing || !pass_only);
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
                indexes_by_variant.entry(allele.variant).or_default().push(index + 1);
            }
            let genotypes = Vec::from_iter(columns.iter().skip(9).map(|fields| parse_genotype(columns[8], fields)));
            let is_block = !get_info("END").is_empty() || columns.get(8).is_some_and(|keys| keys.contains(":LEN"));
            let (position, reference): (u64, _) = (columns[1].parse().unwrap(), columns[3].to_uppercase());
            let mut add_small_line = |bases: Interval, certain_interval, indexes: &[usize]| {
                let describe_sample = |(&number, &genotype): (&u32, &&str)| {
                    (number, genotype.into(), parse_call(genotype, indexes, true).dosage.0 > 0)
                };
                let line = Arc::new(SmallLine {
                    file_index: self.file_count,
                    has_alternate: columns[4] != ".",
                    bases,
                    certain_interval,
                    genotypes: sample_numbers
                        .iter()
                        .zip(&genotypes)
                        .filter(|_| key_index.is_some())
                        .map(describe_sample)
                        .collect(),
                });
                let bins = self.small_lines.entry(columns[0].into()).or_default();
                for bin in line.certain_interval.start / LINE_BIN_LENGTH..=line.certain_interval.end / LINE_BIN_LENGTH {
                    bins.entry(bin).or_default().push(line.clone());
                }
            };
            if !is_block && reference.len() < 50 && alternates.iter().all(|text| [".", "*"].contains(text)) {
                let span = Interval::new(position, position + reference.len() as u64 - 1);
                add_small_line(span, span, &[]);
            }
            for (variant, indexes) in indexes_by_variant.iter().filter(|entry| is_small(entry.0)) {
                add_small_line(
                    compute_affected_bases(variant, sequence),
                    compute_certain_interval(variant, sequence),
                    indexes,
                );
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
                if !may_exist || !is_visible || !variant.alternate.starts_with('<') {
                    continue;
                }
                let is_shiftable = ["<DEL", "<DUP"].iter().any(|name| variant.alternate.starts_with(name));
                if let Some(sequence) = sequence.filter(|_| is_shiftable && variant.end > position) {
                    let Interval { start, end } = find_symbolic_repeat(variant.span(), sequence);
                    let flanks = [(start, position - 1), (variant.end + 1, end)];
                    let flanks = flanks.into_iter().filter(|(start, end)| start <= end);
                    intervals.extend(flanks.map(|(start, end)| (start, end, &*variant.alternate)));
                }
                if variant.end == position && variant.alternate != "<INS>" {
                    intervals.push((position, position + 2_500_000, &*variant.alternate));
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
                if alternate == "<NON_REF>" && is_carried(&[index + 1]) {
                    intervals.push((position, end, alternate));
                } else if alternate == "*" && has_genotypes {
                    let is_carrier = |(_, call): &(_, &&str)| parse_call(call, &[index + 1], true).dosage.0 > 0;
                    let carriers = sample_numbers.iter().zip(&genotypes).filter(is_carrier);
                    self.asterisks.push((columns[0].into(), position, carriers.map(|(&number, _)| number).collect()));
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
                    let is_evidence = indexes.iter().any(|index| get_info("AC").get(index - 1) != Some(&Some(0)))
                        || get_info("AN") == [Some(0)];
                    variant.has_uncounted_evidence |= is_visible && is_evidence;
                    variant.has_any_uncounted_evidence |= is_evidence;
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
                            "X" | "Y" => {
                                variant.has_uncounted_evidence |=
                                    is_visible && genotype != "0/0" && copy_number != Some(1)
                            }
                            _ => call = parse_call(genotype, &[1], is_passing),
                        }
                    }
                    let hidden_call = SampleCall { is_filtered: call.is_filtered, ..SampleCall::default() };
                    variant.add_call(sample_number, if is_visible { call } else { hidden_call });
                }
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

/// Moves a symbolic deletion or duplication of `span` both ways for as long as it gives the same haplotype.
fn find_symbolic_repeat(span: Interval, sequence: &dyn ContigSequence) -> Interval {
    let is_same_base = |left, right| {
        sequence.get_base(left).is_some_and(|base| base != b'N' && sequence.get_base(right) == Some(base))
    };
    let (mut leftmost, mut rightmost) = (span, span);
    while is_same_base(leftmost.start, leftmost.end) {
        leftmost = Interval::new(leftmost.start - 1, leftmost.end - 1);
    }
    while is_same_base(rightmost.start + 1, rightmost.end + 1) {
        rightmost = Interval::new(rightmost.start + 1, rightmost.end + 1);
    }
    leftmost.enclose(rightmost)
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
    SampleCall {
        dosage: (copy_count, is_exclusive),
        called_count,
        is_filtered: copy_count > 0 && !is_passing,
        is_visible: true,
        is_complete: !alleles.contains(&None) || alleles.iter().max() > Some(&Some(0)),
    }
}
