//! Summaries: the decoded variants of one file, stored beside it and read by range.
//!
//! `docs/formats.md` describes the layout.

mod answer;
mod assembly;
mod block;
mod head;
mod plan;
mod source;
mod summarizer;
mod totals;

pub use self::block::{BlockEncoder, CHECKSUM_SIZE, EncodedBlock, compute_checksum};
pub use self::head::{
    BlockExtent, ContigFacts, ContigHead, HEAD_READ_SIZE, PREFIX_SIZE, Summary, SummaryContig, SummaryHead,
    count_section_blocks,
};
pub use self::plan::{SummaryPlan, SummaryRead, SummarySource};
pub use self::source::{
    MAX_WHOLLY_SAMPLED_SIZE, SourceContent, SourceIdentity, compute_sampled_digest, list_content_chunks,
    list_sampled_ranges,
};
pub use self::summarizer::{ContigSummarizer, SealedBlock, ShiftExceedsMargin, WINDOW_SHIFT};
pub use self::totals::Totals;

pub const ROWS_SECTION: usize = 0;
pub const CARRIERS_SECTION: usize = 1;
/// Each block of section `FIRST_TOTALS_SECTION + level` holds the totals of `FAN_OUT^level` row blocks.
pub const FIRST_TOTALS_SECTION: usize = 2;
pub const FAN_OUT: usize = 16;
