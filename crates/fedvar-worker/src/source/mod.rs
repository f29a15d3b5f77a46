//! Reads a dataset's files and summaries.

pub(crate) mod file;
pub(crate) mod indexes;
mod sexes;
pub(crate) mod sheet;
pub(crate) mod site_access;
mod stale;
pub(crate) mod summary;
pub(crate) mod versions;
