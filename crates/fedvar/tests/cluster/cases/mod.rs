//! Every case of `tests/cases` and `tests/rule-cases` through the HTTP API, from files and from summaries.
//!
//! `FEDVAR_CASES=breakend,missing-shard` selects the cases whose names contain one of these texts.

pub mod answers;
mod inputs;
mod lists;

use std::fs;
use std::path::{Path, PathBuf};

use fedvar_api::admin::SiteRequest;
use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use futures::future::join_all;
use serde_json::{Value, json};

use self::answers::{check_alternatives, check_beacon_step, check_query_step, check_rejection, find_difference};
use self::inputs::{prepare_dataset_body, write_case_files};
use self::lists::check_list_step;
use crate::harness::{TestCluster, TestSite, get_repository_path, list_directory};

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum DataSource {
    Files,
    /// Every file that htslib can convert is BCF, whatever its name.
    BcfFiles,
    FileSummaries,
    DatasetSummary,
    /// `summarize` reads the sample sheet, and leaves out the withdrawn people.
    DatasetSummaryWithSheet,
}

struct Case {
    name: String,
    directory: PathBuf,
    /// In the form of `tests/rule-cases`.
    definition: Value,
}

struct Runner {
    cluster: TestCluster,
    /// Every site serves its directory.
    site: TestSite,
    source: DataSource,
}

fn load_cases(relative_path: &str) -> Vec<Case> {
    let patterns = std::env::var("FEDVAR_CASES").unwrap_or_default();
    let mut cases = Vec::new();
    for directory in list_directory(&get_repository_path(relative_path)).into_iter().filter(|path| path.is_dir()) {
        let definition = serde_json::from_slice(&fs::read(directory.join("case.json")).unwrap()).unwrap();
        cases.push(Case { name: directory.file_name().unwrap().display().to_string(), directory, definition });
    }
    assert!(cases.len() > 20);
    cases.retain(|case| patterns.split(',').any(|pattern| case.name.contains(pattern)));
    cases
}

/// Loads `tests/cases`, with one registration and all queries for each encoding.
fn load_format_cases() -> Vec<Case> {
    let mut cases = load_cases("tests/cases");
    for Case { definition, .. } in &mut cases {
        let mut steps = Vec::new();
        for encoding in definition["encodings"].as_array().unwrap() {
            let path = match encoding.as_str().unwrap() {
                "vcf.gz+tbi" => "input.vcf.gz",
                "vcf.gz+csi" => "input.vcf.bgz",
                _ => "input.bcf",
            };
            steps.push(
                json!({"dataset": "d1", "body": {"site": "s1", "files": [{"path": path}], "whole_genome": true}}),
            );
            for mut query in definition["queries"].as_array().unwrap().iter().cloned() {
                let expected = query.as_object_mut().unwrap().remove("expected");
                steps.push(json!({"query": query, "expected": expected}));
            }
        }
        (definition["assembly"], definition["steps"]) = (json!("example"), json!(steps));
    }
    cases
}

impl Runner {
    async fn start(source: DataSource) -> Self {
        let options = ClusterOptions { coordinators: Some(1), workers: Some(2), ..ClusterOptions::default() };
        let cluster = TestCluster::start_with_options(options).await;
        Self { site: cluster.add_site("s1", Behavior::default()).await, cluster, source }
    }

    /// Returns a description of each step that fails.
    async fn run_case(&self, case: &Case) -> Vec<String> {
        write_case_files(case, &self.site.directory);
        match (self.put_assembly(case).await, case.definition["assembly_rejection"].as_str()) {
            (Ok(()), Some("required")) => return vec!["the assembly was accepted".into()],
            (Ok(()), _) => {}
            (Err(_), Some(_)) => return Vec::new(),
            (Err(error), None) => return vec![error],
        }
        let mut failures = Vec::new();
        for (step_index, step) in case.definition["steps"].as_array().unwrap().iter().enumerate() {
            let assembly = &case.definition["assembly"];
            let outcome = if step.get("dataset").is_some() {
                match self.register_dataset(case, step).await {
                    Err(_) if case.definition["dataset_rejection"] == "permitted" => break,
                    Err(message) => check_alternatives(step, |expected| check_rejection(expected, &message)),
                    Ok(document) => check_alternatives(step, |expected| {
                        find_difference("dataset", expected, &document).map_or(Ok(()), Err)
                    }),
                }
            } else if step.get("query").is_some() {
                check_query_step(&self.cluster, assembly, step).await
            } else if step.get("list").is_some() {
                check_list_step(self, case, step).await
            } else {
                check_beacon_step(&self.cluster, assembly, step).await
            };
            failures.extend(outcome.err().map(|failure| format!("step {step_index}: {failure}")));
        }
        failures
    }

    async fn put_assembly(&self, case: &Case) -> Result<(), String> {
        let directory = case.directory.canonicalize().unwrap();
        let get_url = |field| Some(format!("file://{}", directory.join(case.definition[field].as_str()?).display()));
        let body = json!({
            "reference_url": get_url("reference"),
            "annotation_url": get_url("annotation"),
            "identifiers_url": get_url("identifiers"),
            "allow_missing_reference": get_url("reference").is_none(),
        });
        let (id, request) = (case.definition["assembly"].as_str().unwrap(), serde_json::from_value(body).unwrap());
        self.cluster.client.put_assembly(id, &request).await.map(drop).map_err(|error| error.to_string())
    }

    /// Returns the document of the dataset of `step`, or the message of its refusal.
    async fn register_dataset(&self, case: &Case, step: &Value) -> Result<Value, String> {
        let id = step["dataset"].as_str().unwrap();
        let request = serde_json::from_value(prepare_dataset_body(self, case, id, &step["body"]).await?).unwrap();
        let outcome = self.cluster.client.register_dataset(id, &request, |_| {}).await;
        outcome.map(|document| json!(document)).map_err(|error| error.to_string())
    }

    async fn clear_catalog(&self) {
        for collection in ["datasets", "assemblies"] {
            let list: Value = self.cluster.client.get_collection(collection).await.unwrap();
            let ids = list[collection].as_array().unwrap().iter().map(|entry| entry["id"].as_str().unwrap());
            let outcomes = join_all(ids.map(|id| self.cluster.client.delete_resource(collection, id))).await;
            outcomes.into_iter().for_each(Result::unwrap);
        }
    }

    fn get_directory(&self) -> &Path {
        &self.site.directory
    }
}

async fn check_cases(mut cases: Vec<Case>, source: DataSource) {
    cases.retain(|case| {
        matches!(source, DataSource::Files | DataSource::BcfFiles) || case.definition["summaries"] != false
    });
    cases.retain(|case| case.definition.get("expected_failure").is_none_or(|path| *path == json!(source)));
    let runner = Runner::start(source).await;
    let second_server = fedvar_site::Site::serve_directory(runner.get_directory(), Behavior::default()).await.unwrap();
    let request = SiteRequest { url: second_server.get_url(), max_concurrent_reads: 50, ..SiteRequest::default() };
    runner.cluster.client.put_site("s2", &request).await.unwrap();
    let mut failures = Vec::new();
    for case in &cases {
        let case_failures = runner.run_case(case).await;
        if case.definition.get("expected_failure").is_none() {
            failures.extend(case_failures.iter().map(|failure| format!("{}: {failure}", case.name)));
        } else if case_failures.is_empty() {
            failures.push(format!("{}: the case passes; remove expected_failure from its case.json", case.name));
        }
        runner.clear_catalog().await;
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
    runner.cluster.assert_nodes_are_healthy();
}

#[tokio::test(flavor = "multi_thread")]
async fn format_cases_pass_from_files() {
    check_cases(load_format_cases(), DataSource::Files).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_cases_pass_from_file_summaries() {
    check_cases(load_format_cases(), DataSource::FileSummaries).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_cases_pass_from_dataset_summaries() {
    check_cases(load_format_cases(), DataSource::DatasetSummary).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rule_cases_pass_from_files() {
    check_cases(load_cases("tests/rule-cases"), DataSource::Files).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rule_cases_pass_from_file_summaries() {
    check_cases(load_cases("tests/rule-cases"), DataSource::FileSummaries).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rule_cases_pass_from_dataset_summaries() {
    check_cases(load_cases("tests/rule-cases"), DataSource::DatasetSummary).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rule_cases_pass_from_dataset_summaries_with_sheets() {
    let mut cases = load_cases("tests/rule-cases");
    let has_sheet = |step: &Value| step["body"].get("samples_path").is_some();
    cases.retain(|case| case.definition["steps"].as_array().unwrap().iter().any(has_sheet));
    check_cases(cases, DataSource::DatasetSummaryWithSheet).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rule_cases_pass_from_bcf_files() {
    let mut cases = load_cases("tests/rule-cases");
    // htslib converts `SVLEN=-2e+04` to -2 without a warning.
    cases.retain(|case| case.name != "end-not-a-number");
    check_cases(cases, DataSource::BcfFiles).await;
}
