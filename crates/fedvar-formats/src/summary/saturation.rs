//! Finds *saturated* intervals: those in which everybody carries a variant. A count that contains one needs no sets.

use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{Block, EvaluateError, Strata};
use fedvar_genome::interval::Interval;

use super::Dosages;

/// Of the intervals that end in the same run of this many bases, the page index holds the shortest, in four bytes.
/// The second value is for `pass_only`, which few queries set.
const SPACINGS: [u64; 2] = [2 << 10, 8 << 10];

/// Follows the carriers of consecutive *steps*, which are rows or whole parts.
pub(super) struct SaturationTracker {
    /// By person, the number of the last step with that carrier. Steps are numbered from 1.
    last_steps: Vec<u32>,
    /// By number, a step's first position and the people whose last step it is.
    steps: Vec<(u64, u32)>,
    /// The lowest of the `last_steps` of the people with records.
    first_step: usize,
}

impl SaturationTracker {
    pub fn new(strata: &Strata) -> Self {
        let counts = (0..).zip(strata.person_counts());
        let person_count = counts.filter(|&(stratum, _)| strata.has_records(stratum)).map(|(_, count)| count).sum();
        Self { last_steps: vec![0; strata.number_count() as usize], steps: vec![(0, person_count)], first_step: 0 }
    }

    fn start_step(&mut self, position: u64) {
        self.steps.push((position, 0));
    }

    #[inline]
    fn add_carrier(&mut self, person: usize) {
        let step = self.steps.len() - 1;
        self.steps[std::mem::replace(&mut self.last_steps[person], step as u32) as usize].1 -= 1;
        self.steps[step].1 += 1;
    }

    /// Returns the shortest saturated interval up to `end`, unless an earlier step returned one with its start.
    fn finish_step(&mut self, end: u64) -> Option<Interval> {
        let offset = self.steps[self.first_step..].iter().position(|&(_, person_count)| person_count > 0);
        self.first_step += offset.unwrap_or(self.steps.len() - 1 - self.first_step);
        (offset? > 0).then(|| Interval::new(self.steps[self.first_step].0, end))
    }

    /// Adds a part whose variants start in `positions`, and returns the result of [`Self::finish_step`].
    pub fn add_part(&mut self, positions: Interval, dosages: &Dosages) -> Option<Interval> {
        self.start_step(positions.start);
        for (person, _) in dosages.sums.iter().enumerate().filter(|(_, sum)| **sum > 0) {
            self.add_carrier(person);
        }
        self.finish_step(positions.end)
    }
}

/// Returns some of the minimal saturated intervals of the rows that start in `blocks`, in ascending order, without and
/// with `pass_only`.
pub(super) fn find_saturated_intervals(strata: &Strata, blocks: &[Block]) -> Result<[Vec<Interval>; 2], EvaluateError> {
    let (mut trackers, mut decoder) = ([(); 2].map(|()| SaturationTracker::new(strata)), SetDecoder::default());
    let mut lists = <[Vec<Interval>; 2]>::default();
    for block in blocks {
        let mut rows = block.read_rows()?;
        while let Some(row) = rows.read_row()? {
            let position = row.key.span.start;
            if position < block.interval.start {
                continue;
            }
            trackers.iter_mut().for_each(|tracker| tracker.start_step(position));
            row.visit_carriers(strata.number_count(), &mut decoder, |call, people| {
                let tracker_count = if call.get_copy_count(true) > 0 { 2 } else { 1 };
                for tracker in &mut trackers[..tracker_count] {
                    people.for_each(|person| tracker.add_carrier(person as usize));
                }
            })?;
            for ((tracker, intervals), spacing) in trackers.iter_mut().zip(&mut lists).zip(SPACINGS) {
                let Some(interval) = tracker.finish_step(position) else { continue };
                let get_run = |interval: Interval| (interval.end - blocks[0].interval.start) / spacing;
                match intervals.last_mut().filter(|last| get_run(**last) == get_run(interval)) {
                    Some(last) => *last = std::cmp::min_by_key(*last, interval, |interval| interval.base_count()),
                    None => intervals.push(interval),
                }
            }
        }
    }
    Ok(lists)
}
