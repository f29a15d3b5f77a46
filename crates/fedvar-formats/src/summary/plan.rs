//! Selects the pages that answer an operation.

use std::ops::Range;
use std::sync::Arc;

use fedvar_evaluate::{
    Detail, Evaluator, FileColumns, Operation, SampleSet, Selection, SliceTotals, Totals, measure_repeat_overhang,
};
use fedvar_genome::interval::{Interval, MAX_POSITION, merge_intervals};

use super::region_counts::RegionCountsPlan;
use super::{CumulativeTotals, Page, PageRead, PageSource, PagedContig, Section};

/// How much a plan reads. The first plan is the cheapest that is likely to suffice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Precision {
    pub(super) detail: Detail,
    /// Stored totals stand for the inner pages of a region.
    pub(super) uses_totals: bool,
    /// The answer can have numbers of carriers in place of their sets.
    pub(super) counts_people: bool,
}

impl Precision {
    pub fn predict(evaluator: &Evaluator<'_>, operation: &Operation) -> Self {
        // Dosages include the withheld calls.
        let has_totals =
            matches!(operation, Operation::Exists(_) | Operation::Count(_)) && !evaluator.withholds_calls();
        let merges_rows = evaluator.strata.has_version_3_blocks && matches!(operation, Operation::Count(_));
        if evaluator.strata.is_refined || merges_rows {
            return Self { detail: Detail::Calls, uses_totals: false, counts_people: false };
        }
        let uses_totals = has_totals && evaluator.options.select_totals().is_ok() && evaluator.uses_stored_strata();
        Self { detail: evaluator.predict_detail(operation), uses_totals, counts_people: false }
    }

    /// Returns the precision for an operation that is all of a dataset's work. Its answer needs no set of carriers, and
    /// must not be combined with another before [`Evaluator::finish_answer`].
    pub fn with_counted_people(self) -> Self {
        Self { counts_people: true, ..self }
    }

    /// Returns the precision that tries Counts pages first, for a caller that has them in memory.
    pub fn prefer_counts(self, operation: &Operation) -> Self {
        // Rows need carriers only where an uncovered stratum has any.
        let is_optional = self.detail == Detail::Carriers && matches!(operation, Operation::Rows(_));
        Self { detail: if is_optional { Detail::Counts } else { self.detail }, ..self }
    }

    pub fn uses_totals(self) -> bool {
        self.uses_totals
    }
}

/// The totals of the variants that start in some interval, in the numbering of their summary.
pub(super) enum InnerTotals {
    /// From the page index. They lack the carriers, or have nothing else.
    Known(Totals),
    /// The difference of two pages of dosages.
    Dosages([PageRead; 2]),
}

pub(super) struct SourcePlan {
    /// The rows that are read.
    pub selections: Vec<Selection>,
    /// The detail with which they are read.
    pub detail: Detail,
    /// The distinct pages of `selections`.
    pub pages: Vec<Page>,
    /// Those of [`Section::HaploidHighQualityCalls`], if the query has haploid people.
    pub haploid_pages: Vec<Page>,
    pub totals: Vec<InnerTotals>,
    /// `totals` make everybody a carrier.
    pub has_all_carriers: bool,
}

pub struct PagePlan {
    /// Distinct, and ascending by source and by offset.
    pub reads: Vec<PageRead>,
    pub(super) precision: Precision,
    /// The rows of files' summaries are merged with the callability of this many further bases. A lookup's interval
    /// has its whole repeat, and a region's count needs none.
    pub(super) repeat_overhang: u64,
    /// By source.
    pub(super) source_plans: Vec<SourcePlan>,
    /// If it is set, there are no `source_plans`.
    pub(super) region_counts: Option<RegionCountsPlan>,
    /// For each page of a dataset's summary, or empty.
    pub(super) slice_totals: Vec<Option<Arc<SliceTotals>>>,
}

impl PagePlan {
    /// Plans `operation` over `sources`, which are all summaries of a dataset whose extent it overlaps.
    pub fn new(
        sources: &[PageSource<'_>],
        evaluator: &Evaluator<'_>,
        operation: &Operation,
        precision: Precision,
    ) -> Self {
        let is_count = matches!(operation, Operation::Count(_));
        let shared_intervals =
            if is_count && precision.uses_totals { find_shared_intervals(sources) } else { Vec::new() };
        let repeat_overhang = match operation {
            Operation::Rows(selection) if sources.iter().any(|source| source.file.is_some()) => {
                measure_repeat_overhang(evaluator.sequence, selection.interval.end)
            }
            _ => 0,
        };
        let mut plan = Self {
            repeat_overhang,
            reads: Vec::new(),
            precision,
            slice_totals: Vec::new(),
            source_plans: Vec::new(),
            region_counts: None,
        };
        for (source_index, &source) in sources.iter().enumerate() {
            let planner = SourcePlanner { source_index, source, evaluator, is_count, repeat_overhang };
            if let (&Operation::Count(selection), true) = (operation, precision.counts_people)
                && let Some(counts) = planner.plan_region_counts(selection)
            {
                let section = Section::select_region_counts(evaluator.options.pass_only);
                plan.reads.extend(counts.iter_pages().map(|page| PageRead::from_page(source_index, section, page)));
                plan.region_counts = Some(counts);
                break;
            }
            let mut source_plan = SourcePlan {
                selections: Vec::new(),
                detail: if source.file.is_some_and(FileColumns::needs_calls) {
                    Detail::Calls
                } else {
                    precision.detail
                },
                pages: Vec::new(),
                haploid_pages: Vec::new(),
                totals: Vec::new(),
                has_all_carriers: false,
            };
            match operation.get_selection() {
                Some(selection) if precision.uses_totals => {
                    planner.split_selection(selection, &shared_intervals, &mut source_plan);
                }
                selection => {
                    let mut min_position = selection.map_or(0, |selection| selection.min_position);
                    for interval in evaluator.list_intervals(operation) {
                        source_plan.selections.push(Selection { interval, min_position });
                        min_position = interval.end + 1;
                    }
                }
            }
            planner.list_reads(&mut source_plan, &mut plan.reads);
            plan.source_plans.push(source_plan);
        }
        plan.reads.sort_unstable_by_key(|read| (read.source_index, read.range.start, read.range.end));
        plan.reads.dedup();
        plan
    }

    /// Lets a count from a dataset's summary use and fill what `find_totals` returns for the range of a Calls page.
    pub fn attach_slice_totals(&mut self, find_totals: impl Fn(&Range<u64>) -> Option<Arc<SliceTotals>>) {
        if let [SourcePlan { detail: Detail::Carriers | Detail::Calls, pages, .. }] = &*self.source_plans {
            self.slice_totals = pages.iter().map(|page| find_totals(&page.location.range)).collect();
        }
    }

    /// Returns whether stored totals stand for some rows.
    pub fn has_totals(&self) -> bool {
        self.source_plans.iter().any(|plan| !plan.totals.is_empty())
    }

    /// Returns the bytes of all reads.
    pub fn measure_size(&self) -> u64 {
        self.reads.iter().map(|read| read.range.end - read.range.start).sum()
    }
}

struct SourcePlanner<'a> {
    source_index: usize,
    source: PageSource<'a>,
    evaluator: &'a Evaluator<'a>,
    is_count: bool,
    /// See [`PagePlan::repeat_overhang`].
    repeat_overhang: u64,
}

impl SourcePlanner<'_> {
    /// A saturated region is left to the Counts pages, which have the same size and can be resident. An uncovered one
    /// usually has no hit, and would then need a second read.
    fn plan_region_counts(&self, selection: Selection) -> Option<RegionCountsPlan> {
        let totals = self.evaluator.select_region_totals().ok()?;
        let is_suitable = self.source.file.is_none()
            && selection.min_position == 0
            && !self.is_saturated(selection)
            && self.evaluator.covers_any_base(selection.interval);
        is_suitable.then(|| RegionCountsPlan::new(self.source.contig, selection.interval, totals.pass_only))?
    }

    /// Replaces as much of `selection` as possible by totals, outside `shared_intervals`.
    fn split_selection(&self, mut selection: Selection, shared_intervals: &[Interval], plan: &mut SourcePlan) {
        let end = selection.interval.end.min(MAX_POSITION);
        let all_carriers = self.find_all_carriers(selection);
        // The page of the first base has the variants that start earlier.
        let mut start =
            selection.min_position.max(selection.interval.start + u64::from(selection.has_earlier_variants()));
        for shared_interval in shared_intervals.iter().chain([&Interval::new(end + 1, end + 1)]) {
            let next_start = shared_interval.start.min(end + 1);
            if start < next_start
                && let Some((positions, totals)) =
                    self.plan_totals(Interval::new(start, next_start - 1), all_carriers.is_none())
            {
                if positions.start > selection.interval.start {
                    let interval = Interval::new(selection.interval.start, positions.start - 1);
                    plan.selections.push(Selection { interval, ..selection });
                }
                selection = Selection::starting_in(Interval::new(positions.end + 1, end));
                plan.totals.push(totals);
            }
            start = start.max(shared_interval.end + 1);
        }
        if selection.interval.start <= end {
            plan.selections.push(selection);
        }
        if let Some(carriers) = all_carriers {
            plan.totals.push(InnerTotals::Known(Totals { carriers, ..Totals::default() }));
            if self.source.file.is_none() {
                (plan.has_all_carriers, plan.detail) = (true, Detail::Counts);
            }
        } else if !self.is_count && matches!(&*plan.totals, [InnerTotals::Known(totals)] if totals.allele_count > 0) {
            plan.selections.clear();
        }
    }

    fn is_masked(&self) -> bool {
        self.evaluator.groups.is_some() || self.source.file.is_some_and(FileColumns::has_excluded_people)
    }

    /// Returns everybody with records, if the page index shows that they are the carriers of a count of `selection`.
    fn find_all_carriers(&self, selection: Selection) -> Option<SampleSet> {
        let has_all_carriers = self.is_count && !self.is_masked() && self.is_saturated(selection);
        has_all_carriers.then(|| self.source.contig.strata.select_people_with_records())
    }

    fn is_saturated(&self, selection: Selection) -> bool {
        let (index, start) = (&self.source.contig.index, selection.interval.start.max(selection.min_position));
        let mut intervals = index.list_saturated_intervals(selection.interval, self.evaluator.options.pass_only);
        intervals.any(|interval| interval.start >= start)
    }

    /// Returns the totals of the variants that start in some part of `positions`, and that part.
    fn plan_totals(&self, positions: Interval, lacks_carriers: bool) -> Option<(Interval, InnerTotals)> {
        let (contig, needs_carriers) = (self.source.contig, self.is_count && lacks_carriers);
        if self.is_masked() {
            return self.plan_dosages(contig, positions);
        }
        self.find_indexed_totals(contig, positions, needs_carriers).or_else(|| self.plan_dosages(contig, positions))
    }

    /// The page index knows the carriers of whole Counts pages only if there are none.
    fn find_indexed_totals(
        &self,
        contig: &PagedContig,
        positions: Interval,
        needs_carriers: bool,
    ) -> Option<(Interval, InnerTotals)> {
        let (indexes, positions) = find_inner_pages(contig, Section::Counts, positions)?;
        let pass_only = self.evaluator.options.pass_only;
        let [start, end] =
            [indexes.start, indexes.end].map(|page_count| contig.index.sum_totals(page_count, pass_only));
        let CumulativeTotals { allele_count, uncounted_row_count } = end.subtract(start);
        let totals = Totals { allele_count, uncounted_row_count, ..Totals::default() };
        (!needs_carriers || totals.allele_count == 0).then_some((positions, InnerTotals::Known(totals)))
    }

    fn plan_dosages(&self, contig: &PagedContig, positions: Interval) -> Option<(Interval, InnerTotals)> {
        let section = if self.evaluator.options.pass_only { Section::PassingDosages } else { Section::Dosages };
        // No dosages follow the last page.
        let positions = Interval::new(positions.start, positions.end.min(MAX_POSITION - 1));
        let (indexes, positions) = find_inner_pages(contig, section, positions)?;
        // Without a mask, Counts pages answer an existence test with fewer bytes.
        if !self.is_count && self.evaluator.groups.is_none() && self.source.file.is_none() {
            return None;
        }
        let plan_read =
            |index| Some(PageRead::new(self.source_index, contig.index.iter_pages(section, index).next()?.location));
        let reads = [plan_read(indexes.start)?, plan_read(indexes.end)?];
        // The last checkpoint of a part can follow fewer bytes of Calls pages than the two vectors have.
        let mut remaining_size: u64 = reads.iter().map(|read| read.range.end - read.range.start).sum();
        let saves_bytes = contig.index.list_pages(Section::Calls, positions).any(|Page { location, .. }| {
            remaining_size = remaining_size.saturating_sub(location.range.end - location.range.start);
            remaining_size == 0
        });
        saves_bytes.then_some((positions, InnerTotals::Dosages(reads)))
    }

    fn list_reads(&self, plan: &mut SourcePlan, reads: &mut Vec<PageRead>) {
        let section = match self.source.contig.index.select_calls_section(self.evaluator.options.calls) {
            Section::Calls if plan.detail == Detail::Counts => Section::Counts,
            section => section,
        };
        if section == Section::HighQualityCalls {
            plan.detail = Detail::Calls;
        }
        let mut list_pages = |section| {
            let list_pages = |selection: &Selection| {
                self.source.contig.index.list_pages(section, selection.interval.extend_right(self.repeat_overhang))
            };
            let mut pages = Vec::from_iter(plan.selections.iter().flat_map(list_pages));
            pages.dedup();
            reads.extend(pages.iter().map(|page| PageRead::from_page(self.source_index, section, page)));
            pages
        };
        plan.pages = list_pages(section);
        if self.evaluator.has_haploid_people() {
            plan.haploid_pages = list_pages(Section::HaploidHighQualityCalls);
        }
        for totals in &plan.totals {
            match totals {
                InnerTotals::Known(_) => {}
                InnerTotals::Dosages(dosage_reads) => reads.extend_from_slice(dosage_reads),
            }
        }
    }
}

/// Returns the indexes of the pages that lie inside `positions`, and their interval, if there is one.
fn find_inner_pages(contig: &PagedContig, section: Section, positions: Interval) -> Option<(Range<usize>, Interval)> {
    let mut indexes = contig.index.find_pages(section, positions);
    let get_interval = |index| Some(contig.index.iter_pages(section, index).next()?.interval);
    let (first, last) = (get_interval(indexes.start)?, get_interval(indexes.end.checked_sub(1)?)?);
    let mut interval = positions;
    if first.start < positions.start {
        (indexes.start, interval.start) = (indexes.start + 1, first.end + 1);
    }
    if last.end > positions.end {
        (indexes.end, interval.end) = (indexes.end - 1, last.start.checked_sub(1)?);
    }
    (!indexes.is_empty()).then_some((indexes, interval))
}

/// Returns the positions at which a person can have one variant in two columns, so that totals would count it twice.
fn find_shared_intervals(sources: &[PageSource<'_>]) -> Vec<Interval> {
    let mut files = Vec::from_iter(sources.iter().filter_map(|source| source.contig.extent.zip(source.file)));
    files.sort_unstable_by_key(|&(positions, _)| positions);
    let (mut shared_intervals, mut remaining_files) = (Vec::new(), &files[..]);
    while let Some(&(first_positions, _)) = remaining_files.first() {
        let (mut overlaps, mut chain_end) = (Vec::new(), first_positions.end);
        for (positions, _) in &remaining_files[1..] {
            let Some(overlap) = positions.intersect(Interval::new(0, chain_end)) else { break };
            overlaps.push(overlap);
            chain_end = chain_end.max(positions.end);
        }
        let chain;
        (chain, remaining_files) = remaining_files.split_at(overlaps.len() + 1);
        if !FileColumns::are_disjoint(chain.iter().map(|&(_, file)| file)) {
            shared_intervals.extend(overlaps);
            let repeating_files = chain.iter().filter(|(_, file)| !FileColumns::are_disjoint([*file].into_iter()));
            shared_intervals.extend(repeating_files.map(|(positions, _)| positions));
        }
    }
    merge_intervals(shared_intervals)
}
