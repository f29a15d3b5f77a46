//! The parts of waiting queries, in the ledger's records.
//!
//! A part is used only under its fingerprint and can be computed again, so no write needs a condition, and a part that
//! is lost, torn or unreadable only makes its site answer again.

use std::io;

use bytes::Bytes;
use fedvar_ledger::{QueryId, RecordSnapshot, RecordTransaction};
use fedvar_protocol::{Name, codec};

use super::QueryEngine;
use crate::round::SitePart;
use crate::{ErrorKind, QueryError};

const KEY_PREFIX: &[u8] = b"part/";
/// Keeps a log entry short.
const CHUNK_SIZE: usize = 512 << 10;
/// Smaller parts are bounded by the number of a user's queries.
const MIN_CHARGED_SIZE: usize = 64 << 10;
const MAX_OWNER_SIZE: usize = 256 << 20;
const COMPRESSION_LEVEL: i32 = 1;

fn build_owner_prefix(owner: &str) -> Vec<u8> {
    [KEY_PREFIX, owner.as_bytes(), &[0]].concat()
}

fn build_query_prefix(owner: &str, id: QueryId) -> Bytes {
    [&build_owner_prefix(owner)[..], &id.to_u128().to_be_bytes()].concat().into()
}

fn list_keys(records: &RecordSnapshot, prefix: Bytes) -> io::Result<Vec<Bytes>> {
    records.scan_bytes(prefix, None).map(|entry| Ok(entry?.0)).collect()
}

/// The frame's checksum exposes chunks of two different writes.
fn encode_parts(parts: &[SitePart]) -> io::Result<Bytes> {
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    compressor.include_checksum(true)?;
    Ok(compressor.compress(&codec::encode(parts))?.into())
}

fn decode_parts(frame: &[u8]) -> Option<Vec<SitePart>> {
    codec::decode(&zstd::decode_all(frame).ok()?).ok()
}

impl QueryEngine {
    pub(super) async fn load_parts(&self, owner: &str, id: QueryId) -> Result<Vec<SitePart>, QueryError> {
        let prefix = build_query_prefix(owner, id);
        let read = move |records: &RecordSnapshot| {
            let chunks = records.scan_records::<Bytes>(prefix, None).map(|record| Ok(record?.value));
            Ok(decode_parts(&chunks.collect::<io::Result<Vec<_>>>()?.concat()).unwrap_or_default())
        };
        Ok(self.0.ledger.read_records(read).await?)
    }

    /// Replaces the parts of query `id`.
    pub(super) async fn store_parts(&self, owner: &str, id: QueryId, parts: Vec<SitePart>) -> Result<(), QueryError> {
        let (owner_prefix, prefix) = (Bytes::from(build_owner_prefix(owner)), build_query_prefix(owner, id));
        let plan_writes = move |records: &RecordSnapshot| {
            let frame = if parts.is_empty() { Bytes::new() } else { encode_parts(&parts)? };
            let mut owner_size = frame.len();
            for entry in records.scan_bytes(owner_prefix, None).take_while(|_| frame.len() >= MIN_CHARGED_SIZE) {
                let (key, value) = entry?;
                owner_size += if key.starts_with(&prefix) { 0 } else { value.len() };
            }
            let mut transactions = vec![RecordTransaction::default(); frame.len().div_ceil(CHUNK_SIZE).max(1)];
            list_keys(records, prefix.clone())?.into_iter().for_each(|key| transactions[0].remove_record(key));
            for ((index, chunk), transaction) in (0u32..).zip(frame.chunks(CHUNK_SIZE)).zip(&mut transactions) {
                transaction.put_record([&prefix[..], &index.to_be_bytes()].concat().into(), &frame.slice_ref(chunk));
            }
            Ok((transactions, owner_size))
        };
        let (transactions, owner_size) = self.0.ledger.read_records(plan_writes).await?;
        if owner_size > MAX_OWNER_SIZE {
            let message =
                format!("the user's waiting queries would store {owner_size} bytes, and the limit is {MAX_OWNER_SIZE}");
            return Err(QueryError::new(ErrorKind::TooLarge, "too_large", message));
        }
        for transaction in transactions.into_iter().filter(|transaction| !transaction.is_empty()) {
            self.0.ledger.commit_records(transaction).await?;
        }
        Ok(())
    }

    /// Removes the parts of `queries`, which have ended.
    pub(super) async fn remove_parts(&self, queries: Vec<(Name, QueryId)>) -> Result<(), QueryError> {
        let read = move |records: &RecordSnapshot| {
            let keys = queries.iter().map(|(owner, id)| list_keys(records, build_query_prefix(owner, *id)));
            Ok(keys.collect::<io::Result<Vec<_>>>()?.concat())
        };
        self.remove_keys(self.0.ledger.read_records(read).await?).await
    }

    /// Removes the parts whose executor crashed, or wrote them after the end of their query.
    pub(super) async fn remove_orphaned_parts(&self) -> Result<(), QueryError> {
        let mut keys = self.0.ledger.read_records(|records| list_keys(records, KEY_PREFIX.into())).await?;
        // The manifest is at least as new as the records, and a query starts before its first part.
        keys.retain(|key| {
            let id = key[..key.len() - size_of::<u32>()].last_chunk().map(|id| u128::from_be_bytes(*id));
            id.is_none_or(|id| self.0.results.find_running_query(QueryId::from_u128(id)).is_none())
        });
        self.remove_keys(keys).await
    }

    async fn remove_keys(&self, keys: Vec<Bytes>) -> Result<(), QueryError> {
        for keys in keys.chunks(CHUNK_SIZE / 256) {
            let mut transaction = RecordTransaction::default();
            keys.iter().for_each(|key| transaction.remove_record(key.clone()));
            self.0.ledger.commit_records(transaction).await?;
        }
        Ok(())
    }
}
