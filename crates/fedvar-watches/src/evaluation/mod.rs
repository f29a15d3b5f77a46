//! Evaluates the watches of one owner at the sites that have changed.

mod outcomes;
mod queries;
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

use self::queries::BatchResult;
pub use self::reads::BackgroundRead;
use self::reads::SiteUsage;
use crate::Watches;
use crate::batches::{Batch, Member, plan_batches};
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
    /// The first pass has left out a failing site for it.
    needs_second_pass: bool,
    /// Its latest batch has left a site that is up to a later evaluation.
    is_delayed: bool,
}

struct Evaluation<'a> {
    service: &'a Watches,
    outages: &'a SiteOutages,
    catalog: Arc<Catalog>,
    /// `catalog` has every change before this Unix time.
    catalog_time_ms: u64,
    owner: Owner,
    groups: Vec<Name>,
    /// The current ones, by site number.
    inputs: Arc<[SiteInputs]>,
    pool: InputsPool,
    /// Sorted by ID.
    watches: Vec<Watch>,
    counters: EvaluationCounters,
    progress: Progress,
    /// By site number, the consecutive failures in this evaluation.
    failure_counts: BTreeMap<usize, u32>,
    /// By site number and [`Batch::has_single_variants`].
    site_usages: BTreeMap<(usize, bool), SiteUsage>,
    is_second_pass: bool,
    /// A site has used its time and further watches need it, or a check of values is due.
    has_work_left: bool,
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
        let mut progress = progress.watches.get(&id).cloned().unwrap_or_else(|| WatchProgress {
            inputs: Arc::default(),
            failed_sites: BTreeMap::new(),
            reserved_sites: BTreeSet::new(),
            failed_inputs: None,
            turn_time,
        });
        progress.reserved_sites.clear();
        let (status, status_version) = (record.value, record.version);
        watches.push(Watch {
            id,
            status,
            status_version,
            progress,
            is_changed: false,
            is_unsettled: false,
            needs_second_pass: false,
            is_delayed: false,
        });
    }
    Ok(watches)
}

/// Takes watches from the end of `queue`, and returns those that still exist.
fn read_page(records: &RecordSnapshot, owner: &str, queue: &mut Vec<WatchId>) -> io::Result<Vec<Definition>> {
    let (mut page, mut size) = (Vec::new(), 0);
    while let Some(id) = queue.pop_if(|_| size < MAX_PAGE_SIZE) {
        let Some(definition) = read_definition(records, owner, id)? else { continue };
        size += definition.measure_size();
        page.push(definition);
    }
    Ok(page)
}

impl Watches {
    /// Returns `None` if `owner` has no access. After an error, the stored records are consistent.
    ///
    /// An earlier evaluation has seen each change before `evaluated_time_ms`.
    pub(crate) async fn evaluate_owner(
        &self,
        owner: Owner,
        earlier_progress: Option<Progress>,
        evaluated_time_ms: u64,
        outages: &SiteOutages,
    ) -> Result<Option<Progress>, QueryError> {
        let name = owner.name.clone();
        let read = move |records: &RecordSnapshot| {
            let (counters, counters_version) = records.get_record(&Kind::Counters.for_owner(&name).build())?;
            let progress = match earlier_progress.filter(|progress| progress.counters_version == counters_version) {
                Some(progress) => {
                    Progress { pending_sites: BTreeSet::new(), unanswered_sites: BTreeSet::new(), ..progress }
                }
                None => Progress {
                    counters_version,
                    sites: records.get_record(&Kind::Progress.for_owner(&name).build())?.0.unwrap_or_default(),
                    ..Progress::default()
                },
            };
            Ok((counters.unwrap_or_default(), read_watches(records, &name, &progress)?, progress))
        };
        let (counters, mut watches, progress) = self.ledger.read_records(read).await?;
        let catalog_time_ms = self.ledger.get_unix_time_ms();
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
            catalog_time_ms,
            owner,
            groups: groups.clone().unwrap_or_default(),
            inputs: Arc::default(),
            pool: InputsPool::default(),
            watches,
            counters,
            progress,
            failure_counts: BTreeMap::new(),
            site_usages: BTreeMap::new(),
            is_second_pass: false,
            has_work_left: false,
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
        evaluation.record_delays(evaluated_time_ms);
        evaluation.commit_changes().await?;
        let retry_times = evaluation.watches.iter().filter_map(|watch| watch.progress.get_retry_time());
        let retry_time = retry_times.chain(evaluation.has_work_left.then(Instant::now)).min();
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
        let build_inputs = |SiteProgress(key, _): &SiteProgress| {
            let version = versions.find_site(key).cloned().unwrap_or_else(|| SiteVersion::new_removed(key).into());
            SiteInputs::new(version, &self.groups)
        };
        self.inputs = self.progress.sites.iter().map(build_inputs).collect();
        for watch in self.watches.iter_mut().filter(|watch| !self.progress.watches.contains_key(&watch.id)) {
            let status = &mut watch.status;
            let sites = (0..).zip(&self.progress.sites).zip(self.inputs.iter());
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

    fn find_watch_index(&self, id: WatchId) -> Option<usize> {
        self.watches.binary_search_by_key(&id.to_u128(), |watch| watch.id.to_u128()).ok()
    }

    fn list_members<'b>(&self, batch: &'b Batch) -> Vec<Member<'b>> {
        let describe_member = |(index, definition): (u32, &'b Definition)| {
            let entry_index = (batch.0.len() > 1).then_some(index);
            Some(Member { watch_index: self.find_watch_index(definition.id)?, entry_index, definition })
        };
        (0..).zip(&batch.0).filter_map(describe_member).collect()
    }

    /// Returns the batches of `definitions`, of which the last runs first.
    fn plan_batches(&self, definitions: Vec<Definition>) -> Vec<Batch> {
        let mut batches = plan_batches(definitions.into_iter().filter_map(|definition| {
            let watch = &self.watches[self.find_watch_index(definition.id)?];
            Some((definition, &watch.status, &watch.progress))
        }));
        batches.reverse();
        batches
    }

    async fn evaluate_watches(&mut self) -> Result<(), QueryError> {
        let mut batches = Vec::new();
        for (batch, result) in self.collect_background_reads().await {
            self.count_failures(&result, true);
            batches.extend(self.finish_batch(batch, result).await?.into_iter().map(|batch| batch.0));
        }
        // The results above can have changed the progress of their watches.
        for definitions in batches {
            self.evaluate_batches(self.plan_batches(definitions)).await?;
        }
        let current_inputs = self.pool.share_inputs(self.inputs.iter().cloned().map(Some));
        self.evaluate_due_watches(|Watch { status, progress, .. }| match &progress.failed_inputs {
            Some(inputs) => *inputs != current_inputs || progress.get_retry_time() <= Some(Instant::now()),
            None => {
                progress.inputs != current_inputs
                    || !status.is_active
                    || status.has_unchecked_values
                    || status.error.is_some()
                    || status.warning.is_some()
            }
        })
        .await?;
        self.is_second_pass = true;
        self.evaluate_due_watches(|watch| watch.needs_second_pass && watch.progress.failed_inputs.is_none()).await
    }

    async fn evaluate_due_watches(&mut self, is_due: impl Fn(&Watch) -> bool) -> Result<(), QueryError> {
        let mut due_watches = Vec::from_iter(self.watches.iter().filter(|watch| is_due(watch)));
        due_watches.sort_by_key(|watch| watch.progress.turn_time);
        let mut queue = Vec::from_iter(due_watches.into_iter().rev().map(|watch| watch.id));
        while !queue.is_empty() {
            let owner = self.owner.name.clone();
            let read = move |records: &RecordSnapshot| Ok((read_page(records, &owner, &mut queue)?, queue));
            let (page, rest) = self.service.ledger.read_records(read).await?;
            queue = rest;
            self.evaluate_batches(self.plan_batches(page)).await?;
        }
        self.commit_changes().await
    }

    async fn evaluate_batches(&mut self, mut batches: Vec<Batch>) -> Result<(), QueryError> {
        while let Some(batch) = batches.pop() {
            if let Some((batch, result)) = self.read_sites(batch).await {
                self.count_failures(&result, false);
                batches.extend(self.finish_batch(batch, result).await?);
            }
            if self.commit_time.elapsed() >= COMMIT_INTERVAL {
                self.commit_changes().await?;
            }
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    /// Returns the batches that must run in its place, of which the last runs first.
    async fn finish_batch(&mut self, mut batch: Batch, mut result: BatchResult) -> Result<Vec<Batch>, QueryError> {
        let Some(error) = result.query_error.take() else {
            return self.record_result(&batch, result).await.map(|()| Vec::new());
        };
        // Halving finds the watches that fail by themselves.
        if batch.0.len() > 1 && !error.is_transient() {
            return Ok(vec![Batch(batch.0.split_off(batch.0.len() / 2)), batch]);
        }
        if error.code == "unknown_transcript"
            && let Some(request) =
                update_transcript(&self.service.engine, &batch.0[0], self.build_principal(), &self.catalog).await
        {
            batch.0[0].request = Some(request.into());
            return Ok(vec![batch]);
        }
        self.record_error(&batch, &result.inputs, error);
        Ok(Vec::new())
    }
}
