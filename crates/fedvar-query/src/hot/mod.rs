//! Hot blocks: the counts of frequently queried intervals, merged across sites and held by the coordinator.
//!
//! A part of a block answers for a dataset only while the query's catalog has the very entries of that dataset and
//! of its site from which the part was loaded, and while the site's confirmation is within its `cache_ttl_s`, or during
//! an outage within its `stale_if_error_s`. Every
//! other dataset gets its tasks as usual (journal/hot-blocks.md).

mod cache;
mod load;
mod probe;
mod rows;
mod scope;
mod validity;
mod view;

use std::sync::Arc;

use fedvar_api::query::QueryKind;
use fedvar_evaluate::{BlockQuery, MergedBlock, TotalsKey};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::Site;
use fedvar_protocol::dataset::{Dataset, DatasetVersion};
use fedvar_reference::Reference;
use parking_lot::RwLock;
use tokio::time::Instant;

use self::rows::RowSegments;
use self::scope::ScopeSources;
use crate::dispatch::SiteHealth;
use crate::plan::Plan;

pub(crate) use self::cache::{HotBlocks, LoadRequest};
pub(crate) use self::load::BlockLoad;
pub(crate) use self::view::HotView;

const BLOCK_SHIFT: u32 = 15;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BlockKey {
    assembly: Name,
    contig: ContigKey,
    block_index: u64,
    totals: TotalsKey,
}

impl BlockKey {
    fn get_interval(&self) -> Interval {
        Interval::new((self.block_index << BLOCK_SHIFT) + 1, (self.block_index + 1) << BLOCK_SHIFT)
    }
}

/// A dataset that the load of a block has asked.
#[derive(Clone)]
struct Source {
    dataset: Arc<Dataset>,
    site: Arc<Site>,
    /// `None` if its tasks failed.
    part: Option<SourcePart>,
    /// Present if the part is stale, and so usable only while this allows it.
    stale_health: Option<Arc<SiteHealth>>,
    /// They failed because of its site.
    is_unavailable: bool,
}

/// The times are relative to the block's `load_time`.
#[derive(Clone, Copy, Default)]
struct SourcePart {
    /// Its index in [`HotBlock::merged`], or `None` if the dataset is silent in the block.
    index: Option<u32>,
    lifetime_ms: u32,
    /// Half of the lifetime that it had at its own load. A load after this time fetches the part again.
    fresh_duration_ms: u32,
    /// The age of the site's confirmation.
    data_age_ms: u64,
}

impl Source {
    /// Returns whether the part is stale, and its site is up again or has denied it. `age_ms` is that of the block.
    fn is_revoked(&self, age_ms: u64) -> bool {
        self.stale_health.as_ref().zip(self.part).is_some_and(|(health, part)| {
            !health.allows_stale_data(std::time::Duration::from_millis(part.data_age_ms + age_ms))
        })
    }

    fn is_from(&self, dataset: &Arc<Dataset>, site: &Arc<Site>) -> bool {
        Arc::ptr_eq(&self.dataset, dataset) && Arc::ptr_eq(&self.site, site)
    }
}

pub(crate) struct HotBlock {
    /// That of its key, up to the end of the reference's contig.
    interval: Interval,
    /// A load that only confirms the parts keeps it.
    merged: Arc<MergedBlock>,
    row_segments: Arc<RowSegments>,
    part_count: usize,
    /// In the order of a plan.
    sources: Vec<Source>,
    source_indexes: foldhash::HashMap<DatasetVersion, usize>,
    /// The most recent is the first.
    scopes: RwLock<Vec<Arc<ScopeSources>>>,
    reference: Option<Arc<Reference>>,
    load_time: Instant,
    /// A query after this time starts the next load.
    refresh_time: Instant,
    /// The first of its parts expires at this time.
    expiry_time: Instant,
    memory_size: usize,
}

impl HotBlock {
    /// Tries `next_index` first, and sets it to the index after the result's.
    fn find_source_index(&self, dataset: &Arc<Dataset>, site: &Arc<Site>, next_index: &mut usize) -> Option<u32> {
        if self.sources.get(*next_index).is_none_or(|source| !Arc::ptr_eq(&source.dataset, dataset)) {
            *next_index = *self.source_indexes.get(&dataset.version)?;
        }
        *next_index += 1;
        self.sources[*next_index - 1].is_from(dataset, site).then_some(*next_index as u32 - 1)
    }

    fn get_age_ms(&self, now: Instant) -> u64 {
        (now - self.load_time).as_millis() as u64
    }

    /// Returns the sequence of the contig of `plan`'s one locus.
    fn get_sequence(&self, plan: &Plan) -> Option<&dyn ContigSequence> {
        self.reference.as_ref()?.get_contig(&plan.target.contigs[plan.target.loci[0].contig_index as usize].key)
    }

    /// Returns `None` if the one locus of `plan` is a region.
    fn build_query<'a>(&'a self, plan: &'a Plan) -> Option<BlockQuery<'a>> {
        let locus = &plan.target.loci[0];
        Some(BlockQuery {
            contig: &plan.target.contigs[locus.contig_index as usize].key,
            variant: locus.variant.as_ref()?,
            sequence: self.get_sequence(plan),
            neighborhood: locus.surroundings.map(|surroundings| surroundings.neighborhood),
            pass_only: plan.echo.pass_only,
            is_existence_test: plan.echo.kind == QueryKind::Exists,
        })
    }

    fn has_part(&self, version: DatasetVersion) -> bool {
        self.source_indexes.get(&version).is_some_and(|&index| self.sources[index].part.is_some())
    }
}
