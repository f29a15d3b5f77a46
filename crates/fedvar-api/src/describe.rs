//! Requests and results as text, which the command line, the exports and Beacon share.

use std::fmt;

use serde::Serialize;
use serde_json::Value;

use crate::query::{GeneFeature, GroupResult, QueryRequest, RelatedVariant, SiteDetail, UnconsultedDataset, Verdict};

impl Verdict {
    pub fn name(self) -> &'static str {
        match self {
            Self::Present => "present",
            Self::Absent => "absent",
            Self::Inconclusive => "inconclusive",
        }
    }
}

impl GeneFeature {
    pub fn name(self) -> &'static str {
        match self {
            Self::Gene => "gene",
            Self::Exon => "exon",
            Self::Cds => "cds",
        }
    }
}

impl fmt::Display for RelatedVariant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.carrier_count {
            Some(1) => write!(formatter, "{} (1 carrier)", self.variant),
            Some(count) => write!(formatter, "{} ({count} carriers)", self.variant),
            None => write!(formatter, "{} (carriers unknown)", self.variant),
        }
    }
}

impl fmt::Display for UnconsultedDataset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({})", self.id, self.format_reason())
    }
}

impl UnconsultedDataset {
    pub fn format_reason(&self) -> String {
        let reason = format_field(&self.reason).unwrap_or_default();
        self.detail.as_ref().map_or(reason.clone(), |detail| format!("{reason}: {detail}"))
    }
}

impl GroupResult {
    pub fn format_values(&self) -> String {
        let values =
            self.values.iter().map(|(column, value)| format!("{column}={}", value.as_deref().unwrap_or("(none)")));
        values.collect::<Vec<_>>().join(", ")
    }
}

impl QueryRequest {
    /// Returns false for a list whose answer is the verdicts of its entries.
    pub fn has_single_verdict(&self) -> bool {
        self.variants.is_none() || self.combine.is_some()
    }

    /// Returns false if the document has numbers of datasets in place of their IDs.
    pub fn names_datasets(&self) -> bool {
        self.site_detail.unwrap_or_default() == SiteDetail::All
    }

    /// Returns the single target, with the protein change of a gene, or the name of the list.
    pub fn get_target_name(&self) -> String {
        let list_name = if self.variants.is_some() { "variants" } else { "regions" };
        let name = [&self.variant, &self.gene, &self.region, &self.target].into_iter().find_map(Option::as_deref);
        let change = self.filter.as_ref().and_then(|filter| filter.protein_change.as_deref());
        Vec::from_iter([name.unwrap_or(list_name)].into_iter().chain(change)).join(" ")
    }

    /// Returns the name and the value of each given field that changes what the answer for the target means.
    pub fn list_scope(&self) -> Vec<(&'static str, String)> {
        let fields = [
            ("feature", format_field(&self.feature)),
            ("padding", format_field(&self.padding)),
            ("transcript", format_field(&self.transcript)),
            ("pass_only", format_field(&self.pass_only)),
            ("calls", format_field(&self.calls)),
            ("min_dosage", format_field(&self.min_dosage)),
            ("filter", format_field(&self.filter)),
            ("people", format_field(&self.people)),
            ("group_by", format_field(&self.group_by)),
            ("combine", format_field(&self.combine)),
            ("sites", format_field(&self.sites)),
            ("exclude_sites", format_field(&self.exclude_sites)),
            ("datasets", format_field(&self.datasets)),
        ];
        fields.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
    }
}

/// Returns a string as it is, and any other value as JSON without its `null` fields.
fn format_field(value: &impl Serialize) -> Option<String> {
    match serde_json::to_value(value).expect("the keys of a request are strings") {
        Value::Null => None,
        Value::String(text) => Some(text),
        Value::Object(fields) => {
            Some(Value::from_iter(fields.into_iter().filter(|field| !field.1.is_null())).to_string())
        }
        value => Some(value.to_string()),
    }
}
