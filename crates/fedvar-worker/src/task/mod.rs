//! Receives tasks, and splits them into parts that one source answers.

pub(crate) mod calls;
pub(crate) mod context;
pub(crate) mod execute;
pub(crate) mod grid;
pub(crate) mod service;
mod split;
