//! Cursors with which ascending lookups decode the rows and the tracks of each block once.

use fedvar_genome::interval::Interval;
use smallvec::SmallVec;

use super::{Evaluator, select_blocks};
use crate::EvaluateError;
use crate::baseline::{BaselineView, TracksCursor, find_counted_bases};
use crate::block::{Block, Row, RowReader};
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::operation::Lookup;
use crate::strata::Group;
use crate::track::Tracks;

/// A larger window is that of a long lookup. Filtering it for each later lookup would take quadratic time.
const MAX_KEPT_ROW_COUNT: usize = 512;
/// Tracks that need a replay of each person's changes are computed for several lookups only if there are this many.
const MIN_SHARING_LOOKUP_COUNT: usize = 16;

/// The rows of an interval that moves forward.
#[derive(Default)]
pub(super) struct RowWindow<'a> {
    /// The block that is being read, and its unread rows.
    reader: Option<(&'a Block, RowReader<'a>)>,
    /// The rows that start before this position were read from an earlier block.
    min_position: u64,
    start: u64,
    /// Every row that was read, and that ends at or after `start`.
    rows: Vec<Row<'a>>,
    /// The position of the last row that was read.
    last_position: u64,
}

impl<'a> RowWindow<'a> {
    /// Returns what [`super::visit_all_rows`] visits for `interval`. `blocks` are the result of [`select_blocks`].
    pub fn select_rows(
        &mut self,
        blocks: &'a [Block],
        interval: Interval,
    ) -> Result<impl Iterator<Item = Row<'a>>, EvaluateError> {
        let find_block = |own: &Block| blocks.iter().position(|block| std::ptr::eq(block, own));
        let is_continued = interval.start >= self.start && self.rows.len() <= MAX_KEPT_ROW_COUNT;
        let first_index = self.reader.as_ref().filter(|_| is_continued).and_then(|(block, _)| find_block(block));
        self.rows.retain(|row| first_index.is_some() && row.key.get_certain_interval().end >= interval.start);
        self.start = interval.start;
        for (index, block) in blocks.iter().enumerate().skip(first_index.unwrap_or(0)) {
            if first_index != Some(index) {
                self.min_position = index.checked_sub(1).map_or(0, |index| blocks[index].interval.end + 1);
                (self.reader, self.last_position) = (Some((block, block.read_rows()?)), 0);
            }
            let (_, reader) = self.reader.as_mut().expect("it was set for this block");
            while self.last_position <= interval.end
                && let Some(row) = reader.read_row()?
            {
                self.last_position = row.key.span.start;
                if self.last_position > block.interval.end {
                    return Err(block.describe_malformed());
                }
                if row.key.get_certain_interval().end >= interval.start && self.last_position >= self.min_position {
                    self.rows.push(row);
                }
            }
        }
        Ok(self.rows.iter().copied().take_while(move |row| row.key.span.start <= interval.end))
    }

    /// Returns the position of the first row that ends in the last interval or later, if the last block has one.
    pub fn get_first_position(&self) -> Option<u64> {
        self.rows.first().map(|row| row.key.span.start)
    }
}

/// By group.
type Baselines = SmallVec<[VariantCounts; 1]>;

/// The tracks of one block, at a position that moves forward.
#[derive(Default)]
pub(crate) struct TrackWindow {
    /// The positions for which `tracks` can still be used.
    positions: Option<Interval>,
    /// By group.
    tracks: Vec<(Tracks, TracksCursor)>,
}

impl TrackWindow {
    /// Returns the baseline of `key` for each group. Without `blocks`, nobody has a callability.
    pub fn count_baselines(
        &mut self,
        evaluator: &Evaluator<'_>,
        key: &RowKey<'_>,
        blocks: &[Block],
        later_lookups: &[Lookup],
    ) -> Result<Baselines, EvaluateError> {
        let (position, types, coverage) = (key.span.start, key.classify(), evaluator.coverage);
        let (first_base, mut tracks) = (Interval::new(position, position), [].iter_mut());
        if !blocks.is_empty() && coverage.needs_tracks(types) {
            let mut positions = self.positions.filter(|positions| positions.contains(first_base));
            if positions.is_none()
                && let [block] = select_blocks(blocks, first_base)?
            {
                let later_positions = later_lookups.iter().map(|lookup| lookup.variant.position);
                let later_positions =
                    later_positions.take_while(|later| (position..=block.interval.end).contains(later));
                let end = later_positions.skip(MIN_SHARING_LOOKUP_COUNT - 2).last();
                let is_one_base = find_counted_bases(key, types, coverage.has_version_4_blocks) == first_base;
                if end.is_none() && is_one_base && block.needs_replay(evaluator.groups) {
                    return count_baselines_at_base(evaluator, key, block);
                }
                let end = end.unwrap_or(position);
                let tracks = block.compute_tracks(Interval::new(position, end), evaluator.strata, evaluator.groups)?;
                positions = tracks.first().map(|tracks| tracks.interval);
                self.tracks.clear();
                self.tracks.extend(tracks.into_iter().map(|tracks| (tracks, TracksCursor::default())));
            }
            self.positions = positions.map(|positions| Interval { start: position, ..positions });
            if positions.is_some() {
                tracks = self.tracks.iter_mut();
            }
        }
        let count_group = |group| {
            let baseline = BaselineView { coverage, person_counts: evaluator.get_person_counts(group), tracks: &[] };
            match tracks.next() {
                Some((tracks, cursor)) => BaselineView { tracks: std::slice::from_ref(tracks), ..baseline }
                    .count_variant_from(cursor, key, types),
                None => baseline.count_variant(key, types),
            }
        };
        evaluator.list_groups().map(count_group).collect()
    }
}

/// For a variant whose only counted base is its position. That needs no history of each person, as tracks do.
fn count_baselines_at_base(
    evaluator: &Evaluator<'_>,
    key: &RowKey<'_>,
    block: &Block,
) -> Result<Baselines, EvaluateError> {
    let (sets, mut people) = (block.partition_people(key.span.start, evaluator.strata.number_count())?, Vec::new());
    let count_group = |group: Option<&Group>| {
        let person_counts = evaluator.get_person_counts(group);
        people.clear();
        for (callability, set) in &sets {
            let own_people = group.map(|group| set.intersect(&group.people));
            let counts = evaluator.strata.count_people_by_stratum(own_people.as_ref().unwrap_or(set));
            people.extend(
                (0..)
                    .zip(counts)
                    .filter(|entry| entry.1 > 0)
                    .map(|(stratum, count)| (stratum, *callability, count.cast_signed())),
            );
        }
        people.sort_unstable();
        let (baseline, mut total) =
            (BaselineView { coverage: evaluator.coverage, person_counts, tracks: &[] }, VariantCounts::default());
        baseline
            .count_strata(people.iter().copied(), key.get_certain_interval(), key.classify())
            .for_each(|counts| total += counts);
        total
    };
    Ok(evaluator.list_groups().map(count_group).collect())
}
