//! Decoding errors. Messages hold offsets, positions and counts, and never quote file content.

use crate::bgzf::VirtualOffset;

pub type Result<T, E = FormatError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("the data at byte {block_offset} is not a BGZF block; the file must be compressed with bgzip")]
    NotBgzf { block_offset: u64 },
    #[error("the gzip member at byte {block_offset} is plain gzip, not BGZF; recompress the file with bgzip")]
    PlainGzip { block_offset: u64 },
    #[error("the BGZF block at byte {block_offset} is corrupt: {reason}")]
    CorruptBlock { block_offset: u64, reason: &'static str },
    #[error("the BGZF data is truncated at byte {block_offset}")]
    Truncated { block_offset: u64 },
    #[error("{subject} exceeds the limit of {limit}")]
    LimitExceeded { subject: &'static str, limit: u64 },
    #[error("the index is invalid: {0}")]
    InvalidIndex(String),
    #[error("the index does not match the file at virtual offset {offset}: {reason}; rebuild the index")]
    IndexMismatch { offset: VirtualOffset, reason: &'static str },
    #[error("the header is invalid: {0}")]
    InvalidHeader(String),
    #[error("the record at position {position} is invalid: {reason}")]
    InvalidRecord { position: u64, reason: String },
    #[error("a record is invalid, or the index does not match the file: {0}")]
    UnreadableRecord(&'static str),
    #[error("the summary is invalid: {0}")]
    InvalidSummary(String),
    #[error("the summary is corrupt: the checksum of the block at byte {offset} does not match")]
    CorruptSummary { offset: u64 },
    #[error("the summary does not belong to this file: {0} differs; run `fedvar summarize` again")]
    SummaryMismatch(&'static str),
}

impl FormatError {
    /// Returns whether damage in transit can explain the error, so that another read can succeed.
    pub fn is_corruption(&self) -> bool {
        matches!(
            self,
            Self::NotBgzf { .. }
                | Self::PlainGzip { .. }
                | Self::CorruptBlock { .. }
                | Self::Truncated { .. }
                | Self::CorruptSummary { .. }
        )
    }
}
