//! Decides which datasets each watch must read, and joins watches into queries.

use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_api::query::QueryRequest;
use fedvar_protocol::Name;

use crate::format::{Definition, Status};
use crate::site_counts::{CountedScope, depends_on_all_sites};
use crate::sites::{DatasetChanges, SiteVersion};

/// The single variants that share one query.
const MAX_BATCH_LENGTH: usize = 1000;

/// A site at which some watches are due.
pub struct DueSite {
    pub version: Arc<SiteVersion>,
    pub number: u32,
    pub fingerprint: u64,
    /// Since all watches were last evaluated there. `None` if any dataset can have changed.
    pub changes: Option<DatasetChanges>,
}

/// What a watch reads of a due site.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    AllDatasets,
    ChangedDatasets,
}

impl DueSite {
    /// Returns `None` if the stored counts of the watch are current.
    fn find_extent(&self, query: &QueryRequest, status: &Status) -> Option<Extent> {
        if !status.answered_sites.contains(self.number) {
            return self.version.has_datasets().then_some(Extent::AllDatasets);
        }
        match self.changes.as_ref().filter(|_| status.error.is_none()) {
            Some(changes) if !changes.affects_query(query.people.is_some()) => None,
            Some(_) if !depends_on_all_sites(query) => Some(Extent::ChangedDatasets),
            _ => Some(Extent::AllDatasets),
        }
    }

    /// Returns the datasets of `extent` for `query`.
    pub fn list_datasets(&self, extent: Extent, query: &QueryRequest) -> Vec<&Name> {
        match self.changes.as_ref().filter(|_| extent == Extent::ChangedDatasets) {
            Some(changes) => changes.list_datasets(query.people.is_some()).collect(),
            None => self.version.list_datasets().collect(),
        }
    }
}

/// Watches that one query evaluates, in the same datasets.
pub struct Batch {
    pub query: QueryRequest,
    pub watch_indexes: Vec<usize>,
    /// Each with its index among the due sites.
    pub extents: Vec<(usize, Extent)>,
}

impl Batch {
    /// Returns what it reads of those of `sites` that are selected.
    pub fn build_scope(&self, sites: &[DueSite], is_selected: impl Fn(&Name) -> bool) -> CountedScope {
        let extents = self.extents.iter().map(|&(index, extent)| (&sites[index], extent));
        let extents = Vec::from_iter(extents.filter(|(site, _)| is_selected(&site.version.key.0)));
        let has_part = extents.iter().any(|&(_, extent)| extent == Extent::ChangedDatasets);
        let dataset_ids = extents.iter().flat_map(|&(site, extent)| site.list_datasets(extent, &self.query));
        CountedScope {
            site_ids: extents.iter().map(|(site, _)| site.version.key.0.clone()).collect(),
            dataset_ids: has_part.then(|| dataset_ids.cloned().collect()),
        }
    }
}

/// Joins the single variants that have the same options and the same due datasets into lists.
pub fn plan_batches<'a>(watches: impl Iterator<Item = (&'a Definition, &'a Status)>, sites: &[DueSite]) -> Vec<Batch> {
    let (mut batches, mut open_lists) = (Vec::<Batch>::new(), BTreeMap::new());
    for (watch_index, (definition, status)) in watches.enumerate() {
        let find_extent =
            |(index, site): (usize, &DueSite)| Some((index, site.find_extent(&definition.query, status)?));
        let extents = Vec::from_iter(sites.iter().enumerate().filter_map(find_extent));
        if extents.is_empty() && status.is_active {
            continue;
        }
        let mut query = definition.query.clone();
        // One entry's error would stop the evaluation of the others.
        let is_joinable = definition.is_single_variant && query.filter.is_none() && status.error.is_none();
        let Some(variant) = query.variant.take_if(|_| is_joinable) else {
            batches.push(Batch { query, watch_indexes: vec![watch_index], extents });
            continue;
        };
        let key = (serde_json::to_vec(&query).expect("a request is JSON"), extents.clone());
        let open_index = open_lists
            .get(&key)
            .copied()
            .filter(|&index: &usize| batches[index].watch_indexes.len() < MAX_BATCH_LENGTH);
        let batch_index = open_index.unwrap_or_else(|| {
            open_lists.insert(key, batches.len());
            batches.push(Batch { query, watch_indexes: Vec::new(), extents });
            batches.len() - 1
        });
        let batch = &mut batches[batch_index];
        batch.query.variants.get_or_insert_default().push(variant);
        batch.watch_indexes.push(watch_index);
    }
    // A single target gives the counts of all datasets at once.
    for &index in open_lists.values() {
        let Batch { query, watch_indexes, .. } = &mut batches[index];
        if watch_indexes.len() == 1 {
            query.variant = query.variants.take().and_then(|mut variants| variants.pop());
        }
    }
    batches
}
