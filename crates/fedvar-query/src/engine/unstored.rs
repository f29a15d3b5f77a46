//! Queries that the service runs for a user. They are audited, but get no stored result, and only their caller charges a budget.

use std::time::Duration;

use fedvar_api::query::{QueryRequest, SiteDetail};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_protocol::task::WorkClass;
use fedvar_results::Submission;

use super::QueryEngine;
use super::running::RunningQuery;
use crate::admission::PlanSize;
use crate::plan::{Plan, Purpose, TargetForm};
use crate::request::{StoredRequest, encode_redacted, replace_entries};
use crate::{Findings, QueryError, Reservation};

const MAX_SUBQUERY_TIMEOUT: Duration = Duration::from_secs(3600);

pub struct ResolvedRequest {
    pub normalized_request: QueryRequest,
    /// As the audit log would have it. A `target` that is a variant or a region is in the field of that name.
    pub redacted_request: QueryRequest,
    /// The target is one allele, so it can also be an entry of `variants`.
    pub is_single_variant: bool,
    pub locus_count: u64,
}

/// A `count` that was accepted earlier, for some of its datasets.
pub struct Subquery {
    pub request: QueryRequest,
    pub principal: Principal,
    /// They replace the request's selection of sites and datasets.
    pub dataset_ids: Vec<Name>,
    pub checks_people_values: bool,
    /// Unless it is empty, the query fails if its variants resolve to others.
    pub expected_variants: Vec<String>,
    /// Multiplies the default timeout, up to an hour.
    pub timeout_factor: u32,
}

fn check_entries(plan: &Plan) -> Result<(), QueryError> {
    let TargetForm::VariantList(entries) = &plan.target.form else { return Ok(()) };
    entries.iter().try_for_each(|(_, locus)| locus.clone().map(drop))
}

impl QueryEngine {
    /// Checks `request` without reading a site. An error in any entry of a list refuses it.
    pub async fn resolve_request(
        &self,
        request: QueryRequest,
        principal: Principal,
        catalog: &Catalog,
    ) -> Result<ResolvedRequest, QueryError> {
        let (queues, size) = (&self.0.planning_queues, PlanSize::from_request(&request));
        let _queued_request = queues.queue_request(&principal.user, size)?;
        let permit = queues.client_pool.acquire_permit(&principal.user, size).await?;
        let stored_request = StoredRequest { principal, request };
        let plan = self.plan_request(&stored_request, catalog, Purpose::Query, &permit).await?;
        check_entries(&plan)?;
        let mut request = stored_request.request;
        replace_entries(&mut request, &plan.target.redacted_entries);
        let is_single_variant = matches!(plan.target.form, TargetForm::Variant);
        // Without a reference, the kind of a text depends on the contigs of the consulted datasets.
        if is_single_variant {
            request.variant = request.variant.or(request.target.take());
        } else if plan.echo.region.is_some() {
            request.region = request.region.or(request.target.take());
        }
        let locus_count = plan.target.loci.len() as u64;
        Ok(ResolvedRequest { normalized_request: plan.echo, redacted_request: request, is_single_variant, locus_count })
    }

    /// Takes `locus_count` from the hourly budget of variants of `user`, or refuses it.
    pub fn reserve_variants(&self, user: &Name, locus_count: u64) -> Result<Reservation, QueryError> {
        self.0.variant_budget.check_amount(user, locus_count)?;
        Ok(self.0.variant_budget.reserve_amount(user, locus_count))
    }

    /// Waits for its turn instead of being refused. An error in any entry of a list fails it.
    ///
    /// The audit log has the request with its own selection, because that of a subquery can tell where its hits are.
    pub async fn run_subquery(&self, subquery: Subquery, catalog: &Catalog) -> Result<Findings, QueryError> {
        let Subquery { request, principal, dataset_ids, checks_people_values, expected_variants, timeout_factor } =
            subquery;
        let pool = &self.0.planning_queues.background_pool;
        let planning_permit = pool.acquire_permit(&principal.user, PlanSize::from_request(&request)).await?;
        let audited_request = StoredRequest { principal, request };
        let request = QueryRequest {
            sites: None,
            exclude_sites: None,
            datasets: Some(dataset_ids.iter().map(Name::to_string).collect()),
            // A probe then sums no datasets.
            include_datasets: true,
            site_detail: Some(SiteDetail::Hits),
            ..audited_request.request.clone()
        };
        let stored_request = StoredRequest { principal: audited_request.principal.clone(), request };
        let mut plan = self.plan_request(&stored_request, catalog, Purpose::Subquery, &planning_permit).await?;
        check_entries(&plan)?;
        let variants = plan.echo.variant.iter().chain(plan.echo.variants.iter().flatten());
        if let Some((expected, actual)) =
            expected_variants.iter().zip(variants).find(|(expected, actual)| expected != actual)
        {
            let message = format!("the target that was {expected} is now {actual}, because the assembly has changed");
            return Err(QueryError::unanswerable("target_changed", message));
        }
        let position = self.0.tuning.panicking_watch_position;
        assert!(
            position == 0
                || plan
                    .target
                    .loci
                    .iter()
                    .all(|locus| locus.variant.as_ref().is_none_or(|variant| variant.position != position)),
            "injected panic"
        );
        plan.checks_people_values = checks_people_values;
        // Nobody waits for it, and a registration starts one for each user who has watches.
        plan.class = plan.class.max(WorkClass::Batch);
        plan.timeout = plan.timeout.saturating_mul(timeout_factor).min(MAX_SUBQUERY_TIMEOUT);
        let request = encode_redacted(&audited_request, &plan.target.redacted_entries);
        let owner = audited_request.principal.user;
        let permit = self.0.admission.wait_for_admission(&owner, &plan, &self.0.directory).await?;
        drop(planning_permit);
        let (id, submitted_at_unix_ms) = (self.0.ledger.create_query_id(), self.0.ledger.get_unix_time_ms());
        let query = self.create_running_query(id, stored_request, plan, Duration::ZERO, permit);
        let sites = Default::default();
        query.submission.get_or_init(|| Submission {
            id,
            owner,
            idempotency_key: None,
            submitted_at_unix_ms,
            request,
            sites,
        });
        let answer = self.compute_unstored_answer(&query).await?;
        self.record_unstored_query(&query).await?;
        let (plan, sites) = (&query.get_progress().plan, answer.sites.iter());
        Ok(Findings {
            catalog_version: plan.catalog_version,
            queried_sites: plan.list_queried_sites().map(|site| site.id.clone()).collect(),
            failed_sites: sites
                .filter(|site| site.failure.is_some())
                .map(|site| (site.id.clone(), site.failure_class))
                .collect(),
            datasets: answer.findings,
        })
    }

    /// Stores the audit record of a query that has ended, unless its reads have done so.
    pub(super) async fn record_unstored_query(&self, query: &RunningQuery) -> Result<(), QueryError> {
        if !query.has_early_record() {
            let submission = self.build_submission(query).expect("the submission is set");
            self.0.results.record_started_query(submission).await?;
        }
        Ok(())
    }
}
