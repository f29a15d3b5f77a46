//! The parts of waiting queries, in the ledger's records.
//!
//! Each part has its own keys, which include its fingerprint. A former executor can therefore replace a part only by an
//! equal one, and no write needs a condition. A part that is torn or unreadable only makes its site answer again.

use std::io;

use bytes::Bytes;
use fedvar_ledger::manifest::BitSet;
use fedvar_ledger::{QueryId, RecordSnapshot, RecordTransaction};
use fedvar_protocol::{Name, codec};
use fedvar_results::QueryRecord;
use itertools::Itertools;

use super::QueryEngine;
use crate::round::{PartChanges, PartKey, SitePart};
use crate::{ErrorKind, QueryError};

const KEY_PREFIX: &[u8] = b"part/";
/// Keeps a log entry short.
const CHUNK_SIZE: usize = 512 << 10;
/// The parts of a query with fewer bytes are bounded by the number of a user's queries.
const MIN_CHARGED_SIZE: usize = 256 << 10;
const MAX_OWNER_SIZE: usize = 256 << 20;
const COMPRESSION_LEVEL: i32 = 1;

fn build_owner_prefix(owner: &str) -> Vec<u8> {
    [KEY_PREFIX, owner.as_bytes(), &[0]].concat()
}

fn build_query_prefix(owner: &str, id: QueryId) -> Bytes {
    [&build_owner_prefix(owner)[..], &id.to_u128().to_be_bytes()].concat().into()
}

/// A chunk's index follows it. In version 0.4, that followed the query's prefix.
fn build_part_prefix(query_prefix: &[u8], key: &PartKey) -> Bytes {
    [query_prefix, &blake3::hash(&codec::encode(key)).as_bytes()[..16]].concat().into()
}

fn parse_query_id(key: &[u8]) -> Option<QueryId> {
    let owner_end = key.iter().position(|&byte| byte == 0)?;
    Some(QueryId::from_u128(u128::from_be_bytes(*key[owner_end + 1..].first_chunk()?)))
}

fn list_keys(records: &RecordSnapshot, prefix: Bytes) -> io::Result<Vec<Bytes>> {
    records.scan_bytes(prefix, None).map(|entry| Ok(entry?.0)).collect()
}

fn measure_records(records: &RecordSnapshot, prefix: Bytes) -> io::Result<usize> {
    records.scan_bytes(prefix, None).map(|entry| Ok(entry?.1.len())).sum()
}

fn decode_part(frame: &[u8]) -> Option<SitePart> {
    codec::decode(&zstd::decode_all(frame).ok()?).ok()
}

/// Returns the transactions that make `changes`, and the bytes that they write.
fn plan_writes(
    records: &RecordSnapshot,
    prefix: &[u8],
    changes: &PartChanges,
) -> io::Result<(Vec<RecordTransaction>, usize)> {
    let (mut transactions, mut size) = (vec![RecordTransaction::default()], 0);
    for key in changes.discarded_keys.iter().chain(changes.new_parts.iter().map(|part| &part.key)) {
        list_keys(records, build_part_prefix(prefix, key))?
            .into_iter()
            .for_each(|key| transactions[0].remove_record(key));
    }
    // The frame's checksum exposes chunks of two different writes.
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    compressor.include_checksum(true)?;
    for part in &changes.new_parts {
        let frame = Bytes::from(compressor.compress(&codec::encode(part))?);
        size += frame.len();
        for (index, chunk) in (0u32..).zip(frame.chunks(CHUNK_SIZE)) {
            let mut transaction = transactions.pop_if(|last| last.estimate_size() < CHUNK_SIZE / 2).unwrap_or_default();
            let key = [&build_part_prefix(prefix, &part.key)[..], &index.to_be_bytes()].concat();
            transaction.put_record(key.into(), &frame.slice_ref(chunk));
            transactions.push(transaction);
        }
    }
    Ok((transactions, size))
}

impl QueryEngine {
    /// The parts of version 0.4 rest on its rules of evidence, so their sites answer again.
    pub(super) async fn load_parts(&self, owner: &str, id: QueryId) -> Result<Vec<SitePart>, QueryError> {
        let prefix = build_query_prefix(owner, id);
        let read = move |records: &RecordSnapshot| {
            let chunks: Vec<_> = records.scan_records::<Bytes>(prefix.clone(), None).try_collect()?;
            let get_part_prefix = |key: &Bytes| key.slice(..key.len() - size_of::<u32>());
            let parts = chunks.chunk_by(|left, right| get_part_prefix(&left.key) == get_part_prefix(&right.key));
            let frames = parts.filter(|chunks| get_part_prefix(&chunks[0].key) != prefix);
            let frames = frames.map(|chunks| Vec::from_iter(chunks.iter().map(|chunk| &chunk.value[..])).concat());
            Ok(frames.filter_map(|frame| decode_part(&frame)).collect())
        };
        Ok(self.0.ledger.read_records(read).await?)
    }

    /// It stores nothing if one of the query's `sites` is erased.
    pub(super) async fn store_parts(
        &self,
        record: &QueryRecord,
        sites: &BitSet,
        changes: PartChanges,
    ) -> Result<(), QueryError> {
        if changes.discarded_keys.is_empty() && changes.new_parts.is_empty() {
            return Ok(());
        }
        let (owner_prefix, prefix) = (build_owner_prefix(&record.owner), build_query_prefix(&record.owner, record.id));
        let read = move |records: &RecordSnapshot| {
            let (transactions, size) = plan_writes(records, &prefix, &changes)?;
            let is_charged = size > 0 && size + measure_records(records, prefix)? >= MIN_CHARGED_SIZE;
            Ok((transactions, if is_charged { size + measure_records(records, owner_prefix.into())? } else { 0 }))
        };
        let (transactions, owner_size) = self.0.ledger.read_records(read).await?;
        if owner_size > MAX_OWNER_SIZE {
            let message =
                format!("the user's waiting queries would store {owner_size} bytes, and the limit is {MAX_OWNER_SIZE}");
            return Err(QueryError::new(ErrorKind::TooLarge, "too_large", message));
        }
        for mut transaction in transactions.into_iter().filter(|transaction| !transaction.is_empty()) {
            transaction.add_sites(sites);
            self.0.ledger.commit_records(transaction).await?;
        }
        Ok(())
    }

    /// Removes the parts of `queries`.
    pub(super) async fn remove_parts(&self, queries: Vec<(Name, QueryId)>) -> Result<(), QueryError> {
        let read = move |records: &RecordSnapshot| {
            let keys = queries.iter().map(|(owner, id)| list_keys(records, build_query_prefix(owner, *id)));
            Ok(keys.collect::<io::Result<Vec<_>>>()?.concat())
        };
        self.remove_keys(self.0.ledger.read_records(read).await?).await
    }

    /// Afterwards no part is stored of a query that has read one of `sites`.
    pub async fn remove_parts_of_sites(&self, sites: &BitSet) -> Result<(), QueryError> {
        let queries = self.0.results.list_running_queries().into_iter().filter(|query| query.sites.intersects(sites));
        self.remove_parts(queries.map(|query| (query.owner.clone(), query.id)).collect()).await?;
        self.remove_orphaned_parts().await
    }

    /// Removes the parts whose executor crashed, or wrote them after the end of their query.
    pub(super) async fn remove_orphaned_parts(&self) -> Result<(), QueryError> {
        let mut keys = self.0.ledger.read_records(|records| list_keys(records, KEY_PREFIX.into())).await?;
        // The manifest is at least as new as the records, and a query starts before its first part.
        keys.retain(|key| parse_query_id(key).is_none_or(|id| self.0.results.find_running_query(id).is_none()));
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
