//! The bytes that a FASTA file had when it was opened. An operator can overwrite it in place, so each read is verified.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::SystemTime;

use rayon::prelude::*;

const PAGE_SIZE: u64 = 2048;
const CHECKSUM_BUFFER_SIZE: u64 = 512 * PAGE_SIZE;

/// The number of a file and the offset of a page.
type PageKey = (u64, u64);

pub struct FastaFile {
    file: File,
    pub size: u64,
    /// Unique in this process.
    number: u64,
    page_checksums: Vec<u32>,
    modified_at: SystemTime,
    has_failed: AtomicBool,
}

impl FastaFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        let (size, modified_at) = (metadata.len(), metadata.modified()?);
        let compute_checksums = |index| {
            let start = index * CHECKSUM_BUFFER_SIZE;
            let mut buffer = vec![0; CHECKSUM_BUFFER_SIZE.min(size - start) as usize];
            file.read_exact_at(&mut buffer, start)?;
            Ok(buffer.chunks(PAGE_SIZE as usize).map(crc32fast::hash).collect())
        };
        let checksums: io::Result<Vec<Vec<u32>>> =
            (0..size.div_ceil(CHECKSUM_BUFFER_SIZE)).into_par_iter().map(compute_checksums).collect();
        let (number, page_checksums) = (NEXT_NUMBER.fetch_add(1, Ordering::Relaxed), checksums?.concat());
        Ok(Self { file, size, number, page_checksums, modified_at, has_failed: AtomicBool::new(false) })
    }

    /// Returns whether reads may fail until the file is opened again.
    pub fn is_stale(&self) -> bool {
        if !self.file.metadata().and_then(|metadata| metadata.modified()).is_ok_and(|time| time == self.modified_at) {
            self.has_failed.store(true, Ordering::Relaxed);
        }
        self.is_known_stale()
    }

    #[inline]
    pub fn is_known_stale(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Fills `buffer` with the part of `range` that is inside the file.
    pub fn read_range(&self, range: Range<u64>, buffer: &mut Vec<u8>) -> io::Result<()> {
        let end = range.end.min(self.size);
        let start = range.start.min(end);
        let page_start = start - start % PAGE_SIZE;
        buffer.resize((end.next_multiple_of(PAGE_SIZE).min(self.size) - page_start) as usize, 0);
        self.read_pages(page_start, buffer).inspect_err(|_| self.has_failed.store(true, Ordering::Relaxed))?;
        buffer.truncate((end - page_start) as usize);
        buffer.drain(..(start - page_start) as usize);
        Ok(())
    }

    fn read_pages(&self, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, start)?;
        let mut pages = buffer.chunks(PAGE_SIZE as usize).zip(&self.page_checksums[(start / PAGE_SIZE) as usize..]);
        match pages.all(|(page, &checksum)| crc32fast::hash(page) == checksum) {
            true => Ok(()),
            false => Err(io::Error::other(format!("the file changed after it was opened, near offset {start}"))),
        }
    }

    /// # Panics
    /// If the file has changed or cannot be read. That fails the task or the request, whereas any returned
    /// value could give a wrong answer.
    pub fn read_byte(&self, offset: u64) -> u8 {
        thread_local! {
            static PAGE: RefCell<(Option<PageKey>, Vec<u8>)> = RefCell::default();
        }
        let start = offset - offset % PAGE_SIZE;
        PAGE.with_borrow_mut(|(key, page)| {
            if *key != Some((self.number, start)) {
                *key = None;
                self.read_range(start..start + PAGE_SIZE, page)
                    .expect("the verified reference file is unchanged and readable");
                *key = Some((self.number, start));
            }
            page[(offset - start) as usize]
        })
    }
}
