//! Flips bits in the files of a running coordinator.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

pub(super) struct BitFlip {
    file: File,
    offset: u64,
    original_byte: u8,
    damaged_byte: u8,
}

impl BitFlip {
    /// Restores the byte, unless the node has replaced it.
    pub(super) fn undo(&self) -> Result<()> {
        let mut current = [0];
        if self.file.read_at(&mut current, self.offset)? == 1 && current == [self.damaged_byte] {
            self.file.write_all_at(&[self.original_byte], self.offset)?;
        }
        Ok(())
    }
}

/// Ignores errors, because the running node adds and removes files.
fn list_paths(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Flips one bit in the used part of one of `paths`. Returns `None` if all are empty or gone.
fn flip_bit(mut paths: Vec<PathBuf>, random: &mut StdRng) -> Result<Option<BitFlip>> {
    paths.shuffle(random);
    for path in paths {
        if let Ok(file) = File::options().read(true).write(true).open(&path)
            && let Ok(content) = fs::read(&path)
            && let Some(last_offset) = content.iter().rposition(|&byte| byte != 0)
        {
            let offset = random.random_range(0..=last_offset);
            let (original_byte, offset) = (content[offset], offset as u64);
            let damaged_byte = original_byte ^ 1 << random.random_range(0..8);
            file.write_all_at(&[damaged_byte], offset)?;
            return Ok(Some(BitFlip { file, offset, original_byte, damaged_byte }));
        }
    }
    Ok(None)
}

/// Flips one bit in a journal of a store whose name starts with `store_prefix`.
pub(super) fn flip_journal_bit(data_directory: &Path, store_prefix: &str, random: &mut StdRng) -> Result<()> {
    let has_prefix =
        |path: &PathBuf| path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(store_prefix));
    let mut paths: Vec<_> = list_paths(data_directory.join("ledger")).filter(has_prefix).flat_map(list_paths).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "jnl"));
    flip_bit(paths, random)?.map(drop).with_context(|| format!("{} has no journal", data_directory.display()))
}

pub(super) fn flip_segment_bit(data_directory: &Path, random: &mut StdRng) -> Result<Option<BitFlip>> {
    flip_bit(list_paths(data_directory.join("results")).collect(), random)
}
