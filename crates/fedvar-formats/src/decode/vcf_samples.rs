//! The FORMAT column and the sample columns of a VCF line.

use std::cell::{Cell, RefCell};

use fedvar_protocol::file::FieldKey;
use smallvec::SmallVec;

use super::columns::{ColumnFields, ColumnSplitter, PaddedText};
use super::fields::{FormatKeys, NumberLimit, SampleColumn, SampleFields, parse_number, select_all_samples};
use super::number_search::{ColumnIndex, MAX_FIELD_COUNT};
use crate::genotypes::{GenotypeError, Genotypes};

/// A gVCF alternates between the FORMAT of its blocks and a few of its variants.
const MAX_CACHED_FORMAT_COUNT: usize = 8;

/// What consecutive lines share.
#[derive(Default)]
pub(super) struct SampleParser {
    formats: Vec<(Box<[u8]>, FormatKeys)>,
    scratch: RefCell<SearchScratch>,
}

#[derive(Default)]
struct SearchScratch {
    index: ColumnIndex,
    offsets: Vec<(u32, u32)>,
}

impl SampleParser {
    /// The next of `columns` is FORMAT.
    #[inline(always)]
    pub fn parse_samples<'a>(&'a mut self, mut columns: ColumnSplitter<'a>, sample_count: usize) -> VcfSamples<'a> {
        let format = columns.next().unwrap_or_default();
        let index = self.formats.iter().position(|(other, _)| **other == *format);
        let index = index.unwrap_or_else(|| self.add_format(format));
        let text = columns.remainder();
        let has_one_column = sample_count == 1 && columns.next().is_some() && columns.next().is_none();
        VcfSamples {
            keys: &self.formats[index].1,
            columns: if has_one_column { text } else { strip_excess_tabs(text, sample_count) },
            sample_count,
            has_one_column,
            is_counted: has_one_column.into(),
            scratch: &self.scratch,
        }
    }

    #[inline(never)]
    fn add_format(&mut self, format: &[u8]) -> usize {
        if self.formats.len() == MAX_CACHED_FORMAT_COUNT {
            self.formats.clear();
        }
        let names = || format.split(|&byte| byte == b':');
        let keys = FormatKeys::new(names().count(), |key| names().position(|name| name == key.name().as_bytes()));
        self.formats.push((format.into(), keys));
        self.formats.len() - 1
    }
}

/// Removes the tabs that end `columns`, except those of empty columns among the first `sample_count`.
#[inline]
fn strip_excess_tabs(columns: PaddedText<'_>, sample_count: usize) -> PaddedText<'_> {
    let text = columns.as_bytes();
    let trailing_count = text.iter().rev().take_while(|&&byte| byte == b'\t').count();
    if trailing_count == 0 {
        return columns;
    }
    let excess_count = memchr::memchr_iter(b'\t', text).count().saturating_sub(sample_count);
    columns.truncate(text.len() - trailing_count.min(excess_count))
}

pub(super) struct VcfSamples<'a> {
    keys: &'a FormatKeys,
    /// A tab precedes each column.
    columns: PaddedText<'a>,
    sample_count: usize,
    /// The line and the header have one sample.
    has_one_column: bool,
    /// The line is known to have `sample_count` columns.
    is_counted: Cell<bool>,
    scratch: &'a RefCell<SearchScratch>,
}

impl VcfSamples<'_> {
    /// Fails unless the line has the samples of the header. A line of a sites-only file can end with white space.
    #[inline]
    pub fn check_line_end(&self) -> Result<(), GenotypeError> {
        let is_blank = self.sample_count == 0 && self.columns.as_bytes().trim_ascii().is_empty();
        if is_blank { Ok(()) } else { self.require_column_count() }
    }

    #[inline]
    fn require_column_count(&self) -> Result<(), GenotypeError> {
        if self.is_counted.get() {
            return Ok(());
        }
        let (actual, expected) = (memchr::memchr_iter(b'\t', self.columns.as_bytes()).count(), self.sample_count);
        self.is_counted.set(actual == expected);
        if actual == expected { Ok(()) } else { Err(GenotypeError::ColumnCount { actual, expected }) }
    }

    #[inline(never)]
    fn search_columns(&self, limits: &[(FieldKey, NumberLimit)], bitmap: &mut [u64]) {
        let mut field_limits = SmallVec::<[_; 16]>::new();
        bitmap.fill(0);
        for (index, limit) in limits.iter().filter_map(|&(key, limit)| Some((self.keys.get_index(key)?, limit))) {
            if index < MAX_FIELD_COUNT {
                field_limits.resize(field_limits.len().max(index + 1), None);
                field_limits[index] = Some(limit);
            } else {
                select_all_samples(self.sample_count, bitmap);
            }
        }
        self.scratch.borrow_mut().index.search_numbers(self.columns.as_bytes(), &field_limits, bitmap);
    }
}

pub(super) struct VcfColumn<'a> {
    keys: &'a FormatKeys,
    fields: ColumnFields<'a>,
}

impl<'a> SampleColumn for VcfColumn<'a> {
    type Value = &'a [u8];

    #[inline(always)]
    fn get_value(&self, key: FieldKey) -> Option<&'a [u8]> {
        Some(self.fields.get_field(self.keys.get_index(key)?))
    }
}

impl<'a> SampleFields for VcfSamples<'a> {
    type Column = VcfColumn<'a>;

    #[inline(always)]
    fn get_keys(&self) -> &FormatKeys {
        self.keys
    }

    #[inline(always)]
    fn scan_genotypes(&self, key: FieldKey, genotypes: &mut Genotypes) -> Result<bool, GenotypeError> {
        let text = self.columns.as_bytes();
        match self.keys.get_index(key).filter(|_| self.sample_count > 0) {
            None => return self.require_column_count().map(|()| false),
            Some(0) if self.has_one_column => genotypes.scan_only_column(&text[1..])?,
            Some(key_index) => genotypes.scan_text(text, key_index)?,
        }
        self.is_counted.set(true);
        Ok(true)
    }

    #[inline(always)]
    fn search_small_numbers(&self, limits: &[(FieldKey, NumberLimit)], bitmap: &mut [u64]) {
        if self.has_one_column { bitmap[0] = 1 } else { self.search_columns(limits, bitmap) }
    }

    #[inline(always)]
    fn for_each_column(&self, bitmap: &[u64], mut visit: impl FnMut(u32, &Self::Column)) {
        let mut scratch = self.scratch.borrow_mut();
        let SearchScratch { index, offsets } = &mut *scratch;
        let offsets = if self.has_one_column {
            &[(0, 1)][..bitmap[0] as usize]
        } else {
            offsets.clear();
            index.locate_columns(bitmap, offsets);
            &offsets[..]
        };
        for &(column, offset) in offsets {
            visit(
                column,
                &VcfColumn { keys: self.keys, fields: ColumnFields::new(self.columns.skip(offset as usize)) },
            );
        }
    }

    fn for_each_number(&self, key: FieldKey, mut visit: impl FnMut(usize, usize, f64)) {
        let Some(key_index) = self.keys.get_index(key) else { return };
        let samples = self.columns.as_bytes().split(|&byte| byte == b'\t').skip(1).take(self.sample_count);
        for (column, fields) in samples.enumerate() {
            let values = fields.split(|&byte| byte == b':').nth(key_index).unwrap_or_default();
            for (index, text) in values.split(|&byte| byte == b',').enumerate() {
                if let Some(number) = parse_number(text).flatten() {
                    visit(column, index, number);
                }
            }
        }
    }
}
