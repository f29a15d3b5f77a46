//! Runs the steps of cases on one cluster.

use std::path::Path;
use std::time::Duration;

use fedvar_api::admin::{Resident, SiteRequest, SiteUpdate};
use fedvar_cluster::ClusterOptions;
use fedvar_site::{Behavior, FaultKind, Site};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::annotations::check_annotation_step;
use super::answers::{check_alternatives, check_beacon_step, check_query_step, check_rejection, find_difference};
use super::inputs::{prepare_dataset_body, write_case_files};
use super::lists::check_list_step;
use super::paths::{AnswerPath, DataSource, MetricValues, PathUsage, QueryMode, Question, WarmUp};
use super::sums::check_sums_step;
use super::watches::check_watched_steps;
use super::{Case, SELECTION_VARIABLE};
use crate::harness::{TestCluster, TestSite};

/// A step is repeated until the path has answered it, because its first queries can be those that fill a cache.
const MAX_ATTEMPT_COUNT: usize = 2;
/// A load takes about 10 ms. It expires if a registration adds nothing, or replaces keys by others of the same size.
const KEYS_TIMEOUT: Duration = Duration::from_millis(500);
/// The `cache_ttl_s` of [`QueryMode::WithOutage`].
const SHORT_CACHE_TTL: Duration = Duration::from_millis(20);
/// The `timeout_s` during an outage, which a query with an uncached read waits for.
const OUTAGE_TIMEOUT_S: f64 = 0.5;

pub struct Runner {
    pub cluster: TestCluster,
    /// Every site serves its directory.
    pub site: TestSite,
    second_server: Site,
    pub path: &'static AnswerPath,
    usage: PathUsage,
    watch_event_count: usize,
}

/// Returns whether `case` runs on `path`, which is named `path_name`.
fn is_applicable(case: &Case, path_name: &str, path: &AnswerPath) -> bool {
    let has_sheet = |step: &Value| step["body"].get("samples_path").is_some();
    let permits_summaries = case.definition["summaries"] != false;
    let has_source = match path.source {
        DataSource::Files => true,
        // htslib converts `SVLEN=-2e+04` to -2 without a warning.
        DataSource::BcfFiles => case.name != "end-not-a-number",
        DataSource::FileSummaries | DataSource::DatasetSummary => permits_summaries,
        DataSource::DatasetSummaryWithSheet => {
            permits_summaries && case.definition["steps"].as_array().unwrap().iter().any(has_sheet)
        }
    };
    has_source && case.definition.get("expected_failure").is_none_or(|name| name == path_name)
}

pub async fn check_cases(cases: Vec<Case>, path_name: &str, path: &'static AnswerPath) {
    let mut runner = Runner::start(path).await;
    let mut failures = Vec::new();
    for case in cases.iter().filter(|case| is_applicable(case, path_name, path)) {
        let case_failures = runner.run_case(case).await;
        if case.definition.get("expected_failure").is_none() {
            failures.extend(case_failures.iter().map(|failure| format!("{}: {failure}", case.name)));
        } else if case_failures.is_empty() {
            failures.push(format!("{}: the case passes; remove expected_failure from its case.json", case.name));
        }
        runner.clear_catalog().await;
    }
    failures.extend(runner.usage.list_unexpected_sources(&MetricValues::fetch(&runner.cluster).await));
    if std::env::var_os(SELECTION_VARIABLE).is_none() {
        failures.extend(runner.usage.list_missed_shares());
        // Few cases have a withdrawal, so no share of the steps describes them.
        if path_name == "region_counts" {
            assert_ne!(MetricValues::fetch(&runner.cluster).await.sum_metric("fedvar_worker_masked_pages_total"), 0);
        }
        assert!(
            path.mode != QueryMode::Watch || runner.watch_event_count > cases.len(),
            "too few watches had an event"
        );
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
    runner.cluster.assert_nodes_are_healthy();
}

impl Runner {
    async fn start(path: &'static AnswerPath) -> Self {
        let tuning = path.base_tuning.iter().chain(path.tuning).map(|&assignment| assignment.into()).collect();
        let options = ClusterOptions { coordinators: Some(1), workers: Some(2), tuning, ..ClusterOptions::default() };
        let cluster = TestCluster::start_with_options(options).await;
        let site = cluster.add_site("s1", Behavior::default()).await;
        let second_server = Site::serve_directory(&site.directory, Behavior::default()).await.unwrap();
        let runner = Self { site, second_server, cluster, path, usage: PathUsage::new(path), watch_event_count: 0 };
        runner.put_site("s1").await;
        runner.put_site("s2").await;
        runner
    }

    async fn put_site(&self, site_id: &str) {
        let Behavior { max_concurrent_reads, max_read_duration_s, .. } = Behavior::default();
        let request = match site_id {
            "s1" => SiteRequest {
                url: self.site.server.get_url(),
                max_concurrent_reads,
                max_read_duration_s: Some(Some(max_read_duration_s)),
                ..SiteRequest::default()
            },
            _ => SiteRequest { url: self.second_server.get_url(), max_concurrent_reads: 50, ..SiteRequest::default() },
        };
        self.cluster.client.put_site(site_id, &request).await.unwrap();
        let has_outages = self.path.mode == QueryMode::WithOutage;
        let update = SiteUpdate {
            resident: (self.path.warm_up == WarmUp::WaitForCounts).then_some(Some(Resident::Counts)),
            cache_ttl_s: has_outages.then_some(Some(SHORT_CACHE_TTL.as_secs_f64())),
            stale_if_error_s: has_outages.then_some(Some(3600.0)),
            ..SiteUpdate::default()
        };
        self.cluster.client.update_site(site_id, &update).await.unwrap();
    }

    /// Returns a description of each step that fails.
    async fn run_case(&mut self, case: &Case) -> Vec<String> {
        write_case_files(case, &self.site.directory);
        match (self.put_assembly(case).await, case.definition["assembly_rejection"].as_str()) {
            (Ok(()), Some("required")) => return vec!["the assembly was accepted".into()],
            (Ok(()), _) => {}
            (Err(_), Some(_)) => return Vec::new(),
            (Err(error), None) => return vec![error],
        }
        let (mut failures, steps) = (Vec::new(), case.definition["steps"].as_array().unwrap());
        let (assembly, mut cached_steps) = (&case.definition["assembly"], Vec::new());
        for (step_index, step) in steps.iter().enumerate() {
            let outcome = if step.get("dataset").is_some() {
                match self.register_dataset(case, step).await {
                    Err(_) if case.definition["dataset_rejection"] == "permitted" => break,
                    Err(message) => check_alternatives(step, |expected| check_rejection(expected, &message)),
                    Ok(document) => check_alternatives(step, |expected| {
                        find_difference("dataset", expected, &document).map_or(Ok(()), Err)
                    }),
                }
            } else if step.get("query").is_some() {
                cached_steps.push((step_index, step));
                let outcome = self.check_on_path(assembly, step, Question::Queries).await;
                outcome.and(self.check_on_path(assembly, step, Question::Annotation).await)
            } else if step.get("list").is_some() {
                check_list_step(self, case, step).await
            } else {
                check_beacon_step(&self.cluster, assembly, step).await
            };
            failures.extend(outcome.err().map(|failure| format!("step {step_index}: {failure}")));
            let ends_catalog = steps.get(step_index + 1).is_none_or(|step| step.get("dataset").is_some());
            if self.path.mode == QueryMode::WithOutage && ends_catalog && !cached_steps.is_empty() {
                failures.extend(self.check_during_outage(assembly, std::mem::take(&mut cached_steps)).await);
            }
            if self.path.mode == QueryMode::Watch && ends_catalog {
                let steps = Vec::from_iter(cached_steps.drain(..).map(|(_, step)| step));
                for outcome in check_watched_steps(&self.cluster, assembly, &steps).await {
                    self.watch_event_count += outcome.unwrap_or_else(|failure| {
                        failures.push(failure);
                        0
                    });
                }
            }
        }
        failures
    }

    /// Returns a description of each of `steps`, which have their indexes, that fails while every site refuses connections.
    async fn check_during_outage(&mut self, assembly: &Value, steps: Vec<(usize, &Value)>) -> Vec<String> {
        self.set_site_fault(Some(FaultKind::RefuseConnections)).await;
        sleep(2 * SHORT_CACHE_TTL).await;
        let mut failures = Vec::new();
        for (step_index, step) in steps {
            let outcome = self.check_on_path(assembly, step, Question::StaleQueries).await;
            failures.extend(outcome.err().map(|failure| format!("step {step_index} in an outage: {failure}")));
        }
        self.set_site_fault(None).await;
        failures
    }

    async fn set_site_fault(&self, kind: Option<FaultKind>) {
        join_all([&self.site.server, &self.second_server].map(|server| server.set_fault(kind.map(Into::into)))).await;
    }

    async fn check_question(&self, assembly: &Value, step: &Value, question: Question) -> Result<(), String> {
        let (cluster, mut step) = (&self.cluster, step.clone());
        match (question, self.path.mode) {
            // The first pass of this mode only fills the caches.
            (Question::Annotation, QueryMode::WithOutage) => return Ok(()),
            (Question::Annotation, QueryMode::Watch) => return Ok(()),
            (Question::Annotation, _) => return check_annotation_step(cluster, assembly, &step).await,
            (Question::StaleQueries, _) => step["query"]["timeout_s"] = json!(OUTAGE_TIMEOUT_S),
            (Question::Queries, QueryMode::Waiting) => step["query"]["wait_for_sites"] = json!(true),
            (Question::Queries, _) => {}
        }
        check_query_step(cluster, assembly, &step, question == Question::StaleQueries).await?;
        if self.path.mode == QueryMode::WithSums { check_sums_step(cluster, assembly, &step).await } else { Ok(()) }
    }

    /// Checks `question` for a query `step`, and records which sources have answered it.
    async fn check_on_path(&mut self, assembly: &Value, step: &Value, question: Question) -> Result<(), String> {
        let shares = self.usage.select_shares(step, question);
        if shares.is_empty() {
            return self.check_question(assembly, step, question).await;
        }
        let (earlier_values, mut outcomes) = (MetricValues::fetch(&self.cluster).await, Vec::new());
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.check_question(assembly, step, question).await?;
            let values = MetricValues::fetch(&self.cluster).await;
            let has_grown = |counter| values.sum_metric(counter) > earlier_values.sum_metric(counter);
            outcomes = shares.iter().map(|&(index, counter)| (index, has_grown(counter))).collect();
            if outcomes.iter().all(|&(_, is_answered)| is_answered) {
                break;
            }
        }
        outcomes.into_iter().for_each(|(index, is_answered)| self.usage.record_outcome(index, is_answered));
        Ok(())
    }

    /// Returns the size of the data that the path waits for.
    async fn measure_resident_data(&self) -> u64 {
        let metric = match self.path.warm_up {
            WarmUp::WaitForKeys => "fedvar_worker_key_bytes",
            WarmUp::WaitForCounts => "fedvar_worker_resident_count_bytes",
            WarmUp::None | WarmUp::ScanContigs => return 0,
        };
        MetricValues::fetch(&self.cluster).await.sum_metric(metric)
    }

    /// Waits until the size of the resident data meets `condition`. A timeout shows in the path's shares.
    async fn wait_for_resident_data(&self, condition: impl Fn(u64) -> bool) {
        let poll_size = async {
            while !condition(self.measure_resident_data().await) {
                sleep(Duration::from_millis(5)).await;
            }
        };
        let _ = timeout(KEYS_TIMEOUT, poll_size).await;
    }

    /// Counts each contig of the dataset `document`. One that nobody covers is refused.
    async fn scan_contigs(&self, document: &Value) {
        for contig in document["contigs"].as_array().unwrap() {
            let body = json!({"kind": "count", "assembly": document["assembly"], "region": contig, "datasets": [document["id"]]});
            let _ = self.cluster.run_query(body).await;
        }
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
        let earlier_size = self.measure_resident_data().await;
        let outcome = self.cluster.client.register_dataset(id, &request, |_| {}).await;
        let document = json!(outcome.map_err(|error| error.to_string())?);
        match self.path.warm_up {
            WarmUp::None => {}
            WarmUp::WaitForKeys | WarmUp::WaitForCounts => {
                self.wait_for_resident_data(|size| ![0, earlier_size].contains(&size)).await
            }
            WarmUp::ScanContigs => self.scan_contigs(&document).await,
        }
        Ok(document)
    }

    /// A site keeps the withdrawals of its removed datasets, and the next case can have the same names.
    async fn clear_catalog(&self) {
        let list: Value = self.cluster.client.get_collection("datasets").await.unwrap();
        let datasets = list["datasets"].as_array().unwrap().iter();
        let withdrawn_datasets = datasets.filter(|dataset| dataset["withdrawn_count"].as_u64() > Some(0));
        let site_ids: std::collections::BTreeSet<_> =
            withdrawn_datasets.map(|dataset| dataset["site"].as_str().unwrap()).collect();
        self.remove_datasets_and_assemblies().await;
        for site_id in site_ids {
            self.cluster.client.delete_resource("sites", site_id).await.unwrap();
            self.put_site(site_id).await;
        }
    }

    async fn remove_datasets_and_assemblies(&self) {
        for collection in ["datasets", "assemblies"] {
            let list: Value = self.cluster.client.get_collection(collection).await.unwrap();
            let ids = list[collection].as_array().unwrap().iter().map(|entry| entry["id"].as_str().unwrap());
            let outcomes = join_all(ids.map(|id| self.cluster.client.delete_resource(collection, id))).await;
            outcomes.into_iter().for_each(Result::unwrap);
        }
        self.wait_for_resident_data(|size| size == 0).await;
    }

    pub fn get_directory(&self) -> &Path {
        &self.site.directory
    }
}
