//! The worker role, which fetches and decodes shards.
//!
//! A task names a dataset, a contig and an operation. `task` splits it along shards, and answers each
//! part from the `cache` or from a `source`: the variant files or their summaries.

mod cache;
mod config;
mod dataset;
mod error;
mod inspect;
mod metrics;
mod node;
mod resident;
mod schedule;
mod source;
mod task;
mod worker;

pub use config::WorkerConfig;
pub use node::run_worker;
pub use task::calls::{CallMetrics, CallScheduler};
