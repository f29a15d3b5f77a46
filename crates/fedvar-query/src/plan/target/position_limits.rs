//! The filter's limits on positions and ends: they move with a region from Y to X, and locate the filter's REF.

use fedvar_api::query::QueryRequest;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{is_base, matches_bases};
use fedvar_genome::target::{PastedTarget, TargetError, parse_region};
use fedvar_genome::text::abbreviate_text;

use super::{Locus, Target, TargetResolver, list_pseudoautosomal_regions};
use crate::QueryError;

impl TargetResolver<'_> {
    /// Refuses a REF that contradicts the reference at the filter's only position, as a variant target does, or in a
    /// region of the same several bases.
    pub(super) fn check_filter_reference(&self, echo: &QueryRequest, target: &Target) -> Result<(), QueryError> {
        let (Some(filter), [contig]) = (&echo.filter, &target.contigs[..]) else { return Ok(()) };
        let stated = filter.reference.as_deref().unwrap_or_default().to_ascii_uppercase();
        let position = match (filter.min_position, filter.max_position, &target.loci[..]) {
            (None, None, [Locus { interval, .. }]) if echo.region.is_some() && stated.len() > 1 => {
                (interval.base_count() == stated.len() as u64).then_some(interval.start)
            }
            (min_position, max_position, _) => min_position.filter(|_| min_position == max_position),
        };
        let (Some(position), Some(sequence)) = (position, self.get_sequence(&contig.key)) else { return Ok(()) };
        if !stated.bytes().all(is_base)
            || position > sequence.base_count()
            || matches_bases(position, &stated, sequence)
        {
            return Ok(());
        }
        let bases = (position..).take(stated.len()).map_while(|position| sequence.get_base(position));
        let [stated, actual] = [stated, bases.map(char::from).collect()].map(|bases| abbreviate_text(&bases));
        Err(TargetError::ReferenceMismatch { position, stated, actual, hint: "" }.into())
    }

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
            for shared_region in list_pseudoautosomal_regions(self.get_build_name(), &key) {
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
