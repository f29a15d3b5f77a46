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

/// Passes each column with a FORMAT field whose first three bytes satisfy `is_candidate` to `visit`, after its index.
/// A tab precedes each column of `text`. `is_candidate` must have no branches, so that the search is vectorized.
#[inline]
pub(super) fn for_each_candidate_column(
    text: &[u8],
    is_candidate: impl Fn([u8; 3]) -> bool,
    mut visit: impl FnMut(usize, &[u8]),
) {
    const CHUNK_SIZE: usize = 32;
    let precedes_candidate =
        |[separator, rest @ ..]: [u8; 4]| ((separator == b':') | (separator == b'\t')) & is_candidate(rest);
    let has_candidate = |chunk: &[u8; CHUNK_SIZE + 3]| {
        (0..CHUNK_SIZE).fold(false, |has_candidate, index| {
            has_candidate | precedes_candidate([chunk[index], chunk[index + 1], chunk[index + 2], chunk[index + 3]])
        })
    };
    let read_bytes = |offset: usize| std::array::from_fn(|index| text.get(offset + index).copied().unwrap_or(b'\t'));
    let (mut end, mut column_count) = (0, 0);
    loop {
        let mut offset = end;
        while text[offset..].first_chunk().is_some_and(|chunk| !has_candidate(chunk)) {
            offset += CHUNK_SIZE;
        }
        let Some(offset) = (offset..text.len()).find(|&offset| precedes_candidate(read_bytes(offset))) else { return };
        column_count += memchr::memchr_iter(b'\t', &text[end..=offset]).count();
        let Some(start) = memchr::memrchr(b'\t', &text[..=offset]).map(|tab_offset| tab_offset + 1) else { return };
        end = memchr::memchr(b'\t', &text[start..]).map_or(text.len(), |size| start + size);
        visit(column_count - 1, &text[start..end]);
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
    fn candidate_columns_equal_those_of_a_bytewise_split() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for _ in 0..20_000 {
            let mut text = vec![b'\t'];
            text.extend((0..random.random_range(0..200)).map(|_| b"\t::0123456789,"[random.random_range(0..14)]));
            let has_candidate = |column: &[u8]| column.split(|&byte| byte == b':').any(|field| field.starts_with(b"0"));
            let columns = text.split(|&byte| byte == b'\t').skip(1).enumerate();
            let mut expected = columns.filter(|&(_, column)| has_candidate(column));
            let check_column = |index, column: &[u8]| assert_eq!(Some((index, column)), expected.next(), "{text:?}");
            for_each_candidate_column(&text, |[first, ..]| first == b'0', check_column);
            assert_eq!(expected.next(), None, "{text:?}");
        }
    }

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
