//! Answers the probe of an outline from the hot blocks, without a call to a worker.

use std::sync::Arc;

use fedvar_evaluate::{DatasetSums, MergedRegion, RegionCounts};
use fedvar_genome::interval::Interval;
use fedvar_protocol::probe::{ProbeTarget, SiteProbe, VariantProbe};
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
        let ((interval, keys), target) = (self.locate_blocks(outline)?, outline.get_probe_target()?);
        let (mut probes, now) = (vec![Some(SiteProbe::default()); outline.sites.len()], Instant::now());
        let mut blocks = Vec::new();
        for key in keys {
            let needed_interval = key.get_interval().intersect(interval)?;
            let block = self.find_block(&key).filter(|block| block.interval.contains(needed_interval))?;
            let (sources, age_ms) = (block.match_scope(&key, &outline.scope), block.get_age_ms(now));
            for (probe, site) in probes.iter_mut().zip(&sources.sites) {
                probe.take_if(|_| !site.is_usable(age_ms));
                if let Some((probe, data_age_ms)) = probe.as_mut().zip(site.data_age_ms) {
                    probe.data_age_ms = probe.data_age_ms.max(data_age_ms + age_ms);
                }
            }
            if let Some(variant) = &target.variant {
                let is_inside = block.interval.contains(target.interval);
                return (is_inside && look_up_variant(&block, &sources, outline, variant, &mut probes))
                    .then_some(probes);
            }
            blocks.push((block, sources));
        }
        probe_region(&blocks, outline, (target, interval), &mut probes);
        Some(probes)
    }
}

/// Lists in `probes` the datasets that are not silent in `blocks`, or sums those that the blocks decide.
fn probe_region(
    blocks: &[(Arc<HotBlock>, Arc<ScopeSources>)],
    outline: &Plan,
    (target, interval): (&ProbeTarget, Interval),
    probes: &mut [Option<SiteProbe>],
) {
    let merge_region = || {
        let merged_blocks = blocks.iter().map(|(block, _)| &*block.merged);
        MergedRegion::new(interval, merged_blocks, blocks[0].0.get_sequence(outline), outline.echo.pass_only)
    };
    let region = target.region.as_ref().map(|region| (merge_region(), region.options.is_existence_test));
    // By index among a site's probed datasets, the part in each block.
    let (contig, mut part_indexes) = (outline.scope.compile_contig(&target.contig), Vec::new());
    for (site_index, (site_probe, site)) in probes.iter_mut().zip(&contig.sites).enumerate() {
        let Some(probe) = site_probe else { continue };
        part_indexes.clear();
        part_indexes.resize(site.probed_range.len() * blocks.len(), None);
        for (block_index, (_, sources)) in blocks.iter().enumerate() {
            for &(index, part_index) in &sources.sites[site_index].parts {
                part_indexes[index as usize * blocks.len() + block_index] = Some(part_index as usize);
            }
        }
        let datasets = (0..).zip(part_indexes.chunks(blocks.len()));
        for (index, part_indexes) in datasets.filter(|(_, indexes)| indexes.iter().any(Option::is_some)) {
            let Some((region, is_existence_test)) = &region else {
                probe.datasets.push((index, None));
                continue;
            };
            let counts = region.count_dataset(part_indexes);
            if let Some(sums) = counts.and_then(|counts| DatasetSums::from_region_counts(&counts, *is_existence_test)) {
                **probe.sums.get_or_insert_default() += &sums;
                continue;
            }
            // A worker probably has the pages of a hot region.
            if counts.is_none_or(|counts| counts.carrier_count.is_none()) {
                *site_probe = None;
                break;
            }
            probe.datasets.extend((counts != Some(RegionCounts::SILENT)).then_some((index, None)));
        }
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
