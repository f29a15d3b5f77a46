//! Types and lengths of variants, for the coverage of datasets and the filters of queries.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::normalize::{AlleleKind, classify_allele};
use crate::text::abbreviate_text;
use crate::variant::Variant;

/// A named group of variants. Groups overlap: a short deletion is both `DEL` and `INDEL`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum VariantType {
    Snv,
    Mnv,
    /// Sequence alleles of different lengths.
    Indel,
    /// Sequence insertions and `<INS>`.
    Ins,
    /// Sequence deletions and `<DEL>`.
    Del,
    Dup,
    Inv,
    /// `<CNV>`, `<DEL>` and `<DUP>`.
    Cnv,
    Bnd,
    /// Every symbolic allele and breakend.
    Sv,
}

const TYPE_NAMES: [(&str, VariantType); 13] = [
    ("SNV", VariantType::Snv),
    ("MNV", VariantType::Mnv),
    ("INDEL", VariantType::Indel),
    ("INS", VariantType::Ins),
    ("DEL", VariantType::Del),
    ("DUP", VariantType::Dup),
    ("INV", VariantType::Inv),
    ("CNV", VariantType::Cnv),
    ("BND", VariantType::Bnd),
    ("SV", VariantType::Sv),
    ("SNP", VariantType::Snv),
    ("MNP", VariantType::Mnv),
    ("STRUCTURAL", VariantType::Sv),
];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("variant type {0:?} is not one of SNV, MNV, INDEL, INS, DEL, DUP, INV, CNV, BND and SV")]
pub struct UnknownVariantType(String);

impl FromStr for VariantType {
    type Err = UnknownVariantType;

    fn from_str(text: &str) -> Result<Self, UnknownVariantType> {
        let entry = TYPE_NAMES.iter().find(|(name, _)| name.eq_ignore_ascii_case(text));
        entry.map(|entry| entry.1).ok_or_else(|| UnknownVariantType(abbreviate_text(text)))
    }
}

impl fmt::Display for VariantType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(TYPE_NAMES[*self as usize].0)
    }
}

/// A set of the disjoint classes into which all variants fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TypeSet(u16);

const SNV: u16 = 1;
const MNV: u16 = 1 << 1;
const SEQUENCE_INSERTION: u16 = 1 << 2;
const SEQUENCE_DELETION: u16 = 1 << 3;
const SEQUENCE_REPLACEMENT: u16 = 1 << 4;
const SYMBOLIC_INSERTION: u16 = 1 << 5;
const SYMBOLIC_DELETION: u16 = 1 << 6;
const DUPLICATION: u16 = 1 << 7;
const INVERSION: u16 = 1 << 8;
const COPY_NUMBER: u16 = 1 << 9;
const BREAKEND: u16 = 1 << 10;
const OTHER_SYMBOLIC: u16 = 1 << 11;

impl TypeSet {
    pub const ALL: Self = Self((OTHER_SYMBOLIC << 1) - 1);

    pub fn from_types(types: &[VariantType]) -> Self {
        let get_classes = |variant_type: &VariantType| match variant_type {
            VariantType::Snv => SNV,
            VariantType::Mnv => MNV,
            VariantType::Indel => SEQUENCE_INSERTION | SEQUENCE_DELETION | SEQUENCE_REPLACEMENT,
            VariantType::Ins => SEQUENCE_INSERTION | SYMBOLIC_INSERTION,
            VariantType::Del => SEQUENCE_DELETION | SYMBOLIC_DELETION,
            VariantType::Dup => DUPLICATION,
            VariantType::Inv => INVERSION,
            VariantType::Cnv => COPY_NUMBER | SYMBOLIC_DELETION | DUPLICATION,
            VariantType::Bnd => BREAKEND,
            VariantType::Sv => Self::ALL.0 & !(SYMBOLIC_INSERTION - 1),
        };
        Self(types.iter().map(get_classes).fold(0, |union, classes| union | classes))
    }

    /// Returns the one class of a normalized variant.
    pub fn from_variant(variant: &Variant) -> Self {
        let (reference, alternate) = (variant.reference.as_str(), variant.alternate.as_str());
        let is_anchored =
            |long: &str, short: &str| short.len() == 1 && (long.starts_with(short) || long.ends_with(short));
        Self(match classify_allele(alternate) {
            AlleleKind::Breakend => BREAKEND,
            AlleleKind::Symbolic | AlleleKind::Placeholder => match alternate.split(['<', ':', '>']).nth(1) {
                Some("INS") => SYMBOLIC_INSERTION,
                Some("DEL") => SYMBOLIC_DELETION,
                Some("DUP") => DUPLICATION,
                Some("INV") => INVERSION,
                Some(name) if name.starts_with("CN") => COPY_NUMBER,
                _ => OTHER_SYMBOLIC,
            },
            AlleleKind::Sequence if reference.len() + alternate.len() == 2 => SNV,
            AlleleKind::Sequence if reference.len() == alternate.len() => MNV,
            AlleleKind::Sequence if is_anchored(alternate, reference) => SEQUENCE_INSERTION,
            AlleleKind::Sequence if is_anchored(reference, alternate) => SEQUENCE_DELETION,
            AlleleKind::Sequence => SEQUENCE_REPLACEMENT,
        })
    }

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

/// Returns the bases that a normalized variant changes, inserts or deletes, without its anchor.
///
/// The length of a breakend or of a symbolic insertion is unknown.
pub fn compute_variant_length(variant: &Variant) -> Option<u64> {
    let (reference_length, alternate_length) = (variant.reference.len() as u64, variant.alternate.len() as u64);
    match TypeSet::from_variant(variant).0 {
        SNV | MNV | SEQUENCE_REPLACEMENT => Some(reference_length.max(alternate_length)),
        SEQUENCE_INSERTION | SEQUENCE_DELETION => Some(reference_length.abs_diff(alternate_length)),
        BREAKEND | SYMBOLIC_INSERTION => None,
        _ => Some(variant.end - variant.position),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variant_has_its_types_and_length() {
        for (reference, alternate, end, expected_types, expected_length) in [
            ("A", "C", 100, "SNV", Some(1)),
            ("AT", "CG", 101, "MNV", Some(2)),
            ("A", "ATT", 100, "INDEL INS", Some(2)),
            ("ATTT", "A", 103, "INDEL DEL", Some(3)),
            ("AT", "G", 101, "INDEL", Some(2)),
            ("A", "<DEL:ME>", 600, "DEL CNV SV", Some(500)),
            ("A", "<INS>", 100, "INS SV", None),
            ("A", "A[chr2:5[", 100, "BND SV", None),
        ] {
            let variant = Variant { position: 100, reference: reference.into(), alternate: alternate.into(), end };
            let types = TYPE_NAMES[..10].iter().map(|entry| entry.1);
            let types = types.filter(|&name| TypeSet::from_types(&[name]).contains(TypeSet::from_variant(&variant)));
            assert_eq!(types.map(|name| name.to_string()).collect::<Vec<_>>().join(" "), expected_types);
            assert_eq!(compute_variant_length(&variant), expected_length);
        }
    }
}
