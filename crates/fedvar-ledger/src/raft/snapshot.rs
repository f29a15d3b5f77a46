//! Snapshots. The state is on disk, so taking one is a sync, and sending one is a scan.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_rpc::{Lane, Router};
use openraft::RaftSnapshotBuilder;
use openraft::raft::SnapshotResponse;
use openraft::type_config::alias::SnapshotOf;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::network::Network;
use super::{SnapshotMeta, Types, Vote};
use crate::disk::{Disk, Store, Table, View, get_range_after, read_page};
use crate::node::{Node, Session};
use crate::peer::{PeerMethod, add_session_method, estimate_max_transfer_time};
use crate::space::SpaceLimit;
use crate::state::{STATE_TABLES, read_progress};
use crate::stores::{Stores, open_state_store};
use crate::{LedgerError, LedgerResult};

const PAGE_SIZE: usize = 1 << 20;
pub const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// The receiver syncs at this interval, so that the last sync is short.
const PAGES_PER_SYNC: u64 = 32;

pub enum SnapshotData {
    Local(Arc<dyn View>),
    Received(ReceivedStore),
}

pub type Snapshot = SnapshotOf<Types, SnapshotData>;

/// A new state store, which is removed unless it is installed.
pub struct ReceivedStore {
    pub generation: u64,
    store: Option<Arc<dyn Store>>,
}

impl ReceivedStore {
    pub fn create(disk: &dyn Disk, generation: u64) -> io::Result<Self> {
        Ok(Self { generation, store: Some(open_state_store(disk, generation)?) })
    }

    pub fn get_store(&self) -> &Arc<dyn Store> {
        self.store.as_ref().expect("the store is not installed")
    }

    pub fn into_store(mut self) -> Arc<dyn Store> {
        self.store.take().expect("only this method takes the store")
    }
}

impl Drop for ReceivedStore {
    fn drop(&mut self) {
        self.store.iter().for_each(|store| store.remove_on_drop());
    }
}

pub struct IncomingSnapshot {
    received: ReceivedStore,
    page_count: u64,
}

pub fn create_snapshot(store: &dyn Store) -> io::Result<Snapshot> {
    let view: Arc<dyn View> = store.create_snapshot().into();
    let (last_log_id, last_membership) = read_progress(&*view)?;
    Ok(Snapshot { meta: SnapshotMeta { last_log_id, last_membership }, snapshot: SnapshotData::Local(view) })
}

pub struct SnapshotBuilder {
    pub disk: Arc<dyn Disk>,
    pub store: Arc<dyn Store>,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let store = self.store.clone();
        self.disk
            .run_blocking(move || create_snapshot(&*store).and_then(|snapshot| store.sync().map(|()| snapshot)))
            .await
    }
}

#[derive(Serialize, Deserialize)]
struct WriteSnapshotPage {
    generation: u64,
    page_index: u64,
    table: Table,
    entries: Vec<(Bytes, Bytes)>,
}

impl PeerMethod for WriteSnapshotPage {
    const NAME: &str = "ledger.write_snapshot_page";
    type Output = ();
}

#[derive(Serialize, Deserialize)]
struct InstallSnapshot {
    generation: u64,
    page_count: u64,
    vote: Vote,
    meta: SnapshotMeta,
}

impl PeerMethod for InstallSnapshot {
    const NAME: &str = "ledger.install_snapshot";
    type Output = SnapshotResponse<Types>;
}

impl Node {
    /// A snapshot can use the reserve, because only a node that has caught up deletes its expired results.
    pub fn check_snapshot_space(&self) -> LedgerResult<()> {
        self.check_free_space(self.get_min_free_size(SpaceLimit::Reserve) >> 20)
    }

    pub fn has_sent_snapshot_page(&self, max_age: Duration) -> bool {
        self.last_snapshot_page_time.lock().is_some_and(|time| time.elapsed() < max_age)
    }
}

pub async fn send_snapshot(network: &Network, vote: Vote, snapshot: Snapshot) -> LedgerResult<SnapshotResponse<Types>> {
    let SnapshotData::Local(view) = snapshot.snapshot else { unreachable!("a received snapshot is only installed") };
    let node = &network.node;
    let (generation, mut page_count) = (node.draw_random(), 0);
    for &table in STATE_TABLES {
        let (mut last_key, page_size) = (None, if table == Table::Metadata { usize::MAX } else { PAGE_SIZE });
        loop {
            let (view, range) = (view.clone(), get_range_after(last_key));
            let entries = node.disk.run_blocking(move || read_page(&*view, table, range, page_size)).await;
            let entries = entries.map_err(|error| node.report_storage_error(error))?;
            let Some((key, _)) = entries.last() else { break };
            last_key = Some(key.clone());
            let timeout = PAGE_TIMEOUT + estimate_max_transfer_time(entries.iter().map(|(_, value)| value.len()).sum());
            let page = WriteSnapshotPage { generation, page_index: page_count, table, entries };
            network.call(Lane::Bulk, timeout, page).await?;
            *node.last_snapshot_page_time.lock() = Some(Instant::now());
            page_count += 1;
        }
    }
    network
        .call(Lane::Bulk, 10 * PAGE_TIMEOUT, InstallSnapshot { generation, page_count, vote, meta: snapshot.meta })
        .await
}

pub fn add_routes(router: Router, node: &Arc<Node>) -> Router {
    let router = add_session_method(router, node, write_page);
    add_session_method(router, node, |node, session, request: InstallSnapshot| async move {
        let incoming = take_incoming(&session.stores, request.generation, request.page_count)?;
        node.disk.write_durably(incoming.received.get_store(), Vec::new()).await?;
        let snapshot = Snapshot { meta: request.meta, snapshot: SnapshotData::Received(incoming.received) };
        session.raft.install_full_snapshot(request.vote, snapshot).await.map_err(LedgerError::from_unavailability)
    })
}

fn take_incoming(stores: &Stores, generation: u64, page_count: u64) -> LedgerResult<IncomingSnapshot> {
    let is_expected = |incoming: &mut IncomingSnapshot| {
        (incoming.received.generation, incoming.page_count) == (generation, page_count)
    };
    let incoming = stores.incoming_snapshot.lock().take_if(is_expected);
    incoming
        .ok_or_else(|| LedgerError::InvalidRequest(format!("snapshot {generation} does not have {page_count} pages")))
}

async fn write_page(node: Arc<Node>, session: Arc<Session>, page: WriteSnapshotPage) -> LedgerResult<()> {
    if let Err(error) = node.check_snapshot_space() {
        let _abandoned = session.stores.incoming_snapshot.lock().take();
        return Err(error);
    }
    let WriteSnapshotPage { generation, page_index, table, entries } = page;
    let previous = (page_index > 0).then(|| take_incoming(&session.stores, generation, page_index)).transpose()?;
    let disk = node.disk.clone();
    let write = move || {
        let received = match previous {
            Some(previous) => previous.received,
            None => ReceivedStore::create(&*disk, generation)?,
        };
        let store = received.get_store();
        store.write(entries.into_iter().map(|(key, value)| (table, key, Some(value))).collect())?;
        if (page_index + 1) % PAGES_PER_SYNC == 0 {
            store.sync()?;
        }
        Ok(IncomingSnapshot { received, page_count: page_index + 1 })
    };
    let incoming = node.disk.run_blocking(write).await?;
    let _abandoned = session.stores.incoming_snapshot.lock().replace(incoming);
    Ok(())
}
