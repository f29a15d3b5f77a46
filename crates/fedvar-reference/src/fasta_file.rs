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
/// Up to 256 KiB for each thread.
const CACHED_PAGE_COUNT: usize = 128;
const READ_INVARIANT: &str = "the verified reference file is unchanged and readable";

/// The number of a file and the index of a page.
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
    #[inline]
    pub fn read_byte(&self, offset: u64) -> u8 {
        self.visit_page(offset / PAGE_SIZE, |page| page[(offset % PAGE_SIZE) as usize])
    }

    /// Returns the bytes of `range`, which is inside the file. Panics like [`Self::read_byte`].
    pub fn read_bytes(&self, range: Range<u64>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        if range.end - range.start > PAGE_SIZE {
            self.read_range(range, &mut bytes).expect(READ_INVARIANT);
            return bytes;
        }
        for page_index in range.start / PAGE_SIZE..range.end.div_ceil(PAGE_SIZE) {
            let [start, end] =
                [range.start, range.end].map(|offset| offset.saturating_sub(page_index * PAGE_SIZE) as usize);
            self.visit_page(page_index, |page| bytes.extend_from_slice(&page[start..end.min(page.len())]));
        }
        bytes
    }

    /// Each thread keeps its recent pages, because a query reads the same bases for each dataset and each nearby variant.
    #[inline]
    fn visit_page<T>(&self, page_index: u64, visit: impl FnOnce(&[u8]) -> T) -> T {
        type Slot = (Option<PageKey>, Vec<u8>);
        thread_local! {
            static SLOTS: RefCell<[Slot; CACHED_PAGE_COUNT]> = const { RefCell::new([const { (None, Vec::new()) }; CACHED_PAGE_COUNT]) };
        }
        SLOTS.with_borrow_mut(|slots| {
            let (key, page) = &mut slots[page_index as usize % CACHED_PAGE_COUNT];
            if *key != Some((self.number, page_index)) {
                *key = None;
                self.read_range(page_index * PAGE_SIZE..(page_index + 1) * PAGE_SIZE, page).expect(READ_INVARIANT);
                *key = Some((self.number, page_index));
            }
            visit(page)
        })
    }
}
