//! Injected faults.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Answers 429.
    Throttle,
    /// Answers 503.
    Unavailable,
    /// Answers 500.
    ServerError,
    /// Answers 403.
    Forbidden,
    /// Answers 404.
    NotFound,
    /// Answers 302 with a location on the same site.
    Redirect,
    /// Closes the connection after half of the declared body.
    TruncatedBody,
    /// Sends half of the range, with a matching `Content-Length` and the requested `Content-Range`.
    ShortBody,
    /// Inverts byte 20 and one random byte in each part of the body.
    CorruptBody,
    /// Sends another range, which `Content-Range` names.
    WrongRange,
    /// Answers 200 with the whole object.
    IgnoreRange,
    /// Acts as if the object had another ETag, so `If-Match` gives 412.
    ChangedEtag,
    /// Sends another ETag and ignores `If-Match`.
    ChangedEtagUnconditional,
    /// Resets the connection after the latency.
    Reset,
    /// Sends nothing, and holds the slot for `max_read_duration_s`.
    Hang,
    /// Closes the listener and every connection. The other fields of the fault do not apply.
    RefuseConnections,
}

impl FaultKind {
    pub const ALL: [Self; 16] = [
        Self::Throttle,
        Self::Unavailable,
        Self::ServerError,
        Self::Forbidden,
        Self::NotFound,
        Self::Redirect,
        Self::TruncatedBody,
        Self::ShortBody,
        Self::CorruptBody,
        Self::WrongRange,
        Self::IgnoreRange,
        Self::ChangedEtag,
        Self::ChangedEtagUnconditional,
        Self::Reset,
        Self::Hang,
        Self::RefuseConnections,
    ];
}

/// A fault and the requests that it applies to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    /// The probability that a request is affected. `None` affects every request.
    pub probability: Option<f64>,
    /// The number of requests that are still to be affected. `None` is no limit.
    pub remaining_count: Option<u64>,
    /// Affects only the paths that end with this text.
    pub path_suffix: Option<String>,
}

impl From<FaultKind> for Fault {
    fn from(kind: FaultKind) -> Self {
        Self { kind, probability: None, remaining_count: None, path_suffix: None }
    }
}

impl Fault {
    /// Decides whether the fault affects a request for `path`.
    pub(crate) fn select_request(&mut self, path: &str) -> Option<FaultKind> {
        let is_selected = self.remaining_count != Some(0)
            && self.path_suffix.as_ref().is_none_or(|suffix| path.ends_with(suffix))
            && self.probability.is_none_or(|probability| rand::random::<f64>() < probability);
        is_selected.then(|| {
            self.remaining_count = self.remaining_count.map(|count| count - 1);
            self.kind
        })
    }
}
