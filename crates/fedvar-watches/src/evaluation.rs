//! Evaluates the watches of one owner at the sites that have changed, and commits their counts and events.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use fedvar_api::query::{QueryFailure, QueryRequest};
use fedvar_api::watch::WatchEvent;
use fedvar_ledger::{Record, RecordSnapshot, RecordTransaction, RecordVersion};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal, Role};
use fedvar_query::{ErrorKind, QueryError, SiteOutages};
use tokio::time::Instant;

use crate::Watches;
use crate::events::format_event_id;
use crate::format::{
    Definition, EntryCounts, EvaluationCounters, Kind, Notification, Owner, SiteKey, SiteProgress, Status, StoredEvent,
    format_time,
};
use crate::rights::{CurrentRights, is_after_removal};
use crate::site_counts::{CountError, SiteCounter, SiteCounts};
use crate::sites::{SiteVersion, SiteVersions, list_erased_sites};
use crate::store::{MAX_REMOVAL_COUNT, remove_event};

/// The single variants that share one query.
const MAX_BATCH_LENGTH: usize = 1000;
const MAX_TRANSACTION_SIZE: usize = 256 << 10;
/// Progress only saves work, so it is stored this rarely. A new leader repeats the evaluations since then.
const PROGRESS_STORE_INTERVAL: Duration = Duration::from_secs(600);

struct Watch {
    definition: Definition,
    status: Status,
    status_version: RecordVersion,
    /// It differs from the stored status, or the transaction has another record of the watch.
    is_changed: bool,
}

/// What one evaluation passes to the next one at this leader.
pub struct Progress {
    counters_version: RecordVersion,
    sites: Vec<SiteProgress>,
    store_time: Instant,
    /// The sites that a watch has yet to be evaluated at.
    pub pending_sites: BTreeSet<Name>,
}

/// A site at which some watches are due.
struct DueSite<'a> {
    version: &'a SiteVersion,
    number: u32,
    fingerprint: u64,
    has_changed: bool,
}

/// Watches that one query evaluates, at the same sites.
struct Batch {
    query: QueryRequest,
    watch_indexes: Vec<usize>,
    site_indexes: Vec<usize>,
}

struct Evaluation<'a> {
    service: &'a Watches,
    owner: Owner,
    groups: Vec<Name>,
    watches: Vec<Watch>,
    counters: EvaluationCounters,
    progress: Progress,
    is_progress_due: bool,
    transaction: RecordTransaction,
}

fn report_conflict() -> QueryError {
    QueryError::new(ErrorKind::Conflict, "conflict", "a watch, its counts or its owner's access changed meanwhile")
}

fn read_watches(records: &RecordSnapshot, owner: &str) -> io::Result<Vec<Watch>> {
    let definitions = records.scan_records::<Definition>(Kind::Definition.for_owner(owner).build(), None);
    let statuses = records.scan_records::<Status>(Kind::Status.for_owner(owner).build(), None);
    let join_records = |(definition, status): (io::Result<Record<_>>, io::Result<Record<_>>)| {
        let (definition, status) = (definition?, status?);
        Ok(Watch {
            definition: definition.value,
            status: status.value,
            status_version: status.version,
            is_changed: false,
        })
    };
    definitions.zip(statuses).map(join_records).collect()
}

/// Returns each entry whose count is higher in `current`, with both counts.
fn find_rises(previous: &EntryCounts, current: &EntryCounts) -> Vec<(u32, u64, u64)> {
    let find_previous =
        |index| previous.binary_search_by_key(&index, |entry| entry.0).map_or(0, |found| previous[found].1);
    let changes = current.iter().map(|&(index, count)| (index, find_previous(index), count));
    changes.filter(|(_, previous_count, count)| count > previous_count).collect()
}

/// Joins the single variants that have the same options and the same due sites into lists.
fn plan_batches(watches: &[Watch], sites: &[DueSite]) -> Vec<Batch> {
    let (mut batches, mut open_lists) = (Vec::<Batch>::new(), BTreeMap::new());
    for (watch_index, Watch { definition, status, .. }) in watches.iter().enumerate() {
        let is_due = |&index: &usize| {
            let site = &sites[index];
            if status.answered_sites.contains(site.number) {
                site.has_changed || status.error.is_some()
            } else {
                site.version.has_datasets()
            }
        };
        let site_indexes: Vec<_> = (0..sites.len()).filter(is_due).collect();
        if site_indexes.is_empty() && status.is_active {
            continue;
        }
        let mut query = definition.query.clone();
        // One entry's error would stop the evaluation of the others.
        let is_joinable = definition.is_single_variant && query.filter.is_none() && status.error.is_none();
        let Some(variant) = query.variant.take_if(|_| is_joinable) else {
            batches.push(Batch { query, watch_indexes: vec![watch_index], site_indexes });
            continue;
        };
        let key = (serde_json::json!(query).to_string(), site_indexes.clone());
        let open_index = open_lists
            .get(&key)
            .copied()
            .filter(|&index: &usize| batches[index].watch_indexes.len() < MAX_BATCH_LENGTH);
        let batch_index = open_index.unwrap_or_else(|| {
            open_lists.insert(key, batches.len());
            batches.push(Batch { query, watch_indexes: Vec::new(), site_indexes });
            batches.len() - 1
        });
        let batch = &mut batches[batch_index];
        batch.query.variants.get_or_insert_default().push(variant);
        batch.watch_indexes.push(watch_index);
    }
    // A single target gives the counts of all sites at once.
    for batch in batches.iter_mut().filter(|batch| batch.watch_indexes.len() == 1) {
        batch.query = watches[batch.watch_indexes[0]].definition.query.clone();
    }
    batches
}

impl Watches {
    /// Returns `None` if `owner` has no access. After an error, the stored records are consistent.
    pub(crate) async fn evaluate_owner(
        &self,
        owner: Owner,
        earlier_progress: Option<Progress>,
        outages: &SiteOutages,
    ) -> Result<Option<Progress>, QueryError> {
        let name = owner.name.clone();
        let read = move |records: &RecordSnapshot| {
            let (counters, counters_version) = records.get_record(&Kind::Counters.for_owner(&name).build())?;
            let progress = match earlier_progress.filter(|progress| progress.counters_version == counters_version) {
                Some(progress) => Progress { pending_sites: BTreeSet::new(), ..progress },
                None => Progress {
                    counters_version,
                    sites: records.get_record(&Kind::Progress.for_owner(&name).build())?.0.unwrap_or_default(),
                    store_time: Instant::now(),
                    pending_sites: BTreeSet::new(),
                },
            };
            Ok((counters.unwrap_or_default(), progress, read_watches(records, &name)?))
        };
        let (counters, progress, mut watches) = self.ledger.read_records(read).await?;
        // The barrier follows the read, so this catalog is at least as new as that of the stored counts.
        let catalog = self.ledger.read_catalog().await?;
        for watch in watches
            .extract_if(.., |watch| !is_after_removal(&catalog, &owner.name, watch.definition.id))
            .collect::<Vec<_>>()
        {
            self.remove_watch(&owner.name, watch.definition.id).await?;
        }
        let versions = SiteVersions::new(&catalog, list_erased_sites(&self.ledger));
        let groups = self.find_groups(&owner, &catalog);
        let mut evaluation = Evaluation {
            service: self,
            owner,
            groups: groups.clone().unwrap_or_default(),
            watches,
            counters,
            is_progress_due: progress.store_time.elapsed() >= PROGRESS_STORE_INTERVAL,
            progress,
            transaction: RecordTransaction::default(),
        };
        evaluation.erase_sites(&versions.erased_sites).await?;
        if groups.is_none() || catalog.is_recovery_pending {
            return Ok(None);
        }
        evaluation.evaluate_sites(&catalog, &versions, outages).await?;
        Ok(Some(evaluation.progress))
    }

    fn find_groups(&self, owner: &Owner, catalog: &Catalog) -> Option<Vec<Name>> {
        CurrentRights::new(catalog, self.ledger.get_unix_time_ms() / 1000).find_groups(owner)
    }
}

impl Evaluation<'_> {
    /// Removes the counts and the events of `erased_sites`, and then their IDs.
    async fn erase_sites(&mut self, erased_sites: &BTreeSet<SiteKey>) -> Result<(), QueryError> {
        for number in 0..self.progress.sites.len() {
            let (key, name) = (self.progress.sites[number].0.clone(), self.owner.name.clone());
            if !erased_sites.contains(&key) {
                continue;
            }
            let watch_ids: Vec<_> = self.watches.iter().map(|watch| watch.definition.id).collect();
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
            (self.progress.sites[number], self.is_progress_due) = (SiteProgress(SiteKey::default(), None), true);
            self.commit_changes().await?;
        }
        Ok(())
    }

    /// Returns the sites that have changed or that a watch has no answer from, and numbers new ones.
    fn list_due_sites<'v>(&mut self, versions: &'v SiteVersions) -> Vec<DueSite<'v>> {
        let numbers: BTreeMap<_, _> = self.progress.sites.iter().map(|site| site.0.clone()).zip(0..).collect();
        let mut due_sites = Vec::new();
        for version in &versions.sites {
            let number = numbers.get(&version.key).copied().unwrap_or_else(|| {
                self.is_progress_due = true;
                self.progress.sites.push(SiteProgress(version.key.clone(), None));
                self.progress.sites.len() as u32 - 1
            });
            let fingerprint = version.compute_fingerprint(&self.groups);
            let has_changed = self.progress.sites[number as usize].1 != Some(fingerprint);
            let lacks_answer =
                |watch: &Watch| !watch.status.answered_sites.contains(number) || watch.status.error.is_some();
            if has_changed || (version.has_datasets() && self.watches.iter().any(lacks_answer)) {
                due_sites.push(DueSite { version, number, fingerprint, has_changed });
            }
        }
        due_sites
    }

    async fn evaluate_sites(
        &mut self,
        catalog: &Catalog,
        versions: &SiteVersions,
        outages: &SiteOutages,
    ) -> Result<(), QueryError> {
        let mut sites = self.list_due_sites(versions);
        sites.retain(|site| !site.version.is_paused);
        let blocked_ids =
            outages.list_blocked_sites(&Vec::from_iter(sites.iter().map(|site| site.version.key.0.clone())));
        let blocked_sites = sites.extract_if(.., |site| blocked_ids.contains(&site.version.key.0));
        self.progress.pending_sites.extend(blocked_sites.map(|site| site.version.key.0.clone()));
        let principal =
            Principal { user: self.owner.name.clone(), role: Role::Researcher, groups: self.groups.clone() };
        let counter = SiteCounter { engine: &self.service.engine, principal, catalog };
        let mut failed_sites = BTreeSet::new();
        for batch in plan_batches(&self.watches, &sites) {
            let batch_sites = || batch.site_indexes.iter().map(|&index| &sites[index]);
            // One failure can be that of a file, so the site is asked until it counts as down.
            let is_askable = |id: &Name| !failed_sites.contains(id) || outages.can_ask(id);
            let ids: Vec<_> = batch_sites().map(|site| site.version.key.0.clone()).filter(is_askable).collect();
            let is_first = batch.watch_indexes.iter().all(|&index| !self.watches[index].status.is_active);
            let (mut answers, error) = match counter.count_carriers(&batch.query, &ids, is_first).await {
                Ok(answers) => (answers, None),
                Err(CountError::Failed(failure)) => (BTreeMap::new(), Some(failure)),
                Err(CountError::Transient) => {
                    self.progress.pending_sites.extend(sites.iter().map(|site| site.version.key.0.clone()));
                    break;
                }
            };
            // A watch that has failed twice by itself waits for the next change of any site.
            let is_final_error = error.is_some() && self.watches[batch.watch_indexes[0]].status.error.is_some();

            for site in batch_sites().filter(|_| !is_final_error) {
                let id = &site.version.key.0;
                if let Some(answer) = answers.remove(id) {
                    outages.record_answer(id);
                    self.record_counts(&batch, site, answer).await?;
                    continue;
                }
                self.progress.pending_sites.insert(id.clone());
                if error.is_none() && ids.contains(id) {
                    outages.record_failure(id);
                    failed_sites.insert(id.clone());
                }
            }
            self.record_outcome(&batch, error);
        }
        for site in sites.iter().filter(|site| !self.progress.pending_sites.contains(&site.version.key.0)) {
            self.progress.sites[site.number as usize].1 = Some(site.fingerprint);
        }
        self.commit_changes().await
    }

    fn record_outcome(&mut self, batch: &Batch, error: Option<QueryFailure>) {
        for &index in &batch.watch_indexes {
            let watch = &mut self.watches[index];
            let is_active = watch.status.is_active || error.is_none();
            watch.is_changed |= (is_active, &error) != (watch.status.is_active, &watch.status.error);
            (watch.status.is_active, watch.status.error) = (is_active, error.clone());
        }
    }

    /// Compares one site's answer with its previous one, for each watch of `batch`.
    async fn record_counts(&mut self, batch: &Batch, site: &DueSite<'_>, answer: SiteCounts) -> Result<(), QueryError> {
        let build_key = |watch: &Watch| Kind::Counts.for_watch(watch.definition.id).with_number(site.number).build();
        let watches = batch.watch_indexes.iter().map(|&index| &self.watches[index]);
        let keys: Vec<_> =
            watches.map(|watch| watch.status.answered_sites.contains(site.number).then(|| build_key(watch))).collect();
        let previous_counts: Vec<Option<EntryCounts>> = match keys.iter().any(Option::is_some) {
            true => {
                let read = move |records: &RecordSnapshot| {
                    let read_counts = |key: bytes::Bytes| Ok(records.get_record(&key)?.0.unwrap_or_default());
                    keys.into_iter().map(|key| key.map(read_counts).transpose()).collect()
                };
                self.service.ledger.read_records(read).await?
            }
            false => vec![None; keys.len()],
        };
        for ((entry_index, &watch_index), previous) in (0..).zip(&batch.watch_indexes).zip(previous_counts) {
            let counts = match batch.watch_indexes.len() {
                1 => answer.counts.clone(),
                _ => Vec::from_iter(
                    answer
                        .counts
                        .binary_search_by_key(&entry_index, |entry| entry.0)
                        .ok()
                        .map(|found| (0, answer.counts[found].1)),
                ),
            };
            if previous.as_ref() == Some(&counts) {
                continue;
            }
            for rise in previous.iter().flat_map(|previous| find_rises(previous, &counts)) {
                self.add_event(watch_index, site.version, rise, answer.catalog_version);
            }
            let watch = &mut self.watches[watch_index];
            if !counts.is_empty() {
                self.transaction.put_record(build_key(watch), &counts);
            } else if previous.is_some() {
                self.transaction.remove_record(build_key(watch));
            }
            watch.status.answered_sites.insert(site.number);
            watch.is_changed = true;
            if self.transaction.estimate_size() >= MAX_TRANSACTION_SIZE {
                self.commit_changes().await?;
            }
        }
        Ok(())
    }

    fn add_event(&mut self, watch_index: usize, site: &SiteVersion, rise: (u32, u64, u64), catalog_version: u64) {
        let (entry_index, previous_carrier_count, carrier_count) = rise;
        let Definition { id: watch_id, ref query, .. } = self.watches[watch_index].definition;
        let (owner, number) = (&self.owner.name, self.counters.event_count);
        self.counters.event_count += 1;
        let entries = query.variants.as_ref().filter(|_| !query.has_single_verdict());
        let event = WatchEvent {
            id: format_event_id(watch_id, number),
            watch_id: watch_id.to_string(),
            time: format_time(self.service.ledger.get_unix_time_ms()),
            site: site.key.0.to_string(),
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

    /// Fails if another evaluation or a deletion came first, or if the counts rest on access that has ended.
    async fn commit_changes(&mut self) -> Result<(), QueryError> {
        let (ledger, owner) = (&self.service.ledger, &self.owner.name);
        let mut transaction = std::mem::take(&mut self.transaction);
        let has_counts = !transaction.is_empty();
        for watch in self.watches.iter_mut().filter(|watch| watch.is_changed) {
            let key = Kind::Status.for_owner(owner).with_watch(watch.definition.id).build();
            (watch.status.revision, watch.is_changed) = (self.counters.commit_count + 1, false);
            transaction.expect_version(key.clone(), watch.status_version);
            watch.status_version = transaction.put_record(key, &watch.status);
        }
        if std::mem::take(&mut self.is_progress_due) {
            transaction.put_record(Kind::Progress.for_owner(owner).build(), &self.progress.sites);
            self.progress.store_time = Instant::now();
        }
        if transaction.is_empty() {
            return Ok(());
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_higher_counts_are_rises() {
        let (previous, current) = (vec![(0, 2), (1, 2), (2, 2), (5, 1)], vec![(0, 1), (1, 2), (2, 3), (4, 1)]);
        assert_eq!(find_rises(&previous, &current), [(2, 2, 3), (4, 0, 1)]);
    }
}
