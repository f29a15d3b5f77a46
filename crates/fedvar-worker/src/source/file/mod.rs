//! Answers from variant files, by their indexes.

mod cells;
pub(crate) mod range_decoder;
pub(crate) mod recent_misses;
pub(crate) mod records;
pub(crate) mod shard_jobs;
mod shard_rows;
pub(crate) mod shard_totals;
pub(crate) mod windows;
