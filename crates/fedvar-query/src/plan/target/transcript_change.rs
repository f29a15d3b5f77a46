//! Maps a `c.` or `n.` change through a transcript, and selects the transcript that an entry's notations agree on.

use std::sync::Arc;

use fedvar_consequence::{Agreement, TranscriptModel};
use fedvar_genome::matching::create_unbounded_reading;
use fedvar_genome::target::{TargetError, TranscriptText};
use fedvar_genome::transcript::Transcript;
use fedvar_reference::{AnnotatedTranscript, Annotation};

use super::gene::partition_names;
use super::other_spellings::{Notations, Reading};
use super::variant::{ResolvedVariant, select_only_variant};
use super::{TargetContig, TargetResolver, prefer_primary_copies};
use crate::QueryError;
use crate::plan::pseudoautosomal::move_transcript_to_x;

/// A transcript whose positions map to the reference.
pub(super) struct PlacedTranscript {
    pub contig: TargetContig,
    pub model: Arc<TranscriptModel>,
}

impl TargetResolver<'_> {
    /// Returns `None` unless the assembly can map transcripts.
    pub(super) async fn open_transcripts(&self) -> Result<Option<Arc<Annotation>>, QueryError> {
        if self.scope.assembly.annotation.is_none() || self.reference.is_none() {
            return Ok(None);
        }
        self.open_annotation().await.map(Some)
    }

    pub(super) fn place_transcript(&self, transcript: &AnnotatedTranscript) -> Result<PlacedTranscript, QueryError> {
        self.place_layout(transcript, transcript.get_alignment())
    }

    /// Places a transcript that [`Self::place_transcript`] refuses as if it had no gap.
    pub(super) fn approximate_transcript(&self, transcript: &AnnotatedTranscript) -> Option<PlacedTranscript> {
        let layout = Transcript { is_approximate: true, ..transcript.layout.clone()? };
        self.place_layout(transcript, Some(&layout)).ok()
    }

    fn place_layout(
        &self,
        transcript: &AnnotatedTranscript,
        layout: Option<&Transcript>,
    ) -> Result<PlacedTranscript, QueryError> {
        let refuse = |cause: &str| {
            let message = format!("transcript {} {cause}; use genomic coordinates", transcript.id);
            QueryError::unanswerable("unmappable_position", message)
        };
        let Some(layout) = layout else {
            return Err(refuse("is incomplete or does not align to the genome without gaps"));
        };
        let moved_layout =
            move_transcript_to_x(self.get_build_name(), &self.resolve_key(transcript.contig.as_str())?, layout);
        let contig = self.resolve_contig(if moved_layout.is_some() { "X" } else { transcript.contig.as_str() })?;
        self.check_cambridge_sequence(&contig.key)?;
        let layout = moved_layout.as_ref().unwrap_or(layout);
        let model = (self.reference.and_then(|reference| reference.translate_transcript(&contig.key, layout)))
            .ok_or(TargetError::ReferenceRequired)?
            .map_err(|error| refuse(&format!("does not fit the reference, because {error}")))?;
        Ok(PlacedTranscript { contig, model })
    }

    pub(super) fn map_change(
        &self,
        change: &TranscriptText<'_>,
        transcript: &AnnotatedTranscript,
    ) -> Result<ResolvedVariant, QueryError> {
        let placed = self.place_transcript(transcript)?;
        let variant =
            self.count_reads(&placed.contig.key, |sequence| change.normalize(placed.model.get_transcript(), sequence))?;
        let is_unbounded =
            change.changes_whole_exon(placed.model.get_transcript(), self.get_sequence(&placed.contig.key));
        let other_reading = is_unbounded.then(|| create_unbounded_reading(&variant));
        let resolved = self.create_locus(placed.contig.clone(), variant, other_reading)?;
        Ok(ResolvedVariant { transcript_id: Some(transcript.id.clone()), ..resolved })
    }

    /// Takes the stated or the main transcript if all `notations` agree there. Otherwise a gene alone stands for those
    /// of its transcripts on which they do, and on which one of them confirms the change.
    pub(super) async fn resolve_transcript_change(
        &self,
        change: &TranscriptText<'_>,
        notations: &Notations<'_>,
    ) -> Result<ResolvedVariant, QueryError> {
        let Some(annotation) = self.open_transcripts().await? else {
            return Err(TargetError::Unsupported("without a reference and an annotation_url, transcript HGVS").into());
        };
        // A transcript's first use translates it.
        tokio::task::coop::consume_budget().await;
        let main_error = match self.resolve_on_main_transcript(&annotation, change, notations).await {
            Err(error) if !error.is_transient() && !notations.is_empty() => error,
            result => return result,
        };
        let (ids, genes) = partition_names(&annotation, &change.names);
        let ([], [gene]) = (&ids[..], &genes[..]) else { return Err(main_error) };
        let mut candidates = Vec::new();
        let mut transcripts = self.list_gene_transcripts(&annotation, gene).unwrap_or_default();
        prefer_primary_copies(&mut transcripts, |transcript| transcript.contig.clone());
        for transcript in transcripts {
            tokio::task::coop::consume_budget().await;
            let Ok(variant) = self.map_change(change, transcript) else { continue };
            match self.compare_notations(Reading { variant: &variant, transcript: Some(transcript) }, notations).await {
                Ok(Agreement::Confirmed) => candidates.push(ResolvedVariant { is_confirmed: true, ..variant }),
                Err(error) if error.is_transient() => return Err(error),
                _ => {}
            }
        }
        if candidates.is_empty() {
            return Err(main_error);
        }
        select_only_variant(candidates, "the notations fit several transcripts of the gene, but not its main one")
    }

    async fn resolve_on_main_transcript(
        &self,
        annotation: &Annotation,
        change: &TranscriptText<'_>,
        notations: &Notations<'_>,
    ) -> Result<ResolvedVariant, QueryError> {
        let copies = self.find_transcript(annotation, &change.names)?;
        let candidates = copies.iter().map(|copy| self.map_change(change, copy)).collect::<Result<_, _>>()?;
        let variant = select_only_variant(candidates, "the transcript aligns to several locations")?;
        let agreement =
            self.compare_notations(Reading { variant: &variant, transcript: Some(copies[0]) }, notations).await?;
        Ok(ResolvedVariant { is_confirmed: agreement == Agreement::Confirmed, ..variant })
    }
}
