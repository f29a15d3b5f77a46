//! Conditions on the variants of a query.

use fedvar_consequence::{Condition, ConsequenceSet, ProteinChange, parse_consequences};
use fedvar_genome::filter::{VariantFilter, get_base_set};
use fedvar_genome::text::abbreviate_text;
use fedvar_genome::variant_type::{TypeSet, VariantType};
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
    /// Sequence Ontology terms, such as `missense_variant`, or `lof`. It keeps a variant that has any of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub consequences: Option<Vec<String>>,
    /// Only with `gene`: `p.Val600Glu`, or `p.Val600` for each change of that residue. A protein target is echoed so.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub protein_change: Option<String>,
}

impl RowFilter {
    /// Returns the condition on a variant's consequences, if there is one. The error is a message that names the field.
    pub fn build_condition(&self) -> Result<Option<Condition>, String> {
        let terms = match self.consequences.as_deref() {
            None if self.protein_change.is_none() => return Ok(None),
            None => ConsequenceSet::all(),
            Some([]) => return Err("filter.consequences is empty".into()),
            Some(names) => {
                let terms = names.iter().map(|name| parse_consequences(name)).sum::<Result<_, _>>();
                terms.map_err(|error| format!("filter.consequences: {error}"))?
            }
        };
        if self.min_reciprocal_overlap.is_some() {
            return Err("filter.min_reciprocal_overlap excludes a condition on consequences".into());
        }
        let parse_change = |text: &String| {
            ProteinChange::parse_target(text)
                .map_err(|error| format!("protein change {:?}: {error}", abbreviate_text(text)))
        };
        Ok(Some(Condition { terms, protein_change: self.protein_change.as_ref().map(parse_change).transpose()? }))
    }

    /// Returns the conditions that depend on the variant alone. The error is a message that names the field.
    pub fn build_matcher(&self) -> Result<VariantFilter, String> {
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
        if let Some((reference, alternate)) = self.reference.as_ref().zip(self.alternate.as_ref())
            && reference.eq_ignore_ascii_case(alternate)
            && reference.bytes().all(|code| get_base_set(code).is_power_of_two())
        {
            return Err(format!(
                "filter.ref and filter.alt are both {:?}, which is no variant",
                abbreviate_text(reference)
            ));
        }
        // The position of an insertion without its anchor base is one past its end.
        if let Some((position, end)) = self.min_position.zip(self.max_end)
            && position.saturating_sub(1) > end
        {
            return Err(format!("filter.min_position {position} is greater than filter.max_end {end}"));
        }
        for (field, fraction) in [
            ("max_carrier_frequency", self.max_carrier_frequency),
            ("min_reciprocal_overlap", self.min_reciprocal_overlap),
        ] {
            if let Some(fraction) = fraction.filter(|fraction| !(0.0..=1.0).contains(fraction)) {
                return Err(format!("filter.{field} {fraction} is not a fraction from 0 to 1"));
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
        let implied_types = self.build_condition()?.map_or(TypeSet::ALL, |condition| condition.get_types());
        let create_bounds =
            |minimum: Option<u64>, maximum: Option<u64>| minimum.unwrap_or(0)..=maximum.unwrap_or(u64::MAX);
        Ok(VariantFilter {
            variant_types,
            implied_types,
            lengths: create_bounds(self.min_length, self.max_length),
            region_start: 0,
            positions: create_bounds(self.min_position, self.max_position),
            ends: create_bounds(self.min_end, self.max_end),
            reference: self.reference.clone(),
            alternate: self.alternate.clone(),
            overlap: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use fedvar_genome::ambiguity::compute_repeat_extension;
    use fedvar_genome::target::parse_variant;
    use fedvar_genome::variant::{Variant, VariantAttributes};
    use serde_json::json;

    use super::*;

    #[test]
    fn pattern_may_match_each_spelling_in_a_repeat() {
        let sequence = b"TTGCACACACTT".to_vec();
        for (text, filter, expected) in [
            ("1:3:G:GCA", json!({"alt": "CAC", "min_position": 10, "max_position": 10}), true),
            ("1:3:G:GCA", json!({"ref": "N", "alt": "ACA", "min_position": 9, "max_position": 9}), true),
            ("1:3:G:GCA", json!({"ref": "", "alt": "AC"}), true),
            ("1:3:G:GCA", json!({"ref": "", "alt": "AC", "min_position": 11, "max_position": 11}), true),
            ("1:3:G:GCA", json!({"alt": "CAC", "min_position": 9, "max_position": 9}), false),
            ("1:3:G:GCA", json!({"alt": "ACA", "min_position": 11}), false),
            ("1:3:G:GCA", json!({"ref": "", "alt": "AG"}), false),
            ("1:3:GCA:G", json!({"ref": "CAC", "alt": "N", "min_position": 8, "max_position": 8}), true),
            ("1:3:GCA:G", json!({"ref": "AC", "alt": "", "min_position": 9, "min_end": 10}), true),
            ("1:3:GCA:G", json!({"ref": "CA", "alt": "", "min_position": 9}), false),
            ("1:2:T:TAC", json!({"ref": "", "alt": "CA"}), false),
        ] {
            let variant = parse_variant(text).unwrap().normalize(Some(&sequence)).unwrap();
            let attributes =
                VariantAttributes::from_repeat_extension(compute_repeat_extension(&variant, Some(&sequence)));
            let matcher = serde_json::from_value::<RowFilter>(filter.clone()).unwrap().build_matcher().unwrap();
            assert!(!matcher.matches(&variant, attributes), "{text} {filter}");
            assert_eq!(matcher.may_match(&variant, attributes), expected, "{text} {filter}");
        }
    }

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
            let selected = variants.iter().filter(|variant| matcher.matches(variant, Default::default()));
            assert_eq!(selected.map(|variant| variant.alternate.as_str()).collect::<Vec<_>>(), expected, "{filter}");
        }
    }
}
