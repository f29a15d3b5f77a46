//! Resolves a request's target to sorted loci, and writes its normalized spelling to the echo.

use std::collections::BTreeMap;

use fedvar_api::query::{GeneFeature, QueryRequest};
use fedvar_genome::assembly::{HumanAssembly, resolve_contig};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_genome::normalize::{ContigSequence, compute_search_interval};
use fedvar_genome::target::{TargetError, TargetKind, classify_target, is_accession, parse_region, parse_variant};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::Name;
use fedvar_reference::{Feature, Reference, ReferenceStore};

use super::coverage::{ContigCoverage, Coverage};
use super::margin::compute_repeat_margin;
use super::scope::Scope;
use crate::QueryError;

/// Bounds the memory of a `variants` query, whose alleles are copied for each dataset.
const MAX_TOTAL_ALLELE_LENGTH: usize = 2 << 20;

/// Orders contigs as 1, 2, ..., 22, X, Y, MT, and then the others by name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TargetContig {
    rank: u64,
    pub key: ContigKey,
    /// The spelling in the reference, or else in a dataset.
    pub name: Name,
}

#[derive(Clone, Debug)]
pub(crate) struct Locus {
    pub contig_index: u32,
    /// For a variant, the interval in which a record with any of its spellings lies.
    pub interval: Interval,
    pub variant: Option<Variant>,
    /// For a region, the least right margin of its tasks.
    pub repeat_margin: u64,
}

impl Locus {
    pub fn compute_coverage(&self, coverage: Option<ContigCoverage>, types: TypeSet) -> Coverage {
        match (coverage, &self.variant) {
            (Some(coverage), None) => coverage.compute_region_coverage(self.interval, types),
            (Some(coverage), Some(variant)) if coverage.covers_variant(variant) => Coverage::Whole,
            _ => Coverage::None,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) enum TargetForm {
    Regions,
    Variant,
    /// For each entry of the request, its text and the index of its locus.
    VariantList(Vec<(String, Result<u32, QueryError>)>),
}

#[derive(Clone, Debug)]
pub(crate) struct Target {
    pub form: TargetForm,
    pub contigs: Vec<TargetContig>,
    /// Sorted and distinct. Regions neither overlap nor touch.
    pub loci: Vec<Locus>,
}

pub(crate) struct TargetResolver<'a> {
    pub scope: &'a Scope<'a>,
    pub reference: Option<&'a Reference>,
    pub references: &'a ReferenceStore,
    /// The variant types that a region query asks for.
    pub types: TypeSet,
}

impl TargetResolver<'_> {
    /// Resolves the one target of `echo`, and replaces it with its normalized spelling.
    pub async fn resolve_target(&self, echo: &mut QueryRequest) -> Result<Target, QueryError> {
        let classify = |text: &str| classify_target(text, |name| self.is_contig(name));
        if let Some(text) = echo.target.take() {
            match classify(&text) {
                TargetKind::Variant => echo.variant = Some(text),
                TargetKind::Region => echo.region = Some(text),
                TargetKind::Gene => echo.gene = Some(text),
            }
        } else if let Some(text) = echo.variant.take_if(|text| self.is_single_position(text)) {
            echo.region = Some(text);
        }
        if echo.feature.is_some() && echo.gene.is_none() {
            return Err(QueryError::malformed("feature requires gene"));
        }
        if echo.filter.is_some() && echo.variants.is_some() {
            return Err(QueryError::malformed("filter cannot be combined with variants"));
        }
        if let Some(text) = &mut echo.variant {
            let (contig, locus) = self.resolve_variant(text).map_err(|error| error.in_field("variant", text))?;
            *text = format_locus(&contig, &locus);
            return Ok(Target { form: TargetForm::Variant, contigs: vec![contig], loci: vec![locus] });
        }
        if let Some(texts) = &mut echo.variants {
            return self.resolve_variant_list(texts);
        }
        let target = match (&mut echo.gene, &echo.region) {
            (Some(gene), _) => {
                let feature = *echo.feature.get_or_insert_default();
                self.resolve_gene(gene, feature).await.map_err(|error| error.in_field("gene", gene))?
            }
            (_, Some(text)) => self.resolve_regions("region", std::slice::from_ref(text))?,
            _ => self.resolve_regions("regions", echo.regions.as_deref().unwrap_or_default())?,
        };
        let mut texts =
            target.loci.iter().map(|locus| format_locus(&target.contigs[locus.contig_index as usize], locus));
        match &mut echo.region {
            region @ Some(_) => *region = texts.next(),
            None => echo.regions = Some(texts.collect()),
        }
        Ok(target)
    }

    fn is_single_position(&self, text: &str) -> bool {
        let interval = parse_region(text, |_| false).ok().and_then(|region| region.interval);
        interval.is_some_and(|interval| interval.base_count() == 1) && parse_variant(text).is_err()
    }

    fn get_sequence(&self, key: &ContigKey) -> Option<&dyn ContigSequence> {
        self.reference?.get_contig(key)
    }

    fn find_contig_name(&self, key: &ContigKey) -> Option<&str> {
        let in_reference = self.scope.assembly.reference.as_ref().and_then(|reference| reference.contigs.get(key));
        let in_dataset = || self.scope.datasets.iter().find_map(|dataset| dataset.contigs.get(key));
        in_reference.map(|contig| contig.name.as_str()).or_else(|| in_dataset().map(|contig| contig.name.as_str()))
    }

    fn get_known_length(&self, key: &ContigKey) -> Option<u64> {
        HumanAssembly::from_name(&self.scope.assembly.id)?.get_contig_length(key)
    }

    fn is_contig(&self, name: &str) -> bool {
        let key = ContigKey::new(name);
        self.find_contig_name(&key).is_some() || self.get_known_length(&key).is_some()
    }

    fn resolve_contig(&self, name: &str) -> Result<TargetContig, QueryError> {
        let assembly_id = &self.scope.assembly.id;
        let key =
            resolve_contig(assembly_id, name).map_err(|error| QueryError::unanswerable("unknown_contig", error))?;
        let name = match self.find_contig_name(&key) {
            Some(name) => name.into(),
            // Without a reference, an unknown contig cannot be told from one without records.
            None if self.reference.is_none() => name.into(),
            None => {
                let message = format!("the contig is not in the reference of assembly {assembly_id}");
                return Err(QueryError::unanswerable("unknown_contig", message));
            }
        };
        let rank = match key.as_str() {
            "X" => u64::MAX - 3,
            "Y" => u64::MAX - 2,
            "MT" => u64::MAX - 1,
            text => text.parse().unwrap_or(u64::MAX),
        };
        Ok(TargetContig { rank, key, name })
    }

    /// Refuses a `position` past the contig's end, unless a dataset's extent contradicts that end.
    fn check_position(&self, key: &ContigKey, position: u64) -> Result<(), QueryError> {
        let is_in_extent = || {
            let mut contigs = self.scope.datasets.iter().filter_map(|dataset| dataset.contigs.get(key));
            contigs.any(|contig| position <= contig.extent.end)
        };
        let base_count = match self.get_sequence(key) {
            Some(sequence) => Some(sequence.base_count()),
            None => self.get_known_length(key).filter(|&base_count| position > base_count && !is_in_extent()),
        };
        match base_count.filter(|&base_count| position > base_count) {
            Some(base_count) => Err(TargetError::BeyondReferenceEnd { position, base_count }.into()),
            None => Ok(()),
        }
    }

    fn check_coverage(&self, contig: &TargetContig, loci: &[Locus]) -> Result<(), QueryError> {
        let mut coverages =
            self.scope.datasets.iter().filter_map(|dataset| ContigCoverage::find(dataset, &contig.key)).peekable();
        let has_records = coverages.peek().is_some();
        let is_covered = |coverage, locus: &Locus| locus.compute_coverage(Some(coverage), self.types) != Coverage::None;
        if coverages.any(|coverage| loci.iter().any(|locus| is_covered(coverage, locus))) {
            return Ok(());
        }
        let cause = match has_records {
            true => "has this locus and variant type among its declared targets on",
            false => "has a record on",
        };
        let message = format!(
            "no consulted dataset {cause} contig {} ({} datasets consulted, {} not consulted)",
            fedvar_genome::text::abbreviate_text(&contig.name),
            self.scope.datasets.len(),
            self.scope.unconsulted_datasets.len()
        );
        Err(QueryError::unanswerable("no_coverage", message))
    }

    fn resolve_variant(&self, text: &str) -> Result<(TargetContig, Locus), QueryError> {
        let parsed = parse_variant(text)?;
        let contig = self.resolve_contig(parsed.contig)?;
        let sequence = self.get_sequence(&contig.key);
        let variant = parsed.normalize(sequence)?;
        if sequence.is_none() {
            self.check_position(&contig.key, variant.position)?;
        }
        let interval = compute_search_interval(&variant, sequence);
        let locus = Locus { contig_index: 0, interval, variant: Some(variant), repeat_margin: 0 };
        self.check_coverage(&contig, std::slice::from_ref(&locus))?;
        Ok((contig, locus))
    }

    fn resolve_variant_list(&self, texts: &mut [String]) -> Result<Target, QueryError> {
        let mut entries = Vec::with_capacity(texts.len());
        let mut resolved = Vec::with_capacity(texts.len());
        let mut allele_length = 0;
        for (index, text) in texts.iter_mut().enumerate() {
            let result =
                self.resolve_variant(text).map_err(|error| error.in_field(&format!("variants[{index}]"), text));
            let input = text.clone();
            let entry = result.map(|(contig, locus)| {
                *text = format_locus(&contig, &locus);
                allele_length += text.len();
                resolved.push((contig, locus, index));
                0
            });
            entries.push((input, entry));
            if allele_length > MAX_TOTAL_ALLELE_LENGTH {
                let message = format!("the normalized variants exceed {MAX_TOTAL_ALLELE_LENGTH} bytes in total");
                return Err(QueryError::too_large(message));
            }
        }
        resolved.sort_unstable_by(|left, right| (&left.0, &left.1.variant).cmp(&(&right.0, &right.1.variant)));
        let (mut contigs, mut loci) = (Vec::new(), Vec::<Locus>::new());
        for (contig, mut locus, index) in resolved {
            if contigs.last() != Some(&contig) {
                contigs.push(contig);
            }
            locus.contig_index = contigs.len() as u32 - 1;
            if loci.last().is_none_or(|last| (last.contig_index, &last.variant) != (locus.contig_index, &locus.variant))
            {
                loci.push(locus);
            }
            entries[index].1 = Ok(loci.len() as u32 - 1);
        }
        Ok(Target { form: TargetForm::VariantList(entries), contigs, loci })
    }

    fn resolve_regions(&self, field: &str, texts: &[String]) -> Result<Target, QueryError> {
        let resolve_region = |text| {
            let region = parse_region(text, |name| self.is_contig(name))?;
            let contig = self.resolve_contig(region.contig)?;
            let interval = region.interval.unwrap_or(Interval::WHOLE_CONTIG);
            self.check_position(&contig.key, interval.start)?;
            Ok::<_, QueryError>((contig, interval))
        };
        let mut regions = BTreeMap::new();
        for text in texts {
            let (contig, interval) = resolve_region(text).map_err(|error| error.in_field(field, text))?;
            // Without a reference, each spelling of a contig without records has its own name.
            regions.entry(contig).or_insert_with(|| (text, Vec::new())).1.push(interval);
        }
        let mut target = Target { form: TargetForm::Regions, contigs: Vec::new(), loci: Vec::new() };
        for (contig, (text, intervals)) in regions {
            self.push_regions(&mut target, contig, intervals).map_err(|error| error.in_field(field, text))?;
        }
        Ok(target)
    }

    /// Leaves `target` unchanged if no dataset covers any of `intervals`.
    fn push_regions(
        &self,
        target: &mut Target,
        contig: TargetContig,
        intervals: Vec<Interval>,
    ) -> Result<(), QueryError> {
        let contig_index = target.contigs.len() as u32;
        let sequence = self.get_sequence(&contig.key);
        let create_locus = |interval: Interval| {
            let repeat_margin = sequence.map_or(0, |sequence| compute_repeat_margin(sequence, interval.end));
            Locus { contig_index, interval, variant: None, repeat_margin }
        };
        let loci: Vec<_> = merge_intervals(intervals).into_iter().map(create_locus).collect();
        self.check_coverage(&contig, &loci)?;
        target.contigs.push(contig);
        target.loci.extend(loci);
        Ok(())
    }

    /// Resolves to the gene's covered loci: a copy on an alternate contig must not cause a refusal.
    async fn resolve_gene(&self, gene: &mut String, feature: GeneFeature) -> Result<Target, QueryError> {
        let assembly = self.scope.assembly;
        let Some(pinned_annotation) = &assembly.annotation else {
            let message = format!("assembly {} has no annotation_url; use a region", assembly.id);
            return Err(QueryError::unanswerable("no_annotation", message));
        };
        let annotation = self.references.open_annotation(pinned_annotation).await?;
        let (feature, feature_name) = match feature {
            GeneFeature::Gene => (Feature::Gene, "gene"),
            GeneFeature::Exon => (Feature::Exon, "exon"),
            GeneFeature::Cds => (Feature::Cds, "cds"),
        };
        let gene_loci = annotation.find_gene(gene);
        let mut last_error = QueryError::unanswerable(
            "unknown_gene",
            match gene_loci.is_empty() {
                true => format!("not in the annotation of assembly {}", assembly.id),
                false => format!("the annotation has no feature {feature_name:?} for this gene"),
            },
        );
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for locus in gene_loci.iter().filter(|locus| !locus.get_intervals(feature).is_empty()) {
            match self.resolve_contig(locus.contig.as_str()) {
                Ok(contig) => regions.entry(contig).or_default().extend(locus.get_intervals(feature)),
                Err(error) => last_error = error,
            }
        }
        let mut target = Target { form: TargetForm::Regions, contigs: Vec::new(), loci: Vec::new() };
        for (contig, intervals) in regions {
            self.push_regions(&mut target, contig, intervals).unwrap_or_else(|error| last_error = error);
        }
        if target.loci.is_empty() {
            return Err(last_error);
        }
        *gene = gene_loci[0].name.to_string();
        Ok(target)
    }
}

fn format_locus(contig: &TargetContig, locus: &Locus) -> String {
    let name = &contig.name;
    match &locus.variant {
        // With colons, an accession would make this SPDI, whose position is 0-based.
        Some(Variant { position, reference, alternate, .. }) if is_accession(name) => {
            format!("{name}-{position}-{reference}-{alternate}")
        }
        Some(Variant { position, reference, alternate, .. }) => format!("{name}:{position}:{reference}:{alternate}"),
        None if locus.interval == Interval::WHOLE_CONTIG => name.to_string(),
        None => format!("{name}:{}-{}", locus.interval.start, locus.interval.end),
    }
}
