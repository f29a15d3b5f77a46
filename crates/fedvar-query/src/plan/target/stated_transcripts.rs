//! Refuses a list's `GENE c.` entry if another entry shows that it can be on another transcript than the main one.

use std::collections::{BTreeSet, HashMap};

use fedvar_genome::target::{PastedTarget, VariantSpelling, is_accession, parse_spelling};
use fedvar_genome::text::abbreviate_text;
use fedvar_reference::is_transcript_accession;
use itertools::Itertools;

use super::other_spellings::split_spellings;
use super::unknown_genes::{is_transcript_id, list_placeholder_names};
use super::{Locus, TargetResolver, yield_periodically};
use crate::QueryError;

/// Bounds the transcripts on which one entry is mapped. With more, it is refused.
const MAX_COMPARED_TRANSCRIPT_COUNT: usize = 4;

/// The transcripts of a list's entries, in upper case.
#[derive(Default)]
pub(super) struct StatedTranscripts {
    /// Without their versions.
    accessions: BTreeSet<String>,
    /// Those with a gene beside them. The annotation can lack them.
    ids_by_gene: HashMap<String, BTreeSet<String>>,
}

impl StatedTranscripts {
    pub async fn collect(texts: &[String]) -> Self {
        let mut transcripts = Self::default();
        for (index, text) in texts.iter().enumerate() {
            yield_periodically(index).await;
            let Some((ids, gene)) = parse_stated_names(text) else { continue };
            transcripts.accessions.extend(ids.iter().map(|id| remove_version(id)));
            if let Some(gene) = gene {
                transcripts.ids_by_gene.entry(gene).or_default().extend(ids);
            }
        }
        transcripts
    }

    pub fn is_empty(&self) -> bool {
        self.accessions.is_empty()
    }
}

/// Returns the transcripts that `entry` states, and the gene beside a single one, in upper case.
pub(super) fn parse_stated_names(entry: &str) -> Option<(Vec<String>, Option<String>)> {
    let text;
    let names = match list_placeholder_names(entry) {
        Some(names) => names,
        None if !entry.contains('.') => return None,
        None => {
            text = PastedTarget::new(entry).text;
            let Ok(VariantSpelling::Transcript(variant)) = parse_spelling(split_spellings(&text).0) else {
                return None;
            };
            variant.names
        }
    };
    let (mut ids, genes) = partition_names(&names);
    ids.retain(|id| is_transcript_id(id));
    let gene = (ids.len() == 1 && genes.len() == 1).then(|| genes[0].to_ascii_uppercase());
    Some((ids.into_iter().map(str::to_ascii_uppercase).collect(), gene))
}

/// Returns the transcripts and the genes among `names`.
fn partition_names<'a>(names: &[&'a str]) -> (Vec<&'a str>, Vec<&'a str>) {
    let names = names.iter().copied().filter(|name| !is_accession(name) && !name.starts_with("NG_"));
    names.partition(|name| is_transcript_accession(name))
}

fn remove_version(id: &str) -> String {
    id.split('.').next().unwrap_or_default().to_ascii_uppercase()
}

impl TargetResolver<'_> {
    /// `locus` is that of the entry `text`. A transcript on which the change is the same, or has another REF, is no rival.
    pub(super) async fn check_main_transcript(
        &self,
        text: &str,
        locus: &Locus,
        transcripts: &StatedTranscripts,
    ) -> Result<(), QueryError> {
        let text = PastedTarget::new(text).text;
        let Ok(VariantSpelling::Transcript(variant)) = parse_spelling(split_spellings(&text).0) else { return Ok(()) };
        let (ids, genes) = partition_names(&variant.names);
        let ([], [gene]) = (&ids[..], &genes[..]) else { return Ok(()) };
        let annotation = self.open_annotation().await?;
        let Ok(gene_loci) = self.find_gene(&annotation, gene) else { return Ok(()) };
        let main_copies = self.find_transcript(&annotation, &variant.names)?;
        let annotated = gene_loci.into_iter().flat_map(|locus| annotation.list_transcripts(locus));
        let annotated_ids = annotated.map(|transcript| transcript.id.as_str());
        let stated_ids = transcripts.ids_by_gene.get(&gene.to_ascii_uppercase()).into_iter().flatten();
        let other_ids: Vec<_> = annotated_ids
            .filter(|id| transcripts.accessions.contains(&remove_version(id)))
            .chain(stated_ids.map(String::as_str))
            .filter(|id| main_copies.iter().all(|copy| remove_version(&copy.id) != remove_version(id)))
            .unique()
            .take(MAX_COMPARED_TRANSCRIPT_COUNT + 1)
            .collect();
        for (index, &id) in other_ids.iter().enumerate() {
            let copies = self.find_transcript(&annotation, &[id]);
            let is_consistent = match copies.and_then(|copies| self.map_change(&variant, copies[0])) {
                Ok(other) => other.locus.variant == locus.variant,
                Err(error) => error.code == "reference_mismatch",
            };
            if !is_consistent || index == MAX_COMPARED_TRANSCRIPT_COUNT {
                let message = format!(
                    "another entry is on transcript {} of this gene, which is not its main one; state the transcript",
                    abbreviate_text(id)
                );
                return Err(QueryError::unanswerable("ambiguous_variant", message));
            }
        }
        Ok(())
    }
}
