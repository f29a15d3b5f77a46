//! The replicated state machine.
//!
//! The state is a store that is written without a sync, because the log can replay it. Only the
//! catalog, the grants and the manifest are also in memory.

mod catalog;
mod disaster;
mod published;
mod purge;
mod retention;
mod transaction;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::grants::GrantTable;
use fedvar_protocol::{Digest, Name};
use futures::{Stream, StreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftStateMachine};
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;

pub use self::catalog::{BLOB_PART_SIZE, DecodedBlobs, is_blob_staged};
pub use self::published::Published;
pub use self::purge::PurgeState;
pub use self::transaction::Transaction;
use crate::LedgerError;
use crate::command::{Clock, Command, CommandOutput, CommandResult};
use crate::command_version::check_support;
use crate::disk::{ALL_KEYS, Store, Table, View, create_corruption_error, read_value};
use crate::manifest::{BitSet, Context, ImportProgress, Manifest, ManifestCommand};
use crate::migration::queries::copy_state_without_queries;
use crate::migration::replay::QueryRows;
use crate::node::Node;
use crate::raft::snapshot::{Snapshot, SnapshotBuilder, SnapshotData, create_snapshot};
use crate::raft::{Entry, LogId, SnapshotMeta, StoredMembership, Types, list_addresses};
use crate::repair::position::encode_applied_position;
use crate::stores::{Stores, open_state_store};

/// A snapshot sends them in this order. `Metadata` is last, so that a store whose journal loses its
/// end cannot claim entries whose rows it lacks.
pub const STATE_TABLES: &[Table] = &[
    Table::Catalog,
    Table::BlobParts,
    Table::CatalogRequests,
    Table::Requests,
    Table::Queries,
    Table::RunningQueries,
    Table::IdempotencyKeys,
    Table::Segments,
    Table::Batches,
    Table::StartedQueries,
    Table::Tombstones,
    Table::Records,
    Table::Metadata,
];

const PROGRESS_KEY: &[u8] = b"progress";
const REGISTRY_KEY: &[u8] = b"registry";
const GRANTS_KEY: &[u8] = b"grants";
const RETENTION_KEY: &[u8] = b"retention";
const MAX_ENTRIES_PER_TRANSACTION: usize = 256;

/// The values that every transaction writes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub applied_log_id: Option<LogId>,
    pub clock: Clock,
}

/// The values that change rarely.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Registry {
    pub membership: StoredMembership,
    /// The address of every present and former member.
    pub known_addresses: BTreeSet<String>,
    /// The bit of each site, by its ID and incarnation, in a [`BitSet`]. Numbers are never reused.
    pub site_numbers: BTreeMap<(Name, u64), u32>,
    /// The cluster continues from a survivor or a backup, so it may have lost queries without a trace.
    #[serde(default)]
    pub is_recovered: bool,
    #[serde(default)]
    pub command_version: u32,
    #[serde(default)]
    pub purge: PurgeState,
    catalog_version: u64,
    blobs: BTreeMap<Digest, catalog::Blob>,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredGrants {
    last_request_id: u64,
    table: Arc<GrantTable>,
}

/// The in-memory part of the state, with the effects of the current transaction.
pub struct State {
    progress: Progress,
    registry: Arc<Registry>,
    catalog: Arc<Catalog>,
    grants: StoredGrants,
    retention: retention::RetentionCursors,
}

impl State {
    pub fn load(view: &dyn View) -> io::Result<(Self, Manifest)> {
        let registry: Arc<Registry> = read_value(view, Table::Metadata, REGISTRY_KEY)?.unwrap_or_default();
        check_support(registry.command_version)?;
        let state = Self {
            progress: read_value(view, Table::Metadata, PROGRESS_KEY)?.unwrap_or_default(),
            catalog: Arc::new(catalog::load_catalog(view, &registry)?),
            registry,
            grants: read_value(view, Table::Metadata, GRANTS_KEY)?.unwrap_or_default(),
            retention: read_value(view, Table::Metadata, RETENTION_KEY)?.unwrap_or_default(),
        };
        let has_rows = |&table| view.scan(table, ALL_KEYS).next().is_some();
        if state.progress.applied_log_id.is_none() && STATE_TABLES.iter().any(has_rows) {
            return Err(create_corruption_error("the state holds a part of a snapshot"));
        }
        let manifest = Manifest::load(view, &state.progress.clock)?;
        Ok((state, manifest))
    }

    fn get_context<'a>(&'a self, transaction: &'a mut Transaction) -> Context<'a> {
        Context { transaction, clock: self.progress.clock, membership: self.registry.membership.membership() }
    }

    fn get_registry_mut(&mut self, transaction: &mut Transaction) -> &mut Registry {
        transaction.has_changed_registry = true;
        Arc::make_mut(&mut self.registry)
    }

    fn change_manifest(
        &self,
        transaction: &mut Transaction,
        node: &Node,
        command: &ManifestCommand,
    ) -> io::Result<CommandResult> {
        let verdict = node.published.manifest.write().apply_command(&mut self.get_context(transaction), command)?;
        Ok(Ok(CommandOutput::Manifest(verdict)))
    }

    fn commit_grants(
        &mut self,
        transaction: &mut Transaction,
        request_id: u64,
        table: &Arc<GrantTable>,
    ) -> CommandResult {
        let (expected_version, current_version) = (table.revision - 1, self.grants.table.revision);
        if expected_version == current_version {
            self.grants = StoredGrants { last_request_id: request_id, table: table.clone() };
            transaction.put(Table::Metadata, GRANTS_KEY, &self.grants);
        } else if self.grants.last_request_id != request_id {
            return Err(LedgerError::VersionConflict { expected_version, current_version });
        }
        Ok(CommandOutput::Applied)
    }
}

pub fn read_progress(view: &dyn View) -> io::Result<(Option<LogId>, StoredMembership)> {
    let progress: Progress = read_value(view, Table::Metadata, PROGRESS_KEY)?.unwrap_or_default();
    let registry: Registry = read_value(view, Table::Metadata, REGISTRY_KEY)?.unwrap_or_default();
    Ok((progress.applied_log_id, registry.membership))
}

pub struct StateMachine {
    node: Arc<Node>,
    stores: Arc<Stores>,
    state: State,
    /// Of [`Node::state_machine_lock`].
    guard: Arc<OwnedMutexGuard<()>>,
}

impl StateMachine {
    /// Loads the state from `stores` and publishes it.
    pub async fn load(node: Arc<Node>, stores: Arc<Stores>, guard: Arc<OwnedMutexGuard<()>>) -> io::Result<Self> {
        let store = stores.get_state_store();
        // Raft treats the loaded state as a snapshot, which must be durable.
        let (state, manifest) =
            node.disk.run_blocking(move || store.sync().and_then(|()| State::load(&*store))).await?;
        node.published.replace_state(&state, manifest);
        Ok(Self { node, stores, state, guard })
    }

    /// Loads the state again, after its store was replaced.
    pub async fn reload_state(&mut self) -> io::Result<()> {
        *self = Self::load(self.node.clone(), self.stores.clone(), self.guard.clone()).await?;
        Ok(())
    }

    async fn apply_entry(&mut self, transaction: &mut Transaction, entry: &Entry) -> io::Result<Vec<CommandResult>> {
        self.state.progress.applied_log_id = Some(entry.log_id);
        let mut results = Vec::new();
        match &entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(membership) => {
                let registry = self.state.get_registry_mut(transaction);
                registry.known_addresses.extend(list_addresses(membership));
                registry.membership = StoredMembership::new(Some(entry.log_id), membership.clone());
            }
            EntryPayload::Normal(proposal) => {
                for command in proposal.0.iter() {
                    results.push(self.apply_command(transaction, entry.log_id.index, command).await?);
                }
            }
        }
        Ok(results)
    }

    async fn apply_command(
        &mut self,
        transaction: &mut Transaction,
        log_index: u64,
        command: &Command,
    ) -> io::Result<CommandResult> {
        let state = &mut self.state;
        match command {
            Command::AdvanceClock(clock) => state.advance_clock(transaction, *clock, &self.node),
            Command::StageBlobPart { digest, part_index, part_count, bytes } => {
                if state.stage_blob_part(transaction, *digest, *part_index, *part_count, bytes) {
                    transaction.completed_blobs.push((*digest, *part_count));
                }
                Ok(Ok(CommandOutput::Applied))
            }
            Command::ChangeCatalog { request_id, expected_version, min_version, changes } => {
                let version = min_version.map_or(log_index, |version| version.max(state.catalog.version + 1));
                let request = catalog::ChangeRequest { id: *request_id, expected_version: *expected_version, changes };
                state.change_catalog(transaction, &self.node, version, request).await
            }
            Command::CommitGrants { request_id, table } => Ok(state.commit_grants(transaction, *request_id, table)),
            Command::ChangeManifest(command) => state.change_manifest(transaction, &self.node, command),
            Command::ChangeRecords(change) => state.change_records(transaction, &self.node, change),
            Command::PurgeHistory => {
                state.request_purge(transaction);
                Ok(Ok(CommandOutput::Applied))
            }
            Command::FinishErasure { sites, purge_index } => {
                state.finish_erasure(transaction, sites, *purge_index);
                Ok(Ok(CommandOutput::Applied))
            }
            Command::StageCommandPart { digest, part_index, part_count, bytes } => {
                state.stage_blob_part(transaction, *digest, *part_index, *part_count, bytes);
                Ok(Ok(CommandOutput::Applied))
            }
            Command::CommitStagedParts(digest) => match state.read_staged_command(transaction, digest)? {
                Some(command) => state.change_manifest(transaction, &self.node, &command),
                None => Ok(Err(LedgerError::NoQuorum("the command was staged too long before its commit".into()))),
            },
            Command::BeginRecovery(recovery) => {
                let version = log_index.max(state.catalog.version + 1);
                state.begin_recovery(transaction, &self.node, version, *recovery).await
            }
            Command::NumberSites(sites) => {
                for (id, incarnation) in sites {
                    state.assign_site_number(transaction, id, *incarnation);
                }
                Ok(Ok(CommandOutput::Applied))
            }
            Command::RaiseVersion(version) => {
                check_support(*version)?;
                state.purge_earlier_release(transaction, *version);
                let registry = state.get_registry_mut(transaction);
                registry.command_version = registry.command_version.max(*version);
                tracing::info!("the cluster uses command version {}", registry.command_version);
                Ok(Ok(CommandOutput::Applied))
            }
            Command::SubmitQuery { id, key_hash, request, new_sites, state: query_state } => {
                self.node.published.manifest.write().has_format_1_rows = true;
                let sites = new_sites.iter().map(|site| state.assign_site_number(transaction, site, 0)).collect();
                let mut rows = QueryRows { transaction, clock: state.progress.clock, id: *id };
                rows.submit_query(*key_hash, request, sites, query_state).map(|()| Ok(CommandOutput::Applied))
            }
            Command::FinishQuery { id, sites, new_sites, outcome } => {
                let sites: BitSet = new_sites
                    .iter()
                    .map(|site| state.assign_site_number(transaction, site, 0))
                    .chain(sites.iter())
                    .collect();
                let mut rows = QueryRows { transaction, clock: state.progress.clock, id: *id };
                rows.finish_query(sites, outcome).map(|()| Ok(CommandOutput::Applied))
            }
            // Every executor of format 1 has stopped, so its queries are taken over whichever it is.
            Command::ClaimQuery { .. } => Ok(Ok(CommandOutput::Applied)),
        }
    }

    async fn apply_entries(&mut self, entries: Vec<io::Result<EntryResponder<Types>>>) -> io::Result<()> {
        let stores = self.stores.clone();
        let mut state_writes = stores.state_writes.lock().await;
        let mut transaction = Transaction::new(stores.get_state_store(), self.node.disk.clone());
        let mut responses = Vec::new();
        for entry in entries {
            let (entry, responder) = entry?;
            let results = self.apply_entry(&mut transaction, &entry).await?;
            responses.extend(responder.map(|responder| (responder, results)));
        }
        transaction.put(Table::Metadata, PROGRESS_KEY, &self.state.progress);
        if transaction.has_changed_registry {
            transaction.put(Table::Metadata, REGISTRY_KEY, &self.state.registry);
        }
        *self.node.state_write_start_time.lock() = Some(tokio::time::Instant::now());
        let applied_position = encode_applied_position(stores.get_cluster_id(), self.state.progress.applied_log_id);
        let result = transaction.flush(applied_position, state_writes.as_mut()).await;
        drop(state_writes);
        *self.node.state_write_start_time.lock() = None;
        result?;
        for (digest, part_count) in std::mem::take(&mut transaction.completed_blobs) {
            self.node.decoded_blobs.start_decoding(&self.node.disk, self.stores.get_state_store(), digest, part_count);
        }
        self.node.published.update_state(&self.state);
        // A caller may read the effects as soon as it has the response.
        responses.into_iter().for_each(|(responder, results)| responder.send(results));
        self.remove_imported_queries().await
    }

    async fn remove_imported_queries(&mut self) -> io::Result<()> {
        let has_imported_rows =
            |manifest: &Manifest| manifest.has_format_1_rows && manifest.header.import == ImportProgress::Finished;
        if has_imported_rows(&self.node.published.manifest.read()) {
            let (disk, store, generation) =
                (self.node.disk.clone(), self.stores.get_state_store(), self.node.draw_random());
            let copy = move || {
                let new_store = open_state_store(&*disk, generation)?;
                copy_state_without_queries(&*disk, &*store, &*new_store, 0).map(|()| new_store)
            };
            let new_store = self.node.disk.run_blocking(copy).await?;
            self.stores.install_state_store(&self.node.disk, generation, new_store).await?;
            self.node.published.manifest.write().has_format_1_rows = false;
        }
        Ok(())
    }

    async fn install_store(&mut self, generation: u64, store: Arc<dyn Store>) -> io::Result<()> {
        self.stores.install_state_store(&self.node.disk, generation, store).await?;
        self.reload_state().await?;
        tracing::info!(applied_log_id = ?self.state.progress.applied_log_id, "installed a ledger snapshot");
        Ok(())
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.state.progress.applied_log_id, self.state.registry.membership.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(MAX_ENTRIES_PER_TRANSACTION);
        while let Some(entries) = batches.next().await {
            self.apply_entries(entries)
                .await
                .map_err(|error| io::Error::other(self.node.report_storage_error(error)))?;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder { disk: self.node.disk.clone(), store: self.stores.get_state_store() }
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, snapshot: SnapshotData) -> io::Result<()> {
        let SnapshotData::Received(received) = snapshot else {
            return Err(io::Error::other("only a received snapshot can be installed"));
        };
        self.install_store(received.generation, received.into_store()).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = create_snapshot(&*self.stores.get_state_store())?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}
