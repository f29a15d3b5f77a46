//! Takes back the writes that a killed coordinator had not synced, and gives it a new boot ID.
//!
//! Only the content and the size of files are lost. Their creation, renaming and removal are not.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use itertools::Itertools;
use rand::RngExt;
use rand::rngs::StdRng;
use walkdir::WalkDir;

pub(super) const SOURCE: &str = include_str!("undo_log.c");
const KIND_SYNC: u64 = 1;

/// The inode and the time of birth in nanoseconds, because inodes are used again.
type FileId = (u64, u64);

struct UnsyncedWrite {
    /// The index of its log, and its offset there.
    log_position: (usize, u64),
    offset: u64,
    previous_file_size: u64,
    previous_content: Vec<u8>,
}

/// Returns the six fields of a `struct record` and its content, or `None` at the end of a log, which can be torn.
fn read_record<'a>(input: &mut &'a [u8]) -> Option<([u64; 6], &'a [u8])> {
    let (words, _) = input.split_off(..size_of::<[u64; 6]>())?.as_chunks();
    let fields = std::array::from_fn(|index| u64::from_ne_bytes(words[index]));
    Some((fields, input.split_off(..fields[5] as usize)?))
}

/// Returns the unsynced writes of each file, oldest first. A write outlasts the crash of its process.
fn read_logs(log_directory: &Path) -> Result<HashMap<FileId, Vec<UnsyncedWrite>>> {
    let paths: Vec<_> = fs::read_dir(log_directory)?.map_ok(|entry| entry.path()).try_collect()?;
    let mut writes = HashMap::<_, Vec<UnsyncedWrite>>::new();
    for (log_index, path) in paths.into_iter().sorted().enumerate() {
        let log = fs::read(path)?;
        let (mut input, mut log_offset) = (&log[..], 0);
        while let Some(([kind, inode, birth_time_ns, offset, previous_file_size, _], content)) = read_record(&mut input)
        {
            let file_writes = writes.entry((inode, birth_time_ns)).or_default();
            if kind == KIND_SYNC {
                file_writes.retain(|write| write.log_position >= (log_index, offset));
            } else {
                let (log_position, previous_content) = ((log_index, log_offset), content.to_vec());
                file_writes.push(UnsyncedWrite { log_position, offset, previous_file_size, previous_content });
            }
            log_offset = (log.len() - input.len()) as u64;
        }
    }
    Ok(writes)
}

fn undo_writes(path: &Path, writes: &[UnsyncedWrite]) -> Result<()> {
    let file = fs::File::options().write(true).open(path)?;
    for write in writes.iter().rev() {
        let size = file.metadata()?.len().min(write.previous_file_size);
        file.write_all_at(&write.previous_content, write.offset)?;
        file.set_len(size)?;
    }
    Ok(())
}

/// Each file loses all of its unsynced writes, or a random number of the last ones. Returns the number of lost writes.
pub(super) fn lose_unsynced_writes(data_directory: &Path, random: &mut StdRng) -> Result<u64> {
    let log_directory = data_directory.with_extension("undo");
    let (writes_by_file, mut lost_count) = (read_logs(&log_directory)?, 0);
    for entry in WalkDir::new(data_directory).sort_by_file_name() {
        let entry = entry?;
        let metadata = entry.metadata()?;
        let birth_time = metadata.created().unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH)?;
        let Some(writes) = writes_by_file.get(&(metadata.ino(), birth_time.as_nanos() as u64)) else { continue };
        let kept_count = if random.random_bool(0.7) { 0 } else { random.random_range(0..=writes.len()) };
        if metadata.is_file() {
            undo_writes(entry.path(), &writes[kept_count..])?;
            lost_count += (writes.len() - kept_count) as u64;
        }
    }
    fs::remove_dir_all(log_directory)?;
    fs::write(data_directory.with_extension("boot-id"), random.random::<u128>().to_string())?;
    Ok(lost_count)
}
