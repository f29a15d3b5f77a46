//! Applies `include_consequences`, `filter.consequences` and `filter.protein_change` to a target.

use std::cmp::Reverse;
use std::sync::Arc;

use fedvar_api::query::{GeneFeature, QueryRequest, VariantConsequence};
use fedvar_consequence::{Condition, ConsequenceFilter, ConsequenceSet, FLANK_LENGTH, FilterParts, GeneticCode};
use fedvar_genome::interval::{Interval, complement, intersect_intervals, merge_intervals};
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::target::{PastedTarget, TargetError};
use fedvar_genome::text::abbreviate_text;
use fedvar_genome::variant_type::VariantClass;
use fedvar_reference::{AnnotatedTranscript, Annotation, Feature, GeneLocus, TranscriptRank};
use itertools::Itertools;

use super::gene::{add_suggestions, format_choices};
use super::transcript_change::PlacedTranscript;
use super::variant::ResolvedVariant;
use super::{Target, TargetContig, TargetForm, TargetResolver, is_primary_contig};
use crate::QueryError;
use crate::plan::annotator::{Annotator, NamedTranscript, sort_by_preference};
use crate::plan::pseudoautosomal::list_genes_in;

/// Bounds the time and the memory for a filter's translations. Human chromosome 1 has about this many coding transcripts.
const MAX_FILTER_TRANSCRIPT_COUNT: usize = 10_000;
const SPLICE_SITE_LENGTH: u64 = 2;

/// What a request asks about consequences.
pub(super) struct ConsequenceQuery {
    pub annotator: Arc<Annotator>,
    annotation: Arc<Annotation>,
    condition: Option<Condition>,
    /// The request's transcript, or else the main one of each gene with its symbol.
    transcripts: Vec<NamedTranscript>,
}

impl Target {
    /// See [`ConsequenceFilter::list_breakend_intervals`].
    pub fn list_breakend_intervals(&self, contig_index: u32, interval: Interval) -> impl Iterator<Item = Interval> {
        let filter = self.consequences.filters.get(contig_index as usize);
        filter.into_iter().flat_map(move |filter| filter.list_breakend_intervals(interval))
    }
}

impl TargetResolver<'_> {
    pub(super) async fn require_transcripts(&self) -> Result<Arc<Annotation>, QueryError> {
        self.open_transcripts().await?.ok_or_else(|| {
            let message = format!(
                "consequences and protein changes need the reference_url and the annotation_url of assembly {}",
                self.scope.assembly.id
            );
            QueryError::unanswerable("no_annotation", message)
        })
    }

    /// Returns `None` unless `echo` asks about consequences. Sets its `include_consequences`, and for a gene its `transcript`.
    pub(super) async fn prepare_consequences(
        &self,
        echo: &mut QueryRequest,
    ) -> Result<Option<ConsequenceQuery>, QueryError> {
        let filter = echo.filter.as_ref();
        let condition = filter.and_then(|filter| filter.build_condition().transpose());
        let condition = condition.transpose().map_err(QueryError::malformed)?;
        echo.include_consequences |= condition.is_some();
        if !echo.include_consequences {
            return self.check_change_transcript(echo).await.map(|()| None);
        }
        if echo.feature.is_some_and(|feature| feature != GeneFeature::Gene) {
            echo.padding = echo.padding.or(condition.as_ref().and_then(Condition::compute_splice_padding));
        }
        if let Some(gene) = &mut echo.gene {
            *gene = PastedTarget::new(gene).into_text_for(self.get_build_name())?;
        }
        if condition.as_ref().is_some_and(|condition| condition.protein_change.is_some()) && echo.gene.is_none() {
            return Err(QueryError::malformed("filter.protein_change requires gene"));
        }
        let annotation = self.require_transcripts().await?;
        let copies = match (&echo.transcript, &echo.gene) {
            (Some(id), gene) => {
                let names = Vec::from_iter([id].into_iter().chain(gene).map(String::as_str));
                self.find_transcript(&annotation, &names).map_err(|error| error.in_field("transcript", id))?
            }
            (None, Some(gene)) => {
                let copies = self.select_default_transcript(&annotation, gene, condition.as_ref());
                copies.map_err(|error| error.in_field("gene", gene))?
            }
            (None, None) => Vec::new(),
        };
        let transcripts: Vec<_> = copies.iter().map(|copy| self.name_transcript(copy)).try_collect()?;
        // One transcript would not stand for several genes with one symbol.
        let is_one_transcript = echo.transcript.is_some() || copies.iter().map(|copy| &copy.id).all_equal();
        echo.transcript = copies.first().filter(|_| is_one_transcript).map(|copy| copy.id.to_string());
        let reference = self.reference.expect("transcripts need a reference").clone();
        let terms = condition.as_ref().map_or(ConsequenceSet::all(), |condition| condition.terms);
        let annotator =
            Annotator::new(annotation.clone(), reference, self.get_build_name().into(), transcripts.clone(), terms)
                .into();
        Ok(Some(ConsequenceQuery { annotator, annotation, condition, transcripts }))
    }

    /// Without consequences, `transcript` is only that of a variant's change.
    async fn check_change_transcript(&self, echo: &QueryRequest) -> Result<(), QueryError> {
        let Some(id) = &echo.transcript else { return Ok(()) };
        if echo.variant.is_none() && echo.variants.is_none() {
            return Err(QueryError::malformed("transcript requires variant, variants or include_consequences"));
        }
        let annotation = self.open_annotation().await?;
        self.find_transcript(&annotation, &[id]).map(drop).map_err(|error| error.in_field("transcript", id))
    }

    /// A residue's number depends on the transcript, so a protein change needs the main one. Otherwise the next that maps to
    /// the reference stands in for it.
    fn select_default_transcript<'a>(
        &self,
        annotation: &'a Annotation,
        gene: &str,
        condition: Option<&Condition>,
    ) -> Result<Vec<&'a AnnotatedTranscript>, QueryError> {
        let suggest_genes = |error| add_suggestions(error, annotation, gene);
        let loci = self.find_gene(annotation, gene).map_err(suggest_genes)?;
        let find_mapped = |locus: &GeneLocus| {
            let mut transcripts = sort_by_preference(annotation.list_transcripts(locus)).into_iter();
            transcripts.find(|transcript| self.place_transcript(transcript).is_ok())
        };
        let mut mapped = sort_by_preference(loci.into_iter().filter_map(find_mapped).collect());
        if condition.is_some_and(|condition| condition.protein_change.is_some() || mapped.is_empty()) {
            return self.find_transcript(annotation, &[gene]);
        }
        self.remove_secondary_copies(&mut mapped);
        let ids = mapped.iter().map(|transcript| transcript.id.as_str()).unique();
        ids.map(|id| self.find_transcript(annotation, &[id])).flatten_ok().collect()
    }

    fn name_transcript(&self, transcript: &AnnotatedTranscript) -> Result<NamedTranscript, QueryError> {
        let placed = self.place_transcript(transcript)?;
        let (gene, id) = (transcript.gene.clone(), transcript.id.clone());
        Ok(NamedTranscript { gene, id, contig: placed.contig.key, model: placed.model })
    }

    /// Sets the consequence of `variant`, on the transcript of its own change if it has one.
    pub(super) fn annotate_variant(
        &self,
        query: &ConsequenceQuery,
        variant: &mut ResolvedVariant,
    ) -> Result<(), QueryError> {
        let (key, alleles) = (&variant.contig.key, variant.locus.variant.as_ref().expect("the locus has a variant"));
        self.check_cambridge_sequence(key)?;
        if query.condition.is_some() && classify_allele(&alleles.alternate) != AlleleKind::Sequence {
            let message = "filter.consequences cannot judge an allele without a sequence; query its region";
            return Err(QueryError::unanswerable("unsupported_target", message));
        }
        let mut alleles = alleles.clone();
        alleles.end = variant.locus.find_stated_end().unwrap_or(alleles.end);
        let own_copies = variant.transcript_id.iter().flat_map(|id| self.find_transcript(&query.annotation, &[id]));
        let own_transcripts: Vec<_> = own_copies.flatten().map(|copy| self.name_transcript(copy)).try_collect()?;
        let (consequence, has_terms) = query.annotator.create_cursor().annotate_on(&own_transcripts, key, &alleles);
        // The extent of a deletion or a duplication decides its consequence.
        let class = VariantClass::from_variant(&alleles, Default::default());
        let has_extent = alleles.end > alleles.position
            || class.is_spelled()
            || matches!(class, VariantClass::SymbolicInsertion | VariantClass::Breakend);
        variant.consequence = Some(Box::new(match has_extent {
            true => consequence,
            false => VariantConsequence { consequence: None, ..consequence },
        }));
        variant.is_excluded = query.condition.is_some() && !has_terms;
        Ok(())
    }

    /// Narrows the regions of `target` to the bases at which a variant can meet the query's condition, and adds its filters.
    pub(super) async fn apply_condition(
        &self,
        query: &ConsequenceQuery,
        echo: &QueryRequest,
        target: Target,
    ) -> Result<Target, QueryError> {
        target.contigs.iter().try_for_each(|contig| self.check_cambridge_sequence(&contig.key))?;
        let Some(condition) = &query.condition else { return Ok(target) };
        if let Some(transcript) = query.transcripts.iter().find(|named| !condition.fits_transcript(&named.model)) {
            return Err(self.refuse_residue(query, echo, condition, transcript));
        }
        let mut narrowed = Target::new(TargetForm::Regions, Vec::new(), Vec::new());
        let (mut transcript_count, mut has_required_base) = (0, false);
        for loci in target.loci.chunk_by(|left, right| left.contig_index == right.contig_index) {
            let contig = &target.contigs[loci[0].contig_index as usize];
            let sequence = self.get_sequence(&contig.key).ok_or(TargetError::ReferenceRequired)?;
            let regions = loci.iter().map(|locus| locus.interval).collect_vec();
            let mut parts = FilterParts::default();
            let genes = self.list_filtered_genes(query, echo, contig, &regions)?;
            for &gene in &genes {
                tokio::task::coop::consume_budget().await;
                let old_count = parts.transcripts.len();
                self.add_gene_transcripts(query, condition, (gene, contig), &mut parts);
                let models = parts.transcripts[old_count..].iter();
                transcript_count += models.filter(|(model, _)| !model.get_transcript().is_approximate).count();
                if transcript_count > MAX_FILTER_TRANSCRIPT_COUNT {
                    return Err(QueryError::too_large(format!(
                        "filter.consequences applies to at most {MAX_FILTER_TRANSCRIPT_COUNT} transcripts; query fewer genes"
                    )));
                }
            }
            if condition.keeps_intergenic() {
                let list_genes = |&region| list_genes_in(&query.annotation, self.get_build_name(), &contig.key, region);
                let genes = regions.iter().flat_map(list_genes);
                parts
                    .gene_intervals
                    .extend(genes.flat_map(|gene| self.list_gene_intervals(gene, Feature::Gene, contig)));
            }
            let mut filter = ConsequenceFilter::new(condition.clone(), GeneticCode::for_contig(&contig.key), parts);
            let intervals = filter.restrict_to_regions(&regions, echo.gene.is_some(), sequence);
            has_required_base |= !filter.get_required_intervals().is_empty();
            if !intervals.is_empty() {
                self.push_regions(&mut narrowed, contig.clone(), intervals)?;
                narrowed.consequences.filters.push(filter);
            }
        }
        if !has_required_base {
            let message = "no base of the target can have filter.consequences on a main transcript; check the target, \
                           its feature and its transcript";
            return Err(QueryError::unanswerable("unsupported_target", message));
        }
        Ok(narrowed)
    }

    fn list_filtered_genes<'a>(
        &self,
        query: &'a ConsequenceQuery,
        echo: &QueryRequest,
        contig: &TargetContig,
        regions: &[Interval],
    ) -> Result<Vec<&'a GeneLocus>, QueryError> {
        if let Some(gene) = echo.gene.as_deref().or(query.transcripts.first().map(|named| named.gene.as_str())) {
            return self.find_gene(&query.annotation, gene);
        }
        let list_genes = |region: &Interval| {
            let reach = region.extend_left(FLANK_LENGTH).extend_right(FLANK_LENGTH);
            list_genes_in(&query.annotation, self.get_build_name(), &contig.key, reach)
        };
        Ok(regions.iter().flat_map(list_genes).unique_by(|&gene| std::ptr::from_ref(gene)).collect())
    }

    /// Adds the transcripts of `gene` on `contig`: the main one, and the other coding ones that fit `condition`.
    fn add_gene_transcripts(
        &self,
        query: &ConsequenceQuery,
        condition: &Condition,
        (gene, contig): (&GeneLocus, &TargetContig),
        parts: &mut FilterParts,
    ) {
        let transcripts = sort_by_preference(query.annotation.list_transcripts(gene));
        let is_stated =
            |transcript: &AnnotatedTranscript| query.transcripts.iter().any(|named| named.id == transcript.id);
        let has_stated = transcripts.iter().copied().any(is_stated);
        // A copy on an alternate contig can have other identifiers. Another gene with the same symbol has no main one.
        let mut needs_main = !has_stated && (query.transcripts.is_empty() || !is_primary_contig(&contig.key));
        let (is_queried, mut is_main_unmapped) = (has_stated || needs_main, false);
        let mut placed_intervals = Vec::new();
        for (index, &transcript) in transcripts.iter().enumerate() {
            let exact = self.place_transcript(transcript).ok();
            let is_exact = exact.is_some();
            is_main_unmapped |= index == 0 && !is_exact && transcript.rank > TranscriptRank::Other;
            let placed = exact.or_else(|| self.approximate_transcript(transcript));
            let Some(PlacedTranscript { model, .. }) = placed.filter(|placed| placed.contig == *contig) else {
                continue;
            };
            let is_main = is_exact && (is_stated(transcript) || std::mem::take(&mut needs_main));
            let is_untranslated = transcript.is_pseudo && !is_exact && index > 0;
            // A transcript that only lacks its start has a known frame.
            if is_exact || is_untranslated || !transcript.has_gaps && !model.has_unknown_residue() {
                placed_intervals.extend(model.list_coding_intervals());
            }
            let is_searched = is_main || model.get_protein().is_some() && !is_untranslated || index == 0 && !is_exact;
            if is_searched && condition.fits_transcript(&model) {
                parts.transcripts.push((model, is_main));
            }
        }
        let add_splice_sites = |part: &Interval| part.extend_left(SPLICE_SITE_LENGTH).extend_right(SPLICE_SITE_LENGTH);
        if is_queried && condition.protein_change.is_none() && (is_main_unmapped || needs_main) {
            let feature = if gene.get_intervals(Feature::Cds).is_empty() { Feature::Exon } else { Feature::Cds };
            let intervals = self.list_gene_intervals(gene, feature, contig);
            parts.unmapped_main_intervals.extend(intervals.iter().map(add_splice_sites));
        } else if condition.keeps_coding_changes() {
            let coding_intervals = self.list_gene_intervals(gene, Feature::Cds, contig);
            let intervals = intersect_intervals(&coding_intervals, &complement(&merge_intervals(placed_intervals)));
            parts.unmapped_other_intervals.extend(intervals.iter().map(add_splice_sites));
        }
    }

    fn refuse_residue(
        &self,
        query: &ConsequenceQuery,
        echo: &QueryRequest,
        condition: &Condition,
        transcript: &NamedTranscript,
    ) -> QueryError {
        let fits_condition = |other: &&AnnotatedTranscript| {
            self.place_transcript(other).is_ok_and(|placed| condition.fits_transcript(&placed.model))
        };
        let others = self.list_gene_transcripts(&query.annotation, &transcript.gene).unwrap_or_default();
        let others = others.into_iter().filter(fits_condition).sorted_by_key(|other| Reverse(other.rank));
        let advice = match format_choices(others.map(|other| &other.id)) {
            choices if choices.is_empty() => format!("no transcript of {} has it", transcript.gene),
            choices => format!("state one of the transcripts that have it: {choices}"),
        };
        let change = echo.filter.as_ref().and_then(|filter| filter.protein_change.as_deref()).unwrap_or_default();
        let message = format!(
            "transcript {} lacks the reference residue of {}; {advice}",
            transcript.id,
            abbreviate_text(change)
        );
        QueryError::unanswerable("protein_mismatch", message)
    }
}
