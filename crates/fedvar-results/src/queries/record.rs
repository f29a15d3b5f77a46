//! What is stored about a query.

use bytes::Bytes;
use fedvar_ledger::manifest::{BitSet, KeyHash, Location, OwnerHash, RunningQuery};
use fedvar_ledger::{ExecutorId, QueryId};
use fedvar_protocol::{Name, codec};
use serde::de::{Error, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::ChunkSet;

pub(crate) fn hash_owner(owner: &str) -> OwnerHash {
    let digest = *blake3::hash(owner.as_bytes()).as_bytes();
    // An index key has room for 48 bits. Readers compare the stored name.
    u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes")) >> 16
}

#[derive(Clone, Copy, Debug)]
pub struct IdempotencyKey {
    pub(crate) hash: KeyHash,
    /// No query in this many batches has the key.
    pub(crate) checked_batch_count: u64,
}

impl IdempotencyKey {
    pub fn new(owner: &str, key: &str) -> Self {
        let digest = *blake3::hash(&codec::encode(&(owner, key))).as_bytes();
        Self::from_hash(*digest.first_chunk().expect("a digest has 32 bytes"))
    }

    pub(crate) fn from_hash(hash: KeyHash) -> Self {
        Self { hash, checked_batch_count: 0 }
    }
}

#[derive(Clone, Debug)]
pub struct Submission {
    /// From [`fedvar_ledger::Ledger::create_query_id`].
    pub id: QueryId,
    pub owner: Name,
    pub idempotency_key: Option<IdempotencyKey>,
    /// The time of the request's arrival.
    pub submitted_at_unix_ms: u64,
    /// Opaque to the store. The audit log keeps it too.
    pub request: Bytes,
    /// The sites whose data the query uses, from [`fedvar_ledger::Ledger::number_sites`].
    pub sites: BitSet,
}

/// A terminal state.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// Opaque to the store.
    pub document: Bytes,
    pub chunks: ChunkSet,
}

/// The same chunks can be in memory in one value and stored in another, so only their number is compared.
impl PartialEq for Outcome {
    fn eq(&self, other: &Self) -> bool {
        self.document == other.document && self.chunks.count_chunks() == other.chunks.count_chunks()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum QueryState {
    Running { executor: ExecutorId },
    Finished(Outcome),
}

impl QueryState {
    pub fn get_outcome(&self) -> Option<&Outcome> {
        match self {
            Self::Running { .. } => None,
            Self::Finished(outcome) => Some(outcome),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct QueryRecord {
    pub id: QueryId,
    pub owner: Name,
    pub submitted_at_unix_ms: u64,
    /// The sites that the query consulted.
    pub sites: BitSet,
    pub request: Bytes,
    pub state: QueryState,
}

impl From<&RunningQuery> for QueryRecord {
    fn from(query: &RunningQuery) -> Self {
        QueryHeader::from(query).into_record(query.request.clone(), QueryState::Running { executor: query.executor })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct QueryHeader {
    pub id: QueryId,
    pub owner: Name,
    pub submitted_at_unix_ms: u64,
    pub sites: BitSet,
}

impl From<&RunningQuery> for QueryHeader {
    fn from(query: &RunningQuery) -> Self {
        let RunningQuery { id, submitted_at_unix_ms, .. } = *query;
        Self { id, owner: query.owner.clone(), submitted_at_unix_ms, sites: query.sites.clone() }
    }
}

impl From<&Submission> for QueryHeader {
    fn from(submission: &Submission) -> Self {
        let Submission { id, submitted_at_unix_ms, .. } = *submission;
        Self { id, owner: submission.owner.clone(), submitted_at_unix_ms, sites: submission.sites.clone() }
    }
}

impl QueryHeader {
    pub fn into_record(self, request: Bytes, state: QueryState) -> QueryRecord {
        let Self { id, owner, submitted_at_unix_ms, sites } = self;
        QueryRecord { id, owner, submitted_at_unix_ms, sites, request, state }
    }
}

/// The payload of a query's frame.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredQuery<B> {
    pub header: QueryHeader,
    pub finished_at_ms: u64,
    pub was_running: bool,
    pub request: B,
    pub document: B,
    /// The offset and size of each chunk, if the chunks are in the query's own segment.
    pub shared_chunks: Vec<(u32, u32)>,
    /// The size of those of `shared_chunks` that no earlier query had written.
    pub added_chunk_size: u32,
    /// Otherwise, the chunks in row segments.
    pub own_chunks: Vec<Location>,
    /// It is read only if the index that has it is lost.
    #[serde(deserialize_with = "deserialize_trailing_option")]
    pub key_hash: Option<KeyHash>,
}

/// Reads the tag and the value of an `Option` separately, because a frame can end before the tag.
fn deserialize_trailing_option<'de, D: Deserializer<'de>>(input: D) -> Result<Option<KeyHash>, D::Error> {
    struct OptionVisitor;
    impl<'de> Visitor<'de> for OptionVisitor {
        type Value = Option<KeyHash>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("an optional key hash")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
            // Only the end of the input fails a `u8`.
            match fields.next_element::<u8>().ok().flatten() {
                None | Some(0) => Ok(None),
                Some(1) => fields.next_element(),
                Some(tag) => Err(A::Error::invalid_value(Unexpected::Unsigned(tag.into()), &self)),
            }
        }
    }
    input.deserialize_tuple(2, OptionVisitor)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_can_end_before_its_key_hash() {
        // Every field of this payload is zero or empty.
        let stored: StoredQuery<&[u8]> = codec::decode_prefix(&[0; 64]).unwrap();
        let payload = codec::encode(&StoredQuery { key_hash: Some([7; 16]), ..stored });
        for (size, expected) in [(payload.len(), Some([7; 16])), (payload.len() - 17, None)] {
            assert_eq!(codec::decode::<StoredQuery<&[u8]>>(&payload[..size]).unwrap().key_hash, expected);
        }
        assert!(codec::decode::<StoredQuery<&[u8]>>(&payload[..payload.len() - 1]).is_err());
    }
}
