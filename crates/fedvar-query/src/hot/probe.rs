//! Answers the probe of an outline from the hot blocks, without a call to a worker.

use std::sync::Arc;

use fedvar_protocol::probe::{SiteProbe, VariantProbe};
use tokio::time::Instant;

use super::scope::ScopeSources;
use super::{HotBlock, HotBlocks};
use crate::plan::Plan;

impl HotBlocks {
    /// Returns, by site index, the probe of each site of which the blocks have all probed datasets. It counts no query.
    pub fn probe_sites(&self, outline: &Plan) -> Vec<Option<SiteProbe>> {
        self.try_probe_sites(outline).unwrap_or_else(|| vec![None; outline.sites.len()])
    }

    fn try_probe_sites(&self, outline: &Plan) -> Option<Vec<Option<SiteProbe>>> {
        let ((interval, keys), (target, _)) = (self.locate_blocks(outline)?, outline.list_probed_versions()?);
        let (mut probes, now) = (vec![Some(SiteProbe::default()); outline.sites.len()], Instant::now());
        for key in keys {
            let needed_interval = key.get_interval().intersect(interval)?;
            let block = self.find_block(&key).filter(|block| block.interval.contains(needed_interval))?;
            let (sources, age_ms) = (block.match_scope(&key, &outline.scope), block.get_age_ms(now));
            for (probe, site) in probes.iter_mut().zip(&sources.sites) {
                probe.take_if(|_| !site.is_usable(age_ms));
                let Some(probe) = probe else { continue };
                probe.data_age_ms = probe.data_age_ms.max(site.data_age_ms + age_ms);
                if target.variant.is_none() {
                    probe.datasets.extend(site.parts.iter().map(|&(index, _)| (index, None)));
                }
            }
            if let Some(variant) = &target.variant {
                let is_inside = block.interval.contains(target.interval);
                return (is_inside && look_up_variant(&block, &sources, outline, variant, &mut probes))
                    .then_some(probes);
            }
        }
        for SiteProbe { datasets, .. } in probes.iter_mut().flatten() {
            datasets.sort_by_key(|dataset| dataset.0);
            datasets.dedup_by_key(|dataset| dataset.0);
        }
        Some(probes)
    }
}

/// Adds the result of each part to the probe of its site. Returns false if the block has none for such a variant.
fn look_up_variant(
    block: &Arc<HotBlock>,
    sources: &ScopeSources,
    outline: &Plan,
    variant: &VariantProbe,
    probes: &mut [Option<SiteProbe>],
) -> bool {
    let Some(query) = block.build_query(outline) else { return false };
    block.merged.prepare_lookup(&query, |lookup| {
        for (probe, site) in probes.iter_mut().zip(&sources.sites) {
            let Some(probe) = probe else { continue };
            for &(index, part_index) in &site.parts {
                probe.add_result(variant, index, lookup.look_up_part(part_index as usize));
            }
        }
    })
}
