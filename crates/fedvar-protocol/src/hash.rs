//! Hashes for placement, which are the same in every process.

/// Combines two values with the SplitMix64 finalizer.
#[inline]
pub fn mix_hash(left: u64, right: u64) -> u64 {
    let mut hash = (left.rotate_left(27) ^ right).wrapping_add(0x9e37_79b9_7f4a_7c15);
    hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ (hash >> 31)
}
