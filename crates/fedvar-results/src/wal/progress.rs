//! The file `progress-INCARNATION`, which lists the files of the write-ahead log that a process must have left.
//!
//! It is durable before the process becomes a holder, so a disk without it is empty or an older copy. It is only
//! replaced as a whole, so invalid content is damage.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use fedvar_ledger::ExecutorId;
use fedvar_protocol::codec;
use parking_lot::Mutex;

use crate::directory::Directory;
use crate::segment::frame::{FrameKind, Span, encode_frame, measure_intact_frames, split_frames};
use crate::segment::local::PARTIAL_PREFIX;

const NAME_PREFIX: &str = "progress-";

pub(super) type FileNames = BTreeSet<String>;

pub(super) fn format_name(incarnation: ExecutorId) -> String {
    format!("{NAME_PREFIX}{incarnation:016x}")
}

pub(super) fn parse_name(name: &str) -> Option<ExecutorId> {
    ExecutorId::from_str_radix(name.strip_prefix(NAME_PREFIX)?, 16).ok()
}

/// Returns `None` if `bytes` are damaged.
pub(super) fn decode_file_names(incarnation: ExecutorId, bytes: Bytes) -> Option<FileNames> {
    let span = Span::Frames(bytes.slice(..measure_intact_frames(incarnation, 0, &bytes)));
    split_frames(incarnation, 0, vec![span]).first()?.decode_payload().ok()
}

/// The progress file of this process.
#[derive(Default)]
pub(super) struct ProgressFile(Mutex<FileNames>);

impl ProgressFile {
    /// Applies `change` durably. After an error, the disk has the list from before or after it.
    pub fn change_file_names(
        &self,
        directory: &dyn Directory,
        incarnation: ExecutorId,
        change: impl FnOnce(&mut FileNames),
    ) -> io::Result<()> {
        let (mut file_names, name, mut frame) = (self.0.lock(), format_name(incarnation), Vec::new());
        change(&mut file_names);
        encode_frame(incarnation, 0, FrameKind::WalProgress, &codec::encode(&*file_names), &mut frame);
        let partial_name = format!("{PARTIAL_PREFIX}{name}");
        let file = directory.create_file(&partial_name)?;
        file.write_range(0, &frame)?;
        file.sync_content()?;
        directory.rename_file(&partial_name, &name)?;
        directory.sync_names()
    }
}
