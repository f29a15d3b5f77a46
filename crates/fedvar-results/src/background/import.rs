//! Moves the queries and the audit log of format 1 from the ledger's tables to segments.
//!
//! The leader works from the newest query to the oldest while the cluster serves. A query that is
//! requested before its turn is imported at once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::manifest::{ImportProgress, ManifestCommand};
use fedvar_ledger::migration::{Format1Query, Format1State};
use fedvar_ledger::{LedgerError, LedgerResult};
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::{Passes, STARTING_PASS_INTERVAL};
use crate::queries::{NewQuery, QueryHeader};
use crate::store::Store;
use crate::{AuditRecord, ChunkWriter, IdempotencyKey, Outcome, QueryRecord, QueryState};

const MAX_CONCURRENT_IMPORT_COUNT: usize = 256;
const IMPORT_WAIT: Duration = Duration::from_secs(5);

pub async fn run_import(store: Arc<Store>) {
    let mut passes = Passes::start(&store, "import the queries of format version 1").await;
    let is_pending = || store.ledger.read_manifest().header.import != ImportProgress::Finished;
    while is_pending() {
        let mut result = Ok(());
        while result.is_ok() && store.is_leader() && is_pending() {
            result = store.import_page().await;
        }
        passes.wait_for_next(result).await;
    }
}

fn compress_chunk(chunk: &Bytes) -> Bytes {
    zstd::bulk::compress(chunk, zstd::DEFAULT_COMPRESSION_LEVEL).expect("the level is valid").into()
}

fn extract_header(query: &Format1Query) -> QueryHeader {
    let Format1Query { id, submitted_at_unix_ms, .. } = *query;
    QueryHeader { id, owner: query.owner.clone(), submitted_at_unix_ms, sites: query.sites.clone() }
}

impl Store {
    /// Passes the barrier, and fails if a listing would lack queries that are not imported yet.
    pub async fn wait_for_import(&self) -> LedgerResult<()> {
        self.pass_barrier().await?;
        let wait = async {
            while self.ledger.has_format_1_queries() {
                sleep(STARTING_PASS_INTERVAL).await;
            }
        };
        let message = "the queries of the previous release are still being imported";
        timeout(IMPORT_WAIT, wait).await.map_err(|_| LedgerError::Unavailable(message.into()))
    }

    async fn import_page(self: &Arc<Self>) -> LedgerResult<()> {
        self.pass_barrier().await?;
        let (queries, progress) = self.ledger.list_format_1_queries().await?;
        let (retained, expired): (Vec<_>, Vec<_>) = queries.into_iter().partition(|query| query.state.is_some());
        let describe = |query: &Format1Query| AuditRecord::from_query(extract_header(query), query.request.clone());
        let mut audit_records: Vec<_> = expired.iter().map(describe).collect();
        let imports =
            stream::iter(retained).map(|query| async move { (describe(&query), self.import_query(query).await) });
        let mut imports = imports.buffer_unordered(MAX_CONCURRENT_IMPORT_COUNT).boxed();
        while let Some((audit_record, result)) = imports.next().await {
            match result {
                Err(LedgerError::QueryExpired | LedgerError::QueryRemoved(_)) => audit_records.push(audit_record),
                result => drop(result?),
            }
        }
        self.append_audit_records(audit_records).await?;
        self.ledger.change_manifest(ManifestCommand::SetImportProgress(progress)).await?;
        if progress == ImportProgress::Finished {
            tracing::info!("imported the queries and the audit log of format version 1");
        }
        Ok(())
    }

    /// Has no effect if the query was imported before.
    pub async fn import_query(self: &Arc<Self>, query: Format1Query) -> LedgerResult<QueryRecord> {
        let (header, checked_batch_count) = (extract_header(&query), self.ledger.read_manifest().batch_count);
        if let Some(record) = self.find_query(query.id).await? {
            return Ok(record);
        }
        let state = match query.state.ok_or(LedgerError::QueryExpired)? {
            Format1State::Running { executor } => QueryState::Running { executor },
            Format1State::Finished { document, chunk_keys } => {
                self.check_not_erased(&header.sites)?;
                let mut writer = ChunkWriter::new(self.clone(), &header.owner, header.sites.clone(), compress_chunk);
                for key in chunk_keys {
                    let chunk = self.ledger.read_format_1_chunk(key).await;
                    if let Err(error @ LedgerError::QueryRemoved(_)) = &chunk {
                        tracing::error!(id = %query.id, %error, "cannot import a query of format version 1");
                    }
                    writer.append_chunk(chunk?).await?;
                }
                QueryState::Finished(Outcome { document, chunks: writer.finish().await? })
            }
        };
        let (key, request, finished_at_ms) =
            (query.key_hash.map(IdempotencyKey::from_hash), query.request, Some(query.finished_at_ms));
        self.commit_query(NewQuery { header, request, key, state, finished_at_ms, checked_batch_count }).await
    }
}
