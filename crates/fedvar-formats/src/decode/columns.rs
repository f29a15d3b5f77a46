//! Splits a VCF line at tabs, and a sample's column at colons, from one mask for each vector of bytes.

use super::vectors::{VECTOR_SIZE, match_bytes, with_padding};

/// It holds GT, AD, DP and GQ of most calls.
const COLUMN_PREFIX_SIZE: usize = 32;

/// A text, and the bytes after it, which let a vector load pass its end.
#[derive(Clone, Copy)]
pub(super) struct PaddedText<'a> {
    buffer: &'a [u8],
    size: usize,
}

impl<'a> PaddedText<'a> {
    /// The text is the first `size` bytes of `buffer`.
    #[inline(always)]
    pub fn new(buffer: &'a [u8], size: usize) -> Self {
        Self { buffer, size }
    }

    #[inline(always)]
    pub fn as_bytes(self) -> &'a [u8] {
        &self.buffer[..self.size]
    }

    /// Removes the first `size` bytes.
    #[inline(always)]
    pub fn skip(self, size: usize) -> Self {
        Self { buffer: &self.buffer[size..], size: self.size - size }
    }

    #[inline(always)]
    pub fn truncate(self, size: usize) -> Self {
        Self { size: self.size.min(size), ..self }
    }

    /// Returns a mask of the tabs among the first `N` bytes. It also has the end of the text, if that is among them.
    #[inline(always)]
    fn match_column_ends<const N: usize>(self) -> u64 {
        let tabs = with_padding::<N, _>(self.buffer, |bytes| match_bytes(bytes, b'\t'..=b'\t'));
        if self.size < N { tabs & ((1 << self.size) - 1) | 1 << self.size } else { tabs }
    }
}

/// Iterates over the columns of a text in which a tab precedes each column.
#[derive(Clone)]
pub(super) struct ColumnSplitter<'a> {
    text: PaddedText<'a>,
    /// The offset of the tab before the next column, or the size of `text`.
    offset: usize,
    /// The ends of the unread columns in the vector at `vector_offset`.
    end_mask: u64,
    vector_offset: usize,
}

impl<'a> ColumnSplitter<'a> {
    /// Returns `None` unless `text` starts with a tab.
    #[inline(always)]
    pub fn new(text: PaddedText<'a>) -> Option<Self> {
        let end_mask = text.match_column_ends::<VECTOR_SIZE>() & !1;
        (text.as_bytes().first() == Some(&b'\t')).then_some(Self { text, offset: 0, end_mask, vector_offset: 0 })
    }

    /// Returns the unread columns, each with its tab.
    #[inline(always)]
    pub fn remainder(&self) -> PaddedText<'a> {
        self.text.skip(self.offset)
    }
}

impl<'a> Iterator for ColumnSplitter<'a> {
    type Item = &'a [u8];

    #[inline(always)]
    fn next(&mut self) -> Option<&'a [u8]> {
        while self.end_mask == 0 {
            if self.offset == self.text.size {
                return None;
            }
            self.vector_offset += VECTOR_SIZE;
            self.end_mask = self.text.skip(self.vector_offset).match_column_ends::<VECTOR_SIZE>();
        }
        let start = self.offset + 1;
        self.offset = self.vector_offset + self.end_mask.trailing_zeros() as usize;
        self.end_mask &= self.end_mask - 1;
        Some(&self.text.buffer[start..self.offset])
    }
}

/// The fields of the column that starts a text.
#[derive(Clone, Copy)]
pub(super) struct ColumnFields<'a> {
    text: PaddedText<'a>,
    /// The first byte of each field that starts in the prefix, and the byte after the column's end.
    start_mask: u64,
    /// The column ends in the prefix.
    is_short: bool,
}

impl<'a> ColumnFields<'a> {
    #[inline(always)]
    pub fn new(text: PaddedText<'a>) -> Self {
        let column_ends = text.match_column_ends::<COLUMN_PREFIX_SIZE>();
        let colons = with_padding::<COLUMN_PREFIX_SIZE, _>(text.buffer, |bytes| match_bytes(bytes, b':'..=b':'));
        let field_ends = (colons | column_ends) & (column_ends ^ column_ends.wrapping_sub(1));
        Self { text, start_mask: field_ends << 1 | 1, is_short: column_ends != 0 }
    }

    /// Returns the field at `index`, which is empty if the column has fewer.
    #[inline(always)]
    pub fn get_field(&self, index: usize) -> &'a [u8] {
        let starts = (0..index.min(64)).fold(self.start_mask, |mask, _| mask & mask.wrapping_sub(1));
        match starts & starts.wrapping_sub(1) {
            0 if self.is_short => &[],
            0 => self.find_distant_field(index),
            next_starts => {
                &self.text.buffer[starts.trailing_zeros() as usize..next_starts.trailing_zeros() as usize - 1]
            }
        }
    }

    #[inline(never)]
    fn find_distant_field(&self, index: usize) -> &'a [u8] {
        let text = self.text.as_bytes();
        let column = &text[..memchr::memchr(b'\t', text).unwrap_or(text.len())];
        column.split(|&byte| byte == b':').nth(index).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn columns_and_fields_equal_those_of_a_bytewise_split() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for _ in 0..20_000 {
            let (size, tab_interval) = (random.random_range(0..200), random.random_range(1..90));
            let mut buffer = vec![b'\t'];
            buffer.extend((0..size).map(|_| match random.random_range(0..tab_interval) {
                0 => b'\t',
                number if number % 7 == 1 => b':',
                _ => random.random(),
            }));
            let text = PaddedText::new(&buffer, random.random_range(1..=buffer.len()));
            let mut columns = text.as_bytes().split(|&byte| byte == b'\t').skip(1);
            assert!(ColumnSplitter::new(text).unwrap().eq(columns.clone()), "{buffer:?}");
            let (fields, mut expected) =
                (ColumnFields::new(text.skip(1)), columns.next().unwrap().split(|&byte| byte == b':'));
            for index in 0..20 {
                assert_eq!(fields.get_field(index), expected.next().unwrap_or_default(), "{buffer:?}");
            }
        }
    }
}
