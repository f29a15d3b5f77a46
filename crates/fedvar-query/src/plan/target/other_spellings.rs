//! Compares the notations of an entry such as `17-101-A-G ALSO=rs11 ALSO=p.Thr3Ala` with the queried one.
//!
//! All must agree. One that the assembly cannot resolve is compared as far as it is known.

use fedvar_consequence::{Agreement, ProteinChange};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::target::{
    MAX_OTHER_SPELLING_COUNT, OTHER_SPELLING_PREFIX, PastedTarget, TargetError, TranscriptText, VariantSpelling,
    VariantText, parse_spelling, split_protein_change,
};
use fedvar_genome::text::abbreviate_text;
use fedvar_genome::transcript::Transcript;
use fedvar_genome::variant::Variant;
use fedvar_reference::{AnnotatedTranscript, Annotation, TranscriptRank};
use itertools::Itertools;

use super::gene::{format_choices, partition_names};
use super::transcript_change::PlacedTranscript;
use super::variant::ResolvedVariant;
use super::{Locus, TargetResolver, format_locus, is_primary_contig};
use crate::QueryError;

/// What an entry states beside its queried notation.
pub(super) struct Notations<'a> {
    /// The protein change that follows the queried notation.
    own_protein_change: Option<&'a str>,
    other_texts: Vec<String>,
    /// An rsID states no allele, so other versions and unknown genes are compared with it too.
    is_identifier_queried: bool,
}

impl Notations<'_> {
    pub fn is_empty(&self) -> bool {
        self.own_protein_change.is_none() && self.other_texts.is_empty()
    }
}

/// One meaning of the queried notation.
#[derive(Clone, Copy)]
pub(super) struct Reading<'a> {
    pub variant: &'a ResolvedVariant,
    pub transcript: Option<&'a AnnotatedTranscript>,
}

/// What the notations have shown so far.
#[derive(Default)]
struct Findings<'a> {
    is_confirmed: bool,
    /// Those on which a `c.` change of the entry is the variant. `None` without such a change.
    transcripts: Option<Vec<&'a AnnotatedTranscript>>,
    /// The protein changes that belong to no `c.` change.
    protein_changes: Vec<String>,
}

/// Returns the notation that is queried, and the text of the others.
pub(super) fn split_spellings(text: &str) -> (&str, Option<&str>) {
    text.split_once(OTHER_SPELLING_PREFIX).map_or((text, None), |(own, others)| (own, Some(others)))
}

pub(super) fn is_transcript_change(text: &str) -> bool {
    matches!(text.as_bytes(), [b'c' | b'C' | b'n' | b'N', b'.', ..])
}

/// Returns the parts of `CONTIG:POSITION`, which states no allele.
fn split_location(text: &str) -> Option<(&str, u64)> {
    let (contig, position) = text.split_once(':')?;
    Some((contig, position.parse().ok()?))
}

fn compute_length_change(variant: &Variant) -> isize {
    variant.alternate.len() as isize - variant.reference.len() as isize
}

fn has_symbolic_allele(locus: &Locus) -> bool {
    locus.variant.as_ref().is_some_and(|variant| classify_allele(&variant.alternate) == AlleleKind::Symbolic)
}

/// Returns the bases of every spelling of the variant of `locus`, and the neighbors of an indel.
pub(super) fn compute_site(locus: &Locus) -> Interval {
    locus.variant.as_ref().map_or(locus.interval, |variant| {
        let margin = u64::from(compute_length_change(variant) != 0);
        locus.interval.enclose(variant.span()).extend_left(margin).extend_right(margin)
    })
}

pub(super) fn describe_variant(variant: &ResolvedVariant) -> String {
    abbreviate_text(&format_locus(&variant.contig, &variant.locus))
}

pub(super) fn refuse_other_variant(text: &str, other: &ResolvedVariant, variant: &ResolvedVariant) -> QueryError {
    let message = format!(
        "{} is {}, and not {}; check the assembly, the coordinate base and the transcript, or remove one notation",
        abbreviate_text(text),
        describe_variant(other),
        describe_variant(variant)
    );
    QueryError::unanswerable("ambiguous_variant", message)
}

pub(super) fn list_local_transcripts<'a>(
    annotation: &'a Annotation,
    variant: &ResolvedVariant,
) -> Vec<&'a AnnotatedTranscript> {
    annotation.list_transcripts_at(&variant.contig.key, variant.locus.interval.start)
}

/// Returns whether `transcript` would map `change` if that were its notation of `variant`.
///
/// It would not for a promoter's position, or for a `c.*` position without a known stop codon.
fn can_describe_variant(transcript: &Transcript, change: &TranscriptText<'_>, variant: &ResolvedVariant) -> bool {
    (transcript.has_stop_codon || !change.needs_stop_codon())
        && transcript.get_span().contains(compute_site(&variant.locus))
}

impl TargetResolver<'_> {
    /// `other_texts` follows the first `ALSO=` of the entry whose queried notation is `spelling`.
    pub(super) async fn collect_notations<'a>(
        &self,
        spelling: &VariantSpelling<'a>,
        other_texts: Option<&str>,
    ) -> Result<Notations<'a>, QueryError> {
        let split_texts = || other_texts.unwrap_or_default().split_terminator(OTHER_SPELLING_PREFIX);
        if split_texts().count() > MAX_OTHER_SPELLING_COUNT {
            return Err(TargetError::Syntax(format!("ALSO can occur at most {MAX_OTHER_SPELLING_COUNT} times")).into());
        }
        let mut other_texts = Vec::new();
        for text in split_texts() {
            // Each notation's assembly statement is read, so that redacting one notation does not expose another's.
            let text = PastedTarget::new(text).into_text_for(self.get_build_name())?;
            // A notation that is not stored must not select the transcript, or a takeover would select another.
            if !matches!(spelling, VariantSpelling::Transcript(_)) || !self.has_unknown_gene(&text).await {
                other_texts.push(text);
            }
        }
        let own_protein_change = match spelling {
            VariantSpelling::Genomic(text) => text.protein_change,
            VariantSpelling::Transcript(text) => text.protein_change,
            VariantSpelling::Identifier(_) => None,
        };
        let is_identifier_queried = matches!(spelling, VariantSpelling::Identifier(_));
        Ok(Notations { own_protein_change, other_texts, is_identifier_queried })
    }

    /// Returns whether a notation confirms `reading`, and an error if one contradicts it.
    pub(super) async fn compare_notations(
        &self,
        reading: Reading<'_>,
        notations: &Notations<'_>,
    ) -> Result<Agreement, QueryError> {
        let variant = reading.variant;
        // An rsID and a transcript resolve to their copy on a primary contig.
        if notations.is_empty() || !is_primary_contig(&variant.contig.key) {
            return Ok(Agreement::Unknown);
        }
        let annotation = self.open_transcripts().await?;
        let transcripts = reading.transcript.map(|transcript| vec![transcript]);
        let mut findings = Findings { transcripts, ..Findings::default() };
        findings.protein_changes.extend(notations.own_protein_change.map(str::to_owned));
        for text in &notations.other_texts {
            self.compare_notation(variant, text, notations, annotation.as_deref(), &mut findings).await?;
        }
        if let Some(annotation) = annotation.as_deref().filter(|_| !findings.protein_changes.is_empty()) {
            let transcripts = findings.transcripts.unwrap_or_else(|| list_local_transcripts(annotation, variant));
            for text in &findings.protein_changes {
                findings.is_confirmed |= self.check_protein_change(variant, text, &transcripts).await?;
            }
        }
        Ok(if findings.is_confirmed { Agreement::Confirmed } else { Agreement::Unknown })
    }

    async fn compare_notation<'a>(
        &self,
        variant: &ResolvedVariant,
        text: &str,
        notations: &Notations<'_>,
        annotation: Option<&'a Annotation>,
        findings: &mut Findings<'a>,
    ) -> Result<(), QueryError> {
        if let Some(change) = split_protein_change(text) {
            findings.protein_changes.push(change.to_owned());
            return Ok(());
        }
        if let Some((contig, position)) = split_location(text) {
            findings.is_confirmed |= self.check_location(variant, contig, position)?;
            return Ok(());
        }
        // A table can have the contig or the gene of a change in another column.
        let lacks_name = text.starts_with("g.") || is_transcript_change(text);
        let located_text = lacks_name.then(|| format!("{}:{text}", variant.contig.name));
        let (result, is_identifier) = match parse_spelling(located_text.as_deref().unwrap_or(text)) {
            Ok(VariantSpelling::Genomic(mut other)) => {
                // A notation that is not stored must not refuse the entry, or a takeover would accept it.
                if !self.has_unknown_gene(text).await {
                    self.take_gene_names(&mut other);
                }
                findings.protein_changes.extend(other.protein_change.map(str::to_owned));
                (Ok(Vec::from_iter(self.resolve_compared_coordinates(text, other, variant)?)), false)
            }
            Ok(VariantSpelling::Identifier(identifier)) => (self.list_identified_variants(identifier).await, true),
            Ok(VariantSpelling::Transcript(mut change)) => {
                let Some(annotation) = annotation else { return Ok(()) };
                change.names.retain(|_| !lacks_name);
                let named = self.list_named_transcripts(annotation, &change, variant, notations.is_identifier_queried);
                let transcripts = self.find_agreeing_transcripts(annotation, named, (text, &change), variant).await?;
                if transcripts.is_empty() {
                    self.check_unresolved_change(annotation, (text, &change), variant).await?;
                }
                if let Some(protein_change) = change.protein_change {
                    self.check_protein_change(variant, protein_change, &transcripts).await?;
                }
                findings.is_confirmed |=
                    !transcripts.is_empty() && !partition_names(annotation, &change.names).0.is_empty();
                findings.transcripts.get_or_insert_default().extend(transcripts);
                return Ok(());
            }
            Err(_) if text.to_ascii_uppercase().contains(" END=") => {
                return Err(TargetError::Syntax("END must precede ALSO".into()).into());
            }
            Err(_) => return Ok(()),
        };
        let others = match result {
            Err(error) if error.is_transient() => return Err(error),
            result => result.unwrap_or_default(),
        };
        let Some(first_other) = others.first() else { return Ok(()) };
        let is_consistent = |other: &ResolvedVariant| {
            other.contig.key == variant.contig.key && self.can_be_same_variant(variant, &other.locus, is_identifier)
        };
        if !others.iter().any(is_consistent) {
            return Err(refuse_other_variant(text, first_other, variant));
        }
        findings.is_confirmed = true;
        Ok(())
    }

    /// Returns whether `variant` is at `position`, and an error if the assembly shows that it is not.
    fn check_location(&self, variant: &ResolvedVariant, contig: &str, position: u64) -> Result<bool, QueryError> {
        let Some(key) = self.resolve_key(contig).ok().filter(|key| is_primary_contig(key) && self.is_contig(contig))
        else {
            return Ok(false);
        };
        let (key, moved_position) =
            self.move_to_x(&key, position).map_or((key, position), |position| (ContigKey::new("X"), position));
        let is_indel = variant.locus.variant.as_ref().is_some_and(|alleles| compute_length_change(alleles) != 0);
        if key == variant.contig.key {
            let site = compute_site(&variant.locus);
            if (site.start..=site.end).contains(&moved_position) {
                return Ok(true);
            }
            // Without a sequence, the notations of one indel keep their different positions.
            if is_indel && self.get_sequence(&key).is_none() {
                return Ok(false);
            }
        }
        let message = format!(
            "{} is not at {}:{position}; check the assembly and the transcript, or give the position's column the role ignore",
            describe_variant(variant),
            abbreviate_text(contig)
        );
        Err(QueryError::unanswerable("ambiguous_variant", message))
    }

    /// Returns `None` if the assembly cannot resolve `other`, and an error if its contig or its REF already contradicts
    /// `variant`. `text` is its spelling.
    fn resolve_compared_coordinates(
        &self,
        text: &str,
        other: VariantText<'_>,
        variant: &ResolvedVariant,
    ) -> Result<Option<ResolvedVariant>, QueryError> {
        let (contig, position) = (other.contig, other.get_start());
        let error = match self.resolve_genomic_variant(other) {
            Ok(other) => return Ok(Some(other)),
            Err(error) => error,
        };
        let key = self.resolve_key(contig).ok().filter(|key| is_primary_contig(key) && self.is_contig(contig));
        let key = key.map(|key| self.move_to_x(&key, position).map_or(key, |_| ContigKey::new("X")));
        let cause = match error.code {
            "reference_mismatch" | "beyond_reference_end" => &error.message,
            _ if key.is_some_and(|key| key != variant.contig.key) => "it is on another contig",
            _ => return Ok(None),
        };
        let (text, variant) = (abbreviate_text(text), describe_variant(variant));
        let message = format!("{text} is not {variant}: {cause}; check the assembly, or remove one notation");
        Err(QueryError::unanswerable("ambiguous_variant", message))
    }

    /// Returns the transcripts that the names of `change` can mean.
    fn list_named_transcripts<'a>(
        &self,
        annotation: &'a Annotation,
        change: &TranscriptText<'_>,
        variant: &ResolvedVariant,
        is_identifier_queried: bool,
    ) -> Vec<&'a AnnotatedTranscript> {
        let (ids, genes) = partition_names(annotation, &change.names);
        match (&ids[..], &genes[..]) {
            ([id], _) => self.find_transcript(annotation, &[id]).unwrap_or_else(|_| {
                let allows_other_versions = is_identifier_queried || !id.contains('.');
                if allows_other_versions { annotation.find_transcripts(id) } else { Vec::new() }
            }),
            ([], [gene]) if let Ok(transcripts) = self.list_gene_transcripts(annotation, gene) => transcripts,
            ([], _) if genes.is_empty() || is_identifier_queried => list_local_transcripts(annotation, variant),
            _ => Vec::new(),
        }
    }

    /// Returns those of the `named` transcripts on which `change` is `variant`, or none if they cannot resolve it.
    /// If it fits the bases of none, the transcripts at `variant` stand in, because a table can name another isoform.
    async fn find_agreeing_transcripts<'a>(
        &self,
        annotation: &'a Annotation,
        named: Vec<&'a AnnotatedTranscript>,
        (text, change): (&str, &TranscriptText<'_>),
        variant: &ResolvedVariant,
    ) -> Result<Vec<&'a AnnotatedTranscript>, QueryError> {
        let (mut agreeing, mut first_other) = (Vec::new(), None);
        let (mut is_contradicted, mut lacks_position) = (false, false);
        let is_consistent = |other: &ResolvedVariant| {
            other.contig.key == variant.contig.key && self.can_be_same_variant(variant, &other.locus, false)
        };
        for transcript in named {
            tokio::task::coop::consume_budget().await;
            let Ok(placed) = self.place_transcript(transcript) else { continue };
            match self.map_change(change, transcript) {
                Ok(other) if is_consistent(&other) => agreeing.push(transcript),
                Ok(other) => _ = first_other.get_or_insert(other),
                Err(_) if placed.contig == variant.contig && self.is_flank_change(&placed, change, variant) => {
                    agreeing.push(transcript)
                }
                Err(error) if error.code == "unmappable_position" => {
                    lacks_position |= placed.contig == variant.contig
                        && can_describe_variant(placed.model.get_transcript(), change, variant);
                }
                Err(error) => is_contradicted |= error.code == "reference_mismatch",
            }
        }
        if let Some(other) = first_other.filter(|_| agreeing.is_empty()) {
            return Err(refuse_other_variant(text, &other, variant));
        }
        if !agreeing.is_empty() || !(is_contradicted || lacks_position) {
            return Ok(agreeing);
        }
        for transcript in list_local_transcripts(annotation, variant) {
            tokio::task::coop::consume_budget().await;
            match self.map_change(change, transcript) {
                Ok(other) if is_consistent(&other) => agreeing.push(transcript),
                Ok(_) => is_contradicted = true,
                Err(error) => is_contradicted |= error.code == "reference_mismatch",
            }
        }
        // A position that no transcript has, such as a legacy number, cannot be resolved.
        if agreeing.is_empty() && is_contradicted {
            let message = format!(
                "{} is {} on no transcript at that position; check its bases and its transcript, or remove one notation",
                abbreviate_text(text),
                describe_variant(variant)
            );
            return Err(QueryError::unanswerable("ambiguous_variant", message));
        }
        Ok(agreeing)
    }

    /// Returns whether `change` is `variant` if its numbers continue beyond the transcript, as reports give a promoter's.
    fn is_flank_change(
        &self,
        placed: &PlacedTranscript,
        change: &TranscriptText<'_>,
        variant: &ResolvedVariant,
    ) -> bool {
        let (mut transcript, site) = (placed.model.get_transcript().clone(), compute_site(&variant.locus));
        let Interval { start, end } = transcript.get_span().enclose(site);
        transcript.exons[0].start = start;
        transcript.exons.last_mut().expect("a transcript has an exon").end = end;
        let other = self.count_reads(&placed.contig.key, |sequence| change.normalize(&transcript, sequence));
        other.ok() == variant.locus.variant
    }

    /// Returns whether `text` is the effect of `variant` on one of `transcripts`, and an error if it is on none.
    async fn check_protein_change(
        &self,
        variant: &ResolvedVariant,
        text: &str,
        transcripts: &[&AnnotatedTranscript],
    ) -> Result<bool, QueryError> {
        let (Some(change), Some(alleles), Some(sequence)) =
            (ProteinChange::parse(text), &variant.locus.variant, self.get_sequence(&variant.contig.key))
        else {
            return Ok(false);
        };
        let mut agreement = None;
        for transcript in transcripts.iter().sorted_by_key(|transcript| transcript.rank).rev() {
            tokio::task::coop::consume_budget().await;
            agreement = agreement.max(match self.place_transcript(transcript) {
                Ok(placed) => {
                    placed.model.get_protein().map(|_| change.compare_variant(&placed.model, alleles, sequence))
                }
                // Most genes have incomplete transcripts, on which reports describe no variant.
                Err(_) => (transcript.rank > TranscriptRank::Other).then_some(Agreement::Unknown),
            });
            if agreement == Some(Agreement::Confirmed) {
                return Ok(true);
            }
        }
        if agreement != Some(Agreement::Contradicted) {
            return Ok(false);
        }
        let message = format!(
            "{} is not the effect of {} on transcript {}; check the changes and the transcript, or remove the protein change",
            abbreviate_text(text),
            describe_variant(variant),
            format_choices(transcripts.iter().map(|transcript| &transcript.id))
        );
        Err(QueryError::unanswerable("protein_mismatch", message))
    }

    /// An rsID names a site, and annotators give it to every allele there. Other notations of a symbolic allele spell
    /// its bases, so they can only be compared by their site too.
    pub(super) fn can_be_same_variant(&self, variant: &ResolvedVariant, other: &Locus, is_identifier: bool) -> bool {
        let ResolvedVariant { contig, locus, .. } = variant;
        let [change, other_change] =
            [locus, other].map(|locus| locus.variant.as_ref().map_or(0, compute_length_change));
        // Without a sequence, the notations of one indel keep their different positions.
        let is_unaligned = self.get_sequence(&contig.key).is_none() && change != 0 && other_change != 0;
        let is_symbolic = [locus, other].into_iter().any(has_symbolic_allele);
        match is_identifier || is_symbolic {
            true => is_unaligned || compute_site(locus).overlaps(compute_site(other)),
            false => {
                is_unaligned && change == other_change
                    || [&other.variant, &other.other_reading].contains(&&locus.variant)
            }
        }
    }
}
