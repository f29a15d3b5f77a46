//! Finds queries by ID, by idempotency key and by owner: in the manifest, and then in the index files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{BitSet, Location, Manifest, OwnerHash, RunningQuery};
use fedvar_ledger::{LedgerError, LedgerResult, QueryId};
use futures::{StreamExt, stream};

use super::{ChunkSet, IdempotencyKey, Outcome, QueryRecord, QueryState, StoredQuery, hash_owner};
use crate::index::{IndexTable, Indexes, compute_owner_key};
use crate::store::{ResultStore, Store};
use crate::wal::Selector;

const MAX_CONCURRENT_READ_COUNT: usize = 16;
/// A listing ends early when its requests and documents reach this size.
const MAX_LISTING_SIZE: usize = 64 << 20;

#[derive(Clone)]
pub(crate) enum Entry {
    Running(Arc<RunningQuery>),
    Finished(Location),
}

/// Turns the errors that say that a query or an index is gone for good into `None`.
pub(crate) fn ignore_removal<T>(result: LedgerResult<T>) -> LedgerResult<Option<T>> {
    match result {
        Err(LedgerError::QueryExpired | LedgerError::QueryRemoved(_)) => Ok(None),
        result => result.map(Some),
    }
}

impl Store {
    /// Applies `search` to the manifest, and returns the indexes of the same instant.
    fn search_manifest<T>(&self, search: impl FnOnce(&Manifest) -> T) -> (T, Indexes) {
        let manifest = self.ledger.read_manifest();
        (search(&manifest), self.index_cache.get_indexes(&manifest.index_files))
    }

    pub(crate) async fn find_entry(&self, id: QueryId) -> LedgerResult<Option<Entry>> {
        let (entry, indexes) = self.search_manifest(|manifest| {
            let running = manifest.running_queries.get(&id).cloned().map(Entry::Running);
            running.or_else(|| manifest.find_entry(id).map(|entry| Entry::Finished(entry.location)))
        });
        let mut result = Ok(entry);
        for index in indexes.iter() {
            if !matches!(result, Ok(Some(_))) && (index.file.ids.0..=index.file.ids.1).contains(&id) {
                // An unreadable index leaves its error, unless another one has the ID.
                match index.find_location(self, IndexTable::Ids, id.to_u128()).await {
                    Ok(None) => {}
                    found => result = found.map(|location| location.map(Entry::Finished)),
                }
            }
        }
        result
    }

    pub(super) async fn read_record(&self, entry: Entry) -> LedgerResult<QueryRecord> {
        let location = match entry {
            Entry::Running(query) => return Ok(QueryRecord::from(&*query)),
            Entry::Finished(location) => location,
        };
        let horizon_ms = self.ledger.get_clock().query_horizon_ms;
        if self.find_segment(location.segment).is_none_or(|segment| segment.last_time_ms < horizon_ms) {
            return Err(LedgerError::QueryExpired);
        }
        if self.ledger.find_tombstone(location)?.is_some() {
            return Err(LedgerError::QueryRemoved("it was released".into()));
        }
        let frame = self.read_frame(location).await?;
        let stored: StoredQuery<&[u8]> = frame.decode_payload()?;
        if stored.finished_at_ms < horizon_ms {
            return Err(LedgerError::QueryExpired);
        }
        self.check_not_erased(&stored.header.sites)?;
        let shared_chunks = stored.shared_chunks.iter().map(|&(offset, size)| Location { offset, size, ..location });
        let chunks = ChunkSet::from_locations(shared_chunks.chain(stored.own_chunks).collect());
        let outcome = Outcome { document: frame.bytes.slice_ref(stored.document), chunks };
        Ok(stored.header.into_record(frame.bytes.slice_ref(stored.request), QueryState::Finished(outcome)))
    }

    pub fn check_not_erased(&self, sites: &BitSet) -> LedgerResult<()> {
        if sites.intersects(&self.ledger.read_manifest().header.erased_sites) {
            return Err(LedgerError::QueryRemoved("it was erased with a site that it consulted".into()));
        }
        Ok(())
    }

    pub async fn find_query(&self, id: QueryId) -> LedgerResult<Option<QueryRecord>> {
        let Some(entry) = self.find_entry(id).await? else { return Ok(None) };
        self.read_record(entry).await.map(Some)
    }

    pub async fn read_local_query(self: &Arc<Self>, id: QueryId) -> LedgerResult<QueryRecord> {
        // Read first, because an import that ends in between leaves the query in the manifest.
        let released_format_query = self.ledger.find_format_1_query(id)?;
        match (self.find_query(id).await?, released_format_query) {
            (Some(record), _) => Ok(record),
            (None, Some(query)) => Box::pin(self.import_query(query)).await,
            (None, None) => Err(self.ledger.explain_absence(id)),
        }
    }

    /// Records in `key` how far it is known to be unused.
    pub async fn find_query_by_key(&self, key: &mut IdempotencyKey) -> LedgerResult<Option<QueryRecord>> {
        let ((mut entry, batch_count), indexes) = self.search_manifest(|manifest| {
            let running =
                manifest.running_keys.get(&key.hash).map(|id| Entry::Running(manifest.running_queries[id].clone()));
            let entry =
                running.or_else(|| manifest.find_entry_by_key(&key.hash).map(|entry| Entry::Finished(entry.location)));
            (entry, manifest.batch_count)
        });
        let mut lost_indexes = Vec::new();
        for index in indexes.iter() {
            if entry.is_none() && !index.excludes_key(&key.hash) {
                match Box::pin(index.find_location(self, IndexTable::Keys, u128::from_be_bytes(key.hash))).await {
                    Err(LedgerError::QueryExpired) => {}
                    Err(LedgerError::QueryRemoved(_)) => lost_indexes.push(index),
                    location => entry = location?.map(Entry::Finished),
                }
            }
        }
        if let Some(entry) = entry {
            match Box::pin(self.read_record(entry)).await {
                Err(LedgerError::QueryExpired) => {}
                result => return result.map(Some),
            }
        }
        for index in lost_indexes {
            index.recovered_keys.require_unused_key(&key.hash, self.ledger.get_clock().query_horizon_ms)?;
        }
        key.checked_batch_count = batch_count;
        Ok(None)
    }

    /// Returns the last `limit` entries of `owner` whose owner keys are at most `max_key`.
    async fn list_entries(&self, owner: OwnerHash, max_key: u128, limit: usize) -> LedgerResult<BTreeMap<u128, Entry>> {
        let get_key = |id: QueryId| compute_owner_key(owner, id.to_u128());
        let ((running, finished), indexes) = self.search_manifest(|manifest| {
            let finished = manifest.list_generations().flat_map(|generation| generation.list_owned_entries(owner));
            let finished = finished.map(|entry| (get_key(entry.id), Entry::Finished(entry.location)));
            (manifest.running_queries.values().cloned().collect::<Vec<_>>(), finished.collect::<Vec<_>>())
        });
        let running = running.into_iter().filter(|query| hash_owner(&query.owner) == owner);
        let entries = running.map(|query| (get_key(query.id), Entry::Running(query))).chain(finished);
        let mut entries: BTreeMap<_, _> = entries.filter(|(key, _)| *key <= max_key).collect();
        let find_min_key = |entries: &BTreeMap<u128, _>| {
            entries.keys().nth_back(limit - 1).copied().unwrap_or(compute_owner_key(owner, 0))
        };
        for index in indexes.iter() {
            let min_key = find_min_key(&entries);
            if get_key(index.file.ids.0) <= max_key && get_key(index.file.ids.1) >= min_key {
                let rows = ignore_removal(index.list_rows(self, IndexTable::Owners, (min_key, max_key), limit).await)?;
                entries.extend(rows.into_iter().flatten().map(|(key, location)| (key, Entry::Finished(location))));
            }
        }
        Ok(entries.split_off(&find_min_key(&entries)))
    }
}

impl ResultStore {
    /// Fails if one of `sites` is erased. [`Self::get_query`] checks that only for a query that has ended.
    pub fn check_not_erased(&self, sites: &BitSet) -> LedgerResult<()> {
        self.store.check_not_erased(sites)
    }

    /// Reads a query. Call it after [`fedvar_ledger::Ledger::read_catalog`] to see every earlier release.
    pub async fn get_query(&self, id: QueryId) -> LedgerResult<QueryRecord> {
        // An outcome never changes, so it needs no barrier.
        if self.store.ledger.is_ready()
            && let Ok(Some(entry @ Entry::Finished(_))) = self.store.find_entry(id).await
        {
            return self.store.read_record(entry).await;
        }
        self.store.pass_barrier().await?;
        if ignore_removal(self.store.find_entry(id).await)?.flatten().is_none() {
            Box::pin(self.store.flush_wal(Selector::Query(id))).await?;
        }
        self.store.read_local_query(id).await
    }

    /// Returns whether the stored query `id`, which can be released or erased, is known to have another owner.
    pub async fn has_other_owner(&self, id: QueryId, owner: &str) -> LedgerResult<bool> {
        let key = compute_owner_key(hash_owner(owner), id.to_u128());
        let is_listed = self.store.list_entries(hash_owner(owner), key, 1).await?.contains_key(&key);
        Ok(!is_listed && ignore_removal(self.store.find_entry(id).await)?.flatten().is_some())
    }

    /// Returns the record when the query has finished or `timeout` has passed.
    pub async fn wait_for_query(&self, id: QueryId, timeout: Duration) -> LedgerResult<QueryRecord> {
        let record = self.get_query(id).await?;
        if record.state.get_outcome().is_some() || timeout.is_zero() {
            return Ok(record);
        }
        let find_token =
            || self.store.ledger.read_manifest().running_queries.get(&id).map(|query| query.finish_token.clone());
        let wait = async {
            while let Some(token) = find_token() {
                token.cancelled().await;
            }
        };
        let _ = tokio::time::timeout(timeout, wait).await;
        // A node that was cut off during the wait must not report a stale state.
        self.get_query(id).await
    }

    /// Looks up an idempotency key. Submit the same `key`, because the commit checks an unused one again.
    pub async fn find_query_by_key(&self, key: &mut IdempotencyKey) -> LedgerResult<Option<QueryRecord>> {
        match self.store.ledger.find_format_1_key(&key.hash)? {
            Some(id) => Box::pin(self.store.read_local_query(id)).await.map(Some),
            None => self.store.find_query_by_key(key).await,
        }
    }

    /// Lists the unfinished queries in the local manifest.
    pub fn list_running_queries(&self) -> Vec<Arc<RunningQuery>> {
        self.store.ledger.read_manifest().running_queries.values().cloned().collect()
    }

    /// Returns up to `limit` retained queries of `owner`, newest first.
    pub async fn list_queries(&self, owner: &str, limit: usize) -> LedgerResult<Vec<QueryRecord>> {
        Ok(self.read_query_page(owner, None, limit).await?.0)
    }

    /// As [`Self::list_queries`], before `cursor`. Also returns the next cursor if the page ends early for its size.
    pub async fn read_query_page(
        &self,
        owner: &str,
        cursor: Option<QueryId>,
        limit: usize,
    ) -> LedgerResult<(Vec<QueryRecord>, Option<QueryId>)> {
        let (store, owner_hash) = (&self.store, hash_owner(owner));
        store.wait_for_import().await?;
        store.flush_wal(Selector::Owner(owner_hash)).await?;
        // An owner key lacks the last bits of the ID, so the query at `cursor` is read again.
        let mut max_key = compute_owner_key(owner_hash, cursor.map_or(u128::MAX, |id| id.to_u128()));
        let is_listed = |record: &QueryRecord| record.owner == owner && cursor.is_none_or(|id| record.id < id);
        let (mut records, mut size) = (Vec::new(), 0);
        let mut entry_limit = limit;
        while records.len() < limit {
            let entries = store.list_entries(owner_hash, max_key, entry_limit).await?;
            let Some(&min_key) = entries.keys().next() else { break };
            let reads: Vec<_> = entries.into_values().rev().map(|entry| store.read_record(entry)).collect();
            let mut reads = stream::iter(reads).buffered(MAX_CONCURRENT_READ_COUNT);
            while let Some(result) = reads.next().await {
                let Some(record) = ignore_removal(result)?.filter(is_listed) else { continue };
                size += record.request.len() + record.state.get_outcome().map_or(0, |outcome| outcome.document.len());
                let next_cursor = Some(record.id).filter(|_| records.len() + 1 < limit);
                records.push(record);
                if records.len() == limit || size >= MAX_LISTING_SIZE {
                    return Ok((records, next_cursor));
                }
            }
            // Some entries were released or have expired, and many more may follow.
            (max_key, entry_limit) = (min_key.saturating_sub(1), (4 * entry_limit).min(10_000));
        }
        Ok((records, None))
    }
}
