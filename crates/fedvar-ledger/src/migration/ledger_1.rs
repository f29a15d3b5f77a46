//! The log entries and the state of format 1. Postcard depends on the order of fields, so never edit these types.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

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

#[derive(Serialize, Deserialize)]
struct ChunkSet {
    attempt: u64,
    chunk_count: u32,
    byte_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Outcome {
    document: Bytes,
    chunks: Option<ChunkSet>,
}

#[derive(Serialize, Deserialize)]
enum QueryState {
    Running { executor: u64 },
    Finished(Outcome),
}

#[derive(Serialize, Deserialize)]
pub struct StoredRequest {
    sites: Vec<u8>,
    owner: String,
    submitted_at_unix_ms: u64,
    body: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct StoredQuery {
    key_hash: Option<KeyHash>,
    duration_ms: u64,
    request_size: u64,
    state: QueryState,
}
