//! The worker role, which fetches and decodes shards.
//!
//! A task names a dataset, a contig and an operation. The worker selects the dataset's files
//! (`dataset`), turns the task into byte ranges with their indexes (`records`), fetches and decodes
//! the ranges (`range_decoder`), and merges the records into an answer (`execute`).

mod cache;
mod config;
mod dataset;
mod dataset_store;
mod decode_pool;
mod error;
mod execute;
mod indexes;
mod inspect;
mod interval_tree;
mod memory_budget;
mod node;
mod range_decoder;
mod records;
mod service;
mod single_flight;
mod site_access;
mod worker;

pub use config::WorkerConfig;
pub use node::run_worker;
