//! The decoded variants of an interval of one dataset contig, in the form that is cached and queried.

mod group;
pub(crate) mod merge;

use fedvar_evaluate::rows::{RowBatch, RowView};
use fedvar_evaluate::sample_set::SampleSet;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_protocol::task::{Lookup, LookupResult, Operation, RegionCounts, Selection, TaskAnswer};

use self::group::{GroupBuilder, RowGroup};
use self::merge::{LineMerger, group_by_alleles, group_by_end, sort_lines};
pub use self::merge::{RecordSource, count_region};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Columns {
    All,
    /// Smaller and faster to build, and unable to answer [`Operation::Count`].
    WithoutCarriers,
}

/// Immutable rows in ascending order. It answers for the intervals that its records were decoded for.
pub struct Segment {
    groups: Vec<RowGroup>,
    /// The largest span end in `groups[..=n]`.
    running_max_ends: Vec<u64>,
    /// For each symbolic ALT with several ends at one position and REF, the counts over all of them.
    symbolic_totals: RowBatch,
    columns: Columns,
    max_left_shift: u64,
}

impl Segment {
    /// Merges the records of all files of a dataset that overlap the decoded intervals.
    pub fn build(sources: &[RecordSource<'_>], columns: Columns) -> Self {
        Self::build_part(sources, columns, Interval::new(0, u64::MAX))
    }

    /// Merges only the variants that overlap `interval`, which is inside one of the decoded intervals.
    pub fn build_part(sources: &[RecordSource<'_>], columns: Columns, interval: Interval) -> Self {
        let (mut builder, mut merger) = (GroupBuilder::default(), LineMerger::default());
        let (mut carriers, mut symbolic_totals) = (SampleSet::default(), RowBatch::default());
        let lines = sort_lines(sources, |variant| variant.span().overlaps(interval));
        for allele_lines in group_by_alleles(&lines) {
            for variant_lines in group_by_end(allele_lines) {
                if columns == Columns::All {
                    carriers.clear();
                    variant_lines.iter().for_each(|line| line.insert_carriers(&mut carriers));
                }
                let row = RowView::new(variant_lines[0].variant(), merger.merge_counts(variant_lines));
                builder.push_row(&row, (columns == Columns::All).then_some(&carriers));
            }
            let variant = allele_lines[0].variant();
            if group_by_end(allele_lines).nth(1).is_some() {
                symbolic_totals.push_view(&RowView::new(variant, merger.merge_ends(allele_lines)));
            }
        }
        let max_left_shift = sources.iter().map(|source| source.records.statistics.max_left_shift).max();
        Self::new(builder.finish(), symbolic_totals, columns, max_left_shift.unwrap_or(0))
    }

    /// Returns a segment without carriers of the ascending `rows`.
    pub(crate) fn from_rows(rows: &RowBatch, symbolic_totals: RowBatch) -> Self {
        let mut builder = GroupBuilder::default();
        rows.iter_views().for_each(|row| builder.push_row(&row, None));
        Self::new(builder.finish(), symbolic_totals, Columns::WithoutCarriers, 0)
    }

    fn new(groups: Vec<RowGroup>, symbolic_totals: RowBatch, columns: Columns, max_left_shift: u64) -> Self {
        let update_max_end = |max_end: &mut u64, group: &RowGroup| {
            *max_end = group.max_end.max(*max_end);
            Some(*max_end)
        };
        let running_max_ends = groups.iter().scan(0, update_max_end).collect();
        Self { groups, running_max_ends, symbolic_totals, columns, max_left_shift }
    }

    pub fn columns(&self) -> Columns {
        self.columns
    }

    /// Returns the largest left shift among the records that were read.
    pub fn max_left_shift(&self) -> u64 {
        self.max_left_shift
    }

    pub fn memory_size(&self) -> usize {
        let groups_size: usize = self.groups.iter().map(RowGroup::memory_size).sum();
        size_of::<Self>() + groups_size + size_of_val(&*self.running_max_ends) + self.symbolic_totals.byte_count()
    }

    /// # Panics
    /// If `operation` is a count and the segment has no carriers.
    pub fn answer_operation(&self, operation: &Operation) -> TaskAnswer {
        match *operation {
            Operation::Lookup(ref lookups) => {
                TaskAnswer::Lookup(lookups.iter().map(|lookup| self.look_up(lookup)).collect())
            }
            Operation::Exists(selection) => {
                let mut has_uncounted_evidence = false;
                let has_carrier = self.select_rows(selection).any(|row| {
                    has_uncounted_evidence |= row.counts.has_uncounted_evidence;
                    row.counts.carrier_count > 0
                });
                TaskAnswer::Exists { has_carrier, has_uncounted_evidence }
            }
            Operation::Count(selection) => TaskAnswer::Count(self.count_region(selection)),
            Operation::Rows(selection) => {
                let mut rows = RowBatch::default();
                self.append_rows(selection, &mut rows);
                TaskAnswer::Rows(rows)
            }
        }
    }

    /// Answers `lookup`, whose variant's span was decoded.
    pub fn look_up(&self, lookup: &Lookup) -> LookupResult {
        let variant = &lookup.variant;
        let is_match = |row: &RowView<'_>| {
            row.span.start == variant.position
                && row.reference == variant.reference
                && row.alternate == variant.alternate
        };
        let is_symbolic = classify_allele(&variant.alternate) == AlleleKind::Symbolic;
        let total = if is_symbolic { self.symbolic_totals.iter_views().find(is_match) } else { None };
        let start =
            Selection { interval: Interval::new(variant.position, variant.position), min_position: variant.position };
        let counts = total.or_else(|| self.select_rows(start).find(is_match)).map(|row| row.counts);
        let mut counts_by_end = Vec::new();
        if is_symbolic {
            counts_by_end.extend(self.select_rows(start).filter(is_match).map(|row| (row.span.end, row.counts)));
        }
        let mut overlapping_variants = Vec::new();
        if !counts.is_some_and(|counts| counts.exists()) {
            let rows = self.select_rows(Selection { interval: variant.span(), min_position: 0 });
            overlapping_variants.extend(rows.filter(|row| row.counts.exists()).map(|row| hash_variant(&row)));
        }
        LookupResult { counts, counts_by_end, overlapping_variants }
    }

    /// # Panics
    /// If the segment has no carriers.
    pub fn count_region(&self, selection: Selection) -> RegionCounts {
        assert_eq!(self.columns, Columns::All, "a count needs the carriers");
        let mut region = RegionCounts::default();
        self.select_groups(selection).for_each(|group| group.add_to_count(selection, &mut region));
        region
    }

    pub fn append_rows(&self, selection: Selection, rows: &mut RowBatch) {
        for group in self.select_groups(selection) {
            if group.is_wholly_selected(selection) {
                rows.append(&group.rows);
            } else {
                group.select_rows(selection).for_each(|row| rows.push_view(&row));
            }
        }
    }

    fn select_groups(&self, selection: Selection) -> impl Iterator<Item = &RowGroup> {
        let Selection { interval, min_position } = selection;
        let first_index = (self.running_max_ends.partition_point(|&max_end| max_end < interval.start))
            .max(self.groups.partition_point(|group| group.positions.end < min_position));
        let groups = self.groups[first_index..].iter().take_while(move |group| group.positions.start <= interval.end);
        groups.filter(move |group| group.max_end >= interval.start)
    }

    fn select_rows(&self, selection: Selection) -> impl Iterator<Item = RowView<'_>> {
        self.select_groups(selection).flat_map(move |group| group.select_rows(selection))
    }
}

/// Returns a hash that is equal on every node.
fn hash_variant(row: &RowView<'_>) -> u64 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&row.span.start.to_le_bytes()).update(&row.span.end.to_le_bytes());
    hasher.update(row.reference.as_bytes()).update(b"\t").update(row.alternate.as_bytes());
    u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
}
