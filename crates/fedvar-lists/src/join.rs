//! Joins the query documents of the parts of a list.
//!
//! It works on JSON, so that a field that it does not know keeps the value of the first part, and each list of datasets
//! or reasons becomes the union. The entries can be millions, so the caller removes them and concatenates them itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use serde_json::{Value, json};

/// The fields of an echoed request in which the parts of one list can differ.
const PART_FIELDS: [&str; 4] = ["variants", "skipped_sites", "timeout_s", "limit"];

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error("queries {0} are not parts of one list")]
    OtherLists(String),
    #[error(
        "site {0} has answered only some parts of the list, so their counts differ in scope; submit the list again"
    )]
    PartlyCountedSite(String),
}

/// The contig, the position, REF, ALT and the end of a record.
pub type RecordKey = (String, u64, String, String, u64);

/// Returns the indexes of the distinct `keys` in the order of a record list: 1, 2, ..., X, Y, MT, and then by name.
pub fn order_records(keys: impl IntoIterator<Item = RecordKey>) -> Vec<usize> {
    let add_rank = |(contig, position, reference, alternate, end): RecordKey| {
        let contig = contig.to_ascii_uppercase();
        let name = contig.strip_prefix("CHR").unwrap_or(&contig);
        let letter_rank = ["X", "Y", "M", "MT"].iter().position(|other| *other == name).unwrap_or(usize::MAX);
        (name.parse().unwrap_or(u64::MAX), letter_rank, name.to_owned(), position, reference, alternate, end)
    };
    keys.into_iter().map(add_rank).zip(0..).collect::<BTreeMap<_, _>>().into_values().collect()
}

/// `parts` are complete or partial documents, whose `variants` and `records` are empty.
pub fn join_documents(parts: &[Value]) -> Result<Value, JoinError> {
    let id = parts.iter().map(|part| get_text(&part["id"])).join(",");
    let is_list = |part: &Value| part["query"]["variants"].is_array() && part["query"]["combine"].is_null();
    // With a `site_detail` other than `all`, a result lacks the IDs by which its datasets are joined.
    let names_datasets = |part: &Value| part["result"].is_object() && part["site_count"].is_null();
    let has_answers = !parts.is_empty() && parts.iter().all(|part| is_list(part) && names_datasets(part));
    if !has_answers || !parts.iter().map(list_question_fields).all_equal() {
        return Err(JoinError::OtherLists(id));
    }
    let covered = parts.iter().map(list_covered_datasets).collect_vec();
    let count_covering_parts = |dataset: &str| covered.iter().filter(|datasets| datasets.contains(dataset)).count();
    let is_partly_covered = |dataset: &str| (1..parts.len()).contains(&count_covering_parts(dataset));
    // Only the part that did not skip a site has the cause of its failure.
    let ordered_parts = parts.iter().sorted_by_key(|part| get_items(&part["query"]["skipped_sites"]).len());
    let site_groups = group_by_id(ordered_parts.map(|part| &part["sites"]));
    if let Some(group) = site_groups.iter().find(|group| !group.iter().map(|site| &site["state"]).all_equal()) {
        return Err(JoinError::PartlyCountedSite(get_text(&group[0]["id"]).into()));
    }
    let sites = site_groups.iter().map(|group| join_sites(group, is_partly_covered)).collect_vec();

    let mut result = join_results(&parts.iter().map(|part| &part["result"]).collect_vec());
    let complete_sites = sites.iter().filter(|site| site["state"] == "complete");
    result["sample_count"] = complete_sites.map(|site| get_count(&site["sample_count"])).sum::<u64>().into();
    for name in ["uncovered_datasets", "partly_covered_datasets", "uncounted_datasets"] {
        let listed: BTreeSet<_> = list_texts(&result[name]).collect();
        let is_selected = |dataset: &&str| match name {
            "uncovered_datasets" => count_covering_parts(dataset) == 0,
            "partly_covered_datasets" => is_partly_covered(dataset) || listed.contains(dataset),
            _ => listed.contains(dataset),
        };
        let datasets = list_datasets(&sites).filter(is_selected).collect_vec();
        if !datasets.is_empty() || result.get(name).is_some() {
            result[name] = datasets.into();
        }
    }

    let mut whole = parts[0].clone();
    let incomplete_sites = unite_items(parts.iter().map(|part| &part["incomplete_sites"]));
    remove_field(&mut whole["query"], "skipped_sites");
    whole["state"] = if incomplete_sites.is_empty() { "complete" } else { "partial" }.into();
    whole["incomplete_sites"] = incomplete_sites.into();
    let failures = sites.iter().filter(|site| site["state"] == "incomplete");
    whole["incomplete_reasons"] = failures.map(|site| (get_text(&site["id"]), site["reason"].clone())).collect();
    let stale_sites = parts.iter().flat_map(|part| get_items(&part["stale_sites"]));
    let oldest_first =
        stale_sites.sorted_by_key(|site| (get_text(&site["id"]), Reverse(get_count(&site["data_age_s"]))));
    whole["stale_sites"] = oldest_first.dedup_by(|left, right| left["id"] == right["id"]).cloned().collect();
    whole["has_read_site"] = parts.iter().any(|part| part["has_read_site"] == true).into();
    whole["duration_ms"] = parts.iter().map(|part| get_count(&part["duration_ms"])).sum::<u64>().into();
    (whole["id"], whole["sites"], whole["result"]) = (id.into(), sites.into(), result);
    Ok(whole)
}

fn list_question_fields(part: &Value) -> BTreeMap<&String, &Value> {
    part["query"].as_object().into_iter().flatten().filter(|(name, _)| !PART_FIELDS.contains(&name.as_str())).collect()
}

fn list_datasets(sites: &[Value]) -> impl Iterator<Item = &str> {
    sites.iter().flat_map(|site| list_texts(&site["datasets"]))
}

fn list_covered_datasets(part: &Value) -> BTreeSet<&str> {
    let uncovered = list_texts(&part["result"]["uncovered_datasets"]).collect();
    &list_datasets(get_items(&part["sites"])).collect::<BTreeSet<_>>() - &uncovered
}

/// A dataset adds its highest count of any part to `sample_count`.
fn join_sites(parts: &[&Value], is_partly_covered: impl Fn(&str) -> bool) -> Value {
    let get_priority = |part: &&&Value| (part["state"] == "incomplete", part["data_age_s"].as_f64().map(f64::to_bits));
    let mut site = (*parts.iter().rev().max_by_key(get_priority).expect("a group has a site")).clone();
    let mut dataset_counts = BTreeMap::new();
    for part in parts {
        let counts = match get_items(&part["datasets"]) {
            [_] => std::slice::from_ref(&part["sample_count"]),
            _ => get_items(&part["dataset_sample_counts"]),
        };
        for (dataset, count) in list_texts(&part["datasets"]).zip(counts) {
            let max_count = dataset_counts.entry(dataset).or_insert(0);
            *max_count = get_count(count).max(*max_count);
        }
    }
    let datasets = parts.iter().flat_map(|part| list_texts(&part["datasets"])).unique().collect_vec();
    // A stored result can lack `dataset_sample_counts`.
    let site_counts = parts.iter().map(|part| get_count(&part["sample_count"]));
    site["sample_count"] = site_counts.fold(dataset_counts.values().sum(), u64::max).into();
    if datasets.len() > 1 && dataset_counts.len() == datasets.len() {
        site["dataset_sample_counts"] = datasets.iter().map(|dataset| dataset_counts[dataset]).collect();
    }
    if site["state"] == "complete" {
        let is_absent =
            parts.iter().all(|part| part["exists"] == false) && !datasets.iter().any(|id| is_partly_covered(id));
        site["exists"] = if has_hit(parts) { Some(true) } else { is_absent.then_some(false) }.into();
    }
    site["datasets"] = datasets.into();
    site
}

/// The list is absent only if each part is.
fn join_results(parts: &[&Value]) -> Value {
    let mut result = parts[0].clone();
    let names = parts.iter().filter_map(|part| part.as_object()).flat_map(|fields| fields.keys()).unique();
    for name in names.filter(|name| name.ends_with("_datasets") || name.ends_with("_reasons")) {
        result[name] = unite_items(parts.iter().map(|part| &part[name])).into();
    }
    if has_hit(parts) {
        remove_field(&mut result, "verdict_reasons");
        (result["exists"], result["verdict"]) = (true.into(), "present".into());
    } else if parts.iter().any(|part| part["verdict"] != "absent") {
        (result["exists"], result["verdict"]) = (Value::Null, "inconclusive".into());
    }
    if result.get("datasets").is_some() {
        // A dataset without a hit has a verdict only if it has one in every part. Parts can share a variant, so its
        // counts of variants do not add up.
        let groups = group_by_id(parts.iter().map(|part| &part["datasets"])).into_iter();
        let groups = groups.filter(|group| has_hit(group) || group.len() == parts.len());
        let create_dataset = |group: Vec<&Value>| {
            let sample_count = group.iter().map(|dataset| get_count(&dataset["sample_count"])).max();
            json!({"id": group[0]["id"], "site": group[0]["site"], "exists": has_hit(&group), "sample_count": sample_count})
        };
        let groups = groups.sorted_by_key(|group| (get_text(&group[0]["site"]), get_text(&group[0]["id"])));
        result["datasets"] = groups.map(create_dataset).collect();
    }
    result
}

fn has_hit(parts: &[&Value]) -> bool {
    parts.iter().any(|part| part["exists"] == true)
}

/// Returns the objects of `lists` with each `id`, in the order of their first occurrence.
fn group_by_id<'a>(lists: impl Iterator<Item = &'a Value>) -> Vec<Vec<&'a Value>> {
    let items = lists.flat_map(get_items).filter(|item| item.is_object()).collect_vec();
    let mut groups = items.iter().copied().into_group_map_by(|item| get_text(&item["id"]));
    items.iter().filter_map(|item| groups.remove(get_text(&item["id"]))).collect()
}

fn unite_items<'a>(lists: impl Iterator<Item = &'a Value>) -> Vec<Value> {
    lists.flat_map(get_items).unique().cloned().collect()
}

fn remove_field(object: &mut Value, name: &str) {
    object.as_object_mut().map(|fields| fields.remove(name));
}

fn get_items(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

fn list_texts(list: &Value) -> impl Iterator<Item = &str> {
    get_items(list).iter().map(get_text)
}

fn get_text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn get_count(value: &Value) -> u64 {
    value.as_u64().unwrap_or(0)
}
