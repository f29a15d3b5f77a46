//! The log entries and the state of format 1. Postcard depends on the order of fields, so never edit these types.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use super::catalog_1::GrantTable;
use crate::raft::{LogId, Membership, StoredMembership};

type Digest = [u8; 32];
type QueryId = [u8; 16];
type KeyHash = [u8; 16];

#[derive(Serialize, Deserialize)]
pub struct Entry {
    log_id: LogId,
    payload: EntryPayload,
}

#[derive(Serialize, Deserialize)]
enum EntryPayload {
    Blank,
    Normal(Vec<Command>),
    Membership(Membership),
}

#[derive(Serialize, Deserialize)]
enum EncodedChange {
    Inline(Bytes),
    Blob(Digest),
}

#[derive(Serialize, Deserialize)]
struct Clock {
    time_ms: u64,
    query_horizon_ms: u64,
    audit_horizon_ms: u64,
}

#[derive(Serialize, Deserialize)]
enum Command {
    AdvanceClock(Clock),
    StageBlobPart {
        digest: Digest,
        part_index: u32,
        part_count: u32,
        bytes: Bytes,
    },
    ChangeCatalog {
        request_id: QueryId,
        expected_version: Option<u64>,
        changes: Vec<EncodedChange>,
    },
    CommitGrants {
        request_id: u64,
        table: GrantTable,
    },
    SubmitQuery {
        id: QueryId,
        key_hash: Option<KeyHash>,
        request: StoredRequest,
        new_sites: Vec<String>,
        state: QueryState,
    },
    FinishQuery {
        id: QueryId,
        sites: Vec<u8>,
        new_sites: Vec<String>,
        outcome: Outcome,
    },
    ClaimQuery {
        id: QueryId,
        previous_executor: u64,
        executor: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Progress {
    applied_log_id: Option<LogId>,
    clock: Clock,
    query_byte_count: u64,
    query_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Blob {
    part_count: u32,
    staged_part_count: u32,
    staged_at_ms: u64,
    is_used: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Registry {
    membership: StoredMembership,
    known_addresses: BTreeSet<String>,
    #[serde(serialize_with = "add_incarnations")]
    site_numbers: BTreeMap<String, u32>,
    catalog_version: u64,
    blobs: BTreeMap<Digest, Blob>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredGrants {
    last_request_id: u64,
    table: GrantTable,
}

#[derive(Serialize, Deserialize)]
pub struct RetentionCursors {
    query: Option<QueryId>,
    request: Option<QueryId>,
    catalog_request: Option<QueryId>,
    overdue_queries: BTreeSet<QueryId>,
}

#[derive(Serialize, Deserialize)]
pub struct CatalogRow {
    version: u64,
    change: EncodedChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChunkSet {
    pub attempt: u64,
    pub chunk_count: u32,
    pub byte_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub document: Bytes,
    pub chunks: Option<ChunkSet>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QueryState {
    Running { executor: u64 },
    Finished(Outcome),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredRequest {
    pub sites: Vec<u8>,
    pub owner: String,
    pub submitted_at_unix_ms: u64,
    pub body: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredQuery {
    pub key_hash: Option<KeyHash>,
    pub duration_ms: u64,
    pub request_size: u64,
    pub state: QueryState,
}

/// Every site of format 1 has incarnation 0.
fn add_incarnations<S: Serializer>(site_numbers: &BTreeMap<String, u32>, output: S) -> Result<S::Ok, S::Error> {
    output.collect_map(site_numbers.iter().map(|(id, number)| ((id, 0), number)))
}
