//! Files that a power loss does not undo.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use tempfile::NamedTempFile;

/// Replaces `path` with `file`, atomically and durably.
pub fn replace_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_parent_directory(path)
}

/// Makes the directory entry of `path` durable, unless the directory is write-only or its file system lacks the call.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path)).and_then(|directory| directory.sync_all()).or_else(|error| {
        match error.kind() {
            ErrorKind::PermissionDenied | ErrorKind::InvalidInput | ErrorKind::Unsupported => Ok(()),
            _ => Err(error),
        }
    })
}
