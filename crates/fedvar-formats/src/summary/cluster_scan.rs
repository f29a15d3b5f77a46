//! Recovers the clusters that a dataset's summary of version 3 omits, from the people on the rows of its Calls pages.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap};
use std::ops::Range;

use bytes::Bytes;
use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{Block, ClassMembers, Detail, EvaluateError, Row, SampleSet, SitesOnlyEvidence};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{
    MIN_GAP_RECORD_COUNT, MIN_STRUCTURAL_CALLER_LENGTH, RecordDistribution, RecordKinds, join_clusters,
};
use fedvar_genome::gaps::{FileGaps, SmallType};
use fedvar_genome::interval::{Interval, complement, intersect_intervals, merge_intervals, overlaps_any};
use fedvar_genome::variant_type::VariantClass;
use fedvar_protocol::file_coverage::{MIN_INDEL_FILE_RECORD_COUNT, ResolvedCoverage};

use super::head::describe_invalid_summary;
use super::version_3::{Version3File, Version3State};
use super::{Page, PagedContig, PagedSummary, Section};
use crate::Result;

/// A query waits for the scan, so a round reads an even sample of its candidate pages if they have more bytes.
/// An unread row can only widen a gap.
const MAX_ROUND_SIZE: u64 = 2 << 20;
/// A sample has at most this many runs of consecutive pages, each of which is one request.
const MAX_RUN_COUNT: u64 = 64;
const MAX_ROUND_COUNT: u32 = 12;
/// The edge of a gap lies before the read pages without a row that span this many mean distances between records.
const EDGE_DISTANCE_RATIO: u64 = 50;
/// Those pages also span this many bases, because the records of a file without stored clusters are uneven.
const MIN_EDGE_LENGTH: u64 = 100_000;

/// Without a record of one type in this many of its mean distances, a file of that type is missing.
const MIN_TYPE_GAP_DISTANCE_RATIO: u64 = 50;

/// Consecutive substitutions can show a missing file of indels if there are this many.
const MIN_SUBSTITUTION_RUN_LENGTH: u64 = 200;
/// Each distinct list of gaps makes a stratum, so more lists of missing indel shards are replaced by their union.
const MAX_INDEL_GAP_LIST_COUNT: usize = 16;

/// The rows of one person: substitutions, indels, longer spelled variants, and those of only a structural caller.
type RowDistributions = [Option<RecordDistribution>; 4];
/// Ranges of indexes into [`RowDistributions`].
const SUBSTITUTIONS: Range<usize> = 0..1;
const INDELS: Range<usize> = 1..2;
const SMALL_ROWS: Range<usize> = 0..2;
const STRUCTURAL_ROWS: Range<usize> = 2..4;
const STRUCTURAL_CALLER_ROWS: Range<usize> = 3..4;
const ALL_ROWS: Range<usize> = 0..4;

/// The state of the recovery on one contig. Call [`Self::plan_round`] and [`Self::add_page`] until no page is planned.
pub struct ClusterScan {
    state: Version3State,
    key: ContigKey,
    contig: PagedContig,
    /// By the index of each file without clusters, the person whose rows stand for it. `None` for a sites-only file.
    representatives: BTreeMap<usize, Option<u32>>,
    /// For each of `small_file_groups`, the person whose rows stand for it.
    group_people: Vec<Option<u32>>,
    /// The people of `representatives` and `group_people`.
    people: SampleSet,
    people_by_stratum: Vec<SampleSet>,
    /// The indexes of the files of small variants that have records on the contig, no targets, and the same people.
    small_file_groups: Vec<Vec<usize>>,
    /// By round and representative. Within a round, the rows are in ascending order.
    rounds: Vec<HashMap<Option<u32>, RowDistributions>>,
    /// By person, the intervals between the indels of the first round, each with its number of substitutions.
    /// All but the last have [`MIN_SUBSTITUTION_RUN_LENGTH`].
    substitution_runs: HashMap<Option<u32>, Vec<(Interval, u64)>>,
    unread_pages: Vec<Page>,
    /// The merged intervals of the other pages.
    read_intervals: Vec<Interval>,
}

impl ClusterScan {
    /// The arguments are those of [`PagedSummary::derive_version_3_coverage`], and a `key` of its contigs.
    pub fn new(
        summary: &PagedSummary,
        key: &ContigKey,
        metadata: &[u8],
        get_length: impl Fn(&ContigKey) -> Option<u64>,
    ) -> Result<Self> {
        let state = Version3State::decode(summary, metadata, Some(key), get_length)?;
        let state = state.ok_or_else(|| describe_invalid_summary("it is the summary of one file"))?;
        let mut record_counts = vec![0u64; summary.number_count as usize];
        for file in &state.files {
            let record_count = file.count_records(key);
            file.iter_people().for_each(|person| record_counts[person.0 as usize] += record_count);
        }
        // A row does not name its file, so the person with the fewest records in other files is the most exact.
        let select_person = |index: usize| {
            let people = state.files[index].iter_people().map(|person| person.0);
            let people = people.filter(|&person| !state.excluded_people.contains(person));
            (index, people.min_by_key(|&person| record_counts[person as usize]))
        };
        let representatives = BTreeMap::from_iter(state.iter_files_without_clusters(key).map(select_person));
        let contig = summary.contigs[key].clone();
        let small_file_groups = state.list_small_file_groups(key);
        let group_people = Vec::from_iter(small_file_groups.iter().map(|indexes| select_person(indexes[0]).1));
        let people: SampleSet = representatives.values().chain(&group_people).flatten().copied().collect();
        let select_people = |stratum| contig.strata.select_people(|other| other == stratum).intersect(&people);
        Ok(Self {
            people_by_stratum: (0..contig.strata.person_counts().len() as u32).map(select_people).collect(),
            people,
            unread_pages: contig.index.iter_pages(Section::Calls, 0).collect(),
            read_intervals: Vec::new(),
            small_file_groups,
            group_people,
            substitution_runs: HashMap::new(),
            rounds: Vec::new(),
            key: key.clone(),
            state,
            contig,
            representatives,
        })
    }

    /// Returns the next pages to read, in ascending order. After the first round, they overlap a gap.
    pub fn plan_round(&mut self) -> Vec<Page> {
        let pages = match self.rounds.len() as u32 {
            _ if self.unread_pages.is_empty() => return Vec::new(),
            MAX_ROUND_COUNT => return Vec::new(),
            0 => extract_sample(&mut self.unread_pages, &[Interval::WHOLE_CONTIG], true),
            1 => {
                let gaps = merge_intervals(self.list_gaps().into_keys().collect());
                extract_sample(&mut self.unread_pages, &gaps, false)
            }
            _ => {
                let gaps = self.list_gaps().into_iter();
                let parts =
                    gaps.flat_map(|(gap, distance)| list_unconfirmed_parts(gap, distance, &self.read_intervals));
                extract_midpoints(&mut self.unread_pages, &merge_intervals(parts.collect()))
            }
        };
        self.rounds.push(HashMap::new());
        let intervals = self.read_intervals.iter().copied().chain(pages.iter().map(|page| page.interval));
        self.read_intervals = merge_intervals(intervals.collect());
        pages
    }

    /// Returns the gaps that an unread row can shorten, each with the largest mean distance between its files' records.
    fn list_gaps(&self) -> HashMap<Interval, u64> {
        let count_records = |&index: &usize| self.state.files[index].count_records(&self.key);
        let indexes = self.representatives.keys().filter(|&&index| !self.state.files[index].has_targets());
        let mut record_counts: HashMap<_, _> = indexes.map(|index| (*index, count_records(index))).collect();
        // `find_split_files` can give the rows of the rarer type to any file of a group.
        for indexes in &self.small_file_groups {
            if indexes.iter().any(|index| self.representatives.contains_key(index)) {
                let min_count = indexes.iter().map(count_records).min().unwrap_or(0);
                record_counts.extend(indexes.iter().map(|&index| (index, min_count)));
            }
        }
        let (coverage, mut gaps) = (self.resolve_coverage(), HashMap::<_, u64>::new());
        let base_count = self.contig.extent.map_or(0, |extent| extent.base_count());
        for (index, record_count) in record_counts {
            for &gap in &coverage.get_gaps(index, Some(&self.key)).untargeted {
                let distance = gaps.entry(gap).or_insert(1);
                *distance = (base_count / record_count.max(MIN_GAP_RECORD_COUNT)).max(*distance);
            }
        }
        for (group_index, intervals) in self.find_missing_indels() {
            let record_count = self.small_file_groups[group_index].iter().map(count_records).min().unwrap_or(0);
            let gaps_with_edges = intervals.into_iter().filter(|&gap| gap != Interval::WHOLE_CONTIG);
            gaps.extend(gaps_with_edges.map(|gap| (gap, (base_count / record_count.max(MIN_GAP_RECORD_COUNT)).max(1))));
        }
        gaps
    }

    /// Adds the verified `content` of the next page of the round, which has `interval`.
    pub fn add_page(&mut self, interval: Interval, content: Bytes) -> Result<()> {
        self.add_block(&Block::new(interval, Detail::Calls, content)).map_err(describe_invalid_summary)
    }

    fn add_block(&mut self, block: &Block) -> Result<(), EvaluateError> {
        let is_first_round = self.rounds.len() == 1;
        let distributions = self.rounds.last_mut().expect("a round was planned");
        let (mut rows, mut decoder) = (block.read_rows()?, SetDecoder::default());
        let (number_count, mut listed_people) = (self.contig.strata.number_count(), Vec::new());
        while let Some(row) = rows.read_row()? {
            let (span, kind_index) = (row.key.span, classify_row(&row));
            if span.start < block.interval.start {
                continue;
            }
            let mut push_row = |person| {
                let distribution = &mut distributions.entry(person).or_default()[kind_index];
                RecordDistribution::push_record(distribution, span.start, span);
                if is_first_round && SMALL_ROWS.contains(&kind_index) {
                    let runs = self.substitution_runs.entry(person).or_default();
                    extend_runs(runs, span, SUBSTITUTIONS.contains(&kind_index));
                }
            };
            if row.sites_only_evidence != SitesOnlyEvidence::default() {
                push_row(None);
            }
            row.visit_members(Detail::Calls, number_count, &mut decoder, |class, _, members| {
                if let ClassMembers::Known(people) = members {
                    people.for_each(|person| listed_people.extend(self.people.contains(person).then_some(person)));
                } else if let Some(mut people) = self.people_by_stratum.get(class.stratum as usize).cloned() {
                    listed_people.iter().for_each(|&person| people.remove(person));
                    people.as_members().for_each(|person| push_row(Some(person)));
                }
                Ok(())
            })?;
            listed_people.drain(..).for_each(|person| push_row(Some(person)));
        }
        Ok(())
    }

    /// Returns the contig with the gaps and the Files page that follow from the recovered clusters.
    pub fn finish(self) -> PagedContig {
        let (mut coverage, mut lists) = (self.resolve_coverage(), self.find_missing_indels());
        let mut shard_lists = Vec::from_iter(lists.values_mut().filter(|list| **list != [Interval::WHOLE_CONTIG]));
        if BTreeSet::from_iter(&shard_lists).len() > MAX_INDEL_GAP_LIST_COUNT {
            let union = merge_intervals(shard_lists.iter().flat_map(|list| list.iter().copied()).collect());
            shard_lists.iter_mut().for_each(|list| list.clone_from(&union));
        }
        for (group_index, list) in lists {
            let substitution_gaps = FileGaps::NONE.restrict_type(SmallType::Substitution);
            let added_gaps = substitution_gaps.intersect(&FileGaps::new(list, Vec::new()));
            for &index in &self.small_file_groups[group_index] {
                let gaps = coverage.get_gaps(index, Some(&self.key)).union(&added_gaps);
                coverage.gaps.entry(index).or_default().insert(self.key.clone(), gaps);
            }
        }
        let mut contig = self.contig;
        self.state.apply_coverage(&coverage, &self.key, &mut contig);
        contig
    }

    /// Returns, by index into `small_file_groups`, the intervals with so many substitutions and no indel that a file
    /// of indels is missing.
    fn find_missing_indels(&self) -> BTreeMap<usize, Vec<Interval>> {
        let find_gaps = |(group_index, (indexes, &person)): (usize, (&Vec<usize>, _))| {
            let runs = self.substitution_runs.get(&person)?;
            let snv_count = self.sum_rows(person, SUBSTITUTIONS)?.record_count;
            let record_count: u64 = indexes.iter().map(|&index| self.state.files[index].count_records(&self.key)).sum();
            let Some(indels) = self.sum_rows(person, INDELS) else {
                let is_split = snv_count.min(record_count) >= MIN_GAP_RECORD_COUNT;
                return is_split.then(|| (group_index, vec![Interval::WHOLE_CONTIG]));
            };
            let is_long = |&&(_, row_count): &&(Interval, u64)| {
                row_count
                    >= MIN_SUBSTITUTION_RUN_LENGTH.max(MIN_TYPE_GAP_DISTANCE_RATIO * snv_count / indels.record_count)
            };
            let runs = merge_intervals(runs.iter().filter(is_long).map(|&(interval, _)| interval).collect());
            let indel_count = indels.record_count.saturating_mul(record_count) / (snv_count + indels.record_count);
            let min_length = MIN_TYPE_GAP_DISTANCE_RATIO * indels.positions.base_count() / indel_count.max(1);
            let mut gaps = intersect_intervals(&runs, &complement(&indels.clusters));
            gaps.retain(|gap| gap.base_count() > min_length);
            (!gaps.is_empty() && self.state.can_be_split(indexes, &self.key)).then_some((group_index, gaps))
        };
        self.small_file_groups.iter().zip(&self.group_people).enumerate().filter_map(find_gaps).collect()
    }

    fn resolve_coverage(&self) -> ResolvedCoverage {
        let split_files = self.find_split_files();
        self.state.resolve_coverage(|index, outline| {
            let mut distributions = match (split_files.get(&index), self.representatives.get(&index)) {
                (Some((kinds, distribution)), _) => {
                    outline.classification = *kinds;
                    outline.classification.insert(RecordKinds::CLASSIFIED);
                    [Some(distribution.clone()), None]
                }
                (None, Some(&person)) => self.select_rows(person, &self.state.files[index]),
                (None, None) => return,
            };
            // A file that has enough records for gaps covers nothing if the sample has none of them.
            let record_count = self.state.files[index].count_records(&self.key);
            if distributions == [None, None] && record_count >= MIN_GAP_RECORD_COUNT && !self.unread_pages.is_empty() {
                let positions = Interval::new(1, 1);
                distributions[0] = Some(RecordDistribution { record_count, positions, clusters: vec![positions] });
            }
            if distributions.iter().any(Option::is_some) {
                let lists = [&mut outline.distributions, &mut outline.mixed_distributions];
                for (entries, mut distribution) in lists.into_iter().zip(distributions) {
                    distribution.iter_mut().for_each(RecordDistribution::simplify_clusters);
                    entries.retain(|(key, _)| *key != self.key);
                    entries.extend(Some(self.key.clone()).zip(distribution));
                }
            }
        })
    }

    fn sum_rows(&self, person: Option<u32>, kinds: Range<usize>) -> Option<RecordDistribution> {
        let rounds = self.rounds.iter().filter_map(|round| round.get(&person));
        RecordDistribution::sum_parts(rounds.flat_map(|rows| rows[kinds.clone()].iter().flatten()))
    }

    /// Returns the own and the mixed distribution of `file`, from the rows of `person`.
    fn select_rows(&self, person: Option<u32>, file: &Version3File) -> [Option<RecordDistribution>; 2] {
        let (record_count, content) = (file.count_records(&self.key), file.profile.content);
        let count_rows = |kinds| self.sum_rows(person, kinds).map_or(0, |rows| rows.record_count);
        let select_kinds =
            |kinds, record_count| Some(RecordDistribution { record_count, ..self.sum_rows(person, kinds)? });
        if content.covers_small {
            let small_count = record_count.saturating_sub(count_rows(STRUCTURAL_ROWS)).max(count_rows(SMALL_ROWS));
            let is_mixed = content.covers_structural && count_rows(STRUCTURAL_CALLER_ROWS) > 0;
            let mixed_distribution = select_kinds(ALL_ROWS, record_count).filter(|_| is_mixed);
            return [select_kinds(SMALL_ROWS, small_count.min(record_count)), mixed_distribution];
        }
        // Rows in excess of `record_count` are from the person's file of small variants.
        let kinds = [ALL_ROWS, STRUCTURAL_ROWS].into_iter().find(|kinds| count_rows(kinds.clone()) <= record_count);
        let distribution = select_kinds(kinds.unwrap_or(STRUCTURAL_CALLER_ROWS), record_count);
        [distribution.or_else(|| select_kinds(STRUCTURAL_ROWS, record_count)), None]
    }

    /// Returns, by file index, the type and the rows of each file whose people have only one small type somewhere.
    ///
    /// Gaps depend on the rows of each type, and not on which of the same people's files has that type.
    fn find_split_files(&self) -> HashMap<usize, (RecordKinds, RecordDistribution)> {
        let (mut split_files, base_count) = (HashMap::new(), self.state.reference_lengths.get(&self.key).copied());
        for indexes in &self.small_file_groups {
            let Some(&person) = indexes.iter().find_map(|index| self.representatives.get(index)) else { continue };
            let Some(row_count) = self.sum_rows(person, SMALL_ROWS).map(|rows| rows.record_count) else { continue };
            let record_count: u64 = indexes.iter().map(|&index| self.state.files[index].count_records(&self.key)).sum();
            let scale_rows = |kinds: Range<usize>, file_count: usize| {
                let mut rows = self.sum_rows(person, kinds.clone())?;
                // A sample is too coarse for the densest file of a group, which has the SNVs and its stored clusters.
                if kinds != INDELS && !self.unread_pages.is_empty() {
                    let clusters = indexes.iter().flat_map(|&index| self.state.files[index].iter_clusters(&self.key));
                    rows.clusters = join_clusters(clusters.chain(rows.clusters).collect());
                }
                let record_count =
                    (rows.record_count.saturating_mul(record_count) / row_count / file_count as u64).max(1);
                Some(RecordDistribution { record_count, ..rows })
            };
            let covered = scale_rows(SMALL_ROWS, 1).map_or(Vec::new(), |rows| complement(&rows.find_gaps(base_count)));
            let has_own_gap = |rows: &RecordDistribution| {
                let min_length = MIN_TYPE_GAP_DISTANCE_RATIO * rows.positions.base_count() / rows.record_count;
                intersect_intervals(&rows.find_gaps(base_count), &covered)
                    .iter()
                    .any(|gap| gap.base_count() > min_length)
            };
            match (scale_rows(SUBSTITUTIONS, 1), scale_rows(INDELS, 1)) {
                (None, Some(indels)) if row_count >= MIN_INDEL_FILE_RECORD_COUNT => {
                    let rows = scale_rows(INDELS, indexes.len()).unwrap_or(indels);
                    split_files.extend(indexes.iter().map(|&index| (index, (RecordKinds::ONLY_INDELS, rows.clone()))));
                }
                (Some(snvs), Some(indels)) if indexes.len() > 1 && (has_own_gap(&snvs) || has_own_gap(&indels)) => {
                    let rows = scale_rows(SUBSTITUTIONS, indexes.len() - 1).unwrap_or(snvs);
                    split_files.extend(indexes.iter().map(|&index| (index, (RecordKinds::ONLY_SNVS, rows.clone()))));
                    split_files.insert(indexes[0], (RecordKinds::ONLY_INDELS, indels));
                }
                _ => {}
            }
        }
        split_files
    }
}

/// Returns an index into [`RowDistributions`].
fn classify_row(Row { key, .. }: &Row<'_>) -> usize {
    let class = VariantClass::from_alleles(key.reference, key.alternate, key.attributes);
    let length = key.reference.len().abs_diff(key.alternate.len()) as u64;
    match class.is_small() {
        true if class.is_substitution() => SUBSTITUTIONS.start,
        true => INDELS.start,
        false if class.is_spelled() && length < MIN_STRUCTURAL_CALLER_LENGTH => STRUCTURAL_ROWS.start,
        false => STRUCTURAL_CALLER_ROWS.start,
    }
}

/// Adds a person's next small row, which has `span`, to their [`ClusterScan::substitution_runs`].
fn extend_runs(runs: &mut Vec<(Interval, u64)>, span: Interval, is_substitution: bool) {
    let (interval, row_count) = runs.pop().unwrap_or((Interval::WHOLE_CONTIG, 0));
    if is_substitution {
        return runs.push((interval, row_count + 1));
    }
    let position = span.start.clamp(interval.start, interval.end);
    runs.extend(
        (row_count >= MIN_SUBSTITUTION_RUN_LENGTH).then(|| (Interval::new(interval.start, position), row_count)),
    );
    runs.push((Interval::new(position, interval.end), 0));
}

/// Removes and returns an even sample of the `pages` that overlap the sorted, disjoint `intervals`. That of the first
/// round has the first and the last page, and the runs of the next lie between its runs.
fn extract_sample(pages: &mut Vec<Page>, intervals: &[Interval], is_first_round: bool) -> Vec<Page> {
    let candidates = Vec::from_iter(pages.iter().filter(|page| overlaps_any(intervals, page.interval)));
    let size: u64 = candidates.iter().map(|page| page.location.range.end - page.location.range.start).sum();
    let mut selection = intervals.to_vec();
    if size > MAX_ROUND_SIZE {
        let page_count = (candidates.len() as u64 * MAX_ROUND_SIZE / size).max(2);
        let run_count = page_count.min(MAX_RUN_COUNT) as usize;
        let run_length = page_count as usize / run_count;
        let last_start = candidates.len() - run_length;
        let compute_start = |run_index: usize| match is_first_round {
            true => run_index * last_start / (run_count - 1),
            false => (2 * run_index + 1) * last_start / (2 * (run_count - 1)),
        };
        let starts = (0..run_count - usize::from(!is_first_round)).map(compute_start);
        let sample = starts.flat_map(|start| &candidates[start..start + run_length]);
        selection = merge_intervals(sample.map(|page| page.interval).collect());
    }
    pages.extract_if(.., |page| overlaps_any(&selection, page.interval)).collect()
}

/// Returns the unread parts of `gap` that can hold one of its edges, or the records between two gaps.
fn list_unconfirmed_parts(gap: Interval, mean_distance: u64, read_intervals: &[Interval]) -> Vec<Interval> {
    let read_parts = intersect_intervals(&[gap], read_intervals);
    let read_length: u64 = read_parts.iter().map(|part| part.base_count()).sum();
    let mut unread_parts = intersect_intervals(&[gap], &complement(&read_parts));
    let (mut read_parts, mut preceding_length) = (read_parts.iter().peekable(), 0);
    unread_parts.retain(|part| {
        while let Some(read_part) = read_parts.next_if(|read_part| read_part.start < part.start) {
            preceding_length += read_part.base_count();
        }
        preceding_length.min(read_length - preceding_length) < MIN_EDGE_LENGTH.max(EDGE_DISTANCE_RATIO * mean_distance)
            || part.base_count() > MIN_GAP_RECORD_COUNT * mean_distance
    });
    unread_parts
}

/// Removes and returns the `pages` that repeatedly bisect the longest run of pages in one of the sorted, disjoint
/// `intervals`, up to [`MAX_ROUND_SIZE`] and twice [`MAX_RUN_COUNT`] requests.
fn extract_midpoints(pages: &mut Vec<Page>, intervals: &[Interval]) -> Vec<Page> {
    let create_run = |start: usize, end: usize| {
        (start < end).then(|| (pages[start].interval.enclose(pages[end - 1].interval).base_count(), start, end))
    };
    let find_run = |interval: &Interval| {
        let start = pages.partition_point(|page| page.interval.end < interval.start);
        create_run(start, pages.partition_point(|page| page.interval.start <= interval.end))
    };
    let mut runs = BinaryHeap::from_iter(intervals.iter().filter_map(find_run));
    let (mut selection, mut size) = (Vec::new(), 0);
    let get_size = |page: &Page| page.location.range.end - page.location.range.start;
    for _ in 0..2 * MAX_RUN_COUNT {
        let Some((_, start, end)) = runs.pop().filter(|_| size < MAX_ROUND_SIZE) else { break };
        let middle = start.midpoint(end);
        let is_small = (end - start) as u64 * get_size(&pages[middle]) <= MAX_ROUND_SIZE / MAX_RUN_COUNT;
        let range = if is_small { start..end } else { middle..middle + 1 };
        size += pages[range.clone()].iter().map(get_size).sum::<u64>();
        selection.extend(pages[range.clone()].iter().map(|page| page.interval));
        runs.extend(create_run(start, range.start).into_iter().chain(create_run(range.end, end)));
    }
    let selection = merge_intervals(selection);
    pages.extract_if(.., |page| overlaps_any(&selection, page.interval)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::summary::PageLocation;

    #[test]
    fn sample_of_a_large_contig_is_bounded_and_even() {
        const PAGE_SIZE: u64 = 32 << 10;
        let create_page = |index: u64| Page {
            interval: Interval::new(1000 * index, 1000 * index + 999),
            location: PageLocation { range: index * PAGE_SIZE..(index + 1) * PAGE_SIZE, checksum: 0 },
        };
        let mut pages = Vec::from_iter((0..30_000).map(create_page));
        let gap = Interval::new(9_000_500, 20_000_000);
        for (interval, is_first_round) in [(Interval::WHOLE_CONTIG, true), (gap, false)] {
            let sample = extract_sample(&mut pages, &[interval], is_first_round);
            assert!((MAX_ROUND_SIZE - PAGE_SIZE..=MAX_ROUND_SIZE).contains(&(sample.len() as u64 * PAGE_SIZE)));
            assert!(sample.iter().all(|page| page.interval.overlaps(interval)));
            let max_distance = interval.base_count().min(30_000_000) / 60;
            assert!(sample.windows(2).all(|pair| pair[1].interval.start - pair[0].interval.start <= max_distance));
        }
        assert!(pages.iter().all(|page| Interval::new(1000, 29_998_999).contains(page.interval)));
    }
}
