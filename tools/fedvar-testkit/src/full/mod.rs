//! The `full` federation, whose sites compute their files, indexes and dataset summaries on demand.
//!
//! A site's directory holds a template: one period of its records and of its summary pages. The
//! sample columns of every record are BGZF blocks from a pool file that all sites share.

mod data;
mod description;
pub(crate) mod period;
mod source;
mod template;

pub use self::source::{ComputedSource, SUMMARY_PATH};
pub(crate) use self::template::write_templates;
