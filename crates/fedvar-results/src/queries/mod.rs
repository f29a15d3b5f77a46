//! Submitting, finishing, reading and releasing queries.

mod chunks;
mod lookup;
mod lost_index;
mod record;
mod release;
mod spill;
mod submit;

pub use self::chunks::{ChunkSet, ChunkWriter};
pub(crate) use self::chunks::{UploadedChunks, inline_chunks};
pub(crate) use self::lookup::ignore_removal;
pub(crate) use self::lost_index::{RecoveredKeys, encode_key_list};
pub use self::record::{IdempotencyKey, Outcome, QueryRecord, QueryState, Submission};
pub(crate) use self::record::{QueryHeader, StoredQuery, hash_owner};
pub use self::spill::{SpillFile, SpilledBytes};
pub use self::submit::MAX_QUERY_SIZE;
pub(crate) use self::submit::{FinishedQuery, NewQuery};
