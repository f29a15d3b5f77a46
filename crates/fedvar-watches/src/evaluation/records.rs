//! Compares a site's findings with the stored ones, and commits them together with their events and their fingerprints.

use std::collections::BTreeSet;
use std::io;

use fedvar_api::watch::WatchEvent;
use fedvar_ledger::{RecordSnapshot, RecordTransaction};
use fedvar_protocol::Name;
use fedvar_query::{ErrorKind, Finding, QueryError};
use tokio::time::Instant;

use super::Evaluation;
use super::queries::BatchResult;
use crate::batches::{DueSite, Member};
use crate::counts::{DatasetCounts, EntryFindings, HidingCause, Rise, SiteCounts};
use crate::events::format_event_id;
use crate::format::{Definition, HiddenRise, Kind, Notification, SiteKey, SiteProgress, StoredEvent, format_time};
use crate::progress::find_common_fingerprints;
use crate::sites::SiteVersion;
use crate::store::{MAX_REMOVAL_COUNT, remove_event};

const MAX_TRANSACTION_SIZE: usize = 256 << 10;
/// An event's number is at least this many times its time in milliseconds, so a restore cannot make it repeat.
const EVENT_NUMBERS_PER_MS: u64 = 1000;

fn report_conflict() -> QueryError {
    QueryError::new(ErrorKind::Conflict, "conflict", "a watch, its counts or its owner's access changed meanwhile")
}

/// Returns the findings of a dataset for one watch, which is the whole query unless it has an `entry_index`.
fn select_findings(entries: &[(u32, Finding)], entry_index: Option<u32>) -> EntryFindings {
    let Some(entry_index) = entry_index else { return entries.iter().copied().collect() };
    entries.binary_search_by_key(&entry_index, |entry| entry.0).map(|index| (0, entries[index].1)).into_iter().collect()
}

impl Evaluation<'_> {
    /// Removes the counts and the events of `erased_sites`, and then their IDs.
    pub(super) async fn erase_sites(&mut self, erased_sites: &BTreeSet<SiteKey>) -> Result<(), QueryError> {
        for number in 0..self.progress.sites.len() {
            let (key, name) = (self.progress.sites[number].0.clone(), self.owner.name.clone());
            if !erased_sites.contains(&key) {
                continue;
            }
            let watch_ids: Vec<_> = self.watches.iter().map(|watch| watch.id).collect();
            let plan_removals = move |records: &RecordSnapshot| {
                let mut transactions = vec![RecordTransaction::default()];
                watch_ids.iter().for_each(|&id| {
                    transactions[0].remove_record(Kind::Counts.for_watch(id).with_number(number as u64).build())
                });
                let events = records.scan_records::<StoredEvent>(Kind::Event.for_owner(&name).build(), None);
                let mut events = events.map(|record| Ok(record?.value)).collect::<io::Result<Vec<_>>>()?;
                events
                    .retain(|stored| (stored.event.site.as_str(), stored.site_incarnation) == (key.0.as_str(), key.1));
                for chunk in events.chunks(MAX_REMOVAL_COUNT) {
                    let mut transaction = RecordTransaction::default();
                    chunk
                        .iter()
                        .for_each(|stored| remove_event(&mut transaction, &name, stored.watch_id, stored.number));
                    transactions.push(transaction);
                }
                Ok(transactions)
            };
            for transaction in self.service.ledger.read_records(plan_removals).await? {
                self.service.ledger.commit_records(transaction).await?;
            }
            let id = &self.progress.sites[number].0.0;
            for watch in &mut self.watches {
                watch.is_changed |= watch.status.hidden_rise.take_if(|rise| rise.site == id).is_some();
            }
            (self.progress.sites[number], self.is_progress_due) = (SiteProgress(SiteKey::default(), None), true);
            self.commit_changes().await?;
        }
        Ok(())
    }

    /// Replaces the counts of the outdated datasets of `site` by those of `result`, for each of `members`. Those of
    /// the unusable datasets stay.
    pub(super) async fn record_counts(
        &mut self,
        members: &[Member<'_>],
        site: &DueSite,
        result: &BatchResult,
    ) -> Result<(), QueryError> {
        let BatchResult { catalog, inputs, findings, unusable_ids, .. } = result;
        let (number, version) = (site.number as u32, &inputs[site.number].version);
        let build_key = move |id| Kind::Counts.for_watch(id).with_number(number).build();
        let watches = members.iter().map(|member| &self.watches[member.watch_index]);
        let ids = Vec::from_iter(watches.map(|watch| watch.status.answered_sites.contains(number).then_some(watch.id)));
        let stored_counts: Vec<Option<SiteCounts>> = match ids.iter().any(Option::is_some) {
            true => {
                let read = move |records: &RecordSnapshot| {
                    let read_counts = |id| Ok(records.get_record(&build_key(id))?.0.unwrap_or_default());
                    ids.into_iter().map(|id| id.map(read_counts).transpose()).collect()
                };
                self.service.ledger.read_records(read).await?
            }
            false if site.read_ids.is_empty() => return Ok(()),
            false => vec![None; ids.len()],
        };
        let datasets = Vec::from_iter(site.read_ids.iter().filter_map(|id| findings.datasets.get_key_value(id)));
        let ledger_numbers = self.service.ledger.number_sites(catalog.sites.get(&version.key.0).map(|site| &**site));
        let is_current = |id: &Name| site.outdated_ids.as_ref().is_some_and(|ids| !ids.contains(id));
        let is_kept = |id: &Name| version.has_dataset(id) && (is_current(id) || unusable_ids.contains(id));
        let unread_ids = Vec::from_iter(site.read_ids.iter().filter(|id| unusable_ids.contains(*id)).cloned());
        for (&Member { watch_index, entry_index, definition }, stored) in members.iter().zip(stored_counts) {
            let status = &self.watches[watch_index].status;
            let mut counts = SiteCounts::from_iter(datasets.iter().map(|&(id, entries)| {
                let (findings, state) = (select_findings(entries, entry_index), version.get_data_state(id));
                (id.clone(), DatasetCounts { findings, state, ..DatasetCounts::default() })
            }));
            if let Some(stored) = &stored {
                counts.add_datasets(stored.select_datasets(is_kept));
            }
            let baseline = status.baseline.as_ref().expect("an evaluation gives each watch a baseline");
            let is_in_baseline = |id: &Name| baseline.includes_dataset(catalog, id);
            let is_first_answer = |id: &Name| stored.is_none() || status.unread_datasets.contains(id);
            let mut previous = stored.clone().unwrap_or_default();
            previous.add_datasets(counts.select_datasets(|id| is_first_answer(id) && is_in_baseline(id)));
            let is_inspected = status.inspected_sites.contains(number);
            if !is_inspected {
                // Version 0.4 stored only counts.
                previous.copy_uncounted_findings(counts.select_datasets(is_in_baseline));
            }
            let mut may_hide_rise = false;
            for id in
                stored.iter().flat_map(SiteCounts::iter_ids).filter(|id| !is_kept(id) && site.read_ids.contains(id))
            {
                match catalog.datasets[id].hides_uncounted_evidence() {
                    true => counts.keep_hidden_findings(&previous, id, version.get_data_state(id)),
                    false => may_hide_rise |= counts.restore_hidden_findings(&mut previous, id),
                }
            }
            counts.ignore_possible_rises(&mut previous, |id| site.reduced_ids.contains(id));
            let mut unread_datasets = status.unread_datasets.clone();
            unread_datasets.retain(|id| self.catalog.datasets.contains_key(id) && !site.read_ids.contains(id));
            unread_datasets.extend(unread_ids.iter().filter(|id| is_first_answer(id)).cloned());
            let is_whole = is_inspected || stored.is_none() || unread_ids.is_empty();
            if stored.as_ref() == Some(&counts)
                && (is_inspected, &status.unread_datasets) == (is_whole, &unread_datasets)
            {
                continue;
            }
            counts
                .find_rises(&previous)
                .into_iter()
                .for_each(|rise| self.add_event(definition, (version, catalog.version), rise));
            if !counts.is_empty() {
                self.transaction.add_sites(&ledger_numbers);
                self.transaction.put_record(build_key(definition.id), &counts);
            } else if stored.is_some() {
                self.transaction.remove_record(build_key(definition.id));
            }
            let watch = &mut self.watches[watch_index];
            if let Some(cause) = may_hide_rise.then_some(HidingCause::Withdrawal).or(counts.find_hidden_rise(&previous))
            {
                let time_ms = self.service.ledger.get_unix_time_ms();
                watch.status.hidden_rise = Some(HiddenRise { site: version.key.0.clone(), time_ms, cause });
            }
            watch.status.answered_sites.insert(number);
            if is_whole {
                watch.status.inspected_sites.insert(number);
            }
            watch.status.unread_datasets = unread_datasets;
            (watch.is_changed, watch.is_unsettled) = (true, true);
            if self.transaction.estimate_size() >= MAX_TRANSACTION_SIZE {
                self.commit_changes().await?;
            }
        }
        Ok(())
    }

    fn add_event(&mut self, definition: &Definition, (site, catalog_version): (&SiteVersion, u64), rise: Rise) {
        let Rise { entry_index, kind, previous_carrier_count, carrier_count, datasets } = rise;
        let (watch_id, query) = (definition.id, &definition.query);
        let (owner, time_ms) = (&self.owner.name, self.service.ledger.get_unix_time_ms());
        let number = self.counters.event_count.max(time_ms * EVENT_NUMBERS_PER_MS);
        self.counters.event_count = number + 1;
        let entries = query.variants.as_ref().filter(|_| !query.has_single_verdict());
        let event = WatchEvent {
            id: format_event_id(watch_id, number),
            watch_id: watch_id.to_string(),
            kind,
            time: format_time(time_ms),
            site: site.key.0.to_string(),
            datasets: datasets.iter().map(ToString::to_string).collect(),
            variant: entries.map(|entries| entries[entry_index as usize].clone()),
            previous_carrier_count,
            carrier_count,
            catalog_version,
        };
        if self.service.webhook_url.is_some() {
            let notification =
                Notification { id: event.id.clone(), watch_id: event.watch_id.clone(), owner: owner.clone() };
            self.transaction.put_record(Kind::Outbox.for_owner(owner).with_number(number).build(), &notification);
        }
        let stored = StoredEvent {
            event,
            watch_id,
            number,
            site_incarnation: site.key.1,
            groups: site.select_groups(&self.groups, query.people.is_some()),
        };
        self.transaction.put_record(Kind::Event.for_owner(owner).with_number(number).build(), &stored);
        self.transaction.put_record(Kind::WatchEvent.for_watch(watch_id).with_number(number).build(), &number);
    }

    /// Makes the stored fingerprints those of the counts so far. A new leader reads a watch with an error whole.
    fn update_fingerprints(&mut self) {
        let (unknown_inputs, watches) = (Default::default(), self.watches.iter());
        let watches = watches.filter(|watch| watch.status.error.is_none());
        let inputs = watches.map(|watch| if watch.is_unsettled { &unknown_inputs } else { &watch.progress.inputs });
        let fingerprints = find_common_fingerprints(inputs, self.progress.sites.len());
        for (site, fingerprint) in self.progress.sites.iter_mut().zip(fingerprints) {
            self.is_progress_due |= std::mem::replace(&mut site.1, fingerprint) != fingerprint;
        }
    }

    /// Fails if another evaluation or a deletion came first, or if the counts rest on access that has ended.
    pub(super) async fn commit_changes(&mut self) -> Result<(), QueryError> {
        let mut transaction = std::mem::take(&mut self.transaction);
        let has_counts = !transaction.is_empty();
        for watch in self.watches.iter_mut().filter(|watch| watch.is_changed) {
            let key = Kind::Status.for_owner(&self.owner.name).with_watch(watch.id).build();
            (watch.status.revision, watch.is_changed) = (self.counters.commit_count + 1, false);
            transaction.expect_version(key.clone(), watch.status_version);
            watch.status_version = transaction.put_record(key, &watch.status);
        }
        self.commit_time = Instant::now();
        if transaction.is_empty() && !self.is_progress_due {
            return Ok(());
        }
        self.update_fingerprints();
        let (ledger, owner) = (&self.service.ledger, &self.owner.name);
        if std::mem::take(&mut self.is_progress_due) {
            transaction.put_record(Kind::Progress.for_owner(owner).build(), &self.progress.sites);
        }
        if has_counts
            && self.service.find_groups(&self.owner, &ledger.get_local_catalog()).as_ref() != Some(&self.groups)
        {
            return Err(report_conflict());
        }
        self.counters.commit_count += 1;
        let key = Kind::Counters.for_owner(owner).build();
        transaction.expect_version(key.clone(), self.progress.counters_version);
        self.progress.counters_version = transaction.put_record(key, &self.counters);
        if ledger.commit_records(transaction).await? { Ok(()) } else { Err(report_conflict()) }
    }
}
