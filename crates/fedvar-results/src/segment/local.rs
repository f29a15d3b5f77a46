//! This node's copies of segments, and every change to their files.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use fedvar_ledger::manifest::SegmentId;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::copy::LocalCopy;
use super::frame::Span;
use crate::directory::Directory;

/// The blocking threads that writes, that reads, and that computations can occupy.
const MAX_THREAD_COUNT: usize = 48;
pub const PARTIAL_PREFIX: &str = "partial-";

pub struct LocalCopies {
    directory: Arc<dyn Directory>,
    copies: Mutex<BTreeMap<SegmentId, Arc<LocalCopy>>>,
    /// They are read only for the repair of their segment's current copy.
    quarantined_copies: Mutex<BTreeMap<String, Arc<LocalCopy>>>,
    /// The files that remain to be removed, with their segments. It is locked while one is replaced or removed.
    obsolete_files: tokio::sync::Mutex<BTreeMap<String, SegmentId>>,
    /// A delayed append to one of these sealed segments would create a file of full length without their frames.
    evicted_segments: Mutex<BTreeSet<SegmentId>>,
    write_permits: Arc<Semaphore>,
    read_permits: Arc<Semaphore>,
    computation_permits: Arc<Semaphore>,
}

fn quarantine_copy(directory: &dyn Directory, copy: &LocalCopy, time_ms: u64) -> io::Result<(String, Arc<LocalCopy>)> {
    let quarantined = copy.to_quarantined(time_ms);
    directory.rename_file(&copy.get_name(), &quarantined.get_name())?;
    Ok((quarantined.get_name(), quarantined.into()))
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
        let (mut copies, mut quarantined_copies) = (BTreeMap::new(), BTreeMap::new());
        for copy in found.into_iter().map(Arc::new) {
            if copy.is_quarantined {
                quarantined_copies.insert(copy.get_name(), copy);
            } else if let Some(other) = copies.insert(copy.id, copy.clone()) {
                // A repair resets the revision, so `other` can be the repaired one.
                match copy.verify_frames(&*directory).inspect_err(|error| copy.mark_damaged(error)) {
                    Ok(()) => directory.remove_file(&other.get_name())?,
                    Err(_) => quarantined_copies.extend([quarantine_copy(&*directory, &other, 0)?]),
                }
            }
        }
        let [write_permits, read_permits, computation_permits] =
            [(); 3].map(|()| Arc::new(Semaphore::new(MAX_THREAD_COUNT)));
        let (copies, quarantined_copies) = (copies.into(), quarantined_copies.into());
        Ok(Self {
            directory,
            copies,
            quarantined_copies,
            obsolete_files: Default::default(),
            evicted_segments: Default::default(),
            write_permits,
            read_permits,
            computation_permits,
        })
    }

    pub fn find_copy(&self, id: SegmentId) -> Option<Arc<LocalCopy>> {
        self.copies.lock().get(&id).filter(|copy| !copy.is_missing.load(Ordering::Relaxed)).cloned()
    }

    /// Includes a copy whose file is missing.
    pub fn has_damaged_copy(&self, id: SegmentId) -> bool {
        self.copies.lock().get(&id).is_some_and(|copy| copy.is_damaged())
    }

    fn is_current(&self, copy: &Arc<LocalCopy>) -> bool {
        self.copies.lock().get(&copy.id).is_some_and(|current| Arc::ptr_eq(current, copy))
    }

    pub fn list_quarantined_copies(&self) -> Vec<Arc<LocalCopy>> {
        self.quarantined_copies.lock().values().cloned().collect()
    }

    /// Includes the copies whose files are missing.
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

    pub async fn run_read<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Directory) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_job(&self.read_permits, job).await
    }

    pub async fn run_write<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Directory) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_job(&self.write_permits, job).await
    }

    /// Runs `job`, which takes milliseconds of CPU time, where it delays no query.
    pub async fn run_computation<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
        let (permit, (sender, receiver)) = (self.computation_permits.clone().acquire_owned().await, oneshot::channel());
        self.directory.run_computation(Box::new(move || drop((sender.send(job()), permit))));
        receiver.await.map_err(|_| io::Error::other("a computation did not complete"))
    }

    /// Makes `bytes` durable at `offset`. Batches may arrive in any order.
    pub async fn append_frames(&self, id: SegmentId, offset: u32, bytes: Bytes, time_ms: u64) -> io::Result<()> {
        let copy = {
            let mut copies = self.copies.lock();
            if self.evicted_segments.lock().contains(&id) {
                return Err(io::Error::other(format!("the copy of segment {id:016x} was evicted")));
            }
            let copy = copies.entry(id).or_insert_with(|| Arc::new(LocalCopy::new(id, None, 0, time_ms)));
            // The writer may not know yet that the ledger has sealed the segment.
            if !copy.accepts_appends() {
                return Err(io::Error::other(format!("the copy of segment {id:016x} is rewritten or damaged")));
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
            copy.appended_length.fetch_max(offset + bytes.len() as u32, Ordering::Relaxed);
            copy.file_size.fetch_max(u64::from(offset) + bytes.len() as u64, Ordering::Relaxed);
            Ok(())
        };
        self.run_write(append).await
    }

    /// Runs `read` on `copy`. An error marks it as damaged, unless it was replaced meanwhile.
    async fn read_copy<T: Send + 'static>(
        &self,
        copy: &Arc<LocalCopy>,
        read: impl FnOnce(&LocalCopy, &dyn Directory) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let job_copy = copy.clone();
        let result = self.run_job(&self.read_permits, move |directory| read(&job_copy, directory)).await;
        if let Err(error) = &result
            && error.kind() != io::ErrorKind::UnexpectedEof
            && self.is_current(copy)
        {
            copy.mark_damaged(error);
        }
        result
    }

    /// Reads the committed `offsets` from their start, until `max_size` is reached or a frame is damaged or lost.
    pub async fn read_spans(&self, id: SegmentId, offsets: Range<u32>, max_size: u32) -> io::Result<Vec<Span>> {
        let read = move |copy: &LocalCopy, directory: &dyn Directory| copy.read_spans(directory, offsets, max_size);
        let error = loop {
            let copy = self.find_copy(id).ok_or(io::ErrorKind::NotFound)?;
            match self.read_copy(&copy, read.clone()).await {
                Ok(spans) => return Ok(spans),
                Err(error) if self.is_current(&copy) => break error,
                Err(_) => {}
            }
        };
        for copy in self.list_quarantined_copies() {
            if copy.id == id
                && let Ok(spans) = self.read_copy(&copy, read.clone()).await
            {
                return Ok(spans);
            }
        }
        Err(error)
    }

    /// Reads the list of erased ranges of `copy`, and marks the copy as damaged if that fails.
    pub async fn check_erased_ranges(&self, copy: &Arc<LocalCopy>) {
        if copy.rewrite.is_some() {
            let load = |copy: &LocalCopy, directory: &dyn Directory| {
                copy.load_erased_ranges(&*directory.open_file(&copy.get_name())?).map(drop)
            };
            let _ = self.read_copy(copy, load).await;
        }
    }

    /// Returns the number of bytes at the start of `offsets` in which this node has no intact frame, or `None` if
    /// it has no copy. `length` is the segment's committed length.
    pub async fn measure_damage(&self, id: SegmentId, offsets: Range<u32>, length: u32) -> io::Result<Option<u32>> {
        let Some(copy) = self.find_copy(id) else { return Ok(None) };
        let start = offsets.start;
        let size =
            self.read_copy(&copy, move |copy, directory| copy.measure_damage(directory, offsets, length)).await?;
        Ok(Some(match copy.is_damaged() {
            true => self.measure_quarantined_damage(id, start..start + size, length).await,
            false => size,
        }))
    }

    /// Like [`Self::measure_damage`], for the quarantined copies.
    pub async fn measure_quarantined_damage(&self, id: SegmentId, mut offsets: Range<u32>, length: u32) -> u32 {
        for copy in self.list_quarantined_copies() {
            let range = offsets.clone();
            if copy.id == id
                && let Ok(size) =
                    self.read_copy(&copy, move |copy, directory| copy.measure_damage(directory, range, length)).await
            {
                offsets.end = offsets.start + size;
            }
        }
        offsets.len() as u32
    }

    /// Makes the durable `copy` the copy of its segment, or removes that with `None`.
    ///
    /// A damaged file is quarantined if `copy` has lost ranges. If that fails, it stays the segment's copy.
    pub async fn replace_copy(&self, id: SegmentId, copy: Option<LocalCopy>) -> io::Result<()> {
        let (copy, mut obsolete_files) = (copy.map(Arc::new), self.obsolete_files.lock().await);
        let previous = match copy.clone() {
            Some(copy) => self.copies.lock().insert(id, copy),
            None => self.copies.lock().remove(&id),
        };
        let new_name = copy.as_ref().map(|copy| copy.get_name());
        let Some(previous) = previous.filter(|previous| Some(previous.get_name()) != new_name) else { return Ok(()) };
        let has_damaged_file = previous.is_damaged() && !previous.is_missing.load(Ordering::Relaxed);
        let Some(copy) = copy.filter(|copy| has_damaged_file && !copy.list_lost_ranges().is_empty()) else {
            obsolete_files.insert(previous.get_name(), id);
            drop(obsolete_files);
            return self.remove_obsolete_files(id).await;
        };
        let (time_ms, damaged) = (copy.get_last_write_time_ms(), previous.clone());
        let result = self.run_write(move |directory| quarantine_copy(directory, &damaged, time_ms)).await;
        let entry = result.inspect_err(|_| drop(self.copies.lock().insert(id, previous)))?;
        self.quarantined_copies.lock().extend([entry]);
        Ok(())
    }

    /// Removes the copy of the sealed segment `id`, which the manifest no longer lists.
    pub async fn evict_copy(&self, id: SegmentId) -> io::Result<()> {
        self.evicted_segments.lock().insert(id);
        self.replace_copy(id, None).await
    }

    /// Removes those of the files `names` that are not the copy of segment `id`. They stay obsolete after an error.
    pub async fn discard_files(&self, id: SegmentId, mut names: Vec<String>) -> io::Result<()> {
        let mut obsolete_files = self.obsolete_files.lock().await;
        names.retain(|name| self.copies.lock().get(&id).is_none_or(|copy| copy.get_name() != *name));
        obsolete_files.extend(names.into_iter().map(|name| (name, id)));
        drop(obsolete_files);
        self.remove_obsolete_files(id).await
    }

    /// Leaves the removal of the file to [`Self::remove_obsolete_files`].
    pub async fn discard_quarantined_copy(&self, copy: &LocalCopy) {
        self.obsolete_files.lock().await.insert(copy.get_name(), copy.id);
        self.quarantined_copies.lock().remove(&copy.get_name());
    }

    pub async fn list_segments_with_obsolete_files(&self) -> Vec<SegmentId> {
        self.obsolete_files.lock().await.values().copied().collect()
    }

    /// Durably removes the replaced and discarded files of segment `id`.
    pub async fn remove_obsolete_files(&self, id: SegmentId) -> io::Result<()> {
        let mut files = self.obsolete_files.lock().await;
        while let Some(name) = files.iter().find(|(_, segment)| **segment == id).map(|(name, _)| name.clone()) {
            let job_name = name.clone();
            self.run_write(move |directory| directory.remove_file(&job_name).and_then(|()| directory.sync_names()))
                .await?;
            files.remove(&name);
        }
        Ok(())
    }

    /// Notices the files that were removed, put back or truncated while this process ran.
    pub async fn check_file_sizes(&self) -> io::Result<()> {
        let expected: Vec<_> = self.list_copies().into_values().map(|copy| (copy.get_file_size(), copy)).collect();
        let list_files = |directory: &dyn Directory| {
            let sizes = directory.list_files()?;
            // The listing can come from memory while reads hang. The scrub handles read errors.
            if let Some(name) = sizes.keys().next() {
                let _ = directory.open_file(name).and_then(|file| file.read_range(0, 1));
            }
            Ok(sizes)
        };
        let sizes = self.run_job(&self.read_permits, list_files).await?;
        for (expected_size, copy) in expected.into_iter().filter(|(_, copy)| self.is_current(copy)) {
            let size = sizes.get(&copy.get_name()).copied();
            if size.unwrap_or(0) < expected_size {
                let cause = format!("expected {expected_size} bytes, but found {}", size.unwrap_or(0));
                copy.mark_damaged(&io::Error::other(cause));
            }
            copy.is_missing.store(size.is_none() && copy.is_damaged(), Ordering::Relaxed);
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
