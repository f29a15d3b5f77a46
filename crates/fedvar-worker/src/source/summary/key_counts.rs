//! Counts a dense list from Keys and KeyCounts pages, which have a fraction of the bytes of the Counts pages.

use bytes::Bytes;
use fedvar_evaluate::{KeyCounter, KeyList, KeyPage, Narrowing, Probe, RowKey};
use fedvar_formats::summary::{PageRead, PagedSummary, Section};
use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Lookup, LookupResult, TaskError};

use super::pages::{PageReader, load_pages};
use crate::task::context::TaskContext;

/// With fewer lookups for each page that must be read, their Counts pages have fewer bytes.
const MIN_LOOKUPS_PER_PAGE: usize = 4;

/// Returns a run for each of `lookups`, of which only the counts are used, or `None` if these pages do not suit them.
pub(super) async fn count_in_key_pages(
    context: &TaskContext,
    summary: &PagedSummary,
    lookups: &[Lookup],
) -> Result<Option<Vec<(usize, Probe)>>, TaskError> {
    let Some((keys, intervals, reads)) = plan_reads(context, summary, lookups) else { return Ok(None) };
    let reader = PageReader { access: &context.access, reads: &reads, file_numbers: &[0] };
    // Files that are annotated at the same time need the same pages.
    let is_cached = context.may_cache() && context.get_worker().tuning.caches_windows;
    let pages = load_pages(context, &reader, false, is_cached).await?;
    let size = reads.iter().map(|read| read.range.end - read.range.start).sum::<u64>() as usize + 64 * lookups.len();
    let count_keys = move |context: &TaskContext| {
        let contents: Vec<Bytes> = pages.into_iter().map(|page| page.into_content(context)).collect();
        let resident_pages = context.access.dataset.resident.read_pages();
        let find_page = |position| {
            let &(interval, offsets) =
                intervals.get(intervals.partition_point(|(interval, _)| interval.end < position))?;
            let [keys, counts] = offsets.map(|offset: Option<u64>| {
                Some(&*contents[reads.binary_search_by_key(&offset?, |read| read.range.start).ok()?])
            });
            let resident = resident_pages.find_page(context.contig_number, position);
            let keys = keys.or(resident.map(|page| page.keys))?;
            Some(KeyPage { interval, keys, counts: counts.or(resident.and_then(|page| page.counts)) })
        };
        let counter = KeyCounter::new(&keys)?;
        let mut sums = counter.create_sums();
        counter
            .add_dataset(&context.create_evaluator(), &[Interval::new(0, u64::MAX - 1)], find_page, &mut sums)
            .ok()?;
        let create_answer = |counts| Probe::Answer(LookupResult { counts, ..LookupResult::default() });
        Some(sums.into_iter().map(|sum| (1, sum.map_or(Probe::Open(Narrowing::default()), create_answer))).collect())
    };
    context.run_computation(size, count_keys).await
}

/// The interval of a Keys page, and its offset and that of its KeyCounts page, each unless it is resident.
type PageOffsets = (Interval, [Option<u64>; 2]);

fn plan_reads(
    context: &TaskContext,
    summary: &PagedSummary,
    lookups: &[Lookup],
) -> Option<(KeyList, Vec<PageOffsets>, Vec<PageRead>)> {
    let evaluator = context.create_evaluator();
    evaluator.check_key_counts().ok()?;
    let is_accepted = |lookup: &Lookup| KeyList::accepts_variant(&lookup.variant, evaluator.sequence);
    (lookups.iter().all(is_accepted) && lookups.is_sorted_by_key(|lookup| lookup.variant.position)).then_some(())?;
    let (index, resident_pages) =
        (&summary.contigs.get(evaluator.contig)?.index, context.access.dataset.resident.read_pages());
    let (mut keys, mut intervals, mut reads) = (KeyList::default(), Vec::<PageOffsets>::new(), Vec::new());
    for Lookup { variant, .. } in lookups {
        keys.push_key(&RowKey::from_query(variant, evaluator.sequence));
        if intervals.last().is_some_and(|(interval, _)| variant.position <= interval.end) {
            continue;
        }
        let base = Interval::new(variant.position, variant.position);
        let [key_page, count_page] =
            [Section::Keys, Section::KeyCounts].map(|section| index.list_pages(section, base).next());
        let (pages, resident) =
            ([key_page?, count_page?], resident_pages.find_page(context.contig_number, variant.position));
        let is_resident = [resident.is_some(), resident.is_some_and(|page| page.counts.is_some())];
        let locations = [0, 1].map(|index| (!is_resident[index]).then(|| pages[index].location.clone()));
        intervals.push((pages[0].interval, locations.each_ref().map(|location| Some(location.as_ref()?.range.start))));
        reads.extend(locations.into_iter().flatten().map(|location| PageRead::new(0, location)));
    }
    reads.sort_unstable_by_key(|read| read.range.start);
    reads.dedup();
    (lookups.len() >= MIN_LOOKUPS_PER_PAGE * reads.len()).then_some((keys, intervals, reads))
}
