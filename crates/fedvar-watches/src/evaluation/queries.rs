//! Runs the queries of one batch of watches. They borrow nothing, so they can outlast their evaluation.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use fedvar_api::query::QueryRequest;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_query::{ErrorKind, FailureClass, Findings, QueryError, Subquery};
use futures::FutureExt;

use crate::Watches;
use crate::batches::{DueSite, depends_on_all_sites};
use crate::progress::{SiteFailure, SiteInputs};
use crate::sites::list_erased_sites;

/// How often one batch halves the datasets of a site. That finds four unusable ones among 256.
const MAX_DIVISION_COUNT: u32 = 32;
/// Each query for which a site has lacked time multiplies the watch's next timeout by this.
const TIMEOUT_FACTOR: u32 = 4;

/// What a batch has of its due sites.
#[derive(Default)]
pub(super) struct BatchResult {
    /// It, its time and `inputs` are those of the evaluation that started the queries.
    pub catalog: Arc<Catalog>,
    pub catalog_time_ms: u64,
    /// By site number.
    pub inputs: Arc<[SiteInputs]>,
    pub sites: Vec<DueSite>,
    /// The query checks the values of `people`, unless a site does not answer.
    pub needs_value_check: bool,
    pub findings: Findings,
    /// By number, the sites whose counts stay as they are, each with its failure or with that of a site that it needs.
    pub unanswered_sites: BTreeMap<usize, FailureClass>,
    /// The number of each site that a query has asked, and its failure, in order.
    pub responses: Vec<(usize, Option<FailureClass>)>,
    /// The datasets whose counts stay as they are, although their site's other datasets can have answered.
    pub unusable_ids: BTreeSet<Name>,
    /// That of a site that is too slow for the query.
    pub site_error: Option<QueryError>,
    /// That of the batch's query. It voids the other results.
    pub query_error: Option<QueryError>,
}

impl BatchResult {
    /// Visits the due sites whose counts it replaces, unless they fail later.
    pub fn iter_answering_sites(&self) -> impl Iterator<Item = &DueSite> {
        self.sites.iter().filter(|site| !self.unanswered_sites.contains_key(&site.number))
    }

    pub fn has_all_answers(&self) -> bool {
        self.unanswered_sites.is_empty() && self.unusable_ids.is_empty()
    }

    pub fn get_site_id(&self, number: usize) -> &Name {
        &self.inputs[number].version.key.0
    }
}

/// What one query reads: the number and some datasets of each site.
type Reads = Vec<(usize, Vec<Name>)>;

pub(super) struct BatchQuery {
    pub service: Watches,
    pub principal: Principal,
    pub request: QueryRequest,
    pub expected_variants: Vec<String>,
    pub checks_people_values: bool,
    /// The earlier failures of the batch, by site number.
    pub failed_sites: BTreeMap<usize, SiteFailure>,
    pub result: BatchResult,
}

impl BatchQuery {
    pub async fn compute_result(mut self) -> BatchResult {
        if !depends_on_all_sites(&self.request) || self.result.unanswered_sites.is_empty() {
            self.result.query_error = self.ask_sites().await.err();
        }
        self.result
    }

    /// Halves a query that fails for a slow site or for an unusable dataset, so that the others answer without it.
    async fn ask_sites(&mut self) -> Result<(), QueryError> {
        let sites = self.result.sites.iter().filter(|site| !site.read_ids.is_empty());
        let mut queue = vec![Reads::from_iter(sites.map(|site| (site.number, site.read_ids.clone())))];
        let (can_divide, mut division_counts) = (!depends_on_all_sites(&self.request), BTreeMap::<usize, u32>::new());
        while let Some(mut reads) = queue.pop() {
            reads.retain(|(number, _)| !self.result.unanswered_sites.contains_key(number));
            if reads.is_empty() {
                continue;
            }
            let failures = match self.run_query(&reads).await {
                Err(error) if error.code == "plan_too_large" && can_divide => {
                    if let [(number, _)] = reads[..] {
                        self.result.unanswered_sites.insert(number, FailureClass::UnusableData);
                        self.result.site_error = Some(error);
                    } else {
                        queue.extend([reads.split_off(reads.len() / 2), reads]);
                    }
                    continue;
                }
                failures => failures?,
            };
            for (number, mut ids) in reads {
                let Some(&class) = failures.get(&number) else { continue };
                let division_count = division_counts.entry(number).or_default();
                if class != FailureClass::UnusableData || !can_divide {
                    self.result.unanswered_sites.insert(number, class);
                } else if ids.len() > 1 && *division_count < MAX_DIVISION_COUNT {
                    *division_count += 1;
                    queue.extend([ids.split_off(ids.len() / 2), ids].map(|ids| vec![(number, ids)]));
                } else {
                    self.result.unusable_ids.extend(ids);
                }
            }
        }
        Ok(())
    }

    /// Adds the query's findings to the result, and returns by number the sites of `reads` that have not answered.
    async fn run_query(&mut self, reads: &Reads) -> Result<BTreeMap<usize, FailureClass>, QueryError> {
        let failures = reads.iter().filter_map(|(number, _)| self.failed_sites.get(number));
        let unfinished_count = failures.map(|failure| failure.unfinished_count).max().unwrap_or(0);
        let subquery = Subquery {
            timeout_factor: TIMEOUT_FACTOR.saturating_pow(unfinished_count),
            request: self.request.clone(),
            principal: self.principal.clone(),
            dataset_ids: reads.iter().flat_map(|(_, ids)| ids.iter().cloned()).collect(),
            checks_people_values: std::mem::take(&mut self.checks_people_values),
            expected_variants: self.expected_variants.clone(),
        };
        let (Watches { engine, ledger, versions, .. }, result) = (&self.service, &mut self.result);
        let query = AssertUnwindSafe(engine.run_subquery(subquery, &result.catalog)).catch_unwind();
        let message = "the evaluation failed with an internal error; see the coordinator's log";
        let findings =
            query.await.unwrap_or_else(|_| Err(QueryError::new(ErrorKind::Internal, "internal", message)))?;
        // A query that meets a replaced dataset is planned again, on a catalog that is not this evaluation's.
        let latest_versions = (findings.catalog_version != result.catalog.version)
            .then(|| versions.get_versions(&ledger.get_local_catalog(), list_erased_sites(ledger)));
        let mut failures = BTreeMap::new();
        for &(number, _) in reads {
            let version = &result.inputs[number].version;
            if let Some(&class) = findings.failed_sites.get(&version.key.0) {
                engine.get_outages().record_failure(&version.key.0, class);
                result.responses.extend((class != FailureClass::Skipped).then_some((number, Some(class))));
                failures.insert(number, class);
                continue;
            }
            if findings.queried_sites.contains(&version.key.0) {
                engine.get_outages().record_answer(&version.key.0);
                result.responses.push((number, None));
            }
            if latest_versions.as_ref().is_some_and(|latest| latest.find_site(&version.key) != Some(version)) {
                failures.insert(number, FailureClass::Skipped);
            }
        }
        result.findings.datasets.extend(findings.datasets);
        Ok(failures)
    }
}
