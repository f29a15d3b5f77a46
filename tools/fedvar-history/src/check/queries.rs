//! Promise 4: an acknowledged query keeps its ID and ends in exactly one state.

use anyhow::{Context, Result, ensure};
use fedvar_api::query::{QueryDocument, QueryRequest, QueryState, Row};

use super::catalog::CatalogHistory;
use super::removals::RemovalPeriod;
use super::{Promise, Violation};
use crate::history::{Entry, Event, Observation, Outcome};
use crate::scenario::{DELETED_SITE_INDEX, SITES};

/// The entries of one query, in the order of their ends.
pub(super) struct QueryHistory<'a> {
    pub index: usize,
    pub request: &'a QueryRequest,
    /// Before its first submission.
    pub start_us: u64,
    pub entries: Vec<&'a Entry>,
    /// Its retention period has ended, and the later entries are left out.
    pub has_expired: bool,
}

/// The ledger clock advances in steps of a second.
const EXPIRY_TOLERANCE_US: u64 = 2_000_000;

pub(super) fn group_by_query(entries: &[Entry]) -> Result<Vec<QueryHistory<'_>>> {
    let (mut queries, mut retention_us) = (Vec::new(), u64::MAX);
    for entry in entries {
        match &entry.event {
            Event::Start { retention_s: Some(seconds), .. } => retention_us = seconds.saturating_mul(1_000_000),
            &Event::Query { query_index: index, ref request } => {
                ensure!(index == queries.len(), "query_index is {index}, expected {}", queries.len());
                queries.push(QueryHistory {
                    index,
                    request,
                    start_us: entry.start_us,
                    entries: Vec::new(),
                    has_expired: false,
                });
            }
            Event::Submit { query_index, .. }
            | Event::Read { query_index, .. }
            | Event::ReadRows { query_index, .. }
            | Event::Release { query_index, .. }
            | Event::ReuseKey { query_index, .. }
            | Event::Cancel { query_index } => {
                let query = queries.get_mut(*query_index).with_context(|| format!("unknown query {query_index}"))?;
                let may_have_expired = entry.end_us - query.start_us + EXPIRY_TOLERANCE_US >= retention_us;
                query.has_expired |= may_have_expired && query.shows_expiry(entry);
                query.entries.extend((!query.has_expired).then_some(entry));
            }
            _ => {}
        }
    }
    Ok(queries)
}

impl<'a> QueryHistory<'a> {
    /// Returns whether `entry` is a 410, or a new query under the same idempotency key.
    fn shows_expiry(&self, entry: &Entry) -> bool {
        match &entry.event {
            Event::Read { outcome: Outcome::Error { status, .. }, .. }
            | Event::ReadRows { outcome: Outcome::Error { status, .. }, .. } => *status == 410,
            Event::Submit { outcome: Outcome::Success(observation), .. } => {
                self.iter_observations().any(|(_, earlier)| earlier.id != observation.id)
            }
            _ => false,
        }
    }

    pub(super) fn iter_observations(&self) -> impl Iterator<Item = (&'a Entry, &'a Observation)> {
        self.entries.iter().filter_map(|&entry| match &entry.event {
            Event::Submit { outcome: Outcome::Success(observation), .. }
            | Event::Read { outcome: Outcome::Success(observation), .. } => Some((entry, observation)),
            _ => None,
        })
    }

    /// Returns each distinct document, with the time at which it was first received.
    pub(super) fn iter_documents(&self) -> impl Iterator<Item = (u64, &'a QueryDocument)> {
        self.iter_observations()
            .filter_map(|(entry, observation)| Some((entry.end_us, observation.document.as_deref()?)))
    }

    pub(super) fn find_terminal_document(&self) -> Option<(u64, &'a QueryDocument)> {
        self.iter_documents().find(|(_, document)| document.state != QueryState::Running)
    }

    /// Returns each distinct list of rows.
    pub(super) fn iter_row_lists(&self) -> impl Iterator<Item = &'a [Row]> {
        self.entries.iter().filter_map(|entry| match &entry.event {
            Event::ReadRows { outcome: Outcome::Success((_, rows)), .. } => rows.as_deref(),
            _ => None,
        })
    }

    pub(super) fn add_context(&self, violation: Violation) -> Violation {
        let id = self.iter_observations().next().map_or("none", |(_, observation)| &observation.id);
        let (index, start_s) = (self.index, self.start_us as f64 / 1e6);
        Violation { message: format!("query {index} (ID {id}, at {start_s:.3} s): {}", violation.message), ..violation }
    }

    pub(super) fn check_lifecycle(&self, erasures: &[&Entry], catalog: &CatalogHistory) -> Result<(), Violation> {
        self.find_lifecycle_error(&RemovalPeriod::new(self, erasures, catalog))
            .map_err(|error| Promise::NoLostQuery.create_violation(error))
    }

    fn find_lifecycle_error(&self, removal: &RemovalPeriod) -> Result<()> {
        let Some((_, first)) = self.iter_observations().next() else { return Ok(()) };
        for entry in self.entries.iter().filter(|entry| !removal.explains_error(entry)) {
            removal.check_response(entry)?;
            ensure!(
                !matches!(entry.event, Event::ReuseKey { outcome: Outcome::Success(()), .. }),
                "its idempotency key was accepted with another body at {} us",
                entry.start_us
            );
            if let Event::Read { outcome: Outcome::Error { status, message, .. }, .. }
            | Event::ReadRows { outcome: Outcome::Error { status, message, .. }, .. } = &entry.event
            {
                ensure!(matches!(status, 429 | 503), "a read at {} us got {status}: {message}", entry.start_us);
            }
        }
        let terminal = self.iter_observations().find(|(_, observation)| observation.state != QueryState::Running);
        if terminal.is_none() && (self.has_expired || self.entries.iter().any(|entry| removal.explains_error(entry))) {
            return Ok(());
        }
        let (terminal_entry, terminal) = terminal.context("it never ended")?;
        for (entry, observation) in self.iter_observations() {
            ensure!(observation.id == first.id, "its idempotency key also gave ID {}", observation.id);
            let is_concurrent = observation.state == QueryState::Running && entry.start_us <= terminal_entry.end_us;
            ensure!(
                is_concurrent || (observation.state, &observation.digest) == (terminal.state, &terminal.digest),
                "it was {:?} at {} us, and a different, {:?} document at {} us",
                terminal.state,
                terminal_entry.end_us,
                observation.state,
                entry.start_us
            );
        }
        ensure!(self.iter_row_lists().count() <= 1, "two reads of its rows differ");

        let (_, document) = self.find_terminal_document().context("its terminal document is not recorded")?;
        let is_failed = document.state == QueryState::Failed;
        ensure!(
            document.error.is_some() == is_failed && document.result.is_none() == is_failed,
            "state {:?} contradicts error {:?} or the result",
            document.state,
            document.error
        );
        let is_cancelled = document.error.as_ref().is_some_and(|error| error.code == "cancelled");
        let has_cancellation = self.entries.iter().any(|entry| matches!(entry.event, Event::Cancel { .. }));
        ensure!(!is_cancelled || has_cancellation, "it is cancelled, but no client cancelled it");
        if self.request.wait_for_sites && !is_cancelled {
            self.check_waiting_end(document, terminal_entry.end_us)?;
        }
        Ok(())
    }

    /// A query with `wait_for_sites` is complete unless its timeout has passed, or it names a site that was deleted.
    fn check_waiting_end(&self, document: &QueryDocument, end_us: u64) -> Result<()> {
        let deleted_site = SITES[DELETED_SITE_INDEX].id;
        let names_deleted_site = self.request.sites.iter().flatten().any(|site| site == deleted_site);
        if let Some(error) = &document.error {
            ensure!(names_deleted_site && error.message.contains(deleted_site), "it waited, and failed with {error:?}");
        }
        let duration_s = (end_us - self.start_us + EXPIRY_TOLERANCE_US) as f64 / 1e6;
        let has_timed_out = self.request.timeout_s.is_some_and(|timeout_s| duration_s >= timeout_s);
        ensure!(document.state != QueryState::Partial || has_timed_out, "it is partial before its timeout");
        Ok(())
    }
}
