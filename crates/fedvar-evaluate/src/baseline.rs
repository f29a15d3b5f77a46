//! A dataset's baseline: the counts that it has for a variant that none of its lines lists.

use std::cmp::Reverse;
use std::ops::ControlFlow;
use std::sync::Arc;

use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use serde::{Deserialize, Serialize};

use crate::EvaluateError;
use crate::answer::LookupResult;
use crate::call::Call;
use crate::callability::Callability;
use crate::counts::VariantCounts;
use crate::coverage::ContigCoverage;
use crate::key::RowKey;
use crate::long_repeats::RepeatIndels;
use crate::prefetch::{prefetch_item, prefetch_prefix};
use crate::track::{TrackCursor, Tracks};
use crate::track_steps::MAX_COUNTED_BASE_COUNT;

/// The size of a Counts page.
const MAX_PREFETCH_SIZE: usize = 4 << 10;

/// Returns the bases whose callability counts for the variant `key` of `types`: the affected bases of a small variant,
/// as far as tracks count them, and POS for any other.
#[inline]
pub(crate) fn find_counted_bases(key: &RowKey<'_>, types: TypeSet, has_version_4_blocks: bool) -> Interval {
    let position = key.span.start;
    if types == VariantClass::Snv.into() || !TypeSet::SMALL.contains(types) || has_version_4_blocks {
        return Interval::new(position, position);
    }
    let Interval { start, end } = key.get_affected_bases();
    let start = start.max(position);
    Interval::new(start, end.min(start + MAX_COUNTED_BASE_COUNT - 1))
}

pub(crate) fn create_unlisted_result(person_count: u32) -> LookupResult {
    let counts = VariantCounts { unlisted_sample_count: person_count.cast_signed(), ..VariantCounts::default() };
    LookupResult {
        counts,
        covered_sample_count: person_count,
        has_witness: person_count > 0,
        ..LookupResult::default()
    }
}

/// The parts of a baseline, borrowed.
#[derive(Clone, Copy)]
pub(crate) struct BaselineView<'a> {
    pub coverage: &'a ContigCoverage,
    /// By stratum.
    pub person_counts: &'a [u32],
    /// Ascending and disjoint. If there are none, nobody has a callability.
    pub tracks: &'a [Tracks],
}

/// A position in the tracks of one [`BaselineView`].
#[derive(Clone, Default)]
pub(crate) struct TracksCursor {
    /// An index into [`BaselineView::tracks`], once they were needed.
    index: Option<usize>,
    cursors: Vec<TrackCursor>,
}

impl TracksCursor {
    pub fn memory_size(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.cursors)
    }
}

/// Advances `cursors` to `position`, and returns the last position with the same numbers.
fn advance_cursors(cursors: &mut [TrackCursor], tracks: &Tracks, position: u64) -> Result<u64, EvaluateError> {
    let advance_cursor = |end: u64, cursor: &mut TrackCursor| Some(end.min(cursor.advance(tracks, position)? - 1));
    cursors.iter_mut().try_fold(tracks.interval.end, advance_cursor).ok_or(EvaluateError::Malformed { position })
}

impl BaselineView<'_> {
    fn find_tracks(&self, position: u64) -> Option<usize> {
        let index = self.tracks.partition_point(|tracks| tracks.interval.end < position);
        (self.tracks.get(index)?.interval.start <= position).then_some(index)
    }

    /// Moves `cursor` forward to the tracks that hold `position`. Returns their index, unless there are none at all.
    #[inline]
    fn open_tracks(&self, cursor: &mut TracksCursor, position: u64) -> Result<Option<usize>, EvaluateError> {
        if !self.tracks.is_empty() && cursor.index.is_none_or(|index| position > self.tracks[index].interval.end) {
            let index = self.find_tracks(position).ok_or(EvaluateError::MissingBlock { position })?;
            self.tracks[index].reset_cursors(&mut cursor.cursors).ok_or(EvaluateError::Malformed { position })?;
            cursor.index = Some(index);
        }
        Ok(cursor.index)
    }

    /// Moves `cursor` forward to `position`, and returns the last position with the same callability.
    #[inline]
    fn seek_position(&self, cursor: &mut TracksCursor, position: u64) -> Result<u64, EvaluateError> {
        let Some(index) = self.open_tracks(cursor, position)? else { return Ok(u64::MAX) };
        advance_cursors(&mut cursor.cursors, &self.tracks[index], position)
    }

    /// Does [`Self::seek_position`], and also passes the corrections that no variant from there on needs.
    pub fn skip_to_position(&self, cursor: &mut TracksCursor, position: u64) -> Result<(), EvaluateError> {
        self.seek_position(cursor, position)?;
        let Some(tracks) = cursor.index.map(|index| &self.tracks[index]) else { return Ok(()) };
        let skip_corrections = |cursor: &mut TrackCursor| {
            cursor.visit_corrections(tracks, Interval::new(position, position), position, |_, _, _| {})
        };
        cursor.cursors.iter_mut().try_for_each(skip_corrections).ok_or(EvaluateError::Malformed { position })
    }

    /// Returns the counts of each stratum for a variant with `span` and `types`. `people` has the stratum, the
    /// callability and the number of people of each track.
    #[inline]
    pub fn count_strata(
        &self,
        people: impl Iterator<Item = (u32, Callability, i32)>,
        span: Interval,
        types: TypeSet,
    ) -> impl Iterator<Item = VariantCounts> {
        let mut people = people.peekable();
        (0..).zip(self.person_counts).map(move |(stratum, &person_count)| {
            let coverage = self.coverage.cover_variant(stratum, span, types);
            let (mut counts, mut remaining_count) = (VariantCounts::default(), person_count.cast_signed());
            while let Some((_, callability, person_count)) = people.next_if(|entry| entry.0 == stratum) {
                counts.add_people(person_count, (&Call::default(), callability), coverage, false);
                remaining_count = remaining_count.wrapping_sub(person_count);
            }
            counts.add_people(remaining_count, (&Call::default(), Callability::NONE), coverage, false);
            counts
        })
    }

    pub fn count_variant(&self, key: &RowKey<'_>, types: TypeSet) -> Result<VariantCounts, EvaluateError> {
        self.count_variant_from(&mut TracksCursor::default(), key, types)
    }

    /// Returns the result for a variant that no line lists, without its witness, or `None` if the tracks lack the start
    /// of `key`. `cursor` has not passed it.
    pub fn look_up(&self, mut cursor: TracksCursor, key: &RowKey<'_>, types: TypeSet) -> Option<LookupResult> {
        let (coverage, counts) = (self.coverage, self.count_variant_from(&mut cursor, key, types).ok()?);
        let is_covered =
            |&(stratum, _): &(u32, &u32)| coverage.cover_variant(stratum, key.get_certain_interval(), types).is_covered;
        Some(LookupResult {
            counts,
            covered_sample_count: (0..).zip(self.person_counts).filter(is_covered).map(|(_, count)| count).sum(),
            is_covered_by_sites_only_file: coverage.is_covered_by_sites_only_file(key.span, types),
            ..LookupResult::default()
        })
    }

    /// `cursor` has not passed `key`.
    #[inline]
    pub fn count_variant_from(
        &self,
        cursor: &mut TracksCursor,
        key: &RowKey<'_>,
        types: TypeSet,
    ) -> Result<VariantCounts, EvaluateError> {
        let (position, mut total) = (key.span.start, VariantCounts::default());
        if self.coverage.needs_tracks(types) {
            self.seek_position(cursor, position)?;
        } else {
            *cursor = TracksCursor::default();
        }
        let bases = find_counted_bases(key, types, self.coverage.has_version_4_blocks);
        self.count_bases(cursor, position, bases, (key.get_certain_interval(), types), |counts| total += counts)?;
        Ok(total)
    }

    /// Visits the counts of each stratum over `bases`, for a variant that is covered as `span` and `types` are.
    /// `cursor` is at `position`.
    #[inline]
    fn count_bases(
        &self,
        cursor: &mut TracksCursor,
        position: u64,
        bases: Interval,
        (span, types): (Interval, TypeSet),
        visit: impl FnMut(VariantCounts),
    ) -> Result<(), EvaluateError> {
        let (tracks, mut is_malformed) = (cursor.index.map(|index| &self.tracks[index]), false);
        let people = cursor.cursors.iter_mut().map(|cursor| {
            let person_count = tracks.and_then(|tracks| cursor.count_people(tracks, position, bases));
            is_malformed |= person_count.is_none();
            (cursor.stratum, cursor.callability, person_count.unwrap_or(0))
        });
        self.count_strata(people, span, types).for_each(visit);
        if is_malformed { Err(EvaluateError::Malformed { position }) } else { Ok(()) }
    }

    /// Visits the first base of each part of `interval` with constant counts for `types`, and those counts by stratum.
    pub fn visit_runs(
        &self,
        interval: Interval,
        types: TypeSet,
        mut visit: impl FnMut(Interval, &[VariantCounts]) -> ControlFlow<()>,
    ) -> Result<(), EvaluateError> {
        let (mut position, mut cursor, mut counts) = (interval.start, TracksCursor::default(), Vec::new());
        while position <= interval.end.min(MAX_POSITION) {
            let (base, last_position) = (Interval::new(position, position), self.seek_position(&mut cursor, position)?);
            counts.clear();
            let people = cursor.cursors.iter().map(|cursor| (cursor.stratum, cursor.callability, cursor.person_count));
            counts.extend(self.count_strata(people, base, types));
            if visit(base, &counts).is_break() {
                break;
            }
            position = last_position.min(self.coverage.find_next_edge(position)) + 1;
        }
        Ok(())
    }

    /// Returns whether somebody is called or unlisted at each of `bases`, apart from up to `excluded_count` people.
    /// Returns `None` if that depends on who is missing where.
    pub fn find_witness(
        &self,
        bases: Interval,
        types: TypeSet,
        excluded_count: i64,
    ) -> Result<Option<bool>, EvaluateError> {
        self.find_witness_from(TracksCursor::default(), bases, types, excluded_count)
    }

    /// Does [`Self::find_witness`] with a `cursor` that has not passed the first of `bases`.
    pub fn find_witness_from(
        &self,
        mut cursor: TracksCursor,
        bases: Interval,
        types: TypeSet,
        excluded_count: i64,
    ) -> Result<Option<bool>, EvaluateError> {
        // By stratum, the number of such people if different people are missing in each part, and if the same are.
        let mut bounds = Vec::from_iter(self.person_counts.iter().map(|&count| (i64::from(count), i64::from(count))));
        let mut start = bases.start;
        while start <= bases.end.min(MAX_POSITION) {
            let end = bases.end.min(self.coverage.find_next_edge(start)).min(start + MAX_COUNTED_BASE_COUNT - 1);
            let mut strata = bounds.iter_mut().zip(self.person_counts);
            self.seek_position(&mut cursor, start)?;
            self.count_bases(
                &mut cursor,
                start,
                Interval::new(start, end),
                (Interval::new(start, start), types),
                |counts| {
                    let ((min_count, max_count), &person_count) = strata.next().expect("each stratum has counts");
                    let genotyped_count =
                        i64::from(counts.called_sample_count) + i64::from(counts.unlisted_sample_count);
                    *min_count = 0.max(*min_count + genotyped_count - i64::from(person_count));
                    *max_count = genotyped_count.min(*max_count);
                },
            )?;
            start = end + 1;
        }
        let has_witness = bounds.iter().map(|&(min_count, _)| min_count).sum::<i64>() > excluded_count;
        Ok((has_witness || bounds.iter().all(|&(_, max_count)| max_count <= 0)).then_some(has_witness))
    }

    /// Sets `has_witness` if a base of `interval` has one, and `has_missing_base` if all who cover a base are missing.
    /// Breaks once both are set.
    pub fn scan_region(
        &self,
        interval: Interval,
        types: TypeSet,
        has_witness: &mut bool,
        has_missing_base: &mut bool,
    ) -> Result<ControlFlow<()>, EvaluateError> {
        if self.coverage.has_only_carriers {
            return Ok(ControlFlow::Break(()));
        }
        let can_be_missing = self.coverage.has_blocks() || self.tracks.iter().any(|tracks| !tracks.bytes.is_empty());
        let break_if = |is_done| if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        // No record has a base at position 0.
        self.visit_runs(Interval { start: interval.start.max(1), ..interval }, types, |base, counts| {
            if counts.iter().any(VariantCounts::has_genotypes)
                || self.coverage.is_covered_by_sites_only_file(base, types)
            {
                *has_witness = true;
            } else {
                *has_missing_base |= counts.iter().any(|counts| counts.missing_sample_count > 0);
            }
            break_if(*has_witness && (*has_missing_base || !can_be_missing))
        })?;
        Ok(break_if(*has_witness && *has_missing_base))
    }
}

/// The baseline of every variant that overlaps one interval. Workers send it with their rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Baseline {
    pub(crate) coverage: ContigCoverage,
    pub(crate) person_counts: Vec<u32>,
    pub(crate) tracks: Vec<Tracks>,
    /// Sorted. What the [repeat rows](crate::long_repeats) add to the counts from `tracks`.
    pub(crate) repeat_counts: Vec<(RepeatIndels, VariantCounts)>,
}

impl Baseline {
    pub(crate) fn as_view(&self) -> BaselineView<'_> {
        BaselineView { coverage: &self.coverage, person_counts: &self.person_counts, tracks: &self.tracks }
    }

    /// Adds the baseline of a later selection. Both can have the tracks of one stored block, or overlapping ones.
    pub(crate) fn append(&mut self, Self { coverage, person_counts: _, tracks, repeat_counts }: Self) {
        repeat_counts.into_iter().for_each(|(indels, counts)| self.add_repeat_counts(indels, counts));
        self.coverage.append(&coverage);
        self.add_tracks(tracks);
    }

    pub(crate) fn add_repeat_counts(&mut self, indels: RepeatIndels, counts: VariantCounts) {
        match self.repeat_counts.binary_search_by_key(&indels, |entry| entry.0) {
            Ok(index) => self.repeat_counts[index].1 += counts,
            Err(index) => self.repeat_counts.insert(index, (indels, counts)),
        }
    }

    /// Returns what must be added to the counts of [`Self::as_view`] for a variant that is one of `indels`.
    #[inline]
    pub(crate) fn get_repeat_counts(&self, indels: Option<RepeatIndels>) -> VariantCounts {
        let index = indels.and_then(|indels| self.repeat_counts.binary_search_by_key(&indels, |entry| entry.0).ok());
        index.map_or_else(VariantCounts::default, |index| self.repeat_counts[index].1)
    }

    /// Keeps the tracks ascending and disjoint, which every cursor requires.
    pub(crate) fn add_tracks(&mut self, tracks: Vec<Tracks>) {
        let Some(start) = tracks.iter().map(|tracks| tracks.interval.start).min() else { return };
        let mut later_tracks = self.tracks.split_off(self.tracks.partition_point(|tracks| tracks.interval.end < start));
        later_tracks.extend(tracks);
        later_tracks.sort_by_key(|tracks| (tracks.interval.start, Reverse(tracks.interval.end)));
        for tracks in later_tracks {
            match self.tracks.last_mut() {
                Some(last) if last.interval.end >= tracks.interval.end => continue,
                // Steps are relative to the start, so only the end can change.
                Some(last) => last.interval.end = last.interval.end.min(tracks.interval.start - 1),
                None => {}
            }
            self.tracks.push(tracks);
        }
    }

    /// Returns the number of covered people, if all are unlisted for every small variant at `position` that no line
    /// lists, where nobody has a callability, and there is no other evidence.
    pub(crate) fn count_unlisted_people(&self, position: u64) -> Option<u32> {
        use VariantClass::*;
        let (view, key) = (
            BaselineView { tracks: &[], ..self.as_view() },
            RowKey::from_invariant_span(Interval::new(position, position)),
        );
        let look_up_class = |class: VariantClass| view.look_up(TracksCursor::default(), &key, class.into());
        let person_count = look_up_class(Snv)?.covered_sample_count;
        let expected = Some(LookupResult { has_witness: false, ..create_unlisted_result(person_count) });
        let classes = [Snv, Mnv, ShortInsertion, ShortDeletion, ShortComplex];
        debug_assert_eq!(TypeSet::from_iter(classes), TypeSet::SMALL);
        classes.into_iter().all(|class| look_up_class(class) == expected).then_some(person_count)
    }

    /// Returns whether it lacks the callability for a variant of `types` that starts at `position`.
    pub fn lacks_variant(&self, position: u64, types: TypeSet) -> bool {
        // Summaries 3 and 4 lack an indel whose repeat extends from there, unless that position is read.
        let needs_position = self.coverage.needs_tracks(types) || self.coverage.has_version_4_blocks;
        !self.tracks.is_empty() && needs_position && self.as_view().find_tracks(position).is_none()
    }

    /// Returns a copy that serves only [`Self::lacks_variant`].
    pub fn copy_without_content(&self) -> Self {
        let tracks = self.tracks.iter().map(|tracks| Tracks { interval: tracks.interval, bytes: Default::default() });
        Self { coverage: self.coverage.clone(), tracks: tracks.collect(), ..Self::default() }
    }

    pub fn byte_count(&self) -> usize {
        self.tracks.iter().map(|tracks| tracks.bytes.len()).sum::<usize>() + size_of_val(&*self.repeat_counts)
    }
}

/// A [`Baseline`] that is added to variants in ascending order of position, by a [`crate::BaselineSum`].
pub struct BaselineCursor {
    pub(crate) baseline: Arc<Baseline>,
    cursor: TracksCursor,
}

/// Tracks, and the position in each.
type OpenTracks<'a> = (&'a Tracks, &'a mut [TrackCursor]);

impl BaselineCursor {
    /// Starts to load what the next [`crate::BaselineSum::add_baseline`] reads first.
    #[inline]
    pub fn prefetch_baseline(&self) {
        let Baseline { coverage, person_counts, tracks, .. } = &*self.baseline;
        coverage.prefetch_lists();
        prefetch_item(person_counts, 0);
        match (self.cursor.index, tracks.first()) {
            (Some(index), _) => self.cursor.cursors.iter().for_each(|cursor| cursor.prefetch_steps(&tracks[index])),
            (None, Some(first_tracks)) => prefetch_prefix(&first_tracks.bytes, MAX_PREFETCH_SIZE),
            (None, None) => {}
        }
    }

    /// As [`Self::count_variant`], for a variant at any position. It does not move the cursor.
    pub fn peek_variant(&self, key: &RowKey<'_>) -> Result<VariantCounts, EvaluateError> {
        let mut counts = self.baseline.as_view().count_variant(key, key.classify())?;
        counts += self.baseline.get_repeat_counts(RepeatIndels::from_key(key));
        Ok(counts)
    }

    pub fn new(baseline: impl Into<Arc<Baseline>>) -> Self {
        Self { baseline: baseline.into(), cursor: TracksCursor::default() }
    }

    /// Returns the tracks that hold `position`, if there are any. Fails if a variant of `types` there needs them.
    pub(crate) fn seek_tracks(
        &mut self,
        position: u64,
        types: TypeSet,
    ) -> Result<(BaselineView<'_>, Option<OpenTracks<'_>>), EvaluateError> {
        let (baseline, previous_index) = (self.baseline.as_view(), self.cursor.index);
        match baseline.open_tracks(&mut self.cursor, position) {
            Ok(index) => {
                let new_index = index.filter(|_| index != previous_index);
                if let Some(next_tracks) = new_index.and_then(|index| baseline.tracks.get(index + 1)) {
                    prefetch_prefix(&next_tracks.bytes, MAX_PREFETCH_SIZE);
                }
                Ok((baseline, index.map(|index| (&baseline.tracks[index], &mut self.cursor.cursors[..]))))
            }
            Err(EvaluateError::MissingBlock { .. }) if !baseline.coverage.needs_tracks(types) => Ok((baseline, None)),
            Err(error) => Err(error),
        }
    }
}
