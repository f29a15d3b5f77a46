//! Splits a VCF line at tabs. One vector pass finds the ends of the short columns before INFO.

/// Iterates over the columns of a text in which a tab precedes each column.
pub(super) struct ColumnSplitter<'a> {
    text: &'a [u8],
    /// The offset of the tab before the next column, or the size of `text`.
    offset: usize,
    /// The tabs after `offset` in a prefix of `text`, one bit for each byte.
    tab_mask: u64,
}

impl<'a> ColumnSplitter<'a> {
    /// Returns `None` unless `text` starts with a tab.
    #[inline]
    pub fn new(text: &'a [u8]) -> Option<Self> {
        let chunks = text.as_chunks().0.iter().take(4).enumerate();
        let tab_mask = chunks.fold(0, |mask, (index, chunk)| mask | u64::from(match_tabs(chunk)) << (16 * index));
        text.starts_with(b"\t").then_some(Self { text, offset: 0, tab_mask: tab_mask & !1 })
    }

    /// Returns the unread columns, each with its tab.
    pub fn remainder(&self) -> &'a [u8] {
        &self.text[self.offset..]
    }
}

impl<'a> Iterator for ColumnSplitter<'a> {
    type Item = &'a [u8];

    #[inline(always)]
    fn next(&mut self) -> Option<&'a [u8]> {
        let start = self.offset + 1;
        if self.tab_mask != 0 {
            self.offset = self.tab_mask.trailing_zeros() as usize;
            self.tab_mask &= self.tab_mask - 1;
        } else {
            self.offset = memchr::memchr(b'\t', self.text.get(start..)?).map_or(self.text.len(), |size| start + size);
        }
        Some(&self.text[start..self.offset])
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn match_tabs(bytes: &[u8; 16]) -> u16 {
    use std::arch::x86_64::*;
    // SAFETY: every x86-64 CPU has SSE2, `bytes` has 16 readable bytes, and the load needs no alignment.
    unsafe {
        _mm_movemask_epi8(_mm_cmpeq_epi8(_mm_loadu_si128(bytes.as_ptr().cast()), _mm_set1_epi8(b'\t' as i8))) as u16
    }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline]
fn match_tabs(bytes: &[u8; 16]) -> u16 {
    bytes.iter().enumerate().fold(0, |mask, (index, &byte)| mask | u16::from(byte == b'\t') << index)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn columns_equal_those_of_a_bytewise_split() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for _ in 0..20_000 {
            let (size, tab_interval) = (random.random_range(0..150), random.random_range(1..40));
            let mut text = vec![b'\t'];
            text.extend((0..size).map(|_| if random.random_ratio(1, tab_interval) { b'\t' } else { random.random() }));
            assert!(ColumnSplitter::new(&text).unwrap().eq(text.split(|&byte| byte == b'\t').skip(1)), "{text:?}");
        }
    }
}
