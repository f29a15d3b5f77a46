//! The classes of variant that a caller examines either all of or none of.

use serde::{Deserialize, Serialize};

use crate::variant_type::{TypeSet, VariantClass};

/// Every variant is in exactly one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CoverageClass {
    Substitution,
    /// A change of length of under 50 bases.
    ShortIndel,
    /// A deletion of at least 50 bases, a duplication or a `<CNV>`.
    CopyNumber,
    OtherStructural,
    /// `<STRn>` and `<CNV:TR>`.
    Repeat,
}

impl CoverageClass {
    pub const ALL: [Self; 5] =
        [Self::Substitution, Self::ShortIndel, Self::CopyNumber, Self::OtherStructural, Self::Repeat];

    /// Returns the class of one variant. `types` is its [`TypeSet::for_coverage`].
    ///
    /// ```
    /// use fedvar_genome::{coverage_class::CoverageClass, variant_type::TypeSet};
    /// assert_eq!(CoverageClass::from_types(TypeSet::for_coverage("A", "<DUP>")), CoverageClass::CopyNumber);
    /// ```
    #[inline]
    pub fn from_types(types: TypeSet) -> Self {
        Self::ALL.into_iter().find(|class| class.get_types().overlaps(types)).expect("a variant has a type")
    }

    #[inline]
    pub fn get_types(self) -> TypeSet {
        use VariantClass::*;
        match self {
            Self::Substitution => TypeSet::SUBSTITUTIONS,
            Self::ShortIndel => TypeSet::SHORT_INDELS,
            Self::CopyNumber => TypeSet::from_iter([LongDeletion, SymbolicDeletion, Duplication, CopyNumber]),
            Self::OtherStructural => {
                TypeSet::from_iter([LongInsertion, LongComplex, SymbolicInsertion, Inversion, Breakend, OtherSymbolic])
            }
            Self::Repeat => TypeSet::REPEATS,
        }
    }

    /// Returns the name in the API.
    pub fn as_str(self) -> &'static str {
        ["substitution", "short_indel", "cnv", "other_sv", "repeat"][self as usize]
    }
}

/// A set of [`CoverageClass`]es.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClassSet(u8);

impl From<CoverageClass> for ClassSet {
    fn from(class: CoverageClass) -> Self {
        Self(1 << class as u8)
    }
}

impl FromIterator<CoverageClass> for ClassSet {
    fn from_iter<I: IntoIterator<Item = CoverageClass>>(classes: I) -> Self {
        classes.into_iter().map(Self::from).fold(Self::NONE, Self::union)
    }
}

impl ClassSet {
    pub const NONE: Self = Self(0);
    pub const SMALL: Self = Self(0b11);
    pub const ALL: Self = Self(0b1_1111);

    pub fn contains(self, class: CoverageClass) -> bool {
        self.0 & Self::from(class).0 != 0
    }

    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub const fn subtract(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn iter(self) -> impl Iterator<Item = CoverageClass> {
        CoverageClass::ALL.into_iter().filter(move |&class| self.contains(class))
    }

    pub fn list_names(self) -> Vec<String> {
        self.iter().map(|class| class.as_str().into()).collect()
    }

    pub fn get_types(self) -> TypeSet {
        self.iter().map(CoverageClass::get_types).fold(TypeSet::NONE, TypeSet::union)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_partition_all_types() {
        assert_eq!(ClassSet::ALL.get_types(), TypeSet::ALL);
        assert_eq!(ClassSet::SMALL.get_types(), TypeSet::SMALL);
        assert!(CoverageClass::ALL.iter().all(|&class| CoverageClass::from_types(class.get_types()) == class));
    }
}
