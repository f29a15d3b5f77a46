//! The datasets that probes name for one site and contig, as an array. A silent one then costs no lookup.

use std::hint::black_box;
use std::sync::Arc;

use fedvar_genome::contig::ContigKey;
use fedvar_protocol::dataset::DatasetVersion;
use fedvar_protocol::probe::ProbeTarget;
use foldhash::HashMap;

use super::LoadedDataset;
use super::footprint::{BinSet, ContigFootprint};
use super::store::needs_reload;

/// Bounds the memory of all arrays to about 120 MB. Each scope can have its own.
const MAX_DATASET_COUNT: usize = 1 << 20;

pub(crate) struct CompiledDataset {
    pub footprint: ContigFootprint,
    pub dataset: Arc<LoadedDataset>,
    pub contig_number: u32,
}

impl CompiledDataset {
    /// Returns `None` until `dataset` has a footprint on `contig`, which only a dataset's summary gives it.
    pub fn new(dataset: &Arc<LoadedDataset>, contig: &ContigKey) -> Option<Self> {
        let contig_number = dataset.find_contig_number(contig)?;
        let footprint = dataset.contigs[contig_number as usize].footprint.get()?.clone();
        Some(Self { footprint, dataset: dataset.clone(), contig_number })
    }
}

/// One entry for each version of a site's list.
pub(crate) type CompiledSite = Box<[Option<CompiledDataset>]>;

/// Loads the cache lines at which a probe of `target` starts in each dataset of `sites`.
///
/// A probe mostly waits for memory, one pointer after another. In these short loops the loads of many datasets overlap
/// (journal/fixed-costs.md).
pub(crate) fn prefetch_datasets<'a>(
    sites: impl Iterator<Item = &'a CompiledSite> + Clone,
    target: &ProbeTarget,
    target_bins: &BinSet,
) {
    let mut candidates = Vec::new();
    for compiled in sites.clone().flatten().flatten() {
        compiled.dataset.versions.prefetch_summary_state();
        if compiled.footprint.shares_bin(target_bins) {
            candidates.push(compiled);
        }
    }
    for compiled in sites.filter_map(|site| site.first()?.as_ref()) {
        black_box(compiled.dataset.definition.site.len());
    }
    candidates.iter().for_each(|compiled| compiled.footprint.prefetch_bucket(target.interval.start));
    candidates.retain(|compiled| !compiled.footprint.is_silent(target, target_bins));
    for CompiledDataset { dataset, contig_number, footprint } in candidates {
        footprint.prefetch_bucket(target.interval.end);
        let definition = &dataset.definition;
        black_box((
            dataset.load_id,
            needs_reload(dataset),
            definition.max_detail,
            definition.hides_uncounted_evidence(),
        ));
        black_box(dataset.contigs[*contig_number as usize].people.get().map(|people| people.refinement.is_some()));
    }
}

/// The arrays of one contig, by their versions. None lacks a dataset.
pub(crate) type CompiledContig = HashMap<Box<[DatasetVersion]>, CompiledSite>;

#[derive(Default)]
pub(crate) struct CompiledSites {
    contigs: HashMap<ContigKey, CompiledContig>,
    /// At least the number of entries in all arrays.
    dataset_count: usize,
}

impl CompiledSites {
    pub fn get_contig(&self, contig: &ContigKey) -> Option<&CompiledContig> {
        self.contigs.get(contig)
    }

    pub fn insert_site(&mut self, contig: &ContigKey, versions: &[DatasetVersion], site: CompiledSite) {
        if self.dataset_count + site.len() > MAX_DATASET_COUNT {
            *self = Self::default();
        }
        self.dataset_count += site.len();
        self.contigs.entry(contig.clone()).or_default().insert(versions.into(), site);
    }

    /// Removes the arrays with one of `datasets`, so that a registration costs the other sites nothing.
    pub fn remove_datasets(&mut self, datasets: &[Arc<LoadedDataset>]) {
        if datasets.is_empty() {
            return;
        }
        let mut removed_versions = Vec::from_iter(datasets.iter().map(|dataset| dataset.definition.version));
        removed_versions.sort_unstable();
        for contig in self.contigs.values_mut() {
            contig
                .retain(|versions, _| versions.iter().all(|version| removed_versions.binary_search(version).is_err()));
        }
        self.dataset_count = self.contigs.values().flat_map(HashMap::keys).map(|versions| versions.len()).sum();
    }
}
