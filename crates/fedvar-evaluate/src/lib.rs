//! The block, the evaluator and the accumulator, without I/O.

pub mod rows;
pub mod sample_set;
