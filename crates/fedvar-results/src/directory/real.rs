//! A directory of the local file system.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::{fs, io};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;

use super::{Directory, File};

/// The directory is created with its first file.
pub struct RealDirectory(pub PathBuf);

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl File for fs::File {
    fn read_range(&self, offset: u64, size: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; size];
        let mut read_size = 0;
        while read_size < size
            && let count @ 1.. = self.read_at(&mut bytes[read_size..], offset + read_size as u64)?
        {
            read_size += count;
        }
        bytes.truncate(read_size);
        Ok(bytes.into())
    }

    fn write_range(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync_content(&self) -> io::Result<()> {
        fedvar_faults::delay_sync();
        self.sync_data()
    }
}

impl Directory for RealDirectory {
    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        let mut sizes = BTreeMap::new();
        for entry in ignore_absence(fs::read_dir(&self.0))?.into_iter().flatten() {
            let entry = entry?;
            // A damaged inode makes its own copy count as damaged, and does not fail the listing.
            let size = ignore_absence(entry.metadata().map(|metadata| metadata.len())).unwrap_or(Some(0));
            sizes.extend(size.map(|size| (entry.file_name().to_string_lossy().into_owned(), size)));
        }
        Ok(sizes)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        // After an error, the kernel can remount the file system read-only. Its copies are still a source.
        let path = self.0.join(name);
        Ok(Box::new(fs::File::options().read(true).write(true).open(&path).or_else(|_| fs::File::open(&path))?))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        fs::create_dir_all(&self.0)?;
        Ok(Box::new(fs::File::options().read(true).write(true).create(true).truncate(false).open(self.0.join(name))?))
    }

    fn create_unnamed_file(&self) -> io::Result<Box<dyn File>> {
        fs::create_dir_all(&self.0)?;
        Ok(Box::new(tempfile::tempfile_in(&self.0)?))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.0.join(name), self.0.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        ignore_absence(fs::remove_file(self.0.join(name))).map(drop)
    }

    fn sync_names(&self) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        [".", ".."].into_iter().try_for_each(|name| fs::File::open(self.0.join(name))?.sync_all())
    }

    fn run_computation(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(job);
    }

    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let job = || {
            fedvar_faults::wait_for_disk();
            job()
        };
        tokio::task::spawn_blocking(job).map(drop).boxed()
    }
}
