//! Fails reads of result segments.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

pub(super) const SOURCE: &str = include_str!("read_errors.c");

fn get_counter_path(data_directory: &Path) -> PathBuf {
    data_directory.with_extension("read-errors")
}

pub(super) fn start_read_errors(data_directory: &Path) -> Result<()> {
    fs::write(get_counter_path(data_directory), []).context("cannot start the read errors")
}

/// Returns the number of reads that have failed.
pub(super) fn stop_read_errors(data_directory: &Path) -> Result<u64> {
    let path = get_counter_path(data_directory);
    let error_count = fs::metadata(&path)?.len();
    fs::remove_file(path)?;
    Ok(error_count)
}
