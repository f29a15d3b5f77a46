//! Commits that a registered file has changed, so that every worker knows it, also after a restart.

use std::sync::Arc;

use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::dataset::Dataset;
use fedvar_protocol::protocol::ReportChangedFile;

use crate::error::{ApiError, ApiResult};
use crate::state::Coordinator;

/// Changes nothing if the dataset no longer has the file in that version.
pub async fn commit_changed_file(state: &Coordinator, report: ReportChangedFile) -> ApiResult<()> {
    let (id, catalog) = (&report.dataset, state.ledger.read_catalog().await?);
    let Some(dataset) = catalog.datasets.get(id).filter(|dataset| !dataset.has_changed_file) else { return Ok(()) };
    let files = catalog.dataset_files[id].clone();
    if !files.files.iter().any(|file| file.data == report.file) {
        return Ok(());
    }
    let changed_dataset =
        Dataset { has_changed_file: true, lineage: dataset.continue_lineage(), ..Dataset::clone(dataset) };
    let change = CatalogChange::PutDataset(Arc::new(changed_dataset), files);
    let check_version = |catalog: &Catalog| match catalog.datasets.get(id) {
        Some(current) if current.version == dataset.version => Ok(()),
        _ => Err(ApiError::conflict("catalog_changed", format!("another request has changed dataset/{id}"))),
    };
    let commit = state.commit_checked_changes(vec![change], check_version).await?;
    tracing::warn!(dataset = %id, version = commit.version, "a file of the dataset has changed");
    Ok(())
}
