//! Lists that researchers submit, and exports of answers. The CLI, the page and Python share them.

#![forbid(unsafe_code)]

pub mod export;
pub mod list;
