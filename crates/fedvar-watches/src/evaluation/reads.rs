//! Decides which due sites a batch asks now, so that no slow site and no long query delays the owner's other events.
//!
//! A long query goes on in the background, and a later evaluation records it. Each site has a share of an evaluation's
//! time and of those queries, and the failing sites are asked after the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::QueryRequest;
use fedvar_query::FailureClass;
use futures::FutureExt;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Evaluation;
use super::queries::{BatchQuery, BatchResult};
use crate::batches::{Batch, depends_on_all_sites, list_due_sites};
use crate::progress::{SiteInputs, WatchInputs};

/// After this many consecutive failures of a site, one evaluation leaves its further ones to the next.
const MAX_FAILURE_COUNT: u32 = 3;
/// An evaluation waits this long for a batch.
const MAX_FOREGROUND_DURATION: Duration = Duration::from_secs(3);
/// The limits of one [`SiteUsage`].
const MAX_SITE_DURATION: Duration = Duration::from_secs(10);
const MAX_SITE_BACKGROUND_COUNT: usize = 2;

/// What one evaluation spends on a site, either for single variants or for the other watches, which can be far longer.
#[derive(Clone, Copy, Default)]
pub(super) struct SiteUsage {
    duration: Duration,
    background_count: usize,
}

/// Dropping it ends its queries.
pub struct BackgroundRead {
    batch: Batch,
    inputs: Arc<[SiteInputs]>,
    /// The sites whose counts only this read can replace.
    site_numbers: Vec<usize>,
    task: AbortOnDropHandle<BatchResult>,
}

impl BackgroundRead {
    pub fn is_finished(&self) -> bool {
        self.task.is_finished()
    }
}

impl Evaluation<'_> {
    /// Returns the results of the background reads that have ended, and reserves the sites of the others.
    pub(super) async fn collect_background_reads(&mut self) -> Vec<(Batch, BatchResult)> {
        let mut results = Vec::new();
        for read in std::mem::take(&mut self.progress.background_reads) {
            let is_valid = |&number: &usize| {
                let (earlier, current) = (&read.inputs[number], &self.inputs[number]);
                earlier.version.key == current.version.key && earlier.groups_fingerprint == current.groups_fingerprint
            };
            if !read.site_numbers.iter().all(is_valid) || self.list_members(&read.batch).is_empty() {
                continue;
            }
            if !read.is_finished() {
                self.keep_background_read(read);
            } else if let Ok(result) = read.task.await {
                results.push((read.batch, result));
            }
        }
        results
    }

    fn keep_background_read(&mut self, read: BackgroundRead) {
        for &number in &read.site_numbers {
            self.site_usages.entry((number, read.batch.has_single_variants())).or_default().background_count += 1;
        }
        for member in self.list_members(&read.batch) {
            self.watches[member.watch_index].progress.reserved_sites.extend(&read.site_numbers);
        }
        self.progress
            .unanswered_sites
            .extend(read.site_numbers.iter().map(|&number| read.inputs[number].version.key.0.clone()));
        self.progress.background_reads.push(read);
    }

    /// A site that fails a background read for its data is left alone for this evaluation, like one that fails at once.
    pub(super) fn count_failures(&mut self, result: &BatchResult, is_from_background: bool) {
        for &(number, class) in &result.responses {
            let count = self.failure_counts.entry(number).or_default();
            *count = match class {
                None => 0,
                Some(FailureClass::UnusableData) if is_from_background => MAX_FAILURE_COUNT,
                Some(_) => *count + 1,
            };
            match class {
                Some(FailureClass::Outage | FailureClass::Unfinished) => self.progress.failing_sites.insert(number),
                _ => self.progress.failing_sites.remove(&number),
            };
        }
    }

    /// Returns the due sites of `batch` with the obstacle of each that is not to be asked now.
    fn select_sites(&mut self, batch: &Batch, request: &QueryRequest) -> BatchResult {
        let members = self.list_members(batch);
        let watch = &self.watches[members[0].watch_index];
        let (catalog, progress) = ((&*self.catalog, &self.groups[..]), &watch.progress);
        let mut sites = list_due_sites(request, &progress.inputs, &self.inputs, catalog);
        // A misspelled value fails a watch as it fails a query. Later, a value can vanish and return.
        // If a site has missed the first check, that is repeated once the counts of all sites are current.
        let repeats_value_check = watch.status.has_unchecked_values && sites.is_empty();
        let needs_value_check = repeats_value_check || (request.people.is_some() && !watch.status.has_answer());
        let asks_all_sites = repeats_value_check
            || ((depends_on_all_sites(request) || needs_value_check) && sites.iter().any(|site| site.is_affected));
        if asks_all_sites {
            sites = list_due_sites(request, &WatchInputs::default(), &self.inputs, catalog);
        }
        let reserved_numbers =
            sites.iter().map(|site| site.number).filter(|number| progress.reserved_sites.contains(number));
        let mut obstacles = BTreeMap::from_iter(reserved_numbers.map(|number| (number, FailureClass::Skipped)));
        let (mut has_busy_site, mut needs_second_pass) = (false, false);
        let read_sites = sites.iter().filter(|site| !site.read_ids.is_empty());
        for number in read_sites.map(|site| site.number).filter(|number| !progress.reserved_sites.contains(number)) {
            let (SiteInputs { version, fingerprint, .. }, outages) = (&self.inputs[number], self.outages);
            let has_failed =
                progress.failed_sites.get(&number).is_some_and(|failure| failure.fingerprint == *fingerprint);
            let (id, can_omit) = (&version.key.0, has_failed || !asks_all_sites);
            let usage = self.site_usages.get(&(number, batch.has_single_variants())).copied().unwrap_or_default();
            let class = if can_omit && (version.is_paused || !outages.can_ask(id)) {
                FailureClass::Outage
            } else if !self.is_second_pass && self.progress.failing_sites.contains(&number) {
                needs_second_pass = true;
                FailureClass::Skipped
            } else if has_failed && self.failure_counts.get(&number).is_some_and(|&count| count >= MAX_FAILURE_COUNT) {
                FailureClass::Skipped
            } else if usage.duration >= MAX_SITE_DURATION || usage.background_count >= MAX_SITE_BACKGROUND_COUNT {
                // The end of a background read makes the owner due too.
                self.has_work_left |= usage.background_count < MAX_SITE_BACKGROUND_COUNT;
                has_busy_site = true;
                FailureClass::Skipped
            } else if can_omit && !outages.list_blocked_sites(std::slice::from_ref(id)).is_empty() {
                FailureClass::Outage
            } else {
                continue;
            };
            obstacles.insert(number, class);
        }
        if asks_all_sites && (needs_second_pass || has_busy_site) {
            sites.iter().for_each(|site| _ = obstacles.entry(site.number).or_insert(FailureClass::Skipped));
        }
        for member in members {
            self.watches[member.watch_index].needs_second_pass |= needs_second_pass;
        }
        let (catalog, catalog_time_ms, inputs) = (self.catalog.clone(), self.catalog_time_ms, self.inputs.clone());
        BatchResult {
            catalog,
            catalog_time_ms,
            inputs,
            sites,
            needs_value_check,
            unanswered_sites: obstacles,
            ..BatchResult::default()
        }
    }

    /// Returns `None` if the read goes on in the background.
    pub(super) async fn read_sites(&mut self, batch: Batch) -> Option<(Batch, BatchResult)> {
        let request = batch.build_request();
        let result = self.select_sites(&batch, &request);
        let site_numbers = Vec::from_iter(result.iter_answering_sites().map(|site| site.number));
        let query = BatchQuery {
            service: self.service.clone(),
            principal: self.build_principal(),
            request,
            expected_variants: batch.list_unpinned_variants(),
            checks_people_values: result.needs_value_check && result.has_all_answers(),
            failed_sites: self.watches[self.list_members(&batch)[0].watch_index].progress.failed_sites.clone(),
            result,
        };
        let (mut query, start_time) = (query.compute_result().boxed(), Instant::now());
        let result = match timeout(MAX_FOREGROUND_DURATION, &mut query).await {
            Ok(result) => Ok(result),
            Err(_) => match self.service.background_permits.clone().try_acquire_owned() {
                Ok(permit) => Err(tokio::spawn(query.inspect(move |_| drop(permit)))),
                Err(_) => Ok(query.await),
            },
        };
        for &number in &site_numbers {
            self.site_usages.entry((number, batch.has_single_variants())).or_default().duration += start_time.elapsed();
        }
        match result {
            Ok(result) => return Some((batch, result)),
            Err(task) => {
                let (inputs, task) = (self.inputs.clone(), AbortOnDropHandle::new(task));
                self.keep_background_read(BackgroundRead { batch, inputs, site_numbers, task });
            }
        }
        None
    }
}
