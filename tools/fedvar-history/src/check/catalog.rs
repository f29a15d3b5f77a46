//! Promise 5: changes of datasets are linearizable against queries.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::queries::QueryHistory;
use super::{Promise, Violation};
use crate::history::{Entry, Event, Registration};

struct Change<'a> {
    start_us: u64,
    /// `u64::MAX` if it was never acknowledged.
    acknowledgement_us: u64,
    registration: Option<&'a Registration>,
}

/// The changes of each dataset. One writer makes them, so they do not overlap.
pub(super) struct CatalogHistory<'a>(BTreeMap<&'a str, Vec<Change<'a>>>);

impl<'a> CatalogHistory<'a> {
    pub(super) fn new(entries: &'a [Entry]) -> Self {
        let mut datasets: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for entry in entries {
            if let Event::ChangeDataset { dataset, registration, is_acknowledged } = &entry.event {
                let acknowledgement_us = if *is_acknowledged { entry.end_us } else { u64::MAX };
                let change =
                    Change { start_us: entry.start_us, acknowledgement_us, registration: registration.as_ref() };
                datasets.entry(dataset.as_str()).or_default().push(change);
            }
        }
        Self(datasets)
    }

    pub(super) fn iter_dataset_ids(&self) -> impl Iterator<Item = &'a str> {
        self.0.keys().copied()
    }

    /// Returns what a query during `period` may see of `dataset`: the last change that was
    /// acknowledged before it, and the changes that overlap it. `None` is a deletion.
    pub(super) fn list_possible_values(
        &self,
        dataset: &str,
        period: &RangeInclusive<u64>,
    ) -> Vec<Option<&'a Registration>> {
        let changes = self.0.get(dataset).map_or(&[][..], Vec::as_slice);
        let first_index = changes.partition_point(|change| change.acknowledgement_us < *period.start());
        let changes = changes[first_index.saturating_sub(1)..].iter();
        changes.take_while(|change| change.start_us <= *period.end()).map(|change| change.registration).collect()
    }
}

/// A query must not have an older catalog than any response that was received before its start.
pub(super) fn check_version_order(queries: &[QueryHistory]) -> Vec<Violation> {
    let documents = queries.iter().flat_map(QueryHistory::iter_documents);
    let mut versions: Vec<_> = documents.map(|(time_us, document)| (time_us, document.catalog_version)).collect();
    versions.sort_unstable();
    for index in 1..versions.len() {
        versions[index].1 = versions[index].1.max(versions[index - 1].1);
    }
    let check_query = |query: &QueryHistory| {
        let (_, known_version) = *versions[..versions.partition_point(|entry| entry.0 < query.start_us)].last()?;
        let version = query.iter_documents().map(|(_, document)| document.catalog_version).min()?;
        let message = format!("catalog_version is {version}, but an earlier response had {known_version}");
        (version < known_version).then(|| query.add_context(Promise::Registration.create_violation(message)))
    };
    queries.iter().filter_map(check_query).collect()
}
