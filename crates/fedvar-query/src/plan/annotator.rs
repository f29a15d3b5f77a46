//! Gives a variant its gene, transcript, consequence and HGVS descriptions.

use std::cmp::Reverse;
use std::sync::Arc;

use fedvar_api::query::VariantConsequence;
use fedvar_consequence::{Consequence, ConsequenceSet, Effect, FLANK_LENGTH, TranscriptModel};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::misreading::Misreading;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant::Variant;
use fedvar_protocol::Name;
use fedvar_reference::{AnnotatedTranscript, Annotation, Feature, GeneLocus, Reference};

use super::pseudoautosomal::{list_genes_in, move_transcript_to_x};

/// The genes of this many bases after a variant are kept for the next ones, because rows are sorted.
const WINDOW_LENGTH: u64 = 8192;

#[derive(Clone)]
pub(crate) struct NamedTranscript {
    pub gene: Name,
    pub id: Name,
    pub contig: ContigKey,
    pub model: Arc<TranscriptModel>,
}

/// A gene's main transcript, or the gene if none of its transcripts maps to the reference.
type MainTranscript<'a> = Result<NamedTranscript, &'a GeneLocus>;

pub(crate) struct Annotator {
    annotation: Arc<Annotation>,
    reference: Arc<Reference>,
    build_name: Name,
    /// The copies of the transcript that the request states or implies.
    stated_transcripts: Vec<NamedTranscript>,
    /// Among several genes, one is preferred in which the variant has one of these.
    terms: ConsequenceSet,
}

/// Annotates variants, fastest in ascending order.
pub(crate) struct AnnotationCursor<'a> {
    annotator: &'a Annotator,
    window: Option<(ContigKey, Interval)>,
    /// Those of each gene within [`FLANK_LENGTH`] of `window`.
    nearby_transcripts: Vec<MainTranscript<'a>>,
}

/// Sorts by rank, and then by the lengths of the coding sequence and of the exons.
pub(crate) fn sort_by_preference(mut transcripts: Vec<&AnnotatedTranscript>) -> Vec<&AnnotatedTranscript> {
    transcripts.sort_by_cached_key(|transcript| {
        let lengths = transcript.get_alignment().map(|alignment| {
            let exon_length: u64 = alignment.exons.iter().map(|exon| exon.base_count()).sum();
            (alignment.find_coding_indexes().map(Interval::base_count), exon_length)
        });
        Reverse((transcript.rank, lengths))
    });
    transcripts
}

impl std::fmt::Debug for Annotator {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Annotator").field("terms", &self.terms).finish_non_exhaustive()
    }
}

impl Annotator {
    pub fn new(
        annotation: Arc<Annotation>,
        reference: Arc<Reference>,
        build_name: Name,
        stated_transcripts: Vec<NamedTranscript>,
        terms: ConsequenceSet,
    ) -> Self {
        Self { annotation, reference, build_name, stated_transcripts, terms }
    }

    pub fn create_cursor(&self) -> AnnotationCursor<'_> {
        AnnotationCursor { annotator: self, window: None, nearby_transcripts: Vec::new() }
    }

    /// Yields the transcripts of `gene` that map to `contig` of the reference, the main one first.
    fn list_mapped_transcripts<'a>(
        &'a self,
        gene: &'a GeneLocus,
        contig: &'a ContigKey,
    ) -> impl Iterator<Item = NamedTranscript> {
        let translate = |transcript: &AnnotatedTranscript| {
            let layout = transcript.get_alignment()?;
            let moved_layout = match gene.contig == *contig {
                true => None,
                false => Some(move_transcript_to_x(&self.build_name, &gene.contig, layout)?),
            };
            let model = self.reference.translate_transcript(contig, moved_layout.as_ref().unwrap_or(layout))?.ok()?;
            Some(NamedTranscript { gene: gene.name.clone(), id: transcript.id.clone(), contig: contig.clone(), model })
        };
        sort_by_preference(self.annotation.list_transcripts(gene)).into_iter().filter_map(translate)
    }

    fn find_main_transcript<'a>(&self, gene: &'a GeneLocus, contig: &ContigKey) -> MainTranscript<'a> {
        self.list_mapped_transcripts(gene, contig).next().ok_or(gene)
    }

    /// Describes a `variant` that is far from the queried or the main transcripts, if it is in a gene.
    fn annotate_in_gene(
        &self,
        contig: &ContigKey,
        variant: &Variant,
        sequence: &dyn ContigSequence,
    ) -> Option<VariantConsequence> {
        let genes = list_genes_in(&self.annotation, &self.build_name, contig, variant.span());
        let transcripts = Vec::from_iter(genes.iter().flat_map(|gene| self.list_mapped_transcripts(gene, contig)));
        let effects =
            transcripts.iter().map(|named| (named, named.model.predict_effect(variant, Default::default(), sequence)));
        let effects = effects.filter(|(_, effect)| effect.get_most_severe() < Consequence::Upstream);
        Some(match effects.min_by_key(|(_, effect)| effect.get_most_severe()) {
            Some((named, effect)) => describe_effect(named, &effect),
            None => VariantConsequence { gene: Some(genes.first()?.name.clone()), ..Default::default() },
        })
    }
}

fn describe_effect(named: &NamedTranscript, effect: &Effect<'_>) -> VariantConsequence {
    VariantConsequence {
        gene: Some(named.gene.clone()),
        transcript: Some(named.id.clone()),
        consequence: Some(Name::const_new(effect.get_most_severe().get_name())),
        hgvs_c: effect.format_transcript_change(),
        hgvs_p: effect.format_protein_change(),
    }
}

impl<'a> AnnotationCursor<'a> {
    fn list_nearby(&mut self, contig: &ContigKey, span: Interval) -> &[MainTranscript<'a>] {
        if !self.window.as_ref().is_some_and(|(key, interval)| interval.contains(span) && key == contig) {
            let (annotator, interval) = (self.annotator, span.extend_right(WINDOW_LENGTH));
            let reach = interval.extend_left(FLANK_LENGTH).extend_right(FLANK_LENGTH + 1);
            let genes = list_genes_in(&annotator.annotation, &annotator.build_name, contig, reach).into_iter();
            self.nearby_transcripts = genes.map(|gene| annotator.find_main_transcript(gene, contig)).collect();
            self.window = Some((contig.clone(), interval));
        }
        &self.nearby_transcripts
    }

    pub fn annotate(&mut self, contig: &ContigKey, variant: &Variant) -> VariantConsequence {
        let (consequence, _) = self.annotate_on(&[], contig, variant);
        // The alleles of a record whose REF contradicts the reference do not tell its effect.
        match self.annotator.reference.get_contig(contig).and_then(|sequence| Misreading::find(variant, sequence)) {
            Some(_) => VariantConsequence { gene: consequence.gene, ..Default::default() },
            None => consequence,
        }
    }

    /// Also returns whether the variant has one of the filter's terms. `own_transcripts` replace the annotator's choice.
    pub fn annotate_on(
        &mut self,
        own_transcripts: &[NamedTranscript],
        contig: &ContigKey,
        variant: &Variant,
    ) -> (VariantConsequence, bool) {
        let annotator = self.annotator;
        let Some(sequence) = annotator.reference.get_contig(contig) else { return Default::default() };
        let stated = if own_transcripts.is_empty() { &annotator.stated_transcripts } else { own_transcripts };
        let stated = stated.iter().filter(|named| named.contig == *contig);
        let nearby = match stated.clone().next() {
            Some(_) => &[],
            None => self.list_nearby(contig, variant.span()),
        };
        let transcripts = stated.chain(nearby.iter().flatten());
        let effects =
            transcripts.map(|named| (named, named.model.predict_effect(variant, Default::default(), sequence)));
        let has_terms = |effect: &Effect<'_>| !effect.terms.is_disjoint(annotator.terms);
        let most_severe =
            effects.filter(|(_, effect)| effect.terms != Consequence::Intergenic).min_by_key(|(named, effect)| {
                (!has_terms(effect), effect.get_most_severe(), named.model.get_protein().is_none())
            });
        let is_in_transcript =
            most_severe.as_ref().is_some_and(|(_, effect)| effect.get_most_severe() < Consequence::Upstream);
        let mut unmapped_genes = nearby.iter().filter_map(|transcript| transcript.as_ref().err());
        let has_variant = |gene: &&&GeneLocus| overlaps_any(gene.get_intervals(Feature::Gene), variant.span());
        if !is_in_transcript && let Some(gene) = unmapped_genes.find(has_variant) {
            return (VariantConsequence { gene: Some(gene.name.clone()), ..Default::default() }, false);
        }
        let Some((named, effect)) = most_severe else {
            if let Some(consequence) = annotator.annotate_in_gene(contig, variant, sequence) {
                return (consequence, false);
            }
            let consequence = Some(Name::const_new(Consequence::Intergenic.get_name()));
            return (
                VariantConsequence { consequence, ..Default::default() },
                annotator.terms.contains(Consequence::Intergenic),
            );
        };
        (describe_effect(named, &effect), has_terms(&effect))
    }
}
