//! The filters of docs/reference/filters.md, other than the one on the frequency.

use fedvar_genome::variant::Variant;
use serde_json::{Value, json};

use super::people_model::{get_symbolic_type, is_structural};

/// It is between the lengths of the short and of the long symbolic alleles.
const STRUCTURAL_LENGTH: u64 = 50;

#[derive(Clone, Copy)]
pub enum Filter {
    Type(&'static str),
    MinLength,
    MaxLength,
}

/// Returns whether two symbolic alleles have the same type for the rules about related variants.
pub fn has_same_type(first: &Variant, second: &Variant) -> bool {
    let types = [first, second].map(|variant| get_symbolic_type(&variant.alternate));
    !types.contains(&None) && (types[0] == types[1] || types.contains(&Some("CNV")))
}

impl Filter {
    pub const ALL: [Self; 8] = [
        Self::Type("SNV"),
        Self::Type("DEL"),
        Self::Type("DUP"),
        Self::Type("INS"),
        Self::Type("CNV"),
        Self::Type("SV"),
        Self::MinLength,
        Self::MaxLength,
    ];

    pub fn to_json(self) -> Value {
        match self {
            Self::Type(name) => json!({"variant_types": [name]}),
            Self::MinLength => json!({"min_length": STRUCTURAL_LENGTH}),
            Self::MaxLength => json!({"max_length": STRUCTURAL_LENGTH - 1}),
        }
    }

    /// Returns the values of [`is_structural`] for which a file can cover a region.
    pub fn list_covered_types(self) -> &'static [bool] {
        match self {
            // No call set of the model has a structural insertion.
            Self::Type("SNV" | "INS") | Self::MaxLength => &[false],
            Self::Type("DEL") => &[false, true],
            _ => &[true],
        }
    }

    pub fn keeps_variant(self, variant: &Variant) -> bool {
        let spelled_type = match (variant.reference.len(), variant.alternate.len()) {
            (1, 1) => "SNV",
            (1, _) => "INS",
            _ => "DEL",
        };
        match self {
            Self::Type("CNV" | "SV") => is_structural(variant),
            Self::Type(name) => name == get_symbolic_type(&variant.alternate).unwrap_or(spelled_type),
            Self::MinLength => variant.end - variant.position >= STRUCTURAL_LENGTH,
            Self::MaxLength => variant.end - variant.position < STRUCTURAL_LENGTH,
        }
    }

    /// Returns whether `query` fails the filter whatever the datasets hold. A symbolic one has no length.
    pub fn rejects_query(self, query: &Variant) -> bool {
        !self.keeps_variant(query) && (!is_structural(query) || matches!(self, Self::Type(_)))
    }

    /// Returns whether `variant` fails the filter, and would pass in another reading.
    pub fn keeps_other_reading(self, variant: &Variant) -> bool {
        matches!(
            (self, get_symbolic_type(&variant.alternate)),
            (Self::Type("DEL" | "DUP"), Some("CNV")) | (Self::Type("INS"), Some("DUP"))
        )
    }
}
