//! Reads summaries of versions 1 and 2, which hold the counts and the carriers of one file.
//!
//! `docs/summary-format.md` describes the layout.

mod head;
pub(super) mod lines;

use self::head::BlockExtent;
pub use self::head::{ContigMeasurements, LegacyContig, LegacySummary};
use super::{SourceContent, SourceIdentity};

const CHECKSUM_SIZE: usize = 4;
const ROWS_SECTION: usize = 0;
const CARRIERS_SECTION: usize = 1;
/// Each block of section `FIRST_TOTALS_SECTION + level` holds the totals of `FAN_OUT^level` row blocks.
const FIRST_TOTALS_SECTION: usize = 2;
const FAN_OUT: usize = 16;
