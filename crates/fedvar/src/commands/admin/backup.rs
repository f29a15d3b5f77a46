//! `fedvar admin backup` and `fedvar admin restore`.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use fedvar_client::{Client, Method, Request};

/// Replaces `path` atomically with a file that only its owner can read.
pub async fn save_backup(client: &Client, path: &Path) -> Result<()> {
    let content = client.fetch_bytes(&Request::build_change(Method::GET, &["v1", "backup"])).await?;
    let write_file = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().context("the path names no file")?)?;
        file.write_all(&content)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

pub async fn restore_backup(client: &Client, path: &Path) -> Result<()> {
    let content = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let body = Some(("application/zstd", content.into()));
    client.fetch_bytes(&Request { body, ..Request::build_change(Method::PUT, &["v1", "backup"]) }).await?;
    Ok(())
}
