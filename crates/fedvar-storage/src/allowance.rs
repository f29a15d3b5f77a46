//! What a worker is granted at one site, and what it reports back.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Allowance {
    /// The worker also gets this share of the site's `max_bytes_per_second`.
    pub permit_count: u32,
    pub daily: Option<DailyAllowance>,
    /// The worker's index among the site's `reader_count` readers.
    pub reader_index: u32,
    pub reader_count: u32,
    /// The permit is only for probes, because no reader reaches the site.
    #[serde(default)]
    pub is_candidate: bool,
    /// The permits that workers still hold above a lowered cap. They keep their share of `max_bytes_per_second`.
    #[serde(default)]
    pub excess_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DailyAllowance {
    /// The `max_bytes_per_day` under which this was granted. It is void under another.
    pub max_byte_count: u64,
    /// The value that [`PermitUsage::byte_count`] may reach.
    pub byte_ceiling: u64,
    /// `byte_ceiling` will not rise again today.
    pub is_final: bool,
    /// The ceilings of all readers are within the first half of the day's limit.
    pub allows_annotation: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermitUsage {
    /// The permits that the site may be counting: in flight, withheld, or with an open connection.
    pub occupied_count: u32,
    /// The requests in flight.
    #[serde(default)]
    pub in_flight_count: u32,
    /// The most permits that the worker has used or waited for in the last 10 s.
    pub demand: u32,
    /// The worker has neither used nor waited for a permit in the last 0.5 s.
    #[serde(default)]
    pub is_idle: bool,
    /// The bytes requested since the worker started.
    pub byte_count: u64,
    /// The bytes of the reads that wait for a higher [`DailyAllowance::byte_ceiling`].
    pub blocked_byte_count: u64,
    #[serde(default)]
    pub contact: SiteContact,
    /// The time for which the site has left the worker's requests unanswered.
    #[serde(default)]
    pub silence_ms: u32,
    /// The time since the site last answered this worker with 401, 403, 404 or another version.
    pub denial_age: Option<std::time::Duration>,
    /// The largest value under which a request may be at the site. `None` from a worker of version 0.2.
    #[serde(default)]
    pub max_read_duration_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SiteContact {
    #[default]
    Unknown,
    /// The site has answered none of the worker's recent requests.
    Lost,
    /// It has answered the probes of a candidate for several seconds.
    Confirmed,
}
