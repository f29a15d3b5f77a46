//! Finds the carriers of each entry of a query in each dataset of some sites.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_api::query::{DatasetResult, QueryDocument, QueryFailure, QueryRequest, SiteDetail};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_query::QueryEngine;
use futures::{StreamExt, stream};

use crate::counts::SiteCounts;

/// For the queries that divide the totals of one list by dataset.
const MAX_CONCURRENT_QUERY_COUNT: usize = 4;

pub enum CountError {
    /// The same query can succeed soon.
    Transient,
    Failed(QueryFailure),
}

/// What a query reads.
#[derive(Default)]
pub struct CountedScope {
    pub site_ids: Vec<Name>,
    /// `None` for all datasets of the sites.
    pub dataset_ids: Option<BTreeSet<Name>>,
}

#[derive(Default)]
pub struct CountedSites {
    /// Those of each site that answered. A site that the query does not consult has no carriers.
    pub counts: BTreeMap<Name, SiteCounts>,
    /// A query is planned again if a dataset changes while it runs.
    pub catalog_version: u64,
}

impl CountedSites {
    fn add_outcome(&mut self, document: &QueryDocument) {
        self.counts.retain(|id, _| !document.incomplete_sites.iter().any(|other| id == other));
        self.catalog_version = self.catalog_version.max(document.catalog_version);
    }

    /// Adds the counts of `document`, whose entries have `entry_indexes`. It must have one entry, or one dataset with a hit.
    fn add_document(&mut self, document: &QueryDocument, entry_indexes: &[u32]) {
        self.add_outcome(document);
        for dataset in list_hits(document) {
            let (Some(counts), id) = (self.counts.get_mut(dataset.site.as_str()), Name::from(&dataset.id)) else {
                continue;
            };
            if document.query.has_single_verdict() {
                counts.insert_count(&id, entry_indexes[0], dataset.carrier_count.flatten().unwrap_or(0));
            } else {
                let entries = entry_indexes.iter().zip(list_entry_counts(document));
                entries.for_each(|(&entry_index, count)| counts.insert_count(&id, entry_index, count));
            }
        }
    }
}

/// A query for some entries of a list, whose totals are those of one dataset or of one entry.
struct ListPart {
    query: QueryRequest,
    scope: CountedScope,
    entry_indexes: Vec<u32>,
}

pub struct SiteCounter<'a> {
    pub engine: &'a QueryEngine,
    pub principal: Principal,
    pub catalog: &'a Catalog,
}

/// A frequency is that of all sites, so they decide which variants of each dataset are counted.
pub fn depends_on_all_sites(query: &QueryRequest) -> bool {
    query.filter.as_ref().is_some_and(|filter| filter.max_carrier_frequency.is_some())
}

fn list_hits(document: &QueryDocument) -> impl Iterator<Item = &DatasetResult> {
    document.result.iter().flat_map(|result| result.datasets.iter().flatten()).filter(|dataset| dataset.exists)
}

fn list_entry_counts(document: &QueryDocument) -> impl Iterator<Item = u64> {
    let entries = document.result.iter().flat_map(|result| result.variants.iter().flatten());
    entries.map(|entry| entry.result.as_ref().and_then(|result| result.carrier_count?).unwrap_or(0))
}

/// The entries of a list have only totals, so either each entry with a carrier or each dataset with a hit is asked again,
/// whichever are fewer.
fn divide_list(query: &QueryRequest, document: &QueryDocument) -> Vec<ListPart> {
    let entries = (0..).zip(query.variants.iter().flatten()).zip(list_entry_counts(document));
    let (entry_indexes, variants): (Vec<u32>, Vec<_>) =
        entries.filter(|&(_, count)| count > 0).map(|((index, variant), _)| (index, variant.clone())).unzip();
    let (datasets, query) = (Vec::from_iter(list_hits(document)), QueryRequest { variants: None, ..query.clone() });
    let create_scope = |datasets: &[&DatasetResult]| CountedScope {
        site_ids: Vec::from_iter(BTreeSet::from_iter(datasets.iter().map(|dataset| Name::from(&dataset.site)))),
        dataset_ids: Some(datasets.iter().map(|dataset| Name::from(&dataset.id)).collect()),
    };
    if variants.len() < datasets.len() {
        let create_part = |(entry_index, variant)| ListPart {
            query: QueryRequest { variant: Some(variant), ..query.clone() },
            scope: create_scope(&datasets),
            entry_indexes: vec![entry_index],
        };
        return entry_indexes.into_iter().zip(variants).map(create_part).collect();
    }
    let create_part = |dataset: &[&DatasetResult]| ListPart {
        query: QueryRequest { variants: Some(variants.clone()), ..query.clone() },
        scope: create_scope(dataset),
        entry_indexes: entry_indexes.clone(),
    };
    datasets.chunks(1).map(create_part).collect()
}

impl SiteCounter<'_> {
    /// Only an evaluation that `is_first` fails for a misspelled value of `people`. A later one asks few datasets, which
    /// need not have every value.
    pub async fn count_carriers(
        &self,
        query: &QueryRequest,
        scope: &CountedScope,
        is_first: bool,
    ) -> Result<CountedSites, CountError> {
        let counts = scope.site_ids.iter().map(|id| (id.clone(), SiteCounts::default())).collect();
        let mut answers = CountedSites { counts, catalog_version: self.catalog.version };
        let Some(document) = self.run_query(query, scope, is_first).await? else { return Ok(answers) };
        if query.has_single_verdict() || list_hits(&document).count() <= 1 {
            let entry_count = query.variants.as_ref().map_or(1, Vec::len) as u32;
            answers.add_document(&document, &Vec::from_iter(0..entry_count));
            return Ok(answers);
        }
        answers.add_outcome(&document);
        let run_part = |part: ListPart| async move {
            Ok((self.run_query(&part.query, &part.scope, false).await?, part.entry_indexes))
        };
        let parts = Vec::from_iter(divide_list(query, &document).into_iter().map(run_part));
        let mut outcomes = stream::iter(parts).buffer_unordered(MAX_CONCURRENT_QUERY_COUNT);
        while let Some((document, entry_indexes)) = outcomes.next().await.transpose()? {
            answers.add_document(&document.expect("a dataset with a hit is selected"), &entry_indexes);
        }
        Ok(answers)
    }

    /// Returns `None` if `query` selects no dataset of `scope`.
    async fn run_query(
        &self,
        query: &QueryRequest,
        scope: &CountedScope,
        checks_people_values: bool,
    ) -> Result<Option<QueryDocument>, CountError> {
        let Some(request) = restrict_query(query, scope, self.catalog) else { return Ok(None) };
        let request = QueryRequest { include_datasets: true, site_detail: Some(SiteDetail::Hits), ..request };
        let document = match self
            .engine
            .run_unstored_query(request, self.principal.clone(), self.catalog, checks_people_values)
            .await
        {
            Err(error) if error.is_transient() => return Err(CountError::Transient),
            result => result.map_err(|error| CountError::Failed(error.into()))?,
        };
        let entries = document.result.iter().flat_map(|result| result.variants.iter().flatten());
        match document.error.iter().chain(entries.filter_map(|entry| entry.error.as_ref())).next() {
            Some(failure) => Err(CountError::Failed(failure.clone())),
            None => Ok(Some(document)),
        }
    }
}

/// Returns `query` for only `scope`, and without the names that `catalog` no longer has.
fn restrict_query(query: &QueryRequest, scope: &CountedScope, catalog: &Catalog) -> Option<QueryRequest> {
    let mut query = query.clone();
    query.sites.iter_mut().for_each(|ids| ids.retain(|id| catalog.sites.contains_key(id.as_str())));
    query.exclude_sites.iter_mut().for_each(|ids| ids.retain(|id| catalog.sites.contains_key(id.as_str())));
    query.datasets.iter_mut().for_each(|ids| ids.retain(|id| catalog.datasets.contains_key(id.as_str())));
    let select_ids = |ids: &mut dyn Iterator<Item = &Name>, selected_ids: &Option<Vec<String>>| {
        let is_selected = |id: &String| selected_ids.as_ref().is_none_or(|ids| ids.contains(id));
        Vec::from_iter(ids.map(Name::to_string).filter(is_selected))
    };
    let site_ids = select_ids(&mut scope.site_ids.iter(), &query.sites);
    let dataset_ids = scope.dataset_ids.as_ref().map(|ids| select_ids(&mut ids.iter(), &query.datasets));
    let dataset_ids = dataset_ids.or_else(|| query.datasets.clone());
    if site_ids.is_empty() || dataset_ids.as_ref().is_some_and(Vec::is_empty) {
        return None;
    }
    if !depends_on_all_sites(&query) {
        (query.sites, query.datasets) = (Some(site_ids), dataset_ids);
    }
    Some(query)
}
