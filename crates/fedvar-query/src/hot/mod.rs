//! Hot blocks: the counts of frequently queried intervals, merged across sites and held by the coordinator.
//!
//! A part of a block answers for a dataset only while the query's catalog has the very entries of that dataset and
//! of its site from which the part was loaded, and while the site's confirmation is within its `cache_ttl_s`. Every
//! other dataset gets its tasks as usual (journal/hot-blocks.md).

mod cache;
mod load;
mod view;

use std::sync::Arc;
use std::time::Duration;

use fedvar_evaluate::MergedBlock;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Site};
use fedvar_protocol::dataset::{Dataset, DatasetVersion};
use fedvar_reference::Reference;
use tokio::time::Instant;

pub(crate) use self::cache::{HotBlocks, LoadRequest};
pub(crate) use self::load::{build_load_request, load_block};
pub(crate) use self::view::HotView;

const BLOCK_SHIFT: u32 = 15;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BlockKey {
    assembly: Name,
    contig: ContigKey,
    block_index: u64,
    pass_only: bool,
}

impl BlockKey {
    fn get_interval(&self) -> Interval {
        Interval::new((self.block_index << BLOCK_SHIFT) + 1, (self.block_index + 1) << BLOCK_SHIFT)
    }
}

/// A dataset that the load of a block has asked.
struct Source {
    dataset: Arc<Dataset>,
    site: Arc<Site>,
    /// The index of its part in the block, and the end of the part's use. `None` if its tasks failed.
    part: Option<(usize, Instant)>,
    /// The age of the site's confirmation at the block's `load_time`.
    data_age: Duration,
}

pub(crate) struct HotBlock {
    /// That of its key, up to the end of the reference's contig.
    interval: Interval,
    merged: MergedBlock,
    part_count: usize,
    sources: foldhash::HashMap<DatasetVersion, Source>,
    reference: Option<Arc<Reference>>,
    load_time: Instant,
    /// A query after this time starts the next load.
    refresh_time: Instant,
    /// The first of its parts expires at this time.
    expiry_time: Instant,
    memory_size: usize,
}

impl HotBlock {
    fn find_source(&self, dataset: &Arc<Dataset>, site: &Arc<Site>) -> Option<&Source> {
        let source = self.sources.get(&dataset.version)?;
        (Arc::ptr_eq(&source.dataset, dataset) && Arc::ptr_eq(&source.site, site)).then_some(source)
    }

    /// Returns whether `catalog` still has the dataset and the site of every part, unchanged.
    fn is_current(&self, catalog: &Catalog) -> bool {
        self.sources.values().filter(|source| source.part.is_some()).all(|source| {
            let entries = catalog.datasets.get(&source.dataset.id).zip(catalog.sites.get(&source.site.id));
            entries.is_some_and(|(dataset, site)| self.find_source(dataset, site).is_some())
        })
    }
}
