//! Variants and regions as people type them.
//!
//! Parsing needs no catalog. The caller cleans the text with [`PastedTarget`], parses it, resolves the
//! name of its contig or its transcript, and then normalizes it with the contig's sequence.

mod edit;
mod hgvs;
mod identifier;
mod pasted;
mod region;

pub use fedvar_syntax::row_error::RowError;
pub use fedvar_syntax::{MAX_OTHER_SPELLING_COUNT, MAX_TARGET_LENGTH, OTHER_SPELLING_PREFIX};

use self::edit::{Edit, Replacement};
pub use self::hgvs::{TranscriptText, is_name_separator, parse_protein_target, split_protein_change};
pub use self::identifier::IdentifierText;
pub use self::pasted::PastedTarget;
pub use self::region::{RegionText, parse_region};
use crate::assembly_names::AssemblyConflict;
use crate::interval::MAX_POSITION;
use crate::normalize::{AlleleKind, ContigSequence, classify_allele};
use crate::text::abbreviate_text;
use crate::transcript::MappingError;
use crate::variant::Variant;
use crate::variant_type::VariantClass;

/// What spreadsheets, pandas and R write for an empty cell, and the unknown base.
const MISSING_ALLELES: [&str; 4] = ["N", "NA", "NAN", "<NA>"];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TargetError {
    #[error("{0}")]
    Syntax(String),
    #[error("{0} is not supported; convert it to genomic coordinates, such as chr17:43045712:G:A")]
    Unsupported(&'static str),
    #[error("REF {stated} contradicts the reference, which has {actual} at 1-based position {position}{hint}")]
    ReferenceMismatch { position: u64, stated: String, actual: String, hint: &'static str },
    #[error("position {position} is outside the contig, which has {base_count} bases")]
    BeyondReferenceEnd { position: u64, base_count: u64 },
    #[error("this spelling needs a reference sequence, and the assembly has none; use CONTIG:POS:REF:ALT")]
    ReferenceRequired,
    #[error(transparent)]
    Assembly(#[from] AssemblyConflict),
    #[error(transparent)]
    Mapping(#[from] MappingError),
}

impl TargetError {
    /// Returns the error code of the HTTP API.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Syntax(_) => "invalid_target",
            Self::Unsupported(_) => "unsupported_target",
            Self::ReferenceMismatch { .. } => "reference_mismatch",
            Self::BeyondReferenceEnd { .. } => "beyond_reference_end",
            Self::ReferenceRequired => "reference_required",
            Self::Assembly(_) => "assembly_mismatch",
            Self::Mapping(_) => "unmappable_position",
        }
    }
}

/// A variant in genomic coordinates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VariantText<'a> {
    pub contig: &'a str,
    /// The position is one of the revised Cambridge sequence, `NC_012920.1`.
    pub is_mitochondrial_hgvs: bool,
    /// The protein change that follows HGVS, from its `p.`.
    pub protein_change: Option<&'a str>,
    edit: Edit,
    other_edit: Option<Edit>,
    /// The stated END of a symbolic allele, minus its position.
    length: Option<u64>,
}

impl<'a> VariantText<'a> {
    fn new(contig: &'a str, edit: Edit) -> Self {
        Self { contig, is_mitochondrial_hgvs: false, protein_change: None, edit, other_edit: None, length: None }
    }

    /// Takes the fields of a VCF line with one ALT allele.
    pub fn from_fields(contig: &'a str, position: &str, reference: &str, alternate: &str) -> Result<Self, TargetError> {
        validate_alternate(alternate, reference)?;
        validate_reference(reference)?;
        let replacement = Replacement::Allele(alternate.into());
        Ok(Self::new(contig, Edit::new(parse_position(position)?, reference.len() as u64, reference, replacement)))
    }

    pub fn get_start(&self) -> u64 {
        self.edit.start
    }

    /// Returns the last base of REF as it is written, or else the start.
    pub fn get_end(&self) -> u64 {
        self.edit.start + self.edit.base_count.saturating_sub(1)
    }

    pub fn move_to(mut self, contig: &'a str, start: u64) -> Self {
        if let Some(other_edit) = &mut self.other_edit {
            other_edit.start = other_edit.start + start - self.edit.start;
        }
        (self.contig, self.edit.start) = (contig, start);
        self
    }

    /// Checks the variant against `sequence`, and returns it trimmed and left-aligned.
    pub fn normalize(&self, sequence: Option<&dyn ContigSequence>) -> Result<Variant, TargetError> {
        self.edit.normalize(sequence)
    }

    /// Returns the other variant that the text can mean, if `sequence` allows it: SPDI read as VCF fields, the other
    /// meaning of a final period, or a symbolic allele with its stated end.
    pub fn normalize_other_reading(&self, sequence: Option<&dyn ContigSequence>) -> Option<Variant> {
        match self.length {
            Some(length) => Some(Variant { end: self.edit.start + length, ..self.normalize(sequence).ok()? }),
            None => self.other_edit.as_ref()?.normalize(sequence).ok(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VariantSpelling<'a> {
    Genomic(VariantText<'a>),
    Transcript(TranscriptText<'a>),
    Identifier(IdentifierText<'a>),
}

/// The target field to which free text belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TargetKind {
    Variant,
    Region,
    Gene,
}

/// Classifies free text. Invalid text gets the kind whose parser gives the most useful error.
pub fn classify_target(text: &str, is_contig: impl Fn(&str) -> bool) -> TargetKind {
    let text = text.trim();
    if is_contig(text) {
        return TargetKind::Region;
    }
    let is_region = |region: RegionText| region.interval.is_some() && (is_contig(region.contig) || text.contains(':'));
    let range = text.rsplit_once(':').or_else(|| text.split_once([' ', '\t']).filter(|(contig, _)| is_contig(contig)));
    match parse_spelling(text) {
        Ok(_) | Err(TargetError::Unsupported(_)) => TargetKind::Variant,
        _ if strip_prefix_ignoring_case(text, "HGNC:").is_some() => TargetKind::Gene,
        _ if parse_region(text, &is_contig).is_ok_and(is_region) => TargetKind::Region,
        _ if range.is_some_and(|(_, range)| is_interval_text(range)) => TargetKind::Region,
        _ if text.contains([':', '>']) || text.split(['-', ' ', '\t']).count() > 3 => TargetKind::Variant,
        _ if hgvs::parse_hgvs(text).is_some() => TargetKind::Variant,
        _ => TargetKind::Gene,
    }
}

fn is_interval_text(text: &str) -> bool {
    text.trim_start().starts_with(|character: char| character.is_ascii_digit()) && !text.contains(char::is_alphabetic)
}

/// Parses `CONTIG:POS:REF:ALT` with any usual separators, HGVS, SPDI or an rsID.
///
/// Four fields separated by `:` are SPDI, which is 0-based, if the contig is a RefSeq accession,
/// an allele is empty or REF is a number.
pub fn parse_spelling(text: &str) -> Result<VariantSpelling<'_>, TargetError> {
    let text = trim_text(text)?;
    if let Some(error) = RowError::from_entry(text) {
        return Err(TargetError::Syntax(error.to_string()));
    }
    if text.starts_with('#') {
        return Err(TargetError::Syntax(
            "it is a spreadsheet error or a comment; correct the cell, or remove the row".into(),
        ));
    }
    if let Some(result) = identifier::parse_identifier(text) {
        return result.map(VariantSpelling::Identifier);
    }
    if let Some(result) = hgvs::parse_hgvs(text) {
        return result;
    }
    parse_spdi(text).unwrap_or_else(|| parse_fields(text)).map(VariantSpelling::Genomic)
}

/// A symbolic allele can have its end, as in `1-100-N-<DEL> END=5000`.
fn split_end(text: &str) -> (&str, Option<&str>) {
    let find_end = |(fields, word)| Some((fields, Some(strip_prefix_ignoring_case(word, "END=")?)));
    let parts = text.rsplit_once(' ').filter(|(fields, _)| fields.ends_with('>'));
    parts.and_then(find_end).unwrap_or((text, None))
}

fn parse_fields(text: &str) -> Result<VariantText<'_>, TargetError> {
    let (text, end) = split_end(text);
    let (contig, position, reference, alternate) = split_variant_fields(text).ok_or_else(|| {
        TargetError::Syntax("expected CONTIG:POS:REF:ALT with one ALT allele, HGVS, SPDI or an rsID".into())
    })?;
    let separators = text.strip_suffix(alternate).unwrap_or_default().as_bytes();
    if matches!(separators, [.., previous, b'-'] if !previous.is_ascii_alphabetic()) && !alternate.starts_with('<') {
        return Err(TargetError::Syntax(
            "a minus before ALT can mark deleted bases, as in VarScan; write the deletion as in VCF, such as ATC:A"
                .into(),
        ));
    }
    let mut variant = VariantText::from_fields(contig, position, reference, alternate)?;
    if let Some(end) = end {
        let length = parse_position(end)?.checked_sub(variant.edit.start);
        let length =
            length.ok_or_else(|| TargetError::Syntax(format!("END {end} is less than position {position}")))?;
        // The END of a translocation is on another contig, and an insertion has no span.
        let class = VariantClass::from_alleles(reference, &alternate.to_ascii_uppercase(), Default::default());
        variant.length = (!matches!(class, VariantClass::Breakend | VariantClass::SymbolicInsertion)).then_some(length);
    }
    // A final period ends a sentence, or a single breakend, which starts with its one base of REF.
    let bases = alternate.strip_suffix('.');
    let Some(Ok(other)) = bases.map(|bases| VariantText::from_fields(contig, position, reference, bases)) else {
        return Ok(variant);
    };
    let anchors = [reference, &alternate[..1]].map(str::to_ascii_uppercase);
    let is_breakend = reference.len() == 1
        && (anchors[0] == anchors[1] || anchors.iter().any(|anchor| anchor == "N"))
        && !alternate.contains(['<', '[', ']']);
    let (first, second) = if is_breakend { (variant, other) } else { (other, variant) };
    Ok(VariantText { other_edit: Some(second.edit), ..first })
}

/// Parses a spelling that has genomic coordinates.
pub fn parse_variant(text: &str) -> Result<VariantText<'_>, TargetError> {
    match parse_spelling(text)? {
        VariantSpelling::Genomic(variant) => Ok(variant),
        VariantSpelling::Transcript(_) => Err(TargetError::Unsupported("transcript HGVS")),
        VariantSpelling::Identifier(_) => Err(TargetError::Unsupported("an rsID")),
    }
}

/// Returns CHROM, POS, REF and ALT of a variant as an answer spells it.
pub fn split_normalized_variant(text: &str) -> Option<(&str, u64, &str, &str)> {
    let (contig, position, reference, alternate) = split_variant_fields(split_end(text).0)?;
    Some((contig, position.parse().ok()?, reference, alternate))
}

/// Returns the END of a symbolic allele as an answer spells it.
pub fn parse_normalized_end(text: &str) -> Option<u64> {
    split_end(text).1?.parse().ok()
}

/// Splits from the right, because the contig name can contain a separator.
fn split_variant_fields(text: &str) -> Option<(&str, &str, &str, &str)> {
    // The first five cells of a VCF line.
    if let [contig, position, id, reference, alternate] = text.split_whitespace().take(6).collect::<Vec<_>>()[..]
        && is_number(position)
        && (id == "." || id.starts_with("rs"))
    {
        return Some((contig, position, reference, alternate));
    }
    let is_separator =
        |character: char| matches!(character, ':' | '-' | '_' | '/' | '>' | '|') || character.is_whitespace();
    let is_letter = |character: char| character.is_ascii_alphabetic();
    // A symbolic allele or a breakend can contain separators, so the split precedes its first bracket.
    // A contig name can start with a bracket too.
    let bracket_index = text.match_indices(['<', '[', ']']).map(|(index, _)| index).find(|&index| index > 0);
    let alternate_start = text[..bracket_index.unwrap_or(text.len())].rfind(is_separator)?;
    let alternate = text[alternate_start..].trim_start_matches(is_separator);
    let prefix = text[..alternate_start].trim_end_matches(is_separator);
    let (prefix, reference) = prefix.split_at(prefix.trim_end_matches(is_letter).len());
    let (contig, position) = prefix.trim_end_matches(is_separator).rsplit_once(is_separator)?;
    let contig = contig.trim_end_matches(|character: char| character == ':' || character.is_whitespace());
    let has_fields = [contig, reference, alternate].iter().all(|field| !field.is_empty());
    (has_fields && !contig.contains([' ', '\t', ',', ';'])).then_some((contig, position, reference, alternate))
}

/// Returns whether `contig` is a RefSeq accession.
pub fn is_accession(contig: &str) -> bool {
    ["NC_", "NT_", "NW_"].iter().any(|prefix| strip_prefix_ignoring_case(contig, prefix).is_some())
}

fn parse_spdi(text: &str) -> Option<Result<VariantText<'_>, TargetError>> {
    let [inserted, deleted, position, contig] = text.rsplitn(4, ':').collect::<Vec<_>>().try_into().ok()?;
    let is_spdi = is_accession(contig) || inserted.is_empty() || deleted.is_empty() || is_number(deleted);
    (is_spdi && inserted.bytes().all(|base| base.is_ascii_alphabetic()) && !text.contains(['<', '[', ']'])).then(|| {
        let (base_count, deleted) =
            if is_number(deleted) { (parse_position(deleted)?, "") } else { (deleted.len() as u64, deleted) };
        validate_reference(deleted)?;
        if !inserted.is_empty() {
            validate_alternate(inserted, deleted)?;
        }
        let edit = Edit::new(parse_position(position)? + 1, base_count, deleted, Replacement::Allele(inserted.into()));
        let edit = edit.with_hint("; this spelling is SPDI, whose position is 0-based");
        Ok(VariantText { other_edit: edit.read_as_vcf(), ..VariantText::new(contig, edit) })
    })
}

fn trim_text(text: &str) -> Result<&str, TargetError> {
    if text.len() > MAX_TARGET_LENGTH {
        return Err(TargetError::Syntax(format!("length {} exceeds the limit of {MAX_TARGET_LENGTH}", text.len())));
    }
    Some(text.trim()).filter(|text| !text.is_empty()).ok_or_else(|| TargetError::Syntax("the text is empty".into()))
}

fn strip_prefix_ignoring_case<'a>(text: &'a str, prefix: &str) -> Option<&'a str> {
    text.split_at_checked(prefix.len())
        .filter(|(start, _)| start.eq_ignore_ascii_case(prefix))
        .map(|(_, suffix)| suffix)
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Parses a whole number, in which commas can separate groups of three digits.
pub fn parse_position(text: &str) -> Result<u64, TargetError> {
    let text = text.trim();
    let is_grouped =
        text.split(',').enumerate().all(|(index, group)| is_number(group) && (index == 0 || group.len() == 3));
    let position = text.replace(',', "").parse().ok().filter(|&position| is_grouped && position <= MAX_POSITION);
    position.ok_or_else(|| {
        TargetError::Syntax(format!("position {:?} is not a whole number up to {MAX_POSITION}", abbreviate_text(text)))
    })
}

fn validate_reference(reference: &str) -> Result<(), TargetError> {
    validate_bases("REF", reference, "RYSWKMBDHV")
}

/// An ambiguity code is valid only as a copy of one in `reference`.
fn validate_alternate(alternate: &str, reference: &str) -> Result<(), TargetError> {
    let create_error = |cause| Err(TargetError::Syntax(format!("ALT {:?} {cause}", abbreviate_text(alternate))));
    if MISSING_ALLELES.iter().any(|allele| allele.eq_ignore_ascii_case(alternate)) {
        return create_error("stands for a missing value, not a variant");
    }
    if !alternate.bytes().all(|byte| byte.is_ascii_graphic()) {
        return create_error("has whitespace, or a character that is not printable ASCII");
    }
    match classify_allele(alternate) {
        AlleleKind::Placeholder => create_error("is a placeholder, not a variant"),
        AlleleKind::Sequence => validate_bases("ALT", alternate, &reference.to_ascii_uppercase()),
        _ if alternate.contains(',') => create_error("has several alleles; ask for each one"),
        _ if !is_structural_allele(alternate) => create_error("is not a symbolic allele or a breakend"),
        AlleleKind::Symbolic | AlleleKind::Breakend => Ok(()),
    }
}

/// Returns whether `allele` is `<ID>`, `.`, `[CONTIG:POS[` or `]CONTIG:POS]`, apart from the bases around it.
fn is_structural_allele(allele: &str) -> bool {
    let allele = allele.trim_matches(|base: char| "ACGTN".contains(base.to_ascii_uppercase()));
    let is_mate =
        |mate: &str| mate.rsplit_once(':').is_some_and(|(contig, position)| !contig.is_empty() && is_number(position));
    match allele.trim_matches('.').as_bytes() {
        [] => allele == ".",
        [b'<', id @ .., b'>'] => !id.is_empty() && !id.iter().any(|byte| b"<>".contains(byte)),
        [b'[', mate @ .., b'['] | [b']', mate @ .., b']'] => str::from_utf8(mate).is_ok_and(is_mate),
        _ => false,
    }
}

fn validate_bases(field: &str, bases: &str, other_codes: &str) -> Result<(), TargetError> {
    let is_valid = |base: char| "ACGTN".contains(base) || other_codes.contains(base);
    if bases.chars().all(|base| is_valid(base.to_ascii_uppercase())) {
        return Ok(());
    }
    Err(TargetError::Syntax(format!("{field} {:?} is not one sequence of A, C, G, T and N", abbreviate_text(bases))))
}
