//! Commits new queries and their endings. The first committed ID, key or ending wins.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use fedvar_ledger::manifest::{
    BatchEntry, BitSet, IndexEntry, KeyHash, Location, ManifestCommand, OwnerHash, Precondition, RunningQuery,
    SegmentKind, Verdict,
};
use fedvar_ledger::{ExecutorId, LedgerError, LedgerResult, QueryId};
use fedvar_protocol::codec;
use tokio::time::Instant;

use super::{IdempotencyKey, Outcome, QueryHeader, QueryRecord, QueryState, StoredQuery, Submission, hash_owner};
use crate::segment::batch::{BatchBuilder, Item, MAX_SMALL_ITEM_SIZE};
use crate::segment::frame::FrameKind;
use crate::segment::placement::estimate_transfer_time;
use crate::segment::writer::WRITE_TIMEOUT;
use crate::store::{ResultStore, Store};
use crate::wal::{CatalogCheck, LoggedResult, Record};

/// The most bytes of a request and its document together, because a batch must fit into one message.
pub const MAX_QUERY_SIZE: usize = 56 << 20;

/// The write-ahead log takes no query of a user who is nearer to the quota, which its records do not count in yet.
const QUOTA_MARGIN: u64 = 256 << 20;

pub(crate) struct FinishedQuery {
    pub header: QueryHeader,
    pub owner: OwnerHash,
    pub request: Bytes,
    pub key_hash: Option<KeyHash>,
    pub outcome: Outcome,
    /// `None` stands for the time of the batch.
    pub finished_at_ms: Option<u64>,
    pub precondition: Precondition,
}

impl Item for FinishedQuery {
    /// Returns the location of the query's own frame.
    fn add_to_batch(&self, builder: &mut BatchBuilder) -> Vec<Location> {
        let Self { ref header, owner, key_hash, finished_at_ms, precondition, .. } = *self;
        let finished_at_ms = finished_at_ms.unwrap_or(builder.batch.time_ms.max(header.id.get_ledger_time_ms()));
        let (start_offset, chunks) = (builder.batch.length, &self.outcome.chunks);
        let mut shared_chunks = Vec::new();
        for chunk in chunks.inline_chunks.iter() {
            let stored_location = builder.shared_chunks.lock().get(&chunk.digest).copied();
            builder.reused_chunks.extend(stored_location);
            let location = stored_location.unwrap_or_else(|| {
                let location = builder.add_frame(FrameKind::SharedChunk, chunk.get_compressed());
                builder.shared_chunks.lock().insert(chunk.digest, location);
                location
            });
            shared_chunks.push((location.offset, location.size));
        }
        let stored = StoredQuery {
            header: header.clone(),
            finished_at_ms,
            was_running: !matches!(precondition, Precondition::IsNew { .. } | Precondition::IsNewInEpoch { .. }),
            request: &self.request,
            document: &self.outcome.document,
            shared_chunks,
            added_chunk_size: builder.batch.length - start_offset,
            own_chunks: chunks.locations.to_vec(),
            key_hash,
        };
        let location = builder.add_frame(FrameKind::Query, &codec::encode(&stored));
        let mut row_segments: Vec<_> = chunks.locations.iter().map(|location| location.segment).collect();
        row_segments.dedup();
        let entry = IndexEntry { id: header.id, key_hash, owner, finished_at_ms, location };
        let byte_count = builder.batch.length - start_offset;
        builder.batch.entries.push(BatchEntry { entry, precondition, byte_count, row_segments });
        builder.batch.summary.add_record(header.id, header.submitted_at_unix_ms, &header.sites);
        vec![location]
    }

    fn is_large(&self) -> bool {
        self.request.len() + self.outcome.document.len() > MAX_SMALL_ITEM_SIZE
    }
}

pub(crate) struct NewQuery {
    pub header: QueryHeader,
    pub request: Bytes,
    pub key: Option<IdempotencyKey>,
    pub state: QueryState,
    /// Set for an imported query.
    pub finished_at_ms: Option<u64>,
    /// The ID is in none of this many batches.
    pub checked_batch_count: u64,
}

impl Store {
    fn has_quota_margin(&self, owner: OwnerHash) -> bool {
        let manifest = self.ledger.read_manifest();
        let byte_count = manifest.byte_count + manifest.byte_counts_by_owner.get(&owner).copied().unwrap_or(0);
        byte_count + QUOTA_MARGIN < self.recent_quota_byte_count.load(Ordering::Relaxed)
    }

    /// Refuses a user who holds more of the quota than is free, so that no user can take over half of it.
    pub fn check_quota(&self, owner: OwnerHash) -> LedgerResult<()> {
        self.ledger.check_disks()?;
        if self.has_quota_margin(owner) {
            return Ok(());
        }
        let quota_byte_count = self.ledger.compute_quota_byte_count();
        // The disks leave no quota, so a release would not help the user.
        if quota_byte_count == 0 && self.ledger.get_settings().query_quota_mib > 0 {
            return Err(LedgerError::DiskFull { available_byte_count: 0 });
        }
        let manifest = self.ledger.read_manifest();
        let (stored_byte_count, owned_byte_count) =
            (manifest.byte_count, manifest.byte_counts_by_owner.get(&owner).copied().unwrap_or(0));
        drop(manifest);
        if stored_byte_count + owned_byte_count >= quota_byte_count {
            return Err(LedgerError::QuotaExceeded { stored_byte_count, owned_byte_count, quota_byte_count });
        }
        Ok(())
    }

    /// Returns whether the ledger has accepted `query`.
    async fn write_query(&self, query: FinishedQuery) -> LedgerResult<bool> {
        let (size, start_time) = (query.request.len() + query.outcome.document.len(), Instant::now());
        if size > MAX_QUERY_SIZE {
            return Err(LedgerError::InvalidRequest(format!(
                "result size {size} exceeds the limit of {MAX_QUERY_SIZE} bytes"
            )));
        }
        let chunks = query.outcome.chunks.clone();
        chunks.set_referenced(true);
        let timeout =
            if self.ledger.is_ready() { WRITE_TIMEOUT + 4 * estimate_transfer_time(size) } else { WRITE_TIMEOUT / 20 };
        let is_accepted = self.get_writer(SegmentKind::Queries).write_item(Arc::new(query), timeout).await?.is_some();
        self.metrics.write_duration.observe(start_time.elapsed().as_secs_f64());
        Ok(is_accepted)
    }

    /// Fails if the rows of `outcome`, which the ledger has rejected, have expired.
    fn check_row_segments(&self, outcome: Option<&Outcome>) -> LedgerResult<()> {
        let mut locations = outcome.iter().flat_map(|outcome| outcome.chunks.locations.iter());
        match locations.all(|location| self.find_segment(location.segment).is_some()) {
            true => Ok(()),
            false => {
                outcome.inspect(|outcome| outcome.chunks.set_referenced(false));
                Err(LedgerError::Unavailable("the first rows expired before the query ended".into()))
            }
        }
    }

    fn has_discarded_rows(&self, id: QueryId, outcome: Option<&Outcome>) -> bool {
        let manifest = self.ledger.read_manifest();
        let mut locations = outcome.iter().flat_map(|outcome| outcome.chunks.locations.iter());
        locations.any(|location| manifest.has_discarded_rows(id, location.segment))
    }

    async fn propose_query(&self, query: &NewQuery) -> LedgerResult<bool> {
        let (header, request, key_hash) = (query.header.clone(), query.request.clone(), query.key.map(|key| key.hash));
        let checked_batch_count =
            query.checked_batch_count.min(query.key.map_or(u64::MAX, |key| key.checked_batch_count));
        if checked_batch_count < self.ledger.read_manifest().header.indexed_batch_count {
            return Ok(false);
        }
        let wal_epoch = match key_hash {
            Some(key_hash) => match Box::pin(self.lock_key(key_hash, header.id)).await? {
                None => return Ok(false),
                wal_epoch => wal_epoch,
            },
            None => None,
        };
        match query.state.clone() {
            QueryState::Finished(outcome) => {
                let (owner, finished_at_ms) = (hash_owner(&header.owner), query.finished_at_ms);
                let precondition = match wal_epoch {
                    Some(wal_epoch) => Precondition::IsNewInEpoch { checked_batch_count, wal_epoch },
                    None => Precondition::IsNew { checked_batch_count },
                };
                self.write_query(FinishedQuery {
                    header,
                    owner,
                    request,
                    key_hash,
                    outcome,
                    finished_at_ms,
                    precondition,
                })
                .await
            }
            QueryState::Running { executor } => {
                let QueryHeader { id, owner, submitted_at_unix_ms, sites } = header;
                let (open_attempts, finish_token) = Default::default();
                let query = RunningQuery {
                    id,
                    executor,
                    owner,
                    key_hash,
                    submitted_at_unix_ms,
                    sites,
                    request,
                    open_attempts,
                    min_catalog_version: 0,
                    row_writers: Default::default(),
                    discarded_row_segments: Default::default(),
                    finish_token,
                };
                let command = ManifestCommand::StartQuery { query, checked_batch_count, wal_epoch };
                Ok(self.ledger.propose_manifest_change(command).await? == Verdict::Accepted)
            }
        }
    }

    /// Returns the record of `query`, or of an earlier query with its ID or key.
    pub async fn commit_query(&self, query: NewQuery) -> LedgerResult<QueryRecord> {
        self.ledger.check_disks()?;
        let Some(id) = query.state.get_outcome().and_then(|outcome| outcome.chunks.get_upload_query_id()) else {
            return self.propose_until_decided(query).await;
        };
        // After an error or a cancellation, the row cleanup discards the rows unless the outcome was committed.
        self.unconfirmed_query_ids.lock().insert(id, Instant::now());
        Box::pin(self.propose_until_decided(query)).await.inspect(|_| _ = self.unconfirmed_query_ids.lock().remove(&id))
    }

    async fn propose_until_decided(&self, mut query: NewQuery) -> LedgerResult<QueryRecord> {
        while !self.propose_query(&query).await? {
            self.pass_barrier().await?;
            query.checked_batch_count = self.ledger.read_manifest().batch_count;
            let mut first = self.find_query(query.header.id).await?;
            if let (None, Some(key)) = (&first, &mut query.key) {
                first = self.find_query_by_key(key).await?;
            }
            match first {
                Some(first) => return Ok(discard_unused_chunks(query.state.get_outcome(), first)),
                None if self.has_discarded_rows(query.header.id, query.state.get_outcome()) => {
                    query.state.get_outcome().inspect(|outcome| outcome.chunks.set_referenced(false));
                    let message = "the rows were discarded while the leader could not reach this coordinator";
                    return Err(LedgerError::Unavailable(message.into()));
                }
                None => self.check_row_segments(query.state.get_outcome())?,
            }
        }
        Ok(query.header.into_record(query.request, query.state))
    }

    pub(super) fn find_running_query(&self, id: QueryId) -> Option<Arc<RunningQuery>> {
        self.ledger.read_manifest().running_queries.get(&id).cloned()
    }
}

/// Lets the chunks of a rejected outcome be released, unless `first` is an earlier commit of that outcome.
fn discard_unused_chunks(rejected: Option<&Outcome>, first: QueryRecord) -> QueryRecord {
    if let Some(Outcome { chunks, .. }) = rejected {
        chunks.set_referenced(
            first.state.get_outcome().is_some_and(|outcome| outcome.chunks.locations == chunks.locations),
        );
    }
    first
}

impl ResultStore {
    /// Checks the quota, the disks and the owner's share of the audit log, before any work starts.
    pub fn check_admission(&self, owner: &str) -> LedgerResult<()> {
        let owner = hash_owner(owner);
        self.store.check_quota(owner)?;
        self.store.check_audit_share(owner)
    }

    /// As [`Self::check_admission`], but a refusal for the quota follows a barrier, because the manifest can lack a release.
    pub async fn request_admission(&self, owner: &str) -> LedgerResult<()> {
        let result = self.check_admission(owner);
        if !matches!(result, Err(LedgerError::QuotaExceeded { .. })) {
            return result;
        }
        Box::pin(self.store.pass_barrier()).await?;
        self.check_admission(owner)
    }

    /// Commits a query: finished if `outcome` is given, otherwise running at this node.
    ///
    /// If the owner has used the idempotency key before, returns that query, which has another ID.
    pub async fn submit_query(&self, submission: Submission, outcome: Option<Outcome>) -> LedgerResult<QueryRecord> {
        self.store.commit_query(self.build_new_query(submission, outcome)).await
    }

    /// As [`Self::submit_query`], but acknowledges a small result from the write-ahead log, before the manifest has it.
    ///
    /// It confirms `check`. After an error, `submission.id` can have this outcome, so a new run needs another ID.
    pub async fn log_query(
        &self,
        submission: Submission,
        outcome: Outcome,
        check: &CatalogCheck,
    ) -> LedgerResult<QueryRecord> {
        let (store, query) = (&self.store, self.build_new_query(submission, Some(outcome.clone())));
        let NewQuery { header, request, key, checked_batch_count, .. } = &query;
        store.ledger.check_disks()?;
        if outcome.chunks.locations.is_empty() && store.has_quota_margin(hash_owner(&header.owner)) {
            let result = LoggedResult {
                key_hash: key.map(|key| key.hash),
                checked_batch_count: key.map_or(*checked_batch_count, |key| key.checked_batch_count),
                finished_at_ms: store.ledger.estimate_time_ms().max(header.id.get_ledger_time_ms()),
                document: outcome.document,
                chunks: outcome.chunks,
            };
            let record = Record { header: header.clone(), request: request.clone(), result: Some(result) };
            if store.append_to_wal(record, Some(check)).await? {
                return Ok(query.header.into_record(query.request, query.state));
            }
        }
        self.confirm_catalog(check).await?;
        Box::pin(store.commit_query(query)).await
    }

    fn build_new_query(&self, submission: Submission, outcome: Option<Outcome>) -> NewQuery {
        let (Submission { id, owner, idempotency_key: key, submitted_at_unix_ms, request, sites }, ledger) =
            (submission, &self.store.ledger);
        NewQuery {
            header: QueryHeader { id, owner, submitted_at_unix_ms, sites },
            request,
            key,
            state: outcome.map_or(QueryState::Running { executor: ledger.get_executor_id() }, QueryState::Finished),
            finished_at_ms: None,
            checked_batch_count: ledger.read_manifest().batch_count,
        }
    }

    /// Commits `outcome` unless the query has one, and returns the record with the first outcome.
    /// `sites` are added to the query's audit record.
    pub async fn finish_query(&self, id: QueryId, outcome: Outcome, sites: &BitSet) -> LedgerResult<QueryRecord> {
        self.finish_planned_query(id, outcome, sites, u64::MAX).await
    }

    /// As [`Self::finish_query`], but returns the running record if a plan is on a later catalog than `catalog_version`,
    /// or a successor has discarded the rows of `outcome`.
    pub async fn finish_planned_query(
        &self,
        id: QueryId,
        outcome: Outcome,
        sites: &BitSet,
        catalog_version: u64,
    ) -> LedgerResult<QueryRecord> {
        let store = &self.store;
        let precondition = Precondition::IsRunningOnCatalog { catalog_version };
        loop {
            if let Some(running) = store.find_running_query(id) {
                let is_discarded = |location: &Location| running.discarded_row_segments.contains(&location.segment);
                // Both conditions are permanent, so no earlier proposal of `outcome` can commit either.
                if running.min_catalog_version > catalog_version || outcome.chunks.locations.iter().any(is_discarded) {
                    return Ok(discard_unused_chunks(Some(&outcome), QueryRecord::from(&*running)));
                }
                let mut header = QueryHeader::from(&*running);
                header.sites.insert_all(sites);
                let query = FinishedQuery {
                    header: header.clone(),
                    owner: hash_owner(&running.owner),
                    request: running.request.clone(),
                    key_hash: running.key_hash,
                    outcome: outcome.clone(),
                    finished_at_ms: None,
                    precondition,
                };
                if store.write_query(query).await? {
                    return Ok(header.into_record(running.request.clone(), QueryState::Finished(outcome)));
                }
            }
            store.pass_barrier().await?;
            let record = store.read_local_query(id).await?;
            if record.state.get_outcome().is_some() {
                return Ok(discard_unused_chunks(Some(&outcome), record));
            }
            store.check_row_segments(Some(&outcome))?;
        }
    }

    /// Looks `id` up in the local manifest.
    pub fn find_running_query(&self, id: QueryId) -> Option<Arc<RunningQuery>> {
        self.store.find_running_query(id)
    }

    /// Records whether this node works on a takeover of query `id`, unless the query has ended.
    pub async fn set_attempt(&self, id: QueryId, is_open: bool) -> LedgerResult<()> {
        self.set_executor_attempt(id, self.store.ledger.get_executor_id(), is_open).await
    }

    /// As [`Self::set_attempt`], for an attempt of `executor`.
    pub async fn set_executor_attempt(&self, id: QueryId, executor: ExecutorId, is_open: bool) -> LedgerResult<()> {
        let ledger = &self.store.ledger;
        let is_change = |query: Arc<RunningQuery>| query.open_attempts.contains(&executor) != is_open;
        if self.find_running_query(id).is_some_and(is_change) {
            ledger.change_manifest(ManifestCommand::SetAttempt { id, executor, is_open }).await?;
        }
        Ok(())
    }

    /// Adds the `sites` of a plan to the audit record of the running query `id`, and excludes the outcomes of plans
    /// from before `catalog_version`.
    pub async fn add_query_sites(&self, id: QueryId, sites: BitSet, catalog_version: u64) -> LedgerResult<()> {
        let has_sites = |query: Arc<RunningQuery>| {
            query.min_catalog_version >= catalog_version && sites.iter().all(|number| query.sites.contains(number))
        };
        if !self.find_running_query(id).is_some_and(has_sites) {
            self.store.ledger.change_manifest(ManifestCommand::AddQuerySites { id, sites, catalog_version }).await?;
        }
        Ok(())
    }

    /// Makes this node the executor if the query is still running at `previous_executor`.
    /// Returns whether this node is the executor then.
    pub async fn claim_query(&self, id: QueryId, previous_executor: ExecutorId) -> LedgerResult<bool> {
        let executor = self.store.ledger.get_executor_id();
        self.store.ledger.change_manifest(ManifestCommand::ClaimQuery { id, previous_executor, executor }).await?;
        Ok(self.store.find_running_query(id).is_some_and(|query| query.executor == executor))
    }
}
