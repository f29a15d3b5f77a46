//! Exports of answers. The coordinator and the command line share them.

#![forbid(unsafe_code)]

pub mod annotation;
pub mod export;
