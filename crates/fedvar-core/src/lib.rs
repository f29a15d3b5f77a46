//! Variants, catalog entries and tasks, without I/O.

pub mod assembly;
pub mod bed;
pub mod catalog;
pub mod codec;
pub mod contig;
pub mod dataset;
pub mod dataset_layout;
pub mod fair_queue;
pub mod file;
pub mod grants;
pub mod hash;
pub mod inspection;
pub mod interval;
pub mod method;
pub mod monitoring;
pub mod network;
pub mod normalize;
pub mod protocol;
pub mod rows;
pub mod sample_set;
pub mod target;
pub mod task;
pub mod text;
pub mod tuning;
pub mod variant;
pub mod variant_type;
pub mod varint;

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// The identifier of a site, a dataset, an assembly or a user.
pub type Name = compact_str::CompactString;
