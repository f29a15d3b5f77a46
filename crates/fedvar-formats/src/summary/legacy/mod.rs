//! Summaries of versions 1 and 2, which hold the counts and the carriers of one file.
//!
//! `docs/formats.md` describes the layout.

mod block;
mod head;
pub(super) mod lines;
mod merge;
mod summarizer;
mod totals;

pub use self::block::{BlockEncoder, CHECKSUM_SIZE, EncodedBlock, compute_checksum};
pub use self::head::{
    BlockExtent, ContigFacts, ContigHead, HEAD_READ_SIZE, Summary, SummaryContig, SummaryHead, count_section_blocks,
};
pub use self::summarizer::{ContigSummarizer, SealedBlock, ShiftExceedsMargin, WINDOW_SHIFT};
pub use self::totals::Totals;
use super::{SourceContent, SourceIdentity};

pub const ROWS_SECTION: usize = 0;
pub const CARRIERS_SECTION: usize = 1;
/// Each block of section `FIRST_TOTALS_SECTION + level` holds the totals of `FAN_OUT^level` row blocks.
pub const FIRST_TOTALS_SECTION: usize = 2;
pub const FAN_OUT: usize = 16;
