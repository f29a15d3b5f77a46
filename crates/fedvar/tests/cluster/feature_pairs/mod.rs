//! Random queries of random federations give the answers of a naive model, for every pair of features.
//!
//! `FEDVAR_SEEDS=$(seq 100)` selects other federations.

mod federation;
mod fields;
mod oracle;
#[path = "../../../../fedvar-formats/tests/formats/people_model.rs"]
#[allow(dead_code, reason = "shared with the evaluator's tests")]
mod people_model;
mod question;

use std::collections::BTreeMap;

use fedvar_protocol::dataset::AnswerDetail;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use self::federation::{Dataset, Federation, PAUSED_SITE_INDEX, SITE_IDS, draw_loci, get_status};
use self::fields::merge_fields;
use self::oracle::Oracle;
use self::question::{Question, Target};
use crate::cases::answers::find_difference;

/// The last five have a gVCF with a plain file of one person, possible hits outside all targets, two entries of one
/// row, and a filter that leaves out one ALT of a record, or of each of two records.
const DEFAULT_SEEDS: &str = "0 1 13 26 32 87 139";
const QUESTIONS_PER_SEED: usize = 150;

fn select_fields(result: &Value, names: &[&str]) -> Value {
    names.iter().filter_map(|&name| Some((name, result.get(name)?.clone()))).collect()
}

fn compute_groups(oracle: &Oracle, target: &Target, actual_groups: &Value) -> Value {
    let mut groups = Vec::new();
    for status in (0..3).map(get_status) {
        let result = oracle.select_status(status).compute_result(target);
        let mut group = select_fields(&result, &["sample_count", "missing_sample_count", "carrier_frequency"]);
        group["carrier_count"] = json!(result["carrier_count"].as_u64().unwrap_or(0));
        // A group counts only genotyped carriers, so its frequency is 0 beside an uncounted hit.
        let has_people =
            ["called_sample_count", "unlisted_sample_count"].iter().any(|name| result[name].as_u64() > Some(0));
        if result["carrier_count"].is_null() && has_people && group.get("carrier_frequency").is_some() {
            group["carrier_frequency"] = json!(0.0);
        }
        group["values"] = json!({"status": status});
        // The model has no `sample_count` for a combination, so it cannot tell whether a group without carriers is empty.
        let is_listed = actual_groups.as_array().unwrap().iter().any(|actual| actual["values"] == group["values"]);
        if group["sample_count"].as_u64().map_or(is_listed || group["carrier_count"] != 0, |count| count > 0) {
            groups.push(group);
        }
    }
    groups.into()
}

fn is_absent(result: &Value) -> bool {
    result["exists"] == false
        && result["variants"].as_array().into_iter().flatten().all(|entry| entry["exists"].is_boolean())
}

/// A dataset has an entry if it has a hit, or if it covers the target and is absent by itself.
fn compute_dataset_entries(oracle: &Oracle, question: &Question) -> Vec<Value> {
    let mut entries = Vec::new();
    for dataset in oracle.cohorts.iter().map(|cohort| cohort.dataset) {
        let oracle = oracle.select_datasets(|other| other.id == dataset.id);
        let result = oracle.compute_result(&question.target);
        let mut entry =
            select_fields(&result, &["exists", "sample_count", "carrier_count", "allele_count", "variant_count"]);
        if let Some(limit) = question.dataset_limit.filter(|_| result["variant_count"] != 0) {
            let rows = result["records"].as_array().unwrap().iter().take(limit);
            entry["records"] =
                rows.map(|row| select_fields(row, &["position", "end", "alt", "carrier_count"])).collect();
        }
        let has_entry = result["exists"] == true || is_absent(&result) && oracle.is_covered(&question.target);
        entries.extend(has_entry.then(|| merge_fields(entry, json!({"id": dataset.id}))));
    }
    entries
}

/// A site is absent if it has datasets that cover the target or may hold it, and each of them is absent.
fn compute_site_entry(oracle: &Oracle, target: &Target, site_index: usize, is_filtered: bool) -> Option<Value> {
    let id = SITE_IDS[site_index];
    if site_index == PAUSED_SITE_INDEX {
        return (!oracle.is_complete).then(|| json!({"id": id, "state": "incomplete", "exists": null}));
    }
    let oracle = oracle.select_datasets(|dataset| dataset.site_index == site_index);
    let mut entry =
        select_fields(&oracle.compute_result(target), &["exists", "carrier_count", "allele_count", "sample_count"]);
    let datasets = oracle.cohorts.iter().map(|cohort| oracle.select_datasets(|other| other.id == cohort.dataset.id));
    let relevant_datasets: Vec<_> =
        datasets.filter(|dataset| dataset.is_covered(target) || dataset.has_possible_hit(target)).collect();
    if entry["exists"] != true {
        for name in ["carrier_count", "allele_count"] {
            entry.get_mut(name).into_iter().for_each(|count| *count = json!((!is_filtered).then_some(0)));
        }
        let is_each_absent = relevant_datasets.iter().all(|dataset| is_absent(&dataset.compute_result(target)));
        entry["exists"] = json!((is_each_absent && !relevant_datasets.is_empty()).then_some(false));
    }
    (!oracle.cohorts.is_empty()).then(|| merge_fields(entry, json!({"id": id, "state": "complete"})))
}

fn check_document(question: &Question, datasets: &[&Dataset], document: &Value) -> Option<String> {
    let (oracle, target) = (Oracle::new(question, datasets), &question.target);
    let mut result = oracle.compute_result(target);
    result["datasets"] = compute_dataset_entries(&oracle, question).into();
    let is_filtered = result["verdict_reasons"].as_array().unwrap().contains(&json!("filtered"));
    if question.groups_by_status && !matches!(target, Target::List(_, None)) {
        result["groups"] =
            if is_filtered { json!([]) } else { compute_groups(&oracle, target, &document["result"]["groups"]) };
    }
    let incomplete_sites = Vec::from_iter((!oracle.is_complete).then_some(SITE_IDS[PAUSED_SITE_INDEX]));
    let sites =
        (0..SITE_IDS.len()).filter_map(|site_index| compute_site_entry(&oracle, target, site_index, is_filtered));
    let expected = json!({"result": result, "incomplete_sites": incomplete_sites, "sites": Vec::from_iter(sites)});
    find_difference("document", &expected, document)
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_equal_the_model() {
    let (federation, mut pair_counts, mut failures) =
        (Federation::start().await, BTreeMap::<_, u32>::new(), Vec::new());
    let seeds = std::env::var("FEDVAR_SEEDS").unwrap_or(DEFAULT_SEEDS.into());
    for seed in seeds.split_whitespace().map(|seed| seed.parse().unwrap()) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let loci = draw_loci(random);
        let generate_dataset =
            |index| Dataset::generate(random, format!("d{seed}-{index}"), [0, 1, 2, 0, 2][index], index == 3, &loci);
        let mut datasets: Vec<_> = (0..5).map(generate_dataset).collect();
        federation.register_datasets(&datasets).await;
        for _ in 0..QUESTIONS_PER_SEED {
            let question = Question::draw(random, &loci, datasets.len());
            datasets.iter_mut().for_each(|dataset| dataset.model.pass_only = question.pass_only);
            let datasets: Vec<_> = question.dataset_indexes.iter().map(|&index| &datasets[index]).collect();
            // Otherwise the query can be refused, because no consulted dataset has its contig.
            if datasets.iter().all(|dataset| dataset.is_lifted || dataset.max_detail == AnswerDetail::Exists) {
                continue;
            }
            let (request, features) = (question.build_request(&datasets), question.list_features(&datasets));
            let document = federation.cluster.run_query(request.clone()).await.map_err(|error| error.to_string());
            let failure = match document {
                Ok(document) => check_document(&question, &datasets, &json!(document)),
                Err(message) => Some(message),
            };
            failures.extend(failure.map(|failure| format!("{failure}\n  for {request}")));
            for (first, has_first) in features.iter().copied().chain(question.list_shapes()) {
                for &(second, has_second) in &features {
                    *pair_counts.entry((first, second)).or_default() += u32::from(has_first && has_second);
                }
            }
        }
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
    assert_eq!(pair_counts.iter().find(|(_, count)| **count == 0), None);
    federation.cluster.assert_nodes_are_healthy();
}
