//! A change to a range of the reference, and its conversion to a variant.

use compact_str::CompactString;

use super::{MAX_TARGET_LENGTH, TargetError, abbreviate_text, validate_bases};
use crate::normalize::{AlleleKind, ContigSequence, SpanFields, classify_allele, is_base, normalize_allele};
use crate::strand::reverse_complement;
use crate::variant::Variant;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Replacement {
    /// Empty for a deletion.
    Allele(CompactString),
    Duplication,
    Inversion,
}

/// Replaces `base_count` bases from `start`. With `base_count` 0, it inserts before `start`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Edit {
    pub start: u64,
    pub base_count: u64,
    /// The replaced bases, or empty if the spelling omits them.
    stated_bases: CompactString,
    replacement: Replacement,
    /// Appended to the message of a reference mismatch.
    hint: &'static str,
}

impl Edit {
    pub fn new(start: u64, base_count: u64, stated_bases: &str, replacement: Replacement) -> Self {
        Self { start, base_count, stated_bases: stated_bases.into(), replacement, hint: "" }
    }

    pub fn with_hint(self, hint: &'static str) -> Self {
        Self { hint, ..self }
    }

    /// Converts bases that are stated on the reverse strand. The positions are already genomic.
    pub fn reverse_complement(mut self) -> Self {
        self.stated_bases = reverse_complement(&self.stated_bases).into();
        if let Replacement::Allele(bases) = &mut self.replacement {
            *bases = reverse_complement(bases).into();
        }
        self
    }

    /// Returns the reading of SPDI's four fields as those of a VCF line, if both alleles are spelled out.
    pub fn read_as_vcf(&self) -> Option<Self> {
        let has_alleles = !self.stated_bases.is_empty() && self.replacement != Replacement::Allele("".into());
        has_alleles.then(|| Self { start: self.start - 1, ..self.clone() })
    }

    pub fn normalize(&self, sequence: Option<&dyn ContigSequence>) -> Result<Variant, TargetError> {
        if self.start == 0 {
            return Err(TargetError::Syntax("position 0 is invalid, because positions are 1-based".into()));
        }
        let mut reference = self.get_replaced_bases(sequence)?;
        let mut alternate = match &self.replacement {
            Replacement::Allele(allele) => allele.to_string(),
            Replacement::Duplication => reference.repeat(2),
            Replacement::Inversion => reverse_complement(&reference),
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
        let variant = allele.map(|allele| allele.variant).ok_or_else(|| {
            TargetError::Syntax(format!("ALT equals REF {:?}, which is not a variant", abbreviate_text(&reference)))
        })?;
        // An ambiguous base that ALT only copies from REF is no change.
        let count_unknown_bases = |allele: &str| allele.bytes().filter(|&base| !is_base(base)).count();
        if classify_allele(&variant.alternate) == AlleleKind::Sequence
            && count_unknown_bases(&variant.alternate) > count_unknown_bases(&variant.reference)
        {
            return Err(TargetError::Syntax(format!(
                "ALT {:?} has unknown bases, so it is not one variant; query its position as a region",
                abbreviate_text(&variant.alternate)
            )));
        }
        Ok(variant)
    }

    fn get_replaced_bases(&self, sequence: Option<&dyn ContigSequence>) -> Result<String, TargetError> {
        let stated = self.stated_bases.as_str().to_ascii_uppercase();
        if sequence.is_none() && !stated.is_empty() {
            // Only a reference can confirm an ambiguity code.
            return validate_bases("REF", &stated, "").map(|()| stated);
        }
        let actual = read_bases(sequence, self.start, self.base_count)?;
        let is_structural = matches!(&self.replacement, Replacement::Allele(allele)
            if matches!(classify_allele(allele), AlleleKind::Symbolic | AlleleKind::Breakend));
        if stated.is_empty() {
            return Ok(actual);
        }
        // Any base can stand for `N` or an ambiguity code of the reference.
        let is_compatible = |(stated, actual): (u8, u8)| stated == actual || !b"ACGT".contains(&actual);
        if stated.bytes().zip(actual.bytes()).all(is_compatible) || (is_structural && stated == "N") {
            return Ok(stated);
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
    // A range past the end fails before any base is read.
    if base_count > 0 && start + base_count - 1 > sequence.base_count() {
        get_base(start.max(sequence.base_count() + 1))?;
    }
    (start..start + base_count).map(get_base).collect()
}
