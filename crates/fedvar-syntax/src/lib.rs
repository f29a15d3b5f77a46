//! The text formats that the list parser shares with the service.
//!
//! The Python package and the page contain this crate, so it depends on no other crate of the workspace.

#![forbid(unsafe_code)]

pub mod bed_line;
pub mod number;
pub mod row_error;

/// The longest target text, and the most bases that an HGVS or SPDI range can name.
pub const MAX_TARGET_LENGTH: usize = 100_000;

/// Precedes each further notation of one variant, as in `17-101-A-G ALSO=rs11`.
pub const OTHER_SPELLING_PREFIX: &str = " ALSO=";
pub const MAX_OTHER_SPELLING_COUNT: usize = 16;

/// The most entries in the `variants` of one query.
pub const MAX_LIST_LENGTH: usize = 250_000;
/// The same, with `group_by`.
pub const MAX_GROUPED_LIST_LENGTH: usize = 10_000;
