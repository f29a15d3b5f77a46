//! Answers lookups from pages in memory. It decodes only the keys on which an answer can depend.

use fedvar_genome::ambiguity::compute_affected_bases;
use fedvar_genome::haplotype::find_related_pair_positions;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::variant_type::TypeSet;
use smallvec::SmallVec;

use super::KeyPage;
use super::chunk::{Chunk, Key, split_plain_indel};
use super::clusters::{visit_clusters, visit_pairs};
use super::counts::{CountsPage, TrackSums};
use super::table::ChunkTable;
use super::unpack::unpack_part;
use super::witnesses::visit_runs;
use crate::baseline::find_counted_bases;
use crate::block::Row;
use crate::evaluate::KeyWindow;
use crate::key::{RowKey, pack_bases};
use crate::{Evaluator, ListedKey, Lookup, LookupResult, Selection};

/// What pages in memory show about a lookup.
#[derive(Clone, Debug)]
pub enum Probe {
    Answer(LookupResult),
    /// The lookup needs blocks.
    Open(Narrowing),
}

/// The parts of a lookup that the keys have ruled out. The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct Narrowing {
    /// The only bases whose rows matter.
    interval: Option<Interval>,
    has_no_composite: bool,
}

impl Narrowing {
    /// Returns a lookup with the same result in this dataset, which needs no carriers unless they matter.
    pub fn narrow_lookup(self, lookup: &Lookup) -> Lookup {
        let (interval, has_no_composite) = (self.interval.unwrap_or(lookup.interval), self.has_no_composite);
        Lookup { interval, has_no_composite, ..lookup.clone() }
    }
}

/// Visits `lookups` in runs of equal results, each with its length. It is fastest if they ascend.
///
/// `find_page` returns the page at a position of the evaluator's contig, if it is in memory.
pub fn search_keys<'p>(
    find_page: impl Fn(u64) -> Option<KeyPage<'p>>,
    evaluator: &Evaluator<'_>,
    mut lookups: &[Lookup],
    mut visit: impl FnMut(usize, Probe),
) {
    if evaluator.options.check_keys().is_err() {
        return visit(lookups.len(), Probe::Open(Narrowing::default()));
    }
    let mut search = KeySearch { find_page, evaluator, page: None, empty_interval: None };
    while let Some(lookup) = lookups.first() {
        let empty_interval = search.empty_interval.filter(|interval| interval.contains(lookup.interval));
        let result = empty_interval
            .and_then(|interval| Some((interval, evaluator.look_up_in_keys(lookup, &KeyWindow::default())?)));
        let (length, probe) = match result {
            Some((interval, result)) => (evaluator.count_equal_lookups(lookups, interval), Probe::Answer(result)),
            None => (1, search.probe_lookup(lookup, lookups.len() > 1).unwrap_or(Probe::Open(Narrowing::default()))),
        };
        visit(length, probe);
        lookups = &lookups[length..];
    }
}

/// Where the answer to a lookup can be.
struct LookupBases {
    /// Those whose callability counts.
    counted: Interval,
    /// For a plain variant, the bases that a plain key must overlap to matter outside a cluster.
    own: Option<Interval>,
    /// A pair of SNVs matters only if one of them is here.
    pair_positions: Option<Interval>,
}

impl LookupBases {
    #[inline]
    fn new(lookup: &Lookup, evaluator: &Evaluator<'_>) -> Self {
        let (variant, span) = (&lookup.variant, lookup.variant.span());
        let is_snv = pack_bases(&variant.reference, &variant.alternate).is_some();
        let affected_bases = if is_snv { span } else { compute_affected_bases(variant, evaluator.sequence) };
        // Without a reference, an indel is related to its possible shifts.
        let is_plain = (is_snv
            || evaluator.sequence.is_some() && split_plain_indel(&variant.reference, &variant.alternate).is_some())
            && lookup.other_reading.is_none()
            && lookup.breakend_contig.is_none()
            && lookup.composite_region.is_none();
        if is_plain {
            let own = Some(affected_bases.enclose(span).enclose(lookup.search_interval));
            return Self {
                counted: affected_bases,
                own,
                pair_positions: find_related_pair_positions(variant, affected_bases),
            };
        }
        let is_small = TypeSet::SMALL.contains(RowKey::new(variant, Default::default()).classify());
        let counted = if is_small { affected_bases } else { affected_bases.enclose(span) };
        Self { counted, own: None, pair_positions: Some(lookup.interval) }
    }
}

struct KeySearch<'a, 'p, F> {
    find_page: F,
    evaluator: &'a Evaluator<'a>,
    /// The last page that was needed.
    page: Option<(KeyPage<'p>, ChunkTable<'p>)>,
    /// Bases after the last lookup that have no key and no tracks.
    empty_interval: Option<Interval>,
}

/// The methods return `None` if a page is missing or malformed.
impl<'p, F: Fn(u64) -> Option<KeyPage<'p>>> KeySearch<'_, 'p, F> {
    #[inline]
    fn open_page(&mut self, position: u64) -> Option<&(KeyPage<'p>, ChunkTable<'p>)> {
        let has_position = |page: &KeyPage<'_>| page.interval.contains(Interval::new(position, position));
        if !self.page.as_ref().is_some_and(|(page, _)| has_position(page)) {
            let page = (self.find_page)(position).filter(has_position)?;
            self.page = Some((page, ChunkTable::parse(page.interval, page.keys)?));
        }
        self.page.as_ref()
    }

    /// Appends the chunks that tile `interval`.
    #[inline]
    fn list_chunks(&mut self, interval: Interval, chunks: &mut SmallVec<[Chunk<'p>; 2]>) -> Option<()> {
        let (mut position, end) = (interval.start, interval.end.min(MAX_POSITION));
        while position <= end {
            let (page, table) = self.open_page(position)?;
            let mut index = table.find_chunk(position);
            while position <= end.min(page.interval.end) {
                let chunk = Chunk::parse(table.get_chunk(index)?)?;
                chunk.interval.contains(Interval::new(position, position)).then_some(())?;
                (position, index) = (chunk.interval.end + 1, index + 1);
                chunks.push(chunk);
            }
        }
        Some(())
    }

    fn probe_lookup(&mut self, lookup: &Lookup, has_successor: bool) -> Option<Probe> {
        let (evaluator, bases) = (self.evaluator, LookupBases::new(lookup, self.evaluator));
        let interval = bases.own.unwrap_or(bases.counted).enclose(lookup.interval);
        let (mut chunks, mut window, mut has_only_plain_keys) = (SmallVec::new(), KeyWindow::default(), true);
        self.list_chunks(interval, &mut chunks)?;
        for chunk in &chunks {
            let start = chunk.interval.start;
            has_only_plain_keys &= chunk.has_only_plain_keys();
            visit_clusters(start, chunk.clusters, interval.end, |cluster| {
                window.clusters.extend(cluster.interval.overlaps(interval).then_some(cluster));
            })?;
            if let Some(positions) = bases.pair_positions {
                visit_pairs(start, chunk.pairs, positions.end, |pair| {
                    let has_member = pair.interval.start >= positions.start
                        || (positions.start..=positions.end).contains(&pair.interval.end);
                    window.clusters.extend(has_member.then_some(pair));
                })?;
            }
            visit_runs(chunk.interval, chunk.runs, bases.counted.end, |run, state| {
                if let Some(part) = run.intersect(bases.counted) {
                    window.bases.add_run(state, part.base_count(), evaluator.strata);
                }
            })?;
        }
        let own_bases = bases.own.filter(|_| has_only_plain_keys);
        let key_interval = own_bases.filter(|_| window.clusters.is_empty()).unwrap_or(interval);
        let (mut selection, mut indexes) = (Selection::overlapping(key_interval), SmallVec::<[usize; 4]>::new());
        for chunk in chunks.iter().filter(|chunk| chunk.interval.overlaps(key_interval)) {
            let next_position = chunk.visit_keys(selection, |Key { key, bits, may_have_tracks }, index| {
                window.keys.push(ListedKey {
                    variant: key.to_variant(),
                    attributes: key.attributes,
                    bits,
                    may_have_tracks,
                });
                indexes.push(index);
                Some(())
            })?;
            selection.min_position = chunk.interval.end + 1;
            if has_successor && next_position > interval.end + 1 {
                self.find_empty_interval(chunk, &window.keys, Interval::new(key_interval.end + 1, next_position - 1))?;
            }
        }
        window.may_have_composite = evaluator.may_have_composite(lookup, &window);
        let has_no_composite = !window.may_have_composite;
        let narrowing = Narrowing { interval: own_bases.filter(|_| has_no_composite), has_no_composite };
        // The counts decide more lookups than the keys, and cost further cache misses.
        let prefers_counts =
            !evaluator.options.is_existence_test && (window.bases.has_unmarked_tracks || !window.keys.is_empty());
        let look_up_in_keys = || evaluator.look_up_in_keys(lookup, &window);
        let result = if prefers_counts { None } else { look_up_in_keys() }
            .or_else(|| self.look_up_in_rows(lookup, narrowing.interval?, key_interval, &window.keys, &indexes))
            .or_else(|| look_up_in_keys().filter(|_| prefers_counts))
            .or_else(|| self.look_up_in_blocks(lookup, narrowing));
        Some(result.map_or(Probe::Open(narrowing), Probe::Answer))
    }

    /// Records the first part of `interval`, in which no key starts, that no earlier key or track overlaps.
    fn find_empty_interval(
        &mut self,
        chunk: &Chunk<'_>,
        earlier_keys: &[ListedKey],
        mut interval: Interval,
    ) -> Option<()> {
        for key in earlier_keys {
            interval.start = interval.start.max(key.attributes.extend_span(key.variant.span()).end + 1);
        }
        visit_runs(chunk.interval, chunk.runs, interval.end, |run, state| {
            if state.has_unmarked_tracks && run.end >= interval.start {
                interval.end = interval.end.min(run.start.saturating_sub(1));
            }
        })?;
        self.empty_interval = Some(interval).filter(|interval| interval.start <= interval.end);
        Some(())
    }

    /// Returns the KeyCounts page that has all of `interval`, if it can answer for the evaluator's people.
    #[inline]
    fn open_counts(&mut self, interval: Interval) -> Option<CountsPage<'p>> {
        self.evaluator.check_key_counts().ok()?;
        let (page, _) = self.open_page(interval.start).filter(|(page, _)| page.interval.contains(interval))?;
        CountsPage::parse(page.interval, page.counts?)
    }

    /// `keys` are those of `key_interval`, with their `indexes`, and only those of `own_bases` matter.
    fn look_up_in_rows(
        &mut self,
        lookup: &Lookup,
        own_bases: Interval,
        key_interval: Interval,
        keys: &[ListedKey],
        indexes: &[usize],
    ) -> Option<LookupResult> {
        let (counts, query) =
            (self.open_counts(key_interval)?, RowKey::from_query(&lookup.variant, self.evaluator.sequence));
        let bases = find_counted_bases(&query, query.classify(), false);
        let mut tracks = TrackSums::new(bases);
        let mut add_step = |step| tracks.add_step(step);
        let mut rows = SmallVec::<[Row<'_>; 2]>::new();
        for (key, &index) in keys.iter().zip(indexes) {
            let key = RowKey::new(&key.variant, key.attributes);
            if key.get_certain_interval().overlaps(own_bases) {
                rows.push(counts.read_row(key, index, &mut add_step)?);
            }
        }
        counts.visit_residual_steps(bases, add_step)?;
        self.evaluator.look_up_in_rows(lookup, &query, &rows, tracks.list_people())
    }

    /// Evaluates the lookup as if the Counts pages had been read.
    #[cold]
    fn look_up_in_blocks(&mut self, lookup: &Lookup, narrowing: Narrowing) -> Option<LookupResult> {
        self.evaluator.check_key_counts().ok()?;
        let (interval, mut blocks) = (narrowing.interval.unwrap_or(lookup.interval), Vec::new());
        let (mut position, stratum_count) = (interval.start, self.evaluator.strata.person_counts().len());
        while position <= interval.end.min(MAX_POSITION) {
            let &(page, _) = self.open_page(position)?;
            let part = Interval::new(position, interval.end.min(page.interval.end));
            blocks.push(unpack_part(page, part, interval.end, stratum_count)?);
            position = part.end + 1;
        }
        self.evaluator.look_up_in_blocks(&narrowing.narrow_lookup(lookup), &blocks).ok()
    }
}
