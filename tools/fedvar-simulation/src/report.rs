//! What a run did.

use std::collections::BTreeMap;
use std::fmt::Debug;

use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Report {
    pub counts: BTreeMap<String, u64>,
    /// A hash of every event and its time. A replay gives the same one.
    trace_digest: String,
}

impl Report {
    pub fn add_count(&mut self, name: &str, count: u64) {
        *self.counts.entry(name.into()).or_default() += count;
    }

    pub fn record_event(&mut self, name: &str, detail: impl Debug) {
        tracing::info!(?detail, "{name}");
        self.add_count(name, 1);
        let event = format!("{} {:?} {name} {detail:?}", self.trace_digest, turmoil::sim_elapsed());
        self.trace_digest = blake3::hash(event.as_bytes()).to_hex()[..16].into();
    }
}
