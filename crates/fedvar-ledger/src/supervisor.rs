//! The life cycle of a replica: open the stores, apply the restart rule, run Raft, and begin again
//! after a storage error.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::history_purge::run_history_purges;
use crate::node::{Identity, Leader, Node, Session};
use crate::raft::network::NetworkFactory;
use crate::raft::{Raft, create_raft_config};
use crate::recovery::{RestartPoint, Survey, find_restart_point};
use crate::repair::local::{DAMAGED_PREFIX, remove_stores};
use crate::repair::reinstatement::{disable_reinstatement, wait_for_readable_stores};
use crate::repair::remote::fetch_state;
use crate::state::StateMachine;
use crate::stores::Stores;
use crate::{LedgerError, LedgerResult};

const REOPEN_INTERVAL: Duration = Duration::from_millis(500);
const RECOVERY_INTERVAL: Duration = Duration::from_millis(50);
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(10);
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);

pub type Replica = (Arc<Stores>, StateMachine);

pub async fn open_replica(node: &Arc<Node>) -> io::Result<Replica> {
    // Raft's shutdown does not await its state machine, which can still apply queued entries on a slow disk.
    let guard = Arc::new(node.state_machine_lock.clone().lock_owned().await);
    let open = async {
        let stores =
            Arc::new(Stores::open(&node.disk, node.draw_random(), node.is_damaged.load(Ordering::Relaxed)).await?);
        node.is_damaged.store(false, Ordering::Relaxed);
        Ok((stores.clone(), StateMachine::load(node.clone(), stores, guard).await?))
    };
    open.await.inspect_err(|error: &io::Error| {
        node.is_damaged.fetch_or(error.kind() == io::ErrorKind::InvalidData, Ordering::Relaxed);
    })
}

/// Runs until `node.shutdown` is cancelled and Raft has stopped.
pub async fn run_supervisor(node: Arc<Node>, mut replica: io::Result<Replica>) {
    loop {
        let run = async {
            let (stores, state_machine) = replica?;
            *node.stores.write() = Some(stores.clone());
            tokio::select! {
                biased;
                () = node.restart.notified() => Err(LedgerError::Storage("the replica must be reopened".into())),
                result = run_session(&node, stores, state_machine) => result,
            }
        };
        let result = node.shutdown.run_until_cancelled(run).await;
        if let Some(Err(error)) = &result {
            report_wait(&node, error.to_string());
        }
        close_replica(&node).await;
        if node.shutdown.run_until_cancelled(sleep(REOPEN_INTERVAL)).await.is_none() {
            return;
        }
        replica = open_replica(&node).await;
    }
}

async fn close_replica(node: &Node) {
    let session = node.session.write().take();
    node.is_ready.send_replace(false);
    replace_if_changed(&node.leader, None);
    replace_if_changed(&node.leadership, None);
    if let Some(session) = session {
        let _ = session.raft.shutdown().await;
    }
    let stores = node.stores.write().take();
    node.disk.run_job(Box::new(move || drop(stores))).await;
}

fn report_wait(node: &Node, reason: String) {
    if std::mem::replace(&mut *node.recovery_message.lock(), reason.clone()) != reason {
        tracing::info!(reason, "the ledger is recovering");
    }
}

fn replace_if_changed<T: PartialEq>(sender: &watch::Sender<T>, value: T) -> bool {
    sender.send_if_modified(|current| std::mem::replace(current, value) != *current)
}

async fn wait_for_restart_point(
    node: &Arc<Node>,
    stores: &Arc<Stores>,
    state_machine: &mut StateMachine,
) -> LedgerResult<(Identity, RestartPoint)> {
    while stores.is_state_missing()? {
        match fetch_state(node, stores).await {
            Ok(()) => state_machine.reload_state().await?,
            Err(error) => {
                report_wait(node, error.to_string());
                sleep(REOPEN_INTERVAL).await;
            }
        }
    }
    loop {
        match find_restart_point(node, stores).await {
            Ok(found) => return Ok(found),
            Err(LedgerError::NoQuorum(reason)) => report_wait(node, reason),
            Err(error @ LedgerError::Storage(_)) => return Err(error),
            Err(error) => report_wait(node, error.to_string()),
        }
        sleep(RECOVERY_INTERVAL).await;
    }
}

async fn run_session(node: &Arc<Node>, stores: Arc<Stores>, mut state_machine: StateMachine) -> LedgerResult<()> {
    let (identity, point) = tokio::select! {
        biased;
        result = wait_for_restart_point(node, &stores, &mut state_machine) => result?,
        () = wait_for_readable_stores(&node.disk), if stores.has_damaged_store => {
            return Err(LedgerError::Storage("the stores that were set aside are readable again".into()));
        }
    };
    if stores.has_damaged_store {
        disable_reinstatement(&node.disk).await?;
    }
    let network = NetworkFactory { node: node.clone(), cluster_id: identity.cluster_id };
    let raft = Raft::new(identity.node_id, Arc::new(create_raft_config()), network, stores.log.clone(), state_machine);
    let raft = raft.await.map_err(|error| LedgerError::Storage(error.to_string()))?;
    let required_log_id = Mutex::new(point.log_id);
    let session = Arc::new(Session {
        identity,
        raft,
        stores,
        required_log_id,
        has_caught_up: false.into(),
        membership_lock: Default::default(),
        initial_version_raise: Default::default(),
    });
    *node.session.write() = Some(session.clone());
    let purges = run_history_purges(node, &session);
    tokio::try_join!(biased; publish_raft_state(node, &session), catch_up(node, &session), purges).map(drop)
}

/// Enables elections once the log has reached the restart point.
async fn catch_up(node: &Node, session: &Session) -> LedgerResult<()> {
    let mut survey_time = Instant::now();
    while session.check_vote(session.stores.log.get_last_log_id()).is_err() {
        sleep(CATCH_UP_INTERVAL).await;
        if survey_time.elapsed() < SURVEY_INTERVAL {
            continue;
        }
        // The only copy of an uncommitted entry can be lost, and then no log would reach the bound.
        if let Ok(survey) = Survey::collect(node).await {
            if survey.is_cluster_gone(node, session.identity.cluster_id) {
                return Err(LedgerError::NoQuorum("the cluster's only log was lost before it was copied".into()));
            }
            let result = survey.compare_members(node);
            *node.catch_up_obstacle.lock() = result.as_ref().err().cloned();
            if let Ok(point) = result {
                let mut required_log_id = session.required_log_id.lock();
                *required_log_id = point.log_id.min(*required_log_id);
            }
        }
        survey_time = Instant::now();
    }
    *node.catch_up_obstacle.lock() = None;
    session.stores.mark_complete().await?;
    // Until now, the node had to hear from a cluster that replaced one whose only log was lost.
    node.transport.get_local_node().set_cluster_id(session.identity.cluster_id);
    node.transport.get_local_node().set_node_id(session.identity.node_id);
    session.raft.runtime_config().elect(true);
    session.has_caught_up.store(true, Ordering::Relaxed);
    node.unrecorded_lost_addresses.lock().append(&mut node.lost_addresses.lock());
    if session.stores.has_damaged_store {
        let _ = node.is_ready.subscribe().wait_for(|is_ready| *is_ready).await;
        let disk = node.disk.clone();
        let salvage_store = session.stores.salvage_store.lock().take();
        node.disk.run_job(Box::new(move || drop(salvage_store))).await;
        node.disk.run_blocking(move || remove_stores(&*disk, |name| name.starts_with(DAMAGED_PREFIX))).await?;
    }
    Ok(())
}

/// Copies the leader and the membership from Raft until Raft stops.
async fn publish_raft_state(node: &Node, session: &Session) -> LedgerResult<()> {
    let mut updates = session.raft.server_metrics();
    loop {
        let metrics = updates.borrow_watched().clone();
        let (membership, term) = (metrics.membership_config.membership(), metrics.vote.leader_id.term);
        let is_leader = metrics.state == ServerState::Leader;
        let leader = metrics.current_leader.and_then(|node_id| {
            let identity = Identity { node_id, ..session.identity };
            let address = match node_id == session.identity.node_id {
                true => is_leader.then_some(&node.address)?,
                false => &membership.get_node(&node_id)?.addr,
            };
            Some(Leader { identity, address: address.clone(), term })
        });
        if **node.membership.borrow() != *membership {
            node.membership.send_replace(Arc::new(membership.clone()));
        }
        replace_if_changed(&node.leadership, is_leader.then_some(term));
        if replace_if_changed(&node.leader, leader.clone())
            && let Some(leader) = leader
        {
            node.metrics.leader_change_count.inc();
            tracing::info!(leader = leader.address, term, "the ledger has a leader");
        }
        if updates.changed().await.is_err() {
            let state = session.raft.metrics().borrow_watched().running_state.clone();
            return Err(LedgerError::Storage(state.err().map_or("Raft stopped".into(), |error| error.to_string())));
        }
    }
}
