//! Fails reads of result segments through a preloaded library, which also works with earlier releases.

use std::fs;
use std::path::{Path, PathBuf, absolute};
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// A child process writes the wrapper: a descriptor of this process could leak into a fork and cause ETXTBSY.
const BUILD_SCRIPT: &str = r#"
cc -shared -fPIC -U_FORTIFY_SOURCE -o node.so read_errors.c
ln -s "$0" node.executable
printf '%s\n' '#!/bin/sh' 'LD_PRELOAD="$0.so" exec "$0.executable" "$@"' > node
chmod +x node"#;

/// Returns the path of a script in `run_directory` that runs `executable` with the library.
pub(super) fn build_wrapper(executable: &Path, run_directory: &Path) -> Result<PathBuf> {
    let directory = absolute(run_directory.join("read-errors"))?;
    fs::create_dir_all(&directory)?;
    fs::write(directory.join("read_errors.c"), include_str!("read_errors.c"))?;
    let mut command = Command::new("sh");
    let status = command.args(["-ec", BUILD_SCRIPT]).arg(absolute(executable)?).current_dir(&directory).status()?;
    ensure!(status.success(), "cannot build the library in {}: sh ended with {status}", directory.display());
    Ok(directory.join("node"))
}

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
