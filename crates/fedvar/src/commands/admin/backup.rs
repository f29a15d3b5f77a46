//! `fedvar admin backup` and `fedvar admin restore`.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use fedvar_api::admin::RecoveryConfirmation;
use fedvar_client::{Client, ClientError, Method, Request};
use fedvar_protocol::codec::encode_named;
use fedvar_results::backup_file::{BackupReader, RestoreRequest, RestoreStep};

use super::audit::AUDIT_READ_TIMEOUT;

/// Reads all of `file` as a restore does.
fn verify_backup(file: File) -> Result<()> {
    let (_, mut reader) = BackupReader::open(file, u64::MAX)?;
    while reader.read_audit_part()?.is_some() {}
    Ok(())
}

/// Replaces `path`, or the target of that symbolic link, atomically with a file that only its owner can read.
pub async fn save_backup(client: &Client, path: &Path, catalog_only: bool) -> Result<()> {
    let mut request = Request { timeout: AUDIT_READ_TIMEOUT, ..Request::new(Method::GET, &["v1", "backup"]) };
    request.parameters.extend(catalog_only.then(|| ("catalog_only", "true".into())));
    let write_file = async {
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        let mut file = tempfile::NamedTempFile::new_in(path.parent().context("the path names no file")?)?;
        let result = client.fetch_body(&request, file.as_file_mut()).await;
        match file.as_file().metadata()?.len() {
            0 => result?,
            _ => result.context("the audit log ended early; see `fedvar admin status`")?,
        }
        verify_backup(file.reopen()?).context("the download is incomplete")?;
        fedvar_process::replace_file(file, &path)?;
        anyhow::Ok(())
    };
    write_file.await.with_context(|| format!("cannot write {}", path.display()))
}

async fn post_backup_data(client: &Client, route: &str, content: Vec<u8>) -> Result<(), ClientError> {
    let body = Some(("application/octet-stream", content.into()));
    client.fetch_bytes(&Request { body, ..Request::build_change(Method::POST, &["v1", "backup", route]) }).await?;
    Ok(())
}

pub async fn restore_backup(client: &Client, path: &Path, audit_only: bool) -> Result<()> {
    let opened = File::open(path).and_then(|file| BackupReader::open(file, u64::MAX));
    let (backup, mut reader) = opened.with_context(|| format!("cannot read {}", path.display()))?;
    let post_step =
        |step| post_backup_data(client, "steps", encode_named::<RestoreRequest>(&(backup.get_identity(), step)));
    match post_step(RestoreStep::CHECK_FORMAT).await {
        Err(error) if error.get_status() == Some(400) => {
            return Err(error).context("the coordinators run an earlier release than this command; use their command");
        }
        result => result?,
    }
    if !audit_only {
        for step in backup.list_catalog_steps() {
            post_step(step).await?;
        }
    }
    while let Some(part) = reader.read_audit_part().context("the catalog is restored, but not all of the audit log")? {
        let result = post_backup_data(client, "audit", part).await;
        result.context("the catalog is restored; repeat the command with --audit-only")?;
    }
    Ok(post_step(RestoreStep::FinishAuditLog).await?)
}

pub async fn confirm_recovery(client: &Client, keep_tokens: bool) -> Result<()> {
    let request = Request::build_change(Method::POST, &["v1", "recovery", "confirm"]);
    client.fetch_bytes(&request.with_json(&RecoveryConfirmation { keep_tokens })).await?;
    Ok(())
}
