//! Moves the queries of a coordinator that is cut off from workers to a peer that reaches them.

use std::collections::BTreeMap;
use std::time::Duration;

use fedvar_ledger::{ExecutorId, QueryId};
use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::method::Method;
use fedvar_rpc::Lane;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::QueryEngine;
use crate::dispatch::UnreachableSites;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A query is offered again after this time, because the peer can have been busy.
const OFFER_INTERVAL: Duration = Duration::from_secs(1);

/// Asks a coordinator for the number of sites at which no reader has answered it within `duration`.
#[derive(Serialize, Deserialize)]
pub(super) struct CountUnreachableSites {
    pub duration: Duration,
}

impl Method for CountUnreachableSites {
    const NAME: &'static str = "count_unreachable_sites";
    type Response = usize;
}

impl QueryEngine {
    /// Returns whether this coordinator reaches no reader of some site, while a peer reaches more sites.
    pub fn is_isolated(&self) -> bool {
        *self.0.is_isolated.borrow()
    }

    /// Returns whether `worker` does not answer this coordinator, or cannot read `site` while another reader can.
    pub fn is_reader_avoided(&self, site: &str, worker: WorkerId) -> bool {
        self.0.directory.is_reader_avoided(site, worker)
    }

    pub(super) async fn wait_until_isolated(&self) {
        // Most queries end before this, and so never touch the channel's shared list of waiters.
        sleep(if self.is_isolated() { Duration::ZERO } else { 4 * CHECK_INTERVAL }).await;
        let _ = self.0.is_isolated.subscribe().wait_for(|&is_isolated| is_isolated).await;
    }

    /// Never returns.
    pub(super) async fn monitor_isolation(&self) {
        let mut offer_times = BTreeMap::new();
        loop {
            sleep(CHECK_INTERVAL).await;
            let peers = match self.0.directory.find_unreachable_sites() {
                Some(sites) => self.list_better_peers(sites).await,
                None => Vec::new(),
            };
            let is_isolated = !peers.is_empty();
            if self.0.is_isolated.send_if_modified(|value| std::mem::replace(value, is_isolated) != is_isolated) {
                tracing::warn!(is_isolated, "this coordinator's isolation from the workers changed");
            }
            self.stop_adopted_queries(&mut offer_times);
            if is_isolated {
                let now = Instant::now();
                let mut ids: Vec<_> = self.0.running_queries.lock().keys().copied().collect();
                let executors = self.map_running_queries();
                ids.retain(|id| executors.contains_key(id));
                ids.retain(|id| offer_times.get(id).is_none_or(|&time| now >= time + OFFER_INTERVAL));
                offer_times.extend(ids.iter().map(|&id| (id, now)));
                self.offer_queries(&ids, &peers).await;
            }
        }
    }

    /// A worker that has stopped is unreachable for the peers too, so it makes none of them better.
    async fn list_better_peers(&self, sites: UnreachableSites) -> Vec<ExecutorId> {
        let ledger = &self.0.ledger;
        let check_peer = |peer| async move {
            let address = ledger.find_live_executor(peer).filter(|_| peer != ledger.get_executor_id())?;
            let channel = self.0.transport.get_channel(&address, Lane::Control);
            let request = CountUnreachableSites { duration: sites.duration };
            let site_count = timeout(CALL_TIMEOUT, channel.call(&request)).await.ok()?.ok()?;
            (site_count < sites.site_count).then_some(peer)
        };
        join_all(ledger.list_live_executors().into_iter().map(check_peer)).await.into_iter().flatten().collect()
    }

    /// Returns the executor of each query that is committed as running.
    fn map_running_queries(&self) -> BTreeMap<QueryId, ExecutorId> {
        self.0.results.list_running_queries().into_iter().map(|query| (query.id, query.executor)).collect()
    }

    /// Otherwise a query would end as partial here while the peer completes it.
    fn stop_adopted_queries(&self, offer_times: &mut BTreeMap<QueryId, Instant>) {
        if offer_times.is_empty() {
            return;
        }
        let (executors, own_executor) = (self.map_running_queries(), self.0.ledger.get_executor_id());
        let running_queries = self.0.running_queries.lock();
        offer_times.retain(|id, _| running_queries.contains_key(id));
        for id in offer_times.keys().filter(|id| executors.get(id).is_some_and(|&executor| executor != own_executor)) {
            running_queries[id].adopted.cancel();
        }
    }
}
