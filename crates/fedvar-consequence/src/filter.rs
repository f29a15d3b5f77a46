//! Selects variants by their consequences or their protein change.

use std::sync::{Arc, OnceLock};

use fedvar_genome::ambiguity::compute_certain_interval;
use fedvar_genome::haplotype::VariantCondition;
use fedvar_genome::interval::{Interval, MAX_POSITION, complement, intersect_intervals, merge_intervals, overlaps_any};
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::transcript::Transcript;
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::{MIN_STRUCTURAL_LENGTH, TypeSet, VariantClass};
use serde::{Deserialize, Serialize};

use crate::change::{Agreement, ProteinChange};
use crate::edit::{Edit, touches_site};
use crate::effect::Effect;
use crate::model::{FLANK_LENGTH, TranscriptModel, compute_splice_padding};
use crate::protein_edit::{CodingEffect, ProteinEdit};
use crate::protein_target::ProteinTarget;
use crate::residue::GeneticCode;
use crate::term::Consequence::*;
use crate::term::{CODON_CHANGE, ConsequenceSet, LENGTH_CHANGE, LOSS_OF_FUNCTION, SPLICE_SITE};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Match {
    No,
    /// On another transcript, in another placement, with a second variant in its codon, or if its sequence were known.
    Possible,
    Certain,
}

/// What a variant must do to a transcript. It must meet both fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    pub terms: ConsequenceSet,
    pub protein_change: Option<ProteinChange>,
}

/// A [`Condition`] on the transcripts of one contig. It is sent without their sequences.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConsequenceFilter {
    condition: Condition,
    code: GeneticCode,
    /// By their first position.
    transcripts: Vec<FilterTranscript>,
    /// The sorted bases in which no transcript tells the consequence.
    unmapped_intervals: Vec<Interval>,
    /// The sorted spans of genes, in which no variant is intergenic.
    gene_intervals: Vec<Interval>,
    required_intervals: Vec<Interval>,
    /// The filter lacks the transcripts after this position.
    last_position: u64,
    /// See [`Self::restrict_to_regions`]. `None` if the searched intervals have no other base.
    target_intervals: Option<Vec<Interval>>,
    /// The sorted bases before `target_intervals` that are searched only for a symbolic insertion after them.
    anchor_positions: Vec<u64>,
    /// The sorted intervals that are searched only for breakends, each after the searched position whose task does that.
    breakend_intervals: Vec<(u64, Interval)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct FilterTranscript {
    transcript: Transcript,
    /// Only such a transcript gives [`Match::Certain`].
    is_main: bool,
    /// The last position of this transcript and of the earlier ones.
    max_end: u64,
    #[serde(skip)]
    prepared: OnceLock<PreparedTranscript>,
}

impl PartialEq for FilterTranscript {
    fn eq(&self, other: &Self) -> bool {
        (&self.transcript, self.is_main) == (&other.transcript, other.is_main)
    }
}

#[derive(Clone, Debug)]
struct PreparedTranscript {
    model: Arc<TranscriptModel>,
    target: Option<ProteinTarget>,
}

/// What an annotation has on one contig for a [`Condition`].
#[derive(Default)]
pub struct FilterParts {
    /// Each has whether it is its gene's main one, and must fit the condition.
    pub transcripts: Vec<(Arc<TranscriptModel>, bool)>,
    /// The exons and splice sites of the genes whose main transcript does not map to the reference.
    pub unmapped_main_intervals: Vec<Interval>,
    /// The coding bases and splice sites that only other such transcripts have. They support no "absent".
    pub unmapped_other_intervals: Vec<Interval>,
    /// The spans of the genes, if the condition [keeps intergenic variants](Condition::keeps_intergenic).
    pub gene_intervals: Vec<Interval>,
}

impl Condition {
    /// Returns false if the protein change states other residues than those of `model`.
    pub fn fits_transcript(&self, model: &TranscriptModel) -> bool {
        self.protein_change.is_none() || self.find_target(model).is_some()
    }

    /// Returns whether a change of any coding base can meet it.
    pub fn keeps_coding_changes(&self) -> bool {
        let terms = CODON_CHANGE | LENGTH_CHANGE | (LOSS_OF_FUNCTION - SPLICE_SITE) | CodingSequence;
        self.protein_change.is_none() && !self.terms.is_disjoint(terms)
    }

    pub fn keeps_intergenic(&self) -> bool {
        self.terms.contains(Intergenic) && self.protein_change.is_none()
    }

    /// Returns whether only a deletion or a duplication meets it for certain.
    pub fn requires_copy_number_change(&self) -> bool {
        (TranscriptAblation | TranscriptAmplification | FeatureTruncation).is_superset(self.terms)
    }

    /// Returns how far its splice terms reach into an intron, if it has any.
    pub fn compute_splice_padding(&self) -> Option<u32> {
        compute_splice_padding(self.terms).filter(|_| self.protein_change.is_none())
    }

    /// Returns whether a symbolic insertion just before an exon can meet it, and is outside the bases of its terms.
    fn needs_insertion_anchors(&self) -> bool {
        match &self.protein_change {
            Some(change) => change.count_added_residues() != Some(0),
            // The bases of `lof` include the splice sites.
            None => self.terms != LOSS_OF_FUNCTION && !(Missense | Synonymous).is_superset(self.terms),
        }
    }

    fn find_target(&self, model: &TranscriptModel) -> Option<ProteinTarget> {
        ProteinTarget::new(self.protein_change.as_ref()?, model.get_protein()?)
    }

    fn prepare_transcript(&self, model: Arc<TranscriptModel>) -> PreparedTranscript {
        PreparedTranscript { target: self.find_target(&model), model }
    }

    /// Returns the types of the variants that can meet the condition.
    pub fn get_types(&self) -> TypeSet {
        use VariantClass::{Duplication, LongDeletion, LongInsertion, SymbolicDeletion, SymbolicInsertion};
        const MIN_RESIDUE_COUNT: isize = MIN_STRUCTURAL_LENGTH.div_ceil(3) as isize;
        let structural_terms = TranscriptAblation | TranscriptAmplification | FeatureElongation | FeatureTruncation;
        let indel_types = TypeSet::SHORT_INDELS.union(TypeSet::STRUCTURAL);
        match self.protein_change.as_ref().and_then(ProteinChange::count_added_residues) {
            _ if structural_terms.is_superset(self.terms) => TypeSet::STRUCTURAL,
            Some(count) if count <= -MIN_RESIDUE_COUNT => TypeSet::from_iter([LongDeletion, SymbolicDeletion]),
            Some(MIN_RESIDUE_COUNT..) => TypeSet::from_iter([LongInsertion, SymbolicInsertion, Duplication]),
            _ if (LENGTH_CHANGE | structural_terms).is_superset(self.terms) => indel_types,
            Some(0) => TypeSet::SUBSTITUTIONS,
            Some(_) => indel_types,
            None if self.protein_change.as_ref().is_some_and(ProteinChange::requires_indel) => indel_types,
            None if (Missense | Synonymous).is_superset(self.terms) => TypeSet::SUBSTITUTIONS,
            None => TypeSet::ALL,
        }
    }
}

impl PreparedTranscript {
    /// Returns the bases that a file must cover, and those that every variant overlaps that meets `terms` and the target,
    /// unless it is in [`Self::list_remote_intervals`].
    fn list_intervals(&self, terms: ConsequenceSet) -> [Vec<Interval>; 2] {
        if let Some(target) = &self.target {
            return target.list_intervals(&self.model);
        }
        let searched = self.model.list_term_intervals(terms);
        let required = match self.model.get_transcript().coding_span.filter(|_| terms == LOSS_OF_FUNCTION) {
            Some(span) => intersect_intervals(&searched, &[span.extend_left(2).extend_right(2)]),
            None => searched.clone(),
        };
        [required, searched]
    }

    /// Returns the bases in which an indel can be named by a distant residue that `terms` or the target asks for.
    fn list_remote_intervals(&self, terms: ConsequenceSet) -> Vec<Interval> {
        match &self.target {
            Some(target) => target.list_remote_intervals(&self.model),
            None if terms.contains(StopRetained) => self.model.list_coding_intervals(),
            None => Vec::new(),
        }
    }

    fn meets_condition(&self, condition: &Condition, terms: ConsequenceSet, edit: Option<&ProteinEdit>) -> bool {
        let meets_target = |target: &ProteinTarget| {
            edit.zip(self.model.get_protein()).is_some_and(|(edit, protein)| target.matches(edit, terms, protein))
        };
        !terms.is_disjoint(condition.terms) && self.target.as_ref().is_none_or(meets_target)
    }

    fn has_effect(&self, condition: &Condition, effect: &Effect<'_>) -> bool {
        // The name of a silent MNV also spans the codons between its changes.
        let changes_codon = |(target, edit): (&ProteinTarget, &Edit)| {
            let [codons, _] = target.map_codons(&self.model);
            edit.list_changed_bases().any(|base| touches_site(&base, codons.clone()))
        };
        let silent_mnv = effect.edit.as_ref().filter(|edit| edit.is_mnv() && effect.terms.contains(Synonymous));
        self.meets_condition(condition, effect.terms - Intergenic, effect.protein_edit.as_ref())
            && self.target.as_ref().zip(silent_mnv).is_none_or(changes_codon)
    }

    /// `effect` is that of `variant`, and does not meet `condition`.
    fn may_meet_condition(
        &self,
        condition: &Condition,
        (variant, effect): (&Variant, &Effect<'_>),
        sequence: &dyn ContigSequence,
    ) -> bool {
        let all_terms = (effect.terms | effect.possible_terms) - Intergenic;
        let Some((change, target)) = condition.protein_change.as_ref().zip(self.target.as_ref()) else {
            return !all_terms.is_disjoint(condition.terms) || self.may_meet_in_split_codon(condition, effect);
        };
        let is_unknown = effect.unknown_span.as_ref().is_some_and(|span| {
            let [_, codons] = target.map_codons(&self.model);
            // An insertion beside the codons can be named by them.
            let span = if span.is_empty() { span.start - 1..span.end + 1 } else { span.clone() };
            (effect.edit.is_some() || change.count_added_residues() != Some(0))
                && self.model.list_exon_parts(codons).any(|part| touches_site(&span, part))
        });
        // Annotators differ in the residue by which they name a frameshift.
        let has_other_name = || {
            (effect.protein_edit.is_some() || !effect.possible_terms.is_empty())
                && change.compare_variant(&self.model, variant, sequence) == Agreement::Confirmed
        };
        let matches_placement =
            |other: &CodingEffect| self.meets_condition(condition, other.terms, other.protein_edit.as_ref());
        !all_terms.is_disjoint(condition.terms) && (is_unknown || has_other_name())
            || effect.other_coding_effect.as_ref().is_some_and(matches_placement)
            || effect.edit.as_ref().is_some_and(|edit| self.may_meet_in_part(condition, target, edit))
            || self.may_meet_in_split_codon(condition, effect)
    }

    /// Returns whether the part of an MNV or a complex allele in the codons of `target` meets `condition`.
    fn may_meet_in_part(&self, condition: &Condition, target: &ProteinTarget, edit: &Edit) -> bool {
        if edit.deleted.is_empty() || edit.inserted.is_empty() || edit.deleted.len() + edit.inserted.len() == 2 {
            return false;
        }
        let (span, [codons, _]) = (edit.get_span(0), target.map_codons(&self.model));
        let length_change = edit.inserted.len() as i64 - edit.deleted.len() as i64;
        self.model.list_coding_parts(&(span.start.max(codons.start)..span.end.min(codons.end))).any(|part| {
            let Some(offsets) = self.model.find_coding_offsets(&part) else { return false };
            let [start, end] = [part.start, part.end].map(|coordinate| coordinate - span.start);
            // The change of length is after the part, in it, or before it.
            [(0, 0), (0, length_change), (length_change, length_change)].into_iter().any(|(left_shift, right_shift)| {
                let bounds = usize::try_from(start + left_shift).ok().zip(usize::try_from(end + right_shift).ok());
                bounds.and_then(|(start, end)| edit.inserted.get(start..end)).is_some_and(|inserted| {
                    let effect = self.model.describe_codons(offsets.clone(), inserted);
                    *inserted != edit.deleted[start as usize..end as usize]
                        && self.meets_condition(condition, effect.terms, effect.protein_edit.as_ref())
                })
            })
        })
    }

    /// The search for a person's nearby variants does not cross an intron, so each base beyond one counts as carried.
    fn may_meet_in_split_codon(&self, condition: &Condition, effect: &Effect<'_>) -> bool {
        let model = &self.model;
        let Some(edit) = effect.edit.as_ref().filter(|edit| edit.deleted.len() == 1 && edit.inserted.len() == 1) else {
            return false;
        };
        let span = edit.get_span(0);
        let Some((offsets, coding)) = model.find_coding_offsets(&span).zip(model.coding.as_ref()) else { return false };
        let (own_index, first_offset) = (offsets.start % 3, offsets.start / 3 * 3);
        let Some(codon) = coding.translation.bases.get(first_offset..first_offset + 3) else { return false };
        let is_beyond_intron = |&index: &usize| {
            let base_index = coding.indexes.start + (first_offset + index) as i64;
            model.map_indexes(base_index..base_index + 1).start.abs_diff(span.start) > 2
        };
        let meets_condition = |codon: [u8; 3]| {
            let CodingEffect { terms, protein_edit, .. } =
                model.describe_codons(first_offset..first_offset + 3, &codon);
            self.meets_condition(condition, terms, protein_edit.as_ref())
        };
        (0..3).filter(is_beyond_intron).any(|index| {
            b"ACGT".iter().filter(|&&base| base != codon[index]).any(|&base| {
                let mut other_codon = [codon[0], codon[1], codon[2]];
                other_codon[index] = base;
                // A second variant that meets the condition alone would be a hit.
                let is_sufficient = meets_condition(other_codon);
                other_codon[own_index] = edit.inserted[0];
                !is_sufficient && meets_condition(other_codon)
            })
        })
    }
}

impl ConsequenceFilter {
    pub fn new(condition: Condition, code: GeneticCode, parts: FilterParts) -> Self {
        let FilterParts { mut transcripts, unmapped_main_intervals, unmapped_other_intervals, gene_intervals } = parts;
        transcripts.sort_by_key(|(model, _)| model.get_transcript().get_span());
        let (mut max_end, mut required_intervals) = (0, Vec::new());
        let create_entry = |(model, is_main): (Arc<TranscriptModel>, bool)| {
            assert!(condition.fits_transcript(&model), "the transcript has the residues of the protein change");
            let transcript = model.get_transcript().clone();
            max_end = transcript.get_span().end.max(max_end);
            let prepared = condition.prepare_transcript(model);
            if is_main {
                let [required, _] = prepared.list_intervals(condition.terms);
                required_intervals.extend(required);
            }
            FilterTranscript { transcript, is_main, max_end, prepared: prepared.into() }
        };
        let transcripts: Vec<_> = transcripts.into_iter().map(create_entry).collect();
        required_intervals.extend(&unmapped_main_intervals);
        required_intervals.extend(condition.keeps_intergenic().then_some(Interval::WHOLE_CONTIG));
        Self {
            condition,
            code,
            transcripts,
            unmapped_intervals: merge_intervals([unmapped_main_intervals, unmapped_other_intervals].concat()),
            gene_intervals: merge_intervals(gene_intervals),
            required_intervals: merge_intervals(required_intervals),
            last_position: MAX_POSITION,
            target_intervals: None,
            anchor_positions: Vec::new(),
            breakend_intervals: Vec::new(),
        }
    }

    /// Limits the filter to the sorted `regions`, and returns the intervals to search.
    ///
    /// Those are the *target intervals*, and further bases in which only some records count: remote coding bases for a
    /// spelled indel, and the base before a region for a symbolic insertion, whose span is only that base.
    ///
    /// If the regions are the parts of a gene, `includes_introns` searches the bases between them for breakends too.
    pub fn restrict_to_regions(
        &mut self,
        regions: &[Interval],
        includes_introns: bool,
        sequence: &dyn ContigSequence,
    ) -> Vec<Interval> {
        let local_intervals = self.list_local_intervals(sequence);
        let target_intervals = intersect_intervals(regions, &local_intervals);
        let mut intervals = intersect_intervals(regions, &self.list_remote_intervals(sequence));
        let anchors = target_intervals.iter().filter_map(|interval| interval.start.checked_sub(1));
        let anchors = anchors.map(|position| Interval::new(position, position));
        let anchors = Vec::from_iter(anchors.filter(|&anchor| overlaps_any(&local_intervals, anchor)));
        self.anchor_positions = anchors.iter().map(|anchor| anchor.start).collect();
        self.required_intervals = intersect_intervals(regions, &self.required_intervals);
        intervals.extend(target_intervals.iter().chain(&anchors));
        self.target_intervals = Some(target_intervals);
        let intervals = merge_intervals(intervals);
        let skipped_intervals = intersect_intervals(
            if includes_introns { &[Interval::WHOLE_CONTIG] } else { regions },
            &complement(&intervals),
        );
        let add_position = |skipped: Interval| {
            let next = intervals.get(intervals.partition_point(|interval| interval.start < skipped.start));
            Some((next.map(|next| next.start).or(intervals.last().map(|last| last.end))?, skipped))
        };
        let skipped_intervals = intersect_intervals(&skipped_intervals, &self.list_truncation_intervals());
        self.breakend_intervals = skipped_intervals.into_iter().filter_map(add_position).collect();
        intervals
    }

    /// Returns the sorted bases at which a translocation can meet the condition: it separates coding bases from the
    /// start of their transcript.
    fn list_truncation_intervals(&self) -> Vec<Interval> {
        if self.is_protein_target() || !self.condition.terms.contains(FeatureTruncation) {
            return Vec::new();
        }
        let intervals = self.transcripts.iter().filter_map(|FilterTranscript { transcript, .. }| {
            let start = if transcript.is_reverse { transcript.get_span().end } else { transcript.get_span().start };
            Some(transcript.coding_span?.enclose(Interval::new(start, start)))
        });
        merge_intervals(intervals.collect())
    }

    fn select_breakend_intervals(&self, interval: Interval) -> &[(u64, Interval)] {
        let [start, end] = [interval.start, interval.end + 1]
            .map(|bound| self.breakend_intervals.partition_point(|&(position, _)| position < bound));
        &self.breakend_intervals[start..end]
    }

    /// Yields the introns and UTRs that the task of the searched `interval` also searches, for breakends alone.
    pub fn list_breakend_intervals(&self, interval: Interval) -> impl Iterator<Item = Interval> {
        self.select_breakend_intervals(interval).iter().map(|&(_, interval)| interval)
    }

    /// Returns `None` before [`Self::restrict_to_regions`], and for a selected interval that has no other base.
    pub fn get_target_intervals(&self) -> Option<&[Interval]> {
        self.target_intervals.as_deref()
    }

    /// Returns whether a variant of unknown sequence in `interval`, which is searched, can be one of the target.
    pub fn overlaps_target(&self, interval: Interval) -> bool {
        self.target_intervals.as_ref().is_none_or(|intervals| overlaps_any(intervals, interval))
    }

    /// Returns whether `variant` is searched only because it ends at one of `anchor_positions`.
    fn precedes_target(&self, variant: &Variant, sequence: &dyn ContigSequence) -> bool {
        self.anchor_positions.binary_search(&variant.end).is_ok()
            && !self.overlaps_target(compute_certain_interval(variant, Some(sequence)))
    }

    /// Such a target stands for a few variants, so it follows their rules for witnesses and filtered calls.
    pub fn is_protein_target(&self) -> bool {
        self.condition.protein_change.is_some()
    }

    /// Returns the part of the filter for the variants that overlap `interval` and no earlier searched interval.
    ///
    /// It ends with the next main transcript. A deletion that reaches further has removed that one, so it is still `lof`.
    pub fn select_interval(&self, interval: Interval) -> Self {
        let reach = interval.extend_left(FLANK_LENGTH).extend_right(FLANK_LENGTH + 1);
        let entries = &self.transcripts[self.transcripts.partition_point(|entry| entry.max_end < reach.start)..];
        let get_span = |entry: &FilterTranscript| entry.transcript.get_span();
        let next_main = entries.iter().find(|entry| entry.is_main && get_span(entry).start > reach.end);
        let last_position = next_main.map_or(MAX_POSITION, |entry| get_span(entry).end);
        let entries = entries.iter().take_while(|entry| get_span(entry).start <= last_position);
        let is_selected = |entry: &&FilterTranscript| {
            get_span(entry).overlaps(reach) || entry.is_main && get_span(entry).start > reach.end
        };
        let known_interval = Interval::new(reach.start, last_position);
        // A variant that reaches any later target interval overlaps the next one.
        let target_intervals = self.target_intervals.as_ref().and_then(|intervals| {
            let intervals = &intervals[intervals.partition_point(|other| other.end < interval.start)..];
            let count = intervals.len().min(intervals.partition_point(|other| other.end < interval.end) + 1);
            (!intervals.first().is_some_and(|first| first.contains(interval))).then(|| intervals[..count].to_vec())
        });
        let [first_anchor, end_anchor] = [interval.start, interval.end + 1]
            .map(|bound| self.anchor_positions.partition_point(|&position| position < bound));
        Self {
            condition: self.condition.clone(),
            code: self.code,
            transcripts: entries.filter(is_selected).cloned().collect(),
            unmapped_intervals: intersect_intervals(&[known_interval], &self.unmapped_intervals),
            gene_intervals: intersect_intervals(&[known_interval], &self.gene_intervals),
            required_intervals: intersect_intervals(&[interval], &self.required_intervals),
            last_position,
            target_intervals,
            anchor_positions: self.anchor_positions[first_anchor..end_anchor].to_vec(),
            breakend_intervals: self.select_breakend_intervals(interval).to_vec(),
        }
    }

    pub fn get_condition(&self) -> &Condition {
        &self.condition
    }

    /// Returns the sorted bases of the main transcripts in which the condition can be met. Only they support "absent".
    pub fn get_required_intervals(&self) -> &[Interval] {
        &self.required_intervals
    }

    /// Returns the sorted bases that every variant overlaps whose match is not [`Match::No`].
    pub fn list_searched_intervals(&self, sequence: &dyn ContigSequence) -> Vec<Interval> {
        merge_intervals([self.list_local_intervals(sequence), self.list_remote_intervals(sequence)].concat())
    }

    fn list_remote_intervals(&self, sequence: &dyn ContigSequence) -> Vec<Interval> {
        let transcripts = self.transcripts.iter().map(|entry| self.get_prepared(entry, sequence));
        merge_intervals(transcripts.flat_map(|prepared| prepared.list_remote_intervals(self.condition.terms)).collect())
    }

    /// Returns the searched bases other than those that only [`Self::list_remote_intervals`] has.
    fn list_local_intervals(&self, sequence: &dyn ContigSequence) -> Vec<Interval> {
        let needs_anchors = self.condition.needs_insertion_anchors();
        let intervals = self.transcripts.iter().flat_map(|entry| {
            let [_, mut searched] = self.get_prepared(entry, sequence).list_intervals(self.condition.terms);
            // An insertion before an exon extends it, and the span of a symbolic one is only the intron's last base.
            // Likewise, that of one in the right flank can be the transcript's last base.
            let follows_anchor = |start| {
                start == entry.transcript.get_span().end + 1
                    || entry.transcript.exons[1..].binary_search_by_key(&start, |exon| exon.start).is_ok()
            };
            for interval in searched.iter_mut().filter(|interval| needs_anchors && follows_anchor(interval.start)) {
                interval.start -= 1;
            }
            searched
        });
        merge_intervals(
            intervals.chain(self.required_intervals.iter().chain(&self.unmapped_intervals).copied()).collect(),
        )
    }

    /// Takes the translations of the first transcripts from a cache, which spares each decoded filter its own. The
    /// others are translated when a variant needs them.
    pub fn load_models(&self, get_model: impl Fn(&Transcript) -> Option<Arc<TranscriptModel>>) {
        const MAX_LOADED_COUNT: usize = 128;
        for entry in self.transcripts.iter().take(MAX_LOADED_COUNT).filter(|entry| entry.prepared.get().is_none()) {
            if let Some(model) = get_model(&entry.transcript) {
                entry.prepared.get_or_init(|| self.condition.prepare_transcript(model));
            }
        }
    }

    fn get_prepared<'a>(&self, entry: &'a FilterTranscript, sequence: &dyn ContigSequence) -> &'a PreparedTranscript {
        entry.prepared.get_or_init(|| {
            let model = TranscriptModel::new(entry.transcript.clone(), sequence, self.code);
            self.condition
                .prepare_transcript(model.expect("the coordinator has translated it on this reference").into())
        })
    }

    /// Yields the transcripts in whose flanks or span `variant` lies.
    fn list_nearby(&self, variant: &Variant) -> impl Iterator<Item = &FilterTranscript> {
        let reach = variant.span().extend_left(FLANK_LENGTH).extend_right(FLANK_LENGTH + 1);
        let count = self.transcripts.partition_point(|entry| entry.transcript.get_span().start <= reach.end);
        let entries = self.transcripts[..count].iter().rev().take_while(move |entry| entry.max_end >= reach.start);
        entries.filter(move |entry| entry.transcript.get_span().overlaps(reach))
    }

    /// Returns the interval in which further calls can make the call `span` contain a transcript, or `None` if that
    /// meets no term.
    pub fn find_segment_reach(&self, span: Interval) -> Option<Interval> {
        if self.is_protein_target() || self.condition.terms.is_disjoint(TranscriptAblation | TranscriptAmplification) {
            return None;
        }
        let entries = &self.transcripts[self.transcripts.partition_point(|entry| entry.max_end < span.start)..];
        let spans = entries.iter().map(|entry| entry.transcript.get_span()).take_while(|other| other.start <= span.end);
        // The position of a symbolic allele is the base before its change.
        Some(spans.filter(|other| other.overlaps(span)).reduce(Interval::enclose)?.extend_left(1).enclose(span))
    }

    /// Returns whether `variant` meets the condition on a main transcript. `sequence` is the filter's contig.
    pub fn matches(&self, variant: &Variant, attributes: VariantAttributes, sequence: &dyn ContigSequence) -> bool {
        if self.precedes_target(variant, sequence) {
            return false;
        }
        let mut is_intergenic =
            self.condition.keeps_intergenic() && !overlaps_any(&self.gene_intervals, variant.span());
        for entry in self.list_nearby(variant).filter(|entry| entry.is_main) {
            let prepared = self.get_prepared(entry, sequence);
            let effect = prepared.model.predict_effect(variant, attributes, sequence);
            if prepared.has_effect(&self.condition, &effect) {
                return true;
            }
            is_intergenic &= effect.terms == Intergenic;
        }
        is_intergenic
    }

    pub fn classify(&self, variant: &Variant, attributes: VariantAttributes, sequence: &dyn ContigSequence) -> Match {
        if self.matches(variant, attributes, sequence) {
            return Match::Certain;
        }
        if self.precedes_target(variant, sequence)
            && VariantClass::from_variant(variant, attributes) != VariantClass::SymbolicInsertion
        {
            return Match::No;
        }
        let may_match = |entry: &FilterTranscript| {
            let prepared = self.get_prepared(entry, sequence);
            let effect = prepared.model.predict_effect(variant, attributes, sequence);
            prepared.has_effect(&self.condition, &effect)
                || prepared.may_meet_condition(&self.condition, (variant, &effect), sequence)
        };
        let is_unmapped = overlaps_any(&self.unmapped_intervals, attributes.extend_span(variant.span()))
            && self.condition.get_types().contains(VariantClass::from_variant(variant, attributes).into());
        let is_unknown = is_unmapped || variant.end > self.last_position;
        if is_unknown || self.list_nearby(variant).any(may_match) { Match::Possible } else { Match::No }
    }
}

impl VariantCondition for ConsequenceFilter {
    fn may_match(&self, variant: &Variant, sequence: &dyn ContigSequence) -> bool {
        self.classify(variant, VariantAttributes::default(), sequence) != Match::No
    }

    fn is_specific(&self) -> bool {
        self.is_protein_target()
    }
}
