//! Variant Level Matching, the subset of Beacon with which seqr's network counts the carriers of one variant.

use std::collections::BTreeMap;

use fedvar_api::query::{QueryDocument, QueryKind, QueryRequest};
use fedvar_genome::text::abbreviate_text;
use serde_json::{Value, json};
use url::form_urlencoded;

use crate::framework::{API_VERSION, GENOMIC_VARIANT};
use crate::response::{ConclusiveAnswer, add_counts};
use crate::{Beacon, BeaconError};

const PARAMETERS: [&str; 5] = ["assemblyId", "referenceName", "start", "referenceBases", "alternateBases"];

/// Returns the query for the query string of `/vlm/match`. Unlike Beacon's, its `start` is 1-based.
pub fn translate_match_request(query_string: &str) -> Result<QueryRequest, BeaconError> {
    let mut values = BTreeMap::new();
    for (name, value) in form_urlencoded::parse(query_string.as_bytes()) {
        if !PARAMETERS.contains(&&*name) || values.insert(name.clone(), value).is_some() {
            return Err(BeaconError::invalid(format!("parameter {:?} is unknown or repeated", abbreviate_text(&name))));
        }
    }
    let get_value = |name: &str, expected: &str, is_allowed: fn(u8) -> bool| match values.get(name) {
        Some(value) if !value.is_empty() && value.bytes().all(is_allowed) => Ok(value),
        Some(value) => Err(BeaconError::invalid(format!("{name} {:?} is not {expected}", abbreviate_text(value)))),
        None => Err(BeaconError::invalid(format!("{name} is missing; the parameters are {}", PARAMETERS.join(", ")))),
    };
    let get_bases = |name| get_value(name, "a sequence of A, C, G and T", |byte| b"ACGTacgt".contains(&byte));
    let contig = get_value("referenceName", "a contig", |byte| byte.is_ascii_alphanumeric() || b"_.".contains(&byte))?;
    let position = get_value("start", "a position", |byte| byte.is_ascii_digit())?;
    Ok(QueryRequest {
        kind: QueryKind::Count,
        assembly: get_value("assemblyId", "a name", |_| true)?.to_string(),
        variant: Some(format!("{contig}-{position}-{}-{}", get_bases("referenceBases")?, get_bases("alternateBases")?)),
        ..QueryRequest::default()
    })
}

impl Beacon {
    /// `document` is the terminal one of a [`translate_match_request`], and `origin` that of the page.
    pub fn build_match_response(&self, document: &QueryDocument, origin: &str) -> Result<Value, BeaconError> {
        let ConclusiveAnswer { result, mut info, .. } = ConclusiveAnswer::new(document, None)?;
        add_counts(&mut info, result);
        let exists = result.exists == Some(true);
        // A hit that cannot be counted has at least one carrier.
        let carrier_count = result.carrier_count.flatten().unwrap_or(0).max(exists.into());
        // seqr displays only the first two sets, and its own node puts every carrier into one of them.
        let homozygous_count =
            result.homozygous_count.into_iter().chain(result.hemizygous_count).flatten().sum::<u64>();
        let counts = [
            ("Homozygous", homozygous_count),
            ("Heterozygous", carrier_count - homozygous_count),
            ("Hemizygous", 0),
            ("Unknown", 0),
        ];
        let result_sets = counts.map(|(name, count)| {
            let id = format!("{} {name}", self.beacon_id);
            json!({"id": id, "exists": count > 0, "resultsCount": count, "results": [], "setType": GENOMIC_VARIANT.id})
        });
        let route = form_urlencoded::Serializer::new(String::new())
            .append_pair("search", &document.query.get_target_name())
            .append_pair("options", &json!({"assembly": document.query.assembly}).to_string())
            .finish();
        Ok(json!({
            "beaconHandovers": [{
                "handoverType": {"id": self.beacon_id, "label": self.beacon_organization},
                "url": format!("{origin}/#{route}"),
                "email": self.beacon_email,
            }],
            "meta": {
                "apiVersion": API_VERSION,
                "beaconId": self.beacon_id,
                "returnedSchemas": [{"entityType": GENOMIC_VARIANT.id, "schema": GENOMIC_VARIANT.schema_id}],
            },
            "responseSummary": {"exists": exists, "total": carrier_count},
            "response": {"resultSets": result_sets},
            "info": info,
        }))
    }
}
