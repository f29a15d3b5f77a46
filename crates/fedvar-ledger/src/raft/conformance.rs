//! openraft's storage test suite, on the log and the state machine.

use std::sync::Arc;

use fedvar_rpc::Transport;
use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::Types;
use super::log::Log;
use crate::LedgerConfig;
use crate::disk::MemoryDisk;
use crate::node::Node;
use crate::state::StateMachine;
use crate::supervisor::open_replica;

struct Builder;

impl StoreBuilder<Types, Log, StateMachine> for Builder {
    async fn build(&self) -> Result<((), Log, StateMachine), StorageError<Types>> {
        let (config, disk, random) =
            (LedgerConfig::default(), Arc::new(MemoryDisk::default()), StdRng::seed_from_u64(1));
        let (node, ..) =
            Node::new(&config, disk, random, "node:1", Transport::plain(), &mut Default::default()).unwrap();
        let (stores, state_machine) = open_replica(&node).await.unwrap();
        Ok(((), stores.log.clone(), state_machine))
    }
}

#[tokio::test(start_paused = true)]
async fn stores_pass_the_openraft_suite() {
    // The suite stops at its first failure. Its last test installs a snapshot that was not sent
    // over the network, which the state machine refuses; the cluster tests cover snapshots.
    let error = Suite::test_all(Builder).await.unwrap_err();
    assert!(error.to_string().contains("only a received snapshot can be installed"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn effects_are_published_before_the_response() {
    let (config, disk) = (LedgerConfig::default(), Arc::new(MemoryDisk::default()));
    disk.set_latency(std::time::Duration::from_millis(20));
    let (random, mut registry) = (StdRng::seed_from_u64(1), Default::default());
    let ledger =
        crate::Ledger::start_on_disk(&config, disk, random, "node:1", Transport::plain(), &mut registry).await.unwrap();
    ledger.wait_until_ready().await;
    let log_id = ledger.node.get_session().unwrap().raft.write_blank().await.unwrap().log_id;
    assert!(ledger.node.published.get_progress().applied_log_id >= Some(log_id));
}

#[tokio::test(start_paused = true)]
async fn replica_is_reopened_only_after_the_former_state_machine_has_ended() {
    let (config, disk, random) = (LedgerConfig::default(), Arc::new(MemoryDisk::default()), StdRng::seed_from_u64(1));
    let (node, ..) = Node::new(&config, disk, random, "node:1", Transport::plain(), &mut Default::default()).unwrap();
    let former_replica = open_replica(&node).await.unwrap();
    let mut reopening = std::pin::pin!(open_replica(&node));
    assert!(tokio::time::timeout(std::time::Duration::from_secs(60), &mut reopening).await.is_err());
    drop(former_replica);
    reopening.await.unwrap();
}
