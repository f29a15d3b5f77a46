//! A simulated directory with latency, power loss, damage, read errors, and switches that make it full or hung.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Directory, File};

#[derive(Default)]
struct Content {
    current: Vec<u8>,
    durable: Vec<u8>,
    unsynced_writes: Vec<(usize, Vec<u8>)>,
}

type Files = BTreeMap<String, Arc<Mutex<Content>>>;

/// Selects the failing reads by the name of the file and the positions, which are empty for an opening.
type ReadFault = Arc<Mutex<Option<Box<dyn FnMut(&str, Range<u64>) -> bool + Send>>>>;

fn inject_read_error(fault: &ReadFault, name: &str, positions: Range<u64>) -> io::Result<()> {
    match fault.lock().as_mut().is_some_and(|is_failing| is_failing(name, positions)) {
        true => Err(io::Error::other("injected read error")),
        false => Ok(()),
    }
}

fn apply_write(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    content.resize(content.len().max(offset + bytes.len()), 0);
    content[offset..offset + bytes.len()].copy_from_slice(bytes);
}

struct MemoryFile {
    name: String,
    read_fault: ReadFault,
    content: Arc<Mutex<Content>>,
    is_full: Arc<AtomicBool>,
}

impl File for MemoryFile {
    fn read_range(&self, offset: u64, size: usize) -> io::Result<Bytes> {
        inject_read_error(&self.read_fault, &self.name, offset..offset + size as u64)?;
        let content = self.content.lock();
        let rest = content.current.get(offset as usize..).unwrap_or_default();
        Ok(Bytes::copy_from_slice(&rest[..size.min(rest.len())]))
    }

    fn write_range(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.is_full.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut content = self.content.lock();
        apply_write(&mut content.current, offset as usize, bytes);
        content.unsynced_writes.push((offset as usize, bytes.to_vec()));
        Ok(())
    }

    fn sync_content(&self) -> io::Result<()> {
        let content = &mut *self.content.lock();
        content.unsynced_writes.drain(..).for_each(|(offset, bytes)| apply_write(&mut content.durable, offset, &bytes));
        Ok(())
    }
}

#[derive(Default)]
pub struct MemoryDirectory {
    files: Mutex<Files>,
    durable_files: Mutex<Files>,
    is_full: Arc<AtomicBool>,
    is_hung: watch::Sender<bool>,
    is_removal_failing: AtomicBool,
    is_name_sync_failing: AtomicBool,
    latency: Mutex<Duration>,
    read_fault: ReadFault,
}

impl MemoryDirectory {
    /// Returns the directory as a power loss would leave it now. Of each unsynced write, the first
    /// `choose_kept_size(size)` bytes survive.
    pub fn copy_after_power_loss(&self, mut choose_kept_size: impl FnMut(usize) -> usize) -> Self {
        let mut files = Files::new();
        for (name, content) in self.durable_files.lock().iter() {
            let content = content.lock();
            let mut durable = content.durable.clone();
            for (offset, bytes) in &content.unsynced_writes {
                apply_write(&mut durable, *offset, &bytes[..choose_kept_size(bytes.len())]);
            }
            let content = Content { current: durable.clone(), durable, unsynced_writes: Vec::new() };
            files.insert(name.clone(), Arc::new(content.into()));
        }
        Self { durable_files: files.clone().into(), files: files.into(), ..Default::default() }
    }

    /// Changes the bytes of file `name` behind its reader's back.
    pub fn damage_file(&self, name: &str, damage: impl Fn(&mut Vec<u8>)) {
        if let Some(content) = self.files.lock().get(name) {
            let content = &mut *content.lock();
            [&mut content.current, &mut content.durable].into_iter().for_each(damage);
        }
    }

    /// Fails the reads for which `is_failing(name, positions)` holds. `positions` is empty for an opening.
    pub fn set_read_fault(&self, is_failing: impl FnMut(&str, Range<u64>) -> bool + Send + 'static) {
        *self.read_fault.lock() = Some(Box::new(is_failing));
    }

    pub fn set_removal_failing(&self, is_failing: bool) {
        self.is_removal_failing.store(is_failing, Ordering::Relaxed);
    }

    pub fn set_name_sync_failing(&self, is_failing: bool) {
        self.is_name_sync_failing.store(is_failing, Ordering::Relaxed);
    }

    pub fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Ordering::Relaxed);
    }

    pub fn set_hung(&self, is_hung: bool) {
        self.is_hung.send_replace(is_hung);
    }

    pub fn set_latency(&self, latency: Duration) {
        *self.latency.lock() = latency;
    }
}

impl Directory for MemoryDirectory {
    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        Ok(self
            .files
            .lock()
            .iter()
            .map(|(name, content)| (name.clone(), content.lock().current.len() as u64))
            .collect())
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let content = self.files.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        inject_read_error(&self.read_fault, name, 0..0)?;
        let (name, read_fault) = (name.to_owned(), self.read_fault.clone());
        Ok(Box::new(MemoryFile { name, read_fault, content, is_full: self.is_full.clone() }))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.files.lock().entry(name.to_owned()).or_default();
        self.open_file(name)
    }

    fn create_unnamed_file(&self) -> io::Result<Box<dyn File>> {
        let (read_fault, is_full) = (self.read_fault.clone(), self.is_full.clone());
        Ok(Box::new(MemoryFile { name: String::new(), read_fault, content: Arc::default(), is_full }))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        let content = files.remove(name).ok_or(io::ErrorKind::NotFound)?;
        files.insert(new_name.to_owned(), content);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        if self.is_removal_failing.load(Ordering::Relaxed) {
            return Err(io::Error::other("injected removal error"));
        }
        // The worst case: a removal is durable at once, and a new name is not.
        self.files.lock().remove(name);
        self.durable_files.lock().remove(name);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        if self.is_name_sync_failing.load(Ordering::Relaxed) {
            return Err(io::Error::other("injected sync error"));
        }
        *self.durable_files.lock() = self.files.lock().clone();
        Ok(())
    }

    fn run_computation(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let (latency, mut is_hung) = (*self.latency.lock(), self.is_hung.subscribe());
        async move {
            let _ = is_hung.wait_for(|is_hung| !is_hung).await;
            if !latency.is_zero() {
                tokio::time::sleep(latency).await;
            }
            job();
        }
        .boxed()
    }
}
