//! Runs the query of one batch of watches, at the sites that are due and can be asked.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;

use fedvar_api::query::QueryRequest;
use fedvar_protocol::Name;
use fedvar_query::{ErrorKind, FailureClass, Findings, QueryError, Subquery};
use futures::FutureExt;
use tokio::time::Instant;

use super::Evaluation;
use crate::batches::{Batch, DueSite, depends_on_all_sites, list_due_sites};
use crate::progress::{WatchInputs, get_site_inputs};
use crate::sites::list_erased_sites;

/// After this many consecutive failures of a site, one evaluation leaves its further ones to the next.
const MAX_FAILURE_COUNT: u32 = 3;

/// The consecutive failures of one site in one evaluation.
#[derive(Clone, Copy, Default)]
pub(super) struct FailureCounts {
    all: u32,
    /// Each of these has cost a whole timeout.
    unfinished: u32,
}

/// What a batch has of its due sites.
pub(super) struct BatchResult {
    sites: Vec<DueSite>,
    findings: Findings,
    /// By number, the sites whose counts stay as they are, each with its failure or with that of a site that it needs.
    unanswered_sites: BTreeMap<usize, FailureClass>,
    /// The numbers of the sites that were asked and have failed.
    failed_sites: BTreeSet<usize>,
    /// That of a site that is too slow for the query.
    error: Option<QueryError>,
}

impl Evaluation<'_> {
    fn get_site_id(&self, number: usize) -> &Name {
        &self.inputs[number].version.key.0
    }

    /// Returns why a site is not to be asked now, for a watch that it `has_failed` before.
    fn find_obstacle(&self, number: usize, has_failed: bool) -> Option<FailureClass> {
        let (id, counts) = (self.get_site_id(number), self.failure_counts.get(&number).copied().unwrap_or_default());
        if (if has_failed { counts.all } else { counts.unfinished }) >= MAX_FAILURE_COUNT && self.outages.can_ask(id) {
            return Some(FailureClass::Skipped);
        }
        let is_down = self.inputs[number].version.is_paused
            || !self.outages.list_blocked_sites(std::slice::from_ref(id)).is_empty();
        is_down.then_some(FailureClass::Outage)
    }

    /// An error is that of the batch's query.
    pub(super) async fn read_sites(&mut self, batch: &Batch) -> Result<BatchResult, QueryError> {
        let (request, watch) = (batch.build_request(), &self.watches[batch.0[0].0]);
        let (catalog, is_interdependent) = ((&*self.catalog, &self.groups[..]), depends_on_all_sites(&request));
        let mut sites = list_due_sites(&request, &watch.progress.inputs, &self.inputs, catalog);
        // A misspelled value fails a watch as it fails a query. Later, a value can vanish and return.
        let checks_people_values = request.people.is_some() && !watch.status.has_answer();
        let asks_all_sites = (is_interdependent || checks_people_values) && sites.iter().any(|site| site.is_affected);
        if asks_all_sites {
            sites = list_due_sites(&request, &WatchInputs::default(), &self.inputs, catalog);
        }
        let mut obstacles = BTreeMap::new();
        for number in sites.iter().filter(|site| !site.read_ids.is_empty()).map(|site| site.number) {
            let has_failed = watch.progress.failed_sites.get(&number) == Some(&self.inputs[number].fingerprint);
            if has_failed || !asks_all_sites {
                obstacles.extend(self.find_obstacle(number, has_failed).map(|class| (number, class)));
            }
        }
        let mut result = BatchResult {
            sites,
            findings: Findings::default(),
            unanswered_sites: obstacles,
            failed_sites: BTreeSet::new(),
            error: None,
        };
        if !is_interdependent || result.unanswered_sites.is_empty() {
            let checks_people_values = checks_people_values && result.unanswered_sites.is_empty();
            let is_asked =
                |site: &DueSite| !site.read_ids.is_empty() && !result.unanswered_sites.contains_key(&site.number);
            let site_indexes = Vec::from_iter((0..result.sites.len()).filter(|&index| is_asked(&result.sites[index])));
            let mut queue = Vec::from_iter((!site_indexes.is_empty()).then_some(&site_indexes[..]));
            while let Some(indexes) = queue.pop() {
                let checks_people_values = checks_people_values && indexes == site_indexes;
                match self.ask_sites(&request, indexes, checks_people_values, &mut result).await {
                    // Halving finds the sites that are too slow, and the others answer without them.
                    Err(error) if error.code == "plan_too_large" && !is_interdependent => match indexes {
                        &[index] => {
                            result.unanswered_sites.insert(result.sites[index].number, FailureClass::UnusableData);
                            result.error = Some(error);
                        }
                        _ => queue.extend(<[_; 2]>::from(indexes.split_at(indexes.len() / 2))),
                    },
                    outcome => outcome?,
                }
            }
        }
        for &number in result.unanswered_sites.keys().filter(|&&number| !self.inputs[number].version.is_paused) {
            self.progress.pending_sites.insert(self.inputs[number].version.key.0.clone());
        }
        if let Some(&class) = result.unanswered_sites.values().next().filter(|_| is_interdependent) {
            result.sites.iter().for_each(|site| _ = result.unanswered_sites.entry(site.number).or_insert(class));
        }
        Ok(result)
    }

    /// `site_indexes` are indexes into the sites of `result`.
    async fn ask_sites(
        &mut self,
        request: &QueryRequest,
        site_indexes: &[usize],
        checks_people_values: bool,
        result: &mut BatchResult,
    ) -> Result<(), QueryError> {
        let asked_sites = Vec::from_iter(site_indexes.iter().map(|&index| &result.sites[index]));
        let subquery = Subquery {
            request: request.clone(),
            principal: self.build_principal(),
            dataset_ids: asked_sites.iter().flat_map(|site| site.read_ids.iter().cloned()).collect(),
            checks_people_values,
        };
        let query = AssertUnwindSafe(self.service.engine.run_subquery(subquery, &self.catalog)).catch_unwind();
        let message = "the evaluation failed with an internal error; see the coordinator's log";
        let findings =
            query.await.unwrap_or_else(|_| Err(QueryError::new(ErrorKind::Internal, "internal", message)))?;
        // A query that meets a replaced dataset is planned again, on a catalog that is not this evaluation's.
        let latest_versions = (findings.catalog_version != self.catalog.version).then(|| {
            let ledger = &self.service.ledger;
            self.service.versions.get_versions(&ledger.get_local_catalog(), list_erased_sites(ledger))
        });
        for number in asked_sites.iter().map(|site| site.number) {
            let (version, counts) = (&self.inputs[number].version, self.failure_counts.entry(number).or_default());
            if let Some(&class) = findings.failed_sites.get(&version.key.0) {
                counts.all += 1;
                counts.unfinished += u32::from(class == FailureClass::Unfinished);
                self.outages.record_failure(&version.key.0, class);
                result.unanswered_sites.insert(number, class);
                result.failed_sites.insert(number);
                continue;
            }
            if findings.queried_sites.contains(&version.key.0) {
                *counts = FailureCounts::default();
                self.outages.record_answer(&version.key.0);
            }
            if latest_versions.as_ref().is_some_and(|latest| latest.find_site(&version.key) != Some(version)) {
                result.unanswered_sites.insert(number, FailureClass::Skipped);
            }
        }
        result.findings.datasets.extend(findings.datasets);
        Ok(())
    }

    /// Stores the counts of the sites that have answered. An error is that of the ledger.
    pub(super) async fn record_result(&mut self, batch: &Batch, result: BatchResult) -> Result<(), QueryError> {
        let BatchResult { sites, findings, unanswered_sites, failed_sites, error } = result;
        let error = error.map(Into::into);
        let mut progress = self.watches[batch.0[0].0].progress.clone();
        let mut inputs =
            Vec::from_iter((0..self.inputs.len()).map(|number| get_site_inputs(&progress.inputs, number).cloned()));
        for site in sites.iter().filter(|site| !unanswered_sites.contains_key(&site.number)) {
            if site.is_affected {
                self.record_counts(batch, site, &findings).await?;
            }
            inputs[site.number] = Some(self.inputs[site.number].clone());
            progress.failed_sites.remove(&site.number);
        }
        progress.failed_sites.extend(failed_sites.into_iter().map(|number| (number, self.inputs[number].fingerprint)));
        (progress.inputs, progress.failed_inputs) = (self.pool.share_inputs(inputs.into_iter()), None);
        let has_class = |class| unanswered_sites.values().any(|&other| other == class);
        if !has_class(FailureClass::Skipped) {
            progress.turn_time = Instant::now();
        }
        let is_active = !has_class(FailureClass::Skipped) && !has_class(FailureClass::Unfinished);
        for &(index, _) in &batch.0 {
            let watch = &mut self.watches[index];
            watch.is_changed |= (is_active && !watch.status.is_active) || watch.status.error != error;
            watch.status.error.clone_from(&error);
            watch.status.is_active |= is_active;
            (watch.progress, watch.is_unsettled) = (progress.clone(), false);
        }
        Ok(())
    }

    pub(super) fn record_error(&mut self, batch: &Batch, error: QueryError) {
        let current_inputs = self.pool.share_inputs(self.inputs.iter().cloned().map(Some));
        if error.is_transient() {
            self.progress.pending_sites.extend(self.inputs.iter().map(|inputs| inputs.version.key.0.clone()));
        }
        for &(index, _) in &batch.0 {
            let watch = &mut self.watches[index];
            watch.progress.turn_time = Instant::now();
            watch.progress.failed_inputs = (!error.is_transient()).then(|| current_inputs.clone());
            if !matches!(error.code, "busy" | "no_quorum") {
                let failure = Some(error.clone().into());
                watch.is_changed |= watch.status.error != failure;
                watch.status.error = failure;
            }
        }
    }
}
