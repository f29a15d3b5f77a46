//! Reads ranges of one version of a file or an object.

use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock, Mutex};

use anyhow::{Result, anyhow};
use bytes::Bytes;

use super::bucket::BucketPath;
use super::{Location, ObjectVersion};

/// The size of the requests of a sequential read of an object.
const CHUNK_SIZE: u64 = 4 << 20;
/// The chunks that are requested before they are read.
const READ_AHEAD_COUNT: u64 = 3;
/// Several threads can read at neighboring offsets.
const MAX_CHUNK_COUNT: usize = 8;
/// It fits in the L2 cache.
const VISITED_RANGE_SIZE: u64 = 512 << 10;

type ChunkContent = Result<Bytes, String>;
type Chunk = Arc<LazyLock<ChunkContent, Box<dyn FnOnce() -> ChunkContent + Send>>>;

enum Backend {
    File(File),
    /// With its last requested chunks, each after its index.
    Bucket(BucketPath, Mutex<VecDeque<(u64, Chunk)>>),
}

pub struct ObjectReader {
    backend: Backend,
    pub version: ObjectVersion,
}

pub fn read_range(file: &File, range: Range<u64>) -> Result<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes.into())
}

impl ObjectReader {
    /// A `known_version` of an object saves a request. Each read of an object fails once it has another version.
    pub fn open(location: &Location, known_version: Option<&ObjectVersion>) -> Result<Self> {
        match location {
            Location::Local(path) => Self::from_file(File::open(path)?),
            Location::Bucket(path) => {
                let version = known_version.cloned().map_or_else(|| location.fetch_version(), Ok)?;
                Ok(Self { backend: Backend::Bucket(path.clone(), Mutex::default()), version })
            }
        }
    }

    pub fn from_file(file: File) -> Result<Self> {
        Ok(Self { version: ObjectVersion::from_metadata(&file.metadata()?), backend: Backend::File(file) })
    }

    /// Returns whether a file was written since it was opened.
    pub fn has_changed(&self) -> Result<bool> {
        match &self.backend {
            Backend::File(file) => Ok(!ObjectVersion::from_metadata(&file.metadata()?).has_same_content(&self.version)),
            Backend::Bucket(..) => Ok(false),
        }
    }

    /// Reads only `range`.
    pub fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        match &self.backend {
            _ if range.is_empty() => Ok(Bytes::new()),
            Backend::File(file) => read_range(file, range),
            Backend::Bucket(path, _) => path.request_range(&self.version, range).wait(),
        }
    }

    /// Reads `range`, for a caller that continues after it.
    pub fn read_sequentially(&self, range: Range<u64>) -> Result<Bytes> {
        let Backend::Bucket(path, chunks) = &self.backend else { return self.read_range(range) };
        if range.is_empty() || range.end > self.version.size {
            return self.read_range(range);
        }
        let find_chunk = |index: u64| {
            let mut chunks = chunks.lock().expect("no holder panics");
            if let Some((_, chunk)) = chunks.iter().find(|&&(other_index, _)| other_index == index) {
                return chunk.clone();
            }
            let range = index * CHUNK_SIZE..self.version.size.min((index + 1) * CHUNK_SIZE);
            let request = path.request_range(&self.version, range);
            let chunk: Chunk = Arc::new(LazyLock::new(Box::new(|| request.wait().map_err(|error| error.to_string()))));
            let excess_count = (chunks.len() + 1).saturating_sub(MAX_CHUNK_COUNT);
            chunks.drain(..excess_count);
            chunks.push_back((index, chunk.clone()));
            chunk
        };
        let indexes = range.start / CHUNK_SIZE..range.end.div_ceil(CHUNK_SIZE);
        let needed_chunks = Vec::from_iter(indexes.clone().map(find_chunk));
        let end_index = self.version.size.div_ceil(CHUNK_SIZE).min(indexes.end + READ_AHEAD_COUNT);
        (indexes.end..end_index).for_each(|index| _ = find_chunk(index));
        let mut parts = Vec::new();
        for (index, chunk) in indexes.zip(needed_chunks) {
            let (bytes, start) = ((**chunk).as_ref().map_err(|message| anyhow!("{message}"))?, index * CHUNK_SIZE);
            let end = bytes.len().min((range.end - start) as usize);
            parts.push(bytes.slice(range.start.saturating_sub(start) as usize..end));
        }
        Ok(if parts.len() == 1 { parts.swap_remove(0) } else { parts.concat().into() })
    }

    /// Visits consecutive parts of `range`.
    pub fn visit_content(&self, range: Range<u64>, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        for start in range.clone().step_by(VISITED_RANGE_SIZE as usize) {
            visit(&self.read_sequentially(start..range.end.min(start + VISITED_RANGE_SIZE))?)?;
        }
        Ok(())
    }
}
