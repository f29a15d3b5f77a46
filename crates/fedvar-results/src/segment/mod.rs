//! Segments: their frames, this node's copies, and writing and reading them across the cluster.

pub mod batch;
pub mod copy;
mod damage;
pub mod frame;
pub mod local;
pub mod placement;
pub mod reader;
pub mod remote;
pub mod rewrite;
pub mod sectors;
pub mod writer;
