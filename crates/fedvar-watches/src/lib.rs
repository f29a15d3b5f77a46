//! Watches: stored `count` queries that give an event whenever a site shows more than before.
//!
//! Everything durable is in the ledger's records. Any coordinator creates, reads and deletes watches, and the leader
//! evaluates them. A count and its event are committed together, on the condition that no other evaluation of the
//! owner's watches was committed since the previous count was read, so each rise gives exactly one event.

#![forbid(unsafe_code)]

mod alleles;
mod batches;
mod checkpoint;
mod counts;
mod delay;
mod evaluation;
mod events;
mod format;
mod migration;
mod progress;
mod rights;
mod scheduler;
mod sites;
mod store;
mod webhook;

use std::sync::Arc;

use fedvar_ledger::Ledger;
use fedvar_query::QueryEngine;
use tokio::sync::Semaphore;
use url::Url;

pub use self::format::KEY_PREFIX;
pub use self::rights::{Credential, WatchUser};
use self::sites::VersionCache;

/// Of all owners. An evaluation waits for its further long queries itself.
const MAX_BACKGROUND_READ_COUNT: usize = 64;

#[derive(Clone)]
pub struct Watches {
    ledger: Ledger,
    engine: QueryEngine,
    webhook_url: Option<Url>,
    versions: Arc<VersionCache>,
    background_permits: Arc<Semaphore>,
}

impl Watches {
    pub fn new(ledger: Ledger, engine: QueryEngine, webhook_url: Option<Url>) -> Self {
        let background_permits = Semaphore::new(MAX_BACKGROUND_READ_COUNT).into();
        Self { ledger, engine, webhook_url, versions: Arc::default(), background_permits }
    }

    /// Evaluates the watches and delivers their events whenever this node is the leader. It never returns.
    pub async fn run(&self) {
        let mut leadership = self.ledger.watch_leadership();
        loop {
            let is_leader = leadership.borrow_and_update().is_some();
            tokio::select! {
                _ = leadership.changed() => {}
                _ = futures::future::join(self.schedule_evaluations(), self.deliver_events()), if is_leader => {}
            }
        }
    }
}
