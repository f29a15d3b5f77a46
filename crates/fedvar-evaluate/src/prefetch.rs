//! Asks the processor for memory that a loop is about to read.
//!
//! A merge returns to each of hundreds of datasets in turn, and finds none of them in a cache (journal/row-batches.md).

const CACHE_LINE_SIZE: usize = 64;

/// A merge prefetches for this many datasets before it visits them, so that their cache misses overlap.
pub const PREFETCHED_DATASET_COUNT: usize = 16;

/// Starts to load the item at `index`, which can be beyond the end. It has no other effect.
#[inline(always)]
pub(crate) fn prefetch_item<T>(items: &[T], index: usize) {
    let _address = items.as_ptr().wrapping_add(index);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: Every such processor has SSE, and a prefetch accepts any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}

/// Does [`prefetch_item`] for up to `max_size` bytes at the start of `bytes`.
#[inline]
pub(crate) fn prefetch_prefix(bytes: &[u8], max_size: usize) {
    (0..bytes.len().min(max_size)).step_by(CACHE_LINE_SIZE).for_each(|offset| prefetch_item(bytes, offset));
}
