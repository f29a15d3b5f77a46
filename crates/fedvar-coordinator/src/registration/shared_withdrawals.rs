//! Withholds the other datasets of a site that count a person with a newly withdrawn name.
//!
//! That name can be another person's there, so masking it could give a wrong "absent": their own sheet must decide.

use std::sync::Arc;

use fedvar_coverage::sample_names::is_generic_name;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::inspection::NameHash;
use fedvar_protocol::person_directory::Pseudonym;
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
            Self { withheld_ids: others.map(|(other, _)| other.id.clone()).collect(), ..withdrawals }
        };
        let withdrawals = spawn_blocking(compare_names).await?;
        for id in &withdrawals.withheld_ids {
            withdrawals.withhold_dataset(state, id).await?;
        }
        Ok(withdrawals)
    }

    /// Yields each dataset that counts some of the names, with those people.
    fn iter_counting_datasets<'a>(
        &'a self,
        comparer: &'a SourceComparer,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (&'a Arc<Dataset>, Vec<Pseudonym>)> {
        let others = iter_site_datasets(catalog, &self.dataset).take_while(|_| !self.names.is_empty());
        let find_people = |other: &Dataset| {
            comparer.find_counted_people((other, &catalog.dataset_files[&other.id]), &self.names, &self.restored_names)
        };
        others.map(move |other| (other, find_people(other))).filter(|(_, people)| !people.is_empty())
    }

    async fn withhold_dataset(&self, state: &Coordinator, id: &Name) -> ApiResult<()> {
        loop {
            let catalog = state.ledger.read_catalog().await?;
            let mut others = self.iter_counting_datasets(&state.source_comparer, &catalog);
            let entry = others.find(|(other, people)| other.id == *id && !is_withheld_for(&catalog, other, people));
            let Some((other, people)) = entry else { return Ok(()) };
            let dataset = Dataset { is_withheld: true, lineage: other.continue_lineage(), ..Dataset::clone(other) };
            let mut files = DatasetFiles::clone(&catalog.dataset_files[id]);
            files.person_directory.iter_mut().for_each(|directory| directory.undecided_people.extend(&people));
            let change = CatalogChange::PutDataset(dataset.into(), files.into());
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
            .all(|(other, people)| is_withheld_for(catalog, other, &people) && self.withheld_ids.contains(&other.id))
            .then_some(())
            .ok_or_else(report_conflict)
    }
}

/// Returns whether `dataset` stays withheld until its sheet decides for each of `people`.
fn is_withheld_for(catalog: &Catalog, dataset: &Dataset, people: &[Pseudonym]) -> bool {
    let directory = catalog.dataset_files[&dataset.id].person_directory.as_ref();
    let undecided_people = directory.map(|directory| &directory.undecided_people).filter(|people| !people.is_empty());
    dataset.is_withheld
        && undecided_people.is_none_or(|undecided| people.iter().all(|person| undecided.contains(person)))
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
