//! `fedvar admin backup` and `fedvar admin restore`.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use fedvar_api::admin::RecoveryConfirmation;
use fedvar_client::{Client, Method, Request};
use fedvar_results::backup_file::{BackupReader, encode_audit_frame};

/// Replaces `path` atomically with a file that only its owner can read.
pub async fn save_backup(client: &Client, path: &Path, catalog_only: bool) -> Result<()> {
    let mut request = Request::new(Method::GET, &["v1", "backup"]);
    request.parameters.extend(catalog_only.then(|| ("catalog_only", "true".into())));
    let mut response = client.open_download(request).await?;
    let write_file = async {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().context("the path names no file")?)?;
        while let Some(bytes) =
            response.chunk().await.context("the audit log ended early; see `fedvar admin status`")?
        {
            file.write_all(&bytes)?;
        }
        file.as_file().sync_all()?;
        file.persist(path)?;
        anyhow::Ok(())
    };
    write_file.await.with_context(|| format!("cannot write {}", path.display()))
}

pub async fn restore_backup(client: &Client, path: &Path, audit_only: bool) -> Result<()> {
    let opened = std::fs::File::open(path).and_then(BackupReader::open);
    let (_, catalog, mut reader) = opened.with_context(|| format!("cannot read {}", path.display()))?;
    if !audit_only {
        // The parts of the audit log follow in their own requests.
        let body = Some(("application/zstd", [catalog, encode_audit_frame(&[])].concat().into()));
        client.fetch_bytes(&Request { body, ..Request::build_change(Method::PUT, &["v1", "backup"]) }).await?;
    }
    while let Some(part) = reader.read_audit_part().transpose() {
        if part.is_err() && !audit_only {
            client.fetch_bytes(&Request::build_change(Method::POST, &["v1", "backup", "audit", "gap"])).await?;
        }
        let part = part.context("the catalog is restored, but not all of the audit log")?;
        let body = Some(("application/octet-stream", part.into()));
        let request = Request { body, ..Request::build_change(Method::POST, &["v1", "backup", "audit"]) };
        client.fetch_bytes(&request).await.context("the catalog is restored; repeat the command with --audit-only")?;
    }
    Ok(())
}

pub async fn confirm_recovery(client: &Client, keep_tokens: bool) -> Result<()> {
    let request = Request::build_change(Method::POST, &["v1", "recovery", "confirm"]);
    client.fetch_bytes(&request.with_json(&RecoveryConfirmation { keep_tokens })).await?;
    Ok(())
}
