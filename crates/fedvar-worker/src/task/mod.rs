//! Receives tasks, and splits them into parts that one source answers.

mod breakends;
pub(crate) mod calls;
mod composites;
pub(crate) mod context;
mod early_rows;
pub(crate) mod execute;
pub(crate) mod grid;
mod groups;
mod hidden_calls;
mod inferred_males;
pub(crate) mod list_sums;
mod long_intervals;
mod probe;
mod pseudoautosomal;
pub(crate) mod region_sums;
mod segments;
pub(crate) mod service;
pub(crate) mod shared_specs;
mod split;
mod uncounted_evidence;
mod unknown_values;
