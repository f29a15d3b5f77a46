//! The records that this process has accepted. It answers surveys from memory, so no state of its disk can hide one.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{KeyHash, Manifest, WalEpoch, WalEpochId, WalState};
use fedvar_ledger::{ExecutorId, LedgerError, LedgerResult, QueryId};
use fedvar_rpc::Method;
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::former_files::Damage;
use super::record::{Batch, BatchId, Record, Selector};
use crate::segment::remote::HolderMethod;
use crate::store::Store;

/// Bounds the memory while checkpoints fail or lag.
const MAX_HELD_SIZE: usize = 256 << 20;
const PAGE_SIZE: usize = 4 << 20;
/// The writer of an older batch is gone, so only a closing removes it.
pub(super) const MAX_BATCH_AGE: Duration = Duration::from_secs(10);
/// The same for a lock whose proposer is gone.
const MAX_LOCK_AGE: Duration = Duration::from_secs(60);

struct HeldBatch {
    /// The records whose keys it has claimed.
    claimed: Arc<Batch>,
    /// The records that surveys find. The writer lists none until the other holders have accepted them.
    listed: Option<Arc<Batch>>,
    arrival_time: Instant,
}

struct KeyUse {
    query_id: QueryId,
    batch_count: usize,
}

/// What this process holds of one epoch.
#[derive(Default)]
struct HeldEpoch {
    id: WalEpochId,
    is_fenced: bool,
    batches: BTreeMap<BatchId, HeldBatch>,
    size: usize,
    key_uses: HashMap<KeyHash, KeyUse>,
    lock_times: HashMap<KeyHash, Instant>,
}

#[derive(Default)]
struct State {
    epoch: HeldEpoch,
    /// The manifest with this `load_number` has passed a barrier, so it has every key that left `epoch`.
    confirmed_load_number: Option<u64>,
}

#[derive(Default)]
pub(super) struct Holder(Mutex<State>);

impl State {
    /// Returns the held part of the manifest's epoch, if that is `epoch_id` and is not closed.
    fn follow_manifest(&mut self, manifest: &Manifest, epoch_id: WalEpochId) -> LedgerResult<&mut HeldEpoch> {
        if self.confirmed_load_number != Some(manifest.load_number) {
            return Err(LedgerError::Unavailable("the holder's ledger is catching up".into()));
        }
        let epoch = &manifest.header.wal_epoch;
        if self.epoch.id != epoch.id || epoch.state == WalState::Closed {
            self.epoch = HeldEpoch { id: epoch.id, ..Default::default() };
        }
        self.epoch.is_fenced |= epoch.state != WalState::Open;
        match epoch.id == epoch_id && epoch.state != WalState::Closed {
            true => Ok(&mut self.epoch),
            false => Err(LedgerError::EpochNotOpen(epoch_id)),
        }
    }
}

impl HeldEpoch {
    /// Returns whether `record` has no key, or one that is neither committed nor locked.
    fn is_key_available(&self, record: &Record, manifest: &Manifest) -> bool {
        let Some((result, key_hash)) = record.result.as_ref().zip(record.get_key_hash()) else { return true };
        result.checked_batch_count >= manifest.header.indexed_batch_count
            && !manifest.is_key_used(&key_hash, &manifest.clock)
            && !self.lock_times.contains_key(&key_hash)
    }

    /// Returns whether `record` is the first with its key, and then reserves that.
    fn claim_key(&mut self, record: &Record, manifest: &Manifest) -> bool {
        let Some(key_hash) = record.get_key_hash() else { return true };
        if !self.is_key_available(record, manifest) {
            return false;
        }
        let query_id = record.header.id;
        let key_use = self.key_uses.entry(key_hash).or_insert(KeyUse { query_id, batch_count: 0 });
        key_use.batch_count += usize::from(key_use.query_id == query_id);
        key_use.query_id == query_id
    }

    fn check_not_fenced(&self) -> LedgerResult<()> {
        match self.is_fenced {
            true => Err(LedgerError::EpochNotOpen(self.id)),
            false => Ok(()),
        }
    }

    /// Returns the removed batches, so that they are freed outside the locks.
    fn remove_checkpointed_batches(&mut self, manifest: &Manifest) -> Vec<HeldBatch> {
        let is_checkpointed = |id: &BatchId| manifest.header.wal_epoch.is_checkpointed(id.writer, id.sequence_number);
        let removed = Vec::from_iter(self.batches.extract_if(.., |id, _| is_checkpointed(id)).map(|(_, held)| held));
        for HeldBatch { claimed: batch, .. } in &removed {
            self.size -= batch.estimate_size();
            for key_hash in batch.records.iter().filter_map(|record| record.get_key_hash()) {
                let key_use = self.key_uses.get_mut(&key_hash).expect("each held record has claimed its key");
                key_use.batch_count -= 1;
                if key_use.batch_count == 0 {
                    self.key_uses.remove(&key_hash);
                }
            }
        }
        removed
    }
}

impl Store {
    /// Adds the records of `batch` whose keys are free to the memory, and returns them.
    ///
    /// Surveys find those of this node's own batch only after [`Self::list_own_batch`].
    pub(super) fn accept_batch(&self, batch: &Batch, is_own: bool) -> LedgerResult<Arc<Batch>> {
        let (mut state, manifest) = (self.wal.holder.0.lock(), self.ledger.read_manifest());
        let epoch = state.follow_manifest(&manifest, batch.epoch_id)?;
        epoch.check_not_fenced()?;
        if epoch.size > MAX_HELD_SIZE {
            return Err(LedgerError::Unavailable(format!("epoch {:016x} of the write-ahead log is full", epoch.id)));
        }
        let claimed = Arc::new(batch.filter_records(|record| epoch.claim_key(record, &manifest)));
        epoch.size += claimed.estimate_size();
        let listed = (!is_own).then(|| claimed.clone());
        let held = HeldBatch { claimed: claimed.clone(), listed, arrival_time: Instant::now() };
        assert!(epoch.batches.insert(batch.id, held).is_none(), "a writer sends each batch once");
        Ok(claimed)
    }

    /// Lets surveys find the records of this node's `batch`, which every other holder has accepted, and returns them.
    ///
    /// A survey that has meanwhile fenced the epoch or locked a key did not find them, so it excludes them.
    pub(super) fn list_own_batch(&self, batch: &Batch) -> LedgerResult<Arc<Batch>> {
        let (mut state, manifest) = (self.wal.holder.0.lock(), self.ledger.read_manifest());
        let epoch = state.follow_manifest(&manifest, batch.epoch_id)?;
        epoch.check_not_fenced()?;
        let listed = Arc::new(batch.filter_records(|record| epoch.is_key_available(record, &manifest)));
        let held = epoch.batches.get_mut(&batch.id).expect("no checkpoint passes a batch in flight");
        held.listed = Some(listed.clone());
        Ok(listed)
    }

    pub(super) fn list_known_keys(&self, key_hashes: &[KeyHash]) -> Vec<KeyHash> {
        let (state, manifest) = (self.wal.holder.0.lock(), self.ledger.read_manifest());
        let is_known = |key_hash: &&KeyHash| {
            state.epoch.key_uses.contains_key(*key_hash)
                || state.epoch.lock_times.contains_key(*key_hash)
                || manifest.is_key_used(key_hash, &manifest.clock)
        };
        key_hashes.iter().filter(is_known).copied().collect()
    }

    /// Lets this holder use a manifest that was loaded since the last call.
    pub(super) async fn confirm_manifest(&self) -> LedgerResult<()> {
        let load_number = Some(self.ledger.read_manifest().load_number);
        if self.wal.holder.0.lock().confirmed_load_number != load_number {
            self.pass_barrier().await?;
            self.wal.holder.0.lock().confirmed_load_number = load_number;
        }
        Ok(())
    }

    /// Returns the manifest's epoch, unless it may be older than one that this node has seen before.
    pub(super) fn find_confirmed_epoch(&self) -> Option<Arc<WalEpoch>> {
        let (state, manifest) = (self.wal.holder.0.lock(), self.ledger.read_manifest());
        (state.confirmed_load_number == Some(manifest.load_number)).then(|| manifest.header.wal_epoch.clone())
    }

    /// Drops the batches and the locks that the manifest has made unnecessary.
    pub(super) fn trim_held_epoch(&self) {
        let _removed_batches = {
            let (mut state, manifest) = (self.wal.holder.0.lock(), self.ledger.read_manifest());
            let Ok(epoch) = state.follow_manifest(&manifest, manifest.header.wal_epoch.id) else { return };
            epoch.lock_times.retain(|key_hash, _| !manifest.is_key_used(key_hash, &manifest.clock));
            epoch.remove_checkpointed_batches(&manifest)
        };
    }

    /// Returns whether this holder has a batch or a lock of `epoch_id` that only a closing will remove.
    pub(super) fn has_orphans(&self, epoch_id: WalEpochId) -> bool {
        self.trim_held_epoch();
        let epoch = &self.wal.holder.0.lock().epoch;
        let has_orphans = epoch.batches.values().any(|held| held.arrival_time.elapsed() > MAX_BATCH_AGE)
            || epoch.lock_times.values().any(|time| time.elapsed() > MAX_LOCK_AGE);
        epoch.id == epoch_id && has_orphans
    }

    /// Applies the lock or the fence of `request`, and returns the batches from its cursor on.
    fn list_held_batches(&self, request: &ListRecords) -> LedgerResult<Vec<Arc<Batch>>> {
        let (mut state, manifest) = (self.wal.holder.0.lock(), self.ledger.read_manifest());
        let epoch = state.follow_manifest(&manifest, request.epoch_id)?;
        match &request.selector {
            Selector::Closing => epoch.is_fenced = true,
            Selector::Keys(key_hashes) => {
                epoch.lock_times.extend(key_hashes.iter().map(|key_hash| (*key_hash, Instant::now())));
                if !key_hashes.iter().any(|key_hash| epoch.key_uses.contains_key(key_hash)) {
                    return Ok(Vec::new());
                }
            }
            Selector::Query(_) | Selector::Owner(_) | Selector::AuditLog => {}
        }
        let is_pending = |id: &BatchId| !manifest.header.wal_epoch.is_checkpointed(id.writer, id.sequence_number);
        let batches = epoch.batches.range(request.get_batch_range()).filter(|(id, _)| is_pending(id));
        Ok(batches.filter_map(|(_, held)| held.listed.clone()).collect())
    }

    pub(super) fn check_incarnation(&self, incarnation: ExecutorId) -> LedgerResult<()> {
        match incarnation == self.ledger.get_executor_id() {
            true => Ok(()),
            false => Err(LedgerError::Unavailable("the holder of the write-ahead log has restarted".into())),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ListRecords {
    pub epoch_id: WalEpochId,
    /// The process that the epoch counts on. Another one answers from its files.
    pub incarnation: ExecutorId,
    pub selector: Selector,
    /// The last batch of the previous page.
    pub cursor: Option<BatchId>,
}

impl ListRecords {
    fn get_batch_range(&self) -> (Bound<BatchId>, Bound<BatchId>) {
        (self.cursor.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct RecordPage {
    /// `None` if the holder is intact: the page is from the memory of the listed process, which lacks only what it never
    /// accepted or is checkpointed.
    pub damage: Option<Damage>,
    pub batches: Vec<Batch>,
    pub next_cursor: Option<BatchId>,
}

impl Method for ListRecords {
    const NAME: &str = "results.list_wal_records";
    type Response = LedgerResult<RecordPage>;
}

impl HolderMethod for ListRecords {
    type Output = RecordPage;

    async fn handle(self, store: &Store) -> LedgerResult<RecordPage> {
        let (held_batches, damage) = if store.check_incarnation(self.incarnation).is_ok() {
            store.confirm_manifest().await?;
            (store.list_held_batches(&self)?, None)
        } else {
            let (batches, damage) = store.read_former_batches(self.epoch_id, self.incarnation).await?;
            (batches.range(self.get_batch_range()).map(|(_, batch)| batch.clone()).collect(), Some(damage))
        };
        let (mut page, mut size) = (RecordPage { damage, batches: Vec::new(), next_cursor: None }, 0);
        for batch in held_batches {
            let selected = batch
                .with_records(batch.records.iter().filter_map(|record| self.selector.select_record(record)).collect());
            size += selected.estimate_size();
            page.batches.extend((!selected.records.is_empty()).then_some(selected));
            if size >= PAGE_SIZE {
                page.next_cursor = Some(batch.id);
                break;
            }
        }
        Ok(page)
    }
}
