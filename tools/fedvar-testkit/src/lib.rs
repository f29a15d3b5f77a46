//! Synthetic federations, expected answers and load generation.

#![forbid(unsafe_code)]

pub mod bench;
pub mod computed;
pub mod consortium;
pub mod full;
pub mod model;
pub mod oracle;
pub mod synth;
