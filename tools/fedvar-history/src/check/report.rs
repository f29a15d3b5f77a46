//! The result of a check.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use fedvar_api::query::QueryState;
use itertools::Itertools;

use super::queries::QueryHistory;
use crate::history::{Entry, Event, LargeResult, Outcome};

const MAX_DISPLAYED_VIOLATION_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    Finality,
    Exactness,
    Cap,
    NoLostQuery,
    Registration,
    Recovery,
    Availability,
    MemoryLimits,
    Annotations,
    Watches,
    Revocations,
    Audit,
}

impl Promise {
    const DESCRIPTIONS: [(Self, &str); 12] = [
        (Self::Finality, "1. An answer is final only if every site was read"),
        (Self::Exactness, "2. Counts and rows are exact"),
        (Self::Cap, "3. No site gets more reads than its cap"),
        (Self::NoLostQuery, "4. An acknowledged query ends in exactly one state"),
        (Self::Registration, "5. An acknowledged registration is in every later query"),
        (Self::Recovery, "The cluster recovers from the faults"),
        (Self::Availability, "A site is complete while a healthy path to it exists"),
        (Self::MemoryLimits, "Data in memory answers only within its limits, and a paused site is not read"),
        (Self::Annotations, "An annotation equals its variant's count"),
        (Self::Watches, "Each rise gives one event, and no watch or event is lost"),
        (Self::Revocations, "A token works from its creation until its revocation"),
        (Self::Audit, "The audit log has each acknowledged query and annotation"),
    ];

    pub(super) fn create_violation(self, message: impl Display) -> Violation {
        Violation { promise: self, message: format!("{message:#}") }
    }
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

#[derive(Debug, Default)]
pub struct Report {
    pub duration_s: u64,
    /// Numbers of events, by section and name.
    pub counts: BTreeMap<&'static str, BTreeMap<String, u64>>,
    /// By site and cap, the highest concurrency that the site counted.
    pub max_concurrency: BTreeMap<(String, u32), u32>,
    pub violations: Vec<Violation>,
}

impl Report {
    pub(super) fn summarize_history(entries: &[Entry], queries: &[QueryHistory]) -> Self {
        let mut report =
            Self { duration_s: entries.last().map_or(0, |entry| entry.end_us / 1_000_000), ..Self::default() };
        for query in queries {
            let state = match query.find_terminal_document() {
                Some((_, document)) => match &document.error {
                    Some(error) => format!("failed ({})", error.code),
                    None => format!("{:?}", document.state).to_lowercase(),
                },
                None if query.iter_observations().next().is_some() => "running".into(),
                None => "not acknowledged".into(),
            };
            if query.request.wait_for_sites {
                report.add_count("Waiting queries", state.clone(), 1);
            }
            report.add_count("Queries", state, 1);
            report.add_count("Checked", "rows", query.iter_row_lists().map(|rows| rows.len() as u64).sum());
            for (_, document) in query.iter_documents() {
                let is_cached = document.state == QueryState::Complete && !document.has_read_site;
                report.add_count("Checked", "answers from memory", is_cached.into());
                report.add_count("Checked", "interim results", document.interim.is_some().into());
            }
            report.add_count("Checked", "expiries", query.has_expired.into());
            report.add_count("Checked", "documents", query.iter_observations().count() as u64);
        }
        entries.iter().for_each(|entry| report.count_event(&entry.event));
        report
    }

    fn count_event(&mut self, event: &Event) {
        match event {
            Event::Submit { outcome, .. } => self.count_outcome("Submissions", outcome),
            Event::Read { outcome, .. } => self.count_outcome("Reads", outcome),
            Event::ReadRows { outcome, .. } => self.count_outcome("Reads of all rows", outcome),
            Event::ChangeDataset { registration: Some(_), .. } => self.add_count("Changes", "registrations", 1),
            Event::ChangeDataset { registration: None, .. } => self.add_count("Changes", "dataset deletions", 1),
            Event::RefusedUpdate { .. } => self.add_count("Changes", "refused updates", 1),
            Event::ChangeSite { cap: Some(_), .. } => self.add_count("Changes", "caps", 1),
            Event::ChangeSite { cap: None, .. } => self.add_count("Changes", "site deletions", 1),
            Event::Cancel { .. } => self.add_count("Changes", "cancellations", 1),
            Event::Release { outcome, .. } => self.count_outcome("Releases", outcome),
            Event::ReadLargeQuery { expected, .. } => {
                let name = match expected {
                    LargeResult::Complete { .. } => "complete",
                    LargeResult::Cancelled => "cancelled",
                    LargeResult::Released => "released",
                    LargeResult::Incomplete => "incomplete",
                };
                self.add_count("Reads of large queries", name, 1);
            }
            Event::EraseResults { .. } => self.add_count("Changes", "erasures", 1),
            Event::SupersededRegistration { outcome, .. } => self.count_outcome("Superseded registrations", outcome),
            Event::ReadErrors { count } => self.add_count("Disk faults", "read errors", *count),
            Event::LostWrites { count } => self.add_count("Disk faults", "lost writes", *count),
            Event::ReuseKey { outcome, .. } => self.count_outcome("Reused keys", outcome),
            Event::Annotate { outcome, .. } => self.count_outcome("Annotations", outcome),
            Event::UseToken { is_revoked: true, outcome } => self.count_outcome("Revoked tokens", outcome),
            Event::UseToken { is_revoked: false, outcome } => self.count_outcome("New tokens", outcome),
            Event::ReadAuditLog { records, .. } => self.add_count("Checked", "audit records", records.len() as u64),
            Event::SitePause { .. } => self.add_count("Changes", "pauses", 1),
            Event::SiteFault { fault, .. } => {
                let name = fault.as_ref().map_or("HighLatency".into(), |fault| format!("{:?}", fault.kind));
                self.add_count("Site faults", name, 1);
            }
            Event::NodeFault { kind, .. } => self.add_count("Node faults", kind, 1),
            Event::SiteCounters { site, cap, counters } => {
                self.add_count("Site reads", site, counters.read_count);
                let max_concurrency = self.max_concurrency.entry((site.clone(), *cap)).or_default();
                *max_concurrency = counters.max_concurrency.max(*max_concurrency);
            }
            Event::Start { .. }
            | Event::Query { .. }
            | Event::RecoveryFailure { .. }
            | Event::SiteOutage { .. }
            | Event::SiteDenial { .. }
            | Event::Watch(_)
            | Event::Overload
            | Event::End => {}
        }
    }

    fn count_outcome<T>(&mut self, section: &'static str, outcome: &Outcome<T>) {
        match outcome {
            Outcome::Success(_) => self.add_count(section, "answered", 1),
            Outcome::Error { status, code, .. } => self.add_count(section, format!("{code} ({status})"), 1),
            Outcome::NoResponse => self.add_count(section, "no response", 1),
        }
    }

    pub(super) fn add_count(&mut self, section: &'static str, name: impl Into<String>, count: u64) {
        *self.counts.entry(section).or_default().entry(name.into()).or_default() += count;
    }

    /// Returns the number of queries that ended in `state`, such as `complete`.
    pub fn get_state_count(&self, state: &str) -> u64 {
        self.counts.get("Queries").and_then(|counts| counts.get(state)).copied().unwrap_or(0)
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "Duration: {} s", self.duration_s)?;
        for (section, counts) in &self.counts {
            let parts = counts.iter().map(|(name, count)| format!("{count} {name}")).join(", ");
            writeln!(formatter, "{section}: {parts} (total {})", counts.values().sum::<u64>())?;
        }
        let peaks = self.max_concurrency.iter().map(|((site, cap), peak)| format!("{site} {peak} of {cap}"));
        writeln!(formatter, "Highest concurrency: {}\n", { peaks }.join(", "))?;
        for (promise, description) in Promise::DESCRIPTIONS {
            let violations = self.violations.iter().filter(|violation| violation.promise == promise).collect_vec();
            writeln!(formatter, "{description}: {} violations", violations.len())?;
            for violation in violations.iter().take(MAX_DISPLAYED_VIOLATION_COUNT) {
                writeln!(formatter, "    {}", violation.message)?;
            }
        }
        Ok(())
    }
}
