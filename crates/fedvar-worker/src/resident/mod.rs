//! Resident data: the Keys pages of datasets' summaries, and their Counts pages at a site with `resident: counts`.
//!
//! Two readers of a site hold each run. A task whose pages are not resident reads them, so missing data costs only time.
//! Like all cached data, it answers only under a confirmation of the summary's version, and never reaches a disk.

mod assignment;
mod load;
pub(crate) mod maintenance;
mod segment;
mod store;

pub(crate) use self::load::send_segments;
pub(crate) use self::segment::decompress_page;
pub(crate) use self::store::{ResidentData, ResidentStore};
