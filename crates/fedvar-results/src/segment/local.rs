//! This node's copies of segments.
//!
//! A copy that received the appends is named `ID`. A rewritten one is named `ID-REVISION-SIZE`: its first
//! `SIZE` bytes are the remaining frames, and one more frame lists the ranges that were left out.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fedvar_ledger::manifest::{CopyState, SegmentId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};

use super::frame::{FrameKind, HEADER_SIZE, Span, measure_intact_frames, read_frame_size, split_frames};
use crate::directory::{Directory, File};

/// The blocking threads that writes, and that reads, can occupy.
const MAX_THREAD_COUNT: usize = 48;
const DAMAGE_BLOCK_SIZE: usize = 16 << 10;
pub const PARTIAL_PREFIX: &str = "partial-";

#[derive(Clone, Serialize, Deserialize)]
pub struct ErasedRange {
    pub offsets: Range<u32>,
    /// The position in the file of the frame that follows the range.
    pub next_position: u32,
    /// No holder could read these frames when the copy was written.
    pub is_lost: bool,
}

enum Extent {
    Stored { position: u32 },
    Erased,
    Lost,
}

#[derive(Clone, Copy)]
pub struct Rewrite {
    pub revision: u32,
    pub data_size: u32,
}

#[derive(Default)]
pub struct LocalCopy {
    id: SegmentId,
    rewrite: Option<Rewrite>,
    file_size: AtomicU64,
    erased_ranges: OnceLock<Vec<ErasedRange>>,
    is_damaged: AtomicBool,
    has_durable_name: AtomicBool,
    /// The ledger time at which this process last wrote the file.
    last_write_time_ms: AtomicU64,
}

impl LocalCopy {
    pub fn new(id: SegmentId, rewrite: Option<Rewrite>, file_size: u64, time_ms: u64) -> Self {
        Self { id, rewrite, file_size: file_size.into(), last_write_time_ms: time_ms.into(), ..Default::default() }
    }

    fn from_file(name: &str, file_size: u64) -> Option<Self> {
        let (id, rewrite) = match name.split('-').collect::<Vec<_>>()[..] {
            [id] => (id, None),
            [id, revision, size] => {
                (id, Some(Rewrite { revision: revision.parse().ok()?, data_size: size.parse().ok()? }))
            }
            _ => return None,
        };
        Some(Self::new(SegmentId::from_str_radix(id, 16).ok()?, rewrite, file_size, 0))
            .filter(|copy| copy.get_name() == name)
    }

    pub fn get_name(&self) -> String {
        match self.rewrite {
            None => format!("{:016x}", self.id),
            Some(Rewrite { revision, data_size }) => format!("{:016x}-{revision}-{data_size}", self.id),
        }
    }

    pub fn get_file_size(&self) -> u64 {
        self.file_size.load(Ordering::Relaxed)
    }

    pub fn get_last_write_time_ms(&self) -> u64 {
        self.last_write_time_ms.load(Ordering::Relaxed)
    }

    /// `length` is the segment's committed length.
    pub fn get_state(&self, length: u32) -> CopyState {
        let min_size = self.rewrite.map_or(length, |rewrite| rewrite.data_size + HEADER_SIZE as u32);
        match self.is_damaged.load(Ordering::Relaxed) || self.get_file_size() < min_size.into() {
            true => CopyState::Damaged,
            false => CopyState::Intact { revision: self.rewrite.map_or(0, |rewrite| rewrite.revision) },
        }
    }

    fn mark_damaged(&self, error: &io::Error) {
        if !self.is_damaged.swap(true, Ordering::Relaxed) {
            tracing::error!(file = self.get_name(), %error, "a segment is damaged; it will be copied from its other holders");
        }
    }

    fn load_erased_ranges(&self, file: &dyn File) -> io::Result<&[ErasedRange]> {
        let Some(Rewrite { data_size, .. }) = self.rewrite else { return Ok(&[]) };
        if let Some(ranges) = self.erased_ranges.get() {
            return Ok(ranges);
        }
        let tail = file.read_range(data_size.into(), self.get_file_size().saturating_sub(data_size.into()) as usize)?;
        let intact_frames = vec![Span::Frames(tail.slice(..measure_intact_frames(self.id, data_size, &tail)))];
        let frames = split_frames(self.id, data_size, intact_frames);
        // Version 0.2 wrote uncommitted batches after the list, or over a list without ranges.
        let ranges = if let Some(frame) = frames.first().filter(|frame| frame.has_kind(FrameKind::ErasedRanges)) {
            if frame.bytes.len() < tail.len() {
                self.mark_damaged(&io::Error::other("uncommitted bytes follow the list of erased ranges"));
            }
            frame.decode_payload().map_err(io::Error::other)?
        } else {
            // The frames before the first erased range are still in place. Their checksums reject the others.
            self.mark_damaged(&io::Error::other("the list of erased ranges fails its checksum"));
            Vec::new()
        };
        Ok(self.erased_ranges.get_or_init(|| ranges))
    }

    /// Reads at least one frame of `offsets`, which start at `position` of the file.
    fn read_frames(&self, file: &dyn File, position: u32, offsets: Range<u32>, max_size: u32) -> io::Result<Bytes> {
        let page = file.read_range(position.into(), offsets.len().min(HEADER_SIZE.max(max_size as usize)));
        // An unreadable sector fails the whole page, but may be in a later frame.
        let mut bytes = page.or_else(|_| file.read_range(position.into(), HEADER_SIZE))?;
        if let Some(size) = read_frame_size(&bytes).filter(|size| (bytes.len() + 1..=offsets.len()).contains(size)) {
            bytes = file.read_range(position.into(), size)?;
        }
        bytes.truncate(measure_intact_frames(self.id, offsets.start, &bytes));
        match bytes.is_empty() {
            true => Err(io::Error::other(format!("the frame at offset {} fails its checksum", offsets.start))),
            false => Ok(bytes),
        }
    }

    /// Returns the first part of `offsets` that is of one kind in this copy.
    fn find_extent(&self, file: &dyn File, offsets: Range<u32>) -> io::Result<(Range<u32>, Extent)> {
        let erased_ranges = self.load_erased_ranges(file)?;
        let (earlier, later) =
            erased_ranges.split_at(erased_ranges.partition_point(|range| range.offsets.end <= offsets.start));
        let (end, extent) = match later.first() {
            Some(range) if range.offsets.start <= offsets.start => {
                (range.offsets.end, if range.is_lost { Extent::Lost } else { Extent::Erased })
            }
            next_range => {
                let position = earlier
                    .last()
                    .map_or(offsets.start, |range| range.next_position + offsets.start - range.offsets.end);
                (next_range.map_or(u32::MAX, |range| range.offsets.start), Extent::Stored { position })
            }
        };
        Ok((offsets.start..offsets.end.min(end), extent))
    }

    /// Returns `None` if the first frame is lost.
    fn read_span(&self, file: &dyn File, offsets: Range<u32>, max_size: u32) -> io::Result<Option<Span>> {
        Ok(match self.find_extent(file, offsets)? {
            (offsets, Extent::Stored { position }) => {
                Some(Span::Frames(self.read_frames(file, position, offsets, max_size)?))
            }
            (offsets, Extent::Erased) => Some(Span::Erased(offsets.len() as u32)),
            (_, Extent::Lost) => None,
        })
    }

    /// Returns the number of bytes at the start of `offsets` in which this copy has no intact frame.
    fn measure_damage(&self, file: &dyn File, offsets: Range<u32>) -> io::Result<usize> {
        let (offsets, position) = match self.find_extent(file, offsets)? {
            (offsets, Extent::Stored { position }) => (offsets, position),
            (_, Extent::Erased) => return Ok(0),
            (offsets, Extent::Lost) => return Ok(offsets.len()),
        };
        let (mut bytes, mut read_error) = (Vec::new(), None);
        for block_start in (0..offsets.len()).step_by(DAMAGE_BLOCK_SIZE) {
            let block_size = DAMAGE_BLOCK_SIZE.min(offsets.len() - block_start);
            match file.read_range(u64::from(position) + block_start as u64, block_size) {
                Ok(content) => bytes.extend_from_slice(&content),
                Err(error) => {
                    bytes.resize(bytes.len() + block_size, 0);
                    read_error = Some(error);
                }
            }
        }
        let starts_frame =
            |&index: &usize| measure_intact_frames(self.id, offsets.start + index as u32, &bytes[index..]) > 0;
        // A read error before an intact frame is a bad sector. Without one, the whole disk may be failing for now.
        (0..bytes.len()).find(starts_frame).map_or_else(|| read_error.map_or(Ok(offsets.len()), Err), Ok)
    }

    fn read_spans(&self, directory: &dyn Directory, offsets: Range<u32>, max_size: u32) -> io::Result<Vec<Span>> {
        // A file that cannot be opened may just have been replaced. The next listing notices a missing one.
        let file = directory.open_file(&self.get_name())?;
        let (mut spans, mut size) = (Vec::new(), 0);
        while size < max_size.min(offsets.len() as u32) {
            match self.read_span(&*file, offsets.start + size..offsets.end, max_size - size) {
                Ok(None) => break,
                Ok(Some(span)) => {
                    size += span.get_size();
                    spans.push(span);
                }
                Err(error) => {
                    self.mark_damaged(&error);
                    return if spans.is_empty() { Err(error) } else { Ok(spans) };
                }
            }
        }
        Ok(spans)
    }
}

pub struct LocalCopies {
    directory: Arc<dyn Directory>,
    copies: Mutex<BTreeMap<SegmentId, Arc<LocalCopy>>>,
    write_permits: Arc<Semaphore>,
    read_permits: Arc<Semaphore>,
}

impl LocalCopies {
    /// Lists the files, and removes what an interrupted rewrite has left.
    pub fn open(directory: Arc<dyn Directory>) -> io::Result<Self> {
        let files = directory.list_files()?;
        files
            .keys()
            .filter(|name| name.starts_with(PARTIAL_PREFIX))
            .try_for_each(|name| directory.remove_file(name))?;
        let mut found: Vec<_> = files.iter().filter_map(|(name, size)| LocalCopy::from_file(name, *size)).collect();
        found.sort_by_key(|copy| copy.rewrite.map(|rewrite| rewrite.revision));
        if !found.is_empty() {
            // After a crash of the process, the last renaming may be in the page cache only.
            directory.sync_names()?;
        }
        let mut copies = BTreeMap::new();
        for copy in found {
            if let Some(older) = copies.insert(copy.id, Arc::new(copy)) {
                directory.remove_file(&older.get_name())?;
            }
        }
        let [write_permits, read_permits] = [(); 2].map(|()| Arc::new(Semaphore::new(MAX_THREAD_COUNT)));
        Ok(Self { directory, copies: copies.into(), write_permits, read_permits })
    }

    pub fn find_copy(&self, id: SegmentId) -> Option<Arc<LocalCopy>> {
        self.copies.lock().get(&id).cloned()
    }

    pub fn list_copies(&self) -> BTreeMap<SegmentId, Arc<LocalCopy>> {
        self.copies.lock().clone()
    }

    async fn run_job<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        job: impl FnOnce(&dyn Directory) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (permit, directory) = (permits.clone().acquire_owned().await, self.directory.clone());
        let (sender, receiver) = oneshot::channel();
        self.directory.run_job(Box::new(move || drop((sender.send(job(&*directory)), permit)))).await;
        receiver.await.map_err(|_| io::Error::other("a storage job did not complete"))?
    }

    pub async fn run_write<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Directory) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_job(&self.write_permits, job).await
    }

    /// Runs `job`, which takes milliseconds of CPU time, where it delays no query.
    pub async fn run_computation<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
        self.run_job(&self.read_permits, |_| Ok(job())).await
    }

    /// Makes `bytes` durable at `offset`. Batches may arrive in any order.
    pub async fn append_frames(&self, id: SegmentId, offset: u32, bytes: Bytes, time_ms: u64) -> io::Result<()> {
        let copy = {
            let mut copies = self.copies.lock();
            let copy = copies.entry(id).or_insert_with(|| Arc::new(LocalCopy::new(id, None, 0, time_ms)));
            // The writer may not know yet that the ledger has sealed the segment.
            if copy.rewrite.is_some() {
                return Err(io::Error::other(format!("segment {id:016x} is sealed, and its copy was rewritten")));
            }
            copy.last_write_time_ms.fetch_max(time_ms, Ordering::Relaxed);
            copy.clone()
        };
        let append = move |directory: &dyn Directory| {
            let (name, is_new) = (copy.get_name(), !copy.has_durable_name.load(Ordering::Acquire));
            let file = if is_new { directory.create_file(&name)? } else { directory.open_file(&name)? };
            file.write_range(offset.into(), &bytes)?;
            file.sync_content()?;
            if is_new {
                directory.sync_names()?;
                copy.has_durable_name.store(true, Ordering::Release);
            }
            copy.file_size.fetch_max(u64::from(offset) + bytes.len() as u64, Ordering::Relaxed);
            Ok(())
        };
        self.run_write(append).await
    }

    /// Reads the committed `offsets` from their start, until `max_size` is reached or a frame is damaged or lost.
    pub async fn read_spans(&self, id: SegmentId, offsets: Range<u32>, max_size: u32) -> io::Result<Vec<Span>> {
        loop {
            let copy = self.find_copy(id).ok_or(io::ErrorKind::NotFound)?;
            let (read_copy, offsets) = (copy.clone(), offsets.clone());
            let result = self
                .run_job(&self.read_permits, move |directory| read_copy.read_spans(directory, offsets, max_size))
                .await;
            if result.is_ok() || self.find_copy(id).is_none_or(|current| Arc::ptr_eq(&current, &copy)) {
                return result;
            }
        }
    }

    pub async fn measure_damage(&self, id: SegmentId, offsets: Range<u32>) -> io::Result<Option<u32>> {
        let Some(copy) = self.find_copy(id) else { return Ok(None) };
        let measure = move |directory: &dyn Directory| match directory.open_file(&copy.get_name()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && copy.get_file_size() == 0 => Ok(None),
            file => copy.measure_damage(&*file?, offsets).map(|size| Some(size as u32)),
        };
        self.run_job(&self.read_permits, measure).await
    }

    /// Makes the durable `copy` the copy of its segment, or removes that with `None`.
    pub async fn replace_copy(&self, id: SegmentId, copy: Option<LocalCopy>) -> io::Result<()> {
        let new_name = copy.as_ref().map(LocalCopy::get_name);
        let previous = match copy {
            Some(copy) => self.copies.lock().insert(id, Arc::new(copy)),
            None => self.copies.lock().remove(&id),
        };
        match previous.map(|copy| copy.get_name()).filter(|name| Some(name) != new_name.as_ref()) {
            Some(name) => self.run_write(move |directory| directory.remove_file(&name)).await,
            None => Ok(()),
        }
    }

    /// Notices the files that were removed or truncated while this process ran.
    pub async fn check_file_sizes(&self) -> io::Result<()> {
        let expected: Vec<_> = self.list_copies().into_values().map(|copy| (copy.get_file_size(), copy)).collect();
        let sizes = self.run_job(&self.read_permits, |directory| directory.list_files()).await?;
        for (expected_size, copy) in expected {
            let size = sizes.get(&copy.get_name()).copied().unwrap_or(0);
            if size < expected_size && self.find_copy(copy.id).is_some_and(|current| Arc::ptr_eq(&current, &copy)) {
                copy.mark_damaged(&io::Error::other(format!("expected {expected_size} bytes, but found {size}")));
                copy.file_size.store(size, Ordering::Relaxed);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::MemoryDirectory;

    #[tokio::test]
    async fn rewritten_copy_refuses_appends() {
        let (directory, name) = (Arc::new(MemoryDirectory::default()), "0000000000000007-1-0");
        directory.create_file(name).unwrap();
        let copies = LocalCopies::open(directory.clone()).unwrap();
        copies.append_frames(7, 0, "frames".into(), 0).await.unwrap_err();
        assert_eq!(directory.list_files().unwrap(), [(name.into(), 0)].into());
    }
}
