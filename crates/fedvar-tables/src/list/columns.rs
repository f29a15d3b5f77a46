//! The cells of a row that spell its variants.

use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::target::{PastedTarget, TargetError, VariantSpelling, parse_position, parse_spelling};

use super::cells::remove_number_format;

/// How directly a text states a variant. Of several columns, the most direct one is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Directness {
    NoVariant,
    Unsupported,
    Identifier,
    Transcript,
    Genomic,
}

pub(super) fn classify_text(text: &str) -> Directness {
    match parse_spelling(&PastedTarget::new(text.trim_start_matches('#')).text) {
        Ok(VariantSpelling::Genomic(_)) => Directness::Genomic,
        Ok(VariantSpelling::Transcript(_)) => Directness::Transcript,
        Ok(VariantSpelling::Identifier(_)) => Directness::Identifier,
        Err(TargetError::Unsupported(_)) => Directness::Unsupported,
        Err(_) => Directness::NoVariant,
    }
}

#[derive(Clone, Copy)]
pub(super) enum Columns {
    /// The indexes of the contig, the position, REF and ALT.
    Coordinates([usize; 4]),
    /// The indexes of a transcript or a gene, and of a change such as `c.68_69del`.
    Transcript([usize; 2]),
    Variant(usize),
}

pub(super) fn get_cell(cells: &[String], index: usize) -> &str {
    cells.get(index).map_or("", String::as_str)
}

pub(super) fn is_bases(cell: &str) -> bool {
    !cell.is_empty() && cell.bytes().all(|base| b"ACGTacgt".contains(&base))
}

impl Columns {
    pub fn list_indexes(&self) -> &[usize] {
        match self {
            Self::Coordinates(indexes) => indexes,
            Self::Transcript(indexes) => indexes,
            Self::Variant(index) => std::slice::from_ref(index),
        }
    }

    /// Returns one text for each ALT allele.
    pub fn build_variants(self, cells: &[String]) -> Vec<String> {
        let get_text = |index| get_cell(cells, index);
        let [contig, position, reference, alternate] = match self {
            Self::Variant(index) => return vec![get_text(index).to_owned()],
            Self::Transcript(indexes) => return vec![indexes.map(get_text).join(":")],
            Self::Coordinates(indexes) => indexes.map(get_text),
        };
        let is_variant = |allele: &&str| classify_allele(allele) != AlleleKind::Placeholder;
        let has_variant = alternate.split(',').any(|allele| is_variant(&allele));
        let alleles = alternate.split(',').map(str::trim).filter(|allele| !has_variant || is_variant(allele));
        let (contig, position) = (contig.strip_suffix(".0").unwrap_or(contig), remove_number_format(position));
        // With colons, an accession or an empty allele would be read as SPDI, which is 0-based.
        alleles.map(|allele| format!("{contig}-{position}-{reference}-{allele}")).collect()
    }

    pub fn classify_row(self, cells: &[String]) -> Directness {
        self.build_variants(cells).iter().map(|text| classify_text(text)).max().unwrap_or(Directness::NoVariant)
    }

    /// Returns whether `cells` are meant as a variant, valid or not.
    pub fn has_variant(self, cells: &[String]) -> bool {
        let has_coordinates = matches!(self, Self::Coordinates([_, position, reference, _])
            if is_bases(get_cell(cells, reference)) && parse_position(&remove_number_format(get_cell(cells, position))).is_ok());
        has_coordinates || self.classify_row(cells) != Directness::NoVariant
    }
}
