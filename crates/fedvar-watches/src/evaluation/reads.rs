//! Runs the query of one batch of watches, at the sites that are due and can be asked.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;

use fedvar_api::query::{QueryFailure, QueryRequest};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::Catalog;
use fedvar_query::{ErrorKind, FailureClass, Findings, QueryError, Subquery};
use futures::FutureExt;

use super::Evaluation;
use crate::batches::{Batch, DueSite, depends_on_all_sites, list_due_sites};
use crate::progress::{WatchInputs, WatchProgress};
use crate::sites::list_erased_sites;

/// After this many consecutive failures of a site, one evaluation leaves its further ones to the next.
const MAX_FAILURE_COUNT: u32 = 3;
/// How often one batch halves the datasets of a site. That finds four unusable ones among 256.
const MAX_DIVISION_COUNT: u32 = 32;
/// Each query for which a site has lacked time multiplies the watch's next timeout by this.
const TIMEOUT_FACTOR: u32 = 4;

/// The consecutive failures of one site in one evaluation.
#[derive(Clone, Copy, Default)]
pub(super) struct FailureCounts {
    all: u32,
    /// Each of these has cost a whole timeout.
    unfinished: u32,
}

/// What a batch has of its due sites.
#[derive(Default)]
pub(super) struct BatchResult {
    pub sites: Vec<DueSite>,
    pub findings: Findings,
    /// By number, the sites whose counts stay as they are, each with its failure or with that of a site that it needs.
    pub unanswered_sites: BTreeMap<usize, FailureClass>,
    /// The numbers of the sites that were asked and have failed, in any dataset.
    pub failed_sites: BTreeSet<usize>,
    /// Those of them that have lacked time.
    pub unfinished_sites: BTreeSet<usize>,
    /// The datasets whose counts stay as they are, although their site's other datasets can have answered.
    pub unusable_ids: BTreeSet<Name>,
    /// That of a site that is too slow for the query.
    pub error: Option<QueryError>,
    /// Why the watches miss events at a site that is up.
    pub warning: Option<QueryFailure>,
}

/// What one query reads: the number and some datasets of each site.
type Reads = Vec<(usize, Vec<Name>)>;

/// Returns the warning of a watch whose `sites` or `datasets` the catalog no longer has.
fn check_selection(request: &QueryRequest, catalog: &Catalog) -> Option<QueryFailure> {
    let is_lost = |ids: &Option<Vec<String>>, exists: &dyn Fn(&str) -> bool| {
        ids.as_ref().is_some_and(|ids| !ids.iter().any(|id| exists(id)))
    };
    let (code, field) = if is_lost(&request.sites, &|id| catalog.sites.contains_key(id)) {
        ("unknown_site", "sites")
    } else if is_lost(&request.datasets, &|id| catalog.datasets.contains_key(id)) {
        ("unknown_dataset", "datasets")
    } else {
        return None;
    };
    Some(QueryFailure { code: code.into(), message: format!("no entry of {field} is registered any longer") })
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
            let failure = watch.progress.failed_sites.get(&number);
            let has_failed = failure.is_some_and(|failure| failure.fingerprint == self.inputs[number].fingerprint);
            if has_failed || !asks_all_sites {
                obstacles.extend(self.find_obstacle(number, has_failed).map(|class| (number, class)));
            }
        }
        let mut result = BatchResult { sites, unanswered_sites: obstacles, ..BatchResult::default() };
        if !is_interdependent || result.unanswered_sites.is_empty() {
            let checks_people_values = checks_people_values && result.unanswered_sites.is_empty();
            self.ask_sites((batch, &request), checks_people_values, &mut result).await?;
        }
        let numbers = result.unanswered_sites.keys().chain(&result.failed_sites);
        for version in numbers.map(|&number| &self.inputs[number].version).filter(|version| !version.is_paused) {
            self.progress.pending_sites.insert(version.key.0.clone());
        }
        let gap = self.describe_gaps(&result, &self.watches[batch.0[0].0].progress, is_interdependent);
        result.warning = gap.or_else(|| check_selection(&request, &self.catalog));
        if let Some(&class) = result.unanswered_sites.values().next().filter(|_| is_interdependent) {
            result.sites.iter().for_each(|site| _ = result.unanswered_sites.entry(site.number).or_insert(class));
        }
        Ok(result)
    }

    fn describe_gaps(
        &self,
        result: &BatchResult,
        progress: &WatchProgress,
        is_interdependent: bool,
    ) -> Option<QueryFailure> {
        let mut awaited_sites = result.unanswered_sites.iter().filter(|(_, class)| **class != FailureClass::Skipped);
        let (code, message) = if let Some((&number, _)) = awaited_sites.next().filter(|_| is_interdependent) {
            let id = self.get_site_id(number);
            (
                "incomplete_sites",
                format!("max_carrier_frequency needs all sites, so no site gives an event until site {id} answers"),
            )
        } else if let Some(&number) =
            result.unfinished_sites.iter().find(|&&number| progress.get_unfinished_count(number) > 0)
        {
            let id = self.get_site_id(number);
            (
                "incomplete_sites",
                format!("site {id} has repeatedly not answered in time, and gives no event until it does"),
            )
        } else {
            let id = result.unusable_ids.first()?;
            (
                "unusable_dataset",
                format!("dataset {id} cannot be read, and gives no event until it can; a query names the cause"),
            )
        };
        Some(QueryFailure { code: code.into(), message })
    }

    /// Halves a query that fails for a slow site or for an unusable dataset, so that the others answer without it.
    async fn ask_sites(
        &mut self,
        (batch, request): (&Batch, &QueryRequest),
        mut checks_people_values: bool,
        result: &mut BatchResult,
    ) -> Result<(), QueryError> {
        let sites = result.sites.iter().filter(|site| !site.read_ids.is_empty());
        let mut queue = vec![Reads::from_iter(sites.map(|site| (site.number, site.read_ids.clone())))];
        let (can_divide, mut division_counts) = (!depends_on_all_sites(request), BTreeMap::<usize, u32>::new());
        while let Some(mut reads) = queue.pop() {
            reads.retain(|(number, _)| !result.unanswered_sites.contains_key(number));
            if reads.is_empty() {
                continue;
            }
            let progress = &self.watches[batch.0[0].0].progress;
            let unfinished_counts = reads.iter().map(|&(number, _)| progress.get_unfinished_count(number));
            let subquery = Subquery {
                timeout_factor: TIMEOUT_FACTOR.saturating_pow(unfinished_counts.max().unwrap_or(0)),
                request: request.clone(),
                principal: self.build_principal(),
                dataset_ids: reads.iter().flat_map(|(_, ids)| ids.iter().cloned()).collect(),
                checks_people_values: std::mem::take(&mut checks_people_values),
                expected_variants: batch.list_unpinned_variants(),
            };
            let failures = match self.run_query(subquery, &reads, &mut result.findings).await {
                Err(error) if error.code == "plan_too_large" && can_divide => {
                    if let [(number, _)] = reads[..] {
                        result.unanswered_sites.insert(number, FailureClass::UnusableData);
                        result.error = Some(error);
                    } else {
                        queue.extend([reads.split_off(reads.len() / 2), reads]);
                    }
                    continue;
                }
                failures => failures?,
            };
            for (number, mut ids) in reads {
                let Some(&class) = failures.get(&number) else { continue };
                result.failed_sites.extend((class != FailureClass::Skipped).then_some(number));
                result.unfinished_sites.extend((class == FailureClass::Unfinished).then_some(number));
                let division_count = division_counts.entry(number).or_default();
                if class != FailureClass::UnusableData || !can_divide {
                    result.unanswered_sites.insert(number, class);
                } else if ids.len() > 1 && *division_count < MAX_DIVISION_COUNT {
                    *division_count += 1;
                    queue.extend([ids.split_off(ids.len() / 2), ids].map(|ids| vec![(number, ids)]));
                } else {
                    result.unusable_ids.extend(ids);
                }
            }
        }
        Ok(())
    }

    /// Adds the query's findings to `all_findings`, and returns by number the sites of `reads` that have not answered.
    async fn run_query(
        &mut self,
        subquery: Subquery,
        reads: &Reads,
        all_findings: &mut Findings,
    ) -> Result<BTreeMap<usize, FailureClass>, QueryError> {
        let query = AssertUnwindSafe(self.service.engine.run_subquery(subquery, &self.catalog)).catch_unwind();
        let message = "the evaluation failed with an internal error; see the coordinator's log";
        let findings =
            query.await.unwrap_or_else(|_| Err(QueryError::new(ErrorKind::Internal, "internal", message)))?;
        // A query that meets a replaced dataset is planned again, on a catalog that is not this evaluation's.
        let latest_versions = (findings.catalog_version != self.catalog.version).then(|| {
            let ledger = &self.service.ledger;
            self.service.versions.get_versions(&ledger.get_local_catalog(), list_erased_sites(ledger))
        });
        let mut failures = BTreeMap::new();
        for &(number, _) in reads {
            let (version, counts) = (&self.inputs[number].version, self.failure_counts.entry(number).or_default());
            if let Some(&class) = findings.failed_sites.get(&version.key.0) {
                counts.all += 1;
                counts.unfinished += u32::from(class == FailureClass::Unfinished);
                self.outages.record_failure(&version.key.0, class);
                failures.insert(number, class);
                continue;
            }
            if findings.queried_sites.contains(&version.key.0) {
                *counts = FailureCounts::default();
                self.outages.record_answer(&version.key.0);
            }
            if latest_versions.as_ref().is_some_and(|latest| latest.find_site(&version.key) != Some(version)) {
                failures.insert(number, FailureClass::Skipped);
            }
        }
        all_findings.datasets.extend(findings.datasets);
        Ok(failures)
    }
}
