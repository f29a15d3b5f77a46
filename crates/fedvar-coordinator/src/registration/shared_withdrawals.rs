//! Withholds the other datasets of a site that count a person with a newly withdrawn name.
//!
//! That name can be another person's there, so masking it could give a wrong "absent": their own sheet must decide.

use std::sync::Arc;

use fedvar_coverage::sample_names::is_generic_name;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::dataset::Dataset;
use fedvar_protocol::inspection::NameHash;
use tokio::task::spawn_blocking;

use super::exclusivity::{RestoredNames, SourceComparer, iter_site_datasets};
use crate::error::{ApiError, ApiResult};
use crate::state::Coordinator;

/// Some withdrawals from one dataset, and the others that count their names.
pub struct SharedWithdrawals {
    dataset: Arc<Dataset>,
    names: Vec<NameHash>,
    restored_names: RestoredNames,
    withheld_ids: Vec<Name>,
}

impl SharedWithdrawals {
    /// Withholds the datasets that count one of `names`, whose withdrawal from `dataset` is committed next.
    ///
    /// Each takes its own commit, because a catalog version identifies one dataset.
    pub async fn withhold_datasets(
        state: &Coordinator,
        dataset: Arc<Dataset>,
        names: &[NameHash],
        restored_names: &RestoredNames,
    ) -> ApiResult<Self> {
        let mut withdrawals =
            Self { dataset, names: names.into(), restored_names: RestoredNames::new(), withheld_ids: Vec::new() };
        if names.is_empty() {
            return Ok(withdrawals);
        }
        withdrawals.restored_names.clone_from(restored_names);
        let (comparer, catalog) = (state.source_comparer.clone(), state.ledger.read_catalog().await?);
        let compare_names = move || {
            withdrawals.names.retain(|name| !is_generic_name(name));
            let others = withdrawals.iter_counting_datasets(&comparer, &catalog);
            Self { withheld_ids: others.map(|other| other.id.clone()).collect(), ..withdrawals }
        };
        let withdrawals = spawn_blocking(compare_names).await?;
        for id in &withdrawals.withheld_ids {
            withdrawals.withhold_dataset(state, id).await?;
        }
        Ok(withdrawals)
    }

    fn iter_counting_datasets<'a>(
        &'a self,
        comparer: &'a SourceComparer,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = &'a Arc<Dataset>> {
        let others = iter_site_datasets(catalog, &self.dataset).take_while(|_| !self.names.is_empty());
        others.filter(|other| {
            let restored_names = self.restored_names.get(&other.id);
            restored_names.is_some_and(|restored| self.names.iter().any(|name| restored.names.contains(name)))
                || comparer.counts_any_person(other, &catalog.dataset_files[&other.id], &self.names)
        })
    }

    async fn withhold_dataset(&self, state: &Coordinator, id: &Name) -> ApiResult<()> {
        loop {
            let catalog = state.ledger.read_catalog().await?;
            let mut others = self.iter_counting_datasets(&state.source_comparer, &catalog);
            let Some(other) = others.find(|other| other.id == *id && !other.is_withheld) else { return Ok(()) };
            let dataset = Dataset { is_withheld: true, lineage: other.continue_lineage(), ..Dataset::clone(other) };
            let change = CatalogChange::PutDataset(dataset.into(), catalog.dataset_files[id].clone());
            let check_version = |catalog: &Catalog| match catalog.datasets.get(id) {
                Some(current) if current.version == other.version => Ok(()),
                _ => Err(report_conflict()),
            };
            match state.commit_urgent_changes(vec![change], check_version).await {
                Ok(commit) => {
                    tracing::warn!(dataset = %id, version = commit.version, "withheld a dataset with a withdrawn name")
                }
                Err(error) if error.code == "catalog_changed" => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Yields the changes that keep a running validation of a withheld dataset from ending that.
    pub fn iter_confirmations(&self) -> impl Iterator<Item = CatalogChange> {
        self.withheld_ids.iter().cloned().map(CatalogChange::ConfirmWithdrawals)
    }

    /// Checks that the withdrawals can be committed in `catalog`.
    pub fn check_catalog(&self, state: &Coordinator, catalog: &Catalog) -> ApiResult<()> {
        let mut others = self.iter_counting_datasets(&state.source_comparer, catalog);
        others
            .all(|other| other.is_withheld && self.withheld_ids.contains(&other.id))
            .then_some(())
            .ok_or_else(report_conflict)
    }
}

fn report_conflict() -> ApiError {
    let message = "another dataset of the site with a withdrawn name changed during validation; register again";
    ApiError::conflict("catalog_changed", message)
}

/// Returns a sentence for each other dataset of the site of `dataset` that is withheld.
pub fn describe_withheld_datasets(catalog: &Catalog, dataset: &Dataset) -> Vec<String> {
    let describe_dataset = |other: &Arc<Dataset>| {
        format!(
            "dataset {} can have a withdrawn person, so it is withheld from all queries; write yes or no for them in the \
             column withdrawn of its sheet, and register it again",
            other.id
        )
    };
    iter_site_datasets(catalog, dataset).filter(|other| other.is_withheld).map(describe_dataset).collect()
}
