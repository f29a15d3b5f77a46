//! A dataset's baseline: the counts that it has for a variant that none of its lines lists.

use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use serde::{Deserialize, Serialize};

use crate::EvaluateError;
use crate::answer::LookupResult;
use crate::call::{Call, Callability};
use crate::counts::VariantCounts;
use crate::coverage::ContigCoverage;
use crate::key::RowKey;
use crate::track::{TrackCursor, Tracks};

/// Returns the baseline of the variant with `span` and `types`. `cursors` are at its first base.
pub(crate) fn count_baseline(
    coverage: &ContigCoverage,
    person_counts: &[u32],
    cursors: &[TrackCursor],
    span: Interval,
    types: TypeSet,
) -> VariantCounts {
    let (mut counts, mut cursors) = (VariantCounts::default(), cursors.iter().peekable());
    for (stratum, &person_count) in (0..).zip(person_counts) {
        let (coverage, mut uncalled_count) = (coverage.cover_variant(stratum, span, types), person_count as i32);
        while let Some(cursor) = cursors.next_if(|cursor| cursor.stratum == stratum) {
            counts.add_people(cursor.person_count, (&Call::default(), cursor.callability), coverage, false);
            uncalled_count = uncalled_count.wrapping_sub(cursor.person_count);
        }
        counts.add_people(uncalled_count, (&Call::default(), Callability::NONE), coverage, false);
    }
    counts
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

/// The baseline of every variant that overlaps one interval. Workers send it with their rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Baseline {
    pub(crate) coverage: ContigCoverage,
    /// By stratum.
    pub(crate) person_counts: Vec<u32>,
    /// In ascending order of their ends. Empty if no file has reference blocks.
    pub(crate) tracks: Vec<Tracks>,
    /// In ascending order of their positions, which are equal or disjoint. The first one that applies to a variant is added to its counts.
    pub(crate) invariant_changes: Vec<InvariantChange>,
}

/// What the lines without an ALT add to the counts of the variants of `types` that start in `positions`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InvariantChange {
    pub positions: Interval,
    pub types: TypeSet,
    /// It applies only to the variant with this [`RowKey::compute_hash`], which has a row.
    pub variant_hash: Option<u64>,
    /// It applies only to the variants that end at or after this position, because coverage depends on the whole span.
    pub min_end: u64,
    pub counts: VariantCounts,
}

impl Baseline {
    /// Returns the result for a variant that no line lists, or `None` if the tracks lack the start of `span`.
    pub(crate) fn look_up(&self, span: Interval, types: TypeSet) -> Option<LookupResult> {
        let (coverage, mut cursors) = (&self.coverage, Vec::new());
        if coverage.has_blocks() {
            let tracks = self.tracks.get(self.tracks.partition_point(|tracks| tracks.interval.end < span.start))?;
            cursors = tracks.create_cursors().filter(|_| tracks.interval.start <= span.start)?;
            for cursor in &mut cursors {
                cursor.advance(tracks, span.start)?;
            }
        }
        let is_covered = |&(stratum, _): &(u32, &u32)| coverage.cover_variant(stratum, span, types).is_covered;
        let counts = count_baseline(coverage, &self.person_counts, &cursors, span, types);
        Some(LookupResult {
            counts,
            has_witness: counts.has_genotypes(),
            covered_sample_count: (0..).zip(&self.person_counts).filter(is_covered).map(|(_, count)| count).sum(),
            is_covered_by_sites_only_file: coverage.is_covered_by_sites_only_file(span, types),
            ..LookupResult::default()
        })
    }

    /// Returns the number of people, if they are all covered and unlisted for every SNV in `interval` that no line
    /// lists, and there is no other evidence.
    pub(crate) fn count_unlisted_people(&self, interval: Interval) -> Option<u32> {
        let result = self.look_up(interval, VariantClass::Snv.into()).filter(|_| !self.has_blocks())?;
        let is_uniform = self.coverage.find_next_edge(interval.start) >= interval.end;
        (is_uniform && result == create_unlisted_result(result.covered_sample_count))
            .then_some(result.covered_sample_count)
    }

    /// Returns whether it depends on callability, which it has only for some positions.
    pub fn has_blocks(&self) -> bool {
        self.coverage.has_blocks()
    }

    /// Returns whether it lacks the callability for a variant that starts at `position`.
    pub fn lacks_position(&self, position: u64) -> bool {
        let tracks = self.tracks.get(self.tracks.partition_point(|tracks| tracks.interval.end < position));
        self.has_blocks() && tracks.is_none_or(|tracks| position < tracks.interval.start)
    }

    pub fn byte_count(&self) -> usize {
        self.tracks.iter().map(|tracks| tracks.bytes.len()).sum::<usize>() + size_of_val(&*self.invariant_changes)
    }

    fn iter_invariant_changes(&self, positions: Interval) -> impl Iterator<Item = &InvariantChange> {
        let start = self.invariant_changes.partition_point(|change| change.positions.end < positions.start);
        self.invariant_changes[start..].iter().take_while(move |change| change.positions.start <= positions.end)
    }
}

/// Evaluates a [`Baseline`] for variants in ascending order of position.
pub struct BaselineCursor {
    baseline: Baseline,
    has_blocks: bool,
    tracks_index: usize,
    /// For the tracks at `tracks_index`, once they were needed.
    cursors: Option<Vec<TrackCursor>>,
    /// The baseline of every variant of these types inside this interval, which holds no edge of a target or track.
    cached_counts: Option<(Interval, TypeSet, VariantCounts)>,
}

impl BaselineCursor {
    pub fn new(baseline: Baseline) -> Self {
        Self {
            has_blocks: baseline.coverage.has_blocks(),
            baseline,
            tracks_index: 0,
            cursors: None,
            cached_counts: None,
        }
    }

    /// Appends pairs of types and a number of people who are unlisted for them, if those are the whole baseline
    /// of every variant that starts in `positions`. Returns whether they are.
    pub fn list_uniform_counts(&self, positions: Interval, output: &mut Vec<(TypeSet, u32)>) -> bool {
        if self.baseline.iter_invariant_changes(positions).next().is_some() {
            return false;
        }
        let old_length = output.len();
        for (stratum, &person_count) in (0..).zip(&self.baseline.person_counts) {
            match self.baseline.coverage.get_uniform_types(stratum, positions).filter(|_| !self.has_blocks) {
                Some(types) => output.push((types, person_count)),
                None => {
                    output.truncate(old_length);
                    return false;
                }
            }
        }
        true
    }

    /// Returns what the dataset adds to its row of the variant `key`, if it has one. `types` are those of `key`.
    #[inline]
    pub fn count_variant(&mut self, key: &RowKey<'_>, types: TypeSet) -> Result<VariantCounts, EvaluateError> {
        let mut counts = self.count_people(key.span, types)?;
        let mut changes = self.baseline.iter_invariant_changes(Interval::new(key.span.start, key.span.start));
        let applies = |change: &&InvariantChange| {
            change.types.contains(types)
                && change.min_end <= key.span.end
                && change.variant_hash.is_none_or(|hash| hash == key.compute_hash())
        };
        if let Some(change) = changes.find(applies) {
            counts += change.counts;
        }
        Ok(counts)
    }

    /// Fails with [`EvaluateError::MissingBlock`] if the baseline lacks the callability at the start of `span`.
    #[inline]
    pub fn count_people(&mut self, span: Interval, types: TypeSet) -> Result<VariantCounts, EvaluateError> {
        match self.cached_counts {
            Some((interval, cached_types, counts)) if interval.contains(span) && cached_types == types => Ok(counts),
            _ => {
                let (counts, last_position) = self.compute_counts(span, types)?;
                let end = last_position.min(self.baseline.coverage.find_next_edge(span.start));
                self.cached_counts = (span.end <= end).then_some((Interval::new(span.start, end), types, counts));
                Ok(counts)
            }
        }
    }

    /// Also returns the last position with the same callability as the start of `span`.
    fn compute_counts(&mut self, span: Interval, types: TypeSet) -> Result<(VariantCounts, u64), EvaluateError> {
        let Baseline { coverage, person_counts, tracks, .. } = &self.baseline;
        if !self.has_blocks {
            return Ok((count_baseline(coverage, person_counts, &[], span, types), u64::MAX));
        }
        let position = span.start;
        while tracks.get(self.tracks_index).is_some_and(|tracks| tracks.interval.end < position) {
            (self.tracks_index, self.cursors) = (self.tracks_index + 1, None);
        }
        let tracks = tracks.get(self.tracks_index).filter(|tracks| tracks.interval.start <= position);
        let tracks = tracks.ok_or(EvaluateError::MissingBlock { position })?;
        let malformed = EvaluateError::Malformed { position };
        let cursors = match &mut self.cursors {
            Some(cursors) => cursors,
            cursors => cursors.insert(tracks.create_cursors().ok_or(malformed)?),
        };
        let mut last_position = tracks.interval.end;
        for cursor in cursors.iter_mut() {
            last_position = last_position.min(cursor.advance(tracks, position).ok_or(malformed)? - 1);
        }
        Ok((count_baseline(coverage, person_counts, cursors, span, types), last_position))
    }
}
