//! Matches the datasets of a block with those of a scope once, so that a query need not visit each of them.

use std::sync::{Arc, Weak};

use fedvar_protocol::dataset::AnswerDetail;

use super::{BlockKey, HotBlock, Source};
use crate::plan::Scope;

/// The number of scopes for which a block keeps the match.
const MAX_SCOPE_COUNT: usize = 8;

/// What a block has of one scope.
pub(super) struct ScopeSources {
    scope: Weak<Scope>,
    /// By scope index, an index into [`HotBlock::sources`].
    pub source_indexes: Vec<Option<u32>>,
    /// By part of the block, the index of its site in the scope, if its dataset is in the scope.
    pub site_indexes: Vec<Option<u32>>,
    /// The scope has a dataset that the block could hold, and that its load has not asked.
    lacks_dataset: bool,
    pub sites: Vec<SiteSources>,
}

#[derive(Default)]
pub(super) struct SiteSources {
    /// The index among the site's probed datasets, and the part, of each that is not silent.
    pub parts: Vec<(u32, u32)>,
    /// The minimum over the probed datasets. It is 0 if the block lacks one.
    lifetime_ms: u32,
    /// The maximum over the probed datasets, if there are any.
    pub data_age_ms: Option<u64>,
    /// If any stale source of the site is revoked, this one is.
    oldest_stale_source: Option<Source>,
}

impl SiteSources {
    fn is_revoked(&self, age_ms: u64) -> bool {
        self.oldest_stale_source.as_ref().is_some_and(|source| source.is_revoked(age_ms))
    }

    /// Returns whether the block, at the age `age_ms`, can answer for all probed datasets of the site.
    pub fn is_usable(&self, age_ms: u64) -> bool {
        age_ms < self.lifetime_ms.into() && !self.is_revoked(age_ms)
    }
}

/// Returns the scope indexes of the datasets whose rows in the block of `key` the coordinator may hold.
pub(super) fn list_cacheable_datasets<'a>(scope: &'a Scope, key: &'a BlockKey) -> impl Iterator<Item = usize> + 'a {
    let layouts = &scope.compile_contig(&key.contig).layouts;
    let sites = scope.sites.iter().filter(|(site, _)| site.cache_ttl_ms > 0 && !site.paused);
    sites.flat_map(|(_, indexes)| indexes.clone()).filter(move |&index| {
        let (dataset, has_contig) = (&scope.datasets[index], matches!(layouts.get(index), Some(Some(_))));
        has_contig && dataset.assembly == key.assembly && dataset.max_detail == AnswerDetail::Records
    })
}

impl ScopeSources {
    fn new(block: &HotBlock, key: &BlockKey, scope: &Arc<Scope>) -> Self {
        let (mut source_indexes, mut site_indexes) = (Vec::new(), vec![None; block.part_count]);
        let (contig, mut sites, mut next_index) = (scope.compile_contig(&key.contig), Vec::new(), 0);
        for (site_index, (site, scope_indexes)) in scope.sites.iter().enumerate() {
            let mut find_index = |dataset| block.find_source_index(dataset, site, &mut next_index);
            source_indexes.extend(scope.datasets[scope_indexes.clone()].iter().map(&mut find_index));
            let get_source = |scope_index: usize| Some(&block.sources[source_indexes[scope_index]? as usize]);
            let sources = scope_indexes.clone().filter_map(get_source);
            for part_index in sources.clone().filter_map(|source| source.part?.index) {
                site_indexes[part_index as usize] = Some(site_index as u32);
            }
            let stale_sources = sources.filter(|source| source.stale_health.is_some());
            let oldest_stale_source = stale_sources.max_by_key(|source| source.part.map(|part| part.data_age_ms));
            let mut site = SiteSources {
                lifetime_ms: u32::MAX,
                oldest_stale_source: oldest_stale_source.cloned(),
                ..Default::default()
            };
            let probed_range = contig.sites.get(site_index).map_or(0..0, |site| site.probed_range.clone());
            for (index, &scope_index) in (0..).zip(&contig.probed_indexes[probed_range]) {
                let part = get_source(scope_index as usize).and_then(|source| source.part).unwrap_or_default();
                site.parts.extend(part.index.map(|part_index| (index, part_index)));
                site.lifetime_ms = site.lifetime_ms.min(part.lifetime_ms);
                site.data_age_ms = site.data_age_ms.max(Some(part.data_age_ms));
            }
            sites.push(site);
        }
        let lacks_dataset = list_cacheable_datasets(scope, key).any(|index| source_indexes[index].is_none());
        Self { scope: Arc::downgrade(scope), source_indexes, site_indexes, lacks_dataset, sites }
    }

    /// Returns whether a load would add or replace a dataset of the block, whose age is `age_ms`.
    pub fn lacks_dataset(&self, age_ms: u64) -> bool {
        self.lacks_dataset || self.sites.iter().any(|site| site.is_revoked(age_ms))
    }
}

impl HotBlock {
    pub(super) fn match_scope(&self, key: &BlockKey, scope: &Arc<Scope>) -> Arc<ScopeSources> {
        let is_match = |sources: &&Arc<ScopeSources>| sources.scope.as_ptr() == Arc::as_ptr(scope);
        if let Some(sources) = self.scopes.read().iter().find(is_match) {
            return sources.clone();
        }
        let (sources, mut scopes) = (Arc::new(ScopeSources::new(self, key, scope)), self.scopes.write());
        scopes.retain(|sources| sources.scope.strong_count() > 0);
        scopes.truncate(MAX_SCOPE_COUNT - 1);
        scopes.insert(0, sources.clone());
        sources
    }
}
