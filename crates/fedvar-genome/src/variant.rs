//! Variant identity and per-variant counts.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::interval::Interval;
use crate::variant_type::VariantClass;

/// One normalized ALT allele. The derived order is the order of rows in an answer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Variant {
    pub position: u64,
    pub reference: CompactString,
    pub alternate: CompactString,
    /// The last position of the span, at least `position`.
    pub end: u64,
}

impl Variant {
    pub fn span(&self) -> Interval {
        Interval::new(self.position, self.end)
    }
}

/// What is known beyond a [`Variant`]: the INFO values of a symbolic ALT, or the repeat of an indel. The default
/// states nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VariantAttributes(u32);

/// The types that INFO/SVTYPE can give. Summaries store an index into this list, plus 1.
const DECLARED_CLASSES: [VariantClass; 6] = [
    VariantClass::SymbolicInsertion,
    VariantClass::SymbolicDeletion,
    VariantClass::Duplication,
    VariantClass::Inversion,
    VariantClass::Breakend,
    VariantClass::CopyNumber,
];
/// The class is in the low bits, and the length of an insertion in the others.
const CLASS_BIT_COUNT: u32 = 3;
const CLASS_MASK: u32 = (1 << CLASS_BIT_COUNT) - 1;
/// In place of a class: the other bits are a result of [`crate::ambiguity::compute_repeat_extension`].
const REPEAT_TAG: u32 = CLASS_MASK;
/// It exceeds every known length, so that the length of merged lines is unknown if that of one is.
const UNKNOWN_LENGTH: u32 = u32::MAX >> CLASS_BIT_COUNT;

impl VariantAttributes {
    /// `declared_type` is INFO/SVTYPE, and `length` is the absolute SVLEN of the symbolic ALT `id`.
    pub fn from_info(id: &str, declared_type: Option<&str>, length: Option<u64>) -> Self {
        let own_class = VariantClass::from_type_name(id);
        let declared_class = declared_type.filter(|_| own_class.is_none()).and_then(VariantClass::from_type_name);
        let class_index = DECLARED_CLASSES.iter().position(|&class| Some(class) == declared_class);
        let length = match (own_class.or(declared_class), length) {
            (Some(VariantClass::SymbolicInsertion), Some(length @ 1..)) => length.min(UNKNOWN_LENGTH.into()) as u32,
            (Some(VariantClass::SymbolicInsertion), _) => UNKNOWN_LENGTH,
            _ => 0,
        };
        Self(length << CLASS_BIT_COUNT | class_index.map_or(0, |index| index as u32 + 1))
    }

    pub fn from_repeat_extension(base_count: u64) -> Self {
        match base_count.min(UNKNOWN_LENGTH.into()) as u32 {
            0 => Self::default(),
            base_count => Self(base_count << CLASS_BIT_COUNT | REPEAT_TAG),
        }
    }

    /// Returns the certain interval of the variant with `span`.
    #[inline(always)]
    pub fn extend_span(self, span: Interval) -> Interval {
        span.extend_right(if self.has_repeat() { (self.0 >> CLASS_BIT_COUNT).into() } else { 0 })
    }

    #[inline(always)]
    pub fn has_repeat(self) -> bool {
        self.0 & CLASS_MASK == REPEAT_TAG
    }

    pub fn to_bits(self) -> u64 {
        self.0.into()
    }

    pub fn from_bits(bits: u64) -> Self {
        Self(bits as u32)
    }

    /// Combines the attributes of two lines of one variant. The order does not matter, and the default is neutral.
    pub fn merge(self, other: Self) -> Self {
        Self((self.0 & CLASS_MASK).max(other.0 & CLASS_MASK) | (self.0 & !CLASS_MASK).max(other.0 & !CLASS_MASK))
    }

    pub(crate) fn get_declared_class(self) -> Option<VariantClass> {
        DECLARED_CLASSES.get((self.0 & CLASS_MASK).checked_sub(1)? as usize).copied()
    }

    pub fn get_insertion_length(self) -> Option<u64> {
        let length = self.0 >> CLASS_BIT_COUNT;
        (!self.has_repeat() && (1..UNKNOWN_LENGTH).contains(&length)).then_some(length.into())
    }
}
