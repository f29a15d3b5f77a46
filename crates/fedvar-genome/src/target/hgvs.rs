//! HGVS on a genome (`g.`, `m.`) or a transcript (`c.`, `n.`): substitution, `del`, `dup`, `ins`, `delins` and `inv`.

use std::sync::LazyLock;

use regex::Regex;

use super::edit::{Edit, Replacement};
use super::{
    TargetError, VariantSpelling, VariantText, abbreviate_text, is_number, parse_position, validate_alternate,
    validate_bases, validate_reference,
};
use crate::interval::Interval;
use crate::normalize::ContigSequence;
use crate::transcript::{Origin, Transcript, TranscriptPosition};
use crate::variant::Variant;

/// What reports append to a change without altering it, as in `c.68_69del (p.Glu23fs), heterozygous`.
static ANNOTATIONS: LazyLock<Regex> = LazyLock::new(|| {
    let residue = "(?:[a-z]{3}|[a-z*])[0-9]+";
    let change = format!(r"[?=]|0\??|{residue}(?:_{residue})?(?:[a-z*=?]|%3d| fs)*(?:-?[0-9]+)?");
    let protein = format!(r"[\s,;:/(\[]+(?:(?:[nx]p_|ensp)[0-9.]+:)?(p\.\s*[(\[]?(?:{change}))[)\]]*");
    let words = "het|hom|hemi|(?:hetero|homo|hemi)zygous|mosaic|likely|pathogenic|benign|vus|\
        (?:variant of )?(?:uncertain|unknown) significance";
    let remarks = format!(r"(?:[\s,;(\[]+(?:{words})[)\]]*)*");
    Regex::new(&format!("(?i){remarks}(?:{protein}{remarks})?[.,;]?$")).expect("the pattern is valid")
});

/// Up to three names, and a protein change with or without its prefix.
static PROTEIN_TARGET: LazyLock<Regex> = LazyLock::new(|| {
    let (name, separator) = (r"[a-z][a-z0-9_-]*[a-z0-9](?:\.[0-9]+)?", r"[\s:()]+");
    let residue = "(?:[a-z]{3}|[a-z*])[0-9]+";
    let change = format!(r"{residue}(?:_{residue})?[a-z0-9*=?]*");
    let pattern = format!(r"(?i)^((?:{name}{separator}){{1,3}}?)(?:p\.\s*[(\[]?)?({change})[)\]]*$");
    Regex::new(&pattern).expect("the pattern is valid")
});

/// A variant in the coordinates of a transcript.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TranscriptText<'a> {
    /// The transcript, its gene and its genomic sequence, of which at least one is given, in any order.
    pub names: Vec<&'a str>,
    /// The protein change that follows, from its `p.`.
    pub protein_change: Option<&'a str>,
    positions: [TranscriptPosition; 2],
    operation: &'a str,
}

impl TranscriptText<'_> {
    /// Returns whether a position counts from the stop codon.
    pub fn needs_stop_codon(&self) -> bool {
        self.positions.iter().any(|position| position.origin == Origin::AfterStopCodon)
    }

    /// Returns the most bases by which a position can be outside the exons: in an intron, or in a flank.
    pub fn compute_max_exon_distance(&self) -> u64 {
        let compute_distance = |position: &TranscriptPosition| match position.origin {
            Origin::BeforeStartCodon | Origin::AfterStopCodon => position.number,
            Origin::TranscriptStart | Origin::StartCodon => 0,
        } + position.intron_offset.unsigned_abs();
        self.positions.iter().map(compute_distance).max().unwrap_or(0)
    }

    /// Returns whether each position is a number of a coding base.
    pub fn is_coding(&self) -> bool {
        self.positions.iter().all(|position| position.origin == Origin::StartCodon && position.intron_offset == 0)
    }

    /// Returns whether it deletes or duplicates all bases, or all coding bases, of an exon, and states no intronic end.
    ///
    /// Reports name the result of an assay of exons so, although the breakpoints are unknown and in the introns.
    pub fn changes_whole_exon(&self, transcript: &Transcript, sequence: Option<&dyn ContigSequence>) -> bool {
        let operation = self.operation.to_ascii_lowercase();
        let is_copy_number_change =
            (operation.starts_with("del") || operation.starts_with("dup")) && !operation.contains("ins");
        let [Ok(first), Ok(last)] = self.positions.map(|position| transcript.map_position(position, sequence)) else {
            return false;
        };
        let span = Interval::new(first.min(last), first.max(last));
        let select_coding_part =
            |&exon: &Interval| transcript.coding_span.and_then(|coding| coding.intersect(exon)).unwrap_or(exon);
        is_copy_number_change
            && self.positions.iter().all(|position| position.intron_offset == 0)
            && transcript.exons.iter().map(select_coding_part).any(|part| span.contains(part))
    }

    /// Returns the variant on the forward strand of `sequence`, the contig of `transcript`.
    pub fn normalize(
        &self,
        transcript: &Transcript,
        sequence: Option<&dyn ContigSequence>,
    ) -> Result<Variant, TargetError> {
        let [first, last] = self.positions.map(|position| transcript.map_position(position, sequence));
        if !transcript.is_reverse {
            return parse_operation(first?, last?, self.operation)?.normalize(sequence);
        }
        let edit = parse_operation(last?, first?, self.operation)?.reverse_complement();
        edit.with_hint("; these are bases of the forward strand, and the transcript is on the reverse strand")
            .normalize(sequence)
    }
}

/// Returns `None` unless `text` has an HGVS coordinate prefix.
pub(super) fn parse_hgvs(text: &str) -> Option<Result<VariantSpelling<'_>, TargetError>> {
    let (sequence_name, prefix, change) = split_at_prefix(text)?;
    let annotations = ANNOTATIONS.captures(change).expect("the pattern matches the empty end");
    let protein_change = annotations.get(1).map(|group| group.as_str());
    let change = &change[..annotations.get_match().start()];
    if prefix != b'p' && split_at_prefix(change).is_some() {
        return Some(Err(TargetError::Syntax(
            "only one protein change and a zygosity can follow the change; list each variant, with its transcript first"
                .into(),
        )));
    }
    let (range, operation) =
        change.split_at(change.find(|character: char| character.is_ascii_alphabetic()).unwrap_or(change.len()));
    let (start, end) = range.split_once('_').unwrap_or((range, range));
    let parse_genomic = |contig| {
        let edit = parse_operation(parse_position(start)?, parse_position(end)?, operation)?;
        Ok(VariantSpelling::Genomic(VariantText {
            is_mitochondrial_hgvs: prefix == b'm',
            protein_change,
            ..VariantText::new(contig, edit)
        }))
    };
    let parse_transcript = || {
        let names = sequence_name.split(is_name_separator).filter(|name| !name.is_empty()).collect();
        let positions = [parse_transcript_position(start, prefix)?, parse_transcript_position(end, prefix)?];
        Ok(VariantSpelling::Transcript(TranscriptText { names, protein_change, positions, operation }))
    };
    Some(match (prefix, sequence_name) {
        (b'r', _) => Err(TargetError::Unsupported("RNA HGVS")),
        (b'p', _) => Err(TargetError::Unsupported("except as the only target with its gene, a protein change")),
        _ if range.starts_with('[') => Err(TargetError::Syntax(
            "HGVS alleles in brackets are not supported; list each variant, and use combine for both in one person"
                .into(),
        )),
        _ if range.contains(['(', '?']) => Err(TargetError::Syntax(
            "a range with uncertain ends is not one variant; query its region with filter.min_reciprocal_overlap"
                .into(),
        )),
        _ if range.is_empty() => Err(TargetError::Syntax("HGVS has the position first, as in c.10A>G".into())),
        (b'm', "") => parse_genomic("MT"),
        (b'g', "") => Err(TargetError::Syntax("genomic HGVS needs a sequence before \":g.\"".into())),
        (b'g' | b'm', contig) => parse_genomic(contig),
        (_, "") => Err(TargetError::Syntax("transcript HGVS needs a transcript or a gene before \":c.\"".into())),
        _ => parse_transcript(),
    })
}

/// Returns the change from its `p.`, if `text` is a protein change with or without a name before it.
pub fn split_protein_change(text: &str) -> Option<&str> {
    let (name, b'p', _) = split_at_prefix(text)? else { return None };
    Some(text[name.len()..].trim_start_matches(is_name_separator))
}

/// Returns the names and the change, from its `p.`, of a target such as `BRAF V600E` or `NM_004333.6:p.(Val600Glu)`.
pub fn parse_protein_target(text: &str) -> Option<(Vec<&str>, String)> {
    let groups = PROTEIN_TARGET.captures(text.trim())?;
    let names = groups.get(1)?.as_str().split(is_name_separator).filter(|name| !name.is_empty());
    Some((names.collect(), format!("p.{}", &groups[2])))
}

pub fn is_name_separator(character: char) -> bool {
    matches!(character, ':' | '(' | ')' | ',' | ';') || character.is_whitespace()
}

/// Returns the text before the first coordinate prefix, its lower-case letter and the text after it.
fn split_at_prefix(text: &str) -> Option<(&str, u8, &str)> {
    text.match_indices('.').find_map(|(index, _)| {
        let prefix = text.as_bytes()[index.checked_sub(1)?].to_ascii_lowercase();
        let (before, after) = (text.get(..index - 1)?, text[index + 1..].trim_start());
        // The single breakend `G.` has nothing after its period.
        let is_prefix = b"gmcnrp".contains(&prefix)
            && (before.is_empty() || before.ends_with(is_name_separator))
            && !after.is_empty();
        is_prefix.then(|| (before.trim_end().trim_end_matches(':').trim_end(), prefix, after))
    })
}

fn parse_transcript_position(text: &str, prefix: u8) -> Result<TranscriptPosition, TargetError> {
    let (origin, text) = match (prefix, text.trim().split_at_checked(1)) {
        (b'n', _) => (Origin::TranscriptStart, text),
        (_, Some(("-", text))) => (Origin::BeforeStartCodon, text),
        (_, Some(("*", text))) => (Origin::AfterStopCodon, text),
        _ => (Origin::StartCodon, text),
    };
    let (number, intron_offset) = match (text.split_once('+'), text.split_once('-')) {
        (Some((number, offset)), _) => (number, parse_position(offset)?.cast_signed()),
        (_, Some((number, offset))) => (number, -parse_position(offset)?.cast_signed()),
        _ => (text, 0),
    };
    Ok(TranscriptPosition { origin, number: parse_position(number)?, intron_offset })
}

fn parse_operation(start: u64, end: u64, operation: &str) -> Result<Edit, TargetError> {
    let create_error =
        |cause: &str| TargetError::Syntax(format!("HGVS change {:?} {cause}", abbreviate_text(operation)));
    if end < start {
        return Err(create_error("ends before its start"));
    }
    let base_count = Interval::new(start, end).base_count();
    let parse_allele = |bases: &str| match bases.trim() {
        "" => Err(create_error("has no inserted bases")),
        bases => {
            let bases = bases.to_ascii_uppercase();
            validate_bases("ALT", &bases, "")?;
            validate_alternate(&bases, "").map(|()| Replacement::Allele(bases.into()))
        }
    };
    let lower_case = operation.to_ascii_lowercase();
    let (stated, replacement) = match lower_case.split_at_checked(3) {
        Some(("ins", _)) if base_count != 2 => {
            return Err(create_error("must name two positions that are adjacent in the genome"));
        }
        Some(("ins", bases)) => return Ok(Edit::new(end, 0, "", parse_allele(bases)?)),
        Some(("dup", stated)) => (stated, Replacement::Duplication),
        Some(("inv", stated)) => (stated, Replacement::Inversion),
        Some(("del", suffix)) => match suffix.split_once("ins") {
            Some((stated, bases)) => (stated, parse_allele(bases)?),
            None => (suffix, Replacement::Allele("".into())),
        },
        _ => {
            let fields = lower_case.split_once('>');
            let (stated, bases) =
                fields.ok_or_else(|| create_error("is not a substitution, del, dup, ins, delins or inv"))?;
            (stated, parse_allele(bases)?)
        }
    };
    // Earlier versions of the nomenclature repeat the length of the range, as in `del3`.
    let stated = stated.trim().to_ascii_uppercase();
    let (stated_count, stated) =
        if is_number(&stated) { (parse_position(&stated)?, "") } else { (stated.len() as u64, stated.as_str()) };
    validate_reference(stated)?;
    if stated_count != 0 && stated_count != base_count {
        return Err(create_error(&format!("states {stated_count} bases for a range of {base_count}")));
    }
    Ok(Edit::new(start, base_count, stated, replacement))
}
