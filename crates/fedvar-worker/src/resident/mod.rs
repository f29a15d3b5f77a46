//! Resident data: the Keys pages of datasets' summaries, and their KeyCounts pages at a site with `resident: counts`.
//!
//! Two readers of a site hold each run. A task whose pages are not resident reads them, so missing data costs only time.
//! Like all cached data, it answers only under a confirmation of the summary's version, and never reaches a disk.

mod assignment;
mod inheritance;
mod load;
pub(crate) mod maintenance;
mod store;

pub(crate) use self::inheritance::{inherit_head, send_head};
pub(crate) use self::load::send_pages;
pub(crate) use self::store::{PackedBlock, ResidentData, ResidentStore};
