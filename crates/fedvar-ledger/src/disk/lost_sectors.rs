//! Decides when a read error means that a store is damaged. One error proves nothing about the bytes.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, mem};

use parking_lot::Mutex;
use walkdir::WalkDir;

use super::create_corruption_error;
use super::fjall_disk::sync_directory;

/// A sector is lost once all of its reads have failed for this long, and at least [`MIN_FAILURE_COUNT`] times.
pub const UNREADABLE_SECTOR_TIMEOUT: Duration = Duration::from_secs(60);
pub const MIN_FAILURE_COUNT: u32 = 8;
/// The disk itself counts as failing if more of its files are unreadable.
pub const MAX_UNREADABLE_FILE_COUNT: usize = 3;
const BLOCK_SIZE: usize = 64 << 10;
/// A start removes every name with this prefix.
const PROBE_DIRECTORY: &str = "partial-probe";
/// An empty file in a store that counts as damaged only because of a lost sector.
pub const LOST_SECTOR_MARKER: &str = "lost-sector";

/// By the path and the offset of a block: the time of its first failure, and the number of consecutive failures.
type BlockFailures = BTreeMap<(PathBuf, u64), (Instant, u32)>;

/// The stores that have failed, until all of their blocks are readable.
#[derive(Default)]
pub struct SuspectStores(Mutex<BTreeMap<String, BlockFailures>>);

/// Returns the first unreadable block of each file below `path`.
pub fn find_unreadable_blocks(path: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let (mut blocks, mut buffer) = (Vec::new(), vec![0; BLOCK_SIZE]);
    for entry in WalkDir::new(path).into_iter().filter_map(Result::ok).filter(|entry| entry.file_type().is_file()) {
        let (file, mut offset) = (fs::File::open(entry.path())?, 0);
        loop {
            match file.read_at(&mut buffer, offset) {
                Ok(0) => break,
                Ok(size) => offset += size as u64,
                Err(_) => {
                    blocks.push((entry.into_path(), offset));
                    break;
                }
            }
        }
    }
    Ok(blocks)
}

/// Fails unless nearly all files in `directory` are readable, and it stores a new one.
fn probe_disk(directory: &Path) -> io::Result<()> {
    let file_count = find_unreadable_blocks(directory)?.len();
    if file_count > MAX_UNREADABLE_FILE_COUNT {
        return Err(io::Error::other(format!("{file_count} files in {} are unreadable", directory.display())));
    }
    let probe_directory = directory.join(PROBE_DIRECTORY);
    fs::create_dir_all(&probe_directory)?;
    let mut file = fs::File::create(probe_directory.join("probe"))?;
    file.write_all(&[1; 4096])?;
    file.sync_data()?;
    fs::remove_dir_all(probe_directory)
}

pub fn remove_lost_sector_marker(path: &Path) -> io::Result<()> {
    // The sync after an earlier removal can have failed, so a missing marker is synced too.
    let ignore_absence = |result: io::Result<()>| match result {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Ok(()),
        result => result,
    };
    ignore_absence(fs::remove_file(path.join(LOST_SECTOR_MARKER)))?;
    ignore_absence(sync_directory(path))
}

impl SuspectStores {
    pub fn add_store(&self, name: &str) {
        self.0.lock().entry(name.to_owned()).or_default();
    }

    /// Fails if store `name` is suspect and has an unreadable sector. The error is a corruption if that is lost.
    pub fn check_store(&self, directory: &Path, name: &str) -> io::Result<()> {
        let Some(mut previous_failures) = self.0.lock().get_mut(name).map(mem::take) else { return Ok(()) };
        let blocks = find_unreadable_blocks(&directory.join(name))?;
        let Some((path, _)) = blocks.first().cloned() else {
            self.0.lock().remove(name);
            return Ok(());
        };
        probe_disk(directory)?;
        let count_failure = |block| {
            let (first_time, count) = previous_failures.remove(&block).unwrap_or((Instant::now(), 0));
            (block, (first_time, count + 1))
        };
        let failures: BlockFailures = blocks.into_iter().map(count_failure).collect();
        let is_lost = failures.values().any(|(first_time, count)| {
            first_time.elapsed() >= UNREADABLE_SECTOR_TIMEOUT && *count >= MIN_FAILURE_COUNT
        });
        self.0.lock().insert(name.to_owned(), failures);
        if is_lost {
            fs::write(directory.join(name).join(LOST_SECTOR_MARKER), [])?;
            sync_directory(&directory.join(name))?;
        }
        let message = format!(
            "a sector of {} is unreadable, and counts as lost after {UNREADABLE_SECTOR_TIMEOUT:?}",
            path.display()
        );
        Err(if is_lost { create_corruption_error(message) } else { io::Error::other(message) })
    }
}
