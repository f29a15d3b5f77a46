//! Receives tasks, and splits them into parts that one source answers.

mod breakend_links;
pub(crate) mod calls;
mod composites;
pub(crate) mod context;
mod early_rows;
pub(crate) mod execute;
pub(crate) mod grid;
mod groups;
mod preemption;
pub(crate) mod service;
mod split;
mod tandem_copies;
mod uncounted_evidence;
