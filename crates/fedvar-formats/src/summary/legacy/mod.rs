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
/// The further sections hold the totals of 1, `FAN_OUT`, `FAN_OUT^2` and more row blocks. They are not read, because
/// they can include rows that need the source file.
const FAN_OUT: usize = 16;
