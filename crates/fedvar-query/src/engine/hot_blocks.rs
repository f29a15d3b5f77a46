//! The background work for the hot blocks: loading them, and removing those that may no longer be held.

use std::time::Duration;

use fedvar_protocol::method::Method;
use fedvar_rpc::Lane;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::QueryEngine;
use crate::admission::PlanningPermit;
use crate::hot::{BlockLoad, HotBlock, LoadRequest};
use crate::plan::Purpose;

const MAX_CONCURRENT_LOAD_COUNT: usize = 32;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// A coordinator that does not answer in this time is unreachable. Its blocks expire, and it answers no query.
const PURGE_TIMEOUT: Duration = Duration::from_secs(1);

/// Makes a coordinator remove the blocks that the current catalog has outdated. Unary.
#[derive(Serialize, Deserialize)]
pub(super) struct PurgeHotBlocks;

impl Method for PurgeHotBlocks {
    const NAME: &'static str = "purge_hot_blocks";
    type Response = ();
}

impl QueryEngine {
    /// Returns once no reachable coordinator holds counts of a site or a dataset that has changed.
    pub async fn purge_hot_blocks(&self) {
        let purge_coordinator = |address: String| {
            let channel = self.0.transport.get_channel(&address, Lane::Control);
            async move { timeout(PURGE_TIMEOUT, channel.call(&PurgeHotBlocks)).await }.boxed()
        };
        join_all(self.0.ledger.list_member_addresses().into_iter().map(purge_coordinator)).await;
    }

    pub(super) async fn purge_own_blocks(self) {
        // Without a current catalog, no block is known to be current.
        let catalog = self.0.ledger.read_catalog().await.unwrap_or_default();
        self.0.directory.hot_blocks.remove_outdated_blocks(&catalog);
    }

    /// Never returns.
    pub(super) async fn maintain_hot_blocks(&self) {
        let blocks = &self.0.directory.hot_blocks;
        let mut receiver = blocks.load_receiver.lock().await;
        let run_loads = stream::poll_fn(|context| receiver.poll_recv(context))
            .for_each_concurrent(MAX_CONCURRENT_LOAD_COUNT, |request| {
                tokio::spawn(self.clone().run_load(request)).map(drop)
            });
        let follow_catalog = async {
            let mut catalogs = self.0.ledger.watch_catalog();
            while catalogs.changed().await.is_ok() {
                blocks.apply_catalog(&self.0.ledger.get_local_catalog());
            }
        };
        let expire_blocks = async {
            loop {
                sleep(EXPIRY_INTERVAL).await;
                blocks.remove_expired_blocks();
                blocks.update_outdated_blocks();
            }
        };
        tokio::join!(run_loads, follow_catalog, expire_blocks);
    }

    async fn run_load(self, request: LoadRequest) {
        let mut block = self.plan_and_load(&request, request.previous_block.as_deref()).await;
        // A kept part can lack the start of a new one's row.
        if block.is_none() && request.previous_block.is_some() {
            block = self.plan_and_load(&request, None).await;
        }
        self.0.directory.hot_blocks.finish_load(request, block, || self.0.ledger.get_local_catalog());
    }

    async fn plan_and_load(&self, request: &LoadRequest, previous_block: Option<&HotBlock>) -> Option<HotBlock> {
        let catalog = self.0.ledger.get_local_catalog();
        let load = BlockLoad::new(request, previous_block, &catalog);
        let request = load.build_request(&catalog)?;
        let plan = self.plan_request(&request, &catalog, Purpose::Query, &PlanningPermit::UNRESERVED).await.ok()?;
        let reference = match &catalog.assemblies.get(plan.echo.assembly.as_str())?.reference {
            Some(pinned_reference) => Some(self.0.references.open_reference(pinned_reference).await.ok()?),
            None => None,
        };
        load.load_block(plan, &self.0.directory, self.0.ledger.create_query_id().to_u128(), reference).await
    }
}
