//! Group commit: this node's open segment of one kind.
//!
//! Batches are sent to the holders concurrently. A batch is proposed to the ledger once every holder has
//! synced it and all earlier batches. Any failure ends the segment, and its senders try the next one.
//! Large items have their own queue, segment and connection, so that the others do not wait for their transfer.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::manifest::{
    Batch, BitSet, Location, ManifestCommand, SegmentId, SegmentKind, SegmentOrigin, UploadedRows, Verdict,
};
use fedvar_ledger::{LedgerError, LedgerResult, QueryId};
use fedvar_rpc::Lane;
use futures::StreamExt;
use futures::future::{join, try_join, try_join_all};
use futures::stream::{FuturesOrdered, FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::batch::{BatchBuilder, Item, SharedChunks};
use super::frame::Span;
use super::remote::{AppendFrames, ReadSpans};
use crate::store::Store;

/// A shorter pause between batches costs more CPU and syncs (journal/result-segments.md).
const MAX_BATCH_INTERVAL_MS: u64 = 20;
const MAX_BATCH_SIZE: usize = 2 << 20;
const MAX_APPENDS_IN_FLIGHT: usize = 12;
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// After each consecutive failure to verify a chunk, batches reuse none for a time that doubles between these bounds.
const MIN_SHARING_BACKOFF: Duration = Duration::from_secs(1);
const MAX_SHARING_BACKOFF: Duration = Duration::from_secs(600);
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

type Reply = oneshot::Sender<LedgerResult<Option<Vec<Location>>>>;
type ItemSender = mpsc::UnboundedSender<(Arc<dyn Item>, Reply)>;
pub type ItemReceiver = mpsc::UnboundedReceiver<(Arc<dyn Item>, Reply)>;

/// The queue needs no bound of its own, because each sender is an admitted query that waits for its item.
pub struct Writer {
    queue: ItemSender,
    large_item_queue: ItemSender,
    /// Those of the segment of `queue`.
    pub shared_chunks: SharedChunks,
    /// The start and the duration of the last period without reuse of chunks.
    sharing_backoff: Mutex<Option<(Instant, Duration)>>,
}

impl Writer {
    pub fn new() -> (Self, [ItemReceiver; 2]) {
        let [(queue, receiver), (large_item_queue, large_item_receiver)] = [(); 2].map(|()| mpsc::unbounded_channel());
        let writer = Self { queue, large_item_queue, shared_chunks: Arc::default(), sharing_backoff: Mutex::default() };
        (writer, [receiver, large_item_receiver])
    }

    /// Returns the chunks that the next batch may reuse.
    fn get_reusable_chunks(&self) -> SharedChunks {
        match *self.sharing_backoff.lock() {
            Some((start_time, duration)) if start_time.elapsed() < duration => SharedChunks::default(),
            _ => self.shared_chunks.clone(),
        }
    }

    /// Each failed verification ends a segment, so slow or failing reads must not cause one for each batch.
    fn record_verification(&self, is_successful: bool) {
        let mut backoff = self.sharing_backoff.lock();
        if backoff.is_none_or(|(start_time, duration)| start_time.elapsed() >= duration) {
            let duration = backoff.map_or(MIN_SHARING_BACKOFF, |(_, duration)| MAX_SHARING_BACKOFF.min(2 * duration));
            *backoff = (!is_successful).then(|| (Instant::now(), duration));
        }
    }

    /// Returns the locations of `item` once it is committed, or `None` if the ledger has rejected one of its entries.
    ///
    /// The frames can be committed more than once, and also after an error.
    pub async fn write_item(&self, item: Arc<dyn Item>, timeout: Duration) -> LedgerResult<Option<Vec<Location>>> {
        let (deadline, mut cause) = (Instant::now() + timeout, "no holder answered".to_owned());
        let queue = if item.is_large() { &self.large_item_queue } else { &self.queue };
        while Instant::now() < deadline {
            let (reply, receiver) = oneshot::channel();
            queue
                .send((item.clone(), reply))
                .map_err(|_| LedgerError::NoQuorum("the result store has stopped".into()))?;
            match timeout_at(deadline, receiver).await {
                Ok(Ok(result @ (Ok(_) | Err(LedgerError::DiskFull { .. })))) => return result,
                Ok(Ok(Err(error))) => cause = error.to_string(),
                Ok(Err(_)) | Err(_) => {}
            }
            sleep(RETRY_DELAY).await;
        }
        Err(LedgerError::NoQuorum(format!("a majority did not store the result within {timeout:?}: {cause}")))
    }

    /// Like [`Self::write_item`], for an item without an entry, for which no client waits directly.
    pub async fn write_frames(&self, item: impl Item + 'static) -> LedgerResult<Vec<Location>> {
        Ok(self.write_item(Arc::new(item), 3 * WRITE_TIMEOUT).await?.expect("only an entry can be rejected"))
    }
}

struct PendingBatch {
    batch: Batch,
    reused_chunks: BTreeSet<Location>,
    uploads: Vec<(QueryId, UploadedRows)>,
    replies: Vec<(Reply, Vec<Location>)>,
}

impl PendingBatch {
    fn fail(self, error: &LedgerError) {
        self.replies.into_iter().for_each(|(reply, _)| drop(reply.send(Err(error.clone()))));
    }
}

struct OpenSegment {
    store: Arc<Store>,
    id: SegmentId,
    origin: SegmentOrigin,
    has_large_items: bool,
}

/// The items of one kind, which pass from each segment to the next.
struct Queue {
    receiver: ItemReceiver,
    first_item: Option<(Arc<dyn Item>, Reply)>,
    next_batch_time: Instant,
}

impl Queue {
    /// Cancel safe.
    async fn wait_for_batch(&mut self) {
        if self.first_item.is_none() {
            self.first_item = self.receiver.recv().await;
        }
        if Instant::now() < self.next_batch_time {
            sleep_until(self.next_batch_time).await;
        }
    }

    fn take_item(&mut self) -> Option<(Arc<dyn Item>, Reply)> {
        self.first_item.take().or_else(|| self.receiver.try_recv().ok())
    }
}

pub async fn run_writer(store: Arc<Store>, kind: SegmentKind, [receiver, large_item_receiver]: [ItemReceiver; 2]) {
    join(write_segments(&store, kind, receiver, false), write_segments(&store, kind, large_item_receiver, true)).await;
}

async fn write_segments(store: &Arc<Store>, kind: SegmentKind, receiver: ItemReceiver, has_large_items: bool) {
    let mut queue = Queue { receiver, first_item: None, next_batch_time: Instant::now() };
    loop {
        queue.wait_for_batch().await;
        let holders = match store.choose_holders(kind) {
            Ok(holders) => holders,
            Err(error) => {
                std::iter::from_fn(|| queue.take_item()).for_each(|(_, reply)| drop(reply.send(Err(error.clone()))));
                continue;
            }
        };
        let origin = SegmentOrigin { kind, writer: store.ledger.get_rpc_address().clone(), holders };
        let segment =
            OpenSegment { store: store.clone(), id: store.ledger.draw_random_number(), origin, has_large_items };
        let (sender, receiver) = oneshot::channel();
        store.spawn(segment.run(queue, sender));
        let Ok(returned_queue) = receiver.await else { return };
        queue = returned_queue;
        if !has_large_items {
            store.get_writer(kind).shared_chunks.lock().clear();
        }
    }
}

impl OpenSegment {
    /// Passes `queue` on as soon as the segment takes no more batches, and seals it after its last commit.
    async fn run(self, queue: Queue, next_segment: oneshot::Sender<Queue>) {
        let (mut appends, mut commits) = (FuturesOrdered::new(), FuturesUnordered::new());
        let (max_size, max_age) = self.store.get_segment_limits(self.origin.kind);
        let mut end_of_life = std::pin::pin!(sleep(max_age));
        let (mut input, mut length, mut is_created) = (Some((queue, next_segment)), 0, false);
        let mut sites = BitSet::default();
        while input.is_some() || !appends.is_empty() || !commits.is_empty() {
            let (is_open, has_capacity) = (input.is_some(), appends.len() < MAX_APPENDS_IN_FLIGHT);
            let wait_for_batch = async {
                let (queue, _) = input.as_mut()?;
                queue.wait_for_batch().await;
                Some(self.build_batch(queue, length))
            };
            let is_ending = tokio::select! {
                biased;
                Some(is_committed) = commits.next() => {
                    let is_committed: bool = is_committed;
                    is_created |= is_committed;
                    !is_committed
                }
                Some(synced) = appends.next() => match synced {
                    Some(pending) => {
                        commits.push(self.commit_batch(pending, is_created));
                        false
                    }
                    // The later batches follow a hole, so they must not commit.
                    None => {
                        appends = FuturesOrdered::new();
                        true
                    }
                },
                () = &mut end_of_life, if is_open => true,
                Some((mut pending, frames)) = wait_for_batch, if has_capacity => {
                    // The commit of this batch also covers the bytes of an earlier one whose own commit fails.
                    sites.insert_all(&pending.batch.summary.sites);
                    pending.batch.summary.sites = sites.clone();
                    length = pending.batch.length;
                    appends.extend((!frames.is_empty()).then(|| self.append_batch(pending, frames)));
                    length >= max_size
                }
            };
            if let Some((queue, next_segment)) = input.take_if(|_| is_ending) {
                let _ = next_segment.send(queue);
            }
        }
        // If this fails, the leader seals the segment when it is overdue.
        let _ = self.store.ledger.propose_manifest_change(ManifestCommand::SealSegment(self.id)).await;
    }

    fn build_batch(&self, queue: &mut Queue, length: u32) -> (PendingBatch, Bytes) {
        let batch =
            Batch { segment: self.id, length, time_ms: self.store.ledger.estimate_time_ms(), ..Default::default() };
        let writer = self.store.get_writer(self.origin.kind);
        let shared_chunks = if self.has_large_items { SharedChunks::default() } else { writer.get_reusable_chunks() };
        let (frames, reused_chunks, uploads) = Default::default();
        let mut builder = BatchBuilder { batch, frames, shared_chunks, reused_chunks, uploads };
        let mut replies = Vec::new();
        while builder.frames.len() < MAX_BATCH_SIZE
            && let Some((item, reply)) = queue.take_item()
        {
            if !reply.is_closed() {
                replies.push((reply, item.add_to_batch(&mut builder)));
            }
        }
        // A lone query never waits. Under load, a pause makes the next batch larger: 1 ms for each of up to
        // 10 queries, and 20 ms for 40, so that clients with a fixed number of connections are not throttled.
        let query_count = if builder.frames.len() < MAX_BATCH_SIZE { replies.len() as u64 } else { 0 };
        let interval_ms = query_count.min((10 * query_count).isqrt());
        queue.next_batch_time = Instant::now() + Duration::from_millis(interval_ms.min(MAX_BATCH_INTERVAL_MS));
        self.store.metrics.batch_count.inc();
        self.store.metrics.appended_byte_count.inc_by(builder.frames.len() as u64);
        let BatchBuilder { batch, frames, reused_chunks, uploads, .. } = builder;
        (PendingBatch { batch, reused_chunks, uploads, replies }, frames.into())
    }

    /// Reads `locations` at one holder, so that no new query depends on a chunk that is already damaged.
    async fn verify_chunks(&self, locations: &BTreeSet<Location>) -> LedgerResult<()> {
        let (store, own_address) = (&self.store, self.store.ledger.get_rpc_address());
        let addresses = self.origin.holders.iter().map(|(address, _)| address);
        let address = addresses.min_by_key(|address| *address != own_address).expect("a segment has a holder");
        // The later chunks are still being written.
        let length = store.find_segment(self.id).map_or(0, |segment| segment.length);
        let mut ranges: Vec<Range<u32>> = Vec::new();
        for &Location { offset, size, .. } in locations.iter().filter(|location| location.offset < length) {
            match ranges.last_mut().filter(|range| range.end == offset && range.len() < MAX_BATCH_SIZE) {
                Some(range) => range.end += size,
                None => ranges.push(offset..offset + size),
            }
        }
        if ranges.is_empty() {
            return Ok(());
        }
        let timeout =
            store.latencies.compute_timeout(address, ranges.iter().map(Range::len).sum(), self.has_large_items);
        let reads = ranges.into_iter().map(|offsets| async move {
            let max_size = offsets.len() as u32;
            let spans = store
                .call_holder(address, Lane::Bulk, timeout, ReadSpans { segment: self.id, offsets, max_size })
                .await?;
            match spans.iter().map(Span::get_size).sum::<u32>() == max_size {
                true => Ok(()),
                false => Err(LedgerError::Storage("a shared chunk is damaged".into())),
            }
        });
        let result = try_join_all(reads).await.map(drop);
        store.get_writer(self.origin.kind).record_verification(result.is_ok());
        result
    }

    /// Returns `pending` if every holder has synced it.
    async fn append_batch(&self, pending: PendingBatch, frames: Bytes) -> Option<PendingBatch> {
        let (store, size) = (&self.store, frames.len());
        // The ledger would reject the batch, and a holder of version 0.2 would write it into its rewritten copy.
        if store.find_segment(self.id).is_some_and(|segment| segment.writer.is_none()) {
            pending.fail(&LedgerError::Unavailable("the segment was sealed".into()));
            return None;
        }
        let (offset, time_ms) = (pending.batch.length - size as u32, pending.batch.time_ms);
        let is_interactive = self.origin.kind == SegmentKind::Queries && !self.has_large_items;
        let lane = if is_interactive { Lane::Interactive } else { Lane::Bulk };
        let appends = self.origin.holders.iter().map(|(address, incarnation)| {
            let request =
                AppendFrames { incarnation: *incarnation, segment: self.id, offset, time_ms, frames: frames.clone() };
            async move {
                let (start_time, timeout) =
                    (Instant::now(), store.latencies.compute_timeout(address, size, self.has_large_items));
                let result = store.call_holder(address, lane, timeout, request).await;
                store.latencies.record_append(
                    address,
                    size,
                    if result.is_ok() { start_time.elapsed() } else { timeout },
                );
                if result.is_err() && start_time.elapsed() >= timeout {
                    store.latencies.record_timeout(
                        address,
                        timeout,
                        &store.ledger.get_topology(),
                        self.has_large_items,
                    );
                }
                result.inspect_err(|error| tracing::info!(address, %error, "a holder failed; opening another segment"))
            }
        });
        let start_time = Instant::now();
        match try_join(try_join_all(appends), self.verify_chunks(&pending.reused_chunks)).await {
            Ok(_) => {
                store.latencies.record_batch(start_time.elapsed(), self.has_large_items);
                Some(pending)
            }
            Err(error) => {
                pending.fail(&error);
                None
            }
        }
    }

    /// Returns whether the ledger has accepted the batch.
    async fn commit_batch(&self, mut pending: PendingBatch, is_created: bool) -> bool {
        pending.batch.origin = (!is_created).then(|| self.origin.clone());
        let command = ManifestCommand::from_row_batch(&pending.batch, std::mem::take(&mut pending.uploads));
        let rejected_offsets = match self.store.ledger.propose_manifest_change(command).await {
            Ok(Verdict::Accepted) => Vec::new(),
            Ok(Verdict::RejectedEntries(offsets)) => offsets,
            result => {
                pending.fail(&result.err().unwrap_or(LedgerError::Unavailable("the segment was sealed".into())));
                return false;
            }
        };
        for (reply, locations) in pending.replies {
            let is_rejected = locations.iter().any(|location| rejected_offsets.binary_search(&location.offset).is_ok());
            let _ = reply.send(Ok((!is_rejected).then_some(locations)));
        }
        true
    }
}
