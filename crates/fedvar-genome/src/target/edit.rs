//! A change to a range of the reference, and its conversion to a variant.

use super::{MAX_TARGET_LENGTH, TargetError, abbreviate_text};
use crate::normalize::{AlleleKind, ContigSequence, SpanFields, classify_allele, normalize_allele};
use crate::variant::Variant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Replacement<'a> {
    /// Empty for a deletion.
    Allele(&'a str),
    Duplication,
    Inversion,
}

/// Replaces `base_count` bases from `start`. With `base_count` 0, it inserts before `start`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Edit<'a> {
    start: u64,
    base_count: u64,
    /// The replaced bases, or empty if the spelling omits them.
    stated_bases: &'a str,
    replacement: Replacement<'a>,
    /// Appended to the message of a reference mismatch.
    hint: &'static str,
}

impl<'a> Edit<'a> {
    pub fn new(start: u64, base_count: u64, stated_bases: &'a str, replacement: Replacement<'a>) -> Self {
        Self { start, base_count, stated_bases, replacement, hint: "" }
    }

    pub fn with_hint(self, hint: &'static str) -> Self {
        Self { hint, ..self }
    }

    pub fn normalize(&self, sequence: Option<&dyn ContigSequence>) -> Result<Variant, TargetError> {
        if self.start == 0 {
            return Err(TargetError::Syntax("position 0 is invalid, because positions are 1-based".into()));
        }
        let mut reference = self.get_replaced_bases(sequence)?;
        let mut alternate = match self.replacement {
            Replacement::Allele(allele) => allele.to_owned(),
            Replacement::Duplication => reference.repeat(2),
            Replacement::Inversion => reference.chars().rev().map(complement_base).collect(),
        };
        let mut position = self.start;
        if reference.is_empty() || alternate.is_empty() {
            // VCF anchors an indel on the preceding base, or on the following base at position 1.
            let is_at_start = position == 1;
            let anchor = read_bases(sequence, if is_at_start { 1 + self.base_count } else { position - 1 }, 1)?;
            for allele in [&mut reference, &mut alternate] {
                allele.insert_str(if is_at_start { allele.len() } else { 0 }, &anchor);
            }
            position -= u64::from(!is_at_start);
        }
        let allele = normalize_allele(position, &reference, &alternate, SpanFields::default(), sequence);
        allele.map(|allele| allele.variant).ok_or_else(|| {
            TargetError::Syntax(format!("ALT equals REF {:?}, which is not a variant", abbreviate_text(&reference)))
        })
    }

    fn get_replaced_bases(&self, sequence: Option<&dyn ContigSequence>) -> Result<String, TargetError> {
        let stated = self.stated_bases.to_ascii_uppercase();
        if sequence.is_none() && !stated.is_empty() {
            return Ok(stated);
        }
        let actual = read_bases(sequence, self.start, self.base_count)?;
        let is_symbolic =
            matches!(self.replacement, Replacement::Allele(allele) if classify_allele(allele) == AlleleKind::Symbolic);
        if stated.is_empty() || stated == actual || (is_symbolic && stated == "N") {
            return Ok(actual);
        }
        let (stated, actual) = (abbreviate_text(&stated), abbreviate_text(&actual));
        Err(TargetError::ReferenceMismatch { position: self.start, stated, actual, hint: self.hint })
    }
}

fn read_bases(sequence: Option<&dyn ContigSequence>, start: u64, base_count: u64) -> Result<String, TargetError> {
    let sequence = sequence.ok_or(TargetError::ReferenceRequired)?;
    if base_count > MAX_TARGET_LENGTH as u64 {
        return Err(TargetError::Syntax(format!(
            "the range of {base_count} bases exceeds the limit of {MAX_TARGET_LENGTH}; query it as a region"
        )));
    }
    let get_base = |position| {
        let base = sequence.get_base(position).map(char::from);
        base.ok_or_else(|| TargetError::BeyondReferenceEnd { position, base_count: sequence.base_count() })
    };
    (start..start + base_count).map(get_base).collect()
}

fn complement_base(base: char) -> char {
    match base {
        'A' => 'T',
        'C' => 'G',
        'G' => 'C',
        'T' => 'A',
        other => other,
    }
}
