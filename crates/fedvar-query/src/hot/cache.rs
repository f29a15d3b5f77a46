//! Decides which blocks are hot, and holds them in bounded memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::Name;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::DatasetVersion;
use fedvar_protocol::tuning::QueryTuning;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::validity::{CatalogEntries, Validity};
use super::{BlockKey, HotBlock};

/// A load costs about as much as five queries without the block, and lasts for 30 to 54 s.
const SCORE_HALF_LIFE: Duration = Duration::from_secs(12);
/// The score of a query of a region. A variant that a probe answers costs less, and has a lower one.
pub(super) const REGION_SCORE: u32 = 16;
/// A block that could not be loaded or kept is tried again after this many load intervals.
const REJECTION_INTERVAL_COUNT: u32 = 16;
/// A block keeps the unused part of a replaced dataset for at most this long, while it waits for its next load.
const MAX_OUTDATED_DURATION: Duration = Duration::from_secs(5);
const MAX_SLOT_COUNT: usize = 1 << 16;
/// Ten genes with the regions around them have about 80 blocks.
const MAX_QUEUED_LOAD_COUNT: usize = 128;

pub(crate) struct LoadRequest {
    pub key: BlockKey,
    /// The load also asks each dataset that `previous_block` has asked.
    pub(super) added_dataset_ids: BTreeSet<Name>,
    /// The load keeps its parts that are still fresh.
    pub previous_block: Option<Arc<HotBlock>>,
}

#[derive(Default)]
struct Slot {
    /// The recent queries of the block.
    score: u32,
    block: Option<Arc<HotBlock>>,
    /// Cancelled when the running load ends.
    load: Option<CancellationToken>,
    next_load_time: Option<Instant>,
    /// Since when `block` has had a part of a replaced dataset.
    outdated_time: Option<Instant>,
}

struct State {
    slots: foldhash::HashMap<BlockKey, Slot>,
    /// While the memory is full, a block needs twice the score of the one that it would replace.
    min_new_score: u32,
    next_decay_time: Instant,
}

pub(crate) struct HotBlocks {
    state: Mutex<State>,
    capacity: usize,
    min_score: u32,
    load_interval: Duration,
    load_sender: mpsc::Sender<LoadRequest>,
    pub load_receiver: tokio::sync::Mutex<mpsc::Receiver<LoadRequest>>,
    size: Gauge,
    pub(super) answer_count: Counter,
}

impl HotBlocks {
    /// `capacity` is in bytes.
    pub fn new(capacity: usize, tuning: &QueryTuning, registry: &mut Registry) -> Self {
        let min_score = tuning.hot_block_query_count.saturating_sub(1).saturating_mul(REGION_SCORE).saturating_add(1);
        let load_interval = Duration::from_millis(tuning.hot_block_load_interval_ms);
        let ((load_sender, load_receiver), size, answer_count) =
            (mpsc::channel(MAX_QUEUED_LOAD_COUNT), Gauge::default(), Counter::default());
        registry.register("hot_block_bytes", "Memory of the merged counts of frequent loci", size.clone());
        registry.register(
            "hot_block_answers",
            "Queries that hot blocks answered without a worker",
            answer_count.clone(),
        );
        let next_decay_time = Instant::now() + SCORE_HALF_LIFE;
        let state = Mutex::new(State { slots: Default::default(), min_new_score: min_score, next_decay_time });
        Self {
            state,
            capacity,
            min_score,
            load_interval,
            load_sender,
            load_receiver: load_receiver.into(),
            size,
            answer_count,
        }
    }

    pub(super) fn is_enabled(&self) -> bool {
        self.capacity > 0
    }

    pub(super) fn find_block(&self, key: &BlockKey) -> Option<Arc<HotBlock>> {
        self.state.lock().slots.get(key)?.block.clone()
    }

    /// Counts one query of `key`. Returns its block, and whether a load may start.
    pub(super) fn record_query(&self, key: BlockKey, score: u32, now: Instant) -> (Option<Arc<HotBlock>>, bool) {
        let State { slots, min_new_score, .. } = &mut *self.state.lock();
        if slots.len() >= MAX_SLOT_COUNT && !slots.contains_key(&key) {
            return (None, false);
        }
        let slot = slots.entry(key).or_default();
        slot.score = slot.score.saturating_add(score);
        (slot.block.clone(), self.may_load(slot, *min_new_score, now))
    }

    fn may_load(&self, slot: &Slot, min_new_score: u32, now: Instant) -> bool {
        // A block is cheaper to keep than to load.
        let min_score = if slot.block.is_some() { self.min_score.div_ceil(REGION_SCORE) } else { min_new_score };
        slot.score >= min_score && slot.load.is_none() && slot.next_load_time <= Some(now)
    }

    /// Returns those of a region's `keys` whose load may start because another of them is hot, while memory is free.
    ///
    /// Their loads cost about as much as the region's own tasks, and frequent regions overlap.
    pub(super) fn list_cold_neighbors<'k>(&self, keys: &'k [BlockKey], now: Instant) -> Vec<&'k BlockKey> {
        let state = self.state.lock();
        let slots = keys.iter().filter_map(|key| Some((key, state.slots.get(key)?)));
        let is_used = |slot: &Slot| slot.block.is_some() || slot.load.is_some();
        let has_hot_block = slots.clone().any(|(_, slot)| is_used(slot) && slot.score > self.min_score / 2);
        if !has_hot_block || state.min_new_score > self.min_score {
            return Vec::new();
        }
        slots.filter(|(_, slot)| !is_used(slot) && slot.next_load_time <= Some(now)).map(|(key, _)| key).collect()
    }

    /// `list_added_ids` takes the current block of `key`.
    pub(super) fn request_load(&self, key: BlockKey, list_added_ids: impl FnOnce(Option<&HotBlock>) -> BTreeSet<Name>) {
        let Ok(permit) = self.load_sender.try_reserve() else { return };
        let start_load = |slot: &mut Slot| {
            slot.load.is_none().then(|| {
                slot.load = Some(CancellationToken::new());
                slot.block.clone()
            })
        };
        let started_load = self.state.lock().slots.get_mut(&key).and_then(start_load);
        if let Some(previous_block) = started_load {
            let added_dataset_ids = list_added_ids(previous_block.as_deref());
            permit.send(LoadRequest { key, added_dataset_ids, previous_block });
        }
    }

    /// Returns a token that is cancelled when the running load of `key` ends.
    pub(super) fn find_load(&self, key: &BlockKey) -> Option<CancellationToken> {
        self.state.lock().slots.get(key)?.load.clone()
    }

    /// Ends the load of `request`.
    pub fn finish_load(
        &self,
        request: LoadRequest,
        block: Option<HotBlock>,
        get_catalog: impl FnOnce() -> Arc<Catalog>,
    ) {
        let state = &mut *self.state.lock();
        let slot = state.slots.entry(request.key).or_default();
        slot.load.take().inspect(CancellationToken::cancel);
        let interval_count = if block.is_some() { 1 } else { REJECTION_INTERVAL_COUNT };
        slot.next_load_time = Some(Instant::now() + interval_count * self.load_interval);
        // The catalog is read under the lock, so a block cannot outlive a concurrent `remove_outdated_blocks`.
        let validity = block.as_ref().map(|block| CatalogEntries::new(&get_catalog()).validate_block(block));
        // The load has kept parts of the previous block, so it is void if that was removed meanwhile.
        let block = block.filter(|_| request.previous_block.is_none() || slot.block.is_some());
        slot.block = block.filter(|_| validity != Some(Validity::Invalid)).map(Arc::new);
        slot.outdated_time = (validity == Some(Validity::ReplacedPart)).then(Instant::now);
        self.evict_blocks(state);
    }

    pub fn remove_outdated_blocks(&self, catalog: &Catalog) {
        let entries = CatalogEntries::new(catalog);
        self.remove_blocks(|block| entries.validate_block(block) != Validity::Current);
    }

    /// As [`Self::remove_outdated_blocks`], but keeps the blocks that only registrations have outdated.
    pub fn apply_catalog(&self, catalog: &Catalog) {
        let entries = CatalogEntries::new(catalog);
        let state = &mut *self.state.lock();
        for slot in state.slots.values_mut() {
            match slot.block.as_ref().map(|block| entries.validate_block(block)) {
                Some(Validity::Invalid) => slot.block = None,
                Some(Validity::ReplacedPart) => _ = slot.outdated_time.get_or_insert_with(Instant::now),
                _ => {}
            }
        }
        self.evict_blocks(state);
    }

    /// Starts the load of each block with a part of a replaced dataset that is worth keeping. It would otherwise be
    /// removed unless a query comes soon, and an update costs a fraction of a whole load.
    pub fn update_outdated_blocks(&self) {
        let (now, state) = (Instant::now(), self.state.lock());
        let is_due = |slot: &Slot| slot.block.is_some() && slot.outdated_time.is_some() && self.may_load(slot, 0, now);
        let keys = Vec::from_iter(state.slots.iter().filter(|(_, slot)| is_due(slot)).map(|(key, _)| key.clone()));
        drop(state);
        keys.into_iter().for_each(|key| self.request_load(key, |_| BTreeSet::new()));
    }

    /// Call it when a worker has found that a file of the dataset has changed.
    pub fn remove_dataset(&self, version: DatasetVersion) {
        self.remove_blocks(|block| block.has_part(version));
    }

    /// Removes each block with an expired part, and ages the scores. Call it once a second.
    pub fn remove_expired_blocks(&self) {
        let now = Instant::now();
        self.remove_blocks(|block| block.expiry_time <= now);
        let state = &mut *self.state.lock();
        for slot in state.slots.values_mut() {
            if slot.outdated_time.take_if(|time| now >= *time + MAX_OUTDATED_DURATION).is_some() {
                slot.block = None;
            }
        }
        if now >= state.next_decay_time {
            state.next_decay_time = now + SCORE_HALF_LIFE;
            state.slots.values_mut().for_each(|slot| slot.score /= 2);
            state.slots.retain(|_, slot| slot.score > 0 || slot.block.is_some() || slot.load.is_some());
        }
        self.evict_blocks(state);
    }

    fn remove_blocks(&self, is_removed: impl Fn(&HotBlock) -> bool) {
        let state = &mut *self.state.lock();
        let slots = state.slots.values_mut();
        if slots.filter_map(|slot| slot.block.take_if(|block| is_removed(block))).count() > 0 {
            self.evict_blocks(state);
        }
    }

    /// Keeps the blocks with the highest scores that fit the capacity.
    fn evict_blocks(&self, state: &mut State) {
        let mut slots: Vec<_> = state.slots.values_mut().filter(|slot| slot.block.is_some()).collect();
        slots.sort_by_key(|slot| std::cmp::Reverse(slot.score));
        let (mut size, mut max_block_size, mut lowest_score) = (0, 0, 0);
        for slot in slots {
            let block_size = slot.block.as_ref().map_or(0, |block| block.memory_size);
            (max_block_size, lowest_score) = (block_size.max(max_block_size), slot.score);
            if size + block_size <= self.capacity {
                size += block_size;
            } else {
                (slot.block, slot.next_load_time) =
                    (None, Some(Instant::now() + REJECTION_INTERVAL_COUNT * self.load_interval));
            }
        }
        let is_full = size + max_block_size > self.capacity;
        state.min_new_score = self.min_score.max(if is_full { lowest_score.saturating_mul(2) } else { 0 });
        self.size.set(size as i64);
    }
}
