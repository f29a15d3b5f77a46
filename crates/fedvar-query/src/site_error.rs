//! Why a site is incomplete. The class decides what background work does next, and only `reason` reaches a document.

use fedvar_protocol::task::{SiteFailure, TaskError};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FailureClass {
    /// The site is paused, or no reader gets any data from it. Every other query of the site fails too.
    Outage,
    /// A file that this query needs is invalid or unreadable. Other queries of the site can succeed.
    UnusableData,
    /// The query has not asked the site.
    Skipped,
    /// Nothing shows a fault of the site: the query lacked time, a worker or a permit.
    #[default]
    Unfinished,
}

impl FailureClass {
    /// `error` is the last one of the site's tasks. `is_circuit_open` is about the whole site, at every reader.
    pub(crate) fn classify_error(error: Option<&TaskError>, is_circuit_open: bool) -> Self {
        match error {
            Some(TaskError::InvalidData(_)) => Self::UnusableData,
            Some(TaskError::SiteUnavailable(SiteFailure::Paused)) => Self::Outage,
            _ if is_circuit_open => Self::Outage,
            Some(TaskError::SiteUnavailable(SiteFailure::ReadFailed { .. } | SiteFailure::CircuitOpen { .. })) => {
                Self::UnusableData
            }
            _ => Self::Unfinished,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SiteError {
    pub class: FailureClass,
    pub reason: String,
}

impl SiteError {
    pub fn new(class: FailureClass, reason: impl Into<String>) -> Self {
        Self { class, reason: reason.into() }
    }
}
