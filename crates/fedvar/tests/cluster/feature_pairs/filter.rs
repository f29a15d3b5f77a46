//! The filters of docs/reference/filters.md, other than the one on the frequency.

use std::sync::LazyLock;

use fedvar_api::filter::RowFilter;
use fedvar_consequence::{
    Condition, ConsequenceFilter, FilterParts, GeneticCode, Match, TranscriptModel, parse_consequences,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::transcript::Transcript;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::VariantClass;
use serde_json::{Value, json};

use super::composites::SEQUENCE;
use super::people_model::{get_symbolic_type, is_structural};

/// It is between the lengths of the short and of the long symbolic alleles.
const STRUCTURAL_LENGTH: u64 = 50;

#[derive(Clone, Copy)]
pub enum Filter {
    Type(&'static str),
    MinLength,
    MaxLength,
    /// An index into [`TERMS`].
    Consequence(usize),
}

/// Only substitutions have them.
pub const TERMS: [&str; 2] = ["missense_variant", "synonymous_variant"];
/// One gene, whose coding sequence has every locus.
pub const ANNOTATION: &str = "##gff-version 3
chr1\t.\tgene\t1\t999\t.\t+\t.\tID=g1;Name=GENE1
chr1\t.\tmRNA\t1\t999\t.\t+\t.\tID=t1;Parent=g1
chr1\t.\texon\t1\t999\t.\t+\t.\tParent=t1
chr1\t.\tCDS\t4\t999\t.\t+\t0\tParent=t1
";

/// The consequence of one variant has its own tests, so the model takes it from the service's library.
static CONSEQUENCE_FILTERS: LazyLock<[ConsequenceFilter; 2]> = LazyLock::new(|| {
    let (span, code) = (Interval::new(1, 999), GeneticCode::for_contig(&ContigKey::new("1")));
    TERMS.map(|term| {
        let transcript =
            Transcript { exons: vec![span], coding_span: Some(Interval::new(4, 999)), ..Transcript::default() };
        let model = TranscriptModel::new(transcript, &*SEQUENCE, code).unwrap();
        let parts = FilterParts { transcripts: vec![(model.into(), true)], ..FilterParts::default() };
        ConsequenceFilter::new(
            Condition { terms: parse_consequences(term).unwrap(), protein_change: None },
            code,
            parts,
        )
    })
});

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
            Self::Consequence(index) => json!({"consequences": [TERMS[index]]}),
        }
    }

    /// Returns whether `variant` has the filter's consequence, if it names one.
    pub fn classify(self, variant: &Variant) -> Match {
        let Self::Consequence(index) = self else { return Match::Certain };
        CONSEQUENCE_FILTERS[index].classify(variant, Default::default(), &*SEQUENCE)
    }

    /// Returns whether it can keep a composite, or a part of one. Unlike a record, that can be an MNV or complex.
    pub fn may_keep_composite(self, variant: &Variant) -> bool {
        if let Self::Consequence(_) = self {
            let is_substitution = VariantClass::from_variant(variant, Default::default()).is_substitution();
            return is_substitution && self.classify(variant) != Match::No;
        }
        let filter: RowFilter = serde_json::from_value(self.to_json()).unwrap();
        filter.build_matcher().unwrap().matches(variant, Default::default())
    }

    /// Returns the values of [`is_structural`] for which a file can cover a region.
    pub fn list_covered_types(self) -> &'static [bool] {
        match self {
            // No call set of the model has a structural insertion.
            Self::Type("SNV" | "INS") | Self::MaxLength | Self::Consequence(_) => &[false],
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
            Self::Consequence(_) => spelled_type == "SNV" && self.classify(variant) == Match::Certain,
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
