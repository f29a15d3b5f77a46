//! Summaries: the blocks of a dataset or of one file, stored at its site and read by range.
//!
//! `docs/internals/summary-format.md` describes the layout.

mod answer;
mod container;
mod contig_files;
mod dosages;
mod head;
mod index;
mod long_intervals;
mod masked_plan;
mod occupancy;
mod page;
mod part;
mod plan;
mod region_counts;
mod saturation;
mod source;
mod table;
mod version_3;
mod version_4;
mod withdrawn_pages;
mod writer;

pub use self::answer::PlanOutcome;
pub use self::contig_files::{ContigFile, derive_remaining_strata, encode_files_page, has_known_people};
pub use self::dosages::{Dosages, compute_dosages_size};
pub use self::head::{
    FORMAT_VERSION, MIN_FILE_SUMMARY_VERSION, PREFIX_SIZE, PagedContig, PagedSummary, TRAILER_SIZE, TargetSets,
    encode_prefix, read_format_version,
};
pub use self::index::{ContigIndex, CumulativeTotals, Page, PageLocation, Section};
pub use self::long_intervals::find_long_intervals;
pub use self::masked_plan::MaskedPlan;
pub use self::page::{PageRead, PageSource};
pub use self::part::{DosageCheckpoint, EncodedPart, PartRegionCounts};
pub use self::plan::{PagePlan, Precision};
pub use self::region_counts::{PartEntries, RegionCountsEncoder, RegionCountsPage, RegionCountsPlan};
pub use self::source::{
    MAX_WHOLLY_SAMPLED_SIZE, SourceContent, SourceIdentity, compute_sampled_digest, list_content_chunks,
    list_sampled_ranges,
};
pub use self::version_3::{Version3File, decode_version_3_files};
pub use self::withdrawn_pages::WithdrawnCount;
pub use self::writer::{SummaryMetadata, SummaryWriter};
