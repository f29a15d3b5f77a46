//! Adds the counts of a sorted list of small variants in one dataset to their sums, from pages in memory.

use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele, is_base};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::KeyPage;
use super::chunk::{Chunk, Key};
use super::counts::{CountsPage, TrackSums};
use super::table::ChunkTable;
use crate::baseline::find_counted_bases;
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

    /// Adds one dataset to `sums`, and returns the number of keys that it has searched. It changes nothing on an error.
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
        let mut parts = Vec::new();
        for mut indexes in self.select_keys(footprint) {
            evaluator.check_key_counts()?;
            while !indexes.is_empty() {
                let position = self.keys[indexes.start].key.span.start;
                let page = find_page(position).filter(|page| page.counts.is_some() && position <= page.interval.end);
                let page = page.ok_or(Unsupported)?;
                let length = self.keys[indexes.clone()].partition_point(|own| own.key.span.start <= page.interval.end);
                parts.push((page, indexes.start..indexes.start + length));
                indexes.start += length;
            }
        }
        for (page, indexes) in &parts {
            let page = PageCounter::parse(page);
            for (key, sum) in self.keys[indexes.clone()].iter().zip(&mut sums[indexes.clone()]) {
                if let Some(counts) = sum
                    && page.as_ref().and_then(|page| page.add_key(evaluator, key, counts)).is_none()
                {
                    *sum = None;
                }
            }
        }
        Ok(parts.iter().map(|(_, indexes)| indexes.len()).sum())
    }
}

struct PageCounter<'p> {
    interval: Interval,
    keys: ChunkTable<'p>,
    counts: CountsPage<'p>,
}

/// The methods return `None` if the page is malformed, or cannot answer.
impl<'p> PageCounter<'p> {
    fn parse(page: &KeyPage<'p>) -> Option<Self> {
        let (interval, keys) = (page.interval, ChunkTable::parse(page.interval, page.keys)?);
        Some(Self { interval, keys, counts: CountsPage::parse(interval, page.counts?)? })
    }

    #[inline]
    fn add_key(&self, evaluator: &Evaluator<'_>, summed: &SummedKey<'_>, sum: &mut VariantCounts) -> Option<()> {
        let SummedKey { key: query, types, counted_bases, row_bases } = summed;
        self.interval.contains(*row_bases).then_some(())?;
        let (mut selection, mut tracks) = (Selection::overlapping(*row_bases), TrackSums::new(*counted_bases));
        let mut own_rows = SmallVec::<[_; 1]>::new();
        for chunk_index in self.keys.find_chunk(row_bases.start).. {
            let chunk = Chunk::parse(self.keys.get_chunk(chunk_index)?)?;
            chunk.visit_keys(selection, |Key { key, .. }, index| {
                let add_step = |step| tracks.add_step(step);
                if (key.span.start, key.reference, key.alternate)
                    != (query.span.start, query.reference, query.alternate)
                {
                    return self.counts.read_row(key, index, add_step).map(drop);
                }
                own_rows.push(self.counts.read_row(*query, index, add_step)?);
                (key == *query).then_some(())
            })?;
            if chunk.interval.end >= row_bases.end {
                break;
            }
            selection.min_position = chunk.interval.end + 1;
        }
        self.counts.visit_residual_steps(*counted_bases, |step| tracks.add_step(step))?;
        evaluator.add_variant_counts((query, *types), &own_rows, tracks.list_people(), sum)
    }
}
