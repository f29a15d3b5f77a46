//! The predicate on calls. The decoder judges each call, and blocks are built for one [`CallFilter`].

use fedvar_genome::contig::ContigKey;
use fedvar_genome::variant_type::TypeSet;
use serde::{Deserialize, Serialize};

/// Returns whether the rule for quality applies to a variant of `types`: only nuclear small variants are judged.
#[inline]
pub fn has_call_quality(contig: &ContigKey, types: TypeSet) -> bool {
    TypeSet::SMALL.contains(types) && !contig.is_mitochondrial()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CallFilter {
    #[default]
    All,
    /// A call with [`CallQuality::Low`] is missing.
    HighQuality,
    /// The same for haploid people, whose calls have their [`crate::LineFact::HaploidQuality`]. No query has it:
    /// see [`crate::HaploidPeople::join_blocks`].
    HaploidHighQuality,
}

/// In the order of merging: a person has the highest of their calls with the variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CallQuality {
    /// It fails a threshold.
    Low,
    /// It lacks a field, and fails no threshold of the others.
    #[default]
    Unknown,
    /// Only carriers have it.
    High,
}
