//! Injects faults of the disk through a preloaded library, which also works with earlier releases.

use std::fs;
use std::path::{Path, PathBuf, absolute};
use std::process::Command;

use anyhow::{Result, ensure};

/// A child process writes the wrapper: a descriptor of this process could leak into a fork and cause ETXTBSY.
const BUILD_SCRIPT: &str = r#"
cc -shared -fPIC -pthread -U_FORTIFY_SOURCE -o node.so *.c
ln -s "$0" node.executable
printf '%s\n' '#!/bin/sh' 'LD_PRELOAD="$0.so" exec "$0.executable" "$@"' > node
chmod +x node"#;

/// Returns the path of a script in `run_directory` that runs `executable` with a library of the C `sources`.
pub(super) fn build_wrapper(executable: &Path, run_directory: &Path, sources: &[&str]) -> Result<PathBuf> {
    let directory = absolute(run_directory.join("preload"))?;
    fs::create_dir_all(&directory)?;
    for (index, source) in sources.iter().enumerate() {
        fs::write(directory.join(format!("{index}.c")), source)?;
    }
    let mut command = Command::new("sh");
    let status = command.args(["-ec", BUILD_SCRIPT]).arg(absolute(executable)?).current_dir(&directory).status()?;
    ensure!(status.success(), "cannot build the library in {}: sh ended with {status}", directory.display());
    Ok(directory.join("node"))
}
