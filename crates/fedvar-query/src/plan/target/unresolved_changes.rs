//! Compares a variant with a `c.` or `n.` change on a transcript that the annotation lacks, such as an older version.

use fedvar_consequence::FLANK_LENGTH;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::target::TranscriptText;
use fedvar_genome::text::abbreviate_text;
use fedvar_reference::{AnnotatedTranscript, Annotation, Feature};

use super::gene::partition_names;
use super::other_spellings::{compute_site, describe_variant, list_local_transcripts, refuse_other_variant};
use super::variant::ResolvedVariant;
use super::{TargetResolver, is_primary_contig};
use crate::QueryError;

impl TargetResolver<'_> {
    /// Refuses `variant` if no version of the transcript, or no transcript of the gene, of `change` can have it.
    pub(super) async fn check_unresolved_change(
        &self,
        annotation: &Annotation,
        (text, change): (&str, &TranscriptText<'_>),
        variant: &ResolvedVariant,
    ) -> Result<(), QueryError> {
        let (ids, mut names) = partition_names(annotation, &change.names);
        let versions = Vec::from_iter(ids.iter().flat_map(|id| annotation.find_transcripts(id)));
        names.extend(versions.iter().map(|transcript| transcript.gene.as_str()));
        let mut genes = Vec::from_iter(names.iter().flat_map(|name| self.find_gene(annotation, name)).flatten());
        genes.retain(|gene| is_primary_contig(&gene.contig));
        let Some(first_gene) = genes.first() else { return Ok(()) };
        let is_near = |feature: Feature, distance: u64| {
            let site = compute_site(&variant.locus).extend_left(distance).extend_right(distance);
            genes.iter().any(|gene| overlaps_any(&self.list_gene_intervals(gene, feature, &variant.contig), site))
        };
        let is_variant = |other: &ResolvedVariant| {
            other.contig.key == variant.contig.key && self.can_be_same_variant(variant, &other.locus, false)
        };
        let mut first_other = None;
        for &transcript in &versions {
            tokio::task::coop::consume_budget().await;
            let Ok(other) = self.map_change(change, transcript) else { continue };
            let can_be_renumbered = || {
                is_near(Feature::Exon, change.compute_max_exon_distance())
                    && !compute_site(&other.locus).overlaps(compute_site(&variant.locus))
                    && !(change.is_coding() && self.is_in_other_frame(transcript, variant, &other))
            };
            if is_variant(&other) || can_be_renumbered() {
                return Ok(());
            }
            first_other.get_or_insert(other);
        }
        if let Some(other) = first_other {
            return Err(refuse_other_variant(text, &other, variant));
        }
        // An old symbol can now be that of another gene.
        let has_variant = |transcript| self.map_change(change, transcript).is_ok_and(|other| is_variant(&other));
        if is_near(Feature::Gene, FLANK_LENGTH + change.compute_max_exon_distance())
            || list_local_transcripts(annotation, variant).into_iter().any(has_variant)
        {
            return Ok(());
        }
        let message = format!(
            "{} is in gene {}, and {} is not; check the assembly, or remove one notation",
            abbreviate_text(text),
            first_gene.name,
            describe_variant(variant)
        );
        Err(QueryError::unanswerable("ambiguous_variant", message))
    }

    /// Returns whether two SNVs of `transcript` are at different bases of their codons. A new version of a transcript
    /// renumbers its coding bases by whole codons.
    fn is_in_other_frame(
        &self,
        transcript: &AnnotatedTranscript,
        left: &ResolvedVariant,
        right: &ResolvedVariant,
    ) -> bool {
        let Ok(placed) = self.place_transcript(transcript) else { return false };
        let find_index = |variant: &ResolvedVariant| {
            let Interval { start, end } = compute_site(&variant.locus);
            placed.model.get_transcript().find_index(start).filter(|_| start == end)
        };
        find_index(left).zip(find_index(right)).is_some_and(|(left, right)| left % 3 != right % 3)
    }
}
