//! Types and lengths of variants, for the coverage of datasets and the filters of queries.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::coverage::MIN_STRUCTURAL_CALLER_LENGTH;
use crate::normalize::{AlleleKind, classify_allele, get_symbolic_id};
use crate::text::abbreviate_text;
use crate::variant::{Variant, VariantAttributes};

/// A spelled change of length of at least this many bases is structural.
pub const MIN_STRUCTURAL_LENGTH: u64 = 50;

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
    /// Every symbolic allele and breakend, and spelled changes of length of at least 50 bases.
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

/// The disjoint classes into which all variants fall. The small ones come first, and then the other spelled ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum VariantClass {
    Snv,
    Mnv,
    ShortInsertion,
    ShortDeletion,
    /// A change of length that is no pure insertion or deletion.
    ShortComplex,
    LongInsertion,
    LongDeletion,
    LongComplex,
    SymbolicInsertion,
    SymbolicDeletion,
    Duplication,
    Inversion,
    CopyNumber,
    Breakend,
    OtherSymbolic,
}

impl VariantClass {
    /// Returns the class of a normalized variant.
    #[inline]
    pub fn from_variant(variant: &Variant, attributes: VariantAttributes) -> Self {
        Self::from_alleles(&variant.reference, &variant.alternate, attributes)
    }

    pub fn from_alleles(reference: &str, alternate: &str, attributes: VariantAttributes) -> Self {
        let is_anchored =
            |long: &str, short: &str| short.len() == 1 && (long.starts_with(short) || long.ends_with(short));
        let is_long = reference.len().abs_diff(alternate.len()) as u64 >= MIN_STRUCTURAL_LENGTH;
        let select_by_length = |short, long| if is_long { long } else { short };
        match classify_allele(alternate) {
            AlleleKind::Sequence if reference.len() + alternate.len() == 2 => Self::Snv,
            AlleleKind::Sequence if reference.len() == alternate.len() => Self::Mnv,
            AlleleKind::Sequence if is_anchored(alternate, reference) => {
                select_by_length(Self::ShortInsertion, Self::LongInsertion)
            }
            AlleleKind::Sequence if is_anchored(reference, alternate) => {
                select_by_length(Self::ShortDeletion, Self::LongDeletion)
            }
            AlleleKind::Sequence => select_by_length(Self::ShortComplex, Self::LongComplex),
            AlleleKind::Breakend => Self::Breakend,
            // No variant has this ALT. Its row only shows who has no call at one base.
            AlleleKind::Placeholder if alternate == "*" => Self::Snv,
            AlleleKind::Symbolic | AlleleKind::Placeholder => {
                Self::from_symbolic_id(get_symbolic_id(alternate).unwrap_or_default(), attributes.get_declared_class())
            }
        }
    }

    /// `declared_class` is that of INFO/SVTYPE. It describes a whole record, which can have a loss and a gain.
    fn from_symbolic_id(id: &str, declared_class: Option<Self>) -> Self {
        let copy_count = id.strip_prefix("CN").and_then(|digits| digits.parse::<u32>().ok());
        Self::from_type_name(id).unwrap_or(match (copy_count, declared_class) {
            (Some(0), _) | (Some(1), None | Some(Self::CopyNumber)) => Self::SymbolicDeletion,
            (Some(_), None | Some(Self::CopyNumber)) => Self::Duplication,
            (_, Some(class)) => class,
            _ if id.starts_with("CN") => Self::CopyNumber,
            _ if is_mobile_element(id) => Self::SymbolicInsertion,
            _ => Self::OtherSymbolic,
        })
    }

    /// Returns the class that a file must cover to show the variant. It ignores attributes, so all datasets agree.
    ///
    /// A caller of small variants finds neither an inversion nor a long replacement, although their length stays.
    pub fn classify_for_coverage(reference: &str, alternate: &str) -> Self {
        match Self::from_alleles(reference, alternate, VariantAttributes::default()) {
            Self::Mnv if is_spelled_inversion(reference, alternate) => Self::Inversion,
            Self::Mnv | Self::ShortComplex if reference.len() as u64 >= MIN_STRUCTURAL_CALLER_LENGTH => {
                Self::OtherSymbolic
            }
            class => class,
        }
    }

    /// Returns the class that a symbolic ID or an INFO/SVTYPE names, such as `DUP:TANDEM` or `DEL_ALU`.
    pub fn from_type_name(name: &str) -> Option<Self> {
        let classes = [
            ("INS", Self::SymbolicInsertion),
            ("DEL", Self::SymbolicDeletion),
            ("DUP", Self::Duplication),
            ("INV", Self::Inversion),
            ("CNV", Self::CopyNumber),
            ("BND", Self::Breakend),
            ("TRA", Self::Breakend),
        ];
        let name = name.split([':', '_']).next()?;
        classes.into_iter().find(|entry| entry.0.eq_ignore_ascii_case(name)).map(|entry| entry.1)
    }

    /// Returns the classes under which callers can report a variant of this one.
    pub fn list_other_readings(self) -> TypeSet {
        use VariantClass::*;
        let classes: &[_] = match self {
            Snv | ShortInsertion | ShortDeletion | SymbolicDeletion | Inversion | Breakend => &[],
            Mnv | ShortComplex => return TypeSet::SMALL,
            LongInsertion | SymbolicInsertion | Duplication => &[SymbolicInsertion, Duplication],
            LongDeletion => &[SymbolicDeletion],
            CopyNumber => &[SymbolicDeletion, Duplication],
            LongComplex | OtherSymbolic => return TypeSet::STRUCTURAL,
        };
        classes.iter().copied().chain([self]).collect()
    }

    /// Returns whether it is a symbolic loss or gain of its span, which can be written anywhere in its repeat.
    pub fn is_shiftable(self) -> bool {
        matches!(self, Self::SymbolicDeletion | Self::Duplication | Self::CopyNumber)
    }

    pub fn is_small(self) -> bool {
        self <= Self::ShortComplex
    }

    pub fn is_spelled(self) -> bool {
        self <= Self::LongComplex
    }

    pub fn is_substitution(self) -> bool {
        self <= Self::Mnv
    }

    pub fn is_complex(self) -> bool {
        matches!(self, Self::ShortComplex | Self::LongComplex)
    }
}

/// Returns whether a symbolic ID names a mobile element, as `ALU` and `INS:ME:SVA` do.
pub fn is_mobile_element(id: &str) -> bool {
    id.split(':').any(|name| matches!(name, "ME" | "MEI" | "ALU" | "LINE1" | "L1" | "SVA" | "HERV" | "HERVK"))
}

/// Returns whether a symbolic ID names the length of a tandem repeat, as `STR20` and `CNV:TR` do.
pub fn is_tandem_repeat(id: &str) -> bool {
    id == "CNV:TR" || id.strip_prefix("STR").is_some_and(|count| count.bytes().all(|byte| byte.is_ascii_digit()))
}

/// Returns whether ALT is the reverse complement of a REF of at least 50 bases, at 90% of them or more.
pub(crate) fn is_spelled_inversion(reference: &str, alternate: &str) -> bool {
    let is_complementary = |pair: &(u8, u8)| matches!(pair, (b'A', b'T') | (b'T', b'A') | (b'C', b'G') | (b'G', b'C'));
    reference.len() as u64 >= MIN_STRUCTURAL_LENGTH
        && reference.len() == alternate.len()
        && 10 * reference.bytes().zip(alternate.bytes().rev()).filter(is_complementary).count() >= 9 * reference.len()
}

/// A set of [`VariantClass`]es.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TypeSet(u16);

impl From<VariantClass> for TypeSet {
    fn from(class: VariantClass) -> Self {
        Self(1 << class as u16)
    }
}

impl FromIterator<VariantClass> for TypeSet {
    fn from_iter<I: IntoIterator<Item = VariantClass>>(classes: I) -> Self {
        classes.into_iter().map(Self::from).fold(Self::NONE, Self::union)
    }
}

impl TypeSet {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u16::MAX);
    /// `<STRn>` and `<CNV:TR>`, which only [`Self::for_coverage`] tells from the other symbolic alleles.
    pub const REPEATS: Self = Self(2 << VariantClass::OtherSymbolic as u16);
    pub const SMALL: Self = Self((2 << VariantClass::ShortComplex as u16) - 1);
    pub const SUBSTITUTIONS: Self = Self((2 << VariantClass::Mnv as u16) - 1);
    pub const SHORT_INDELS: Self = Self(Self::SMALL.0 & !Self::SUBSTITUTIONS.0);
    pub const STRUCTURAL: Self = Self(Self::ALL.0 & !Self::SMALL.0);

    pub fn from_types(types: &[VariantType]) -> Self {
        use VariantClass::*;
        let from_classes = |classes: &[VariantClass]| classes.iter().copied().collect::<Self>();
        let from_type = |variant_type: &VariantType| match variant_type {
            VariantType::Snv => Snv.into(),
            VariantType::Mnv => Mnv.into(),
            VariantType::Indel => {
                from_classes(&[ShortInsertion, ShortDeletion, ShortComplex, LongInsertion, LongDeletion, LongComplex])
            }
            VariantType::Ins => from_classes(&[ShortInsertion, LongInsertion, SymbolicInsertion]),
            VariantType::Del => from_classes(&[ShortDeletion, LongDeletion, SymbolicDeletion]),
            VariantType::Dup => Duplication.into(),
            VariantType::Inv => Inversion.into(),
            VariantType::Cnv => from_classes(&[CopyNumber, SymbolicDeletion, Duplication]),
            VariantType::Bnd => Breakend.into(),
            VariantType::Sv => Self::STRUCTURAL,
        };
        types.iter().map(from_type).fold(Self::NONE, Self::union)
    }

    /// Returns what the `variant_types` of a dataset cover. There, `INDEL` means changes of under 50 bases.
    pub fn from_declared_types(types: &[VariantType]) -> Self {
        let from_type = |&variant_type: &VariantType| match variant_type {
            VariantType::Indel => Self::from_types(&[variant_type]).intersect(Self::SMALL),
            VariantType::Dup if types.contains(&VariantType::Del) => Self::from_types(&[VariantType::Cnv]),
            _ => Self::from_types(&[variant_type]),
        };
        types.iter().map(from_type).fold(Self::NONE, Self::union)
    }

    /// Returns the one type that a file must cover to show the variant.
    pub fn for_coverage(reference: &str, alternate: &str) -> Self {
        match VariantClass::classify_for_coverage(reference, alternate) {
            class if !class.is_spelled() && get_symbolic_id(alternate).is_some_and(is_tandem_repeat) => Self::REPEATS,
            class => class.into(),
        }
    }

    /// Returns the one class of a normalized variant.
    #[inline]
    pub fn from_variant(variant: &Variant, attributes: VariantAttributes) -> Self {
        VariantClass::from_variant(variant, attributes).into()
    }

    pub fn to_bits(self) -> u16 {
        self.0
    }

    pub(crate) fn from_bits(bits: u16) -> Self {
        Self(bits)
    }

    #[inline]
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    #[inline]
    pub fn overlaps(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    #[inline]
    pub const fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    #[inline]
    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// Returns the bases that a normalized variant changes, inserts or deletes, without its anchor.
///
/// The length of a breakend, of a symbolic insertion and of a symbolic allele without an end is unknown.
pub fn compute_variant_length(variant: &Variant, attributes: VariantAttributes) -> Option<u64> {
    use VariantClass::*;
    let (reference_length, alternate_length) = (variant.reference.len() as u64, variant.alternate.len() as u64);
    match VariantClass::from_variant(variant, attributes) {
        Snv | Mnv | ShortComplex | LongComplex => Some(reference_length.max(alternate_length)),
        ShortInsertion | ShortDeletion | LongInsertion | LongDeletion => {
            Some(reference_length.abs_diff(alternate_length))
        }
        Breakend | SymbolicInsertion => None,
        _ => Some(variant.end - variant.position).filter(|&length| length > 0),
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
            ("A", "<DEL>", 100, "DEL CNV SV", None),
            ("A", "<CN0>", 600, "DEL CNV SV", Some(500)),
            ("A", "<CN3>", 600, "DUP CNV SV", Some(500)),
            ("A", "<ALU>", 100, "INS SV", None),
            ("A", "<INS>", 100, "INS SV", None),
            ("A", "A<INS>", 100, "INS SV", None),
            ("A", "<TRA>", 100, "BND SV", None),
            ("A", &"A".repeat(50), 100, "INDEL INS", Some(49)),
            ("A", &"A".repeat(51), 100, "INDEL INS SV", Some(50)),
            ("A", "A[chr2:5[", 100, "BND SV", None),
        ] {
            let variant = Variant { position: 100, reference: reference.into(), alternate: alternate.into(), end };
            let types = TYPE_NAMES[..10].iter().map(|entry| entry.1);
            let types = types.filter(|&name| {
                TypeSet::from_types(&[name]).contains(TypeSet::from_variant(&variant, VariantAttributes::default()))
            });
            assert_eq!(types.map(|name| name.to_string()).collect::<Vec<_>>().join(" "), expected_types);
            assert_eq!(compute_variant_length(&variant, VariantAttributes::default()), expected_length);
        }
    }
}
