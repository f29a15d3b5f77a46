//! Types and lengths of variants.

use serde::{Deserialize, Serialize};

use crate::normalize::{AlleleKind, classify_allele};
use crate::target::abbreviate_text;
use crate::variant::Variant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VariantType {
    Snv,
    Mnv,
    Insertion,
    Deletion,
    /// A replacement by a different number of bases.
    Complex,
    SymbolicInsertion,
    SymbolicDeletion,
    Duplication,
    Inversion,
    CopyNumber,
    Breakend,
    OtherSymbolic,
}

use VariantType::*;

/// The names that users can write, and the types that each one includes.
const TYPE_NAMES: [(&str, &[VariantType]); 13] = [
    ("SNV", &[Snv]),
    ("SNP", &[Snv]),
    ("MNV", &[Mnv]),
    ("MNP", &[Mnv]),
    ("INDEL", &[Insertion, Deletion, Complex]),
    ("INS", &[Insertion, SymbolicInsertion]),
    ("DEL", &[Deletion, SymbolicDeletion]),
    ("DELINS", &[Complex]),
    ("DUP", &[Duplication]),
    ("INV", &[Inversion]),
    ("CNV", &[SymbolicDeletion, Duplication, CopyNumber]),
    ("BND", &[Breakend]),
    ("SV", &[SymbolicInsertion, SymbolicDeletion, Duplication, Inversion, CopyNumber, Breakend, OtherSymbolic]),
];

impl VariantType {
    /// Classifies normalized alleles.
    pub fn from_alleles(reference: &str, alternate: &str) -> Self {
        let is_anchored = reference.bytes().next() == alternate.bytes().next()
            || reference.bytes().last() == alternate.bytes().last();
        match (classify_allele(alternate), reference.len(), alternate.len()) {
            (AlleleKind::Sequence, 1, 1) => Snv,
            (AlleleKind::Sequence, reference_length, alternate_length) if reference_length == alternate_length => Mnv,
            (AlleleKind::Sequence, 1, _) if is_anchored => Insertion,
            (AlleleKind::Sequence, _, 1) if is_anchored => Deletion,
            (AlleleKind::Sequence, ..) => Complex,
            (AlleleKind::Breakend, ..) => Breakend,
            _ => match alternate.split(['<', ':', '>']).nth(1).unwrap_or_default() {
                "INS" => SymbolicInsertion,
                // The 1000 Genomes Project writes copy numbers as <CN0>, <CN2> and so on.
                "DEL" | "CN0" => SymbolicDeletion,
                "DUP" => Duplication,
                "INV" => Inversion,
                name if name.starts_with("CN") => CopyNumber,
                _ => OtherSymbolic,
            },
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Snv => "SNV",
            Mnv => "MNV",
            Insertion | SymbolicInsertion => "INS",
            Deletion | SymbolicDeletion => "DEL",
            Complex => "DELINS",
            Duplication => "DUP",
            Inversion => "INV",
            CopyNumber => "CNV",
            Breakend => "BND",
            OtherSymbolic => "SV",
        }
    }
}

impl Variant {
    pub fn get_type(&self) -> VariantType {
        VariantType::from_alleles(&self.reference, &self.alternate)
    }

    /// Returns the number of changed bases, or `None` if the allele does not determine it.
    pub fn compute_length(&self) -> Option<u64> {
        let allele_length = self.reference.len().max(self.alternate.len()) as u64;
        match self.get_type() {
            Snv | Mnv | Complex => Some(allele_length),
            Insertion | Deletion => Some(allele_length - 1),
            SymbolicInsertion | Breakend => None,
            _ => Some(self.end - self.position).filter(|&length| length > 0),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("variant type {0:?} is unknown; expected one of {names}", names = TYPE_NAMES.map(|entry| entry.0).join(", "))]
pub struct VariantTypeError(String);

/// A set of types. Its stored form is a bit for each [`VariantType`], in declaration order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VariantTypeSet(u16);

impl VariantTypeSet {
    pub const ALL: Self = Self((2 << OtherSymbolic as u16) - 1);

    /// Returns the union of names such as `SNV`, `indel` and `SV`, in any letter case.
    pub fn from_names(names: &[impl AsRef<str>]) -> Result<Self, VariantTypeError> {
        names.iter().map(|name| name.as_ref().trim()).try_fold(Self(0), |set, name| {
            let entry = TYPE_NAMES.iter().find(|entry| entry.0.eq_ignore_ascii_case(name));
            let (_, types) = entry.ok_or_else(|| VariantTypeError(abbreviate_text(name)))?;
            Ok(Self(types.iter().fold(set.0, |bits, &variant_type| bits | 1 << variant_type as u16)))
        })
    }

    pub fn contains(self, variant_type: VariantType) -> bool {
        self.0 & 1 << variant_type as u16 != 0
    }

    pub fn contains_all(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}
