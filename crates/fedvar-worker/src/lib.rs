//! The worker role, which fetches and decodes shards.
//!
//! A task names a dataset, a contig and an operation. `execute` splits it along shards, and answers
//! each part from the files' summaries (`summaries`), from cached windows (`windows`), or from a
//! shard job that concurrent scans share (`shard_jobs`). The last two get their records from
//! `records`, which selects files and byte ranges, and `range_decoder`, which fetches and decodes.

mod cache;
mod config;
mod dataset;
mod dataset_store;
mod decode_pool;
mod error;
mod execute;
mod grid;
mod indexes;
mod inspect;
mod interval_tree;
mod maintenance;
mod memory_budget;
mod metrics;
mod node;
mod range_decoder;
mod recent_misses;
mod records;
mod scan_runtime;
mod service;
mod shard_jobs;
mod shard_totals;
mod single_flight;
mod site_access;
mod summaries;
mod thread_priority;
mod turn_queue;
mod versions;
mod windows;
mod worker;

pub use config::WorkerConfig;
pub use node::run_worker;
