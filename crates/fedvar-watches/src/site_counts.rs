//! Finds the carriers of each entry of a query at each of some sites.

use std::collections::BTreeMap;

use fedvar_api::query::{QueryDocument, QueryFailure, QueryRequest, SiteState};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_query::QueryEngine;

use crate::format::EntryCounts;

#[derive(Default)]
pub struct SiteCounts {
    pub counts: EntryCounts,
    pub catalog_version: u64,
}

pub enum CountError {
    /// The same query can succeed soon.
    Transient,
    Failed(QueryFailure),
}

pub struct SiteCounter<'a> {
    pub engine: &'a QueryEngine,
    pub principal: Principal,
    pub catalog: &'a Catalog,
}

impl SiteCounter<'_> {
    /// Returns the counts of each of `sites` that answered. A site that `query` does not consult has none.
    ///
    /// Only an evaluation that `is_first` fails for a misspelled value of `people`. A later one asks few sites, which
    /// need not have every value.
    pub async fn count_carriers(
        &self,
        query: &QueryRequest,
        sites: &[Name],
        is_first: bool,
    ) -> Result<BTreeMap<Name, SiteCounts>, CountError> {
        let catalog_version = self.catalog.version;
        let mut answers: BTreeMap<_, _> =
            sites.iter().map(|site| (site.clone(), SiteCounts { catalog_version, ..SiteCounts::default() })).collect();
        let Some(document) = self.run_query(query, sites, is_first).await? else { return Ok(answers) };
        let hit_count = document.sites.iter().filter(|site| site.exists == Some(true)).count();
        for site in document.sites.iter().filter(|site| sites.iter().any(|id| id == site.id)) {
            let id = Name::from(&site.id);
            let (carrier_count, catalog_version) =
                (site.carrier_count.flatten().unwrap_or(0), document.catalog_version);
            let answer = match site.state {
                SiteState::Complete if carrier_count == 0 && site.exists != Some(true) => {
                    Some(SiteCounts { catalog_version, ..SiteCounts::default() })
                }
                SiteState::Complete if query.has_single_verdict() => Some(SiteCounts {
                    counts: Vec::from_iter((carrier_count > 0).then_some((0, carrier_count))),
                    catalog_version,
                }),
                // The entries of a list have only totals, so each of several sites with a hit is asked by itself.
                SiteState::Complete if hit_count == 1 => Some(read_entry_counts(&document)),
                SiteState::Complete => {
                    let document = self.run_query(query, std::slice::from_ref(&id), false).await?;
                    document.filter(|document| document.incomplete_sites.is_empty()).as_ref().map(read_entry_counts)
                }
                SiteState::Incomplete | SiteState::Running => None,
            };
            match answer {
                Some(answer) => answers.insert(id, answer),
                None => answers.remove(&id),
            };
        }
        Ok(answers)
    }

    /// Returns `None` if `query` selects no dataset at `sites`.
    async fn run_query(
        &self,
        query: &QueryRequest,
        sites: &[Name],
        checks_people_values: bool,
    ) -> Result<Option<QueryDocument>, CountError> {
        let Some(request) = restrict_query(query, sites, self.catalog) else { return Ok(None) };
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

fn read_entry_counts(document: &QueryDocument) -> SiteCounts {
    let entries = document.result.iter().flat_map(|result| result.variants.iter().flatten());
    let counts = (0..).zip(entries).filter_map(|(index, entry)| Some((index, entry.result.as_ref()?.carrier_count??)));
    SiteCounts { counts: counts.filter(|&(_, count)| count > 0).collect(), catalog_version: document.catalog_version }
}

/// Returns `query` for only `sites`, and without the names that `catalog` no longer has.
fn restrict_query(query: &QueryRequest, sites: &[Name], catalog: &Catalog) -> Option<QueryRequest> {
    let mut query = query.clone();
    query.sites.iter_mut().for_each(|ids| ids.retain(|id| catalog.sites.contains_key(id.as_str())));
    query.exclude_sites.iter_mut().for_each(|ids| ids.retain(|id| catalog.sites.contains_key(id.as_str())));
    query.datasets.iter_mut().for_each(|ids| ids.retain(|id| catalog.datasets.contains_key(id.as_str())));
    let is_selected = |site: &String| query.sites.as_ref().is_none_or(|ids| ids.contains(site));
    let selected_sites: Vec<_> = sites.iter().map(Name::to_string).filter(is_selected).collect();
    if selected_sites.is_empty() || query.datasets.as_ref().is_some_and(Vec::is_empty) {
        return None;
    }
    // A frequency is that of all sites, so they decide which variants of one site are counted.
    if query.filter.as_ref().is_none_or(|filter| filter.max_carrier_frequency.is_none()) {
        query.sites = Some(selected_sites);
    }
    Some(query)
}
