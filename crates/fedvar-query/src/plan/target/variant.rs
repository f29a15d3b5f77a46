//! Resolves every spelling of a variant to its normalized genomic one.

use std::sync::atomic::Ordering::Relaxed;

use fedvar_api::query::VariantConsequence;
use fedvar_consequence::FLANK_LENGTH;
use fedvar_evaluate::Surroundings;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::overlaps_any;
use fedvar_genome::normalize::{ContigSequence, compute_search_interval};
use fedvar_genome::target::{
    IdentifierText, PastedTarget, TargetError, VariantSpelling, VariantText, is_accession, is_name_separator,
    parse_spelling,
};
use fedvar_genome::variant::Variant;
use fedvar_protocol::Name;
use fedvar_reference::Feature;

use super::consequences::ConsequenceQuery;
use super::counted_sequence::CountedSequence;
use super::gene::{add_suggestions, format_choices};
use super::other_spellings::{Reading, compute_site, split_spellings};
use super::stated_transcripts::StatedTranscripts;
use super::unknown_genes::check_placeholder;
use super::{
    Locus, Target, TargetConsequences, TargetContig, TargetForm, TargetResolver, format_locus, prefer_primary_copies,
    yield_periodically,
};
use crate::QueryError;
use crate::plan::Purpose;

/// Bounds the memory of a `variants` query, whose alleles are copied for each task.
const MAX_TOTAL_ALLELE_LENGTH: usize = 16 << 20;
/// An entry that reads more reference bases than this is a long range, after which other tasks get the thread.
const MAX_SHORT_RANGE_LENGTH: usize = 1000;
/// Lists whose long ranges have more bases than this continue one at a time.
const MAX_UNQUEUED_BASE_COUNT: usize = 200_000;

pub(super) struct ResolvedVariant {
    pub contig: TargetContig,
    pub locus: Locus,
    /// The transcript through which the queried notation was mapped.
    pub transcript_id: Option<Name>,
    /// Another notation of the entry confirms that transcript.
    pub is_confirmed: bool,
    pub consequence: Option<Box<VariantConsequence>>,
    /// It fails the query's condition on consequences.
    pub is_excluded: bool,
}

impl TargetResolver<'_> {
    /// Calls `normalize` with the sequence of `key`, and adds its reads to `read_base_count`.
    pub(super) fn count_reads<T>(
        &self,
        key: &ContigKey,
        normalize: impl FnOnce(Option<&dyn ContigSequence>) -> T,
    ) -> T {
        match self.get_sequence(key) {
            Some(sequence) => normalize(Some(&CountedSequence { sequence, read_base_count: &self.read_base_count })),
            None => normalize(None),
        }
    }

    /// `transcript_id` is the transcript of a change that names only its gene.
    pub(super) async fn resolve_variant(
        &self,
        text: &str,
        transcript_id: Option<&str>,
        query: Option<&ConsequenceQuery>,
    ) -> Result<ResolvedVariant, QueryError> {
        check_placeholder(text)?;
        let target = PastedTarget::new(text);
        let (convention, text) = (self.find_convention(&target), target.into_text_for(self.get_build_name())?);
        let (text, other_texts) = split_spellings(&text);
        let spelling = parse_spelling(text)?;
        let notations = self.collect_notations(&spelling, other_texts).await?;
        let mut variant = match spelling {
            VariantSpelling::Genomic(mut variant) => {
                let genes = self.take_gene_names(&mut variant);
                if !variant.is_mitochondrial_hgvs {
                    self.check_mitochondrial_contig(variant.contig, convention)?;
                }
                let variant = self.resolve_genomic_variant(variant)?;
                for gene in genes {
                    Box::pin(self.check_stated_gene(gene, &variant)).await?;
                }
                variant
            }
            VariantSpelling::Transcript(mut change) => {
                let is_new = |id: &&str| !change.names.iter().any(|name| name.eq_ignore_ascii_case(id));
                change.names.extend(transcript_id.filter(is_new));
                Box::pin(self.resolve_transcript_change(&change, &notations)).await?
            }
            VariantSpelling::Identifier(identifier) => self.resolve_identifier(identifier).await?,
        };
        if variant.transcript_id.is_none() && !notations.is_empty() {
            Box::pin(self.compare_notations(Reading { variant: &variant, transcript: None }, &notations)).await?;
        }
        self.check_variant_coverage(&variant.contig, &variant.locus).await?;
        if let Some(query) = query {
            tokio::task::coop::consume_budget().await;
            self.annotate_variant(query, &mut variant)?;
        }
        Ok(variant)
    }

    /// Leaves only the contig of HGVS such as `NC_012920.1(MT-ND1):m.3460G>A` or `MT-ND1 m.3460G>A` in `text`.
    pub(super) fn take_gene_names<'a>(&self, text: &mut VariantText<'a>) -> Vec<&'a str> {
        let has_names = text.is_mitochondrial_hgvs || text.contig.contains(['(', ' ']);
        if !has_names || self.is_contig(text.contig) {
            return Vec::new();
        }
        let names = text.contig.split(is_name_separator).filter(|name| !name.is_empty());
        let (contigs, genes): (Vec<_>, Vec<_>) = names.partition(|name| is_accession(name) || self.is_contig(name));
        text.contig = match contigs[..] {
            [contig] => contig,
            [] if text.is_mitochondrial_hgvs && !genes.iter().any(|name| ContigKey::new(name).is_mitochondrial()) => {
                "MT"
            }
            _ => return Vec::new(),
        };
        genes
    }

    async fn check_stated_gene(&self, name: &str, variant: &ResolvedVariant) -> Result<(), QueryError> {
        let annotation = self.open_annotation().await.map_err(|mut error| {
            error.message += if error.code == "no_annotation" { " without a gene" } else { "" };
            error
        })?;
        let genes = self.find_gene(&annotation, name).map_err(|error| add_suggestions(error, &annotation, name))?;
        // Mitochondrial genes are adjacent, and have no promoters of their own.
        let distance = if variant.contig.key.is_mitochondrial() { 0 } else { FLANK_LENGTH };
        let site = compute_site(&variant.locus).extend_left(distance).extend_right(distance);
        if genes.iter().any(|gene| overlaps_any(&self.list_gene_intervals(gene, Feature::Gene, &variant.contig), site))
        {
            return Ok(());
        }
        let message = format!("the position is not in gene {}; check the assembly, or omit the gene", genes[0].name);
        Err(QueryError::unanswerable("ambiguous_variant", message))
    }

    pub(super) fn resolve_genomic_variant(&self, mut text: VariantText<'_>) -> Result<ResolvedVariant, QueryError> {
        // References usually mask Y's pseudoautosomal regions, so the variant moves before it is normalized.
        // A record whose REF leaves such a region stays on Y.
        let key = self.resolve_key(text.contig)?;
        if let Some(position) = self.move_to_x(&key, text.get_end()).and(self.move_to_x(&key, text.get_start())) {
            text = text.move_to("X", position);
        }
        let contig = self.resolve_contig(text.contig)?;
        if text.is_mitochondrial_hgvs {
            self.check_cambridge_sequence(&contig.key)?;
        }
        let variant = self.count_reads(&contig.key, |sequence| text.normalize(sequence))?;
        let other_reading = text.normalize_other_reading(self.get_sequence(&contig.key));
        self.create_locus(contig, variant, other_reading)
    }

    pub(super) fn create_locus(
        &self,
        contig: TargetContig,
        variant: Variant,
        other_reading: Option<Variant>,
    ) -> Result<ResolvedVariant, QueryError> {
        self.check_position(&contig.key, variant.position)?;
        // A lookup searches one contig.
        if !self.list_unmoved_intervals(&contig.key, variant.span()).is_empty() {
            return Err(self.refuse_unmoved_records());
        }
        let interval = compute_search_interval(&variant, self.get_sequence(&contig.key));
        let other_reading = other_reading.filter(|other| *other != variant);
        let surroundings = Some(match self.purpose {
            Purpose::Annotation => Surroundings::for_counts(&variant, self.get_sequence(&contig.key)),
            Purpose::Query | Purpose::Repetition | Purpose::Subquery => {
                Surroundings::new(&contig.key, &variant, self.get_sequence(&contig.key))
            }
        });
        let locus =
            Locus { contig_index: 0, interval, variant: Some(variant), other_reading, surroundings, repeat_margin: 0 };
        Ok(ResolvedVariant {
            contig,
            locus,
            transcript_id: None,
            is_confirmed: false,
            consequence: None,
            is_excluded: false,
        })
    }

    async fn resolve_identifier(&self, identifier: IdentifierText<'_>) -> Result<ResolvedVariant, QueryError> {
        select_only_variant(self.list_identified_variants(identifier).await?, "the rsID has several variants")
    }

    pub(super) async fn list_identified_variants(
        &self,
        identifier: IdentifierText<'_>,
    ) -> Result<Vec<ResolvedVariant>, QueryError> {
        let Some(pinned_identifiers) = &self.scope.assembly.identifiers else {
            return Err(TargetError::Unsupported("without an identifiers_url, an rsID").into());
        };
        let identifiers = self.references.open_identifiers(pinned_identifiers).await?;
        let mut alleles = identifiers.read_alleles(identifier.number).map_err(QueryError::internal)?;
        if alleles.iter().any(|allele| identifier.matches_alleles(&allele.reference, &allele.alternate)) {
            alleles.retain(|allele| identifier.matches_alleles(&allele.reference, &allele.alternate));
        } else {
            alleles.retain(|allele| identifier.states_only_reference(&allele.reference));
        }
        if alleles.is_empty() {
            let message = "the assembly's identifiers_url has no variant with this rsID and any stated alleles; use genomic coordinates";
            return Err(QueryError::unanswerable("unknown_identifier", message));
        }
        prefer_primary_copies(&mut alleles, |allele| ContigKey::new(&allele.contig));
        let mut candidates = Vec::new();
        for allele in &alleles {
            self.check_cambridge_sequence(&ContigKey::new(&allele.contig))?;
            let text =
                VariantText::from_fields(&allele.contig, &allele.position, &allele.reference, &allele.alternate)?;
            candidates.push(self.resolve_genomic_variant(text)?);
        }
        Ok(candidates)
    }

    /// An invalid entry gets its own error, unless the list `is_combined` into one answer.
    pub(super) async fn resolve_variant_list(
        &self,
        texts: &mut [String],
        is_combined: bool,
        transcript_id: Option<&str>,
        query: Option<&ConsequenceQuery>,
    ) -> Result<Target, QueryError> {
        let mut entries = Vec::with_capacity(texts.len());
        let mut resolved = Vec::with_capacity(texts.len());
        let (mut allele_length, mut total_base_count, mut long_range_guard) = (0, 0, None);
        let (mut redacted_entries, mut consequences) = (Vec::new(), TargetConsequences::default());
        let mut kept_indexes = Vec::new();
        let transcripts = StatedTranscripts::collect(texts).await;
        for (index, text) in texts.iter_mut().enumerate() {
            yield_periodically(index).await;
            let mut result = match self.resolve_variant(text, transcript_id, query).await {
                Ok(variant) if !transcripts.is_empty() && transcript_id.is_none() && !variant.is_confirmed => {
                    Box::pin(self.check_main_transcript(text, &variant.locus, &transcripts)).await.map(|()| variant)
                }
                result => result,
            };
            let base_count = self.read_base_count.swap(0, Relaxed);
            if base_count > MAX_SHORT_RANGE_LENGTH {
                total_base_count += base_count;
                allele_length += if result.is_err() { base_count } else { 0 };
                if total_base_count > MAX_UNQUEUED_BASE_COUNT && long_range_guard.is_none() {
                    long_range_guard = Some(self.long_range_lock.lock().await);
                }
                tokio::task::yield_now().await;
            }
            redacted_entries.extend(self.redact_entry(text, result.is_ok()).await.map(|entry| (index, entry)));
            if query.is_some() {
                let consequence = result.as_mut().ok().and_then(|variant| variant.consequence.take());
                consequences.entries.push(consequence.map_or_else(Default::default, |consequence| *consequence));
                kept_indexes.extend(result.as_ref().is_ok_and(|variant| !variant.is_excluded).then_some(index));
            }
            match result.map_err(|error| error.in_field(&format!("variants[{index}]"), text)) {
                Ok(ResolvedVariant { contig, locus, .. }) => {
                    entries.push((std::mem::replace(text, format_locus(&contig, &locus)), Ok(0)));
                    allele_length += text.len();
                    resolved.push((contig, locus, index));
                }
                Err(error) if error.is_transient() || is_combined => return Err(error),
                Err(error) => entries.push((text.clone(), Err(error))),
            }
            if allele_length > MAX_TOTAL_ALLELE_LENGTH {
                let message = format!(
                    "the normalized variants and the ranges of invalid entries exceed {MAX_TOTAL_ALLELE_LENGTH} bytes in total"
                );
                return Err(QueryError::too_large(message));
            }
        }
        resolved.sort_unstable_by(|left, right| get_sort_key(left).cmp(&get_sort_key(right)));
        let (mut contigs, mut loci) = (Vec::new(), Vec::<Locus>::new());
        // A combination counts each variant once. The last of its entries has the other reading, if any has.
        let is_same_locus = |left: &(TargetContig, Locus, usize), right: &(TargetContig, Locus, usize)| {
            (&left.0, &left.1.variant, left.1.find_stated_end())
                == (&right.0, &right.1.variant, right.1.find_stated_end())
                && (is_combined || left.1.other_reading == right.1.other_reading)
        };
        for equal_entries in resolved.chunk_by(is_same_locus) {
            let (contig, locus, _) = &equal_entries[equal_entries.len() - 1];
            // The entry without an end sorts first, and also matches the calls of this one.
            let is_superset = |other: &Locus| other.variant == locus.variant && other.find_stated_end().is_none();
            if is_combined && contigs.last() == Some(contig) && loci.last().is_some_and(is_superset) {
                let message = format!(
                    "variants has {} also without END, which can be the same variant or another; with combine, state both ends or remove one entry",
                    format_locus(contig, locus)
                );
                return Err(QueryError::unanswerable("ambiguous_variant", message));
            }
            if contigs.last() != Some(contig) {
                contigs.push(contig.clone());
            }
            equal_entries.iter().for_each(|&(.., index)| entries[index].1 = Ok(loci.len() as u32));
            let contig_index = contigs.len() as u32 - 1;
            if query.is_some() && equal_entries.iter().all(|(.., index)| kept_indexes.binary_search(index).is_err()) {
                consequences.excluded_variants.extend(locus.variant.clone().map(|variant| (contig_index, variant)));
            }
            loci.push(Locus { contig_index, ..locus.clone() });
        }
        Ok(Target { redacted_entries, consequences, ..Target::new(TargetForm::VariantList(entries), contigs, loci) })
    }
}

fn get_sort_key((contig, locus, _): &(TargetContig, Locus, usize)) -> impl Ord {
    (contig, &locus.variant, &locus.other_reading)
}

pub(super) fn select_only_variant(
    mut candidates: Vec<ResolvedVariant>,
    cause: &str,
) -> Result<ResolvedVariant, QueryError> {
    candidates.dedup_by(|left, right| (&left.contig, &left.locus.variant) == (&right.contig, &right.locus.variant));
    match <[_; 1]>::try_from(candidates) {
        Ok([variant]) => Ok(variant),
        Err(candidates) => {
            let choices =
                format_choices(candidates.iter().map(|variant| format_locus(&variant.contig, &variant.locus)));
            Err(QueryError::unanswerable("ambiguous_variant", format!("{cause}; use one of {choices}")))
        }
    }
}
