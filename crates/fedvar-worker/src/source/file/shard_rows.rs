//! The cached rows of a shard. Compression halves them, and costs about 1% of decoding them again.

use std::cell::RefCell;

use bytes::Bytes;
use fedvar_evaluate::{Block, Detail};
use fedvar_genome::interval::Interval;
use zstd::bulk::{Compressor, Decompressor};

use super::cells::CellBlocks;

/// A smaller page compresses worse, and a lookup decompresses a whole page.
const MIN_PAGE_SIZE: usize = 8 << 10;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Consecutive blocks.
struct Page {
    /// The interval of each block, and the size of its content.
    blocks: Box<[(Interval, usize)]>,
    compressed_content: Box<[u8]>,
}

impl Page {
    fn compress(blocks: &[Block]) -> Self {
        let content = Vec::from_iter(blocks.iter().map(|block| &*block.content)).concat();
        let compressed_content = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&content));
        Self {
            blocks: blocks.iter().map(|block| (block.interval, block.content.len())).collect(),
            compressed_content: compressed_content.expect("any bytes can be compressed").as_slice().into(),
        }
    }

    fn decompress(&self) -> impl Iterator<Item = Block> {
        let size = self.blocks.iter().map(|(_, size)| size).sum();
        let content =
            DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&self.compressed_content, size));
        let mut content = Bytes::from(content.expect("`compress` wrote the page"));
        self.blocks.iter().map(move |&(interval, size)| Block::new(interval, Detail::Counts, content.split_to(size)))
    }
}

pub(super) struct ShardRows {
    pages: Vec<Page>,
    max_left_shift: u64,
}

impl ShardRows {
    /// `slices` have [`Detail::Counts`]. Their totals are dropped.
    pub fn compress(slices: &CellBlocks) -> Self {
        assert!(slices.blocks.iter().all(|block| block.detail == Detail::Counts));
        let mut page_size = 0;
        let is_page_end = |block: &Block| {
            page_size = block.content.len() + if page_size < MIN_PAGE_SIZE { page_size } else { 0 };
            page_size >= MIN_PAGE_SIZE
        };
        let pages = slices.blocks.split_inclusive(is_page_end).map(Page::compress).collect();
        Self { pages, max_left_shift: slices.max_left_shift }
    }

    pub fn memory_size(&self) -> usize {
        let measure_page = |page: &Page| size_of::<Page>() + size_of_val(&*page.blocks) + page.compressed_content.len();
        size_of::<Self>() + self.pages.iter().map(measure_page).sum::<usize>()
    }

    /// Returns at least the slices that overlap `interval`.
    pub fn decompress(&self, interval: Interval) -> CellBlocks {
        let pages = self.pages.iter().filter(|page| page.blocks.iter().any(|block| block.0.overlaps(interval)));
        CellBlocks { blocks: pages.flat_map(Page::decompress).collect(), max_left_shift: self.max_left_shift }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_pages_of_an_interval_are_decompressed() {
        let create_block = |index: u64| {
            let content = vec![index as u8; MIN_PAGE_SIZE / 2];
            Block::new(Interval::new(10 * index + 1, 10 * index + 10), Detail::Counts, content.into())
        };
        let rows = ShardRows::compress(&CellBlocks { blocks: (0..5).map(create_block).collect(), max_left_shift: 3 });
        assert!(rows.memory_size() < MIN_PAGE_SIZE / 2);
        for (start, end, expected_indexes) in [(1, 1, 0..2), (20, 21, 0..4), (35, 90, 2..5), (41, 41, 4..5)] {
            let CellBlocks { blocks, max_left_shift } = rows.decompress(Interval::new(start, end));
            let describe_block = |block: Block| (block.interval, block.content);
            assert!(blocks.into_iter().map(describe_block).eq(expected_indexes.map(create_block).map(describe_block)));
            assert_eq!(max_left_shift, 3);
        }
    }
}
