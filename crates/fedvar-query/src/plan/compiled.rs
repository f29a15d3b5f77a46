//! The datasets of a scope on one contig, as arrays that are derived once for each catalog version.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use fedvar_genome::contig::ContigKey;
use fedvar_ledger::manifest::BitSet;
use fedvar_protocol::catalog::Site;
use fedvar_protocol::dataset::{Dataset, DatasetContig, DatasetVersion};

use super::cost::DatasetCost;

#[derive(Default)]
pub(crate) struct CompiledContig {
    /// By scope index, each dataset's layout without its gaps. They are adjacent in memory, unlike the catalog's.
    pub layouts: Vec<Option<DatasetContig>>,
    /// The scope indexes of the datasets that a worker can probe, in ascending order.
    pub probed_indexes: Vec<u32>,
    /// For each of `probed_indexes`.
    pub versions: Vec<DatasetVersion>,
    /// One of those datasets declares targets.
    pub has_targets: bool,
    /// For each site of the scope.
    pub sites: Vec<CompiledSite>,
    /// The ledger's numbers of the sites with the contig.
    pub site_numbers: OnceLock<BitSet>,
}

#[derive(Default)]
pub(crate) struct CompiledSite {
    /// Indexes into [`CompiledContig::probed_indexes`].
    pub probed_range: Range<usize>,
    /// The ascending scope indexes of the other datasets that have the contig, or that are unverified.
    pub other_indexes: Vec<u32>,
    /// The number of datasets that have the contig.
    pub queried_count: u32,
    /// The cost of one variant, which does not depend on its position.
    pub lookup_cost: DatasetCost,
}

/// An unverified dataset is in every answer by its name, and only a summary has a footprint and resident data.
fn can_probe(site: &Site, dataset: &Dataset) -> bool {
    let may_cache = site.cache_ttl_ms > 0 && !site.paused;
    may_cache && dataset.summary_path.is_some() && !dataset.is_unverified()
}

impl CompiledContig {
    /// Each of `sites` has its indexes into `datasets`.
    pub fn new(key: &ContigKey, datasets: &[Arc<Dataset>], sites: &[(Arc<Site>, Range<usize>)]) -> Self {
        let copy_layout =
            |dataset: &Arc<Dataset>| Some(DatasetContig { gaps: Vec::new(), ..dataset.contigs.get(key)?.clone() });
        let mut contig = Self { layouts: datasets.iter().map(copy_layout).collect(), ..Self::default() };
        for (site, scope_indexes) in sites {
            let (mut compiled, start) = (CompiledSite::default(), contig.versions.len());
            for index in scope_indexes.clone() {
                let (dataset, layout) = (&datasets[index], contig.layouts[index].as_ref());
                if let Some(layout) = layout {
                    compiled.queried_count += 1;
                    compiled.lookup_cost.add_dataset(&DatasetCost::for_one_lookup(layout));
                }
                if layout.is_some() && can_probe(site, dataset) {
                    contig.probed_indexes.push(index as u32);
                    contig.versions.push(dataset.version);
                    contig.has_targets |= dataset.targets.is_some();
                } else if layout.is_some() || dataset.is_unverified() {
                    compiled.other_indexes.push(index as u32);
                }
            }
            contig.sites.push(CompiledSite { probed_range: start..contig.versions.len(), ..compiled });
        }
        contig
    }
}
