//! Refuses an entry such as `17-101-A-G ALSO=rs11` if its notations are different variants.

use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::target::{
    MAX_OTHER_SPELLING_COUNT, OTHER_SPELLING_PREFIX, PastedTarget, TargetError, TranscriptText, VariantSpelling,
    parse_spelling,
};
use fedvar_genome::text::abbreviate_text;
use fedvar_genome::variant::Variant;
use fedvar_reference::is_transcript_accession;
use itertools::Itertools;

use super::{Locus, TargetContig, TargetResolver, format_locus, is_primary_contig};
use crate::QueryError;

/// Returns the notation that is queried, and the text of the others.
pub(super) fn split_spellings(text: &str) -> (&str, Option<&str>) {
    text.split_once(OTHER_SPELLING_PREFIX).map_or((text, None), |(own, others)| (own, Some(others)))
}

pub(super) fn is_transcript_change(text: &str) -> bool {
    matches!(text.as_bytes(), [b'c' | b'C' | b'n' | b'N', b'.', ..])
}

fn compute_length_change(variant: &Variant) -> isize {
    variant.alternate.len() as isize - variant.reference.len() as isize
}

fn has_symbolic_allele(locus: &Locus) -> bool {
    locus.variant.as_ref().is_some_and(|variant| classify_allele(&variant.alternate) == AlleleKind::Symbolic)
}

/// Returns the bases of every spelling of the variant of `locus`, and the neighbors of an indel.
fn compute_site(locus: &Locus) -> Interval {
    locus.variant.as_ref().map_or(locus.interval, |variant| {
        let margin = u64::from(compute_length_change(variant) != 0);
        locus.interval.enclose(variant.span()).extend_left(margin).extend_right(margin)
    })
}

impl TargetResolver<'_> {
    /// A notation that the assembly cannot resolve contradicts nothing, because `locus` does not depend on it.
    ///
    /// The exception is a change with another REF, an unknown gene or a position of another transcript beside a queried
    /// rsID, which states no allele.
    pub(super) async fn check_other_spellings(
        &self,
        contig: &TargetContig,
        locus: &Locus,
        texts: &str,
        is_identifier_queried: bool,
    ) -> Result<(), QueryError> {
        if texts.split(OTHER_SPELLING_PREFIX).count() > MAX_OTHER_SPELLING_COUNT {
            return Err(TargetError::Syntax(format!("ALSO can occur at most {MAX_OTHER_SPELLING_COUNT} times")).into());
        }
        // Each notation's assembly statement is read, so that redacting one notation does not expose another's.
        let texts: Vec<_> = texts
            .split(OTHER_SPELLING_PREFIX)
            .map(|text| PastedTarget::new(text).into_text_for(&self.scope.assembly.id))
            .try_collect()?;
        // An rsID and a transcript resolve to their copy on a primary contig.
        for text in texts.iter().filter(|_| is_primary_contig(&contig.key)) {
            if is_transcript_change(text) {
                // The parser requires a name, which each transcript replaces.
                if let Ok(VariantSpelling::Transcript(variant)) = parse_spelling(&format!("transcript:{text}")) {
                    self.check_on_any_transcript(contig, locus, text, &variant, false).await?;
                }
            }
            // A table can have the contig of a genomic change in another column.
            let located_text = text.starts_with("g.").then(|| format!("{}:{text}", contig.name));
            let spelling = match parse_spelling(located_text.as_ref().unwrap_or(text)) {
                Ok(spelling) => spelling,
                Err(_) if text.to_ascii_uppercase().contains(" END=") => {
                    return Err(TargetError::Syntax("END must precede ALSO".into()).into());
                }
                Err(_) => continue,
            };
            let is_identifier = matches!(spelling, VariantSpelling::Identifier(_));
            let result = match spelling {
                VariantSpelling::Genomic(variant) => self.resolve_genomic_variant(variant).map(|other| vec![other]),
                VariantSpelling::Transcript(variant) => {
                    let result = self.resolve_on_any_version(&variant, is_identifier_queried).await;
                    let has_error = |code: &str| result.as_ref().is_err_and(|error| error.code == code);
                    let is_mismatch = has_error("reference_mismatch");
                    if is_identifier_queried
                        && (is_mismatch
                            || has_error("unknown_gene")
                            || has_error("unmappable_position")
                                && self.can_describe_locus(contig, locus, text, &variant).await?)
                    {
                        self.check_on_any_transcript(contig, locus, text, &variant, is_mismatch).await?;
                    }
                    result
                }
                VariantSpelling::Identifier(identifier) => self.list_identified_variants(identifier).await,
            };
            let candidates = match result {
                Err(error) if error.is_transient() => return Err(error),
                result => result.unwrap_or_default(),
            };
            let is_consistent = |(other_contig, other): &(TargetContig, Locus)| {
                other_contig.key == contig.key && self.can_be_same_variant(contig, locus, other, is_identifier)
            };
            if let Some((other_contig, other)) = candidates.first().filter(|_| !candidates.iter().any(is_consistent)) {
                let message = format!(
                    "{} is {}, and not {}; check the assembly, the coordinate base and the transcript, or remove one notation",
                    abbreviate_text(text),
                    abbreviate_text(&format_locus(other_contig, other)),
                    abbreviate_text(&format_locus(contig, locus))
                );
                return Err(QueryError::unanswerable("ambiguous_variant", message));
            }
        }
        Ok(())
    }

    /// Returns whether the transcript of `variant` would map `text` if that were its notation of `locus`.
    ///
    /// It would not for a promoter's position, a gapped alignment, or a `c.*` position without a known stop codon.
    async fn can_describe_locus(
        &self,
        contig: &TargetContig,
        locus: &Locus,
        text: &str,
        variant: &TranscriptText<'_>,
    ) -> Result<bool, QueryError> {
        let annotation = self.open_annotation().await?;
        let copies = self.find_transcript(&annotation, &variant.names).unwrap_or_default();
        Ok(copies
            .into_iter()
            .filter(|copy| copy.contig == contig.key)
            .filter_map(|copy| copy.alignment.as_ref())
            .filter(|alignment| alignment.has_stop_codon || !text.contains('*'))
            .filter_map(|alignment| alignment.exons.iter().copied().reduce(Interval::enclose))
            .any(|span| span.contains(compute_site(locus))))
    }

    /// The annotation's versions stand in for an omitted version, and beside a queried rsID also for another one.
    async fn resolve_on_any_version(
        &self,
        variant: &TranscriptText<'_>,
        is_identifier_queried: bool,
    ) -> Result<Vec<(TargetContig, Locus)>, QueryError> {
        let is_replaceable =
            |name: &&&str| is_transcript_accession(name) && (is_identifier_queried || !name.contains('.'));
        let id = match (self.resolve_transcript_variant(variant).await, variant.names.iter().find(is_replaceable)) {
            (Err(error), Some(id)) if error.code == "unknown_transcript" => *id,
            (result, _) => return Ok(vec![result?]),
        };
        let (annotation, mut candidates, mut last_error) = (self.open_annotation().await?, Vec::new(), None);
        for transcript in annotation.find_transcripts(id) {
            let mut other_variant = variant.clone();
            other_variant.names = vec![&transcript.id];
            match self.resolve_transcript_variant(&other_variant).await {
                Ok(candidate) => candidates.push(candidate),
                Err(error) => last_error = Some(error),
            }
        }
        last_error.filter(|_| candidates.is_empty()).map_or(Ok(candidates), Err)
    }

    /// Accepts `variant` if it is that of `locus` on any transcript there.
    ///
    /// Otherwise it is refused if it maps on one of them, or already `is_contradicted` on its own transcript.
    async fn check_on_any_transcript(
        &self,
        contig: &TargetContig,
        locus: &Locus,
        text: &str,
        variant: &TranscriptText<'_>,
        mut is_contradicted: bool,
    ) -> Result<(), QueryError> {
        if self.scope.assembly.annotation.is_none() || self.reference.is_none() {
            return Ok(());
        }
        let annotation = self.open_annotation().await?;
        let transcripts = annotation.list_transcripts_at(&contig.key, locus.interval.start);
        for transcript in transcripts.into_iter().sorted_by_key(|transcript| transcript.rank).rev() {
            tokio::task::coop::consume_budget().await;
            let mut other_variant = variant.clone();
            other_variant.names = vec![&transcript.id];
            match self.resolve_transcript_variant(&other_variant).await {
                Ok((_, other)) if other.variant == locus.variant => return Ok(()),
                Ok(_) => is_contradicted = true,
                Err(error) => is_contradicted |= error.code == "reference_mismatch",
            }
        }
        if !is_contradicted {
            return Ok(());
        }
        let message = format!(
            "{} is {} on no transcript at that position; check its bases and its transcript, or remove one notation",
            abbreviate_text(text),
            abbreviate_text(&format_locus(contig, locus))
        );
        Err(QueryError::unanswerable("ambiguous_variant", message))
    }

    /// An rsID names a site, and annotators give it to every allele there. Other notations of a symbolic allele spell
    /// its bases, so they can only be compared by their site too.
    fn can_be_same_variant(&self, contig: &TargetContig, locus: &Locus, other: &Locus, is_identifier: bool) -> bool {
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
