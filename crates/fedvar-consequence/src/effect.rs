//! The consequences of a variant on one transcript, if splicing stays as annotated.

use std::ops::Range;

use compact_str::CompactString;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::{MIN_STRUCTURAL_LENGTH, VariantClass};

use crate::edit::{Edit, Span, orient_positions};
use crate::model::TranscriptModel;
use crate::protein_edit::{CodingEffect, ProteinEdit};
use crate::term::Consequence::*;
use crate::term::{Consequence, ConsequenceSet, LOSS_OF_FUNCTION, SPLICE_REGION, SPLICE_SITE};

/// A variant that inserts more bases than this has no HGVS description, which would spell them all.
const MAX_DESCRIBED_LENGTH: usize = 1000;

pub struct Effect<'a> {
    model: &'a TranscriptModel,
    /// Not empty. Of an indel's equivalent placements, they are those of the least severe, because the others disturb
    /// a site that is still intact in the variant's sequence.
    pub terms: ConsequenceSet,
    /// The terms of the other placements, and those that an unknown sequence could give.
    pub possible_terms: ConsequenceSet,
    pub(crate) edit: Option<Edit>,
    pub(crate) protein_edit: Option<ProteinEdit>,
    /// The effect of the placements in the coding sequence, if the least severe one is outside it.
    pub(crate) other_coding_effect: Option<CodingEffect>,
    /// The bases of the placements that change the coding sequence with an unknown effect on the protein.
    pub(crate) unknown_span: Option<Span>,
}

impl Effect<'_> {
    pub fn get_most_severe(&self) -> Consequence {
        get_most_severe(self.terms)
    }

    /// Returns the change on the transcript, shifted 3', such as `c.1799T>A`.
    pub fn format_transcript_change(&self) -> Option<CompactString> {
        let mut text = CompactString::default();
        self.model.write_hgvs(self.get_described_edit()?, &mut text).expect("a string takes any text");
        Some(text).filter(|text| !text.is_empty())
    }

    /// Returns the change of the protein, such as `p.Val600Glu`.
    pub fn format_protein_change(&self) -> Option<CompactString> {
        let (protein_edit, mut text) = (self.get_described_edit().and(self.protein_edit.as_ref())?, Default::default());
        protein_edit.write_hgvs(self.model.get_protein()?, &mut text).expect("a string takes any text");
        Some(text)
    }

    fn get_described_edit(&self) -> Option<&Edit> {
        self.edit.as_ref().filter(|edit| edit.inserted.len() <= MAX_DESCRIBED_LENGTH)
    }
}

fn get_most_severe(terms: ConsequenceSet) -> Consequence {
    terms.iter().next().expect("every location has a term")
}

impl TranscriptModel {
    /// `variant` is normalized on `sequence`, the transcript's contig.
    pub fn predict_effect(
        &self,
        variant: &Variant,
        attributes: VariantAttributes,
        sequence: &dyn ContigSequence,
    ) -> Effect<'_> {
        match VariantClass::from_variant(variant, attributes) {
            class if class.is_spelled() && variant.alternate != "*" => {
                let edit = Edit::new(variant, self.get_transcript().is_reverse, sequence);
                if edit.is_mnv() { self.predict_mnv(edit) } else { self.predict_edit(edit) }
            }
            class => {
                let span = self.compute_structural_span(variant, class);
                let (terms, possible_terms) = self.classify_structural(&span, variant.end > variant.position, class);
                let is_unknown = variant.alternate != "*" && self.changes_part_of_protein(&span);
                let unknown_span = is_unknown.then_some(span);
                Effect {
                    model: self,
                    terms,
                    possible_terms,
                    edit: None,
                    protein_edit: None,
                    other_coding_effect: None,
                    unknown_span,
                }
            }
        }
    }

    /// An MNV has the effect of the bases that it changes, whatever lies between them.
    fn predict_mnv(&self, edit: Edit) -> Effect<'_> {
        let (mut terms, mut coding_span) = (ConsequenceSet::new(), None::<Span>);
        for base in edit.list_changed_bases() {
            let base_terms = self.list_site_terms(&base);
            if base_terms.contains(CodingSequence) {
                coding_span = Some(coding_span.map_or(base.start, |span| span.start)..base.end);
            }
            terms |= base_terms;
        }
        for outer_terms in [Intergenic.into(), Upstream | Downstream] {
            terms = Some(terms - outer_terms).filter(|terms| !terms.is_empty()).unwrap_or(terms);
        }
        let (mut possible_terms, mut protein_edit, mut unknown_span) = (ConsequenceSet::new(), None, None);
        if let Some(span) = coding_span {
            possible_terms = Missense | StopGained | Synonymous;
            if let Some(offsets) = self.find_coding_offsets(&span) {
                let inserted = &edit.inserted[(span.start - edit.get_span(0).start) as usize..][..offsets.len()];
                let effect = self.describe_codons(offsets, inserted);
                terms = (terms - (CodingSequence | StartLost | StopLost)) | effect.terms;
                (possible_terms, protein_edit) = (effect.possible_terms, effect.protein_edit);
            }
            unknown_span = protein_edit.is_none().then_some(span);
        }
        let protein_edit = protein_edit.or(terms.contains(StartLost).then_some(ProteinEdit::StartLost(None)));
        Effect {
            model: self,
            terms,
            possible_terms,
            edit: Some(edit),
            protein_edit,
            other_coding_effect: None,
            unknown_span,
        }
    }

    fn predict_edit(&self, edit: Edit) -> Effect<'_> {
        let is_deletion = edit.inserted.is_empty();
        let is_deletion =
            is_deletion || edit.deleted.len() as u64 >= edit.inserted.len() as u64 + MIN_STRUCTURAL_LENGTH;
        // All placements in the coding sequence of one exon give the same protein.
        let (mut coding_effect, mut unknown_span) = (None::<CodingEffect>, None::<Span>);
        let (mut mildest, mut all_terms) = (None::<(ConsequenceSet, bool)>, ConsequenceSet::new());
        for shift in (0..=edit.max_shift).rev() {
            let span = edit.get_span(shift);
            let mut terms = self.list_site_terms(&span);
            let offsets = terms.contains(CodingSequence).then(|| self.find_coding_offsets(&span)).flatten();
            let is_coding = offsets.is_some();
            let is_unknown = if let Some(offsets) = offsets {
                let effect =
                    coding_effect.get_or_insert_with(|| self.describe_codons(offsets, &edit.get_inserted(shift)));
                terms = (terms - (CodingSequence | StartLost | StopLost)) | effect.terms;
                all_terms |= effect.possible_terms;
                effect.protein_edit.is_none()
            } else if terms.contains(CodingSequence) && !self.contains_transcript(&span) {
                all_terms |= self.list_edge_terms(&span, &edit);
                true
            } else {
                false
            };
            if is_unknown {
                unknown_span = Some(span.start..unknown_span.map_or(span.end, |other| other.end));
            }
            if is_deletion {
                terms = self.add_deletion_terms(terms, &span, is_coding);
            }
            all_terms |= terms;
            let is_milder = |(other_terms, is_other_coding): (ConsequenceSet, bool)| {
                // `start_lost` ranks below a frameshift, but the start codon is intact if a placement after it leaves it.
                let has_start = is_other_coding && !other_terms.contains(StartLost);
                get_most_severe(terms) > get_most_severe(other_terms) && !(has_start && terms.contains(StartLost))
            };
            if mildest.is_none_or(is_milder) {
                mildest = Some((terms, is_coding));
            }
        }
        let (terms, is_coding) = mildest.expect("an edit has a placement");
        let protein_edit = match is_coding {
            true => coding_effect.take().and_then(|effect| effect.protein_edit),
            false => terms.contains(StartLost).then_some(ProteinEdit::StartLost(None)),
        };
        let (possible_terms, other_coding_effect) = (all_terms - terms, coding_effect);
        Effect { model: self, terms, possible_terms, edit: Some(edit), protein_edit, other_coding_effect, unknown_span }
    }

    /// Returns the terms that the coding bases of `edit` can have, if its `span` crosses an edge of the coding sequence.
    fn list_edge_terms(&self, span: &Span, edit: &Edit) -> ConsequenceSet {
        if !edit.inserted.is_empty() {
            // It is unknown which of the inserted bases are coding.
            let is_longer = edit.inserted.len() > edit.deleted.len();
            return Frameshift | ProteinAltering | if is_longer { InframeInsertion } else { InframeDeletion };
        }
        let base_count: i64 = self.list_coding_parts(span).map(|part| part.end - part.start).sum();
        if base_count % 3 == 0 { InframeDeletion } else { Frameshift }.into()
    }

    fn changes_part_of_protein(&self, span: &Span) -> bool {
        self.list_site_terms(span).contains(CodingSequence) && !self.contains_transcript(span)
    }

    pub(crate) fn describe_codons(&self, offsets: Range<usize>, inserted: &[u8]) -> CodingEffect {
        self.coding
            .as_ref()
            .expect("offsets are in a coding sequence")
            .translation
            .describe_replacement(offsets, inserted)
    }

    fn contains_transcript(&self, span: &Span) -> bool {
        span.start <= self.get_span().start && self.get_span().end <= span.end
    }

    /// `terms` are those of any change of the deleted `span`. `is_coding` tells that its effect on the protein is known.
    fn add_deletion_terms(&self, terms: ConsequenceSet, span: &Span, is_coding: bool) -> ConsequenceSet {
        if self.contains_transcript(span) {
            return TranscriptAblation.into();
        }
        let Some(coding) = &self.coding else { return terms };
        let is_deleted = |part: Span| span.start <= part.start && part.end <= span.end;
        let is_long = span.end - span.start >= MIN_STRUCTURAL_LENGTH as i64;
        let is_truncation = match is_coding {
            true => is_long && self.list_exon_parts(coding.span.clone()).any(is_deleted),
            false => is_long && terms.contains(CodingSequence),
        };
        if is_truncation { terms | FeatureTruncation } else { terms }
    }

    fn compute_structural_span(&self, variant: &Variant, class: VariantClass) -> Span {
        let positions = match class {
            VariantClass::SymbolicInsertion => variant.position + 1..variant.position + 1,
            _ if variant.end > variant.position => variant.position + 1..variant.end + 1,
            _ => variant.position..variant.position + 1,
        };
        orient_positions(positions, self.get_transcript().is_reverse)
    }

    /// Returns the terms and the possible terms of a variant without a sequence.
    fn classify_structural(&self, span: &Span, has_end: bool, class: VariantClass) -> (ConsequenceSet, ConsequenceSet) {
        use VariantClass::{CopyNumber, Duplication, Inversion, OtherSymbolic, SymbolicDeletion, SymbolicInsertion};
        let (terms, none) = (self.list_site_terms(span), ConsequenceSet::new());
        let whole_term = if self.coding.is_some() { CodingTranscript } else { NonCodingTranscript };
        match class {
            SymbolicDeletion if has_end => {
                let offsets = self.find_coding_offsets(span).filter(|_| terms.is_disjoint(StartLost | StopLost));
                let terms = match &offsets {
                    Some(offsets) => {
                        (terms - CodingSequence) | if offsets.len() % 3 == 0 { InframeDeletion } else { Frameshift }
                    }
                    None => terms,
                };
                // The ends of a symbolic allele can be imprecise.
                let possible_terms =
                    if self.changes_part_of_protein(span) { Frameshift | InframeDeletion } else { none };
                (self.add_deletion_terms(terms, span, offsets.is_some()), possible_terms)
            }
            Duplication if self.contains_transcript(span) => (TranscriptAmplification.into(), none),
            Inversion if self.contains_transcript(span) => (whole_term.into(), none),
            _ => {
                let is_disruptive = !terms.is_disjoint(SPLICE_SITE | CodingSequence);
                let is_exonic = !terms.is_disjoint(CodingSequence | FivePrimeUtr | ThreePrimeUtr | NonCodingExon);
                let is_gain = matches!(class, Duplication | SymbolicInsertion);
                let mut possible_terms = if is_disruptive { LOSS_OF_FUNCTION } else { none };
                possible_terms |= terms & (StartLost | StopLost);
                match class {
                    _ if is_gain && terms.contains(CodingSequence) => {
                        possible_terms |= InframeInsertion | ProteinAltering
                    }
                    SymbolicDeletion if terms.contains(CodingSequence) => possible_terms |= InframeDeletion,
                    CopyNumber | OtherSymbolic => {
                        for reading in [SymbolicDeletion, Duplication] {
                            let (terms, other_terms) = self.classify_structural(span, has_end, reading);
                            possible_terms |= terms | other_terms;
                        }
                    }
                    _ => {}
                }
                let mut terms =
                    terms - (SPLICE_SITE | SPLICE_REGION | SplicePolypyrimidineTract | StartLost | StopLost);
                terms.extend((is_gain && is_exonic).then_some(FeatureElongation));
                terms.extend(terms.is_empty().then_some(Intron));
                (terms, possible_terms)
            }
        }
    }
}
