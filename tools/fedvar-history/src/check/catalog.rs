//! Promise 5: changes of datasets are linearizable against queries.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::queries::QueryHistory;
use super::{Promise, Violation};
use crate::history::{Entry, Event, Registration};
use crate::updates::Weeks;

struct Change<'a> {
    start_us: u64,
    /// `u64::MAX` if it was never acknowledged.
    acknowledgement_us: u64,
    registration: Option<&'a Registration>,
}

/// The changes of each dataset. One writer makes them, so they do not overlap.
pub(super) struct CatalogHistory<'a> {
    changes: BTreeMap<&'a str, Vec<Change<'a>>>,
    /// The start and the week of each [`Event::RefusedUpdate`].
    refused_updates: BTreeMap<&'a str, Vec<(u64, u32)>>,
    pauses: Vec<(&'a str, RangeInclusive<u64>)>,
}

impl<'a> CatalogHistory<'a> {
    pub(super) fn new(entries: &'a [Entry]) -> Self {
        let mut datasets: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let mut refused_updates: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let mut pauses = Vec::new();
        for entry in entries {
            if let Event::SitePause { site } = &entry.event {
                pauses.push((site.as_str(), entry.start_us..=entry.end_us));
            }
            if let Event::RefusedUpdate { dataset, week } = &entry.event {
                refused_updates.entry(dataset.as_str()).or_default().push((entry.start_us, *week));
            }
            if let Event::ChangeDataset { dataset, registration, is_acknowledged } = &entry.event {
                let acknowledgement_us = if *is_acknowledged { entry.end_us } else { u64::MAX };
                let change =
                    Change { start_us: entry.start_us, acknowledgement_us, registration: registration.as_ref() };
                datasets.entry(dataset.as_str()).or_default().push(change);
            }
        }
        Self { changes: datasets, refused_updates, pauses }
    }

    /// Returns the end of the pause that `site` has at `time_us`, if it has one.
    pub(super) fn find_pause_end_us(&self, site: &str, time_us: u64) -> Option<u64> {
        self.pauses.iter().find(|(id, pause)| *id == site && pause.contains(&time_us)).map(|(_, pause)| *pause.end())
    }

    pub(super) fn iter_dataset_ids(&self) -> impl Iterator<Item = &'a str> {
        self.changes.keys().copied()
    }

    /// Returns what a query during `period` may see of `dataset`: the last change that was
    /// acknowledged before it, and the changes that overlap it. `None` is a deletion.
    pub(super) fn list_possible_values(
        &self,
        dataset: &str,
        period: &RangeInclusive<u64>,
    ) -> Vec<Option<&'a Registration>> {
        self.list_possible_changes(dataset, period).iter().map(|change| change.registration).collect()
    }

    /// Returns each registration of [`Self::list_possible_values`], alone and with the withdrawals of each later request
    /// that can have started before the registration was replaced.
    pub(super) fn list_possible_contents(
        &self,
        dataset: &str,
        period: &RangeInclusive<u64>,
    ) -> Vec<(&'a Registration, Option<Weeks>)> {
        let (changes, mut contents) = (self.list_possible_changes(dataset, period), Vec::new());
        for (index, change) in changes.iter().enumerate() {
            let (Some(registration), next_change) = (change.registration, changes.get(index + 1)) else { continue };
            let Some(week) = registration.week else {
                contents.push((registration, None));
                continue;
            };
            let lifetime = change.start_us..=next_change.map_or(*period.end(), |next| next.start_us);
            let refused_updates = self.refused_updates.get(dataset).into_iter().flatten();
            let refused_weeks =
                refused_updates.filter(|(start_us, _)| lifetime.contains(start_us)).map(|&(_, week)| week);
            let later_weeks = refused_weeks.chain(next_change.and_then(|next| next.registration?.week));
            let weeks = [week].into_iter().chain(later_weeks).map(|later_week| Weeks::new(week, later_week));
            contents.extend(weeks.map(|weeks| (registration, Some(weeks))));
        }
        contents
    }

    fn list_possible_changes(&self, dataset: &str, period: &RangeInclusive<u64>) -> Vec<&Change<'a>> {
        let changes = self.changes.get(dataset).map_or(&[][..], Vec::as_slice);
        let first_index = changes.partition_point(|change| change.acknowledgement_us < *period.start());
        let changes = changes[first_index.saturating_sub(1)..].iter();
        changes.take_while(|change| change.start_us <= *period.end()).collect()
    }
}

/// For each catalog version in a document, the latest start of a query that had at most that version.
pub(super) struct VersionTimes(BTreeMap<u64, u64>);

impl VersionTimes {
    /// `queries` are in the order of their starts.
    pub(super) fn new(queries: &[QueryHistory]) -> Self {
        let mut start_times_us = BTreeMap::new();
        for query in queries {
            for (_, document) in query.iter_documents() {
                start_times_us.insert(document.catalog_version, query.start_us);
            }
        }
        let mut latest_us = 0;
        for start_us in start_times_us.values_mut() {
            latest_us = latest_us.max(*start_us);
            *start_us = latest_us;
        }
        Self(start_times_us)
    }

    /// Returns a time before which `version` has every acknowledged change.
    pub(super) fn find_start_us(&self, version: u64) -> u64 {
        self.0[&version]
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
