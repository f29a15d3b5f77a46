//! Evaluates the watches of one owner at the sites that have changed.

mod outcomes;
mod reads;
mod records;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::{RecordSnapshot, RecordTransaction, RecordVersion};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal, Role};
use fedvar_query::{QueryError, SiteOutages};
use tokio::time::Instant;

use self::reads::FailureCounts;
use crate::Watches;
use crate::batches::{Batch, plan_batches};
use crate::format::{Baseline, Definition, EvaluationCounters, Kind, Owner, SiteProgress, Status, WatchId};
use crate::migration::update_transcript;
use crate::progress::{InputsPool, Progress, SiteInputs, WatchProgress};
use crate::rights::{CurrentRights, is_after_removal};
use crate::sites::{SiteVersion, SiteVersions, list_erased_sites};
use crate::store::read_definition;

/// One evaluation holds about this much of its owner's definitions at a time.
const MAX_PAGE_SIZE: usize = 2 << 20;
/// A long evaluation commits its changes so far this often.
const COMMIT_INTERVAL: Duration = Duration::from_secs(1);

struct Watch {
    id: WatchId,
    status: Status,
    status_version: RecordVersion,
    progress: WatchProgress,
    /// It differs from the stored status, or the transaction has another record of the watch.
    is_changed: bool,
    /// Some of its counts are newer than `progress`.
    is_unsettled: bool,
}

struct Evaluation<'a> {
    service: &'a Watches,
    outages: &'a SiteOutages,
    catalog: Arc<Catalog>,
    owner: Owner,
    groups: Vec<Name>,
    /// The current ones, by site number.
    inputs: Vec<SiteInputs>,
    pool: InputsPool,
    watches: Vec<Watch>,
    counters: EvaluationCounters,
    progress: Progress,
    /// By site number.
    failure_counts: BTreeMap<usize, FailureCounts>,
    is_progress_due: bool,
    transaction: RecordTransaction,
    commit_time: Instant,
}

/// A watch that `progress` lacks has no inputs.
fn read_watches(records: &RecordSnapshot, owner: &str, progress: &Progress) -> io::Result<Vec<Watch>> {
    let (mut watches, turn_time) = (Vec::new(), Instant::now());
    for record in records.scan_records::<Status>(Kind::Status.for_owner(owner).build(), None) {
        let record = record?;
        let id = WatchId::from_u128(u128::from_be_bytes(*record.key.last_chunk().expect("the key ends with the ID")));
        let progress = progress.watches.get(&id).cloned().unwrap_or_else(|| WatchProgress {
            inputs: Arc::default(),
            failed_sites: BTreeMap::new(),
            failed_inputs: None,
            turn_time,
        });
        let (status, status_version) = (record.value, record.version);
        watches.push(Watch { id, status, status_version, progress, is_changed: false, is_unsettled: false });
    }
    Ok(watches)
}

/// Takes watches from the end of `queue`, and returns those that still exist.
fn read_page(
    records: &RecordSnapshot,
    owner: &str,
    queue: &mut Vec<(usize, WatchId)>,
) -> io::Result<Vec<(usize, Definition)>> {
    let (mut page, mut size) = (Vec::new(), 0);
    while let Some((index, id)) = queue.pop_if(|_| size < MAX_PAGE_SIZE) {
        let Some(definition) = read_definition(records, owner, id)? else { continue };
        size += definition.measure_size();
        page.push((index, definition));
    }
    Ok(page)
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
                    watches: BTreeMap::new(),
                    pending_sites: BTreeSet::new(),
                    retry_time: None,
                },
            };
            Ok((counters.unwrap_or_default(), read_watches(records, &name, &progress)?, progress))
        };
        let (counters, mut watches, progress) = self.ledger.read_records(read).await?;
        // The barrier follows the read, so this catalog is at least as new as that of the stored counts.
        let catalog = self.ledger.read_catalog().await?;
        for watch in Vec::from_iter(watches.extract_if(.., |watch| !is_after_removal(&catalog, &owner.name, watch.id)))
        {
            self.remove_watch(&owner.name, watch.id).await?;
        }
        let versions = self.versions.get_versions(&catalog, list_erased_sites(&self.ledger));
        let groups = self.find_groups(&owner, &catalog);
        let mut evaluation = Evaluation {
            service: self,
            outages,
            catalog,
            owner,
            groups: groups.clone().unwrap_or_default(),
            inputs: Vec::new(),
            pool: InputsPool::default(),
            watches,
            counters,
            progress,
            failure_counts: BTreeMap::new(),
            is_progress_due: false,
            transaction: RecordTransaction::default(),
            commit_time: Instant::now(),
        };
        evaluation.erase_sites(&versions.erased_sites).await?;
        if groups.is_none() || evaluation.catalog.is_recovery_pending {
            return Ok(None);
        }
        evaluation.load_inputs(&versions);
        evaluation.evaluate_watches().await?;
        let retry_time = evaluation.watches.iter().filter_map(|watch| watch.progress.get_retry_time()).min();
        let watches = evaluation.watches.into_iter().map(|watch| (watch.id, watch.progress)).collect();
        Ok(Some(Progress { watches, retry_time, ..evaluation.progress }))
    }

    pub(crate) fn find_groups(&self, owner: &Owner, catalog: &Catalog) -> Option<Vec<Name>> {
        CurrentRights::new(catalog, self.ledger.get_unix_time_ms() / 1000, |user| *user == owner.name)
            .find_groups(owner)
    }
}

impl Evaluation<'_> {
    fn build_principal(&self) -> Principal {
        Principal { user: self.owner.name.clone(), role: Role::Researcher, groups: self.groups.clone() }
    }

    /// Numbers the new sites, and gives the watches that are new to this leader the inputs of the stored fingerprints.
    fn load_inputs(&mut self, versions: &SiteVersions) {
        let known_keys = BTreeSet::from_iter(self.progress.sites.iter().map(|site| site.0.clone()));
        for version in versions.sites.iter().filter(|version| !known_keys.contains(&version.key)) {
            self.progress.sites.push(SiteProgress(version.key.clone(), None));
            self.is_progress_due = true;
        }
        for SiteProgress(key, _) in &self.progress.sites {
            let version = versions.find_site(key).cloned().unwrap_or_else(|| SiteVersion::new_removed(key).into());
            self.inputs.push(SiteInputs::new(version, &self.groups));
        }
        for watch in self.watches.iter_mut().filter(|watch| !self.progress.watches.contains_key(&watch.id)) {
            let status = &mut watch.status;
            let sites = (0..).zip(&self.progress.sites).zip(&self.inputs);
            watch.progress.inputs = self.pool.share_inputs(sites.map(|((number, stored), inputs)| {
                let has_counts = status.error.is_none() && status.inspected_sites.contains(number);
                (has_counts && stored.1 == Some(inputs.fingerprint)).then(|| inputs.clone())
            }));
            if status.baseline.is_none() {
                status.baseline =
                    Some(Baseline { is_migrated: true, ..Baseline::new(&self.catalog, self.groups.clone()) });
                watch.is_changed = true;
            }
        }
    }

    async fn evaluate_watches(&mut self) -> Result<(), QueryError> {
        let current_inputs = self.pool.share_inputs(self.inputs.iter().cloned().map(Some));
        let is_due = |Watch { status, progress, .. }: &Watch| match &progress.failed_inputs {
            Some(inputs) => *inputs != current_inputs || progress.get_retry_time() <= Some(Instant::now()),
            None => progress.inputs != current_inputs || !status.is_active || status.error.is_some(),
        };
        let due_watches = self.watches.iter().enumerate().filter(|(_, watch)| is_due(watch));
        let mut queue = Vec::from_iter(due_watches.map(|(index, watch)| (index, watch.id)));
        queue.sort_by_key(|&(index, _)| std::cmp::Reverse((self.watches[index].progress.turn_time, index)));
        while !queue.is_empty() {
            let owner = self.owner.name.clone();
            let read = move |records: &RecordSnapshot| Ok((read_page(records, &owner, &mut queue)?, queue));
            let (page, rest) = self.service.ledger.read_records(read).await?;
            queue = rest;
            let mut batches = plan_batches(page.into_iter().map(|(index, definition)| {
                (index, definition, &self.watches[index].status, &self.watches[index].progress)
            }));
            while let Some(mut batch) = batches.pop_front() {
                match self.read_sites(&batch).await {
                    Ok(result) => self.record_result(&batch, result).await?,
                    // Halving finds the watches that fail by themselves.
                    Err(error) if batch.0.len() > 1 && !error.is_transient() => {
                        batches.push_front(Batch(batch.0.split_off(batch.0.len() / 2)));
                        batches.push_front(batch);
                    }
                    Err(error) => {
                        let (engine, definition) = (&self.service.engine, &mut batch.0[0].1);
                        if error.code == "unknown_transcript"
                            && let Some(request) =
                                update_transcript(engine, definition, self.build_principal(), &self.catalog).await
                        {
                            definition.request = Some(request.into());
                            batches.push_front(batch);
                        } else {
                            self.record_error(&batch, error);
                        }
                    }
                }
                if self.commit_time.elapsed() >= COMMIT_INTERVAL {
                    self.commit_changes().await?;
                }
                tokio::task::consume_budget().await;
            }
        }
        self.commit_changes().await
    }
}
