//! Resolves genes and transcripts from the assembly's annotation.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_api::query::GeneFeature;
use fedvar_genome::interval::Interval;
use fedvar_genome::target::is_accession;
use fedvar_genome::text::abbreviate_text;
use fedvar_reference::{AnnotatedTranscript, Annotation, Feature, GeneLocus, is_transcript_accession};
use itertools::Itertools;

use super::{PastedTarget, Target, TargetContig, TargetForm, TargetResolver, is_primary_contig, prefer_primary_copies};
use crate::QueryError;

const MAX_LISTED_CHOICE_COUNT: usize = 20;

impl TargetResolver<'_> {
    pub(super) async fn open_annotation(&self) -> Result<Arc<Annotation>, QueryError> {
        let assembly = &self.scope.assembly;
        let Some(pinned_annotation) = &assembly.annotation else {
            let message = format!("assembly {} has no annotation_url; use genomic coordinates", assembly.id);
            return Err(QueryError::unanswerable("no_annotation", message));
        };
        Ok(self.references.open_annotation(pinned_annotation).await?)
    }

    /// Replaces `gene` with its symbol. Only a copy on an alternate contig can be left out for lack of coverage.
    pub(super) async fn resolve_gene(
        &self,
        gene: &mut String,
        feature: GeneFeature,
        padding: u64,
    ) -> Result<Target, QueryError> {
        let annotation = self.open_annotation().await?;
        let (feature, feature_name) = match feature {
            GeneFeature::Gene => (Feature::Gene, "gene"),
            GeneFeature::Exon => (Feature::Exon, "exon"),
            GeneFeature::Cds => (Feature::Cds, "cds"),
        };
        let name = PastedTarget::new(gene).into_text_for(self.get_build_name())?;
        let gene_loci =
            self.find_gene(&annotation, &name).map_err(|error| add_suggestions(error, &annotation, &name))?;
        if feature != Feature::Gene && gene_loci.iter().any(|locus| annotation.overlaps_orphaned_part(locus)) {
            let message = "the annotation has an exon without a gene in this gene's span; query the whole gene";
            return Err(QueryError::unanswerable("invalid_annotation", message));
        }
        let message = format!("the annotation has no feature {feature_name:?} for this gene");
        let mut last_error = QueryError::unanswerable("unknown_gene", message);
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for locus in &gene_loci {
            self.check_cambridge_sequence(&locus.contig)?;
            for &interval in locus.get_intervals(feature) {
                let interval = Interval::new(interval.start.saturating_sub(padding).max(1), interval.end + padding);
                match self.split_region(locus.contig.as_str(), interval) {
                    Ok(parts) => {
                        parts.into_iter().for_each(|(contig, part)| regions.entry(contig).or_default().push(part))
                    }
                    Err(error) if is_primary_contig(&locus.contig) => return Err(error),
                    Err(error) => last_error = error,
                }
            }
        }
        let mut target = Target::new(TargetForm::Regions, Vec::new(), Vec::new());
        for (contig, intervals) in regions {
            let is_primary = is_primary_contig(&contig.key);
            match self.push_regions(&mut target, contig, intervals) {
                Err(error) if is_primary => return Err(error),
                result => result.unwrap_or_else(|error| last_error = error),
            }
        }
        if target.loci.is_empty() {
            return Err(last_error);
        }
        *gene = gene_loci[0].name.to_string();
        Ok(target)
    }

    /// Returns the sorted parts of a `feature` of `gene` on `contig`, with the pseudoautosomal ones on X.
    pub(super) fn list_gene_intervals(
        &self,
        gene: &GeneLocus,
        feature: Feature,
        contig: &TargetContig,
    ) -> Vec<Interval> {
        let split_interval =
            |&interval: &Interval| self.split_region(gene.contig.as_str(), interval).unwrap_or_default();
        let parts = gene.get_intervals(feature).iter().flat_map(split_interval);
        parts.filter(|(own_contig, _)| own_contig == contig).map(|(_, part)| part).collect()
    }

    /// Returns at least one locus. A symbol or an identifier takes precedence over another gene's alias.
    pub(super) fn find_gene<'a>(
        &self,
        annotation: &'a Annotation,
        name: &str,
    ) -> Result<Vec<&'a GeneLocus>, QueryError> {
        let loci = annotation.find_gene(name);
        if !loci.is_empty() {
            return Ok(loci);
        }
        match &annotation.find_alias(name)[..] {
            [symbol] => Ok(annotation.find_gene(symbol)),
            [] => {
                let message =
                    format!("gene {} is not in the annotation of {}", abbreviate_text(name), self.scope.assembly.id);
                Err(QueryError::unanswerable("unknown_gene", message))
            }
            symbols => {
                let message = format!("{name} is an alias of several genes; use one of {}", format_choices(symbols));
                Err(QueryError::unanswerable("ambiguous_gene", message))
            }
        }
    }

    /// Returns the transcripts of `gene`, the main ones first, and those on alternate contigs last.
    pub(super) fn list_gene_transcripts<'a>(
        &self,
        annotation: &'a Annotation,
        gene: &str,
    ) -> Result<Vec<&'a AnnotatedTranscript>, QueryError> {
        let loci = self.find_gene(annotation, gene)?;
        let mut transcripts: Vec<_> = loci.into_iter().flat_map(|locus| annotation.list_transcripts(locus)).collect();
        let is_primary = |transcript: &AnnotatedTranscript| is_primary_contig(&transcript.contig);
        transcripts.sort_by_key(|transcript| Reverse((is_primary(transcript), transcript.rank)));
        Ok(transcripts)
    }

    /// Returns the copies of the one transcript that the `names` of an HGVS description agree on.
    pub(super) fn find_transcript<'a>(
        &self,
        annotation: &'a Annotation,
        names: &[&str],
    ) -> Result<Vec<&'a AnnotatedTranscript>, QueryError> {
        let (ids, genes) = partition_names(annotation, names);
        let list_transcripts = |gene| self.list_gene_transcripts(annotation, gene);
        let mut copies = match (&ids[..], &genes[..]) {
            ([], [gene]) => select_main_transcript(gene, list_transcripts(gene)?)?,
            ([id], []) => find_transcript_version(annotation, id)?,
            ([id], [gene]) => {
                let copies = find_transcript_version(annotation, id)?;
                if !list_transcripts(gene)?.iter().any(|transcript| transcript.id == copies[0].id) {
                    return Err(refuse_transcript(format!("{id} is not a transcript of gene {gene}")));
                }
                copies
            }
            _ => {
                return Err(refuse_transcript(
                    "expected one transcript, one gene, or both, before the position".into(),
                ));
            }
        };
        for accession in names.iter().filter(|name| is_accession(name)) {
            let contig = self.resolve_contig(accession)?;
            copies.retain(|copy| copy.contig == contig.key);
            if copies.is_empty() {
                return Err(refuse_transcript(format!("the transcript is not on {accession}")));
            }
        }
        self.remove_secondary_copies(&mut copies);
        Ok(copies)
    }

    /// Removes the copies on alternate contigs beside a primary one, and the pseudoautosomal ones of Y beside those of X.
    pub(super) fn remove_secondary_copies(&self, copies: &mut Vec<&AnnotatedTranscript>) {
        prefer_primary_copies(copies, |copy| copy.contig.clone());
        if copies.iter().any(|copy| copy.contig.as_str() == "X") {
            copies.retain(|copy| !self.is_pseudoautosomal_copy(copy));
        }
    }

    fn is_pseudoautosomal_copy(&self, transcript: &AnnotatedTranscript) -> bool {
        let start = transcript.layout.as_ref().map(|layout| layout.get_span().start);
        start.is_some_and(|start| self.move_to_x(&transcript.contig, start).is_some())
    }
}

/// Returns the transcripts and the genes among the `names` of an HGVS description.
pub(super) fn partition_names<'a>(annotation: &Annotation, names: &[&'a str]) -> (Vec<&'a str>, Vec<&'a str>) {
    let is_transcript = |name: &&str| {
        is_transcript_accession(name)
            || annotation.find_gene(name).is_empty() && !annotation.find_transcripts(name).is_empty()
    };
    // A RefSeqGene sequence only gives the introns, which here are the assembly's.
    let names = names.iter().copied().filter(|name| !is_accession(name) && !name.starts_with("NG_"));
    let (mut ids, mut genes): (Vec<_>, Vec<_>) = names.partition(is_transcript);
    // RefSeq names a mitochondrial transcript like its gene.
    if let ([], [_, _]) = (&ids[..], &genes[..])
        && let Some(index) = genes.iter().position(|name| !annotation.find_transcripts(name).is_empty())
    {
        ids.push(genes.remove(index));
    }
    (ids, genes)
}

pub(super) fn add_suggestions(mut error: QueryError, annotation: &Annotation, name: &str) -> QueryError {
    let suggestions = annotation.suggest_genes(name);
    if error.code == "unknown_gene" && !suggestions.is_empty() {
        error.message += &format!("; similar genes are {}", format_choices(suggestions));
    }
    error
}

pub(super) fn format_choices(choices: impl IntoIterator<Item = impl ToString>) -> String {
    choices
        .into_iter()
        .map(|choice| abbreviate_text(&choice.to_string()))
        .unique()
        .take(MAX_LISTED_CHOICE_COUNT)
        .join(", ")
}

fn refuse_transcript(message: String) -> QueryError {
    QueryError::unanswerable("unknown_transcript", message)
}

/// Positions can differ between the versions of a transcript, so no other version stands in.
fn find_transcript_version<'a>(
    annotation: &'a Annotation,
    id: &str,
) -> Result<Vec<&'a AnnotatedTranscript>, QueryError> {
    let versions = annotation.find_transcripts(id);
    let copies: Vec<_> = versions.iter().copied().filter(|transcript| transcript.id.eq_ignore_ascii_case(id)).collect();
    match (copies.is_empty(), format_choices(versions.iter().map(|transcript| &transcript.id)).as_str()) {
        (false, _) => Ok(copies),
        (true, "") => Err(refuse_transcript(format!("transcript {} is not in the annotation", abbreviate_text(id)))),
        (true, choices) => Err(refuse_transcript(format!(
            "the annotation has {choices} and not {}; positions can differ between versions",
            abbreviate_text(id)
        ))),
    }
}

/// Selects the MANE Select transcript, or else the canonical one, or else the only one.
fn select_main_transcript<'a>(
    gene: &str,
    mut transcripts: Vec<&'a AnnotatedTranscript>,
) -> Result<Vec<&'a AnnotatedTranscript>, QueryError> {
    prefer_primary_copies(&mut transcripts, |copy| copy.contig.clone());
    let copies = transcripts.into_iter().max_set_by_key(|transcript| transcript.rank);
    // The copies of a pseudoautosomal gene can have different identifiers.
    let is_rival = |(left, right): (&&AnnotatedTranscript, &&AnnotatedTranscript)| {
        left.contig == right.contig && left.id != right.id
    };
    if copies.is_empty() {
        return Err(refuse_transcript(format!("the annotation has no transcript of gene {gene}")));
    }
    if copies.iter().cartesian_product(&copies).any(is_rival) {
        let choices = format_choices(copies.iter().map(|transcript| &transcript.id));
        return Err(refuse_transcript(format!(
            "gene {gene} has no single MANE or canonical transcript; use one of {choices}"
        )));
    }
    Ok(copies)
}
