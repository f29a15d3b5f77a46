//! Keeps the parts of a sequence that were read, at two bits a base.
//!
//! The records of a single-sample file are kilobases apart, so each one would otherwise cost a system call.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

const PAGE_BASE_COUNT: usize = 2048;
/// 256 MiB, which hold a third of the human genome.
const MAX_PAGE_COUNT: usize = 1 << 19;
/// In the order of bits 1 and 2 of their ASCII codes.
const BASES: [u8; 4] = *b"ACTG";

type Page = [u8; PAGE_BASE_COUNT / 4];

/// The default keeps nothing.
#[derive(Default)]
pub struct PackedBases {
    /// `None` for a page with another letter than A, C, G and T, or beyond the limit.
    pages: Vec<OnceLock<Option<Box<Page>>>>,
    /// Shared by the contigs of a reference.
    page_count: Arc<AtomicUsize>,
}

impl PackedBases {
    pub fn new(base_count: u64, page_count: Arc<AtomicUsize>) -> Self {
        Self { pages: vec![OnceLock::new(); (base_count as usize).div_ceil(PAGE_BASE_COUNT)], page_count }
    }

    /// Returns the base at the 0-based `index`, if its page is kept. `read_bases` receives an index and a length.
    #[inline]
    pub fn get_base(&self, index: usize, read_bases: impl FnOnce(u64, usize) -> Vec<u8>) -> Option<u8> {
        let offset = index % PAGE_BASE_COUNT;
        let load_page = || {
            let is_below_limit = self.page_count.fetch_add(1, Relaxed) < MAX_PAGE_COUNT;
            is_below_limit.then(|| pack_bases(&read_bases((index - offset) as u64, PAGE_BASE_COUNT)))?
        };
        let page = self.pages.get(index / PAGE_BASE_COUNT)?.get_or_init(load_page).as_ref()?;
        Some(BASES[usize::from(page[offset / 4] >> (offset % 4 * 2) & 3)])
    }
}

fn pack_bases(bases: &[u8]) -> Option<Box<Page>> {
    let mut page = Box::new([0; PAGE_BASE_COUNT / 4]);
    for (offset, &base) in bases.iter().enumerate() {
        let code = Some(base >> 1 & 3).filter(|&code| BASES[usize::from(code)] == base)?;
        page[offset / 4] |= code << (offset % 4 * 2);
    }
    Some(page)
}
