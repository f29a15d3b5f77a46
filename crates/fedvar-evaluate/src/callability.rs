//! What a person's files state about one base.

use fedvar_genome::coverage::{FileContent, SpanKind};

/// One level for small variants, and one for the files with any blocks and with structural variants.
///
/// A level is 0 without a statement, 1 on a variant's called line in a file with blocks, 1 plus the ploidy of a
/// reference call, or [`NO_CALL_LEVEL`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Callability([u8; 2]);

const LINE_LEVEL: u8 = 1;
const NO_CALL_LEVEL: u8 = u8::MAX;

/// The meaning of a level. Among a person's files, the highest applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum BaseCall {
    /// It is a missing call in a file with blocks.
    Omitted,
    NoCall,
    VariantLine,
    Reference {
        ploidy: u8,
    },
}

impl BaseCall {
    #[inline]
    fn from_level(level: u8) -> Self {
        match level {
            0 => Self::Omitted,
            NO_CALL_LEVEL => Self::NoCall,
            LINE_LEVEL => Self::VariantLine,
            level => Self::Reference { ploidy: level - LINE_LEVEL },
        }
    }
}

fn encode_ploidy(ploidy: u8) -> u8 {
    ploidy.saturating_add(LINE_LEVEL).min(NO_CALL_LEVEL - 1)
}

impl Callability {
    pub const NONE: Self = Self([0, 0]);
    #[cfg(test)]
    pub(crate) const NO_CALL: Self = Self([NO_CALL_LEVEL, 0]);
    /// The values with a code of two bits. The fourth code is followed by the two levels.
    const FREQUENT: [Self; 3] = [Self::NONE, Self([LINE_LEVEL, 0]), Self([LINE_LEVEL + 2, 0])];

    /// A call of `ploidy` on a record of `kind`, in a file with `content`.
    pub(crate) fn new(kind: SpanKind, ploidy: u8, content: FileContent) -> Self {
        let level = if kind == SpanKind::Line { LINE_LEVEL } else { encode_ploidy(ploidy) };
        let is_plain = content.has_reference_blocks && kind != SpanKind::CopyNumberBlock;
        // A small-variant file can cover declared structural types.
        let has_small_blocks = content.has_reference_blocks || (content.has_blocks() && content.covers_small);
        let is_segment = has_small_blocks && kind == SpanKind::CopyNumberBlock;
        let is_structural = is_segment || (content.has_blocks() && content.covers_structural);
        Self([is_plain, is_structural].map(|applies| level * u8::from(applies)))
    }

    /// A call of `ploidy` on a line without an ALT.
    pub(crate) fn from_reference_call(ploidy: u8) -> Self {
        Self([encode_ploidy(ploidy), 0])
    }

    /// Returns the callability of a person who has both in different files.
    #[inline]
    pub(crate) fn merge(self, other: Self) -> Self {
        Self(
            [0, 1]
                .map(|index| std::cmp::max_by_key(self.0[index], other.0[index], |&level| BaseCall::from_level(level))),
        )
    }

    /// Compares the levels for small variants, in the order in which the lowest of several bases applies: a missing
    /// call is below a base without a statement.
    #[inline]
    pub(crate) fn exceeds(self, other: Self) -> bool {
        const { assert!(NO_CALL_LEVEL.wrapping_add(1) == 0) };
        self.0[0].wrapping_add(1) > other.0[0].wrapping_add(1)
    }

    /// Returns the callability over the bases of both, for a small variant.
    #[inline]
    pub(crate) fn combine_bases(self, next: Self) -> Self {
        if self.exceeds(next) { Self([next.0[0], self.0[1]]) } else { self }
    }

    /// If the file `has_reference_blocks`, a missing call equals an omitted base, which encodes shorter.
    pub(crate) fn remove_small_call(self, has_reference_blocks: bool) -> Self {
        Self([if has_reference_blocks { 0 } else { NO_CALL_LEVEL }, self.0[1]])
    }

    pub(crate) fn remove_structural_call(self) -> Self {
        Self([self.0[0], 0])
    }

    /// Returns the highest of the levels for which `is_applicable` is true.
    #[inline]
    pub(crate) fn select_call(self, is_applicable: [bool; 2]) -> BaseCall {
        let [small, structural] =
            [0, 1].map(|index| BaseCall::from_level(self.0[index] * u8::from(is_applicable[index])));
        small.max(structural)
    }

    /// Returns the usual callability, beside a variant, of the people who have this one at it, if that differs.
    #[inline]
    pub(crate) fn predict_surrounding(self) -> Option<Self> {
        match self.0 {
            [LINE_LEVEL, 0] => Some(Self::from_reference_call(2)),
            [NO_CALL_LEVEL, 0] => Some(Self::NONE),
            _ => None,
        }
    }

    pub(crate) fn from_levels(levels: [u8; 2]) -> Self {
        Self(levels)
    }

    pub(crate) fn to_levels(self) -> [u8; 2] {
        self.0
    }

    #[inline]
    pub(crate) fn get_code(self) -> u8 {
        Self::FREQUENT.iter().position(|&value| value == self).unwrap_or(Self::FREQUENT.len()) as u8
    }

    /// Appends what must follow the code.
    #[inline]
    pub(crate) fn encode_suffix(self, output: &mut Vec<u8>) {
        if !Self::FREQUENT.contains(&self) {
            output.extend(self.0);
        }
    }

    #[inline]
    pub(crate) fn decode(code: u8, input: &mut &[u8]) -> Option<Self> {
        match Self::FREQUENT.get(usize::from(code & 3)) {
            Some(&value) => Some(value),
            None => Some(Self([*input.split_off_first()?, *input.split_off_first()?])),
        }
    }
}
