//! Evaluates the watches of one owner at the sites that have changed, and commits their counts and events.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use fedvar_api::query::QueryFailure;
use fedvar_api::watch::WatchEvent;
use fedvar_ledger::{Record, RecordSnapshot, RecordTransaction, RecordVersion};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal, Role};
use fedvar_query::{ErrorKind, QueryError, SiteOutages};
use tokio::time::Instant;

use crate::Watches;
use crate::batches::{Batch, DueSite, Extent, plan_batches};
use crate::counts::{Rise, SiteCounts};
use crate::events::format_event_id;
use crate::format::{
    Definition, EvaluationCounters, Kind, Notification, Owner, SiteKey, SiteProgress, Status, StoredEvent, format_time,
};
use crate::rights::{CurrentRights, is_after_removal};
use crate::site_counts::{CountError, CountedSites, SiteCounter};
use crate::sites::{SiteVersion, SiteVersions, list_erased_sites};
use crate::store::{MAX_REMOVAL_COUNT, remove_event};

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
    /// By site number, a version with the fingerprint in `sites`. Without it, a changed site is read whole.
    evaluated_versions: BTreeMap<u32, Arc<SiteVersion>>,
    store_time: Instant,
    /// The sites that a watch has yet to be evaluated at.
    pub pending_sites: BTreeSet<Name>,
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
                    evaluated_versions: BTreeMap::new(),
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
        let versions = self.versions.get_versions(&catalog, list_erased_sites(&self.ledger));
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
        CurrentRights::new(catalog, self.ledger.get_unix_time_ms() / 1000, |user| *user == owner.name)
            .find_groups(owner)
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
    fn list_due_sites(&mut self, versions: &SiteVersions) -> Vec<DueSite> {
        let numbers: BTreeMap<_, _> = self.progress.sites.iter().map(|site| site.0.clone()).zip(0..).collect();
        let mut due_sites = Vec::new();
        for version in &versions.sites {
            let number = numbers.get(&version.key).copied().unwrap_or_else(|| {
                self.is_progress_due = true;
                self.progress.sites.push(SiteProgress(version.key.clone(), None));
                self.progress.sites.len() as u32 - 1
            });
            let fingerprint = version.compute_fingerprint(&self.groups);
            let evaluated_fingerprint = self.progress.sites[number as usize].1;
            let has_changed = evaluated_fingerprint != Some(fingerprint);
            if !has_changed {
                self.progress.evaluated_versions.insert(number, version.clone());
            }
            let lacks_answer =
                |watch: &Watch| !watch.status.answered_sites.contains(number) || watch.status.error.is_some();
            if has_changed || (version.has_datasets() && self.watches.iter().any(lacks_answer)) {
                // With other groups, the earlier version has another fingerprint.
                let earlier = self.progress.evaluated_versions.get(&number);
                let earlier =
                    earlier.filter(|earlier| Some(earlier.compute_fingerprint(&self.groups)) == evaluated_fingerprint);
                let changes = earlier.and_then(|earlier| version.list_changes(earlier));
                due_sites.push(DueSite { version: version.clone(), number, fingerprint, changes });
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
        for batch in plan_batches(self.watches.iter().map(|watch| (&watch.definition, &watch.status)), &sites) {
            // One failure can be that of a file, so the site is asked until it counts as down.
            let is_askable = |id: &Name| !failed_sites.contains(id) || outages.can_ask(id);
            let scope = batch.build_scope(&sites, is_askable);
            let is_first = batch.watch_indexes.iter().all(|&index| !self.watches[index].status.is_active);
            let (mut answers, error) = match counter.count_carriers(&batch.query, &scope, is_first).await {
                Ok(answers) => (answers, None),
                Err(CountError::Failed(failure)) => (CountedSites::default(), Some(failure)),
                Err(CountError::Transient) => {
                    self.progress.pending_sites.extend(sites.iter().map(|site| site.version.key.0.clone()));
                    break;
                }
            };
            // A watch that has failed twice by itself waits for the next change of any site.
            let is_final_error = error.is_some() && self.watches[batch.watch_indexes[0]].status.error.is_some();

            for &(index, extent) in batch.extents.iter().filter(|_| !is_final_error) {
                let (site, id) = (&sites[index], &sites[index].version.key.0);
                if let Some(answer) = answers.counts.remove(id) {
                    outages.record_answer(id);
                    self.record_counts(&batch, (site, extent), answer, answers.catalog_version).await?;
                    continue;
                }
                self.progress.pending_sites.insert(id.clone());
                if error.is_none() && scope.site_ids.contains(id) {
                    outages.record_failure(id, fedvar_query::FailureClass::Unfinished);
                    failed_sites.insert(id.clone());
                }
            }
            self.record_outcome(&batch, error);
        }
        for site in sites.iter().filter(|site| !self.progress.pending_sites.contains(&site.version.key.0)) {
            self.progress.sites[site.number as usize].1 = Some(site.fingerprint);
            self.progress.evaluated_versions.insert(site.number, site.version.clone());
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

    /// Compares one site's `answer` for `extent` with its previous counts, for each watch of `batch`.
    async fn record_counts(
        &mut self,
        batch: &Batch,
        (site, extent): (&DueSite, Extent),
        answer: SiteCounts,
        catalog_version: u64,
    ) -> Result<(), QueryError> {
        let build_key = |watch: &Watch| Kind::Counts.for_watch(watch.definition.id).with_number(site.number).build();
        let watches = batch.watch_indexes.iter().map(|&index| &self.watches[index]);
        let keys: Vec<_> =
            watches.map(|watch| watch.status.answered_sites.contains(site.number).then(|| build_key(watch))).collect();
        let previous_counts: Vec<Option<SiteCounts>> = match keys.iter().any(Option::is_some) {
            true => {
                let read = move |records: &RecordSnapshot| {
                    let read_counts = |key: bytes::Bytes| Ok(records.get_record(&key)?.0.unwrap_or_default());
                    keys.into_iter().map(|key| key.map(read_counts).transpose()).collect()
                };
                self.service.ledger.read_records(read).await?
            }
            false => vec![None; keys.len()],
        };
        let read_ids = BTreeSet::from_iter(site.list_datasets(extent, &batch.query));
        let is_current = |id: &Name| site.version.has_dataset(id) && !read_ids.contains(id);
        for ((entry_index, &watch_index), previous) in (0..).zip(&batch.watch_indexes).zip(previous_counts) {
            let mut counts =
                if batch.watch_indexes.len() == 1 { answer.clone() } else { answer.select_entry(entry_index) };
            if let Some(previous) = &previous {
                counts = counts.with_unchanged(previous, is_current);
                if counts == *previous {
                    continue;
                }
                for rise in counts.find_rises(previous) {
                    self.add_event(watch_index, &site.version, rise, catalog_version);
                }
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

    fn add_event(&mut self, watch_index: usize, site: &SiteVersion, rise: Rise, catalog_version: u64) {
        let Rise { entry_index, previous_carrier_count, carrier_count } = rise;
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
