//! Random queries of random federations give the answers of a naive model, for every pair of features.
//!
//! `FEDVAR_SEEDS=$(seq 100)` selects other federations.

mod composites;
mod federation;
mod fields;
mod filter;
mod flanks;
mod memo;
mod oracle;
#[path = "../../../../fedvar-formats/tests/formats/people_model/mod.rs"]
#[allow(dead_code, reason = "shared with the evaluator's tests")]
mod people_model;
mod question;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fedvar_api::query::Combine;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::{Value, json};

use self::federation::{Dataset, Federation, PAUSED_SITE_INDEX, SITE_IDS, draw_loci, get_status};
use self::fields::merge_fields;
use self::oracle::Oracle;
use self::question::{Question, Target};
use crate::cases::answers::find_difference;

const DEFAULT_SEEDS: Range<u64> = 136..142;
/// They run by default too, and each has a rare case.
const REGRESSION_SEEDS: [u64; 16] = [
    211,   // A region's composite is in a run of over six variants.
    224,   // A dataset of only structural types has an uncalled segment over a called block.
    242,   // A partial `all` has an entry without a witness.
    248,   // People with an unknown value are carriers, and also have related variants and filtered calls.
    259,   // A region has only the flank of a symbolic allele.
    341,   // A flank is between the starts of two rows that reach into a region.
    370,   // An empty file of several people is in a call set of gVCFs.
    21027, // Only people whose call set does not cover a duplication are called at its position.
    21032, // With `all`, a dataset has an absent entry, and a hidden record of the other one.
    21062, // With `all`, every entry exists in a dataset with uncounted evidence, and a carrier may be hidden.
    23026, // The filter leaves out a symbolic allele that only a dataset without counts has.
    26134, // With `all`, a dataset that covers no entry has uncounted evidence of each.
    30037, // With `all`, a person with an unknown value is on a line without GT of a present entry.
    30073, // The filter leaves out several matches of a symbolic allele without an end.
    32067, // With `all`, one entry has only uncounted evidence, and the other only a carrier with an unknown value.
    32116, // A filter of short variants keeps the flank of a short symbolic allele.
];
/// Three kinds of target for each kind of query, `dataset_limit`, two values of `combine`, and five targets with groups.
/// The five shapes of regions can have consequences, and their two counts `min_dosage`, with and without those.
const SHAPE_COUNT: usize = 3 * 3 + 1 + 2 + 5 + 5 + 2 * 2;
const QUESTIONS_PER_SEED: usize = 150;
/// These follow the others, so that each regression seed keeps its case.
const FURTHER_QUESTIONS_PER_SEED: usize = 75;

fn select_fields(result: &Value, names: &[&str]) -> Value {
    names.iter().filter_map(|&name| Some((name, result.get(name)?.clone()))).collect()
}

fn has_null_counts(oracle: &Oracle, target: &Target, result: &Value) -> bool {
    result["verdict_reasons"].as_array().unwrap().contains(&json!("filtered")) && oracle.is_excluded(target)
}

fn compute_groups(oracle: &Oracle, target: &Target, result: &Value) -> Value {
    let is_filtered = has_null_counts(oracle, target, result);
    let statuses = (0..3).map(get_status).filter(|_| !is_filtered);
    let groups = statuses.map(|status| {
        let mut group = oracle.select_status(status).compute_group(target);
        group["values"] = json!({"status": status});
        group
    });
    groups.filter(|group| group["sample_count"] != 0).collect()
}

/// The carriers of an entry who have an unknown value are known not to carry all entries, if `result` is absent.
/// With `all`, a dataset that may hide a carrier is not absent, even if one of its entries is.
fn is_absent(oracle: &Oracle, target: &Target, result: &Value) -> bool {
    if matches!(target, Target::List(queries, Some(Combine::All)) if queries.len() > 1 && oracle.may_hide_carrier(queries))
    {
        return false;
    }
    let is_decided =
        |entry: &Value| entry["exists"].is_boolean() || entry["verdict_reasons"] == json!(["unknown_values"]);
    result["exists"] == false && result["variants"].as_array().into_iter().flatten().all(is_decided)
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
        let has_entry = result["exists"] == true
            || is_absent(&oracle, &question.target, &result) && oracle.is_covered(&question.target);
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
        let is_each_absent =
            relevant_datasets.iter().all(|dataset| is_absent(dataset, target, &dataset.compute_result(target)));
        entry["exists"] = json!((is_each_absent && !relevant_datasets.is_empty()).then_some(false));
    }
    (!oracle.cohorts.is_empty()).then(|| merge_fields(entry, json!({"id": id, "state": "complete"})))
}

fn compute_document(question: &Question, datasets: &[&Dataset]) -> Value {
    let (oracle, target) = (Oracle::new(question, datasets), &question.target);
    let is_answered = match target {
        Target::Variant(query) => oracle.has_consulted_dataset(Some(query)),
        Target::List(_, None) => true,
        Target::List(queries, _) => queries.iter().all(|query| oracle.has_consulted_dataset(Some(query))),
        Target::Regions(_) => oracle.has_consulted_dataset(None),
    };
    if !is_answered {
        return json!({"error": {"code": "no_coverage"}});
    }
    let mut result = oracle.compute_result(target);
    result["datasets"] = compute_dataset_entries(&oracle, question).into();
    let is_filtered = has_null_counts(&oracle, target, &result);
    match target {
        _ if !question.groups_by_status => {}
        Target::List(queries, None) => {
            let entries = queries.iter().zip(result["variants"].as_array_mut().unwrap());
            for (query, entry) in entries.filter(|(_, entry)| entry.get("error").is_none()) {
                entry["groups"] = compute_groups(&oracle, &Target::Variant(query.clone()), entry);
            }
        }
        _ => result["groups"] = compute_groups(&oracle, target, &result),
    }
    let incomplete_sites = Vec::from_iter((!oracle.is_complete).then_some(SITE_IDS[PAUSED_SITE_INDEX]));
    let sites =
        (0..SITE_IDS.len()).filter_map(|site_index| compute_site_entry(&oracle, target, site_index, is_filtered));
    json!({"result": result, "incomplete_sites": incomplete_sites, "sites": Vec::from_iter(sites)})
}

/// The model takes longer than the service, so it runs on all cores.
fn compute_documents(questions: &[Question], datasets: &[Dataset]) -> Vec<Value> {
    let mut documents = vec![Value::Null; questions.len()];
    for options in itertools::iproduct!([false, true], [false, true]) {
        let datasets = Vec::from_iter(datasets.iter().map(|dataset| dataset.hide_calls(options.0, options.1)));
        let entries = questions.par_iter().zip(&mut documents);
        let entries = entries.filter(|(question, _)| (question.pass_only, question.is_high_quality) == options);
        entries.for_each(|(question, document)| {
            let datasets: Vec<_> = question.dataset_indexes.iter().map(|&index| &datasets[index]).collect();
            *document = compute_document(question, &datasets);
        });
    }
    documents
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_equal_the_model() {
    let (federation, mut pair_counts, mut failures) =
        (Federation::start().await, BTreeMap::<_, u32>::new(), Vec::new());
    let parse_seeds = |text: String| text.split_whitespace().map(|seed| seed.parse().unwrap()).collect();
    let seeds: Vec<_> =
        std::env::var("FEDVAR_SEEDS").map_or(DEFAULT_SEEDS.chain(REGRESSION_SEEDS).collect(), parse_seeds);
    let mut shapes = BTreeSet::new();
    for &seed in &seeds {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let loci = draw_loci(random);
        let generate_dataset =
            |index| Dataset::generate(random, format!("d{seed}-{index}"), [0, 1, 2, 0, 2][index], index == 3, &loci);
        let datasets: Vec<_> = (0..5).map(generate_dataset).collect();
        federation.register_datasets(&datasets).await;
        let draw_question = |index| {
            let question = Question::draw(random, &loci, datasets.len());
            if index < QUESTIONS_PER_SEED { question } else { question.draw_further_options(random) }
        };
        let questions = Vec::from_iter((0..QUESTIONS_PER_SEED + FURTHER_QUESTIONS_PER_SEED).map(draw_question));
        let expected_documents = tokio::task::block_in_place(|| compute_documents(&questions, &datasets));
        for (question, expected) in questions.iter().zip(expected_documents) {
            let own_datasets: Vec<_> = question.dataset_indexes.iter().map(|&index| &datasets[index]).collect();
            let (request, features) = (question.build_request(&own_datasets), question.list_features(&own_datasets));
            let document = match federation.cluster.run_query(request.clone()).await {
                Ok(document) => json!(document),
                Err(error) => json!({"error": error.get_detail().unwrap_or_else(|| panic!("{error} for {request}"))}),
            };
            let failure = find_difference("document", &expected, &document);
            // A run of one seed is for diagnosis.
            if failure.is_some() && seeds.len() == 1 {
                eprintln!("expected: {expected}\nactual: {document}");
            }
            failures.extend(failure.map(|failure| format!("seed {seed}: {failure}\n  for {request}")));
            shapes.insert(question.list_shapes());
            for (first, has_first) in features.iter().copied().chain(question.list_shapes()) {
                for &(second, has_second) in &features {
                    *pair_counts.entry((first, second)).or_default() += u32::from(has_first && has_second);
                }
            }
        }
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
    // Fewer seeds need not have every pair.
    if seeds.len() >= DEFAULT_SEEDS.count() {
        assert_eq!(pair_counts.iter().find(|(_, count)| **count == 0), None);
        assert_eq!(shapes.len(), SHAPE_COUNT);
    }
    federation.cluster.assert_nodes_are_healthy();
}
