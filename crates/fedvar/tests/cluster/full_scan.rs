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
    for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let columns: Vec<_> = line.split('\t').collect();
        let variants = contigs.entry(columns[0].into()).or_default();
        let genotype_index = columns.get(8).and_then(|format| format.split(':').position(|key| key == "GT"));
        for allele_index in 0..columns[4].split(',').count() {
            let Some(key) = build_key(&columns, allele_index) else { continue };
            let variant = variants.entry(key).or_default();
            let Some(genotype_index) = genotype_index.filter(|_| columns.len() > 9) else {
                variant.has_uncounted_evidence |= parse_info(columns[7], "AC").get(allele_index) != Some(&Some(0));
                continue;
            };
            for (sample_index, sample) in columns[9..].iter().enumerate() {
                let genotype = sample.split(':').nth(genotype_index).unwrap_or(".");
                let called: Vec<usize> = genotype.split(['/', '|']).filter_map(|allele| allele.parse().ok()).collect();
                let dosage = called.iter().filter(|&&allele| allele == allele_index + 1).count();
                if !called.is_empty() {
                    let call = variant.calls.entry(sample_index).or_default();
                    *call = (*call).max((dosage as u64, dosage >= 2 && dosage == called.len()));
                }
            }
        }
    }
    contigs
}

fn parse_info(info: &str, key: &str) -> Vec<Option<i64>> {
    let value = info.split(';').find_map(|entry| entry.strip_prefix(key)?.strip_prefix('='));
    value.into_iter().flat_map(|value| value.split(',')).map(|number| number.parse().ok()).collect()
}

fn build_key(columns: &[&str], allele_index: usize) -> Option<VariantKey> {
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
        let end = end.map(|end| end as u64);
        let is_per_allele = alternates.len() > 1 && lengths.len() == alternates.len();
        let end = if is_per_allele { length_end.or(end) } else { end.or(length_end) };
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
