//! A record of the vote and the end of the log, which is kept apart from the stores and outlives their damage.
//!
//! It is synced before each acknowledgement. A node that has lost its log can therefore show that it has
//! acknowledged nothing that the others lack.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::local::LOSS_KEY;
use crate::disk::{
    Batch, Disk, Lookup, StoredPosition, Table, create_metadata_write, decode_value, encode_value, read_value,
};
use crate::raft::log::VOTE_KEY;
use crate::raft::{LogId, Vote};
use crate::stores::CLUSTER_KEY;

/// The end of a lost log. It stays in the log store until the node has caught up.
pub const LOST_LOG_ID_KEY: &[u8] = b"lost_log_id";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    cluster_id: Option<u64>,
    vote: Option<Vote>,
    last_log_id: Option<LogId>,
    /// The node has lost a log whose end is unknown.
    is_unknown: bool,
    /// A copy of the applied position, whose own file is never synced.
    #[serde(default)]
    applied: Option<AppliedEntry>,
}

/// A cluster's ID, and an entry that this disk has applied in it.
type AppliedEntry = (u64, LogId);

fn read_applied_entry(disk: &dyn Disk) -> Option<AppliedEntry> {
    decode_value(&disk.read_applied_position()?).ok()
}

impl Position {
    /// Reads the part of the position that is in the metadata of `log`.
    pub fn load(log: &dyn Lookup) -> io::Result<Self> {
        let last_log_id = read_value(log, Table::Metadata, LOST_LOG_ID_KEY)?;
        Ok(Self {
            cluster_id: read_value(log, Table::Metadata, CLUSTER_KEY)?,
            vote: read_value(log, Table::Metadata, VOTE_KEY)?,
            is_unknown: last_log_id.is_none() && log.get(Table::Metadata, LOSS_KEY)?.is_some(),
            last_log_id,
            applied: None,
        })
    }

    /// Returns the record for a log that ends at `last_log_id`.
    pub fn encode(self, disk: &dyn Disk, last_log_id: Option<LogId>) -> Bytes {
        encode_value(&Self {
            last_log_id: self.last_log_id.max(last_log_id),
            applied: read_applied_entry(disk),
            ..self
        })
    }
}

pub fn read_cluster_id(disk: &dyn Disk) -> Option<u64> {
    decode_value::<Position>(&disk.read_position()?.bytes).ok()?.cluster_id
}

/// Returns whether the record shows that this disk has never held a vote, and has therefore acknowledged nothing.
pub fn has_never_voted(disk: &dyn Disk) -> bool {
    let stored = disk.read_position().filter(|stored| stored.is_latest);
    let position = stored.and_then(|stored| decode_value::<Position>(&stored.bytes).ok());
    position.is_some_and(|position| position.vote.is_none() && !position.is_unknown)
}

pub fn encode_applied_position(cluster_id: Option<u64>, applied_log_id: Option<LogId>) -> Bytes {
    encode_value(&(cluster_id, applied_log_id))
}

/// Returns an entry that this disk has applied in cluster `cluster_id`, and that is therefore committed.
///
/// It restores the applied position from its copy if a power loss has set it back.
pub fn recover_applied_log_id(disk: &dyn Disk, cluster_id: Option<u64>) -> Option<LogId> {
    let copy = disk.read_position().and_then(|stored| decode_value::<Position>(&stored.bytes).ok()?.applied);
    let entries = [read_applied_entry(disk), copy].into_iter().flatten();
    let (_, log_id) = entries.filter(|(stored_cluster_id, _)| Some(*stored_cluster_id) == cluster_id).max()?;
    let _ = disk.write_applied_position(encode_applied_position(cluster_id, Some(log_id)));
    Some(log_id)
}

/// Returns the metadata that the record on `disk` contributes to the replacement of a lost log.
pub fn recover_metadata(disk: &dyn Disk) -> Batch {
    let Some(StoredPosition { bytes, is_latest }) = disk.read_position() else { return Batch::new() };
    let Ok(Position { cluster_id: Some(cluster_id), vote, last_log_id, is_unknown, .. }) = decode_value(&bytes) else {
        return Batch::new();
    };
    let mut batch = vec![create_metadata_write(CLUSTER_KEY, &cluster_id)];
    if let Some((vote, log_id)) = vote.zip(last_log_id).filter(|_| is_latest && !is_unknown) {
        batch.extend([create_metadata_write(VOTE_KEY, &vote), create_metadata_write(LOST_LOG_ID_KEY, &log_id)]);
    }
    batch
}

#[test]
fn second_loss_before_catching_up_does_not_lower_the_position() {
    let create_log_id = |index| LogId::new(Vote::new(1, 1).leader_id, index);
    for lost_log_id in [Some(create_log_id(9)), None] {
        let disk = crate::disk::MemoryDisk::default();
        let mut metadata = vec![
            create_metadata_write(CLUSTER_KEY, &1),
            create_metadata_write(VOTE_KEY, &Vote::new(1, 1)),
            create_metadata_write(LOSS_KEY, &super::local::Loss::Everything),
        ];
        let expected = lost_log_id.map(|log_id| create_metadata_write(LOST_LOG_ID_KEY, &log_id));
        metadata.extend(expected.clone());
        let log = disk.open_store("log", &[]).unwrap();
        log.write(metadata).unwrap();
        disk.sync_with_position(&*log, Position::load(&*log).unwrap().encode(&disk, Some(create_log_id(3)))).unwrap();
        assert_eq!(recover_metadata(&disk).into_iter().find(|(_, key, _)| key == LOST_LOG_ID_KEY), expected);
    }
}
