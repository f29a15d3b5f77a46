//! Reads the changes of callability ahead of the rows, which are counted over the bases after their position.

use fedvar_genome::interval::Interval;

use super::changes::{Change, ChangeSweep};
use super::encoder::BlockOptions;
use super::spans::CallSpans;
use crate::block::Detail;
use crate::sample_set::Members;
use crate::step_counter::StepCounter;
use crate::strata::Strata;
use crate::track_steps::{MAX_COUNTED_BASE_COUNT, TrackStep};

/// The queue moves its items once it has removed this many changes, and half of all.
const MIN_COMPACTED_COUNT: usize = 256;

/// Changes and their steps, in ascending order of position.
#[derive(Clone, Copy, Default)]
pub(super) struct Changes<'a> {
    pub changes: &'a [Change],
    pub steps: &'a [TrackStep],
}

impl Changes<'_> {
    #[inline]
    pub fn truncate(self, last_position: u64) -> Self {
        let change_count = self.changes.iter().take_while(|change| change.position <= last_position).count();
        let step_count = self.steps.iter().take_while(|step| step.position <= last_position).count();
        Self { changes: &self.changes[..change_count], steps: &self.steps[..step_count] }
    }
}

pub(super) struct ChangeQueue<'a> {
    sweep: ChangeSweep<'a>,
    /// `None` if no block needs steps.
    step_counter: Option<StepCounter>,
    /// Whether a block stores the people of changes.
    groups_changes: bool,
    /// Those of some changes at one position.
    people: Vec<u32>,
    changes: Vec<Change>,
    steps: Vec<TrackStep>,
    /// The numbers of `changes` and of `steps` that were removed from the queue.
    removed_counts: (usize, usize),
}

impl<'a> ChangeQueue<'a> {
    /// Yields the changes in `bases`.
    pub fn new(spans: &'a CallSpans, bases: Interval, strata: &'a Strata, options: &[BlockOptions]) -> Self {
        let needs_steps = options.iter().any(|options| options.detail < Detail::Calls);
        let groups_changes = options.iter().any(|options| options.detail == Detail::Calls);
        let (strata_by_person, stratum_count) = (strata.get_strata_by_person(), strata.person_counts().len() as u32);
        let sweep = ChangeSweep::new(spans, bases, strata_by_person);
        let step_counter = (needs_steps && !sweep.next_changes.is_empty())
            .then(|| StepCounter::new(strata_by_person, stratum_count, None));
        let (people, changes, steps, removed_counts) = Default::default();
        Self { sweep, step_counter, groups_changes, people, changes, steps, removed_counts }
    }

    #[inline]
    pub fn find_next_position(&self) -> Option<u64> {
        let next_change = self.changes.get(self.removed_counts.0).or(self.sweep.next_changes.first());
        next_change.map(|change| change.position)
    }

    /// Makes [`Self::get_changes`] complete for a variant or a block that ends at `position`.
    #[inline]
    pub fn read_ahead(&mut self, position: u64) {
        while !self.sweep.next_changes.is_empty() && self.sweep.next_position <= position + MAX_COUNTED_BASE_COUNT {
            let start = self.changes.len();
            self.sweep.take_changes(&mut self.changes);
            if self.groups_changes {
                self.sweep.group_changes(&mut self.changes[start..]);
            }
            let Some(counter) = &mut self.step_counter else { continue };
            for changes in self.changes[start..].chunk_by(|left, right| left.new == right.new) {
                self.people.clear();
                self.people.extend(changes.iter().map(|change| change.person));
                let Change { position, new, .. } = changes[0];
                counter.add_change(position, Members::List(&self.people), (new, false), &mut self.steps);
            }
            counter.flush_steps(&mut self.steps);
        }
    }

    #[inline]
    pub fn get_changes(&self) -> Changes<'_> {
        Changes { changes: &self.changes[self.removed_counts.0..], steps: &self.steps[self.removed_counts.1..] }
    }

    /// Passes the changes at the next `position` to `visit`, and removes them.
    #[inline]
    pub fn pop_changes(&mut self, position: u64, visit: impl FnOnce(Changes<'_>)) {
        self.read_ahead(position);
        let next = self.get_changes().truncate(position);
        visit(next);
        self.removed_counts = (self.removed_counts.0 + next.changes.len(), self.removed_counts.1 + next.steps.len());
        if self.removed_counts.0 > MIN_COMPACTED_COUNT.max(self.changes.len() / 2) {
            let (change_count, step_count) = std::mem::take(&mut self.removed_counts);
            self.changes.drain(..change_count);
            self.steps.drain(..step_count);
        }
    }
}
