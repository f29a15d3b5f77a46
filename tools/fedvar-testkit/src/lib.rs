//! Synthetic federations, expected answers and load generation.

pub mod bench;
pub mod full;
pub mod model;
pub mod oracle;
pub mod synth;
