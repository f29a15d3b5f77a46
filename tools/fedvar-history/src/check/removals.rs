//! A query gives 410 after its acknowledged release or erasure, and never without one.

use anyhow::{Result, ensure};
use fedvar_api::query::{QueryDocument, QueryState};

use super::catalog::CatalogHistory;
use super::queries::QueryHistory;
use crate::history::{Entry, Event, Outcome};

/// The bounds on the time at which a query was released or erased. `u64::MAX` is never.
pub(super) struct RemovalPeriod {
    /// The start of the first request that may have removed the query.
    start_us: u64,
    /// The end of the first request that must have removed it.
    end_us: u64,
}

/// A running query can be planned again, and has then also consulted the sites that its terminal document lacks.
fn may_consult_site(query: &QueryHistory, site: &String, catalog: &CatalogHistory) -> bool {
    let period = query.start_us..=query.find_terminal_document().map_or(u64::MAX, |(end_us, _)| end_us);
    let values = catalog.iter_dataset_ids().flat_map(|dataset| catalog.list_possible_values(dataset, &period));
    query.request.sites.as_ref().is_none_or(|sites| sites.contains(site))
        && values.flatten().any(|value| value.site == *site)
}

/// Returns whether the final plan of `query` had `site` by `time_us`. A later plan can have the next site with that ID.
fn has_consulted_site(query: &QueryHistory, site: &str, time_us: u64) -> bool {
    let is_final_plan = |document: &QueryDocument| {
        document.state != QueryState::Running
            || query
                .iter_documents()
                .all(|(_, other)| other.catalog_version == document.catalog_version && has_site(other, site))
    };
    query
        .iter_documents()
        .any(|(end_us, document)| end_us <= time_us && has_site(document, site) && is_final_plan(document))
}

fn has_site(document: &QueryDocument, site: &str) -> bool {
    document.state != QueryState::Failed && document.sites.iter().any(|result| result.id == site)
}

impl RemovalPeriod {
    pub(super) fn new(query: &QueryHistory, erasures: &[&Entry], catalog: &CatalogHistory) -> Self {
        let mut period = Self { start_us: u64::MAX, end_us: u64::MAX };
        for entry in query.entries.iter().chain(erasures) {
            let (is_possible, is_certain) = match &entry.event {
                Event::Release { outcome: Outcome::Error { status: 400..500, .. }, .. } => continue,
                Event::Release { outcome, .. } => (true, matches!(outcome, Outcome::Success(()))),
                Event::EraseResults { site } if query.start_us <= entry.end_us => {
                    (may_consult_site(query, site, catalog), has_consulted_site(query, site, entry.end_us))
                }
                _ => continue,
            };
            if is_possible {
                period.start_us = period.start_us.min(entry.start_us);
            }
            if is_certain {
                period.end_us = period.end_us.min(entry.end_us);
            }
        }
        period
    }

    /// Returns whether `entry` is a read that got 410 when the query may have been removed.
    pub(super) fn explains_error(&self, entry: &Entry) -> bool {
        entry.end_us >= self.start_us
            && matches!(
                entry.event,
                Event::Read { outcome: Outcome::Error { status: 410, .. }, .. }
                    | Event::ReadRows { outcome: Outcome::Error { status: 410, .. }, .. }
            )
    }

    /// Fails if `entry` returned a document or rows although the query had been removed.
    pub(super) fn check_response(&self, entry: &Entry) -> Result<()> {
        let is_answered = matches!(
            entry.event,
            Event::Submit { outcome: Outcome::Success(_), .. }
                | Event::Read { outcome: Outcome::Success(_), .. }
                | Event::ReadRows { outcome: Outcome::Success(_), .. }
        );
        ensure!(
            !is_answered || entry.start_us <= self.end_us,
            "it was released or erased at {} us, but a request at {} us was answered",
            self.end_us,
            entry.start_us
        );
        Ok(())
    }
}
