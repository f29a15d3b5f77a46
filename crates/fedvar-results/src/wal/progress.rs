//! The file `progress-INCARNATION`, which shows a later process what the write-ahead log of this one must have.
//!
//! Its name is durable before the process becomes a holder, so a disk without it is empty or an older copy. Its content
//! is written after each sync of the log, but is synced only with a new file of the log. An old version is still a lower bound.

use std::collections::BTreeMap;
use std::io;

use fedvar_ledger::ExecutorId;
use fedvar_protocol::codec;
use serde::{Deserialize, Serialize};

use crate::directory::{Directory, File};
use crate::segment::frame::{FrameKind, Span, encode_frame, measure_intact_frames, split_frames};

const NAME_PREFIX: &str = "progress-";

/// The synced part of one file of the log.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct FileProgress {
    pub length: u32,
    pub last_sequence_numbers: BTreeMap<ExecutorId, u64>,
}

/// By the name of each file that the process has not removed.
pub(super) type Progress = BTreeMap<String, FileProgress>;

pub(super) fn format_name(incarnation: ExecutorId) -> String {
    format!("{NAME_PREFIX}{incarnation:016x}")
}

pub(super) fn parse_name(name: &str) -> Option<ExecutorId> {
    ExecutorId::from_str_radix(name.strip_prefix(NAME_PREFIX)?, 16).ok()
}

pub(super) fn create_file(directory: &dyn Directory, incarnation: ExecutorId) -> io::Result<Box<dyn File>> {
    let file = directory.create_file(&format_name(incarnation))?;
    directory.sync_names().map(|()| file)
}

pub(super) fn encode_progress(incarnation: ExecutorId, progress: &Progress) -> Vec<u8> {
    let mut frame = Vec::new();
    encode_frame(incarnation, 0, FrameKind::WalProgress, &codec::encode(progress), &mut frame);
    frame
}

/// Returns `None` for a file of `size` bytes that is new, torn, damaged or unreadable.
pub(super) fn read_progress(directory: &dyn Directory, incarnation: ExecutorId, size: u64) -> Option<Progress> {
    let bytes = directory.open_file(&format_name(incarnation)).ok()?.read_range(0, size as usize).ok()?;
    let span = Span::Frames(bytes.slice(..measure_intact_frames(incarnation, 0, &bytes)));
    split_frames(incarnation, 0, vec![span]).first()?.decode_payload().ok()
}
