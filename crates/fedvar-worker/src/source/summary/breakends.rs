//! Finds the junctions of a summary of version 3, and its variants with two spellings, from its Keys pages.

use std::sync::Arc;

use fedvar_formats::summary::{AnySummary, PageRead, PagedContig, Section, find_structural_variants};
use fedvar_genome::allele_spelling::canonicalize_alternate;
use fedvar_genome::breakend::infer_junction;
use fedvar_genome::breakend_link::{BreakendLink, LINKING_CLASSES};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::get_symbolic_id;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantClass, is_tandem_repeat};
use fedvar_protocol::task::{DataFailure, Operation, Selection, TaskError};
use futures::{StreamExt, TryStreamExt, stream};

use super::answer_from_summaries;
use super::pages::PageReader;
use crate::cache::CacheKey;
use crate::source::file::junctions::may_have_junction;
use crate::source::versions::DatasetAccess;
use crate::task::context::{MAX_CONCURRENT_FILE_COUNT, TaskContext};

const MAX_CONCURRENT_REQUEST_COUNT: usize = 4;
/// Below more breakends than this, somebody is assumed to carry one.
const MAX_CHECKED_BREAKEND_COUNT: usize = 1024;
const MAX_CONCURRENT_CHECK_COUNT: usize = 32;

/// What follows from the structural variants of one contig. It has no bases or people, and outlives the TTL.
pub(super) struct StructuralIndex {
    pub links: Vec<BreakendLink>,
    /// Such a record can name its mate in INFO, which the summary lacks.
    pub has_symbolic_breakend: bool,
    junctions: Vec<Variant>,
    /// The positions at which two rows are spellings of one variant.
    shared_positions: Vec<Interval>,
}

impl StructuralIndex {
    fn new(contig: &ContigKey, mut variants: Vec<Variant>) -> Self {
        let junctions = variants.iter().filter_map(|breakend| infer_junction(contig, breakend));
        let junctions = Vec::from_iter(junctions.map(|junction| Variant { reference: "N".into(), ..junction }));
        let parse_link = |variant: &Variant| BreakendLink::parse(contig, variant.position, &variant.alternate, true);
        let links = variants.iter().filter_map(parse_link).collect();
        let has_symbolic_breakend = variants.iter().any(|variant| {
            get_symbolic_id(&variant.alternate).is_some_and(|id| !is_tandem_repeat(id))
                && LINKING_CLASSES.contains(&VariantClass::from_variant(variant, Default::default()))
        });
        for variant in &mut variants {
            if let Some(alternate) = canonicalize_alternate(&variant.alternate) {
                variant.alternate = alternate;
            }
        }
        variants.sort_unstable();
        let pairs = variants.windows(2).filter(|pair| pair[0] == pair[1]);
        let shared_positions = pairs.map(|pair| Interval::new(pair[0].position, pair[0].position)).collect();
        Self { links, has_symbolic_breakend, junctions, shared_positions }
    }

    fn memory_size(&self) -> usize {
        size_of_val(&*self.links) + size_of_val(&*self.junctions) + size_of_val(&*self.shared_positions)
    }
}

/// Returns the positions at which the totals of the summaries of `file_numbers` can count a person's variant twice.
pub(super) async fn list_shared_positions(
    context: &TaskContext,
    file_numbers: &[u32],
) -> Result<Vec<Interval>, TaskError> {
    let indexes = get_structural_indexes(context, file_numbers.to_vec()).await?;
    Ok(indexes.iter().flat_map(|index| &index.shared_positions).copied().collect())
}

async fn get_structural_indexes(
    context: &TaskContext,
    file_numbers: Vec<u32>,
) -> Result<Vec<Arc<StructuralIndex>>, TaskError> {
    let loads =
        stream::iter(file_numbers).map(|file_number| get_structural_index(context, file_number, context.contig_number));
    let indexes: Vec<_> = loads.buffered(MAX_CONCURRENT_FILE_COUNT).try_collect().await?;
    Ok(indexes.into_iter().flatten().collect())
}

/// Returns whether somebody may carry a junction that starts before `selection`, and that the filter can keep.
pub(crate) async fn has_version_3_junction(context: &TaskContext, selection: Selection) -> Result<bool, TaskError> {
    let (dataset, contig, position) = (&context.access.dataset, context.get_contig(), selection.interval.start);
    let mut file_numbers = Vec::from_iter(dataset.has_dataset_summary().then_some(0));
    if contig.has_summaries {
        let parts =
            contig.find_parts(Interval::new(0, position)).into_iter().filter(|&part| dataset.is_summarized(part));
        file_numbers.extend(
            parts.map(|part| part.file_number).filter(|&number| dataset.get_file(number).content.covers_structural),
        );
    }
    let indexes = get_structural_indexes(context, file_numbers).await?;
    let is_related = |junction: &&Variant| {
        (selection.min_position..position).contains(&junction.position)
            && junction.end >= position
            && context.options.may_keep_junction(&contig.key, junction)
    };
    let junctions = indexes.iter().flat_map(|index| &index.junctions).filter(is_related);
    let mut starts = Vec::from_iter(junctions.map(|junction| junction.position));
    starts.sort_unstable();
    starts.dedup();
    let Some(&first_start) = starts.first() else { return Ok(false) };
    // Somebody carries most breakends, so the first check usually decides.
    if starts.len() > MAX_CHECKED_BREAKEND_COUNT || has_structural_variant(context, first_start).await? {
        return Ok(true);
    }
    let checks = stream::iter(starts.into_iter().skip(1)).map(|start| has_structural_variant(context, start));
    checks.buffered(MAX_CONCURRENT_CHECK_COUNT).try_any(std::future::ready).await
}

/// Returns whether one of the task's people may carry a structural variant that starts at `position`.
async fn has_structural_variant(context: &TaskContext, position: u64) -> Result<bool, TaskError> {
    let context = context.clone().replace_filter(TypeSet::STRUCTURAL, 0..=u64::MAX, position..=position);
    let operation = Operation::Exists(Selection::starting_in(Interval::new(position, position)));
    Ok(answer_from_summaries(&context, &operation).await?.is_none_or(|answer| may_have_junction(&answer.value)))
}

/// Returns `None` for a summary of another version, or without structural variants on the contig.
pub(super) fn find_structural_contig<'a>(summary: &'a AnySummary, key: &ContigKey) -> Option<&'a PagedContig> {
    let AnySummary::Paged(head) = summary else { return None };
    head.contigs.get(key).filter(|contig| head.is_version_3 && contig.strata.covers_structural())
}

/// Returns `None` if [`find_structural_contig`] does.
pub(super) async fn get_structural_index(
    context: &TaskContext,
    file_number: u32,
    contig_number: u32,
) -> Result<Option<Arc<StructuralIndex>>, TaskError> {
    let summary = context.access.get_summary_head(file_number).await?;
    let contig_key = context.access.dataset.contigs[contig_number as usize].key.clone();
    let Some(contig) = find_structural_contig(&summary, &contig_key) else { return Ok(None) };
    let key = CacheKey::Breakends { file_number, contig_number };
    if let Some(index) = context.access.find_index(key) {
        return Ok(Some(index));
    }
    context.record_site_read();
    let pages = Vec::from_iter(contig.index.iter_pages(Section::Keys, 0));
    let load_index = move |access: DatasetAccess| async move {
        let reads = Vec::from_iter(pages.iter().map(|page| PageRead::new(0, page.location.clone())));
        let reader = PageReader { access: &access, reads: &reads, file_numbers: &[file_number] };
        let requests = stream::iter(reader.group_reads((0..reads.len()).collect()));
        let mut responses =
            requests.map(|indexes| reader.read_pages(indexes)).buffered(MAX_CONCURRENT_REQUEST_COUNT).boxed();
        let mut variants = Vec::new();
        while let Some(contents) = responses.try_next().await? {
            for (index, content) in contents {
                find_structural_variants(pages[index].interval, &content, &mut variants).ok_or_else(|| {
                    DataFailure::InvalidSummary {
                        dataset: access.dataset.definition.id.to_string(),
                        cause: "a page of keys is malformed".into(),
                    }
                })?;
                tokio::task::yield_now().await;
            }
        }
        let index = StructuralIndex::new(&contig_key, variants);
        Ok(access.store_index(key, index.memory_size(), index))
    };
    context.access.join_load(key, load_index).await.map(Some)
}
