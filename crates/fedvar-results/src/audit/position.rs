//! The order of the audit log, and the cursor of its pages.

use std::fmt;
use std::str::FromStr;

use fedvar_ledger::manifest::Summary;
use fedvar_ledger::{LedgerError, QueryId};
use serde::{Deserialize, Serialize};

/// The time comes first, because IDs hold the ledger time, which a recovery sets back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AuditPosition {
    pub time_unix_ms: u64,
    pub id: QueryId,
}

impl AuditPosition {
    /// Returns inclusive bounds on the positions of the records of `summary`.
    pub(super) fn find_bounds(summary: &Summary) -> Option<(Self, Self)> {
        let ((first_unix_ms, last_unix_ms), (first_id, last_id)) = summary.times_unix_ms.zip(summary.ids)?;
        Some((Self { time_unix_ms: first_unix_ms, id: first_id }, Self { time_unix_ms: last_unix_ms, id: last_id }))
    }

    /// Returns the lowest position above this one.
    pub(super) fn get_successor(self) -> Self {
        Self { id: self.id.get_successor(), ..self }
    }
}

impl fmt::Display for AuditPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.time_unix_ms, self.id)
    }
}

impl FromStr for AuditPosition {
    type Err = LedgerError;

    fn from_str(text: &str) -> Result<Self, LedgerError> {
        let parse = |(time, id): (&str, &str)| Some(Self { time_unix_ms: time.parse().ok()?, id: id.parse().ok()? });
        let position = text.split_once('-').and_then(parse);
        position.ok_or_else(|| LedgerError::InvalidRequest(format!("cursor {text:?} is not from an audit page")))
    }
}
