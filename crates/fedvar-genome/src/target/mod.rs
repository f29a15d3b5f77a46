//! Variants and regions as people type them.
//!
//! Parsing needs no catalog. The caller resolves the contig name, and then calls
//! [`VariantText::normalize`] with the contig's sequence.

mod edit;
mod hgvs;

use edit::{Edit, Replacement};

use crate::interval::{Interval, MAX_POSITION};
use crate::normalize::{AlleleKind, ContigSequence, classify_allele};
use crate::text::abbreviate_text;
use crate::variant::Variant;

/// The longest target text, and the most bases that an HGVS or SPDI range can name.
pub const MAX_TARGET_LENGTH: usize = 100_000;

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
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VariantText<'a> {
    pub contig: &'a str,
    edit: Edit<'a>,
}

impl VariantText<'_> {
    /// Checks the variant against `sequence`, and returns it trimmed and left-aligned.
    pub fn normalize(&self, sequence: Option<&dyn ContigSequence>) -> Result<Variant, TargetError> {
        self.edit.normalize(sequence)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RegionText<'a> {
    pub contig: &'a str,
    /// `None` is the whole contig.
    pub interval: Option<Interval>,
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
    match parse_variant(text) {
        Ok(_) | Err(TargetError::Unsupported(_)) => TargetKind::Variant,
        _ if text.rsplit_once(':').is_some_and(|(_, suffix)| is_interval_text(suffix)) => TargetKind::Region,
        _ if text.contains([':', '>']) || text.split(['-', ' ', '\t']).count() > 3 => TargetKind::Variant,
        _ => TargetKind::Gene,
    }
}

fn is_interval_text(text: &str) -> bool {
    text.trim_start().starts_with(|character: char| character.is_ascii_digit()) && !text.contains(char::is_alphabetic)
}

/// Parses `CONTIG`, `CONTIG:POS` or `CONTIG:START-END`.
///
/// Contig names can contain `:`, so text for which `is_contig` is true is a whole contig.
pub fn parse_region(text: &str, is_contig: impl Fn(&str) -> bool) -> Result<RegionText<'_>, TargetError> {
    let text = trim_text(text)?;
    let Some((contig, range)) = text.rsplit_once(':').filter(|_| !is_contig(text)) else {
        return Ok(RegionText { contig: text, interval: None });
    };
    // Journals and word processors replace the hyphen with a dash, and GenBank uses two periods.
    let (start, end) = range.split_once(['-', '\u{2013}']).or_else(|| range.split_once("..")).unwrap_or((range, range));
    let interval = Interval::new(parse_position(start)?, parse_position(end)?);
    if interval.start == 0 {
        return Err(TargetError::Syntax("start 0 is invalid, because positions are 1-based".into()));
    }
    if interval.start > interval.end {
        return Err(TargetError::Syntax(format!("start {} is greater than end {}", interval.start, interval.end)));
    }
    Ok(RegionText { contig: contig.trim_end(), interval: Some(interval) })
}

/// Parses `CONTIG:POS:REF:ALT` with any usual separators, genomic or mitochondrial HGVS, or SPDI.
///
/// Four fields separated by `:` are SPDI, which is 0-based, if the contig is a RefSeq accession,
/// an allele is empty or REF is a number.
pub fn parse_variant(text: &str) -> Result<VariantText<'_>, TargetError> {
    let text = trim_text(text)?;
    // RS1 is a gene.
    if strip_prefix_ignoring_case(text, "rs").is_some_and(|number| is_number(number) && number != "1") {
        return Err(TargetError::Unsupported("an rsID"));
    }
    if let Some(result) = hgvs::parse_hgvs(text).or_else(|| parse_spdi(text)) {
        return result;
    }
    let (contig, position, reference, alternate) = split_variant_fields(text).ok_or_else(|| {
        TargetError::Syntax("expected CONTIG:POS:REF:ALT with one ALT allele, genomic HGVS or SPDI".into())
    })?;
    match classify_allele(alternate) {
        AlleleKind::Placeholder => {
            return Err(TargetError::Syntax(format!("ALT {alternate:?} is a placeholder, not a variant")));
        }
        AlleleKind::Sequence => validate_bases("ALT", alternate)?,
        AlleleKind::Symbolic | AlleleKind::Breakend => {}
    }
    validate_bases("REF", reference)?;
    let edit = Edit::new(parse_position(position)?, reference.len() as u64, reference, Replacement::Allele(alternate));
    Ok(VariantText { contig, edit })
}

/// Splits from the right, because the contig name can contain a separator.
fn split_variant_fields(text: &str) -> Option<(&str, &str, &str, &str)> {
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
    has_fields.then_some((contig, position, reference, alternate))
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
        validate_bases("deletion", deleted)?;
        validate_bases("insertion", inserted)?;
        let edit = Edit::new(parse_position(position)? + 1, base_count, deleted, Replacement::Allele(inserted));
        Ok(VariantText { contig, edit: edit.with_hint("; this spelling is SPDI, whose position is 0-based") })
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

fn validate_bases(field: &str, bases: &str) -> Result<(), TargetError> {
    if bases.bytes().all(|base| b"ACGTN".contains(&base.to_ascii_uppercase())) {
        return Ok(());
    }
    Err(TargetError::Syntax(format!("{field} {:?} is not one sequence of A, C, G, T and N", abbreviate_text(bases))))
}
