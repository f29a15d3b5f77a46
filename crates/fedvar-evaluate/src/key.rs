//! The encoding of a variant at the start of a row: a flag byte, the distance from the previous position,
//! and the alleles unless the flags hold them.

use compact_str::CompactString;
use fedvar_genome::ambiguity::{compute_repeat_extension, select_affected_bases};
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::possible_interval::{POSSIBLE_ROW_PREFIX, PossibleInterval, PossibleKey};
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use fedvar_genome::varint::{read_byte_string, read_varint, write_byte_string, write_varint};

use crate::line_facts::compute_hash;

/// The high four bits of the flag byte hold REF and ALT as [`pack_bases`] encodes them.
const IS_SNV: u8 = 1;
const HAS_ATTRIBUTES: u8 = 2;
/// Bits 2 and 3 belong to the row's format.
const ROW_FLAGS_SHIFT: u8 = 2;

const BASES: [&str; 4] = ["A", "C", "G", "T"];

/// Returns the indexes of `reference` and `alternate` into `ACGT` in bits 4-5 and 6-7, if both are one such base.
#[inline]
pub fn pack_bases(reference: &str, alternate: &str) -> Option<u8> {
    let find_base = |allele: &str| {
        let &[base] = allele.as_bytes() else { return None };
        let index = (base >> 1 ^ base >> 2) & 3;
        (b"ACGT"[usize::from(index)] == base).then_some(index)
    };
    Some(find_base(reference)? << 4 | find_base(alternate)? << 6)
}

/// Returns the REF and ALT that [`pack_bases`] put in `flags`.
#[inline]
pub fn unpack_bases(flags: u8) -> (&'static str, &'static str) {
    (BASES[usize::from(flags >> 4 & 3)], BASES[usize::from(flags >> 6)])
}

/// The REF and the ALT of an SNV, as indexes into `ACGT` in two bits each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bases(u8);

impl Bases {
    /// Only the low four bits of `code` count.
    #[inline(always)]
    pub(crate) fn from_code(code: u8) -> Self {
        Self(code & 15)
    }

    #[inline(always)]
    pub(crate) fn to_code(self) -> u8 {
        self.0
    }

    /// Returns the [`RowKey::compute_code`] of the SNV.
    #[inline(always)]
    pub(crate) fn to_row_code(self) -> u64 {
        let get_base = |index: u8| u64::from(u32::from_le_bytes(*b"ACGT") >> (8 * (index & 3)) & 0xff);
        (get_base(self.0) << 8 | get_base(self.0 >> 2)) << 8 | 0x11
    }

    /// Does [`RowKey::decode`], or returns `None` unless the key is an SNV without attributes and row flags.
    #[inline(always)]
    pub(crate) fn decode_plain_key(input: &mut &[u8], position: &mut u64) -> Option<Self> {
        let flags = *input.split_off_first().filter(|&&flags| flags & 15 == IS_SNV)?;
        *position = position.checked_add(read_varint(input)?)?;
        Some(Self(flags >> 4))
    }
}

/// Returns `None` unless `input` starts with a string that is not empty.
#[inline(always)]
fn read_allele<'a>(input: &mut &'a [u8]) -> Option<&'a str> {
    match read_byte_string(input)? {
        [] => None,
        bytes if bytes.iter().fold(0, |bits, byte| bits | byte).is_ascii() => {
            // SAFETY: ASCII is valid UTF-8. The general check takes several times as long for a short allele.
            Some(unsafe { str::from_utf8_unchecked(bytes) })
        }
        bytes => str::from_utf8(bytes).ok(),
    }
}

/// A variant that borrows its alleles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowKey<'a> {
    pub span: Interval,
    pub reference: &'a str,
    pub alternate: &'a str,
    pub attributes: VariantAttributes,
}

impl<'a> RowKey<'a> {
    #[inline]
    pub fn new(variant: &'a Variant, attributes: VariantAttributes) -> Self {
        Self { span: variant.span(), reference: &variant.reference, alternate: &variant.alternate, attributes }
    }

    #[inline(always)]
    pub(crate) fn from_bases(position: u64, bases: Bases) -> Self {
        let (reference, alternate) = unpack_bases(bases.0 << 4);
        Self { span: Interval::new(position, position), reference, alternate, attributes: VariantAttributes::default() }
    }

    /// Returns the bases from which [`Self::from_bases`] builds this key, if there are any.
    #[inline(always)]
    pub(crate) fn find_bases(&self) -> Option<Bases> {
        let is_plain = self.span.start == self.span.end && self.attributes == VariantAttributes::default();
        pack_bases(self.reference, self.alternate).filter(|_| is_plain).map(|flags| Bases(flags >> 4))
    }

    /// Returns the key that a record of the normalized `variant` has if its INFO is empty.
    pub fn from_query(variant: &'a Variant, sequence: Option<&dyn ContigSequence>) -> Self {
        Self::new(variant, VariantAttributes::from_repeat_extension(compute_repeat_extension(variant, sequence)))
    }

    /// Returns a key that [`Self::is_invariant`].
    pub fn from_invariant_span(span: Interval) -> Self {
        Self { span, reference: "N", alternate: "N", attributes: VariantAttributes::default() }
    }

    /// See [`fedvar_genome::ambiguity::compute_certain_interval`].
    #[inline(always)]
    pub fn get_certain_interval(&self) -> Interval {
        self.attributes.extend_span(self.span)
    }

    /// See [`fedvar_genome::ambiguity::compute_affected_bases`].
    #[inline]
    pub fn get_affected_bases(&self) -> Interval {
        select_affected_bases(self.get_certain_interval(), self.reference, self.alternate)
    }

    #[inline]
    pub fn to_variant(&self) -> Variant {
        let (reference, alternate) = (CompactString::new(self.reference), CompactString::new(self.alternate));
        Variant { position: self.span.start, reference, alternate, end: self.span.end }
    }

    /// Returns whether it has attributes from INFO, in which two records of the variant can differ.
    #[inline]
    pub(crate) fn has_info(&self) -> bool {
        self.attributes != VariantAttributes::default() && !self.attributes.has_repeat()
    }

    /// Such a line stands for consecutive records with the ALT `.` and equal calls.
    #[inline]
    pub fn is_invariant(&self) -> bool {
        self.reference == self.alternate
    }

    /// Returns whether it [`Self::is_invariant`], or has only the ALT `*`. Such a line adds to tracks, and has no row.
    #[inline]
    pub fn has_no_variant(&self) -> bool {
        self.is_invariant() || self.alternate == "*"
    }

    /// Returns the bases at which a missing call on its line applies. They are those of the affected bases for which
    /// a read finds the line, so without a reference they lack the base after an insertion.
    pub(crate) fn get_marked_bases(&self) -> Interval {
        let bases = if self.has_no_variant() { self.span } else { self.get_affected_bases() };
        bases.intersect(self.get_certain_interval()).unwrap_or(self.span)
    }

    /// Returns the bases that it removes, if it is a deletion.
    pub(crate) fn get_deleted_bases(&self) -> Option<Interval> {
        use VariantClass::*;
        let class = VariantClass::from_alleles(self.reference, self.alternate, self.attributes);
        matches!(class, ShortDeletion | LongDeletion | SymbolicDeletion)
            .then(|| select_affected_bases(self.span, self.reference, self.alternate))
    }

    /// Returns whether it is a deletion of all of `bases`.
    pub(crate) fn deletes_bases(&self, bases: Interval) -> bool {
        self.get_deleted_bases().is_some_and(|deleted_bases| deleted_bases.contains(bases))
    }

    /// Returns whether the row is no variant, but a [`PossibleInterval`] or a [`crate::RepeatRow`].
    #[inline(always)]
    pub fn is_possible(&self) -> bool {
        self.alternate.starts_with(POSSIBLE_ROW_PREFIX)
    }

    #[inline]
    pub fn parse_possible(&self) -> Option<PossibleKey> {
        PossibleKey::parse(self.span, self.alternate)
    }

    /// Returns the possible interval that the row spans, unless `pass_only` leaves its record out.
    pub(crate) fn get_possible_interval(&self, pass_only: bool) -> Option<PossibleInterval> {
        let key = self.parse_possible()?;
        (key.origin.is_none() && (key.is_passing || !pass_only)).then_some(key.possible)
    }

    /// Returns a key that is ordered as [`Variant`] is.
    #[inline]
    pub fn sort_key(&self) -> (u64, &'a str, &'a str, u64) {
        (self.span.start, self.reference, self.alternate, self.span.end)
    }

    /// Compares the [`Self::sort_key`]s, without a library call for short alleles.
    #[inline]
    pub(crate) fn compare(&self, other: &Self) -> std::cmp::Ordering {
        (self.span.start.cmp(&other.span.start))
            .then_with(|| self.reference.bytes().cmp(other.reference.bytes()))
            .then_with(|| self.alternate.bytes().cmp(other.alternate.bytes()))
            .then(self.span.end.cmp(&other.span.end))
    }

    /// Returns a number that identifies the variant among those at its position, or 0 if it is too long for that.
    #[inline(always)]
    pub fn compute_code(&self) -> u64 {
        let (reference, alternate) = (self.reference.as_bytes(), self.alternate.as_bytes());
        let append_byte = |code, &byte: &u8| code << 8 | u64::from(byte);
        let lengths = (reference.len() << 4 | alternate.len()) as u64;
        match (reference, alternate) {
            _ if self.span.end - self.span.start + 1 != reference.len() as u64 => 0,
            ([reference], [alternate]) => append_byte((*reference).into(), alternate) << 8 | lengths,
            _ if reference.len() + alternate.len() > 7 => 0,
            _ => reference.iter().chain(alternate).fold(0, append_byte) << 8 | lengths,
        }
    }

    /// Returns the type that decides coverage. It ignores the attributes, so that all datasets agree on it.
    #[inline(always)]
    pub fn classify(&self) -> TypeSet {
        match pack_bases(self.reference, self.alternate) {
            Some(_) => VariantClass::Snv.into(),
            None => TypeSet::for_coverage(self.reference, self.alternate),
        }
    }

    /// Returns a hash of the variant that is equal on every node.
    pub fn compute_hash(&self) -> u64 {
        let [start, end] = [self.span.start, self.span.end].map(u64::to_le_bytes);
        compute_hash([&start, &end, self.reference.as_bytes(), b"\t", self.alternate.as_bytes()])
    }

    /// Appends the key with two bits of `row_flags`, and sets `position`, the previous key's, to its own.
    #[inline(always)]
    pub fn encode(&self, row_flags: u8, position: &mut u64, output: &mut Vec<u8>) {
        let Self { span, reference, alternate, attributes } = *self;
        let bases = pack_bases(reference, alternate).filter(|_| span.start == span.end);
        let attribute_bits = attributes.to_bits();
        let attribute_flag = if attribute_bits == 0 { 0 } else { HAS_ATTRIBUTES };
        output.push(bases.map_or(0, |bits| IS_SNV | bits) | attribute_flag | row_flags << ROW_FLAGS_SHIFT);
        write_varint(span.start - std::mem::replace(position, span.start), output);
        if bases.is_none() {
            write_byte_string(reference.as_bytes(), output);
            write_byte_string(alternate.as_bytes(), output);
            write_varint(span.end - span.start, output);
        }
        if attribute_bits != 0 {
            write_varint(attribute_bits, output);
        }
    }

    /// Reads the key and the row flags that [`Self::encode`] wrote, or returns `None` if they are malformed.
    #[inline(always)]
    pub fn decode(input: &mut &'a [u8], position: &mut u64) -> Option<(Self, u8)> {
        let flags = *input.split_off_first()?;
        *position = position.checked_add(read_varint(input)?)?;
        let (reference, alternate, end) = if flags & IS_SNV != 0 {
            let (reference, alternate) = unpack_bases(flags);
            (reference, alternate, *position)
        } else {
            (read_allele(input)?, read_allele(input)?, position.checked_add(read_varint(input)?)?)
        };
        let attributes = match flags & HAS_ATTRIBUTES {
            0 => VariantAttributes::default(),
            _ => VariantAttributes::from_bits(read_varint(input)?),
        };
        let key = Self { span: Interval::new(*position, end), reference, alternate, attributes };
        (end <= MAX_SPAN_END).then_some((key, flags >> ROW_FLAGS_SHIFT & 3))
    }
}

/// A span can end at a position plus a length.
const MAX_SPAN_END: u64 = 4 * fedvar_genome::interval::MAX_POSITION;

/// Maps small magnitudes of either sign to small numbers.
#[inline]
pub fn encode_zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

#[inline]
pub fn decode_zigzag(code: u64) -> i64 {
    (code >> 1) as i64 ^ -((code & 1) as i64)
}
