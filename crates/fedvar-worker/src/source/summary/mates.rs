//! Derives the links from breakends to their mates, which a summary of version 3 lacks.

use fedvar_formats::summary::{AnySummary, Section};
use fedvar_genome::breakend_link::BreakendLink;
use fedvar_genome::interval::Interval;
use fedvar_protocol::catalog::Assembly;
use fedvar_protocol::task::TaskError;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, timeout_at};

use super::breakends::{find_structural_contig, get_structural_index};
use crate::cache::CacheKey;
use crate::dataset::{LinkIndex, LinkedRecord, LoadedDataset, index_links};
use crate::task::context::{MAX_CONCURRENT_FILE_COUNT, TaskContext};

/// A query waits for these reads of other contigs. Beyond one of the limits, the mates stay unknown.
const MAX_READ_SIZE: u64 = 4 << 20;
const MAX_READ_CONTIG_COUNT: usize = 128;
const MAX_READ_FILE_COUNT: usize = 32;

/// Sets [`LoadedDataset::version_3_links`] if a query of `interval` reads a summary of version 3.
/// Returns false if they are still missing at `deadline`. The started reads then continue for a later query.
pub(crate) async fn load_version_3_links(
    context: &TaskContext,
    interval: Interval,
    deadline: Instant,
) -> Result<bool, TaskError> {
    let heads = stream::iter(list_unlinked_summaries(context, interval));
    let heads = heads.map(|number| context.access.get_summary_head(number)).buffered(MAX_CONCURRENT_FILE_COUNT);
    if heads.try_any(|summary| std::future::ready(is_version_3(&summary))).await? {
        let Some(index) = timeout_at(deadline, derive_links(context)).await.ok().transpose()? else { return Ok(false) };
        context.access.dataset.version_3_links.get_or_init(|| index);
    }
    Ok(true)
}

/// Returns whether [`load_version_3_links`] would read summaries on which a hit in `interval` does not depend.
pub(crate) fn needs_other_summaries(context: &TaskContext, interval: Interval) -> bool {
    let dataset = &context.access.dataset;
    if exceeds_file_limits(dataset) {
        return false;
    }
    let file_numbers = list_unlinked_summaries(context, interval);
    let find_head = |&file_number: &u32| context.access.find_index::<AnySummary>(CacheKey::SummaryHead { file_number });
    dataset.structural_summaries.iter().any(|number| !file_numbers.contains(number))
        && file_numbers.iter().filter_map(find_head).any(|summary| is_version_3(&summary))
}

/// Returns the file numbers of the summaries that a query of `interval` reads, unless no link remains to be derived.
fn list_unlinked_summaries(context: &TaskContext, interval: Interval) -> Vec<u32> {
    let dataset = &context.access.dataset;
    if dataset.structural_summaries.is_empty() || dataset.version_3_links.get().is_some() {
        return Vec::new();
    }
    let parts = context.get_contig().find_parts(interval).into_iter().filter(|&part| dataset.is_summarized(part));
    parts.map(|part| part.file_number).chain(dataset.has_dataset_summary().then_some(0)).collect()
}

fn is_version_3(summary: &AnySummary) -> bool {
    matches!(summary, AnySummary::Paged(head) if head.is_version_3)
}

fn exceeds_file_limits(dataset: &LoadedDataset) -> bool {
    let sizes = dataset.structural_summaries.iter().map(|&number| dataset.get_summary(number).object.version.size);
    sizes.len() > MAX_READ_FILE_COUNT || sizes.len() > 1 && sizes.sum::<u64>() > MAX_READ_SIZE
}

async fn derive_links(context: &TaskContext) -> Result<LinkIndex, TaskError> {
    let dataset = &context.access.dataset;
    let contigs = list_structural_contigs(context).await?;
    let (mut has_unknown_mates, mut records) = (contigs.is_none(), Vec::new());
    let load_index = |(file_number, contig_number)| async move {
        Ok::<_, TaskError>((contig_number, get_structural_index(context, file_number, contig_number).await?))
    };
    let assembly = Assembly { id: dataset.definition.assembly.clone(), ..Assembly::default() };
    for (contig_number, index) in try_join_all(contigs.into_iter().flatten().map(load_index)).await? {
        let (Some(index), contig) = (index, &dataset.contigs[contig_number as usize].key) else { continue };
        has_unknown_mates |= index.has_symbolic_breakend;
        let links = index.links.iter().filter_map(|link| assembly.resolve_mate(link.clone()));
        records.extend(links.map(|link| LinkedRecord { contig: contig.clone(), link, file_number: None }));
    }
    records.extend(dataset.contigs.iter().filter(|_| has_unknown_mates).map(|contig| LinkedRecord {
        contig: contig.key.clone(),
        link: BreakendLink::for_whole_contig(contig.key.clone()),
        file_number: None,
    }));
    Ok(index_links(records))
}

/// Returns the file and contig numbers that can have breakends, or `None` if reading them would exceed a limit.
async fn list_structural_contigs(context: &TaskContext) -> Result<Option<Vec<(u32, u32)>>, TaskError> {
    let dataset = &context.access.dataset;
    if exceeds_file_limits(dataset) {
        return Ok(None);
    }
    let file_numbers = &dataset.structural_summaries;
    let heads = try_join_all(file_numbers.iter().map(|&number| context.access.get_summary_head(number))).await?;
    let (mut contigs, mut size) = (Vec::new(), 0);
    for (&file_number, head) in file_numbers.iter().zip(heads) {
        for (contig_number, contig) in (0..).zip(&dataset.contigs) {
            if let Some(contig) = find_structural_contig(&head, &contig.key) {
                size += contig.index.sum_sizes(Section::Keys);
                contigs.push((file_number, contig_number));
            }
        }
    }
    Ok((size <= MAX_READ_SIZE && contigs.len() <= MAX_READ_CONTIG_COUNT).then_some(contigs))
}
