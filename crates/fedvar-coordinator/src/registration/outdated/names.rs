//! Finds the people whom an earlier release has registered in two datasets of one site.

use std::sync::Arc;

use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::{Dataset, NameComparison};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::get_daily_bytes;
use crate::error::ApiResult;
use crate::registration::exclusivity::{SourceHashes, iter_site_datasets};
use crate::registration::site_names::{NameReader, RestoredDatasets};
use crate::registration::validation::Validator;
use crate::state::SharedState;

/// A dataset that this release has registered was compared with all earlier ones, so only two others can be a pair.
pub fn needs_name_comparison(catalog: &Catalog, dataset: &Dataset) -> bool {
    let is_earlier = |other: &Arc<Dataset>| other.name_comparison != NameComparison::Enforced && other.sample_count > 0;
    dataset.name_comparison == NameComparison::Pending
        && dataset.sample_count > 0
        && iter_site_datasets(catalog, dataset).any(is_earlier)
}

/// Returns `dataset` with its `shared_person_counts`, or `None` if the daily bytes do not allow the reads.
pub async fn compare_names(
    state: &SharedState,
    validator: &Validator<'_>,
    dataset: &Dataset,
) -> ApiResult<Option<Dataset>> {
    let reader = NameReader::new(&validator.catalog, dataset).await?;
    let restored_datasets = RestoredDatasets::new(&validator.catalog, dataset).await?;
    let max_size = get_daily_bytes(validator).remaining.saturating_sub(restored_datasets.estimate_read_size());
    let Some(reader) = reader.filter(|reader| reader.estimate_read_size() <= max_size) else { return Ok(None) };
    let people = reader.read_names(&validator.readers).await?.names.into_iter().sorted().collect();
    let mut sources = SourceHashes::from_registered_people(people);
    sources.restored_names = restored_datasets.read_names(&validator.readers).await?;
    let (state, catalog, mut dataset) = (state.clone(), validator.catalog.clone(), dataset.clone());
    let count_people = move || {
        dataset.name_comparison = NameComparison::Reported;
        dataset.shared_person_counts =
            state.source_comparer.count_shared_people(&catalog, &dataset, &sources, &Default::default())?;
        for (other, person_count) in &dataset.shared_person_counts {
            tracing::warn!(dataset = %dataset.id, %other, person_count, "two datasets share names; a person in both counts twice");
        }
        Ok(Some(dataset))
    };
    spawn_blocking(count_people).await?
}
