//! Conditions on the rows of a `records` query.

use fedvar_genome::text::abbreviate_text;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantType, compute_variant_length};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Keeps the normalized variants that meet every given condition. Bounds are 1-based and inclusive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RowFilter {
    /// Any of `SNV`, `MNV`, `INDEL`, `INS`, `DEL`, `DUP`, `INV`, `CNV`, `BND` and `SV`.
    pub variant_types: Option<Vec<String>>,
    /// In changed bases. A variant of unknown length, such as a breakend, is kept.
    pub min_length: Option<u64>,
    pub max_length: Option<u64>,
    pub min_position: Option<u64>,
    pub max_position: Option<u64>,
    pub min_end: Option<u64>,
    pub max_end: Option<u64>,
    /// IUPAC codes, so `N` is any base. An indel also matches without its anchor base.
    #[serde(rename = "ref")]
    pub reference: Option<String>,
    /// As `ref`. The empty string selects deletions.
    #[serde(rename = "alt")]
    pub alternate: Option<String>,
    /// Inclusive, over all consulted sites and before `people`. A variant without a frequency is kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_carrier_frequency: Option<f64>,
    /// The overlap of the variant's span with the queried region, as a fraction of the longer of the two.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_reciprocal_overlap: Option<f64>,
}

/// A validated [`RowFilter`].
#[derive(Clone, Debug)]
pub struct RowMatcher {
    filter: RowFilter,
    pub variant_types: TypeSet,
}

impl RowFilter {
    /// The error is a message that names the field.
    pub fn build_matcher(&self) -> Result<RowMatcher, String> {
        for (field, minimum, maximum) in [
            ("length", self.min_length, self.max_length),
            ("position", self.min_position, self.max_position),
            ("end", self.min_end, self.max_end),
        ] {
            if let Some((minimum, maximum)) = minimum.zip(maximum).filter(|(minimum, maximum)| minimum > maximum) {
                return Err(format!("filter.min_{field} {minimum} is greater than filter.max_{field} {maximum}"));
            }
        }
        for (field, pattern) in [("ref", &self.reference), ("alt", &self.alternate)] {
            if let Some(pattern) =
                pattern.as_ref().filter(|pattern| pattern.bytes().any(|code| get_base_set(code) == 0))
            {
                return Err(format!("filter.{field} {:?} is not a sequence of IUPAC codes", abbreviate_text(pattern)));
            }
        }
        let variant_types = match self.variant_types.as_deref() {
            None => TypeSet::ALL,
            Some([]) => return Err("filter.variant_types is empty".into()),
            Some(names) => {
                let types = names.iter().map(|name| name.parse::<VariantType>().map_err(|error| error.to_string()));
                TypeSet::from_types(&types.collect::<Result<Vec<_>, _>>()?)
            }
        };
        Ok(RowMatcher { filter: self.clone(), variant_types })
    }
}

impl RowMatcher {
    pub fn matches(&self, variant: &Variant) -> bool {
        let filter = &self.filter;
        let is_within = |value, minimum: Option<u64>, maximum: Option<u64>| {
            (minimum.unwrap_or(0)..=maximum.unwrap_or(u64::MAX)).contains(&value)
        };
        let matches_spelling = |anchor_length: usize| {
            is_within(variant.position + anchor_length as u64, filter.min_position, filter.max_position)
                && matches_pattern(&variant.reference.as_bytes()[anchor_length..], filter.reference.as_deref())
                && matches_pattern(&variant.alternate.as_bytes()[anchor_length..], filter.alternate.as_deref())
        };
        let variant_type = TypeSet::from_variant(variant, Default::default());
        let has_pattern = filter.reference.is_some() || filter.alternate.is_some();
        let has_anchor = TypeSet::from_types(&[VariantType::Indel]).contains(variant_type)
            && variant.reference.bytes().next() == variant.alternate.bytes().next();
        self.variant_types.contains(variant_type)
            && compute_variant_length(variant)
                .is_none_or(|length| is_within(length, filter.min_length, filter.max_length))
            && is_within(variant.end, filter.min_end, filter.max_end)
            && (matches_spelling(0) || has_pattern && has_anchor && matches_spelling(1))
    }
}

/// Returns a bit for each base of an IUPAC code, or 0 for any other byte.
fn get_base_set(code: u8) -> usize {
    let code = match code.to_ascii_uppercase() {
        b'U' => b'T',
        code => code,
    };
    b"=ACMGRSVTWYHKDBN".iter().position(|&candidate| candidate == code).unwrap_or(0)
}

fn matches_pattern(bases: &[u8], pattern: Option<&str>) -> bool {
    let matches_code = |(&base, code)| get_base_set(base) != 0 && get_base_set(base) & !get_base_set(code) == 0;
    pattern.is_none_or(|pattern| pattern.len() == bases.len() && bases.iter().zip(pattern.bytes()).all(matches_code))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn filter_selects_the_expected_alleles() {
        let variants = [
            ("G", "A", 10),
            ("G", "T", 10),
            ("GCA", "G", 12),
            ("G", "GTT", 10),
            ("G", "<DEL>", 510),
            ("G", "G]2:5]", 10),
        ]
        .map(|(reference, alternate, end)| Variant {
            position: 10,
            reference: reference.into(),
            alternate: alternate.into(),
            end,
        });
        for (filter, expected) in [
            (json!({"variant_types": ["del"]}), vec!["G", "<DEL>"]),
            (json!({"variant_types": ["SNP", "BND"]}), vec!["A", "T", "G]2:5]"]),
            (json!({"min_length": 2, "max_length": 499}), vec!["G", "GTT", "G]2:5]"]),
            (json!({"ref": "G", "alt": "N"}), vec!["A", "T"]),
            (json!({"ref": "N", "alt": "R"}), vec!["A"]),
            (json!({"alt": ""}), vec!["G"]),
            (json!({"ref": "", "alt": "TN", "min_position": 11}), vec!["GTT"]),
            (json!({"min_end": 12, "max_end": 509}), vec!["G"]),
            (json!({"min_position": 11}), vec![]),
        ] {
            let matcher = serde_json::from_value::<RowFilter>(filter.clone()).unwrap().build_matcher().unwrap();
            let selected = variants.iter().filter(|variant| matcher.matches(variant));
            assert_eq!(selected.map(|variant| variant.alternate.as_str()).collect::<Vec<_>>(), expected, "{filter}");
        }
    }
}
