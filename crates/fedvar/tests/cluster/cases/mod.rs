//! Every case of `tests/cases` and `tests/rule-cases` through the HTTP API, from files and from summaries.
//!
//! `FEDVAR_CASES=breakend,missing-shard` selects the cases whose names contain one of these texts.

pub mod answers;
mod inputs;

use std::fs;
use std::path::{Path, PathBuf};

use fedvar_api::admin::SiteRequest;
use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use futures::future::join_all;
use serde_json::{Value, json};

use self::answers::find_difference;
use self::answers::{check_beacon_step, check_query_step};
use self::inputs::{prepare_dataset_body, write_case_files};
use crate::harness::{TestCluster, TestSite, get_repository_path, list_directory};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DataSource {
    Files,
    /// Every file that htslib can convert is BCF, whatever its name.
    BcfFiles,
    FileSummaries,
    DatasetSummary,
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
            let outcome = match (step.get("dataset"), step.get("query")) {
                (Some(_), _) => self.check_dataset_step(case, step).await,
                (_, Some(_)) => check_query_step(&self.cluster, assembly, step).await,
                _ => check_beacon_step(&self.cluster, assembly, step).await,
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
            "allow_missing_reference": get_url("reference").is_none(),
        });
        let (id, request) = (case.definition["assembly"].as_str().unwrap(), serde_json::from_value(body).unwrap());
        self.cluster.client.put_assembly(id, &request).await.map(drop).map_err(|error| error.to_string())
    }

    async fn check_dataset_step(&self, case: &Case, step: &Value) -> Result<(), String> {
        let (id, expected) = (step["dataset"].as_str().unwrap(), step.get("expected").cloned().unwrap_or(json!({})));
        let register_dataset = async {
            let request = serde_json::from_value(prepare_dataset_body(self, case, id, &step["body"]).await?).unwrap();
            self.cluster.client.register_dataset(id, &request, |_| {}).await.map_err(|error| error.to_string())
        };
        let mut expected_texts = expected["message_contains"].as_array().into_iter().flatten();
        match (register_dataset.await, expected["rejected"] == true) {
            (Ok(document), false) => find_difference("dataset", &expected, &json!(document)).map_or(Ok(()), Err),
            (Ok(_), true) => Err(format!("dataset {id} was accepted")),
            (Err(message), true) if expected_texts.all(|text| message.contains(text.as_str().unwrap())) => Ok(()),
            (Err(message), _) => Err(message),
        }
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
    let runner = Runner::start(source).await;
    let second_server = fedvar_site::Site::serve_directory(runner.get_directory(), Behavior::default()).await.unwrap();
    let request = SiteRequest { url: second_server.get_url(), max_concurrent_reads: 50, ..SiteRequest::default() };
    runner.cluster.client.put_site("s2", &request).await.unwrap();
    let mut failures = Vec::new();
    for case in &cases {
        failures.extend(runner.run_case(case).await.iter().map(|failure| format!("{}: {failure}", case.name)));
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
async fn rule_cases_pass_from_bcf_files() {
    let mut cases = load_cases("tests/rule-cases");
    // htslib converts `SVLEN=-2e+04` to -2 without a warning.
    cases.retain(|case| case.name != "end-not-a-number");
    check_cases(cases, DataSource::BcfFiles).await;
}
