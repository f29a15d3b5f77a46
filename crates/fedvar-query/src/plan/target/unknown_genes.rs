//! Keeps a list's unknown genes, which can be people's names, out of the stored request and thus of the audit log.

use fedvar_genome::target::{OTHER_SPELLING_PREFIX, PastedTarget, is_accession, is_name_separator};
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
            "a gene or transcript of the entry is not in the assembly's annotation, so its text was not stored";
        return Err(QueryError::unanswerable("unknown_gene", message));
    }
    Ok(())
}

/// Returns the words before a `c.` or `n.` change, also an invalid one, except for accessions.
fn list_gene_names(spelling: &str) -> Vec<&str> {
    let mut words: Vec<_> =
        spelling.split(is_name_separator).filter(|word| !word.is_empty()).take(MAX_NAME_COUNT + 1).collect();
    words.truncate(words.iter().position(|word| is_transcript_change(word)).unwrap_or(0));
    words.retain(|word| !is_accession(word) && !word.starts_with("NG_") && !is_transcript_id(word));
    words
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
            if spelling.contains('.') && self.has_unknown_gene(&PastedTarget::new(spelling).text).await {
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

    async fn has_unknown_gene(&self, spelling: &str) -> bool {
        let names = list_gene_names(spelling);
        !names.is_empty()
            && !self
                .open_annotation()
                .await
                .is_ok_and(|annotation| names.iter().all(|name| is_annotated(&annotation, name)))
    }
}
