//! Beacon requests, from a query string or a body. An unsupported parameter is an error.

use fedvar_genome::text::abbreviate_text;
use fedvar_genome::text::{MAX_MESSAGE_LENGTH, truncate_text};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Map, Value, json};

use crate::BeaconError;
use crate::filters::Filter;
use crate::framework::{DATASET, GENOMIC_VARIANT};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Granularity {
    #[default]
    Boolean,
    Count,
    Record,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub(crate) enum ResultSets {
    All,
    Hit,
    Miss,
    None,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Pagination {
    /// In pages.
    pub skip: u32,
    /// 0 means every result.
    pub limit: u32,
}

impl Default for Pagination {
    fn default() -> Self {
        Self { skip: 0, limit: 10 }
    }
}

impl Pagination {
    /// Returns the index of the page's first result and the largest number of results.
    pub fn compute_range(self) -> (usize, usize) {
        (self.skip as usize * self.limit as usize, if self.limit == 0 { usize::MAX } else { self.limit as usize })
    }
}

/// Accepts an array, one value, or values separated by commas.
fn deserialize_list<'de, T: std::str::FromStr, D: Deserializer<'de>>(input: D) -> Result<Vec<T>, D::Error> {
    let format_value = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let text = match Value::deserialize(input)? {
        Value::Null => String::new(),
        Value::Array(values) => values.iter().map(format_value).collect::<Vec<_>>().join(","),
        value => format_value(&value),
    };
    let parse = |item: &str| {
        item.trim().parse().map_err(|_| D::Error::custom(format!("invalid value {:?}", abbreviate_text(item))))
    };
    text.split_terminator(',').map(parse).collect()
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
pub(crate) struct VariantParameters {
    pub assembly_id: Option<String>,
    pub reference_name: Option<String>,
    #[serde(deserialize_with = "deserialize_list")]
    pub start: Vec<u64>,
    #[serde(deserialize_with = "deserialize_list")]
    pub end: Vec<u64>,
    pub reference_bases: Option<String>,
    pub alternate_bases: Option<String>,
    pub variant_type: Option<String>,
    pub variant_min_length: Option<u64>,
    pub variant_max_length: Option<u64>,
    pub gene_id: Option<String>,
    pub aminoacid_change: Option<String>,
    pub genomic_allele_short_form: Option<String>,
    #[serde(deserialize_with = "deserialize_list", alias = "datasetIds")]
    pub datasets: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
struct Query {
    request_parameters: Map<String, Value>,
    filters: Vec<Value>,
    include_resultset_responses: Option<ResultSets>,
    pagination: Option<Pagination>,
    requested_granularity: Option<Granularity>,
    test_mode: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Meta {
    requested_schemas: Vec<Map<String, Value>>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Body {
    #[serde(rename = "$schema")]
    _schema: Option<String>,
    meta: Meta,
    query: Query,
}

#[derive(Clone, Debug, Default)]
pub struct BeaconRequest {
    pub(crate) parameters: VariantParameters,
    pub(crate) received_parameters: Map<String, Value>,
    pub(crate) filters: Vec<Filter>,
    pub(crate) granularity: Option<Granularity>,
    pub(crate) result_sets: Option<ResultSets>,
    pub(crate) pagination: Pagination,
    pub(crate) has_pagination: bool,
}

fn deserialize_value<T: DeserializeOwned>(value: Value) -> Result<T, BeaconError> {
    serde_path_to_error::deserialize(value).map_err(|error| {
        let message = truncate_text(&error.to_string(), MAX_MESSAGE_LENGTH);
        BeaconError::invalid(format!("invalid or unsupported parameter: {message}"))
    })
}

/// The specification's form of `datasets`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct DatasetSelection {
    dataset_ids: Vec<String>,
}

/// Splits the parameter `filters` at commas. One before a space is a part of a value, because no column starts with a space.
fn split_filters(text: &str) -> Vec<String> {
    let mut filters = Vec::<String>::new();
    for part in text.split_terminator(',') {
        match filters.last_mut().filter(|_| part.starts_with(' ') && !part.contains('=')) {
            Some(filter) => *filter += &format!(",{part}"),
            None => filters.push(part.into()),
        }
    }
    filters
}

impl BeaconRequest {
    pub fn has_filters(&self) -> bool {
        !self.filters.is_empty()
    }

    pub fn from_query_string(text: &str) -> Result<Self, BeaconError> {
        let mut body = json!({"meta": {}, "query": {"requestParameters": {}}});
        for (name, text) in url::form_urlencoded::parse(text.as_bytes()) {
            let parse_scalar = || serde_json::from_str(&text).unwrap_or_else(|_| json!(text));
            let (field, value) = match &*name {
                "requestedSchema" => (&mut body["meta"]["requestedSchemas"], json!([{"schema": text}])),
                "filters" => (&mut body["query"]["filters"], split_filters(&text).into()),
                "requestedGranularity" | "includeResultsetResponses" => (&mut body["query"][&*name], json!(text)),
                "testMode" => (&mut body["query"][&*name], parse_scalar()),
                "skip" | "limit" => (&mut body["query"]["pagination"][&*name], parse_scalar()),
                "variantMinLength" | "variantMaxLength" => {
                    (&mut body["query"]["requestParameters"][&*name], parse_scalar())
                }
                _ => (&mut body["query"]["requestParameters"][&*name], json!(text)),
            };
            match field {
                Value::Null => *field = value,
                Value::String(list) if matches!(&*name, "start" | "end" | "datasets" | "datasetIds") => {
                    *list += &format!(",{text}")
                }
                _ => return Err(BeaconError::invalid(format!("parameter {:?} is repeated", abbreviate_text(&name)))),
            }
        }
        Self::from_value(body)
    }

    pub fn from_body(body: &[u8]) -> Result<Self, BeaconError> {
        Self::from_value(
            serde_json::from_slice(body).map_err(|error| BeaconError::invalid(format!("invalid JSON: {error}")))?,
        )
    }

    fn from_value(body: Value) -> Result<Self, BeaconError> {
        let Body { meta, query, .. } = deserialize_value(body)?;
        let filters = query.filters.iter().map(Filter::parse).collect::<Result<_, _>>()?;
        if query.test_mode {
            return Err(BeaconError::invalid("testMode true is not supported; this Beacon has no test data"));
        }
        for schema in meta.requested_schemas.iter().filter_map(|entry| entry.get("schema")?.as_str()) {
            if ![GENOMIC_VARIANT, DATASET]
                .iter()
                .any(|entry| schema == entry.schema_id || schema == entry.get_schema_url())
            {
                return Err(BeaconError::invalid(format!("schema {:?} is not supported", abbreviate_text(schema))));
            }
        }
        let mut parameters = query.request_parameters;
        parameters.remove("$schema");
        let nested = ["g_variant", "g_variants", "genomicVariant"].map(|name| parameters.remove(name));
        for nested in nested.into_iter().flatten() {
            for (name, value) in deserialize_value::<Map<String, Value>>(nested)? {
                if parameters.insert(name.clone(), value).is_some() {
                    return Err(BeaconError::invalid(format!("parameter {:?} is repeated", abbreviate_text(&name))));
                }
            }
        }
        if let Some(datasets) = parameters.get_mut("datasets").filter(|datasets| datasets.is_object()) {
            *datasets = deserialize_value::<DatasetSelection>(datasets.take())?.dataset_ids.into();
        }
        Ok(Self {
            filters,
            parameters: deserialize_value(parameters.clone().into())?,
            received_parameters: parameters,
            granularity: query.requested_granularity,
            result_sets: query.include_resultset_responses,
            pagination: query.pagination.unwrap_or_default(),
            has_pagination: query.pagination.is_some(),
        })
    }
}
