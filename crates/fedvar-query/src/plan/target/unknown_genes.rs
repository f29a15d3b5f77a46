//! Keeps unknown genes and other words, which can be people's names, out of the stored request and thus of the audit log.

use fedvar_genome::target::{
    OTHER_SPELLING_PREFIX, PastedTarget, RowError, VariantSpelling, is_accession, is_name_separator, parse_spelling,
};
use fedvar_protocol::placement::hash_text;
use fedvar_reference::{Annotation, is_transcript_accession};
use itertools::{EitherOrBoth, Itertools};

use super::TargetResolver;
use super::other_spellings::is_transcript_change;
use super::stated_transcripts::parse_stated_names;
use crate::QueryError;

const PLACEHOLDER_PREFIX: &str = "unknown gene #";
/// A genomic sequence, a transcript, and a gene on each side of them.
const MAX_NAME_COUNT: usize = 4;
/// Bounds the time for one notation. With more possible names, it is not stored.
const MAX_LOOKUP_COUNT: usize = 16;
/// The words without a digit in accessions, contigs, changes and their remarks.
const NOTATION_WORDS: &str = "ng nw nm nr np xm xr xp lrg hgnc chr chrx chry chrm chrmt mt xy un hla alt fix \
    decoy patch random del dup ins inv delins cnv bnd end fs het hom hemi heterozygous homozygous hemizygous \
    mosaic likely pathogenic benign vus variant of uncertain unknown significance";
/// The accessions of a gene's region and of a protein, which no annotation has.
const SEQUENCE_PREFIXES: [&str; 4] = ["NG_", "NP_", "XP_", "ENSP0"];

/// The checksum detects another request under the same idempotency key. With 16 bits, it identifies no name.
fn format_placeholder(text: &str) -> String {
    format!("{PLACEHOLDER_PREFIX}{}", hash_text(text) as u16)
}

/// Returns the words after the checksum, or `None` if `entry` is no placeholder.
pub(super) fn list_placeholder_names(entry: &str) -> Option<Vec<&str>> {
    Some(entry.strip_prefix(PLACEHOLDER_PREFIX)?.split(' ').skip(1).collect())
}

/// A name such as `Enstrom` also has the prefix of an accession.
pub(super) fn is_transcript_id(word: &str) -> bool {
    is_transcript_accession(word) && word.contains(|character: char| character.is_ascii_digit())
}

/// Returns whether `stored_entry` is `entry`, with or without placeholders.
pub(crate) fn matches_stored_entry(stored_entry: &str, entry: &str) -> bool {
    let is_match = |stored: &str, text: &str| stored == text || stored == format_placeholder(text);
    let mut spellings = stored_entry.split(OTHER_SPELLING_PREFIX).zip_longest(entry.split(OTHER_SPELLING_PREFIX));
    stored_entry
        .strip_prefix(&format_placeholder(entry))
        .is_some_and(|names| names.is_empty() || names.starts_with(' '))
        || spellings.all(|pair| matches!(pair, EitherOrBoth::Both(stored, text) if is_match(stored, text)))
}

/// Refuses a placeholder, which a coordinator plans after a takeover.
pub(super) fn check_placeholder(entry: &str) -> Result<(), QueryError> {
    if entry.starts_with(PLACEHOLDER_PREFIX) {
        let message =
            "a word of the entry is no gene, transcript or contig of the assembly, so its text was not stored";
        return Err(QueryError::unanswerable("unknown_gene", message));
    }
    Ok(())
}

/// Returns the words before a `c.`, `n.`, `p.` or `r.` change, also an invalid one, except for accessions.
fn list_gene_names(spelling: &str) -> Vec<&str> {
    let mut words: Vec<_> =
        spelling.split(is_name_separator).filter(|word| !word.is_empty()).take(MAX_NAME_COUNT + 1).collect();
    let is_product_change = |word: &str| matches!(word.as_bytes(), [b'p' | b'P' | b'r' | b'R', b'.', ..]);
    words.truncate(words.iter().position(|word| is_transcript_change(word) || is_product_change(word)).unwrap_or(0));
    let is_sequence =
        |word: &str| is_accession(word) || SEQUENCE_PREFIXES.iter().any(|prefix| word.starts_with(prefix));
    words.retain(|word| !is_sequence(word) && !is_transcript_id(word));
    words
}

/// Returns whether a part of `text` between punctuation has only letters, and is neither bases nor a notation's word.
fn has_free_text(text: &str) -> bool {
    let has_only = |part: &str, letters: &str| part.chars().all(|letter| letters.contains(letter));
    text.split(|character: char| !character.is_alphanumeric()).any(|part| {
        part.len() > 1
            && part.chars().all(char::is_alphabetic)
            && !has_only(part, "ACGTN")
            && !has_only(part, "acgtn")
            && !matches!(part.as_bytes(), [b'c', b'h', b'r', b'A'..=b'Z', ..])
            && !NOTATION_WORDS.split(' ').any(|word| word.eq_ignore_ascii_case(part))
    })
}

/// Returns the words of `spelling` that can be a person's name, unless the assembly has them.
fn list_possible_names(spelling: &str) -> Vec<&str> {
    let mut names = list_gene_names(spelling);
    if !has_free_text(spelling) || RowError::is_formatted_entry(spelling) {
        return names;
    }
    let text = match parse_spelling(spelling) {
        Ok(VariantSpelling::Genomic(variant)) => variant.contig,
        _ => spelling,
    };
    names.extend(text.split(is_name_separator).filter(|word| has_free_text(word)).take(MAX_LOOKUP_COUNT + 1));
    names
}

fn is_annotated(annotation: &Annotation, name: &str) -> bool {
    !annotation.find_gene(name).is_empty()
        || !annotation.find_alias(name).is_empty()
        || !annotation.find_transcripts(name).is_empty()
}

impl TargetResolver<'_> {
    /// Returns the text to store if `entry` has an unknown gene. It resolves to the same variant, or also fails.
    pub(super) async fn redact_entry(&self, entry: &str, is_resolved: bool) -> Option<String> {
        let mut unknown_indexes = Vec::new();
        for (index, spelling) in entry.split(OTHER_SPELLING_PREFIX).enumerate().skip(usize::from(is_resolved)) {
            if self.has_unknown_gene(&PastedTarget::new(spelling).text).await {
                if !is_resolved {
                    return Some(self.redact_invalid_entry(entry).await);
                }
                unknown_indexes.push(index);
            }
        }
        let mut spellings = entry.split(OTHER_SPELLING_PREFIX).enumerate().map(|(index, spelling)| {
            if unknown_indexes.contains(&index) { format_placeholder(spelling) } else { spelling.to_owned() }
        });
        (!unknown_indexes.is_empty()).then(|| spellings.join(OTHER_SPELLING_PREFIX))
    }

    /// Keeps the transcripts and a known gene, because they can make another entry ambiguous.
    async fn redact_invalid_entry(&self, entry: &str) -> String {
        let (mut names, gene) = parse_stated_names(entry).unwrap_or_default();
        if let Some(gene) = gene
            && self.open_annotation().await.is_ok_and(|annotation| is_annotated(&annotation, &gene))
        {
            names.push(gene);
        }
        [format_placeholder(entry)].into_iter().chain(names).join(" ")
    }

    pub(super) async fn has_unknown_gene(&self, spelling: &str) -> bool {
        let mut names = list_possible_names(spelling);
        if names.len() > MAX_LOOKUP_COUNT {
            return true;
        }
        names.retain(|name| !self.is_contig(name));
        !names.is_empty()
            && !self
                .open_annotation()
                .await
                .is_ok_and(|annotation| names.iter().all(|name| is_annotated(&annotation, name)))
    }
}
