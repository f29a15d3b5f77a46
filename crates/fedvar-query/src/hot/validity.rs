//! Tells what a catalog has outdated of a block.

use std::sync::Arc;

use fedvar_protocol::catalog::Catalog;

use super::{HotBlock, Source};

/// The worst state of a block's parts, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Validity {
    Current,
    /// A dataset has been registered again, and the block holds none of its counts.
    ReplacedSilentPart,
    /// A dataset has been registered again. The next load replaces just its part.
    ReplacedPart,
    /// A site has changed, or a dataset is deleted.
    Invalid,
}

/// A catalog with the addresses of its entries, which are found much faster than their IDs.
pub(super) struct CatalogEntries<'a> {
    catalog: &'a Catalog,
    addresses: foldhash::HashSet<usize>,
}

impl<'a> CatalogEntries<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        let site_addresses = catalog.sites.values().map(|site| Arc::as_ptr(site).addr());
        let dataset_addresses = catalog.datasets.values().map(|dataset| Arc::as_ptr(dataset).addr());
        Self { catalog, addresses: site_addresses.chain(dataset_addresses).collect() }
    }

    /// Returns whether the catalog has the very entries of `source`.
    pub fn contains_source(&self, source: &Source) -> bool {
        self.contains_entry(&source.dataset) && self.contains_entry(&source.site)
    }

    fn contains_entry<T>(&self, entry: &Arc<T>) -> bool {
        self.addresses.contains(&Arc::as_ptr(entry).addr())
    }

    pub fn validate_block(&self, block: &HotBlock) -> Validity {
        let validate_source = |source: &Source| match source.part.filter(|_| !self.contains_source(source)) {
            None => Validity::Current,
            Some(_)
                if !self.contains_entry(&source.site) || !self.catalog.datasets.contains_key(&source.dataset.id) =>
            {
                Validity::Invalid
            }
            Some(part) if part.index.is_none() => Validity::ReplacedSilentPart,
            Some(_) => Validity::ReplacedPart,
        };
        block.sources.iter().map(validate_source).max().unwrap_or(Validity::Current)
    }
}
