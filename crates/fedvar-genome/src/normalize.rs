//! Trimming and left-alignment of alleles. Files and queries use the same functions.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::ambiguity::compute_repeat_extension;
use crate::breakend::Breakend;
use crate::interval::Interval;
use crate::variant::{Variant, VariantAttributes};
use crate::variant_type::VariantClass;

/// The bases of one contig.
pub trait ContigSequence: Send + Sync {
    fn base_count(&self) -> u64;

    /// Returns the upper-case base at the 1-based `position`, or `None` outside the contig.
    fn get_base(&self, position: u64) -> Option<u8>;

    /// Returns the `length` upper-case bases after `position`, or fewer at the contig's end.
    fn read_bases_after(&self, position: u64, length: usize) -> Vec<u8> {
        (1..=length as u64).map_while(|offset| self.get_base(position.checked_add(offset)?)).collect()
    }
}

/// A contig in memory.
impl ContigSequence for Vec<u8> {
    fn base_count(&self) -> u64 {
        self.len() as u64
    }

    fn get_base(&self, position: u64) -> Option<u8> {
        self.get(position.checked_sub(1)? as usize).map(u8::to_ascii_uppercase)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AlleleKind {
    /// `.`, `*`, `<*:DEL>`, `<*>`, `<NON_REF>` or `<X>`, none of which is a variant.
    Placeholder,
    Symbolic,
    Breakend,
    Sequence,
}

#[inline]
pub fn classify_allele(alternate: &str) -> AlleleKind {
    if alternate.bytes().all(is_base) && !alternate.is_empty() {
        AlleleKind::Sequence
    } else {
        classify_other_allele(alternate)
    }
}

fn classify_other_allele(alternate: &str) -> AlleleKind {
    let is_placeholder = |name: &&str| alternate.eq_ignore_ascii_case(name);
    match alternate.as_bytes() {
        _ if ["", ".", "*", "<*:DEL>", "<*>", "<NON_REF>", "<X>"].iter().any(is_placeholder) => AlleleKind::Placeholder,
        bytes if bytes.iter().any(|byte| matches!(byte, b'[' | b']')) => AlleleKind::Breakend,
        [.., b'>'] if get_symbolic_id(alternate).is_some() => AlleleKind::Symbolic,
        // Single breakends, and insertions of a named contig such as `C<contig1>`.
        [b'.' | b'<', ..] | [.., b'.' | b'>'] => AlleleKind::Breakend,
        _ => AlleleKind::Sequence,
    }
}

/// Returns the ID of a symbolic ALT: `DUP:TANDEM` for `<DUP:TANDEM>`, and `INS` for `G<INS>`.
pub fn get_symbolic_id(alternate: &str) -> Option<&str> {
    let (anchor, id) = alternate.strip_suffix('>')?.split_once('<')?;
    (anchor.is_empty() || anchor.len() == 1 && VariantClass::from_type_name(id).is_some()).then_some(id)
}

/// Returns whether the upper-case `letter` is one base, and not `N` or another ambiguity code.
#[inline]
pub fn is_base(letter: u8) -> bool {
    matches!(letter, b'A' | b'C' | b'G' | b'T')
}

/// The INFO values of a record that determine the span of one symbolic ALT.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpanFields {
    pub end: Option<u64>,
    /// The absolute SVLEN that applies to this ALT.
    pub length: Option<u64>,
    /// The record has several ALTs and one SVLEN value for each.
    pub is_length_per_allele: bool,
    pub attributes: VariantAttributes,
}

/// A variant and the distance that left-alignment moved it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NormalizedAllele {
    pub variant: Variant,
    pub attributes: VariantAttributes,
    /// The record's POS minus `variant.position`, or 0 if the variant did not move left of POS.
    pub left_shift: u64,
}

/// Returns the variant if REF and ALT are two different letters. This is the first case of [`normalize_allele`].
///
/// A decoder calls it directly, so that the variant is built in registers (journal/decode-speed.md).
#[inline(always)]
pub fn normalize_snv(position: u64, reference: &[u8], alternate: &[u8]) -> Option<Variant> {
    let (&[reference], &[alternate]) = (reference, alternate) else { return None };
    if !reference.is_ascii_alphabetic()
        || !alternate.is_ascii_alphabetic()
        || reference.eq_ignore_ascii_case(&alternate)
    {
        return None;
    }
    // The mask upper-cases a letter, and shows the compiler that its encoding has one byte.
    let format_base = |base: u8| CompactString::new(char::from(base & 0x5f).encode_utf8(&mut [0; 4]));
    Some(Variant { position, reference: format_base(reference), alternate: format_base(alternate), end: position })
}

/// Returns the variant of one ALT, or `None` if the ALT is a placeholder or equals REF.
///
/// `reference` is not empty. `span_fields` is used for symbolic alleles only. An indel is
/// left-aligned if `sequence` is given and agrees with its trimmed REF.
pub fn normalize_allele(
    position: u64,
    reference: &str,
    alternate: &str,
    span_fields: SpanFields,
    sequence: Option<&dyn ContigSequence>,
) -> Option<NormalizedAllele> {
    if let Some(variant) = normalize_snv(position, reference.as_bytes(), alternate.as_bytes()) {
        return Some(NormalizedAllele { variant, attributes: VariantAttributes::default(), left_shift: 0 });
    }
    let (kind, mut attributes) = (classify_allele(alternate), span_fields.attributes);
    let mut variant = Variant {
        position,
        reference: CompactString::from(reference).to_ascii_uppercase(),
        alternate: match kind {
            AlleleKind::Placeholder => return None,
            AlleleKind::Breakend => uppercase_breakend_bases(alternate),
            _ => CompactString::from(alternate).to_ascii_uppercase(),
        },
        end: position + (reference.len() as u64).saturating_sub(1),
    };
    match kind {
        AlleleKind::Symbolic => {
            variant.end = compute_symbolic_end(&variant, span_fields);
            replace_unknown_anchor(&mut variant, sequence);
        }
        AlleleKind::Breakend => replace_unknown_anchor(&mut variant, sequence),
        AlleleKind::Sequence if variant.reference == variant.alternate => return None,
        AlleleKind::Sequence if reference.bytes().chain(alternate.bytes()).all(|byte| byte.is_ascii_alphabetic()) => {
            trim_alleles(&mut variant);
            if let Some(sequence) = sequence.filter(|_| variant.reference.len() + variant.alternate.len() > 2)
                && mask_ambiguous_bases(&mut variant, sequence)
            {
                // A masked base of REF can equal an `N` of ALT.
                if variant.reference == variant.alternate {
                    return None;
                }
                trim_alleles(&mut variant);
                left_align(&mut variant, sequence);
                attributes =
                    VariantAttributes::from_repeat_extension(compute_repeat_extension(&variant, Some(sequence)));
            }
        }
        _ => {}
    }
    let left_shift = position.saturating_sub(variant.position);
    Some(NormalizedAllele { variant, attributes, left_shift })
}

/// Upper-cases the bases of a breakend and keeps the spelling of its mate.
fn uppercase_breakend_bases(alternate: &str) -> CompactString {
    let is_delimiter = |character| matches!(character, '[' | ']' | '<' | '>');
    let mate = alternate.find(is_delimiter).unwrap_or(0)..alternate.rfind(is_delimiter).unwrap_or(0);
    alternate
        .char_indices()
        .map(|(index, character)| if mate.contains(&index) { character } else { character.to_ascii_uppercase() })
        .collect()
}

/// Replaces the `N` that many callers of structural variants write for the anchor base.
fn replace_unknown_anchor(variant: &mut Variant, sequence: Option<&dyn ContigSequence>) {
    let is_breakend =
        classify_allele(&variant.alternate) == AlleleKind::Breakend && Breakend::parse(&variant.alternate).is_some();
    let anchor_index = [0, variant.alternate.len() - 1]
        .into_iter()
        .find(|&index| is_breakend && variant.alternate.as_bytes()[index] == b'N');
    if variant.reference != "N" && anchor_index.is_none() {
        return;
    }
    let Some(base) = sequence.and_then(|sequence| sequence.get_base(variant.position)).filter(|&base| is_base(base))
    else {
        return;
    };
    let anchor = CompactString::from_utf8_lossy(&[base]);
    if let Some(index) = anchor_index {
        variant.alternate.replace_range(index..=index, &anchor);
    }
    if variant.reference == "N" {
        variant.reference = anchor;
    }
}

/// Returns whether SVLEN is a length on the reference for a symbolic ALT of `class`.
fn has_reference_span(class: VariantClass) -> bool {
    use VariantClass::*;
    matches!(class, SymbolicDeletion | Duplication | Inversion | CopyNumber)
}

fn compute_symbolic_end(variant: &Variant, fields: SpanFields) -> u64 {
    let class = VariantClass::from_variant(variant, fields.attributes);
    let length = fields.length.filter(|_| has_reference_span(class));
    let end_from_length = length.map(|length| variant.position + length);
    let declared_end = fields.end.filter(|&end| end >= variant.position);
    match (declared_end, end_from_length) {
        // Some callers count POS in SVLEN, which then ends one base after END.
        (Some(end), Some(other_end)) if !fields.is_length_per_allele && other_end <= end + 1 => end,
        _ => end_from_length.or(declared_end).unwrap_or(variant.end),
    }
}

/// Removes the common suffix and then the common prefix, and keeps one base in each allele.
fn trim_alleles(variant: &mut Variant) {
    let (reference, alternate) = (variant.reference.as_bytes(), variant.alternate.as_bytes());
    let removable_count = reference.len().min(alternate.len()).saturating_sub(1);
    let is_equal = |(left, right): &(&u8, &u8)| left == right;
    let suffix_length =
        reference.iter().rev().zip(alternate.iter().rev()).take(removable_count).take_while(is_equal).count();
    let prefix_length =
        reference.iter().zip(alternate).take(removable_count - suffix_length).take_while(is_equal).count();
    if prefix_length + suffix_length > 0 {
        for allele in [&mut variant.reference, &mut variant.alternate] {
            *allele = allele[prefix_length..allele.len() - suffix_length].into();
        }
        variant.position += prefix_length as u64;
        variant.end -= suffix_length as u64;
    }
}

/// An insertion or deletion of `bases`, whose first base is at `start` or inserted before it.
struct Indel<'a> {
    start: u64,
    bases: &'a [u8],
    is_deletion: bool,
}

impl<'a> Indel<'a> {
    /// Returns `None` unless the trimmed `variant` only inserts or only deletes bases.
    fn from_variant(variant: &'a Variant) -> Option<Self> {
        let (reference, alternate) = (variant.reference.as_bytes(), variant.alternate.as_bytes());
        let is_deletion = reference.len() > alternate.len();
        let (long_allele, short_allele) = if is_deletion { (reference, alternate) } else { (alternate, reference) };
        match (long_allele, short_allele) {
            ([_], _) => None,
            // Between two `N`, the anchor is the first, since moving it would cross the end of a repeat.
            ([bases @ .., last], [anchor]) if last == anchor && (*anchor != b'N' || bases[0] != b'N') => {
                Some(Self { start: variant.position, bases, is_deletion })
            }
            ([first, bases @ ..], [anchor]) if first == anchor => {
                Some(Self { start: variant.position + 1, bases, is_deletion })
            }
            _ => None,
        }
    }
}

/// Returns whether `bases` are those of `sequence` from `start`. Any letter matches an ambiguous base.
pub fn matches_bases(start: u64, bases: &str, sequence: &dyn ContigSequence) -> bool {
    bases.bytes().zip(start..).all(|(base, position)| match sequence.get_base(position) {
        Some(actual) => actual == base || !is_base(actual),
        // VCF writes `N` for a telomere, which is at position 0 or after the last base.
        None => base == b'N',
    })
}

/// Returns whether `reference`, which is not empty, starts with the base of `sequence` at `position`, or `None`
/// if either is ambiguous. No base matches beyond the end of the contig.
#[inline]
pub fn compare_first_base(position: u64, reference: &[u8], sequence: &dyn ContigSequence) -> Option<bool> {
    let stated_base = Some(reference[0].to_ascii_uppercase()).filter(|&base| is_base(base))?;
    sequence.get_base(position).map_or(Some(false), |base| is_base(base).then_some(base == stated_base))
}

/// Writes `N` for each ambiguous base of `sequence` that the trimmed `variant` deletes or keeps, so that all
/// spellings of these bases are equal. Returns false, and changes nothing, if REF contradicts `sequence`.
fn mask_ambiguous_bases(variant: &mut Variant, sequence: &dyn ContigSequence) -> bool {
    let mut ambiguous_indexes = Vec::new();
    for (index, base) in variant.reference.bytes().enumerate() {
        match sequence.get_base(variant.position + index as u64) {
            Some(actual) if !is_base(actual) => ambiguous_indexes.push(index),
            Some(actual) if actual == base => {}
            _ => return false,
        }
    }
    if ambiguous_indexes.is_empty() {
        return true;
    }
    let (mut reference, mut alternate) = (variant.reference.as_bytes().to_vec(), variant.alternate.as_bytes().to_vec());
    let has_anchor = reference.len().min(alternate.len()) == 1;
    let has_leading_anchor = has_anchor && reference[0] == alternate[0];
    for index in ambiguous_indexes {
        let is_aligned = reference.len() == alternate.len() || has_leading_anchor && index == 0;
        let is_trailing_anchor = has_anchor && !has_leading_anchor && index + 1 == reference.len();
        let alternate_index = if is_aligned { index } else { alternate.len() - 1 };
        if (is_aligned || is_trailing_anchor) && alternate[alternate_index] == reference[index] {
            alternate[alternate_index] = b'N';
        }
        reference[index] = b'N';
    }
    variant.reference = CompactString::from_utf8_lossy(&reference);
    variant.alternate = CompactString::from_utf8_lossy(&alternate);
    true
}

/// Counts the steps through `positions` over which `sequence` continues the repeat of `bases`.
///
/// `N` ends a repeat, so that an indel cannot cross an assembly gap.
pub(crate) fn count_repeat_steps<'a>(
    bases: impl Iterator<Item = &'a u8> + Clone,
    positions: impl Iterator<Item = u64>,
    sequence: &dyn ContigSequence,
) -> u64 {
    let is_repeated = |&(&base, position): &(&u8, u64)| base != b'N' && sequence.get_base(position) == Some(base);
    bases.cycle().zip(positions).take_while(is_repeated).count() as u64
}

fn left_align(variant: &mut Variant, sequence: &dyn ContigSequence) {
    let Some(indel) = Indel::from_variant(variant) else {
        return;
    };
    let shift = count_repeat_steps(indel.bases.iter().rev(), (1..indel.start).rev(), sequence);
    let start = indel.start - shift;
    if shift == 0 && start == variant.position + 1 {
        return;
    }
    let mut bases = indel.bases.to_vec();
    bases.rotate_right((shift % indel.bases.len() as u64) as usize);
    // At the start of a contig, the anchor follows the indel (VCF 4.5, section 1.6.1).
    let deleted_count = if indel.is_deletion { bases.len() as u64 } else { 0 };
    let Some(anchor) = sequence.get_base(if start > 1 { start - 1 } else { 1 + deleted_count }) else {
        return;
    };
    let anchor = if is_base(anchor) { anchor } else { b'N' };
    bases.insert(if start > 1 { 0 } else { bases.len() }, anchor);
    let long_allele = CompactString::from_utf8_lossy(&bases);
    let short_allele = CompactString::from_utf8_lossy(&[anchor]);
    let (reference, alternate) =
        if indel.is_deletion { (long_allele, short_allele) } else { (short_allele, long_allele) };
    let position = (start - 1).max(1);
    *variant = Variant { position, reference, alternate, end: position + deleted_count };
}

/// Returns an interval that every record with a spelling of the normalized `variant` overlaps.
pub fn compute_search_interval(variant: &Variant, sequence: Option<&dyn ContigSequence>) -> Interval {
    let is_sequence = classify_allele(&variant.alternate) == AlleleKind::Sequence;
    let Some((indel, sequence)) = Indel::from_variant(variant).filter(|_| is_sequence).zip(sequence) else {
        return Interval::new(variant.position, variant.position);
    };
    let next_position = indel.start + if indel.is_deletion { indel.bases.len() as u64 } else { 0 };
    let shift = count_repeat_steps(indel.bases.iter(), next_position.., sequence);
    // The rightmost spelling has its anchor after the indel.
    Interval::new(variant.position, indel.start + shift)
}
