//! Joins watches into queries, and decides which datasets each query must read.

use std::collections::{BTreeSet, HashMap};

use fedvar_api::query::QueryRequest;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::Catalog;

use crate::alleles::{iter_variants, selects_consequences};
use crate::format::{Definition, Status};
use crate::progress::{SiteInputs, WatchInputs, WatchProgress, get_site_inputs};

/// The single variants that share one query.
const MAX_BATCH_LENGTH: usize = 1000;

/// A frequency is that of all sites, so they decide which variants of each dataset are counted.
pub fn depends_on_all_sites(query: &QueryRequest) -> bool {
    query.filter.as_ref().is_some_and(|filter| filter.max_carrier_frequency.is_some())
}

/// Watches that one query evaluates. All have the same progress at its start.
pub struct Batch(pub Vec<Definition>);

/// A watch of a batch that still exists.
pub struct Member<'a> {
    /// Among its owner's watches.
    pub watch_index: usize,
    /// In the batch's query, unless that is the watch's own.
    pub entry_index: Option<u32>,
    pub definition: &'a Definition,
}

fn is_plain_variant(definition: &Definition) -> bool {
    definition.is_single_variant && definition.query.filter.is_none()
}

impl Batch {
    pub fn has_single_variants(&self) -> bool {
        is_plain_variant(&self.0[0])
    }

    /// Returns the alleles to which the request must resolve, if they depend on the annotation.
    pub fn list_unpinned_variants(&self) -> Vec<String> {
        let Definition { query, request, .. } = &self.0[0];
        let is_unpinned = request.is_some() && selects_consequences(query);
        iter_variants(query).filter(|_| is_unpinned).cloned().collect()
    }

    /// With several watches, each is the entry with its index in the batch.
    pub fn build_request(&self) -> QueryRequest {
        let request = self.0[0].build_request();
        if self.0.len() == 1 {
            return request;
        }
        let variants = self.0.iter().filter_map(|definition| definition.build_request().variant);
        QueryRequest { variant: None, variants: Some(variants.collect()), ..request }
    }
}

/// Joins the single variants that have the same options and the same progress into lists.
pub fn plan_batches<'a>(watches: impl Iterator<Item = (Definition, &'a Status, &'a WatchProgress)>) -> Vec<Batch> {
    let (mut batches, mut open_lists) = (Vec::<Batch>::new(), HashMap::new());
    for (definition, status, progress) in watches {
        let mut batch_index = batches.len();
        if is_plain_variant(&definition) && status.error.is_none() {
            let options = QueryRequest { variant: None, ..definition.build_request() };
            let options = serde_json::to_vec(&options).expect("a request is JSON");
            let stage = (status.has_answer(), status.has_unchecked_values);
            let key = (options, &progress.inputs, &progress.failed_sites, &progress.reserved_sites, stage);
            let open_index = open_lists.entry(key).or_insert(batch_index);
            if batches.get(*open_index).is_some_and(|batch| batch.0.len() == MAX_BATCH_LENGTH) {
                *open_index = batch_index;
            }
            batch_index = *open_index;
        }
        match batches.get_mut(batch_index) {
            Some(batch) => batch.0.push(definition),
            None => batches.push(Batch(vec![definition])),
        }
    }
    batches
}

/// A site whose inputs differ from those of a batch's stored counts.
pub struct DueSite {
    pub number: usize,
    /// The remaining datasets whose stored counts no longer hold. `None` for all of them.
    pub outdated_ids: Option<BTreeSet<Name>>,
    /// Those of them that the query can consult.
    pub read_ids: Vec<Name>,
    /// The outdated datasets that have gained nothing, as after a withdrawal.
    pub reduced_ids: BTreeSet<Name>,
    /// Some stored count can differ from the current one.
    pub is_affected: bool,
}

/// Compares the `earlier` inputs of `request` with the `current` ones, which are those of `catalog` and `groups`.
pub fn list_due_sites(
    request: &QueryRequest,
    earlier: &WatchInputs,
    current: &[SiteInputs],
    (catalog, groups): (&Catalog, &[Name]),
) -> Vec<DueSite> {
    let [sites, excluded_sites, datasets] = [&request.sites, &request.exclude_sites, &request.datasets]
        .map(|ids| ids.as_ref().map(|ids| BTreeSet::from_iter(ids.iter().map(String::as_str))));
    let is_consulted = |id: &&Name| {
        let dataset = &catalog.datasets[*id];
        sites.as_ref().is_none_or(|ids| ids.contains(dataset.site.as_str()))
            && excluded_sites.as_ref().is_none_or(|ids| !ids.contains(dataset.site.as_str()))
            && datasets.as_ref().is_none_or(|ids| ids.contains(id.as_str()))
            && dataset.is_open_to(groups)
    };
    let describe_site = |(number, inputs): (usize, &SiteInputs)| {
        let earlier = get_site_inputs(earlier, number);
        if earlier == Some(inputs) {
            return None;
        }
        let earlier = earlier.filter(|earlier| earlier.groups_fingerprint == inputs.groups_fingerprint);
        let changes = earlier.and_then(|earlier| inputs.version.list_changes(&earlier.version));
        let selects_people = request.people.is_some();
        let outdated_ids: Option<BTreeSet<_>> =
            changes.as_ref().map(|changes| changes.list_datasets(selects_people).cloned().collect());
        let read_ids = match &outdated_ids {
            Some(ids) => ids.iter().filter(is_consulted).cloned().collect(),
            None => inputs.version.list_datasets().filter(is_consulted).cloned().collect(),
        };
        let is_affected = changes.as_ref().is_none_or(|changes| changes.affects_query(selects_people));
        let reduced_ids = changes.map(|changes| changes.reduced_ids).unwrap_or_default();
        Some(DueSite { number, outdated_ids, read_ids, reduced_ids, is_affected })
    };
    current.iter().enumerate().filter_map(describe_site).collect()
}
