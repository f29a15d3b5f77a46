//! RegionCounts pages: the distinct carriers and the alleles of any region, from one page at each of its edges.
//!
//! An *entry* stands for the variants with one certain interval in one stratum. Each person is assigned to the entry
//! with the greatest end among those that the person carries so far. After the entries that start up to a region's end,
//! the region's carriers are the people whose entry ends at or after its start. A page therefore holds the number of
//! people of each entry at its start, and the *transitions* of people to each later entry (journal/region-counts.md).

mod decode;
mod encode;
mod entries;
#[cfg(test)]
mod tests;

pub use self::decode::RegionCountsPlan;
pub use self::encode::{RegionCountsEncoder, RegionCountsPage};
pub use self::entries::PartEntries;

/// Flags in the attributes of an entry, below the length of its interval.
const HAS_UNCOUNTED_EVIDENCE: u64 = 1;
const HAS_STRATUM: u64 = 2;
const LENGTH_SHIFT: u32 = 2;
