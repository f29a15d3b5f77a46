//! The fields of a record, independent of its encoding.

use std::borrow::Cow;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::MAX_POSITION;
use fedvar_genome::normalize::SpanFields;
use fedvar_genome::variant::VariantAttributes;
use fedvar_genome::variant_type::VariantClass;
use fedvar_protocol::file::FieldKey;
use smallvec::SmallVec;

use crate::genotypes::{GenotypeError, Genotypes};
use crate::{FormatError, Result};

/// One more than the largest number of ALTs. Longer INFO vectors are cut to this size.
pub(super) const MAX_ALLELE_COUNT: usize = 1 << 16;

/// The fields of a record before FORMAT.
pub(super) trait SiteFields {
    fn position(&self) -> u64;

    fn reference(&self) -> &[u8];

    fn alternates(&self) -> impl Iterator<Item = &[u8]>;

    /// FILTER is `PASS` or `.`.
    fn is_passing(&self) -> bool;

    /// Returns the values of an INFO key (none if it is absent), or `None` if they are not numbers.
    fn parse_info_values(&self, key: FieldKey) -> Option<Vec<Option<i64>>>;

    fn get_info_text(&self, key: FieldKey) -> Option<&[u8]>;

    /// Passes the values of each numeric INFO key that starts with `AC_` to `visit`.
    fn for_each_subset_count(&self, visit: impl FnMut(Vec<Option<i64>>));

    /// Returns INFO/END, unless it is missing or not a position.
    fn parse_end(&self) -> Option<u64>;

    /// Returns the largest FORMAT/LEN, which replaces END in a reference block of VCF 4.5.
    fn parse_block_length(&self) -> Option<u64>;
}

/// One FORMAT field of one sample. It is empty if the sample lacks the field.
pub(super) trait FieldValue: Copy {
    fn is_missing(self) -> bool;

    fn get_number(self, index: usize) -> Option<f64>;
    /// Includes the missing values.
    fn count_values(self) -> usize;

    /// Returns whether `is_selected` holds for any of its numbers that is not missing.
    fn has_number(self, is_selected: fn(f64) -> bool) -> bool;

    /// Returns the allele indexes of a valid GT, and whether its last one is phased.
    fn parse_genotype(self) -> (SmallVec<[Option<u16>; 2]>, bool);

    /// Does [`Self::parse_genotype`] for two called alleles in their shortest encoding.
    fn parse_short_diploid_call(self) -> Option<([u16; 2], bool)>;
}

impl FieldValue for &[u8] {
    #[inline(always)]
    fn is_missing(self) -> bool {
        matches!(self, [] | [b'.'])
    }

    #[inline(always)]
    fn get_number(self, index: usize) -> Option<f64> {
        let mut text = self;
        for _ in 0..index {
            text = &text[text.iter().position(|&byte| byte == b',')? + 1..];
        }
        match *text {
            [first @ b'0'..=b'9', second @ b'0'..=b'9'] | [first @ b'0'..=b'9', second @ b'0'..=b'9', b',', ..] => {
                Some((10 * (first - b'0') + (second - b'0')).into())
            }
            _ => parse_number(text.split(|&byte| byte == b',').next()?)?,
        }
    }

    #[inline(always)]
    fn count_values(self) -> usize {
        1 + self.iter().filter(|&&byte| byte == b',').count()
    }

    fn has_number(self, is_selected: fn(f64) -> bool) -> bool {
        self.split(|&byte| byte == b',').filter_map(|text| parse_number(text)?).any(is_selected)
    }

    fn parse_genotype(self) -> (SmallVec<[Option<u16>; 2]>, bool) {
        let is_separator = |byte: &u8| matches!(byte, b'/' | b'|');
        let alleles = self.split(is_separator).filter(|text| !text.is_empty());
        let is_phased = self.iter().copied().rfind(is_separator) == Some(b'|');
        (alleles.map(|text| text.get_number(0).map(|index| index as u16)).collect(), is_phased)
    }

    #[inline(always)]
    fn parse_short_diploid_call(self) -> Option<([u16; 2], bool)> {
        let &[first @ b'0'..=b'9', separator @ (b'/' | b'|'), second @ b'0'..=b'9'] = self else { return None };
        Some(([first, second].map(|digit| (digit - b'0').into()), separator == b'|'))
    }
}

/// The FORMAT fields of one sample.
pub(super) trait SampleColumn {
    type Value: FieldValue;

    /// Returns `None` if the record lacks `key`.
    fn get_value(&self, key: FieldKey) -> Option<Self::Value>;

    #[inline(always)]
    fn get_number(&self, key: FieldKey, index: usize) -> Option<f64> {
        self.get_value(key)?.get_number(index)
    }
}

/// The index of each FORMAT key among the fields of a record. Consecutive records usually share it.
#[derive(Clone)]
pub(super) struct FormatKeys {
    /// One bit for each key of the record.
    mask: u64,
    indexes: [u32; FieldKey::COUNT],
    /// The record has a field that decoding does not read.
    pub has_other_keys: bool,
}

impl Default for FormatKeys {
    fn default() -> Self {
        Self { mask: 0, indexes: [0; FieldKey::COUNT], has_other_keys: false }
    }
}

impl FormatKeys {
    pub fn new(field_count: usize, find_index: impl Fn(FieldKey) -> Option<usize>) -> Self {
        let mut keys = Self::default();
        for (key, index) in FieldKey::iter_format_keys().filter_map(|key| Some((key, find_index(key)?))) {
            keys.indexes[key as usize] = index as u32;
            keys.mask |= 1 << key as u32;
        }
        Self { has_other_keys: field_count > keys.mask.count_ones() as usize, ..keys }
    }

    #[inline(always)]
    pub fn get_index(&self, key: FieldKey) -> Option<usize> {
        self.contains_any(&[key]).then(|| self.indexes[key as usize] as usize)
    }

    #[inline(always)]
    pub fn contains_any(&self, keys: &[FieldKey]) -> bool {
        keys.iter().fold(0, |mask, &key| mask | 1 << key as u32) & self.mask != 0
    }
}

/// The limits below which [`SampleFields::search_small_numbers`] finds a number from its first digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NumberLimit {
    One,
    Ten,
    Twenty,
}

impl NumberLimit {
    pub const fn get_value(self) -> u8 {
        [1, 10, 20][self as usize]
    }
}

/// The FORMAT fields of a record.
pub(super) trait SampleFields {
    type Column: SampleColumn;

    fn get_keys(&self) -> &FormatKeys;

    #[inline(always)]
    fn has_key(&self, key: FieldKey) -> bool {
        self.get_keys().contains_any(&[key])
    }

    /// Scans GT or LGT into `genotypes`, and returns whether the record has `key`. It checks the number of columns.
    fn scan_genotypes(&self, key: FieldKey, genotypes: &mut Genotypes) -> Result<bool, GenotypeError>;

    /// Sets `bitmap` to at least the samples with a field whose first number is below its limit. AD and LAD can be
    /// ignored for a sample with a DP. [`Self::scan_genotypes`] has checked the number of columns.
    fn search_small_numbers(&self, limits: &[(FieldKey, NumberLimit)], bitmap: &mut [u64]);

    /// Passes each column of `bitmap` to `visit`, in ascending order. It follows [`Self::search_small_numbers`].
    fn for_each_column(&self, bitmap: &[u64], visit: impl FnMut(u32, &Self::Column));

    /// Passes each number of `key` that is not missing to `visit`, after its column and its index in that column.
    fn for_each_number(&self, key: FieldKey, visit: impl FnMut(usize, usize, f64));

    /// Passes each positive LEN to `visit`, after its column.
    fn for_each_block_length(&self, mut visit: impl FnMut(usize, u64)) {
        self.for_each_number(FieldKey::BlockLength, |column, _, number| {
            to_position(number).filter(|&length| length > 0).into_iter().for_each(|length| visit(column, length));
        });
    }

    #[inline(always)]
    fn find_max_block_length(&self) -> Option<u64> {
        let mut max_length = None;
        if self.has_key(FieldKey::BlockLength) {
            self.for_each_block_length(|_, length| max_length = max_length.max(Some(length)));
        }
        max_length
    }
}

/// Sets the first `sample_count` bits of `bitmap`, which has no further word.
pub(super) fn select_all_samples(sample_count: usize, bitmap: &mut [u64]) {
    bitmap.fill(u64::MAX);
    bitmap.last_mut().into_iter().for_each(|word| *word >>= sample_count.wrapping_neg() % 64);
}

/// Parses up to 15 decimal digits, which an `f64` holds exactly.
#[inline(always)]
pub(super) fn parse_digits(text: &[u8]) -> Option<u64> {
    let add_digit = |value: u64, digit: &u8| digit.is_ascii_digit().then(|| 10 * value + u64::from(digit - b'0'));
    (1..=15).contains(&text.len()).then(|| text.iter().try_fold(0, add_digit))?
}

/// Returns `Some(None)` for a missing value, as VCF, R and Python write it, and `None` for other text.
#[inline]
pub(super) fn parse_number(text: &[u8]) -> Option<Option<f64>> {
    match parse_digits(text) {
        Some(value) => Some(Some(value as i64 as f64)),
        None if text.is_missing() => Some(None),
        None => parse_other_number(text),
    }
}

#[inline(never)]
fn parse_other_number(text: &[u8]) -> Option<Option<f64>> {
    let text = str::from_utf8(text).ok()?;
    if ["NA", "N/A", "<NA>", "None", "null"].iter().any(|name| text.eq_ignore_ascii_case(name)) {
        return Some(None);
    }
    text.parse::<f64>().ok().map(|number| number.is_finite().then_some(number))
}

pub(super) fn parse_number_list(text: &[u8]) -> Option<Vec<Option<i64>>> {
    let parse_integer = |text| Some(parse_number(text)?.map(|number| number as i64));
    text.split(|&byte| byte == b',').take(MAX_ALLELE_COUNT).map(parse_integer).collect()
}

pub(super) fn to_position(number: f64) -> Option<u64> {
    (number >= 0.0).then(|| (number as u64).min(MAX_POSITION))
}

#[cold]
pub(super) fn describe_invalid_record(position: u64, reason: impl ToString) -> FormatError {
    FormatError::InvalidRecord { position, reason: reason.to_string() }
}

/// Returns whether `alternate` stands for any allele that the record does not list.
#[inline(always)]
pub(super) fn is_unspecified_allele(alternate: &[u8]) -> bool {
    matches!(alternate, b"<NON_REF>" | b"<*>" | b"<X>")
}

/// Returns `<DEL>` for `DEL`, and likewise for other structural types, if INFO has a type or a span beyond REF.
#[inline]
pub(super) fn restore_brackets<'a>(site: &impl SiteFields, alternate: &'a str) -> Cow<'a, str> {
    let is_structural = VariantClass::from_type_name(alternate.get(..4).unwrap_or(alternate)).is_some()
        && (site.get_info_text(FieldKey::Type).is_some()
            || site.parse_end() >= Some(site.position() + site.reference().len() as u64)
            || site.parse_info_values(FieldKey::Length).is_some_and(|lengths| lengths.iter().any(Option::is_some)));
    if is_structural { format!("<{alternate}>").into() } else { alternate.into() }
}

/// Returns INFO/AC of a record whose calls are not counted, or else the highest count in any subset of its people.
/// Tools derive AC=0 and AN=0 from missing genotypes, which is no count.
pub(super) fn parse_allele_counts(site: &impl SiteFields) -> Vec<Option<i64>> {
    let parse_values = |key| site.parse_info_values(key).unwrap_or_default();
    if parse_values(FieldKey::AlleleNumber) == [Some(0)] {
        return Vec::new();
    }
    let mut counts = parse_values(FieldKey::AlleleCount);
    if counts.is_empty() {
        site.for_each_subset_count(|subset_counts| {
            counts.resize(counts.len().max(subset_counts.len()), None);
            counts.iter_mut().zip(subset_counts).for_each(|(count, subset_count)| *count = subset_count.max(*count));
        });
    }
    // A tool that splits a record can copy all its values to each line.
    let is_ambiguous = counts.len() > site.alternates().count() && counts.iter().any(|&count| count != Some(0));
    if is_ambiguous { Vec::new() } else { counts }
}

pub(super) fn parse_end_contig(site: &impl SiteFields) -> Option<&str> {
    str::from_utf8(site.get_info_text(FieldKey::EndContig).filter(|name| parse_number(name) != Some(None))?).ok()
}

pub(super) fn is_same_contig(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(ContigKey::new).map(|key| key.resolve_plink_alias().unwrap_or(key));
    left == right
}

/// The INFO values of a record with a symbolic ALT.
pub(super) struct SymbolicInfo<'a> {
    end: Option<u64>,
    lengths: Vec<Option<i64>>,
    /// It replaces a shorter SVLEN of an insertion.
    insertion_length: Option<u64>,
    declared_type: Option<&'a str>,
    copy_numbers: Vec<Option<i64>>,
}

impl<'a> SymbolicInfo<'a> {
    /// `position_offset` is added to END.
    pub fn parse(site: &'a impl SiteFields, contig_name: &str, position_offset: u64) -> Result<Self> {
        let parse_values = |key: FieldKey| {
            let describe_error =
                || describe_invalid_record(site.position(), format!("INFO/{} is not a number", key.name()));
            site.parse_info_values(key).ok_or_else(describe_error)
        };
        parse_values(FieldKey::End)?;
        let get_text = |key| str::from_utf8(site.get_info_text(key)?).ok();
        let ends_on_contig = parse_end_contig(site).is_none_or(|name| is_same_contig(name, contig_name));
        let insertion_lengths = [FieldKey::InsertionLength, FieldKey::AssembledInsertionLength]
            .map(|key| to_position((*site.parse_info_values(key)?.first()?)? as f64));
        Ok(Self {
            end: site.parse_end().filter(|_| ends_on_contig).map(|end| end + position_offset),
            lengths: parse_values(FieldKey::Length)?,
            insertion_length: insertion_lengths.into_iter().flatten().max(),
            declared_type: get_text(FieldKey::Type),
            copy_numbers: site.parse_info_values(FieldKey::CopyNumber).unwrap_or_default(),
        })
    }

    /// Returns whether the ALT with the symbolic `id` is a `<CNV>` that has as many copies as the reference.
    ///
    /// INFO/CN counts the copies of one allele from VCF 4.4, and of both before. Only a list shows the former.
    pub fn is_copy_neutral(&self, id: &str, alternate_index: usize, alternate_count: usize) -> bool {
        let has_allele_copy_numbers =
            self.copy_numbers.len() == alternate_count && self.copy_numbers.iter().any(|&number| number != Some(1));
        let is_neutral_allele = has_allele_copy_numbers && self.copy_numbers[alternate_index] == Some(1);
        id == "CNV" && (is_neutral_allele || matches!(self.declared_type, Some("NEUTR" | "NEUTRAL")))
    }

    /// Returns the values that apply to the ALT with the symbolic `id`.
    pub fn get_fields(&self, id: &str, alternate_index: usize, alternate_count: usize) -> SpanFields {
        let length = self.lengths.get(if self.lengths.len() == 1 { 0 } else { alternate_index }).copied().flatten();
        let length = length.map(|length| length.unsigned_abs().min(MAX_POSITION));
        SpanFields {
            end: self.end,
            length,
            is_length_per_allele: alternate_count > 1 && self.lengths.len() == alternate_count,
            attributes: VariantAttributes::from_info(id, self.declared_type, length.max(self.insertion_length)),
        }
    }
}
