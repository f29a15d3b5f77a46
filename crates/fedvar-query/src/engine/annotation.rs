//! Annotations: counts of lists that have their own budget, and of which only a number and a digest are stored.
//!
//! Nothing is committed as running, so no coordinator takes one over. The client sends its batch again.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fedvar_api::annotation::{AnnotationBatch, AnnotationCheck, AnnotationOptions, MAX_BATCH_LENGTH};
use fedvar_genome::assembly::find_other_assembly;
use fedvar_genome::assembly_names::{find_conflict, parse_assembly_name};
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_results::Submission;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::QueryEngine;
use super::redaction::redact_reason;
use crate::admission::PlanningPermit;
use crate::budget::Budget;
use crate::plan::Purpose;
use crate::request::{AnnotationRecord, StoredRequest, encode_annotation};
use crate::{ErrorKind, QueryError};

/// The variants that a coordinator annotates at one time, which bounds their memory.
const MAX_RUNNING_VARIANT_COUNT: usize = 8 * MAX_BATCH_LENGTH;
const MAX_USER_VARIANT_COUNT: usize = MAX_RUNNING_VARIANT_COUNT / 2;
/// A shorter batch counts as this many variants, for its tasks.
const MIN_COUNTED_LENGTH: usize = 2000;

pub(super) struct AnnotationLimits {
    budget: Budget,
    running_variants: Semaphore,
    user_variants: Mutex<foldhash::HashMap<Name, Weak<Semaphore>>>,
}

impl AnnotationLimits {
    pub fn new(hourly_allele_count: u64) -> Self {
        Self {
            budget: Budget::new("annotated alleles", hourly_allele_count),
            running_variants: Semaphore::new(MAX_RUNNING_VARIANT_COUNT),
            user_variants: Mutex::default(),
        }
    }

    /// Waits in the order of arrival. A user's batches beyond the user's share do not enter that queue.
    async fn reserve_memory(&self, user: &Name, variant_count: usize) -> (OwnedSemaphorePermit, SemaphorePermit<'_>) {
        let user_variants = {
            let mut semaphores = self.user_variants.lock();
            semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
            let semaphore = semaphores.get(user).and_then(Weak::upgrade);
            let semaphore = semaphore.unwrap_or_else(|| Arc::new(Semaphore::new(MAX_USER_VARIANT_COUNT)));
            semaphores.insert(user.clone(), Arc::downgrade(&semaphore));
            semaphore
        };
        let permit_count = variant_count.max(MIN_COUNTED_LENGTH) as u32;
        let user_permit = user_variants.acquire_many_owned(permit_count).await.expect("it is never closed");
        (user_permit, self.running_variants.acquire_many(permit_count).await.expect("it is never closed"))
    }
}

impl QueryEngine {
    /// Refuses a file that its batches would be refused for, or whose contigs are those of another assembly.
    pub fn check_annotation(
        &self,
        options: &AnnotationOptions,
        check: &AnnotationCheck,
        principal: &Principal,
        catalog: &Catalog,
    ) -> Result<(), QueryError> {
        let scope = self.0.scopes.resolve_scope(&options.to_query(), principal, catalog, Purpose::Annotation)?;
        let assembly = &scope.assembly;
        let stated_assembly = check.stated_assembly.as_deref().and_then(parse_assembly_name);
        if let Some(conflict) = stated_assembly.and_then(|stated| find_conflict(stated, scope.get_build_name())) {
            let message = format!("the file's header contradicts assembly {}: {conflict}", assembly.id);
            return Err(QueryError::unanswerable("assembly_mismatch", message));
        }
        // The client names hg19's mitochondrial sequence by its accession, so that only its variants are refused.
        let lengths = check.contig_lengths.iter().map(|(name, &length)| (ContigKey::new(name), length));
        for (key, length) in lengths.filter(|(key, _)| !key.is_mitochondrial()) {
            let expected_length =
                assembly.get_expected_length(&key).or_else(|| scope.unnamed_build?.get_contig_length(&key));
            if let Some(other_name) = expected_length.and_then(|expected| find_other_assembly(&key, length, expected)) {
                let message =
                    format!("contig {key} has {length} bases, as in {other_name}, and not in {}", assembly.id);
                return Err(QueryError::unanswerable("assembly_mismatch", message));
            }
        }
        if scope.lifted_scope.as_deref().unwrap_or(&scope).datasets.is_empty() {
            let message =
                format!("no dataset of assembly {} is selected and open to user {}", assembly.id, principal.user);
            return Err(QueryError::unanswerable("no_coverage", message));
        }
        self.0.annotation_limits.budget.check_amount(&principal.user, check.allele_count)
    }

    /// Returns the annotation of the variant on each line of `text`, once the audit log has the request.
    pub async fn annotate_variants(
        &self,
        options: &AnnotationOptions,
        text: &str,
        principal: Principal,
    ) -> Result<AnnotationBatch, QueryError> {
        let refuse =
            |cause| QueryError::new(ErrorKind::Unavailable, "unavailable", format!("this coordinator {cause}"));
        let outcome = tokio::select! {
            biased;
            outcome = self.run_annotation(options, text, principal) => outcome,
            () = self.0.draining.cancelled() => Err(refuse("is shutting down")),
            () = self.wait_until_isolated() => Err(refuse("cannot reach the workers")),
        };
        outcome.inspect_err(|error| self.0.metrics.record_refusal(error))
    }

    async fn run_annotation(
        &self,
        options: &AnnotationOptions,
        text: &str,
        principal: Principal,
    ) -> Result<AnnotationBatch, QueryError> {
        let (limits, user, variant_count) = (&self.0.annotation_limits, principal.user.clone(), text.lines().count());
        if variant_count > MAX_BATCH_LENGTH {
            let message = format!("the body has {variant_count} lines, and the limit is {MAX_BATCH_LENGTH}");
            return Err(QueryError::too_large(message));
        }
        limits.budget.check_amount(&user, variant_count as u64)?;
        self.0.results.request_admission(&user).await?;
        let _memory = limits.reserve_memory(&user, variant_count).await;

        let mut stored_request = StoredRequest { principal, request: options.to_query() };
        let record = AnnotationRecord { variant_count, digest: blake3::hash(text.as_bytes()).into() };
        let request = encode_annotation(&stored_request, record);
        stored_request.request.variants = Some(text.lines().map(str::to_owned).collect());
        // The batch can have waited for minutes.
        let catalog = self.0.ledger.read_catalog().await?;
        let plan =
            self.plan_request(&stored_request, &catalog, Purpose::Annotation, &PlanningPermit::UNRESERVED).await?;

        // Other batches can have used the budget while this one waited.
        limits.budget.check_amount(&user, variant_count as u64)?;
        let (id, submitted_at_unix_ms) = (self.0.ledger.create_query_id(), self.0.ledger.get_unix_time_ms());
        let query = self.admit_query(id, stored_request, plan, Duration::ZERO)?;
        limits.budget.charge_amount(&user, variant_count as u64);
        let sites = Default::default();
        let submission = Submission { id, owner: user, idempotency_key: None, submitted_at_unix_ms, request, sites };
        query.submission.get_or_init(|| submission);
        let answer = self.compute_unstored_answer(&query).await?;
        self.record_unstored_query(&query).await?;

        let mut batch = answer.to_annotations(&query.get_progress().plan);
        for (site_id, reason) in &mut batch.status.incomplete_reasons {
            redact_reason(site_id, reason, &query.stored_request.principal.role);
        }
        Ok(batch)
    }
}
