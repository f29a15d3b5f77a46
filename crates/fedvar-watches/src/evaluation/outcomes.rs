//! Turns the result of a batch into the progress and the status of its watches.

use fedvar_query::{FailureClass, QueryError};
use tokio::time::Instant;

use super::Evaluation;
use super::reads::BatchResult;
use crate::batches::Batch;
use crate::progress::get_site_inputs;

impl Evaluation<'_> {
    /// Stores the counts of the sites that have answered. An error is that of the ledger.
    pub(super) async fn record_result(&mut self, batch: &Batch, result: BatchResult) -> Result<(), QueryError> {
        let BatchResult {
            sites,
            findings,
            unanswered_sites,
            failed_sites,
            unfinished_sites,
            unusable_ids,
            error,
            warning,
        } = result;
        let error = error.map(Into::into);
        let mut progress = self.watches[batch.0[0].0].progress.clone();
        let mut inputs =
            Vec::from_iter((0..self.inputs.len()).map(|number| get_site_inputs(&progress.inputs, number).cloned()));
        for site in sites.iter().filter(|site| !unanswered_sites.contains_key(&site.number)) {
            if site.is_affected {
                self.record_counts(batch, site, &findings, &unusable_ids).await?;
            }
            inputs[site.number] =
                Some(self.inputs[site.number].without_datasets(&unusable_ids, &site.reduced_ids, &self.groups));
            progress.failed_sites.remove(&site.number);
        }
        for number in failed_sites {
            let failure = progress.failed_sites.entry(number).or_default();
            failure.fingerprint = self.inputs[number].fingerprint;
            failure.unfinished_count += u32::from(unfinished_sites.contains(&number));
        }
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
            if warning.is_some() || !has_class(FailureClass::Skipped) {
                watch.is_changed |= watch.status.warning != warning;
                watch.status.warning.clone_from(&warning);
            }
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
