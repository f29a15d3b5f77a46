//! The rows of a query, as a list of opaque chunks.
//!
//! The chunks of a small result are committed with the query, and equal chunks are stored once in a
//! segment. Those of a large result go to row segments while the query runs.

use std::collections::VecDeque;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use fedvar_ledger::manifest::{BitSet, Location, ManifestCommand, OwnerHash, SegmentKind, Summary, UploadedRows};
use fedvar_ledger::{ExecutorId, LedgerError, LedgerResult, QueryId};
use fedvar_protocol::{Digest, codec};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::hash_owner;
use crate::segment::batch::{BatchBuilder, Item, PlainFrames};
use crate::segment::frame::FrameKind;
use crate::store::{ResultStore, Store};

/// Up to this many uncompressed bytes are committed with their query.
const MAX_INLINE_SIZE: usize = 1 << 20;
const MAX_CHUNK_SIZE: usize = 32 << 20;
const MAX_UPLOADS_IN_FLIGHT: usize = 2;

/// Returns a smaller form of a chunk. A reader of chunks must accept both forms.
pub type Compress = fn(&Bytes) -> Bytes;

pub(crate) struct InlineChunk {
    pub digest: Digest,
    content: Bytes,
    compress: Compress,
    compressed: OnceLock<Bytes>,
}

/// Encodes the inline chunks of a [`ChunkSet`]. The decoded ones are stored without compression.
pub(crate) mod inline_chunks {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Bytes, ChunkSet, InlineChunk};

    pub fn serialize<S: Serializer>(chunks: &ChunkSet, output: S) -> Result<S::Ok, S::Error> {
        assert!(chunks.locations.is_empty(), "stored chunks are no part of the encoding");
        output.collect_seq(chunks.inline_chunks.iter().map(|chunk| &chunk.content))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<ChunkSet, D::Error> {
        let chunks =
            Vec::<Bytes>::deserialize(input)?.into_iter().map(|content| InlineChunk::new(content, Bytes::clone));
        Ok(ChunkSet { inline_chunks: chunks.collect(), ..Default::default() })
    }
}

impl InlineChunk {
    fn new(content: Bytes, compress: Compress) -> Self {
        Self { digest: blake3::hash(&content).into(), content, compress, compressed: OnceLock::new() }
    }

    pub fn get_compressed(&self) -> &Bytes {
        self.compressed.get_or_init(|| (self.compress)(&self.content))
    }
}

/// Chunks in row segments. They are released when this is dropped, unless a query may refer to them.
pub(crate) struct UploadedChunks {
    store: Weak<Store>,
    pub owner: OwnerHash,
    pub query_id: Option<QueryId>,
    /// In the order in which their uploads ended.
    pub locations: Mutex<Vec<Location>>,
    pub is_referenced: AtomicBool,
}

/// Chunks whose commit tells the ledger their query, so that no crash leaves them in the quota.
struct RowFrames {
    frames: PlainFrames,
    /// `None` before command version 3.
    query_id: Option<QueryId>,
    executor: ExecutorId,
    owner: OwnerHash,
}

impl Item for RowFrames {
    fn add_to_batch(&self, builder: &mut BatchBuilder) -> Vec<Location> {
        let (locations, &Self { query_id, executor, owner, .. }) = (self.frames.add_to_batch(builder), self);
        builder.uploads.extend(query_id.map(|id| (id, UploadedRows { executor, owner, locations: locations.clone() })));
        locations
    }
}

impl Store {
    fn register_upload(self: &Arc<Self>, owner: OwnerHash, query_id: Option<QueryId>) -> Arc<UploadedChunks> {
        let (locations, is_referenced) = Default::default();
        let upload =
            Arc::new(UploadedChunks { store: Arc::downgrade(self), query_id, owner, locations, is_referenced });
        self.uploads.lock().push(Arc::downgrade(&upload));
        upload
    }
}

impl UploadedChunks {
    fn build_release_command(&self) -> Option<ManifestCommand> {
        let frames: Vec<_> = self.locations.lock().iter().map(|location| (*location, location.size)).collect();
        let is_needed = !frames.is_empty() && !self.is_referenced.load(Ordering::Relaxed);
        is_needed.then_some(ManifestCommand::ReleaseFrames { owner: self.owner, frames, key: None, shared_size: None })
    }
}

impl Drop for UploadedChunks {
    fn drop(&mut self) {
        if let Some((store, command)) = self.store.upgrade().zip(self.build_release_command()) {
            let (owner, query_id) = (self.owner, self.query_id);
            store.clone().spawn(async move {
                // The row cleanup keeps the ledger's record of the rows meanwhile, which frees them after a crash.
                let _empty_upload = store.register_upload(owner, query_id);
                store.retry_release(command).await;
            });
        }
    }
}

#[derive(Clone, Default)]
pub struct ChunkSet {
    /// Not stored yet. If there are any, `locations` is empty.
    pub(crate) inline_chunks: Arc<[InlineChunk]>,
    pub(crate) locations: Arc<[Location]>,
    upload: Option<Arc<UploadedChunks>>,
}

impl ChunkSet {
    pub(crate) fn from_locations(locations: Arc<[Location]>) -> Self {
        Self { locations, ..Default::default() }
    }

    pub fn count_chunks(&self) -> usize {
        self.inline_chunks.len() + self.locations.len()
    }

    pub(crate) fn measure_inline_chunks(&self) -> usize {
        self.inline_chunks.iter().map(|chunk| chunk.content.len()).sum()
    }

    pub(crate) fn get_upload_query_id(&self) -> Option<QueryId> {
        self.upload.as_ref()?.query_id
    }

    pub(crate) fn set_referenced(&self, is_referenced: bool) {
        self.upload.iter().for_each(|upload| upload.is_referenced.store(is_referenced, Ordering::Relaxed));
    }
}

impl fmt::Debug for ChunkSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} chunks", self.count_chunks())
    }
}

/// Collects the chunks of one attempt at a result. Dropping it frees them.
pub struct ChunkWriter {
    store: Arc<Store>,
    owner: OwnerHash,
    sites: BitSet,
    compress: Compress,
    is_limited_by_quota: bool,
    query_id: Option<QueryId>,
    buffer: Vec<Bytes>,
    buffer_size: usize,
    upload: Option<Arc<UploadedChunks>>,
    pending_uploads: VecDeque<JoinHandle<LedgerResult<Vec<Location>>>>,
    locations: Vec<Location>,
}

impl ChunkWriter {
    pub(crate) fn new(store: Arc<Store>, owner: &str, sites: BitSet, compress: Compress) -> Self {
        let (buffer, upload, pending_uploads, locations) = Default::default();
        let owner = hash_owner(owner);
        Self {
            store,
            owner,
            sites,
            compress,
            is_limited_by_quota: false,
            query_id: None,
            buffer,
            buffer_size: 0,
            upload,
            pending_uploads,
            locations,
        }
    }

    /// Lets the ledger free the chunks if query `id` ends without them, even after a crash of this node.
    pub fn with_query_id(self, id: QueryId) -> Self {
        Self { query_id: Some(id), ..self }
    }

    /// A former executor can still end the query, so its rows are discarded only if the quota needs that.
    async fn check_quota(&self) -> LedgerResult<()> {
        let (store, executor) = (&self.store, self.store.ledger.get_executor_id());
        if let Err(LedgerError::QuotaExceeded { .. }) = store.check_quota(self.owner)
            && let Some(query) = self.query_id.and_then(|id| store.find_running_query(id))
            && query.row_writers.iter().any(|writer| *writer != executor)
        {
            store.ledger.change_manifest(ManifestCommand::DiscardQueryRows { id: query.id, executor }).await?;
        }
        store.check_quota(self.owner)
    }

    pub async fn append_chunk(&mut self, chunk: Bytes) -> LedgerResult<()> {
        if chunk.len() > MAX_CHUNK_SIZE {
            let message = format!("chunk size {} exceeds the limit of {MAX_CHUNK_SIZE} bytes", chunk.len());
            return Err(LedgerError::InvalidRequest(message));
        }
        self.buffer_size += chunk.len();
        self.buffer.push(chunk);
        if self.buffer_size > MAX_INLINE_SIZE.min((self.store.tuning.segment_kib.get() as usize) << 10) {
            self.upload_buffer().await?;
        }
        Ok(())
    }

    async fn upload_buffer(&mut self) -> LedgerResult<()> {
        self.wait_for_uploads(MAX_UPLOADS_IN_FLIGHT - 1).await?;
        let (store, owner, sites, compress) = (self.store.clone(), self.owner, self.sites.clone(), self.compress);
        let query_id = self.query_id;
        let upload = Arc::clone(self.upload.get_or_insert_with(|| store.register_upload(owner, query_id)));
        // The permit bounds the bytes that have passed the check of the quota but do not count yet.
        let permit = store.upload_permits.clone().acquire_owned().await;
        if self.is_limited_by_quota {
            self.check_quota().await?;
        }
        let chunks = std::mem::take(&mut self.buffer);
        self.buffer_size = 0;
        self.pending_uploads.push_back(tokio::spawn(async move {
            let summary = Summary { sites: sites.clone(), ..Default::default() };
            let encode = move || {
                let mut frames = PlainFrames::new(FrameKind::Chunk, summary);
                for chunk in &chunks {
                    frames.add_payload(codec::encode(&(&sites, compress(chunk))).into(), Some(owner));
                }
                frames
            };
            let frames = store.local.run_computation(encode).await?;
            let frames = RowFrames { frames, query_id, executor: store.ledger.get_executor_id(), owner };
            let result = store.get_writer(SegmentKind::Rows).write_frames(frames).await;
            let locations = result
                .inspect_err(|_| store.unconfirmed_query_ids.lock().extend(query_id.zip(Some(Instant::now()))))?;
            upload.locations.lock().extend(&locations);
            drop(permit);
            Ok(locations)
        }));
        Ok(())
    }

    async fn wait_for_uploads(&mut self, max_pending_count: usize) -> LedgerResult<()> {
        while self.pending_uploads.len() > max_pending_count
            && let Some(upload) = self.pending_uploads.front_mut()
        {
            let result = upload.await;
            self.pending_uploads.pop_front();
            self.locations.extend(result.map_err(|error| LedgerError::NoQuorum(error.to_string()))??);
        }
        Ok(())
    }

    pub async fn finish(mut self) -> LedgerResult<ChunkSet> {
        if self.upload.is_some() {
            if !self.buffer.is_empty() {
                self.upload_buffer().await?;
            }
            self.wait_for_uploads(0).await?;
            return Ok(ChunkSet { locations: self.locations.into(), upload: self.upload, ..Default::default() });
        }
        let shared_chunks = &self.store.get_writer(SegmentKind::Queries).shared_chunks;
        let inline_chunks = self.buffer.into_iter().map(|content| {
            let chunk = InlineChunk::new(content, self.compress);
            // Compressing here keeps that work off the segment's only writer.
            let is_stored = shared_chunks.lock().contains_key(&chunk.digest);
            if !is_stored {
                chunk.get_compressed();
            }
            chunk
        });
        Ok(ChunkSet { inline_chunks: inline_chunks.collect(), ..Default::default() })
    }
}

impl ResultStore {
    /// Starts one attempt at the rows of a query that consults `sites`.
    pub fn create_chunk_writer(&self, owner: &str, sites: BitSet, compress: Compress) -> ChunkWriter {
        ChunkWriter { is_limited_by_quota: true, ..ChunkWriter::new(self.store.clone(), owner, sites, compress) }
    }

    pub async fn read_chunk(&self, chunks: &ChunkSet, chunk_index: usize) -> LedgerResult<Bytes> {
        if let Some(chunk) = chunks.inline_chunks.get(chunk_index) {
            return Ok(chunk.content.clone());
        }
        let report_absence = || LedgerError::Storage(format!("chunk index {chunk_index} is beyond {chunks:?}"));
        let frame = self.store.read_frame(*chunks.locations.get(chunk_index).ok_or_else(report_absence)?).await?;
        match frame.has_kind(FrameKind::Chunk) {
            true => Ok(frame.bytes.slice_ref(frame.decode_payload::<(BitSet, &[u8])>()?.1)),
            false => Ok(frame.get_payload()),
        }
    }
}
