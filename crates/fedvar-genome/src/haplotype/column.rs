//! A column of Gotoh's table for all cost models at once. Each has one lane of a vector register.

use std::array;
use std::iter::successors;

use wide::i16x8;

use super::distance::{COST_MODELS, CostModel};

/// The costs of a window of 400 bases fit.
type Lanes = i16x8;

/// This lane has the first model, and a target in which each base that equals the reference matches every base.
pub(super) const WILDCARD_LANE: usize = COST_MODELS.len();

fn map_models(get_cost: impl Fn(CostModel) -> usize) -> Lanes {
    Lanes::from_array(array::from_fn(|lane| get_cost(*COST_MODELS.get(lane).unwrap_or(&COST_MODELS[0])) as i16))
}

pub(super) struct ColumnTarget {
    /// Each base, with the costs of a mismatch there.
    bases: Vec<(u8, Lanes)>,
    gap_opening: Lanes,
    gap_extension: Lanes,
}

impl ColumnTarget {
    pub fn new(bases: &[u8], reference: &[u8]) -> Self {
        let mismatch = map_models(|model| model.mismatch);
        let mut wildcard_mismatch = mismatch;
        wildcard_mismatch.as_mut_array()[WILDCARD_LANE] = 0;
        let describe_base = |(index, &base): (usize, &u8)| {
            (base, if reference.get(index) == Some(&base) { wildcard_mismatch } else { mismatch })
        };
        Self {
            bases: bases.iter().enumerate().map(describe_base).collect(),
            gap_opening: map_models(|model| model.gap_opening),
            gap_extension: map_models(|model| model.gap_extension),
        }
    }

    #[inline]
    fn extend_gap(&self, gap_costs: Lanes, costs: Lanes) -> Lanes {
        gap_costs.min(costs.saturating_add(self.gap_opening)).saturating_add(self.gap_extension)
    }
}

/// For each prefix of a target, the costs of aligning some bases to it, and those with the last base in a gap.
#[derive(Clone)]
pub(super) struct Column(Vec<[Lanes; 2]>);

impl Column {
    /// Returns the column before the first base.
    pub fn new(target: &ColumnTarget) -> Self {
        let gap_costs = successors(Some(target.gap_opening), |costs| Some(costs.saturating_add(target.gap_extension)));
        let mut cells = Vec::from_iter(gap_costs.take(target.bases.len() + 1).map(|costs| [costs, Lanes::MAX]));
        cells[0][0] = Lanes::ZERO;
        Self(cells)
    }

    pub fn push_base(&mut self, base: u8, target: &ColumnTarget) {
        let (mut pair_costs, mut target_gap_costs, mut next_bases) = (Lanes::MAX, Lanes::MAX, target.bases.iter());
        for [costs, gap_costs] in &mut self.0 {
            let earlier_costs = *costs;
            *gap_costs = target.extend_gap(*gap_costs, earlier_costs);
            // Reopening a gap in the target never pays, so the next cell does not wait for this one's minimum.
            let other_costs = pair_costs.min(*gap_costs);
            *costs = other_costs.min(target_gap_costs);
            target_gap_costs = target.extend_gap(target_gap_costs, other_costs);
            let Some(&(next_base, mismatch)) = next_bases.next() else { break };
            pair_costs = earlier_costs.saturating_add(mismatch & Lanes::splat(-i16::from(next_base != base)));
        }
    }

    /// Subtracts the amount of each model from its lane.
    pub fn subtract_costs(&mut self, amounts: [usize; COST_MODELS.len()]) {
        let amounts = Lanes::from_array(array::from_fn(|lane| amounts.get(lane).map_or(0, |&amount| amount as i16)));
        self.0.as_flattened_mut().iter_mut().for_each(|costs| *costs = costs.saturating_sub(amounts));
    }

    /// Keeps the lower of each two costs.
    pub fn merge(&mut self, other: &Self) {
        let pairs = self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened());
        pairs.for_each(|(costs, other_costs)| *costs = costs.min(*other_costs));
    }

    /// Returns the costs for the whole target, by lane.
    pub fn get_total_costs(&self) -> [i16; 8] {
        self.0[self.0.len() - 1][0].to_array()
    }
}
