//! The datasets that the entries of a list name.

use std::collections::BTreeMap;

use fedvar_api::query::{QueryResult, UnconsultedDataset, UnconsultedReason};

use super::{DatasetAnswer, SiteAnswer};
use crate::merge::VariantAnswer;

pub(super) struct ListDatasets<'a> {
    all: Vec<&'a DatasetAnswer>,
    unverified_ids: Vec<String>,
    unverified_count: u32,
    ids_by_lift_index: BTreeMap<usize, Vec<&'a str>>,
    /// The most datasets that one field of one entry names.
    max_name_count: usize,
}

impl<'a> ListDatasets<'a> {
    pub fn new(sites: &'a [SiteAnswer], max_name_count: usize) -> Self {
        let all: Vec<_> = sites.iter().flat_map(|site| &site.datasets).collect();
        let unverified = all.iter().filter(|dataset| dataset.is_unverified).take(max_name_count);
        let unverified_ids = unverified.map(|dataset| dataset.id.to_string()).collect();
        let unverified_count = all.iter().filter(|dataset| dataset.is_unverified).count() as u32;
        let mut ids_by_lift_index = BTreeMap::<_, Vec<_>>::new();
        for dataset in &all {
            if let Some(lift_index) = dataset.lift_index {
                ids_by_lift_index.entry(lift_index).or_default().push(dataset.id.as_str());
            }
        }
        Self { all, unverified_ids, unverified_count, ids_by_lift_index, max_name_count }
    }

    pub fn render_coverage(&self, variant: &VariantAnswer) -> QueryResult {
        let list_ids = |indexes: &[u32]| indexes.iter().map(|&index| self.all[index as usize].id.to_string()).collect();
        let mut result = QueryResult {
            sample_count: variant.sample_count,
            uncounted_datasets: Some(list_ids(&variant.uncounted_datasets)),
            uncovered_datasets: Some(list_ids(&variant.uncovered_datasets)),
            uncovered_dataset_count: Some(variant.uncovered_dataset_count)
                .filter(|&count| count as usize > variant.uncovered_datasets.len()),
            unverified_datasets: self.unverified_ids.clone(),
            ..QueryResult::default()
        };
        self.add_lifted_datasets(&mut result, variant);
        result
    }

    /// As [`Self::render_coverage`], with numbers in place of IDs.
    pub fn count_coverage(&self, variant: &VariantAnswer) -> QueryResult {
        let (mut lifted_count, mut unconsulted_count) = (0, 0);
        for (lift_index, ids) in &self.ids_by_lift_index {
            let has_failed = variant.lift_failures.iter().any(|(index, _)| index == lift_index);
            *(if has_failed { &mut unconsulted_count } else { &mut lifted_count }) += ids.len() as u32;
        }
        QueryResult {
            sample_count: variant.sample_count,
            uncounted_dataset_count: Some(variant.uncounted_dataset_count),
            uncovered_dataset_count: Some(variant.uncovered_dataset_count),
            unconsulted_dataset_count: Some(unconsulted_count),
            unverified_dataset_count: Some(self.unverified_count).filter(|&count| count > 0),
            lifted_dataset_count: Some(lifted_count).filter(|&count| count > 0),
            ..QueryResult::default()
        }
    }

    fn add_lifted_datasets(&self, result: &mut QueryResult, variant: &VariantAnswer) {
        let (mut unconsulted_count, unconsulted_datasets) = (0, result.unconsulted_datasets.insert(Vec::new()));
        for (lift_index, ids) in &self.ids_by_lift_index {
            let owned_ids = ids.iter().map(|&id| id.to_owned());
            let Some((_, cause)) = variant.lift_failures.iter().find(|(index, _)| index == lift_index) else {
                result.lifted_datasets.extend(owned_ids.take(self.max_name_count - result.lifted_datasets.len()));
                continue;
            };
            unconsulted_count += ids.len();
            for id in owned_ids.take(self.max_name_count - unconsulted_datasets.len()) {
                let (reason, detail) = (UnconsultedReason::OtherAssembly, Some(cause.clone()));
                unconsulted_datasets.push(UnconsultedDataset { id, reason, detail });
            }
        }
        result.unconsulted_dataset_count =
            (unconsulted_count > unconsulted_datasets.len()).then_some(unconsulted_count as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_lift_failures_are_counted() {
        let create_dataset = |index: usize| DatasetAnswer {
            id: index.to_string().into(),
            lift_index: Some(index / 3),
            ..Default::default()
        };
        let datasets = (0..6).map(create_dataset).collect();
        let sites = [SiteAnswer { id: "s1".into(), datasets, ..Default::default() }];
        let variant = VariantAnswer { lift_failures: vec![(1, "unmapped".into())], ..Default::default() };
        for (max_name_count, expected_count) in [(2, Some(3)), (3, None)] {
            let result = ListDatasets::new(&sites, max_name_count).render_coverage(&variant);
            assert_eq!(result.lifted_datasets, ["0", "1", "2"][..max_name_count]);
            assert_eq!(
                (result.unconsulted_datasets.unwrap().len(), result.unconsulted_dataset_count),
                (max_name_count, expected_count)
            );
        }
    }
}
