//! The columns of a VCF line, and the variants that are sent for its ALT alleles.

use anyhow::{Context, Result};
use compact_str::{CompactString, format_compact};
use fedvar_genome::assembly_names::{HG19_MITOCHONDRIAL_ACCESSION, HG19_MITOCHONDRIAL_LENGTH};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::MAX_POSITION;
use fedvar_genome::normalize::{AlleleKind, SpanFields, classify_allele, get_symbolic_id, normalize_allele};
use fedvar_genome::target::{MAX_TARGET_LENGTH, VariantText};
use fedvar_genome::variant::VariantAttributes;

/// The columns of a line without its terminator.
pub struct Columns<'a> {
    pub contig: &'a [u8],
    pub position: &'a [u8],
    pub id: &'a [u8],
    pub reference: &'a [u8],
    pub alternates: &'a [u8],
    pub quality: &'a [u8],
    pub filter: &'a [u8],
    pub info: &'a [u8],
    /// FORMAT and the samples, each after its tab.
    pub samples: &'a [u8],
}

/// What becomes of one ALT allele.
pub enum Allele<'a> {
    /// `*` or `<NON_REF>`.
    Placeholder,
    /// It stays on this machine, because it can be any text.
    Invalid,
    Variant {
        position: u64,
        reference: &'a str,
        alternate: &'a str,
    },
}

/// Returns the items of a list, of which `.` has none.
pub fn split_list(text: &[u8], separator: u8) -> impl Iterator<Item = &[u8]> + Clone {
    let is_missing = matches!(text, b"" | b".");
    text.split(move |&byte| byte == separator).filter(move |_| !is_missing)
}

/// Returns the key of an INFO entry, and its value unless it is a flag.
pub fn split_entry(entry: &[u8]) -> (&[u8], Option<&[u8]>) {
    memchr::memchr(b'=', entry).map_or((entry, None), |index| (&entry[..index], Some(&entry[index + 1..])))
}

impl<'a> Columns<'a> {
    /// Returns `None` for an empty line or a comment.
    pub fn parse(line: &'a [u8]) -> Result<Option<Self>> {
        if matches!(line.first(), None | Some(b'#')) {
            return Ok(None);
        }
        let (mut ends, mut start) = (memchr::memchr_iter(b'\t', line).chain([line.len()]), 0);
        let mut columns = [&line[..0]; 8];
        for (index, column) in columns.iter_mut().enumerate() {
            let end =
                ends.next().with_context(|| format!("it has {index} tab-separated columns, expected at least 8"))?;
            *column = &line[std::mem::replace(&mut start, end + 1)..end];
        }
        let [contig, position, id, reference, alternates, quality, filter, info] = columns;
        let samples = &line[start - 1..];
        Ok(Some(Self { contig, position, id, reference, alternates, quality, filter, info, samples }))
    }

    pub fn list_alleles(&self) -> impl Iterator<Item = Allele<'a>> {
        split_list(self.alternates, b',').map(|alternate| self.parse_allele(alternate).unwrap_or(Allele::Invalid))
    }

    fn parse_allele(&self, alternate: &'a [u8]) -> Option<Allele<'a>> {
        let alternate = str::from_utf8(alternate).ok()?;
        if classify_allele(alternate) == AlleleKind::Placeholder {
            return Some(Allele::Placeholder);
        }
        let (position, reference) = (str::from_utf8(self.position).ok()?, str::from_utf8(self.reference).ok()?);
        let length = self.contig.len() + reference.len() + alternate.len();
        let has_fields =
            !reference.is_empty() && !self.contig.is_empty() && self.contig.iter().all(u8::is_ascii_graphic);
        VariantText::from_fields("", position, reference, alternate)
            .ok()
            .filter(|_| has_fields && length <= MAX_TARGET_LENGTH)?;
        Some(Allele::Variant { position: position.parse().ok()?, reference, alternate })
    }

    pub fn find_info(&self, key: &str) -> Option<&'a str> {
        let (_, value) = split_list(self.info, b';').map(split_entry).find(|entry| entry.0 == key.as_bytes())?;
        str::from_utf8(value?).ok()
    }

    /// Returns the part of a variant's spelling that follows its position. A symbolic allele has the end that the
    /// record would have in a dataset.
    pub fn format_alleles(
        &self,
        alternate_index: usize,
        position: u64,
        reference: &str,
        alternate: &str,
    ) -> CompactString {
        let find_end = || {
            let id = get_symbolic_id(alternate)?;
            let parse_number =
                |text: &str| Some(text.parse::<f64>().ok()?.abs() as u64).filter(|&value| value <= MAX_POSITION);
            let lengths =
                Vec::from_iter(self.find_info("SVLEN").into_iter().flat_map(|text| text.split(',')).map(parse_number));
            let length = lengths.get(if lengths.len() == 1 { 0 } else { alternate_index }).copied().flatten();
            let fields = SpanFields {
                end: self.find_info("END").and_then(parse_number),
                length,
                is_length_per_allele: lengths.len() > 1 && lengths.len() == split_list(self.alternates, b',').count(),
                attributes: VariantAttributes::from_info(id, self.find_info("SVTYPE"), length),
            };
            let end = normalize_allele(position, reference, alternate, fields, None)?.variant.end;
            (end >= position + reference.len() as u64).then_some(end)
        };
        match find_end() {
            Some(end) => format_compact!("{reference}-{alternate} END={end}"),
            None => [reference, "-", alternate].into_iter().collect(),
        }
    }
}

/// Returns the name under which a contig is sent. The two mitochondrial sequences have other positions, so the
/// declared length, or else hg19's own name under a header that names hg19, selects an accession, which the service checks.
pub fn resolve_contig_name(name: &str, declared_length: Option<u64>, is_hg19: bool) -> &str {
    match declared_length.filter(|_| ContigKey::new(name).is_mitochondrial()) {
        Some(HG19_MITOCHONDRIAL_LENGTH) => HG19_MITOCHONDRIAL_ACCESSION,
        Some(16_569) => "NC_012920.1",
        _ if is_hg19 && name.eq_ignore_ascii_case("chrM") => HG19_MITOCHONDRIAL_ACCESSION,
        _ => name,
    }
}
