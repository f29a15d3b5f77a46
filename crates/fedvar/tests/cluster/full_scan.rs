//! A reader of VCF text, written from the API's definitions. It shares no code with the service.

use std::collections::BTreeMap;

/// Position, REF, ALT and span end, which is the order of rows.
pub type VariantKey = (u64, String, String, u64);

#[derive(Default)]
pub struct ScannedVariant {
    /// The highest dosage of each sample with a called allele, and whether that call is homozygous.
    pub calls: BTreeMap<usize, (u64, bool)>,
    /// A record without GT lists the variant, with an AC other than 0.
    pub has_uncounted_evidence: bool,
    /// A record with genotypes lists the variant.
    pub is_listed: bool,
}

impl ScannedVariant {
    pub fn iter_carriers(&self) -> impl Iterator<Item = usize> {
        self.calls.iter().filter(|(_, call)| call.0 > 0).map(|(&sample_index, _)| sample_index)
    }

    pub fn count_alleles(&self) -> u64 {
        self.calls.values().map(|call| call.0).sum()
    }

    pub fn exists(&self) -> bool {
        self.has_uncounted_evidence || self.count_alleles() > 0
    }
}

/// Returns the variants of each contig that has a record.
pub fn scan_vcf(text: &str) -> BTreeMap<String, BTreeMap<VariantKey, ScannedVariant>> {
    let mut contigs: BTreeMap<String, BTreeMap<VariantKey, ScannedVariant>> = BTreeMap::new();
    let lines = text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let records: Vec<Vec<_>> = lines.map(|line| line.split('\t').collect()).collect();
    let has_people = records.iter().any(|columns| has_call_or_block(columns));
    for columns in &records {
        let variants = contigs.entry(columns[0].into()).or_default();
        let keys: Vec<_> = (0..columns[4].split(',').count()).map(|index| build_key(columns, index)).collect();
        for (allele_index, key) in keys.iter().enumerate() {
            let Some(key) = key else { continue };
            let variant = variants.entry(key.clone()).or_default();
            let has_genotypes = columns.len() > 9 && columns[8].split(':').any(|key| key == "GT");
            let mut has_copy_number = false;
            for sample_index in 0..columns.len().saturating_sub(9) {
                let called = parse_genotype(columns, sample_index);
                let mut call = (!called.is_empty() && !lacks_reads(columns, sample_index)).then(|| {
                    let dosage =
                        called.iter().filter(|&&allele| allele > 0 && keys[allele - 1].as_ref() == Some(key)).count();
                    (dosage as u64, dosage >= 2 && dosage == called.len())
                });
                if let Some((copy_number, dosage)) =
                    call_copy_number(columns, sample_index, &key.2).filter(|_| call.is_none())
                {
                    has_copy_number = true;
                    match columns[0].trim_start_matches("chr") {
                        "X" | "Y" | "M" | "MT" => variant.has_uncounted_evidence |= dosage > 0 && copy_number != 1,
                        _ => call = Some((dosage, dosage == 2)),
                    }
                }
                if let Some(call) = call {
                    let merged_call = variant.calls.entry(sample_index).or_default();
                    *merged_call = call.max(*merged_call);
                }
            }
            if !has_people || !(has_genotypes || has_copy_number) {
                variant.has_uncounted_evidence |= parse_info(columns[7], "AC").get(allele_index) != Some(&Some(0))
                    || parse_info(columns[7], "AN") == [Some(0)];
            } else {
                variant.is_listed = true;
            }
        }
    }
    contigs
}

pub fn get_sample_field<'a>(columns: &[&'a str], sample_index: usize, key: &str) -> Option<&'a str> {
    columns[9 + sample_index].split(':').nth(columns[8].split(':').position(|name| name == key)?)
}

/// Returns the called alleles.
pub fn parse_genotype(columns: &[&str], sample_index: usize) -> Vec<usize> {
    let genotype = get_sample_field(columns, sample_index, "GT").unwrap_or(".");
    genotype.split(['/', '|']).filter_map(|allele| allele.parse().ok()).collect()
}

/// Returns whether the sample has no reads, no ALT and no CN.
pub fn lacks_reads(columns: &[&str], sample_index: usize) -> bool {
    let get_value = |key| get_sample_field(columns, sample_index, key).filter(|&value| value != ".");
    let has_zero = ["DP", "GQ", "MIN_DP"].map(get_value).contains(&Some("0"))
        || get_value("DP").is_none()
            && get_value("AD").is_some_and(|depths| depths.split(',').all(|depth| depth == "0"));
    has_zero
        && ["CN", "GP", "DS"].map(get_value) == [None; 3]
        && parse_genotype(columns, sample_index).iter().all(|&allele| allele == 0)
}

/// Returns a sample's CN and the dosage that follows from it, if `alternate` is a change of copy number.
fn call_copy_number(columns: &[&str], sample_index: usize, alternate: &str) -> Option<(u64, u64)> {
    let copy_number = get_sample_field(columns, sample_index, "CN")?.parse::<f64>().ok()?.round() as u64;
    let (loss, gain) = (2_u64.saturating_sub(copy_number), u64::from(copy_number > 2));
    let dosages = [("<DEL", loss), ("<DUP", gain), ("<CNV", loss + gain)];
    dosages.into_iter().find(|(prefix, _)| alternate.starts_with(prefix)).map(|(_, dosage)| (copy_number, dosage))
}

pub fn has_call_or_block(columns: &[&str]) -> bool {
    let is_called =
        |index| !parse_genotype(columns, index).is_empty() || call_copy_number(columns, index, "<CNV>").is_some();
    let is_block = build_key(columns, 0).is_none() && !parse_info(columns[7], "END").is_empty();
    is_block || (0..columns.len().saturating_sub(9)).any(is_called)
}

pub fn parse_info(info: &str, key: &str) -> Vec<Option<i64>> {
    let value = info.split(';').find_map(|entry| entry.strip_prefix(key)?.strip_prefix('='));
    value.into_iter().flat_map(|value| value.split(',')).map(|number| number.parse().ok()).collect()
}

pub fn build_key(columns: &[&str], allele_index: usize) -> Option<VariantKey> {
    let alternates: Vec<_> = columns[4].split(',').collect();
    let mut position: u64 = columns[1].parse().unwrap();
    let (mut reference, mut alternate) = (columns[3].to_uppercase(), alternates[allele_index].to_uppercase());
    if [".", "*", "<*>", "<NON_REF>", "<X>", &reference].contains(&alternate.as_str()) {
        return None;
    }
    let reference_end = position + reference.len() as u64 - 1;
    if let Some((start, end)) = alternate.find(['[', ']']).zip(alternate.rfind(['[', ']'])) {
        alternate.replace_range(start..end, &alternates[allele_index][start..end]);
        return Some((position, reference, alternate, reference_end));
    }
    if alternate.starts_with('<') {
        let lengths = parse_info(columns[7], "SVLEN");
        let has_length = ["<DEL", "<DUP", "<INV", "<CNV"].iter().any(|prefix| alternate.starts_with(prefix));
        let length = lengths.get(if lengths.len() == 1 { 0 } else { allele_index }).copied().flatten();
        let length_end = length.filter(|_| has_length).map(|length| position + length.unsigned_abs());
        let end = parse_info(columns[7], "END").first().copied().flatten().filter(|&end| end >= position as i64);
        let is_on_contig =
            columns[7].split(';').filter_map(|entry| entry.strip_prefix("CHR2=")).all(|name| name == columns[0]);
        let end = end.filter(|_| is_on_contig).map(|end| end as u64);
        let is_per_allele = alternates.len() > 1 && lengths.len() == alternates.len();
        let is_length_further = length_end.zip(end).is_some_and(|(length_end, end)| length_end > end + 1);
        let end = if is_per_allele || is_length_further { length_end.or(end) } else { end.or(length_end) };
        return Some((position, reference, alternate, end.unwrap_or(reference_end)));
    }
    if alternate.bytes().all(|base| base.is_ascii_alphabetic()) {
        while reference.len().min(alternate.len()) > 1 && reference.bytes().last() == alternate.bytes().last() {
            reference.pop();
            alternate.pop();
        }
        while reference.len().min(alternate.len()) > 1 && reference[..1] == alternate[..1] {
            reference.remove(0);
            alternate.remove(0);
            position += 1;
        }
    }
    let end = position + reference.len() as u64 - 1;
    Some((position, reference, alternate, end))
}
