//! The pages that workers keep in memory: a dataset's variants, and their counts in a form with random access.
//!
//! A Keys page has the variants, the clusters in which somebody carries them, and the bases with a certain witness. The
//! KeyCounts page of the same interval adds all else that its Counts pages hold. `docs/internals/summary-format.md` has the encodings.

mod bits;
mod chunk;
mod clusters;
mod counts;
mod encode;
mod search;
mod sums;
mod table;
#[cfg(test)]
mod tests;
mod unpack;
mod witnesses;

use fedvar_genome::interval::Interval;

pub(crate) use self::clusters::Cluster;
pub use self::encode::{EncodedKeyPage, encode_key_pages};
pub use self::search::{Narrowing, Probe, search_keys};
pub use self::sums::{KeyCounter, KeyList, KeySums};
pub use self::unpack::unpack_block;
pub(crate) use self::witnesses::BaseState;

/// A Keys page in memory.
#[derive(Clone, Copy)]
pub struct KeyPage<'a> {
    pub interval: Interval,
    pub keys: &'a [u8],
    /// The KeyCounts page, if it is in memory too.
    pub counts: Option<&'a [u8]>,
}
