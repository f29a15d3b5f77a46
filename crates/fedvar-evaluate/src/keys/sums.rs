//! Adds the counts of a sorted list of small variants in one dataset to their sums, from pages in memory.

use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele, is_base};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use serde::{Deserialize, Serialize};

use super::KeyPage;
use super::chunk::{Chunk, Key, KeyCursor};
use super::counts::{CountsPage, StepCursor, TrackSums};
use super::table::ChunkTable;
use crate::baseline::find_counted_bases;
use crate::evaluate::CallTable;
use crate::long_repeats::{RepeatIndels, RepeatRow};
use crate::{Evaluator, RowKey, Selection, Unsupported, VariantCounts};

/// Ascending small variants of one contig, each of which matches only a row with its own alleles.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyList {
    bytes: Vec<u8>,
    last_position: u64,
}

impl KeyList {
    /// Returns whether a list can have the normalized `variant`.
    pub fn accepts_variant(variant: &Variant, sequence: Option<&dyn ContigSequence>) -> bool {
        TypeSet::SMALL.contains(RowKey::new(variant, Default::default()).classify())
            && classify_allele(&variant.alternate) == AlleleKind::Sequence
            && sequence.and_then(|sequence| sequence.get_base(variant.position)).is_none_or(is_base)
    }

    /// `key` is [`RowKey::from_query`] of a variant that [`Self::accepts_variant`], at or after the last one.
    pub fn push_key(&mut self, key: &RowKey<'_>) {
        key.encode(0, &mut self.last_position, &mut self.bytes);
    }

    pub fn get_first_position(&self) -> Option<u64> {
        Some(RowKey::decode(&mut &*self.bytes, &mut 0)?.0.span.start)
    }
}

struct SummedKey<'a> {
    key: RowKey<'a>,
    types: TypeSet,
    /// See [`find_counted_bases`].
    counted_bases: Interval,
    /// Its own row overlaps them, and so does each row that predicts a step at `counted_bases`.
    row_bases: Interval,
}

/// For each key of a list, the sum of its counts in some datasets, or `None` if one of them needs a lookup.
pub type KeySums = Vec<Option<VariantCounts>>;

/// A decoded [`KeyList`].
pub struct KeyCounter<'a> {
    keys: Vec<SummedKey<'a>>,
    /// The most bases by which a key's certain interval or its counted bases end after its position.
    max_length: u64,
}

impl<'a> KeyCounter<'a> {
    /// Returns `None` if `list` is malformed.
    pub fn new(list: &'a KeyList) -> Option<Self> {
        let (mut input, mut position, mut counter) = (&*list.bytes, 0, Self { keys: Vec::new(), max_length: 0 });
        while !input.is_empty() {
            let (key, _) = RowKey::decode(&mut input, &mut position)?;
            let (types, first_base) = (key.classify(), Interval::new(position, position));
            let counted_bases = find_counted_bases(&key, types, false);
            let row_bases = counted_bases.enclose(first_base);
            counter.max_length = counter.max_length.max(row_bases.enclose(key.get_certain_interval()).end - position);
            counter.keys.push(SummedKey { key, types, counted_bases, row_bases });
        }
        Some(counter)
    }

    pub fn create_sums(&self) -> KeySums {
        vec![Some(VariantCounts::default()); self.keys.len()]
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = &RowKey<'a>> {
        self.keys.iter().map(|summed| &summed.key)
    }

    /// Returns whether [`Self::add_dataset`] has a key to search in a dataset with `footprint`.
    pub fn overlaps_footprint(&self, footprint: &[Interval]) -> bool {
        !self.select_keys(footprint).is_empty()
    }

    /// Returns whether [`Self::add_dataset`] succeeds for any keys from the first position to the last.
    pub fn has_pages<'p>(&self, evaluator: &Evaluator<'_>, find_page: impl Fn(u64) -> Option<KeyPage<'p>>) -> bool {
        let (Some(first), Some(last)) = (self.keys.first(), self.keys.last()) else { return true };
        let find_end = |position| {
            Some(find_page(position).filter(|page| page.counts.is_some())?.interval.end).filter(|&end| end >= position)
        };
        let mut ends = std::iter::successors(find_end(first.key.span.start), |&end| find_end(end + 1));
        evaluator.check_key_counts().is_ok() && ends.any(|end| end >= last.key.span.start)
    }

    /// Returns an interval that contains every base on which a count depends.
    pub fn get_interval(&self) -> Option<Interval> {
        Some(Interval::new(self.keys.first()?.key.span.start, self.keys.last()?.key.span.start + self.max_length))
    }

    /// Returns the ascending, disjoint ranges of the indexes of all keys that can overlap the sorted `intervals`.
    fn select_keys(&self, intervals: &[Interval]) -> Vec<std::ops::Range<usize>> {
        let (mut ranges, mut end) = (Vec::new(), 0);
        let first_position = self.keys.first().map_or(u64::MAX, |first| first.key.span.start);
        for interval in &intervals[intervals.partition_point(|interval| interval.end < first_position)..] {
            let count_keys = |start: usize, position: u64| {
                let (keys, mut length) = (&self.keys[start..], 1);
                let is_earlier = |summed: &SummedKey<'_>| summed.key.span.start < position;
                while keys.get(length - 1).is_some_and(is_earlier) {
                    length *= 2;
                }
                start + length / 2 + keys[length / 2..keys.len().min(length - 1)].partition_point(is_earlier)
            };
            let start = count_keys(end, interval.start.saturating_sub(self.max_length));
            end = count_keys(start, interval.end + 1);
            ranges.extend((start < end).then_some(start..end));
            if end == self.keys.len() {
                break;
            }
        }
        ranges
    }

    /// Adds one dataset to `sums`, and returns the number of keys that it has searched. After an error, `sums` have a part of it.
    ///
    /// The sorted `footprint` contains every row and track of the dataset, and every base that somebody covers.
    /// `find_page` returns the page at a position of the evaluator's contig, if it is in memory.
    pub fn add_dataset<'p>(
        &self,
        evaluator: &Evaluator<'_>,
        footprint: &[Interval],
        find_page: impl Fn(u64) -> Option<KeyPage<'p>>,
        sums: &mut KeySums,
    ) -> Result<usize, Unsupported> {
        let ranges = self.select_keys(footprint);
        evaluator.check_key_counts()?;
        let mut table = CallTable::new(evaluator, &[]).ok_or(Unsupported)?;
        let (mut page_end, mut page) = (None, None);
        for index in ranges.iter().cloned().flatten() {
            let (summed, sum) = (&self.keys[index], &mut sums[index]);
            if page_end < Some(summed.key.span.start) {
                let found = find_page(summed.key.span.start).filter(|page| page.counts.is_some()).ok_or(Unsupported)?;
                (page_end, page) = (Some(found.interval.end), PageCounter::parse(&found));
            }
            if let Some(counts) = sum
                && page.as_mut().and_then(|page| page.add_key(evaluator, &mut table, summed, counts)).is_none()
            {
                *sum = None;
            }
        }
        Ok(ranges.iter().map(ExactSizeIterator::len).sum())
    }
}

/// Counts ascending keys in one page.
struct PageCounter<'p> {
    interval: Interval,
    keys: ChunkTable<'p>,
    counts: CountsPage<'p>,
    /// The chunk with the position of the last key, and its index.
    chunk: Option<(Chunk<'p>, KeyCursor<'p>, usize)>,
    steps: StepCursor<'p>,
}

/// The methods return `None` if the page is malformed, or cannot answer.
impl<'p> PageCounter<'p> {
    fn parse(page: &KeyPage<'p>) -> Option<Self> {
        let (interval, keys) = (page.interval, ChunkTable::parse(page.interval, page.keys)?);
        Some(Self {
            interval,
            keys,
            counts: CountsPage::parse(interval, page.counts?)?,
            chunk: None,
            steps: StepCursor::default(),
        })
    }

    #[inline]
    fn add_key(
        &mut self,
        evaluator: &Evaluator<'_>,
        table: &mut CallTable<'_>,
        summed: &SummedKey<'_>,
        sum: &mut VariantCounts,
    ) -> Option<()> {
        let SummedKey { key: query, types, counted_bases, row_bases } = summed;
        self.interval.contains(*row_bases).then_some(())?;
        if self.chunk.as_ref().is_none_or(|(chunk, ..)| chunk.interval.end < row_bases.start) {
            let index = self.keys.find_chunk(row_bases.start);
            let chunk = Chunk::parse(self.keys.get_chunk(index)?)?;
            self.chunk = Some((chunk, chunk.create_cursor(), index));
        }
        let (mut selection, mut tracks, mut own_row) =
            (Selection::overlapping(*row_bases), TrackSums::new(*counted_bases), None);
        let mut visit_key = |Key { key, .. }: Key<'_>, index| {
            let is_own = key.span.start == query.span.start
                && is_equal(key.alternate, query.alternate)
                && is_equal(key.reference, query.reference);
            let add_step = |step| tracks.add_step(step);
            if !is_own {
                // Only a lookup applies a repeat row.
                RepeatRow::from_key(&key)
                    .is_none_or(|row| Some(row.indels) != RepeatIndels::from_key(query))
                    .then_some(())?;
                return self.counts.read_row(key, index, add_step).map(drop);
            }
            let is_first = own_row.replace(self.counts.read_row(*query, index, add_step)?).is_none();
            (is_first && (key.span, key.attributes) == (query.span, query.attributes)).then_some(())
        };
        let (chunk, cursor, index) = self.chunk.as_mut()?;
        chunk.visit_keys_from(cursor, selection, &mut visit_key)?;
        let (mut end, mut index) = (chunk.interval.end, *index);
        while end < row_bases.end {
            (selection.min_position, index) = (end + 1, index + 1);
            let chunk = Chunk::parse(self.keys.get_chunk(index)?)?;
            chunk.visit_keys(selection, &mut visit_key)?;
            end = chunk.interval.end;
        }
        match row_bases.base_count() {
            1 => self.counts.visit_residual_sums(&mut self.steps, row_bases.start, |step| tracks.add_step(step))?,
            _ => self.counts.visit_residual_steps(*counted_bases, |step| tracks.add_step(step))?,
        }
        let row_counts = own_row.as_ref().map_or(Some(VariantCounts::default()), |row| Some(table.count_row(row)?.0));
        match row_counts.zip(table.count_baseline(tracks.get_unsorted_people(), query.get_certain_interval(), *types)) {
            Some((row_counts, baseline)) => {
                *sum += row_counts;
                *sum += baseline;
                Some(())
            }
            None => evaluator.add_variant_counts((query, *types), own_row.as_slice(), tracks.list_people(), sum),
        }
    }
}

/// Most alleles have one base, for which a call of `memcmp` is slow.
#[inline(always)]
fn is_equal(left: &str, right: &str) -> bool {
    left.len() == right.len() && left.bytes().zip(right.bytes()).all(|(left, right)| left == right)
}
