//! Queries that the service runs for a user. They are audited, but get no stored result and use no budget.

use std::time::Duration;

use fedvar_api::query::{QueryDocument, QueryRequest};
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_protocol::task::WorkClass;
use fedvar_results::Submission;

use super::QueryEngine;
use super::running::RunningQuery;
use crate::QueryError;
use crate::answer::{StoredDocument, render_document};
use crate::plan::{Purpose, TargetForm};
use crate::request::{StoredRequest, encode_redacted};

pub struct ResolvedRequest {
    pub normalized_request: QueryRequest,
    /// The target is one allele, so it can also be an entry of `variants`.
    pub is_single_variant: bool,
}

impl QueryEngine {
    /// Checks `request` without reading a site. An error in any entry of a list refuses it.
    pub async fn resolve_request(
        &self,
        request: QueryRequest,
        principal: Principal,
        catalog: &Catalog,
    ) -> Result<ResolvedRequest, QueryError> {
        let stored_request = StoredRequest { principal, request };
        let _permit = self.0.planning_queues.acquire_permit(&stored_request).await?;
        let plan = self.plan_query(&stored_request, catalog).await?;
        if let TargetForm::VariantList(entries) = &plan.target.form {
            entries.iter().try_for_each(|(_, locus)| locus.clone().map(drop))?;
        }
        let is_single_variant = matches!(plan.target.form, TargetForm::Variant);
        Ok(ResolvedRequest { normalized_request: plan.echo, is_single_variant })
    }

    /// Returns the terminal document of `request`, which must not ask for rows, once the audit log has it.
    pub async fn run_unstored_query(
        &self,
        request: QueryRequest,
        principal: Principal,
        catalog: &Catalog,
        checks_people_values: bool,
    ) -> Result<QueryDocument, QueryError> {
        let (owner, stored_request) = (principal.user.clone(), StoredRequest { principal, request });
        let planning_permit = self.0.planning_queues.acquire_permit(&stored_request).await?;
        let mut plan = self.plan_request(&stored_request, catalog, Purpose::Subquery).await?;
        plan.checks_people_values = checks_people_values;
        // Nobody waits for it, and a registration starts one for each user who has watches.
        plan.class = plan.class.max(WorkClass::Batch);
        drop(planning_permit);
        let request = encode_redacted(&stored_request, &plan.target.redacted_entries);
        let (id, submitted_at_unix_ms) = (self.0.ledger.create_query_id(), self.0.ledger.get_unix_time_ms());
        let query = self.admit_query(id, stored_request, plan, Duration::ZERO)?;
        let sites = Default::default();
        query.submission.get_or_init(|| Submission {
            id,
            owner,
            idempotency_key: None,
            submitted_at_unix_ms,
            request,
            sites,
        });
        let outcome = self.clone().compute_outcome(query.clone()).await?;
        self.record_unstored_query(&query).await?;
        Ok(render_document(id.to_string(), StoredDocument::decode(&outcome.document)?, None))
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
