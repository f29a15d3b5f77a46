//! Resolves a request's target to sorted loci, and writes its normalized spelling to the echo.

mod builds;
mod consequences;
mod counted_sequence;
mod gene;
mod lift;
mod other_spellings;
mod position_limits;
mod protein_target;
mod stated_transcripts;
mod transcript_change;
mod unknown_genes;
mod unresolved_changes;
mod variant;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use fedvar_api::query::{QueryRequest, VariantConsequence};
use fedvar_consequence::ConsequenceFilter;
use fedvar_evaluate::Surroundings;
use fedvar_genome::assembly::{HumanAssembly, resolve_contig, resolve_contig_alias};
use fedvar_genome::assembly_names::{HG19_MITOCHONDRIAL_ACCESSION, HG19_MITOCHONDRIAL_LENGTH};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_genome::matching::find_stated_end;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::target::{
    PastedTarget, TargetError, TargetKind, classify_target, is_accession, parse_region, parse_spelling,
};
use fedvar_genome::variant::Variant;
use fedvar_protocol::Name;
use fedvar_reference::{Reference, ReferenceStore};
use itertools::Itertools;

pub(super) use self::builds::find_unnamed_build;
use self::consequences::ConsequenceQuery;
use self::lift::LiftedLoci;
pub(crate) use self::unknown_genes::matches_stored_entry;
use self::variant::ResolvedVariant;
use super::margin::compute_repeat_margin;
use super::pseudoautosomal::list_pseudoautosomal_regions;
use super::scope::Scope;
use super::{Annotator, Purpose};
use crate::QueryError;

/// The entries of a list that are resolved before other tasks get the thread.
const YIELD_INTERVAL: usize = 512;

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
    /// For SPDI, the variant that the same text means as VCF fields. For a symbolic allele, that with its stated end.
    pub other_reading: Option<Variant>,
    /// Set with `variant`.
    pub surroundings: Option<Surroundings>,
    /// For a region, the least right margin of its tasks.
    pub repeat_margin: u64,
}

impl Locus {
    pub fn find_stated_end(&self) -> Option<u64> {
        find_stated_end(self.variant.as_ref()?, self.other_reading.as_ref())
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
    pub lifts: Vec<LiftedLoci>,
    /// The index of each entry with an unknown gene, or 0 for one variant, and the text that is stored instead.
    pub redacted_entries: Vec<(usize, String)>,
    pub consequences: TargetConsequences,
}

/// Empty without `include_consequences`.
#[derive(Clone, Debug, Default)]
pub(crate) struct TargetConsequences {
    pub annotator: Option<Arc<Annotator>>,
    /// For one variant, or for each entry of a list.
    pub entries: Vec<VariantConsequence>,
    /// For regions with a condition on consequences: the filter of each contig.
    pub filters: Vec<ConsequenceFilter>,
    /// For variants with such a condition: the contig index and the variant of each locus that fails it, in order.
    pub excluded_variants: Vec<(u32, Variant)>,
}

impl Target {
    fn new(form: TargetForm, contigs: Vec<TargetContig>, loci: Vec<Locus>) -> Self {
        let (lifts, redacted_entries) = Default::default();
        Self { form, contigs, loci, lifts, redacted_entries, consequences: Default::default() }
    }

    /// Returns the first base of each of `contigs`, in the query's assembly and in each of `lifts`.
    pub fn build_first_bases(&self, contigs: BTreeMap<ContigKey, Name>) -> Self {
        let contigs = contigs.into_iter().map(|(key, name)| TargetContig { rank: key.compute_rank(), key, name });
        let contigs: Vec<_> = contigs.sorted().collect();
        let interval = Interval::new(1, 1);
        let create_locus = |contig_index| Locus {
            contig_index,
            interval,
            variant: None,
            other_reading: None,
            surroundings: None,
            repeat_margin: 0,
        };
        let list_loci = || (0..contigs.len() as u32).map(create_locus);
        let lifts = self
            .lifts
            .iter()
            .map(|lift| LiftedLoci { assembly: lift.assembly.clone(), loci: list_loci().map(Ok).collect() });
        let (lifts, loci) = (lifts.collect(), list_loci().collect());
        Self { lifts, ..Self::new(TargetForm::Regions, contigs, loci) }
    }

    /// Returns a list without entries, of the loci at the ascending `indexes`.
    pub fn select_loci(&self, indexes: &[u32]) -> Self {
        fn select<T: Clone>(values: &[T], indexes: &[u32]) -> Vec<T> {
            indexes.iter().map(|&index| values[index as usize].clone()).collect()
        }
        let select_lift =
            |lift: &LiftedLoci| LiftedLoci { assembly: lift.assembly.clone(), loci: select(&lift.loci, indexes) };
        let (form, lifts) = (TargetForm::VariantList(Vec::new()), self.lifts.iter().map(select_lift).collect());
        Self { lifts, ..Self::new(form, self.contigs.clone(), select(&self.loci, indexes)) }
    }

    /// Returns a locus in the query's assembly, or in that of one of `lifts` if it maps there.
    pub fn get_locus(&self, lift_index: Option<usize>, locus_index: u32) -> Option<&Locus> {
        match lift_index {
            Some(lift_index) => self.lifts[lift_index].loci[locus_index as usize].as_ref().ok(),
            None => self.loci.get(locus_index as usize),
        }
    }
}

pub(crate) struct TargetResolver<'a> {
    pub scope: &'a Scope,
    pub reference: Option<&'a Arc<Reference>>,
    pub references: &'a ReferenceStore,
    pub long_range_lock: &'a tokio::sync::Mutex<()>,
    pub purpose: Purpose,
    /// The request's own name of the assembly, which can be an alias.
    pub requested_assembly: &'a str,
    /// The reference bases that normalization has read for the current entry.
    pub read_base_count: AtomicUsize,
}

impl TargetResolver<'_> {
    /// Resolves the one target of `echo`, and replaces it with its normalized spelling.
    pub async fn resolve_target(&self, echo: &mut QueryRequest) -> Result<Target, QueryError> {
        self.expand_protein_target(echo).await?;
        let classify = |text: &str| classify_target(&PastedTarget::new(text).text, |name| self.is_contig(name));
        if let Some(text) = echo.target.take() {
            match classify(&text) {
                TargetKind::Variant => echo.variant = Some(text),
                TargetKind::Region => echo.region = Some(text),
                TargetKind::Gene => echo.gene = Some(text),
            }
        } else if let Some(text) = echo.variant.take_if(|text| self.is_single_position(text)) {
            echo.region = Some(text);
        }
        if (echo.feature.is_some() || echo.padding.is_some()) && echo.gene.is_none() {
            return Err(QueryError::malformed("feature and padding require gene"));
        }
        let query = match echo.include_consequences || echo.transcript.is_some() || echo.filter.is_some() {
            true => Box::pin(self.prepare_consequences(echo)).await?,
            false => None,
        };
        let mut target = match (&mut echo.variant, &mut echo.variants) {
            (Some(text), _) => self.resolve_single_variant(text, &mut echo.transcript, query.as_ref()).await?,
            (_, Some(texts)) => {
                let transcript_id = echo.transcript.as_deref();
                self.resolve_variant_list(texts, echo.combine.is_some(), transcript_id, query.as_ref()).await?
            }
            _ => self.resolve_region_target(echo, query.as_ref()).await?,
        };
        target.consequences.annotator = query.map(|query| query.annotator);
        match target.form {
            TargetForm::Regions => Ok(target),
            _ => self.lift_target(target).await,
        }
    }

    /// Replaces `text` with its normalized spelling, and `transcript_id` with the transcript of its change.
    async fn resolve_single_variant(
        &self,
        text: &mut String,
        transcript_id: &mut Option<String>,
        query: Option<&ConsequenceQuery>,
    ) -> Result<Target, QueryError> {
        let result = self.resolve_variant(text, transcript_id.as_deref(), query).await;
        let variant = result.map_err(|error| error.in_field("variant", text))?;
        let ResolvedVariant { contig, locus, transcript_id: own_id, consequence, is_excluded, .. } = variant;
        *transcript_id = own_id.map(String::from).or(transcript_id.take());
        let redacted_entries = Vec::from_iter(self.redact_entry(text, true).await.map(|entry| (0, entry)));
        *text = format_locus(&contig, &locus);
        let consequences = TargetConsequences {
            entries: Vec::from_iter(consequence.map(|consequence| *consequence)),
            excluded_variants: Vec::from_iter(locus.variant.iter().filter(|_| is_excluded).map(|own| (0, own.clone()))),
            ..Default::default()
        };
        Ok(Target { redacted_entries, consequences, ..Target::new(TargetForm::Variant, vec![contig], vec![locus]) })
    }

    async fn resolve_region_target(
        &self,
        echo: &mut QueryRequest,
        query: Option<&ConsequenceQuery>,
    ) -> Result<Target, QueryError> {
        self.move_position_limits(echo)?;
        let mut target = match (&mut echo.gene, &echo.region) {
            (Some(gene), _) => {
                let (feature, padding) = (*echo.feature.get_or_insert_default(), echo.padding.unwrap_or(0).into());
                self.resolve_gene(gene, feature, padding).await.map_err(|error| error.in_field("gene", gene))?
            }
            (_, Some(text)) => self.resolve_regions("region", std::slice::from_ref(text)).await?,
            _ => self.resolve_regions("regions", echo.regions.as_deref().unwrap_or_default()).await?,
        };
        self.check_unmoved_regions(echo.filter.as_ref(), &target)?;
        self.check_filter_reference(echo, &target)?;
        let locus_texts =
            target.loci.iter().map(|locus| format_locus(&target.contigs[locus.contig_index as usize], locus));
        let mut texts = locus_texts.collect_vec();
        if let Some(query) = query {
            target = Box::pin(self.apply_condition(query, echo, target)).await?;
            if echo.gene.is_some() && !target.consequences.filters.is_empty() {
                texts.clear();
                for (contig, filter) in target.contigs.iter().zip(&target.consequences.filters) {
                    let intervals = filter.get_target_intervals().unwrap_or_default();
                    texts.extend(intervals.iter().map(|&interval| format_region(&contig.name, interval)));
                }
            }
        }
        match &mut echo.region {
            region @ Some(_) if texts.len() == 1 => *region = texts.pop(),
            _ => echo.regions = Some(texts),
        }
        Ok(target)
    }

    fn is_single_position(&self, text: &str) -> bool {
        let text = PastedTarget::new(text).text;
        let interval = parse_region(&text, |_| false).ok().and_then(|region| region.interval);
        interval.is_some_and(|interval| interval.base_count() == 1) && parse_spelling(&text).is_err()
    }

    fn get_sequence(&self, key: &ContigKey) -> Option<&dyn ContigSequence> {
        self.reference?.get_contig(key)
    }

    fn find_contig_name(&self, key: &ContigKey) -> Option<&str> {
        let in_reference = self.scope.assembly.reference.as_ref().and_then(|reference| reference.contigs.get(key));
        let in_dataset = || self.scope.find_contig(key);
        in_reference.map(|contig| contig.name.as_str()).or_else(|| in_dataset().map(|contig| contig.name.as_str()))
    }

    fn get_known_length(&self, key: &ContigKey) -> Option<u64> {
        HumanAssembly::from_name(&self.scope.assembly.id)?.get_contig_length(key)
    }

    fn is_contig(&self, name: &str) -> bool {
        let key = self.resolve_key(name).unwrap_or_else(|_| ContigKey::new(name));
        self.find_contig_name(&key).is_some() || self.get_known_length(&key).is_some()
    }

    fn resolve_key(&self, name: &str) -> Result<ContigKey, QueryError> {
        if name.eq_ignore_ascii_case(HG19_MITOCHONDRIAL_ACCESSION) {
            let key = ContigKey::new("MT");
            let is_in_reference =
                self.get_sequence(&key).is_some_and(|sequence| sequence.base_count() == HG19_MITOCHONDRIAL_LENGTH);
            let message = "the position is one of UCSC hg19's chrM, which the reference lacks; convert it to NC_012920.1, and name the contig MT";
            return is_in_reference.then_some(key).ok_or_else(|| QueryError::unanswerable("unknown_contig", message));
        }
        let assembly_id = &self.scope.assembly.id;
        let key = resolve_contig(self.get_build_name(), name)
            .map_err(|error| QueryError::unanswerable("unknown_contig", error))?;
        let is_in_reference = self.get_sequence(&key).is_some();
        Ok(resolve_contig_alias(assembly_id, key, is_in_reference))
    }

    fn resolve_contig(&self, name: &str) -> Result<TargetContig, QueryError> {
        let assembly_id = &self.scope.assembly.id;
        let key = self.resolve_key(name)?;
        if is_accession(name) && !name.eq_ignore_ascii_case(HG19_MITOCHONDRIAL_ACCESSION) {
            self.check_cambridge_sequence(&key)?;
        }
        let name = match self.find_contig_name(&key) {
            Some(name) => name.into(),
            // Without a reference, an unknown contig cannot be told from one without records.
            None if self.reference.is_none() => name.into(),
            None => {
                let message = format!("the contig is not in the reference of assembly {assembly_id}");
                return Err(QueryError::unanswerable("unknown_contig", message));
            }
        };
        Ok(TargetContig { rank: key.compute_rank(), key, name })
    }

    /// Refuses a `position` past the contig's end, unless a dataset's extent contradicts that end.
    fn check_position(&self, key: &ContigKey, position: u64) -> Result<(), QueryError> {
        let is_in_extent = || {
            let mut contigs = self.scope.compile_contig(key).layouts.iter().flatten();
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

    fn check_coverage(&self, contig: &TargetContig) -> Result<(), QueryError> {
        let has_records = self.scope.find_contig(&contig.key).is_some_and(|contig| contig.has_records);
        if has_records || self.purpose == Purpose::Subquery {
            return Ok(());
        }
        let message = format!(
            "no consulted dataset has a record on contig {} ({} datasets consulted, {} not consulted)",
            fedvar_genome::text::abbreviate_text(&contig.name),
            self.scope.datasets.len(),
            self.scope.unconsulted_datasets.reasons.len()
        );
        Err(QueryError::unanswerable("no_coverage", message))
    }

    /// Returns the parts of a region, of which those in a pseudoautosomal region of Y are on X, and also on Y if a
    /// dataset keeps its records there.
    fn split_region(&self, name: &str, interval: Interval) -> Result<Vec<(TargetContig, Interval)>, QueryError> {
        let (mut parts, mut remainders) = (Vec::new(), vec![interval]);
        let has_x = || self.scope.find_contig(&ContigKey::new("X")).is_some();
        let key = self.resolve_key(name)?;
        for region in list_pseudoautosomal_regions(self.get_build_name(), &key) {
            let is_inside = region.on_y.contains(interval) && self.scope.unnamed_build.is_none();
            let Some(part) = region.move_to_x(interval).filter(|_| is_inside || has_x()) else { continue };
            parts.push((self.resolve_contig("X")?, part));
            if let Some(Interval { start, end }) = remainders.pop() {
                remainders
                    .extend((start < region.on_y.start).then(|| Interval::new(start.max(1), region.on_y.start - 1)));
                remainders.extend((end > region.on_y.end).then(|| Interval::new(region.on_y.end + 1, end)));
            }
        }
        for remainder in remainders {
            parts.push((self.resolve_contig(name)?, remainder));
        }
        let unmoved_intervals = parts.iter().flat_map(|(contig, part)| self.list_unmoved_intervals(&contig.key, *part));
        for interval in unmoved_intervals.collect_vec() {
            parts.push((self.resolve_contig("Y")?, interval));
        }
        Ok(parts)
    }

    /// Returns the position on X of a pseudoautosomal position of Y.
    fn move_to_x(&self, key: &ContigKey, position: u64) -> Option<u64> {
        let mut regions = list_pseudoautosomal_regions(self.get_build_name(), key);
        regions.find_map(|region| Some(region.move_to_x(Interval::new(position, position))?.start))
    }

    fn resolve_region(&self, text: &str) -> Result<Vec<(TargetContig, Interval)>, QueryError> {
        let target = PastedTarget::new(text);
        let (convention, text) = (self.find_convention(&target), target.into_text_for(self.get_build_name())?);
        let region = parse_region(&text, |name| self.is_contig(name))?;
        // The whole contig is the same region on both sequences, of which the rCRS is two bases shorter.
        let whole_sequence = Interval::new(1, HG19_MITOCHONDRIAL_LENGTH - 2);
        if region.interval.is_some_and(|interval| !interval.contains(whole_sequence)) {
            self.check_mitochondrial_contig(region.contig, convention)?;
        }
        let is_partial_alias = matches!(ContigKey::new(region.contig).as_str(), "25" | "XY" | "PAR1" | "PAR2");
        if is_partial_alias && region.interval.is_none() && self.resolve_key(region.contig)?.as_str() == "X" {
            let message =
                "this name stands for a part of X, and needs a start and an end; for a gene, use the field gene";
            return Err(QueryError::unanswerable("unsupported_target", message));
        }
        let interval = region.interval.unwrap_or(Interval::WHOLE_CONTIG);
        self.check_position(&self.resolve_key(region.contig)?, interval.start)?;
        self.split_region(region.contig, interval)
    }

    async fn resolve_regions(&self, field: &str, texts: &[String]) -> Result<Target, QueryError> {
        let mut regions = BTreeMap::new();
        for (index, text) in texts.iter().enumerate() {
            yield_periodically(index).await;
            for (contig, interval) in self.resolve_region(text).map_err(|error| error.in_field(field, text))? {
                // Without a reference, each spelling of a contig without records has its own name.
                regions.entry(contig).or_insert_with(|| (text, Vec::new())).1.push(interval);
            }
        }
        let mut target = Target::new(TargetForm::Regions, Vec::new(), Vec::new());
        for (contig, (text, intervals)) in regions {
            self.push_regions(&mut target, contig, intervals).map_err(|error| error.in_field(field, text))?;
        }
        Ok(target)
    }

    /// Leaves `target` unchanged if no dataset has a record on `contig`.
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
            Locus { contig_index, interval, variant: None, other_reading: None, surroundings: None, repeat_margin }
        };
        let loci: Vec<_> = merge_intervals(intervals).into_iter().map(create_locus).collect();
        self.check_coverage(&contig)?;
        target.contigs.push(contig);
        target.loci.extend(loci);
        Ok(())
    }
}

async fn yield_periodically(entry_index: usize) {
    if entry_index % YIELD_INTERVAL == YIELD_INTERVAL - 1 {
        tokio::task::yield_now().await;
    }
}

/// Returns false for an alternate haplotype, a patch or an unplaced scaffold, in the spellings of UCSC, NCBI and Ensembl.
fn is_primary_contig(key: &ContigKey) -> bool {
    key.as_str().starts_with("NC_") || !key.as_str().contains(['_', '.'])
}

/// Removes the copies on other contigs, if one of `copies` is on a primary contig.
fn prefer_primary_copies<T>(copies: &mut Vec<T>, get_contig: impl Fn(&T) -> ContigKey) {
    if copies.iter().any(|copy| is_primary_contig(&get_contig(copy))) {
        copies.retain(|copy| is_primary_contig(&get_contig(copy)));
    }
}

pub(crate) fn format_variant(contig_name: &str, variant: &Variant) -> String {
    // With colons, an accession would make this SPDI, whose position is 0-based.
    let separator = if is_accession(contig_name) { "-" } else { ":" };
    [contig_name, &variant.position.to_string(), &variant.reference, &variant.alternate].join(separator)
}

fn format_locus(contig: &TargetContig, locus: &Locus) -> String {
    let name = &contig.name;
    match &locus.variant {
        Some(variant) => match locus.find_stated_end() {
            Some(end) => format!("{} END={end}", format_variant(name, variant)),
            None => format_variant(name, variant),
        },
        None => format_region(name, locus.interval),
    }
}

fn format_region(contig_name: &str, interval: Interval) -> String {
    match interval {
        Interval::WHOLE_CONTIG => contig_name.to_owned(),
        Interval { start, end } => format!("{contig_name}:{start}-{end}"),
    }
}
