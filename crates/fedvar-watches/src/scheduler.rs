//! Decides at the leader whose watches are evaluated next.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::{RecordSnapshot, RecordTransaction, RecordVersion};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::Catalog;
use fedvar_query::SiteOutages;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::Watches;
use crate::checkpoint::{read_checkpoints, remove_checkpoint};
use crate::delay::{read_delays, update_delays};
use crate::evaluation::BackgroundRead;
use crate::format::{Key, Kind, Owner};
use crate::progress::Progress;
use crate::rights::CurrentRights;
use crate::sites::{SiteVersions, list_erased_sites};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_OWNER_COUNT: usize = 16;
/// The least time before an owner asks a site again that has not answered.
const SITE_RETRY_DELAY: Duration = Duration::from_secs(10);
const ERROR_RETRY_DELAY: Duration = Duration::from_secs(1);

/// An evaluation is due whenever this differs from that at the start of the previous one.
#[derive(PartialEq, Eq)]
struct Inputs {
    owner_revision: u64,
    /// Counts the changes of [`SiteVersions`].
    site_change_count: u64,
    groups: Option<Vec<Name>>,
    removal_time_ms: Option<u64>,
    is_recovery_pending: bool,
}

struct OwnerState {
    owner: Owner,
    /// `None` unless the previous evaluation has succeeded or is running.
    inputs: Option<Inputs>,
    progress: Option<Progress>,
    end_time: Instant,
    is_running: bool,
    /// No change up to this catalog version is left to evaluate, except at `unanswered_sites`.
    evaluated_catalog_version: u64,
    /// The Unix time before which an evaluation has seen each change. A watch can have a longer delay of its own.
    evaluated_time_ms: u64,
    has_panicked: bool,
    /// [`Progress::unanswered_sites`] after the latest evaluation.
    unanswered_sites: BTreeSet<Name>,
}

impl OwnerState {
    fn is_due(&self, inputs: &Inputs, outages: &SiteOutages) -> bool {
        let mut pending_sites = self.progress.iter().flat_map(|progress| &progress.pending_sites);
        let has_due_work = |progress: &Progress| {
            progress.retry_time.is_some_and(|time| time <= Instant::now())
                || progress.background_reads.iter().any(BackgroundRead::is_finished)
        };
        match &self.inputs {
            _ if self.is_running => false,
            None => self.end_time.elapsed() >= ERROR_RETRY_DELAY,
            Some(previous) if previous != inputs => true,
            _ if self.progress.as_ref().is_some_and(has_due_work) => true,
            Some(_) => self.end_time.elapsed() >= SITE_RETRY_DELAY && pending_sites.any(|site| outages.can_ask(site)),
        }
    }
}

#[derive(Default)]
struct Schedule {
    generation: RecordVersion,
    owners: BTreeMap<Name, OwnerState>,
    catalog: Arc<Catalog>,
    versions: Arc<SiteVersions>,
    site_change_count: u64,
    /// The due owners, of whom the last has waited for the longest.
    queue: Vec<(Name, Inputs)>,
}

/// Returns every owner who has a watch, unless `known_generation` is current.
fn read_owners(
    records: &RecordSnapshot,
    known_generation: RecordVersion,
) -> io::Result<Option<(RecordVersion, Vec<Owner>)>> {
    let generation = records.get_record::<(Name, u64)>(&Key::new(Kind::Generation).build())?.1;
    if generation == known_generation {
        return Ok(None);
    }
    let owners = records.scan_records::<Owner>(Key::new(Kind::Owner).build(), None).map(|record| Ok(record?.value));
    let mut owners = owners.collect::<io::Result<Vec<_>>>()?;
    owners.retain(|owner| owner.target_count > 0);
    Ok(Some((generation, owners)))
}

impl Schedule {
    fn replace_owners(&mut self, owners: Vec<Owner>, now_ms: u64) {
        let mut previous_states = std::mem::take(&mut self.owners);
        for owner in owners {
            let state = previous_states.remove(&owner.name).unwrap_or_else(|| OwnerState {
                owner: Owner::default(),
                inputs: None,
                progress: None,
                end_time: Instant::now().checked_sub(ERROR_RETRY_DELAY).unwrap_or_else(Instant::now),
                is_running: false,
                evaluated_catalog_version: 0,
                evaluated_time_ms: now_ms,
                has_panicked: false,
                unanswered_sites: BTreeSet::new(),
            });
            self.owners.insert(owner.name.clone(), OwnerState { owner, ..state });
        }
    }

    async fn refresh_queue(&mut self, service: &Watches, outages: &SiteOutages) {
        let ledger = &service.ledger;
        let (now_ms, catalog) = (ledger.get_unix_time_ms(), ledger.get_local_catalog());
        // A restore writes the owners after the generation.
        let generation = if catalog.is_recovery_pending || self.catalog.is_recovery_pending {
            RecordVersion::default()
        } else {
            self.generation
        };
        match ledger.read_records(move |records| read_owners(records, generation)).await {
            Ok(Some((generation, owners))) => {
                self.generation = generation;
                self.replace_owners(owners, now_ms);
            }
            Ok(None) => {}
            Err(error) => tracing::warn!(%error, "cannot read the owners of watches"),
        }
        self.queue.clear();
        if self.owners.is_empty() && !catalog.is_recovery_pending && !self.catalog.is_recovery_pending {
            return;
        }
        let erased_sites = list_erased_sites(ledger);
        if catalog.version != self.catalog.version || erased_sites != self.versions.erased_sites {
            let versions = service.versions.get_versions(&catalog, erased_sites);
            self.site_change_count += u64::from(versions != self.versions);
            (self.catalog, self.versions) = (catalog, versions);
        }
        let rights = CurrentRights::new(&self.catalog, now_ms / 1000, |user| self.owners.contains_key(user));
        for (name, state) in &mut self.owners {
            let inputs = Inputs {
                owner_revision: state.owner.revision,
                site_change_count: self.site_change_count,
                groups: rights.find_groups(&state.owner),
                removal_time_ms: self.catalog.user_removal_times_ms.get(name).copied(),
                is_recovery_pending: self.catalog.is_recovery_pending,
            };
            let is_evaluated = !state.is_running && state.inputs.as_ref() == Some(&inputs);
            if is_evaluated {
                state.evaluated_catalog_version = self.catalog.version;
            }
            if state.is_due(&inputs, outages) {
                self.queue.push((name.clone(), inputs));
            } else if is_evaluated && !state.has_panicked {
                state.evaluated_time_ms = now_ms;
            }
        }
        self.queue.sort_by_key(|(name, _)| std::cmp::Reverse(self.owners[name].end_time));
    }

    /// Returns those of the stored checkpoints that every owner has passed, with an answer of the dataset's site.
    async fn list_passed_checkpoints(&self, service: &Watches) -> Vec<u64> {
        let mut versions = service.ledger.read_records(read_checkpoints).await.unwrap_or_default();
        versions.retain(|&version| {
            let site =
                self.catalog.datasets.values().find(|dataset| dataset.version == version).map(|dataset| &dataset.site);
            self.owners.values().all(|state| {
                state.evaluated_catalog_version >= version && site.is_none_or(|id| !state.unanswered_sites.contains(id))
            })
        });
        versions
    }

    /// Returns the changes that make the stored checkpoints and delays those of this schedule.
    async fn plan_record_changes(&mut self, service: &Watches) -> RecordTransaction {
        let mut transaction = RecordTransaction::default();
        for version in self.list_passed_checkpoints(service).await {
            remove_checkpoint(&mut transaction, version);
        }
        let Ok(stored_delays) = service.ledger.read_records(read_delays).await else { return transaction };
        for (name, &start_ms) in &stored_delays {
            // The delay has begun under an earlier leader.
            if let Some(state) = self.owners.get_mut(name).filter(|state| state.evaluated_catalog_version == 0) {
                state.evaluated_time_ms = state.evaluated_time_ms.min(start_ms);
            }
        }
        let delays = self.owners.iter().map(|(name, state)| (name, state.evaluated_time_ms));
        update_delays(&mut transaction, stored_delays, delays, service.ledger.get_unix_time_ms());
        transaction
    }
}

impl Watches {
    pub(crate) async fn schedule_evaluations(&self) {
        let (outages, mut schedule) = (self.engine.get_outages(), Schedule::default());
        let (mut evaluations, mut ticks) = (FuturesUnordered::new(), interval(CHECK_INTERVAL));
        let mut commits = FuturesUnordered::new();
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            while evaluations.len() < MAX_CONCURRENT_OWNER_COUNT
                && let Some((name, inputs)) = schedule.queue.pop()
            {
                let state = schedule.owners.get_mut(&name).expect("the queue is rebuilt with the owners");
                (state.inputs, state.is_running) = (Some(inputs), true);
                let (owner, progress) = (state.owner.clone(), state.progress.take());
                let (catalog_version, start_ms) = (schedule.catalog.version, self.ledger.get_unix_time_ms());
                let evaluation =
                    AssertUnwindSafe(self.evaluate_owner(owner, progress, state.evaluated_time_ms, outages));
                evaluations.push(async move { (name, catalog_version, start_ms, evaluation.catch_unwind().await) });
            }
            tokio::select! {
                _ = ticks.tick() => {
                    schedule.refresh_queue(self, outages).await;
                    let transaction = schedule.plan_record_changes(self).await;
                    if commits.is_empty() && !transaction.is_empty() {
                        commits.push(self.ledger.commit_records(transaction));
                    }
                }
                Some(_) = commits.next() => {}
                Some((name, catalog_version, start_ms, result)) = evaluations.next() => {
                    let Some(state) = schedule.owners.get_mut(&name) else { continue };
                    (state.is_running, state.end_time, state.has_panicked) = (false, Instant::now(), result.is_err());
                    match result {
                        Ok(Ok(progress)) => {
                            state.unanswered_sites = progress.iter().flat_map(|progress| progress.unanswered_sites.clone()).collect();
                            (state.progress, state.evaluated_catalog_version) = (progress, catalog_version);
                            state.evaluated_time_ms = start_ms;
                        }
                        Ok(Err(error)) => {
                            tracing::info!(owner = %name, %error, "an evaluation of watches will be repeated");
                            state.inputs = None;
                        }
                        // The same inputs would repeat the panic.
                        Err(_) => tracing::error!(owner = %name, "an evaluation of watches has panicked"),
                    }
                }
            }
        }
    }
}
