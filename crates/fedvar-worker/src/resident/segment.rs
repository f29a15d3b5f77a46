//! Consecutive pages of one section, in one allocation.
//!
//! Keys are already entropy-coded. A Counts page is compressed by itself, so that a lookup inflates 4 KiB
//! (`journal/resident-counts.md`).

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use fedvar_protocol::resident::{ResidentSection, Segment, SegmentPage};
use zstd::bulk::{Compressor, Decompressor};

const COMPRESSION_LEVEL: i32 = 1;
/// The bytes that the tables and the allocator use for a segment.
const SEGMENT_OVERHEAD_SIZE: usize = 192;

/// `pages` are verified and ascending, each with its offset in the summary.
pub(super) fn build_segment(section: ResidentSection, pages: &[(u64, Bytes)]) -> Segment {
    thread_local! {
        static COMPRESSOR: RefCell<Compressor<'static>> =
            Compressor::new(COMPRESSION_LEVEL).expect("the compression level is valid").into();
    }
    let mut content = Vec::new();
    let append_page = |(offset, page): &(u64, Bytes)| {
        match section {
            ResidentSection::Keys => content.extend_from_slice(page),
            ResidentSection::Counts => {
                let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(page));
                content.extend(frame.expect("the output has room for any page"));
            }
        }
        SegmentPage { offset: *offset, size: page.len() as u32, content_end: content.len() as u32 }
    };
    let pages = pages.iter().map(append_page).collect();
    Segment { pages, content: content.into_boxed_slice().into() }
}

pub(super) fn measure_segment(segment: &Segment) -> u64 {
    (SEGMENT_OVERHEAD_SIZE + size_of_val(&*segment.pages) + segment.content.len()) as u64
}

/// Returns the page at `range` of the summary, as `segment` stores it.
pub(super) fn find_page(segment: &Segment, range: &Range<u64>) -> Option<Bytes> {
    let get_range = |page: &SegmentPage| (page.offset, page.offset + u64::from(page.size));
    let index = segment.pages.binary_search_by_key(&(range.start, range.end), get_range).ok()?;
    let start = index.checked_sub(1).map_or(0, |previous_index| segment.pages[previous_index].content_end);
    Some(segment.content.slice(start as usize..segment.pages[index].content_end as usize))
}

/// Returns the `size` bytes of a resident Counts page.
pub(crate) fn decompress_page(frame: &[u8], size: usize) -> Bytes {
    thread_local! {
        static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    }
    let page = DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(frame, size));
    page.expect("a worker has compressed the page").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_page_is_found_by_its_exact_range() {
        let pages = [(10, "first"), (15, ""), (15, "third")].map(|(offset, text)| (offset, Bytes::from(text)));
        let segment = build_segment(ResidentSection::Counts, &pages);
        for (offset, page) in &pages {
            let frame = find_page(&segment, &(*offset..offset + page.len() as u64)).unwrap();
            assert_eq!(decompress_page(&frame, page.len()), page);
        }
        assert_eq!(find_page(&segment, &(10..14)), None);
    }
}
