//! The interface to a directory of files, which a simulation replaces.

mod memory;
mod real;

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use futures::future::BoxFuture;
pub use memory::MemoryDirectory;
pub use real::RealDirectory;

pub trait File: Send + Sync {
    /// Returns fewer bytes if the file ends before `offset + size`.
    fn read_range(&self, offset: u64, size: usize) -> io::Result<Bytes>;
    fn write_range(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync_content(&self) -> io::Result<()>;
}

pub trait Directory: Send + Sync + 'static {
    /// Returns the size of each file.
    fn list_files(&self) -> io::Result<BTreeMap<String, u64>>;
    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Keeps the content of an existing file.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// The file is in no listing, and is removed when it is dropped or the process ends.
    fn create_unnamed_file(&self) -> io::Result<Box<dyn File>>;
    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()>;
    /// Succeeds if the file does not exist.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes the earlier creations, renamings and removals durable.
    fn sync_names(&self) -> io::Result<()>;
    /// Runs `job` where it may block.
    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()>;
    /// Runs `job`, which needs no file, and therefore does not wait for a hung disk.
    fn run_computation(&self, job: Box<dyn FnOnce() + Send>);
}
