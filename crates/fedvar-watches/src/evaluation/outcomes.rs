//! Turns the result of a batch into the progress and the status of its watches.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_api::query::{QueryFailure, QueryRequest};
use fedvar_protocol::catalog::Catalog;
use fedvar_query::{FailureClass, QueryError};
use tokio::time::Instant;

use super::queries::BatchResult;
use super::{Evaluation, Watch};
use crate::batches::{Batch, depends_on_all_sites};
use crate::progress::{SiteInputs, WatchInputs, get_site_inputs};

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

/// Returns why `watch` misses events after `result`, although its query does not fail.
fn describe_gaps(watch: &Watch, request: &QueryRequest, result: &BatchResult) -> Option<QueryFailure> {
    let find_site = |is_selected: &dyn Fn(usize, FailureClass) -> bool| {
        let site = result.unanswered_sites.iter().find(|&(&number, &class)| is_selected(number, class));
        site.map(|(&number, _)| result.get_site_id(number))
    };
    let is_needed = |_, class| depends_on_all_sites(request) && class != FailureClass::Skipped;
    let is_slow = |number, class| class == FailureClass::Unfinished && watch.progress.get_unfinished_count(number) > 0;
    let (code, message) = if let Some(id) = find_site(&is_needed) {
        let message =
            format!("max_carrier_frequency needs all sites, so no site gives an event until site {id} answers");
        ("incomplete_sites", message)
    } else if let Some(id) = find_site(&is_slow) {
        ("incomplete_sites", format!("site {id} has repeatedly not answered in time, and gives no event until it does"))
    } else {
        let id = result.unusable_ids.first()?;
        (
            "unusable_dataset",
            format!("dataset {id} cannot be read, and gives no event until it can; a query names the cause"),
        )
    };
    Some(QueryFailure { code: code.into(), message })
}

impl Evaluation<'_> {
    /// Stores the counts of the sites that have answered. An error is that of the ledger.
    pub(super) async fn record_result(&mut self, batch: &Batch, result: BatchResult) -> Result<(), QueryError> {
        let (request, members) = (batch.0[0].build_request(), self.list_members(batch));
        // The comparison reads the committed counts, and a background read can have given later ones just before.
        if members.iter().any(|member| self.watches[member.watch_index].is_changed) {
            self.commit_changes().await?;
        }
        let is_void = depends_on_all_sites(&request) && !result.unanswered_sites.is_empty();
        let mut new_inputs = BTreeMap::new();
        for site in result.iter_answering_sites().filter(|_| !is_void) {
            if site.is_affected {
                self.record_counts(&members, site, &result).await?;
            }
            let inputs =
                result.inputs[site.number].without_datasets(&result.unusable_ids, &site.reduced_ids, &self.groups);
            new_inputs.insert(site.number, inputs);
        }
        let failures = BTreeSet::from_iter(
            result.responses.iter().filter(|(_, class)| class.is_some()).map(|&(number, _)| number),
        );
        for &number in result.unanswered_sites.keys().chain(&failures) {
            if !result.inputs[number].version.is_paused {
                let id = result.get_site_id(number);
                let class = result.unanswered_sites.get(&number).filter(|&&class| class != FailureClass::UnusableData);
                self.progress.pending_sites.insert(id.clone());
                self.progress.unanswered_sites.extend(class.map(|_| id.clone()));
            }
        }
        let has_class = |class| result.unanswered_sites.values().any(|&other| other == class);
        let (is_whole, error) = (!has_class(FailureClass::Skipped), result.site_error.clone().map(Into::into));
        let is_active = is_whole && !has_class(FailureClass::Unfinished);
        let (selection_warning, turn_time) = (check_selection(&request, &self.catalog), Instant::now());
        // Those of the previous member before and after, which are usually those of all.
        let mut replacement: Option<(WatchInputs, WatchInputs)> = None;
        for member in members {
            let watch = &mut self.watches[member.watch_index];
            let warning = describe_gaps(watch, &request, &result).or_else(|| selection_warning.clone());
            let Watch { status, progress, .. } = watch;
            replacement.take_if(|(earlier, _)| !WatchInputs::ptr_eq(earlier, &progress.inputs));
            let (_, inputs) = replacement.get_or_insert_with(|| {
                let get_inputs =
                    |number| new_inputs.get(&number).or(get_site_inputs(&progress.inputs, number)).cloned();
                (progress.inputs.clone(), self.pool.share_inputs((0..self.inputs.len()).map(get_inputs)))
            });
            (progress.inputs, progress.failed_inputs) = (inputs.clone(), None);
            progress.failed_sites.retain(|number, _| !new_inputs.contains_key(number));
            for &number in &failures {
                let failure = progress.failed_sites.entry(number).or_default();
                failure.fingerprint = result.inputs[number].fingerprint;
                failure.unfinished_count +=
                    u32::from(result.unanswered_sites.get(&number) == Some(&FailureClass::Unfinished));
            }
            if is_whole {
                progress.turn_time = turn_time;
            }
            // A site that was left out can be the cause of the earlier ones.
            for (stored, current) in [(&mut status.error, &error), (&mut status.warning, &warning)] {
                if (is_whole || current.is_some()) && stored != current {
                    (*stored, watch.is_changed) = (current.clone(), true);
                }
            }
            if result.needs_value_check {
                watch.is_changed |= status.has_unchecked_values == result.has_all_answers();
                status.has_unchecked_values = !result.has_all_answers();
            }
            self.has_work_left |= status.has_unchecked_values && result.has_all_answers();
            watch.is_changed |= is_active && !status.is_active;
            status.is_active |= is_active;
            (watch.is_unsettled, watch.is_delayed) = (false, !is_active);
            if is_active && status.delay_start_ms.is_some() {
                status.delay_start_ms = (result.inputs != self.inputs).then_some(result.catalog_time_ms);
                watch.is_changed = true;
            }
        }
        Ok(())
    }

    /// Gives each watch that this evaluation leaves unfinished a delay, from `start_ms` unless it has one.
    pub(super) fn record_delays(&mut self, start_ms: u64) {
        for Watch { status, progress, is_delayed, is_changed, .. } in &mut self.watches {
            let is_delayed = *is_delayed || !progress.reserved_sites.is_empty();
            if is_delayed != status.delay_start_ms.is_some() {
                (status.delay_start_ms, *is_changed) = (is_delayed.then_some(start_ms), true);
            }
        }
    }

    /// `inputs` are those at which the batch's query has failed.
    pub(super) fn record_error(&mut self, batch: &Batch, inputs: &[SiteInputs], error: QueryError) {
        let failed_inputs = self.pool.share_inputs(inputs.iter().cloned().map(Some));
        if error.is_transient() {
            let ids = inputs.iter().map(|inputs| inputs.version.key.0.clone());
            self.progress.pending_sites.extend(ids.clone());
            self.progress.unanswered_sites.extend(ids);
        }
        for member in self.list_members(batch) {
            let watch = &mut self.watches[member.watch_index];
            (watch.progress.turn_time, watch.is_delayed) = (Instant::now(), error.is_transient());
            watch.progress.failed_inputs = (!error.is_transient()).then(|| failed_inputs.clone());
            if !matches!(error.code, "busy" | "no_quorum") {
                let failure = Some(error.clone().into());
                watch.is_changed |= watch.status.error != failure;
                watch.status.error = failure;
            }
        }
    }
}
