//! Adds the baselines of many datasets to merged rows, in a time that follows the steps of their tracks.
//!
//! A baseline is linear in the number of people with each coverage and callability. So people are summed over the
//! datasets first, in difference arrays by row, and become counts once (journal/engine-cost.md).

use std::ops::Range;

use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::TypeSet;

use crate::EvaluateError;
use crate::baseline::{BaselineCursor, find_counted_bases};
use crate::call::Call;
use crate::callability::Callability;
use crate::counts::VariantCounts;
use crate::coverage::VariantCoverage;
use crate::key::RowKey;
use crate::long_repeats::RepeatIndels;
use crate::track::{TrackCursor, Tracks};
use crate::track_steps::MAX_COUNTED_BASE_COUNT;

const NO_LINK: u32 = u32::MAX;
/// The lists by offset grow by this many bases at a time.
const GROWTH_LENGTH: usize = 512;

struct SummedRow {
    /// Its certain interval, which decides who is covered.
    span: Interval,
    /// See [`find_counted_bases`].
    bases: Interval,
    /// An index into [`RowIndex::types`].
    type_index: usize,
}

/// Finds rows by position.
#[derive(Default)]
struct RowIndex {
    rows: Vec<SummedRow>,
    /// The distinct types of the rows.
    types: Vec<TypeSet>,
    /// By the offset from the first row's start, the number of rows that start before it.
    ranks: Vec<u32>,
    /// The indexes of the rows that span several bases.
    long_rows: Vec<usize>,
    /// The last base of any of them.
    max_end: u64,
    /// By offset, the head of a list of the rows that start before the position and count a base at or after it.
    link_heads: Vec<u32>,
    /// A row's index, and the next link.
    links: Vec<(usize, u32)>,
    /// By offset, the greatest distance of a correction that applies to one of those rows.
    max_distances: Vec<u8>,
}

impl RowIndex {
    fn get_offset(&self, position: u64) -> usize {
        (position - self.rows[0].span.start) as usize
    }

    /// Returns the number of rows that start at or before `position`.
    #[inline]
    fn count_rows_through(&self, position: u64) -> usize {
        let Some(offset) = position.checked_sub(self.rows[0].span.start) else { return 0 };
        self.ranks.get((offset as usize).saturating_add(1)).map_or(self.rows.len(), |&rank| rank as usize)
    }

    /// Returns the rows from `row` on that start up to `last_start` and end up to `edge`, or else only `row`.
    fn find_run(&self, row: usize, last_start: u64, edge: u64) -> Range<usize> {
        let mut end = self.count_rows_through(edge.min(last_start));
        if edge < self.max_end {
            let later_rows = self.long_rows[self.long_rows.partition_point(|&other| other < row)..].iter().copied();
            end = later_rows
                .take_while(|&other| other < end)
                .find(|&other| self.rows[other].span.end > edge)
                .unwrap_or(end);
        }
        row..end.max(row + 1)
    }

    /// Returns an upper bound of the bases that the rows count.
    fn get_last_base(&self) -> u64 {
        self.rows[0].span.start + self.link_heads.len() as u64 - 1
    }

    #[inline]
    fn list_spanning_rows(&self, position: u64) -> impl Iterator<Item = usize> {
        let head = self.links.get(self.link_heads[self.get_offset(position)] as usize);
        std::iter::successors(head, |link| self.links.get(link.1 as usize)).map(|link| link.0)
    }
}

/// The people with one coverage of each type and one callability.
struct PeopleSum {
    /// For each of [`RowIndex::types`].
    coverages: Vec<VariantCoverage>,
    /// `None` for all people, whatever their callability.
    callability: Option<Callability>,
    /// By row, the difference from the previous row's number: once for the rows whose counted bases start at their
    /// position, and once for those that have an anchor base.
    differences: Vec<[i32; 2]>,
    /// By offset, the sum of the steps that are not in `differences`. It is empty until there is one.
    steps: Vec<i32>,
}

impl PeopleSum {
    /// Returns what one of its people adds to a variant with `coverage`.
    fn count_person(&self, coverage: VariantCoverage) -> VariantCounts {
        let mut counts = VariantCounts::default();
        counts.add_people(1, (&Call::default(), self.callability.unwrap_or_default()), coverage, false);
        // The people of a track are also in the sum of all people.
        let track_count = i32::from(self.callability.is_some());
        counts.add_people(-track_count, (&Call::default(), Callability::NONE), coverage, false);
        counts
    }

    fn list_person_counts(&self, rows: &[SummedRow], person_counts: &mut [i32]) {
        let add_step = |sum: &mut i32, step: &i32| {
            *sum = sum.wrapping_add(*step);
            Some(*sum)
        };
        let (step_sums, mut sums) = (Vec::from_iter(self.steps.iter().scan(0, add_step)), [0i32; 2]);
        for ((count, row), difference) in person_counts.iter_mut().zip(rows).zip(&self.differences) {
            sums = [sums[0].wrapping_add(difference[0]), sums[1].wrapping_add(difference[1])];
            let step_sum = step_sums.get((row.bases.start - rows[0].span.start) as usize).unwrap_or(&0);
            *count = step_sum.wrapping_add(if row.bases.start > row.span.start { sums[1] } else { sums[0] });
        }
    }

    #[inline]
    fn add_people(&mut self, rows: Range<usize>, person_count: i32) {
        for (row, change) in [(rows.start, person_count), (rows.end, person_count.wrapping_neg())] {
            let [first, second] = self.differences[row];
            self.differences[row] = [first.wrapping_add(change), second.wrapping_add(change)];
        }
    }

    /// Adds `track` to `rows`, and advances it to the start of the last of them. Returns `None` if it is malformed.
    fn add_track(
        &mut self,
        index: &RowIndex,
        rows: Range<usize>,
        (track, tracks): (&mut TrackCursor, &Tracks),
        counts_all_bases: bool,
    ) -> Option<()> {
        let (first_start, last_start) = (index.rows[rows.start].span.start, index.rows[rows.end - 1].span.start);
        let last_base =
            if counts_all_bases { index.get_last_base().min(last_start + MAX_COUNTED_BASE_COUNT) } else { last_start };
        track.advance(tracks, first_start)?;
        self.add_people(rows.clone(), track.person_count);
        let (differences, origin) = (&mut self.differences[..=rows.end], index.rows[0].span.start);
        let (first_count, anchor_length) = (track.person_count, usize::from(counts_all_bases));
        let mut add_step = |position: u64, change: i32| {
            let offset = (position - origin) as usize;
            for (lane, offset) in [offset, offset - anchor_length].into_iter().enumerate() {
                let difference = &mut differences[(index.ranks[offset] as usize).clamp(rows.start, rows.end)][lane];
                *difference = difference.wrapping_add(change);
            }
        };
        // A step after the first row's counted start and up to the last row applies to no earlier row and to every
        // later one, so it can be added by position.
        let last_early_position = if counts_all_bases { last_start.min(first_start + 1) } else { last_start };
        if track.visit_steps(tracks, last_early_position, &mut add_step)? <= last_start {
            self.steps.resize(index.ranks.len(), 0);
            add_steps((track, tracks), last_start, origin, &mut self.steps)?;
        }
        // The counted bases of the last row can start after its anchor base.
        let mut last_cursor = track.clone();
        last_cursor.visit_steps(tracks, last_base.min(last_start + 1), &mut add_step)?;
        let total_change = last_cursor.person_count.wrapping_sub(first_count);
        differences[rows.end].iter_mut().for_each(|difference| *difference = difference.wrapping_sub(total_change));
        if !counts_all_bases || index.links.is_empty() {
            return Some(());
        }
        self.add_corrections(index, rows, (track, tracks), last_base)
    }

    #[inline(never)]
    fn add_corrections(
        &mut self,
        index: &RowIndex,
        rows: Range<usize>,
        (track, tracks): (&mut TrackCursor, &Tracks),
        last_base: u64,
    ) -> Option<()> {
        let starts = Interval::new(index.rows[rows.start].span.start, index.rows[rows.end - 1].span.start);
        let (origin, max_distances) = (index.rows[0].span.start, &index.max_distances[..]);
        track.visit_corrections(
            tracks,
            starts,
            last_base,
            #[inline(always)]
            |position, distance, change| {
                if distance <= max_distances[(position - origin) as usize] {
                    self.add_correction(index, &rows, Interval::new(position - u64::from(distance), position), change);
                }
            },
        )
    }

    #[inline(never)]
    fn add_correction(&mut self, index: &RowIndex, rows: &Range<usize>, bases: Interval, change: i32) {
        for row in index.list_spanning_rows(bases.end) {
            if rows.contains(&row) && index.rows[row].bases.start <= bases.start {
                self.add_people(row..row + 1, change);
            }
        }
    }
}

/// Takes the steps of `track` up to `last_position`, and adds each to `sums` at its distance from `origin`.
#[inline(never)]
fn add_steps(
    (track, tracks): (&mut TrackCursor, &Tracks),
    last_position: u64,
    origin: u64,
    sums: &mut [i32],
) -> Option<u64> {
    track.visit_steps(tracks, last_position, |position, change| {
        let sum = &mut sums[(position - origin) as usize];
        *sum = sum.wrapping_add(change);
    })
}

/// The sum of some baselines, for the rows of a short range of positions.
pub struct BaselineSum {
    index: RowIndex,
    sums: Vec<PeopleSum>,
    /// The index of each row that is an indel in a long repeat, and the sum of its [`Baseline::get_repeat_counts`].
    ///
    /// [`Baseline::get_repeat_counts`]: crate::Baseline::get_repeat_counts
    repeat_rows: Vec<(usize, RepeatIndels, VariantCounts)>,
}

impl BaselineSum {
    /// Starts a sum for `keys`, which ascend. Its memory is proportional to the distance between their starts.
    pub fn new<'k>(keys: impl Iterator<Item = RowKey<'k>>) -> Self {
        let (mut index, mut repeat_rows) = (RowIndex::default(), Vec::new());
        let RowIndex { rows, types, ranks, long_rows, max_end, link_heads, links, max_distances } = &mut index;
        rows.reserve(keys.size_hint().0);
        for (row_index, key) in keys.enumerate() {
            let (span, row_types) = (key.get_certain_interval(), key.classify());
            let type_index = types.iter().position(|&other| other == row_types).unwrap_or_else(|| {
                types.push(row_types);
                types.len() - 1
            });
            let bases = find_counted_bases(&key, row_types, false);
            debug_assert!(bases.start <= span.start + 1, "only an anchor base precedes the counted bases");
            rows.push(SummedRow { span, bases, type_index });
            repeat_rows
                .extend(RepeatIndels::from_key(&key).map(|indels| (row_index, indels, VariantCounts::default())));
            let offset = (span.start - rows[0].span.start) as usize;
            let last_offset = (bases.end.max(bases.start) - rows[0].span.start) as usize;
            // Each base counts its rows here, and the rows before it afterwards.
            if ranks.len() < last_offset + 2 {
                ranks.resize((last_offset + 2).next_multiple_of(GROWTH_LENGTH), 0);
                link_heads.resize(ranks.len(), NO_LINK);
                max_distances.resize(ranks.len(), 0);
            }
            ranks[offset] += 1;
            for head in &mut link_heads[offset + 1..=last_offset] {
                links.push((row_index, std::mem::replace(head, links.len() as u32)));
            }
            let first_offset = (bases.start - rows[0].span.start) as usize;
            for (distance, max_distance) in (0..).zip(&mut max_distances[first_offset..=last_offset]) {
                *max_distance = distance.max(*max_distance);
            }
            *max_end = span.end.max(*max_end);
            long_rows.extend((span.end > span.start).then_some(row_index));
        }
        let mut row_count = 0;
        ranks.iter_mut().for_each(|rank| row_count += std::mem::replace(rank, row_count));
        Self { index, sums: Vec::new(), repeat_rows }
    }

    /// Adds the baseline of `cursor` to the rows that start in `starts`. They follow its rows of earlier sums.
    ///
    /// Fails with [`EvaluateError::MissingBlock`] if the baseline [`crate::Baseline::lacks_variant`].
    pub fn add_baseline(&mut self, cursor: &mut BaselineCursor, starts: Interval) -> Result<(), EvaluateError> {
        let index = &self.index;
        if index.rows.is_empty() {
            return Ok(());
        }
        let mut row = starts.start.checked_sub(1).map_or(0, |position| index.count_rows_through(position));
        let (end_row, mut coverages) = (index.count_rows_through(starts.end), Vec::new());
        for (_, indels, counts) in self.repeat_rows.iter_mut().filter(|entry| (row..end_row).contains(&entry.0)) {
            *counts += cursor.baseline.get_repeat_counts(Some(*indels));
        }
        while row < end_row {
            let SummedRow { span, type_index, .. } = index.rows[row];
            let (baseline, tracks) = cursor.seek_tracks(span.start, index.types[type_index])?;
            let last_start = match &tracks {
                Some((tracks, _)) => tracks.interval.end,
                None if baseline.tracks.is_empty() => starts.end,
                None => 0,
            };
            let mut run = index.find_run(row, last_start, baseline.coverage.find_next_edge(span.start));
            run.end = run.end.min(end_row);
            let (tracks, mut track_cursors) =
                tracks.map_or((None, &mut [][..]), |(tracks, cursors)| (Some(tracks), cursors));
            for (stratum, &person_count) in (0..).zip(baseline.person_counts) {
                coverages.clear();
                coverages
                    .extend(index.types.iter().map(|&types| baseline.coverage.cover_variant(stratum, span, types)));
                let row_count = index.rows.len();
                find_sum(&mut self.sums, &coverages, None, row_count)
                    .add_people(run.clone(), person_count.cast_signed());
                let track_count = track_cursors.iter().take_while(|track| track.stratum == stratum).count();
                let stratum_tracks = track_cursors.split_off_mut(..track_count).unwrap_or_default();
                for (track, tracks) in stratum_tracks.iter_mut().zip(tracks.iter().cycle()) {
                    find_sum(&mut self.sums, &coverages, Some(track.callability), row_count)
                        .add_track(index, run.clone(), (track, tracks), !baseline.coverage.has_version_4_blocks)
                        .ok_or(EvaluateError::Malformed { position: span.start })?;
                }
            }
            row = run.end;
        }
        Ok(())
    }

    /// Adds the sum to the counts of each row.
    pub fn add_to_rows<T>(&self, rows: &mut [T], get_counts: impl Fn(&mut T) -> &mut VariantCounts) {
        assert_eq!(rows.len(), self.index.rows.len(), "the rows are those of `new`");
        self.repeat_rows.iter().for_each(|&(index, _, counts)| *get_counts(&mut rows[index]) += counts);
        // Each has the distinct counts of one person, and by row the number of such people.
        let mut columns = Vec::<(VariantCounts, Vec<i32>)>::new();
        let mut person_counts = vec![0; rows.len()];
        for sum in &self.sums {
            let counts_by_type = Vec::from_iter(sum.coverages.iter().map(|&coverage| sum.count_person(coverage)));
            let mut has_person_counts = false;
            for (index, counts) in counts_by_type.iter().enumerate() {
                if *counts == VariantCounts::default() || counts_by_type[..index].contains(counts) {
                    continue;
                }
                if !std::mem::replace(&mut has_person_counts, true) {
                    sum.list_person_counts(&self.index.rows, &mut person_counts);
                }
                let column_index = columns.iter().position(|column| column.0 == *counts).unwrap_or_else(|| {
                    columns.push((*counts, vec![0; rows.len()]));
                    columns.len() - 1
                });
                let type_masks = Vec::from_iter(counts_by_type.iter().map(|other| -i32::from(other == counts)));
                for ((total, count), row) in
                    columns[column_index].1.iter_mut().zip(&person_counts).zip(&self.index.rows)
                {
                    *total = total.wrapping_add(count & type_masks[row.type_index]);
                }
            }
        }
        // One person has only a few counts that are not 0.
        let mut terms = Vec::new();
        for (counts, column) in &columns {
            let factors = counts.to_array().into_iter().enumerate().filter(|&(_, factor)| factor != 0);
            terms.extend(factors.map(|(field_index, factor)| (field_index, factor, &column[..])));
        }
        for (row_index, row) in rows.iter_mut().enumerate() {
            let mut fields = get_counts(row).to_array();
            for &(field_index, factor, column) in &terms {
                fields[field_index] = fields[field_index].wrapping_add(factor.wrapping_mul(column[row_index]));
            }
            *get_counts(row) = VariantCounts::from_array(fields);
        }
    }
}

fn find_sum<'s>(
    sums: &'s mut Vec<PeopleSum>,
    coverages: &[VariantCoverage],
    callability: Option<Callability>,
    row_count: usize,
) -> &'s mut PeopleSum {
    let index = sums.iter().position(|sum| sum.callability == callability && sum.coverages == coverages);
    let index = index.unwrap_or_else(|| {
        let (coverages, differences) = (coverages.to_vec(), vec![[0; 2]; row_count + 1]);
        sums.push(PeopleSum { coverages, callability, differences, steps: Vec::new() });
        sums.len() - 1
    });
    &mut sums[index]
}
