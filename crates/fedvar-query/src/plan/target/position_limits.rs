//! Moves the filter's limits on positions and ends with a region that moves from Y to X.

use fedvar_api::query::QueryRequest;
use fedvar_genome::interval::Interval;
use fedvar_genome::target::{PastedTarget, parse_region};

use super::TargetResolver;
use crate::QueryError;

impl TargetResolver<'_> {
    /// `echo` still has its regions as they were sent. Limits that would apply to parts on both contigs are refused.
    pub(super) fn move_position_limits(&self, echo: &mut QueryRequest) -> Result<(), QueryError> {
        let Some(filter) = &mut echo.filter else { return Ok(()) };
        let kept_interval =
            Interval::new(filter.min_position.unwrap_or(0), filter.max_position.or(filter.max_end).unwrap_or(u64::MAX));
        let limits = [&mut filter.min_position, &mut filter.max_position, &mut filter.min_end, &mut filter.max_end];
        let mut limits: Vec<_> = limits.into_iter().flatten().collect();
        let texts = if limits.is_empty() { &[] } else { echo.regions.as_deref().unwrap_or(echo.region.as_slice()) };
        for text in texts {
            let text = PastedTarget::new(text).text;
            let Ok(region) = parse_region(&text, |name| self.is_contig(name)) else { continue };
            let Ok(key) = self.resolve_key(region.contig) else { continue };
            let interval = region.interval.unwrap_or(Interval::WHOLE_CONTIG);
            for shared_region in self.list_pseudoautosomal_regions(&key) {
                let (on_y, offset) = (shared_region.on_y, shared_region.on_x.start - shared_region.on_y.start);
                if on_y.contains(interval) && texts.len() == 1 {
                    limits.iter_mut().for_each(|limit| **limit = limit.saturating_add(offset));
                } else if offset > 0 && on_y.overlaps(interval) && on_y.overlaps(kept_interval) {
                    return Err(QueryError::malformed(format!(
                        "the filter's positions are ambiguous, because only Y:{}-{} moves to X; query that part by itself",
                        on_y.start, on_y.end
                    )));
                }
            }
        }
        Ok(())
    }
}
