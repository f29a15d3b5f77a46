//! Reads around unreadable sectors, and decides when one counts as lost.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use fedvar_ledger::disk::{MAX_UNREADABLE_FILE_COUNT, MIN_FAILURE_COUNT, UNREADABLE_SECTOR_TIMEOUT};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::local::PARTIAL_PREFIX;
use crate::directory::Directory;

const SECTOR_SIZE: u64 = 4 << 10;
const BLOCK_SIZE: u64 = 256 << 10;
const PROBE_READ_COUNT: usize = 16;

/// Returns whether `error` comes from a limit of the process, and therefore shows nothing about the file.
pub fn is_resource_error(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

/// Splits `positions` at the multiples of `size`.
fn split_aligned(positions: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    (positions.start / size..positions.end.div_ceil(size))
        .map(move |index| positions.start.max(index * size)..positions.end.min((index + 1) * size))
}

/// Turns an error that a defect of the medium can cause into `None`.
fn ignore_media_error<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotFound, PermissionDenied};
    match result {
        Err(error) if !is_resource_error(&error) && !matches!(error.kind(), NotFound | PermissionDenied) => Ok(None),
        result => result.map(Some),
    }
}

/// The outcome of reading a range of a file.
#[derive(Default)]
pub struct SectorScan {
    positions: Range<u64>,
    /// The position and the bytes of each maximal readable range.
    pub readable_ranges: Vec<(u64, Vec<u8>)>,
    /// Ascending.
    failed_sector_indexes: Vec<u64>,
}

impl SectorScan {
    pub fn read_file(directory: &dyn Directory, name: &str, positions: Range<u64>) -> io::Result<Self> {
        let file = ignore_media_error(directory.open_file(name))?;
        let read_range = |range: &Range<u64>| match &file {
            Some(file) => ignore_media_error(file.read_range(range.start, (range.end - range.start) as usize)),
            None => Ok(None),
        };
        let mut scan = Self { positions: positions.clone(), ..Default::default() };
        for block in split_aligned(positions, BLOCK_SIZE) {
            if let Some(bytes) = read_range(&block)? {
                scan.add_bytes(block.start, &bytes);
                continue;
            }
            for sector in split_aligned(block, SECTOR_SIZE) {
                match read_range(&sector)? {
                    Some(bytes) => scan.add_bytes(sector.start, &bytes),
                    None => scan.failed_sector_indexes.push(sector.start / SECTOR_SIZE),
                }
            }
        }
        Ok(scan)
    }

    pub fn has_failed_sector(&self) -> bool {
        !self.failed_sector_indexes.is_empty()
    }

    fn add_bytes(&mut self, position: u64, bytes: &[u8]) {
        match self.readable_ranges.last_mut() {
            Some((start, content)) if *start + content.len() as u64 == position => content.extend_from_slice(bytes),
            _ => self.readable_ranges.push((position, bytes.to_vec())),
        }
    }
}

/// Fails unless the directory stores and returns a new file, and other files than `excluded_name` are readable.
fn probe_disk(directory: &dyn Directory, excluded_name: &str) -> io::Result<()> {
    static PROBE_COUNT: AtomicU64 = AtomicU64::new(0);
    let read_sector = |name: &str| directory.open_file(name)?.read_range(0, SECTOR_SIZE as usize).map(drop);
    let names = directory.list_files()?.into_keys().filter(|name| name != excluded_name).take(PROBE_READ_COUNT);
    if let Some(error) = names.filter_map(|name| read_sector(&name).err()).nth(MAX_UNREADABLE_FILE_COUNT) {
        return Err(error);
    }
    let name = format!("{PARTIAL_PREFIX}probe-{:016x}", PROBE_COUNT.fetch_add(1, Ordering::Relaxed));
    let result = directory.create_file(&name).and_then(|file| {
        file.write_range(0, &[1; SECTOR_SIZE as usize])?;
        file.sync_content()?;
        (0..PROBE_READ_COUNT).try_for_each(|_| read_sector(&name))
    });
    result.and(directory.remove_file(&name))
}

/// By the index of a sector of one file: the time of its first failure, and the number of consecutive failures.
#[derive(Default)]
pub struct SectorFailures(Mutex<BTreeMap<u64, (Instant, u32)>>);

impl SectorFailures {
    /// Records `scan` of file `name`. Fails if it has an unreadable sector that does not count as lost.
    pub fn confirm_scan(&self, directory: &dyn Directory, name: &str, scan: &SectorScan) -> io::Result<()> {
        let failed_indexes = &scan.failed_sector_indexes;
        if !failed_indexes.is_empty() {
            probe_disk(directory, name).inspect_err(|_| self.0.lock().clear())?;
        }
        let scanned_indexes = scan.positions.start / SECTOR_SIZE..scan.positions.end.div_ceil(SECTOR_SIZE);
        let (mut failures, mut is_confirmed) = (self.0.lock(), true);
        failures.retain(|index, _| !scanned_indexes.contains(index) || failed_indexes.binary_search(index).is_ok());
        for index in failed_indexes {
            let (first_time, count) = failures.entry(*index).or_insert((Instant::now(), 0));
            *count += 1;
            is_confirmed &= first_time.elapsed() >= UNREADABLE_SECTOR_TIMEOUT && *count >= MIN_FAILURE_COUNT;
        }
        match is_confirmed {
            true => Ok(()),
            false => Err(io::Error::other(format!(
                "a sector of file {name} is unreadable, and counts as lost after {UNREADABLE_SECTOR_TIMEOUT:?}"
            ))),
        }
    }
}
