//! Compares answers with the `expected` of a step.

use fedvar_api::export::ExportFormat;
use fedvar_api::query::QueryState;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::TestCluster;

/// The fields that every kind of query returns.
const COMMON_FIELDS: [&str; 7] = [
    "exists",
    "verdict",
    "verdict_reasons",
    "sample_count",
    "uncounted_datasets",
    "uncovered_datasets",
    "unverified_datasets",
];

/// The lists that a result omits when they are empty.
const OPTIONAL_LISTS: [&str; 2] = ["verdict_reasons", "unverified_datasets"];

const ORDERED_LISTS: [&str; 2] = ["records", "entries"];

/// Describes the first part of `expected` that `actual` lacks. `name` is the field that holds both.
pub fn find_difference(name: &str, expected: &Value, actual: &Value) -> Option<String> {
    let is_equal = match expected {
        Value::Object(fields) => {
            return fields.iter().find_map(|(name, value)| match actual.get(name) {
                None if value.is_null() => Some(format!("{name} is missing, expected null")),
                _ => find_difference(name, value, &actual[name]),
            });
        }
        Value::Array(expected_items) => {
            let actual_items = actual.as_array().map_or(&[][..], Vec::as_slice);
            let is_list = actual.is_array() || actual.is_null() && OPTIONAL_LISTS.contains(&name);
            let is_equal = |(expected, actual)| find_difference(name, expected, actual).is_none();
            let is_listed = |expected| actual_items.iter().any(|actual| is_equal((expected, actual)));
            is_list
                && expected_items.len() == actual_items.len()
                && expected_items.iter().all(is_listed)
                && (!ORDERED_LISTS.contains(&name) || expected_items.iter().zip(actual_items).all(is_equal))
        }
        Value::Number(number) => actual.as_f64().is_some_and(|actual| (actual - number.as_f64().unwrap()).abs() < 1e-6),
        Value::String(code) if name == "error" => {
            actual.get("code").is_some_and(|actual| code == "*" || actual == code)
        }
        _ => expected == actual,
    };
    (!is_equal).then(|| format!("{name} is {actual}, expected {expected}"))
}

/// Returns the fields of `expected` that a result of `kind` has.
fn select_fields(expected: &Value, kind: &str) -> Value {
    let mut fields = expected.as_object().unwrap().clone();
    fields.retain(|name, _| match name.as_str() {
        "related_variants" | "related_variant_count" => kind == "count" || expected["verdict"] == "inconclusive",
        "variant_count" | "records" | "vcf_info" => kind == "records",
        "exists_sample_count" => false,
        name => kind == "count" || COMMON_FIELDS.contains(&name),
    });
    if let Some(verdict) = expected.get("verdict") {
        fields.insert("exists".into(), json!((verdict != "inconclusive").then(|| verdict == "present")));
    }
    if let Some(sample_count) = expected.get("exists_sample_count").filter(|_| kind == "exists") {
        fields.insert("sample_count".into(), sample_count.clone());
    }
    fields.into()
}

/// Checks the query of `step` in each kind and, for a variant, as the entry of a list.
///
/// If `is_in_outage`, an answer may instead name its incomplete sites, and a hit must name a stale one.
pub async fn check_query_step(
    cluster: &TestCluster,
    assembly: &Value,
    step: &Value,
    is_in_outage: bool,
) -> Result<(), String> {
    let mut bodies = Vec::new();
    for kind in ["exists", "count", "records"] {
        let mut body = step["query"].clone();
        if body.get("kind").is_none_or(|stated_kind| stated_kind == kind) {
            (body["kind"], body["assembly"]) = (json!(kind), assembly.clone());
            bodies.push(body.clone());
            if let Some(variant) = body.as_object_mut().unwrap().remove("variant").filter(|_| kind != "records") {
                body["variants"] = json!([variant]);
                bodies.push(body);
            }
        }
    }
    let outcomes = join_all(bodies.iter().map(|body| check_query(cluster, body, step, is_in_outage))).await;
    bodies
        .iter()
        .zip(outcomes)
        .try_for_each(|(body, outcome)| outcome.map_err(|failure| format!("{failure} for {body}")))
}

async fn check_query(cluster: &TestCluster, body: &Value, step: &Value, is_in_outage: bool) -> Result<(), String> {
    let document = match cluster.run_query(body.clone()).await {
        Ok(document) if document.state == QueryState::Complete => json!(document),
        Ok(document) if document.state == QueryState::Partial && is_in_outage => {
            let is_absent = json!(document.result)["exists"] == false;
            return if is_absent { Err("a partial answer is absent".into()) } else { Ok(()) };
        }
        // A waiting query has its ID before it can fail.
        Ok(document) if document.state == QueryState::Failed && body["wait_for_sites"] == true => {
            json!({"result": {"error": document.error}})
        }
        Ok(document) => return Err(format!("the query is not complete: {}", json!(document.sites))),
        Err(error) => json!({"result": {"error": error.get_detail().ok_or_else(|| error.to_string())?}}),
    };
    if is_in_outage && document["result"]["exists"] == true && document["stale_sites"][0].is_null() {
        return Err("the answer names no stale site".into());
    }
    if let Some(expected) = step.get("expected_query").filter(|_| body.get("variants") == step["query"].get("variants"))
    {
        find_difference("query", expected, &document["query"]).map_or(Ok(()), Err)?;
    }
    let mut result = document["result"].pointer("/variants/0").unwrap_or(&document["result"]).clone();
    let (kind, count_items) = (body["kind"].as_str().unwrap(), |list: &Value| list.as_array().map_or(0, Vec::len));
    result["related_variant_count"] = json!(count_items(&result["related_variants"]));
    if kind == "records" && step["expected"].get("vcf_info").is_some() {
        result["vcf_info"] = fetch_vcf_info(cluster, document["id"].as_str().unwrap()).await;
    }
    check_alternatives(step, |expected| {
        let difference = if let Some(expected) = expected.get("combined") {
            find_difference("result", expected, &document["result"])
        } else if expected.get("error").is_some() {
            find_difference("result", expected, &result)
        } else if let Some(error) = result.get("error") {
            Some(error.to_string())
        } else {
            let mut fields = select_fields(expected, kind);
            if kind == "records" {
                fields
                    .as_object_mut()
                    .unwrap()
                    .entry("variant_count")
                    .or_insert(json!(count_items(&result["records"])));
            }
            find_difference("result", &fields, &result)
        };
        difference.map_or(Ok(()), Err)
    })
}

/// Succeeds if `check` accepts the `expected` of `step` or one of its `alternatives`. The error is that of `expected`.
pub fn check_alternatives(step: &Value, check: impl Fn(&Value) -> Result<(), String>) -> Result<(), String> {
    let mut alternatives = step["alternatives"].as_array().into_iter().flatten();
    if alternatives.any(|expected| check(expected).is_ok()) {
        return Ok(());
    }
    check(step.get("expected").unwrap_or(&json!({})))
}

/// Succeeds if `expected` is a refusal with the error `message`.
pub fn check_rejection(expected: &Value, message: &str) -> Result<(), String> {
    let mut texts = expected["message_contains"].as_array().into_iter().flatten();
    let is_expected = expected["rejected"] == true && texts.all(|text| message.contains(text.as_str().unwrap()));
    if is_expected { Ok(()) } else { Err(message.into()) }
}

/// Returns the numbers in INFO of the first record of a query's VCF export.
async fn fetch_vcf_info(cluster: &TestCluster, id: &str) -> Value {
    let mut content = Vec::new();
    cluster.client.download_export(id, ExportFormat::Vcf, &mut content).await.unwrap();
    let text = String::from_utf8(content).unwrap();
    let info = text.lines().find(|line| !line.starts_with('#')).and_then(|line| line.split('\t').nth(7));
    let entries = info.unwrap_or_default().split(';').filter_map(|entry| entry.split_once('='));
    entries.map(|(key, value)| (key, value.parse::<f64>().ok())).collect()
}

pub async fn check_beacon_step(cluster: &TestCluster, assembly: &Value, step: &Value) -> Result<(), String> {
    let mut route = format!("GET /beacon/v2/g_variants?assemblyId={}", assembly.as_str().unwrap());
    for (name, value) in step["beacon"].as_object().unwrap() {
        route += &format!("&{name}={}", value.as_str().map_or(value.to_string(), Into::into));
    }
    let (status, response) = cluster.get_admin_session(0).send_request(&route, Value::Null).await;
    let names_reason = ["no_genotypes", "related_variants", "filtered", "unverified_datasets"]
        .iter()
        .any(|reason| response.to_string().contains(reason));
    let exists = match status {
        200 => json!(response["responseSummary"]["exists"].as_bool().unwrap()),
        422 if names_reason => Value::Null,
        _ => return Err(format!("{route}: {status} {response}")),
    };
    let failure = find_difference("exists", &step["expected"]["exists"], &exists);
    failure.map_or(Ok(()), |failure| Err(format!("{failure} for Beacon's {}", step["beacon"])))
}
