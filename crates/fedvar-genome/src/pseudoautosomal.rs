//! The regions that X and Y share, whose queries and records belong to X.

use crate::assembly::HumanAssembly;
use crate::interval::Interval;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct PseudoautosomalRegion {
    pub on_x: Interval,
    pub on_y: Interval,
}

impl PseudoautosomalRegion {
    /// Returns PAR1 and PAR2.
    pub fn list_regions(assembly: HumanAssembly) -> [Self; 2] {
        let bounds = match assembly {
            HumanAssembly::Grch37 => [(60_001, 10_001, 2_649_520), (154_931_044, 59_034_050, 59_363_566)],
            HumanAssembly::Grch38 => [(10_001, 10_001, 2_781_479), (155_701_383, 56_887_903, 57_217_415)],
        };
        bounds.map(|(x_start, y_start, y_end)| Self {
            on_x: Interval::new(x_start, x_start + y_end - y_start),
            on_y: Interval::new(y_start, y_end),
        })
    }

    /// Reverses [`Self::move_to_x`].
    pub fn move_to_y(self, interval: Interval) -> Option<Interval> {
        let (part, offset) = (interval.intersect(self.on_x)?, self.on_x.start - self.on_y.start);
        Some(Interval::new(part.start - offset, part.end - offset))
    }

    /// Returns the coordinates on X of the part of `interval`, on Y, that is in this region.
    pub fn move_to_x(self, interval: Interval) -> Option<Interval> {
        let part = interval.intersect(self.on_y)?;
        let offset = self.on_x.start - self.on_y.start;
        Some(Interval::new(part.start + offset, part.end + offset))
    }
}
