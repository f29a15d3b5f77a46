//! A transcript in its own direction, and the terms that follow from a variant's location in it.

use std::ops::Range;

use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::transcript::Transcript;

use crate::edit::{Span, convert_to_interval, orient_positions, touches_site};
use crate::residue::{GeneticCode, UNKNOWN};
use crate::term::Consequence::*;
use crate::term::{CODON_CHANGE, Consequence, ConsequenceSet, LENGTH_CHANGE, SPLICE_SITE};
use crate::translation::{Translation, TranslationError};

/// The bases beside a transcript in which a variant is upstream or downstream of it.
pub const FLANK_LENGTH: u64 = 5000;
/// The bases of an exon that belong to a splice region.
const SPLICE_EXON_LENGTH: i64 = 3;
/// The bases at each end of an intron that can belong to one of its splice sites or regions.
const SPLICE_INTRON_LENGTH: i64 = 17;

#[derive(Clone, Debug)]
pub(crate) struct Exon {
    pub span: Span,
    /// The index of its first base in the spliced transcript.
    pub first_index: i64,
}

/// A transcript whose positions map to the reference.
#[derive(Clone, Debug)]
pub struct TranscriptModel {
    transcript: Transcript,
    /// From 5' to 3'.
    pub(crate) exons: Vec<Exon>,
    pub(crate) coding: Option<CodingRegion>,
}

#[derive(Clone, Debug)]
pub(crate) struct CodingRegion {
    /// With the stop codon.
    pub span: Span,
    /// In the spliced transcript.
    pub indexes: Range<i64>,
    /// The first and the last codon, each with any intron in it.
    end_codons: [Span; 2],
    pub translation: Translation,
}

/// Returns the sites of `intron` with their terms.
fn list_intron_sites(Range { start, end }: Span) -> [(Consequence, Span); 8] {
    [
        (SpliceDonor, start..start + 2),
        (SpliceAcceptor, end - 2..end),
        (SpliceDonorFifthBase, start + 4..end.min(start + 5)),
        (SpliceDonorRegion, start + 2..end.min(start + 6)),
        (SplicePolypyrimidineTract, start.max(end - SPLICE_INTRON_LENGTH)..end - 2),
        (SpliceRegion, start - SPLICE_EXON_LENGTH..start + 8),
        (SpliceRegion, end - 8..end + SPLICE_EXON_LENGTH),
        (Intron, start + 2..end - 2),
    ]
}

/// Returns the bases at an intron's ends that hold the sites of the splice terms among `terms`.
pub(crate) fn compute_splice_padding(terms: ConsequenceSet) -> Option<u32> {
    let intron = 0..2 * SPLICE_INTRON_LENGTH;
    let sites = list_intron_sites(intron.clone()).into_iter().filter(|(term, _)| (terms - Intron).contains(*term));
    sites.map(|(_, site)| site.end.min(intron.end - site.start) as u32).max()
}

impl TranscriptModel {
    /// `sequence` is the transcript's contig.
    pub fn new(
        transcript: Transcript,
        sequence: &dyn ContigSequence,
        code: GeneticCode,
    ) -> Result<Self, TranslationError> {
        assert!(!transcript.exons.is_empty(), "a transcript has an exon");
        let orient_exon = |exon: &Interval| orient_positions(exon.start..exon.end + 1, transcript.is_reverse);
        let mut spans: Vec<_> = transcript.exons.iter().map(orient_exon).collect();
        spans.sort_by_key(|span| span.start);
        let exons = spans.into_iter().scan(0, |next_index, span| {
            let first_index = std::mem::replace(next_index, *next_index + span.end - span.start);
            Some(Exon { span, first_index })
        });
        let mut model = Self { exons: exons.collect(), coding: None, transcript };
        if let Some(indexes) = model.transcript.find_coding_indexes() {
            let translation = Translation::new(&model.transcript, indexes, sequence, code)?;
            let base_count = indexes.base_count().max(3 * translation.protein.len() as u64);
            let indexes = indexes.start as i64..(indexes.start + base_count) as i64;
            let end_codons = [indexes.start, indexes.end - 3].map(|index| model.map_indexes(index..index + 3));
            model.coding =
                Some(CodingRegion { span: model.map_indexes(indexes.clone()), indexes, end_codons, translation });
        }
        Ok(model)
    }

    pub fn get_transcript(&self) -> &Transcript {
        &self.transcript
    }

    /// Returns the residues as one-letter codes, with `*` for the stop and `?` for an unknown one.
    pub fn get_protein(&self) -> Option<&[u8]> {
        self.coding.as_ref().map(|coding| &coding.translation.protein[..])
    }

    /// Returns whether a codon has an ambiguous base, or is a stop within the coding sequence.
    pub fn has_unknown_residue(&self) -> bool {
        self.get_protein().is_some_and(|protein| protein.contains(&UNKNOWN))
    }

    pub fn estimate_size(&self) -> usize {
        let translation_size = self.coding.as_ref().map_or(0, |coding| coding.translation.estimate_size());
        size_of::<Self>() + self.exons.len() * (size_of::<Exon>() + size_of::<Interval>()) + translation_size
    }

    /// Returns the bases from the first exon to the last.
    pub(crate) fn get_span(&self) -> Span {
        self.exons[0].span.start..self.exons[self.exons.len() - 1].span.end
    }

    /// Returns the bases from the first to the last of `indexes`, which are in the spliced transcript.
    pub(crate) fn map_indexes(&self, indexes: Range<i64>) -> Span {
        let map_index = |index: i64| {
            let exon = &self.exons[self.exons.partition_point(|exon| exon.first_index <= index).max(1) - 1];
            exon.span.start + index - exon.first_index
        };
        map_index(indexes.start)..map_index(indexes.end - 1) + 1
    }

    /// Returns the index of the last exon that starts at or before `coordinate`, or else 0.
    pub(crate) fn find_exon_index(&self, coordinate: i64) -> usize {
        self.exons.partition_point(|exon| exon.span.start <= coordinate).saturating_sub(1)
    }

    /// Returns the offsets from `c.1` of a `span` that starts in the coding sequence and stays in one exon. An insertion
    /// beside an exon extends it.
    pub(crate) fn find_coding_offsets(&self, span: &Span) -> Option<Range<usize>> {
        let coding = self.coding.as_ref()?;
        if span.start < coding.span.start || !touches_site(span, coding.span.clone()) {
            return None;
        }
        let exon = &self.exons[self.find_exon_index(span.start)];
        let offset = exon.first_index + span.start - exon.span.start - coding.indexes.start;
        (span.end <= exon.span.end).then_some(offset as usize..(offset + span.end - span.start) as usize)
    }

    /// Returns the terms of any change of `span`. In the coding sequence, they do not tell the effect on the protein.
    pub(crate) fn list_site_terms(&self, span: &Span) -> ConsequenceSet {
        let transcript_span = self.get_span();
        if !touches_site(span, transcript_span.clone()) {
            let (term, distance) = match span.end <= transcript_span.start {
                true => (Upstream, transcript_span.start - span.end),
                false => (Downstream, span.start - transcript_span.end),
            };
            return if distance < FLANK_LENGTH as i64 { term } else { Intergenic }.into();
        }
        let mut terms = ConsequenceSet::new();
        for index in self.find_exon_index(span.start - SPLICE_EXON_LENGTH)..self.exons.len() {
            let exon = &self.exons[index].span;
            if exon.start > span.end {
                break;
            }
            terms |= self.list_exon_terms(span, exon);
            let Some(next_exon) = self.exons.get(index + 1) else { break };
            let intron = exon.end..next_exon.span.start;
            if intron.start + SPLICE_INTRON_LENGTH <= span.start && span.end <= intron.end - SPLICE_INTRON_LENGTH {
                terms |= Intron;
            } else if touches_site(span, intron.start - SPLICE_EXON_LENGTH..intron.end + SPLICE_EXON_LENGTH) {
                let sites = list_intron_sites(intron).into_iter();
                terms.extend(sites.filter_map(|(term, site)| touches_site(span, site).then_some(term)));
            }
        }
        if terms.contains(SpliceDonorFifthBase) {
            terms -= SpliceDonorRegion;
        }
        if !terms.is_disjoint(SPLICE_SITE | SpliceDonorFifthBase | SpliceDonorRegion) {
            terms -= SpliceRegion;
        }
        if self.coding.is_none() && !terms.contains(NonCodingExon) {
            terms |= NonCodingTranscript;
        }
        terms
    }

    fn list_exon_terms(&self, span: &Span, exon: &Span) -> ConsequenceSet {
        let part = span.start.max(exon.start)..span.end.min(exon.end);
        if part.start > part.end || part.is_empty() && !span.is_empty() {
            return ConsequenceSet::new();
        }
        let Some(CodingRegion { span: coding, end_codons: [first_codon, last_codon], translation, .. }) = &self.coding
        else {
            return NonCodingExon.into();
        };
        let terms = [
            (FivePrimeUtr, part.start < coding.start || part.end <= coding.start),
            (ThreePrimeUtr, part.end > coding.end || part.start >= coding.end),
            (CodingSequence, touches_site(&part, coding.clone())),
            (StartLost, translation.has_start && touches_site(&part, first_codon.clone())),
            (StopLost, translation.has_stop() && touches_site(&part, last_codon.clone())),
        ];
        terms.into_iter().filter_map(|(term, applies)| applies.then_some(term)).collect()
    }

    fn list_introns(&self) -> impl Iterator<Item = Span> {
        self.exons.windows(2).map(|pair| pair[0].span.end..pair[1].span.start)
    }

    /// Returns the parts of the exons in `span`.
    pub(crate) fn list_exon_parts(&self, span: Span) -> impl Iterator<Item = Span> {
        let parts = self.exons.iter().map(move |exon| exon.span.start.max(span.start)..exon.span.end.min(span.end));
        parts.filter(|part| !part.is_empty())
    }

    /// Returns the parts of the coding sequence in `span`.
    pub(crate) fn list_coding_parts(&self, span: &Span) -> impl Iterator<Item = Span> {
        let coding_span = self.coding.as_ref().map_or(0..0, |coding| coding.span.clone());
        self.list_exon_parts(span.start.max(coding_span.start)..span.end.min(coding_span.end))
    }

    /// Returns the sorted bases of the coding sequence.
    pub fn list_coding_intervals(&self) -> Vec<Interval> {
        self.convert_to_intervals(self.list_coding_parts(&self.get_span()))
    }

    pub(crate) fn convert_to_intervals(&self, spans: impl IntoIterator<Item = Span>) -> Vec<Interval> {
        let intervals = spans.into_iter().filter_map(|span| convert_to_interval(span, self.transcript.is_reverse));
        merge_intervals(intervals.collect())
    }

    /// Returns the sorted bases in which a variant can have one of `terms`.
    pub fn list_term_intervals(&self, terms: ConsequenceSet) -> Vec<Interval> {
        let (whole, flank) = (self.get_span(), FLANK_LENGTH as i64);
        let mut spans = Vec::new();
        let mut add_exon_parts = |site_terms: ConsequenceSet, span: Span| {
            spans.extend(self.list_exon_parts(span).filter(|_| !terms.is_disjoint(site_terms)));
        };
        let whole_terms = TranscriptAblation | TranscriptAmplification;
        match &self.coding {
            Some(CodingRegion { span, end_codons: [first_codon, last_codon], indexes, translation }) => {
                let codon_terms = CODON_CHANGE - (StartLost | StartRetained | StopLost | StopRetained);
                let other_terms = CodingSequence | FeatureTruncation | CodingTranscript | whole_terms;
                add_exon_parts(codon_terms | LENGTH_CHANGE | other_terms, span.clone());
                add_exon_parts(StartLost | StartRetained, first_codon.clone());
                add_exon_parts(StopLost | IncompleteTerminalCodon, last_codon.clone());
                // A frameshift in the last codons can give the same protein.
                if terms.contains(StopRetained) {
                    let first_residue = translation.find_first_frameshift_index(translation.protein.len() - 1);
                    let first_index = indexes.start + 3 * first_residue as i64;
                    add_exon_parts(StopRetained.into(), self.map_indexes(first_index..indexes.end));
                }
                // An insertion beside a coding sequence that ends with its exon is at no base of the UTR.
                add_exon_parts(FivePrimeUtr.into(), whole.start..span.start + i64::from(whole.start < span.start));
                add_exon_parts(ThreePrimeUtr.into(), span.end - i64::from(span.end < whole.end)..whole.end);
            }
            None => add_exon_parts(NonCodingExon | whole_terms, whole.clone()),
        }
        add_exon_parts(FeatureElongation.into(), whole.clone());
        let mut sites = vec![(Upstream, whole.start - flank..whole.start), (Downstream, whole.end..whole.end + flank)];
        sites.extend(self.coding.is_none().then_some((NonCodingTranscript, whole)));
        sites.extend(self.list_introns().flat_map(list_intron_sites));
        // A symbolic allele at a splice site is intronic.
        sites.extend(self.list_introns().map(|intron| (Intron, intron)));
        spans.extend(sites.into_iter().filter(|(term, _)| terms.contains(*term)).map(|(_, span)| span));
        self.convert_to_intervals(spans)
    }
}
